//! Counts very many rows in a table, in phases that are each parallel, as in a partitioned hash aggregation.
//!
//! The table is not partitioned itself, so a small step pays nothing for this. Instead each phase partitions what it
//! writes, and the phase before sorts the work into a bucket for each partition:
//!
//! 1. Each partition looks up its rows, and only reads.
//! 2. The rows that were found are counted. A partition has every sixteenth stripe of the records.
//! 3. Those that were not are made `distinct`. A partition has a range of hashes.
//! 4. They get records, in the order in which they were given, and are counted there. A partition has a range of ids.
//! 5. They are added to the hash table, where a partition has a region, and to the `chains` of the indexes.
//!
//! So no two threads write to one row, and none takes a lock.

use std::{
    hint::black_box,
    sync::atomic::{AtomicBool, Ordering},
};

use super::{
    FLAG_BITS, IndexId, NEW, NO_ROW, OLD, Record, STATE_WORDS, Table,
    chains::Chain,
    distinct::{Distinct, KeyRef, Keys, distinct},
    present_records,
    record::Layout,
};
use crate::{
    parallel::{Buckets, PARTITIONS, Parallelism, extend_with_zeros, parallel_map},
    table::{
        hash::{RowId, hash, region},
        words::{BATCH_ROWS, Batch, same, unrolled},
    },
};

/// There are about 2^this stripes, so that rows which crowd in one part of the table are still shared evenly.
const STRIPES_LOG: u32 = 10;
/// A stripe has at least 2^this records, so that few cache lines belong to two.
const LEAST_STRIPE_LOG: u32 = 3;

/// Lists of rows, which the caller's function adds to as it counts. Their order is not defined.
pub type Lists<const N: usize> = [Vec<RowId>; N];

/// What a partition's updates do to the table beyond its records, and to the caller's lists.
struct Effects<const N: usize> {
    touched: Vec<RowId>,
    present: u32,
    lists: Lists<N>,
}

/// The records that one partition writes: those with these ids, which ascend.
pub(super) struct RecordSlice<'a> {
    pub ids: &'a [RowId],
    pub layout: Layout,
    /// From the first of those on.
    records: &'a mut [u32],
}

impl Table {
    /// Finds each row of a batch for each partition, or makes it with a count of 0, and hands it to `count` with its number.
    /// The numbers of one row come in order.
    pub fn count_all<const N: usize>(
        &mut self,
        batches: &mut [Batch],
        parallelism: Parallelism,
        lists: &mut Lists<N>,
        count: impl Fn(&mut Record, i64, &mut Lists<N>) + Sync,
    ) {
        let rows = batches.iter().map(|batch| batch.numbers.len()).sum::<usize>();
        if rows < parallelism.rows() {
            let mut count = |table: &mut Table, id, number| table.update(id, |row| count(row, number, lists));
            return batches.iter_mut().for_each(|batch| self.drain(batch, &mut count));
        }
        parallelism.for_rows(2 * rows).in_pool(|| self.count_in_phases(batches, rows, parallelism, lists, &count));
    }

    fn count_in_phases<const N: usize>(
        &mut self,
        batches: &[Batch],
        rows: usize,
        parallelism: Parallelism,
        lists: &mut Lists<N>,
        count: impl Fn(&mut Record, i64, &mut Lists<N>) + Sync,
    ) {
        let located = parallel_map(parallelism.for_rows(2 * rows), batches.iter().enumerate(), |(partition, batch)| {
            self.locate(partition, batch)
        });
        let (found, missing): (Vec<_>, Vec<_>) = located.into_iter().unzip();
        self.update_stripes(&found, parallelism.for_rows(total(&found)), lists, &count);
        drop(found);
        if total(&missing) > 0 {
            let (width, parallelism) = (self.width(), parallelism.for_rows(total(&missing)));
            let row = |place: KeyRef| batches[place.partition()].row(place.at(), width);
            let regions = distinct(&missing, |a, b| row(a).iter().eq(row(b)), parallelism);
            drop(missing);
            let size = |partition: usize| regions.iter().map(|region| region.firsts[partition].len()).sum::<usize>();
            let sizes = Vec::from_iter((0..batches.len()).map(size));
            self.insert_all(&sizes, parallelism, lists, |partition, slice| {
                slice.fill(partition, batches, &regions, &count)
            });
        }
    }

