//! A source's rows: a heap of files that only grow, under a hash index in memory, as in Bitcask (Sheehy and Smith, 2010).
//!
//! ```text
//!   hash of a row, or of its key ─▶ index ─▶ id ─▶ segment, block, place ─▶ the row
//! ```
//!
//! Memory has a slot and a live bit for each row, and none of its bytes. A row is always read and compared before it counts as
//! found, so no collision gives a wrong answer. A cleaner moves the live rows out of sparse segments, as in a log-structured file
//! system. To [freeze](Heap::freeze) the heap copies nothing, and a checkpoint is only the live bits.
//!
//! Changing a row writes nothing. [`Heap::tidy`] does, and rows for which the disk has no room stay in memory.
//! The replicas of a log have the same rows, but not in the same order.

mod index;
mod loading;
mod prefixes;
mod repair;
mod segment;
mod segments;
mod selection;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, hash::BuildHasher, io, sync::Arc};

use cutwater_rows::{Changes, ChangesBuilder, Row, Sign};
use cutwater_runtime::kib;
use foldhash::quality::RandomState;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::{
    index::Index,
    prefixes::Prefixes,
    segment::{SEGMENT_BYTES, records},
    segments::{RowId, Segments},
};
pub(crate) use self::{
    loading::Loader,
    prefixes::ROWS_INDEXED_AT_ONCE,
    repair::{Fate, Hidden, Suspects},
    segment::{SavedSegment, Segment},
    segments::LARGE_ROW_BYTES,
    selection::Selection,
};
use crate::storage::LogFiles;

/// So much is written at a time, and read where all of a segment is.
pub(crate) const RUN_BYTES: usize = kib(256);
/// So much is listed at a time, as dictionaries pay only over many rows.
const LISTED_BYTES: usize = kib(2048);
/// The cleaner runs while the dead rows take more than half as much as the live ones, and this.
const SLACK_BYTES: u64 = kib(256) as u64;
/// Each start begins a segment. Those below this size are joined once there are more than so many.
const SMALL_SEGMENT_BYTES: usize = SEGMENT_BYTES / 32;
const SMALL_SEGMENTS: usize = 3;
/// So many runs are indexed at a time, in a few milliseconds.
const INDEXED_RUNS: usize = if cutwater_runtime::IS_CRAMPED { 1 } else { 4 };
/// A scratch heap keeps new rows in memory until they have this size. So the usual replay, of what follows a checkpoint, writes nothing.
const SCRATCH_BYTES: usize = cutwater_runtime::mib(16);
/// So many lookups have their cache misses together.
const LOOKUP_BATCH: usize = 64;

/// The rows of a relation that were written with a key, or those that were written without.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct TableId(usize);

impl TableId {
    fn new(relation: usize, key: Key<'_>) -> TableId {
        TableId(2 * relation + usize::from(key.is_some()))
    }

    fn both(relation: usize) -> [TableId; 2] {
        [TableId(2 * relation), TableId(2 * relation + 1)]
    }

    fn relation(self) -> usize {
        self.0 / 2
    }

    /// What a row adds to a [digest](Contents::digest). Snapshots hold those, so this may never change.
    fn digest(self, row: Row<'_>) -> u64 {
        xxh3_64_with_seed(row.as_bytes(), self.0 as u64)
    }
}

/// The indexes of a relation's key columns, if it has a key.
pub(crate) type Key<'a> = Option<&'a Vec<usize>>;

/// What a heap has, in brief.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Contents {
    /// The key of each, and how many rows it has.
    tables: BTreeMap<TableId, (Option<Vec<usize>>, u64)>,
    /// The size of all records.
    pub(crate) bytes: u64,
    /// The sum of their hashes. It tells files that are whole but wrong.
    pub(crate) digest: u64,
}

/// A heap as it was at some time. It can be read on any thread, whatever becomes of the heap.
#[derive(Default)]
pub(crate) struct Frozen {
    pub(crate) contents: Contents,
    pub(crate) segments: Vec<Arc<Segment>>,
}

/// The digest of some records.
pub(crate) fn digest_of(bytes: &[u8]) -> u64 {
    records(bytes).fold(0, |sum, (table, row, _)| sum.wrapping_add(table.digest(row)))
}

/// By default it has no files, and keeps all new rows in memory.
#[derive(Default)]
pub(crate) struct Heap {
    files: Option<LogFiles>,
    /// Where one without files of its own may put its new rows.
    scratch: Option<LogFiles>,
    tables: BTreeMap<TableId, Table>,
    segments: Segments,
    digest: u64,
    prefixes: Option<Prefixes>,
    /// The segments that are being emptied, the last first, each with its next block.
    cleaning: Vec<(usize, usize)>,
    /// Whether the last attempt to write found no room.
    lacks_room: bool,
    /// The rows that have been announced and not yet looked up.
    announced: Vec<(TableId, u64)>,
    would_wait: bool,
}

