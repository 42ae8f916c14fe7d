//! Finds, inserts, reads and changes the rows of a table, a batch at a time.
//!
//! A list of ids is a [`Column`] too: if all rows of a batch are the same, it has only one.

use super::{
    FLOOD_ROWS, NEW, Record, TOUCHED, Table, VACANT,
    hash::{Hasher, RowId},
    record::{OMITTED, Records, Rows},
    search::{Key, Keys, find_all, is_zero, with_key},
    words::{Column, FEW_ROWS, OwnedColumns, few, filter},
};
use crate::{
    array::reserve_ahead,
    buffer::Buffer,
    id_table::{AHEAD, NONE},
};

/// A table is filling while it knows no more of a batch than its rows divided by this.
const KNOWN_SHARE: usize = 16;

impl Table {
    /// The id of each row, present or not, or else [`NONE`].
    pub fn find_all(&self, columns: &[Column]) -> Buffer {
        let keys = Keys::new(&self.records, (0..).zip(columns.iter().copied()));
        let mut ids = self.find_keys(&keys);
        keys.reject_too_wide(&mut ids);
        ids
    }

    /// The id of each of so many rows. A new one is touched and has a count of 0.
    pub fn insert_all(&mut self, columns: &[Column], rows: usize) -> Buffer {
        let (before, ids) = (self.touched.len(), self.insert(columns, rows));
        if let new @ [_, ..] = &self.touched[before..] {
            self.indexes.iter_mut().for_each(|index| index.add(&self.records, new, self.ids.bound()));
            self.measure();
        }
        ids
    }

    /// The same, but no index has a new row before [`Table::index_new_rows`].
    pub fn insert_unindexed(&mut self, columns: &[Column], rows: usize) -> Buffer {
        let (before, ids) = (self.touched.len(), self.insert(columns, rows));
        if !self.indexes.is_empty() {
            let unindexed = self.unindexed.get_or_insert_default();
            reserve_ahead(unindexed, self.touched.len() - before);
            unindexed.extend_from_slice(&self.touched[before..]);
        }
        self.measure();
        ids
    }

    /// Makes room at once for so many more rows, if they would double it.
    pub fn reserve(&mut self, rows: usize) {
        if rows > self.held().max(FEW_ROWS) {
            let (places, records) = (self.records.key_places(), self.records.rows());
            self.rows.reserve(rows, |ids: &[RowId]| with_key!(places, ids.len(), key => key.hashes(records, ids)));
            self.records.words.grow_eagerly(self.ids.bound_after(rows) * self.records.stride as usize);
            self.touched.reserve(rows);
            self.measure();
        }
    }

    /// Gives the records a place for each word of these rows that is not 0.
    #[inline]
    pub(super) fn widen_for(&mut self, columns: &[Column]) {
        for (offset, column) in columns.iter().enumerate() {
            if self.records.places[offset] == OMITTED && !is_zero(column) {
                self.records.widen(offset, self.ids.bound() as usize);
            }
        }
    }

    fn insert(&mut self, columns: &[Column], rows: usize) -> Buffer {
        self.widen_for(columns);
        let keys = Keys::new(&self.records, (0..).zip(columns.iter().copied()));
        // A new row would be searched for twice.
        let mut ids = if self.is_filling || keys.count <= FEW_ROWS {
            Buffer::filled(NONE, keys.count)
        } else {
            self.find_keys(&keys)
        };
        let before = self.held();
        if ids.contains(&NONE) {
            with_key!(keys.places, keys.count, key => self.insert_missing(key, &keys.words, &mut ids));
        }
        self.is_filling = keys.count > FEW_ROWS && self.held() - before > keys.count - keys.count / KNOWN_SHARE;
        if let ([only], 2..) = (&ids[..], rows) {
            return Buffer::filled(*only, rows);
        }
        ids
    }

    /// Adds to the count of each of so many rows. Returns their ids.
    pub fn add_all(&mut self, columns: &[Column], rows: usize, change: i64) -> Buffer {
        let ids = self.insert_all(columns, rows);
        self.add_to_each(&ids, change);
        ids
    }

    /// The same by their ids.
    #[inline]
    pub fn add_to_each(&mut self, ids: &[RowId], change: i64) {
        self.update_runs(ids, |row, times| row.add(change * times));
    }

    /// As [`Table::update_all`], if all rows change alike. One that is listed many times in a row is given once, with that number.
    #[inline(always)]
    pub fn update_runs(&mut self, ids: &[RowId], mut change: impl FnMut(&mut Record, i64)) {
        if ids.get(ids.len() / 2 + FEW_ROWS).is_none_or(|&later| later != ids[ids.len() / 2]) {
            return self.update_all(ids, |_, row| change(row, 1));
        }
        for run in ids.chunk_by(|a, b| a == b) {
            self.update_all(&run[..1], |_, row| change(row, run.len() as i64));
        }
    }

