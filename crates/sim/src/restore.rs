//! The last step of some runs: the operator copies the logs' disks, lets the cluster go on, and puts the copies back.
//!
//! No other node is told. Each keeps its disk, and some never even stop. What was recorded after the copy is checked
//! and then removed from the history, so that the checkers take any trace of it for a wrong answer.
//!
//! Where the cut log has servers of its own, it may also be only those that are put back, or only those of the sources.

use std::time::Duration;

use cutwater_topology::Publisher;
use fastrand::Rng;

use crate::{
    cluster::RECORDER,
    promises,
    scenario::{fail_on_timeout, random_duration},
    subscriber::Subscriber,
    writer::Writer,
};

/// The longest that either history idles. Either may be the first to reach a cut's number.
const IDLE: Duration = Duration::from_secs(20);

pub(crate) async fn restore_the_logs(rng: &mut Rng, mut writer: Writer<'_>, mut subscriber: Subscriber<'_>) {
    let cluster = writer.cluster;
    let (derived, logs): (Vec<_>, Vec<_>) =
        cluster.nodes().into_iter().partition(|&node| cluster.logs_at(node).is_empty());
    subscriber.register(false).await;
    write_and_follow(rng, 0, &mut writer, &mut subscriber).await;
    subscriber.acknowledge().await;

    tracing::info!("the logs are copied");
    logs.iter().for_each(|&log| cluster.world().kill(log));
    let copies = Vec::from_iter(logs.iter().map(|&log| cluster.world().disk(log).image()));
    let (checkpoint, held) = (cluster.history().checkpoint(), subscriber.accumulated.clone());
    logs.iter().for_each(|&log| cluster.world().start(log));
    write_and_follow(rng, 10, &mut writer, &mut subscriber).await;
    promises::check(cluster.retention, &cluster.history());

    tracing::info!("the logs are restored");
    let share = [0.0, 0.5, 1.0][rng.usize(..3)];
    let stopped = derived.into_iter().filter(|_| rng.f32() < share).chain(logs.clone()).chain([RECORDER]);
    let stopped = Vec::from_iter(stopped);
    stopped.iter().for_each(|&node| cluster.world().kill(node));
    logs.iter().zip(copies).for_each(|(&log, copy)| cluster.world().disk(log).restore(copy));
    cluster.history().roll_back(checkpoint);
    stopped.iter().for_each(|&node| cluster.start(node));

    let undone = std::mem::replace(&mut subscriber.accumulated, held).expect("it has caught up");
    subscriber.expect_gone(&undone).await;
    write_and_follow(rng, 10, &mut writer, &mut subscriber).await;
    subscriber.expect_gone(&undone).await;
}

/// Puts back the servers of the cut log and the registry, or those of the sources, and not the others. A new epoch must begin, before
/// any write is taken at a position that was undone, and it must have every write that the sources have kept.
pub(crate) async fn restore_some_logs(rng: &mut Rng, mut writer: Writer<'_>, mut subscriber: Subscriber<'_>) {
    let (cluster, keeps_sources) = (writer.cluster, rng.bool());
    let holds_cuts = |node| cluster.logs_at(node).contains(&Publisher::Cuts);
    let (logs, others): (Vec<_>, Vec<_>) = cluster
        .nodes()
        .into_iter()
        .partition(|&node| !cluster.logs_at(node).is_empty() && holds_cuts(node) == keeps_sources);
    subscriber.register(false).await;
    write_and_follow(rng, 0, &mut writer, &mut subscriber).await;

    tracing::info!("the disks of {logs:?} are copied");
    logs.iter().for_each(|&log| cluster.world().kill(log));
    let copies = Vec::from_iter(logs.iter().map(|&log| cluster.world().disk(log).image()));
    let (checkpoint, catalog) = (cluster.history().checkpoint(), cluster.catalogs()[0].version);
    logs.iter().for_each(|&log| cluster.world().start(log));
    write_and_follow(rng, 10, &mut writer, &mut subscriber).await;
    promises::check(cluster.retention, &cluster.history());
    // The hosts would go back to the earlier catalog, and restart all nodes. Branches may then do in place of an epoch.
    if keeps_sources && cluster.catalogs().iter().any(|later| later.version != catalog) {
        return;
    }

    tracing::info!("they are restored");
    let share = [0.0, 0.5, 1.0][rng.usize(..3)];
    let stopped =
        Vec::from_iter(others.into_iter().filter(|_| rng.f32() < share).chain(logs.clone()).chain([RECORDER]));
    stopped.iter().for_each(|&node| cluster.world().kill(node));
    logs.iter().zip(copies).for_each(|(&log, copy)| cluster.world().disk(log).restore(copy));
    let epoch = cluster.history().epoch;
    cluster.history().end_epoch(checkpoint, keeps_sources);
    stopped.iter().for_each(|&node| cluster.start(node));
    if rng.bool() {
        let late = logs[rng.usize(..logs.len())];
        cluster.world().kill(late);
        cluster.sleep(random_duration(rng, IDLE)).await;
        cluster.start(late);
    }

    fail_on_timeout(cluster, "no epoch begins after a restore of some logs");
    writer.write(20, 1).await;
    while keeps_sources && cluster.history().epoch == epoch {
        cluster.sleep(Duration::from_millis(100)).await;
    }
    let undone = subscriber.accumulated.take().expect("it has caught up");
    subscriber.expect_gone(&undone).await;
    write_and_follow(rng, 20, &mut writer, &mut subscriber).await;
}

/// Makes a few writes with the seqs that follow `seq`, and has the subscriber see them.
async fn write_and_follow(rng: &mut Rng, seq: u64, writer: &mut Writer<'_>, subscriber: &mut Subscriber<'_>) {
    let (cluster, source) = (writer.cluster, writer.source);
    fail_on_timeout(cluster, "a write is not notified, around a restore");
    for seq in seq + 1..seq + rng.u64(2..10) {
        writer.write(seq, 1).await;
    }
    cluster.sleep(random_duration(rng, IDLE)).await;
    let position = cluster.history().position(source);
    subscriber.catch_up(&[(source, position)]).await;
}
