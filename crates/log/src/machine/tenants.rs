//! The facts of the tenants that write to a source themselves, so that none can make it grow without bound.
//!
//! The quota `facts` is judged as a batch is applied, by its exact net effect. So every replica and every replay decides alike, and
//! writes that are in flight together cannot pass it between them.
//!
//! A batch near the quota is tried on a copy of the rows that it takes away. That ends once those outweigh its inserts, so a
//! trial costs no more than the batch itself could have added.

use std::{collections::BTreeSet, io, ops::ControlFlow};

use cutwater_protocol::log::{
    PAGE_BYTES, Scope,
    batch::{ByTenant, Change, Preamble},
};
use cutwater_rows::{Row, Sign};
use foldhash::{HashMap, HashSet};

use super::{
    Effects, Head, Source,
    misses::{Misses, id_of, matches},
};
use crate::heap::Heap;

/// A row counts as one fact for each so many bytes that it has begun.
const FACT_BYTES: usize = 1 << 10;

/// The facts of the tenants that have written since the rows were loaded. It is a cache.
#[derive(Default)]
pub(super) struct Facts {
    /// By the encoding of their names.
    counts: HashMap<Vec<u8>, u64>,
    /// The relations that those leave out. No tenant can read or delete their rows.
    removed: BTreeSet<usize>,
}

fn facts_in(row: Row<'_>) -> u64 {
    row.as_bytes().len().div_ceil(FACT_BYTES) as u64
}

impl Facts {
    /// A row has come or gone, whoever has written that.
    #[inline]
    pub(super) fn note(&mut self, relation: usize, sign: Sign, row: Row<'_>) {
        if !self.counts.is_empty()
            && !self.removed.contains(&relation)
            && !row.as_bytes().is_empty()
            && let Some(facts) = self.counts.get_mut(row.prefix(1).as_bytes())
        {
            *facts = if sign == Sign::Insert { *facts + facts_in(row) } else { *facts - facts_in(row) };
        }
    }
}

impl Source {
    /// Whether a tenant's batch would leave it with more facts than its quota, and than it has.
    pub(super) fn exceeds_quota(&mut self, tenant: &ByTenant, batch: &Preamble, entry: &[u8]) -> io::Result<bool> {
        let name = Row::encode([tenant.name[..].into()]);
        if self.facts.removed != batch.removed {
            self.facts = Facts { removed: batch.removed.clone(), ..Facts::default() };
        }
        if !self.facts.counts.contains_key(&name) {
            // A replay would otherwise read the whole source once for each tenant.
            self.heap.index_now()?;
            self.facts.counts.insert(name.clone(), count(&mut self.heap, &name, &batch.removed)?);
        }
        let (now, mut inserted) = (self.facts.counts[&name], 0);
        batch.for_each_change(entry, |_, it| inserted += if it.sign == Sign::Insert { facts_in(it.row) } else { 0 });
        if inserted == 0 || now + inserted <= tenant.facts {
            return Ok(false);
        }
        let Some(heap) = self.displaced_rows(batch, entry, inserted)? else { return Ok(false) };
        let mut trial = Source { heap, table: self.table.clone(), ..Source::default() };
        let before = count(&mut trial.heap, &name, &batch.removed)?;
        trial.apply_transactions(batch, entry, (Head::default(), false), &mut Effects::default())?;
        let after = count(&mut trial.heap, &name, &batch.removed)?;
        Ok(after > before && now + after - before > tenant.facts)
    }

    /// A copy of the rows that a batch clears, deletes or inserts over, unless they come to `enough` facts.
    fn displaced_rows(&mut self, batch: &Preamble, entry: &[u8], enough: u64) -> io::Result<Option<Heap>> {
        let mut copy = Displaced { batch, heap: Heap::default(), keys: HashSet::default(), room: enough };
        for (relation, prefix) in
            BTreeSet::from_iter(batch.clears.iter().map(|(_, it)| (it.relation, it.prefix.clone())))
        {
            if each_row(&mut self.heap, Scope { relation, prefix }, |row| copy.add(relation, row))?.is_break() {
                return Ok(None);
            }
        }
        let arities = Vec::from_iter((0..self.table.relations.len()).map(|it| self.arity_with_defaults(it)));
        let mut look_up = |Change { relation, sign, row }: Change<'_>| {
            let (table, arity) =
                ((relation, batch.keys.get(&relation)), arities.get(relation).and_then(Option::as_ref));
            let is_copied = id_of(table, row).is_some_and(|id| copy.keys.contains(&id));
            if is_copied || sign == Sign::Delete && self.misses.has(table, arity, row) {
                return Ok(ControlFlow::Continue(()));
            }
            let found = self.heap.find(table, arity.map_or(row, |it| it.trim(row)))?;
            match found.as_deref().map(Row::from_bytes) {
                Some(old) if sign == Sign::Insert || matches(arity, row, old) => return copy.add(relation, old),
                Some(old) => Misses::abridged(arity, old).into_iter().for_each(|it| self.misses.keep(table, row, it)),
                None => {}
            }
            Ok(ControlFlow::Continue(()))
        };
        let mut outcome = Ok(ControlFlow::Continue(()));
        batch.for_each_change(entry, |_, change| {
            if let Ok(ControlFlow::Continue(())) = outcome {
                outcome = look_up(change);
            }
        });
        Ok(outcome?.is_continue().then_some(copy.heap))
    }
}

struct Displaced<'a> {
    batch: &'a Preamble,
    heap: Heap,
    /// Those of its rows that have one.
    keys: HashSet<(usize, Vec<u8>)>,
    /// How many more facts are enough.
    room: u64,
}

impl Displaced<'_> {
    /// Breaks once it has enough.
    fn add(&mut self, relation: usize, row: Row<'_>) -> io::Result<ControlFlow<()>> {
        let table = (relation, self.batch.keys.get(&relation));
        self.keys.extend(id_of(table, row));
        self.heap.change(table, Sign::Insert, row, |_, _| self.room = self.room.saturating_sub(facts_in(row)))?;
        Ok(if self.room == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    }
}

/// The facts of the tenant whose name has this encoding, but for those in `removed` relations.
fn count(heap: &mut Heap, name: &[u8], removed: &BTreeSet<usize>) -> io::Result<u64> {
    let mut facts = 0;
    for &relation in BTreeSet::from_iter(heap.rows_by_relation().map(|(relation, _)| relation)).difference(removed) {
        _ = each_row(heap, Scope { relation, prefix: name.to_vec().into() }, |row| {
            facts += facts_in(row);
            Ok(ControlFlow::Continue(()))
        })?;
    }
    Ok(facts)
}

fn each_row(
    heap: &mut Heap,
    scope: Scope,
    mut visit: impl FnMut(Row<'_>) -> io::Result<ControlFlow<()>>,
) -> io::Result<ControlFlow<()>> {
    let mut selection = heap.select(scope)?;
    while !selection.is_done() {
        for (_, row) in selection.next_page(PAGE_BYTES)?.iter() {
            if visit(row)?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
    }
    Ok(ControlFlow::Continue(()))
}

#[cfg(test)]
mod tests;
