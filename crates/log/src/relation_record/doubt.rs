//! Whose the rows are, at an index that a server's record gives to one relation and the catalog to another.
//!
//! The earlier relation may have had none. The mates then went on to the later one, and a server that missed that has been sent
//! its rows. It cannot tell those from the earlier one's, so it asks them. A mate that has the later relation may never have heard of
//! the earlier, so one is believed only if it has given that up itself. If both have the later, they serve it whatever this server does.

use std::{collections::BTreeMap, time::Duration};

use cutwater_runtime::{Instant, NodeId};
use cutwater_topology::KnownRelations;
use serde::{Deserialize, Serialize};

use crate::replica::Replica;

/// For how long the mates are asked at least, as they may be about to record the catalog.
const ASKING_TIME: Duration = Duration::from_secs(2);

/// What a server has recorded of a source, as encoded [`KnownRelations`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RecordedRelations {
    pub(super) present: Option<Vec<u8>>,
    /// An earlier record, of which the relations that the next one lacked had no rows.
    pub(super) given_up: Option<Vec<u8>>,
}

struct Answer {
    present: KnownRelations,
    given_up: KnownRelations,
}

/// What a server has found out since a source's record came to have relations that the catalog lacks.
#[derive(Default)]
pub(super) struct Doubt {
    /// Where its log ended once that was verified. The earlier relations have no rows beyond.
    end: Option<u64>,
    asking_since: Option<Instant>,
    answers: BTreeMap<NodeId, Answer>,
}

impl Doubt {
    /// Whether the replica's state shows which relations have rows. A mate's word can verify one that has yet to apply its log.
    pub(super) fn can_be_judged(&mut self, replica: &Replica) -> bool {
        let end = replica.group.store().end().index;
        replica.is_verified() && replica.head().end.index >= end.min(*self.end.get_or_insert(end))
    }

    pub(super) fn on_answer(&mut self, mate: NodeId, RecordedRelations { present, given_up }: &RecordedRelations) {
        let [present, given_up] =
            [present, given_up].map(|bytes| bytes.as_deref().and_then(KnownRelations::decode).unwrap_or_default());
        self.answers.insert(mate, Answer { present, given_up });
    }

    /// Whether the mates have shown that the rows at an index are of the `present` relation.
    pub(super) fn is_cleared(&self, index: usize, earlier: &KnownRelations, present: &KnownRelations) -> bool {
        let agreeing = || self.answers.values().filter(|answer| answer.present.shares(index, present));
        agreeing().count() == 2 || agreeing().any(|answer| answer.given_up.shares(index, earlier))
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

    /// Each mate has recorded a relation, and may have given one up.
    fn is_cleared(mates: &[(&str, Option<&str>)]) -> bool {
        let (mut doubt, encode) = (Doubt::default(), |name| relations(name).encode());
        for (mate, &(present, given_up)) in mates.iter().enumerate() {
            let recorded = RecordedRelations { present: Some(encode(present)), given_up: given_up.map(encode) };
            doubt.on_answer(NodeId(mate), &recorded);
        }
        doubt.is_cleared(0, &relations("earlier"), &relations("later"))
    }

    #[test]
    fn one_mate_clears_rows_only_if_it_has_given_up_the_earlier_relation_itself() {
        assert!(is_cleared(&[("later", Some("earlier"))]));
        assert!(is_cleared(&[("later", None), ("later", None)]));
        assert!(!is_cleared(&[("later", None), ("earlier", None)]));
        assert!(!is_cleared(&[("later", Some("other")), ("other", Some("earlier"))]));
    }
}
