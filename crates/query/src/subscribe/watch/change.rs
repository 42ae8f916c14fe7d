//! Every event that is not one cut's diff as the history has it: the change from the watch's cut, or from nothing, to a later one.
//!
//! That is a merged diff, the first event of a span, or any event of a partial watch while a tenant is behind. It is a [`Combination`] of
//! the diffs in between, or where those are gone, of the answers at both ends. Those are archived, or else [recomputed](crate::recompute).

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    task::{Poll, ready},
};

use cutwater_protocol::{
    Behind, Cut, QueryId,
    log::subscriptions::Released,
    watch::{EndReason, PIECE_BYTES, PieceKind, Span, Subscription},
};
use cutwater_rows::Changes;

use super::{Next, State, Watch};
use crate::{
    events::{ReadRequest, SavedAnswer, TenantEvent},
    schedule::Tenants,
    tenant::{Combination, Lack, Query},
};

/// The change that a watch waits for.
#[derive(Default)]
pub(super) struct Wanted {
    /// It ends at the first cut from this one on that is in no gap, and from which the history leads on.
    pub(super) first: Cut,
    /// Or else at this cut, if the answers there can be had.
    pub(super) exact: Option<Cut>,
    /// Or else at the last cut that is in no gap.
    pub(super) is_latest: bool,
    /// The client has the answers of so many of the queries, at the watch's cut.
    pub(super) kept: usize,
    /// Those of them to which no diffs lead back.
    pub(super) earlier: BTreeMap<QueryId, Changes>,
    /// Whether it makes no event unless it has rows, or a tenant catches up.
    pub(super) may_be_void: bool,
}

impl Tenants {
    /// Has a saved answer fetched, and with it those of some other queries at its cut.
    pub(in crate::subscribe) fn fetch_all(&mut self, queries: &[QueryId], answer: SavedAnswer) {
        let is_unfetched =
            |&&query: &&QueryId| self.query(answer.tenant, query).is_some_and(|it| it.unfetched(answer.cut).is_some());
        let wanted = Vec::from_iter(queries.iter().chain([&answer.query]).filter(is_unfetched));
        self.events.extend(wanted.into_iter().map(|&query| TenantEvent::FetchAnswer(SavedAnswer { query, ..answer })));
    }
}

impl Watch {
    /// Its next event is to be of this kind.
    pub(super) fn want(&mut self, kind: PieceKind, wanted: Wanted) {
        (self.state, self.wanted) = (State::Reading(kind), Some(wanted.into()));
    }

    /// Plans the first event of a watch that cannot simply follow the diffs after its cursor. The history leads on from `first`.
    pub(super) fn plan_first_change(
        &mut self,
        subscription: &Subscription,
        span: Span,
        first: Cut,
        tenants: &mut Tenants,
    ) -> Poll<Result<(), EndReason>> {
        let (cursor, kept) = (self.cut, &subscription.queries[..self.queries.len() - span.added]);
        let (reached, floor) = (tenants.cut_of(self.tenant, &self.queries), tenants.history.floor);
        let any =
            |test: &dyn Fn(&Query) -> bool| kept.iter().filter_map(|&id| tenants.query(self.tenant, id)).any(test);
        let is_next_span = span.first.is_some() && !any(&|query| cursor < query.since);
        // A history that is at its quota loses more diffs every second, so its start would be gone before the client got there.
        let is_at_quota = any(&|query| query.trimmed > floor) && !is_next_span;
        // A diff with other ends than a released one would be held again.
        let earliest = cursor.next().max(subscription.not_before).max(span.first.unwrap_or_default());
        let released = Released::next_stop(&span.released, cursor, earliest);
        let released = released.map(|cut| span.until.map_or(cut, |until| cut.min(until.previous()).max(earliest)));
        let is_merged = |cut| {
            span.released.iter().filter_map(|it| it.merged()).any(|diff| diff.through == cut && diff.after < first)
        };
        let is_merged = released.is_some_and(is_merged);
        if is_merged && self.partial.is_some() && reached < first {
            return Poll::Pending;
        }
        let is_merged = is_merged && !self.goes_on_alone(first, tenants);
        let exact = released.filter(|&cut| cut < first || is_at_quota || is_merged);

        // What the history happens to have must not decide whether a cursor has expired.
        let is_trimmed = any(&|query| cursor < query.trimmed);
        let is_recent = cursor >= floor && (is_trimmed || exact.is_some());
        let is_good =
            is_recent || is_next_span || self.furthest_behind().is_some() || !any(&|it| !it.is_pinned(cursor));
        let earlier = if is_good { ready!(self.earlier_answers(kept, tenants)) } else { Err(0) };
        let gone = if is_trimmed { EndReason::Trimmed } else { EndReason::Gone };
        let earlier = earlier.map_err(|index| self.failure_of(index, tenants).unwrap_or(gone))?;

        let first = if is_at_quota { first.max(reached) } else { first };
        let kind = if is_next_span { PieceKind::Diff } else { PieceKind::Merged };
        self.want(kind, Wanted { first, exact, kept: kept.len(), earlier, ..Wanted::default() });
        Poll::Ready(Ok(()))
    }