struct Table {
    key: Option<Vec<usize>>,
    index: Index,
    rows: u64,
    hasher: RandomState,
    /// The key of the row that was hashed last, and that of the one it was compared with.
    keys: [Vec<u8>; 2],
}

impl Table {
    fn new(key: Key<'_>, room: u64) -> Table {
        let (hasher, keys) = Default::default();
        Table { key: key.cloned(), index: Index::with_room(room), rows: 0, hasher, keys }
    }

    fn hash(&mut self, row: Row<'_>) -> u64 {
        self.hasher.hash_one(identity(&self.key, row, &mut self.keys[0]))
    }

    /// Finds the row with the same [identity] as one that has this hash, and shows its record to `take`.
    fn find<T>(
        &mut self,
        segments: &mut Segments,
        hash: u64,
        row: Row<'_>,
        take: impl FnOnce(&[u8]) -> T,
    ) -> io::Result<Option<(RowId, T)>> {
        let Table { key, index, keys: [own, other], .. } = self;
        for candidate in index.candidates(hash) {
            let record = segments.read(candidate)?;
            if identity(key, row_in(record), other) == identity(key, row, own) {
                return Ok(Some((candidate, take(record))));
            }
        }
        Ok(None)
    }
}

/// What no two rows of a table share: the key, or without one the whole row.
fn identity<'a>(key: &Option<Vec<usize>>, row: Row<'a>, buffer: &'a mut Vec<u8>) -> &'a [u8] {
    let Some(columns) = key else { return row.as_bytes() };
    row.project(columns, buffer);
    buffer
}

fn row_in(record: &[u8]) -> Row<'_> {
    records(record).next().expect("a record").1
}

impl Heap {
    /// An empty heap, whose files are numbered from a random `nonce` on. So it shares no name with another of its log.
    pub(crate) fn new(files: LogFiles, nonce: u64) -> Heap {
        Heap { files: Some(files), segments: Segments::new(nonce), ..Heap::default() }
    }

    /// An empty heap that is read and then dropped. It cleans nothing, and its files have no names, so that they go with it.
    pub(crate) fn scratch(files: LogFiles) -> Heap {
        Heap { scratch: Some(files), ..Heap::default() }
    }

