//! The snapshots that take the place of diffs in a stream that has resumed. Each is of a certain cut, and the diffs go on from there.
//!
//! **In a replay.** A merged diff is right only from the cut before it. The client of a replay may have applied later events, and a
//! row that has come and gone since that cut is in no merged diff. It can have had none beyond the stream's tip. So a merged diff
//! that begins before the tip gives way to a snapshot at its cut. That is after `hold_above` has let the diff go.
//! A client that has not asked for a replay gets both. The diff's id is then *provisional*: to acknowledge it changes nothing, and
//! a stream that resumes from it begins with the snapshot. Its other ids before the tip have a tag too, so that the replay outlasts the stream.
//!
//! **On an order.** A subscription's order takes effect at the first cut that includes it, as a change of its queries does. A reader
//! that is before that cut skips to a snapshot there. So it passes no diff that came after the order, however often it begins again.
//!
//! An evaluator that has no answers at the cut gives those of a later one. With `hold_above` no such snapshot is passed on, whatever
//! the reason: the order lapses, or the replay begins again.

use std::sync::Arc;

use cutwater_api::ErrorCode;
use cutwater_protocol::{
    Cut, Position,
    watch::{Piece, PieceKind, Start},
};
use cutwater_topology::Publisher;

use super::{Context, LogPosition, Stage, WatchState, behind::BehindState};
use crate::{
    EventHeader, Refusal, Replay,
    cursor::ReplayTag,
    role::{WatchStart, cuts::Cuts},
};

/// What a watch knows of them.
#[derive(Default)]
pub(super) struct Snapshots {
    /// The position of the last order that it has looked at.
    order: Option<Position>,
    /// Where it was before it turned to that order, and who was behind there, until it has the snapshot.
    before_order: Option<(Start, Option<Box<BehindState>>)>,
}

impl WatchState {
    /// Whether a piece is of a merged diff that could cover events which the client has had.
    fn is_doubtful(&self, piece: &Piece) -> bool {
        self.request.replay != Replay::No
            && piece.kind == PieceKind::Merged
            && matches!(self.start, Start::After(cut) if cut < self.tip)
    }

    /// Tags the id of a piece within a replay. Returns the cut of the snapshot that is due after the piece, if one is.
    pub(super) fn qualify(&self, header: &mut Arc<EventHeader>, piece: &Piece) -> Option<Cut> {
        let is_repeated = self.request.replay == Replay::Presumed && piece.cut < self.tip;
        let tag = if self.is_doubtful(piece) {
            ReplayTag::Provisional
        } else {
            is_repeated.then_some(ReplayTag::Repeated)?
        };
        tag.append_to(&mut Arc::make_mut(header).cursor);
        (tag == ReplayTag::Provisional && piece.last).then_some(piece.cut)
    }

    /// Turns to the snapshot that makes up for the merged diff at a cut.
    pub(super) fn make_up_for(&mut self, context: &mut Context, cut: Cut) {
        self.unsubscribe(context.io, context.evaluators);
        self.begin_snapshot(cut);
    }

    /// Begins with that snapshot, if the client has broken off before it.
    pub(super) fn finish_replay(&mut self, cuts: &Cuts) {
        if let (Replay::Unfinished, Start::After(cut)) = (self.request.replay, self.start) {
            self.begin_snapshot(if cut < cuts.follower.floor() && !self.holds_diffs() { self.tip } else { cut });
        }
    }

    /// Looks at the next piece. Returns whether the watch has turned to another event in its place.
    pub(super) fn replace_event(&mut self, context: &mut Context, piece: &Piece) -> Result<bool, Refusal> {
        match piece.kind {
            PieceKind::Merged if self.request.replay == Replay::Asked && self.is_doubtful(piece) => {
                self.make_up_for(context, piece.cut);
                return Ok(true);
            }
            PieceKind::Snapshot if self.may_refuse_snapshot() && self.start != Start::SnapshotAt(piece.cut) => {
                return self.give_up_snapshot(context).map(|()| true);
            }
            PieceKind::Snapshot => (self.request.replay, self.snapshots.before_order) = (Replay::No, None),
            _ => {}
        }
        Ok(false)
    }

