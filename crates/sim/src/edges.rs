//! Stories of a program at the edge of its limits, whose data is replaced, and which is rebuilt at random cuts.

mod story;

use std::{cell::Cell, time::Duration};

use cutwater_rows::Sign;
use cutwater_runtime::{Disk, IS_CRAMPED, Incarnation, NodeId, simulated::World};
use cutwater_topology::{Node, Placement, Publisher};
use fastrand::Rng;

use self::story::Story;
use crate::{
    cluster::{Cluster, alongside},
    failures::{self, Failures, tests::await_failures},
    random_network::{COLUMNS, Program, RandomNetwork, View},
    restarts::status,
    scenario::fail_on_timeout,
};

const MEMORY: u64 = 128 << 10;
const RETENTION: Duration = Duration::from_secs(3);
/// How many rows one write has.
const STEP: usize = 20;
/// Enough for a few rows, and not for a hundred.
const LOW_ULIMIT: u64 = 12 << 10;
/// By then a copy has reported a cut that it has finished.
const REPORTED: Duration = Duration::from_millis(1500);

/// Each has a row for the view for each row of its input, and a kind of state of its own.
const RULES: [&str; 4] = [
    "e(t, a, b) :- l(t, a, b), l(t, c, _), n = range(0, 2), strlen(c) > n + strlen(b) - 60.",
    "e(t, a, b) :- l(t, a, b).",
    "e(t, a, least) :- l(t, a, _), least = min b : { l(t, _, b) }.",
    ".decl n(a: symbol, n: number) n(a, 0) :- l(_, a, _). n(a, n + 1) :- n(a, n), n < 3. e(t, a, b) :- l(t, a, b), n(a, 3).",
];

/// It grows until it fails, shrinks a little, and then has all its rows replaced twice over.
fn grow_and_churn(rule: &str, workers: u32, seed: u64) {
    let (rng, mut story) = (&mut Rng::with_seed(seed), Story::start(rule, workers, seed));
    let failure = loop {
        story.write(0..story.present.end + STEP);
        if let Some(failure) = story.settle() {
            break failure;
        }
        if rng.u8(..3) == 0 {
            story.rebuild(rng);
        }
    };
    assert!(failure.cut > story.served, "{rule} on {workers} has a gap at a served cut: {failure:?}");

    let size = (story.present.len() - STEP) * 17 / 20;
    story.write(0..size);
    story.recover();
    while story.present.start < 2 * size {
        let replaced = rng.usize(1..=STEP);
        story.write(story.present.start + replaced..story.present.end + replaced);
        assert_eq!(story.settle(), None, "{rule} on {workers} fails with {size} rows, with which it had passed");
        if rng.u8(..20) == 0 {
            story.rebuild(rng);
        }
    }
}

#[test]
fn what_has_passed_fails_neither_by_garbage_nor_by_a_rebuild() {
    (0..).zip(RULES).for_each(|(seed, rule)| grow_and_churn(rule, 1, seed));
}

#[test]
fn nor_does_it_with_workers() {
    (0..).zip(RULES).for_each(|(seed, rule)| grow_and_churn(rule, 2, seed));
}

/// The copies that start count far more than those did that served the cuts.
#[test]
fn a_gap_begins_at_no_cut_that_was_served_however_the_copies_count() {
    for (workers, seed) in [1, 2].into_iter().flat_map(|workers| (0..4).map(move |seed| (workers, seed))) {
        let (rng, mut story) = (&mut Rng::with_seed(seed), Story::start(RULES[1], workers, seed));
        story.cluster.is_short_of_memory.set(true);
        for writes in 1..10 {
            story.write(0..writes * STEP);
            if let Some(failure) = story.settle() {
                assert!(failure.cut > story.served, "{failure:?}");
                break;
            }
            story.rebuild(rng);
        }
    }
}

/// Every trial begins with a snapshot or with deltas that are many times the memory, and that cancel but for a few rows.
#[test]
fn only_the_net_effect_of_a_load_counts() {
    for workers in [1, 2] {
        let mut story = Story::start(RULES[1], workers, 0);
        // A cramped gateway takes no write that large.
        let ends = || (1..=30_000).filter(|end| end % if IS_CRAMPED { 3_000 } else { 30_000 } == 0);
        ends().for_each(|end| story.write(0..end));
        assert!(story.settle().is_some());
        ends().for_each(|end| story.write(end - 100..30_000));
        story.recover();
        assert_eq!(story.settle(), None);
    }
}

