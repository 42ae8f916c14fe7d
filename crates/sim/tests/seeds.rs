//! A share of the simulation's seeds, ten or fewer to a test. The `cutwater-sim` command runs any number.

use std::ops::Range;

use cutwater_sim::{
    Summary, run, run_packed, run_starved, run_with_causes, run_with_columns, run_with_failures, run_with_feeds,
    run_with_hosts, run_with_log_moves, run_with_revisions, run_with_tenant_gaps, run_with_trimming, run_with_verdicts,
    run_with_workers,
};
use test_case::{test_case, test_matrix};

fn ten(part: u64) -> Range<u64> {
    10 * (part - 1)..10 * part
}

#[test_matrix(1..=6)]
fn even_seeds_keep_every_promise(part: u64) {
    ten(part).for_each(|half| _ = run(2 * half));
}

#[test_matrix(1..=6)]
fn odd_seeds_keep_every_promise(part: u64) {
    ten(part).for_each(|half| _ = run(2 * half + 1));
}

#[test_matrix(1..=3)]
fn seeds_with_feeds_keep_every_promise(part: u64) {
    ten(part).for_each(|seed| _ = run_with_feeds(seed));
}

#[test_matrix(1..=6)]
fn seeds_with_failing_programs_keep_every_promise(part: u64) {
    ten(part).for_each(|seed| _ = run_with_failures(seed));
}

#[test_matrix(1..=4)]
fn seeds_with_tenants_that_run_away_keep_every_promise(part: u64) {
    ten(part).for_each(|seed| _ = run_with_tenant_gaps(seed));
}

#[test_matrix(1..=4)]
fn seeds_with_starved_copies_have_exact_answers(part: u64) {
    (6 * (part - 1)..6 * part).for_each(|seed| _ = run_starved(seed));
}

#[test_matrix(1..=3)]
fn seeds_with_workers_keep_every_promise(part: u64) {
    ten(part).for_each(|seed| _ = run_with_workers(seed));
}

#[test_matrix(1..=6)]
fn seeds_with_revisions_keep_every_promise(part: u64) {
    ten(part).for_each(|seed| _ = run_with_revisions(seed));
}

#[test_matrix(1..=3)]
fn seeds_with_added_columns_keep_every_promise(part: u64) {
    ten(part).for_each(|seed| _ = run_with_columns(seed));
}

#[test_matrix(1..=3)]
fn seeds_with_hosts_that_change_keep_every_promise(part: u64) {
    ten(part).for_each(|seed| _ = run_with_hosts(seed));
}

#[test_matrix(1..=3)]
fn seeds_with_logs_that_move_keep_every_promise(part: u64) {
    ten(part).for_each(|seed| _ = run_with_log_moves(seed));
}

#[test_matrix(1..=3)]
fn seeds_with_a_small_history_keep_every_promise(part: u64) {
    ten(part).for_each(|seed| _ = run_with_trimming(seed));
}

#[test_matrix(1..=3)]
fn seeds_with_transactions_that_are_alone_keep_every_promise(part: u64) {
    ten(part).for_each(|seed| _ = run_with_causes(seed));
}

#[test_matrix(1..=4)]
fn replays_agree_though_waits_changes_and_failures_are_packed_together(part: u64) {
    ten(part).for_each(|seed| _ = run_packed(seed));
}

#[test]
fn queries_beyond_their_quota_come_back_with_exact_diffs() {
    let merged = ten(1).map(|seed| run_with_verdicts(seed).counts["merged diffs"]).sum::<u64>();
    assert!(merged > 0, "no query has come back");
}

/// The tests above are worth little unless these things happen in their seeds.
#[test_case(|half| run(2 * half), 60, &["restores", "waits for the operator", "cuts skipped by relays", "images restored", "images refused", "audits", "folders fetched"]; "plain")]
#[test_case(run_with_feeds, 30, &["continued writes"]; "feeds")]
#[test_case(run_with_causes, 30, &["cuts with a cause", "continued writes"]; "causes")]
#[test_case(run_with_failures, 60, &["diffs across gaps"]; "failures")]
#[test_case(run_with_tenant_gaps, 40, &["diffs across gaps", "tenants named as waiting", "diffs with tenants behind", "snapshots with tenants behind"]; "tenants")]
#[test_case(run_with_revisions, 60, &["revisions", "revisions discarded", "rollbacks", "adoptions"]; "revisions")]
#[test_case(run_with_columns, 30, &["added columns", "continued writes"]; "columns")]
#[test_case(run_with_hosts, 30, &["moves of log servers", "moves of workers", "runs with other shards", "revisions"]; "hosts")]
#[test_case(run_with_log_moves, 30, &["logs that have moved", "logs that have stayed"]; "logs")]
#[test_case(run_packed, 40, &["replayed diffs that are merged", "replayed diffs that add queries", "replayed diffs with tenants behind"]; "packed")]
fn the_seeds_reach_the_rarer_events(run: fn(u64) -> Summary, seeds: u64, events: &[&str]) {
    let mut missing = events.to_vec();
    let has_all = (0..seeds).map(run).any(|summary| {
        missing.retain(|&event| summary.counts[event] == 0);
        missing.is_empty()
    });
    assert!(has_all, "no {missing:?}");
}

#[test_case(run, 1000..1010; "plain")]
#[test_case(run_with_workers, 1000..1004; "workers")]
#[test_case(run_with_revisions, 0..1; "revisions")]
#[test_case(run_with_hosts, 0..1; "hosts")]
fn a_seed_replays_its_run_exactly(run: fn(u64) -> Summary, seeds: Range<u64>) {
    for seed in seeds {
        assert_eq!(run(seed), run(seed), "seed {seed}");
    }
}
