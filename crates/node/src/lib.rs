//! The roles that evaluate rules, and the protocol by which gateways watch queries.

mod program;
pub mod watch;

pub use program::ProgramNode;
