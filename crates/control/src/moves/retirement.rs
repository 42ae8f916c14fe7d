//! Retires dead hosts, so that no start of the log servers on sealed folders waits for them.
//!
//! A dead host's log servers leave it, and then its gateways. It retires once it has neither. Its other nodes may stay, as they do
//! while many hosts are unwell. If it returns it joins again, and its gateway comes back.
//!
//! A host that has had a gateway may be the only one to know of a write, if that source was cut off. So it retires only while every log
//! server reports, and knows where the gateways are now: any may lead. `log/tests/witness_model.rs` searches that.

use cutwater_runtime::NodeId;
use cutwater_topology::{Catalog, NodeKind};

use super::Plan;

impl Plan<'_> {
    /// A gateway stays while a log server does, as the host then cannot retire. So does the only one, which alone could tell clients.
    pub(super) fn is_gateway_of_dead_host(&self, id: NodeId) -> bool {
        let node = self.layout.node(id);
        node.kind == NodeKind::Gateway
            && self.hosts.is_gone(self.now, &node.host)
            && self.layout.gateways().len() > 1
            && !self.layout.nodes_on(&node.host).any(|(_, it)| matches!(it.kind, NodeKind::Log { .. }))
    }

    /// The host that a gateway has had to leave, if that is well again and has none of the `copies`.
    pub(super) fn home_to_return_to(&self, id: NodeId, copies: &[Vec<NodeId>]) -> Option<usize> {
        let home = self.catalog.home_of(id)?;
        let is_vacant = copies.iter().all(|copy| self.layout.node(copy[0]).host != home);
        self.layout.host_index(home).filter(|&home| is_vacant && self.is_open[home])
    }

    /// The catalog in which the hosts that are due have retired, if there are any.
    pub(super) fn retire(&self) -> Option<Catalog> {
        let is_due = |host: &&str| {
            self.hosts.is_gone(self.now, host) && self.layout.nodes_on(host).all(|(_, it)| it.kind.moves_by_itself())
        };
        let mut due = Vec::from_iter(self.catalog.witnesses().filter(is_due));
        if !due.is_empty() && !self.are_logs_in_touch() {
            let bystanders = self.catalog.bystanders();
            due.retain(|host| bystanders.contains(host));
        }
        due.iter().for_each(|host| tracing::warn!(host, "a dead host retires"));
        (!due.is_empty()).then(|| self.catalog.retire(&due))
    }

    fn are_logs_in_touch(&self) -> bool {
        self.layout.iter().filter(|(_, node)| matches!(node.kind, NodeKind::Log { .. })).all(|(server, _)| {
            let seen = self.hosts.seen(self.now, self.layout, server);
            seen.is_some_and(|seen| seen.lag.is_some() && seen.catalog >= self.catalog.gateways_changed_in)
        })
    }
}
