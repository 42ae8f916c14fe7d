//! The operator puts back the logs' folders, or loses them.
//!
//! Wherever a server can tell, the cluster must wait, confirm nothing, and go on once the latest folders are back. The checkers then
//! find any write that was lost. If every volume goes back at once, no server can tell. What was recorded after the snapshots is then
//! checked and removed from the history, so that the checkers take any trace of it for a wrong answer.

use std::time::Duration;

use cutwater_gateway::{Reply, Request};
use cutwater_log::{LogServer, reseal};
use cutwater_protocol::Waiting;
use cutwater_runtime::{NodeId, simulated::Snapshot};
use cutwater_topology::Publisher;
use fastrand::Rng;

use crate::{
    cluster::{Cluster, RECORDER},
    history::Outage,
    nemesis::Nemesis,
    promises, recovery,
    scenario::{fail_on_timeout, random_duration},
    subscriber::Subscriber,
    transport::retry,
    writer::Writer,
};

/// The longest that either history idles. Either may be the first to reach a cut's number.
const IDLE: Duration = Duration::from_secs(20);

pub(crate) async fn restore_the_logs(rng: &mut Rng, mut writer: Writer<'_>, mut subscriber: Subscriber<'_>) {
    let cluster = writer.cluster;
    let (derived, logs): (Vec<_>, Vec<_>) = cluster.nodes().into_iter().partition(|&node| !cluster.is_log_server(node));
    subscriber.register(false).await;
    write_and_follow(rng, 0, &mut writer, &mut subscriber).await;
    subscriber.acknowledge().await;

    tracing::info!("the logs are copied");
    logs.iter().for_each(|&log| cluster.world().kill(log));
    let (volumes, catalogs) = (snapshot(cluster, &logs), cluster.catalogs());
    let (checkpoint, held) = (cluster.history().checkpoint(), subscriber.accumulated.clone());
    logs.iter().for_each(|&log| cluster.world().start(log));
    write_and_follow(rng, 10, &mut writer, &mut subscriber).await;
    promises::check(cluster.retention, &cluster.history());
    // A host with a later catalog would know better.
    if cluster.catalogs().iter().any(|later| later.version != catalogs[0].version) {
        return;
    }

    tracing::info!("the logs are restored");
    let share = [0.0, 0.5, 1.0][rng.usize(..3)];
    let stopped = derived.into_iter().filter(|_| rng.f32() < share).chain(logs.clone()).chain([RECORDER]);
    let stopped = Vec::from_iter(stopped);
    stopped.iter().for_each(|&node| cluster.world().kill(node));
    roll_back(cluster, volumes);
    cluster.history().roll_back(checkpoint);
    cluster.hosts.iter().for_each(|host| host.borrow().folder.borrow_mut().may_be_undone = true);
    stopped.iter().for_each(|&node| cluster.start(node));

    let undone = std::mem::replace(&mut subscriber.accumulated, held).expect("it has caught up");
    subscriber.expect_gone(&undone).await;
    write_and_follow(rng, 10, &mut writer, &mut subscriber).await;
    subscriber.expect_gone(&undone).await;
}

/// Takes the volumes of one set back, and not those of the other.
pub(crate) async fn roll_back_one_set(rng: &mut Rng, mut writer: Writer<'_>, mut subscriber: Subscriber<'_>) {
    let cluster = writer.cluster;
    // The source may be one that a revision has added, which the first layout lacks.
    let servers =
        cluster.catalog().layout.copies(if rng.bool() { Publisher::Cuts } else { Publisher::Source(writer.source) });
    let set = cluster.replicas(cluster.logs_at(servers[0])[0]);
    subscriber.register(false).await;
    write_and_follow(rng, 0, &mut writer, &mut subscriber).await;
    let old = snapshot(cluster, &set);
    write_and_follow(rng, 10, &mut writer, &mut subscriber).await;
    if !is_at_rest(cluster, &set) {
        return;
    }

    tracing::info!("the volumes of {set:?} go back");
    let share = [0.0, 0.5, 1.0][rng.usize(..3)];
    let stopped = Vec::from_iter(cluster.nodes().into_iter().filter(|node| rng.f32() < share || set.contains(node)));
    stopped.iter().for_each(|&node| cluster.world().kill(node));
    let latest = snapshot(cluster, &set);
    roll_back(cluster, old);
    stopped.iter().for_each(|&node| cluster.start(node));
    expect_a_wait(cluster, rng, set).await;
    recovery::check(cluster, &[], false);
    roll_back(cluster, latest);
    set.into_iter().for_each(|server| cluster.start(server));
    write_and_follow(rng, 20, &mut writer, &mut subscriber).await;
}

