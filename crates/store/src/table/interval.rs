//! An interval index: finds the rows that have a key and overlap an interval of numbers.
//!
//! Each row spans the numbers from one of its columns to another, or to the same. In place of an interval tree, one
//! B-tree sorts the rows by the *scale* (the logarithm) of their length, and then by their start, much like the bins of
//! a genome browser (Kent et al., 2002). A row of some scale that overlaps the interval starts at most its length
//! before it, so a search reads one short range for each scale in use. Rows that have no start, as they begin at
//! the least number, have a scale of their own, and are sorted by their end.
//!
//! A search may also find rows that are only near the interval, or whose key only has the same hash.

use std::collections::{BTreeMap, BTreeSet};

use crate::table::{
    hash::{RowId, hash_from},
    words::join_words,
};

/// Each scale is for rows that are up to 2^this times as long as those of the one before.
const SCALE_BITS: u32 = 2;
/// The scale of the rows that have no start.
const NO_START: u32 = u32::MAX;
/// About what an entry takes in a B-tree.
const ENTRY_BYTES: usize = 40;

/// Where the first and the last number of its span are in a row.
pub type IntervalColumns = [u32; 2];

pub struct IntervalIndex {
    pub key: Box<[u32]>,
    pub ends: IntervalColumns,
    /// For each row: its key's hash, its scale, its start, and its id.
    entries: BTreeSet<(u32, u32, i64, RowId)>,
    /// How many rows each scale has, if it has any.
    scales: BTreeMap<u32, usize>,
}

impl IntervalIndex {
    pub fn new(key: &[u32], ends: IntervalColumns) -> IntervalIndex {
        IntervalIndex { key: key.into(), ends, entries: BTreeSet::new(), scales: BTreeMap::new() }
    }

    pub fn bytes(&self) -> usize {
        ENTRY_BYTES * self.entries.len()
    }

    /// What it needs for a table of so many rows.
    pub fn needed_bytes(&self, rows: usize) -> usize {
        ENTRY_BYTES * self.entries.len().min(rows)
    }

    pub fn clear(&mut self) {
        *self = IntervalIndex::new(&self.key, self.ends);
    }

    pub fn insert(&mut self, id: RowId, words: impl Fn(u32) -> u32) {
        let entry = self.entry(id, words);
        *self.scales.entry(entry.1).or_default() += 1;
        self.entries.insert(entry);
    }

    pub fn remove(&mut self, id: RowId, words: impl Fn(u32) -> u32) {
        let entry = self.entry(id, words);
        self.entries.remove(&entry);
        self.scales.entry(entry.1).and_modify(|rows| *rows -= 1);
        self.scales.retain(|_, rows| *rows > 0);
    }

    /// Lists the rows with a key that end at `low` or later, and start at `high` or earlier. Returns the runs it read.
    pub fn search(&self, key: impl Iterator<Item = u32>, [low, high]: [i64; 2], found: &mut Vec<RowId>) -> usize {
        let hash = hash(key);
        for &scale in self.scales.keys() {
            let longest = || u64::MAX.unbounded_shr(u64::BITS - scale * SCALE_BITS);
            let (from, to) =
                if scale == NO_START { (low, i64::MAX) } else { (low.saturating_sub_unsigned(longest()), high) };
            let run = self.entries.range((hash, scale, from, 0)..);
            found.extend(run.take_while(|&&entry| entry <= (hash, scale, to, RowId::MAX)).map(|&(.., id)| id));
        }
        self.scales.len()
    }

    fn entry(&self, id: RowId, words: impl Fn(u32) -> u32) -> (u32, u32, i64, RowId) {
        let [first, last] = self.ends.map(|offset| join_words(&[words(offset), words(offset + 1)]));
        let length = last.max(first).abs_diff(first);
        let scale = (u64::BITS - length.leading_zeros()).div_ceil(SCALE_BITS);
        let (scale, place) = if first == i64::MIN { (NO_START, last) } else { (scale, first) };
        (hash(self.key.iter().copied().map(words)), scale, place, id)
    }
}

/// Its seed is no secret, as it bears on the work that is counted.
fn hash(key: impl Iterator<Item = u32>) -> u32 {
    hash_from(1, key.map(u64::from))
}
