//! One replica of one log: its Raft group, its state machine, its requests and its stream.
//!
//! ```text
//!   requests ─▶ group ─▶ committed entries ─▶ applier ─▶ replies
//!                                                │ effects
//!   the cut log ─▶ boundaries ──────────────────▶ deltas ─▶ stream
//! ```
//!
//! A cut names the log's last entry by term and index, and is published only by a replica that has that very entry: a
//! deposed leader holds other rows at the same positions. A cut at which the log has not moved needs nothing of it, so
//! a log without a leader stalls nobody.

mod applier;
mod boundaries;
mod comparison;
mod declared;
mod exports;
mod holds;
mod housekeeping;
mod loading;
mod lookahead;
mod positions;
mod repairs;
mod replay;
mod replayed_log;
mod requests;
mod reserve;
mod row_reads;
mod spans;
mod stops;
mod throttle;
mod turns;

use std::io;

pub(crate) use boundaries::CutBoundaries;
pub(crate) use comparison::Claim;
use cutwater_log_client::CutVector;
use cutwater_protocol::{
    Cut, EntryId, Epoch, Lineage, Position,
    log::{Command, Hold, Overload, Reply, Request, batch, subscriptions::SubscriptionCommand},
    report::SourceReport,
};
use cutwater_runtime::{Fatal, Instant, Io, Job, NodeId};
use cutwater_stream::Outlet;
use cutwater_topology::{Catalog, CatalogStamp, Publisher, SourceId};
pub(crate) use repairs::{CutsBefore11, await_repairs, examine};
pub(crate) use replayed_log::ReplayedLog;
pub(crate) use requests::ReplyTo;

use self::{
    applier::{Applier, Outcome, Publication, Task},
    boundaries::CutBoundary,
    comparison::Comparison,
    exports::Exports,
    holds::Holds,
    housekeeping::Housekeeping,
    lookahead::Lookahead,
    positions::PositionIndex,
    repairs::Repairs,
    requests::{Needs, Requests},
    reserve::Sizes,
    stops::Stops,
};
use crate::{
    consensus::Group,
    heap::{Heap, ROWS_INDEXED_AT_ONCE},
    machine::{Head, INDEXING_ENTRY, State, StateMachine, declaration, encode_entry, fence_entry},
    storage::Loaded,
};

/// A task takes entries until they come to this size.
const TASK_BYTES: usize = cutwater_runtime::mib(1);
/// A task that is larger than this runs on another thread.
const INLINE_BYTES: usize = cutwater_runtime::kib(128);
/// While the effects that wait for a cut come to this size, no entry is applied beyond the next cut.
const EFFECTS_BYTES: usize = cutwater_runtime::mib(16);
/// A replica with more committed entries than this to apply is replaying, and does not campaign.
const BACKLOG_ENTRIES: u64 = 8192;
/// A request for a page is refused while this much waits to be sent to its client. A page can hold a whole transaction.
const UNSENT_BYTES: usize = cutwater_runtime::mib(64);
/// The status names no more of the producers that hold one source.
const HOLDERS_REPORTED: usize = 8;

pub(crate) struct Replica {
    pub(crate) log: Publisher,
    pub(crate) group: Group,
    /// `None` until a cut has been heard of.
    boundaries: Option<CutBoundaries>,
    applier: ApplierSlot,
    /// Whether the stream has only some of a large cut. Until it has all, nothing else is published or compacted.
    is_within_cut: bool,
    positions: PositionIndex,
    /// The last applied entry after which the state [was stable](State::is_stable). It is the furthest that a cut may name,
    /// like Kafka's last stable offset.
    pub(crate) last_stable: Head,
    pub(crate) holds: Holds,
    pub(crate) stops: Stops,
    /// How many rows the source had as of the last task.
    rows: u64,
    /// Whether those were indexed by their leading columns.
    is_indexed: bool,
    row_reads: row_reads::RowReads,
    sizes: Sizes,
    requests: Requests,
    lookahead: Option<Lookahead>,
    /// The commit index as of when there was last nothing to do; `None` if there may be something.
    idle_at: Option<u64>,
    /// Whether the outlet adds the cuts to its stream, as it rests.
    is_quiet: bool,
    housekeeping: Housekeeping,
    exports: Exports,
    comparison: Comparison,
    repairs: Repairs,
}

