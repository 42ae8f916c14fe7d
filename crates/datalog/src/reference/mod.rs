//! The reference evaluator: what a program means, written to be too simple to be wrong.
//!
//! It is naive evaluation: it applies every clause of a stratum and drops the subsumed rows, until nothing changes. It tries every row for every
//! atom. It works on checked clauses, so it shares no flattening, ordering or indexing with the evaluators that are
//! tested against it.

mod instances;
mod overflow;

use std::collections::{BTreeMap, BTreeSet};

use cutwater_plan::{
    Constant, Extreme, Functor, RuleError, Subsumption, Test, Variable,
    value::{Fault, Patterns, Steps},
};
use cutwater_rows::Value;

pub use self::instances::{GroundLiteral, Instance};
use crate::{
    check::{Aggregate, Atom, Clause, Expression, Form, Literal, Program, Role},
    diagnostic::{Diagnostics, File},
    syntax::Summary,
};

/// The rows of one relation.
pub type Rows = BTreeSet<Vec<Constant>>;
/// Relations by name.
pub type Database = BTreeMap<String, Rows>;

/// The value of each variable of a clause, if it has one yet.
type Bindings = Vec<Option<Constant>>;

/// A checked program.
#[derive(Debug)]
pub struct Reference(Program, Vec<File>);

impl Reference {
    /// Checks a program, whose files are read as one.
    pub fn new(files: &[File]) -> Result<Reference, Diagnostics> {
        crate::compile::checked(Role::Program, files).map(|program| Reference(program, files.to_vec()))
    }

    /// Every output, from scratch. An input that is not given is empty. They mean nothing if there is an [error](Reference::error).
    pub fn evaluate(&self, inputs: &Database) -> Database {
        let mut all = self.evaluate_all(inputs);
        self.0.relations.iter().filter(|it| it.output).filter_map(|output| all.remove_entry(&output.name)).collect()
    }

    /// The same for every relation.
    pub fn evaluate_all(&self, inputs: &Database) -> Database {
        let Program { relations, clauses, subsumptions, strata, .. } = &self.0;
        let given = relations.iter().map(|relation| inputs.get(&relation.name).filter(|_| relation.input));
        let mut world = World { rows: given.map(|rows| rows.cloned().unwrap_or_default()).collect() };
        for stratum in &strata.members {
            loop {
                let before = Vec::from_iter(stratum.iter().map(|relation| world.rows[relation.0].clone()));
                for clause in clauses.iter().filter(|clause| stratum.contains(&clause.head.relation)) {
                    for bindings in world.solve(&clause.body, &vec![None; clause.variables.len()]) {
                        let row = values(clause.head.arguments.iter().flatten(), &bindings);
                        world.rows[clause.head.relation.0].extend(row);
                    }
                }
                for (relation, &subsumption) in subsumptions.iter().filter(|(it, _)| stratum.contains(it)) {
                    drop_subsumed(&mut world.rows[relation.0], subsumption);
                }
                if stratum.iter().map(|relation| &world.rows[relation.0]).eq(&before) {
                    break;
                }
            }
        }
        relations.iter().map(|relation| relation.name.clone()).zip(world.rows).collect()
    }

    /// The first error on the way to one relation, or else to the outputs, given what [`Reference::evaluate_all`] has made of the inputs.
    pub fn error(&self, state: &Database, only: Option<&str>) -> Option<RuleError> {
        let (mut program, world) = (self.0.clone(), self.world(state));
        program.relations.iter_mut().for_each(|it| it.output = only.map_or(it.output, |only| only == it.name));
        let overflows = |Clause { head, body, variables, .. }: &&Clause| {
            world.overflows(body, &Vec::from_iter(head.arguments.iter().flatten()), variables, &Vec::new())
        };
        let clause = program.needed_clauses().into_iter().find(overflows)?;
        Some(crate::overflow_error::overflow_error(&program.relations[clause.head.relation.0].name, clause, &self.1))
    }

    fn world(&self, state: &Database) -> World {
        World { rows: self.0.relations.iter().map(|relation| state[&relation.name].clone()).collect() }
    }
}

fn drop_subsumed(rows: &mut Rows, Subsumption { column, best }: Subsumption) {
    let subsumes = |a: &[Constant], b: &[Constant]| {
        let is_better = if best == Extreme::Least { a[column] < b[column] } else { a[column] > b[column] };
        is_better && (0..a.len()).all(|other| other == column || a[other] == b[other])
    };
    let all = rows.clone();
    rows.retain(|row| !all.iter().any(|other| subsumes(other, row)));
}

