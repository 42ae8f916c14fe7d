//! Finds what guards a `range`, so that no number is enumerated for a row which the rule then excludes whatever its number.
//!
//! In `span(n), most(m), n <= m, i = range(0, n)` the atom `most(m)` shares no variable with `span(n)`, and such a cross product
//! would otherwise come last. It has to be made anyway, and before the range it is made once for each row, not for each number.

use std::collections::BTreeSet;

use crate::plan::{Expression, Literal, Test, Variable};

/// Which of the literals that are `left` should come before the `next`, by their places among them, when some variables are bound.
///
/// There are none unless that enumerates a range whose bounds vary. They are the conditions on the row in hand that need no
/// number of a range, and all that those wait for, which includes an atom.
pub fn guards(next: &Literal, left: &[&Literal], is_bound: impl Fn(Variable) -> bool) -> Vec<usize> {
    if !matches!(next, Literal::Range(range) if !is_bound(range.variable) && next.variables().len() > 1) {
        return Vec::new();
    }
    let unbound = |literal: &Literal| BTreeSet::from_iter(literal.variables().into_iter().filter(|&it| !is_bound(it)));
    let unbound = Vec::from_iter(left.iter().map(|literal| unbound(literal)));

    // The numbers, and whatever can be looked up or computed by them.
    let ranges = left.iter().copied().chain([next]).filter(|it| matches!(it, Literal::Range(_)));
    let mut numbered = BTreeSet::from_iter(ranges.filter_map(Literal::result).filter(|&it| !is_bound(it)));
    let mut free = Vec::from_iter(0..left.len());
    while let Some(found) = free.iter().position(|&at| !unbound[at].is_disjoint(&numbered)) {
        let at = free.remove(found);
        numbered.extend(unbound[at].iter().filter(|&&variable| may_bind(left[at], variable)));
    }

    let is_condition = |at: usize| !unbound[at].is_empty() && unbound[at].len() < left[at].variables().len();
    let (mut guards, mut awaited) = (Vec::new(), BTreeSet::new());
    while let Some(found) = free.iter().position(|&at| is_condition(at) || !unbound[at].is_disjoint(&awaited)) {
        let at = free.remove(found);
        awaited.extend(unbound[at].iter().copied());
        guards.push(at);
    }
    guards.sort_unstable();
    if guards.iter().any(|&at| matches!(left[at], Literal::Present(_))) { guards } else { Vec::new() }
}

fn may_bind(literal: &Literal, variable: Variable) -> bool {
    match literal {
        Literal::Present(_) => true,
        Literal::Test(Test::Equal, a, b) => [a, b].contains(&&Expression::Variable(variable)),
        _ => literal.result() == Some(variable),
    }
}