/// Where the applier is.
enum ApplierSlot {
    Local(Box<Applier>),
    OnThread(Job<(Box<Applier>, io::Result<Outcome>)>),
    /// A source's state has yet to be [loaded](loading), from no later than this [ordinal](Head::ordinal).
    Unloaded(Option<u64>),
    /// From the checkpoint at this ordinal, or from the snapshot.
    Loading(Job<io::Result<Loaded>>, Option<u64>),
    /// Only while the applier is moved from one to the other.
    Moving,
}

impl Replica {
    /// A replica whose state is that of its group's snapshot. A source's is without its rows, and stands in until those are loaded.
    pub(crate) fn new(log: Publisher, group: Group, state: State) -> io::Result<Self> {
        let mut replica = Replica {
            log,
            group,
            boundaries: None,
            applier: ApplierSlot::Moving,
            is_within_cut: false,
            positions: PositionIndex::new(state.head),
            last_stable: state.head,
            holds: Holds::default(),
            stops: Stops::default(),
            rows: 0,
            is_indexed: false,
            row_reads: Default::default(),
            sizes: Sizes::default(),
            requests: Requests::default(),
            lookahead: None,
            idle_at: None,
            is_quiet: false,
            housekeeping: Housekeeping::default(),
            exports: Exports::default(),
            comparison: Comparison::default(),
            repairs: Repairs::default(),
        };
        replica.start_from(state);
        if replica.is_source() {
            replica.applier = ApplierSlot::Unloaded(None);
            replica.comparison.start_from(None);
            replica.read_doubts()?;
        }
        Ok(replica)
    }

    fn is_source(&self) -> bool {
        matches!(self.log, Publisher::Source(_))
    }

    /// The last entry that has been applied.
    pub(crate) fn head(&self) -> Head {
        self.positions.head
    }

    /// The state, unless it is on another thread.
    pub(crate) fn machine(&self) -> Option<&StateMachine> {
        let ApplierSlot::Local(applier) = &self.applier else { return None };
        Some(&applier.state.machine)
    }

    /// The same, with the group to propose to.
    pub(crate) fn machine_and_group(&mut self) -> Option<(&StateMachine, &mut Group)> {
        let ApplierSlot::Local(applier) = &self.applier else { return None };
        Some((&applier.state.machine, &mut self.group))
    }

    /// The term for which it takes requests, if it leads.
    pub(crate) fn serving_term(&self) -> Option<u64> {
        self.requests.term
    }

    /// Whether it leads, and has applied all that earlier leaders committed.
    pub(crate) fn is_established(&self) -> bool {
        self.group.leads() == Some(self.head().end.term)
    }

    pub(crate) fn is_replaying(&self) -> bool {
        matches!(self.applier, ApplierSlot::Unloaded(_) | ApplierSlot::Loading(..))
            || self.group.committed() - self.head().end.index > BACKLOG_ENTRIES
    }

    /// Not so if its source has only been staged. Such a log has nothing to lose by a move, and cannot begin without its third
    /// replica, so it must not keep that from moving. The catalog that brings the source into force voids a move that was planned before.
    pub(crate) fn is_in_use(&self, catalog: &Catalog) -> bool {
        // A restore of the registry leaves the writes of a source that may be staged again. A leader's first entry is no write.
        let has_writes = self.head().position.0 > 0 || self.group.store().end().index > self.head().end.index + 1;
        let is_staged = matches!(self.log, Publisher::Source(source) if catalog.is_only_staged(source));
        (has_writes || self.requests.declared.is_begun() || !is_staged) && !self.group.is_dormant()
    }

    /// Whether another thread may be working on its files.
    pub(crate) fn has_jobs(&self) -> bool {
        matches!(self.applier, ApplierSlot::OnThread(_) | ApplierSlot::Loading(..))
            || self.is_housekeeping()
            || self.group.needs_snapshot()
    }

    /// Answers the requests that it will never apply, as its log has gone to other servers.
    pub(crate) fn give_up_requests(&mut self, io: &mut dyn Io) {
        self.submit(io);
        self.requests.applied(io, EntryId { term: u64::MAX, index: u64::MAX }, Reply::Unknown);
    }

