//! What applying a network would do to every answer, at one cut, without applying it.
//!
//! `programs` evaluates from scratch the programs that `apply` would build, over the streams of those that would stay.
//! `answers` then finds the tenants whose views would differ, and `tenant` gives each its queries, and the difference as one
//! commit. So the counts are those of the diff that subscribers would get if the revision came into force at this cut. `gaps`
//! has what differs behind a failed program. `write` does the like for transactions.
//!
//! It all runs on the examination's one thread, and reads a few streams at a time.

mod answers;
mod findings;
mod gaps;
mod programs;
mod tenant;
pub(crate) mod trial;
mod write;

use std::collections::BTreeMap;

use cutwater_api::{BrokenQuery, DroppedFacts, Preview};
use cutwater_protocol::{
    Cut, QueryId,
    examine::Failure,
    log::{self, RegisteredQuery},
};
use cutwater_rows::Changes;
use cutwater_runtime::mib;
use cutwater_store::parallel::Parallelism;
use cutwater_topology::{Catalog, Definition, Network, Shard, ViewId};

pub(crate) use self::write::preview_write;
use self::{
    answers::Views,
    findings::Findings,
    gaps::{Failed, Groups},
    tenant::Waiting,
};
use crate::task::Cluster;

/// The size of a page of the registry's queries.
const PAGE_BYTES: usize = mib(1) / 4;

pub(crate) async fn preview(
    cluster: &Cluster,
    catalog: &Catalog,
    next: &Definition,
    dropped: Vec<(String, Option<u64>)>,
) -> Result<Vec<u8>, Failure> {
    // The gateway has checked it, and has said what is wrong with it.
    let next = Network::check(next).ok().and_then(|checked| catalog.successor(&cluster.network, &checked).ok());
    let next = next.ok_or_else(|| Failure::Unavailable("another network has been applied meanwhile".to_owned()))?;
    let mut preview = Preview { cut: cluster.at.cut.0, revision: cluster.at.revision, ..Preview::default() };
    let rebuilt = next.programs.iter().filter(|(id, _)| !cluster.network.programs.contains_key(id));
    preview.rebuilt = rebuilt.map(|(_, program)| program.name.clone()).collect();
    preview.dropped_facts = dropped.into_iter().map(|(relation, rows)| DroppedFacts { relation, rows }).collect();

    let mut kept = Vec::new();
    for query in unbroken_queries(cluster, None).await {
        match cluster.network.view_lost_in(&next, &query.text, query.tenant == Shard::OPERATOR) {
            Some(_) if query.is_deleted => {}
            Some(view) => preview.broken.push(broken(&query, view_is_gone(&cluster.network, &next, view))),
            None => kept.push(query),
        }
    }
    // One that waits until it fits can be broken, but has no diff.
    kept.retain(|query| cluster.gap_of(&query.known).is_none());
    // A program may turn out to fail at the cut, or before its gap, only while its rows are waited for.
    let mut failed = Failed::fetch(cluster).await;
    let Preview { queries, broken, undecided, .. } = loop {
        match compare((cluster, catalog), &next, &failed, kept.clone()).await {
            Err(Failure::InGap) if std::mem::replace(&mut failed, Failed::fetch(cluster).await).open != failed.open => {
            }
            Ok(_) if failed.move_back(cluster).await => {}
            outcome => break outcome?,
        }
    };
    (preview.queries, preview.undecided) = (queries, undecided);
    preview.broken.extend(broken);
    Ok(serde_json::to_vec(&preview).expect("every document can be encoded"))
}

