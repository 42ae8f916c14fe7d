//! Spaces a source's writes as the cut log's leader asks, while something downstream is overloaded.
//!
//! A write is given its time as it comes, and waits at the leader until then, before it is proposed. So a producer is slowed by its
//! acknowledgements, and is refused only if it goes on sending without them. This is the virtual scheduling of the generic cell rate algorithm.

use std::time::Duration;

use cutwater_protocol::log::TRANSACTION_BYTES;
use cutwater_runtime::Instant;

/// A write that would wait longer than this is refused. That is well within what its gateway waits.
const LONGEST_DELAY: Duration = Duration::from_secs(2);
/// A source may make up for this much of a pause. It covers the time between two looks at the writes that wait.
const BURST: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Throttle {
    /// The bytes a second, and when the time for the last write is over, with the `BURST` added.
    pace: Option<(f64, Instant)>,
}

impl Throttle {
    /// What has been written ahead is paid off at the new rate.
    pub(super) fn set(&mut self, now: Instant, rate: Option<u64>) {
        self.pace = rate.map(|rate| rate.max(1) as f64).map(|rate| match self.pace {
            Some((before, free)) if free > now => (rate, now + (free - now).mul_f64(before / rate)),
            _ => (rate, now),
        });
    }

    /// When a write of so many transactions and bytes may be proposed, unless that is too late.
    pub(super) fn schedule(&mut self, now: Instant, transactions: usize, bytes: usize) -> Option<Instant> {
        let Some((rate, free)) = &mut self.pace else { return Some(now) };
        let delay = ((*free).max(now) - now).saturating_sub(BURST);
        (delay <= LONGEST_DELAY).then(|| {
            let weight = TRANSACTION_BYTES * transactions as u64 + bytes as u64;
            *free = (*free).max(now) + Duration::from_secs_f64(weight as f64 / *rate);
            now + delay
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    /// What each transaction of [`delays`] counts for.
    const WEIGHT: u64 = 2 * TRANSACTION_BYTES;

    fn delays(throttle: &mut Throttle, now: Instant, batches: &[usize]) -> Vec<Option<u128>> {
        let delay = |&count| Some(throttle.schedule(now, count, count * TRANSACTION_BYTES as usize)? - now);
        batches.iter().map(delay).map(|delay| Some(delay?.as_millis())).collect()
    }

    #[test]
    fn writes_are_delayed_before_they_are_refused_and_a_refusal_costs_nothing() {
        let (mut throttle, now) = (Throttle::default(), Instant::START);
        throttle.set(now, Some(10 * WEIGHT));
        assert_eq!(delays(&mut throttle, now, &[1, 9, 20, 1, 1]), [Some(0), Some(0), Some(800), None, None]);
        assert_eq!(delays(&mut throttle, now + SECOND, &[1]), [Some(1800)]);
    }

    #[test]
    fn a_large_batch_is_paid_off_at_the_latest_rate_or_not_at_all() {
        let (mut throttle, now) = (Throttle::default(), Instant::START);
        throttle.set(now, Some(WEIGHT));
        assert_eq!(delays(&mut throttle, now, &[1000, 1]), [Some(0), None]);
        throttle.set(now, Some(1000 * WEIGHT));
        assert_eq!(delays(&mut throttle, now, &[10_000, 1]), [Some(800), None]);
        throttle.set(now, None);
        assert_eq!(delays(&mut throttle, now, &[1]), [Some(0)]);
    }

    #[test]
    fn a_rate_that_holds_large_transactions_back_lets_many_small_ones_pass() {
        let (mut throttle, now) = (Throttle::default(), Instant::START);
        throttle.set(now, Some(1 << 20));
        assert_eq!(delays(&mut throttle, now, &[1; 1000]), [Some(0); 1000]);
        assert_eq!([(); 2].map(|()| throttle.schedule(now, 1, 3 << 20)), [Some(now), None]);
    }
}
