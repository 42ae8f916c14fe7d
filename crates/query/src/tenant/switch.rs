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
        engine.suspend(self.suspended.keys().copied());
        for (&query, (text, _)) in &self.resumed {
            let is_seen = engine.has_suspended(query) || text.restored.is_none();
            let basis = if is_seen { Basis::Merged } else { Basis::Unseen };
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

    /// A query has ended, and must not come back.
    pub(super) fn forget(&mut self, query: QueryId) {
        self.resumed.remove(&query);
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
