//! Says who has grown across cuts that a rebuild stands for.
//!
//! A verdict goes by the growth at its own cut, and all that a rebuilt query has is new there. Nor need it be at fault: others
//! may have taken its room while it waited. So each query's *footprint*, the size of its own rows with their texts, is noted before
//! those cuts. Footprints only choose the culprit, and reserve nothing: a tenant that fits loses no query for them.

use std::collections::BTreeMap;

use cutwater_datalog::QueryId;

use crate::{
    Tenant,
    verdict::{Measure, Need},
};

pub(crate) struct Footprints(BTreeMap<QueryId, Need>);

impl Footprints {
    /// This reads every derived row.
    pub fn of(tenant: &Tenant) -> Footprints {
        let queries = tenant.slots.iter().flatten();
        Footprints(queries.map(|query| (query.id, query.footprint(&tenant.context.symbols))).collect())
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
