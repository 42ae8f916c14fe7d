//! The query evaluator: keeps the answers of one shard of tenants up to date, and serves them to gateways.
//!
//! ```text
//!   registry ─┐
//!   view ─────┼─▶ ingest ─▶ schedule ─▶ history ─▶ subscribe ══▶ gateways
//!   view ─────┘               │  ▲         │
//!                             ▼  │         └─▶ archiver ─▶ registry_client ◀═▶ the registry
//!                            tenant
//! ```
//!
//! - [`ingest`] follows the streams, and returns what they bring. The [`backlog`] queues each row for the tenant that owns it.
//! - [`schedule`] picks the tenants that can advance, and runs a task for each, inline or in a worker pool.
//! - [`tenant`] is the state of one tenant: its queries, its frontier, and the task that applies its next cuts.
//! - [`cutwater_history`] keeps every query's diffs since the floor, and [`subscribe`] sends them to the watches.
//! - The [`archiver`] has the registry keep the answers at pins, which are to outlast their diffs.
//! - [`recompute`] evaluates the past answers to which no diffs lead back.
//! - [`spool`] holds the queued rows, and spills them to disk.
//!
//! Each tenant moves through the cuts at its own pace, so a lagging view, a storm or a runaway query delays only the
//! tenants that it concerns. If a view lags for long, a *fork* of each of those goes on with the queries that do not read
//! it, once the registry has noted that. The diffs are a function of the logs alone, so the copies of an evaluator are interchangeable.
//!
//! A query fails only for exceeding its tenant's quota of `rows`, `memory` or `work`. Those are counted from its rules
//! and its data, so every copy reaches the same verdict, and a rebuild at a cut that has been passed reaches none.
//! The query then has a gap, until a trial finds that it fits again.
//! Limits that depend on a copy's speed or disk end no query: see
//! [`LagLimit`] and [`cutwater_history`].
//!
//! No answer is saved. A process loads the views at the cut of its last [`checkpoint`], and keeps the diffs up to there. Without
//! one it fetches that of its [`twin`], or else replays from the floor. It passes over the cuts that it has had a [`shortage`] of memory for.

mod archiver;
mod backlog;
mod checkpoint;
mod events;
mod ingest;
mod recompute;
mod registry_client;
mod reload;
mod revisions;
mod schedule;
mod shortage;
mod spool;
mod subscribe;
mod tenant;
mod tenant_id;
mod twin;

use std::{sync::Arc, time::Duration};

use cutwater_history::Manifest;
use cutwater_log_client::Reporter;
use cutwater_protocol::{
    Cut,
    report::{Progress, Report},
    watch::{HEARTBEAT, Heartbeat, Reply},
};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, Role, Service, deferral::Deferral, is_damage};
use cutwater_topology::{Catalog, Layout, NodeKind, Reconfigure, RevisionId, Shard};

use self::{
    archiver::Archiver,
    checkpoint::Checkpoint,
    events::{ReadResult, Requester, TenantEvent},
    ingest::{InputStreams, PositionReader},
    recompute::Recomputations,
    registry_client::RegistryClient,
    reload::Reload,
    schedule::{LagLimit, Starvation, Tenants},
    shortage::Shortage,
    subscribe::Watches,
    twin::Twins,
};
use crate::backlog::Upstream;

pub use self::shortage::{Gauge, Memory, Reading};

/// A report truncates a tenant's name to this length. A name that comes from rows can be as long as any symbol.
const REPORTED_NAME_BYTES: usize = 256;
/// Tenants that load for longer than this no longer keep their evaluator from being ready.
const LONG_LOAD: Duration = Duration::from_secs(1);

/// One copy of a query evaluator.
pub struct QueryEvaluator {
    inputs: InputStreams,
    tenants: Tenants,
    watches: Watches,
    registry_client: RegistryClient,
    archiver: Archiver,
    recomputations: Recomputations,
    positions: PositionReader,
    checkpoint: Checkpoint,
    reporter: Reporter,
    reload: Reload,
    twins: Twins,
    /// What it last reported of revisions. A rollout waits for that, so a change is reported at once.
    reported: (RevisionId, Option<RevisionId>),
    is_standby: bool,
    deferral: Deferral,
    starvation: Starvation,
    lag: LagLimit,
    shortage: Shortage,
    /// When it first had a tenant that was loading.
    load_began: Option<Instant>,
    startup: Startup,
    next_heartbeat: Instant,
    /// It comes with a report. One that is sent early does not put it off.
    next_upkeep: Instant,
}

