//! A *rebuild*: a run from scratch of a query that has run before.
//!
//! It delays only its tenant, and is not held to the quota of work. That is for one cut, and a rebuild does at once what many
//! cuts have done, in another order of joins. One that a quota does not finish is *long*. The turn ends there, so that the caller
//! can keep the next out of the way of other tenants. It has an end all the same, as a runaway may never have been judged.

use cutwater_plan::QueryId;

use crate::{Rules, Tenant};

/// A long rebuild has the work that it would with so many more rows of views.
const SPARE_ROWS: u64 = 4;
/// At a cut at which nobody has judged its query, it has at most so many budgets.
const MAX_UNJUDGED_BUDGETS: u64 = 1 << 14;
/// A query that comes back has so many times the work of its trial, as its views have changed since.
const TRIED_MARGIN: u64 = 2;

/// What is known of the cut at which a query is rebuilt, which sets the limit of its rows and memory: the lowest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Basis {
    /// The query has failed, and comes back as a trial has found that it fits, with so much work. It has the present budget.
    Tried(u64),
    /// It stands for many cuts, at which the query has not been evaluated.
    Merged,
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
    /// Whether the work of a long one has not been either, so that it tries another order of joins.
    pub is_from_filters: bool,
    /// Whether its query has been within its work at this cut, whatever the basis.
    pub is_judged: bool,
}

impl Rebuild {
    pub const REWIND: Rebuild = Rebuild { rewinds: true, ..Rebuild::new(Basis::Passed) };

    pub const fn new(basis: Basis) -> Rebuild {
        Rebuild { basis, rewinds: false, is_long: false, is_from_filters: false, is_judged: false }
    }

    /// Whether its query may be a runaway.
    fn is_unjudged(self) -> bool {
        self.basis != Basis::Passed && !self.rewinds && !self.is_judged
    }
}

impl Tenant {
    /// The work of a long rebuild: a budget for each pair of rows of the views. Each row may have had a cut of its own, and
    /// another order of joins may repeat that cut's work for each other row.
    pub(crate) fn long_work(&self, rebuild: Rebuild) -> u64 {
        if let Basis::Tried(work) = rebuild.basis {
            return work.max(self.step_work()).saturating_mul(TRIED_MARGIN);
        }
        let pairs = (self.views.held() as u64 + SPARE_ROWS).saturating_pow(2);
        self.highest.work.saturating_mul(if rebuild.is_unjudged() { pairs.min(MAX_UNJUDGED_BUDGETS) } else { pairs })
    }

    /// As [`Tenant::add`], for a query that has run before.
    pub fn restore(&mut self, query: QueryId, rules: impl Into<Rules>, views: &[usize], basis: Basis) {
        self.add(query, rules, views);
        self.added.entry(query).and_modify(|added| added.rebuild = Some(Rebuild::new(basis)));
    }

    /// Makes the next commit evaluate every query as after a restart. That is for a commit which merges many: it then
    /// costs the same however many they are.
    pub fn rebuild(&mut self, basis: Basis) {
        self.assert_finished();
        self.rebuilding = Some(basis);
        self.moving.values_mut().for_each(|query| query.rebuild = Some(Rebuild::new(basis)));
        for slot in self.slots_where(|_| true) {
            let mut query = self.slots[slot as usize].take().expect("a query in its slot");
            self.restart(&mut query, slot);
            query.rebuild = Some(Rebuild::new(basis));
            self.slots[slot as usize] = Some(query);
        }
    }

    /// The query with whose long rebuild the next turn begins, if any.
    pub fn long_rebuild(&self) -> Option<QueryId> {
        let next = self.slots[*self.unfinished.as_ref()?.waiting.last()? as usize].as_ref()?;
        Some(next.id).filter(|id| next.rebuild.is_some_and(|rebuild| rebuild.is_long) && !self.removed.contains(id))
    }

    /// The same, if nobody has judged the query at that cut, so that it may be a runaway.
    pub fn long_unjudged_rebuild(&self) -> Option<QueryId> {
        self.long_rebuild().filter(|id| self.query(self.slot_of[id]).rebuild.is_some_and(Rebuild::is_unjudged))
    }
}
