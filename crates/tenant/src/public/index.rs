//! The indexes of a public view, which all its readers share.
//!
//! A tenant pays for an index before it asks for it, and says up to how many rows it could pay for. Once the view
//! outgrows that, the index stops following it: it stays good for the earlier versions, and grows again only for a
//! tenant that has paid for a later one. An index that nobody holds is freed before another is built.

use std::{
    collections::{BTreeSet, hash_map::Entry},
    ops::Bound::{Excluded, Unbounded},
    sync::Arc,
};

use cutwater_rows::{Row, Value};
use cutwater_store::table::{hash::hash_from, words::split_words};
use foldhash::HashMap;
use prefetch_index::prefetch_index;
use smallvec::SmallVec;

use super::{PublicView, SharedRow, Turn, Versions};
use crate::views::hash_text;

/// For how many keys of a search the rows are asked for ahead.
const PREFETCHED_KEYS: usize = 64;

/// The columns of a key. The index on them lasts for as long as a reader holds this.
pub(crate) type Columns = Arc<[usize]>;

/// Each row under the hash of its key.
#[derive(Default)]
pub(super) struct Index {
    groups: HashMap<u32, Group>,
    /// It has the rows of every version up to this. That is `u64::MAX` while it has all, and follows the view.
    complete_through: Option<u64>,
    /// While new rows are entered, the version from which on they have been.
    follows_since: Option<u64>,
    /// It follows the view up to this size.
    max_rows: usize,
}

/// The rows with one hash, in order. Most hashes have one.
enum Group {
    One(SharedRow),
    Many(BTreeSet<SharedRow>),
}

impl PublicView {
    /// Holds the index on some columns, which has the rows of a version once this returns. The caller has paid for
    /// those, and could for `max_rows`.
    pub(crate) fn index(&self, columns: &[usize], version: u64, max_rows: usize) -> Columns {
        if let Some((columns, index)) = self.read().indexes.get_key_value(columns)
            && index.complete_through >= Some(version)
            && index.max_rows >= max_rows
        {
            return columns.clone();
        }
        let columns = {
            let mut versions = self.write();
            let entry = versions.indexes.entry(columns.into());
            let columns = entry.key().clone();
            let index = entry.or_default();
            index.max_rows = index.max_rows.max(max_rows);
            if index.complete_through >= Some(version) {
                return columns;
            }
            columns
        };
        self.drop_unused_indexes();
        self.build(&columns, version);
        columns
    }

    /// How many indexes a change has to enter.
    pub fn indexes(&self) -> usize {
        self.read().indexes.len()
    }

    /// Whether every index has the rows of the latest version, so that no reader has to build any.
    pub fn has_complete_indexes(&self) -> bool {
        let versions = self.read();
        let is_complete = |index: &Index| index.complete_through >= Some(versions.latest);
        versions.indexes.iter().all(|(columns, index)| is_unused(columns) || is_complete(index))
    }

    /// The rows of a version whose keys have these hashes, a turn's worth at a time.
    pub(crate) fn find(&self, version: u64, columns: &Columns, hashes: &[u32]) -> impl Iterator<Item = Vec<SharedRow>> {
        let (mut hashes, mut last) = (hashes.iter().peekable(), None);
        std::iter::from_fn(move || {
            hashes.peek()?;
            let (versions, mut turn, mut found) = (self.read(), Turn::default(), Vec::new());
            let index = &versions.indexes[columns];
            // These lookups do not wait for one another, and bring the rows into the cache.
            hashes.clone().take(PREFETCHED_KEYS).for_each(|&hash| index.prefetch(hash));
            while let Some(&&hash) = hashes.peek().filter(|_| !turn.is_over()) {
                turn.count(&[], 0);
                for row in index.get(hash, last.take()) {
                    turn.count(row, 0);
                    if !versions.flips.contains_key(row) || versions.has(version, row) {
                        found.push(row.clone());
                    }
                    if turn.is_over() {
                        last = Some(row.clone());
                        return Some(found);
                    }
                }
                hashes.next();
            }
            Some(found)
        })
    }

    pub(super) fn has_unused_indexes(&self) -> bool {
        self.read().indexes.keys().any(is_unused)
    }

    pub(super) fn drop_unused_indexes(&self) {
        let unused = Vec::from_iter(self.write().indexes.extract_if(.., |columns, _| is_unused(columns)));
        // Only now, as the lock has been given back.
        drop(unused);
    }

