//! Makes the first k of each group cheap.
//!
//! The rank in `score(x, s), count : { score(_, t), t > s } < 10` pairs every row with every row. But the rule can hold only where `s` is
//! among the eleven best. That test is added, and so comes into the count's `demand`. It follows from the other literals, and changes no answer.
//!
//! That takes a heap and interval indexes for the whole relation. A query that only names its group by a constant may be one of thousands, each
//! for a few rows of a large view. So it gets a *modest* rank, which takes the best of its own demand, and reads its group when those change.

use cutwater_plan::{
    Aggregate, Atom, Constant, Expression, Extreme, Fold, Functor, Literal, Term, Test, Variable, Yields,
};
use cutwater_rows::Type;

use super::Lowering;
use crate::{check, problem::Problem, syntax::Summary};

/// No text can add so many constants up to this to a count that it would overflow: each row that is counted takes a step.
const MAX_OFFSET: i64 = 1 << 32;
/// A count is known to be small through so many equations.
const MAX_RENAMINGS: usize = 4;

/// A count of the rows of a group that are better than one of them, which its rule limits.
pub(super) struct Rank {
    /// The ranked number, and that of the rows which are counted.
    mine: Variable,
    other: Variable,
    best: Extreme,
    /// The counted atom with only the group's terms, and the column of the number.
    group: Atom,
    column: usize,
    /// The rule holds only for so many of the best.
    place: u64,
}

impl Rank {
    fn at_least_as_good(&self, better: Expression, worse: Variable) -> Literal {
        match self.best {
            Extreme::Greatest => Literal::Test(Test::LessOrEqual, Expression::Variable(worse), better),
            Extreme::Least => Literal::Test(Test::LessOrEqual, better, Expression::Variable(worse)),
        }
    }

    /// The literals that confine the ranked number to the best of a column.
    fn among_best(&self, last: Variable, atom: Atom, column: usize) -> Vec<Literal> {
        let fold = Fold::Nth { column, best: self.best, place: self.place };
        let aggregate = Literal::Aggregate(Aggregate { result: last, fold, yields: Yields::Value, atom });
        vec![aggregate, self.at_least_as_good(Expression::Variable(self.mine), last)]
    }
}

impl Lowering<'_> {
    /// The rank that an aggregate with this flat `body` is, if `outside` limits it.
    pub(super) fn rank(&self, rank: &check::Aggregate, body: &[Literal], outside: &[Literal]) -> Option<Rank> {
        let ([Literal::Present(atom), test] | [test, Literal::Present(atom)]) = body else { return None };
        let &Literal::Test(Test::Less | Test::LessOrEqual, Expression::Variable(low), Expression::Variable(high)) =
            test
        else {
            return None;
        };
        let (mine, other, best) = match [low, high].map(|variable| rank.group.contains(&variable)) {
            _ if rank.summary != Summary::Count || self.types[low.0] != Type::Number => return None,
            [true, false] => (low, high, Extreme::Greatest),
            [false, true] => (high, low, Extreme::Least),
            _ => return None,
        };
        let column = atom.terms.iter().position(|term| *term == Term::Variable(other))?;
        let in_group = |term: &Term| match term {
            Term::Variable(variable) if !rank.group.contains(variable) => Term::Any,
            _ => term.clone(),
        };
        let group = Atom { relation: atom.relation, terms: atom.terms.iter().map(in_group).collect() };
        let is_member = |literal: &Literal| {
            matches!(literal, Literal::Present(own) if own.relation == group.relation
                && own.terms[column] == Term::Variable(mine)
                && group.terms.iter().zip(&own.terms).all(|(wanted, term)| *wanted == Term::Any || wanted == term))
        };
        if !outside.iter().any(is_member) || super::aggregates::repeats_own_variable(atom, rank) {
            return None;
        }
        let place = limit(rank.result, outside)?.max(0).unsigned_abs() + 1;
        Some(Rank { mine, other, best, group, column, place })
    }

    /// The literals that confine the ranked number to the best of its group. Each comparison gets a second bound, that in the
    /// count's `body` too, so that it is joined as an interval.
    pub(super) fn confine_rank(&mut self, rank: Rank, body: &mut Vec<Literal>) -> Vec<Literal> {
        let last = self.add_variable(Type::Number);
        // The best of all numbers. A planner takes no bare constant for a bound.
        let end = |variable| {
            let functor = if rank.best == Extreme::Greatest { Functor::Max } else { Functor::Min };
            let end = Expression::Constant(Constant::Number(rank.best.key(i64::MIN)));
            Expression::Apply(functor, vec![Expression::Variable(variable), end])
        };
        body.push(rank.at_least_as_good(end(rank.mine), rank.other));
        let mut literals = rank.among_best(last, rank.group.clone(), rank.column);
        literals.push(rank.at_least_as_good(end(last), rank.mine));
        literals
    }

    /// Whether a rank is one that the query's template hides, and so may take no more than its pairs.
    pub(super) fn is_hidden(&self, rank: &Rank) -> bool {
        self.has_modest_ranks && rank.group.has_constant()
    }

    /// Whether that can be confined by its demand alone. It takes memory for each group, and those of a variable may be many and tiny.
    pub(super) fn is_modest(&self, rank: &Rank, outside: &[Literal]) -> bool {
        rank.group.variables().next().is_none() && !outside.iter().any(|it| self.is_recursive(it))
    }

    /// Puts the best numbers of a demand in its place, and gives the literals that confine the ranked number to those. Each better
    /// number of the demand is that of a row which is counted.
    pub(super) fn confine_demand(&mut self, rank: &Rank, demand: &mut Atom) -> Result<Vec<Literal>, Problem> {
        let column = demand.variables().position(|it| it == rank.mine).expect("it is of the group");
        let (last, mut group) = (self.add_variable(Type::Number), demand.clone());
        group.terms[column] = Term::Any;
        let (literals, best) =
            (rank.among_best(last, group, column), self.add_relation("best", &Vec::from_iter(demand.variables())));
        let all = std::mem::replace(demand, best.clone());
        self.emit(best, [&[Literal::Present(all)], &literals[..]].concat())?;
        Ok(literals)
    }
}

