//! A counted set of rows that has two versions during a step: what it held before, and what it holds now.
//!
//! A row is one record in one flat array: its flags and count, its words, a *payload* for the table's owner, and two
//! links for each index. So a row costs no allocation, and usually one cache line. A `hash` table finds it by its
//! `words`, and `codec` converts between those and encoded rows.
//!
//! Until [`Table::commit`], ids are stable and only [`Table::remove_transient`] removes rows: a deleted one just loses
//! its [`NEW`] flag. The order of ids, of changes and of chains depends on the history of the table, and never on a hash.
//!
//! A few rows are inserted in `batches`, and very many in `bulk`, on several threads.

mod batches;
mod bulk;
mod chains;
pub mod codec;
mod distinct;
pub mod hash;
mod index;
mod interval;
mod record;
mod slots;
pub mod words;

use cutwater_rows::Type;
use smallvec::SmallVec;

pub use self::{bulk::Lists, index::IndexId, interval::IntervalColumns, record::Record};
use self::{
    hash::{IdTable, RowId, hash},
    index::Index,
    record::Layout,
    words::{BATCH_ROWS, gather, grown, join_words, same, unrolled, width},
};
use crate::{
    parallel::{Parallelism, copy_with_capacity},
    ulimit::ulimit,
};

/// The row was present when the step began.
pub const OLD: u32 = 1;
/// The row is present now.
pub const NEW: u32 = 2;
/// The row is being inserted or overdeleted in the current round of a recursion.
pub const FRONTIER: u32 = 4;
/// The row is among [`Table::touched`].
const TOUCHED: u32 = 8;
/// The record holds no row. Its second word is the next such record.
const VACANT: u32 = 16;

/// The flags are the low bits of a record's first two words, and the signed count is the rest.
const FLAG_BITS: u32 = 8;
const STATE_WORDS: usize = 2;
const NO_ROW: RowId = RowId::MAX;

/// More than a row takes in a hash table or in an interval index.
const ENTRY_BYTES: usize = 48;

/// Rows are dense if they are more than a batch, and more than the records divided by this.
const ORDER_SHARE: usize = 16;
/// A table is rebuilt once its records number twice its rows and this many more.
const SLACK_ROWS: usize = 64;

/// An array of more than this many words grows by the factor below up to a limit, from which it doubles. Capacity costs
/// nothing until it is used, while each move to a larger array costs page faults. Under a `ulimit`, all grow by a quarter.
const LARGE_WORDS: usize = 1 << 18;
const LARGE_GROWTH: usize = 16;
const HUGE_WORDS: usize = 1 << 30;

/// Counted rows, and the indexes on them.
pub struct Table {
    records: Vec<u32>,
    rows: IdTable,
    indexes: Vec<Index>,
    touched: Vec<RowId>,
    kinds: Box<[Type]>,
    /// The words of a row, of its payload, and of its whole record.
    width: u32,
    payload: u32,
    stride: u32,
    /// The number of records.
    bound: RowId,
    first_vacant: RowId,
    present: u32,
}

impl Table {
    /// A table with these columns, and this many words of payload for each row.
    pub fn new(kinds: Box<[Type]>, payload: u32) -> Table {
        let width = kinds.iter().map(|&kind| width(kind) as u32).sum();
        let stride = STATE_WORDS as u32 + width + payload;
        Table {
            records: Vec::new(),
            rows: IdTable::default(),
            indexes: Vec::new(),
            touched: Vec::new(),
            kinds,
            width,
            payload,
            stride,
            bound: 0,
            first_vacant: NO_ROW,
            present: 0,
        }
    }

    /// The type of each column.
    pub fn kinds(&self) -> &[Type] {
        &self.kinds
    }

    /// The number of words in a row.
    pub fn width(&self) -> usize {
        self.width as usize
    }

    /// Where the words of a column are in a row.
    pub fn offsets(&self, column: usize) -> std::ops::Range<u32> {
        let start: usize = self.kinds[..column].iter().map(|&kind| width(kind)).sum();
        start as u32..(start + width(self.kinds[column])) as u32
    }

    /// Where the symbols are in a row.
    pub fn symbol_offsets(&self) -> SmallVec<[u32; 8]> {
        let symbols = (0..self.kinds.len()).filter(|&column| self.kinds[column] == Type::Symbol);
        symbols.map(|column| self.offsets(column).start).collect()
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
        let slots = self.rows.bytes() + self.indexes.iter().map(Index::bytes).sum::<usize>();
        size_of::<Table>() + size_of::<u32>() * (self.records.len() + self.touched.len()) + slots
    }

