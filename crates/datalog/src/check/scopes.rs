//! Which variables of an aggregate are its own, which come from outside, and which it gives to the outside.
//!
//! The text does not say, so Soufflé's rules decide. A name that is also written in an enclosing scope is:
//! - a *witness*, if the aggregate is a `min` or `max` that grounds it, and the enclosing scope does not;
//! - the aggregate's own all the same, if it is in the target and the aggregate grounds it, as in `x = min x : r(x)`,
//!   unless it is a parameter, which is a constant everywhere;
//! - otherwise part of the *group*.
//!
//! Every other name is the aggregate's own, and is given a new variable, so that two aggregates can use one name freely.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_plan::{Test, Variable};

use super::{Aggregate, Expression, Form, Literal, Purpose, expansion::Draft, faults};
use crate::{problem::Span, syntax::Name};

type Variables = BTreeSet<Variable>;

/// Fills in the group and the witnesses of every aggregate. Returns whether a target has a parameter that its body grounds.
pub(super) fn resolve(draft: &mut Draft<'_>) -> bool {
    let mut scopes = Scopes { names: &mut draft.names, parameters: &draft.parameters, spares_parameter: false };
    if draft.body.iter().any(|literal| matches!(literal, Literal::Aggregate(_))) {
        let mut written = Variables::new();
        draft.head.visit_variables(&mut adding_to(&mut written));
        resolve_scope(&mut draft.body, written, Variables::new(), &mut scopes);
    }
    scopes.spares_parameter
}

/// What the scopes of one clause share.
struct Scopes<'d, 't> {
    names: &'d mut Vec<Name<'t>>,
    parameters: &'d Variables,
    spares_parameter: bool,
}

/// `visible` are the variables of this scope that the body may not mention; `given` are those grounded from outside.
fn resolve_scope(body: &mut Vec<Literal>, mut visible: Variables, given: Variables, scopes: &mut Scopes) {
    for literal in body.iter() {
        literal.visit_variables(&mut adding_to(&mut visible));
    }
    let grounded = grounded(body, given);
    let mut equations = Vec::new();
    for literal in &mut *body {
        if let Literal::Aggregate(aggregate) = literal {
            resolve_aggregate(aggregate, &visible, &grounded, scopes);
            // Witnesses need the aggregate's rows, wherever its result stands.
            if let Some(fault) = aggregate.fault().filter(|_| !aggregate.witnesses.is_empty()) {
                aggregate.purpose = Purpose::Plain;
                equations.push(Literal::define(fault, Expression::number(0, aggregate.span)));
            }
            equations.extend(lift_keys(aggregate, scopes.names));
            // A name may have been lifted out, or taken for its own by an aggregate further in.
            aggregate.group = &mentioned(aggregate) & &aggregate.group;
        }
    }
    body.extend(equations);
}

fn resolve_aggregate(aggregate: &mut Aggregate, visible: &Variables, outside: &Variables, scopes: &mut Scopes) {
    let mut targets = Variables::new();
    aggregate.target.visit_variables(&mut adding_to(&mut targets));
    let shared = &mentioned(aggregate) & visible;
    let given = &shared & outside;
    if !targets.is_disjoint(scopes.parameters) {
        scopes.spares_parameter |=
            !(&targets & scopes.parameters).is_disjoint(&grounded_within(aggregate, &given - &targets));
        targets = &targets - scopes.parameters;
    }
    let shadowed = &targets & &grounded_within(aggregate, &given - &targets);
    let offered = if aggregate.summary.selects() { grounded_within(aggregate, given) } else { Variables::new() };
    let is_witness = |variable| offered.contains(variable) && !outside.contains(variable);
    let is_own = |variable| is_witness(variable) || shadowed.contains(variable);
    let group: Variables = shared.iter().filter(|variable| !is_own(variable)).copied().collect();

    let (mut renamed, names) = (BTreeMap::new(), &mut *scopes.names);
    visit_within(aggregate, &mut |variable, span| {
        if !group.contains(variable) && !names[variable.0].text.is_empty() {
            *variable = *renamed.entry(*variable).or_insert_with(|| {
                names.push(Name { span, ..names[variable.0] });
                Variable(names.len() - 1)
            });
        }
    });
    let witnesses = shared.iter().filter(|variable| is_witness(variable));
    aggregate.witnesses = witnesses.map(|outer| (renamed[outer], *outer)).collect();

    let mut written = group.clone();
    written.extend(aggregate.witnesses.iter().map(|(own, _)| own));
    aggregate.target.visit_variables(&mut adding_to(&mut written));
    resolve_scope(&mut aggregate.body, written, group.clone(), scopes);
    aggregate.group = group;
}

