//! An evaluator starts near the head with the diffs that it has kept, or else replays. A subscriber cannot tell which.

use std::time::Duration;

use cutwater_protocol::{
    Cut, QueryId,
    watch::{Start, Subscription},
};
use cutwater_query::{Memory, Reading};
use cutwater_runtime::simulated::Image;
use cutwater_topology::Quotas;

use crate::harness::*;

const DIFFS: [&str; 4] = ["accepted", "diff 3 +0:a", "diff 4 +0:b -0:a", "diff 5 +0:c"];

/// The first copy has a manifest at cut 4, and has lost its power after cut 5.
fn stopped() -> (Harness, QueryId) {
    let mut harness = Harness::new(3);
    let query = harness.register("ann", "tags(_, x)");
    harness.cut().write(TAGS, "+ann:a").cut().write(TAGS, "-ann:a +ann:b").cut().settle().settle();
    harness.write(TAGS, "+ann:c").cut().world.cut_power(COPIES[0]);
    (harness, query)
}

fn change_files(harness: &mut Harness, change: impl FnOnce(&mut Image)) {
    let mut image = harness.world.disk(COPIES[0]).image();
    change(&mut image);
    harness.world.disk(COPIES[0]).restore(image);
}

fn file<'a>(image: &'a mut Image, part: &str) -> &'a mut Vec<u8> {
    image.iter_mut().find(|(name, _)| name.contains(part)).expect("such a file").1
}

#[test]
fn the_same_diffs_come_from_a_disk_that_is_kept_torn_or_lost() {
    let faults: [fn(&mut Image); 5] = [
        |_| {},
        |image| image.clear(),
        |image| image.retain(|name, _| !name.ends_with(".diffs")),
        |image| _ = file(image, ".diffs").pop(),
        |image| file(image, "manifest")[20] ^= 1,
    ];
    for fault in faults {
        let (mut harness, query) = stopped();
        change_files(&mut harness, fault);
        harness.restart(COPIES[0]);
        let watch = harness.watch("ann", &[query], Start::After(Cut(2)));
        harness.expect(watch, &DIFFS);
        assert_eq!(harness.world.fatal_errors(), []);
    }
}

/// That also shows that a start reads no diffs, and does not make them again.
#[test]
fn a_damaged_diff_is_never_sent_and_costs_one_restart() {
    let (mut harness, query) = stopped();
    change_files(&mut harness, |image| file(image, ".diffs")[15] ^= 1);
    harness.restart(COPIES[0]);
    let recent = harness.watch("ann", &[query], Start::After(Cut(4)));
    harness.expect(recent, &["accepted", "diff 5 +0:c"]);
    let old = harness.watch("ann", &[query], Start::After(Cut(2)));
    assert!(harness.settle().lines(old).iter().all(|line| !line.starts_with("diff")));
    harness.restart(COPIES[0]);
    let old = harness.watch("ann", &[query], Start::After(Cut(2)));
    harness.expect(old, &DIFFS);
    assert_eq!(harness.world.fatal_errors().len(), 1);
}

#[test]
fn no_answer_is_read_before_the_views_have_been_loaded() {
    let (mut harness, query) = stopped();
    harness.world.delay_jobs(COPIES[0], Duration::from_millis(500));
    harness.restart(COPIES[0]);
    let watch = harness.watch("ann", &[query], Start::Snapshot);
    let lines = harness.settle().lines(watch).concat();
    assert_eq!(["+0:b", "+0:c", ":"].map(|row| lines.matches(row).count()), [1, 1, 2], "{lines}");
}

#[test]
fn a_suspended_query_keeps_its_last_answer() {
    let (mut harness, query) = stopped();
    harness.restart(COPIES[0]);
    harness.set_gap(TAGS, true);
    harness.cut().cut();
    for _ in 0..2 {
        harness.settle().settle().restart(COPIES[0]);
    }
    let watch = harness.watch("ann", &[query], Start::After(Cut(4)));
    harness.settle().set_gap(TAGS, false);
    harness.write(TAGS, "+ann:c +ann:d").cut().expect(watch, &["accepted", "diff 5 +0:c", "merged 8 +0:d -0:b"]);
}

#[test]
fn a_manifest_is_discarded_if_its_cut_has_come_to_be_within_a_gap() {
    let (mut harness, query) = stopped();
    harness.rewrite(TAGS, Cut(3), "ann:a");
    harness.restart(COPIES[0]);
    harness.settle().restart(COPIES[0]);
    let watch = harness.watch("ann", &[query], Start::After(Cut(3)));
    harness.set_gap(TAGS, false);
    harness.write(TAGS, "+ann:c").cut().expect(watch, &["accepted", "merged 6 +0:c -0:a"]);
}

#[test]
fn no_progress_is_within_a_gap_that_was_open_at_the_stop_while_the_tenant_loads() {
    let mut harness = Harness::new(3);
    let query = harness.register("ann", "tags(_, x)");
    harness.cut().cut().set_gap(TAGS, true);
    (0..4).for_each(|_| _ = harness.cut());
    harness.world.run_for(Duration::from_secs(60));
    harness.world.delay_jobs(COPIES[0], Duration::from_millis(700));
    harness.restart(COPIES[0]);
    let wanted = harness.subscription("ann", &[query], Start::After(Cut(2)));
    let watch = harness.subscribe(COPIES[0], Subscription { progress: Duration::from_millis(10), ..wanted });
    harness.settle().expect(watch, &["accepted", "progress 3"]);
}

