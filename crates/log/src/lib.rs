//! The replicated logs: one for each source, one for the registry of queries, and the cut log that orders them all.
//!
//! Other roles use them through four helpers, none of which does I/O of its own: a [`Client`] sends the requests of
//! [`protocol`], a [`Chain`] follows the cuts, a [`Reporter`] says how far its node has come, and [`registry`] reads the
//! rows of the registry's stream.

mod chain;
mod client;
mod dialer;
pub mod protocol;
pub mod registry;
mod report;
mod wire;

pub use chain::{Chain, Point};
pub use client::Client;
pub use dialer::Dialer;
pub use report::{Progress, Report, Reporter};
