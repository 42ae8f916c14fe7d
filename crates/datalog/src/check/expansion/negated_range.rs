//! A negated condition that has a `range` or another generator in it.
//!
//! A condition with a range holds if it does for some number of the range. So its negation holds if it does for none, and the
//! range cannot be enumerated outside it. `a != b` is the negation of `a = b`.
//!
//! `!(p = range(…))` becomes arithmetic, which takes constant time. Anything else becomes `count : { condition } = 0`.

use std::collections::BTreeSet;

use cutwater_plan::{Constant, Functor, Test};

use super::{AGGREGATE_TERMS, Expander};
use crate::{
    check::{Aggregate, Expression, Form, Literal, Ranges},
    problem::{Problem, Span},
    syntax::{self, Condition, Summary},
};

impl<'t> Expander<'_, 't, '_> {
    /// The literal for a condition that is to hold for no number of its ranges, if this is one.
    pub(super) fn negated_range(
        &mut self,
        condition: &Condition<'t>,
        negated: bool,
    ) -> Result<Option<Literal>, Problem> {
        let (operands, span, is_negative) = match condition {
            Condition::Atom(atom) => (&atom.arguments[..], atom.span, negated),
            Condition::Test(test, sides) => {
                let [a, b] = [sides[0].span, sides[1].span];
                let span = Span { start: a.start.min(b.start), end: a.end.max(b.end), ..a };
                (&sides[..], span, negated != (*test == Test::NotEqual))
            }
            Condition::Truth(..) => return Ok(None),
        };
        if !is_negative || !operands.iter().any(has_range) || self.declarations.ranges == Ranges::Enumerated {
            return Ok(None);
        }
        self.declarations.negates_range = true;
        if let Condition::Test(Test::Equal | Test::NotEqual, sides) = condition
            && let [syntax::Expression { form: syntax::Form::Range(bounds), .. }, number]
            | [number, syntax::Expression { form: syntax::Form::Range(bounds), .. }] = &**sides
            && !bounds.iter().chain([number]).any(has_range)
        {
            let (number, bounds) = (self.expression(number)?, self.expressions(bounds)?);
            return Ok(Some(is_zero(is_in_range(number, &bounds, span))));
        }
        self.terms += AGGREGATE_TERMS;
        let outside = std::mem::take(&mut self.body);
        let enclosing = self.outside_negation.replace(outside);
        let positive = self.condition(condition, !negated)?;
        positive.into_iter().for_each(|literal| self.push(literal));
        let outside = std::mem::replace(&mut self.outside_negation, enclosing).expect("it has just been set");
        let body = std::mem::replace(&mut self.body, outside);
        let (result, target) = (self.fresh("", span), number(1, span));
        let (summary, group, witnesses) = (Summary::Count, BTreeSet::new(), Vec::new());
        let existential = BTreeSet::new();
        let count = Aggregate { result, summary, target, body, group, witnesses, existential, span };
        self.push(Literal::Aggregate(Box::new(count)));
        Ok(Some(is_zero(Expression::new(Form::Variable(result), span))))
    }

    /// Within such a `count`, computes outside it an expression that has no range. So its variables have to be grounded there,
    /// and the rule instance derives nothing if it has no value, as under any `!`.
    pub(super) fn hoisted(&mut self, written: &syntax::Expression<'t>) -> Result<Option<Expression>, Problem> {
        let stays = matches!(written.form, syntax::Form::Constant(_)) || has_range(written);
        let Some(outside) = self.outside_negation.take_if(|_| !stays) else { return Ok(None) };
        let inside = std::mem::replace(&mut self.body, outside);
        let value = self.expression(written)?;
        let name = Expression::new(Form::Variable(self.fresh("", written.span)), written.span);
        self.body.push(Literal::Test(Test::Equal, [name.clone(), value]));
        self.outside_negation = Some(std::mem::replace(&mut self.body, inside));
        Ok(Some(name))
    }
}

/// A range within an aggregate is that aggregate's.
fn has_range(expression: &syntax::Expression<'_>) -> bool {
    match &expression.form {
        syntax::Form::Range(_) | syntax::Form::Generate(..) => true,
        syntax::Form::Apply(_, arguments) => arguments.iter().any(has_range),
        syntax::Form::Cast(inner, _) => has_range(inner),
        syntax::Form::Variable(_)
        | syntax::Form::Wildcard
        | syntax::Form::Now
        | syntax::Form::Constant(_)
        | syntax::Form::Aggregate(_) => false,
    }
}

/// 1 or 0.
fn is_in_range(number: Expression, bounds: &[Expression], span: Span) -> Expression {
    let apply = |functor, arguments: &[&Expression]| {
        Expression::new(Form::Apply(functor, arguments.iter().copied().cloned().collect()), span)
    };
    match bounds {
        [from, to] => apply(Functor::InRange, &[&number, from, to]),
        [from, to, step] => apply(
            Functor::LogicalAnd,
            &[&apply(Functor::OnStep, &[&number, from, step]), &apply(Functor::Before, &[&number, to, step])],
        ),
        _ => unreachable!("a range has two or three arguments"),
    }
}

fn is_zero(expression: Expression) -> Literal {
    let zero = number(0, expression.span);
    Literal::Test(Test::Equal, [expression, zero])
}

fn number(number: i64, span: Span) -> Expression {
    Expression::new(Form::Constant(Constant::Number(number)), span)
}
