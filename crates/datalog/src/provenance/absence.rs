//! Why no row matches a pattern, or no further one: where the instances of each rule stop.
//!
//! A body is matched as in any search, but each dead end is reported. So is each atom that matched with a column left open, as its
//! relation may lack just the row that would have led on. Without those, a route to the wrong place hides that the right one is missing.
//!
//! Take any row that matches the pattern, and that other inputs would derive. Following its instance, the walk either meets a
//! literal that now fails, or an atom whose pattern has the row that is needed. So, by induction, some input that differs is reported.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_plan::{Constant, Extreme, RelationId, Subsumption, Test, Variable, clock, value::Fault};
use cutwater_rows::Value;

use super::{
    allowance::OverLimit,
    search::{Bindings, Choices, Condition, Datum, Instance, agrees, is_check},
    step::{Premise, Prover},
};
use crate::{
    check::{Aggregate, Atom, Clause, Expression, Literal, Purpose},
    problem::Span,
    reference::constant,
};

/// How many examples are given of a test that fails, and how many obstacles of one rule in all.
const EXAMPLES: usize = 3;
const MAX_OBSTACLES: usize = 10_000;

/// What keeps rows that match a pattern out of a relation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Absence<'a> {
    /// Whether some do match.
    pub has_rows: bool,
    /// Whether it is an input, which could be given such a row.
    pub is_input: bool,
    /// A [`Premise::FailedRule`] for each rule with an obstacle, and a [`Premise::Subsumed`] for each row that is better.
    pub premises: Vec<Premise<'a>>,
}

/// The obstacles in one body.
#[derive(Default)]
struct Walk<'a> {
    obstacles: Vec<Premise<'a>>,
    seen: BTreeSet<Premise<'a>>,
    examples: BTreeMap<String, usize>,
    /// The aggregates that have been looked into, each with the values that it was given, and its whole fault.
    aggregates: BTreeSet<(Variable, Vec<Option<Constant>>, i64)>,
    /// The variables that are written once. Any value will do for them.
    unused: BTreeSet<Variable>,
    choices: usize,
    is_partial: bool,
}

impl Walk<'_> {
    fn take_choice(&mut self) -> bool {
        self.is_partial |= self.choices == 0 || self.obstacles.len() >= MAX_OBSTACLES;
        self.choices = self.choices.saturating_sub(1);
        !self.is_partial
    }
}

