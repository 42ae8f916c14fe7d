//! Where each cut ends in one log, from the floor on.

use std::io;

use cutwater_protocol::{
    Cut, Epoch, Lineage, Position,
    log::pages::{Inclusion, Inclusions},
};
use cutwater_runtime::{Disk, paged::PagedQueue};

use crate::machine::Head;

/// Boundaries below the floor are kept for a stream that has yet to pass them, but only while there are fewer than
/// this.
const MAX_BOUNDARIES: usize = 1 << 18;
/// How many pages of the latest boundaries stay in memory. The others wait on the disk.
const PAGES_IN_MEMORY: usize = 1;
/// A seal tells of no more moves than this. A cursor among the others outlasts the floor only if its subscription did not change there.
const MAX_SEALED_MOVES: usize = 1 << 14;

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
    /// Never empty. A cut that is not listed ends where the one before it does. All but the first have their times.
    moves: PagedQueue<Cut, (Head, u64)>,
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
        let moves = PagedQueue::starting_with(PAGES_IN_MEMORY, cut, (head, 0));
        CutBoundaries { epoch, lineage: Lineage::default(), upper: cut, floor, has_risen: false, moves }
    }

    /// There is a later cut, which ends here. Only a source needs its time.
    pub(crate) fn extend(&mut self, disk: &dyn Disk, cut: Cut, head: Head, time: u64) {
        self.upper = cut;
        if self.latest() != head {
            self.moves.push(disk, cut, (head, time));
        }
    }

    /// The log has not moved again up to this cut. Returns whether any of this is news.
    pub(super) fn follow(&mut self, upper: Cut, floor: Cut, lineage: &Lineage) -> io::Result<bool> {
        let is_news = std::mem::replace(&mut self.upper, upper) != upper || self.lineage != *lineage;
        if is_news {
            self.lineage.clone_from(lineage);
        }
        let before = self.floor.cut;
        self.raise_floor(floor).map(|()| is_news || self.floor.cut != before)
    }

    /// Where the latest cut ends.
    pub(super) fn latest(&self) -> Head {
        self.moves.back().expect("never empty").1.0
    }

    /// The cuts that took in the transactions after one position and up to another, as far as they are known.
    pub(super) fn inclusions(&self, after: Position, through: Position) -> io::Result<Inclusions> {
        let first = self.moves.partition_point(|(head, _)| head.position <= after)?.saturating_sub(1);
        let (mut cuts, mut before) = (Vec::new(), None);
        for read in (first..).map_while(|index| self.moves.get(index).transpose()) {
            let (cut, (Head { position, .. }, time)) = read?;
            cuts.extend(before.replace(position).map(|after| Inclusion { after, through: position, cut, time }));
            cuts.pop_if(|last| last.after == last.through);
            if position >= through {
                break;
            }
        }
        Ok(Inclusions(cuts))
    }

    /// Records the floor, unless it is a cut that is yet to be heard of.
    pub(crate) fn raise_floor(&mut self, floor: Cut) -> io::Result<()> {
        if self.floor.cut < floor && floor <= self.upper {
            self.floor = self.at(floor)?;
            self.has_risen = true;
        }
        Ok(())
    }

    /// Where a stream that has come as far as `published` goes on, if the effects of all that comes after
    /// `dropped` are at hand. `None` if this replica's snapshot is ahead of the floor that is known here.
    pub(super) fn resume_point(
        &self,
        published: Option<(Epoch, Cut)>,
        dropped: Head,
    ) -> io::Result<Option<ResumePoint>> {
        if published >= Some((self.epoch, self.upper)) {
            return Ok(Some(ResumePoint { boundary: self.at(self.upper)?, needs_snapshot: false }));
        }
        let is_at_hand = |boundary: CutBoundary| boundary.head.ordinal() >= dropped.ordinal();
        if let Some((epoch, cut)) = published
            && (epoch, cut) >= (self.epoch, self.first())
        {
            let boundary = self.at(cut)?;
            if is_at_hand(boundary) {
                return Ok(Some(ResumePoint { boundary, needs_snapshot: false }));
            }
        }
        Ok(is_at_hand(self.floor).then_some(ResumePoint { boundary: self.floor, needs_snapshot: true }))
    }

    /// The later cuts at which the log has moved.
    pub(super) fn after(&self, cut: Cut) -> io::Result<impl Iterator<Item = io::Result<CutBoundary>>> {
        let later = (self.moves.count_through(cut)?..).map_while(|index| self.moves.get(index).transpose());
        Ok(later.map(|read| read.map(|(cut, (head, _))| CutBoundary { cut, head })))
    }

    /// The positions at the floor, at the moves after it, and at a cut; or at the last before that cut which can be told.
    pub(super) fn positions_through(&self, cut: Cut) -> io::Result<Vec<(Cut, Position)>> {
        let (last, mut known) = (cut.min(self.upper).max(self.floor.cut), vec![self.floor]);
        for boundary in self.after(self.floor.cut)?.take(MAX_SEALED_MOVES) {
            match boundary? {
                boundary if boundary.cut < last => known.push(boundary),
                _ => break,
            }
        }
        if known.len() <= MAX_SEALED_MOVES {
            known.push(self.at(last)?);
        }
        Ok(known.into_iter().map(|boundary| (boundary.cut, boundary.head.position)).collect())
    }

    /// Forgets what lies below the floor, as far as the stream has passed it.
    pub(super) fn trim(&mut self, published: Option<(Epoch, Cut)>) -> io::Result<()> {
        let needed = published.filter(|&(epoch, _)| epoch == self.epoch && self.moves.count() < MAX_BOUNDARIES);
        self.moves.trim(needed.map_or(self.floor.cut, |(_, cut)| cut.min(self.floor.cut)))
    }

    /// The last entry that a cut holds, if the cut is one of those that are known.
    pub(super) fn head_at(&self, cut: Cut) -> io::Result<Option<Head>> {
        Ok(self.moves.at(cut)?.filter(|_| cut <= self.upper).map(|(_, (head, _))| head))
    }

    fn first(&self) -> Cut {
        self.moves.front().expect("never empty").0
    }

    fn at(&self, cut: Cut) -> io::Result<CutBoundary> {
        let (_, (head, _)) = self.moves.at(cut)?.expect("a cut that is known");
        Ok(CutBoundary { cut, head })
    }
}

