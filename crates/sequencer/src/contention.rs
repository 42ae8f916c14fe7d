//! How short of CPU a cluster is, judged by the time that its nodes spend in the kernel's run queues.
//!
//! A node's *contention* is how long it has lately waited for a processor each time that it was ready to run. The share of its
//! time that it waits would not do: a server that is woken thousands of times a second has a large one, and yet delays no cut.
//! That needs no knowledge of the machines, and covers other work on them and their limits too. Standbys are left out,
//! as no tenant waits for them. A cut needs every host, so only the busiest hosts count.
//!
//! A node's *cost* is the share of the time for which it ran or was ready to, as a moving average. Nodes are placed by it.

use std::{collections::BTreeMap, time::Duration};

use cutwater_protocol::report::{INTERVAL, Report};
use cutwater_runtime::{CpuWait, Instant, NodeId};
use cutwater_topology::{Layout, Network, NodeKind, Publisher};

/// A report counts for this long.
pub(super) const FRESH: Duration = Duration::from_secs(3);
/// One in so many of a stage's hosts count. The very busiest alone would let one bad machine slow a thousand.
const BUSIEST_SHARE: usize = 8;
/// The latest report is one part in so many of a node's cost.
const COST_REPORTS: f64 = 10.0;
/// A source's leader and a follower commit a write, those of the cut log its cut, and a replica publishes that.
const LOG_HOPS: usize = 7;
const GATEWAY_HOPS: usize = 2;

pub(super) struct Contention {
    /// The log servers, programs, evaluators, gateways and relays.
    stages: [Stage; 5],
    samples: BTreeMap<NodeId, Sample>,
    /// This node's totals, when they were last looked at.
    own: CpuWait,
}

struct Stage {
    /// Its nodes, by the name of their host.
    hosts: BTreeMap<String, Vec<NodeId>>,
    /// How many times one of them is woken, one after another, between a write and its diff.
    hops: usize,
}

#[derive(Clone, Copy)]
struct Sample {
    at: Instant,
    cpu_wait: CpuWait,
    cpu_time: Duration,
    /// The waits since the report before.
    latest: CpuWait,
    /// The share of that time for which it ran.
    cores: f64,
    cost: f64,
}

impl Contention {
    pub(super) fn new(network: &Network, layout: &Layout) -> Self {
        let depth = depth(network);
        let mut stages = [LOG_HOPS, depth, 1, GATEWAY_HOPS, depth].map(|hops| Stage { hosts: BTreeMap::new(), hops });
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
        Contention { stages, samples: BTreeMap::new(), own: CpuWait::default() }
    }

    /// Takes the present network, and a later layout.
    pub(super) fn reconfigure(&mut self, network: &Network, layout: &Layout) {
        self.stages = Contention::new(network, layout).stages;
        self.samples.retain(|node, _| layout.nodes.contains_key(node));
    }

    /// Takes the totals that a node has reported. Those begin again from zero when the node restarts.
    pub(super) fn on_report(&mut self, now: Instant, node: NodeId, &Report { cpu_wait, cpu_time, .. }: &Report) {
        let since = |last: Sample| {
            let elapsed = (now - last.at).max(INTERVAL);
            let time = cpu_wait.time.saturating_sub(last.cpu_wait.time).min(elapsed);
            let cores = cpu_time.saturating_sub(last.cpu_time).div_duration_f64(elapsed);
            let cost = cores + time.div_duration_f64(elapsed);
            let latest = CpuWait { time, count: cpu_wait.count.saturating_sub(last.cpu_wait.count) };
            (latest, cores, last.cost + (cost - last.cost) / COST_REPORTS)
        };
        let sample = self.samples.get(&node).copied();
        let (latest, cores, cost) = sample.map(since).unwrap_or_default();
        self.samples.insert(node, Sample { at: now, cpu_wait, cpu_time, latest, cores, cost });
    }

    /// A node's cost in thousandths, as of its last report.
    pub(super) fn cost(&self, node: NodeId) -> u64 {
        self.samples.get(&node).map_or(0, |sample| (sample.cost * 1000.0) as u64)
    }

