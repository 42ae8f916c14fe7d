//! A counted set of rows that has two versions during a step: what it held before, and what it holds now.
//!
//! A row is one `record` in one flat array, so it costs no allocation, and usually one cache line. Rows come and go in `batches`,
//! as columns of [`words`]. A `search` finds them by their [`hash`], in the table or in an `index`. [`codec`] converts between
//! words and encoded rows.
//!
//! Until the `commit`, ids are stable and only [`Table::remove_transient`] removes rows: a deleted one just loses its [`NEW`]
//! flag. The order of ids, of changes and of groups depends on the history of the table, and never on a hash.

mod batches;
pub mod bulk;
pub mod clusters;
pub mod codec;
mod commit;
mod groups;
pub mod hash;
mod index;
mod interval;
pub mod prefetch;
mod record;
mod search;
mod soundness;
#[cfg(test)]
mod tests;
pub mod words;

use std::{borrow::Cow, ops::Range};

use cutwater_rows::Type;
use smallvec::SmallVec;

pub use self::{
    groups::{Group, Groups},
    index::IndexId,
    interval::IntervalColumns,
    record::Record,
};
use self::{
    hash::RowId,
    index::{Index, MEMBER_BYTES},
    record::{OMITTED, Records},
    words::width,
};
pub use crate::id_table::NONE;
use crate::{id_table::IdTable, ids::Ids};

/// The row was present when the step began.
pub const OLD: u32 = 1;
/// The row is present now.
pub const NEW: u32 = 2;
/// The row is being inserted or overdeleted in the current round of a recursion.
pub const FRONTIER: u32 = 4;
/// The row is among [`Table::touched`].
const TOUCHED: u32 = 8;
/// The record holds no row.
const VACANT: u32 = 16;

/// What a table is charged for itself.
const TABLE_BYTES: usize = 144;
/// More than a row takes in a hash table or in an index.
const ENTRY_BYTES: usize = 48;

/// A step that has touched so many rows of a table is likely to bring many more.
const FLOOD_ROWS: usize = 1 << 17;

/// A longer list of rows is freed with its step.
const KEPT_ROWS: usize = 64;

/// Rows are dense if they are more than so many, and more than the records divided by this.
const DENSE_ROWS: usize = 64;
const DENSE_SHARE: usize = 256;

/// Counted rows, and the indexes on them.
///
/// An owner measures all its tables at each step, though few have changed. So all that takes comes first. An evaluator has
/// millions of small tables, so every byte of this counts.
#[repr(C)]
pub struct Table {
    touched: Vec<RowId>,
    /// How many rows are [`NEW`], and how many are [`OLD`].
    present: u32,
    committed: u32,
    /// Its [`Table::bytes`] without the touched rows, and its [`Table::needed_bytes`] when there last were none.
    bytes: usize,
    needed_bytes: usize,
    kinds: Box<[Type]>,
    records: Records,
    rows: IdTable,
    indexes: Box<[Index]>,
    ids: Ids,
    /// The new rows that have yet to enter the indexes.
    #[allow(clippy::box_collection, reason = "few tables ever have any")]
    unindexed: Option<Box<Vec<RowId>>>,
    /// Whether most rows of the last batch that was inserted were new.
    is_filling: bool,
}

crate::image_of_fields!(Table {
    touched,
    present,
    committed,
    bytes,
    needed_bytes,
    kinds,
    records,
    rows,
    indexes,
    ids,
    unindexed,
    is_filling
});

impl Table {
    /// A table with these columns, and this many words of payload for each row.
    pub fn new(kinds: Box<[Type]>, payload: u32) -> Table {
        let (touched, present, committed, rows, indexes, ids, unindexed, is_filling) = Default::default();
        let (records, bytes, needed_bytes) = (Records::new(&kinds, payload), TABLE_BYTES, TABLE_BYTES);
        Table {
            touched,
            present,
            committed,
            bytes,
            needed_bytes,
            kinds,
            records,
            rows,
            indexes,
            ids,
            unindexed,
            is_filling,
        }
    }

    /// The type of each column.
    pub fn kinds(&self) -> &[Type] {
        &self.kinds
    }

    /// The number of words in a row.
    pub fn width(&self) -> usize {
        self.records.places.len()
    }

    /// Where the words of a column are in a row.
    pub fn offsets(&self, column: usize) -> Range<u32> {
        let start: usize = self.kinds[..column].iter().map(|&kind| width(kind)).sum();
        start as u32..(start + width(self.kinds[column])) as u32
    }

    /// Where the symbols are in a row.
    pub fn symbol_offsets(&self) -> SmallVec<[u32; 8]> {
        let (mut offsets, mut offset) = (SmallVec::new(), 0);
        for &kind in &self.kinds {
            if kind == Type::Symbol {
                offsets.push(offset);
            }
            offset += width(kind) as u32;
        }
        offsets
    }

