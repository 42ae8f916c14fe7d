//! Inserts rows in batches, so that the cache misses of their lookups overlap: group prefetching (Chen et al., 2004).

use std::ops::Range;

use super::Table;
use crate::table::{
    hash::{RowId, hash},
    words::{BATCH_ROWS, Batch, same, unrolled},
};

impl Table {
    /// Empties a batch into the table: finds each row, or makes it with a count of 0, and hands it to `apply`.
    #[inline]
    pub fn drain(&mut self, batch: &mut Batch, mut apply: impl FnMut(&mut Table, RowId, i64)) {
        for group in batch.groups() {
            let ids = self.find_or_insert(batch, group.clone());
            ids.iter().zip(&batch.numbers[group]).for_each(|(&id, &number)| apply(self, id, number));
        }
        batch.clear();
    }

    /// Adds each number of a batch to its row's count.
    pub fn add_all(&mut self, batch: &mut Batch) {
        self.drain(batch, Table::add);
    }

    fn find_or_insert(&mut self, batch: &Batch, group: Range<usize>) -> [RowId; BATCH_ROWS] {
        unrolled(
            self.width(),
            #[inline(always)]
            |width| {
                let mut hashes_then_ids = self.prepare(batch, group.clone(), width);
                for (hash_then_id, at) in hashes_then_ids.iter_mut().zip(group) {
                    let (hash, words) = (*hash_then_id, batch.row(at, width));
                    *hash_then_id = self.find_row(hash, words).unwrap_or_else(|| self.insert(hash, words));
                }
                hashes_then_ids
            },
        )
    }

    /// Hashes some rows, and brings what their searches will read into the cache. Places to spare are 0.
    #[inline(always)]
    fn prepare(&self, batch: &Batch, group: Range<usize>, width: usize) -> [u32; BATCH_ROWS] {
        let mut hashes = [0; BATCH_ROWS];
        for (hashed, at) in hashes.iter_mut().zip(group.clone()) {
            *hashed = hash(batch.row(at, width).iter().copied());
        }
        self.rows.prefetch(&hashes[..group.len()], |id| self.peek(id));
        hashes
    }

    #[inline(always)]
    fn find_row(&self, hash: u32, words: &[u32]) -> Option<RowId> {
        self.rows.find(hash, |id| same(words.len(), |at| self.word(id, at), |at| words[at]))
    }
}
