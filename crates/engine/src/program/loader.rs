//! Loads a program's input into its tables.
//!
//! A large transaction is counted while it is still arriving, and its sender may fail before the end. So a loader keeps
//! an undo log: the row id of each change.

use cutwater_datalog::{Plan, plan::RelationId};
use cutwater_rows::Chunk;
use cutwater_store::table::{Record, codec::Decoded, hash::RowId, words::width};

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
    /// Whether it has all columns, and so a row for each of the input's.
    is_whole: bool,
    /// Where each of its words is among those that are decoded.
    offsets: Vec<usize>,
    /// The rows that the unfinished transaction has deleted, and those that it has inserted.
    counted: [Vec<RowId>; 2],
}

impl InputLoader {
    pub fn new(input: RelationId, columns: Box<[usize]>, table: TableId, ranked: bool) -> InputLoader {
        InputLoader { input, columns, table, ranked, is_whole: false, offsets: Vec::new(), counted: Default::default() }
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
        self.all.iter().filter(|loader| loader.input == input && loader.is_whole).map(reserve).sum()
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
        let decoded = Decoded::new(chunk, &self.decoded[input.0], &mut context.symbols);
        let mut growth = (context.symbols.bytes() - before) as i64;
        for loader in self.all.iter_mut().filter(|loader| loader.input == input) {
            let (table, pending) = (&mut store.tables[loader.table as usize], &mut pending[loader.table as usize]);
            growth -= table.bytes() as i64;
            for (columns, rows) in decoded.batches(loader.offsets.iter().copied()) {
                let ids = table.insert_all(&columns, rows);
                table.update_all(&ids, |_, row| count(row, change, loader.ranked, pending));
                if !is_final {
                    loader.counted[usize::from(change > 0)].extend_from_slice(&ids);
                }
            }
            growth += table.bytes() as i64;
            context.stopwatch.lap(Account::Table(loader.table), chunk.len() as u64);
        }
        growth
    }

    /// Takes back all that was counted of the unfinished transaction.
    pub fn withdraw(&mut self, store: &mut Store, pending: &mut [Vec<RowId>]) {
        for loader in &mut self.all {
            let (table, pending) = (&mut store.tables[loader.table as usize], &mut pending[loader.table as usize]);
            for (rows, opposite) in std::mem::take(&mut loader.counted).into_iter().zip([1, -1]) {
                table.update_all(&rows, |_, row| count(row, opposite, loader.ranked, pending));
            }
        }
    }

    /// The transaction is whole.
    pub fn finish(&mut self, store: &mut Store) {
        for loader in &mut self.all {
            loader.counted = Default::default();
            store.tables[loader.table as usize].order_touched();
        }
    }
}

#[inline(always)]
fn count(row: &mut Record, change: i64, ranked: bool, pending: &mut Vec<RowId>) {
    if !ranked {
        row.add(change);
    } else if dred::count_input(row, change) {
        pending.push(row.id);
    }
}
