//! A public view: stored once for all the tenants that read it, under multi-version concurrency control.
//!
//! Tenants advance at their own pace, so it can be read at any *version* that has not been forgotten. A tenant copies
//! only the rows that its queries search for (see `cache`), and finds them by the hash of a key.
//!
//! A version never changes once it is published, so what a reader finds does not depend on when it looks.

use std::{
    collections::{BTreeMap, BTreeSet, hash_map::Entry},
    ops::Bound::{Excluded, Included},
    sync::{Arc, RwLock, RwLockReadGuard, RwLockWriteGuard},
};

use cutwater_rows::{Changes, Row, Value};
use foldhash::HashMap;
use smallvec::SmallVec;

use crate::{
    budget::{COUNT_WORK, Meter, Metered},
    table::{hash::hash_from, words::split_words},
    tenant::views::hash_text,
};

/// How many rows are written or read before others get the lock again. Behind a writer that waits, every reader waits too.
pub(crate) const ROWS_PER_LOCK: usize = 1024;

/// An encoded row, which is stored once however many hold it.
pub(crate) type SharedRow = Arc<[u8]>;
/// The columns of a key. The index on them lasts for as long as a reader holds this.
pub(crate) type Columns = Arc<[usize]>;

/// A view that any number of tenants read, on any threads. A clone is the same view.
#[derive(Clone, Default)]
pub struct PublicView(Arc<RwLock<Versions>>);

#[derive(Default)]
pub(crate) struct Versions {
    /// Each row that some version has, with its inserts less its deletes.
    counts: HashMap<SharedRow, i64>,
    /// The versions at which a row was inserted or deleted, in order. Most rows are in all versions, and have no entry.
    flips: HashMap<SharedRow, SmallVec<[u64; 2]>>,
    indexes: BTreeMap<Columns, Index>,
    /// By version, the rows that it may have inserted or deleted.
    changed: BTreeMap<u64, Vec<SharedRow>>,
    /// By version, the number of rows that it has. A version that is not listed has as many as the one before.
    sizes: BTreeMap<u64, usize>,
    /// The changes up to this version are no longer listed.
    forgotten: u64,
    latest: u64,
}

/// Each row under the hash of its key.
#[derive(Default)]
struct Index(HashMap<u32, Group>);

/// The rows with one hash, in order. Most hashes have one.
enum Group {
    One(SharedRow),
    Many(BTreeSet<SharedRow>),
}

impl PublicView {
    /// Adds a version, with a number above all earlier ones. Its rows are counted, as a view is a union of sets.
    ///
    /// Returns the keys that it changes. Of the [`Interest`](super::Interest)s that began before the call,
    /// it concerns only those in one of these.
    pub fn publish<'a>(&self, version: u64, changes: impl Iterator<Item = &'a Changes>) -> Vec<u32> {
        let (mut changes, mut keys) = (changes.flat_map(Changes::iter).peekable(), Vec::new());
        let mut size = self.read().size(version);
        while changes.peek().is_some() {
            let mut versions = self.write();
            for (sign, row) in changes.by_ref().take(ROWS_PER_LOCK) {
                size = size.wrapping_add_signed(versions.count(version, row, sign.count()));
                keys.extend(versions.indexes.keys().map(|columns| hash_key(row.as_bytes(), columns)));
            }
        }
        let mut versions = self.write();
        if size != versions.size(version) {
            versions.sizes.insert(version, size);
        }
        versions.latest = version;
        drop(versions);
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    /// Frees what only the versions before this one need. Nobody may read those any more.
    pub fn forget_before(&self, version: u64) {
        while self.write().forget_some(version) {}
        let Versions { indexes, sizes, flips, .. } = &mut *self.write();
        flips.shrink_to(2 * flips.len());
        indexes.retain(|columns, _| Arc::strong_count(columns) > 1);
        while sizes.keys().nth(1).is_some_and(|&next| next <= version) {
            sizes.pop_first();
        }
    }

    /// Returns the index on some columns, which is built if nobody uses it yet.
    ///
    /// The caller is charged for indexing its own version either way, as who asks first differs from copy to copy.
    pub(crate) fn index(&self, version: u64, columns: &[usize], meter: &mut Meter) -> Metered<Columns> {
        meter.spend(COUNT_WORK * self.read().size(version))?;
        let known = |versions: &Versions| versions.indexes.get_key_value(columns).map(|(columns, _)| columns.clone());
        if let Some(columns) = known(&self.read()) {
            return Ok(columns);
        }
        let mut versions = self.write();
        if let Some(columns) = known(&versions) {
            return Ok(columns);
        }
        let mut index = Index::default();
        versions.counts.keys().for_each(|row| index.insert(hash_key(row, columns), row));
        let columns = Columns::from(columns);
        versions.indexes.insert(columns.clone(), index);
        Ok(columns)
    }

    pub(crate) fn read(&self) -> RwLockReadGuard<'_, Versions> {
        self.0.read().expect("a panic ends the process")
    }

    fn write(&self) -> RwLockWriteGuard<'_, Versions> {
        self.0.write().expect("a panic ends the process")
    }
}