    /// Changes the count, flags or payload of each of some rows, which it is given with its place among them.
    #[inline(always)]
    pub fn update_all(&mut self, ids: &[RowId], mut change: impl FnMut(usize, &mut Record)) {
        let Records { words, large_counts, payload, stride, .. } = &mut self.records;
        let (words, payload, stride, mut present) = (&mut **words, *payload as usize, *stride as usize, self.present);
        for (at, &id) in ids.iter().enumerate() {
            let (state, payload) = words[id as usize * stride..][..=payload].split_first_mut().expect("a state");
            let mut row = Record { id, state: *state, payload, large_counts };
            change(at, &mut row);
            if row.state & !*state & TOUCHED != 0 {
                self.touched.push(id);
            }
            present = present + u32::from(row.state & NEW != 0) - u32::from(*state & NEW != 0);
            *state = row.state;
        }
        self.present = present;
    }

    /// The [`Table::flags`] of each of some rows, and none for [`NONE`]. It brings their records into the cache.
    pub fn flags_of(&self, ids: &[RowId]) -> Buffer {
        let rows = self.records.rows();
        let flags = |id: RowId| *rows.words.get(id as usize * rows.stride).unwrap_or(&0);
        if ids.len() <= FEW_ROWS || rows.are_near(ids) {
            ids.iter().copied().map(flags).collect()
        } else {
            rows.prefetched(ids).map(flags).collect()
        }
    }

    /// Those of some rows that are not [`NEW`], though their count is positive.
    #[inline]
    pub fn absent_but_counted(&self, ids: &[RowId]) -> impl Iterator<Item = RowId> {
        let (rows, counts) = (self.records.rows(), &self.records.large_counts);
        ids.iter().copied().filter(move |&id| rows.get(id, 0) & NEW == 0 && counts.of(id, rows.get(id, 0)) > 0)
    }

    /// The word at an offset of each of some rows.
    #[inline]
    pub fn column(&self, ids: &[RowId], offset: u32) -> Buffer {
        match self.records.places[offset as usize] {
            OMITTED => Buffer::of(0),
            place => self.records.rows().column(ids, place as usize),
        }
    }

    /// The same for several offsets.
    pub fn columns(&self, ids: &[RowId], offsets: impl IntoIterator<Item = u32>) -> OwnedColumns {
        few(offsets.into_iter().map(|offset| self.column(ids, offset)))
    }

    /// The [`Table::payload`] of each of some rows.
    #[inline]
    pub fn payloads(&self, ids: &[RowId]) -> impl ExactSizeIterator<Item = &[u32]> {
        let (rows, payload) = (self.records.rows(), self.records.payload as usize);
        ids.iter().map(move |&id| &rows.record(id)[1..=payload])
    }

    pub(super) fn find_keys(&self, keys: &Keys) -> Buffer {
        let (rows, bound) = (self.records.rows(), self.bound());
        let is_listed = |id: RowId| id < bound && rows.get(id, 0) & VACANT == 0;
        with_key!(keys.places, keys.count, key => find_all(key, (self.rows.buckets(), rows), (&keys.words, keys.count), is_listed))
    }

    /// Finds or makes the row of each key that has no id yet.
    #[inline(never)]
    fn insert_missing(&mut self, key: impl Key, keys: &[u32], ids: &mut [RowId]) {
        let (missing, hasher) = (filter(ids.len(), |at| ids[at] == NONE), Hasher::get());
        let hashes = Buffer::from_iter(missing.iter().map(|&at| key.hash(hasher, key.nth(keys, at as usize))));
        let (missing, hashes, stride, mut done) = (&missing[..], &hashes[..], self.records.stride as usize, 0);
        while done < missing.len() {
            let (rows, changes) = (self.records.rows(), self.touched.len());
            let listed = (self.ids.bound(), |id| rows.get(id, 0) & VACANT == 0);
            let room = self
                .rows
                .make_room_among((missing.len() - done, changes), listed, |ids: &[RowId]| key.hashes(rows, ids));
            match self.ids.bound_after(room) * stride {
                words if changes >= FLOOD_ROWS => self.records.words.grow_ahead(words),
                words => self.records.words.grow(words),
            }
            reserve_ahead(&mut self.touched, room);
            let (mut table, records) = (self.rows.writer(), &mut *self.records.words);
            hashes[done + 1..].iter().take(AHEAD - 1).for_each(|&hash| table.buckets().prefetch(hash));
            done += room;
            for place in done - room..done {
                let (at, hash) = (missing[place], hashes[place]);
                table.buckets().prefetch(hashes.get(place + AHEAD).copied().unwrap_or(hash));
                let (words, rows) = (key.nth(keys, at as usize), Rows { words: records, stride });
                ids[at as usize] = match table.buckets().find(hash, |id| key.is_in(rows.record(id), words)) {
                    Some(id) => id,
                    None => {
                        let id = self.ids.take();
                        let record = &mut records[id as usize * stride..][..stride];
                        let (front, back) = record.split_at_mut(stride - key.width());
                        back[..key.width()].copy_from_slice(words);
                        // The usual payloads are cleared without a call.
                        match front {
                            [_] => {}
                            [_, a, b] => (*a, *b) = (0, 0),
                            _ => front.fill(0),
                        }
                        front[0] = TOUCHED;
                        table.insert(hash, id);
                        *self.touched.push_mut(id)
                    }
                };
            }
        }
    }
}
