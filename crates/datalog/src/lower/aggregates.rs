//! Rewrites an aggregate over a body as an aggregate over one relation.
//!
//! If the body is a plain atom, that is the relation. Otherwise the body becomes the rule of a new relation, its *rows*,
//! with a column for each variable of the group and of its own. Witnesses are found by joining with the rows again.

use cutwater_plan::{Aggregate, Atom, Constant, Expression, Fold, Functor, Literal, Term, Test, Variable, Yields};
use cutwater_rows::Type;

use super::{Lowering, expression, variables};
use crate::{check, problem::Problem, syntax::Summary};

impl Lowering<'_> {
    /// The literals that stand for the aggregate. `context` holds wherever its result matters.
    pub(super) fn aggregate(
        &mut self,
        aggregate: &check::Aggregate,
        context: &[Literal],
    ) -> Result<Vec<Literal>, Problem> {
        self.budget.spend(0, context.iter().map(Literal::size).sum(), self.span)?;
        let is_needed = aggregate.needed_where().map(|unneeded| {
            Literal::Test(Test::LessOrEqual, Expression::Variable(unneeded), Expression::Constant(Constant::Number(0)))
        });
        let context = &[context, is_needed.as_slice()].concat()[..];
        let mut body = self.body(&aggregate.body, context)?;
        let rank = self.rank(aggregate, &body, context);
        let (modest, rank) = match rank {
            Some(rank) if self.is_hidden(&rank) => (Some(rank).filter(|it| self.is_modest(it, context)), None),
            rank => (None, rank),
        };
        let mut literals = rank.map(|rank| self.confine_rank(rank, &mut body)).unwrap_or_default();
        let context = &[context, &literals].concat();
        let target = match expression(&aggregate.target) {
            _ if aggregate.summary == Summary::Count => None,
            Expression::Variable(variable) if !aggregate.group.contains(&variable) => Some(variable),
            computed => Some(self.name(computed, self.types[aggregate.result.0], &mut body)),
        };
        let rows = match &body[..] {
            [Literal::Present(atom)] if !repeats_own_variable(atom, aggregate) => atom.clone(),
            _ => {
                let mut demand = self.demand(aggregate, &body, context)?;
                if let Some((rank, demand)) = modest.zip(demand.as_mut()) {
                    literals.extend(self.confine_demand(&rank, demand)?);
                }
                self.rows(aggregate, body, target, demand)?
            }
        };

        let column = rows.terms.iter().position(|term| Some(term) == target.map(Term::Variable).as_ref());
        let fold = match (aggregate.summary, column) {
            (Summary::Sum, Some(column)) => Fold::Sum(column),
            (Summary::Min, Some(column)) => Fold::Min(column),
            (Summary::Max, Some(column)) => Fold::Max(column),
            _ => Fold::Count,
        };
        let in_group =
            |variable| if aggregate.group.contains(&variable) { Term::Variable(variable) } else { Term::Any };
        let mut atom = rows.clone();
        variables::substitute_atom(&mut atom, &mut |variable| in_group(variable));
        let mut yields = Yields::Value;
        if let Some(fault) = aggregate.fault() {
            let lacks = self.add_variable(Type::Number);
            literals.push(Literal::Aggregate(Aggregate {
                result: lacks,
                fold,
                yields: Yields::Lack,
                atom: atom.clone(),
            }));
            let [none, lack] = [0, aggregate.lack()].map(|it| Expression::Constant(Constant::Number(it)));
            let number = Expression::Apply(Functor::IfZero, vec![Expression::Variable(lacks), none, lack]);
            literals.push(Literal::Test(Test::Equal, Expression::Variable(fault), number));
            yields = Yields::ValueOrDefault(aggregate.kind);
        }
        literals.push(Literal::Aggregate(Aggregate { result: aggregate.result, fold, yields, atom }));
        if !aggregate.witnesses.is_empty() {
            literals.extend(witnesses(aggregate, rows, target, in_group));
        }
        Ok(literals)
    }

    /// Adds the relation of the aggregate's rows.
    fn rows(
        &mut self,
        aggregate: &check::Aggregate,
        mut body: Vec<Literal>,
        target: Option<Variable>,
        demand: Option<Atom>,
    ) -> Result<Atom, Problem> {
        // Each way to satisfy the body counts towards a sum, while an extreme is the same however often it is reached.
        let mut own = Vec::from_iter(target);
        if aggregate.summary.selects() {
            own.extend(aggregate.witnesses.iter().map(|(own, _)| own));
        } else if let Some(distinguishing) = aggregate.distinguishing() {
            own.extend(distinguishing);
        } else {
            for literal in body.iter() {
                literal.visit_variables(&mut |variable| own.push(variable));
            }
        }
        own.sort_unstable();
        own.dedup();
        own.retain(|variable| !aggregate.group.contains(variable));
        if let Some(demand) = demand {
            body.insert(0, Literal::Present(demand));
        }
        let rows = self.add_relation("rows", &Vec::from_iter(aggregate.group.iter().copied().chain(own)));
        self.emit(rows.clone(), body)?;
        Ok(rows)
    }
}

/// `r(x, x)` filters rows, which an aggregate's atom cannot do with columns outside the group.
pub(super) fn repeats_own_variable(atom: &Atom, aggregate: &check::Aggregate) -> bool {
    let mut own: Vec<_> = atom.variables().filter(|variable| !aggregate.group.contains(variable)).collect();
    own.sort_unstable();
    own.windows(2).any(|pair| pair[0] == pair[1])
}

/// The join that finds the rows whose target is the result.
fn witnesses(
    aggregate: &check::Aggregate,
    mut rows: Atom,
    target: Option<Variable>,
    otherwise: impl Fn(Variable) -> Term,
) -> Vec<Literal> {
    let outer = |own| aggregate.witnesses.iter().find(|witness| witness.0 == own).map(|witness| witness.1);
    variables::substitute_atom(&mut rows, &mut |variable| match outer(variable) {
        _ if Some(variable) == target => Term::Variable(aggregate.result),
        Some(outer) => Term::Variable(outer),
        None => otherwise(variable),
    });
    let equation = target
        .and_then(outer)
        .map(|outer| Literal::Test(Test::Equal, Expression::Variable(outer), Expression::Variable(aggregate.result)));
    equation.into_iter().chain([Literal::Present(rows)]).collect()
}
