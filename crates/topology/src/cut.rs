//! The cluster's notion of time. docs/model.md has the definitions.

use std::fmt;

use cutwater_plan::QueryId;
use serde::{Deserialize, Serialize};

/// How many of a source's transactions are included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position(pub u64);

/// A query exists from the first cut at which the registry has this position.
impl From<QueryId> for Position {
    fn from(id: QueryId) -> Position {
        Position(id.0)
    }
}

/// The number of one vector of positions. At cut 0 every source is at position 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Cut(pub u64);

impl Cut {
    /// The cut after this one.
    pub fn next(self) -> Cut {
        Cut(self.0 + 1)
    }

    /// The cut before this one, or cut 0.
    pub fn previous(self) -> Cut {
        Cut(self.0.saturating_sub(1))
    }
}

impl fmt::Display for Cut {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// One history of the logs, within which a cut's number always names the same rows.
///
/// A new cluster has a new epoch, and so has one that is restored from a backup or whose rows are repaired. The greater epoch is the
/// later, and whatever was derived in an earlier one is thrown away.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch {
    /// When it began, in milliseconds since 1970, but always after the epoch before it.
    pub began: u64,
    /// Tells it from the epochs of other clusters.
    pub nonce: u64,
}

impl Epoch {
    /// A short name, by which a client's `history` tells it from others. It is never 0.
    pub fn digest(self) -> u32 {
        ((self.began ^ self.nonce) as u32).max(1)
    }
}
