//! Tables, and their *summaries*: materialized projections and aggregates of one table each.
//!
//! An atom that ignores a column reads the projection on the others. That makes a semijoin or an antijoin one lookup,
//! and stops a change that leaves the projection as it was from propagating.
//!
//! A summary's source is never a summary, and equal summaries are stored once.

use std::io;
use std::{
    mem::{replace, take},
    ops::Range,
};

use cutwater_plan::Fold;
use cutwater_rows::Type;
use cutwater_store::{
    buffer::Buffer,
    image::{Image, Reader, Writer},
    parallel::{BULK_MORSELS, Parallelism, parallel_map},
    reserve,
    symbols::Symbols,
    table::{
        NEW, OLD, Record, Table, change_of,
        codec::Gathered,
        hash::RowId,
        words::{BATCH_ROWS, Column, borrow, few, filter, gather, join_words, word_at},
    },
};

use crate::{
    budget::{BYTES_PER_WORK, COUNT_WORK, Meter, Metered, Size},
    eval::{
        aggregate::{self, Accumulator},
        heaps::Heaps,
        join::Context,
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
    /// Those that it had when this step began. Only for a summary that is new.
    Old,
}

impl Uncounted {
    /// What a row of the source with these flags adds to the summary.
    #[inline]
    fn change(self, flags: u32) -> i64 {
        match self {
            Uncounted::All => (flags & NEW != 0).into(),
            Uncounted::Old => (flags & OLD != 0).into(),
            Uncounted::Changes => change_of(flags),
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
        reserve(&mut self.tables, 1);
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
            reserve(&mut self.summaries, 1);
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

    /// Between steps: writes its tables and heaps.
    pub(crate) fn save(&self, to: &mut Writer) -> io::Result<()> {
        self.tables.save(to)?;
        self.summaries.iter().filter_map(Summary::heaps).try_for_each(|heaps| heaps.save(to))
    }

    /// Takes those of a store that was planned alike.
    pub(crate) fn restore(&mut self, from: &mut Reader) -> io::Result<()> {
        self.tables = Image::load(from)?;
        self.summaries.iter_mut().try_for_each(|summary| match summary.accumulator.as_deref_mut() {
            Some(Accumulator::Extreme(heaps, _)) => heaps.restore(from),
            Some(Accumulator::Count | Accumulator::Sum) | None => Ok(()),
        })
    }

    /// Fills a table with one of another store, and a summary with its heaps too.
    pub(crate) fn adopt(&mut self, own: TableId, from: &mut Store, its: TableId) {
        self.tables[own as usize].adopt(replace(&mut from.tables[its as usize], Table::new([].into(), 0)));
        let summaries = self.summaries.iter_mut().find(|it| it.table == own);
        if let Some((summary, old)) = summaries.zip(from.summaries.iter_mut().find(|it| it.table == its)) {
            summary.accumulator = old.accumulator.take();
        }
    }

    /// Brings a summary up to date with its source.
    pub fn refresh(&mut self, at: usize, uncounted: Uncounted, symbols: &Symbols, meter: &mut Meter) -> Metered {
        let summary = &mut self.summaries[at];
        let ids = [summary.shape.source as usize, summary.table as usize];
        let [source, table] = self.tables.get_disjoint_mut(ids).expect("a summary is not its own source");
        summary.refresh(uncounted, source, table, symbols, meter)
    }

    /// The same in a program, which may have threads count many rows. As in a join's turn, they change no result.
    pub(crate) fn refresh_own(
        &mut self,
        at: usize,
        uncounted: Uncounted,
        context: &Context,
        meter: &mut Meter,
    ) -> Metered {
        let (summary, symbols) = (&mut self.summaries[at], &context.symbols);
        let ids = [summary.shape.source as usize, summary.table as usize];
        let [source, table] = self.tables.get_disjoint_mut(ids).expect("a summary is not its own source");
        if COUNT_WORK * source.touched().len() < context.large_work() || summary.heaps().is_some() {
            return summary.refresh(uncounted, source, table, symbols, meter);
        }
        let (checkpoint, morsel) = (meter.suspend_watchdog(), context.parallelism.rows());
        // From scratch, all rows of a program are touched.
        for rows in source.touched().chunks(BULK_MORSELS * morsel) {
            let fits = (rows.len() * table.row_bytes()) as i64 <= meter.headroom.bytes;
            match fits.then(|| context.threads()).flatten() {
                Some(threads) => summary.count_in_bulk((source, rows, uncounted), table, threads, meter)?,
                None => summary.count((source, rows, uncounted), table, symbols, meter, Accumulator::add)?,
            }
        }
        table.sort_touched();
        summary.finish(table, symbols);
        meter.resume_watchdog(checkpoint)
    }

    /// Counts a batch of rows that are gained (1) or lost (-1) in the summaries of a table, which does not hold them.
    pub(crate) fn summarize(
        &mut self,
        of: TableId,
        (columns, rows, change): (&[Column], usize, i64),
        symbols: &Symbols,
        meter: &mut Meter,
    ) -> Metered {
        for summary in self.summaries.iter_mut().filter(|summary| summary.shape.source == of) {
            let folded = summary.folded_offsets(&self.tables[of as usize]);
            let keys = few(summary.offsets.iter().map(|&offset| columns[offset as usize]));
            let batch = Batch { keys: &keys, values: &columns[folded.start as usize..folded.end as usize], rows };
            let table = &mut self.tables[summary.table as usize];
            summary.count_batch((batch, &[change]), table, symbols, meter, Accumulator::add)?;
        }
        Ok(())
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
            let counted = summary.refresh(Uncounted::Changes, source, table, symbols, &mut Meter::unlimited());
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
            let gained = (&*source, rows, Uncounted::All);
            let counted = summary.count(gained, table, symbols, &mut Meter::unlimited(), Accumulator::add);
            assert!(counted.is_ok(), "an unlimited meter ran out");
            if let Some(accumulator) = summary.accumulator.as_mut().filter(|_| !rows.is_empty()) {
                let groups = table.find_all(&borrow(&source.columns(rows, summary.offsets.iter().copied())));
                accumulator.finish(table, &groups, symbols);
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
    pub fn commit(&mut self) {
        self.tables.iter_mut().for_each(Table::commit);
    }

    /// Between steps: frees all garbage of the tables and the heaps, so that their size follows from the present rows alone.
    pub fn compact(&mut self, symbols: &Symbols) {
        for summary in self.summaries.iter_mut().filter(|summary| summary.heaps().is_some()) {
            let ids = [summary.shape.source as usize, summary.table as usize];
            let [source, table] = self.tables.get_disjoint_mut(ids).expect("a summary is not its own source");
            summary.rebuild_heaps(source, table, symbols);
            table.commit();
        }
        self.tables.iter_mut().for_each(Table::shrink_to_fit);
    }

    /// The same as `commit` with the tables side by side, if many rows have changed.
    pub fn commit_in_parallel(&mut self, parallelism: Parallelism) {
        let all = self.tables.iter().map(|table| table.touched().len()).sum();
        if all <= parallelism.rows() {
            return self.commit();
        }
        parallel_map(parallelism.for_rows(all), &mut self.tables, Table::commit);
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
        symbols: &Symbols,
        meter: &mut Meter,
    ) -> Metered {
        let rows = match uncounted {
            Uncounted::Changes if source.touched().is_empty() && table.touched().is_empty() => return Ok(()),
            Uncounted::Changes => source.touched(),
            Uncounted::All | Uncounted::Old => &Vec::from_iter(source.ids()),
        };
        self.count((source, rows, uncounted), table, symbols, meter, Accumulator::add)?;
        if self.heaps().is_some_and(Heaps::is_stale) {
            // This is amortized over the changes that made them stale, so it is not metered.
            let before = self.size(table);
            self.rebuild_heaps(source, table, symbols);
            meter.grow(self.size(table) - before)?;
        }
        table.order_touched();
        self.finish(table, symbols);
        Ok(())
    }

    /// Works out the new value of each group that has changed.
    fn finish(&mut self, table: &mut Table, symbols: &Symbols) {
        if let Some(accumulator) = &mut self.accumulator {
            let touched = take(table.touched_mut());
            accumulator.finish(table, &touched, symbols);
            *table.touched_mut() = touched;
        }
    }

    /// Makes the heaps anew, of the present members alone.
    fn rebuild_heaps(&mut self, source: &Table, table: &mut Table, symbols: &Symbols) {
        self.accumulator.iter_mut().for_each(|accumulator| accumulator.clear(table));
        let all = (source, &Vec::from_iter(source.ids())[..], Uncounted::All);
        let counted = self.count(all, table, symbols, &mut Meter::unlimited(), Accumulator::add_value);
        assert!(counted.is_ok(), "an unlimited meter ran out");
    }

    fn size(&self, table: &Table) -> Size {
        Size::of_bytes(table.bytes() + self.heaps().map_or(0, Heaps::bytes))
    }

    fn heaps(&self) -> Option<&Heaps> {
        self.accumulator.as_ref()?.heaps()
    }

    /// Counts what some rows of the source add. If it is an aggregate, `add` does that for each.
    fn count(
        &mut self,
        (source, rows, uncounted): (&Table, &[RowId], Uncounted),
        table: &mut Table,
        symbols: &Symbols,
        meter: &mut Meter,
        add: impl Fn(&mut Accumulator, &mut Record, i64, i64, &Symbols),
    ) -> Metered {
        let folded = self.folded_offsets(source);
        for rows in rows.chunks(BATCH_ROWS) {
            let flags = source.flags_of(rows);
            let (first, mut changed) = (uncounted.change(flags[0]), (Buffer::default(), Buffer::default()));
            let (mut rows, mut changes) = (rows, std::slice::from_ref(&first));
            if flags.iter().fold(0, |differ, it| differ | it ^ flags[0]) & (OLD | NEW) != 0 {
                let places = filter(rows.len(), |at| uncounted.change(flags[at]) != 0);
                changed.0 = gather(rows, &places).collect();
                changed.1 = gather(&flags, &places).map(|flags| uncounted.change(flags)).collect();
                (rows, changes) = (&changed.0, &changed.1);
            }
            if matches!(changes, [] | [0]) {
                continue;
            }
            let values = source.columns(rows, folded.clone());
            let texts =
                if let [words] = &values[..] { words.iter().map(|&word| symbols.text(word).len()).sum() } else { 0 };
            meter.spend(COUNT_WORK * rows.len() + texts / BYTES_PER_WORK)?;
            let keys = source.columns(rows, self.offsets.iter().copied());
            let batch = Batch { keys: &borrow(&keys), values: &borrow(&values), rows: rows.len() };
            self.count_batch((batch, changes), table, symbols, meter, &add)?;
        }
        Ok(())
    }

    /// The same on threads, unless it has heaps.
    fn count_in_bulk(
        &self,
        (source, rows, uncounted): (&Table, &[RowId], Uncounted),
        table: &mut Table,
        parallelism: Parallelism,
        meter: &mut Meter,
    ) -> Metered {
        let (keys, folded) = (self.offsets.len(), self.folded_offsets(source));
        let gathered = parallel_map(parallelism.for_bulk(rows.len()), rows.chunks(parallelism.rows()), |rows| {
            let changes = Vec::from_iter(source.flags_of(rows).iter().map(|&flags| uncounted.change(flags) as i8));
            let (rows, changes): (Vec<RowId>, Vec<_>) = rows.iter().zip(changes).filter(|&(_, it)| it != 0).unzip();
            let mut groups = Gathered::default();
            groups.add(&borrow(&source.columns(&rows, self.offsets.iter().copied())), rows.len());
            (groups, source.columns(&rows, folded.clone()), changes)
        });
        let (lists, before) = (Vec::from_iter(gathered.iter().map(|(groups, ..)| groups)), self.size(table));
        meter.spend(COUNT_WORK * lists.iter().map(|list| list.len()).sum::<usize>())?;
        table.count_in_bulk(parallelism, (&lists, &Vec::from_iter(0..keys)), |list, at, row| {
            let (_, values, changes) = &gathered[list];
            let value = join_words(&[0, 1].map(|word| values.get(word).map_or(0, |column| word_at(column, at))));
            match self.accumulator {
                None => row.add(changes[at].into()),
                Some(_) => aggregate::add_to_total(row, value, changes[at].into()),
            }
            false
        });
        table.index_in_bulk(parallelism);
        meter.grow(self.size(table) - before)
    }

    /// There is a change for each row, or one for all.
    #[inline]
    fn count_batch(
        &mut self,
        (Batch { keys, values, rows }, changes): (Batch, &[i64]),
        table: &mut Table,
        symbols: &Symbols,
        meter: &mut Meter,
        add: impl Fn(&mut Accumulator, &mut Record, i64, i64, &Symbols),
    ) -> Metered {
        let (before, groups) = (self.size(table), table.insert_all(keys, rows));
        let value = |at| join_words(&[0, 1].map(|word| values.get(word).map_or(0, |column| word_at(column, at))));
        let change = |at: usize| changes[at.min(changes.len() - 1)];
        match (&mut self.accumulator, changes) {
            (None, &[change]) => table.add_to_each(&groups, change),
            (None, _) => table.update_all(&groups, |at, row| row.add(changes[at])),
            (Some(count), &[change]) if values.is_empty() => {
                table.update_runs(&groups, |row, times| add(count, row, 0, change * times, symbols))
            }
            (Some(accumulator), _) => {
                table.update_all(&groups, |at, row| add(accumulator, row, value(at), change(at), symbols))
            }
        }
        meter.grow(self.size(table) - before)
    }

    /// Where the words that it folds are in a row of its source.
    fn folded_offsets(&self, source: &Table) -> Range<u32> {
        self.shape.fold.and_then(aggregate::column).map_or(0..0, |column| source.offsets(column))
    }
}

/// Some rows of a summary's source: the words of their groups, and those that are folded.
struct Batch<'a> {
    keys: &'a [Column<'a>],
    values: &'a [Column<'a>],
    rows: usize,
}
