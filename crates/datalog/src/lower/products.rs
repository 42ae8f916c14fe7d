//! Removes the cross products that no join order avoids, by adding a relation.
//!
//! In `r(x) :- a(x), b(y), c(y)`, all that matters of `b` and `c` is whether they meet. That becomes a relation without
//! columns.
//!
//! In `r(x) :- a(x, g), b(g, y), c(y)`, all that matters of them is for which `g` they meet. That becomes a relation too,
//! which is no larger than `b`, or each `x` would be paired with each `y` of its `g`.
//!
//! In `a(x), b(y), x / 256 = y / 256`, there is a join, but only columns can be indexed.
//! So `b` is copied into a relation that has `y / 256` as a further column, and the rule joins with that.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_plan::{Atom, Expression, Literal, Test, Variable};
use cutwater_rows::Type;

use super::{
    Lowering, variables,
    variables::{Part, within},
};
use crate::problem::Problem;

/// A cross product that an equation then filters.
struct Product {
    /// The index of the atom that shares no variable with what comes before it.
    atom: usize,
    equation: usize,
    /// The side of the equation that is known before the atom, and the side that the atom alone decides.
    known: Expression,
    key: Expression,
}

/// An atom that has no variable of the head, with the literals that only filter it.
struct Branch {
    /// The atom's variables that the rest of the body has too, and those that only the filters have.
    shared: BTreeSet<Variable>,
    own: BTreeSet<Variable>,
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

    /// Replaces each branch of a body by the values for which it holds. Not in a query, which would then read all of a
    /// view where it needs a few keys.
    pub(super) fn detach_branches(&mut self, head: &Atom, body: &mut Vec<Literal>) -> Result<(), Problem> {
        while !self.is_query && body.len() > 2 {
            self.spend(body)?;
            let Some(Branch { shared, own }) = branch(head, body) else { break };
            let literals = body.extract_if(.., |literal| !literal.variables().is_disjoint(&own)).collect();
            let holds = self.add_relation("holds", &Vec::from_iter(shared));
            self.emit(holds.clone(), literals)?;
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
            Expression::Constant(constant) => constant.kind(),
            Expression::Apply(functor, arguments) => functor.result(self.type_of(&arguments[0])),
        }
    }
}

fn branch(head: &Atom, body: &[Literal]) -> Option<Branch> {
    let mentioned: Vec<_> = body.iter().map(Literal::variables).collect();
    body.iter().zip(&mentioned).find_map(|(literal, variables)| {
        if !matches!(literal, Literal::Present(_)) || head.variables().any(|it| variables.contains(&it)) {
            return None;
        }
        let others = mentioned.iter().filter(|other| !other.is_subset(variables));
        let shared: BTreeSet<_> = others.flat_map(|other| other.intersection(variables)).copied().collect();
        let own = variables - &shared;
        (!shared.is_empty() && !own.is_empty()).then_some(Branch { shared, own })
    })
}

fn product(body: &[Literal]) -> Option<Product> {
    if !body.iter().any(|literal| matches!(literal, Literal::Test(Test::Equal, ..))) {
        return None;
    }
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
