//! What one node has to itself, and the [`Io`] that its role is handed.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use fastrand::Rng;

use super::{
    disk::SimulatedDisk,
    links::{EndId, Links, size},
    scheduler::{Action, PendingJob, Scheduler},
};
use crate::{
    Address, AddressBook, Build, CatalogCheck, Clock, Disk, Event, Incarnation, Instant, Io, Jobs, Link, NodeId,
    Service, Storage, Transport,
    channels::{Channels, Connections, is_multiplexed},
    record,
};

/// How many cores a machine says that it has.
const CORES: usize = 8;
/// What the wall clocks show when a world begins: a day in January 2027.
const WALL_CLOCK_START: Duration = Duration::from_secs(1_799_000_000);
/// So much of what is under way on a link no longer counts as unsent.
pub(super) const SOCKET_BYTES: usize = crate::kib(64);
/// One in this many messages arrives later than the one that was sent with it.
const STRAGGLERS: u32 = 8;

/// A machine's id has its node's id in this many bits, and its incarnation above them.
const NODE_BITS: u32 = 20;
/// Set in the id of a second machine that has the name of the first.
pub(super) const TWIN: usize = 1 << 60;

pub(super) fn machine_id(node: NodeId, incarnation: Incarnation) -> NodeId {
    NodeId(node.0 | (incarnation.0 as usize) << NODE_BITS)
}

/// The node that runs on a machine, and which incarnation.
pub(super) fn identity(machine: NodeId) -> (NodeId, Incarnation) {
    (NodeId(machine.0 % (1 << NODE_BITS)), Incarnation(((machine.0 & !TWIN) >> NODE_BITS) as u32))
}

pub(super) struct Machine {
    pub(super) id: NodeId,
    /// What its process has been told. Any other node is taken to be in its first incarnation.
    pub(super) addresses: AddressBook,
    /// Without one it claims nothing in a handshake, as a supervisor does.
    pub(super) catalog_check: Option<CatalogCheck>,
    /// What its process has [vouched for](Io::vouch_for).
    pub(super) vouched: Option<u64>,
    pub(super) slack_until: Instant,
    /// The machines whose name leads this one to their twin.
    pub(super) dials_twins: BTreeSet<NodeId>,
    pub(super) disk: Arc<SimulatedDisk>,
    /// It lasts until the power is cut.
    pub(super) note: Vec<u8>,
    /// Decides how long its steps, jobs and restarts take.
    pub(super) rng: Rng,
    /// What its role draws from.
    role_rng: Rng,
    pub(super) build: Build,
    /// By how many milliseconds its wall clock is wrong.
    pub(super) clock_error: i64,
    /// What is added to the time of each of its jobs.
    pub(super) job_delay: Duration,
    /// What a job takes beyond that if it has a low priority, and whether the next has one.
    pub(super) background_delay: Duration,
    is_background: bool,
    /// Each job holds a clone until it has finished.
    job_token: Arc<()>,
    /// What is added to the time of each message that it sends.
    pub(super) message_delay: Duration,
    /// Whether its host's cores are all busy, or all idle. Without this, it cannot tell.
    pub(super) is_host_busy: Option<bool>,
    /// How many cores it claims to have used since its start.
    pub(super) cores_used: u32,
    pub(super) waits_for_cores: bool,
    /// How many times its process has ended.
    pub(super) deaths: u64,
    /// When its monotonic clock read zero.
    pub(super) started: Duration,
    pub(super) channels: Channels,
    pub(super) inbox: VecDeque<(Link, Event)>,
    /// What it has queued in this step, which a crash loses.
    pub(super) outbox: Vec<(Link, Event)>,
    pub(super) next_step: Option<Duration>,
    pub(super) timer: Option<Duration>,
    /// How many times in a row it has asked to be polled at once.
    pub(super) busy_steps: u32,
    /// While it is paused, what is to happen once it goes on.
    pub(super) paused: Option<Vec<Action>>,
}

impl Machine {
    pub(super) fn new(id: NodeId, mut rng: Rng) -> Self {
        Machine {
            id,
            addresses: AddressBook::default(),
            catalog_check: None,
            vouched: None,
            slack_until: Instant::START,
            dials_twins: BTreeSet::new(),
            disk: Arc::new(SimulatedDisk::new(rng.u64(..))),
            note: Vec::new(),
            role_rng: rng.fork(),
            rng,
            build: Build::default(),
            clock_error: 0,
            job_delay: Duration::ZERO,
            background_delay: Duration::ZERO,
            is_background: false,
            job_token: Arc::default(),
            message_delay: Duration::ZERO,
            is_host_busy: None,
            cores_used: 0,
            waits_for_cores: false,
            deaths: 0,
            started: Duration::ZERO,
            channels: Channels::default(),
            inbox: VecDeque::new(),
            outbox: Vec::new(),
            next_step: None,
            timer: None,
            busy_steps: 0,
            paused: None,
        }
    }

