//! A *rebuild*: a run from scratch of a query that has run before.
//!
//! It has one rule: it delays only its tenant, and never ends a query that was within its quotas.
//!
//! The quota of work is for one cut. A rebuild does at once what many cuts have done, and in another order of joins, so
//! it can need any multiple of that, and only memory limits it. One that a quota does not finish is *long*. The turn ends
//! there, so that the caller can keep the next out of the way of other tenants. Removing the query stops it.
//!
//! If the tenant then needs more than it may have, the verdict goes by the `footprint`s from before the cuts that were missed.

use std::sync::Arc;

use cutwater_datalog::QueryId;

use crate::{Rules, Tenant, footprint::Footprints};

/// What is known of the cut at which a query is rebuilt, which sets the limit of its rows and memory: the lowest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Basis {
    /// It stands for many cuts, at which the query has not been evaluated.
    Merged,
    /// The same, and only another evaluator has seen the tenant before them. That one can tell who has grown, so this one
    /// leaves room both for the queries that have waited and for those that have gone on.
    Unseen,
    /// The query was within its budget there, at this evaluator or another.
    Passed,
}

/// A rebuild that is due.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Rebuild {
    pub basis: Basis,
    /// Whether it is at the cut before the commit, as the query's run was abandoned. That run is then made again, and
    /// judged like any other.
    pub rewinds: bool,
    /// Whether a quota of work has not been enough.
    pub is_long: bool,
}

impl Rebuild {
    pub const REWIND: Rebuild = Rebuild { basis: Basis::Passed, rewinds: true, is_long: false };

    pub fn new(basis: Basis) -> Rebuild {
        Rebuild { basis, rewinds: false, is_long: false }
    }
}

impl Tenant {
    /// As [`Tenant::add`], for a query that has run before.
    pub fn restore(&mut self, query: QueryId, rules: impl Into<Rules>, views: &[usize], basis: Basis) {
        let before = self.suspended.remove(&query);
        self.add(query, rules, views);
        self.added.entry(query).and_modify(|added| (added.rebuild, added.before) = (Some(Rebuild::new(basis)), before));
    }

    /// Makes the next commit evaluate every query as after a restart. That is for a commit which merges many: it then
    /// costs the same however many they are.
    pub fn rebuild(&mut self, basis: Basis) {
        self.assert_finished();
        (self.rebuilding, self.before) = (Some(basis), Some(Arc::new(Footprints::of(self))));
        self.moving.values_mut().for_each(|query| query.rebuild = Some(Rebuild::new(basis)));
        for slot in self.slots_where(|_| true) {
            let mut query = self.slots[slot as usize].take().expect("a query in its slot");
            self.restart(&mut query, slot);
            query.rebuild = Some(Rebuild::new(basis));
            self.slots[slot as usize] = Some(query);
        }
    }

    /// As [`Tenant::remove`], for queries that are to be restored.
    pub fn suspend(&mut self, queries: impl IntoIterator<Item = QueryId>) {
        let mut before = None;
        for query in queries {
            self.remove(query);
            if self.slot_of.contains_key(&query) {
                let before = before.get_or_insert_with(|| Arc::new(Footprints::of(self)));
                self.suspended.insert(query, before.clone());
            }
        }
    }

    /// Whether a query has run here until it was suspended.
    pub fn has_suspended(&self, query: QueryId) -> bool {
        self.suspended.contains_key(&query)
    }

    /// The query with whose long rebuild the next turn begins, if any. That turn has no bound.
    pub fn long_rebuild(&self) -> Option<QueryId> {
        let next = self.slots[*self.unfinished.as_ref()?.waiting.last()? as usize].as_ref()?;
        Some(next.id).filter(|id| next.rebuild.is_some_and(|rebuild| rebuild.is_long) && !self.removed.contains(id))
    }
}
