//! Rewrites a comparison with `now()` as a lookup in the intervals of the [`clock`], so that a second costs only the rows that it changes.
//!
//! ```text
//! waived(vm) :- waiver(vm, until), now() < until.
//!
//! due(until) :- waiver(_, until).
//! keys(index, shift, until) :- due(until), shift = range(0, 36, 6), index = until bshr shift.
//! passed(until) :- keys(index, shift, until), clock(index, shift).
//! waived(vm) :- waiver(vm, until), !passed(until).
//! ```

use std::collections::BTreeSet;

use cutwater_plan::{Atom, Constant, Expression, Functor, Length, Literal, Range, RelationId, Term, Test, clock};
use cutwater_rows::Type;

use super::{Lowering, variables};
use crate::problem::Problem;

impl Lowering<'_> {
    pub(super) fn look_up_deadlines(&mut self, head: &Atom, body: &mut Vec<Literal>) -> Result<(), Problem> {
        let is_clock = |atom: &&Atom| self.relations[atom.relation.0].name == clock::NAME;
        let Some(clock) = body.iter().filter_map(Literal::atom).find(is_clock).map(|atom| atom.relation) else {
            return Ok(());
        };
        let mut comparisons = Vec::new();
        body.retain(|literal| comparison(literal).map(|found| comparisons.push(found)).is_none());
        // An aggregate may keep the time among the variables that it counts the values of. It has one.
        for literal in body.iter_mut() {
            if let Literal::Present(Atom { relation, terms }) = literal
                && let (true, [Term::Variable(time), Term::Constant(_)]) = (*relation == clock, &terms[..])
            {
                *literal = Literal::Test(Test::Equal, Expression::Variable(*time), number(0));
            }
        }
        // Each part of a program lists the deadlines of its own rows. That is right only if it reads them from the same atom as the rule.
        if comparisons.iter().any(|it| domain(&it.deadline, body).is_none()) {
            let deadlines = comparisons.iter().flat_map(|it| variables::of_expression(&it.deadline));
            let needed = Vec::from_iter(BTreeSet::from_iter(head.variables().chain(deadlines)));
            let untimed = self.add_relation("untimed", &needed);
            self.emit(untimed.clone(), std::mem::replace(body, vec![Literal::Present(untimed)]))?;
        }
        for Comparison { deadline, zero, has_passed } in comparisons {
            let passed = self.passed(clock, (&deadline, zero), body)?;
            // Neither holds of a deadline that has no value.
            self.name(deadline, Type::Number, body);
            body.push(if has_passed { Literal::Present(passed) } else { Literal::Absent(passed) });
        }
        Ok(())
    }

    /// An atom of the deadline's variables, which holds once it has passed, at least wherever the body holds.
    fn passed(
        &mut self,
        clock: RelationId,
        (deadline, zero): (&Expression, i64),
        body: &[Literal],
    ) -> Result<Atom, Problem> {
        let needed = BTreeSet::from_iter(variables::of_expression(deadline));
        let [index, shift] = [(); 2].map(|()| self.add_variable(Type::Number));
        let variables = Vec::from_iter(needed.iter().copied());
        let due = self.add_relation(clock::DUE, &variables);
        let keys = self.add_relation("keys", &[&[index, shift], &variables[..]].concat());
        let passed = self.add_relation("passed", &variables);
        self.emit(due.clone(), domain(deadline, body).expect("an atom has its variables"))?;

        let apply = |functor, a, b| Expression::Apply(functor, vec![a, b]);
        let bounded =
            apply(Functor::Min, apply(Functor::Max, deadline.clone(), number(zero)), number(zero + clock::NEVER));
        let key =
            apply(Functor::ShiftRight, apply(Functor::Subtract, bounded, number(zero)), Expression::Variable(shift));
        let (from, to, step) = (number(0), number(clock::BITS), Some(number(clock::STEP)));
        let shifts = Literal::Range(Range { variable: shift, from, to, step, length: Length::Any });
        self.emit(
            keys.clone(),
            vec![Literal::Present(due), shifts, Literal::Test(Test::Equal, Expression::Variable(index), key)],
        )?;
        let interval = Atom { relation: clock, terms: [index, shift].map(Term::Variable).into() };
        self.emit(passed.clone(), vec![Literal::Present(keys), Literal::Present(interval)])?;
        Ok(passed)
    }
}

/// An atom of a body that has all of a deadline's variables; or no literal, for a constant.
fn domain(deadline: &Expression, body: &[Literal]) -> Option<Vec<Literal>> {
    let needed = BTreeSet::from_iter(variables::of_expression(deadline));
    let has_all = |it: &&Literal| matches!(it, Literal::Present(_)) && needed.is_subset(&it.variables());
    if needed.is_empty() { Some(Vec::new()) } else { body.iter().find(has_all).map(|atom| vec![atom.clone()]) }
}

/// The test that `deadline - zero <= now()`, or its opposite.
struct Comparison {
    deadline: Expression,
    zero: i64,
    has_passed: bool,
}

fn comparison(literal: &Literal) -> Option<Comparison> {
    let (test, time, deadline, has_passed) = match literal {
        Literal::Test(test, Expression::Apply(Functor::Offset, time), deadline) => (test, time, deadline, false),
        Literal::Test(test, deadline, Expression::Apply(Functor::Offset, time)) => (test, time, deadline, true),
        _ => return None,
    };
    let Expression::Constant(Constant::Number(offset)) = time[1] else { unreachable!("an offset is a number") };
    let is_a_second_later = (*test == Test::Less) == has_passed;
    Some(Comparison { deadline: deadline.clone(), zero: offset - i64::from(is_a_second_later), has_passed })
}

fn number(number: i64) -> Expression {
    Expression::Constant(Constant::Number(number))
}
