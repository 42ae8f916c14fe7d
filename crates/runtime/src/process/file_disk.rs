//! A [`Disk`] on a real file system.
//!
//! Most of what a cluster writes is never synced. Left alone, the kernel lets gigabytes of it gather and then writes them
//! at once, and for seconds every fsync of the logs waits behind that. So a growing file's [`Writeback`] is started early.

use std::{
    collections::BTreeSet,
    fs, io,
    io::ErrorKind,
    num::NonZero,
    ops::Bound,
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::{Duration, UNIX_EPOCH},
};

use bytes::Bytes;
use fiemap::{Fiemap, FiemapExtentFlags};
use rustix::{
    fs::{Advice, FallocateFlags, fadvise, fallocate},
    io::{ReadWriteFlags, preadv2},
};

use super::{
    folder::Folder,
    housekeeping::{Change, Housekeeping},
    writeback::{self, Writeback},
};
use crate::{Disk, File, is_media_error};

/// How far ahead a file is padded.
const PADDING_BYTES: usize = 128 << 10;
/// How many folders above a node's own may have gained an entry on its way: the nodes', the cluster's, and its parent.
const NEW_PARENTS: usize = 3;
const QUEUE_DEPTH: usize = 8;

/// A node's folder.
pub struct FileDisk {
    folder: Arc<Folder>,
    /// A role's has that. Any other does everything at once.
    pub(super) housekeeping: Option<Arc<Housekeeping>>,
    are_parents_synced: AtomicBool,
    /// A role is its folder's only writer. So once it has asked for names by their prefix, all are kept here.
    names: Mutex<Option<BTreeSet<String>>>,
}

struct OpenFile {
    /// `None` only while it is dropped.
    file: Option<Arc<fs::File>>,
    housekeeping: Option<Arc<Housekeeping>>,
    size: AtomicU64,
    /// Where the zeros end that have been written beyond its size.
    padded_to: AtomicU64,
    writeback: Arc<Writeback>,
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        if let Some((file, housekeeping)) = self.file.take().zip(self.housekeeping.take())
            && file.metadata().is_ok_and(|metadata| metadata.nlink() == 0)
        {
            housekeeping.blocks.run(|| drop(file));
        }
    }
}

impl OpenFile {
    fn file(&self) -> &fs::File {
        self.file.as_ref().expect("it is not being dropped")
    }

    /// A full disk may have room once the files that have been removed are free.
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        match (self.file().write_all_at(bytes, offset), &self.housekeeping) {
            (Err(error), Some(housekeeping)) if error.kind() == ErrorKind::StorageFull => {
                housekeeping.await_room();
                self.file().write_all_at(bytes, offset)
            }
            (written, _) => written,
        }
    }

    /// Where a failed writeback has left a file that is synced with a block that has no place on the disk. On ext4 such a
    /// block cannot be read until the next mount. It was never durable, so unlike a bad sector it hides nothing.
    fn first_lost_block(&self) -> Option<u64> {
        let extents = Fiemap::new(self.file()).map_while(Result::ok);
        let unplaced = extents.filter(|extent| extent.fe_flags.contains(FiemapExtentFlags::DELALLOC));
        let mut offsets = unplaced.map(|extent| extent.fe_logical).filter(|&offset| offset < self.size());
        offsets.find(|&offset| self.read(offset, 1).is_err_and(|error| is_media_error(&error)))
    }
}

impl FileDisk {
    /// Opens a folder, and makes it if there is none.
    pub fn open(path: &Path) -> io::Result<FileDisk> {
        Ok(FileDisk {
            folder: Folder::open(path)?.into(),
            housekeeping: None,
            are_parents_synced: false.into(),
            names: Mutex::default(),
        })
    }

    /// The same for a role, which must not wait while a file is renamed, removed or closed.
    pub(super) fn for_role(path: &Path) -> io::Result<FileDisk> {
        let disk = FileDisk::open(path)?;
        Ok(FileDisk { housekeeping: Some(Housekeeping::start(disk.folder.clone())?), ..disk })
    }

    /// Waits for the renames and removals so far.
    pub(super) fn await_names(&self) -> io::Result<()> {
        self.housekeeping.as_ref().map_or(Ok(()), |housekeeping| housekeeping.await_names())
    }

    /// The folder, once no change of this name is under way.
    fn settled(&self, name: &str) -> io::Result<&Folder> {
        self.housekeeping.iter().try_for_each(|housekeeping| housekeeping.await_name(name))?;
        Ok(&self.folder)
    }

    fn change(&self, change: Change) -> io::Result<()> {
        let Some(housekeeping) = &self.housekeeping else { return change.make(&self.folder) };
        let mut names = self.names();
        housekeeping.queue(change.clone())?;
        if let Some(names) = &mut *names {
            names.remove(&change.from);
            names.extend(change.to);
        }
        Ok(())
    }

    fn names(&self) -> MutexGuard<'_, Option<BTreeSet<String>>> {
        self.names.lock().expect("no panic under the lock")
    }
}

