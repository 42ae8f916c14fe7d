//! Ends the loop in which an evaluator runs out of memory in one cut, is restarted, and comes to that cut again.
//!
//! Nothing tells a process why the last one has ended, and the kernel's kill is like any other. So one that takes much of the memory that
//! it can get, while it has yet to catch up, leaves a note. Catching up removes all notes.
//!
//! A process that finds several *starts late*: at the latest cut, where a write may have undone the cause. The cuts between the floor
//! and there are like those whose diffs have gone to the quota `history`. A cursor among them is [recomputed](crate::recompute), and
//! goes on with one merged diff.

use std::{io, time::Duration};

use cutwater_runtime::{Disk, Instant};

/// It has a note for each process: the [whole](Memory::whole) of its memory, in eight bytes.
const FILE_NAME: &str = "short-of-memory";
/// With so many, a process starts late. One may be of a process that was stopped for another reason.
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

/// Tells that of this process, if it can.
pub type Gauge = fn() -> Option<Memory>;

#[derive(Default)]
pub(crate) struct Shortage {
    pub(crate) gauge: Option<Gauge>,
    /// When to look next, unless this process has left its note.
    due: Option<Instant>,
}

impl Shortage {
    pub(crate) fn new(gauge: Gauge) -> Shortage {
        Shortage { gauge: Some(gauge), due: Some(Instant::START) }
    }

    /// Whether this process is to start late. One that has half as much memory again as those before it tries every cut.
    pub(crate) fn calls_for_late_start(&self, disk: &dyn Disk) -> io::Result<bool> {
        if disk.list_prefixed(FILE_NAME)?.is_empty() {
            return Ok(false);
        }
        let (file, own) = (disk.open(FILE_NAME)?, self.gauge.and_then(|gauge| gauge()).map_or(0, Memory::whole));
        let notes = file.read(0, file.size() as usize)?;
        let wholes = notes.as_chunks().0.iter().map(|&note| u64::from_le_bytes(note));
        Ok(wholes.filter(|&whole| own / 3 * 2 < whole).count() >= NOTES)
    }

    /// For as long as it has not caught up. Says when to call it again.
    pub(crate) fn watch(&mut self, now: Instant, disk: &dyn Disk) -> Instant {
        if self.due.is_some_and(|due| due <= now) {
            let short = self.gauge.and_then(|gauge| gauge()).filter(|it| it.used > it.whole() / SHORT_SHARE);
            let is_noted = short.is_some_and(|memory| leave_note(disk, memory).is_ok());
            self.due = (!is_noted).then_some(now + INTERVAL);
        }
        self.due.unwrap_or(Instant::NEVER)
    }

    /// It has caught up.
    pub(crate) fn end(&mut self, disk: &dyn Disk) -> io::Result<()> {
        self.due = None;
        self.gauge.map_or(Ok(()), |_| disk.remove(FILE_NAME))
    }
}

/// Only the latest notes are kept, and a torn one is not.
fn leave_note(disk: &dyn Disk, memory: Memory) -> io::Result<()> {
    let file = disk.open(FILE_NAME)?;
    let earlier = file.read(0, file.size() as usize)?;
    let mut notes = Vec::from_iter(earlier.as_chunks().0.iter().rev().take(NOTES - 1).rev().copied());
    notes.push(memory.whole().to_le_bytes());
    file.truncate(0)?;
    file.append(notes.as_flattened())
}
