//! What a manifest keeps of a tenant's queries, and how they get that back.

use cutwater_protocol::{Cut, QueryId};

use super::{Query, Tenant};
use crate::history::{Kept, KeptQuery};

impl Tenant {
    /// Adds its queries whose histories lead up to a cut that it has passed. Fails if one was suspended there, and has resumed since.
    pub(crate) fn keep(&self, cut: Cut, kept: &mut Kept) -> Option<()> {
        for (&id, query) in self.queries.iter().filter(|(_, query)| query.failure.is_none() && query.since <= cut) {
            let Query { first_cut, since, trimmed, sealed, .. } = **query;
            kept.queries.push(KeptQuery { id, first_cut, since, trimmed, sealed });
            self.suspensions.keep(id, cut, kept)?;
        }
        Some(())
    }

    /// Gives a query that has just been registered the history that was kept of it, if any.
    pub(crate) fn restore(&mut self, id: QueryId, kept: &mut Kept) {
        let Some((query, found)) = self.queries.get_mut(&id).zip(kept.query(id)) else { return };
        KeptQuery {
            id: _,
            first_cut: query.first_cut,
            since: query.since,
            trimmed: query.trimmed,
            sealed: query.sealed,
        } = found;
        self.suspensions.restore(id, kept);
    }
}
