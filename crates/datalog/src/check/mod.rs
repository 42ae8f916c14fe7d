//! Semantic analysis, which turns a tree into clauses: every name is known, every variable has a scope, a type and a value, and
//! nothing is negated or aggregated before it is complete.
//!
//! A rule becomes one clause for each head and each alternative of its body, as that is what it means: a variable may
//! be grounded differently, or have another type, in each. A clause with an error is dropped and the rest are checked.

mod clause;
pub(crate) mod computations;
mod declarations;
mod expansion;
pub(crate) mod faults;
pub(crate) mod folding;
mod monotonicity;
mod scopes;
mod subsumption;
mod termination;
mod types;

use std::collections::BTreeSet;

pub(crate) use clause::{Aggregate, Atom, Clause, EMPTY, Expression, Form, Literal, Purpose, dependents};
use cutwater_plan::{Column, Relation, RelationId, clock};
use declarations::Declarations;
pub(crate) use subsumption::Subsumptions;
pub(crate) use termination::warnings;

use crate::{
    limits::{self, Budget, Limits},
    problem::{Problem, Report, Span},
    strata::Strata,
    syntax::{self, Text},
    transfer::Transfer,
};

/// What a text is for.
#[derive(Clone, Copy)]
pub(crate) enum Role<'v> {
    Program,
    /// A program that no cluster has yet.
    NewProgram,
    /// A program outside a network. Its `.printsize` relations are outputs too.
    Standalone,
    /// With the columns of each view.
    Query(&'v dyn Fn(&str) -> Option<Vec<Column>>),
}

impl Role<'_> {
    pub fn limits(self) -> &'static Limits {
        match self {
            Role::Program | Role::Standalone => &limits::PROGRAM,
            Role::NewProgram => &limits::NEW_PROGRAM,
            Role::Query(_) => &limits::QUERY,
        }
    }

    pub fn is_query(self) -> bool {
        matches!(self, Role::Query(_))
    }
}

/// What a `range` under a negation means.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ranges {
    Whole,
    /// As in [earlier](crate::earlier) releases.
    Enumerated,
}

/// A checked text. Unlike in a plan, an input may be an output, and may have clauses.
#[derive(Clone, Debug)]
pub(crate) struct Program {
    pub relations: Vec<Relation>,
    pub clauses: Vec<Clause>,
    pub subsumptions: Subsumptions,
    pub strata: Strata,
    pub transfers: Vec<Transfer>,
    pub negates_range: bool,
    pub counts_range: bool,
    pub changed_in_13: bool,
    /// Whether a rank whose group has a constant is to be a modest one. See `lower::ranks`.
    pub has_modest_ranks: bool,
}

impl Program {
    /// Some relations, and all that they read.
    pub fn dependencies(&self, of: impl Iterator<Item = RelationId>) -> BTreeSet<RelationId> {
        let mut reads = vec![Vec::new(); self.relations.len()];
        for clause in &self.clauses {
            clause.visit_reads(&mut |atom, _| reads[clause.head.relation.0].push(atom.relation));
        }
        let (mut needed, mut unvisited) = (BTreeSet::new(), Vec::from_iter(of));
        while let Some(relation) = unvisited.pop() {
            if needed.insert(relation) {
                unvisited.append(&mut reads[relation.0]);
            }
        }
        needed
    }

    /// The clauses that some output needs, in the order of their strata.
    pub fn needed_clauses(&self) -> Vec<&Clause> {
        let needed =
            self.dependencies((0..self.relations.len()).filter(|&id| self.relations[id].output).map(RelationId));
        let mut clauses = Vec::from_iter(self.clauses.iter().filter(|clause| needed.contains(&clause.head.relation)));
        clauses.sort_by_key(|clause| self.strata.of(clause.head.relation));
        clauses
    }
}

