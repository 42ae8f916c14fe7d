//! Monotonic time, which a simulation can supply as well as a machine.

use std::{
    ops::{Add, Sub},
    time::Duration,
};

/// A reading of one node's monotonic clock. It means nothing to another node, or after a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Moment(Duration);

impl Moment {
    /// No reading is earlier. As a deadline: at once.
    pub const START: Moment = Moment(Duration::ZERO);
    /// No reading is later. As a deadline: none.
    pub const NEVER: Moment = Moment(Duration::MAX);
}

impl Add<Duration> for Moment {
    type Output = Moment;

    fn add(self, duration: Duration) -> Moment {
        Moment(self.0.saturating_add(duration))
    }
}

impl Sub for Moment {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Moment) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}
