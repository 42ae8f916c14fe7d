//! Which hosts may know of writes, and so are heard when log servers start.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::Catalog;
use crate::NodeKind;

/// Those of one version of the catalog.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// That version.
    pub version: u64,
    /// See [`Catalog::witnesses`].
    pub witnesses: BTreeSet<String>,
    /// See [`Catalog::gateway_witnesses`].
    pub gateway_witnesses: BTreeSet<String>,
    /// See [`Catalog::bystanders`].
    pub bystanders: BTreeSet<String>,
    /// See [`Catalog::retired`].
    pub retired: BTreeSet<String>,
}

impl<N> Catalog<N> {
    /// Its hosts, by what they may know.
    pub fn roster(&self) -> Roster {
        Roster {
            version: self.version,
            witnesses: self.witnesses().map(str::to_owned).collect(),
            gateway_witnesses: self.gateway_witnesses().into_iter().map(str::to_owned).collect(),
            bystanders: self.bystanders().into_iter().map(str::to_owned).collect(),
            retired: self.retired().map(str::to_owned).collect(),
        }
    }

    /// The hosts that a start of the cut log waits for: those that have run since they joined or retired, and are not drained.
    pub fn witnesses(&self) -> impl Iterator<Item = &str> {
        let undrained = self.layout.hosts.iter().filter(|member| !self.layout.is_drained(member));
        undrained.map(|member| &*member.host.name).filter(|host| !self.is_joining(host))
    }

    /// Those of the [witnesses](Catalog::witnesses) that have a gateway or have had one. No other has confirmed a write.
    pub fn gateway_witnesses(&self) -> BTreeSet<&str> {
        let present = BTreeSet::from_iter(self.layout.gateways().into_iter().map(|id| &*self.layout.node(id).host));
        self.witnesses()
            .filter(|&host| present.contains(host) || self.past.former_gateway_hosts.contains(host))
            .collect()
    }

    /// Those that have no log server, and have had no gateway.
    pub fn bystanders(&self) -> BTreeSet<&str> {
        let servers = self.layout.nodes.values().filter(|node| matches!(node.kind, NodeKind::Log { .. }));
        let mut needed = self.gateway_witnesses();
        needed.extend(servers.map(|node| &*node.host));
        self.witnesses().filter(|host| !needed.contains(host)).collect()
    }

    /// The hosts that have retired, and are not drained.
    pub fn retired(&self) -> impl Iterator<Item = &str> {
        let retired = self.layout.hosts.iter().filter(|member| self.past.retired.contains(&member.host.name));
        retired.filter(|member| !self.layout.is_drained(member)).map(|member| &*member.host.name)
    }

    /// Whether a host has asked to join or has retired, and has yet to be heard running. It may have failed, or have been given up.
    pub fn is_joining(&self, host: &str) -> bool {
        self.past.joining.contains(host)
    }
}
