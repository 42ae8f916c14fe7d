//! Says what a tenant is charged for its symbols, and frees those that nothing holds.

use cutwater_store::symbols::collector::bytes_only_in;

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

    pub(crate) fn sweep_now(&mut self) {
        self.collector.hasten();
        self.sweep();
    }

    /// Frees unused symbols, if that is worth it or they might take much of the room that is left.
    pub(crate) fn sweep(&mut self) {
        let doubtful = self.charged_symbol_bytes().saturating_sub(self.swept_bytes);
        if doubtful > (self.room().bytes as usize).max(self.budget.bytes as usize / MIN_SWEPT_SHARE) / ROOM_SHARE {
            self.collector.hasten();
        }
        let queries = self.slots.iter().flatten().map(|query| &query.derived);
        let tables = queries.clone().flat_map(|derived| &derived.store.tables).chain(self.views.tables());
        let constants = queries.clone().flat_map(|derived| &derived.code.symbols);
        let held = constants.clone().chain(queries.flat_map(|derived| derived.store.summary_symbols()));
        let held = held.chain(self.views.store.summary_symbols());
        let table_bytes = (self.queries_size + self.views_size).bytes as usize;
        let before = self.collector.sweeps;
        self.collector.sweep(&mut self.context.symbols, table_bytes, tables.clone(), held);
        if self.collector.sweeps > before {
            self.swept_bytes = bytes_only_in((tables, constants), self.views.own_tables(), &self.context.symbols);
            self.view_symbol_bytes = self.context.symbols.bytes() - self.swept_bytes;
        }
    }
}
