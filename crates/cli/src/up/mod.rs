//! `cutwater up`: runs this host's nodes until it is told to stop.
//!
//! Whatever can be refused is refused in `preflight`, before any node starts or the record changes. Then `supervisor`
//! keeps a process running for each node, and `readiness` tells the operator when the cluster can be used.

mod preflight;
mod readiness;
mod supervisor;

use std::{path::PathBuf, time::Instant};

use anyhow::{Context, Result, ensure};
use cutwater_runtime::{Secrets, process::SocketFolder};
use cutwater_topology::{Definition, FORMAT, Network, Node, NodeKind, PackedNetwork};

use self::supervisor::Supervisor;
use crate::{
    Listing,
    data_dir::{ClusterRecord, DataDir, read_optional_secret, read_secret},
    node::{NodeConfig, Settings},
    plan::PlacementFlags,
};

/// Run a network's cluster, or this machine's part of it, in the foreground
#[derive(clap::Args)]
pub struct Up {
    /// The network file
    network: PathBuf,
    /// Where the nodes store their data; started on it again, the cluster continues where it was
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The secret that signs tokens and that nodes prove to one another [default: DIR/secret, made on first start]
    #[arg(long, value_name = "FILE")]
    secret_file: Option<PathBuf>,
    /// Also accept this secret from nodes, and in tokens and cursors, while the secret is being changed. An empty file has none
    #[arg(long, value_name = "FILE")]
    accept_secret_file: Option<PathBuf>,
    #[command(flatten)]
    settings: Settings,
    #[command(flatten)]
    placement: PlacementFlags,
}

impl Up {
    pub fn run(self) -> Result<()> {
        self.run_and(|| ())
    }

    /// Runs the cluster, and `once_ready` on another thread when it is ready.
    pub fn run_and(self, once_ready: impl FnOnce() + Send + 'static) -> Result<()> {
        let began = Instant::now();
        self.settings.logging.start();
        let definition = Definition::read(&self.network)?;
        let network = Network::check(&definition)?;
        let host = self.placement.this_host()?;
        self.settings.gateway.check()?;

        let data = DataDir::make(&self.data)?;
        let _lock = preflight::lock(&data)?;
        let earlier = data.record()?;
        if let Some(earlier) = &earlier {
            preflight::same_network(earlier, &network, &data)?;
        }
        let layout = self.placement.layout(&network, earlier.as_ref().map(|earlier| &earlier.layout))?;
        if let Some(earlier) = &earlier {
            preflight::logs_stay(earlier, &layout, &host, &data)?;
        }
        let (here, elsewhere): (Vec<&Node>, Vec<&Node>) = layout.nodes.values().partition(|node| node.host == host);
        preflight::raise_open_file_limit(layout.nodes.len())?;
        preflight::ports_are_free(&here)?;
        let secret_file = self.secret_file(&data, elsewhere.is_empty())?;
        let accepted = self.accept_secret_file.as_deref().map_or(Ok(None), read_optional_secret)?;
        let secrets = Secrets { current: read_secret(&secret_file)?, accepted };
        let tls = self.settings.gateway.tls().is_some();
        data.save_record(&ClusterRecord {
            format: FORMAT,
            definition,
            layout: layout.clone(),
            host,
            secret_file,
            tls,
        })?;
        let packed = PackedNetwork::new(&network, &layout);
        data.save_packed(&packed)?;
        let _sockets = SocketFolder::make(data.sockets(), here.iter().map(|node| node.port))
            .with_context(|| format!("cannot make {}", data.sockets().display()))?;

        let node_config = NodeConfig::new(secrets, packed.checksum(), self.settings);
        let listings = here.iter().map(|node| Listing::new(node, &network, tls)).collect();
        let supervisor = Supervisor::start(data, listings, &node_config)?;
        let gateways = |nodes: &[&Node]| -> Vec<String> {
            nodes.iter().filter(|node| node.kind == NodeKind::Gateway).map(|node| node.url(tls)).collect()
        };
        readiness::announce(began, here.len(), gateways(&here), gateways(&elsewhere), once_ready)?;
        supervisor.run()
    }

    /// A secret is made only where all the nodes will get to see it.
    fn secret_file(&self, data: &DataDir, only_host: bool) -> Result<PathBuf> {
        let path = self.secret_file.clone().unwrap_or_else(|| data.secret_file());
        if self.secret_file.is_none() && !path.exists() {
            ensure!(
                only_host,
                "all hosts need the same secret: make one with `openssl rand -hex 32`, copy it to each, and name it \
                 with --secret-file"
            );
            data.make_secret()?;
        }
        std::path::absolute(&path).context("--secret-file names no file")
    }
}
