//! What a log server keeps on disk.
//!
//! ```text
//!   entries of all logs ─▶ write-ahead log (one fsync; dropped at each checkpoint)
//!   committed entries   ─▶ each log's archive (blocks; synced at each checkpoint; dropped below its snapshot)
//!   state at the floor  ─▶ each log's snapshot
//!   a source's rows     ─▶ its heap (shared by its snapshot and its later checkpoints; synced with each of those)
//! ```
//!
//! Every stored range of entries names the entry before it, and is used only if it fits there: the consistency check of
//! Raft's AppendEntries (§5.3), applied to the disk. So whatever is torn, corrupt, missing or stale, what is read back
//! is a log that this replica once held, or a prefix of one. A corrupt disk is then no more than an old one, and the
//! recovery protocol deals with both. Truncating a log without such a protocol loses committed entries (Alagappan et
//! al., "Protocol-Aware Recovery for Consensus-Based Storage", 2018).
//!
//! That holds because disks fail independently. Bytes whose checksums hold and which cannot be decoded would be the
//! same at all replicas, so they are never taken for corruption: the server stops, and leaves them as they are. Nor is a
//! file that the disk fails to read, which the [`survey`] finds first.

mod archive;
mod archive_index;
pub(crate) mod damaged;
pub(crate) mod departures;
mod durable_length;
mod entries;
mod note_files;
mod row_files;
mod side_by_side;
pub(crate) mod small_file;
mod snapshot;
mod source_names;
mod store;
pub(crate) mod survey;
mod suspect_rows;
mod wal;
mod wal_file;

use std::{
    fmt::Display,
    io,
    sync::{Arc, Mutex},
};

pub(crate) use archive::{Block, CompressedRange, read_entries};
pub(crate) use archive_index::ArchiveIndex;
use bytes::Bytes;
pub(crate) use cutwater_runtime::is_damage;
use cutwater_runtime::{Disk, File, record::Corruption, segment};
pub(crate) use durable_length::WalEnd;
pub(crate) use entries::{Entry, EntryRange};
pub(crate) use note_files::NoteFiles;
pub(crate) use row_files::{OpenRowFile, RowFile};
pub(crate) use side_by_side::side_by_side;
pub(crate) use snapshot::{
    Anchor, Assembler, Checkpoint, Image, Loaded, Page, Remains, Snapshot, SnapshotChunk, read_unpaged,
};
pub(crate) use source_names::{NAMES_DRAFT, Parking, SourceNames, read_source_names, write_source_names};
pub(crate) use store::{LogStore, Vote};
pub(crate) use suspect_rows::Trust;
pub(crate) use wal::{Lsn, Wal};

/// The files of one log.
#[derive(Clone)]
pub(crate) struct LogFiles {
    pub(crate) disk: Arc<dyn Disk>,
    /// What each of their names starts with, up to a dot.
    pub(crate) log: String,
    row_files: row_files::RowFiles,
    /// What this start has [set aside](damaged).
    set_aside: Arc<Mutex<Vec<String>>>,
}

impl LogFiles {
    pub(crate) fn new(disk: Arc<dyn Disk>, log: String) -> LogFiles {
        LogFiles { disk, log, row_files: Arc::default(), set_aside: Arc::default() }
    }

    /// The name of a file. Names of one kind sort by their numbers.
    fn name(&self, number: u64, kind: &str) -> String {
        format!("{}.{number:020}.{kind}", self.log)
    }

    /// The files of one kind, in order.
    fn list(&self, kind: &str) -> io::Result<Vec<String>> {
        Ok(self.list_all()?.into_iter().filter(|name| name.ends_with(kind)).collect())
    }

    fn list_all(&self) -> io::Result<Vec<String>> {
        self.disk.list_prefixed(&format!("{}.", self.log))
    }
}

/// The number in a file's name.
fn number_of(name: &str) -> Option<u64> {
    name.split('.').nth(1)?.parse().ok()
}

/// Whether a folder has a snapshot or an archive of any log, as it does within seconds of its first entry.
pub(crate) fn has_entries(disk: &dyn Disk) -> io::Result<bool> {
    Ok(disk.list()?.iter().any(|name| name.ends_with(snapshot::KIND) || name.ends_with(archive::KIND)))
}

/// The blocks of a file, each with its payload, from an offset up to the file's end, its padding or corruption.
fn valid_blocks(
    file: &Arc<dyn File>,
    name: &str,
    offset: u64,
) -> impl Iterator<Item = io::Result<(segment::Block<()>, Bytes)>> {
    let is_padding =
        |error: &io::Error| error.get_ref().and_then(|why| why.downcast_ref()) == Some(&Corruption::Version(0));
    let mut valid_bytes = offset;
    segment::scan_from(file, offset).map_while(move |scanned| match scanned {
        Err(error) if is_padding(&error) => None,
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            tracing::warn!("{name} is of no use beyond byte {valid_bytes}: {error}");
            None
        }
        other => Some(other.inspect(|(block, _)| valid_bytes = block.end())),
    })
}

/// The error for bytes that pass their checksum and that this build cannot decode. Its kind is not `InvalidData`, which
/// means corruption.
pub(crate) fn unreadable(what: &str, why: impl Display) -> io::Error {
    io::Error::other(Unreadable { what: what.to_owned(), why: why.to_string() })
}

#[derive(Debug, thiserror::Error)]
#[error(
    "{what} has sound checksums but cannot be decoded: {why}. It is left as it is. Start the version of Cutwater that wrote it; \
     or, only if both other replicas are healthy, move this node's folder away to have it refilled"
)]
pub(crate) struct Unreadable {
    what: String,
    pub(crate) why: String,
}

pub(crate) fn malformed(error: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error.to_string())
}
