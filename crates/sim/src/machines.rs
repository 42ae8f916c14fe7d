//! Which machine of the world is which, once nodes move.
//!
//! Each incarnation of a node has a machine of its own, and the first has the node's id. So a node that has moved may run on
//! beside its successor, until its old host hears of that.

use std::sync::Arc;

use cutwater_runtime::{NodeId, simulated::World};
use cutwater_topology::{Catalog, NodeKind, Publisher};

use crate::{cluster::Cluster, hosts, supervisors::supervisor_of};

impl Cluster {
    /// What each host has that is not lost.
    pub(crate) fn catalogs(&self) -> Vec<Arc<Catalog>> {
        self.hosts
            .iter()
            .map(|host| host.borrow())
            .filter(|host| !host.is_lost)
            .map(|host| host.catalog.clone())
            .collect()
    }

    /// The latest that any host has.
    pub(crate) fn catalog(&self) -> Arc<Catalog> {
        self.catalogs().into_iter().max_by_key(|catalog| catalog.version).expect("a host is left")
    }

    /// The index of a node's host. If the layout has one host only, its nodes are shared out among several all the same.
    pub(crate) fn host_of(&self, node: NodeId, host: &str) -> usize {
        if self.spec.has_hosts { hosts::index_of(host) } else { node.0 % self.hosts.len() }
    }

    /// The nodes and the supervisor of a host.
    pub(crate) fn machines_on(&self, host: usize) -> Vec<NodeId> {
        let nodes = self.nodes().into_iter().filter(|&node| self.host_of(node, &self.node(node).host) == host);
        nodes.chain((!self.hosts[host].borrow().is_lost).then(|| supervisor_of(host))).collect()
    }

    /// Those that the nemesis may strike: the nodes, and the supervisors if hosts change.
    pub(crate) fn machines(&self) -> Vec<NodeId> {
        if self.spec.has_hosts {
            (0..self.hosts.len()).flat_map(|host| self.machines_on(host)).collect()
        } else {
            self.nodes()
        }
    }

    /// The latest machines that have been started for a log's three replicas.
    pub(crate) fn replicas(&self, log: Publisher) -> [NodeId; 3] {
        let machines = self.layout_of_logs().copies(log).into_iter().map(|replica| self.latest_machine(replica));
        Vec::from_iter(machines).try_into().expect("three replicas")
    }

    /// The same for each set of which all have been started, with logs or without.
    pub(crate) fn log_sets(&self) -> Vec<[NodeId; 3]> {
        let sets =
            self.layout_of_logs().log_sets().into_iter().filter(|set| set.iter().all(|&it| self.is_log_server(it)));
        sets.map(|set| set.map(|server| self.latest_machine(server))).collect()
    }

    /// Whether every host has these machines as a set's.
    pub(crate) fn all_know(&self, set: &[NodeId]) -> bool {
        let has = |catalog: &Catalog, machine| {
            let id = World::node(machine);
            catalog.layout.nodes.get(&id).is_some_and(|node| World::machine(id, node.incarnation) == machine)
        };
        self.catalogs().iter().all(|catalog| set.iter().all(|&machine| has(catalog, machine)))
    }

    /// Which of its set's three a machine is, if it is a log server's.
    pub(crate) fn seat(&self, machine: NodeId) -> Option<usize> {
        self.layout_of_logs().set_of(World::node(machine)).iter().position(|&replica| replica == World::node(machine))
    }

    /// Those that clients may call: each gateway's latest machine, and any earlier one that still runs.
    pub(crate) fn gateways(&self) -> Vec<NodeId> {
        let (started, nodes) = (self.started.borrow(), self.nodes());
        let machines = started.iter().filter(|(_, node)| node.kind == NodeKind::Gateway).map(|(machine, _)| machine);
        machines
            .filter(|&machine| nodes.contains(&machine) || machine == self.latest_machine(World::node(machine)))
            .collect()
    }

    fn latest_machine(&self, node: NodeId) -> NodeId {
        let started = self.started.borrow();
        started
            .nodes
            .keys()
            .copied()
            .rfind(|&machine| World::node(machine) == node)
            .expect("a node that has been started")
    }
}
