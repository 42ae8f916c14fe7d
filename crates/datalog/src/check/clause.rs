//! A clause: one head and one conjunction, with names resolved.
//!
//! A range or an aggregate is a literal that binds a variable of its own, which stands where it was written. So an
//! expression has at most one value. Each `_` is a variable of its own too, except as an argument of a negated atom.

use std::collections::BTreeSet;

use cutwater_plan::{Constant, Functor, RelationId, Test, Variable, value::Fault};
use cutwater_rows::Type;

use crate::{problem::Span, syntax::Summary};

#[derive(Clone, Debug)]
pub(crate) struct Clause {
    pub head: Atom,
    /// An aggregate comes after those whose results it needs. Otherwise, in the order of the text.
    pub body: Vec<Literal>,
    /// The type of each variable, those within aggregates included.
    pub variables: Vec<Type>,
    /// The whole rule that it comes from.
    pub rule: Span,
}

#[derive(Clone, Debug)]
pub(crate) struct Atom {
    pub relation: RelationId,
    /// None is the `_` of a negated atom.
    pub arguments: Vec<Option<Expression>>,
    pub span: Span,
}

#[derive(Clone, Debug)]
pub(crate) enum Literal {
    Present(Atom),
    Absent(Atom),
    Test(Test, [Expression; 2]),
    /// With the two or three arguments of `range`.
    Range(Variable, Vec<Expression>),
    Aggregate(Box<Aggregate>),
}

/// A summary of the target over all the ways in which the body's own variables can satisfy it.
#[derive(Clone, Debug)]
pub(crate) struct Aggregate {
    pub result: Variable,
    /// Of its result, once the clause is typed.
    pub kind: Type,
    pub summary: Summary,
    pub target: Expression,
    pub body: Vec<Literal>,
    /// The variables that it takes from outside. Every other one that it mentions is mentioned nowhere else.
    pub group: BTreeSet<Variable>,
    /// Pairs of one of its own variables, and the variable outside that takes its values where the target is extreme.
    pub witnesses: Vec<(Variable, Variable)>,
    /// Of a `count` or `sum`, the numbers of the body's ranges of which several may fit. Ways that differ only in those are one.
    pub existential: BTreeSet<Variable>,
    pub purpose: Purpose,
    /// Of one that is caught, the variable whose fault includes those of its keys and its target, if they can have any.
    pub whole_fault: Option<Variable>,
    /// Within a fallback: a number of the enclosing scope that is above 0 where nothing reads the result. It only spares work.
    pub unneeded: Option<Variable>,
    pub span: Span,
}

/// What an aggregate is for, which decides what becomes of a group without a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// Without a value it does not hold, and an overflow in it is an error.
    Plain,
    /// It is within a `coalesce`, and holds for every group. Without a value its result is arbitrary, and this variable is not 0
    /// but its [`Aggregate::lack`]. It has no witnesses.
    Caught(Variable),
    /// It counts the ways in which some other literal meets a fault. It is no error itself, and no premise of an explanation.
    Faults,
}

/// The number that stands for a `min` or `max` over nothing, beside those of [`Fault`].
pub(crate) const EMPTY: i64 = 8;

#[derive(Clone, Debug)]
pub(crate) struct Expression {
    pub form: Form,
    /// The type that an `as` around it names.
    pub cast: Option<Type>,
    pub span: Span,
}

#[derive(Clone, Debug)]
pub(crate) enum Form {
    Variable(Variable),
    Constant(Constant),
    Apply(Functor, Vec<Expression>),
}

impl Clause {
    /// Visits each atom of the body, with the words for what makes it need all of its relation, if anything does.
    pub fn visit_reads(&self, visit: &mut impl FnMut(&Atom, Option<&'static str>)) {
        visit_reads(&self.body, None, visit);
    }
}

fn visit_reads(body: &[Literal], through: Option<&'static str>, visit: &mut impl FnMut(&Atom, Option<&'static str>)) {
    for literal in body {
        match literal {
            Literal::Present(atom) => visit(atom, through),
            Literal::Absent(atom) => visit(atom, through.or(Some("a negation"))),
            Literal::Aggregate(aggregate) => visit_reads(&aggregate.body, Some("an aggregate"), visit),
            Literal::Test(..) | Literal::Range(..) => {}
        }
    }
}

impl Literal {
    /// `variable = value`
    pub fn define(variable: Variable, value: Expression) -> Literal {
        Literal::Test(Test::Equal, [Expression::of(variable, value.span), value])
    }

    /// Visits the variables that are written in the literal's own scope, which leaves out an aggregate's inside.
    pub fn visit_variables(&self, visit: &mut impl FnMut(Variable)) {
        match self {
            Literal::Present(atom) | Literal::Absent(atom) => atom.visit_variables(visit),
            Literal::Test(_, sides) => sides.iter().for_each(|side| side.visit_variables(visit)),
            Literal::Range(result, arguments) => {
                visit(*result);
                for argument in arguments.iter() {
                    argument.visit_variables(visit);
                }
            }
            Literal::Aggregate(aggregate) => [aggregate.result].into_iter().chain(aggregate.fault()).for_each(visit),
        }
    }

    /// The same, with an aggregate's group and witnesses.
    pub fn visit_shared_variables(&self, visit: &mut impl FnMut(Variable)) {
        match self {
            Literal::Aggregate(aggregate) => aggregate.group.iter().copied().chain(aggregate.results()).for_each(visit),
            _ => self.visit_variables(visit),
        }
    }

