//! The log server: a replica of each of many logs, on one loop, with one write-ahead log and one link to each peer.
//!
//! Events only step the groups and queue requests. Each poll then proposes, writes and sends all that has gathered, so
//! the busier a server is, the larger its batches. While those are under way it applies what has been committed. Nothing slow
//! happens on the loop.

mod adding;
mod clients;
mod moving;
mod peers;
mod reach;
mod reports;
mod resting;
mod throttles;
pub(crate) mod waiting;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cutwater_control::FLOOR_STEPS;
use cutwater_log_client::Reporter;
use cutwater_protocol::{
    Ancestry, ConfirmedWrite, Epoch, Succession,
    catalog::{CatalogTag, FromSupervisor},
    log::envelope::Notice,
};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, Role, Service, decode};
use cutwater_stream::{Outlet, RelayClient, Stream};
use cutwater_topology::{Catalog, Layout, Publisher, Reconfigure, Roster};

pub(crate) use self::resting::Resting;
use self::{adding::Adding, moving::Moving, reach::Reach, throttles::LatestThrottles, waiting::Announcer};
use crate::{
    admission::{DiskAdmission, Reserve},
    consensus::{
        Conditions, ConfirmedWrites, Coverage, Envelope, Gossip, HostWitnesses, Identity, PeerMessage, Peers,
        SlowPeers, Summons, TICK, Witness, check_not_retired,
    },
    cut_dispatcher::CutDispatcher,
    cutter::Cutter,
    gateways::GatewayList,
    head_notifier::HeadNotifier,
    latest_cut::LatestCut,
    machine::StateMachine,
    noted_writes::NotedWrites,
    replica::{CutsBefore11, Replica},
    salvage::Doubts,
    startup,
    storage::{Wal, survey},
    supervisors::Supervisors,
    testimonies::Testimonies,
};

/// How many logs may replay their history at once, each on a thread.
const REPLAY_THREADS: usize = 4;
/// How many tasks one replica is given before the others have their turn.
const TASKS_PER_TURN: usize = 4;
/// About so many logs that sleep are looked at for housekeeping in each tick.
const SLEEPERS_PER_TICK: usize = 32;
/// How often the disk's free space is checked.
const DISK_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A stream is written ahead of need only if the disk has room for a compaction of this size.
const FLUSH_ROOM: u64 = cutwater_runtime::mib(8) as u64;
/// The longest time between two checkpoints. With a short retention they come at each step of the floor. A checkpoint
/// syncs all that was archived since the last, and writes wait behind that, so many small ones are better than a few.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(3);
/// It also costs a sync for each log, however little there is. So checkpoints are at least this far apart for each.
const CHECKPOINT_INTERVAL_PER_LOG: Duration = Duration::from_millis(50);

/// How a log server is to run. All servers of a cluster should agree.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// For how long history is kept, unless [the catalog](Catalog::retention) says so.
    pub retention: Duration,
    /// The least time between two cuts. If not given, it follows the load and the CPU that is to spare.
    pub pace: Option<Duration>,
    /// The wait from a write to its diff that such a pace aims at under load.
    pub wait: Duration,
    /// For how long a host may be silent before its programs and evaluators move, and for how long a start waits for every host.
    pub move_after: Duration,
    /// Whether it may found a cluster of blank servers. `up` lets it only while its host has a permit.
    pub may_found: bool,
    /// Whether each host has a supervisor, which a roll call is then to hear. Under `up` that is always so.
    pub hears_hosts: bool,
}

impl Settings {
    pub(crate) fn aim(&self) -> cutwater_sequencer::Aim {
        self.pace.map_or(cutwater_sequencer::Aim::Wait(self.wait), cutwater_sequencer::Aim::Pace)
    }

    /// The beat of the gateways that goes with that pace.
    pub fn beat(&self) -> Duration {
        self.aim().beat()
    }
}

impl Default for Settings {
    fn default() -> Self {
        Settings {
            retention: Duration::from_secs(600),
            pace: None,
            wait: Duration::from_millis(50),
            move_after: Duration::from_secs(30),
            may_found: true,
            hears_hosts: false,
        }
    }
}

