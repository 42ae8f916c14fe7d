//! The form in which diffs come to the history, and stay in its memory.
//!
//! Most diffs are a row or two, and one change may make a million. So a short diff is one entry with both signs, and a very
//! short one needs no buffer.

use bytes::Bytes;
use cutwater_protocol::Cut;
use cutwater_rows::{Changes, Sign};
use smallvec::SmallVec;

use crate::entry::{Entry, EntryId};

/// A diff is short up to this size, at which no list would be split. Its rows are copied for each reader.
const SHORT_BYTES: usize = if cutwater_runtime::IS_CRAMPED { 96 } else { 1024 };
const _: () = assert!(SHORT_BYTES <= u16::MAX as usize, "the size of its deletes has 16 bits");
const INLINE_BYTES: usize = 32;

/// What one cut did to one answer: the inserts, and then the deletes.
pub enum DiffRows {
    /// One entry with both signs.
    Short(ShortDiff),
    /// Each has one sign.
    Lists(Vec<Changes>),
}

/// The rows of a short diff.
#[derive(Clone)]
pub struct ShortDiff {
    rows: SmallVec<[u8; INLINE_BYTES]>,
    deleted_bytes: u16,
}

/// An entry in memory.
#[derive(Clone)]
pub(crate) enum Resident {
    Short(Cut, ShortDiff),
    Part(Box<Entry>),
}

impl DiffRows {
    /// No rows.
    pub const NONE: DiffRows = DiffRows::Lists(Vec::new());

    /// From lists of one sign each, the deletes first.
    pub fn new(mut lists: Vec<Changes>) -> Self {
        let deletes = lists.partition_point(|list| list.first_sign() == Some(Sign::Delete));
        let size = lists.iter().map(Changes::size).sum();
        if !(1..=SHORT_BYTES).contains(&size) || lists.iter().any(|list| list.bytes().len() < list.size()) {
            lists.rotate_left(deletes);
            return DiffRows::Lists(lists);
        }
        let ((deletes, inserts), mut rows) = (lists.split_at(deletes), SmallVec::with_capacity(size));
        inserts.iter().chain(deletes).for_each(|list| rows.extend_from_slice(list.bytes()));
        DiffRows::Short(ShortDiff { rows, deleted_bytes: deletes.iter().map(Changes::size).sum::<usize>() as u16 })
    }

    /// Whether it has no rows.
    pub fn is_empty(&self) -> bool {
        matches!(self, DiffRows::Lists(lists) if lists.is_empty())
    }

    /// Its rows.
    pub fn to_lists(&self) -> Vec<Changes> {
        match self {
            DiffRows::Short(diff) => vec![Changes::from_bytes(Bytes::copy_from_slice(&diff.rows))],
            DiffRows::Lists(lists) => lists.clone(),
        }
    }

    /// Passes on its entries.
    pub(crate) fn split(self, cut: Cut, mut take: impl FnMut(Resident)) {
        let lists = match self {
            DiffRows::Short(diff) => return take(Resident::Short(cut, diff)),
            DiffRows::Lists(lists) => lists,
        };
        let mut next = EntryId::start(cut);
        for list in lists {
            Entry::split(next, &list, |entry| {
                next = entry.id.next();
                take(Resident::Part(Box::new(entry)));
            });
        }
    }
}

impl Resident {
    pub(crate) fn id(&self) -> EntryId {
        match self {
            Resident::Short(cut, _) => EntryId::start(*cut),
            Resident::Part(entry) => entry.id,
        }
    }

    /// About how much memory it takes.
    pub(crate) fn weight(&self) -> usize {
        match self {
            Resident::Short(_, diff) => size_of::<Resident>() + diff.rows.len(),
            Resident::Part(entry) => entry.weight(),
        }
    }

    /// The length of its bytes, and by how much their plain rows are longer.
    pub(crate) fn lengths(&self) -> (usize, usize) {
        match self {
            Resident::Short(_, diff) => (diff.rows.len(), 0),
            Resident::Part(entry) => (entry.bytes.len(), entry.saved),
        }
    }

    pub(crate) fn to_entry(&self) -> Entry {
        match self {
            Resident::Short(_, ShortDiff { rows, deleted_bytes }) => Entry {
                id: self.id(),
                bytes: Bytes::copy_from_slice(rows),
                is_continued: false,
                deleted_bytes: *deleted_bytes,
                saved: 0,
            },
            Resident::Part(entry) => Entry::clone(entry),
        }
    }
}
