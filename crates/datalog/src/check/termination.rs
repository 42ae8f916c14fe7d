//! Warns of a recursion that computes ever new values, so that a cycle in the data would keep it from ending.
//!
//! This is weak acyclicity (Fagin et al., "Data Exchange: Semantics and Query Answering", 2005). Values flow from the
//! columns of a rule's recursive atoms to those of its head, and no flow on a cycle may compute a value that grows.
//!
//! Termination cannot be decided, so the benefit of the doubt goes to the rule. A flow is left out if its value is
//! compared, is looked up outside the recursion, or is subsumed. A rule is left out altogether if it moves any one
//! column towards a bound, as a counter of hops does.

use std::collections::BTreeMap;

use cutwater_plan::{Arithmetic, Constant, Functor, RelationId, Test, Variable, value::Builtin};

use super::{Atom, Clause, Expression, Form, Literal, Program};
use crate::problem::{Problem, Report, Span};

/// A relation and one of its columns.
type Place = (RelationId, usize);
/// The variables of recursive atoms on which a value depends, and how.
type Origins = BTreeMap<Variable, Motion>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Motion {
    /// It stays within a finite set however often that is repeated, as a remainder does.
    Confined,
    Copied,
    /// The expression at this place moves it down, or up.
    Falls(Span),
    Rises(Span),
}

/// The warnings for a program that has no errors.
pub(crate) fn warnings(program: &Program) -> Report {
    let flows = Vec::from_iter(program.clauses.iter().flat_map(|clause| flows(program, clause)));
    let mut report = Report::default();
    for &(from, to, motion) in &flows {
        if let Motion::Falls(span) | Motion::Rises(span) = motion
            && leads(&flows, to, from)
        {
            let relation = &program.relations[to.0.0];
            let (name, column) = (&relation.name, &relation.columns[to.1].name);
            report.add(
                Problem::new(span, format!("nothing bounds `{column}` in the recursion of `{name}`"))
                    .label("on a cycle in the data, this makes new values until the program has outgrown its `memory`")
                    .help("compare the value with a limit, or keep only the best with a subsumptive rule"),
            );
        }
    }
    report
}

/// Whether values flow from one place to another, in any number of steps.
fn leads(flows: &[(Place, Place, Motion)], from: Place, to: Place) -> bool {
    let (mut reached, mut next) = (vec![from], 0);
    while let Some(&place) = reached.get(next) {
        for &(_, further, _) in flows.iter().filter(|&&(from, ..)| from == place) {
            if !reached.contains(&further) {
                reached.push(further);
            }
        }
        next += 1;
    }
    reached.contains(&to)
}

/// The flows of one clause that nothing bounds.
fn flows(program: &Program, clause: &Clause) -> Vec<(Place, Place, Motion)> {
    let is_recursive = |atom: &Atom| program.strata.together(clause.head.relation, atom.relation);
    let atoms = clause.body.iter().filter_map(|it| if let Literal::Present(atom) = it { Some(atom) } else { None });
    let (recursive, others): (Vec<_>, Vec<_>) = atoms.partition(|atom| is_recursive(atom));
    let places = recursive.into_iter().flat_map(arguments).filter_map(|(place, it)| Some((it.variable()?, place)));
    let places = BTreeMap::from_iter(places);
    let values = Values::of(clause, places.keys().copied());

    let mut flows = Vec::new();
    for (to, argument) in arguments(&clause.head) {
        for (origin, motion) in values.origins(argument) {
            let (from, is_bounded) = (places[&origin], values.is_bounded(origin, motion, &others));
            let is_subsumed = program.subsumptions.get(&to.0).is_some_and(|subsumption| subsumption.column == to.1);
            if is_bounded && motion > Motion::Copied {
                return Vec::new();
            } else if !is_bounded && !is_subsumed && motion != Motion::Confined {
                flows.push((from, to, motion));
            }
        }
        // As in `walk(b, n + 1) :- walk(a, n), edge(a, b), a < b`, which meets no cycle.
        if let Some(new) = argument.variable()
            && places.iter().any(|(&old, &from)| from == to && values.are_ordered(old, new))
        {
            return Vec::new();
        }
    }
    flows
}

fn arguments(atom: &Atom) -> impl Iterator<Item = (Place, &Expression)> {
    (0..).zip(&atom.arguments).filter_map(|(column, argument)| Some(((atom.relation, column), argument.as_ref()?)))
}

/// The origins of a clause's variables.
struct Values<'a> {
    variables: BTreeMap<Variable, Origins>,
    tests: Vec<(Test, &'a [Expression; 2])>,
}

