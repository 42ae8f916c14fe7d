//! A comparison with `now()`. It becomes an atom that reads the time from the [`clock`], and a test of that.

use cutwater_plan::{self as plan, Constant, Functor, clock};

use super::Expander;
use crate::{
    check::{Atom, Expression, Form, Literal, folding},
    problem::{Problem, Span},
    syntax,
};

/// No sum of a time and such an offset overflows.
const MAX_OFFSET: u64 = 1 << 62;

impl<'t> Expander<'_, 't, '_> {
    /// One side of `<` or `<=`. If it is `now()`, give or take constants, that becomes [`Functor::Offset`].
    pub(super) fn compared(&mut self, written: &syntax::Expression<'t>) -> Result<Expression, Problem> {
        let (span, Some(offset)) = (written.span, self.offset(written)?) else { return self.expression(written) };
        let number = |number| Expression::new(Form::Constant(Constant::Number(number)), span);
        let (time, relation) =
            (Expression::new(Form::Variable(self.fresh("_", span)), span), self.declarations.clock());
        self.push(Literal::Present(Atom {
            relation,
            arguments: vec![Some(time.clone()), Some(number(clock::EXACT))],
            span,
        }));
        Ok(Expression::new(Form::Apply(Functor::Offset, vec![time, number(offset)]), span))
    }

    /// The constant that an expression adds to `now()`, if that is all it does.
    fn offset(&mut self, written: &syntax::Expression<'t>) -> Result<Option<i64>, Problem> {
        let (functor, time, constant) = match &written.form {
            syntax::Form::Now => return Ok(Some(0)),
            syntax::Form::Apply(functor @ (Functor::Add | Functor::Subtract), sides) if is_time(&sides[0]) => {
                (*functor, &sides[0], &sides[1])
            }
            syntax::Form::Apply(Functor::Add, sides) if is_time(&sides[1]) => (Functor::Add, &sides[1], &sides[0]),
            _ => return Ok(None),
        };
        let (Some(offset), plan::Expression::Constant(Constant::Number(constant))) =
            (self.offset(time)?, folding::expression(&self.expression(constant)?))
        else {
            return Ok(None);
        };
        Ok(functor.apply_to_numbers(offset, constant).filter(|offset| offset.unsigned_abs() <= MAX_OFFSET))
    }
}

/// Whether `now()` is one of the terms of a sum.
pub(super) fn is_time(written: &syntax::Expression<'_>) -> bool {
    match &written.form {
        syntax::Form::Apply(Functor::Add | Functor::Subtract, sides) => sides.iter().any(is_time),
        form => matches!(form, syntax::Form::Now),
    }
}

pub(super) fn misplaced(span: Span) -> Problem {
    Problem::new(span, "`now()` can only be compared, as rows that held the time would change every second")
        .help("make it one whole side of `<`, `<=`, `>` or `>=`, give or take a constant: `now() - 300 < seen`")
}
