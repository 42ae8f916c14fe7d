//! From the views' differences to those of the answers. A tenant is evaluated only if its rows of some query's views differ, or
//! one of its quotas is lowered. All of its queries are then, as they share its quotas.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_api::{AnswerPreview, Change, Preview};
use cutwater_datalog::QueryId;
use cutwater_engine::{Basis, Budget, Outcome, PublicView, Tenant};
use cutwater_protocol::{examine::Failure, log::RegisteredQuery};
use cutwater_rows::{Changes, ChangesBuilder, Sign, Tally, Value};
use cutwater_topology::{Audience, Catalog, Network, Shard, View, ViewId};

use super::{broken, gaps::Earlier, one_thread, owner, programs::Relations};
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

/// The views that queries read, before and after.
#[derive(Default)]
struct Views {
    rows: BTreeMap<ViewId, Shares>,
    differences: BTreeMap<ViewId, Shares>,
    /// Stored once, for all tenants.
    public: BTreeMap<ViewId, PublicView>,
    /// If it is unknown what they had before, the answers that the queries had. Any other's was empty.
    last_answers: Option<BTreeMap<QueryId, Changes>>,
    /// Whether their queries wait for a failed program, so that some may never have been evaluated.
    is_in_gap: bool,
}

/// Adds the answers that would change, and the queries that would outgrow their quotas. `queries` are by tenant.
pub(super) async fn compare(
    (cluster, catalog): (&Cluster, &Catalog),
    next: &Network,
    mut relations: Relations,
    queries: &[RegisteredQuery],
    preview: &mut Preview,
) -> Result<(), Failure> {
    let (present, mut views) = (&*cluster.network, Views::default());
    for id in views_of(queries) {
        let (old, new) = (&present.views[&id], &next.views[&id]);
        let lost = Vec::from_iter(old.from.iter().filter(|output| !new.from.contains(output)));
        let gained = Vec::from_iter(new.from.iter().filter(|output| !old.from.contains(output)));
        relations.load(cluster, [&lost[..], &gained].concat()).await?;
        let mut tally = Tally::default();
        relations.rows(gained).for_each(|rows| tally.add_all(rows));
        relations.rows(lost).for_each(|rows| tally.subtract_all(rows));
        views.differences.insert(id, Shares::new(old, Vec::from_iter((!tally.is_empty()).then(|| tally.to_changes()))));
    }
    let differs = |query: &RegisteredQuery| {
        query.known.views.iter().any(|view| !views.differences[view].of(&query.tenant).is_empty())
    };
    let tenants = queries.chunk_by(|a, b| a.tenant == b.tenant);
    let is_affected = |own: &&[RegisteredQuery]| own.iter().any(differs) || is_lowered(present, next, &own[0].tenant);
    let affected = Vec::from_iter(tenants.filter(is_affected).flatten());
    for id in views_of(affected.iter().copied()) {
        let view = &present.views[&id];
        relations.load(cluster, &view.from).await?;
        views.add_rows((id, view), relations.rows(&view.from).cloned().collect());
    }
    drop(relations);
    views.report((cluster, catalog), next, &affected, preview);
    Ok(())
}

/// The same for queries that wait for a failed program, given what there was when they were last answered.
pub(super) async fn compare_across_gap(
    (cluster, catalog): (&Cluster, &Catalog),
    next: &Network,
    (earlier, relations): (Earlier, &mut Relations),
    queries: &[RegisteredQuery],
    preview: &mut Preview,
) -> Result<(), Failure> {
    let (mut earlier, last_answers) = match earlier {
        Earlier::Rows(rows) => (rows, None),
        Earlier::Answers(answers) => (BTreeMap::new(), Some(answers)),
    };
    let mut views = Views { last_answers, is_in_gap: true, ..Views::default() };
    for id in views_of(queries) {
        let (view, before, mut tally) = (&next.views[&id], earlier.remove(&id).unwrap_or_default(), Tally::default());
        relations.load(cluster, &view.from).await?;
        relations.rows(&view.from).for_each(|rows| tally.add_all(rows));
        before.iter().for_each(|rows| tally.subtract_all(rows));
        views.differences.insert(id, Shares::new(view, vec![tally.to_changes()]));
        views.add_rows((id, view), before);
    }
    views.report((cluster, catalog), next, &Vec::from_iter(queries), preview);
    Ok(())
}

fn is_lowered(present: &Network, next: &Network, tenant: &str) -> bool {
    let (before, after) = (budget(present, tenant), budget(next, tenant));
    after.rows < before.rows || after.bytes < before.bytes || after.work < before.work
}

pub(super) fn views_of<'q>(queries: impl IntoIterator<Item = &'q RegisteredQuery>) -> BTreeSet<ViewId> {
    queries.into_iter().flat_map(|query| query.known.views.iter().copied()).collect()
}

impl Views {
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