/// The role of a node with `NodeKind::Log`.
pub struct LogServer {
    catalog: Arc<Catalog>,
    me: NodeId,
    settings: Settings,
    /// In the order of their logs, so the cut log's is first if there is one.
    replicas: Vec<Replica>,
    resting: Resting,
    /// As of the last tick.
    silent_mates: Vec<NodeId>,
    /// Whether it had suspects when its groups were last told whom to avoid.
    had_suspects: bool,
    adding: Option<Adding>,
    moving: Moving,
    wal: Wal,
    peers: Peers,
    /// What each peer that has a link said last, less its heads and suspects.
    gossip: BTreeMap<NodeId, Gossip>,
    /// Those that wait for their senders' tenures to be saved: the latest by peer, log, and whether it is a request.
    recovery_messages: BTreeMap<(NodeId, Publisher, bool), PeerMessage>,
    /// Whether it leads the cut log, and what it says as that leader, as all its peers have been told.
    told_leads_cuts: Option<(bool, Option<CutsBefore11>)>,
    /// As of the latest epoch that such a leader has told of.
    cuts_before_11: Option<CutsBefore11>,
    /// The latest that must end for a repair of its replicas' rows.
    outdated_epoch: Option<Epoch>,
    head_notifier: HeadNotifier,
    throttles: LatestThrottles,
    slow_peers: SlowPeers,
    reach: Reach,
    gateways: GatewayList,
    supervisors: Supervisors,
    testimonies: Testimonies,
    outlet: Outlet,
    relays: RelayClient,
    cut_dispatcher: CutDispatcher,
    announcer: Announcer,
    latest_cut: LatestCut,
    noted_writes: NotedWrites,
    /// The moves that its host had heard of at the start, and that its catalog lacked.
    successions: Vec<Succession>,
    /// The latest that it knows.
    roster: Option<Arc<Roster>>,
    /// The version of its catalog by then, and the later one in its registry, if any.
    roster_basis: (u64, Option<CatalogTag>),
    /// Whether its folder has the files of a source that its catalog lacks.
    has_parked_logs: bool,
    cutter: Option<Cutter>,
    reporter: Reporter,
    /// Each client's link, with its nonce.
    clients: BTreeMap<Link, u64>,
    /// As those have been told, and the version and the first log of the history that it is of.
    ancestry: Option<Arc<Ancestry>>,
    ancestry_version: Option<(u64, Option<Publisher>)>,
    /// The replica that is being compacted, or was last.
    compacting: usize,
    /// How often that has come round.
    round: usize,
    /// The next replica to archive its entries ahead of a checkpoint.
    archiving: usize,
    disk: DiskAdmission,
    /// What its logs take of a disk, with their reserve.
    bytes_needed: u64,
    /// Whether a link to a peer has closed in this turn.
    owes_stock: bool,
    /// Whether its host is about to stop.
    is_stopping: bool,
    next_tick: Instant,
    next_disk_check: Instant,
    next_checkpoint: Instant,
}

