//! A query's text, its plan, and why it may have to end.

use std::sync::Arc;

use cutwater_datalog::shape::{Instance, Templates, Text};
use cutwater_engine::{OverBudget, Patience};
use cutwater_protocol::QueryId;
use cutwater_tenant::{Basis, Tenant as Engine};
use cutwater_topology::{Network, Quota, ViewId};

/// Why a query has to end.
pub(crate) enum Failure {
    Quota(Quota),
    Other(String),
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
    pub(super) fn start(&self, engine: &mut Engine, query: QueryId, basis: Option<Basis>) {
        let views = Vec::from_iter(self.views.iter().map(|view| view.0));
        match basis {
            Some(basis) => engine.restore(query, &self.instance, &views, basis),
            None => engine.add(query, &self.instance, &views),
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
        Ok(CompiledQuery {
            instance,
            plan_bytes,
            views,
            unread_views,
            restored: self.restored,
            patience: self.patience.clone(),
        })
    }
}
