//! The latest cuts that a host has seen and the latest writes that it has confirmed, with which it testifies when log servers start.
//!
//! `up` hears of a cut every second, and a gateway of each that it may serve. Each has a file of its own in the data
//! folder, written by other threads. Only the answer to a write waits for those, and not for long. So a disk that hangs or is full costs only a witness.
//! A host does not testify until it has read those files.
//!
//! A file has three slots. The first gets each change at once, which outlasts the process however slow a sync is. The other two take
//! turns, and each is synced before the other is written. So whatever a loss of power tears, the last that was synced stays.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    fs, io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use cutwater_gateway::Witness;
use cutwater_protocol::{ConfirmedWrite, Seen, SeenCut};
use cutwater_runtime::{process::Waker, record};
use cutwater_topology::Publisher;
use serde::{Deserialize, Serialize};

use crate::{
    data_dir::DataDir,
    saver::{DISK_TIMEOUT, Saver},
};

const PREFIX: &str = "seen-by-";
const SLOTS: usize = 3;
/// A slot has every third block of this size, so it can grow and shares none with another.
const BLOCK_BYTES: usize = 4096;
/// A busy gateway would otherwise keep a core writing its file.
const WRITE_INTERVAL: Duration = Duration::from_millis(2);
/// While no answer waits for them, its writes are this far apart in the long run. After a lull, a second's worth come sooner.
const UNHURRIED_INTERVAL: Duration = Duration::from_millis(20);
const UNHURRIED_BURST: Duration = Duration::from_secs(1);
/// A log's writes are kept for so many ancestries. Only the log servers can tell which of those the cluster has gone on with.
const ANCESTRIES: usize = 3;

/// What a slot has.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Notes {
    /// Rises with each change.
    serial: u64,
    cut: Option<SeenCut>,
    /// The furthest of each ancestry, in the order in which those were first seen.
    writes: BTreeMap<Publisher, Vec<ConfirmedWrite>>,
}

impl Notes {
    /// A replica that lags may tell of an earlier cut, and a former leader of an earlier write.
    fn add(&mut self, seen: Seen) {
        match seen {
            Seen::Cut(cut) => self.cut = self.cut.filter(|had| had.is_after(cut)).or(Some(cut)),
            Seen::Write(write) => {
                let writes = self.writes.entry(write.log).or_default();
                match writes.iter_mut().find(|had| had.ancestry == write.ancestry) {
                    Some(had) if had.entry > write.entry => {}
                    Some(had) => *had = write,
                    None => writes.push(write),
                }
                writes.drain(..writes.len().saturating_sub(ANCESTRIES));
            }
        }
    }

    /// Leaves only the serial.
    fn take(&mut self) -> Notes {
        std::mem::replace(self, Notes { serial: self.serial, ..Notes::default() })
    }

    fn into_seen(self) -> impl Iterator<Item = Seen> {
        self.cut.map(Seen::Cut).into_iter().chain(self.writes.into_values().flatten().map(Seen::Write))
    }
}

/// Reads the files of every witness in a folder, on a thread of its own, and tries until that succeeds.
pub struct Reader {
    thread: Arc<Saver<()>>,
    found: Arc<Mutex<Vec<Notes>>>,
    /// When to warn of a read that nothing waits for, unless it has ended.
    overdue: Option<Instant>,
}

impl Reader {
    pub fn start(data: &DataDir) -> io::Result<Reader> {
        let found = Arc::<Mutex<Vec<Notes>>>::default();
        let (folder, result) = (data.0.clone(), found.clone());
        let thread = Saver::start(move |()| {
            let seen = read_all(&folder).context("this host cannot tell the log servers which cuts it has seen")?;
            *result.lock().expect("no thread panics") = seen;
            Ok(())
        })?;
        Ok(Reader { thread, found, overdue: None })
    }

    /// Begins a read, and waits for it as [`Saver::save`] does.
    pub fn read(&self) {
        self.thread.save(());
    }

    /// The cuts that the last read has found, once it has succeeded.
    pub fn found(&self) -> Option<Vec<SeenCut>> {
        self.thread
            .is_saved()
            .then(|| self.found.lock().expect("no thread panics").iter().filter_map(|it| it.cut).collect())
    }

    /// The writes that the last read to succeed has found. It begins another unless one is under way, and does not wait.
    pub fn writes(&mut self) -> BTreeSet<ConfirmedWrite> {
        if self.thread.is_saved() {
            self.thread.save_later(());
            self.overdue = Some(Instant::now() + DISK_TIMEOUT);
        } else if self.overdue.take_if(|at| Instant::now() >= *at).is_some() {
            tracing::warn!("the disk has taken over {DISK_TIMEOUT:?} to give what this host has seen");
        }
        self.found
            .lock()
            .expect("no thread panics")
            .iter()
            .flat_map(|it| it.writes.values().flatten().cloned())
            .collect()
    }
}