    /// Enters all rows if the index may follow the view, and otherwise those of the versions up to one.
    ///
    /// It goes from the last row to the first. A row that is freed between two turns has the last one moved into its
    /// place, so none is missed.
    fn build(&self, columns: &Columns, version: u64) {
        let (mut left, followed_since) = {
            let Versions { counts, indexes, sizes, latest, .. } = &mut *self.write();
            let index = indexes.get_mut(columns).expect("an index that is held");
            if sizes.values().next_back().is_none_or(|&size| size <= index.max_rows) {
                index.follows_since.get_or_insert(*latest);
            }
            (counts.len(), index.follows_since)
        };
        loop {
            let (Versions { counts, flips, indexes, .. }, mut turn) = (&mut *self.write(), Turn::default());
            let index = indexes.get_mut(columns).expect("an index that is held");
            let takes_all = index.follows() && index.follows_since == followed_since;
            left = left.min(counts.len());
            while left > 0 && !turn.is_over() {
                left -= 1;
                let (row, &count) = counts.get_index(left).expect("below the length");
                let is_later = |flips: &SmallVec<_>| (count > 0) != flips.len().is_multiple_of(2) && flips[0] > version;
                if takes_all || !flips.get(row).is_some_and(is_later) {
                    index.insert(hash_key(row, columns), row);
                }
                turn.count(row, 0);
            }
            if left == 0 {
                index.complete_through = index.complete_through.max(Some(if takes_all { u64::MAX } else { version }));
                return;
            }
        }
    }
}

impl Versions {
    /// The version after the latest has come to this size. Returns whether that is too much for any index.
    pub(super) fn stop_outgrown_indexes(&mut self, size: usize) -> bool {
        let mut is_any = false;
        for index in self.indexes.values_mut().filter(|index| size > index.max_rows) {
            (index.follows_since, is_any) = (None, true);
            index.complete_through = index.complete_through.min(Some(self.latest));
        }
        is_any
    }
}

impl Index {
    pub fn follows(&self) -> bool {
        self.follows_since.is_some()
    }

    fn prefetch(&self, hash: u32) {
        match self.groups.get(&hash) {
            Some(Group::One(row)) => prefetch_index(row, 0),
            Some(Group::Many(rows)) => {
                rows.first().into_iter().chain(rows.last()).for_each(|row| prefetch_index(row, 0))
            }
            None => {}
        }
    }

    /// The rows with a hash, from the first or else after one.
    fn get(&self, hash: u32, after: Option<SharedRow>) -> impl Iterator<Item = &SharedRow> {
        let (one, many) = match self.groups.get(&hash) {
            None => (None, None),
            Some(Group::One(row)) => (Some(row).filter(|&row| Some(row) > after.as_ref()), None),
            Some(Group::Many(rows)) => (None, Some(rows.range((after.map_or(Unbounded, Excluded), Unbounded)))),
        };
        one.into_iter().chain(many.into_iter().flatten())
    }

    /// Adds a row, unless it has it.
    pub fn insert(&mut self, hash: u32, row: &SharedRow) {
        let join = |group: &mut Group| match group {
            Group::One(other) if other == row => {}
            Group::One(other) => *group = Group::Many([other.clone(), row.clone()].into()),
            Group::Many(rows) => _ = rows.insert(row.clone()),
        };
        self.groups.entry(hash).and_modify(join).or_insert_with(|| Group::One(row.clone()));
    }

    /// Removes a row, if it has it.
    pub fn remove(&mut self, hash: u32, row: &SharedRow) {
        let Entry::Occupied(mut group) = self.groups.entry(hash) else { return };
        let is_empty = match group.get_mut() {
            Group::One(only) => only == row,
            Group::Many(rows) => rows.remove(row) && rows.is_empty(),
        };
        if is_empty {
            group.remove();
        }
    }
}

fn is_unused(columns: &Columns) -> bool {
    Arc::strong_count(columns) == 1
}

/// What [`AccessPath::hashes`](crate::views::AccessPath::hashes) gives for these columns of a row.
pub(crate) fn hash_key(row: &[u8], columns: &[usize]) -> u32 {
    let values: SmallVec<[Value; 8]> = Row::from_bytes(row).values().collect();
    let parts = columns.iter().flat_map(|&column| match values[column] {
        Value::Symbol(text) => [Some(hash_text(text)), None],
        Value::Number(number) => split_words(number).map(|word| Some(word.into())),
    });
    hash_from(1, parts.flatten())
}
