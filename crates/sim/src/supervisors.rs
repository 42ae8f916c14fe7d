//! The hosts' supervisors, in runs with revisions: each follows the catalog, and starts, stops and tells its host's nodes.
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

use cutwater_compute::{ProgramNode, QueryEvaluator};
use cutwater_examiner::Examiner;
use cutwater_log::LogServer;
use cutwater_log_client::CatalogFollower;
use cutwater_protocol::catalog::CatalogTag;
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, Role, simulated::World};
use cutwater_topology::{Catalog, NodeKind, Reconfigure};
use fastrand::Rng;

use crate::{
    cluster::{Cluster, RECORDER},
    scenario::random_duration,
    transport::{Replies, SimulatedGateway},
};

pub(crate) const HOSTS: usize = 3;
/// The longest that a node takes to start by a new catalog, or to hear of it.
const MAX_DELAY: Duration = Duration::from_secs(2);
/// The longest that a supervisor is away: for several revisions, in most runs.
const MAX_ABSENCE: Duration = Duration::from_secs(20);

/// What a host's data folder holds.
pub(crate) struct Host {
    /// That by which its nodes start.
    pub(crate) catalog: Arc<Catalog>,
    tag: CatalogTag,
    /// A later one, which has yet to be acted on.
    news: Option<(Arc<Catalog>, CatalogTag)>,
}

impl Host {
    pub(crate) fn new(first: Arc<Catalog>) -> Host {
        Host { catalog: first, tag: CatalogTag::default(), news: None }
    }
}

struct Supervisor {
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
            self.host.borrow_mut().news = Some((catalog, stored.tag));
            self.replies.borrow_mut().has_new = true;
        }
        self.follower.poll(io)
    }
}

fn supervisor_of(host: usize) -> NodeId {
    NodeId(RECORDER.0 + 1 + host)
}

/// Runs the supervisors, for good.
pub(crate) async fn supervise(cluster: &Cluster, mut rng: Rng) {
    for (index, host) in cluster.hosts.iter().enumerate() {
        let (first, host, replies) = (host.borrow().catalog.clone(), host.clone(), cluster.replies.clone());
        cluster.world().add_at(supervisor_of(index), &format!("supervisor-{index}"), move |_| {
            let follower = CatalogFollower::new(first.clone(), host.borrow().catalog.clone(), host.borrow().tag);
            Ok(Supervisor { follower, host: host.clone(), replies: replies.clone() })
        });
    }
    // When each node is to start, or to hear of its host's catalog.
    let mut due = BTreeMap::new();
    loop {
        let news = || (0..HOSTS).find_map(|host| Some((host, cluster.hosts[host].borrow_mut().news.take()?)));
        let next = due.values().copied().min().unwrap_or(Duration::MAX);
        if let Some((host, (catalog, tag))) = cluster.wait(next, news).await {
            let longest = if rng.u8(..4) == 0 { MAX_DELAY } else { MAX_DELAY / 100 };
            for node in take_catalog(cluster, host, catalog, tag) {
                due.entry(node).or_insert(cluster.now() + random_duration(&mut rng, longest));
            }
        }
        for (node, _) in Vec::from_iter(due.extract_if(.., |_, time| *time <= cluster.now())) {
            if !start_or_tell(cluster, node) {
                due.insert(node, cluster.now() + MAX_DELAY / 10);
            }
        }
    }
}

/// Has a host go by a new catalog, and stops the nodes that it lacks. Gives those that it concerns.
fn take_catalog(cluster: &Cluster, host: usize, catalog: Arc<Catalog>, tag: CatalogTag) -> BTreeSet<NodeId> {
    tracing::info!(
        "{:?} host {host} has catalog {}, at revision {}",
        cluster.now(),
        tag.version,
        catalog.present().number
    );
    let earlier = cluster.hosts[host].replace(Host { catalog: catalog.clone(), tag, news: None }).catalog;
    let continues = catalog.continues(&earlier);
    assert!(continues || cluster.history().restores > 0, "catalog {} follows {}", catalog.version, earlier.version);
    let epoch = cluster.history().epoch;
    cluster.history().revisions.note(&catalog, epoch);
    let is_here = |node: &NodeId| node.0 % HOSTS == host;
    let is_over = |node: &NodeId| is_here(node) && !(continues && catalog.layout.nodes.contains_key(node));
    for node in cluster.nodes().into_iter().filter(is_over) {
        cluster.remove_node(node);
    }
    let is_concerned = |node: &NodeId| !cluster.nodes().contains(node) || catalog.concerns(&earlier, *node);
    catalog.layout.nodes.keys().copied().filter(is_here).filter(is_concerned).collect()
}

/// Says whether that is done, which it is not for a node that is paused.
fn start_or_tell(cluster: &Cluster, node: NodeId) -> bool {
    let catalog = cluster.host_of(node).borrow().catalog.clone();
    let Some(described) = catalog.layout.nodes.get(&node) else { return true };
    if !cluster.nodes().contains(&node) {
        cluster.add_node(node, described);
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

/// Until the `end`, has one supervisor after another miss what happens to the catalog, while its nodes go on.
pub(crate) async fn keep_hosts_behind(cluster: &Cluster, mut rng: Rng, end: Duration) {
    while cluster.now() < end {
        cluster.sleep_until(end.min(cluster.now() + random_duration(&mut rng, MAX_ABSENCE))).await;
        let supervisor = supervisor_of(rng.usize(..HOSTS));
        [World::kill, World::pause, World::cut_power][rng.usize(..3)](&mut cluster.world(), supervisor);
        cluster.sleep_until(end.min(cluster.now() + random_duration(&mut rng, MAX_ABSENCE))).await;
        cluster.world().resume(supervisor);
        cluster.world().start(supervisor);
    }
}
