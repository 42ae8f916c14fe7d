//! Holds a tenant to its budget of rows and bytes, by what its queries need.
//!
//! The verdict comes when the queries have run, and counts no garbage. So it depends neither on their order nor on the
//! tenant's past. If they need more than the budget, and more than before, those that have grown most fail.
//!
//! Until then the meter only has to stop a runaway. It leaves room for all that the commit may be about to free,
//! which includes what the changes of the views have added before any query ran.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet},
    ops::{Add, Sub},
};

use cutwater_engine::budget::{Budget, Limit, Size};
use cutwater_plan::QueryId;

use crate::{
    Outcome, Tenant, clamp_amount,
    commit::Commit,
    footprint::Footprints,
    made_texts::{Text, TextGrowth},
    overload::Phase,
    query::Query,
    rebuild::Basis,
};

/// The meter counts the memory that is taken, which may be more than is needed by the limit divided by this.
pub(crate) const SLACK_SHARE: i64 = 4;
/// A query that is judged at another time or place is stopped only at this many times any budget that it is likely to have had.
const PASSED_BUDGETS: u64 = 2;

/// So many queries fail one by one at a verdict. Each costs a sweep and a new ranking, so further ones share those.
const SINGLE_CULPRITS: usize = 8;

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

/// By how much a query has grown, and its id. The verdict ends the greatest first.
pub(crate) type Rank = (i64, QueryId);

