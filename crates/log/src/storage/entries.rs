//! Entries, and ranges of them as they are stored.

use bytes::Bytes;
use cutwater_protocol::EntryId;
use serde::Serialize;

/// What an entry counts for beyond its data: about what it takes to hold one.
const ENTRY_BYTES: usize = 48;

/// One entry. A new leader's first has no data.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Entry {
    pub(crate) term: u64,
    pub(crate) data: Bytes,
}

impl Entry {
    pub(crate) fn weight(&self) -> usize {
        ENTRY_BYTES + self.data.len()
    }
}

/// Consecutive entries.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct EntryRange {
    /// The entry before them.
    pub(crate) after: EntryId,
    pub(crate) entries: Vec<Entry>,
}

impl EntryRange {
    pub(crate) fn empty(after: EntryId) -> EntryRange {
        EntryRange { after, entries: Vec::new() }
    }

    /// Reads the range that fills `bytes`. Its entries share the buffer.
    pub(crate) fn decode(bytes: &Bytes) -> postcard::Result<EntryRange> {
        let (after, entries): (EntryId, Vec<(u64, &[u8])>) = postcard::from_bytes(bytes)?;
        let entries = entries.into_iter().map(|(term, data)| Entry { term, data: bytes.slice_ref(data) });
        Ok(EntryRange { after, entries: entries.collect() })
    }

    pub(crate) fn end(&self) -> EntryId {
        self.iter().next_back().map_or(self.after, |(end, _)| end)
    }

    pub(crate) fn weight(&self) -> usize {
        self.entries.iter().map(Entry::weight).sum()
    }

    /// Each entry's id and data.
    pub(crate) fn iter(&self) -> impl DoubleEndedIterator<Item = (EntryId, &Bytes)> {
        let id = |at: usize, term| EntryId { term, index: self.after.index + 1 + at as u64 };
        self.entries.iter().enumerate().map(move |(at, entry)| (id(at, entry.term), &entry.data))
    }

    /// Only the entries with an index above `after` and up to `through`.
    pub(crate) fn between(mut self, after: u64, through: u64) -> EntryRange {
        self.entries.truncate(through.saturating_sub(self.after.index) as usize);
        let passed = self.entries.len().min(after.saturating_sub(self.after.index) as usize);
        if let Some(last) = self.entries.drain(..passed).next_back() {
            self.after = EntryId { term: last.term, index: self.after.index + passed as u64 };
        }
        self
    }
}