    /// Hands each of some rows to `change`. If they are many, they must ascend.
    #[inline]
    pub fn update_all(&mut self, rows: &[RowId], parallelism: Parallelism, change: impl Fn(&mut Record) + Sync) {
        if rows.len() < parallelism.work {
            return rows.iter().for_each(|&id| self.update(id, &change));
        }
        let (layout, sizes) =
            (self.layout(), Vec::from_iter(rows.chunks(rows.len().div_ceil(PARTITIONS)).map(<[_]>::len)));
        let slices = RecordSlice::split(&mut self.records, layout, rows, &sizes);
        let effects = parallel_map(parallelism.for_rows(rows.len() / 4), slices, |mut slice| {
            let mut effects = Effects::new();
            slice.ids.iter().for_each(|&id| effects.update(layout.record(id, slice.record(id)), |row, _| change(row)));
            effects
        });
        effects.into_iter().for_each(|effects| effects.apply(self, &mut []));
    }

    /// The same for those of the rows that are present. Returns whether all were.
    #[inline]
    pub fn update_present(
        &mut self,
        rows: &[RowId],
        parallelism: Parallelism,
        change: impl Fn(&mut Record) + Sync,
    ) -> bool {
        let are_all_present = AtomicBool::new(true);
        self.update_all(rows, parallelism, |row| match row.flags() & NEW {
            0 if are_all_present.load(Ordering::Relaxed) => are_all_present.store(false, Ordering::Relaxed),
            0 => {}
            _ => change(row),
        });
        are_all_present.into_inner()
    }

    /// Sorts a batch into the rows that are here, by the partition of their stripe, and the others, by their region.
    fn locate(&self, partition: usize, batch: &Batch) -> (Buckets<(RowId, i64)>, Keys) {
        let (rows, shift) = (batch.numbers.len(), self.stripe_log());
        let (mut found, mut missing) = (buckets_for(rows), buckets_for(rows));
        unrolled(
            self.width(),
            #[inline(always)]
            |width| {
                self.rows.find_all(
                    rows,
                    #[inline(always)]
                    |at| hash(batch.row(at, width).iter().copied()),
                    |id| self.peek(id),
                    #[inline(always)]
                    |at, id| {
                        let (given, held) = (batch.row(at, width), &self.words(id)[..width]);
                        same(width, |at| given[at], |at| held[at])
                    },
                    #[inline(always)]
                    |at, hash, id| match id {
                        Some(id) => found[(id >> shift) as usize % PARTITIONS].push((id, batch.numbers[at])),
                        None => missing[region(hash)].push((hash, KeyRef::new(partition, at))),
                    },
                )
            },
        );
        (found, missing)
    }

    /// Has each partition count the rows in its buckets, which are those of its stripes.
    fn update_stripes<const N: usize>(
        &mut self,
        rows: &[Buckets<(RowId, i64)>],
        parallelism: Parallelism,
        lists: &mut Lists<N>,
        change: impl Fn(&mut Record, i64, &mut Lists<N>) + Sync,
    ) {
        let (layout, shift, mut stripes) = (self.layout(), self.stripe_log(), Buckets::default());
        for (number, stripe) in self.records.chunks_mut(layout.stride << shift).enumerate() {
            stripes[number % PARTITIONS].push(stripe);
        }
        let effects = parallel_map(parallelism, stripes.into_iter().enumerate(), |(partition, mut stripes)| {
            let place =
                |id: RowId| ((id >> shift) as usize / PARTITIONS, (id & !(!0 << shift)) as usize * layout.stride);
            let mut effects = Effects::new();
            for group in rows.iter().flat_map(|buckets| buckets[partition].chunks(BATCH_ROWS)) {
                let places = group.iter().map(|&(id, _)| place(id));
                black_box(places.fold(0, |all, (stripe, at)| all ^ stripes[stripe][at]));
                for &(id, number) in group {
                    let (stripe, at) = place(id);
                    effects
                        .update(layout.record(id, &mut stripes[stripe][at..]), |row, lists| change(row, number, lists));
                }
            }
            effects
        });
        effects.into_iter().for_each(|effects| effects.apply(self, lists));
    }

