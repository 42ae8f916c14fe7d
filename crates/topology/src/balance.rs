//! Chooses hosts for nodes by what the nodes cost: estimates in the first layout, and measurements afterwards.
//!
//! A node goes to the host that has the least to do, among those that keep it furthest from its siblings. That is
//! Graham's list scheduling with anti-affinity. A running cluster is improved by local search, one move at a time, as
//! a node that moves has to rebuild its state.
//!
//! A move for balance never brings siblings closer, nor a shard to more [rivals](crate::Duty). It leaves its destination well below what its origin was, so moves
//! come to an end, and noise in the costs undoes none.

use std::{cmp::Reverse, collections::BTreeMap};

use crate::{Duty, Host, duty::Rivalry, placement::MAX_HOSTS_COUNTED};

/// What is added to every node's cost, for its memory and its links. So idle nodes are spread by their number.
const BASE_COST: u64 = 5;
/// After a move for balance, its destination has at most this share of the load that its origin had before.
const MAX_DESTINATION_PERCENT: u64 = 75;
/// A host is underused below this share of the mean load.
const UNDERUSED_PERCENT: u64 = 25;
/// Where nodes are on many hosts already, they leave only one that has this load, as they gain by being together.
const BUSY_LOAD: u64 = 500;

/// A node on a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Placed {
    /// The index of its host.
    pub host: usize,
    /// The thousandths of the time for which it ran or waited to run. So it costs more on a host that is short of CPU.
    pub cost: u64,
    /// The same for all nodes that stand in for one another, such as a program's copies.
    pub family: Option<usize>,
    /// Which of those it is. The workers of one copy have the same.
    pub copy: usize,
    /// What it does in a storm.
    pub duty: Duty,
    /// Whether [`Balancer::next_move`] may choose it.
    pub movable: bool,
}

/// Plans moves. Each plan assumes that the earlier ones are carried out.
pub struct Balancer<'a> {
    loads: HostLoads<'a>,
    nodes: Vec<Placed>,
}

impl<'a> Balancer<'a> {
    /// Nodes and hosts are known by their indexes in these lists.
    pub fn new(hosts: &'a [Host], mut nodes: Vec<Placed>) -> Self {
        let mut loads = HostLoads::new(hosts);
        for node in &mut nodes {
            node.cost += BASE_COST;
            loads.add(node.host, node.cost);
        }
        Balancer { loads, nodes }
    }

    /// Moves a node to the best other host that is allowed, if there is one.
    pub fn destination(&mut self, node: usize, allowed: impl Fn(usize) -> bool) -> Option<usize> {
        let origin = self.nodes[node].host;
        let host = self.best(&self.nodes[node], |host| host != origin && allowed(host))?;
        self.relocate(node, host);
        Some(host)
    }

    /// Adds a node on the best host that is allowed, if there is one. The host that it names is ignored.
    /// That is a `preferred` one, unless one that is only `allowed` is further from the node's siblings.
    pub fn add(
        &mut self,
        node: Placed,
        allowed: impl Fn(usize) -> bool,
        preferred: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let (siblings, choices) = (self.siblings(&node), [self.best(&node, preferred), self.best(&node, allowed)]);
        let host = choices.into_iter().flatten().min_by_key(|&host| self.loads.crowding(&siblings, host))?;
        let cost = node.cost + BASE_COST;
        self.loads.add(host, cost);
        self.nodes.push(Placed { host, cost, ..node });
        Some(host)
    }

    /// Moves one node further from its siblings, the last copy first, and gives the node and its new host.
    pub fn next_separation(&mut self, allowed: impl Fn(usize) -> bool) -> Option<(usize, usize)> {
        let mut movable = self.nodes.iter().enumerate().rev().filter(|(_, node)| node.movable);
        let (node, host) = movable.find_map(|(index, node)| {
            let siblings = self.siblings(node);
            let crowding = Some(self.loads.crowding(&siblings, node.host)).filter(|&crowding| crowding > (0, 0))?;
            let is_better = |host| allowed(host) && self.loads.crowding(&siblings, host) < crowding;
            Some((index, self.loads.best_among_rivals(&siblings, &self.rivalry(node), is_better)?))
        })?;
        self.relocate(node, host);
        Some((node, host))
    }

