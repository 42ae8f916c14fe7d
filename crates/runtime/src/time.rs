//! Monotonic time, which a simulation can supply as well as a machine.

use std::{
    ops::{Add, Sub},
    time::Duration,
};

/// A reading of one node's monotonic clock. It means nothing to another node, or after a restart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(Duration);

impl Instant {
    /// No reading is earlier. As a deadline: at once.
    pub const START: Instant = Instant(Duration::ZERO);
    /// No reading is later. As a deadline: none.
    pub const NEVER: Instant = Instant(Duration::MAX);
}

impl Add<Duration> for Instant {
    type Output = Instant;

    fn add(self, duration: Duration) -> Instant {
        Instant(self.0.saturating_add(duration))
    }
}

impl Sub for Instant {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Instant) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}
