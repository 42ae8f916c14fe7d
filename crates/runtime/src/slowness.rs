//! Detects gray failures: tells a steadily slow node from one with a latency spike, and avoids it for a while.
//!
//! A slow node is never silent for long, so no timeout finds it. [`Pings`] count how many of its recent answers were late.
//! Leaving it makes it faster, which would bring the load straight back; so a [`Penalty`] lasts twice as long each time,
//! as in route flap damping (RFC 2439).
//!
//! These only ever choose among nodes that would all give the right answer. A false positive costs time and nothing else.

use std::time::Duration;

use crate::Instant;

/// An answer is late after this long, plus whatever is allowed for the way between hosts.
pub const LATE: Duration = Duration::from_millis(50);
/// A peer is slow if it was late at so many of the last 8 ticks, and calm if at fewer of the last 64.
const LATE_TICKS: u32 = 4;
/// A penalty grows to this many times its first length.
const MAX_GROWTH: u32 = 64;
/// A penalty is forgotten once it has been over for this many times its length.
const FORGOTTEN_AFTER: u32 = 8;

/// The pings on one link, of which at most one is unanswered.
#[derive(Clone, Debug)]
pub struct Pings {
    limit: Duration,
    is_crowded: bool,
    /// The longest that an answer has taken, since that was last asked.
    longest: Duration,
    /// When the unanswered one was due to be sent.
    unanswered: Option<Instant>,
    /// `None` before the first answer.
    last_answer_was_late: Option<bool>,
    /// A bit for each of the last ticks, the latest lowest.
    late_ticks: u64,
}

impl Pings {
    /// For a peer whose answers may take `slack` longer than usual.
    pub fn new(slack: Duration) -> Pings {
        Pings {
            limit: LATE + slack,
            is_crowded: false,
            longest: Duration::ZERO,
            unanswered: None,
            last_answer_was_late: None,
            late_ticks: 0,
        }
    }

    /// Says whether hosts are [crowded](crate::slack). Any peer is then late now and then, and only one that stays so is slow.
    pub fn set_crowded(&mut self, is_crowded: bool) {
        self.is_crowded = is_crowded;
    }

    /// The longest that an answer has taken since the last call.
    pub fn take_longest(&mut self) -> Duration {
        std::mem::take(&mut self.longest)
    }

    /// Notes how the peer is doing, and says whether to send it a ping. That is timed from when it was `due`.
    pub fn tick(&mut self, due: Instant, now: Instant) -> bool {
        let is_late = self.unanswered.map_or(self.last_answer_was_late == Some(true), |since| now - since > self.limit);
        self.late_ticks = self.late_ticks << 1 | u64::from(is_late);
        let is_free = self.unanswered.is_none();
        self.unanswered.get_or_insert(due);
        is_free
    }

    /// When the ping that is unanswered was due, if there is one.
    pub fn unanswered(&self) -> Option<Instant> {
        self.unanswered
    }

    /// A ping is sent between two ticks.
    pub fn send(&mut self, now: Instant) {
        self.unanswered.get_or_insert(now);
    }

    /// The peer has answered.
    pub fn hear_answer(&mut self, now: Instant) {
        if let Some(since) = self.unanswered.take() {
            self.last_answer_was_late = Some(now - since > self.limit);
            self.longest = self.longest.max(now - since);
        }
    }

    /// Whether the peer has ever answered.
    pub fn has_had_answer(&self) -> bool {
        self.last_answer_was_late.is_some()
    }

    /// Whether the peer was late at the last tick.
    pub fn is_late(&self) -> bool {
        self.late_ticks & 1 == 1
    }

    /// Whether it has been late at half of the last eight ticks, and on crowded hosts at half of the last 64 too.
    pub fn is_slow(&self) -> bool {
        self.is_slow_now() && (!self.is_crowded || self.late_ticks.count_ones() >= u64::BITS / 2)
    }

    /// Whether it has been late at half of the last eight ticks.
    pub fn is_slow_now(&self) -> bool {
        (self.late_ticks as u8).count_ones() >= LATE_TICKS
    }

    /// Whether it has hardly been late for a long while, as a peer with time to spare is.
    pub fn is_calm(&self) -> bool {
        self.late_ticks.count_ones() < LATE_TICKS
    }
}

/// For how long a node that was slow is avoided.
#[derive(Clone, Debug)]
pub struct Penalty {
    first: Duration,
    length: Duration,
    until: Instant,
}

impl Penalty {
    /// One that is not in force, and will last for `first` the first time.
    pub fn new(first: Duration) -> Penalty {
        Penalty { first, length: Duration::ZERO, until: Instant::START }
    }

    /// The node is slow. A penalty that is in force starts again, and one that ended lately comes back twice as long.
    pub fn impose(&mut self, now: Instant) {
        if !self.is_in_force(now) {
            let is_remembered = now - self.until < self.length * FORGOTTEN_AFTER;
            self.length = if is_remembered { (self.length * 2).min(self.first * MAX_GROWTH) } else { self.first };
        }
        self.until = now + self.length;
    }

    /// Whether the node is still to be avoided.
    pub fn is_in_force(&self, now: Instant) -> bool {
        now < self.until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(milliseconds: u64) -> Instant {
        Instant::START + Duration::from_millis(milliseconds)
    }

    /// Whether a peer is ever found slow in three seconds, given when it answers a ping that is sent at some time.
    fn is_found_slow(slack: u64, answer_time: impl Fn(u64) -> u64) -> bool {
        let (mut pings, mut answer) = (Pings::new(Duration::from_millis(slack)), None);
        (0..3000).any(|now| {
            if answer.take_if(|due| *due <= now).is_some() {
                pings.hear_answer(at(now));
            }
            if now % 100 == 0 && pings.tick(at(now), at(now)) {
                answer = Some(answer_time(now));
            }
            pings.is_slow()
        })
    }

    #[test]
    fn a_peer_is_slow_if_it_is_always_late_or_often_stands_still_or_is_silent() {
        assert!(is_found_slow(0, |sent| sent + 60));
        assert!(is_found_slow(0, |sent| sent.max(sent / 180 * 180 + 150)));
        assert!(is_found_slow(0, |_| u64::MAX));
    }

    #[test]
    fn a_peer_is_not_slow_for_a_latency_spike_each_second_or_for_being_far_away() {
        assert!(!is_found_slow(0, |sent| sent.max(sent / 1000 * 1000 + 250)));
        assert!(!is_found_slow(240, |sent| sent + 160));
    }

    #[test]
    fn on_crowded_hosts_a_peer_is_slow_only_once_it_has_been_late_for_seconds() {
        let mut pings = Pings::new(Duration::ZERO);
        pings.set_crowded(true);
        let is_slow = |&tick: &u64| {
            pings.tick(at(100 * tick), at(100 * tick));
            pings.hear_answer(at(100 * tick + 60));
            pings.is_slow()
        };
        assert_eq!((0..100).find(is_slow), Some(32));
    }

    #[test]
    fn a_penalty_doubles_up_to_a_limit_while_it_is_imposed_again_soon_and_is_forgotten_in_the_end() {
        let (mut penalty, mut now) = (Penalty::new(Duration::from_millis(10)), 0);
        let mut impose_after = |pause: u64| {
            now += pause;
            penalty.impose(at(now));
            let length = (0..).find(|length| !penalty.is_in_force(at(now + length))).unwrap();
            now += length;
            length
        };
        assert_eq!([0, 5, 5, 5, 5, 5, 5, 5, 6000].map(&mut impose_after), [10, 20, 40, 80, 160, 320, 640, 640, 10]);
    }
}
