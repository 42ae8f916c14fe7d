//! Which of a source's files of rows are still needed.
//!
//! The heap, each checkpoint and each backup that is under way hold a [`RowFile`] for every file that they read. A file that nobody
//! holds is removed by the next sweep. Nothing is removed as a process ends.

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use cutwater_runtime::File;

use super::{LogFiles, number_of};

pub(super) const KIND: &str = "rows";

/// Those of one log, by their ids.
pub(super) type RowFiles = Arc<Mutex<BTreeMap<u64, Arc<RowFile>>>>;

/// Keeps a file of rows on the disk, without keeping it open.
#[derive(Default)]
pub(crate) struct RowFile {
    pub(super) id: u64,
    pub(crate) name: String,
    size: AtomicU64,
    synced: AtomicU64,
}

/// A file of rows that is held and open.
pub(crate) type OpenRowFile = (Arc<RowFile>, Arc<dyn File>);

impl RowFile {
    pub(crate) fn note_size(&self, size: u64) {
        self.size.store(size, Relaxed);
    }

    /// Syncs the file unless so much of it is durable. No later sync saves what a failed one has lost, so that never passes for a
    /// mere lack of room.
    pub(crate) fn sync_through(&self, file: &dyn File, length: u64) -> io::Result<()> {
        if self.synced.load(Relaxed) < length {
            file.sync().map_err(io::Error::other)?;
            self.synced.fetch_max(length, Relaxed);
        }
        Ok(())
    }
}

impl LogFiles {
    /// Holds the file with this id, which need not exist yet.
    pub(crate) fn row_file(&self, id: u64) -> Arc<RowFile> {
        let new = || Arc::new(RowFile { id, name: self.name(id, KIND), ..RowFile::default() });
        self.row_files().entry(id).or_insert_with(new).clone()
    }

    /// An empty file with this id.
    pub(crate) fn create_row_file(&self, id: u64) -> io::Result<OpenRowFile> {
        let shared = self.row_file(id);
        self.disk.create(&shared.name).map(|file| (shared, file))
    }

    /// An empty file without a name, which goes as it is closed.
    pub(crate) fn create_scratch_file(&self) -> io::Result<OpenRowFile> {
        // Or two threads could open the same one.
        let (_alone, name) = (self.row_files(), format!("{}.{KIND}.draft", self.log));
        let file = self.disk.create(&name)?;
        self.disk.remove(&name)?;
        Ok((Arc::new(RowFile { name, ..RowFile::default() }), file))
    }

    /// Takes note of those that an earlier process has left. What a checkpoint names of one is durable, and it never grows again.
    pub(super) fn find_row_files(&self) -> io::Result<()> {
        for id in self.list(KIND)?.iter().filter_map(|name| number_of(name)) {
            let found = self.row_file(id);
            found.note_size(self.disk.open(&found.name)?.size());
            found.synced.store(u64::MAX, Relaxed);
        }
        Ok(())
    }

    /// Removes those that nobody holds.
    pub(crate) fn sweep_row_files(&self) -> io::Result<()> {
        self.take_unheld_row_files().iter().try_for_each(|file| self.disk.remove(&file.name))
    }

    pub(super) fn take_unheld_row_files(&self) -> Vec<Arc<RowFile>> {
        self.row_files().extract_if(.., |_, file| Arc::strong_count(file) == 1).map(|(_, file)| file).collect()
    }

    /// The size of them all.
    pub(super) fn row_file_bytes(&self) -> u64 {
        self.row_files().values().map(|file| file.size.load(Relaxed)).sum()
    }

    fn row_files(&self) -> MutexGuard<'_, BTreeMap<u64, Arc<RowFile>>> {
        self.row_files.lock().expect("no panic under the lock")
    }
}
