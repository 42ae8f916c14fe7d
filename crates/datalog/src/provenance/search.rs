//! Finds the instances of a clause's body that agree with some bindings, by backtracking.
//!
//! It has no plan. At each point it takes the condition that leaves the fewest choices, which the indexes tell exactly.
//! With the head bound, that is mostly a few rows for each atom.

use std::{collections::BTreeMap, ops::ControlFlow, rc::Rc};

use cutwater_plan::{
    Functor, RelationId, Test, Variable,
    value::{Patterns, Steps},
};
use cutwater_rows::{Row, Type, Value};

use super::{
    allowance::{Allowance, Charge, OverLimit},
    index::{IndexedRows, Matches},
};
use crate::{
    check::{Aggregate, Atom, Expression, Form, Literal, Program},
    syntax::Summary,
};

/// How many bytes of text are handled for a unit of work, and what it takes to compile a pattern.
pub(super) const BYTES_PER_WORK: usize = 16;
const PATTERN_WORK: usize = 20_000;
/// The work of remembering a value, and the memory beyond its text.
const MEMO_WORK: usize = 64;
const MEMO_BYTES: usize = 128;
/// So many parsed documents are kept.
const KEPT_DOCUMENTS: usize = 8;
/// An aggregate waits for the conditions that leave fewer choices than this.
const AGGREGATE_CHOICES: usize = 2;
/// What a subsumed row adds to the height of an instance: more than any other can have.
const SUBSUMED_HEIGHT: u64 = 1 << 48;

/// A value that is borrowed from a row or a rule, or was computed.
#[derive(Clone, Debug)]
pub(super) enum Datum<'a> {
    Borrowed(Value<'a>),
    Computed(Rc<Text>),
}

#[derive(Debug)]
pub(super) struct Text {
    bytes: Box<[u8]>,
    _charge: Charge,
}

impl Datum<'_> {
    pub fn value(&self) -> Value<'_> {
        match self {
            Datum::Borrowed(value) => *value,
            Datum::Computed(text) => Value::Symbol(&text.bytes),
        }
    }
}

/// The value of each variable of a clause, if it has one yet.
pub(super) type Bindings<'a> = Vec<Option<Datum<'a>>>;

/// Something that has yet to be satisfied.
#[derive(Clone)]
pub(super) enum Condition<'a> {
    Literal(&'a Literal),
    /// An argument such as `d + 1` has met a column. It is checked once its variables are bound.
    Equals(&'a Expression, Datum<'a>),
}

/// A way to satisfy some of the conditions.
#[derive(Clone)]
pub(super) struct Instance<'a> {
    pub bindings: Bindings<'a>,
    pub open: Vec<Condition<'a>>,
    /// About how many steps lie below its highest row.
    pub height: u64,
}

impl<'a> Instance<'a> {
    pub fn new(body: &'a [Literal], bindings: Bindings<'a>) -> Self {
        Instance { bindings, open: body.iter().map(Condition::Literal).collect(), height: 0 }
    }

    /// Makes an expression equal a value, now or later. Returns false if it cannot.
    pub fn equate(&mut self, expression: &'a Expression, datum: Datum<'a>) -> bool {
        match &expression.form {
            Form::Variable(variable) => self.bind(*variable, datum),
            Form::Constant(constant) => constant.value() == datum.value(),
            Form::Apply(..) => {
                self.open.push(Condition::Equals(expression, datum));
                true
            }
        }
    }

    /// Gives an aggregate's results the values of one of its ties. Returns false if they have others.
    pub fn take_tie(&mut self, aggregate: &Aggregate, outcome: &Outcome<'a>, tie: &[Datum<'a>]) -> bool {
        let mut witnesses = aggregate.witnesses.iter().zip(tie);
        let lack = Datum::Borrowed(Value::Number(if outcome.is_lacking { aggregate.lack() } else { 0 }));
        self.bind(aggregate.result, outcome.result.clone())
            && aggregate.fault().is_none_or(|fault| self.bind(fault, lack))
            && witnesses.all(|(&(_, outer), datum)| self.bind(outer, datum.clone()))
    }

    pub fn bind(&mut self, variable: Variable, datum: Datum<'a>) -> bool {
        self.bindings[variable.0].get_or_insert_with(|| datum.clone()).value() == datum.value()
    }

    pub fn knows(&self, expression: &Expression) -> bool {
        expression.all_variables(|variable| self.bindings[variable.0].is_some())
    }
}

