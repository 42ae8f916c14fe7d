//! Slack: how much longer a node waits for its peers while hosts are crowded.
//!
//! The timeouts suit hosts with cores to spare. On crowded ones they expire though nothing has failed, and each probe, change of
//! copy and election adds to the crowding. A process that dies closes its links, so only pauses and partitions are found by
//! timeouts, and only those cost more for the slack.
//!
//! A node has all of the slack or none. It has it for [`LASTS`] after each sign of crowding:
//!
//! - its process has started, as those of a whole cluster do together;
//! - one of its own turns was long, or a node of its host has [claimed](crate::Jobs::claim_cores) the cores. These show a large
//!   write or a storm at once;
//! - the cut log's leader has said that the cluster is crowded, which takes a second or two.

use std::time::Duration;

/// What is added to a timeout. A failover has two in a row: a silence, and a grace period.
pub const SLACK: Duration = Duration::from_millis(200);
/// For how long after a sign of crowding. It bridges the lulls in a load, and those between a storm's stages.
pub const LASTS: Duration = Duration::from_secs(15);
