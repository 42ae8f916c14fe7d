//! Where nodes are. A node that moves keeps its id, and gets another address with a higher incarnation.
//!
//! An incarnation is a fencing token (Burrows, "The Chubby Lock Service", 2006, §2.4): whoever knows of a higher one has no
//! link to a lower. Of two addresses the higher incarnation wins, so they may be learned from anyone, in any order.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// How many times a node has moved. A restart does not count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation(pub u32);

/// Where one incarnation of a node listens.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Address {
    /// The name or address of its machine.
    pub host: String,
    /// Its port there.
    pub port: u16,
    /// Which incarnation it is.
    pub incarnation: Incarnation,
}

/// The latest address that is known of each of some nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddressBook(BTreeMap<NodeId, Address>);

impl AddressBook {
    /// Takes an address, unless one as recent is known. Returns whether it did.
    pub fn learn(&mut self, node: NodeId, address: &Address) -> bool {
        let is_news = self.get(node).is_none_or(|known| known.incarnation < address.incarnation);
        if is_news {
            self.0.insert(node, address.clone());
        }
        is_news
    }

    /// A node's address, if one is known.
    pub fn get(&self, node: NodeId) -> Option<&Address> {
        self.0.get(&node)
    }

    /// The highest incarnation that is known of a node, or else the first.
    pub fn incarnation(&self, node: NodeId) -> Incarnation {
        self.get(node).map(|address| address.incarnation).unwrap_or_default()
    }

    /// Every node, with its address.
    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &Address)> {
        self.0.iter().map(|(&node, address)| (node, address))
    }
}

impl FromIterator<(NodeId, Address)> for AddressBook {
    fn from_iter<I: IntoIterator<Item = (NodeId, Address)>>(addresses: I) -> Self {
        AddressBook(addresses.into_iter().collect())
    }
}
