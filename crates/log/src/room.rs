//! Who may use how much of the log servers' disks.
//!
//! A full disk stops a server, and with it everybody. A disk's *room* is what is free beyond what the next snapshots of
//! its logs and their streams will take. As that runs out, a server refuses more and more:
//!
//! | once there is less room than | it refuses |
//! |---|---|
//! | the *reserve*, and what is set aside for answers | writes and new queries; and each tenant's acknowledgements beyond its *ration* |
//! | half the reserve | all acknowledgements |
//! | a quarter of it | answers, which wait |
//!
//! An answer also waits if it would take the room of writes. Refusing only ever costs time. What may cost a query is the
//! [`Allowance`], which goes by a disk's size and never by its room.
//! The floor waits for answers, so what the floor would free must not take their place: that is why room is set
//! aside. A leader goes by the fullest and the smallest disk among a log's replicas.

use std::{collections::BTreeMap, time::Duration};

use cutwater_shell::Moment;
use serde::{Deserialize, Serialize};

use crate::{Settings, protocol::Allowance};

/// A tenant's ration is this part of the reserve, in each retention.
const RATIONS: u64 = 16;
/// All saved answers may come to this part of a disk's size.
const SAVED_PARTS: u64 = 8;
/// What a byte of a saved answer takes of a disk: in the archive or the snapshot, and in the next snapshot.
const SAVED_COPIES: u64 = 2;
/// The most that a byte of a write takes: in the write-ahead log, the archive and the stream, in the next snapshot of
/// each of those two, and as much again that is set aside.
const WRITTEN_COPIES: u64 = 7;
/// What an entry or a row takes of a disk beyond the names in it.
const RECORD_BYTES: usize = 64;

/// What is known of a server's disk.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Space {
    size: u64,
    room: u64,
    /// The room, less what is set aside for answers.
    room_for_writes: u64,
}

impl Space {
    pub(crate) fn least(self, other: Space) -> Space {
        Space {
            size: self.size.min(other.size),
            room: self.room.min(other.room),
            room_for_writes: self.room_for_writes.min(other.room_for_writes),
        }
    }

    fn less(self, bytes: u64) -> Space {
        let [room, room_for_writes] = [self.room, self.room_for_writes].map(|room| room.saturating_sub(bytes));
        Space { room, room_for_writes, ..self }
    }
}

/// What a server's logs take of its disk, and will.
#[derive(Default)]
pub(crate) struct Demand {
    /// Their snapshots and archives, but for the registry's: no room is set aside on account of the answers themselves.
    pub(crate) stored: u64,
    /// Their next snapshots, and their streams'.
    pub(crate) next_snapshots: u64,
    /// The requests that have yet to be applied.
    pub(crate) in_flight: u64,
    /// Whether the registry is among them.
    pub(crate) saves_answers: bool,
}

/// Lets requests onto the disks, and remembers what it has lately let in.
pub(crate) struct Doorkeeper {
    settings: Settings,
    /// When each tenant that has drawn on its ration has all of it again.
    refilled: BTreeMap<String, Moment>,
    /// The room that was given out since the last inspection, and in the one before, which a peer may have yet to notice.
    unnoticed: [u64; 2],
}

impl Doorkeeper {
    pub(crate) fn new(settings: Settings) -> Self {
        Doorkeeper { settings, refilled: BTreeMap::new(), unnoticed: [0; 2] }
    }

    /// The disk has been looked at. No more is set aside than the logs and their streams take, so a large disk that is
    /// mostly somebody else's still serves a small cluster.
    pub(crate) fn inspected(&mut self, now: Moment, size: u64, free: u64, demand: &Demand) -> Space {
        self.refilled.retain(|_, refilled| *refilled > now);
        self.unnoticed = [0, self.unnoticed[0]];
        let answers = if demand.saves_answers { SAVED_COPIES * self.allowance_on(size).disk } else { 0 };
        let set_aside = answers.min(2 * demand.stored);
        let space = Space { size, room: free, room_for_writes: free.saturating_sub(set_aside) };
        space.less(demand.next_snapshots + WRITTEN_COPIES * demand.in_flight)
    }

    /// Whether writes and new queries are refused.
    pub(crate) fn is_full(&self, space: Space) -> bool {
        self.left(space).room_for_writes < self.settings.reserve_bytes
    }

    /// Takes note of a write or a new query that has been let in.
    pub(crate) fn count_write(&mut self, bytes: usize) {
        self.unnoticed[0] += WRITTEN_COPIES * bytes as u64;
    }

    /// Lets a tenant log a command that names these queries, if it may, and returns whether it may. Each name is reckoned
    /// to change two rows of the stream.
    pub(crate) fn admit_names(&mut self, now: Moment, space: Space, tenant: &str, names: &[String]) -> bool {
        if !self.is_full(space) {
            return true;
        }
        let Settings { retention, reserve_bytes, .. } = self.settings;
        let refilled = self.refilled.get(tenant).map_or(now, |&refilled| refilled.max(now));
        if space.room < reserve_bytes / 2 || refilled >= now + retention {
            return false;
        }
        let record = RECORD_BYTES + tenant.len();
        let bytes = record + names.iter().map(|name| name.len() + 2 * record).sum::<usize>();
        let rations = bytes as f64 * RATIONS as f64 / reserve_bytes as f64;
        self.refilled.insert(tenant.to_owned(), refilled + Duration::mul_f64(retention, rations));
        true
    }

    /// Whether there is room to go on saving answers, and for so many bytes of new ones.
    pub(crate) fn fits_answer(&self, space: Space, bytes: u64) -> bool {
        self.left(space).room >= self.settings.reserve_bytes / 4 + SAVED_COPIES * bytes
    }

    /// Whether to begin an answer that brings its tenant's to this total. While writes are taken it must not be what stops
    /// them, so a tenant may have only as much as it leaves them. Once they are refused, it is what lets the floor rise.
    pub(crate) fn admits_answer(&self, space: Space, bytes: u64, tenants_total: u64) -> bool {
        let spares_writes = !self.is_full(space.less(SAVED_COPIES * tenants_total));
        self.fits_answer(space, bytes) && (spares_writes || self.is_full(space))
    }

    /// Lets in a piece of an answer, if it fits, and returns whether it does.
    pub(crate) fn admit_piece(&mut self, space: Space, bytes: usize) -> bool {
        let fits = self.fits_answer(space, 0);
        if fits {
            self.unnoticed[0] += SAVED_COPIES * bytes as u64;
        }
        fits
    }

    pub(crate) fn allowance(&self, space: Space) -> Allowance {
        self.allowance_on(space.size)
    }

    /// Dropped answers linger on a disk, so it may have twice what memory has: each answer, and the one that it replaced.
    fn allowance_on(&self, size: u64) -> Allowance {
        let memory = self.settings.saved_bytes;
        Allowance { memory, disk: (size / SAVED_PARTS).min(2 * memory) }
    }

    fn left(&self, space: Space) -> Space {
        space.less(self.unnoticed.iter().sum())
    }
}
