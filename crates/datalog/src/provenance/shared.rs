//! Keeps a tenant from probing the relations that it shares with others.
//!
//! In `host(t, vm, subnet) :- machine(vm, t), placed(vm, subnet)`, `placed` has no tenant, and yet its rows are somebody's. A tenant
//! who asks about another's machine must not learn where that is placed. So a shared relation is looked at only after all that is the
//! tenant's own has matched, and first by values that those rows have *vouched* for. What shows of it is then what they lead to.

use std::collections::BTreeSet;

use cutwater_plan::{RelationId, Test, Variable};

use super::{Rules, search::Condition};
use crate::check::{Clause, Literal};

/// When a condition may be looked at, the earliest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Turn {
    Own,
    Vouched,
    /// An atom that nothing leads to. The rule pairs the tenant's rows with all of it.
    Unrelated,
    Last,
}

impl Turn {
    pub const ALL: [Turn; 4] = [Turn::Own, Turn::Vouched, Turn::Unrelated, Turn::Last];

    pub fn of(condition: &Condition, shared: &BTreeSet<RelationId>, vouched: &BTreeSet<Variable>) -> Turn {
        let Condition::Literal(literal) = condition else { return Turn::Own };
        if !reads_any(literal, shared) {
            return Turn::Own;
        }
        let (mut any, mut all) = (false, true);
        let mut visit =
            |variable| (any, all) = (any || vouched.contains(&variable), all && vouched.contains(&variable));
        match literal {
            Literal::Aggregate(aggregate) => aggregate.group.iter().copied().for_each(visit),
            _ => literal.visit_variables(&mut visit),
        }
        match literal {
            Literal::Present(_) if any => Turn::Vouched,
            Literal::Present(_) => Turn::Unrelated,
            _ if all => Turn::Vouched,
            _ => Turn::Last,
        }
    }
}

fn reads_any(literal: &Literal, relations: &BTreeSet<RelationId>) -> bool {
    match literal {
        Literal::Present(atom) | Literal::Absent(atom) => relations.contains(&atom.relation),
        Literal::Aggregate(aggregate) => aggregate.body.iter().any(|literal| reads_any(literal, relations)),
        Literal::Test(..) | Literal::Range(..) => false,
    }
}

/// The relations that have a tenant, and those without one whose rows may yet be somebody's.
struct Owners {
    own: BTreeSet<RelationId>,
    private: BTreeSet<RelationId>,
}

impl Owners {
    /// Whether a body picks private rows by anything but a value that they have in common with the tenant's. The rows that it
    /// rejects would then show. `own` are the variables that the tenant's rows have bound around it, and `reached` all that those lead to.
    fn picks_by_comparison(
        &self,
        body: &[Literal],
        mut own: BTreeSet<Variable>,
        mut reached: BTreeSet<Variable>,
    ) -> bool {
        let variables = |literal: &Literal| {
            let mut all = BTreeSet::new();
            literal.visit_variables(&mut |variable| _ = all.insert(variable));
            all
        };
        let atoms_of = |relations: &BTreeSet<RelationId>| {
            let is_of =
                |literal: &&Literal| matches!(literal, Literal::Present(atom) if relations.contains(&atom.relation));
            Vec::from_iter(body.iter().filter(is_of).map(variables))
        };
        own.extend(atoms_of(&self.own).into_iter().flatten());
        own.extend(dependents_within(body, &own));
        reached.extend(&own);
        let atoms = Vec::from_iter(body.iter().filter(|it| matches!(it, Literal::Present(_))).map(variables));
        while let Some(atom) = atoms.iter().find(|atom| !atom.is_disjoint(&reached) && !atom.is_subset(&reached)) {
            reached.extend(atom);
            reached.extend(dependents_within(body, &reached));
        }
        let private = atoms_of(&self.private);
        let mut foreign = &BTreeSet::from_iter(private.iter().flatten().copied()) - &own;
        foreign.extend(dependents_within(body, &foreign));
        !private.iter().all(|atom| atom.is_subset(&reached))
            || body.iter().any(|literal| match literal {
                Literal::Present(_) | Literal::Absent(_) | Literal::Test(Test::NotEqual, _) => false,
                Literal::Test(..) | Literal::Range(..) => {
                    !variables(literal).is_disjoint(&own) && !variables(literal).is_disjoint(&foreign)
                }
                Literal::Aggregate(aggregate) => {
                    self.picks_by_comparison(&aggregate.body, own.clone(), reached.clone())
                }
            })
    }
}

