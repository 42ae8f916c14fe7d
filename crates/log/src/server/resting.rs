//! Which of a server's replicas a turn passes over, so that a source without writes costs it nothing.
//!
//! A replica rests from when it has [nothing under way](Replica::is_at_rest) until something is done to it. Each tick and each cut
//! wakes all. So whoever forgets to wake one delays it by a tick, and no more.

use crate::replica::Replica;

/// By the replicas' indexes. Those beyond its end are awake.
#[derive(Default)]
pub(super) struct Resting(Vec<bool>);

impl Resting {
    pub(super) fn contains(&self, index: usize) -> bool {
        self.0.get(index) == Some(&true)
    }

    pub(super) fn insert(&mut self, index: usize) {
        self.0.resize(self.0.len().max(index + 1), false);
        self.0[index] = true;
    }

    pub(super) fn wake(&mut self, index: usize) {
        self.0.get_mut(index).into_iter().for_each(|rests| *rests = false);
    }

    pub(super) fn wake_all(&mut self) {
        self.0.clear();
    }

    /// The others.
    pub(super) fn awake<'a>(&self, replicas: &'a [Replica]) -> impl Iterator<Item = &'a Replica> {
        replicas.iter().enumerate().filter(|&(index, _)| !self.contains(index)).map(|(_, replica)| replica)
    }
}