impl LogServer {
    /// Reads back whatever its disk holds. Each of its logs takes part once both other replicas have been heard, or one has vouched for its note.
    pub fn new(io: &mut dyn Io, catalog: Arc<Catalog>, me: NodeId, settings: Settings) -> Result<Self, Fatal> {
        let settings = Settings { retention: catalog.retention.unwrap_or(settings.retention), ..settings };
        let (layout, mut outlet) = (catalog.layout.clone(), Outlet::default());
        check_not_retired(io)?;
        let identity = Identity::recover(io)?;
        let (replicas, wal, notepad) = startup::recover(io, &catalog, me, &mut outlet)?;
        let has_entries = replicas.iter().any(|replica| replica.group.store().end().index > 0);
        let Doubts(damaged) = Doubts::of_files(&catalog, me, survey::refilling(&*io.disk())?.iter());
        let mut peers = Peers::new(io, &layout, me, identity, has_entries, damaged, settings.may_found)?;
        peers.inherit_note(io, notepad, wal.end())?;
        let has_cut_log = replicas.first().is_some_and(|replica| replica.log == Publisher::Cuts);
        if has_cut_log && settings.hears_hosts {
            peers.hosts.insert(HostWitnesses::new(&*io.disk(), &layout, settings.move_after)?).follow(&catalog);
            peers.summons.insert(Summons::default()).follow(&catalog);
        } else if settings.hears_hosts {
            peers.confirmed = ConfirmedWrites::listening(&layout);
        }
        let (noted_writes, writes) = NotedWrites::recover(&*io.disk());
        writes.iter().for_each(|write| peers.hear_confirmed(&Witness::Server(me), write));
        let nonce = io.random();
        let mut server = LogServer {
            settings,
            slow_peers: SlowPeers::new(me, peers.mate_ids(), layout.slack),
            reach: Reach::default(),
            gateways: GatewayList::new(&layout),
            supervisors: Supervisors::default(),
            testimonies: Testimonies::default(),
            has_parked_logs: startup::has_parked_logs(&*io.disk(), &replicas)?,
            replicas,
            resting: Resting::default(),
            silent_mates: Vec::new(),
            had_suspects: false,
            adding: None,
            moving: Moving::new(nonce),
            wal,
            peers,
            gossip: BTreeMap::new(),
            recovery_messages: BTreeMap::new(),
            told_leads_cuts: None,
            cuts_before_11: None,
            outdated_epoch: None,
            head_notifier: HeadNotifier::new(&layout),
            throttles: LatestThrottles::default(),
            outlet,
            relays: RelayClient::default(),
            cutter: has_cut_log.then(|| Cutter::new(io, &catalog, &settings)),
            announcer: Announcer::default(),
            latest_cut: LatestCut::recover(&*io.disk()),
            noted_writes,
            successions: Vec::new(),
            roster: None,
            roster_basis: (0, None),
            reporter: Reporter::new(&catalog),
            cut_dispatcher: CutDispatcher::new(layout.clone(), me),
            disk: DiskAdmission::new(&catalog.network().limits, io.disk().volume()),
            catalog,
            me,
            clients: BTreeMap::new(),
            ancestry: None,
            ancestry_version: None,
            compacting: 0,
            round: 0,
            archiving: 0,
            bytes_needed: 0,
            owes_stock: false,
            is_stopping: false,
            next_tick: Instant::START,
            next_disk_check: Instant::START,
            next_checkpoint: Instant::START,
        };
        server.place_logs(io)?;
        server.forget_moved_peers();
        server.name_leavers(true);
        server.take_stock()?;
        Ok(server)
    }

    /// Takes a later layout, in which log servers may have moved.
    pub fn follow(&mut self, io: &mut dyn Io, layout: &Layout) -> Result<(), Fatal> {
        self.peers.follow(io, layout)?;
        self.forget_moved_peers();
        Ok(())
    }

    /// The logs that it leads, each with its term.
    pub fn leading(&self) -> Vec<(Publisher, u64)> {
        self.replicas.iter().filter_map(|replica| Some((replica.log, replica.serving_term()?))).collect()
    }

    /// Whether any of its logs has yet to catch up since the start. Until none has, no other disk may be lost.
    pub fn is_recovering(&self) -> bool {
        !self.peers.has_caught_up() || self.replicas.iter().any(|it| it.group.is_recovering() && !it.group.is_dormant())
    }

    fn handle_supervisor(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        let mut message = if let Event::Received(message) = event { Some(decode(&message)?) } else { None };
        if let (Some(FromSupervisor::Testimony { host, seen, histories }), Some(hosts)) =
            (&message, &mut self.peers.hosts)
        {
            hosts.hear(host.clone(), seen.clone(), histories.clone());
        }
        if let Some(FromSupervisor::Confirmed { host, writes }) = &mut message {
            writes.retain(|write| Some(write.ancestry.cluster) == self.peers.cluster());
            writes.iter().for_each(|write| self.peers.hear_confirmed(&Witness::Host(host.clone()), write));
        }
        if let Some(FromSupervisor::Arbiter { host, word }) = &message {
            self.peers.hear_arbiter(io.now(), host, *word, Some(link));
        }
        self.peers.summons.iter_mut().for_each(|summons| summons.hear(io.now(), link, message.as_ref()));
        self.testimonies.handle(io, link, message.as_mut(), &self.cut_dispatcher, &self.peers);
        let registry = self.replicas.iter().find(|replica| replica.log == Publisher::Registry);
        let catalogs = (&*self.catalog, registry.map_or(&[][..], Replica::catalogs_ahead));
        let controller = self.cutter.as_mut().map(|it| &mut it.controller);
        let leads = controller.is_some() && self.replicas[0].serving_term().is_some() && !self.announcer.is_halted();
        self.supervisors.handle(io, link, message, catalogs, controller, leads);
        Ok(())
    }