/// How far the tenants have come since the evaluator started. It only moves on: a tenant that is slow later is no fault
/// of this copy, and is as slow at the other.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Startup {
    /// They are on their way to the cut at which it started.
    Rebuilding,
    /// They are on their way to this cut, which was the latest when they reached that one.
    CatchingUp(Cut),
    /// This copy can stand in for the other.
    Done,
}

impl Startup {
    fn next(self, tenants: &Tenants, ingested: Option<Cut>) -> Self {
        let is_reached = |cut| ingested >= Some(cut) && !tenants.has_work_before(cut);
        match (self, ingested) {
            (Startup::Rebuilding, Some(latest)) if is_reached(tenants.backlog.replayed) => {
                Startup::CatchingUp(latest).next(tenants, ingested)
            }
            (Startup::CatchingUp(cut), _) if is_reached(cut) => Startup::Done,
            _ => self,
        }
    }
}

impl QueryEvaluator {
    /// The evaluator that the layout says `me` is.
    pub fn new(io: &mut dyn Io, catalog: Arc<Catalog>, me: NodeId) -> Result<Self, Fatal> {
        let layout = catalog.layout.clone();
        let NodeKind::Query { shard, .. } = layout.node(me).kind else {
            return Err(Fatal::config("this is no query evaluator"));
        };
        spool::clear(&*io.disk())?;
        let cores = own_cores(io.cores(), &layout, me);
        let mut tenants = Tenants::new(io, &catalog, cores);
        tenants.backlog.is_operators = shard == Shard::Operator;
        let resume = tenants.history.recover(shard)?;
        Ok(QueryEvaluator {
            checkpoint: Checkpoint::Due,
            reported: Default::default(),
            is_standby: layout.node(me).kind.is_standby(),
            deferral: Deferral::default(),
            starvation: Starvation::new(),
            lag: LagLimit::new(catalog.network().limits.tenant_lag),
            shortage: Shortage::default(),
            load_began: None,
            startup: Startup::Rebuilding,
            recomputations: Recomputations::recover(&*io.disk(), &mut tenants.recomputed)?,
            tenants,
            watches: Watches::default(),
            positions: PositionReader::default(),
            registry_client: RegistryClient::new(io, &catalog),
            archiver: Archiver::default(),
            reporter: Reporter::new(&catalog),
            reload: Reload::new(io.now(), catalog.clone(), me),
            twins: Twins::new(resume.is_some()),
            inputs: InputStreams::new(catalog, me, shard, resume),
            next_heartbeat: Instant::START,
            next_upkeep: Instant::START,
        })
    }

    /// The same evaluator, which saves even a small answer in this many pieces, as it would a large one.
    pub fn saving_in(mut self, pieces: usize) -> Self {
        self.registry_client.pieces = pieces;
        self
    }

    /// The same evaluator, which watches its memory, and starts late if earlier processes have had too little.
    pub fn gauged_by(mut self, io: &mut dyn Io, gauge: Gauge) -> Result<Self, Fatal> {
        self.shortage = Shortage::recover(gauge, &*io.disk())?;
        if self.shortage.calls_for_late_start() {
            tracing::warn!(
                "starts at the latest cut, as it has ended short of memory each time before it had caught up"
            );
            self.inputs = self.inputs.starting_late();
        }
        Ok(self)
    }

    /// Opens the views that queries have just asked for. The registry's next delta may be a revision, which would open one from its own cut.
    fn open_wanted_views(&mut self, io: &mut dyn Io) -> Result<(), Fatal> {
        let QueryEvaluator { inputs, tenants, .. } = self;
        for (view, cut) in std::mem::take(&mut tenants.wanted_views) {
            inputs.open(io, view, cut, tenants.applied())?.into_iter().for_each(|event| tenants.apply(event));
        }
        Ok(())
    }

