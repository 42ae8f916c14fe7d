//! The steps of a catalog that change its hosts, and what runs on them.
//!
//! The operator says only what is wanted: that a host joins or drains, or how many shards, gateways or log servers there are to be. The cut log's leader
//! then takes the other steps, each when it is safe.

use std::{collections::BTreeSet, sync::Arc};

use cutwater_runtime::{Incarnation, NodeId};

use super::Catalog;
use crate::{Layout, Member, Node, NodeKind, Placement, PlacementError, Shard};

/// The most shards that tenants can be divided among.
const MAX_SHARDS: u32 = 1024;
const MAX_GATEWAYS: u32 = 256;

/// What an operator asks of the hosts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HostChange {
    /// A machine is to take nodes. If one of its name has some, it takes that one's place.
    Join(Member),
    /// The machine of this name is to have no nodes.
    Drain(String),
    /// The tenants are to be divided among so many shards.
    Shards(u32),
    /// There are to be so many gateways.
    Gateways(u32),
    /// There are to be so many log servers, with the logs spread over them.
    LogServers(u32),
}

/// Why the hosts cannot be changed so.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HostError {
    /// No host has this name.
    #[error("the cluster has no host `{0}`; `cutwater status` lists those that it has")]
    Unknown(String),
    /// A host of this name has nodes, and another zone or port.
    #[error("the cluster has a host `{0}` with another zone or first port; drain that first, or choose another name")]
    Taken(String),
    /// It is the last that is not draining.
    #[error("no other host could take the nodes of `{0}`; have one join first")]
    Last(String),
    /// The number is out of range.
    #[error("the number of shards must be from 1 to {MAX_SHARDS}")]
    Shards,
    /// Likewise.
    #[error("the number of gateways must be from 1 to {MAX_GATEWAYS}")]
    Gateways,
    /// They do not make whole sets, or some would have no log. It holds the most that can be used.
    #[error("the number of log servers must be a multiple of 3, and at most {0} for this network")]
    LogServers(usize),
}

impl Catalog {
    /// Records what an operator wants. `None` if that is recorded already.
    pub fn change_hosts(&self, change: &HostChange) -> Result<Option<Catalog>, HostError> {
        let mut next = self.next();
        let layout = Arc::make_mut(&mut next.layout);
        match change {
            HostChange::Join(member) => {
                layout.join(member)?;
                if layout.hosts.len() > self.layout.hosts.len() {
                    Arc::make_mut(&mut next.logs).gained_hosts += 1;
                }
                next.past.drained.remove(&member.host.name);
                if !self.witnesses().any(|host| host == member.host.name) {
                    next.past.joining.insert(member.host.name.clone());
                }
            }
            HostChange::Drain(name) => {
                let index = layout.host_index(name).ok_or_else(|| HostError::Unknown(name.clone()))?;
                layout.hosts[index].is_draining = true;
                if layout.hosts.iter().all(|member| member.is_draining) {
                    return Err(HostError::Last(name.clone()));
                }
            }
            &HostChange::Shards(shards @ 1..=MAX_SHARDS) => layout.wanted_shards = Some(shards),
            HostChange::Shards(_) => return Err(HostError::Shards),
            &HostChange::Gateways(count @ 1..=MAX_GATEWAYS) => next.wanted_gateways = Some(count),
            HostChange::Gateways(_) => return Err(HostError::Gateways),
            &HostChange::LogServers(count) => next.want_log_servers(count)?,
        }
        let is_same =
            (&next.layout, &next.logs, next.wanted_gateways) == (&self.layout, &self.logs, self.wanted_gateways);
        Ok((!is_same).then_some(next))
    }

    /// Has no start on sealed folders wait for these hosts, which are dead and have neither a log server nor a gateway. One that returns joins again.
    pub fn retire(&self, hosts: &[&str]) -> Catalog {
        let mut next = self.next();
        next.past.joining.extend(hosts.iter().map(|&host| host.to_owned()));
        next.past.retired.extend(hosts.iter().map(|&host| host.to_owned()));
        next.past.former_gateway_hosts.retain(|host| !hosts.contains(&&**host));
        next
    }

    /// Records that these hosts have been heard running. `None` if none of them is joining.
    pub fn finish_joins(&self, hosts: &BTreeSet<String>) -> Option<Catalog> {
        (!self.past.joining.is_disjoint(hosts)).then(|| {
            let mut next = self.next();
            next.past.joining = &self.past.joining - hosts;
            next.past.retired = &self.past.retired - hosts;
            next
        })
    }

    /// Gives nodes their next incarnation, each on the host of some index.
    pub fn move_nodes(&self, moves: &[(NodeId, usize)]) -> Result<Catalog, PlacementError> {
        let mut next = self.next();
        let layout = Arc::make_mut(&mut next.layout);
        for &(id, host) in moves {
            let Node { name, host: from, incarnation, kind, .. } = layout.node(id).clone();
            if layout.host_index(&from).is_some_and(|index| layout.hosts[index].is_draining) {
                next.past.drained.entry(from).or_default().insert(id);
            }
            if kind == NodeKind::Gateway {
                next.gateways_changed_in = next.version;
                next.past.former_gateway_hosts.insert(self.layout.node(id).host.clone());
                next.past
                    .gateway_homes
                    .retain(|(gateway, home)| (*gateway, home) != (id, &layout.hosts[host].host.name));
            }
            let moved = Node { incarnation: Incarnation(incarnation.0 + 1), ..layout.new_node(name, kind, host)? };
            layout.nodes.insert(id, moved);
            next.leaving.remove(&id);
        }
        Ok(next)
    }

