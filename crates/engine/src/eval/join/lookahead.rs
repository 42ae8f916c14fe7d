//! Measures how selective a branch of a choose-plan operator is, where its size does not tell.
//!
//! In `group(g), member(g, a), port(g, p), !closed(p)`, whichever atom comes second is read again for each row of the first that
//! has passed its filters. So if both have many rows, the join runs each with its filters alone, and counts the *survivors*. That
//! costs the sum of the two, and may save their product.

use cutwater_store::{
    buffer::Buffer,
    table::words::{filter, word_at},
};

use super::{Join, Remaining, choose_plan::FEW_ROWS};
use crate::{
    budget::Metered,
    eval::code::{ORIGIN, Op},
};

/// The other branch is taken only if that is less work by this factor.
const SAVING: u64 = 2;
/// A step that reads texts is taken to be as much work as so many others.
const TEXT_WEIGHT: u64 = 16;

/// The first step of a branch, and a column of how many rows that reads.
type Branch<'a> = (u32, &'a [u32]);

impl Join<'_, '_> {
    /// Those of the `undecided` bindings that had better take an independent branch than the preferred one.
    ///
    /// Only those are charged for the counting. For any other it is less work than the branch that it then takes. What goes into
    /// the memo or a sieve is always charged, as that branch then has it for nothing.
    pub(super) fn look_ahead(
        &mut self,
        [preferred, other]: [Branch; 2],
        undecided: impl Fn(usize) -> bool,
    ) -> Metered<Buffer> {
        let (bindings, rows) = (self.scratch.frame.bindings(), |(_, sizes): Branch, binding| word_at(sizes, binding));
        let both_have_many = |binding| undecided(binding) && rows(other, binding) > FEW_ROWS;
        if !(0..bindings).any(both_have_many) || !self.may_filter(other.0 as usize) {
            return Ok(Buffer::default());
        }
        let firsts = self.survivors(preferred.0 as usize, both_have_many)?;
        let is_repeated = |binding: usize| u64::from(firsts[binding]) > 2 * SAVING;
        let seconds = self.survivors(other.0 as usize, is_repeated)?;
        let weights = [preferred, other].map(|branch| (branch, self.weight(branch.0 as usize)));
        let switched = filter(bindings, |binding| {
            let [first, second] =
                weights.map(|(branch, weight)| u128::from(weight) * u128::from(rows(branch, binding)));
            let staying = first + u128::from(firsts[binding]) * second;
            let switching = first + 2 * second + u128::from(seconds[binding]) * first;
            is_repeated(binding) && u128::from(SAVING) * switching < staying
        });
        let counted = |&binding: &u32| [preferred, other].map(|branch| rows(branch, binding as usize) as usize);
        self.meter.spend(switched.iter().flat_map(counted).sum())?;
        Ok(switched)
    }

    /// For each binding that is wanted, how many rows of the scan at this place pass its filters and have rows to go on with.
    fn survivors(&mut self, at: usize, is_wanted: impl Fn(usize) -> bool) -> Metered<Buffer> {
        let (bindings, end) = (self.scratch.frame.bindings(), at + 1 + self.filters(at).count());
        let (work, undefined, base) = (self.meter.work + self.scratch.shared_work, self.context.undefined, self.base());
        let (scan, mut survivors) = (self.open(at).of(bindings, is_wanted), Buffer::filled(0, bindings));
        self.scratch.frame.bind(ORIGIN, (0..bindings as u32).collect());
        self.leave(at, Remaining::Rows(scan));
        self.search(None, base, |join, step| {
            if step < end {
                return join.execute(step);
            }
            let sizes = Vec::from_iter(join.scans_at(end).into_iter().map(|scan| join.open(scan as usize).sizes));
            let frame = &mut join.scratch.frame;
            frame.load(ORIGIN);
            for binding in (0..frame.bindings()).filter(|&it| sizes.iter().all(|sizes| word_at(sizes, it) > 0)) {
                survivors[word_at(frame.column(ORIGIN), binding) as usize] += 1;
            }
            Ok(None)
        })?;
        (self.meter.work, self.context.undefined) = (work - self.scratch.shared_work, undefined);
        Ok(survivors)
    }

    /// The steps after the scan at this place, as long as they multiply no binding and record no read.
    fn filters(&self, at: usize) -> impl Iterator<Item = &Op> {
        self.code.ops[at + 1..].iter().take_while(|op| op.is_filter())
    }

    /// About how much work a row of that scan is.
    fn weight(&self, at: usize) -> u64 {
        1 + self.filters(at).map(|op| if op.reads_texts() { TEXT_WEIGHT } else { 1 }).sum::<u64>()
    }

    /// Whether the steps after it may drop some of its rows and not others.
    fn may_filter(&self, at: usize) -> bool {
        match self.code.ops[at + 1] {
            Op::Scan { search, .. } => self.bound_by(at).any(|it| self.code.numbers(search.key).contains(&it)),
            _ => true,
        }
    }

    /// The places of the scans among which the step at this place takes one.
    fn scans_at(&self, at: usize) -> Vec<u32> {
        match self.code.ops[at] {
            Op::Scan { .. } => vec![at as u32],
            Op::ChoosePlan(it) => {
                [&[it.preferred], self.code.numbers(it.independent), self.code.numbers(it.connected)].concat()
            }
            _ => Vec::new(),
        }
    }
}
