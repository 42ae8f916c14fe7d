//! Who may use how much of the log servers' disks.
//!
//! A full disk stops a server, and with it everybody. So each keeps a reserve, and gives up its work in this order:
//!
//! | once less than this is left | it refuses |
//! |---|---|
//! | the reserve | writes and new queries; and of each tenant, whatever is beyond its ration |
//! | half of it | all acknowledgements |
//! | a quarter of it, with room for only one copy of each snapshot | all pieces of answers |
//!
//! The rest lets the floor rise. A leader goes by the fullest disk among a log's replicas.

use std::{collections::BTreeMap, time::Duration};

use cutwater_shell::Moment;
use serde::{Deserialize, Serialize};

use crate::{Settings, protocol::Room};

/// A tenant's ration is this part of the reserve, in each retention.
const RATIONS: u64 = 16;
/// What a byte of a saved answer takes of a disk: in the archive, in the snapshot, and twice as room for the next.
const SAVED_COPIES: u64 = 4;
/// What an entry or a row takes of a disk beyond the names in it.
const RECORD_BYTES: usize = 64;

/// What is left of a server's disk.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Space {
    /// Were every log's snapshot and its stream's being written anew at once.
    room: u64,
    /// Were half of that.
    slack: u64,
}

impl Space {
    pub(crate) fn new(free: u64, snapshots: u64) -> Space {
        Space { room: free.saturating_sub(2 * snapshots), slack: free.saturating_sub(snapshots) }
    }

    pub(crate) fn least(self, other: Space) -> Space {
        Space { room: self.room.min(other.room), slack: self.slack.min(other.slack) }
    }
}

/// A server's reserve, and what it has lately let in.
pub(crate) struct Reserve {
    settings: Settings,
    /// When each tenant that has drawn on its ration has all of it again.
    refilled: BTreeMap<String, Moment>,
    /// The bytes of answers since the last inspection, and in the one before, which a peer may have yet to notice.
    unnoticed: [u64; 2],
}

impl Reserve {
    pub(crate) fn new(settings: Settings) -> Self {
        Reserve { settings, refilled: BTreeMap::new(), unnoticed: [0; 2] }
    }

    /// The disk has been looked at.
    pub(crate) fn inspected(&mut self, now: Moment) {
        self.refilled.retain(|_, refilled| *refilled > now);
        self.unnoticed = [0, self.unnoticed[0]];
    }

    pub(crate) fn is_reached(&self, space: Space) -> bool {
        space.room < self.settings.reserve_bytes
    }

    /// Whether a tenant may log a command that names these queries. Each is reckoned to change two rows of the stream.
    pub(crate) fn lets_in(&mut self, now: Moment, space: Space, tenant: &str, names: &[String]) -> bool {
        if !self.is_reached(space) {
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

    /// Whether a piece of an answer may be logged. It goes to the write-ahead log and to the archive.
    pub(crate) fn lets_in_piece(&mut self, space: Space, bytes: usize) -> bool {
        let fits = self.takes_pieces(space.slack.saturating_sub(2 * self.unnoticed.iter().sum::<u64>()));
        if fits {
            self.unnoticed[0] += bytes as u64;
        }
        fits
    }

    /// The room for saved answers.
    pub(crate) fn room(&self, space: Space) -> Room {
        let Settings { reserve_bytes, saved_bytes, .. } = self.settings;
        Room {
            memory: saved_bytes,
            disk: space.room.saturating_sub(reserve_bytes) / SAVED_COPIES,
            ration: reserve_bytes / RATIONS / SAVED_COPIES,
            takes_pieces: self.takes_pieces(space.slack),
        }
    }

    fn takes_pieces(&self, slack: u64) -> bool {
        slack >= self.settings.reserve_bytes / 4
    }
}
