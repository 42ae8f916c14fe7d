//! Reads a range of cuts of one queue, a block at a time, on any thread.

use std::{collections::VecDeque, io};

use cutwater_protocol::Cut;
use cutwater_rows::Changes;

use super::{Block, Entry};

/// Some entries of one queue, read a block at a time.
#[derive(Clone, Default)]
pub(crate) struct SpoolReader {
    pub(super) from: Cut,
    pub(super) through: Cut,
    /// What has been read, and comes before the blocks.
    pub(super) ahead: VecDeque<Entry>,
    pub(super) blocks: VecDeque<Block>,
    pub(super) tail: VecDeque<Entry>,
}

impl SpoolReader {
    /// About how many bytes are left, as plain rows.
    pub(crate) fn size(&self) -> usize {
        let resident = self.ahead.iter().chain(&self.tail).map(|entry| entry.weight() + entry.saved);
        resident.chain(self.blocks.iter().map(|block| block.length as usize + block.saved)).sum()
    }

    /// The cut of the next entry.
    pub(crate) fn peek(&mut self) -> io::Result<Option<Cut>> {
        while self.ahead.is_empty() {
            let Some(block) = self.blocks.pop_front() else {
                std::mem::swap(&mut self.ahead, &mut self.tail);
                break;
            };
            self.ahead.extend(block.read()?.filter(|entry| (self.from..=self.through).contains(&entry.id.cut)));
        }
        Ok(self.ahead.front().map(|entry| entry.id.cut))
    }

    /// Passes each list up to a cut to `take`.
    pub(crate) fn drain_through(&mut self, cut: Cut, mut take: impl FnMut(&Changes)) -> io::Result<()> {
        while self.peek()?.is_some_and(|next| next <= cut) {
            take(&Changes::from_bytes(self.ahead.pop_front().expect("an entry that was just seen").bytes));
        }
        Ok(())
    }

    /// The same for all lists.
    pub(crate) fn drain(mut self, take: impl FnMut(&Changes)) -> io::Result<()> {
        self.drain_through(self.through, take)
    }
}