    /// Visits each symbol of the rows among some ids.
    #[inline]
    pub fn visit_symbols(&self, ids: Range<RowId>, mut visit: impl FnMut(u32)) {
        let places = words::few(self.symbol_offsets().into_iter().map(|it| self.records.places[it as usize] as usize));
        let (places, stride) = (&places[..], self.records.stride as usize);
        let records = self.records.words[ids.start as usize * stride..ids.end as usize * stride].chunks_exact(stride);
        for record in records.take_while(|_| !places.is_empty()).filter(|record| record[0] & VACANT == 0) {
            places.iter().for_each(|&place| visit(record[place]));
        }
    }

    /// How many rows are [`NEW`].
    pub fn present(&self) -> usize {
        self.present as usize
    }

    /// How many rows are held, present or not.
    pub fn held(&self) -> usize {
        self.rows.len()
    }

    /// The memory in use.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.bytes + size_of_val(&*self.touched)
    }

    /// Brings its sizes up to date, after rows or indexes have come or gone.
    fn measure(&mut self) {
        let unindexed = self.unindexed.as_ref().map_or(0, |ids| ids.len());
        let indexes = self.indexes.iter().map(|index| index.bytes() + MEMBER_BYTES * unindexed);
        let words = self.bound() as usize * self.records.stride as usize;
        self.bytes = TABLE_BYTES + size_of::<u32>() * words + self.rows.bytes() + indexes.sum::<usize>();
        if self.touched.is_empty() {
            self.needed_bytes = self.need();
        }
    }

    /// The memory that its present rows need. Between steps that depends on those rows alone, and not on its past. So it counts
    /// on no packing.
    #[inline]
    pub fn needed_bytes(&self) -> usize {
        debug_assert!(!self.touched.is_empty() || self.needed_bytes == self.need(), "a change was not measured");
        if self.touched.is_empty() { self.needed_bytes } else { self.need() }
    }

    fn need(&self) -> usize {
        let (rows, words) = (self.present(), self.width() + self.records.payload as usize);
        let indexes = self.indexes.iter().map(|index| index.needed_bytes(rows)).sum::<usize>();
        TABLE_BYTES + (size_of::<i64>() + size_of::<u32>() * words) * rows + typical_slot_bytes(rows) + indexes
    }

    /// More memory than a further row takes, but for the doubling of hash tables.
    pub fn row_bytes(&self) -> usize {
        size_of::<u32>() * (self.width() + self.records.payload as usize) + ENTRY_BYTES * (1 + self.index_count())
    }

    /// A number above every row's id. An id below it that stands for no row is neither [`OLD`] nor [`NEW`].
    #[inline]
    pub fn bound(&self) -> RowId {
        self.ids.bound()
    }

    /// Every row that is held, present or not.
    pub fn ids(&self) -> impl Iterator<Item = RowId> + Clone {
        self.ids_in(0..self.bound())
    }

    /// Those of some ids that stand for a row.
    #[inline]
    pub fn ids_in(&self, ids: Range<RowId>) -> impl Iterator<Item = RowId> + Clone {
        let rows = self.records.rows();
        ids.filter(move |&id| rows.get(id, 0) & VACANT == 0)
    }

    /// Every row that is [`NEW`].
    pub fn present_ids(&self) -> impl Iterator<Item = RowId> {
        let rows = self.records.rows();
        (0..self.bound()).filter(move |&id| rows.get(id, 0) & NEW != 0)
    }

    /// Every row that may have changed in this step, once.
    pub fn touched(&self) -> &[RowId] {
        &self.touched
    }

    /// The list of [`Table::touched`], which a join borrows.
    pub fn touched_mut(&mut self) -> &mut Vec<RowId> {
        &mut self.touched
    }

    /// Whether any touched row may have this [`Table::change`]. None has if all have the opposite.
    #[inline]
    pub fn may_have_change(&self, change: i64) -> bool {
        i64::from(self.present) - i64::from(self.committed) != -change * self.touched.len() as i64
    }

    /// The rows that have changed in this step, each with its [`Table::change`].
    pub fn changes(&self) -> impl Iterator<Item = (RowId, i64)> {
        self.touched.iter().map(|&id| (id, self.change(id))).filter(|&(_, change)| change != 0)
    }

    /// Those with one change. The list is borrowed only if it is all the touched rows.
    pub fn changed(&self, change: i64) -> Cow<'_, [RowId]> {
        let rows = self.records.rows();
        match [change, -change].map(|change| self.may_have_change(change)) {
            [false, _] => Cow::Owned(Vec::new()),
            [true, false] => Cow::Borrowed(&self.touched),
            [true, true] => rows.prefetched(&self.touched).filter(|&id| change_of(rows.get(id, 0)) == change).collect(),
        }
    }

    /// 1 for a row that was inserted in this step, -1 for one that was deleted, and otherwise 0.
    #[inline]
    pub fn change(&self, id: RowId) -> i64 {
        change_of(self.flags(id))
    }

    /// Which versions have a row, and what else is marked of it.
    #[inline]
    pub fn flags(&self, id: RowId) -> u32 {
        self.records.rows().get(id, 0)
    }

    /// How often a row has been counted.
    #[inline]
    pub fn count(&self, id: RowId) -> i64 {
        self.records.count(id)
    }

    /// The word at an offset of a row.
    #[inline]
    pub fn word(&self, id: RowId, offset: u32) -> u32 {
        word_of(&self.records, id, offset)
    }

    /// The words at some offsets of a row.
    #[inline]
    pub fn key(&self, id: RowId, offsets: &[u32]) -> impl Iterator<Item = u32> + Clone {
        offsets.iter().map(move |&offset| self.word(id, offset))
    }

    /// A new row's are zero.
    #[inline]
    pub fn payload(&self, id: RowId) -> &[u32] {
        &self.records.rows().record(id)[1..=self.records.payload as usize]
    }

    /// The same as [`Table::payload`], to change.
    #[inline]
    pub fn payload_mut(&mut self, id: RowId) -> &mut [u32] {
        let Records { words, payload, stride, .. } = &mut self.records;
        &mut words[id as usize * *stride as usize + 1..][..*payload as usize]
    }

    /// Whether a record holds no row.
    #[inline]
    fn is_vacant(&self, id: RowId) -> bool {
        self.flags(id) & VACANT != 0
    }

    /// Whether a row is listed as changed in this step.
    #[inline]
    pub fn is_touched(&self, id: RowId) -> bool {
        self.flags(id) & TOUCHED != 0
    }

    /// If a good share of the rows are touched, lists them in the order of their records, which is the fastest to read.
    #[inline]
    pub fn order_touched(&mut self) {
        if is_dense(&self.touched, self.ids.bound()) {
            self.sort_touched();
        }
    }

    /// The same, however few they are.
    pub fn sort_touched(&mut self) {
        sort(&mut self.touched, self.ids.bound());
    }

    /// Zeroes every count and payload. Only which rows were [`OLD`] is remembered.
    pub fn retract_all(&mut self) {
        self.update_all(&Vec::from_iter(self.ids()), |_, row| {
            row.add(-row.count());
            row.toggle(row.flags() & FRONTIER);
            row.payload().fill(0);
        });
    }

    /// Takes the rows that were present and still are off the list of [`Table::touched`]. It must have no payloads.
    pub fn untouch_unchanged(&mut self) {
        let (words, stride) = (&mut *self.records.words, self.records.stride as usize);
        self.touched.retain(|&id| {
            let state = &mut words[id as usize * stride];
            let is_unchanged = *state & (OLD | NEW) == OLD | NEW;
            *state &= if is_unchanged { !TOUCHED } else { !0 };
            !is_unchanged
        });
        self.touched.shrink_to_fit();
        self.measure();
    }

    /// Forgets every row, and frees their memory.
    pub fn clear(&mut self) {
        self.take_rows();
    }

    /// Moves the rows into a table without indexes.
    fn take_rows(&mut self) -> Table {
        self.indexes.iter_mut().for_each(Index::clear);
        let indexes = std::mem::take(&mut self.indexes);
        std::mem::replace(self, Table { indexes, ..Table::new(self.kinds.clone(), self.records.payload) })
    }
}

