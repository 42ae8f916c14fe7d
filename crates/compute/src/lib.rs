//! The roles that evaluate rules: copies of programs, query evaluators, and examiners.

mod deferral;
mod examiner;
mod program;
mod query;

pub use examiner::Examiner;
pub use program::ProgramNode;
pub use query::QueryEvaluator;
