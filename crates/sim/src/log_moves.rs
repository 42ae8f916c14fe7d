//! The operator of a run whose logs move between sets of servers, and a nemesis that waits for the steps of those moves.

use std::time::Duration;

use cutwater_topology::{HostChange, Place, Publisher};
use fastrand::Rng;

use crate::{
    cluster::Cluster,
    hosts::record,
    nemesis::{Fault, Nemesis},
    scenario::random_duration,
};

/// The longest pause between two changes.
const PAUSE: Duration = Duration::from_secs(20);
/// The longest time from a step to its fault, and that this lasts.
const DELAY: Duration = Duration::from_millis(600);
const FAULT_TIME: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Asks for one number of log servers after another, until it is dropped.
pub(crate) async fn operate(cluster: &Cluster, mut rng: Rng) {
    loop {
        scale(cluster, &mut rng).await;
        cluster.sleep(PAUSE / 10 + random_duration(&mut rng, PAUSE)).await;
    }
}

/// Asks for another number than is wanted, and does not wait for it.
pub(crate) async fn scale(cluster: &Cluster, rng: &mut Rng) {
    let catalog = cluster.catalog();
    let sets = (1..=catalog.source_ids().count().min(2) + 1).filter(|&sets| sets != catalog.wanted_log_sets());
    let sets = rng.choice(Vec::from_iter(sets)).expect("a source");
    record(cluster, rng, &HostChange::LogServers(3 * sets as u32)).await;
}

/// Notes the logs whose last move has been given up, and gives the most that it has seen in this run.
pub(crate) fn count_stays(cluster: &Cluster) -> u64 {
    let has_stayed = |it: &&Place| it.arrival.is_none_or(|arrival| arrival.generation < it.generation);
    let stayed = cluster.catalog().logs.moved.values().filter(has_stayed).count() as u64;
    let mut history = cluster.history();
    history.stayed_logs = history.stayed_logs.max(stayed);
    history.stayed_logs
}

/// Until the phase's end, strikes servers that a move concerns, soon after every other step of it.
pub(crate) async fn cut_moves_short(nemesis: &Nemesis<'_>, mut rng: Rng) {
    let (cluster, mut concerned) = (nemesis.cluster, Vec::new());
    let mut seen = cluster.catalog().logs.changed_in;
    while cluster.now() < nemesis.end {
        cluster.sleep(POLL_INTERVAL).await;
        count_stays(cluster);
        let catalog = cluster.catalog();
        if let Some((&source, to)) = catalog.logs.moving.as_ref().and_then(|it| it.to.first_key_value()) {
            concerned = [catalog.layout.copies(Publisher::Source(source)), to.to_vec()].concat();
        }
        if std::mem::replace(&mut seen, catalog.logs.changed_in) == seen || rng.bool() {
            continue;
        }
        let servers = cluster.log_sets().concat().into_iter();
        let servers = servers.filter(|&it| concerned.contains(&cutwater_runtime::simulated::World::node(it)));
        let count = [1, 1, 2, 3, 6][rng.usize(..5)];
        let struck = rng.choose_multiple(servers, count);
        cluster.sleep_until(nemesis.end.min(cluster.now() + random_duration(&mut rng, DELAY))).await;
        let fault = [Fault::Kill, Fault::PowerCut, Fault::Partition, Fault::EmptyDisk, Fault::OldDisk][rng.usize(..5)];
        tracing::info!("{:?} a move of logs is cut short: {fault:?} at {struck:?}", cluster.now());
        match fault {
            Fault::Kill => struck.iter().for_each(|&server| cluster.world().kill(server)),
            Fault::PowerCut => struck.iter().for_each(|&server| cluster.world().cut_power(server)),
            Fault::Partition => nemesis.partition(&struck, [true, rng.bool()], 1.0),
            _ => nemesis.damage(&mut rng, fault, &struck).await,
        }
        cluster.sleep_until(nemesis.end.min(cluster.now() + random_duration(&mut rng, FAULT_TIME))).await;
        nemesis.heal(&struck, fault == Fault::Partition);
    }
}

/// In the seeds a copy has caught up before the controller looks. Here the new servers are far away, and the old ones stall at the seal.
#[test]
fn a_log_moves_with_the_writes_that_its_copies_lacked_when_it_was_sealed() {
    use cutwater_topology::SourceId;

    crate::moves::tell(6, async |cluster, rng| {
        let (log, first_set) = (Publisher::Source(SourceId(0)), cluster.replicas(Publisher::Cuts));
        let until = async |is_due: &dyn Fn() -> bool| _ = cluster.wait(Duration::MAX, || is_due().then_some(())).await;
        let delay = |delay| first_set.iter().for_each(|&server| cluster.world().delay_messages(server, delay));
        for _ in 0..3 {
            record(cluster, rng, &HostChange::LogServers(6)).await;
            until(&|| cluster.catalog().layout.copies(log) != cluster.layout.copies(log)).await;
            cluster.sleep(PAUSE / 10).await;
            let old = cluster.replicas(log);
            record(cluster, rng, &HostChange::LogServers(3)).await;
            delay(Duration::from_millis(50));
            until(&|| cluster.catalog().logs.moving.as_ref().is_some_and(|it| it.is_sealing)).await;
            old.iter().for_each(|&server| cluster.world().pause(server));
            cluster.sleep(Duration::from_millis(1500)).await;
            old.iter().for_each(|&server| cluster.world().resume(server));
            delay(Duration::ZERO);
            until(&|| cluster.catalog().layout.log_sets().len() == 1).await;
        }
    });
}
