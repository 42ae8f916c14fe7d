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
        words::{BATCH_ROWS, borrow, transpose},
    },
};

use crate::{
    read_set::{QuerySlot, ReadSet},
    views::{AccessPath, Purpose, Views},
};

/// A key that is read more often than this weighs on how large a run is expected to be.
const FEW_READS: i32 = 256;
/// How many keys of a public view are fetched at once.
const FETCHED_KEYS: usize = 64;

/// Which changed rows concern which queries.
#[derive(Default)]
pub(crate) struct Routes {
    /// In order.
    hits: Vec<Hit>,
    /// The rows of one key are together, and are listed once for all its readers.
    rows: Vec<RowId>,
    /// In order, the queries that read a changed key very often, as a group does for its members, with how often.
    fan_outs: Vec<(QuerySlot, usize)>,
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
        let Routes { mut hits, mut rows, mut fan_outs } = Routes::default();
        for (id, (hashed, work)) in found {
            meter.spend(work)?;
            for same_key in hashed.chunk_by(|a, b| a.0 == b.0) {
                let start = rows.len();
                rows.extend(same_key.iter().map(|&(_, row)| row));
                for (slot, trigger, count) in self.counted_readers(id, same_key[0].0) {
                    fan_outs.extend((count > FEW_READS).then_some((slot, count as usize)));
                    hits.push(Hit { query: slot, trigger, rows: (start, rows.len()) });
                    meter.spend(COUNT_WORK)?;
                }
            }
        }
        hits.sort_unstable();
        fan_outs.sort_unstable();
        Ok(Routes { hits, rows, fan_outs })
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
            let keys = transpose(&borrow(&table.columns(rows, path.offsets.iter().copied())), rows.len());
            let (hashes, text_work) = path.hashes(&keys, rows.len(), symbols);
            work += rows.len() + text_work;
            hashes.iter().for_each(|&hash| self.prefetch(id, hash));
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
        let (hashes, text_work) = self.views.path(path).hashes(keys, count, symbols);
        meter.spend(COUNT_WORK * count + text_work)?;
        hashes.iter().for_each(|&hash| self.reads.prefetch(path, hash));
        Ok(hashes.into_iter().map(move |hash| ReadChange { path, hash, trigger, change }))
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
