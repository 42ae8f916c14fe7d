//! The sequencer: learns how far each log has come, and at the cut log's leader makes the cuts.
//!
//! Logs accept writes independently, and one more replicated log orders them afterwards by recording vectors of their
//! lengths. Those are the cuts of Scalog's ordering layer (Ding et al., 2020). Here a cut orders nothing within itself,
//! and also carries what `cutwater-control` has decided: the floor, and the gaps of failed programs.
//!
//! It runs beside all three replicas of the cut log, so that a new leader starts with all that the old one knew. Only
//! committed entries are ever observed. Several cuts may be in flight, so replicas that are far apart make them no fewer.
//! One that begins an epoch, a term or a gap, or ends a gap, waits until all before it have been applied.
//!
//! No cut passes a [stop](cutwater_protocol::Stop). A source that has some waiting is left out of the ordinary cuts, and moves
//! from one to the next by cuts in which nothing else does.

mod clocks;
mod contention;
mod cuts;
mod pace;
pub mod positional;
mod silence;
mod stops;
pub mod stopwatch;
mod transit;

use std::{collections::VecDeque, time::Duration};

pub use clocks::{Clocks, own_clock};
pub use cuts::{Begins, CutEntry, Cuts, ProgramGaps};
use cutwater_log_client::cut_follower::slot;
use cutwater_protocol::{
    BranchId, Cause, Cut, EntryId, Epoch, Head, Offer, Stop,
    report::{Progress, Report},
};
use cutwater_runtime::{Instant, Io, NodeId};
use cutwater_topology::{Catalog, Publisher, SourceId};
pub use pace::Aim;
use silence::Silence;
pub use silence::{Expectation, Expectations};

use self::{contention::Contention, pace::Pace, stops::Stops, stopwatch::Stopwatch, transit::Transit};

/// So many ordinary cuts may be proposed and not yet applied. Beyond that, a slow disk makes cuts fewer and not later.
const MAX_IN_FLIGHT: usize = 8;
/// No cut is proposed for a stop while so many of either kind are in flight.
const MAX_IN_FLIGHT_WITH_STOPS: u64 = 256;

/// What a replica of the cut log is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// It does not lead, or has yet to apply all that earlier leaders have committed.
    Following,
    /// It leads in this term, and has applied all that it has proposed.
    Leading(u64),
    /// It leads in this term, and has yet to apply a cut that it has proposed.
    Proposing(u64),
}

/// What a cut carries besides its heads.
pub struct Signals<F> {
    /// The floor that it may publish.
    pub floor: Cut,
    /// Takes the beginning or the end of a gap, if there is one. It is not called for a cut that begins something else.
    pub take_verdict: F,
}

/// One replica's sequencer.
pub struct Sequencer {
    /// Those of the cut log's other servers.
    pub clocks: Clocks,
    stopwatch: Stopwatch,
    /// The earliest catalog by which a gateway may serve, as far as this server's replica of the registry knows.
    pub required_catalog: u64,
    /// How far each source and the registry are known to have come, by slot.
    observed: Vec<Head>,
    /// All that lie before those heads, and after the latest cut.
    stops: Stops,
    /// The latest epoch that has been asked to end.
    outdated: Option<Epoch>,
    aim: Aim,
    pace: Pace,
    silence: Silence,
    contention: Contention,
    transit: Transit,
    /// The entry of the last cut that was proposed here, and the heads, the time and the catalog that those of its term have named.
    proposed: EntryId,
    proposed_heads: Vec<Head>,
    proposed_time: u64,
    proposed_steady: u64,
    proposed_catalog: u64,
    /// Whether the last ordinary one took a tenant back.
    follows_return: bool,
    /// The indexes of the last few ordinary cuts of that term.
    ordinary: VecDeque<u64>,
}

