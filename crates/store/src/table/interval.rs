//! An interval index: finds the rows that have a key and overlap an interval of numbers.
//!
//! Often the key alone leaves a few rows. So this is a hash index, whose small groups are simply read. Only large ones are also *sorted*.
//!
//! Each row spans the numbers from one of its columns to another, or to the same. In place of an interval tree, one
//! B-tree sorts the rows by the *scale* (the logarithm) of their length, and then by their start, much like the bins of
//! a genome browser (Kent et al., 2002). A row of some scale that overlaps the interval starts at most its length
//! before it, so a search reads one short range for each scale in use. Rows that have no start, as they begin at
//! the least number, have a scale of their own, and are sorted by their end.
//!
//! A search of a large group may also find rows that are only near the interval, or whose key only has the same hash.

use std::collections::BTreeSet;

use foldhash::HashSet;

use super::{
    groups::{Group, Groups},
    hash::{RowId, hash_from},
    index::places,
    record::Records,
    search::{Key, with_key},
    word_of,
    words::{BATCH_ROWS, join_words},
};
use crate::buffer::Buffer;

/// Each scale is for rows that are up to 2^this times as long as those of the one before.
const SCALE_BITS: u32 = 2;
/// The scale of the rows that have no start.
const NO_START: u32 = u64::BITS / SCALE_BITS + 1;
/// About what an entry takes in a B-tree.
const ENTRY_BYTES: usize = 40;
/// To read so many rows takes about as long as a search of the B-tree. A larger group is sorted, until it is down to half of this.
pub(super) const SMALL_ROWS: usize = 64;

/// Where the first and the last number of its span are in a row.
pub type IntervalColumns = [u32; 2];

pub(super) struct IntervalIndex {
    pub key: Box<[u32]>,
    pub ends: IntervalColumns,
    /// Without a key there are none, and all rows are sorted.
    pub groups: Groups,
    /// The keys of the groups that are sorted.
    sorted: HashSet<Vec<u32>>,
    /// For each of their rows: its key's hash, its scale, its start, and its id.
    entries: BTreeSet<(u32, u32, i64, RowId)>,
    /// How many rows each scale has, sorted or not. So the work of a search does not depend on the past.
    scales: [u32; NO_START as usize + 1],
    rows: usize,
    /// No group has ever had more rows.
    most: usize,
}

crate::image_of_fields!(IntervalIndex { key, ends, groups, sorted, entries, scales, rows, most });

impl IntervalIndex {
    pub fn new(key: &[u32], ends: IntervalColumns) -> IntervalIndex {
        let ((groups, sorted, entries, rows, most), scales) = (Default::default(), [0; _]);
        IntervalIndex { key: key.into(), ends, groups, sorted, entries, scales, rows, most }
    }

    /// As if all rows were sorted, since which are depends on its past.
    pub fn bytes(&self) -> usize {
        ENTRY_BYTES * self.rows
    }

    /// What it needs for a table of so many rows.
    pub fn needed_bytes(&self, rows: usize) -> usize {
        ENTRY_BYTES * self.rows.min(rows)
    }

    pub fn clear(&mut self) {
        *self = IntervalIndex::new(&self.key, self.ends);
    }

    /// Adds rows, whose ids are below the `bound`.
    pub fn add(&mut self, records: &Records, ids: &[RowId], bound: RowId) {
        self.rows += ids.len();
        ids.iter().for_each(|&id| self.scales[self.place(records, id).0 as usize] += 1);
        if self.key.is_empty() {
            return ids.iter().for_each(|&id| self.sort(records, id));
        }
        for ids in ids.chunks(BATCH_ROWS) {
            let most = with_key!(places(records, &self.key), ids.len(), key => self.groups.add(key, records.rows(), ids, bound));
            self.most = self.most.max(most);
            for (id, group, size) in self.in_larger_groups(records, ids) {
                let key = self.key_of(records, id);
                if self.sorted.contains(&key) {
                    self.sort(records, id);
                } else if size > SMALL_ROWS {
                    self.sorted.insert(key);
                    self.groups.members(&group).to_vec().into_iter().for_each(|id| self.sort(records, id));
                }
            }
        }
    }

