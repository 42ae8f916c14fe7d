//! `cutwater reseal`: the operator's word that a copy of a log server's folder is the latest.

use std::{
    fs::File,
    io::{self},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use cutwater_log::Seal;
use cutwater_runtime::process::FileDisk;
use cutwater_topology::NodeKind;

use crate::data_dir::{ClusterRecord, DataDir};

/// Vouch that a copied data folder is the latest, as after moving it to a new disk
///
/// Log servers wait if two of a log's three folders are copies, as those may be old. Run this only if no server has run on the
/// originals since they were copied: otherwise confirmed writes can be lost, and `cutwater recover` is the way on. A host that is
/// waiting goes on by itself.
#[derive(clap::Args)]
pub struct Reseal {
    /// The data folder of this host
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
}

impl Reseal {
    pub fn run(self) -> Result<()> {
        let (data, mut has_logs) = (DataDir(self.data), false);
        let names = data.log_server_names()?;
        if names.is_empty()
            && let Some(ClusterRecord { layout, host, .. }) = data.record()?.map(|it| data.with_latest_layout(it))
            && !layout.nodes_on(&host).any(|(_, node)| matches!(node.kind, NodeKind::Log { .. }))
        {
            return crate::report(format!("{host} has no log server, so its folder needs no seal"));
        }
        for name in names {
            let folder = data.node_dir(&name);
            sync_file_system(&folder).with_context(|| format!("cannot write {} to its disk", folder.display()))?;
            let found = FileDisk::open(&folder).and_then(|disk| cutwater_log::reseal(&disk));
            let found = found.with_context(|| format!("cannot seal {}", folder.display()))?;
            let outcome = match found {
                Some(Seal::Broken) => "has been sealed",
                Some(Seal::Intact | Seal::Damaged) => "is no copy, and needs no new seal",
                Some(Seal::Missing) => "began empty and has yet to catch up, so it cannot be sealed",
                None => "has yet to be opened by this version, and needs no seal",
            };
            has_logs |= found != Some(Seal::Missing);
            crate::report(format!("the folder of {name} {outcome}"))?;
        }
        ensure!(has_logs, "{} has no log server's folder to seal", data.0.display());
        Ok(())
    }
}

/// A fresh copy is only in memory. After a loss of power its seal would vouch for files that are empty.
fn sync_file_system(folder: &Path) -> io::Result<()> {
    Ok(rustix::fs::syncfs(File::open(folder)?)?)
}
