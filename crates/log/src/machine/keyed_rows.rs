//! The rows of a relation with a key: at most one for each key, so that an insert is an upsert.
//!
//! It is divided into parts as a [`RowSet`](super::rows::RowSet) is, and for the same reason.

use cutwater_rows::{Changes, Row, Sign};
use foldhash::HashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use super::rows::{HEADER_BYTES, INLINE_BYTES, PARTS, part_of};

/// A key up to this size needs no allocation.
const INLINE_KEY_BYTES: usize = 16;

type Key = SmallVec<[u8; INLINE_KEY_BYTES]>;

pub(super) struct KeyedRows {
    /// The indexes of the key's columns.
    columns: Vec<usize>,
    parts: Vec<HashMap<Key, SmallVec<[u8; INLINE_BYTES]>>>,
    rows: u64,
    bytes: u64,
    /// The buffer in which one key after another is encoded.
    key: Vec<u8>,
}

impl KeyedRows {
    pub(super) fn new(columns: Vec<usize>) -> Self {
        KeyedRows { columns, parts: vec![HashMap::default(); PARTS], rows: 0, bytes: 0, key: Vec::new() }
    }

    /// Inserts or deletes a row, and shows `changed` the rows that go and come. In a delete, null matches any value.
    pub(super) fn change(&mut self, sign: Sign, row: Row<'_>, mut changed: impl FnMut(Sign, Row<'_>)) {
        row.project(&self.columns, &mut self.key);
        let (part, key) = (&mut self.parts[part_of(&self.key)], &self.key[..]);
        let old = match (sign, part.get(key).map(|old| Row::from_bytes(old))) {
            (Sign::Insert, old) if old != Some(row) => part.insert(key.into(), row.as_bytes().into()),
            (Sign::Delete, Some(old)) if row.matches(old) => part.remove(key),
            _ => return,
        };
        if let Some(old) = old {
            self.rows -= 1;
            self.bytes -= HEADER_BYTES + old.len() as u64;
            changed(Sign::Delete, Row::from_bytes(&old));
        }
        if sign == Sign::Insert {
            self.rows += 1;
            self.bytes += HEADER_BYTES + row.as_bytes().len() as u64;
            changed(Sign::Insert, row);
        }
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
            let mut rows: Vec<_> = part.values().map(|row| Row::from_bytes(row)).collect();
            rows.sort_unstable();
            rows
        })
    }
}

impl Serialize for KeyedRows {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (&self.columns, self.iter().map(|row| (Sign::Insert, row)).collect::<Changes>()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for KeyedRows {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (columns, changes) = <(_, Changes)>::deserialize(deserializer)?;
        let mut rows = KeyedRows::new(columns);
        for (sign, row) in changes.iter() {
            rows.change(sign, row, |_, _| {});
        }
        Ok(rows)
    }
}
