//! A standby copy leaves a busy host to the first one, but only for a while and only while nobody reads it.

use std::time::Duration;

use cutwater_protocol::{QueryId, watch::Start};
use cutwater_runtime::{NodeId, deferral::MAX_STANDBY_LAG};

use crate::harness::{COPIES, Harness, LINKS};

const STANDBY: NodeId = COPIES[1];

/// Both copies are on busy hosts, and have had megabytes of rows for a second.
fn in_a_storm() -> (Harness, QueryId) {
    let mut harness = Harness::new(1);
    let query = harness.register("ann", r#"links(_, x), x = "last""#);
    harness.cut();
    harness.settle();
    COPIES.into_iter().for_each(|copy| harness.world.set_host_busy(copy, true));
    let rows = String::from_iter((0..2000).map(|row| format!("+ann:{row:01000} ")));
    harness.write(LINKS, &rows).write(LINKS, "+ann:last").cut();
    harness.world.run_for(Duration::from_secs(1));
    (harness, query)
}

/// Whether a copy has applied the last cut, a while from now.
fn is_current_after(harness: &mut Harness, copy: NodeId, millis: u64) -> bool {
    harness.greet(copy);
    harness.world.run_for(Duration::from_millis(millis));
    harness.heartbeat(copy).tenants == harness.cut
}

#[test]
fn only_the_standby_defers_a_storm_and_only_for_a_while() {
    let (mut harness, _) = in_a_storm();
    assert!(is_current_after(&mut harness, COPIES[0], 300));
    assert!(!is_current_after(&mut harness, STANDBY, 300));
    assert!(is_current_after(&mut harness, STANDBY, 3000));
}

#[test]
fn it_goes_on_once_its_host_is_idle() {
    let (mut harness, _) = in_a_storm();
    harness.world.set_host_busy(STANDBY, false);
    assert!(is_current_after(&mut harness, STANDBY, 700));
}

#[test]
fn it_goes_on_at_once_when_a_watch_moves_to_it() {
    let (mut harness, query) = in_a_storm();
    let watch = harness.subscribe(STANDBY, harness.subscription("ann", &[query], Start::After(harness.cut.previous())));
    harness.world.run_for(Duration::from_millis(200));
    assert_eq!(harness.lines(watch), ["accepted", "diff 3 +0:last"]);
}

#[test]
fn a_host_that_stays_busy_does_not_leave_it_ever_further_behind() {
    const STARVED_JOB: Duration = Duration::from_secs(4);
    let (mut harness, _) = in_a_storm();
    harness.world.delay_background_jobs(STANDBY, STARVED_JOB);
    // A cut comes each second, and takes jobs of its own.
    let rows = |sign| String::from_iter((2000..4000).map(|row| format!("{sign}ann:{row:01000} ")));
    for sign in ["+", "-"].into_iter().cycle().take(40) {
        harness.write(LINKS, &rows(sign)).cut();
        harness.greet(STANDBY);
        harness.world.run_for(Duration::from_secs(1));
        let heartbeat = harness.heartbeat(STANDBY);
        let reached = heartbeat.streams.iter().flatten().fold(heartbeat.tenants, |least, &cut| least.min(cut));
        assert!(Duration::from_secs(harness.cut.0 - reached.0) <= MAX_STANDBY_LAG + STARVED_JOB, "at {reached:?}");
    }
}
