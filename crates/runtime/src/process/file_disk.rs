//! A [`Disk`] on a real file system.
//!
//! Most of what a cluster writes is never synced. Left alone, the kernel lets gigabytes of it gather and then writes them
//! at once, and for seconds every fsync of the logs waits behind that. So a growing file's writeback is started early, in pieces.

use std::{
    fs, io,
    io::ErrorKind,
    num::NonZero,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant, UNIX_EPOCH},
};

use bytes::Bytes;
use fiemap::{Fiemap, FiemapExtentFlags};
use rustix::fs::{Advice, fadvise};

use crate::{Disk, File, is_media_error};

/// How much of a file is sent to the disk at a time, and how often at most. So a storm is not slowed down by it.
const WRITEBACK_BYTES: u64 = 512 << 10;
const WRITEBACK_INTERVAL: Duration = Duration::from_millis(100);
/// How far ahead a file is padded.
const PADDING_BYTES: usize = 128 << 10;
/// How many folders above a node's own may have gained an entry on its way: the nodes', the cluster's, and its parent.
const NEW_PARENTS: usize = 3;

/// A node's folder.
pub struct FileDisk(PathBuf);

struct OpenFile {
    file: fs::File,
    size: AtomicU64,
    /// Where the zeros end that have been written beyond its size.
    padded_to: AtomicU64,
    /// How much of it is on the disk or on its way there, and since when.
    written_back: Mutex<(u64, Instant)>,
}

impl OpenFile {
    /// Starts the writeback of the next piece, if one is due. It waits for nothing and promises nothing.
    fn write_behind(&self) {
        let (written_back, since) = &mut *self.written_back.lock().expect("no panic under the lock");
        if self.size() >= *written_back + WRITEBACK_BYTES && since.elapsed() >= WRITEBACK_INTERVAL {
            // Linux starts to write the dirty pages of the range, and drops only those that were clean.
            fadvise(&self.file, *written_back, NonZero::new(WRITEBACK_BYTES), Advice::DontNeed).ok();
            *written_back += WRITEBACK_BYTES;
            *since = Instant::now();
        }
    }

    /// Where a failed writeback has left a file that is synced with a block that has no place on the disk. On ext4 such a
    /// block cannot be read until the next mount. It was never durable, so unlike a bad sector it hides nothing.
    fn first_lost_block(&self) -> Option<u64> {
        let extents = Fiemap::new(&self.file).map_while(Result::ok);
        let unplaced = extents.filter(|extent| extent.fe_flags.contains(FiemapExtentFlags::DELALLOC));
        let mut offsets = unplaced.map(|extent| extent.fe_logical).filter(|&offset| offset < self.size());
        offsets.find(|&offset| self.read(offset, 1).is_err_and(|error| is_media_error(&error)))
    }
}

impl FileDisk {
    /// Opens a folder, and makes it if there is none.
    pub fn open(path: &Path) -> io::Result<FileDisk> {
        fs::create_dir_all(path)?;
        Ok(FileDisk(path.canonicalize()?))
    }
}

impl Disk for FileDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
        let mut names = fs::read_dir(&self.0)?.map(name).collect::<io::Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file = fs::File::options().read(true).write(true).create(true).truncate(false).open(self.0.join(name))?;
        let size = file.metadata()?.len();
        Ok(Arc::new(OpenFile {
            file,
            size: size.into(),
            padded_to: size.into(),
            written_back: Mutex::new((size, Instant::now())),
        }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.0.join(from), self.0.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        match fs::remove_file(self.0.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }

    fn birth_time(&self, name: &str) -> io::Result<Option<Duration>> {
        Ok(fs::symlink_metadata(self.0.join(name))?
            .created()
            .ok()
            .and_then(|born| born.duration_since(UNIX_EPOCH).ok()))
    }

    fn sync_names(&self) -> io::Result<()> {
        // The folder and its parents may themselves be new. One that cannot be opened was not made by this cluster.
        fs::File::open(&self.0)?.sync_all()?;
        let parents = self.0.ancestors().skip(1).take(NEW_PARENTS);
        parents.filter_map(|parent| fs::File::open(parent).ok()).try_for_each(|parent| parent.sync_all())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let usage = rustix::fs::statvfs(&self.0)?;
        Ok(usage.f_bavail * usage.f_frsize)
    }

    /// A device's number is unique for as long as its kernel runs, even across containers.
    fn volume(&self) -> Option<u64> {
        let boot = fs::read("/proc/sys/kernel/random/boot_id").ok()?;
        let device = fs::metadata(&self.0).ok()?.dev();
        Some(u64::from(crc32c::crc32c(&boot)) << 32 ^ device)
    }
}

impl File for OpenFile {
    fn size(&self) -> u64 {
        self.size.load(Ordering::Acquire)
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, self.size())?;
        self.size.fetch_add(bytes.len() as u64, Ordering::Release);
        self.write_behind();
        Ok(())
    }

    /// A sync takes half as long if it need not record that the file has grown.
    fn prepare_for(&self, length: usize) -> io::Result<()> {
        let end = self.size() + length as u64;
        if end > self.padded_to.load(Ordering::Relaxed) {
            self.file.write_all_at(&[0; PADDING_BYTES], end)?;
            self.padded_to.store(end + PADDING_BYTES as u64, Ordering::Relaxed);
        }
        Ok(())
    }

    fn read(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let mut bytes = vec![0; length];
        self.file.read_exact_at(&mut bytes, offset)?;
        Ok(bytes.into())
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.file.set_len(size)?;
        self.size.store(size, Ordering::Release);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        *self.written_back.lock().expect("no panic under the lock") = (self.size(), Instant::now());
        self.file.sync_data()
    }

    fn evict(&self) -> io::Result<()> {
        self.sync()?;
        fadvise(&self.file, 0, None, Advice::DontNeed)?;
        self.first_lost_block().map_or(Ok(()), |offset| self.truncate(offset).and_then(|()| self.sync()))
    }
}
