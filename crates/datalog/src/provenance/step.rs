//! One step of a derivation: chooses an instance of a clause, and describes it.
//!
//! Of the instances that the ranks allow, it takes the lowest that it finds. The clauses get a few choices each, and more
//! only while none has an instance. So a clause that is costly to rule out does not stand in the way of one that holds.

use std::{collections::BTreeMap, ops::ControlFlow, sync::LazyLock};

use cutwater_plan::{Constant, Plan, RankedRows, Relation, RelationId, Tables, Variable};
use cutwater_rows::{Row, Value};

use super::{
    Rules,
    allowance::{Allowance, Charge, OverLimit},
    index::IndexedRows,
    search::{Bindings, Datum, Extension, Instance, Recursion, Search},
};
use crate::{
    check::{Aggregate, Atom, Clause, Literal},
    lower::candidates_of,
    problem::Span,
    reference::constant,
};

/// How many choices a clause gets at first, and by what factor that grows.
const FIRST_CHOICES: usize = 1 << 10;
const CHOICES_GROWTH: usize = 8;
/// How many of the rows that a `count` or a `sum` is over are listed.
const LISTED_ROWS: usize = 20;
/// How many of its ways are explained by a [thorough](Prover::thorough) prover.
const EXPLAINED_WAYS: usize = 200;
/// How many copies of a step's symbols its caller may hold, and what a byte may become in one, as an escape of JSON.
const COPIES: usize = 4;
const ESCAPE_BYTES: usize = 6;

static NO_ROWS: LazyLock<RankedRows> = LazyLock::new(RankedRows::default);

/// Why a row holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step<'a> {
    /// It is a row of an input.
    Given,
    /// A rule derives it.
    Derived(Derivation<'a>),
}

/// An instance of a rule.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Derivation<'a> {
    /// The whole rule, with all its heads and alternatives.
    pub rule: Quote<'a>,
    /// One for each atom and aggregate of the alternative that holds, in the order of the text.
    pub premises: Vec<Premise<'a>>,
    /// Whether a better row has since subsumed this one.
    pub is_subsumed: bool,
}

/// Some text of the rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Quote<'a> {
    /// The name of its file.
    pub file: &'a str,
    /// Where it begins, from 1.
    pub line: usize,
    /// As it is written.
    pub text: &'a str,
}

/// A row of a relation, in which a column without a value stands for any.
pub type Pattern<'a> = (&'a str, Vec<Option<Constant>>);

