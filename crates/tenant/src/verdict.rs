//! Holds a tenant to its budget of rows and bytes, by what its queries need.
//!
//! The verdict comes when the queries have run, and counts no garbage. So it depends neither on their order nor on the
//! tenant's past. If they need more than the budget, and more than before, those that have grown most fail.
//!
//! A query's growth is that of its own tables, and of the indexes and summaries that it needs. Cached rows and texts
//! are nobody's: an excess that only they explain counts for each query that has run and may have any. So the wrong query may fail,
//! and then waits until it fits.
//!
//! Until then the meter only has to stop a runaway. It leaves room for all that the commit may be about to free,
//! which includes what the changes of the views have added before any query ran.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    ops::{Add, Sub},
};

use cutwater_engine::budget::{Budget, Limit, Size};
use cutwater_plan::QueryId;

use crate::{Tenant, clamp_amount, commit::Commit, overload::Phase, query::Query, rebuild::Basis};

/// The meter counts the memory that is taken, which may be more than is needed by the limit divided by this.
pub(crate) const SLACK_SHARE: i64 = 4;
/// A query that is judged at another time or place is stopped only at this many times any budget that it is likely to have had.
const PASSED_BUDGETS: u64 = 2;

/// Each ranking costs a sweep. So after so many, twice as many queries may fail between two.
const RANKINGS: usize = 32;

/// What some queries need, or may need, or a difference of two such.
#[derive(Clone, Copy, Default)]
pub(crate) struct Need {
    pub size: Size,
    /// The size of their encoded answers.
    pub answers: i64,
}

/// One of the amounts of a need.
pub(crate) type Measure = fn(Need) -> i64;

/// Each of them with its limit, in the order in which they are judged.
pub(crate) const MEASURES: [(Limit, Measure); 3] =
    [(Limit::Rows, |it| it.size.rows), (Limit::Bytes, |it| it.size.bytes), (Limit::Bytes, |it| it.answers)];

/// What a query's run has added to its tenant's need.
pub(crate) struct Growth {
    pub query: QueryId,
    pub need: Need,
}

impl Need {
    pub fn of_bytes(bytes: i64) -> Need {
        Need { size: Size { rows: 0, bytes }, answers: 0 }
    }
}

impl Add for Need {
    type Output = Need;

    fn add(self, other: Need) -> Need {
        Need { size: self.size + other.size, answers: self.answers + other.answers }
    }
}

impl Sub for Need {
    type Output = Need;

    fn sub(self, other: Need) -> Need {
        Need { size: self.size - other.size, answers: self.answers - other.answers }
    }
}

impl Tenant {
    /// What its queries need now, with any unused symbols that have yet to be swept.
    pub(crate) fn need(&self) -> Need {
        let fetched = self.fetched_bytes().saturating_sub(self.abandoned_bytes);
        let shared = self.summary_bytes as usize + self.reads.bytes() + fetched;
        Need { size: self.queries_size + Size::of_bytes(shared), answers: self.answer_bytes }
    }

    /// The most that they may need after a rebuild on this basis, or else after any other run.
    pub(crate) fn limit(&self, basis: Option<Basis>) -> Need {
        let (Budget { rows, bytes, .. }, times) = match basis {
            None | Some(Basis::Tried(_)) if !self.is_replaying => (self.budget, 1),
            None | Some(Basis::Tried(_) | Basis::Merged) => (self.highest, 1),
            Some(Basis::Passed) => (self.highest.max(Budget::default()), PASSED_BUDGETS),
        };
        // Several of these are added up.
        let limit = |budget: u64, measure: Measure| {
            let had = measure(self.settled).max(self.need_with_departed.map_or(0, measure));
            (clamp_amount(budget.saturating_mul(times).min(1 << 60)) - measure(self.reserved)).max(had)
        };
        Need {
            size: Size { rows: limit(rows, |it| it.size.rows), bytes: limit(bytes, |it| it.size.bytes) },
            answers: limit(bytes, |it| it.answers),
        }
    }

    /// The memory to which a rebuild on this basis is held, in place of the budget's.
    pub fn rebuild_bytes(&self, basis: Basis) -> usize {
        self.limit(Some(basis)).size.bytes as usize
    }

    /// By how much the tenant may still grow for good.
    pub(crate) fn room(&self) -> Size {
        let Size { rows, bytes } = self.limit(self.rebuilding).size - self.need().size;
        Size { rows: rows.max(0), bytes: bytes.max(0) }
    }

    /// What its queries leave of its budget. That takes a sweep.
    pub fn unused_budget(&mut self) -> Budget {
        self.sweep_now();
        let (Budget { rows, bytes, work }, used) = (self.budget, self.usage());
        Budget { rows: rows.saturating_sub(used.rows), bytes: bytes.saturating_sub(used.bytes), work }
    }

    /// Whether it needs no more than three quarters of its budget.
    pub(crate) fn has_ample_room(&self) -> bool {
        let (Need { size, answers }, Budget { rows, bytes, .. }) = (self.need(), self.budget);
        size.rows as u64 <= rows / 4 * 3 && size.bytes.max(answers) as u64 <= bytes / 4 * 3
    }