    /// `None` for a log that another node has heard of first. Whatever is sent for it is sent again.
    fn find(&self, log: Publisher) -> Option<usize> {
        self.replicas.binary_search_by_key(&log, |replica| replica.log).ok()
    }

    /// After a pause, the ticks that were missed are not made up for: it was this server that stalled, and not its
    /// peers.
    fn tick(&mut self, io: &mut dyn Io) -> Result<(), Fatal> {
        self.next_tick = io.now() + TICK;
        if io.now() >= self.next_disk_check {
            self.check_disk(io)?;
            self.flush_for_evaluators(io)?;
        }
        self.drop_a_log(io)?;
        self.take_stock()?;
        self.peers.tick(io)?;
        self.announce_waiting(io);
        self.follow_peers(io.now())?;
        let is_hard_to_reach = self.review_reach(io);
        let ticking = self.review_sleep(io.now());
        self.compare_rows(io, &ticking)?;
        self.review_throttles(io.now());
        let awake = || ticking.iter().map(|&index| &self.replicas[index]);
        let server_is_caught_up = !awake().any(|it| it.group.is_catching_up() || it.is_replaying() || it.is_in_doubt());
        let disk_is_slow = self.wal.is_slow(io.now());
        let is_outrun = awake().any(|replica| replica.group.is_outrun());
        let disk_has_stalled = self.wal.has_stalled(io.now(), is_outrun);
        let was_taking_over = self.is_taking_over();
        for index in ticking {
            let replica = &mut self.replicas[index];
            let conditions = Conditions {
                is_electable: !replica.is_replaying(),
                server_is_caught_up: server_is_caught_up && !is_hard_to_reach,
                disk_is_slow,
                disk_has_stalled,
            };
            replica.group.tick(conditions, &mut self.peers);
            replica.check_follows(io, self.cut_dispatcher.latest());
        }
        if was_taking_over && !self.is_taking_over() {
            self.reporter.expedite();
        }
        let is_recovering = self.replicas_in_use().any(|replica| replica.group.is_recovering());
        let could_lead = server_is_caught_up && !disk_is_slow && !is_recovering;
        self.slow_peers.tick(io.now(), io.slack(), could_lead, &mut self.peers);
        Ok(())
    }

    fn check_disk(&mut self, io: &mut dyn Io) -> Result<(), Fatal> {
        self.next_disk_check = io.now() + DISK_CHECK_INTERVAL;
        let reserve: Reserve = self.replicas.iter_mut().map(Replica::reserve).sum();
        self.bytes_needed = reserve.total + self.replicas.iter().map(Replica::bytes_stored).sum::<u64>();
        let in_flight = self.replicas.iter().map(Replica::bytes_in_flight).sum::<usize>();
        self.disk.update(io.now(), io.disk().free_bytes()?, reserve, in_flight as u64);
        self.replicas.iter_mut().for_each(|replica| replica.limit_row_reads(io, self.disk.is_low()));
        self.peers.broadcast(&Envelope::Usage(self.disk.space.usage()), false);
        Ok(())
    }

    /// Writes the last cuts of the streams that evaluators read. After a kill of all, those then load while the logs are still replaying.
    /// Only a large network has relays, and takes long enough for that to matter.
    fn flush_for_evaluators(&mut self, io: &mut dyn Io) -> Result<(), Fatal> {
        let is_large = !self.catalog.layout.relays(0).is_empty();
        if !is_large || self.wal.is_slow(io.now()) || io.disk().check_room_to_compact(FLUSH_ROOM).is_err() {
            return Ok(());
        }
        let viewed = self.catalog.network().views.values().flat_map(|view| &view.from).map(|from| from.publisher);
        let logs = BTreeSet::from_iter(viewed.chain([Publisher::Registry]).filter(|&log| self.find(log).is_some()));
        // No evaluator starts before the registry's stream has the cut of its manifest, with rows or without.
        let flush = |log| if log == Publisher::Registry { Stream::flush } else { Stream::flush_lazily };
        logs.into_iter().try_for_each(|log| Ok(flush(log)(self.outlet.stream_mut(log))?))
    }

    /// The logs that it has set files of aside, or is being sent what it lacks of; all of them if it began empty.
    fn doubts(&self, io: &dyn Io) -> Result<Doubts, Fatal> {
        let mut doubts = Doubts::of_files(&self.catalog, self.me, survey::refilling(&*io.disk())?.iter());
        let is_empty = self.replicas.iter().all(|replica| replica.group.store().end().index == 0);
        let lacking = self.replicas.iter().filter(|it| is_empty && !it.group.is_dormant() || it.group.is_catching_up());
        doubts.0.extend(lacking.map(|replica| replica.log));
        Ok(doubts)
    }