    /// Whether it is replaying on another thread.
    pub(crate) fn uses_a_thread(&self) -> bool {
        matches!(self.applier, ApplierSlot::OnThread(_) | ApplierSlot::Loading(..)) && self.is_replaying()
    }

    /// Whether it is a source's, and has nothing to do until a message, a request, a cut or a tick comes.
    pub(crate) fn is_at_rest(&self) -> bool {
        self.is_source()
            && matches!(self.applier, ApplierSlot::Local(_))
            && self.idle_at == Some(self.group.committed())
            && self.group.is_at_rest()
            && self.requests.bytes() == 0
            && self.requests.term == self.group.leads()
    }

    /// Leaves the cuts to the outlet, for as long as it [rests](Replica::is_at_rest) and does not move in one.
    pub(crate) fn begin_rest(&mut self, outlet: &mut Outlet) -> Result<(), Fatal> {
        let epoch = self.published(outlet).map(|(epoch, _)| epoch);
        self.is_quiet = self.boundaries.as_ref().is_some_and(|boundaries| Some(boundaries.epoch) == epoch);
        outlet.set_quiet(self.log, self.is_quiet)
    }

    pub(crate) fn end_rest(&mut self, outlet: &mut Outlet) -> Result<(), Fatal> {
        if std::mem::take(&mut self.is_quiet) { outlet.set_quiet(self.log, false) } else { Ok(()) }
    }

    /// Whether a cut has all of it, and it needs no tick for the sake of any mate but the `silent` ones. Housekeeping needs none.
    pub(crate) fn may_sleep(&self, me: NodeId, silent: &[NodeId]) -> bool {
        let is_settled = |mate: &NodeId| silent.contains(mate) || self.comparison.is_settled_with(*mate);
        !self.is_in_doubt()
            && !self.row_reads.are_kept()
            && self.boundaries.as_ref().is_some_and(|boundaries| self.head() <= boundaries.latest())
            && self.group.members.other_than(me).iter().all(is_settled)
    }

    /// Breaks off the reads of its rows that take too much room. This is due once a second.
    pub(crate) fn limit_row_reads(&mut self, io: &mut dyn Io, is_disk_low: bool) {
        self.row_reads.limit_pins(io, is_disk_low);
    }

    /// What its server reports of it, if it leads a source.
    pub(crate) fn report(&self) -> Option<(SourceId, SourceReport)> {
        let (Publisher::Source(source), Some(_)) = (self.log, self.serving_term()) else { return None };
        let (position, stored_bytes) = (self.head().position, self.group.store().bytes());
        let holders = self.holds.holders().take(HOLDERS_REPORTED).cloned().collect();
        let transaction_bytes = self.requests.transaction_bytes;
        let generation = self.group.store().end().generation();
        Some((source, SourceReport { position, rows: self.rows, stored_bytes, transaction_bytes, holders, generation }))
    }

    /// The size of the requests that it has yet to answer.
    pub(crate) fn bytes_in_flight(&self) -> usize {
        self.requests.bytes()
    }

    pub(crate) fn knows_cuts(&self) -> bool {
        self.boundaries.is_some()
    }

    /// The cut boundaries, for the dispatcher to extend.
    pub(crate) fn boundaries_mut(&mut self) -> &mut Option<CutBoundaries> {
        self.idle_at = None;
        &mut self.boundaries
    }

    /// Takes the latest cut, once it has been told of all those in which it has moved.
    pub(crate) fn follow_cuts(&mut self, latest: Cut, floor: Cut, lineage: &Lineage) -> io::Result<()> {
        if let Some(boundaries) = &mut self.boundaries
            && boundaries.follow(latest, floor, lineage)?
        {
            self.idle_at = None;
        }
        Ok(())
    }

