//! A query's text, its plan, and why it may have to end.

use std::sync::Arc;

use cutwater_datalog::{
    query_tenancy,
    shape::{Instance, Templates, Text},
};
use cutwater_engine::{OverBudget, Patience};
use cutwater_plan::{Expression, Literal, preserved::Preserved};
use cutwater_protocol::{QueryId, Tenants};
use cutwater_tenant::{Basis, Rules, Tenant as Engine};
use cutwater_topology::{Audience, Network, Quota, QuotaExceeded, Quotas, ViewId};

/// Why a query cannot be evaluated.
pub(crate) enum Failure {
    Quota(Quota),
    Other(String),
}

impl Failure {
    /// What its tenant is told, given the relation that [may improve for ever](cutwater_plan::Plan::improving_relation).
    pub(super) fn describe(self, quotas: Quotas, improving: Option<&str>) -> String {
        match self {
            Failure::Quota(quota) => {
                let caveat = improving.map(|name| {
                    format!(", but if `{name}` improves for ever along a cycle in the data, it has no answer within any quota")
                });
                QuotaExceeded { quota, limit: quotas.get(quota) }.to_string() + &caveat.unwrap_or_default()
            }
            Failure::Other(reason) => reason,
        }
    }
}

/// Compiles the queries of one revision and shard.
pub(crate) struct Compiler {
    pub(crate) network: Arc<Network>,
    pub(crate) is_operator: bool,
    templates: Templates,
}

/// A query's rules, and what they may read.
#[derive(Clone)]
pub(crate) struct QueryText {
    /// Once it has been compiled, it shares most of that with the others of its shape.
    pub(crate) rules: Text,
    pub(crate) compiler: Arc<Compiler>,
    /// If it was registered by the cut at which the evaluator started, what is known of it there.
    pub(crate) restored: Option<Basis>,
    /// It ends with the query, which stops any run of it.
    pub(crate) patience: Patience,
}

/// How a query treats the tenants in its views.
pub(super) enum Tenancy {
    /// It keeps them apart, in these columns of its relations, and in this one of its answer.
    Apart(Preserved, usize),
    /// It does not. This says so, and why.
    Mixed(String),
    /// It reads no view that names them, though its rows may come from any tenant's facts.
    Unnamed,
}

/// A query that is ready to start.
pub(crate) struct CompiledQuery {
    pub(super) instance: Instance,
    pub(crate) plan_bytes: usize,
    pub(super) restored: Option<Basis>,
    patience: Patience,
    /// The view of each of the plan's inputs.
    pub(crate) views: Vec<ViewId>,
    /// Those that only rules name which its answer does not need.
    pub(super) unread_views: Vec<ViewId>,
    /// Whether it may have texts that are in no own view: constants, computed ones, or those of a public view.
    pub(super) has_other_texts: bool,
    /// Only the operator's have one.
    pub(super) tenancy: Option<Arc<Tenancy>>,
}

impl Compiler {
    /// The one for a network: the last, if that was for the same.
    pub(crate) fn of(network: &Arc<Network>, is_operator: bool, last: &mut Option<Arc<Compiler>>) -> Arc<Compiler> {
        last.take_if(|last| !Arc::ptr_eq(&last.network, network) || last.is_operator != is_operator);
        let new = || Arc::new(Compiler { network: network.clone(), is_operator, templates: Templates::default() });
        last.get_or_insert_with(new).clone()
    }
}

impl CompiledQuery {
    /// Adds it to an engine. One that has run before has a basis.
    pub(super) fn start(&self, engine: &mut Engine, query: QueryId, basis: Option<Basis>, without: Option<&Tenants>) {
        let rules = match (without, self.tenancy.as_deref()) {
            (None, _) => Rules::from(&self.instance),
            (Some(tenants), Some(Tenancy::Apart(columns, _))) => {
                Rules::Plan(query_tenancy::without(self.instance.plan(), columns, tenants).into())
            }
            (Some(_), _) => panic!("only a query that keeps tenants apart goes on without some"),
        };
        let views = Vec::from_iter(self.views.iter().map(|view| view.0));
        match basis {
            Some(basis) => engine.restore(query, rules, &views, basis),
            None => engine.add(query, rules, &views),
        }
        engine.run_until(query, self.patience.clone());
    }
}

impl From<OverBudget> for Failure {
    fn from(over: OverBudget) -> Failure {
        match over {
            OverBudget::Rows(_) => Failure::Quota(Quota::Rows),
            OverBudget::Bytes(_) => Failure::Quota(Quota::Memory),
            OverBudget::Work(_) => Failure::Quota(Quota::Work),
            OverBudget::Indexes(_) | OverBudget::Symbol(_) | OverBudget::Row(_) | OverBudget::Rule(_) => {
                Failure::Other(over.to_string())
            }
        }
    }
}

impl QueryText {
    /// The gateway has checked the rules, but what a tenant may read is decided here as well.
    pub(super) fn compile(&self, room: usize) -> Result<CompiledQuery, Failure> {
        let (Compiler { network, is_operator, templates }, rules) = (&*self.compiler, self.rules.join());
        let find = network.view_finder(&rules, *is_operator);
        let instance = (templates.compile(&rules, &|name| Some(&network.views[&find(name)?].columns)))
            .map_err(|errors| Failure::Other(format!("the query does not compile: {errors}")))?;
        let plan_bytes = instance.template.plan_bytes + rules.len();
        if plan_bytes > room {
            return Err(Failure::Quota(Quota::Memory));
        }
        let views = Vec::from_iter(instance.template.plan.inputs().filter_map(|(_, input)| find(&input.name)));
        let named = instance.template.views.iter().filter(|_| instance.template.views.len() > views.len());
        let unread_views = named.filter_map(|view| find(&view.name)).filter(|view| !views.contains(view)).collect();
        let tenancy = is_operator.then(|| tenancy(&instance, &|name| network.views[&find(name)?].tenant_column()));
        let literals =
            instance.template.plan.strata.iter().flat_map(|stratum| &stratum.rules).flat_map(|rule| &rule.body);
        let computes = literals.flat_map(Literal::expressions).any(|it| matches!(it, Expression::Apply(..)));
        let is_public = |view| matches!(network.views[view].audience, Audience::Public);
        Ok(CompiledQuery {
            has_other_texts: computes || rules.contains('"') || views.iter().any(is_public),
            tenancy: tenancy.map(Arc::new),
            instance,
            plan_bytes,
            views,
            unread_views,
            restored: self.restored,
            patience: self.patience.clone(),
        })
    }
}

/// That of a query, given the column that names the tenants in each view.
fn tenancy(instance: &Instance, of_view: &dyn Fn(&str) -> Option<usize>) -> Tenancy {
    let plan = instance.plan();
    match query_tenancy::columns(&plan, of_view) {
        Ok(columns) => match plan.outputs().find_map(|(answer, _)| columns.get(&answer).copied()) {
            Some(of_answer) => Tenancy::Apart(columns, of_answer),
            None => Tenancy::Unnamed,
        },
        Err(mixing) => {
            let (text, views) = (instance.text().join(), &instance.template.views);
            Tenancy::Mixed(format!("does not keep tenants apart {}", mixing.describe(&text, views, of_view)))
        }
    }
}
