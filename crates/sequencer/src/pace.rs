//! When to take the next cut: the one setting that trades latency for CPU.
//!
//! A cut is taken as soon as a log has moved, within a budget: one in each *interval* in the long run, and a few more after a lull.
//! That is the generic cell rate algorithm (ITU-T I.371). It never waits for a program.
//!
//! While the cluster takes little CPU, the interval is the shortest that suits the size of the network. As it takes more, the interval
//! grows to the longest that the operator's [`Aim`] allows, since a program's turn costs about the same for one row as for ten.
//!
//! Where CPU is short, a cut waits for it at every hop, and the interval grows until those waits fit well within it. As in CoDel
//! (Nichols and Jacobson, 2012), only the least of the last few waits counts. So one bad moment changes nothing, and the pace
//! is back as soon as the queues have gone. A slow link, a slow disk or a large cut is no such wait.
//!
//! The nodes' reports take seconds to show a shortage, by when a storm is over. So the leader also goes by its own waits.
//!
//! Cuts also queue where no thread waits for CPU, as for packets. So under load the interval grows until about one is
//! [on its way](super::transit) at a time, or two while that way is short. If it is only distance that delays them, a wait is at most doubled.

use std::{
    ops::{Range, RangeInclusive},
    time::Duration,
};

use cutwater_protocol::report;
use cutwater_runtime::{Instant, NodeId};
use cutwater_topology::{Layout, Network};

/// The time between two cuts while nothing moves. It leaves slack within the second that subscribers are promised.
const IDLE: Duration = Duration::from_millis(800);

/// What each relation that a program or a view reads adds to the interval. Between hosts a message is a packet, which costs
/// more than shared memory.
const PER_INPUT: Duration = Duration::from_nanos(1300);
const PER_INPUT_BETWEEN_HOSTS: Duration = Duration::from_micros(4);
/// While CPU is short it adds at most this many times as much. By then nearly all the work is that of the rows.
const MAX_SLOWDOWN: u32 = 16;
/// The range of that longest interval, whatever the network.
const SLOWEST: RangeInclusive<Duration> = Duration::from_millis(16)..=Duration::from_millis(400);
/// The shortest interval of the largest networks.
const MAX_SHORTEST: Duration = Duration::from_millis(200);
/// A cut's time is in milliseconds, so no two are closer than one.
const RESOLUTION: Duration = Duration::from_millis(1);
/// After a lull, so many cuts may come ahead of their turns.
const BURST: u32 = 4;

/// Between these two loads, in CPU time a second, the interval grows from the shortest to that of the aim.
const LOADS: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(2);
/// What two commits and the way through the programs take at the 99th percentile, on a machine that is now and then disturbed.
const SET_ASIDE: Duration = Duration::from_millis(30);
/// So many fifths of the remaining wait are the interval. The rest is for the beat, and for cuts that take longer as they grow.
const INTERVAL_FIFTHS: u32 = 2;
/// A shorter interval than this gains little, so a wait that leaves no more still gets a fifth of itself, up to this.
const SHORT_INTERVAL: Duration = Duration::from_millis(4);
/// An interval has at least so many beats. A longer beat than the longest saves no more.
const BEATS: u32 = 4;
const LONGEST_BEAT: Duration = Duration::from_millis(2);

/// A cut may wait for CPU as long as the shortest interval, over all its hops. The interval grows by this many times the rest.
/// A longer allowance under load would let a full machine take more cuts than one that is not yet known to be loaded.
const SLOWDOWN: u32 = 4;
/// The interval by the lag may grow to this even in a small network. Its hosts may be crowded by anything, and evaluators pay for
/// each tenant in each cut.
const SLOWEST_BY_LAG: Duration = Duration::from_millis(150);
/// A wait for a program of so many of the longest intervals is not the cuts' doing. It is overloaded, and must not slow all others.
const MAX_LAG_INTERVALS: u32 = 4;
/// The interval by the lag at most doubles in a review, and falls by one part in so many. If it fell at once, the queue would be back.
const DECAY_PARTS: u32 = 4;
/// A node that moves rebuilds its state, which delays diffs by more than a rest of this length does.
const WORTH_MOVES: Duration = Duration::from_millis(20);
/// The leader looks at its own waits this often, and at the other nodes' as often as they report.
const OWN_REVIEW: Duration = Duration::from_millis(100);