#[cfg(test)]
mod tests {
    use cutwater_runtime::{paged::PAGE_ITEMS, simulated::SimulatedDisk};

    use super::*;

    #[test]
    fn a_stream_that_is_too_far_below_the_floor_begins_afresh_there() {
        for (count, resumes_at) in [(MAX_BOUNDARIES - 1, 5), (MAX_BOUNDARIES, 1000)] {
            let (disk, head) = (SimulatedDisk::new(0), |cut| Head { position: Position(cut), ..Head::default() });
            let mut boundaries = CutBoundaries::new(Epoch { began: 1, nonce: 1 }, Cut(0), head(0));
            (1..count as u64).for_each(|cut| boundaries.extend(&disk, Cut(cut), head(cut), cut));
            let published = Some((boundaries.epoch, Cut(5)));
            boundaries.raise_floor(Cut(1000)).and_then(|()| boundaries.trim(published)).unwrap();
            let ResumePoint { boundary, needs_snapshot } =
                boundaries.resume_point(published, head(5)).unwrap().unwrap();
            assert_eq!((boundary.head, needs_snapshot), (head(resumes_at), resumes_at == 1000));
        }
    }

    #[test]
    fn few_boundaries_are_in_memory_while_the_floor_is_held() {
        let (disk, head) = (SimulatedDisk::new(0), |cut| Head { position: Position(cut), ..Head::default() });
        let mut boundaries = CutBoundaries::new(Epoch { began: 1, nonce: 1 }, Cut(0), head(0));
        (1..10_000).for_each(|cut| boundaries.extend(&disk, Cut(cut), head(cut), cut));
        assert!(boundaries.after(Cut(0)).unwrap().map(|read| read.unwrap().head).eq((1..10_000).map(head)));
        assert!(boundaries.moves.count_in_memory() <= 4 * PAGE_ITEMS);
    }
}
