//! Decides how many nodes a network gets, and on which host each runs.
//!
//! This is greedy list scheduling (Graham's LPT rule) with anti-affinity.
//! Nodes are placed one at a time, the heaviest first, each on the host that has the least to do among those that keep
//! it apart from its siblings: first on other hosts, then in other zones. Small programs that read one another are
//! placed as one, and those of a connected part of the graph in one zone; see `colocation`. Evaluators also avoid their rivals; see `duty`.
//!
//! Log servers come first, in the order of placing and of numbering. So where a log lives depends only on the sources,
//! the hosts and the number of log servers, and every other choice can change without parting a log from its data.

use std::{collections::BTreeSet, str::FromStr, time::Duration};

use cutwater_rows::Partition;
use cutwater_runtime::Incarnation;
use serde::{Deserialize, Serialize};

use crate::{
    Layout, Member, Network, Node, NodeKind, Program, ProgramId, Publisher, Shard, SourceId, balance::HostLoads,
    colocation, colocation::IDLE_WEIGHT, duty::Duty,
};

/// A log has this many replicas.
const LOG_REPLICAS: usize = 3;
/// One set of log servers, which share a loop and an fsync, takes about this many sources.
const SOURCES_PER_LOG_SET: usize = 64;
/// A network of at most this many sources and programs is tiny.
const TINY: usize = 8;
/// Its two gateways can pass on the diffs of about this many shards.
const MAX_TINY_SHARDS: usize = 4;
/// A network of at most this many sources and programs is small.
const SMALL: usize = 200;
/// A large cluster gets a set of log servers, a shard of tenants, and a gateway for this many hosts each.
const HOSTS_PER_LOG_SET: usize = 15;
const HOSTS_PER_SHARD: usize = 8;
const HOSTS_PER_GATEWAY: usize = 5;
/// Unless the network is tiny, each host without a server gets a shard, up to so many. Each costs every view's publisher a packet a cut.
const MAX_SHARDS_FOR_STORMS: usize = 8;
/// Further hosts stay free until nodes are measured to need them. Every shard has a link to every gateway and to every program
/// behind a view, and programs on different hosts send each other packets, so a thinner spread makes every diff slower.
pub(crate) const MAX_HOSTS_COUNTED: usize = 48;
/// A cluster on one machine gets a set of log servers, a shard, and a gateway for this many cores each.
const CORES_PER_LOG_SET: usize = 32;
const CORES_PER_SHARD: usize = 8;
const CORES_PER_GATEWAY: usize = 16;
/// A core can serve about this many clients, each of which takes an open file at a gateway.
const CLIENTS_PER_CORE: usize = 2000;
/// However few files a gateway may open, it has this many cores.
const MIN_CORES_PER_GATEWAY: usize = 4;
/// What a log server, a gateway and a copy of a shard's evaluator weigh, where a program weighs 1 for each stream that it reads.
/// That is less than their share of the CPU, as a storm needs the cores that they leave. See journal/placing-for-storms.md.
pub(crate) const LOG_WEIGHT: usize = 300;
pub(crate) const GATEWAY_WEIGHT: usize = 150;
pub(crate) const EVALUATOR_WEIGHT: usize = 100;
/// The most that a colocated group of programs may weigh. Larger ones would save few more packets, and leave a storm few cores.
const MAX_GROUP_WEIGHT: usize = 96;
/// A node is waited for this many round trips longer: an election takes two, and so does the first message on a new link.
pub const SLACK_ROUND_TRIPS: u32 = 3;

/// The choices that decide a [`Layout`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Placement {
    /// The machines, in the same order on each of them.
    pub hosts: Vec<Host>,
    /// What the machine offers. It counts only if there is one host: several may differ, and must agree on the layout.
    pub machine: Option<Machine>,
    /// The first port of each host. A host's gateways come first.
    pub port: u16,
    /// How many copies each program and each query evaluator has.
    pub replicas: usize,
    /// How many log servers, a multiple of three. Like the next two, it follows from the network and hosts if not given.
    pub log_servers: Option<usize>,
    /// Among how many shards the tenants are divided.
    pub shards: Option<usize>,
    /// How many gateways.
    pub gateways: Option<usize>,
    /// The longest round trip between two hosts.
    pub round_trip: Duration,
    /// Whether the programs are spread over all hosts, however many there are.
    pub spread: bool,
}

