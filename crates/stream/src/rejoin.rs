//! How a reader goes on at a worker's stream that has entered a gap at another cut than the one it has read.
//!
//! A worker that has not failed enters a gap when it hears of it. So does its other copy, and a rebuilt one enters at the true beginning.
//! Between those cuts their streams have different rows, which nobody is served: the failed worker's mark covers them all.
//!
//! A reader that stands there *rejoins*. It subscribes from before the gap, and makes up for the difference at its next cut:
//!
//! ```text
//!   delta(next)  =  all that the new stream has from there through next  -  all that had come of the old one from there
//! ```
//!
//! To the reader, that is a worker which has entered the gap at one more cut.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use cutwater_protocol::{Cut, Marks, StreamGaps};
use cutwater_rows::Tally;

use crate::frame::{Chunk, GAP};

/// A reader keeps at most so much of one worker's stream. If it would need more, it cannot rejoin, and loads again.
const RECENT_BYTES: usize = cutwater_runtime::mib(4);

/// All that has come of a worker's stream after some cut. Outside of gaps, that is the last one which has been released.
pub(crate) struct Recent {
    pub(crate) after: Cut,
    chunks: VecDeque<Chunk>,
    bytes: usize,
}

/// A subscription that repeats the cuts after `from`, up to the `last` that the reader has.
pub(crate) struct Rejoin {
    pub(crate) from: Cut,
    pub(crate) last: Cut,
    /// By label, the new stream's changes less the old one's.
    net: BTreeMap<usize, Tally>,
    /// The new stream's.
    gaps: StreamGaps,
}

impl Recent {
    pub(crate) fn after(cut: Cut) -> Recent {
        Recent { after: cut, chunks: VecDeque::new(), bytes: 0 }
    }

    pub(crate) fn push(&mut self, chunk: &Chunk) {
        if chunk.cut > self.after && chunk.relation != GAP {
            self.bytes += chunk.weight();
            self.chunks.push_back(chunk.clone());
        }
        while self.bytes > RECENT_BYTES {
            self.forget_through(self.chunks[0].cut);
        }
    }

    /// Forgets the cuts after this one, which will come again.
    pub(crate) fn rewind(&mut self, last: Cut) {
        self.after = self.after.min(last);
        while let Some(chunk) = self.chunks.pop_back_if(|chunk| chunk.cut > last) {
            self.bytes -= chunk.weight();
        }
    }

    /// Keeps what follows the first of these cuts that it still reaches back to.
    pub(crate) fn keep_after_first(&mut self, cuts: &BTreeSet<Cut>) {
        if let Some(&first) = cuts.range(self.after..).next() {
            self.forget_through(first);
        }
    }

    fn forget_through(&mut self, cut: Cut) {
        self.after = cut;
        while let Some(chunk) = self.chunks.pop_front_if(|chunk| chunk.cut <= cut) {
            self.bytes -= chunk.weight();
        }
    }
}

impl Rejoin {
    /// For a reader that has had a stream with these gaps through the cut `last`.
    pub(crate) fn new(recent: &Recent, old: &StreamGaps, last: Cut) -> Rejoin {
        let mut rejoin = Rejoin { from: recent.after, last, net: BTreeMap::new(), gaps: StreamGaps::default() };
        rejoin.gaps.set(recent.after, &old.at(recent.after));
        for chunk in &recent.chunks {
            rejoin.net.entry(chunk.relation).or_default().subtract_all(&chunk.changes.clone().into_changes());
        }
        rejoin
    }

    /// Takes a chunk of the new stream, of the reader's next cut at the latest.
    pub(crate) fn receive(&mut self, chunk: Chunk) {
        if chunk.relation == GAP {
            chunk.note_marks(&mut self.gaps);
        } else {
            self.net.entry(chunk.relation).or_default().add_all(&chunk.changes.into_changes());
        }
    }

    /// Whether the program as a whole has had the same gaps by both streams, given those of its `other` workers.
    pub(crate) fn changes_no_gap(&self, old: &StreamGaps, others: &[&StreamGaps]) -> bool {
        let next_bound =
            |&cut: &Cut| others.iter().chain(&[old, &self.gaps]).filter_map(|gaps| gaps.next_bound(cut)).min();
        let marks = |own: &StreamGaps, cut| others.iter().map(|gaps| gaps.at(cut)).fold(own.at(cut), Marks::union);
        let mut bounds = std::iter::successors(Some(self.from), next_bound).take_while(|&cut| cut <= self.last);
        bounds.all(|cut| marks(old, cut) == marks(&self.gaps, cut))
    }

    /// The reader's next cut, once the new stream has sent that whole.
    pub(crate) fn finish(self, old: &StreamGaps) -> Vec<Chunk> {
        let cut = self.last.next();
        let changed = self.net.into_iter().filter(|(_, net)| !net.is_empty());
        let rows = changed.flat_map(|(label, net)| Chunk::split(cut, label, net.to_changes()));
        rows.chain(Chunk::marking(cut, &old.at(self.last), &self.gaps.at(cut))).collect()
    }
}

#[cfg(test)]
mod tests;
