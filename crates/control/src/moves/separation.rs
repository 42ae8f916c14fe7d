//! Parts the nodes that the balancer never moves: a log's servers, the gateways, and the copies of a program with workers.
//!
//! A cluster that began on few hosts has them together. One moves only while its whole family serves, and only to a host that has
//! none of its siblings. It gains a host or a zone by that, and no other node loses either, so the moves come to an end.

use cutwater_runtime::NodeId;
use cutwater_topology::{Host, NodeKind};

use super::{Plan, log_hosts::Seeker};

impl Plan<'_> {
    /// The copy of a family that is to get away from the others, if any is. A log server that is `marked` as leaving stays the one.
    pub(super) fn copy_to_separate(&self, copies: &[Vec<NodeId>], marked: Option<NodeId>) -> Option<usize> {
        let (layout, kind) = (self.layout, &self.layout.node(copies[0][0]).kind);
        let has_workers = copies[0].len() > 1 && self.catalog.is_in_use(kind);
        let is_draining =
            |&id: &NodeId| layout.hosts.iter().any(|it| it.is_draining && it.host.name == layout.node(id).host);
        let stays = |copy: &Vec<_>| self.hosts.lag(self.now, layout, copy).is_some() && !copy.iter().any(is_draining);
        if kind.moves_by_itself() && !has_workers || marked.is_none() && !copies.iter().all(stays) {
            return None;
        }
        let can_gain = |&id: &NodeId| !self.hosts_further_from_siblings(id, copies).is_empty();
        let candidates = (0..copies.len()).filter(|&copy| marked.is_none_or(|marked| copies[copy][0] == marked));
        // Of a host's gateways, clients are most likely to have been given the first.
        candidates
            .filter(|&copy| copies[copy].iter().any(can_gain))
            .max_by_key(|&copy| layout.node(copies[copy][0]).port)
    }

    /// Those that could take a node now.
    pub(super) fn hosts_further_from_siblings(&self, id: NodeId, copies: &[Vec<NodeId>]) -> Vec<usize> {
        let separates = self.separates(id, copies);
        let mut hosts = Vec::from_iter((0..self.layout.hosts.len()).filter(|&it| self.is_open[it] && separates(it)));
        if matches!(self.layout.node(id).kind, NodeKind::Log { .. }) && !hosts.is_empty() {
            let suited = self.hosts_for_log(Seeker::Crowded(id)).unwrap_or_default();
            hosts.retain(|host| suited.contains(host));
        }
        hosts
    }

    /// Says of each host whether a node would there be further from its siblings.
    fn separates(&self, id: NodeId, copies: &[Vec<NodeId>]) -> impl Fn(usize) -> bool {
        let (layout, node) = (self.layout, self.layout.node(id));
        let others = copies.iter().filter(|copy| !copy.contains(&id)).flatten();
        let siblings = Vec::from_iter(others.map(|&sibling| layout.node(sibling)));
        let shares_host = siblings.iter().any(|it| it.host == node.host);
        let in_zone = siblings.iter().filter(|it| it.zone.is_some() && it.zone == node.zone).count();
        // A gateway's move changes its address, which is not worth it while some other zone has one.
        let shares_zone = in_zone > 0 && (node.kind != NodeKind::Gateway || in_zone == siblings.len());
        move |host| {
            let Host { name, zone } = &layout.hosts[host].host;
            let gains_zone = || shares_zone && zone.is_some() && siblings.iter().all(|it| it.zone != *zone);
            (shares_host || gains_zone()) && *name != node.host && siblings.iter().all(|it| it.host != *name)
        }
    }
}