impl Disk for FileDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        self.folder.check_in_place()?;
        let list = || self.folder.list();
        self.housekeeping.as_ref().map_or_else(list, |housekeeping| housekeeping.as_changed(list)).map(Vec::from_iter)
    }

    fn list_prefixed(&self, prefix: &str) -> io::Result<Vec<String>> {
        self.folder.check_in_place()?;
        let mut kept = self.names();
        if kept.is_none() || self.housekeeping.is_none() {
            *kept = Some(self.list()?.into_iter().collect());
        }
        let from_prefix = kept.iter().flat_map(|all| all.range::<str, _>((Bound::Included(prefix), Bound::Unbounded)));
        Ok(from_prefix.take_while(|name| name.starts_with(prefix)).cloned().collect())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file = self.settled(name)?.open_file(name)?;
        self.names().iter_mut().for_each(|names| _ = names.insert(name.to_owned()));
        let size = file.metadata()?.len();
        Ok(Arc::new(OpenFile {
            file: Some(Arc::new(file)),
            housekeeping: self.housekeeping.clone(),
            size: size.into(),
            padded_to: size.into(),
            writeback: Writeback::new(size).into(),
        }))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        match self.settled(name)?.hold(name).map(drop) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            found => found.and_then(|()| self.remove(name))?,
        }
        self.open(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.change(Change { from: from.to_owned(), to: Some(to.to_owned()) })
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.change(Change { from: name.to_owned(), to: None })
    }

    fn birth_time(&self, name: &str) -> io::Result<Option<Duration>> {
        Ok(self
            .settled(name)?
            .hold(name)?
            .metadata()?
            .created()
            .ok()
            .and_then(|born| born.duration_since(UNIX_EPOCH).ok()))
    }

    fn sync_names(&self) -> io::Result<()> {
        self.await_names()?;
        self.folder.handle.sync_all()?;
        self.folder.check_in_place()?;
        if !self.are_parents_synced.load(Ordering::Acquire) {
            // The folder and its parents may themselves be new. One that cannot be opened was not made by this cluster.
            let parents = self.folder.path.ancestors().skip(1).take(NEW_PARENTS);
            parents.filter_map(|parent| fs::File::open(parent).ok()).try_for_each(|parent| parent.sync_all())?;
            self.are_parents_synced.store(true, Ordering::Release);
        }
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let usage = rustix::fs::fstatvfs(&self.folder.handle)?;
        Ok(usage.f_bavail * usage.f_frsize)
    }

    fn queue_depth(&self) -> usize {
        QUEUE_DEPTH
    }

    /// A device's number is unique for as long as its kernel runs, even across containers.
    fn volume(&self) -> Option<u64> {
        let boot = fs::read("/proc/sys/kernel/random/boot_id").ok()?;
        let device = self.folder.handle.metadata().ok()?.dev();
        Some(u64::from(crc32c::crc32c(&boot)) << 32 ^ device)
    }
}

impl File for OpenFile {
    fn size(&self) -> u64 {
        self.size.load(Ordering::Acquire)
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        self.write_at(bytes, self.size())?;
        self.size.fetch_add(bytes.len() as u64, Ordering::Release);
        self.writeback.take_whole_piece(self.size()).into_iter().for_each(|it| self.start_writeback(it.0, it.1));
        Ok(())
    }

    /// A sync takes half as long if it need not record that the file has grown.
    fn prepare_for(&self, length: usize) -> io::Result<()> {
        let end = self.size() + length as u64;
        if end > self.padded_to.load(Ordering::Relaxed) {
            self.write_at(&[0; PADDING_BYTES], end)?;
            self.padded_to.store(end + PADDING_BYTES as u64, Ordering::Relaxed);
        }
        Ok(())
    }

    fn extend(&self, extent: u64) -> io::Result<()> {
        self.file().set_len(extent.max(self.file().metadata()?.len()))
    }

    fn read(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let mut bytes = vec![0; length];
        self.read_into(offset, &mut bytes)?;
        Ok(bytes.into())
    }

    fn read_into(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.file().read_exact_at(into, offset)
    }

    fn read_cached(&self, offset: u64, length: usize) -> Option<Bytes> {
        let mut bytes = vec![0; length];
        if preadv2(self.file(), &mut [io::IoSliceMut::new(&mut bytes)], offset, ReadWriteFlags::NOWAIT) == Ok(length) {
            return Some(bytes.into());
        }
        fadvise(self.file(), offset, NonZero::new(length as u64), Advice::WillNeed).ok();
        None
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.file().set_len(size)?;
        self.size.store(size, Ordering::Release);
        self.writeback.truncate(size);
        Ok(())
    }

    fn start_writeback(&self, offset: u64, length: u64) {
        if let Some((file, housekeeping)) = self.file.clone().zip(self.housekeeping.as_ref()) {
            housekeeping.blocks.run(move || writeback::start(&file, (offset, length)));
        }
    }

    fn keep(&self) {
        if let Some((file, housekeeping)) = self.file.as_ref().zip(self.housekeeping.as_ref()) {
            self.writeback.keep(self.size(), file, &housekeeping.blocks);
        }
    }

    fn write_back(&self) -> io::Result<()> {
        writeback::complete(self.file())
    }

    fn sync(&self) -> io::Result<()> {
        self.writeback.note_sync(self.size());
        self.file().sync_data()
    }

    fn evict(&self) -> io::Result<()> {
        self.sync()?;
        fadvise(self.file(), 0, None, Advice::DontNeed)?;
        let Some(offset) = self.first_lost_block() else { return Ok(()) };
        // The size stays, as a write-ahead log that is too short counts as damaged. The hole takes in all of the last block.
        fallocate(
            self.file(),
            FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
            offset,
            self.size() + (1 << 20),
        )?;
        self.sync()
    }
}
