//! Where a stream resumes. The rules are the same for a watch of queries and for the reader of a subscription.
//!
//! 1. A cursor must be of the present history. `after=acked` stands for the acknowledged one.
//! 2. An evaluator decides whether it can be served. One copy's refusal is not final: that copy may have restarted, or may have yet
//!    to read the acknowledgement. So the watch begins again with its lookup, which gives it a later tip, and asks the other.
//! 3. If it cannot, the watch *falls back* on the acknowledged cursor, provided that there was only progress between the two. An id
//!    of progress says since when, be it the one that resumes or the one that was acknowledged. So may the client, with `unchanged_since`.

use cutwater_api::ErrorCode;
use cutwater_protocol::{
    BehindDigest, Cut, Epoch,
    log::{Query, Tip, subscriptions::Acknowledged},
    watch::Start,
};

use super::{Context, Stage, WatchState, ending::gone};
use crate::{
    Cursor, Refusal,
    role::{WatchStart, cuts::Cuts},
};

/// The acknowledged cursor of what a watch reads.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct AckedCursor {
    pub(super) epoch: Epoch,
    pub(super) cut: Cut,
    behind: BehindDigest,
    /// The answers are known to have been the same from this cut on.
    unchanged_since: Version,
}

/// A cut, and who is behind there.
type Version = (Cut, BehindDigest);

/// Whether a stream that has had only progress from the `first` version to the `last` can have had another on the way. Tenants may fall
/// behind with progress, but catch up only with a diff.
fn lies_between(first: Version, (cut, behind): Version, last: Version) -> bool {
    (first.0..=last.0).contains(&cut)
        && if cut == last.0 || last.1.is_nobody() || first.1 == last.1 {
            behind == last.1
        } else {
            behind == first.1 || cut > first.0 && !behind.is_nobody()
        }
}

impl AckedCursor {
    /// The one that all of some queries have.
    pub(super) fn common_to(queries: &[Query]) -> Option<Self> {
        let of = |query: &Query| {
            let behind = query.acked_behind;
            query.acked.map(|(epoch, cut)| AckedCursor { epoch, cut, behind, unchanged_since: (cut, behind) })
        };
        of(&queries[0]).filter(|&first| queries.iter().all(|query| of(query) == Some(first)))
    }

    /// Whether the answers were the same at a cursor. The client may have had only progress from an earlier one on.
    fn stands_for(&self, cursor: Cursor, unchanged_since: Option<Version>) -> bool {
        let (own, other) = ((self.cut, self.behind), (cursor.cut(), cursor.behind()));
        lies_between(self.unchanged_since, other, own)
            || unchanged_since.is_some_and(|first| lies_between(first, own, other))
    }
}

impl From<Acknowledged> for AckedCursor {
    fn from(
        Acknowledged { cursor: (epoch, cut), unchanged_since, behind: [earlier, behind], .. }: Acknowledged,
    ) -> Self {
        AckedCursor { epoch, cut, behind, unchanged_since: (unchanged_since, earlier) }
    }
}

impl WatchState {
    /// Settles after which cut a watch starts that has not opened, unless it starts with a snapshot.
    pub(super) fn settle_start(&mut self, cuts: &Cuts, tip: &Tip, acked: Option<AckedCursor>) -> Result<(), Refusal> {
        let (cursor, since) = match self.request.begin {
            WatchStart::Snapshot { .. } | WatchStart::Answer { .. } | WatchStart::Ordered => return Ok(()),
            WatchStart::Acked => return self.start_at_acked(tip, acked),
            WatchStart::After(cursor) => (cursor, None),
            WatchStart::AfterProgress { cursor, unchanged_since } => (cursor, Some(unchanged_since)),
        };
        let own = cuts.resolve(tip, cursor, self.summary());
        if let Err(refusal) = &own {
            if !since.flatten().is_some_and(|since| self.follows_retired(cuts, tip, since, cursor)) {
                return Err(refusal.clone());
            }
            self.fell_back_from = Some(cursor.cut());
        }
        let resolve = |since: Option<Cursor>| {
            since.map_or(Ok(Version::default()), |it| {
                cuts.resolve(tip, it, self.summary()).map(|cut| (cut, it.behind()))
            })
        };
        let since = since.filter(|_| self.fell_back_from.is_some()).map(resolve).transpose()?;
        let may_be_gone = self.fell_back_from.is_some() || cursor.cut() < cuts.follower.floor();
        match acked.filter(|acked| may_be_gone && acked.epoch == tip.epoch && acked.stands_for(cursor, since)) {
            Some(acked) => self.start_after(acked.cut, acked.behind),
            None => self.start_after(own?, cursor.behind()),
        }
    }

    fn start_at_acked(&mut self, tip: &Tip, acked: Option<AckedCursor>) -> Result<(), Refusal> {
        let why = match self.reader {
            Some(_) => "the subscription has no acknowledged cursor",
            None => "the queries do not all have one and the same acknowledged cursor",
        };
        let acked = acked.ok_or_else(|| Refusal::new(ErrorCode::NotAcked, why))?;
        if acked.epoch != tip.epoch {
            return Err(gone("the acknowledged cursor is of an earlier epoch"));
        }
        self.start_after(acked.cut, acked.behind)
    }

    /// Whether a cursor that cannot be checked comes after one of a retired secret that the subscription has kept, with no restore
    /// between them. It then counts as expired. It is never served itself, so nothing rests on its MAC.
    fn follows_retired(&self, cuts: &Cuts, tip: &Tip, since: Cursor, cursor: Cursor) -> bool {
        cuts.resolve(tip, since, None).is_err()
            && cuts.resolve(tip, since, self.summary()).is_ok()
            && (since.cut().next()..=tip.cut).contains(&cursor.cut())
            && tip.lineage.branch_at(since.cut()) == tip.lineage.branch_at(cursor.cut())
    }

    /// A copy of the evaluator cannot serve its cursor. Returns whether there is something left to try.
    pub(super) fn try_elsewhere(&mut self, context: &mut Context) -> bool {
        let (Start::After(_), Stage::Subscribed { handle: Some(handle), .. }) = (self.start, &self.stage) else {
            return false;
        };
        if self.refused_by.is_some() {
            return self.fall_back(context);
        }
        self.refused_by = Some(handle.copy());
        self.begin_again(context);
        true
    }

    /// Its cursor cannot be served. Returns whether it tries the acknowledged one.
    pub(super) fn fall_back(&mut self, context: &mut Context) -> bool {
        let (Start::After(cut), WatchStart::AfterProgress { .. }, None, false) =
            (self.start, &self.request.begin, self.fell_back_from, self.opened)
        else {
            return false;
        };
        (self.refused_by, self.fell_back_from) = (None, Some(cut));
        self.begin_again(context);
        true
    }

    pub(super) fn begin_again(&mut self, context: &mut Context) {
        self.unsubscribe(context.io, context.evaluators);
        self.stage = Stage::LookingUp;
        self.look_up(context);
    }
}