/// What the operator wants of the pace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Aim {
    /// The least CPU with which nearly all diffs come within this time of their writes.
    Wait(Duration),
    /// This time between two cuts, whatever the load.
    Pace(Duration),
}

impl Aim {
    /// The interval under load, where CPU is to spare.
    fn interval(self) -> Duration {
        match self {
            Aim::Wait(wait) => {
                let least = (wait / 5).min(SHORT_INTERVAL);
                (wait.saturating_sub(SET_ASIDE) / 5 * INTERVAL_FIFTHS).clamp(least, *SLOWEST.end())
            }
            Aim::Pace(pace) => pace,
        }
    }

    /// For how long a gateway may gather crowded writes.
    pub fn beat(self) -> Duration {
        (self.interval() / BEATS).min(LONGEST_BEAT)
    }
}

pub(super) struct Pace {
    bounds: RangeInclusive<Duration>,
    /// The interval under load, which is within those.
    loaded: Duration,
    loads: Reviews<2>,
    reported: Reviews<3>,
    own: Reviews<2>,
    /// How long cuts have taken to the evaluators, and the interval that follows from it.
    transits: Reviews<3>,
    by_transit: Duration,
    last: Option<Instant>,
    /// When the next cut would be due, had none come ahead of its turn.
    turn: Instant,
}

/// How long a cut has waited, or how much CPU the cluster has taken, by each of the last so many reviews.
struct Reviews<const COUNT: usize> {
    waits: [Duration; COUNT],
    period: Duration,
    next: Instant,
}

impl<const COUNT: usize> Reviews<COUNT> {
    fn every(period: Duration) -> Self {
        Reviews { waits: [Duration::ZERO; COUNT], period, next: Instant::START }
    }

    /// Returns whether it was.
    fn review_if_due(&mut self, now: Instant, contention: impl FnOnce() -> Duration) -> bool {
        let is_due = now >= self.next;
        if is_due {
            self.next = now + self.period;
            self.waits.rotate_right(1);
            self.waits[0] = contention();
        }
        is_due
    }

    fn least(&self) -> Duration {
        self.waits.into_iter().min().unwrap_or_default()
    }
}

impl Pace {
    /// The pace that the operator has chosen, or else the one that suits the network.
    pub(super) fn new(aim: Aim, network: &Network, layout: &Layout) -> Self {
        let unions = network.programs.values().flat_map(|program| &program.inputs).map(|(_, from)| from);
        let inputs: usize = unions.chain(network.views.values().map(|view| &view.from)).map(Vec::len).sum();
        let on_one_host = layout.nodes.values().all(|node| node.host == layout.node(NodeId(0)).host);
        let (per_input, least) =
            if on_one_host { (PER_INPUT, RESOLUTION) } else { (PER_INPUT_BETWEEN_HOSTS, 2 * RESOLUTION) };
        let shortest = (per_input * inputs as u32).clamp(least, MAX_SHORTEST);
        let longest = (per_input * MAX_SLOWDOWN * inputs as u32).clamp(*SLOWEST.start(), *SLOWEST.end());
        let loaded = aim.interval().max(shortest);
        match aim {
            Aim::Wait(_) => Pace { loaded, ..Pace::within(shortest..=longest.max(loaded)) },
            Aim::Pace(chosen) => Pace::within(chosen..=chosen),
        }
    }

    /// Takes the bounds of a pace that was made for a later network.
    pub(super) fn reconfigure(&mut self, later: Pace) {
        if (&later.bounds, later.loaded) != (&self.bounds, self.loaded) {
            *self = Pace { last: self.last, turn: self.turn, ..later };
        }
    }

    fn within(bounds: RangeInclusive<Duration>) -> Self {
        let (reported, own) = (Reviews::every(report::INTERVAL), Reviews::every(OWN_REVIEW));
        let (loaded, loads) = (*bounds.start(), Reviews::every(report::INTERVAL));
        let (transits, by_transit) = (Reviews::every(report::INTERVAL), Duration::ZERO);
        Pace { bounds, loaded, loads, reported, own, transits, by_transit, last: None, turn: Instant::START }
    }

