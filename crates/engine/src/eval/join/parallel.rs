//! Runs a large join in parallel, over partitions of the rows that it starts from.
//!
//! Counting a derivation changes nothing that a search of the same pass can see, so workers can search concurrently.
//! They encode the rows that they derive or, if those are stored, return them to be counted in bulk after each morsel.
//!
//! A join is charged the same work as on one thread. One that makes symbols, matches patterns or may fetch from a
//! public view stays on the calling thread. A query that runs beside others fetches nothing.

use std::{
    mem::take,
    ops::{Deref, DerefMut, Range},
};

use cutwater_rows::Changes;
use cutwater_store::{
    parallel::{Parallelism, Partitions},
    symbols::Symbols,
    table::{Table, codec::Pieces, hash::RowId, words::Batch},
};

use crate::{
    budget::{Meter, Metered},
    eval::{
        code::{Maintenance, Op, Trigger},
        join::{Context, Join, Scratch},
        store::Store,
    },
    views::{ReadChange, SharedReader},
};

/// A morsel ends between two rows. A worker buffers all that it derives, so it abandons a morsel that takes this many
/// times the usual work. Its caller, which need not buffer, runs it again.
const MAX_OVERRUN: usize = 8;
/// For the same reason, morsels are smaller in proportion if a derived row has more words than this.
pub(crate) const TYPICAL_WIDTH: usize = 8;

/// A join's access to the tables. A parallel worker only reads.
pub(crate) enum Access<'a> {
    Write(&'a mut Store),
    Read(&'a Store),
}

impl Deref for Access<'_> {
    type Target = Store;

    #[inline(always)]
    fn deref(&self) -> &Store {
        match self {
            Access::Write(store) => store,
            Access::Read(store) => store,
        }
    }
}

impl DerefMut for Access<'_> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut Store {
        let Access::Write(store) = self else { unreachable!("a worker only reads") };
        store
    }
}

/// What a worker, or a query that runs beside others, borrows from its caller.
pub struct Shared<'a> {
    /// In place of the context's.
    pub symbols: &'a Symbols,
    /// The views, unless it is a program.
    pub reader: Option<SharedReader<'a>>,
}

impl<'a> Shared<'a> {
    /// The tables of the views. A program has none.
    pub fn views(&self) -> &'a [Table] {
        self.reader.map_or(&[], |reader| reader.tables)
    }
}

/// The result of one morsel.
#[derive(Default)]
struct WorkerOutput {
    /// Derivations to count or, if they are not kept, their encoding.
    derived: Batch,
    encoded: Vec<Changes>,
    reads: Vec<ReadChange>,
    work: usize,
    undefined: u64,
    tried: u64,
    /// The places of the rows that it leaves to its caller.
    abandoned: Range<usize>,
}

impl Join<'_, '_> {
    /// Finds the derivations that some rows gain or lose through one atom.
    pub fn seed_all(&mut self, trigger: &Trigger, rows: &[RowId]) -> Metered {
        let mut partitions = Partitions::of_rows(rows.len(), self.context.parallelism);
        while !partitions.is_empty() {
            self.seed_next(trigger, rows, &mut partitions)?;
        }
        Ok(())
    }

    /// Does the next morsel of that, or one for each partition.
    pub fn seed_next(&mut self, trigger: &Trigger, rows: &[RowId], partitions: &mut Partitions) -> Metered {
        if partitions.is_large() && self.only_reads(trigger) {
            self.run_in_parallel(trigger, rows, partitions)
        } else {
            partitions.run_morsel(|partition| self.seed_morsel(trigger, rows, partition))
        }
    }

    fn only_reads(&self, trigger: &Trigger) -> bool {
        self.code.ops[trigger.ops.range()].iter().all(|op| match op {
            Op::Read { path, .. } => self.reader.as_ref().is_none_or(|reader| !reader.recorder.is_public(*path)),
            _ => !op.changes_context(),
        })
    }

    #[inline(never)]
    fn run_in_parallel(&mut self, trigger: &Trigger, rows: &[RowId], partitions: &mut Partitions) -> Metered {
        let mut found = self.search_in_parallel(trigger, rows, partitions);
        self.count_all(&mut Vec::from_iter(found.iter_mut().map(|found| take(&mut found.derived))))?;
        self.record_all(found.iter_mut().flat_map(|found| take(&mut found.reads)))?;
        for WorkerOutput { encoded, work, undefined, tried, mut abandoned, .. } in found {
            self.context.tried += tried;
            self.meter.spend(work)?;
            self.context.undefined += undefined;
            if !encoded.is_empty() {
                self.add_output(encoded)?;
            }
            while !abandoned.is_empty() {
                self.seed_morsel(trigger, rows, &mut abandoned)?;
            }
        }
        Ok(())
    }

    fn record_all(&mut self, mut reads: impl Iterator<Item = ReadChange>) -> Metered {
        match &mut self.reader {
            Some(reader) => reader.recorder.record_all(reads.collect(), self.meter),
            None => reads.try_for_each(|read| self.meter.grow(self.scratch.reads.push_mut(read).size())),
        }
    }

    fn search_in_parallel(&self, trigger: &Trigger, rows: &[RowId], partitions: &mut Partitions) -> Vec<WorkerOutput> {
        let &Join { code, pass, head, maintenance, .. } = self;
        let (store, registers) = (&*self.store, &self.scratch.registers);
        let (table, parallelism) = (&store.tables[head as usize], &self.context.parallelism);
        let parallelism = Parallelism {
            work: parallelism.work.div_ceil(table.width().div_ceil(TYPICAL_WIDTH).max(1)),
            ..*parallelism
        };
        let own = Shared { symbols: &self.context.symbols, reader: self.reader.as_ref().map(|reader| reader.shared()) };
        let shared = self.shared.unwrap_or(&own);
        let (symbols, shared_views, shared) = (shared.symbols, shared.views(), Some(shared));
        let search = |partition: &mut Range<usize>| {
            let (first, allowed) = (partition.start, (MAX_OVERRUN * parallelism.work) as i64);
            let (context, scratch) = (&mut Context { parallelism, ..Context::default() }, &mut Scratch::default());
            scratch.registers.clone_from(registers);
            let (store, meter) = (Access::Read(store), &mut Meter::of_work(allowed));
            let mut join = Join {
                code,
                store,
                context,
                scratch,
                meter,
                reader: None,
                shared_views,
                shared,
                pass,
                head,
                maintenance,
            };
            if join.seed_morsel(trigger, rows, partition).is_err() || !scratch.unfetched.is_empty() {
                return WorkerOutput { abandoned: first..partition.start, ..WorkerOutput::default() };
            }
            let (mut batch, mut pieces) = (take(&mut scratch.derived), Pieces::default());
            if maintenance == Maintenance::Stateless {
                pieces.add_batch(&mut batch, pass.change, table, symbols);
            }
            let (work, undefined, tried) = ((allowed - meter.work) as usize, context.undefined, context.tried);
            let reads = take(&mut scratch.reads);
            WorkerOutput { derived: batch, encoded: pieces.finish(), reads, work, undefined, tried, abandoned: 0..0 }
        };
        partitions.run_morsels(parallelism, search).into_vec()
    }
}
