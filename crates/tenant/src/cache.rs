//! One tenant's cache of a public view: partial materialization, as in Noria (Gjengset et al., 2018).
//!
//! Thousands of tenants may each look up a few keys of a large view, and a full copy for each would dwarf all else. So
//! a row is fetched into the tenant's own table only when a query is about to search for it. Unlike Noria's upquery,
//! the fetch is synchronous and reads a fixed version.
//!
//! The table holds only rows of the view, and all of those whose key is in the tenant's read set. A search that has not
//! been made is part of no derivation, so rows may be added in the middle of a step, as if they had just been inserted.
//! After a step it holds no others, so what a tenant is charged for its cache does not depend on its past.
//!
//! A tenant is also charged for the view's indexes that it uses, whoever has built them, except for a few on one column.
//! Of those a view can have only so many, however many tenants there are.

use std::sync::Arc;

use cutwater_engine::{
    budget::{COUNT_WORK, Limit, MAX_INDEXES, Meter, Metered, Size},
    eval::store::TableId,
    views::PathId,
};
use cutwater_rows::{Changes, ChangesBuilder, Row, Sign};
use foldhash::HashSet;

use crate::{
    public::{Columns, PublicView, Rows, SharedRow, hash_key},
    read_set::ReadSet,
};

/// What a cached row is charged beyond its words and its symbols.
const ROW_BYTES: usize = 32;
/// What a row of the view is charged for each index.
const INDEX_BYTES: usize = 64;
/// For how many indexes on at most one column a tenant is not charged.
const FREE_INDEXES: usize = 2;
/// By how many keys a tenant may read a view. Those with no column and with all need no index in its own table.
const MAX_KEYS: usize = MAX_INDEXES + 2;

/// The paths along which a public view is read, each with its key.
pub(crate) type Paths<'a> = &'a [(PathId, Columns)];

/// A tenant has begun or ceased to read a key of a public view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Interest {
    /// The view's number.
    pub view: usize,
    /// The hash of the key, as [`PublicView::publish`] reports it.
    pub key: u32,
    /// Whether it has begun.
    pub begins: bool,
}

pub(crate) struct PublicCache {
    pub view: PublicView,
    /// Once a query has read the view.
    pub table: Option<TableId>,
    /// What each of its rows is charged.
    pub row_bytes: usize,
    /// That of the tenant's next or present commit, and how many rows the view has there.
    pub version: u64,
    pub size: usize,
    held: Rows,
    /// The view's indexes that it holds, the oldest first.
    indexes: Vec<Columns>,
    /// The hashes of the keys that are read, and of some that were: those that have been reported, and those that have
    /// been fetched since. A key can be among both, as no version has listed it while its index was dropped.
    reported: HashSet<u32>,
    pub fetched: HashSet<u32>,
    /// The reported keys that it has since given up.
    dropped: Vec<u32>,
}

/// How the rows to hold differ from those that are held.
#[derive(Default)]
pub(crate) struct Update {
    pub gained: Rows,
    pub lost: Vec<SharedRow>,
}

impl Update {
    pub fn is_empty(&self) -> bool {
        self.gained.is_empty() && self.lost.is_empty()
    }
}

impl PublicCache {
    pub fn new(view: PublicView) -> PublicCache {
        let (held, indexes, reported, fetched, dropped) = Default::default();
        let (table, row_bytes, version, size) = (None, 0, 0, 0);
        PublicCache { view, table, row_bytes, version, size, held, indexes, reported, fetched, dropped }
    }

    /// Gives it a table, whose rows have so many words.
    pub fn set_table(&mut self, table: TableId, width: usize) {
        (self.table, self.row_bytes) = (Some(table), ROW_BYTES + size_of::<u32>() * width);
    }

    /// What it is charged, beside its symbols.
    pub fn bytes(&self) -> usize {
        self.held.len() * self.row_bytes + self.size * self.index_bytes()
    }

    /// What each row of the view is charged for the indexes.
    pub fn index_bytes(&self) -> usize {
        charged(self.indexes.iter()) * INDEX_BYTES
    }

    pub fn has_indexes(&self) -> bool {
        !self.indexes.is_empty()
    }

