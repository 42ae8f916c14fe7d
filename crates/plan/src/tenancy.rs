//! Whether a plan keeps tenants apart.
//!
//! It does if its rules [preserve](crate::preserved) the columns that name tenants, and take each such name from another such column.
//! Then to leave one tenant's rows out of the inputs leaves exactly that tenant's rows out of the outputs.

use crate::{
    clock,
    plan::{Literal, Plan, RelationId, Rule, Term, declared_name},
    preserved::{Analysis, Prefilters, Preserved, Unpreserved},
};

/// Why a plan does not keep tenants apart, or does so only in part.
#[derive(Clone, Copy, Debug)]
pub enum Mixing<'a> {
    /// A rule drops the tenant of a relation that it reads, or combines it with another.
    Drops(Unpreserved<'a>),
    /// A rule makes up the tenant in its head.
    Invents(&'a Rule),
    /// A rule derives rows of no tenant from the inputs. A failure there is one for all.
    Lacks(&'a Rule),
}

impl<'a> Mixing<'a> {
    /// The rule to change.
    pub fn rule(self) -> &'a Rule {
        match self {
            Mixing::Drops(Unpreserved { rule, .. }) | Mixing::Invents(rule) | Mixing::Lacks(rule) => rule,
        }
    }

    /// How to change it.
    pub fn help(self, plan: &Plan) -> String {
        let name = |relation: RelationId| declared_name(&plan.relations[relation.0].name);
        let head = name(self.rule().head.relation);
        match self {
            Mixing::Drops(Unpreserved { relation, column, .. }) => format!(
                "column {} of `{}` names the tenant; have the same variable there and as the tenant of `{head}`",
                column + 1,
                name(relation)
            ),
            Mixing::Invents(_) => format!("take the tenant of `{head}` from an atom that is not negated"),
            Mixing::Lacks(rule) if plan.relations[rule.head.relation.0].name != head => {
                "some of these atoms are joined before any that has a tenant; give one of them a column for the tenant"
                    .to_owned()
            }
            Mixing::Lacks(_) => {
                format!("no view or reader finds a tenant in `{head}`; give it a column for the tenant")
            }
        }
    }
}

/// The column that names the tenant in each relation that has one, given some of those.
pub fn tenant_columns(
    plan: &Plan,
    known: impl IntoIterator<Item = (RelationId, usize)>,
    prefilters: Prefilters,
) -> Result<Preserved, Mixing<'_>> {
    let analysis = Analysis::with(plan, prefilters);
    let columns = analysis.follow(known).map_err(Mixing::Drops)?;
    let has_tenant =
        |literal: &Literal| matches!(literal, Literal::Present(atom) if columns.contains_key(&atom.relation));
    let invents = |rule: &&Rule| columns.contains_key(&rule.head.relation) && !rule.body.iter().any(has_tenant);
    let Some(rule) = rules(plan).find(invents) else { return Ok(columns) };
    // If it has the tenant from a relation, the fault is that of a rule which reads that relation without.
    let tenant = &rule.head.terms[columns[&rule.head.relation]];
    let dropped = rule.body.iter().filter_map(Literal::atom).find_map(|atom| {
        let column = atom.terms.iter().position(|term| term == tenant && matches!(term, Term::Variable(_)))?;
        analysis.follow(columns.clone().into_iter().chain([(atom.relation, column)])).err()
    });
    Err(dropped.map_or(Mixing::Invents(rule), Mixing::Drops))
}

/// Of the rules that count, the first that may make many rows of no tenant: one that joins, enumerates or recurses over what follows from the inputs.
/// The groups of an aggregate do not count, as they are those that some rule demands. Where a tenant's row does, that tenant answers for [them](crate::shared).
pub fn first_without_tenant<'a>(
    plan: &'a Plan,
    columns: &Preserved,
    counts: impl Fn(&Rule) -> bool,
) -> Option<Mixing<'a>> {
    let mut varies =
        Vec::from_iter(plan.relations.iter().map(|relation| relation.input && relation.name != clock::NAME));
    let mut is_demanded = Vec::from_iter(plan.relations.iter().map(|it| it.is_demand() || it.is_domain()));
    plan.strata.iter().find_map(|stratum| {
        for Rule { head, body, .. } in &stratum.rules {
            let name = &plan.relations[head.relation.0].name;
            is_demanded[head.relation.0] |= declared_name(name) != name
                && body.iter().any(|it| matches!(it, Literal::Present(atom) if is_demanded[atom.relation.0]));
        }
        let mut atoms = stratum.rules.iter().flat_map(|rule| &rule.body).filter_map(Literal::atom);
        atoms.any(|atom| varies[atom.relation.0]).then_some(())?;
        stratum.relations.iter().for_each(|it| varies[it.0] = !clock::is_of_deadlines(&plan.relations[it.0].name));
        let multiplies = |rule: &&Rule| {
            let factors = rule.body.iter().filter(|it| matches!(it, Literal::Present(_) | Literal::Range(_))).count();
            let recurses =
                rule.body.iter().filter_map(Literal::atom).any(|it| stratum.relations.contains(&it.relation));
            let head = rule.head.relation;
            (factors > 1 || recurses)
                && counts(rule)
                && varies[head.0]
                && !is_demanded[head.0]
                && !columns.contains_key(&head)
                && !plan.only_signals_errors(head)
                && !plan.relations[head.0].is_of_long_ranges()
        };
        stratum.rules.iter().find(multiplies).map(Mixing::Lacks)
    })
}

fn rules(plan: &Plan) -> impl Iterator<Item = &Rule> {
    plan.strata.iter().flat_map(|stratum| &stratum.rules)
}