/// The rows of one declared relation.
pub(super) struct Extension<'a> {
    pub rows: IndexedRows<'a>,
    /// If it is recursive and has a subsumptive rule: the rows that its recursion reads, subsumed ones among them.
    pub candidates: Option<IndexedRows<'a>>,
    /// The least number of steps that lie below any of its rows.
    pub depth: u64,
}

/// The recursion that a search is within: the relation of the row to explain, and that row's rank.
#[derive(Clone, Copy)]
pub(super) struct Recursion {
    pub head: RelationId,
    pub rank: u64,
}

/// An aggregate's result for one group.
pub(super) struct Outcome<'a> {
    pub result: Datum<'a>,
    /// Whether that is arbitrary, as the aggregate is caught and has no value.
    pub is_lacking: bool,
    /// The values of its witnesses, for each tie. Without witnesses there is one, which is empty.
    pub witnesses: Vec<(Vec<Datum<'a>>, Option<Charge>)>,
}

/// An aggregate's outcome if it has one, and the memory of remembering it.
type Memo<'a> = (Option<Rc<Outcome<'a>>>, Charge);

/// Is shown each instance, and says whether to go on.
pub(super) type Visitor<'v, 'a> = dyn FnMut(&mut Search<'a>, Instance<'a>) -> Searched + 'v;
pub(super) type Searched = Result<ControlFlow<()>, OverLimit>;
const GO_ON: Searched = Ok(ControlFlow::Continue(()));

pub(super) struct Search<'a> {
    pub program: &'a Program,
    /// By relation.
    pub extensions: Vec<Extension<'a>>,
    pub allowance: Allowance,
    /// The search stops once it has tried so many more choices. Those within aggregates do not count.
    pub choices: usize,
    /// An instance of this height or more is of no use.
    pub ceiling: u64,
    /// By an aggregate's result variable, and its group as a row. It is for one clause.
    pub outcomes: BTreeMap<(Variable, Vec<u8>), Memo<'a>>,
    pub patterns: Patterns,
    /// The latest documents, the last first, each with its parsed form.
    pub parsed: Vec<(Vec<Datum<'a>>, Option<Datum<'a>>)>,
}

