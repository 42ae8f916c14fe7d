//! Walks over the variables of flat literals.

use petgraph::unionfind::UnionFind;

use crate::plan::{Atom, Expression, Literal, Range, Term, Variable};

/// The literal's atom, its expressions, and the variable that it computes, as far as it has them.
fn pieces(literal: &Literal) -> (Option<&Atom>, [Option<&Expression>; 3], Option<Variable>) {
    match literal {
        Literal::Present(atom) | Literal::Absent(atom) => (Some(atom), [None; 3], None),
        Literal::Test(_, a, b) => (None, [Some(a), Some(b), None], None),
        Literal::Let(variable, value) => (None, [Some(value), None, None], Some(*variable)),
        Literal::Range(range) => {
            (None, [Some(&range.from), Some(&range.to), range.step.as_ref()], Some(range.variable))
        }
        Literal::Aggregate(aggregate) => (Some(&aggregate.atom), [None; 3], Some(aggregate.result)),
    }
}

/// The atom that the literal reads.
pub(super) fn atom(literal: &Literal) -> Option<&Atom> {
    pieces(literal).0
}

/// The variable that the literal computes.
pub(super) fn result(literal: &Literal) -> Option<Variable> {
    pieces(literal).2
}

/// How many terms and operators the literal has.
pub(super) fn size(literal: &Literal) -> usize {
    fn nodes(expression: &Expression) -> usize {
        1 + if let Expression::Apply(_, arguments) = expression { arguments.iter().map(nodes).sum() } else { 0 }
    }
    let (atom, expressions, _) = pieces(literal);
    1 + atom.map_or(0, |atom| atom.terms.len()) + expressions.into_iter().flatten().map(nodes).sum::<usize>()
}

pub(super) fn of_atom(atom: &Atom) -> impl Iterator<Item = Variable> {
    atom.terms.iter().filter_map(|term| if let Term::Variable(variable) = term { Some(*variable) } else { None })
}

/// The variables of an expression.
pub(super) fn of_expression(expression: &Expression) -> Vec<Variable> {
    let mut variables = Vec::new();
    visit_expression(expression, &mut |variable| variables.push(variable));
    variables
}

pub(super) fn visit_expression(expression: &Expression, visit: &mut impl FnMut(Variable)) {
    match expression {
        Expression::Variable(variable) => visit(*variable),
        Expression::Constant(_) => {}
        Expression::Apply(_, arguments) => arguments.iter().for_each(|argument| visit_expression(argument, visit)),
    }
}

/// Visits every mention of a variable but the literal's result.
pub(super) fn visit_operands(literal: &Literal, visit: &mut impl FnMut(Variable)) {
    let (atom, expressions, _) = pieces(literal);
    atom.into_iter().flat_map(of_atom).for_each(&mut *visit);
    for expression in expressions.into_iter().flatten() {
        visit_expression(expression, visit);
    }
}

/// Visits every mention of a variable.
pub(super) fn visit(literal: &Literal, visit: &mut impl FnMut(Variable)) {
    visit_operands(literal, visit);
    if let Some(result) = result(literal) {
        visit(result);
    }
}

/// How often each of `count` variables is mentioned.
pub(super) fn mentions(body: &[Literal], count: usize) -> Vec<u32> {
    let mut mentions = vec![0; count];
    for literal in body.iter() {
        visit(literal, &mut |variable| mentions[variable.0] += 1);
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
    let link = |literal| {
        let mut first = None;
        visit(literal, &mut |variable| {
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
        Literal::Range(Range { variable, from, to, step }) => {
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
