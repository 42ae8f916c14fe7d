//! Tables, and their *summaries*: materialized projections and aggregates of one table each.
//!
//! An atom that ignores a column reads the projection on the others. That makes a semijoin or an antijoin one lookup,
//! and stops a change that leaves the projection as it was from propagating.
//!
//! A summary's source is never a summary, and equal summaries are stored once.

use std::mem::replace;

use cutwater_datalog::plan::Fold;
use cutwater_rows::Type;
use cutwater_store::{
    parallel::{Parallelism, Partitions, parallel_map},
    symbols::Symbols,
    table::{
        NEW, Table,
        hash::RowId,
        words::{Batch, gather, join_words},
    },
};

use crate::{
    budget::{BYTES_PER_WORK, COUNT_WORK, Meter, Metered, Size},
    eval::{
        aggregate::{self, Accumulator},
        heaps::Heaps,
    },
};

/// More than a row of a summary takes beside its words, and more than it takes in each index.
const ENTRY_BYTES: usize = 96;

/// A table's place in its store.
pub type TableId = u32;

/// What a summary is of.
#[derive(Clone, PartialEq, Eq)]
pub struct SummaryShape {
    /// The table that it follows.
    pub source: TableId,
    /// The columns that are kept, in ascending order: for an aggregate, those of the group.
    pub columns: Box<[usize]>,
    /// None for a projection.
    pub fold: Option<Fold>,
}

/// A projection or an aggregate of one table.
pub struct Summary {
    /// What it is of.
    pub shape: SummaryShape,
    /// Where its rows are.
    pub table: TableId,
    offsets: Box<[u32]>,
    accumulator: Option<Box<Accumulator>>,
}

/// Which rows of its source a summary has yet to count.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Uncounted {
    /// Every row, as in a run from scratch.
    All,
    /// Those that have changed in this step.
    Changes,
}

impl Uncounted {
    /// How many rows of the source have to be read.
    fn rows(self, source: &Table) -> usize {
        match self {
            Uncounted::All => source.bound() as usize,
            Uncounted::Changes => source.touched().len(),
        }
    }

    /// The row at a place among those, and what it adds to the summary.
    #[inline]
    fn change(self, source: &Table, place: usize) -> (RowId, i64) {
        match self {
            Uncounted::All => (place as RowId, (source.flags(place as RowId) & NEW != 0).into()),
            Uncounted::Changes => (source.touched()[place], source.change(source.touched()[place])),
        }
    }
}

/// Some tables, and the summaries among them.
#[derive(Default)]
pub struct Store {
    /// By [`TableId`].
    pub tables: Vec<Table>,
    /// In the order in which they were added.
    pub summaries: Vec<Summary>,
    /// The tables of summaries that were removed.
    unused: Vec<TableId>,
}

impl Store {
    /// Adds a table, in the place of a removed one if there is any.
    pub fn add_table(&mut self, table: Table) -> TableId {
        if let Some(id) = self.unused.pop() {
            self.tables[id as usize] = table;
            return id;
        }
        self.tables.push(table);
        self.tables.len() as TableId - 1
    }

    /// The place in `summaries` of the one with this shape. If it is new it is the last, and is empty.
    pub fn summary(&mut self, shape: SummaryShape) -> usize {
        self.summaries.iter().position(|summary| summary.shape == shape).unwrap_or_else(|| {
            let source = &self.tables[shape.source as usize];
            let kind = |column: usize| source.kinds()[column];
            let offsets = shape.columns.iter().flat_map(|&column| source.offsets(column)).collect();
            let accumulator =
                shape.fold.map(|f| Box::new(Accumulator::new(f, aggregate::column(f).map_or(Type::Number, kind))));
            let payload = if accumulator.is_some() { aggregate::PAYLOAD_WORDS } else { 0 };
            let table = self.add_table(Table::new(shape.columns.iter().copied().map(kind).collect(), payload));
            self.summaries.push(Summary { shape, table, offsets, accumulator });
            self.summaries.len() - 1
        })
    }

