//! When to take the next cut: the one knob that trades latency for CPU.
//!
//! The busier the sources are, the longer a cut waits: 5 ms for one transaction, and 30 ms at 9,000 a second. It never
//! waits for a program.

use std::time::Duration;

use cutwater_shell::Moment;

/// The time between two cuts while nothing moves. It leaves slack within the second that subscribers are promised.
const IDLE: Duration = Duration::from_millis(800);
/// The least time between two cuts is this, times the cube root of the number of transactions that wait.
const FOR_ONE: Duration = Duration::from_micros(4600);

pub(super) struct Pace {
    /// The least time between two cuts, if the operator has fixed it.
    chosen: Option<Duration>,
    last: Option<Moment>,
}

impl Pace {
    pub(super) fn new(chosen: Option<Duration>) -> Self {
        Pace { chosen, last: None }
    }

    /// When the next cut is due, given by how many transactions the logs have moved since the last, if at all.
    pub(super) fn due(&self, moved: Option<u64>) -> Moment {
        let interval = |waiting: u64| self.chosen.unwrap_or(FOR_ONE.mul_f64((waiting.max(1) as f64).cbrt()));
        self.last.map_or(Moment::START, |last| last + moved.map_or(IDLE, interval).min(IDLE))
    }

    /// A cut has been taken.
    pub(super) fn note(&mut self, now: Moment) {
        self.last = Some(now);
    }
}
