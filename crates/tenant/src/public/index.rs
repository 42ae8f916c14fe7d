//! The indexes of a public view, which all its readers share.
//!
//! A tenant pays for an index before it asks for it, and says up to how many rows it could pay for. Once the view
//! outgrows that, the index stops following it: it stays good for the earlier versions, and grows again only for a
//! tenant that has paid for a later one. An index that nobody holds is freed before another is built.

use std::{
    collections::{BTreeSet, hash_map::Entry},
    sync::Arc,
};

use cutwater_rows::{Row, Value};
use cutwater_store::table::{
    hash::{RowId, digest, extend_hash},
    words::split_words,
};
use foldhash::HashMap;
use prefetch_index::prefetch_index;
use smallvec::SmallVec;

use super::{PublicView, SharedRow, Turn, Versions};

/// So many keys of a search take each step together, so that their cache misses overlap.
const BATCH_KEYS: usize = 64;
/// In place of a row's number: a hash has several.
const SEVERAL: RowId = RowId::MAX;

/// The columns of a key. The index on them lasts for as long as a reader holds this.
pub(crate) type Columns = Arc<[usize]>;

/// Each row under the hash of its key.
#[derive(Default)]
pub(super) struct Index {
    /// Most hashes have one row.
    singles: HashMap<u32, RowId>,
    groups: HashMap<u32, BTreeSet<RowId>>,
    /// It has the rows of every version up to this. That is `u64::MAX` while it has all, and follows the view.
    complete_through: Option<u64>,
    /// While new rows are entered, the version from which on they have been.
    follows_since: Option<u64>,
    /// It follows the view up to this size.
    max_rows: usize,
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

    /// The latest version up to one, with its size, if these indexes have its rows.
    pub(crate) fn indexed_version(&self, version: u64, indexes: &[Columns]) -> Option<(u64, usize)> {
        let versions = self.read();
        let version = version.min(versions.latest);
        let is_complete = |columns: &Columns| versions.indexes[columns].complete_through >= Some(version);
        indexes.iter().all(is_complete).then(|| (version, versions.size(version)))
    }

    /// The rows of a version whose keys have these hashes, a turn's worth at a time.
    pub(crate) fn find(&self, version: u64, columns: &Columns, hashes: &[u32]) -> impl Iterator<Item = Vec<SharedRow>> {
        let (mut hashes, mut from) = (hashes, 0);
        std::iter::from_fn(move || {
            let batch = hashes.chunks(BATCH_KEYS).next()?;
            let (versions, mut turn, mut found) = (self.read(), Turn::default(), Vec::with_capacity(batch.len()));
            let (index, records) = (&versions.indexes[columns], &versions.records);
            let singles = SmallVec::<[_; BATCH_KEYS]>::from_iter(batch.iter().map(|hash| index.singles.get(hash)));
            let ids = singles.iter().flatten().map(|&&id| id).filter(|&id| id != SEVERAL);
            ids.clone().for_each(|id| records.prefetch(id));
            ids.for_each(|id| prefetch_index(&records[id].row, 0));
            for (hash, single) in batch.iter().zip(singles) {
                let group = (single == Some(&SEVERAL)).then(|| index.groups[hash].range(from..));
                for &id in
                    single.filter(|&&id| (from..SEVERAL).contains(&id)).into_iter().chain(group.into_iter().flatten())
                {
                    turn.count(&records[id].row, 0);
                    found.extend(records[id].is_in(version).then(|| records[id].row.clone()));
                    if turn.is_over() {
                        from = id + 1;
                        return Some(found);
                    }
                }
                (hashes, from) = (&hashes[1..], 0);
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
    fn build(&self, columns: &Columns, version: u64) {
        let (mut left, followed_since) = {
            let Versions { records, indexes, sizes, latest, .. } = &mut *self.write();
            let index = indexes.get_mut(columns).expect("an index that is held");
            if sizes.values().next_back().is_none_or(|&size| size <= index.max_rows) {
                index.follows_since.get_or_insert(*latest);
            }
            (records.bound(), index.follows_since)
        };
        loop {
            let (Versions { records, indexes, .. }, mut turn) = (&mut *self.write(), Turn::default());
            let index = indexes.get_mut(columns).expect("an index that is held");
            let takes_all = index.follows() && index.follows_since == followed_since;
            while left > 0 && !turn.is_over() {
                left -= 1;
                let Some(record) = records.get(left) else { continue };
                if takes_all || record.is_in(version) || record.flips.first().is_some_and(|&flip| flip <= version) {
                    index.insert(hash_key(&record.row, columns), left);
                }
                turn.count(&record.row, 0);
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

    /// Adds a row, unless it has it.
    pub fn insert(&mut self, hash: u32, id: RowId) {
        let single = self.singles.entry(hash).or_insert(id);
        if *single != id {
            let other = Some(std::mem::replace(single, SEVERAL)).filter(|&other| other != SEVERAL);
            self.groups.entry(hash).or_default().extend(other.into_iter().chain([id]));
        }
    }

    /// Removes a row, if it has it.
    pub fn remove(&mut self, hash: u32, id: RowId) {
        let Entry::Occupied(mut single) = self.singles.entry(hash) else { return };
        if *single.get() == id {
            single.remove();
        } else if let Entry::Occupied(mut group) = self.groups.entry(hash)
            && group.get_mut().remove(&id)
            && group.get().len() == 1
        {
            single.insert(group.remove().pop_first().expect("one is left"));
        }
    }
}

fn is_unused(columns: &Columns) -> bool {
    Arc::strong_count(columns) == 1
}

/// What [`AccessPath::hashes`](crate::views::AccessPath::hashes) gives for these columns of a row.
pub(crate) fn hash_key(row: &[u8], columns: &[usize]) -> u32 {
    let (mut values, mut next) = (Row::from_bytes(row).values(), 0);
    columns.iter().fold(0, |hash, &column| {
        if column < next {
            (values, next) = (Row::from_bytes(row).values(), 0);
        }
        match values.nth(column - std::mem::replace(&mut next, column + 1)).expect("a column of the view") {
            Value::Symbol(text) => extend_hash(hash, digest(text)),
            Value::Number(number) => split_words(number).into_iter().fold(hash, extend_hash),
        }
    })
}