    /// For each host, whether it has little to do beside the mean of those that are `counted`.
    pub fn underused(&self, counted: impl Fn(usize) -> bool) -> Vec<bool> {
        let loads =
            Vec::from_iter((0..).zip(&self.loads.loads).filter(|&(host, _)| counted(host)).map(|(_, load)| *load));
        let mean = loads.iter().sum::<u64>() / loads.len().max(1) as u64;
        self.loads.loads.iter().map(|load| load * 100 < mean * UNDERUSED_PERCENT).collect()
    }

    /// Makes a node and its siblings stay where they are from now on.
    pub fn pin_family(&mut self, node: usize) {
        let family = self.nodes[node].family;
        self.nodes[node].movable = false;
        self.nodes
            .iter_mut()
            .filter(|other| family.is_some() && other.family == family)
            .for_each(|it| it.movable = false);
    }

    /// Moves one node off the busiest host that can be relieved, and gives the node and its new host.
    /// Among many hosts it stays in its zone if it can, as the first layout has put its inputs and readers there.
    pub fn next_move(&mut self, allowed: impl Fn(usize) -> bool) -> Option<(usize, usize)> {
        let load = |host: usize| self.loads.loads[host];
        let least = (0..self.loads.hosts.len()).filter(|&host| allowed(host)).map(load).min()?;
        // A node that is most of its host's load would only take the shortage elsewhere.
        let is_gain =
            |node: &Placed, other: u64| (other + node.cost) * 100 <= load(node.host) * MAX_DESTINATION_PERCENT;
        let mut candidates = Vec::from_iter(self.nodes.iter().enumerate());
        let is_thin = self.loads.loads.iter().filter(|&&load| load > 0).count() > MAX_HOSTS_COUNTED;
        candidates
            .retain(|(_, node)| node.movable && is_gain(node, least) && (!is_thin || load(node.host) >= BUSY_LOAD));
        candidates.sort_by_key(|(_, node)| Reverse((load(node.host), node.cost)));
        let (node, host) = candidates.into_iter().find_map(|(index, node)| {
            let siblings = self.siblings(node);
            let (crowding, rivalry) = (self.loads.crowding(&siblings, node.host), self.rivalry(node));
            let is_as_apart =
                |host| self.loads.crowding(&siblings, host) <= crowding && rivalry.on(host) <= rivalry.on(node.host);
            let suits = |host| is_gain(node, load(host)) && is_as_apart(host);
            let is_near = |host: usize| is_thin && self.loads.hosts[host].zone == self.loads.hosts[node.host].zone;
            let near = self.loads.best(&siblings, |host| is_near(host) && allowed(host) && suits(host));
            Some((index, near.or_else(|| self.loads.best(&siblings, |host| allowed(host) && suits(host)))?))
        })?;
        self.relocate(node, host);
        Some((node, host))
    }

    fn best(&self, node: &Placed, allowed: impl Fn(usize) -> bool) -> Option<usize> {
        let own = Vec::from_iter(self.family(node).filter(|other| other.copy == node.copy).map(|other| other.host));
        match own.len() {
            0 | 1 => self.loads.best_among_rivals(&self.siblings(node), &self.rivalry(node), allowed),
            _ => self.loads.best_for_worker(&own, &self.siblings(node), allowed),
        }
    }

    /// The hosts of a node's other copies.
    fn siblings(&self, node: &Placed) -> Vec<usize> {
        self.family(node).filter(|other| other.copy != node.copy).map(|sibling| sibling.host).collect()
    }

    fn rivalry(&self, node: &Placed) -> Rivalry {
        let others = self.nodes.iter().filter(|other| other.family != node.family);
        node.duty.rivalry(self.loads.hosts, others.map(|other| (other.duty, other.host)))
    }

    fn family(&self, &Placed { family, .. }: &Placed) -> impl Iterator<Item = &Placed> {
        self.nodes.iter().filter(move |other| family.is_some() && other.family == family)
    }

    fn relocate(&mut self, node: usize, host: usize) {
        let node = &mut self.nodes[node];
        self.loads.loads[node.host] -= node.cost;
        self.loads.add(host, node.cost);
        node.host = host;
    }
}

/// What each host has to do.
pub(crate) struct HostLoads<'a> {
    hosts: &'a [Host],
    loads: Vec<u64>,
}

impl<'a> HostLoads<'a> {
    pub(crate) fn new(hosts: &'a [Host]) -> Self {
        HostLoads { hosts, loads: vec![0; hosts.len()] }
    }

    pub(crate) fn add(&mut self, host: usize, cost: u64) {
        self.loads[host] += cost;
    }

