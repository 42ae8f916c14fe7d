//! Bounds on the magnitudes of what is computed from ranges, so that a [suspicion](super::suspicion) need not enumerate them again.
//!
//! In `n(x), i = range(0, x), i * i = 4`, no `i * i` overflows unless `|x| * |x|` does.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_plan::{Arithmetic, Constant, Expression, Extreme, Functor, Literal, Test, Variable};

use super::variables;

/// A variable's bound is given up beyond this size, as each use repeats it.
const MOST_TERMS: usize = 128;

#[derive(Default)]
struct Magnitudes {
    /// The variables that have values without any range.
    known: BTreeSet<Variable>,
    /// A bound on some of the others.
    bounds: BTreeMap<Variable, Expression>,
}

/// For a test of an overflow at the end of a body with ranges: the literals that need none of those, and a test after them that holds
/// wherever the other comes to.
pub(super) fn without_ranges(body: &[Literal], test: &Literal) -> Option<(Vec<Literal>, Literal)> {
    let Literal::Test(_, Expression::Apply(Functor::FaultOf(partial), arguments), _) = test else { return None };
    let is_range = |literal: &Literal| matches!(literal, Literal::Range(_));
    if !body.iter().any(is_range) {
        return None;
    }
    let (mut magnitudes, mut kept, mut ranging) = (Magnitudes::default(), Vec::new(), BTreeSet::new());
    for literal in body {
        let variables = literal.variables();
        if !is_range(literal) && variables.is_disjoint(&ranging) {
            magnitudes.known.extend(variables);
            kept.push(literal.clone());
            continue;
        }
        ranging.extend(variables.difference(&magnitudes.known));
        let bound = match literal {
            Literal::Range(range) => magnitudes.of_result(Functor::Max, &[range.from.clone(), range.to.clone()]),
            Literal::Let(_, value) => magnitudes.of(value),
            _ => None,
        };
        let is_small =
            |(variable, bound): &(Variable, Expression)| Literal::Let(*variable, bound.clone()).size() <= MOST_TERMS;
        magnitudes.bounds.extend(literal.result().zip(bound).filter(is_small));
    }
    let bound = magnitudes.of_result(partial.functor(), arguments)?;
    Some((kept, Literal::Test(Test::Equal, bound, number(i64::MAX))))
}

impl Magnitudes {
    /// At least the absolute value of an expression, or else the greatest number.
    fn of(&self, expression: &Expression) -> Option<Expression> {
        match expression {
            Expression::Constant(Constant::Number(value)) => Some(number(value.saturating_abs())),
            Expression::Apply(Functor::Cat | Functor::Substr | Functor::ToString, _) | Expression::Constant(_) => None,
            _ if variables::of_expression(expression).iter().all(|it| self.known.contains(it)) => {
                let negated = saturating(Arithmetic::Subtract, vec![number(0), expression.clone()]);
                Some(Expression::Apply(Functor::Max, vec![expression.clone(), negated]))
            }
            Expression::Variable(variable) => self.bounds.get(variable).cloned(),
            Expression::Apply(functor, arguments) => self.of_result(*functor, arguments),
        }
    }

    fn of_result(&self, functor: Functor, arguments: &[Expression]) -> Option<Expression> {
        let of_all = || arguments.iter().map(|it| self.of(it)).collect::<Option<Vec<_>>>();
        match functor {
            Functor::Add | Functor::Subtract => Some(saturating(Arithmetic::Add, of_all()?)),
            Functor::Multiply => Some(saturating(Arithmetic::Multiply, of_all()?)),
            Functor::Min | Functor::Max => Some(Expression::Apply(Functor::Max, of_all()?)),
            Functor::Negate | Functor::Divide => self.of(&arguments[0]),
            Functor::Remainder => self.of(&arguments[1]),
            _ => None,
        }
    }
}

fn saturating(operation: Arithmetic, arguments: Vec<Expression>) -> Expression {
    Expression::Apply(Functor::Saturating(operation, Extreme::Greatest), arguments)
}

fn number(value: i64) -> Expression {
    Expression::Constant(Constant::Number(value))
}
