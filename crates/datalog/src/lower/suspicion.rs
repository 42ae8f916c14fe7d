//! A cheap test that a clause *may* have overflowed, without which none of its exact [cases](super::overflow) is joined.
//!
//! Each case repeats the clause's join, and lacks the conditions that need the missing value. So `a(x), b(x + 1)` would pair all of
//! `a` with all of `b`. The *suspicion* is a relation without columns. It has a rule for each functor of the clause's flat rules, with
//! only the literals that lead to its arguments: `p#suspicion() :- a(x), x + 1 overflows.`
//!
//! It misses nothing. If every literal holds or needs a missing value, a flat rule that is run from left to right comes to an overflow.

use std::{collections::BTreeSet, ops::Range};

use cutwater_plan::{
    Arithmetic, Atom, Constant, Expression, Fold, Functor, Literal, Rule, Test, Variable, value::Fault,
};
use cutwater_rows::Type;

use super::{Lowering, magnitudes::without_ranges, simplify, variables, variables::Part};
use crate::problem::Problem;

impl Lowering<'_> {
    /// Adds the suspicion of the clause that has these flat rules. If it `includes_sums`, one that does not fit raises it too.
    pub(super) fn derive_suspicion(&mut self, rules: Range<usize>, includes_sums: bool) -> Result<Atom, Problem> {
        let (head, first) = (self.add_relation("suspicion", &[]), self.rules.len());
        for index in rules {
            let Rule { body, mut variables, origin, .. } = self.rules[index].clone();
            let sum_result = includes_sums.then_some(Variable(variables.len()));
            variables.push(Type::Number);
            for (at, literal) in body.iter().enumerate() {
                for test in tests_of(literal, sum_result) {
                    let (before, test) =
                        without_ranges(&body[..at], &test).unwrap_or_else(|| (body[..at].to_vec(), test));
                    let mut needed = Vec::new();
                    test.visit_operands(&mut |variable| needed.push(variable));
                    // A query reads a view only under the keys that its rule has for it.
                    let scan = (!self.is_query).then(|| scan_for(&before, &needed)).flatten();
                    let mut part = scan.unwrap_or_else(|| linked_to(&before, &needed, variables.len()));
                    part.push(test);
                    self.spend(&part)?;
                    simplify::drop_unused(&head, &mut part, variables.len());
                    let rule = Rule { origin: origin.clone(), ..simplify::finish(head.clone(), part, &variables) };
                    self.budget.spend(0, (self.rules.len() - first) / 8, self.span)?;
                    if !self.rules[first..].contains(&rule) {
                        self.rules.push(rule);
                    }
                }
            }
        }
        Ok(head)
    }
}

/// Literals of which one holds wherever this one overflows. A sum is tested only if it is given a new variable.
fn tests_of(literal: &Literal, sum_result: Option<Variable>) -> Vec<Literal> {
    let overflows = |functor: Functor, arguments: Vec<Expression>| {
        let fault = Functor::FaultOf(functor.partial().expect("it may overflow"));
        is_overflow(Expression::Apply(fault, arguments))
    };
    let mut tests = Vec::new();
    for expression in literal.expressions() {
        expression.visit_overflows(&mut |functor, arguments| {
            let adds = matches!(
                functor,
                Functor::Add | Functor::Subtract | Functor::Saturating(Arithmetic::Add | Arithmetic::Subtract, _)
            );
            if adds && !arguments.iter().any(|it| matches!(it, Expression::Constant(_))) {
                // One of the two is then too large to be doubled, which is seen without joining them.
                tests.extend(arguments.iter().map(|it| overflows(Functor::Add, vec![it.clone(); 2])));
            } else {
                tests.push(overflows(functor, arguments.to_vec()));
            }
        });
    }
    if let Literal::Aggregate(mut sum) = literal.clone()
        && let (Fold::Sum(column), Some(result)) = (sum.fold, sum_result)
    {
        (sum.fold, sum.result) = (Fold::Overflow(column), result);
        tests.push(Literal::Aggregate(sum));
    }
    tests
}

/// The test that a [`Fault`]'s number is that of an overflow.
pub(super) fn is_overflow(fault: Expression) -> Literal {
    Literal::Test(Test::Equal, fault, Expression::Constant(Constant::Number(Fault::Overflow as i64)))
}

/// The literals that ground some variables, with the tests of those alone, if they read at most one relation.
fn scan_for(body: &[Literal], needed: &[Variable]) -> Option<Vec<Literal>> {
    let (mut waiting, mut places) = (needed.to_vec(), BTreeSet::new());
    while let Some(variable) = waiting.pop() {
        let at = body.iter().position(|it| it.variables().contains(&variable)).expect("an ordered body");
        if places.insert(at) && !matches!(body[at], Literal::Present(_)) {
            waiting.extend(body[at].variables());
        }
    }
    let grounded = BTreeSet::from_iter(places.iter().flat_map(|&at| body[at].variables()));
    let tests = body.iter().filter(|it| matches!(it, Literal::Test(..)) && it.variables().is_subset(&grounded));
    let part = Vec::from_iter(places.iter().map(|&at| &body[at]).chain(tests).cloned());
    // A range is enumerated only behind its guards.
    let enumerates = part.iter().any(|it| matches!(it, Literal::Range(_)));
    (part.iter().filter_map(Literal::atom).count() <= 1 && !enumerates).then_some(part)
}

/// The literals that chains of variables link to these, or all if there is a range among those.
fn linked_to(body: &[Literal], needed: &[Variable], count: usize) -> Vec<Literal> {
    let parts = body.iter().zip(variables::parts_of(body, needed, count));
    let linked = Vec::from_iter(parts.filter(|(_, part)| *part == Some(Part::Wanted)).map(|(it, _)| it.clone()));
    if linked.iter().any(|it| matches!(it, Literal::Range(_))) { body.to_vec() } else { linked }
}
