//! A negated condition that has a `range` or another generator in it.
//!
//! A condition with a range holds if it does for some number of the range. So its negation holds if it does for none, and the
//! range cannot be enumerated outside it. `a != b` is the negation of `a = b`.
//!
//! `!(p = range(…))` becomes arithmetic, which takes constant time. Anything else becomes `count : { condition } = 0`.
//!
//! A count leaves out a way that has no value, while such an instance must derive nothing. So each part without a range is computed
//! outside the count, and further counts, the *probes*, must find no way that is malformed. A missing member is no such way.

use std::collections::BTreeMap;

use cutwater_plan::{Constant, Functor, Test, value::Fault};

use super::{AGGREGATE_TERMS, Context, Expander};
use crate::{
    check::{Aggregate, Expression, Form, Literal, Purpose, Ranges, faults},
    problem::{Problem, Span},
    syntax::{self, Condition},
};

/// What is outside the counts of one negated condition.
pub(super) struct Negation {
    body: Vec<Literal>,
    /// The parts that are computed there, by where they are written.
    hoisted: BTreeMap<Span, Expression>,
}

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
        self.negation = Some(Negation { body: std::mem::take(&mut self.body), hoisted: BTreeMap::new() });
        let positive = self.condition(condition, !negated)?;
        positive.into_iter().for_each(|literal| self.push(literal));
        let (body, written) = (std::mem::take(&mut self.body), (self.literals, self.terms));
        let mut probes = Vec::new();
        self.probe_values(operands, true, &mut probes)?;
        if let Condition::Test(Test::Matches, sides) = condition {
            probes.extend(self.probe_pattern(&sides[0])?);
        }
        // The probes are none of the author's literals.
        (self.literals, self.terms) = written;
        self.body = self.negation.take().expect("it has just been set").body;
        // This comes first, so it meets and counts each malformed value, and the probes are demanded only where it is 0.
        let count = Aggregate::count(self.fresh("", span), body, Purpose::Plain, span);
        let holds = is_zero(Expression::of(self.push_aggregate(count), span));
        for probe in probes {
            let count = Aggregate::count(self.fresh("", span), probe, Purpose::Faults, span);
            let none = is_zero(Expression::of(count.result, span));
            self.body.extend([Literal::Aggregate(Box::new(count)), none]);
            self.declarations.changed_in_13 = true;
        }
        Ok(Some(holds))
    }

    /// Adds bodies of which one holds where a part with a range is malformed. Of several such parts each gets its own, as one that
    /// is empty or missing would hide the others. A single one shows in the expression around it, unless these are the operands.
    fn probe_values(
        &mut self,
        parts: &[syntax::Expression<'t>],
        are_operands: bool,
        probes: &mut Vec<Vec<Literal>>,
    ) -> Result<(), Problem> {
        let generating = Vec::from_iter(parts.iter().filter(|it| has_range(it)));
        for part in &generating {
            if are_operands || generating.len() > 1 {
                let value = self.within(Context { is_probed: true, ..Context::default() }, |it| it.expression(part))?;
                self.fault_of(&value)?;
                let test = faults::any_has(Fault::Undefined, value.may_be_undefined().then_some(&value));
                let body = std::mem::take(&mut self.body);
                probes.extend(test.map(|test| [body, vec![test]].concat()));
            }
            if !matches!(part.form, syntax::Form::Apply(Functor::Coalesce, _)) {
                self.probe_values(parts_of(part), false, probes)?;
            }
        }
        Ok(())
    }

    /// A body that holds where the pattern of a `match` is bad.
    fn probe_pattern(&mut self, pattern: &syntax::Expression<'t>) -> Result<Option<Vec<Literal>>, Problem> {
        let empty = Expression::new(Form::Constant(Constant::Symbol("".into())), pattern.span);
        let test = Literal::Test(Test::BadPattern, [self.expression(pattern)?, empty]);
        Ok(Some([std::mem::take(&mut self.body), vec![test]].concat()))
    }

    /// Within such a `count`, computes outside it an expression that has no range. So its variables have to be grounded there,
    /// and the rule instance derives nothing if it has no value, as under any `!`. A `coalesce` must see that itself, so only
    /// the variables and aggregates within one are taken out of it.
    pub(super) fn hoisted(&mut self, written: &syntax::Expression<'t>) -> Result<Option<Expression>, Problem> {
        if self.negation.is_none() {
            return Ok(None);
        }
        let stays = match written.form {
            syntax::Form::Variable(_) | syntax::Form::Wildcard => false,
            syntax::Form::Constant(_) => true,
            _ => self.context.is_in_coalesce || has_range(written),
        };
        if stays {
            self.declarations.changed_in_13 |=
                self.context.is_in_coalesce && matches!(written.form, syntax::Form::Apply(..));
            return Ok(None);
        }
        let name = |it: &mut Self| {
            let value = it.expression(written)?;
            let name = it.fresh("", written.span);
            it.body.push(Literal::define(name, value));
            Ok(Expression::of(name, written.span))
        };
        self.outside_negation(written.span, name).map(Some)
    }

    /// Expands what is written at some place outside the counts of a negation, if there is one, and once for all of them.
    pub(super) fn outside_negation(
        &mut self,
        place: Span,
        expand: impl FnOnce(&mut Self) -> Result<Expression, Problem>,
    ) -> Result<Expression, Problem> {
        let Some(Negation { body, mut hoisted }) = self.negation.take() else { return expand(self) };
        let inside = std::mem::replace(&mut self.body, body);
        let value = hoisted.get(&place).cloned().map_or_else(|| self.within(Context::default(), expand), Ok)?;
        hoisted.insert(place, value.clone());
        self.negation = Some(Negation { body: std::mem::replace(&mut self.body, inside), hoisted });
        Ok(value)
    }
}

fn has_range(expression: &syntax::Expression<'_>) -> bool {
    has(expression, &|it| it.generates())
}

/// Whether any part of an expression is so. What is within an aggregate is that aggregate's.
pub(super) fn has(expression: &syntax::Expression<'_>, is_so: &impl Fn(&syntax::Form<'_>) -> bool) -> bool {
    is_so(&expression.form) || parts_of(expression).iter().any(|part| has(part, is_so))
}

fn parts_of<'e, 't>(expression: &'e syntax::Expression<'t>) -> &'e [syntax::Expression<'t>] {
    match &expression.form {
        syntax::Form::Apply(_, parts) | syntax::Form::Range(parts) | syntax::Form::Generate(_, parts) => parts,
        syntax::Form::Cast(inner, _) => std::slice::from_ref(inner),
        _ => &[],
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
    let zero = Expression::number(0, expression.span);
    Literal::Test(Test::Equal, [expression, zero])
}