    /// The least time between two cuts in the long run, at present.
    pub(super) fn interval(&self) -> Duration {
        let (shortest, wait) = (*self.bounds.start(), self.reported.least().max(self.own.least()));
        let by_waits = shortest + wait.saturating_sub(shortest) * SLOWDOWN;
        by_waits.max(self.by_load()).min(*self.bounds.end()).max(self.by_transit)
    }

    /// The interval if no cut waits for CPU.
    fn by_load(&self) -> Duration {
        *self.bounds.start() + (self.loaded - *self.bounds.start()).mul_f64(self.load())
    }

    /// From 0 under a light load to 1.
    fn load(&self) -> f64 {
        self.loads.least().saturating_sub(LOADS.start).div_duration_f64(LOADS.end - LOADS.start).min(1.0)
    }

    /// Whether cuts have for seconds been held so far apart, for want of CPU, that nodes should move.
    pub(super) fn is_slowed(&self) -> bool {
        !self.is_chosen() && self.reported.least() > self.by_load() + WORTH_MOVES
    }

    fn is_chosen(&self) -> bool {
        self.bounds.start() == self.bounds.end()
    }

    /// Adapts the interval to the [contention](super::contention::Contention::on_path) for CPU, if a review is due.
    pub(super) fn review(&mut self, now: Instant, contention: impl FnOnce() -> Duration) {
        self.reported.review_if_due(now, contention);
    }

    /// The same, for the [load](super::contention::Contention::load).
    pub(super) fn review_load(&mut self, now: Instant, load: impl FnOnce() -> Duration) {
        self.loads.review_if_due(now, load);
    }

    /// The same, for what [its own waits](super::contention::Contention::by_own_waits) suggest.
    pub(super) fn review_own(&mut self, now: Instant, contention: impl FnOnce() -> Duration) {
        self.own.review_if_due(now, contention);
    }

    /// The same, for the evaluators' [lag](super::transit::Transit::lag). That is an interval for each cut that is on its way.
    /// `lag` is given the longest wait for a program that counts.
    pub(super) fn review_lag(&mut self, now: Instant, lag: impl FnOnce(Duration) -> Duration) {
        let (interval, slowest) = (self.interval(), SLOWEST_BY_LAG.max(*self.bounds.end()));
        if !self.is_chosen() && self.transits.review_if_due(now, || lag(slowest * MAX_LAG_INTERVALS)) {
            let transit = self.transits.least();
            let wanted = (if transit > SET_ASIDE { transit } else { transit / 2 }).mul_f64(self.load());
            let least = self.by_transit - self.by_transit / DECAY_PARTS;
            self.by_transit = wanted.min(2 * interval).min(slowest).max(least);
        }
    }

    /// When the next cut is due, given whether any log has moved since the last.
    pub(super) fn due(&self, moved: bool) -> Instant {
        let Some(last) = self.last else { return Instant::START };
        let wait = match moved {
            false => IDLE,
            true if self.is_chosen() => self.interval(),
            true => (self.turn - last).saturating_sub(self.tolerance()).max(RESOLUTION).min(self.interval()),
        };
        last + wait.min(IDLE)
    }

    /// How long before its turn a cut may come. If that grew with the interval, each slowing would begin with a burst.
    fn tolerance(&self) -> Duration {
        *self.bounds.start() * BURST
    }

