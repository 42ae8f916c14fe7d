//! Applies the derivations that a join finds to the counts in the table of its head.
//!
//! Usually that is done a small batch at a time, during the search. But a few changed rows may have millions of
//! derivations, and some joins cannot run in parallel. So once a rule has found many, the rest are buffered until there
//! is a batch for each partition, and are counted in bulk. The buffer holds at most one morsel for each partition.

use std::{array::from_mut, mem::take};

use cutwater_rows::Changes;
use cutwater_store::{
    parallel::{PARTITIONS, parallel_map},
    table::{
        codec::Pieces,
        words::{BATCH_ROWS, Batch},
    },
};

use crate::{
    budget::{Metered, Size},
    eval::{
        code::Maintenance,
        dred,
        join::{
            Join, Scratch,
            parallel::{Access, TYPICAL_WIDTH},
        },
        store::size_of_table,
    },
};

impl Join<'_, '_> {
    /// Called after every [`BATCH_ROWS`] derivations. A parallel worker leaves them to its caller.
    #[inline(never)]
    pub fn count_batch(&mut self) -> Metered {
        let (Scratch { derived, waiting, found, is_dry_run, .. }, Access::Write(_)) = (&mut *self.scratch, &self.store)
        else {
            return Ok(());
        };
        if *is_dry_run {
            derived.clear();
            return Ok(());
        }
        let rows = self.context.parallelism.rows();
        *found += BATCH_ROWS;
        if *found <= rows {
            return self.count_here();
        }
        if derived.numbers.len() >= rows || derived.words.len() >= TYPICAL_WIDTH * rows {
            waiting.push(take(derived));
        }
        if waiting.len() == PARTITIONS { self.count_waiting() } else { Ok(()) }
    }

    /// Counts all that are buffered. It must be called at the end of a rule.
    pub fn flush(&mut self) -> Metered {
        let Scratch { derived, waiting, found, .. } = self.scratch;
        if take(found) <= self.context.parallelism.rows() {
            return self.count_here();
        }
        waiting.push(take(derived));
        self.count_waiting()
    }

    fn count_here(&mut self) -> Metered {
        let Scratch { derived, pending, outputs, .. } = self.scratch;
        if derived.is_empty() {
            return Ok(());
        }
        let (head, change) = (self.head as usize, self.pass.change);
        let table = &mut self.store.tables[head];
        let (before, touched) = (size_of_table(table), table.touched().len());
        match self.maintenance {
            Maintenance::Counting => table.drain(derived, |table, id, _| table.add(id, change)),
            Maintenance::Dred => table.drain(derived, |table, id, rank| {
                if table.update(id, |row| dred::count(row, rank, change)) {
                    pending[head].push(id);
                }
            }),
            Maintenance::Stateless => {
                let before = outputs[head].bytes;
                outputs[head].add_batch(derived, change, table, &self.context.symbols);
                let bytes = outputs[head].bytes - before;
                return self.charge_output(bytes);
            }
        }
        self.meter.spend_on_indexes(table.touched().len() - touched, table.index_count())?;
        self.meter.grow(size_of_table(table) - before)
    }

    /// Adds rows that have been encoded to an output that is not stored.
    pub fn add_output(&mut self, lists: Vec<Changes>) -> Metered {
        let bytes = lists.iter().map(Changes::size).sum();
        self.scratch.outputs[self.head as usize].full.extend(lists);
        self.charge_output(bytes)
    }

    /// What a program inserts in such an output counts as its memory, as a start from scratch would hold it all. A
    /// query's answer is charged as a whole.
    fn charge_output(&mut self, bytes: usize) -> Metered {
        if let Some(unstored) = self.scratch.unstored.get_mut(self.head as usize) {
            *unstored += self.pass.change * bytes as i64;
        }
        if self.reader.is_none() && self.pass.change > 0 { self.meter.grow(Size::of_bytes(bytes)) } else { Ok(()) }
    }

    fn count_waiting(&mut self) -> Metered {
        let mut waiting = take(&mut self.scratch.waiting);
        self.count_all(&mut waiting)
    }

    /// Counts a batch for each partition. If their rows might not fit, that is done a few at a time.
    pub fn count_all(&mut self, batches: &mut [Batch]) -> Metered {
        let table = &self.store.tables[self.head as usize];
        let (rows, width) = (batches.iter().map(|batch| batch.numbers.len()).sum::<usize>(), table.width());
        if self.maintenance == Maintenance::Stateless || (rows * table.row_bytes()) as i64 <= self.meter.headroom.bytes
        {
            return self.count_in_bulk(batches);
        }
        for batch in batches {
            for (at, &rank) in batch.numbers.iter().enumerate() {
                if self.scratch.derived.push(batch.row(at, width).iter().copied(), rank) {
                    self.count_here()?;
                }
            }
            batch.clear();
        }
        self.count_here()
    }

    fn count_in_bulk(&mut self, batches: &mut [Batch]) -> Metered {
        let (head, change, parallelism) = (self.head as usize, self.pass.change, self.context.parallelism);
        let table = &mut self.store.tables[head];
        let (before, touched) = (size_of_table(table), table.touched().len());
        match self.maintenance {
            Maintenance::Counting => table.count_all(batches, parallelism, &mut [], |row, _, _| row.add(change)),
            Maintenance::Dred => table.count_all(
                batches,
                parallelism,
                from_mut(&mut self.scratch.pending[head]),
                |row, rank, [pending]| {
                    if dred::count(row, rank, change) {
                        pending.push(row.id);
                    }
                },
            ),
            Maintenance::Stateless => {
                let encoded =
                    parallel_map(parallelism, batches.iter_mut().filter(|batch| !batch.is_empty()), |batch| {
                        let mut pieces = Pieces::default();
                        pieces.add_batch(batch, change, table, &self.context.symbols);
                        pieces.finish()
                    });
                return encoded.into_iter().try_for_each(|lists| self.add_output(lists));
            }
        }
        self.meter.spend_on_indexes(table.touched().len() - touched, table.index_count())?;
        self.meter.grow(size_of_table(table) - before)
    }
}
