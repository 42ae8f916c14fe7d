//! A source's entries since a backup, kept on disk during a replay, so that its transactions can be read as at a replica.

use std::io;

use cutwater_protocol::log::{Reply, pages::PageToken};

use super::{CutBoundaries, PositionIndex};
use crate::{
    machine::{Head, Source},
    storage::{EntryRange, LogFiles, LogStore, Snapshot},
};

pub(crate) struct ReplayedLog {
    store: LogStore,
    positions: PositionIndex,
}

impl ReplayedLog {
    /// One that begins after a head.
    pub(crate) fn new(files: LogFiles, base: Head) -> io::Result<ReplayedLog> {
        let snapshot = Snapshot::create(&files, base.end.index, 0)?;
        Ok(ReplayedLog {
            store: LogStore::recover(files, Some((snapshot, base.end)))?,
            positions: PositionIndex::new(base),
        })
    }

    /// Takes the next entries, and the head after each.
    pub(crate) fn extend(&mut self, range: EntryRange, heads: Vec<Head>) -> io::Result<()> {
        for (entry, head) in range.entries.iter().zip(heads) {
            self.positions.extend(&*self.store.files.disk, head, entry.weight());
        }
        if !range.entries.is_empty() {
            self.store.append(range);
        }
        self.store.shorten_tail(self.store.end().index)
    }

    /// Answers [`Request::Read`](cutwater_protocol::log::Request::Read).
    pub(crate) fn read(
        &self,
        (source, cuts): (&Source, Option<&CutBoundaries>),
        from: PageToken,
        limit: usize,
        bytes: usize,
    ) -> io::Result<Reply> {
        self.positions.read((&self.store, source, cuts), from, limit, bytes)
    }
}
