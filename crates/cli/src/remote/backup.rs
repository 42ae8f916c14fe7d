//! `cutwater backup`: saves all that cannot be recomputed.
//!
//! The file gets its name only once it is whole, on disk, and has been read back as `restore` would read it.

use std::{
    fs::File,
    io::Seek,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use cutwater_api::Subject;
use tempfile::NamedTempFile;

use super::{access::Access, print_json};
use crate::restore::verify;

/// Save every source, query and revision of a running cluster, at one cut
#[derive(clap::Args)]
pub struct TakeBackup {
    /// Where to save it. A file that is there is replaced once the new one is whole
    file: PathBuf,
    #[command(flatten)]
    access: Access,
}

impl TakeBackup {
    pub fn run(self) -> Result<()> {
        let client = self.access.client(Subject::Operator)?;
        let folder = self.file.parent().filter(|folder| *folder != "").unwrap_or(Path::new("."));
        let cannot_write = || format!("cannot write {}", self.file.display());
        let mut draft = NamedTempFile::new_in(folder).with_context(cannot_write)?;
        client.backup(&mut draft).context("no backup was saved")?;
        draft.as_file().sync_all().and_then(|()| draft.rewind()).with_context(cannot_write)?;
        let summary = verify(draft.as_file()).context("no backup was saved; take it again")?;
        draft.persist(&self.file).with_context(cannot_write)?;
        File::open(folder).and_then(|folder| folder.sync_all()).with_context(cannot_write)?;
        print_json(&summary)
    }
}
