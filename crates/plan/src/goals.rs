//! A plan with parameters, arranged to be solved from its answer downwards, for one row of arguments.
//!
//! Each relation becomes a *procedure* for each set of columns with which it is asked for, and each rule passes what is known from left to right.
//! These are the adornments of magic sets (Bancilhon et al., 1986). Within a recursion no computed value is asked for, so there are only so many goals.
//!
//! They may still be hundreds of times as large as their plan. So each step of writing them is [charged](Cost) before it is made.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Atom, Column, Length, Literal, Plan, Relation, RelationId, Rule, Subsumption, Term, Variable, clock};

/// The relation whose one row is the arguments of a read. It is no input, and has no rules. No text can spell it.
pub const ARGUMENTS: &str = "(arguments)";

/// Once a rule has been copied so often on average, further relations are asked for in full.
const COPIES_PER_RULE: usize = 4;
const FREE_COPIES: usize = 256;

/// The work for which [`scanned_view`] looks: some hundredths of a second.
const SCAN_WORK: usize = 1_000_000;

/// What a step of writing goals is about to take.
#[derive(Clone, Copy, Debug)]
pub struct Cost {
    /// The terms that it looks at or copies.
    pub work: usize,
    /// The memory that it adds.
    pub bytes: usize,
}

/// All that a read of one query may do.
#[derive(Debug)]
pub struct Goals {
    /// What a read has to give.
    pub parameters: Vec<Column>,
    /// What it gets.
    pub columns: Vec<Column>,
    /// The first is the answer's.
    pub procedures: Vec<Procedure>,
    /// That of [`Plan::errors`].
    pub errors: Option<usize>,
    /// Each way in which a view is read.
    pub searches: Vec<Search>,
}

/// Finds the rows of a relation that have given values in some columns.
#[derive(Debug)]
pub struct Procedure {
    /// It calls only those of its own stratum, and of lower ones.
    pub stratum: usize,
    /// Those columns.
    pub key: Vec<usize>,
    /// Whether they are all.
    pub is_ground: bool,
    /// As of its relation.
    pub pruning: Option<Subsumption>,
    /// If the arguments narrow its relation by themselves, the procedure for all of that. Either may be far cheaper than the other.
    pub whole: Option<usize>,
    /// Its rules.
    pub clauses: Vec<Clause>,
}

/// A rule, in the order in which it is solved.
#[derive(Debug)]
pub struct Clause {
    /// What it derives.
    pub head: Vec<Term>,
    /// Its body.
    pub steps: Vec<Step>,
    /// From this step on the head is known, so that one solution is enough.
    pub settled: usize,
    /// How many variables it has.
    pub variables: usize,
}

/// A literal, and what is known when it is reached.
#[derive(Debug)]
pub struct Step {
    /// What has to hold.
    pub literal: Literal,
    /// The variables that get their values here.
    pub binds: Vec<Variable>,
    /// Where the rows of its atom come from.
    pub access: Option<Access>,
}

/// Where an atom's rows come from.
#[derive(Clone, Copy, Debug)]
pub enum Access {
    /// The read has it.
    Arguments,
    /// One of [`Goals::searches`].
    Search(usize),
    /// One of [`Goals::procedures`].
    Call(usize),
}

/// A view, and the columns by which it is searched.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Search {
    /// Its place among the plan's inputs.
    pub input: usize,
    /// In order.
    pub key: Vec<usize>,
}

impl Plan {
    /// The parameters of a query, if it has any.
    pub fn parameters(&self) -> Option<&[Column]> {
        self.relations.iter().find(|relation| relation.name == ARGUMENTS).map(|relation| &relation.columns[..])
    }
}

impl Goals {
    /// Those of a query, if it has parameters. It stops at the first cost that `charge` refuses.
    pub fn of<E>(plan: &Plan, charge: &mut dyn FnMut(Cost) -> Result<(), E>) -> Result<Option<Goals>, E> {
        let Some((mut writer, answer)) = Writer::new(plan, charge) else { return Ok(None) };
        writer.write_all(answer)?;
        let errors = plan.errors.map(|errors| writer.write_all(errors)).transpose()?;
        let narrowed = narrowed(plan);
        while let Some((procedure, relation)) = writer.called.pop() {
            if narrowed.contains(&relation) && !writer.goals.procedures[procedure].key.is_empty() {
                writer.goals.procedures[procedure].whole = Some(writer.write_all(relation)?);
            }
        }
        Ok(Some(Goals { errors, ..writer.goals }))
    }

    /// About how much memory they take.
    pub fn bytes(&self) -> usize {
        let clause = |it: &Clause| clause_bytes(&it.head, it.steps.iter().map(|step| &step.literal));
        size_of_val(&*self.procedures) + self.procedures.iter().flat_map(|it| &it.clauses).map(clause).sum::<usize>()
    }
}