/// What a query's run, or something that it shares, has added to its tenant's need.
pub(crate) struct Growth {
    pub query: QueryId,
    pub need: Need,
    /// The bytes that it has given up in exchange.
    pub freed: i64,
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
            None if !self.is_replaying => (self.budget, 1),
            None | Some(Basis::Merged) => (self.highest, 1),
            Some(Basis::Unseen) => (self.highest, PASSED_BUDGETS),
            Some(Basis::Passed) => (self.highest.max(Budget::default()), PASSED_BUDGETS),
        };
        // Several of these are added up.
        let limit = |budget: u64, had: i64| clamp_amount(budget.saturating_mul(times).min(1 << 60)).max(had);
        let had = |measure: Measure| measure(self.settled).max(self.need_with_departed.map_or(0, measure));
        Need {
            size: Size { rows: limit(rows, had(|it| it.size.rows)), bytes: limit(bytes, had(|it| it.size.bytes)) },
            answers: limit(bytes, had(|it| it.answers)),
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
        let (before, grown, shared) = (self.before.clone(), OnceCell::new(), &OnceCell::new());
        let before = before.as_deref().map(|before| (before, &grown));
        for round in 0.. {
            let Some((mut ranked, exceeded, measure)) = self.rank(limit, (commit, shared), before) else { break };
            ranked.truncate(if round < SINGLE_CULPRITS { 1 } else { usize::MAX });
            let culprits = self.remove_until_within(limit, measure, ranked);
            // One may have replaced a query of its number that failed.
            commit.outcomes.retain(|(of, outcome)| !culprits.contains(of) || matches!(outcome, Outcome::Failed(_)));
            commit
                .outcomes
                .extend(culprits.into_iter().map(|id| (id, Outcome::Failed(self.budget.exceeded(exceeded)))));
            self.commit_views();
        }
    }

    /// Gives the verdict on the queries that have run. Only between steps.
    pub(crate) fn settle(&mut self, commit: &mut Commit) {
        self.end_culprits(self.limit(commit.basis), commit);
        (commit.basis, commit.phase, self.before) = (None, Phase::Adding, None);
        commit.growths.clear();
        commit.summary_growths.clear();
        self.views.forget_changed();
        self.reads.forget_left();
        // Beyond the budget it may keep what it needs now, which must not include garbage.
        let is_inexact = !self.made_texts.is_empty() || self.views.doubtful_bytes.min(self.view_symbol_bytes) > 0;
        if is_inexact && self.most_bytes() > clamp_amount(self.budget.bytes) {
            self.sweep_now();
        }
        (self.grown_views, self.freed, self.forgotten_keys, self.made_texts) = Default::default();
        (self.settled, self.staged_bytes) = (self.need(), 0);
    }

    /// Removes the first of some queries, and as many more as it takes to come within a limit once the garbage is gone.
    fn remove_until_within(&mut self, limit: Need, measure: Measure, ranked: Vec<QueryId>) -> BTreeSet<QueryId> {
        let garbage = if ranked.len() > 1 { self.garbage_after_each(&ranked) } else { vec![0] };
        let (mut removed, mut limit, charged) = (BTreeSet::new(), limit, self.views.charged_bytes());
        for (id, garbage) in ranked.into_iter().zip(garbage) {
            self.remove_query(self.slot_of[&id]);
            removed.insert(id);
            limit = limit + Need::of_bytes(garbage);
            // Once an index has gone, the growth of its view is that of other queries.
            if measure(self.need() - limit) <= 0 || self.views.charged_bytes() != charged {
                break;
            }
        }
        removed
    }

    /// If the tenant is beyond a limit, the queries that have grown towards it, the most first.
    fn rank(
        &mut self,
        limit: Need,
        (commit, shared): (&Commit, &OnceCell<Vec<Growth>>),
        before: Option<(&Footprints, &OnceCell<Footprints>)>,
    ) -> Option<(Vec<QueryId>, Limit, Measure)> {
        if self.most_bytes() > limit.size.bytes {
            self.sweep_now();
        }
        let excess = self.need() - limit;
        MEASURES.into_iter().filter(|(_, measure)| measure(excess) > 0).find_map(|(exceeded, measure)| {
            let grown = before.map(|(before, grown)| grown.get_or_init(|| before.growths(self)));
            if let Some(query) = grown.and_then(|grown| grown.culprit(self, measure, excess)) {
                return Some((vec![query], exceeded, measure));
            }
            let ranks = self.ranks(commit, shared.get_or_init(|| self.shared_growths(commit)), measure);
            let ranked = Vec::from_iter(ranks.into_iter().rev().map(|(_, query)| query));
            (!ranked.is_empty()).then_some((ranked, exceeded, measure))
        })
    }

    /// What summaries, caches and texts have gained, for each query that needs it.
    pub(crate) fn shared_growths(&self, commit: &Commit) -> Vec<Growth> {
        let mut growths = self.cache_growths(commit.basis.is_some());
        for &(table, bytes) in &commit.summary_growths {
            let readers = self.slots.iter().flatten().filter(|query| self.views.is_used(table, &query.refs));
            growths.extend(readers.map(|query| Growth { query: query.id, need: Need::of_bytes(bytes), freed: 0 }));
        }
        for (query, TextGrowth { gained, freed }) in self.text_growths() {
            growths.push(Growth { query, need: Need::of_bytes(gained.iter().map(Text::bytes).sum()), freed });
        }
        growths
    }

    /// Those of the queries that have grown. One that has only taken again what it had freed comes last, but does come: no growth
    /// stays without a culprit.
    pub(crate) fn ranks(&self, commit: &Commit, shared: &[Growth], measure: Measure) -> BTreeSet<Rank> {
        // Who has the last index of a view changes as queries fail.
        let (indexes, mut sums) = (self.index_growths(), BTreeMap::<_, (i64, i64)>::new());
        let growths = commit.growths.iter().chain(shared).chain(&indexes);
        let is_loaded = |query| self.slot_of.get(&query).is_some_and(|&slot| self.query(slot).rebuild.is_none());
        for growth in growths.filter(|growth| is_loaded(growth.query)) {
            let (gained, freed) = sums.entry(growth.query).or_default();
            *gained += measure(growth.need);
            *freed += measure(Need::of_bytes(growth.freed));
        }
        let grown = sums.into_iter().filter(|&(_, (gained, _))| gained > 0);
        let restarted = |query| self.freed.get(&query).copied().map_or(0, measure);
        grown.map(|(query, (gained, freed))| (gained - freed - restarted(query), query)).collect()
    }
}
