//! A set of rows that can be part of a snapshot.

use cutwater_rows::{Changes, Row, Sign, Tally};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Default)]
pub(super) struct RowSet(Tally);

impl RowSet {
    /// Inserts or deletes a row, and returns whether that changed the set.
    pub(super) fn change(&mut self, sign: Sign, row: Row<'_>) -> bool {
        // Most writes do change the set, so it is cheaper to take back the few others than to look first.
        let changed = matches!(self.0.add(sign, row), 0 | 1);
        if !changed {
            self.0.add(-sign, row);
        }
        changed
    }

    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = Row<'_>> {
        self.0.iter().map(|(row, _)| row)
    }
}

impl Serialize for RowSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.to_changes().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for RowSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut rows = Tally::default();
        rows.add_all(&Changes::deserialize(deserializer)?);
        Ok(RowSet(rows))
    }
}
