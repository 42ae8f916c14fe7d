//! The magic-sets transformation (Bancilhon et al., 1986), for aggregates alone: the groups that a rule can ask about.
//!
//! An aggregate's body may not ground its group, as in `count : { score(s), s > mine }`. The rule of its rows then also
//! reads a *demand*: a relation derived from the other literals of the enclosing rule. Rows must be complete before they
//! are summed up, so a demand cannot read the rule's own stratum. It leaves those atoms out, or reads their `domains`.
//!
//! A demand may hold too much, but never too little.

use cutwater_plan::{Atom, Literal, Term, Variable, goals::ARGUMENTS};

use super::Lowering;
use crate::{check::Aggregate, problem::Problem};

impl Lowering<'_> {
    /// Adds a demand if the body needs one, or if without one it would pair up groups that no one asks about.
    pub(super) fn demand(
        &mut self,
        aggregate: &Aggregate,
        body: &[Literal],
        context: &[Literal],
    ) -> Result<Option<Atom>, Problem> {
        let mut group = Vec::from_iter(aggregate.group.iter().copied());
        let holds_group = |atom: &Atom| group.iter().all(|&variable| atom.terms.contains(&Term::Variable(variable)));
        let is_held = body.iter().any(|it| matches!(it, Literal::Present(atom) if holds_group(atom)));
        // A range may be far longer than any relation, so a fallback does not run one for every row of its atom.
        let is_spared = aggregate.needed_where().is_some() && body.iter().any(|it| matches!(it, Literal::Range(_)));
        if group.is_empty() {
            return aggregate
                .needed_where()
                .filter(|_| is_spared)
                .map_or(Ok(None), |it| self.demand_at_all(it, aggregate, context));
        } else if is_held && !is_spared {
            return Ok(None);
        }
        // Without its recursive atoms the context may be a cross product, so then only what must be demanded is.
        if context.iter().any(|literal| self.is_recursive(literal)) {
            let grounded = self.order(body.to_vec())?.bound;
            group.retain(|variable| !grounded[variable.0]);
            if group.is_empty() {
                return Ok(None);
            }
        }
        let context = self.approximate(context.to_vec(), &group, aggregate.span)?;
        let demand = self.add_relation("demand", &group);
        self.emit(demand.clone(), context)?;
        Ok(Some(demand))
    }

    /// For a fallback without a group, adds a demand that has a row while any instance needs it.
    ///
    /// Only a query that is kept up to date gets one. A read would scan for it, and in a program it would be a relation of no tenant.
    fn demand_at_all(
        &mut self,
        unneeded: Variable,
        aggregate: &Aggregate,
        context: &[Literal],
    ) -> Result<Option<Atom>, Problem> {
        let has_parameters = self.relations[..self.declared].iter().any(|it| it.name == ARGUMENTS);
        if !self.is_query || has_parameters {
            return Ok(None);
        }
        let context = self.order(context.iter().filter(|it| !self.is_recursive(it)).cloned().collect())?;
        if !context.bound[unneeded.0] {
            return Ok(None);
        }
        let context = self.approximate(context.body, &[unneeded], aggregate.span)?;
        let demand = self.add_relation("demand", &[]);
        self.emit(demand.clone(), context)?;
        Ok(Some(demand))
    }

    /// Whether the literal reads the stratum of the clause at hand.
    pub(super) fn is_recursive(&self, literal: &Literal) -> bool {
        self.recursion.zip(literal.atom()).is_some_and(|(head, atom)| self.strata.together(head, atom.relation))
    }
}
