//! Says what a tenant is charged for its symbols, and frees those that nothing holds.
//!
//! A text is free if it is in an own view that some query reads. The other views play no part, as the tenant does not wait for
//! them, so that their rows at a cut differ from copy to copy.
//!
//! Only a sweep gives the exact charge. In between, the need includes garbage, and lacks the *doubtful* texts: those that a view had
//! brought, and that queries may have come to hold alone. So a verdict sweeps first if the two together exceed the limit.

use cutwater_rows::Type;
use cutwater_store::{
    symbols::{Symbols, collector::bytes_only_in},
    table::Table,
};

use crate::Tenant;

/// Unused symbols may take a tenant's unused memory divided by this. The rest of that stays for its queries.
const ROOM_SHARE: usize = 4;
/// For that, its unused memory counts as at least its budget divided by this. So a full tenant is not swept at each commit.
const MIN_SWEPT_SHARE: usize = 64;

impl Tenant {
    /// The memory to which a fetch adds.
    pub(crate) fn fetched_bytes(&self) -> usize {
        self.views.charged_bytes() + self.charged_symbol_bytes()
    }

    pub(crate) fn charged_symbol_bytes(&self) -> usize {
        self.context.symbols.bytes() - self.view_symbol_bytes
    }

    /// The most memory that a sweep could find it to need.
    pub(crate) fn most_bytes(&self) -> i64 {
        self.need().size.bytes + self.views.doubtful_bytes.min(self.view_symbol_bytes) as i64
    }

    /// Makes the texts of all its own views free, for a caller that stages the views of several queries and adds those one by one.
    pub fn expect_readers(&mut self) {
        self.views.are_all_read = true;
    }

    /// Allows for queries that have been removed ahead of their cut: these views count as read, and it may keep its present size.
    pub fn allow_for_departed(&mut self, views: Vec<usize>, keeps_size: bool) {
        self.need_with_departed = self.need_with_departed.or(Some(self.settled)).filter(|_| keeps_size);
        if views != self.departed_views {
            views.iter().for_each(|&view| self.views.note_read(view));
            (self.departed_views, self.has_lost_queries) = (views, true);
        }
    }

    /// Begins to charge for the texts of the views that have lost their last reader. Only as a commit begins, so that the end of
    /// one query does not end another at the same cut.
    pub(crate) fn note_unread_views(&mut self) {
        if std::mem::take(&mut self.has_lost_queries) {
            let waiting = self.added.values().chain(self.moving.values()).map(|query| &query.views);
            let read = self.slots.iter().flatten().map(|query| &query.views).chain(waiting);
            self.views.retain_read(|view| {
                self.departed_views.contains(view) || read.clone().any(|views| views.contains(view))
            });
        }
    }

    /// At least the memory of the texts that its own views lose in this step, if caches or queries may be left alone with them.
    pub(crate) fn deleted_text_bytes(&self) -> usize {
        let may_be_held = self.makes_texts || self.views.caches_texts();
        let mut tables =
            self.views.own_tables().take_while(|_| may_be_held).filter(|it| it.may_have_change(-1)).peekable();
        // To measure them takes a cache miss for each, which a tenant with room for all its texts can spare.
        let has_room = || self.need().size.bytes + self.view_symbol_bytes as i64 <= self.limit(None).size.bytes / 2;
        if tables.peek().is_some() && has_room() {
            return self.view_symbol_bytes;
        }
        tables.map(|table| changed_text_bytes(table, -1, &self.context.symbols)).sum()
    }

    pub(crate) fn sweep_now(&mut self) {
        self.collector.hasten();
        self.sweep();
    }

    /// Frees unused symbols, if that is worth it or they might take much of the room that is left.
    pub(crate) fn sweep(&mut self) {
        let unswept = self.charged_symbol_bytes().saturating_sub(self.swept_bytes);
        if unswept > (self.room().bytes as usize).max(self.budget.bytes as usize / MIN_SWEPT_SHARE) / ROOM_SHARE {
            self.collector.hasten();
        }
        let queries = self.slots.iter().flatten().map(|query| &query.derived);
        let derived = queries.clone().flat_map(|derived| &derived.store.tables);
        let tables = derived.clone().chain(self.views.tables());
        let constants = queries.clone().flat_map(|derived| &derived.code.symbols);
        let held = constants.clone().chain(queries.flat_map(|derived| derived.store.summary_symbols()));
        let held = held.chain(self.views.store.summary_symbols());
        let table_bytes = (self.queries_size + self.views_size).bytes as usize;
        let before = self.collector.sweeps;
        self.collector.sweep(&mut self.context.symbols, table_bytes, tables, held);
        if self.collector.sweeps > before {
            let is_own = |table: &&Table| self.views.own_tables().any(|own| std::ptr::eq(own, *table));
            let needed = derived.chain(self.views.read_tables().filter(|table| !is_own(table)));
            self.swept_bytes = bytes_only_in((needed, constants), self.views.own_tables(), &self.context.symbols);
            self.view_symbol_bytes = self.context.symbols.bytes() - self.swept_bytes;
            self.views.doubtful_bytes = 0;
        }
    }
}

/// At least the memory of the texts in the rows that a table gains (1) or loses (-1) in this step.
pub(crate) fn changed_text_bytes(table: &Table, change: i64, symbols: &Symbols) -> usize {
    if !table.may_have_change(change) || !table.kinds().contains(&Type::Symbol) {
        return 0;
    }
    let (offsets, rows) = (table.symbol_offsets(), table.changed(change));
    rows.iter().flat_map(|&row| table.key(row, &offsets)).map(|word| Symbols::bytes_of(symbols.text(word).len())).sum()
}
