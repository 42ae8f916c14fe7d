//! Ends the loop in which an evaluator runs out of memory in one cut, is restarted, and comes to that cut again.
//!
//! Nothing tells a process why the last one has ended, and the kernel's kill is like any other. So one that takes much of the memory that
//! it can get, while it has yet to catch up, leaves a note, with a count of the [ends](Reading::ends) for lack of memory so far. The next
//! process keeps that note only if the count has risen. Catching up removes all notes.
//!
//! A process that finds several *starts late*: at the latest cut, where a write may have undone the cause. The cuts between the floor
//! and there are like those whose diffs have gone to the quota `history`. A cursor among them is [recomputed](crate::recompute), and
//! goes on with one merged diff. The registry is told of them, so that a failure there takes back no later cut. The operator's
//! evaluator still reads their gaps, as its readers go on within those.

use std::{io, time::Duration};

use cutwater_runtime::{Disk, Instant, decode, encode};
use serde::{Deserialize, Serialize};

/// It has a [`Note`] for each process.
const FILE_NAME: &str = "short-of-memory";
/// With so many, a process starts late. One may be of a process that was stopped as another ran out of memory.
const NOTES: usize = 2;
/// A process is short once it uses all that it can get divided by this. A table that doubles takes thrice its size, and a limit counts reserves too.
const SHORT_SHARE: u64 = 4;
const INTERVAL: Duration = Duration::from_millis(20);

/// The memory of a process, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct Memory {
    /// What it has.
    pub used: u64,
    /// How much more it could get.
    pub spare: u64,
}

impl Memory {
    fn whole(self) -> u64 {
        self.used.saturating_add(self.spare)
    }
}

/// What a process finds out about itself.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    /// Its memory.
    pub memory: Memory,
    /// A count that rises when a process of this node ends for lack of memory. It may also rise for other processes of the host.
    pub ends: u64,
}

/// Tells that of this process, if it can.
pub type Gauge = fn() -> Option<Reading>;

/// What a process has read when it was short.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Note {
    whole: u64,
    ends: u64,
}

#[derive(Default)]
pub(crate) struct Shortage {
    pub(crate) gauge: Option<Gauge>,
    /// The notes of the latest processes that have ended for lack of memory.
    earlier: Vec<Note>,
    own: Option<Note>,
    /// When to look next, unless it has caught up.
    due: Option<Instant>,
}

impl Shortage {
    /// Drops the last note if its process has ended for another reason, or has only loaded again. A torn file has no notes.
    pub(crate) fn recover(gauge: Gauge, disk: &dyn Disk) -> io::Result<Shortage> {
        let mut shortage = Shortage { gauge: Some(gauge), due: Some(Instant::START), ..Shortage::default() };
        if !disk.list_prefixed(FILE_NAME)?.is_empty() {
            let (file, ends) = (disk.open(FILE_NAME)?, gauge().map_or(0, |it| it.ends));
            let mut notes: Vec<Note> = decode(&file.read(0, file.size() as usize)?).unwrap_or_default();
            notes.retain(|note| note.ends < ends);
            shortage.earlier = notes.split_off(notes.len().saturating_sub(NOTES));
            // On a full disk the file is left empty, which only costs some more attempts.
            _ = shortage.write(disk, None);
        }
        Ok(shortage)
    }

    /// Whether this process is to start late. One that has half as much memory again as those before it tries every cut.
    pub(crate) fn calls_for_late_start(&self) -> bool {
        let own = self.read().map_or(0, |it| it.memory.whole());
        self.earlier.iter().filter(|note| own / 3 * 2 < note.whole).count() >= NOTES
    }

    /// For as long as it has not caught up. Says when to call it again. Its note follows the count, as an end that it outlives is another's.
    pub(crate) fn watch(&mut self, now: Instant, disk: &dyn Disk) -> Instant {
        if self.due.is_some_and(|due| due <= now) {
            self.due = Some(now + INTERVAL);
            if let Some(Reading { memory, ends }) = self.read()
                && self.own.map_or(memory.used > memory.whole() / SHORT_SHARE, |own| own.ends != ends)
                && let note = Some(Note { whole: memory.whole(), ends })
                && self.write(disk, note).is_ok()
            {
                self.own = note;
            }
        }
        self.due.unwrap_or(Instant::NEVER)
    }

    /// It has caught up.
    pub(crate) fn end(&mut self, disk: &dyn Disk) -> io::Result<()> {
        self.due = None;
        self.gauge.map_or(Ok(()), |_| disk.remove(FILE_NAME))
    }

    fn read(&self) -> Option<Reading> {
        self.gauge.and_then(|gauge| gauge())
    }

    fn write(&self, disk: &dyn Disk, own: Option<Note>) -> io::Result<()> {
        let (file, notes) = (disk.open(FILE_NAME)?, encode(&Vec::from_iter(self.earlier.iter().chain(&own))));
        file.truncate(0)?;
        file.append(&notes)
    }
}
