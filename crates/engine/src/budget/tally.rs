//! What a join with sieves is charged: the work of its sieves or that of its pairs, whichever is more.
//!
//! Its pairs are some of those that it would have without sieves. The sieves run the steps that it would have run too, each a few times
//! at most. So the charge is no more than without them, and yet it is at least a fixed share of what is done.

use super::Meter;
use crate::eval::code::Sieve;

/// So many units of a sieve's work count as one: it runs the steps of a row once, and once more for each gate.
const SIFTING_DISCOUNT: i64 = 1 + Sieve::MOST_GATES as i64;

/// The work of one join.
#[derive(Clone, Copy, Default)]
pub(crate) struct Tally {
    sifting: i64,
    pairing: i64,
}

/// The same while that runs.
#[derive(Clone, Copy)]
pub(super) struct Tallying {
    /// What it was when the meter last had so much work left, and whether a sieve has run since.
    tally: Tally,
    left: i64,
    is_sifting: bool,
    /// What has been given back in earlier turns.
    given_back: i64,
}

impl Tally {
    fn uncharged(self) -> i64 {
        self.sifting + self.pairing - self.pairing.max(self.sifting / SIFTING_DISCOUNT)
    }
}

impl Meter {
    /// A join begins, or goes on.
    pub(crate) fn begin_tally(&mut self, tally: Tally) {
        self.tallying = Some(Tallying { tally, left: self.work, is_sifting: false, given_back: tally.uncharged() });
    }

    /// Says whether the work from now on is a sieve's.
    pub(crate) fn set_sifting(&mut self, is_sifting: bool) {
        self.tallying = self.tallying.map(|it| Tallying { tally: self.tally(), left: self.work, is_sifting, ..it });
    }

    /// That join ends or pauses, and gets back what it is not charged for.
    pub(crate) fn end_tally(&mut self) -> Tally {
        let (tally, rebate) = (self.tally(), self.rebate());
        (self.work, self.checkpoint, self.tallying) = (self.work + rebate, (self.checkpoint + rebate).max(0), None);
        tally
    }

    /// How much that would be.
    pub(super) fn rebate(&self) -> i64 {
        self.tallying.map_or(0, |it| self.tally().uncharged() - it.given_back)
    }

    fn tally(&self) -> Tally {
        let Some(Tallying { mut tally, left, is_sifting, .. }) = self.tallying else { return Tally::default() };
        *if is_sifting { &mut tally.sifting } else { &mut tally.pairing } += left - self.work;
        tally
    }
}
