//! Admission control: each subject has fixed quotas, the gateway has fixed capacities, and a request is checked against both
//! once, as it comes in. After that only credit holds it back. docs/limits.md lists the numbers.
//!
//! ```text
//!   accept ──▶ ConnectionLimiter ──▶ a valid token ─────▶ Account ──▶ handler
//!              (the gateway's cap)   (within a deadline)  (connections, request rate, streams, bodies)
//! ```
//!
//! Nothing that has been admitted is evicted for a newcomer, and no limit depends on what other subjects are doing. Floods are
//! left to a proxy. Every refusal names its limit.

mod account;
mod body;
mod connection;
mod rate;

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use cutwater_topology::{Layout, Limits, NodeKind};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub(super) use self::{
    account::{Account, Accounts, Window},
    connection::{Connection, ConnectionLimiter},
};
use crate::role::EXAMINER_LINKS;

/// A gateway may have three links to a node (requests, cuts and reports), and each takes two files while it is dialed.
const FILES_PER_PEER: usize = 6;
/// For its threads' event queues, its port, lookups of names, and a connection that is being refused.
const OWN_FILES: usize = 64;
/// However few files there are, it takes this many connections.
const MIN_CONNECTIONS: usize = 32;
/// How many threads compile queries and parse large bodies.
const BLOCKING_THREADS: usize = 4;

/// How many connections a gateway takes: its limit, or what is left of `open_files` once its own needs are met.
fn max_connections(limits: &Limits, open_files: usize, layout: &Layout) -> usize {
    let peers = layout.nodes.values().filter(|node| matches!(node.kind, NodeKind::Log { .. } | NodeKind::Query { .. }));
    let files = open_files.saturating_sub(OWN_FILES + EXAMINER_LINKS + FILES_PER_PEER * peers.count());
    files.max(MIN_CONNECTIONS).min(limits.gateway_connections)
}

/// The capacity that all subjects of a gateway share.
struct Capacity {
    /// It follows the layout, as more nodes take more files.
    connections: AtomicUsize,
    /// It only counts.
    streams: Arc<Semaphore>,
    /// A permit for each byte.
    large_bodies: Semaphore,
    blocking_threads: Arc<Semaphore>,
}

impl Capacity {
    fn new(limits: &Limits, max_connections: usize) -> Capacity {
        Capacity {
            connections: max_connections.into(),
            streams: Semaphore::new(Semaphore::MAX_PERMITS).into(),
            large_bodies: Semaphore::new(limits.gateway_body_bytes),
            blocking_threads: Semaphore::new(BLOCKING_THREADS).into(),
        }
    }

    /// Streams last, so they must leave some connections to writers.
    fn admit_stream(&self) -> Option<OwnedSemaphorePermit> {
        let permit = self.streams.clone().try_acquire_owned().ok();
        let open = Semaphore::MAX_PERMITS - self.streams.available_permits();
        permit.filter(|_| open <= self.connections.load(Ordering::Relaxed) / 4 * 3)
    }
}
