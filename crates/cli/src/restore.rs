//! `cutwater restore`, and the first `up` after it.
//!
//! Which logs a host is to have follows from the flags of `up`. So `restore` only checks the backup and puts it in the data
//! folder. `up` makes this host's logs from it, and removes it before any node starts. If that is interrupted, it begins anew.

use std::{
    fmt::Display,
    fs,
    fs::File,
    io::{self, BufReader, ErrorKind, Read, Seek, SeekFrom},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use cutwater_archive::{Archive, Moment};
use cutwater_log::{Backup, Summary};
use cutwater_membership::Origin;
use cutwater_protocol::format_time;
use cutwater_runtime::{Disk, process::FileDisk};
use cutwater_topology::{Catalog, Network, NodeKind};
use serde_json::json;

use crate::{
    Listing,
    archive::parse_moment,
    backup_target::{STANDARD_STREAM, verify},
    data_dir::DataDir,
    init::PERMIT,
    plan::PlacementFlags,
};

/// How the name of the folder begins in which an archive is replayed.
const SCRATCH: &str = ".restoring.rows";
/// What a restore undoes that no client would notice.
const NOTICE: &str = "\
tokens that were revoked after this backup are valid again: repeat each later `cutwater revoke`
networks that came into force after it are undone: repeat the latest `cutwater apply`
the hosts, the retention and the numbers of shards and gateways will be those of the flags of `up`";

/// Put a backup into an empty folder, from which `up` then starts a new cluster
///
/// For several hosts, restore the same backup or archive on each. They need not be the hosts that it was taken on.
#[derive(clap::Args)]
pub struct Restore {
    /// What `cutwater backup` has saved, or `-` for the standard input
    #[arg(required_unless_present = "archive", conflicts_with_all = ["archive", "at", "as_copy"])]
    file: Option<PathBuf>,
    /// Restore from what `cutwater archive` has stored there. The old cluster can then add nothing to it
    #[arg(long, value_name = "URL")]
    archive: Option<String>,
    /// Restore the archive's last cut at or before this time, as in 2027-01-04T09:30:00Z [default: its last cut]
    #[arg(long, value_name = "TIME", value_parser = parse_moment)]
    at: Option<Moment>,
    /// Only read the archive, and leave it to the cluster that it has. This is for a rehearsal
    #[arg(long)]
    as_copy: bool,
    /// The new cluster's data folder on this host
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
}

impl Restore {
    pub fn run(self) -> Result<()> {
        let is_empty = match fs::read_dir(&self.data) {
            Err(error) if error.kind() == ErrorKind::NotFound => true,
            entries => {
                entries.with_context(|| format!("cannot read {}", self.data.display()))?.flatten().all(is_no_data)
            }
        };
        ensure!(is_empty, "{} is not empty: restore into another folder", self.data.display());
        match (&self.file, &self.archive) {
            (Some(path), _) => {
                let file = self.open(path).with_context(|| format!("cannot read {}", path.display()))?;
                let summary = self.save(file, &path.display())?;
                crate::report_json(&summary)
            }
            (None, url) => {
                let archive = Archive::open(url.as_deref().expect("a file or an archive"))?;
                let scratch = tempfile::Builder::new().prefix(SCRATCH).tempdir_in(self.nearest_folder())?;
                let mut file = tempfile::tempfile_in(self.nearest_folder())?;
                archive.restore(self.at, self.as_copy, scratch.path(), &mut file)?;
                drop(scratch);
                file.rewind()?;
                let Summary { cut, revision, point, .. } = self.save(file, &archive.name())?;
                crate::report_json(&json!({"cut": cut, "revision": revision, "time": format_time(point.time)}))
            }
        }
    }

    fn save(&self, mut file: File, name: &dyn Display) -> Result<Summary> {
        let summary = verify(&file).with_context(|| format!("{name} cannot be restored"))?;
        file.rewind()?;
        let data = DataDir::make(&self.data)?;
        let _lock = data.lock()?;
        data.save_backup(file)?;
        tell!("{NOTICE}");
        Ok(summary)
    }

    /// The backup is read twice, so a stream is first copied to a nameless file on the data folder's disk.
    fn open(&self, path: &Path) -> io::Result<File> {
        let mut stream: Box<dyn Read> = if path == Path::new(STANDARD_STREAM) {
            Box::new(io::stdin())
        } else if path.is_file() {
            return File::open(path);
        } else {
            Box::new(File::open(path)?)
        };
        let mut copy = tempfile::tempfile_in(self.nearest_folder())?;
        io::copy(&mut stream, &mut copy)?;
        copy.rewind().map(|()| copy)
    }

    fn nearest_folder(&self) -> &Path {
        self.data.ancestors().find(|folder| folder.is_dir()).unwrap_or(Path::new("."))
    }
}

/// A folder counts as empty with a secret in it, as a mount point, after an `up` that has only waited, or after a `restore` that
/// was interrupted.
fn is_no_data(entry: fs::DirEntry) -> bool {
    ["secret", "up.lock", "lost+found", ".restoring.draft"].iter().any(|name| entry.file_name() == *name)
        || [PERMIT, SCRATCH].iter().any(|start| entry.file_name().as_encoded_bytes().starts_with(start.as_bytes()))
}

/// A backup in a data folder, of which `up` has yet to make the logs.
pub struct Restoring {
    backup: Backup<BufReader<File>>,
    /// The new cluster's first.
    pub catalog: Arc<Catalog>,
}

impl Restoring {
    /// Lays out the backup's network by the flags, if `restore` has left one.
    pub fn find(data: &DataDir, placement: &PlacementFlags) -> Result<Option<Restoring>> {
        let Some(mut file) = data.backup_to_restore()? else { return Ok(None) };
        let start = SeekFrom::Start(file.stream_position()?);
        let Summary { predecessors, .. } = verify(&file).with_context(|| unusable(&data.backup_file()))?;
        file.seek(start)?;
        let backup = Backup::open(BufReader::new(file)).with_context(|| unusable(&data.backup_file()))?;
        let Backup { header, catalog, .. } = &backup;
        let checked = Network::check(&catalog.network().definition)?;
        let catalog = catalog.restore(&checked, placement.layout(&checked, None)?, header.id, header.at);
        let catalog = catalog.succeeding(predecessors.iter().map(|branch| branch.0)).into();
        // An `up` that was interrupted may have made some of the logs.
        data.remove_node_dirs()?;
        Ok(Some(Restoring { backup, catalog }))
    }

    /// Lists this host's nodes, without processes. They are known, though they start only once the other hosts have the backup too.
    pub fn list_nodes(&self, data: &DataDir, host: &str, tls: bool) -> Result<()> {
        let listing = |(_, node)| Listing::new(node, &self.catalog, tls);
        data.save_listings(&Vec::from_iter(self.catalog.layout.nodes_on(host).map(listing)))
    }

    /// Makes the disks of this host's log servers, unless the cluster that began with this backup is running and will fill them.
    /// Then removes the backup.
    pub fn finish(self, data: &DataDir, host: &str, origin: Origin) -> Result<()> {
        if origin == Origin::Cluster {
            return data.finish_restoring();
        }
        let mut servers = Vec::new();
        for node in self.catalog.layout.nodes.values().filter(|node| node.host == host) {
            if let NodeKind::Log { logs } = &node.kind {
                let disk: Arc<dyn Disk> = Arc::new(FileDisk::open(&data.node_dir(&node.name))?);
                servers.push((logs, disk));
            }
        }
        let disks_of =
            |log| servers.iter().filter(|(logs, _)| logs.contains(&log)).map(|(_, disk)| disk.clone()).collect();
        self.backup.restore(&self.catalog, disks_of).with_context(|| unusable(&data.backup_file()))?;
        data.finish_restoring()
    }
}

fn unusable(backup: &Path) -> String {
    format!("cannot make the logs from {}", backup.display())
}
