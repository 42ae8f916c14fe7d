//! Holds the rows of a load until it has come whole, on disk if they are many.
//!
//! A load comes as the inputs' snapshots and the deltas since, and only their net effect may count against the program's memory.
//!
//! The evaluation gets what has [spilled](SpillingTally) a part at a time, as fast as it takes them.

use std::{
    ops::{Deref, DerefMut},
    time::Duration,
};

use cutwater_engine::DeltaRules;
use cutwater_protocol::Cut;
use cutwater_runtime::{Disk, Fatal, Instant, Io, kib, mib};
use cutwater_stream::{Arrival, Delta, SpillingTally};

use crate::runner::{Pulse, Runner};

/// Rows go to the disk once they take the program's memory divided by this, or as much as these bounds allow.
const MEMORY_SHARE: u64 = 8;
const LEAST_HELD_BYTES: usize = kib(1024);
const MOST_HELD_BYTES: usize = mib(512);

/// While the rows of a large load go into the tables, the memory that held them is released this often. After a restart of the
/// cluster all programs load at once, and each would otherwise take 1.8 times its size.
const RELEASE_INTERVAL: Duration = Duration::from_millis(200);

/// For the rows of a load of a program that has this much memory.
pub(crate) fn tally_for_load(memory: u64) -> SpillingTally {
    SpillingTally::new(((memory / MEMORY_SHARE) as usize).clamp(LEAST_HELD_BYTES, MOST_HELD_BYTES))
}

/// A runner, and the rows that wait for it. What does not concern those goes straight to the runner.
pub(crate) struct Staging {
    inner: Runner,
    /// Whether the first cut has yet to come.
    is_loading: bool,
    rows: SpillingTally,
    /// The cut that has come whole, while its rows are being read back.
    whole: Option<Cut>,
    /// The cut of a large load that is being evaluated, and when memory is next released.
    release: Option<(Cut, Instant)>,
}

impl Staging {
    /// For an evaluation of a program that has this much memory.
    pub(crate) fn new(inner: Runner, memory: u64) -> Staging {
        Staging { inner, is_loading: true, rows: tally_for_load(memory), whole: None, release: None }
    }

    fn release_memory(&mut self, io: &mut dyn Io) -> Instant {
        if let Some((cut, _)) = self.release.take_if(|(_, due)| io.now() >= *due) {
            io.release_memory();
            let goes_on = self.inner.next_cut() == Some(cut) && self.inner.exhausted().is_none();
            self.release = goes_on.then(|| (cut, io.now() + RELEASE_INTERVAL));
        }
        self.release.map_or(Instant::NEVER, |(_, due)| due)
    }

    /// Writes what is too much, and passes on some of a cut that is whole.
    fn move_rows(&mut self, disk: &dyn Disk) -> Result<(), Fatal> {
        self.rows.spill_if_full(disk)?;
        let Some(cut) = self.whole.filter(|_| self.inner.has_room()) else { return Ok(()) };
        if let Some(lists) = self.rows.take_part(disk)? {
            lists.into_iter().for_each(|(input, rows)| self.inner.push(Arrival::Rows(input, rows)));
        } else {
            self.whole = None;
            self.rows.clear();
            self.inner.push(Arrival::Cut(Delta { cut, changes: Vec::new() }));
        }
        Ok(())
    }

    pub(crate) fn has_room(&self) -> bool {
        self.whole.is_none() && !self.rows.is_full() && self.inner.has_room()
    }

    pub(crate) fn push(&mut self, arrival: Arrival) {
        if !self.is_loading {
            return self.inner.push(arrival);
        }
        let Some(cut) = self.rows.take(arrival) else { return };
        self.is_loading = false;
        self.release = (self.rows.held_bytes() >= LEAST_HELD_BYTES).then_some((cut, Instant::START));
        if self.rows.has_spilled() {
            self.whole = Some(cut);
        } else {
            self.inner.push(Arrival::Cut(Delta { cut, changes: self.rows.take_unspilled() }));
        }
    }

    pub(crate) fn run(&mut self, io: &mut dyn Io, pulse: Pulse) -> Result<Instant, Fatal> {
        let was_whole = self.whole.is_some();
        if was_whole || self.rows.is_full() {
            self.move_rows(&*io.disk())?;
        }
        let deadline = self.inner.run(io, pulse).min(self.release_memory(io));
        Ok(if was_whole && self.inner.has_room() { Instant::START } else { deadline })
    }

    /// Goes on with the evaluator that it has lent, which has been restored in place of a load.
    pub(crate) fn resume(&mut self, evaluator: Box<DeltaRules>) {
        self.is_loading = false;
        self.inner.give_back(evaluator);
    }

    pub(crate) fn next_cut(&self) -> Option<Cut> {
        self.inner.next_cut().or(self.whole)
    }

    pub(crate) fn awaits_only_input(&self) -> bool {
        self.whole.is_none() && self.inner.awaits_only_input()
    }
}

impl Deref for Staging {
    type Target = Runner;

    fn deref(&self) -> &Runner {
        &self.inner
    }
}

impl DerefMut for Staging {
    fn deref_mut(&mut self) -> &mut Runner {
        &mut self.inner
    }
}
