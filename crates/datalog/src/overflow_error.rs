//! The words of the error that a rule's overflow gives.

use cutwater_plan::RuleError;

use crate::{check::Clause, diagnostic::File, syntax};

/// The most that is quoted of a rule.
const QUOTED_BYTES: usize = 240;

pub(crate) fn overflow_error(relation: &str, clause: &Clause, files: &[File]) -> RuleError {
    let rule = syntax::on_one_line(&files[clause.rule.file as usize].text[clause.rule.bytes()]);
    let what = if clause.computes() { "number" } else { "sum" };
    let quoted = &rule[..rule.floor_char_boundary(QUOTED_BYTES)];
    let rest = if quoted.len() < rule.len() { " …" } else { "" };
    let message = format!("a {what} does not fit in 64 bits, in the rule `{quoted}{rest}`");
    RuleError { relation: relation.to_owned(), message }
}
