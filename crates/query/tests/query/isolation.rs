//! What is large, slow or endless stays its tenant's own trouble, and leaves nothing behind.

use std::time::Duration;

use cutwater_log_client::registry::{QueryAttribute, RegistryRow};
use cutwater_protocol::{
    Cut, QueryId,
    report::Progress,
    watch::{Start, Subscription, WatchId},
};
use cutwater_rows::Sign;
use cutwater_runtime::{Disk, simulated::Latencies};
use cutwater_topology::{Limits, Publisher, Quota, QuotaExceeded, Quotas};

use crate::harness::*;

/// Harmless until its tenant has a link.
const RUNAWAY: &str = "n(i), i < 0, x = \"\".\n.decl n(i: number)\nn(0) :- links(_, _).\nn(i + 1) :- n(i)";
const SLOW_JOBS: Latencies = Latencies { job: Duration::from_secs(20)..Duration::from_secs(21), ..Latencies::CALM };

/// A megabyte of rows.
fn bulk(sign: char, tenant: &str, name: usize) -> String {
    (0..1000).map(|row| format!("{sign}{tenant}:{name}_{row:01000} ")).collect()
}

#[test]
fn a_runaway_moves_to_the_pool_and_fails_ahead_of_any_progress() {
    let mut harness = Harness::new(1);
    let (ann, bob) = (harness.register("ann", RUNAWAY), harness.register("bob", "links(_, x)"));
    let wanted = harness.cut().subscription("ann", &[ann], Start::Snapshot);
    let runaway = harness.subscribe(COPIES[0], Subscription { progress: Duration::from_millis(10), ..wanted });
    let other = harness.watch("bob", &[bob], Start::After(Cut(2)));
    harness.expect(runaway, &["accepted", "snapshot 2"]);

    harness.world.set_latencies(SLOW_JOBS);
    harness.write(LINKS, "+ann:x +bob:x").cut().write(LINKS, "+bob:y").cut();
    harness.expect(other, &["accepted", "diff 3 +0:x", "diff 4 +0:y"]);
    harness.expect(runaway, &[]);
    // The tenant holds the floor, but its evaluator is not behind.
    let progress = harness.report(COPIES[0]).progress.unwrap();
    assert_eq!((progress.cut, progress.needs), (Cut(4), Cut(2)));
    assert!(harness.heartbeat(COPIES[0]).streams.iter().flatten().eq(&[Cut(4); 4]));

    harness.world.run_for(SLOW_JOBS.job.end);
    let failed = &format!("Failed(0, \"{}\")", QuotaExceeded { quota: Quota::Rows, limit: 1_000_000 });
    harness.expect(runaway, &[failed]);
    let again = harness.watch("ann", &[ann], Start::Snapshot);
    harness.expect(again, &[failed]);
}

#[test]
fn no_query_is_given_up_for_the_time_that_it_takes() {
    const HOUR: Duration = Duration::from_secs(3600);
    let mut harness = Harness::new(10);
    let query = harness.register("ann", "links(_, x), n = range(0, 200000 * strlen(x)), n * n = 1");
    let watch = harness.cut().watch("ann", &[query], Start::After(Cut(2)));
    harness.settle().world.set_latencies(Latencies { job: HOUR..HOUR + Duration::from_secs(1), ..Latencies::CALM });
    harness.write(LINKS, "+ann:x").cut().expect(watch, &["accepted"]);
    harness.world.run_for(HOUR);
    harness.expect(watch, &["diff 3 +0:x"]);
}

/// A tenant with a heavy query and a light one, each of whose tasks takes a second and does a few cuts.
fn with_heavy_tenant() -> (Harness, [WatchId; 2]) {
    let limits = Limits { tenant_lag: Duration::from_secs(10), ..Limits::default() };
    let mut harness = Harness::with_limits(11, Quotas { work: 2_000_000, ..Quotas::default() }, limits);
    let heavy = "links(_, x), n = range(0, 200000 * strlen(x) / strlen(x)), n * n = -1";
    let queries = [heavy, "links(_, x)"].map(|body| harness.register("ann", body));
    harness.cut();
    let watches = queries.map(|query| harness.watch("ann", &[query], Start::After(Cut(2))));
    harness
        .settle()
        .world
        .set_latencies(Latencies { job: Duration::from_secs(1)..Duration::from_millis(1001), ..Latencies::CALM });
    (harness, watches)
}

fn replace_link(harness: &mut Harness, row: usize) -> &mut Harness {
    let gone = row.checked_sub(1).map(|last| format!("-ann:{last} ")).unwrap_or_default();
    harness.write(LINKS, &format!("{gone}+ann:{row}")).cut()
}

fn has_failed(harness: &mut Harness, watch: WatchId) -> bool {
    harness.lines(watch).iter().any(|line| line.starts_with("Failed"))
}

