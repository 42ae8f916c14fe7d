//! The way into a heap's rows by their leading columns: an ordered index on short hashes of the first three.
//!
//! It takes about three times the memory of the hash index, so a heap has none until a scope is first asked for. It is built a little at a
//! time, while the rows go on changing, and is never stored. It changes no result, as each row is read and compared.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::BuildHasher,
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

type Entry = u128;

pub(super) struct Prefixes {
    hasher: RandomState,
    tables: BTreeMap<TableId, BTreeSet<Entry>>,
    /// The segments whose rows may be missing, the last first, each with its next block.
    unread: Vec<(usize, usize)>,
}

fn entry(hash: u128, RowId(id): RowId) -> Entry {
    hash << ID_BITS | u128::from(id)
}

impl Prefixes {
    /// That of a row's leading columns.
    pub(super) fn hash(&self, row: Row<'_>) -> u128 {
        let mut values = row.values();
        let mut next = |bits| values.next().map_or(0, |value| self.hasher.hash_one(value) >> (u64::BITS - bits));
        HASH_BITS.into_iter().fold(0, |hash, bits| hash << bits | u128::from(next(bits)))
    }

    pub(super) fn insert(&mut self, table: TableId, row: Row<'_>, id: RowId) {
        let entry = entry(self.hash(row), id);
        self.tables.entry(table).or_default().insert(entry);
    }

    pub(super) fn remove(&mut self, table: TableId, hash: u128, id: RowId) {
        self.tables.get_mut(&table).map(|entries| entries.remove(&entry(hash, id)));
    }

    pub(super) fn remove_table(&mut self, table: TableId) {
        self.tables.remove(&table);
    }

    pub(super) fn is_whole(&self) -> bool {
        self.unread.is_empty()
    }

    /// The rows that may be in a scope, in the order in which they lie.
    pub(super) fn candidates(&self, scope: &Scope) -> Vec<RowId> {
        let prefix = Row::from_bytes(&scope.prefix);
        let (least, free) = (self.hash(prefix), HASH_BITS.iter().skip(prefix.values().count()).sum::<u32>());
        let range = entry(least, RowId(0))..=entry(least | ((1 << free) - 1), RowId((1 << ID_BITS) - 1));
        let tables = self.tables.iter().filter(|(table, _)| table.relation() == scope.relation);
        let id = |&entry: &Entry| RowId(entry as u64 % (1 << ID_BITS));
        let mut ids = Vec::from_iter(tables.flat_map(|(_, entries)| entries.range(range.clone())).map(id));
        ids.sort_unstable();
        ids
    }

    /// Indexes so many more runs of rows. A segment that has gone since, or has taken another's number, has none that are missing.
    pub(super) fn extend(&mut self, segments: &Segments, runs: usize) -> io::Result<()> {
        let mut found = BTreeMap::<_, Vec<_>>::new();
        for _ in 0..runs {
            let Some((number, block)) = self.unread.pop() else { break };
            let Some(segment) = segments.find(number) else { continue };
            let run = segment.run(block, RUN_BYTES)?;
            for ((table, row, _), &place) in records(&run.records).zip(&run.places) {
                found.entry(table).or_default().push(entry(self.hash(row), RowId::new(number, place)));
            }
            self.unread.extend(run.next.map(|next| (number, next)));
        }
        for (table, mut new) in found {
            new.sort_unstable();
            let entries = self.tables.entry(table).or_default();
            if new.len() > entries.len() { entries.append(&mut new.into_iter().collect()) } else { entries.extend(new) }
        }
        Ok(())
    }
}

impl Heap {
    /// Has [`Heap::tidy`] index the rows by their leading columns, unless that has begun.
    pub(crate) fn begin_indexing(&mut self) {
        self.prefixes.get_or_insert_with(|| Prefixes {
            hasher: RandomState::default(),
            tables: BTreeMap::new(),
            unread: self.segments.iter().map(|(number, _)| (number, 0)).collect(),
        });
    }

    /// Whether it has finished.
    pub(crate) fn is_indexed(&self) -> bool {
        self.prefixes.as_ref().is_some_and(Prefixes::is_whole)
    }

    /// Does the rest at once.
    pub(super) fn finish_indexing(&mut self) -> io::Result<&Prefixes> {
        self.begin_indexing();
        let prefixes = self.prefixes.as_mut().expect("it has just begun");
        prefixes.extend(&self.segments, usize::MAX)?;
        Ok(prefixes)
    }

    /// Has every later selection of a scope cost only its rows, however large the heap is.
    pub(crate) fn index_now(&mut self) -> io::Result<()> {
        self.finish_indexing().map(drop)
    }

    /// Deletes the rows of a scope, and shows each to `gone`.
    pub(crate) fn clear_scope(&mut self, scope: &Scope, mut gone: impl FnMut(Row<'_>)) -> io::Result<()> {
        if scope.is_whole() {
            return self.clear(scope.relation, gone);
        }
        for id in self.finish_indexing()?.candidates(scope) {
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
            self.prefixes.iter_mut().for_each(|prefixes| prefixes.remove(table_id, prefixes.hash(row), id));
            self.segments.remove(id, bytes);
        }
        Ok(())
    }
}
