//! Rewrites a subsumed relation as two: its *candidates*, which its rules derive, and a `min` or `max` over those.
//!
//! A recursion reads the candidates, and everything after it reads the best. That is sound as the recursion is monotone
//! (see `check::monotonicity`), and it leaves an evaluator free to prune the candidates as it likes.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_plan::{
    Aggregate, Atom, Column, Constant, Extreme, Fold, Literal, Relation, RelationId, Rule, Subsumption, Term, Variable,
};

use super::{assembly, simplify};
use crate::{check::Subsumptions, strata::Strata};

/// The name of the candidates of a relation.
pub(crate) fn candidates_of(name: &str) -> String {
    format!("{name}#candidates")
}

pub(super) fn separate_candidates(relations: &mut Vec<Relation>, rules: &mut Vec<Rule>, subsumptions: &Subsumptions) {
    if subsumptions.is_empty() {
        return;
    }
    let reads = assembly::reads(rules);
    let strata = Strata::new(relations.len(), &reads);
    let recursive: BTreeSet<_> = reads.iter().filter(|&&(a, b)| strata.together(a, b)).map(|(head, _)| head).collect();

    let mut candidates = BTreeMap::new();
    for (&subsumed, &subsumption) in subsumptions {
        let Relation { name, columns, .. } = &relations[subsumed.0];
        let mut relation = Relation::internal(candidates_of(name), columns.clone());
        relation.pruning = recursive.contains(&subsumed).then_some(subsumption);
        if let [only] = &columns[..] {
            // An index needs a key, so the one group is given a constant for a name.
            relation.columns.push(Column { name: String::new(), kind: only.kind });
        }
        candidates.insert(subsumed, RelationId(relations.len()));
        relations.push(relation);
    }
    let redirect = |atom: &mut Atom| {
        if let Some(&relation) = candidates.get(&atom.relation) {
            atom.relation = relation;
            atom.terms.resize(relations[relation.0].columns.len(), Term::Constant(Constant::Number(0)));
        }
    };
    for Rule { head, body, .. } in rules.iter_mut() {
        for literal in body {
            match literal {
                Literal::Present(atom) if strata.together(head.relation, atom.relation) => redirect(atom),
                _ => {}
            }
        }
        redirect(head);
    }
    for (&subsumed, &Subsumption { column, best }) in subsumptions {
        let types: Vec<_> = relations[subsumed.0].columns.iter().map(|column| column.kind).collect();
        let head = Atom { relation: subsumed, terms: (0..types.len()).map(Variable).map(Term::Variable).collect() };
        let mut group = head.clone();
        group.terms[column] = Term::Any;
        redirect(&mut group);
        let fold = if best == Extreme::Least { Fold::Min(column) } else { Fold::Max(column) };
        let aggregate =
            Aggregate { result: Variable(column), fold, yields: cutwater_plan::Yields::Value, atom: group.clone() };
        rules.push(simplify::finish(head, vec![Literal::Present(group), Literal::Aggregate(aggregate)], &types));
    }
}