    /// Proposes what has gathered, and starts it on its way to the disk and the peers.
    fn replicate(&mut self, io: &mut dyn Io) -> Result<(), Fatal> {
        let mut leadership_moved = false;
        for (_, replica) in self.replicas.iter_mut().enumerate().filter(|&(index, _)| !self.resting.contains(index)) {
            let served = replica.serving_term();
            replica.group.seal_if_drained(replica.head().end.index);
            replica.submit(io);
            replica.group.drive(&mut self.wal, &mut self.peers)?;
            leadership_moved |= replica.serving_term() != served;
            if let Some(term) = replica.serving_term().filter(|&term| Some(term) != served) {
                tracing::info!(log = startup::name(&self.catalog, replica.log), term, "is elected leader");
            }
        }
        if leadership_moved {
            let notice = Notice::Leading(self.leading());
            for &link in self.clients.keys() {
                io.send(link, &notice);
            }
            self.send_gossip(io);
        }
        self.wal.flush(io);
        self.peers.flush(io);
        io.flush();
        Ok(())
    }

    /// Lets each replica apply, answer and publish, and returns whether one has more to do.
    fn apply(&mut self, io: &mut dyn Io, has_new_cut: bool) -> Result<bool, Fatal> {
        let mut threads = self.resting.awake(&self.replicas).filter(|replica| replica.uses_a_thread()).count();
        let mut unfinished = false;
        for (index, replica) in self.replicas.iter_mut().enumerate() {
            if self.resting.contains(index) {
                continue;
            }
            let used = usize::from(replica.uses_a_thread());
            // Every evaluator waits for the registry, and everybody for the cut log.
            let may_replay = threads - used < REPLAY_THREADS || !matches!(replica.log, Publisher::Source(_));
            let mut more = true;
            for _ in 0..TASKS_PER_TURN {
                more = replica.advance(io, &mut self.outlet, may_replay)?;
                let log = replica.log;
                replica.confirm_writes(io, |io, entry, position| {
                    // Otherwise the cut log's servers are the source's own.
                    if let Some(ancestry) = self.ancestry.clone().filter(|_| self.cutter.is_none()) {
                        self.peers.tell_confirmed(io, ConfirmedWrite { log, entry, position, ancestry });
                    }
                });
                if !more {
                    break;
                }
            }
            replica.check_relations(self.catalog.network())?;
            if has_new_cut {
                self.outlet.send_now(io, replica.log)?;
            }
            let uses = usize::from(replica.uses_a_thread());
            threads = threads - used + uses;
            unfinished |= more || uses < used;
            if let Some(offer) = replica.next_offer() {
                if let Some(cutter) = &mut self.cutter {
                    cutter.sequencer.observe(replica.log, offer.clone());
                }
                self.head_notifier.push(replica.log, offer);
            }
            if replica.group.is_asleep() && !replica.may_sleep(self.me, &self.silent_mates) {
                replica.group.wake();
            }
            if !more && index != self.compacting && replica.is_at_rest() {
                replica.begin_rest(&mut self.outlet)?;
                self.resting.insert(index);
            }
        }
        Ok(unfinished)
    }

    /// Does the housekeeping of one log at a time, each in turn, and begins one only at a tick, since writes wait behind its syncs.
    fn compact(&mut self, io: &mut dyn Io, ticked: bool) -> Result<(), Fatal> {
        if self.replicas.is_empty() || self.replicas[self.compacting].poll_housekeeping(io)? || !ticked {
            return Ok(());
        }
        let rounds = self.replicas.len().div_ceil(SLEEPERS_PER_TICK);
        for _ in 0..self.replicas.len() {
            let next = (self.compacting + 1) % self.replicas.len();
            (self.compacting, self.round) = (next, self.round + usize::from(next == 0));
            if self.replicas[next].group.is_asleep() && !(next + self.round).is_multiple_of(rounds) {
                continue;
            }
            self.resting.wake(next);
            self.end_rest(next)?;
            if self.replicas[self.compacting].begin_housekeeping(
                io,
                &mut self.outlet,
                self.catalog.format,
                self.settings.retention,
            )? {
                break;
            }
        }
        Ok(())
    }