    /// The CPU time that all nodes together have lately taken in each second.
    pub(super) fn load(&self, now: Instant) -> Duration {
        let fresh = self.samples.values().filter(|sample| now - sample.at < FRESH);
        Duration::try_from_secs_f64(fresh.map(|sample| sample.cores).sum()).unwrap_or(Duration::MAX)
    }

    /// What [`Contention::on_path`] would be if every node waited as this one has since the last call, given its totals.
    pub(super) fn by_own_waits(&mut self, totals: CpuWait) -> Duration {
        let before = std::mem::replace(&mut self.own, totals);
        let hops: usize = self.stages.iter().filter(|stage| !stage.hosts.is_empty()).map(|stage| stage.hops).sum();
        (totals.time.saturating_sub(before.time) * hops as u32)
            .div_f64(totals.count.saturating_sub(before.count).max(1) as f64)
    }

    /// How long a write waits for CPU on its way to a diff: the sum over its hops of the contention on their busiest hosts.
    /// A silent node has none.
    pub(super) fn on_path(&self, now: Instant) -> Duration {
        let on_host = |nodes: &Vec<NodeId>| {
            let fresh = nodes.iter().filter_map(|node| self.samples.get(node)).filter(|sample| now - sample.at < FRESH);
            let count: u64 = fresh.clone().map(|sample| sample.latest.count).sum();
            fresh.map(|sample| sample.latest.time).sum::<Duration>().div_f64(count.max(1) as f64)
        };
        let at_stage = |Stage { hosts, hops }: &Stage| {
            let mut means = Vec::from_iter(hosts.values().map(on_host));
            means.sort_by(|a, b| b.cmp(a));
            let busiest = means.len().div_ceil(BUSIEST_SHARE).max(1);
            means.iter().take(busiest).sum::<Duration>() * *hops as u32 / busiest as u32
        };
        self.stages.iter().map(at_stage).sum()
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

    /// The milliseconds of contention in a chain of two programs, some seconds after each node has said twice how many
    /// milliseconds it has waited, and how often.
    fn after(seconds: u64, waited: impl Fn(&NodeKind) -> [(u64, u64); 2]) -> u128 {
        let text = "sources.s.schema = 'r'
            programs.second = { rules = 'r', inputs.a = 'first.b' }
            programs.first = { rules = 'r', inputs.a = 's.a' }";
        let rules = ".decl a(n: number)\n.input a\n.decl b(n: number)\n.output b\nb(n) :- a(n).";
        let network = Network::check(&Definition::new(text, [("r", rules)])).unwrap();
        let layout = Layout::plan(&network, &Placement::default()).unwrap();
        let (mut contention, at) = (Contention::new(&network, &layout), |s| Instant::START + Duration::from_secs(s));
        for (id, node) in layout.iter() {
            for (second, (ms, count)) in (0..).zip(waited(&node.kind)) {
                let cpu_wait = CpuWait { time: Duration::from_millis(ms), count };
                contention.on_report(at(second), id, &Report { cpu_wait, ..Report::default() });
            }
        }
        contention.on_path(at(1 + seconds)).as_millis()
    }

    #[test]
    fn each_hop_on_the_way_to_a_tenant_adds_one_wait() {
        assert_eq!(after(0, |_| [(5000, 7), (5250, 57)]), (7 + 2 + 1 + 2) * 5);
    }

    #[test]
    fn nodes_that_wait_often_but_briefly_add_little() {
        assert_eq!(after(0, |_| [(0, 0), (300, 3000)]), 1);
    }

    #[test]
    fn standby_copies_restarts_and_silent_nodes_add_nothing() {
        assert_eq!(after(0, |kind| [(0, 0), (if kind.is_standby() { 900 } else { 0 }, 9)]), 0);
        assert_eq!(after(0, |_| [(5000, 50), (900, 9)]), 0);
        assert_eq!(after(10, |_| [(0, 0), (900, 9)]), 0);
    }
}
