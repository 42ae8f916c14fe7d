//! The *steady time* of a cut: a count of milliseconds that goes by the monotonic clock of the cut log's leader.
//!
//! A cut's `time` leaps when the clocks are set forward, and only creeps once they are set back. So it only says when something
//! happened. How long something has lasted is the difference of two steady times. Those are in the log, so all nodes agree on them.
//!
//! A leader counts on from the last cut that it has followed. So an election counts, and a time in which it did not run does not.

use cutwater_protocol::EntryId;
use cutwater_runtime::Instant;

use crate::Cuts;

/// One replica's reckoning of the steady time.
#[derive(Default)]
pub(crate) struct Stopwatch {
    /// The entry of the last cut that it has followed.
    followed: EntryId,
    /// What it read at some instant.
    reading: Option<(u64, Instant)>,
}

impl Stopwatch {
    /// Sets it by the latest cut, unless that was proposed here, in `own_term`.
    pub(crate) fn follow(&mut self, now: Instant, cuts: &Cuts, own_term: u64) {
        let before = std::mem::replace(&mut self.followed, cuts.entry);
        if cuts.epoch.is_none() || self.reading.is_some() && (before == cuts.entry || cuts.entry.term == own_term) {
            return;
        }
        // A leader's cut may be applied long after it was taken. Each takes a millisecond off, which is more than clocks drift.
        let expected = self.read(now).filter(|_| before.term == cuts.entry.term).unwrap_or(0).saturating_sub(1);
        self.reading = Some((expected.max(cuts.steady()), now));
    }

    /// `None` until there is a cut.
    pub(crate) fn read(&self, now: Instant) -> Option<u64> {
        self.reading.map(|(steady, then)| steady + (now - then).as_millis() as u64)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use cutwater_protocol::Epoch;

    use super::*;

    /// The reading at 10 s of a replica that leads term 3, given when it has applied cuts of which term and steady time.
    fn reading(applied: &[(u64, u64, u64)]) -> Option<u64> {
        let (mut stopwatch, at) = (Stopwatch::default(), |ms| Instant::START + Duration::from_millis(ms));
        for (index, &(now, term, steady)) in (1..).zip(applied) {
            let (epoch, entry) = (Some(Epoch::default()), EntryId { term, index });
            stopwatch.follow(at(now), &Cuts { epoch, entry, logged_steady: Some(steady), ..Cuts::default() }, 3);
        }
        stopwatch.read(at(10_000))
    }

    #[test]
    fn it_goes_on_from_the_latest_leaders_cuts_however_late_or_early_those_are_applied() {
        assert_eq!(reading(&[]), None);
        assert_eq!(reading(&[(0, 1, 500), (9000, 1, 520)]), Some(10_499));
        assert_eq!(reading(&[(0, 1, 500), (0, 1, 70_000)]), Some(80_000));
        assert_eq!(reading(&[(0, 1, 500), (9000, 2, 520)]), Some(1520));
        assert_eq!(reading(&[(0, 2, 500), (300, 3, 600), (600, 3, 900)]), Some(10_500));
    }
}
