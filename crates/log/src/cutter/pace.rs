//! When to take the next cut: the one knob that trades latency for CPU.
//!
//! It depends on the cut log alone, and so never waits for a program.

use std::time::Duration;

use cutwater_shell::Moment;

/// The time between two cuts while nothing moves. It leaves slack within the second that subscribers are promised.
const IDLE: Duration = Duration::from_millis(800);

pub(super) struct Pace {
    /// The least time between two cuts.
    interval: Duration,
    last: Option<Moment>,
}

impl Pace {
    pub(super) fn new(interval: Duration) -> Self {
        Pace { interval, last: None }
    }

    /// When the next cut is due, given whether any log has moved since the last.
    pub(super) fn due(&self, moved: bool) -> Moment {
        self.last.map_or(Moment::START, |last| last + if moved { self.interval.min(IDLE) } else { IDLE })
    }

    /// A cut has been taken.
    pub(super) fn note(&mut self, now: Moment) {
        self.last = Some(now);
    }
}
