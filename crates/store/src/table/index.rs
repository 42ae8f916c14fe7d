//! The indexes of a table: each has the `groups` of a key, or is an `interval` index.

use std::io;

use super::{
    NONE, Table, clear,
    groups::{Group, Groups},
    hash::RowId,
    interval::{IntervalColumns, IntervalIndex, SMALL_ROWS},
    record::{OMITTED, Records},
    search::{Keys, Places, with_key},
    typical_slot_bytes,
    words::{BATCH_ROWS, Column, few},
};
use crate::{
    buffer::Buffer,
    image::{Image, Reader, Writer},
};

/// An index's place in its table.
pub type IndexId = u32;

/// What a row is charged for being in an index, beside its key's share of the hash table.
pub(super) const MEMBER_BYTES: usize = 8;

pub(super) enum Index {
    /// With the offsets of the key's words in a row.
    Hash(Box<[u32]>, Groups),
    Interval(Box<IntervalIndex>),
    Dropped,
}

impl Index {
    #[inline]
    pub fn bytes(&self) -> usize {
        match self {
            Index::Hash(_, groups) => groups.bytes(),
            Index::Interval(interval) => interval.bytes(),
            Index::Dropped => 0,
        }
    }

    /// What it needs for a table of so many rows.
    pub fn needed_bytes(&self, rows: usize) -> usize {
        match self {
            Index::Hash(_, groups) => MEMBER_BYTES * rows + typical_slot_bytes(groups.count().min(rows)),
            Index::Interval(interval) => MEMBER_BYTES * rows + interval.needed_bytes(rows),
            Index::Dropped => 0,
        }
    }

    pub fn clear(&mut self) {
        match self {
            Index::Hash(_, groups) => *groups = Groups::default(),
            Index::Interval(interval) => interval.clear(),
            Index::Dropped => {}
        }
    }

    /// Adds rows, whose ids are below the `bound`.
    pub fn add(&mut self, records: &Records, ids: &[RowId], bound: RowId) {
        match self {
            Index::Hash(offsets, groups) => with_key!(places(records, offsets), ids.len(), key => {
                ids.chunks(BATCH_ROWS).for_each(|ids| _ = groups.add(key, records.rows(), ids, bound));
            }),
            Index::Interval(interval) => interval.add(records, ids, bound),
            Index::Dropped => {}
        }
    }

    /// Removes a batch of rows, whose records still have their words.
    pub fn remove(&mut self, records: &Records, ids: &[RowId]) {
        match self {
            Index::Hash(offsets, groups) => {
                with_key!(places(records, offsets), ids.len(), key => groups.remove(key, records.rows(), ids))
            }
            Index::Interval(interval) => interval.remove(records, ids),
            Index::Dropped => {}
        }
    }

    /// No row has an id from this one on.
    pub fn truncate(&mut self, bound: RowId) {
        match self {
            Index::Hash(_, groups) => groups.truncate(bound),
            Index::Interval(interval) => interval.groups.truncate(bound),
            Index::Dropped => {}
        }
    }

    fn is(&self, key: &[u32], ends: Option<IntervalColumns>) -> bool {
        match self {
            Index::Hash(offsets, _) => **offsets == *key && ends.is_none(),
            Index::Interval(interval) => *interval.key == *key && Some(interval.ends) == ends,
            Index::Dropped => false,
        }
    }
}

impl Image for Index {
    fn save(&self, to: &mut Writer) -> io::Result<()> {
        match self {
            Index::Hash(offsets, groups) => 0u8.save(to).and_then(|()| offsets.save(to)).and_then(|()| groups.save(to)),
            Index::Interval(interval) => 1u8.save(to).and_then(|()| interval.save(to)),
            Index::Dropped => 2u8.save(to),
        }
    }

    fn load(from: &mut Reader) -> io::Result<Index> {
        Ok(match u8::load(from)? {
            0 => Index::Hash(Image::load(from)?, Image::load(from)?),
            1 => Index::Interval(Image::load(from)?),
            _ => Index::Dropped,
        })
    }
}

pub(super) fn places(records: &Records, offsets: &[u32]) -> Places {
    let stored = offsets.iter().map(|&offset| records.places[offset as usize]).filter(|&place| place != OMITTED);
    let mut places = few(stored.map(|place| place as usize));
    if !places.is_sorted() {
        places.sort_unstable();
    }
    places
}

impl Table {
    /// Whether a search by the words at these offsets needs an index: if they are neither none nor all.
    pub fn needs_index(&self, key: &[u32]) -> bool {
        !key.is_empty() && key.len() < self.width()
    }