/// Rows that were sent twice would outlast their deletion.
#[test]
fn a_cut_that_has_failed_half_sent_is_not_sent_again_by_its_replay() {
    let (mut story, copy) = Story::alone_beyond_its_memory();
    story.settle();
    story.write(0..STEP);
    story.recover();
    assert_eq!(story.settle(), None);
    let has_sent_a_part = |(node, why): &(NodeId, String)| *node == copy && why.contains("has sent a part");
    assert!(story.cluster.world().fatal_errors().iter().any(has_sent_a_part));
}

/// Each worker has only its own partition's changes.
#[test]
fn workers_that_have_long_run_out_of_work_give_way_to_the_deletion_of_the_cause() {
    for seed in 0..4 {
        let rules = format!(".decl l, e{COLUMNS} .input l .output e");
        let programs = vec![Program { rules, workers: 2, inputs: vec![vec![(0, 0)]], runs_away: true }];
        let views = vec![View { from: vec![(2, 0)], public: true }];
        let spec = RandomNetwork { sources: 2, programs, views, ..RandomNetwork::default() };
        let placement = Placement { replicas: 1, shards: Some(1), ..Placement::default() };
        let cluster = &Cluster::new(World::new(seed), spec, &placement, RETENTION);
        cluster.replay_steps.set(u32::MAX);
        cluster.block_on(async {
            failures::tests::write(cluster, Sign::Insert, &[failures::TRIGGER]).await;
            await_failures(cluster, 1).await;
            fail_on_timeout(cluster, "time does not pass");
            cluster.sleep(Duration::from_secs(70 + 4 * seed)).await;
            failures::tests::write(cluster, Sign::Delete, &[failures::TRIGGER]).await;
            cluster.sleep(Duration::from_secs(2)).await;
            assert_eq!(status(cluster).await.failures.len(), 0, "seed {seed}");
        });
    }
}

#[test]
fn a_program_just_beyond_its_memory_is_named_while_a_copy_is_silent() {
    let (mut story, _) = Story::alone_beyond_its_memory();
    assert!(story.settle().is_some(), "bug 80: it goes on, and is not named");
}

/// Each time the copies are ended so long after they have served a cut.
fn lower_the_ulimit_again_and_again(pause: Duration) {
    let mut story = Story::start_with(Failures::Starved, RULES[1], 1, 0);
    story.cluster.is_short_of_memory.set(false);
    story.copies().into_iter().for_each(|copy| story.cluster.world().restart(copy));
    for writes in 1..10 {
        story.write(0..writes * STEP);
        assert_eq!(story.settle(), None);
    }
    story.cluster.is_short_of_memory.set(true);
    for _ in 0..30 {
        story.write(0..story.present.end + 1);
        story.settle();
        (!pause.is_zero()).then(|| story.sleep(pause));
        for copy in story.copies() {
            story.cluster.world().kill(copy);
            story.cluster.world().disk(copy).wipe();
            story.cluster.start(copy);
        }
        fail_on_timeout(&story.cluster, "there is no status");
        story.cluster.block_on(async {
            story.cluster.sleep(RETENTION).await;
            let failures = status(&story.cluster).await.failures;
            assert!(failures.values().all(|(failure, _)| failure.cut > story.served), "bug 80: {failures:?}");
        });
    }
}

#[test]
fn no_gap_begins_at_a_served_cut_under_a_lowered_ulimit() {
    lower_the_ulimit_again_and_again(REPORTED);
}

