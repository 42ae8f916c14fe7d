//! The hosts' supervisors, in runs whose catalog changes: each follows the catalog, and starts, stops and tells its host's nodes.
//!
//! The following is the real protocol. A host keeps its catalog through every fault, as `up` syncs it before any node hears
//! of it. Each node hears at a time of its own, or when it next starts, so that no order among them can be relied on.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use cutwater_examiner::Examiner;
use cutwater_log::LogServer;
use cutwater_log_client::CatalogFollower;
use cutwater_program::ProgramNode;
use cutwater_protocol::{
    ClusterId,
    catalog::{CatalogTag, HostReport, StoredCatalog},
};
use cutwater_query::QueryEvaluator;
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, Role, simulated::World};
use cutwater_topology::{Catalog, Node, NodeKind, Publisher, Reconfigure};
use fastrand::Rng;

use crate::{
    cluster::{Cluster, RECORDER, alongside},
    cut_recorder::CutRecorder,
    hosts,
    scenario::random_duration,
    transport::{Replies, SimulatedGateway},
};

/// Among how many supervisors the nodes of a layout with one host are shared out.
pub(crate) const HOSTS: usize = 3;
/// The longest that a node takes to start by a new catalog, or to hear of it.
const MAX_DELAY: Duration = Duration::from_secs(2);
/// The longest that a supervisor is away: for several revisions, in most runs.
const MAX_ABSENCE: Duration = Duration::from_secs(20);
/// How often the operator looks for hosts that cannot find the registry.
const REJOIN_INTERVAL: Duration = Duration::from_secs(5);

/// What a host's data folder holds.
pub(crate) struct Host {
    /// That by which its nodes start.
    pub(crate) catalog: Arc<Catalog>,
    tag: CatalogTag,
    /// That of the registry which sent it.
    cluster: Option<ClusterId>,
    /// A later one, which has yet to be acted on.
    news: Option<(Arc<Catalog>, StoredCatalog)>,
    /// Whether it is gone for good.
    pub(crate) is_lost: bool,
    /// Whether its nodes are told that each new catalog is unsaved.
    pub(crate) is_full: bool,
    /// What its supervisor says is free on its disk.
    pub(crate) free_bytes: Option<u64>,
}

impl Host {
    pub(crate) fn new(first: Arc<Catalog>) -> Host {
        Host {
            catalog: first,
            tag: CatalogTag::default(),
            cluster: None,
            news: None,
            is_lost: false,
            is_full: false,
            free_bytes: None,
        }
    }

    /// Tells a process that starts where the nodes are, and gives it its catalog.
    pub(crate) fn start(&self, io: &mut dyn Io) -> Arc<Catalog> {
        self.catalog.layout.iter().for_each(|(id, node)| io.set_address(id, &node.address()));
        self.catalog.clone()
    }
}

struct Supervisor {
    /// That of its host, if the layout has it or may come to.
    name: Option<String>,
    follower: CatalogFollower,
    host: Rc<RefCell<Host>>,
    replies: Rc<RefCell<Replies>>,
}

impl Role for Supervisor {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.follower.handle(io, link, event)
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        if let Some((catalog, stored)) = self.follower.take_news() {
            self.host.borrow_mut().news = Some((catalog, stored));
            self.replies.borrow_mut().has_new = true;
        }
        let deadline = self.follower.poll(io)?;
        let (is_disk_failing, free_bytes) = (self.host.borrow().catalog.is_unsaved, self.host.borrow().free_bytes);
        let report = HostReport { build: io.build(), is_disk_failing, free_bytes, ..HostReport::default() };
        Ok(self.name.as_ref().map_or(deadline, |name| deadline.min(self.follower.heartbeat(io, name, 0, &report))))
    }
}

pub(crate) fn supervisor_of(host: usize) -> NodeId {
    NodeId(RECORDER.0 + 1 + host)
}

