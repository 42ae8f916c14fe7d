//! The nodes in their world, and the loop that runs them by turns with the clients.
//!
//! Clients and faults are `async`, so that each reads as sequential code. They wait only through [`Cluster::wait`], and all of
//! them are polled whenever a gateway has answered or a deadline has come.

use std::{
    cell::{Cell, RefCell, RefMut},
    collections::{BTreeMap, BTreeSet},
    future::poll_fn,
    pin::{Pin, pin},
    rc::Rc,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use cutwater_examiner::Examiner;
use cutwater_gateway::Gateway;
use cutwater_log::{LogServer, Settings};
use cutwater_membership::Known;
use cutwater_program::ProgramNode;
use cutwater_query::QueryEvaluator;
use cutwater_relay::Relay;
use cutwater_runtime::{IS_CRAMPED, Io, NodeId, Secrets, mib, simulated::World};
use cutwater_topology::{Catalog, Layout, Limits, Network, Node, NodeKind, Placement, Publisher};

use crate::{
    cut_recorder::CutRecorder,
    failures::{self, Failures, short_memory},
    history::History,
    hosts,
    images::{self, Images},
    impostors::Impostors,
    random_network::RandomNetwork,
    revisions::Revisions,
    supervisors::{HOSTS, Host},
    transport::{Replies, SimulatedGateway},
};

/// Some programs take a few rows for a large step, so that the code for large steps is tried in most runs.
const SMALL_STEP_BYTES: usize = 24;
/// Evaluators save answers in up to so many pieces, so that faults fall within one, and another copy finishes it.
const MAX_PIECES: usize = 32;

/// So small that a disk which is filling up is sometimes noticed in time, and sometimes runs full.
const LOW_WATERMARK: u64 = 2000;
/// No node of a run has work for so many steps on end.
const MAX_BUSY_STEPS: u32 = 500;

/// An id that no layout of a run comes to.
pub(crate) const RECORDER: NodeId = NodeId(100_000);

pub(crate) struct Cluster {
    /// These three are of the first revision.
    pub(crate) spec: Rc<RandomNetwork>,
    pub(crate) network: Arc<Network>,
    pub(crate) layout: Arc<Layout>,
    /// With every node that has been started, of any revision, under the id of its [machine](crate::machines).
    pub(crate) started: RefCell<Layout>,
    /// Those of them that a later catalog has stopped.
    removed: RefCell<BTreeSet<NodeId>>,
    pub(crate) hosts: Vec<Rc<RefCell<Host>>>,
    pub(crate) retention: Duration,
    pub(crate) replies: Rc<RefCell<Replies>>,
    /// Whether clients are to finish what they are doing, and start nothing new.
    pub(crate) closing: Cell<bool>,
    /// Whether a log server that starts hears the hosts in its roll call, as under `up`.
    pub(crate) hears_hosts: Rc<Cell<bool>>,
    /// The `--wait` of the log servers that start from now on.
    pub(crate) wait: Rc<Cell<Duration>>,
    /// Whether writers leave out the rows that make programs run away.
    pub(crate) is_mended: Cell<bool>,
    /// Whether a program that starts may be short of memory.
    pub(crate) is_short_of_memory: Rc<Cell<bool>>,
    /// The most memory that a program has which starts.
    pub(crate) ulimit: Rc<Cell<u64>>,
    /// The most that it has for new cuts.
    pub(crate) new_cut_memory: Rc<Cell<u64>>,
    /// If given, each program that starts has small steps, or has not. Otherwise it draws that.
    pub(crate) program_mode: Rc<Cell<Option<bool>>>,
    /// How many more steps on end a program may take, for the cuts that it has to replay.
    pub(crate) replay_steps: Cell<u32>,
    /// For each program, its [odometer](ProgramNode::odometer), and its restless steps when that last changed.
    odometers: RefCell<BTreeMap<NodeId, (u64, u32)>>,
    /// When the run fails for not having ended, and what it was waiting for.
    pub(crate) limit: Cell<(Duration, &'static str)>,
    /// Which machines of the logs are not what they should be.
    pub(crate) impostors: Impostors,
    pub(crate) images: Images,
    world: RefCell<World>,
    history: Rc<RefCell<History>>,
    /// The earliest deadline of those who wait.
    next_deadline: Cell<Duration>,
}

impl Cluster {
    pub(crate) fn new(world: World, spec: RandomNetwork, placement: &Placement, retention: Duration) -> Cluster {
        let network = Network::check(&spec.definition()).unwrap_or_else(|errors| panic!("{errors}"));
        Cluster::of(world, network, spec, placement, retention)
    }

    /// A cluster of any network, which `spec` need not describe.
    pub(crate) fn of(
        world: World,
        mut network: Network,
        spec: RandomNetwork,
        placement: &Placement,
        retention: Duration,
    ) -> Cluster {
        network.limits = limits(network.limits);
        if spec.has_tenant_gaps {
            network.limits.tenant_turn_work = crate::tenant_gaps::TURN_WORK;
        }
        let network = Arc::new(network);
        let mut layout = Layout::plan(&network, placement).expect("a placement that fits");
        layout.add_relays(&network, spec.relays, &mut layout.nodes.len()).expect("ports for the relays");
        let layout = Arc::new(layout);
        let (spec, first) = (Rc::new(spec), Known::new(Catalog::first(network.clone(), layout.clone())));
        let history = Rc::new(RefCell::new(History { revisions: Revisions::new(spec.clone()), ..History::default() }));
        let hosts = if spec.has_hosts { hosts::HOSTS.max(placement.hosts.len()) } else { HOSTS };
        let cluster = Cluster {
            started: RefCell::new(Layout::clone(&layout)),
            removed: RefCell::default(),
            hosts: (0..hosts).map(|_| Rc::new(RefCell::new(Host::new(first.clone())))).collect(),
            retention,
            replies: Rc::default(),
            closing: Cell::new(false),
            wait: Rc::new(Settings::default().wait.into()),
            hears_hosts: Rc::default(),
            is_mended: Cell::new(false),
            is_short_of_memory: Rc::new(Cell::new(matches!(spec.failures, Failures::Erratic | Failures::Starved))),
            ulimit: Rc::new(Cell::new(u64::MAX)),
            new_cut_memory: Rc::new(Cell::new(u64::MAX)),
            program_mode: Rc::default(),
            replay_steps: Cell::new(0),
            odometers: RefCell::default(),
            limit: Cell::new((Duration::MAX, "")),
            impostors: Impostors::default(),
            images: Images::default(),
            world: RefCell::new(world),
            history: history.clone(),
            next_deadline: Cell::new(Duration::MAX),
            spec,
            network,
            layout: layout.clone(),
        };
        layout.iter().for_each(|(me, node)| cluster.add_node(me, node));
        let hosts = cluster.hosts.clone();
        cluster.world().add_at(RECORDER, "cut-recorder", move |io| {
            hosts.iter().for_each(|host| _ = host.borrow().start(io));
            Ok(CutRecorder::new(&layout, history.clone()))
        });
        cluster
    }

    /// Starts a node that is new, or has been removed. Each time that it starts, it goes by the catalog that its host then has.
    pub(crate) fn add_node(&self, me: NodeId, node: &Node) {
        let machine = World::machine(me, node.incarnation);
        if self.removed.borrow_mut().remove(&machine) {
            return self.start(machine);
        }
        // A log server that returns to a host finds the folder that it left there.
        let is_left = |&(id, old): &(NodeId, &Node)| World::node(id) == me && id != machine && old.host == node.host;
        let folder =
            self.started.borrow().iter().filter(is_left).last().map(|(id, _)| self.world().disk(id).snapshot());
        self.started.borrow_mut().nodes.insert(machine, node.clone());
        let (mut world, name, host) = (self.world(), &node.name, self.hosts[self.host_of(me, &node.host)].clone());
        let check = host.borrow().catalog_check(me);
        let catalog = move |io: &mut dyn Io| host.borrow().start(io);
        let (program_mode, is_short_of_memory) = (self.program_mode.clone(), self.is_short_of_memory.clone());
        let work = if self.spec.has_tenant_gaps { crate::tenant_gaps::WORK } else { failures::WORK };
        let (ulimit, is_starved) = (self.ulimit.clone(), self.spec.failures == Failures::Starved);
        let (new_cut_memory, has_images) = (self.new_cut_memory.clone(), self.spec.has_images);
        let (audit, renewal) = (self.images.audit.clone(), self.images.renewal.clone());
        let shorten = if is_starved { ProgramNode::with_at_most } else { ProgramNode::with_new_cuts_within };
        let (settings, hears_hosts, wait) = (self.settings(), self.hears_hosts.clone(), self.wait.clone());
        match node.kind {
            NodeKind::Log { .. } => world.add_at(machine, name, move |io| {
                let catalog = catalog(io);
                LogServer::new(
                    io,
                    catalog,
                    me,
                    Settings { hears_hosts: hears_hosts.get(), wait: wait.get(), ..settings },
                )
            }),
            NodeKind::Program { program, .. } => world.add_at(machine, name, move |io| {
                let (catalog, draw) = (catalog(io), io.random());
                let is_small = program_mode.get().unwrap_or(draw.is_multiple_of(3));
                let may_run_away = catalog.program(program).is_some_and(|it| it.memory == failures::MEMORY);
                let imaging = has_images
                    .then(|| images::imaging(catalog.rules_digest(program), draw, (audit.get(), renewal.get())));
                let node = ProgramNode::new(io, catalog.clone(), me)?.with_at_most(ulimit.get());
                let node = node.with_new_cuts_within(new_cut_memory.get());
                let node = if may_run_away { node.with_work_of(work) } else { node };
                let node = if is_short_of_memory.get() { shorten(node, short_memory(draw)) } else { node };
                let node = if is_small { node.with_steps_of(SMALL_STEP_BYTES) } else { node };
                Ok(imaging.into_iter().fold(node, |node, imaging| node.with_images(io, &catalog, imaging)))
            }),
            NodeKind::Query { .. } => world.add_at(machine, name, move |io| {
                let (catalog, pieces) = (catalog(io), 1 + io.random() as usize % MAX_PIECES);
                let evaluator = QueryEvaluator::new(io, catalog, me)?.saving_in(pieces);
                Ok(if has_images { evaluator.fetching_from_a_twin(io) } else { evaluator })
            }),
            NodeKind::Examiner => world.add_at(machine, name, move |io| {
                let catalog = catalog(io);
                Ok(Examiner::new(io, catalog, me))
            }),
            NodeKind::Relay { .. } => world.add_at(machine, name, move |io| Ok(Relay::new(&catalog(io), me))),
            NodeKind::Gateway => {
                let (secrets, replies) = (Secrets::only("secret"), self.replies.clone());
                world.add_at(machine, name, move |io| {
                    let catalog = catalog(io);
                    Ok(SimulatedGateway::new(Gateway::new(io, catalog, me, &secrets)?, replies.clone()))
                })
            }
        };
        world.check_catalogs(machine, check);
        if let Some(folder) = folder {
            world.kill(machine);
            world.disk(machine).roll_back(folder);
            world.start(machine);
        }
        // Standby copies defer their large work: on some hosts for a moment, and on others for as long as they may.
        world.set_host_busy(machine, me.0.is_multiple_of(3));
    }

    /// Starts a log server on an empty [twin](World::twin) of its machine.
    pub(crate) fn start_twin(&self, machine: NodeId) -> NodeId {
        let (twin, me, node) = (World::twin(machine), World::node(machine), self.node(machine));
        let (mut world, host, settings) =
            (self.world(), self.hosts[self.host_of(me, &node.host)].clone(), self.settings());
        if world.has(twin) {
            world.disk(twin).wipe();
            world.start(twin);
            return twin;
        }
        world.add_at(twin, &format!("{}-twin", node.name), move |io| {
            let catalog = host.borrow().start(io);
            LogServer::new(io, catalog, me, settings)
        })
    }

    pub(crate) fn settings(&self) -> Settings {
        Settings { retention: self.retention, move_after: hosts::MOVE_AFTER, ..Settings::default() }
    }

    /// Stops a node, and deletes what it has derived.
    pub(crate) fn remove_node(&self, node: NodeId) {
        self.removed.borrow_mut().insert(node);
        self.world().kill(node);
        if !self.is_log_server(node) {
            self.world().disk(node).wipe();
        }
    }

    /// Starts a node that is down, unless it has been removed.
    pub(crate) fn start(&self, node: NodeId) {
        if !self.removed.borrow().contains(&node) {
            self.world().start(node);
        }
    }

    pub(crate) fn world(&self) -> RefMut<'_, World> {
        self.world.borrow_mut()
    }

    pub(crate) fn history(&self) -> RefMut<'_, History> {
        self.history.borrow_mut()
    }

    pub(crate) fn now(&self) -> Duration {
        self.world().now()
    }

    /// All that are to run, but for the cut recorder and the supervisors.
    pub(crate) fn nodes(&self) -> Vec<NodeId> {
        self.started.borrow().nodes.keys().copied().filter(|node| !self.removed.borrow().contains(node)).collect()
    }

    pub(crate) fn node(&self, node: NodeId) -> Node {
        self.started.borrow().node(node).clone()
    }

    /// The layout by which faults find the log servers: the first, unless logs move.
    pub(crate) fn layout_of_logs(&self) -> Arc<Layout> {
        if self.spec.scales_logs { self.catalog().layout.clone() } else { self.layout.clone() }
    }

    pub(crate) fn logs_at(&self, node: NodeId) -> Vec<Publisher> {
        self.layout_of_logs().logs_at(World::node(node)).to_vec()
    }

    /// Those of them that have been there since a version of the catalog, and are not on their way.
    pub(crate) fn logs_kept_at(&self, node: NodeId, since: u64) -> Vec<Publisher> {
        let places = self.catalog().logs.clone();
        let stays = |log: &Publisher| {
            places.destination(*log).is_none() && (places.changed_in <= since || places.place(*log).is_none())
        };
        self.logs_at(node).into_iter().filter(stays).collect()
    }

    pub(crate) fn is_log_server(&self, node: NodeId) -> bool {
        let is_same = |&(id, _): &(NodeId, &Node)| World::node(id) == World::node(node);
        self.started.borrow().iter().find(is_same).is_some_and(|(_, it)| matches!(it.kind, NodeKind::Log { .. }))
    }

    /// Waits until `condition` finds something, or else until the deadline.
    pub(crate) async fn wait<T>(&self, deadline: Duration, mut condition: impl FnMut() -> Option<T>) -> Option<T> {
        poll_fn(|_| match condition() {
            None if self.now() < deadline => {
                self.next_deadline.set(self.next_deadline.get().min(deadline));
                Poll::Pending
            }
            found => Poll::Ready(found),
        })
        .await
    }

    pub(crate) async fn sleep_until(&self, time: Duration) {
        self.wait(time, || None::<()>).await;
    }

    pub(crate) async fn sleep(&self, duration: Duration) {
        self.sleep_until(self.now() + duration).await;
    }

    /// A node's restless steps. A tenant's runaway may fill thousands of cramped ones with rows, so those before the last such do not count.
    fn fruitless_steps(&self, world: &World, node: NodeId) -> u32 {
        let restless = world.restless_steps(node);
        let Some(program) = world.try_role::<ProgramNode>(node).filter(|_| self.spec.has_tenant_gaps) else {
            return restless;
        };
        let mut all = self.odometers.borrow_mut();
        let (last, before) = all.entry(node).or_default();
        if std::mem::replace(last, program.odometer()) != *last || restless < *before {
            *before = restless;
        }
        restless - *before
    }

    /// Runs the world until a task has ended.
    pub(crate) fn block_on(&self, task: impl Future<Output = ()>) {
        let mut task = pin!(task);
        while task.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
            let ((limit, awaited), mut world) = (self.limit.get(), self.world());
            assert!(
                world.now() < limit,
                "all is healed, and yet {awaited}; the last stop: {:?}",
                world.fatal_errors().last()
            );
            let next_deadline = self.next_deadline.replace(Duration::MAX).min(limit);
            while !std::mem::take(&mut self.replies.borrow_mut().has_new)
                && let Some(node) = world.step(next_deadline)
            {
                self.images.observe(&world, node);
                if let Some(beyond) = self.fruitless_steps(&world, node).checked_sub(MAX_BUSY_STEPS) {
                    let node = self.node(node);
                    let is_replay = matches!(node.kind, NodeKind::Program { .. }) && beyond < self.replay_steps.get();
                    assert!(is_replay, "{} spins", node.name);
                }
            }
        }
    }
}

