//! Datagrams between hosts, at their first ports. They reach a host that runs no node, and so has no other port.
//!
//! - **Announcements.** A host that has missed the registry's moves, or has only the first layout, dials where nobody is. So once a
//!   replica has moved, the hosts of the replicas tell every host that is not drained where they are.
//! - **Successions.** Hosts that have all gone back to before a log server's move would go on without what the newcomer has. So its
//!   host tells every other, drained or not, and the log servers that start there take that word into their roll calls.
//! - **Questions.** A host without a catalog asks others what they have. A member answers with an announcement.
//! - **[Inquiries](crate::Inquiry).** A host that may have missed a catalog asks others for the versions of theirs.
//!
//! A datagram may be a replay. So an announcement only says where to dial, and the catalog that comes on a link is judged like any
//! other. An answer counts only if it repeats the question's nonce, and only for a while.

use std::{collections::BTreeMap, time::Duration};

use cutwater_protocol::{ClusterId, Succession};
use cutwater_runtime::{AddressBook, Instant, NodeId};
use cutwater_topology::Catalog;
use serde::{Deserialize, Serialize};

use crate::{Environment, places_of};

/// For how long what a host has said counts.
const WORD_LASTS: Duration = Duration::from_secs(3);

/// One datagram.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub(crate) from: String,
    pub(crate) to: String,
    pub(crate) word: Word,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Word {
    /// What do you have? The answer goes to this port.
    Question {
        nonce: u64,
        port: u16,
    },
    /// No cluster. With a backup, the digest of the one that would begin from that.
    NoCluster {
        nonce: u64,
        restoring: Option<[u8; 32]>,
    },
    Announcement(Announcement),
    /// A log server of this cluster has moved to the caller.
    Succession(ClusterId, Succession),
    /// Which version of the catalog do you have? The answer goes to this port.
    Inquiry {
        nonce: u64,
        port: u16,
    },
    /// This version, of this cluster's.
    Version {
        nonce: u64,
        cluster: ClusterId,
        version: u64,
    },
}

/// Where a cluster is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Announcement {
    pub(crate) cluster: ClusterId,
    /// The [digest](Catalog::cluster) of its first catalog.
    pub(crate) digest: [u8; 32],
    pub(crate) registry: AddressBook,
    /// Whether the caller hears most of the replicas name that cluster.
    pub(crate) has_majority: bool,
    /// That of the catalog. It is sent only as a [`Word::Version`].
    #[serde(skip)]
    version: u64,
}

impl Announcement {
    pub(crate) fn new(catalog: &Catalog, cluster: ClusterId, has_majority: bool) -> Announcement {
        Announcement {
            cluster,
            digest: catalog.cluster,
            registry: places_of(&catalog.layout),
            has_majority,
            version: catalog.version,
        }
    }

    /// Whether it has a move that these places lack.
    pub(crate) fn is_ahead_of(&self, places: &AddressBook) -> bool {
        self.registry.iter().any(|(node, address)| address.incarnation > places.incarnation(node))
    }

    /// Whether it is more than the word of a host that was left behind: the registry runs, or waits for this very host.
    pub(crate) fn is_credible_to(&self, host: &str) -> bool {
        self.has_majority || self.registry.iter().any(|(_, replica)| replica.host == host)
    }

    /// Higher for one that is likelier to be the latest.
    pub(crate) fn rank(&self) -> (bool, u64) {
        (self.has_majority, self.registry.iter().map(|(_, replica)| u64::from(replica.incarnation.0)).sum())
    }
}

/// What other hosts have said lately.
pub(crate) struct Calls {
    host: String,
    nonce: u64,
    heard: BTreeMap<String, (Instant, Word)>,
    successions: BTreeMap<(String, NodeId), (Instant, ClusterId, Succession)>,
}

impl Calls {
    pub(crate) fn new(host: String, nonce: u64) -> Calls {
        Calls { host, nonce, heard: BTreeMap::new(), successions: BTreeMap::new() }
    }

    /// Takes in what has come, and answers each question by its nonce.
    pub(crate) fn receive(&mut self, now: Instant, world: &mut impl Environment, answer: impl Fn(u64) -> Option<Word>) {
        self.heard.retain(|_, (at, _)| now - *at < WORD_LASTS);
        self.successions.retain(|_, (at, ..)| now - *at < WORD_LASTS);
        for Call { from, word, .. } in world.receive().into_iter().filter(|call| call.to == self.host) {
            match word {
                Word::Question { nonce, port } => answer(nonce).map_or((), |word| self.send(world, &from, port, word)),
                Word::Inquiry { nonce, port } => {
                    if let Some(Word::Announcement(Announcement { cluster, version, .. })) = answer(nonce) {
                        self.send(world, &from, port, Word::Version { nonce, cluster, version });
                    }
                }
                Word::Version { .. } => {}
                Word::NoCluster { nonce, .. } if nonce != self.nonce => {}
                Word::Succession(cluster, it) => drop(self.successions.insert((from, it.server), (now, cluster, it))),
                word => drop(self.heard.insert(from, (now, word))),
            }
        }
    }

    /// Asks a host what it has. The two have the same first port, as they are of one first layout.
    pub(crate) fn ask(&self, world: &mut impl Environment, host: &str, port: u16) {
        self.send(world, host, port, Word::Question { nonce: self.nonce, port });
    }

    pub(crate) fn send(&self, world: &mut impl Environment, host: &str, port: u16, word: Word) {
        world.send(host, port, &Call { from: self.host.clone(), to: host.to_owned(), word });
    }

    /// Whether a host has answered that it has no cluster, and this backup or none.
    pub(crate) fn has_none(&self, host: &str, backup: Option<[u8; 32]>) -> bool {
        matches!(self.heard.get(host), Some((_, Word::NoCluster { restoring, .. })) if *restoring == backup)
    }

    pub(crate) fn is_silent(&self, host: &str) -> bool {
        !self.heard.contains_key(host)
    }

    pub(crate) fn successions(&self, cluster: Option<ClusterId>) -> Vec<Succession> {
        self.successions.values().filter(|(_, of, _)| Some(*of) == cluster).map(|(.., it)| it.clone()).collect()
    }

    /// Each with its caller.
    pub(crate) fn announcements(&self) -> impl Iterator<Item = (&str, &Announcement)> {
        self.heard.iter().filter_map(|(host, (_, word))| match word {
            Word::Announcement(announcement) => Some((&**host, announcement)),
            _ => None,
        })
    }
}
