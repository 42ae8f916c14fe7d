//! Asks ahead for the memory of a small commit.
//!
//! Thousands of tenants take turns, so a commit of a row or two finds nothing cached, and is hundreds of misses that would each wait
//! for the one before. Here those of all its tables, or of all its queries, overlap. Nothing here changes a result or counts as work.

use cutwater_store::table::{
    Table,
    prefetch::{Words, prefetch, prefetch_rows},
    words::{FEW_ROWS, few},
};
use smallvec::SmallVec;

use crate::{Tenant, read_set::QuerySlot, routing::Routes};

/// So many rows of summaries are asked for at once, and so many queries. More would push the first out of the cache.
const MOST_ROWS: usize = 128;
const MOST_QUERIES: usize = 8;

impl Tenant {
    /// Asks for what any commit reads. The tenant itself should be on its way.
    pub fn prefetch(&self) {
        self.views.prefetch();
        self.reads.prefetch_parts();
        prefetch(&*self.slots);
    }

    /// Asks for what the summaries need for the changes of their views. Many changes of one table overlap by themselves.
    pub(crate) fn prefetch_summaries(&self) {
        let store = &self.views.store;
        let table = |id| -> &Table { &store.tables[id as usize] };
        let has_few = |source| (1..=FEW_ROWS).contains(&table(source).touched().len());
        let due = SmallVec::<[_; 32]>::from_iter(store.summaries.iter().filter(|it| has_few(it.shape.source)));
        for summary in &due {
            prefetch(table(summary.table));
            prefetch(&*summary.shape.columns);
        }
        due.iter().for_each(|summary| table(summary.table).prefetch_parts());
        let mut rows = SmallVec::<[_; 32]>::new();
        for summary in due {
            let source = table(summary.shape.source);
            let offsets = few(summary.shape.columns.iter().flat_map(|&column| source.offsets(column)));
            for &id in source.touched().iter().take(MOST_ROWS - rows.len()) {
                rows.push((table(summary.table), Words::from_iter(source.key(id, &offsets))));
            }
        }
        prefetch_rows(&rows);
    }

    /// Asks for some queries themselves.
    pub(crate) fn prefetch_queries(&self, slots: &[QuerySlot]) {
        slots.iter().take(2 * MOST_QUERIES).for_each(|&slot| prefetch(self.query(slot)));
    }

    /// Then for the code and the tables of the last few, which run first.
    pub(crate) fn prefetch_code(&self, slots: &[QuerySlot], routes: &Routes) {
        let next = || slots.iter().rev().take(MOST_QUERIES).map(|&slot| (slot, self.query(slot)));
        for (_, query) in next() {
            let code = &query.derived.code;
            prefetch(&*code.strata);
            prefetch(&*code.rules);
            prefetch(&*code.triggers);
            prefetch(&*code.numbers);
            prefetch(&*code.registers);
            prefetch(&*query.derived.store.tables);
        }
        for (slot, query) in next() {
            let code = &query.derived.code;
            for hit in routes.to(slot).hits.chunk_by(|a, b| a.trigger == b.trigger).take(FEW_ROWS) {
                prefetch(&code.ops[code.triggers[hit[0].trigger as usize].ops.range()]);
            }
            self.reads.prefetch_subscribers(slot);
        }
    }
}