    /// Copies the present rows among some records of this stride, as [`Table::rebuild`] does.
    pub(super) fn copy_present(&mut self, records: &[u32], stride: usize, parallelism: Parallelism) {
        let present = |records| present_records(records, stride);
        for round in records.chunks(PARTITIONS * parallelism.rows() * stride) {
            let parts = Vec::from_iter(round.chunks(parallelism.rows() * stride));
            let sizes = parallel_map(parallelism.with_at_most(PARTITIONS / 4), &parts, |part| present(part).count());
            self.insert_all(&sizes, parallelism.for_rows(sizes.iter().sum()), &mut [], |partition, slice| {
                let (mut hashed, copied) = (buckets_for(slice.ids.len()), slice.layout.links(0));
                for (record, &id) in present(parts[partition]).zip(slice.ids) {
                    slice.record(id)[..copied].copy_from_slice(&record[..copied]);
                    slice.record(id)[0] = record[0] >> FLAG_BITS << FLAG_BITS | OLD | NEW;
                    let hash = hash(slice.words(id).iter().copied());
                    hashed[region(hash)].push((hash, id));
                }
                (hashed, Effects { present: slice.ids.len() as u32, ..Effects::new() })
            });
        }
    }

    /// Inserts `sizes[i]` rows for partition `i`. `fill` writes their records, and returns them by region.
    fn insert_all<const N: usize>(
        &mut self,
        sizes: &[usize],
        parallelism: Parallelism,
        lists: &mut Lists<N>,
        fill: impl Fn(usize, &mut RecordSlice) -> (Buckets<(u32, RowId)>, Effects<N>) + Sync,
    ) {
        let (ids, layout) = (self.allocate(sizes.iter().sum(), parallelism), self.layout());
        let (slices, indexes) = (RecordSlice::split(&mut self.records, layout, &ids, sizes), &self.indexes);
        let filled = parallel_map(parallelism, slices.into_iter().enumerate(), |(partition, mut slice)| {
            let (hashed, effects) = fill(partition, &mut slice);
            let chained = indexes.iter().filter(|index| !index.key.is_empty());
            (hashed, (effects, Vec::from_iter(chained.map(|index| slice.chains(index.pair, &index.key))).into_iter()))
        });
        let (hashed, (effects, mut chains)): (Vec<_>, (Vec<_>, Vec<_>)) = filled.into_iter().unzip();
        effects.into_iter().for_each(|effects| effects.apply(self, lists));
        self.rows.insert_all(&hashed, parallelism);
        for index in 0..self.indexes.len() as IndexId {
            if self.indexes[index as usize].key.is_empty() {
                ids.iter().for_each(|&id| self.enter(index, id));
            } else {
                let chains: Vec<Vec<Chain>> = chains.iter_mut().flat_map(Iterator::next).collect();
                self.add_chains(index, &chains, parallelism);
            }
        }
    }

    /// Allocates `count` records, the vacant ones first. Returns them in order.
    fn allocate(&mut self, count: usize, parallelism: Parallelism) -> Vec<RowId> {
        let mut ids = Vec::with_capacity(count);
        while ids.len() < count && self.first_vacant != NO_ROW {
            ids.push(self.first_vacant);
            self.first_vacant = self.records[self.start(self.first_vacant) + 1];
        }
        ids.sort_unstable();
        let first = self.bound;
        self.bound = RowId::try_from(first as usize + count - ids.len()).expect("fewer than 2^32 rows");
        ids.extend(first..self.bound);
        self.reserve(parallelism);
        let more = self.start(self.bound) - self.records.len();
        extend_with_zeros(parallelism, &mut self.records, more);
        ids
    }

