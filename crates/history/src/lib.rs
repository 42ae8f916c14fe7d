//! The history: every query's diffs since the floor, and the limits on the space that they take.
//!
//! A tenant's diffs are held to its quota `history`. Beyond that the oldest are dropped ahead of the floor, as under
//! Kafka's `retention.bytes`, and its queries go on. A cursor among those gets a merged diff.
//!
//! The quotas may add up to more than the disk has. The history always leaves `Limits::evaluator_free_bytes` of it
//! free, and what does not fit waits in memory. With `Limits::unspilled_bytes` there, the evaluator applies
//! backpressure: it ingests no more of the views until there is space, at the latest when the floor rises. It then lags
//! like any slow copy, so gateways fail over to the other.
//!
//! But the floor rises no further than the slowest view has been ingested. Once it is there, waiting frees nothing. So that
//! view goes on, within a *reserve* of memory, which the floor's next rise frees again.
//!
//! The diffs outlive the process, up to the cut of the last [`Manifest`]. That and the runs which it names never change, so they can be
//! copied while the history goes on. Nothing here knows how diffs are made, or who reads them.

mod burst;
mod diffs;
mod entry;
mod manifest;
pub mod prefetch;
mod queue;
mod resident;
mod run;
mod runs;
#[cfg(test)]
mod tests;

use std::{io, sync::Arc, time::Duration};

use cutwater_protocol::Cut;
use cutwater_runtime::{Disk, Instant, Io};
use cutwater_topology::{Limits, Shard};

use self::runs::Runs;
pub use self::{
    burst::Burst,
    diffs::{DiffReader, Diffs},
    entry::{Entry, EntryId, Joiner},
    manifest::{Kept, KeptQuery, Manifest, Resume},
    resident::{DiffRows, ShortDiff},
};

/// The reserve is `Limits::unspilled_bytes` divided by this.
const RESERVE_SHARE: usize = 4;
const HUNG_FLUSH: Duration = Duration::from_millis(500);

/// That of one query evaluator.
pub struct History {
    /// The diffs themselves.
    pub diffs: Diffs,
    /// The cut at which this process has started. A tenant has no answers before it, even if its diffs go further back.
    pub start: Cut,
    /// What the manifest has of the queries at that cut, until they have been registered.
    pub kept: Kept,
    /// The cut up to which the next manifest needs all diffs on disk, and whether flushes for it have yet to begin.
    flush_through: (Cut, bool),
    /// Whether a write has found the disk full in this second.
    is_put_off: bool,
    /// No cursor before this is served, unless its answer has been saved.
    pub floor: Cut,
    /// How much is in memory once the reserve has been used; 0 unless that is open.
    reserve_end: usize,
    disk: Arc<dyn Disk>,
    limits: Limits,
}

impl History {
    /// An empty one.
    pub fn new(disk: Arc<dyn Disk>, limits: Limits) -> Self {
        History {
            diffs: Diffs::new(Runs::new(disk.clone(), None), Vec::new()),
            start: Cut(0),
            kept: Kept::default(),
            flush_through: (Cut(0), false),
            is_put_off: false,
            floor: Cut(0),
            reserve_end: 0,
            disk,
            limits,
        }
    }

    /// Takes over what an earlier process of this shard has left, and says where that ends.
    pub fn recover(&mut self, shard: Shard) -> io::Result<Option<Resume>> {
        let Some((manifest, runs)) = Manifest::recover(&*self.disk, shard)? else { return Ok(None) };
        self.diffs = Diffs::new(Runs::new(self.disk.clone(), Some((manifest.resume.cut, runs))), manifest.spans);
        self.kept = manifest.kept;
        Ok(Some(manifest.resume))
    }

    /// The evaluator starts at a cut. Unless it `resumes` there, what was recovered is of no use.
    pub fn start_at(&mut self, cut: Cut, resumes: bool) {
        self.start = cut;
        if !resumes {
            self.kept = Kept::default();
        }
        self.diffs.retain(|query| self.kept.query(query).is_some());
    }

    /// Whether so many diffs wait for disk space that no more should be made.
    pub fn is_full(&self) -> bool {
        self.diffs.resident() > self.limits.unspilled_bytes
    }