    /// Whether its process knows that the node on another machine has moved on.
    pub(super) fn refuses(&self, other: NodeId) -> bool {
        let (node, incarnation) = identity(other);
        incarnation < self.addresses.incarnation(node)
    }

    /// Has the node woken at a deadline of its own clock, in place of any other.
    pub(super) fn set_timer(&mut self, scheduler: &mut Scheduler, deadline: Instant) {
        let time = self.started.saturating_add(deadline - Instant::START);
        if time <= scheduler.now {
            self.wake(scheduler);
        } else if self.timer.replace(time) != Some(time) && deadline != Instant::NEVER {
            scheduler.schedule(time, Action::Timer(self.id));
        }
    }

    /// Has the node take a step soon.
    pub(super) fn wake(&mut self, scheduler: &mut Scheduler) {
        let time = scheduler.after(&mut self.rng, |latencies| &latencies.step);
        if self.next_step.is_none_or(|scheduled| time < scheduled) {
            self.next_step = Some(time);
            scheduler.schedule(time, Action::Step(self.id));
        }
    }
}

pub(super) struct SimulatedIo<'a> {
    pub(super) machine: &'a mut Machine,
    pub(super) links: &'a mut Links,
    pub(super) scheduler: &'a mut Scheduler,
}

impl Clock for SimulatedIo<'_> {
    fn now(&self) -> Instant {
        Instant::START + (self.scheduler.now - self.machine.started)
    }

    fn wall_clock(&self) -> SystemTime {
        let right = SystemTime::UNIX_EPOCH + WALL_CLOCK_START + self.scheduler.now;
        let error = Duration::from_millis(self.machine.clock_error.unsigned_abs());
        if self.machine.clock_error < 0 { right - error } else { right + error }
    }

    fn cpu_wait(&self) -> crate::CpuWait {
        let time = if self.machine.waits_for_cores { self.now() - Instant::START } else { Duration::ZERO };
        crate::CpuWait { time, count: time.as_micros() as u64 }
    }

    fn cpu_time(&self) -> Duration {
        (self.now() - Instant::START) * self.machine.cores_used
    }

    fn host_idle_time(&self) -> Option<Duration> {
        self.machine
            .is_host_busy
            .map(|is_busy| if is_busy { Duration::ZERO } else { self.scheduler.now * CORES as u32 })
    }
}

impl Transport for SimulatedIo<'_> {
    fn connect(&mut self, peer: NodeId, service: Service) -> Link {
        let Machine { id, addresses, dials_twins, channels, .. } = self.machine;
        let to = machine_id(peer, addresses.incarnation(peer));
        let to = if dials_twins.contains(&to) { NodeId(to.0 | TWIN) } else { to };
        let mut dial = || self.links.connect(self.scheduler, *id, to, service);
        if is_multiplexed(service) { channels.connect(peer, dial) } else { dial() }
    }

    fn vouch_for(&mut self, digest: Option<u64>) {
        self.machine.vouched = digest;
    }

    /// No turn is long here, and a start crowds nothing.
    fn slack_lasts(&self) -> Duration {
        if self.are_cores_claimed() { crate::slack::LASTS } else { self.machine.slack_until - self.now() }
    }

    fn renew_slack(&mut self) {
        self.machine.slack_until = self.now() + crate::slack::LASTS;
    }

    fn forget_addresses(&mut self) {
        self.machine.addresses = AddressBook::default();
    }

    fn set_address(&mut self, node: NodeId, address: &Address) {
        if self.machine.addresses.learn(node, address) && address.incarnation > Incarnation(0) {
            self.machine.channels.on_moved(node);
            for end in self.links.open_at(self.machine.id) {
                if self.links.node(end ^ 1).is_some_and(|other| self.machine.refuses(other)) {
                    self.links.sever(self.scheduler, end, Duration::ZERO..Duration::from_secs(1));
                    self.machine.inbox.extend(self.links.reset(end).map(|link| (link, Event::Closed)));
                    self.machine.wake(self.scheduler);
                }
            }
        }
    }

    fn send_bytes(&mut self, link: Link, message: &[u8]) {
        assert!(message.len() <= record::MAX_BYTES, "a message of {} bytes", message.len());
        match is_multiplexed(link.service) {
            true => self.machine.channels.send(link, message),
            false => Sockets(self).send(link, message.to_vec()),
        }
    }

    fn unsent(&self, link: Link) -> usize {
        let channels = &self.machine.channels;
        channels.unsent(link) + channels.connection(link).map_or(0, |link| self.unsent_on_connection(link))
    }

    fn last_turn(&self, link: Link) -> Option<Instant> {
        self.machine.channels.last_turn(link)
    }

    fn close(&mut self, link: Link) {
        if is_multiplexed(link.service) { self.machine.channels.close(link) } else { Sockets(self).close(link) }
    }

    fn close_all(&mut self) {
        for end in self.links.open_at(self.machine.id) {
            self.links.close(self.scheduler, end);
        }
        self.machine.channels.clear();
    }

    fn flush(&mut self) {
        let mut channels = std::mem::take(&mut self.machine.channels);
        channels.flush(&mut Sockets(self));
        self.machine.channels = channels;
    }
}

