//! The rollout: takes a staged revision through its steps, at the cut log's leader, which has every node's report and the floor.
//!
//! It is a reconciler: it keeps no state that matters, and finds the next step from the catalog and the reports. Each step is a
//! compare-and-swap in the registry, so a deposed leader, or one whose catalog is stale, does no harm. No answer depends on when
//! a step is taken. A commit that comes too early only makes tenants wait.

use std::{collections::BTreeMap, collections::BTreeSet, sync::Arc, time::Duration};

use cutwater_log_client::Client;
use cutwater_protocol::{
    Cut, Epoch, Gaps,
    catalog::CatalogChange,
    log::{Command, Reply, Request},
    report::{Cause, Report},
};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId};
use cutwater_sequencer::Cuts;
use cutwater_topology::{ByteSize, Catalog, Node, NodeKind, ProgramId, Publisher, RevisionId, SourceId, Staged};

use super::{
    declarations::{Declarations, Verdict},
    fences::Fences,
    health::{FRESH, Health, LastReport},
    retention::Retentions,
    upgrade::{self, Builds},
};

/// The time between two looks at the reports, while there is a step to wait for.
const INTERVAL: Duration = Duration::from_millis(50);
/// A step is taken again if no later catalog has come within this time.
const RETRY: Duration = Duration::from_secs(2);
/// A staged program has caught up once it lags by no more than this.
const CAUGHT_UP: Duration = Duration::from_millis(500);

pub(super) struct Rollout {
    client: Client<RevisionId>,
    declarations: Declarations,
    fences: Fences,
    pub(super) catalog: Arc<Catalog>,
    pub(super) builds: Builds,
    pub(super) retentions: Retentions,
    /// The hosts that have sent a heartbeat while the catalog has had them as joining.
    joined: BTreeSet<String>,
    /// When this node first heard of the staged revision.
    staged_since: Option<(RevisionId, Instant)>,
    /// A staged revision whose commit the registry has refused, and why.
    refused: Option<(RevisionId, String)>,
    next_look: Instant,
    /// The version of the catalog from which it or another leader may have asked for a commit. Only a later version rules that out.
    may_commit_from: Option<u64>,
    /// The digest of the ids of its catalog, and of that in this server's replica of the registry. The registry compares only
    /// versions, and would take a step from an undone catalog that has the same.
    ids_digest: u64,
    pub(super) registry_digest: Option<u64>,
}

impl Rollout {
    pub(super) fn new(io: &mut dyn Io, catalog: Arc<Catalog>) -> Self {
        let client = Client::new(io, catalog.layout.clone());
        Rollout {
            client,
            declarations: Declarations::new(io, &catalog),
            fences: Fences::new(io, &catalog),
            ids_digest: catalog.ids_digest(),
            registry_digest: None,
            may_commit_from: Some(catalog.version),
            catalog,
            builds: Builds::default(),
            retentions: Retentions::default(),
            joined: BTreeSet::new(),
            staged_since: None,
            refused: None,
            next_look: Instant::START,
        }
    }

    pub(super) fn reconfigure(&mut self, catalog: Arc<Catalog>) {
        self.ids_digest = catalog.ids_digest();
        self.declarations.reconfigure(&catalog);
        self.fences.reconfigure(&catalog);
        self.joined.retain(|host| catalog.is_joining(host));
        (self.catalog, self.next_look) = (catalog, Instant::START);
    }

    pub(super) fn on_heartbeat(&mut self, host: &str) {
        self.joined.extend(self.catalog.is_joining(host).then(|| host.to_owned()));
    }

    /// Whether a version of a program is replaced or removed by a revision whose commit may have been asked for.
    pub(super) fn is_replacing(&self, program: ProgramId) -> bool {
        let is_replaced = !self.catalog.network().programs.contains_key(&program);
        (is_replaced || self.may_be_committing())
            && self.catalog.is_superseded(program)
            && !self.catalog.has_dropped(program)
    }

    fn may_be_committing(&self) -> bool {
        self.may_commit_from == Some(self.catalog.version)
    }