    /// Removes the summary that has this table, if any has.
    pub fn remove_summary(&mut self, table: TableId) {
        if let Some(at) = self.summaries.iter().position(|summary| summary.table == table) {
            self.summaries.remove(at);
            self.tables[table as usize].clear();
            self.unused.push(table);
        }
    }

    /// Brings a summary up to date with its source.
    pub fn refresh(
        &mut self,
        at: usize,
        uncounted: Uncounted,
        context: (&Symbols, Parallelism),
        meter: &mut Meter,
    ) -> Metered {
        let summary = &mut self.summaries[at];
        let ids = [summary.shape.source as usize, summary.table as usize];
        let [source, table] = self.tables.get_disjoint_mut(ids).expect("a summary is not its own source");
        summary.refresh(uncounted, source, table, context, meter)
    }

    /// How many rows of their sources the summaries have yet to count.
    pub fn uncounted(&self) -> usize {
        self.summaries.iter().map(|summary| self.tables[summary.shape.source as usize].touched().len()).sum()
    }

    /// More memory than the summaries can need for those rows, but for the doubling of what they have.
    pub fn most_growth(&self) -> i64 {
        let bytes = |summary: &Summary| {
            let [source, table] = [summary.shape.source, summary.table].map(|id| &self.tables[id as usize]);
            source.touched().len() * (size_of::<u32>() * table.width() + ENTRY_BYTES * (1 + table.index_count()))
        };
        self.summaries.iter().map(bytes).sum::<usize>() as i64
    }

    /// Brings all summaries up to date side by side, without a meter. Returns by how much each has grown.
    pub fn refresh_all(&mut self, symbols: &Symbols, parallelism: Parallelism) -> Vec<Size> {
        let (all, Store { tables, summaries, .. }) = (self.uncounted(), self);
        let take = |summary: &Summary| replace(&mut tables[summary.table as usize], Table::new([].into(), 0));
        let mut taken = Vec::from_iter(summaries.iter().map(take));
        let refresh = |(summary, table): (&mut Summary, &mut Table)| {
            let (source, before) = (&tables[summary.shape.source as usize], summary.size(table));
            let is_large = parallelism.is_worth_dividing(source.touched().len(), all);
            let context = (symbols, if is_large { parallelism } else { Parallelism::UNDIVIDED });
            let counted = summary.refresh(Uncounted::Changes, source, table, context, &mut Meter::unlimited());
            assert!(counted.is_ok(), "an unlimited meter ran out");
            summary.size(table) - before
        };
        let growths = parallel_map(parallelism.for_rows(all), summaries.iter_mut().zip(&mut taken), refresh);
        summaries.iter().zip(taken).for_each(|(summary, table)| tables[summary.table as usize] = table);
        growths
    }

    /// Counts rows that a table has gained since its summaries were brought up to date in this step. Returns by how many
    /// bytes they have grown.
    pub fn extend_summaries(&mut self, of: TableId, rows: &[RowId], symbols: &Symbols) -> i64 {
        let mut growth = 0;
        for summary in self.summaries.iter_mut().filter(|summary| summary.shape.source == of) {
            let ids = [of as usize, summary.table as usize];
            let [source, table] = self.tables.get_disjoint_mut(ids).expect("a summary is not its own source");
            growth -= summary.size(table).bytes;
            let gained = rows.iter().map(|&id| (id, 1));
            let counted = summary.count(gained, source, table, symbols, &mut Meter::unlimited(), Accumulator::add);
            assert!(counted.is_ok(), "an unlimited meter ran out");
            if let Some(accumulator) = &mut summary.accumulator {
                for &id in rows {
                    let group = table.find(source.words(id), &summary.offsets).expect("a group for each row");
                    accumulator.update_value(table, group, symbols);
                }
            }
            growth += summary.size(table).bytes;
        }
        growth
    }

    /// Frees the rows of a summary, which no longer follows its source. Returns its table.
    pub fn abandon(&mut self, at: usize) -> TableId {
        let Summary { table, accumulator, .. } = &mut self.summaries[at];
        let groups = &mut self.tables[*table as usize];
        groups.clear();
        accumulator.iter_mut().for_each(|accumulator| accumulator.clear(groups));
        *table
    }