    /// The index on these offsets, which is built if it is new. With `ends`, it is an interval index.
    pub fn index(&mut self, key: &[u32], ends: Option<IntervalColumns>) -> IndexId {
        if let Some(known) = self.indexes.iter().position(|index| index.is(key, ends)) {
            return known as IndexId;
        }
        let mut index = match ends {
            Some(ends) => Index::Interval(Box::new(IntervalIndex::new(key, ends))),
            None => Index::Hash(key.into(), Groups::default()),
        };
        self.index_new_rows();
        index.add(&self.records, &Vec::from_iter(self.ids()), self.bound());
        let place = self.indexes.iter().position(|index| matches!(index, Index::Dropped)).unwrap_or_else(|| {
            self.indexes = std::mem::take(&mut self.indexes).into_iter().chain([Index::Dropped]).collect();
            self.indexes.len() - 1
        });
        self.indexes[place] = index;
        self.measure();
        place as IndexId
    }

    /// Takes the rows of another table with the same columns. It keeps its own indexes, and builds those that the other lacks.
    pub fn adopt(&mut self, other: Table) {
        let wanted = std::mem::replace(self, other).indexes;
        let mut known = std::mem::take(&mut self.indexes);
        let fill = |mut index: Index| {
            let is_same = |old: &&mut Index| match &index {
                Index::Hash(key, _) => old.is(key, None),
                Index::Interval(interval) => old.is(&interval.key, Some(interval.ends)),
                Index::Dropped => false,
            };
            match known.iter_mut().find(is_same) {
                Some(old) => index = std::mem::replace(old, Index::Dropped),
                None => index.add(&self.records, &Vec::from_iter(self.ids()), self.bound()),
            }
            index
        };
        self.indexes = wanted.into_iter().map(fill).collect();
        self.measure();
    }

    /// How many indexes a row has to enter.
    pub fn index_count(&self) -> usize {
        self.indexes.len()
    }

    /// Frees an index. Its id may then be given to another.
    pub fn drop_index(&mut self, index: IndexId) {
        self.indexes[index as usize] = Index::Dropped;
        let mut indexes = std::mem::take(&mut self.indexes).into_vec();
        while indexes.pop_if(|index| matches!(index, Index::Dropped)).is_some() {}
        self.indexes = indexes.into();
        self.measure();
    }

    /// Enters the rows that [`Table::insert_unindexed`] has made in the indexes.
    #[inline]
    pub fn index_new_rows(&mut self) {
        if let Some(new) = self.unindexed.as_mut().filter(|new| !new.is_empty()) {
            self.indexes.iter_mut().for_each(|index| index.add(&self.records, new, self.ids.bound()));
            clear(new);
            self.measure();
        }
    }

    /// Lists the rows with a key, whose group this is, that end at `low` or later and start at `high` or earlier. A few others may be
    /// among them. Returns how many runs of the index it has read.
    pub fn search_interval(
        &self,
        index: IndexId,
        key: (impl Iterator<Item = u32>, &Group),
        [low, high]: [i64; 2],
        found: &mut Vec<RowId>,
    ) -> usize {
        let Index::Interval(interval) = &self.indexes[index as usize] else { unreachable!("an interval index") };
        interval.search(&self.records, key, [low, high], found)
    }

    /// Asks for the memory that such a search will read, if its group is small.
    pub fn prefetch_interval(&self, index: IndexId, group: &Group) {
        let members = self.groups(index).members(group);
        members.iter().take_while(|_| members.len() <= SMALL_ROWS).for_each(|&id| self.records.rows().prefetch(id));
    }

    /// The groups of an index.
    #[inline]
    pub fn groups(&self, index: IndexId) -> &Groups {
        self.hash_index(index).1
    }

    /// The group of each of a batch of keys. If all are the same, there is only one.
    pub fn find_groups(&self, index: IndexId, columns: &[Column]) -> Buffer<Group> {
        let (offsets, groups) = self.hash_index(index);
        let (keys, rows) =
            (Keys::new(&self.records, offsets.iter().copied().zip(columns.iter().copied())), self.records.rows());
        let mut heads =
            with_key!(keys.places, keys.count, key => groups.find_heads(key, rows, (&keys.words, keys.count)));
        keys.reject_too_wide(&mut heads);
        groups.of_heads(&heads)
    }

    /// The rows, present or not, that have a key. Without an index, it is a whole row.
    pub fn rows_with(&self, index: Option<IndexId>, key: &[u32]) -> impl Iterator<Item = RowId> + use<> {
        let columns = Vec::from_iter(key.chunks(1));
        let members = |index| self.groups(index).members(&self.find_groups(index, &columns)[0]).to_vec();
        index.map_or_else(|| self.find_all(&columns).to_vec(), members).into_iter().filter(|&id| id != NONE)
    }

    /// Makes a row the first of its group. No search may be under way.
    pub fn move_to_front(&mut self, index: IndexId, id: RowId) {
        if let Index::Hash(offsets, groups) = &mut self.indexes[index as usize]
            && !groups.is_head(id)
        {
            groups.move_to_front(&places(&self.records, offsets)[..], self.records.rows(), id);
        }
    }

    #[inline]
    fn hash_index(&self, index: IndexId) -> (&[u32], &Groups) {
        match &self.indexes[index as usize] {
            Index::Hash(offsets, groups) => (offsets, groups),
            Index::Interval(interval) => (&interval.key, &interval.groups),
            Index::Dropped => unreachable!("an index in use"),
        }
    }
}