/// Runs the supervisors, for good.
pub(crate) async fn supervise(cluster: &Cluster, rng: Rng) {
    for (index, host) in cluster.hosts.iter().enumerate() {
        let (first, host, replies) = (host.borrow().catalog.clone(), host.clone(), cluster.replies.clone());
        let name = cluster.spec.has_hosts.then(|| hosts::host(index).name);
        let has_joined = name.as_ref().is_some_and(|name| cluster.layout.host_index(name).is_none());
        cluster.world().add_at(supervisor_of(index), &format!("supervisor-{index}"), move |io| {
            let follower =
                CatalogFollower::new(first.clone(), host.borrow().start(io), host.borrow().tag, host.borrow().cluster);
            let follower = if has_joined { follower.without_first() } else { follower };
            Ok(Supervisor { name: name.clone(), follower, host: host.clone(), replies: replies.clone() })
        });
    }
    alongside(act_on_catalogs(cluster, rng), rejoin_stranded_hosts(cluster)).await;
}

async fn act_on_catalogs(cluster: &Cluster, mut rng: Rng) {
    // When each node is to start, or to hear of its host's catalog.
    let mut due = BTreeMap::new();
    loop {
        let news =
            || (0..cluster.hosts.len()).find_map(|host| Some((host, cluster.hosts[host].borrow_mut().news.take()?)));
        let next = due.values().copied().min().unwrap_or(Duration::MAX);
        if let Some((host, (catalog, stored))) = cluster.wait(next, news).await {
            let longest = if rng.u8(..4) == 0 { MAX_DELAY } else { MAX_DELAY / 100 };
            for node in take_catalog(cluster, host, catalog, stored) {
                due.entry((node, host)).or_insert(cluster.now() + random_duration(&mut rng, longest));
            }
        }
        for ((node, host), _) in Vec::from_iter(due.extract_if(.., |_, time| *time <= cluster.now())) {
            if !start_or_tell(cluster, host, node) {
                due.insert((node, host), cluster.now() + MAX_DELAY / 10);
            }
        }
    }
}

/// Has a host go by a new catalog, and stops the nodes that it lacks. Gives those that it concerns.
fn take_catalog(cluster: &Cluster, host: usize, mut catalog: Arc<Catalog>, stored: StoredCatalog) -> BTreeSet<NodeId> {
    let (tag, is_full) = (stored.tag, cluster.hosts[host].borrow().is_full);
    let free_bytes = cluster.hosts[host].borrow().free_bytes;
    if is_full {
        Arc::make_mut(&mut catalog).is_unsaved = true;
    }
    tracing::info!(
        "{:?} host {host} has catalog {}, at revision {}",
        cluster.now(),
        tag.version,
        catalog.present().number
    );
    let earlier = cluster.hosts[host]
        .replace(Host {
            catalog: catalog.clone(),
            tag,
            cluster: stored.cluster,
            news: None,
            is_lost: false,
            is_full,
            free_bytes,
        })
        .catalog;
    let continues = catalog.continues(&earlier);
    assert!(continues || cluster.history().restores > 0, "catalog {} follows {}", catalog.version, earlier.version);
    let epoch = cluster.history().epoch;
    cluster.history().revisions.note(&catalog, epoch);
    if !cluster.world().is_down(RECORDER) {
        cluster.world().with(RECORDER, |_: &mut CutRecorder, io| cluster.hosts[host].borrow().start(io));
    }
    let here = catalog.layout.iter().filter(|(id, node)| cluster.host_of(*id, &node.host) == host);
    let wanted = BTreeSet::from_iter(here.map(|(id, node)| World::machine(id, node.incarnation)));
    let is_over = |machine: &NodeId| *machine != supervisor_of(host) && !(continues && wanted.contains(machine));
    cluster.machines_on(host).into_iter().filter(is_over).for_each(|machine| cluster.remove_node(machine));
    let is_concerned =
        |&machine: &NodeId| !cluster.nodes().contains(&machine) || catalog.concerns(&earlier, World::node(machine));
    wanted.into_iter().filter(is_concerned).map(World::node).collect()
}