    /// Goes on with a checkpoint, if one is due, and returns whether there is more to do at once.
    ///
    /// Archiving all the logs together would hold up a cut, so first each has a turn to archive what it has by then.
    fn checkpoint(&mut self, io: &mut dyn Io) -> Result<bool, Fatal> {
        if !self.wal.wants_checkpoint(io.now() >= self.next_checkpoint) {
            return Ok(false);
        }
        while let Some(Replica { group, .. }) = self.replicas.get_mut(self.archiving) {
            self.archiving += 1;
            let committed = group.committed();
            if group.store().archived() < committed {
                group.store_mut().archive_through(committed)?;
                return Ok(true);
            }
        }
        self.archiving = 0;
        self.resting.wake_all();
        let least = CHECKPOINT_INTERVAL_PER_LOG * self.replicas.len() as u32;
        let interval = (self.settings.retention / FLOOR_STEPS).max(least).min(CHECKPOINT_INTERVAL);
        // The first batch of a new file is slow, so servers that have started together must not stay in step.
        self.next_checkpoint = io.now() + interval * (75 + io.random() % 26) as u32 / 100;
        self.wal.checkpoint(|wal| {
            let mut archives = Vec::new();
            for replica in &mut self.replicas {
                archives.extend(replica.group.checkpoint(wal)?);
            }
            Ok(archives)
        })?;
        Ok(false)
    }
}

impl Reconfigure for LogServer {
    fn reconfigure(&mut self, io: &mut dyn Io, catalog: &Arc<Catalog>) -> Result<(), Fatal> {
        // Its supervisor is about to stop a server that the catalog lacks.
        if !catalog.layout.nodes.contains_key(&self.me) {
            return Ok(());
        }
        self.begin_adding(io, catalog)?;
        self.add_logs(io).map(drop)
    }

    fn hand_over(&mut self, _: &mut dyn Io) -> bool {
        if !std::mem::replace(&mut self.is_stopping, true) {
            self.reporter.expedite();
            self.wake_groups();
            self.replicas.iter_mut().for_each(|replica| replica.group.begin_stopping());
        }
        self.replicas.iter().all(|replica| {
            let can_go_on = replica.group.members.other_than(self.me).iter().all(|it| self.gossip.contains_key(it));
            let is_relieved = replica.group.is_following() && replica.bytes_in_flight() == 0;
            is_relieved || !can_go_on || replica.group.is_recovering()
        })
    }
}

