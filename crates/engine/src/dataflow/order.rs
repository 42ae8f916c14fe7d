//! The order of a rule's joins.
//!
//! A dataflow keeps every intermediate result in an index, so it gains more than an evaluation from scratch does by
//! making them few and small. No sizes are known when it is built. So the plan's order is kept, except that a literal
//! is a guest of some atom, and is applied to that atom alone before it joins the rest, in three cases:
//!
//! - It only filters the atom's rows.
//! - It filters them, and would otherwise be applied in every round of a loop.
//! - It describes what the atom does: `member(vm, group)` and `placed(vm, subnet)` meet before machines are paired up.
//!
//! The result can still be run in order: a literal is never applied before those that bind what it needs.

use std::collections::BTreeSet;

use cutwater_datalog::plan::{Atom, Expression, Literal, RelationId, Variable};

/// For each literal of a body, the atom whose guest it is, if any. `recursive` are the relations of the rule's loop.
pub fn hosts(body: &[Literal], recursive: &[RelationId]) -> Vec<Option<usize>> {
    let variables: Vec<_> = body.iter().map(Literal::variables).collect();
    let is_looped = |literal: &Literal| matches!(literal, Literal::Present(atom) if recursive.contains(&atom.relation));
    let atom_at = |index: usize| match &body[index] {
        literal @ Literal::Present(atom) if !is_looped(literal) => Some(atom),
        _ => None,
    };
    let mut hosts: Vec<Option<usize>> = Vec::new();
    let mut bound = BTreeSet::new();
    for (guest, literal) in body.iter().enumerate() {
        let own = &variables[guest];
        let filters = |&host: &usize| atom_at(host).is_some() && own.is_subset(&variables[host]);
        let describes = |&host: &usize| {
            let about_one_thing = atom_at(host).zip(atom_at(guest)).is_some_and(|(host, guest)| {
                host.relation != guest.relation && subject(host).is_some() && subject(host) == subject(guest)
            });
            about_one_thing && own.intersection(&bound).count() == 1
        };
        let earlier = || (0..guest).filter(|&host| hosts[host].is_none());
        let later = || {
            let in_loop = own.is_subset(&bound) && body[..guest].iter().any(is_looped);
            (guest + 1..body.len()).filter(|_| in_loop).find(filters)
        };
        let host = match literal {
            Literal::Test(..) if is_plain(literal) => (0..guest).find(filters),
            Literal::Present(_) | Literal::Absent(_) if !is_looped(literal) => {
                earlier().find(filters).or_else(later).or_else(|| earlier().find(describes))
            }
            _ => None,
        };
        hosts.push(host);
        bound.extend(own.iter().copied());
    }
    hosts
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
