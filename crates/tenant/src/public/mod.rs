//! A public view: stored once for all the tenants that read it, under multi-version concurrency control.
//!
//! Tenants advance at their own pace, so it can be read at several *versions*. `history` says at which. A tenant copies
//! only the rows that its queries search for (see `cache`), and finds them in an `index` by the hash of a key.
//!
//! A version never changes once it is published, so what a reader finds does not depend on when it looks. Nobody holds
//! the lock for more than a [`Turn`]: behind a writer that waits, every reader waits too.

mod history;
mod index;
mod records;

use std::{
    collections::BTreeMap,
    ops::Bound::{Excluded, Included},
    sync::{Arc, Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard},
};

use cutwater_rows::{Changes, ChangesBuilder, Row};
use cutwater_store::table::{codec::PIECE_BYTES, hash::RowId};
use foldhash::fast::RandomState;
use indexmap::IndexSet;

use self::{
    history::Readable,
    index::Index,
    records::{Record, Records},
};

pub use self::history::Pin;
pub(crate) use self::index::{Columns, hash_key};

/// A turn at the lock goes through about so many rows, or so many bytes of them.
const TURN_ROWS: usize = 1024;
const TURN_BYTES: usize = 1 << 20;
/// A version lists no more keys than this.
const MAX_KEYS: usize = 1 << 18;

/// An encoded row, which is stored once however many hold it.
pub(crate) type SharedRow = Arc<[u8]>;
/// Their order depends on the calls alone, never on a hash.
pub(crate) type Rows = IndexSet<SharedRow, RandomState>;

/// A view that any number of tenants read, on any threads. A clone is the same view.
#[derive(Clone, Default)]
pub struct PublicView(Arc<Locks>);

/// They are taken in this order.
#[derive(Default)]
struct Locks {
    /// Held while versions are merged or restored, which takes many turns.
    history: Mutex<()>,
    /// Held while waiting for `versions`. Otherwise a writer could take turn after turn before one that waits has woken.
    turnstile: Mutex<()>,
    versions: RwLock<Versions>,
    readable: Mutex<Readable>,
}

#[derive(Default)]
struct Versions {
    records: Records,
    /// By version, the rows that were inserted or deleted there.
    changed: BTreeMap<u64, IndexSet<RowId, RandomState>>,
    indexes: BTreeMap<Columns, Index>,
    /// By version, the number of rows that it has. A version that is not listed has as many as the one before.
    sizes: BTreeMap<u64, usize>,
    latest: u64,
}

/// What a new version has changed.
pub struct Published {
    /// Of the [`Interest`](super::Interest)s that began before it, it concerns only those in one of these keys. Without
    /// any list, it concerns every reader.
    pub keys: Option<Vec<u32>>,
    /// The rows that it has gained and lost, from which a [`Pin`] can restore it.
    pub flips: Vec<Changes>,
}

/// What has been done under the lock since it was taken.
#[derive(Default)]
struct Turn {
    rows: usize,
    bytes: usize,
}

impl Turn {
    /// Counts a row that is also entered in so many indexes, or removed from them.
    fn count(&mut self, row: &[u8], indexes: usize) {
        self.rows += 1 + indexes;
        self.bytes += row.len() * (1 + indexes);
    }

    fn is_over(&self) -> bool {
        self.rows >= TURN_ROWS || self.bytes >= TURN_BYTES
    }
}