/// In `sum w : { item(i + 1, w) }`, makes `i + 1` a variable of the group. Returns the equations that compute them.
/// The fault of a caught aggregate comes to include theirs.
fn lift_keys(aggregate: &mut Aggregate, names: &mut Vec<Name<'_>>) -> Vec<Literal> {
    let mut fresh = |span| {
        names.push(Name { text: "", span });
        Variable(names.len() - 1)
    };
    let (mut equations, mut faults, caught) = (Vec::new(), Vec::new(), aggregate.fault());
    for literal in &mut aggregate.body {
        let Literal::Present(atom) = literal else { continue };
        for argument in atom.arguments.iter_mut().flatten() {
            if matches!(argument.form, Form::Apply(..)) && argument.all_variables(|it| aggregate.group.contains(&it)) {
                let key = Expression::of(fresh(argument.span), argument.span);
                aggregate.group.extend(key.variable());
                let mut value = std::mem::replace(argument, key.clone());
                if caught.is_some() {
                    faults.extend(value.fault());
                    value = value.total();
                }
                equations.push(Literal::Test(Test::Equal, [value, key]));
            }
        }
    }
    if let Some(whole) = caught.filter(|_| !faults.is_empty()) {
        let own = fresh(aggregate.span);
        (aggregate.purpose, aggregate.whole_fault) = (Purpose::Caught(own), Some(whole));
        faults.push(Expression::of(own, aggregate.span));
        equations.extend(faults::first_of(faults).map(|first| Literal::define(whole, first)));
    }
    equations
}

/// What a body grounds, if each of its aggregates has a result and none has witnesses.
fn grounded(body: &[Literal], mut grounded: Variables) -> Variables {
    loop {
        let before = grounded.len();
        for literal in body {
            let known = |expression: &Expression| expression.all_variables(|variable| grounded.contains(&variable));
            match literal {
                Literal::Present(atom) => {
                    grounded.extend(atom.arguments.iter().flatten().flat_map(Expression::variable))
                }
                Literal::Test(Test::Equal, [a, b]) if known(a) => grounded.extend(b.variable()),
                Literal::Test(Test::Equal, [a, b]) if known(b) => grounded.extend(a.variable()),
                Literal::Range(result, arguments) if arguments.iter().all(known) => {
                    grounded.insert(*result);
                }
                Literal::Aggregate(aggregate) => {
                    grounded.extend(aggregate.fault().into_iter().chain([aggregate.result]));
                }
                _ => {}
            }
        }
        if grounded.len() == before {
            return grounded;
        }
    }
}

/// What an aggregate's body grounds, with whatever the aggregates further in may offer as witnesses.
fn grounded_within(aggregate: &Aggregate, given: Variables) -> Variables {
    let mut known = grounded(&aggregate.body, given);
    for literal in &aggregate.body {
        match literal {
            Literal::Aggregate(inner) if inner.summary.selects() => known = grounded_within(inner, known),
            _ => {}
        }
    }
    grounded(&aggregate.body, known)
}

fn mentioned(aggregate: &mut Aggregate) -> Variables {
    let mut mentioned = Variables::new();
    visit_within(aggregate, &mut |variable, _| {
        mentioned.insert(*variable);
    });
    mentioned
}

/// A visitor that gathers the variables that it is shown.
fn adding_to(variables: &mut Variables) -> impl FnMut(Variable) {
    |variable| {
        variables.insert(variable);
    }
}

/// Visits each variable in the expressions of an aggregate, however deep.
fn visit_within(aggregate: &mut Aggregate, visit: &mut impl FnMut(&mut Variable, Span)) {
    visit_expression(&mut aggregate.target, visit);
    for literal in &mut aggregate.body {
        let mut each = |expression| visit_expression(expression, visit);
        match literal {
            Literal::Present(atom) | Literal::Absent(atom) => atom.arguments.iter_mut().flatten().for_each(&mut each),
            Literal::Test(_, sides) => sides.iter_mut().for_each(&mut each),
            Literal::Range(_, arguments) => arguments.iter_mut().for_each(&mut each),
            Literal::Aggregate(inner) => visit_within(inner, visit),
        }
    }
}

fn visit_expression(expression: &mut Expression, visit: &mut impl FnMut(&mut Variable, Span)) {
    match &mut expression.form {
        Form::Variable(variable) => visit(variable, expression.span),
        Form::Constant(_) => {}
        Form::Apply(_, arguments) => arguments.iter_mut().for_each(|argument| visit_expression(argument, visit)),
    }
}
