//! A backup: the state of every log at one cut. A gateway collects it from the logs' leaders.
//!
//! ```text
//!   MAGIC   the format   a Header   for each of its logs: the pages of its state, and an empty page
//! ```
//!
//! All but the magic bytes are checksummed records. The pages are opaque here. This layout is part of the stored format.
//! The pages of a source that `recover` has found held have the entries since the hold began, beside the state.
//! Since format 9 a source that was only staged may have no pages. In any format it may be beyond the header's count.

use bytes::Bytes;
use cutwater_topology::{Cut, Epoch, Publisher, SourceId};
use serde::{Deserialize, Serialize};

use super::Tip;
use crate::Position;

/// How a backup begins.
pub const MAGIC: &[u8] = b"cutwater backup\n";

/// What a backup is of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// A random number, which tells it from every other backup.
    pub id: u64,
    /// Its cut.
    pub at: (Epoch, Cut),
    /// How many sources it has. The registry's state comes first, then theirs by their ids, and then the cut log's.
    pub sources: usize,
    /// A catalog from before the cut, in its stored form. It is for a registry that has none yet.
    pub catalog: Bytes,
}

impl Header {
    /// The logs of a backup with so many sources, in their order.
    pub fn logs(sources: usize) -> impl Iterator<Item = Publisher> {
        let sources = (0..sources).map(|source| Publisher::Source(SourceId(source)));
        [Publisher::Registry].into_iter().chain(sources).chain([Publisher::Cuts])
    }
}

/// Asks a log's leader about its state at a cut. [`Reply::Gone`](super::Reply::Gone) says that the floor has passed it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Export {
    /// The log.
    pub log: Publisher,
    /// The cut, and its history.
    pub at: Tip,
    /// Names the page that is wanted: 0, and then what the last answer has said. A leader that does not know it begins again, with a
    /// page that voids the earlier ones. Without one, the leader only keeps what it will need to make the state.
    pub token: Option<u64>,
    /// That which was in force as the backup began, so that all pages are of one.
    pub format: u32,
}

/// The answer to an [`Export`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Exported {
    /// The leader can make the state, for some minutes, even if the floor passes the cut.
    Pinned {
        /// The log's position at the cut.
        position: Position,
        /// The furthest position that a cut could have now.
        stable: Position,
    },
    /// The state is being made. Ask again, with this token.
    Pending(u64),
    /// Some of it, or nothing at its end; and the token of the next page.
    Page(Bytes, u64),
}