#[test]
fn a_tenant_that_keeps_falling_behind_holds_the_floor_only_so_long_and_loses_no_query() {
    let (mut harness, [heavy, light]) = with_heavy_tenant();
    for row in 0..600 {
        replace_link(&mut harness, row).world.run_for(Duration::from_millis(50));
    }
    // Ten seconds are 200 cuts, and reports come a second apart.
    let (progress, reached) = (harness.report(COPIES[0]).progress.unwrap(), harness.heartbeat(COPIES[0]).tenants);
    assert!((160..=240).contains(&(progress.cut.0 - progress.needs.0)) && reached < progress.needs, "{progress:?}");

    let floor = harness.cut;
    harness.raise_floor(floor).settle();
    let progress = harness.report(COPIES[0]).progress.unwrap();
    assert_eq!(progress.needs, progress.cut);
    assert_eq!(harness.counter(COPIES[0], "failed_queries_total"), 0);
    for watch in [heavy, light] {
        // What it skipped is never passed off as the diff of one cut, or as no change.
        let lines = harness.lines(watch);
        let is_exact = |(row, line): (usize, &String)| *line == format!("diff {} +0:{row} -0:{}", row + 3, row - 1);
        assert!(lines[1..lines.len() - 1].iter().enumerate().skip(1).all(is_exact), "{lines:?}");
        assert_eq!(lines.last().unwrap(), "Gone");
    }
    let resumed = harness.watch("ann", &[QueryId(2)], Start::After(floor));
    replace_link(&mut harness, 600).expect(resumed, &["accepted", "diff 604 +0:600 -0:599"]);
}

/// Each task takes a second, and the floor rises by four cuts in that time.
#[test]
fn a_tenant_that_has_skipped_catches_up_though_the_floor_rises_during_each_task() {
    let (mut harness, _) = with_heavy_tenant();
    for row in 0..600 {
        replace_link(&mut harness, row).world.run_for(Duration::from_millis(50));
    }
    for tick in 0..400 {
        // No query has work to do for an empty text.
        harness.write(LINKS, ["+ann:", "-ann:"][tick % 2]).cut();
        let floor = Cut(harness.cut.0 - 200);
        harness.raise_floor(floor).world.run_for(Duration::from_millis(250));
    }
    assert!(harness.heartbeat(COPIES[0]).tenants.0 + 20 > harness.cut.0);
}

/// The floor cannot rise before the answer there has been saved.
#[test]
fn a_tenant_that_keeps_falling_behind_skips_to_an_acknowledged_cut_once_that_is_sealed() {
    let (mut harness, _) = with_heavy_tenant();
    for row in 0..600 {
        replace_link(&mut harness, row).world.run_for(Duration::from_millis(50));
    }
    let Progress { epoch, needs: seal, .. } = harness.report(COPIES[0]).progress.unwrap();
    let acked = Cut(seal.0 - 10);
    assert!(harness.heartbeat(COPIES[0]).tenants.0 + 100 < acked.0);
    harness.write_attribute(Sign::Insert, "ann", QueryId(2), QueryAttribute::Acked(epoch, acked));
    harness.write_registry(Sign::Insert, RegistryRow::Seal(seal)).cut().world.run_for(Duration::from_secs(4));
    assert!(harness.heartbeat(COPIES[0]).tenants >= acked);
    let resumed = harness.watch("ann", &[QueryId(2)], Start::After(acked));
    let diff = format!("diff {} +0:{} -0:{}", acked.0 + 1, acked.0 - 2, acked.0 - 3);
    assert_eq!(harness.settle().lines(resumed)[..2], ["accepted", &diff]);
}

#[test]
fn a_tenant_that_gains_on_its_backlog_loses_nothing_however_long_that_takes() {
    let (mut harness, [heavy, _]) = with_heavy_tenant();
    for row in 0..100 {
        replace_link(&mut harness, row);
    }
    for row in 100..200 {
        replace_link(&mut harness, row).world.run_for(Duration::from_secs(2));
    }
    assert!(!has_failed(&mut harness, heavy));
}

#[test]
fn a_replay_skips_a_query_whose_failure_was_logged() {
    let mut harness = Harness::new(2);
    let [runaway, sound] = [RUNAWAY, "links(_, x)"].map(|body| harness.register("ann", body));
    harness.world.kill(COPIES[0]);
    harness
        .write(LINKS, "+ann:x")
        .cut()
        .cut()
        .write_attribute(Sign::Insert, "ann", runaway, QueryAttribute::Failed("logged"))
        .cut();
    harness.world.start(COPIES[0]);
    let [runaway, sound] = [runaway, sound].map(|query| harness.watch("ann", &[query], Start::After(Cut(2))));
    harness.expect(runaway, &["Failed(0, \"logged\")"]);
    harness.expect(sound, &["accepted"]);
    assert_eq!(harness.counter(COPIES[0], "failed_queries_total"), 0);
    assert_eq!(harness.counter(COPIES[1], "queries"), 2);
}