    /// The version that it comes to if it is to advance up to one.
    pub fn reachable(&self, version: u64) -> u64 {
        version.min(self.view.latest()).max(self.version)
    }

    /// The same with its size, if that is a later one for which no index has to be built.
    pub fn passable(&self, version: u64) -> Option<(u64, usize)> {
        self.view.indexed_version(version, &self.indexes).filter(|&(version, _)| version > self.version)
    }

    /// Whether a version may have changed a key that is read. It is assumed of one that is large, or has been merged with others.
    pub fn may_read_changes_of(&self, version: u64) -> bool {
        let is_read = |key| self.reported.contains(&key) || self.fetched.contains(&key);
        self.has_indexes()
            && self.view.may_change(version, |row| self.indexes.iter().any(|columns| is_read(hash_key(row, columns))))
    }

    /// The view's index on some columns. The work of building it is charged either way, as who asks first differs from
    /// copy to copy. `budget` is all the memory that the tenant may have.
    pub fn acquire_index(&mut self, columns: &[usize], budget: usize, meter: &mut Meter) -> Metered<Columns> {
        meter.spend(COUNT_WORK * self.size)?;
        if let Some(known) = self.indexes.iter().find(|known| ***known == *columns) {
            return Ok(known.clone());
        }
        if self.indexes.len() == MAX_KEYS {
            return Err(Limit::Indexes);
        }
        let before = self.bytes();
        self.indexes.push(columns.into());
        let (growth, max_rows) = (self.bytes() - before, self.max_rows(self.indexes.len() - 1, budget));
        self.indexes.pop();
        meter.grow(Size::of_bytes(growth))?;
        Ok(self.indexes.push_mut(self.view.index(columns, self.version, max_rows)).clone())
    }

    /// Lets go of the indexes that no path leads through.
    pub fn release_indexes(&mut self, paths: Paths) {
        self.indexes.retain(|columns| paths.iter().any(|(_, key)| Arc::ptr_eq(key, columns)));
    }

    /// The newest of the indexes that are charged.
    pub fn last_index(&self) -> Option<&Columns> {
        (0..self.indexes.len()).rfind(|&place| !self.is_free(place)).map(|place| &self.indexes[place])
    }

    /// What it takes to advance to a version, whose indexes the tenant can afford.
    ///
    /// It scans the view's changes, or the cached rows and the keys that are read, whichever is smaller.
    pub fn update_to(&self, version: u64, paths: Paths, reads: &ReadSet, budget: usize) -> Update {
        let mut update = Update::default();
        if self.indexes.is_empty() && self.held.is_empty() {
            return update;
        }
        for (place, columns) in self.indexes.iter().enumerate() {
            self.view.index(columns, version, self.max_rows(place, budget));
        }
        let keys = paths.iter().map(|&(path, _)| reads.keys(path)).sum::<usize>();
        if let Some(changed) = self.view.between(self.version, version, self.held.len() + keys) {
            for (row, is_present) in changed {
                match (self.held.contains(&row), is_present) {
                    (false, true) if is_read(&row, paths, reads) => _ = update.gained.insert(row),
                    (true, false) => update.lost.push(row),
                    _ => {}
                }
            }
            return update;
        }
        let mut stays = vec![false; self.held.len()];
        for (path, columns) in paths {
            for row in self.view.find(version, columns, &reads.hashes(*path)).flatten() {
                match self.held.get_index_of(&row) {
                    Some(at) => stays[at] = true,
                    None => _ = update.gained.insert(row),
                }
            }
        }
        // A row that is no longer read was not searched for, and is left for eviction.
        let has_gone = |row: &&SharedRow| is_read(row, paths, reads) || !self.view.has(version, row);
        let missing = self.held.iter().zip(stays).filter(|(_, stays)| !stays).map(|(row, _)| row);
        update.lost.extend(missing.filter(has_gone).cloned());
        update
    }

    /// Advances to a version. Returns the changes of the table.
    pub fn advance(&mut self, version: u64, Update { gained, lost }: Update) -> Vec<Changes> {
        (self.version, self.size) = (version, self.view.size(version));
        vec![self.remove(lost), self.insert(gained)]
    }

