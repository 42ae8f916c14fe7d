//! Grounding and typing, which are one walk: a variable gets its type from the literal that first gives it values.
//!
//! Only `symbol` and `number` are told apart. Subtypes change no row, so a mistake among them is let through.

use std::collections::BTreeSet;

use cutwater_plan::{Functor, Relation, Test, Variable};
use cutwater_rows::Type;

use super::{Aggregate, Atom, Clause, Expression, Form, Literal, expansion::Draft};
use crate::{
    problem::{Problem, Report, Span},
    syntax::{Name, Summary},
};

/// If it gives no clause, an error has been reported.
pub(super) fn infer(draft: Draft<'_>, rule: Span, relations: &[Relation], report: &mut Report) -> Option<Clause> {
    let Draft { head, mut body, names, .. } = draft;
    let mut typer = Typer { relations, names: &names, types: vec![None; names.len()], report, failed: false };
    typer.scope(&mut body, head.arguments.iter().flatten());
    typer.check_atom(&head);
    let variables = typer.types.into_iter().map(|kind| kind.unwrap_or(Type::Number)).collect();
    (!typer.failed).then_some(Clause { head, body, variables, rule })
}

struct Typer<'a, 't> {
    relations: &'a [Relation],
    names: &'a [Name<'t>],
    /// None while the variable is not grounded.
    types: Vec<Option<Type>>,
    report: &'a mut Report,
    failed: bool,
}

impl Typer<'_, '_> {
    fn fail(&mut self, problem: impl FnOnce() -> Problem) {
        self.failed = true;
        if !self.report.is_full() {
            self.report.add(problem());
        }
    }

