//! Routes the changed rows of views to the queries that have read their keys, and records what a running query reads.

use cutwater_engine::{
    budget::{COUNT_WORK, Meter, Metered, Size},
    eval::store::Store,
    views::{Hit, Hits, KeySearch, PathId, ReadChange, Reader, Reads, Recorder},
};
use cutwater_store::{
    parallel::{Parallelism, parallel_map},
    symbols::Symbols,
    table::{
        Table,
        hash::RowId,
        words::{BATCH_ROWS, borrow, few, word_at},
    },
};
use foldhash::HashMap;
use smallvec::SmallVec;

use crate::{
    read_keys::Count,
    read_set::{QuerySlot, ReadSet},
    views::{AccessPath, Purpose, Views},
};

/// A key that is read more often than this weighs on how large a run is expected to be.
const FEW_READS: i32 = 256;
/// A key's rows are copied for no more readers than this, and all rows of a path no more than so many times.
const FEW_READERS: usize = 16;
const COPIES_PER_ROW: usize = 4;
/// The hash of a key without columns.
const EMPTY_KEY: u32 = 0;
/// How many keys of a public view are fetched at once.
const FETCHED_KEYS: usize = 64;

/// Which changed rows concern which queries.
#[derive(Default)]
pub(crate) struct Routes {
    /// In order.
    hits: Vec<Hit>,
    rows: Vec<RowId>,
    /// In order, the queries that read a changed key very often, as a group does for its members, with how often.
    fan_outs: Vec<(QuerySlot, usize)>,
}

/// The changed rows that are read along one path.
#[derive(Default)]
struct PathRoutes {
    /// Most keys have few readers, and each of those gets a copy. That needs no sorting, and keeps the order of the records.
    by_reader: HashMap<(QuerySlot, u32), SmallVec<[RowId; 4]>>,
    /// The other rows, in the order of their keys' hashes.
    by_key: Vec<(u32, RowId)>,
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
            views.paths().filter(|(_, path)| path.purpose == Purpose::Read && !table(path).touched().is_empty());
        let paths = few(paths);
        let parallelism = parallelism.for_rows(paths.iter().map(|(_, path)| table(path).touched().len()).sum());
        let found = parallel_map(parallelism, &paths, |&(id, path)| self.route_along(id, path, table(path), symbols));
        let mut routes = Routes::default();
        for ((id, path), PathRoutes { by_reader, by_key }) in paths.into_iter().zip(found) {
            let touched = table(path).touched();
            meter.spend(touched.len())?;
            if path.offsets.is_empty() && self.has(id, EMPTY_KEY) {
                routes.share(touched.iter().copied(), self.counted_readers(id, EMPTY_KEY), meter)?;
            }
            for same in by_key.chunk_by(|a, b| a.0 == b.0) {
                routes.share(same.iter().map(|&(_, row)| row), self.counted_readers(id, same[0].0), meter)?;
            }
            for ((slot, trigger), rows) in by_reader {
                routes.share(rows.iter().copied(), [(slot, trigger, 1)].into_iter(), meter)?;
            }
        }
        routes.hits.sort_unstable();
        routes.fan_outs.sort_unstable();
        Ok(routes)
    }

    /// The touched rows whose key is read along a path, if that has any columns.
    fn route_along(&self, id: PathId, path: &AccessPath, table: &Table, symbols: &Symbols) -> PathRoutes {
        let (mut routes, mut room) = (PathRoutes::default(), COPIES_PER_ROW * table.touched().len() + FEW_READERS);
        if path.offsets.is_empty() || self.is_unread(id) {
            return routes;
        }
        for mut rows in table.touched().chunks(BATCH_ROWS) {
            // With the hashes computed first, the cache misses of the searches overlap.
            let hashes = path.hashes(&borrow(&table.columns(rows, path.offsets.iter().copied())), symbols);
            self.prefetch(id, &hashes);
            for same in hashes.chunk_by(|a, b| a == b) {
                let run = if hashes.len() == 1 { rows } else { rows.split_off(..same.len()).expect("a row for each") };
                let readers = self.counted_readers(id, same[0]);
                // A key that is read very often counts as one of many readers.
                let weight = |(.., reads): (_, _, Count)| if reads > FEW_READS { FEW_READERS + 1 } else { 1 };
                match readers.clone().take(FEW_READERS + 1).map(weight).sum() {
                    0 => {}
                    few @ ..=FEW_READERS if few * run.len() <= room => {
                        room -= few * run.len();
                        for (slot, trigger, _) in readers {
                            let list = routes.by_reader.entry((slot, trigger)).or_default();
                            if let &[row] = run { list.push(row) } else { list.extend_from_slice(run) }
                        }
                    }
                    _ => routes.by_key.extend(run.iter().map(|&row| (same[0], row))),
                }
            }
        }
        routes.by_key.sort_unstable();
        routes
    }
}

impl Routes {
    /// Lists some rows once for all their readers. A few readers cost no work, so that does not depend on how their rows were listed.
    fn share(
        &mut self,
        rows: impl Iterator<Item = RowId>,
        readers: impl Iterator<Item = (QuerySlot, u32, Count)>,
        meter: &mut Meter,
    ) -> Metered {
        let start = self.rows.len();
        self.rows.extend(rows);
        for (number, (slot, trigger, count)) in readers.enumerate() {
            self.fan_outs.extend((count > FEW_READS).then_some((slot, count as usize)));
            self.hits.push(Hit { query: slot, trigger, rows: (start, self.rows.len()) });
            meter.spend(if number < FEW_READERS { 0 } else { COUNT_WORK })?;
        }
        Ok(())
    }

