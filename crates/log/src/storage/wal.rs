//! The write-ahead log that all logs of a server share, so that one fsync serves them all.
//!
//! It does group commit: records gather in a buffer while the batch before them is written and synced on another
//! thread. A failed write or sync stops the node, since nobody can tell what the disk then holds (Rebello et al., "Can
//! Applications Recover from fsync Failures?", 2020).
//!
//! A checkpoint starts a new file, and rewrites to it each log's vote and unarchived entries. The older files are
//! removed once that file and the archives are durable.
//!
//! Damage is told from a torn batch by [each file](wal_file) itself, and an end that was zeroed by the [`durable_length`].

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Mutex},
    time::Duration,
};

use cutwater_runtime::{Disk, File, Instant, Io, Job, record};
use cutwater_topology::Publisher;

use super::{
    EntryRange, LogFiles, Vote, WalEnd, durable_length, number_of, side_by_side, survey,
    wal_file::{self, WalFile},
};

pub(super) const KIND: &str = "ahead";
/// The file of a start's checkpoint, until it is durable. So however many starts fail, they leave one file.
pub(super) const DRAFT: &str = "all.draft";
/// The file that the next checkpoint will take.
const NEXT: &str = "all.next.draft";
/// A range is divided into records that end with the entry that takes them to this size.
const RECORD_BYTES: usize = cutwater_runtime::mib(1);
/// Most batches are smaller than this, and their buffer need not grow.
const USUAL_BATCH_BYTES: usize = 8 << 10;
/// A checkpoint is due once this much has been written since the last.
const FILE_BYTES: usize = cutwater_runtime::mib(64);
/// No more entries are taken on while this much waits for the disk.
const BACKLOG_BYTES: usize = cutwater_runtime::mib(256);
/// A disk is slow if a batch takes this long.
const SLOW: Duration = Duration::from_secs(1);
/// It has stalled if a batch goes on for this long after other disks have done the same work.
const STALLED: Duration = Duration::from_secs(2);

/// The first batch of a file also syncs its folder, and that folder's parents.
const SYNCS_OF_A_FIRST_BATCH: u32 = 5;

/// A log sequence number, which identifies a write. Writes become durable in the order of their LSNs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Lsn(u64);

pub(crate) struct Wal {
    files: LogFiles,
    /// The file and the record of its durable length, once the first checkpoint is complete.
    file: Option<Arc<Mutex<WalFile>>>,
    lengths: Option<Arc<dyn File>>,
    number: u64,
    buffer: Vec<u8>,
    /// How much has been written since the last checkpoint.
    bytes_since_checkpoint: usize,
    written: Lsn,
    durable: Lsn,
    /// Where that is in the files. Until the first checkpoint, it is where the last process has left them.
    end: WalEnd,
    syncing: Option<Job<io::Result<(Lsn, WalEnd)>>>,
    /// When the latest batch was started.
    started: Instant,
    /// How long the last batch that has ended took.
    last_took: Duration,
    /// Whether the file has yet to get a batch, and so its name may not be durable.
    is_new: bool,
    /// Whether the latest batch that was started is the first of its file, and whether the one before it was.
    is_first: bool,
    last_was_first: bool,
    /// Since when, during this batch, other servers are known to have committed what this disk lacks.
    outrun_since: Option<Instant>,
    checkpoint: Checkpoint,
    /// Whether records that had been durable could not be replayed.
    is_damaged: bool,
}

enum Checkpoint {
    /// With the file for the next, which a start has yet to make.
    Done(Option<WalFile>),
    /// The new file is not durable until this LSN is. These archives are then to be synced.
    Rewriting(Lsn, Vec<Arc<dyn File>>),
    RemovingOldFiles(Job<io::Result<WalFile>>),
}

impl Wal {
    /// What the names of its files begin with.
    pub(crate) const NAME: &str = "all";

