//! Texts that could mean two things: an atom with the name of a built-in test and of a relation, or a `//` comment that
//! runs on over a carriage return. A constant that is no address counts as one too, as it cannot be what was meant.
//!
//! New rules are refused if they have one. But earlier versions took them, and what a cluster has stored must not change its
//! answers without a diff. So they still compile: `contains` and `match` as the tests that they always were, and a program's
//! `cidr_contains` as its relation, which it was before there was such a test. A query with that atom does not compile, as
//! nothing says which version it was written for.

use crate::{
    diagnostic::{Diagnostic, Diagnostics, File},
    limits::{self, Limits},
    lints,
    problem::{Problem, Report},
    syntax::{self, Name, Text},
};

/// The one name that has been a relation's in one version and a test's in another.
const CIDR_CONTAINS: &str = "cidr_contains";

/// Whether a relation of this name cannot be used in a body.
pub fn is_test(name: &str) -> bool {
    syntax::test_named(name).is_some()
}

/// Refuses a program with an ambiguous atom.
pub fn check_program(files: &[File]) -> Result<(), Diagnostics> {
    check(files, &limits::PROGRAM, lints::bad_addresses, is_declared)
}

/// Refuses a query with an ambiguous atom or comment.
pub fn check_query(text: &str, is_view: impl Fn(&str) -> bool) -> Result<(), Diagnostics> {
    let file = File::new("query", text);
    check_comments(&file)?;
    check_parameters(&file)?;
    check(&[file], &limits::QUERY, lints::bad_addresses, |text, name| is_declared(text, name) || is_view(name))
}

/// Refuses parameters of which subscriptions would [take no notice](crate::spells_parameters).
fn check_parameters(file: &File) -> Result<(), Diagnostics> {
    if crate::spells_parameters(&file.text) || !crate::has_parameters(&file.text) {
        return Ok(());
    }
    let text = syntax::parse(std::slice::from_ref(file), &limits::QUERY, &mut Report::default());
    let error = Diagnostic::new(file, text.parameters[0].0.span.bytes(), "`.param` is written as one word");
    Err(error.with_help("take out what stands between the dot and `param`").into())
}

/// Refuses a file in which a comment would swallow what an editor shows as the next lines.
pub fn check_comments(file: &File) -> Result<(), Diagnostics> {
    let Some(at) = syntax::return_in_comment(&file.text) else { return Ok(()) };
    let error =
        Diagnostic::new(file, at..at, "this line ends in a carriage return alone, which does not end its comment");
    Err(error.with_help("save the file with LF or CR LF at the ends of its lines").into())
}

/// Refuses a program that version 0.2.0 gave another meaning than this one does.
pub fn check_as_in_0_2(files: &[File]) -> Result<(), Diagnostics> {
    check(files, &limits::PROGRAM, |_, _| (), |text, name| name == CIDR_CONTAINS && is_declared(text, name))
}

fn check(
    files: &[File],
    limits: &'static Limits,
    lint: fn(&Text<'_>, &mut Report),
    is_relation: impl Fn(&Text<'_>, &str) -> bool,
) -> Result<(), Diagnostics> {
    // Whatever else is wrong is for the compiler to say.
    let (mut text, mut report) = (syntax::parse(files, limits, &mut Report::default()), Report::default());
    let mut tests = std::mem::take(&mut text.tests);
    tests.sort_by_key(|test| test.text);
    for uses in tests.chunk_by(|a, b| a.text == b.text).filter(|uses| is_relation(&text, uses[0].text)) {
        uses.iter().for_each(|&test| report.add(problem(test)));
    }
    lint(&text, &mut report);
    if report.is_empty() { Ok(()) } else { Err(report.diagnostics(files)) }
}

fn is_declared(text: &Text<'_>, name: &str) -> bool {
    text.relations.iter().flat_map(|declaration| &declaration.names).any(|declared| declared.text == name)
}

pub(crate) fn problem(test: Name<'_>) -> Problem {
    Problem::new(test.span, format!("`{}` is a built-in test, and also the name of a relation", test.text))
        .label("this could mean either")
        .help("give the relation or the view another name; a program's input may have another than its source gives it")
}