/// The first copy is short of memory by one of two limits. The second has its inputs and its readers, and does not hear of the gap.
fn cut_off_beside_a_failure(workers: u32, limit: fn(&Cluster) -> &Cell<u64>) {
    let mut story = Story::start_on(Some(6), Failures::Never, RULES[1], workers, 0);
    let (first, second) = story.first_and_second();
    limit(&story.cluster).set(LOW_ULIMIT);
    story.starve(&first, story.cluster.ulimit.get());
    limit(&story.cluster).set(u64::MAX);
    story.write(0..1);
    assert_eq!(story.settle(), None);
    for (&node, replica) in second.iter().flat_map(|it| story.cluster.replicas(Publisher::Cuts).map(|to| (it, to))) {
        story.cluster.world().block(node, replica);
        story.cluster.world().block(replica, node);
    }
    story.write(0..10 * STEP);
    // The leader may find the standby silent before that has served the write. It must then put the gap after it.
    story.await_answer();
    assert!(story.failure().cut > story.served, "bug 80: a gap at a served cut");

    story.write(0..11 * STEP);
    story.sleep(RETENTION);
    story.cluster.world().heal();
    story.recover();
    assert_eq!(story.settle(), None);
    assert_eq!(story.cluster.world().fatal_errors(), [], "bug 80: a copy has served cuts of the gap");
}

#[test]
fn a_copy_that_is_cut_off_from_the_cut_log_serves_nothing_beyond_a_fence() {
    [1, 2].into_iter().for_each(|workers| cut_off_beside_a_failure(workers, |cluster| &cluster.new_cut_memory));
}

/// Bugs 334 and 370. The leader takes it for certain that a silent copy has not.
#[test]
fn a_copy_that_is_cut_off_from_the_cut_log_finishes_no_heavy_cut() {
    let mut full = Story::start(RULES[3], 1, 0);
    full.grow();
    let mut story = Story::start_on(Some(6), Failures::Never, RULES[3], 1, 0);
    let [first, second] = story.copies()[..] else { panic!("two copies") };
    story.write(0..1);
    story.sleep(REPORTED);
    story.cluster.world().pause(first);
    story.cluster.replicas(Publisher::Cuts).into_iter().for_each(|to| story.cluster.world().block(second, to));
    story.write(0..2);
    story.await_answer();

    story.write(0..full.present.end * 4 / 5);
    let (cluster, is_healed) = (&story.cluster, Cell::new(false));
    let heal = async {
        cluster.sleep(3 * RETENTION).await;
        is_healed.set(true);
        cluster.world().heal();
    };
    cluster.block_on(alongside(async { _ = story.answer().await }, heal));
    assert!(is_healed.get(), "a heavy cut was served without a permit");
}

/// Only its readers can tell this from a runaway beside a dead copy.
#[test]
fn no_gap_begins_at_a_cut_that_a_copy_with_a_higher_ulimit_has_served_unheard() {
    cut_off_beside_a_failure(1, |cluster| &cluster.ulimit);
}

#[test]
fn nor_does_one_with_workers() {
    cut_off_beside_a_failure(2, |cluster| &cluster.ulimit);
}

/// Starves the copies before they have reported their last cut, or as the logs restart.
fn starve_at_once(workers: u32, do_logs_restart: bool) {
    let mut story = Story::grown(workers, u64::MAX, do_logs_restart);
    do_logs_restart.then(|| story.restart_logs());
    story.starve(&story.copies(), LOW_ULIMIT);
    story.sleep(5 * RETENTION);
    assert!(story.failure().cut > story.served, "bug 80: a gap at a served cut");

    story.starve(&story.copies(), u64::MAX);
    story.recover();
    assert_eq!(story.settle(), None);
    assert_eq!(story.cluster.world().fatal_errors(), []);
}

#[test]
fn copies_wait_that_are_starved_at_once() {
    starve_at_once(1, false);
}

#[test]
fn copies_wait_that_are_starved_as_the_logs_restart() {
    starve_at_once(1, true);
}

#[test]
fn workers_wait_that_are_starved_at_once() {
    starve_at_once(2, false);
}

#[test]
fn workers_wait_that_are_starved_as_the_logs_restart() {
    starve_at_once(2, true);
}

#[test]
fn starved_copies_are_named_and_wait_for_more_memory() {
    for (workers, has_floor_followed) in [(1, false), (2, false), (1, true), (2, true)] {
        let story = Story::grown(workers, u64::MAX, has_floor_followed);
        story.sleep(REPORTED);
        story.starve(&story.copies(), LOW_ULIMIT);
        story.waits_for_more_memory();
    }
}

