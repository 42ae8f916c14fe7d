//! `cutwater backup`: saves all that cannot be recomputed.

use std::path::PathBuf;

use anyhow::Result;
use cutwater_api::Subject;

use super::access::Access;
use crate::backup_target::BackupTarget;

/// Save every source, query and revision of a running cluster, at one cut
#[derive(clap::Args)]
pub struct TakeBackup {
    /// Where to save it, or `-` for the standard output. A file that is there is replaced once the new one is whole
    file: PathBuf,
    #[command(flatten)]
    access: Access,
}

impl TakeBackup {
    pub fn run(self) -> Result<()> {
        let client = self.access.client(Subject::Operator)?;
        let target = BackupTarget::open(&self.file)?;
        let ((), summary) = target.save(|mut out| Ok(client.backup(&mut out)?))?;
        target.report(&summary)
    }
}
