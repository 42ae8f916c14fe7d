//! The order of a rule's joins, with predicate and semijoin pushdown.
//!
//! A dataflow keeps every intermediate result in an index, so it gains more than an evaluation from scratch does by
//! making them few and small. No sizes are known when it is built. So the plan's order is kept, except that a literal
//! is pushed down to some atom, its *parent*, and is applied to that alone before it joins the rest, in three cases:
//!
//! - It only filters the atom's rows.
//! - It filters them, and would otherwise be applied in every round of a loop.
//! - It describes what the atom does: `member(vm, group)` and `placed(vm, subnet)` meet before machines are paired up.
//!
//! The result can still be run in order: a literal is never applied before those that bind what it needs.

use std::collections::BTreeSet;

use cutwater_datalog::plan::{Atom, Expression, Literal, RelationId, Variable};

/// For each literal of a body, the atom to which it is pushed down, if any. `recursive` are the relations of the rule's loop.
pub fn parents(body: &[Literal], recursive: &[RelationId]) -> Vec<Option<usize>> {
    let variables: Vec<_> = body.iter().map(Literal::variables).collect();
    let is_looped = |literal: &Literal| matches!(literal, Literal::Present(atom) if recursive.contains(&atom.relation));
    let atom_at = |index: usize| match &body[index] {
        literal @ Literal::Present(atom) if !is_looped(literal) => Some(atom),
        _ => None,
    };
    let mut parents: Vec<Option<usize>> = Vec::new();
    let mut bound = BTreeSet::new();
    for (child, literal) in body.iter().enumerate() {
        let own = &variables[child];
        let filters = |&parent: &usize| atom_at(parent).is_some() && own.is_subset(&variables[parent]);
        let describes = |&parent: &usize| {
            let about_one_thing = atom_at(parent).zip(atom_at(child)).is_some_and(|(parent, child)| {
                parent.relation != child.relation && subject(parent).is_some() && subject(parent) == subject(child)
            });
            about_one_thing && own.intersection(&bound).count() == 1
        };
        let earlier = || (0..child).filter(|&parent| parents[parent].is_none());
        let later = || {
            let in_loop = own.is_subset(&bound) && body[..child].iter().any(is_looped);
            (child + 1..body.len()).filter(|_| in_loop).find(filters)
        };
        let parent = match literal {
            Literal::Test(..) if is_plain(literal) => (0..child).find(filters),
            Literal::Present(_) | Literal::Absent(_) if !is_looped(literal) => {
                earlier().find(filters).or_else(later).or_else(|| earlier().find(describes))
            }
            _ => None,
        };
        parents.push(parent);
        bound.extend(own.iter().copied());
    }
    parents
}

/// Whether a literal computes nothing, so that it does no harm on rows that a later literal drops.
pub fn is_plain(literal: &Literal) -> bool {
    match literal {
        Literal::Test(_, a, b) => is_term(a) && is_term(b),
        Literal::Let(_, expression) => is_term(expression),
        Literal::Range(_) => false,
        Literal::Present(_) | Literal::Absent(_) | Literal::Aggregate(_) => true,
    }
}

/// Whether an expression is only a variable or a constant.
pub fn is_term(expression: &Expression) -> bool {
    !matches!(expression, Expression::Apply(..))
}

/// What an atom is about, going by the habit of writing a key first.
fn subject(atom: &Atom) -> Option<Variable> {
    atom.variables().next()
}
