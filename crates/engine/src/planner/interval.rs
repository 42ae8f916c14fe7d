//! Detects band and interval joins: comparisons that bound an atom's rows from both sides, so that an interval index
//! can serve them.
//!
//! Given `t`, the tests `t < u, u <= t + 60` bound `u`; and given `u`, they bound `t`. Given `ip`, the tests `first <=
//! ip, ip <= last` bound the two ends of a range. All three ask for the rows that overlap an interval.
//!
//! The search may return too many rows, but never too few: the tests are still applied after it.

use cutwater_plan::{Expression, Functor, Literal, Term, Test, Variable};
use cutwater_rows::Type;

use crate::planner::order::{Bindings, Origin, RuleInfo};

/// The terms of two sums, of which the first is no greater than the second.
pub(crate) type Comparison<'r> = [Vec<&'r Expression>; 2];

/// A row is in the interval if its `low.variable` is at least `low`'s sum, and its `high.variable` at most `high`'s.
pub(crate) struct Interval<'r> {
    pub low: Endpoint<'r>,
    pub high: Endpoint<'r>,
}

/// A variable of the atom, and the sum of known values with which it is compared.
#[derive(Clone)]
pub(crate) struct Endpoint<'r> {
    pub variable: Variable,
    pub added: Vec<&'r Expression>,
    pub subtracted: Vec<&'r Expression>,
}

impl Bindings {
    /// The interval of the literal at this place, if it has one. Two endpoints for the same variable are preferred.
    pub fn interval<'r>(&self, info: &RuleInfo<'r>, at: usize) -> Option<Interval<'r>> {
        let RuleInfo { rule, comparisons, .. } = info;
        let Literal::Present(atom) = &rule.body[at] else { return None };
        let is_column = |endpoint: &Endpoint| {
            rule.variables[endpoint.variable.0] == Type::Number && atom.variables().any(|it| it == endpoint.variable)
        };
        // A view is searched between parameters only if nothing else narrows it, as only a new member gains by that.
        let is_free = |term: &Term| matches!(term, Term::Variable(it) if !self.0[it.0]);
        let is_selection = atom.terms.iter().all(is_free) && info.parameters_at.is_some_and(|first| first + 1 == at);
        let constants =
            if is_selection && info.origins[at] != Some(Origin::Public) { &[][..] } else { &info.parameters };
        let (mut lows, mut highs) = (Vec::new(), Vec::new());
        for [less, more] in comparisons {
            highs.extend(self.endpoint(less, more, constants).filter(is_column));
            lows.extend(self.endpoint(more, less, constants).filter(is_column));
        }
        let pairs = lows.iter().flat_map(|low| highs.iter().map(move |high| (low, high)));
        let (low, high) = pairs.min_by_key(|(low, high)| low.variable != high.variable)?;
        Some(Interval { low: low.clone(), high: high.clone() })
    }

    /// Solves a comparison of two sums for a variable on its own side. Constants alone make no endpoint, as a search
    /// with those would find the same rows every time.
    fn endpoint<'r>(
        &self,
        own: &[&'r Expression],
        other: &[&'r Expression],
        constants: &[Variable],
    ) -> Option<Endpoint<'r>> {
        let (subtracted, unknown): (Vec<_>, Vec<_>) = own.iter().partition(|term| self.has(term, &mut 0));
        let [&Expression::Variable(variable)] = unknown[..] else { return None };
        let mut varies = false;
        subtracted
            .iter()
            .chain(other)
            .for_each(|term| term.visit_variables(&mut |it| varies |= !constants.contains(&it)));
        let is_solved = other.iter().all(|term| self.has(term, &mut 0));
        (varies && is_solved).then(|| Endpoint { variable, added: other.to_vec(), subtracted })
    }
}

pub(crate) fn comparison(literal: &Literal) -> Option<Comparison<'_>> {
    let Literal::Test(Test::Less | Test::LessOrEqual, less, more) = literal else { return None };
    let mut sides = Comparison::default();
    add_terms(less, 0, &mut sides);
    add_terms(more, 1, &mut sides);
    Some(sides)
}

/// Puts the terms of a sum on their side of a comparison, and what is subtracted on the other.
fn add_terms<'r>(sum: &'r Expression, side: usize, sides: &mut Comparison<'r>) {
    match sum {
        Expression::Apply(Functor::Add, terms) => terms.iter().for_each(|term| add_terms(term, side, sides)),
        Expression::Apply(Functor::Negate, terms) => add_terms(&terms[0], 1 - side, sides),
        Expression::Apply(Functor::Subtract, terms) => {
            add_terms(&terms[0], side, sides);
            add_terms(&terms[1], 1 - side, sides);
        }
        term => sides[side].push(term),
    }
}