    /// Removes a batch of rows, whose records still have their words.
    pub fn remove(&mut self, records: &Records, ids: &[RowId]) {
        self.rows -= ids.len();
        ids.iter().for_each(|&id| self.scales[self.place(records, id).0 as usize] -= 1);
        if self.key.is_empty() {
            return ids.iter().for_each(|&id| self.unsort(records, id));
        }
        let larger = if self.sorted.is_empty() { Vec::new() } else { self.in_larger_groups(records, ids) };
        let gone = Vec::from_iter(larger.into_iter().map(|(id, ..)| id));
        gone.iter().for_each(|&id| self.unsort(records, id));
        with_key!(places(records, &self.key), ids.len(), key => self.groups.remove(key, records.rows(), ids));
        for (&id, group) in gone.iter().zip(&*self.groups_of(records, &gone)) {
            let members = self.groups.members(group);
            if members.len() <= SMALL_ROWS / 2 && self.sorted.remove(&self.key_of(records, id)) {
                let entries = Vec::from_iter(members.iter().map(|&id| self.entry(records, id)));
                entries.iter().for_each(|entry| _ = self.entries.remove(entry));
            }
        }
    }

    /// Those of some rows whose group may be sorted, each with that and its size.
    fn in_larger_groups(&self, records: &Records, ids: &[RowId]) -> Vec<(RowId, Group, usize)> {
        if self.most <= SMALL_ROWS {
            return Vec::new();
        }
        let groups = self.groups_of(records, ids);
        let sizes = self.groups.sizes(&groups);
        let all = ids.iter().zip(&*groups).zip(&*sizes).map(|((&id, &group), &size)| (id, group, size as usize));
        all.filter(|&(.., size)| size > SMALL_ROWS / 2).collect()
    }

    fn groups_of(&self, records: &Records, ids: &[RowId]) -> Buffer<Group> {
        let rows = records.rows();
        self.groups.of_heads(&with_key!(places(records, &self.key), ids.len(), key => {
            self.groups.find_heads(key, rows, (&key.keys(rows, ids), ids.len()))
        }))
    }

    fn key_of(&self, records: &Records, id: RowId) -> Vec<u32> {
        self.key.iter().map(|&offset| word_of(records, id, offset)).collect()
    }

    /// Enters a row in the B-tree, unless it is there.
    fn sort(&mut self, records: &Records, id: RowId) {
        self.entries.insert(self.entry(records, id));
    }

    /// Takes it out, if it is there.
    fn unsort(&mut self, records: &Records, id: RowId) {
        self.entries.remove(&self.entry(records, id));
    }

    /// Lists the rows with a key that end at `low` or later, and start at `high` or earlier. Returns the runs it read.
    pub fn search(
        &self,
        records: &Records,
        (key, group): (impl Iterator<Item = u32>, &Group),
        [low, high]: [i64; 2],
        found: &mut Vec<RowId>,
    ) -> usize {
        let members = self.groups.members(group);
        if !self.key.is_empty() && members.len() <= SMALL_ROWS {
            let spans = members.iter().map(|&id| (id, self.span(records, id)));
            found.extend(spans.filter(|&(_, [first, last])| low <= last && first <= high).map(|(id, _)| id));
            return usize::from(!members.is_empty());
        }
        let (hash, mut runs) = (hash(key), 0);
        for scale in (0..=NO_START).filter(|&scale| self.scales[scale as usize] > 0) {
            let longest = || u64::MAX.unbounded_shr(u64::BITS - scale * SCALE_BITS);
            let (from, to) =
                if scale == NO_START { (low, i64::MAX) } else { (low.saturating_sub_unsigned(longest()), high) };
            let run = self.entries.range((hash, scale, from, 0)..);
            found.extend(run.take_while(|&&entry| entry <= (hash, scale, to, RowId::MAX)).map(|&(.., id)| id));
            runs += 1;
        }
        runs
    }

    #[inline]
    fn span(&self, records: &Records, id: RowId) -> [i64; 2] {
        self.ends.map(|offset| join_words(&[word_of(records, id, offset), word_of(records, id, offset + 1)]))
    }

    /// The scale of a row, and the number by which it is sorted within that.
    #[inline]
    fn place(&self, records: &Records, id: RowId) -> (u32, i64) {
        let [first, last] = self.span(records, id);
        let length = last.max(first).abs_diff(first);
        let scale = (u64::BITS - length.leading_zeros()).div_ceil(SCALE_BITS);
        if first == i64::MIN { (NO_START, last) } else { (scale, first) }
    }

    fn entry(&self, records: &Records, id: RowId) -> (u32, u32, i64, RowId) {
        let (scale, place) = self.place(records, id);
        (hash(self.key.iter().map(|&offset| word_of(records, id, offset))), scale, place, id)
    }
}

/// Its seed is no secret, as it bears on the work that is counted.
fn hash(key: impl Iterator<Item = u32>) -> u32 {
    hash_from(1, key.map(u64::from))
}
