//! Queries that have been evaluated apart from the others of their tenant, and go before those.
//!
//! Their engine leaves the room that the others had when it was made. If the others have grown since, it is they who give way.

use std::collections::BTreeSet;

use cutwater_plan::QueryId;

use crate::{
    Tenant,
    commit::{Commit, Interrupted},
    query::Query,
    verdict::Need,
};

impl Tenant {
    /// Leaves as much of its budget as those of another's queries have which read a view that `is_theirs`.
    pub fn leave_room_for(&mut self, other: &Tenant, is_theirs: impl Fn(usize) -> bool) {
        let readers = other.slots.iter().flatten().filter(|query| query.views.iter().any(|&view| is_theirs(view)));
        self.reserved = readers.fold(Need::default(), |sum, query| sum + own_need(query));
    }

    /// At the end of the next commit, the largest of these queries fail until the tenant is within its present limit.
    pub fn give_way(&mut self, queries: BTreeSet<QueryId>) {
        self.yielding = Some(Box::new((queries, self.limit(None))));
    }

    /// Fails those, once all others have run.
    pub(crate) fn end_yielding(&mut self, commit: &mut Commit) -> Result<(), Interrupted> {
        let Some(&(_, limit)) = self.yielding.as_deref() else { return Ok(()) };
        if self.excess(limit).is_some() && self.dissolve(commit) {
            self.finish_step(commit)?;
        }
        let (mut queries, _) = *self.yielding.take().expect("just seen");
        queries.retain(|id| self.slot_of.contains_key(id));
        while let Some((_, exceeded, measure)) = self.excess(limit)
            && let Some(&id) = queries.iter().max_by_key(|id| measure(own_need(self.query(self.slot_of[id]))))
        {
            queries.remove(&id);
            self.fail(id, self.budget.exceeded(exceeded), &mut commit.outcomes);
            self.commit_views();
        }
        self.settle(commit);
        Ok(())
    }
}

fn own_need(query: &Query) -> Need {
    Need { size: query.size, answers: query.answer_bytes }
}