    /// The memory that its present rows need. Between steps that depends on those rows alone, and not on its past.
    pub fn needed_bytes(&self) -> usize {
        let (rows, indexes) = (self.present(), self.indexes.iter());
        let slots = IdTable::typical_bytes(rows) + indexes.map(|index| index.needed_bytes(rows)).sum::<usize>();
        size_of::<Table>() + size_of::<u32>() * self.stride as usize * rows + slots
    }

    /// More memory than a further row takes, but for the doubling of hash tables.
    pub fn row_bytes(&self) -> usize {
        size_of::<u32>() * self.stride as usize + ENTRY_BYTES * (1 + self.index_count())
    }

    /// A number above every row's id. An id below it that stands for no row is neither [`OLD`] nor [`NEW`].
    pub fn bound(&self) -> RowId {
        self.bound
    }

    /// Every row that is held, present or not.
    pub fn ids(&self) -> impl Iterator<Item = RowId> + Clone {
        (0..self.bound).filter(|&id| !self.is_vacant(id))
    }

    /// Every row that may have changed in this step, once.
    pub fn touched(&self) -> &[RowId] {
        &self.touched
    }

    /// The list of [`Table::touched`], which a join borrows.
    pub fn touched_mut(&mut self) -> &mut Vec<RowId> {
        &mut self.touched
    }

    /// The rows that have changed in this step, each with its [`Table::change`].
    pub fn changes(&self) -> impl Iterator<Item = (RowId, i64)> {
        self.touched.iter().map(|&id| (id, self.change(id))).filter(|&(_, change)| change != 0)
    }

    /// 1 for a row that was inserted in this step, -1 for one that was deleted, and otherwise 0.
    #[inline]
    pub fn change(&self, id: RowId) -> i64 {
        i64::from(self.flags(id) & NEW != 0) - i64::from(self.flags(id) & OLD != 0)
    }

    /// Which versions have a row, and what else is marked of it.
    #[inline]
    pub fn flags(&self, id: RowId) -> u32 {
        self.records[self.start(id)]
    }

    /// How often a row has been counted.
    #[inline]
    pub fn count(&self, id: RowId) -> i64 {
        join_words(&self.records[self.start(id)..][..STATE_WORDS]) >> FLAG_BITS
    }

    /// A row's columns.
    #[inline]
    pub fn words(&self, id: RowId) -> &[u32] {
        &self.records[self.start(id) + STATE_WORDS..][..self.width()]
    }

    /// A new row's are zero.
    #[inline]
    pub fn payload(&self, id: RowId) -> &[u32] {
        &self.records[self.start(id) + STATE_WORDS + self.width()..][..self.payload as usize]
    }

    /// The same as [`Table::payload`], to change.
    #[inline]
    pub fn payload_mut(&mut self, id: RowId) -> &mut [u32] {
        let start = self.start(id) + STATE_WORDS + self.width();
        &mut self.records[start..][..self.payload as usize]
    }

    /// The row, present or not, whose words are at these places among the values.
    #[inline(always)]
    pub fn find(&self, values: &[u32], places: &[u32]) -> Option<RowId> {
        self.search(&self.rows, |at| at, values, places)
    }

    /// Brings rows into the cache, all at once.
    #[inline]
    pub fn prefetch(&self, rows: &[RowId]) {
        std::hint::black_box(rows.iter().fold(0, |all, &id| all ^ self.peek(id)));
    }

    /// Changes a row's count, flags or payload.
    #[inline(always)]
    pub fn update<T>(&mut self, id: RowId, change: impl FnOnce(&mut Record) -> T) -> T {
        let (layout, start) = (self.layout(), self.start(id));
        layout.record(id, &mut self.records[start..]).update(&mut self.touched, &mut self.present, change)
    }

    /// See [`Record::add`].
    #[inline]
    pub fn add(&mut self, id: RowId, count: i64) {
        self.update(id, |row| row.add(count));
    }

    /// Lists a row among the touched.
    #[inline]
    pub fn touch(&mut self, id: RowId) {
        self.update(id, |row| row.touch());
    }

    /// Whether a record holds no row.
    #[inline]
    pub fn is_vacant(&self, id: RowId) -> bool {
        self.flags(id) & VACANT != 0
    }

    /// Whether a row is listed as changed in this step.
    #[inline]
    pub fn is_touched(&self, id: RowId) -> bool {
        self.flags(id) & TOUCHED != 0
    }

    /// If a good share of the rows are touched, lists them in the order of their records, which is the fastest to read.
    pub fn order_touched(&mut self) {
        if is_dense(&self.touched, self.bound) {
            sort(&mut self.touched, self.bound);
        }
    }

