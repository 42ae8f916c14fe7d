//! The ids of a log entry, of a leader's writes and of a cluster. Those of sources, programs and views come with the topology.

use serde::{Deserialize, Serialize};

use crate::Position;

/// Identifies a log entry, and by Raft's log matching property (§5.3) all entries before it. Of two logs, the one whose
/// last entry has the greater id is the more up to date (§5.4.1).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EntryId {
    /// The term of the leader that made it.
    pub term: u64,
    /// Its index in the log, from 1.
    pub index: u64,
}

impl EntryId {
    /// The bits of a term from this one on say which [move](cutwater_topology::LogMove) of its log it follows.
    pub const GENERATION_SHIFT: u32 = 32;

    /// That of the last move before it, or 0.
    pub fn generation(self) -> u64 {
        self.term >> Self::GENERATION_SHIFT
    }
}

/// The random id of the transactions that one leader of a source has written in one term.
///
/// A log that is put back uses its positions and its terms again, but not its marks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark(pub u32);

impl Mark {
    /// That of the position 0, and of what was written before format 10.
    pub const NONE: Mark = Mark(0);
}

/// The random id of a cluster's logs. Two clusters with one network, hosts and secret differ in it, as do two restores of a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl std::fmt::Display for ClusterId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// How far a log has come. An entry that changes nothing, such as a repeated write, takes an index but no position.
///
/// That of a cut may lie within a batch, at a [`Stop`](crate::Stop). It then names the batch's entry, and an earlier position than its last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Head {
    /// Its last entry.
    pub end: EntryId,
    /// That of its last change.
    pub position: Position,
    /// In a source, that under which the position was written.
    #[serde(default)]
    pub mark: Mark,
}

impl Head {
    /// A number that rises with each entry and with each transaction, and so orders the heads of one log.
    pub fn ordinal(&self) -> u64 {
        self.end.index + self.position.0
    }
}
