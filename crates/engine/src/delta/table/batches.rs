//! Rows enter a table in batches, so that the cache misses of their searches overlap.
//!
//! The searches only read, so those of a large batch can be made beforehand, on another thread. Those that find
//! nothing then add their rows together.

use std::ops::Range;

use super::{NO_ROW, Table};
use crate::{
    delta::words::{BATCH_ROWS, Batch, same, unrolled},
    lanes::Grain,
    slots::{RowId, hash},
};

/// About what it costs to make a row, in units of work.
const ROW_WORK: usize = 8;

impl Table {
    /// Empties a batch into the table: finds each row, or makes it with a count of 0, and hands it to `apply`.
    #[inline]
    pub fn drain(&mut self, batch: &mut Batch, mut apply: impl FnMut(&mut Table, RowId, i64)) {
        for group in batch.groups() {
            let found;
            let ids = match batch.located.get(group.clone()) {
                Some(ids) => {
                    self.warm(ids);
                    ids
                }
                None => {
                    found = self.find_or_insert(batch, group.clone());
                    &found[..]
                }
            };
            ids.iter().zip(&batch.numbers[group]).for_each(|(&id, &number)| apply(self, id, number));
        }
        batch.clear();
    }

    /// Adds each number of a batch to its row's count.
    pub fn add_all(&mut self, batch: &mut Batch) {
        self.drain(batch, Table::add);
    }

    /// Notes in a batch where its rows are, which holds until the end of the step. [`Table::admit`] must follow.
    pub fn locate(&self, batch: &mut Batch) {
        let mut located = Vec::with_capacity(batch.numbers.len());
        for group in batch.groups() {
            unrolled(
                self.width(),
                #[inline(always)]
                |width| {
                    for (hash, at) in self.prepare(batch, group.clone(), width).into_iter().zip(group) {
                        located.push(self.find_row(hash, batch.row(at, width)).unwrap_or(NO_ROW));
                    }
                },
            );
        }
        batch.located = located;
    }

    /// Makes the rows that were not located, with a count of 0. Each gets a record before it is known to be no repetition.
    pub fn admit(&mut self, batches: &mut [&mut Batch], grain: Grain) {
        let (width, mut made) = (self.width(), Vec::new());
        for batch in batches.iter() {
            for at in (0..batch.located.len()).filter(|&at| batch.located[at] == NO_ROW) {
                let words = batch.row(at, width);
                made.push((hash(words.iter().copied()), self.fill_record(words)));
            }
        }
        if made.is_empty() {
            return;
        }
        let grain = if made.len() * ROW_WORK < grain.work { Grain { threads: 1, ..grain } } else { grain };
        let mut rows = std::mem::take(&mut self.rows);
        let standing = rows.insert_all(&made, |a, b| same(width, |at| self.word(a, at), |at| self.word(b, at)), grain);
        self.rows = rows;

        let mut outcomes = made.into_iter().zip(standing);
        for Batch { words, located, .. } in batches {
            for (at, place) in located.iter_mut().enumerate().filter(|(_, place)| **place == NO_ROW) {
                let ((_, id), standing) = outcomes.next().expect("a record for each row that was not located");
                *place = standing;
                if id == standing {
                    self.link_all(id, &words[at * width..][..width]);
                    self.touch(id);
                } else {
                    self.vacate(id);
                }
            }
        }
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
        self.rows.warm(&hashes[..group.len()], |id| self.peek(id));
        hashes
    }

    #[inline(always)]
    fn find_row(&self, hash: u32, words: &[u32]) -> Option<RowId> {
        self.rows.find(hash, |id| same(words.len(), |at| self.word(id, at), |at| words[at]))
    }
}
