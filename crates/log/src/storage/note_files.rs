//! The two files in which a server notes what it has heard of other logs, as a witness.
//!
//! A note is appended at once, so that it outlasts the process, and another thread syncs it. The files take turns, so one keeps its
//! notes while the other begins anew. A disk that fails costs only the witness: what is damaged counts as missing.

use std::{io, sync::Arc};

use cutwater_runtime::{Disk, File, Io, Job, record};
use serde::{Serialize, de::DeserializeOwned};

/// The other file has its turn once one has grown by this size.
const GROWTH_BYTES: u64 = 64 << 10;

pub(crate) struct NoteFiles {
    names: [&'static str; 2],
    /// The one whose turn it is, and the size at which that ends.
    file: Option<(Arc<dyn File>, u64)>,
    /// What has changed since the last sync began.
    has_new_note: bool,
    has_new_file: bool,
    syncing: Option<Job<io::Result<()>>>,
}

impl NoteFiles {
    pub(crate) fn new(names: [&'static str; 2]) -> Self {
        NoteFiles { names, file: None, has_new_note: false, has_new_file: false, syncing: None }
    }

    /// The notes of both.
    pub(crate) fn read<T: DeserializeOwned>(&self, disk: &dyn Disk) -> Vec<T> {
        self.names.iter().filter_map(|name| notes_in(disk, name)).flatten().collect()
    }

    /// Appends notes that are greater than all before. A new file begins with `all` that still count instead. After a failed write
    /// or sync, as on a full disk, the next call begins one.
    pub(crate) fn append<T: Serialize + DeserializeOwned + Ord>(
        &mut self,
        disk: &dyn Disk,
        new: &[T],
        all: impl FnOnce() -> Vec<T>,
    ) {
        self.has_new_note = true;
        self.file = match self.file.take().filter(|(file, end)| file.size() < *end) {
            Some((file, end)) => file.append(&encode(new)).ok().map(|()| (file, end)),
            None => {
                self.has_new_file = true;
                let last_in = |name: &&str| notes_in::<T>(disk, name)?.into_iter().max();
                let (older, bytes) = (std::cmp::min_by_key(self.names[0], self.names[1], last_in), encode(&all()));
                let end = 2 * bytes.len() as u64 + GROWTH_BYTES;
                disk.create(older).and_then(|file| file.append(&bytes).map(|()| (file, end))).ok()
            }
        };
    }

    /// Begins to make them durable, unless they are, or a sync is under way.
    pub(crate) fn sync(&mut self, io: &mut dyn Io) {
        if let Some(synced) = self.syncing.as_mut().and_then(Job::finished) {
            self.syncing = None;
            self.file.take_if(|_| synced.is_err());
        }
        if self.has_new_note
            && self.syncing.is_none()
            && let Some((file, _)) = self.file.clone()
        {
            let (disk, is_new) = (io.disk(), self.has_new_file);
            (self.has_new_note, self.has_new_file) = (false, false);
            let sync = move || file.sync().and_then(|()| if is_new { disk.sync_names() } else { Ok(()) });
            self.syncing = Some(Job::start(io, sync));
        }
    }
}

fn notes_in<T: DeserializeOwned>(disk: &dyn Disk, name: &str) -> Option<Vec<T>> {
    let file = disk.list().ok()?.iter().any(|found| found == name).then(|| disk.open(name))?.ok()?;
    let mut scan = record::Scan::new(&*file);
    Some(std::iter::from_fn(|| scan.next_value().ok()).collect())
}

fn encode(notes: &[impl Serialize]) -> Vec<u8> {
    let mut bytes = Vec::new();
    notes.iter().for_each(|note| record::put_value(&mut bytes, note));
    bytes
}