    /// If it can be run once these variables are grounded, adds those that it grounds, and returns true.
    pub fn ground(&self, grounded: &mut BTreeSet<Variable>) -> bool {
        let known = |expression: &Expression| expression.all_variables(|variable| grounded.contains(&variable));
        let can_run = match self {
            Literal::Present(atom) => {
                grounded.extend(atom.arguments.iter().flatten().filter_map(Expression::variable));
                return true;
            }
            Literal::Absent(atom) => atom.arguments.iter().flatten().all(known),
            Literal::Test(Test::Equal, sides) => {
                sides.iter().any(known) && sides.iter().all(|side| known(side) || side.variable().is_some())
            }
            Literal::Test(_, sides) => sides.iter().all(known),
            Literal::Range(_, bounds) => bounds.iter().all(known),
            Literal::Aggregate(aggregate) => aggregate.group.is_subset(grounded),
        };
        if can_run {
            self.visit_shared_variables(&mut |variable| _ = grounded.insert(variable));
        }
        can_run
    }
}

impl Aggregate {
    /// The number that is 0 where it is needed, unless it always is, as for its witnesses.
    pub fn needed_where(&self) -> Option<Variable> {
        self.unneeded.filter(|_| self.witnesses.is_empty())
    }

    /// `result = count : { body }`, without a group yet.
    pub fn count(result: Variable, body: Vec<Literal>, purpose: Purpose, span: Span) -> Aggregate {
        let (summary, target) = (Summary::Count, Expression::number(1, span));
        let (group, witnesses, existential, whole_fault, unneeded) = Default::default();
        Aggregate {
            result,
            kind: Type::Number,
            summary,
            target,
            body,
            group,
            witnesses,
            existential,
            purpose,
            whole_fault,
            unneeded,
            span,
        }
    }

    /// The variables outside it to which it gives values: its result, its witnesses and its fault.
    pub fn results(&self) -> impl Iterator<Item = Variable> {
        self.witnesses.iter().map(|&(_, outer)| outer).chain([self.result]).chain(self.fault())
    }

    /// That of one which is [caught](Purpose::Caught).
    pub fn fault(&self) -> Option<Variable> {
        if let Purpose::Caught(fault) = self.purpose { Some(fault) } else { None }
    }

    /// Whether an explanation shows it: it is written, and has a value.
    pub fn is_premise(&self, is_zero: impl FnOnce(Variable) -> bool) -> bool {
        self.purpose != Purpose::Faults && self.whole_fault.or(self.fault()).is_none_or(is_zero)
    }

    /// The number that says why a group has no value.
    pub fn lack(&self) -> i64 {
        if self.summary.selects() { EMPTY } else { Fault::Overflow as i64 }
    }

    /// The variables that tell its ways apart, unless all do.
    pub fn distinguishing(&self) -> Option<BTreeSet<Variable>> {
        (!self.existential.is_empty()).then(|| {
            let mut all = BTreeSet::new();
            self.body.iter().for_each(|literal| literal.visit_shared_variables(&mut |it| _ = all.insert(it)));
            &all - &self.existential
        })
    }
}

/// Some variables of a body, and every one that the body computes from those, unless an atom grounds it.
pub(crate) fn dependents(body: &[Literal], of: impl IntoIterator<Item = Variable>) -> BTreeSet<Variable> {
    let mut in_atoms = BTreeSet::new();
    body.iter().filter(|it| matches!(it, Literal::Present(_))).for_each(|it| _ = it.ground(&mut in_atoms));
    let mut dependents = &BTreeSet::from_iter(of) - &in_atoms;
    loop {
        let before = dependents.len();
        for literal in body {
            let depends = |expression: &Expression| !expression.all_variables(|it| !dependents.contains(&it));
            match literal {
                Literal::Test(Test::Equal, sides) if sides.iter().any(depends) => {
                    dependents.extend(sides.iter().filter_map(Expression::variable))
                }
                Literal::Range(number, bounds) if bounds.iter().any(depends) => _ = dependents.insert(*number),
                Literal::Aggregate(it) if !it.group.is_disjoint(&dependents) => dependents.extend(it.results()),
                _ => {}
            }
        }
        dependents.retain(|it| !in_atoms.contains(it));
        if dependents.len() == before {
            return dependents;
        }
    }
}

impl Atom {
    pub fn visit_variables(&self, visit: &mut impl FnMut(Variable)) {
        for argument in self.arguments.iter().flatten() {
            argument.visit_variables(visit);
        }
    }
}

impl Expression {
    pub fn new(form: Form, span: Span) -> Expression {
        Expression { form, cast: None, span }
    }

    pub fn number(number: i64, span: Span) -> Expression {
        Expression::new(Form::Constant(Constant::Number(number)), span)
    }

    pub fn of(variable: Variable, span: Span) -> Expression {
        Expression::new(Form::Variable(variable), span)
    }

    /// With the span of its first argument.
    pub fn apply<const N: usize>(functor: Functor, arguments: [Expression; N]) -> Expression {
        let span = arguments[0].span;
        Expression::new(Form::Apply(functor, arguments.into()), span)
    }

    /// The variable, if that is all there is to it.
    pub fn variable(&self) -> Option<Variable> {
        if let Form::Variable(variable) = self.form { Some(variable) } else { None }
    }

    pub fn visit_variables(&self, visit: &mut impl FnMut(Variable)) {
        match &self.form {
            Form::Variable(variable) => visit(*variable),
            Form::Constant(_) => {}
            Form::Apply(_, arguments) => arguments.iter().for_each(|argument| argument.visit_variables(visit)),
        }
    }

    /// Whether every variable in it passes.
    pub fn all_variables(&self, mut passes: impl FnMut(Variable) -> bool) -> bool {
        let mut all = true;
        self.visit_variables(&mut |variable| all &= passes(variable));
        all
    }
}
