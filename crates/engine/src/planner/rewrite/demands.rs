//! Keeps the tenants of a demand whose groups are computed.
//!
//! The tenants of a [shared](cutwater_plan::shared) row are found by the values that were copied into it. `demand(z) :- o(_, x), z = x + 1`
//! copies none, so it becomes `asked(t, z) :- o(t, x), z = x + 1` and `demand(z) :- asked(_, z)`. The aggregate is still taken once for each group.

use std::collections::BTreeSet;

use cutwater_plan::{
    Atom, Column, Literal, Plan, Relation, RelationId, Rule, Stratum, Term, Variable, declared_name,
    preserved::Preserved,
};
use cutwater_rows::Type;

/// The same plan, with such rules split. Its relations keep their numbers and their rows.
pub(crate) fn keep_tenants_of_computed_demands(plan: &Plan, tenants: &Preserved) -> Plan {
    let (mut relations, mut strata) = (plan.relations.clone(), Vec::new());
    for mut stratum in plan.strata.iter().cloned() {
        for rule in stratum.rules.iter_mut().filter(|_| !stratum.recursive) {
            let (head, id) = (&plan.relations[rule.head.relation.0], RelationId(relations.len()));
            let is_shared = (head.is_demand() || head.is_domain()) && !tenants.contains_key(&rule.head.relation);
            let Some(asked) = (is_shared && computes(rule)).then(|| with_tenant(rule, id, tenants)).flatten() else {
                continue;
            };
            let columns = asked.head.variables().map(|it| Column { name: String::new(), kind: asked.variables[it.0] });
            relations
                .push(Relation::internal(format!("{}#asked{}", declared_name(&head.name), id.0), columns.collect()));
            let terms = [Term::Any].into_iter().chain(asked.head.terms[1..].iter().cloned()).collect();
            rule.body = vec![Literal::Present(Atom { relation: id, terms })];
            strata.push(Stratum { relations: vec![id], rules: vec![asked], recursive: false });
        }
        strata.push(stratum);
    }
    Plan { relations, strata, ..*plan }
}

/// Whether the head has a variable that no positive atom has.
fn computes(rule: &Rule) -> bool {
    let atoms = rule.body.iter().filter(|literal| matches!(literal, Literal::Present(_)));
    let copied = BTreeSet::from_iter(atoms.flat_map(Literal::variables));
    rule.head.variables().any(|variable| !copied.contains(&variable))
}

/// The same rule for a relation that has the tenant of one of its atoms, and then the variables of its head.
fn with_tenant(rule: &Rule, relation: RelationId, tenants: &Preserved) -> Option<Rule> {
    let mut asked = rule.clone();
    let tenant = asked.body.iter_mut().find_map(|literal| {
        let Literal::Present(atom) = literal else { return None };
        Some(&mut atom.terms[*tenants.get(&atom.relation)?]).filter(|term| !matches!(term, Term::Constant(_)))
    })?;
    if *tenant == Term::Any {
        *tenant = Term::Variable(Variable(asked.variables.len()));
        asked.variables.push(Type::Symbol);
    }
    let own = BTreeSet::from_iter(rule.head.variables()).into_iter().map(Term::Variable);
    asked.head = Atom { relation, terms: [tenant.clone()].into_iter().chain(own).collect() };
    Some(asked)
}
