//! The ways in which a body meets a number that does not fit, while every literal that does not need that number holds.
//!
//! A literal *fails* if it is such a sum or [computation](crate::check::computations), or an aggregate with one in it. Several may fail at once, and
//! then none has a value. So there is a [`Case`] for each set of them that could hide one another.

use std::collections::{BTreeSet, HashMap};

use cutwater_plan::{Literal, Test, Variable, value::Fault};
use cutwater_rows::Type;

use super::{
    expression,
    ranks::{is_offset_from, with_offsets},
};
use crate::{
    check::{self, Aggregate, computations::with_computations, dependents, faults},
    limits::Budget,
    problem::{Problem, Span},
    syntax::Summary,
};

/// Where the other literals need more than this many that may fail, they are left out, as the cases would be too many.
const MAX_TESTED: usize = 3;

pub(super) type Variables = BTreeSet<Variable>;

/// One way in which a body meets an error.
#[derive(Clone, Default)]
pub(super) struct Case {
    /// The literals that hold. An aggregate comes after those whose results it needs.
    pub literals: Vec<check::Literal>,
    /// The sums that do not fit.
    pub sums: Vec<Aggregate>,
    /// The tests that some expressions do not.
    pub overflows: Vec<check::Literal>,
    /// The variables that the literals ground, and that the rule needs beyond them. With these in its head, a case is joined
    /// as its rule is, and shares that rule's indexes.
    pub kept: Variables,
}

/// Finds the cases of one clause, whose variables they add to.
pub(super) struct Cases<'c> {
    pub budget: &'c mut Budget,
    pub types: &'c mut Vec<Type>,
    pub span: Span,
}

impl Cases<'_> {
    /// The cases of a body, and of the `results` that are computed where it holds. `given` are grounded outside it, and `wanted` are used there.
    pub fn of_body(
        &mut self,
        body: &[check::Literal],
        results: &[&check::Expression],
        given: &Variables,
        wanted: &Variables,
    ) -> Result<Vec<Case>, Problem> {
        let mut all = Vec::new();
        if let Some(overflow) = any_overflows(results) {
            all.push(Case {
                literals: body.to_vec(),
                sums: Vec::new(),
                overflows: vec![overflow],
                kept: wanted.clone(),
            });
        }
        let body = &with_computations(body, self.types);
        let failing = failing(body);
        let mut sets = BTreeSet::from_iter(failing.iter().map(|&at| BTreeSet::from([at])));
        let mut waiting = Vec::from_iter(sets.clone());
        while let Some(failed) = waiting.pop() {
            self.budget.spend(body.len(), 2 * body.len() + self.types.len(), self.span)?;
            let Some(rest) = Rest::without(body, &failed, given) else { continue };
            let larger = rest.tested().filter(|at| failing.contains(at)).map(|at| &failed | &BTreeSet::from([at]));
            waiting.extend(larger.filter(|set| sets.insert(set.clone())));
            let mut cases = vec![rest.into_case(wanted)];
            for &at in &failed {
                let ways = self.ways_to_fail(&body[at])?;
                self.budget.spend(cases.len() * ways.len(), self.types.len(), self.span)?;
                cases = cases.iter().flat_map(|case| ways.iter().map(|way| case.and(way))).collect();
            }
            all.append(&mut cases);
        }
        Ok(all)
    }

    fn ways_to_fail(&mut self, literal: &check::Literal) -> Result<Vec<Case>, Problem> {
        let check::Literal::Aggregate(aggregate) = literal else {
            let overflows = Vec::from_iter(any_overflows(literal.computation().as_slice()));
            return Ok(vec![Case { overflows, ..Case::default() }]);
        };
        let mut ways = self.within(aggregate)?;
        if aggregate.summary == Summary::Sum {
            ways.push(Case { sums: vec![(**aggregate).clone()], ..Case::default() });
        }
        Ok(ways)
    }

    /// The cases of an aggregate's body and target.
    pub fn within(&mut self, aggregate: &Aggregate) -> Result<Vec<Case>, Problem> {
        let mut own = Variables::new();
        aggregate.body.iter().for_each(|literal| literal.visit_variables(&mut |it| _ = own.insert(it)));
        self.of_body(&aggregate.body, &[&aggregate.target], &aggregate.group, &own)
    }
}

impl Case {
    fn and(&self, other: &Case) -> Case {
        Case {
            literals: [&self.literals[..], &other.literals].concat(),
            sums: [&self.sums[..], &other.sums].concat(),
            overflows: [&self.overflows[..], &other.overflows].concat(),
            kept: &self.kept | &other.kept,
        }
    }
}

/// The literals of a body that do not need the values of those that have failed.
struct Rest<'b> {
    body: &'b [check::Literal],
    given: &'b Variables,
    /// The groups of the failed aggregates and the variables of the failed expressions, which it must ground.
    groups: Variables,
    /// Indexes in the body, in an order in which they can be run.
    literals: Vec<usize>,
    grounded: Variables,
}