impl Sequencer {
    /// One that has observed nothing.
    pub fn new(catalog: &Catalog, aim: Aim) -> Self {
        let (network, layout) = (catalog.network(), &catalog.layout);
        let (pace, contention) = (Pace::new(aim, network, layout), Contention::new(network, layout));
        let mut sequencer = Sequencer {
            clocks: Clocks::default(),
            stopwatch: Stopwatch::default(),
            required_catalog: 0,
            observed: Vec::new(),
            outdated: None,
            aim,
            silence: Silence::default(),
            pace,
            contention,
            transit: Transit::default(),
            proposed: EntryId::default(),
            proposed_heads: Vec::new(),
            proposed_time: 0,
            proposed_steady: 0,
            proposed_catalog: 0,
            follows_return: false,
            ordinary: VecDeque::new(),
            stops: Stops::default(),
        };
        sequencer.reconfigure(catalog);
        sequencer
    }

    /// Takes a later catalog.
    pub fn reconfigure(&mut self, catalog: &Catalog) {
        let (network, layout) = (catalog.network(), &catalog.layout);
        self.silence.reconfigure(network);
        self.contention.reconfigure(network, layout);
        self.transit.reconfigure(layout);
        self.pace.reconfigure(Pace::new(self.aim, network, layout));
    }

    /// A replica of a source or of the registry offers this much. A log may be heard of before the catalog that has it.
    pub fn observe(&mut self, log: Publisher, Offer { head, stops, after, has_heartbeats }: Offer) {
        self.silence.with_heartbeats.extend(has_heartbeats.then(|| slot(log)));
        let mut known = self.furthest(log);
        if after > Some(known) {
            return;
        }
        for stop in stops {
            if stop.head > known {
                known = stop.head;
                self.stops.push(slot(log), stop);
            }
        }
        self.observed.resize(self.observed.len().max(slot(log) + 1), Head::default());
        self.observed[slot(log)] = head.max(self.furthest(log));
    }

    /// A source's replica may have served wrong rows in this epoch.
    pub fn end_epoch(&mut self, epoch: Epoch) {
        self.outdated = self.outdated.max(Some(epoch));
    }

    /// Whether the cut after these is to begin another epoch for that.
    pub fn must_end_epoch(&self, cuts: &Cuts) -> bool {
        cuts.epoch.is_some() && cuts.epoch == self.outdated
    }

    /// The furthest that has been observed of a log.
    pub fn furthest(&self, log: Publisher) -> Head {
        self.observed.get(slot(log)).copied().unwrap_or_default()
    }

    /// Adapts the pace to a node's use of CPU, its waits for that, and its `lag`: how much older than the latest cut the first is that it
    /// has yet to reach.
    pub fn on_report(&mut self, now: Instant, node: NodeId, report: &Report, lag: impl FnOnce(Progress) -> Duration) {
        self.contention.on_report(now, node, report);
        self.transit.on_report(now, node, report, lag);
        self.pace.review_lag(now, |longest_wait| self.transit.lag(now, longest_wait));
        self.pace.review(now, || self.contention.on_path(now));
        self.pace.review_load(now, || self.contention.load(now));
    }

    /// Adapts the pace to this node's own.
    pub fn review_own_waits(&mut self, io: &dyn Io) {
        self.pace.review_own(io.now(), || self.contention.by_own_waits(io.cpu_wait()));
    }

    /// What a node costs its host, as a [`Balancer`](cutwater_topology::Balancer) wants it.
    pub fn cost(&self, node: NodeId) -> u64 {
        self.contention.cost(node)
    }

    /// The least time between two cuts, at present.
    pub fn interval(&self) -> Duration {
        self.pace.interval()
    }

    /// Whether cuts are held apart for want of CPU.
    pub fn is_slowed(&self) -> bool {
        self.pace.is_slowed()
    }