/// The [`Table::change`] of a row with these flags.
#[inline(always)]
pub fn change_of(flags: u32) -> i64 {
    i64::from(flags & NEW != 0) - i64::from(flags & OLD != 0)
}

#[inline(always)]
fn word_of(records: &Records, id: RowId, offset: u32) -> u32 {
    match records.places[offset as usize] {
        OMITTED => 0,
        place => records.rows().get(id, place as usize),
    }
}

/// Empties a list of rows, and frees it unless it is short.
#[inline]
pub fn clear(rows: &mut Vec<RowId>) {
    if rows.capacity() > KEPT_ROWS { *rows = Vec::new() } else { rows.clear() }
}

/// What a hash table of so many keys is charged.
fn typical_slot_bytes(keys: usize) -> usize {
    keys * if keys < 1 << 15 { 6 } else { 12 }
}

/// Sorts ids that are below a bound. Repetitions may be dropped.
pub fn sort(rows: &mut Vec<RowId>, bound: RowId) {
    if !is_dense(rows, bound) {
        return rows.sort_unstable();
    } else if rows.is_sorted() {
        return;
    }
    let mut listed = vec![0u64; bound.div_ceil(u64::BITS) as usize];
    // Neighbours come together. Each would otherwise wait for the store of the one before.
    let (mut word, mut bits) = (0, 0);
    for id in rows.drain(..) {
        if id / u64::BITS != word {
            listed[word as usize] |= std::mem::take(&mut bits);
            word = id / u64::BITS;
        }
        bits |= 1 << (id % u64::BITS);
    }
    listed[word as usize] |= bits;
    for (first, mut bits) in (0..).step_by(u64::BITS as usize).zip(listed) {
        if bits == u64::MAX {
            rows.extend(first..first + u64::BITS);
            continue;
        }
        while bits != 0 {
            rows.push(first + bits.trailing_zeros());
            bits &= bits - 1;
        }
    }
}

#[inline]
fn is_dense(rows: &[RowId], bound: RowId) -> bool {
    rows.len() > DENSE_ROWS.max(bound as usize / DENSE_SHARE)
}