impl Default for Placement {
    /// One machine, which serves only itself.
    fn default() -> Placement {
        let hosts = vec![Host { name: "127.0.0.1".to_owned(), zone: None }];
        Placement {
            hosts,
            machine: None,
            port: 7400,
            replicas: 2,
            log_servers: None,
            shards: None,
            gateways: None,
            round_trip: Duration::ZERO,
            spread: false,
        }
    }
}

/// The size of a machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Machine {
    /// How many cores the nodes may use.
    pub cores: usize,
    /// How many files each may open.
    pub open_files: usize,
}

/// A machine, written `NAME` or `NAME@ZONE`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Host {
    /// Its name or address.
    pub name: String,
    /// Hosts of one zone may fail together.
    pub zone: Option<String>,
}

impl FromStr for Host {
    type Err = PlacementError;

    fn from_str(text: &str) -> Result<Host, PlacementError> {
        let (name, zone) = text.split_once('@').map_or((text, None), |(name, zone)| (name, Some(zone)));
        if name.is_empty() || zone == Some("") || text.contains(char::is_whitespace) {
            return Err(PlacementError::BadHost);
        }
        Ok(Host { name: name.to_owned(), zone: zone.map(str::to_owned) })
    }
}

impl std::fmt::Display for Host {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.name)?;
        self.zone.iter().try_for_each(|zone| write!(f, "@{zone}"))
    }
}

/// Why there is no such layout.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlacementError {
    /// A host is neither `NAME` nor `NAME@ZONE`.
    #[error("write a host as NAME or NAME@ZONE")]
    BadHost,
    /// A host is listed twice.
    #[error("the host {0} is listed twice")]
    RepeatedHost(String),
    /// A count is zero.
    #[error("a cluster needs at least one {0}")]
    NoneOf(&'static str),
    /// The log servers do not make whole sets, or some would have no log. It holds the most that can be used.
    #[error("the number of log servers must be a multiple of {LOG_REPLICAS}, and at most {0} for this network")]
    LogServers(usize),
    /// A host has more nodes than there are ports.
    #[error("the nodes of {0} need more ports than there are; choose a lower first port")]
    OutOfPorts(String),
}

impl Layout {
    /// Whether nodes are on so many hosts that they gain more by being together than by having further ones.
    pub fn uses_many_hosts(&self) -> bool {
        BTreeSet::from_iter(self.nodes.values().map(|node| &node.host)).len() > MAX_HOSTS_COUNTED
    }

    /// Gives a network its nodes.
    pub fn plan(network: &Network, placement: &Placement) -> Result<Layout, PlacementError> {
        let counts = Counts::choose(network, placement)?;
        let mut placer = Placer::new(&placement.hosts);
        placer.place_logs(network.sources.len(), counts.log_sets);
        placer
            .spread((0..counts.gateways).map(|index| (format!("gateway-{index}"), NodeKind::Gateway)), GATEWAY_WEIGHT);
        placer.place_copies(counts.shards as u32, &Vec::from_iter(network.programs.values().cloned()), placement);
        let examiners = 0..placement.replicas.min(placement.hosts.len());
        placer.spread(examiners.map(|index| (format!("examiner-{index}"), NodeKind::Examiner)), IDLE_WEIGHT);
        let slack = placement.round_trip.saturating_mul(SLACK_ROUND_TRIPS);
        let member = |host: &Host| Member { host: host.clone(), port: placement.port, is_draining: false };
        let (nodes, hosts) =
            (Layout::number(placer.finish(placement.port)?), placement.hosts.iter().map(member).collect());
        let mut next_node = nodes.len();
        let mut layout = Layout { nodes, shards: counts.shards as u32, slack, hosts, wanted_shards: None };
        layout.add_relays(network, layout.wanted_relays(network), &mut next_node)?;
        Ok(layout)
    }
}

