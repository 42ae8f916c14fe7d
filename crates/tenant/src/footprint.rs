//! Says who has grown across cuts that a rebuild stands for.
//!
//! A verdict goes by the growth at its own cut, and all that a rebuilt query has is new there. Nor need it be at fault: others
//! may have taken its room while it waited. So each query's *footprint*, the size of its own rows with their texts, is noted before
//! those cuts. Footprints only choose the culprit, and reserve nothing: a tenant that fits loses no query for them.

use std::collections::BTreeMap;

use cutwater_engine::budget::Size;
use cutwater_plan::QueryId;
use cutwater_store::symbols::Symbols;

use crate::{
    Tenant,
    group::member_of,
    query::Query,
    verdict::{Measure, Need},
};

/// What a row counts for beside its values. Its real indexes play no part, as a group has others than a query that runs alone.
const ROW_BYTES: usize = 96;

pub(crate) struct Footprints(BTreeMap<QueryId, Need>);

impl Footprints {
    /// This reads every derived row. A query that is suspended has what it had when it left, so that is not its growth once it is back.
    pub fn of(tenant: &Tenant) -> Footprints {
        let suspended = tenant.suspended.iter().filter_map(|(&id, then)| Some((id, *then.0.get(&id)?)));
        let queries = tenant.slots.iter().flatten();
        Footprints(suspended.chain(queries.flat_map(|query| footprints(query, &tenant.context.symbols))).collect())
    }

    pub fn has(&self, query: QueryId) -> bool {
        self.0.contains_key(&query)
    }

    /// By how much each query has grown since it had these.
    pub fn growths(&self, tenant: &Tenant) -> Footprints {
        let mut present = Footprints::of(tenant);
        present.0.iter_mut().for_each(|(query, need)| *need = *need - self.0.get(query).copied().unwrap_or_default());
        present
    }

    /// Of such growths, the query with the most, if those that are left account for the tenant's excess.
    pub fn culprit(&self, tenant: &Tenant, measure: Measure, excess: Need) -> Option<QueryId> {
        let left = self.0.iter().filter(|(query, _)| tenant.slot_of.contains_key(query));
        let grown = left.map(|(&query, &need)| (measure(need).max(0), query));
        let is_cause = grown.clone().map(|(growth, _)| growth).sum::<i64>() >= measure(excess);
        grown.max().filter(|_| is_cause).map(|(_, query)| query)
    }
}

/// Those of the queries in a slot. A row that a group has once counts for each member. Only between steps.
fn footprints(query: &Query, symbols: &Symbols) -> impl Iterator<Item = (QueryId, Need)> {
    let (store, mut common, mut own) = (&query.derived.store, Size::default(), BTreeMap::<_, Size>::new());
    for (at, table) in store.tables.iter().enumerate() {
        let is_tagged = query.group.as_ref().map_or(Some(&false), |group| group.is_tagged.get(at));
        let is_summary = store.summaries.iter().any(|summary| summary.table as usize == at);
        let Some(&is_tagged) = is_tagged.filter(|_| !is_summary) else { continue };
        let member_bytes = if is_tagged { size_of::<QueryId>() } else { 0 };
        let (offsets, row_bytes) =
            (table.symbol_offsets(), ROW_BYTES + size_of::<u32>() * table.width() - member_bytes);
        for row in table.ids() {
            let texts = table.key(row, &offsets).map(|word| Symbols::bytes_of(symbols.text(word).len()));
            let size = if is_tagged { own.entry(member_of(table, row)).or_default() } else { &mut common };
            *size = *size + Size { rows: 1, bytes: (row_bytes + texts.sum::<usize>()) as i64 };
        }
    }
    query.ids().map(move |id| {
        let answers = if query.group.is_some() { query.answer(id, symbols).size() as i64 } else { query.answer_bytes };
        (id, Need { size: common + own.get(&id).copied().unwrap_or_default(), answers })
    })
}