/// What all the witnesses in a folder have noted. This waits for the disk.
pub fn seen_in(folder: &Path) -> Result<Vec<Seen>> {
    Ok(read_all(folder)?.into_iter().flat_map(Notes::into_seen).collect())
}

fn read_all(folder: &Path) -> Result<Vec<Notes>> {
    let failure = |path: &Path| format!("cannot read {}", path.display());
    let paths = files(folder).with_context(|| failure(folder))?.into_iter().map(|name| folder.join(name));
    paths.map(|path| read(&path).with_context(|| failure(&path))).collect()
}

/// The names of the witnesses' files.
pub fn files(folder: &Path) -> io::Result<Vec<String>> {
    let entries = fs::read_dir(folder)?.collect::<io::Result<Vec<_>>>()?;
    let names = entries.iter().filter_map(|entry| entry.file_name().into_string().ok());
    Ok(names.filter(|name| name.starts_with(PREFIX)).collect())
}

/// Writes the file of one witness.
pub struct Recorder {
    /// What the writing thread has yet to take. Its serial counts all calls of [`Witness::note`].
    unwritten: Arc<Mutex<Notes>>,
    /// That serial, as of the last sync.
    synced: Arc<AtomicU64>,
    is_hurried: Arc<AtomicBool>,
    writer: Arc<Saver<()>>,
}

/// The notes of a file, as they are in a slot.
struct Encoded {
    file: Arc<fs::File>,
    bytes: Vec<u8>,
}

/// Keeps the first slot of a file.
struct SlotWriter {
    path: PathBuf,
    /// All that this process has seen, and what the file had when it was opened.
    notes: Notes,
    file: Option<Arc<fs::File>>,
}

impl SlotWriter {
    /// After a failure, or if the file has been deleted, it is opened and read anew.
    fn add(&mut self, new: Notes) -> io::Result<Encoded> {
        new.into_seen().for_each(|seen| self.notes.add(seen));
        let file = match self.file.take() {
            Some(file) if file.metadata()?.nlink() > 0 => file,
            _ => {
                let had = read(&self.path)?;
                let own = std::mem::replace(&mut self.notes, had);
                self.notes.serial = self.notes.serial.max(own.serial);
                own.into_seen().for_each(|seen| self.notes.add(seen));
                open(&self.path)?.into()
            }
        };
        self.notes.serial += 1;
        let bytes = encode(&self.notes);
        write(&file, 0, &bytes)?;
        self.file = Some(file.clone());
        Ok(Encoded { file, bytes })
    }
}

/// Keeps the two other slots.
struct SlotSyncer {
    path: PathBuf,
    /// The file that it has last synced, and the slot whose turn it is.
    next: Option<(Arc<fs::File>, usize)>,
}

impl SlotSyncer {
    fn sync(&mut self, Encoded { file, bytes }: &Encoded) -> io::Result<()> {
        let slot = match self.next.take() {
            Some((last, slot)) if Arc::ptr_eq(&last, file) => slot,
            _ => {
                // The file may be new, or an earlier process may have ended within a sync.
                file.sync_all()?;
                fs::File::open(self.path.parent().expect("it is in the data folder"))?.sync_all()?;
                let [_, one, other] = read_slots(&self.path)?;
                if one.serial <= other.serial { 1 } else { 2 }
            }
        };
        write(file, slot, bytes)?;
        file.sync_data()?;
        self.next = Some((file.clone(), SLOTS - slot));
        Ok(())
    }
}

impl Recorder {
    /// Starts its threads, which use the `waker` after each sync.
    pub fn start(data: &DataDir, witness: &str, waker: Option<Waker>) -> io::Result<Recorder> {
        let path = data.0.join(format!("{PREFIX}{witness}"));
        let (unwritten, synced) = (Arc::<Mutex<Notes>>::default(), Arc::<AtomicU64>::default());
        let (slots, progress) = (RefCell::new(SlotSyncer { path: path.clone(), next: None }), synced.clone());
        let syncer = start_thread(move |(notes, number): &(Encoded, u64)| {
            slots.borrow_mut().sync(notes)?;
            progress.store(*number, Ordering::Release);
            waker.iter().for_each(Waker::wake);
            Ok(())
        })?;
        let (slot, news) = (RefCell::new(SlotWriter { path, notes: Notes::default(), file: None }), unwritten.clone());
        let is_hurried = Arc::new(AtomicBool::new(true));
        let (hurry, turn) = (is_hurried.clone(), Cell::new(Instant::now()));
        let writer = start_thread(move |()| {
            let new = news.lock().expect("no thread panics").take();
            let number = new.serial;
            syncer.save_later((slot.borrow_mut().add(new)?, number));
            thread::sleep(pause(&turn, Instant::now(), hurry.load(Ordering::Relaxed)));
            Ok(())
        })?;
        Ok(Recorder { unwritten, synced, is_hurried, writer })
    }
}

