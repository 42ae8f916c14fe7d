//! Reads a source's transactions back by position.
//!
//! A position is an index less the entries that took none: a new leader's first, a retry, a conflict, a slice. Those are
//! few, so they are what is remembered.

use std::{collections::VecDeque, io};

use cutwater_stream::Position;

use crate::{
    machine::{Head, decode_entry, slices::Part},
    protocol::{PAGE_BYTES, Reply, Transaction},
    storage::Store,
};

pub(super) struct History {
    /// The head of the snapshot, and then the head after each entry that took no position.
    gaps: VecDeque<Head>,
    pub(super) head: Head,
}

impl History {
    pub(super) fn new(base: Head) -> Self {
        History { gaps: VecDeque::from([base]), head: base }
    }

    /// The next entry has been applied.
    pub(super) fn extend(&mut self, head: Head) {
        if head.position == self.head.position {
            self.gaps.push_back(head);
        }
        self.head = head;
    }

    /// The log now starts at a later snapshot.
    pub(super) fn rebase(&mut self, base: Head) {
        while self.gaps.pop_front_if(|gap| *gap <= base).is_some() {}
        self.gaps.push_front(base);
    }

    pub(super) fn read(&self, store: &Store, after: Position, limit: usize) -> io::Result<Reply> {
        if after >= self.head.position {
            return Ok(Reply::Transactions(Vec::new()));
        }
        let Some(gap) = self.gaps.partition_point(|gap| gap.position <= after).checked_sub(1) else {
            return Ok(Reply::Gone);
        };
        let start = self.gaps[gap].end.index + (after.0 - self.gaps[gap].position.0);
        let run = store.read(start, self.head.end.index, PAGE_BYTES)?;
        let written = run.iter().filter(|(end, _)| self.gaps.binary_search_by_key(end, |gap| gap.end).is_err());
        let transactions = written.take(limit).map(|(end, data)| transaction(store, end.index, data));
        transactions.collect::<Result<_, _>>().map(Reply::Transactions)
    }
}

/// The transaction that the entry at an index holds, or closes.
fn transaction(store: &Store, index: u64, data: &[u8]) -> io::Result<Transaction> {
    let Part::Closing(slices) = Part::of(data) else { return Ok(decode_entry(data)) };
    let run = store.read(index - 1 - slices, index - 1, usize::MAX)?;
    let slices = run.iter().map(|(_, data)| if let Part::Slice(slice) = Part::of(data) { slice } else { &[] });
    Ok(decode_entry(&slices.collect::<Vec<_>>().concat()))
}
