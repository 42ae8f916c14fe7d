//! Hash partitioning: how a relation's rows are divided among the workers of a program.
//!
//! The hashes are divided into ranges, not by their remainders, so a partition of one division overlaps few of another.
//!
//! A row's partition depends only on its values, and so is the same at every node and in every copy. Streams on disk are
//! divided by it: to change the hash is to change the format.

use serde::{Deserialize, Serialize};

use crate::{Changes, Row, Value};

/// One of several parts into which rows are divided.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Partition {
    /// Which part, from 0.
    pub index: u32,
    /// How many parts there are.
    pub of: u32,
}

impl Default for Partition {
    fn default() -> Partition {
        Partition::WHOLE
    }
}

impl Partition {
    /// The one that has every row.
    pub const WHOLE: Partition = Partition { index: 0, of: 1 };

    /// Each of so many, in order.
    pub fn all(of: u32) -> impl Iterator<Item = Partition> {
        (0..of).map(move |index| Partition { index, of })
    }

    /// Which of so many has the row whose values have these [hashes](Value::partition_hash).
    #[inline]
    pub fn index_of(hashes: impl IntoIterator<Item = u64>, of: u32) -> u32 {
        let mix = |mixed: u64, hash: u64| (mixed.rotate_left(26) ^ hash).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (((hashes.into_iter().fold(0, mix) >> 32) * u64::from(of)) >> 32) as u32
    }

    /// Whether it has a row.
    #[inline]
    pub fn contains(self, row: Row<'_>) -> bool {
        Partition::index_of(row.values().map(Value::partition_hash), self.of) == self.index
    }

    /// The rows of a list that it has.
    pub fn select(self, changes: &Changes) -> Changes {
        changes.select(
            (),
            |(), row| self.contains(row),
            |(), chunk, marks| {
                let columns = chunk.decode_all();
                let hashes = Vec::from_iter(columns.values().iter().map(|value| value.partition_hash()));
                let index = |row: &[u32]| Partition::index_of(row.iter().map(|&cell| hashes[cell as usize]), self.of);
                marks.extend(columns.cells(0..chunk.len()).chunks(chunk.width()).map(|row| index(row) == self.index));
            },
        )
    }

    /// Whether it has every row that another has.
    pub fn covers(self, other: Partition) -> bool {
        self.index * other.of <= other.index * self.of && (other.index + 1) * self.of <= (self.index + 1) * other.of
    }

    /// Whether it may have a row that another has.
    pub fn overlaps(self, other: Partition) -> bool {
        self.index * other.of < (other.index + 1) * self.of && other.index * self.of < (self.index + 1) * other.of
    }
}

impl Value<'_> {
    /// What it adds to the hash that decides a row's [`Partition`].
    #[inline]
    pub fn partition_hash(self) -> u64 {
        match self {
            Value::Symbol(text) => crc32c::crc32c(text).into(),
            Value::Number(number) => number as u64,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_are_spread_evenly_and_only_partitions_that_overlap_share_any() {
        let row = |n: i64| Row::encode([format!("vm-{}", n / 100).as_str().into(), (n % 100).into()]);
        let rows = Vec::from_iter((0..6000).map(row));
        let partitions = || (1..=6).flat_map(Partition::all);
        for a in partitions() {
            let held = Vec::from_iter(rows.iter().map(|row| Row::from_bytes(row)).filter(|&row| a.contains(row)));
            assert!((5400..6600).contains(&(held.len() as u32 * a.of)), "{a:?}");
            for b in partitions() {
                let shared = held.iter().filter(|&&row| b.contains(row)).count();
                assert_eq!((a.overlaps(b), b.covers(a)), (shared > 0, shared == held.len()), "{a:?} {b:?}");
            }
        }
    }

    #[test]
    fn the_hash_is_part_of_the_format() {
        let hashes = [Value::from("vm-1"), Value::from(-7)].map(Value::partition_hash);
        assert_eq!(Partition::index_of(hashes, u32::MAX), 1441714470);
    }
}
