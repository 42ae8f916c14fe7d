//! A source: its current rows, which turn any write into an exact delta, and each producer's last transaction.
//!
//! To forget a producer is to risk applying its retry twice, and to keep them all is to grow without end. So one is
//! forgotten only if its last write is below the floor, and [`PRODUCERS_KEPT`] others have written since.

use std::collections::BTreeMap;

use cutwater_rows::{Row, Sign};
use cutwater_stream::Position;
use foldhash::fast::RandomState;
use indexmap::IndexMap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128};

use super::{Effects, rows::RowSet};
use crate::protocol::{Reply, Transaction};

const PRODUCERS_KEPT: usize = 100_000;

/// An entry of a source's log.
#[derive(Serialize, Deserialize)]
pub(crate) struct SourceEntry {
    pub(crate) transaction: Transaction,
    /// The source's position at the floor, as far as the leader knew.
    pub(crate) floor: Position,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Source {
    relations: BTreeMap<usize, RowSet>,
    /// By a hash of the name, so that each takes the same few bytes.
    producers: IndexMap<u128, LastWrite, RandomState>,
    /// How many were left when some were last forgotten.
    survivors: usize,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct LastWrite {
    seq: u64,
    digest: u64,
    position: Position,
}

impl Source {
    pub(super) fn apply(&mut self, entry: SourceEntry, position: &mut Position, effects: &mut Effects) -> Reply {
        let (transaction, next) = (&entry.transaction, Position(position.0 + 1));
        if let Some(stamp) = &transaction.stamp {
            let write = LastWrite { seq: stamp.seq, digest: digest(transaction), position: next };
            let last = self.producers.entry(xxh3_128(stamp.producer.as_bytes())).or_insert(write);
            if (write.seq, write.digest) == (last.seq, last.digest) && last.position < next {
                return Reply::Written(last.position);
            } else if write.seq <= last.seq && last.position < next {
                return Reply::Conflict;
            }
            *last = write;
            self.forget_producers(entry.floor);
        }
        for (relation, sign, row) in changes(transaction) {
            if self.relations.entry(relation).or_default().change(sign, row) {
                effects.push(relation, sign, row);
            }
        }
        *position = next;
        Reply::Written(next)
    }

    pub(super) fn list_rows(&self, rows: &mut Effects) {
        for (&relation, set) in &self.relations {
            set.iter().for_each(|row| rows.push(relation, Sign::Insert, row));
        }
    }

    fn forget_producers(&mut self, floor: Position) {
        let kept = self.survivors.max(PRODUCERS_KEPT);
        if self.producers.len() < kept + kept / 8 {
            return;
        }
        let mut positions: Vec<_> = self.producers.values().map(|last| last.position).collect();
        let (_, &mut crowded_out, _) = positions.select_nth_unstable_by(PRODUCERS_KEPT, |a, b| b.cmp(a));
        self.producers.retain(|_, last| last.position > crowded_out.min(floor));
        self.survivors = self.producers.len();
    }
}

/// A transaction's changes, in the order in which they apply.
fn changes(transaction: &Transaction) -> impl Iterator<Item = (usize, Sign, Row<'_>)> {
    [(Sign::Delete, &transaction.deletes), (Sign::Insert, &transaction.inserts)].into_iter().flat_map(
        |(sign, lists)| {
            lists.iter().flat_map(move |(relation, rows)| rows.iter().map(move |(_, row)| (*relation, sign, row)))
        },
    )
}

/// Tells a retry from other changes. It ignores their order, as JSON does that of an object's members.
fn digest(transaction: &Transaction) -> u64 {
    let hash = |(relation, sign, row): (usize, Sign, Row<'_>)| {
        xxh3_64_with_seed(row.as_bytes(), 2 * relation as u64 + u64::from(sign == Sign::Insert))
    };
    changes(transaction).map(hash).fold(0, u64::wrapping_add)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::Stamp;

    #[test]
    fn a_producer_is_forgotten_only_below_the_floor_and_after_many_others() {
        let many = 2 * PRODUCERS_KEPT as u64;
        for (floor, oldest_kept) in [(0, 1), (10, 11), (many, many - PRODUCERS_KEPT as u64 + 1)] {
            let (mut source, mut position) = (Source::default(), Position(0));
            let mut write = |producer: u64| {
                let stamp = Some(Stamp { producer: producer.to_string(), seq: 1 });
                let entry =
                    SourceEntry { transaction: Transaction { stamp, ..Default::default() }, floor: Position(floor) };
                source.apply(entry, &mut position, &mut Effects::default())
            };
            (1..=many).for_each(|producer| drop(write(producer)));
            assert_eq!(write(oldest_kept), Reply::Written(Position(oldest_kept)));
            assert_eq!(write(1), Reply::Written(Position(if floor == 0 { 1 } else { many + 1 })));
        }
    }
}
