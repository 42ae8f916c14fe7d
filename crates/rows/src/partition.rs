//! Hash partitioning: how a relation's rows are divided among the workers of a program.
//!
//! A row's partition depends only on the values of its key, and so is the same at every node and in every copy. Streams on disk are
//! divided by it: to change the hash is to change the format.

use serde::{Deserialize, Serialize};

use crate::{Changes, Value};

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
        Partition::index_of_hash(hashes.into_iter().fold(0, Partition::mix), of)
    }

    /// Adds that of a value to the hash of a key, which begins as 0.
    #[inline]
    pub fn mix(key: u64, value: u64) -> u64 {
        (key.rotate_left(26) ^ value).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }

    /// Which of so many has the key with this hash.
    #[inline]
    pub fn index_of_hash(key: u64, of: u32) -> u32 {
        (((key >> 32) * u64::from(of)) >> 32) as u32
    }
}

/// The rows whose keys fall into one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    columns: [Option<u16>; KeyRange::MAX_COLUMNS],
    partition: Partition,
}

impl KeyRange {
    /// The most columns of a key.
    pub const MAX_COLUMNS: usize = 8;

    /// The key has these columns, in this order. One may be repeated.
    pub fn new(key: &[usize], partition: Partition) -> KeyRange {
        assert!(key.len() <= KeyRange::MAX_COLUMNS, "a key is too long");
        let narrow = |&column| u16::try_from(column).expect("no relation has so many columns");
        KeyRange { columns: std::array::from_fn(|at| key.get(at).map(narrow)), partition }
    }

    /// The rows of a list that it has.
    pub fn select(self, changes: &Changes) -> Changes {
        let (key, Partition { index, of }) = (self.columns.into_iter().flatten().map(usize::from), self.partition);
        changes.select(
            (),
            |(), row| Partition::index_of(key.clone().map(|column| row.value(column).partition_hash()), of) == index,
            |(), chunk, marks| {
                let mut keys = vec![0; chunk.len()];
                for column in key.clone().map(|column| chunk.decode(&[column])) {
                    let hashes = Vec::from_iter(column.values().iter().map(|value| value.partition_hash()));
                    column.get(0).codes.for_each(|row, code| keys[row] = Partition::mix(keys[row], hashes[code]));
                }
                marks.extend(keys.into_iter().map(|key| Partition::index_of_hash(key, of) == index));
            },
        )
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
    use crate::{ChangesBuilder, STREAM_CHUNK_BYTES, Sign};

    #[test]
    fn keys_are_spread_evenly_and_alike_whether_their_rows_are_plain_or_coded() {
        let mut rows = ChangesBuilder::default();
        for n in 0..6000 {
            rows.push_values(Sign::Insert, [(n % 100).into(), "any".into(), format!("vm-{}", n / 100).as_str().into()]);
        }
        let plain = rows.finish();
        for of in 1..=6 {
            let lengths = Partition::all(of).map(|partition| {
                let range = KeyRange::new(&[2, 0], partition);
                assert_eq!(range.select(&plain).pack(), range.select(&plain.coded(STREAM_CHUNK_BYTES)).pack());
                range.select(&plain).len() as u32
            });
            assert_eq!(lengths.inspect(|length| assert!((5400..6600).contains(&(length * of)))).sum::<u32>(), 6000);
        }
    }

    #[test]
    fn the_hash_is_part_of_the_format() {
        let hashes = [Value::from("vm-1"), Value::from(-7)].map(Value::partition_hash);
        assert_eq!(Partition::index_of(hashes, u32::MAX), 1441714470);
    }
}
