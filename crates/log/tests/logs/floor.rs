//! The floor, and what is compacted below it.

use std::{cell::Cell, time::Duration};

use cutwater_log_client::cut_follower::CUTS_IN_MEMORY;
use cutwater_protocol::{
    Cut,
    log::{Overload, Reply, Request},
    report::{Progress, Report},
};
use cutwater_topology::{Limits, Publisher};

use crate::{
    client::{ReportScript, TestClient},
    cluster::{Cluster, SECOND, SOURCE, padding, read_after, transactions},
    throttles::{cluster_with, refuses},
};

const RETENTION: Duration = Duration::from_secs(20);

/// A program that has come only as far as `reached` says, given the latest cut.
pub fn program(waiting_for: Option<Publisher>, mut reached: impl FnMut(Cut) -> Cut + 'static) -> ReportScript {
    Box::new(move |progress| {
        let progress = progress.map(|Progress { epoch, cut, .. }| (epoch, reached(cut)));
        let progress = progress.map(|(epoch, cut)| Progress { epoch, cut, needs: cut });
        Some(Report { progress, waiting_for, ..Report::default() })
    })
}

#[test]
fn the_floor_is_one_retention_old_by_the_monotonic_clock_whatever_the_calendar_does() {
    // Only a jump some time after a cut makes that cut look older than it is.
    for (delay, jump) in [(Duration::ZERO, 86_400_000), (5 * SECOND, 86_400_000), (5 * SECOND, -86_400_000)] {
        let mut cluster = Cluster::keeping(RETENTION);
        cluster.world.run_for(RETENTION);
        let (cut, taken) = (cluster.status().cut, cluster.world.now());
        cluster.world.run_for(delay);
        cluster.servers.iter().for_each(|&server| cluster.world.set_clock_error(server, jump));
        cluster.until(|client| client.cut_follower.floor() > cut);
        assert!((RETENTION..RETENTION * 3 / 2).contains(&(cluster.world.now() - taken)));
    }
}

#[test]
fn the_time_between_restarts_adds_up_to_a_retention_and_the_time_of_an_outage_does_not_count() {
    let mut cluster = Cluster::keeping(RETENTION);
    let cut = cluster.status().cut;
    let mut lived = Duration::ZERO;
    while cluster.status().floor <= cut {
        assert!(lived < 2 * RETENTION, "the floor does not rise");
        cluster.servers.iter().for_each(|&server| cluster.world.kill(server));
        cluster.world.run_for(RETENTION);
        let started = cluster.world.now();
        cluster.servers.iter().for_each(|&server| cluster.world.start(server));
        cluster.world.run_for(RETENTION / 3);
        lived += cluster.world.now() - started;
    }
    assert!(lived >= RETENTION);
}

#[test]
fn a_program_that_is_silent_rebuilding_or_stalled_holds_the_floor_but_not_the_cuts() {
    let accounts: [ReportScript; 3] =
        [Box::new(|_| None), Box::new(|_| Some(Report::default())), program(Some(Publisher::Cuts), |_| Cut(0))];
    for report_script in accounts {
        let mut cluster = Cluster::keeping(RETENTION);
        cluster.world.run_for(RETENTION / 2);
        let healthy = cluster.with_client(|client| std::mem::replace(&mut client.report_script, report_script));
        cluster.world.run_for(3 * RETENTION);
        let status = cluster.status();
        assert!(status.floor == Cut(0) && status.cut > Cut(60), "{status:?}");
        assert!(!status.floor_holders.is_empty() && !status.seal_is_overdue, "{status:?}");

        cluster.with_client(|client| client.report_script = healthy);
        cluster.until(|client| client.cut_follower.floor() >= status.cut);
        assert_eq!(cluster.status().floor_holders, []);
    }
}

#[test]
fn the_cuts_above_a_floor_that_is_held_are_all_known_but_few_are_in_memory() {
    let mut cluster = Cluster::keeping(RETENTION);
    let healthy = cluster.with_client(|client| std::mem::replace(&mut client.report_script, Box::new(|_| None)));
    let mut cuts = Vec::new();
    while cuts.len() < CUTS_IN_MEMORY + 500 {
        let position = cluster.write(SOURCE);
        cluster.until(|client| client.cut_follower.latest_vector().is_some_and(|it| it.position(SOURCE) == position));
        let follower = &cluster.client().cut_follower;
        cuts.push((follower.latest().unwrap(), follower.latest_vector().unwrap().clone()));
    }
    let follower = &cluster.client().cut_follower;
    for (cut, vector) in &cuts {
        assert_eq!(follower.at(*cut).as_deref(), Some(vector));
        assert_eq!(follower.first_where(|it| it.position(SOURCE) >= vector.position(SOURCE)), Some(*cut));
    }
    assert!(follower.cuts_in_memory() <= CUTS_IN_MEMORY);
    let from = cuts[cuts.len() - 10].0;
    for (cut, vector) in &cuts {
        let tested = Cell::new(0);
        let first = follower.first_from(from, |it| {
            tested.set(tested.get() + 1);
            it.position(SOURCE) >= vector.position(SOURCE)
        });
        assert_eq!(first, Some(from.max(*cut)));
        assert!(*cut > from || tested.get() == 1, "it searched the cuts before {from:?}");
    }
    assert_eq!(follower.first_from(from, |_| false), None);

    // A replica makes its stream anew from the floor on, which the readers check at every cut.
    cluster.restart_on(cluster.servers[1], None);
    cluster.settle();
    cluster.with_client(TestClient::read_afresh);
    cluster.settle();
    cluster.with_client(|client| client.report_script = healthy);
    cluster.until(|client| client.cut_follower.floor() > cuts[cuts.len() - 1].0);
}