#[test]
fn one_partition_whose_copies_are_starved_starves_its_program() {
    let story = Story::grown(2, u64::MAX, true);
    let (first, second) = story.first_and_second();
    story.copies().into_iter().for_each(|copy| story.cluster.world().kill(copy));
    story.starve(&[first[0], second[0], second[1]], LOW_ULIMIT);
    story.starve(&[first[1]], u64::MAX);
    assert_eq!(story.failure().memory, LOW_ULIMIT);
    story.waits_for_more_memory();
}

#[test]
fn a_program_goes_on_though_each_copy_has_lost_a_worker() {
    let mut story = Story::grown(2, u64::MAX, true);
    let (first, second) = story.first_and_second();
    [first[0], second[1]].into_iter().for_each(|worker| story.cluster.world().kill(worker));
    story.write(STEP..22 * STEP);
    assert_eq!(story.settle(), None);
    story.sleep(5 * RETENTION);
    assert!(story.status().floor >= story.served);
}

#[test]
fn a_worker_that_is_past_the_cut_at_which_another_fails_keeps_its_stream_and_its_readers() {
    let mut story = Story::start(RULES[1], 2, 0);
    let (first, second) = story.first_and_second();
    let failing = [first[1], second[1]];
    story.cluster.new_cut_memory.set(LOW_ULIMIT);
    story.starve(&failing, u64::MAX);
    story.write(0..1);
    assert_eq!(story.settle(), None);
    failing.into_iter().for_each(|worker| story.cluster.world().pause(worker));
    (20..23).for_each(|steps| story.write(0..steps * STEP));
    story.sleep(REPORTED);
    failing.into_iter().for_each(|worker| story.cluster.world().resume(worker));
    let failure = story.failure();
    story.sleep(3 * RETENTION);
    assert_eq!(story.failure(), failure, "the other worker's trial has ended the gap");

    story.write(0..STEP);
    story.recover();
    assert_eq!(story.settle(), None);
    assert_eq!(story.cluster.world().fatal_errors(), []);
}

/// The copy dies for good, or comes back on a host with the lower limit.
#[test]
fn a_dead_copy_with_a_higher_ulimit_holds_back_no_gap_at_a_later_cut() {
    for has_moved in [false, true] {
        let mut story = Story::grown(1, MEMORY / 2, true);
        let (first, second) = story.first_and_second();
        story.starve(&second, u64::MAX);
        story.sleep(RETENTION);
        story.cluster.world().kill(second[0]);
        story.write(0..100 * STEP);
        has_moved.then(|| story.starve(&[first[0], second[0]], MEMORY / 2));
        story.failure();
        story.write(0..STEP);
        story.recover();
        assert_eq!(story.settle(), None);
    }
}

/// A load may take more than the steps did. Here it is the limit that differs, unknown to the cut log, which is all the same to that.
#[test]
fn a_load_that_fails_at_the_floor_waits_for_no_memory_that_nobody_is_known_to_have_had() {
    let mut story = Story::grown(1, u64::MAX, true);
    for replica in story.cluster.replicas(Publisher::Cuts) {
        story.cluster.world().disk(replica).remove("cuts-finished").unwrap();
    }
    story.starve_as_the_logs_restart();
    story.failure();
    story.write(0..1);
    story.recover();
    assert_eq!(story.settle(), None);
}

#[test]
fn under_a_ulimit_that_has_not_changed_a_replay_fails_as_ever() {
    for do_logs_restart in [false, true] {
        let mut story = Story::grown(1, MEMORY / 2, true);
        story.copies().into_iter().for_each(|copy| story.cluster.world().kill(copy));
        story.write(0..100 * STEP);
        do_logs_restart.then(|| story.restart_logs());
        story.starve(&story.copies(), MEMORY / 2);
        story.failure();
        story.write(0..STEP);
        story.recover();
        assert_eq!(story.settle(), None);
    }
}

#[test]
fn no_gap_begins_at_a_served_cut_if_the_logs_restart_as_a_ulimit_is_lowered() {
    let story = Story::grown(1, u64::MAX, false);
    story.starve_as_the_logs_restart();
    assert!(story.failure().cut > story.served, "bug 80: a gap at a served cut");
}