    /// A cut has been taken.
    pub(super) fn on_cut(&mut self, now: Instant) {
        self.last = Some(now);
        self.turn = self.turn.clamp(now, now + self.tolerance()) + self.interval();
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
            let interval = pace.interval();
            let contention = interval.mul_f64(of_rows) + Duration::from_secs_f64(of_cut / 1000.0);
            now = now + report::INTERVAL;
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

    #[test]
    fn a_lasting_load_slows_the_pace_to_that_of_the_aim() {
        let network = Network::default();
        let layout = Layout::plan(&network, &Default::default()).unwrap();
        let intervals = |aim| {
            let (mut pace, mut now) = (Pace::new(aim, &network, &layout), Instant::START);
            [900, 900, 9000, 900, 1500, 1500, 9000, 9000, 900].map(|load| {
                now = now + report::INTERVAL;
                pace.review_load(now, || Duration::from_millis(load));
                pace.interval().as_millis()
            })
        };
        let ms = Duration::from_millis;
        assert_eq!(intervals(Aim::Wait(ms(70))), [1, 1, 1, 1, 1, 8, 8, 16, 1]);
        assert_eq!([10, 20, 40, 50, 9000].map(|wait| Aim::Wait(ms(wait)).interval().as_millis()), [2, 4, 4, 8, 400]);
        assert_eq!([Aim::Wait(ms(0)), Aim::Pace(ms(7))].map(intervals), [[1; 9], [7; 9]]);
    }

    #[test]
    fn a_shortage_slows_a_loaded_cluster_no_less_than_any_other() {
        let ms = Duration::from_millis;
        let interval = |load, wait| {
            let mut pace = Pace { loaded: ms(16), ..Pace::within(ms(3)..=ms(48)) };
            for now in [0, 1, 2].map(|reviews| Instant::START + report::INTERVAL * reviews) {
                pace.review_load(now, || ms(load));
                pace.review(now, || ms(wait));
            }
            pace.interval().as_millis()
        };
        assert_eq!([0, 5, 10, 16].map(|wait| interval(0, wait)), [3, 11, 31, 48]);
        assert_eq!([0, 5, 10, 16].map(|wait| interval(9000, wait)), [16, 16, 31, 48]);
    }

    /// The interval in each second, from 16 ms at the start, of a cluster that takes so many cores. The function gives the milliseconds
    /// that a cut takes to the evaluators, by the second and the interval.
    fn with_transit(cores: u64, seconds: u32, transit: impl Fn(u32, u128) -> u128) -> Vec<u128> {
        let mut pace = Pace::within(Duration::from_millis(16)..=Duration::from_millis(32));
        let second = |second| {
            let (now, interval) = (Instant::START + report::INTERVAL * second, pace.interval().as_millis());
            let lag = transit(second, interval) / interval * interval;
            pace.review_load(now, || Duration::from_secs(cores));
            pace.review_lag(now, |_| Duration::from_millis(lag as u64));
            interval
        };
        (0..seconds).map(second).collect()
    }

    #[test]
    fn cuts_that_queue_for_anything_slow_a_loaded_cluster_until_they_no_longer_do() {
        let congested = |_, interval| if interval < 30 { 600 } else { 120 };
        let intervals = with_transit(9, 30, congested);
        assert!(intervals[4..].iter().all(|interval| (60..=128).contains(interval)), "{intervals:?}");
        assert_eq!(with_transit(1, 30, congested), [16; 30], "a light load");
    }

    #[test]
    fn a_storms_lag_leaves_the_pace_as_it_is_and_a_longer_one_slows_it_only_for_a_while() {
        let lasting =
            |seconds: u32| with_transit(9, 20, |second, _| if (2..2 + seconds).contains(&second) { 500 } else { 9 });
        assert_eq!(lasting(2), [16; 20]);
        assert_eq!(lasting(7)[4..], [16, 32, 64, 128, 150, 150, 112, 84, 63, 47, 35, 26, 20, 16, 16, 16]);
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
        assert_eq!(intervals, [20, 20, 20, 80, 80, 80, 80, 80, 20, 20, 20, 20]);
    }

    #[test]
    fn the_leaders_own_waits_slow_the_pace_at_once_and_move_no_node() {
        let (mut pace, mut now) = (Pace::within(Duration::from_millis(3)..=Duration::from_millis(80)), Instant::START);
        let intervals = [13, 0, 13, 13, 900, 900, 0].map(|waited| {
            now = now + OWN_REVIEW;
            pace.review_own(now, || Duration::from_millis(waited));
            assert!(!pace.is_slowed());
            pace.interval().as_millis()
        });
        assert_eq!(intervals, [3, 3, 3, 43, 43, 80, 3]);
    }

    #[test]
    fn under_a_steady_load_the_pace_settles_from_either_side() {
        for (load, expected) in [((0.0, 25.0), 40), ((0.1, 24.0), 60), ((0.15, 19.0), 40)] {
            for before in [CALM, SATURATED] {
                let intervals = intervals([vec![before; 10], vec![load; 60]].concat());
                assert!(intervals[50..].iter().all(|interval| interval.abs_diff(expected) <= 1), "{intervals:?}");
            }
        }
    }
}
