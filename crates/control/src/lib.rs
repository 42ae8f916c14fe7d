//! The controller: learns from their reports how far the nodes have come, and at the cut log's leader acts on that.
//!
//! | module | what it decides | how that takes effect |
//! |---|---|---|
//! | `floor`, `ages`, `archives` | when history may be dropped | in a cut |
//! | `overload` | which sources are throttled, and to what rate | in a message to their servers |
//! | `gaps`, `ulimits`, `predecessors` | where a failed program's gap begins and ends | in a cut |
//! | `hosts`, `moves` | which nodes move, and where to | in a catalog |
//! | `rollout`, `declarations`, `fences` | when a staged revision comes into force | in a catalog |
//! | `upgrade` | when the next format does | in a catalog |
//! | `slack` | whether the nodes wait longer for one another | in the answers to their reports |
//! | `probes` | whether a host is ready, and may stop | in the answer to its probe |
//!
//! It runs beside all three replicas of the cut log, so that a new leader starts with all that the old one knew.

mod ages;
mod archives;
mod declarations;
mod fences;
mod floor;
mod gaps;
mod health;
mod hosts;
mod moves;
mod overload;
mod predecessors;
mod probes;
mod retention;
mod rollout;
mod slack;
mod ulimits;
mod upgrade;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cutwater_log_client::Client;
use cutwater_protocol::{
    ClusterId, Cut, Epoch,
    catalog::{HostReport, ProbeResult},
    log::{
        Reply, Status, Throttles,
        archive::{ArchiveChange, Archives},
    },
    report::{FloorHold, Notice, Progress, Report},
};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId};
use cutwater_sequencer::{Begins, Cuts, Phase, ProgramGaps, Sequencer, Signals};
use cutwater_topology::{Catalog, Node, NodeKind, Publisher};

use self::{
    archives::PendingChanges,
    floor::Floor,
    gaps::GapKeeper,
    health::Health,
    hosts::{LogDisk, Seen},
    moves::Mover,
    overload::Overloads,
    probes::Probes,
    rollout::Rollout,
    slack::Crowding,
};
pub use self::{floor::FLOOR_STEPS, overload::Standing};

/// One replica's controller.
pub struct Controller {
    /// Seals cuts in the registry.
    client: Client<(Epoch, Cut)>,
    rollout: Rollout,
    mover: Mover,
    retention: Duration,
    /// The open links on which log servers have reported.
    log_links: BTreeSet<Link>,
    health: Health,
    overloads: Overloads,
    probes: Probes,
    /// `None` until the first cut.
    floor: Option<Floor>,
    gaps: GapKeeper,
    archive_changes: PendingChanges,
    crowding: Crowding,
    /// The links of the nodes whose slack is to be renewed.
    short_of_slack: Vec<Link>,
}

impl Controller {
    /// History is kept for the `retention`, and nodes leave a host that has been silent for `move_after`.
    pub fn new(io: &mut dyn Io, catalog: &Arc<Catalog>, retention: Duration, move_after: Duration) -> Self {
        let mut controller = Controller {
            client: Client::new(io, catalog.layout.clone()),
            rollout: Rollout::new(io, catalog.clone()),
            mover: Mover::new(move_after),
            retention,
            log_links: BTreeSet::new(),
            health: Health::new(&catalog.layout),
            overloads: Overloads::default(),
            probes: Probes::default(),
            floor: None,
            gaps: GapKeeper::new(io.now()),
            archive_changes: PendingChanges::default(),
            crowding: Crowding::default(),
            short_of_slack: Vec::new(),
        };
        controller.reconfigure(catalog);
        controller
    }

    /// Takes a later catalog.
    pub fn reconfigure(&mut self, catalog: &Arc<Catalog>) {
        let is_of_another_revision =
            |program| !catalog.network().programs.contains_key(&program) && catalog.program(program).is_some();
        self.health.reconfigure(&catalog.layout, is_of_another_revision);
        self.overloads.reconfigure(catalog);
        self.rollout.reconfigure(catalog.clone());
        self.retention = catalog.retention.unwrap_or(self.retention);
        self.floor.iter_mut().for_each(|floor| floor.set_retention(self.retention));
    }

