//! One stream that an evaluator follows: an inlet, and when it next needs attention.

use std::io;

use cutwater_protocol::Cut;
use cutwater_runtime::{Disk, Event, Fatal, Instant, Io, Link, mib};
use cutwater_stream::{Delta, Inlet, RelayEvent, SpillingTally};

/// How much of one stream is ingested before the tenants run: this many deltas, or this many bytes of them.
const ROUND_DELTAS: usize = 32;
pub(super) const ROUND_BYTES: usize = cutwater_runtime::kib(256);
/// Snapshots that are netted side by side share so much memory, and each has at least so much.
const NETTED_BYTES: usize = mib(64);
const LEAST_NETTED_BYTES: usize = mib(1);

/// For one of so many snapshots. A storm may come and go between a stream's base and the cut that is read.
pub(super) fn tally_for_snapshot(snapshots: usize) -> SpillingTally {
    SpillingTally::new((NETTED_BYTES / snapshots).max(LEAST_NETTED_BYTES))
}

pub(super) struct InputStream {
    pub(super) inlet: Inlet,
    /// Whether the inlet may have something to release.
    is_dirty: bool,
    /// Whether it has more than the last limit let it release.
    is_held: bool,
    /// When the inlet is to be polled.
    due: Instant,
    /// The inlet's count of dials when its links were last taken.
    dials: u64,
}

impl InputStream {
    pub(super) fn new(inlet: Inlet) -> Self {
        InputStream { inlet, is_dirty: false, is_held: false, due: Instant::START, dials: 0 }
    }

    /// The last cut released.
    pub(super) fn cut(&self) -> Option<Cut> {
        self.inlet.released()
    }

    pub(super) fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.is_dirty = true;
        self.due = Instant::START;
        self.inlet.handle(io, link, event)
    }

    pub(super) fn on_relay_event(&mut self, io: &mut dyn Io, event: &RelayEvent) -> Result<(), Fatal> {
        if self.inlet.on_relay_event(io, event)? {
            (self.is_dirty, self.due) = (true, Instant::START);
        }
        Ok(())
    }

    /// Whether it may have something to release, up to a cut.
    pub(super) fn has_more(&self, limit: Cut) -> bool {
        self.is_dirty || self.is_held && self.cut() < Some(limit)
    }

    /// The deltas of one round, up to a cut. Only the last can be larger than `round_bytes`, or begin or end a gap.
    pub(super) fn release_round(&mut self, limit: Cut, round_bytes: usize) -> Vec<Delta> {
        let (mut deltas, mut bytes) = (Vec::new(), 0);
        let marks = self.inlet.marks().clone();
        while self.has_more(limit)
            && deltas.len() < ROUND_DELTAS
            && bytes <= round_bytes
            && *self.inlet.marks() == marks
        {
            self.due = Instant::START;
            match self.inlet.release_through(limit) {
                Some(delta) => {
                    self.is_dirty = true;
                    bytes += size(&delta);
                    deltas.push(delta);
                }
                None => {
                    self.is_dirty = false;
                    self.is_held = self.cut() >= Some(limit) && self.inlet.reached() > self.cut();
                }
            }
        }
        deltas
    }

    /// For an inlet that is taken early: moves what has come of the snapshot into a tally. Gives its cut once that is all.
    pub(super) fn release_snapshot(&mut self, rows: &mut SpillingTally, disk: &dyn Disk) -> io::Result<Option<Cut>> {
        while let Some(arrival) = self.inlet.release_early(super::NO_LIMIT) {
            self.due = Instant::START;
            if let Some(cut) = rows.take(arrival) {
                self.inlet.take_whole_cuts();
                self.is_dirty = true;
                return Ok(Some(cut));
            }
            rows.spill_if_full(disk)?;
        }
        self.is_dirty = false;
        Ok(None)
    }

    pub(super) fn follow_logs(
        &mut self,
        io: &mut dyn Io,
        layout: &cutwater_topology::Layout,
        me: cutwater_runtime::NodeId,
    ) {
        self.inlet.follow_logs(io, layout, me);
        self.due = Instant::START;
    }

    /// The inlet's links, if it has dialed any since the last call.
    pub(super) fn new_links(&mut self) -> impl Iterator<Item = Link> {
        let has_dialed = std::mem::replace(&mut self.dials, self.inlet.dials()) != self.dials;
        has_dialed.then(|| self.inlet.links()).into_iter().flatten()
    }

    /// Keeps the subscriptions going.
    pub(super) fn poll(&mut self, io: &mut dyn Io) -> Instant {
        if self.due <= io.now() {
            self.due = self.inlet.poll(io);
        }
        self.due
    }
}

pub(super) fn size(delta: &Delta) -> usize {
    delta.changes.iter().map(|(_, changes)| changes.size()).sum()
}
