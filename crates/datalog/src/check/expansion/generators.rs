//! `json_each`, `json_keys` and `split`, which become a range over the places of their members.
//!
//! `json_each(d, p)` is `Member(Parse(d), p, i)` with `i = range(0, Count(Parse(d), p))`. So whatever holds of a `range` holds of them,
//! under a negation and in an aggregate too, and no evaluator knows another kind of generator.

use cutwater_plan::{
    Constant, Functor, Test,
    value::{Builtin, Members},
};

use super::Expander;
use crate::{
    check::{Expression, Form, Literal},
    problem::{Problem, Span},
    syntax,
};

impl<'t> Expander<'_, 't, '_> {
    /// Adds the range of a generator, and gives the member at its number.
    pub(super) fn generator(
        &mut self,
        members: Members,
        arguments: &[syntax::Expression<'t>],
        span: Span,
    ) -> Result<Form, Problem> {
        let of = |form| Expression::new(form, span);
        let apply = |builtin, arguments| Form::Apply(Functor::Builtin(builtin), arguments);
        let mut arguments = Vec::from_iter(self.expressions(arguments)?.into_iter().map(|it| self.named(it)));
        let mut place = match members {
            Members::Pieces => {
                vec![of(apply(Builtin::Split, arguments)), of(Form::Constant(Constant::Symbol("".into())))]
            }
            _ => vec![of(apply(Builtin::Parse, vec![arguments.remove(0)])), arguments.remove(0)],
        };
        let index = self.fresh("", span);
        let bounds = [Form::Constant(Constant::Number(0)), apply(Builtin::Count(members), place.clone())];
        self.push(Literal::Range(index, bounds.map(of).into()));
        self.terms += 8;
        place.push(of(Form::Variable(index)));
        Ok(apply(Builtin::Member(members), place))
    }

    /// An argument is used twice, so one that is computed gets a variable.
    fn named(&mut self, argument: Expression) -> Expression {
        if !matches!(argument.form, Form::Apply(..)) {
            return argument;
        }
        let variable = self.fresh("", argument.span);
        self.named_arguments.insert(variable);
        let name = Expression::new(Form::Variable(variable), argument.span);
        self.push(Literal::Test(Test::Equal, [name.clone(), argument]));
        name
    }
}