    /// Grounds and checks a body, which must also ground the expressions that are `wanted` of it.
    fn scope<'e>(&mut self, body: &mut Vec<Literal>, wanted: impl Iterator<Item = &'e Expression>) {
        let mut waiting = Vec::from_iter(0..body.len());
        let mut aggregates = Vec::new();
        loop {
            let before = waiting.len();
            waiting.retain(|&index| {
                let grounded = self.ground(&mut body[index]);
                if grounded && matches!(body[index], Literal::Aggregate(_)) {
                    aggregates.push(index);
                }
                !grounded
            });
            if waiting.len() == before {
                break;
            }
        }
        self.require_grounded(body, wanted);
        for literal in body.iter() {
            self.check_literal(literal);
        }
        if !aggregates.is_sorted() {
            let mut numbered: Vec<_> = body.drain(..).enumerate().collect();
            numbered.sort_by_cached_key(|(index, _)| aggregates.iter().position(|other| other == index));
            body.extend(numbered.into_iter().map(|(_, literal)| literal));
        }
    }

    /// Grounds what the literal can, and says whether it is done.
    fn ground(&mut self, literal: &mut Literal) -> bool {
        match literal {
            Literal::Present(atom) => {
                for (argument, column) in atom.arguments.iter().zip(&self.relations[atom.relation.0].columns) {
                    self.bind(argument.as_ref().and_then(Expression::variable), Some(column.kind));
                }
            }
            Literal::Test(Test::Equal, [a, b]) => match (self.type_of(a), self.type_of(b)) {
                (None, None) => return false,
                (of_a, of_b) => {
                    self.bind(a.variable(), of_b);
                    self.bind(b.variable(), of_a);
                }
            },
            Literal::Range(_, arguments) if arguments.iter().any(|bound| self.type_of(bound).is_none()) => {
                return false;
            }
            Literal::Range(result, _) => self.bind_result(*result, Some(Type::Number)),
            Literal::Aggregate(aggregate) if aggregate.group.iter().any(|it| self.types[it.0].is_none()) => {
                return false;
            }
            Literal::Aggregate(aggregate) => self.aggregate(aggregate),
            Literal::Absent(_) | Literal::Test(..) => {}
        }
        true
    }

    fn bind(&mut self, variable: Option<Variable>, kind: Option<Type>) {
        if let Some(Variable(index)) = variable {
            self.types[index] = self.types[index].or(kind);
        }
    }

    /// As `bind`, for a variable that is not checked again as an expression.
    fn bind_result(&mut self, variable: Variable, kind: Option<Type>) {
        self.bind(Some(variable), kind.or(Some(Type::Number)));
        if let (Some(found), Some(wanted)) = (kind, self.types[variable.0])
            && found != wanted
        {
            let span = self.names[variable.0].span;
            self.fail(|| mismatch(span, found, wanted, "it is used as one elsewhere in the rule".to_owned()));
        }
    }

    fn aggregate(&mut self, aggregate: &mut Aggregate) {
        self.scope(&mut aggregate.body, [&aggregate.target].into_iter());
        for &(own, outer) in &aggregate.witnesses {
            if self.types[own.0].is_none() {
                let name = self.names[own.0];
                self.fail(|| ungrounded(name));
            }
            self.bind_result(outer, self.types[own.0]);
        }
        let wanted = (aggregate.summary == Summary::Sum).then_some(Type::Number);
        self.check(&aggregate.target, wanted, || "`sum` adds numbers".to_owned());
        self.bind_result(aggregate.result, wanted.or(self.type_of(&aggregate.target)));
        aggregate.kind = self.types[aggregate.result.0].expect("it has just been bound");
        self.bind(aggregate.fault(), Some(Type::Number));
    }

    /// None if a variable in it is not grounded.
    fn type_of(&self, expression: &Expression) -> Option<Type> {
        match &expression.form {
            Form::Variable(variable) => self.types[variable.0],
            Form::Constant(constant) => Some(constant.kind()),
            Form::Apply(functor, arguments) => {
                let first = self.type_of(&arguments[0])?;
                arguments[1..].iter().all(|argument| self.type_of(argument).is_some()).then(|| functor.result(first))
            }
        }
    }

    /// Reports the variables that are not grounded; if it can, only those that do not merely wait for another.
    fn require_grounded<'e>(&mut self, body: &[Literal], wanted: impl Iterator<Item = &'e Expression>) {
        let mut missing = BTreeSet::new();
        let mut note = |variable: Variable| {
            if self.types[variable.0].is_none() {
                missing.insert(variable);
            }
        };
        for expression in wanted {
            expression.visit_variables(&mut note);
        }
        for literal in body {
            literal.visit_variables(&mut note);
            if let Literal::Aggregate(aggregate) = literal {
                aggregate.group.iter().copied().for_each(&mut note);
            }
        }
        missing.retain(|variable| !self.names[variable.0].text.is_empty());
        if missing.is_empty() {
            return;
        }
        let mut causes = missing.clone();
        for literal in body {
            if let Literal::Test(Test::Equal, sides) = literal {
                for variable in sides.iter().filter_map(Expression::variable) {
                    causes.remove(&variable);
                }
            }
        }
        for variable in if causes.is_empty() { missing } else { causes } {
            let name = self.names[variable.0];
            self.fail(|| ungrounded(name));
        }
    }

    fn check_literal(&mut self, literal: &Literal) {
        match literal {
            Literal::Present(atom) | Literal::Absent(atom) => self.check_atom(atom),
            Literal::Test(Test::Equal | Test::NotEqual | Test::Less | Test::LessOrEqual, [a, b]) => {
                self.check(a, None, String::new);
                self.check(b, self.type_of(a), || "it is compared with one".to_owned());
            }
            Literal::Test(Test::CidrContains | Test::NotCidrContains, sides) => {
                for side in sides {
                    self.check(side, Some(Type::Symbol), || {
                        "`cidr_contains` takes symbols, as in \"10.0.0.0/8\"".to_owned()
                    });
                }
            }
            Literal::Test(Test::StartsWith | Test::NotStartsWith, sides) => {
                for side in sides {
                    self.check(side, Some(Type::Symbol), || "`starts_with` takes symbols".to_owned());
                }
            }
            Literal::Test(_, sides) => {
                for side in sides {
                    self.check(side, Some(Type::Symbol), || "`contains` and `match` take symbols".to_owned());
                }
            }
            Literal::Range(_, arguments) => {
                for argument in arguments {
                    self.check(argument, Some(Type::Number), || "`range` takes numbers".to_owned());
                }
            }
            Literal::Aggregate(_) => {}
        }
    }

    fn check_atom(&mut self, atom: &Atom) {
        let relation = &self.relations[atom.relation.0];
        for (argument, column) in atom.arguments.iter().zip(&relation.columns) {
            if let Some(argument) = argument {
                let reason = || format!("the column `{}` of `{}` holds {}s", column.name, relation.name, column.kind);
                self.check(argument, Some(column.kind), reason);
            }
        }
    }

    /// Checks an expression throughout, and gives its type. What is not grounded has been reported already.
    fn check(
        &mut self,
        expression: &Expression,
        wanted: Option<Type>,
        reason: impl FnOnce() -> String,
    ) -> Option<Type> {
        let found = match &expression.form {
            Form::Apply(functor, arguments) => self.check_arguments(*functor, arguments),
            Form::Variable(_) | Form::Constant(_) => self.type_of(expression),
        }?;
        if expression.cast.is_some_and(|cast| cast != found) {
            self.fail(|| bad_cast(expression.span));
        } else if let Some(wanted) = wanted.filter(|&wanted| wanted != found) {
            self.fail(|| mismatch(expression.span, found, wanted, reason()));
        }
        Some(found)
    }

    fn check_arguments(&mut self, functor: Functor, arguments: &[Expression]) -> Option<Type> {
        let written = if let Functor::Total(it) | Functor::FaultOf(it) = functor { it.functor() } else { functor };
        let mut first = None;
        for (index, argument) in arguments.iter().enumerate() {
            let (wanted, reason) = match written {
                Functor::Zero | Functor::Raise { .. } => (None, ""),
                Functor::Min | Functor::Max => (first, "it is compared with one"),
                Functor::Coalesce => (first, "the arguments of `coalesce` have one type"),
                Functor::Builtin(builtin) => (Some(builtin.parameters()[index]), "this functor takes one here"),
                Functor::Substr if index > 0 => (Some(Type::Number), "`substr` takes a symbol, a start and a length"),
                Functor::Cat | Functor::Strlen | Functor::Substr | Functor::ToNumber => {
                    (Some(Type::Symbol), "this functor takes symbols")
                }
                Functor::InRange | Functor::OnStep | Functor::Before | Functor::IfZero => {
                    (Some(Type::Number), "a `range` has numbers")
                }
                _ => (Some(Type::Number), "this operation takes numbers"),
            };
            let found = self.check(argument, wanted, || reason.to_owned());
            first = first.or(found);
        }
        first.map(|first| functor.result(first))
    }
}

fn mismatch(span: Span, found: Type, wanted: Type, reason: String) -> Problem {
    let functor = if wanted == Type::Symbol { "to_string" } else { "to_number" };
    Problem::new(span, format!("expected a {wanted}, found a {found}"))
        .label(reason)
        .help(format!("`{functor}` turns a {found} into a {wanted}"))
}

pub(super) fn bad_cast(span: Span) -> Problem {
    Problem::new(span, "`as` cannot change a symbol into a number, or back").help("use `to_number` or `to_string`")
}

fn ungrounded(Name { text, span }: Name<'_>) -> Problem {
    let help = match text {
        "_" => "`_` stands for any value only as an argument of an atom in a body",
        _ => "use it in an atom that is not negated, nor within a `count` or `sum`; or give it a value with `=`",
    };
    Problem::new(span, format!("`{text}` is not grounded")).label("nothing gives it a value").help(help)
}
