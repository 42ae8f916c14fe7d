//! What a tenant sees, and at which cut.

use std::time::Duration;

use cutwater_protocol::{
    Cut,
    watch::{Start, Subscription},
};
use cutwater_topology::Publisher;

use crate::harness::*;

#[test]
fn a_snapshot_is_followed_by_one_diff_for_each_cut_that_changes_an_answer() {
    let mut harness = Harness::new(1);
    let queries = [harness.register("ann", "tags(_, x)"), harness.register("ann", "links(_, x)")];
    harness.write(LINKS, "+ann:x +bob:y +:z").cut();
    let watch = harness.watch("ann", &[queries[1], queries[0]], Start::Snapshot);
    harness.expect(watch, &["accepted", "snapshot 2 +0:x"]);

    harness.write(LINKS, "+ann:y").write(TAGS, "+ann:t").cut();
    harness.write(LINKS, "-bob:y").cut();
    harness.write(LINKS, "-ann:x +ann:z").cut();
    harness.expect(watch, &["diff 3 +0:y +1:t", "diff 5 +0:z -0:x"]);

    let answer = harness.watch("ann", &queries[1..], Start::Answer);
    harness.expect(answer, &["accepted", "snapshot 5 +0:y +0:z"]);
    harness.write(LINKS, "-ann:y").cut().expect(answer, &[]);
}

#[test]
fn a_row_is_in_a_view_while_any_of_its_publishers_has_it() {
    let mut harness = Harness::new(2);
    let query = harness.register("ann", "links(_, x)");
    let watch = harness.cut().watch("ann", &[query], Start::After(Cut(2)));
    harness.write(LINKS, "+ann:x").cut().write(MORE_LINKS, "+ann:x").cut();
    harness.write(LINKS, "-ann:x").cut().write(MORE_LINKS, "-ann:x").cut();
    harness.expect(watch, &["accepted", "diff 3 +0:x", "diff 6 -0:x"]);
}

#[test]
fn a_lagging_view_holds_back_the_tenants_that_read_it_and_no_other() {
    let mut harness = Harness::new(3);
    let ann = harness.register("ann", "(links(_, x) ; notes(_, x)), !tags(_, x)");
    let bob = harness.register("bob", "(links(_, x) ; notes(_, x))");
    harness.cut().hold(TAGS);
    let [ann, bob] =
        [("ann", ann), ("bob", bob)].map(|(name, query)| harness.watch(name, &[query], Start::After(Cut(2))));

    harness.write(LINKS, "+ann:x +bob:x").write(TAGS, "+ann:x +bob:x").cut();
    harness.write(NOTES, "+all:n").write(TAGS, "+ann:n").cut();
    harness.write(TAGS, "-ann:x").cut().write(TAGS, "-ann:n").cut();
    harness.expect(bob, &["accepted", "diff 3 +0:x", "diff 4 +0:n"]);
    harness.expect(ann, &["accepted"]);
    let report = harness.report(COPIES[0]);
    assert_eq!((report.progress.unwrap().needs, report.waiting_for), (Cut(2), Some(TAGS)));

    harness.release(TAGS).expect(ann, &["diff 5 +0:x", "diff 6 +0:n"]);
}

#[test]
fn a_tenant_that_catches_up_has_each_change_of_a_public_view_from_the_cut_at_which_it_reads_that() {
    let mut harness = Harness::new(3);
    let query = harness.register("ann", "links(_, key), notes(key, x), !tags(_, x)");
    let watch = harness.write(LINKS, "+ann:old").cut().watch("ann", &[query], Start::After(Cut(2)));
    harness.settle().hold(TAGS).write(NOTES, "+new:a +other:a").cut();
    harness.write(LINKS, "+ann:new").cut();
    // When these come, nobody is known to read their keys.
    harness.write(NOTES, "+new:b").cut().write(NOTES, "+other:b").cut().write(NOTES, "-new:a").cut().settle();
    harness.release(TAGS).expect(watch, &["accepted", "diff 4 +0:a", "diff 5 +0:b", "diff 7 -0:a"]);

    harness.hold(TAGS).write(NOTES, "-other:a").cut().write(NOTES, "+old:c").cut().write(NOTES, "-other:b").cut();
    harness.write(LINKS, "-ann:new").write(NOTES, "+other:d").cut().settle();
    harness.release(TAGS).expect(watch, &["diff 9 +0:c", "diff 11 -0:b"]);
}

