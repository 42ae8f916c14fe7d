//! The operator of a run whose hosts change: has hosts join, drains them, divides the tenants anew, and does without a lost one.
//!
//! Nodes also move unasked, as a fault of some seconds has them leave their host. No promise is relaxed for any of it.

use std::time::Duration;

use cutwater_gateway::{Reply, Request};
use cutwater_log::LogServer;
use cutwater_protocol::catalog::CatalogChange;
use cutwater_runtime::simulated::World;
use cutwater_topology::{Catalog, Host, HostChange, Member, Node, NodeKind, Placement, Publisher};
use fastrand::Rng;

use crate::{
    cluster::Cluster,
    log_moves,
    random_network::RandomNetwork,
    scenario::{fail_on_timeout, random_duration},
    supervisors::replace_host,
    transport::attempt,
};

/// A run has so many hosts at least, with those that have yet to join.
pub(crate) const HOSTS: usize = 6;
const ZONES: usize = 3;
/// So short that many faults have nodes leave their host.
pub(crate) const MOVE_AFTER: Duration = Duration::from_secs(2);
/// The longest pause between two changes.
const PAUSE: Duration = Duration::from_secs(12);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

impl RandomNetwork {
    /// A network of any of the other kinds, on hosts that come and go.
    pub(crate) fn with_hosts(rng: &mut Rng) -> RandomNetwork {
        let kinds = [Self::new, Self::with_failures, Self::with_workers, Self::with_revisions, Self::with_revisions];
        RandomNetwork { has_hosts: true, ..kinds[rng.usize(..kinds.len())](rng) }
    }
}

pub(crate) fn host(index: usize) -> Host {
    Host { name: format!("h{index}"), zone: Some(format!("z{}", index % ZONES)) }
}

pub(crate) fn index_of(host: &str) -> usize {
    host[1..].parse().expect("a host is named by its index")
}

pub(crate) fn joining(index: usize) -> HostChange {
    HostChange::Join(Member { host: host(index), port: Placement::default().port, is_draining: false })
}

/// Asks for one change after another, until it is dropped. It waits for none to be carried out.
pub(crate) async fn operate(cluster: &Cluster, mut rng: Rng) {
    loop {
        cluster.sleep(random_duration(&mut rng, PAUSE)).await;
        let (catalog, index) = (cluster.catalog(), rng.usize(..HOSTS));
        let (name, is_last) = (host(index).name, open_hosts(cluster, &catalog) == [index]);
        let change = match rng.u8(..5) {
            0 => HostChange::Shards(rng.u32(1..=3)),
            _ if cluster.hosts[index].borrow().is_lost => continue,
            1 | 2 if !is_last => HostChange::Drain(name),
            _ => joining(index),
        };
        record(cluster, &mut rng, &change).await;
    }
}

/// Has a host drained, unless no other could take its nodes.
pub(crate) async fn drain(cluster: &Cluster, rng: &mut Rng, name: &str) {
    if open_hosts(cluster, &cluster.catalog()) != [index_of(name)] {
        record(cluster, rng, &HostChange::Drain(name.to_owned())).await;
    }
}

/// Has a change recorded in the catalog, as a gateway's handler does, unless it is refused.
pub(crate) async fn record(cluster: &Cluster, rng: &mut Rng, change: &HostChange) {
    tracing::info!("{:?} the operator wants {change:?}", cluster.now());
    while let Ok(Some(next)) = latest_catalog(cluster, rng).await.change_hosts(change) {
        attempt(cluster, rng, Request::SetCatalog(CatalogChange::to(&next))).await;
    }
}

/// Makes void any change that the operator has given up on, which would be carried out in a later phase with other faults.
///
/// A log server waits for a silent host rather than share one with another replica. So if one has yet to leave, lost hosts are drained.
pub(crate) async fn conclude(cluster: &Cluster, rng: &mut Rng) {
    fail_on_timeout(cluster, "the catalog cannot be changed");
    let catalog = latest_catalog(cluster, rng).await;
    while latest_catalog(cluster, rng).await.version == catalog.version {
        attempt(cluster, rng, Request::SetCatalog(CatalogChange::to(&catalog.next()))).await;
    }
    let layout = latest_catalog(cluster, rng).await.layout;
    let has_log = |host: &Host| layout.nodes_on(&host.name).any(|(id, _)| cluster.seat(id).is_some());
    if layout.hosts.iter().any(|member| member.is_draining && has_log(&member.host)) {
        drain_lost_hosts(cluster, rng).await;
    }
}

async fn latest_catalog(cluster: &Cluster, rng: &mut Rng) -> Catalog {
    loop {
        if let Some(Reply::CatalogVersion(version)) = attempt(cluster, rng, Request::CatalogVersion).await {
            let latest = || Some(cluster.catalog()).filter(|catalog| catalog.version >= version);
            return Catalog::clone(&cluster.wait(Duration::MAX, latest).await.expect("no deadline"));
        }
    }
}