    /// Whether a file of this name is part of a write-ahead log.
    pub(crate) fn owns(name: &str) -> bool {
        name.split('.').next() == Some(Wal::NAME) && name.ends_with(KIND)
    }

    /// Removes each file that only repeats the start of the one before it, and so adds nothing to a replay. Every start of
    /// version 0.2.0 that failed left one, until there was no room for another.
    pub(crate) fn remove_repeats(disk: &dyn Disk) -> io::Result<()> {
        let mut kept: Option<Arc<dyn File>> = None;
        let names = disk.list()?;
        for name in names.iter().filter(|name| Wal::owns(name)) {
            let (file, is_recorded) = (disk.open(name)?, names.contains(&length_file_of(name)));
            match &kept {
                Some(kept) if !is_recorded && starts_with(&**kept, &*file)? => disk.remove(name)?,
                _ => kept = Some(file),
            }
        }
        Ok(())
    }

    /// Calls `replay` with every valid record on the disk, and starts a new file after them.
    pub(crate) fn recover(
        disk: Arc<dyn Disk>,
        mut replay: impl FnMut(Publisher, Vote, EntryRange) -> io::Result<()>,
    ) -> io::Result<Wal> {
        let files = LogFiles::new(disk, Wal::NAME.to_owned());
        let (recorded, mut replayed, mut is_damaged) = (durable_length::read_all(&files)?, BTreeMap::new(), false);
        let length_files = files.list(durable_length::KIND)?;
        for name in files.list(KIND)? {
            let found = wal_file::replay(&*files.disk, &name, &mut replay)?;
            let has_lost_its_start = found.extent.is_none() && length_files.contains(&length_file_of(&name));
            if found.is_damaged {
                files.set_tail_aside(&name, &*files.disk.open(&name)?, found.valid_bytes)?;
            }
            is_damaged |= found.is_damaged || has_lost_its_start;
            replayed.extend(number_of(&name).map(|number| (number, found.valid_bytes)));
        }
        is_damaged |= durable_length::shows_loss(&recorded, &replayed);
        let number = replayed.keys().chain(recorded.keys()).max().map_or(0, |last| last + 1);
        Ok(Wal {
            files,
            file: None,
            lengths: None,
            number,
            buffer: Vec::new(),
            bytes_since_checkpoint: 0,
            written: Lsn(0),
            durable: Lsn(0),
            end: recorded.into_values().next_back().unwrap_or_default(),
            syncing: None,
            started: Instant::START,
            last_took: Duration::ZERO,
            is_new: false,
            is_first: false,
            last_was_first: false,
            outrun_since: None,
            checkpoint: Checkpoint::Done(None),
            is_damaged,
        })
    }

    /// Records it if the replay has met damage, or has found no file though the folder `has_run`. The first checkpoint leaves no trace of that.
    /// Returns whether it has.
    pub(crate) fn note_damage(&self, has_run: bool) -> io::Result<bool> {
        let is_gone = has_run && self.number == 0;
        if self.is_damaged || is_gone {
            survey::note_damage(&*self.files.disk, Wal::NAME).map(|()| true)
        } else {
            Ok(false)
        }
    }

    /// Completes the first checkpoint, which the caller has written, and blocks until it is durable. What a killed
    /// process had written may not be durable yet, and a replica must not acknowledge it until it is. The `writer` is a random number.
    pub(crate) fn finish_first_checkpoint(&mut self, writer: u64, archives: &[Arc<dyn File>]) -> io::Result<()> {
        let mut file = WalFile::create(&*self.files.disk, DRAFT)?;
        let length = file.commit(std::mem::take(&mut self.buffer))?;
        self.durable = self.written;
        self.bytes_since_checkpoint = 0;
        let (disk, name) = (&self.files.disk, self.files.name(self.number, KIND));
        side_by_side(&**disk, archives, |archive| archive.sync())?;
        let lengths = durable_length::create(&self.files, self.number)?;
        // A start that finds no room must fail while its file is still a draft.
        lengths.prepare_for(1)?;
        disk.rename(DRAFT, &name)?;
        disk.sync_names().inspect_err(|_| drop(disk.remove(&name)))?;
        self.end = WalEnd { writer: Some(writer), file: self.number, length };
        durable_length::commit(&*lengths, self.end)?;
        remove_files_before(&self.files, self.number)?;
        self.checkpoint = Checkpoint::Done(Some(WalFile::create(&**disk, NEXT)?));
        (self.file, self.lengths) = (Some(Arc::new(file.into())), Some(lengths));
        Ok(())
    }