    /// The queries that have hits, in descending order.
    pub fn slots(&self) -> Vec<QuerySlot> {
        self.hits.chunk_by(|a, b| a.query == b.query).rev().map(|hits| hits[0].query).collect()
    }

    /// From how many rows the joins of all queries start, or to how many they are known to lead.
    pub fn rows(&self) -> usize {
        Hits { hits: &self.hits, rows: &self.rows }.rows() + self.fan_outs.iter().map(|(_, count)| count).sum::<usize>()
    }

    /// The same for one query.
    pub fn rows_of(&self, slot: QuerySlot) -> usize {
        let rest = &self.fan_outs[self.fan_outs.partition_point(|&(query, _)| query < slot)..];
        self.to(slot).rows() + rest.iter().map_while(|&(query, count)| (query == slot).then_some(count)).sum::<usize>()
    }

    pub fn to(&self, slot: QuerySlot) -> Hits<'_> {
        let rest = &self.hits[self.hits.partition_point(|hit| hit.query < slot)..];
        Hits { hits: &rest[..rest.partition_point(|hit| hit.query == slot)], rows: &self.rows }
    }
}

/// Records what one query reads. During its run the engine has the store of the `views`.
pub(crate) struct QueryRecorder<'a> {
    pub views: &'a mut Views,
    pub reads: &'a mut ReadSet,
    pub slot: QuerySlot,
}

/// What all queries have read, for those that run side by side.
pub(crate) struct AllReads<'a> {
    pub views: &'a Views,
    pub reads: &'a ReadSet,
}

impl AllReads<'_> {
    fn hash(
        &self,
        search: &KeySearch,
        symbols: &Symbols,
        meter: &mut Meter,
    ) -> Metered<impl Iterator<Item = ReadChange> + use<>> {
        let &KeySearch { path, keys, count, trigger, change } = search;
        meter.spend(COUNT_WORK * count)?;
        let hashes = self.views.path(path).hashes(keys, symbols);
        self.reads.prefetch(path, &hashes);
        Ok((0..count).map(move |at| ReadChange { path, hash: word_at(&hashes, at), trigger, change }))
    }

    /// Whether a search is the first of a public view for its key.
    #[inline]
    fn needs_fetch(&self, read: &ReadChange) -> bool {
        read.change > 0 && self.views.is_public(read.path) && !self.reads.has(read.path, read.hash)
    }
}

impl Reads for AllReads<'_> {
    fn is_public(&self, path: PathId) -> bool {
        self.views.is_public(path)
    }

    fn prepare(&self, search: &KeySearch, symbols: &Symbols, meter: &mut Meter) -> Metered<Vec<(ReadChange, bool)>> {
        Ok(self.hash(search, symbols, meter)?.map(|read| (read, self.needs_fetch(&read))).collect())
    }
}

impl Reads for QueryRecorder<'_> {
    fn is_public(&self, path: PathId) -> bool {
        self.views.is_public(path)
    }

    fn prepare(&self, search: &KeySearch, symbols: &Symbols, meter: &mut Meter) -> Metered<Vec<(ReadChange, bool)>> {
        self.all().prepare(search, symbols, meter)
    }
}

impl Recorder for QueryRecorder<'_> {
    fn record(
        &mut self,
        search: &KeySearch,
        (store, symbols): (&mut Store, &mut Symbols),
        meter: &mut Meter,
    ) -> Metered {
        let reads = self.all().hash(search, symbols, meter)?;
        if search.change < 0 || !self.views.is_public(search.path) {
            return self.add(reads, meter);
        }
        let reads = Vec::from_iter(reads);
        let mut missing =
            Vec::from_iter(reads.iter().filter(|read| self.all().needs_fetch(read)).map(|read| read.hash));
        missing.sort_unstable();
        missing.dedup();
        for hashes in missing.chunks(FETCHED_KEYS) {
            self.views.fetch(store, (search.path, hashes), symbols, meter)?;
        }
        self.add(reads, meter)
    }
}

impl QueryRecorder<'_> {
    /// Lends the engine the views for a run.
    pub fn lend<T>(&mut self, hits: Hits, run: impl FnOnce(&mut Reader) -> T) -> T {
        let mut store = std::mem::take(&mut self.views.store);
        let ran = run(&mut Reader { store: &mut store, hits, recorder: self });
        self.views.store = store;
        ran
    }

    /// Fetches the keys of searches that are yet to be made. They count as read until the read set's next commit.
    pub fn fetch_ahead(&mut self, mut reads: Vec<ReadChange>, symbols: &mut Symbols, meter: &mut Meter) -> Metered {
        reads.retain(|read| self.all().needs_fetch(read));
        reads.sort_unstable_by_key(|read| (read.path, read.hash, read.trigger));
        reads.dedup_by_key(|read| (read.path, read.hash));
        let mut store = std::mem::take(&mut self.views.store);
        let mut batches = reads.chunk_by(|a, b| a.path == b.path).flat_map(|reads| reads.chunks(FETCHED_KEYS));
        let fetched = batches.try_for_each(|reads| {
            let hashes = Vec::from_iter(reads.iter().map(|read| read.hash));
            self.views.fetch(&mut store, (reads[0].path, &hashes), symbols, meter)?;
            self.reads.add_all(self.slot, reads.iter().map(|&read| ReadChange { change: 0, ..read }));
            Ok(())
        });
        self.views.store = store;
        fetched
    }

    #[inline]
    fn add(&mut self, reads: impl IntoIterator<Item = ReadChange>, meter: &mut Meter) -> Metered {
        let before = self.reads.bytes();
        self.reads.add_all(self.slot, reads);
        meter.grow(Size::of_bytes(self.reads.bytes() - before))
    }

    fn all(&self) -> AllReads<'_> {
        AllReads { views: self.views, reads: self.reads }
    }
}
