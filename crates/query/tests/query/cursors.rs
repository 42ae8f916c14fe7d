//! Resuming: at another copy, after a restart, and below the floor.

use cutwater_log_client::registry::QueryAttribute;
use cutwater_protocol::{
    Cut, Epoch, QueryId,
    watch::{Start, Subscription},
};
use cutwater_rows::Sign;

use crate::harness::*;

/// A query that starts at cut 2 with `a` and `b`, and changes at the cuts 3, 4 and 5.
fn with_history(seed: u64) -> (Harness, QueryId) {
    let mut harness = Harness::new(seed);
    let query = harness.register("ann", "links(_, x)");
    for changes in ["+ann:a +ann:b", "+ann:c +ann:d", "-ann:a -ann:d", "+ann:e -ann:c"] {
        harness.write(LINKS, changes).cut();
    }
    harness.settle();
    (harness, query)
}

#[test]
fn the_diffs_are_the_same_at_each_copy_and_after_a_restart() {
    let (mut harness, query) = with_history(1);
    harness.rebuild(COPIES[1]);
    for copy in COPIES {
        let watch = harness.subscribe(copy, harness.subscription("ann", &[query], Start::After(Cut(3))));
        harness.expect(watch, &["accepted", "diff 4 -0:a -0:d", "diff 5 +0:e -0:c"]);
    }
}

#[test]
fn a_cursor_is_refused_if_it_is_older_than_a_query_or_of_an_earlier_epoch() {
    let (mut harness, old) = with_history(2);
    let young = harness.register("ann", "links(_, x)");
    let watch = harness.cut().watch("ann", &[old, young], Start::After(Cut(5)));
    harness.expect(watch, &["Younger(1)"]);

    let wanted = harness.subscription("ann", &[old], Start::After(Cut(5)));
    let watch = harness.subscribe(COPIES[0], Subscription { epoch: Epoch { began: 4, ..EPOCH }, ..wanted });
    harness.expect(watch, &["Gone"]);
}

#[test]
fn a_cursor_is_gone_once_the_floor_has_passed_a_diff_after_it() {
    let (mut harness, query) = with_history(3);
    harness.raise_floor(Cut(4)).settle().rebuild(COPIES[1]);
    for copy in COPIES {
        let [old, kept] = [3, 4].map(|cut| harness.subscription("ann", &[query], Start::After(Cut(cut))));
        let [old, kept] = [old, kept].map(|wanted| harness.subscribe(copy, wanted));
        harness.expect(old, &["Gone"]);
        harness.expect(kept, &["accepted", "diff 5 +0:e -0:c"]);
    }
}

#[test]
fn no_diff_is_sent_that_the_gateway_could_not_describe() {
    let (mut harness, query) = with_history(4);
    harness.hold(LINKS).write(LINKS, "+ann:f").cut().cut();
    let wanted = harness.subscription("ann", &[query], Start::After(Cut(5)));
    let watch = harness.subscribe(COPIES[0], Subscription { not_before: Cut(7), ..wanted });
    harness.expect(watch, &[]);
    harness.release(LINKS).settle().cut().expect(watch, &["Gone"]);
}

#[test]
fn long_rows_come_in_parts_from_memory_and_from_disk_and_are_merged_whole() {
    let mut harness = Harness::new(7);
    let query = harness.register("ann", "links(_, x)");
    // Together they are more than the history keeps in memory.
    let [a, b, c] = [400_000, 700_000, 1_000_000].map(|count| String::from_iter((0..count).map(|n| n.to_string())));
    harness.cut().write_attribute(Sign::Insert, "ann", query, QueryAttribute::Acked(EPOCH, Cut(2)));
    harness.write(LINKS, &format!("+ann:{a} +ann:x")).cut();
    harness.write(LINKS, &format!("+ann:{b} +ann:{c} -ann:{a}")).cut().settle();
    let diffs = [format!("diff 3 +0:{a} +0:x"), format!("diff 4 +0:{b} +0:{c} -0:{a}")];
    let [watch, answer] = [Start::After(Cut(2)), Start::Answer].map(|start| harness.watch("ann", &[query], start));
    assert!(harness.settle().lines(watch)[1..] == diffs);
    assert!(harness.lines(answer)[1..] == [format!("snapshot 4 +0:{b} +0:{c} +0:x")]);

    harness.write_attribute(Sign::Insert, "ann", query, QueryAttribute::Saved(Cut(2), 0)).raise_floor(Cut(3)).settle();
    let watch = harness.watch("ann", &[query], Start::After(Cut(2)));
    assert!(harness.settle().lines(watch)[1..] == [diffs[0].replace("diff", "merged"), diffs[1].clone()]);
}

#[test]
fn the_floor_passes_a_quiet_watch_without_harm() {
    let (mut harness, query) = with_history(5);
    let watch = harness.watch("ann", &[query], Start::After(Cut(5)));
    harness.cut().cut().raise_floor(Cut(7)).settle();
    harness.write(LINKS, "+ann:f").cut().expect(watch, &["accepted", "diff 9 +0:f"]);
}

#[test]
fn an_acknowledged_cursor_below_the_floor_waits_for_its_answer_for_as_long_as_it_is_acknowledged() {
    let (mut harness, query) = with_history(6);
    harness.write_attribute(Sign::Insert, "ann", query, QueryAttribute::Acked(EPOCH, Cut(2))).cut();
    // The floor may be heard of before the cut that holds the saved answer.
    harness.raise_floor(Cut(4)).settle().rebuild(COPIES[1]);
    let wanted = Subscription { not_before: Cut(4), ..harness.subscription("ann", &[query], Start::After(Cut(2))) };
    let [with_diffs, watch] = COPIES.map(|copy| harness.subscribe(copy, wanted.clone()));
    harness.expect(with_diffs, &["accepted", "merged 4 +0:c -0:a", "diff 5 +0:e -0:c"]);
    harness.expect(watch, &[]);
    // Nobody here answers when it is fetched.
    harness.write_attribute(Sign::Insert, "ann", query, QueryAttribute::Saved(Cut(2), 6)).cut();
    harness.expect(watch, &[]);

    harness.write_attribute(Sign::Delete, "ann", query, QueryAttribute::Acked(EPOCH, Cut(2)));
    harness.write_attribute(Sign::Insert, "ann", query, QueryAttribute::Acked(EPOCH, Cut(5))).cut();
    let later = harness.subscribe(COPIES[0], Subscription { known: harness.cut, ..wanted });
    [watch, later].into_iter().for_each(|watch| harness.expect(watch, &["Gone"]));
}
