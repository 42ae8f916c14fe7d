//! A host's data folder, the DIR of `up`.
//!
//! ```text
//! up.lock        held by the one `up` that may use the folder
//! permit-TIME    from `init`, until the cluster has been founded
//! cluster.json   the format of the data, and the network and layout with which this host first started
//! catalog        the latest catalog that this host has had, with its cluster's id
//! cluster.bin    the catalog, checked and packed, in which commands find the gateways
//! restoring      a mark and a backup, from `restore`, until the first `up` has made the logs from it
//! restored       before 0.6.0, the catalog with which that `up` began the cluster
//! secret         unless --secret-file names another
//! seen-by-NAME   the latest cut that `up` or a gateway has heard of, and the latest writes that it has confirmed;
//!                that of `up.undone` has what the cluster has lost
//! nodes.json     this host's nodes, and their processes
//! nodes/NAME/    all that one node stores; a log server's has a `label`, with copies of cluster.json and the catalog
//! up.sockets/    the nodes' Unix sockets, while `up` runs
//! ```
//!
//! Each file is replaced in one step, so a reader never sees part of one.

use std::{
    collections::BTreeSet,
    fs,
    fs::{DirEntry, File, TryLockError},
    io,
    io::{ErrorKind, Read},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use cutwater_protocol::catalog::StoredCatalog;
use cutwater_runtime::process::FileDisk;
use cutwater_topology::{Catalog, Definition, FORMAT, Layout, NodeKind, OLDEST_FORMAT, PackedCatalog};
use reqwest::Url;
use rustix::io::{FdFlags, fcntl_setfd};
use serde::{Deserialize, Serialize};

use crate::{Listing, private, seen_cuts};

const LOCK: &str = "up.lock";
const RECORD: &str = "cluster.json";
const CATALOG: &str = "catalog";
const PACKED: &str = "cluster.bin";
const RESTORING: &str = "restoring";
/// Where the `restore` of version 0.2.0 left its backup, with no mark.
const UNMARKED_BACKUP: &str = "backup";
const RESTORED: &str = "restored";
/// Versions before 0.6.0 have left it.
const SIGHTINGS: &str = "sightings";
const NODES: &str = "nodes";
const SECRET: &str = "secret";
const LISTINGS: &str = "nodes.json";

/// What `restore` writes ahead of a backup. No backup begins so, so one that is saved here is never taken for an order to restore it.
const RESTORING_MARK: &[u8] = b"To be restored by the next `cutwater up`:\n";

/// A shorter one could be guessed from any token (RFC 7518, 3.2).
pub const MIN_SECRET_BYTES: usize = 32;
/// A longer file is surely not meant as a secret, and would not fit in a node's configuration.
const MAX_SECRET_BYTES: usize = 4096;
/// How much randomness goes into a new secret.
const NEW_SECRET_BYTES: usize = 32;

/// How long an `up` that was just killed may take to let go of its lock, and a process that closes its files of its port.
const PREDECESSOR_EXIT_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the nodes of that `up` may take to end. One that waits for a disk which hangs never does, and must not keep the others down.
const NODES_EXIT_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// A data folder.
#[derive(Clone, Debug)]
pub struct DataDir(pub PathBuf);

/// What a cluster was last started from.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct ClusterRecord {
    /// The latest format that anything in the folder may have. It is durable before a node writes in that format.
    pub format: u32,
    pub definition: Definition,
    /// The network that `up` was last given, if that is another.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub given: Option<Definition>,
    pub layout: Layout,
    /// Which host of the layout has this folder.
    pub host: String,
    pub secret_file: PathBuf,
    /// Whether the gateways serve HTTPS.
    pub tls: bool,
    /// The cluster's, if this host has joined.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retention: Option<Duration>,
    /// That by which the cluster's nodes know one another. Before 0.6.0 only a host that was restored or had joined recorded it.
    #[serde(default, skip_serializing_if = "Option::is_none", rename = "unplanned")]
    pub digest: Option<[u8; 32]>,
    /// Where the other hosts of a cluster of several recorded it then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub plan: Option<Plan>,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub cluster: [u8; 32],
}

