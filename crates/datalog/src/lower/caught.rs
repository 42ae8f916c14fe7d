//! Gives an aggregate within a `coalesce` the overflows of its body and its target, which would otherwise be errors.
//!
//! Each of their [cases](super::cases) becomes a count beside the aggregate, and its fault is an overflow unless all those are 0.
//! This needs the clause's types, and its result is a clause again, so explanations and the reference evaluator need no cases.

use cutwater_plan::{Functor, Relation, Variable, value::Fault};
use cutwater_rows::Type;

use super::cases::{Case, Cases, Variables};
use crate::{
    check::{Aggregate, Clause, Expression, Literal, Program, Purpose, faults::first_of},
    limits::{Budget, Limits},
    problem::Problem,
};

/// The most terms of the counts of one aggregate. Those repeat what is within an aggregate, so each level of nesting doubles them.
const MAX_TERMS: usize = 64 << 10;

pub(crate) fn count_overflows(
    Program { clauses, relations, .. }: &mut Program,
    limits: &Limits,
) -> Result<(), Problem> {
    let budget = &mut Budget::for_errors(limits);
    clauses.iter_mut().try_for_each(|Clause { head, body, variables, .. }| {
        Cases { budget, types: variables, span: head.span }.count_overflows(body, relations)
    })
}

impl Cases<'_> {
    fn count_overflows(&mut self, body: &mut Vec<Literal>, relations: &[Relation]) -> Result<(), Problem> {
        if !body.iter().any(|literal| matches!(literal, Literal::Aggregate(_))) {
            return Ok(());
        }
        for mut literal in std::mem::take(body) {
            if let Literal::Aggregate(aggregate) = &mut literal {
                self.count_overflows(&mut aggregate.body, relations)?;
                let counts = self.overflows_of(aggregate, relations)?;
                let added = terms(&counts);
                self.budget.spend(0, 4 * added, self.span)?;
                self.budget.hold(added, self.span)?;
                if added > MAX_TERMS {
                    return Err(Problem::new(
                        aggregate.span,
                        "this aggregate can overflow in too many ways for a `coalesce`",
                    )
                    .help("derive what is within it in a relation of its own"));
                }
                body.extend(counts);
            }
            body.push(literal);
        }
        Ok(())
    }

    /// The counts of an aggregate that is caught, and the equation that now gives its fault.
    fn overflows_of(&mut self, aggregate: &mut Aggregate, relations: &[Relation]) -> Result<Vec<Literal>, Problem> {
        let Some(whole) = aggregate.fault() else { return Ok(Vec::new()) };
        let (mut literals, mut faults, span) = (Vec::new(), Vec::new(), aggregate.span);
        for case in self.within(aggregate)? {
            let mut count =
                Aggregate::count(self.fresh(Type::Number), self.body_of(case, relations), Purpose::Faults, span);
            let mut mentioned = Variables::new();
            count.body.iter().for_each(|literal| literal.visit_shared_variables(&mut |it| _ = mentioned.insert(it)));
            (count.group, count.unneeded) = (&aggregate.group & &mentioned, aggregate.needed_where());
            let [none, overflow] = [0, Fault::Overflow as i64].map(|it| Expression::number(it, span));
            let fault = self.fresh(Type::Number);
            let number = Expression::apply(Functor::IfZero, [Expression::of(count.result, span), none, overflow]);
            literals.extend([Literal::Aggregate(Box::new(count)), Literal::define(fault, number)]);
            faults.push(Expression::of(fault, span));
        }
        if !faults.is_empty() {
            let own = self.fresh(Type::Number);
            aggregate.purpose = Purpose::Caught(own);
            aggregate.whole_fault.get_or_insert(whole);
            faults.push(Expression::of(own, span));
            literals.extend(first_of(faults).map(|first| Literal::define(whole, first)));
        }
        Ok(literals)
    }

    /// A body that holds where a case does.
    fn body_of(&mut self, Case { mut literals, sums, overflows, .. }: Case, relations: &[Relation]) -> Vec<Literal> {
        for literal in &mut literals {
            if let Literal::Present(atom) = literal {
                let columns = atom.arguments.iter_mut().zip(&relations[atom.relation.0].columns);
                for (argument, column) in columns.filter(|(it, _)| it.is_none()) {
                    *argument = Some(Expression::of(self.fresh(column.kind), atom.span));
                }
            }
        }
        for sum in sums {
            let (result, fault) = (self.fresh(Type::Number), self.fresh(Type::Number));
            let overflowed = Literal::define(fault, Expression::number(sum.lack(), sum.span));
            let caught = Aggregate { result, purpose: Purpose::Caught(fault), ..sum };
            literals.extend([Literal::Aggregate(Box::new(caught)), overflowed]);
        }
        [literals, overflows].concat()
    }

    fn fresh(&mut self, kind: Type) -> Variable {
        self.types.push(kind);
        Variable(self.types.len() - 1)
    }
}

fn terms(literals: &[Literal]) -> usize {
    let of_literal = |literal: &Literal| match literal {
        Literal::Present(atom) | Literal::Absent(atom) => atom.arguments.iter().flatten().map(|it| it.sizes().0).sum(),
        Literal::Test(_, sides) => sides.iter().map(|it| it.sizes().0).sum(),
        Literal::Range(_, bounds) => bounds.iter().map(|it| it.sizes().0).sum(),
        Literal::Aggregate(aggregate) => aggregate.target.sizes().0 + terms(&aggregate.body),
    };
    literals.len() + literals.iter().map(of_literal).sum::<usize>()
}