/// A constant that a variable does not exceed wherever a body holds.
///
/// It follows one equation only. A rank takes more memory than pairing a few rows, so to find more would end small queries that fit.
fn limit(variable: Variable, body: &[Literal]) -> Option<i64> {
    let names = Vec::from_iter(offsets_from(&[variable], body).chain([variable]));
    tests(body).find_map(|test| match test {
        (Test::Less | Test::LessOrEqual | Test::Equal, value, Expression::Constant(limit)) => {
            // A placeholder may stand for any number.
            let limit = if let Constant::Number(limit) = limit { *limit } else { i64::MAX };
            is_offset_from(value, &names).then_some(limit)
        }
        _ => None,
    })
}

/// Some variables, and those that a body equates with an offset from them.
pub(super) fn with_offsets(mut names: Vec<Variable>, body: &[Literal]) -> Vec<Variable> {
    for _ in 0..MAX_RENAMINGS {
        names.extend(Vec::from_iter(offsets_from(&names, body).filter(|name| !names.contains(name))));
    }
    names
}

/// The variables that one equation of a body makes an offset from any of these.
fn offsets_from(variables: &[Variable], body: &[Literal]) -> impl Iterator<Item = Variable> {
    tests(body).filter_map(|test| match test {
        (Test::Equal, value, Expression::Variable(name)) => is_offset_from(value, variables).then_some(*name),
        _ => None,
    })
}

/// The tests of a body, and each equation in reverse too.
fn tests(body: &[Literal]) -> impl Iterator<Item = (Test, &Expression, &Expression)> {
    let tests =
        body.iter().filter_map(|it| if let Literal::Test(test, a, b) = it { Some((*test, a, b)) } else { None });
    tests.flat_map(|(test, a, b)| [Some((test, a, b)), (test == Test::Equal).then_some((test, b, a))]).flatten()
}

/// Whether an expression is one of some variables, or that plus a small constant that is not negative.
pub(super) fn is_offset_from(expression: &Expression, variables: &[Variable]) -> bool {
    match expression {
        Expression::Variable(variable) => variables.contains(variable),
        Expression::Apply(Functor::Add, terms) => match &terms[..] {
            [Expression::Constant(Constant::Number(0..=MAX_OFFSET)), rest]
            | [rest, Expression::Constant(Constant::Number(0..=MAX_OFFSET))] => is_offset_from(rest, variables),
            _ => false,
        },
        _ => false,
    }
}