#[test]
fn a_cursor_outlasts_a_restart_though_diffs_beyond_the_manifest_have_been_trimmed() {
    let mut harness = Harness::with_quotas(3, Quotas { history: 1, ..Quotas::default() });
    let query = harness.register("ann", "tags(_, x)");
    // The view that lags keeps the manifest at cut 4.
    harness.cut().write(TAGS, "+ann:a").cut().write(TAGS, "+ann:b").cut().hold(LINKS);
    harness.write(TAGS, "+ann:c").cut().cut().settle().settle().settle().restart(COPIES[0]);
    let watch = harness.settle().watch("ann", &[query], Start::After(Cut(3)));
    harness.settle().cut().expect(watch, &["accepted", "merged 7 +0:b +0:c"]);
}

const OUT_OF_MEMORY: [u64; 5] = [0, 0, 1, 1, 2];

/// The first copy ends twice before it has caught up, and is then paused. `ends` has its counts of ends for lack of memory: as each of the two
/// starts and as it ends, and then at the next start.
fn end_twice(harness: &mut Harness, memory: Memory, ends: [u64; 5]) {
    // A view that lags keeps it from catching up.
    harness.hold(LINKS).cut().set_tip();
    for &[first, last] in ends.as_chunks().0 {
        MEMORY.set(Some(Reading { memory, ends: first }));
        harness.restart(COPIES[0]);
        harness.settle();
        MEMORY.set(Some(Reading { memory, ends: last }));
        harness.settle();
    }
    harness.world.pause(COPIES[0]);
}

/// An evaluator whose next cut is a storm ends twice with this memory, and then starts with a `whole` of so much. By then the storm has been
/// undone, and a second query has been registered.
fn after_two_ends(memory: Memory, whole: u64, ends: [u64; 5]) -> (Harness, [QueryId; 2]) {
    let (mut harness, query) = stopped();
    harness.write(TAGS, "+ann:d +ann:storm").cut();
    end_twice(&mut harness, memory, ends);
    let younger = harness.register("ann", "tags(_, x), x != \"c\"");
    harness.cut().write(TAGS, "-ann:storm").cut().release(LINKS);
    MEMORY.set(Some(Reading { memory: Memory { used: 1, spare: whole - 1 }, ends: ends[4] }));
    harness.restart(COPIES[0]);
    (harness, [query, younger])
}

#[test]
fn an_evaluator_that_keeps_ending_short_of_memory_passes_over_the_cause_and_keeps_its_cursors() {
    let (mut harness, [query, younger]) = after_two_ends(Memory { used: 90, spare: 10 }, 100, OUT_OF_MEMORY);
    for _ in 0..2 {
        let cursors = [(query, 4), (younger, 8)];
        let [older, younger] = cursors.map(|(query, cut)| harness.watch("ann", &[query], Start::After(Cut(cut))));
        // A watch that waits for a recomputed answer is looked at with each cut.
        let reached = harness.settle().cut().cut;
        harness.expect(older, &["accepted", &format!("merged {reached} +0:c +0:d")]);
        harness.expect(younger, &["accepted", &format!("merged {reached} -0:storm")]);
        assert!(!harness.world.disk(COPIES[0]).image().contains_key("short-of-memory"));
        // The next process has the same from its manifest.
        harness.restart(COPIES[0]);
    }
    assert_eq!(harness.world.fatal_errors(), []);
}

#[test]
fn no_diff_is_merged_for_other_ends_or_once_there_is_more_memory() {
    let (little, much) = (Memory { used: 10, spare: 90 }, Memory { used: 90, spare: 10 });
    let (kills, one_kill, of_others) = ([0; 5], [0, 0, 0, 0, 1], [0, 1, 1, 2, 2]);
    let other_ends = [kills, one_kill, of_others].map(|ends| (much, 100, ends));
    for (memory, whole, ends) in
        [(little, 100, OUT_OF_MEMORY), (much, 200, OUT_OF_MEMORY)].into_iter().chain(other_ends)
    {
        let (mut harness, [query, _]) = after_two_ends(memory, whole, ends);
        let watch = harness.watch("ann", &[query], Start::After(Cut(4)));
        harness.expect(watch, &["accepted", "diff 5 +0:c", "diff 6 +0:d +0:storm", "diff 9 -0:storm"]);
    }
}

#[test]
fn a_failure_at_a_cut_that_was_passed_over_takes_back_no_later_one() {
    let (mut harness, memory) =
        (Harness::with_quotas(3, Quotas { rows: 100, ..Quotas::default() }), Memory { used: 90, spare: 10 });
    let query = harness.register("ann", "tags(_, x)");
    harness.cut().write(TAGS, "+ann:a").cut().settle().world.pause(COPIES[1]);
    end_twice(&mut harness, memory, OUT_OF_MEMORY);
    let storm = |sign| String::from_iter((0..300).map(|n| format!("{sign}ann:{n} ")));
    harness.write(TAGS, storm('+').trim()).cut().write(TAGS, storm('-').trim()).cut().release(LINKS);
    MEMORY.set(Some(Reading { memory, ends: 2 }));
    harness.restart(COPIES[0]);
    let served = harness.settle().settle().write(TAGS, "+ann:b").cut().cut;
    let next = harness.write(TAGS, "+ann:c").cut().settle().cut;

    // Without its folder it evaluates every cut.
    harness.rebuild(COPIES[0]);
    let watch = harness.settle().settle().watch("ann", &[query], Start::After(served));
    harness.expect(watch, &["accepted", &format!("diff {next} +0:c")]);
    assert_eq!(harness.world.fatal_errors(), []);
}
