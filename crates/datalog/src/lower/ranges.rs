//! Keeps a long `range` from being enumerated where that is needless.
//!
//! In `span(a, b), ip(i), i = range(a, b)`, a short range is best enumerated, and each number looked up. A long one is best
//! tested for each row of `ip`. In `span(n), most(m), n <= m, i = range(0, n)`, the *guard* `most(m), n <= m` is worth trying
//! before a long range, and not before a short one.
//!
//! The length differs from row to row. So such a rule becomes two: one for the short ranges, which is otherwise as it was, and
//! one for the long ranges. That starts from a relation of those that have passed every guard, which is usually empty.

use std::collections::BTreeSet;

use cutwater_plan::{
    Atom, Constant, Expression, Functor, Length, Literal, Range, Test, Variable,
    value::{Builtin, Steps},
};
use cutwater_rows::Type;

use super::{Lowering, variables};
use crate::problem::Problem;

/// The most numbers of a short range. A query records a read for each that it looks up in a view, so it has fewer.
const SHORT_IN_PROGRAM: u32 = 1 << 16;
const SHORT_IN_QUERY: u32 = 1 << 10;
/// Each split doubles a rule, so no more of its ranges are split than this.
const MOST_SPLITS: usize = 3;
/// Nor is any, unless the text has room for this many more rules.
const SPARE_RULES: usize = 512;

type Variables = BTreeSet<Variable>;

impl Lowering<'_> {
    /// Marks the ranges that are long by their constants.
    pub(super) fn mark_long_ranges(&self, body: &mut [Literal]) {
        for literal in body {
            if let Literal::Range(range @ Range { length: Length::Any, .. }) = literal
                && constant_steps(range).is_some_and(|steps| steps.remaining() > self.short().into())
            {
                range.length = Length::Over(self.short());
            }
        }
    }

    /// Adds a rule with an ordered body as two, if one of its ranges needs that. Returns whether it did.
    pub(super) fn split_at_range(&mut self, head: &Atom, body: &[Literal]) -> Result<bool, Problem> {
        let varying = body.iter().enumerate().filter_map(|(at, literal)| match literal {
            // The members of a document are no more than its bytes, and both rules would parse it.
            Literal::Range(Range { to: Expression::Apply(Functor::Builtin(Builtin::Count(_)), _), .. }) => None,
            Literal::Range(range) if constant_steps(range).is_none() => Some((at, range)),
            _ => None,
        });
        let (whole, split): (Vec<_>, Vec<_>) = varying.partition(|(_, range)| range.length == Length::Any);
        if split.len() >= MOST_SPLITS || self.rules.len() + SPARE_RULES > self.most_rules {
            return Ok(false);
        }
        for (at, range) in whole {
            self.spend(body)?;
            let known = known_with_bounds(body, at);
            if known.contains(&range.variable) {
                continue;
            }
            let with = |length| Literal::Range(Range { length, ..range.clone() });
            let others = [&body[..at], &body[at + 1..]].concat();
            let (mut front, mut rest): (Vec<_>, Vec<_>) =
                others.into_iter().partition(|literal| literal.variables().is_subset(&known));
            let guards = guards(&rest, range.variable, &known);
            let is_tested = body[..at].iter().any(|literal| literal.variables().contains(&range.variable));
            if guards.is_empty() && !is_tested && !is_in_atom(range.variable, &rest) {
                continue;
            }
            let (short, long) = (Length::AtMost(self.short()), Length::Over(self.short()));
            self.emit(head.clone(), [&body[..at], &[with(short)], &body[at + 1..]].concat())?;

            rest.insert(0, with(long));
            let needed: Variables = rest.iter().flat_map(Literal::variables).chain(head.variables()).collect();
            let columns = Vec::from_iter(&needed & &known);
            // A range that is long has its first number.
            let first = self.name(range.from.clone(), Type::Number, &mut front);
            front.push(Literal::Range(Range { variable: first, length: long, ..range.clone() }));
            let mut passed = self.add_relation("long", &columns);
            self.emit(passed.clone(), front)?;
            for guard in guards {
                let guarded = self.order([vec![Literal::Present(passed)], guard].concat())?;
                passed = self.add_relation("long", &columns);
                self.emit(passed.clone(), guarded.body)?;
            }
            rest.insert(0, Literal::Present(passed));
            self.emit(head.clone(), rest)?;
            return Ok(true);
        }
        Ok(false)
    }

    fn short(&self) -> u32 {
        if self.is_query { SHORT_IN_QUERY } else { SHORT_IN_PROGRAM }
    }
}

