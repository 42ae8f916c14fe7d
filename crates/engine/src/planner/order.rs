//! Join ordering: the order in which a join takes the literals of a rule.
//!
//! A plan has no statistics, so this is a greedy heuristic on the rule's shape: first the filters, then the atom with
//! the most bound columns. An atom that shares no bound variable comes last, so there is no cross product where a join
//! exists. Ties keep the plan's order. Where another atom might well be better, the join gets a choose-plan operator,
//! which decides at run time.

use std::{cmp::Reverse, collections::BTreeSet};

use cutwater_plan::{Atom, Expression, Fold, Length, Literal, Range, RelationId, Rule, Term, Test, Variable};

use crate::{
    budget::{Meter, Metered},
    planner::interval::{self, Comparison},
};

/// A rule with more terms and operators gets no choose-plan operators, interval searches or intermediate relations, as
/// looking for them would take long.
const MAX_OPTIMIZED_SIZE: usize = 160;
/// The work of looking at one literal as an alternative.
const ALTERNATIVE_WORK: usize = 8;

pub(crate) fn is_optimized(rule: &Rule) -> bool {
    rule.body.iter().map(Literal::size).sum::<usize>() <= MAX_OPTIMIZED_SIZE
}

/// How many rows to expect of an atom that shares no variable with those before it: the fewest last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Origin {
    /// A public view. A tenant copies whatever of it is searched, so it comes after all that could narrow the search.
    Public,
    Input,
    Derived,
    Recursive,
}

/// How good a literal is to take next, in ascending order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Priority {
    /// A range that is postponed, or any while no variable is bound: an atom may yet bind its number.
    FirstRange,
    Disconnected {
        neighbours: usize,
        origin: Origin,
        constants: usize,
    },
    /// Any other range, or an atom that takes the turn of a postponed one.
    Range,
    /// An atom that only comparisons tie to what is known.
    Interval,
    Connected {
        is_own: bool,
        known: usize,
        unknown: Reverse<usize>,
    },
    Aggregate,
    Computation,
    Lookup,
    Test,
}

/// A rule, with what bears on the order of its literals.
pub(crate) struct RuleInfo<'r> {
    pub rule: &'r Rule,
    /// For each literal that has an atom.
    pub origins: Vec<Option<Origin>>,
    pub comparisons: Vec<Comparison<'r>>,
    pub is_query: bool,
    /// Whether it may have choose-plan operators and interval searches.
    pub is_optimized: bool,
    /// Whether it joins three atoms or more, and has no *anchor* at which to start: no constant, no recursion, and in a
    /// query no derived relation. From scratch, it starts at the atom with the most neighbours, unless another has far
    /// fewer rows.
    pub is_unanchored: bool,
    /// If so, with how many other atoms each shares a variable.
    neighbours: Vec<usize>,
    /// The places of the ranges that are *postponed* until an atom has bound their number. A query's short ranges are not, as
    /// their numbers narrow its reads.
    postponed: Vec<usize>,
    /// In a shared plan, the member and the variables of its parameters. They count as constants, which they are for one query:
    /// two atoms that have only such variables in common are a cross product.
    pub parameters: Vec<Variable>,
    /// The place of the atom that binds them, which has a row or a few for each member.
    pub parameters_at: Option<usize>,
}

impl<'r> RuleInfo<'r> {
    pub fn new(rule: &'r Rule, origins: Vec<Option<Origin>>, is_query: bool) -> RuleInfo<'r> {
        let is_optimized = is_optimized(rule);
        let comparisons = rule.body.iter().filter(|_| is_optimized).filter_map(interval::comparison).collect();
        let positive = |literal: &'r Literal| if let Literal::Present(atom) = literal { Some(atom) } else { None };
        let atoms = || rule.body.iter().zip(&origins).filter_map(|(it, &origin)| Some((positive(it)?, origin?)));
        let is_anchor = |(atom, origin): (&Atom, Origin)| {
            atom.has_constant() || origin == Origin::Recursive || is_query && origin == Origin::Derived
        };
        let is_unanchored = is_optimized && atoms().count() > 2 && !atoms().any(is_anchor);

        // What comes before a public view decides how much of that is copied, so such a rule starts where its author
        // did.
        let is_free = is_unanchored && !origins.contains(&Some(Origin::Public));
        let neighbours = |literal| {
            let Some(own) = positive(literal).filter(|_| is_free) else { return 0 };
            atoms().filter(|(atom, _)| atom.variables().any(|it| own.terms.contains(&Term::Variable(it)))).count()
        };
        let neighbours = rule.body.iter().map(neighbours).collect();
        let is_postponed = |&at: &usize| {
            let Literal::Range(range) = &rule.body[at] else { return false };
            let is_in_atom = atoms().any(|(atom, _)| atom.variables().any(|it| it == range.variable));
            is_in_atom && (!is_query || matches!(range.length, Length::Over(_)))
        };
        let postponed = (0..rule.body.len()).filter(is_postponed).collect();
        RuleInfo {
            rule,
            origins,
            comparisons,
            is_query,
            is_optimized,
            is_unanchored,
            neighbours,
            postponed,
            parameters: Vec::new(),
            parameters_at: None,
        }
    }

    /// The same in a plan that has these relations of parameters.
    pub fn with_parameters(mut self, relations: &[RelationId]) -> RuleInfo<'r> {
        let Rule { body, variables, .. } = self.rule;
        if !relations.is_empty() {
            self.parameters_at =
                body.iter().position(|it| it.atom().is_some_and(|it| relations.contains(&it.relation)));
            self.parameters.extend(self.parameters_at.into_iter().flat_map(|at| body[at].variables()));
            self.parameters.push(Variable(variables.len() - 1));
        }
        self
    }