impl SimulatedIo<'_> {
    /// The next event of the inbox for the role.
    pub(super) fn next_event(&mut self) -> Option<(Link, Event)> {
        let now = self.now();
        let Machine { channels, inbox, .. } = self.machine;
        channels.next_event(now, || {
            let (link, event) = std::iter::from_fn(|| inbox.pop_front()).find(|&(link, _)| self.links.is_open(link))?;
            if let Event::Closed = event {
                self.links.abandon(link.serial as EndId);
            }
            Some((link, event))
        })
    }

    fn unsent_on_connection(&self, link: Link) -> usize {
        let queued: usize =
            self.machine.outbox.iter().filter(|(on, _)| *on == link).map(|(_, event)| size(event)).sum();
        queued + self.links.bytes_in_flight(link.serial as EndId).saturating_sub(SOCKET_BYTES)
    }

    /// Puts what is queued on the connections on its way.
    fn write(&mut self) {
        if self.machine.disk.lost_power() {
            return;
        }
        let mut last = None;
        for (link, event) in self.machine.outbox.drain(..) {
            if !self.links.is_open(link) {
                continue;
            }
            let rng = self.links.rng(link.serial as EndId);
            let due = match last {
                Some((before, due)) if before == link && rng.u32(..STRAGGLERS) > 0 => due,
                _ => self.scheduler.after(rng, |latencies| &latencies.message) + self.machine.message_delay,
            };
            last = Some((link, due));
            self.links.send(self.scheduler, link.serial as EndId, due, event);
        }
    }
}

/// A machine's connections, which for most services are its links.
struct Sockets<'a, 'b>(&'a mut SimulatedIo<'b>);

impl Connections for Sockets<'_, '_> {
    fn send(&mut self, link: Link, message: Vec<u8>) {
        self.0.machine.outbox.push((link, Event::Received(Bytes::from(message))));
    }

    fn unsent(&self, link: Link) -> usize {
        self.0.unsent_on_connection(link)
    }

    fn set_quiet(&mut self, _: Link, _: bool) {}

    fn close(&mut self, link: Link) {
        if self.0.machine.rng.bool() {
            self.0.write();
        }
        self.0.links.close(self.0.scheduler, link.serial as EndId);
    }

    fn flush(&mut self) {
        self.0.write();
    }
}

impl Storage for SimulatedIo<'_> {
    fn disk(&self) -> Arc<dyn Disk> {
        self.machine.disk.clone()
    }

    fn note(&mut self) -> Vec<u8> {
        self.machine.note.clone()
    }

    fn leave_note(&mut self, note: &[u8]) -> std::io::Result<()> {
        note.clone_into(&mut self.machine.note);
        Ok(())
    }
}

impl Jobs for SimulatedIo<'_> {
    fn claim_cores(&mut self, is_claimed: bool) {
        let (claims, id) = (&mut self.scheduler.claims, self.machine.id);
        _ = if is_claimed { claims.insert(id) } else { claims.remove(&id) };
    }

    fn are_cores_claimed(&self) -> bool {
        self.scheduler.claims.iter().any(|&other| other != self.machine.id)
    }

    fn cores(&self) -> usize {
        CORES
    }

    fn has_jobs(&self) -> bool {
        Arc::strong_count(&self.machine.job_token) > 1
    }

    fn set_background(&mut self, is_background: bool) {
        self.machine.is_background = is_background;
    }

    fn spawn(&mut self, work: Box<dyn FnOnce() + Send>) {
        let token = self.machine.job_token.clone();
        let work = Box::new(move || {
            work();
            drop(token);
        });
        let job = PendingJob { work, began: self.machine.disk.operations() };
        let time = self.scheduler.after(&mut self.machine.rng, |latencies| &latencies.job) + self.machine.job_delay;
        let time = if self.machine.is_background { time + self.machine.background_delay } else { time };
        self.scheduler.schedule(time, Action::Job(self.machine.id, self.machine.deaths, job));
    }
}

impl Io for SimulatedIo<'_> {
    fn random(&mut self) -> u64 {
        self.machine.role_rng.u64(..)
    }

    fn incarnation(&self) -> Incarnation {
        identity(self.machine.id).1
    }

    fn build(&self) -> Build {
        self.machine.build.clone()
    }
}
