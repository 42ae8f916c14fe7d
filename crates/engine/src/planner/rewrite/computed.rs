//! Splits a rule where it searches by a computed key, so that a join can also run against the computation.
//!
//! In `a(x), b(x + 1)`, a changed row of `b` does not tell `x`, and the join from it would read all of `a`. So what
//! comes before `b` becomes a relation of its own, which has the key as a column, and can have an index on it.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_plan::{Atom, Literal, Rule, Test, Variable};

use super::{Rewriter, needed_of, size};
use crate::budget::Metered;

impl Rewriter<'_> {
    pub(super) fn split_computed_searches(&mut self, rule: &mut Rule) -> Metered {
        self.meter.spend(size(rule))?;
        while let Some(at) = computed_search(&rule.body) {
            let front: Vec<_> = rule.body.drain(..at).collect();
            let keyed = self.add_relation(rule, "keyed", &needed_of(&front, &rule.body, &rule.head), front)?;
            rule.body.insert(0, Literal::Present(keyed));
        }
        Ok(())
    }
}

/// The place of the first atom that has a computed variable, and lacks a column from which that was computed.
fn computed_search(body: &[Literal]) -> Option<usize> {
    // For each bound variable, those that it was computed from, and that came from a column.
    let mut origins: BTreeMap<Variable, BTreeSet<Variable>> = BTreeMap::new();
    body.iter().position(|literal| {
        let own: BTreeSet<_> = literal.atom().into_iter().flat_map(Atom::variables).collect();
        let is_one_way = own.iter().filter_map(|variable| origins.get(variable)).any(|from| !from.is_subset(&own));
        let mentioned = literal.variables();
        let inherited: BTreeSet<_> = mentioned.iter().filter_map(|it| origins.get(it)).flatten().copied().collect();
        for variable in mentioned {
            origins.entry(variable).or_insert_with(|| match literal {
                Literal::Let(..) | Literal::Test(Test::Equal, ..) | Literal::Aggregate(_) => inherited.clone(),
                _ => [variable].into(),
            });
        }
        is_one_way
    })
}