    /// Whether its next event is a snapshot for which none of a later cut will do.
    fn may_refuse_snapshot(&self) -> bool {
        matches!(self.start, Start::SnapshotAt(_)) && !self.is_within_event && self.holds_diffs()
    }

    /// Whether its client has asked for an order which may yet turn out to be of no use.
    pub(super) fn may_refuse_order(&self) -> bool {
        self.request.begin == WatchStart::Ordered && self.may_refuse_snapshot()
    }

    /// The snapshot cannot be had at its cut. A client that has a cursor goes on from there.
    fn give_up_snapshot(&mut self, context: &mut Context) -> Result<(), Refusal> {
        let why = "cannot be had at its cut, and a later one would get round `hold_above`";
        match self.snapshots.before_order.take() {
            Some((Start::Snapshot, _)) => {
                Err(Refusal::new(ErrorCode::CursorGone, format!("the snapshot that is ordered {why}")))
            }
            Some((start, behind)) => {
                self.unsubscribe(context.io, context.evaluators);
                (self.start, self.behind) = (start, behind);
                if self.after().is_some() {
                    self.reader().recall_queries();
                }
                Ok(())
            }
            None if self.request.replay == Replay::Unfinished => Err(Refusal::new(
                ErrorCode::CursorGone,
                format!("the snapshot that follows this cursor {why}; resume with `after=acked&replay=true`"),
            )),
            None => Err(Refusal::new(
                ErrorCode::Unavailable,
                format!("the snapshot for a merged diff {why}; send the request again"),
            )),
        }
    }

    /// Whether its subscription has an order that it has yet to look at.
    pub(super) fn has_new_order(&self) -> bool {
        self.summary().is_some_and(|subscription| subscription.snapshot_order > self.snapshots.order)
    }

    /// Turns to the snapshot that is ordered, if the client is before it. Returns what the cuts must reach first, if anything.
    pub(super) fn follow_order(&mut self, cuts: &Cuts) -> Result<Option<LogPosition>, Refusal> {
        let is_wanted = self.request.begin == WatchStart::Ordered && self.start == Start::Snapshot;
        let refusal = |why| if is_wanted { Err(Refusal::new(ErrorCode::CursorGone, why)) } else { Ok(None) };
        let order = self.summary().and_then(|subscription| subscription.snapshot_order);
        let Some(position) = order.filter(|_| self.has_new_order()) else { return refusal("no snapshot is ordered") };
        let floor = cuts.follower.floor();
        if !cuts.has_reached(self.tip) {
            return Ok(Some((Publisher::Cuts, self.tip.0)));
        }
        let Some(cut) = cuts.follower.first_from(floor, |vector| vector.registry() >= position) else {
            return Ok(Some((Publisher::Registry, position.0)));
        };
        self.snapshots.order = order;
        // The order's own cut may be below the floor, and a later one would pass diffs that nobody has seen.
        if cut == floor && self.holds_diffs() {
            return refusal("the order for a snapshot is older than the retention");
        }
        match self.start {
            Start::Snapshot if !is_wanted => self.tip = self.tip.max(cut),
            Start::After(own) | Start::SnapshotAt(own) if own >= cut => {}
            start => {
                self.snapshots.before_order.get_or_insert_with(|| (start, self.behind.clone()));
                self.begin_snapshot(if cut == floor { self.tip } else { cut });
            }
        }
        Ok(None)
    }

    fn begin_snapshot(&mut self, cut: Cut) {
        (self.start, self.stage) = (Start::SnapshotAt(cut), Stage::Resolved);
        self.behind.iter_mut().for_each(|state| *state = BehindState::new(Default::default()));
        self.reader.iter_mut().for_each(|reader| reader.forget_queries());
    }

    fn holds_diffs(&self) -> bool {
        self.summary().is_some_and(|subscription| subscription.hold_above.is_some())
    }
}
