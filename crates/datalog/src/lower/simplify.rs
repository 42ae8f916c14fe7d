//! Rewrites of one flat rule that leave less for an evaluator to do.

use cutwater_plan::{Atom, Constant, Expression, Literal, Rule, Term, Test, Variable};
use cutwater_rows::Type;
use petgraph::unionfind::UnionFind;

use super::variables;

/// Makes variables that are equated into one, or into the constant that they equal, so that an index can serve them.
pub(super) fn unify(head: &mut Atom, body: &mut Vec<Literal>, count: usize) {
    if !body.iter().any(|literal| matches!(literal, Literal::Test(Test::Equal, ..))) {
        return;
    }
    let mut classes = UnionFind::<usize>::new(count);
    for literal in &*body {
        if let Literal::Test(Test::Equal, Expression::Variable(a), Expression::Variable(b)) = literal {
            classes.union(a.0, b.0);
        }
    }
    let mut constants: Vec<Option<Constant>> = vec![None; count];
    for literal in &*body {
        if let Literal::Test(Test::Equal, Expression::Variable(variable), Expression::Constant(constant))
        | Literal::Test(Test::Equal, Expression::Constant(constant), Expression::Variable(variable)) = literal
        {
            constants[classes.find(variable.0)] = Some(constant.clone());
        }
    }
    for result in body.iter().flat_map(Literal::result) {
        constants[classes.find(result.0)] = None;
    }
    let mut replacement = |variable: Variable| {
        let class = classes.find(variable.0);
        constants[class].clone().map_or(Term::Variable(Variable(class)), Term::Constant)
    };
    variables::substitute_atom(head, &mut replacement);
    for literal in body.iter_mut() {
        variables::substitute(literal, &mut replacement);
    }
    // An expression that is equated with itself may still have no value.
    body.retain(|it| !matches!(it, Literal::Test(Test::Equal, a, b) if a == b && !matches!(a, Expression::Apply(..))));
}

/// Drops repeated literals, and the variables that an atom binds for no one.
pub(super) fn drop_unused(head: &Atom, body: &mut Vec<Literal>, count: usize) {
    for index in (1..body.len()).rev() {
        if body[..index].contains(&body[index]) {
            body.remove(index);
        }
    }
    let mut mentions = variables::mentions(body, count);
    for variable in head.variables() {
        mentions[variable.0] += 1;
    }
    for literal in body {
        if let Literal::Present(atom) = literal {
            variables::substitute_atom(atom, &mut |it| {
                if mentions[it.0] == 1 { Term::Any } else { Term::Variable(it) }
            });
        }
    }
}

/// The rule of an ordered body. Its variables are numbered as they appear, so that rules which differ only in names are
/// equal, and an equation in which one appears first becomes a [`Literal::Let`].
pub(super) fn finish(mut head: Atom, mut body: Vec<Literal>, types: &[Type]) -> Rule {
    let mut numbers = vec![None; types.len()];
    let mut variables = Vec::new();
    for literal in &mut body {
        match &*literal {
            Literal::Test(Test::Equal, Expression::Variable(variable), value)
            | Literal::Test(Test::Equal, value, Expression::Variable(variable))
                if numbers[variable.0].is_none() =>
            {
                *literal = Literal::Let(*variable, value.clone());
            }
            _ => {}
        }
        variables::substitute(literal, &mut |variable| {
            Term::Variable(*numbers[variable.0].get_or_insert_with(|| {
                variables.push(types[variable.0]);
                Variable(variables.len() - 1)
            }))
        });
    }
    variables::substitute_atom(&mut head, &mut |variable| {
        Term::Variable(numbers[variable.0].expect("a grounded head"))
    });
    Rule { head, body, variables, origin: None }
}
