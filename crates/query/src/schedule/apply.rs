//! Applies what ingestion has brought: queues rows, registers and ends queries, and schedules the tenants that are concerned.

use cutwater_datalog::shape::Text;
use cutwater_engine::Patience;
use cutwater_log_client::registry::{QueryAttribute, RegistryRow};
use cutwater_protocol::{Cut, CutRange, Marks, QueryId, log::Verdict};
use cutwater_rows::Sign;
use cutwater_store::parallel::Parallelism;
use cutwater_stream::Delta;
use cutwater_tenant::Published;
use cutwater_topology::{Network, Shard, ViewId};

use super::Tenants;
use crate::{
    backlog::{Backlog, Upstream},
    events::{Pin, PinKind, TenantEvent},
    ingest::{Applied, Ingested, Origin, ViewUpdate},
    revisions::Revisions,
    tenant::{Compiler, QueryText, Tenant},
    tenant_id::TenantId,
};

impl Tenants {
    pub(crate) fn applied(&self) -> Applied<'_> {
        Applied { revisions: &self.revisions, backlog: &self.backlog, history: &self.history }
    }

    pub(crate) fn apply(&mut self, event: Ingested) {
        match event {
            Ingested::Start { cut, revision, resumes, replaced } => {
                self.history.start_at(cut, resumes);
                let replaced = [std::mem::take(&mut self.history.kept.revisions), replaced].concat();
                self.revisions = Revisions::following(replaced, cut, revision);
            }
            Ingested::Registry(origin, delta, None) => self.ingest_registry(origin, delta),
            Ingested::Registry(origin, delta, Some(revision)) => {
                self.revisions.push(delta.cut, revision);
                self.ingest_registry(origin, delta);
                self.fail_broken();
                self.trials.hasten();
            }
            Ingested::ViewOpened { view, is_public } => self.backlog.add_view(view, is_public),
            Ingested::View(view, cut, update) => self.ingest_view(view, cut, update),
            Ingested::Gap { view, cut, marks } => self.mark_view(view, cut, &marks),
            Ingested::PassedGaps(view, gaps) => _ = self.backlog.passed_gaps.insert(view, gaps),
            Ingested::ViewEnded(view) => self.end_view(view),
        }
    }

    fn ingest_view(&mut self, view: ViewId, cut: Cut, update: ViewUpdate) {
        match update {
            ViewUpdate::Partitioned(partitions) => {
                for partition in partitions {
                    let known = self.ids.get(&partition.tenant).copied();
                    if known.is_none() && !self.backlog.is_operators && self.dormant.receive(view, &partition) {
                        continue;
                    }
                    let owner = known.unwrap_or_else(|| self.find_or_create(&partition.tenant));
                    if let Some(fork) = self.forks.of(owner).filter(|fork| !fork.without.contains(&view)) {
                        fork.tenant.receive(view, cut, partition.clone(), &mut self.backlog);
                        self.schedule(owner.fork());
                    }
                    let tenant = self.tenants.get_mut(&owner).expect("just found or created");
                    let is_large = tenant.receive(view, cut, partition, &mut self.backlog);
                    // Rows at or beyond the cut that it waits for do not unblock it, but large ones can be staged ahead.
                    if is_large || tenant.waits_for.is_none_or(|(_, awaited)| cut < awaited) {
                        self.schedule(owner);
                    }
                }
            }
            ViewUpdate::Published(Published { keys, flips }) => {
                self.backlog.publish(view, cut, flips);
                let mut readers = match keys {
                    Some(keys) => self.backlog.interests.readers(view, &keys),
                    None => self.readers(view).collect(),
                };
                readers.extend(self.backlog.public_views[&view].overdrawn(cut));
                for id in readers {
                    self.schedule(id)
                        .expect("a tenant loses its interests before it is removed")
                        .note_public_change(cut);
                }
            }
        }
        self.backlog.views.insert(view, Some(cut));
        self.wake(Upstream::View(view), cut);
    }

    fn mark_view(&mut self, view: ViewId, cut: Cut, marks: &Marks) {
        if self.backlog.gaps.get(&view).map(|gaps| gaps.at(cut)).unwrap_or_default() != *marks {
            self.backlog.gaps.entry(view).or_default().set(cut, marks);
            for id in Vec::from_iter(self.readers(view)) {
                self.schedule(id);
            }
        }
    }

    fn end_view(&mut self, view: ViewId) {
        self.backlog.views.insert(view, Some(Cut(u64::MAX)));
        self.wake(Upstream::View(view), Cut(u64::MAX));
    }

    fn ingest_registry(&mut self, origin: Origin, Delta { cut, mut changes }: Delta) {
        // In the order of the relations, a query's registration precedes its other attributes, and the seal is last.
        changes.sort_by_key(|&(relation, _)| relation);
        for wanted in [Sign::Delete, Sign::Insert] {
            for (relation, changes) in &changes {
                for (sign, row) in changes.iter().filter(|&(sign, _)| sign == wanted) {
                    match (sign, RegistryRow::decode(*relation, row)) {
                        (Sign::Insert, RegistryRow::Seal(seal)) => self.seal(seal, cut),
                        (Sign::Delete, RegistryRow::Seal(_)) | (_, RegistryRow::Revision(_)) => {}
                        (
                            _,
                            RegistryRow::Query {
                                about: QueryAttribute::Acked(epoch, _) | QueryAttribute::GapAnswer { epoch, .. },
                                ..
                            },
                        ) if epoch != origin.epoch => {}
                        (_, RegistryRow::Query { tenant, id, about }) => {
                            self.ingest_attribute(tenant, id, cut, origin, sign, about);
                        }
                    }
                }
            }
        }
        // A manifest is of the registry's first delta.
        self.history.kept = Default::default();
        self.backlog.registry = cut;
        self.wake(Upstream::Registry, cut);
    }

    /// Fails the queries that the latest revision has broken, if the registry has not.
    fn fail_broken(&mut self) {
        for id in Vec::from_iter(self.tenants.keys().copied()) {
            let earlier_events = self.events.len();
            self.tenants[&id].fail_broken(self.revisions.network(), &mut self.history, &mut self.events);
            if self.events.len() > earlier_events {
                self.reconcile_fork(id, earlier_events);
                self.schedule(id);
            }
        }
    }

    /// Applies one row of the registry about a query.
    fn ingest_attribute(
        &mut self,
        name: &str,
        id: QueryId,
        cut: Cut,
        origin: Origin,
        sign: Sign,
        about: QueryAttribute<'_>,
    ) {
        let owner = self.find_or_create(name.as_bytes());
        self.schedule(owner);
        self.schedule(owner.fork());
        let tenant = self.tenants.get_mut(&owner).expect("just found or created");
        if let (Sign::Delete, QueryAttribute::Registered { .. })
        | (Sign::Insert, QueryAttribute::Failed(_) | QueryAttribute::FailedAfter(..)) = (sign, about)
        {
            let quotas = self.revisions.quotas(name, cut);
            tenant.note_departure(id, cut, quotas, self.revisions.network(), &self.backlog);
        }
        let earlier_events = self.events.len();
        let ended = match (sign, about, tenant.queries.get_mut(&id)) {
            (Sign::Insert, QueryAttribute::Registered { text, .. }, _) => {
                if name != Shard::OPERATOR {
                    let views = views_on_demand(self.revisions.network(), &self.backlog, text);
                    self.wanted_views.extend(views.into_iter().map(|view| (view, cut.max(origin.cut))));
                }
                let compiler = Compiler::of(self.revisions.network(), name == Shard::OPERATOR, &mut self.compiler);
                let (restored, patience) = ((cut <= origin.cut).then_some(origin.basis), Patience::new(1));
                let text = QueryText { rules: Text::whole(text), compiler, restored, patience };
                if let Some(fork) = self.forks.of(owner) {
                    fork.tenant.register(
                        id,
                        cut.max(origin.cut),
                        QueryText { patience: Patience::new(1), ..text.clone() },
                    );
                }
                tenant.register(id, cut.max(origin.cut), text);
                tenant.restore(id, &mut self.history);
                if origin.is_late && cut < origin.cut {
                    tenant.queries[&id].pass_over(cut.max(origin.first_cut));
                    let cuts = CutRange { after: origin.first_cut.previous(), through: origin.cut };
                    tenant.verdicts.unlogged_pass = Some(cuts);
                    tenant.pins.late_start = origin.cut;
                }
                false
            }
            (Sign::Delete, QueryAttribute::Registered { .. }, _) => tenant.end(id, None, &mut self.history),
            (Sign::Insert, QueryAttribute::FailedAfter(last, reason), _) => {
                if tenant.defer_failure(id, last.min(cut.previous()), reason) {
                    // It would take the query further.
                    return self.drop_fork(owner);
                }
                tenant.end(id, Some(reason), &mut self.history)
            }
            (Sign::Insert, QueryAttribute::Failed(reason), _) => tenant.end(id, Some(reason), &mut self.history),
            (Sign::Insert, QueryAttribute::Gap(number, first, reason), _) => {
                tenant.obey(id, number, Verdict::Gap { first, reason: reason.to_owned() }, cut, &mut self.events);
                false
            }
            (Sign::Insert, QueryAttribute::Fits(number, work), _) => {
                tenant.obey(id, number, Verdict::Fits { work }, cut, &mut self.events);
                false
            }
            (_, _, Some(query)) => {
                query.apply_attribute(sign, about);
                self.events.extend((about == QueryAttribute::Deleted).then_some(TenantEvent::Deleted(id)));
                match (sign, about) {
                    (_, QueryAttribute::GapAnswer { .. }) => {
                        tenant.pins.are_saved = true;
                        self.upkeep.note_gaps(tenant);
                        self.events.push(TenantEvent::Changed(id));
                    }
                    (Sign::Insert, QueryAttribute::Acked(_, cut)) if cut < self.backlog.sealed => {
                        self.events.push(TenantEvent::PinsDue(vec![Pin {
                            cut,
                            tenant: owner,
                            kind: PinKind::Ack,
                            query: id,
                        }]));
                    }
                    _ => {}
                }
                false
            }
            (_, _, None) => false,
        };
        self.events.extend(ended.then_some(TenantEvent::Ended(id)));
        self.reconcile_fork(owner, earlier_events);
    }

    /// The floor is to rise to `seal`, once the pins below it are archived. The registry says so at `cut`.
    fn seal(&mut self, seal: Cut, cut: Cut) {
        // Only the seal of an earlier epoch can lie ahead.
        if seal > cut {
            return;
        }
        self.backlog.sealed = seal;
        let due = self.tenants.values().flat_map(|tenant| tenant.acks_before(seal)).collect();
        self.events.push(TenantEvent::PinsDue(due));
    }

    /// Finds or makes a tenant.
    fn find_or_create(&mut self, name: &[u8]) -> TenantId {
        if let Some(&id) = self.ids.get(name) {
            return id;
        }
        let id = TenantId(self.next_id);
        let text = str::from_utf8(name).expect("a symbol is text");
        let mut tenant = Tenant::new(
            id,
            text.into(),
            self.revisions.highest_quotas(text, self.catalog.former_quotas()),
            Parallelism::new(self.limits.large_step_work),
        );
        tenant.wake(self.dormant.take(name));
        self.next_id += 1;
        self.ids.insert(name.into(), id);
        self.tenants.insert(id, tenant);
        id
    }
}

/// The clock and the earlier versions of views are followed only once a tenant's query may read them. That is decided as it is
/// registered, since queries are compiled in any order.
fn views_on_demand(network: &Network, backlog: &Backlog, text: &str) -> Vec<ViewId> {
    let mut views = Vec::from_iter(cutwater_datalog::may_read_time(text).then_some(ViewId::CLOCK));
    let mut unopened = network.views.earlier.iter().filter(|(id, _)| !backlog.views.contains_key(id)).peekable();
    if unopened.peek().is_some() {
        let find = network.view_finder(text, false);
        views.extend(unopened.filter_map(|(id, view)| find(&view.name).filter(|found| found == id)));
    }
    views
}
