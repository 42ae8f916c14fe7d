//! How much of a log server's disk is spoken for, by its own logs and by those of other servers on the same volume.
//!
//! What has been admitted goes on being written long after: to the stream once a cut has it, to two snapshots once the floor has
//! passed it, and to the stream again when a write of a few bytes deletes it. The *reserve* is the most that all this can come to.
//!
//! Servers on one volume see the same free bytes, so each takes off the others' reserves too. Not all of them have a link to one
//! another, but all have one to the cut log's servers, which add those up.

use std::{collections::BTreeMap, iter::Sum, time::Duration};

use cutwater_runtime::{Instant, NodeId};
use serde::{Deserialize, Serialize};

/// What a peer has said counts for so long, so that one which restarts finds its reserve.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);

/// What some logs may yet write, even if they admit nothing more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Reserve {
    pub(crate) total: u64,
    /// The part without which the cuts stop. The rest is for compactions, which can wait, and for deletions that have yet to come.
    pub(crate) due: u64,
}

impl Sum for Reserve {
    fn sum<I: Iterator<Item = Reserve>>(parts: I) -> Reserve {
        parts.fold(Reserve::default(), |sum, part| Reserve { total: sum.total + part.total, due: sum.due + part.due })
    }
}

/// What a server tells its peers of its disk.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Usage {
    volume: Option<u64>,
    reserve: Reserve,
    spare: u64,
}

/// The other servers on a server's volume, together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Neighbours {
    reserve: Reserve,
    pub(super) count: u64,
}

/// What one server knows of its disk, and of its peers'.
#[derive(Default)]
pub(crate) struct Space {
    volume: Option<u64>,
    free: u64,
    reserve: Reserve,
    usages: BTreeMap<NodeId, (Instant, Usage)>,
    /// As each of the cut log's servers has added them up.
    sums: BTreeMap<NodeId, (Instant, Neighbours)>,
    pub(super) neighbours: Neighbours,
}

impl Space {
    pub(crate) fn new(volume: Option<u64>) -> Self {
        Space { volume, free: u64::MAX, ..Space::default() }
    }

    /// What is free, and in nobody's reserve.
    pub(crate) fn available(&self) -> u64 {
        self.free.saturating_sub(self.reserve.total + self.neighbours.reserve.total)
    }

    /// What is free, and not [due](Reserve::due).
    pub(crate) fn spare(&self) -> u64 {
        self.free.saturating_sub(self.reserve.due + self.neighbours.reserve.due)
    }

    /// The same of a peer's disk, if it has told.
    pub(crate) fn spare_at(&self, peer: NodeId) -> Option<u64> {
        self.usages.get(&peer).map(|(_, usage)| usage.spare)
    }

    pub(crate) fn usage(&self) -> Usage {
        Usage { volume: self.volume, reserve: self.reserve, spare: self.spare() }
    }

    pub(super) fn update(&mut self, now: Instant, free: u64, reserve: Reserve) {
        (self.free, self.reserve) = (free, reserve);
        self.usages.retain(|_, (heard, _)| now - *heard < REMEMBERED_FOR);
        self.sums.retain(|_, (heard, _)| now - *heard < REMEMBERED_FOR);
        self.count_neighbours();
    }

    /// Takes a peer's usage, and gives its neighbours, as far as they are known here.
    pub(crate) fn on_usage(&mut self, now: Instant, peer: NodeId, usage: Usage) -> Neighbours {
        self.usages.remove(&peer);
        let neighbours = add_up(usage.volume, self.peers().chain([self.usage()]));
        self.usages.insert(peer, (now, usage));
        self.count_neighbours();
        neighbours
    }

    pub(crate) fn on_neighbours(&mut self, now: Instant, peer: NodeId, neighbours: Neighbours) {
        self.sums.insert(peer, (now, neighbours));
        self.count_neighbours();
    }

    fn peers(&self) -> impl Iterator<Item = Usage> {
        self.usages.values().map(|&(_, usage)| usage)
    }

    /// A server that has just started knows of too few, so the greatest sum counts.
    fn count_neighbours(&mut self) {
        self.neighbours = self.sums.values().map(|&(_, sum)| sum).fold(add_up(self.volume, self.peers()), Ord::max);
    }
}

fn add_up(volume: Option<u64>, usages: impl Iterator<Item = Usage>) -> Neighbours {
    let reserves = Vec::from_iter(usages.filter(|it| volume.is_some() && it.volume == volume).map(|it| it.reserve));
    Neighbours { count: reserves.len() as u64, reserve: reserves.into_iter().sum() }
}
