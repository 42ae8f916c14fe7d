//! Merges the histories of a watch's queries by cut, with a heap. So an event costs only the queries that have changed.

use std::{cmp::Reverse, collections::BinaryHeap};

use cutwater_protocol::Cut;

/// For each query that has diffs to send, the cut of the first. A query is an index into the watch's.
pub(super) struct NextDiffs {
    heap: BinaryHeap<Reverse<(Cut, u32)>>,
    is_in_heap: Box<[bool]>,
}

impl NextDiffs {
    pub(super) fn new(queries: usize) -> Self {
        NextDiffs { heap: BinaryHeap::new(), is_in_heap: vec![false; queries].into() }
    }

    pub(super) fn contains(&self, query: u32) -> bool {
        self.is_in_heap[query as usize]
    }

    /// Notes a diff, unless its query has an earlier one.
    pub(super) fn push(&mut self, query: u32, cut: Cut) {
        if !std::mem::replace(&mut self.is_in_heap[query as usize], true) {
            self.heap.push(Reverse((cut, query)));
        }
    }

    /// The earliest cut, and the first query that has a diff there.
    pub(super) fn first(&self) -> Option<(Cut, u32)> {
        self.heap.peek().map(|first| first.0)
    }

    /// That diff has been sent, and its query's next is at this cut.
    pub(super) fn advance(&mut self, next: Option<Cut>) {
        let Reverse((_, query)) = self.heap.pop().expect("a diff that has been sent");
        self.is_in_heap[query as usize] = false;
        next.into_iter().for_each(|cut| self.push(query, cut));
    }
}
