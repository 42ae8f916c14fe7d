//! The sequencer: learns how far each log has come, and at the cut log's leader makes the cuts.
//!
//! Logs accept writes independently, and one more replicated log orders them afterwards by recording vectors of their
//! lengths. Those are the cuts of Scalog's ordering layer (Ding et al., 2020). Here a cut orders nothing within itself,
//! and also carries what `cutwater-control` has decided: the floor, the signal for backpressure, and the gaps of failed programs.
//!
//! It runs beside all three replicas of the cut log, so that a new leader starts with all that the old one knew. Only
//! committed entries are ever observed. Several cuts may be in flight, so replicas that are far apart make them no fewer.
//! One that begins an epoch, a term or a gap, or ends a gap, waits until all before it have been applied.

mod clocks;
mod contention;
mod cuts;
mod pace;
pub mod positional;

use std::time::Duration;

pub use clocks::{Clocks, own_clock};
pub use cuts::{Begins, CutEntry, Cuts, ProgramGaps, head_of};
use cutwater_log_client::cut_follower::slot;
use cutwater_protocol::{BranchId, Cut, EntryId, Head, report::Report};
use cutwater_runtime::{Instant, Io, NodeId};
use cutwater_topology::{Catalog, Publisher};

use self::{contention::Contention, pace::Pace};

/// So many cuts may be proposed and not yet applied. Beyond that, a slow disk makes cuts fewer and not later.
const MAX_IN_FLIGHT: u64 = 8;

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
    /// Whether writes are to be refused for overload.
    pub lagging: bool,
    /// Takes the beginning or the end of a gap, if there is one. It is not called for a cut that begins something else.
    pub take_verdict: F,
}

/// One replica's sequencer.
pub struct Sequencer {
    /// Those of the cut log's other servers.
    pub clocks: Clocks,
    /// How far each source and the registry are known to have come, by slot.
    observed: Vec<Head>,
    /// The pace that the operator has chosen.
    chosen: Option<Duration>,
    pace: Pace,
    contention: Contention,
    /// The entry of the last cut that was proposed here, and what had been observed by then.
    proposed: EntryId,
    proposed_heads: Vec<Head>,
}

impl Sequencer {
    /// Without a `chosen` time between cuts, that follows the size of the network and the CPU that is to spare.
    pub fn new(catalog: &Catalog, chosen: Option<Duration>) -> Self {
        let (network, layout) = (catalog.network(), &catalog.layout);
        let (pace, contention) = (Pace::new(chosen, network, layout), Contention::new(network, layout));
        let mut sequencer = Sequencer {
            clocks: Clocks::default(),
            observed: Vec::new(),
            chosen,
            pace,
            contention,
            proposed: EntryId::default(),
            proposed_heads: Vec::new(),
        };
        sequencer.reconfigure(catalog);
        sequencer
    }

    /// Takes a later catalog.
    pub fn reconfigure(&mut self, catalog: &Catalog) {
        let (network, layout) = (catalog.network(), &catalog.layout);
        self.contention.reconfigure(network, layout);
        self.pace.reconfigure(Pace::new(self.chosen, network, layout));
    }

    /// A replica of a source or of the registry has applied this much. A log may be heard of before the catalog that has it.
    pub fn observe(&mut self, log: Publisher, head: Head) {
        self.observed.resize(self.observed.len().max(slot(log) + 1), Head::default());
        self.observed[slot(log)] = head.max(self.furthest(log));
    }

    /// The furthest that has been observed of a log.
    pub fn furthest(&self, log: Publisher) -> Head {
        self.observed.get(slot(log)).copied().unwrap_or_default()
    }

    /// Adapts the pace to a node's waits for CPU.
    pub fn on_report(&mut self, now: Instant, node: NodeId, report: &Report) {
        self.contention.on_report(now, node, report);
        self.pace.review(now, || self.contention.on_path(now));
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

    /// When the leader of a term is to take the cut after these. Reads wait for its first.
    pub fn due(&self, cuts: &Cuts, term: u64, has_verdict: bool) -> Instant {
        let in_flight = self.in_flight(cuts, term);
        if !self.clocks.has_any()
            || in_flight >= MAX_IN_FLIGHT
            || in_flight > 0 && (has_verdict || !cuts.has_branch_of(term))
        {
            return Instant::NEVER;
        }
        self.pace.due(self.moved_heads(cuts, term).next().is_some() || has_verdict || cuts.entry.term != term)
    }

    /// That cut. A cluster's first begins its epoch.
    pub fn next_entry(
        &self,
        io: &mut dyn Io,
        cuts: &Cuts,
        term: u64,
        Signals { floor, lagging, take_verdict }: Signals<impl FnOnce(&mut dyn Io) -> Begins>,
    ) -> CutEntry {
        let has_branch = cuts.has_branch_of(term);
        assert!(has_branch || self.in_flight(cuts, term) == 0, "an epoch or a term begins once");
        let time = self.clocks.time(io.now(), own_clock(io));
        if cuts.epoch.is_none() {
            return CutEntry { begins: Begins::Epoch(io.random()), time, ..CutEntry::default() };
        }
        assert!((cuts.floor..=cuts.cut).contains(&floor), "the floor rises, and only to a cut that has been taken");
        let begins = if has_branch { take_verdict(io) } else { Begins::Branch(BranchId(io.random())) };
        CutEntry { begins, time, heads: self.moved_heads(cuts, term).collect(), floor, lagging, is_earlier: false }
    }

    /// It has been proposed, as this entry.
    pub fn on_proposed(&mut self, now: Instant, entry: EntryId) {
        self.pace.on_cut(now);
        self.proposed = entry;
        self.proposed_heads.clone_from(&self.observed);
    }

    /// About how many cuts of a term have been proposed after these. It is exact in saying that there are none.
    fn in_flight(&self, cuts: &Cuts, term: u64) -> u64 {
        if self.proposed.term == term { self.proposed.index.saturating_sub(cuts.entry.index) } else { 0 }
    }

    /// The slots of the logs that have come further than the latest cut and those in flight, with their heads.
    fn moved_heads(&self, cuts: &Cuts, term: u64) -> impl Iterator<Item = (usize, Head)> {
        let proposed = if self.in_flight(cuts, term) > 0 { &self.proposed_heads[..] } else { &[] };
        let has_moved = move |&(slot, head): &(usize, Head)| head > cuts.head(slot) && Some(&head) > proposed.get(slot);
        self.observed.iter().copied().enumerate().filter(has_moved)
    }
}
