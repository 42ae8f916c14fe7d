//! Partitions a view's delta by the tenants that own its rows.
//!
//! The partitions are in the order of their first rows. They share no buffers, so one tenant's backlog never keeps another's
//! rows in memory.

use cutwater_rows::{Changes, Divider, Value};
use cutwater_runtime::{IS_CRAMPED, kib};
use cutwater_store::parallel::{Parallelism, parallel_map};
use cutwater_stream::Delta;
use cutwater_topology::Shard;
use foldhash::fast::RandomState;
use indexmap::{IndexMap, IndexSet};

use crate::spool::ENTRY_BYTES;

/// No tenant can begin before a delta has been divided. So a large one is cut into slices, of at least this size as stored, for threads.
const SLICE_BYTES: usize = if IS_CRAMPED { 16 } else { kib(256) };
const MAX_SLICES: usize = 8;

/// To whom the rows of a view belong, at this evaluator.
#[derive(Clone, Copy)]
pub(crate) enum Owner {
    /// To the tenant in this column.
    NamedIn(usize),
    Everyone,
    /// To the operator, who finds the tenant in this column, if in any.
    Operator(Option<usize>),
}

/// What one delta of a view holds for one tenant.
#[derive(Clone)]
pub(crate) struct Partition {
    pub(crate) tenant: Box<[u8]>,
    pub(crate) changes: Vec<Changes>,
    /// Inserts less deletes.
    pub(crate) growth: i64,
}

/// Puts each row in its owner's partition.
pub(crate) fn partition_by_tenant(delta: Delta, owner: Owner) -> Vec<Partition> {
    let lists = delta.changes.iter().map(|(_, changes)| changes).filter(|changes| !changes.is_empty());
    let column = match owner {
        Owner::NamedIn(column) => column,
        Owner::Operator(_) => {
            let lists = Some(Vec::from_iter(lists.cloned())).filter(|lists| !lists.is_empty());
            return Vec::from_iter(lists.map(|lists| Partition::new(Shard::OPERATOR.as_bytes(), lists)));
        }
        Owner::Everyone => unreachable!("a public view is not divided"),
    };
    let lists = Vec::from_iter(lists);
    let slices = (lists.iter().map(|list| list.bytes().len()).sum::<usize>() / SLICE_BYTES).min(MAX_SLICES);
    if slices < 2 {
        return divide(&lists, column);
    }
    let mut merged = IndexMap::<_, Partition, RandomState>::default();
    let divided =
        parallel_map(Parallelism::default(), lists.chunks(lists.len().div_ceil(slices)), |lists| divide(lists, column));
    for mut partition in divided.into_iter().flatten() {
        if let Some(earlier) = merged.get_mut(&partition.tenant) {
            earlier.changes.append(&mut partition.changes);
            earlier.growth += partition.growth;
        } else {
            merged.insert(partition.tenant.clone(), partition);
        }
    }
    merged.into_values().collect()
}

fn divide(lists: &[&Changes], column: usize) -> Vec<Partition> {
    let (mut divider, mut tenants) = (Divider::new(column, ENTRY_BYTES), IndexSet::<_, RandomState>::default());
    for changes in lists {
        divider.add(changes, |value| match value {
            Value::Symbol(tenant) => tenants.insert_full(tenant).0,
            Value::Number(_) => panic!("a row of a view names no tenant"),
        });
    }
    tenants.into_iter().zip(divider.finish()).map(|(tenant, lists)| Partition::new(tenant, lists)).collect()
}

impl Partition {
    fn new(tenant: &[u8], changes: Vec<Changes>) -> Self {
        Partition { tenant: tenant.into(), growth: changes.iter().map(Changes::growth).sum(), changes }
    }
}
