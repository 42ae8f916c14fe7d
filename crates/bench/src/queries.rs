//! The queries of a workload, on one [`Tenant`] for each tenant, fed with what the programs did to the views.
//!
//! Only the tenants are timed: neither compiling a query's text, nor sorting a view's rows by tenant.

use std::collections::BTreeMap;

use anyhow::{Result, anyhow, bail};
use cutwater_datalog::compile_query;
use cutwater_engine::{Budget, Outcome, Tenant};
use cutwater_network::{Audience, Network};
use cutwater_rows::{Changes, ChangesBuilder, Value};
use serde_json::Value as Json;

use crate::{
    cost::{Cost, Schedule, timed},
    workload::{Delta, Query},
};

/// Changes to views, each known by its index in the network.
pub type ViewDelta = Vec<(usize, Changes)>;

/// What the changes of sources and programs do to the views.
pub fn view_delta(network: &Network, delta: &Delta) -> ViewDelta {
    let outputs = network.views.iter().enumerate().flat_map(|(id, view)| view.from.iter().map(move |from| (id, from)));
    outputs.filter_map(|(id, from)| Some((id, delta.get(from)?.clone()))).collect()
}

/// Plays the views' changes, cut by cut, to the tenants that have queries, and reports what that costs.
pub fn play(network: &Network, queries: &[Query], cuts: Vec<ViewDelta>, schedule: &Schedule) -> Result<Json> {
    let mut tenants: BTreeMap<&[u8], Tenant> =
        queries.iter().map(|query| (query.tenant.as_bytes(), Tenant::new(Budget::default()))).collect();
    let (mut cost, mut rows) = (Cost::default(), 0);
    for (cut, delta) in cuts.into_iter().enumerate() {
        let mut due = by_tenant(network, &delta, &tenants);
        for (id, query) in (0..).zip(queries) {
            let (registered, deleted) = query.cuts(schedule.period_ms);
            if registered == cut || deleted == Some(cut) {
                let (name, tenant) = (query.tenant.as_bytes(), tenants.get_mut(query.tenant.as_bytes()));
                let tenant = tenant.expect("each query has a tenant");
                due.entry(name).or_default();
                if deleted == Some(cut) {
                    rows -= tenant.answer(id).iter().count() as i64;
                    tenant.remove(id);
                } else {
                    register(network, tenant, id, query)?;
                }
            }
        }
        let commit = |(name, delta): (&&[u8], &ViewDelta)| {
            let tenant = tenants.get_mut(*name).expect("only tenants are due");
            delta.iter().for_each(|(view, changes)| tenant.change(*view, changes));
            tenant.commit(u64::MAX).expect("fuel without end")
        };
        let (outcomes, seconds) = timed(|| due.iter().flat_map(commit).collect::<Vec<_>>());
        cost.charge(cut, seconds);
        for (id, outcome) in outcomes {
            match outcome {
                Outcome::Changed(lists) => {
                    rows += lists.iter().flat_map(Changes::iter).map(|(sign, _)| sign.count()).sum::<i64>()
                }
                Outcome::Failed(reason) => bail!("the query on line {} was ended: {reason}", id + 1),
            }
        }
    }
    let mut report = cost.report(schedule);
    (report["queries"], report["tenants"], report["rows"]) = (queries.len().into(), tenants.len().into(), rows.into());
    Ok(report)
}

fn register(network: &Network, tenant: &mut Tenant, id: u64, query: &Query) -> Result<()> {
    let view = |name: &str| network.views.iter().position(|view| view.name == name);
    let plan = compile_query(&query.text, &|name| Some(&network.views[view(name)?].columns));
    let plan = plan.map_err(|errors| anyhow!("the query on line {}: {errors}", id + 1))?;
    let views: Vec<_> = plan.inputs().filter_map(|(_, input)| view(&input.name)).collect();
    tenant.add(id, &plan, &views);
    Ok(())
}

/// For each tenant that sees any of the changes, those that it sees.
fn by_tenant<'t>(
    network: &Network,
    delta: &ViewDelta,
    tenants: &BTreeMap<&'t [u8], Tenant>,
) -> BTreeMap<&'t [u8], ViewDelta> {
    let mut seen = BTreeMap::<_, ViewDelta>::new();
    for (view, changes) in delta {
        match network.views[*view].audience {
            Audience::Operator => {}
            Audience::Public => {
                tenants.keys().for_each(|&name| seen.entry(name).or_default().push((*view, changes.clone())))
            }
            Audience::Tenant { column } => {
                let mut own = BTreeMap::<_, ChangesBuilder>::new();
                for (sign, row) in changes.iter() {
                    if let Some(Value::Symbol(name)) = row.values().nth(column)
                        && let Some((&name, _)) = tenants.get_key_value(name)
                    {
                        own.entry(name).or_default().push(sign, row);
                    }
                }
                own.into_iter().for_each(|(name, mut rows)| seen.entry(name).or_default().push((*view, rows.finish())));
            }
        }
    }
    seen
}