#[test]
fn a_copy_does_not_claim_its_streams_while_it_works_through_their_snapshots() {
    let mut harness = Harness::new(3);
    let query = harness.register("ann", "links(_, x)");
    harness.cut().raise_floor(Cut(2)).settle().world.set_latencies(SLOW_JOBS);
    harness.rebuild(COPIES[0]);
    for copy in COPIES {
        harness.subscribe(copy, harness.subscription("ann", &[query], Start::Answer));
    }
    let trails = |harness: &Harness| harness.heartbeat(COPIES[0]).trails(harness.heartbeat(COPIES[1])) > 0;
    assert!(trails(harness.settle()));
    harness.world.run_for(SLOW_JOBS.job.end);
    assert!(!trails(&harness));
}

/// The size of the first copy's files whose names end so.
fn bytes_in(harness: &Harness, suffix: &str) -> usize {
    harness
        .world
        .disk(COPIES[0])
        .image()
        .iter()
        .filter(|(name, _)| name.ends_with(suffix))
        .map(|file| file.1.len())
        .sum()
}

#[test]
fn a_backlog_waits_on_disk_and_leaves_nothing_there() {
    let mut harness = Harness::new(4);
    let query = harness.register("ann", "links(_, x), tags(_, x)");
    let watch = harness.cut().hold(TAGS).watch("ann", &[query], Start::After(Cut(2)));
    for round in 0..12 {
        harness.write(LINKS, &bulk('+', "ann", round)).cut().write(LINKS, &bulk('-', "ann", round)).cut();
    }
    harness.write(LINKS, "+ann:x").write(TAGS, "+ann:x").cut().expect(watch, &["accepted"]);
    assert!(harness.world.disk(COPIES[0]).used_bytes() > 15 << 20);

    harness.release(TAGS).expect(watch, &["diff 27 +0:x"]);
    assert_eq!(bytes_in(&harness, ".spool"), 0);
}

/// Damages the file of a backlog, checks that the answer is right all the same, and says how often the copy died.
fn deaths_by_damage(damage: impl FnOnce(&dyn Disk, &str)) -> u64 {
    let mut harness = Harness::new(5);
    let query = harness.register("ann", "links(_, x), tags(_, x)");
    // That query reads none of the bulk. This one changes with any row of it that is lost, repeated or altered.
    let sum =
        "n = sum to_number(substr(y, strlen(y) - 1000, 1000)) + 1 : { links(_, y), y != \"x\" }, x = to_string(n)";
    let sum = harness.register("ann", sum);
    harness.cut().hold(TAGS);
    for round in 0..12 {
        harness.write(LINKS, &bulk('+', "ann", round)).cut();
    }
    let disk = harness.settle().world.disk(COPIES[0]);
    damage(disk, disk.list().unwrap().iter().find(|name| name.ends_with(".spool")).unwrap());
    harness.write(LINKS, "+ann:x").write(TAGS, "+ann:x").cut().release(TAGS).settle();

    let watch = harness.watch("ann", &[query], Start::After(Cut(2)));
    harness.expect(watch, &["accepted", "diff 15 +0:x"]);
    let watch = harness.watch("ann", &[sum], Start::Answer);
    harness.expect(watch, &["accepted", &format!("snapshot 15 +0:{}", 12 * (1..=1000).sum::<u32>())]);
    assert_eq!(bytes_in(&harness, ".spool"), 0);
    harness.world.deaths(COPIES[0])
}

#[test]
fn a_damaged_backlog_is_rebuilt_and_never_applied() {
    let damages: [fn(&mut Vec<u8>, usize); 4] = [
        |bytes, at| bytes[at] ^= 1,
        |bytes, at| bytes[at..][..100_000].fill(0),
        |bytes, at| bytes[at..].fill(0),
        Vec::truncate,
    ];
    for damage in damages {
        let deaths = deaths_by_damage(|disk, name| {
            let file = disk.open(name).unwrap();
            let mut bytes = file.read(0, file.size() as usize).unwrap().to_vec();
            damage(&mut bytes, file.size() as usize / 2);
            file.truncate(0).and_then(|()| file.append(&bytes)).unwrap();
        });
        assert_eq!(deaths, 1);
    }
}

#[test]
fn a_backlog_whose_file_is_unlinked_changes_no_answer() {
    // The copy has the file open, so it has nothing to rebuild.
    assert_eq!(deaths_by_damage(|disk, name| disk.remove(name).unwrap()), 0);
}

