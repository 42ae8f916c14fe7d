//! Many rows reach a gateway as coded chunks, if it has room for those, and many diffs as one event.

use cutwater_protocol::watch::{Start, Subscription};

use crate::{fake_gateway::FakeGateway, harness::*};

#[test]
fn a_watch_that_takes_no_chunks_is_sent_the_same_rows_plain() {
    let mut harness = Harness::new(1);
    let links = |sign, numbers: std::ops::Range<_>| String::from_iter(numbers.map(|n| format!("{sign}ann:name-{n} ")));
    let text = ".decl pair(x: symbol, y: symbol) .output pair pair(x, y) :- links(_, x), links(_, y).";
    let query = harness.register_text("ann", text.to_owned());
    harness.write(LINKS, &links('+', 0..200)).cut();
    let watches = [true, false].map(|takes_chunks| {
        let subscription = harness.subscription("ann", &[query], Start::Snapshot);
        harness.subscribe(COPIES[0], Subscription { takes_chunks, min_piece_bytes: 2048, ..subscription })
    });
    harness.settle().write(LINKS, &(links('-', 0..100) + &links('+', 200..400))).cut().settle();

    let [coded, plain] = watches.map(|watch| harness.lines(watch));
    let rows = coded.iter().map(|line| line.matches("name").count());
    assert_eq!(Vec::from_iter(rows), [0, 40_000, 30_000 + 80_000]);
    assert!(coded == plain);
    let count = |gateway: &mut FakeGateway| Vec::from_iter(gateway.watches.iter().map(|log| log.coded_lists));
    assert_eq!(harness.world.with(GATEWAY, |gateway, _| count(gateway)), [3, 0]);
}

#[test]
fn a_cut_with_more_diffs_than_a_poll_publishes_is_one_event_of_each_watch() {
    let mut harness = Harness::new(2);
    let queries = Vec::from_iter((0..9000).map(|_| harness.register("ann", "links(_, x)")));
    harness.write(LINKS, "+ann:a").cut();
    let watches = [&queries[..], &[queries[0], queries[8999]]].map(|queries| {
        let subscription = harness.subscription("ann", queries, Start::Snapshot);
        (harness.subscribe(COPIES[0], Subscription { credit: 1 << 30, ..subscription }), queries.len())
    });
    harness.settle().write(LINKS, "-ann:a +ann:b").cut().write(LINKS, "-ann:b +ann:c").cut().settle();
    for (watch, count) in watches {
        let counts = |line: &String| [":a", ":b", ":c"].map(|row| line.matches(row).count() as f64 / count as f64);
        let events = Vec::from_iter(harness.lines(watch).iter().skip(1).map(counts));
        assert_eq!(events, [[1.0, 0.0, 0.0], [1.0, 1.0, 0.0], [0.0, 1.0, 1.0]]);
    }
}
