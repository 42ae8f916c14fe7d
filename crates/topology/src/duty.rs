//! Which nodes should not share a host, however little they do in calm traffic.
//!
//! A wide storm reaches all shards at once, and each then takes every core that its host has. Loads that are measured or estimated
//! between storms do not show that. So a shard's copy keeps away from the same copy of other shards, and then from the servers,
//! which a storm would starve. A standby rests in a storm, and may be beside a log server.

use crate::{Host, NodeKind, Shard};

/// What a node does in a storm.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Duty {
    /// It goes on taking writes.
    Log,
    /// It does that too, and renders the diffs.
    Gateway,
    /// It evaluates the queries of some tenants.
    Shard {
        /// Among how many shards they are divided. The evaluators of another division are about to leave, or to take over.
        of: u32,
        /// Which copy it is.
        copy: usize,
    },
    /// That is not known beforehand.
    Other,
}

/// What a node would compete with on a host. The less, the better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rivals {
    shards: usize,
    servers: usize,
    /// The fewer, the fewer tenants fail over when the zone is lost.
    shards_in_zone: usize,
}

/// A node's rivals, by host.
#[derive(Default)]
pub(crate) struct Rivalry(Vec<Rivals>);

impl Duty {
    /// That of a kind of node.
    pub fn of(kind: &NodeKind) -> Duty {
        match *kind {
            NodeKind::Log { .. } => Duty::Log,
            NodeKind::Gateway => Duty::Gateway,
            NodeKind::Query { shard: Shard::Tenants { of, .. }, copy } => Duty::Shard { of, copy },
            NodeKind::Query { .. } | NodeKind::Program { .. } | NodeKind::Examiner | NodeKind::Relay { .. } => {
                Duty::Other
            }
        }
    }

    /// Given the duties and hosts of the other nodes.
    pub(crate) fn rivalry(self, hosts: &[Host], others: impl Iterator<Item = (Duty, usize)>) -> Rivalry {
        let Duty::Shard { copy, .. } = self else { return Rivalry::default() };
        let mut rivals = vec![Rivals::default(); hosts.len()];
        for (other, host) in others {
            rivals[host].servers += usize::from(other == Duty::Gateway || other == Duty::Log && copy == 0);
            if other == self {
                rivals[host].shards += 1;
                let in_zone = hosts.iter().zip(&mut rivals).filter(|(it, _)| it.zone == hosts[host].zone);
                in_zone.for_each(|(_, rivals)| rivals.shards_in_zone += 1);
            }
        }
        Rivalry(rivals)
    }
}

impl Rivalry {
    pub(crate) fn on(&self, host: usize) -> Rivals {
        self.0.get(host).copied().unwrap_or_default()
    }
}
