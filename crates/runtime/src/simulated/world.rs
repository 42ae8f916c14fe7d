//! The loop that runs the nodes, and a test's way in.

use std::{
    any::Any,
    collections::BTreeMap,
    ops::{Index, IndexMut, Range},
    time::Duration,
};

use fastrand::Rng;

use super::{
    disk::SimulatedDisk,
    links::{EndId, Links},
    machine::{Machine, SOCKET_BYTES, SimulatedIo, TWIN, identity, machine_id},
    scheduler::{Action, Latencies, Scheduler},
};
use crate::{
    CatalogCheck, Clock, Event, Fatal, Incarnation, Instant, Io, NodeId, Role, Transport, catalog_check::Claim,
};

/// How long [`World::run_until`] waits.
const TIMEOUT: Duration = Duration::from_secs(300);
/// How long a node that has stopped stays down.
const RESTART: Range<Duration> = Duration::from_millis(50)..Duration::from_millis(500);

pub(super) trait AnyRole: Role + Any {}

impl<R: Role + Any> AnyRole for R {}

type Boot = Box<dyn FnMut(&mut dyn Io) -> Result<Box<dyn AnyRole>, Fatal>>;

/// Some nodes, and all that surrounds them.
pub struct World {
    seed: u64,
    rng: Rng,
    pub(super) nodes: Nodes,
    pub(super) links: Links,
    pub(super) scheduler: Scheduler,
    stops: Vec<(NodeId, String)>,
    digest: u32,
}

/// By the number of their machine.
#[derive(Default)]
pub(super) struct Nodes(pub(super) BTreeMap<usize, Node>);

impl Index<usize> for Nodes {
    type Output = Node;

    fn index(&self, machine: usize) -> &Node {
        &self.0[&machine]
    }
}

impl IndexMut<usize> for Nodes {
    fn index_mut(&mut self, machine: usize) -> &mut Node {
        self.0.get_mut(&machine).expect("a machine of this world")
    }
}

pub(super) struct Node {
    pub(super) name: String,
    boot: Boot,
    /// `None` while it is down.
    pub(super) role: Option<Box<dyn AnyRole>>,
    pub(super) machine: Machine,
}

impl World {
    /// A world without nodes, with calm latencies.
    pub fn new(seed: u64) -> Self {
        let links = Links::default();
        let scheduler = Scheduler::new(seed);
        World {
            seed,
            rng: Rng::with_seed(seed),
            nodes: Nodes::default(),
            links,
            scheduler,
            stops: Vec::new(),
            digest: 0,
        }
    }

