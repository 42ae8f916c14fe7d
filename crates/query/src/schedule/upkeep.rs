//! What is done for the tenants once a second, and when the floor rises: statistics, quotas of history, and waits.
//!
//! A tenant changes only if it is scheduled. So the totals, and the sets of those that need attention, are kept up at its steps,
//! and a second costs nothing for an idle tenant. Its `cut` is then out of date, until [`Tenant::catch_up`].

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use cutwater_protocol::{Cut, QueryId};
use cutwater_runtime::Io;

use super::{Tenants, find};
use crate::{events::Pin, tenant::Tenant, tenant_id::TenantId};

/// The counters that are sums over the tenants.
const SUMS: [&str; 5] = ["queries", "suspended_queries", "view_rows", "derived_rows", "undefined_expressions_total"];
const VIEW_ROWS: usize = 2;
pub(crate) type Counts = [u64; SUMS.len()];

#[derive(Default)]
pub(super) struct Upkeep {
    totals: Counts,
    /// The tenants whose history may be beyond their quota.
    long_histories: BTreeSet<TenantId>,
    /// Those that have had gaps or archived waits at their last review, or since.
    pub(super) with_gaps: BTreeSet<TenantId>,
    /// Those that keep answers in order, for pages.
    pub(super) with_orders: BTreeSet<TenantId>,
}

/// What the evaluator reports of its tenants.
pub(crate) struct Stats {
    /// The cut and the name of the slowest tenant, unless all are as far as the slowest stream.
    pub(crate) slowest: Option<(Cut, Arc<str>)>,
    pub(crate) counters: Vec<(&'static str, u64)>,
}

impl Upkeep {
    /// Takes note of what has changed in a tenant.
    pub(super) fn note(&mut self, tenant: &mut Tenant) {
        let Tenant { queries, suspensions, usage, .. } = &*tenant;
        let counts = [queries.len() as u64, suspensions.len() as u64, usage.view_rows, usage.rows, usage.undefined];
        self.recount(tenant, counts);
        self.note_history(tenant);
    }

    /// The same for its history and its gaps alone. Its fork adds to the history while it has no step.
    pub(super) fn note_history(&mut self, tenant: &Tenant) {
        if tenant.history_bound as u64 > tenant.quotas.history {
            self.long_histories.insert(tenant.id);
        }
        self.note_gaps(tenant);
    }

    /// The same for its gaps alone. The floor must not hear of a tenant's cut before its waits up to there are known.
    pub(super) fn note_gaps(&mut self, tenant: &Tenant) {
        if tenant.has_gaps() {
            self.with_gaps.insert(tenant.id);
        }
    }

    /// A tenant is removed. Its undefined expressions stay in the total.
    pub(super) fn forget(&mut self, tenant: &mut Tenant) {
        self.recount(tenant, [0, 0, 0, 0, tenant.usage.undefined]);
        self.long_histories.remove(&tenant.id);
        self.with_gaps.remove(&tenant.id);
    }

    fn recount(&mut self, tenant: &mut Tenant, counts: Counts) {
        let earlier = std::mem::replace(&mut tenant.counted, counts);
        self.totals = std::array::from_fn(|index| self.totals[index] + counts[index] - earlier[index]);
    }
}

impl Tenants {
    /// Drops the history up to the floor. `unsent` gives, by query, the earliest cut after which a watch needs the diffs.
    pub(crate) fn raise_floor(&mut self, floor: Cut, unsent: impl FnOnce() -> BTreeMap<QueryId, Cut>) {
        if floor > std::mem::replace(&mut self.history.floor, floor) {
            let unsent = unsent();
            for tenant in self.tenants.values_mut() {
                tenant.catch_up(&self.backlog);
                tenant.raise_floor(&unsent, &mut self.history);
            }
        }
        self.history.review_reserve(|| self.backlog.slowest().0);
    }

    /// Has the waits that are over dropped, and returns the pins of those that are due.
    pub(crate) fn review_waits(&mut self) -> Vec<Pin> {
        let mut due = Vec::new();
        for id in std::mem::take(&mut self.upkeep.with_gaps) {
            let tenant = &mut self.tenants[&id];
            tenant.catch_up(&self.backlog);
            self.upkeep.note_gaps(tenant);
            due.extend(tenant.review_waits(self.history.floor, &self.backlog, &mut self.events));
        }
        due
    }

    /// The unsaved acks up to a cut, of the tenants that have yet to come there and wait for nothing but themselves.
    pub(crate) fn acks_of_those_behind(&mut self, cut: Cut) -> Vec<Pin> {
        let mut acks = Vec::new();
        for id in BTreeSet::from_iter(self.active()) {
            let Some(tenant) = self.tenants.get_mut(&id) else { continue };
            tenant.catch_up(&self.backlog);
            if tenant.cut < cut && self.is_working_towards(id, cut) {
                acks.extend(self.tenants[&id].acks_before(cut.next()));
            }
        }
        acks
    }

