//! When a folder without a record may say that the catalog lacks nothing.
//!
//! Two of three servers have recorded a relation that has rows. If one of them loses its disk, it and the one that never knew are a
//! majority too. So it waits for both mates' records, as its logs wait for their entries, and until what those have is put back.

use std::collections::BTreeMap;

use cutwater_runtime::NodeId;
use cutwater_topology::{Catalog, KnownRelations, Publisher};

use crate::{
    consensus::{Envelope, Peers},
    replica::Replica,
};

/// What the mates have recorded of each source.
#[derive(Default)]
pub(super) struct Blank(BTreeMap<Publisher, BTreeMap<NodeId, KnownRelations>>);

impl Blank {
    pub(super) fn on_answer(&mut self, mate: NodeId, log: Publisher, recorded: Option<&[u8]>) {
        self.0.entry(log).or_default().insert(mate, recorded.and_then(KnownRelations::decode).unwrap_or_default());
    }

    /// Asks the mates. Returns whether they have had their say, and know of no relation that has yet to be put back.
    pub(super) fn hear_mates(
        &mut self,
        me: NodeId,
        catalog: &Catalog,
        peers: &mut Peers,
        replicas: &[Replica],
    ) -> bool {
        let mut has_heard_all = true;
        for replica in replicas.iter().filter(|replica| replica.is_in_use(catalog)) {
            let Publisher::Source(source) = replica.log else { continue };
            let mates = replica.group.members.other_than(me);
            mates.into_iter().for_each(|mate| peers.send(mate, &Envelope::RelationsWanted(replica.log)));
            let (answers, present) = (self.0.entry(replica.log).or_default(), catalog.known_relations(source));
            let has_lost = |known: &KnownRelations| {
                known.not_in(&present).any(|(index, _)| catalog.with_relations(source, known, &[index]).is_some())
            };
            // A log can recover without both answers if a disk is trusted.
            has_heard_all &= (answers.len() == 2 || !replica.group.is_recovering()) && !answers.values().any(has_lost);
        }
        has_heard_all
    }
}
