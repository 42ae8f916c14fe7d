//! Adaptive join ordering: a choose-plan operator (Graefe and Ward, 1989) that decides anew for each binding.
//!
//! In `zone(a, z), zone(b, z), talks(a, b)`, a join that has bound `a` and `z` may read the machines of that zone, or
//! those that `a` talks to. Which are fewer differs from key to key, and over time. So the planner writes both
//! branches, and each binding takes the one with fewer rows, as in Generic Join (Ngo, Ré and Rudra, 2013). Unlike Generic
//! Join it binds an atom at a time, so it is not worst-case optimal.
//!
//! The sizes are exact, and are those of the binding's own keys. So a choice follows from the rows at that cut, and is the same in
//! every copy and replay. No sample and no history of the evaluator has a part in it.
//!
//! The *preferred* branch is the one that the planner's heuristic suggests. A *connected* branch reaches the same
//! unbound variables through another atom. An *independent* one shares none of them: it multiplies the preferred
//! branch's cost by its own rows, so it goes first only if it has almost none, or a `lookahead` shows that few survive.
//! Every branch finds the same derivations.

use cutwater_store::table::words::{filter, word_at};

use super::{Join, Remaining};
use crate::{
    budget::Metered,
    eval::code::{Bounds, ChoosePlan, Op, Register},
};

/// A preferred branch with no more rows than this is taken without a look at the others.
pub(super) const FEW_ROWS: u32 = 8;
/// A connected branch is taken only if it has fewer rows than the preferred one by this factor, unless it binds the same
/// variables. Then the rest of the join is the same too.
const SWITCH_FACTOR: u32 = 4;
/// An independent branch may have this many rows: one, and another that replaces it.
const MAX_INDEPENDENT_ROWS: u32 = 2;
/// Reading and testing a row is as much work as looking up so many numbers of a range.
const NUMBERS_PER_ROW: u64 = 2;

impl Join<'_, '_> {
    /// Divides the bindings among the branches. Returns the step at which some go on at once, if any do.
    pub(super) fn choose_plan(&mut self, plan: ChoosePlan) -> Metered<Option<usize>> {
        let (bindings, preferred) = (self.scratch.frame.bindings(), self.open(plan.preferred as usize));
        let long = (0..bindings).filter(|&binding| word_at(&preferred.sizes, binding) > FEW_ROWS).count();
        if long == 0 {
            return self.resume(plan.preferred as usize, Remaining::Rows(preferred.all(bindings)));
        }
        let [independent, connected] = [plan.independent, plan.connected].map(|places| self.code.numbers(places));
        self.meter.spend(long * (independent.len() + connected.len()))?;

        // For each binding, the best branch so far and its rows. Those are 0 once the choice is made.
        let sizes = &preferred.sizes;
        let rows = |binding| Some(word_at(sizes, binding)).filter(|&rows| rows > FEW_ROWS).unwrap_or(0);
        let (mut best, mut branches) = (Vec::from_iter((0..bindings).map(|it| (plan.preferred, rows(it)))), Vec::new());
        for (number, &at) in independent.iter().chain(connected).enumerate() {
            let (_, opened) = branches.push_mut((at, self.open(at as usize)));
            let is_within =
                |a: u32, b: u32| self.bound_by(a as usize).all(|it| self.bound_by(b as usize).any(|same| same == it));
            let factor = if is_within(at, plan.preferred) && is_within(plan.preferred, at) { 1 } else { SWITCH_FACTOR };
            for (binding, best) in best.iter_mut().enumerate() {
                match word_at(&opened.sizes, binding) {
                    size if size >= best.1 => {}
                    ..=MAX_INDEPENDENT_ROWS if number < independent.len() => *best = (at, 0),
                    size if number >= independent.len() && size <= rows(binding).div_ceil(factor) => *best = (at, size),
                    _ => {}
                }
            }
        }
        for (at, opened) in &branches[..independent.len()] {
            let is_undecided = |binding: usize| matches!(best[binding], (at, 1..) if at == plan.preferred);
            for &binding in self.look_ahead([(plan.preferred, sizes), (*at, &opened.sizes)], is_undecided)?.iter() {
                best[binding as usize] = (*at, 0);
            }
        }
        branches.push((plan.preferred, preferred));
        for (at, opened) in branches {
            let scan = opened.of(bindings, |binding| best[binding].0 == at);
            if !scan.is_done() {
                self.leave(at as usize, Remaining::Rows(scan));
            }
        }
        Ok(None)
    }

    /// The registers that the scan at this place binds.
    pub(super) fn bound_by(&self, at: usize) -> impl Iterator<Item = Register> {
        let Op::Scan { pattern, .. } = self.code.ops[at] else { unreachable!("a branch begins with a scan") };
        self.code.numbers(pattern.binds).as_chunks().0.iter().map(|&[_, register]| register)
    }

    /// Sends the bindings whose range is long to the scan at this place. Returns whether any others go on.
    pub(super) fn scan_if_fewer(&mut self, bounds: Bounds, scan: usize) -> bool {
        let (steps, sizes) = (self.steps(bounds), self.open(scan).sizes);
        let is_long = |at: usize| u64::from(word_at(&sizes, at)) < steps[at].remaining() / NUMBERS_PER_ROW;
        let long = filter(steps.len(), is_long);
        if !long.is_empty() {
            self.leave(scan, Remaining::Branch(long));
        }
        self.scratch.frame.retain(steps.len(), |at| !is_long(at))
    }
}
