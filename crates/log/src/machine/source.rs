//! A source: its current rows, which turn any write into an exact delta, and each producer's last transaction.
//!
//! A retry may come at any time, so no producer is ever forgotten. Each costs about what a small row does.

use std::collections::BTreeMap;

use cutwater_rows::{Changes, Row, Sign};
use cutwater_stream::Position;
use foldhash::fast::RandomState;
use indexmap::IndexMap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128};

use super::{Effects, rows::RowSet};
use crate::protocol::{Reply, Transaction};

/// About what a producer takes of a snapshot.
const PRODUCER_BYTES: u64 = 40;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Source {
    relations: BTreeMap<usize, RowSet>,
    /// By a hash of the name, so that each takes the same few bytes.
    producers: IndexMap<u128, LastWrite, RandomState>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct LastWrite {
    seq: u64,
    digest: u64,
    position: Position,
}

impl Source {
    pub(super) fn apply(&mut self, transaction: &Transaction, position: &mut Position, effects: &mut Effects) -> Reply {
        let next = Position(position.0 + 1);
        if let Some(stamp) = &transaction.stamp {
            let write = LastWrite { seq: stamp.seq, digest: digest(transaction), position: next };
            let last = self.producers.entry(xxh3_128(stamp.producer.as_bytes())).or_insert(write);
            let has_written_before = last.position < next;
            if has_written_before && write.seq <= last.seq {
                let is_retry = write.seq == last.seq && write.digest == last.digest;
                return if is_retry { Reply::Written(last.position) } else { Reply::Conflict };
            }
            *last = write;
        }
        for (relation, sign, row) in changes(transaction) {
            if self.relations.entry(relation).or_default().change(sign, row) {
                effects.push(relation, sign, row);
            }
        }
        *position = next;
        Reply::Written(next)
    }

    /// The producers are not in the stream.
    pub(super) fn snapshot_bytes(&self) -> u64 {
        2 * self.relations.values().map(RowSet::bytes).sum::<u64>() + PRODUCER_BYTES * self.producers.len() as u64
    }

    pub(super) fn list_rows(&self, rows: &mut Effects) {
        for (&relation, set) in &self.relations {
            for row in set.iter() {
                rows.push(relation, Sign::Insert, row);
            }
        }
    }
}

/// A transaction's changes, in the order in which they apply.
fn changes(transaction: &Transaction) -> impl Iterator<Item = (usize, Sign, Row<'_>)> {
    signed(Sign::Delete, &transaction.deletes).chain(signed(Sign::Insert, &transaction.inserts))
}

fn signed(sign: Sign, lists: &[(usize, Changes)]) -> impl Iterator<Item = (usize, Sign, Row<'_>)> {
    lists.iter().flat_map(move |(relation, rows)| rows.iter().map(move |(_, row)| (*relation, sign, row)))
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
    fn a_retry_is_known_after_any_number_of_other_producers() {
        let (mut source, mut position) = (Source::default(), Position(0));
        let mut write = |producer: u64| {
            let stamp = Some(Stamp { producer: producer.to_string(), seq: 1 });
            source.apply(&Transaction { stamp, ..Default::default() }, &mut position, &mut Effects::default())
        };
        (1..=300_000).for_each(|producer| drop(write(producer)));
        assert_eq!(write(1), Reply::Written(Position(1)));
    }
}
