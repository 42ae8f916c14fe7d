//! Checks that a recursion through a subsumed relation has one result, whatever the order in which rows are derived.
//!
//! Within the recursion, the number of such a relation is *provisional*: a better one may follow. So a rule must be
//! monotone in it. Given a better number, it must derive the same row, or one that subsumes it. Then it makes no
//! difference which subsumed rows an evaluator has seen on its way.
//!
//! An overflow would break that, as it could leave a better number without a value where a worse one has one. So
//! arithmetic on a provisional number is made to saturate at the better end.

use std::collections::BTreeSet;

use cutwater_plan::{Arithmetic, Constant, Extreme, Functor, Test, Variable};

use super::{Atom, Clause, Expression, Form, Literal, Subsumptions};
use crate::{
    problem::{Problem, Span},
    strata::Strata,
};

/// Checks a clause, and makes its arithmetic on provisional numbers saturate.
pub(super) fn check(clause: &mut Clause, subsumptions: &Subsumptions, strata: &Strata) -> Result<(), Problem> {
    let Clause { head, body, variables, .. } = clause;
    let provisional_column = |atom: &Atom| {
        subsumptions.get(&atom.relation).filter(|_| strata.together(head.relation, atom.relation)).copied()
    };
    if !body.iter().any(|literal| matches!(literal, Literal::Present(atom) if provisional_column(atom).is_some())) {
        return Ok(());
    }
    let mut flow = Flow { provisional: vec![None; variables.len()], not_negative: not_negative(body) };
    for literal in body.iter() {
        if let Literal::Present(atom) = literal
            && let Some(subsumption) = provisional_column(atom)
        {
            let number = atom.arguments[subsumption.column].as_ref().expect("an argument of a positive atom");
            let variable = number.variable().filter(|variable| flow.provisional[variable.0].is_none());
            flow.provisional[variable.ok_or_else(|| matched(number.span))?.0] = Some(subsumption.best);
        }
    }
    let definitions = flow.follow_equations(body);

    for (index, literal) in body.iter_mut().enumerate() {
        match literal {
            Literal::Present(atom) | Literal::Absent(atom) => {
                let skipped = provisional_column(atom).map(|subsumption| subsumption.column);
                let mut others = atom.arguments.iter().enumerate().filter(|&(column, _)| Some(column) != skipped);
                others.try_for_each(|(_, argument)| flow.require_final(argument, matched))?;
            }
            Literal::Test(Test::Equal, sides) if definitions.contains(&index) => {
                let best = sides.iter().find_map(|side| flow.best_of(side)).expect("a provisional side");
                sides.iter_mut().try_for_each(|side| flow.require_monotone(side, best, mixed))?;
            }
            Literal::Test(Test::Less | Test::LessOrEqual, [less, more]) => {
                flow.require_monotone(less, Extreme::Least, tested)?;
                flow.require_monotone(more, Extreme::Greatest, tested)?;
            }
            Literal::Test(_, sides) => flow.require_final(&*sides, tested)?,
            Literal::Range(result, bounds) if flow.provisional[result.0].is_some() => {
                return Err(matched(bounds[0].span));
            }
            Literal::Range(_, bounds) => flow.require_final(&*bounds, matched)?,
            Literal::Aggregate(aggregate) => {
                let witnesses = aggregate.witnesses.iter().map(|(_, outer)| outer);
                let mut shared = aggregate.group.iter().chain([&aggregate.result]).chain(witnesses);
                if shared.any(|variable| flow.provisional[variable.0].is_some()) {
                    return Err(matched(aggregate.span));
                }
            }
        }
    }
    let subsumption = subsumptions.get(&head.relation);
    for (column, argument) in head.arguments.iter_mut().flatten().enumerate() {
        match subsumption.filter(|subsumption| subsumption.column == column) {
            Some(subsumption) => flow.require_monotone(argument, subsumption.best, mixed)?,
            None => flow.require_final([&*argument], stored)?,
        }
    }
    Ok(())
}

/// Where the provisional numbers of one clause go.
struct Flow {
    /// For each variable that holds one, the end towards which it improves.
    provisional: Vec<Option<Extreme>>,
    not_negative: BTreeSet<Variable>,
}

