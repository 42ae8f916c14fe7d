//! The rules that derive an error where a `sum` does not fit in 64 bits.
//!
//! In its own rule such a sum has no value. It is an error if every literal that does not need that value holds. So
//!
//! ```text
//! alarm(t) :- armed(t), n = sum x : { load(t, x) }, n > 1000.
//! ```
//!
//! is joined by `alarm#overflow(t) :- armed(t), Overflow : load(t, _).`, and by a rule that turns any row of that into an error.
//!
//! An aggregate *fails* if it is such a sum, or has one in its body. Several may fail at once, and then none has a value. So
//! there is a [`Case`] for each set of them that could hide one another.

use std::collections::{BTreeSet, HashMap};

use super::Lowering;
use crate::{
    File, RuleError,
    check::{self, Aggregate, Clause, dependents},
    limits::Budget,
    plan::{Atom, Fold, Literal, RelationId, Rule, Term, Test, Variable},
    problem::Problem,
    syntax::{self, Summary},
};

/// Where the other literals need more aggregates than this that may fail, they are left out, as the cases would be too many.
const MAX_TESTED_AGGREGATES: usize = 3;

type Variables = BTreeSet<Variable>;

/// One way in which a body meets an error.
#[derive(Clone, Default)]
struct Case {
    /// The literals that hold. An aggregate comes after those whose results it needs.
    literals: Vec<check::Literal>,
    /// The sums that do not fit.
    sums: Vec<Aggregate>,
    /// The variables that the literals ground, and that the rule needs beyond them. With these in its head, a case is joined
    /// as its rule is, and shares that rule's indexes.
    kept: Variables,
}

impl Lowering<'_> {
    /// Adds the relation of errors, if any of these clauses has a sum. They are in the order of their strata.
    pub(super) fn derive_errors(&mut self, clauses: &[&Clause], files: &[File]) -> Result<Option<RelationId>, Problem> {
        let (mut errors, first_rule) = (None, self.rules.len());
        // These rules are none of the author's, so they take nothing from what the text may use.
        (self.budget, self.most_rules) = (Budget::new(self.limits), first_rule + self.limits.rules);
        for (rank, clause) in clauses.iter().enumerate().filter(|(_, clause)| clause.body.iter().any(may_fail)) {
            self.enter(clause);
            self.recursion = None;
            let name = self.relations[self.head.0].name.clone();
            let relation = *errors.get_or_insert_with(|| {
                self.relations.push(RuleError::relation(&name));
                RelationId(self.relations.len() - 1)
            });
            let text = syntax::on_one_line(&files[clause.rule.file as usize].text[clause.rule.bytes()]);
            let head = Atom { relation, terms: RuleError::overflowing_sum(&name, &text).terms(rank) };
            let mut wanted = Variables::new();
            clause.head.visit_variables(&mut |variable| _ = wanted.insert(variable));
            for case in self.cases(&clause.body, &Variables::new(), &wanted)? {
                self.types.clone_from(&clause.variables);
                let overflow = self.derive_case(case)?;
                self.emit(head.clone(), vec![Literal::Present(overflow)])?;
            }
        }
        if let Some(errors) = errors {
            self.share_relations(first_rule, errors);
        }
        Ok(errors)
    }

    /// Adds a relation that has a row wherever the case holds.
    fn derive_case(&mut self, case: Case) -> Result<Atom, Problem> {
        let mut body = self.body(&case.literals, &[])?;
        for sum in &case.sums {
            let Some(Literal::Aggregate(mut flat)) = self.aggregate(sum, &body)?.pop() else {
                unreachable!("a sum has no witnesses")
            };
            let Fold::Sum(column) = flat.fold else { unreachable!("it is a sum") };
            (flat.fold, flat.result) = (Fold::Overflow(column), self.add_variable(self.types[sum.result.0]));
            body.push(Literal::Aggregate(flat));
        }
        let head = self.add_relation("overflow", &Vec::from_iter(case.kept));
        self.emit(head.clone(), body)?;
        Ok(head)
    }

    /// The cases of a body. `given` are grounded outside it, and `wanted` are used there.
    fn cases(&mut self, body: &[check::Literal], given: &Variables, wanted: &Variables) -> Result<Vec<Case>, Problem> {
        let failing = (0..body.len()).filter(|&at| may_fail(&body[at]));
        let mut sets = BTreeSet::from_iter(failing.map(|at| BTreeSet::from([at])));
        let (mut waiting, mut all) = (Vec::from_iter(sets.clone()), Vec::new());
        while let Some(failed) = waiting.pop() {
            self.budget.spend(body.len(), 2 * body.len() + self.types.len(), self.span)?;
            let Some(rest) = Rest::without(body, &failed, given) else { continue };
            let larger = rest.tested().map(|at| &failed | &BTreeSet::from([at]));
            waiting.extend(larger.filter(|set| sets.insert(set.clone())));
            let mut cases = vec![rest.into_case(wanted)];
            for aggregate in failed.iter().map(|&at| aggregate_at(body, at)) {
                let mut own = Variables::new();
                aggregate.body.iter().for_each(|literal| literal.visit_variables(&mut |it| _ = own.insert(it)));
                let mut ways = self.cases(&aggregate.body, &aggregate.group, &own)?;
                if aggregate.summary == Summary::Sum {
                    ways.push(Case { sums: vec![aggregate.clone()], ..Case::default() });
                }
                self.budget.spend(cases.len() * ways.len(), self.types.len(), self.span)?;
                cases = cases.iter().flat_map(|case| ways.iter().map(|way| case.and(way))).collect();
            }
            all.append(&mut cases);
        }
        Ok(all)
    }

    /// Makes the rules from `first` on read an earlier relation, in place of one that planning has added with the same rule.
    /// So the rows of an aggregate are derived once.
    fn share_relations(&mut self, first: usize, errors: RelationId) {
        let (mut known, mut same) = (HashMap::new(), HashMap::new());
        for (at, Rule { head, body, variables, .. }) in self.rules.iter_mut().enumerate() {
            for atom in body.iter_mut().filter_map(Literal::atom_mut) {
                atom.relation = same.get(&atom.relation).copied().unwrap_or(atom.relation);
            }
            let is_added = head.relation.0 >= self.declared && head.relation != errors;
            if is_added && !self.domains.iter().any(|domain| domain.relation == head.relation) {
                let definition: (Vec<Term>, _, _) = (head.terms.clone(), body.clone(), variables.clone());
                let earlier = *known.entry(definition).or_insert(head.relation);
                same.extend((at >= first).then_some((head.relation, earlier)));
            }
        }
    }
}