/// A row in the form that the reference evaluator takes and gives.
pub fn owned(row: cutwater_rows::Row<'_>) -> Vec<Constant> {
    row.values().map(constant).collect()
}

pub(crate) fn constant(value: Value<'_>) -> Constant {
    match value {
        Value::Symbol(text) => Constant::Symbol(String::from_utf8_lossy(text).into()),
        Value::Number(number) => Constant::Number(number),
    }
}

struct World {
    rows: Vec<Rows>,
}

/// A way to satisfy some literals, provided that each of these expressions turns out to have the value beside it.
#[derive(Clone)]
struct Attempt<'c> {
    bindings: Bindings,
    promised: Vec<(&'c Expression, Constant)>,
}

impl<'c> Attempt<'c> {
    fn bind(mut self, variable: Variable, value: Constant) -> Option<Self> {
        (*self.bindings[variable.0].get_or_insert_with(|| value.clone()) == value).then_some(self)
    }

    fn equate(mut self, expression: &'c Expression, value: Constant) -> Option<Self> {
        match &expression.form {
            Form::Variable(variable) => self.bind(*variable, value),
            Form::Constant(constant) => (*constant == value).then_some(self),
            Form::Apply(..) => {
                self.promised.push((expression, value));
                Some(self)
            }
        }
    }
}

impl World {
    /// Every way to extend the bindings so that the body holds.
    fn solve(&self, body: &[Literal], given: &Bindings) -> BTreeSet<Bindings> {
        let mut attempts = vec![Attempt { bindings: given.clone(), promised: Vec::new() }];
        let mut waiting: Vec<_> = body.iter().collect();
        while !waiting.is_empty() && !attempts.is_empty() {
            let ready = waiting.iter().position(|literal| is_ready(literal, &attempts[0].bindings));
            let literal = waiting.remove(ready.expect("a checked body is grounded"));
            attempts = attempts.into_iter().flat_map(|attempt| self.extend(literal, attempt)).collect();
        }
        attempts.retain(|it| {
            it.promised.iter().all(|(promise, wanted)| value(promise, &it.bindings).as_ref() == Some(wanted))
        });
        attempts.into_iter().map(|attempt| attempt.bindings).collect()
    }

    fn extend<'c>(&self, literal: &'c Literal, attempt: Attempt<'c>) -> Vec<Attempt<'c>> {
        let bindings = &attempt.bindings;
        match literal {
            Literal::Present(atom) => {
                let matching = |row: &Vec<Constant>| {
                    let mut pairs = atom.arguments.iter().flatten().zip(row);
                    pairs
                        .try_fold(attempt.clone(), |attempt, (argument, value)| attempt.equate(argument, value.clone()))
                };
                self.rows[atom.relation.0].iter().filter_map(matching).collect()
            }
            Literal::Absent(atom) => Vec::from_iter((self.is_absent(atom, bindings) == Some(true)).then_some(attempt)),
            Literal::Test(Test::Equal, [a, b]) => {
                let (known, other) = if is_known(a, bindings) { (a, b) } else { (b, a) };
                Vec::from_iter(value(known, bindings).and_then(|value| attempt.equate(other, value)))
            }
            Literal::Test(test, sides) => {
                let holds = values(sides, bindings)
                    .and_then(|it| test.holds(it[0].value(), it[1].value(), &mut Patterns::default()));
                Vec::from_iter((holds == Some(true)).then_some(attempt))
            }
            Literal::Range(result, arguments) => {
                let bounds = values(arguments, bindings).map(|bounds| bounds.iter().map(number).collect::<Vec<_>>());
                let steps =
                    bounds.into_iter().flat_map(|bounds| Steps::new(bounds[0], bounds[1], bounds.get(2).copied()));
                steps.filter_map(|number| attempt.clone().bind(*result, Constant::Number(number))).collect()
            }
            Literal::Aggregate(aggregate) => self.aggregate(aggregate, &attempt),
        }
    }

    fn is_absent(&self, atom: &Atom, bindings: &Bindings) -> Option<bool> {
        let wanted = values(atom.arguments.iter().flatten(), bindings)?;
        let named = |(value, argument): (_, &Option<Expression>)| argument.as_ref().map(|_| value);
        Some(
            !self.rows[atom.relation.0].iter().any(|row| row.iter().zip(&atom.arguments).filter_map(named).eq(&wanted)),
        )
    }

