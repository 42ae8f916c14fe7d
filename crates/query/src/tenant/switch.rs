//! The commit at which queries are suspended for a gap, or come back from one. See `suspension`.

use std::{collections::BTreeMap, sync::Arc};

use cutwater_protocol::{Cut, QueryId, Tenants};
use cutwater_rows::Changes;
use cutwater_tenant::{Basis, Tenant as Engine, difference};

use super::{
    compiled::{Failure, QueryText},
    diff::Diff,
};

/// The queries that leave the engine at one cut, and those that come back. One that is to be without other tenants does both.
/// Its task applies that cut alone.
#[derive(Default)]
pub(crate) struct Switch {
    /// Each with its last answer, which the task fills in.
    pub(super) suspended: BTreeMap<QueryId, Arc<Changes>>,
    /// Each with its rules and its last answer.
    pub(super) resumed: BTreeMap<QueryId, (QueryText, Arc<Changes>)>,
    /// The tenants that each query is to be without, if any. It may also start at this cut, or just go on.
    pub(super) without: BTreeMap<QueryId, Tenants>,
    /// The ends of [verdicts' gaps](super::verdicts) that it comes to.
    pub(super) verdicts: Vec<(Cut, QueryId)>,
    /// The queries that are suspended for one of those.
    pub(super) judged: Vec<QueryId>,
    /// For each query that comes back from one, the work of its trial.
    pub(super) tried: BTreeMap<QueryId, u64>,
}

impl Switch {
    pub(super) fn suspends(&self, query: QueryId) -> bool {
        self.suspended.contains_key(&query)
    }

    /// Stages it for the engine's next commit.
    pub(super) fn stage(&mut self, engine: &mut Engine, failures: &mut Vec<(QueryId, Failure)>) {
        for (&query, answer) in &mut self.suspended {
            *answer = Arc::new(engine.answer(query));
            self.resumed.entry(query).and_modify(|(_, last)| *last = answer.clone());
        }
        self.suspended.keys().for_each(|&query| engine.remove(query));
        for (&query, (text, _)) in &self.resumed {
            let basis = self.tried.get(&query).map_or(Basis::Merged, |&work| Basis::Tried(work));
            // Its plan has been counted all along.
            match text.compile(usize::MAX) {
                Ok(compiled) => compiled.start(engine, query, Some(basis), self.without.get(&query)),
                Err(failure) => failures.push((query, failure)),
            }
        }
    }

    /// The last answer of a query that it has taken out of the engine.
    pub(super) fn last_answer(&self, query: QueryId) -> Option<&Arc<Changes>> {
        self.suspended.get(&query)
    }

    /// A query has ended or failed, and takes no further part. Gives its last answer if it was to come back.
    pub(super) fn forget(&mut self, query: QueryId) -> Option<Arc<Changes>> {
        self.judged.retain(|&other| other != query);
        self.suspended.remove(&query);
        self.resumed.remove(&query).map(|(_, last)| last)
    }

    pub(super) fn resumes(&self, query: QueryId) -> bool {
        self.resumed.contains_key(&query)
    }

    /// After that commit, the diffs of the queries that have come back.
    pub(super) fn diffs(&self, engine: &Engine, cut: Cut) -> impl Iterator<Item = Diff> {
        self.resumed
            .iter()
            .map(move |(&query, (.., last))| Diff::new(query, cut, difference(&engine.answer(query), last)))
    }
}