/// Under traffic, two or three folders of a set are lost, or replaced by copies that are old or the latest.
pub(crate) async fn lose_two_folders(nemesis: &Nemesis<'_>, rng: &mut Rng) {
    let (cluster, mut set) = (nemesis.cluster, nemesis.replicas(rng));
    rng.shuffle(&mut set);
    let lost = &set[..rng.usize(2..=3)];
    let copies = Vec::from_iter(lost.iter().map(|&server| cluster.world().disk(server).image()));
    cluster.sleep(random_duration(rng, IDLE / 4)).await;
    if !is_at_rest(cluster, &set) {
        return;
    }

    recovery::check(cluster, &lost[..1], true);
    tracing::info!("the folders of {lost:?} are lost");
    lost.iter().for_each(|&server| cluster.world().kill(server));
    let (latest, are_only_moved) = (snapshot(cluster, lost), rng.u8(..3) == 0);
    for (at, (&server, copy)) in lost.iter().zip(copies).enumerate() {
        let world = cluster.world();
        match world.disk(server) {
            disk if are_only_moved => disk.restore(disk.image()),
            // Three empty folders might be all that there is.
            disk if at < 2 && rng.bool() => disk.wipe(),
            disk => disk.restore(copy),
        }
    }
    lost.iter().for_each(|&server| cluster.start(server));
    expect_a_wait(cluster, rng, set).await;
    recovery::check(cluster, &[], are_only_moved);
    if are_only_moved {
        lost.iter().for_each(|&server| _ = reseal(cluster.world().disk(server)).expect("a healthy disk"));
    } else {
        roll_back(cluster, latest);
        lost.iter().for_each(|&server| cluster.start(server));
    }
}

/// Whether a set's servers have caught up, and none is about to move.
fn is_at_rest(cluster: &Cluster, set: &[NodeId; 3]) -> bool {
    let has_caught_up = |&it: &NodeId| cluster.world().try_role::<LogServer>(it).is_some_and(|it| !it.is_recovering());
    set.iter().all(has_caught_up)
        && cluster.all_know(set)
        && !cluster.logs_at(set[0]).is_empty()
        && cluster.catalog().logs.asked_in.is_none()
        && cluster.catalog().leaving.is_empty()
}

/// A gateway comes to say that the log servers wait for the operator, and a set's logs confirm nothing for some time after that.
async fn expect_a_wait(cluster: &Cluster, rng: &mut Rng, set: [NodeId; 3]) {
    fail_on_timeout(cluster, "history has gone back, and no gateway says so");
    let began = cluster.now();
    let is_for_operator = |it: &Waiting| matches!(it, Waiting::ForOperator(_));
    while !matches!(retry(cluster, rng, Request::Waiting).await.0, Reply::Waiting(it) if it.values().flatten().any(is_for_operator))
    {
        cluster.sleep(Duration::from_millis(500)).await;
    }
    cluster.sleep(random_duration(rng, IDLE)).await;
    let mut history = cluster.history();
    history.outages.push(Outage { logs: cluster.logs_at(set[0]), time: began..cluster.now() });
    history.waits += 1;
}

pub(crate) fn snapshot(cluster: &Cluster, servers: &[NodeId]) -> Vec<(NodeId, Snapshot)> {
    servers.iter().map(|&server| (server, cluster.world().disk(server).snapshot())).collect()
}

/// Stops the servers, and leaves them down.
pub(crate) fn roll_back(cluster: &Cluster, volumes: Vec<(NodeId, Snapshot)>) {
    for (server, volume) in volumes {
        cluster.world().kill(server);
        cluster.world().disk(server).roll_back(volume);
    }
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
