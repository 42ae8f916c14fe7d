//! How a log server reads back its disk when it starts, and how an operator tells it to trust that disk.

use std::{collections::BTreeMap, io};

use cutwater_runtime::{Disk, Fatal, Io, NodeId};
use cutwater_stream::{Outlet, Stream};
use cutwater_topology::{Catalog, Publisher};

use crate::{
    consensus::{Group, Members},
    machine::State,
    replica::Replica,
    storage::{LogFiles, LogStore, Snapshot, Wal},
};

/// The file by which the operator says to trust the disk. It counts for one start.
const TRUST_FILE: &str = "trust-this-disk";

/// Tells the log server that has this folder to go on without hearing from both other replicas of its logs.
///
/// This is the way out when one replica is gone for good and another has restarted, which stops their logs. If this disk
/// is older than it should be, acknowledged writes are lost and their positions are used again. So the cluster starts a
/// new epoch in any case: all derived data is rebuilt, and every cursor and acknowledgement becomes void.
///
/// A server that is running notices within a second, and restarts.
pub fn trust_disk(disk: &dyn Disk) -> io::Result<()> {
    disk.open(TRUST_FILE)?;
    disk.sync_names()
}

pub(crate) fn is_trusted(disk: &dyn Disk) -> io::Result<bool> {
    Ok(disk.list()?.iter().any(|name| name == TRUST_FILE))
}

/// Reads back this server's logs, in their order, and offers their streams. All that was read is durable afterwards.
pub(crate) fn recover(
    io: &mut dyn Io,
    catalog: &Catalog,
    me: NodeId,
    outlet: &mut Outlet,
) -> Result<(Vec<Replica>, Wal), Fatal> {
    let disk = io.disk();
    let trusted = is_trusted(&*disk)?;
    let (mut found, mut tombstoned) = (BTreeMap::new(), BTreeMap::new());
    for (log, members) in logs_of(catalog, me)? {
        let files = LogFiles { disk: disk.clone(), log: name(catalog, log) };
        if files.has_tombstone()? {
            files.clear()?;
            tombstoned.insert(log, files.clone());
        }
        let (store, state) = open(log, files, outlet)?;
        found.insert(log, (members, store, state));
    }
    let mut wal = Wal::recover(disk.clone(), |log, vote, run| {
        // The first checkpoint would drop the records of a log that is not among these.
        let Some((_, store, _)) = found.get_mut(&log) else {
            let is_unwritten = vote.term == 0 && run.entries.is_empty();
            return if is_unwritten { Ok(()) } else { Err(unknown_log(log)) };
        };
        if !tombstoned.contains_key(&log) {
            store.replay(vote, run);
        }
        Ok(())
    })?;
    let (mut replicas, mut archives) = (Vec::new(), Vec::new());
    for (log, (members, store, state)) in found {
        let mut group = Group::new(log, members, me, store, trusted, catalog.layout.slack)?;
        archives.extend(group.checkpoint(&mut wal)?);
        replicas.push(Replica::new(log, group, state));
    }
    wal.finish_first_checkpoint(&archives)?;
    // The old files must be gone for good before their tombstone is, and that before anything new is written.
    disk.sync_names()?;
    tombstoned.values().try_for_each(LogFiles::remove_tombstone)?;
    // A trust file that was made during this start is left for the next.
    if trusted {
        disk.remove(TRUST_FILE)?;
    }
    disk.sync_names()?;
    Ok((replicas, wal))
}

/// Opens the logs that a later catalog adds to a server that is running, and offers their streams. They have no records in
/// the write-ahead log, as the host's data folder has had the catalog for longer than any node.
pub(crate) fn add_logs(
    io: &mut dyn Io,
    catalog: &Catalog,
    me: NodeId,
    outlet: &mut Outlet,
    replicas: &mut Vec<Replica>,
) -> Result<(), Fatal> {
    for (log, members) in logs_of(catalog, me)?.skip(replicas.len()) {
        let (store, state) = open(log, LogFiles { disk: io.disk(), log: name(catalog, log) }, outlet)?;
        replicas.push(Replica::new(log, Group::new(log, members, me, store, false, catalog.layout.slack)?, state));
    }
    Ok(())
}

/// In their order, in which a new one is last.
fn logs_of(catalog: &Catalog, me: NodeId) -> Result<impl Iterator<Item = (Publisher, Members)> + use<>, Fatal> {
    Ok(Members::of_all(&catalog.layout)?.into_iter().filter(move |(_, members)| members.contains(me)))
}

/// A log's snapshot and archive.
fn open(log: Publisher, files: LogFiles, outlet: &mut Outlet) -> Result<(LogStore, State), Fatal> {
    outlet.offer(log, Stream::recover(files.disk.clone(), &format!("stream-{}", files.log))?);
    let (snapshot, state) = Snapshot::recover(&files, State::decode)?.unzip();
    let state = state.unwrap_or_else(|| State::new(log));
    Ok((LogStore::recover(files, snapshot.map(|snapshot| (snapshot, state.head.end)))?, state))
}

fn unknown_log(log: Publisher) -> io::Error {
    io::Error::other(format!(
        "the write-ahead log has records of {log:?}, which is none of this server's logs. It is left as it is. Start the \
         cluster with the network and the flags that this folder belongs to"
    ))
}

pub(crate) fn name(catalog: &Catalog, log: Publisher) -> String {
    match log {
        Publisher::Cuts => "cuts".to_owned(),
        Publisher::Registry => "registry".to_owned(),
        Publisher::Source(source) => {
            format!("source-{}", catalog.source_name(source).expect("a source that has a log"))
        }
        Publisher::Program(_) => panic!("a program has no log"),
    }
}
