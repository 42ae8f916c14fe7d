//! Loads a program's input into its tables.
//!
//! A large transaction is counted while it is still arriving, and its sender may fail before the end. So a loader keeps
//! an undo log: the row id of each change.

use cutwater_plan::{Plan, RelationId};
use cutwater_rows::Chunk;
use cutwater_store::{
    parallel::Parallelism,
    table::{Record, Table, codec::Gathered, hash::RowId, words::width},
};

use crate::eval::{
    dred,
    join::Context,
    stopwatch::Account,
    store::{Store, TableId},
};

/// A table that counts some columns of a program's input.
pub struct InputLoader {
    pub input: RelationId,
    pub columns: Box<[usize]>,
    pub table: TableId,
    /// Whether the table is recursive.
    ranked: bool,
    /// Whether its table has been adopted, and this transaction brings most of its rows again.
    pub is_recounting: bool,
    /// Whether it has all columns, and so a row for each of the input's.
    is_whole: bool,
    /// Where each of its words is among those that are decoded.
    offsets: Vec<usize>,
    /// The rows that the unfinished transaction has deleted, and those that it has inserted.
    counted: [UndoLog; 2],
}

/// Row ids. Those of a large change tend to ascend one by one, and then take no memory.
#[derive(Default)]
struct UndoLog(Vec<u32>);

impl UndoLog {
    /// Marks an item that is no id, but the length of a run which begins with the id before it.
    const RUN: u32 = 1 << 31;

    fn extend(&mut self, ids: &[RowId]) {
        for run in ids.chunk_by(|id, next| id + 1 == *next) {
            self.0.push(run[0]);
            self.0.extend((run.len() > 1).then_some(UndoLog::RUN | run.len() as u32));
        }
    }

    fn into_ids(self) -> Vec<RowId> {
        let mut ids = Vec::new();
        for item in self.0 {
            match (item.checked_sub(UndoLog::RUN), ids.last()) {
                (Some(length), Some(&first)) => ids.extend(first + 1..first + length),
                _ => ids.push(item),
            }
        }
        ids
    }
}

impl InputLoader {
    pub fn new(input: RelationId, columns: Box<[usize]>, table: TableId, ranked: bool) -> InputLoader {
        let (is_recounting, is_whole, offsets, counted) = Default::default();
        InputLoader { input, columns, table, ranked, is_recounting, is_whole, offsets, counted }
    }
}

/// All the loaders of a program.
pub(crate) struct Loaders {
    pub all: Vec<InputLoader>,
    /// By relation, the columns that any loader has. They are decoded once for all.
    decoded: Vec<Vec<usize>>,
}

impl Loaders {
    pub fn new(mut all: Vec<InputLoader>, plan: &Plan) -> Loaders {
        let mut decoded = vec![Vec::new(); plan.relations.len()];
        for loader in &mut all {
            let (wanted, declared) = (&mut decoded[loader.input.0], &plan.relations[loader.input.0].columns);
            loader.is_whole = loader.columns.len() == declared.len();
            for &column in &loader.columns {
                let before = wanted.iter().take_while(|&&other| other != column);
                let first: usize = before.map(|&other: &usize| width(declared[other].kind)).sum();
                loader.offsets.extend(first..first + width(declared[column].kind));
                wanted.extend((!wanted.contains(&column)).then_some(column));
            }
        }
        Loaders { all, decoded }
    }

    /// Makes room for so many more rows of an input. Returns by how many bytes the tables have grown.
    pub fn reserve(&self, input: RelationId, rows: usize, store: &mut Store) -> i64 {
        let reserve = |loader: &InputLoader| {
            let table = &mut store.tables[loader.table as usize];
            let before = table.bytes();
            table.reserve(rows);
            (table.bytes() - before) as i64
        };
        self.all.iter().filter(|it| it.input == input && it.is_whole && !it.is_recounting).map(reserve).sum()
    }

    /// Many rows of an input are coming, and may enter the indexes late.
    pub fn defer_indexes(&self, input: RelationId, store: &Store, context: &mut Context) {
        self.all
            .iter()
            .filter(|it| it.input == input)
            .for_each(|it| _ = context.late_indexes.defers(store, it.table, true));
    }