/// What an instance rests on. The kinds after the first three say what stops one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Premise<'a> {
    /// The relation of this name has this row.
    Present(&'a str, Vec<Constant>),
    /// No row matches.
    Absent(Pattern<'a>),
    /// An aggregate has a value.
    Aggregate(Aggregation<'a>),
    /// No row matches, or none that leads on.
    Lacking(Pattern<'a>),
    /// The test with this text fails for these values of its sides, of which some may have none.
    FailedTest(String, Vec<Option<Constant>>),
    /// The relation has this row, which a negation forbids.
    BlockedBy(&'a str, Vec<Constant>),
    /// The body of a `min` or a `max` holds as it is wanted, but also with a better value.
    Outranked(Aggregation<'a>),
    /// The relation has this row, which subsumes those that are worse in this column.
    Subsumed(&'a str, Vec<Constant>, usize),
    /// A rule, or an aggregate's body, with what stops its instances, and whether the search for those was given up.
    FailedRule(Quote<'a>, Vec<Premise<'a>>, bool),
}

/// An aggregate, for one group.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Aggregation<'a> {
    /// As it is written.
    pub text: &'a str,
    /// The first positive atom of its body, with the group's values. It may have none.
    pub over: Option<Pattern<'a>>,
    /// Its result.
    pub value: Constant,
    /// For a `min` or a `max`, the premises of one way to reach that value.
    pub premises: Vec<Premise<'a>>,
    /// For a `count` or a `sum`, the row of `over` in each of the first few ways.
    pub rows: Vec<Vec<Constant>>,
}

/// Explains rows of one program or query, over one state of its inputs.
pub struct Prover<'a> {
    pub(super) rules: &'a Rules,
    pub(super) search: Search<'a>,
    /// By relation: its clauses, and the rows that it is given if it is an input.
    pub(super) clauses: Vec<Vec<&'a Clause>>,
    given: Vec<IndexedRows<'a>>,
    lines: BTreeMap<Span, usize>,
    /// For the symbols of the latest step.
    pub(super) charges: Vec<Charge>,
    /// If it is thorough, how many choices it has for the further ways of an aggregate.
    thoroughness: Option<usize>,
}

impl<'a> Prover<'a> {
    /// `plan` is one of [`Rules::plan`], and `tables` its rows.
    pub fn new(rules: &'a Rules, plan: &Plan, tables: &'a Tables, allowance: Allowance) -> Self {
        let program = &rules.program;
        let ids = |wanted: fn(&Relation) -> bool| {
            let numbered = plan.relations.iter().zip((0..).map(RelationId));
            BTreeMap::from_iter(numbered.filter(|(it, _)| wanted(it)).map(|(it, id)| (&it.name, id)))
        };
        let (inputs, outputs, pruned) = (ids(|it| it.input), ids(|it| it.output), ids(|it| it.pruning.is_some()));
        let rows = |id: Option<&RelationId>| IndexedRows::new(id.and_then(|id| tables.get(id)).unwrap_or(&NO_ROWS));
        let mut clauses = vec![Vec::new(); program.relations.len()];
        program.clauses.iter().for_each(|clause| clauses[clause.head.relation.0].push(clause));
        let extension = |(Relation { name, .. }, depth): (&Relation, u64)| Extension {
            rows: rows(outputs.get(name).or(inputs.get(name))),
            candidates: pruned.get(&candidates_of(name)).map(|id| rows(Some(id))),
            depth,
        };
        let search = Search {
            program,
            extensions: program.relations.iter().zip(depths(rules, &clauses)).map(extension).collect(),
            allowance,
            choices: 0,
            ceiling: 0,
            outcomes: BTreeMap::new(),
            patterns: Default::default(),
            parsed: Vec::new(),
        };
        let given = program.relations.iter().map(|relation| rows(inputs.get(&relation.name))).collect();
        Prover { rules, search, clauses, given, lines: BTreeMap::new(), charges: Vec::new(), thoroughness: None }
    }

    /// The same, for rows that stand in the way of another. Its steps have all that could take their row away: also
    /// the ways of a `count` or a `sum`, and why an aggregate has no further way, and a subsumed relation no better row.
    pub fn thorough(self, choices: usize) -> Self {
        Prover { thoroughness: Some(choices), ..self }
    }

    /// The last step by which a row is derived, if it is. The row must fit the relation's columns.
    pub fn step(&mut self, relation: &str, row: &[Constant]) -> Result<Option<Step<'a>>, OverLimit> {
        let Some(head) = self.rules.find(relation) else { return Ok(None) };
        self.charges.clear();
        self.search.outcomes.clear();
        let values = Vec::from_iter(row.iter().map(Constant::value));
        let Search { extensions, allowance, .. } = &mut self.search;
        let Extension { rows, candidates, .. } = &mut extensions[head.0];
        let is_subsumed = candidates.is_some() && rows.find(&values, allowance)?.is_none();
        let ranked = candidates.as_mut().unwrap_or(rows);
        let Some(number) = ranked.find(&values, allowance)? else { return Ok(None) };
        let recursion = Recursion { head, rank: ranked.rank(number) };
        let row = ranked.row(number);
        if self.given[head.0].find(&values, allowance)?.is_some() {
            return Ok(Some(Step::Given));
        }
        let (clause, bindings) = self.lowest_instance(row, recursion)?;
        self.search.outcomes.clear();
        let mut premises = self.premises(&clause.body, &bindings)?;
        let program = &self.rules.program;
        if let Some(subsumption) = program.subsumptions.get(&head).filter(|_| self.thoroughness.is_some()) {
            let mut key = self.pattern(&clause.head, &bindings)?;
            key.1[subsumption.column] = None;
            premises.push(Premise::Lacking(key));
        }
        Ok(Some(Step::Derived(Derivation { rule: self.quote(clause.rule), premises, is_subsumed })))
    }

    fn lowest_instance(&mut self, row: Row<'a>, recursion: Recursion) -> Result<(&'a Clause, Bindings<'a>), OverLimit> {
        let (mut open, mut choices) = (self.clauses[recursion.head.0].clone(), FIRST_CHOICES);
        self.search.ceiling = u64::MAX;
        loop {
            assert!(!open.is_empty(), "a row that the evaluator has derived has a derivation of lower ranks");
            let (mut lowest, mut unfinished) = (None, Vec::new());
            for clause in open {
                self.search.allowance.spend(1 + clause.variables.len() + clause.body.len())?;
                let mut instance = Instance::new(&clause.body, vec![None; clause.variables.len()]);
                let mut columns = clause.head.arguments.iter().flatten().zip(row.values());
                if !columns.all(|(argument, value)| instance.equate(argument, Datum::Borrowed(value))) {
                    continue;
                }
                self.search.choices = choices;
                self.search.outcomes.clear();
                let searched = self.search.solve(instance, Some(recursion), &mut |search, instance| {
                    if instance.height < search.ceiling {
                        search.ceiling = instance.height;
                        lowest = Some((clause, instance.bindings));
                    }
                    Ok(ControlFlow::Continue(()))
                })?;
                unfinished.extend(searched.is_break().then_some(clause));
            }
            if let Some(lowest) = lowest {
                return Ok(lowest);
            }
            (open, choices) = (unfinished, choices.saturating_mul(CHOICES_GROWTH));
        }
    }

    /// The premises of a body that holds with these bindings.
    fn premises(&mut self, body: &'a [Literal], bindings: &Bindings<'a>) -> Result<Vec<Premise<'a>>, OverLimit> {
        let mut premises = Vec::new();
        let is_zero = |fault: Variable| bindings[fault.0].as_ref().is_some_and(|it| it.value() == Value::Number(0));
        for literal in body {
            premises.push(match literal {
                Literal::Present(atom) => {
                    let (relation, row) = self.pattern(atom, bindings)?;
                    (atom.span, Premise::Present(relation, row.into_iter().flatten().collect()))
                }
                Literal::Absent(atom) => (atom.span, Premise::Absent(self.pattern(atom, bindings)?)),
                Literal::Aggregate(aggregate) if !aggregate.is_premise(is_zero) => {
                    // It is not shown, but a further way could still take the row away.
                    if let Some(choices) = self.thoroughness.filter(|_| aggregate.fault().is_some()) {
                        let further = self.further_ways(aggregate, bindings, choices)?;
                        premises.extend(further.into_iter().map(|premise| (aggregate.span, premise)));
                    }
                    continue;
                }
                Literal::Aggregate(aggregate) => {
                    let mut aggregation = self.sum_up(aggregate, bindings)?;
                    if let Some(choices) = self.thoroughness {
                        aggregation.premises.extend(self.further_ways(aggregate, bindings, choices)?);
                    }
                    (aggregate.span, Premise::Aggregate(aggregation))
                }
                Literal::Test(..) | Literal::Range(..) => continue,
            });
        }
        premises.sort_by_key(|&(span, _)| span);
        Ok(premises.into_iter().map(|(_, premise)| premise).collect())
    }

    pub(super) fn sum_up(
        &mut self,
        aggregate: &'a Aggregate,
        bindings: &Bindings<'a>,
    ) -> Result<Aggregation<'a>, OverLimit> {
        let value = |variable: Variable| bindings[variable.0].as_ref().map(Datum::value);
        let (result, selects) = (value(aggregate.result).expect("a bound result"), aggregate.summary.selects());
        let (mut ways, is_thorough) = (Vec::new(), self.thoroughness.is_some());
        let most = if is_thorough { EXPLAINED_WAYS } else { LISTED_ROWS };
        _ = self.search.each_way(aggregate, bindings, &mut |_, target, way| {
            let mut witnesses = aggregate.witnesses.iter();
            let agrees = |&(own, outer): &(Variable, _)| way[own.0].as_ref().map(Datum::value) == value(outer);
            if !selects || target.value() == result && witnesses.all(agrees) {
                ways.push(way);
            }
            let is_enough = ways.len() == if selects { 1 } else { most };
            Ok(if is_enough { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        let atoms =
            aggregate.body.iter().filter_map(|it| if let Literal::Present(atom) = it { Some(atom) } else { None });
        let first = atoms.min_by_key(|atom| atom.span);
        let (mut premises, mut rows) = (Vec::new(), Vec::new());
        for way in &ways {
            if selects || is_thorough {
                premises.extend(self.premises(&aggregate.body, way)?);
            }
            if let Some(atom) = first.filter(|_| !selects && rows.len() < LISTED_ROWS) {
                rows.push(self.pattern(atom, way)?.1.into_iter().flatten().collect());
            }
        }
        let over = first.map(|atom| self.pattern(atom, bindings)).transpose()?;
        Ok(Aggregation { text: self.text(aggregate.span), over, value: self.copy(result)?, premises, rows })
    }

    /// An atom with the values that its arguments have.
    pub(super) fn pattern(&mut self, atom: &'a Atom, bindings: &Bindings<'a>) -> Result<Pattern<'a>, OverLimit> {
        let known = self.search.known(atom, bindings)?;
        Ok((&self.rules.program.relations[atom.relation.0].name, self.copy_all(known)?))
    }

    pub(super) fn copy_all(
        &mut self,
        values: impl IntoIterator<Item = Option<Datum<'a>>>,
    ) -> Result<Vec<Option<Constant>>, OverLimit> {
        values.into_iter().map(|datum| datum.map(|it| self.copy(it.value())).transpose()).collect()
    }

    /// A value for the step.
    pub(super) fn copy(&mut self, value: Value<'_>) -> Result<Constant, OverLimit> {
        if let Value::Symbol(text) = value {
            self.charges.push(self.search.allowance.charge(COPIES * escaped_bytes(text))?);
        }
        Ok(constant(value))
    }

    pub(super) fn quote(&mut self, span: Span) -> Quote<'a> {
        let file = &self.rules.files[span.file as usize];
        let line = *self.lines.entry(span).or_insert_with(|| file.line_of(span.start as usize));
        Quote { file: &file.name, line, text: self.text(span) }
    }

    pub(super) fn text(&self, span: Span) -> &'a str {
        &self.rules.files[span.file as usize].text[span.bytes()]
    }
}

/// The most that a symbol takes as JSON.
pub fn escaped_bytes(text: &[u8]) -> usize {
    let is_plain = |byte: u8| byte >= b' ' && byte != b'"' && byte != b'\\';
    text.iter().map(|&byte| if is_plain(byte) { 1 } else { ESCAPE_BYTES }).sum()
}

/// For each relation, the least number of steps that lie below any row of its stratum.
fn depths(rules: &Rules, clauses: &[Vec<&Clause>]) -> Vec<u64> {
    let program = &rules.program;
    let mut depths = vec![0; program.relations.len()];
    for members in &program.strata.members {
        let depth_by = |clause: &&Clause| {
            let mut below = Some(0);
            clause.visit_reads(&mut |atom, _| {
                let is_recursive = program.strata.together(clause.head.relation, atom.relation);
                below = below.filter(|_| !is_recursive).map(|below: u64| below.max(depths[atom.relation.0]));
            });
            below.map(|below| 1 + below)
        };
        let has_input = members.iter().any(|member| program.relations[member.0].input);
        let least = members.iter().flat_map(|member| &clauses[member.0]).filter_map(depth_by).min();
        members.iter().for_each(|member| depths[member.0] = least.filter(|_| !has_input).unwrap_or(0));
    }
    depths
}
