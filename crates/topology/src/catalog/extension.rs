//! Adds to a running cluster's layout what a staged revision needs. No node that is there moves.
//!
//! A new version of a program goes where the present one is, so its programs stay together and its hosts keep their loads once
//! the old one has stopped. A new source's log goes to the log servers that have fewest.

use cutwater_runtime::NodeId;

use super::RevisionId;
use crate::{
    Layout, Network, Node, NodeKind, PlacementError, Program, Publisher, Shard, colocation,
    placement::{EVALUATOR_WEIGHT, GATEWAY_WEIGHT, LOG_WEIGHT, Placer},
};

impl Layout {
    /// Adds the programs of the `staged` network that it lacks. New nodes get the ids from `next_node` on.
    pub(super) fn extend(
        &mut self,
        present: &Network,
        staged: &Network,
        revision: RevisionId,
        next_node: &mut usize,
        is_up: &dyn Fn(&str) -> bool,
    ) -> Result<(), PlacementError> {
        let hosts = Vec::from_iter(self.hosts.iter().map(|member| member.host.clone()));
        let mut placer = Placer::new(&hosts);
        let index = |node: &Node| hosts.iter().position(|host| host.name == node.host).expect("a host of the cluster");
        for node in self.nodes.values() {
            placer.loads.add(index(node), weight(&node.kind, present) as u64);
        }
        let replicas = self.evaluators(Shard::Operator).len();
        let is_undrained = |host: usize| !self.hosts[host].is_draining;
        let is_ready = |host: usize| is_undrained(host) && is_up(&hosts[host].name);
        let are_enough = (0..hosts.len()).filter(|&host| is_ready(host)).count() >= replicas;
        let is_open = |host: usize| if are_enough { is_ready(host) } else { is_undrained(host) };
        for (&id, program) in staged.programs.iter().filter(|(id, _)| !present.programs.contains_key(id)) {
            let is_predecessor = |(_, old): &(_, &Program)| old.name == program.name && old.workers == program.workers;
            let copies = if let Some((&old, _)) = present.programs.iter().find(is_predecessor) {
                let hosts = Vec::from_iter(self.copies(Publisher::Program(old)).iter().map(|&it| index(self.node(it))));
                hosts.chunks(program.workers as usize).map(Vec::from).collect()
            } else {
                let mut first_hosts = Vec::new();
                for _ in 0..replicas {
                    first_hosts.push(placer.choose(&first_hosts, colocation::weight(program), is_open));
                }
                placer.place_workers(program, first_hosts, is_open)
            };
            placer.add_program(id, program, copies);
        }
        for (name, kind, host) in placer.nodes {
            // A node's folder has its name, and must not be that of a version with other rules.
            let node = self.new_node(format!("{name}-v{}", revision.0), kind, host)?;
            self.nodes.insert(NodeId(*next_node), node);
            *next_node += 1;
        }
        Ok(())
    }
}

/// What a node weighs, as in a first layout. A program that has been replaced does no more work.
fn weight(kind: &NodeKind, present: &Network) -> usize {
    match kind {
        NodeKind::Log { .. } => LOG_WEIGHT,
        NodeKind::Gateway => GATEWAY_WEIGHT,
        NodeKind::Query { shard: Shard::Tenants { .. }, .. } => EVALUATOR_WEIGHT,
        NodeKind::Program { program, .. } => present.programs.get(program).map_or(0, colocation::weight),
        _ => colocation::IDLE_WEIGHT,
    }
}
