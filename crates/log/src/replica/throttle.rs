//! Spaces a source's writes as the cut log's leader asks, while something downstream is overloaded.
//!
//! A write is given its time as it comes, and waits at the leader until then, before it is proposed. So a producer is slowed by its
//! acknowledgements, and is refused only if it goes on sending without them. This is the virtual scheduling of the generic cell rate algorithm.

use std::time::Duration;

use cutwater_runtime::Instant;

/// A write that would wait longer than this is refused. That is well within what its gateway waits.
const LONGEST_DELAY: Duration = Duration::from_secs(2);
/// A source may make up for this much of a pause. It covers the time between two looks at the writes that wait.
const BURST: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Throttle {
    /// The time between two transactions, and when that for the last write is over, with the `BURST` added.
    pace: Option<(Duration, Instant)>,
}

impl Throttle {
    /// What has been written ahead is paid off at the new rate.
    pub(super) fn set(&mut self, now: Instant, interval: Option<Duration>) {
        self.pace = interval.filter(|interval| !interval.is_zero()).map(|interval| match self.pace {
            Some((before, free)) if free > now => {
                (interval, now + (free - now).mul_f64(interval.div_duration_f64(before)))
            }
            _ => (interval, now),
        });
    }

    /// When a write of so many transactions may be proposed, unless that is too late.
    pub(super) fn schedule(&mut self, now: Instant, transactions: usize) -> Option<Instant> {
        let Some((interval, free)) = &mut self.pace else { return Some(now) };
        let delay = ((*free).max(now) - now).saturating_sub(BURST);
        (delay <= LONGEST_DELAY).then(|| {
            *free = (*free).max(now) + *interval * transactions as u32;
            now + delay
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn delays(throttle: &mut Throttle, now: Instant, batches: &[usize]) -> Vec<Option<u128>> {
        batches.iter().map(|&count| Some((throttle.schedule(now, count)? - now).as_millis())).collect()
    }

    #[test]
    fn writes_are_delayed_before_they_are_refused_and_a_refusal_costs_nothing() {
        let (mut throttle, now) = (Throttle::default(), Instant::START);
        throttle.set(now, Some(SECOND / 10));
        assert_eq!(delays(&mut throttle, now, &[1, 9, 20, 1, 1]), [Some(0), Some(0), Some(800), None, None]);
        assert_eq!(delays(&mut throttle, now + SECOND, &[1]), [Some(1800)]);
    }

    #[test]
    fn a_large_batch_is_paid_off_at_the_latest_rate_or_not_at_all() {
        let (mut throttle, now) = (Throttle::default(), Instant::START);
        throttle.set(now, Some(SECOND));
        assert_eq!(delays(&mut throttle, now, &[1000, 1]), [Some(0), None]);
        throttle.set(now, Some(SECOND / 1000));
        assert_eq!(delays(&mut throttle, now, &[10_000, 1]), [Some(800), None]);
        throttle.set(now, None);
        assert_eq!(delays(&mut throttle, now, &[1]), [Some(0)]);
    }
}