impl PublicView {
    /// Adds a version, with a number above all earlier ones. Its rows are counted, as a view is a union of sets.
    pub fn publish<'a>(&self, version: u64, changes: impl Iterator<Item = &'a Changes>) -> Published {
        let (mut changes, mut keys) = (changes.flat_map(Changes::iter).peekable(), Some(Vec::new()));
        let (mut size, mut flips, mut piece) = (self.size(version), Vec::new(), ChangesBuilder::default());
        while changes.peek().is_some() {
            let (mut versions, mut turn) = (self.write(), Turn::default());
            while let Some((sign, row)) = changes.next_if(|_| !turn.is_over()) {
                turn.count(row.as_bytes(), versions.indexes.len());
                if versions.count(version, row, sign.count()) {
                    size = size.strict_add_signed(sign.count() as isize);
                    piece.push(sign, row);
                    flips.extend((piece.size() >= PIECE_BYTES).then(|| piece.finish()));
                }
                let hashes = versions.indexes.keys().map(|columns| hash_key(row.as_bytes(), columns));
                keys.iter_mut().for_each(|keys| keys.extend(hashes.clone()));
            }
            // An index that has been outgrown is for its readers to pay for, or to give up.
            let is_outgrown = versions.stop_outgrown_indexes(size);
            keys.take_if(|keys| is_outgrown || keys.len() > MAX_KEYS);
        }
        let mut versions = self.write();
        if size != versions.size(version) {
            versions.sizes.insert(version, size);
        }
        versions.latest = version;
        drop(versions);
        if let Some(keys) = &mut keys {
            keys.sort_unstable();
            keys.dedup();
        }
        flips.extend((!piece.is_empty()).then(|| piece.finish()));
        Published { keys, flips }
    }

    /// How many rows it holds, of all versions together.
    pub fn held(&self) -> usize {
        self.read().records.len()
    }

    pub(crate) fn latest(&self) -> u64 {
        self.read().latest
    }

    /// How many rows a version has, be it readable or not, from the oldest readable one on.
    pub fn size(&self, version: u64) -> usize {
        self.read().size(version)
    }

    /// Whether a version has a row.
    pub(crate) fn has(&self, version: u64, row: &[u8]) -> bool {
        self.read().has(version, row)
    }

    /// The rows that may differ between two versions, each with whether the second has it. `None` if the first is no longer
    /// readable, or they are more than `most`.
    pub(crate) fn between(&self, from: u64, to: u64, most: usize) -> Option<Vec<(SharedRow, bool)>> {
        let versions = self.read();
        let lists = versions.changed.range((Excluded(from), Included(to))).map(|(_, rows)| rows);
        let is_listed = self.readable().contains(from) && lists.clone().map(IndexSet::len).sum::<usize>() <= most;
        let records = lists.flatten().map(|&id| &versions.records[id]);
        is_listed.then(|| records.map(|record| (record.row.clone(), record.is_in(to))).collect())
    }

    /// Whether a version may have inserted or deleted a row that is wanted. It looks at no more than a turn's worth.
    pub(crate) fn may_change(&self, version: u64, is_wanted: impl Fn(&[u8]) -> bool) -> bool {
        let (versions, mut turn) = (self.read(), Turn::default());
        let is_listed = [version.saturating_sub(1), version].into_iter().all(|version| self.is_readable(version));
        let mut rows = versions.changed.get(&version).into_iter().flatten().map(|&id| &versions.records[id].row);
        !is_listed
            || rows.any(|row| {
                turn.count(row, 0);
                turn.is_over() || is_wanted(row)
            })
    }

    fn read(&self) -> RwLockReadGuard<'_, Versions> {
        self.0.versions.try_read().unwrap_or_else(|_| {
            let _turnstile = self.0.turnstile.lock();
            self.0.versions.read().expect("a panic ends the process")
        })
    }

    fn write(&self) -> RwLockWriteGuard<'_, Versions> {
        let _turnstile = self.0.turnstile.lock();
        self.0.versions.write().expect("a panic ends the process")
    }
}

impl Versions {
    /// Whether a version has a row.
    fn has(&self, version: u64, row: &[u8]) -> bool {
        self.records.find(row).is_some_and(|id| self.records[id].is_in(version))
    }

    fn size(&self, version: u64) -> usize {
        self.sizes.range(..=version).next_back().map_or(0, |(_, &size)| size)
    }

    /// Counts a change. Returns whether that has inserted or deleted its row.
    fn count(&mut self, version: u64, row: Row<'_>, change: i64) -> bool {
        let id = self.hold(row);
        let count = &mut self.records.get_mut(id).count;
        *count += change;
        let flips = (*count > 0) != (*count - change > 0);
        self.flip(id, flips.then_some(version));
        flips
    }

    /// The number of a row, which is stored if it is not.
    fn hold(&mut self, row: Row<'_>) -> RowId {
        self.records.find(row.as_bytes()).unwrap_or_else(|| {
            let id = self.records.insert(row.as_bytes().into());
            for (columns, index) in self.indexes.iter_mut().filter(|(_, index)| index.follows()) {
                index.insert(hash_key(row.as_bytes(), columns), id);
            }
            id
        })
    }

    /// Gives a row a flip at each of these versions, or takes away the one that it has there. Frees it if no version
    /// has it afterwards.
    fn flip(&mut self, id: RowId, versions: impl IntoIterator<Item = u64>) {
        let Record { count, flips, .. } = self.records.get_mut(id);
        for version in versions {
            let changed = self.changed.entry(version).or_default();
            match flips.binary_search(&version) {
                Ok(place) => _ = (flips.remove(place), changed.swap_remove(&id)),
                Err(place) => _ = (flips.insert(place, version), changed.insert(id)),
            }
            if changed.is_empty() {
                self.changed.remove(&version);
            }
        }
        if flips.is_empty() && *count == 0 {
            let row = self.records.remove(id);
            self.indexes.iter_mut().for_each(|(columns, index)| index.remove(hash_key(&row, columns), id));
        }
    }
}
