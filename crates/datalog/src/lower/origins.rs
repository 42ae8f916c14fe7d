//! Numbers the rules of each relation as they are written.

use std::collections::BTreeMap;

use cutwater_plan::Origin;

use crate::{check::Program, problem::Span};

/// By where each head is written. The alternatives of one rule share their origin.
pub(crate) fn origins(program: &Program) -> BTreeMap<Span, Origin> {
    let heads = BTreeMap::from_iter(program.clauses.iter().map(|clause| (clause.head.span, clause.head.relation)));
    let first = |name: &str| Origin { relation: name.into(), number: 0 };
    let mut next = Vec::from_iter(program.relations.iter().map(|relation| first(&relation.name)));
    let origins = heads.into_iter().map(|(span, relation)| {
        let origin = next[relation.0].clone();
        next[relation.0].number += 1;
        (span, origin)
    });
    origins.collect()
}