impl<'b> Rest<'b> {
    /// None if one of them needs the value of another, and so cannot be said to fail.
    fn without(body: &'b [check::Literal], failed: &BTreeSet<usize>, given: &'b Variables) -> Option<Rest<'b>> {
        let (mut groups, mut missing) = (Variables::new(), Variables::new());
        for literal in failed.iter().map(|&at| &body[at]) {
            let results = literal.results();
            literal.visit_shared_variables(&mut |it| groups.extend((!results.contains(&it)).then_some(it)));
            missing.extend(results);
        }
        let all = Rest { body, given, groups, literals: (0..body.len()).collect(), grounded: Variables::new() };
        let mut rest = all.retaining(|at| !failed.contains(&at))?;
        // `n = range(…)` is a test of the missing value, and must not be enumerated in its place.
        let dependent = dependents(body, missing);
        for (at, literal) in body.iter().enumerate() {
            if matches!(literal, check::Literal::Range(number, _) if dependent.contains(number)) {
                rest.leave_out(at);
            }
        }
        while let Some(idle) = rest.idle() {
            rest.literals.retain(|&at| at != idle);
        }
        if rest.tested().count() > MAX_TESTED {
            Vec::from_iter(rest.tested()).into_iter().for_each(|at| rest.leave_out(at));
        }
        rest.retaining(|_| true)
    }

    /// Those of its literals that pass and can then be run, if they still ground the groups.
    fn retaining(&self, passes: impl Fn(usize) -> bool) -> Option<Rest<'b>> {
        let mut waiting = Vec::from_iter(self.literals.iter().copied().filter(|&at| passes(at)));
        let (mut literals, mut grounded) = (Vec::new(), self.given.clone());
        loop {
            let before = literals.len();
            literals.extend(waiting.extract_if(.., |at| self.body[*at].ground(&mut grounded)));
            if literals.len() == before {
                let groups = self.groups.clone();
                return groups.is_subset(&grounded).then_some(Rest { groups, literals, grounded, ..*self });
            }
        }
    }

    /// Leaves out a literal and all that need it, unless the groups do.
    fn leave_out(&mut self, literal: usize) {
        if let Some(rest) = self.retaining(|at| at != literal) {
            *self = rest;
        }
    }

    /// A literal that cannot keep an error from being met, as it only gives a value that nothing reads.
    fn idle(&self) -> Option<usize> {
        let mut mentions = HashMap::<Variable, usize>::new();
        let mut mention = |variable| *mentions.entry(variable).or_default() += 1;
        self.groups.iter().chain(self.given).copied().for_each(&mut mention);
        self.literals.iter().for_each(|&at| self.body[at].visit_shared_variables(&mut mention));
        for &at in &self.literals {
            if let check::Literal::Aggregate(aggregate) = &self.body[at] {
                aggregate.unneeded.into_iter().for_each(&mut mention);
            }
        }
        let is_unread = |variable: Variable| mentions[&variable] == 1;
        self.literals.iter().copied().find(|&at| match &self.body[at] {
            check::Literal::Test(Test::Equal, [a, b]) => {
                let only_names = |a: &check::Expression, b: &check::Expression| {
                    a.variable().is_some_and(is_unread) && !b.may_be_undefined()
                };
                only_names(a, b) || only_names(b, a)
            }
            check::Literal::Aggregate(aggregate) => !aggregate.summary.selects() && aggregate.results().all(is_unread),
            _ => false,
        })
    }

    /// Those of its literals that may fail too.
    fn tested(&self) -> impl Iterator<Item = usize> {
        self.literals.iter().copied().filter(|&at| self.body[at].may_fail())
    }

    fn into_case(self, wanted: &Variables) -> Case {
        let mut kept = wanted | &self.groups;
        for at in (0..self.body.len()).filter(|at| !self.literals.contains(at)) {
            self.body[at].visit_shared_variables(&mut |variable| _ = kept.insert(variable));
        }
        let mut literals = Vec::from_iter(self.literals.iter().map(|&at| self.body[at].clone()));
        for literal in &mut literals {
            // In `r(x, n + 1)`, only the second column needs `n`.
            if let check::Literal::Present(atom) = literal {
                for argument in &mut atom.arguments {
                    argument.take_if(|it| !it.all_variables(|variable| self.grounded.contains(&variable)));
                }
            }
        }
        Case { literals, kept: &kept & &self.grounded, ..Case::default() }
    }
}

/// The places of the literals that may fail in a body with its computations. A count plus a small constant cannot, and its case
/// would lack the limit that makes a [rank](super::ranks) cheap.
fn failing(body: &[check::Literal]) -> BTreeSet<usize> {
    let is_count = |it: &Aggregate| it.summary == Summary::Count;
    let (mut counts, mut equations, mut in_atoms) = (Vec::new(), Vec::new(), Variables::new());
    for literal in body {
        match literal {
            check::Literal::Aggregate(it) if is_count(it) && !literal.may_fail() => counts.push(it),
            check::Literal::Test(Test::Equal, [a, b]) => {
                equations.push(Literal::Test(Test::Equal, expression(a), expression(b)))
            }
            check::Literal::Present(_) => _ = literal.ground(&mut in_atoms),
            _ => {}
        }
    }
    // These have values whatever else fails. So in any case that holds, a variable that equals one is as small.
    let mut small = Vec::from_iter(counts.iter().filter(|it| it.group.is_subset(&in_atoms)).map(|it| it.result));
    small = with_offsets(small, &equations);
    let fits = |at: usize| body[at].computation().is_some_and(|it| is_offset_from(&expression(it), &small));
    (0..body.len()).filter(|&at| body[at].may_fail() && !fits(at)).collect()
}

/// The test that any of some expressions overflows, unless none can.
fn any_overflows(expressions: &[&check::Expression]) -> Option<check::Literal> {
    faults::any_has(Fault::Overflow, expressions.iter().copied().filter(|it| it.may_overflow()))
}
