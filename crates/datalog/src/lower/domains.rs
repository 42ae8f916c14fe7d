//! Bounds on a recursive relation that are known before it is derived.
//!
//! In `next(y) :- next(x), y = min z : { stop(z), z > x }`, the aggregate needs the values of `x`, and only the
//! recursion gives them. But each is a `stop`, or comes from another rule of `next`. A *domain* is a relation of one
//! column that holds at least the values of one column of a recursive relation. It is derived by that relation's rules,
//! loosened: a `min` or `max` may be any of its targets, a recursive atom is a domain for each column that is needed,
//! and whatever can then not be run is left out.
//!
//! A loosened rule might run for ever where the rule itself stops. Unless it plainly does stop, the text is lowered
//! again with the domains of other columns, and is refused if there are none.

use cutwater_plan::{Atom, Constant, Expression, Functor, Literal, RelationId, Rule, Term, Test, Variable};

use super::{Lowering, expression, variables, variables::Part};
use crate::{
    check::{self, Clause},
    problem::{Problem, Span},
};

/// A column of a recursive relation.
pub(super) type RecursiveColumn = (RelationId, usize);

#[derive(Clone, Copy)]
pub(super) struct Domain {
    of: RecursiveColumn,
    pub relation: RelationId,
    /// The aggregate that first needed it.
    needed_by: Span,
}