    /// Takes an event on a link of `Service::Log` that this node dialed.
    pub(super) fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.declarations.client.handle(io, link, event.clone())?;
        self.fences.client.handle(io, link, event.clone())?;
        self.client.handle(io, link, event)
    }

    /// Takes the next step if it is due. Only the leader is given the cuts. Without a step of its own, it takes
    /// the `other`.
    pub(super) fn poll(
        &mut self,
        io: &mut dyn Io,
        health: &Health,
        led: Option<(Epoch, &Cuts)>,
        other: impl FnOnce(&Catalog) -> Option<Catalog>,
    ) -> Instant {
        let now = io.now();
        while let Some((revision, reply)) = self.client.take_reply() {
            if let Reply::WouldBreak(broken) = reply {
                (self.refused, self.next_look) = (Some((revision, broken.to_string())), now);
            }
        }
        let staged = self.catalog.staged.as_ref().map(|staged| staged.revision.id);
        if staged != self.staged_since.map(|(revision, _)| revision) {
            self.staged_since = staged.map(|revision| (revision, now));
        }
        if led.is_none() {
            self.may_commit_from = Some(self.catalog.version);
        }
        let led = led.filter(|_| self.registry_digest == Some(self.ids_digest));
        self.declarations.poll(io, led.is_some());
        // A gateway that lives is about to get the catalog, and its writes should not be refused meanwhile.
        let has = |gateway, version| health.fresh(now, gateway).is_none_or(|last| last.report.catalog >= version);
        self.fences
            .poll(io, |version| led.is_some() && self.catalog.layout.gateways().iter().all(|&id| has(id, version)));
        // The server's ticks poll it often enough.
        if let Some(led) = led.filter(|_| now >= self.next_look) {
            self.next_look = now + INTERVAL;
            let other = || other(&self.catalog).as_ref().map(CatalogChange::to);
            let step = self.next_step(now, health, led);
            if step.as_ref().is_some_and(|change| Some(change.revision) == staged) {
                self.may_commit_from = Some(self.catalog.version);
            }
            if let Some(change) = step.or_else(other) {
                self.next_look = now + RETRY;
                self.client.submit(io, staged.unwrap_or_default(), Request::Change(Command::SetCatalog(change)), RETRY);
            }
        }
        self.client.poll(io).min(self.declarations.client.poll(io)).min(self.fences.client.poll(io))
    }

    fn next_step(&self, now: Instant, health: &Health, (epoch, cuts): (Epoch, &Cuts)) -> Option<CatalogChange> {
        if let Some(next) = self.catalog.finish_joins(&self.joined) {
            self.joined.iter().for_each(|host| tracing::info!(host, "a host has joined"));
            return Some(CatalogChange::to(&next));
        }
        let floor = (epoch, cuts.floor);
        let (catalog, reports) = (&*self.catalog, Reports { catalog: &self.catalog, health, cuts, now, epoch });
        if let Some((staged, (id, since))) = catalog.staged.as_ref().zip(self.staged_since) {
            let refused = self.refused.as_ref().filter(|(refused, _)| *refused == id).map(|(_, reason)| reason.clone());
            let refused = refused.or_else(|| self.builds.refusal(now, catalog, staged));
            let refused = refused.or_else(|| self.fences.refusal(catalog));
            let refused = refused.or_else(|| reports.failure(staged)).or_else(|| reports.untried(staged));
            let refused = refused.or_else(|| reports.failed_trial(staged));
            let (refused, undeclared) = match self.declarations.verdict(catalog.network(), &staged.revision.network) {
                Verdict::Declared => (refused, self.fences.awaited().and_then(|source| catalog.source_name(source))),
                Verdict::Awaited(source) => (refused, catalog.source_name(source)),
                Verdict::Refused(why) => (Some(why), None),
            };
            if refused.is_none()
                && (FRESH..staged.options.timeout).contains(&(now - since))
                && reports.loads_within_ended_gap(staged)
                && let Some(next) = catalog.restage((epoch, cuts.cut), staged.options.timeout - (now - since))
            {
                tracing::info!(revision = staged.revision.number, "a revision is staged again, after a gap");
                return Some(CatalogChange::guarded(&next, &next));
            }
            let straggler = reports.straggler(staged).map(|node| format!("`{}`", catalog.layout.node(node).name));
            let straggler = straggler.or_else(|| reports.tenant_behind(staged));
            let reason = match (refused, straggler.or(undeclared.map(|source| format!("the log of `{source}`")))) {
                (None, None) => {
                    let next = catalog.switch_writes().unwrap_or_else(|| catalog.commit());
                    return Some(CatalogChange::guarded(&next, catalog));
                }
                (None, Some(late)) => (now - since >= staged.options.timeout)
                    .then(|| format!("{late} did not catch up within {:?}", staged.options.timeout)),
                (reason, _) => reason,
            };
            if let Some(reason) = reason {
                tracing::warn!(revision = staged.revision.number, reason, "a staged revision is discarded");
                return Some(CatalogChange::to(&catalog.discard(reason)));
            }
            // Tenants are kept out of the replaced programs while a commit may arrive. A new version makes the registry refuse it.
            if self.may_be_committing() && !cuts.failed_tenants.is_empty() {
                return Some(CatalogChange::to(&catalog.next()));
            }
        }
        let first_cut = reports.first_cut().filter(|_| self.fences.have_been_tried());
        let next = first_cut.map(|cut| catalog.record_cut((floor.0, cut))).or_else(|| catalog.collect(floor));
        let next =
            next.or_else(|| upgrade::next_step(now, catalog, &self.builds, |node| Some(&reports.of(node)?.report)));
        let next = next.or_else(|| self.fences.next_step(catalog));
        next.or_else(|| self.retentions.next_step(now, catalog)).as_ref().map(CatalogChange::to)
    }
}

