//! The id of a log entry. Those of sources, programs and views come with the topology.

use serde::{Deserialize, Serialize};

/// Identifies a log entry, and by Raft's log matching property (§5.3) all entries before it. Of two logs, the one whose
/// last entry has the greater id is the more up to date (§5.4.1).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EntryId {
    /// The term of the leader that made it.
    pub term: u64,
    /// Its index in the log, from 1.
    pub index: u64,
}
