//! The hosts' supervisors, in runs whose catalog changes: each follows the catalog, and starts, stops and tells its host's nodes.
//!
//! Each runs the real [role](cutwater_membership::Host). A host keeps its catalog through every fault, as `up` syncs it before any node hears
//! of it. Each node hears at a time of its own, or when it next starts, so that no order among them can be relied on.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use cutwater_examiner::Examiner;
use cutwater_log::LogServer;
use cutwater_membership::{Known, State, catalog_check, places_of};
use cutwater_program::ProgramNode;
use cutwater_protocol::catalog::HostReport;
use cutwater_query::QueryEvaluator;
use cutwater_relay::Relay;
use cutwater_runtime::{AddressBook, CatalogCheck, Io, NodeId, simulated::World};
use cutwater_topology::{Catalog, Node, NodeKind, Publisher, Reconfigure};
use fastrand::Rng;

use crate::{
    cluster::{Cluster, RECORDER, alongside},
    cut_recorder::CutRecorder,
    host_machine::{Hooks, HostFolder, HostMachine},
    hosts,
    scenario::random_duration,
    transport::SimulatedGateway,
};

/// Among how many supervisors the nodes of a layout with one host are shared out.
pub(crate) const HOSTS: usize = 3;
/// The longest that a node takes to start by a new catalog, or to hear of it.
const MAX_DELAY: Duration = Duration::from_secs(2);
/// The longest that a supervisor is away: for several revisions, in most runs.
const MAX_ABSENCE: Duration = Duration::from_secs(20);
/// How often the operator looks for hosts that cannot find the registry.
const REJOIN_INTERVAL: Duration = Duration::from_secs(5);

/// One host, as the operator and its nodes see it.
pub(crate) struct Host {
    /// That by which its nodes start.
    pub(crate) catalog: Arc<Catalog>,
    /// The digest of its ids, which the nodes name in their handshakes.
    ids_digest: Arc<AtomicU64>,
    pub(crate) folder: Rc<RefCell<HostFolder>>,
    /// Where a gateway has said that the registry is, for its next start.
    told: Option<AddressBook>,
    /// Whether it is gone for good.
    pub(crate) is_lost: bool,
    /// Whether its nodes are told that each new catalog is unsaved.
    pub(crate) is_full: bool,
    /// What its supervisor says is free on its disk.
    pub(crate) free_bytes: Option<u64>,
    pub(crate) takes_no_logs: bool,
}

impl Host {
    pub(crate) fn new(first: Known) -> Host {
        let (catalog, folder) = (first.catalog.clone(), HostFolder::new(first.into()));
        Host {
            ids_digest: Arc::new(catalog.ids_digest().into()),
            catalog,
            folder,
            told: None,
            is_lost: false,
            is_full: false,
            free_bytes: Some(u64::MAX),
            takes_no_logs: false,
        }
    }

    /// Has its nodes go by another catalog, and gives the one before.
    pub(crate) fn go_by(&mut self, catalog: Arc<Catalog>) -> Arc<Catalog> {
        self.ids_digest.store(catalog.ids_digest(), Ordering::Relaxed);
        std::mem::replace(&mut self.catalog, catalog)
    }

    /// For the handshakes of one of its nodes.
    pub(crate) fn catalog_check(&self, node: NodeId) -> CatalogCheck {
        let digest = self.ids_digest.clone();
        catalog_check(&self.catalog.layout, node, move || Some(digest.load(Ordering::Relaxed)))
    }

    /// Tells a process that starts where the nodes are, and gives it its catalog.
    pub(crate) fn start(&self, io: &mut dyn Io) -> Arc<Catalog> {
        self.catalog.layout.iter().for_each(|(id, node)| io.set_address(id, &node.address()));
        self.catalog.clone()
    }
}

pub(crate) fn supervisor_of(host: usize) -> NodeId {
    NodeId(RECORDER.0 + 1 + host)
}

/// Runs the supervisors, for good.
pub(crate) async fn supervise(cluster: &Cluster, rng: Rng) {
    for (index, host) in cluster.hosts.iter().enumerate() {
        let (host, replies, has_hosts) = (host.clone(), cluster.replies.clone(), cluster.spec.has_hosts);
        let name = if has_hosts { hosts::host(index).name } else { cluster.layout.hosts[0].host.name.clone() };
        cluster.world().add_at(supervisor_of(index), &format!("supervisor-{index}"), move |io| {
            let told = host.borrow_mut().told.take();
            let folder = host.borrow().folder.clone();
            let (host, replies, build) = (host.clone(), replies.clone(), io.build());
            // Several supervisors share the name of a lone host, and none speaks for it.
            let report = move || {
                let (is_disk_failing, free_bytes) = (host.borrow().catalog.is_unsaved, host.borrow().free_bytes);
                has_hosts.then(|| HostReport {
                    build: build.clone(),
                    is_disk_failing,
                    free_bytes,
                    takes_no_logs: host.borrow().takes_no_logs,
                    ..Default::default()
                })
            };
            let on_news = Box::new(move || replies.borrow_mut().has_new = true);
            Ok(HostMachine::new(io, &name, &folder, told, Hooks { on_news, report: Box::new(report) }))
        });
    }
    alongside(act_on_catalogs(cluster, rng), rejoin_stranded_hosts(cluster)).await;
}

