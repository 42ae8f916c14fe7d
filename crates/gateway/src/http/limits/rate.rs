//! A rate limiter that delays before it refuses: the generic cell rate algorithm (GCRA; ITU-T I.371). Unlike
//! plain GCRA it queues what is over the rate, as nginx's `limit_req` does with `burst` and `delay`.
//!
//! A gateway's threads serve connections in turn, so a tenant with thousands would get thousands of turns for each of
//! another's. So each request reserves its tenant's next free moment, and sleeps until then. The streams of a failed gateway,
//! which all come at once, are thus spread out and not refused.

use std::{
    sync::{
        Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use cutwater_topology::{Quota, QuotaExceeded};
use tokio::time::{Instant, sleep_until};

/// This many bytes of a target or a body count as one more request, as the registry's work grows with them.
pub(super) const REQUEST_BYTES: usize = 512;
/// What the read of a query counts for, beside its target and its body.
pub(super) const READ_BYTES: usize = 32;
/// How much unused time may be saved, and then spent at once.
const BURST: Duration = Duration::from_millis(250);
/// A request that would have to wait longer is refused. By default that leaves room for all of a tenant's streams, twice over.
const MAX_DELAY: Duration = Duration::from_secs(5);

pub(super) struct RateLimiter {
    per_second: AtomicU64,
    /// The moment until which the rate is used up: GCRA's theoretical arrival time.
    used_until: Mutex<Instant>,
}

impl RateLimiter {
    pub(super) fn new(per_second: u64) -> Self {
        RateLimiter { per_second: per_second.into(), used_until: Instant::now().into() }
    }

    pub(super) fn set_rate(&self, per_second: u64) {
        self.per_second.store(per_second, Ordering::Relaxed);
    }

    /// Waits until `bytes` may pass, of which a request is [`REQUEST_BYTES`].
    pub(super) async fn acquire(&self, bytes: usize) -> Result<(), QuotaExceeded> {
        let now = Instant::now();
        let delay = self.reserve(bytes, now).ok_or(QuotaExceeded { quota: Quota::Requests, limit: self.rate() })?;
        if !delay.is_zero() {
            sleep_until(now + delay).await;
        }
        Ok(())
    }

    /// Whether none of the rate is used, so that it can be dropped and made again.
    pub(super) fn is_idle(&self) -> bool {
        *self.used_until() <= Instant::now()
    }

    fn reserve(&self, bytes: usize, now: Instant) -> Option<Duration> {
        let nanoseconds = (bytes as u64 * 1_000_000_000 / REQUEST_BYTES as u64).checked_div(self.rate())?;
        let mut used_until = self.used_until();
        let delay = used_until.saturating_duration_since(now + BURST);
        (delay < MAX_DELAY).then(|| {
            *used_until = now.max(*used_until) + Duration::from_nanos(nanoseconds);
            delay
        })
    }

    fn rate(&self) -> u64 {
        self.per_second.load(Ordering::Relaxed)
    }

    fn used_until(&self) -> MutexGuard<'_, Instant> {
        self.used_until.lock().expect("a panic ends the process")
    }
}