    /// Zeroes every count and payload. Only which rows were [`OLD`] is remembered.
    pub fn retract_all(&mut self) {
        for id in 0..self.bound {
            if !self.is_vacant(id) {
                self.add(id, -self.count(id));
                self.update(id, |row| row.toggle(row.flags() & FRONTIER));
                self.payload_mut(id).fill(0);
            }
        }
    }

    /// Forgets every row, and frees their memory. Returns their records.
    pub fn clear(&mut self) -> Vec<u32> {
        self.indexes.iter_mut().for_each(Index::clear);
        self.rows = IdTable::default();
        self.touched = Vec::new();
        (self.bound, self.first_vacant, self.present) = (0, NO_ROW, 0);
        std::mem::take(&mut self.records)
    }

    /// Ends the step: what is new becomes old, and what has gone is removed. Ids may change.
    pub fn commit(&mut self, parallelism: Parallelism) {
        if self.touched.is_empty() {
            return;
        }
        if self.bound as usize > 2 * self.present() + SLACK_ROWS {
            return self.rebuild(self.stride, parallelism);
        }
        let mut touched = std::mem::take(&mut self.touched);
        let keep = |row: &mut Record| row.toggle(row.flags() & TOUCHED | !row.flags() & OLD);
        if touched.len() >= parallelism.work && touched.is_sorted() {
            if self.update_present(&touched, parallelism, keep) {
                return;
            }
            touched.retain(|&id| self.flags(id) & NEW == 0);
        }
        for &id in &touched {
            match self.flags(id) {
                flags if flags & NEW != 0 => self.update(id, keep),
                _ => self.remove(id),
            }
        }
        if touched.capacity() <= BATCH_ROWS {
            touched.clear();
            self.touched = touched;
        }
    }

    /// Removes the rows that have come and gone in this step and have no count, unless they are needed. Other ids stay.
    /// No search may be under way.
    pub fn remove_transient(&mut self, is_needed: impl Fn(&Table, RowId) -> bool) {
        let mut touched = std::mem::take(&mut self.touched);
        touched.retain(|&id| {
            let stays = self.flags(id) & (OLD | NEW) != 0 || self.count(id) != 0 || is_needed(self, id);
            if !stays {
                self.remove(id);
            }
            stays
        });
        self.touched = touched;
    }

    /// Between steps: gives back the memory of the rows that have gone. Ids change.
    pub fn shrink_to_fit(&mut self, parallelism: Parallelism) {
        self.rebuild(self.stride, parallelism);
    }

    /// Commits by moving the rows that are present into new records. After a mass deletion that is less work than
    /// removing the others, and it gives their memory back.
    fn rebuild(&mut self, stride: u32, parallelism: Parallelism) {
        let (old_stride, present) = (std::mem::replace(&mut self.stride, stride), self.present);
        let records = self.clear();
        self.rows = IdTable::with_capacity(present);
        if present as usize > 2 * parallelism.rows() {
            return self.copy_present(&records, old_stride as usize, parallelism);
        }
        for record in present_records(&records, old_stride as usize) {
            let (words, payload) = record[STATE_WORDS..].split_at(self.width());
            let id = self.make_record(hash(words.iter().copied()), words);
            self.update(id, |row| {
                row.recount(join_words(record) >> FLAG_BITS);
                row.toggle(OLD | NEW);
            });
            let payload = &payload[..self.payload as usize];
            self.payload_mut(id).copy_from_slice(payload);
        }
    }

    #[inline(always)]
    fn insert(&mut self, hash: u32, words: &[u32]) -> RowId {
        let id = self.make_record(hash, words);
        self.touch(id);
        id
    }

    #[inline(always)]
    fn make_record(&mut self, hash: u32, words: &[u32]) -> RowId {
        let id = self.fill_record(words);
        self.rows.insert(hash, id);
        self.link_all(id, words);
        id
    }

    /// Puts a row in a vacant record, where no search finds it yet.
    #[inline(always)]
    fn fill_record(&mut self, words: &[u32]) -> RowId {
        if self.first_vacant == NO_ROW {
            self.add_vacant();
        }
        let (id, start) = (self.first_vacant, self.start(self.first_vacant));
        self.first_vacant = self.records[start + 1];
        let record = &mut self.records[start..][..STATE_WORDS + words.len()];
        record[..STATE_WORDS].fill(0);
        record[STATE_WORDS..].copy_from_slice(words);
        id
    }

