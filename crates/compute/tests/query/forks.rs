//! A view that lags holds back the queries that read it, and no others of their tenant.

use cutwater_protocol::{
    Cut,
    watch::{Start, Subscription},
};
use cutwater_topology::Quotas;

use crate::harness::*;

#[test]
fn a_lagging_view_holds_back_only_the_watches_that_read_it() {
    for mut harness in [Harness::new(1), Harness::with_large_cuts(1)] {
        let [free, held] = ["(links(_, x) ; notes(_, x))", "tags(_, x)"].map(|body| harness.register("ann", body));
        harness.write(LINKS, "+ann:a").write(MORE_LINKS, "+ann:a").cut().settle().hold(TAGS);
        let [alone, both] = [&[free][..], &[free, held]].map(|it| harness.watch("ann", it, Start::After(Cut(2))));
        harness.write(LINKS, "-ann:a +ann:b").write(TAGS, "+ann:t").cut();
        harness.write(NOTES, "+all:n").cut().write(MORE_LINKS, "-ann:a").cut();
        harness.expect(alone, &["accepted", "diff 3 +0:b", "diff 4 +0:n", "diff 5 -0:a"]);
        harness.expect(both, &["accepted"]);

        let latest = Subscription { not_before: Cut(5), ..harness.subscription("ann", &[free], Start::Answer) };
        let answer = harness.subscribe(COPIES[0], latest);
        harness.expect(answer, &["accepted", "snapshot 5 +0:b +0:n"]);

        harness.release(TAGS).expect(both, &["diff 3 +0:b +1:t", "diff 4 +0:n", "diff 5 -0:a"]);
        harness.write(LINKS, "+ann:c").cut().expect(alone, &["diff 6 +0:c"]);
        assert_eq!(harness.counter(COPIES[0], "forked_tenants"), 0);
    }
}

#[test]
fn a_query_that_is_registered_meanwhile_waits_only_if_it_reads_the_view() {
    let mut harness = Harness::new(2);
    harness.register("ann", "tags(_, x)");
    harness.write(LINKS, "+ann:a").cut().settle().hold(TAGS);
    for cut in [3, 4] {
        let [held, free] = ["links(_, x), !tags(_, x)", "links(_, x)"].map(|body| harness.register("ann", body));
        harness.cut();
        let [held, free] = [held, free].map(|query| harness.watch("ann", &[query], Start::Answer));
        harness.expect(free, &["accepted", &format!("snapshot {cut} +0:a")]);
        harness.expect(held, &["accepted"]);
    }
}

#[test]
fn each_query_goes_on_whenever_its_own_views_do() {
    let mut harness = Harness::new(3);
    let queries = ["links(_, x)", "notes(_, x)", "tags(_, x)"].map(|body| harness.register("ann", body));
    harness.cut().settle().hold(TAGS);
    let [links, notes, _] = queries.map(|query| harness.watch("ann", &[query], Start::After(Cut(2))));
    harness.write(LINKS, "+ann:a").cut().expect(links, &["accepted", "diff 3 +0:a"]);

    harness.hold(NOTES).write(NOTES, "+all:n").write(LINKS, "+ann:b").cut().expect(links, &["diff 4 +0:b"]);
    harness.release(NOTES).expect(notes, &["accepted", "diff 4 +0:n"]);
    harness.expect(links, &[]);
}

#[test]
fn a_runaway_in_a_fork_is_judged_only_by_its_tenant() {
    let mut harness = Harness::with_quotas(4, Quotas { rows: 1000, ..Quotas::default() });
    let wild = "n(k), x = to_string(k).\n.decl n(k: number)\nn(0) :- links(_, _).\nn(k + 1) :- n(k)";
    let queries = ["links(_, x)", wild, "tags(_, x)"].map(|body| harness.register("ann", body));
    harness.cut().settle().hold(TAGS);
    let [tame, wild, _] = queries.map(|query| harness.watch("ann", &[query], Start::After(Cut(2))));
    harness.write(LINKS, "+ann:a").cut().expect(tame, &["accepted", "diff 3 +0:a"]);
    harness.expect(wild, &["accepted"]);
    assert!(harness.release(TAGS).settle().lines(wild)[0].starts_with("Failed"));
}