/// The copies load at different floors. An evaluator may have begun with a stream that is then lost, and starts once more for that.
#[test]
fn nor_if_the_whole_cluster_restarts() {
    for pause in (0..8).map(|steps| REPORTED + steps * REPORTED / 5) {
        let mut story = Story::grown(1, u64::MAX, false);
        story.sleep(pause);
        story.restart_all_starved();
        story.sleep(5 * RETENTION);
        assert!(story.failure().cut > story.served, "bug 80: a gap at a served cut");
        story.starve(&story.copies(), u64::MAX);
        story.recover();
        assert_eq!(story.settle(), None);
        let ends = story.cluster.world().fatal_errors().to_vec();
        assert!(ends.len() <= 2, "the evaluators have ended again and again");
        let has_lost_its_stream = |(node, why): &(NodeId, String)| {
            let reasons = ["no longer has what comes next", "the floor has passed the start of a view"];
            story.cluster.node(*node).kind.shards().is_some() && reasons.iter().any(|reason| why.contains(reason))
        };
        assert!(ends.iter().all(has_lost_its_stream), "{ends:?}");
    }
}

/// Expected to fail: nobody is left who knows that the cut was served, but for the client.
#[test]
#[should_panic(expected = "bug 80")]
fn known_issue_nor_if_it_does_so_just_after_serving_the_cut() {
    let story = Story::grown(1, u64::MAX, false);
    story.restart_all_starved();
    assert!(story.failure().cut > story.served, "bug 80: a gap at a served cut");
}

/// The copies end between serving a cut and reporting it.
#[test]
fn no_gap_begins_at_a_cut_that_was_served_just_before_a_ulimit_is_lowered() {
    lower_the_ulimit_again_and_again(Duration::ZERO);
}

/// Bug 246. A copy has a successor, which the cut log's catalog lacks, and which finishes a cut at which both known copies fail.
#[test]
fn a_copy_that_has_moved_begins_no_gap() {
    let mut story = Story::start(RULES[1], 1, 0);
    let copies = story.copies();
    story.cluster.new_cut_memory.set(LOW_ULIMIT);
    story.starve(&copies, u64::MAX);
    story.cluster.new_cut_memory.set(u64::MAX);
    story.write(0..1);
    assert_eq!(story.settle(), None);
    copies.iter().for_each(|&copy| story.cluster.world().pause(copy));
    story.cluster.add_node(copies[0], &Node { incarnation: Incarnation(1), ..story.cluster.node(copies[0]) });
    story.write(0..10 * STEP);
    story.sleep(REPORTED);
    let finished = story.status().cut;
    story.sleep(REPORTED);
    story.cluster.world().pause(World::machine(copies[0], Incarnation(1)));
    copies.iter().for_each(|&copy| story.cluster.world().resume(copy));

    story.sleep(3 * RETENTION);
    let failures = story.status().failures;
    assert!(failures.values().all(|(failure, _)| failure.cut > finished), "a gap at a finished cut: {failures:?}");
}

/// Bug 395. The rebuilt copy loads below the floor, and fails there in a gap that has been forgotten.
#[test]
fn a_failure_below_the_floor_begins_no_gap_at_a_served_cut_where_the_other_copy_has_failed() {
    let overflow = r#"e(t, a, b) :- l(t, a, b), a = "000099", 9223372036854775807 + strlen(t) < 0."#;
    let mut story = Story::start(&[RULES[1], overflow].join(" "), 1, 0);
    story.write(99..100);
    story.failure();
    story.write(0..1);
    story.recover();
    // Their streams then drop no history for some seconds.
    story.restart_logs();
    story.sleep(RETENTION + REPORTED);
    let copies = story.copies();
    story.cluster.new_cut_memory.set(LOW_ULIMIT);
    story.cluster.world().restart(copies[0]);
    story.sleep(REPORTED);
    story.cluster.new_cut_memory.set(u64::MAX);
    story.write(100..100 + 10 * STEP);
    story.await_answer();
    story.sleep(REPORTED / 3);
    story.cluster.world().restart_empty(copies[1]);
    story.cluster.block_on(async {
        for _ in 0..1000 {
            let gaps = Vec::from_iter(status(&story.cluster).await.failures.into_values().map(|(it, _)| it.cut));
            assert!(gaps.iter().all(|&cut| cut > story.served), "a gap at a served cut");
            story.cluster.sleep(RETENTION / 1000).await;
        }
    });
    assert_eq!(story.cluster.world().fatal_errors(), []);
}