/// How long to pause after a write. `turn` is when the next would be due, had none come ahead of its turn.
fn pause(turn: &Cell<Instant>, now: Instant, is_hurried: bool) -> Duration {
    turn.set(if is_hurried { now } else { turn.get().max(now) + UNHURRIED_INTERVAL });
    (turn.get() - now).saturating_sub(UNHURRIED_BURST).max(WRITE_INTERVAL)
}

impl Witness for Recorder {
    fn note(&self, seen: Seen) -> u64 {
        let mut notes = self.unwritten.lock().expect("no thread panics");
        if notes.cut.is_none() && notes.writes.is_empty() {
            self.writer.save_later(());
        }
        notes.add(seen);
        notes.serial += 1;
        notes.serial
    }

    fn synced(&self) -> u64 {
        self.synced.load(Ordering::Acquire)
    }

    fn set_hurried(&self, is_hurried: bool) {
        self.is_hurried.store(is_hurried, Ordering::Relaxed);
    }
}

fn start_thread<T: Send + Sync + 'static>(
    note: impl Fn(&T) -> io::Result<()> + Send + 'static,
) -> io::Result<Arc<Saver<T>>> {
    Saver::start(move |seen| {
        note(seen).unwrap_or_else(|error| tracing::debug!(%error, "what was seen cannot be noted"));
        Ok(())
    })
}

fn open(path: &Path) -> io::Result<fs::File> {
    fs::File::options().write(true).create(true).truncate(false).open(path)
}

fn encode(notes: &Notes) -> Vec<u8> {
    let mut bytes = Vec::new();
    record::put_value(&mut bytes, notes);
    bytes
}

fn write(file: &fs::File, slot: usize, bytes: &[u8]) -> io::Result<()> {
    let mut blocks = (slot..).step_by(SLOTS).zip(bytes.chunks(BLOCK_BYTES));
    blocks.try_for_each(|(block, bytes)| file.write_all_at(bytes, (block * BLOCK_BYTES) as u64))
}

fn read(path: &Path) -> io::Result<Notes> {
    Ok(read_slots(path)?.into_iter().max_by_key(|notes| notes.serial).expect("there are slots"))
}

/// A slot that is damaged counts as empty, as no wait would bring its notes back.
fn read_slots(path: &Path) -> io::Result<[Notes; SLOTS]> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        bytes => bytes?,
    };
    Ok(std::array::from_fn(|slot| {
        let slot = Vec::from_iter(bytes.chunks(BLOCK_BYTES).skip(slot).step_by(SLOTS)).concat();
        record::read_next(&mut &slot[..], slot.len()).and_then(|payload| record::value(&payload)).unwrap_or_default()
    }))
}

#[cfg(test)]
mod tests {
    use cutwater_protocol::{Ancestry, ClusterId, EntryId, History, Position};
    use cutwater_runtime::NodeId;
    use cutwater_topology::SourceId;

    use super::*;

    #[test]
    fn only_a_lasting_stream_of_notes_that_nobody_awaits_is_written_less_often() {
        let mut now = Instant::now();
        let turn = Cell::new(now);
        let mut pauses = |lull, count, is_hurried| {
            now += Duration::from_secs(lull);
            let all = (0..count).map(|_| {
                let pause = pause(&turn, now, is_hurried);
                now += pause;
                pause
            });
            all.max().unwrap()
        };
        assert_eq!([pauses(0, 50, false), pauses(0, 500, false)], [WRITE_INTERVAL, UNHURRIED_INTERVAL]);
        assert_eq!([pauses(2, 50, false), pauses(0, 500, true)], [WRITE_INTERVAL; 2]);
    }

    #[test]
    fn slots_of_many_blocks_leave_each_other_whole() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("seen");
        let ancestry = Arc::new(Ancestry::new(ClusterId(1), NodeId(0), &History::default()));
        let mut slots: [Notes; SLOTS] = Default::default();
        for (serial, (slot, sources)) in (1..).zip([(0, 1), (1, 2000), (2, 900), (0, 3000), (1, 2)]) {
            slots[slot] = Notes { serial, ..Notes::default() };
            for log in (0..sources).map(SourceId).map(Publisher::Source) {
                let (entry, ancestry) = (EntryId { term: 1, index: serial }, ancestry.clone());
                slots[slot].add(Seen::Write(ConfirmedWrite { log, entry, position: Position(serial), ancestry }));
            }
            write(&open(&path).unwrap(), slot, &encode(&slots[slot])).unwrap();
            assert!(read_slots(&path).unwrap() == slots && read(&path).unwrap() == slots[slot]);
        }
    }
}
