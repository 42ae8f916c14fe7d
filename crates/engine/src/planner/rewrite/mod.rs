//! Rewrites a plan with intermediate relations, where those save a join from repeating work.
//!
//! A join materializes nothing between its atoms, which is why a step needs so little memory. Three shapes need more:
//! - A search by a `computed` key, which could otherwise run in one direction only.
//! - A recursive atom with a `_`, and a chain of atoms that drops a variable half way. Both get a `projection`.
//!
//! The relations of the plan keep their numbers and their rows.

mod computed;
mod demands;
mod projection;

use std::collections::{BTreeSet, HashMap};

use cutwater_plan::{Atom, Column, Literal, Plan, Relation, RelationId, Rule, Stratum, Term, Variable, declared_name};

pub(crate) use self::demands::keep_tenants_of_computed_demands;
use crate::budget::{Meter, Metered, Size};

/// The same plan, with such rules split. For a query, `public` has the inputs that are public views.
pub(crate) fn rewrite(plan: &Plan, public: Option<BTreeSet<RelationId>>) -> Plan {
    rewrite_within(plan, public, &mut Meter::unlimited()).expect("the meter is unlimited")
}

/// The same, charged for its work and for the rules that it adds.
pub fn rewrite_within(plan: &Plan, public: Option<BTreeSet<RelationId>>, meter: &mut Meter) -> Metered<Plan> {
    rewrite_as(plan, public, false, meter)
}

/// The same for a worker's plan, whose long chains of atoms are split too.
pub fn shorten_chains(plan: &Plan) -> Plan {
    rewrite_as(plan, None, true, &mut Meter::unlimited()).expect("the meter is unlimited")
}

fn rewrite_as(
    plan: &Plan,
    public: Option<BTreeSet<RelationId>>,
    shortens_chains: bool,
    meter: &mut Meter,
) -> Metered<Plan> {
    let (relations, (strata, members, rules, projections)) = (plan.relations.clone(), Default::default());
    let mut rewriter = Rewriter { meter, public, shortens_chains, relations, strata, members, rules, projections };
    plan.strata.iter().try_for_each(|stratum| rewriter.stratum(stratum))?;
    Ok(Plan { relations: rewriter.relations, strata: rewriter.strata, ..*plan })
}

struct Rewriter<'a> {
    meter: &'a mut Meter,
    public: Option<BTreeSet<RelationId>>,
    shortens_chains: bool,
    relations: Vec<Relation>,
    strata: Vec<Stratum>,
    /// Of the current stratum, with those that were added to it.
    members: BTreeSet<RelationId>,
    rules: Vec<Rule>,
    /// The relation for each recursive atom that has a `_`, by that atom with its variables numbered from 0.
    projections: HashMap<Atom, RelationId>,
}

impl Rewriter<'_> {
    fn stratum(&mut self, stratum: &Stratum) -> Metered {
        self.members = stratum.relations.iter().copied().collect();
        for mut rule in stratum.rules.iter().cloned() {
            self.split_computed_searches(&mut rule)?;
            self.add_rule(rule)?;
        }
        let (relations, rules) = (self.members.iter().copied().collect(), std::mem::take(&mut self.rules));
        self.strata.push(Stratum { relations, rules, recursive: stratum.recursive });
        Ok(())
    }

    /// Adds a rule to the current stratum.
    fn add_rule(&mut self, mut rule: Rule) -> Metered {
        self.project_intermediates(&mut rule)?;
        self.project_wildcards(&mut rule)?;
        self.rules.push(rule);
        Ok(())
    }

    /// Adds a relation with the values of some variables for which a part of a rule holds. Returns its atom.
    fn add_relation(
        &mut self,
        rule: &Rule,
        purpose: &str,
        kept: &BTreeSet<Variable>,
        body: Vec<Literal>,
    ) -> Metered<Atom> {
        let relation = RelationId(self.relations.len());
        let owner = declared_name(&self.relations[rule.head.relation.0].name);
        let columns = kept.iter().map(|variable| Column { name: String::new(), kind: rule.variables[variable.0] });
        self.relations.push(Relation::internal(format!("{owner}#{purpose}{}", relation.0), columns.collect()));

        let head = Atom { relation, terms: kept.iter().copied().map(Term::Variable).collect() };
        let part = Rule { head: head.clone(), body, variables: rule.variables.clone(), origin: rule.origin.clone() };
        self.meter.spend(size(rule) + rule.variables.len())?;
        self.meter.grow(Size::of_bytes(part.bytes() + kept.len() * size_of::<Column>()))?;
        if part.body.iter().any(|literal| self.is_recursive(literal)) {
            self.members.insert(relation);
            self.add_rule(part)?;
        } else {
            self.strata.push(Stratum { relations: vec![relation], rules: vec![part], recursive: false });
        }
        Ok(head)
    }

    fn is_recursive(&self, literal: &Literal) -> bool {
        literal.atom().is_some_and(|atom| self.members.contains(&atom.relation))
    }
}

/// The work of going through a rule once.
fn size(rule: &Rule) -> usize {
    rule.head.terms.len() + rule.body.iter().map(Literal::size).sum::<usize>()
}

/// The variables of a part that was taken out of a rule, as far as the rest of the rule needs them.
fn needed_of(part: &[Literal], rest: &[Literal], head: &Atom) -> BTreeSet<Variable> {
    let needed: BTreeSet<_> = rest.iter().flat_map(Literal::variables).chain(head.variables()).collect();
    part.iter().flat_map(Literal::variables).filter(|variable| needed.contains(variable)).collect()
}
