//! The roles that evaluate rules, and the protocol by which gateways watch queries.

pub mod watch;