#[test]
fn a_slow_reader_delays_only_itself_and_loses_nothing_to_the_floor() {
    let mut harness = Harness::new(6);
    let query = harness.register("ann", "links(_, x)");
    harness.cut();
    let [quick, slow, stuck] = [(); 3].map(|()| harness.watch("ann", &[query], Start::After(Cut(2))));
    harness.set_reading(slow, false);
    harness.set_reading(stuck, false);
    for round in 0..12 {
        harness.write(LINKS, &bulk('+', "ann", round)).cut();
    }
    let lines = harness.settle().lines(quick);
    assert_eq!(lines.iter().map(|line| line.split(' ').count()).collect::<Vec<_>>()[1..], [1002; 12]);
    assert!(bytes_in(&harness, ".diffs") > 0);

    harness.set_reading(slow, true);
    assert!(harness.settle().lines(slow) == lines);

    let floor = harness.cut;
    harness.raise_floor(floor).settle().set_reading(stuck, true);
    assert!(harness.settle().lines(stuck) == lines);
    harness.raise_floor(floor.next()).settle();
    assert_eq!(bytes_in(&harness, ".diffs"), 0);
}

#[test]
fn unread_snapshots_are_shared_and_the_oldest_go_when_they_outgrow_the_budget() {
    let mut harness = Harness::with_quotas(8, Quotas { memory: 5 << 20, ..Quotas::default() });
    let query = harness.register("ann", "links(_, x)");
    harness.write(LINKS, &bulk('+', "ann", 0));
    let mut unread = Vec::new();
    for version in [0, 1, 2] {
        harness.write(LINKS, &format!("+ann:v{version}")).cut().settle();
        for _ in 0..3 {
            unread.push(harness.watch("ann", &[query], Start::Answer));
            harness.set_reading(unread[unread.len() - 1], false);
            harness.settle();
        }
    }
    unread.iter().for_each(|&watch| harness.set_reading(watch, true));
    let ends: Vec<_> =
        unread.iter().map(|&watch| harness.settle().lines(watch)[1].split(' ').next().unwrap().to_owned()).collect();
    assert_eq!(ends, [["Stalled"; 3], ["snapshot"; 3], ["snapshot"; 3]].concat());
}

/// Bug 1046.
#[test]
fn the_oldest_snapshot_that_is_being_read_outlasts_newer_ones_until_it_stalls() {
    for (pause, first) in [(Duration::ZERO, "snapshot"), (Duration::from_secs(60), "Stalled")] {
        let mut harness = Harness::with_quotas(8, Quotas { memory: 5 << 20, ..Quotas::default() });
        let query = harness.register("ann", "links(_, x)");
        harness.write(LINKS, &bulk('+', "ann", 0));
        let mut slow = Vec::new();
        for version in 0..4 {
            harness.write(LINKS, &format!("+ann:v{version}")).cut().settle();
            let watch = *slow.push_mut(harness.watch("ann", &[query], Start::Answer));
            harness.set_reading(watch, false);
            harness.settle().set_reading(watch, false);
            harness.settle().world.run_for(pause);
        }
        slow.iter().for_each(|&watch| harness.set_reading(watch, true));
        let ends = slow.iter().map(|&watch| harness.settle().lines(watch)[1].split(' ').next().unwrap().to_owned());
        assert_eq!(Vec::from_iter(ends), [first, "Stalled", "snapshot", "snapshot"]);
    }
}

#[test]
fn long_tasks_do_not_keep_a_new_query_from_starting() {
    let mut harness = Harness::new(9);
    harness.settle().world.set_latencies(SLOW_JOBS);
    (0..12).for_each(|tenant| _ = harness.register(&format!("slow{tenant}"), "links(_, x)"));
    harness.cut().settle().world.set_latencies(Latencies::CALM);
    let query = harness.register("ann", "links(_, x)");
    let watch = harness.cut().watch("ann", &[query], Start::Answer);
    harness.expect(watch, &["accepted", "snapshot 3"]);
}

#[test]
fn runaways_delay_another_tenant_only_when_they_have_every_thread_and_only_until_they_end() {
    const ENDLESS: &str = "links(_, x), i = range(0, 2000000000), i * i < strlen(x) - 9";
    let threads = Limits::default().evaluator_threads;
    let mut harness = Harness::with_quotas(10, Quotas { work: 3_000_000, ..Quotas::default() });
    (0..threads).for_each(|tenant| _ = harness.register(&format!("t{tenant}"), ENDLESS));
    harness.cut().settle();
    let mut ask_beside = |runaways: std::ops::Range<usize>, tenant: &str| {
        harness.world.set_latencies(SLOW_JOBS);
        runaways.for_each(|runaway| _ = harness.write(LINKS, &format!("+t{runaway}:x")));
        harness.cut().settle().world.set_latencies(Latencies::CALM);
        let query = harness.register(tenant, "links(_, x)");
        let watch = harness.write(LINKS, &format!("+{tenant}:x")).cut().watch(tenant, &[query], Start::Answer);
        (watch, harness.settle().lines(watch))
    };
    assert_eq!(ask_beside(1..threads, "ann").1, ["accepted", "snapshot 4 +0:x"]);
    let (watch, lines) = ask_beside(0..1, "bob");
    assert_eq!(lines, ["accepted"]);
    assert_eq!(harness.counter(COPIES[0], "queued_tenants"), 1);

    // Small changes need no thread.
    let ann = harness.watch("ann", &[QueryId(threads as u64 + 1)], Start::After(Cut(6)));
    harness.write(LINKS, "+ann:y").cut().expect(ann, &["accepted", "diff 7 +0:y"]);
    harness.world.run_for(SLOW_JOBS.job.end);
    harness.expect(watch, &["snapshot 7 +0:x"]);
    assert_eq!(harness.counter(COPIES[0], "failed_queries_total"), threads as u64);
}

