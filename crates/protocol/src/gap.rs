//! Gaps: the ranges of cuts at which a program has no value, because it or one that it reads has outgrown its memory.
//!
//! The cut log decides both ends of a failed program's gap, and tells its copies. All that lies downstream learns of the
//! gap from the streams. docs/model.md has the argument.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Cut, Epoch, Lineage};

/// Some gaps. Each begins at its first cut, and ends at the first cut after it. The last may still be open.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gaps {
    /// Beginnings and ends in turn, rising strictly.
    bounds: Vec<Cut>,
}

/// A program's own gaps, as the cut log's leader tells its copies on their links of `Service::Report`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GapNotice {
    /// The epoch of these cuts.
    pub epoch: Epoch,
    /// The latest cut. An open gap lasts through this one at least.
    pub cut: Cut,
    /// The floor, which an input that has been replaced no longer tells of.
    pub floor: Cut,
    /// All that end above it.
    pub gaps: Gaps,
    /// The branches of the cuts, for a version that has been replaced and follows no input any more.
    pub lineage: Lineage,
}

impl Gaps {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.bounds.is_empty()
    }

    /// Whether the last has yet to end.
    pub fn is_open(&self) -> bool {
        self.bounds.len() % 2 == 1
    }

    /// The first cut of that one.
    pub fn open_since(&self) -> Option<Cut> {
        self.bounds.last().copied().filter(|_| self.is_open())
    }

    /// Their beginnings and ends, in turn.
    pub fn bounds(&self) -> impl Iterator<Item = Cut> {
        self.bounds.iter().copied()
    }

    /// Whether a cut is within one.
    pub fn contains(&self, cut: Cut) -> bool {
        self.bounds_through(cut) % 2 == 1
    }

    /// Says whether `from` and all cuts after it are within a gap, whatever was said of them before.
    pub fn set(&mut self, from: Cut, is_gap: bool) {
        self.bounds.truncate(self.bounds.partition_point(|&bound| bound < from));
        if self.is_open() != is_gap {
            self.bounds.push(from);
        }
    }

    /// The first cut after this one at which a gap begins or ends.
    pub fn next_bound(&self, after: Cut) -> Option<Cut> {
        self.bounds.get(self.bounds_through(after)).copied()
    }

    /// The first cut from this one on that is within a gap.
    pub fn first_within(&self, from: Cut) -> Option<Cut> {
        if self.contains(from) { Some(from) } else { self.next_bound(from) }
    }

    /// The first cut from this one on that is within none; `None` if it is in the open one.
    pub fn first_outside(&self, from: Cut) -> Option<Cut> {
        if self.contains(from) { self.next_bound(from) } else { Some(from) }
    }

    /// The last cut up to this one that is within none.
    pub fn last_outside(&self, through: Cut) -> Cut {
        if self.contains(through) { self.bounds[self.bounds_through(through) - 1].previous() } else { through }
    }

    /// Whether these have every cut from `first` to `last` that the others have.
    pub fn cover(&self, others: &Gaps, first: Cut, last: Cut) -> bool {
        let bounds = self.bounds.iter().chain(&others.bounds).chain([&first]);
        bounds.filter(|cut| (first..=last).contains(cut)).all(|&cut| self.contains(cut) || !others.contains(cut))
    }

    /// The cuts that are within these or within the others.
    pub fn union(&self, others: &Gaps) -> Gaps {
        let mut union = Gaps::default();
        for &bound in BTreeSet::from_iter(self.bounds.iter().chain(&others.bounds)) {
            union.set(bound, self.contains(bound) || others.contains(bound));
        }
        union
    }

    /// Forgets those that have ended by this cut, and returns where the last of them did.
    pub fn forget_through(&mut self, cut: Cut) -> Option<Cut> {
        self.bounds.drain(..self.bounds_through(cut) / 2 * 2).next_back()
    }

    fn bounds_through(&self, cut: Cut) -> usize {
        self.bounds.partition_point(|&bound| bound <= cut)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn gaps(bounds: &[u64]) -> Gaps {
        Gaps { bounds: bounds.iter().copied().map(Cut).collect() }
    }

    #[test]
    fn a_gap_has_its_beginning_and_lacks_its_end() {
        let gaps = gaps(&[3, 5, 7]);
        let each =
            |find: &dyn Fn(Cut) -> Option<Cut>| [2, 3, 4, 5, 6, 7, 8].map(|cut| find(Cut(cut)).map_or(0, |it| it.0));
        assert_eq!(each(&|cut| gaps.first_within(cut)), [3, 3, 4, 7, 7, 7, 8]);
        assert_eq!(each(&|cut| gaps.first_outside(cut)), [2, 5, 5, 5, 6, 0, 0]);
        assert_eq!(each(&|cut| Some(gaps.last_outside(cut))), [2, 2, 2, 5, 6, 6, 6]);
    }

    #[test]
    fn a_gap_that_begins_where_one_ended_is_the_same_gap() {
        let mut reopened = gaps(&[3, 5]);
        reopened.set(Cut(5), true);
        assert_eq!(reopened, gaps(&[3]));
        assert_eq!(gaps(&[3, 5, 9]).union(&gaps(&[5, 7])), gaps(&[3, 7, 9]));
    }

    #[test]
    fn only_the_cuts_that_are_asked_about_must_be_covered() {
        let (own, others) = (gaps(&[4, 6]), gaps(&[3, 7]));
        let covers = [(0, 2), (0, 3), (4, 5), (4, 6), (7, 9)].map(|(a, b)| own.cover(&others, Cut(a), Cut(b)));
        assert_eq!(covers, [true, false, true, false, true]);
    }
}
