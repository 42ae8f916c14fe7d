//! Whose the rows are, at an index that a server's record gives to one relation and the catalog to another.
//!
//! A folder can come back from a history of which its mates know nothing, as they were put back too. It is then refilled with the rows
//! of the later relation. It cannot tell those from the earlier one's, so it asks its mates. One that has the later relation may just
//! have missed the earlier. If both have the later, they serve it whatever this server does.

use std::{collections::BTreeMap, time::Duration};

use cutwater_runtime::{Instant, NodeId};
use cutwater_topology::KnownRelations;

use crate::replica::Replica;

/// For how long the mates are asked at least, as they may be about to record the catalog.
const ASKING_TIME: Duration = Duration::from_secs(2);

/// What a server has found out since a source's record came to have relations that the catalog lacks.
#[derive(Default)]
pub(super) struct Doubt {
    /// Where its log ended once that was verified. The earlier relations have no rows beyond.
    end: Option<u64>,
    asking_since: Option<Instant>,
    answers: BTreeMap<NodeId, KnownRelations>,
}

impl Doubt {
    /// Whether the replica's state shows which relations have rows. A mate's word can verify one that has yet to apply its log.
    pub(super) fn can_be_judged(&mut self, replica: &Replica) -> bool {
        let end = replica.group.store().end().index;
        replica.is_verified() && replica.head().end.index >= end.min(*self.end.get_or_insert(end))
    }

    pub(super) fn on_answer(&mut self, mate: NodeId, recorded: Option<&[u8]>) {
        self.answers.insert(mate, recorded.and_then(KnownRelations::decode).unwrap_or_default());
    }

    /// Whether the mates have shown that the rows at an index are of the `present` relation.
    pub(super) fn is_cleared(&self, index: usize, present: &KnownRelations) -> bool {
        self.answers.values().filter(|answer| answer.shares(index, present)).count() == 2
    }

    /// Whether both mates have had their say. The first call begins the asking.
    pub(super) fn has_asked_enough(&mut self, now: Instant, log: &str) -> bool {
        let since = *self.asking_since.get_or_insert_with(|| {
            tracing::warn!(
                "{log} has rows that may be of a relation which a restore has undone, and waits for both mates' word"
            );
            now
        });
        self.answers.len() == 2 && now - since >= ASKING_TIME
    }
}

#[cfg(test)]
mod tests {
    use cutwater_topology::{Catalog, Definition, Layout, Network, Placement, SourceId};

    use super::*;

    fn relations(name: &str) -> KnownRelations {
        let schema = format!(".decl {name}(x: number)");
        let network = Network::check(&Definition::new("[sources.s]\nschema = 's.dl'", [("s.dl", &*schema)])).unwrap();
        let layout = Layout::plan(&network, &Placement::default()).unwrap();
        Catalog::first(network, layout).known_relations(SourceId(0))
    }

    fn is_cleared(mates: &[&str]) -> bool {
        let mut doubt = Doubt::default();
        for (mate, recorded) in mates.iter().enumerate() {
            doubt.on_answer(NodeId(mate), Some(&relations(recorded).encode()));
        }
        doubt.is_cleared(0, &relations("later"))
    }

    #[test]
    fn rows_are_cleared_only_if_both_mates_have_the_later_relation() {
        assert!(is_cleared(&["later", "later"]));
        assert!(!is_cleared(&["later", "earlier"]));
        assert!(!is_cleared(&["later"]));
    }
}