    /// The first wait whose answers are to be tried again once the floor has come there.
    pub(crate) fn first_wait_without_room(&self) -> Cut {
        self.upkeep
            .with_gaps
            .iter()
            .filter_map(|id| self.tenants[id].pins.first_without_room())
            .fold(Cut(u64::MAX), Cut::min)
    }

    /// Frees the ordered answers that have not been read for some minutes, or do not fit.
    fn retire_orders(&mut self, io: &mut dyn Io) {
        let (since, mut retired) = (self.history.floor.max(self.backlog.released), Vec::new());
        self.upkeep.with_orders.retain(|&id| {
            let Some(tenant) = find(&mut self.tenants, &mut self.forks, id) else { return false };
            retired.extend(tenant.retire_orders(since));
            tenant.has_orders()
        });
        if !retired.is_empty() {
            io.spawn_in_background(Box::new(move || drop(retired)));
        }
    }

    /// Lets the spools age, and holds each tenant's history to its quota. This is due once a second.
    pub(crate) fn maintain(&mut self, io: &mut dyn Io) -> io::Result<()> {
        self.backlog.spool.age();
        self.retire_orders(io);
        self.review_trials(io.now());
        // What is kept for slow readers, and for those that wait for a gap to end, must not hold anybody else back.
        if self.history.lacks_room()? {
            for tenant in self.tenants.values_mut() {
                tenant.catch_up(&self.backlog);
                tenant.make_room(&mut self.history);
            }
        }
        for id in std::mem::take(&mut self.upkeep.long_histories) {
            let tenant = &mut self.tenants[&id];
            tenant.catch_up(&self.backlog);
            tenant.history_bound = tenant.queries.keys().map(|&query| self.history.diffs.size_of(query)).sum();
            if tenant.history_bound as u64 > tenant.quotas.history {
                self.upkeep.long_histories.insert(id);
                let ahead = self.forks.of(id).map(|fork| fork.tenant.cut);
                tenant.trim(ahead, &mut self.history, &mut self.events)?;
            }
        }
        self.history.maintain(io)
    }

    /// Gathers the statistics, and compacts each public view by its readers. Once a second is enough.
    pub(crate) fn stats(&mut self, io: &mut dyn Io) -> Stats {
        let ingested = self.backlog.slowest().0.unwrap_or_default();
        // While a view lags, its cut says too little of the idle tenants.
        let idle = self.are_in_step(ingested).then_some(ingested);
        let ids: Vec<_> = match idle {
            Some(_) => self.active().collect(),
            None => self.tenants.keys().chain(self.forks.all.keys()).copied().collect(),
        };
        let mut passed = idle.unwrap_or(self.backlog.registry);
        let mut needed =
            BTreeMap::from_iter(self.backlog.public_views.keys().map(|&view| (view, Vec::from_iter(idle))));
        for &id in &ids {
            let Some(tenant) = find(&mut self.tenants, &mut self.forks, id) else { continue };
            let pending = tenant.catch_up(&self.backlog).pending;
            passed = passed.min(tenant.cut).min(pending.map_or(passed, Cut::previous));
            needed.iter_mut().for_each(|(&view, cuts)| cuts.extend(tenant.needs(view)));
        }
        self.passed = passed.min(ingested);
        self.backlog.compact(io, self.passed, |view| needed[&view].clone());
        self.revisions.forget_before(self.passed.min(self.history.floor));
        let ((dormant, dormant_rows), mut totals) = (self.dormant.counts(), self.upkeep.totals);
        totals[VIEW_ROWS] += dormant_rows;
        let mut counters = vec![
            ("tenants", self.tenants.len() as u64 + dormant),
            ("busy_tenants", self.pool.tenants().count() as u64),
            ("queued_tenants", self.pool.waiting() as u64),
            ("forked_tenants", self.forks.all.len() as u64),
            ("forks_total", self.forks.made),
            ("history_bytes", self.history.diffs.size() as u64),
            ("history_is_full", self.history.is_full().into()),
            ("public_rows", self.backlog.public_views.values().map(|public| public.rows.held() as u64).sum()),
        ];
        counters.extend(SUMS.into_iter().zip(totals));
        let slowest = ids.into_iter().filter_map(|id| self.get(id)).min_by_key(|tenant| (tenant.cut, tenant.id));
        Stats { slowest: slowest.map(|tenant| (tenant.cut, tenant.name.clone())), counters }
    }
}
