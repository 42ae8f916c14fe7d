//! How a query ends: by its deletion, or by a failure for good, as when a revision has broken it.
//!
//! As a rule neither waits for its cut. Nobody may read the query any more, so a replay skips it (see `departure`). But the readers of a named
//! subscription get every diff before a failure. So the registry names the last cut at which such a query has an answer, and a copy that
//! is behind, or replays, evaluates it up to exactly there. A failed query keeps its diffs, its gaps with their answers, and its rules.

use cutwater_engine::Patience;
use cutwater_history::History;
use cutwater_protocol::{Cut, QueryId};
use cutwater_topology::ViewId;

use super::{Query, QueryText, Tenant, query::Acked};
use crate::{backlog::Backlog, events::TenantEvent};

impl Tenant {
    /// Stops evaluating a query: one that is given up for a reason, or else deleted. Returns whether it was live.
    pub(crate) fn end(&mut self, id: QueryId, failure: Option<&str>, history: &mut History) -> bool {
        self.end_after(id, self.cut, failure, history)
    }

    /// The same, for one whose diffs have been made up to a cut, though they may be yet to be published.
    pub(super) fn end_after(
        &mut self,
        id: QueryId,
        reached: Cut,
        failure: Option<&str>,
        history: &mut History,
    ) -> bool {
        if failure.is_some() && self.live(id).is_none() {
            return false;
        }
        let Some(query) = self.queries.swap_remove(&id) else { return false };
        let Query {
            registered,
            first_cut,
            since,
            trimmed,
            last_answered: due,
            failure: earlier,
            plan_bytes,
            text,
            mut acked,
            gap_answers,
            ..
        } = *query;
        let reached = self.suspensions.last_answered(id, reached);
        let last_answered = failure.and((since <= reached).then_some(reached));
        text.iter().for_each(|text| text.patience.end());
        self.plan_bytes -= plan_bytes;
        if let failure @ Some(_) = failure.map(str::to_owned) {
            let text = last_answered.and(text).map(|text| QueryText { patience: Patience::new(1), ..text });
            acked.iter_mut().for_each(Acked::forget_answer);
            let failed = Query {
                registered,
                first_cut,
                since,
                trimmed,
                failure,
                last_answered,
                text,
                acked,
                gap_answers,
                ..Query::default()
            };
            self.queries.insert(id, Box::new(failed));
        }
        due.inspect(|&last| _ = self.due_failures.remove(&(last, id)));
        self.uncompiled.remove(&(registered, id));
        self.unstarted.remove(&(registered, id));
        for state in self.views.values_mut() {
            state.readers.remove(&(registered, id));
        }
        self.unread_views.extract_if((id, ViewId(0))..=(id, ViewId(usize::MAX)), |_| true).for_each(drop);
        self.suspensions.end(id, last_answered);
        self.verdicts.forget(id);
        self.removed.push(id);
        if self.id.is_fork() {
            self.left_out.insert(id);
        } else if last_answered.is_none() {
            history.diffs.remove(id);
        }
        earlier.is_none()
    }

    /// Has a query fail once its tenant has come to its `last` cut. Returns false if it has no diffs to make until then.
    pub(crate) fn defer_failure(&mut self, id: QueryId, last: Cut, reason: &str) -> bool {
        let is_deferred = self.cut < last && self.live(id).is_some_and(|query| query.registered <= last);
        if is_deferred {
            self.queries[&id].last_answered = Some(last);
            self.due_failures.insert((last, id), reason.to_owned());
        }
        is_deferred
    }

    /// The first cut at which it has to stop for such a failure.
    pub(super) fn next_failure(&self) -> Option<Cut> {
        self.due_failures.keys().next().map(|&(last, _)| last)
    }

    /// Ends the queries whose last cut it has come to.
    pub(crate) fn end_due(&mut self, backlog: &Backlog, history: &mut History, events: &mut Vec<TenantEvent>) {
        while let Some(last) = self.next_failure() {
            self.catch_up(backlog);
            if self.cut < last {
                break;
            }
            let ((_, id), reason) = self.due_failures.pop_first().expect("just seen");
            self.end_after(id, last, Some(&reason), history);
            events.push(TenantEvent::Ended(id));
        }
    }
}