impl Role for LogServer {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        match (link.service, link.dialed, &mut self.cutter) {
            (Service::Replication, ..) => self.handle_peer(io, link, event)?,
            (Service::Log, false, _) => self.handle_client(io, link, event)?,
            (Service::Log, true, cutter) => {
                cutter.as_mut().map_or(Ok(()), |cutter| cutter.controller.handle(io, link, event))?;
            }
            (Service::Stream, false, _) if self.peers.is_confirmed() => self.outlet.handle(io, link, event)?,
            (Service::Stream, true, _) => self.cut_dispatcher.handle(io, link, event),
            (Service::Relay, true, _) => _ = self.relays.handle(link, event)?,
            (Service::Report, false, Some(cutter)) => {
                if let Event::Received(message) = event {
                    cutter.on_report(io.now(), link, decode(&message)?, &self.cut_dispatcher);
                } else {
                    cutter.controller.on_closed(link);
                }
            }
            (Service::Report, true, _) => _ = self.reporter.handle(io, link, &event)?,
            (Service::Doubts, ..)
                if let Event::Received(asker) = &event
                    && (self.peers.is_confirmed() || self.peers.cluster() == decode(asker)?) =>
            {
                let doubts = self.doubts(io)?;
                io.send(link, &doubts);
            }
            (Service::Copy, ..) => self.handle_copying(io, link, event)?,
            (Service::Waiting, false, _) => self.announcer.handle(io, link, &event),
            (Service::Ping, ..) => self.gateways.handle(io, link, event)?,
            (Service::Catalog, ..) => self.handle_supervisor(io, link, event)?,
            _ => io.close(link),
        }
        Ok(())
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        let is_adding = self.add_logs(io)?;
        if std::mem::take(&mut self.owes_stock) {
            self.take_stock()?;
        }
        self.wal.collect(io)?;
        let is_recovering = |replica: &Replica| replica.group.is_recovering() && replica.is_in_use(&self.catalog);
        let have_recovered = !self.resting.awake(&self.replicas).any(is_recovering);
        let is_covered =
            |&(index, replica): &(_, &Replica)| self.resting.contains(index) || replica.group.is_covered_by_wal();
        let own = self.replicas.iter().enumerate().filter(|(_, replica)| !self.is_foreign(replica));
        let (last, generation) = (own.take_while(is_covered).last().map(|(_, it)| it.log), self.moving.concluded);
        self.peers.cover(io, Coverage { wal: self.wal.end(), last, generation }, &self.catalog.leaving)?;
        self.peers.save(io, have_recovered)?;
        self.follow_peers(io.now())?;
        self.deliver_recovery_messages(io)?;
        let ticked = io.now() >= self.next_tick;
        if ticked {
            io.reserve_files(cutwater_topology::files_reserved_for(self.replicas.len()));
            self.tick(io)?;
        }
        if self.slow_peers.poll(io.now(), self.next_tick, &mut self.peers) || ticked {
            self.send_gossip(io);
            self.avoid_slow_replicas();
        }
        let known = self.cut_dispatcher.progress();
        let mut deadline = if is_adding { Instant::START } else { self.slow_peers.due() };
        if self.peers.is_confirmed() {
            deadline = deadline.min(self.cut_dispatcher.poll(io, &mut self.replicas, &mut self.resting));
        }
        self.outlet.end_batch_at(self.cut_dispatcher.batch_end);
        let has_new_cut = self.cut_dispatcher.progress() != known;
        for index in 0..self.replicas.len() {
            if !self.resting.contains(index) {
                self.end_rest(index)?;
                if has_new_cut {
                    self.replicas[index].check_follows(io, self.cut_dispatcher.latest());
                }
            }
        }
        if let Some(seen) = self.cut_dispatcher.seen().filter(|_| has_new_cut && self.cutter.is_none()) {
            self.latest_cut.note(&*io.disk(), seen.cut, seen.epoch);
        }
        self.latest_cut.sync(io);
        self.note_writes(io, ticked);
        self.name_ancestry(io);
        self.replicate(io)?;
        if self.apply(io, has_new_cut)? {
            deadline = Instant::START;
        }
        if let Some(progress) = self.cut_dispatcher.progress().filter(|_| has_new_cut) {
            self.outlet.pass(io, progress.cut)?;
            self.relays.poll(io, Some(&mut self.outlet), None);
            io.flush();
        }
        deadline = deadline.min(self.head_notifier.poll(io.now(), &self.gossip, &mut self.peers));
        let is_halted = self.announcer.is_halted();
        let registry = self.find(Publisher::Registry);
        if let Some(cutter) = self.cutter.as_mut().filter(|_| !is_halted) {
            // Its replica has a revocation even while its own supervisor hangs.
            if let Some(StateMachine::Registry(registry)) = registry.and_then(|at| self.replicas[at].machine()) {
                cutter.sequencer.required_catalog = registry.catalog.required_version();
            }
            deadline = deadline.min(cutter.poll(io, &mut self.replicas[0]));
            self.replicas[0].group.drive(&mut self.wal, &mut self.peers)?;
        }
        if let Some(registry) = registry {
            self.supervisors.name_cluster(io, &self.peers);
            let digest = self.supervisors.vouch(io, &self.replicas[registry], &self.catalog);
            self.cutter.iter_mut().for_each(|cutter| cutter.controller.set_registry_digest(digest));
            // Only the founder's word makes a cluster of blank servers.
            let has_entries = self.replicas[registry].group.store().end().index > 0;
            if (self.peers.cluster().is_some() || has_entries || self.settings.may_found) && !self.peers.is_undone() {
                self.supervisors.poll(io, &mut self.replicas[registry], (&self.catalog, self.peers.history()), ticked);
            }
        }
        self.compact(io, ticked && !is_halted)?;
        if self.checkpoint(io)? {
            deadline = Instant::START;
        }
        self.wal.flush(io);
        deadline = deadline.min(self.peers.flush(io)).min(self.outlet.poll(io)?);
        self.relays.poll(io, Some(&mut self.outlet), None);
        Ok(deadline.min(self.copy_logs(io)?).min(self.report(io)))
    }
}
