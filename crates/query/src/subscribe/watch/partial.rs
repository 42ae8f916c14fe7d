//! What a partial watch does beyond any other: it goes on within the gaps of single tenants, and leaves those [behind](crate::tenant::Past).
//!
//! The history does not serve it as it is. A query loses a tenant's rows at the beginning of the gap, and one that does not depend on the
//! failed program goes on changing them. So while anybody is behind, each event is worked out as a [`Combination`], which keeps their rows
//! still. The first cut after a tenant's gap brings one merged diff, even an empty one.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    task::Poll,
};

use cutwater_protocol::{
    Behind, BehindFrom, Cut, Partial, QueryId,
    watch::{EndReason, PIECE_BYTES, PieceKind, Start, Subscription},
};

use super::{Admission, Next, NextEvent, State, Watch};
use crate::{
    events::{ReadRequest, SavedAnswer, SignedRows, TenantEvent},
    schedule::Tenants,
    tenant::{Combination, Lack},
};

#[derive(Default)]
pub(super) struct PartialState {
    /// At the watch's cut, or at that of the event which it is sending.
    pub(super) behind: Behind,
    /// What its gateway has yet to hear of that.
    untold: Option<Box<BehindFrom>>,
    /// Until it has the rows, the read that any other watch would request.
    pub(super) wanted: Option<(Cut, ReadRequest)>,
    /// The cut of such a read if that has been released, so that the rows are to be of no later one.
    pub(super) released: Option<Cut>,
    /// Who is behind in those rows.
    coming: Box<BehindFrom>,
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
    /// Makes it partial, if the subscription is. The client has answers of the `kept` queries. An error is what to do in place of going on.
    pub(super) fn make_partial(
        &mut self,
        subscription: &Subscription,
        kept: &[QueryId],
        tenants: &Tenants,
    ) -> Result<(), Admission> {
        let Some(known) = subscription.partial.as_deref() else { return Ok(()) };
        let foremost = tenants.foremost(self.tenant, &self.queries);
        for (index, &query) in self.queries.iter().enumerate() {
            if !foremost.has_compiled(query) {
                return Err(Admission::Defer);
            }
            // A subscription may gain such a query at any time, which must not end its readers. They wait when it does.
            if let Some(why) = foremost.why_waits(query, tenants.revisions.network()).filter(|_| self.span.is_none()) {
                return Err(Admission::Reject(EndReason::Mixes(index, why)));
            }
        }
        let partial = self.partial.insert(Box::default());
        let Start::After(cursor) = subscription.start else { return Ok(()) };
        partial.behind = match known {
            Partial::Known(behind) => behind.clone(),
            Partial::Digest(digest, had) => {
                let had = Vec::from_iter(had.iter().copied().filter(|&id| tenants.query(self.tenant, id).is_some()));
                let past = tenants.past(self.tenant, &had);
                match past.behind_at_cursor(cursor, *digest) {
                    _ if past.foremost.cut < cursor => return Err(Admission::Defer),
                    Ok(behind) => behind,
                    Err(Lack::Unfetched(answer)) => return Err(Admission::Fetch(answer)),
                    _ if kept.is_empty() => Behind::default(),
                    _ => return Err(Admission::Reject(EndReason::Gone)),
                }
            }
        };
        partial.untold = Some(tenants.past(self.tenant, kept).describe(cursor, partial.behind.clone()));
        Ok(())
    }

    /// The earliest cut as of which its client has any tenant's rows, if that is not the watch's own.
    pub(super) fn furthest_behind(&self) -> Option<Cut> {
        self.partial.as_ref()?.behind.0.values().min().copied()
    }

    /// Whether its gateway would give progress the wrong cursor.
    pub(super) fn has_untold(&self) -> bool {
        self.partial.as_ref().is_some_and(|partial| partial.untold.is_some())
    }

