//! The cutter: learns how far each log and each node has come, and at the cut log's leader proposes the cuts.
//!
//! Logs accept writes independently, and one more replicated log orders them afterwards by recording vectors of their
//! lengths. Those are the cuts of Scalog's ordering layer (Ding et al., 2020). Here a cut orders nothing within itself,
//! and also carries the floor, the signal for backpressure, and the gaps of failed programs.
//!
//! The cutter runs beside all three replicas of the cut log, so that a new leader starts with all that the old one
//! knew. Only committed entries are ever observed. One cut is proposed at a time, so a slow disk makes cuts fewer and
//! not later.
//!
//! A log whose disk was trusted by force, or that has noticed a restore, shows up with a new generation of terms, and may have used positions again. No
//! cut is then taken until every log's leader has confirmed its head since, and the next begins a new epoch. So it is when a log has known
//! cuts that were undone.

mod ages;
mod contention;
mod declarations;
mod floor;
mod gaps;
mod health;
mod hosts;
mod moves;
mod pace;
mod rollout;
mod ulimits;
mod upgrade;

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, SystemTime},
};

use cutwater_log_client::{Client, cut_follower::slot};
use cutwater_protocol::{
    BranchId, Cut, EntryId, Epoch,
    catalog::HostReport,
    log::{Reply, Status},
    report::{FloorHold, Progress, Report},
};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId};
use cutwater_topology::{Catalog, Node, NodeKind, Publisher, SourceId};

pub(crate) use self::floor::FLOOR_STEPS;
use self::{
    contention::Contention,
    floor::Floor,
    gaps::GapKeeper,
    health::Health,
    hosts::{LogDisk, Seen},
    moves::Mover,
    pace::Pace,
    rollout::Rollout,
};
use crate::{
    Settings,
    consensus::generation,
    cut_dispatcher::CutDispatcher,
    machine::{Begins, CutEntry, Cuts, Head, StateMachine, encode_entry},
    replica::Replica,
};

/// For how long a leader's confirmation of its log's head is good for the start of an epoch.
const CONFIRMATION_LASTS: Duration = Duration::from_secs(1);

pub(crate) struct Cutter {
    /// Seals cuts in the registry.
    client: Client<(Epoch, Cut)>,
    rollout: Rollout,
    mover: Mover,
    settings: Settings,
    /// By slot.
    observed: Vec<Observed>,
    health: Health,
    contention: Contention,
    floor: Option<Floor>,
    gaps: GapKeeper,
    pace: Pace,
    /// The entry of the last cut that was proposed here.
    proposed: EntryId,
    /// The latest epoch that is known to have lost cuts.
    undone: Option<Epoch>,
}

/// How far a source or the registry is known to have come.
#[derive(Clone, Copy, Default)]
struct Observed {
    /// The latest that it is known to be in. That is the generation of `furthest`, unless the source is held.
    generation: u64,
    furthest: Head,
    /// When its leader last confirmed that no replica is further.
    confirmed: Option<Instant>,
}

/// Records how far one log has come. If it has a new generation, what the others confirmed before that counts no more. They may have
/// noticed the same restore and be electing their leaders, and each would then begin another epoch.
fn observe(logs: &mut [Observed], slot: usize, generation: u64, head: Head) {
    if generation > logs[slot].generation {
        logs.iter_mut().for_each(|log| log.confirmed = None);
    }
    let log = &mut logs[slot];
    (log.generation, log.furthest) = (generation, head).max((log.generation, log.furthest));
}

impl Observed {
    /// Whether the log has left the generation that the cuts have had it in.
    fn needs_epoch(&self, cuts: &Cuts, slot: usize) -> bool {
        self.generation > cuts.generation(slot) && cuts.head(slot) > Head::default()
    }

