//! One query's answer from cut to cut, by the engine that an evaluator has for a tenant, and within that tenant's quotas.

use std::collections::BTreeMap;

use cutwater_api::CutInfo;
use cutwater_plan::{QueryId, clock};
use cutwater_protocol::examine::{ExaminedCut, Failure};
use cutwater_rows::{Arity, Changes};
use cutwater_tenant::{Basis, Outcome, PublicView, Tenant};
use cutwater_topology::{Audience, Catalog, Output, ViewId};

use super::{
    Logs,
    dataflow::{Dataflow, Relations, of_tenant},
    is_operator, unreadable,
};
use crate::{scope::highest_budget, task::describe_cut};

const QUERY: QueryId = QueryId(1);

/// Follows a query through the cuts of one revision, until it fails.
pub struct Follower {
    tenant: String,
    dataflow: Dataflow,
    engine: Tenant,
    /// Those that it reads. The engine holds the rows of all but the public ones.
    views: BTreeMap<ViewId, Option<PublicView>>,
    /// That of the public views.
    version: u64,
    seconds: u64,
}

impl Follower {
    /// Evaluates a query at the logs' cut, which was taken so many seconds after 1970. Gives its answer too. Without a basis it is new.
    ///
    /// Here and in a step, [`Failure::QueryFailed`] is the query's own failure, and any other is not.
    pub fn new(
        catalog: &Catalog,
        (tenant, text, basis): (&str, &str, Option<Basis>),
        (logs, seconds): (&dyn Logs, u64),
    ) -> Result<(Follower, Vec<Changes>), Failure> {
        let network = catalog.network();
        let (plan, inputs) =
            network.compile_query(text, is_operator(tenant)).map_err(|why| Failure::QueryFailed(why.to_string()))?;
        let mut engine = Tenant::new(highest_budget(catalog, network, tenant));
        engine.set_replaying(true);
        let public = |id: &ViewId| (network.views[id].audience == Audience::Public).then(PublicView::default);
        let views = BTreeMap::from_iter(inputs.iter().map(|id| (*id, public(id))));
        views.iter().for_each(|(id, public)| public.iter().for_each(|public| engine.share(id.0, public)));
        let numbers = Vec::from_iter(inputs.iter().map(|view| view.0));
        match basis {
            Some(basis) => engine.restore(QUERY, &plan, &numbers, basis),
            None => engine.add(QUERY, &plan, &numbers),
        }
        let dataflow = Dataflow::of_views(network, tenant, inputs);
        let facts = dataflow.load(logs, seconds).map_err(unreadable)?;
        let mut follower = Follower { tenant: tenant.to_owned(), dataflow, engine, views, version: 0, seconds };
        follower.commit(facts)?;
        let answer = follower.engine.answer(QUERY);
        Ok((follower, vec![answer]))
    }

    /// The diff of the next cut, given its changes of the sources.
    pub fn step(&mut self, mut changes: Vec<(Output, Changes)>, seconds: u64) -> Result<Vec<Changes>, Failure> {
        changes.push((Output::CLOCK, clock::changes(Some(self.seconds), seconds)));
        self.seconds = seconds;
        let mut facts = Relations::new();
        changes.into_iter().for_each(|(output, rows)| self.dataflow.admit(&mut facts, output, &rows));
        if facts.is_empty() { Ok(Vec::new()) } else { self.commit(facts) }
    }

    fn commit(&mut self, facts: Relations) -> Result<Vec<Changes>, Failure> {
        let relations = self.dataflow.step(facts)?;
        self.version += 1;
        for (id, public) in &self.views {
            let view = &self.dataflow.network.views[id];
            let (arity, column) = (Arity::exactly(view.columns.len()), view.tenant_column());
            let own = |rows| of_tenant(&self.tenant, column.filter(|_| !is_operator(&self.tenant)), arity.fit(rows));
            let lists = Vec::from_iter(view.from.iter().filter_map(|output| relations.get(output)).flatten().map(own));
            match public {
                Some(public) => _ = public.publish(self.version, lists.iter()),
                None => self.engine.change_all(id.0, &lists),
            }
        }
        self.engine.advance_public(self.version);
        let outcomes = self.engine.commit(u64::MAX).expect("the fuel is unlimited");
        self.engine.take_interests();
        for public in self.views.values().flatten() {
            public.retain([self.version], self.version);
            public.has_garbage().then(|| public.compact());
        }
        match outcomes.into_iter().next() {
            Some((_, Outcome::Failed(why))) => Err(Failure::QueryFailed(why.to_string())),
            Some((_, Outcome::Changed(diff))) => Ok(diff),
            None => Ok(Vec::new()),
        }
    }

    /// A cut, with the positions of the sources that the query depends on.
    pub fn describe(&self, at: &ExaminedCut) -> CutInfo {
        describe_cut(&self.dataflow.network, at, self.dataflow.sources())
    }
}
