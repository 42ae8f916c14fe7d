//! The rows of all versions of a public view, each under a number.
//!
//! An index lists those numbers. So a reader finds a row, and whether its version has that, without hashing it.

use std::collections::BTreeSet;

use cutwater_store::table::hash::RowId;
use foldhash::HashMap;
use prefetch_index::prefetch_index;
use smallvec::SmallVec;

use super::SharedRow;

/// A row that some version has.
pub(super) struct Record {
    pub row: SharedRow,
    /// Its inserts less its deletes.
    pub count: i64,
    /// The versions at which it was inserted or deleted, in order. Most rows are in all versions.
    pub flips: SmallVec<[u64; 1]>,
}

#[derive(Default)]
pub(super) struct Records {
    by_id: Vec<Option<Record>>,
    ids: HashMap<SharedRow, RowId>,
    /// The lowest is used first, so that the end can be given back.
    free: BTreeSet<RowId>,
}

impl Record {
    pub fn is_in(&self, version: u64) -> bool {
        let later = self.flips.len() - self.flips.partition_point(|&flip| flip <= version);
        (self.count > 0) == later.is_multiple_of(2)
    }
}

impl Records {
    pub fn len(&self) -> usize {
        self.ids.len()
    }

    /// Every number is below this.
    pub fn bound(&self) -> RowId {
        self.by_id.len() as RowId
    }

    pub fn find(&self, row: &[u8]) -> Option<RowId> {
        self.ids.get(row).copied()
    }

    pub fn get(&self, id: RowId) -> Option<&Record> {
        self.by_id.get(id as usize)?.as_ref()
    }

    pub fn get_mut(&mut self, id: RowId) -> &mut Record {
        self.by_id[id as usize].as_mut().expect("a row that is held")
    }

    pub fn prefetch(&self, id: RowId) {
        prefetch_index(&self.by_id, id as usize);
        prefetch_index(&self.by_id, id as usize + 1);
    }

    /// Adds a row that it lacks, in no version.
    pub fn insert(&mut self, row: SharedRow) -> RowId {
        let id = self.free.pop_first().unwrap_or(self.bound());
        self.by_id.resize_with(self.by_id.len().max(id as usize + 1), || None);
        self.ids.insert(row.clone(), id);
        self.by_id[id as usize] = Some(Record { row, count: 0, flips: SmallVec::new() });
        id
    }

    pub fn remove(&mut self, id: RowId) -> SharedRow {
        let Record { row, .. } = self.by_id[id as usize].take().expect("a row that is held");
        self.ids.remove(&row);
        self.free.insert(id);
        while self.by_id.pop_if(|last| last.is_none()).is_some() {
            self.free.pop_last();
        }
        row
    }

    pub fn shrink(&mut self) {
        if self.ids.capacity() > 4 * self.ids.len() {
            self.ids.shrink_to(2 * self.ids.len());
        }
        if self.by_id.capacity() > 4 * self.by_id.len() {
            self.by_id.shrink_to(2 * self.by_id.len());
        }
    }
}

impl std::ops::Index<RowId> for Records {
    type Output = Record;

    fn index(&self, id: RowId) -> &Record {
        self.get(id).expect("a row that is held")
    }
}
