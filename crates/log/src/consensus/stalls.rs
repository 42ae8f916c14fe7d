//! Finds a mate that stands still, as one that is paused or cut off does, long before Raft's lease is over.
//!
//! A mate has *stalled* if a ping is unanswered and nothing else has come from it for a timeout. Pings go at each tick, and also
//! as soon as a flow of frames breaks off. So an idle server sends and wakes no more for this, and a busy one seldom.
//!
//! The timeout follows the delays that have lately been seen, this server's own among them, as TCP's does (RFC 6298). Where threads
//! wait long for a core, it is long too. A wrong verdict costs an election at most, and only if the third server shares it.

use std::time::Duration;

use cutwater_runtime::Instant;

/// Frames flow if so many came between two ticks. An idle mate sends fewer.
const FLOW_FRAMES: u32 = 8;
/// A flow has broken off after this long without a frame.
const FLOW_GAP: Duration = Duration::from_millis(25);
/// The timeout is so many times the longest recent delay, and at least `LEAST_TIMEOUT`.
const DELAYS_IN_TIMEOUT: u32 = 4;
const LEAST_TIMEOUT: Duration = Duration::from_millis(60);
/// No delay counts for more. A server starts with this one, as it knows nothing of its host yet.
const LONGEST_DELAY: Duration = Duration::from_millis(150);
/// A longer silence was a fault, and says nothing of the usual delays.
const OUTAGE: Duration = Duration::from_secs(1);
/// A delay counts for half after this long.
const HALF_LIFE: Duration = Duration::from_secs(5);

/// For how long a mate may leave a ping unanswered.
pub(super) struct StallTimeout {
    pub(super) slack: Duration,
    longest_delay: Duration,
}

impl StallTimeout {
    pub(super) fn new(slack: Duration) -> Self {
        StallTimeout { slack, longest_delay: LONGEST_DELAY }
    }

    /// An answer, or this server's own timer, has been so late.
    pub(super) fn observe(&mut self, delay: Duration) {
        self.longest_delay = self.longest_delay.max(delay.min(LONGEST_DELAY));
    }

    pub(super) fn decay(&mut self, elapsed: Duration) {
        self.longest_delay = self.longest_delay.div_f64(elapsed.div_duration_f64(HALF_LIFE).exp2());
    }

    pub(super) fn get(&self) -> Duration {
        (LEAST_TIMEOUT + self.slack).max(self.longest_delay * DELAYS_IN_TIMEOUT)
    }
}

/// What has lately come on the link to one mate.
pub(super) struct Arrivals {
    latest: Instant,
    /// How many frames since the last tick, and in the tick before.
    frames: [u32; 2],
}

impl Arrivals {
    pub(super) fn new() -> Self {
        Arrivals { latest: Instant::START, frames: [0; 2] }
    }

    /// A frame has come, perhaps while a ping has been `unanswered` since some time.
    pub(super) fn on_frame(&mut self, now: Instant, unanswered: Option<Instant>, timeout: &mut StallTimeout) {
        let delay = unanswered.map(|sent| now - sent.max(self.latest));
        timeout.observe(delay.filter(|&delay| delay < OUTAGE).unwrap_or_default());
        self.latest = now;
        self.frames[0] += 1;
    }

    pub(super) fn tick(&mut self) {
        self.frames = [0, self.frames[0]];
    }

    /// When the mate is to be pinged between two ticks.
    pub(super) fn ping_due(&self) -> Instant {
        if self.frames.iter().any(|&frames| frames >= FLOW_FRAMES) { self.latest + FLOW_GAP } else { Instant::NEVER }
    }

    /// From when it has stalled, given when its unanswered ping was sent.
    pub(super) fn stalls_at(&self, sent: Instant, timeout: &StallTimeout) -> Instant {
        sent.max(self.latest) + timeout.get()
    }
}
