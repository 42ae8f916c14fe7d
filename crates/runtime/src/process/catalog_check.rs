//! Keeps a node that goes by an undone catalog from every node that does not.
//!
//! When the registry is put back from a copy, its ids of programs, views, relations and nodes are given out again. A host that
//! has yet to hear of that has other rules under the same ids. So each end of a handshake makes a [`Claim`], and the link opens
//! only if their catalogs have one digest, or both ends are *confirmed*.
//!
//! | a node | names the digest of | is confirmed |
//! |---|---|---|
//! | a replica of the registry | the catalog that the registry has, once it knows | always: the logs check one another |
//! | another log server | its host's catalog, unless that is [`Superseded`] and may be undone | always |
//! | any other | its host's catalog | while it has links to two replicas of the registry |
//!
//! So a node gets its first links to the registry only with the registry's own catalog, and may then fall behind. The registry
//! goes back only as its servers restart, which ends those links.
//!
//! Writes must go on while the registry is down, and nobody is confirmed. So a gateway and a log server that holds only sources
//! also link if their catalogs have the same sources.

use serde::{Deserialize, Serialize};

use crate::{NodeId, Superseded};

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
    /// Reads the digests of its host's latest catalog, from which its own differs in nothing that concerns it.
    pub host_digests: Box<dyn Fn() -> Option<CatalogDigests> + Send>,
}

/// What nodes compare of a catalog.
#[derive(Clone, Copy)]
pub struct CatalogDigests {
    /// Of what all its ids stand for.
    pub ids: u64,
    /// Of the sources' schemas in force.
    pub sources: u64,
}

/// What one end says in a handshake. A supervisor says nothing.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Claim {
    digest: Option<u64>,
    is_confirmed: bool,
    /// At a gateway, the digest of the sources.
    writes: Option<u64>,
    /// The same at a log server that is no replica of the registry.
    holds: Option<u64>,
}

impl CatalogCheck {
    /// The claim of the node `me`, which has links to some nodes, and as a replica of the registry has `vouched` for a digest.
    pub(super) fn claim(
        &self,
        me: NodeId,
        vouched: Option<u64>,
        superseded: Option<Superseded>,
        is_linked: impl Fn(NodeId) -> bool,
    ) -> Claim {
        let linked = || self.registry.iter().filter(|&&replica| is_linked(replica)).count();
        let is_replica = self.registry.contains(&me);
        let may_be_undone = superseded.is_some_and(|superseded| !superseded.is_only_behind);
        let own = if is_replica || may_be_undone { None } else { (self.host_digests)() };
        let told = superseded.filter(|_| !is_replica).and_then(|superseded| superseded.sources);
        Claim {
            digest: if is_replica { vouched } else { own.map(|own| own.ids) },
            writes: own.filter(|_| self.is_gateway).map(|own| own.sources),
            holds: told.or(own.filter(|_| self.is_log_server).map(|own| own.sources)),
            is_confirmed: self.is_log_server || linked() >= CONFIRMING_REPLICAS,
        }
    }
}

impl Claim {
    pub(super) fn fits(self, other: Claim) -> bool {
        let agree = |ours: Option<u64>, theirs| ours.is_some() && ours == theirs;
        self.is_confirmed && other.is_confirmed
            || agree(self.digest, other.digest)
            || agree(self.writes, other.holds)
            || agree(self.holds, other.writes)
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
    fn claim(node: usize, ids: u64, sources: u64) -> Claim {
        let check = CatalogCheck {
            registry: [0, 1, 2].map(NodeId).into(),
            is_log_server: node <= SOURCE_SERVER,
            is_gateway: node == GATEWAY,
            host_digests: Box::new(move || Some(CatalogDigests { ids, sources })),
        };
        check.claim(NodeId(node), Some(ids), None, |_| false)
    }

    #[test]
    fn the_same_sources_suffice_only_between_a_gateway_and_a_server_of_sources() {
        let fit = |a: Claim, b: Claim| [a.fits(b), b.fits(a)];
        assert_eq!(fit(claim(GATEWAY, 1, 7), claim(SOURCE_SERVER, 2, 7)), [true; 2]);
        assert_eq!(fit(claim(GATEWAY, 1, 7), claim(SOURCE_SERVER, 2, 8)), [false; 2]);
        assert_eq!(fit(claim(PROGRAM, 1, 7), claim(SOURCE_SERVER, 2, 7)), [false; 2]);
        for other in [REPLICA, GATEWAY, PROGRAM] {
            assert_eq!(fit(claim(GATEWAY, 1, 7), claim(other, 2, 7)), [false; 2]);
        }
    }
}