/// A few rows make a large step. In a cramped run, backlogs and diffs go to the disk too, and tenants wait for threads.
fn limits(own: Limits) -> Limits {
    let usual = Limits {
        log_low_watermark: LOW_WATERMARK,
        tenant_turn: Duration::ZERO,
        large_step_work: if IS_CRAMPED { 4 } else { 32 },
        ..own
    };
    let small = Limits {
        spool_bytes: mib(8),
        spool_burst_bytes: mib(4),
        evaluator_inline_tasks: 1,
        evaluator_free_bytes: mib(512) as u64,
        evaluator_threads: 2,
        ..usual
    };
    if IS_CRAMPED { small } else { usual }
}

pub(crate) type Task<'a> = Pin<Box<dyn Future<Output = ()> + 'a>>;

pub(crate) fn task<'a>(task: impl Future<Output = ()> + 'a) -> Task<'a> {
    Box::pin(task)
}

/// Runs tasks concurrently, polling them in the order given, until all have ended.
pub(crate) async fn join_all<'a>(tasks: impl IntoIterator<Item = Task<'a>>) {
    let mut tasks = Vec::from_iter(tasks);
    poll_fn(|context| {
        tasks.retain_mut(|task| task.as_mut().poll(context).is_pending());
        if tasks.is_empty() { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
}

/// Runs a task to its end, and another for no longer than that.
pub(crate) async fn alongside(main: impl Future<Output = ()>, other: impl Future<Output = ()>) {
    let mut main = pin!(main);
    let mut other = pin!(async {
        other.await;
        std::future::pending::<()>().await;
    });
    poll_fn(|context| {
        _ = other.as_mut().poll(context);
        main.as_mut().poll(context)
    })
    .await;
}
