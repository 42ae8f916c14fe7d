//! The large values of a table's rows, for the updates that leave them out.
//!
//! Postgres stores a large value apart from its row, and logs it again only if it changes, or with `REPLICA IDENTITY FULL`.
//! So the feed keeps those that it has seen, in memory. If it lacks one, as after a restart, it takes a snapshot, and from
//! then on keeps every value of that column.

use std::collections::BTreeSet;

use foldhash::HashMap;

use super::{
    checkpoint::{Checkpoint, Commit},
    connection::Lsn,
    table::{Cell, Table},
};

/// Postgres seldom stores a shorter value apart. It does once a row is over 2 kB, and begins with the longest.
const LARGE_BYTES: usize = 500;
/// So much is kept of a table in case it is needed. That which has been needed has no limit but the table's size.
const SPARE_BYTES: usize = 64 << 20;

/// Only a snapshot has the value.
#[derive(Debug, thiserror::Error)]
#[error(
    "an update of {table} has left out the large value in `{column}`, so the feed takes a snapshot, and will keep that \
     column in memory. `ALTER TABLE {table} REPLICA IDENTITY FULL` saves both"
)]
pub(super) struct Unlogged {
    table: String,
    column: String,
}

/// For each column of the relation.
type Values = Vec<Option<Box<[u8]>>>;

#[derive(Default)]
pub(super) struct LargeValues {
    /// By the texts of the key's columns, each followed by a zero.
    rows: HashMap<Vec<u8>, Values>,
    bytes: usize,
    /// The columns of which a value has been missed.
    needed: BTreeSet<usize>,
    /// The place in the log at which the table had these values. `None` within a transaction.
    place: Option<(Lsn, Option<Commit>)>,
}

impl LargeValues {
    /// Forgets them, unless they are those of this checkpoint.
    pub(super) fn resume(&mut self, checkpoint: &Checkpoint) {
        if self.place != Some((checkpoint.lsn, checkpoint.last)) {
            self.clear();
        }
    }

    pub(super) fn commit(&mut self, checkpoint: &Checkpoint) {
        self.place = Some((checkpoint.lsn, checkpoint.last));
    }

    pub(super) fn clear(&mut self) {
        *self = LargeValues { needed: std::mem::take(&mut self.needed), ..LargeValues::default() };
    }

    /// Notes a row, which has been [taken](LargeValues::take) if it was there before.
    pub(super) fn keep<'a>(&mut self, table: &Table, cell: impl Fn(usize) -> Cell<'a>) {
        let is_large = |text: &[u8]| text.len() >= LARGE_BYTES && self.bytes < SPARE_BYTES;
        let wanted = |column| cell(column).filter(|text| is_large(text) || self.needed.contains(&column));
        let columns = 0..table.relation.columns.len();
        let is_logged = || table.definition.leaves.iter().all(|leaf| leaf.is_identity_full);
        if columns.clone().all(|column| wanted(column).is_none()) || is_logged() {
            return;
        }
        let values = Values::from_iter(columns.map(|column| wanted(column).map(Box::from)));
        (self.bytes, self.place) = (self.bytes + bytes(&values), None);
        self.rows.insert(key(table, &cell), values);
    }

    /// Removes those of the row with this key.
    pub(super) fn take<'a>(&mut self, table: &Table, cell: impl Fn(usize) -> Cell<'a>) -> Values {
        let Some(values) = (!self.rows.is_empty()).then(|| self.rows.remove(&key(table, &cell))).flatten() else {
            return Values::new();
        };
        (self.bytes, self.place) = (self.bytes - bytes(&values), None);
        values
    }

    pub(super) fn miss(&mut self, table: &Table, column: usize) -> Unlogged {
        self.needed.insert(column);
        Unlogged { table: table.definition.name.clone(), column: table.relation.columns[column].name.clone() }
    }
}

fn key<'a>(table: &Table, cell: &impl Fn(usize) -> Cell<'a>) -> Vec<u8> {
    let columns = table.relation.columns.iter().enumerate().filter(|(_, column)| column.is_key);
    columns.flat_map(|(index, _)| cell(index).unwrap_or_default().iter().copied().chain([0])).collect()
}

fn bytes(values: &Values) -> usize {
    values.iter().flatten().map(|value| value.len()).sum()
}
