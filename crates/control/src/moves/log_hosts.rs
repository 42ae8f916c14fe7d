//! Which hosts a log server may go to, be it new or on the move; or why there is none.
//!
//! A host with two of a log's replicas has the only disk of some writes. So a set never comes to be on fewer hosts than it is, nor a new
//! set on fewer than another, except by a drain. A host with `--no-logs` is never one of them.
//!
//! Within that rule, the hosts are ranked by what they share with the other replicas, and the server waits for one of the best: a host
//! that is down or short of room for a while is no reason to share. Only a drain waits for a dead host rather than share a zone.

use std::{collections::BTreeSet, fmt};

use cutwater_runtime::NodeId;
use cutwater_topology::{Host, Member};

use super::Plan;

/// Which log server needs a host.
#[derive(Clone, Copy)]
pub(super) enum Seeker<'a> {
    /// One that has to leave its own.
    Leaving(NodeId),
    /// One that would be further from its mates on another.
    Crowded(NodeId),
    /// The next of a new set, whose first have the hosts of these indexes.
    New(&'a [usize]),
}

/// The hosts that a log server waits for, each with what is amiss. It is empty if no host of the cluster would ever do.
pub(super) struct NoHost(Vec<(String, &'static str)>);

impl fmt::Display for NoHost {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const NAMED: usize = 3;
        if self.0.is_empty() {
            return f.write_str("every other host has a replica of its logs, is draining or has --no-logs; add a host");
        }
        let named = Vec::from_iter(self.0.iter().take(NAMED).map(|(host, trouble)| format!("{host} {trouble}")));
        let more = if self.0.len() > NAMED { ", and more" } else { "" };
        write!(f, "{}{more}; mend or drain such a host, or add one", named.join(", "))
    }
}

impl Plan<'_> {
    /// The indexes of the hosts that a log server may go to now. There is at least one.
    pub(super) fn hosts_for_log(&self, seeker: Seeker) -> Result<Vec<usize>, NoHost> {
        let (now, layout) = (self.now, self.layout);
        let (server, mates) = match seeker {
            Seeker::New(mates) => (None, mates.to_vec()),
            Seeker::Leaving(id) | Seeker::Crowded(id) => {
                let mates = layout.set_of(id).into_iter().filter(|&mate| mate != id);
                (Some(id), mates.map(|mate| self.host_of(mate)).collect())
            }
        };
        let hosts_of = |set: &[NodeId]| BTreeSet::from_iter(set.iter().map(|&id| self.host_of(id)));
        let least_spread = match server {
            Some(id) => self.spread(hosts_of(&layout.set_of(id)).into_iter()),
            // A server that is being drained may be waiting for another host, so it counts while there is one.
            None => {
                let most = layout.log_sets().iter().map(|set| hosts_of(set).len()).max().unwrap_or(0);
                most.min(self.spread(0..layout.hosts.len()))
            }
        };
        let yet_to_place = 2 - mates.len();
        let own = server.map(|id| self.host_of(id));
        let is_drained =
            server.zip(own).is_some_and(|(id, own)| layout.hosts[own].is_draining && !self.leaves_unasked(id));
        let rank = |host: usize| {
            let Member { host: Host { name, zone }, is_draining, .. } = &layout.hosts[host];
            let shares_host = mates.contains(&host);
            let shares_zone = zone.is_some() && mates.iter().any(|&mate| layout.hosts[mate].host.zone == *zone);
            let (is_dead, is_suspect) = (self.hosts.is_host_dead(now, name), self.hosts.has_lost_a_log(now, name));
            let is_possible = !is_draining
                && !self.hosts.takes_no_logs(name)
                && own != Some(host)
                && self.spread(mates.iter().copied().chain([host])) + yet_to_place >= least_spread;
            is_possible.then_some(match seeker {
                Seeker::New(_) => [is_dead, shares_host, is_suspect],
                Seeker::Crowded(_) if is_suspect => return None,
                _ => [shares_host, (is_dead || is_suspect) && !is_drained, shares_zone],
            })
        };
        let best = (0..layout.hosts.len()).filter_map(rank).min();
        let (mut ready, mut awaited) = (Vec::new(), Vec::new());
        for host in (0..layout.hosts.len()).filter(|&host| best.is_some() && rank(host) == best) {
            match self.trouble_of(host, server) {
                None => ready.push(host),
                Some(trouble) => awaited.push((layout.hosts[host].host.name.clone(), trouble)),
            }
        }
        if ready.is_empty() { Err(NoHost(awaited)) } else { Ok(ready) }
    }

    /// What keeps a host from taking a server for now. A new one has nothing to fetch, and takes a host that is slow, as any is just after its start.
    fn trouble_of(&self, host: usize, server: Option<NodeId>) -> Option<&'static str> {
        let (now, name) = (self.now, &self.layout.hosts[host].host.name);
        if self.catalog.is_joining(name) || !self.hosts.is_supervised(now, name) {
            Some("is silent")
        } else if self.hosts.is_avoided(now, name) {
            Some("has lately been silent or slow")
        } else if !self.hosts.can_start_nodes(now, name) {
            Some("has a failing disk")
        } else if server.is_some() && !self.is_open[host] {
            Some("does not keep up")
        } else {
            (!self.fits(server, name)).then_some("has too little room")
        }
    }

    /// How many of these hosts there are, without those that are draining.
    fn spread(&self, hosts: impl Iterator<Item = usize>) -> usize {
        BTreeSet::from_iter(hosts.filter(|&host| !self.layout.hosts[host].is_draining)).len()
    }

    pub(super) fn host_of(&self, node: NodeId) -> usize {
        self.layout.host_index(&self.layout.node(node).host).expect("a host of the cluster")
    }

    /// What a log server will need once it has caught up, going by the other replicas of its logs.
    pub(super) fn bytes_needed_by(&self, server: NodeId) -> u64 {
        let others = self.layout.set_of(server).into_iter().filter(|&other| other != server);
        // A replica that has yet to report has no need.
        others.map(|other| self.disk_of(other).needed).filter(|&needed| needed > 0).min().unwrap_or(0)
    }

    /// What a log server has yet to take of its host's disk, or to put in reserve.
    fn bytes_to_come(&self, server: NodeId) -> u64 {
        let is_filling = self.hosts.lag(self.now, self.layout, &[server]).is_none();
        self.bytes_needed_by(server).saturating_sub(if is_filling { 0 } else { self.disk_of(server).needed })
    }

    /// Whether a host's disk would stay above the low watermark with a log server, beside those that are there or on their way.
    /// Only those know their reserves, which the supervisor counts as free.
    fn fits(&self, server: Option<NodeId>, host: &str) -> bool {
        let Some(free) = self.hosts.free_bytes(host) else { return false };
        let present = || self.layout.nodes_on(host).map(|(id, _)| id);
        let available = present().filter_map(|id| self.disk_of(id).available).fold(free, u64::min);
        let planned = self.moves.iter().filter(|&&(_, to)| self.layout.hosts[to].host.name == host).map(|&(id, _)| id);
        let arriving = planned.chain(server).map(|id| self.bytes_needed_by(id));
        let needed = present().map(|id| self.bytes_to_come(id)).chain(arriving).sum();
        available >= self.catalog.network().limits.log_low_watermark.saturating_add(needed)
    }
}

#[cfg(test)]
mod tests;
