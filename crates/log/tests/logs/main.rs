//! Log servers in the simulated world, seen as other nodes see them.
//!
//! `cluster`, `client` and `checker` are the harness. Besides what a test asserts, the checker checks every reply, cut
//! and delta.

mod absence;
mod admission;
mod archive;
mod batches;
mod checker;
mod checkpoints;
mod client;
mod cluster;
mod comparison;
mod continued;
mod cuts;
mod declarations;
mod elections;
mod files;
mod floor;
mod history;
mod identity;
mod moves;
mod parking;
mod pipelines;
mod random;
mod recover;
mod recovery;
mod registry;
mod resuming;
mod sleep;
mod slowness;
mod stories;
mod tenures;
mod throttles;
mod window;
mod writes;

use cutwater_protocol::{Mark, Position, log::Reply};

/// The reply to a write, as `Cluster::reply` gives it.
fn written(position: u64) -> Reply {
    Reply::Written(Position(position), Mark::NONE)
}
