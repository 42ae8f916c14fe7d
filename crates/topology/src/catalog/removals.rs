//! The relations that a revision removes, which must be empty unless the operator has said otherwise.
//!
//! A count that is taken while they are written proves nothing. So before the commit they are *closed*: gateways refuse their
//! writes, and a fence keeps out those that have yet to hear of that. Only a count after that fence lets the revision commit.

use std::{collections::BTreeSet, fmt};

use super::Catalog;
use crate::{Network, SourceId};

/// How many relations a refusal names.
const NAMED: usize = 5;

impl Network {
    /// The indexes of a source's relations that the `next` revision lacks. A renamed one is among them.
    pub fn relations_lost_in(&self, next: &Network, SourceId(source): SourceId) -> BTreeSet<usize> {
        let Some((old, new)) = self.sources.get(source).zip(next.sources.get(source)) else { return BTreeSet::new() };
        old.schema().map(|(index, _)| index).filter(|index| new.removed_relations.contains(index)).collect()
    }

    /// A source's relation, as `SOURCE.RELATION`.
    pub fn relation_path(&self, SourceId(source): SourceId, relation: usize) -> String {
        let source = &self.sources[source];
        format!("{}.{}", source.name, source.relations[relation].name)
    }
}

impl Catalog {
    /// The relations of a source that must be empty for the staged revision to come into force.
    pub fn must_be_empty(&self, source: SourceId) -> BTreeSet<usize> {
        let guarded = self.staged.as_ref().filter(|staged| !staged.options.drops_facts);
        guarded.map(|staged| self.network().relations_lost_in(&staged.revision.network, source)).unwrap_or_default()
    }

    /// Those of them that take no writes now.
    pub fn closed_relations(&self, source: SourceId) -> BTreeSet<usize> {
        let has_switched = self.staged.as_ref().is_some_and(|staged| staged.has_switched_writes);
        if has_switched { self.must_be_empty(source) } else { BTreeSet::new() }
    }
}

/// Why a revision is refused: the relations that it would remove, as `SOURCE.RELATION`, each with the number of its rows.
pub struct HasFacts<'a>(pub &'a [(String, u64)]);

impl fmt::Display for HasFacts<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(
            "it would drop facts, as it removes or renames relations that have rows; `--drop-facts` allows that:",
        )?;
        for (relation, rows) in self.0.iter().take(NAMED) {
            write!(f, "\n  `{relation}` has {rows} {}", if *rows == 1 { "row" } else { "rows" })?;
        }
        match self.0.len().saturating_sub(NAMED) {
            0 => Ok(()),
            more => write!(f, "\n  and {more} more"),
        }
    }
}