    /// Evaluates some queries, which are by tenant, and adds their outcomes to a preview.
    fn report(
        &self,
        (cluster, catalog): (&Cluster, &Catalog),
        next: &Network,
        queries: &[&RegisteredQuery],
        preview: &mut Preview,
    ) {
        for own in queries.chunk_by(|a, b| a.tenant == b.tenant).take_while(|_| cluster.patience.times() > 0) {
            for (place, outcome) in self.outcomes((cluster, catalog), next, own) {
                match outcome {
                    Outcome::Changed(changes) if changes.iter().all(Changes::is_empty) => {}
                    Outcome::Changed(changes) => preview.queries.push(describe(own[place], &changes)),
                    Outcome::Failed(exceeded) => preview.broken.push(broken(own[place], exceeded.to_string())),
                }
            }
        }
    }

    /// What the revision's cut would do to some queries of one tenant, each by its place among them.
    fn outcomes(
        &self,
        (cluster, catalog): (&Cluster, &Catalog),
        next: &Network,
        queries: &[&RegisteredQuery],
    ) -> Vec<(usize, Outcome)> {
        let (present, name, read) = (&*cluster.network, &queries[0].tenant, views_of(queries.iter().copied()));
        // An evaluator takes them by their ids, which decides the one that is ended for a quota.
        let places = BTreeMap::from_iter(queries.iter().enumerate().map(|(place, query)| (query.known.id, place)));
        let load = |budget, basis, ended: &BTreeSet<QueryId>| {
            let mut tenant = Tenant::with_parallelism(budget, one_thread());
            self.public.iter().filter(|(id, _)| read.contains(id)).for_each(|(id, rows)| tenant.share(id.0, rows));
            for (&id, &place) in places.iter().filter(|(id, _)| !ended.contains(id)) {
                // One that no longer compiles is ended by its evaluator, whatever is applied.
                if let Ok((plan, views)) = present.compile_query(&queries[place].text, name == Shard::OPERATOR) {
                    tenant.restore(id, &plan, &Vec::from_iter(views.iter().map(|view| view.0)), basis);
                    tenant.run_until(id, cluster.patience.clone());
                }
            }
            tenant
        };
        let commit = |tenant: &mut Tenant, version, changes: &[&BTreeMap<ViewId, Shares>]| {
            for id in read.iter().filter(|id| !self.public.contains_key(id)) {
                changes.iter().for_each(|changes| tenant.change_all(id.0, changes[id].of(name)));
            }
            tenant.advance_public(version);
            tenant.commit(u64::MAX).expect("the fuel is unlimited")
        };
        let has_failed = |(_, outcome): &(QueryId, Outcome)| matches!(outcome, Outcome::Failed(_));
        // They are loaded as after a restart, so only the revision's own step is held to the quotas.
        let (before, after) = (budget(present, name), budget(next, name));
        let highest =
            catalog.former_quotas().map_or(before, |former| budget_of(former.of(name).max(present.quotas.of(name))));
        let mut tenant = load(highest, if self.is_in_gap { Basis::Merged } else { Basis::Passed }, &BTreeSet::new());
        let mut outcomes =
            if self.last_answers.is_some() { Vec::new() } else { commit(&mut tenant, BEFORE, &[&self.rows]) };
        outcomes.retain(has_failed);
        tenant.set_budget(after);
        outcomes.extend(commit(&mut tenant, AFTER, &[&self.differences]));
        if let Some(last_answers) = &self.last_answers {
            outcomes.retain(has_failed);
            let ended = BTreeSet::from_iter(outcomes.iter().map(|&(id, _)| id));
            for &id in places.keys().filter(|id| !ended.contains(id)) {
                let mut net = Tally::default();
                net.add_all(&tenant.answer(id));
                last_answers.get(&id).into_iter().for_each(|last| net.subtract_all(last));
                outcomes.push((id, Outcome::Changed(vec![net.to_changes()])));
            }
        }
        drop(tenant);
        // One that is beyond a lowered quota outlasts that cut, but is ended when it next grows.
        if is_lowered(present, next, name) {
            let ended = outcomes.iter().filter(|it| has_failed(it)).map(|&(id, _)| id).collect();
            let only_lowered = Budget {
                rows: if after.rows < before.rows { after.rows } else { highest.rows.max(after.rows) },
                bytes: if after.bytes < before.bytes { after.bytes } else { highest.bytes.max(after.bytes) },
                // Those that are left have just been evaluated, so their work has an end.
                work: if after.work < before.work { after.work } else { u64::MAX },
            };
            let loaded =
                commit(&mut load(only_lowered, Basis::Merged, &ended), AFTER, &[&self.rows, &self.differences]);
            outcomes.extend(loaded.into_iter().filter(has_failed));
        }
        let mut outcomes = Vec::from_iter(outcomes.into_iter().map(|(query, outcome)| (places[&query], outcome)));
        outcomes.sort_by_key(|&(place, _)| place);
        outcomes
    }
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