    /// Inserts or deletes a row, and shows `changed` the rows that go and come. With a key an insert is an upsert, and in a delete
    /// null matches any value.
    pub(crate) fn change(
        &mut self,
        table: (usize, Key<'_>),
        sign: Sign,
        row: Row<'_>,
        changed: impl FnMut(Sign, Row<'_>),
    ) -> io::Result<()> {
        self.change_if(table, sign, row, |old| row.matches(old), changed)
    }

    /// The same, but a delete takes the row with its key only if that `matches`.
    pub(crate) fn change_if(
        &mut self,
        (relation, key): (usize, Key<'_>),
        sign: Sign,
        row: Row<'_>,
        matches: impl Fn(Row<'_>) -> bool,
        mut changed: impl FnMut(Sign, Row<'_>),
    ) -> io::Result<()> {
        let id = TableId::new(relation, key);
        let table = self.tables.entry(id).or_insert_with(|| Table::new(key, 0));
        let hash = table.hash(row);
        let found = table.find(&mut self.segments, hash, row, |record| {
            let old = row_in(record);
            let goes = if sign == Sign::Insert { old != row } else { key.is_none() || matches(old) };
            goes.then(|| {
                changed(Sign::Delete, old);
                (id.digest(old), record.len(), self.prefixes.as_ref().map(|it| it.hashes(id, old)).unwrap_or_default())
            })
        })?;
        let Table { index, rows, .. } = table;
        let gone = match found {
            None => None,
            Some((_, None)) => return Ok(()),
            Some((old, Some((digest, bytes, leading)))) => {
                self.prefixes.iter_mut().for_each(|prefixes| prefixes.remove(id, &leading, old));
                (self.digest, *rows) = (self.digest.wrapping_sub(digest), *rows - 1);
                self.segments.remove(old, bytes);
                Some(old)
            }
        };
        let new = (sign == Sign::Insert).then(|| self.segments.append(id, row));
        match (gone, new) {
            (None, None) => {}
            (Some(old), None) => index.remove(hash, old),
            (None, Some(new)) => index.insert(hash, new),
            (Some(old), Some(new)) => index.replace(hash, old, new),
        }
        if let Some(new) = new {
            self.prefixes.iter_mut().for_each(|prefixes| prefixes.insert(id, row, new));
            (self.digest, *rows) = (self.digest.wrapping_add(id.digest(row)), *rows + 1);
            changed(Sign::Insert, row);
        }
        Ok(())
    }

    /// The row with the same key as this one, or without a key the row itself, if it is there.
    pub(crate) fn find(&mut self, (relation, key): (usize, Key<'_>), row: Row<'_>) -> io::Result<Option<Vec<u8>>> {
        let Some(table) = self.tables.get_mut(&TableId::new(relation, key)) else { return Ok(None) };
        let hash = table.hash(row);
        Ok(table.find(&mut self.segments, hash, row, |record| row_in(record).as_bytes().to_vec())?.map(|(_, row)| row))
    }

    /// Deletes all rows of a relation, and shows each to `gone`.
    pub(crate) fn clear(&mut self, relation: usize, mut gone: impl FnMut(Row<'_>)) -> io::Result<()> {
        for (table, Table { index, .. }) in self.tables.extract_if(.., |table, _| table.relation() == relation) {
            self.prefixes.iter_mut().for_each(|prefixes| prefixes.remove_table(table));
            for id in index.into_ids() {
                let record = self.segments.read(id)?;
                let (row, bytes) = (row_in(record), record.len());
                gone(row);
                self.digest = self.digest.wrapping_sub(table.digest(row));
                self.segments.remove(id, bytes);
            }
        }
        Ok(())
    }

    /// Inserts all rows of another heap.
    pub(crate) fn insert_all(&mut self, other: &Heap) -> io::Result<()> {
        for run in other.segments.iter().flat_map(|(_, segment)| segment.clone().runs(RUN_BYTES)) {
            for (table, row, _) in records(&run?.records) {
                self.change((table.relation(), other.tables[&table].key.as_ref()), Sign::Insert, row, |_, _| {})?;
            }
            self.tidy(0)?;
        }
        Ok(())
    }

    /// Gives a relation that has no rows its key.
    pub(crate) fn add_table(&mut self, (relation, key): (usize, Key<'_>)) {
        self.tables.insert(TableId::new(relation, key), Table::new(key, 0));
    }

    /// Lets the relations without rows have other keys.
    pub(crate) fn forget_empty_tables(&mut self) {
        self.tables.retain(|_, table| table.rows > 0);
    }

    /// Says that a row is about to change, so that the reads of many overlap.
    pub(crate) fn announce(&mut self, (relation, key): (usize, Key<'_>), row: Row<'_>) {
        let id = TableId::new(relation, key);
        // An entry before this one may yet replace the table.
        if let Some(table) = self.tables.get_mut(&id).filter(|table| table.key.as_ref() == key) {
            self.announced.push((id, table.hash(row)));
            self.segments.announced_bytes += row.as_bytes().len();
        }
        if self.announced.len() == LOOKUP_BATCH {
            self.would_wait = !self.prefetch();
        }
    }

    /// Fetches what the announced changes will read, and returns whether they can do without waiting for the disk.
    pub(crate) fn prefetch(&mut self) -> bool {
        for same in self.announced.chunk_by(|one, other| one.0 == other.0) {
            let (index, hashes) = (&self.tables[&same[0].0].index, same.iter().map(|&(_, hash)| hash));
            index.touch(hashes.clone());
            hashes
                .flat_map(|hash| index.candidates(hash))
                .for_each(|id| self.would_wait |= !self.segments.prefetch(id));
        }
        self.announced.clear();
        !std::mem::take(&mut self.would_wait)
    }

    /// Frees what was prefetched.
    pub(crate) fn forget_reads(&mut self) {
        self.segments.forget_reads();
    }

    /// Whether [`Heap::tidy`] has something to do.
    pub(crate) fn is_untidy(&self) -> bool {
        let is_indexing = self.prefixes.as_ref().is_some_and(|prefixes| !prefixes.is_whole());
        self.files.is_some() && (self.segments.appended_bytes >= RUN_BYTES || self.is_cleaning() || is_indexing)
    }

    /// Whether it has too many dead rows, and the room to do something about it.
    pub(crate) fn is_cleaning(&self) -> bool {
        let is_sparse = self.segments.dead_bytes > self.segments.live_bytes / 2 + SLACK_BYTES;
        !self.lacks_room && (is_sparse || !self.cleaning.is_empty())
    }

    /// Indexes, cleans and writes a little, and enough to keep up with entries of so many bytes. This may wait for the disk.
    pub(crate) fn tidy(&mut self, applied_bytes: usize) -> io::Result<()> {
        self.forget_reads();
        if let Some(prefixes) = &mut self.prefixes {
            prefixes.extend(&self.segments, INDEXED_RUNS)?;
        }
        for _ in 0..=4 * applied_bytes / RUN_BYTES {
            if self.files.is_some() && self.is_cleaning() {
                self.clean()?;
            }
            if self.segments.appended_bytes >= RUN_BYTES {
                self.write()?;
            }
        }
        Ok(())
    }

    /// Writes all rows to the files, as a checkpoint needs, and returns whether there was room.
    pub(crate) fn flush(&mut self) -> io::Result<bool> {
        self.segments.end_block();
        self.write().map(|()| !self.lacks_room)
    }

    pub(crate) fn freeze(&self) -> Frozen {
        let tables = self.tables.iter().filter(|(_, table)| table.rows > 0 || table.key.is_some());
        let tables = tables.map(|(&id, table)| (id, (table.key.clone(), table.rows))).collect();
        let segments = self.segments.iter().map(|(_, segment)| segment).filter(|it| it.live_bytes > 0).cloned();
        Frozen { contents: Contents { tables, bytes: self.bytes(), digest: self.digest }, segments: segments.collect() }
    }

    /// The rows that are wanted, as inserts, a few of one relation at a time.
    pub(crate) fn rows(
        &self,
        is_wanted: impl Fn(usize, Row<'_>) -> bool,
    ) -> impl Iterator<Item = io::Result<(usize, Changes)>> {
        self.segments.iter().flat_map(|(_, segment)| segment.clone().runs(LISTED_BYTES)).flat_map(move |run| {
            let (mut lists, bytes) = match run {
                Ok(run) => (BTreeMap::<_, ChangesBuilder>::new(), run.records),
                Err(error) => return vec![Err(error)],
            };
            for (table, row, _) in records(&bytes).filter(|&(table, row, _)| is_wanted(table.relation(), row)) {
                lists.entry(table.relation()).or_default().push(Sign::Insert, row);
            }
            lists.into_iter().map(|(relation, mut rows)| Ok((relation, rows.finish()))).collect()
        })
    }

    /// How many rows each relation has that has any.
    pub(crate) fn rows_by_relation(&self) -> impl Iterator<Item = (usize, u64)> {
        self.tables.iter().map(|(id, table)| (id.relation(), table.rows)).filter(|&(_, rows)| rows > 0)
    }

    /// The size of its rows, with about two bytes for each.
    pub(crate) fn bytes(&self) -> u64 {
        self.segments.live_bytes
    }

    /// A random number that only this replica knows.
    pub(crate) fn nonce(&self) -> u64 {
        self.segments.next_file
    }

    pub(crate) fn digest(&self) -> u64 {
        self.digest
    }

    fn write(&mut self) -> io::Result<()> {
        let dead = self.segments.iter().filter(|(_, segment)| segment.live_bytes == 0).map(|(number, _)| number);
        for number in Vec::from_iter(dead) {
            self.cleaning.retain(|&(other, _)| other != number);
            self.segments.discard(number);
        }
        self.lacks_room = !match (&self.files, &self.scratch) {
            (Some(files), _) => self.segments.write(|segment| segment.write(files, LogFiles::create_row_file))?,
            (None, Some(files)) if self.segments.appended_bytes >= SCRATCH_BYTES => self.segments.write(|segment| {
                // The last of the disk is for the logs.
                files.disk.check_room_to_compact((segment.writable_bytes() + SCRATCH_BYTES) as u64)?;
                segment.write(files, |files, _| files.create_scratch_file())
            })?,
            (None, _) => false,
        };
        Ok(())
    }

    /// Moves one run of rows out of the segment that is the furthest beyond its share of dead ones.
    fn clean(&mut self) -> io::Result<()> {
        let (number, block) = self.cleaning.pop().unwrap_or_else(|| {
            let excess = |(_, it): &(usize, &Arc<Segment>)| it.dead_bytes as i64 - it.live_bytes as i64 / 2;
            (self.segments.iter().max_by_key(excess).expect("a segment with the dead rows").0, 0)
        });
        self.segments.close(number);
        let run = self.segments.get(number).run(block, RUN_BYTES)?;
        for ((table_id, row, record), &place) in records(&run.records).zip(&run.places) {
            let table = self.tables.get_mut(&table_id).expect("the table of a live row");
            let (hash, old) = (table.hash(row), RowId::new(number, place));
            let new = self.segments.append(table_id, row);
            table.index.replace(hash, old, new);
            if let Some(prefixes) = &mut self.prefixes {
                prefixes.insert(table_id, row, new);
                prefixes.remove(table_id, &prefixes.hashes(table_id, row), old);
            }
            self.segments.remove(old, record.len());
        }
        match run.next {
            Some(next) => self.cleaning.push((number, next)),
            None => self.segments.discard(number),
        }
        Ok(())
    }
}
