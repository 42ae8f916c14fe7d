//! How other roles use the logs. Each helper is a state machine that its role drives, and does no I/O of its own.
//!
//! A [`Client`] sends requests to the logs' leaders, a [`CutFollower`] follows the cut log, a [`Reporter`] says how far its
//! node has come, a [`Pinger`] finds out which gateways are healthy, and [`registry`] reads the rows of the registry's stream.

mod client;
pub mod cut_follower;
mod cut_history;
mod download;
mod pinger;
pub mod registry;
mod reporter;

pub use client::Client;
pub use cut_follower::{CutFollower, CutVector};
pub use download::Download;
pub use pinger::Pinger;
pub use reporter::Reporter;