    /// Dispatches the tenants' events. This runs before any watch is served, so no progress is sent for a query that
    /// has ended.
    fn dispatch_events(&mut self, io: &mut dyn Io) -> Result<(), Fatal> {
        let QueryEvaluator { inputs, tenants, watches, registry_client, archiver, .. } = self;
        for event in std::mem::take(&mut tenants.events) {
            match event {
                TenantEvent::Diffs(diffs) => watches.note_diffs(&diffs),
                TenantEvent::Changed(query) => watches.changed(query),
                TenantEvent::Ended(query) | TenantEvent::Deleted(query) => watches.ended(io, query, tenants),
                TenantEvent::Failed { tenant, query, reason, last_answered } => {
                    registry_client.fail(&tenant, query, reason, last_answered);
                }
                TenantEvent::Judged { tenant, query, number, verdict, failed_at } => {
                    let at = inputs.origin().map(|origin| origin.epoch).zip(failed_at);
                    registry_client.judge(&tenant, query, (number, verdict), at);
                }
                TenantEvent::Held(tenant, petition) => registry_client.petition(tenant, petition),
                TenantEvent::PinsDue(pins) => archiver.add(io.now(), pins),
                TenantEvent::WaitOver { tenant, cut, unless_sealed } => {
                    registry_client.drop_wait(tenant, cut, unless_sealed)
                }
                TenantEvent::FetchAnswer(answer) => registry_client.fetch(answer),
                TenantEvent::OpenView(view, cut) => {
                    inputs.open(io, view, cut, tenants.applied())?.into_iter().for_each(|event| tenants.apply(event));
                }
                TenantEvent::CloseView(tenant, view) => {
                    tenants.drop_fork(tenant);
                    inputs.close(io, view);
                    tenants.backlog.remove_view((tenant, view));
                }
                TenantEvent::CutReached(key) => watches.complete_read(io.now(), key, None),
                TenantEvent::PageRead(key, cut, page) => watches.complete_page(io, key, (cut, page), tenants),
                TenantEvent::PagePutOff(key) => watches.put_off(io, key, tenants),
                TenantEvent::ReadSuspended(key) => watches.suspend_read(io, key, tenants),
                TenantEvent::ReadCompleted(result @ ReadResult { requester: Requester::Watch(key), .. }) => {
                    watches.complete_read(io.now(), key, Some(result));
                }
                TenantEvent::ReadCompleted(ReadResult { requester: Requester::Save(pin), cut, parts }) => {
                    archiver.on_read((pin, cut), &parts, tenants, registry_client)?;
                }
            }
        }
        Ok(())
    }

    fn heartbeat(&mut self, now: Instant) -> Heartbeat {
        let Some(origin) = self.inputs.origin() else { return Heartbeat::default() };
        let busy = self.tenants.slowest_busy();
        if self.tenants.is_loading_before(origin.cut) {
            // The others are not to wait for a long load. With no streams it trails a copy that has loaded all of its tenants.
            let is_long = now - *self.load_began.get_or_insert(now) >= LONG_LOAD;
            return Heartbeat { epoch: is_long.then_some(origin.epoch), ..Heartbeat::default() };
        }
        let backlog = &self.tenants.backlog;
        let all = &self.tenants.revisions.network().views;
        // Two copies need not follow the same earlier versions, so a view counts with its slowest.
        let views = all.iter().map(|(&id, view)| {
            let earlier = all.earlier.iter().filter(|(_, earlier)| earlier.name == view.name);
            earlier.filter_map(|(id, _)| backlog.views.get(id).copied()).fold(backlog.upper(id), Option::min)
        });
        let streams = std::iter::once(Some(backlog.registry)).chain(views).collect();
        Heartbeat { epoch: Some(origin.epoch), streams, tenants: busy.unwrap_or(backlog.registry) }
    }

    /// The evaluator's lag is that of its streams. One busy tenant holds the floor for a while, but must not have writes refused.
    fn report(&mut self, io: &mut dyn Io) -> Result<Report, Fatal> {
        let stats = self.tenants.stats(io);
        let floor_limit = self.inputs.floor_limit(self.tenants.applied());
        let (ingested, stream) = self.tenants.backlog.slowest();
        let oldest = self.lag.oldest(io.now(), ingested.unwrap_or_default());
        self.tenants.backlog.released = oldest;
        // Until a late start has succeeded, no subscriber can go on from the cuts before it.
        let late = self.inputs.origin().filter(|origin| origin.is_late && self.startup != Startup::Done);
        let floor_limit = late.map_or(floor_limit, |origin| floor_limit.min(origin.first_cut.max(oldest)));
        let upper =
            self.archiver.review((io.now(), self.lag.limit, oldest), &mut self.tenants, &mut self.registry_client)?;
        let slowest = stats.slowest.map(|(cut, name)| (cut.max(oldest), name)).filter(|&(cut, _)| Some(cut) < ingested);
        let progress = self.inputs.origin().zip(ingested).map(|(origin, cut)| Progress {
            epoch: origin.epoch,
            cut,
            needs: slowest.as_ref().map_or(cut, |&(needs, _)| needs).min(floor_limit),
        });
        let own = [("watches", self.watches.len() as u64), ("failed_queries_total", self.registry_client.given_up)];
        let counters = stats.counters.into_iter().chain(own);
        let counters = counters.map(|(name, value)| (name.to_owned(), value)).collect();
        let slowest_tenant = slowest.map(|(_, name)| name[..name.floor_char_boundary(REPORTED_NAME_BYTES)].to_owned());
        let waiting_for = self.inputs.waiting_for(stream, self.tenants.applied());
        let (in_force, prepared) =
            (self.inputs.origin().map(|_| self.tenants.revisions.latest()), self.inputs.prepared());
        let is_rebuilding = self.startup != Startup::Done;
        Ok(Report {
            progress,
            // A tenant that has yet to come to a cut does not know its waits up to there.
            upper: Some(progress.map_or(Cut(0), |progress| upper.min(progress.needs))),
            waiting_for,
            in_force,
            prepared,
            slowest_tenant,
            is_rebuilding,
            counters,
            ..Report::default()
        })
    }
}

