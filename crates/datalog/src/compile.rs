//! Runs the stages, for programs, queries and schemas.

use cutwater_plan::{self as plan, Plan};

use crate::{
    ambiguity,
    check::{self, Ranges, Role},
    diagnostic::{Diagnostic, Diagnostics, File},
    limits, lints, lower,
    problem::Report,
    syntax,
    transfer::{Direction, Transfer},
};

/// Compiles a program, whose files are read as one.
pub fn compile(files: &[File]) -> Result<Plan, Diagnostics> {
    compile_as(Role::Program, files).map(|(plan, _)| plan)
}

/// The same for a program that no cluster has yet, which has lower limits.
pub fn compile_new(files: &[File]) -> Result<Plan, Diagnostics> {
    check_length(files)?;
    compile_as(Role::NewProgram, files).map(|(plan, _)| plan)
}

/// Refuses the files of a new program or schema if they are too long to parse. It takes no memory.
pub fn check_length(files: &[File]) -> Result<(), Diagnostics> {
    let mut spans = files.iter().flat_map(|file| syntax::token_spans(&file.text).map(move |bytes| (file, bytes)));
    let Some((file, bytes)) = spans.nth(limits::MAX_NEW_TOKENS) else { return Ok(()) };
    let message = format!("the text has more than {} names, values and punctuation marks", limits::MAX_NEW_TOKENS);
    Err(Diagnostic::new(file, bytes, message).with_help("put rows in a source, or divide the program").into())
}

/// Compiles a program that runs alone, as under Soufflé, and says which files it reads and writes. An input that no
/// output needs is not read.
pub fn compile_standalone(files: &[File]) -> Result<(Plan, Vec<Transfer>), Diagnostics> {
    files.iter().try_for_each(ambiguity::check_comments)?;
    ambiguity::check_program(files)?;
    let (plan, mut transfers) = compile_as(Role::Standalone, files)?;
    let is_read = |transfer: &Transfer| plan.inputs().any(|(_, input)| input.name == transfer.relation);
    transfers.retain(|transfer| transfer.direction != Direction::Input || is_read(transfer));
    Ok((plan, transfers))
}

/// Compiles a query. Its inputs are the views that it uses, and it has one output.
pub fn compile_query<'v>(text: &str, views: &dyn Fn(&str) -> Option<&'v [plan::Column]>) -> Result<Plan, Diagnostics> {
    let views = |name: &str| views(name).map(<[_]>::to_vec);
    compile_as(Role::Query(&views), &[File::new("query", text)]).map(|(plan, _)| plan)
}

/// The columns of the answer of a query that once compiled. They are as it declares them, whatever has become of its views.
pub fn query_columns(text: &str) -> Vec<plan::Column> {
    declared(text).filter(|relation| relation.output).flat_map(|output| output.columns).collect()
}

/// The same for its parameters.
pub fn query_parameters(text: &str) -> Vec<plan::Column> {
    declared(text).filter(|relation| relation.name == plan::goals::ARGUMENTS).flat_map(|it| it.columns).collect()
}

fn declared(query: &str) -> impl Iterator<Item = plan::Relation> + use<> {
    let report = &mut Report::default();
    let files = [File::new("query", query)];
    let mut text = syntax::parse(&files, &limits::QUERY, report);
    text.rules.clear();
    check::check(&text, Role::Query(&|_| None), Ranges::Whole, report).relations.into_iter()
}

/// With how many columns a query reads each relation. It only parses the text.
pub fn query_arities(text: &str) -> std::collections::BTreeMap<String, usize> {
    lints::arities(&syntax::parse(&[File::new("query", text)], &limits::QUERY, &mut Report::default()))
}

/// The relations that a source's files declare, in order. Anything else in the files must be free of errors.
pub fn schema(files: &[File]) -> Result<Vec<plan::Relation>, Diagnostics> {
    checked(Role::Program, files).map(|program| program.relations)
}

/// The same for a source that no cluster has yet.
pub fn new_schema(files: &[File]) -> Result<Vec<plan::Relation>, Diagnostics> {
    check_length(files)?;
    checked(Role::NewProgram, files).map(|program| program.relations)
}

/// What is doubtful in a new program that compiles: each computation in a recursion that nothing bounds, and the slips of `lints`.
pub fn warnings(files: &[File]) -> Vec<Diagnostic> {
    let Ok(program) = check_length(files).and_then(|()| checked(Role::NewProgram, files)) else { return Vec::new() };
    with_lints(files, &limits::PROGRAM, check::warnings(&program))
}

/// Those slips in a query that compiles.
pub fn query_warnings(text: &str) -> Vec<Diagnostic> {
    with_lints(&[File::new("query", text)], &limits::QUERY, Report::default())
}

fn with_lints(files: &[File], limits: &'static limits::Limits, mut report: Report) -> Vec<Diagnostic> {
    let text = syntax::parse(files, limits, &mut Report::default());
    lints::single_variables(&text, &mut report);
    lints::doubtful_constants(&text, &mut report);
    lints::unescaped_keys(&text, &mut report);
    report.diagnostics(files).0.into_iter().map(Diagnostic::into_warning).collect()
}

pub(crate) fn checked(role: Role<'_>, files: &[File]) -> Result<check::Program, Diagnostics> {
    checked_with_holes(role, files, &[])
}

pub(crate) fn checked_with_holes(role: Role<'_>, files: &[File], holes: &[u32]) -> Result<check::Program, Diagnostics> {
    let mut report = Report::default();
    let text = syntax::parse_with_holes(files, holes, role.limits(), &mut report);
    let mut program = check::check(&text, role, Ranges::Whole, &mut report);
    drop(text);
    if report.is_empty() {
        lower::caught::count_overflows(&mut program, role.limits()).unwrap_or_else(|problem| report.add(problem));
    }
    if report.is_empty() { Ok(program) } else { Err(report.diagnostics(files)) }
}

fn compile_as(role: Role<'_>, files: &[File]) -> Result<(Plan, Vec<Transfer>), Diagnostics> {
    let mut program = checked(role, files)?;
    let transfers = std::mem::take(&mut program.transfers);
    let plan = lower::lower(program, role, files).map_err(|report| report.diagnostics(files))?;
    Ok((plan, transfers))
}