/// The program is of use only if the report stays empty.
pub(crate) fn check<'t>(text: &Text<'t>, role: Role<'_>, ranges: Ranges, report: &mut Report) -> Program {
    let mut budget = Budget::new(role.limits());
    let mut declarations = Declarations::new(text, (role, ranges), &mut budget, report);
    let mut clauses = std::mem::take(&mut declarations.implied);
    clauses.reserve_exact(text.rules.len());
    let mut subsumptions = Subsumptions::new();
    for rule in &text.rules {
        if report.is_full() || budget.is_spent() {
            break;
        }
        let checked = match &rule.better {
            Some(better) => subsumption::add(rule, better, &mut declarations, &mut budget, &mut subsumptions, report),
            None => check_rule(rule, &mut declarations, &mut budget, &mut clauses, report),
        };
        if let Err(problem) = checked {
            report.add(problem);
        }
    }
    let Declarations { relations, transfers, negates_range, counts_range, changed_in_13, .. } = declarations;
    let strata = stratify(&relations, &clauses, report);
    for clause in &mut clauses {
        if let Err(problem) = monotonicity::check(clause, &subsumptions, &strata) {
            report.add(problem);
        }
    }
    if role.is_query() && report.is_empty() && !relations.iter().any(|relation| relation.output) {
        let help = "declare a relation for the answer, and name it in an `.output` line";
        report.add(Problem::new(Span::default(), "the query has no output").help(help));
    }
    Program {
        relations,
        clauses,
        subsumptions,
        strata,
        transfers,
        negates_range,
        counts_range,
        changed_in_13,
        has_modest_ranks: false,
    }
}

/// An error that is returned ends the checking of the rule; one that is reported does not.
fn check_rule<'t>(
    rule: &syntax::Rule<'t>,
    declarations: &mut Declarations<'t, '_>,
    budget: &mut Budget,
    clauses: &mut Vec<Clause>,
    report: &mut Report,
) -> Result<(), Problem> {
    let limits = declarations.role.limits();
    let alternatives = expansion::alternatives(&rule.body, false, limits, budget, rule.heads[0].span)?;
    for head in &rule.heads {
        for conditions in &alternatives {
            let Some(mut draft) = expansion::draft(head, conditions, declarations, budget, report)? else { continue };
            declarations.changed_in_13 |= scopes::resolve(&mut draft);
            clauses.extend(types::infer(draft, rule.span, &declarations.relations, report));
        }
    }
    Ok(())
}

fn stratify(relations: &[Relation], clauses: &[Clause], report: &mut Report) -> Strata {
    let mut reads = Vec::new();
    for clause in clauses {
        clause.visit_reads(&mut |atom, _| reads.push((clause.head.relation, atom.relation)));
    }
    let strata = Strata::new(relations.len(), &reads);
    for clause in clauses {
        let (mut time, mut is_recursive) = (None, false);
        clause.visit_reads(&mut |atom, through| {
            time = time.or((relations[atom.relation.0].name == clock::NAME).then_some(atom.span));
            is_recursive |= strata.together(clause.head.relation, atom.relation);
            if let Some(through) = through
                && strata.together(clause.head.relation, atom.relation)
                && !report.is_full()
            {
                report.add(unstratified(relations, clause.head.relation, atom, through));
            }
        });
        if let Some(span) = time.filter(|_| is_recursive) {
            let help = "derive the rows that hold now in a relation of their own, and use that here";
            report.add(Problem::new(span, "`now()` cannot be used in a recursion").help(help));
        }
    }
    strata
}

fn unstratified(relations: &[Relation], head: RelationId, atom: &Atom, through: &str) -> Problem {
    let head = &relations[head.0].name;
    let read = &relations[atom.relation.0].name;
    let problem = Problem::new(atom.span, format!("`{read}` depends on itself through {through}"));
    if head == read {
        return problem
            .label(format!("this needs all of `{read}` before any of it can be derived"))
            .help("derive the rows that it needs in a relation of their own");
    }
    problem
        .label(format!("`{head}` needs all of `{read}`, which is derived from `{head}`"))
        .help(format!("derive `{read}` from relations that do not use `{head}`"))
}