async fn act_on_catalogs(cluster: &Cluster, mut rng: Rng) {
    // When each node is to start, or to hear of its host's catalog.
    let mut due = BTreeMap::new();
    loop {
        let news_of = |host: usize| Some((host, cluster.hosts[host].borrow().folder.borrow_mut().news.take()?.0));
        let news = || (0..cluster.hosts.len()).find_map(news_of);
        let next = due.values().copied().min().unwrap_or(Duration::MAX);
        if let Some((host, known)) = cluster.wait(next, news).await {
            let longest = if rng.u8(..4) == 0 { MAX_DELAY } else { MAX_DELAY / 100 };
            for node in take_catalog(cluster, host, known) {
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
fn take_catalog(cluster: &Cluster, host: usize, known: Known) -> BTreeSet<NodeId> {
    let (folder, mut catalog) = (cluster.hosts[host].borrow().folder.clone(), known.catalog.clone());
    let had = std::mem::replace(&mut folder.borrow_mut().state, known.into()).known().map(|had| had.catalog.version);
    if had == Some(catalog.version) {
        return BTreeSet::new();
    }
    let is_full = cluster.hosts[host].borrow().is_full;
    if is_full {
        Arc::make_mut(&mut catalog).is_unsaved = true;
    }
    let (version, revision) = (catalog.version, catalog.present().number);
    tracing::info!("{:?} host {host} has catalog {version}, at revision {revision}", cluster.now());
    let earlier = cluster.hosts[host].borrow_mut().go_by(catalog.clone());
    let continues = had.is_some();
    assert!(!continues || catalog.continues(&earlier), "catalog {version} follows {}", earlier.version);
    cluster.history().revisions.note(&catalog);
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
    let is_empty = cluster.hosts[host].borrow().folder.borrow().state.known().is_none();
    let is_here = |node: &&Node| cluster.host_of(id, &node.host) == host && !is_lost && !is_empty;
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
        NodeKind::Relay { .. } => tell::<Relay>(world, node, &catalog),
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

/// Starts an empty machine under the name of a host that is down: by its own command if it is one of the first, or else with `--join`.
pub(crate) async fn replace_host(cluster: &Cluster, host: usize) {
    let (supervisor, folder) = (supervisor_of(host), cluster.hosts[host].borrow().folder.clone());
    for machine in cluster.machines_on(host).into_iter().filter(|&machine| machine != supervisor) {
        cluster.remove_node(machine);
        cluster.world().disk(machine).wipe();
    }
    folder.borrow_mut().news = None;
    folder.borrow_mut().state = match cluster.layout.host_index(&hosts::host(host).name) {
        Some(_) => State::Empty(Catalog::first(cluster.network.clone(), cluster.layout.clone())),
        None => State::Joining(cluster.catalog()),
    };
    cluster.start(supervisor);
    while folder.borrow().state.known().is_none() {
        cluster.sleep(MAX_DELAY / 10).await;
    }
    // Its nodes start within that time.
    cluster.sleep(MAX_DELAY).await;
}

/// Nobody calls a host that is drained, or has yet to join. If it has missed the moves of all the registry's replicas, it is started
/// again with `--join`, as the operator must.
///
/// A host that has yet to join follows the catalog here, which a real one does not. So it may take the name of a cluster that is not
/// the members', from a foreign disk or a founding that was lost. It is then started afresh.
async fn rejoin_stranded_hosts(cluster: &Cluster) {
    if !cluster.spec.has_hosts {
        return;
    }
    loop {
        cluster.sleep(REJOIN_INTERVAL).await;
        for (index, host) in cluster.hosts.iter().enumerate() {
            let (latest, own) = (cluster.catalog(), host.borrow().catalog.clone());
            let has_moved = |&id: &NodeId| own.layout.node(id).incarnation != latest.layout.node(id).incarnation;
            let member = latest.layout.host_index(&hosts::host(index).name).map(|at| &latest.layout.hosts[at]);
            let is_uncalled = member.is_none_or(|member| latest.layout.is_drained(member)) && !host.borrow().is_lost;
            let name =
                |host: &RefCell<Host>| host.borrow().folder.borrow().state.known().and_then(|it| it.stored.cluster);
            let is_misled = name(host).zip(name(&cluster.hosts[0])).is_some_and(|(own, first)| own != first);
            if is_misled && member.is_none() && is_uncalled {
                cluster.world().kill(supervisor_of(index));
                host.borrow().folder.borrow_mut().state = Known::new(own).into();
                cluster.start(supervisor_of(index));
            } else if is_uncalled && latest.layout.copies(Publisher::Registry).iter().all(has_moved) {
                cluster.world().kill(supervisor_of(index));
                host.borrow_mut().told = Some(places_of(&latest.layout));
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