/// The part of a [`ClusterRecord`] that every version can read.
#[derive(Deserialize)]
struct FormatOnly {
    /// The first versions wrote none.
    #[serde(default)]
    format: u32,
}

impl ClusterRecord {
    /// The address of every gateway, this host's first.
    pub fn gateways(&self) -> Vec<Url> {
        let mut gateways: Vec<_> = self.layout.nodes.values().filter(|node| node.kind == NodeKind::Gateway).collect();
        gateways.sort_by_key(|node| node.host != self.host);
        gateways.into_iter().filter_map(|node| node.url(self.tls).parse().ok()).collect()
    }
}

impl DataDir {
    /// Opens a folder, and makes it if there is none. Its name is then durable, and it is [private].
    pub fn make(path: &Path) -> Result<DataDir> {
        let made = fs::create_dir_all(path).and_then(|()| path.canonicalize());
        let made = made.and_then(|path| sync_parents(&path).map(|()| path));
        let path = made.with_context(|| format!("cannot use {} as a data folder", path.display()))?;
        ensure!(path.to_str().is_some(), "the path {} is not UTF-8; choose another --data", path.display());
        let names = [LOCK, RECORD, CATALOG, PACKED, RESTORING, RESTORED, SIGHTINGS, NODES, SECRET, LISTINGS];
        let names = names.into_iter().flat_map(|name| [name.to_owned(), draft_of(name)]);
        private::close_folder(&path, names.chain(seen_cuts::files(&path).unwrap_or_default()));
        Ok(DataDir(path))
    }

    /// The folders of this user's running `up`s, found by the locks that they hold. Nothing is left behind to go stale.
    pub fn in_use() -> Vec<DataDir> {
        let entries = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten();
        let user = rustix::process::geteuid().as_raw();
        let is_ours = |process: &DirEntry| {
            process.metadata().is_ok_and(|owner| owner.uid() == user)
                && fs::read(process.path().join("cmdline")).is_ok_and(|words| !words.starts_with(b"cutwater\0node\0"))
        };
        let open_files =
            entries(Path::new("/proc")).filter(is_ours).flat_map(|process| entries(&process.path().join("fd")));
        let locks = open_files.filter_map(|file| fs::read_link(file.path()).ok()).filter(|path| path.ends_with(LOCK));
        BTreeSet::from_iter(locks).into_iter().filter_map(|lock| Some(DataDir(lock.parent()?.to_owned()))).collect()
    }

    /// The lock lasts as long as the file stays open, and so never outlasts this process.
    pub fn lock(&self) -> Result<File> {
        let folder = self.0.display();
        let file = File::create(self.0.join(LOCK)).with_context(|| format!("cannot write in {folder}"))?;
        match retry_briefly(|| file.try_lock()) {
            Ok(()) => Ok(file),
            Err(TryLockError::WouldBlock) => {
                bail!("another `cutwater up` is using {folder}: stop it, or choose another --data")
            }
            Err(TryLockError::Error(error)) => Err(error).with_context(|| format!("cannot lock {folder}")),
        }
    }

    /// Waits until the nodes of an earlier `up` have ended. A killed process keeps its port until it has freed its memory, which on a
    /// large or busy host takes many seconds. They share a lock on the folder itself, which this process's children then inherit.
    pub fn succeed_earlier_nodes(&self) -> Result<File> {
        let folder = File::open(&self.0).with_context(|| format!("cannot open {}", self.0.display()))?;
        let have_ended = || if matches!(folder.try_lock(), Err(TryLockError::WouldBlock)) { Err(()) } else { Ok(()) };
        if retry_briefly(have_ended).is_err() {
            tracing::warn!("waits for the nodes of the last `up` to end");
            retry_for(NODES_EXIT_TIMEOUT, have_ended).unwrap_or_else(|()| tracing::warn!("some have not ended"));
        }
        // A file system that locks no folders costs only this wait.
        folder.try_lock_shared().ok();
        fcntl_setfd(&folder, FdFlags::empty())?;
        Ok(folder)
    }

