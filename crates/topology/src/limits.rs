//! Limits: how much one node takes on, whoever asks.
//!
//! Each is a fixed number, and a request is checked against it once, as it comes in. A node that is at one refuses with `503`
//! or holds its senders back, and goes on by itself when there is room. What one tenant may use is in [`Quotas`](crate::Quotas).
//! docs/limits.md lists both.
//!
//! Every role finds these in [`Network::limits`](crate::Network::limits). Tests and the simulation put small ones there, so as to
//! reach every limit with little data.

use std::time::Duration;

/// A node's capacities and thresholds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    // A gateway.
    /// Open connections, if it may open as many files. Three quarters of them may be streams.
    pub gateway_connections: usize,
    /// A connection that has been without a good token for this long is closed.
    pub token_deadline: Duration,
    /// Bytes of large bodies, from their first byte until they are answered. Further ones wait in their sockets.
    pub gateway_body_bytes: usize,
    /// The same for one source.
    pub source_body_bytes: usize,
    /// Bytes of the symbols of a row that is inserted. With 1,024 columns, what rules make of such rows still fits a record.
    pub row_bytes: usize,

    // Programs and queries.
    /// A task of more work than this, in the units of the quota, is divided among threads, in turns of this much.
    /// As many bytes of one view and cut go into a tenant's tables without waiting for its other views.
    pub large_step_work: usize,
    /// The work that any program may do for one cut. One that has more bytes of `memory` may do a unit for each.
    pub program_work: u64,
    /// A tenant whose part of one cut takes a program more than this work, and more than this time, is evaluated apart from the others.
    pub tenant_turn_work: u64,
    /// That time, unless the program has its own.
    pub tenant_turn: Duration,

    // A query evaluator.
    /// How many tenants' queries are evaluated at once, apart from small changes. Each may be using up its quota of memory.
    pub evaluator_threads: usize,
    /// How many of the small changes that are due at once it evaluates on its own thread. The others go to those threads.
    pub evaluator_inline_tasks: usize,
    /// How far a tenant may be behind the streams and still hold the floor back.
    pub tenant_lag: Duration,
    /// How much of the tenants' backlogs stays in memory, and how much of their diffs. The rest goes to the disk.
    pub spool_bytes: usize,
    /// How much more of each stays there for a second or two after it has come.
    pub spool_burst_bytes: usize,
    /// The low watermark: with fewer bytes free on its disk, diffs stay in memory. It is above a log server's, which may
    /// share the disk.
    pub evaluator_free_bytes: u64,
    /// With more diffs than this in memory, it takes no more of the views.
    pub unspilled_bytes: usize,

    // A log server.
    /// With fewer bytes available on its disk, it refuses whatever would add to its logs.
    pub log_low_watermark: u64,
    /// How long a step of the floor waits for room to save its answers. Then their cursors expire.
    pub log_saving_grace: Duration,
    /// Bytes of all tenants' saved answers, which the registry keeps in memory. Beyond that, cursors expire.
    pub log_saved_answers: u64,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            // A gateway.
            gateway_connections: 100_000,
            token_deadline: Duration::from_secs(10),
            gateway_body_bytes: 320 << 20,
            source_body_bytes: 192 << 20,
            row_bytes: 1 << 20,

            // Programs and queries.
            large_step_work: 128 << 10,
            program_work: 1 << 29,
            tenant_turn_work: 25_000_000,
            tenant_turn: Duration::from_secs(1),

            // A query evaluator.
            evaluator_threads: 32,
            evaluator_inline_tasks: 128,
            tenant_lag: Duration::from_secs(300),
            spool_bytes: 8 << 20,
            spool_burst_bytes: 128 << 20,
            evaluator_free_bytes: 512 << 20,
            unspilled_bytes: 1 << 30,

            // A log server.
            log_low_watermark: 256 << 20,
            log_saving_grace: Duration::from_secs(30),
            log_saved_answers: 4 << 30,
        }
    }
}
