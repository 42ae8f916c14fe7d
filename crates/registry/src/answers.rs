//! Saved answers: their bytes, and how many each tenant has.
//!
//! An answer is opaque here, and is no part of the registry's stream. So neither saving nor dropping one costs anybody
//! more than a piece's worth of time at once, and only an evaluator that needs it ever reads it.

use std::collections::BTreeMap;

use bytes::Bytes;
use cutwater_protocol::log::{Reply, SavedPart};
use serde::{Deserialize, Serialize};

/// What has become of a query's answer at its acknowledged cursor.
#[derive(Default, Serialize, Deserialize)]
pub(super) enum Saving {
    /// Nothing yet.
    #[default]
    NotBegun,
    /// It has been given room, and counts against its tenant's quota.
    Granted(Answer),
    /// It will not be saved, so the floor does not wait for it.
    Expired,
}

/// An answer that has been granted.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Answer {
    /// Its size, once it is whole.
    pub(super) size: u64,
    /// By their offsets.
    pieces: BTreeMap<u64, Bytes>,
    /// As many of those as have been asked about.
    #[serde(skip)]
    checked: SavedPart,
}

impl Answer {
    pub(super) fn new(size: u64) -> Answer {
        Answer { size, pieces: BTreeMap::new(), checked: SavedPart::default() }
    }

    /// How many bytes have come.
    pub(super) fn end(&self) -> u64 {
        self.pieces.last_key_value().map_or(0, |(offset, piece)| offset + piece.len() as u64)
    }

    /// Tells a copy that asks where to go on what has come so far.
    pub(super) fn begun(&mut self) -> Reply {
        let later = self.pieces.range(self.checked.size..).map(|(_, piece)| &piece[..]);
        self.checked = later.fold(self.checked, SavedPart::followed_by);
        Reply::Begun(self.checked)
    }

    pub(super) fn is_whole(&self) -> bool {
        self.end() == self.size
    }

    /// Adds a piece if it is the next, and returns whether it was.
    pub(super) fn extend(&mut self, offset: u64, piece: Bytes) -> bool {
        let is_next = offset == self.end() && offset + piece.len() as u64 <= self.size;
        if is_next {
            self.pieces.insert(offset, piece);
        }
        is_next
    }

    /// The rest of the piece that has this offset; empty at the end.
    pub(super) fn piece(&self, offset: u64) -> Bytes {
        let last = self.pieces.range(..=offset).next_back();
        last.map(|(start, piece)| piece.slice(piece.len().min((offset - start) as usize)..)).unwrap_or_default()
    }
}

/// Bytes of answers, for each tenant and for all.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Usage {
    /// None is 0.
    tenants: BTreeMap<String, u64>,
    pub(super) total: u64,
}

impl Usage {
    pub(super) fn of(&self, tenant: &str) -> u64 {
        self.tenants.get(tenant).copied().unwrap_or(0)
    }

    pub(super) fn add(&mut self, tenant: &str, size: u64) {
        self.total += size;
        self.set(tenant, self.of(tenant) + size);
    }

    pub(super) fn subtract(&mut self, tenant: &str, size: u64) {
        self.total -= size;
        self.set(tenant, self.of(tenant) - size);
    }

    fn set(&mut self, tenant: &str, size: u64) {
        match size {
            0 => self.tenants.remove(tenant),
            _ => self.tenants.insert(tenant.to_owned(), size),
        };
    }
}