    /// Whether the next cut is to take its head. A log that was put back from a copy may have a later term and an earlier position.
    fn has_moved(&self, cuts: &Cuts, slot: usize) -> bool {
        self.needs_epoch(cuts, slot)
            || cuts.is_continued_by(slot, self.furthest) && self.furthest.position >= cuts.head(slot).position
    }

    /// The same for a cut that may begin an epoch. That takes an earlier position too, or it would name one that was undone.
    fn is_taken(&self, cuts: &Cuts, slot: usize, begins_epoch: bool) -> bool {
        self.has_moved(cuts, slot) || begins_epoch && cuts.is_continued_by(slot, self.furthest)
    }
}

impl Cutter {
    pub(crate) fn new(io: &mut dyn Io, catalog: &Arc<Catalog>, settings: &Settings) -> Self {
        let (network, layout) = (catalog.network(), &catalog.layout);
        let mut cutter = Cutter {
            client: Client::new(io, layout.clone()),
            rollout: Rollout::new(io, catalog.clone()),
            mover: Mover::new(settings.move_after),
            settings: *settings,
            observed: Vec::new(),
            health: Health::new(layout),
            contention: Contention::new(network, layout),
            floor: None,
            gaps: GapKeeper::new(io.now()),
            pace: Pace::new(settings.pace, network, layout),
            proposed: EntryId::default(),
            undone: None,
        };
        cutter.reconfigure(catalog);
        cutter
    }

    /// Takes a later catalog.
    pub(crate) fn reconfigure(&mut self, catalog: &Arc<Catalog>) {
        let (network, layout) = (catalog.network(), &catalog.layout);
        self.observed_at(network.sources.len());
        let is_of_another_revision =
            |program| !network.programs.contains_key(&program) && catalog.program(program).is_some();
        self.health.reconfigure(layout, is_of_another_revision);
        self.contention.reconfigure(network, layout);
        self.pace.reconfigure(Pace::new(self.settings.pace, network, layout));
        self.rollout.reconfigure(catalog.clone());
    }