    /// Takes a request for the term in which it [serves](Replica::serving_term). `latest` is the latest cut that is known.
    /// A gateway's request comes with its catalog.
    pub(crate) fn accept(
        &mut self,
        io: &mut dyn Io,
        reply_to: ReplyTo,
        (request, catalog): (Request, Option<CatalogStamp>),
        latest: Option<&CutVector>,
    ) {
        match request {
            Request::Write { batch, .. }
                if batch.needs_prefixes() && !self.is_indexed && self.rows > ROWS_INDEXED_AT_ONCE =>
            {
                self.requests.command(io, reply_to, INDEXING_ENTRY.into())
            }
            Request::Write { batch, .. } => {
                // A retry adds nothing to what has to be evaluated.
                let not_before = if self.has_used_seq(&batch, batch.count() - 1) {
                    Some(io.now())
                } else {
                    self.requests.schedule(io.now(), batch.count(), batch.size())
                };
                let Some(not_before) = not_before else { return reply_to.reply(io, Reply::Overloaded(Overload::Lag)) };
                let (table, widths, turn) = (batch.table(), batch.widths().clone(), turns::Turn::of(&batch));
                let (is_pipelined, place) = (turn.is_some(), batch.pipelined());
                let (mut header, entry) = batch.into_parts();
                // Any cut that has this write has all before it in its own source, so it need not wait for those.
                header.follows.retain(|&(id, at)| self.log != Publisher::Source(id) || at > self.head().position);
                let follows_timeout = self.holds.note_follows(io.now(), &header, place);
                if self.requests.admit(io, reply_to, entry.len(), self.holds.holder_of(&header).is_some()) {
                    self.requests.write(
                        io,
                        reply_to,
                        entry,
                        Needs { follows: header.follows, follows_timeout, table, widths, turn, not_before },
                        latest,
                    );
                }
                if is_pipelined {
                    self.check_follows(io, latest);
                }
            }
            Request::Change(command) => {
                let command = match (self.stamp(io, command), catalog) {
                    // A catalog replaces only the version before it, which its gateway must therefore have.
                    (command @ Command::SetCatalog(_), _) | (command, None) => command,
                    (command, Some(catalog)) => Command::Fenced { catalog: catalog.version, command: command.into() },
                };
                self.requests.command(io, reply_to, encode_entry(&command));
            }
            Request::Declare { table, .. } if self.requests.declared.covers(&table) => reply_to.reply(io, Reply::Done),
            Request::Declare { table, .. } => self.requests.command(io, reply_to, declaration(&table)),
            Request::Fence(_, stamp) => self.requests.command(io, reply_to, fence_entry(stamp)),
            read => self.requests.read(io, reply_to, read, catalog),
        }
    }

    /// Puts into a command what only the leader knows, so that a replay decides as it did.
    fn stamp(&self, io: &dyn Io, command: Command) -> Command {
        match command {
            Command::SealAndExpire { epoch, cut } => {
                let floor = self.boundaries.as_ref().map(|it| it.floor.head.position).unwrap_or_default();
                let boundaries = self.boundaries.as_ref().filter(|it| it.epoch == epoch);
                let positions = boundaries.and_then(|it| it.positions_through(cut).ok()).unwrap_or_default();
                Command::SealCuts { epoch, cut, floor, positions }
            }
            Command::Subscription(command) => {
                Command::Subscription(SubscriptionCommand { now: milliseconds(io), ..command })
            }
            command => command,
        }
    }

    /// Looks again at the writes that wait for the positions that they follow, for their relations, their turns or their times.
    pub(crate) fn check_follows(&mut self, io: &mut dyn Io, latest: Option<&CutVector>) {
        if let ApplierSlot::Local(applier) = &self.applier {
            self.requests.review_turns(&applier.state.machine);
        }
        self.requests.check_follows(io, latest);
    }

    /// Takes only so many bytes a second from now on, if it leads.
    pub(crate) fn throttle(&mut self, now: Instant, rate: Option<u64>) {
        self.requests.throttle.set(now, rate);
    }

    /// Proposes the requests that are ready.
    pub(crate) fn submit(&mut self, io: &mut dyn Io) {
        self.requests.submit(io, &mut self.group, matches!(self.log, Publisher::Source(_)));
    }

