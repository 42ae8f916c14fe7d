//! The [stops](Stop) that wait for their cuts, and whose turn it is.
//!
//! Those cuts come beside the [pace](super::pace), which they would otherwise use up, and have a budget of their own. So after an
//! outage, the other sources' cuts come as ever, and no node is given more cuts than it can keep up with.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use cutwater_protocol::{Position, Stop};
use cutwater_runtime::Instant;

/// The least time between two such cuts, in the long run and for all sources together.
const INTERVAL: Duration = Duration::from_millis(1);
/// After a lull, so many may come ahead of their turns.
const BURST: u32 = 8;

#[derive(Default)]
pub(super) struct Stops {
    /// By slot. None is empty.
    waiting: BTreeMap<usize, VecDeque<Stop>>,
    /// The slot that had the last turn.
    last: usize,
    /// When the next cut would be due, had none come ahead of its turn.
    turn: Option<Instant>,
}

impl Stops {
    pub(super) fn push(&mut self, slot: usize, stop: Stop) {
        self.waiting.entry(slot).or_default().push_back(stop);
    }

    /// Forgets those that a committed cut has `reached`.
    pub(super) fn trim(&mut self, reached: impl Fn(usize) -> Position) {
        self.waiting.retain(|&slot, stops| {
            stops.drain(..count_through(stops, reached(slot)));
            !stops.is_empty()
        });
    }

    /// A slot's first stop after a position.
    pub(super) fn after(&self, slot: usize, position: Position) -> Option<&Stop> {
        self.waiting.get(&slot).and_then(|stops| stops.get(count_through(stops, position)))
    }

    /// The next that is to have a cut, given the positions that are `taken`. The sources take turns.
    pub(super) fn next(&self, taken: impl Fn(usize) -> Position) -> Option<(usize, &Stop)> {
        let mut slots = self.waiting.range(self.last + 1..).chain(self.waiting.range(..=self.last));
        slots.find_map(|(&slot, _)| Some((slot, self.after(slot, taken(slot))?)))
    }

    /// When the budget allows that cut.
    pub(super) fn due(&self) -> Instant {
        Instant::START
            + self.turn.map_or(Duration::ZERO, |turn| (turn - Instant::START).saturating_sub(INTERVAL * BURST))
    }

    /// A slot has had its turn.
    pub(super) fn on_cut(&mut self, now: Instant, slot: usize) {
        (self.last, self.turn) = (slot, Some(self.turn.unwrap_or(now).max(now) + INTERVAL));
    }
}

fn count_through(stops: &VecDeque<Stop>, position: Position) -> usize {
    stops.partition_point(|stop| stop.head.position <= position)
}
