//! How short of CPU a cluster is, judged by the time that its nodes spend in the kernel's run queues.
//!
//! A node's *contention* is the share of the time between its last two reports for which it was ready to run and did not.
//! That needs no knowledge of the machines, and covers other work on them and their limits too. Standbys are left out,
//! as no tenant waits for them. A cut needs every host, so only the busiest hosts count.
//!
//! A node's *cost* is the share of the time for which it ran or was ready to, as a moving average. Nodes are placed by it.

use std::{collections::BTreeMap, time::Duration};

use cutwater_protocol::report::{INTERVAL, Report};
use cutwater_runtime::{Instant, NodeId};
use cutwater_topology::{Layout, Network, NodeKind, Publisher};

/// A report counts for this long.
const FRESH: Duration = Duration::from_secs(3);
/// One in so many of a stage's hosts count. The very busiest alone would let one bad machine slow a thousand.
const BUSIEST_SHARE: usize = 8;
/// The latest report is one part in so many of a node's cost.
const COST_REPORTS: f64 = 10.0;

pub(super) struct Contention {
    /// The log servers, programs, evaluators, gateways and relays.
    stages: [Stage; 5],
    /// Whether the stages have hosts of their own, and so work on different cuts without taking CPU from one another.
    is_pipelined: bool,
    samples: BTreeMap<NodeId, Sample>,
}

struct Stage {
    /// Its nodes, by the name of their host.
    hosts: BTreeMap<String, Vec<NodeId>>,
    /// How many of them a cut passes on its way to a tenant.
    hops: usize,
}

#[derive(Clone, Copy)]
struct Sample {
    at: Instant,
    cpu_wait: Duration,
    cpu_time: Duration,
    contention: f64,
    cost: f64,
}

impl Contention {
    pub(super) fn new(network: &Network, layout: &Layout) -> Self {
        let mut stages = [1, depth(network), 1, 1, 1].map(|hops| Stage { hosts: BTreeMap::new(), hops });
        for (id, node) in layout.iter().filter(|(_, node)| !node.kind.is_standby()) {
            let stage = match node.kind {
                NodeKind::Log { .. } => 0,
                NodeKind::Program { program, .. } if network.programs.contains_key(&program) => 1,
                NodeKind::Query { .. } => 2,
                NodeKind::Gateway => 3,
                NodeKind::Relay { .. } => 4,
                NodeKind::Program { .. } | NodeKind::Examiner => continue,
            };
            stages[stage].hosts.entry(node.host.clone()).or_default().push(id);
        }
        Contention { stages, is_pipelined: layout.uses_many_hosts(), samples: BTreeMap::new() }
    }

    /// Takes the present network, and a later layout.
    pub(super) fn reconfigure(&mut self, network: &Network, layout: &Layout) {
        *self = Contention { samples: std::mem::take(&mut self.samples), ..Contention::new(network, layout) };
        self.samples.retain(|node, _| layout.nodes.contains_key(node));
    }

    /// Takes the totals that a node has reported. Those begin again from zero when the node restarts.
    pub(super) fn on_report(&mut self, now: Instant, node: NodeId, &Report { cpu_wait, cpu_time, .. }: &Report) {
        let since = |last: Sample| {
            let elapsed = (now - last.at).max(INTERVAL);
            let contention = cpu_wait.saturating_sub(last.cpu_wait).div_duration_f64(elapsed).min(1.0);
            let cost = contention + cpu_time.saturating_sub(last.cpu_time).div_duration_f64(elapsed);
            (contention, last.cost + (cost - last.cost) / COST_REPORTS)
        };
        let sample = self.samples.get(&node).copied();
        let (contention, cost) = sample.map(since).unwrap_or_default();
        self.samples.insert(node, Sample { at: now, cpu_wait, cpu_time, contention, cost });
    }

    /// A node's cost in thousandths, as of its last report.
    pub(super) fn cost(&self, node: NodeId) -> u64 {
        self.samples.get(&node).map_or(0, |sample| (sample.cost * 1000.0) as u64)
    }

