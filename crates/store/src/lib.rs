//! What delta rules keep in memory, and the threads that work on it. It knows nothing of rules, budgets or tenants.
//!
//! - [`table`] stores counted rows, as words, with their indexes.
//! - [`symbols`] interns the texts that those words stand for.
//! - [`parallel`] divides a large task in a way that does not depend on the threads.

pub mod parallel;
pub mod symbols;
pub mod table;
mod ulimit;

pub use ulimit::set_ulimit;
