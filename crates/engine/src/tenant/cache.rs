//! One tenant's cache of a public view: partial materialization, as in Noria (Gjengset et al., 2018).
//!
//! Thousands of tenants may each look up a few keys of a large view, and a full copy for each would dwarf all else. So
//! a row is fetched into the tenant's own table only when a query is about to search for it. Unlike Noria's upquery,
//! the fetch is synchronous and reads a fixed version.
//!
//! The table holds only rows of the view, and all of those whose key is in the tenant's read set. A search that has not
//! been made is part of no derivation, so rows may be added in the middle of a step, as if they had just been inserted.

use cutwater_rows::{Changes, ChangesBuilder, Row, Sign};
use foldhash::{HashSet, fast::RandomState};
use indexmap::IndexSet;
use smallvec::SmallVec;

use crate::{
    budget::{COUNT_WORK, Meter, Metered},
    eval::store::TableId,
    tenant::{
        public::{Columns, PublicView, ROWS_PER_LOCK, SharedRow, hash_key},
        read_set::ReadSet,
        views::PathId,
    },
};

/// Their order depends on the calls alone, never on a hash.
type Rows = IndexSet<SharedRow, RandomState>;

/// A tenant has begun or ceased to read a key of a public view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Interest {
    /// The view's number.
    pub view: usize,
    /// The hash of the key, as [`PublicView::publish`] reports it.
    pub key: u32,
    /// Whether it has begun.
    pub begins: bool,
}

pub(crate) struct PublicCache {
    pub view: PublicView,
    /// Once a query has read the view.
    pub table: Option<TableId>,
    /// That of the tenant's next or present commit.
    pub version: u64,
    held: Rows,
    /// The hashes of the keys that are read, and of some that were.
    pub keys: HashSet<u32>,
}

impl PublicCache {
    pub fn new(view: PublicView) -> PublicCache {
        PublicCache { view, table: None, version: 0, held: Rows::default(), keys: HashSet::default() }
    }

    /// Fetches the rows whose keys have these hashes. Returns those that the table lacks.
    ///
    /// A query is charged for each row but not for its size, which the tenant does not control, as with any other view.
    pub fn fetch(&mut self, columns: &Columns, hashes: &[u32], meter: &mut Meter) -> Metered<Changes> {
        let (versions, mut found) = (self.view.read(), SmallVec::<[_; 8]>::new());
        for row in hashes.iter().flat_map(|&hash| versions.find(self.version, columns, hash)) {
            meter.spend(COUNT_WORK)?;
            found.push(row);
        }
        let mut changes = ChangesBuilder::default();
        found.iter().for_each(|row| set(&mut self.held, row, true, &mut changes));
        Ok(changes.finish())
    }

    /// Advances to a version, or to the latest if that is earlier. Returns the changes of the table.
    ///
    /// It scans the view's changes, or the cached rows and the read set, whichever is smaller.
    pub fn advance(&mut self, version: u64, paths: &[(PathId, &Columns)], reads: &ReadSet) -> Changes {
        let (versions, from) = (self.view.read(), self.version);
        self.version = version.min(versions.latest()).max(from);
        let changed = versions.between(from, self.version, self.held.len() + reads.len());
        drop(versions);
        let mut changes = ChangesBuilder::default();
        if let Some(mut changed) = changed {
            let is_read = |row: &[u8]| paths.iter().any(|&(path, columns)| reads.has(path, hash_key(row, columns)));
            changed.retain(|row| self.held.contains(row) || is_read(row));
            self.check(&changed, &mut changes);
        } else {
            self.check(&Vec::from_iter(self.held.iter().cloned()), &mut changes);
            paths.iter().for_each(|&(path, columns)| self.fetch_again(columns, &reads.hashes(path), &mut changes));
        }
        changes.finish()
    }

    /// Holds those of some rows that its version has, and none of the others.
    fn check(&mut self, rows: &[SharedRow], changes: &mut ChangesBuilder) {
        for rows in rows.chunks(ROWS_PER_LOCK) {
            let versions = self.view.read();
            rows.iter().for_each(|row| set(&mut self.held, row, versions.has(self.version, row), changes));
        }
    }

    fn fetch_again(&mut self, columns: &Columns, hashes: &[u32], changes: &mut ChangesBuilder) {
        for hashes in hashes.chunks(ROWS_PER_LOCK) {
            let versions = self.view.read();
            let rows = hashes.iter().flat_map(|&hash| versions.find(self.version, columns, hash));
            rows.for_each(|row| set(&mut self.held, row, true, changes));
        }
    }
}

/// Adds a row to the cache or removes it, and lists it in `changes` if that is a change.
fn set(held: &mut Rows, row: &SharedRow, present: bool, changes: &mut ChangesBuilder) {
    if present && held.insert(row.clone()) {
        changes.push(Sign::Insert, Row::from_bytes(row));
    } else if !present && held.swap_remove(row) {
        changes.push(Sign::Delete, Row::from_bytes(row));
    }
}
