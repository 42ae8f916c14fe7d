//! A hash index: the rows that share a key form a *chain*, an intrusive doubly linked list whose links are in their
//! records.
//!
//! So a key costs no allocation, and a row is linked or unlinked in constant time. A row is linked behind the first,
//! and none is unlinked during a join, so a search can walk a chain while rows are added.
//!
//! An `interval` index has no chains.

use super::{
    NO_ROW, STATE_WORDS, Table,
    interval::{IntervalColumns, IntervalIndex},
};
use crate::{
    parallel::Parallelism,
    table::{
        hash::{IdTable, RowId, hash},
        words::gather,
    },
};

/// An index's place in its table.
pub type IndexId = u32;

#[derive(Default)]
pub(super) struct Index {
    /// The offsets of the key's words in a row. Empty for an interval index, or one that was dropped.
    pub key: Box<[u32]>,
    /// The first row of each chain.
    pub heads: IdTable,
    /// Which pair of links in a record is its own.
    pub pair: u32,
    interval: Option<Box<IntervalIndex>>,
}

impl Index {
    #[inline]
    pub fn bytes(&self) -> usize {
        self.heads.bytes() + self.interval.as_ref().map_or(0, |interval| interval.bytes())
    }

    /// What it needs for a table of so many rows.
    pub fn needed_bytes(&self, rows: usize) -> usize {
        IdTable::typical_bytes(self.heads.len().min(rows))
            + self.interval.as_ref().map_or(0, |it| it.needed_bytes(rows))
    }

    pub fn clear(&mut self) {
        self.heads = IdTable::default();
        self.interval.iter_mut().for_each(|interval| interval.clear());
    }

    fn is(&self, key: &[u32], ends: Option<IntervalColumns>) -> bool {
        match &self.interval {
            Some(interval) => *interval.key == *key && Some(interval.ends) == ends,
            None => *self.key == *key && ends.is_none(),
        }
    }
}

impl Table {
    /// Whether a search by the words at these offsets needs an index: if they are neither none nor all.
    pub fn needs_index(&self, key: &[u32]) -> bool {
        !key.is_empty() && key.len() < self.width()
    }

    /// The index on these offsets, which is built if it is new. With `ends`, it is an interval index. Only between
    /// steps.
    pub fn index(&mut self, key: &[u32], ends: Option<IntervalColumns>) -> IndexId {
        if let Some(known) = self.indexes.iter().position(|index| index.is(key, ends)) {
            return known as IndexId;
        }
        let index = match ends {
            Some(ends) => Index { interval: Some(Box::new(IntervalIndex::new(key, ends))), ..Index::default() },
            None => Index { key: key.into(), ..Index::default() },
        };
        if let Some(dropped) = self.indexes.iter().position(|index| index.is(&[], None)) {
            self.indexes[dropped] = index;
            self.reassign_links();
            return dropped as IndexId;
        }
        self.indexes.reserve_exact(1);
        self.indexes.push(index);
        self.reassign_links();
        self.indexes.len() as IndexId - 1
    }

    /// How many indexes a row has to enter.
    pub fn index_count(&self) -> usize {
        self.indexes.len()
    }

    /// Its links are then free for another.
    pub fn drop_index(&mut self, index: IndexId) {
        self.indexes[index as usize] = Index::default();
    }

    /// How many dropped indexes still have links in the records.
    pub fn dropped_indexes(&self) -> usize {
        let live = self.indexes.iter().filter(|index| !index.is(&[], None)).count();
        (self.stride as usize - self.layout().links(live as u32)) / 2
    }

    /// Takes those links out, unless a step is under way.
    pub fn shed_dropped_indexes(&mut self) {
        if self.dropped_indexes() > 0 && self.touched.is_empty() {
            while self.indexes.pop_if(|index| index.is(&[], None)).is_some() {}
            self.reassign_links();
        }
    }

    /// Rebuilds the table with a pair of links for each index that has not been dropped.
    fn reassign_links(&mut self) {
        let mut pairs = 0;
        for index in self.indexes.iter_mut().filter(|index| !index.is(&[], None)) {
            (index.pair, pairs) = (pairs, pairs + 1);
        }
        self.rebuild(self.layout().links(pairs) as u32, Parallelism::default());
    }

    /// An index that was made with interval columns.
    pub fn interval(&self, index: IndexId) -> &IntervalIndex {
        self.indexes[index as usize].interval.as_ref().expect("an interval index")
    }

    /// The first of the rows, present or not, whose key is at these places among the values.
    #[inline(always)]
    pub fn first(&self, index: IndexId, values: &[u32], places: &[u32]) -> Option<RowId> {
        let Index { key, heads, .. } = &self.indexes[index as usize];
        self.search(heads, |at| key[at] as usize, values, places)
    }