/// The name of a view of which a query with parameters reads rows that no variable selects, as far as a little work finds one.
pub fn scanned_view(plan: &Plan) -> Option<String> {
    let mut left = SCAN_WORK;
    let charge = &mut |cost: Cost| left.checked_sub(cost.work).map(|rest| left = rest).ok_or(());
    let (mut writer, answer) = Writer::new(plan, charge)?;
    _ = writer.write_all(answer);
    writer.scanned
}

fn clause_bytes<'a>(head: &[Term], body: impl Iterator<Item = &'a Literal>) -> usize {
    let steps = body.map(|literal| size_of::<Step>() + literal.size() * size_of::<Term>());
    size_of::<Clause>() + size_of_val(head) + steps.sum::<usize>()
}

/// The relations of which each rule starts from the arguments, or from another of them.
fn narrowed(plan: &Plan) -> BTreeSet<RelationId> {
    let mut narrowed = BTreeSet::new();
    for stratum in &plan.strata {
        let own = BTreeSet::from_iter(&stratum.relations);
        let narrows = |literal: &Literal| {
            matches!(literal, &Literal::Present(Atom { relation, .. })
                if plan.relations[relation.0].name == ARGUMENTS || narrowed.contains(&relation) || own.contains(&relation))
        };
        if stratum.rules.iter().all(|rule| rule.body.is_empty() || rule.body.iter().any(narrows)) {
            narrowed.extend(&stratum.relations);
        }
    }
    narrowed
}

struct Writer<'p, E> {
    plan: &'p Plan,
    charge: &'p mut dyn FnMut(Cost) -> Result<(), E>,
    /// In order.
    inputs: Vec<RelationId>,
    /// By relation, with the number of its stratum.
    rules: BTreeMap<RelationId, (usize, Vec<&'p Rule>)>,
    goals: Goals,
    known: BTreeMap<(RelationId, Vec<usize>), usize>,
    /// The procedures that have no clauses yet.
    unwritten: Vec<(usize, RelationId)>,
    /// Those that are called from a higher stratum.
    called: Vec<(usize, RelationId)>,
    copies_left: usize,
    searches: BTreeMap<Search, usize>,
    /// The first view that is searched by no variable.
    scanned: Option<String>,
}

impl<'p, E> Writer<'p, E> {
    /// One for a query that has parameters, and its answer.
    fn new(plan: &'p Plan, charge: &'p mut dyn FnMut(Cost) -> Result<(), E>) -> Option<(Self, RelationId)> {
        let (parameters, (answer, output)) = (plan.parameters()?.to_vec(), plan.outputs().next()?);
        let (columns, procedures, searches) = (output.columns.clone(), Vec::new(), Vec::new());
        let goals = Goals { parameters, columns, procedures, errors: None, searches };
        let mut rules = BTreeMap::<_, (usize, Vec<_>)>::new();
        for (number, stratum) in (1..).zip(&plan.strata) {
            for rule in &stratum.rules {
                rules.entry(rule.head.relation).or_insert((number, Vec::new())).1.push(rule);
            }
        }
        let copies_left = FREE_COPIES + COPIES_PER_RULE * plan.strata.iter().map(|it| it.rules.len()).sum::<usize>();
        let inputs = plan.inputs().map(|(id, _)| id).collect();
        let (known, unwritten, called, searches, scanned) = Default::default();
        Some((
            Writer { plan, charge, inputs, rules, goals, known, unwritten, called, copies_left, searches, scanned },
            answer,
        ))
    }

    /// The procedure for all of a relation, with all that it calls.
    fn write_all(&mut self, relation: RelationId) -> Result<usize, E> {
        let first = self.procedure(relation, Vec::new());
        while let Some((procedure, relation)) = self.unwritten.pop() {
            let rules = self.rules.get(&relation).map(|(_, rules)| rules.clone()).unwrap_or_default();
            self.goals.procedures[procedure].clauses.reserve_exact(rules.len());
            for rule in rules {
                let clause = self.clause(rule, procedure)?;
                self.goals.procedures[procedure].clauses.push(clause);
            }
        }
        Ok(first)
    }

    fn procedure(&mut self, relation: RelationId, mut key: Vec<usize>) -> usize {
        let Relation { columns, pruning, .. } = &self.plan.relations[relation.0];
        let (stratum, rules) = self.rules.get(&relation).map_or((0, 0), |(stratum, rules)| (*stratum, rules.len()));
        // The best row of a group is found among all of them.
        key.retain(|&column| pruning.is_none_or(|it| it.column != column));
        if self.copies_left == 0 && !self.known.contains_key(&(relation, key.clone())) {
            key.clear();
        }
        *self.known.entry((relation, key.clone())).or_insert_with(|| {
            let (number, is_ground) = (self.goals.procedures.len(), key.len() == columns.len());
            self.copies_left = self.copies_left.saturating_sub(rules);
            self.unwritten.push((number, relation));
            self.goals.procedures.push(Procedure {
                stratum,
                key,
                is_ground,
                whole: None,
                pruning: *pruning,
                clauses: Vec::new(),
            });
            number
        })
    }

