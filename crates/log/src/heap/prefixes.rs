//! The way into a heap's rows by their leading columns: an ordered index on short hashes of the first three.
//!
//! It takes about three times the memory of the hash index, so a heap has none until a scope is first asked for. It is built a little at a
//! time, while the rows go on changing, and is never stored. It changes no result, as each row is read and compared.
//!
//! The rows that share those three are a *group*. A scope with more columns would read its whole group, so the first to do that *refines*
//! a large one: its rows get a further entry at a *level*, for the next three columns or for some later three. From then on any scope
//! within that level costs only its own rows.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{BuildHasher, Hash, Hasher},
    io,
};

use cutwater_protocol::log::Scope;
use cutwater_rows::Row;
use cutwater_runtime::IS_CRAMPED;
use foldhash::quality::RandomState;

use super::{
    Heap, RUN_BYTES, TableId, records, row_in,
    segments::{ID_BITS, RowId, Segments},
};

/// So many rows are indexed at once, in a few tenths of a second. A write that needs more waits outside the log.
pub(crate) const ROWS_INDEXED_AT_ONCE: u64 = if IS_CRAMPED { 8 } else { 1 << 20 };
/// How many bits an entry has of the hash of each leading column. The row's id follows them. Nobody can find two values that
/// collide by trying, and then have many rows read for a scope that has none.
const HASH_BITS: [u32; 3] = [28, 32, 32];
/// A group is not refined while it has no more than so many rows, whose blocks have no more than so many bytes.
const SMALL_GROUP: usize = if IS_CRAMPED { 1 } else { 16 };
const SMALL_GROUP_BYTES: usize = cutwater_runtime::kib(64);

type Entry = u128;

/// The hashes of a row's entries: that of its group, and one for each level at which that is refined.
#[derive(Default)]
pub(super) struct Hashes {
    group: u128,
    levels: Vec<(usize, u128)>,
}

pub(super) struct Prefixes {
    hasher: RandomState,
    /// By table and level. Every row has an entry at level 0.
    entries: BTreeMap<(TableId, usize), BTreeSet<Entry>>,
    /// The levels of each group that is refined.
    refined: BTreeMap<(TableId, u128), Vec<usize>>,
    /// The segments whose rows may be missing, the last first, each with its next block.
    unread: Vec<(usize, usize)>,
}

fn entry(hash: u128, RowId(id): RowId) -> Entry {
    hash << ID_BITS | u128::from(id)
}

impl Hashes {
    fn by_level(&self) -> impl Iterator<Item = (usize, u128)> {
        self.levels.iter().copied().chain([(0, self.group)])
    }
}

impl Prefixes {
    /// That of a row's three columns at a level. The first counts together with all before it.
    fn hash(&self, row: Row<'_>, level: usize) -> u128 {
        let (mut values, mut first) = (row.values(), self.hasher.build_hasher());
        values.by_ref().take(level * HASH_BITS.len() + 1).for_each(|value| value.hash(&mut first));
        let mut hashes = std::iter::once(first.finish()).chain(values.map(|value| self.hasher.hash_one(value)));
        let mut next = |bits| hashes.next().map_or(0, |hash| hash >> (u64::BITS - bits));
        HASH_BITS.into_iter().fold(0, |hash, bits| hash << bits | u128::from(next(bits)))
    }

    pub(super) fn hashes(&self, table: TableId, row: Row<'_>) -> Hashes {
        let group = self.hash(row, 0);
        let levels = self.refined.get(&(table, group)).into_iter().flatten();
        Hashes { group, levels: levels.map(|&level| (level, self.hash(row, level))).collect() }
    }

    pub(super) fn insert(&mut self, table: TableId, row: Row<'_>, id: RowId) {
        for (level, hash) in self.hashes(table, row).by_level() {
            self.entries.entry((table, level)).or_default().insert(entry(hash, id));
        }
    }

    pub(super) fn remove(&mut self, table: TableId, hashes: &Hashes, id: RowId) {
        for (level, hash) in hashes.by_level() {
            self.entries.get_mut(&(table, level)).map(|entries| entries.remove(&entry(hash, id)));
        }
        if !hashes.levels.is_empty() && self.ids((table, 0), hashes.group, HASH_BITS.len()).next().is_none() {
            self.refined.remove(&(table, hashes.group));
        }
    }

    pub(super) fn remove_table(&mut self, table: TableId) {
        self.entries.retain(|&(of, _), _| of != table);
        self.refined.retain(|&(of, _), _| of != table);
    }

    pub(super) fn is_whole(&self) -> bool {
        self.unread.is_empty()
    }

    /// The rows whose entries have a hash in so many of their columns. It is 0 in the others.
    fn ids(&self, key: (TableId, usize), hash: u128, columns: usize) -> impl Iterator<Item = RowId> {
        let free = HASH_BITS.iter().skip(columns).sum::<u32>();
        let range = entry(hash, RowId(0))..=entry(hash | ((1 << free) - 1), RowId((1 << ID_BITS) - 1));
        let entries = self.entries.get(&key).map(|entries| entries.range(range));
        entries.into_iter().flatten().map(|&entry| RowId(entry as u64 % (1 << ID_BITS)))
    }