    /// Counts a chunk of an input, and logs it unless it `is_final`. `pending` has, by table, the recursive rows to overdelete.
    /// Returns by how many bytes the tables and the symbols have grown.
    pub fn count(
        &mut self,
        (input, chunk, is_final): (RelationId, &Chunk, bool),
        store: &mut Store,
        pending: &mut [Vec<RowId>],
        context: &mut Context,
    ) -> i64 {
        context.stopwatch.start();
        let (before, change) = (context.symbols.bytes(), chunk.sign().count());
        let decoded = Gathered::decode(chunk, &self.decoded[input.0], &mut context.symbols);
        let mut growth = (context.symbols.bytes() - before) as i64;
        for loader in self.all.iter_mut().filter(|loader| loader.input == input) {
            let is_late = context.late_indexes.defers(store, loader.table, false);
            let (table, pending) = (&mut store.tables[loader.table as usize], &mut pending[loader.table as usize]);
            growth -= table.bytes() as i64;
            for (columns, rows) in decoded.batches(loader.offsets.iter().copied()) {
                let ids =
                    if is_late { table.insert_unindexed(&columns, rows) } else { table.insert_all(&columns, rows) };
                count_all(table, &ids, (change, loader.ranked), pending);
                if !is_final {
                    loader.counted[usize::from(change > 0)].extend(&ids);
                }
            }
            growth += table.bytes() as i64;
            context.stopwatch.lap(Account::Table(loader.table), chunk.len() as u64);
        }
        growth
    }

    /// The same with several chunks of one sign, on threads.
    pub fn count_in_bulk(
        &mut self,
        (input, chunks, is_final): (RelationId, &[Chunk], bool),
        (store, pending): (&mut Store, &mut [Vec<RowId>]),
        context: &mut Context,
        parallelism: Parallelism,
    ) -> i64 {
        context.stopwatch.start();
        let (before, change) = (context.symbols.bytes(), chunks[0].sign().count());
        let (wanted, rows) = (&self.decoded[input.0], chunks.iter().map(Chunk::len).sum());
        let decoded = Gathered::decode_in_bulk(chunks, wanted, &mut context.symbols, parallelism.for_bulk(rows));
        let (lists, mut growth) = (Vec::from_iter(&decoded), (context.symbols.bytes() - before) as i64);
        for loader in self.all.iter_mut().filter(|loader| loader.input == input) {
            let is_late = context.late_indexes.defers(store, loader.table, false);
            let (table, ranked) = (&mut store.tables[loader.table as usize], loader.ranked);
            growth -= table.bytes() as i64;
            let counted =
                table.count_in_bulk(parallelism, (&lists, &loader.offsets), |_, _, row| count(row, change, ranked));
            if !is_late {
                table.index_in_bulk(parallelism);
            }
            if !is_final {
                loader.counted[usize::from(change > 0)].extend(&Vec::from_iter(counted.ids()));
            }
            pending[loader.table as usize].extend(counted.marked);
            growth += table.bytes() as i64;
            context.stopwatch.lap(Account::Table(loader.table), rows as u64);
        }
        growth
    }

    /// More memory than a row of an input takes in the tables.
    pub fn row_bytes(&self, input: RelationId, store: &Store) -> usize {
        self.all.iter().filter(|it| it.input == input).map(|it| store.tables[it.table as usize].row_bytes()).sum()
    }

    /// Takes back all that was counted of the unfinished transaction.
    pub fn withdraw(&mut self, store: &mut Store, pending: &mut [Vec<RowId>]) {
        for loader in &mut self.all {
            let (table, pending) = (&mut store.tables[loader.table as usize], &mut pending[loader.table as usize]);
            for (rows, opposite) in std::mem::take(&mut loader.counted).into_iter().zip([1, -1]) {
                count_all(table, &rows.into_ids(), (opposite, loader.ranked), pending);
            }
        }
    }

    /// The transaction is whole. If it `is_large`, threads may have touched its rows in another order than one would.
    pub fn finish(&mut self, store: &mut Store, is_large: bool) {
        for loader in &mut self.all {
            loader.counted = Default::default();
            let table = &mut store.tables[loader.table as usize];
            if std::mem::take(&mut loader.is_recounting) {
                table.untouch_unchanged();
            }
            if is_large { table.sort_touched() } else { table.order_touched() }
        }
    }
}

#[inline(always)]
fn count_all(table: &mut Table, ids: &[RowId], (change, ranked): (i64, bool), pending: &mut Vec<RowId>) {
    match ranked {
        true => table.update_all(ids, |_, row| _ = count(row, change, true).then(|| pending.push(row.id))),
        false => table.add_to_each(ids, change),
    }
}

/// Returns whether the row is to be overdeleted.
#[inline(always)]
fn count(row: &mut Record, change: i64, ranked: bool) -> bool {
    if ranked {
        return dred::count_input(row, change);
    }
    row.add(change);
    false
}
