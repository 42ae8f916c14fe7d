//! What a source keeps of the tenants that write to it themselves, so that none can make it grow without bound.
//!
//! The quota `facts` is judged as a batch is applied, by its exact net effect. So every replica and every replay decides alike, and
//! writes that are in flight together cannot pass it between them.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use cutwater_protocol::log::{
    PAGE_BYTES, Scope,
    batch::{ByTenant, Change, Preamble},
};
use cutwater_rows::{Row, Sign};
use cutwater_topology::Declaration;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::{Effects, Head, Source, source::ProducerKey};
use crate::heap::Heap;

/// A row counts as one fact for each so many bytes that it has begun.
const FACT_BYTES: usize = 1 << 10;
/// With a further producer, a tenant's that has been silent for longest is forgotten.
const MAX_PRODUCERS: usize = 1024;

/// The facts of the tenants that have written since the rows were loaded, by the encoding of their names. It is a cache.
#[derive(Default)]
pub(super) struct Facts(HashMap<Vec<u8>, u64>);

fn facts_in(row: Row<'_>) -> u64 {
    row.as_bytes().len().div_ceil(FACT_BYTES) as u64
}

impl Facts {
    /// A row has come or gone, whoever has written that.
    #[inline]
    pub(super) fn note(&mut self, sign: Sign, row: Row<'_>) {
        if !self.0.is_empty()
            && !row.as_bytes().is_empty()
            && let Some(facts) = self.0.get_mut(row.prefix(1).as_bytes())
        {
            *facts = if sign == Sign::Insert { *facts + facts_in(row) } else { *facts - facts_in(row) };
        }
    }
}

/// The producers of each tenant.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct TenantProducers(BTreeMap<String, Vec<ProducerKey>>);

impl TenantProducers {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A producer has written. Gives the one that is to be forgotten for that, if any.
    pub(super) fn on_write(&mut self, tenant: &str, producer: ProducerKey) -> Option<ProducerKey> {
        let own = self.0.entry(tenant.to_owned()).or_default();
        own.retain(|&other| other != producer);
        own.push(producer);
        (own.len() > MAX_PRODUCERS).then(|| own.remove(0))
    }
}

impl Source {
    /// Whether a tenant's batch would leave it with more facts than its quota, and than it has.
    pub(super) fn exceeds_quota(&mut self, tenant: &ByTenant, batch: &Preamble, entry: &[u8]) -> io::Result<bool> {
        let name = Row::encode([tenant.name[..].into()]);
        if !self.facts.0.contains_key(&name) {
            // A replay would otherwise read the whole source once for each tenant.
            self.heap.index_now()?;
            self.facts.0.insert(name.clone(), count(&mut self.heap, &name)?);
        }
        let (now, mut inserted) = (self.facts.0[&name], 0);
        batch.for_each_change(entry, |_, it| inserted += if it.sign == Sign::Insert { facts_in(it.row) } else { 0 });
        if inserted == 0 || now + inserted <= tenant.facts {
            return Ok(false);
        }
        let mut trial =
            Source { heap: self.touched_rows(batch, entry)?, table: self.table.clone(), ..Source::default() };
        let before = count(&mut trial.heap, &name)?;
        trial.apply_transactions(batch, entry, (Head::default(), false), &mut Effects::default())?;
        let after = count(&mut trial.heap, &name)?;
        Ok(after > before && now + after - before > tenant.facts)
    }

    /// A copy of the rows that a batch may delete or find in place.
    fn touched_rows(&mut self, batch: &Preamble, entry: &[u8]) -> io::Result<Heap> {
        let (mut copy, mut outcome) = (Heap::default(), Ok(()));
        let table = |relation| (relation, batch.keys.get(&relation));
        for (relation, prefix) in
            BTreeSet::from_iter(batch.clears.iter().map(|(_, it)| (it.relation, it.prefix.clone())))
        {
            each_row(&mut self.heap, Scope { relation, prefix }, |row| {
                copy.change(table(relation), Sign::Insert, row, |_, _| {})
            })?;
        }
        let arities = Vec::from_iter(self.table.relations.iter().map(|it| it.as_ref().map(Declaration::arity)));
        batch.for_each_change(entry, |_, Change { relation, row, .. }| {
            let row = arities.get(relation).and_then(Option::as_ref).map_or(row, |arity| arity.trim(row));
            let mut copy_it = || match self.heap.find(table(relation), row)? {
                Some(found) => copy.change(table(relation), Sign::Insert, Row::from_bytes(&found), |_, _| {}),
                None => Ok(()),
            };
            if outcome.is_ok() {
                outcome = copy_it();
            }
        });
        outcome.map(|()| copy)
    }
}

/// The facts of the tenant whose name has this encoding.
fn count(heap: &mut Heap, name: &[u8]) -> io::Result<u64> {
    let mut facts = 0;
    for relation in BTreeSet::from_iter(heap.rows_by_relation().map(|(relation, _)| relation)) {
        each_row(heap, Scope { relation, prefix: name.to_vec().into() }, |row| {
            facts += facts_in(row);
            Ok(())
        })?;
    }
    Ok(facts)
}

fn each_row(heap: &mut Heap, scope: Scope, mut visit: impl FnMut(Row<'_>) -> io::Result<()>) -> io::Result<()> {
    let mut selection = heap.select(scope)?;
    while !selection.is_done() {
        selection.next_page(PAGE_BYTES)?.iter().try_for_each(|(_, row)| visit(row))?;
    }
    Ok(())
}