    /// If it is partial, the query for which it waits all the same within the gap that is open since a cut, and why.
    pub(in crate::subscribe) fn obstacle(&self, since: Cut, tenants: &Tenants) -> Option<(usize, String)> {
        let past = self.partial.as_ref().map(|_| self.past(tenants))?;
        if past.gaps().all.is_open() {
            return past.obstacle(since);
        }
        let added =
            self.queries.iter().rposition(|&query| past.foremost.suspensions.gaps_of(&[query]).contains(since))?;
        Some((added, "was added to the subscription while a tenant of it waited".to_owned()))
    }

    /// What it sends or waits for, unless it does the same as any other watch.
    pub(super) fn next_of_partial(&mut self, tenants: &mut Tenants) -> io::Result<Option<Next>> {
        if let Some(untold) = self.partial().untold.take() {
            return Ok(Some(Next::Behind(untold)));
        }
        if matches!(self.state, State::Following) && self.credit > 0 && !self.is_lost(tenants) {
            let (kind, cut) = match self.next_event(tenants)? {
                Some(NextEvent::Partial(cut)) => (PieceKind::Diff, cut),
                Some(NextEvent::Merged(cut)) => (PieceKind::Merged, cut),
                Some(NextEvent::Diff(_)) | None => return Ok(None),
            };
            if self.until().is_some_and(|until| cut >= until) {
                return Ok(None);
            } else if kind == PieceKind::Diff {
                self.cut = cut.previous();
            }
            self.state = State::Reading(kind);
            self.partial().wanted = Some((cut, ReadRequest::Sum(self.queries.clone(), self.cut)));
        } else if self.read_cut.is_some() || self.partial().wanted.is_none() {
            return Ok(None);
        }
        self.read(tenants).map(Some)
    }

    /// Takes note of the rows that it wanted. Returns the kind of their event, unless they make none.
    pub(super) fn settle(&mut self, kind: PieceKind, parts: &[SignedRows]) -> Option<PieceKind> {
        let Some(partial) = &mut self.partial else { return Some(kind) };
        let (wanted, coming) = (partial.wanted.take(), &partial.coming.behind);
        let has_caught_up = partial.behind.0.iter().any(|(tenant, cut)| coming.0.get(tenant) != Some(cut));
        match (kind, wanted) {
            (PieceKind::Diff, _) if has_caught_up => Some(PieceKind::Merged),
            (PieceKind::Diff, Some((_, ReadRequest::Sum(..)))) if parts.is_empty() => None,
            _ => Some(kind),
        }
    }

    /// It goes on to the cut of those rows.
    pub(super) fn move_behind(&mut self) {
        if let Some(partial) = self.partial.as_mut().filter(|partial| partial.behind != partial.coming.behind) {
            (partial.behind, partial.untold) = (partial.coming.behind.clone(), Some(partial.coming.clone()));
        }
    }

    fn partial(&mut self) -> &mut PartialState {
        self.partial.as_mut().expect("a partial watch")
    }

