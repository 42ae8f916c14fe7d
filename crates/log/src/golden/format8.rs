//! Samples of the entries that format 8 adds. They follow those of the earlier formats.

use cutwater_protocol::log::{Command, batch::Batch};

use crate::machine::CutEntry;

pub(super) fn batches() -> Vec<Batch> {
    Vec::new()
}

pub(super) fn commands() -> Vec<Command> {
    Vec::new()
}

pub(super) fn cuts() -> Vec<CutEntry> {
    Vec::new()
}