/// Whether a positive atom can bind a variable.
fn is_in_atom(variable: Variable, body: &[Literal]) -> bool {
    body.iter().any(|literal| matches!(literal, Literal::Present(atom) if atom.variables().any(|it| it == variable)))
}

fn constant_steps(range: &Range) -> Option<Steps> {
    let number = |bound: &Expression| match bound {
        Expression::Constant(Constant::Number(number)) => Some(*number),
        _ => None,
    };
    let step = if let Some(step) = &range.step { Some(number(step)?) } else { None };
    Some(Steps::new(number(&range.from)?, number(&range.to)?, step))
}

/// The variables that any join binds before it would enumerate the range at this place: those that its bounds come from, and
/// all that atoms and equations lead to from there.
fn known_with_bounds(body: &[Literal], at: usize) -> Variables {
    let mut known = Variables::new();
    body[at].visit_operands(&mut |variable| _ = known.insert(variable));
    let mut bound = Variables::new();
    let news =
        body[..at].iter().map(|it| Variables::from_iter(it.variables().into_iter().filter(|&v| bound.insert(v))));
    for (literal, new) in body.iter().zip(Vec::from_iter(news)).rev() {
        if !new.is_disjoint(&known) {
            known.extend(literal.variables());
        }
    }
    closure(known, body, |literal, known| {
        let is_known = |expression| variables::of_expression(expression).iter().all(|it| known.contains(it));
        let follows = match literal {
            Literal::Present(atom) => atom.variables().any(|it| known.contains(&it)),
            Literal::Aggregate(aggregate) => aggregate.atom.variables().all(|it| known.contains(&it)),
            _ => definitions(literal).any(|(_, value)| is_known(value)),
        };
        if follows { literal.variables() } else { Variables::new() }
    })
}

/// The parts of the rest of a body that have an atom, and put a condition on the known variables. A part that a range's number
/// helps to find is none: without that number it might have to be scanned.
fn guards(rest: &[Literal], number: Variable, known: &Variables) -> Vec<Vec<Literal>> {
    let unknown = |literal: &Literal| &literal.variables() - known;
    let linked = |literal: &Literal, to: &Variables| Some(unknown(literal)).filter(|own| !own.is_disjoint(to));
    let numbers = rest.iter().filter(|literal| matches!(literal, Literal::Range(_))).filter_map(Literal::result);
    let found = closure(numbers.chain([number]).collect(), rest, |literal, found| {
        match (linked(literal, found), literal, definitions(literal).next()) {
            (None, ..) | (_, Literal::Absent(_) | Literal::Test(Test::NotEqual, ..), _) => Variables::new(),
            (_, _, Some((defined, _))) if defined != number => [defined].into(),
            (Some(own), ..) => own,
        }
    });
    let mut left = Vec::from_iter(rest.iter().filter(|literal| linked(literal, &found).is_none()).cloned());
    let mut guards = Vec::new();
    while let Some(atom) = left.iter().find(|literal| matches!(literal, Literal::Present(_))) {
        let own = closure(unknown(atom), &left, |literal, own| linked(literal, own).unwrap_or_default());
        guards.push(Vec::from_iter(left.extract_if(.., |literal| linked(literal, &own).is_some())));
    }
    guards.retain(|part| part.iter().any(|literal| !literal.variables().is_disjoint(known)));
    guards
}

/// Of an equation, each side that is a variable, with the other side.
fn definitions(literal: &Literal) -> impl Iterator<Item = (Variable, &Expression)> {
    let sides = if let Literal::Test(Test::Equal, a, b) = literal { Some([(a, b), (b, a)]) } else { None };
    sides.into_iter().flatten().filter_map(|sides| match sides {
        (Expression::Variable(variable), value) => Some((*variable, value)),
        _ => None,
    })
}

/// Adds what each literal gives, until none gives more.
fn closure<'a>(
    mut variables: Variables,
    body: &'a [Literal],
    more: impl Fn(&'a Literal, &Variables) -> Variables,
) -> Variables {
    loop {
        let before = variables.len();
        body.iter().for_each(|literal| variables.extend(more(literal, &variables)));
        if variables.len() == before {
            return variables;
        }
    }
}