    /// Whether the verdict might end a query. What a failed run has fetched and the texts that views have lost count only once
    /// the views are committed, but who has grown cannot be found out then.
    pub(crate) fn is_beyond(&mut self, basis: Option<Basis>) -> bool {
        let pending = self.abandoned_bytes + self.deleted_text_bytes().min(self.view_symbol_bytes);
        let limit = self.limit(basis) - Need::of_bytes(pending as i64);
        if self.most_bytes() > limit.size.bytes {
            self.sweep_now();
        }
        let excess = self.need() - limit;
        excess.size.rows.max(excess.size.bytes).max(excess.answers) > 0
    }

    /// The most that it may take before the verdict.
    pub(crate) fn ceiling(&self, basis: Option<Basis>) -> Need {
        let limit = self.limit(basis);
        limit + self.settled + Need::of_bytes(self.staged_bytes + limit.size.bytes / SLACK_SHARE)
    }

    /// By how much a run may grow it until then. No query alone has a larger answer than the limit, or gains more rows.
    /// All the rows that it has may be about to go, in a later stratum than the one that grows.
    pub(crate) fn headroom(&self, basis: Option<Basis>, query: Option<&Query>) -> Need {
        let (left, limit) = (self.ceiling(basis) - self.need(), self.limit(basis));
        let answer = query.map_or(0, |query| query.answer_bytes);
        let size = Size { rows: left.size.rows.min(limit.size.rows).max(0), bytes: left.size.bytes.max(0) };
        Need { size, answers: left.answers.min(limit.answers - answer).max(0) }
    }

    /// Ends those that have grown most, until the tenant is within a limit. Only between steps.
    pub(crate) fn end_culprits(&mut self, limit: Need, commit: &mut Commit) {
        for round in 0.. {
            let Some((ranked, exceeded, measure)) = self.rank(limit, commit) else { break };
            for id in ranked.into_iter().take(1 << (round / RANKINGS)) {
                self.fail(id, self.budget.exceeded(exceeded), &mut commit.outcomes);
                if measure(self.need() - limit) <= 0 {
                    break;
                }
            }
            self.commit_views();
        }
    }

    pub(crate) fn note_freed(&mut self, query: QueryId, need: Need) {
        let freed = self.freed.entry(query).or_default();
        *freed = *freed + need;
    }

    /// Gives the verdict on the queries that have run. Only between steps.
    pub(crate) fn settle(&mut self, commit: &mut Commit) {
        self.end_culprits(self.limit(commit.basis), commit);
        (commit.basis, commit.phase) = (None, Phase::Adding);
        commit.growths.clear();
        commit.summary_growths.clear();
        // Beyond the budget it may keep what it needs now, which must not include garbage.
        let is_inexact = self.makes_texts || self.views.doubtful_bytes.min(self.view_symbol_bytes) > 0;
        if is_inexact && self.most_bytes() > clamp_amount(self.budget.bytes) {
            self.sweep_now();
        }
        (self.grown_views, self.freed) = Default::default();
        (self.settled, self.staged_bytes) = (self.need(), 0);
    }

    /// If the tenant is beyond a limit: by how much, and in what first.
    pub(crate) fn excess(&mut self, limit: Need) -> Option<(Need, Limit, Measure)> {
        if self.most_bytes() > limit.size.bytes {
            self.sweep_now();
        }
        let excess = self.need() - limit;
        let (exceeded, measure) = MEASURES.into_iter().find(|(_, measure)| measure(excess) > 0)?;
        Some((excess, exceeded, measure))
    }

    /// If so, the queries that may have taken it there, the one that has grown most first.
    fn rank(&mut self, limit: Need, commit: &Commit) -> Option<(Vec<QueryId>, Limit, Measure)> {
        let (excess, exceeded, measure) = self.excess(limit)?;
        let mut growths = BTreeMap::<_, i64>::new();
        let own = commit.growths.iter().map(|growth| (growth.query, growth.need));
        for (id, need) in own.chain(self.shared_growths(commit)) {
            if self.slot_of.get(&id).is_some_and(|&slot| self.query(slot).rebuild.is_none()) {
                *growths.entry(id).or_default() += measure(need);
            }
        }
        let unexplained = (measure(excess) - growths.values().map(|&growth| growth.max(0)).sum::<i64>()).max(0);
        for (id, growth) in &mut growths {
            let Query { derived, views, .. } = self.query(self.slot_of[id]);
            let may_share = derived.makes_symbols() || views.iter().any(|&view| self.views.is_shared(view));
            *growth += if may_share { unexplained } else { 0 };
        }
        let freed = |id| self.freed.get(&id).copied().map_or(0, measure);
        let mut ranked = Vec::from_iter(growths.keys().copied());
        ranked.sort_by_cached_key(|&id| Reverse((growths[&id] - freed(id), id)));
        (!ranked.is_empty()).then_some((ranked, exceeded, measure))
    }

    /// What each summary has gained, for its readers, and what each view's indexes have, for the users of the last.
    fn shared_growths(&self, commit: &Commit) -> Vec<(QueryId, Need)> {
        let mut growths = Vec::new();
        for &(table, bytes) in &commit.summary_growths {
            let readers = self.slots.iter().flatten().filter(|query| self.views.is_used(table, &query.refs));
            growths.extend(readers.map(|query| (query.id, Need::of_bytes(bytes))));
        }
        for (bytes, view) in self.index_bytes(&self.grown_views).filter(|&(bytes, _)| bytes > 0) {
            growths.extend(self.users_of_last_index(view).into_iter().map(|id| (id, Need::of_bytes(bytes))));
        }
        growths
    }
}
