//! The first step of a start: makes sure that what the logs' files read is what the disk holds, and that all of it can be read.
//!
//! After a failed sync, the cache has bytes that the disk lacks. Recovery would take them for durable, and remove the older
//! copy. So each file is [evicted](File::evict) first. It is then read through, before anything on the disk is changed.
//! A start leaves out a source's rows and checkpoints: nothing names those before they are durable, and it reads the ones that it needs.
//! It evicts the archives, and reads only what their [indexes](super::ArchiveIndex) lack.

use std::io;

use cutwater_runtime::{Disk, File};

use super::{Wal, archive, archive_index, damaged, row_files, side_by_side, snapshot, suspect_rows, wal};

/// What the names of streams' files begin with. Those are derived, and rebuilt when in doubt.
pub(crate) const STREAM: &str = "stream-";
/// And those of seals, which have no bytes, and which the operator may renew at any time.
pub(crate) const SEAL: &str = "seal-";
/// What the name of a file begins with that has been set aside: until the server has caught up, and afterwards.
const REFILLING: &str = "refilling.";
const SET_ASIDE: &str = "unreadable.";
/// What the name of an empty file ends with that stands for entries which a start has found to be lost.
const DAMAGED: &str = ".damaged";
/// And that of one which was not known to be of this cluster.
pub(crate) const UNIDENTIFIED: &str = "unidentified-";
/// And of one whose log gave way to another history, before format 10.
const SUPERSEDED: &str = "superseded-";
/// The files that count as missing if they cannot be read, and are written anew.
const DISPENSABLE: [&str; 13] = [
    "branched-mates",
    "branches",
    "cut-ages",
    "cuts-finished",
    "founders",
    "label",
    "latest-cut",
    "pages",
    "recent-cuts",
    "recent-cuts-2",
    "recent-writes",
    "recent-writes-2",
    "tenures",
];
const READ_BYTES: u64 = 1 << 20;
const SECTOR_BYTES: u64 = 512;

/// A file that the disk fails to read.
#[derive(Debug, thiserror::Error)]
#[error("{name} cannot be read: {error}")]
pub(crate) struct BadFile {
    pub(crate) name: String,
    error: io::Error,
}

/// Evicts and reads the files that every start reads, and returns those that the disk fails to read.
pub(crate) fn survey(disk: &dyn Disk) -> io::Result<Vec<BadFile>> {
    survey_files(disk, false)
}

/// The same for every file that the logs rely on.
pub(crate) fn survey_all(disk: &dyn Disk) -> io::Result<Vec<BadFile>> {
    survey_files(disk, true)
}

fn survey_files(disk: &dyn Disk, reads_all: bool) -> io::Result<Vec<BadFile>> {
    let is_read = |name: &String| is_relied_on(name) && (reads_all || !name.ends_with(row_files::KIND));
    let bad_files = side_by_side(disk, disk.list()?.into_iter().filter(is_read), |name| {
        let named = |error: io::Error| io::Error::new(error.kind(), format!("{name}: {error}"));
        let read = match disk.open(&name) {
            Ok(file) => {
                file.evict().map_err(named)?;
                if reads_all || !name.ends_with(archive::KIND) { read_through(&*file) } else { Ok(()) }
            }
            // Such as `lost+found`, or another user's file. Recovery would not open it either.
            Err(error) if matches!(error.kind(), io::ErrorKind::IsADirectory | io::ErrorKind::PermissionDenied) => {
                Ok(())
            }
            Err(error) => Err(error),
        };
        match read {
            Err(error) if cutwater_runtime::is_media_error(&error) => Ok(Some(BadFile { name, error })),
            other => other.map(|()| None).map_err(named),
        }
    });
    Ok(bad_files?.into_iter().flatten().collect())
}

fn is_relied_on(name: &str) -> bool {
    is_worth_copying(name)
        && !DISPENSABLE.contains(&name)
        && ![damaged::PREFIX, suspect_rows::PREFIX].iter().any(|start| name.starts_with(start))
        && ![snapshot::CHECKPOINT_KIND, archive_index::KIND].iter().any(|kind| name.ends_with(kind))
}

/// Whether a file of a log server's folder is neither derived, nor unfinished, nor set aside.
pub fn is_worth_copying(name: &str) -> bool {
    let is_draft = [".draft", ".new"].iter().any(|end| name.ends_with(end));
    let is_ignored =
        [STREAM, SEAL, REFILLING, SET_ASIDE, UNIDENTIFIED, SUPERSEDED].iter().any(|start| name.starts_with(start));
    !(is_draft || is_ignored)
}

/// Whether a file ends in zeros that its server goes on to fill.
pub fn is_padded(name: &str) -> bool {
    name.split('.').next() == Some(Wal::NAME)
}

fn read_through(file: &dyn File) -> io::Result<()> {
    let mut offsets = (0..file.size()).step_by(READ_BYTES as usize);
    offsets.try_for_each(|offset| file.read(offset, READ_BYTES.min(file.size() - offset) as usize).map(drop))
}

impl BadFile {
    /// Whether the error has passed.
    pub(crate) fn is_readable(&self, disk: &dyn Disk) -> bool {
        disk.open(&self.name).and_then(|file| read_through(&*file)).is_ok()
    }

    /// Gives it a name that recovery ignores. If it is a file of entries, as much of it as can be read takes its place.
    pub(crate) fn set_aside(&self, disk: &dyn Disk, nonce: u64) -> io::Result<()> {
        let has_entries = Wal::owns(&self.name) || self.name.ends_with(archive::KIND);
        let file = disk.open(&self.name).ok().filter(|_| has_entries);
        if let Some(file) = &file {
            // If this fills the disk, the next start has that room again.
            let prefix = disk.create(wal::DRAFT)?;
            for step in [READ_BYTES, SECTOR_BYTES] {
                while prefix.size() < file.size()
                    && let Ok(bytes) = file.read(prefix.size(), step.min(file.size() - prefix.size()) as usize)
                {
                    prefix.append(&bytes)?;
                }
            }
            prefix.sync()?;
        }
        disk.rename(&self.name, &format!("{REFILLING}{}.{nonce:016x}", self.name))?;
        disk.sync_names()?;
        file.map_or(Ok(()), |_| disk.rename(wal::DRAFT, &self.name))
    }
}

/// The files that have been set aside since the server last caught up. Each name begins with the one that it had.
pub(crate) fn refilling(disk: &dyn Disk) -> io::Result<Vec<String>> {
    Ok(disk.list()?.iter().filter_map(|name| Some(name.strip_prefix(REFILLING)?.to_owned())).collect())
}

/// Records that a log has lost entries, or with the name of the write-ahead log that any may have, until the server has caught up.
pub(crate) fn note_damage(disk: &dyn Disk, log: &str) -> io::Result<()> {
    disk.open(&format!("{REFILLING}{log}{DAMAGED}"))?;
    disk.sync_names()
}

/// Records that the server has caught up. The files stay, for the operator to remove.
pub(crate) fn finish_refilling(disk: &dyn Disk) -> io::Result<()> {
    let names = refilling(disk)?;
    for name in &names {
        let (from, to) = (format!("{REFILLING}{name}"), format!("{SET_ASIDE}{name}"));
        if name.ends_with(DAMAGED) { disk.remove(&from)? } else { disk.rename(&from, &to)? }
    }
    if names.is_empty() { Ok(()) } else { disk.sync_names() }
}
