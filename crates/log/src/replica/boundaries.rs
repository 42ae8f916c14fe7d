//! Where each cut ends in one log, from the floor on.

use std::collections::VecDeque;

use cutwater_protocol::{Cut, Epoch, Lineage};

use crate::machine::Head;

/// Boundaries below the floor are kept for a stream that has yet to pass them, but only while there are fewer than
/// this.
const MAX_BOUNDARIES: usize = 1 << 18;

/// A cut, and the last entry of the log that it holds.
#[derive(Clone, Copy, Debug)]
pub(super) struct CutBoundary {
    pub(super) cut: Cut,
    pub(super) head: Head,
}

pub(crate) struct CutBoundaries {
    pub(super) epoch: Epoch,
    pub(crate) lineage: Lineage,
    /// The latest cut that is known.
    pub(super) upper: Cut,
    pub(super) floor: CutBoundary,
    /// Whether the floor has risen from the first cut. An epoch's first is its floor at once, however young it is.
    pub(super) has_risen: bool,
    /// Never empty. A cut that is not listed ends where the one before it does.
    moves: VecDeque<CutBoundary>,
}

/// The cut from which a stream is to go on.
#[derive(Clone, Copy, Debug)]
pub(super) struct ResumePoint {
    pub(super) boundary: CutBoundary,
    /// Whether the stream must first begin afresh, with a snapshot there.
    pub(super) needs_snapshot: bool,
}

impl CutBoundaries {
    /// Boundaries that start at a cut which is not above the floor.
    pub(crate) fn new(epoch: Epoch, cut: Cut, head: Head) -> Self {
        let floor = CutBoundary { cut, head };
        let moves = VecDeque::from([floor]);
        CutBoundaries { epoch, lineage: Lineage::default(), upper: cut, floor, has_risen: false, moves }
    }

    /// There is a later cut, which ends here.
    pub(crate) fn extend(&mut self, cut: Cut, head: Head) {
        self.upper = cut;
        if self.moves.back().is_some_and(|last| last.head != head) {
            self.moves.push_back(CutBoundary { cut, head });
        }
    }

    /// Records the floor, unless it is a cut that is yet to be heard of.
    pub(crate) fn raise_floor(&mut self, floor: Cut) {
        if self.floor.cut < floor && floor <= self.upper {
            self.floor = self.at(floor);
            self.has_risen = true;
        }
    }

    /// Where a stream that has come as far as `published` goes on, if the effects of all entries after the index
    /// `published_index` are at hand. `None` if this replica's snapshot is ahead of the floor that is known here.
    pub(super) fn resume_point(&self, published: Option<(Epoch, Cut)>, published_index: u64) -> Option<ResumePoint> {
        if published >= Some((self.epoch, self.upper)) {
            return Some(ResumePoint { boundary: self.at(self.upper), needs_snapshot: false });
        }
        let is_at_hand = |boundary: CutBoundary| boundary.head.end.index >= published_index;
        if let Some((epoch, cut)) = published
            && (epoch, cut) >= (self.epoch, self.moves[0].cut)
        {
            let boundary = self.at(cut);
            if is_at_hand(boundary) {
                return Some(ResumePoint { boundary, needs_snapshot: false });
            }
        }
        is_at_hand(self.floor).then_some(ResumePoint { boundary: self.floor, needs_snapshot: true })
    }

    /// The later cuts at which the log has moved.
    pub(super) fn after(&self, cut: Cut) -> impl Iterator<Item = CutBoundary> {
        self.moves.range(self.count_through(cut)..).copied()
    }

    /// Forgets what lies below the floor, as far as the stream has passed it.
    pub(super) fn trim(&mut self, published: Option<(Epoch, Cut)>) {
        let needed = published.filter(|&(epoch, _)| epoch == self.epoch && self.moves.len() < MAX_BOUNDARIES);
        let kept = needed.map_or(self.floor.cut, |(_, cut)| cut.min(self.floor.cut));
        while self.moves.get(1).is_some_and(|next| next.cut <= kept) {
            self.moves.pop_front();
        }
    }

    /// The last entry that a cut holds, if the cut is one of those that are known.
    pub(super) fn head_at(&self, cut: Cut) -> Option<Head> {
        (self.moves[0].cut..=self.upper).contains(&cut).then(|| self.at(cut).head)
    }

    fn at(&self, cut: Cut) -> CutBoundary {
        CutBoundary { cut, head: self.moves[self.count_through(cut) - 1].head }
    }

    /// How many moves there are up to a cut. It is nearly always one of the last two, which spares a search.
    fn count_through(&self, cut: Cut) -> usize {
        match self.moves.iter().rev().take(2).position(|boundary| boundary.cut <= cut) {
            Some(later) => self.moves.len() - later,
            None => self.moves.partition_point(|boundary| boundary.cut <= cut),
        }
    }
}
