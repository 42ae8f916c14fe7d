//! What some transactions would do to every answer, at one cut, without writing them.
//!
//! Their effect goes the way of a cut's: from the `source`s through each `program` that it reaches, to the views and their tenants.
//! Whatever it does not reach is neither loaded nor evaluated.

mod program;
mod source;

use std::collections::{BTreeMap, BTreeSet};

use cutwater_api::Supposed;
use cutwater_protocol::{
    examine::Failure,
    log::{RegisteredQuery, Transaction},
};
use cutwater_rows::{Changes, Value};
use cutwater_topology::{Audience, Catalog, Output, Shard, SourceId, ViewId};

use super::{
    answers::{Shares, Views, by_tenant},
    findings::Findings,
    live_queries,
    tenant::{TenantPreview, Waiting},
};
use crate::{
    document::Document,
    task::{Cluster, Wanted},
};

/// The most rows that the transactions may change in the relations of sources and programs together, and again in the answers.
const MAX_ROWS: usize = 500_000;
/// A stream is asked for the rows of so many symbols at most, and otherwise for all.
const MAX_SYMBOLS: usize = 16;

/// The exact changes of the relations that would have any.
type Differences = BTreeMap<Output, Changes>;

pub(crate) async fn preview_write(
    cluster: &Cluster,
    catalog: &Catalog,
    transactions: &[(SourceId, Transaction)],
) -> Result<Document, Failure> {
    let (network, mut differences) = (&*cluster.network, Differences::new());
    for (source, transaction) in transactions {
        differences.extend(source::effect(cluster, *source, transaction).await?);
    }
    check_size(differences.values().map(Changes::len).sum())?;
    for (&id, program) in &network.programs {
        if program.inputs.iter().flat_map(|(_, from)| from).any(|output| differences.contains_key(output)) {
            differences.extend(program::effect(cluster, (id, program), &differences).await?);
            check_size(differences.values().map(Changes::len).sum())?;
        }
    }
    let mut findings = compare_answers(cluster, catalog, &differences).await?;
    let sources = (0..network.sources.len()).filter(|&index| !network.sources[index].is_removed);
    let empty = Supposed {
        cursor: cluster.at.cursor.clone(),
        cut_info: cluster.describe_cut(sources.map(SourceId)),
        queries: Vec::new(),
        broken: Vec::new(),
    };
    let empty = serde_json::to_vec(&empty).expect("every document can be encoded");
    let mut document = Document::opened(&empty, r#"],"broken":[]}"#);
    for (place, diff) in findings.take_diffs().into_iter().enumerate() {
        document.push_json(if place > 0 { "," } else { "" });
        document.append(diff);
    }
    let broken = serde_json::to_string(&findings.into_preview().broken).expect("every document can be encoded");
    document.push_json(format!(r#"],"broken":{broken}}}"#));
    Ok(document)
}

/// Evaluates each tenant that has a query whose views would differ. All its queries are, as they share its quotas.
async fn compare_answers(cluster: &Cluster, catalog: &Catalog, differences: &Differences) -> Result<Findings, Failure> {
    let (network, mut views) = (&*cluster.network, Views::default());
    for id in network.views.versions().map(|(id, _)| id).chain([ViewId::CLOCK]) {
        let view = &network.views[&id];
        let changes =
            view.from.iter().filter_map(|it| Some(network.fit(*it, view.columns.len(), differences.get(it)?)));
        views.differences.insert(id, Shares::new(view, changes.collect()));
    }
    let queries = readers(cluster, differences).await;
    let differs = |query: &RegisteredQuery| views.differs_for(query);
    let affected = queries.chunk_by(|a, b| a.tenant == b.tenant).filter(|own| own.iter().any(differs));
    let (affected, mut tenants) = (Vec::from_iter(affected.flatten()), BTreeMap::<_, BTreeSet<&str>>::new());
    for query in &affected {
        query.known.views.iter().for_each(|&view| _ = tenants.entry(view).or_default().insert(&query.tenant));
    }
    let wanted = |(id, tenants): (_, BTreeSet<_>)| {
        let view = &network.views[&id];
        let slice = match view.audience {
            Audience::Tenant { column } if !tenants.contains(Shard::OPERATOR) => Some((column, &tenants)),
            _ => None,
        };
        (id, want(&view.from, slice))
    };
    let wanted = Vec::from_iter(tenants.into_iter().map(wanted));
    let all = Vec::from_iter(wanted.iter().flat_map(|(_, wanted)| wanted).copied());
    let loaded = cluster.load_at(all, cluster.at.cut).await?;
    for (id, wanted) in wanted {
        let view = &network.views[&id];
        views.add_rows(
            (id, view),
            wanted.iter().map(|it| network.fit(it.output, view.columns.len(), &loaded[it])).collect(),
        );
    }
    drop(loaded);
    let mut findings = Findings::with_diffs();
    for own in by_tenant(&affected).into_iter().take_while(|_| cluster.patience.times() > 0) {
        TenantPreview::new((cluster, catalog), network, &views, own).step(&Waiting::default(), &mut findings).await;
        check_size(findings.rows())?;
    }
    Ok(findings)
}

/// The queries of at least those tenants that may see a difference, by tenant.
async fn readers(cluster: &Cluster, differences: &Differences) -> Vec<RegisteredQuery> {
    let mut tenants = BTreeSet::new();
    for view in cluster.network.views.values() {
        for changes in view.from.iter().filter_map(|output| differences.get(output)) {
            tenants.insert(Shard::OPERATOR);
            match view.audience {
                Audience::Tenant { column } => tenants.extend(symbols([changes], column)),
                Audience::Public => return live_queries(cluster, None).await,
                Audience::Operator => {}
            }
        }
    }
    if tenants.len() > MAX_SYMBOLS {
        return live_queries(cluster, None).await;
    }
    let mut queries = Vec::new();
    for tenant in tenants {
        queries.extend(live_queries(cluster, Some(tenant)).await);
    }
    queries
}

/// Those that some changes have in a column of symbols.
fn symbols<'c>(changes: impl IntoIterator<Item = &'c Changes>, column: usize) -> BTreeSet<&'c str> {
    let symbol = |value| match value {
        Some(Value::Symbol(text)) => str::from_utf8(text).expect("a symbol is text"),
        _ => panic!("the column has symbols"),
    };
    changes.into_iter().flat_map(Changes::iter).map(|(_, row)| symbol(row.values().nth(column))).collect()
}

/// At least those rows of some relations that have one of the symbols in a column, each once.
fn want<'s>(outputs: &[Output], slice: Option<(usize, &BTreeSet<&'s str>)>) -> Vec<Wanted<'s>> {
    let havings = match slice.filter(|(_, symbols)| symbols.len() <= MAX_SYMBOLS) {
        Some((column, symbols)) => symbols.iter().map(|&symbol| Some((column, symbol))).collect(),
        None => vec![None],
    };
    outputs.iter().flat_map(|&output| havings.iter().map(move |&having| Wanted { output, having })).collect()
}

fn check_size(rows: usize) -> Result<(), Failure> {
    if rows <= MAX_ROWS {
        return Ok(());
    }
    Err(Failure::TooLarge(format!("this would change more than the {MAX_ROWS} rows that a preview follows")))
}
