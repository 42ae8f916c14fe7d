//! From the views' differences to those of the answers. A tenant is evaluated only if its rows of some query's views differ, or
//! one of its quotas is lowered. All of its queries are then, as they share its quotas.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_protocol::{examine::Failure, log::RegisteredQuery};
use cutwater_rows::{Changes, ChangesBuilder, Tally, Value};
use cutwater_tenant::PublicView;
use cutwater_topology::{Audience, Catalog, Network, Outage, Shard, View, ViewId};

use super::{
    findings::Findings,
    programs::Relations,
    tenant::{TenantPreview, Waiting},
};
use crate::{scope::budget, task::Cluster};

/// The versions of a public view.
pub(super) const BEFORE: u64 = 1;
pub(super) const AFTER: u64 = 2;

/// Some rows or changes of a view, for each of its readers.
pub(super) struct Shares {
    all: Vec<Changes>,
    /// If the view has a tenant's column.
    by_tenant: Option<BTreeMap<Vec<u8>, Changes>>,
}

impl Shares {
    pub fn new(view: &View, all: Vec<Changes>) -> Shares {
        let Audience::Tenant { column } = view.audience else { return Shares { all, by_tenant: None } };
        let mut lists = BTreeMap::<_, ChangesBuilder>::new();
        for (sign, row) in all.iter().flat_map(Changes::iter) {
            let Some(Value::Symbol(tenant)) = row.values().nth(column) else { panic!("a row names no tenant") };
            lists.entry(tenant).or_default().push(sign, row);
        }
        let by_tenant = lists.into_iter().map(|(tenant, mut list)| (tenant.to_vec(), list.finish())).collect();
        Shares { all, by_tenant: Some(by_tenant) }
    }

    pub fn of(&self, tenant: &str) -> &[Changes] {
        match self.by_tenant.as_ref().filter(|_| tenant != Shard::OPERATOR) {
            Some(by_tenant) => by_tenant.get(tenant.as_bytes()).map_or(&[], std::slice::from_ref),
            None => &self.all,
        }
    }
}

/// The views that queries read, before and after.
#[derive(Default)]
pub(super) struct Views {
    pub rows: BTreeMap<ViewId, Shares>,
    pub differences: BTreeMap<ViewId, Shares>,
    /// Stored once, for all tenants.
    pub public: BTreeMap<ViewId, PublicView>,
}

/// Adds the answers that would change, and the queries that would outgrow their quotas. `queries` are by tenant.
pub(super) async fn compare(
    (cluster, catalog): (&Cluster, &Catalog),
    (next, outage): (&Network, &Outage),
    mut relations: Relations,
    queries: &[RegisteredQuery],
    (waiting, findings): (&Waiting, &mut Findings),
) -> Result<(), Failure> {
    let (present, mut views) = (&*cluster.network, Views::default());
    for id in views_of(queries) {
        let old = &present.views[&id];
        // Nobody reads the difference of one that would be in a gap.
        let new = Some(&next.views[&id]).filter(|new| outage.behind(&new.from).is_empty()).unwrap_or(old);
        let lost = Vec::from_iter(old.from.iter().filter(|output| !new.from.contains(output)));
        let gained = Vec::from_iter(new.from.iter().filter(|output| !old.from.contains(output)));
        relations.load(cluster, [&lost[..], &gained].concat()).await?;
        let mut tally = Tally::default();
        relations.rows(next, gained, old.columns.len()).iter().for_each(|rows| tally.add_all(rows));
        relations.rows(next, lost, old.columns.len()).iter().for_each(|rows| tally.subtract_all(rows));
        views.differences.insert(id, Shares::new(old, Vec::from_iter((!tally.is_empty()).then(|| tally.to_changes()))));
    }
    let differs = |query: &RegisteredQuery| views.differs_for(query);
    let tenants = queries.chunk_by(|a, b| a.tenant == b.tenant);
    let is_affected = |own: &&[RegisteredQuery]| own.iter().any(differs) || is_lowered(present, next, &own[0].tenant);
    let affected = Vec::from_iter(tenants.filter(is_affected).flatten());
    for id in views_of(affected.iter().copied()) {
        let view = &present.views[&id];
        relations.load(cluster, &view.from).await?;
        views.add_rows((id, view), relations.rows(next, &view.from, view.columns.len()));
    }
    drop(relations);
    for own in by_tenant(&affected) {
        TenantPreview::new((cluster, catalog), next, &views, own).step(waiting, findings).await;
        if cluster.patience.times() == 0 {
            break;
        }
    }
    Ok(())
}

