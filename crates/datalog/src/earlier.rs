//! Stored rules to which earlier releases gave another meaning, as those before 0.6.0 enumerated a `range` outside its negation.
//!
//! They now have the present meaning, and flags such as [`Plan::negates_range`] say whose subscribers hold rows of the other. A few are no longer
//! accepted. A cluster that has such a program must open all the same, so the program compiles to one that fails, until a revision mends it.

use cutwater_plan::{Atom, Plan, RelationId, Rule, RuleError, Stratum};

use crate::{
    check::{self, Ranges, Role},
    diagnostic::{Diagnostics, File},
    lower,
    problem::Report,
    syntax,
};

/// As [`compile`](crate::compile), for a program that a cluster may have already.
pub fn compile(files: &[File]) -> Result<Plan, Diagnostics> {
    crate::compile(files).or_else(|errors| failing(files, &errors).ok_or(errors))
}

/// False of most texts whose meaning has not, and far cheaper than compiling.
pub fn may_have_changed(text: &str) -> bool {
    ["range", "json_each", "json_keys", "split", "coalesce", "param"].iter().any(|word| text.contains(word))
}

/// A plan with the relations that the program had, if it was accepted, and no rule but one that derives an error.
fn failing(files: &[File], errors: &Diagnostics) -> Option<Plan> {
    let mut report = Report::default();
    let text = syntax::parse(files, Role::Program.limits(), &mut report);
    let program = check::check(&text, Role::Program, Ranges::Enumerated, &mut report);
    let mut plan = lower::lower(Some(program).filter(|_| report.is_empty())?, Role::Program, files).ok()?;
    let (first, relation) = (errors.0.first()?, plan.outputs().next()?.1.name.clone());
    let message = format!(
        "a rule whose meaning has been corrected has to be changed: {}:{}: {}",
        first.file, first.line, first.message
    );
    let id = RelationId(plan.relations.len());
    plan.relations.push(RuleError::relation(&relation));
    let head = Atom { relation: id, terms: RuleError { relation, message }.terms(0) };
    let rules = vec![Rule { head, body: Vec::new(), variables: Vec::new(), origin: None }];
    plan.relations.iter_mut().for_each(|relation| relation.pruning = None);
    let strata = vec![Stratum { relations: vec![id], rules, recursive: false }];
    Some(Plan { strata, errors: Some(id), negates_range: true, changed_in_13: true, ..plan })
}