struct Counts {
    log_sets: usize,
    shards: usize,
    gateways: usize,
}

impl Counts {
    fn choose(network: &Network, placement: &Placement) -> Result<Counts, PlacementError> {
        let mut names = BTreeSet::new();
        if let Some(host) = placement.hosts.iter().find(|host| !names.insert(&host.name)) {
            return Err(PlacementError::RepeatedHost(host.name.clone()));
        }
        let (hosts, sources) = (placement.hosts.len().min(MAX_HOSTS_COUNTED), network.sources.len());
        let zones = placement.hosts.iter().map(|host| &host.zone).collect::<BTreeSet<_>>().len();
        let Counts { log_sets, shards, gateways } = match (sources + network.programs.len(), placement.machine) {
            // However few programs it has, it may have many queries.
            (..=TINY, Some(Machine { cores, .. })) if hosts == 1 => {
                Counts { log_sets: 1, shards: (cores / CORES_PER_SHARD).clamp(1, MAX_TINY_SHARDS), gateways: 2 }
            }
            (..=TINY, _) => Counts { log_sets: 1, shards: 1, gateways: 2 },
            (_, Some(machine)) if hosts == 1 => Counts::for_machine(machine),
            (..=SMALL, _) => Counts { log_sets: 1, shards: 2, gateways: 2 },
            _ => Counts { log_sets: 1, shards: 3, gateways: 2 },
        };
        let gateways =
            placement.gateways.unwrap_or(gateways.max(hosts.min(3)).max(zones).max(hosts / HOSTS_PER_GATEWAY));
        // Once sources need several sets, the built-in logs get one more, so that cuts never wait behind writes.
        let source_sets =
            sources.div_ceil(SOURCES_PER_LOG_SET).max(hosts / HOSTS_PER_LOG_SET).max(log_sets).min(sources);
        let servers = placement.log_servers.unwrap_or(LOG_REPLICAS * if source_sets > 1 { source_sets + 1 } else { 1 });
        let is_tiny = sources + network.programs.len() <= TINY;
        let for_storms = if is_tiny { 0 } else { hosts.saturating_sub(servers + gateways).min(MAX_SHARDS_FOR_STORMS) };
        let shards = placement.shards.unwrap_or(shards.max(hosts / HOSTS_PER_SHARD).max(for_storms));
        let needed = [(hosts, "host"), (placement.replicas, "replica"), (shards, "shard"), (gateways, "gateway")];
        if let Some((_, what)) = needed.into_iter().find(|&(count, _)| count == 0) {
            return Err(PlacementError::NoneOf(what));
        }
        let most = LOG_REPLICAS * (sources + 1);
        if !servers.is_multiple_of(LOG_REPLICAS) || !(1..=most).contains(&servers) {
            return Err(PlacementError::LogServers(most));
        }
        Ok(Counts { log_sets: servers / LOG_REPLICAS, shards, gateways })
    }

    /// Each node costs some CPU at every cut, so there are no more than it takes to keep the machine busy.
    fn for_machine(Machine { cores, open_files }: Machine) -> Counts {
        let for_clients = (cores * CLIENTS_PER_CORE).div_ceil(open_files.max(1)).min(cores / MIN_CORES_PER_GATEWAY);
        Counts {
            log_sets: cores / CORES_PER_LOG_SET,
            shards: (cores / CORES_PER_SHARD).max(2),
            gateways: (cores / CORES_PER_GATEWAY).max(for_clients).max(2),
        }
    }
}

/// The nodes so far, and what each host has to do.
pub(crate) struct Placer<'a> {
    hosts: &'a [Host],
    pub(crate) loads: HostLoads<'a>,
    /// Each node's name and kind, and the index of its host.
    pub(crate) nodes: Vec<(String, NodeKind, usize)>,
}

