//! A set of rows that can be part of a snapshot.
//!
//! A hash table that doubles holds up every write to its source, at all three replicas at once. So the rows are divided
//! among parts of unequal size, which double at different times. Their order depends on the changes alone.

use cutwater_rows::{Changes, Row, Sign};
use foldhash::fast::RandomState;
use indexmap::IndexSet;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64;

/// Part `n` holds `2n + 1` of every `PARTS * PARTS` rows.
const PARTS: usize = 64;

/// It has no parts until its first change.
#[derive(Default)]
pub(super) struct RowSet(Vec<IndexSet<Box<[u8]>, RandomState>>);

impl RowSet {
    /// Inserts or deletes a row, and returns whether that changed the set.
    pub(super) fn change(&mut self, sign: Sign, row: Row<'_>) -> bool {
        self.0.resize_with(PARTS, IndexSet::default);
        let part = &mut self.0[(xxh3_64(row.as_bytes()) as usize % (PARTS * PARTS)).isqrt()];
        match sign {
            Sign::Insert => part.insert(row.as_bytes().into()),
            Sign::Delete => part.swap_remove(row.as_bytes()),
        }
    }

    pub(super) fn len(&self) -> usize {
        self.0.iter().map(IndexSet::len).sum()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = Row<'_>> {
        self.0.iter().flatten().map(|row| Row::from_bytes(row))
    }
}

impl Serialize for RowSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.iter().map(|row| (Sign::Insert, row)).collect::<Changes>().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for RowSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut rows = RowSet::default();
        for (sign, row) in Changes::deserialize(deserializer)?.iter() {
            rows.change(sign, row);
        }
        Ok(rows)
    }
}