/// The variables that a body's equations compute from these alone.
fn dependents_within(body: &[Literal], of: &BTreeSet<Variable>) -> BTreeSet<Variable> {
    let mut known = of.clone();
    let next = |known: &BTreeSet<Variable>| {
        let equations =
            body.iter().filter_map(|it| if let Literal::Test(Test::Equal, sides) = it { Some(sides) } else { None });
        equations.flat_map(|[a, b]| [(a, b), (b, a)]).find_map(|(name, value)| {
            let is_computed = value.all_variables(|it| known.contains(&it)) && !value.all_variables(|_| false);
            name.variable().filter(|name| is_computed && !known.contains(name))
        })
    };
    while let Some(variable) = next(&known) {
        known.insert(variable);
    }
    known
}

impl Rules {
    /// The file and line of a rule for one of some relations, in which a comparison decides which shared rows are the tenant's. Only
    /// what follows from the inputs that `is_private` counts.
    pub fn rule_that_compares_shared_rows(
        &self,
        of: &BTreeSet<String>,
        has_tenant: impl Fn(&str) -> bool,
        is_private: impl Fn(&str) -> bool,
    ) -> Option<(&str, usize)> {
        let relations =
            || self.program.relations.iter().zip((0..).map(RelationId)).filter(|(it, _)| of.contains(&it.name));
        let own = BTreeSet::from_iter(relations().filter(|(it, _)| has_tenant(&it.name)).map(|(_, id)| id));
        let may_be_owned = |name: &str| self.dependencies([name]).any(|it| it.input && is_private(&it.name));
        let private =
            relations().filter(|(it, id)| !own.contains(id) && may_be_owned(&it.name)).map(|(_, id)| id).collect();
        let owners = Owners { own, private };
        let mut clauses = self.program.clauses.iter().filter(|clause| owners.own.contains(&clause.head.relation));
        let rule = clauses.find(|it| owners.picks_by_comparison(&it.body, BTreeSet::new(), BTreeSet::new()))?.rule;
        let file = &self.files[rule.file as usize];
        Some((&file.name, file.line_of(rule.start as usize)))
    }

    /// Some columns, each with the name of its relation, and all that any rule compares with them or fills them from.
    pub fn columns_joined_with<'n>(&self, of: impl IntoIterator<Item = (&'n str, usize)>) -> BTreeSet<(&str, usize)> {
        let mut columns = BTreeSet::from_iter(of.into_iter().filter_map(|(name, at)| Some((self.find(name)?, at))));
        let mut unvisited = Vec::from_iter(columns.iter().copied());
        while let Some((relation, column)) = unvisited.pop() {
            for clause in self.program.clauses.iter().filter(|clause| clause.head.relation == relation) {
                let variable = clause.head.arguments[column].as_ref().and_then(|argument| argument.variable());
                let variables = equal_variables(clause, variable);
                clause.visit_reads(&mut |atom, _| {
                    for (column, argument) in atom.arguments.iter().enumerate() {
                        let is_it =
                            argument.as_ref().and_then(|it| it.variable()).is_some_and(|it| variables.contains(&it));
                        if is_it && columns.insert((atom.relation, column)) {
                            unvisited.push((atom.relation, column));
                        }
                    }
                });
            }
        }
        columns.into_iter().map(|(id, column)| (&*self.program.relations[id.0].name, column)).collect()
    }
}

/// A variable, and those that a clause's equations make the same.
fn equal_variables(clause: &Clause, of: Option<Variable>) -> BTreeSet<Variable> {
    let equation = |literal: &Literal| match literal {
        Literal::Test(Test::Equal, [a, b]) => Some([a.variable()?, b.variable()?]),
        _ => None,
    };
    let (equations, mut variables) = (Vec::from_iter(clause.body.iter().filter_map(equation)), BTreeSet::from_iter(of));
    while let Some(&pair) = equations.iter().find(|[a, b]| variables.contains(a) != variables.contains(b)) {
        variables.extend(pair);
    }
    variables
}