    /// The sum over the hops of a cut's way of the mean contention on its busiest hosts. A silent node has none.
    /// In a pipeline those waits overlap, so only the worst stage counts.
    pub(super) fn on_path(&self, now: Instant) -> f64 {
        let on_host = |nodes: &Vec<NodeId>| {
            let fresh = nodes.iter().filter_map(|node| self.samples.get(node)).filter(|sample| now - sample.at < FRESH);
            fresh.map(|sample| sample.contention).sum::<f64>() / nodes.len() as f64
        };
        let at_stage = |Stage { hosts, .. }: &Stage| {
            let mut means = Vec::from_iter(hosts.values().map(on_host));
            means.sort_by(|a, b| b.total_cmp(a));
            let busiest = means.len().div_ceil(BUSIEST_SHARE).max(1);
            means.iter().take(busiest).sum::<f64>() / busiest as f64
        };
        let shares = self.stages.each_ref().map(at_stage);
        let sum: f64 = shares.iter().zip(&self.stages).map(|(share, stage)| share * stage.hops as f64).sum();
        if self.is_pipelined { shares.into_iter().fold(0.0, f64::max) } else { sum }
    }
}

/// The length of the longest chain of programs.
fn depth(network: &Network) -> usize {
    let mut depths = BTreeMap::new();
    for (id, program) in &network.programs {
        let inputs = program.inputs.iter().flat_map(|(_, from)| from);
        let above = inputs.map(|output| if let Publisher::Program(id) = output.publisher { depths[&id] } else { 0 });
        depths.insert(*id, 1 + above.max().unwrap_or(0));
    }
    depths.into_values().max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use cutwater_topology::{Definition, Placement};

    use super::*;

    /// The contention in a chain of two programs, some seconds after each node has said twice how long it has waited.
    fn after(seconds: u64, waited_ms: impl Fn(&NodeKind) -> [u64; 2]) -> f64 {
        after_on(&Placement::default(), seconds, waited_ms)
    }

    fn after_on(placement: &Placement, seconds: u64, waited_ms: impl Fn(&NodeKind) -> [u64; 2]) -> f64 {
        let text = "sources.s.schema = 'r'
            programs.second = { rules = 'r', inputs.a = 'first.b' }
            programs.first = { rules = 'r', inputs.a = 's.a' }";
        let rules = ".decl a(n: number)\n.input a\n.decl b(n: number)\n.output b\nb(n) :- a(n).";
        let network = Network::check(&Definition::new(text, [("r", rules)])).unwrap();
        let layout = Layout::plan(&network, placement).unwrap();
        let (mut contention, at) = (Contention::new(&network, &layout), |s| Instant::START + Duration::from_secs(s));
        for (id, node) in layout.iter() {
            for (second, waited) in (0..).zip(waited_ms(&node.kind)) {
                let report = Report { cpu_wait: Duration::from_millis(waited), ..Report::default() };
                contention.on_report(at(second), id, &report);
            }
        }
        contention.on_path(at(1 + seconds))
    }

    #[test]
    fn each_hop_on_the_way_to_a_tenant_adds_its_share() {
        assert_eq!(after(0, |_| [5000, 5250]), 5.0 * 0.25);
    }

    #[test]
    fn standby_copies_restarts_and_silent_nodes_add_nothing() {
        assert_eq!(after(0, |kind| [0, if kind.is_standby() { 900 } else { 0 }]), 0.0);
        assert_eq!(after(0, |_| [5000, 900]), 0.0);
        assert_eq!(after(10, |_| [0, 900]), 0.0);
    }

    #[test]
    fn on_many_hosts_only_the_worst_stage_counts() {
        let on = |count| {
            let hosts = (0..count).map(|host| format!("h{host}").parse().unwrap()).collect();
            let placement = Placement { hosts, gateways: Some(count), ..Placement::default() };
            after_on(&placement, 0, |kind| [0, if *kind == NodeKind::Gateway { 500 } else { 250 }])
        };
        assert_eq!([on(48), on(60)], [1.5, 0.5]);
    }
}
