//! A query's text, its plan, and why it may have to end.

use std::sync::Arc;

use cutwater_datalog::Plan;
use cutwater_engine::{OverBudget, Patience};
use cutwater_protocol::QueryId;
use cutwater_tenant::{Basis, Tenant as Engine};
use cutwater_topology::{Network, Quota, ViewId};

/// Why a query has to end.
pub(crate) enum Failure {
    Quota(Quota),
    Other(String),
}

/// A query's rules, and what they may read.
#[derive(Clone)]
pub(crate) struct QueryText {
    pub(crate) rules: Arc<str>,
    pub(crate) network: Arc<Network>,
    pub(crate) is_operator: bool,
    /// If it was registered by the cut at which the evaluator started, what is known of it there.
    pub(crate) restored: Option<Basis>,
    /// It ends with the query, which stops any run of it.
    pub(crate) patience: Patience,
}

/// A query that is ready to start.
pub(crate) struct CompiledQuery {
    plan: Plan,
    pub(crate) plan_bytes: usize,
    pub(super) restored: Option<Basis>,
    patience: Patience,
    /// The view of each of the plan's inputs.
    pub(crate) views: Vec<ViewId>,
    /// Those that only rules name which its answer does not need.
    pub(super) unread_views: Vec<ViewId>,
}

impl CompiledQuery {
    /// Adds it to an engine. One that has run before has a basis.
    pub(super) fn start(&self, engine: &mut Engine, query: QueryId, basis: Option<Basis>) {
        let views = Vec::from_iter(self.views.iter().map(|view| view.0));
        match basis {
            Some(basis) => engine.restore(query, &self.plan, &views, basis),
            None => engine.add(query, &self.plan, &views),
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
        let (plan, views) = (self.network.compile_query(&self.rules, self.is_operator))
            .map_err(|errors| Failure::Other(format!("the query does not compile: {errors}")))?;
        let plan_bytes = plan.bytes() + self.rules.len();
        if plan_bytes > room {
            return Err(Failure::Quota(Quota::Memory));
        }
        let mut unread_views = self.network.views_named_in(&self.rules, self.is_operator);
        unread_views.retain(|view| !views.contains(view));
        Ok(CompiledQuery {
            plan,
            plan_bytes,
            views,
            unread_views,
            restored: self.restored,
            patience: self.patience.clone(),
        })
    }
}
