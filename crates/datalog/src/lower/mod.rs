//! Lowers checked clauses to a plan.
//!
//! Each clause is flattened: an expression in an atom becomes a variable and an equation, and an aggregate comes to
//! read one relation, which is added if need be. Each flat rule is then simplified and ordered. A rule that may overflow gets
//! others that derive its errors (`overflow`). Last, what no output needs is dropped, and the rest is put in strata.

mod aggregates;
mod assembly;
mod cases;
pub(crate) mod caught;
mod demand;
mod documents;
mod domains;
mod magnitudes;
mod order;
pub(crate) mod origins;
mod overflow;
mod prefixes;
mod products;
mod ranges;
mod ranks;
mod simplify;
mod subsumption;
mod suspicion;
mod time;
mod variables;

use std::collections::{BTreeMap, BTreeSet};

use cutwater_plan::{
    Atom, Column, Expression, Length, Literal, Origin, Plan, Range, Relation, RelationId, Rule, Term, Test, Variable,
};
use cutwater_rows::Type;

use self::domains::RecursiveColumn;
pub(crate) use self::subsumption::candidates_of;
use crate::{
    check::{self, Clause, Program, Role, folding::expression},
    diagnostic::File,
    limits::{Budget, Limits},
    problem::{Problem, Report, Span},
    strata::Strata,
};

pub(crate) fn lower(program: Program, role: Role<'_>, files: &[File]) -> Result<Plan, Report> {
    let limits = &if program.changed_in_13 { role.limits().with_faults() } else { *role.limits() };
    let (mut budget, mut avoided, mut first_refusal) = (Budget::new(limits), BTreeSet::new(), None);
    loop {
        let Refusal { report, retry } = match attempt(&program, (role, limits), files, budget, &avoided) {
            Ok(plan) => return Ok(plan),
            Err(refusal) => *refusal,
        };
        let report = first_refusal.take().unwrap_or(report);
        let Some((column, left)) = retry else { return Err(report) };
        avoided.insert(column);
        (budget, first_refusal) = (left, Some(report));
    }
}

/// Why an attempt has failed.
struct Refusal {
    report: Report,
    /// A column whose domain may be the cause, and what is left of the budget to try without it.
    retry: Option<(RecursiveColumn, Budget)>,
}

