//! Reads a source's transactions back by position, a page at a time.
//!
//! A position is an index less the entries that took none: a new leader's first, a retry, a conflict, a slice. Those are
//! few, so they are what is remembered.

use std::{collections::VecDeque, io};

use bytes::Bytes;
use cutwater_stream::Position;

use crate::{
    machine::{
        Head,
        slices::{Part, SLICE_BYTES},
    },
    pages::{Bookmark, Page},
    protocol::Reply,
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

    pub(super) fn read(&self, store: &Store, from: Bookmark, limit: usize, bytes: usize) -> io::Result<Reply> {
        let Bookmark { after, within } = from;
        let Some(gap) = self.gaps.partition_point(|gap| gap.position <= after).checked_sub(1) else {
            return Ok(Reply::Gone);
        };
        let start = self.gaps[gap].end.index + (after.0.min(self.head.position.0) - self.gaps[gap].position.0);
        let through = match within {
            None => self.head.end.index,
            Some((end, _)) if end.index == start + 1 && store.holds(end) => end.index,
            Some(_) => return Ok(Reply::Gone),
        };
        let run = store.read(start, through, bytes)?;
        let written = run.iter().filter(|(end, _)| self.gaps.binary_search_by_key(end, |gap| gap.end).is_err());
        let (mut page, mut next) = (Vec::new(), from);
        for (end, data) in written.take(limit) {
            let mut offset = next.within.map_or(0, |(_, offset)| offset);
            while page.len() < bytes {
                let (part, is_last) = part_from(store, end.index, data, offset)?;
                let length = part.len().min(bytes - page.len());
                page.extend_from_slice(&part[..length]);
                offset += length;
                if is_last && length == part.len() {
                    next = Bookmark::after(Position(next.after.0 + 1));
                    break;
                }
                next.within = Some((end, offset));
            }
        }
        Ok(Reply::Page(Page { bytes: page.into(), next }))
    }
}

/// Some of the transaction that the entry at an index holds or closes, from an offset on, and whether that is the rest.
fn part_from(store: &Store, index: u64, data: &Bytes, offset: usize) -> io::Result<(Bytes, bool)> {
    let Part::Closing(slices) = Part::of(data) else { return Ok((data.slice(offset..), true)) };
    let at = index - slices + (offset / SLICE_BYTES) as u64;
    let data = store.read(at - 1, at, 1)?.entries.remove(0).data;
    let Part::Slice(slice) = Part::of(&data) else { panic!("a closing follows its slices") };
    Ok((data.slice_ref(&slice[offset % SLICE_BYTES..]), at + 1 == index))
}