    /// Adds a log's vote and any number of its entries to the next batch.
    pub(crate) fn write(&mut self, log: Publisher, vote: Vote, range: &EntryRange) -> Lsn {
        if self.buffer.is_empty() {
            self.buffer.extend(wal_file::marker());
        }
        let before = self.buffer.len();
        let mut after = range.after;
        let mut rest = &range.entries[..];
        loop {
            let mut weight = 0;
            let full = rest.iter().position(|entry| {
                weight += entry.weight();
                weight >= RECORD_BYTES
            });
            let entries = rest.split_off(..full.map_or(rest.len(), |at| at + 1)).expect("a part of the whole");
            record::put_value(&mut self.buffer, &(log, vote, after, entries));
            let Some(last) = entries.last().filter(|_| !rest.is_empty()) else { break };
            after.term = last.term;
            after.index += entries.len() as u64;
        }
        self.bytes_since_checkpoint += self.buffer.len() - before;
        self.written.0 += 1;
        self.written
    }

    /// All writes up to this one are on the disk.
    pub(crate) fn durable(&self) -> Lsn {
        self.durable
    }

    /// Where the last of those ends.
    pub(crate) fn end(&self) -> WalEnd {
        self.end
    }

    pub(crate) fn is_full(&self) -> bool {
        self.buffer.len() >= BACKLOG_BYTES
    }

    /// Whether the last batch was slow, or the one that is under way is.
    pub(crate) fn is_slow(&self, now: Instant) -> bool {
        self.last_took.max(self.waited(now)) >= SLOW
    }

    /// For how long a batch has been under way.
    pub(crate) fn waited(&self, now: Instant) -> Duration {
        if self.syncing.is_some() { now - self.started } else { Duration::ZERO }
    }

    /// Whether a batch has been under way for far longer than its syncs would have taken in the one before it.
    pub(crate) fn is_hung(&self, now: Instant) -> bool {
        let syncs = if self.is_first && !self.last_was_first { SYNCS_OF_A_FIRST_BATCH } else { 1 };
        self.waited(now) >= STALLED.max(2 * syncs * self.last_took)
    }

    /// Whether the disk has stalled, given whether it `is_outrun`: whether two other servers have committed what it lacks.
    /// Disks that are all slow outrun one another by as long as a batch takes, so that does not count.
    pub(crate) fn has_stalled(&mut self, now: Instant, is_outrun: bool) -> bool {
        if !is_outrun || self.syncing.is_none() {
            return false;
        }
        let allowed = if self.is_full() { STALLED } else { STALLED.max(2 * self.last_took) };
        now - *self.outrun_since.get_or_insert(now) >= allowed
    }

    /// Whether to start a checkpoint: if the file is long, or if it is `time` and there is anything to drop. A disk that
    /// was slow gets one even if there is not, which shows whether it still is.
    pub(crate) fn wants_checkpoint(&self, time: bool) -> bool {
        let is_due = self.bytes_since_checkpoint >= FILE_BYTES
            || time && (self.bytes_since_checkpoint > 0 || self.last_took >= SLOW);
        is_due && matches!(self.checkpoint, Checkpoint::Done(Some(_)))
    }

