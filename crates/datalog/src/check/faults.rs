//! Splits an expression that may have no value into two that always have one: its fault, and a value that is right if there is none.
//!
//! So a rule can test for a [`Fault`], or put it off: [`Functor::Raise`] joins the two again where the value is needed.

use cutwater_plan::{self as plan, Functor, Test, value::Fault};

use super::{Expression, Form, Literal, folding};

impl Expression {
    /// The number of its first fault, or 0. None if it can have none.
    pub fn fault(&self) -> Option<Expression> {
        let Form::Apply(functor, arguments) = &self.form else { return None };
        if matches!(folding::expression(self), plan::Expression::Constant(_)) {
            return None;
        }
        if let (Functor::Coalesce, [first, second]) = (functor, &arguments[..]) {
            let fault = second.fault()?;
            return Some(Expression::apply(*functor, [Expression::apply(Functor::Zero, [first.clone()]), fault]));
        }
        let totals = || arguments.iter().map(Expression::total).collect();
        let own = functor.partial().map(|it| Expression::new(Form::Apply(Functor::FaultOf(it), totals()), self.span));
        first_of(arguments.iter().filter_map(Expression::fault).chain(own))
    }

    /// Its value, or an arbitrary one if it has none.
    pub fn total(&self) -> Expression {
        let form = match &self.form {
            Form::Apply(Functor::Coalesce, arguments) => {
                Form::Apply(Functor::Coalesce, vec![arguments[0].clone(), arguments[1].total()])
            }
            Form::Apply(functor, arguments) => {
                let arguments = arguments.iter().map(Expression::total).collect();
                Form::Apply(functor.partial().map_or(*functor, Functor::Total), arguments)
            }
            form => form.clone(),
        };
        Expression { form, ..*self }
    }

    /// How many terms it has, and about how many its [fault](Expression::fault) has at most.
    pub fn sizes(&self) -> (usize, usize) {
        let Form::Apply(_, arguments) = &self.form else { return (1, 0) };
        let (own, faults) = arguments.iter().map(Expression::sizes).fold((1, 0), |a, b| (a.0 + b.0, a.1 + b.1));
        (own, own + faults)
    }
}

/// The first of some faults that is not 0.
pub(crate) fn first_of(faults: impl IntoIterator<Item = Expression>) -> Option<Expression> {
    balanced(faults.into_iter().collect(), &|first, next| Expression::apply(Functor::FirstNonzero, [first, next]))
}

/// The test that any of some expressions has this fault, unless none can have any.
pub(crate) fn any_has<'e>(fault: Fault, expressions: impl IntoIterator<Item = &'e Expression>) -> Option<Literal> {
    let faults = Vec::from_iter(expressions.into_iter().filter_map(Expression::fault));
    let wanted = Expression::number(fault as i64, faults.first()?.span);
    let either = |a, b| Expression::apply(Functor::BitAnd, [Expression::apply(Functor::BitOr, [a, b]), wanted.clone()]);
    balanced(faults, &either).map(|found| Literal::Test(Test::Equal, [found, wanted.clone()]))
}

/// Combines expressions in a tree of little depth.
fn balanced(mut parts: Vec<Expression>, combine: &impl Fn(Expression, Expression) -> Expression) -> Option<Expression> {
    if parts.len() <= 1 {
        return parts.pop();
    }
    let second = parts.split_off(parts.len() / 2);
    Some(combine(balanced(parts, combine)?, balanced(second, combine)?))
}
