//! How much time lay between two cuts, whatever the calendar did meanwhile.
//!
//! A cut's `time` is the wall clock of the cut log's leader, and never goes back. So it leaps when that clock is set forward, and
//! stands still when it is set back. Across such a step the monotonic clock of this node counts instead: the time between the two
//! cuts' arrivals. Any other step goes by `time`, which is also right for cuts that arrive late, or all at once after a start.

use std::{io, time::Duration};

use cutwater_protocol::Cut;
use cutwater_runtime::{Disk, Instant, paged::PagedQueue};

/// A healthy cluster takes no longer from one cut to the next. A longer step counts for more only if this node has waited as long.
const LONGEST_STEP: Duration = Duration::from_secs(1);
/// What a step counts for at least while `time` stands still, as the cuts may arrive at once. It is the fastest pace of a network.
const SHORTEST_STEP: Duration = Duration::from_millis(1);
const PAGES_IN_MEMORY: usize = 2;

pub(crate) struct CutClock {
    /// From each of these cuts on, the microseconds to add to `time`. One is added only when that changes.
    corrections: PagedQueue<Cut, i64>,
    /// The latest cut, its `time`, and its arrival.
    latest: Option<(Cut, u64, Instant)>,
}

impl CutClock {
    pub(crate) fn new() -> Self {
        CutClock { corrections: PagedQueue::new(PAGES_IN_MEMORY), latest: None }
    }

    /// Takes the next cut, which has just arrived.
    pub(crate) fn extend(&mut self, disk: &dyn Disk, now: Instant, cut: Cut, time: u64) {
        let Some((previous, previous_time, arrived)) = self.latest.replace((cut, time, now)) else { return };
        let (claimed, waited) = (Duration::from_millis(time.saturating_sub(previous_time)), now - arrived);
        let steps = u32::try_from(cut.0 - previous.0).unwrap_or(u32::MAX);
        let passed = match claimed {
            Duration::ZERO => waited.max(SHORTEST_STEP * steps),
            _ => claimed.min(waited.max(LONGEST_STEP * steps)),
        };
        let error = passed.as_micros() as i64 - claimed.as_micros() as i64;
        if error != 0 {
            self.corrections.push(disk, cut, self.corrections.back().map_or(0, |&(_, earlier)| earlier) + error);
        }
    }

    /// The time from a cut, which has this `time`, to the latest. A correction that cannot be read back makes that too long, if anything.
    pub(crate) fn since(&self, cut: Cut, time: u64) -> Duration {
        let Some((latest, latest_time, _)) = self.latest else { return Duration::ZERO };
        let correction = |cut| self.corrections.at(cut).map(|found| found.map_or(0, |(_, correction)| correction));
        let (Ok(then), Ok(now)) = (correction(cut), correction(latest)) else {
            return LONGEST_STEP * u32::try_from(latest.0 - cut.0).unwrap_or(u32::MAX);
        };
        Duration::from_micros((latest_time.saturating_sub(time) * 1000).saturating_add_signed(now - then))
    }

    /// Forgets the cuts below the floor.
    pub(crate) fn trim(&mut self, floor: Cut) -> io::Result<()> {
        self.corrections.trim(floor)
    }
}

#[cfg(test)]
mod tests {
    use cutwater_runtime::simulated::SimulatedDisk;

    use super::*;

    const HOUR: u64 = 3_600_000;

    /// The milliseconds from the first of some cuts to the last, given the `time` and the arrival of each.
    fn span(cuts: &[(u64, u64)]) -> u128 {
        let (mut clock, disk) = (CutClock::new(), SimulatedDisk::new(0));
        for (cut, &(time, arrival)) in (0..).map(Cut).zip(cuts) {
            clock.extend(&disk, Instant::START + Duration::from_millis(arrival), cut, time);
        }
        clock.since(Cut(0), cuts[0].0).as_millis()
    }

    #[test]
    fn cuts_go_by_their_times_however_they_arrive_and_so_does_an_outage() {
        assert_eq!(span(&[(0, 0), (20, 0), (820, 0), (840, 5000)]), 840);
        assert_eq!(span(&[(0, 0), (HOUR, HOUR + 3)]), u128::from(HOUR));
    }

    #[test]
    fn a_leap_counts_for_one_step_and_a_standstill_for_as_long_as_it_lasts() {
        assert_eq!(span(&[(0, 0), (HOUR, 20)]), 1000);
        assert_eq!(span(&[(HOUR, 0), (HOUR, 800), (HOUR, 1600), (HOUR, 1600), (HOUR + 20, 1620)]), 1621);
    }
}
