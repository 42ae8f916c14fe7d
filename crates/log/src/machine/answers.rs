//! Saved answers: their bytes, and how the allowance for them is shared among tenants.
//!
//! An answer is opaque here, and is no part of the registry's stream. So neither saving nor dropping one costs anybody
//! more than a piece's worth of time at once, and only an evaluator that needs it ever reads it.
//!
//! Nothing that has been saved is taken back for another, so shares are given out sparingly: a tenant may have as great a
//! part of what is left as that is of the whole. One alone gets 38%, and a hundred that take all they can leave 1%.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{cutter::STEPS, protocol::Allowance};

/// A dropped answer is on the disks until the floor has passed that, which is at least so many seals later.
const LINGERING_SEALS: usize = STEPS as usize + 2;

/// An answer that has been granted.
#[derive(Serialize, Deserialize)]
pub(super) struct Answer {
    /// Its size, once it is whole.
    pub(super) size: u64,
    /// By their offsets.
    pieces: BTreeMap<u64, Bytes>,
}

impl Answer {
    /// How many bytes have come.
    pub(super) fn end(&self) -> u64 {
        self.pieces.last_key_value().map_or(0, |(offset, piece)| offset + piece.len() as u64)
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

    /// The piece that starts here; empty at the end.
    pub(super) fn piece(&self, offset: u64) -> Bytes {
        self.pieces.get(&offset).cloned().unwrap_or_default()
    }
}

/// What each tenant's answers take.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Shares {
    memory: Usage,
    /// The same, and those that linger.
    disk: Usage,
    /// The tenants and sizes of the answers that were dropped since each of the last seals, the latest first.
    lingering: VecDeque<Vec<(String, u64)>>,
}

impl Shares {
    /// The size of all tenants' answers, once they are whole.
    pub(super) fn total(&self) -> u64 {
        self.memory.total
    }

    /// What a tenant's answers take of a disk, with those that linger.
    pub(super) fn on_disk(&self, tenant: &str) -> u64 {
        self.disk.of(tenant)
    }

    /// Whether one more answer is within its tenant's share.
    pub(super) fn allows(&self, tenant: &str, size: u64, allowance: Allowance) -> bool {
        let fits_disk = self.disk.allows(tenant, size, allowance.disk);
        size == 0 || fits_disk && self.memory.allows(tenant, size, allowance.memory)
    }

    pub(super) fn grant(&mut self, tenant: &str, size: u64) -> Answer {
        self.memory.add(tenant, size);
        self.disk.add(tenant, size);
        Answer { size, pieces: BTreeMap::new() }
    }

    /// An answer has been dropped. What had come of it lingers.
    pub(super) fn release(&mut self, tenant: &str, answer: &Answer) {
        self.memory.subtract(tenant, answer.size);
        self.disk.subtract(tenant, answer.size - answer.end());
        if let Some(latest) = self.lingering.front_mut() {
            latest.push((tenant.to_owned(), answer.end()));
        }
    }

    /// A later cut has been sealed. That has happened before any answer is saved.
    pub(super) fn age(&mut self) {
        self.lingering.push_front(Vec::new());
        for (tenant, size) in self.lingering.drain(self.lingering.len().min(LINGERING_SEALS)..).flatten() {
            self.disk.subtract(&tenant, size);
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Usage {
    /// None is 0.
    tenants: BTreeMap<String, u64>,
    total: u64,
}

impl Usage {
    fn of(&self, tenant: &str) -> u64 {
        self.tenants.get(tenant).copied().unwrap_or(0)
    }

    fn allows(&self, tenant: &str, size: u64, whole: u64) -> bool {
        let Some(left @ 1..) = whole.checked_sub(self.total + size).map(u128::from) else { return false };
        u128::from(self.of(tenant) + size) * u128::from(whole) <= left * left
    }

    fn add(&mut self, tenant: &str, size: u64) {
        self.total += size;
        self.set(tenant, self.of(tenant) + size);
    }

    fn subtract(&mut self, tenant: &str, size: u64) {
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
