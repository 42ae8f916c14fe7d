//! Rewrites a join on `cidr_contains` as an equality join on prefixes, which every evaluator indexes from both sides.
//!
//! In `host(h, ip), route(block, hop), cidr_contains(block, ip)`, each side becomes a relation that has a row for each
//! of its keys (see `cidr`). The rule joins those on the key, and on any variables that they share, and then tests.

use std::collections::BTreeSet;

use cutwater_plan::{Atom, CidrSide, Constant, Expression, Functor, Length, Literal, Range, Test, Variable};
use cutwater_rows::Type;

use super::{
    Lowering, variables,
    variables::{Part, within},
};
use crate::problem::Problem;

/// One side of a join.
struct Side {
    role: CidrSide,
    argument: Expression,
    /// The places in the body of the literals that give the argument its values.
    literals: Vec<usize>,
}

impl Lowering<'_> {
    /// Gives one join of an ordered body its keys, if any needs them. The body must then be ordered again.
    pub(super) fn join_on_prefixes(&mut self, head: &Atom, body: &mut Vec<Literal>) -> Result<bool, Problem> {
        let Some(sides) = self.find_sides(body) else { return Ok(false) };
        let key = self.add_variable(Type::Number);
        let mut places: Vec<_> = body.drain(..).map(Some).collect();
        for Side { role, argument, literals } in sides {
            let mut keying: Vec<_> = literals.iter().filter_map(|&at| places[at].take()).collect();
            let own: BTreeSet<_> = keying.iter().flat_map(Literal::variables).collect();
            let needed = places.iter().flatten().flat_map(Literal::variables).chain(head.variables()).collect();
            let keyed = self.add_relation(
                "prefixes",
                &Vec::from_iter([&key].into_iter().chain(own.intersection(&needed)).copied()),
            );
            keying.extend(self.each_key(key, role, argument));
            self.prefixed.insert(keyed.relation);
            self.emit(keyed.clone(), keying)?;
            places[literals[0]] = Some(Literal::Present(keyed));
        }
        body.extend(places.into_iter().flatten());
        Ok(true)
    }

    /// The literals that bind `key` to each key of the argument.
    fn each_key(&mut self, key: Variable, role: CidrSide, argument: Expression) -> [Literal; 2] {
        let index = self.add_variable(Type::Number);
        let count = Expression::Apply(Functor::CidrKeyCount(role), vec![argument.clone()]);
        let value = Expression::Apply(Functor::CidrKey(role), vec![argument, Expression::Variable(index)]);
        [
            Literal::Range(Range {
                variable: index,
                from: Expression::Constant(Constant::Number(0)),
                to: count,
                step: None,
                length: Length::Any,
            }),
            Literal::Test(Test::Equal, Expression::Variable(key), value),
        ]
    }

    /// Looks for an atom that gives one argument of a test its values, when the other's are known already.
    fn find_sides(&self, body: &[Literal]) -> Option<[Side; 2]> {
        let test = |literal| match literal {
            &Literal::Test(Test::CidrContains, ref block, ref address) => {
                Some([(CidrSide::Block, block), (CidrSide::Address, address)])
            }
            _ => None,
        };
        let tests: Vec<_> = body.iter().filter_map(test).flat_map(|[a, b]| [[a, b], [b, a]]).collect();
        let mut bound = BTreeSet::new();
        for (at, literal) in body.iter().enumerate().take_while(|_| !tests.is_empty()) {
            if matches!(literal, Literal::Present(atom) if !self.prefixed.contains(&atom.relation)) {
                let (own, literals) = with_equations(body, at, &bound);
                let joins = |[(_, known), (_, new)]: &&[(_, &Expression); 2]| {
                    within(known, &bound) && !within(known, &own) && within(new, &own) && !within(new, &bound)
                };
                if let Some(&[known, new]) = tests.iter().find(joins) {
                    let parts = variables::parts_of(&body[..at], &variables::of_expression(known.1), self.types.len());
                    let linked = (0..at).filter(|&at| parts[at] == Some(Part::Wanted)).collect();
                    let side = |(role, argument): (_, &Expression), literals| Side {
                        role,
                        argument: argument.clone(),
                        literals,
                    };
                    return Some([side(known, linked), side(new, literals)]);
                }
            }
            bound.extend(literal.variables());
        }
        None
    }
}

/// The variables and the places of the atom at this place, and of the equations that compute new variables from it alone.
fn with_equations(body: &[Literal], atom: usize, bound: &BTreeSet<Variable>) -> (BTreeSet<Variable>, Vec<usize>) {
    let (mut own, mut places) = (body[atom].variables(), vec![atom]);
    for (at, literal) in body.iter().enumerate().skip(atom) {
        let Literal::Test(Test::Equal, a, b) = literal else { continue };
        for (defined, value) in [(a, b), (b, a)] {
            if let Expression::Variable(variable) = defined
                && !bound.contains(variable)
                && within(value, &own)
                && own.insert(*variable)
            {
                places.push(at);
            }
        }
    }
    (own, places)
}