    /// Takes an event on a link of `Service::Log` that this node dialed.
    pub(crate) fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.rollout.handle(io, link, event.clone())?;
        self.client.handle(io, link, event)
    }

    /// A replica of a source or of the registry has applied this much.
    pub(crate) fn observe(&mut self, log: Publisher, head: Head) {
        self.observe_held(log, head, generation(head.end.term));
    }

    /// A source is in a later generation than the head at which it is held.
    pub(crate) fn observe_held(&mut self, log: Publisher, head: Head, generation: u64) {
        self.observed_at(slot(log));
        observe(&mut self.observed, slot(log), generation, head);
    }

    /// A log has known cuts that this epoch no longer has.
    pub(crate) fn end_epoch(&mut self, epoch: Epoch) {
        if Some(epoch) > self.undone {
            self.undone = Some(epoch);
            self.observed.iter_mut().for_each(|log| log.confirmed = None);
        }
    }

    /// A log's leader knows that no replica is further than what has been observed.
    pub(crate) fn confirm_head(&mut self, now: Instant, log: Publisher) {
        self.observed_at(slot(log)).confirmed = Some(now);
    }

    /// Takes a report, unless its node is known to have moved since.
    pub(crate) fn on_report(
        &mut self,
        now: Instant,
        link: Link,
        catalog: &Catalog,
        report: Report,
        cuts: &CutDispatcher,
    ) {
        let (node, Report { incarnation, progress, .. }) = (link.peer, &report);
        if catalog.layout.nodes.get(&node).is_some_and(|node| *incarnation < node.incarnation) {
            return;
        }
        let lag = progress.map(|progress| cuts.lag(progress)).unwrap_or_default();
        let lag_of_need = progress.map(|progress| cuts.lag(Progress { cut: progress.needs, ..progress }));
        if let (Some(floor), Some(Progress { epoch, cut, needs })) = (&mut self.floor, *progress)
            && catalog.layout.nodes.get(&node).is_some_and(|node| node.kind == NodeKind::Gateway)
            && epoch == floor.epoch()
        {
            if needs < cut {
                floor.hold(now, needs, Duration::MAX);
            }
            if let Some(FloorHold { cut, lasts: Some(lasts) }) = report.floor_hold {
                floor.hold(now, cut, lasts);
            }
        }
        if let Some(floor) = &mut self.floor
            && progress.is_none_or(|progress| progress.epoch == floor.epoch())
            && catalog.layout.nodes.get(&node).is_some_and(|node| matches!(node.kind, NodeKind::Log { .. }))
            && let Some(FloorHold { cut, .. }) = report.floor_hold
        {
            floor.on_peer_hold(now, node, cut);
        }
        let log = report.log.unwrap_or_default();
        let (is_taking_over, saved) = (log.taking_over > 0, if log.is_catalog_unsaved { 0 } else { report.catalog });
        let available = report.log.map(|log| log.available_bytes);
        let disk = LogDisk { is_hung: log.is_disk_hung, needed: log.needed_bytes, available };
        let seen = Seen { at: now, incarnation: *incarnation, catalog: saved, lag: lag_of_need, is_taking_over, disk };
        self.mover.hosts.on_report(node, seen);
        if let Some(Node { host, .. }) = catalog.layout.nodes.get(&node).filter(|it| it.incarnation == *incarnation) {
            self.rollout.builds.on_node(now, host, &report.build);
        }
        self.contention.on_report(now, node, &report);
        self.pace.review(now, || self.contention.on_path(now));
        self.health.on_report(now, node, report, lag);
        self.gaps.on_report(now, link, catalog, &self.health);
    }

    /// A host's supervisor has said how many processes it has, and how it is.
    pub(crate) fn on_heartbeat(&mut self, now: Instant, host: &str, processes: usize, report: HostReport) {
        self.rollout.builds.on_supervisor(now, host, &report);
        self.mover.hosts.on_supervisor(now, host, processes, report);
    }

    /// Says which catalog this server's replica of the registry has, by the digest of its ids.
    pub(crate) fn set_registry_digest(&mut self, digest: Option<u64>) {
        self.rollout.registry_digest = digest;
    }

    /// A link on which reports came has closed.
    pub(crate) fn on_closed(&mut self, link: Link) {
        self.gaps.on_closed(link);
    }

    /// What a node costs its host, as a [`Balancer`](cutwater_topology::Balancer) wants it.
    pub(crate) fn cost(&self, node: NodeId) -> u64 {
        self.contention.cost(node)
    }

    /// The least time between two cuts, at present.
    pub(crate) fn interval(&self) -> Duration {
        self.pace.interval()
    }

    /// The earliest cut at which this replica has been asked to hold the floor.
    pub(crate) fn floor_held_at(&self) -> Option<Cut> {
        self.floor.as_ref()?.held()
    }

    /// The reply to [`Request::HoldFloor`](cutwater_protocol::log::Request::HoldFloor).
    pub(crate) fn hold_floor(&mut self, now: Instant, replica: &Replica) -> Reply {
        match (&mut self.floor, replica.machine()) {
            (Some(floor), Some(StateMachine::Cuts(cuts))) if cuts.epoch == Some(floor.epoch()) => {
                Reply::FloorHeld { cut: floor.hold_where_due(now, cuts.floor), lasts: self.settings.retention }
            }
            _ => Reply::Unknown,
        }
    }

    pub(crate) fn status(&self, now: Instant, replica: &Replica, cut_dispatcher: &CutDispatcher) -> Reply {
        let Some(StateMachine::Cuts(cuts @ Cuts { epoch: Some(epoch), .. })) = replica.machine() else {
            return Reply::Unknown;
        };
        let (epoch, &Cuts { cut, time, floor, lagging, .. }) = (*epoch, cuts);
        let failures = cuts.failures().map(|(program, failure)| (program, failure.clone())).collect();
        let due = self.floor.as_ref().and_then(|next| next.due(now)).unwrap_or(floor);
        let floor_holders =
            self.health.holders(now, epoch, due, |cut| cut_dispatcher.lag(Progress { epoch, cut, needs: cut }));
        let seal_is_overdue = self.floor.as_ref().is_some_and(|next| next.is_overdue(now, floor));
        let mut nodes = self.health.statuses(now, |node| self.cost(node));
        // A failed program reports cut after cut, but has no rows for any since its gap began.
        for (program, (failure, _)) in cuts.failures() {
            let last = failure.cut.previous();
            let lag = cut_dispatcher.lag(Progress { epoch, cut: last, needs: last });
            for node in self.rollout.catalog.layout.copies(Publisher::Program(program)) {
                nodes.get_mut(&node).into_iter().flatten().for_each(|status| status.lag = status.lag.max(lag));
            }
        }
        Reply::Status(Box::new(Status {
            epoch,
            cut,
            time,
            floor,
            floor_holders,
            seal_is_overdue,
            lagging,
            failures,
            nodes,
            hosts: self.mover.hosts.statuses(now),
            retention: self.settings.retention,
        }))
    }

    /// Moves the floor along, and proposes a cut to the cut log's `replica` if one is due. Says when the next is.
    pub(crate) fn poll(&mut self, io: &mut dyn Io, replica: &mut Replica) -> Instant {
        let Some(StateMachine::Cuts(cuts)) = replica.machine() else { return Instant::NEVER };
        let leads = replica.is_established();
        if let Some(epoch) = cuts.epoch {
            self.advance_floor(io, epoch, cuts, leads);
            self.gaps.ulimits.save(&*io.disk(), io.now());
            self.gaps.ulimits.on_cut(cuts);
        }
        match cuts.epoch.filter(|_| leads) {
            Some(epoch) => {
                self.gaps.forget_removed(epoch, cuts, &self.rollout.catalog);
                self.gaps.lead(io, replica.group.term(), epoch, cuts, replica.head().end < self.proposed);
            }
            None => {
                self.gaps.follow();
                self.mover.follow(io.now(), &self.rollout.catalog.layout, cuts.cut);
            }
        }
        let led = cuts.epoch.filter(|_| leads).map(|epoch| (epoch, cuts));
        let now = io.now();
        let moves = |catalog: &Catalog| {
            self.mover.next_step(now, catalog, self.pace.is_slowed(), |node| self.contention.cost(node))
        };
        let deadline = self.client.poll(io).min(self.rollout.poll(io, &self.health, led, moves));
        if !leads || replica.head().end < self.proposed || !replica.group.takes_proposals() {
            return deadline;
        }
        let moved = self.observed.iter().enumerate().any(|(slot, observed)| observed.has_moved(cuts, slot));
        let moved = moved || self.undone.is_some() && self.undone == cuts.epoch;
        // Reads wait for a leader's first cut.
        let due = self.pace.due(moved || self.gaps.has_verdict() || cuts.entry.term != replica.group.term());
        if io.now() < due {
            return deadline.min(due);
        }
        if let Some(entry) = self.next_entry(io, cuts, replica.group.term()) {
            self.pace.on_cut(io.now());
            self.proposed = replica.group.propose([encode_entry(&entry)].into_iter());
        }
        deadline
    }

    /// A log may be heard of before the catalog that has it.
    fn observed_at(&mut self, slot: usize) -> &mut Observed {
        self.observed.resize(self.observed.len().max(slot + 1), Observed::default());
        &mut self.observed[slot]
    }

    fn advance_floor(&mut self, io: &mut dyn Io, epoch: Epoch, cuts: &Cuts, leads: bool) {
        if self.floor.as_ref().is_some_and(|floor| floor.epoch() != epoch) {
            self.floor = None;
        }
        let floor = self.floor.get_or_insert_with(|| Floor::new(&*io.disk(), io.now(), self.settings.retention, epoch));
        while let Some((sealed, reply)) = self.client.take_reply() {
            floor.on_seal_reply(sealed, &reply);
        }
        if floor.sample(&*io.disk(), io.now(), &self.health, cuts) && leads {
            floor.seal(io, &self.health, &mut self.client, cuts.floor);
        }
        floor.save_holds(io);
    }

    /// The next cut, unless it must begin an epoch and cannot yet.
    fn next_entry(&mut self, io: &mut dyn Io, cuts: &Cuts, term: u64) -> Option<CutEntry> {
        let now = io.now();
        let time = io.wall_clock().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        let Some(floor) = &self.floor else {
            return Some(CutEntry { begins: Begins::Epoch(io.random()), time, ..CutEntry::default() });
        };
        let observed = || self.observed.iter().enumerate();
        let begins_epoch = self.undone == cuts.epoch
            || generation(term) > generation(cuts.entry.term)
            || observed().any(|(slot, log)| log.needs_epoch(cuts, slot));
        let moved = observed().filter(|&(slot, log)| log.is_taken(cuts, slot, begins_epoch));
        let heads = moved.map(|(slot, log)| (slot, log.furthest)).collect();
        if begins_epoch {
            // A log that no cut has anything of, as that of a staged source, may never have had a leader. Nor has one that the
            // catalog has lost by a restore.
            let is_run = |slot: usize| slot == 0 || self.rollout.catalog.source_name(SourceId(slot - 1)).is_some();
            let mut logs = observed().filter(|&(slot, _)| cuts.head(slot) > Head::default() && is_run(slot));
            let confirmed = logs.all(|(_, log)| log.confirmed.is_some_and(|at| now - at < CONFIRMATION_LASTS));
            let held = observed().filter(|(_, log)| log.generation > generation(log.furthest.end.term));
            let held = BTreeMap::from_iter(held.map(|(slot, log)| (slot, log.generation)));
            return confirmed.then(|| {
                let nonce = io.random();
                let begins = if held.is_empty() { Begins::Epoch(nonce) } else { Begins::EpochWhileHeld(nonce, held) };
                CutEntry { begins, time, heads, ..CutEntry::default() }
            });
        }
        let floor = floor.to_publish(now, &self.health, cuts.floor);
        // Only the first cut of an epoch has no branch, by which programs tell that the floor has not risen.
        let has_branch = term == cuts.entry.term && cuts.lineage.branch_at(cuts.cut).is_some();
        let begins = if has_branch { self.gaps.take_verdict(io) } else { Begins::Branch(BranchId(io.random())) };
        Some(CutEntry { begins, time, heads, floor, lagging: self.health.is_lagging(now) })
    }
}

#[cfg(test)]
mod tests {
    use cutwater_protocol::Position;

    use super::*;

    /// Another source has found out first that it was put back, and has asked for the epoch.
    #[test]
    fn only_an_epoch_takes_the_earlier_position_of_a_log_that_was_put_back() {
        let head =
            |term, index| Head { end: EntryId { term, index }, position: Position(index - 1), ..Head::default() };
        let cuts = Cuts { heads: vec![head(5, 20)], ..Cuts::default() };
        let mut logs = [Observed::default()];
        observe(&mut logs, 0, 0, head(9, 15));
        assert_eq!([false, true].map(|begins_epoch| logs[0].is_taken(&cuts, 0, begins_epoch)), [false, true]);
    }

    #[test]
    fn every_log_confirms_its_head_anew_once_one_has_a_new_generation() {
        let mut logs = [Observed { confirmed: Some(Instant::START), ..Observed::default() }; 2];
        for (generation, confirmed) in [(0, Some(Instant::START)), (1, None)] {
            observe(&mut logs, 0, generation, Head::default());
            assert_eq!(logs[1].confirmed, confirmed);
        }
    }
}
