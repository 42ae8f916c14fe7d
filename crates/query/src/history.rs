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

use std::{io, sync::Arc};

use cutwater_protocol::{Cut, QueryId};
use cutwater_runtime::Disk;
use cutwater_topology::Limits;

use crate::{recompute::Requests, spool::Spool};

/// The reserve is `Limits::unspilled_bytes` divided by this.
const RESERVE_SHARE: usize = 4;

pub(crate) struct History {
    /// By query.
    pub(crate) diffs: Spool<QueryId>,
    /// No cursor before this is served, unless its answer has been saved.
    pub(crate) floor: Cut,
    /// The past answers to which no diffs lead back.
    pub(crate) recomputed: Requests,
    /// How much is in memory once the reserve has been used; 0 unless that is open.
    reserve_end: usize,
    disk: Arc<dyn Disk>,
    limits: Limits,
}

impl History {
    pub(crate) fn new(disk: Arc<dyn Disk>, limits: Limits) -> Self {
        History {
            diffs: Spool::new(disk.clone(), "history", limits),
            floor: Cut(0),
            recomputed: Requests::default(),
            reserve_end: 0,
            disk,
            limits,
        }
    }

    /// Whether so many diffs wait for disk space that no more should be made.
    pub(crate) fn is_full(&self) -> bool {
        self.diffs.resident() > self.limits.unspilled_bytes
    }

    /// Opens the reserve if it is full although the floor has come to the slowest view, whose upper `slowest` gives.
    pub(crate) fn review_reserve(&mut self, slowest: impl FnOnce() -> Option<Cut>) {
        if !self.is_full() {
            self.reserve_end = 0;
        } else if slowest().is_some_and(|upper| upper <= self.floor) {
            self.reserve_end = self.diffs.resident() + self.limits.unspilled_bytes / RESERVE_SHARE;
        }
    }

    /// Whether the slowest view may go on although it is full.
    pub(crate) fn has_reserve(&self) -> bool {
        self.diffs.resident() < self.reserve_end
    }

    /// Moves some diffs to the disk, if they should go and there is room. Returns whether there is more to do at once.
    pub(crate) fn spill(&mut self) -> io::Result<bool> {
        if self.diffs.should_spill() && !self.lacks_room()? { self.diffs.spill() } else { Ok(false) }
    }

    /// Whether some diffs should go to the disk, and cannot.
    pub(crate) fn lacks_room(&self) -> io::Result<bool> {
        Ok(self.diffs.should_spill() && self.disk.free_bytes()? <= self.limits.evaluator_free_bytes)
    }

    /// Reclaims the space of diffs that were dropped ahead of the floor, and so left holes in the segments.
    pub(crate) fn compact(&mut self) -> io::Result<()> {
        while self.diffs.should_compact() && self.diffs.compact(self.disk.free_bytes()? as usize)? {}
        Ok(())
    }
}
