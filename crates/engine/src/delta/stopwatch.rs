//! Times a long run of a query, in processor time.
//!
//! The slowest steps take ten times as long as the fastest, so no count of them both allows every honest query and ends
//! every runaway within two minutes. A pause, or a wait for a core, uses no processor time.
//!
//! The clock is read between laps of work, each twice as long as the last. A run that ends within the first never reads it.

use std::time::Duration;

/// The work of the first lap, and of the longest.
const FIRST_LAP: i64 = 1 << 11;
const LONGEST_LAP: i64 = 1 << 20;

/// Reads the processor time that the calling thread has used.
pub type Clock = fn() -> Duration;

pub(super) struct Stopwatch {
    clock: Clock,
    limit: Duration,
    /// The reading after the first lap.
    start: Option<Duration>,
    lap: i64,
}

impl Stopwatch {
    pub fn new(clock: Clock, limit: Duration) -> Stopwatch {
        Stopwatch { clock, limit, start: None, lap: FIRST_LAP }
    }

    /// The work to do before the next reading.
    pub fn lap(&self) -> i64 {
        self.lap
    }

    /// From now on, a unit of work stands for so many.
    pub fn weigh(&mut self, weight: i64) {
        self.lap = (self.lap / weight).max(1);
    }

    /// Returns whether there is time for another lap.
    pub fn end_lap(&mut self) -> bool {
        let now = (self.clock)();
        self.lap = LONGEST_LAP.min(2 * self.lap);
        now.saturating_sub(*self.start.get_or_insert(now)) <= self.limit
    }

    pub fn elapsed(&self) -> Duration {
        self.start.map_or(Duration::ZERO, |start| (self.clock)().saturating_sub(start))
    }
}
