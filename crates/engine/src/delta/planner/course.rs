//! The course of a join through the literals of its rule, and the places at which it forks.
//!
//! Only a program's joins fork. A query's has to meet each gained or lost *prefix* of a derivation exactly once, as that
//! is what `reads` counts, so it keeps to the order that it is given.

use super::line::Line;
use crate::delta::{
    budget::Metered,
    code::{Fork, Op},
    order::Known,
};

/// A join has no more forks than this.
const MAX_FORKS: usize = 32;

impl Line<'_, '_, '_> {
    /// Writes the rest of a join: the literals at these places in the body, in this order unless a fork departs from it.
    pub fn follow(&mut self, course: &[usize]) -> Metered {
        for (place, &at) in course.iter().enumerate() {
            if self.fork(&course[place..])? {
                return Ok(());
            }
            self.literal(at)?;
        }
        self.derive();
        Ok(())
    }

    /// Writes the rest of a join as a fork, if there is a choice here. Returns whether there was.
    fn fork(&mut self, course: &[usize]) -> Metered<bool> {
        let alternatives = self.known().alternatives(&self.body.outline, course);
        if alternatives.is_empty() {
            return Ok(false);
        }
        let mut state = (course.to_vec(), self.registers.clone());
        state.0.sort_unstable();
        if let Some(&fork) = self.forks.get(&state) {
            self.push(Op::Fork(fork));
            return Ok(true);
        }
        if self.forks.len() == MAX_FORKS {
            return Ok(false);
        }
        // It counts, and has its place, before its branches are written.
        let (place, mut fork) = (self.planner.code.ops.len(), Fork::default());
        self.forks.insert(state.clone(), fork);
        self.push(Op::Fork(fork));
        fork.usual = self.branch(course[0], course)?;
        for (span, literals) in [(&mut fork.rivals, alternatives.rivals), (&mut fork.asides, alternatives.asides)] {
            let places: Vec<_> = literals.into_iter().map(|at| self.branch(at, course)).collect::<Metered<_>>()?;
            *span = self.planner.code.add_numbers(places);
        }
        self.forks.insert(state, fork);
        self.planner.code.ops[place] = Op::Fork(fork);
        Ok(true)
    }

    /// Writes the rest of a join, beginning with one of its literals. Returns its first step.
    fn branch(&mut self, first: usize, course: &[usize]) -> Metered<u32> {
        let (start, registers) = (self.planner.code.ops.len(), self.registers.clone());
        self.literal(first)?;
        let left = course.iter().copied().filter(|&at| at != first).collect();
        let rest = self.known().order(&self.body.outline, left, self.planner.meter)?;
        self.follow(&rest)?;
        self.registers = registers;
        Ok(start as u32)
    }

    pub fn known(&self) -> Known {
        Known(self.registers.iter().map(Option::is_some).collect())
    }
}
