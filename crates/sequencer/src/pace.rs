//! When to take the next cut: the one setting that trades latency for CPU.
//!
//! A cut is taken as soon as a log has moved, within a budget: one in each *interval* in the long run, and a few more after a lull.
//! That is the generic cell rate algorithm (ITU-T I.371). The interval follows the size of the network, so the cuts take about the
//! same CPU in any large one. It never waits for a program.
//!
//! Where CPU is short, a cut waits for it at every hop, and the interval grows until those waits fit well within it. As in CoDel
//! (Nichols and Jacobson, 2012), only the least wait of the last few seconds counts. So a burst changes nothing, and the pace
//! is back as soon as the queues have gone. A slow link, a slow disk or a large cut is no such wait.

use std::{ops::RangeInclusive, time::Duration};

use cutwater_runtime::{Instant, NodeId};
use cutwater_topology::{Layout, Network};

/// The time between two cuts while nothing moves. It leaves slack within the second that subscribers are promised.
const IDLE: Duration = Duration::from_millis(800);

/// What each relation that a program or a view reads adds to the interval.
const PER_INPUT: Duration = Duration::from_micros(2);
/// Between hosts a message is a packet, which costs more than shared memory. So several hosts wait this many times as long.
const BETWEEN_HOSTS: u32 = 2;
/// A cut's time is in milliseconds, so no two are closer than one.
const RESOLUTION: Duration = Duration::from_millis(1);
/// After a lull, so many cuts may come ahead of their turns.
const BURST: u32 = 4;
const SLOWEST: Duration = Duration::from_millis(200);

/// The share of the interval for which a cut may wait for CPU, over all its hops.
const TARGET_CONTENTION: f64 = 0.75;
/// The interval grows to at most this many times the shortest. By then nearly all the work is that of the rows.
/// Between hosts that takes [`BETWEEN_HOSTS`] times as long again.
const MAX_SLOWDOWN: u32 = 16;
/// A node that moves rebuilds its state, which delays diffs by more than an interval that has grown by this much.
const WORTH_MOVES: Duration = Duration::from_millis(30);
/// The interval is reviewed as often as nodes report.
const REVIEW: Duration = cutwater_protocol::report::INTERVAL;
/// It grows only if so many reviews in a row have asked for that.
const REVIEWS: usize = 3;

pub(super) struct Pace {
    /// The least time between two cuts, in the long run.
    interval: Duration,
    bounds: RangeInclusive<Duration>,
    /// The intervals that the last reviews asked for.
    wanted: [Duration; REVIEWS],
    next_review: Instant,
    last: Option<Instant>,
    /// When the next cut would be due, had none come ahead of its turn.
    turn: Instant,
}

impl Pace {
    /// The pace that the operator has chosen, or else the one that suits the network.
    pub(super) fn new(chosen: Option<Duration>, network: &Network, layout: &Layout) -> Self {
        let unions = network.programs.values().flat_map(|program| &program.inputs).map(|(_, from)| from);
        let inputs: usize = unions.chain(network.views.values().map(|view| &view.from)).map(Vec::len).sum();
        let on_one_host = layout.nodes.values().all(|node| node.host == layout.node(NodeId(0)).host);
        let factor = if on_one_host { 1 } else { BETWEEN_HOSTS };
        let shortest = ((PER_INPUT * inputs as u32).max(RESOLUTION) * factor).min(SLOWEST);
        Pace::within(chosen.map_or(shortest..=shortest * MAX_SLOWDOWN * factor, |chosen| chosen..=chosen))
    }

    /// Takes the bounds of a pace that was made for a later network.
    pub(super) fn reconfigure(&mut self, later: Pace) {
        if later.bounds != self.bounds {
            *self = Pace { last: self.last, turn: self.turn, ..later };
        }
    }

    fn within(bounds: RangeInclusive<Duration>) -> Self {
        let interval = *bounds.start();
        Pace {
            interval,
            bounds,
            wanted: [interval; REVIEWS],
            next_review: Instant::START,
            last: None,
            turn: Instant::START,
        }
    }

    /// The least time between two cuts, at present.
    pub(super) fn interval(&self) -> Duration {
        self.interval
    }