    /// Where a node stores what it stores.
    pub fn node_dir(&self, name: &str) -> PathBuf {
        self.0.join(NODES).join(name)
    }

    /// The names of the nodes that have a folder here.
    pub fn node_names(&self) -> Result<BTreeSet<String>> {
        let path = self.0.join(NODES);
        let names =
            || fs::read_dir(&path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect();
        let names: io::Result<_> = if path.exists() { names() } else { Ok(BTreeSet::new()) };
        names.with_context(|| format!("cannot read {}", path.display()))
    }

    /// Those that are of log servers. A copy that the operator has set aside under another name is none of the cluster's business.
    pub fn log_server_names(&self) -> Result<Vec<String>> {
        let is_a_servers = |name: &String| name.strip_prefix("log-").is_some_and(|it| it.parse::<usize>().is_ok());
        Ok(self.node_names()?.into_iter().filter(is_a_servers).collect())
    }

    /// Removes all that the nodes have stored.
    pub fn remove_node_dirs(&self) -> Result<()> {
        let path = self.0.join(NODES);
        match fs::remove_dir_all(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.with_context(|| format!("cannot remove {}", path.display())),
        }
    }

    /// Where the nodes have their Unix sockets.
    pub fn sockets(&self) -> PathBuf {
        self.0.join("up.sockets")
    }

    /// Nothing, if no cluster has been started here. A folder of a [`FORMAT`] that this build cannot read is refused.
    pub fn record(&self) -> Result<Option<ClusterRecord>> {
        let path = self.0.join(RECORD);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let damaged = || {
            format!(
                "{} is damaged; delete it. A log server's folder has a copy; on a host without one, give the version, the \
                 network and the flags of the first start",
                path.display()
            )
        };
        let FormatOnly { format } = serde_json::from_slice(&bytes).with_context(damaged)?;
        ensure!(
            (OLDEST_FORMAT..=FORMAT).contains(&format),
            "the data in {} was written by another version of Cutwater, in format {format}, and this one reads only \
             formats {OLDEST_FORMAT} to {FORMAT}: use that version, or start afresh with another --data. Nothing has been changed",
            self.0.display()
        );
        serde_json::from_slice(&bytes).with_context(damaged)
    }

    /// The record, where there has to be one.
    pub fn started(&self) -> Result<ClusterRecord> {
        self.record()?.with_context(|| format!("no cluster has been started with --data {}", self.0.display()))
    }

    /// The record with the layout by which `up` went last, in which gateways may have moved.
    pub fn with_latest_layout(&self, record: ClusterRecord) -> ClusterRecord {
        let layout = self.latest_catalog().map_or(record.layout, |catalog| Layout::clone(&catalog.layout));
        ClusterRecord { layout, ..record }
    }

    /// The catalog by which `up` went last, if that can be read.
    pub fn latest_catalog(&self) -> Option<Catalog> {
        let decode = || Catalog::decode(&self.catalog().ok()?.bytes, None).ok();
        self.has_catalog().then(|| self.unpack().or_else(decode)).flatten()
    }

    /// Records that nodes may write in a format, unless that is known.
    pub fn raise_format(&self, format: u32) -> Result<()> {
        let record = self.started()?;
        if record.format >= format { Ok(()) } else { self.save_record(&ClusterRecord { format, ..record }) }
    }

    pub fn save_record(&self, record: &ClusterRecord) -> Result<()> {
        self.replace(RECORD, &serde_json::to_vec(record)?[..], File::sync_all)
    }

    /// Saves the record of a start. If the disk takes none, the last will do, unless it differs in more than the network that was given,
    /// and the retention that a gateway has told.
    pub fn renew_record(&self, mut record: ClusterRecord) -> Result<()> {
        let Err(error) = self.save_record(&record) else { return Ok(()) };
        let Some(mut last) = self.record()? else { return Err(error) };
        (last.given, record.given) = (None, None);
        last.retention = last.retention.and(record.retention);
        ensure!(last == record, error);
        tracing::warn!("{error:#}");
        Ok(())
    }

    /// The latest catalog that this host has had. It has no bytes if there has been none.
    pub fn catalog(&self) -> Result<StoredCatalog> {
        let Some(path) = [CATALOG, RESTORED].into_iter().map(|name| self.0.join(name)).find(|path| path.exists())
        else {
            return Ok(StoredCatalog::default());
        };
        let bytes = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let stored = StoredCatalog::from_file(&bytes).ok().filter(StoredCatalog::is_intact);
        stored.with_context(|| {
            format!("{} is damaged; delete it, and it is taken from a log server or from another host", path.display())
        })
    }

    /// Whether this host has ever had a catalog, and its file is still there.
    pub fn has_catalog(&self) -> bool {
        self.0.join(CATALOG).exists()
    }

    /// It is durable before any node hears of it, or else the node is told that it [is unsaved](Catalog::is_unsaved).
    pub fn save_catalog(&self, stored: &StoredCatalog) -> Result<()> {
        self.replace(CATALOG, &stored.to_file()[..], File::sync_all)
    }

    /// Each `up` makes it anew, so it need not outlast a loss of power.
    pub fn save_packed(&self, packed: &PackedCatalog) -> Result<()> {
        self.replace(PACKED, &packed.0[..], |_| Ok(()))
    }

    /// The catalog that `up` has packed last, unless that is gone or damaged.
    fn unpack(&self) -> Option<Catalog> {
        PackedCatalog(fs::read(self.0.join(PACKED)).ok()?).unpack()
    }

    pub fn listings(&self) -> Result<Vec<Listing>> {
        Ok(serde_json::from_slice(&fs::read(self.0.join(LISTINGS))?)?)
    }

    /// It tells of processes, so it need not outlast a loss of power.
    pub fn save_listings<'a>(&self, listings: impl IntoIterator<Item = &'a Listing>) -> Result<()> {
        self.replace(LISTINGS, Listing::to_json(listings).as_bytes(), |_| Ok(()))
    }