impl Reconfigure for QueryEvaluator {
    fn reconfigure(&mut self, io: &mut dyn Io, catalog: &Arc<Catalog>) -> Result<(), Fatal> {
        self.reload.catalog = catalog.clone();
        if self.reload.is_pending() {
            return Ok(());
        }
        self.reporter.reconfigure(catalog);
        self.tenants.reconfigure(catalog);
        self.inputs.reconfigure(io, catalog.clone(), self.tenants.applied()).or_else(|it| self.reload.begin(io, it))
    }
}

impl Role for QueryEvaluator {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        if self.reload.is_pending() {
            io.close(link);
            return Ok(());
        }
        self.route(io, link, event)
            .inspect_err(|fatal| review_manifest(io, fatal))
            .or_else(|it| self.reload.begin(io, it))
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        if self.reload.is_pending() {
            return self.finish_reload(io);
        }
        let deadline = self.advance(io).inspect_err(|fatal| review_manifest(io, fatal));
        deadline.or_else(|fatal| self.reload.begin(io, fatal).map(|()| Instant::START))
    }
}

/// Removes the manifest, if the next process might stop for the same reason.
fn review_manifest(io: &mut dyn Io, fatal: &Fatal) {
    if matches!(fatal, Fatal::Restored(_) | Fatal::OtherGaps) || matches!(fatal, Fatal::Io(error) if is_damage(error)) {
        _ = Manifest::remove(&*io.disk());
    }
}

impl QueryEvaluator {
    fn route(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        match link.service {
            Service::Stream if self.recomputations.owns(link) => self.recomputations.handle(io, link, event),
            Service::Stream if self.positions.owns(link) => self.positions.handle(io, link, event)?,
            Service::Stream if link.dialed => self.inputs.handle(io, link, event, self.tenants.applied())?,
            Service::Relay if link.dialed => self.inputs.handle_relay(io, link, event)?,
            Service::Log if link.dialed => self.registry_client.handle(io, link, event)?,
            Service::Transfer => self.twins.handle(io, link, event)?,
            Service::Report if link.dialed => _ = self.reporter.handle(io, link, &event)?,
            Service::Watch => self.watches.handle(io.now(), link, event, &mut self.tenants)?,
            _ => io.close(link),
        }
        Ok(())
    }

