//! Cross products that no order avoids, but a further relation does.
//!
//! In `r(x) :- a(x), b(y), c(y)`, all that matters of `b` and `c` is whether they meet. That becomes a relation without
//! columns.
//!
//! In `a(x), b(y), x / 256 = y / 256`, there is a join, but only columns can be indexed.
//! So `b` is copied into a relation that has `y / 256` as a further column, and the rule joins with that.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_rows::Type;

use super::{
    Lowering,
    variables::{self, Part},
};
use crate::{
    plan::{Atom, Constant, Expression, Literal, Test},
    problem::Problem,
};

/// A cross product that an equation then filters.
struct Product {
    /// The index of the atom that shares no variable with what comes before it.
    atom: usize,
    equation: usize,
    /// The side of the equation that is known before the atom, and the side that the atom alone decides.
    known: Expression,
    key: Expression,
}

impl Lowering<'_> {
    /// Replaces each part of a body that shares no variable with the rest, or with the head, by whether it holds.
    pub(super) fn detach_conditions(&mut self, head: &Atom, body: &mut Vec<Literal>) -> Result<(), Problem> {
        if body.len() < 3 {
            return Ok(());
        }
        let parts = variables::parts_of(body, &Vec::from_iter(head.variables()), self.types.len());
        if parts.iter().flatten().min() == parts.iter().flatten().max() {
            return Ok(());
        }
        let mut detached = BTreeMap::<_, Vec<_>>::new();
        for (literal, part) in std::mem::take(body).into_iter().zip(parts) {
            match part {
                None | Some(Part::Wanted) => body.push(literal),
                Some(Part::Other(part)) => detached.entry(part).or_default().push(literal),
            }
        }
        for part in detached.into_values() {
            let holds = self.add_relation("holds", &[]);
            self.emit(holds.clone(), part)?;
            body.push(Literal::Present(holds));
        }
        Ok(())
    }

    /// Turns one cross product of an ordered body into a join, if it can. The body must then be ordered again.
    pub(super) fn join_on_computed_key(&mut self, body: &mut Vec<Literal>) -> Result<bool, Problem> {
        let Some(Product { atom, equation, known, key }) = product(body) else { return Ok(false) };
        body.remove(equation);
        let mut keying = vec![body.remove(atom)];
        let own: BTreeSet<_> = keying.iter().flat_map(Literal::atom).flat_map(Atom::variables).collect();
        let kind = self.type_of(&key);
        let key = self.name(key, kind, &mut keying);
        let keyed = self.add_relation("keyed", &Vec::from_iter([key].into_iter().chain(own)));
        self.emit(keyed.clone(), keying)?;
        body.splice(
            atom..atom,
            [Literal::Test(Test::Equal, Expression::Variable(key), known), Literal::Present(keyed)],
        );
        Ok(true)
    }

    fn type_of(&self, expression: &Expression) -> Type {
        match expression {
            Expression::Variable(variable) => self.types[variable.0],
            Expression::Constant(Constant::Number(_)) => Type::Number,
            Expression::Constant(Constant::Symbol(_)) => Type::Symbol,
            Expression::Apply(functor, arguments) => functor.result(self.type_of(&arguments[0])),
        }
    }
}

fn product(body: &[Literal]) -> Option<Product> {
    if !body.iter().any(|literal| matches!(literal, Literal::Test(Test::Equal, ..))) {
        return None;
    }
    let within = |side: &Expression, allowed: &BTreeSet<_>| {
        let used = variables::of_expression(side);
        !used.is_empty() && used.iter().all(|variable| allowed.contains(variable))
    };
    let mut bound = BTreeSet::new();
    for (atom, literal) in body.iter().enumerate() {
        let own = literal.variables();
        if matches!(literal, Literal::Present(_)) && own.is_disjoint(&bound) {
            for (equation, literal) in body.iter().enumerate().skip(atom) {
                let Literal::Test(Test::Equal, a, b) = literal else { continue };
                let fits = |&(known, key): &_| within(known, &bound) && within(key, &own);
                if let Some((known, key)) = [(a, b), (b, a)].into_iter().find(fits) {
                    return Some(Product { atom, equation, known: known.clone(), key: key.clone() });
                }
            }
        }
        bound.extend(own);
    }
    None
}
