//! From the views' differences to those of the answers. A tenant is evaluated only if its rows of some query's views differ, or
//! one of its quotas is lowered. All of its queries are then, together, as they share its quotas. So are those that wait for a
//! failed program, for the room that they keep.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_api::{AnswerPreview, Change, Preview};
use cutwater_datalog::QueryId;
use cutwater_engine::{Basis, Budget, Outcome, PublicView, Tenant};
use cutwater_protocol::{
    Cut,
    examine::Failure,
    log::{self, RegisteredQuery},
};
use cutwater_rows::{Changes, ChangesBuilder, Sign, Tally, Value};
use cutwater_topology::{Audience, Catalog, Network, Shard, View, ViewId};

use super::{
    broken,
    gaps::{Earlier, Standing},
    one_thread, owner,
    programs::Relations,
};
use crate::{
    scope::{budget, budget_of, to_json},
    task::Cluster,
};

/// How many inserted rows of an answer are shown, and how many deleted ones. A longer row is never shown.
const SAMPLE_ROWS: usize = 3;
const SAMPLE_ROW_BYTES: usize = 1024;
/// The versions of a public view.
const BEFORE: u64 = 1;
const AFTER: u64 = 2;

/// Some rows or changes of a view, for each of its readers.
struct Shares {
    all: Vec<Changes>,
    /// If the view has a tenant's column.
    by_tenant: Option<BTreeMap<Vec<u8>, Changes>>,
}

impl Shares {
    fn new(view: &View, all: Vec<Changes>) -> Shares {
        let Audience::Tenant { column } = view.audience else { return Shares { all, by_tenant: None } };
        let mut lists = BTreeMap::<_, ChangesBuilder>::new();
        for (sign, row) in all.iter().flat_map(Changes::iter) {
            let Some(Value::Symbol(tenant)) = row.values().nth(column) else { panic!("a row names no tenant") };
            lists.entry(tenant).or_default().push(sign, row);
        }
        let by_tenant = lists.into_iter().map(|(tenant, mut list)| (tenant.to_vec(), list.finish())).collect();
        Shares { all, by_tenant: Some(by_tenant) }
    }

    fn of(&self, tenant: &str) -> &[Changes] {
        match self.by_tenant.as_ref().filter(|_| tenant != Shard::OPERATOR) {
            Some(by_tenant) => by_tenant.get(tenant.as_bytes()).map_or(&[], std::slice::from_ref),
            None => &self.all,
        }
    }
}

/// Queries of one standing, and the views that they read, before and after.
#[derive(Default)]
pub(super) struct Group {
    standing: Standing,
    queries: Vec<RegisteredQuery>,
    rows: BTreeMap<ViewId, Shares>,
    differences: BTreeMap<ViewId, Shares>,
    /// Stored once, for all tenants.
    public: BTreeMap<ViewId, PublicView>,
    /// If it is unknown what they had before, the answers that the queries had. Any other's was empty.
    last_answers: Option<BTreeMap<QueryId, Changes>>,
    /// Behind a failed program, those that were there before its gap.
    registered: BTreeSet<QueryId>,
}

impl Group {
    /// Adds to `affected` the tenants of these queries for which anything would differ, and keeps the queries of all in it.
    pub async fn current(
        cluster: &Cluster,
        next: &Network,
        mut relations: Relations,
        mut queries: Vec<RegisteredQuery>,
        affected: &mut BTreeSet<String>,
    ) -> Result<Group, Failure> {
        let (present, mut group) = (&*cluster.network, Group::default());
        for id in views_of(&queries) {
            let (old, new) = (&present.views[&id], &next.views[&id]);
            let lost = Vec::from_iter(old.from.iter().filter(|output| !new.from.contains(output)));
            let gained = Vec::from_iter(new.from.iter().filter(|output| !old.from.contains(output)));
            relations.load(cluster, [&lost[..], &gained].concat()).await?;
            let mut tally = Tally::default();
            relations.rows(gained).for_each(|rows| tally.add_all(rows));
            relations.rows(lost).for_each(|rows| tally.subtract_all(rows));
            group
                .differences
                .insert(id, Shares::new(old, Vec::from_iter((!tally.is_empty()).then(|| tally.to_changes()))));
        }
        for RegisteredQuery { tenant, known, .. } in &queries {
            let differs = known.views.iter().any(|view| !group.differences[view].of(tenant).is_empty());
            if differs || is_lowered(present, next, tenant) {
                affected.insert(tenant.clone());
            }
        }
        queries.retain(|query| affected.contains(&query.tenant));
        for id in views_of(&queries) {
            let view = &present.views[&id];
            relations.load(cluster, &view.from).await?;
            group.add_rows((id, view), relations.rows(&view.from).cloned().collect());
        }
        Ok(Group { queries, ..group })
    }