    /// Where a backup is between `restore` and `up`.
    pub fn backup_file(&self) -> PathBuf {
        self.0.join(RESTORING)
    }

    pub fn save_backup(&self, backup: File) -> Result<()> {
        self.replace(RESTORING, RESTORING_MARK.chain(backup), File::sync_all)
    }

    /// The backup that `restore` has left, past its mark. Nothing is ever restored over what a node has stored.
    pub fn backup_to_restore(&self) -> Result<Option<File>> {
        let (path, folder) = (self.backup_file(), self.0.display());
        let open = || {
            let (mut file, mut mark) = (File::open(&path)?, Vec::new());
            file.by_ref().take(RESTORING_MARK.len() as u64).read_to_end(&mut mark)?;
            io::Result::Ok((mark == RESTORING_MARK).then_some(file))
        };
        let marked =
            if path.is_file() { open().with_context(|| format!("cannot read {}", path.display()))? } else { None };
        if self.has_run()? {
            ensure!(
                marked.is_none(),
                "{} is a backup to be restored, but nodes have already run in {folder}. To go on with their data, delete \
                 that file; to restore, run `cutwater restore` into another folder. Nothing has been changed",
                path.display()
            );
        } else if marked.is_none()
            && let Some(path) = [path, self.0.join(UNMARKED_BACKUP)].iter().find(|path| path.is_file())
        {
            bail!(
                "{} may be a backup that is meant to be restored, but this version's `restore` did not put it there. Move \
                 it out of {folder}. Then run `up` for an empty cluster, or first `cutwater restore` into an empty folder",
                path.display()
            );
        }
        Ok(marked)
    }

