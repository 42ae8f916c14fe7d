//! The cluster's time, as a gateway knows it: that of the cut log's servers, which no single wrong clock decides.
//!
//! It is read once a second, by Cristian's method (1989), and runs on by the monotonic clock. A reading that was long on its way is
//! dropped, and any other counts from its arrival. So this clock may be a little behind, and is never ahead.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use cutwater_protocol::log::Reply;
use cutwater_runtime::{Instant, Io};

/// The time between two readings, and the longest that one may take.
const INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct ClusterClock {
    /// The latest, and when it came.
    reading: Option<(SystemTime, Instant)>,
    /// When it was last asked for.
    asked: Option<Instant>,
    is_awaited: bool,
}

impl ClusterClock {
    /// The time. Until it has been read, that is this host's.
    pub(super) fn now(&self, io: &dyn Io) -> SystemTime {
        self.reading.map_or_else(|| io.wall_clock(), |(time, came)| time + (io.now() - came))
    }

    /// Whether that is the cluster's.
    pub(super) fn is_read(&self) -> bool {
        self.reading.is_some()
    }

    /// When to ask next.
    pub(super) fn due(&self) -> Instant {
        if self.is_awaited { Instant::NEVER } else { self.asked.map_or(Instant::START, |asked| asked + INTERVAL) }
    }

    pub(super) fn on_asked(&mut self, now: Instant) {
        (self.asked, self.is_awaited) = (Some(now), true);
    }

    pub(super) fn on_reply(&mut self, now: Instant, reply: &Reply) {
        self.is_awaited = false;
        if let (&Reply::Time(time), true) = (reply, now <= self.due()) {
            self.reading = Some((UNIX_EPOCH + Duration::from_millis(time), now));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reading_that_has_waited_through_a_pause_is_dropped() {
        let (mut clock, at) = (ClusterClock::default(), |seconds| Instant::START + Duration::from_secs(seconds));
        for (asked, came) in [(1, 1), (2, 7)] {
            clock.on_asked(at(asked));
            clock.on_reply(at(came), &Reply::Time(1000 * asked));
            assert_eq!(clock.reading, Some((UNIX_EPOCH + Duration::from_secs(1), at(1))));
        }
    }
}
