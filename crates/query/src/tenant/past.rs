//! Evaluates some of a tenant's queries from scratch, in an engine of their own, over its views at a past cut.

use std::{collections::BTreeSet, sync::Arc};

use cutwater_protocol::{Cut, QueryId, Tenants};
use cutwater_rows::Changes;
use cutwater_tenant::{Basis, Outcome, Tenant as Engine};
use cutwater_topology::{Network, ViewId};

use super::{Compiler, QueryText, Tenant, budget};
use crate::ingest::ViewRows;

impl Tenant {
    /// Has the failed ones among some queries compiled for the network of a past cut. A later one may be what has broken them.
    pub(crate) fn bind_failed(&mut self, queries: &[QueryId], network: &Arc<Network>) {
        for id in queries {
            let failed = self.queries.get_mut(id).filter(|query| query.failure.is_some());
            if let Some(text) = failed.and_then(|query| query.text.as_mut()) {
                text.compiler = Compiler::of(network, text.compiler.is_operator, &mut None);
            }
        }
    }

    /// The views that some of its queries may read.
    pub(crate) fn views_of(&self, queries: &[QueryId]) -> BTreeSet<ViewId> {
        let reads = |&view: &ViewId| queries.iter().any(|&id| self.query_reads(id, &[view].into()));
        let uncompiled = queries.iter().filter_map(|&id| self.uncompiled.get(&(self.queries.get(&id)?.registered, id)));
        let failed =
            queries.iter().filter_map(|id| self.queries.get(id).filter(|it| it.failure.is_some())?.text.as_ref());
        let named = uncompiled
            .chain(failed)
            .flat_map(|text| text.compiler.network.views_named_in(&text.rules.join(), text.compiler.is_operator));
        self.views.keys().copied().filter(reads).chain(named).collect()
    }

    /// The tenants that all of them are without at a cut.
    pub(crate) fn lacks(&self, queries: &[QueryId], cut: Cut) -> Tenants {
        let each = queries.iter().map(|&id| self.suspensions.marks_at(id, cut).tenants().clone());
        each.reduce(|common, own| &common & &own).unwrap_or_default()
    }

    /// The work of evaluating them without some tenants, for any thread; `None` if the rules of one are gone. It gives no answers if one fails.
    pub(crate) fn evaluation(
        &self,
        queries: &[QueryId],
        lacks: Tenants,
    ) -> Option<impl FnOnce(ViewRows) -> Option<Vec<(QueryId, Changes)>> + Send + use<>> {
        let (texts, budget) = (self.texts(queries)?, budget(self.quotas));
        Some(move |views: ViewRows| {
            let mut engine = Engine::new(budget);
            views.into_iter().for_each(|(view, rows)| engine.change(view.0, &rows));
            let without = Some(&lacks).filter(|tenants| !tenants.is_empty());
            for (id, text) in &texts {
                text.compile(usize::MAX).ok()?.start(&mut engine, *id, Some(Basis::Passed), without);
            }
            commits(&mut engine, u64::MAX)
                .then(|| texts.iter().map(|&(id, _)| (id, sorted(&engine.answer(id)))).collect())
        })
    }

    /// The same for one query after the other. It gives the answers of those that can do with an equal share of the `fuel`, if any can.
    pub(crate) fn limited_evaluation(
        &self,
        queries: &[QueryId],
        fuel: u64,
    ) -> Option<impl FnOnce(ViewRows) -> Option<Vec<(QueryId, Changes)>> + Send + use<>> {
        let (texts, budget, share) = (self.texts(queries)?, budget(self.quotas), fuel / queries.len() as u64);
        Some(move |views: ViewRows| {
            let (mut texts, mut answers) = (texts.into_iter(), Vec::new());
            // An engine whose commit was interrupted is of no more use. Filling the next is not metered, and counts by its bytes.
            let bytes = views.iter().map(|(_, rows)| rows.size() as u64).sum::<u64>();
            for _ in 0..=fuel / bytes.max(1) {
                let mut engine = Engine::new(budget);
                views.iter().for_each(|(view, rows)| engine.change(view.0, rows));
                for (id, text) in texts.by_ref() {
                    let Ok(compiled) = text.compile(usize::MAX) else { continue };
                    compiled.start(&mut engine, id, Some(Basis::Passed), None);
                    if !commits(&mut engine, share) {
                        break;
                    }
                    answers.push((id, sorted(&engine.answer(id))));
                }
                if texts.len() == 0 {
                    break;
                }
            }
            Some(answers).filter(|answers| !answers.is_empty())
        })
    }

    fn texts(&self, queries: &[QueryId]) -> Option<Vec<(QueryId, QueryText)>> {
        queries.iter().map(|&id| Some((id, self.queries.get(&id)?.text.clone()?))).collect()
    }
}

/// Whether a commit ends within some fuel, and fails no query.
fn commits(engine: &mut Engine, fuel: u64) -> bool {
    engine.commit(fuel).is_some_and(|all| all.iter().all(|(_, outcome)| !matches!(outcome, Outcome::Failed(_))))
}

/// An answer as it is saved. One copy may go on saving where another has stopped, so the bytes must depend on the rows alone.
pub(crate) fn sorted(answer: &Changes) -> Changes {
    let mut rows = Vec::from_iter(answer.iter());
    rows.sort_unstable_by_key(|&(_, row)| row);
    rows.into_iter().collect()
}