/// Says whether that is done, which it is not for a node that is paused.
fn start_or_tell(cluster: &Cluster, host: usize, id: NodeId) -> bool {
    let (catalog, is_lost) = (cluster.hosts[host].borrow().catalog.clone(), cluster.hosts[host].borrow().is_lost);
    let is_here = |node: &&Node| cluster.host_of(id, &node.host) == host && !is_lost;
    let Some(described) = catalog.layout.nodes.get(&id).filter(is_here) else { return true };
    let node = World::machine(id, described.incarnation);
    if !cluster.nodes().contains(&node) {
        cluster.add_node(id, described);
        return true;
    }
    let world = &mut *cluster.world();
    if !world.is_running(node) {
        return world.is_down(node);
    }
    match described.kind {
        NodeKind::Log { .. } => tell::<LogServer>(world, node, &catalog),
        NodeKind::Program { .. } => tell::<ProgramNode>(world, node, &catalog),
        NodeKind::Query { .. } => tell::<QueryEvaluator>(world, node, &catalog),
        NodeKind::Examiner => tell::<Examiner>(world, node, &catalog),
        NodeKind::Gateway => tell::<SimulatedGateway>(world, node, &catalog),
    }
    true
}

fn tell<R: Reconfigure + 'static>(world: &mut World, node: NodeId, catalog: &Arc<Catalog>) {
    if let Err(stop) = world.with(node, |role: &mut R, io| catalog.configure(role, io)) {
        tracing::info!("{node:?} stops: {stop}");
        world.restart(node);
    }
}

/// Starts an empty machine under the name of a host that is down.
pub(crate) async fn replace_host(cluster: &Cluster, host: usize) {
    cluster.machines_on(host).into_iter().for_each(|machine| cluster.world().disk(machine).wipe());
    join(cluster, host).await;
    cluster.machines_on(host).into_iter().for_each(|machine| cluster.start(machine));
}

/// Gives a host whose supervisor is down the latest catalog, as `up --join` has it from a gateway.
async fn join(cluster: &Cluster, host: usize) {
    let (latest, host) = (cluster.catalog(), &cluster.hosts[host]);
    let is_news = latest.version > host.borrow().catalog.version;
    host.borrow_mut().news = is_news.then(|| (latest.clone(), StoredCatalog::new(&latest)));
    cluster.replies.borrow_mut().has_new = true;
    cluster.wait(Duration::MAX, || host.borrow().news.is_none().then_some(())).await;
}

/// A host that has missed the moves of all the registry's replicas is started again with `--join`, as the operator must.
async fn rejoin_stranded_hosts(cluster: &Cluster) {
    if !cluster.spec.has_hosts {
        return;
    }
    loop {
        cluster.sleep(REJOIN_INTERVAL).await;
        for (index, host) in cluster.hosts.iter().enumerate() {
            let (latest, own) = (cluster.catalog(), host.borrow().catalog.clone());
            let has_moved = |&id: &NodeId| own.layout.node(id).incarnation != latest.layout.node(id).incarnation;
            if latest.layout.copies(Publisher::Registry).iter().all(has_moved) && !host.borrow().is_lost {
                cluster.world().kill(supervisor_of(index));
                join(cluster, index).await;
                cluster.start(supervisor_of(index));
            }
        }
    }
}

/// Until the `end`, has one supervisor after another miss what happens to the catalog, while its nodes go on.
pub(crate) async fn keep_hosts_behind(cluster: &Cluster, mut rng: Rng, end: Duration) {
    while cluster.now() < end {
        cluster.sleep_until(end.min(cluster.now() + random_duration(&mut rng, MAX_ABSENCE))).await;
        let supervisor = supervisor_of(rng.usize(..cluster.hosts.len()));
        [World::kill, World::pause, World::cut_power][rng.usize(..3)](&mut cluster.world(), supervisor);
        cluster.sleep_until(end.min(cluster.now() + random_duration(&mut rng, MAX_ABSENCE))).await;
        cluster.world().resume(supervisor);
        cluster.start(supervisor);
    }
}