    fn clause(&mut self, rule: &Rule, procedure: usize) -> Result<Clause, E> {
        let (head, mut terms) = (&rule.head.terms, rule.body.iter().map(Literal::size).sum::<usize>());
        (self.charge)(Cost { work: 1 + head.len() + terms, bytes: clause_bytes(head, rule.body.iter()) })?;
        let Procedure { stratum, key, .. } = &self.goals.procedures[procedure];
        let (stratum, given) = (*stratum, key.iter().map(|&column| rule.head.terms[column].clone()).collect());
        let mut bound = BTreeSet::from_iter(Atom { terms: given, ..rule.head }.variables());
        // Those that have come from the key or from a row.
        let (mut stored, mut left, mut steps) = (bound.clone(), Vec::from_iter(&rule.body), Vec::<Step>::new());
        while !left.is_empty() {
            (self.charge)(Cost { work: left.len() + head.len() + terms, bytes: 0 })?;
            let ready = (0..left.len()).rev().filter_map(|at| Some((self.priority(left[at], &bound)?, at)));
            let (_, first_best) = ready.max_by_key(|&(priority, _)| priority).expect("a rule is grounded");
            let literal = left.remove(first_best).clone();
            terms -= literal.size();
            let access = literal.atom().map(|atom| {
                let is_recursive = self.rules.get(&atom.relation).is_some_and(|(other, _)| *other == stratum);
                let access = self.access(atom, if is_recursive { &stored } else { &bound });
                if let (Access::Call(procedure), false) = (access, is_recursive) {
                    self.called.push((procedure, atom.relation));
                }
                access
            });
            let binds = literal.variables().into_iter().filter(|&variable| bound.insert(variable)).collect();
            if let Literal::Present(atom) = &literal {
                stored.extend(atom.variables());
            }
            steps.push(Step { literal, binds, access });
        }
        let binds_head = |step: &Step| rule.head.variables().any(|variable| step.binds.contains(&variable));
        let settled = steps.iter().rposition(binds_head).map_or(0, |last| last + 1);
        Ok(Clause { head: head.clone(), steps, settled, variables: rule.variables.len() })
    }

    fn access(&mut self, atom: &Atom, known: &BTreeSet<Variable>) -> Access {
        let is_known = |term: &Term| match term {
            Term::Variable(variable) => known.contains(variable),
            other => *other != Term::Any,
        };
        let key = Vec::from_iter((0..atom.terms.len()).filter(|&column| is_known(&atom.terms[column])));
        let Relation { name, input, .. } = &self.plan.relations[atom.relation.0];
        if name == ARGUMENTS {
            return Access::Arguments;
        } else if !input {
            return Access::Call(self.procedure(atom.relation, key));
        }
        if name != clock::NAME && !atom.variables().any(|variable| known.contains(&variable)) {
            self.scanned.get_or_insert_with(|| name.clone());
        }
        let search = Search { input: self.inputs.partition_point(|&id| id < atom.relation), key };
        let searches = &mut self.goals.searches;
        Access::Search(*self.searches.entry(search).or_insert_with_key(|search| {
            searches.push(search.clone());
            searches.len() - 1
        }))
    }

    /// The greatest comes next. `None` if the literal needs more than is bound.
    fn priority(&self, literal: &Literal, bound: &BTreeSet<Variable>) -> Option<(Rank, usize)> {
        let relation = literal.atom().map(|atom| &self.plan.relations[atom.relation.0]);
        let is_derived = relation.is_some_and(|it| !it.input);
        let Literal::Present(atom) = literal else {
            let mut is_ready = true;
            literal.visit_operands(&mut |variable| is_ready &= bound.contains(&variable));
            let rank = match literal {
                Literal::Range(range) if bound.contains(&range.variable) => Rank::Test,
                Literal::Range(range) if matches!(range.length, Length::Over(_)) => Rank::LongRange,
                Literal::Range(_) => Rank::Range,
                _ if is_derived => Rank::DerivedSummary,
                _ => Rank::Test,
            };
            return is_ready.then_some((rank, 0));
        };
        let known = atom.variables().filter(|variable| bound.contains(variable)).count();
        Some(match known {
            _ if relation.is_some_and(|it| it.name == ARGUMENTS) => (Rank::Arguments, 0),
            _ if known == atom.variables().count() && !is_derived => (Rank::Test, 0),
            // A relation of the query may well be narrowed by a parameter of its own.
            0 => (Rank::Whole, 2 * usize::from(is_derived) + usize::from(atom.has_constant())),
            _ => (Rank::Keyed, known),
        })
    }
}

/// What a literal is, the most costly first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    LongRange,
    Whole,
    Range,
    /// A negation or an aggregate of a derived relation.
    DerivedSummary,
    Keyed,
    Test,
    Arguments,
}
