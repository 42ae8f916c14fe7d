//! The rules that derive an error where a `sum` or an expression does not fit in 64 bits.
//!
//! In its own rule it has no value. It is an error if every literal that does not need that value holds. So
//!
//! ```text
//! alarm(t) :- armed(t), n = sum x : { load(t, x) }, n > 1000.
//! ```
//!
//! is joined by `alarm#overflow(t) :- armed(t), Overflow : load(t, _).`, and by a rule that turns any row of that into an error.
//!
//! A literal *fails* if it is such a sum or [computation](crate::check::computations), or an aggregate with one in it. Several may fail at once, and
//! then none has a value. So there is a [`Case`] for each set of them that could hide one another. Those of expressions wait for a [suspicion](super::suspicion).

use std::{
    collections::{BTreeSet, HashMap},
    ops::Range,
};

use cutwater_plan::{
    Atom, Constant, Expression, Fold, Functor, Literal, RelationId, Rule, RuleError, Term, Test, Variable, value::Fault,
};

use super::{
    Lowering, expression,
    ranks::{is_offset_from, with_offsets},
    suspicion::is_overflow,
};
use crate::{
    check::{self, Aggregate, Clause, computations::with_computations, dependents},
    diagnostic::File,
    limits::Budget,
    problem::Problem,
    syntax::Summary,
};

/// Where the other literals need more than this many that may fail, they are left out, as the cases would be too many.
const MAX_TESTED: usize = 3;

type Variables = BTreeSet<Variable>;

/// One way in which a body meets an error.
#[derive(Clone, Default)]
struct Case {
    /// The literals that hold. An aggregate comes after those whose results it needs.
    literals: Vec<check::Literal>,
    /// The sums that do not fit.
    sums: Vec<Aggregate>,
    /// The tests that some expressions do not.
    overflows: Vec<Literal>,
    /// The variables that the literals ground, and that the rule needs beyond them. With these in its head, a case is joined
    /// as its rule is, and shares that rule's indexes.
    kept: Variables,
}

impl Lowering<'_> {
    /// Adds the relation of errors, if any of these clauses may overflow. They are in the order of their strata, each with its flat rules.
    pub(super) fn derive_errors<'c>(
        &mut self,
        clauses: impl Iterator<Item = (&'c Clause, Range<usize>)>,
        files: &[File],
    ) -> Result<Option<RelationId>, Problem> {
        let (mut errors, first_rule, mut beside_ranks) = (None, self.rules.len(), Vec::new());
        // These rules are none of the author's, so they take nothing from what the text may use.
        (self.budget, self.most_rules) = (Budget::for_errors(self.limits), usize::MAX);
        for (rank, (clause, flat_rules)) in
            clauses.enumerate().filter(|(_, (it, _))| it.computes() || it.body.iter().any(may_fail))
        {
            self.enter(clause);
            self.recursion = None;
            let mut wanted = Variables::new();
            clause.head.visit_variables(&mut |variable| _ = wanted.insert(variable));
            let results = Vec::from_iter(clause.head.arguments.iter().flatten());
            let cases = self.cases(&clause.body, &results, &Variables::new(), &wanted)?;
            if cases.is_empty() {
                continue;
            }
            let name = self.relations[self.head.0].name.clone();
            let relation = *errors.get_or_insert_with(|| {
                self.relations.push(RuleError::relation(&name));
                RelationId(self.relations.len() - 1)
            });
            let head =
                Atom { relation, terms: crate::overflow_error::overflow_error(&name, clause, files).terms(rank) };
            let is_mixed = cases.iter().any(|case| !case.sums.is_empty() && !case.overflows.is_empty());
            let is_suspected =
                clause.computes() && !(cases.len() == 1 && self.is_as_cheap_as_a_suspicion(clause, flat_rules.clone()));
            let has_rank = self.is_query && self.rules[flat_rules.clone()].iter().any(is_ranked);
            let suspicion = is_suspected.then(|| self.derive_suspicion(flat_rules, is_mixed)).transpose()?;
            let types = self.types.clone();
            for mut case in cases {
                self.types.clone_from(&types);
                let (suspicion, first) = (suspicion.clone().filter(|_| !case.overflows.is_empty()), self.rules.len());
                case.overflows.extend(suspicion.clone().map(Literal::Present));
                let overflow = self.derive_case(case)?;
                beside_ranks.extend(suspicion.filter(|_| has_rank).map(|it| (first..self.rules.len(), it)));
                self.emit(head.clone(), vec![Literal::Present(overflow)])?;
            }
        }
        if let Some(errors) = errors {
            let shared = self.share_relations(first_rule, errors);
            beside_ranks.into_iter().for_each(|(rules, suspicion)| self.put_off_demands(rules, &suspicion, &shared));
        }
        Ok(errors)
    }

    /// A case may hide the limit of its clause's rank, and would then pair every row with every row. So it demands none without
    /// its suspicion. To make that a rank too would take more memory in a small group.
    fn put_off_demands(&mut self, rules: Range<usize>, suspicion: &Atom, shared: &BTreeSet<RelationId>) {
        for rule in
            self.rules[rules].iter_mut().filter(|rule| !is_ranked(rule) && !shared.contains(&rule.head.relation))
        {
            if self.relations[rule.head.relation.0].is_demand() {
                rule.body.insert(0, Literal::Present(suspicion.clone()));
            }
        }
    }

    /// Whether that is so of a clause's only case: if it joins nothing, or if the suspicion would have the same join.
    fn is_as_cheap_as_a_suspicion(&self, clause: &Clause, flat_rules: Range<usize>) -> bool {
        let mut reads = 0;
        clause.visit_reads(&mut |_, _| reads += 1);
        let enumerates =
            self.rules[flat_rules].iter().flat_map(|rule| &rule.body).any(|it| matches!(it, Literal::Range(_)));
        !enumerates && (reads <= 1 || self.is_query && !clause.body.iter().any(may_fail))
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
        body.extend(case.overflows);
        let head = self.add_relation("overflow", &Vec::from_iter(case.kept));
        self.emit(head.clone(), body)?;
        Ok(head)
    }

    /// The cases of a body, and of the `results` that are computed where it holds. `given` are grounded outside it, and `wanted` are used there.
    fn cases(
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
        let body = &with_computations(body, &mut self.types);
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
        let mut own = Variables::new();
        aggregate.body.iter().for_each(|literal| literal.visit_variables(&mut |it| _ = own.insert(it)));
        let mut ways = self.cases(&aggregate.body, &[&aggregate.target], &aggregate.group, &own)?;
        if aggregate.summary == Summary::Sum {
            ways.push(Case { sums: vec![(**aggregate).clone()], ..Case::default() });
        }
        Ok(ways)
    }

    /// Makes the rules from `first` on read an earlier relation, in place of one that planning has added with the same rule.
    /// So the rows of an aggregate are derived once. Returns the relations that have come to be shared.
    fn share_relations(&mut self, first: usize, errors: RelationId) -> BTreeSet<RelationId> {
        let (mut known, mut same) = (HashMap::new(), HashMap::new());
        for (at, Rule { head, body, variables, .. }) in self.rules.iter_mut().enumerate() {
            for atom in body.iter_mut().filter_map(Literal::atom_mut) {
                atom.relation = same.get(&atom.relation).copied().unwrap_or(atom.relation);
            }
            let is_added = head.relation.0 >= self.declared
                && head.relation != errors
                && !self.relations[head.relation.0].is_suspicion();
            if is_added && !self.domains.iter().any(|domain| domain.relation == head.relation) {
                let definition: (Vec<Term>, _, _) = (head.terms.clone(), body.clone(), variables.clone());
                let earlier = *known.entry(definition).or_insert(head.relation);
                same.extend((at >= first).then_some((head.relation, earlier)));
            }
        }
        same.into_iter().filter(|(later, earlier)| later != earlier).map(|(_, earlier)| earlier).collect()
    }
}

