//! Has a rule parse each document once, however many of its members it reads, and keeps each with its tenant.
//!
//! A functor of JSON is written with `Parse(d)` for its document. That always has a value, so it can be taken out of any expression,
//! even a `coalesce`. This is done last, as the other rewrites look for expressions of an atom's own variables.

use cutwater_plan::{Expression, Functor, Literal, Partial, Test, Variable, value::Builtin};
use cutwater_rows::Type;

use super::{Lowering, variables, variables::Part};
use crate::{
    check::{self, Aggregate, Form, Purpose},
    problem::Problem,
};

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

    /// An aggregate over a generator is taken for each document. Its rows would then have no tenant, and one tenant's documents
    /// could fail a program for all. So its group gains the symbols of an atom of the `body` from which the document comes.
    /// So does that of a negation's probe, which reads no relation either.
    pub(super) fn with_owner_of_documents(&self, aggregate: &Aggregate, body: &[Literal]) -> Option<Aggregate> {
        let generates =
            |it: &check::Literal| matches!(it, check::Literal::Range(_, bounds) if counts_members(&bounds[1]));
        let is_probe = aggregate.purpose == Purpose::Faults
            && !aggregate.body.iter().any(|it| matches!(it, check::Literal::Present(_)));
        if self.is_query || !is_probe && !aggregate.body.iter().any(generates) {
            return None;
        }
        let parts = variables::parts_of(body, &Vec::from_iter(aggregate.group.iter().copied()), self.types.len());
        let is_owner = |(literal, part): &(&Literal, _)| {
            matches!(literal, Literal::Present(_)) && *part == Some(Part::Wanted) && !self.is_recursive(literal)
        };
        let owners = body.iter().zip(parts).filter(is_owner).map(|(literal, _)| literal.variables());
        let owner = owners.min_by_key(|variables| variables.is_disjoint(&aggregate.group))?;
        let mut widened = aggregate.clone();
        widened.group.extend(owner.into_iter().filter(|variable| self.types[variable.0] == Type::Symbol));
        Some(widened)
    }

    /// A count of faults may mention no tenant, though the aggregate that is written at its place does. So its group gains
    /// that one's symbols, as far as the `context` grounds them without a recursion.
    pub(super) fn with_owner_of_probed(
        &mut self,
        count: &Aggregate,
        context: &[Literal],
    ) -> Result<Option<Aggregate>, Problem> {
        if self.is_query || count.purpose != Purpose::Faults {
            return Ok(None);
        }
        let bound = self.order(context.iter().filter(|it| !self.is_recursive(it)).cloned().collect())?.bound;
        let (mut widened, probed) = (count.clone(), self.groups.get(&count.span).into_iter().flatten());
        widened.group.extend(probed.filter(|it| bound[it.0] && self.types[it.0] == Type::Symbol));
        Ok(Some(widened))
    }

    /// Notes the groups of a clause's aggregates. The rules of its errors may have a count of faults without its aggregate.
    pub(super) fn note_groups(&mut self, body: &[check::Literal]) {
        for literal in body {
            if let check::Literal::Aggregate(aggregate) = literal
                && aggregate.purpose != Purpose::Faults
            {
                self.groups.insert(aggregate.span, aggregate.group.clone());
                self.note_groups(&aggregate.body);
            }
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

fn counts_members(bound: &check::Expression) -> bool {
    match &bound.form {
        Form::Apply(Functor::IfZero, arguments) => counts_members(&arguments[1]),
        Form::Apply(Functor::Builtin(it) | Functor::Total(Partial::Builtin(it)), _) => matches!(it, Builtin::Count(_)),
        _ => false,
    }
}
