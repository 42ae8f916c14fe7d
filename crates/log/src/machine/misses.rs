//! The large rows that a delete has named by their key, and has not matched.
//!
//! Such a delete takes a few bytes, changes nothing, and so can be sent any number of times. Each would read the whole row. So the
//! row is kept *abridged*, with a SHA-256 in place of each long value, until it goes. It is a cache, and changes no result.

use cutwater_rows::{Arity, Row, Value};
use cutwater_runtime::mib;
use foldhash::HashMap;
use sha2::{Digest, Sha256};

use crate::heap::{Key, LARGE_ROW_BYTES};

/// The size of a digest. No shorter value can pass for one.
const LONG_VALUE_BYTES: usize = 32;
/// Beyond this size, it begins anew.
const CACHE_BYTES: usize = mib(32);
/// What a row counts for beyond its bytes.
const ENTRY_BYTES: usize = 96;

#[derive(Default)]
pub(super) struct Misses {
    /// By relation and key.
    rows: HashMap<(usize, Vec<u8>), Vec<u8>>,
    bytes: usize,
}

/// Whether a row that is deleted by its key stands for a stored one, in a relation with this arity if it has defaults.
pub(super) fn matches(arity: Option<&Arity>, deleted: Row<'_>, stored: Row<'_>) -> bool {
    arity.map_or_else(|| deleted.matches(stored), |arity| arity.matches(deleted, stored))
}

impl Misses {
    /// Whether a delete is known to change nothing.
    pub(super) fn has(&self, table: (usize, Key<'_>), arity: Option<&Arity>, deleted: Row<'_>) -> bool {
        self.get(table, deleted)
            .is_some_and(|it| !matches(arity, Row::from_bytes(&abridge(arity, deleted)), Row::from_bytes(it)))
    }

    /// Whether it has the row with this one's key.
    pub(super) fn knows(&self, table: (usize, Key<'_>), row: Row<'_>) -> bool {
        self.get(table, row).is_some()
    }

    fn get(&self, table: (usize, Key<'_>), row: Row<'_>) -> Option<&Vec<u8>> {
        (!self.rows.is_empty()).then(|| self.rows.get(&id_of(table, row)?)).flatten()
    }

    /// What is to be [kept](Misses::keep) of a row that a delete has not matched, if anything.
    pub(super) fn abridged(arity: Option<&Arity>, stored: Row<'_>) -> Option<Vec<u8>> {
        (stored.as_bytes().len() >= LARGE_ROW_BYTES).then(|| abridge(arity, stored))
    }

    pub(super) fn keep(&mut self, table: (usize, Key<'_>), deleted: Row<'_>, abridged: Vec<u8>) {
        let Some(id) = id_of(table, deleted) else { return };
        if self.bytes > CACHE_BYTES {
            *self = Misses::default();
        }
        self.bytes += ENTRY_BYTES + id.1.len() + abridged.len();
        self.rows.insert(id, abridged);
    }

    /// A row is about to be inserted. One that has only gone may stay here, as no delete of its key changes anything.
    pub(super) fn forget(&mut self, table: (usize, Key<'_>), inserted: Row<'_>) {
        if !self.rows.is_empty()
            && let Some(id) = id_of(table, inserted)
        {
            self.rows.remove(&id);
        }
    }
}

/// A row's relation and key, if it has one.
pub(super) fn id_of((relation, key): (usize, Key<'_>), row: Row<'_>) -> Option<(usize, Vec<u8>)> {
    let mut values = Vec::new();
    row.project(key?, &mut values);
    Some((relation, values))
}

/// Two abridged values of a column are equal just if they were before, and a default stays one.
fn abridge(arity: Option<&Arity>, row: Row<'_>) -> Vec<u8> {
    let mut abridged = Vec::new();
    for (column, value) in row.values().enumerate() {
        let default = || arity.and_then(|arity| arity.default_of(column));
        match value {
            Value::Symbol(text) if text.len() >= LONG_VALUE_BYTES && Some(value) != default() => {
                Value::Symbol(&Sha256::digest(text)).encode(&mut abridged)
            }
            _ => value.encode(&mut abridged),
        }
    }
    abridged
}
