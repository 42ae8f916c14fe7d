//! The steps of a catalog that add and remove gateways. Those keep nothing, so a cursor is good at any of them.

use std::sync::Arc;

use cutwater_runtime::{Incarnation, NodeId};

use super::Catalog;
use crate::{Layout, Node, NodeKind, PlacementError};

impl Catalog {
    /// Adds a gateway on each of the hosts of these indexes.
    pub fn add_gateways(&self, hosts: &[usize]) -> Result<Catalog, PlacementError> {
        let mut next = self.next();
        let layout = Arc::make_mut(&mut next.layout);
        for &host in hosts {
            let mut names = (0..).map(|number| format!("gateway-{number}"));
            let name = names.find(|name| layout.nodes.values().all(|it| it.name != *name)).expect("names have no end");
            // Like one that has moved, it gets another port if something else has this one.
            let node = Node { incarnation: Incarnation(1), ..layout.new_node(name, NodeKind::Gateway, host)? };
            layout.nodes.insert(NodeId(next.past.next.node), node);
            next.past.next.node += 1;
        }
        Ok(Catalog { gateways_changed_in: next.version, ..next })
    }

    /// Removes a gateway.
    pub fn drop_gateway(&self, id: NodeId) -> Catalog {
        let mut next = self.next();
        Arc::make_mut(&mut next.layout).nodes.remove(&id);
        next.past.former_gateway_hosts.insert(self.layout.node(id).host.clone());
        next.past.gateway_homes.retain(|&(gateway, _)| gateway != id);
        Catalog { gateways_changed_in: next.version, ..next }
    }

    /// The host that a gateway has left because that was dead. Its clients may have been given no other address.
    pub fn home_of(&self, gateway: NodeId) -> Option<&str> {
        self.past.gateway_homes.iter().find(|&&(id, _)| id == gateway).map(|(_, home)| &**home)
    }

    /// Records that for a gateway which has just moved, unless it was away from home already.
    pub fn note_home(&mut self, gateway: NodeId, home: &str) {
        if self.home_of(gateway).is_none() {
            self.past.gateway_homes.push((gateway, home.to_owned()));
        }
    }
}

impl Layout {
    /// The gateways.
    pub fn gateways(&self) -> Vec<NodeId> {
        self.with_kind(|kind| *kind == NodeKind::Gateway)
    }
}