/// In a healthy cluster, loses a host for good, if it can be spared. Either it is replaced under its name, or it is drained if it
/// has nodes that may not leave unasked. One whose loss may leave a log without a quorum is always replaced.
pub(crate) async fn lose_a_host(cluster: &Cluster, rng: &mut Rng) {
    let catalog = cluster.catalog();
    let (layout, open) = (&catalog.layout, open_hosts(cluster, &catalog));
    let lost = open[rng.usize(..open.len())];
    let is_stuck = |node: &Node| node.host == host(lost).name && !node.kind.moves_by_itself();
    let stuck =
        layout.families().into_iter().map(|it| it.copies.iter().filter(|copy| is_stuck(layout.node(copy[0]))).count());
    let stuck = stuck.max().unwrap_or(0);
    if stuck < 2 && (rng.u8(..3) == 0 || is_needed_by_a_move(cluster, &host(lost).name)) {
        tracing::info!("{:?} host {lost} is lost, and will be replaced", cluster.now());
        let machines = cluster.machines_on(lost);
        machines.iter().for_each(|&machine| cluster.world().cut_power(machine));
        cluster.sleep(random_duration(rng, PAUSE)).await;
        // If it has a replica still, the registry then waits for it, and no drain could be recorded.
        let others = cluster.replicas(Publisher::Registry).into_iter().filter(|replica| !machines.contains(replica));
        cluster.world().restart(rng.choice(Vec::from_iter(others)).expect("two replicas are left"));
        cluster.sleep(random_duration(rng, PAUSE)).await;
        fail_on_timeout(cluster, "a lost host cannot be replaced");
        replace_host(cluster, lost).await;
    } else if open.len() > 1 && stuck < 2 {
        tracing::info!("{:?} host {lost} is lost for good", cluster.now());
        fail_on_timeout(cluster, "a lost host cannot be drained");
        lose_for_good(cluster, lost);
        cluster.sleep(random_duration(rng, PAUSE)).await;
        if stuck > 0 {
            drain_lost_hosts(cluster, rng).await;
        }
    }
}

pub(crate) fn lose_for_good(cluster: &Cluster, host: usize) {
    for machine in cluster.machines_on(host) {
        cluster.world().cut_power(machine);
        cluster.remove_node(machine);
    }
    cluster.hosts[host].borrow_mut().is_lost = true;
}

/// Whether a host has a replica of a log, of which another is marked as leaving, or has moved and is yet to catch up.
pub(crate) fn is_needed_by_a_move(cluster: &Cluster, host: &str) -> bool {
    let Catalog { layout, leaving, .. } = &*cluster.catalog();
    let is_behind = |machine| {
        !cluster.nodes().contains(&machine) || cluster.world().try_role(machine).is_none_or(LogServer::is_recovering)
    };
    let is_moving = |id| {
        let incarnation = layout.node(id).incarnation;
        leaving.contains(&id) || incarnation.0 > 0 && is_behind(World::machine(id, incarnation))
    };
    layout.nodes_on(host).any(|(id, _)| layout.set_of(id).into_iter().filter(|&other| other != id).any(is_moving))
}

async fn drain_lost_hosts(cluster: &Cluster, rng: &mut Rng) {
    for lost in (0..HOSTS).filter(|&host| cluster.hosts[host].borrow().is_lost) {
        record(cluster, rng, &HostChange::Drain(host(lost).name)).await;
    }
}

/// Waits until all that was asked for is done, and no node is on a lost host.
pub(crate) async fn settle(cluster: &Cluster) {
    fail_on_timeout(cluster, "a host is not left, the tenants are not divided anew, or the logs are not spread");
    let is_done = |catalog: &Catalog| {
        let (layout, open) = (&catalog.layout, open_hosts(cluster, catalog));
        let shards = layout.wanted_shards.unwrap_or(layout.shards);
        let stays =
            |node: &Node| open.contains(&index_of(&node.host)) && node.kind.shards().is_none_or(|of| of == shards);
        layout.shards == shards && catalog.logs.asked_in.is_none() && layout.nodes.values().all(stays)
    };
    while !is_done(&cluster.catalog()) {
        drain_for_stuck_nodes(cluster).await;
        cluster.sleep(POLL_INTERVAL).await;
    }
}

/// A node that may not leave unasked can be moved to a lost host before that is seen to be silent.
pub(crate) async fn drain_for_stuck_nodes(cluster: &Cluster) {
    let layout = cluster.catalog().layout.clone();
    let lost =
        layout.hosts.iter().filter(|it| !it.is_draining && cluster.hosts[index_of(&it.host.name)].borrow().is_lost);
    if lost.flat_map(|it| layout.nodes_on(&it.host.name)).any(|(_, node)| !node.kind.moves_by_itself()) {
        drain_lost_hosts(cluster, &mut Rng::with_seed(0)).await;
    }
}

/// The members that are neither draining nor lost.
fn open_hosts(cluster: &Cluster, catalog: &Catalog) -> Vec<usize> {
    let members = catalog.layout.hosts.iter().filter(|member| !member.is_draining);
    members.map(|member| index_of(&member.host.name)).filter(|&host| !cluster.hosts[host].borrow().is_lost).collect()
}

/// How much has changed in a run.
pub(crate) fn counts(cluster: &Cluster) -> [(&'static str, u64); 8] {
    let started = cluster.started.borrow();
    let moves = |is_counted: fn(&NodeKind) -> bool| {
        started.nodes.values().filter(|node| node.incarnation.0 > 0 && is_counted(&node.kind)).count() as u64
    };
    [
        ("moves", moves(|_| true)),
        ("moves of log servers", moves(|kind| matches!(kind, NodeKind::Log { .. }))),
        ("moves of workers", moves(|kind| kind.partition().of > 1)),
        ("moves of examiners", moves(|kind| *kind == NodeKind::Examiner)),
        (
            "logs that have moved",
            cluster.catalog().logs.moved.values().filter(|it| it.arrival.is_some()).count() as u64,
        ),
        ("logs that have stayed", log_moves::count_stays(cluster)),
        ("runs with other shards", cluster.catalog().layout.wanted_shards.is_some().into()),
        ("hosts lost", (cluster.hosts.len() - cluster.catalogs().len()) as u64),
    ]
}