    /// Applies, answers and publishes what it can; a replay only if it `may_replay`. Call it after the group has
    /// been driven. Returns whether there may be more to do at once.
    pub(crate) fn advance(&mut self, io: &mut dyn Io, outlet: &mut Outlet, may_replay: bool) -> Result<bool, Fatal> {
        self.trim_stops();
        self.withhold_if_in_doubt(io, outlet);
        if let Some(state) = self.group.install()? {
            self.requests.applied(io, state.head.end, Reply::Unknown);
            if std::mem::take(&mut self.is_within_cut) || self.is_in_doubt() {
                outlet.stream_mut(self.log).discard()?;
            }
            self.read_doubts()?;
            self.start_from(state);
            return Ok(true);
        }
        match self.applier {
            ApplierSlot::Unloaded(_) if !may_replay => return Ok(false),
            ApplierSlot::Unloaded(through) => return Ok(self.begin_loading(io, outlet, through).map(|()| true)?),
            ApplierSlot::Loading(ref mut job, checkpoint) => {
                let Some(read) = job.finished() else { return Ok(false) };
                return Ok(self.finish_loading(io, read, checkpoint).map(|()| true)?);
            }
            ApplierSlot::OnThread(ref mut job) => {
                let Some((applier, outcome)) = job.finished() else { return Ok(false) };
                self.applier = ApplierSlot::Local(applier);
                self.finish_task(io, outlet, outcome?)?;
            }
            ApplierSlot::Local(_) | ApplierSlot::Moving => {}
        }
        self.answer_reads(io)?;
        self.exports.expire(io);
        self.row_reads.expire(io);
        if self.idle_at == Some(self.group.committed()) || self.is_replaying() && !may_replay {
            return Ok(false);
        }
        if let Some(boundaries) = self.boundaries.as_ref().filter(|_| !self.is_within_cut) {
            // A stream of an undone history is discarded, and so begins afresh.
            outlet.follow(self.log, boundaries.epoch, &boundaries.lineage)?;
        }
        let Some((task, weight)) = self.plan(io, outlet)? else {
            self.on_idle(outlet)?;
            return Ok(false);
        };
        let ApplierSlot::Local(mut applier) = std::mem::replace(&mut self.applier, ApplierSlot::Moving) else {
            panic!("no applier")
        };
        if weight > INLINE_BYTES || !applier.state.prefetch(&task.range) {
            let blocks = self.group.store().uncompressed_blocks(task.range.end().index);
            self.applier = ApplierSlot::OnThread(Job::start(io, move || {
                let outcome = applier.execute_and_tidy(task, &blocks);
                (applier, outcome)
            }));
            return Ok(false);
        }
        let outcome = applier.execute(task)?;
        self.applier = ApplierSlot::Local(applier);
        self.finish_task(io, outlet, outcome)?;
        Ok(true)
    }

    /// Answers the writes that [`Replica::advance`] has applied, once `tell` has been shown the last of them.
    pub(crate) fn confirm_writes(&mut self, io: &mut dyn Io, tell: impl FnOnce(&mut dyn Io, EntryId, Position)) {
        if let Some((entry, position)) = self.requests.last_unconfirmed() {
            tell(io, entry, position);
            self.requests.confirm_writes(io);
        }
    }

    fn trim_stops(&mut self) {
        self.boundaries.iter().for_each(|boundaries| self.stops.trim(boundaries.latest().position));
    }

    fn start_from(&mut self, state: State) {
        (self.last_stable, self.stops) = (state.head, Stops::default());
        self.stops.has_heartbeats = state.has_heartbeats();
        (self.holds, self.housekeeping.wants_image, self.housekeeping.image) = Default::default();
        state.table().into_iter().for_each(|table| _ = self.requests.declared.update(table));
        (self.rows, self.is_indexed) = (state.rows(), false);
        self.comparison.start_from(Some(&state));
        (self.sizes.rows, self.sizes.effects) = (state.row_bytes(), 0);
        let applier = Box::new(Applier::new(state, self.group.store().files.clone()));
        if let Some((epoch, boundary)) = applier.latest_cut() {
            self.boundaries = Some(CutBoundaries::new(epoch, boundary.cut, boundary.head));
        }
        self.positions = PositionIndex::new(applier.state.head);
        self.applier = ApplierSlot::Local(applier);
        self.idle_at = None;
        self.update_own_boundaries().expect("new boundaries have nothing on the disk");
    }