#[test]
fn a_tenant_whose_runaways_have_failed_has_its_whole_budget_again() {
    let mut harness = Harness::with_quotas(12, Quotas { work: 200_000, ..Quotas::default() });
    let mut register = |end: u64| {
        let query = harness.register("ann", &format!("i = range(0, {end}), i * i = 1, x = \"\""));
        harness.cut().settle();
        query
    };
    let [.., heavy] = [1 << 30, 1 << 30, 1 << 30, 1 << 30, 50_000].map(&mut register);
    let watch = harness.watch("ann", &[heavy], Start::Answer);
    harness.expect(watch, &["accepted", "snapshot 6 +0:"]);
}

#[test]
fn a_tenant_that_is_never_idle_has_its_whole_budget_once_it_is_past_its_runaways() {
    let mut harness = Harness::with_quotas(12, Quotas { work: 200_000, ..Quotas::default() });
    harness.settle().world.set_latencies(SLOW_JOBS);
    // Each task outlasts several registrations, so there is always another to take.
    let ends = [vec![1 << 30; 4], vec![2; 60], vec![50_000], vec![2; 20]].concat();
    let queries = Vec::from_iter(ends.iter().map(|end| {
        let query = harness.register("ann", &format!("i = range(0, {end}), i * i = 1, x = \"\""));
        harness.cut().settle();
        query
    }));
    harness.world.set_latencies(Latencies::CALM);
    harness.world.run_for(SLOW_JOBS.job.end);
    let watch = harness.watch("ann", &[queries[64]], Start::Answer);
    harness.expect(watch, &["accepted", "snapshot 86 +0:"]);
}

#[test]
fn a_query_that_grew_slowly_past_the_work_of_one_cut_outlives_a_restart() {
    let mut harness = Harness::with_quotas(11, Quotas { work: 200_000, ..Quotas::default() });
    // Each link costs a good part of the budget, and more than a light task has.
    let query = harness.register("ann", "links(_, x), i = range(strlen(x), 15000), i * i = 1");
    for link in ["a", "b", "c", "d", "e", "f", "g", "h"] {
        harness.write(LINKS, &format!("+ann:{link}")).cut().settle();
    }
    harness.raise_floor(Cut(9)).settle().rebuild(COPIES[0]);
    for copy in COPIES {
        let watch = harness.subscribe(copy, harness.subscription("ann", &[query], Start::Answer));
        harness.expect(watch, &["accepted", "snapshot 10 +0:a +0:b +0:c +0:d +0:e +0:f +0:g +0:h"]);
    }
}

#[test]
fn a_long_rebuild_at_both_copies_ends_no_query() {
    let mut harness = Harness::with_quotas(11, Quotas { work: 200_000, ..Quotas::default() });
    let query = harness.register("ann", "links(_, x), i = range(strlen(x), 50000), i * i = 4");
    let other = harness.register("bob", "links(_, x)");
    for link in 0..60 {
        harness.write(LINKS, &format!("+ann:link{link}")).cut();
    }
    let floor = harness.write(LINKS, "+ann:x +bob:x").cut().settle().cut;
    harness.raise_floor(floor).settle();
    COPIES.into_iter().for_each(|copy| harness.rebuild(copy));
    for (copy, (tenant, query)) in COPIES.into_iter().flat_map(|copy| [(copy, ("ann", query)), (copy, ("bob", other))])
    {
        let watch = harness.subscribe(copy, harness.subscription(tenant, &[query], Start::Answer));
        harness.expect(watch, &["accepted", "snapshot 63 +0:x"]);
    }
}

/// Restarts the first copy at the present cut. No failure is logged here, so every query counts as having passed that.
fn restart_at_floor(harness: &mut Harness, latencies: Latencies) {
    let floor = harness.cut().settle().cut;
    harness.raise_floor(floor).settle().world.set_latencies(latencies);
    harness.rebuild(COPIES[0]);
}