impl<'a> Prover<'a> {
    /// The pattern must fit the relation's columns. Each alternative of a rule is given up after so many `choices`.
    pub fn absence(
        &mut self,
        relation: &str,
        pattern: &[Option<Constant>],
        choices: usize,
    ) -> Result<Absence<'a>, OverLimit> {
        let id = self.rules.find(relation).expect("a relation of the rules");
        self.charges.clear();
        let datum = |value: &Option<Constant>| value.as_ref().map(|it| self.search.datum(it.value())).transpose();
        let pattern = pattern.iter().map(datum).collect::<Result<Vec<_>, _>>()?;
        let mut walks = BTreeMap::<Span, Walk>::new();
        for clause in self.clauses[id.0].clone() {
            self.search.allowance.spend(1 + clause.variables.len() + clause.body.len())?;
            self.search.outcomes.clear();
            let mut instance = Instance::new(&clause.body, vec![None; clause.variables.len()]);
            let mut columns = clause.head.arguments.iter().flatten().zip(&pattern);
            if columns.all(|(argument, datum)| datum.clone().is_none_or(|it| instance.equate(argument, it))) {
                let walk = walks.entry(clause.rule).or_default();
                let was_partial = std::mem::take(&mut walk.is_partial);
                (walk.unused, walk.choices, walk.aggregates) = (unused(clause), choices, BTreeSet::new());
                self.walk(instance, &Vec::from_iter(clause.head.arguments.iter().flatten()), walk)?;
                walk.is_partial |= was_partial;
            }
        }
        let mut premises = Vec::from_iter(walks.into_iter().filter_map(|(rule, walk)| self.failed_rule(rule, walk)));
        premises.extend(self.better_rows(id, &pattern)?);
        let has_rows = !self.search.rows_matching(id, &pattern, 1)?.is_empty();
        Ok(Absence { has_rows, is_input: self.rules.program.relations[id.0].input, premises })
    }

    /// Why an aggregate's body holds in no further way.
    pub(super) fn further_ways(
        &mut self,
        aggregate: &'a Aggregate,
        bindings: &Bindings<'a>,
        choices: usize,
    ) -> Result<Option<Premise<'a>>, OverLimit> {
        let mut walk = Walk { choices, ..Walk::default() };
        self.walk(Instance::new(&aggregate.body, bindings.clone()), &[&aggregate.target], &mut walk)?;
        Ok(self.failed_rule(aggregate.span, walk))
    }

    fn failed_rule(&mut self, span: Span, Walk { obstacles, is_partial, .. }: Walk<'a>) -> Option<Premise<'a>> {
        (is_partial || !obstacles.is_empty()).then(|| Premise::FailedRule(self.quote(span), obstacles, is_partial))
    }

    /// The rows that would subsume one that matches.
    fn better_rows(&mut self, id: RelationId, pattern: &[Option<Datum<'a>>]) -> Result<Vec<Premise<'a>>, OverLimit> {
        let program = &self.rules.program;
        let Some(&Subsumption { column, best }) = program.subsumptions.get(&id) else { return Ok(Vec::new()) };
        let (mut key, mut premises) = (pattern.to_vec(), Vec::new());
        let wanted = key[column].take();
        for row in self.search.rows_matching(id, &key, MAX_OBSTACLES)? {
            let value = row.values().nth(column).expect("a column of the relation");
            let is_better = |wanted: Value| if best == Extreme::Least { value < wanted } else { value > wanted };
            if wanted.as_ref().is_none_or(|wanted| is_better(wanted.value())) {
                let row = row.values().map(|value| self.copy(value)).collect::<Result<_, _>>()?;
                premises.push(Premise::Subsumed(&program.relations[id.0].name, row, column));
            }
        }
        Ok(premises)
    }

    /// Notes the obstacles to completing an instance and computing its `results`. Returns whether there is a way.
    fn walk(
        &mut self,
        mut instance: Instance<'a>,
        results: &[&'a Expression],
        walk: &mut Walk<'a>,
    ) -> Result<bool, OverLimit> {
        let (condition, choices) = loop {
            let Some((at, choices)) = self.search.next_condition(&instance, None)? else {
                for &result in results {
                    if self.search.evaluate(result, &instance.bindings)?.is_none() {
                        self.note(walk, |it| Ok(Some(Premise::FailedTest(it.text(result.span).into(), vec![None]))))?;
                        return Ok(false);
                    }
                }
                return Ok(true);
            };
            let condition = instance.open.remove(at);
            if !matches!(choices, Choices::Check) || !self.search.check(condition.clone(), &mut instance)? {
                break (condition, choices);
            }
        };
        // Whether any choice has fitted, and whether one has led to the end.
        let (mut fits, mut holds) = (false, false);
        match choices {
            Choices::Check => {}
            Choices::Rows(atom, matches) => {
                let is_settled = |it: &Expression| {
                    instance.knows(it) || it.variable().is_some_and(|variable| walk.unused.contains(&variable))
                };
                let is_open = !atom.arguments.iter().flatten().all(is_settled);
                let known = self.search.known(atom, &instance.bindings)?;
                for number in matches {
                    if fits && !is_open || !walk.take_choice() {
                        break;
                    }
                    let mut extended = instance.clone();
                    if agrees(self.search.extensions[atom.relation.0].rows.row(number), &known)
                        && self.search.take_row(atom, number, None, &mut extended)?
                    {
                        fits = true;
                        holds |= self.walk(extended, results, walk)?;
                    }
                }
                if fits && is_open && self.rules.program.relations[atom.relation.0].name != clock::NAME {
                    self.note(walk, |it| it.obstacle(&condition, &instance))?;
                }
            }
            Choices::Numbers(variable, steps, _) => {
                for number in steps.into_iter().flatten() {
                    if !walk.take_choice() {
                        break;
                    }
                    let mut extended = instance.clone();
                    fits = extended.bind(variable, Datum::Borrowed(Value::Number(number)));
                    holds |= self.walk(extended, results, walk)?;
                }
            }
            Choices::Ties(aggregate) => {
                for extended in self.look_into(aggregate, &instance, walk)? {
                    fits = true;
                    holds |= walk.take_choice() && self.walk(extended, results, walk)?;
                }
            }
        }
        if !fits && !walk.is_partial {
            self.note(walk, |it| it.obstacle(&condition, &instance))?;
            self.note_other_obstacles(&instance, walk)?;
        }
        Ok(holds)
    }

    /// At a dead end, whatever else fails with the same values. To remove one obstacle would not be enough.
    fn note_other_obstacles(&mut self, instance: &Instance<'a>, walk: &mut Walk<'a>) -> Result<(), OverLimit> {
        for condition in &instance.open {
            let fails = match condition {
                Condition::Literal(Literal::Present(atom)) => {
                    let known = self.search.known(atom, &instance.bindings)?;
                    self.search.rows_matching(atom.relation, &known, 1)?.is_empty()
                }
                _ => is_check(condition, instance) && !self.search.check(condition.clone(), &mut instance.clone())?,
            };
            if fails {
                self.note(walk, |it| it.obstacle(condition, instance))?;
            }
        }
        Ok(())
    }

    /// The ways in which an aggregate extends an instance. Unless it has just the results that are wanted, notes what decides them.
    fn look_into(
        &mut self,
        aggregate: &'a Aggregate,
        instance: &Instance<'a>,
        walk: &mut Walk<'a>,
    ) -> Result<Vec<Instance<'a>>, OverLimit> {
        let (given, selects) = (&instance.bindings, aggregate.summary.selects());
        let outcome = self.search.aggregate(aggregate, given)?;
        let ties = || outcome.iter().flat_map(|outcome| outcome.witnesses.iter().map(move |(tie, _)| (outcome, tie)));
        let extend = |mut instance: Instance<'a>, (outcome, tie): (_, &Vec<_>)| {
            instance.take_tie(aggregate, outcome, tie).then_some(instance)
        };
        self.search.allowance.spend(ties().count() * (1 + given.len()))?;
        let extended = Vec::from_iter(ties().filter_map(|(outcome, tie)| extend(instance.clone(), (&**outcome, tie))));
        let fault = match (aggregate.whole_fault, extended.first()) {
            (Some(fault), Some(extended)) => self.compute_fault(fault, &mut extended.clone())?,
            _ => 0,
        };
        // A key has no value, whatever rows there are.
        if ![0, Fault::Overflow as i64, aggregate.lack()].contains(&fault) {
            return Ok(extended);
        }
        let shared = aggregate.group.iter().copied().chain(aggregate.results());
        let key = Vec::from_iter(shared.map(|it| given[it.0].as_ref().map(|datum| constant(datum.value()))));
        if !extended.is_empty() && key.iter().all(Option::is_some)
            || !walk.aggregates.insert((aggregate.result, key, fault))
        {
            return Ok(extended);
        }
        let (mut body, wanted) = (Instance::new(&aggregate.body, given.clone()), given[aggregate.result.0].clone());
        let may_hold = !selects
            || wanted.clone().is_none_or(|it| body.equate(&aggregate.target, it))
                && aggregate
                    .witnesses
                    .iter()
                    .all(|&(own, outer)| given[outer.0].clone().is_none_or(|it| body.bind(own, it)));
        let has_way = may_hold && self.walk(body, &[&aggregate.target], walk)?;

        let mut free = Instance::new(&[], given.clone());
        aggregate.results().for_each(|result| free.bindings[result.0] = None);
        let actual = ties()
            .next()
            .filter(|(outcome, _)| !outcome.is_lacking && fault == 0 && aggregate.purpose != Purpose::Faults)
            .and_then(|(outcome, tie)| extend(free, (&**outcome, tie)));
        if let Some(actual) = actual.filter(|_| !selects || has_way) {
            let kind = if selects && extended.is_empty() { Premise::Outranked } else { Premise::Aggregate };
            self.note(walk, |it| Ok(Some(kind(it.sum_up(aggregate, &actual.bindings)?))))?;
        }
        if extended.is_empty() && (!selects || !may_hold) {
            let values = match aggregate.purpose {
                Purpose::Faults => vec![None],
                _ => vec![outcome.as_ref().map(|it| it.result.clone()), wanted],
            };
            self.note(walk, |it| Ok(Some(Premise::FailedTest(it.text(aggregate.span).into(), it.copy_all(values)?))))?;
        }
        Ok(extended)
    }

    /// Gives a fault its number ahead of its turn, by the equations and counts that the checker has made up for it.
    fn compute_fault(&mut self, fault: Variable, instance: &mut Instance<'a>) -> Result<i64, OverLimit> {
        let defines = |condition: &Condition<'a>| match *condition {
            Condition::Literal(Literal::Test(Test::Equal, [defined, _])) => defined.variable() == Some(fault),
            Condition::Literal(Literal::Aggregate(count)) => count.result == fault,
            _ => false,
        };
        let at = instance.open.iter().position(defines).filter(|_| instance.bindings[fault.0].is_none());
        match at.map(|at| instance.open.remove(at)) {
            Some(Condition::Literal(Literal::Test(_, [_, value]))) => {
                let mut parts = Vec::new();
                value.visit_variables(&mut |part| parts.push(part));
                for part in parts {
                    self.compute_fault(part, instance)?;
                }
                if instance.knows(value) {
                    instance.bindings[fault.0] = self.search.evaluate(value, &instance.bindings)?;
                }
            }
            Some(Condition::Literal(Literal::Aggregate(count))) => {
                instance.bindings[fault.0] =
                    self.search.aggregate(count, &instance.bindings)?.map(|it| it.result.clone());
            }
            _ => {}
        }
        Ok(match instance.bindings[fault.0].as_ref().map(Datum::value) {
            Some(Value::Number(number)) => number,
            _ => 0,
        })
    }

    /// Describes a condition that fails, or an atom that could have further rows.
    fn obstacle(
        &mut self,
        condition: &Condition<'a>,
        instance: &Instance<'a>,
    ) -> Result<Option<Premise<'a>>, OverLimit> {
        let bindings = &instance.bindings;
        let (text, sides, wanted) = match condition {
            Condition::Equals(expression, wanted) => {
                (self.text(expression.span).into(), std::slice::from_ref(*expression), Some(wanted.clone()))
            }
            Condition::Literal(Literal::Test(test, sides)) => (self.spell_test(*test, sides), &sides[..], None),
            Condition::Literal(Literal::Range(number, bounds)) => {
                (self.spell_call("range", bounds), &bounds[..], bindings[number.0].clone())
            }
            Condition::Literal(Literal::Aggregate(_)) => return Ok(None),
            Condition::Literal(literal @ (Literal::Present(atom) | Literal::Absent(atom))) => {
                let pattern = self.pattern(atom, bindings)?;
                let lacks_value = |(argument, value): (&Option<Expression>, &Option<Constant>)| {
                    argument.as_ref().is_some_and(|it| instance.knows(it)) && value.is_none()
                };
                return Ok(Some(match literal {
                    _ if atom.arguments.iter().zip(&pattern.1).any(lacks_value) => {
                        Premise::FailedTest(self.text(atom.span).into(), pattern.1)
                    }
                    Literal::Present(_) => Premise::Lacking(pattern),
                    _ => Premise::BlockedBy(pattern.0, self.blocking_row(atom, bindings)?),
                }));
            }
        };
        // Sides that the checker has made up have values that stand nowhere in the rule. A generator without members has none.
        if let [first, second, ..] = sides
            && first.span == second.span
        {
            let is_generator = matches!(condition, Condition::Literal(Literal::Range(..)));
            return Ok(Some(Premise::FailedTest(text, if is_generator { vec![None] } else { Vec::new() })));
        }
        let values = sides.iter().map(|side| self.search.evaluate(side, bindings)).collect::<Result<Vec<_>, _>>()?;
        Ok(Some(Premise::FailedTest(text, self.copy_all(values.into_iter().chain(wanted.map(Some)))?)))
    }

    fn blocking_row(&mut self, atom: &'a Atom, bindings: &Bindings<'a>) -> Result<Vec<Constant>, OverLimit> {
        let key = self.search.known(atom, bindings)?;
        let row = self.search.rows_matching(atom.relation, &key, 1)?.pop().expect("a negation fails for a row");
        row.values().map(|value| self.copy(value)).collect()
    }

    /// Adds an obstacle, unless that says nothing new. Then its memory is given back.
    fn note(
        &mut self,
        walk: &mut Walk<'a>,
        describe: impl FnOnce(&mut Self) -> Result<Option<Premise<'a>>, OverLimit>,
    ) -> Result<(), OverLimit> {
        let charged = self.charges.len();
        let obstacle = describe(self)?.filter(|obstacle| !walk.seen.contains(obstacle)).filter(|obstacle| {
            let Premise::FailedTest(text, _) = obstacle else { return true };
            *walk.examples.entry(text.clone()).and_modify(|count| *count += 1).or_default() < EXAMPLES
        });
        match obstacle {
            Some(obstacle) => {
                walk.seen.insert(obstacle.clone());
                walk.obstacles.push(obstacle);
            }
            None => self.charges.truncate(charged),
        }
        Ok(())
    }

    /// A test in the form that was checked, in which `a > b` is `b < a`, and `!(a < b)` is `b <= a`.
    fn spell_test(&self, test: Test, sides: &[Expression; 2]) -> String {
        let name = match test {
            Test::Equal => "=",
            Test::NotEqual => "!=",
            Test::Less => "<",
            Test::LessOrEqual => "<=",
            Test::Contains => "contains",
            Test::NotContains => "!contains",
            Test::Matches => "match",
            Test::NotMatches | Test::BadPattern => "!match",
            Test::CidrContains => "cidr_contains",
            Test::NotCidrContains => "!cidr_contains",
            Test::StartsWith => "starts_with",
            Test::NotStartsWith => "!starts_with",
        };
        match sides {
            [a, b] if name.len() <= 2 && a.span != b.span => {
                format!("{} {name} {}", self.text(a.span), self.text(b.span))
            }
            _ => self.spell_call(name, sides),
        }
    }

    /// Arguments that the checker has made up all have the span of what was written.
    fn spell_call(&self, name: &str, arguments: &[Expression]) -> String {
        let texts = Vec::from_iter(arguments.iter().map(|argument| self.text(argument.span)));
        if arguments[0].span == arguments[1].span { texts[0].into() } else { format!("{name}({})", texts.join(", ")) }
    }
}

fn unused(clause: &Clause) -> BTreeSet<Variable> {
    let mut uses = vec![0; clause.variables.len()];
    clause.head.visit_variables(&mut |variable| uses[variable.0] += 1);
    clause.body.iter().for_each(|literal| literal.visit_shared_variables(&mut |variable| uses[variable.0] += 1));
    (0..uses.len()).filter(|&variable| uses[variable] == 1).map(Variable).collect()
}