    /// The cut log has its floor and its lineage from its own state.
    fn update_own_boundaries(&mut self) -> io::Result<()> {
        if let ApplierSlot::Local(applier) = &self.applier
            && let (StateMachine::Cuts(cuts), Some(boundaries)) = (&applier.state.machine, &mut self.boundaries)
        {
            boundaries.raise_floor(cuts.floor)?;
            boundaries.lineage = cuts.lineage.clone();
        }
        Ok(())
    }

    /// How far its stream has come.
    fn published(&self, outlet: &Outlet) -> Option<(Epoch, Cut)> {
        outlet.stream(self.log).extent().map(|extent| (extent.epoch, extent.upper))
    }

    /// The next task, if there is any, and about how many bytes it will go through.
    fn plan(&mut self, io: &mut dyn Io, outlet: &mut Outlet) -> Result<Option<(Task, usize)>, Fatal> {
        let ApplierSlot::Local(applier) = &self.applier else { return Ok(None) };
        let published = self.published(outlet);
        let applied = self.head().end;

        // Where the stream goes on, and the cuts after that. Each counts only if this log has the entry that it names.
        let boundaries = self.boundaries.as_ref().filter(|_| !self.is_within_cut);
        let resume_point = boundaries.map_or(Ok(None), |it| it.resume_point(published, applier.published))?;
        let resume_point =
            resume_point.filter(|resume_point| self.group.commit_if_present(resume_point.boundary.head.end));
        let resume = resume_point.map(|resume_point| resume_point.boundary.head).unwrap_or_default();
        let resume_index = resume.end.index;
        let mut later_cuts = Vec::new();
        if let (Some(boundaries), Some(resume_point)) = (&self.boundaries, resume_point) {
            let later = boundaries.after(resume_point.boundary.cut)?.take(BACKLOG_ENTRIES as usize);
            let present =
                later.take_while(|read| read.as_ref().map_or(true, |it| self.group.commit_if_present(it.head.end)));
            later_cuts = present.collect::<io::Result<_>>()?;
        }

        // No cut comes for the entries of a source that is held, until the entry that releases it has been applied.
        let is_held = self.holds.is_held() && self.last_stable.end.index <= resume_index;
        let through = if is_held || applier.effects.weight() < EFFECTS_BYTES {
            self.group.committed()
        } else {
            later_cuts.first().map_or(resume_index, |next| next.head.end.index)
        };
        let range = self.group.store().read(applied.index, through, TASK_BYTES)?;
        let last_index = range.end().index;
        let publication = match (&self.boundaries, resume_point) {
            (Some(boundaries), Some(resume_point)) if !resume_point.needs_snapshot || resume_index <= last_index => {
                let cuts = publishable(boundaries, resume_point.boundary, later_cuts, last_index)?;
                let draft = || {
                    outlet.stream_mut(self.log).draft(
                        io,
                        boundaries.epoch,
                        &boundaries.lineage,
                        resume_point.boundary.cut,
                    )
                };
                let snapshot = resume_point.needs_snapshot.then(draft).transpose()?;
                let has_new_cuts = cuts.last().is_some_and(|last| published < Some((boundaries.epoch, last.cut)));
                (has_new_cuts || snapshot.is_some()).then_some(Publication { snapshot, boundaries: cuts })
            }
            _ => None,
        };
        let freezes = self.housekeeping.wants_image && (applier.state.is_stable() || !range.entries.is_empty());
        let clears = self.is_source() && range.entries.iter().any(|entry| batch::is_clearing(&entry.data));
        let weight = match &publication {
            _ if self.row_reads.are_waiting() => usize::MAX,
            _ if freezes || clears || self.is_within_cut || applier.state.heap().is_some_and(Heap::is_untidy) => {
                usize::MAX
            }
            None if range.entries.is_empty() && resume.min(applier.state.head) <= applier.published => {
                return Ok(None);
            }
            _ if applier.effects.need_the_disk() => usize::MAX,
            None => range.weight(),
            Some(Publication { snapshot: None, .. }) => range.weight() + applier.effects.weight(),
            Some(Publication { snapshot: Some(_), .. }) => usize::MAX,
        };
        let sliced = if range.entries.is_empty() { 0 } else { applier.state.partial_entry.len() };
        Ok(Some((
            Task { range, resume, publication, freezes, reads: self.row_reads.take() },
            weight.saturating_add(sliced),
        )))
    }