#[test]
fn a_copy_reports_that_it_rebuilds_until_its_last_tenant_has_caught_up() {
    let mut harness = Harness::with_quotas(11, Quotas { work: 1_000_000, ..Quotas::default() });
    let query = harness.register("ann", "links(_, x), i = range(strlen(x), 200000), i * i = 4");
    restart_at_floor(harness.write(LINKS, "+ann:x"), SLOW_JOBS);
    harness.settle().world.run_for(SLOW_JOBS.job.start / 2);
    harness.write(LINKS, "+ann:y").cut().settle();
    let report = harness.report(COPIES[0]);
    assert_eq!(report.progress.unwrap().cut, harness.cut, "nothing else tells it from a copy that keeps up");
    assert!(report.is_rebuilding && !harness.report(COPIES[1]).is_rebuilding);

    let watch = harness.subscribe(COPIES[0], harness.subscription("ann", &[query], Start::Answer));
    for _ in 0..300 {
        if harness.report(COPIES[0]).is_rebuilding {
            harness.world.run_for(Duration::from_secs(1));
        }
    }
    let report = harness.report(COPIES[0]);
    assert_eq!((report.is_rebuilding, report.slowest_tenant.as_deref()), (false, None));
    assert!(harness.lines(watch).iter().any(|line| line.contains("+0:y")));

    // A tenant that is slow from then on is as slow at the other copy.
    harness.write(LINKS, "+ann:z").cut().settle();
    let report = harness.report(COPIES[0]);
    assert_eq!((report.is_rebuilding, report.slowest_tenant.as_deref()), (false, Some("ann")));
}

#[test]
fn a_long_rebuild_waits_for_no_other() {
    let mut harness = Harness::with_quotas(11, Quotas { work: 500, ..Quotas::default() });
    let names = Vec::from_iter((0..30).map(|n| format!("t{n}")));
    let dear = |end| format!("links(_, x), i = range(strlen(x), {end}), i * i = 4");
    let queries = [97, 98, 99, 100].map(|end| harness.register("ann", &dear(end)));
    for link in 0..60 {
        names.iter().for_each(|name| _ = harness.write(LINKS, &format!("+{name}:link{link}")));
        harness.write(LINKS, &format!("+ann:link{link}")).cut();
    }
    names.iter().for_each(|name| _ = harness.register(name, &dear(1000)));
    restart_at_floor(&mut harness, SLOW_JOBS);
    let watch = harness.settle().watch("ann", &queries[..1], Start::Answer);
    // One job compiles, one makes the first attempt, and each query has one.
    harness.world.run_for(7 * SLOW_JOBS.job.end);
    harness.expect(watch, &["accepted", "snapshot 63"]);
}

#[test]
fn an_evaluator_stays_ready_after_the_long_rebuild_of_one_of_a_tenants_queries() {
    let mut harness = Harness::with_quotas(11, Quotas { work: 1_000_000, ..Quotas::default() });
    harness.register("ann", "links(_, x), i = range(strlen(x), 11000000), i * i = 4");
    harness.register("ann", "links(_, x)");
    restart_at_floor(harness.write(LINKS, "+ann:x"), SLOW_JOBS);
    harness.world.run_for(Duration::from_millis(500));
    harness.greet(COPIES[0]);
    let mut readiness = Vec::from_iter((0..300).map(|_| {
        harness.world.run_for(Duration::from_millis(500));
        harness.heartbeat(COPIES[0]).epoch.is_some()
    }));
    readiness.dedup();
    assert_eq!(readiness, [false, true]);
}

#[test]
fn an_evaluator_is_ready_before_a_tenant_with_many_costly_queries_has_been_rebuilt() {
    let mut harness = Harness::with_quotas(11, Quotas::default());
    for _ in 0..4 {
        harness.register("ann", "links(_, x), i = range(strlen(x), 11000000), i * i = 4");
    }
    restart_at_floor(harness.write(LINKS, "+ann:x"), SLOW_JOBS);
    harness.settle().greet(COPIES[0]);
    harness.greet(COPIES[1]);
    let ready =
        (0..50).map(|_| harness.settle().heartbeat(COPIES[0]).clone()).find(|heartbeat| heartbeat.epoch.is_some());
    let ready = ready.unwrap();
    assert!(ready.tenants < harness.cut);
    assert!(ready.trails(harness.heartbeat(COPIES[1])) > 0, "a gateway would stay with the copy that is loading");
}

#[test]
fn a_restart_ends_no_query_whose_plan_is_beyond_a_lowered_quota() {
    let mut harness = Harness::with_quotas(11, Quotas { memory: 50_000, ..Quotas::default() });
    let query = harness.register("ann", &format!("links(_, x) /* {} */", "long ".repeat(12_000)));
    restart_at_floor(harness.write(LINKS, "+ann:x"), Latencies::CALM);
    let watch = harness.settle().watch("ann", &[query], Start::Answer);
    harness.expect(watch, &["accepted", "snapshot 3 +0:x"]);
}

