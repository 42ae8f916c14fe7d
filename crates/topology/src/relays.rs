//! How many relays a network gets, where they run, and which programs each serves.
//!
//! A program's readers hear of its progress from its relay, and it hears of the logs' from there too. A relay can answer for a program
//! only if all that program's inputs come through it. So each host with several programs has one for each copy, and progress along a
//! chain of programs there never leaves the host. Where a host has several, each connected *part* of the graph keeps to one.
//!
//! Nodes that disagree on this lose some speed, and nothing else.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_runtime::NodeId;

use crate::{Catalog, Layout, Network, NodeKind, PlacementError, ProgramId, Shard, colocation::connected_parts};

/// With fewer programs, to wake them all at every cut costs less than a relay does.
const MIN_PROGRAMS: usize = 16;
/// A relay serves about so many programs, unless a part is larger.
const PROGRAMS_PER_RELAY: usize = 80;
/// A host with fewer uses another's relay. Every evaluator hears from every relay, so its own would cost more packets than it saves.
const MIN_PROGRAMS_ON_HOST: usize = 8;

impl Network {
    /// The connected parts of its graph of programs, in an order that a change of rules keeps.
    fn parts(&self) -> Vec<Vec<ProgramId>> {
        let mut parts = connected_parts(self.programs.iter().map(|(&id, program)| (id, program)));
        parts.sort_by_cached_key(|part| part.iter().map(|id| &self.programs[id].name).min());
        parts
    }
}

impl Layout {
    /// The relays of one copy, in order.
    pub fn relays(&self, wanted: usize) -> Vec<NodeId> {
        self.with_kind(|kind| matches!(*kind, NodeKind::Relay { copy, .. } if copy == wanted))
    }

    /// How many relays suit a network here, for each copy.
    pub fn wanted_relays(&self, network: &Network) -> usize {
        let programs = network.programs.len();
        if programs < MIN_PROGRAMS {
            return 0;
        }
        let hosts = self.programs_per_host(network, 0).into_values().filter(|&count| count >= MIN_PROGRAMS_ON_HOST);
        programs.div_ceil(PROGRAMS_PER_RELAY).min(network.parts().len()).max(hosts.count())
    }

    /// Adds relays until each copy has so many, with the ids from `next_node` on. Each goes to the host with the most programs
    /// among those that have enough and no relay, or else with the most for each relay.
    pub fn add_relays(&mut self, network: &Network, count: usize, next_node: &mut usize) -> Result<(), PlacementError> {
        for index in self.relays(0).len()..count {
            for copy in 0..self.evaluators(Shard::Operator).len() {
                let (programs, relays) = (self.programs_per_host(network, copy), self.relays(copy));
                let merit = |&host: &usize| {
                    let name = &*self.hosts[host].host.name;
                    let programs = programs.get(name).copied().unwrap_or(0);
                    let relays = relays.iter().filter(|&&relay| self.node(relay).host == name).count();
                    let lacks_one = relays == 0 && programs >= MIN_PROGRAMS_ON_HOST;
                    (!self.hosts[host].is_draining, lacks_one, programs.div_ceil(relays + 1))
                };
                let host = (0..self.hosts.len()).max_by_key(merit).ok_or(PlacementError::NoneOf("host"))?;
                let node = self.new_node(format!("relay-{index}-{copy}"), NodeKind::Relay { index, copy }, host)?;
                self.nodes.insert(NodeId(*next_node), node);
                *next_node += 1;
            }
        }
        Ok(())
    }

    /// The host of one copy of each program, or of its first worker.
    fn program_hosts(&self, wanted: usize) -> BTreeMap<ProgramId, &str> {
        let hosts = self.nodes.values().rev().filter_map(|node| match node.kind {
            NodeKind::Program { program, copy, .. } if copy == wanted => Some((program, &*node.host)),
            _ => None,
        });
        hosts.collect()
    }

    fn programs_per_host(&self, network: &Network, copy: usize) -> BTreeMap<&str, usize> {
        let mut counts = BTreeMap::new();
        for (_, host) in self.program_hosts(copy).into_iter().filter(|(id, _)| network.programs.contains_key(id)) {
            *counts.entry(host).or_default() += 1;
        }
        counts
    }