/// Finds the last answers of queries that wait for a failed program, given the rows that their views then had.
pub(super) fn recall(
    (cluster, catalog): (&Cluster, &Catalog),
    next: &Network,
    earlier: BTreeMap<ViewId, Vec<Changes>>,
    queries: &[RegisteredQuery],
    (waiting, findings): (&mut Waiting, &mut Findings),
) {
    let views = Views::earlier(next, earlier);
    for own in by_tenant(&Vec::from_iter(queries)) {
        TenantPreview::new((cluster, catalog), next, &views, own).recall(waiting, findings);
        if cluster.patience.times() == 0 {
            break;
        }
    }
}

/// Adds the outcomes of the queries that wait. `queries` are all of their tenants' that would be answered, by tenant.
pub(super) async fn resume(
    (cluster, catalog): (&Cluster, &Catalog),
    next: &Network,
    (views, waiting): (&Views, &Waiting),
    queries: &[RegisteredQuery],
    findings: &mut Findings,
) {
    let left = Vec::from_iter(queries.iter().filter(|query| !findings.is_ended(query.known.id)));
    for own in by_tenant(&left) {
        TenantPreview::new((cluster, catalog), next, views, own).resume(waiting, findings).await;
        if cluster.patience.times() == 0 {
            break;
        }
    }
}

pub(super) fn by_tenant<'l, 'q>(queries: &'l [&'q RegisteredQuery]) -> Vec<&'l [&'q RegisteredQuery]> {
    queries.chunk_by(|a, b| a.tenant == b.tenant).collect()
}

pub(super) fn is_lowered(present: &Network, next: &Network, tenant: &str) -> bool {
    let (before, after) = (budget(present, tenant), budget(next, tenant));
    after.rows < before.rows || after.bytes < before.bytes || after.work < before.work
}

pub(super) fn views_of<'q>(queries: impl IntoIterator<Item = &'q RegisteredQuery>) -> BTreeSet<ViewId> {
    queries.into_iter().flat_map(|query| query.known.views.iter().copied()).collect()
}

impl Views {
    /// The rows that some views had at an earlier cut, with no differences.
    pub fn earlier(next: &Network, rows: BTreeMap<ViewId, Vec<Changes>>) -> Views {
        let mut views = Views::default();
        for (id, rows) in rows {
            let view = &next.views[&id];
            views.differences.insert(id, Shares::new(view, Vec::new()));
            views.add_rows((id, view), rows);
        }
        views
    }

    /// The rows that the views of some queries would have, with no differences.
    pub async fn after(
        cluster: &Cluster,
        next: &Network,
        relations: &mut Relations,
        queries: &[RegisteredQuery],
    ) -> Result<Views, Failure> {
        let mut views = Views::default();
        for id in views_of(queries) {
            let view = &next.views[&id];
            relations.load(cluster, &view.from).await?;
            views.differences.insert(id, Shares::new(view, Vec::new()));
            views.add_rows((id, view), relations.rows(next, &view.from, view.columns.len()));
        }
        Ok(views)
    }

    /// Whether a query's tenant would see any of its views change.
    pub fn differs_for(&self, query: &RegisteredQuery) -> bool {
        query.known.views.iter().any(|view| !self.differences[view].of(&query.tenant).is_empty())
    }

    /// Adds the rows that a view had before its difference.
    pub fn add_rows(&mut self, (id, view): (ViewId, &View), rows: Vec<Changes>) {
        if view.audience == Audience::Public {
            let public = self.public.entry(id).or_default();
            public.publish(BEFORE, rows.iter());
            public.publish(AFTER, self.differences[&id].all.iter());
        } else {
            self.rows.insert(id, Shares::new(view, rows));
        }
    }
}