    /// Those of its client's answers to which no diffs lead back. An error is the index of one that cannot be had.
    fn earlier_answers(
        &self,
        kept: &[QueryId],
        tenants: &mut Tenants,
    ) -> Poll<Result<BTreeMap<QueryId, Changes>, usize>> {
        let (past, cursor, nobody) = (tenants.past(self.tenant, kept), self.cut, Behind::default());
        let behind = self.partial.as_ref().map_or(&nobody, |partial| &partial.behind);
        let (mut answers, mut lacking, mut unfetched) = (BTreeMap::new(), Vec::new(), Vec::new());
        for (index, &id) in kept.iter().enumerate().filter(|(_, id)| cursor < past.tenant.queries[*id].since) {
            match past.archived(id, cursor, |tenant| !behind.0.contains_key(tenant)) {
                Ok(Some(rows)) => _ = answers.insert(id, rows),
                Ok(None) => lacking.push(index),
                Err(Lack::Unfetched(answer)) => unfetched.push(TenantEvent::FetchAnswer(answer)),
                Err(Lack::Gone) => {
                    let is_late = cursor < past.floor && past.tenant.queries[&id].is_unsaved(cursor);
                    let (name, recomputed) = (past.tenant.name.clone(), &mut tenants.recomputed);
                    let is_coming =
                        is_late && (recomputed.has_rows(&name, cursor) || recomputed.fetch_rows(self.tenant, cursor));
                    return if is_coming { Poll::Pending } else { Poll::Ready(Err(index)) };
                }
            }
        }
        if !unfetched.is_empty() {
            tenants.events.append(&mut unfetched);
            return Poll::Pending;
        }
        let ids = Vec::from_iter(lacking.iter().map(|&index| kept[index]));
        let recomputed = ready!(tenants.recompute(self.tenant, &ids, cursor)).map_err(|index| lacking[index])?;
        answers.extend(ids.into_iter().zip(recomputed));
        Poll::Ready(Ok(answers))
    }

