//! What a tenant may do in a source that has a `tenant_column`: write, clear and read the rows that begin with its name.
//!
//! The network's check has made sure that each relation has the tenant first, and in its key. So a row's first value says whose row it
//! changes. The log checks none of this, and takes a write only by a catalog under which the source is still open to tenants.

use std::time::UNIX_EPOCH;

use cutwater_api::{ErrorCode, Subject};
use cutwater_protocol::log::{
    Scope,
    batch::{Arrival, Batch, ByTenant},
};
use cutwater_rows::Row;
use cutwater_topology::{Network, SourceId};

use crate::Refusal;

/// By more leading columns, a source would index a tenant's rows again, at no cost to the tenant.
const INDEXED_COLUMNS: usize = 3;
/// A batch is applied at once, so these bound how long others wait for one. A client sends one that is refused in smaller batches.
const BATCH_CLEARS: usize = 256;
const BATCH_TRANSACTIONS: usize = 1 << 14;
/// So many transactions count as one more request, as does each `clear`. Both cost a log far more than their bytes.
const TRANSACTIONS_PER_REQUEST: usize = 16;

fn forbidden(why: impl Into<String>) -> Refusal {
    Refusal::new(ErrorCode::Forbidden, why)
}

/// The source of this name, if tenants may use it.
pub(super) fn open_source(network: &Network, name: &str) -> Result<SourceId, Refusal> {
    let source = network.source_named(name).filter(|source| network.sources[source.0].is_open_to_tenants);
    source.ok_or_else(|| {
        forbidden(format!("this needs a token for `source:{name}`, as no such source has a `tenant_column`"))
    })
}

/// The name that a subject's producer has in the log. No two tenants share one, as an encoded subject has no `/`.
pub(super) fn producer_of(subject: &Subject, producer: &str) -> String {
    match subject {
        Subject::Tenant(_) => format!("{}/{producer}", subject.to_header()),
        _ => producer.to_owned(),
    }
}

/// Refuses a scope that has others' rows.
pub(super) fn check_scope(tenant: &str, scope: &Scope) -> Result<(), Refusal> {
    let prefix = Row::from_bytes(&scope.prefix);
    if !is_own(tenant, prefix) {
        return Err(forbidden(
            "a tenant may clear and read only its own rows, so it must name itself as the first column",
        ));
    }
    if prefix.values().count() > INDEXED_COLUMNS {
        return Err(forbidden(format!(
            "a tenant may clear and read by {INDEXED_COLUMNS} leading columns, and no more"
        )));
    }
    Ok(())
}

/// A tenant's batch as it is to be logged, unless it reaches beyond that tenant.
pub(super) fn own_batch(network: &Network, source: SourceId, tenant: &str, batch: Batch) -> Result<Batch, Refusal> {
    open_source(network, &network.sources[source.0].name)?;
    let header = batch.header();
    if header.continued || !header.follows.is_empty() || batch.has_alone() || batch.is_heartbeat() {
        return Err(forbidden(
            "a tenant's write cannot have `continued`, `alone`, `follows` or `heartbeat`, which bear on others",
        ));
    }
    if header.idempotency_key.as_ref().is_some_and(|key| key.producer.is_empty()) {
        return Err(Refusal::new(ErrorCode::BadBody, "a producer's name may not be empty"));
    }
    if batch.clears().count() > BATCH_CLEARS || batch.count() > BATCH_TRANSACTIONS {
        let why =
            format!("a tenant's batch may have {BATCH_TRANSACTIONS} transactions, and `clear` {BATCH_CLEARS} times");
        return Err(Refusal::new(ErrorCode::BodyTooLarge, why));
    }
    batch.clears().try_for_each(|scope| check_scope(tenant, scope))?;
    let mut are_own = true;
    batch.for_each_change(|_, change| are_own &= is_own(tenant, change.row));
    if !are_own {
        return Err(forbidden("a tenant may write only the rows that have its own name in their first column"));
    }
    let by_tenant = ByTenant { name: tenant.to_owned(), facts: network.quotas.of(tenant).facts };
    let time = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let arrival = Arrival { time, salt: getrandom::u64().expect("the system gives random numbers") };
    let batch = batch.with_removed(&network.sources[source.0].removed_relations);
    Ok(batch.by_tenant(by_tenant, Some(arrival), |producer| producer_of(&Subject::Tenant(tenant.into()), producer)))
}

/// How many requests a tenant's batch counts as, beyond its bytes.
pub(super) fn requests_in(batch: &Batch) -> usize {
    batch.clears().count() + batch.count() / TRANSACTIONS_PER_REQUEST
}

fn is_own(tenant: &str, row: Row<'_>) -> bool {
    row.values().next() == Some(tenant.into())
}

#[cfg(test)]
mod tests {
    use cutwater_topology::Definition;

    use super::*;
    use crate::http::decode::{BodyKind, parse};

    /// Why `acme` may not write this.
    fn refusal(body: &str) -> Option<ErrorCode> {
        let network = "sources.s = { schema = 's.dl', tenant_column = 't' }";
        let network = Network::check(&Definition::new(network, [("s.dl", ".decl r(t: symbol, n: number)")])).unwrap();
        let write = parse((&network, None), &network.sources[0], BodyKind::Transaction, body.as_bytes()).unwrap();
        own_batch(&network, SourceId(0), "acme", write.batch).err().map(|refusal| refusal.code)
    }

    #[test]
    fn a_write_is_refused_wherever_in_it_another_tenant_is_named() {
        let write = |tenants: [&str; 6]| {
            let [a, b, c, d, e, f] = tenants;
            let clear = |tenant| format!(r#"{{"relation": "r", "where": {{"t": "{tenant}"}}}}"#);
            let rows = |one, other| format!(r#"{{"r": [["{one}", 1], ["{other}", 2]]}}"#);
            format!(r#"{{"clear": [{}, {}], "delete": {}, "insert": {}}}"#, clear(a), clear(b), rows(c, d), rows(e, f))
        };
        assert_eq!(refusal(&write(["acme"; 6])), None);
        for (at, other) in (0..6).flat_map(|at| ["zeta", "acm", "acme2", ""].map(|other| (at, other))) {
            let body = write(std::array::from_fn(|index| if index == at { other } else { "acme" }));
            assert_eq!(refusal(&body), Some(ErrorCode::Forbidden), "{body}");
        }
        assert_eq!(refusal(r#"{"clear": ["r"]}"#), Some(ErrorCode::Forbidden));
    }
}