    /// Takes an event on a link of `Service::Log` that this node dialed.
    pub fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.rollout.handle(io, link, event.clone())?;
        self.client.handle(io, link, event)
    }

    /// Whether a report is from a node that is known to have moved since, and so does not count.
    pub fn is_outdated(&self, node: NodeId, report: &Report) -> bool {
        self.rollout.catalog.layout.nodes.get(&node).is_some_and(|node| report.incarnation < node.incarnation)
    }

    /// Takes any other report. `lag_at` says how far behind a node with some progress is, and `standing` what that is in positions.
    pub fn on_report(
        &mut self,
        now: Instant,
        link: Link,
        report: Report,
        lag_at: impl Fn(Progress) -> Duration,
        standing: impl FnOnce(Cut) -> Option<Standing>,
    ) {
        let (node, Report { incarnation, progress, .. }) = (link.peer, &report);
        self.note_holds(now, node, &report);
        self.probes.on_report(link, &report);
        if self.crowding.on_report(now, &self.rollout.catalog.layout, node, &report) {
            self.short_of_slack.push(link);
        }
        self.log_links.extend(report.log.map(|_| link));
        let lag = progress.map(&lag_at).unwrap_or_default();
        let lag_of_need = progress.map(|progress| lag_at(Progress { cut: progress.needs, ..progress }));
        let (catalog, log) = (&self.rollout.catalog, report.log.unwrap_or_default());
        let (is_taking_over, saved) = (log.taking_over > 0, if log.is_catalog_unsaved { 0 } else { report.catalog });
        let available = report.log.map(|log| log.available_bytes);
        let disk = LogDisk { is_hung: log.is_disk_hung, needed: log.needed_bytes, available };
        let is_evaluator = catalog.layout.nodes.get(&node).is_some_and(|it| matches!(it.kind, NodeKind::Query { .. }));
        let lacks_tenants = is_evaluator && report.is_rebuilding;
        let seen = Seen {
            at: now,
            incarnation: *incarnation,
            catalog: saved,
            lag: lag_of_need,
            lacks_tenants,
            is_taking_over,
            disk,
        };
        self.mover.hosts.on_report(node, seen);
        if let Some(Node { host, .. }) = catalog.layout.nodes.get(&node).filter(|it| it.incarnation == *incarnation) {
            self.rollout.builds.on_node(now, host, &report.build);
        }
        self.mover.logs.on_report(now, &report);
        self.overloads.on_report((now, catalog), (node, &report), lag, standing);
        self.health.on_report(now, node, report, lag);
        self.gaps.on_report(now, link, catalog, &self.health);
    }

    fn note_holds(&mut self, now: Instant, node: NodeId, &Report { progress, floor_hold, .. }: &Report) {
        let kind = self.rollout.catalog.layout.nodes.get(&node).map(|node| &node.kind);
        let floor = self.floor.as_mut().filter(|floor| progress.is_none_or(|it| it.epoch == floor.epoch()));
        match (floor, kind, progress, floor_hold) {
            (Some(floor), Some(NodeKind::Gateway), Some(Progress { cut, needs, .. }), _) => {
                if needs < cut {
                    floor.hold(now, needs, Duration::MAX);
                }
                if let Some(FloorHold { cut, lasts: Some(lasts) }) = floor_hold {
                    floor.hold(now, cut, lasts);
                }
            }
            (Some(floor), Some(NodeKind::Log { .. }), _, Some(hold)) => floor.on_peer_hold(now, node, hold.cut),
            _ => {}
        }
    }

    /// A host's supervisor has said how many processes it has, and how it is.
    pub fn on_heartbeat(&mut self, now: Instant, host: &str, processes: usize, report: HostReport) {
        self.rollout.on_heartbeat(host);
        self.rollout.retentions.on_supervisor(now, host, report.retention);
        self.rollout.builds.on_supervisor(now, host, &report);
        self.mover.hosts.on_supervisor(now, host, processes, report);
    }

    /// The answer to a host's probe.
    pub fn probe(&mut self, now: Instant, host: &str) -> ProbeResult {
        self.probes.answer(now, &self.rollout.catalog, &self.health, host)
    }

    /// Says which catalog this server's replica of the registry has, by the digest of its ids.
    pub fn set_registry_digest(&mut self, digest: Option<u64>) {
        self.rollout.registry_digest = digest;
    }

    /// A link on which reports came has closed.
    pub fn on_closed(&mut self, link: Link) {
        self.gaps.on_closed(link);
        self.probes.on_closed(link);
        // Or a log server that has just been restarted would pass for healthy, and the operator would restart the next.
        if self.log_links.remove(&link) && !self.log_links.iter().any(|open| open.peer == link.peer) {
            self.health.forget_progress(link.peer);
        }
    }

    /// The earliest cut at which this replica has been asked to hold the floor.
    pub fn floor_held_at(&self) -> Option<Cut> {
        self.floor.as_ref()?.held()
    }

    /// The reply to [`Request::HoldFloor`](cutwater_protocol::log::Request::HoldFloor), or to a request to hold it `at` a cut.
    pub fn hold_floor(&mut self, now: Instant, cuts: &Cuts, at: Option<Cut>) -> Reply {
        match &mut self.floor {
            Some(floor) if cuts.epoch == Some(floor.epoch()) => {
                let cut = match at {
                    Some(cut) => floor.hold_from(now, cut.max(cuts.floor)),
                    None => floor.hold_where_due(now, cuts.floor),
                };
                Reply::FloorHeld { cut, lasts: self.retention }
            }
            _ => Reply::Unknown,
        }
    }

    /// The reply to [`Request::Archives`](cutwater_protocol::log::Request::Archives).
    pub fn archives(&mut self, cluster: ClusterId, cuts: &Cuts, change: Option<ArchiveChange>) -> Reply {
        change.into_iter().filter(|it| it.is_for(cluster)).for_each(|change| self.archive_changes.add(change));
        let began = cuts.epoch_steady.or(cuts.epoch.map(|epoch| epoch.began)).unwrap_or(0).min(cuts.steady());
        Reply::Archives(Archives { cluster, time: cuts.time, began, floor: cuts.floor, notes: cuts.archives.clone() })
    }

    /// The cut at which the floor waits for an archive.
    fn held_for_archives(&self, now: Instant, cuts: &Cuts) -> Option<Cut> {
        archives::held(cuts).filter(|_| {
            let (catalog, hosts) = (&self.rollout.catalog, &self.mover.hosts);
            let disks =
                || catalog.layout.nodes.keys().filter_map(|&id| Some(hosts.seen(now, &catalog.layout, id)?.disk));
            let is_up = |host: &&String| {
                catalog.layout.nodes_on(host).any(|(id, _)| hosts.seen(now, &catalog.layout, id).is_some())
            };
            let of_hosts =
                catalog.layout.hosts.iter().map(|it| &it.host.name).filter(is_up).filter_map(|it| hosts.free_bytes(it));
            let needed = disks().map(|disk| disk.needed).max().unwrap_or(0);
            archives::has_room(&catalog.network().limits, of_hosts.chain(disks().filter_map(|it| it.available)), needed)
        })
    }

    /// The reply to [`Request::Status`](cutwater_protocol::log::Request::Status).
    pub fn status(
        &self,
        now: Instant,
        cuts: &Cuts,
        sequencer: &Sequencer,
        lag_at: impl Fn(Progress) -> Duration,
    ) -> Reply {
        let &Cuts { epoch: Some(epoch), cut, time, floor, .. } = cuts else { return Reply::Unknown };
        let failures = cuts.failures().map(|(program, failure)| (program, failure.clone())).collect();
        let mut tenant_failures = std::collections::BTreeMap::<_, Vec<_>>::new();
        for (&program, tenants) in &cuts.failed_tenants {
            tenants
                .values()
                .filter(|it| it.gaps.is_open())
                .for_each(|it| tenant_failures.entry(program).or_default().push(it.failure.clone()));
        }
        let age = |failed: &ProgramGaps| failed.gaps.is_open().then(|| cuts.age_of(failed));
        let failure_ages = cuts.failed.iter().filter_map(|(&program, it)| Some((program, age(it)?))).collect();
        let tenant_failure_ages = (cuts.failed_tenants.iter())
            .filter_map(|(&program, tenants)| Some((program, tenants.values().filter_map(age).max()?)))
            .collect();
        let due = self.floor.as_ref().and_then(|next| next.due(now)).unwrap_or(floor);
        let floor_holders = self.health.holders(now, epoch, due, |cut| lag_at(Progress { epoch, cut, needs: cut }));
        let seal_is_overdue = self.floor.as_ref().is_some_and(|next| next.is_overdue(now, &self.health, floor));
        let mut nodes = self.health.statuses(now, |node| sequencer.cost(node));
        // A failed program reports cut after cut, but has no rows for any since its gap began.
        for (program, (failure, _)) in cuts.failures() {
            let last = failure.cut.previous();
            let lag = lag_at(Progress { epoch, cut: last, needs: last });
            for node in self.rollout.catalog.layout.copies(Publisher::Program(program)) {
                nodes.get_mut(&node).into_iter().flatten().for_each(|status| status.lag = status.lag.max(lag));
            }
        }
        Reply::Status(Box::new(Status {
            epoch,
            cut,
            time,
            steady: cuts.steady(),
            floor,
            floor_holders,
            seal_is_overdue,
            throttles: self.throttles(now),
            stale: cuts.stale().collect(),
            failures,
            tenant_failures,
            failure_ages,
            tenant_failure_ages,
            gaps: cuts.failed.iter().map(|(&program, failed)| (program, failed.gaps.clone())).collect(),
            nodes,
            hosts: self.mover.hosts.statuses(now),
            move_waits: self.mover.waits.lasting(),
            archives: cuts.archives.clone(),
            retention: self.retention,
        }))
    }

    /// Moves the floor along, and at the leader judges gaps and changes the catalog. Says when to be polled again.
    pub fn poll(&mut self, io: &mut dyn Io, cuts: &Cuts, phase: Phase, sequencer: &Sequencer) -> Instant {
        let leads = phase != Phase::Following;
        for link in self.short_of_slack.drain(..).filter(|_| leads) {
            io.send(link, &Notice::Crowded);
        }
        if let Some(epoch) = cuts.epoch {
            self.advance_floor(io, epoch, cuts, leads);
            self.gaps.ulimits.save(io);
            self.gaps.ulimits.on_cut(cuts);
        }
        match (cuts.epoch, phase) {
            (Some(epoch), Phase::Leading(term) | Phase::Proposing(term)) => {
                self.gaps.predecessors.review(io.now(), (epoch, cuts.cut), &self.rollout.catalog, &self.health);
                self.gaps.forget_removed(epoch, cuts, &self.rollout.catalog);
                self.gaps.keep_tenants_out(cuts, |program| self.rollout.is_replacing(program));
                self.gaps.lead(io, term, epoch, (cuts, &self.rollout.catalog), phase == Phase::Proposing(term));
            }
            _ => {
                self.gaps.follow();
                self.archive_changes = PendingChanges::default();
                self.mover.follow(io.now(), &self.rollout.catalog.layout, cuts.cut);
            }
        }
        let (now, led) = (io.now(), cuts.epoch.filter(|_| leads).map(|epoch| (epoch, cuts)));
        let moves = |catalog: &Catalog| {
            self.mover.next_step(now, (catalog, &self.health), sequencer.is_slowed(), |it| sequencer.cost(it))
        };
        self.client.poll(io).min(self.rollout.poll(io, &self.health, led, moves))
    }

    /// Whether a program waits to be told of its gaps, which it is only while no cut is in flight.
    pub fn owes_notices(&self) -> bool {
        self.gaps.owes_notices()
    }

    /// The sources that are to be slowed, as they feed a unit that is overloaded.
    pub fn throttles(&self, now: Instant) -> Throttles {
        self.overloads.throttles(now, &self.rollout.catalog, &self.health)
    }

    /// These throttles are in force.
    pub fn on_throttles(&mut self, now: Instant, throttles: &Throttles) {
        self.overloads.on_throttles(now, throttles);
    }

    /// Whether a gap is to begin or to end.
    pub fn has_verdict(&self) -> bool {
        self.gaps.has_verdict()
    }

    /// The floor of the cut after these.
    pub fn next_floor(&self, now: Instant, cuts: &Cuts) -> Cut {
        self.floor.as_ref().map_or(cuts.floor, |floor| floor.to_publish(now, &self.health, cuts.floor))
    }

    /// What the cut after these is to carry.
    pub fn signals(&mut self, now: Instant, cuts: &Cuts) -> Signals<impl FnOnce(&mut dyn Io) -> Begins> {
        let floor = self.next_floor(now, cuts);
        let take_verdict = move |io: &mut dyn Io| match self.gaps.take_verdict(io) {
            Begins::Nothing => self.archive_changes.take(cuts),
            verdict => verdict,
        };
        Signals { floor, take_verdict }
    }

    fn advance_floor(&mut self, io: &mut dyn Io, epoch: Epoch, cuts: &Cuts, leads: bool) {
        if self.floor.as_ref().is_some_and(|floor| floor.epoch() != epoch) {
            self.floor = None;
        }
        let is_due = leads && self.floor.as_ref().is_none_or(|floor| floor.is_sample_due(io.now()));
        let archived = is_due.then(|| self.held_for_archives(io.now(), cuts)).flatten();
        let floor = self.floor.get_or_insert_with(|| Floor::new(&*io.disk(), io.now(), self.retention, epoch));
        if is_due {
            floor.archived = archived;
        }
        while let Some((sealed, reply)) = self.client.take_reply() {
            floor.on_seal_reply(sealed, &reply);
        }
        if floor.sample(&*io.disk(), io.now(), &self.health, cuts) && leads {
            floor.seal(io, &self.health, &mut self.client, cuts.floor);
        }
        floor.save_holds(io);
    }
}
