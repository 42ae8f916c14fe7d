//! A node's folder: a flat set of files that only grow at the end.
//!
//! A loss of power may drop or tear whatever was written to a file since its last [`File::sync`], and may undo the
//! creations, renames and removals since the last [`Disk::sync_names`].
//!
//! A role does not wait while a file is renamed, removed or closed, though it sees the effect at once. So a kill may undo those too, and
//! the room of a removed file is free a little later.

use std::{io, sync::Arc, time::Duration};

use bytes::Bytes;

/// A compaction leaves as much of a disk free as it writes, up to this.
const KEPT_FROM_COMPACTION_BYTES: u64 = 4 << 20;
use rustix::io::Errno;

/// Whether an error says that the disk has failed to deliver what it stores, and not that the process lacks something.
pub fn is_media_error(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::NODATA | Errno::BADMSG | Errno::UCLEAN))
}

/// Whether an error says that a file does not have what was written to it.
pub fn is_damage(error: &io::Error) -> bool {
    is_media_error(error) || matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
}

/// A folder.
pub trait Disk: Send + Sync {
    /// The names of its files, in order.
    fn list(&self) -> io::Result<Vec<String>>;

    /// Those that begin with a prefix, without a look at all the others. It may miss what another process does meanwhile.
    fn list_prefixed(&self, prefix: &str) -> io::Result<Vec<String>> {
        Ok(self.list()?.into_iter().filter(|name| name.starts_with(prefix)).collect())
    }

    /// Opens a file, and creates it if there is none. A file has one writer at a time.
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;

    /// A new and empty file, whatever an earlier process left under its name.
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.remove(name)?;
        self.open(name)
    }

    /// Makes these bytes a file's content, durably and in one step. They are first written under the name and `.draft`.
    fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let draft = format!("{name}.draft");
        let file = self.create(&draft)?;
        file.append(bytes).and_then(|()| file.sync()).inspect_err(|_| drop(self.remove(&draft)))?;
        self.rename(&draft, name)?;
        self.sync_names()
    }

    /// Gives a file another name, in one step, in place of any file that had it.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Removes a file, if it exists. Whoever has it open can still read it.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// When a file was made, since 1970, unless the file system does not say. A renaming keeps that, and no copy does.
    fn birth_time(&self, name: &str) -> io::Result<Option<Duration>>;

    /// Makes creations, renames and removals durable.
    fn sync_names(&self) -> io::Result<()>;

    /// How many more bytes could be written.
    fn free_bytes(&self) -> io::Result<u64>;

    /// A number that is the same for all disks, in any process, which share those bytes. `None` if that is not known.
    fn volume(&self) -> Option<u64>;

    /// How many threads may wait for it at once, to good effect. A simulated one takes one, so that a seed replays.
    fn queue_depth(&self) -> usize {
        1
    }

    /// Fails with `StorageFull` unless a compaction, which can wait, may write so much and leave some room to what cannot.
    fn check_room_to_compact(&self, bytes: u64) -> io::Result<()> {
        let has_room = self.free_bytes()? >= bytes + bytes.min(KEPT_FROM_COMPACTION_BYTES);
        if has_room { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }
}

/// An open file.
pub trait File: Send + Sync {
    /// Its length in bytes.
    fn size(&self) -> u64;

    /// Writes at the end. After an error, any prefix of the bytes may have been written.
    fn append(&self, bytes: &[u8]) -> io::Result<()>;

    /// A hint that the file will be synced after each of many small appends, the next of this length. It may then be
    /// padded with zeros, which is seen only after a restart.
    fn prepare_for(&self, _length: usize) -> io::Result<()> {
        Ok(())
    }

    /// Adds zeros up to `extent`, which take no room. Appends overwrite them, and only whoever opens the file later finds them in its size.
    fn extend(&self, extent: u64) -> io::Result<()>;

    /// Exactly `length` bytes from `offset` on.
    fn read(&self, offset: u64, length: usize) -> io::Result<Bytes>;

    /// The same into a buffer.
    fn read_into(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.read(offset, into.len()).map(|bytes| into.copy_from_slice(&bytes))
    }

    /// As [`File::read`], if that takes no wait for the disk. Otherwise it asks the disk for them, so that many reads can overlap.
    fn read_cached(&self, offset: u64, length: usize) -> Option<Bytes>;

    /// Drops all that lies beyond `size`.
    fn truncate(&self, size: u64) -> io::Result<()>;

    /// A hint that so many bytes from `offset` on should go to the disk now. It waits for nothing and promises nothing.
    fn start_writeback(&self, offset: u64, length: u64);

    /// A hint that all which has been written should be on the disk within seconds, if the file is open for so long. The kernel would
    /// take half a minute. It outlasts a loss of power once a file system with a journal has next been synced, for whichever file.
    fn keep(&self);

    /// The same at once, and it waits. Such a file system then makes no later change of names durable without these bytes.
    fn write_back(&self) -> io::Result<()>;

    /// Makes durable all that was written before the call.
    fn sync(&self) -> io::Result<()>;

    /// Syncs it and drops it from the cache, so that whatever is read next is durable. Without that it need not be: the
    /// bytes that a sync has failed to save stay readable, and no later sync saves them or fails for them.
    fn evict(&self) -> io::Result<()>;
}