    /// Shares the programs of each host among its relays, and those of the hosts that have none among all.
    fn relays_by_program(&self, network: &Network, copy: usize) -> BTreeMap<ProgramId, NodeId> {
        let (all, hosts) = (self.relays(copy), self.program_hosts(copy));
        let with_relays = BTreeSet::from_iter(all.iter().map(|&relay| &*self.node(relay).host));
        let mut parts = BTreeMap::<Option<&str>, BTreeMap<usize, Vec<ProgramId>>>::new();
        for (part, programs) in network.parts().into_iter().enumerate().filter(|_| !all.is_empty()) {
            for program in programs {
                let host = hosts.get(&program).copied().filter(|host| with_relays.contains(host));
                parts.entry(host).or_default().entry(part).or_default().push(program);
            }
        }
        let mut chosen = BTreeMap::new();
        for (host, parts) in parts {
            let relays = Vec::from_iter(all.iter().filter(|&&it| host.is_none_or(|host| self.node(it).host == host)));
            let (total, mut before) = (parts.values().map(Vec::len).sum::<usize>(), 0);
            for part in parts.into_values() {
                let relay = *relays[(before + part.len() / 2) * relays.len() / total];
                before += part.len();
                chosen.extend(part.into_iter().map(|program| (program, relay)));
            }
        }
        chosen
    }
}

impl Catalog {
    /// The relay that serves one copy of each present or staged program, if there are relays.
    pub fn relays_by_program(&self, copy: usize) -> BTreeMap<ProgramId, NodeId> {
        // The present network comes last, so that it decides for the programs that both have.
        let networks = self.staged.iter().map(|staged| &staged.revision.network).chain([self.network()]);
        networks.flat_map(|network| self.layout.relays_by_program(network, copy)).collect()
    }

    /// The same for one program and those that it reads.
    pub fn relays_for(&self, program: ProgramId, copy: usize) -> BTreeMap<ProgramId, NodeId> {
        let inputs = self.program(program).into_iter().flat_map(|it| &it.inputs).flat_map(|(_, from)| from);
        let read = BTreeSet::from_iter(inputs.map(|output| output.publisher));
        let mut relays = self.relays_by_program(copy);
        relays.retain(|&other, _| other == program || read.contains(&crate::Publisher::Program(other)));
        relays
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Definition, Placement};

    /// So many chains of four programs. One more program reads the ends of all, if they are `joined`.
    fn plan(chains: usize, is_joined: bool, hosts: usize) -> (Network, Layout) {
        let mut text = String::from("sources.s.schema = 'r'\n");
        for (chain, step) in (0..chains).flat_map(|chain| (0..4).map(move |step| (chain, step))) {
            let input = if step == 0 { "s.a".to_owned() } else { format!("p{}_{chain}.b", step - 1) };
            text += &format!("programs.p{step}_{chain} = {{ rules = 'r', inputs.a = '{input}' }}\n");
        }
        text += if is_joined { "programs.all = { rules = 'r', inputs.a = 'p3_*.b' }" } else { "" };
        let rules = ".decl a(n: number)\n.input a\n.decl b(n: number)\n.output b\nb(n) :- a(n).";
        let network = Network::check(&Definition::new(&text, [("r", rules)])).unwrap();
        let hosts = (0..hosts).map(|host| format!("h{host}").parse().unwrap()).collect();
        let layout = Layout::plan(&network, &Placement { hosts, ..Placement::default() }).unwrap();
        (network, layout)
    }

    #[test]
    fn a_host_with_many_programs_has_its_own_relay_though_the_graph_is_one_part() {
        let (network, layout) = plan(60, true, 9);
        let (relays, counts) = (layout.relays_by_program(&network, 0), layout.programs_per_host(&network, 0));
        assert!(network.parts().len() == 1 && layout.relays(0).len() > 1);
        for (program, host) in layout.program_hosts(0) {
            assert_eq!(layout.node(relays[&program]).host == host, counts[host] >= MIN_PROGRAMS_ON_HOST);
        }
    }

    #[test]
    fn on_one_host_each_part_keeps_to_one_relay_and_all_relays_are_used() {
        let (network, layout) = plan(60, false, 1);
        let relays = layout.relays_by_program(&network, 1);
        assert_eq!(Vec::from_iter(BTreeSet::from_iter(relays.values().copied())), layout.relays(1));
        assert_eq!(layout.relays(1).len(), 3);
        assert!(network.parts().iter().all(|part| part.iter().all(|it| relays[it] == relays[&part[0]])));
    }
}
