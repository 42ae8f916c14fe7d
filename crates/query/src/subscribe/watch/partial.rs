//! What a partial watch does beyond any other: it goes on within the gaps of single tenants, and leaves those [behind](crate::tenant::Past).
//!
//! The history does not serve it as it is. A query loses a tenant's rows at the beginning of the gap, and one that does not depend on the
//! failed program goes on changing them. So while anybody is behind, each event is worked out as a [change](super::change), which keeps their rows
//! still. The first cut after a tenant's gap brings one merged diff, even an empty one.

use cutwater_protocol::{
    Behind, BehindFrom, Cut, Partial, QueryId,
    watch::{EndReason, PieceKind, Start, Subscription},
};

use super::{Admission, Watch};
use crate::{schedule::Tenants, tenant::Lack};

#[derive(Default)]
pub(super) struct PartialState {
    /// At the watch's cut, or at that of the event which it is sending.
    pub(super) behind: Behind,
    /// What its gateway has yet to hear of that.
    untold: Option<Box<BehindFrom>>,
    /// Who is behind in the rows that it is reading.
    pub(super) coming: Box<BehindFrom>,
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
                    _ if past.foremost.cut < cursor.max(tenants.history.start) => return Err(Admission::Defer),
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

    /// Whether it is partial, and other readers have no event at a cut. A diff that is merged over that cut is theirs alone.
    pub(super) fn goes_on_alone(&self, cut: Cut, tenants: &Tenants) -> bool {
        self.partial.is_some()
            && tenants.foremost(self.tenant, &self.queries).suspensions.gaps_of(&self.queries).contains(cut)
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

    /// What its gateway has yet to hear of who is behind.
    pub(super) fn take_untold(&mut self) -> Option<Box<BehindFrom>> {
        self.partial.as_mut()?.untold.take()
    }

    /// The kind of the event that some rows make, unless they are void and no tenant catches up.
    pub(super) fn settle(&self, kind: PieceKind, is_void: bool) -> Option<PieceKind> {
        let Some(partial) = &self.partial else { return Some(kind) };
        let has_caught_up =
            partial.behind.0.iter().any(|(tenant, cut)| partial.coming.behind.0.get(tenant) != Some(cut));
        match kind {
            PieceKind::Diff if has_caught_up => Some(PieceKind::Merged),
            PieceKind::Diff if is_void => None,
            _ => Some(kind),
        }
    }

    /// It goes on to the cut of those rows.
    pub(super) fn move_behind(&mut self) {
        if let Some(partial) = self.partial.as_mut().filter(|partial| partial.behind != partial.coming.behind) {
            (partial.behind, partial.untold) = (partial.coming.behind.clone(), Some(partial.coming.clone()));
        }
    }
}
