//! An operator's query that [keeps tenants apart](cutwater_plan::tenancy): how to evaluate it without some of them, or why that cannot be done.

use std::sync::Arc;

use cutwater_plan::{
    Atom, Column, Constant, Literal, Origin, Plan, Relation, RelationId, Rule, Stratum, Term, Variable, declared_name,
    preserved::{Prefilters, Preserved},
    tenancy::tenant_columns,
};
use cutwater_rows::Type;

use crate::{check::Role, compile::checked, diagnostic::File, lower::lower, origin::places_in};

/// A rule in which a query does not keep tenants apart.
#[derive(Debug)]
pub struct MixingRule {
    head: String,
    origin: Option<Origin>,
    help: String,
}

/// The column that names the tenant in each relation that a query's answer needs, if it has one, given those of the views by their names.
pub fn columns(plan: &Plan, of_view: &dyn Fn(&str) -> Option<usize>) -> Result<Preserved, MixingRule> {
    // The rules that find errors are parts of the others, and may lack the tenant.
    let (checks, mut plan) = (plan.checks(), plan.clone());
    plan.strata.iter_mut().for_each(|stratum| stratum.rules.retain(|rule| !checks[rule.head.relation.0]));
    let known = plan.inputs().filter_map(|(id, input)| Some((id, of_view(&input.name)?)));
    tenant_columns(&plan, known, Prefilters::Preserve).map_err(|mixing| {
        let Rule { head, origin, .. } = mixing.rule();
        let head = declared_name(&plan.relations[head.relation.0].name).to_owned();
        MixingRule { head, origin: origin.clone(), help: mixing.help(&plan) }
    })
}

impl MixingRule {
    /// Says where it is in the query's text, and what to change. `views` are those that the text names.
    pub fn describe(&self, text: &str, views: &[Relation], of_view: &dyn Fn(&str) -> Option<usize>) -> String {
        // Only a program's plan says where its rules are written.
        let with_place = || {
            let files = [File::new("query", text)];
            let find = |name: &str| Some(views.iter().find(|view| view.name == name)?.columns.clone());
            let program = checked(Role::Query(&find), &files).ok()?;
            let (places, plan) = (places_in(&program, &files), lower(program, Role::Program, &files).ok()?);
            let MixingRule { origin, help, .. } = columns(&plan, of_view).err()?;
            let place = places.get(&origin?)?;
            Some(format!("in line {}, `{}`: {help}", place.line, place.text))
        };
        with_place().unwrap_or_else(|| format!("in a rule of `{}`: {}", self.head, self.help))
    }
}

/// The plan that reads none of some tenants' rows, and so has the same answer less theirs.
pub fn without<'a>(mut plan: Plan, columns: &Preserved, tenants: impl IntoIterator<Item = &'a Arc<str>>) -> Plan {
    let relation = RelationId(plan.relations.len());
    let names = |tenant| Atom { relation, terms: vec![tenant] };
    for Rule { body, variables, .. } in plan.strata.iter_mut().flat_map(|stratum| &mut stratum.rules) {
        for mut literal in std::mem::take(body) {
            let mut exclusion = None;
            if let Literal::Present(atom) = &mut literal
                && let Some(&column) = columns.get(&atom.relation).filter(|_| plan.relations[atom.relation.0].input)
            {
                if atom.terms[column] == Term::Any {
                    atom.terms[column] = Term::Variable(Variable(variables.len()));
                    variables.push(Type::Symbol);
                }
                exclusion = Some(Literal::Absent(names(atom.terms[column].clone())));
            }
            body.extend([literal].into_iter().chain(exclusion));
        }
    }
    let fact = |tenant: &Arc<str>| Rule {
        head: names(Term::Constant(Constant::Symbol(tenant.clone()))),
        body: Vec::new(),
        variables: Vec::new(),
        origin: None,
    };
    let rules = tenants.into_iter().map(fact).collect();
    plan.strata.insert(0, Stratum { relations: vec![relation], rules, recursive: false });
    let column = Column { name: "tenant".to_owned(), kind: Type::Symbol };
    plan.relations.push(Relation::internal("tenants#waiting".to_owned(), vec![column]));
    plan
}
