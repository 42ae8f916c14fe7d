//! The operator of a run whose hosts change: has hosts join, drains them, divides the tenants anew, and does without a lost one.
//!
//! Nodes also move unasked, as a fault that lasts over `MOVE_AFTER` has them leave their host. No promise is relaxed for any of it.

use std::time::Duration;

use cutwater_gateway::{Reply, Request};
use cutwater_protocol::catalog::CatalogChange;
use cutwater_topology::{Catalog, Host, HostChange, Member, NodeKind, Placement};
use fastrand::Rng;

use crate::{
    cluster::Cluster,
    scenario::{fail_on_timeout, random_duration},
    transport::attempt,
};

/// A run has up to so many hosts in all.
const HOSTS: usize = 6;
const ZONES: usize = 3;
/// The longest between two changes.
const MAX_PAUSE: Duration = Duration::from_secs(12);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) fn host(index: usize) -> Host {
    Host { name: format!("h{index}"), zone: Some(format!("z{}", index % ZONES)) }
}

pub(crate) fn first_hosts(rng: &mut Rng) -> Vec<Host> {
    (0..rng.usize(1..HOSTS)).map(host).collect()
}

pub(crate) fn joining(index: usize) -> HostChange {
    HostChange::Join(Member { host: host(index), port: Placement::default().port, is_draining: false })
}

/// Asks for one change after another until `end`, without waiting for any to be carried out.
///
/// To move a log server is to lose its disk. So if one of each log's replicas is `lossy` anyway, no other is moved.
pub(crate) async fn operate(cluster: &Cluster, mut rng: Rng, end: Duration, lossy: Option<usize>) {
    loop {
        cluster.sleep_until(end.min(cluster.now() + random_duration(&mut rng, MAX_PAUSE))).await;
        if cluster.now() >= end {
            return;
        }
        let (catalog, index) = (cluster.catalog(), rng.usize(..HOSTS));
        let Host { name, .. } = host(index);
        let is_lossy = |(id, _)| lossy.is_none_or(|lossy| cluster.seat(id).is_none_or(|seat| seat == lossy));
        let change = match rng.u8(..5) {
            0 => HostChange::Shards(rng.u32(1..=3)),
            _ if cluster.deployment.borrow().is_lost(&name) => continue,
            1 | 2 if catalog.layout.nodes_on(&name).all(is_lossy) => HostChange::Drain(name),
            _ => joining(index),
        };
        // A lost host that has not been drained must not be the only one left.
        if !matches!(&change, HostChange::Drain(name) if open_hosts(cluster, &catalog).all(|other| other == name)) {
            carry_out(cluster, &mut rng, &change).await;
        }
    }
}

/// Has a change recorded in the catalog, as a gateway's handler does, unless it is refused. A host that joins is then started.
pub(crate) async fn carry_out(cluster: &Cluster, rng: &mut Rng, change: &HostChange) {
    tracing::info!("{:?}: the operator wants {change:?}", cluster.now());
    loop {
        let Some(Reply::CatalogVersion(version)) = attempt(cluster, rng, Request::CatalogVersion).await else {
            continue;
        };
        let catalog = cluster.wait(Duration::MAX, || Some(cluster.catalog()).filter(|it| it.version >= version)).await;
        let Ok(Some(next)) = catalog.expect("no deadline").change_hosts(change) else { break };
        attempt(cluster, rng, Request::SetCatalog(CatalogChange::to(&next))).await;
    }
    if let HostChange::Join(Member { host, .. }) = change
        && cluster.deployment.borrow().machines(|name| name == host.name).is_empty()
    {
        cluster.start_by_joining(&host.name);
    }
}

/// In a healthy cluster, loses a host for good, if it can be spared. It is drained only if it has nodes that do not leave unasked.
pub(crate) async fn lose_a_host(cluster: &Cluster, rng: &mut Rng) {
    let catalog = cluster.catalog();
    let open = Vec::from_iter(open_hosts(cluster, &catalog));
    let lost = open[rng.usize(..open.len())];
    let families = catalog.layout.families();
    let is_lost = |copy: &&Vec<_>| catalog.layout.node(copy[0]).host == lost;
    let is_spared = |copies: &[Vec<_>]| {
        catalog.layout.node(copies[0][0]).kind.moves_by_itself() || copies.iter().filter(is_lost).count() < 2
    };
    if open.len() < 2 || !families.iter().all(|family| is_spared(&family.copies)) {
        return;
    }
    tracing::info!("{:?}: {lost} is lost for good", cluster.now());
    fail_on_timeout(cluster, "a lost host cannot be drained");
    cluster.lose_host(lost);
    cluster.sleep(random_duration(rng, MAX_PAUSE)).await;
    if catalog.layout.nodes_on(lost).any(|(_, node)| !node.kind.moves_by_itself()) {
        carry_out(cluster, rng, &HostChange::Drain(lost.to_owned())).await;
    }
}

/// Waits until all that was asked for is done, no node is on a lost host, and every host knows.
pub(crate) async fn settle(cluster: &Cluster) {
    fail_on_timeout(cluster, "a host is not left, the tenants are not divided anew, or a host does not hear of it");
    while !is_done(cluster, &cluster.catalog()) || !cluster.deployment.borrow().is_settled() {
        let stranded = cluster.deployment.borrow().stranded();
        stranded.iter().for_each(|host| cluster.start_by_joining(host));
        cluster.sleep(POLL_INTERVAL).await;
    }
}

fn is_done(cluster: &Cluster, catalog: &Catalog) -> bool {
    let (layout, open) = (&catalog.layout, Vec::from_iter(open_hosts(cluster, catalog)));
    let shards = layout.wanted_shards.unwrap_or(layout.shards);
    let is_wanted = |kind: &NodeKind| kind.shards().is_none_or(|of| of == shards);
    layout.shards == shards && layout.nodes.values().all(|node| open.contains(&&*node.host) && is_wanted(&node.kind))
}

/// Those that are neither draining nor lost.
fn open_hosts<'a>(cluster: &'a Cluster, catalog: &'a Catalog) -> impl Iterator<Item = &'a str> {
    let members = catalog.layout.hosts.iter().filter(|member| !member.is_draining);
    members.map(|member| member.host.name.as_str()).filter(|name| !cluster.deployment.borrow().is_lost(name))
}

/// How much has changed in a run.
pub(crate) fn counts(cluster: &Cluster) -> [(&'static str, u64); 7] {
    let layout = &cluster.catalog().layout;
    let moves = |is_counted: fn(&NodeKind) -> bool| {
        layout.nodes.values().filter(|node| is_counted(&node.kind)).map(|node| u64::from(node.incarnation.0)).sum()
    };
    [
        ("catalogs", cluster.catalog().version),
        ("moves", moves(|_| true)),
        ("moves of log servers", moves(|kind| matches!(kind, NodeKind::Log { .. }))),
        ("moves of workers", moves(|kind| kind.partition().of > 1)),
        ("moves of examiners", moves(|kind| *kind == NodeKind::Examiner)),
        ("runs with other shards", layout.wanted_shards.is_some().into()),
        (
            "hosts lost",
            layout.hosts.iter().filter(|it| cluster.deployment.borrow().is_lost(&it.host.name)).count() as u64,
        ),
    ]
}
