//! Lets the many new rows of a program's large step enter their indexes late: once a join needs them there, or else after the result.
//!
//! To index a row takes as long as to count it, and on the way from a storm's input to its result it is seldom needed. The join
//! from those rows searches other tables. The joins from the small changes of other tables do search this one, but the delta rule
//! holds for any order of a rule's atoms. So those of the late table come first, and the joins from the others
//! then see only its rows from before the step.
//!
//! Which tables are late depends on the rows alone, and not on threads.

use cutwater_store::table::OLD;

use super::{
    code::{Op, Source, Trigger},
    join::{Join, Task},
    store::{Store, TableId, size_of_table},
};
use crate::budget::Metered;

/// A late table's atoms come first only if it has so many times the changes of each other table of the rule.
const DOMINANCE: usize = 32;

/// The tables whose indexes lack some rows of this step.
#[derive(Default)]
pub struct LateIndexes {
    /// Whether any may. That is so in a program that has loaded, unless it has a subsumption, which searches indexes by itself.
    pub are_allowed: bool,
    tables: Vec<TableId>,
}

impl LateIndexes {
    /// Whether some new rows of a table are to stay out of its indexes. Once any have, all do.
    #[inline]
    pub fn defers(&mut self, store: &Store, table: TableId, are_many: bool) -> bool {
        let is_late = self.tables.contains(&table);
        let begins = are_many && !is_late && self.are_allowed && store.tables[table as usize].index_count() > 0;
        self.tables.extend(begins.then_some(table));
        is_late || begins
    }

    /// The one whose changes dwarf those of the other tables that a rule reads, if any does.
    /// The join from that one sees the others' new rows. With many of those, it might be far worse than any in the rule's own order.
    #[inline]
    pub fn dominant(&self, store: &Store, triggers: &[Trigger]) -> Option<Source> {
        let changes = |table: TableId| store.tables[table as usize].touched().len();
        let read = triggers.iter().filter(|trigger| !trigger.recursive).filter_map(|trigger| match trigger.source {
            Source::Own(table) => Some(table),
            Source::View(_) => None,
        });
        let late = self.tables.iter().copied().filter(|&table| read.clone().any(|it| it == table));
        let largest = late.max_by_key(|&table| changes(table))?;
        read.clone()
            .all(|it| it == largest || DOMINANCE * changes(it) <= changes(largest))
            .then_some(Source::Own(largest))
    }

    /// More memory than their indexes have yet to take.
    pub fn most_bytes(&self, store: &Store) -> i64 {
        let tables = self.tables.iter().map(|&table| &store.tables[table as usize]);
        tables.map(|table| (table.touched().len() * table.row_bytes()) as i64).sum()
    }

    /// Brings all indexes up to date. Returns by how many bytes they have grown.
    #[inline]
    pub fn catch_up(&mut self, store: &mut Store) -> i64 {
        let index = |table: TableId| {
            let table = &mut store.tables[table as usize];
            let before = table.bytes() as i64;
            table.index_new_rows();
            table.bytes() as i64 - before
        };
        self.tables.drain(..).map(index).sum()
    }
}

impl Join<'_, '_> {
    /// Brings the indexes up to date in which a join could find a row that is new. Of two atoms of one table, one always could.
    #[inline]
    pub(super) fn complete_indexes(&mut self, task: Task) -> Metered {
        if self.context.late_indexes.tables.is_empty() {
            return Ok(());
        }
        for op in &self.code.ops[task.ops.range()] {
            let (Op::Scan { search, index: Some(_), .. } | Op::IntervalScan { search, .. }) = *op else { continue };
            let is_needed = |&mut table: &mut TableId| {
                let is_self_join = task.seeds.is_some_and(|(trigger, _)| trigger.source == search.source);
                search.source == Source::Own(table) && (is_self_join || self.pass.visibility(search) & OLD == 0)
            };
            let Some(table) = self.context.late_indexes.tables.extract_if(.., is_needed).next() else { continue };
            let table = &mut self.store.tables[table as usize];
            let before = size_of_table(table);
            self.context.threads().into_iter().for_each(|threads| table.index_in_bulk(threads));
            table.index_new_rows();
            self.meter.grow(size_of_table(table) - before)?;
        }
        Ok(())
    }
}
