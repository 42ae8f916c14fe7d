//! The relations that tenants share, in a plan that [keeps them apart](crate::tenancy), and for whom each of their rows is derived.
//!
//! Planning adds relations that follow from tenants' rows and yet have no column for the tenant: the lists of deadlines, and the rows of
//! `count : { i = range(0, x) }`. So each deadline or group is worked out once, however many tenants have it. Such a row still has
//! values that were copied from the rows which *demand* it, and those lead back to the tenants.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    plan::{Atom, Literal, Plan, RelationId, Rule, Term},
    preserved::Preserved,
};

/// No more demanders of one relation are followed than this.
const MOST_DEMANDERS: usize = 8;

/// A relation with a tenant's column, whose rows demand those of a shared one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Demander {
    /// Which it is.
    pub relation: RelationId,
    /// Some columns of the shared relation, each with the column of this one from which it is copied.
    pub columns: BTreeMap<usize, usize>,
}

/// The demanders of each shared relation.
pub type Shared = BTreeMap<RelationId, BTreeSet<Demander>>;

/// Those of a plan with these columns of tenants.
pub fn shared(plan: &Plan, tenants: &Preserved) -> Shared {
    let mut shared = Shared::new();
    let lacks_tenant =
        |rule: &&Rule| !tenants.contains_key(&rule.head.relation) && !plan.only_signals_errors(rule.head.relation);
    for stratum in plan.strata.iter().filter(|_| !tenants.is_empty()) {
        let mut has_grown = true;
        while std::mem::take(&mut has_grown) {
            for rule in stratum.rules.iter().filter(lacks_tenant) {
                for demander in demanders_of_head(rule, tenants, &shared) {
                    let known = shared.entry(rule.head.relation).or_default();
                    has_grown |= known.len() < MOST_DEMANDERS && known.insert(demander) && stratum.recursive;
                }
            }
        }
    }
    // One from which nothing is copied would have every tenant demand every row.
    for demanders in shared.values_mut().filter(|it| it.iter().any(|it| !it.columns.is_empty())) {
        demanders.retain(|it| !it.columns.is_empty());
    }
    shared
}

/// Those of the atom through which most columns of a rule's head are copied.
fn demanders_of_head(rule: &Rule, tenants: &Preserved, shared: &Shared) -> Vec<Demander> {
    let through = |atom: &Atom| {
        let itself =
            || Demander { relation: atom.relation, columns: (0..atom.terms.len()).map(|it| (it, it)).collect() };
        let own = tenants.contains_key(&atom.relation).then(itself);
        let in_head = |(&column, &origin): (&usize, &usize)| {
            let is_copy = |term: &Term| matches!(term, Term::Variable(_)) && *term == atom.terms[column];
            Some((rule.head.terms.iter().position(is_copy)?, origin))
        };
        let demanders = own.iter().chain(shared.get(&atom.relation).into_iter().flatten());
        Vec::from_iter(demanders.map(|it| Demander { columns: it.columns.iter().filter_map(in_head).collect(), ..*it }))
    };
    let atoms = rule.body.iter().filter_map(|it| if let Literal::Present(atom) = it { Some(atom) } else { None });
    atoms.map(through).max_by_key(|found| found.iter().map(|it| it.columns.len()).max()).unwrap_or_default()
}