    /// Ingests a round if one is due, and runs tenants. Returns by when to look for finished tasks.
    fn work(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        if self.tenants.is_between_rounds() {
            while let Some(events) = self.inputs.ingest(io, self.tenants.applied())? {
                events.into_iter().for_each(|event| self.tenants.apply(event));
                self.open_wanted_views(io)?;
            }
            self.tenants.raise_floor(self.inputs.floor(), || self.watches.unsent());
            self.tenants.gather(self.inputs.has_more(self.tenants.applied()));
        }
        Ok(self.tenants.poll(io, &mut self.deferral)?)
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        let fetching = self.poll_twins(io)?;
        let yields = self.is_standby && self.watches.len() == 0 && !self.starvation.is_starved;
        self.deferral.set_unread_standby(io, yields);
        if self.is_standby {
            self.inputs.set_read(io.now(), self.watches.len() > 0);
        }
        if self.deferral.is_unread_standby() && self.inputs.is_held_up(io.now()) {
            self.deferral.note_wait(io);
        }
        let has_started = self.startup == Startup::Done;
        let rest = has_started.then(|| self.deferral.rest(io)).flatten().inspect(|_| self.tenants.rest());
        let collection = rest.map_or_else(|| self.work(io), Ok)?;
        let collection = collection.min(self.deferral.claim(io, has_started && self.tenants.is_busy()));
        self.dispatch_events(io)?;
        let mut deadline = if self.twins.is_fetching() { fetching } else { self.inputs.poll(io) }.min(collection);
        if let Some(origin) = self.inputs.origin() {
            deadline = deadline.min(self.registry_client.poll(io, origin.epoch, &mut self.tenants)?);
            self.archiver.poll(io.now(), &mut self.tenants, &mut self.registry_client);
            deadline = deadline.min(self.watches.poll(io, origin, self.inputs.lineage(), &mut self.tenants)?);
        }
        for link in std::mem::take(&mut self.watches.probes) {
            let Heartbeat { epoch, tenants, .. } = self.heartbeat(io.now());
            // The tenants of a view that is held up may have a storm before them.
            let reached = self.tenants.backlog.slowest().0.min(Some(tenants));
            io.send_positional(link, &vec![Reply::Probed(epoch.zip(reached))]);
        }
        if io.now() >= self.next_heartbeat {
            self.next_heartbeat = io.now() + HEARTBEAT;
            // A view's snapshot is copied thrice on its way into the tables.
            if self.startup == Startup::Rebuilding {
                io.release_memory();
            }
            self.tenants.sample_registry(io.now());
            let heartbeat = self.heartbeat(io.now());
            self.watches.send_heartbeat(io, heartbeat);
            let is_awaited =
                |tenants: &Tenants, view| self.inputs.waiting_for(Upstream::View(view), tenants.applied()).is_some();
            self.tenants.review_forks(io.now(), self.watches.queries(), is_awaited);
        }
        let is_due = io.now() >= self.next_upkeep;
        if is_due {
            if self.is_standby {
                self.starvation.review(io.now(), &self.inputs, &self.tenants);
            }
            self.tenants.maintain(io)?;
            self.recomputations.maintain(
                io,
                &self.inputs,
                &mut self.tenants,
                (&mut self.archiver, &mut self.registry_client),
            )?;
        }
        let revisions = (self.tenants.revisions.latest().0, self.inputs.prepared());
        let startup = self.startup;
        // That may look at every tenant, so it is not done at each poll while some are at work.
        if startup != Startup::Done && (is_due || !self.tenants.has_more() && self.tenants.slowest_busy().is_none()) {
            self.startup = startup.next(&self.tenants, self.tenants.backlog.slowest().0);
        }
        match (startup, self.startup) {
            (Startup::Done, _) => {}
            (_, Startup::Done) => self.shortage.end(&*io.disk())?,
            _ => deadline = deadline.min(self.shortage.watch(io.now(), &*io.disk())),
        }
        let has_news = self.startup != startup || self.archiver.has_news(&self.tenants);
        if std::mem::replace(&mut self.reported, revisions) != revisions || has_news || is_due {
            self.reporter.expedite();
            let report = self.report(io)?;
            let next = self.reporter.poll(io, || report);
            self.next_upkeep = if is_due { next } else { self.next_upkeep };
        }
        deadline = deadline.min(self.recomputations.poll(io, &self.inputs, &mut self.tenants));
        deadline = deadline.min(self.positions.poll(io, &self.inputs, self.tenants.operator()));
        if is_due {
            self.checkpoint.maintain(io.now(), &self.inputs, &mut self.tenants);
        }
        let is_spilling = self.tenants.spill(io)?;
        self.checkpoint.poll(io, &mut self.tenants, &self.registry_client)?;
        let has_work = || self.tenants.has_more() || self.inputs.has_more(self.tenants.applied());
        let has_more = is_spilling || rest.is_none() && has_work();
        let deadline = self.inputs.origin().map_or(deadline, |_| deadline.min(self.registry_client.next_due()));
        Ok(if has_more || self.archiver.has_more() {
            Instant::START
        } else {
            deadline.min(self.next_heartbeat).min(self.next_upkeep)
        })
    }
}

/// An evaluator's share of its host's cores, which is at least two. Standby copies get what the first ones leave, and do not count.
fn own_cores(cores: usize, layout: &Layout, me: NodeId) -> usize {
    let is_first = |kind: &NodeKind| matches!(kind, NodeKind::Query { shard: Shard::Tenants { .. }, copy: 0 });
    let sharers =
        layout.nodes.values().filter(|node| node.host == layout.node(me).host && is_first(&node.kind)).count();
    (cores / sharers.max(1)).max(2)
}

/// The earlier of two cuts, or whichever there is.
fn earliest(one: Option<Cut>, other: Option<Cut>) -> Option<Cut> {
    one.into_iter().chain(other).min()
}