    /// Opens the reserve if it is full although the floor has come to the slowest view, whose upper `slowest` gives.
    pub fn review_reserve(&mut self, slowest: impl FnOnce() -> Option<Cut>) {
        if !self.is_full() {
            self.reserve_end = 0;
        } else if slowest().is_some_and(|upper| upper <= self.floor) {
            self.reserve_end = self.diffs.resident() + self.limits.unspilled_bytes / RESERVE_SHARE;
        }
    }

    /// Whether the slowest view may go on although it is full.
    pub fn has_reserve(&self) -> bool {
        self.diffs.resident() < self.reserve_end
    }

    /// Whether more is in memory than should stay there.
    pub fn should_spill(&self) -> bool {
        self.diffs.burst.is_exceeded(self.diffs.resident(), &self.limits)
    }

    /// Whether some of that is on its way to the disk. One that hangs counts as full, so that no single tenant waits for it.
    pub fn is_spilling(&self, now: Instant) -> bool {
        self.should_spill() && self.diffs.flushing_since().is_some_and(|since| now - since < HUNG_FLUSH)
    }

    /// Whether some diffs should go to the disk, and cannot.
    pub fn lacks_room(&self) -> io::Result<bool> {
        Ok(self.should_spill() && self.room()? == 0)
    }

    /// Has all diffs up to a cut moved to the disk.
    pub fn flush_through(&mut self, cut: Cut) {
        self.flush_through = (cut, true);
    }

    /// Whether they are there, and a manifest can be written.
    pub fn is_flushed(&self) -> bool {
        !self.flush_through.1 && self.diffs.awaited == 0 && !self.diffs.runs.is_saving()
    }

    /// Has a manifest written at that cut, if there is room.
    pub fn save(&mut self, io: &mut dyn Io, resume: Resume, kept: Kept) -> io::Result<()> {
        if self.room()? > 0 {
            let spans = self.diffs.spans_through(resume.cut);
            self.diffs.runs.save(io, Manifest { resume, kept, spans, runs: Vec::new() });
        }
        Ok(())
    }

    /// Takes the results of its jobs, and starts the next.
    pub fn poll(&mut self, io: &mut dyn Io) -> io::Result<()> {
        match self.diffs.finish_flush().and_then(|has_flushed| Ok(has_flushed | self.diffs.runs.collect()?)) {
            Ok(true) => self.diffs.merge(io, self.room()?),
            Ok(false) => {}
            Err(error) if error.kind() == io::ErrorKind::StorageFull => self.is_put_off = true,
            Err(error) => return Err(error),
        }
        // A flush that is running may have begun before the last of the manifest's diffs was made.
        if self.diffs.flushing_since().is_none() {
            if std::mem::take(&mut self.flush_through.1) {
                self.diffs.awaited = self.diffs.unflushed.len();
            }
            if (self.should_spill() || self.diffs.awaited > 0) && self.room()? > 0 {
                self.diffs.start_flush(io, self.cut_to_spill().max(self.flush_through.0));
            }
        }
        Ok(())
    }

    /// Reclaims the room of diffs that have been dropped. This is due once a second.
    pub fn maintain(&mut self, io: &mut dyn Io) -> io::Result<()> {
        self.is_put_off = false;
        let room = self.room()?;
        self.diffs.age();
        self.diffs.drop_runs();
        self.diffs.runs.review_manifest(self.floor, room == 0)?;
        self.diffs.merge(io, room);
        Ok(())
    }

    /// Up to which cut the diffs should leave memory. The newest go last, as watches may have yet to send them.
    fn cut_to_spill(&self) -> Cut {
        match self.should_spill() {
            true if self.diffs.resident() > self.limits.spool_bytes + self.limits.spool_burst_bytes => Cut(u64::MAX),
            true => self.diffs.cut_before_burst(),
            false => Cut(0),
        }
    }

    /// How much more it may write.
    fn room(&self) -> io::Result<usize> {
        let free = if self.is_put_off { 0 } else { self.disk.free_bytes()? };
        Ok(free.saturating_sub(self.limits.evaluator_free_bytes) as usize)
    }
}