    /// Gives a node that has just moved the first unused port from this one on, if there is any.
    pub fn raise_port(&mut self, id: NodeId, from: u16) {
        let layout = Arc::make_mut(&mut self.layout);
        let mut node = layout.nodes.remove(&id).expect("a node of the catalog");
        let port = layout.unused_ports(&node.host, from).next();
        node.port = port.unwrap_or(node.port);
        layout.nodes.insert(id, node);
    }

    /// The nodes that have left a host since its drain began, as far as they still exist.
    pub fn drained_from(&self, host: &str) -> impl Iterator<Item = &Node> {
        self.past.drained.get(host).into_iter().flatten().filter_map(|id| self.layout.nodes.get(id))
    }

    /// Adds evaluators that no watch uses yet: for each shard, a copy on each of some hosts.
    pub fn add_evaluators(&self, hosts: &[Vec<usize>]) -> Result<Catalog, PlacementError> {
        let (mut next, of) = (self.next(), hosts.len() as u32);
        let layout = Arc::make_mut(&mut next.layout);
        for (index, copies) in (0..).zip(hosts) {
            for (copy, &host) in copies.iter().enumerate() {
                let name = format!("query-{index}-{copy}-v{}", next.version);
                let node =
                    layout.new_node(name, NodeKind::Query { shard: Shard::Tenants { index, of }, copy }, host)?;
                layout.nodes.insert(NodeId(next.past.next.node), node);
                next.past.next.node += 1;
            }
        }
        Ok(next)
    }

    /// Adds the relays that the network lacks, as it has grown or began with an earlier version. `None` if there are none.
    pub fn add_relays(&self) -> Option<Result<Catalog, PlacementError>> {
        let wanted = self.layout.wanted_relays(self.network());
        (self.layout.relays(0).len() < wanted).then(|| {
            let mut next = self.next();
            Arc::make_mut(&mut next.layout).add_relays(self.network(), wanted, &mut next.past.next.node)?;
            Ok(next)
        })
    }

    /// Sends watches to the evaluators of so many shards.
    pub fn use_evaluators(&self, shards: u32) -> Catalog {
        let mut next = self.next();
        Arc::make_mut(&mut next.layout).shards = shards;
        next
    }

    /// Drops the evaluators that are neither in use nor wanted. `None` if there are none.
    pub fn drop_evaluators(&self) -> Option<Catalog> {
        let kept = [self.layout.shards, self.layout.wanted_shards.unwrap_or(self.layout.shards)];
        let is_kept = |node: &Node| node.kind.shards().is_none_or(|of| kept.contains(&of));
        self.layout.nodes.values().any(|node| !is_kept(node)).then(|| {
            let mut next = self.next();
            Arc::make_mut(&mut next.layout).nodes.retain(|_, node| is_kept(node));
            next
        })
    }
}

impl Layout {
    /// Where a host is among the hosts.
    pub fn host_index(&self, name: &str) -> Option<usize> {
        self.hosts.iter().position(|member| member.host.name == name)
    }

    /// The nodes of a host.
    pub fn nodes_on<'a>(&'a self, host: &'a str) -> impl Iterator<Item = (NodeId, &'a Node)> {
        self.iter().filter(move |(_, node)| node.host == host)
    }

    /// The ports of a host that no node has, from one on.
    pub fn unused_ports(&self, host: &str, from: u16) -> impl Iterator<Item = u16> + use<> {
        let used = BTreeSet::from_iter(self.nodes_on(host).map(|(_, node)| node.port));
        (from..=u16::MAX).filter(move |port| !used.contains(port))
    }

    /// Whether its only host is the loopback address, as without `--hosts`.
    pub fn is_local(&self) -> bool {
        self.hosts.iter().map(|member| &member.host).eq(&Placement::default().hosts)
    }

    /// Whether a host is draining, and has no node left.
    pub fn is_drained(&self, member: &Member) -> bool {
        member.is_draining && self.nodes_on(&member.host.name).next().is_none()
    }

    /// The other replicas of a log server's logs that are in its zone, if the hosts are in enough zones for one each.
    pub fn replicas_in_zone_of(&self, server: NodeId) -> Vec<NodeId> {
        let Node { kind: NodeKind::Log { .. }, zone: zone @ Some(_), .. } = self.node(server) else {
            return Vec::new();
        };
        let mut replicas = self.set_of(server);
        let has_enough_zones = BTreeSet::from_iter(self.hosts.iter().map(|it| &it.host.zone)).len() >= replicas.len();
        replicas.retain(|&other| has_enough_zones && other != server && self.node(other).zone == *zone);
        replicas
    }

    fn join(&mut self, member: &Member) -> Result<(), HostError> {
        let name = &member.host.name;
        let Some(index) = self.host_index(name) else {
            self.hosts.push(member.clone());
            return Ok(());
        };
        let known = &self.hosts[index];
        if (&known.host, known.port) != (&member.host, member.port) && self.nodes_on(name).next().is_some() {
            return Err(HostError::Taken(name.clone()));
        }
        self.hosts[index] = member.clone();
        Ok(())
    }

    /// A node on the lowest port that is free on a host. The first is left for a gateway, so that clients find one there.
    pub(crate) fn new_node(&self, name: String, kind: NodeKind, host: usize) -> Result<Node, PlacementError> {
        let Member { host, port: first, .. } = &self.hosts[host];
        let mut ports = self.unused_ports(&host.name, *first).filter(|port| port != first || kind == NodeKind::Gateway);
        let port = ports.next().ok_or_else(|| PlacementError::OutOfPorts(host.name.clone()))?;
        Ok(Node { name, host: host.name.clone(), zone: host.zone.clone(), port, incarnation: Incarnation(0), kind })
    }
}
