//! The course of a join through the literals of its rule, and the places at which it forks.
//!
//! A program's join takes the literals in whatever order is best. A query's has to meet each gained or lost *prefix* of
//! a derivation exactly once, as that is what `reads` counts. So its rule begins with literals whose order is fixed:
//! a join from one of them first takes those before it, in any order, and then those after it in theirs.
//!
//! As a rule all the literals of a query are fixed. But the last few are loose if they are the branches of one fork.
//! Their reads are recorded together, with the keys that the fixed ones give, so that the order of their searches is free.

use cutwater_datalog::plan::Term;

use super::{Body, Reading, line::Line};
use crate::delta::{
    budget::Metered,
    code::{Fork, Op, Source},
    order::Known,
};

/// A join has no more forks than this.
const MAX_FORKS: usize = 32;

/// Literals, by their places in the body. The three parts are taken in turn.
#[derive(Clone, Copy, Default)]
pub(super) struct Course<'c> {
    /// In the usual order, from which a fork may depart.
    pub free: &'c [usize],
    pub fixed: &'c [usize],
    pub loose: &'c [usize],
}

impl Body<'_> {
    /// How many literals of a query's rule are fixed, in this order from scratch.
    pub fn fixed(&self, forward: &[usize]) -> usize {
        let mut known = Known::nothing(self.outline.rule.variables.len());
        for (place, &at) in forward.iter().enumerate() {
            if self.are_loose(&known, &forward[place..]) {
                return place;
            }
            known.learn(&self.outline.rule.body[at]);
        }
        forward.len()
    }

    /// Whether there is a fork here whose branches search all the views that are left, and each by a key. With less of a
    /// key, a read would wake the query for rows that are nothing to it.
    fn are_loose(&self, known: &Known, left: &[usize]) -> bool {
        let alternatives = known.alternatives(&self.outline, left);
        let is_key = |term: &&Term| match term {
            Term::Variable(variable) => known.0[variable.0],
            Term::Constant(_) => true,
            Term::Any => false,
        };
        let is_keyed = |at: &usize| match &self.readings[*at] {
            Some(Reading { source: Source::View(_), terms, .. }) => {
                (alternatives.rivals.contains(at) || alternatives.asides.contains(at)) && terms.iter().any(is_key)
            }
            _ => true,
        };
        !alternatives.is_empty() && left[1..].iter().all(is_keyed)
    }
}

impl Line<'_, '_, '_> {
    /// Writes the rest of a join.
    pub fn follow(&mut self, course: Course) -> Metered {
        for (place, &at) in course.free.iter().enumerate() {
            if self.fork(Course { free: &course.free[place..], ..course })? {
                return Ok(());
            }
            self.literal(at)?;
        }
        for &at in course.fixed {
            self.read(at)?;
            self.literal(at)?;
        }
        if course.loose.is_empty() {
            self.derive();
            return Ok(());
        }
        course.loose.iter().try_for_each(|&at| self.read(at))?;
        self.follow(Course { free: course.loose, ..Course::default() })
    }

    /// Writes the rest of a join as a fork, if there is a choice here. Returns whether there was.
    fn fork(&mut self, course: Course) -> Metered<bool> {
        let alternatives = self.known().alternatives(&self.body.outline, course.free);
        if alternatives.is_empty() {
            return Ok(false);
        }
        let mut state = (course.free.to_vec(), self.registers.clone());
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
        fork.usual = self.branch(course.free[0], course)?;
        for (span, literals) in [(&mut fork.rivals, alternatives.rivals), (&mut fork.asides, alternatives.asides)] {
            let places: Vec<_> = literals.into_iter().map(|at| self.branch(at, course)).collect::<Metered<_>>()?;
            *span = self.planner.code.add_numbers(places);
        }
        self.forks.insert(state, fork);
        self.planner.code.ops[place] = Op::Fork(fork);
        Ok(true)
    }

    /// Writes the rest of a join, beginning with one of the free literals. Returns its first step.
    fn branch(&mut self, first: usize, course: Course) -> Metered<u32> {
        let (start, registers) = (self.planner.code.ops.len(), self.registers.clone());
        self.literal(first)?;
        let left = course.free.iter().copied().filter(|&at| at != first).collect();
        let free = self.known().order(&self.body.outline, left, self.planner.meter)?;
        self.follow(Course { free: &free, ..course })?;
        self.registers = registers;
        Ok(start as u32)
    }

    pub fn known(&self) -> Known {
        Known(self.registers.iter().map(Option::is_some).collect())
    }
}