    /// A stripe has 2^this records.
    fn stripe_log(&self) -> u32 {
        self.bound.max(1).ilog2().saturating_sub(STRIPES_LOG).max(LEAST_STRIPE_LOG)
    }
}

impl<'a> RecordSlice<'a> {
    /// Divides some ascending ids into shares of these sizes.
    fn split(
        mut records: &'a mut [u32],
        layout: Layout,
        mut ids: &'a [RowId],
        sizes: &[usize],
    ) -> Vec<RecordSlice<'a>> {
        let mut slices = Vec::from_iter(sizes.iter().rev().map(|&size| {
            let ids = ids.split_off(ids.len() - size..).expect("an id for each row");
            let start = ids.first().map_or(records.len(), |&id| id as usize * layout.stride);
            RecordSlice { ids, layout, records: records.split_off_mut(start..).expect("a record for each id") }
        }));
        slices.reverse();
        slices
    }

    /// Writes the rows that a partition has first, and counts them with all their repetitions. Returns them by region.
    fn fill<const N: usize>(
        &mut self,
        partition: usize,
        batches: &[Batch],
        regions: &[Distinct],
        count: impl Fn(&mut Record, i64, &mut Lists<N>),
    ) -> (Buckets<(u32, RowId)>, Effects<N>) {
        let (batch, layout, mut effects) = (&batches[partition], self.layout, Effects::new());
        let mut id_at = vec![NO_ROW; batch.numbers.len()];
        regions.iter().flat_map(|region| &region.firsts[partition]).for_each(|(_, place)| id_at[place.at()] = 0);
        effects.touched.reserve(self.ids.len());
        for ((at, place), &id) in id_at.iter_mut().enumerate().filter(|(_, id)| **id != NO_ROW).zip(self.ids) {
            *place = id;
            let record = self.record(id);
            record[..STATE_WORDS].fill(0);
            unrolled(layout.width, |width| record[STATE_WORDS..][..width].copy_from_slice(batch.row(at, width)));
            effects.update(layout.record(id, record), |row, lists| {
                row.touch();
                count(row, batch.numbers[at], lists);
            });
        }
        for &(place, first) in regions.iter().flat_map(|region| &region.repeats[partition]) {
            let (id, number) = (id_at[first.at()], batches[place.partition()].numbers[place.at()]);
            effects.update(layout.record(id, self.record(id)), |row, lists| count(row, number, lists));
        }
        let hashed = |&(hash, place): &(u32, KeyRef)| (hash, id_at[place.at()]);
        (std::array::from_fn(|region| regions[region].firsts[partition].iter().map(hashed).collect()), effects)
    }

    #[inline]
    pub fn record(&mut self, id: RowId) -> &mut [u32] {
        &mut self.records[(id - self.ids[0]) as usize * self.layout.stride..]
    }

    #[inline]
    pub fn words(&self, id: RowId) -> &[u32] {
        &self.records[(id - self.ids[0]) as usize * self.layout.stride + STATE_WORDS..][..self.layout.width]
    }
}

impl<const N: usize> Effects<N> {
    fn new() -> Self {
        Effects { touched: Vec::new(), present: 0, lists: std::array::from_fn(|_| Vec::new()) }
    }

    #[inline(always)]
    fn update(&mut self, record: Record, change: impl FnOnce(&mut Record, &mut Lists<N>)) {
        record.update(&mut self.touched, &mut self.present, |row| change(row, &mut self.lists));
    }

    fn apply(self, table: &mut Table, lists: &mut Lists<N>) {
        table.touched.extend(self.touched);
        table.present = table.present.wrapping_add(self.present);
        lists.iter_mut().zip(self.lists).for_each(|(list, more)| list.extend(more));
    }
}

/// Buckets with capacity for `items` in all, if evenly spread. Few sizes occur, so that a thread's allocator reuses
/// them.
fn buckets_for<T>(items: usize) -> Buckets<T> {
    std::array::from_fn(|_| Vec::with_capacity(((items + items / 4) / PARTITIONS).next_power_of_two()))
}

fn total<T>(buckets: &[Buckets<T>]) -> usize {
    buckets.iter().flatten().map(Vec::len).sum()
}