    /// The rows of a table that may begin with a prefix, which is not empty. It must be whole.
    fn find(&mut self, segments: &mut Segments, table: TableId, prefix: Row<'_>) -> io::Result<Vec<RowId>> {
        let (columns, group) = (prefix.values().count(), self.hash(prefix, 0));
        let level = (columns - 1) / HASH_BITS.len();
        if self.refined.get(&(table, group)).is_none_or(|levels| !levels.contains(&level)) {
            let ids = Vec::from_iter(self.ids((table, 0), group, columns));
            let bytes = || ids.iter().map(|&id| segments.block_bytes(id)).sum::<usize>();
            if level == 0 || ids.len() <= SMALL_GROUP && bytes() <= SMALL_GROUP_BYTES {
                return Ok(ids);
            }
            let read = |id| Ok(entry(self.hash(row_in(segments.read(id)?), level), id));
            let new = ids.into_iter().map(read).collect::<io::Result<_>>()?;
            self.add((table, level), new);
            self.refined.entry((table, group)).or_default().push(level);
        }
        Ok(self.ids((table, level), self.hash(prefix, level), columns - level * HASH_BITS.len()).collect())
    }

    fn add(&mut self, key: (TableId, usize), mut new: Vec<Entry>) {
        new.sort_unstable();
        let entries = self.entries.entry(key).or_default();
        if new.len() > entries.len() { entries.append(&mut new.into_iter().collect()) } else { entries.extend(new) }
    }

    /// Indexes so many more runs of rows. A segment that has gone since, or has taken another's number, has none that are missing.
    pub(super) fn extend(&mut self, segments: &Segments, runs: usize) -> io::Result<()> {
        let mut found = BTreeMap::<_, Vec<_>>::new();
        for _ in 0..runs {
            let Some((number, block)) = self.unread.pop() else { break };
            let Some(segment) = segments.find(number) else { continue };
            let run = segment.run(block, RUN_BYTES)?;
            for ((table, row, _), &place) in records(&run.records).zip(&run.places) {
                found.entry(table).or_default().push(entry(self.hash(row, 0), RowId::new(number, place)));
            }
            self.unread.extend(run.next.map(|next| (number, next)));
        }
        found.into_iter().for_each(|(table, new)| self.add((table, 0), new));
        Ok(())
    }
}

impl Heap {
    /// Has [`Heap::tidy`] index the rows by their leading columns, unless that has begun.
    pub(crate) fn begin_indexing(&mut self) {
        self.prefixes.get_or_insert_with(|| Prefixes {
            hasher: RandomState::default(),
            entries: BTreeMap::new(),
            refined: BTreeMap::new(),
            unread: self.segments.iter().map(|(number, _)| (number, 0)).collect(),
        });
    }

    /// Whether it has finished.
    pub(crate) fn is_indexed(&self) -> bool {
        self.prefixes.as_ref().is_some_and(Prefixes::is_whole)
    }

    /// Does the rest at once, so that every later selection of a scope costs only its rows, however large the heap is.
    pub(crate) fn index_now(&mut self) -> io::Result<()> {
        self.begin_indexing();
        self.prefixes.as_mut().expect("it has just begun").extend(&self.segments, usize::MAX)
    }

    /// The rows that may be in a scope, in the order in which they lie.
    pub(super) fn candidates(&mut self, scope: &Scope) -> io::Result<Vec<RowId>> {
        self.index_now()?;
        let (prefixes, mut ids) = (self.prefixes.as_mut().expect("it has just been indexed"), Vec::new());
        for table in TableId::both(scope.relation) {
            match scope.is_whole() {
                true => ids.extend(prefixes.ids((table, 0), 0, 0)),
                false => ids.extend(prefixes.find(&mut self.segments, table, Row::from_bytes(&scope.prefix))?),
            }
        }
        ids.sort_unstable();
        Ok(ids)
    }

    /// Deletes the rows of a scope, and shows each to `gone`.
    pub(crate) fn clear_scope(&mut self, scope: &Scope, mut gone: impl FnMut(Row<'_>)) -> io::Result<()> {
        if scope.is_whole() {
            return self.clear(scope.relation, gone);
        }
        for id in self.candidates(scope)? {
            let record = self.segments.read(id)?;
            let (table_id, bytes) = (records(record).next().expect("a record").0, record.len());
            let row = row_in(record);
            if !scope.has(row) {
                continue;
            }
            gone(row);
            let table = self.tables.get_mut(&table_id).expect("the table of a live row");
            let hash = table.hash(row);
            table.index.remove(hash, id);
            (self.digest, table.rows) = (self.digest.wrapping_sub(table_id.digest(row)), table.rows - 1);
            self.prefixes
                .iter_mut()
                .for_each(|prefixes| prefixes.remove(table_id, &prefixes.hashes(table_id, row), id));
            self.segments.remove(id, bytes);
        }
        Ok(())
    }
}
