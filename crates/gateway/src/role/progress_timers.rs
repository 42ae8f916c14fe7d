//! When each stream is next looked at for a `progress` event.
//!
//! A stream has one timer, which no event moves: when it fires, the stream says when it is really due. Timers end on a few
//! common steps, so that many share one wake-up.
//!
//! After a change that reaches every stream, all are due at once. Only so many fire at a time, which spreads them out for good,
//! and no diff waits behind more than those.

use std::{collections::BTreeMap, time::Duration};

use cutwater_runtime::Instant;

use super::RequestId;

/// A timer ends at most one part in so many of its interval late.
const STEPS: u32 = 16;
/// So many timers fire within one `BURST_INTERVAL`, or else one in `BURSTS` of all.
const BURST_TIMERS: usize = 1024;
const BURSTS: usize = 64;
const BURST_INTERVAL: Duration = Duration::from_millis(8);

pub(super) struct ProgressTimers {
    /// None is empty. Some of the streams may have ended.
    steps: BTreeMap<Instant, Vec<RequestId>>,
    /// Those that are due, and wait for a watermark that takes them further.
    waiting: Vec<RequestId>,
    /// When the present burst is over, and how many have fired in it.
    burst: (Instant, usize),
}

impl ProgressTimers {
    pub(super) fn new() -> Self {
        ProgressTimers { steps: BTreeMap::new(), waiting: Vec::new(), burst: (Instant::START, 0) }
    }

    /// Sets the timer of a stream that has none.
    pub(super) fn set(&mut self, request_id: RequestId, since: Instant, interval: Duration) {
        let step = (interval / STEPS).as_nanos().max(1) as u64;
        let due = ((since + interval - Instant::START).as_nanos() as u64).next_multiple_of(step);
        self.steps.entry(Instant::START + Duration::from_nanos(due)).or_default().push(request_id);
    }

    /// The same, to fire with the next watermark.
    pub(super) fn await_watermark(&mut self, request_id: RequestId) {
        self.waiting.push(request_id);
    }

    pub(super) fn on_watermark(&mut self, now: Instant) {
        if !self.waiting.is_empty() {
            self.steps.entry(now).or_default().append(&mut self.waiting);
        }
    }

    /// Takes a timer that has ended, in a gateway of so many streams.
    pub(super) fn pop(&mut self, now: Instant, streams: usize) -> Option<RequestId> {
        if self.next(streams) > now {
            return None;
        }
        if now >= self.burst.0 {
            self.burst = (now + BURST_INTERVAL, 0);
        }
        self.burst.1 += 1;
        let mut step = self.steps.first_entry()?;
        if step.get().len() > 1 { step.get_mut().pop() } else { step.remove().pop() }
    }

    /// When the next may fire.
    pub(super) fn next(&self, streams: usize) -> Instant {
        let first = self.steps.keys().next().copied().unwrap_or(Instant::NEVER);
        if self.burst.1 < BURST_TIMERS.max(streams / BURSTS) { first } else { first.max(self.burst.0) }
    }
}