impl Case {
    fn and(&self, other: &Case) -> Case {
        Case {
            literals: [&self.literals[..], &other.literals].concat(),
            sums: [&self.sums[..], &other.sums].concat(),
            kept: &self.kept | &other.kept,
        }
    }
}

/// The literals of a body that do not need the values of its failed aggregates.
struct Rest<'b> {
    body: &'b [check::Literal],
    given: &'b Variables,
    /// The groups of the failed aggregates, which it must ground.
    groups: Variables,
    /// Indexes in the body, in an order in which they can be run.
    literals: Vec<usize>,
    grounded: Variables,
}

impl<'b> Rest<'b> {
    /// None if one of them needs the value of another, and so cannot be said to fail.
    fn without(body: &'b [check::Literal], failed: &BTreeSet<usize>, given: &'b Variables) -> Option<Rest<'b>> {
        let aggregates = || failed.iter().map(|&at| aggregate_at(body, at));
        let groups = aggregates().flat_map(|aggregate| aggregate.group.iter().copied()).collect();
        let all = Rest { body, given, groups, literals: (0..body.len()).collect(), grounded: Variables::new() };
        let mut rest = all.retaining(|at| !failed.contains(&at))?;
        // `n = range(…)` is a test of the missing value, and must not be enumerated in its place.
        let dependent = dependents(body, aggregates());
        for (at, literal) in body.iter().enumerate() {
            if matches!(literal, check::Literal::Range(number, _) if dependent.contains(number)) {
                rest.leave_out(at);
            }
        }
        while let Some(idle) = rest.idle() {
            rest.literals.retain(|&at| at != idle);
        }
        if rest.tested().count() > MAX_TESTED_AGGREGATES {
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
        let is_unread = |variable: Variable| mentions[&variable] == 1;
        self.literals.iter().copied().find(|&at| match &self.body[at] {
            check::Literal::Test(Test::Equal, [a, b]) => {
                a.variable().zip(b.variable()).is_some_and(|(a, b)| is_unread(a) || is_unread(b))
            }
            check::Literal::Aggregate(aggregate) => !aggregate.summary.selects() && is_unread(aggregate.result),
            _ => false,
        })
    }

    /// Its aggregates that may fail too.
    fn tested(&self) -> impl Iterator<Item = usize> {
        self.literals.iter().copied().filter(|&at| may_fail(&self.body[at]))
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
        Case { literals, sums: Vec::new(), kept: &kept & &self.grounded }
    }
}

fn may_fail(literal: &check::Literal) -> bool {
    matches!(literal, check::Literal::Aggregate(it) if it.summary == Summary::Sum || it.body.iter().any(may_fail))
}

fn aggregate_at(body: &[check::Literal], at: usize) -> &Aggregate {
    let check::Literal::Aggregate(aggregate) = &body[at] else { unreachable!("only an aggregate fails") };
    aggregate
}
