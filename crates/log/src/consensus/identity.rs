//! Which cluster a log server's folder belongs to.
//!
//! Raft takes two entries with one term and index for the same entry, and every cluster uses the same terms and indexes. So
//! logs of two clusters must never meet, though their network, hosts and secret be the same. Each folder draws a random id at
//! its first start. The cluster is *founded* once the cut log's first server has heard from all log servers, and none belongs to
//! a cluster yet: its [`ClusterId`] is then made of all their ids. A cluster from before format 7 is founded likewise.
//!
//! | a folder | joins a cluster |
//! |---|---|
//! | of one of its founders | on hearing of it from anyone |
//! | without entries | that most of the cut log's servers have, or, once it is [sealed](super::seal) as a newcomer, the only one that they have |
//! | with entries that nobody vouches for | that its mates and most of the cut log's servers have, and sets those entries aside |
//! | of another cluster | never |
//!
//! Servers share a link only if they are [of one cluster](Identity::is_with), and one serves no stream until most of the cut
//! log's servers are. Nothing here deletes data. Both ids are the names of empty files, which no damaged sector can change.

use std::{collections::BTreeSet, io};

use cutwater_protocol::ClusterId;
use cutwater_runtime::{Disk, Fatal, Io};
use serde::{Deserialize, Serialize};

use crate::storage::{has_entries, small_file, survey::UNIDENTIFIED};

/// What the names of the empty files begin with. An id follows.
const FOLDER: &str = "folder-";
const CLUSTER: &str = "cluster-";
/// In place of `CLUSTER`, while the other files have yet to be set aside.
const JOINING: &str = "joining-";
const FOUNDERS: &str = "founders";
/// The file that says which host has the folder. It has just been written when the server starts.
const LABEL: &str = "label";

/// The random id of a log server's folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct FolderId(pub(super) u64);

/// A folder, and the cluster that it belongs to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub(super) folder: FolderId,
    pub(super) cluster: Option<ClusterId>,
    /// The folders with which that was founded, unless their file is damaged.
    founders: BTreeSet<FolderId>,
    /// Whether it has no cluster, and has never had an entry.
    pub(super) is_blank: bool,
}

/// What the other log servers have said, each `None` unless it is heard.
pub(super) struct Heard<'a> {
    /// Those of the cut log, but for this one.
    pub(super) cut_servers: Vec<Option<&'a Identity>>,
    /// Those that share a log with this one.
    pub(super) mates: Vec<Option<&'a Identity>>,
    pub(super) all: Vec<Option<&'a Identity>>,
    /// Whether its own folder is sealed.
    pub(super) is_sealed: bool,
}

impl Heard<'_> {
    /// One of two servers of the cut log that have the same cluster.
    fn majority(&self) -> Option<&Identity> {
        let named = || joined(&self.cut_servers);
        named().find(|one| named().filter(|other| other.cluster == one.cluster).count() > 1)
    }
}

/// Those that have a cluster.
fn joined<'a>(servers: &[Option<&'a Identity>]) -> impl Iterator<Item = &'a Identity> {
    servers.iter().flatten().copied().filter(|it| it.cluster.is_some())
}

/// One of those, if all have the same.
fn only_cluster<'a>(servers: &[Option<&'a Identity>]) -> Option<&'a Identity> {
    joined(servers).next().filter(|one| joined(servers).all(|other| other.cluster == one.cluster))
}

/// The cluster that a log server's folder belongs to, if that is known, and whether the folder has any entries.
pub fn identify(disk: &dyn Disk) -> io::Result<(Option<ClusterId>, bool)> {
    Ok((cluster_of(disk)?, has_entries(disk)?))
}

/// The cluster that a folder belongs to, for which no file is read.
pub(crate) fn cluster_of(disk: &dyn Disk) -> io::Result<Option<ClusterId>> {
    Ok(find_id(disk, CLUSTER)?.map(ClusterId))
}

impl Identity {
    /// Reads the folder's identity, or gives it one. This comes before any other file is read.
    pub(crate) fn recover(io: &mut dyn Io) -> io::Result<Identity> {
        let disk = &*io.disk();
        let folder = find_id(disk, FOLDER)?.unwrap_or_else(|| io.random());
        if let Some(cluster) = find_id(disk, JOINING)? {
            set_aside(disk, folder)?;
            disk.rename(&name(JOINING, cluster), &name(CLUSTER, cluster))?;
        }
        put_id(disk, FOLDER, folder)?;
        let cluster = cluster_of(disk)?;
        let founders = cluster.and_then(|_| small_file::read(disk, FOUNDERS).ok()?).unwrap_or_default();
        Ok(Identity { folder: FolderId(folder), cluster, founders, is_blank: false })
    }

    /// Takes note of whether the logs that were read back have any entry.
    pub(super) fn with_entries(self, has_entries: bool) -> Identity {
        Identity { is_blank: self.cluster.is_none() && !has_entries, ..self }
    }

