//! `cutwater plan`, and the flags that place nodes, which `up` shares.

use std::{collections::BTreeSet, io, io::Write, path::PathBuf, thread, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use cutwater_topology::{Catalog, Host, Layout, Machine, Network, NodeKind, Placement, SLACK_ROUND_TRIPS, Shard};
use rustix::process::{Resource, getrlimit};

use crate::Listing;

/// Beyond this, the waits that do not grow with the round trip, such as a gateway's for the next cut, would be too short.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(250);

/// Print every node of a network's cluster, as JSON
#[derive(clap::Args)]
pub struct Plan {
    /// The network file
    network: PathBuf,
    #[command(flatten)]
    placement: PlacementFlags,
}

impl Plan {
    pub fn run(self) -> Result<()> {
        let network = Network::load(&self.network)?;
        let layout = self.placement.layout(&network, None)?;
        let catalog = Catalog::first(network, layout);
        let listings: Vec<_> = catalog.layout.nodes.values().map(|node| Listing::new(node, &catalog, false)).collect();
        Ok(io::stdout().write_all(Listing::to_json(&listings).as_bytes())?)
    }
}

#[derive(clap::Args)]
#[command(next_help_heading = "Placement")]
pub struct PlacementFlags {
    /// Nodes take TCP ports from this one upward; a host's first gateway has this one [default: 7400, or with --join the cluster's]
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    pub port: Option<u16>,
    /// Copies of each program and of each query evaluator
    #[arg(long, value_name = "N", default_value_t = Placement::default().replicas as u8)]
    replicas: u8,
    /// All the machines, in the same order on each, as NAME or NAME@ZONE [default: 127.0.0.1]
    #[arg(long, value_name = "A,B,C", value_delimiter = ',')]
    hosts: Vec<Host>,
    /// Which of them this machine is; with --join, its NAME or NAME@ZONE
    #[arg(long, value_name = "A")]
    pub host: Option<Host>,
    /// Log servers, a multiple of three; once there is data, `scale` changes it [default: as before, or by the sources and machines]
    #[arg(long, value_name = "N")]
    log_servers: Option<u16>,
    /// Query evaluators among which tenants are divided [default: as before, or by the network and machines]
    #[arg(long, value_name = "N")]
    shards: Option<u16>,
    /// Gateways [default: as before, or by the network and machines]
    #[arg(long, value_name = "N")]
    gateways: Option<u16>,
    // Keeps distant nodes from being taken for dead. With it, zones up to 80 ms apart had a p99 of 600 to 800 ms; the
    // gain itself was not measured. Off, as each failover then takes longer. Give it above 20 ms. See
    // journal/zones-and-round-trips.md and journal/many-machines.md.
    /// The longest round trip between two hosts, if over 20ms. Nodes wait longer before they pass over a silent one
    #[arg(long, value_name = "DURATION", default_value = "0ms", value_parser = humantime::parse_duration)]
    round_trip: Duration,
    // Gives each program the most memory and cores from the start. Off, as programs on different hosts cost packets and
    // delay. Give it for large programs on very many hosts. See journal/placement-by-the-graph.md.
    /// Spread the programs over all hosts of a new cluster, and not over about fifty
    #[arg(long)]
    spread: bool,
}

impl PlacementFlags {
    /// A number of nodes that no flag gives stays as in the `earlier` layout, whatever this version's default is, unless
    /// the number of hosts has changed. A cluster on one machine gets more gateways if that has grown.
    pub fn layout(&self, network: &Network, earlier: Option<&Layout>) -> Result<Layout> {
        ensure!(self.round_trip <= MAX_ROUND_TRIP, "--round-trip may be at most {MAX_ROUND_TRIP:?}");
        let mut placement = Placement {
            hosts: self.hosts(),
            machine: Some(this_machine()),
            port: self.port(),
            replicas: self.replicas.into(),
            log_servers: self.log_servers.map(usize::from),
            shards: self.shards.map(usize::from),
            gateways: self.gateways.map(usize::from),
            round_trip: self.round_trip,
            spread: self.spread,
        };
        let by_flags = Layout::plan(network, &placement)?;
        let hosts = |layout: &Layout| BTreeSet::from_iter(layout.nodes.values().map(|node| &node.host)).len();
        let Some(earlier) = earlier.filter(|earlier| hosts(earlier) == hosts(&by_flags)) else { return Ok(by_flags) };
        let count = |layout: &Layout, wanted: fn(&NodeKind) -> bool| {
            layout.nodes.values().filter(|node| wanted(&node.kind)).count()
        };
        let least = if placement.hosts.len() == 1 { &by_flags } else { earlier };
        let is_gateway = |kind: &NodeKind| *kind == NodeKind::Gateway;
        placement.log_servers.get_or_insert(count(earlier, |kind| matches!(kind, NodeKind::Log { .. })));
        placement.shards.get_or_insert(earlier.shards as usize);
        placement.gateways.get_or_insert(count(earlier, is_gateway).max(count(least, is_gateway)));
        Ok(Layout::plan(network, &placement)?)
    }

    /// Refuses flags that a cluster cannot follow, as its layout is in its catalog. This host began with the `first`.
    pub fn check_against(&self, first: &Layout, catalog: &Catalog) -> Result<()> {
        let (host, layout) = (self.this_host()?, &catalog.layout);
        let hosts = || Vec::from_iter(layout.hosts.iter().map(|member| &*member.host.name)).join(", ");
        let member = layout.hosts.iter().find(|member| member.host.name == host);
        let member = member.with_context(|| format!("{host} is none of the cluster's hosts, which are {}", hosts()))?;
        ensure!(member.port == self.port(), "the cluster keeps its ports: give --port {}", member.port);
        if !self.round_trip.is_zero() && self.round_trip * SLACK_ROUND_TRIPS != layout.slack {
            let has = layout.slack / SLACK_ROUND_TRIPS;
            tracing::warn!("the cluster keeps --round-trip {has:?}; for another, restore a backup into a new cluster");
        }
        self.check_numbers(first, catalog)
    }

    /// Refuses a number of nodes that the cluster neither began with nor has. After a `reshard` or a `scale`, it may have had any number of those.
    fn check_numbers(&self, first: &Layout, catalog: &Catalog) -> Result<()> {
        let layout = &catalog.layout;
        let numbers = |layout: &Layout| {
            let count = |wanted: fn(&NodeKind) -> bool| layout.nodes.values().filter(|it| wanted(&it.kind)).count();
            let (logs, gateways) =
                (count(|it| matches!(it, NodeKind::Log { .. })), count(|it| *it == NodeKind::Gateway));
            [layout.evaluators(Shard::Operator).len(), logs, gateways, layout.shards as usize]
        };
        let replicas = Some(usize::from(self.replicas)).filter(|&replicas| replicas != Placement::default().replicas);
        let [log_servers, gateways, shards] =
            [self.log_servers, self.gateways, self.shards].map(|it| it.map(usize::from));
        let flags = [("replicas", replicas), ("log-servers", log_servers), ("gateways", gateways), ("shards", shards)];
        for (((flag, given), began), has) in flags.into_iter().zip(numbers(first)).zip(numbers(layout)) {
            let Some(given) = given.filter(|given| ![began, has].contains(given)) else { continue };
            let (way, has_changed) = match flag {
                "shards" => ("run `cutwater reshard`", layout.wanted_shards.is_some()),
                "gateways" => ("run `cutwater scale`", catalog.wanted_gateways.is_some()),
                "log-servers" => ("run `cutwater scale`", catalog.logs.wanted_servers.is_some()),
                _ => ("restore a backup into a new cluster", false),
            };
            let refusal = format!("the cluster keeps --{flag} {has}: give that; for {given}, then {way}");
            ensure!(has_changed, refusal);
            tracing::warn!("{refusal}");
        }
        Ok(())
    }

    /// Whether the cluster is to be on this machine alone, on its loopback address.
    pub fn is_local(&self) -> bool {
        self.hosts.is_empty()
    }

    /// The name of this machine among the hosts.
    pub fn this_host(&self) -> Result<String> {
        let mut hosts = self.hosts();
        hosts.retain(|host| self.host.as_ref().is_none_or(|this| this.name == host.name));
        ensure!(hosts.len() == 1, "say with --host which one of --hosts this machine is");
        Ok(hosts.remove(0).name)
    }

    fn port(&self) -> u16 {
        self.port.unwrap_or(Placement::default().port)
    }

    fn hosts(&self) -> Vec<Host> {
        if self.hosts.is_empty() { Placement::default().hosts } else { self.hosts.clone() }
    }
}

/// `up` raises the limit on open files as far as it goes.
fn this_machine() -> Machine {
    Machine {
        cores: thread::available_parallelism().map_or(1, usize::from),
        open_files: getrlimit(Resource::Nofile).maximum.map_or(usize::MAX, |files| files as usize),
    }
}
