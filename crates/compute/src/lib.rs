//! The roles that evaluate rules: copies of programs, and query evaluators.

mod deferral;
mod program;
mod query;

pub use program::ProgramNode;
pub use query::QueryEvaluator;