impl Versions {
    pub fn latest(&self) -> u64 {
        self.latest
    }

    /// Whether a version has a row.
    pub fn has(&self, version: u64, row: &[u8]) -> bool {
        self.counts.get(row).is_some_and(|&count| {
            let flips = self.flips.get(row).map_or(&[][..], |flips| flips);
            let later = flips.len() - flips.partition_point(|&flip| flip <= version);
            (count > 0) == later.is_multiple_of(2)
        })
    }

    /// The rows of a version whose key has this hash.
    pub fn find(&self, version: u64, columns: &Columns, hash: u32) -> impl Iterator<Item = &SharedRow> {
        self.indexes[columns].get(hash).filter(move |&row| !self.flips.contains_key(row) || self.has(version, row))
    }

    /// The rows that may differ between two versions, unless those have been forgotten or are more than `most`.
    pub fn between(&self, from: u64, to: u64, most: usize) -> Option<Vec<SharedRow>> {
        let lists = self.changed.range((Excluded(from), Included(to))).map(|(_, rows)| rows);
        let is_listed = from >= self.forgotten && lists.clone().map(Vec::len).sum::<usize>() <= most;
        is_listed.then(|| lists.flatten().cloned().collect())
    }

    /// How many rows a version has.
    fn size(&self, version: u64) -> usize {
        self.sizes.range(..=version).next_back().map_or(0, |(_, &size)| size)
    }

    /// Counts a change. Returns by how many rows the view grows.
    fn count(&mut self, version: u64, row: Row<'_>, change: i64) -> isize {
        let row = self.counts.get_key_value(row.as_bytes()).map(|(row, _)| row.clone()).unwrap_or_else(|| {
            let row = SharedRow::from(row.as_bytes());
            for (columns, index) in &mut self.indexes {
                index.insert(hash_key(&row, columns), &row);
            }
            row
        });
        let count = self.counts.entry(row.clone()).or_default();
        *count += change;
        let growth = isize::from(*count > 0) - isize::from(*count - change > 0);
        if growth != 0 {
            self.flips.entry(row.clone()).or_default().push(version);
            self.changed.entry(version).or_default().push(row);
        }
        growth
    }

    /// Returns whether there may be more to forget.
    fn forget_some(&mut self, version: u64) -> bool {
        let through = version.min(self.latest);
        let Some(mut oldest) = self.changed.first_entry().filter(|oldest| *oldest.key() <= through) else {
            return false;
        };
        self.forgotten = *oldest.key();
        let rest = oldest.get().len().saturating_sub(ROWS_PER_LOCK);
        for row in if rest == 0 { oldest.remove() } else { oldest.get_mut().split_off(rest) } {
            // Each listing of a row stands for one flip, and these are the oldest.
            let flips = self.flips.get_mut(&row).expect("a flip for each listing");
            flips.remove(0);
            if !flips.is_empty() {
                continue;
            }
            self.flips.remove(&row);
            if self.counts[&row] == 0 {
                self.counts.remove(&row);
                for (columns, index) in &mut self.indexes {
                    index.remove(hash_key(&row, columns), &row);
                }
            }
        }
        true
    }
}

impl Index {
    fn get(&self, hash: u32) -> impl Iterator<Item = &SharedRow> {
        let (one, many) = match self.0.get(&hash) {
            None => (None, None),
            Some(Group::One(row)) => (Some(row), None),
            Some(Group::Many(rows)) => (None, Some(rows)),
        };
        one.into_iter().chain(many.into_iter().flatten())
    }

    /// Adds a row that it lacks.
    fn insert(&mut self, hash: u32, row: &SharedRow) {
        let join = |group: &mut Group| match group {
            Group::One(other) => *group = Group::Many([other.clone(), row.clone()].into()),
            Group::Many(rows) => _ = rows.insert(row.clone()),
        };
        self.0.entry(hash).and_modify(join).or_insert_with(|| Group::One(row.clone()));
    }

    /// Removes a row that it has.
    fn remove(&mut self, hash: u32, row: &SharedRow) {
        let Entry::Occupied(mut group) = self.0.entry(hash) else { panic!("a row is missing from an index") };
        match group.get_mut() {
            Group::Many(rows) if rows.len() > 1 => _ = rows.remove(row),
            Group::Many(_) | Group::One(_) => _ = group.remove(),
        }
    }
}

/// What [`AccessPath::hash`](super::views::AccessPath::hash) gives for these columns of a row.
pub(crate) fn hash_key(row: &[u8], columns: &[usize]) -> u32 {
    let values: SmallVec<[Value; 8]> = Row::from_bytes(row).values().collect();
    let parts = columns.iter().flat_map(|&column| match values[column] {
        Value::Symbol(text) => [Some(hash_text(text)), None],
        Value::Number(number) => split_words(number).map(|word| Some(word.into())),
    });
    hash_from(1, parts.flatten())
}