    /// One solution of an aggregate's body for each way that counts.
    fn ways(&self, aggregate: &Aggregate, given: &Bindings) -> BTreeSet<Bindings> {
        let (mut ways, mut seen) = (self.solve(&aggregate.body, given), BTreeSet::new());
        if let Some(variables) = aggregate.distinguishing() {
            ways.retain(|way| seen.insert(Vec::from_iter(variables.iter().map(|it| way[it.0].clone()))));
        }
        ways
    }

    fn aggregate<'c>(&self, aggregate: &Aggregate, attempt: &Attempt<'c>) -> Vec<Attempt<'c>> {
        let ways = self.ways(aggregate, &attempt.bindings);
        let ways: Vec<_> = ways.iter().filter_map(|way| Some((value(&aggregate.target, way)?, way))).collect();
        let targets = ways.iter().map(|(target, _)| target);
        let result = match aggregate.summary {
            Summary::Count | Summary::Sum => sum(targets),
            Summary::Min => targets.min().cloned(),
            Summary::Max => targets.max().cloned(),
        };
        if let Some(fault) = aggregate.fault() {
            let lack = Constant::Number(if result.is_some() { 0 } else { aggregate.lack() });
            let result = result.unwrap_or(Constant::default_of(aggregate.kind));
            return Vec::from_iter(attempt.clone().bind(aggregate.result, result).and_then(|it| it.bind(fault, lack)));
        }
        let Some(attempt) = result.clone().and_then(|it| attempt.clone().bind(aggregate.result, it)) else {
            return Vec::new();
        };
        if aggregate.witnesses.is_empty() {
            return vec![attempt];
        }
        let witnessed = |way: &Bindings| {
            aggregate
                .witnesses
                .iter()
                .try_fold(attempt.clone(), |it, (own, outer)| it.bind(*outer, way[own.0].clone()?))
        };
        ways.iter()
            .filter(|(target, _)| Some(target) == result.as_ref())
            .filter_map(|(_, way)| witnessed(way))
            .collect()
    }
}

fn is_ready(literal: &Literal, bindings: &Bindings) -> bool {
    let known = |expression| is_known(expression, bindings);
    match literal {
        Literal::Present(_) => true,
        Literal::Absent(atom) => atom.arguments.iter().flatten().all(known),
        Literal::Test(Test::Equal, sides) => sides.iter().any(known),
        Literal::Test(_, sides) => sides.iter().all(known),
        Literal::Range(_, arguments) => arguments.iter().all(known),
        Literal::Aggregate(aggregate) => aggregate.group.iter().all(|variable| bindings[variable.0].is_some()),
    }
}

fn is_known(expression: &Expression, bindings: &Bindings) -> bool {
    expression.all_variables(|variable| bindings[variable.0].is_some())
}

fn value(expression: &Expression, bindings: &Bindings) -> Option<Constant> {
    value_or_fault(expression, bindings).ok()
}

fn value_or_fault(expression: &Expression, bindings: &Bindings) -> Result<Constant, Fault> {
    match &expression.form {
        Form::Variable(variable) => bindings[variable.0].clone().ok_or(Fault::Undefined),
        Form::Constant(constant) => Ok(constant.clone()),
        Form::Apply(Functor::Coalesce, arguments) if is_known(expression, bindings) => {
            value_or_fault(&arguments[0], bindings).or_else(|_| value_or_fault(&arguments[1], bindings))
        }
        Form::Apply(functor, arguments) => {
            let arguments: Vec<_> =
                arguments.iter().map(|it| value_or_fault(it, bindings)).collect::<Result<_, _>>()?;
            let arguments = Vec::from_iter(arguments.iter().map(Constant::value));
            functor.apply(&arguments, &mut Vec::new()).map(constant).ok_or_else(|| functor.fault(&arguments))
        }
    }
}

fn values<'c>(expressions: impl IntoIterator<Item = &'c Expression>, bindings: &Bindings) -> Option<Vec<Constant>> {
    expressions.into_iter().map(|expression| value(expression, bindings)).collect()
}

/// None if it does not fit.
fn sum<'c>(numbers: impl IntoIterator<Item = &'c Constant>) -> Option<Constant> {
    numbers.into_iter().map(|it| i128::from(number(it))).sum::<i128>().try_into().ok().map(Constant::Number)
}

fn number(constant: &Constant) -> i64 {
    let Constant::Number(number) = constant else { unreachable!("a checked clause is well typed") };
    *number
}