    /// Whether `up` has ever started a node here, or a node's folder has been put here from elsewhere.
    pub fn has_run(&self) -> Result<bool> {
        let nodes = self.0.join(NODES);
        let has_stored = || {
            for folder in fs::read_dir(&nodes)?.map(|entry| entry.map(|entry| entry.path())) {
                let folder = folder?;
                if folder.is_dir() && cutwater_log::has_run(&FileDisk::open(&folder)?)? {
                    return Ok(true);
                }
            }
            io::Result::Ok(false)
        };
        let has_started = self.0.join(PACKED).exists();
        Ok(has_started || nodes.exists() && has_stored().with_context(|| format!("cannot read {}", nodes.display()))?)
    }

    /// Removes the backup. It must be gone for good before a node starts, or a later `up` would go back to it.
    pub fn finish_restoring(&self) -> Result<()> {
        let (nodes, backup) = (self.0.join(NODES), self.backup_file());
        let finish = || {
            fs::create_dir_all(&nodes)?;
            File::open(&nodes)?.sync_all()?;
            fs::remove_file(&backup)?;
            File::open(&self.0)?.sync_all()
        };
        finish().with_context(|| format!("cannot remove {}", backup.display()))
    }

    /// Where the secret is, unless the operator names a file.
    pub fn secret_file(&self) -> PathBuf {
        self.0.join(SECRET)
    }

    pub fn make_secret(&self) -> Result<()> {
        let mut random = [0; NEW_SECRET_BYTES];
        getrandom::fill(&mut random).map_err(anyhow::Error::msg).context("cannot make a secret")?;
        let text = random.map(|byte| format!("{byte:02x}")).concat() + "\n";
        self.replace(SECRET, text.as_bytes(), File::sync_all)
    }

    /// Only the holder of the lock writes, so a draft has a fixed name, and a crash leaves no more than that one.
    fn replace(&self, name: &str, mut contents: impl Read, sync: fn(&File) -> io::Result<()>) -> Result<()> {
        let path = self.0.join(name);
        let draft = self.0.join(draft_of(name));
        let mut write = || {
            let mut file = File::create(&draft)?;
            io::copy(&mut contents, &mut file)?;
            sync(&file)?;
            fs::rename(&draft, &path)?;
            sync(&File::open(&self.0)?)
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }
}

fn draft_of(name: &str) -> String {
    format!(".{name}.draft")
}

/// Tries until it succeeds, or a process that is ending must have closed its files.
pub fn retry_briefly<T, E>(attempt: impl Fn() -> Result<T, E>) -> Result<T, E> {
    retry_for(PREDECESSOR_EXIT_TIMEOUT, attempt)
}

fn retry_for<T, E>(timeout: Duration, attempt: impl Fn() -> Result<T, E>) -> Result<T, E> {
    let began = Instant::now();
    loop {
        match attempt() {
            Err(_) if began.elapsed() < timeout => thread::sleep(RETRY_INTERVAL),
            outcome => return outcome,
        }
    }
}

/// Makes a folder's name durable, and those of the folders above it on its file system, any of which may be new. One that
/// cannot be opened was not made by this user.
fn sync_parents(folder: &Path) -> io::Result<()> {
    let device = folder.metadata()?.dev();
    let parents = folder.ancestors().skip(1).take_while(|parent| parent.metadata().is_ok_and(|it| it.dev() == device));
    parents.filter_map(|parent| File::open(parent).ok()).try_for_each(|parent| parent.sync_all())
}

/// The bytes of a secret file, without the white space around them.
pub fn read_secret(path: &Path) -> Result<Vec<u8>> {
    read_optional_secret(path)?.with_context(|| no_secret_in(path))
}

/// The same, or nothing if the file is empty.
pub fn read_optional_secret(path: &Path) -> Result<Option<Vec<u8>>> {
    let bytes = fs::read(path).with_context(|| format!("cannot read the secret from {}", path.display()))?;
    let secret = bytes.trim_ascii();
    ensure!(secret.len() <= MAX_SECRET_BYTES, no_secret_in(path));
    Ok((!secret.is_empty()).then(|| secret.to_vec()))
}

fn no_secret_in(path: &Path) -> String {
    format!(
        "{} must hold a secret of {MIN_SECRET_BYTES} to {MAX_SECRET_BYTES} bytes; make one with `openssl rand -hex 32`",
        path.display()
    )
}
