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

impl Rules {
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
