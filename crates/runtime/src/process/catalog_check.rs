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
    /// Reads the digest of its host's latest catalog, from which its own differs in nothing that concerns it.
    pub host_digest: Box<dyn Fn() -> Option<u64> + Send>,
}

/// What one end says in a handshake. A supervisor says nothing, nor does a build before format 8.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Claim {
    digest: Option<u64>,
    is_confirmed: bool,
}

impl CatalogCheck {
    /// The claim of the node `me`, which has links to some nodes, and as a replica of the registry has `vouched` for a digest.
    pub(super) fn claim(&self, me: NodeId, vouched: Option<u64>, is_linked: impl Fn(NodeId) -> bool) -> Claim {
        let linked = || self.registry.iter().filter(|&&replica| is_linked(replica)).count();
        Claim {
            digest: if self.registry.contains(&me) { vouched } else { (self.host_digest)() },
            is_confirmed: self.is_log_server || linked() >= CONFIRMING_REPLICAS,
        }
    }
}

impl Claim {
    pub(super) fn fits(self, other: Claim) -> bool {
        self.is_confirmed && other.is_confirmed || self.digest.is_some() && self.digest == other.digest
    }
}