#[test]
fn a_backlog_that_takes_many_rounds_to_ingest_has_a_diff_for_each_cut() {
    let mut harness = Harness::new(3);
    let query = harness.register("ann", "links(_, x)");
    let watch = harness.cut().watch("ann", &[query], Start::After(Cut(2)));
    harness.expect(watch, &["accepted"]);
    harness.hold(Publisher::Registry);
    let diffs = Vec::from_iter((3..700).map(|cut| {
        harness.write(LINKS, &format!("+ann:{cut}")).cut();
        format!("diff {cut} +0:{cut}")
    }));
    assert_eq!(harness.settle().release(Publisher::Registry).settle().lines(watch), diffs);
}

#[test]
fn rows_that_are_staged_ahead_show_in_no_answer_before_their_cut() {
    let mut harness = Harness::with_large_cuts(3);
    let [kept, deleted] = ["links(_, x), !tags(_, x)", "links(_, x)"].map(|body| harness.register("ann", body));
    harness.cut().settle().hold(TAGS);
    let watch = harness.watch("ann", &[kept], Start::After(Cut(2)));
    harness.write(LINKS, "+ann:x +ann:y").write(TAGS, "+ann:x").cut().settle();

    // A deletion waits for no cut, and would be an occasion to commit.
    harness.delete("ann", deleted).cut().settle();
    let answer = harness.watch("ann", &[kept], Start::Answer);
    harness.expect(answer, &["accepted", "snapshot 2"]);
    harness.release(TAGS).expect(watch, &["accepted", "diff 3 +0:y"]);
}

#[test]
fn no_tenant_is_ahead_of_the_registry() {
    let mut harness = Harness::new(4);
    let old = harness.register("ann", "links(_, x)");
    let watch = harness.cut().watch("ann", &[old], Start::After(Cut(2)));
    let new = harness.hold(Publisher::Registry).register("ann", "links(_, x)");
    harness.write(LINKS, "+ann:x").cut().write(LINKS, "+ann:y").cut();
    let late = harness.watch("ann", &[new], Start::After(Cut(3)));
    harness.expect(watch, &["accepted"]);
    harness.expect(late, &[]);

    harness.release(Publisher::Registry).expect(watch, &["diff 3 +0:x", "diff 4 +0:y"]);
    harness.expect(late, &["accepted", "diff 4 +0:y"]);
}

#[test]
fn a_query_starts_with_each_of_its_views_at_exactly_its_cut() {
    let mut harness = Harness::new(5);
    harness.register("ann", "links(_, x)");
    harness.cut().hold(TAGS).write(TAGS, "+ann:early").write(NOTES, "+all:early").cut().settle();
    let query = harness.register("ann", "(tags(_, x) ; notes(_, x))");
    harness.write(TAGS, "+ann:t").cut().write(NOTES, "-all:early +all:late").write(TAGS, "-ann:early").cut();
    let snapshot = harness.watch("ann", &[query], Start::Snapshot);
    let resumed = harness.watch("ann", &[query], Start::After(Cut(4)));
    harness.expect(snapshot, &["accepted"]);

    harness.release(TAGS).expect(resumed, &["accepted", "diff 5 +0:late -0:early"]);
    let lines = harness.lines(snapshot);
    assert!(lines == ["snapshot 5 +0:late +0:t"] || lines[0] == "snapshot 4 +0:early +0:t", "{lines:?}");
}