    /// Queries that would go on after a gap, given what there was when they were last answered.
    pub async fn resuming(
        cluster: &Cluster,
        next: &Network,
        (last, earlier): (Cut, Earlier),
        relations: &mut Relations,
        queries: Vec<RegisteredQuery>,
    ) -> Result<Group, Failure> {
        let Earlier { rows: mut earlier, registered, answers: last_answers } = earlier;
        let mut group = Group { standing: Standing::Resumes(last), registered, last_answers, ..Group::default() };
        for id in views_of(&queries) {
            let (view, before, mut tally) =
                (&next.views[&id], earlier.remove(&id).unwrap_or_default(), Tally::default());
            relations.load(cluster, &view.from).await?;
            relations.rows(&view.from).for_each(|rows| tally.add_all(rows));
            before.iter().for_each(|rows| tally.subtract_all(rows));
            group.differences.insert(id, Shares::new(view, vec![tally.to_changes()]));
            group.add_rows((id, view), before);
        }
        Ok(Group { queries, ..group })
    }

    /// The same for those that would wait.
    pub fn waiting(present: &Network, (last, earlier): (Cut, Earlier), queries: Vec<RegisteredQuery>) -> Group {
        let Earlier { rows: mut earlier, registered, answers: last_answers } = earlier;
        let mut group = Group { standing: Standing::Waits(last), registered, last_answers, ..Group::default() };
        for id in views_of(&queries) {
            let view = &present.views[&id];
            group.differences.insert(id, Shares::new(view, Vec::new()));
            group.add_rows((id, view), earlier.remove(&id).unwrap_or_default());
        }
        Group { queries, ..group }
    }

    /// Adds the rows that a view had before its difference.
    fn add_rows(&mut self, (id, view): (ViewId, &View), rows: Vec<Changes>) {
        if view.audience == Audience::Public {
            let public = self.public.entry(id).or_default();
            public.publish(BEFORE, rows.iter());
            public.publish(AFTER, self.differences[&id].all.iter());
        } else {
            self.rows.insert(id, Shares::new(view, rows));
        }
    }

    fn waits(&self) -> bool {
        matches!(self.standing, Standing::Waits(_))
    }
}

fn is_lowered(present: &Network, next: &Network, tenant: &str) -> bool {
    let (before, after) = (budget(present, tenant), budget(next, tenant));
    after.rows < before.rows || after.bytes < before.bytes || after.work < before.work
}

pub(super) fn views_of<'q>(queries: impl IntoIterator<Item = &'q RegisteredQuery>) -> BTreeSet<ViewId> {
    queries.into_iter().flat_map(|query| query.known.views.iter().copied()).collect()
}

/// The answers that would change, and the queries that would outgrow their quotas.
pub(super) async fn report((cluster, catalog): (&Cluster, &Catalog), next: &Network, groups: &[Group]) -> Preview {
    let (mut tenants, mut preview) = (BTreeMap::<&str, BTreeMap<_, _>>::new(), Preview::default());
    for (place, group) in groups.iter().enumerate() {
        for query in &group.queries {
            tenants.entry(&query.tenant).or_default().insert(query.known.id, (place, query));
        }
    }
    for (name, queries) in tenants {
        if cluster.patience.times() == 0 {
            break;
        }
        let mut own = TenantPreview { cluster, groups, name, queries };
        let outcomes = own.outcomes(catalog, next).await;
        let mut outcomes = Vec::from_iter(outcomes.into_iter().map(|(id, outcome)| (own.queries[&id].1, outcome)));
        outcomes.sort_by_key(|(query, _)| &query.name);
        for (query, outcome) in outcomes {
            match outcome {
                Outcome::Changed(changes) if changes.iter().all(Changes::is_empty) => {}
                Outcome::Changed(changes) => preview.queries.push(describe(query, &changes)),
                Outcome::Failed(exceeded) => preview.broken.push(broken(query, exceeded.to_string())),
            }
        }
    }
    preview
}

