//! Decides which tenants have a [fork](crate::query::tenant::Fork), and whether it or its tenant serves a watch.
//!
//! A program may take minutes to fail, and nothing tells it from a slow one until then. So the rule is about any view that
//! lags: a tenant that waits for one is forked, if it has a watch that reads no such view.
//!
//! A storm makes views lag too, for a second or two, and needs the cores that forks would take. So forks are made out of an
//! allowance of rows, the smallest first. It starts small and doubles while the lag lasts, like TCP's window in slow start.
//!
//! A watch sees one cut for all its queries. That is the fork's if the fork has them all and is ahead, and else the tenant's.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cutwater_protocol::{Cut, QueryId};
use cutwater_runtime::Instant;
use cutwater_topology::ViewId;

use super::{LagLimit, Tenants};
use crate::{
    backlog::Upstream,
    events::{ReadRequest, TenantEvent},
    tenant::{Fork, Tenant},
    tenant_id::TenantId,
};

/// A view lags once it is this far behind the registry.
const VIEW_LAG: Duration = Duration::from_secs(1);
/// How many rows forks may copy and derive as soon as a view lags, and the time in which that allowance doubles.
const FIRST_ALLOWANCE: u64 = 1 << 17;
const DOUBLING_TIME: Duration = Duration::from_millis(500);

pub(super) struct Forks {
    /// By their own ids. A tenant has at most one.
    pub(super) all: BTreeMap<TenantId, Fork>,
    /// How many have been made.
    pub(super) made: u64,
    lag: LagLimit,
    /// For each view that has no snapshot yet, the registry's cut when that was first seen.
    loading: BTreeMap<ViewId, Cut>,
    /// While any view is awaited.
    allowance: Option<Allowance>,
}

struct Allowance {
    since: Instant,
    spent: u64,
}

impl Allowance {
    /// Spends so many rows, if it has them by now.
    fn spend(&mut self, now: Instant, rows: u64) -> bool {
        let doublings = (now - self.since).as_millis() / DOUBLING_TIME.as_millis();
        let has_them = self.spent + rows <= FIRST_ALLOWANCE << doublings.min(40);
        self.spent += if has_them { rows } else { 0 };
        has_them
    }
}

impl Forks {
    pub(super) fn new() -> Self {
        Forks { all: BTreeMap::new(), made: 0, lag: LagLimit::new(VIEW_LAG), loading: BTreeMap::new(), allowance: None }
    }

    pub(super) fn tenants(&self) -> impl Iterator<Item = &Tenant> {
        self.all.values().map(|fork| &fork.tenant)
    }

    /// A tenant's fork, unless that has been dropped.
    pub(super) fn of(&mut self, tenant: TenantId) -> Option<&mut Fork> {
        self.all.get_mut(&tenant.fork()).filter(|fork| !fork.is_dropped)
    }
}

impl Tenants {
    /// A tenant or its fork, whichever has come further with all of these queries.
    pub(crate) fn foremost(&self, id: TenantId, queries: &[QueryId]) -> &Tenant {
        let tenant = self.get(id).expect("a tenant with a query");
        let fork = self.forks.all.get(&id.fork()).filter(|fork| fork.tenant.cut > tenant.cut && fork.has(queries));
        fork.map_or(tenant, |fork| &fork.tenant)
    }

    /// Makes and drops forks. `is_awaited` tells whether it is a view's publisher that is behind, and not this evaluator.
    pub(crate) fn review_forks<'w>(
        &mut self,
        now: Instant,
        watches: impl Iterator<Item = (TenantId, &'w [QueryId])>,
        is_awaited: impl Fn(&Tenants, ViewId) -> bool,
    ) {
        let recent = self.forks.lag.oldest(now, self.backlog.registry);
        let lagging = self.views_behind(recent);
        for id in Vec::from_iter(self.forks.all.keys().map(|id| id.parent())) {
            if !self.needs_its_fork(id, &lagging, recent) {
                self.drop_fork(id);
            } else if self.forks.all[&id.fork()].tenant.cut <= self.tenants[&id].cut {
                // It may be long at its rebuild, and its tenant has perhaps come to some of its reads.
                self.route_reads(id);
            }
        }
        let awaited = BTreeSet::from_iter(lagging.iter().copied().filter(|&view| is_awaited(self, view)));
        if awaited.is_empty() {
            self.forks.allowance = None;
            return;
        }
        let waits =
            |tenant: &Tenant| matches!(tenant.waits_for, Some((Upstream::View(it), _)) if awaited.contains(&it));
        let mut held_back = BTreeSet::new();
        for (id, queries) in watches {
            let Some(tenant) = self.get(id).filter(|tenant| waits(tenant) && !held_back.contains(&id)) else {
                continue;
            };
            let reads = |views: &BTreeSet<_>| queries.iter().any(|&query| tenant.query_reads(query, views));
            // Other views may lag now than when it was forked. A fork that is still at work is left to it.
            let is_of_no_use = |fork: &Fork| waits(&fork.tenant) || !fork.tenant.is_in_task() && reads(&fork.without);
            if !reads(&lagging) && self.forks.all.get(&id.fork()).is_none_or(is_of_no_use) {
                held_back.insert(id);
            }
        }
        let (forked, unforked) =
            held_back.into_iter().partition::<Vec<_>, _>(|id| self.forks.all.contains_key(&id.fork()));
        forked.into_iter().for_each(|id| self.drop_fork(id));
        self.make_forks(now, unforked, &lagging);
    }

