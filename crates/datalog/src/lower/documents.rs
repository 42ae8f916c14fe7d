//! Has a rule parse each document once, however many of its members it reads.
//!
//! A functor of JSON is written with `Parse(d)` for its document. That always has a value, so it can be taken out of any expression,
//! even a `coalesce`. This is done last, as the other rewrites look for expressions of an atom's own variables.

use cutwater_plan::{Expression, Functor, Literal, Test, Variable};
use cutwater_rows::Type;

use super::Lowering;

impl Lowering<'_> {
    /// Gives each parsed document of an ordered body a variable, which is defined just before its first use.
    pub(super) fn parse_once(&mut self, body: &mut Vec<Literal>) {
        let mut parsed = Vec::new();
        for mut literal in std::mem::take(body) {
            let known = parsed.len();
            literal.expressions_mut().for_each(|expression| self.name_documents(expression, &mut parsed));
            let define = |(variable, value): &(Variable, Expression)| {
                Literal::Test(Test::Equal, Expression::Variable(*variable), value.clone())
            };
            body.extend(parsed[known..].iter().map(define).chain([literal]));
        }
    }

    fn name_documents(&mut self, expression: &mut Expression, parsed: &mut Vec<(Variable, Expression)>) {
        let Expression::Apply(functor, arguments) = expression else { return };
        let parses = matches!(functor, Functor::Builtin(builtin) if builtin.parses());
        if !parses || arguments.iter().any(|argument| matches!(argument, Expression::Apply(..))) {
            return arguments.iter_mut().for_each(|argument| self.name_documents(argument, parsed));
        }
        let known = parsed.iter().find(|(_, value)| value == expression).map(|(variable, _)| *variable);
        let variable = known.unwrap_or_else(|| self.add_variable(Type::Symbol));
        let value = std::mem::replace(expression, Expression::Variable(variable));
        parsed.extend(known.is_none().then_some((variable, value)));
    }
}
