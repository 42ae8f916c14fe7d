//! What the watch of a named subscription does beyond any other: it ends with its [`Span`], and holds large diffs back.

use std::io;

use cutwater_protocol::{
    Cut, CutRange,
    watch::{EndReason, Piece, PieceKind, Span, Start, Subscription},
};

use super::{Admission, Next, NextEvent, State, Wanted, Watch};
use crate::{
    schedule::Tenants,
    tenant::{Past, Query},
};

/// Serves a span that has no queries, and so perhaps no tenant, as far as the registry has been read.
pub(super) fn without_queries(subscription: &Subscription, span: Span, tenants: &Tenants) -> Admission {
    let last = span.until.map_or(tenants.backlog.registry, Cut::previous);
    let event = |kind, cut| {
        Admission::Serve(
            Some(Piece { cut, revision: tenants.revisions.id_at(cut), kind, runs: Vec::new(), last: true }),
            last,
        )
    };
    match (subscription.start, span.first) {
        (Start::After(cursor), Some(cut)) if cut == cursor.next() => event(PieceKind::Diff, cut),
        (Start::After(_), Some(cut)) => event(PieceKind::Merged, cut),
        (Start::After(cursor), None) if cursor < last && span.until.is_none() => event(PieceKind::Progress, last),
        (Start::After(cursor), None) => Admission::Serve(None, last.max(cursor)),
        (Start::SnapshotAt(_), Some(cut)) => event(PieceKind::Snapshot, cut),
        _ => event(PieceKind::Snapshot, last),
    }
}

/// Cuts a span short where the diffs of a failed query end, and says whether it has. It is an error if nothing is left.
pub(super) fn end_at_failure(
    span: &mut Span,
    subscription: &Subscription,
    queries: &[&Query],
) -> Result<bool, EndReason> {
    let (kept, mut is_cut_short) = (&queries[..queries.len() - span.added], false);
    for (index, query) in queries.iter().enumerate() {
        let Some(failure) = query.failure.clone().map(|reason| EndReason::Failed(index, reason)) else { continue };
        let goes_on = |&last: &Cut| {
            span.first <= Some(last)
                && match subscription.start {
                    // None of its answers is saved, so the client must be at a cut from which all diffs lead on, or before a released one.
                    Start::After(cursor) => {
                        cursor < last
                            && subscription.not_before <= cursor.next()
                            && (kept.iter().all(|query| query.since <= cursor)
                                || span.released.iter().any(|it| cursor < it.cuts().through))
                    }
                    Start::SnapshotAt(cut) => cut.max(subscription.not_before) <= last,
                    _ => false,
                }
        };
        let Some(last) = query.last_answered.filter(goes_on) else {
            return Err(failure);
        };
        if span.until.is_none_or(|until| last.next() < until) {
            (span.until, is_cut_short) = (Some(last.next()), true);
        }
    }
    Ok(is_cut_short)
}

impl Watch {
    pub(super) fn until(&self) -> Option<Cut> {
        self.span.as_ref()?.0.until
    }

    /// The past of its queries.
    pub(super) fn past<'a>(&'a self, tenants: &'a Tenants) -> Past<'a> {
        Past { added: self.span.as_ref().map_or(0, |span| span.0.added), ..tenants.past(self.tenant, &self.queries) }
    }

    /// How many rows an event may have. One with other ends than a released diff has rows that nobody has released.
    pub(super) fn row_limit(&self, kind: PieceKind, diff: CutRange) -> Option<u64> {
        let Span { hold_above, released, until, .. } = &self.span.as_ref()?.0;
        let is_released = released.iter().any(|released| released.covers(diff));
        hold_above.filter(|_| kind != PieceKind::Snapshot && !is_released && until.is_none_or(|it| diff.through < it))
    }

    /// How it ends, once it has sent all events up to a cut.
    fn ending(&self, reached: Cut) -> EndReason {
        if self.span.as_ref().is_some_and(|span| span.1) {
            EndReason::CutShort(reached)
        } else {
            EndReason::Reached(reached)
        }
    }

    /// What it sends in place of its next event, if anything.
    pub(super) fn next_of_span(&mut self, tenants: &mut Tenants) -> io::Result<Option<Next>> {
        let until = self.until();
        let is_within = |cut| until.is_none_or(|until| cut < until);
        match self.state {
            State::Sending { cut, .. } if !is_within(cut) => return Ok(self.give_up_span().map(Next::Ended)),
            State::Following if !self.is_lost(tenants) => {}
            // Its last event may have been recomputed, and so may the next, once its gateway has asked anew.
            State::Following if self.start != Start::After(self.cut) && self.has_lost_diffs(tenants) => {
                return Ok(Some(Next::Ended(EndReason::Stalled)));
            }
            _ => return Ok(None),
        }
        let reached = tenants.cut_of(self.tenant, &self.queries);
        let next = self.next_event(tenants)?;
        if let Some(CutRange { after, through }) = next.and_then(|next| self.released_around(next.cut(), tenants)) {
            self.cut = after;
            self.want(PieceKind::Merged, Wanted { first: through, kept: self.queries.len(), ..Wanted::default() });
            return Ok(None);
        }
        match (next, until.map(Cut::previous)) {
            (Some(NextEvent::Diff(cut)), _) if is_within(cut) => self.hold_if_large(cut, tenants).map(|()| None),
            (Some(NextEvent::Merged(cut) | NextEvent::Partial(cut)), _) if is_within(cut) => Ok(None),
            (_, Some(last)) if reached >= last => {
                Ok(Some(Next::Ended(self.ending(self.gaps(tenants).last_outside(last)))))
            }
            (_, Some(last)) if self.read_cut != Some(last) => Ok(Some(Next::AwaitCut(last))),
            _ => Ok(None),
        }
    }

    /// The released merged diff of which its next event, at a cut, would be only the first part.
    fn released_around(&self, cut: Cut, tenants: &Tenants) -> Option<CutRange> {
        let Span { released, until, .. } = &self.span.as_ref()?.0;
        let is_next = |diff: &CutRange| (self.cut..cut).contains(&diff.after) && cut < diff.through;
        let is_served = |cut| until.is_none_or(|until| cut < until) && !self.gaps(tenants).contains(cut);
        let merged = released.iter().filter_map(|released| released.merged()).filter(is_next);
        let merged = merged.filter(|_| !self.goes_on_alone(cut, tenants));
        merged.filter(|diff| is_served(diff.after) && is_served(diff.through)).max_by_key(|diff| diff.through)
    }

    /// How it ends if its first event would come after a gap that outlasts its span.
    pub(crate) fn give_up_span(&self) -> Option<EndReason> {
        self.until().map(|_| self.ending(self.cut))
    }

    fn hold_if_large(&mut self, cut: Cut, tenants: &Tenants) -> io::Result<()> {
        let diff = CutRange { after: cut.previous(), through: cut };
        let Some(limit) = self.row_limit(PieceKind::Diff, diff).filter(|_| self.credit > 0) else { return Ok(()) };
        let mut rows = 0;
        for query in self.next_diffs.queries_at(cut) {
            tenants.history.diffs.change(query, cut.previous(), cut).drain(|diff| rows += diff.len() as u64)?;
        }
        if rows > limit {
            self.state = State::Held(Some((diff, rows)));
        }
        Ok(())
    }
}
