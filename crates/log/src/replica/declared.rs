//! The tables of relations for which a source's leader takes writes: the prefixes of the one that its log has declared.

use std::{collections::BTreeMap, sync::Arc};

use cutwater_runtime::Fatal;
use cutwater_topology::{Declaration, Network, Publisher, RelationTable, TableDigest};

use super::Replica;

/// As of the last task, so it is at hand while the state is on another thread.
#[derive(Default)]
pub(super) struct Declared {
    table: Arc<RelationTable>,
    prefixes: Vec<TableDigest>,
    /// The network's table, once this one has been found not to contradict it.
    compared_with: TableDigest,
}

impl Declared {
    /// Takes the state's table, and returns whether that is another.
    pub(super) fn update(&mut self, table: &Arc<RelationTable>) -> bool {
        let is_new = !Arc::ptr_eq(&self.table, table);
        if is_new {
            *self = Declared { table: table.clone(), prefixes: table.prefix_digests().collect(), ..Self::default() };
        }
        is_new
    }

    /// Whether it has these relations, some with at least so many columns. Nearly every write names the whole table, which is compared first.
    pub(super) fn has(&self, digest: TableDigest, widths: &BTreeMap<usize, usize>) -> bool {
        (self.prefixes.iter().rev().any(|&prefix| prefix == digest) || digest == TableDigest::default())
            && widths.iter().all(|(&index, &width)| self.table.get(index).is_some_and(|it| it.columns.len() >= width))
    }

    /// Whether declaring a table would add nothing.
    pub(super) fn covers(&self, table: &RelationTable) -> bool {
        self.has(table.digest(), &table.iter().map(|(index, relation)| (index, relation.columns.len())).collect())
    }

    pub(super) fn is_begun(&self) -> bool {
        !self.prefixes.is_empty()
    }
}

impl Replica {
    /// Fails if readers that go by this network would take its rows for those of another relation. No single history comes to that.
    pub(crate) fn check_relations(&mut self, network: &Network) -> Result<(), Fatal> {
        let (Publisher::Source(source), declared) = (self.log, &mut self.requests.declared) else { return Ok(()) };
        let Some(source) = network.sources.get(source.0).filter(|it| it.table_digest != declared.compared_with) else {
            return Ok(());
        };
        for (index, read) in source.table().iter() {
            let differs = |written: &&Declaration| written.extends(read).or(read.extends(written)).is_err();
            if let Some(written) = declared.table.get(index).filter(differs) {
                let (log, written, read) = (&source.name, &written.name, &read.name);
                return Err(Fatal::NeedsRecovery(format!(
                    "the log of `{log}` has `{written}` where the catalog has `{read}`"
                )));
            }
        }
        declared.compared_with = source.table_digest;
        Ok(())
    }
}