/// What the nodes have lately said.
struct Reports<'a> {
    catalog: &'a Catalog,
    health: &'a Health,
    cuts: &'a Cuts,
    now: Instant,
    epoch: Epoch,
}

impl Reports<'_> {
    fn of(&self, node: NodeId) -> Option<&LastReport> {
        self.health.fresh(self.now, node)
    }

    fn is_staged(&self, publisher: Publisher) -> bool {
        matches!(publisher, Publisher::Program(program) if !self.catalog.network().programs.contains_key(&program))
    }

    /// Says which of the staged programs has outgrown its memory or its limit of work, if any has.
    fn failure(&self, staged: &Staged) -> Option<String> {
        self.catalog.layout.iter().find_map(|(id, node)| {
            let NodeKind::Program { program, .. } = node.kind else { return None };
            let new = staged
                .revision
                .network
                .programs
                .get(&program)
                .filter(|_| self.is_staged(Publisher::Program(program)))?;
            let failure = self.of(id)?.report.failure.as_ref().filter(|it| !self.cuts.excuses(it))?;
            let (name, memory, relation) = (&new.name, ByteSize(new.memory), &failure.relation);
            let cut = failure.cut;
            Some(match &failure.cause {
                Cause::Work | Cause::Delay => {
                    format!("the program `{name}` took too much work for cut {cut}, in `{relation}`")
                }
                Cause::Memory { .. } => {
                    format!(
                        "the program `{name}` outgrew its memory of {memory} at cut {cut}, most of all in `{relation}`"
                    )
                }
                Cause::Error { message } => format!("the program `{name}` failed at cut {cut}, as {message}"),
            })
        })
    }

    /// Says which of the staged programs a failed one keeps from being tried, if any. To wait would keep out the revision
    /// that mends it.
    fn untried(&self, staged: &Staged) -> Option<String> {
        let next = &staged.revision.network;
        let untried = self.catalog.network().untried_in(next, |program| self.cuts.gaps(program).is_open());
        let stopped = self
            .catalog
            .network()
            .stopped_in(next, |program| self.cuts.tenants_of(program).any(|(_, it)| it.gaps.is_open()));
        untried.first().map(|untried| untried.reason(next)).or(stopped.first().map(|it| it.reason_of_tenant(next)))
    }

    /// Whether a staged program is still loading at a cut where one that the revision replaces had failed, and that one has
    /// recovered. The rows that it failed of may be gone, and only hold the load up, and with it the floor.
    fn loads_within_ended_gap(&self, staged: &Staged) -> bool {
        let Some((_, at)) = staged.revision.staged_at.filter(|&(epoch, _)| epoch == self.epoch) else { return false };
        let replaced = self.catalog.network().programs.keys().filter(|&&id| self.catalog.is_superseded(id));
        let is_loading = |(id, node): (NodeId, &Node)| {
            matches!(node.kind, NodeKind::Program { program, .. } if self.catalog.span(program).is_staged)
                && self.of(id).is_some_and(|last| last.report.progress.is_none())
        };
        replaced.map(|&id| self.cuts.gaps(id)).any(|gaps| gaps.contains(at) && !gaps.is_open())
            && self.catalog.layout.iter().any(is_loading)
    }

    /// A node that the commit has to wait for: any that lives and is not ready, and a silent one that has no substitute.
    fn straggler(&self, staged: &Staged) -> Option<NodeId> {
        let (id, network, layout) = (staged.revision.id, &staged.revision.network, &self.catalog.layout);
        // A copy has been tried only once it has come out of the gaps of what it reads, which may have ended just now.
        let untried = self.catalog.network().untried_in(network, |program| !self.cuts.gaps(program).is_empty());
        let is_in_gap = |program, last: &LastReport| {
            let mut gaps = untried.iter().filter(|it| it.program == program).map(|it| self.cuts.gaps(it.behind));
            last.report.progress.is_some_and(|progress| gaps.any(|gaps| gaps.contains(progress.cut)))
        };
        // Of each new program's partition and of each shard: one copy, and whether any lives.
        let mut units = BTreeMap::new();
        for (node, kind) in layout.iter().map(|(id, node)| (id, &node.kind)) {
            let last = self.of(node);
            let (unit, is_ready) = match *kind {
                NodeKind::Program { program, partition, .. }
                    if network.programs.contains_key(&program) && self.is_staged(Publisher::Program(program)) =>
                {
                    let is_ready = last.is_none_or(|last| self.has_caught_up(last) && !is_in_gap(program, last));
                    (Some((Some((program, partition)), None)), is_ready)
                }
                NodeKind::Query { shard, .. } => {
                    (Some((None, Some(shard))), last.is_none_or(|last| last.report.prepared == Some(id)))
                }
                // A log takes no write until its replicas have heard one another. Two do without a silent third only as a pair.
                NodeKind::Log { ref logs } if logs.iter().any(|&log| self.is_new_log(staged, log)) => {
                    let has_recovered = |report: &Report| {
                        report.progress.is_some() && report.log.is_none_or(|log| log.catching_up == 0)
                    };
                    (None, last.is_none_or(|last| last.report.catalog >= id.0 && has_recovered(&last.report)))
                }
                NodeKind::Log { .. } | NodeKind::Gateway => (None, last.is_none_or(|last| last.report.catalog >= id.0)),
                _ => continue,
            };
            if !is_ready {
                return Some(node);
            }
            if let Some(unit) = unit {
                units.entry(unit).or_insert((node, false)).1 |= last.is_some();
            }
        }
        units.into_values().find_map(|(node, lives)| (!lives).then_some(node))
    }

    /// Names a tenant that a staged program has yet to take back, and that would only begin to wait with the commit.
    fn tenant_behind(&self, staged: &Staged) -> Option<String> {
        self.catalog.layout.iter().find_map(|(id, node)| {
            let NodeKind::Program { program, .. } = node.kind else { return None };
            let new = staged.revision.network.programs.get(&program)?;
            let report = &self.of(id).filter(|_| self.is_staged(Publisher::Program(program)))?.report;
            // A tenant may fail again at the cut at which it returns.
            let is_behind =
                |gaps: &Gaps| gaps.is_open() || report.progress.is_none_or(|it| gaps.next_bound(it.cut).is_some());
            let absent = self.cuts.tenants_of(program).filter(|(_, it)| is_behind(&it.gaps)).map(|(tenant, _)| tenant);
            let tenant = absent
                .chain(report.failure.iter().flat_map(|it| it.tenants()))
                .find(|it| !self.waits_anyway(it, (staged, program)))?;
            Some(format!("the tenant `{tenant}` of the program `{}`", new.name))
        })
    }

    /// Names a tenant whose trial in a staged program has failed, of rows that the programs in force have served.
    fn failed_trial(&self, staged: &Staged) -> Option<String> {
        self.catalog.layout.iter().find_map(|(id, node)| {
            let NodeKind::Program { program, .. } = node.kind else { return None };
            let new = staged.revision.network.programs.get(&program)?;
            let report = &self.of(id).filter(|_| self.is_staged(Publisher::Program(program)))?.report;
            let (tenant, _) = report.failed_trials.iter().find(|&(tenant, &(epoch, cut))| {
                // No trial is repeated while the rows stay the same. So this one also stands for the cut at which the tenant's last wait ended.
                let gaps = |id| self.gaps_of(id, tenant).cloned().unwrap_or_default().union(&self.cuts.gaps(id));
                let in_force = || self.catalog.network().programs.keys().copied();
                let ends = in_force().filter_map(|id| gaps(id).iter().filter_map(|(_, end)| end).last());
                let cut = ends.fold(cut.max(self.cuts.floor), Cut::max);
                let has_finished = |it: &Report| it.progress.is_some_and(|it| it.epoch == epoch && it.cut >= cut);
                let mut replaced = in_force().filter(|&id| self.catalog.is_superseded(id));
                epoch == self.epoch
                    && has_finished(report)
                    && replaced.all(|id| self.holds_for_each_worker(id, has_finished))
                    && !self.is_held_up(tenant, (staged, program), |id| gaps(id).is_open())
            })?;
            Some(format!(
                "the tenant `{tenant}` of the program `{}` did not catch up, as its rows fail the new rules",
                new.name
            ))
        })
    }

    /// Whether a tenant loses nothing by its gap in a staged program.
    fn waits_anyway(&self, tenant: &str, staged: (&Staged, ProgramId)) -> bool {
        // The cut that ends its gap may have been proposed already.
        let is_returning = |id| self.holds_for_each_worker(id, |report| report.evaluable_tenants.contains_key(tenant));
        self.is_held_up(tenant, staged, |id| {
            self.cuts.gaps(id).is_open() || self.gaps_of(id, tenant).is_some_and(Gaps::is_open) && !is_returning(id)
        })
    }

    /// Whether the programs in force that a tenant `waits` for hold up every view in force that a staged one would.
    /// If it has had a gap in any that the revision replaces, it must wait for one of those.
    fn is_held_up(
        &self,
        tenant: &str,
        (staged, program): (&Staged, ProgramId),
        waits: impl Fn(ProgramId) -> bool,
    ) -> bool {
        let in_force = || self.catalog.network().programs.keys().copied();
        let only_replaced = in_force().any(|id| self.catalog.is_superseded(id) && self.gaps_of(id, tenant).is_some());
        let waiting = self.catalog.network().views_behind_a_tenant(&waits);
        let would_wait = staged.revision.network.views_behind_a_tenant(|id| id == program);
        let mut views = self.catalog.network().views.values().map(|view| &*view.name);
        views.all(|view| waiting.contains(view) || !would_wait.contains(view))
            && in_force().filter(|&id| !only_replaced || self.catalog.is_superseded(id)).any(waits)
    }

    fn gaps_of(&self, program: ProgramId, tenant: &str) -> Option<&Gaps> {
        Some(&self.cuts.failed_tenants.get(&program)?.get(tenant)?.gaps)
    }

    /// Whether each partition of a program has a copy with such a report.
    fn holds_for_each_worker(&self, program: ProgramId, holds: impl Fn(&Report) -> bool) -> bool {
        let mut partitions = BTreeMap::<_, bool>::new();
        for copy in self.catalog.layout.copies(Publisher::Program(program)) {
            *partitions.entry(self.catalog.layout.node(copy).kind.partition().index).or_default() |=
                self.of(copy).is_some_and(|last| holds(&last.report));
        }
        partitions.into_values().all(|holds| holds)
    }

    /// One that only waits for an input that is in force is as prompt as it can be.
    fn has_caught_up(&self, LastReport { report, lag, .. }: &LastReport) -> bool {
        let is_prompt = *lag <= CAUGHT_UP || report.waiting_for.is_some_and(|input| !self.is_staged(input));
        is_prompt && report.progress.is_some_and(|progress| progress.epoch == self.epoch)
    }

    fn is_new_log(&self, staged: &Staged, log: Publisher) -> bool {
        let Publisher::Source(SourceId(source)) = log else { return false };
        let [present, staged] = [self.catalog.network(), &staged.revision.network]
            .map(|network| network.sources.get(source).is_some_and(|source| !source.is_removed));
        staged && !present
    }

    /// The first cut of the present revision, if that has yet to be recorded, and every gateway and log server that lives
    /// knows of the commit. So whoever is told that the revision is in force can use it at any gateway.
    fn first_cut(&self) -> Option<Cut> {
        let present = self.catalog.present();
        if present.in_force_at.is_some() || present.id == RevisionId::FIRST {
            return None;
        }
        let mut first = None;
        for (id, node) in self.catalog.layout.iter() {
            let Some(LastReport { report, .. }) = self.of(id) else { continue };
            if matches!(node.kind, NodeKind::Gateway | NodeKind::Log { .. }) && report.catalog < self.catalog.version {
                return None;
            }
            let is_of_epoch = report.progress.is_some_and(|progress| progress.epoch == self.epoch);
            let seen = report.in_force.filter(|&(revision, _)| revision == present.id && is_of_epoch);
            first = first.into_iter().chain(seen.map(|(_, cut)| cut)).min();
        }
        first
    }
}

#[cfg(test)]
mod tests;
