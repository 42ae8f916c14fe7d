//! Partitions a view's delta by the tenants that own its rows.
//!
//! The partitions are in the order of their first rows. They share only those buffers of the delta that are large and
//! belong to one tenant, so one tenant's backlog never keeps another's rows in memory.

use cutwater_rows::{Changes, ChangesBuilder, Row, Value};
use cutwater_store::symbols::same_text;
use cutwater_stream::Delta;
use cutwater_topology::Shard;
use foldhash::HashMap;

use crate::spool::ENTRY_BYTES;

/// A list of up to this size is queued without copying, if all of its rows are one tenant's.
const LONGEST_ENTRY_BYTES: usize = 4 * ENTRY_BYTES;

/// To whom the rows of a view belong, at this evaluator.
#[derive(Clone, Copy)]
pub(crate) enum Owner {
    /// To the tenant in this column.
    NamedIn(usize),
    Everyone,
    Operator,
}

/// What one delta of a view holds for one tenant.
#[derive(Clone)]
pub(crate) struct Partition {
    pub(crate) tenant: Box<[u8]>,
    pub(crate) changes: Vec<Changes>,
    /// Inserts less deletes.
    pub(crate) growth: i64,
}

/// The partitions under construction.
#[derive(Default)]
struct Partitioner<'a> {
    builders: Vec<PartitionBuilder>,
    indexes: HashMap<&'a [u8], usize>,
    /// The last row's tenant, with its index. Usually the next row has the same.
    last: Option<(&'a [u8], usize)>,
}

struct PartitionBuilder {
    partition: Partition,
    /// The entry that is being filled.
    entry: ChangesBuilder,
}

/// Puts each row in its owner's partition.
pub(crate) fn partition_by_tenant(delta: Delta, owner: Owner) -> Vec<Partition> {
    let mut partitioner = Partitioner::default();
    for (_, changes) in &delta.changes {
        if let Some((tenant, growth)) = owner.of_entry(changes) {
            let partition = &mut partitioner.builder_for(tenant).partition;
            partition.changes.push(changes.clone());
            partition.growth += growth;
            continue;
        }
        for (sign, row) in changes.iter() {
            let PartitionBuilder { partition, entry } = partitioner.builder_for(owner.of(row));
            if entry.size() >= ENTRY_BYTES {
                partition.changes.push(entry.finish());
            }
            entry.push(sign, row);
            partition.growth += sign.count();
        }
    }
    partitioner.builders.into_iter().map(PartitionBuilder::finish).collect()
}

impl<'a> Partitioner<'a> {
    #[inline]
    fn builder_for(&mut self, tenant: &'a [u8]) -> &mut PartitionBuilder {
        if let Some((last, index)) = self.last
            && same_text(last, tenant)
        {
            return &mut self.builders[index];
        }
        let index = *self.indexes.entry(tenant).or_insert_with(|| {
            let partition = Partition { tenant: tenant.into(), changes: Vec::new(), growth: 0 };
            self.builders.push(PartitionBuilder { partition, entry: ChangesBuilder::default() });
            self.builders.len() - 1
        });
        self.last = Some((tenant, index));
        &mut self.builders[index]
    }
}

impl PartitionBuilder {
    fn finish(mut self) -> Partition {
        if !self.entry.is_empty() {
            self.partition.changes.push(self.entry.finish());
        }
        self.partition
    }
}

impl Owner {
    #[inline]
    fn of(self, row: Row<'_>) -> &[u8] {
        match self {
            Owner::NamedIn(column) => match row.values().nth(column) {
                Some(Value::Symbol(tenant)) => tenant,
                _ => panic!("a row of a view names no tenant"),
            },
            Owner::Operator => Shard::OPERATOR.as_bytes(),
            Owner::Everyone => unreachable!("a public view is not divided"),
        }
    }

    /// If a list can be queued as one entry of one tenant: that tenant, and its inserts less its deletes.
    fn of_entry(self, changes: &Changes) -> Option<(&[u8], i64)> {
        if !(ENTRY_BYTES..=LONGEST_ENTRY_BYTES).contains(&changes.size()) {
            return None;
        }
        let (_, first) = changes.iter().next()?;
        let tenant = self.of(first);
        let mut growth = 0;
        for (sign, row) in changes.iter() {
            if !same_text(self.of(row), tenant) {
                return None;
            }
            growth += sign.count();
        }
        Some((tenant, growth))
    }
}
