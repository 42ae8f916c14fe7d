//! Subsumptive rules. Only one form is taken: that which keeps the least or the greatest number of each group.
//!
//! It orders each group totally, so exactly one row is left, whichever came first.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_plan::{Extreme, RelationId, Subsumption, Test};
use cutwater_rows::Type;

use super::{declarations::Declarations, expansion};
use crate::{
    limits::Budget,
    problem::{Problem, Report, Span, counted},
    syntax::{Atom, Condition, Expression, Form, Rule},
};

/// The relations that have a subsumptive rule.
pub(crate) type Subsumptions = BTreeMap<RelationId, Subsumption>;

/// Checks the rule `worse <= better :- body.`, and notes what it says.
pub(super) fn add<'t>(
    rule: &Rule<'t>,
    better: &Atom<'t>,
    declarations: &mut Declarations<'t, '_>,
    budget: &mut Budget,
    subsumptions: &mut Subsumptions,
    report: &mut Report,
) -> Result<(), Problem> {
    let worse = &rule.heads[0];
    let Some(relation) = declarations.own_relation(worse.relation, report) else { return Ok(()) };
    let (name, columns) = (worse.relation.text, &declarations.relations[relation.0].columns);
    if better.relation.text != name {
        return Err(other_form(better.span, format!("this must be an atom of `{name}` too")));
    }
    if let Some(atom) = [worse, better].into_iter().find(|atom| atom.arguments.len() != columns.len()) {
        let message = format!("`{name}` has {}, not {}", counted(columns.len(), "column"), atom.arguments.len());
        return Err(Problem::new(atom.span, message));
    }
    let column = compared_column(worse, better)?;
    if columns[column].kind != Type::Number {
        return Err(other_form(worse.arguments[column].span, "this must be a number"));
    }

    let alternatives = expansion::alternatives(&rule.body, false, declarations.role.limits(), budget, worse.span)?;
    let best = match &alternatives[..] {
        [conditions] => best(conditions, [worse, better].map(|atom| variable(&atom.arguments[column]))),
        _ => None,
    };
    let label = "the body must be one comparison of the two numbers, with `<`, `<=`, `>` or `>=`";
    let subsumption = Subsumption { column, best: best.ok_or_else(|| other_form(worse.span.to(better.span), label))? };
    if *subsumptions.entry(relation).or_insert(subsumption) != subsumption {
        return Err(Problem::new(worse.span, format!("`{name}` has two different subsumptive rules"))
            .help("keep each extreme in a relation of its own"));
    }
    Ok(())
}

/// The one column in which the atoms differ. Each other column must have a variable of its own, the same in both.
fn compared_column(worse: &Atom, better: &Atom) -> Result<usize, Problem> {
    let (mut seen, mut compared) = (BTreeSet::new(), None);
    for (column, (a, b)) in worse.arguments.iter().zip(&better.arguments).enumerate() {
        let differs = variable(a) != variable(b);
        for argument in [a].into_iter().chain(differs.then_some(b)) {
            if !variable(argument).is_some_and(|name| seen.insert(name)) {
                return Err(other_form(argument.span, "this must be a variable that no other column has"));
            }
        }
        if differs && compared.replace(column).is_some() {
            return Err(other_form(b.span, "the atoms may differ in one column only"));
        }
    }
    compared.ok_or_else(|| other_form(better.span, "the atoms must differ in one column"))
}

/// Which number wins, if the conditions are one comparison of these two variables.
fn best(conditions: &[(&Condition, bool)], [worse, better]: [Option<&str>; 2]) -> Option<Extreme> {
    let [(Condition::Test(Test::Less | Test::LessOrEqual, sides), negated)] = conditions else { return None };
    let mut ascending = sides.each_ref().map(variable);
    if *negated {
        ascending.reverse();
    }
    let least = (ascending == [better, worse]).then_some(Extreme::Least);
    least.or((ascending == [worse, better]).then_some(Extreme::Greatest))
}

fn variable<'t>(expression: &Expression<'t>) -> Option<&'t str> {
    if let Form::Variable(name) = expression.form { Some(name) } else { None }
}

fn other_form(span: Span, label: impl Into<String>) -> Problem {
    Problem::new(span, "a subsumptive rule can only keep the least or the greatest number of each group")
        .label(label)
        .help("write `dist(v, a) <= dist(v, b) :- b <= a.`, and join with `dist` afterwards for any further columns")
}
