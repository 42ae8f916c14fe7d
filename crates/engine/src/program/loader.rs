//! Loads a program's input into its tables.
//!
//! A large transaction is counted while it is still arriving, and its sender may fail before the end. So a loader keeps
//! an undo log: the row id of each change, which takes a tenth of the change's size.

use cutwater_datalog::plan::RelationId;
use cutwater_rows::Changes;
use cutwater_store::table::{Record, codec, hash::RowId, words::BATCH_ROWS};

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
    /// The rows that the unfinished transaction has deleted, and those that it has inserted.
    counted: [Vec<RowId>; 2],
}

impl InputLoader {
    pub fn new(input: RelationId, columns: Box<[usize]>, table: TableId, ranked: bool) -> InputLoader {
        InputLoader { input, columns, table, ranked, counted: Default::default() }
    }

    /// Counts some changes of the input. `pending` has, by table, the recursive rows to overdelete.
    pub fn count(&mut self, lists: &[Changes], store: &mut Store, pending: &mut [Vec<RowId>], context: &mut Context) {
        let (table, pending) = (&mut store.tables[self.table as usize], &mut pending[self.table as usize]);
        let (ranked, [deleted, inserted]) = (self.ranked, &mut self.counted);
        let mut noted = [&mut *deleted, &mut *inserted, &mut *pending].map(std::mem::take);
        let before = noted[0].len() + noted[1].len();
        context.stopwatch.start();
        codec::decode(
            (lists, &self.columns),
            table,
            (&mut context.symbols, context.parallelism),
            &mut noted,
            |row, change, [deleted, inserted, pending]| {
                if change > 0 { inserted } else { deleted }.push(row.id);
                count(row, change, ranked, pending);
            },
        );
        context.stopwatch.lap(Account::Table(self.table), (noted[0].len() + noted[1].len() - before) as u64);
        [*deleted, *inserted, *pending] = noted;
    }

    /// Takes back all that was counted of the unfinished transaction.
    pub fn withdraw(&mut self, store: &mut Store, pending: &mut [Vec<RowId>]) {
        let (table, pending) = (&mut store.tables[self.table as usize], &mut pending[self.table as usize]);
        for (rows, opposite) in std::mem::take(&mut self.counted).into_iter().zip([1, -1]) {
            rows.into_iter().for_each(|id| table.update(id, |row| count(row, opposite, self.ranked, pending)));
        }
    }

    /// The transaction is whole.
    pub fn finish(&mut self, store: &mut Store) {
        for rows in &mut self.counted {
            rows.clear();
            rows.shrink_to(BATCH_ROWS);
        }
        store.tables[self.table as usize].order_touched();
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
