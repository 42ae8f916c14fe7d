//! Reads of one query: with arguments, in order, and in pages.

use cutwater_plan::Constant;
use cutwater_protocol::{
    QueryId,
    read::{Read, SortColumn},
    watch::{Start, Subscription, WatchId},
};
use cutwater_topology::Quotas;

use crate::harness::*;

fn of(x: &str) -> Read {
    Read { arguments: vec![("p".into(), Constant::Symbol(x.into()))], ..Read::default() }
}

fn begin(harness: &mut Harness, tenant: &str, query: QueryId, read: Read) -> WatchId {
    let subscription = harness.subscription(tenant, &[query], Start::Answer);
    harness.subscribe(COPIES[0], Subscription { read: Some(read.into()), not_before: harness.cut, ..subscription })
}

/// What a read is told, once it has been accepted.
fn read(harness: &mut Harness, tenant: &str, query: QueryId, read: Read) -> String {
    let watch = begin(harness, tenant, query, read);
    harness.settle().lines(watch)[1..].join("; ")
}

#[test]
fn a_read_has_its_own_tenants_rows_at_one_cut_of_own_and_public_views() {
    let mut harness = Harness::new(1);
    let [ann, bob] = ["ann", "bob"]
        .map(|it| harness.register(it, "links(_, p), notes(p, x).\n.param p: symbol\nanswer(p) :- tags(_, p)"));
    harness.write(LINKS, "+ann:a").write(TAGS, "+bob:a").write(NOTES, "+a:one +b:other").cut();
    assert_eq!(read(&mut harness, "ann", ann, of("a")), "snapshot 2 +0:one");
    assert_eq!(read(&mut harness, "bob", bob, of("a")), "snapshot 2 +0:a");
    // No tenant has an interest in this key, so none makes a commit.
    harness.write(NOTES, "-a:one +a:two").cut();
    assert_eq!(read(&mut harness, "ann", ann, of("a")), "snapshot 3 +0:two");

    harness.hold(LINKS).write(NOTES, "+a:three").cut();
    let waiting = begin(&mut harness, "ann", ann, of("a"));
    harness.write(NOTES, "-a:two").cut().expect(waiting, &["accepted"]);
    harness.release_one(LINKS).expect(waiting, &["snapshot 4 +0:three +0:two"]);
    assert_eq!(harness.counter(COPIES[0], "derived_rows"), 0);
}

#[test]
fn a_read_that_is_refused_fails_no_query() {
    let mut harness = Harness::with_quotas(2, Quotas { work: 200_000, ..Quotas::default() });
    let rules = "n(i), x = to_string(i).\n.param p: symbol\n.decl n(i: number)\nn(0) :- links(_, p).\nn(i + 1) :- n(i)";
    let query = harness.register("ann", rules);
    harness.write(LINKS, "+ann:endless").cut();
    assert!(read(&mut harness, "ann", query, of("endless")).starts_with("Refused(TooMuchWork("));
    assert!(read(&mut harness, "ann", query, Read::default()).starts_with("Refused(BadArgument("));
    assert_eq!(read(&mut harness, "ann", query, of("other")), "snapshot 2");
}

#[test]
fn pages_of_a_long_answer_follow_its_diffs_also_across_a_floor_and_a_restart() {
    let mut harness = Harness::new(3);
    let query = harness.register("ann", "links(_, x)");
    harness.write(LINKS, &String::from_iter((1000..3000).map(|n| format!("+ann:row{n} ")))).cut();
    let order = vec![SortColumn { name: "x".into(), is_descending: true }];
    let first = Read { order, limit: Some(2), ..Read::default() };
    let watch = begin(&mut harness, "ann", query, first.clone());
    harness.expect(watch, &["accepted", "snapshot 2 +0:row2998 +0:row2999"]);
    let second = Read { after: harness.next_page(watch), ..first };
    harness.write(LINKS, "-ann:row2998 -ann:row2997 +ann:row9999").cut().write(LINKS, "+ann:row2996a").cut();
    assert_eq!(read(&mut harness, "ann", query, second.clone()), "snapshot 4 +0:row2996 +0:row2996a");
    harness.write(LINKS, "-ann:row2996").cut().cut();
    let floor = harness.cut;
    harness.raise_floor(floor).settle();
    assert_eq!(read(&mut harness, "ann", query, second.clone()), "snapshot 7 +0:row2995 +0:row2996a");
    harness.restart(COPIES[0]);
    assert_eq!(read(harness.settle(), "ann", query, second), "snapshot 7 +0:row2995 +0:row2996a");
}

#[test]
fn a_read_waits_out_a_gap_of_its_view_and_goes_on_in_a_fork_while_another_lags() {
    let mut harness = Harness::new(4);
    let query = harness.register("ann", "links(_, p), x = p.\n.param p: symbol\nanswer(\"\") :- false");
    harness.register("ann", "tags(_, x)");
    harness.cut().settle().hold(TAGS).write(LINKS, "+ann:a").cut();
    assert_eq!(read(&mut harness, "ann", query, of("a")), "snapshot 3 +0:a");
    harness.release(TAGS).set_gap(LINKS, true);
    let waiting = begin(harness.cut(), "ann", query, of("b"));
    harness.expect(waiting, &["accepted"]);
    harness.set_gap(LINKS, false);
    harness.write(LINKS, "+ann:b").cut().expect(waiting, &["snapshot 5 +0:b"]);
}

#[test]
fn a_long_list_for_some_arguments_follows_the_writes_that_concern_it_also_if_they_are_staged_ahead() {
    let mut harness = Harness::with_large_cuts(5);
    let query = harness.register("ann", "links(_, x), !tags(_, cat(p, x)).\n.param p: symbol\nanswer(p) :- false");
    harness.write(LINKS, &String::from_iter((10_000..20_000).map(|n| format!("+ann:{n} ")))).cut();
    let first = |harness: &mut Harness, p| read(harness, "ann", query, Read { limit: Some(1), ..of(p) });
    assert_eq!(first(&mut harness, "a"), "snapshot 2 +0:10000");
    harness.write(TAGS, "+ann:b10000").cut();
    assert_eq!(["a", "b"].map(|p| first(&mut harness, p)), ["snapshot 3 +0:10000", "snapshot 3 +0:10001"]);
    harness.write(TAGS, "+ann:a10000 -ann:b10000").cut();
    assert_eq!(["a", "b"].map(|p| first(&mut harness, p)), ["snapshot 4 +0:10001", "snapshot 4 +0:10000"]);

    // The first of these has a list when the rows are staged, and the second has none.
    harness.hold(LINKS).write(TAGS, "+ann:a10001 +ann:c10000").cut().settle();
    for (p, expected) in [("a", "snapshot 4 +0:10001"), ("c", "snapshot 4 +0:10000")] {
        let (subscription, read) =
            (harness.subscription("ann", &[query], Start::Answer), Read { limit: Some(1), ..of(p) });
        let watch = harness.subscribe(COPIES[0], Subscription { read: Some(read.into()), ..subscription });
        harness.expect(watch, &["accepted", expected]);
    }
    harness.release(LINKS);
    assert_eq!(["a", "c"].map(|p| first(&mut harness, p)), ["snapshot 5 +0:10002", "snapshot 5 +0:10001"]);
}