    /// The next of the rows that have this row's key.
    #[inline]
    pub fn next(&self, index: IndexId, id: RowId) -> Option<RowId> {
        Some(self.records[self.links(index, id) + 1]).filter(|&next| next != NO_ROW)
    }

    /// The same two with an index, and without one, the first and the next of all records.
    #[inline(always)]
    pub fn first_in(&self, index: Option<IndexId>, values: &[u32], places: &[u32]) -> Option<RowId> {
        match index {
            Some(index) => self.first(index, values, places),
            None => (self.bound > 0).then_some(0),
        }
    }

    /// The row after this one with the same key, or without an index, in the table.
    #[inline(always)]
    pub fn next_in(&self, index: Option<IndexId>, id: RowId) -> Option<RowId> {
        index.map_or((id + 1 < self.bound).then_some(id + 1), |index| self.next(index, id))
    }

    /// A row joins its chain in second place, so the hash table changes only for a new key.
    #[inline]
    pub(super) fn link(&mut self, index: IndexId, id: RowId, words: &[u32]) {
        let offsets = &self.indexes[index as usize].key;
        if offsets.is_empty() {
            return self.enter(index, id);
        }
        match self.first(index, words, offsets) {
            Some(head) => {
                self.connect(index, id, self.next(index, head).unwrap_or(NO_ROW));
                self.connect(index, head, id);
            }
            None => {
                let hash = hash(gather(words, offsets));
                self.indexes[index as usize].heads.insert(hash, id);
                self.connect(index, NO_ROW, id);
                self.connect(index, id, NO_ROW);
            }
        }
    }

    /// Adds a row to an index that has no chains.
    #[cold]
    #[inline(never)]
    pub(super) fn enter(&mut self, index: IndexId, id: RowId) {
        let words = &self.records[self.start(id) + STATE_WORDS..];
        self.indexes[index as usize].interval.iter_mut().for_each(|interval| interval.insert(id, words));
    }

    pub(super) fn unlink(&mut self, index: IndexId, id: RowId) {
        let offsets = &self.indexes[index as usize].key;
        if offsets.is_empty() {
            let words = &self.records[self.start(id) + STATE_WORDS..];
            return self.indexes[index as usize].interval.iter_mut().for_each(|interval| interval.remove(id, words));
        }
        let links = self.links(index, id);
        let (previous, next) = (self.records[links], self.records[links + 1]);
        if previous == NO_ROW {
            let hash = hash(gather(self.words(id), offsets));
            let heads = &mut self.indexes[index as usize].heads;
            if next == NO_ROW { heads.remove(hash, id) } else { heads.replace(hash, id, next) }
        }
        self.connect(index, previous, next);
    }

    /// Makes a row the first of its chain. No search may be under way.
    pub fn move_to_front(&mut self, index: IndexId, id: RowId) {
        let offsets = &self.indexes[index as usize].key;
        let head = self.first(index, self.words(id), offsets).expect("a row is in a chain");
        if head != id {
            let hash = hash(gather(self.words(id), offsets));
            self.unlink(index, id);
            self.indexes[index as usize].heads.replace(hash, head, id);
            self.connect(index, NO_ROW, id);
            self.connect(index, id, head);
        }
    }

    /// Makes two rows neighbours in a chain. Either may be its end.
    #[inline]
    pub(super) fn connect(&mut self, index: IndexId, previous: RowId, next: RowId) {
        if previous != NO_ROW {
            let links = self.links(index, previous);
            self.records[links + 1] = next;
        }
        if next != NO_ROW {
            let links = self.links(index, next);
            self.records[links] = previous;
        }
    }

    /// Where a row's previous and next rows in a chain are recorded.
    #[inline]
    fn links(&self, index: IndexId, id: RowId) -> usize {
        self.start(id) + self.layout().links(self.indexes[index as usize].pair)
    }
}

#[cfg(test)]
mod tests {
    use cutwater_rows::Type;

    use super::*;

    #[test]
    fn a_dropped_index_leaves_nothing_in_the_records_though_a_later_one_stays() {
        let [mut plain, mut holed] = [(); 2].map(|()| Table::new([Type::Symbol; 3].into(), 0));
        plain.index(&[2], None);
        let [first, second, _] = [0, 1, 2].map(|offset| holed.index(&[offset], None));
        [first, second].into_iter().for_each(|index| holed.drop_index(index));
        holed.shed_dropped_indexes();
        assert_eq!(holed.stride, plain.stride);
    }
}
