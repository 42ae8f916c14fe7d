//! What the watch of a named subscription does beyond any other: it ends with its [`Span`], and holds large diffs back.

use std::io;

use cutwater_protocol::{
    Cut,
    watch::{EndReason, Piece, PieceKind, Span, Start, Subscription},
};

use super::{Admission, Next, NextEvent, State, Watch};
use crate::schedule::Tenants;

/// Serves a span that has no queries, and so perhaps no tenant, as far as the registry has been read.
pub(super) fn without_queries(subscription: &Subscription, span: Span, tenants: &Tenants) -> Admission {
    let last = span.until.map_or(tenants.backlog.registry, Cut::previous);
    let event = |kind, cut| {
        Admission::Serve(
            Some(Piece { cut, revision: tenants.revisions.id_at(cut), kind, runs: Vec::new(), last: true }),
            last,
        )
    };
    match (subscription.start, span.change) {
        (Start::After(cursor), Some(cut)) if cut == cursor.next() => event(PieceKind::Diff, cut),
        (Start::After(_), Some(cut)) => event(PieceKind::Merged, cut),
        (Start::After(cursor), None) if cursor < last && span.until.is_none() => event(PieceKind::Progress, last),
        (Start::After(cursor), None) => Admission::Serve(None, last.max(cursor)),
        _ => event(PieceKind::Snapshot, last),
    }
}

impl Watch {
    pub(super) fn until(&self) -> Option<Cut> {
        self.span.as_ref()?.until
    }

    /// How many rows the diff of a cut may have.
    pub(super) fn row_limit(&self, cut: Cut) -> Option<u64> {
        let Span { hold, until, .. } = **self.span.as_ref()?;
        hold.filter(|&(_, released)| cut > released && until.is_none_or(|until| cut < until)).map(|(rows, _)| rows)
    }

    /// What it sends in place of its next event, if anything.
    pub(super) fn next_of_span(&mut self, tenants: &mut Tenants) -> io::Result<Option<Next>> {
        let until = self.until();
        let is_within = |cut| until.is_none_or(|until| cut < until);
        match self.state {
            State::Sending { cut, .. } if !is_within(cut) => return Ok(self.give_up_span().map(Next::Ended)),
            State::Following if !self.has_lost_diffs(tenants) && !self.is_in_gap(&self.queries, tenants) => {}
            _ => return Ok(None),
        }
        let reached = tenants.cut_of(self.tenant, &self.queries);
        match (self.next_event(tenants)?, until.map(Cut::previous)) {
            (Some(NextEvent::Diff(cut)), _) if is_within(cut) => self.hold_if_large(cut, tenants).map(|()| None),
            (Some(NextEvent::Merged(cut)), _) if is_within(cut) => Ok(None),
            (_, Some(last)) if reached >= last => {
                Ok(Some(Next::Ended(EndReason::Reached(self.gaps(tenants).last_outside(last)))))
            }
            (_, Some(last)) if self.read_cut != Some(last) => Ok(Some(Next::AwaitCut(last))),
            _ => Ok(None),
        }
    }

    /// How it ends if its first event would come after a gap that outlasts its span.
    pub(crate) fn give_up_span(&self) -> Option<EndReason> {
        self.until().map(|_| EndReason::Reached(self.cut))
    }

    fn hold_if_large(&mut self, cut: Cut, tenants: &Tenants) -> io::Result<()> {
        let Some(limit) = self.row_limit(cut).filter(|_| self.credit > 0) else { return Ok(()) };
        let mut rows = 0;
        for query in self.next_diffs.queries_at(cut) {
            tenants.history.diffs.reader(query, cut, cut).drain(|diff| rows += diff.len() as u64)?;
        }
        if rows > limit {
            self.state = State::Held(Some((cut, rows)));
        }
        Ok(())
    }
}
