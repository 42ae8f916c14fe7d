//! The most that a log's next snapshots can take.
//!
//! They are of the state at some floor to come, which may be larger than both the last snapshot and the live state: rows
//! come and go within one retention. So this is the greatest size that the state has had since the floor.

use std::collections::VecDeque;

#[derive(Default)]
pub(super) struct Peak {
    /// Sizes that are greater than all later ones, each with the index by which the state had another.
    past: VecDeque<(u64, u64)>,
    live: u64,
}

impl Peak {
    pub(super) fn bytes(&self) -> u64 {
        self.past.front().map_or(self.live, |&(size, _)| size)
    }

    /// The state has this size at an index.
    pub(super) fn extend(&mut self, index: u64, size: u64) {
        self.past.push_back((self.live, index));
        while self.past.pop_back_if(|&mut (past, _)| past <= size).is_some() {}
        self.live = size;
    }

    /// No snapshot will be of a state before this index.
    pub(super) fn forget_before(&mut self, index: u64) {
        while self.past.pop_front_if(|&mut (_, until)| until <= index).is_some() {}
    }
}
