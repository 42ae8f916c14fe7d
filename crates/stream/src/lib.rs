//! The one kind of stream that logs and programs publish and that every node follows.
//!
//! A stream is the exact delta of every cut after `since` and up to `upper`, and a snapshot at any one of those, its *base*. The two bounds
//! mean what they do for a collection in Materialize, except that `upper` is inclusive. A stream is a pure function of
//! the logs and the rules, so its copies are interchangeable, and a reader fails over to another copy by naming its
//! last cut.
//!
//! ```text
//!            publisher                                  reader
//!   append ─▶ Stream ─▶ Outlet ══ frames ══▶ Follower ─▶ Multiplexer ─▶ release
//!            (segments)        ◀═ credit ═══  └──────── Inlet ────────┘
//! ```
//!
//! Flow control is by credit, as in HTTP/2: a publisher sends only as much as the reader has allowed. So under
//! backpressure the backlog waits on the publisher's disk, and in nobody's memory.

mod compaction;
mod content;
mod delta;
mod files;
mod fold;
mod follower;
mod frame;
mod inlet;
mod link_owners;
mod multiplexer;
mod outlet;
mod payload;
mod pieces;
mod recovery;
mod rejoin;
mod relay;
mod snapshot;
mod spilling;
mod stream;
pub mod trace;

pub use compaction::Policy;
pub use delta::Delta;
pub use frame::{Extent, Selection};
pub use inlet::{Arrival, Inlet, Input, Scopes};
pub use link_owners::LinkOwners;
pub use outlet::Outlet;
pub use payload::{Payload, Sharding};
pub use pieces::Piece;
pub use relay::{RelayClient, RelayEvent, Tracker};
pub use spilling::{Lists, SpillingTally};
pub use stream::{Draft, FirstSnapshot, Stream};
