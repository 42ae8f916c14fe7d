//! Which leader has written which positions of a source, so that a client can tell whether a restore has undone one.
//!
//! A log that is put back uses its positions and its terms again, and after snapshots of all volumes no server can tell. So
//! each leader logs a random mark before its first write. Whatever goes on from an earlier state does so under a new leader,
//! and so under a new mark. Snapshots and backups keep all marks: 12 bytes for each term with a write.

use bytes::Bytes;
use cutwater_protocol::{Mark, Position};
use serde::{Deserialize, Serialize};

/// The first byte of a source's entry that is a mark. Those of batches and declarations are lower.
pub(super) const TAG: u8 = 5;

/// The entry that begins the writes under a mark.
pub(crate) fn mark_entry(random: u64) -> Bytes {
    [&[TAG][..], &(random as u32).max(1).to_le_bytes()].concat().into()
}

/// Each mark in order, with the position after which its writes begin.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Marks(Vec<(Position, Mark)>);

impl Marks {
    /// Applies what follows the tag of an entry, in a log that is at `head`.
    pub(super) fn begin(&mut self, head: Position, entry: &[u8]) {
        // Nothing was written under such a mark, so no client has it.
        self.0.pop_if(|&mut (after, _)| after == head);
        self.0.push((head, Mark(u32::from_le_bytes(entry.try_into().expect("an entry that a checksum kept")))));
    }

    /// That under which a position of the log was written.
    pub(super) fn of(&self, position: Position) -> Mark {
        self.0[..self.0.partition_point(|&(after, _)| after < position)].last().map_or(Mark::NONE, |&(_, mark)| mark)
    }

    /// Up to which position a log that is at `head` is as it was under a mark. Of one that it lacks, nothing is known.
    pub(super) fn reach(&self, mark: Mark, head: Position) -> Position {
        let next = match self.0.iter().rposition(|&(_, own)| own == mark) {
            Some(index) => index + 1,
            None if mark == Mark::NONE => 0,
            None => return Position(0),
        };
        self.0.get(next).map_or(head, |&(after, _)| after)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_reaches_to_where_the_next_begins() {
        let mut marks = Marks::default();
        for (head, mark) in [(2, 7), (5, 8), (5, 9)] {
            marks.begin(Position(head), &mark_entry(mark)[1..]);
        }
        assert_eq!([0, 2, 3, 5, 6].map(|position| marks.of(Position(position)).0), [0, 0, 7, 7, 9]);
        assert_eq!([0, 7, 8, 9].map(|mark| marks.reach(Mark(mark), Position(6)).0), [2, 5, 0, 6]);
    }
}
