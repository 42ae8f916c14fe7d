//! The catalog with which a cluster begins when it is restored from a backup.
//!
//! It has the old cluster's rules and ids, and is another cluster all the same. The old one's logs go on from the backup's cut
//! with other entries, so the nodes of the two must never take each other for replicas, even on the same hosts and ports.

use std::{collections::BTreeMap, sync::Arc};

use sha2::{Digest, Sha256};

use super::{Catalog, Outcome, Revision, RevisionId};
use crate::{Cut, Epoch, Layout, Network, NodeKind, Publisher, SourceId, packed};

impl Catalog {
    /// The next version, which has only the present revision. This one is that of the cut `at`. The layout is a first one of the
    /// present revision's text, `checked` anew.
    pub fn restore(&self, checked: &Network, mut layout: Layout, backup: u64, at: (Epoch, Cut)) -> Catalog {
        layout.renumber(checked, self.network());
        // A source that has been removed or put back keeps its log.
        let sets = layout.log_sets();
        let for_sources = &sets[usize::from(sets.len() > 1)..];
        self.past.sources.ids().for_each(|source| layout.add_log(Publisher::Source(source), for_sources));
        let mut next = if self.staged.is_some() { self.discard(String::new()) } else { self.next() };
        let present = self.present();
        let in_force_at = present.in_force_at.or((present.id != RevisionId::FIRST).then_some(at));
        next.past.definitions.extend(self.revisions.iter().map(|revision| revision.network.digest()));
        next.revisions = vec![Revision { in_force_at, ..present.clone() }];
        next.past.outcomes = in_force_at
            .map(|(_, cut)| (present.id, Outcome::InForce { number: present.number, cut }))
            .into_iter()
            .collect();
        next.past.sources.widen(&present.network);
        next.past.next.node = layout.nodes.len();
        next.past.is_restored = true;
        next.past.drained.clear();
        next.past.joining.clear();
        next.past.retired.clear();
        next.past.former_gateway_hosts.clear();
        next.past.gateway_homes.clear();
        next.past.restaged.clear();
        next.past.unfenced.clear();
        next.past.corrected.clear();
        next.leaving.clear();
        next.builds.clear();
        next.retention = None;
        next.wanted_gateways = None;
        next.logs = Arc::default();
        let digest =
            Sha256::new_with_prefix(packed::digest(&present.network, &layout)).chain_update(backup.to_le_bytes());
        Catalog { cluster: digest.finalize().into(), layout: Arc::new(layout), ..next }
    }

    /// Notes that its cluster replaces those that have these branches of cuts.
    pub fn succeeding(mut self, branches: impl IntoIterator<Item = u64>) -> Catalog {
        self.past.predecessors.extend(branches);
        self
    }

    /// The id of a branch of each cluster that its own has replaced by a restore, directly or not. The latest is last.
    pub fn predecessors(&self) -> &[u64] {
        &self.past.predecessors
    }

    /// Whether its cluster began with a backup.
    pub fn is_restored(&self) -> bool {
        self.past.is_restored
    }

    /// Whether a host that has this catalog must not take the `other`, as one of the two clusters began with a backup that
    /// the other did not.
    pub fn is_foreign_to(&self, other: &Catalog) -> bool {
        (self.is_restored() || other.is_restored()) && self.cluster != other.cluster
    }

    /// Whether it has most of the registry's replicas at earlier places than another. The two are then of different histories, if
    /// this one is not simply behind.
    pub fn undoes_moves_of(&self, other: &Catalog) -> bool {
        let (own, theirs) = (self.layout.addresses(), other.layout.addresses());
        let replicas = other.layout.copies(Publisher::Registry);
        replicas.into_iter().filter(|&it| own.incarnation(it) < theirs.incarnation(it)).count() > 1
    }
}

impl Layout {
    /// Turns a layout of a network that has just been `checked` into one of the same network with the ids that it has `kept`.
    fn renumber(&mut self, checked: &Network, kept: &Network) {
        let programs = BTreeMap::from_iter(kept.programs.iter().map(|(&id, program)| (&program.name, id)));
        let source = |SourceId(id)| {
            let index = kept.sources.iter().position(|source| source.name == checked.sources[id].name);
            Publisher::Source(SourceId(index.expect("a source of the same network")))
        };
        for node in self.nodes.values_mut() {
            match &mut node.kind {
                NodeKind::Program { program, .. } => *program = programs[&checked.programs[program].name],
                NodeKind::Log { logs } => {
                    *logs = logs
                        .iter()
                        .map(|&log| if let Publisher::Source(id) = log { source(id) } else { log })
                        .collect();
                }
                _ => {}
            }
        }
    }
}