    /// Whether cuts are held so far apart for want of CPU that nodes should move.
    pub(super) fn is_slowed(&self) -> bool {
        self.interval > *self.bounds.start() + WORTH_MOVES
    }

    /// Adapts the interval to the [contention](super::contention::Contention::on_path) for CPU, if a review is due.
    pub(super) fn review(&mut self, now: Instant, contention: impl FnOnce() -> Duration) {
        if now < self.next_review {
            return;
        }
        self.next_review = now + REVIEW;
        self.wanted.rotate_right(1);
        let contention = contention();
        self.wanted[0] = contention.div_f64(TARGET_CONTENTION);
        self.interval = self.wanted.into_iter().fold(*self.bounds.end(), Duration::min).max(*self.bounds.start());
        tracing::debug!(?contention, interval = ?self.interval, "reviewed the pace");
    }

    /// When the next cut is due, given whether any log has moved since the last.
    pub(super) fn due(&self, moved: bool) -> Instant {
        let Some(last) = self.last else { return Instant::START };
        let is_chosen = self.bounds.start() == self.bounds.end();
        let wait = match moved {
            false => IDLE,
            true if is_chosen => self.interval,
            true => (self.turn - last).saturating_sub(self.interval * BURST).max(RESOLUTION).min(self.interval),
        };
        last + wait.min(IDLE)
    }

    /// A cut has been taken.
    pub(super) fn on_cut(&mut self, now: Instant) {
        self.last = Some(now);
        self.turn = self.turn.clamp(now, now + self.interval * BURST) + self.interval;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The interval in each second, in milliseconds, from 20 at the start. Each second has a load: the wait that the rows of
    /// a cut cause, as a share of the interval, and the milliseconds for which a cut waits besides.
    fn intervals(loads: impl IntoIterator<Item = (f64, f64)>) -> Vec<u32> {
        let mut pace = Pace::within(Duration::from_millis(20)..=Duration::from_millis(80));
        let (mut now, mut earlier) = (Instant::START, Duration::ZERO);
        let second = |(of_rows, of_cut): (f64, f64)| {
            let interval = pace.interval;
            let contention = interval.mul_f64(of_rows) + Duration::from_secs_f64(of_cut / 1000.0);
            now = now + REVIEW;
            pace.review(now, || (contention + std::mem::replace(&mut earlier, contention)) / 2);
            (interval.as_secs_f64() * 1000.0).round() as u32
        };
        loads.into_iter().map(second).collect()
    }

    #[test]
    fn after_a_lull_a_few_cuts_come_at_once_unless_the_operator_has_chosen_the_pace() {
        let waits = |longest| {
            let mut pace = Pace::within(Duration::from_millis(10)..=Duration::from_millis(longest));
            let mut now = Instant::START;
            [(); 7].map(|()| {
                pace.on_cut(now);
                (pace.due(true) - std::mem::replace(&mut now, pace.due(true))).as_millis()
            })
        };
        assert_eq!([waits(80), waits(10)], [[1, 1, 1, 1, 6, 10, 10], [10; 7]]);
    }

    const CALM: (f64, f64) = (0.075, 3.0);
    const SATURATED: (f64, f64) = (1.5, 75.0);

    #[test]
    fn a_burst_leaves_the_pace_as_it_is() {
        assert_eq!(intervals([CALM, SATURATED, CALM, CALM, SATURATED, CALM, CALM, CALM]), [20; 8]);
    }

    #[test]
    fn a_lasting_shortage_slows_the_pace_within_its_bound_and_only_while_it_lasts() {
        let intervals = intervals([[SATURATED; 6], [CALM; 6]].concat());
        assert_eq!(intervals, [20, 20, 20, 70, 80, 80, 80, 80, 20, 20, 20, 20]);
    }

    #[test]
    fn under_a_steady_load_the_pace_settles_from_either_side() {
        for (load, expected) in [((0.0, 30.0), 40), ((0.15, 36.0), 60), ((0.45, 12.0), 40)] {
            for before in [CALM, SATURATED] {
                let intervals = intervals([vec![before; 10], vec![load; 60]].concat());
                assert!(intervals[50..].iter().all(|interval| interval.abs_diff(expected) <= 1), "{intervals:?}");
            }
        }
    }
}