/// One tenant's part of a preview.
struct TenantPreview<'a> {
    cluster: &'a Cluster,
    groups: &'a [Group],
    name: &'a str,
    /// Each with the place of its group. An evaluator takes them by their ids, which decides the one that is ended for a quota.
    queries: BTreeMap<QueryId, (usize, &'a RegisteredQuery)>,
}

impl TenantPreview<'_> {
    /// What the revision's cut would do to its queries.
    async fn outcomes(&mut self, catalog: &Catalog, next: &Network) -> Vec<(QueryId, Outcome)> {
        let (present, name) = (&*self.cluster.network, self.name);
        let (before, after) = (budget(present, name), budget(next, name));
        let highest =
            catalog.former_quotas().map_or(before, |former| budget_of(former.of(name).max(present.quotas.of(name))));
        let mut tenant = self.tenant(highest);
        let mut outcomes = self.load_present(&mut tenant).await;
        tenant.set_budget(after);
        outcomes.extend(self.take_step(&mut tenant, &ended(&outcomes)));
        drop(tenant);
        // One that is beyond a lowered quota outlasts that cut, but is ended when it next grows.
        if is_lowered(present, next, name) {
            let mut tenant = self.tenant(Budget {
                rows: if after.rows < before.rows { after.rows } else { highest.rows.max(after.rows) },
                bytes: if after.bytes < before.bytes { after.bytes } else { highest.bytes.max(after.bytes) },
                // Those that are left have just been evaluated, so their work has an end.
                work: if after.work < before.work { after.work } else { u64::MAX },
            });
            let ended = ended(&outcomes);
            for (id, _) in self.members().filter(|(id, group)| !group.waits() && !ended.contains(id)) {
                self.restore(&mut tenant, id, Basis::Merged);
            }
            self.stage(&mut tenant, BEFORE);
            self.stage(&mut tenant, AFTER);
            outcomes.extend(tenant.commit(u64::MAX).expect("the fuel is unlimited").into_iter().filter(has_failed));
        }
        outcomes.retain(|(id, _)| self.queries.get(id).is_some_and(|&(place, _)| !self.groups[place].waits()));
        outcomes
    }

    /// Loads them as after a restart, so that only the revision's own step is held to the quotas. Returns the failures.
    ///
    /// Their evaluator may have yet to judge the cut. So after each attempt that was not enough, those that it has ended are dropped.
    async fn load_present(&mut self, tenant: &mut Tenant) -> Vec<(QueryId, Outcome)> {
        for (id, group) in self.members() {
            if let Some(last) = group.last_answers.as_ref().and_then(|answers| answers.get(&id)) {
                tenant.reserve_for_answer(id, last);
            } else if group.standing == Standing::Current || group.registered.contains(&id) {
                self.restore(tenant, id, Basis::Passed);
            }
        }
        self.stage(tenant, BEFORE);
        loop {
            if let Some(outcomes) = tenant.commit_in_turns(u64::MAX, u64::MAX) {
                return outcomes.into_iter().filter(has_failed).collect();
            }
            let names = self.queries.values().map(|(_, query)| query.name.clone()).collect();
            let lookup = log::Request::Lookup { tenant: self.name.to_owned(), names };
            let Some(log::Reply::Found(found)) = self.cluster.call(vec![lookup]).await.pop() else {
                unreachable!("the reply to a lookup")
            };
            let live = BTreeSet::from_iter(found.iter().flatten().filter(|it| it.failure.is_none()).map(|it| it.id));
            self.queries.extract_if(.., |id, _| !live.contains(id)).for_each(|(id, _)| tenant.remove(id));
        }
    }

    /// Makes the revision's cut with those that have not ended. As in an evaluator, any behind a failed program has been
    /// suspended, and comes back by a rebuild.
    fn take_step(&self, tenant: &mut Tenant, gone: &BTreeSet<QueryId>) -> Vec<(QueryId, Outcome)> {
        let mut reloaded = BTreeMap::new();
        for (id, group) in self.members().filter(|(id, it)| it.standing != Standing::Current && !gone.contains(id)) {
            if !group.waits() {
                let saved = group.last_answers.as_ref().and_then(|answers| answers.get(&id));
                reloaded.insert(id, saved.cloned().unwrap_or_else(|| tenant.answer(id)));
            }
            if group.registered.contains(&id) {
                tenant.suspend(id);
            }
        }
        if !reloaded.is_empty() {
            tenant.commit(u64::MAX);
            reloaded.keys().for_each(|&id| self.restore(tenant, id, Basis::Merged));
        }
        self.stage(tenant, AFTER);
        let mut outcomes = tenant.commit(u64::MAX).expect("the fuel is unlimited");
        outcomes.retain(|it| has_failed(it) || !reloaded.contains_key(&it.0));
        let ended = ended(&outcomes);
        for (id, last) in reloaded.into_iter().filter(|(id, _)| !ended.contains(id)) {
            let mut net = Tally::default();
            net.add_all(&tenant.answer(id));
            net.subtract_all(&last);
            outcomes.push((id, Outcome::Changed(vec![net.to_changes()])));
        }
        outcomes
    }

    fn members(&self) -> impl Iterator<Item = (QueryId, &Group)> {
        self.queries.iter().map(|(&id, &(place, _))| (id, &self.groups[place]))
    }

    /// The engine's number for a view of a group. Each group has it as of another cut.
    fn number(&self, place: usize, view: ViewId) -> usize {
        view.0 * self.groups.len() + place
    }

    /// The views that it reads, each with its number and its group.
    fn views(&self) -> impl Iterator<Item = (usize, &Group, ViewId)> {
        let read =
            self.queries.values().flat_map(|&(place, query)| query.known.views.iter().map(move |&id| (place, id)));
        BTreeSet::from_iter(read).into_iter().map(|(place, id)| (self.number(place, id), &self.groups[place], id))
    }

    /// An engine with no queries.
    fn tenant(&self, budget: Budget) -> Tenant {
        let mut tenant = Tenant::with_parallelism(budget, one_thread());
        for (number, group, id) in self.views() {
            group.public.get(&id).into_iter().for_each(|rows| tenant.share(number, rows));
        }
        tenant
    }

    fn restore(&self, tenant: &mut Tenant, id: QueryId, basis: Basis) {
        let (place, query) = self.queries[&id];
        // One that no longer compiles is ended by its evaluator, whatever is applied.
        if let Ok((plan, views)) = self.cluster.network.compile_query(&query.text, self.name == Shard::OPERATOR) {
            tenant.restore(id, &plan, &Vec::from_iter(views.iter().map(|&view| self.number(place, view))), basis);
            tenant.run_until(id, self.cluster.patience.clone());
        }
    }

    /// Stages the changes that lead to a version of the views.
    fn stage(&self, tenant: &mut Tenant, version: u64) {
        for (number, group, id) in self.views().filter(|(_, group, id)| !group.public.contains_key(id)) {
            let changes = if version == BEFORE { &group.rows } else { &group.differences };
            tenant.change_all(number, changes[&id].of(self.name));
        }
        tenant.advance_public(version);
    }
}

fn has_failed((_, outcome): &(QueryId, Outcome)) -> bool {
    matches!(outcome, Outcome::Failed(_))
}

fn ended(outcomes: &[(QueryId, Outcome)]) -> BTreeSet<QueryId> {
    outcomes.iter().filter(|it| has_failed(it)).map(|&(id, _)| id).collect()
}

fn describe(query: &RegisteredQuery, changes: &[Changes]) -> AnswerPreview {
    let rows = |wanted| changes.iter().flat_map(Changes::iter).filter(move |(sign, _)| *sign == wanted).map(|it| it.1);
    let sample = |sign| {
        let short = rows(sign).filter(|row| row.as_bytes().len() <= SAMPLE_ROW_BYTES);
        short.take(SAMPLE_ROWS).map(|row| row.values().map(to_json).collect()).collect()
    };
    AnswerPreview {
        tenant: owner(query),
        query: query.name.clone(),
        inserts: rows(Sign::Insert).count(),
        deletes: rows(Sign::Delete).count(),
        sample: Change { insert: sample(Sign::Insert), delete: sample(Sign::Delete) },
    }
}
