//! Merges the histories of a watch's queries by cut, with a heap. So an event costs only the queries that have changed.
//!
//! As a rule a watch has one diff to send. That is kept inline, since a cache miss costs more than all the rest.

use std::{cmp::Reverse, collections::BinaryHeap};

use cutwater_protocol::{Cut, QueryId};
use smallvec::{SmallVec, smallvec};

/// About as many short diffs as a piece has.
const LOOKAHEAD: usize = 128;

/// The first diff that a query has to send.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct NextDiff {
    pub(super) cut: Cut,
    /// An index into the watch's queries.
    pub(super) index: u32,
    pub(super) query: QueryId,
}

pub(super) struct NextDiffs {
    first: Option<NextDiff>,
    others: BinaryHeap<Reverse<NextDiff>>,
    /// By index, whether a query is among them.
    has_diff: SmallVec<[bool; 16]>,
}

impl NextDiffs {
    pub(super) fn new(queries: usize) -> Self {
        NextDiffs { first: None, others: BinaryHeap::new(), has_diff: smallvec![false; queries] }
    }

    pub(super) fn contains(&self, index: u32) -> bool {
        self.has_diff[index as usize]
    }

    /// Notes a diff, unless its query has an earlier one.
    pub(super) fn push(&mut self, diff: NextDiff) {
        if !std::mem::replace(&mut self.has_diff[diff.index as usize], true) {
            self.others.extend(self.first.map(|first| Reverse(first.max(diff))));
            self.first = Some(self.first.map_or(diff, |first| first.min(diff)));
        }
    }

    /// The earliest cut.
    pub(super) fn cut(&self) -> Option<Cut> {
        self.first.map(|first| first.cut)
    }

    /// That of the first query that has a diff there.
    pub(super) fn first(&self) -> Option<NextDiff> {
        self.first
    }

    /// The queries that have a diff at a cut, in no order.
    pub(super) fn queries_at(&self, cut: Cut) -> impl Iterator<Item = QueryId> {
        let all = self.first.iter().chain(self.others.iter().map(|Reverse(diff)| diff));
        all.filter(move |diff| diff.cut == cut).map(|diff| diff.query)
    }

    /// Some hundred of the other queries that have a diff there.
    pub(super) fn others_at(&self, cut: Cut) -> impl Iterator<Item = QueryId> {
        let others = self.others.iter().take(LOOKAHEAD).map(|Reverse(diff)| diff);
        others.filter(move |diff| diff.cut == cut).map(|diff| diff.query)
    }

    /// That diff has been sent, and its query's next is at this cut.
    pub(super) fn advance(&mut self, next: Option<Cut>) {
        let sent = self.first.expect("a diff that has been sent");
        self.first = self.others.pop().map(|Reverse(diff)| diff);
        self.has_diff[sent.index as usize] = false;
        next.into_iter().for_each(|cut| self.push(NextDiff { cut, ..sent }));
    }
}
