//! Which of a server's replicas a turn, a cut or a tick passes over, so that a source without writes costs it next to nothing.
//!
//! A replica *rests* from when it has [nothing under way](Replica::is_at_rest) until something is done to it. Cuts in which it has not
//! moved pass it by, and the outlet adds them to its stream. Each tick wakes it, unless its group has [fallen asleep](crate::consensus::Group::is_asleep).

use cutwater_runtime::{Fatal, Instant, NodeId};

use super::LogServer;
use crate::{
    consensus::{SILENT_TICKS, TICK},
    replica::Replica,
};

/// By the replicas' indexes. Those beyond its end are awake.
#[derive(Default)]
pub(crate) struct Resting(Vec<bool>);

impl Resting {
    pub(super) fn contains(&self, index: usize) -> bool {
        self.0.get(index) == Some(&true)
    }

    pub(super) fn insert(&mut self, index: usize) {
        self.0.resize(self.0.len().max(index + 1), false);
        self.0[index] = true;
    }

    pub(crate) fn wake(&mut self, index: usize) {
        self.0.get_mut(index).into_iter().for_each(|rests| *rests = false);
    }

    pub(crate) fn wake_all(&mut self) {
        self.0.clear();
    }

    /// The others.
    pub(super) fn awake<'a>(&self, replicas: &'a [Replica]) -> impl Iterator<Item = &'a Replica> {
        replicas.iter().enumerate().filter(|&(index, _)| !self.contains(index)).map(|(_, replica)| replica)
    }
}

impl LogServer {
    /// Something has happened that concerns even the groups that sleep.
    pub(super) fn wake_groups(&mut self) {
        self.resting.wake_all();
        self.replicas.iter_mut().for_each(|replica| replica.group.wake_for(&self.silent_mates));
    }

    /// At a tick: wakes the groups that must not sleep, and has those sleep that may. Gives the indexes of the others.
    pub(super) fn review_sleep(&mut self, now: Instant) -> Vec<usize> {
        let silent: Vec<NodeId> = self.peers.mates_silent_for(now, TICK * SILENT_TICKS + self.catalog.layout.slack);
        let has_changed = std::mem::replace(&mut self.silent_mates, silent) != self.silent_mates;
        if has_changed || self.wal.is_slow(now) || !self.peers.has_caught_up() {
            self.wake_groups();
        }
        let mut ticking = Vec::new();
        for (index, replica) in self.replicas.iter_mut().enumerate().filter(|(_, it)| !it.group.is_asleep()) {
            if replica.group.is_drowsy(&self.silent_mates)
                && replica.is_at_rest()
                && replica.may_sleep(self.me, &self.silent_mates)
            {
                replica.group.fall_asleep(&mut self.peers);
            } else {
                self.resting.wake(index);
                ticking.push(index);
            }
        }
        ticking
    }

    /// Brings a replica that may have rested up to the latest cut.
    pub(super) fn end_rest(&mut self, index: usize) -> Result<(), Fatal> {
        self.replicas[index].end_rest(&mut self.outlet)?;
        Ok(self.cut_dispatcher.update(&mut self.replicas[index])?)
    }
}