    /// The host for a node, given those of its siblings.
    pub(crate) fn best(&self, siblings: &[usize], allowed: impl Fn(usize) -> bool) -> Option<usize> {
        self.best_among_rivals(siblings, &Rivalry::default(), allowed)
    }

    /// The same for a node that has rivals. They count for less than siblings do, and for more than any load.
    pub(crate) fn best_among_rivals(
        &self,
        siblings: &[usize],
        rivalry: &Rivalry,
        allowed: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let hosts = (0..self.hosts.len()).filter(|&host| allowed(host));
        hosts.min_by_key(|&host| (self.crowding(siblings, host), rivalry.on(host), self.loads[host]))
    }

    /// The zone for nodes that need so many hosts: that without siblings whose least loaded hosts have the least to do.
    /// Among equals, it is the one that was least often `chosen`.
    pub(crate) fn best_zone(
        &self,
        siblings: &[usize],
        needed: usize,
        chosen: &[&Option<String>],
        allowed: impl Fn(usize) -> bool,
    ) -> Option<&'a Option<String>> {
        let mut zones = BTreeMap::<_, Vec<u64>>::new();
        for host in (0..self.hosts.len()).filter(|&host| allowed(host)) {
            zones.entry(&self.hosts[host].zone).or_default().push(self.loads[host]);
        }
        siblings.iter().for_each(|&sibling| _ = zones.remove(&self.hosts[sibling].zone));
        let judge = |(zone, mut loads): (_, Vec<u64>)| {
            loads.sort_unstable();
            Some((loads.get(..needed)?.iter().sum::<u64>(), chosen.iter().filter(|&&it| it == zone).count(), zone))
        };
        zones.into_iter().filter_map(judge).min().map(|(.., zone)| zone)
    }

    /// The host for a worker, given those of its copy's other workers and of the other copies'. A copy is lost with any
    /// one of its hosts, so it keeps out of the others' hosts and zones even if its own workers must then share hosts.
    pub(crate) fn best_for_worker(
        &self,
        own: &[usize],
        others: &[usize],
        allowed: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        (0..self.hosts.len()).filter(|&host| allowed(host)).min_by_key(|&host| {
            let ((on_host, in_zone), (own_on_host, own_in_zone)) =
                (self.crowding(others, host), self.crowding(own, host));
            (on_host > 0, in_zone > 0, own_on_host, own_in_zone == 0, self.loads[host])
        })
    }

    /// How many of the siblings are on a host, and how many in its zone.
    fn crowding(&self, siblings: &[usize], host: usize) -> (usize, usize) {
        let on_host = siblings.iter().filter(|&&sibling| sibling == host).count();
        let in_zone = siblings.iter().filter(|&&sibling| self.hosts[sibling].zone == self.hosts[host].zone).count();
        (on_host, in_zone)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hosts(list: &str) -> Vec<Host> {
        list.split(' ').map(|host| host.parse().unwrap()).collect()
    }

    /// Two copies of each program, on hosts 0 and 1.
    fn pairs(costs: impl IntoIterator<Item = u64>) -> Vec<Placed> {
        let copies = |(family, cost)| {
            [0, 1].map(|host| Placed { host, cost, family: Some(family), copy: host, duty: Duty::Other, movable: true })
        };
        costs.into_iter().enumerate().flat_map(copies).collect()
    }

    fn moves(balancer: &mut Balancer) -> usize {
        std::iter::from_fn(|| balancer.next_move(|_| true)).count()
    }

    #[test]
    fn hosts_that_join_take_load_and_siblings_stay_in_different_zones() {
        let hosts = hosts("a@1 b@2 c@1 d@2 e@3 f@3");
        let mut balancer = Balancer::new(&hosts, pairs((1..=60).map(|rank| 600 / (rank + 4))));
        assert_eq!(balancer.underused(|_| true), [false, false, true, true, true, true]);
        assert!(moves(&mut balancer) < 120);
        assert_eq!(balancer.underused(|_| true), [false; 6]);
        let loads = &balancer.loads.loads;
        assert!(loads.iter().max().unwrap() * 2 < loads.iter().min().unwrap() * 3, "{loads:?}");
        assert!(balancer.nodes.chunks(2).all(|pair| hosts[pair[0].host].zone != hosts[pair[1].host].zone));
    }

    #[test]
    fn copies_that_share_a_host_or_a_zone_are_parted_and_only_one_of_them_moves() {
        let hosts = hosts("a@1 b@1 c@2");
        let mut nodes = pairs([0, 0]);
        nodes[1].host = 0;
        let mut balancer = Balancer::new(&hosts, nodes);
        assert_eq!([(); 2].map(|()| balancer.next_separation(|host| host < 2)), [Some((1, 1)), None]);
        balancer.pin_family(1);
        assert_eq!([(); 2].map(|()| balancer.next_separation(|_| true)), [Some((3, 2)), None]);
    }

    #[test]
    fn among_many_hosts_only_a_busy_one_is_relieved() {
        let hosts = hosts(&Vec::from_iter((0..100).map(|host| format!("h{host}"))).join(" "));
        let node = |index: usize, cost| Placed {
            host: index % 60,
            cost,
            family: None,
            copy: 0,
            duty: Duty::Other,
            movable: true,
        };
        let nodes = |busiest| Vec::from_iter((0..600).map(|it| node(it, if it % 60 == 0 { busiest } else { 10 })));
        assert_eq!(moves(&mut Balancer::new(&hosts, nodes(10))), 0);
        assert_eq!(moves(&mut Balancer::new(&hosts, nodes(95))), 6);
    }

    #[test]
    fn a_shard_keeps_away_from_other_shards_and_from_servers_though_their_hosts_have_the_least_to_do() {
        let hosts = hosts("a b c d e");
        let shard = Duty::Shard { of: 2, copy: 0 };
        let nodes = [
            (0, shard, 50),
            (0, Duty::Other, 900),
            (1, shard, 50),
            (2, Duty::Log, 10),
            (3, Duty::Gateway, 20),
            (4, Duty::Other, 800),
        ];
        let node = |(family, (host, duty, cost))| Placed {
            host,
            cost,
            family: Some(family),
            copy: 0,
            duty,
            movable: family == 0,
        };
        let balancer = || Balancer::new(&hosts, nodes.into_iter().enumerate().map(node).collect());
        assert_eq!(balancer().next_move(|_| true), None);
        assert_eq!(balancer().destination(0, |_| true), Some(4));
        assert_eq!(balancer().destination(0, |host| host != 4), Some(2));
        let later = node((9, (0, Duty::Shard { of: 3, copy: 0 }, 50)));
        assert_eq!(balancer().add(later, |_| true, |_| true), Some(1));
    }

    #[test]
    fn noise_moves_nothing_back() {
        let hosts = hosts("a b c");
        let mut balancer = Balancer::new(&hosts, pairs([95; 30]));
        moves(&mut balancer);
        let noisy = |node: &Placed| Placed { cost: if node.host == 2 { 105 } else { 85 }, ..*node };
        assert_eq!(moves(&mut Balancer::new(&hosts, balancer.nodes.iter().map(noisy).collect())), 0);
    }

    #[test]
    fn a_node_that_fills_its_host_stays_and_the_others_leave() {
        let hosts = hosts("a b c d");
        let mut balancer = Balancer::new(&hosts, pairs([900, 20, 20]));
        moves(&mut balancer);
        assert_eq!(
            Vec::from_iter(balancer.nodes.iter().map(|node| node.host < 2)),
            [true, true, false, false, false, false]
        );
    }

    #[test]
    fn the_nodes_of_a_lost_host_are_spread_over_those_that_are_allowed() {
        let hosts = hosts("a b c d e");
        let mut balancer = Balancer::new(&hosts, pairs([100, 50, 50]));
        assert_eq!([0, 2, 4].map(|node| balancer.destination(node, |host| host != 4)), [Some(2), Some(3), Some(3)]);
        assert_eq!(balancer.destination(1, |host| host == 1), None);
    }

    #[test]
    fn among_many_hosts_a_node_leaves_its_zone_only_if_it_must() {
        let hosts = hosts(&Vec::from_iter((0..100).map(|host| format!("h{host}@{}", host % 3))).join(" "));
        let node = |host| Placed {
            host,
            cost: if host == 1 { 95 } else { 10 },
            family: None,
            copy: 0,
            duty: Duty::Other,
            movable: true,
        };
        let mut balancer = Balancer::new(&hosts, (0..600).map(|it| node(it % 60)).collect());
        assert_eq!(balancer.next_move(|_| true), Some((1, 61)));
        assert_eq!(balancer.next_move(|host| host % 3 != 1), Some((61, 60)));
    }
}
