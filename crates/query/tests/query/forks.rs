//! A view that lags holds back the queries that read it, and no others of their tenant.

use std::time::Duration;

use cutwater_protocol::{
    Cut,
    watch::{Start, Subscription, WatchId},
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

#[test]
fn the_diffs_that_a_fork_has_made_ahead_cost_no_cursor() {
    let mut harness = Harness::with_quotas(5, Quotas { history: 100_000, ..Quotas::default() });
    let [free, held] = ["links(_, x)", "tags(_, x)"].map(|body| harness.register("ann", body));
    harness.cut().write(TAGS, "+ann:t").cut().cut().settle().hold(TAGS);
    let ahead = harness.watch("ann", &[free], Start::After(Cut(4)));
    harness.write(LINKS, &format!("+ann:{}", "x".repeat(150_000))).cut().settle().settle();
    assert_eq!(harness.lines(ahead).len(), 2);

    let behind = harness.watch("ann", &[held], Start::After(Cut(2)));
    harness.expect(behind, &["accepted", "diff 3 +0:t"]);
}

/// Bug 1311.
#[test]
fn a_fork_goes_on_beyond_the_quota_of_history_and_its_oldest_diffs_are_merged() {
    let mut harness = Harness::with_quotas(11, Quotas { history: 2000, ..Quotas::default() });
    let [free, held] = ["links(_, x)", "tags(_, x)"].map(|body| harness.register("ann", body));
    harness.cut().settle().hold(TAGS);
    let [ahead, both] = [&[free][..], &[free, held]].map(|it| harness.watch("ann", it, Start::After(Cut(2))));
    harness.write(TAGS, "+ann:t").write(LINKS, "+ann:a").cut().expect(ahead, &["accepted", "diff 3 +0:a"]);
    let long = "x".repeat(1500);
    for (cut, sign) in (4..14).zip(["+", "-"].iter().cycle()) {
        harness
            .write(LINKS, &format!("{sign}ann:{long}"))
            .cut()
            .expect(ahead, &[&format!("diff {cut} {sign}0:{long}")]);
    }
    assert!(harness.counter(COPIES[0], "history_bytes") < 4000);
    let late = harness.watch("ann", &[free], Start::After(Cut(2)));
    harness.settle().cut().expect(late, &["accepted", "merged 14 +0:a"]);

    // It has no event with only some of its rows, and its cursor leads on.
    harness.release(TAGS).expect(both, &["accepted", "Gone"]);
    let [both, held] = [&[free, held][..], &[held]].map(|it| harness.watch("ann", it, Start::After(Cut(2))));
    harness.settle().cut().expect(both, &["accepted", "merged 14 +0:a +1:t"]);
    harness.expect(held, &["accepted", "diff 3 +0:t"]);
    harness.write(LINKS, "+ann:b").cut().expect(ahead, &["diff 16 +0:b"]);
}

/// Bug 1311.
#[test]
fn a_read_that_a_trim_has_overtaken_has_the_rows_of_its_cut() {
    let mut harness = Harness::with_quotas(12, Quotas { history: 100, ..Quotas::default() });
    let [free, held] = ["links(_, x)", "tags(_, x)"].map(|body| harness.register("ann", body));
    harness.cut().settle().hold(TAGS).watch("ann", &[free], Start::After(Cut(2)));
    let wanted = harness.write(LINKS, "+ann:a").cut().subscription("ann", &[free, held], Start::Answer);
    let answer = harness.subscribe(COPIES[0], Subscription { not_before: Cut(3), ..wanted });
    for row in ["b", "c", "d"] {
        harness.write(LINKS, &format!("+ann:{}", row.repeat(200))).cut().settle();
    }
    harness.release_one(TAGS).expect(answer, &["accepted", "snapshot 3 +0:a"]);
}

#[test]
fn a_storm_forks_only_the_smaller_tenants_and_a_longer_lag_all() {
    let mut harness = Harness::new(6);
    let tenants = [("ann", 1), ("bob", 2500)].map(|(tenant, count)| {
        harness.register(tenant, "tags(_, x)");
        (tenant, (0..count).map(|_| harness.register(tenant, "links(_, x)")).last().unwrap())
    });
    harness.cut().settle().hold(TAGS);
    let [small, large] = tenants.map(|(tenant, query)| harness.watch(tenant, &[query], Start::After(Cut(2))));
    harness.write(LINKS, "+ann:a +bob:b").cut().world.run_for(Duration::from_secs(2));
    assert_eq!(harness.lines(small), ["accepted", "diff 3 +0:a"]);
    assert_eq!(harness.lines(large), ["accepted"]);
    harness.expect(large, &["diff 3 +0:b"]);
}

#[test]
fn no_read_waits_for_a_fork_that_its_tenant_has_overtaken() {
    let mut harness = Harness::new(7);
    let [free, _] = ["links(_, x)", "tags(_, x)"].map(|body| harness.register("ann", body));
    harness.cut().settle().hold(TAGS).write(LINKS, "+ann:a").cut().cut();
    // To copy the tenant's rows is one job, and to compile the fork's queries another.
    harness.world.delay_jobs(COPIES[0], Duration::from_secs(10));
    let latest = Subscription { not_before: Cut(3), ..harness.subscription("ann", &[free], Start::Answer) };
    let answer = harness.subscribe(COPIES[0], latest);
    harness.world.run_for(Duration::from_secs(13));
    assert_eq!(harness.counter(COPIES[0], "forked_tenants"), 1);
    harness.release_one(TAGS).expect(answer, &["accepted", "snapshot 3 +0:a"]);
}

/// So many inserts of ann's.
fn rows(name: &str, count: usize) -> String {
    Vec::from_iter((0..count).map(|number| format!("+ann:{name}{number}"))).join(" ")
}

fn kinds(harness: &mut Harness, watch: WatchId) -> Vec<String> {
    let head = |line: String| Vec::from_iter(line.split(' ').take(2)).join(" ");
    harness.settle().lines(watch).into_iter().map(head).collect()
}

/// Bug 910.
#[test]
fn what_a_fork_has_served_stands_at_both_copies_and_in_a_replay() {
    // The lagging query grows first, or at the same cut.
    for (seed, is_at_once) in [(8, false), (9, true)] {
        let mut harness = Harness::with_quotas(seed, Quotas { rows: 100, ..Quotas::default() });
        let [free, held] = ["links(_, x)", "tags(_, x)"].map(|body| harness.register("ann", body));
        harness.cut().settle().hold(TAGS);
        let [ahead, behind] = [free, held].map(|query| harness.watch("ann", &[query], Start::After(Cut(2))));
        harness.write(TAGS, &rows("t", if is_at_once { 1 } else { 60 })).cut();
        harness.write(TAGS, &rows("u", if is_at_once { 59 } else { 1 }));
        harness.write(LINKS, &rows("a", 70)).cut().write(LINKS, "-ann:a0").cut();
        let served = harness.settle().lines(ahead);
        assert_eq!(served.len(), 3);

        let events = kinds(harness.release(TAGS), behind);
        assert!(events.last().unwrap().starts_with("Failed") && !events.contains(&"diff 4".into()), "{events:?}");
        harness.expect(ahead, &[]);
        harness.rebuild(COPIES[0]);
        for copy in COPIES {
            let replay = harness.subscribe(copy, harness.subscription("ann", &[free], Start::After(Cut(2))));
            assert_eq!(harness.settle().lines(replay), served);
        }
    }
}

/// Bug 910.
#[test]
fn a_fork_leaves_the_lagging_queries_the_room_that_they_had() {
    let mut harness = Harness::with_quotas(10, Quotas { rows: 100, ..Quotas::default() });
    let [free, held] = ["links(_, x)", "tags(_, x)"].map(|body| harness.register("ann", body));
    harness.write(TAGS, &rows("t", 60)).cut().settle().hold(TAGS);
    let [ahead, behind] = [free, held].map(|query| harness.watch("ann", &[query], Start::After(Cut(2))));
    assert_eq!(kinds(harness.write(LINKS, &rows("a", 40)).cut(), ahead), ["accepted", "diff 3"]);
    harness.write(LINKS, "+ann:b").write(TAGS, "-ann:t0 +ann:u").cut().expect(ahead, &[]);
    assert!(harness.release(TAGS).settle().lines(ahead)[0].starts_with("Failed"));
    assert_eq!(kinds(&mut harness, behind), ["accepted", "diff 4"]);
}