impl<'a> Values<'a> {
    /// Follows the clause's equations from the variables of its recursive atoms.
    fn of(clause: &'a Clause, recursive: impl Iterator<Item = Variable>) -> Self {
        let variables = recursive.map(|variable| (variable, Origins::from([(variable, Motion::Copied)]))).collect();
        let tests = clause
            .body
            .iter()
            .filter_map(|it| if let Literal::Test(test, sides) = it { Some((*test, sides)) } else { None });
        let mut values = Values { variables, tests: tests.collect() };
        loop {
            let equations = values.tests.iter().filter(|(test, _)| *test == Test::Equal);
            let mut definitions = equations.flat_map(|(_, [a, b])| [(a, b), (b, a)]).filter_map(|(defined, value)| {
                let variable = defined.variable().filter(|variable| !values.variables.contains_key(variable))?;
                Some((variable, values.origins(value))).filter(|(_, origins)| !origins.is_empty())
            });
            let Some((variable, origins)) = definitions.next() else { return values };
            values.variables.insert(variable, origins);
        }
    }

    fn origins(&self, expression: &Expression) -> Origins {
        let (functor, arguments) = match &expression.form {
            Form::Variable(variable) => return self.variables.get(variable).cloned().unwrap_or_default(),
            Form::Constant(_) => return Origins::new(),
            Form::Apply(functor, arguments) => (*functor, arguments),
        };
        let of_arguments = Vec::from_iter(arguments.iter().map(|argument| self.origins(argument)));
        let is_limited = of_arguments.iter().any(Origins::is_empty);
        let step = |rises| if rises == is_negative(arguments) { Motion::Falls } else { Motion::Rises }(expression.span);
        let mut origins = Origins::new();
        for (place, (origin, inner)) in
            (0..).zip(of_arguments).flat_map(|(at, all)| all.into_iter().map(move |it| (at, it)))
        {
            let motion = match (functor, inner) {
                (_, Motion::Confined) => Motion::Confined,
                (Functor::Add | Functor::Saturating(Arithmetic::Add, _), _) => step(true),
                (Functor::Subtract | Functor::Saturating(Arithmetic::Subtract, _), _) if place == 0 => step(false),
                (Functor::Builtin(Builtin::IpNext | Builtin::SemverKey), _) => Motion::Rises(expression.span),
                (Functor::Builtin(builtin), _) if builtin.takes_parsed() => Motion::Confined,
                (Functor::Builtin(_) | Functor::Coalesce, _) => inner,
                (Functor::Multiply | Functor::Saturating(Arithmetic::Multiply, _) | Functor::Cat, _) => {
                    Motion::Rises(expression.span)
                }
                (Functor::Min, Motion::Rises(_)) | (Functor::Max, Motion::Falls(_)) if is_limited => Motion::Confined,
                (Functor::Min | Functor::Max | Functor::ToNumber | Functor::ToString, _) => inner,
                _ => Motion::Confined,
            };
            origins.entry(origin).and_modify(|known| *known = motion.max(*known)).or_insert(motion);
        }
        origins
    }

    /// Whether the clause limits a variable, on the side towards which it moves. `finite` are its atoms outside the recursion.
    fn is_bounded(&self, origin: Variable, motion: Motion, finite: &[&Atom]) -> bool {
        let within = |expression| self.origins(expression).get(&origin).copied();
        let mut looked_up = finite.iter().flat_map(|atom| arguments(atom)).filter_map(|(_, argument)| within(argument));
        looked_up.any(|motion| motion != Motion::Confined)
            || self.tests.iter().any(|&(test, [a, b])| match (test, within(a), within(b), motion) {
                (_, None, None, _) => false,
                (Test::Less | Test::LessOrEqual, None, Some(Motion::Copied), Motion::Rises(_))
                | (Test::Less | Test::LessOrEqual, Some(Motion::Copied), None, Motion::Falls(_)) => false,
                // An equation that defines a variable has the origin on both sides.
                (Test::Equal, a, b, _) => a.is_none() || b.is_none(),
                (Test::NotEqual, .., Motion::Copied) => false,
                _ => true,
            })
    }

    fn are_ordered(&self, one: Variable, other: Variable) -> bool {
        let mut strict = self.tests.iter().filter(|(test, _)| *test == Test::Less);
        strict.any(|(_, [a, b])| {
            [(one, other), (other, one)].iter().any(|&(x, y)| a.variable() == Some(x) && b.variable() == Some(y))
        })
    }
}

fn is_negative(arguments: &[Expression]) -> bool {
    let is_negative =
        |it: &Expression| matches!(it.form, Form::Constant(Constant::Number(..0)) | Form::Apply(Functor::Negate, _));
    arguments.iter().any(is_negative)
}