#[test]
fn deleting_the_query_that_reads_a_lagging_view_frees_its_tenant() {
    let mut harness = Harness::new(6);
    let queries = [harness.register("ann", "links(_, x)"), harness.register("ann", "tags(_, x)")];
    harness.cut().hold(TAGS).write(LINKS, "+ann:x").cut().settle();
    let [one, both] = [&queries[..1], &queries].map(|queries| harness.watch("ann", queries, Start::Snapshot));
    harness.expect(one, &["accepted", "snapshot 2", "diff 3 +0:x"]);
    assert_eq!(harness.counter(COPIES[0], "forked_tenants"), 1);

    harness.delete("ann", queries[1]).write(LINKS, "+ann:y").cut().expect(one, &["diff 4 +0:y"]);
    assert_eq!(harness.counter(COPIES[0], "forked_tenants"), 0);
    harness.expect(both, &["accepted", "snapshot 2", "Deleted(1)"]);
    let again = harness.watch("ann", &queries, Start::Snapshot);
    harness.expect(again, &["Deleted(1)"]);
}

#[test]
fn a_public_view_is_held_by_its_readers_alone_and_a_late_one_finds_all_of_it() {
    let mut harness = Harness::new(7);
    harness.register("ann", "links(_, x)");
    for round in 0..5 {
        harness.write(NOTES, &format!("+all:n{round} +all:m{round}")).cut().settle();
        harness.write(NOTES, &format!("-all:m{round}")).cut();
    }
    assert_eq!(harness.settle().counter(COPIES[0], "view_rows"), 0);

    let query = harness.register("bob", "notes(_, x)");
    let watch = harness.cut().watch("bob", &[query], Start::Snapshot);
    harness.expect(watch, &["accepted", "snapshot 12 +0:n0 +0:n1 +0:n2 +0:n3 +0:n4"]);
    assert_eq!(harness.counter(COPIES[0], "view_rows"), 5);
}

/// Bug 1335.
#[test]
fn a_first_query_finds_the_rows_of_a_tenant_that_was_dormant() {
    let mut harness = Harness::new(20);
    let many = |sign| Vec::from_iter((0..1000).map(|number| format!("{sign}bob:row{number}"))).join(" ");
    harness
        .write(LINKS, "+ann:a +ann:b +bob:a +cat:a")
        .write(MORE_LINKS, "+ann:a +bob:a")
        .write(TAGS, "+ann:t +bob:t")
        .cut();
    // Bob has too many rows for a while, and Cat is left with none.
    harness
        .write(LINKS, &many('+'))
        .write(LINKS, "-ann:b -cat:a")
        .cut()
        .settle()
        .write(LINKS, &many('-'))
        .cut()
        .settle();
    assert_eq!(harness.counter(COPIES[0], "tenants"), 2);

    harness.hold(TAGS).write(TAGS, "-ann:t -bob:t +ann:u +bob:u").cut();
    let queries = ["ann", "bob"].map(|tenant| (tenant, harness.register(tenant, "(links(_, x) ; tags(_, x))")));
    harness.cut().settle().release(TAGS);
    for (tenant, query) in queries {
        let watch = harness.watch(tenant, &[query], Start::Answer);
        harness.expect(watch, &["accepted", "snapshot 6 +0:a +0:u"]);
    }
    // A row that came twice goes only with its second delete.
    let watches = queries.map(|(tenant, query)| harness.watch(tenant, &[query], Start::After(Cut(6))));
    harness.write(LINKS, "-ann:a -bob:a").cut().write(MORE_LINKS, "-ann:a -bob:a").cut();
    watches.into_iter().for_each(|watch| harness.expect(watch, &["accepted", "diff 8 -0:a"]));
}

#[test]
fn the_operator_sees_every_row_of_the_views_that_it_asks_for() {
    let mut harness = Harness::new(8);
    harness.write(LINKS, "+ann:x +bob:y +:z").write(SECRETS, "+all:s").write(TAGS, "+ann:t").cut().settle();
    assert_eq!(harness.counter(OPERATOR, "view_rows"), 0);

    let [all, prying] = ["", "ann"].map(|tenant| harness.register(tenant, "(links(_, x) ; secrets(_, x))"));
    let watch = harness.cut().watch("", &[all], Start::Snapshot);
    harness.expect(watch, &["accepted", "snapshot 3 +0:s +0:x +0:y +0:z"]);
    assert_eq!(harness.counter(OPERATOR, "view_rows"), 4);

    let refused = harness.watch("ann", &[prying], Start::Snapshot);
    assert!(harness.settle().lines(refused)[0].starts_with("Failed(0, \"the query does not compile"));
}