impl Placer<'_> {
    pub(crate) fn new(hosts: &[Host]) -> Placer<'_> {
        Placer { hosts, loads: HostLoads::new(hosts), nodes: Vec::new() }
    }

    /// The first set has the built-in logs, and has sources only if it is the only one.
    fn place_logs(&mut self, sources: usize, sets: usize) {
        let mut logs = vec![Vec::new(); sets];
        logs[0].extend([Publisher::Cuts, Publisher::Registry]);
        let for_sources = &mut logs[usize::from(sets > 1)..];
        for source in 0..sources {
            for_sources[source % for_sources.len()].push(Publisher::Source(SourceId(source)));
        }
        for (set, logs) in logs.into_iter().enumerate() {
            let server =
                |replica| (format!("log-{}", set * LOG_REPLICAS + replica), NodeKind::Log { logs: logs.clone() });
            self.spread((0..LOG_REPLICAS).map(server), LOG_WEIGHT);
        }
    }

    /// Standbys rest in a storm, so the first copies are spread before any standby counts.
    fn place_copies(&mut self, shards: u32, programs: &[Program], placement: &Placement) {
        let shards =
            Vec::from_iter((0..shards).map(|index| Shard::Tenants { index, of: shards }).chain([Shard::Operator]));
        let (mut evaluators, mut copies) = (vec![Vec::new(); shards.len()], vec![Vec::new(); programs.len()]);
        for copy in 0..placement.replicas {
            self.place_evaluators(&shards, &mut evaluators, copy);
            self.place_programs(programs, &mut copies, copy, placement);
        }
        for (shard, hosts) in shards.into_iter().zip(evaluators) {
            let name = match shard {
                Shard::Tenants { index, .. } => index.to_string(),
                Shard::Operator => "operator".to_owned(),
            };
            let node = |(copy, host)| (format!("query-{name}-{copy}"), NodeKind::Query { shard, copy }, host);
            self.nodes.extend(hosts.into_iter().enumerate().map(node));
        }
        for (id, (program, hosts)) in programs.iter().zip(copies).enumerate() {
            let hosts = self.place_workers(program, hosts, |_| true);
            self.add_program(ProgramId(id), program, hosts);
        }
    }

    /// Finds a host for one more copy of each shard.
    fn place_evaluators(&mut self, shards: &[Shard], copies: &mut [Vec<usize>], copy: usize) {
        let mut duties = Vec::from_iter(self.nodes.iter().map(|(_, kind, host)| (Duty::of(kind), *host)));
        for (&shard, siblings) in shards.iter().zip(copies) {
            let duty = Duty::of(&NodeKind::Query { shard, copy });
            let rivalry = duty.rivalry(self.hosts, duties.iter().copied());
            let host = self.loads.best_among_rivals(siblings, &rivalry, |_| true).expect("a host");
            self.loads.add(host, if shard == Shard::Operator { IDLE_WEIGHT } else { EVALUATOR_WEIGHT } as u64);
            duties.push((duty, host));
            siblings.push(host);
        }
    }

    /// Finds a host for one more copy of each program. Where hosts enough are counted, no two programs' first copies share one.
    fn place_programs(&mut self, programs: &[Program], copies: &mut [Vec<usize>], copy: usize, placement: &Placement) {
        let hosts = self.hosts;
        let counted = if placement.spread { hosts.len() } else { hosts.len().min(MAX_HOSTS_COUNTED) };
        let host_each = counted >= programs.len();
        // Among few hosts each copy uses all, and among many the copies divide them.
        let sharing =
            if placement.spread { counted } else { counted.min(MAX_HOSTS_COUNTED / placement.replicas).max(1) };
        let share = programs.iter().map(colocation::weight).sum::<usize>() / sharing;
        let parts = colocation::parts(programs, if host_each { 0 } else { share.min(MAX_GROUP_WEIGHT) });
        let (mut taken, mut zones) = (vec![false; hosts.len()], Vec::new());
        let alone = copy == 0 && host_each;
        for groups in &parts {
            let weight = groups.iter().map(|group| group.weight).sum::<usize>();
            let needed = if alone { groups.len() } else { weight.div_ceil(share.max(1)).min(groups.len()) };
            let siblings = Vec::from_iter(groups.iter().flat_map(|group| copies[group.programs[0]].clone()));
            let zone = self.loads.best_zone(&siblings, needed, &zones, |host| !(alone && taken[host]));
            zones.extend(zone);
            for group in groups {
                let suits = |host: usize| !(alone && taken[host]) && zone.is_none_or(|it| hosts[host].zone == *it);
                let host = self.choose(&copies[group.programs[0]], group.weight, suits);
                taken[host] = true;
                group.programs.iter().for_each(|&program| copies[program].push(host));
            }
        }
    }

    /// Adds a program's nodes, given the hosts of each copy's workers.
    pub(crate) fn add_program(&mut self, id: ProgramId, program: &Program, hosts: Vec<Vec<usize>>) {
        let (name, of) = (&program.name, program.workers);
        // A program's name has no hyphen, so only these could be mistaken for another node's.
        let prefix = if matches!(name.as_str(), "log" | "gateway" | "examiner") { "program-" } else { "" };
        for (copy, hosts) in hosts.into_iter().enumerate() {
            for (partition, host) in Partition::all(of).zip(hosts) {
                let suffix = if of > 1 { format!("-{}of{of}", partition.index + 1) } else { String::new() };
                let kind = NodeKind::Program { program: id, copy, partition };
                self.nodes.push((format!("{prefix}{name}-{copy}{suffix}"), kind, host));
            }
        }
    }

    /// The hosts of each copy's workers, given those of their first. The copies choose in turn.
    pub(crate) fn place_workers(
        &mut self,
        program: &Program,
        first_hosts: Vec<usize>,
        allowed: impl Fn(usize) -> bool,
    ) -> Vec<Vec<usize>> {
        let mut copies = Vec::from_iter(first_hosts.into_iter().map(|host| vec![host]));
        for _ in 1..program.workers {
            for copy in 0..copies.len() {
                let others = [&copies[..copy], &copies[copy + 1..]].concat().concat();
                let host = self.loads.best_for_worker(&copies[copy], &others, &allowed).expect("a host");
                self.loads.add(host, colocation::weight(program) as u64);
                copies[copy].push(host);
            }
        }
        copies
    }

    /// Places nodes that stand in for one another.
    fn spread(&mut self, siblings: impl Iterator<Item = (String, NodeKind)>, weight: usize) {
        let mut hosts = Vec::new();
        for (name, kind) in siblings {
            let host = self.choose(&hosts, weight, |_| true);
            hosts.push(host);
            self.nodes.push((name, kind, host));
        }
    }

    /// Finds a host for a node, given those of its siblings, and adds the node's weight to it.
    pub(crate) fn choose(&mut self, siblings: &[usize], weight: usize, allowed: impl Fn(usize) -> bool) -> usize {
        let host = self.loads.best(siblings, allowed).expect("a host is left");
        self.loads.add(host, weight as u64);
        host
    }

    /// Hands out each host's ports: to its gateways first, so that clients find one on the first port.
    fn finish(self, first_port: u16) -> Result<Vec<Node>, PlacementError> {
        let mut free = vec![first_port..=u16::MAX; self.hosts.len()];
        let mut gateways_first: Vec<_> = self.nodes.into_iter().enumerate().collect();
        gateways_first.sort_by_key(|(_, (_, kind, _))| *kind != NodeKind::Gateway);
        let mut nodes = Vec::new();
        for (id, (name, kind, index)) in gateways_first {
            let Host { name: host, zone } = self.hosts[index].clone();
            let port = free[index].next().ok_or_else(|| PlacementError::OutOfPorts(host.clone()))?;
            nodes.push((id, Node { name, host, zone, port, incarnation: Incarnation(0), kind }));
        }
        nodes.sort_by_key(|(id, _)| *id);
        Ok(nodes.into_iter().map(|(_, node)| node).collect())
    }
}
