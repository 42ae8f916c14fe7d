//! `coalesce`, whose arguments may have generators and aggregates.
//!
//! Those are literals, and a literal that does not hold ends the whole instance. So here each is made to hold once where it has
//! a [fault](crate::check::faults), or is in a fallback that is not needed. The fault is kept in a variable, and is raised where
//! the expression stood. The `coalesce` then passes over it, or never comes to it.

use cutwater_plan::{Functor, Test, value::Fault};

use super::{Context, Expander, negated_range::has};
use crate::{
    check::{EMPTY, Expression, Form, Literal, Purpose, faults::first_of},
    problem::{Problem, Span},
    syntax::{self, Condition, Formula},
};

impl<'t> Expander<'_, 't, '_> {
    pub(super) fn coalesce(
        &mut self,
        first: &syntax::Expression<'t>,
        fallback: &syntax::Expression<'t>,
    ) -> Result<Form, Problem> {
        self.terms += 2;
        let mut context = Context { is_in_coalesce: true, ..self.context };
        let first = self.within(context, |it| it.expression(first))?;
        if has(fallback, &|it| it.selects() || enumerates(it) || joins(it)) {
            let number = |number| Expression::number(number, first.span);
            let fault = self.fault_of(&first)?.unwrap_or(number(0));
            let otherwise = context.unneeded.map_or(number(0), |it| Expression::of(it, first.span));
            let unneeded = Expression::apply(Functor::IfZero, [fault, number(Fault::Missing as i64), otherwise]);
            context.unneeded = self.defined(unneeded).variable();
        }
        let fallback = self.within(context, |it| it.expression(fallback))?;
        Ok(Form::Apply(Functor::Coalesce, vec![first, fallback]))
    }

    /// An aggregate within a `coalesce`.
    pub(super) fn caught(&mut self, written: &syntax::Aggregate<'t>, span: Span) -> Result<Form, Problem> {
        // What is taken out of a negation's counts serves all their ways.
        let unneeded = self.context.unneeded.filter(|_| self.negation.is_none());
        let value = self.outside_negation(span, |it| {
            let mut aggregate = it.aggregate(written, span)?;
            let (result, overflows) = (Expression::of(aggregate.result, span), aggregate.may_overflow());
            let keys =
                aggregate.body.iter().filter_map(|it| if let Literal::Present(it) = it { Some(it) } else { None });
            let mut has_fault = overflows || written.summary.selects();
            for key in keys.flat_map(|atom| atom.arguments.iter().flatten()) {
                has_fault |= it.fault_of(key)?.is_some();
            }
            let fault = has_fault.then(|| it.fresh("", span));
            aggregate.purpose = fault.map_or(Purpose::Plain, Purpose::Caught);
            aggregate.unneeded = unneeded;
            it.push_aggregate(aggregate);
            it.declarations.changed_in_13 |= has_fault;
            let raise =
                |fault| Expression::apply(Functor::Raise { overflows }, [result.clone(), Expression::of(fault, span)]);
            Ok(fault.map_or(result.clone(), raise))
        })?;
        // Where it is needed, a `min` or `max` over nothing gives no row, for which nothing stands in.
        if let Form::Apply(_, arguments) = &value.form
            && written.summary.selects()
        {
            let unneeded = self.context.unneeded.map(|it| Expression::of(it, span));
            let fault = first_of(unneeded.into_iter().chain([arguments[1].clone()])).expect("there is one");
            self.body.push(Literal::Test(Test::NotEqual, [fault, Expression::number(EMPTY, span)]));
        }
        Ok(value.form)
    }

    /// As [`Expression::fault`], which may be far larger than the expression, and so is paid for first.
    pub(super) fn fault_of(&mut self, expression: &Expression) -> Result<Option<Expression>, Problem> {
        self.budget.spend(0, expression.sizes().1 / 8, expression.span)?;
        Ok(expression.fault())
    }

    /// A new variable for a value that the author has not named, and that so tells no ways of an aggregate apart.
    pub(super) fn defined(&mut self, value: Expression) -> Expression {
        let (variable, span) = (self.fresh("", value.span), value.span);
        self.named_arguments.insert(variable);
        self.body.push(Literal::define(variable, value));
        Expression::of(variable, span)
    }
}

/// Whether it is a generator, or an aggregate with one anywhere in it.
fn enumerates(form: &syntax::Form<'_>) -> bool {
    let syntax::Form::Aggregate(aggregate) = form else { return form.generates() };
    has(&aggregate.target, &enumerates) || any_enumerates(&aggregate.body)
}

/// Whether it is an aggregate with several conditions, which may pair its rows with those of its rule.
fn joins(form: &syntax::Form<'_>) -> bool {
    fn has_several(formula: &Formula<'_>) -> bool {
        matches!(formula, Formula::All(parts) | Formula::Any(parts) if parts.len() > 1 || parts.iter().any(has_several))
    }
    matches!(form, syntax::Form::Aggregate(aggregate) if has_several(&aggregate.body))
}

fn any_enumerates(formula: &Formula<'_>) -> bool {
    match formula {
        Formula::Condition(Condition::Atom(atom)) => atom.arguments.iter().any(|it| has(it, &enumerates)),
        Formula::Condition(Condition::Test(_, sides)) => sides.iter().any(|it| has(it, &enumerates)),
        Formula::Condition(Condition::Truth(..)) => false,
        Formula::Not(inner) => any_enumerates(inner),
        Formula::All(parts) | Formula::Any(parts) => parts.iter().any(any_enumerates),
    }
}
