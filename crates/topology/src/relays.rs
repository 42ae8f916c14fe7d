//! How many relays a network gets, where they run, and which programs each serves.
//!
//! A relay can answer for a program only if all that program's readers use it too. So each connected *part* of the graph of programs
//! has one relay for each copy, which small parts share. Nodes that disagree on this lose some speed, and nothing else.

use std::collections::BTreeMap;

use cutwater_runtime::NodeId;

use crate::{Catalog, Layout, Network, NodeKind, PlacementError, ProgramId, colocation::connected_parts};

/// With fewer programs, to wake them all at every cut costs less than a relay does.
const MIN_PROGRAMS: usize = 16;
/// A relay serves about so many programs, unless a part is larger.
const PROGRAMS_PER_RELAY: usize = 80;

impl Network {
    /// How many relays suit it, for each copy.
    pub fn wanted_relays(&self) -> usize {
        match self.programs.len() {
            ..MIN_PROGRAMS => 0,
            programs => programs.div_ceil(PROGRAMS_PER_RELAY).min(self.parts().len()),
        }
    }

    /// The connected parts of its graph of programs, in an order that a change of rules keeps.
    fn parts(&self) -> Vec<Vec<ProgramId>> {
        let mut parts = connected_parts(self.programs.iter().map(|(&id, program)| (id, program)));
        parts.sort_by_cached_key(|part| part.iter().map(|id| &self.programs[id].name).min());
        parts
    }

    /// For each program, the index of its relay among so many.
    fn relay_indexes(&self, relays: usize) -> BTreeMap<ProgramId, usize> {
        let mut indexes = BTreeMap::new();
        for part in self.parts() {
            let index = (indexes.len() + part.len() / 2) * relays / self.programs.len();
            indexes.extend(part.into_iter().map(|program| (program, index)));
        }
        indexes
    }
}

impl Layout {
    /// The relays of one copy, in order.
    pub fn relays(&self, wanted: usize) -> Vec<NodeId> {
        self.with_kind(|kind| matches!(*kind, NodeKind::Relay { copy, .. } if copy == wanted))
    }

    /// Adds relays until each copy has so many, with the ids from `next_node` on. Each goes where most of its programs are.
    pub fn add_relays(&mut self, network: &Network, count: usize, next_node: &mut usize) -> Result<(), PlacementError> {
        let indexes = network.relay_indexes(count);
        for index in self.relays(0).len()..count {
            for copy in 0..self.evaluators(crate::Shard::Operator).len() {
                let mut served = BTreeMap::<&str, usize>::new();
                for node in self.nodes.values() {
                    if let NodeKind::Program { program, copy: its, .. } = node.kind {
                        *served.entry(&node.host).or_default() +=
                            usize::from(its == copy && indexes.get(&program) == Some(&index));
                    }
                }
                let merit = |&host: &usize| (!self.hosts[host].is_draining, served.get(&*self.hosts[host].host.name));
                let host = (0..self.hosts.len()).max_by_key(merit).ok_or(PlacementError::NoneOf("host"))?;
                let node = self.new_node(format!("relay-{index}-{copy}"), NodeKind::Relay { index, copy }, host)?;
                self.nodes.insert(NodeId(*next_node), node);
                *next_node += 1;
            }
        }
        Ok(())
    }
}

impl Catalog {
    /// The relay that serves one copy of each present or staged program, if there are relays.
    pub fn relays_by_program(&self, copy: usize) -> BTreeMap<ProgramId, NodeId> {
        let relays = self.layout.relays(copy);
        // The present network comes last, so that it decides for the programs that both have.
        let networks = self.staged.iter().map(|staged| &staged.revision.network).chain([self.network()]);
        let indexes = networks.filter(|_| !relays.is_empty()).flat_map(|network| network.relay_indexes(relays.len()));
        indexes.map(|(program, index)| (program, relays[index])).collect()
    }
}
