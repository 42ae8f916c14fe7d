//! Rewrites a plan with intermediate relations, where those save a join from repeating work.
//!
//! A join materializes nothing between its atoms, which is why a step needs so little memory. Three shapes need more:
//! - A search by a `computed` key, which could otherwise run in one direction only.
//! - A recursive atom with a `_`, and a chain of atoms that drops a variable half way. Both get a `projection`.
//!
//! The relations of the plan keep their numbers and their rows.

mod computed;
mod projection;

use std::collections::{BTreeSet, HashMap};

use cutwater_datalog::{
    Plan,
    plan::{Atom, Column, Literal, Relation, RelationId, Rule, Stratum, Term, Variable, declared_name},
};

/// The same plan, with such rules split. For a query, `public` has the inputs that are public views.
pub(crate) fn rewrite(plan: &Plan, public: Option<BTreeSet<RelationId>>) -> Plan {
    let mut rewriter = Rewriter { relations: plan.relations.clone(), public, ..Rewriter::default() };
    for stratum in &plan.strata {
        rewriter.stratum(stratum);
    }
    Plan { relations: rewriter.relations, strata: rewriter.strata }
}

#[derive(Default)]
struct Rewriter {
    public: Option<BTreeSet<RelationId>>,
    relations: Vec<Relation>,
    strata: Vec<Stratum>,
    /// Of the current stratum, with those that were added to it.
    members: BTreeSet<RelationId>,
    rules: Vec<Rule>,
    /// The relation for each recursive atom that has a `_`, by that atom with its variables numbered from 0.
    projections: HashMap<Atom, RelationId>,
}

impl Rewriter {
    fn stratum(&mut self, stratum: &Stratum) {
        self.members = stratum.relations.iter().copied().collect();
        for mut rule in stratum.rules.iter().cloned() {
            self.split_computed_searches(&mut rule);
            self.add_rule(rule);
        }
        let (relations, rules) = (self.members.iter().copied().collect(), std::mem::take(&mut self.rules));
        self.strata.push(Stratum { relations, rules, recursive: stratum.recursive });
    }

    /// Adds a rule to the current stratum.
    fn add_rule(&mut self, mut rule: Rule) {
        self.project_intermediates(&mut rule);
        self.project_wildcards(&mut rule);
        self.rules.push(rule);
    }

    /// Adds a relation with the values of some variables for which a part of a rule holds. Returns its atom.
    fn add_relation(&mut self, rule: &Rule, purpose: &str, kept: &BTreeSet<Variable>, body: Vec<Literal>) -> Atom {
        let relation = RelationId(self.relations.len());
        let owner = declared_name(&self.relations[rule.head.relation.0].name);
        let columns = kept.iter().map(|variable| Column { name: String::new(), kind: rule.variables[variable.0] });
        self.relations.push(Relation::internal(format!("{owner}#{purpose}{}", relation.0), columns.collect()));

        let head = Atom { relation, terms: kept.iter().copied().map(Term::Variable).collect() };
        let part = Rule { head: head.clone(), body, variables: rule.variables.clone(), origin: rule.origin.clone() };
        if part.body.iter().any(|literal| self.is_recursive(literal)) {
            self.members.insert(relation);
            self.add_rule(part);
        } else {
            self.strata.push(Stratum { relations: vec![relation], rules: vec![part], recursive: false });
        }
        head
    }

    fn is_recursive(&self, literal: &Literal) -> bool {
        literal.atom().is_some_and(|atom| self.members.contains(&atom.relation))
    }
}

/// The variables of a part that was taken out of a rule, as far as the rest of the rule needs them.
fn needed_of(part: &[Literal], rest: &[Literal], head: &Atom) -> BTreeSet<Variable> {
    let needed: BTreeSet<_> = rest.iter().flat_map(Literal::variables).chain(head.variables()).collect();
    part.iter().flat_map(Literal::variables).filter(|variable| needed.contains(variable)).collect()
}
