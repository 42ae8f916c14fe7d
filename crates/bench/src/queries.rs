//! The queries of a workload, on one [`Tenant`] for each tenant, fed with what the programs did to the views.
//!
//! As in a cluster, a public view is held once, and wakes only the tenants that read a key which it changes.
//!
//! Only the tenants and the public views are timed: neither compiling a query's text, nor sorting a view's rows by tenant.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow, bail};
use cutwater_datalog::compile_query;
use cutwater_engine::{Budget, Interest, Outcome, PublicView, Tenant};
use cutwater_network::{Audience, Network, Shard};
use cutwater_rows::{Changes, ChangesBuilder, Value};
use serde_json::Value as Json;

use crate::{
    cost::{Cost, Schedule, timed},
    workload::{Delta, Query},
};

const OPERATOR: &[u8] = Shard::OPERATOR.as_bytes();

/// Changes to views, each known by its index in the network.
pub type ViewDelta = Vec<(usize, Changes)>;

/// What the changes of sources and programs do to the views.
pub fn view_delta(network: &Network, delta: &Delta) -> ViewDelta {
    let outputs = network.views.iter().enumerate().flat_map(|(id, view)| view.from.iter().map(move |from| (id, from)));
    outputs.filter_map(|(id, from)| Some((id, delta.get(from)?.clone()))).collect()
}

/// Plays the views' changes, cut by cut, to the tenants that have queries, and reports what that costs.
pub fn play(network: &Network, queries: &[Query], cuts: Vec<ViewDelta>, schedule: &Schedule) -> Result<Json> {
    let mut tenants = Tenants::new(network, queries);
    let (mut cost, mut rows) = (Cost::default(), 0);
    for (cut, delta) in cuts.into_iter().enumerate() {
        let mut due = tenants.own_changes(network, &delta);
        for (id, query) in (0..).zip(queries) {
            let (registered, deleted) = query.cuts(schedule.period_ms);
            if registered == cut || deleted == Some(cut) {
                let tenant = tenants.engines.get_mut(query.tenant.as_bytes()).expect("each query has a tenant");
                due.entry(query.tenant.as_bytes()).or_default();
                if deleted == Some(cut) {
                    rows -= tenant.answer(id).iter().count() as i64;
                    tenant.remove(id);
                } else {
                    register(network, tenant, id, query)?;
                }
            }
        }
        let (outcomes, seconds) = timed(|| tenants.commit(cut as u64 + 1, &delta, due));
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
    report["queries"] = queries.len().into();
    report["tenants"] = tenants.engines.len().into();
    report["rows"] = rows.into();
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

/// The tenants that have a turn at a cut, by name, each with the changes of its own rows.
type Due<'q> = BTreeMap<&'q [u8], ViewDelta>;

/// The tenants that have queries, and the public views that they share.
struct Tenants<'q> {
    engines: BTreeMap<&'q [u8], Tenant>,
    publics: BTreeMap<usize, PublicView>,
    /// By public view and key, the tenants that read it.
    readers: BTreeMap<(usize, u32), BTreeSet<&'q [u8]>>,
}

impl<'q> Tenants<'q> {
    fn new(network: &Network, queries: &'q [Query]) -> Self {
        let publics = network.views.iter().enumerate().filter(|(_, view)| matches!(view.audience, Audience::Public));
        let publics = BTreeMap::from_iter(publics.map(|(view, _)| (view, PublicView::default())));
        let start = |query: &'q Query| {
            let mut tenant = Tenant::new(Budget::default());
            publics.iter().for_each(|(&view, public)| tenant.share(view, public));
            (query.tenant.as_bytes(), tenant)
        };
        Tenants { engines: queries.iter().map(start).collect(), publics, readers: BTreeMap::new() }
    }

    /// Divides the changes of the views that are not public. The operator sees them all.
    fn own_changes(&self, network: &Network, delta: &ViewDelta) -> Due<'q> {
        let mut due = Due::new();
        for (view, changes) in delta {
            if self.engines.contains_key(OPERATOR) && !self.publics.contains_key(view) {
                due.entry(OPERATOR).or_default().push((*view, changes.clone()));
            }
            let Audience::Tenant { column } = network.views[*view].audience else { continue };
            let mut own = BTreeMap::<_, ChangesBuilder>::new();
            for (sign, row) in changes.iter() {
                if let Some(Value::Symbol(name)) = row.values().nth(column)
                    && name != OPERATOR
                    && let Some((&name, _)) = self.engines.get_key_value(name)
                {
                    own.entry(name).or_default().push(sign, row);
                }
            }
            own.into_iter().for_each(|(name, mut rows)| due.entry(name).or_default().push((*view, rows.finish())));
        }
        due
    }

    /// Publishes a cut's changes of the public views. Those who read a changed key take a turn, with those who are due.
    fn commit(&mut self, edition: u64, delta: &ViewDelta, mut due: Due<'q>) -> Vec<(u64, Outcome)> {
        for (&view, public) in &self.publics {
            let keys = public.publish(edition, delta.iter().filter(|(of, _)| *of == view).map(|(_, changes)| changes));
            for &name in keys.into_iter().filter_map(|key| self.readers.get(&(view, key))).flatten() {
                due.entry(name).or_default();
            }
        }
        let mut outcomes = Vec::new();
        for (name, own) in due {
            let tenant = self.engines.get_mut(name).expect("only tenants are due");
            tenant.advance_public(edition);
            own.iter().for_each(|(view, changes)| tenant.change(*view, changes));
            outcomes.extend(tenant.commit(u64::MAX).expect("fuel without end"));
            for Interest { view, key, begins } in tenant.take_interests() {
                let readers = self.readers.entry((view, key)).or_default();
                _ = if begins { readers.insert(name) } else { readers.remove(name) };
            }
        }
        self.publics.values().for_each(|public| public.forget_before(edition));
        outcomes
    }
}
