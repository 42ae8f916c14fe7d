//! What a revision's cut would do to one tenant's queries.
//!
//! They are loaded as after a restart, so only the revision's own step is held to the quotas. Such a load is all but unlimited,
//! and one of them may be a runaway that its evaluator has yet to end. So a long load asks the registry now and then, and goes on
//! without the queries that have ended.
//!
//! Queries that wait for a failed program come back by a rebuild, one by one, into the room that the
//! others leave them. No evaluator runs them meanwhile, so none ends a runaway among them, and a rebuild may take thousands of quotas of
//! work. A preview spends far less. The query with which that runs out is *undecided*, and so are those that come back after it.
//! So are several that do not all fit, as an evaluator takes those of one shape together.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_engine::{Budget, OverBudget};
use cutwater_plan::QueryId;
use cutwater_protocol::log::{self, RegisteredQuery};
use cutwater_rows::{Changes, Tally};
use cutwater_tenant::{Basis, Outcome, Tenant, Usage};
use cutwater_topology::{Catalog, Network, Shard, ViewId};

use super::{
    answers::{AFTER, BEFORE, Shares, Views, is_lowered, views_of},
    deleted_queries,
    findings::Findings,
    one_thread,
};
use crate::{
    scope::{budget, highest_budget},
    task::Cluster,
};

/// A load first asks the registry after a quota of work, or after this much if that is more.
const MIN_FUEL: u64 = 1 << 24;
/// The query that was interrupted starts again, so each further stretch is this many times as long.
const FUEL_GROWTH: u64 = 4;
/// A tenant's waiting queries together get so many quotas of work, or a few seconds' worth if that is more.
const WAITING_QUOTAS: u64 = 12;
const MIN_WAITING_WORK: u64 = 1 << 28;

/// What is known of the queries that a revision would let go on after a gap, or put into one.
#[derive(Default)]
pub(super) struct Waiting {
    /// The last answer of each that is to be rebuilt.
    pub answers: BTreeMap<QueryId, Changes>,
    /// The tenants that have any to be rebuilt.
    pub tenants: BTreeSet<String>,
    /// Those that would begin to wait.
    pub leaving: BTreeSet<QueryId>,
}

pub(super) struct TenantPreview<'a> {
    cluster: &'a Cluster,
    next: &'a Network,
    views: &'a Views,
    name: &'a str,
    /// Those that are not known to have ended. An evaluator takes them by their ids, which decides the one that is ended for a quota.
    queries: BTreeMap<QueryId, &'a RegisteredQuery>,
    read: BTreeSet<ViewId>,
    /// The highest quotas that it has had.
    highest: Budget,
}