    /// Whether its cluster was founded with that very folder.
    pub(super) fn has_founder(&self, other: &Identity) -> bool {
        self.founders.contains(&other.folder)
    }

    /// Whether two folders are of one cluster, or both of one that has yet to be founded.
    pub(super) fn is_with(&self, other: &Identity) -> bool {
        match (self.cluster, other.cluster) {
            (Some(_), None) => self.founders.contains(&other.folder),
            (None, Some(_)) => other.founders.contains(&self.folder),
            (own, others) => own == others,
        }
    }

    /// Founds the cluster, if every log server is heard and none has one. Only one server may try. It needs a permit,
    /// unless there are entries, which are from a backup or from before format 7.
    pub(super) fn found(&mut self, disk: &dyn Disk, heard: &Heard, has_permit: bool) -> io::Result<()> {
        let all = heard.all.iter().copied().chain([Some(&*self)]);
        if !has_permit && all.clone().flatten().all(|it| it.is_blank) {
            return Ok(());
        }
        let folders = all.map(|identity| identity.filter(|it| it.cluster.is_none()).map(|it| it.folder));
        let Some(founders) = folders.collect::<Option<BTreeSet<_>>>() else { return Ok(()) };
        self.join(disk, ClusterId(founders.iter().fold(0, |id, folder| id ^ folder.0)), founders)
    }

    /// Joins a cluster if it may, and stops a server whose entries are not known to be of the one that the others have.
    pub(super) fn settle(&mut self, io: &mut dyn Io, heard: &Heard) -> Result<(), Fatal> {
        let (disk, others) = (&*io.disk(), &heard.cut_servers);
        let rest_are_blank = others.iter().all(|it| it.is_some_and(|it| it.is_blank || it.cluster.is_some()));
        let only = only_cluster(others).filter(|_| rest_are_blank && heard.is_sealed);
        let chosen = heard.majority().or(only);
        let fellow = heard.all.iter().flatten().copied().find(|other| other.founders.contains(&self.folder));
        if self.cluster.is_none()
            && let Some(Identity { cluster: Some(cluster), founders, .. }) = fellow.or(chosen.filter(|_| self.is_blank))
        {
            self.join(disk, *cluster, founders.clone())?;
        }
        let Some(theirs) = heard.majority().and_then(|it| it.cluster) else { return Ok(()) };
        match self.cluster {
            Some(own) if own != theirs => Err(Fatal::OtherCluster { found: own.0, expected: theirs.0 }),
            None if heard.mates.iter().all(|mate| mate.is_some_and(|mate| mate.cluster == Some(theirs))) => {
                put_id(disk, JOINING, theirs.0)?;
                Err(Fatal::Unidentified)
            }
            _ => Ok(()),
        }
    }

    fn join(&mut self, disk: &dyn Disk, cluster: ClusterId, founders: BTreeSet<FolderId>) -> io::Result<()> {
        small_file::write(disk, FOUNDERS, &founders)?;
        put_id(disk, CLUSTER, cluster.0)?;
        tracing::info!(%cluster, "has joined its cluster");
        (self.cluster, self.founders, self.is_blank) = (Some(cluster), founders, false);
        Ok(())
    }
}

impl std::fmt::Display for Identity {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.cluster {
            Some(cluster) => write!(f, "the logs of cluster {cluster}"),
            None => f.write_str("logs that name no cluster"),
        }
    }
}

fn name(kind: &str, id: u64) -> String {
    format!("{kind}{id:016x}")
}

/// A folder with two ids of one kind was made by copying one folder's files among another's.
fn find_id(disk: &dyn Disk, kind: &str) -> io::Result<Option<u64>> {
    let names = disk.list()?;
    let mut ids = names.iter().filter_map(|name| u64::from_str_radix(name.strip_prefix(kind)?, 16).ok());
    match (ids.next(), ids.next()) {
        (Some(one), Some(other)) if kind != FOLDER => Err(io::Error::other(format!(
            "this folder has the files of two clusters, {one:016x} and {other:016x}. It is left as it is. Put one cluster's folder \
             in its place; or, only if both other replicas are healthy, move it away to have it refilled"
        ))),
        (first, _) => Ok(first),
    }
}

fn put_id(disk: &dyn Disk, kind: &str, id: u64) -> io::Result<()> {
    disk.open(&name(kind, id))?;
    disk.sync_names()
}

/// Gives every other file a name under which nothing reads it.
fn set_aside(disk: &dyn Disk, folder: u64) -> io::Result<()> {
    let stays = |name: &str| [FOLDER, JOINING, LABEL, UNIDENTIFIED].iter().any(|kind| name.starts_with(kind));
    for file in disk.list()?.into_iter().filter(|file| !stays(file)) {
        disk.rename(&file, &format!("{}.{file}.aside", name(UNIDENTIFIED, folder)))?;
    }
    disk.sync_names()
}