    /// Gets the rows that it wants, or says what for that has to wait.
    pub(super) fn read_change(&mut self, tenants: &mut Tenants) -> io::Result<Next> {
        let reached = tenants.cut_of(self.tenant, &self.queries);
        let (past, wanted) = (self.past(tenants), self.wanted.as_ref().expect("a change that is wanted"));
        let queries = || self.queries.iter().map(|id| &past.tenant.queries[id]);
        let first = wanted.exact.unwrap_or_else(|| queries().map(|query| query.since).fold(wanted.first, Cut::max));
        // The diffs that lead back from a failed query's last answer may be yet to be published.
        let last_answers = queries().filter_map(|query| query.failure.as_ref().and(query.last_answered));
        let awaited = last_answers.fold(first.max(tenants.history.start), Cut::max);
        if reached < awaited {
            return Ok(Next::AwaitCut(awaited));
        }
        let gaps = self.gaps(tenants);
        let cut = match wanted.is_latest {
            true => Some(gaps.last_outside(reached)).filter(|&cut| cut >= first),
            false => gaps.first_outside(first),
        };
        // A failed query has no answer beyond the span.
        let Some(cut) = cut.filter(|&cut| self.until().is_none_or(|until| cut < until)) else {
            return Ok(Next::Suspended);
        };
        if self.is_in_gap(&self.queries[..wanted.kept], tenants) {
            return Ok(Next::Ended(EndReason::Gone));
        }
        let coming = self.partial.as_ref().map(|_| past.describe(cut, past.behind_at(cut)));
        let combinations = match self.combinations(cut, coming.as_ref().map(|coming| &coming.behind), tenants) {
            Poll::Ready(Ok(combinations)) => combinations,
            Poll::Ready(Err(_)) if self.wanted.as_mut().and_then(|it| it.exact.take()).is_some() => {
                return Ok(Next::Again);
            }
            Poll::Ready(Err(index)) => {
                return Ok(Next::Ended(self.failure_of(index, tenants).unwrap_or(EndReason::Gone)));
            }
            Poll::Pending => return Ok(Next::AwaitCut(reached.next())),
        };
        self.partial.iter_mut().zip(coming).for_each(|(partial, coming)| partial.coming = coming);
        // A task for each small diff would make the watch slower than its tenant, which takes many cuts in one.
        if combinations.iter().map(Combination::size).sum::<usize>() > PIECE_BYTES
            || combinations.iter().any(|combination| combination.answers().next().is_some())
        {
            return Ok(Next::Read(cut, ReadRequest::Combined(self.queries.clone(), combinations)));
        }
        let mut parts = Vec::new();
        for (index, combination) in combinations.into_iter().enumerate() {
            parts.extend(combination.rows(index, &mut || unreachable!("it needs no answer"))?);
        }
        self.receive(cut, parts);
        Ok(Next::Again)
    }

    /// The change of each query up to a cut, with all answers that no task can give. An error is a query's index.
    fn combinations(
        &self,
        cut: Cut,
        coming: Option<&Behind>,
        tenants: &mut Tenants,
    ) -> Poll<Result<Vec<Combination>, usize>> {
        let (past, wanted) = (self.past(tenants), self.wanted.as_ref().expect("a change that is wanted"));
        let nobody = Behind::default();
        let from = (self.cut, self.partial.as_ref().map_or(&nobody, |partial| &partial.behind));
        let (mut combinations, mut lacking) = (Vec::new(), BTreeMap::<_, BTreeSet<usize>>::new());
        for (index, &id) in self.queries.iter().enumerate() {
            let versions = ((index < wanted.kept).then_some(from), (cut, coming.unwrap_or(&nobody)));
            let combination = match past.combination(id, versions, wanted.earlier.get(&id), &tenants.history) {
                Ok(combination) => combinations.push_mut(combination),
                Err(Lack::Gone) => return Poll::Ready(Err(index)),
                Err(Lack::Unfetched(answer)) => {
                    tenants.fetch_all(&self.queries, answer);
                    return Poll::Pending;
                }
            };
            let query = &past.tenant.queries[&id];
            for cut in combination.answers().filter(|&cut| cut < query.since || query.failure.is_some()) {
                lacking.entry(cut).or_default().insert(index);
            }
        }
        let mut is_pending = false;
        for (cut, indexes) in lacking {
            let (indexes, ids): (Vec<_>, Vec<_>) =
                indexes.into_iter().map(|index| (index, self.queries[index])).unzip();
            match tenants.recompute(self.tenant, &ids, cut).map_err(|index| indexes[index])? {
                Poll::Ready(answers) => {
                    indexes.iter().zip(&answers).for_each(|(&at, it)| combinations[at].supply(cut, it))
                }
                Poll::Pending => is_pending = true,
            }
        }
        if is_pending { Poll::Pending } else { Poll::Ready(Ok(combinations)) }
    }

    /// A query's failure, if it has one. That is how the watch ends for lack of its rows, as a subscription can go on without it.
    fn failure_of(&self, index: usize, tenants: &Tenants) -> Option<EndReason> {
        Some(EndReason::Failed(index, tenants.query(self.tenant, self.queries[index])?.failure.clone()?))
    }
}