impl<'a> TenantPreview<'a> {
    /// `queries` are of one tenant, and there is at least one.
    pub fn new(
        (cluster, catalog): (&'a Cluster, &Catalog),
        next: &'a Network,
        views: &'a Views,
        queries: &[&'a RegisteredQuery],
    ) -> Self {
        let (name, read) = (&*queries[0].tenant, views_of(queries.iter().copied()));
        let highest = highest_budget(catalog, &cluster.network, name);
        let queries = queries.iter().map(|&query| (query.known.id, query)).collect();
        TenantPreview { cluster, next, views, name, queries, read, highest }
    }

    /// Adds the outcomes of queries that do not wait.
    pub async fn step(mut self, waiting: &Waiting, findings: &mut Findings) {
        let (outcomes, usage) = self.load_and_step(waiting, findings).await;
        self.live(outcomes).for_each(|(query, outcome)| findings.add(query, outcome));
        if !waiting.tenants.contains(self.name) {
            self.queries.retain(|id, _| !waiting.leaving.contains(id));
            self.add_beyond_lowered_quotas(usage.view_rows, findings).await;
        }
    }

    /// The outcomes at the revision's cut of those that have not been found to end, and the usage after it.
    async fn load_and_step(&mut self, waiting: &Waiting, findings: &Findings) -> (Vec<(QueryId, Outcome)>, Usage) {
        let mut tenant = self.engine(self.highest);
        for &id in self.queries.keys().filter(|&&id| !findings.is_ended(id)) {
            self.start(&mut tenant, id, Some(Basis::Passed));
        }
        self.stage(&mut tenant, BEFORE, &[&self.views.rows]);
        let mut outcomes = self.commit(&mut tenant, self.first_fuel()).await;
        outcomes.retain(|it| has_failed(it) && !waiting.leaving.contains(&it.0));
        self.queries.keys().filter(|id| waiting.leaving.contains(id)).for_each(|&id| tenant.remove(id));
        tenant.set_budget(budget(self.next, self.name));
        self.stage(&mut tenant, AFTER, &[&self.views.differences]);
        outcomes.extend(self.commit(&mut tenant, u64::MAX).await);
        (outcomes, tenant.usage())
    }

    /// Finds the last answers of queries that wait, from the rows before their gap.
    pub fn recall(self, waiting: &mut Waiting, findings: &mut Findings) {
        let mut tenant = self.engine(self.highest);
        self.stage(&mut tenant, BEFORE, &[&self.views.rows]);
        let all = Vec::from_iter(self.queries.keys().copied());
        self.rebuild_waiting(&mut tenant, &all, findings);
        waiting.answers.extend(all.into_iter().map(|id| (id, tenant.answer(id))));
    }

    /// Rebuilds queries that wait, in turn, until one is undecided. Returns the failures.
    fn rebuild_waiting(
        &self,
        tenant: &mut Tenant,
        queries: &[QueryId],
        findings: &mut Findings,
    ) -> Vec<(QueryId, Outcome)> {
        let (end, mut failures) = (tenant.usage().work.saturating_add(self.waiting_work()), Vec::new());
        tenant.expect_readers();
        for (place, &id) in queries.iter().enumerate() {
            let mut outcomes = None;
            if !findings.is_undecided(id) {
                self.start(tenant, id, Some(Basis::Merged));
                while let (None, fuel @ 1..) = (&outcomes, end.saturating_sub(tenant.usage().work)) {
                    outcomes = tenant.commit_in_turns(fuel, u64::MAX);
                }
            }
            let Some(outcomes) = outcomes else {
                let query = self.queries[&id];
                findings.add_undecided(query, "it needs more work than a preview spends on it".to_owned());
                for later in &queries[place + 1..] {
                    let reason = format!("it would share its quotas with `{}`, which is undecided", query.name);
                    findings.add_undecided(self.queries[later], reason);
                }
                break;
            };
            failures.extend(outcomes.into_iter().filter(has_failed));
        }
        failures
    }

    fn waiting_work(&self) -> u64 {
        self.highest.max(budget(self.next, self.name)).work.saturating_mul(WAITING_QUOTAS).max(MIN_WAITING_WORK)
    }

    /// An engine with the queries that do not wait, and with the rows and the quotas after the revision.
    async fn load_others(&mut self, waiting: &Waiting) -> Tenant {
        let mut tenant = self.engine(self.highest);
        let others = self.queries.keys().filter(|id| !waiting.answers.contains_key(id));
        others.for_each(|&id| self.start(&mut tenant, id, Some(Basis::Passed)));
        self.stage(&mut tenant, AFTER, &[&self.views.rows]);
        self.commit(&mut tenant, self.first_fuel()).await;
        tenant.set_budget(budget(self.next, self.name));
        tenant
    }

    /// Adds the outcomes of those that wait, beside those that do not. The views have no differences.
    pub async fn resume(mut self, waiting: &Waiting, findings: &mut Findings) {
        let mut tenant = self.load_others(waiting).await;
        let resuming = Vec::from_iter(self.queries.keys().copied().filter(|id| waiting.answers.contains_key(id)));
        let mut outcomes = self.rebuild_waiting(&mut tenant, &resuming, findings);
        if resuming.len() > 2 && outcomes.iter().any(lacks_room) {
            outcomes.retain(|it| !lacks_room(it));
            let reason = "the queries of its tenant that come back would not all fit";
            let failed = failed_in(&outcomes);
            for id in resuming.iter().filter(|id| !failed.contains(id)) {
                findings.add_undecided(self.queries[id], reason.to_owned());
            }
        }
        let failed = failed_in(&outcomes);
        for id in resuming.into_iter().filter(|&id| !failed.contains(&id) && !findings.is_undecided(id)) {
            let mut net = Tally::default();
            net.add_all(&tenant.answer(id));
            net.subtract_all(&waiting.answers[&id]);
            outcomes.push((id, Outcome::Changed(vec![net.to_changes()])));
        }
        let view_rows = tenant.usage().view_rows;
        drop(tenant);
        self.live(outcomes).for_each(|(query, outcome)| findings.add(query, outcome));
        self.add_beyond_lowered_quotas(view_rows, findings).await;
    }

    /// The outcomes of those that the registry has not ended.
    fn live(&self, outcomes: Vec<(QueryId, Outcome)>) -> impl Iterator<Item = (&'a RegisteredQuery, Outcome)> {
        outcomes.into_iter().filter_map(|(id, outcome)| Some((*self.queries.get(&id)?, outcome)))
    }

    /// Adds those that outlast the revision's cut, but are beyond a quota that it lowers, and so are ended when they next grow.
    async fn add_beyond_lowered_quotas(&mut self, view_rows: u64, findings: &mut Findings) {
        if !is_lowered(&self.cluster.network, self.next, self.name) {
            return;
        }
        let (before, after) = (budget(&self.cluster.network, self.name), budget(self.next, self.name));
        let only_lowered = Budget {
            rows: if after.rows < before.rows { after.rows } else { self.highest.rows.max(after.rows) },
            bytes: if after.bytes < before.bytes { after.bytes } else { self.highest.bytes.max(after.bytes) },
            // Those that are left have just been evaluated, so their work has an end.
            work: if after.work < before.work { after.work } else { u64::MAX },
        };
        let mut tenant = self.engine(only_lowered);
        tenant.expect_readers();
        self.stage(&mut tenant, AFTER, &[&self.views.rows, &self.views.differences]);
        let mut outcomes = Vec::new();
        for (id, query) in self.queries.clone().into_iter().filter(|&(id, _)| !findings.is_listed(id)) {
            // That quota is for one cut, and each row may have had its own. A run from scratch may take more than they all did.
            let cuts = WAITING_QUOTAS + self.rows_read_by(query).min(view_rows);
            tenant.set_budget(Budget { work: only_lowered.work.saturating_mul(cuts), ..only_lowered });
            self.start(&mut tenant, id, None);
            outcomes.extend(self.commit(&mut tenant, u64::MAX).await);
        }
        self.live(outcomes).for_each(|(query, outcome)| findings.add_risk(query, outcome));
    }

    /// About how many rows the views of a query have for its tenant.
    fn rows_read_by(&self, query: &RegisteredQuery) -> u64 {
        let Views { rows, differences, public, .. } = self.views;
        let own = |id| rows[id].of(self.name).iter().chain(differences[id].of(self.name)).flat_map(Changes::iter);
        let count = |id| public.get(id).map_or_else(|| own(id).count(), |view| view.held());
        query.known.views.iter().map(count).sum::<usize>() as u64
    }

    /// An engine without queries, or rows for them to read.
    fn engine(&self, budget: Budget) -> Tenant {
        let mut tenant = Tenant::with_parallelism(budget, one_thread());
        let public = self.views.public.iter().filter(|(id, _)| self.read.contains(id));
        public.for_each(|(id, rows)| tenant.share(id.0, rows));
        tenant
    }

    /// Adds a query. One that has run before has a basis.
    fn start(&self, tenant: &mut Tenant, id: QueryId, basis: Option<Basis>) {
        let compiled = self.cluster.network.compile_query(&self.queries[&id].text, self.name == Shard::OPERATOR);
        // One that no longer compiles is ended by its evaluator, whatever is applied.
        let Ok((plan, views)) = compiled else { return };
        let views = Vec::from_iter(views.iter().map(|view| view.0));
        match basis {
            Some(basis) => tenant.restore(id, &plan, &views, basis),
            None => tenant.add(id, &plan, &views),
        }
        tenant.run_until(id, self.cluster.patience.clone());
    }

    /// Stages a version of the public views, and some changes of the others.
    fn stage(&self, tenant: &mut Tenant, version: u64, changes: &[&BTreeMap<ViewId, Shares>]) {
        for id in self.read.iter().filter(|id| !self.views.public.contains_key(id)) {
            changes.iter().for_each(|changes| tenant.change_all(id.0, changes[id].of(self.name)));
        }
        tenant.advance_public(version);
    }

    fn first_fuel(&self) -> u64 {
        self.highest.work.max(MIN_FUEL)
    }

    /// Commits what is staged. Whenever the fuel runs out, it drops the queries that have ended.
    async fn commit(&mut self, tenant: &mut Tenant, mut fuel: u64) -> Vec<(QueryId, Outcome)> {
        loop {
            if let Some(outcomes) = tenant.commit_in_turns(fuel, u64::MAX) {
                return outcomes;
            }
            fuel = fuel.saturating_mul(FUEL_GROWTH);
            let names = self.queries.values().map(|query| query.name.clone()).collect();
            let lookup = log::Request::Lookup { tenant: self.name.to_owned(), names };
            let Some(log::Reply::Found(found)) = self.cluster.call(vec![lookup]).await.pop() else {
                unreachable!("the reply to a lookup")
            };
            let deleted = deleted_queries(self.cluster, Some(self.name)).await;
            let known = found.iter().flatten().chain(deleted.values().map(|query| &query.known));
            let live = BTreeSet::from_iter(
                known.filter(|it| self.cluster.is_live(it) && self.cluster.gap_of(it).is_none()).map(|it| it.id),
            );
            self.queries.extract_if(.., |id, _| !live.contains(id)).for_each(|(id, _)| tenant.remove(id));
        }
    }
}

fn has_failed((_, outcome): &(QueryId, Outcome)) -> bool {
    matches!(outcome, Outcome::Failed(_))
}

/// Whether it has failed for a quota that its tenant's queries share.
fn lacks_room((_, outcome): &(QueryId, Outcome)) -> bool {
    matches!(outcome, Outcome::Failed(OverBudget::Rows(_) | OverBudget::Bytes(_)))
}

fn failed_in(outcomes: &[(QueryId, Outcome)]) -> BTreeSet<QueryId> {
    outcomes.iter().filter(|it| has_failed(it)).map(|&(id, _)| id).collect()
}