    /// Has as many of these tenants forked as the allowance pays for.
    fn make_forks(&mut self, now: Instant, ids: Vec<TenantId>, lagging: &BTreeSet<ViewId>) {
        let may_lead = |id: &TenantId| self.tenants[id].cut >= self.tenants[id].forks_from;
        let by_size = BTreeSet::from_iter(
            ids.into_iter().filter(may_lead).map(|id| (self.tenants[&id].rows_to_fork(lagging), id)),
        );
        let allowance = self.forks.allowance.get_or_insert(Allowance { since: now, spent: 0 });
        for (_, id) in Vec::from_iter(by_size.into_iter().take_while(|&(rows, _)| allowance.spend(now, rows))) {
            let tenant = self.schedule(id).expect("a tenant that waits");
            tenant.to_fork = Some(lagging.iter().copied().filter(|&view| tenant.reads(view)).collect());
        }
    }

    /// Drops a tenant's fork, if it has one.
    pub(crate) fn drop_fork(&mut self, id: TenantId) {
        if let Some(fork) = self.forks.of(id) {
            fork.drop_all(&mut self.backlog, &mut self.history);
            self.route_reads(id);
        }
    }

    /// Who is to serve a read at a cut: a tenant, or its fork.
    pub(super) fn route(&self, id: TenantId, cut: Cut, request: &ReadRequest) -> TenantId {
        let Some((fork, tenant)) = self.forks.all.get(&id.fork()).zip(self.get(id)) else { return id };
        if cut.max(self.history.start).max(fork.tenant.cut) > tenant.cut && fork.has(request.queries()) {
            id.fork()
        } else {
            id
        }
    }

    /// Routes the pending reads of a tenant's watches anew.
    pub(super) fn route_reads(&mut self, id: TenantId) {
        let reads = [id, id.fork()].map(|id| self.schedule(id).map(Tenant::take_watches_reads));
        for ((cut, requester), request) in reads.into_iter().flatten().flatten() {
            self.request_read(id, cut, requester, request);
        }
    }

    /// Before a fork's step. It reads the history, which only its tenant keeps.
    pub(super) fn prepare_fork(&mut self, id: TenantId) {
        let Some((fork, tenant)) = self.forks.of(id).zip(self.tenants.get(&id)) else { return };
        fork.tenant.catch_up(&self.backlog);
        if !fork.tenant.owes_a_read() {
            return;
        }
        fork.follow_history(tenant);
        if fork.tenant.cut <= tenant.cut {
            self.route_reads(id);
        }
    }

    /// Deals with the events that a tenant or a fork has added to so many. Of a fork's, only its results count.
    pub(super) fn reconcile_fork(&mut self, id: TenantId, earlier_events: usize) {
        let Some(fork) = self.forks.all.get_mut(&id.fork()) else { return };
        if !id.is_fork() {
            let mut has_lost_any = false;
            for event in &self.events[earlier_events..] {
                if let &TenantEvent::Ended(query) = event {
                    has_lost_any |= fork.tenant.end(query, None, &mut self.history);
                }
            }
            if has_lost_any {
                self.route_reads(id);
            }
            return;
        }
        let is_result = |event: &TenantEvent| {
            use TenantEvent::{Changed, CutReached, Diffs, PagePutOff, PageRead, ReadCompleted, ReadSuspended};
            matches!(
                event,
                Diffs(_)
                    | Changed(_)
                    | CutReached(_)
                    | ReadSuspended(_)
                    | ReadCompleted(_)
                    | PageRead(..)
                    | PagePutOff(_)
            )
        };
        if self.events.extract_if(earlier_events.., |event| !is_result(event)).count() > 0 {
            fork.shed_queries(&mut self.history);
            self.route_reads(id.parent());
        }
    }

    /// The views that have not come to a cut.
    fn views_behind(&mut self, cut: Cut) -> BTreeSet<ViewId> {
        let (backlog, loading) = (&self.backlog, &mut self.forks.loading);
        loading.retain(|view, _| backlog.views.get(view) == Some(&None));
        let is_behind = |&(&view, upper): &(&ViewId, &Option<Cut>)| match *upper {
            Some(upper) => upper < cut,
            None => *loading.entry(view).or_insert(backlog.registry) < cut,
        };
        backlog.views.iter().filter(is_behind).map(|(&view, _)| view).collect()
    }

    fn needs_its_fork(&mut self, id: TenantId, lagging: &BTreeSet<ViewId>, recent: Cut) -> bool {
        let Some((fork, tenant)) = self.forks.of(id).zip(self.tenants.get_mut(&id)) else { return false };
        tenant.catch_up(&self.backlog);
        let is_behind = tenant.cut < fork.tenant.cut.min(recent) || lagging.iter().any(|&view| tenant.reads(view));
        // It cannot skip to the floor as its tenant has, so nothing else would bound its backlog.
        let is_left_behind = fork.tenant.cut.next() < tenant.cut.min(self.history.floor);
        is_behind && !is_left_behind
    }
}
