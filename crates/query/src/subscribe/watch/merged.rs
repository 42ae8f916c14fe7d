//! The first event of a watch that cannot simply follow the diffs after its cursor.
//!
//! It is the sum of those diffs, if the history has them. Otherwise it is the difference from the answers at the cursor, which the
//! registry has saved or which are [recomputed](crate::recompute). Without those, the cursor is gone.

use std::task::{Poll, ready};

use cutwater_protocol::{
    Cut, QueryId,
    watch::{EndReason, PieceKind, Span, Subscription},
};
use cutwater_rows::Changes;

use super::{State, Watch, span};
use crate::{
    events::ReadRequest,
    schedule::Tenants,
    tenant::{Combination, Query},
};

impl Watch {
    /// The read for that event. The history leads on from `first`.
    pub(super) fn plan_merged(
        &mut self,
        subscription: &Subscription,
        span: Span,
        first: Cut,
        tenants: &mut Tenants,
    ) -> Poll<Result<(Cut, ReadRequest), EndReason>> {
        let (ids, cursor) = (self.queries.clone(), self.cut);
        let kept = &subscription.queries[..ids.len() - span.added];
        let (reached, floor) = (tenants.cut_of(self.tenant, &ids), tenants.history.floor);
        let has_diffs = !self.any(kept, tenants, |query| cursor < query.since);
        // A history that is at its quota loses more diffs every second, so its start would be gone before the client got there.
        let is_at_quota = self.any(kept, tenants, |query| query.trimmed > floor);
        // A diff that went beyond a released cut would be held again.
        let earliest = cursor.next().max(subscription.not_before).max(span.first.unwrap_or_default());
        let released = span.hold.map(|(_, cut)| cut).filter(|&cut| cut >= earliest);
        let released = released.map(|cut| span.until.map_or(cut, |until| cut.min(until.previous()).max(earliest)));

        let is_sum = span.first.is_some() && has_diffs;
        self.state = State::Reading(if is_sum { PieceKind::Diff } else { PieceKind::Merged });
        // The engine has dropped the answer of a failed query, so without diffs both ends have to be recomputed.
        let failure = self.failure(tenants).filter(|_| !has_diffs);
        let is_recomputed = |cut| match failure {
            Some(_) => cursor >= floor,
            None => cut < first || is_at_quota && !has_diffs,
        };
        let trimmed = released.filter(|&cut| is_recomputed(cut) && (floor..=reached).contains(&cut));
        let may_be_unsaved = has_diffs || failure.is_some();
        if let Some(cut) = trimmed
            && let Some(later) = ready!(self.answers_at_released(cut, tenants))
            && let Ok(earlier) = ready!(self.answers_at_cursor(&subscription.tenant, kept, may_be_unsaved, tenants))
        {
            let earlier = earlier.into_iter().chain(std::iter::repeat_with(Changes::default));
            let differences =
                ids.iter().zip(later).zip(earlier).map(|((&id, to), from)| Combination::of(id, to).less(from));
            return Poll::Ready(Ok((cut, ReadRequest::Combined(ids.clone(), differences.collect()))));
        }
        if let Some(failure) = failure {
            return Poll::Ready(Err(failure));
        }
        // A partial watch recomputes what it needs when it reads, or else goes on to where the history begins.
        let first = self.partial.as_mut().zip(trimmed).map_or(first, |(partial, cut)| *partial.released.insert(cut));
        let end = if is_at_quota { released.filter(|&cut| cut >= first).unwrap_or(first.max(reached)) } else { first };
        if is_sum {
            let failed = ready!(span::last_answers(self, kept.len(), tenants))?;
            return Poll::Ready(Ok((first, ReadRequest::Change(ids, cursor, kept.len(), failed))));
        } else if self.furthest_behind().is_some() {
            return Poll::Ready(Ok((end, ReadRequest::Change(ids, cursor, kept.len(), Vec::new()))));
        }
        let earlier = ready!(self.answers_at_cursor(&subscription.tenant, kept, false, tenants))?;
        Poll::Ready(Ok((end, ReadRequest::AsOf(ids, earlier))))
    }

    /// The answers that its client has. If `may_be_unsaved`, nothing has called for the acknowledged ones to be saved.
    fn answers_at_cursor(
        &self,
        tenant: &str,
        kept: &[QueryId],
        may_be_unsaved: bool,
        tenants: &mut Tenants,
    ) -> Poll<Result<Vec<Changes>, EndReason>> {
        let cursor = self.cut;
        let has_rows = tenants.history.recomputed.has_rows(tenant, cursor)
            || self.any(kept, tenants, |query| query.needs_kept_rows(cursor))
                && tenants.history.recomputed.fetch_rows(self.tenant, cursor);
        let is_trimmed = self.any(kept, tenants, |query| cursor < query.trimmed);
        let lacks_one = self.any(kept, tenants, |it| !(it.has_saved(cursor) || has_rows && it.is_unsaved(cursor)));
        // These are saved only when the floor comes.
        let is_saved_later = may_be_unsaved || self.any(kept, tenants, |query| query.needs_recomputing(cursor));
        let answers = if cursor >= tenants.history.floor && (is_saved_later || lacks_one && is_trimmed) {
            ready!(tenants.history.recomputed.answers(self.tenant, &kept.into(), cursor))
        } else if lacks_one {
            None
        } else {
            let Some(saved) = tenants.saved(self.tenant, kept, cursor) else { return Poll::Pending };
            Some(saved)
        };
        Poll::Ready(answers.ok_or(if is_trimmed { EndReason::Trimmed } else { EndReason::Gone }))
    }

    /// Recomputes its answers at a released cut, unless a tenant is behind there or at its cursor.
    fn answers_at_released(&self, cut: Cut, tenants: &mut Tenants) -> Poll<Option<Vec<Changes>>> {
        if self.furthest_behind().is_some() || self.stream_gaps(tenants).any().contains(cut) {
            return Poll::Ready(None);
        }
        tenants.history.recomputed.answers(self.tenant, &self.queries, cut)
    }

    fn any(&self, queries: &[QueryId], tenants: &Tenants, test: impl Fn(&Query) -> bool) -> bool {
        queries.iter().filter_map(|&id| tenants.query(self.tenant, id)).any(test)
    }
}
