//! `range`, and `json_each`, `json_keys` and `split`, which become a range over the places of their members.
//!
//! `json_each(d, p)` is `Member(Parse(d), p, i)` with `i = range(0, Count(Parse(d), p))`. So whatever holds of a `range` holds of them,
//! under a negation and in an aggregate too, and no evaluator knows another kind of generator.
//!
//! Where a fault is to be [passed over](super::coalesce) or looked for, a range whose bounds have one has the one number 0.

use cutwater_plan::{
    Constant, Functor, Variable,
    value::{Builtin, Members},
};

use super::Expander;
use crate::{
    check::{Expression, Form, Literal, faults::first_of},
    problem::{Problem, Span},
    syntax,
};

/// The bounds of a range that has only the number 0.
const ONCE: [i64; 3] = [0, 1, 1];

impl<'t> Expander<'_, 't, '_> {
    /// Adds a range, and gives its number.
    pub(super) fn range(&mut self, bounds: &[syntax::Expression<'t>], span: Span) -> Result<Form, Problem> {
        let bounds = self.expressions(bounds)?;
        let overflows = bounds.iter().any(Expression::may_overflow);
        let (number, fault) = self.enumerate(bounds, Vec::new(), span)?;
        Ok(raising(Expression::of(number, span), fault, overflows))
    }

    /// Adds the range of a generator, and gives the member at its number.
    pub(super) fn generator(
        &mut self,
        members: Members,
        arguments: &[syntax::Expression<'t>],
        span: Span,
    ) -> Result<Form, Problem> {
        let of = |form| Expression::new(form, span);
        let apply = |builtin, arguments| of(Form::Apply(Functor::Builtin(builtin), arguments));
        let (mut faults, arguments) = (Vec::new(), self.expressions(arguments)?);
        let overflows = arguments.iter().any(Expression::may_overflow);
        let named = arguments.into_iter().map(|it| self.named(it, &mut faults));
        let mut arguments = named.collect::<Result<Vec<_>, _>>()?;
        let mut place = match members {
            Members::Pieces => vec![apply(Builtin::Split, arguments), of(Form::Constant(Constant::Symbol("".into())))],
            _ => vec![apply(Builtin::Parse, vec![arguments.remove(0)]), arguments.remove(0)],
        };
        let bounds = vec![Expression::number(0, span), apply(Builtin::Count(members), place.clone())];
        let (index, fault) = self.enumerate(bounds, faults, span)?;
        self.terms += 8;
        place.push(Expression::of(index, span));
        let mut member = apply(Builtin::Member(members), place);
        if fault.is_some() {
            member = member.total();
        }
        // Equal members are one value, so the member tells the ways of a sum apart, and its place does not.
        if self.context.is_summed {
            self.declarations.changed_in_13 |= members != Members::Keys;
            self.summed_places.insert(index);
            member = self.defined(member);
        }
        Ok(raising(member, fault, overflows))
    }

    fn keeps_faults(&self) -> bool {
        self.context.is_in_coalesce || self.context.is_probed
    }

    /// Adds the literal of a range. Gives its number and, if faults are kept, the first of these and of those of its bounds.
    fn enumerate(
        &mut self,
        mut bounds: Vec<Expression>,
        mut faults: Vec<Expression>,
        span: Span,
    ) -> Result<(Variable, Option<Expression>), Problem> {
        for bound in if self.keeps_faults() { &bounds[..] } else { &[] } {
            faults.extend(self.fault_of(bound)?);
        }
        let unneeded = self.context.unneeded.map(|it| Expression::of(it, span));
        let fault = first_of(unneeded.into_iter().chain(faults)).map(|it| self.defined(Expression { span, ..it }));
        if let Some(fault) = &fault {
            self.declarations.changed_in_13 |= self.context.is_in_coalesce;
            for (bound, once) in bounds.iter_mut().zip(ONCE) {
                *bound =
                    Expression::apply(Functor::IfZero, [fault.clone(), bound.total(), Expression::number(once, span)]);
            }
        }
        let number = self.fresh("", span);
        self.push(Literal::Range(number, bounds));
        Ok((number, fault))
    }

    /// An argument is used twice, so one that is computed gets a variable. If faults are kept, `faults` gains its own.
    fn named(&mut self, mut argument: Expression, faults: &mut Vec<Expression>) -> Result<Expression, Problem> {
        if !matches!(argument.form, Form::Apply(..)) {
            return Ok(argument);
        }
        if self.keeps_faults() {
            faults.extend(self.fault_of(&argument)?);
            argument = argument.total();
        }
        self.literals += 1;
        Ok(self.defined(argument))
    }
}

fn raising(value: Expression, fault: Option<Expression>, overflows: bool) -> Form {
    match fault {
        Some(fault) => Form::Apply(Functor::Raise { overflows }, vec![value, fault]),
        None => value.form,
    }
}
