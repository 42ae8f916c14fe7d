//! No tenants' diffs fill an evaluator's disk, and nobody else loses a query to them or to a disk that is full.

use std::ops::Range;

use cutwater_node::{
    Budget,
    watch::{Start, WatchId},
};
use cutwater_stream::{Cut, Position};

use crate::stage::*;

const MIB: u64 = 1 << 20;

/// The first copy has a disk of this size.
fn stage(budget: u64, disk: u64) -> Stage {
    let stage = Stage::with_budget(13, Budget { bytes: budget, ..Budget::default() });
    stage.world.disk(COPIES[0]).limit_free_bytes(Some(disk));
    stage
}

/// Registers a query whose answer has so many kilobytes, all of which each note replaces.
fn register(stage: &mut Stage, tenant: &str, kilobytes: usize) -> (Position, WatchId) {
    let body = format!("notes(_, y), n = range(0, {kilobytes}), x = cat(y, to_string(n), \"{}\")", "x".repeat(1000));
    let query = stage.register(tenant, &body);
    let registered = stage.cut().cut;
    (query, stage.watch(tenant, &[query], Start::After(registered)))
}

/// Replaces the note, once in each three seconds.
fn churn(stage: &mut Stage, notes: Range<usize>) {
    for note in notes {
        stage.write(NOTES, &format!("+all:{note}_"));
        note.checked_sub(1).into_iter().for_each(|last| _ = stage.write(NOTES, &format!("-all:{last}_")));
        stage.cut().settle();
    }
}

/// Whether the last thing that a watch was sent is the diff of the last cut.
fn is_current(stage: &mut Stage, watch: WatchId) -> bool {
    let Cut(last) = stage.cut;
    stage.lines(watch).last().is_some_and(|line| line.starts_with(&format!("diff {last} ")))
}

#[test]
fn many_tenants_do_not_fill_the_disk_together_and_delay_no_modest_one() {
    let mut stage = stage(20 * MIB, 80 * MIB);
    (0..12).for_each(|tenant| _ = register(&mut stage, &format!("mal{tenant}"), 250));
    let (_, modest) = register(&mut stage, "ann", 5);
    for note in 0..50 {
        churn(&mut stage, note..note + 1);
        assert_eq!(stage.world.stops(), []);
        assert!(is_current(&mut stage, modest), "at note {note}");
    }
    assert!(stage.counter(COPIES[0], "given_up_queries_total") > 0);
}

#[test]
fn the_diffs_of_deleted_queries_do_not_stay_on_the_disk_among_those_of_others() {
    let mut stage = stage(20 * MIB, 80 * MIB);
    let (_, modest) = register(&mut stage, "ann", 100);
    for round in 0..10 {
        let queries = Vec::from_iter((0..10).map(|_| register(&mut stage, "mal", 150).0));
        churn(&mut stage, 6 * round..6 * (round + 1));
        assert_eq!(stage.world.stops(), []);
        assert!(is_current(&mut stage, modest), "in round {round}");
        queries.into_iter().for_each(|query| _ = stage.delete("mal", query));
    }
    assert_eq!(stage.counter(COPIES[0], "given_up_queries_total"), 0);
    let used = stage.cut().settle().world.disk(COPIES[0]).used_bytes();
    assert!(used < 50 * MIB, "{used} bytes are left on the disk");

    // What was moved out of their way is still whole.
    let wanted = stage.subscription("ann", &[Position(1)], Start::After(Cut(2)));
    let [swept, untouched] = COPIES.map(|copy| stage.subscribe(copy, wanted.clone()));
    let lines = stage.settle().lines(swept);
    assert!(lines.len() == 61 && lines == stage.lines(untouched));
}

#[test]
fn a_disk_that_something_else_has_filled_costs_time_and_no_query() {
    // Nearly full for a moment or for a minute, and quite full for three.
    for (free, notes) in [(8 * MIB, 2), (MIB, 20), (0, 60)] {
        let mut stage = stage(10 * MIB, 500 * MIB);
        let (_, watch) = register(&mut stage, "ann", 250);
        churn(&mut stage, 0..50);
        stage.world.disk(COPIES[0]).limit_free_bytes(Some(free));
        churn(&mut stage, 50..50 + notes);
        stage.world.disk(COPIES[0]).limit_free_bytes(None);
        assert_eq!(stage.settle().counter(COPIES[0], "given_up_queries_total"), 0);
        assert!(is_current(&mut stage, watch));
    }
}

#[test]
fn a_disk_smaller_than_the_budget_is_not_filled_and_delays_no_modest_tenant() {
    // The reserve is 20 MiB, which the second disk never had.
    for (disk, may_take) in [(30, 12), (15, 0)] {
        let mut stage = stage(40 * MIB, disk * MIB);
        let (_, greedy) = register(&mut stage, "mal", 500);
        let (_, modest) = register(&mut stage, "ann", 20);
        for note in 0..75 {
            churn(&mut stage, note..note + 1);
            assert!(stage.world.disk(COPIES[0]).used_bytes() <= may_take * MIB, "at note {note}");
            assert!(is_current(&mut stage, modest), "at note {note}");
        }
        assert!(stage.lines(greedy).last().unwrap().contains("could not be kept"));
        assert_eq!(stage.world.stops(), []);
    }
}

#[test]
fn a_history_within_the_budget_goes_on_however_long_the_disk_is_nearly_full() {
    let mut stage = stage(40 * MIB, 500 * MIB);
    let (_, watch) = register(&mut stage, "ann", 150);
    churn(&mut stage, 0..50);
    stage.world.disk(COPIES[0]).limit_free_bytes(Some(2 * MIB));
    churn(&mut stage, 50..85);
    assert!(is_current(&mut stage, watch));
}
