//! `cutwater init`, and the permit that it leaves.
//!
//! An empty folder looks the same at a first start as after the loss of a disk, so only the operator can say that a cluster is to be
//! founded. That is no flag of `up`, which would stay in a unit file. The permit is an empty file that is named after the time of
//! its own birth, so a copy of it permits nothing.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use anyhow::{Context, Result, ensure};

use crate::data_dir::DataDir;

/// What the names of a permit and of its draft begin with.
pub const PERMIT: &str = "permit-";

/// Let the first of --hosts found a new cluster
///
/// Run it once, on that host, before or while its `up` waits. The cluster is founded when every host of a log server has
/// answered that it has none. Do not run it to replace a host: `up` on an empty folder joins by itself.
#[derive(clap::Args)]
pub struct Init {
    /// The data folder of the first host
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
}

impl Init {
    pub fn run(self) -> Result<()> {
        let data = DataDir::make(&self.data)?;
        let folder = data.0.display();
        ensure!(
            !data.backup_file().exists(),
            "{folder} has a backup, from which `up` starts a cluster without `init`. Nothing has been changed"
        );
        ensure!(
            data.record()?.is_none() && !data.has_catalog() && !data.has_run()?,
            "{folder} has a cluster already, which `up` starts. For a new one, choose another --data. Nothing has been changed"
        );
        Permit(&data).grant()?;
        crate::report(format!(
            "`cutwater up --data {folder}` founds a cluster, once every log host has answered that it has none"
        ))
    }
}

/// A folder's permit to found a cluster, which it may or may not have.
pub struct Permit<'a>(pub &'a DataDir);

impl Permit<'_> {
    pub fn grant(&self) -> Result<()> {
        let (folder, draft) = (&self.0.0, self.0.0.join(format!("{PERMIT}{}.draft", std::process::id())));
        let write = || {
            File::create(&draft)?.sync_all()?;
            fs::rename(&draft, folder.join(name_for(&draft)))?;
            File::open(folder)?.sync_all()
        };
        if self.is_granted() {
            Ok(())
        } else {
            write().with_context(|| format!("cannot write in {}", folder.display()))
        }
    }

    pub fn is_granted(&self) -> bool {
        self.files().is_ok_and(|files| files.iter().any(|file| file.ends_with(name_for(file))))
    }

    /// Durably, with any copy or draft.
    pub fn withdraw(&self) -> Result<()> {
        let remove = |file: &PathBuf| fs::remove_file(file).and_then(|()| File::open(&self.0.0)?.sync_all());
        let removed = self.files().and_then(|files| files.iter().try_for_each(remove));
        removed.with_context(|| format!("cannot remove the permit to found a cluster from {}", self.0.0.display()))
    }

    fn files(&self) -> io::Result<Vec<PathBuf>> {
        let mut entries = fs::read_dir(&self.0.0)?.collect::<io::Result<Vec<_>>>()?;
        entries.retain(|entry| entry.file_name().as_encoded_bytes().starts_with(PERMIT.as_bytes()));
        Ok(entries.iter().map(fs::DirEntry::path).collect())
    }
}

/// Where the file system has no times of birth, a copy cannot be told.
fn name_for(file: &Path) -> String {
    let born = file.metadata().and_then(|metadata| metadata.created()).unwrap_or(UNIX_EPOCH);
    format!("{PERMIT}{}", born.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos())
}