    /// Answers the requests that a task has applied, and adds its cuts to the stream.
    fn finish_task(&mut self, io: &mut dyn Io, outlet: &mut Outlet, outcome: Outcome) -> Result<(), Fatal> {
        self.last_stable = outcome.last_stable.unwrap_or(self.last_stable);
        self.group.store_mut().add_compressed(outcome.blocks);
        self.stops.extend(outcome.stops);
        self.comparison.extend(outcome.fingerprints);
        self.trim_stops();
        if let ApplierSlot::Local(applier) = &self.applier {
            if let Some(holders) = applier.state.holders() {
                self.holds.update(holders.clone(), outcome.last_stable.is_some());
            }
            if applier.state.table().is_some_and(|table| self.requests.declared.update(table)) {
                self.requests.check_follows(io, None);
            }
            self.stops.has_heartbeats = applier.state.has_heartbeats();
            (self.rows, self.is_indexed) = (applier.state.rows(), applier.state.heap().is_some_and(Heap::is_indexed));
            (self.sizes.rows, self.sizes.effects) = (applier.state.row_bytes(), applier.effects.size());
        }
        outcome.pages.into_iter().for_each(|page| self.row_reads.answer(io, page));
        let disk = io.disk();
        if let Some(image) = outcome.frozen {
            if image.is_none() {
                self.put_off_housekeeping(io.now());
            }
            (self.housekeeping.wants_image, self.housekeeping.image) = (false, image);
        }
        for (head, weight, reply) in outcome.replies {
            if self.is_source() {
                self.positions.extend(&*disk, head, weight);
            } else {
                self.positions.head = head;
            }
            self.requests.applied(io, head.end, reply);
        }
        for (epoch, CutBoundary { cut, head }) in outcome.new_cuts {
            match &mut self.boundaries {
                Some(boundaries) if boundaries.epoch == epoch => boundaries.extend(&*disk, cut, head, 0),
                boundaries => *boundaries = Some(CutBoundaries::new(epoch, cut, head)),
            }
        }
        self.update_own_boundaries()?;
        if let Some(snapshot) = outcome.snapshot {
            outlet.stream_mut(self.log).begin_with(snapshot)?;
        }
        for delta in outcome.deltas {
            outlet.stream_mut(self.log).append(delta)?;
        }
        self.is_within_cut = outcome.piece.is_some();
        if let Some(piece) = outcome.piece {
            outlet.stream_mut(self.log).extend(piece)?;
        }
        Ok(())
    }

    /// Archives, trims and raises the stream's floor, once there is nothing to apply or publish.
    fn on_idle(&mut self, outlet: &mut Outlet) -> Result<(), Fatal> {
        let published = self.published(outlet);
        let committed = self.group.committed();
        // A cut may name entries that are still on their way, and their coming does not move the commit index.
        let waits =
            self.boundaries.as_ref().is_some_and(|boundaries| published < Some((boundaries.epoch, boundaries.upper)));
        self.idle_at = (!waits).then_some(committed);
        self.group.store_mut().shorten_tail(committed)?;
        let Some(boundaries) = &mut self.boundaries else { return Ok(()) };
        boundaries.trim(published)?;
        let floor = boundaries.floor.cut;
        if published.is_some_and(|(epoch, upper)| epoch == boundaries.epoch && floor <= upper) {
            outlet.stream_mut(self.log).raise_floor(floor);
        }
        Ok(())
    }

