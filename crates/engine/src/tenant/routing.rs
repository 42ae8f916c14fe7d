//! Routes the changed rows of views to the queries that have read their keys, and records what a running query reads.

use smallvec::SmallVec;

use crate::{
    budget::{BYTES_PER_WORK, COUNT_WORK, Meter, Metered, Size},
    parallel::{Parallelism, parallel_map},
    symbols::Symbols,
    table::{
        Table,
        hash::RowId,
        words::{BATCH_ROWS, gather},
    },
    tenant::{
        read_set::{QuerySlot, READ_BYTES, ReadSet},
        views::{AccessPath, PathId, Purpose, Views},
    },
};

/// Changed rows whose key a trigger has read.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Hit {
    slot: QuerySlot,
    trigger: u32,
    /// Where the rows start and end in [`Routes::rows`].
    rows: (usize, usize),
}

/// Which changed rows concern which queries.
#[derive(Default)]
pub(crate) struct Routes {
    /// In order.
    hits: Vec<Hit>,
    /// The rows of one key are together, and are listed once for all its readers.
    rows: Vec<RowId>,
}

/// The part of the routes that leads to one query.
#[derive(Clone, Copy, Default)]
pub(crate) struct Hits<'a> {
    hits: &'a [Hit],
    rows: &'a [RowId],
}

impl ReadSet {
    /// Finds the readers of the views' changes. Its work is at most in proportion to those changes and to the reads.
    pub fn route(
        &self,
        views: &Views,
        (symbols, parallelism): (&Symbols, Parallelism),
        meter: &mut Meter,
    ) -> Metered<Routes> {
        let table = |path: &AccessPath| &views.tables()[path.table as usize];
        let paths =
            || views.paths().filter(|(_, path)| path.purpose == Purpose::Read && !table(path).touched().is_empty());
        let parallelism = parallelism.for_rows(paths().map(|(_, path)| table(path).touched().len()).sum());
        let found =
            parallel_map(parallelism, paths(), |(id, path)| (id, self.read_changes(id, path, table(path), symbols)));
        let Routes { mut hits, mut rows } = Routes::default();
        for (id, (hashed, work)) in found {
            meter.spend(work)?;
            for same_key in hashed.chunk_by(|a, b| a.0 == b.0) {
                let start = rows.len();
                rows.extend(same_key.iter().map(|&(_, row)| row));
                for (slot, trigger) in self.readers(id, same_key[0].0) {
                    hits.push(Hit { slot, trigger, rows: (start, rows.len()) });
                    meter.spend(COUNT_WORK)?;
                }
            }
        }
        hits.sort_unstable();
        Ok(Routes { hits, rows })
    }

    /// The touched rows whose key is read along a path, in the order of their hashes, and the work of finding them.
    fn read_changes(
        &self,
        id: PathId,
        path: &AccessPath,
        table: &Table,
        symbols: &Symbols,
    ) -> (Vec<(u32, RowId)>, usize) {
        let (mut hashed, mut work) = (Vec::new(), 0);
        for rows in table.touched().chunks(BATCH_ROWS) {
            // With the hashes computed first, the cache misses of the searches overlap.
            let mut hashes = [0; BATCH_ROWS];
            for (&row, hash) in rows.iter().zip(&mut hashes) {
                let bytes;
                (*hash, bytes) = path.hash(gather(table.words(row), &path.offsets), symbols);
                work += 1 + bytes / BYTES_PER_WORK;
            }
            for (&row, hash) in rows.iter().zip(hashes) {
                if hashed.last().is_some_and(|&(last, _)| last == hash) || self.has(id, hash) {
                    hashed.push((hash, row));
                }
            }
        }
        hashed.sort_unstable();
        (hashed, work)
    }
}

impl Routes {
    /// The queries that have hits, in descending order.
    pub fn slots(&self) -> Vec<QuerySlot> {
        self.hits.chunk_by(|a, b| a.slot == b.slot).rev().map(|hits| hits[0].slot).collect()
    }

    /// From how many rows the joins of all queries start.
    pub fn rows(&self) -> usize {
        Hits { hits: &self.hits, rows: &self.rows }.rows()
    }

    pub fn to(&self, slot: QuerySlot) -> Hits<'_> {
        let rest = &self.hits[self.hits.partition_point(|hit| hit.slot < slot)..];
        Hits { hits: &rest[..rest.partition_point(|hit| hit.slot == slot)], rows: &self.rows }
    }
}

