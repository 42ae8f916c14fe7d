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
use cutwater_log::Summary;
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
        let ((), summary) = save_backup(&self.file, |draft| Ok(client.backup(draft)?))?;
        print_json(&summary)
    }
}

/// Replaces a file with the backup that `write` makes.
pub fn save_backup<T>(file: &Path, write: impl FnOnce(&mut NamedTempFile) -> Result<T>) -> Result<(T, Summary)> {
    let cannot_write = || format!("cannot write {}", file.display());
    let mut draft = NamedTempFile::new_in(folder_of(file)).with_context(cannot_write)?;
    let written = write(&mut draft).context("no backup was saved")?;
    draft.as_file().sync_all().and_then(|()| draft.rewind()).with_context(cannot_write)?;
    let summary = verify(draft.as_file()).context("no backup was saved; take it again")?;
    draft.persist(file).with_context(cannot_write)?;
    File::open(folder_of(file)).and_then(|folder| folder.sync_all()).with_context(cannot_write)?;
    Ok((written, summary))
}

pub fn folder_of(file: &Path) -> &Path {
    file.parent().filter(|folder| *folder != "").unwrap_or(Path::new("."))
}
