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

/// The relations that one rule joins on the tenant. A tenant that demands a shared row has a row in each. The first has most of its values.
pub type Demander = Vec<Origin>;

/// A relation with a tenant's column, from which values of a shared one are copied.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Origin {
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
    shared
}

/// How many columns are copied from its relations.
fn copied(demander: &Demander) -> usize {
    BTreeSet::from_iter(demander.iter().flat_map(|it| it.columns.keys())).len()
}

/// Those of the atom through which most columns of a rule's head are copied. If that is none, those of all.
fn demanders_of_head(rule: &Rule, tenants: &Preserved, shared: &Shared) -> Vec<Demander> {
    let atoms = rule.body.iter().filter_map(|it| if let Literal::Present(atom) = it { Some(atom) } else { None });
    let tenant = |atom: &Atom| tenants.get(&atom.relation).map(|&column| atom.terms[column].clone());
    let in_head = |atom: &Atom, origin: &Origin| {
        let in_head = |(&column, &origin): (&usize, &usize)| {
            let is_copy = |term: &Term| matches!(term, Term::Variable(_)) && *term == atom.terms[column];
            Some((rule.head.terms.iter().position(is_copy)?, origin))
        };
        Origin { columns: origin.columns.iter().filter_map(in_head).collect(), ..*origin }
    };
    let itself = |atom: &Atom| {
        in_head(atom, &Origin { relation: atom.relation, columns: (0..atom.terms.len()).map(|it| (it, it)).collect() })
    };
    let through = |atom: &Atom| {
        let own = tenant(atom).map(|term| {
            let is_joined = |it: &&Atom| *it != atom && term != Term::Any && tenant(it).as_ref() == Some(&term);
            [itself(atom)].into_iter().chain(atoms.clone().filter(is_joined).map(itself)).collect()
        });
        let further = shared.get(&atom.relation).into_iter().flatten();
        Vec::from_iter(own.into_iter().chain(further.map(|it| it.iter().map(|it| in_head(atom, it)).collect())))
    };
    let most = |found: &Vec<Demander>| found.iter().map(|it| (copied(it), it[0].columns.len())).max();
    let found = atoms.clone().map(through);
    let best = found.clone().max_by_key(most).filter(|best| best.iter().any(|it| copied(it) > 0));
    best.unwrap_or_else(|| found.flatten().collect())
}
