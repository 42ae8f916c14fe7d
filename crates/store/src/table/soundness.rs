//! Checks that a table's records, its hash table and its indexes agree.
//!
//! Each is a checksum of the others: a row whose words have changed in memory is no longer where its hash says.

use super::{
    NEW, OLD, Table,
    hash::RowId,
    index::Index,
    search::{Key, with_key},
    words::{BATCH_ROWS, borrow},
};
use crate::{
    id_table::AHEAD,
    parallel::{Parallelism, parallel_map},
};

/// A thread checks so many records in a row.
const TASK_ROWS: RowId = 64 << 10;

impl Table {
    /// Between steps: whether it has as many rows as it counts, and each is found by its words, and in each index by its key.
    pub fn is_sound(&self, parallelism: Parallelism) -> bool {
        let tasks = (0..self.bound()).step_by(TASK_ROWS as usize);
        let counts = parallel_map(parallelism, tasks, |first| {
            let ids = Vec::from_iter(self.ids_in(first..self.bound().min(first.saturating_add(TASK_ROWS))));
            let are_sound = |ids| self.are_committed(ids) && self.are_hashed(ids) && self.are_indexed(ids);
            ids.chunks(BATCH_ROWS).all(are_sound).then_some(ids.len())
        });
        counts.into_iter().sum::<Option<usize>>().is_some_and(|rows| rows == self.held() && rows == self.present())
    }

    fn are_committed(&self, ids: &[RowId]) -> bool {
        ids.iter().all(|&id| self.flags(id) & (OLD | NEW) == OLD | NEW)
    }

    fn are_hashed(&self, ids: &[RowId]) -> bool {
        let hashes = with_key!(self.records.key_places(), ids.len(), key => key.hashes(self.records.rows(), ids));
        let buckets = self.rows.buckets();
        ids.iter().zip(&*hashes).enumerate().all(|(at, (&id, &hash))| {
            buckets.prefetch(hashes.get(at + AHEAD).copied().unwrap_or(hash));
            buckets.find(hash, |found| found == id).is_some()
        })
    }

    fn are_indexed(&self, ids: &[RowId]) -> bool {
        (0..).zip(&self.indexes).all(|(number, index)| {
            let (key, groups) = match index {
                Index::Hash(key, groups) => (key, groups),
                Index::Interval(interval) if !interval.key.is_empty() => (&interval.key, &interval.groups),
                Index::Interval(_) | Index::Dropped => return true,
            };
            let found = self.find_groups(number, &borrow(&self.columns(ids, key.iter().copied())));
            // That asks for their memory.
            groups.sizes(&found);
            ids.iter().zip(found.iter().cycle()).all(|(&id, group)| groups.has(group, id))
        })
    }
}
