//! The nodes in their world, and the loop that runs them by turns with the clients.
//!
//! Clients and faults are `async`, so that each reads as sequential code. They wait only through [`Cluster::wait`], and all of
//! them are polled whenever a gateway has answered or a deadline has come.

use std::{
    cell::{Cell, RefCell, RefMut},
    future::poll_fn,
    pin::{Pin, pin},
    rc::Rc,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use cutwater_compute::{ProgramNode, QueryEvaluator};
use cutwater_examiner::Examiner;
use cutwater_gateway::Gateway;
use cutwater_log::{LogServer, Settings};
use cutwater_runtime::{IS_CRAMPED, NodeId, Secrets, mib, simulated::World};
use cutwater_topology::{Catalog, Layout, Limits, Network, NodeKind, Placement, Publisher};

use crate::{
    cut_recorder::CutRecorder,
    failures::{Failures, short_memory},
    history::History,
    random_network::RandomNetwork,
    transport::{Replies, SimulatedGateway},
};

/// Some programs take a few rows for a large step, so that the code for large steps is tried in most runs.
const SMALL_STEP_BYTES: usize = 24;
/// Evaluators save answers in up to so many pieces, so that faults fall within one, and another copy finishes it.
const MAX_PIECES: usize = 32;

/// The work that one query may do in one cut: far more than an honest one needs, and yet cheap to use up.
const WORK: u64 = 20_000;
/// So small that a disk which is filling up is sometimes noticed in time, and sometimes runs full.
const LOW_WATERMARK: u64 = 2000;
/// No node of a run has work for so many steps on end.
const MAX_BUSY_STEPS: u32 = 500;

pub(crate) struct Cluster {
    pub(crate) spec: RandomNetwork,
    pub(crate) network: Arc<Network>,
    pub(crate) layout: Arc<Layout>,
    pub(crate) gateways: Vec<NodeId>,
    pub(crate) retention: Duration,
    pub(crate) replies: Rc<RefCell<Replies>>,
    /// Whether clients are to finish what they are doing, and start nothing new.
    pub(crate) closing: Cell<bool>,
    /// Whether writers leave out the rows that make programs run away.
    pub(crate) is_mended: Cell<bool>,
    /// Whether a program that starts may be short of memory.
    pub(crate) is_short_of_memory: Rc<Cell<bool>>,
    /// If given, each program that starts has small steps, or has not. Otherwise it draws that.
    #[cfg_attr(not(test), expect(dead_code))]
    pub(crate) program_mode: Rc<Cell<Option<bool>>>,
    /// How many more steps on end a program may take, for the cuts that it has to replay.
    pub(crate) replay_steps: Cell<u32>,
    /// When the run fails for not having ended, and what it was waiting for.
    pub(crate) limit: Cell<(Duration, &'static str)>,
    world: RefCell<World>,
    history: Rc<RefCell<History>>,
    /// The earliest deadline of those who wait.
    next_deadline: Cell<Duration>,
}

impl Cluster {
    pub(crate) fn new(world: World, spec: RandomNetwork, placement: &Placement, retention: Duration) -> Cluster {
        let mut network = Network::check(&spec.definition()).unwrap_or_else(|errors| panic!("{errors}"));
        network.quotas.default.work = WORK;
        Cluster::of(world, network, spec, placement, retention)
    }

    /// A cluster of any network, which `spec` need not describe.
    pub(crate) fn of(
        mut world: World,
        mut network: Network,
        spec: RandomNetwork,
        placement: &Placement,
        retention: Duration,
    ) -> Cluster {
        network.limits = limits();
        let network = Arc::new(network);
        let layout = Arc::new(Layout::plan(&network, placement).expect("a placement that fits"));
        let (replies, history) = (Rc::<RefCell<Replies>>::default(), Rc::<RefCell<History>>::default());
        let (mut gateways, program_mode) = (Vec::new(), Rc::new(Cell::new(None)));
        let is_short_of_memory = Rc::new(Cell::new(spec.failures == Failures::Erratic));
        let settings = Settings { retention, ..Settings::default() };
        let catalog = Catalog::first(network.clone(), layout.clone());
        for (me, node) in layout.iter() {
            let (name, catalog, replies) = (&node.name, catalog.clone(), replies.clone());
            let (program_mode, is_short_of_memory) = (program_mode.clone(), is_short_of_memory.clone());
            match node.kind {
                NodeKind::Log { .. } => world.add(name, move |io| LogServer::new(io, catalog.clone(), me, settings)),
                NodeKind::Program { .. } => world.add(name, move |io| {
                    let draw = io.random();
                    let is_small = program_mode.get().unwrap_or(draw.is_multiple_of(3));
                    let node = ProgramNode::new(io, catalog.clone(), me)?;
                    let node = if is_short_of_memory.get() { node.with_at_most(short_memory(draw)) } else { node };
                    Ok(if is_small { node.with_steps_of(SMALL_STEP_BYTES) } else { node })
                }),
                NodeKind::Query { .. } => world.add(name, move |io| {
                    let pieces = 1 + io.random() as usize % MAX_PIECES;
                    Ok(QueryEvaluator::new(io, catalog.clone(), me)?.saving_in(pieces))
                }),
                NodeKind::Examiner => world.add(name, move |io| Ok(Examiner::new(io, catalog.clone(), me))),
                NodeKind::Gateway => {
                    gateways.push(me);
                    let secrets = Secrets::only("secret");
                    let wrapper = move |gateway| SimulatedGateway::new(gateway, replies.clone());
                    world.add(name, move |io| Gateway::new(io, catalog.clone(), me, &secrets).map(&wrapper))
                }
            };
            // Standby copies defer their large work: on some hosts for a moment, and on others for as long as they may.
            world.set_host_busy(me, me.0.is_multiple_of(3));
        }
        let seen = (layout.clone(), history.clone());
        world.add("cut-recorder", move |_| Ok(CutRecorder::new(&seen.0, seen.1.clone())));
        let (closing, limit, next_deadline) =
            (Cell::new(false), Cell::new((Duration::MAX, "")), Cell::new(Duration::MAX));
        let world = RefCell::new(world);
        Cluster {
            spec,
            network,
            layout,
            gateways,
            retention,
            replies,
            closing,
            is_mended: Cell::new(false),
            is_short_of_memory,
            program_mode,
            replay_steps: Cell::new(0),
            limit,
            world,
            history,
            next_deadline,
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

    /// All but the cut recorder.
    pub(crate) fn nodes(&self) -> Vec<NodeId> {
        self.layout.nodes.keys().copied().collect()
    }

    pub(crate) fn logs_at(&self, node: NodeId) -> &[Publisher] {
        if let NodeKind::Log { logs } = &self.layout.node(node).kind { logs } else { &[] }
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
                if let Some(beyond) = world.restless_steps(node).checked_sub(MAX_BUSY_STEPS) {
                    let node = self.layout.node(node);
                    let is_replay = matches!(node.kind, NodeKind::Program { .. }) && beyond < self.replay_steps.get();
                    assert!(is_replay, "{} spins", node.name);
                }
            }
        }
    }
}

/// A few rows make a large step. In a cramped run, backlogs and diffs go to the disk too, and tenants wait for threads.
fn limits() -> Limits {
    let usual = Limits {
        log_low_watermark: LOW_WATERMARK,
        large_step_work: if IS_CRAMPED { 4 } else { 32 },
        ..Limits::default()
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