    fn answer_reads(&mut self, io: &mut dyn Io) -> io::Result<()> {
        // An earlier leader's last cut may be where a restore went back to, and so would not tell the histories apart.
        if matches!(self.machine(), Some(StateMachine::Cuts(cuts)) if cuts.entry.term != self.group.term())
            || self.repairs.are_awaited
        {
            return Ok(());
        }
        while let Some((reply_to, request, catalog)) = self.requests.next_read(self.head().end.index) {
            let reply = match (request, self.machine()) {
                (_, Some(machine)) if catalog.is_some_and(|catalog| !machine.admits(catalog)) => {
                    Reply::Overloaded(Overload::Fenced)
                }
                (
                    Request::Read { .. }
                    | Request::Span(_)
                    | Request::Rows(..)
                    | Request::List { .. }
                    | Request::Scan { .. }
                    | Request::ScanDeleted { .. }
                    | Request::Fetch { .. }
                    | Request::Lookup { .. }
                    | Request::Subscriptions(_)
                    | Request::Catalog,
                    _,
                ) if io.unsent(reply_to.link) >= UNSENT_BYTES => Reply::Overloaded(Overload::InFlight),
                (Request::Read { from, limit, bytes, .. }, Some(StateMachine::Source(source))) => {
                    self.positions.read((self.group.store(), source, self.boundaries.as_ref()), from, limit, bytes)?
                }
                (Request::LatestWrite { tenant, producer, .. }, Some(StateMachine::Source(source))) => source
                    .latest_write(tenant.as_deref(), &producer)
                    .map_or_else(Reply::ProducerRefused, Reply::LatestWrite),
                (Request::Reach { mark, .. }, Some(StateMachine::Source(source))) => {
                    Reply::Reach(source.reach(mark, self.head().position))
                }
                (Request::Rows(_, request), _) => {
                    self.row_reads.push(io, reply_to, request);
                    self.idle_at = None;
                    continue;
                }
                (Request::CheckFence(_), _) => Reply::Done,
                (Request::CountRows(_), Some(StateMachine::Source(source))) => {
                    Reply::RowCounts(source.rows_now_or_before_hold())
                }
                (Request::Hold(_), _) => {
                    Reply::Hold(Hold { stable: self.last_stable.position, awaited: self.holds.awaited() })
                }
                (Request::Lookup { tenant, names }, Some(StateMachine::Registry(registry))) => {
                    registry.lookup(&tenant, &names)
                }
                (Request::Subscriptions(question), Some(StateMachine::Registry(registry))) => {
                    registry.ask(question, self.head().position, milliseconds(io))
                }
                (Request::Version { tenant, name }, Some(StateMachine::Registry(registry))) => {
                    Reply::Version(registry.version(&tenant, &name))
                }
                (Request::List { tenant, after, bytes }, Some(StateMachine::Registry(registry))) => {
                    registry.list(&tenant, after, bytes)
                }
                (Request::Scan { from, bytes }, Some(StateMachine::Registry(registry))) => registry.scan(from, bytes),
                (Request::ScanDeleted { from, bytes }, Some(StateMachine::Registry(registry))) => {
                    registry.scan_deleted(from, bytes)
                }
                (Request::Fetch { answer, offset }, Some(StateMachine::Registry(registry))) => {
                    registry.fetch(&answer, offset)
                }
                (Request::Catalog, Some(StateMachine::Registry(registry))) => {
                    Reply::Catalog(registry.catalog.stored.clone())
                }
                (Request::CatalogVersion, Some(StateMachine::Registry(registry))) => {
                    Reply::CatalogVersion(registry.catalog.stored.tag.version)
                }
                (Request::Tip, Some(StateMachine::Cuts(cuts))) => cuts.tip(),
                (Request::Span(span), _) => self.read_span(span)?,
                (Request::Export(export), _) => self.export(io, export)?,
                (request, _) => panic!("{:?} cannot answer {request:?}", self.log),
            };
            reply_to.reply(io, reply);
        }
        Ok(())
    }
}

/// The wall clock, since 1970.
fn milliseconds(io: &dyn Io) -> u64 {
    io.wall_clock().duration_since(std::time::UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

/// The cuts that can be published from a resume point on, given the later cuts whose entries this log has, and the last index that
/// will have been applied.
fn publishable(
    boundaries: &CutBoundaries,
    resume_point: CutBoundary,
    mut later_cuts: Vec<CutBoundary>,
    last_index: u64,
) -> io::Result<Vec<CutBoundary>> {
    later_cuts.truncate(later_cuts.partition_point(|boundary| boundary.head.end.index <= last_index));
    let last = later_cuts.last().copied().unwrap_or(resume_point);
    let quiet_until =
        boundaries.after(last.cut)?.next().transpose()?.map_or(boundaries.upper, |next| next.cut.previous());
    if quiet_until > last.cut && last.head.end.index <= last_index {
        later_cuts.push(CutBoundary { cut: quiet_until, ..last });
    }
    Ok(later_cuts)
}
