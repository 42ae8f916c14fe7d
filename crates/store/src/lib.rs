//! What delta rules keep in memory, and the threads that work on it. It knows nothing of rules, budgets or tenants.
//!
//! - [`table`] stores counted rows, as words, with their indexes.
//! - [`symbols`] interns the texts that those words stand for.
//! - [`image`] saves both, for a later process.
//! - [`parallel`] runs independent tasks side by side. No table and no join has threads of its own.

mod array;
pub mod buffer;
mod id_table;
mod ids;
pub mod image;
pub mod parallel;
pub mod symbols;
pub mod table;
mod ulimit;

pub use array::{Array, reserve};
pub use ulimit::set_ulimit;