    /// That of a replica which has `applied` so much, given the term in which it leads.
    pub fn phase(&self, leading: Option<u64>, applied: EntryId) -> Phase {
        match leading {
            None => Phase::Following,
            Some(term) if applied < self.proposed => Phase::Proposing(term),
            Some(term) => Phase::Leading(term),
        }
    }

    /// When the leader of a term is to take the next ordinary cut. Reads wait for its first.
    pub fn due(&self, cuts: &Cuts, term: u64, has_verdict: bool, floor_rises: bool) -> Instant {
        let in_flight = self.in_flight(cuts, term);
        let is_full = self.ordinary.len() == MAX_IN_FLIGHT && self.ordinary[0] > cuts.entry.index;
        if !self.clocks.has_any() || in_flight > 0 && (is_full || has_verdict || !cuts.has_branch_of(term)) {
            return Instant::NEVER;
        }
        let has_news = has_verdict || self.requires_later_catalog(cuts, term) || floor_rises && in_flight == 0;
        self.pace.due(self.moved_heads(cuts, term).next().is_some() || has_news || cuts.entry.term != term)
    }

    /// That cut. A cluster's first begins its epoch, and so does the first after a repair.
    pub fn next_entry(
        &self,
        io: &mut dyn Io,
        cuts: &Cuts,
        term: u64,
        Signals { floor, take_verdict }: Signals<impl FnOnce(&mut dyn Io) -> Begins>,
    ) -> CutEntry {
        let has_branch = cuts.has_branch_of(term);
        assert!(has_branch || self.in_flight(cuts, term) == 0, "an epoch or a term begins once");
        let CutEntry { mut time, mut steady, clock, .. } = self.timed_entry(io, cuts, term);
        if cuts.epoch.is_none() || self.must_end_epoch(cuts) {
            let time = clock.unwrap_or(time);
            return CutEntry { begins: Begins::Epoch(io.random()), time, steady, ..CutEntry::default() };
        }
        assert!((cuts.floor..=cuts.cut).contains(&floor), "the floor rises, and only to a cut that has been taken");
        // A tenant's return may take a load, in which no other has a turn. So its cut has no writes, and they go before the next return.
        let mut heads = Vec::from_iter(self.moved_heads(cuts, term));
        let begins = match has_branch {
            true if self.requires_later_catalog(cuts, term) => Begins::Catalog(self.required_catalog),
            true if self.follows_return && !heads.is_empty() => Begins::Nothing,
            true => take_verdict(io),
            false => Begins::Branch(BranchId(io.random())),
        };
        if matches!(begins, Begins::TenantRecovery(..)) && !heads.is_empty() {
            // The time waits with them, or their sources might seem stale.
            (heads, time, steady) = (Vec::new(), time.min(cuts.time + 1), steady.min(Some(cuts.steady() + 1)));
        }
        CutEntry {
            begins,
            time,
            heads,
            floor,
            lagging: false,
            expectations: self.silence.change(&cuts.expectations),
            is_earlier: false,
            marks_11: cuts.first_in_11.is_none(),
            marks_13: cuts.first_in_13.is_none(),
            steady,
            clock,
        }
    }

    /// An entry with nothing but the times of the next cut.
    fn timed_entry(&self, io: &dyn Io, cuts: &Cuts, term: u64) -> CutEntry {
        let (clock, steady) = (self.clocks.time(io.now(), own_clock(io)), self.stopwatch.read(io.now()));
        let last = match self.in_flight(cuts, term) {
            0 => [cuts.time, cuts.steady()],
            _ => [cuts.time.max(self.proposed_time), self.proposed_steady],
        };
        let crept = steady.and_then(|steady| clocks::creep(last, [clock, steady]));
        CutEntry { time: crept.unwrap_or(clock), clock: crept.and(Some(clock)), steady, ..CutEntry::default() }
    }

