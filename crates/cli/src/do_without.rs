//! `cutwater do-without`: the operator's word that the log servers which are starting need not hear some hosts.

use std::{
    io::{self},
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use cutwater_log::Waiver;
use cutwater_runtime::process::FileDisk;
use cutwater_topology::Publisher;

use crate::data_dir::DataDir;

/// A server that is starting takes a waiver well within this time.
const PATIENCE: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Let log servers start without hearing from hosts that are down
///
/// After two of the cut log's servers have restarted, they wait for every host that is not drained, as any may know that their
/// folders have gone back. So do a source's servers after an outage. Run this on each host that has a server of the cut log, and only
/// if no folder has been reverted to a snapshot or an old copy: otherwise confirmed writes can be lost. It holds for this start alone, so drain a host that is gone for good.
#[derive(clap::Args)]
pub struct DoWithout {
    /// The hosts that are down
    #[arg(required = true, value_name = "HOST")]
    hosts: Vec<String>,
    /// The data folder of this host
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
}

impl DoWithout {
    pub fn run(self) -> Result<()> {
        let data = DataDir(self.data);
        let record = data.with_latest_layout(data.started()?);
        let layout = &record.layout;
        for host in &self.hosts {
            ensure!(layout.host_index(host).is_some(), "the cluster has no host {host}");
        }
        let servers = layout.copies(Publisher::Cuts).into_iter().map(|id| layout.node(id));
        let mut is_taken = false;
        for server in servers.filter(|server| server.host == record.host) {
            let folder = data.node_dir(&server.name);
            if offer(&folder, &self.hosts).with_context(|| format!("cannot write to {}", folder.display()))? {
                is_taken = true;
                crate::report(format!("{} does without {} for this start", server.name, self.hosts.join(", ")))?;
            }
        }
        ensure!(is_taken, "no log server waits for hosts on {}; `cutwater status` names those that do", record.host);
        Ok(())
    }
}

/// Returns whether the server in a folder has taken the waiver.
fn offer(folder: &Path, hosts: &[String]) -> io::Result<bool> {
    if !folder.exists() {
        return Ok(false);
    }
    let disk = FileDisk::open(folder)?;
    let (waiver, deadline) = (Waiver(&disk), Instant::now() + PATIENCE);
    // Either may be left from a command that was interrupted.
    waiver.withdraw()?;
    waiver.was_taken()?;
    waiver.give(hosts)?;
    while Instant::now() < deadline {
        thread::sleep(POLL_INTERVAL);
        if waiver.was_taken()? {
            return Ok(true);
        }
    }
    waiver.withdraw()?;
    waiver.was_taken()
}