    /// Gets the rows that it wants, or says what for that has to wait.
    fn read(&mut self, tenants: &mut Tenants) -> io::Result<Next> {
        let (reached, gaps, until) = (tenants.cut_of(self.tenant, &self.queries), self.gaps(tenants), self.until());
        let partial = self.partial.as_mut().expect("a partial watch");
        let (past, (requested, request)) =
            (tenants.past(self.tenant, &self.queries), partial.wanted.as_ref().expect("a read that is wanted"));
        let kept_from = self.queries.iter().map(|id| past.tenant.queries[id].since).fold(*requested, Cut::max);
        let is_exact =
            partial.released == Some(*requested) && self.queries.iter().all(|&id| past.has_answer(id, *requested));
        let first = if is_exact { *requested } else { kept_from };
        if reached < first.max(tenants.history.start) {
            return Ok(Next::AwaitCut(first.max(tenants.history.start)));
        }
        let cut = match request {
            ReadRequest::Latest(_) => Some(gaps.last_outside(reached)).filter(|&cut| cut >= first),
            _ => gaps.first_outside(first),
        };
        // A failed query has no answer beyond the span.
        let is_within = |cut: &Cut| until.is_none_or(|until| *cut < until);
        let Some(cut) = cut.filter(is_within) else { return Ok(Next::Suspended) };
        let (after, kept, less) = match request {
            ReadRequest::Sum(ids, after) => (*after, ids.len(), &[][..]),
            ReadRequest::Change(_, after, kept, _) => (*after, *kept, &[][..]),
            ReadRequest::AsOf(_, less) => (cut, 0, &less[..]),
            _ => (cut, 0, &[][..]),
        };
        if tenants.past(self.tenant, &self.queries[..kept]).is_in_gap(after, &partial.behind) {
            return Ok(Next::Ended(EndReason::Gone));
        }
        partial.coming = past.describe(cut, past.behind_at(cut));
        let combination = |(index, &id): (usize, &QueryId)| {
            let versions = ((index < kept).then_some((after, &partial.behind)), (cut, &partial.coming.behind));
            let combination = past.combination(id, versions, &tenants.history).map_err(|lack| (index, lack))?;
            Ok(less.get(index).cloned().into_iter().fold(combination, Combination::less))
        };
        let mut combinations: Vec<_> = match self.queries.iter().enumerate().map(combination).collect() {
            Ok(combinations) => combinations,
            Err((index, Lack::Gone)) => return Ok(self.end_for_lack_of(index, tenants)),
            Err((_, Lack::Unfetched(answer))) => {
                tenants.fetch_all(&self.queries, answer);
                return Ok(Next::Nothing);
            }
        };
        let failed = if let ReadRequest::Change(.., failed) = request { &failed[..] } else { &[] };
        for (id, combination) in self.queries.iter().zip(&mut combinations) {
            let query = &past.tenant.queries[id];
            let answer = failed.iter().find(|(failed, _)| failed == id).map(|(_, answer)| &**answer);
            query.last_answered.zip(answer).into_iter().for_each(|last| combination.rebase_on(last, &tenants.history));
        }
        match self.recompute(&mut combinations, tenants) {
            Poll::Pending => return Ok(Next::AwaitCut(reached.next())),
            Poll::Ready(Err(_)) if self.partial().released.take().is_some() => return Ok(Next::Again),
            Poll::Ready(Err(index)) => return Ok(self.end_for_lack_of(index, tenants)),
            Poll::Ready(Ok(())) => {}
        }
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

    /// Supplies the answers that no task can give: those of failed queries, and those at trimmed cuts. An error is a query's index.
    fn recompute(&self, combinations: &mut [Combination], tenants: &mut Tenants) -> Poll<Result<(), usize>> {
        // Queries are evaluated together if they lack the same tenants.
        let (past, mut groups) = (tenants.past(self.tenant, &self.queries), BTreeMap::<_, BTreeSet<usize>>::new());
        for (index, (id, combination)) in self.queries.iter().zip(&*combinations).enumerate() {
            let query = &past.tenant.queries[id];
            for cut in combination.answers().filter(|&cut| cut < query.since || query.failure.is_some()) {
                // A fork has served that cut, and the recomputation goes by the tenant's gaps.
                if past.tenant.cut < cut {
                    return Poll::Pending;
                }
                groups.entry((cut, past.tenant.lacks(&[*id], cut))).or_default().insert(index);
            }
        }
        let mut outcome = Poll::Ready(Ok(()));
        for ((cut, _), indexes) in groups {
            let ids = indexes.iter().map(|&index| self.queries[index]).collect();
            match tenants.history.recomputed.answers(self.tenant, &ids, cut) {
                Poll::Pending => outcome = Poll::Pending,
                Poll::Ready(None) => return Poll::Ready(Err(*indexes.first().expect("no group is empty"))),
                Poll::Ready(Some(all)) => {
                    indexes.iter().zip(&all).for_each(|(&at, it)| combinations[at].supply(cut, it))
                }
            }
        }
        outcome
    }

    /// How it ends if the rows of one of its queries cannot be had. A subscription can go on without one that has failed.
    fn end_for_lack_of(&self, index: usize, tenants: &Tenants) -> Next {
        let failure = tenants.query(self.tenant, self.queries[index]).and_then(|query| query.failure.clone());
        Next::Ended(failure.map_or(EndReason::Gone, |reason| EndReason::Failed(index, reason)))
    }
}