#[test]
fn tenants_queries_and_watches_that_come_and_go_leave_nothing_behind() {
    let mut harness = Harness::new(7);
    harness.write(NOTES, "+all:n");
    for round in 0..20 {
        let tenant = format!("t{round}");
        let query = harness.register(&tenant, "(links(_, x) ; notes(_, x))");
        harness.write(LINKS, &format!("+{tenant}:x +idle{round}:x")).cut();
        let [cancelled, _] = [(); 2].map(|()| harness.watch(&tenant, &[query], Start::Snapshot));
        harness.settle().cancel(cancelled);
        assert_eq!(harness.settle().counter(COPIES[0], "watches"), 1);
        if round % 2 == 0 {
            harness.world.restart(GATEWAY);
            assert_eq!(harness.settle().counter(COPIES[0], "watches"), 0);
        }
        harness.delete(&tenant, query).write(LINKS, &format!("-{tenant}:x -idle{round}:x")).cut();
    }
    harness.settle();
    for counter in ["tenants", "queries", "watches", "view_rows"] {
        assert_eq!(harness.counter(COPIES[0], counter), 0, "{counter}");
    }
}

#[test]
fn queries_that_wait_to_start_are_held_to_the_budget_too() {
    let mut harness = Harness::with_quotas(8, Quotas { memory: 5 << 20, ..Quotas::default() });
    let alternatives = format!("links(_, x){}", ", (x != \"a\"; x != \"b\")".repeat(8));
    harness.hold(LINKS);
    let queries = Vec::from_iter((0..100).map(|_| harness.register("ann", &alternatives)));
    harness.cut();
    let [first, last] = [0, 99].map(|nth| harness.watch("ann", &[queries[nth]], Start::Snapshot));
    harness.settle();
    assert!(!has_failed(&mut harness, first) && has_failed(&mut harness, last));

    queries.into_iter().for_each(|query| _ = harness.delete("ann", query));
    let anew = harness.register("ann", &alternatives);
    let watch = harness.cut().release(LINKS).watch("ann", &[anew], Start::Snapshot);
    harness.expect(watch, &["accepted", "snapshot 3"]);
}

#[test]
fn the_versions_of_a_public_view_wait_on_disk_for_a_reader_that_lags() {
    let limits = Limits { spool_bytes: 4096, spool_burst_bytes: 0, ..Limits::default() };
    let mut harness = Harness::with_limits(13, Quotas::default(), limits);
    let [ann, bob] =
        [("ann", "notes(_, x), !tags(_, x)"), ("bob", "notes(_, x)")].map(|it| harness.register(it.0, it.1));
    harness.write(NOTES, "+all:0").cut().settle().hold(TAGS);
    let watches = [("ann", ann), ("bob", bob)].map(|(name, query)| harness.watch(name, &[query], Start::After(Cut(2))));
    for row in 0..2000 {
        harness.write(NOTES, &format!("-all:{row} +all:{}", row + 1)).cut();
    }
    let diffs = harness.settle().settle().lines(watches[1]);
    assert_eq!(diffs.len(), 2001);
    assert!(harness.counter(COPIES[0], "public_rows") < 100);

    assert!(harness.release(TAGS).settle().lines(watches[0]) == diffs);
    assert_eq!(harness.settle().counter(COPIES[0], "public_rows"), 1);
}

/// Takes more work than a turn has, once its tenant has a link.
const LONG: &str = "links(_, x), i = range(0, 2000000000), i * i < strlen(x) - 9";

#[test]
fn runaways_that_are_deleted_while_they_wait_in_a_commit_do_not_run() {
    let mut harness = Harness::with_quotas(14, Quotas { work: 21_000_000, ..Quotas::default() });
    let runaways = [(); 5].map(|()| harness.register("ann", LONG));
    let calm = harness.register("ann", "links(_, x)");
    let watch = harness.cut().watch("ann", &[calm], Start::After(Cut(2)));
    harness.settle().world.set_latencies(SLOW_JOBS);
    harness.write(LINKS, "+ann:x").cut().settle().world.run_for(SLOW_JOBS.job.end);
    assert_eq!(harness.settle().counter(COPIES[0], "failed_queries_total"), 1);
    runaways.into_iter().for_each(|query| _ = harness.delete("ann", query));
    harness.cut().world.run_for(2 * SLOW_JOBS.job.end);
    harness.expect(watch, &["accepted", "diff 3 +0:x"]);
}

#[test]
fn deleting_a_query_stops_its_run() {
    let mut harness = Harness::with_quotas(14, Quotas { work: 21_000_000, ..Quotas::default() });
    let [runaway, calm] = [LONG, "links(_, x)"].map(|body| harness.register("ann", body));
    let watch = harness.cut().watch("ann", &[calm], Start::After(Cut(2)));
    harness.settle().world.set_latencies(SLOW_JOBS);
    harness.write(LINKS, "+ann:x").cut().settle();
    // Had it used up its work, the turn would have ended, and the other query would need a second job.
    harness.delete("ann", runaway).cut().world.run_for(SLOW_JOBS.job.end);
    harness.expect(watch, &["accepted", "diff 3 +0:x"]);
}

#[test]
fn a_query_that_has_read_many_keys_is_not_deleted_on_the_shared_thread() {
    let mut harness = Harness::new(15);
    let query = harness.register("ann", "links(_, x), links(_, y), !notes(x, y)");
    harness.write(LINKS, &String::from_iter((0..250).map(|row| format!("+ann:{row} "))));
    harness.cut().settle().world.set_latencies(SLOW_JOBS);
    assert_eq!(harness.delete("ann", query).cut().settle().counter(COPIES[0], "busy_tenants"), 1);
}

