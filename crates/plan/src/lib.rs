//! Plans: flat, stratified rules, what their functors compute, and what follows from a plan alone.
//!
//! It knows no syntax. `cutwater-datalog` makes a [`Plan`] from a text, and the evaluators run one.

pub mod cidr;
pub mod clock;
mod decimal;
mod explain;
pub mod goals;
pub mod json;
mod plan;
pub mod preserved;
pub mod profile;
mod query_id;
mod ranked;
mod rule_error;
pub mod shared;
pub mod tenancy;
pub mod value;

pub use plan::*;
pub use query_id::QueryId;
pub use ranked::{RankedRows, Tables};
pub use rule_error::RuleError;
