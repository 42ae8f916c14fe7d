//! `cutwater trust-disk`: the operator's way out when a log cannot hear from all three of its replicas again.

use std::{io, io::Write, path::PathBuf};

use anyhow::{Context, Result, ensure};
use cutwater_runtime::process::FileDisk;
use cutwater_topology::{Catalog, NodeKind};

use crate::data_dir::DataDir;

/// Let a log server go on without hearing from both other replicas, when one is gone for good
///
/// Prefer to bring the lost host back, even with an empty disk, which loses nothing. If the trusted disk is older than
/// it should be, acknowledged writes are lost. In any case all derived data is rebuilt, and every cursor and
/// acknowledgement becomes void. If both of the servers that are left have restarted, run this for each. It also lets
/// a server of the cut log that has restarted refill two empty ones: first make sure that it has not moved to another host.
#[derive(clap::Args)]
pub struct TrustDisk {
    /// The log server, such as log-1
    node: String,
    /// The data folder of its host
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Confirm that cursors become void, and that writes may be lost
    #[arg(long, required = true)]
    yes: bool,
}

impl TrustDisk {
    pub fn run(self) -> Result<()> {
        let data = DataDir(self.data);
        let name = self.node;
        let record = data.started()?;
        // Log servers may have moved since the first layout.
        let stored = data.catalog()?;
        let latest = if stored.tag.version == 0 { None } else { Some(Catalog::decode(&stored.bytes, None)?.layout) };
        let here = latest.as_deref().unwrap_or(&record.layout).nodes.values().filter(|node| node.host == record.host);
        let servers: Vec<_> =
            here.filter(|node| matches!(node.kind, NodeKind::Log { .. })).map(|node| &*node.name).collect();
        ensure!(servers.contains(&&*name), "{name} is none of this host's log servers: [{}]", servers.join(", "));
        let trusted = FileDisk::open(&data.node_dir(&name)).and_then(|folder| cutwater_log::trust_disk(&folder));
        trusted.with_context(|| format!("cannot write in the folder of {name}"))?;
        eprintln!("if the other server that is left has restarted too, run this for it as well, on its host");
        Ok(writeln!(io::stdout(), "{name} will trust its disk, once")?)
    }
}
