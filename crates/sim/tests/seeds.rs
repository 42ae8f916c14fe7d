//! A share of the simulation's seeds. The `cutwater-sim` command runs any number.

use cutwater_sim::{
    run, run_starved, run_with_failures, run_with_feeds, run_with_hosts, run_with_revisions, run_with_trimming,
    run_with_workers,
};

/// Each of the two tests below runs so many, so that two cores share them.
const SEEDS: u64 = 60;

#[test]
fn even_seeds_keep_every_promise() {
    let restores: u64 = (0..SEEDS).map(|half| run(2 * half).counts["restores of some logs"]).sum();
    assert!(restores > 0);
}

#[test]
fn odd_seeds_keep_every_promise() {
    (0..SEEDS).for_each(|half| _ = run(2 * half + 1));
}

#[test]
fn seeds_with_feeds_keep_every_promise() {
    let parts: u64 = (0..SEEDS / 2).map(|seed| run_with_feeds(seed).counts["continued writes"]).sum();
    assert!(parts > 0);
}

#[test]
fn seeds_with_failing_programs_keep_every_promise() {
    let crossed: u64 = (0..SEEDS).map(|seed| run_with_failures(seed).counts["diffs across gaps"]).sum();
    assert!(crossed > 0);
}

#[test]
fn seeds_with_starved_copies_have_exact_answers() {
    (0..SEEDS * 2 / 5).for_each(|seed| _ = run_starved(seed));
}

/// Bug 244: one copy of an evaluator dropped the answers at cut 31, which was within its gap, as often as the other saved them.
#[test]
fn evaluators_whose_gaps_begin_at_different_cuts_let_the_floor_rise() {
    run_starved(9_100_106);
}

/// Bug 246: the failure of a copy that had moved began a gap at a cut that its successor had served.
#[test]
fn a_copy_that_has_moved_begins_no_gap() {
    run_with_hosts(11_032_901);
}

#[test]
fn seeds_with_workers_keep_every_promise() {
    (0..SEEDS / 2).for_each(|seed| _ = run_with_workers(seed));
}

#[test]
fn seeds_with_revisions_keep_every_promise() {
    let summaries = Vec::from_iter((0..SEEDS).map(run_with_revisions));
    for count in ["revisions", "revisions discarded", "rollbacks"] {
        assert!(summaries.iter().any(|summary| summary.counts[count] > 0), "no {count}");
    }
    assert_eq!(run_with_revisions(0), summaries[0], "a seed replays its run exactly");
}

#[test]
fn seeds_with_hosts_that_change_keep_every_promise() {
    let summaries = Vec::from_iter((0..SEEDS / 2).map(run_with_hosts));
    for count in ["moves of log servers", "moves of workers", "runs with other shards", "revisions"] {
        assert!(summaries.iter().any(|summary| summary.counts[count] > 0), "no {count}");
    }
    assert_eq!(run_with_hosts(0), summaries[0], "a seed replays its run exactly");
}

#[test]
fn seeds_with_a_small_history_keep_every_promise() {
    (0..SEEDS / 2).for_each(|seed| _ = run_with_trimming(seed));
}

#[test]
fn a_seed_with_workers_replays_its_run_exactly() {
    for seed in 1000..1004 {
        assert_eq!(run_with_workers(seed), run_with_workers(seed), "seed {seed}");
    }
}

#[test]
fn a_seed_replays_its_run_exactly() {
    for seed in 1000..1010 {
        assert_eq!(run(seed), run(seed), "seed {seed}");
    }
}
