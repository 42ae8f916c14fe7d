//! Keeps a node that goes by an undone catalog from every node that does not.
//!
//! When the registry is put back from a copy, its ids of programs, views, relations and nodes are given out again. A host that
//! has yet to hear of that has other rules under the same ids. So each end of a handshake makes a [`Claim`], and the link opens
//! only if their catalogs have one digest, or both ends are *confirmed*.
//!
//! | a node | names the digest of | is confirmed |
//! |---|---|---|
//! | a replica of the registry | the catalog that the registry has, once it knows | always: the logs check one another |
//! | another log server | its host's catalog | always |
//! | any other | its host's catalog | while it has links to two replicas of the registry |
//!
//! So a node gets its first links to the registry only with the registry's own catalog, and may then fall behind. The registry
//! goes back only as its servers restart, which ends those links.
//!
//! Writes must go on while the registry is down, and nobody is confirmed. So a gateway and a log server that holds only sources
//! always link. The log itself checks the relations of each write.

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// To how many of the registry's replicas a confirmed node has links. One alone may be a leftover of the undone history.
const CONFIRMING_REPLICAS: usize = 2;

/// What a process needs for the check.
pub struct CatalogCheck {
    /// The servers that hold the registry.
    pub registry: Vec<NodeId>,
    /// Whether this node is a log server.
    pub is_log_server: bool,
    /// Whether it is a gateway.
    pub is_gateway: bool,
    /// Reads the digest of the ids in its host's latest catalog, from which its own differs in nothing that concerns it.
    pub host_digest: Box<dyn Fn() -> Option<u64> + Send>,
}

/// What one end says in a handshake. A supervisor says nothing.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Claim {
    digest: Option<u64>,
    is_confirmed: bool,
    is_gateway: bool,
    /// Whether it is a log server, and no replica of the registry.
    holds_only_sources: bool,
}

impl CatalogCheck {
    /// The claim of the node `me`, which has links to some nodes, and as a replica of the registry has `vouched` for a digest.
    pub(crate) fn claim(&self, me: NodeId, vouched: Option<u64>, is_linked: impl Fn(NodeId) -> bool) -> Claim {
        let linked = || self.registry.iter().filter(|&&replica| is_linked(replica)).count();
        let is_replica = self.registry.contains(&me);
        Claim {
            digest: if is_replica { vouched } else { (self.host_digest)() },
            is_gateway: self.is_gateway,
            holds_only_sources: self.is_log_server && !is_replica,
            is_confirmed: self.is_log_server || linked() >= CONFIRMING_REPLICAS,
        }
    }
}

impl Claim {
    pub(crate) fn fits(self, other: Claim) -> bool {
        self.is_confirmed && other.is_confirmed
            || self.digest.is_some() && self.digest == other.digest
            || self.is_gateway && other.holds_only_sources
            || self.holds_only_sources && other.is_gateway
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REPLICA: usize = 0;
    const SOURCE_SERVER: usize = 3;
    const GATEWAY: usize = 4;
    const PROGRAM: usize = 5;

    /// The claim of a node that has no links.
    fn claim(node: usize, ids: u64) -> Claim {
        let check = CatalogCheck {
            registry: [0, 1, 2].map(NodeId).into(),
            is_log_server: node <= SOURCE_SERVER,
            is_gateway: node == GATEWAY,
            host_digest: Box::new(move || Some(ids)),
        };
        check.claim(NodeId(node), Some(ids), |_| false)
    }

    #[test]
    fn other_catalogs_link_only_between_a_gateway_and_a_server_of_sources() {
        let fit = |a: Claim, b: Claim| [a.fits(b), b.fits(a)];
        assert_eq!(fit(claim(GATEWAY, 1), claim(SOURCE_SERVER, 2)), [true; 2]);
        assert_eq!(fit(claim(PROGRAM, 1), claim(SOURCE_SERVER, 2)), [false; 2]);
        for other in [REPLICA, GATEWAY, PROGRAM] {
            assert_eq!(fit(claim(GATEWAY, 1), claim(other, 2)), [false; 2]);
        }
    }
}