/// The answers that would change, and the queries that would outgrow their quotas.
async fn compare(
    (cluster, catalog): (&Cluster, &Catalog),
    next: &Network,
    failed: &Failed,
    queries: Vec<RegisteredQuery>,
) -> Result<Preview, Failure> {
    if let Some(untried) = cluster.network.untried_in(next, |program| failed.has(program)).first() {
        return Err(Failure::TooLarge(untried.reason(next)));
    }
    let (outage, mut findings) = (next.outage(|program| failed.has(program)), Findings::default());
    let mut relations = programs::evaluate(cluster, next, &outage).await?;
    let Groups { current, leaving, resuming: groups } = failed.group((cluster, catalog), (next, &outage), queries);
    let (mut waiting, mut resuming) = (Waiting { leaving, ..Waiting::default() }, Vec::new());
    for (last, mut group) in groups {
        let unanswered = gaps::take_unanswered(cluster, &mut group, last).await?;
        let rows = match unanswered {
            Some(_) => gaps::rows_at((cluster, catalog), &answers::views_of(&group), last).await?,
            None => None,
        };
        let unanswered = unanswered.unwrap_or_default();
        waiting.answers.extend(unanswered.iter().map(|query| (query.known.id, Changes::default())));
        match rows {
            Some(rows) => {
                let known = (&mut waiting, &mut findings);
                answers::recall((cluster, catalog), next, rows, &group, known);
            }
            None => {
                let is_sealed = last < Failed::fetch(cluster).await.floor;
                let mut saved = gaps::answers_at(cluster, &group, if is_sealed { Cut(0) } else { last }..=last).await;
                for query in group.iter().filter(|query| !is_sealed && !saved.contains_key(&query.known.id)) {
                    findings.add_undecided(query, "a tenant's gap hides the rows of its last answer".to_owned());
                }
                let ids = group.iter().map(|query| query.known.id);
                waiting.answers.extend(ids.map(|id| (id, saved.remove(&id).unwrap_or_default())));
            }
        }
        resuming.extend(group.into_iter().chain(unanswered).filter(|it| waiting.answers.contains_key(&it.known.id)));
    }
    // A tenant's queries share its quotas, whichever program they wait for.
    waiting.tenants = resuming.iter().map(|query| query.tenant.clone()).collect();
    let staying = current.iter().filter(|query| !waiting.leaving.contains(&query.known.id));
    resuming.extend(staying.filter(|query| waiting.tenants.contains(&query.tenant)).cloned());
    resuming.sort_by(|a, b| a.tenant.cmp(&b.tenant));
    let views = Views::after(cluster, next, &mut relations, &resuming).await?;
    answers::compare((cluster, catalog), (next, &outage), relations, &current, (&waiting, &mut findings)).await?;
    answers::resume((cluster, catalog), next, (&views, &waiting), &resuming, &mut findings).await;
    Ok(findings.into_preview())
}

/// Those of the [unbroken](unbroken_queries) that are evaluated at the cut.
async fn live_queries(cluster: &Cluster, tenant: Option<&str>) -> Vec<RegisteredQuery> {
    let mut queries = unbroken_queries(cluster, tenant).await;
    queries.retain(|query| cluster.gap_of(&query.known).is_none());
    queries
}

/// Those of one tenant or of all that the cut includes, by tenant. Deleted ones are among them for as long as they count against the quotas.
async fn unbroken_queries(cluster: &Cluster, tenant: Option<&str>) -> Vec<RegisteredQuery> {
    let is_wanted = |owner: &str| tenant.is_none_or(|tenant| tenant == owner);
    let (mut all, mut from) = (Vec::new(), Some((tenant.unwrap_or_default().to_owned(), String::new())));
    while let Some(first) = from {
        let (queries, next) = scan(cluster, log::Request::Scan { from: first, bytes: PAGE_BYTES }).await;
        all.extend(queries);
        from = next.filter(|(owner, _)| is_wanted(owner));
    }
    // One that is deleted meanwhile is in both lists.
    let deleted = deleted_queries(cluster, tenant).await;
    all.retain(|query| !deleted.contains_key(&query.known.id));
    all.extend(deleted.into_values());
    all.retain(|query| {
        is_wanted(&query.tenant)
            && cluster.is_live(&query.known)
            && cluster.includes(query.known.id)
            && query.known.views.iter().all(|view| cluster.network.views.contains_key(view))
    });
    all.sort_by(|a, b| a.tenant.cmp(&b.tenant));
    all
}

/// At least those of one tenant, or all, that the registry keeps for a subscription.
async fn deleted_queries(cluster: &Cluster, tenant: Option<&str>) -> BTreeMap<QueryId, RegisteredQuery> {
    let (mut all, mut from) = (BTreeMap::new(), Some((tenant.unwrap_or_default().to_owned(), QueryId(0))));
    while let Some(first) = from {
        let (queries, _) = scan(cluster, log::Request::ScanDeleted { from: first, bytes: PAGE_BYTES }).await;
        let last = queries.last().filter(|last| tenant.is_none_or(|tenant| tenant == last.tenant));
        from = last.map(|last| (last.tenant.clone(), QueryId(last.known.id.0 + 1)));
        all.extend(queries.into_iter().map(|query| (query.known.id, query)));
    }
    all
}

async fn scan(cluster: &Cluster, request: log::Request) -> (Vec<RegisteredQuery>, Option<(String, String)>) {
    let Some(log::Reply::Scanned { queries, next }) = cluster.call(vec![request]).await.pop() else {
        unreachable!("the reply to a scan")
    };
    (queries, next)
}

fn view_is_gone(present: &Network, next: &Network, view: ViewId) -> String {
    let name = &present.views[&view].name;
    match next.view_named(name) {
        Some(_) => format!("the view `{name}` would have other column types, fewer columns or another audience"),
        None => format!("the view `{name}` would be removed"),
    }
}

fn broken(query: &RegisteredQuery, reason: String) -> BrokenQuery {
    BrokenQuery { tenant: owner(query), query: query.name.clone(), reason }
}

/// As documents name it.
fn owner(query: &RegisteredQuery) -> Option<String> {
    (query.tenant != Shard::OPERATOR).then(|| query.tenant.clone())
}

/// The engine's pool has the priority of the nodes that make diffs.
fn one_thread() -> Parallelism {
    Parallelism::default().with_at_most(1)
}