impl Lowering<'_> {
    /// A body that does not read the clause's stratum, and gives the wanted variables at least the values that this does.
    pub(super) fn approximate(
        &mut self,
        body: Vec<Literal>,
        wanted: &[Variable],
        needed_by: Span,
    ) -> Result<Vec<Literal>, Problem> {
        let (recursive, mut body): (Vec<_>, Vec<_>) = body.into_iter().partition(|it| self.is_recursive(it));
        let mut columns = Vec::new();
        for atom in recursive.iter().flat_map(Literal::atom) {
            for (column, term) in atom.terms.iter().enumerate() {
                if let Term::Variable(variable) = *term {
                    columns.push(((atom.relation, column), variable));
                }
            }
        }
        // Each column needs a domain, which may be refused, so as few are kept as will do. The last go first.
        columns.sort_by_key(|(of, _)| self.avoided.contains(of));
        for index in (0..columns.len()).rev() {
            let spare = columns.remove(index);
            let terms = columns.iter().map(|&(_, variable)| Term::Variable(variable)).collect();
            let others = Literal::Present(Atom { relation: self.head, terms });
            let bound = self.order([&body[..], &[others]].concat())?.bound;
            if !wanted.iter().all(|variable| bound[variable.0]) {
                columns.insert(index, spare);
            }
        }
        for (of, variable) in columns {
            let relation = self.domain(of, variable, needed_by)?;
            body.push(Literal::Present(Atom { relation, terms: vec![Term::Variable(variable)] }));
        }
        let ordered = self.order(body)?;
        if !wanted.iter().all(|variable| ordered.bound[variable.0]) {
            return Err(unbounded(needed_by));
        }
        // What is not linked to the wanted variables would only multiply rows.
        let parts = variables::parts_of(&ordered.body, wanted, self.types.len());
        Ok(ordered.body.into_iter().zip(parts).filter(|(_, part)| *part == Some(Part::Wanted)).map(|it| it.0).collect())
    }

    fn domain(&mut self, of: RecursiveColumn, like: Variable, needed_by: Span) -> Result<RelationId, Problem> {
        self.budget.spend(0, self.domains.len() / 8, self.span)?;
        if let Some(domain) = self.domains.iter().find(|domain| domain.of == of) {
            return Ok(domain.relation);
        }
        let relation = self.add_relation("domain", &[like]).relation;
        self.domains.push(Domain { of, relation, needed_by });
        Ok(relation)
    }

    /// Adds the rules of every domain that has been asked for, and of those that they ask for.
    ///
    /// With a problem comes the column to avoid next, if any is left: that of the domain at fault, or of one before it.
    pub(super) fn derive_domains(&mut self, clauses: &[Clause]) -> Result<(), (Problem, Option<RecursiveColumn>)> {
        let mut derived = 0;
        while let Some(&domain) = self.domains.get(derived) {
            derived += 1;
            self.derive_all_rules(domain, clauses).map_err(|problem| {
                let mut columns = self.domains[..derived].iter().map(|domain| domain.of);
                (problem, columns.rfind(|column| !self.avoided.contains(column)))
            })?;
        }
        Ok(())
    }

    fn derive_all_rules(&mut self, domain: Domain, clauses: &[Clause]) -> Result<(), Problem> {
        if self.relations[domain.of.0.0].input {
            return Err(unbounded(domain.needed_by));
        }
        self.budget.spend(0, clauses.len() / 8, domain.needed_by)?;
        let mut rules = clauses.iter().filter(|clause| clause.head.relation == domain.of.0);
        rules.try_for_each(|clause| self.derive_domain(domain, clause))
    }

    fn derive_domain(&mut self, domain: Domain, clause: &Clause) -> Result<(), Problem> {
        self.enter(clause);
        let mut recurses = false;
        clause.visit_reads(&mut |atom, _| recurses |= self.strata.together(self.head, atom.relation));
        let bodies = if recurses { self.loosened(&clause.body)? } else { vec![self.body(&clause.body, &[])?] };
        for mut body in bodies {
            let terms = vec![self.atom(&clause.head, &mut body).terms.swap_remove(domain.of.1)];
            let head = Atom { relation: domain.relation, terms };
            let body = self.approximate(body, &Vec::from_iter(head.variables()), domain.needed_by)?;
            self.emit(head, body)?;
            if !self.rules.last().is_some_and(|rule| self.stops(rule)) {
                return Err(unbounded(domain.needed_by));
            }
        }
        Ok(())
    }

    /// Bodies of which one holds wherever these literals do. There are several if an aggregate holds without a value too.
    fn loosened(&mut self, literals: &[check::Literal]) -> Result<Vec<Vec<Literal>>, Problem> {
        let define = |variable, value| Literal::Test(Test::Equal, Expression::Variable(variable), value);
        let number = |number| Expression::Constant(Constant::Number(number));
        let mut bodies = vec![self.without_aggregates(literals)];
        for literal in literals {
            let check::Literal::Aggregate(aggregate) = literal else { continue };
            let mut ways = Vec::new();
            if aggregate.summary.selects() {
                let witnesses =
                    aggregate.witnesses.iter().map(|&(own, outer)| define(outer, Expression::Variable(own)));
                let mut values =
                    Vec::from_iter(witnesses.chain([define(aggregate.result, expression(&aggregate.target))]));
                values.extend(aggregate.fault().map(|fault| define(fault, number(0))));
                ways.extend(self.loosened(&aggregate.body)?.into_iter().map(|body| [body, values.clone()].concat()));
                let default = Expression::Constant(Constant::default_of(aggregate.kind));
                let lacking = |fault| vec![define(fault, number(aggregate.lack())), define(aggregate.result, default)];
                ways.extend(aggregate.fault().map(lacking));
            } else if aggregate.purpose == check::Purpose::Faults {
                // It only matters whether such a count is 0.
                ways.extend([0, 1].map(|count| vec![define(aggregate.result, number(count))]));
            } else {
                continue;
            }
            if bodies.len() * ways.len() > self.limits.alternatives {
                return Err(unbounded(aggregate.span));
            }
            let size = |bodies: &[Vec<Literal>]| bodies.iter().flatten().map(Literal::size).sum::<usize>();
            self.budget.spend(0, (size(&bodies) * ways.len() + size(&ways) * bodies.len()) / 8, self.span)?;
            bodies = bodies.iter().flat_map(|body| ways.iter().map(move |way| [&body[..], way].concat())).collect();
        }
        Ok(bodies)
    }

    /// Whether a domain's rule plainly adds few values: it reads no domain, or copies a value, or counts towards a limit.
    fn stops(&self, rule: &Rule) -> bool {
        let is_domain = |atom: &Atom| self.domains.iter().any(|domain| domain.relation == atom.relation);
        let atoms =
            || rule.body.iter().filter_map(|it| if let Literal::Present(atom) = it { Some(atom) } else { None });
        let Some(head) = rule.head.variables().next().filter(|_| atoms().any(is_domain)) else { return true };
        let is_fixed =
            |variable| atoms().any(|atom| !is_domain(atom) && atom.terms.contains(&Term::Variable(variable)));
        let approaches_limit = |(previous, rising): (&Expression, bool)| {
            rule.body.iter().any(|literal| {
                let Literal::Test(Test::Less | Test::LessOrEqual, low, high) = literal else { return false };
                let (counter, limit) = if rising { (low, high) } else { (high, low) };
                (counter == previous || *counter == Expression::Variable(head))
                    && variables::of_expression(limit).into_iter().all(is_fixed)
            })
        };
        atoms().flat_map(Atom::variables).any(|variable| variable == head)
            || rule.body.iter().filter_map(|literal| step(literal, head)).any(approaches_limit)
    }
}

/// If the literal is `head = previous + constant` or `head = previous - constant`: `previous`, and whether it rises.
fn step(literal: &Literal, head: Variable) -> Option<(&Expression, bool)> {
    let Literal::Let(variable, Expression::Apply(functor, arguments)) = literal else { return None };
    let [previous, Expression::Constant(Constant::Number(by))] = &arguments[..] else { return None };
    let is_step = *variable == head && matches!(functor, Functor::Add | Functor::Subtract);
    (is_step && matches!(previous, Expression::Variable(_)))
        .then_some((previous, (*functor == Functor::Add) == (*by > 0)))
}

fn unbounded(aggregate: Span) -> Problem {
    Problem::new(aggregate, "this aggregate depends on values that are known only once the recursion has run")
        .label("it uses a variable of a recursive rule that none of its atoms holds")
        .help("add an atom to the rule that holds every value of that variable, and does not depend on the rule's head")
}
