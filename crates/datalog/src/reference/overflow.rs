//! Whether a rule meets a sum that does not fit. It goes on without that value, and sees whether all else holds.

use super::{Attempt, Bindings, World, is_known, is_ready, value};
use crate::{
    check::{Aggregate, Expression, Literal, dependents},
    plan::Test,
};

impl World {
    /// Whether, in some way, an aggregate of the body has no value for that reason, and every literal that can do without holds.
    pub(super) fn overflows(&self, body: &[Literal], given: &Bindings) -> bool {
        self.search(body, body.iter().collect(), Attempt { bindings: given.clone(), promised: Vec::new() }, &[])
    }

    fn search<'c>(
        &self,
        body: &'c [Literal],
        mut waiting: Vec<&'c Literal>,
        attempt: Attempt<'c>,
        failed: &[&Aggregate],
    ) -> bool {
        let (bindings, dependent) = (&attempt.bindings, dependents(body, failed.iter().copied()));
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
            return !failed.is_empty() && attempt.promised.iter().all(is_kept);
        };
        match waiting.remove(next) {
            Literal::Aggregate(aggregate) if self.fails(aggregate, bindings) => {
                self.search(body, waiting, attempt, &[failed, &[aggregate]].concat())
            }
            literal => {
                self.extend(literal, attempt).into_iter().any(|it| self.search(body, waiting.clone(), it, failed))
            }
        }
    }

    fn fails(&self, aggregate: &Aggregate, bindings: &Bindings) -> bool {
        let ways = self.solve(&aggregate.body, bindings);
        let targets = Vec::from_iter(ways.iter().filter_map(|way| value(&aggregate.target, way)));
        !aggregate.summary.selects() && super::sum(&targets).is_none() || self.overflows(&aggregate.body, bindings)
    }
}