    /// Starts a new file, into which `rewrite` writes all that is not in the archives. It returns their unsynced files.
    pub(crate) fn checkpoint(
        &mut self,
        rewrite: impl FnOnce(&mut Wal) -> io::Result<Vec<Arc<dyn File>>>,
    ) -> io::Result<()> {
        let Checkpoint::Done(next @ Some(_)) = &mut self.checkpoint else { panic!("a checkpoint is under way") };
        (self.file, self.is_new) = (next.take().map(|file| Arc::new(file.into())), true);
        self.number += 1;
        self.files.disk.rename(NEXT, &self.files.name(self.number, KIND))?;
        self.lengths = Some(durable_length::create(&self.files, self.number)?);
        let archives = rewrite(self)?;
        self.checkpoint = Checkpoint::Rewriting(self.written, archives);
        self.bytes_since_checkpoint = 0;
        Ok(())
    }

    /// Collects the results of the jobs on other threads.
    pub(crate) fn collect(&mut self, io: &mut dyn Io) -> io::Result<()> {
        if let Some(synced) = self.syncing.as_mut().and_then(Job::finished) {
            (self.durable, self.end) = synced?;
            self.syncing = None;
            (self.last_took, self.outrun_since) = (io.now() - self.started, None);
        }
        match &mut self.checkpoint {
            Checkpoint::Rewriting(lsn, archives) if *lsn <= self.durable => {
                let files = self.files.clone();
                let number = self.number;
                let archives = std::mem::take(archives);
                self.checkpoint =
                    Checkpoint::RemovingOldFiles(Job::start(io, move || remove_old_files(&files, number, &archives)));
            }
            Checkpoint::RemovingOldFiles(job) => {
                if let Some(next) = job.finished().transpose()? {
                    self.checkpoint = Checkpoint::Done(Some(next));
                }
            }
            Checkpoint::Rewriting(..) | Checkpoint::Done(_) => {}
        }
        Ok(())
    }

    /// Starts the next batch on its way, unless one is still under way.
    pub(crate) fn flush(&mut self, io: &mut dyn Io) {
        if self.syncing.is_some() || self.buffer.is_empty() {
            return;
        }
        let (file, lengths) = self.file.clone().zip(self.lengths.clone()).expect("the first checkpoint is complete");
        let batch = std::mem::replace(&mut self.buffer, Vec::with_capacity(USUAL_BATCH_BYTES));
        let (lsn, writer, number) = (self.written, self.end.writer, self.number);
        let disk = self.files.disk.clone();
        let is_first = std::mem::take(&mut self.is_new);
        (self.started, self.last_was_first, self.is_first) = (io.now(), self.is_first, is_first);
        self.syncing = Some(Job::start(io, move || {
            if is_first {
                disk.sync_names()?;
            }
            let length = file.lock().expect("no panic under the lock").commit(batch)?;
            let end = WalEnd { writer, file: number, length };
            durable_length::commit(&*lengths, end).map(|()| (lsn, end))
        }));
    }
}

fn length_file_of(name: &str) -> String {
    name.replace(KIND, durable_length::KIND)
}

fn starts_with(file: &dyn File, start: &dyn File) -> io::Result<bool> {
    for offset in (0..start.size()).step_by(RECORD_BYTES) {
        let length = RECORD_BYTES.min((start.size() - offset) as usize);
        if start.size() > file.size() || file.read(offset, length)? != start.read(offset, length)? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Makes the archives durable, and then removes the files before the one with this number. Returns the file for the next checkpoint.
fn remove_old_files(files: &LogFiles, number: u64, archives: &[Arc<dyn File>]) -> io::Result<WalFile> {
    archives.iter().try_for_each(|archive| archive.sync())?;
    files.disk.sync_names()?;
    remove_files_before(files, number)?;
    WalFile::create(&*files.disk, NEXT)
}

fn remove_files_before(files: &LogFiles, number: u64) -> io::Result<()> {
    let names = [files.list(KIND)?, files.list(durable_length::KIND)?].concat();
    let current = files.name(number, "");
    names.iter().filter(|&name| *name < current).try_for_each(|name| files.disk.remove(name))
}
