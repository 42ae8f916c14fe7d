//! Ends a step: removes the rows that have gone, and gives their memory back.
//!
//! That takes time in proportion to the step, however large the table. A step that leaves few rows has those copied. Otherwise a
//! table that is half empty moves a few rows from its end into the gaps, for each row that goes.

use super::{
    FLOOD_ROWS, NEW, OLD, TOUCHED, Table, VACANT, clear,
    hash::RowId,
    search::{Key, with_key},
    words::{BATCH_ROWS, borrow},
};
use crate::id_table::{AHEAD, IdTable};

/// A table may have twice as many records as rows, and this many more.
const SLACK_ROWS: usize = 64;
/// So many rows may be copied for each that a step has touched.
const COPIES_PER_CHANGE: usize = 4;

impl Table {
    /// Ends the step: what is new becomes old, and what has gone is removed. Ids may change.
    #[inline]
    pub fn commit(&mut self) {
        if !self.touched.is_empty() {
            self.commit_touched();
        }
    }

    fn commit_touched(&mut self) {
        let (copies, most_records) = (COPIES_PER_CHANGE * self.touched.len(), 2 * self.present() + SLACK_ROWS);
        if self.bound() as usize > most_records && self.present() <= copies + BATCH_ROWS {
            return self.shrink_to_fit();
        }
        let (mut touched, mut gone) = (std::mem::take(&mut self.touched), 0);
        let (records, stride) = (&mut *self.records.words, self.records.stride as usize);
        for at in 0..touched.len() {
            let state = &mut records[touched[at] as usize * stride];
            *state = *state & !TOUCHED | OLD;
            touched[gone] = touched[at];
            gone += usize::from(*state & NEW == 0);
        }
        self.remove_uncounted(&touched[..gone]);
        if self.bound() as usize > most_records {
            self.move_last(copies);
        }
        if touched.len() >= FLOOD_ROWS {
            self.records.words.trim();
        }
        self.committed = self.present;
        clear(&mut touched);
        self.touched = touched;
        self.measure();
    }

    /// Removes the rows that have come and gone in this step and have no count, unless they are needed. Other ids stay.
    /// No search may be under way.
    pub fn remove_transient(&mut self, is_needed: impl Fn(&Table, RowId) -> bool) {
        let stays = |&id: &RowId| self.flags(id) & (OLD | NEW) != 0 || self.count(id) != 0 || is_needed(self, id);
        let (touched, transient): (_, Vec<_>) = self.touched.iter().copied().partition(stays);
        self.touched = touched;
        self.remove_uncounted(&transient);
        self.measure();
    }

    /// Commits by copying the rows that are present. Its size then follows from those alone. Ids change, and keep their order.
    pub fn shrink_to_fit(&mut self) {
        let mut old = self.take_rows();
        (old.rows, old.touched) = Default::default();
        self.rows = IdTable::with_capacity(old.present());
        let mut present = old.present_ids().take(old.present()).peekable();
        while present.peek().is_some() {
            self.copy_rows(&old, &Vec::from_iter(present.by_ref().take(BATCH_ROWS)));
        }
        self.committed = self.present;
        self.measure();
    }

    /// Moves so many rows from the end to the first vacant records.
    fn move_last(&mut self, rows: usize) {
        let mut last = Vec::from_iter((0..self.bound()).rev().filter(|&id| !self.is_vacant(id)).take(rows));
        last.reverse();
        for ids in last.chunks(BATCH_ROWS) {
            let mut moved = Table::new(self.kinds.clone(), self.records.payload);
            moved.copy_rows(self, ids);
            self.update_all(ids, |_, row| {
                row.recount(-row.count());
                row.toggle(NEW);
            });
            self.remove_uncounted(ids);
            self.copy_rows(&moved, &Vec::from_iter(moved.ids()));
        }
    }

    /// Adds a batch of rows of another table, with their counts and payloads, as committed.
    fn copy_rows(&mut self, from: &Table, ids: &[RowId]) {
        let copies = self.insert_all(&borrow(&from.columns(ids, 0..from.width() as u32)), ids.len());
        self.update_all(&copies, |at, row| {
            row.recount(from.count(ids[at]));
            row.toggle(OLD | NEW | TOUCHED);
            row.payload().iter_mut().zip(from.payload(ids[at])).for_each(|(word, &copied)| *word = copied);
        });
        self.touched = Vec::new();
    }

    fn remove_uncounted(&mut self, ids: &[RowId]) {
        self.index_new_rows();
        if ids.is_empty() {
            return;
        }
        let stride = self.records.stride as usize;
        let places = self.records.key_places();
        for ids in ids.rchunks(BATCH_ROWS) {
            let hashes_of = |ids: &[RowId]| with_key!(places, ids.len(), key => key.hashes(self.records.rows(), ids));
            let (hashes, mut table) = (hashes_of(ids), self.rows.writer());
            for (at, (&id, &hash)) in ids.iter().zip(&*hashes).enumerate() {
                table.buckets().prefetch(hashes.get(at + AHEAD).copied().unwrap_or(hash));
                table.remove(hash, id);
            }
            self.rows.shrink(ids.len(), hashes_of);
            self.indexes.iter_mut().for_each(|index| index.remove(&self.records, ids));
            self.update_all(ids, |_, row| {
                assert_eq!(row.count(), 0, "a row was deleted more often than inserted");
                row.state = VACANT;
            });
            ids.iter().rev().for_each(|&id| self.ids.free(id));
        }
        self.records.words.truncate(self.ids.bound() as usize * stride);
        self.indexes.iter_mut().for_each(|index| index.truncate(self.ids.bound()));
    }
}
