//! Rows and their changes, in the one encoding that disks, sockets and evaluators share.
//!
//! A row is encoded once, where it enters the cluster, and most nodes only pass its bytes on. The encoding describes
//! itself, so a node can filter, fold or print rows without their schema. Equal rows have equal bytes. Many rows together are held
//! as dictionary-coded columns, in a [`Chunk`].
//!
//! Bytes come from [`Row::encode`], or from a checksummed disk or a proven peer. Malformed bytes are therefore a broken
//! invariant, and reading them panics.

mod arity;
mod changes;
mod chunk;
mod digest;
mod divide;
mod effects;
mod expander;
mod owner;
pub mod packed;
mod partition;
mod row;
mod tally;
mod unpacker;
mod varint;

pub use arity::Arity;
pub use changes::{Changes, ChangesBuilder, Sign};
pub use chunk::{Chunk, Codes, Column, Columns, STREAM_CHUNK_BYTES, WATCH_CHUNK_BYTES};
pub use digest::Digest;
pub use divide::Divider;
pub use effects::Effects;
pub use expander::Expander;
pub use owner::Owner;
pub use partition::{KeyRange, Partition};
pub use row::{Row, Type, Value};
pub use tally::Tally;
pub use unpacker::{Fragment, Unpacker};
