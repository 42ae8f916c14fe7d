//! `cutwater node`: one role in one process. Only `up` runs it.
//!
//! The network comes from the data folder, as `up` checked it, never from the operator's files, which may have changed. The
//! rest comes as a [`NodeConfig`] on standard input, where no other process can read the secret.

use std::{convert::Infallible, io, mem, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use cutwater_compute::{ProgramNode, QueryEvaluator};
use cutwater_examiner::Examiner;
use cutwater_gateway::Options;
use cutwater_log::LogServer;
use cutwater_runtime::{
    Role, Secrets,
    process::{Config, Process},
};
use cutwater_topology::NodeKind;
use rustix::process::{Resource, Signal, getrlimit, set_parent_process_death_signal};
use serde::{Deserialize, Serialize};

use crate::{Allocator, data_dir::DataDir, gateway::GatewayFlags, logging::Logging};

/// Run one node, for `up`
#[derive(clap::Args)]
pub struct RunNode {
    name: String,
    #[arg(long)]
    data: PathBuf,
}

/// The flags of `up` that are for its nodes. They may differ from one start to the next.
#[derive(clap::Args, Serialize, Deserialize)]
pub struct Settings {
    /// How long history is kept, so that a watch can resume, as in 5s, 10m or 1h
    #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = humantime::parse_duration)]
    retention: Duration,
    /// The least time between two cuts. A longer one costs less CPU, and delays diffs [default: by the size of the network, and longer while CPU is short]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pace: Option<Duration>,
    #[command(flatten)]
    pub gateway: GatewayFlags,
    #[command(flatten)]
    pub logging: Logging,
}

impl Settings {
    fn for_logs(&self) -> cutwater_log::Settings {
        cutwater_log::Settings { retention: self.retention, pace: self.pace }
    }
}

/// What `up` tells each node as it starts.
#[derive(Serialize, Deserialize)]
pub struct NodeConfig {
    supervisor: u32,
    secrets: Secrets,
    /// Of the packed network.
    checksum: [u8; 32],
    settings: Settings,
}

impl NodeConfig {
    /// The configuration for this process's children.
    pub fn new(secrets: Secrets, checksum: [u8; 32], settings: Settings) -> NodeConfig {
        NodeConfig { supervisor: std::process::id(), secrets, checksum, settings }
    }

    /// Ties this process's life to its supervisor's, and waits to hear from it.
    fn receive() -> Result<NodeConfig> {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        // Or `top` would show the name of the link by which it was started.
        rustix::thread::set_name(c"cutwater")?;
        let node_config: NodeConfig =
            serde_json::from_reader(io::stdin().lock()).context("only `up` can start a node")?;
        ensure!(node_config.supervisor == std::os::unix::process::parent_id(), "`up` ended as this node started");
        Ok(node_config)
    }
}

impl RunNode {
    pub fn run(self) -> Result<()> {
        let node_config = NodeConfig::receive()?;
        node_config.settings.logging.start();
        let _named = tracing::error_span!("node", id = self.name).entered();
        let Err(error) = self.serve(node_config);
        tracing::error!("{error:#}");
        std::process::exit(1)
    }

    fn serve(&self, node_config: NodeConfig) -> Result<Infallible> {
        let NodeConfig { secrets, checksum, settings, .. } = node_config;
        let data = DataDir(self.data.clone());
        let ((network, layout), fingerprint) = data.unpack(checksum)?;
        let network = Arc::new(network);
        let layout = Arc::new(layout);
        let me = layout.iter().find(|(_, node)| node.name == self.name).context("there is no such node")?.0;
        let kind = layout.node(me).kind.clone();
        let mut process = Process::new(Config {
            me,
            addresses: layout.addresses(),
            listen: kind != NodeKind::Gateway,
            secrets: secrets.clone(),
            fingerprint,
            dir: data.node_dir(&self.name),
            sockets: data.sockets(),
        })
        .context("cannot open its folder or its port")?;
        process.release_memory_with(Allocator::release);
        let mut role: Box<dyn Role> = match kind {
            NodeKind::Log { .. } => Box::new(LogServer::new(&mut process, network, layout, me, settings.for_logs())?),
            NodeKind::Program { .. } => {
                Box::new(ProgramNode::new(&mut process, network, layout, me)?.with_at_most(memory_for_rows()))
            }
            NodeKind::Query { .. } => Box::new(QueryEvaluator::new(&mut process, network, layout, me)?),
            NodeKind::Examiner => Box::new(Examiner::new(&mut process, network, layout, me)),
            NodeKind::Gateway => {
                let flags = &settings.gateway;
                let options = Options {
                    secrets,
                    tls: flags.tls(),
                    identity_provider: flags.identity_provider(),
                    audit_file: flags.audit_file(),
                    dir: data.node_dir(&self.name),
                };
                return Err(cutwater_gateway::serve(process, network, layout, me, options).into());
            }
        };
        let stop = process.run(role.as_mut());
        // To drop a role or its process might be to wait for their threads.
        mem::forget((role, process));
        Err(stop.into())
    }
}

/// How much a program may hold if its process is not to be ended for `ulimit -d` or `-v`. A table that doubles has its old
/// and its new arrays at once, and stacks and the allocator's reserves count too.
fn memory_for_rows() -> u64 {
    let limits = [Resource::Data, Resource::As].into_iter().filter_map(|resource| getrlimit(resource).current);
    limits.min().map_or(u64::MAX, |bytes| (bytes >> 22) << 20)
}
