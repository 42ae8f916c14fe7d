//! Whether a rule meets a number that does not fit. It goes on without that value, and sees whether all else holds.

use cutwater_plan::{Test, Variable, value::Fault};
use cutwater_rows::Type;

use super::{Attempt, Bindings, World, is_known, is_ready, value, value_or_fault};
use crate::check::{Expression, Literal, Purpose, computations::with_computations, dependents};

/// A body with its computations, and what is computed where it holds: a head's arguments, or an aggregate's target.
struct Scope<'c> {
    body: Vec<Literal>,
    results: &'c [&'c Expression],
    types: Vec<Type>,
}

impl World {
    /// Whether, in some way, a literal or a result has no value for that reason, and every literal that can do without holds.
    pub(super) fn overflows(
        &self,
        body: &[Literal],
        results: &[&Expression],
        types: &[Type],
        given: &Bindings,
    ) -> bool {
        let (mut types, mut bindings) = (types.to_vec(), given.clone());
        let scope = Scope { body: with_computations(body, &mut types), results, types };
        bindings.resize(scope.types.len(), None);
        self.search(&scope, scope.body.iter().collect(), Attempt { bindings, promised: Vec::new() }, &[])
    }

    fn search<'c>(
        &self,
        scope: &Scope,
        mut waiting: Vec<&'c Literal>,
        attempt: Attempt<'c>,
        missing: &[Variable],
    ) -> bool {
        let (bindings, dependent) = (&attempt.bindings, dependents(&scope.body, missing.iter().copied()));
        let known = |expression: &Expression| is_known(expression, bindings);
        let can_run = |literal: &Literal| match literal {
            Literal::Test(Test::Equal, sides) => {
                is_ready(literal, bindings) && sides.iter().all(|side| known(side) || side.variable().is_some())
            }
            Literal::Range(number, _) if dependent.contains(number) => false,
            _ => is_ready(literal, bindings),
        };
        // Ranges come last, when it is known whether they only test a missing value.
        let ready = (0..waiting.len()).filter(|&at| can_run(waiting[at]));
        let Some(next) = ready.min_by_key(|&at| matches!(waiting[at], Literal::Range(..))) else {
            let is_kept =
                |(promise, wanted): &(&'c _, _)| !known(promise) || value(promise, bindings).as_ref() == Some(wanted);
            let has_failed = !missing.is_empty() || scope.results.iter().any(|it| overflows(it, bindings));
            return has_failed && attempt.promised.iter().all(is_kept);
        };
        let literal = waiting.remove(next);
        if self.fails(literal, &scope.types, bindings) {
            return self.search(scope, waiting, attempt, &[missing, &literal.results()].concat());
        }
        self.extend(literal, attempt).into_iter().any(|it| self.search(scope, waiting.clone(), it, missing))
    }

    fn fails(&self, literal: &Literal, types: &[Type], bindings: &Bindings) -> bool {
        let Literal::Aggregate(aggregate) = literal else {
            return literal.computation().is_some_and(|it| overflows(it, bindings));
        };
        if aggregate.purpose != Purpose::Plain {
            return false;
        }
        let ways = self.ways(aggregate, bindings);
        let targets = Vec::from_iter(ways.iter().filter_map(|way| value(&aggregate.target, way)));
        !aggregate.summary.selects() && super::sum(&targets).is_none()
            || self.overflows(&aggregate.body, &[&aggregate.target], types, bindings)
    }
}

fn overflows(expression: &Expression, bindings: &Bindings) -> bool {
    value_or_fault(expression, bindings) == Err(Fault::Overflow)
}
