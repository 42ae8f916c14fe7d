//! The language: rule text in, a checked and stratified [`Plan`](cutwater_plan::Plan) out.
//!
//! Text passes through three stages. `syntax` reads it into a tree. `check` turns the tree into clauses whose names,
//! scopes and types are settled, and finds every error that the author can make. `lower` flattens and orders those
//! clauses for the evaluators. docs/language.md says what the text means.
//!
//! Tenants send text, so no stage recurses, loops or allocates beyond a named limit. The same text always gives the same
//! plan, as two copies of an evaluator must agree.

pub mod ambiguity;
mod check;
mod compile;
mod diagnostic;
pub mod earlier;
mod limits;
mod lints;
mod lower;
pub mod origin;
mod overflow_error;
mod parameters;
mod problem;
pub mod provenance;
pub mod query_tenancy;
pub mod random;
mod reads_time;
pub mod reference;
pub mod shape;
mod strata;
mod syntax;
pub mod transfer;

pub use compile::{
    check_length, compile, compile_new, compile_query, compile_standalone, new_schema, query_arities, query_columns,
    query_parameters, query_warnings, schema, warnings,
};
pub use diagnostic::{Diagnostic, Diagnostics, File};
pub use limits::{MAX_COLUMNS, MAX_QUERY_BYTES};
pub use parameters::{has_parameters, scan_warning, spells_parameters};
pub use reads_time::may_read_time;
