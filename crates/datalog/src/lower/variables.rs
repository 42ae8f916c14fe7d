//! Walks over the variables of flat literals.

use std::collections::BTreeSet;

use cutwater_plan::{Atom, Expression, Literal, Range, Term, Variable};
use petgraph::unionfind::UnionFind;

/// The variables of an expression.
pub(super) fn of_expression(expression: &Expression) -> Vec<Variable> {
    let mut variables = Vec::new();
    expression.visit_variables(&mut |variable| variables.push(variable));
    variables
}

/// Whether an expression has variables, and only these.
pub(super) fn within(expression: &Expression, allowed: &BTreeSet<Variable>) -> bool {
    let used = of_expression(expression);
    !used.is_empty() && used.iter().all(|variable| allowed.contains(variable))
}

/// How often each of `count` variables is mentioned.
pub(super) fn mentions(body: &[Literal], count: usize) -> Vec<u32> {
    let mut mentions = vec![0; count];
    for literal in body.iter() {
        literal.visit_variables(&mut |variable| mentions[variable.0] += 1);
    }
    mentions
}

/// Literals that chains of shared variables link.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Part {
    /// Linked to the wanted variables.
    Wanted,
    Other(usize),
}

/// The part that each literal is in, if it has a variable.
pub(super) fn parts_of(body: &[Literal], wanted: &[Variable], count: usize) -> Vec<Option<Part>> {
    let mut linked = UnionFind::<usize>::new(count + 1);
    for variable in wanted.iter() {
        linked.union(variable.0, count);
    }
    let link = |literal: &Literal| {
        let mut first = None;
        literal.visit_variables(&mut |variable| {
            linked.union(variable.0, *first.get_or_insert(variable.0));
        });
        first
    };
    let firsts: Vec<_> = body.iter().map(link).collect();
    let part = |first| if linked.equiv(first, count) { Part::Wanted } else { Part::Other(linked.find(first)) };
    firsts.into_iter().map(|first| first.map(part)).collect()
}

pub(super) fn substitute_atom(atom: &mut Atom, replacement: &mut impl FnMut(Variable) -> Term) {
    for term in &mut atom.terms {
        if let Term::Variable(variable) = term {
            *term = replacement(*variable);
        }
    }
}

/// Replaces every variable. A result must stay a variable, and only an atom can take [`Term::Any`].
pub(super) fn substitute(literal: &mut Literal, replacement: &mut impl FnMut(Variable) -> Term) {
    let result = match literal {
        Literal::Present(atom) | Literal::Absent(atom) => return substitute_atom(atom, replacement),
        Literal::Test(_, a, b) => {
            substitute_expression(a, replacement);
            substitute_expression(b, replacement);
            return;
        }
        Literal::Let(variable, value) => {
            substitute_expression(value, replacement);
            variable
        }
        Literal::Range(Range { variable, from, to, step, .. }) => {
            for bound in [from, to].into_iter().chain(step) {
                substitute_expression(bound, replacement);
            }
            variable
        }
        Literal::Aggregate(aggregate) => {
            substitute_atom(&mut aggregate.atom, replacement);
            &mut aggregate.result
        }
    };
    let Term::Variable(replaced) = replacement(*result) else { unreachable!("a result stays a variable") };
    *result = replaced;
}

fn substitute_expression(expression: &mut Expression, replacement: &mut impl FnMut(Variable) -> Term) {
    match expression {
        Expression::Variable(variable) => {
            *expression = match replacement(*variable) {
                Term::Variable(variable) => Expression::Variable(variable),
                Term::Constant(constant) => Expression::Constant(constant),
                Term::Any => unreachable!("an expression needs a value"),
            }
        }
        Expression::Constant(_) => {}
        Expression::Apply(_, arguments) => arguments.iter_mut().for_each(|it| substitute_expression(it, replacement)),
    }
}