impl Flow {
    /// Marks each variable that an equation computes from a provisional number. Returns the places of those equations.
    fn follow_equations(&mut self, body: &[Literal]) -> BTreeSet<usize> {
        let mut definitions = BTreeSet::new();
        loop {
            let before = definitions.len();
            for (index, literal) in body.iter().enumerate() {
                let Literal::Test(Test::Equal, [a, b]) = literal else { continue };
                for (defined, value) in [(a, b), (b, a)] {
                    if let Some(variable) = defined.variable().filter(|variable| self.provisional[variable.0].is_none())
                        && let Some(best) = self.best_of(value)
                    {
                        self.provisional[variable.0] = Some(best);
                        definitions.insert(index);
                    }
                }
            }
            if definitions.len() == before {
                return definitions;
            }
        }
    }

    /// The end towards which the first provisional number in an expression improves, if it has one.
    fn best_of(&self, expression: &Expression) -> Option<Extreme> {
        let mut best = None;
        expression.visit_variables(&mut |variable| best = best.or(self.provisional[variable.0]));
        best
    }

    fn require_final<'e>(
        &self,
        expressions: impl IntoIterator<Item = &'e Expression>,
        refusal: fn(Span) -> Problem,
    ) -> Result<(), Problem> {
        let provisional = expressions.into_iter().find(|expression| self.best_of(expression).is_some());
        provisional.map_or(Ok(()), |expression| Err(refusal(expression.span)))
    }

    /// Requires that the value only moves towards `best` as the numbers in it improve, and makes it saturate there.
    fn require_monotone(
        &self,
        expression: &mut Expression,
        best: Extreme,
        wrong_way: fn(Span) -> Problem,
    ) -> Result<(), Problem> {
        let Some(found) = self.best_of(expression) else { return Ok(()) };
        let Form::Apply(functor, arguments) = &mut expression.form else {
            return if found == best { Ok(()) } else { Err(wrong_way(expression.span)) };
        };
        let saturating = |operation| Functor::Saturating(operation, best);
        *functor = match (*functor, &arguments[..]) {
            (Functor::Min | Functor::Max, _) => *functor,
            (Functor::Add, _) => saturating(Arithmetic::Add),
            (Functor::Subtract, [_, b]) if self.best_of(b).is_none() => saturating(Arithmetic::Subtract),
            (Functor::Multiply, [a, b]) if self.is_scale(a) || self.is_scale(b) => saturating(Arithmetic::Multiply),
            (Functor::Divide, [_, b]) if self.is_scale(b) => Functor::Divide,
            _ => return Err(computed(expression.span)),
        };
        arguments.iter_mut().try_for_each(|argument| self.require_monotone(argument, best, wrong_way))
    }

    /// Whether multiplying or dividing by this plainly keeps numbers in order.
    fn is_scale(&self, expression: &Expression) -> bool {
        let is_tested = |variable: Variable| self.not_negative.contains(&variable);
        self.best_of(expression).is_none() && (is_natural(expression) || expression.variable().is_some_and(is_tested))
    }
}

/// The variables that a test such as `w >= 0` keeps from being negative.
fn not_negative(body: &[Literal]) -> BTreeSet<Variable> {
    let tested = |literal: &Literal| match literal {
        Literal::Test(Test::Less | Test::LessOrEqual, [less, more]) if is_natural(less) => more.variable(),
        _ => None,
    };
    body.iter().filter_map(tested).collect()
}

fn is_natural(expression: &Expression) -> bool {
    matches!(expression.form, Form::Constant(Constant::Number(0..)))
}

fn order_dependent(span: Span, label: &str, help: &str) -> Problem {
    Problem::new(span, "the result of this rule would depend on the order of evaluation").label(label).help(help)
}

fn matched(span: Span) -> Problem {
    let label = "this needs the exact value of a number that the recursion may yet improve";
    order_dependent(span, label, "use the number in a rule outside the recursion, where it is final")
}

fn tested(span: Span) -> Problem {
    let label = "the recursion may yet improve this number, and the better one could fail the test";
    let help =
        "in the recursion, a least number can only be tested as in `d < limit`, and a greatest as in `d > limit`";
    order_dependent(span, label, help)
}

fn computed(span: Span) -> Problem {
    let label = "the recursion may yet improve a number in this, and that could make the result worse";
    let help = "use `+`, `min` and `max`; subtract from the number; or multiply or divide it by a `w` with `w >= 0`";
    order_dependent(span, label, help)
}

fn mixed(span: Span) -> Problem {
    let label = "the recursion improves this number one way, and what is computed from it the other way";
    order_dependent(span, label, "compute least numbers from least ones, and greatest from greatest")
}

fn stored(span: Span) -> Problem {
    let label = "the recursion may yet improve this number, and the row with the old one would stay";
    order_dependent(
        span,
        label,
        "put the number in a column that has a subsumptive rule, or use it after the recursion",
    )
}