fn attempt(
    program: &Program,
    (role, limits): (Role<'_>, &Limits),
    files: &[File],
    budget: Budget,
    avoided: &BTreeSet<RecursiveColumn>,
) -> Result<Plan, Box<Refusal>> {
    let origins = if role.is_query() { BTreeMap::new() } else { origins::origins(program) };
    let Program { relations, clauses, subsumptions, strata, .. } = program;
    let mut lowering = Lowering {
        is_query: role.is_query(),
        has_modest_ranks: program.has_modest_ranks,
        limits: role.limits(),
        budget,
        most_rules: limits.rules,
        error_budget: Budget::for_errors(limits),
        strata,
        origins,
        declared: relations.len(),
        relations: relations.clone(),
        rules: Vec::with_capacity(clauses.len()),
        domains: Vec::new(),
        avoided,
        prefixed: BTreeSet::new(),
        head: RelationId(0),
        recursion: None,
        span: Span::default(),
        types: Vec::new(),
        groups: BTreeMap::new(),
    };
    let mut report = Report::default();
    let mut lowered = Vec::with_capacity(clauses.len());
    for clause in clauses {
        let (first, outcome) = (lowering.rules.len(), lowering.clause(clause));
        lowered.push(first..lowering.rules.len());
        if let Err(problem) = outcome {
            report.add(problem);
            if lowering.budget.is_spent() || lowering.rules.len() >= limits.rules {
                return Err(Box::new(Refusal { report, retry: None }));
            }
        }
    }
    let (mut errors, mut suspect) = (None, None);
    if let Err((problem, column)) = lowering.derive_domains(clauses) {
        suspect = column.filter(|_| report.is_empty() && !lowering.budget.is_spent());
        report.add(problem);
    } else if report.is_empty() {
        let with_rules = |clause| (clause, lowered[clauses.element_offset(clause).expect("one of them")].clone());
        errors = lowering
            .derive_errors(program.needed_clauses().into_iter().map(with_rules), files)
            .map_err(|it| report.add(it))
            .ok()
            .flatten();
    }
    if report.is_empty() {
        let plan = assembly::assemble(lowering.relations, lowering.rules, errors, subsumptions, role);
        let plan = crate::parameters::detach(plan, relations);
        let &Program { negates_range, counts_range, changed_in_13, .. } = program;
        Ok(Plan { negates_range, counts_range, changed_in_13, ..plan })
    } else {
        Err(Box::new(Refusal { report, retry: suspect.map(|column| (column, lowering.budget)) }))
    }
}

struct Lowering<'p> {
    is_query: bool,
    has_modest_ranks: bool,
    limits: &'static Limits,
    budget: Budget,
    most_rules: usize,
    error_budget: Budget,
    strata: &'p Strata,
    origins: BTreeMap<Span, Origin>,
    /// So many of the relations are the text's.
    declared: usize,
    relations: Vec<Relation>,
    rules: Vec<Rule>,
    domains: Vec<domains::Domain>,
    /// The columns that get a domain only if no other will do.
    avoided: &'p BTreeSet<RecursiveColumn>,
    /// The relations that have the keys of a join on `cidr_contains`.
    prefixed: BTreeSet<RelationId>,
    /// The head of the clause at hand.
    head: RelationId,
    /// The same, unless the rules at hand come after all strata.
    recursion: Option<RelationId>,
    /// Where that head is written.
    span: Span,
    /// Of its variables, and of those added to it. All the rules that come from one clause draw on these.
    types: Vec<Type>,
    /// Of its aggregates, by where they are written.
    groups: BTreeMap<Span, BTreeSet<Variable>>,
}

