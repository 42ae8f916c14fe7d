//! A tenant's diffs are held to its quota, no diffs fill an evaluator's disk, and a disk that is full costs nobody a query.

use std::{ops::Range, time::Duration};

use cutwater_protocol::{
    Cut, QueryId,
    watch::{Start, WatchId},
};
use cutwater_runtime::simulated::Latencies;
use cutwater_topology::{Limits, Quotas};

use crate::harness::*;

const MIB: u64 = 1 << 20;

/// Each tenant has this quota of history. The first copy has a disk of this size, leaves 10 MiB of it free, and has 20 in memory.
fn harness(history: u64, disk: u64) -> Harness {
    let limits = Limits { evaluator_free_bytes: 10 * MIB, unspilled_bytes: 20 << 20, ..Limits::default() };
    let harness = Harness::with_limits(13, Quotas { history, ..Quotas::default() }, limits);
    harness.world.disk(COPIES[0]).limit_free_bytes(Some(disk));
    harness
}

/// A text that does not compress, and so takes its length of a disk.
fn noise(seed: usize, length: usize) -> String {
    let mut rng = fastrand::Rng::with_seed(seed as u64);
    (0..length).map(|_| rng.alphanumeric()).collect()
}

/// Registers a query whose answer has so many kilobytes, all of which each note replaces.
fn register(harness: &mut Harness, tenant: &str, kilobytes: usize) -> (QueryId, WatchId) {
    let (prefix, seed) = (format!("{:04}", harness.cut.0), 1000 * harness.cut.0 as usize);
    (0..kilobytes).for_each(|row| _ = harness.write(LINKS, &format!("+{tenant}:{prefix}{}", noise(seed + row, 999))));
    let query =
        harness.register(tenant, &format!(r#"notes(_, y), links(_, z), substr(z, 0, 4) = "{prefix}", x = cat(y, z)"#));
    let registered = harness.cut().cut;
    (query, harness.watch(tenant, &[query], Start::After(registered)))
}

/// Replaces the note, once in each three seconds.
fn churn(harness: &mut Harness, notes: Range<usize>) {
    for note in notes {
        harness.write(NOTES, &format!("+all:{note}_"));
        note.checked_sub(1).into_iter().for_each(|last| _ = harness.write(NOTES, &format!("-all:{last}_")));
        harness.cut().settle();
    }
}

/// Whether the last thing that a watch was sent is the diff of the last cut.
fn is_current(harness: &mut Harness, watch: WatchId) -> bool {
    let Cut(last) = harness.cut;
    harness.lines(watch).last().is_some_and(|line| line.starts_with(&format!("diff {last} ")))
}

#[test]
fn beyond_its_quota_a_tenant_loses_its_oldest_diffs_and_no_query() {
    let mut harness = harness(10 * MIB, 60 * MIB);
    let (query, fickle) = register(&mut harness, "ann", 500);
    let (light, _) = register(&mut harness, "ann", 1);
    churn(&mut harness, 0..100);
    assert!(is_current(&mut harness, fickle));
    assert_eq!(harness.world.fatal_errors(), []);

    let Cut(last) = harness.cut;
    let [old, recent, whole] = [(query, last - 12), (query, last - 8), (light, 3)]
        .map(|(query, cursor)| harness.watch("ann", &[query], Start::After(Cut(cursor))));
    assert_eq!([recent, whole].map(|watch| harness.settle().lines(watch).len()), [1 + 8, 1 + 100]);

    // The answer at the old cursor is evaluated again. Each row begins with the number of its note.
    let lines = harness.cut().settle().lines(old);
    let [_, merged] = &lines[..] else { panic!("{} lines", lines.len()) };
    let counts = ["merged ", " +0:99_", " -0:87_", ":"].map(|part| merged.matches(part).count());
    assert_eq!(counts, [1, 500, 500, 1000]);

    let old = harness.raise_floor(Cut(last - 11)).settle().watch("ann", &[query], Start::After(Cut(last - 12)));
    harness.expect(old, &["Trimmed"]);
}

#[test]
fn many_tenants_at_quotas_that_fit_the_disk_delay_no_modest_one() {
    let mut harness = harness(2 * MIB, 80 * MIB);
    (0..12).for_each(|tenant| _ = register(&mut harness, &format!("mal{tenant}"), 250));
    let (_, modest) = register(&mut harness, "ann", 5);
    for note in 0..50 {
        churn(&mut harness, note..note + 1);
        assert_eq!(harness.world.fatal_errors(), []);
        assert!(is_current(&mut harness, modest), "at note {note}");
    }
    assert_eq!(harness.counter(COPIES[0], "failed_queries_total"), 0);
}

#[test]
fn the_diffs_of_deleted_queries_do_not_stay_on_the_disk_among_those_of_others() {
    let mut harness = harness(20 * MIB, 80 * MIB);
    let (_, modest) = register(&mut harness, "ann", 100);
    for round in 0..10 {
        let queries = Vec::from_iter((0..10).map(|_| register(&mut harness, "mal", 150).0));
        churn(&mut harness, 6 * round..6 * (round + 1));
        assert_eq!(harness.world.fatal_errors(), []);
        assert!(is_current(&mut harness, modest), "in round {round}");
        queries.into_iter().for_each(|query| _ = harness.delete("mal", query));
    }
    assert_eq!(harness.counter(COPIES[0], "failed_queries_total"), 0);
    let used = harness.cut().settle().world.disk(COPIES[0]).used_bytes();
    assert!(used < 50 * MIB, "{used} bytes are left on the disk");

    // What was moved out of their way is still whole.
    let wanted = harness.subscription("ann", &[QueryId(1)], Start::After(Cut(2)));
    let [swept, untouched] = COPIES.map(|copy| harness.subscribe(copy, wanted.clone()));
    let lines = harness.settle().lines(swept);
    assert!(lines.len() == 61 && lines == harness.lines(untouched));
}

#[test]
fn a_disk_that_something_else_has_filled_costs_time_and_no_query() {
    // Nearly full for a moment or for a minute, and quite full for three.
    for (free, notes) in [(8 * MIB, 2), (MIB, 20), (0, 60)] {
        let mut harness = harness(500 * MIB, 500 * MIB);
        let (_, watch) = register(&mut harness, "ann", 250);
        churn(&mut harness, 0..50);
        harness.world.disk(COPIES[0]).limit_free_bytes(Some(free));
        churn(&mut harness, 50..50 + notes);
        harness.world.disk(COPIES[0]).limit_free_bytes(None);
        assert_eq!(harness.settle().counter(COPIES[0], "failed_queries_total"), 0);
        assert!(is_current(&mut harness, watch));
    }
}

#[test]
fn a_disk_smaller_than_the_quotas_is_not_filled_and_its_copy_goes_on_when_the_floor_rises() {
    // The second disk never had the 10 MiB that are to stay free.
    for (disk, may_take) in [(20, 12), (8, 0)] {
        let mut harness = harness(100 * MIB, disk * MIB);
        let watches =
            [("mal", 500), ("ann", 20)].map(|(tenant, kilobytes)| register(&mut harness, tenant, kilobytes).1);
        harness.subscribe(COPIES[1], harness.subscription("ann", &[QueryId(2)], Start::Answer));
        for note in 0..35 {
            churn(&mut harness, note..note + 1);
            assert!(harness.world.disk(COPIES[0]).used_bytes() <= may_take * MIB, "at note {note}");
        }
        assert_eq!(harness.counter(COPIES[0], "history_is_full"), 1);
        assert!(
            harness.heartbeat(COPIES[0]).trails(harness.heartbeat(COPIES[1])) > 0,
            "gateways turn to the other copy"
        );

        let needs = harness.report(COPIES[0]).progress.unwrap().needs;
        churn(harness.raise_floor(needs), 35..36);
        assert_eq!(watches.map(|watch| is_current(&mut harness, watch)), [true; 2]);
        assert_eq!(harness.counter(COPIES[0], "failed_queries_total"), 0);
        assert_eq!(harness.world.fatal_errors(), []);
    }
}

#[test]
fn a_history_within_the_budget_goes_on_however_long_the_disk_is_nearly_full() {
    let mut harness = harness(40 * MIB, 500 * MIB);
    let (_, watch) = register(&mut harness, "ann", 150);
    churn(&mut harness, 0..50);
    harness.world.disk(COPIES[0]).limit_free_bytes(Some(2 * MIB));
    churn(&mut harness, 50..85);
    assert!(is_current(&mut harness, watch));
}

#[test]
fn a_tenant_makes_diffs_no_faster_than_they_go_to_the_disk() {
    let limits = Limits { spool_burst_bytes: 0, ..Limits::default() };
    let mut harness = Harness::with_limits(17, Quotas::default(), limits);
    harness.world.kill(COPIES[1]);
    let first = format!(r#"notes(_, y), s0 = cat(y, "{}")"#, noise(0, (32 << 10) - 2));
    let doubling = String::from_iter((0..4).map(|n| format!("s{} = cat(s{n}, s{n}), ", n + 1)));
    harness.register("ann", &format!("{first}, {doubling} n = range(0, 30), x = cat(s4, to_string(n))"));
    let small = harness.register("ann", "notes(_, x), !tags(_, x)");
    let watch = harness.write(NOTES, "+all:10").cut().watch("ann", &[small], Start::After(Cut(2)));
    harness.settle().hold(TAGS);
    for note in 10..16 {
        harness.write(NOTES, &format!("-all:{note} +all:{}", note + 1)).cut();
    }
    // Each cut has 30 MiB of diffs, and a task takes less time than a step of the node.
    let (job, step) = (Duration::ZERO..Duration::from_nanos(1), Duration::from_millis(10)..Duration::from_millis(11));
    harness.settle().world.set_latencies(Latencies { job, step, ..Latencies::CALM });
    harness.release(TAGS);
    while !is_current(&mut harness, watch) {
        harness.world.run_for(Duration::from_millis(1));
    }
    assert!(harness.world.disk(COPIES[0]).used_bytes() > 4 * 30 * MIB);
}

#[test]
fn a_slow_reader_keeps_diffs_below_the_floor_only_within_the_quota_and_the_disk() {
    for (history, disk) in [(10, 500), (500, 20)] {
        let mut harness = harness(history * MIB, disk * MIB);
        let (_, stuck) = register(&mut harness, "mal", 500);
        let (_, modest) = register(&mut harness, "ann", 1);
        harness.set_reading(stuck, false);
        for note in 0..50 {
            churn(&mut harness, note..note + 1);
            assert!(is_current(&mut harness, modest), "at note {note}");
            harness.raise_floor(harness.cut);
        }
        harness.set_reading(stuck, true);
        harness.expect(stuck, &["accepted", "Stalled"]);
    }
}

/// The floor rises no further than the first copy needs, and the cut with which it does so changes no view.
fn follow_with_floor(harness: &mut Harness) {
    let needs = harness.report(COPIES[0]).progress.unwrap().needs;
    harness.raise_floor(needs).settle();
}

#[test]
fn a_full_history_takes_in_the_view_that_holds_the_floor() {
    let mut harness = harness(100 * MIB, 20 * MIB);
    let (_, busy) = register(&mut harness, "mal", 500);
    harness.settle().hold(TAGS);
    churn(&mut harness, 0..40);
    assert_eq!(harness.counter(COPIES[0], "history_is_full"), 1);
    harness.release(TAGS).settle();
    (0..10).for_each(|_| follow_with_floor(&mut harness));
    churn(&mut harness, 40..41);
    assert!(is_current(&mut harness, busy));
}

#[test]
fn a_view_that_catches_up_overfills_a_full_history_only_by_its_reserve() {
    let mut harness = harness(500 * MIB, 20 * MIB);
    register(&mut harness, "mal", 100);
    harness.settle().hold(NOTES);
    harness.write(NOTES, "+all:0_").cut();
    for note in 0..1000 {
        harness.write(NOTES, &format!("-all:{note}_ +all:{}_", note + 1)).cut();
    }
    harness.world.kill(COPIES[1]);
    harness.settle().release(NOTES).settle();
    for _ in 0..3 {
        follow_with_floor(&mut harness);
        harness.settle().settle();
        assert!(harness.counter(COPIES[0], "history_bytes") < 64 * MIB);
    }
}

#[test]
fn the_diffs_that_are_kept_for_a_gap_do_not_fill_the_history() {
    let mut harness = harness(100 * MIB, 20 * MIB);
    let waits = harness.register("ann", "tags(_, x)");
    let (_, busy) = register(&mut harness, "ann", 500);
    let waiting = harness.watch("ann", &[waits], Start::After(harness.cut));
    harness.settle().set_gap(TAGS, true);
    for note in 0..50 {
        churn(&mut harness, note..note + 1);
        assert!(is_current(&mut harness, busy), "at note {note}");
        harness.raise_floor(harness.cut);
    }
    harness.set_gap(TAGS, false);
    let end = harness.write(TAGS, "+ann:a").cut().cut;
    harness.expect(waiting, &["accepted", &format!("merged {end} +0:a")]);
}
