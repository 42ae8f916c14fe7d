//! The window of cuts that a worker has given its dataflow, and that are not complete.
//!
//! In a loop they all advance by a round in each step, so the first is complete only when nearly all are. Overload is told from
//! the cuts that a copy completes, so the window is narrower while cuts take many steps, and widens again as in a slow start.

use std::collections::VecDeque;

use cutwater_protocol::Cut;

/// How many cuts are in the dataflow at once. The work for a row in a loop grows with the square of the number that change it.
pub(crate) const MAX_CUTS_IN_FLIGHT: usize = 64;
/// So many always may be, so that a worker has something to do while it waits for the others.
const MIN_CUTS_IN_FLIGHT: usize = 2;
/// Between those, the cuts in flight times the steps that one takes come to this.
const CUT_STEPS: u64 = 1 << 15;

#[derive(Default)]
pub(crate) struct Window {
    /// Each cut, with the number of steps before it was given.
    cuts: VecDeque<(Cut, u64)>,
    steps: u64,
    /// The most steps that a cut has taken lately. It halves whenever others are complete.
    slowest: u64,
}

impl Window {
    pub(crate) fn len(&self) -> usize {
        self.cuts.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.cuts.is_empty()
    }

    pub(crate) fn has_room(&self) -> bool {
        let width = CUT_STEPS / self.slowest.max(self.steps_of_oldest()).max(1);
        self.len() < (width as usize).clamp(MIN_CUTS_IN_FLIGHT, MAX_CUTS_IN_FLIGHT)
    }

    pub(crate) fn push(&mut self, cut: Cut) {
        self.cuts.push_back((cut, self.steps));
    }

    pub(crate) fn count_step(&mut self) {
        self.steps += 1;
    }

    /// Hears that all cuts up to this one are complete.
    pub(crate) fn complete(&mut self, last: Cut) {
        self.slowest = self.steps_of_oldest().max(self.slowest / 2).min(CUT_STEPS);
        self.cuts.retain(|&(cut, _)| cut > last);
    }

    fn steps_of_oldest(&self) -> u64 {
        self.cuts.front().map_or(0, |&(_, given)| self.steps - given)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cuts_that_take_many_steps_go_a_few_at_a_time_until_others_have_been_quick() {
        let (mut window, mut last) = (Window::default(), Cut(0));
        let widths = [10, 8000, 8000, 10, 10, 10, 10, 10].map(|steps| {
            while window.has_room() {
                last = last.next();
                window.push(last);
            }
            let width = window.len();
            (0..steps).for_each(|_| window.count_step());
            window.complete(last);
            width
        });
        assert_eq!(widths, [64, 64, 4, 4, 8, 16, 32, 64]);
    }
}
