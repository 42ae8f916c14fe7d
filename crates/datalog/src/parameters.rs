//! The parameters of a query, which `.param` declares. Each is a constant in every rule, and a read gives its value.
//!
//! A rule that names one gains an atom of [`ARGUMENTS`], which binds it. That is compiled as an input, so no stage assumes anything of its row.

use cutwater_plan::{
    Plan, Relation,
    goals::{ARGUMENTS, scanned_view},
};

use crate::{
    diagnostic::{Diagnostic, File},
    limits::QUERY,
    problem::{Problem, Report},
    syntax,
};

/// Whether a query that compiles has any. It only parses the text.
pub fn has_parameters(text: &str) -> bool {
    text.contains("param")
        && !syntax::parse(&[File::new("query", text)], &QUERY, &mut Report::default()).parameters.is_empty()
}

/// Whether a query with parameters spells `.param` in one piece. Up to format 12, the registry's entries took no notice of any other.
pub fn spells_parameters(text: &str) -> bool {
    text.contains(".param")
}

/// Says so if each read of a query goes through all of some view.
pub fn scan_warning(text: &str, plan: &Plan) -> Option<Diagnostic> {
    let (view, files, mut report) = (scanned_view(plan)?, [File::new("query", text)], Report::default());
    let (first, _) = *syntax::parse(&files, &QUERY, &mut Report::default()).parameters.first()?;
    let problem = Problem::new(first.span, format!("no parameter narrows the rows that each read takes of `{view}`"));
    report.add(
        problem
            .help("join that view on a parameter or on what one leads to, or leave it to a query without parameters"),
    );
    report.diagnostics(&files).0.pop().map(Diagnostic::into_warning)
}

/// Makes the arguments a relation without rules, since no view feeds it. A plan has it even if no rule needs it.
pub(crate) fn detach(mut plan: Plan, declared: &[Relation]) -> Plan {
    match plan.relations.iter_mut().find(|relation| relation.name == ARGUMENTS) {
        Some(arguments) => arguments.input = false,
        None => {
            let unused = declared.iter().find(|relation| relation.name == ARGUMENTS);
            plan.relations.extend(unused.map(|it| Relation { input: false, ..it.clone() }));
        }
    }
    plan
}