    /// Holds some rows. Returns those that are new.
    pub fn insert(&mut self, rows: impl IntoIterator<Item = SharedRow>) -> Changes {
        let mut changes = ChangesBuilder::default();
        for row in rows {
            if let (at, true) = self.held.insert_full(row) {
                changes.push(Sign::Insert, Row::from_bytes(&self.held[at]));
            }
        }
        changes.finish()
    }

    /// Lets go of the rows that are no longer read, and returns their deletions. If a few reads are known to have ended,
    /// only their rows are looked at.
    pub fn evict(&mut self, ended: Option<&[(PathId, u32)]>, paths: Paths, reads: &ReadSet) -> Changes {
        // To look at a row that is held costs less than to search the view for a key.
        let ended = ended.filter(|ended| 2 * ended.len() < self.held.len());
        let all = self.held.iter().take_while(|_| ended.is_none());
        let mut doubtful = Vec::from_iter(all.filter(|row| !is_read(row, paths, reads)).cloned());
        for (path, columns) in paths.iter().take_while(|_| ended.is_some()) {
            let own = ended.into_iter().flatten().filter(|&&(of, hash)| of == *path && !reads.has(of, hash));
            let hashes = Vec::from_iter(own.map(|&(_, hash)| hash));
            doubtful.extend(self.view.find(self.version, columns, &hashes).flatten());
        }
        doubtful.retain(|row| ended.is_none() || !is_read(row, paths, reads));
        self.remove(doubtful)
    }

    /// Whether most of its keys are sure to be no longer read.
    pub fn has_many_keys(&self, reads: &ReadSet) -> bool {
        self.fetched.len().max(self.reported.len()) > 2 * reads.len()
    }

    /// Gives up the keys that are no longer read, once those are the majority. Only while no query runs.
    pub fn drop_unread_keys(&mut self, paths: Paths, reads: &ReadSet) {
        let is_unread = |&key: &u32| paths.iter().all(|&(path, _)| !reads.has(path, key));
        if self.fetched.len() > 2 * reads.len() {
            self.fetched.retain(|key| !is_unread(key));
            self.fetched.shrink_to_fit();
        }
        if self.reported.len() > 2 * reads.len() {
            self.dropped.extend(self.reported.extract_if(is_unread));
            self.reported.shrink_to_fit();
        }
    }

    /// How its keys have changed since the last call, in order.
    pub fn take_interests(&mut self, view: usize) -> impl Iterator<Item = Interest> + use<> {
        let (mut dropped, mut fetched) =
            (std::mem::take(&mut self.dropped), Vec::from_iter(std::mem::take(&mut self.fetched)));
        dropped.sort_unstable();
        fetched.sort_unstable();
        self.reported.extend(&fetched);
        let interest = move |begins| move |key| Interest { view, key, begins };
        dropped.into_iter().map(interest(false)).chain(fetched.into_iter().map(interest(true)))
    }

    fn remove(&mut self, rows: Vec<SharedRow>) -> Changes {
        let mut changes = ChangesBuilder::default();
        for row in rows.into_iter().filter(|row| self.held.swap_remove(row)) {
            changes.push(Sign::Delete, Row::from_bytes(&row));
        }
        if self.held.capacity() > 4 * self.held.len() {
            self.held.shrink_to(2 * self.held.len());
        }
        changes.finish()
    }

    fn is_free(&self, place: usize) -> bool {
        let is_narrow = |columns: &&Columns| columns.len() <= 1;
        is_narrow(&&self.indexes[place]) && self.indexes[..place].iter().filter(is_narrow).count() < FREE_INDEXES
    }

    /// The size of the view beyond which a budget is sure not to pay for an index and those before it.
    fn max_rows(&self, place: usize, budget: usize) -> usize {
        let charged = (0..=place).filter(|&place| !self.is_free(place)).count();
        if self.is_free(place) { usize::MAX } else { budget / (charged * INDEX_BYTES) }
    }
}

/// For how many of these indexes a tenant is charged.
fn charged<'a>(indexes: impl ExactSizeIterator<Item = &'a Columns>) -> usize {
    indexes.len() - indexes.filter(|columns| columns.len() <= 1).count().min(FREE_INDEXES)
}

fn is_read(row: &[u8], paths: Paths, reads: &ReadSet) -> bool {
    paths.iter().any(|(path, columns)| reads.has(*path, hash_key(row, columns)))
}
