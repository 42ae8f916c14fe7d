//! What memory has of one query's diffs: the newest entries, and a rough account of those on disk.

use std::collections::VecDeque;

use cutwater_protocol::Cut;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::entry::EntryId;
use crate::{resident::Resident, run::stored_size};

/// A span takes no further cut once it has this size, and this share of its queue. So their number grows with the logarithm of that.
const SPAN_BYTES: usize = cutwater_runtime::kib(64);
const SPAN_SHARE: usize = 16;

/// The entries that a query has on disk in a range of cuts.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Span {
    pub(crate) first: Cut,
    pub(crate) last: Cut,
    /// Their size, which is an estimate once the span has been divided. It is never 0.
    pub(crate) bytes: usize,
    /// By how much their plain rows are larger.
    pub(crate) saved: usize,
}

impl Span {
    /// The part of it in a range of cuts, as if its entries were spread evenly.
    pub(crate) fn within(self, from: Cut, through: Cut) -> Option<Span> {
        let (first, last) = (self.first.max(from), self.last.min(through));
        let share = (last.0.checked_sub(first.0)? + 1) as f64 / (self.last.0 - self.first.0 + 1) as f64;
        let [bytes, saved] = [self.bytes, self.saved].map(|whole| (whole as f64 * share).ceil() as usize);
        Some(Span { first, last, bytes, saved })
    }
}

#[derive(Default)]
pub(crate) struct Queue {
    /// No entry is beyond this position. Most readers are past it, and need not search.
    pub(crate) last: Option<EntryId>,
    /// What the runs have outside these has been dropped.
    pub(crate) spans: SmallVec<[Span; 1]>,
    /// No entry beyond this cut is in a flush before this one. A storm makes many runs of one cut, and a reader must not search each.
    latest_flush: (Cut, u64),
    pub(crate) tail: VecDeque<Resident>,
    pub(crate) resident: usize,
    pub(crate) stored: usize,
    /// Whether it waits for a flush, or is in one.
    pub(crate) is_listed: bool,
}

impl Queue {
    pub(crate) fn tail_from(&self, from: EntryId) -> impl Iterator<Item = &Resident> {
        self.tail.range(from.place_in(&self.tail, Resident::id)..)
    }

    pub(crate) fn push(&mut self, entry: Resident) {
        (self.last, self.resident) = (Some(entry.id()), self.resident + entry.weight());
        // Most queues get no second entry before they are flushed.
        self.tail.reserve_exact(usize::from(self.tail.is_empty()));
        self.tail.push_back(entry);
    }

    /// The spans in a range of cuts, and then each entry in memory as one.
    pub(crate) fn sizes(&self, from: Cut, through: Cut) -> impl Iterator<Item = Span> {
        let tail = self.tail_from(EntryId::start(from)).take_while(move |entry| entry.id().cut <= through);
        let tail = tail.map(|entry| Span {
            first: entry.id().cut,
            last: entry.id().cut,
            bytes: entry.weight(),
            saved: entry.lengths().1,
        });
        self.spans.iter().filter_map(move |span| span.within(from, through)).chain(tail)
    }

    /// The number of the first flush that may have any of its entries from a cut on.
    pub(crate) fn first_flush(&self, from: Cut) -> u64 {
        if from > self.latest_flush.0 { self.latest_flush.1 } else { 0 }
    }

    /// The flush of this number has put the entries up to a position on disk.
    pub(crate) fn store_through(&mut self, last: EntryId, flush: u64) {
        let earlier = self.spans.last().map_or(Cut(0), |span| span.last);
        if last.cut > earlier {
            self.latest_flush = (earlier, flush);
        }
        while let Some(entry) = self.tail.pop_front_if(|entry| entry.id() <= last) {
            let (length, saved) = entry.lengths();
            let (cut, bytes) = (entry.id().cut, stored_size(length));
            let is_open = |span: &&mut Span| span.last == cut || span.bytes < SPAN_BYTES.max(self.stored / SPAN_SHARE);
            match self.spans.last_mut().filter(is_open) {
                Some(span) => (span.last, span.bytes, span.saved) = (cut, span.bytes + bytes, span.saved + saved),
                None => self.spans.push(Span { first: cut, last: cut, bytes, saved }),
            }
            (self.resident, self.stored) = (self.resident - entry.weight(), self.stored + bytes);
        }
        self.tail.shrink_to(2 * self.tail.len());
    }

    /// Drops the entries up to a cut. Returns a cut up to that one, after which none was lost; `None` if none was at all.
    pub(crate) fn drop_through(&mut self, cut: Cut) -> Option<Cut> {
        let mut lost = self.spans.iter().map_while(|span| span.within(Cut(0), cut)).last().map(|span| span.last);
        if lost.is_some() {
            self.spans = self.spans.iter().filter_map(|span| span.within(cut.next(), span.last)).collect();
            self.stored = self.spans.iter().map(|span| span.bytes).sum();
        }
        while let Some(entry) = self.tail.pop_front_if(|entry| entry.id().cut <= cut) {
            self.resident -= entry.weight();
            lost = Some(entry.id().cut);
        }
        lost
    }
}
