//! Constant folding, which gives a checked expression the form that it has in a plan.

use cutwater_plan::{Constant, Expression, Functor};
use cutwater_rows::{Type, Value};

use crate::check;

/// Arithmetic on constants is done here, if it has a value.
pub(crate) fn expression(checked: &check::Expression) -> Expression {
    match &checked.form {
        check::Form::Variable(variable) => Expression::Variable(*variable),
        check::Form::Constant(constant) => Expression::Constant(constant.clone()),
        check::Form::Apply(functor, arguments) => {
            let arguments: Vec<_> = arguments.iter().map(expression).collect();
            let numbers = arguments.iter().map(|argument| match argument {
                Expression::Constant(Constant::Number(number)) => Some(Value::Number(*number)),
                _ => None,
            });
            // Expansion folds what has yet to be typed.
            let numbers = numbers.collect::<Option<Vec<_>>>().filter(|_| !takes_symbols(*functor));
            let mut scratch = Vec::new();
            match numbers.and_then(|numbers| functor.apply(&numbers, &mut scratch)) {
                Some(Value::Number(number)) => Expression::Constant(Constant::Number(number)),
                _ => Expression::Apply(*functor, arguments),
            }
        }
    }
}

fn takes_symbols(functor: Functor) -> bool {
    match functor {
        Functor::Total(partial) | Functor::FaultOf(partial) => takes_symbols(partial.functor()),
        Functor::Builtin(builtin) => builtin.parameters()[0] == Type::Symbol,
        _ => matches!(functor, Functor::Cat | Functor::Strlen | Functor::Substr | Functor::ToNumber),
    }
}