#[test]
fn progress_comes_when_the_cut_has_advanced_and_the_watch_has_been_quiet() {
    let mut harness = Harness::new(9);
    let query = harness.register("ann", "links(_, x)");
    let wanted = harness.cut().subscription("ann", &[query], Start::Snapshot);
    let watch = harness.subscribe(COPIES[0], Subscription { progress: Duration::from_secs(8), ..wanted });
    harness.expect(watch, &["accepted", "snapshot 2"]);
    harness.cut().expect(watch, &[]);
    harness.cut().expect(watch, &["progress 4"]);
    harness.hold(LINKS).cut().settle().settle().settle().expect(watch, &[]);
    harness.release(LINKS).expect(watch, &["progress 5"]);
}

#[test]
fn a_watermark_names_only_the_tenants_and_watches_that_differ_from_the_rest() {
    let mut harness = Harness::new(9);
    let (ann, bob) = (harness.register("ann", "links(_, x)"), harness.register("bob", "tags(_, x)"));
    harness.cut();
    let [slow, ..] = [(); 50].map(|()| harness.watch("ann", &[ann], Start::Snapshot));
    harness.watch("bob", &[bob], Start::Snapshot);
    let latest = |harness: &mut Harness| {
        let it = harness.settle().watermarks().pop().unwrap();
        let (tenants, watches) = (it.tenants.iter().map(|it| it.1.cut.0), it.watches.iter().map(|it| it.0));
        (it.rest.cut.0, Vec::from_iter(tenants), Vec::from_iter(watches))
    };
    assert_eq!(latest(harness.settle().write(LINKS, "+ann:x").cut()), (3, vec![], vec![]));
    assert_eq!(harness.settle().watermarks(), []);
    assert_eq!(latest(harness.hold(LINKS).cut()), (3, vec![4], vec![]));
    harness.release(LINKS).set_reading(slow, false);
    assert_eq!(latest(harness.write(LINKS, "+ann:y").cut().write(LINKS, "+ann:z").cut()), (6, vec![], vec![slow]));
    harness.set_reading(slow, true);
    assert_eq!(latest(&mut harness), (6, vec![], vec![]));
}

#[test]
fn a_snapshot_waits_for_the_cut_that_was_asked_for() {
    let mut harness = Harness::new(10);
    let query = harness.register("ann", "links(_, x)");
    let wanted = harness.cut().subscription("ann", &[query], Start::Snapshot);
    let watch = harness.subscribe(COPIES[0], Subscription { not_before: Cut(4), ..wanted });
    harness.write(LINKS, "+ann:x").cut().expect(watch, &["accepted"]);
    harness.cut().expect(watch, &["snapshot 4 +0:x"]);
}

#[test]
fn the_operator_lets_go_of_a_view_with_its_last_reader_and_can_read_it_again() {
    let mut harness = Harness::new(30);
    let [first, other] = ["secrets(_, x)", "tags(_, x)"].map(|body| harness.register("", body));
    harness.write(SECRETS, "+a:1 +a:2").write(TAGS, "+a:t").cut().settle();
    assert_eq!(harness.counter(OPERATOR, "view_rows"), 3);
    harness.delete("", first).cut().write(SECRETS, "-a:1 +a:3").cut().settle();
    assert_eq!(harness.counter(OPERATOR, "view_rows"), 1);

    let again = harness.register("", "secrets(_, x)");
    let watch = harness.cut().watch("", &[again, other], Start::Snapshot);
    harness.expect(watch, &["accepted", "snapshot 5 +0:2 +0:3 +1:t"]);
    harness.write(SECRETS, "-a:2").cut().expect(watch, &["diff 6 -0:2"]);
}