#[test]
fn a_watch_of_very_many_queries_has_one_event_at_a_time_between_those_of_other_tenants() {
    let mut harness = Harness::new(17);
    let queries = Vec::from_iter((0..1101).map(|_| harness.register("ann", "notes(_, x)")));
    // Queries that do not change cost an event nothing.
    let mut calm = Vec::from_iter((0..1000).map(|_| harness.register("bob", "links(_, x)")));
    calm.push(harness.register("bob", "notes(_, x)"));
    harness.cut();
    (0..100).for_each(|row| _ = harness.write(NOTES, &format!("+all:{row}")).cut());
    let step = Duration::from_secs(1)..Duration::from_millis(1001);
    harness.settle().world.set_latencies(Latencies { step, ..Latencies::CALM });
    let [wide, narrow] = [("ann", &queries[..]), ("bob", &calm)].map(|(tenant, queries)| {
        let subscription = harness.subscription(tenant, queries, Start::After(Cut(2)));
        harness.subscribe(COPIES[0], Subscription { credit: 1 << 30, ..subscription })
    });
    let early = harness.settle().settle().settle().lines(wide).len();
    assert_eq!((harness.lines(narrow).len(), early < 10), (101, true));
    harness.world.set_latencies(Latencies::CALM);
    assert_eq!(early + harness.settle().lines(wide).len(), 101);
}

#[test]
fn a_quota_of_memory_may_be_the_greatest_number() {
    let mut harness = Harness::with_quotas(16, Quotas { memory: u64::MAX, ..Quotas::default() });
    let query = harness.register("ann", "links(_, x)");
    let watch = harness.write(LINKS, "+ann:x").cut().watch("ann", &[query], Start::Answer);
    harness.expect(watch, &["accepted", "snapshot 2 +0:x"]);
}

#[test]
fn a_tenant_that_is_stuck_with_the_answers_of_a_wait_unread_holds_the_floor_only_so_long() {
    let (mut harness, lag) = (Harness::new(21), Limits::default().tenant_lag);
    harness.register("ann", "tags(_, x)");
    let before = harness.cut().settle().cut;
    harness.set_gap(TAGS, true);
    harness.cut().world.run_for(Duration::from_millis(100));
    harness.world.delay_jobs(COPIES[0], Duration::from_secs(1 << 20));
    harness.register("ann", "links(_, x)");
    harness.cut().write_registry(Sign::Insert, RegistryRow::Seal(before.next()));
    let upper = |harness: &mut Harness| harness.settle().report(COPIES[0]).upper.unwrap();
    assert_eq!(upper(harness.cut()), before);
    harness.world.run_for(lag);
    assert!(upper(harness.settle()) > before);
}

/// Whether a query of a public view ends, whose texts are beyond its quota unless they are free. A second query reads them in
/// an own view, and ends `before` or after they come. The evaluators hear of that while a stream lags.
fn ends_for_texts(lagging: Publisher, (is_early, fails): (bool, bool), before: bool) -> bool {
    let mut harness = Harness::with_quotas(9, Quotas { memory: 1 << 20, ..Quotas::default() });
    let query = harness.register("ann", "notes(_, y), x = substr(y, 0, 1)");
    let watch = harness.cut().watch("ann", &[query], Start::Snapshot);
    harness.settle().hold(lagging);
    let reader = harness.register("ann", "tags(_, x), x = \"none\"");
    harness.cut();
    // Otherwise it ends before it has been compiled.
    if is_early {
        harness.settle();
    }
    let end = |harness: &mut Harness| match fails {
        true => _ = harness.write_attribute(Sign::Insert, "ann", reader, QueryAttribute::Failed("why")).cut(),
        false => _ = harness.delete("ann", reader).cut(),
    };
    before.then(|| end(&mut harness));
    let rows = String::from_iter((0..3000).map(|row| format!("+ann:{}{row} ", "x".repeat(500))));
    harness.write(TAGS, &rows).write(NOTES, &rows).cut();
    (!before).then(|| end(&mut harness));
    harness.settle().release(lagging).cut().settle();
    let has_ended = has_failed(&mut harness, watch);
    // The texts have ceased to be free by now.
    harness.write(NOTES, "+ann:more").cut().settle();
    assert!(has_ended || has_failed(&mut harness, watch));
    has_ended
}

#[test]
fn the_texts_of_a_view_are_free_up_to_the_cut_at_which_its_last_reader_ends() {
    for lagging in [NOTES, TAGS, Publisher::Registry] {
        for how in [(false, false), (false, true), (true, false), (true, true)] {
            assert_eq!(
                [false, true].map(|before| ends_for_texts(lagging, how, before)),
                [false, true],
                "{lagging:?} {how:?}"
            );
        }
    }
}
