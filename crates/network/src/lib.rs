//! The network file, checked, and where its nodes go.

mod layout;
mod network;

pub use layout::{Duty, Layout, Node, Shard};
pub use network::{Audience, Network, Output, Producer, Program, ProgramId, Source, SourceId, View, ViewId};