impl Hits<'_> {
    /// The changed rows that a trigger has to see.
    #[inline]
    pub fn of(self, trigger: usize) -> SmallVec<[RowId; 16]> {
        let mut rows = SmallVec::new();
        self.from(trigger).for_each(|hit| rows.extend_from_slice(&self.rows[hit.rows.0..hit.rows.1]));
        rows
    }

    /// Whether there are any.
    pub fn has(self, trigger: usize) -> bool {
        self.from(trigger).next().is_some()
    }

    /// How many all triggers have to see.
    pub fn rows(self) -> usize {
        self.hits.iter().map(|hit| hit.rows.1 - hit.rows.0).sum()
    }

    fn from(&self, trigger: usize) -> impl Iterator<Item = &Hit> {
        let rest = &self.hits[self.hits.partition_point(|hit| (hit.trigger as usize) < trigger)..];
        rest.iter().take_while(move |hit| hit.trigger as usize == trigger)
    }
}

/// One query's access to the views, during one run.
pub(crate) struct Reader<'a> {
    pub views: &'a mut Views,
    pub hits: Hits<'a>,
    pub slot: QuerySlot,
    pub reads: &'a mut ReadSet,
}

/// The same for one of several threads, which neither fetches nor records.
#[derive(Clone, Copy)]
pub(crate) struct SharedReader<'a> {
    pub views: &'a Views,
    pub hits: Hits<'a>,
    pub reads: &'a ReadSet,
}

/// A search that a run from scratch would now make (1), or no longer make (-1).
#[derive(Clone, Copy)]
pub(crate) struct ReadChange {
    pub path: PathId,
    pub hash: u32,
    pub trigger: u32,
    pub change: i32,
}

impl ReadChange {
    /// Hashes the key of a search, and charges for recording it.
    #[inline]
    pub fn new(
        (views, path): (&Views, PathId),
        key: impl Iterator<Item = u32>,
        (trigger, change): (u32, i64),
        symbols: &Symbols,
        meter: &mut Meter,
    ) -> Metered<ReadChange> {
        let (hash, bytes) = views.path(path).hash(key, symbols);
        meter.spend(COUNT_WORK + bytes / BYTES_PER_WORK)?;
        Ok(ReadChange { path, hash, trigger, change: change as i32 })
    }

    /// Whether it is the first to search a public view for its key.
    #[inline]
    pub fn needs_fetch(&self, views: &Views, reads: &ReadSet) -> bool {
        self.change > 0 && views.is_public(self.path) && !reads.has(self.path, self.hash)
    }

    /// The most memory that it takes, while it waits to be recorded or afterwards.
    pub fn size(&self) -> Size {
        Size::of_bytes(if self.change > 0 { READ_BYTES } else { size_of::<ReadChange>() })
    }
}

impl Reader<'_> {
    pub fn shared(&self) -> SharedReader<'_> {
        SharedReader { views: self.views, hits: self.hits, reads: self.reads }
    }

    /// Records a search for a key, and first fetches its rows if they are a public view's.
    #[inline]
    pub fn record(&mut self, read: ReadChange, symbols: &mut Symbols, meter: &mut Meter) -> Metered {
        if read.needs_fetch(self.views, self.reads) {
            self.views.fetch(read.path, &[read.hash], symbols, meter)?;
        }
        self.record_all([read], meter)
    }

    /// Records searches that need no fetch.
    #[inline]
    pub fn record_all(&mut self, reads: impl IntoIterator<Item = ReadChange>, meter: &mut Meter) -> Metered {
        let before = self.reads.bytes();
        self.reads.add_all(self.slot, reads);
        meter.grow(Size::of_bytes(self.reads.bytes() - before))
    }

    /// Fetches the keys of searches that are yet to be made. They count as read until the read set's next commit.
    pub fn fetch_ahead(&mut self, mut reads: Vec<ReadChange>, symbols: &mut Symbols, meter: &mut Meter) -> Metered {
        reads.retain(|read| read.needs_fetch(self.views, self.reads));
        reads.sort_unstable_by_key(|read| (read.path, read.hash, read.trigger));
        reads.dedup_by_key(|read| (read.path, read.hash));
        for reads in reads.chunk_by(|a, b| a.path == b.path).flat_map(|reads| reads.chunks(BATCH_ROWS)) {
            self.views.fetch(reads[0].path, &Vec::from_iter(reads.iter().map(|read| read.hash)), symbols, meter)?;
            self.reads.add_all(self.slot, reads.iter().map(|&read| ReadChange { change: 0, ..read }));
        }
        Ok(())
    }
}
