//! Brings the summaries of a tenant's views up to date, before any query runs.

use cutwater_engine::{
    budget::{COUNT_WORK, Meter, OverBudget},
    eval::{join::Context, store::Uncounted},
};
use cutwater_store::table::Table;

use crate::{
    Tenant,
    commit::{Commit, Interrupted},
};

impl Tenant {
    /// Brings the summaries up to date, the oldest first. One that outgrows the budget fails the queries that read it.
    pub(crate) fn summarize(&mut self, commit: &mut Commit) -> Result<(), Interrupted> {
        self.prefetch_summaries();
        let mut headroom = self.headroom(commit.basis, None).size;
        let needs = Vec::from_iter(self.views.store.summary_needs());
        let (store, Context { symbols, parallelism, .. }) = (&mut self.views.store, &self.context);
        store.tables.iter_mut().for_each(Table::order_touched);
        let (changes, mut over_budget) = (store.uncounted(), Vec::new());
        let work = (COUNT_WORK * changes) as i64;
        if work > commit.fuel {
            return Err(Interrupted);
        }
        let is_parallel = changes > parallelism.rows() && store.most_growth() <= headroom.bytes;
        let growths = is_parallel.then(|| store.refresh_all(symbols, *parallelism));
        for summary in 0..store.summaries.len() {
            let mut meter = Meter::new(Meter::UNLIMITED, headroom);
            let refreshed = match &growths {
                Some(growths) => meter.grow(growths[summary]),
                None => store.refresh(summary, Uncounted::Changes, symbols, &mut meter),
            };
            match refreshed {
                Ok(()) => headroom = meter.headroom,
                Err(_) => over_budget.push(store.abandon(summary)),
            }
        }
        self.note_summaries(&needs, commit);
        if !over_budget.is_empty() {
            self.dissolve(commit);
        }
        for table in over_budget {
            let readers = self.slots.iter().flatten().filter(|query| self.views.is_used(table, &query.refs));
            for id in readers.map(|query| query.id).collect::<Vec<_>>() {
                self.fail(id, OverBudget::Bytes(self.budget.bytes), &mut commit.outcomes);
            }
        }
        commit.is_summarized = true;
        self.consume_fuel(commit, work);
        self.measure_views();
        Ok(())
    }

    /// Notes how each summary has grown since they had these needs.
    fn note_summaries(&self, needs: &[i64], commit: &mut Commit) {
        let summaries = self.views.store.summaries.iter().zip(self.views.store.summary_needs().zip(needs));
        let grown = summaries.filter(|(_, (need, before))| need != *before);
        commit.summary_growths.extend(grown.map(|(summary, (need, before))| (summary.table, need - before)));
    }
}