/// The choices that a condition leaves.
pub(super) enum Choices<'a> {
    /// It holds or not, and binds at most one variable.
    Check,
    Rows(&'a Atom, Matches),
    Numbers(Variable, Option<Steps>, usize),
    Ties(&'a Aggregate),
}

impl<'a> Search<'a> {
    /// Visits each way to complete an instance. Without a `recursion` it is an aggregate's, and none may be left out.
    pub fn solve(
        &mut self,
        mut instance: Instance<'a>,
        recursion: Option<Recursion>,
        visit: &mut Visitor<'_, 'a>,
    ) -> Searched {
        let choices = loop {
            let Some((at, choices)) = self.next_condition(&instance, recursion)? else { return visit(self, instance) };
            let condition = instance.open.remove(at);
            match choices {
                Choices::Check if !self.check(condition, &mut instance)? => return GO_ON,
                Choices::Check => {}
                choices => break choices,
            }
        };
        let mut attempt = |search: &mut Self, extend: &mut dyn FnMut(&mut Self, &mut Instance<'a>) -> _| {
            search.allowance.spend(1 + (instance.bindings.len() + instance.open.len()) / 4)?;
            if recursion.is_some() {
                let Some(left) = search.choices.checked_sub(1) else { return Ok(ControlFlow::Break(())) };
                search.choices = left;
            }
            let mut extended = instance.clone();
            let fits: Result<bool, OverLimit> = extend(search, &mut extended);
            let is_of_use = fits? && (recursion.is_none() || extended.height < search.ceiling);
            if is_of_use { search.solve(extended, recursion, visit) } else { GO_ON }
        };
        match choices {
            Choices::Check => unreachable!("the loop makes the checks"),
            Choices::Rows(atom, matches) => {
                each(matches, |number| attempt(self, &mut |search, it| search.take_row(atom, number, recursion, it)))
            }
            Choices::Numbers(variable, steps, _) => each(steps.into_iter().flatten(), |number| {
                attempt(self, &mut |_, it| Ok(it.bind(variable, Datum::Borrowed(Value::Number(number)))))
            }),
            Choices::Ties(aggregate) => {
                let Some(outcome) = self.aggregate(aggregate, &instance.bindings)? else { return GO_ON };
                each(outcome.witnesses.iter(), |(tie, _)| {
                    attempt(self, &mut |_, it| Ok(it.take_tie(aggregate, &outcome, tie)))
                })
            }
        }
    }

    /// The place of the condition with the fewest choices, among those whose variables are bound far enough.
    pub fn next_condition(
        &mut self,
        instance: &Instance<'a>,
        recursion: Option<Recursion>,
    ) -> Result<Option<(usize, Choices<'a>)>, OverLimit> {
        self.allowance.spend(1 + instance.open.len())?;
        if let Some(at) = instance.open.iter().position(|condition| is_check(condition, instance)) {
            return Ok(Some((at, Choices::Check)));
        }
        let mut best: Option<(usize, usize, Choices)> = None;
        for (at, condition) in instance.open.iter().enumerate() {
            let choices = match condition {
                Condition::Literal(Literal::Present(atom)) => {
                    Choices::Rows(atom, self.matches(atom, instance, recursion)?)
                }
                Condition::Literal(Literal::Range(variable, bounds)) if bounds.iter().all(|it| instance.knows(it)) => {
                    let steps = self.steps(bounds, &instance.bindings)?;
                    let count = steps.as_ref().map_or(0, |steps| steps.size_hint().0);
                    Choices::Numbers(*variable, steps, count)
                }
                Condition::Literal(Literal::Aggregate(aggregate))
                    if aggregate.group.iter().all(|variable| instance.bindings[variable.0].is_some()) =>
                {
                    Choices::Ties(aggregate)
                }
                _ => continue,
            };
            let count = match &choices {
                Choices::Rows(_, matches) => matches.remaining(),
                Choices::Numbers(_, _, count) => *count,
                Choices::Check | Choices::Ties(_) => AGGREGATE_CHOICES,
            };
            if best.as_ref().is_none_or(|&(fewest, ..)| count < fewest) {
                best = Some((count, at, choices));
            }
            if count <= 1 {
                break;
            }
        }
        assert!(best.is_some() || instance.open.is_empty(), "a checked body is grounded");
        Ok(best.map(|(_, at, choices)| (at, choices)))
    }

    pub fn check(&mut self, condition: Condition<'a>, instance: &mut Instance<'a>) -> Result<bool, OverLimit> {
        let bindings = &instance.bindings;
        Ok(match condition {
            Condition::Equals(expression, wanted) => {
                self.evaluate(expression, bindings)?.is_some_and(|datum| datum.value() == wanted.value())
            }
            Condition::Literal(Literal::Absent(atom)) => self.is_absent(atom, bindings)?,
            Condition::Literal(Literal::Test(Test::Equal, [a, b])) if !instance.knows(a) || !instance.knows(b) => {
                let (known, other) = if instance.knows(a) { (a, b) } else { (b, a) };
                self.evaluate(known, bindings)?.is_some_and(|datum| instance.equate(other, datum))
            }
            Condition::Literal(Literal::Test(test, sides)) => match self.evaluate_all(sides, bindings)? {
                Some(sides) => self.holds(*test, sides[0].value(), sides[1].value())?,
                None => false,
            },
            Condition::Literal(Literal::Range(variable, bounds)) => {
                let wanted = bindings[variable.0].as_ref().map(number).expect("a range that is only checked");
                self.steps(bounds, bindings)?.is_some_and(|steps| steps.contains(wanted))
            }
            Condition::Literal(Literal::Present(_) | Literal::Aggregate(_)) => unreachable!("these leave choices"),
        })
    }

    fn holds(&mut self, test: Test, a: Value<'_>, b: Value<'_>) -> Result<bool, OverLimit> {
        let compiled = self.patterns.compiled();
        let states = match (test, a) {
            (_, Value::Symbol(pattern)) if test.has_pattern() => self.patterns.states(pattern),
            _ => 1,
        };
        let compiling = PATTERN_WORK * (self.patterns.compiled() - compiled);
        self.allowance.spend(compiling + (length(a) + states * (1 + length(b))) / BYTES_PER_WORK)?;
        Ok(test.holds(a, b, &mut self.patterns) == Some(true))
    }

    fn is_absent(&mut self, atom: &'a Atom, bindings: &Bindings<'a>) -> Result<bool, OverLimit> {
        let pattern = self.known(atom, bindings)?;
        let has_values = pattern.iter().flatten().count() == atom.arguments.iter().flatten().count();
        Ok(has_values && self.rows_matching(atom.relation, &pattern, 1)?.is_empty())
    }

    /// The values of those of an atom's arguments that have any.
    pub fn known(&mut self, atom: &'a Atom, bindings: &Bindings<'a>) -> Result<Vec<Option<Datum<'a>>>, OverLimit> {
        atom.arguments.iter().map(|it| it.as_ref().map_or(Ok(None), |it| self.evaluate(it, bindings))).collect()
    }

    /// Up to so many rows that have these values, where there are any.
    pub fn rows_matching(
        &mut self,
        relation: RelationId,
        pattern: &[Option<Datum<'a>>],
        most: usize,
    ) -> Result<Vec<Row<'a>>, OverLimit> {
        let columns = Vec::from_iter((0..pattern.len()).filter(|&column| pattern[column].is_some()));
        let rows = &mut self.extensions[relation.0].rows;
        let matches = rows.search(&columns, pattern.iter().flatten().map(Datum::value), &mut self.allowance)?;
        Ok(matches.map(|number| rows.row(number)).filter(|row| agrees(*row, pattern)).take(most).collect())
    }

    /// The rows that may fit the arguments that are known.
    fn matches(
        &mut self,
        atom: &'a Atom,
        instance: &Instance<'a>,
        recursion: Option<Recursion>,
    ) -> Result<Matches, OverLimit> {
        let known = atom.arguments.iter().flatten().enumerate().filter(|(_, argument)| instance.knows(argument));
        let (columns, arguments): (Vec<_>, Vec<_>) = known.unzip();
        let Some(key) = self.evaluate_all(arguments, &instance.bindings)? else { return Ok(Matches::none()) };
        let is_recursive = self.rank_limit(atom, recursion).is_some();
        let Extension { rows, candidates, .. } = &mut self.extensions[atom.relation.0];
        let rows = candidates.as_mut().filter(|_| is_recursive).unwrap_or(rows);
        rows.search(&columns, key.iter().map(Datum::value), &mut self.allowance)
    }

    /// Extends an instance with one of an atom's matches, if that fits and is of a low enough rank.
    pub fn take_row(
        &mut self,
        atom: &'a Atom,
        number: usize,
        recursion: Option<Recursion>,
        instance: &mut Instance<'a>,
    ) -> Result<bool, OverLimit> {
        let limit = self.rank_limit(atom, recursion);
        let Extension { rows, candidates, depth } = &mut self.extensions[atom.relation.0];
        let candidates = candidates.as_ref().filter(|_| limit.is_some());
        let table = candidates.unwrap_or(rows);
        let (row, rank, least_rank) = (table.row(number), table.rank(number), table.least_rank);
        self.allowance.spend(row.as_bytes().len() / BYTES_PER_WORK)?;
        let mut columns = atom.arguments.iter().flatten().zip(row.values());
        if limit.is_some_and(|limit| rank >= limit)
            || !columns.all(|(it, value)| instance.equate(it, Datum::Borrowed(value)))
        {
            return Ok(false);
        }
        let values = || Vec::from_iter(row.values().take(atom.arguments.len()));
        let is_subsumed = candidates.is_some() && rows.find(&values(), &mut self.allowance)?.is_none();
        let height = 1 + *depth + (rank - least_rank) + if is_subsumed { SUBSUMED_HEIGHT } else { 0 };
        instance.height = instance.height.max(height);
        Ok(true)
    }

    /// The rank that an atom's rows must be below, if it is recursive.
    fn rank_limit(&self, atom: &Atom, recursion: Option<Recursion>) -> Option<u64> {
        recursion.filter(|it| self.program.strata.together(it.head, atom.relation)).map(|it| it.rank)
    }

    /// Nothing, if the aggregate has no value.
    pub fn aggregate(
        &mut self,
        aggregate: &'a Aggregate,
        bindings: &Bindings<'a>,
    ) -> Result<Option<Rc<Outcome<'a>>>, OverLimit> {
        let group = aggregate.group.iter().flat_map(|variable| &bindings[variable.0]).map(Datum::value);
        let (group, charge) = self.encode(group)?;
        let key = (aggregate.result, group);
        if let Some((known, _)) = self.outcomes.get(&key) {
            return Ok(known.clone());
        }
        let (mut sum, mut best, mut ties) = (0i128, None::<Datum>, BTreeMap::new());
        _ = self.each_way(aggregate, bindings, &mut |search, target, way| {
            if !aggregate.summary.selects() {
                sum += i128::from(number(&target));
                return GO_ON;
            }
            let is_better = |best: Value| (target.value() < best) == (aggregate.summary == Summary::Min);
            if best.as_ref().is_none_or(|best| target.value() != best.value() && is_better(best.value())) {
                (best, ties) = (Some(target.clone()), BTreeMap::new());
            }
            if best.as_ref().is_some_and(|best| best.value() == target.value()) {
                let tie = Vec::from_iter(aggregate.witnesses.iter().flat_map(|(own, _)| way[own.0].clone()));
                let (encoded, charge) = search.encode(tie.iter().map(Datum::value))?;
                search.allowance.spend(MEMO_WORK * tie.len())?;
                ties.insert(encoded, (tie, Some(charge)));
            }
            GO_ON
        })?;
        let untied = |result, is_lacking| Outcome {
            result: Datum::Borrowed(result),
            is_lacking,
            witnesses: vec![(Vec::new(), None)],
        };
        let outcome = match aggregate.summary.selects() {
            true => best.map(|result| Outcome { result, is_lacking: false, witnesses: ties.into_values().collect() }),
            false => i64::try_from(sum).ok().map(|sum| untied(Value::Number(sum), false)),
        };
        let default = if aggregate.kind == Type::Symbol { Value::Symbol(b"") } else { Value::Number(0) };
        let outcome = outcome.or_else(|| aggregate.fault().map(|_| untied(default, true)));
        self.allowance.spend(2 * MEMO_WORK)?;
        Ok(self.outcomes.entry(key).or_insert((outcome.map(Rc::new), charge)).0.clone())
    }

    /// Some values as the key under which something is remembered, and the memory of both.
    fn encode<'v>(&mut self, values: impl Iterator<Item = Value<'v>> + Clone) -> Result<(Vec<u8>, Charge), OverLimit> {
        let bytes = values.clone().map(length).sum::<usize>();
        self.allowance.spend(bytes / BYTES_PER_WORK)?;
        let charge = self.allowance.charge(bytes + MEMO_BYTES * (2 + values.clone().count()))?;
        Ok((Row::encode(values), charge))
    }

    /// Visits each way to satisfy an aggregate's body in which its target has a value.
    pub fn each_way(
        &mut self,
        aggregate: &'a Aggregate,
        bindings: &Bindings<'a>,
        visit: &mut dyn FnMut(&mut Self, Datum<'a>, Bindings<'a>) -> Searched,
    ) -> Searched {
        let (distinguishing, mut seen) = (aggregate.distinguishing(), BTreeMap::new());
        self.solve(Instance::new(&aggregate.body, bindings.clone()), None, &mut |search, way| {
            if let Some(variables) = &distinguishing {
                let (key, charge) =
                    search.encode(variables.iter().flat_map(|it| &way.bindings[it.0]).map(Datum::value))?;
                search.allowance.spend(MEMO_WORK)?;
                if seen.insert(key, charge).is_some() {
                    return GO_ON;
                }
            }
            let target = search.evaluate(&aggregate.target, &way.bindings)?;
            target.map_or(GO_ON, |target| visit(search, target, way.bindings))
        })
    }

    fn steps(&mut self, bounds: &'a [Expression], bindings: &Bindings<'a>) -> Result<Option<Steps>, OverLimit> {
        let bounds = self.evaluate_all(bounds, bindings)?;
        Ok(bounds.map(|bounds| Steps::new(number(&bounds[0]), number(&bounds[1]), bounds.get(2).map(number))))
    }

    /// Nothing, if it has no value, or one of its variables has none.
    pub fn evaluate(
        &mut self,
        expression: &'a Expression,
        bindings: &Bindings<'a>,
    ) -> Result<Option<Datum<'a>>, OverLimit> {
        let (functor, arguments) = match &expression.form {
            Form::Variable(variable) => return bindings[variable.0].clone().map(|it| self.read(it)).transpose(),
            Form::Constant(constant) => return self.read(Datum::Borrowed(constant.value())).map(Some),
            Form::Apply(Functor::Coalesce, arguments) if expression.all_variables(|it| bindings[it.0].is_some()) => {
                let first = self.evaluate(&arguments[0], bindings)?;
                return first.map_or_else(|| self.evaluate(&arguments[1], bindings), |first| Ok(Some(first)));
            }
            Form::Apply(functor @ Functor::Builtin(builtin), arguments) if builtin.parses() => {
                return self.parse(*functor, arguments, bindings);
            }
            Form::Apply(functor, arguments) => (*functor, arguments),
        };
        self.evaluate_all(arguments, bindings)?.map_or(Ok(None), |arguments| self.apply(functor, &arguments))
    }

    /// A document that has been parsed lately is known by its address, and is not read again.
    fn parse(
        &mut self,
        functor: Functor,
        arguments: &'a [Expression],
        bindings: &Bindings<'a>,
    ) -> Result<Option<Datum<'a>>, OverLimit> {
        let unread = |argument: &'a Expression| match argument.variable() {
            Some(variable) => Ok(bindings[variable.0].clone()),
            None => self.evaluate(argument, bindings),
        };
        let Some(arguments) = arguments.iter().map(unread).collect::<Result<Option<Vec<_>>, _>>()? else {
            return Ok(None);
        };
        let address =
            |datum: &Datum| if let Value::Symbol(text) = datum.value() { Some(text.as_ptr_range()) } else { None };
        let is_same = |(known, _): &(Vec<Datum>, _)| known.iter().map(address).eq(arguments.iter().map(address));
        let parsed = match self.parsed.iter().position(is_same) {
            Some(at) => self.parsed.remove(at).1,
            None => self.apply(functor, &arguments)?,
        };
        self.parsed.insert(0, (arguments, parsed.clone()));
        self.parsed.truncate(KEPT_DOCUMENTS);
        Ok(parsed)
    }

    fn apply(&mut self, functor: Functor, arguments: &[Datum<'a>]) -> Result<Option<Datum<'a>>, OverLimit> {
        let (values, mut scratch) = (Vec::from_iter(arguments.iter().map(Datum::value)), Vec::new());
        let result = functor.apply(&values, &mut scratch);
        // Any other functor has been paid for by reading its arguments.
        let weight = if matches!(functor, Functor::Builtin(_)) { functor.weight(&values, result) } else { 0 };
        self.allowance.spend(1 + weight / BYTES_PER_WORK)?;
        result.map(|value| self.datum(value)).transpose()
    }

    /// A copy of a value that is in no row or rule.
    pub fn datum(&self, value: Value<'_>) -> Result<Datum<'a>, OverLimit> {
        Ok(match value {
            Value::Number(number) => Datum::Borrowed(Value::Number(number)),
            Value::Symbol(text) => {
                Datum::Computed(Rc::new(Text { _charge: self.allowance.charge(text.len())?, bytes: text.into() }))
            }
        })
    }

    /// Pays for copying, comparing or hashing a value.
    fn read(&mut self, datum: Datum<'a>) -> Result<Datum<'a>, OverLimit> {
        self.allowance.spend(length(datum.value()) / BYTES_PER_WORK).map(|()| datum)
    }

    fn evaluate_all(
        &mut self,
        expressions: impl IntoIterator<Item = &'a Expression>,
        bindings: &Bindings<'a>,
    ) -> Result<Option<Vec<Datum<'a>>>, OverLimit> {
        expressions.into_iter().map(|expression| self.evaluate(expression, bindings)).collect()
    }
}

/// Whether a row has these values, where there are any.
pub(super) fn agrees(row: Row, pattern: &[Option<Datum>]) -> bool {
    row.values().zip(pattern).all(|(value, wanted)| wanted.as_ref().is_none_or(|it| it.value() == value))
}

/// Whether a condition can be decided now, without a choice.
pub(super) fn is_check(condition: &Condition, instance: &Instance) -> bool {
    let knows = |expression| instance.knows(expression);
    match condition {
        Condition::Equals(expression, _) => knows(expression),
        Condition::Literal(Literal::Absent(atom)) => atom.arguments.iter().flatten().all(knows),
        Condition::Literal(Literal::Test(Test::Equal, sides)) => sides.iter().any(knows),
        Condition::Literal(Literal::Test(_, sides)) => sides.iter().all(knows),
        Condition::Literal(Literal::Range(variable, bounds)) => {
            instance.bindings[variable.0].is_some() && bounds.iter().all(knows)
        }
        Condition::Literal(Literal::Present(_) | Literal::Aggregate(_)) => false,
    }
}

fn each<T>(choices: impl Iterator<Item = T>, mut attempt: impl FnMut(T) -> Searched) -> Searched {
    for choice in choices {
        if attempt(choice)?.is_break() {
            return Ok(ControlFlow::Break(()));
        }
    }
    GO_ON
}

fn number(datum: &Datum) -> i64 {
    let Value::Number(number) = datum.value() else { unreachable!("a checked clause is well typed") };
    number
}

fn length(value: Value) -> usize {
    if let Value::Symbol(text) = value { text.len() } else { 0 }
}
