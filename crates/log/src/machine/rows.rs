//! A set of rows that can be part of a snapshot.
//!
//! A hash table that doubles holds up every write to its source, at all three replicas at once. So the rows are divided
//! among parts of unequal size, which double at different times.

use cutwater_rows::{Changes, Row, Sign};
use foldhash::HashSet;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

/// Part `n` holds `2n + 1` of every `PARTS * PARTS` rows.
pub(super) const PARTS: usize = 64;
/// A row up to this size lies in its table, and costs no allocation and no cache miss of its own.
pub(super) const INLINE_BYTES: usize = 40;
/// What a row of less than 8 KiB takes of a snapshot beyond its own bytes, at most.
pub(super) const HEADER_BYTES: u64 = 2;

/// The part to which a row, or a key, belongs.
pub(super) fn part_of(bytes: &[u8]) -> usize {
    (xxh3_64(bytes) as usize % (PARTS * PARTS)).isqrt()
}

#[derive(Default)]
pub(super) struct RowSet {
    /// There are none until its first change.
    parts: Vec<HashSet<SmallVec<[u8; INLINE_BYTES]>>>,
    rows: u64,
    bytes: u64,
}

impl RowSet {
    /// Inserts or deletes a row, and returns whether that changed the set.
    pub(super) fn change(&mut self, sign: Sign, row: Row<'_>) -> bool {
        self.parts.resize_with(PARTS, HashSet::default);
        let part = &mut self.parts[part_of(row.as_bytes())];
        let bytes = HEADER_BYTES + row.as_bytes().len() as u64;
        match sign {
            Sign::Insert if part.insert(SmallVec::from_slice(row.as_bytes())) => self.bytes += bytes,
            Sign::Delete if part.remove(row.as_bytes()) => self.bytes -= bytes,
            _ => return false,
        }
        self.rows = self.rows.strict_add_signed(sign.count());
        true
    }

    pub(super) fn rows(&self) -> u64 {
        self.rows
    }

    /// About what it takes of a snapshot.
    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The rows, in an order that depends on them alone.
    pub(super) fn iter(&self) -> impl Iterator<Item = Row<'_>> {
        self.parts.iter().flat_map(|part| {
            let mut rows: Vec<_> = part.iter().map(|row| Row::from_bytes(row)).collect();
            rows.sort_unstable();
            rows
        })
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