    /// It has been proposed, as the entry with this id.
    pub fn on_proposed(&mut self, now: Instant, entry: &CutEntry, id: EntryId) {
        self.pace.on_cut(now);
        self.record(entry, id);
        self.follows_return = matches!(entry.begins, Begins::TenantRecovery(..));
        self.ordinary.push_back(id.index);
        self.ordinary.drain(..self.ordinary.len().saturating_sub(MAX_IN_FLIGHT));
    }

    /// Takes note of the latest cut, and forgets the stops that it has reached. Every replica is to call it.
    pub fn follow(&mut self, now: Instant, cuts: &Cuts) {
        self.stopwatch.follow(now, cuts, self.proposed.term);
        self.stops.trim(|slot| cuts.head(slot).position);
    }

    /// Has the leader of a term `propose` the cuts that are due for stops. Says when the next is.
    pub fn propose_stops(
        &mut self,
        io: &mut dyn Io,
        cuts: &Cuts,
        term: u64,
        mut propose: impl FnMut(&CutEntry) -> EntryId,
    ) -> Instant {
        while cuts.has_branch_of(term)
            && self.clocks.has_any()
            && self.in_flight(cuts, term) < MAX_IN_FLIGHT_WITH_STOPS
            && let Some((slot, Stop { head, note })) = self.stops.next(|slot| self.taken(cuts, term, slot).position)
        {
            if io.now() < self.stops.due() {
                return self.stops.due();
            }
            let mut entry = self.timed_entry(io, cuts, term);
            // Rules may read the time in seconds, so a new second gets a cut of its own before one that names a cause.
            if note.is_none() || entry.time / 1000 <= cuts.time.max(self.proposed_time) / 1000 {
                if let Some(note) = note {
                    entry.begins = Begins::Alone(Cause { source: SourceId(slot - 1), meta: note.meta.clone() });
                }
                entry.heads.push((slot, *head));
                self.stops.on_cut(io.now(), slot);
            }
            self.record(&entry, propose(&entry));
        }
        Instant::NEVER
    }

    /// Whether the leader of a term has yet to propose a cut that requires the catalog.
    fn requires_later_catalog(&self, cuts: &Cuts, term: u64) -> bool {
        let proposed = if self.proposed.term == term { self.proposed_catalog } else { 0 };
        self.required_catalog > cuts.required_catalog.max(proposed)
    }

    fn record(&mut self, entry: &CutEntry, id: EntryId) {
        if std::mem::replace(&mut self.proposed, id).term != id.term {
            (self.proposed_heads, self.proposed_time, self.proposed_catalog, self.ordinary) = Default::default();
        }
        if let Begins::Catalog(version) = entry.begins {
            self.proposed_catalog = version;
        }
        self.proposed_time = self.proposed_time.max(entry.time);
        self.proposed_steady = entry.steady.unwrap_or_default();
        self.proposed_heads.resize(self.observed.len(), Head::default());
        entry.heads.iter().for_each(|&(slot, head)| self.proposed_heads[slot] = head);
    }

    /// About how many cuts of a term have been proposed after these. It is exact in saying that there are none.
    fn in_flight(&self, cuts: &Cuts, term: u64) -> u64 {
        if self.proposed.term == term { self.proposed.index.saturating_sub(cuts.entry.index) } else { 0 }
    }

    /// How far the log in a slot has come in the latest cut and those in flight.
    fn taken(&self, cuts: &Cuts, term: u64, slot: usize) -> Head {
        let proposed = self.proposed_heads.get(slot).filter(|_| self.in_flight(cuts, term) > 0);
        cuts.head(slot).max(proposed.copied().unwrap_or_default())
    }

    /// The slots of the logs that have come further than that, with no stop on the way, and their heads.
    fn moved_heads(&self, cuts: &Cuts, term: u64) -> impl Iterator<Item = (usize, Head)> {
        self.observed.iter().copied().enumerate().filter(move |&(slot, head)| {
            let taken = self.taken(cuts, term, slot);
            head > taken && self.stops.after(slot, taken.position).is_none()
        })
    }
}