    /// Forgets every row, but for what `remembered` held when the step began.
    pub fn restart(&mut self, remembered: TableId) {
        for (id, table) in (0..).zip(&mut self.tables) {
            if id == remembered {
                table.retract_all();
            } else {
                table.clear();
            }
        }
        for summary in 0..self.summaries.len() {
            self.abandon(summary);
        }
    }

    /// Ends a step: the new version of each table becomes the old.
    pub fn commit(&mut self, parallelism: Parallelism) {
        self.tables.iter_mut().for_each(|table| table.commit(parallelism));
    }

    /// Between steps: frees all garbage of the tables and the heaps, so that their size follows from the present rows alone.
    pub fn compact(&mut self, symbols: &Symbols, parallelism: Parallelism) {
        for summary in self.summaries.iter_mut().filter(|summary| summary.heaps().is_some()) {
            let ids = [summary.shape.source as usize, summary.table as usize];
            let [source, table] = self.tables.get_disjoint_mut(ids).expect("a summary is not its own source");
            summary.rebuild_heaps(source, table, symbols);
            table.commit(parallelism);
        }
        self.tables.iter_mut().for_each(|table| table.shrink_to_fit(parallelism));
    }

    /// The same as `commit` with the tables side by side, if many rows have changed.
    pub fn commit_in_parallel(&mut self, parallelism: Parallelism) {
        let all = self.tables.iter().map(|table| table.touched().len()).sum();
        if all <= parallelism.rows() {
            return self.commit(parallelism);
        }
        parallel_map(parallelism.for_rows(all), &mut self.tables, |table| {
            table.commit(parallelism.for_share(table.touched().len(), all));
        });
    }

    /// The rows of the tables that are no summaries, and the memory of all.
    pub fn size(&self) -> Size {
        let tables = self.tables.iter().map(size_of_table).fold(Size::default(), |all, size| all + size);
        self.summaries.iter().fold(tables, |all, summary| {
            let table = &self.tables[summary.table as usize];
            all - size_of_table(table) + summary.size(table)
        })
    }

    /// The same without garbage, or anything else that depends on the past.
    pub fn need(&self) -> Size {
        let bytes = self.tables.iter().map(Table::needed_bytes);
        let heaps = self.summaries.iter().filter_map(Summary::heaps).map(Heaps::needed_bytes);
        let summarized = self.summaries.iter().map(|summary| self.tables[summary.table as usize].present());
        let rows = self.tables.iter().map(Table::present).sum::<usize>() - summarized.sum::<usize>();
        Size { rows: rows as i64, bytes: bytes.chain(heaps).sum::<usize>() as i64 }
    }

    /// The size of one table.
    pub fn size_of(&self, id: TableId) -> Size {
        let (table, summary) = (&self.tables[id as usize], self.summaries.iter().find(|summary| summary.table == id));
        summary.map_or_else(|| size_of_table(table), |summary| summary.size(table))
    }

    /// The symbols that the summaries hold outside their tables.
    pub fn summary_symbols(&self) -> impl Iterator<Item = &u32> {
        self.summaries.iter().filter_map(Summary::heaps).flat_map(Heaps::symbols)
    }

    /// The memory that each summary needs.
    pub fn summary_needs(&self) -> impl Iterator<Item = i64> {
        let need = |summary: &Summary| {
            self.tables[summary.table as usize].needed_bytes() + summary.heaps().map_or(0, Heaps::needed_bytes)
        };
        self.summaries.iter().map(move |summary| need(summary) as i64)
    }
}

pub(crate) fn size_of_table(table: &Table) -> Size {
    Size { rows: table.present() as i64, bytes: table.bytes() as i64 }
}

