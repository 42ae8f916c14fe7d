//! Many rows reach a gateway as coded chunks, if it has room for those.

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
