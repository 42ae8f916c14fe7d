//! The language: rule text in, a checked and stratified [`Plan`] out.

mod diagnostic;
pub mod plan;
pub mod value;

pub use diagnostic::{Diagnostic, Diagnostics, File};
pub use plan::Plan;

/// Compiles a program, whose files are read as one.
pub fn compile(files: &[File]) -> Result<Plan, Diagnostics> {
    Err(Diagnostic::new(&files[0], 0..0, "rule text cannot be read yet").into())
}

/// The relations that a source's files declare, in order.
pub fn schema(files: &[File]) -> Result<Vec<plan::Relation>, Diagnostics> {
    compile(files).map(|plan| plan.relations)
}

/// Compiles a query. Its inputs are the views that it uses, and it has one output.
pub fn compile_query<'v>(text: &str, _views: &dyn Fn(&str) -> Option<&'v [plan::Column]>) -> Result<Plan, Diagnostics> {
    compile(&[File::new("query", text)])
}