impl Summary {
    fn refresh(
        &mut self,
        uncounted: Uncounted,
        source: &Table,
        table: &mut Table,
        (symbols, parallelism): (&Symbols, Parallelism),
        meter: &mut Meter,
    ) -> Metered {
        if self.accumulator.is_none() && uncounted.rows(source) > parallelism.rows() {
            return self.project_in_parallel(uncounted, source, table, parallelism, meter);
        }
        let all = source.ids().filter(|&id| source.flags(id) & NEW != 0).map(|id| (id, 1));
        match uncounted {
            Uncounted::Changes if source.touched().is_empty() => return Ok(()),
            Uncounted::Changes => self.count(source.changes(), source, table, symbols, meter, Accumulator::add)?,
            Uncounted::All => self.count(all, source, table, symbols, meter, Accumulator::add)?,
        }
        if self.heaps().is_some_and(Heaps::is_stale) {
            // This is amortized over the changes that made them stale, so it is not metered.
            let before = self.size(table);
            self.rebuild_heaps(source, table, symbols);
            meter.grow(self.size(table) - before)?;
        }
        if let Some(accumulator) = &mut self.accumulator {
            accumulator.finish(table, symbols);
        }
        Ok(())
    }

    /// Makes the heaps anew, of the present members alone.
    fn rebuild_heaps(&mut self, source: &Table, table: &mut Table, symbols: &Symbols) {
        self.accumulator.iter_mut().for_each(|accumulator| accumulator.clear(table));
        let all = source.ids().filter(|&id| source.flags(id) & NEW != 0).map(|id| (id, 1));
        let counted = self.count(all, source, table, symbols, &mut Meter::unlimited(), Accumulator::add_value);
        assert!(counted.is_ok(), "an unlimited meter ran out");
    }

    /// Counts very many rows of a projection's source.
    fn project_in_parallel(
        &self,
        uncounted: Uncounted,
        source: &Table,
        table: &mut Table,
        parallelism: Parallelism,
        meter: &mut Meter,
    ) -> Metered {
        let mut partitions = Partitions::large(uncounted.rows(source));
        while !partitions.is_empty() {
            let mut batches = partitions.run_morsels(parallelism, |partition| {
                let changes = partition.take(parallelism.rows()).map(|place| uncounted.change(source, place));
                let mut batch = Batch::default();
                for (id, change) in changes.filter(|&(_, change)| change != 0) {
                    batch.push(gather(source.words(id), &self.offsets), change);
                }
                batch
            });
            meter.spend(COUNT_WORK * batches.iter().map(|batch| batch.numbers.len()).sum::<usize>())?;
            let before = self.size(table);
            table.count_all(&mut batches, parallelism, &mut [], |row, change, _| row.add(change));
            meter.grow(self.size(table) - before)?;
        }
        Ok(())
    }

    fn size(&self, table: &Table) -> Size {
        Size::of_bytes(table.bytes() + self.heaps().map_or(0, Heaps::bytes))
    }

    fn heaps(&self) -> Option<&Heaps> {
        self.accumulator.as_ref()?.heaps()
    }

    /// Counts inserted and deleted rows of the source. If it is an aggregate, `add` does that for each.
    fn count(
        &mut self,
        mut changes: impl Iterator<Item = (u32, i64)>,
        source: &Table,
        table: &mut Table,
        symbols: &Symbols,
        meter: &mut Meter,
        add: impl Fn(&mut Accumulator, &mut Table, RowId, i64, i64, &Symbols),
    ) -> Metered {
        let folded = self.shape.fold.and_then(aggregate::column).map(|column| source.offsets(column));
        let (mut batch, mut values, mut full) = (Batch::default(), Vec::new(), true);
        while full {
            let (before, mut bytes) = (self.size(table), 0);
            full = changes.any(|(id, change)| {
                values.push(match folded.as_ref().map(|at| &source.words(id)[at.start as usize..at.end as usize]) {
                    None => 0,
                    Some(&[word]) => {
                        bytes += symbols.text(word).len();
                        word.into()
                    }
                    Some(words) => join_words(words),
                });
                batch.push(gather(source.words(id), &self.offsets), change)
            });
            meter.spend(COUNT_WORK * values.len() + bytes / BYTES_PER_WORK)?;
            let mut values = values.drain(..);
            match &mut self.accumulator {
                None => table.add_all(&mut batch),
                Some(accumulator) => table.drain(&mut batch, |table, id, change| {
                    add(accumulator, table, id, values.next().expect("a value for each row"), change, symbols);
                }),
            }
            meter.grow(self.size(table) - before)?;
        }
        Ok(())
    }
}
