//! The cutter: learns how far each log and each node has come, and at the cut log's leader proposes the cuts.
//!
//! Logs accept writes independently, and one more replicated log orders them afterwards by recording vectors of their
//! lengths. Those are the cuts of Scalog's ordering layer (Ding et al., 2020). Here a cut orders nothing within itself,
//! and also carries the floor, the signal for backpressure, and the gaps of failed programs.
//!
//! The cutter runs beside all three replicas of the cut log, so that a new leader starts with all that the old one
//! knew. Only committed entries are ever observed. One cut is proposed at a time, so a slow disk makes cuts fewer and
//! not later.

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
use cutwater_topology::{Catalog, Node, NodeKind, Publisher};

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
    cut_dispatcher::CutDispatcher,
    machine::{Begins, CutEntry, Cuts, Head, StateMachine, encode_entry},
    replica::Replica,
};

pub(crate) struct Cutter {
    /// Seals cuts in the registry.
    client: Client<(Epoch, Cut)>,
    rollout: Rollout,
    mover: Mover,
    settings: Settings,
    /// How far each source and the registry are known to have come, by slot.
    observed: Vec<Head>,
    health: Health,
    contention: Contention,
    floor: Option<Floor>,
    gaps: GapKeeper,
    pace: Pace,
    /// The entry of the last cut that was proposed here.
    proposed: EntryId,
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
        let furthest = self.observed_at(slot(log));
        *furthest = head.max(*furthest);
    }

    /// The furthest that has been observed of a log.
    pub(crate) fn furthest(&self, log: Publisher) -> Head {
        self.observed.get(slot(log)).copied().unwrap_or_default()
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
        let moved = self.moved_heads(cuts).next().is_some();
        // Reads wait for a leader's first cut.
        let due = self.pace.due(moved || self.gaps.has_verdict() || cuts.entry.term != replica.group.term());
        if io.now() < due {
            return deadline.min(due);
        }
        let entry = self.next_entry(io, cuts, replica.group.term());
        self.pace.on_cut(io.now());
        self.proposed = replica.group.propose([encode_entry(&entry)].into_iter());
        deadline
    }

    /// A log may be heard of before the catalog that has it.
    fn observed_at(&mut self, slot: usize) -> &mut Head {
        self.observed.resize(self.observed.len().max(slot + 1), Head::default());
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

    /// The slots of the logs that have come further than the latest cut, with their heads.
    fn moved_heads(&self, cuts: &Cuts) -> impl Iterator<Item = (usize, Head)> {
        self.observed.iter().copied().enumerate().filter(|&(slot, head)| head > cuts.head(slot))
    }

    /// The next cut. A cluster's first begins its epoch.
    fn next_entry(&mut self, io: &mut dyn Io, cuts: &Cuts, term: u64) -> CutEntry {
        let now = io.now();
        let time = io.wall_clock().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        let Some(floor) = &self.floor else {
            return CutEntry { begins: Begins::Epoch(io.random()), time, ..CutEntry::default() };
        };
        let heads = self.moved_heads(cuts).collect();
        let floor = floor.to_publish(now, &self.health, cuts.floor);
        // Only the first cut of an epoch has no branch, by which programs tell that the floor has not risen.
        let has_branch = term == cuts.entry.term && cuts.lineage.branch_at(cuts.cut).is_some();
        let begins = if has_branch { self.gaps.take_verdict(io) } else { Begins::Branch(BranchId(io.random())) };
        CutEntry { begins, time, heads, floor, lagging: self.health.is_lagging(now) }
    }
}