impl Lowering<'_> {
    fn enter(&mut self, clause: &Clause) {
        self.head = clause.head.relation;
        self.recursion = Some(self.head);
        self.span = clause.head.span;
        self.types.clone_from(&clause.variables);
        self.groups.clear();
        self.note_groups(&clause.body);
    }

    fn clause(&mut self, clause: &Clause) -> Result<(), Problem> {
        self.enter(clause);
        let mut body = self.body(&clause.body, &[])?;
        let head = self.atom(&clause.head, &mut body);
        self.emit(head, body)
    }

    /// The flat literals, in no useful order. `context` holds wherever this body matters.
    fn body(&mut self, literals: &[check::Literal], context: &[Literal]) -> Result<Vec<Literal>, Problem> {
        let mut body = self.without_aggregates(literals);
        for literal in literals {
            if let check::Literal::Aggregate(aggregate) = literal {
                let widened = self.with_owner_of_documents(aggregate, &body);
                let context = [context, &body].concat();
                let aggregate = widened.as_ref().unwrap_or(aggregate);
                let probe = self.with_owner_of_probed(aggregate, &context)?;
                let flat = self.aggregate(probe.as_ref().unwrap_or(aggregate), &context)?;
                body.extend(flat);
            }
        }
        Ok(body)
    }

    fn without_aggregates(&mut self, literals: &[check::Literal]) -> Vec<Literal> {
        let mut body = Vec::with_capacity(literals.len());
        for literal in literals {
            let flat = match literal {
                check::Literal::Present(atom) => Literal::Present(self.atom(atom, &mut body)),
                check::Literal::Absent(atom) => Literal::Absent(self.atom(atom, &mut body)),
                check::Literal::Test(test, [a, b]) => Literal::Test(*test, expression(a), expression(b)),
                check::Literal::Range(variable, arguments) => {
                    let from = expression(&arguments[0]);
                    let to = expression(&arguments[1]);
                    let step = arguments.get(2).map(expression);
                    Literal::Range(Range { variable: *variable, from, to, step, length: Length::Any })
                }
                check::Literal::Aggregate(_) => continue,
            };
            body.push(flat);
        }
        body
    }

    fn atom(&mut self, atom: &check::Atom, body: &mut Vec<Literal>) -> Atom {
        let terms = atom.arguments.iter().enumerate().map(|(column, argument)| {
            let kind = self.relations[atom.relation.0].columns[column].kind;
            match argument.as_ref().map(expression) {
                None => Term::Any,
                Some(Expression::Variable(variable)) => Term::Variable(variable),
                Some(Expression::Constant(constant)) => Term::Constant(constant),
                Some(computed) => Term::Variable(self.name(computed, kind, body)),
            }
        });
        Atom { terms: terms.collect(), relation: atom.relation }
    }

    /// A new variable, which the body equates with the expression.
    fn name(&mut self, expression: Expression, kind: Type, body: &mut Vec<Literal>) -> Variable {
        let variable = self.add_variable(kind);
        body.push(Literal::Test(Test::Equal, Expression::Variable(variable), expression));
        variable
    }

    fn add_variable(&mut self, kind: Type) -> Variable {
        self.types.push(kind);
        Variable(self.types.len() - 1)
    }

    /// An atom of a new relation that has a column for each variable. No text can name the relation.
    fn add_relation(&mut self, purpose: &str, variables: &[Variable]) -> Atom {
        let relation = RelationId(self.relations.len());
        let name = format!("{}#{purpose}{}", self.relations[self.head.0].name, relation.0);
        let columns = variables.iter().map(|variable| Column { name: String::new(), kind: self.types[variable.0] });
        self.relations.push(Relation::internal(name, columns.collect()));
        Atom { relation, terms: variables.iter().copied().map(Term::Variable).collect() }
    }

    /// Pays for a pass over these literals.
    fn spend(&mut self, body: &[Literal]) -> Result<(), Problem> {
        let size = body.iter().map(Literal::size).sum::<usize>();
        self.budget.spend(body.len(), size + self.types.len() / 8, self.span)
    }

    /// The literals that can be run, in order.
    fn order(&mut self, body: Vec<Literal>) -> Result<order::Ordered, Problem> {
        self.spend(&body)?;
        Ok(order::order(body, self.types.len()))
    }

    /// Adds a rule whose body is grounded, after any that it needs.
    fn emit(&mut self, mut head: Atom, mut body: Vec<Literal>) -> Result<(), Problem> {
        if self.rules.len() >= self.most_rules {
            let message = format!("the text comes to more than {} rules and facts", self.limits.rules);
            return Err(Problem::new(self.span, message).help("put rows in a source"));
        }
        self.look_up_deadlines(&head, &mut body)?;
        simplify::unify(&mut head, &mut body, self.types.len());
        simplify::drop_unused(&head, &mut body, self.types.len());
        self.detach_conditions(&head, &mut body)?;
        self.detach_branches(&head, &mut body)?;
        self.mark_long_ranges(&mut body);
        let mut ordered = self.order(body)?;
        while self.join_on_computed_key(&mut ordered.body)? || self.join_on_prefixes(&head, &mut ordered.body)? {
            // A computed key may be the number of a range, which its atom can then supply.
            if ordered.body.iter().any(|it| matches!(it, Literal::Range(_))) {
                simplify::unify(&mut head, &mut ordered.body, self.types.len());
            }
            simplify::drop_unused(&head, &mut ordered.body, self.types.len());
            ordered = self.order(ordered.body)?;
        }
        assert!(ordered.complete, "a checked rule is grounded");
        if self.split_at_range(&head, &ordered.body)? {
            return Ok(());
        }
        self.parse_once(&mut ordered.body);
        self.budget.hold(1 + head.terms.len() + ordered.body.iter().map(Literal::size).sum::<usize>(), self.span)?;
        let origin = self.origins.get(&self.span).cloned();
        self.rules.push(Rule { origin, ..simplify::finish(head, ordered.body, &self.types) });
        Ok(())
    }
}