fn is_ranked(rule: &Rule) -> bool {
    rule.body.iter().any(|it| matches!(it, Literal::Aggregate(it) if matches!(it.fold, Fold::Nth { .. })))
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
        let is_unread = |variable: Variable| mentions[&variable] == 1;
        self.literals.iter().copied().find(|&at| match &self.body[at] {
            check::Literal::Test(Test::Equal, [a, b]) => {
                let only_names = |a: &check::Expression, b: &check::Expression| {
                    a.variable().is_some_and(is_unread) && !b.may_be_undefined()
                };
                only_names(a, b) || only_names(b, a)
            }
            check::Literal::Aggregate(aggregate) => !aggregate.summary.selects() && is_unread(aggregate.result),
            _ => false,
        })
    }

    /// Those of its literals that may fail too.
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
            check::Literal::Aggregate(it) if is_count(it) && !may_fail(literal) => counts.push(it),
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
    (0..body.len()).filter(|&at| may_fail(&body[at]) && !fits(at)).collect()
}

fn may_fail(literal: &check::Literal) -> bool {
    let has_sum = |it: &Aggregate| it.summary == Summary::Sum || it.body.iter().any(may_fail);
    literal.computes() || matches!(literal, check::Literal::Aggregate(it) if has_sum(it))
}

/// The test that any of some expressions overflows, unless none can.
fn any_overflows(expressions: &[&check::Expression]) -> Option<Literal> {
    let faults = expressions.iter().filter(|it| it.may_overflow()).filter_map(|it| fault_of(&expression(it)));
    let overflow = || Expression::Constant(Constant::Number(Fault::Overflow as i64));
    let either =
        |a, b| Expression::Apply(Functor::BitAnd, vec![Expression::Apply(Functor::BitOr, vec![a, b]), overflow()]);
    balanced(faults.collect(), &either).map(is_overflow)
}

/// Combines expressions in a tree of little depth.
fn balanced(mut parts: Vec<Expression>, combine: &impl Fn(Expression, Expression) -> Expression) -> Option<Expression> {
    if parts.len() <= 1 {
        return parts.pop();
    }
    let second = parts.split_off(parts.len() / 2);
    Some(combine(balanced(parts, combine)?, balanced(second, combine)?))
}

/// The number of an expression's first fault, unless it can have none. That has a value even where the expression has not.
fn fault_of(expression: &Expression) -> Option<Expression> {
    let Expression::Apply(functor, arguments) = expression else { return None };
    if let (Functor::Coalesce, [first, second]) = (functor, &arguments[..]) {
        let none = Expression::Apply(Functor::Zero, vec![first.clone()]);
        return fault_of(second).map(|fault| Expression::Apply(Functor::Coalesce, vec![none, fault]));
    }
    let own =
        functor.partial().map(|it| Expression::Apply(Functor::FaultOf(it), arguments.iter().map(total).collect()));
    let faults = arguments.iter().filter_map(fault_of).chain(own);
    faults.reduce(|first, next| Expression::Apply(Functor::FirstNonzero, vec![first, next]))
}

fn total(expression: &Expression) -> Expression {
    let Expression::Apply(functor, arguments) = expression else { return expression.clone() };
    if let (Functor::Coalesce, [first, second]) = (functor, &arguments[..]) {
        return Expression::Apply(*functor, vec![first.clone(), total(second)]);
    }
    Expression::Apply(functor.partial().map_or(*functor, Functor::Total), arguments.iter().map(total).collect())
}