#[test]
fn replacing_all_three_disks_in_turn_loses_no_history_above_the_floor() {
    let mut cluster = Cluster::keeping(3 * RETENTION);
    while cluster.client().cut_follower.floor() < Cut(20) {
        cluster.write(SOURCE);
        cluster.world.run_for(SECOND / 2);
    }
    for server in cluster.servers.clone() {
        cluster.restart_on(server, None);
        cluster.settle();
    }
    let floor = cluster.status().floor;
    let after = cluster.client().cut_follower.at(floor).unwrap().position(SOURCE);
    assert!(transactions(cluster.ask(read_after(after.0, 1000))).len() > 50);

    cluster.with_client(TestClient::read_afresh);
    cluster.settle();
    assert!(cluster.client().readers.iter().all(|reader| reader.since <= Some(cluster.client().cut_follower.floor())));
}

#[test]
fn disks_stay_level_under_churn_of_names_that_are_never_used_again() {
    let (mut cluster, mut name) = (Cluster::keeping(RETENTION), 0);
    let mut peak_of_a_minute = || {
        let used = (0..600).map(|_| {
            let mut transaction = cluster.transaction();
            transaction.deletes.push((1, padding(name, 2000)));
            name += 1;
            transaction.inserts.push((1, padding(name, 2000)));
            cluster.send(Request::Write { source: SOURCE, batch: transaction.into() });
            cluster.world.run_for(SECOND / 10);
            cluster.world.disk(cluster.servers[0]).used_bytes()
        });
        used.max().unwrap()
    };
    let peaks = [(); 5].map(|()| peak_of_a_minute());
    assert!(peaks[4] < peaks[1] * 11 / 10, "{peaks:?}");
}

#[test]
fn the_floor_rises_while_a_full_disk_refuses_writes() {
    let mut cluster = Cluster::keeping(5 * SECOND);
    cluster.write(SOURCE);
    for server in cluster.servers.clone() {
        cluster.world.disk(server).limit_free_bytes(Some(Limits::default().log_low_watermark - 1));
    }
    cluster.world.run_for(2 * SECOND);
    let (transaction, full_at) = (cluster.transaction(), cluster.status().cut);
    assert_eq!(
        cluster.ask(Request::Write { source: SOURCE, batch: transaction.into() }),
        Reply::Overloaded(Overload::Disk)
    );
    cluster.until(|client| client.cut_follower.floor() > full_at);
}

#[test]
fn the_steady_time_keeps_its_rate_through_leaps_of_the_calendar_and_new_leaders() {
    let mut cluster = Cluster::keeping(RETENTION);
    cluster.settle();
    let (first, began) = (cluster.status().steady, cluster.world.now());
    for (round, clock_error) in [3_600_000, 0, 0, -3_600_000, 7_200_000, 0].into_iter().enumerate() {
        cluster.servers.iter().for_each(|&server| cluster.world.set_clock_error(server, clock_error));
        cluster.world.run_for(5 * SECOND);
        cluster.world.restart(cluster.servers[round % 3]);
        cluster.world.run_for(5 * SECOND);
    }
    let counted = Duration::from_millis(cluster.status().steady - first);
    assert!(counted.abs_diff(cluster.world.now() - began) < 2 * SECOND, "{counted:?}");
}

#[test]
fn a_clock_that_was_ahead_for_a_moment_neither_makes_a_lag_nor_hides_one() {
    let mut cluster = cluster_with(program(None, |latest| latest));
    let lag = |cluster: &mut Cluster| cluster.status().nodes.values().flatten().map(|node| node.lag).max().unwrap();
    let stall = |cluster: &mut Cluster, clock_error| {
        let cut = cluster.status().cut;
        cluster.with_client(|client| client.report_script = program(None, move |_| cut));
        cluster.world.run_for(2 * SECOND);
        cluster.servers.iter().for_each(|&server| cluster.world.set_clock_error(server, clock_error));
        cluster.world.run_for(8 * SECOND);
        lag(cluster)
    };
    for clock_error in [3_600_000, 0, 0] {
        let lag = stall(&mut cluster, clock_error);
        assert!((7 * SECOND..11 * SECOND).contains(&lag), "{lag:?}");
    }
    let cut = cluster.status().cut;
    cluster.with_client(|client| client.report_script = program(None, move |latest| Cut(cut.0.midpoint(latest.0))));
    assert!(refuses(&mut cluster));
}