    /// Whether the literal at this place reads one of a tenant's views.
    pub fn reads_view(&self, at: usize) -> bool {
        self.is_query && matches!(self.origins[at], Some(Origin::Public | Origin::Input))
    }
}

/// Which variables of a rule are bound, at some point of a join.
pub(crate) struct Bindings(pub Vec<bool>);

/// The atoms that a choose-plan operator offers in place of the preferred one, by their places in the body.
#[derive(Default)]
pub(crate) struct Alternatives {
    pub connected: Vec<usize>,
    pub independent: Vec<usize>,
}

impl Alternatives {
    pub fn is_empty(&self) -> bool {
        self.connected.is_empty() && self.independent.is_empty()
    }
}

impl Bindings {
    pub fn nothing(variables: usize) -> Bindings {
        Bindings(vec![false; variables])
    }

    /// Marks all the variables of a literal as bound.
    pub fn learn(&mut self, literal: &Literal) {
        literal.visit_variables(&mut |variable| self.0[variable.0] = true);
    }

    /// Puts literals, given by their places in the body, in a good order to run from here.
    pub fn order(mut self, info: &RuleInfo, mut left: Vec<usize>, meter: &mut Meter) -> Metered<Vec<usize>> {
        left.sort_unstable();
        let (body, mut order) = (&info.rule.body, Vec::with_capacity(left.len()));
        while !left.is_empty() {
            let mut work = left.len();
            let priorities = left.iter().enumerate().filter_map(|(at, &literal)| {
                self.priority(info, literal, &mut work).map(|priority| (priority, Reverse(at)))
            });
            let (_, Reverse(best)) = priorities.max().expect("a plan's rules are grounded");
            meter.spend(work)?;
            self.learn(&body[left[best]]);
            order.push(left.remove(best));
        }
        Ok(order)
    }

    /// What a join could take in place of the first of these literals.
    ///
    /// A public view takes no part. How many of its rows a tenant holds depends on the past, and the choice must not.
    pub fn alternatives(&self, info: &RuleInfo, left: &[usize], meter: &mut Meter) -> Metered<Alternatives> {
        // Of an atom that would be searched along a chain: its bound variables, and its unbound ones.
        let searched = |at: usize| {
            let Literal::Present(atom) = &info.rule.body[at] else { return None };
            let (mut known, unknown): (BTreeSet<_>, BTreeSet<_>) = atom.variables().partition(|it| self.0[it.0]);
            known.retain(|it| !info.parameters.contains(it));
            let is_chain = !unknown.is_empty() && self.interval(info, at).is_none() && self.range(info, at).is_none();
            let has_own_variable = atom.variables().any(|it| !info.parameters.contains(&it));
            (is_chain && has_own_variable && info.origins[at] != Some(Origin::Public)).then_some((known, unknown))
        };
        let mut found = Alternatives::default();
        if !info.is_optimized || !left[1..].iter().any(|&at| matches!(info.rule.body[at], Literal::Present(_))) {
            return Ok(found);
        }
        let Some((key, sought)) = searched(left[0]) else { return Ok(found) };
        meter.spend(left.len() * (ALTERNATIVE_WORK + left.len() + info.comparisons.len()))?;
        if key.is_empty() {
            if info.is_unanchored && !self.0.contains(&true) {
                found.connected.extend(left[1..].iter().filter(|&&at| searched(at).is_some()));
            }
            return Ok(found);
        }
        let linked = self.linked(sought.clone(), &info.rule.body, left);
        for (at, (known, unknown)) in left[1..].iter().filter_map(|&at| Some((at, searched(at)?))) {
            // A mere part of the same key, such as a tenant's name, is not worth an index. A scan needs none.
            let is_less_selective = known.len() < key.len() && known.is_subset(&key);
            if linked.is_disjoint(&unknown) {
                found.independent.extend((!known.is_empty()).then_some(at));
            } else if !is_less_selective || known.is_empty() && unknown == sought {
                found.connected.push(at);
            }
        }
        Ok(found)
    }