    #[inline(always)]
    fn link_all(&mut self, id: RowId, words: &[u32]) {
        for index in 0..self.indexes.len() as IndexId {
            self.link(index, id, words);
        }
    }

    /// Adds some vacant records, whose payload is zero like that of any other.
    #[inline(never)]
    fn add_vacant(&mut self) {
        let first = self.bound;
        self.bound = first.checked_add((first / 8).clamp(1, BATCH_ROWS as u32)).expect("fewer than 2^32 rows");
        self.reserve(Parallelism::default());
        self.records.resize(self.start(self.bound), 0);
        (first..self.bound).rev().for_each(|id| self.vacate(id));
    }

    /// Makes room for all records below the bound, and lets the hash tables hold their ids.
    fn reserve(&mut self, parallelism: Parallelism) {
        let Table { records, rows, indexes, width, stride, bound, .. } = self;
        let words_of = |id: RowId| &records[id as usize * *stride as usize + STATE_WORDS..][..*width as usize];
        rows.allow_ids(*bound, |id| hash(words_of(id).iter().copied()));
        for Index { key, heads, .. } in indexes {
            heads.allow_ids(*bound, |id| hash(gather(words_of(id), key)));
        }
        let words = self.start(self.bound);
        if words > self.records.capacity().max(LARGE_WORDS) && ulimit().is_none() {
            let larger = |&capacity: &usize| Some(capacity * if capacity < HUGE_WORDS { LARGE_GROWTH } else { 2 });
            let capacity = std::iter::successors(Some(LARGE_WORDS), larger).find(|&capacity| capacity >= words);
            self.records = copy_with_capacity(parallelism, &self.records, capacity.expect("an endless sequence"));
        } else if words > self.records.capacity() {
            self.records.reserve_exact(words.max(grown(self.records.len())) - self.records.len());
        }
    }

    fn vacate(&mut self, id: RowId) {
        let start = self.start(id);
        self.records[start..][..STATE_WORDS].copy_from_slice(&[VACANT, self.first_vacant]);
        self.first_vacant = id;
    }

    fn remove(&mut self, id: RowId) {
        assert_eq!(self.count(id), 0, "a row was deleted more often than inserted");
        self.rows.remove(hash(self.words(id).iter().copied()), id);
        for index in 0..self.indexes.len() as IndexId {
            self.unlink(index, id);
        }
        self.payload_mut(id).fill(0);
        self.vacate(id);
    }

    /// Searches for the key at these places among the values. `offset` tells where each of its words is in a row.
    #[inline(always)]
    fn search(
        &self,
        slots: &IdTable,
        offset: impl Fn(usize) -> usize,
        values: &[u32],
        places: &[u32],
    ) -> Option<RowId> {
        unrolled(
            places.len(),
            #[inline(always)]
            |width| {
                let key = |at| values[places[at] as usize];
                slots.find(
                    hash((0..width).map(key)),
                    #[inline(always)]
                    |id| same(width, |at| self.word(id, offset(at)), key),
                )
            },
        )
    }

    #[inline(always)]
    fn word(&self, id: RowId, offset: usize) -> u32 {
        self.records[self.start(id) + STATE_WORDS + offset]
    }

    /// Reads both ends of a record, to bring it into the cache.
    #[inline]
    fn peek(&self, id: RowId) -> u32 {
        self.records[self.start(id)] ^ self.records[self.start(id + 1) - 1]
    }

    #[inline]
    fn layout(&self) -> Layout {
        Layout { width: self.width(), payload: self.payload as usize, stride: self.stride as usize }
    }

    #[inline]
    fn start(&self, id: RowId) -> usize {
        id as usize * self.stride as usize
    }
}

fn present_records(records: &[u32], stride: usize) -> impl Iterator<Item = &[u32]> {
    records.chunks_exact(stride).filter(|record| record[0] & NEW != 0)
}

/// Sorts ids that are below a bound. Repetitions may be dropped.
pub fn sort(rows: &mut Vec<RowId>, bound: RowId) {
    if !is_dense(rows, bound) {
        return rows.sort_unstable();
    }
    let mut listed = vec![0u64; bound.div_ceil(u64::BITS) as usize];
    rows.drain(..).for_each(|id| listed[(id / u64::BITS) as usize] |= 1 << (id % u64::BITS));
    for (first, mut bits) in (0..).step_by(u64::BITS as usize).zip(listed) {
        while bits != 0 {
            rows.push(first + bits.trailing_zeros());
            bits &= bits - 1;
        }
    }
}

fn is_dense(rows: &[RowId], bound: RowId) -> bool {
    rows.len() > BATCH_ROWS.max(bound as usize / ORDER_SHARE)
}