    /// Adds a node under the next id, from 0, and starts it. `boot` makes its role now and at every later start.
    pub fn add<R: Role + 'static>(
        &mut self,
        name: &str,
        boot: impl FnMut(&mut dyn Io) -> Result<R, Fatal> + 'static,
    ) -> NodeId {
        let id = (0..).map(NodeId).find(|&id| !self.has(id)).expect("a free id");
        self.add_at(id, name, boot)
    }

    /// The machine of one incarnation of a node, which the world's methods take in place of the node's id. For the first
    /// incarnation the two are equal. A process dials the incarnation that it was [told of](Transport::set_address).
    pub fn machine(node: NodeId, incarnation: Incarnation) -> NodeId {
        machine_id(node, incarnation)
    }

    /// A second machine with the name of this one. Only those that are [pointed](World::point) at it dial it.
    pub fn twin(machine: NodeId) -> NodeId {
        NodeId(machine.0 | TWIN)
    }

    /// Has a name lead one machine to this one from now on, be that the first of the name or its twin. Open links stay.
    pub fn point(&mut self, dialer: NodeId, machine: NodeId) {
        let (twins, name) = (&mut self.nodes[dialer.0].machine.dials_twins, NodeId(machine.0 & !TWIN));
        _ = if machine == name { twins.remove(&name) } else { twins.insert(name) };
    }

    /// The node of which a machine has some incarnation.
    pub fn node(machine: NodeId) -> NodeId {
        identity(machine).0
    }

    /// Whether a machine has been added.
    pub fn has(&self, machine: NodeId) -> bool {
        self.nodes.0.contains_key(&machine.0)
    }

    /// As [`World::add`], on a given [machine](World::machine).
    pub fn add_at<R: Role + 'static>(
        &mut self,
        id: NodeId,
        name: &str,
        mut boot: impl FnMut(&mut dyn Io) -> Result<R, Fatal> + 'static,
    ) -> NodeId {
        assert!(!self.has(id), "{id:?} is added twice");
        let machine = Machine::new(id, self.scheduler.generator(&[id.0 as u64]));
        let boot: Boot = Box::new(move |io| Ok(Box::new(boot(io)?)));
        self.nodes.0.insert(id.0, Node { name: name.to_owned(), boot, role: None, machine });
        self.start(id);
        id
    }

    /// Has a machine compare catalogs in each handshake, as [a process](crate::process::Process::check_catalogs) does.
    pub fn check_catalogs(&mut self, machine: NodeId, check: CatalogCheck) {
        self.nodes[machine.0].machine.catalog_check = Some(check);
    }

    /// Gives a node another role, for each start that fails with [`Fatal::BadFile`].
    pub fn on_bad_file<R: Role + 'static>(
        &mut self,
        id: NodeId,
        mut fallback: impl FnMut(&mut dyn Io) -> Result<R, Fatal> + 'static,
    ) {
        let boot = &mut self.nodes[id.0].boot;
        let mut usual = std::mem::replace(boot, Box::new(|_| unreachable!("it is replaced at once")));
        *boot = Box::new(move |io| match usual(io) {
            Err(Fatal::BadFile(_)) => Ok(Box::new(fallback(io)?)),
            booted => booted,
        });
    }

    /// Starts a node, if it is down.
    pub fn start(&mut self, id: NodeId) {
        let Node { name, boot, role: role @ None, machine } = &mut self.nodes[id.0] else { return };
        let _span = span(name, self.scheduler.now);
        tracing::debug!("starts");
        machine.started = self.scheduler.now;
        let booted = boot(&mut SimulatedIo { machine, links: &mut self.links, scheduler: &mut self.scheduler });
        let outcome = booted.map(|booted| *role = Some(booted)).map(|()| Instant::START);
        self.end_step(id, outcome);
    }

    /// Changes how long things take from now on.
    pub fn set_latencies(&mut self, latencies: Latencies) {
        self.scheduler.latencies = latencies;
    }

    /// The time since the world began.
    pub fn now(&self) -> Duration {
        self.scheduler.now
    }

    /// A seeded generator for the test. Nothing in the world draws from it.
    pub fn rng(&mut self) -> &mut Rng {
        &mut self.rng
    }

    /// A node's disk, to look at or to damage.
    pub fn disk(&self, node: NodeId) -> &SimulatedDisk {
        &self.nodes[node.0].machine.disk
    }

    /// Whether a node is up and not paused.
    pub fn is_running(&self, node: NodeId) -> bool {
        self.nodes[node.0].role.is_some() && self.nodes[node.0].machine.paused.is_none()
    }

    /// Whether a node has no process.
    pub fn is_down(&self, node: NodeId) -> bool {
        self.nodes[node.0].role.is_none()
    }

    /// The [slack](crate::slack) of a node's process, but for claims on the cores.
    pub fn slack(&self, node: NodeId) -> Duration {
        let has_slack = crate::Instant::START + self.now() < self.nodes[node.0].machine.slack_until;
        if has_slack { crate::slack::SLACK } else { Duration::ZERO }
    }

    /// How many times a node's process has ended.
    pub fn deaths(&self, node: NodeId) -> u64 {
        self.nodes[node.0].machine.deaths
    }

    /// For how many steps in a row a node has asked to be polled again at once. A role that spins never stops asking.
    pub fn restless_steps(&self, node: NodeId) -> u32 {
        self.nodes[node.0].machine.busy_steps
    }

    /// Each time that a node has stopped of its own accord, with the reason. It is started again a little later.
    pub fn fatal_errors(&self) -> &[(NodeId, String)] {
        &self.stops
    }

    /// A checksum of every message that has been handled, and of when.
    pub fn digest(&self) -> u32 {
        self.digest
    }

    /// The role of a node that is up.
    #[track_caller]
    pub fn role<R: Role + 'static>(&self, node: NodeId) -> &R {
        self.try_role(node).expect("a node that is up")
    }

    /// The role of a node, unless it is down or has [another](World::on_bad_file).
    pub fn try_role<R: Role + 'static>(&self, node: NodeId) -> Option<&R> {
        let role: &dyn Any = self.nodes[node.0].role.as_deref()?;
        role.downcast_ref()
    }

    /// Calls into the role of a node that is up, which is polled soon after.
    #[track_caller]
    pub fn with<R: Role + 'static, T>(&mut self, node: NodeId, call: impl FnOnce(&mut R, &mut dyn Io) -> T) -> T {
        let Node { name, role, machine, .. } = &mut self.nodes[node.0];
        let _span = span(name, self.scheduler.now);
        let role: &mut dyn Any = role.as_deref_mut().expect("a node that is up");
        let role = role.downcast_mut().expect("the type of the node's role");
        let result = call(role, &mut SimulatedIo { machine, links: &mut self.links, scheduler: &mut self.scheduler });
        self.end_step(node, Ok(Instant::START));
        result
    }

    /// Lets some time pass.
    pub fn run_for(&mut self, duration: Duration) {
        self.try_run_until(duration, |_| false);
    }

    /// Runs until a condition holds, and panics if it does not within five simulated minutes.
    #[track_caller]
    pub fn run_until(&mut self, condition: impl FnMut(&World) -> bool) {
        let held = self.try_run_until(TIMEOUT, condition);
        assert!(held, "the condition never held; the last node to stop: {:?}", self.stops.last());
    }

    /// Runs until a condition holds, but no longer than `limit`. Returns whether it holds.
    pub fn try_run_until(&mut self, limit: Duration, mut condition: impl FnMut(&World) -> bool) -> bool {
        let end = self.now() + limit;
        while !condition(self) {
            if self.step(end).is_none() {
                return condition(self);
            }
        }
        true
    }

    /// Runs until some node has taken a step, and returns it; or else until [`World::now`] is `end`.
    pub fn step(&mut self, end: Duration) -> Option<NodeId> {
        loop {
            match self.scheduler.advance(end)? {
                Action::Step(node) if self.nodes[node.0].machine.next_step == Some(self.now()) => {
                    self.nodes[node.0].machine.next_step = None;
                    if self.is_running(node) {
                        self.run_role(node);
                        return Some(node);
                    }
                }
                Action::Timer(node) if self.nodes[node.0].machine.timer == Some(self.now()) => self.wake(node),
                Action::Restart(node, deaths) if self.deaths(node) == deaths => self.start(node),
                Action::Job(node, deaths, job) if self.deaths(node) == deaths => {
                    let machine = &mut self.nodes[node.0].machine;
                    match &mut machine.paused {
                        Some(held) => held.push(Action::Job(node, deaths, job)),
                        None => {
                            machine.disk.run_job(job.began, job.work);
                            self.end_step(node, Ok(Instant::START));
                        }
                    }
                }
                Action::Arrival(end) => self.arrive(end),
                Action::Timeout(end) if self.links.partitioned(end) => {
                    self.links.sever(&mut self.scheduler, end, Duration::ZERO..Duration::from_secs(2));
                }
                Action::Reset(end) => {
                    if let Some((node, link)) = self.links.node(end).zip(self.links.reset(end)) {
                        self.nodes[node.0].machine.inbox.push_back((link, Event::Closed));
                        self.wake(node);
                    }
                }
                // It has been overtaken by events.
                _ => {}
            }
        }
    }

    pub(super) fn wake(&mut self, node: NodeId) {
        self.nodes[node.0].machine.wake(&mut self.scheduler);
    }

    /// What a machine says in a handshake.
    fn claim(&self, id: NodeId) -> Option<Claim> {
        let machine = &self.nodes.0.get(&id.0)?.machine;
        let is_linked = |node| {
            let mut peers = self.links.open_at(id).into_iter().map(|end| end ^ 1);
            peers.any(|end| !self.links.is_unseen(end) && self.links.node(end).map(World::node) == Some(node))
        };
        Some(machine.catalog_check.as_ref()?.claim(World::node(id), machine.vouched, is_linked))
    }

    fn arrive(&mut self, end: EndId) {
        let Some((to, from)) = self.links.node(end).zip(self.links.node(end ^ 1)) else { return };
        let was_backed_up = self.links.bytes_in_flight(end ^ 1) > SOCKET_BYTES;
        let is_new = self.links.is_unseen(end);
        let is_refused = is_new && self.claim(from).zip(self.claim(to)).is_some_and(|(one, other)| !one.fits(other));
        let accepts = |node: &&mut Node| node.role.is_some() && !(is_refused || is_new && node.machine.refuses(from));
        match self.nodes.0.get_mut(&to.0).filter(accepts).map(|node| &mut node.machine) {
            Some(Machine { paused: Some(held), .. }) => return held.push(Action::Arrival(end)),
            Some(machine) => {
                self.links.arrive(&mut self.scheduler, end, Some(&mut machine.inbox));
                if !machine.inbox.is_empty() {
                    self.wake(to);
                }
            }
            None => self.links.arrive(&mut self.scheduler, end, None),
        }
        if was_backed_up && self.has(from) {
            self.wake(from);
        }
    }

    fn run_role(&mut self, node: NodeId) {
        let Node { name, role: Some(role), machine, .. } = &mut self.nodes[node.0] else { return };
        let _span = span(name, self.scheduler.now);
        let mut io = SimulatedIo { machine, links: &mut self.links, scheduler: &mut self.scheduler };
        let mut outcome = Ok(());
        while outcome.is_ok()
            && let Some((link, event)) = io.next_event()
        {
            if let Event::Received(message) = &event {
                self.digest = crc32c::crc32c_append(self.digest ^ io.scheduler.now.subsec_nanos(), message);
                tracing::trace!(from = link.peer.0, service = ?link.service, bytes = message.len(), "receives");
            }
            outcome = role.handle(&mut io, link, event);
        }
        let outcome = outcome.and_then(|()| role.poll(&mut io));
        let at_once = outcome.as_ref().is_ok_and(|&deadline| deadline <= io.now());
        machine.busy_steps = if at_once { machine.busy_steps + 1 } else { 0 };
        self.end_step(node, outcome);
    }

    /// Ends a node's turn: sends what it queued and schedules its next step, or ends its process.
    fn end_step(&mut self, node: NodeId, outcome: Result<Instant, Fatal>) {
        let machine = &mut self.nodes[node.0].machine;
        match outcome {
            _ if machine.disk.lost_power() => self.cut_power(node),
            Ok(deadline) => {
                SimulatedIo { machine, links: &mut self.links, scheduler: &mut self.scheduler }.flush();
                return machine.set_timer(&mut self.scheduler, deadline);
            }
            Err(stop) => {
                tracing::info!("stops: {stop}");
                self.stops.push((node, stop.to_string()));
                self.kill(node);
            }
        }
        let machine = &mut self.nodes[node.0].machine;
        self.scheduler.schedule_within(&mut machine.rng, RESTART, Action::Restart(node, machine.deaths));
    }
}

impl Drop for World {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("in the world of seed {}, after {:?}", self.seed, self.now());
        }
    }
}

/// Marks what a role logs with the node's name and the world's time.
fn span(name: &str, now: Duration) -> tracing::span::EnteredSpan {
    tracing::info_span!(parent: None, "node", name, at = ?now).entered()
}
