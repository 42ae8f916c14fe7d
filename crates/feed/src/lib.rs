//! Feeds: they copy data from elsewhere into a source, exactly once and a whole transaction at a time.
//!
//! A feed is a client of the HTTP interface, and keeps nothing of its own: where it left off is its producer's checkpoint,
//! which is written atomically with the rows. Each upstream system is a module that reads changes and gives them to a [`Sink`].

mod changeset;
mod hold;
#[cfg(feature = "kafka")]
pub mod kafka;
pub mod postgres;
mod replacement;
mod schema;
mod sink;

pub use changeset::{bytes_of, encoded_bytes_of};
pub use replacement::{abandon_replacement, begin_replacement, clear_of};
pub use schema::{Column, ColumnType, Relation};
pub use sink::{Sink, SinkError, WRITE_BYTES};

/// Every feed writes as this producer, so that only one at a time can feed a source.
pub const PRODUCER: &str = "feed";
