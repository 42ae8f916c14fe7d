//! What a node needs from the world: links to other nodes, a clock, a disk, and threads for slow work.
//!
//! Every node is a [`Role`]: a state machine that touches the world only through [`Io`]. So the same code runs as a
//! process with real sockets and files, and in a simulation where a seed decides all that happens.

mod address;
mod build;
mod catalog_check;
mod channels;
pub mod deferral;
mod disk;
mod encoding;
mod fatal;
mod io;
mod job;
pub mod paged;
pub mod process;
mod reconnect;
pub mod record;
mod secrets;
pub mod segment;
#[cfg(any(test, feature = "simulated"))]
pub mod simulated;
mod size;
pub mod slack;
pub mod slowness;
mod time;
pub mod transfer;

pub use address::{Address, AddressBook, Incarnation};
pub use build::{Build, Formats};
pub use catalog_check::CatalogCheck;
pub use disk::{Disk, File, is_damage, is_media_error};
pub use encoding::{decode, decode_next, decode_positional, encode, encode_into, encode_unnamed_into};
pub use fatal::Fatal;
pub use io::{Clock, CpuWait, Event, Io, Jobs, Link, NodeId, Role, Service, Storage, Transport};
pub use job::Job;
pub use reconnect::ReconnectingLink;
pub use secrets::Secrets;
pub use size::{IS_CRAMPED, kib, mib};
pub use time::Instant;