    /// The postponed range, and its place, whose turn the atom at this place takes. It could supply a key of the atom.
    pub fn range<'r>(&self, info: &RuleInfo<'r>, at: usize) -> Option<(usize, &'r Range)> {
        let Literal::Present(atom) = &info.rule.body[at] else { return None };
        info.postponed.iter().find_map(|&place| {
            let literal @ Literal::Range(range) = &info.rule.body[place] else { return None };
            let is_ready = self.0.contains(&true) && literal.expressions().all(|bound| self.has(bound, &mut 0));
            let is_key = atom.variables().any(|it| it == range.variable) && !atom.variables().any(|it| self.0[it.0]);
            (is_ready && is_key).then_some((place, range))
        })
    }

    /// These unbound variables, and all that the literals link to them by way of unbound ones.
    fn linked(&self, mut linked: BTreeSet<Variable>, body: &[Literal], left: &[usize]) -> BTreeSet<Variable> {
        let joins = left.iter().filter(|&&at| matches!(body[at], Literal::Present(_) | Literal::Let(..)));
        let unknown = |&at: &usize| Vec::from_iter(body[at].variables().into_iter().filter(|it| !self.0[it.0]));
        let mut links: Vec<_> = joins.map(unknown).collect();
        while let Some(at) = links.iter().position(|link| link.iter().any(|it| linked.contains(it))) {
            linked.extend(links.swap_remove(at));
        }
        linked
    }

    /// `None` if the literal at this place needs a variable that is not bound.
    fn priority(&self, info: &RuleInfo, at: usize, work: &mut usize) -> Option<Priority> {
        let (literal, origin) = (&info.rule.body[at], info.origins[at]);
        let is_own = origin != Some(Origin::Public);
        let terms = literal.atom().map_or(&[][..], |atom| &atom.terms);
        *work += terms.len() + info.comparisons.len();
        let constants = terms.iter().filter(|term| matches!(term, Term::Constant(_))).count();
        let count =
            |known| literal.atom().into_iter().flat_map(Atom::variables).filter(|v| self.0[v.0] == known).count();
        let is_bound = |it: &Variable| self.0[it.0];
        let given = literal.atom().into_iter().flat_map(Atom::variables).filter(|it| info.parameters.contains(it));
        let given = given.filter(is_bound).count();
        let (constants, known, unknown) = (constants + given, count(true) - given, count(false));
        match literal {
            _ if Some(at) == info.parameters_at && info.parameters.last().is_some_and(is_bound) => {
                Some(Priority::Lookup)
            }
            // A shared rule has been written to begin with this.
            Literal::Present(_) if at == 0 && info.parameters_at.is_some() && !self.0.contains(&true) => {
                Some(Priority::Lookup)
            }
            Literal::Present(_) | Literal::Absent(_) if unknown == 0 => Some(Priority::Lookup),
            Literal::Present(_) if known > 0 => {
                Some(Priority::Connected { is_own, known: known + constants, unknown: Reverse(unknown) })
            }
            Literal::Present(_) if is_own && self.interval(info, at).is_some() => Some(Priority::Interval),
            Literal::Present(_) if self.range(info, at).is_some() => Some(Priority::Range),
            Literal::Present(_) => {
                Some(Priority::Disconnected { neighbours: info.neighbours[at], origin: origin?, constants })
            }
            Literal::Absent(_) => None,
            Literal::Aggregate(it) if matches!(it.fold, Fold::Overflow(_)) => (unknown == 0).then_some(Priority::Test),
            Literal::Aggregate(_) => (unknown == 0).then_some(Priority::Aggregate),
            Literal::Let(variable, value) => self.equation(&Expression::Variable(*variable), value, work),
            Literal::Test(Test::Equal, a, b) => self.equation(a, b, work),
            Literal::Test(_, a, b) => (self.has(a, work) && self.has(b, work)).then_some(Priority::Test),
            Literal::Range(range) => {
                [&range.from, &range.to].into_iter().chain(&range.step).all(|bound| self.has(bound, work)).then(|| {
                    match (self.0[range.variable.0], self.0.contains(&true) && !info.postponed.contains(&at)) {
                        (true, _) => Priority::Test,
                        (false, true) => Priority::Range,
                        (false, false) => Priority::FirstRange,
                    }
                })
            }
        }
    }

    /// An equation binds a variable that is alone on either side.
    fn equation(&self, a: &Expression, b: &Expression, work: &mut usize) -> Option<Priority> {
        match ((a, self.has(a, work)), (b, self.has(b, work))) {
            ((_, true), (_, true)) => Some(Priority::Test),
            ((Expression::Variable(_), _), (_, true)) | ((_, true), (Expression::Variable(_), _)) => {
                Some(Priority::Computation)
            }
            _ => None,
        }
    }

    pub fn has(&self, expression: &Expression, work: &mut usize) -> bool {
        *work += 1;
        match expression {
            Expression::Variable(variable) => self.0[variable.0],
            Expression::Constant(_) => true,
            Expression::Apply(_, arguments) => arguments.iter().all(|argument| self.has(argument, work)),
        }
    }
}
