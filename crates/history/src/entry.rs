//! The entries of a queue, be that a tenant's backlog or a query's history.

use std::collections::VecDeque;

use bytes::Bytes;
use cutwater_protocol::Cut;
use cutwater_rows::Changes;
use serde::{Deserialize, Serialize};

/// A longer list is split into entries of half this size, but never within a chunk.
const UNSPLIT_BYTES: usize = cutwater_runtime::kib(48);
/// What an entry in memory counts for beyond its rows: its slot, its buffer's header, and the slack of both.
const OVERHEAD_BYTES: usize = 192;

/// An entry's position in its queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EntryId {
    /// Its cut.
    pub cut: Cut,
    /// How many entries of that come before it.
    pub part: u32,
}

impl EntryId {
    /// The position of a cut's first entry.
    pub fn start(cut: Cut) -> EntryId {
        EntryId { cut, part: 0 }
    }

    /// One that no entry of a cut is beyond.
    pub fn end(cut: Cut) -> EntryId {
        EntryId { cut, part: u32::MAX }
    }

    /// The position of the same cut's next entry.
    pub fn next(self) -> EntryId {
        EntryId { part: self.part.strict_add(1), ..self }
    }

    /// How many entries of a queue come before it.
    pub fn place_in<T>(self, entries: &VecDeque<T>, id: impl Fn(&T) -> EntryId) -> usize {
        // As a rule only the newest entry is wanted, and a search would pass through cold memory.
        match entries.back().map(&id) {
            Some(last) if last < self => entries.len(),
            Some(last) if last == self => entries.len() - 1,
            _ => entries.partition_point(|entry| id(entry) < self),
        }
    }

    /// That of a new entry, which is of the last one's cut or a later one.
    pub fn following(last: Option<EntryId>, cut: Cut) -> EntryId {
        assert!(last.is_none_or(|last| last.cut <= cut), "rows of cut {cut} after those of a later one");
        last.filter(|last| last.cut == cut).map_or(EntryId::start(cut), EntryId::next)
    }
}

/// A list of rows, or some of one.
#[derive(Clone)]
pub struct Entry {
    /// Its position.
    pub id: EntryId,
    /// The rows.
    pub bytes: Bytes,
    /// Whether the next entry has more of the list.
    pub is_continued: bool,
    /// If it is a whole diff, how many bytes at its end are deletes. Any other entry of a history has one sign.
    pub deleted_bytes: u16,
    /// In the last entry of a list, by how much the list is smaller than its plain rows.
    pub saved: usize,
}

impl Entry {
    /// All of a list.
    pub fn whole(id: EntryId, rows: &Changes) -> Entry {
        let saved = rows.size() - rows.bytes().len();
        Entry { id, bytes: rows.bytes().clone(), is_continued: false, deleted_bytes: 0, saved }
    }

    /// Passes on a list as several entries if it is long, so that a reader can hold a part of it, or of one row.
    pub fn split(mut id: EntryId, rows: &Changes, mut take: impl FnMut(Entry)) {
        let whole = Entry::whole(id, rows);
        if whole.bytes.len() <= UNSPLIT_BYTES {
            return take(whole);
        }
        // The parts are copied, or the last one in memory would keep the whole buffer alive.
        let mut parts = rows.parts(UNSPLIT_BYTES / 2).into_iter().peekable();
        while let Some(bytes) = parts.next().map(Bytes::copy_from_slice) {
            let is_continued = parts.peek().is_some();
            take(Entry {
                id,
                bytes,
                is_continued,
                deleted_bytes: 0,
                saved: if is_continued { 0 } else { whole.saved },
            });
            id = id.next();
        }
    }

    /// Those of a queue from a position on.
    pub fn all_from(entries: &VecDeque<Entry>, from: EntryId) -> impl Iterator<Item = &Entry> {
        entries.range(from.place_in(entries, |entry| entry.id)..)
    }

    /// About how much memory it takes.
    pub fn weight(&self) -> usize {
        OVERHEAD_BYTES + self.bytes.len()
    }
}

/// Joins the entries of a split list again.
#[derive(Default)]
pub struct Joiner(Vec<u8>);

impl Joiner {
    /// The list that ends with this entry, if one does.
    pub fn push(&mut self, Entry { bytes, is_continued, .. }: Entry) -> Option<Changes> {
        if !is_continued && self.0.is_empty() {
            return Some(Changes::from_bytes(bytes));
        }
        self.0.extend_from_slice(&bytes);
        (!is_continued).then(|| Changes::from_bytes(std::mem::take(&mut self.0).into()))
    }
}
