//! Reads a source's transactions back by position, a page at a time.
//!
//! A write says how many positions it takes, so a position is found by a short walk from an *anchor*. There is one after every few
//! writes, and after each entry that takes no position (a new leader's first, a retry, a conflict, a slice). So a walk meets only writes.

use std::{
    collections::{BTreeMap, btree_map},
    io,
    ops::Range,
};

use bytes::Bytes;
use cutwater_protocol::{
    EntryId, Position,
    log::{
        Reply, batch,
        batch::{Note, Preamble},
        pages::{Page, PageToken},
    },
};
use cutwater_runtime::{Disk, paged::PagedQueue};

use super::CutBoundaries;
use crate::{
    machine::{
        Head, Source,
        slices::{Part, SLICE_BYTES},
    },
    storage::{Anchor, EntryRange, LogStore},
};

/// How many pages of the latest anchors stay in memory. The others wait on the disk.
const PAGES_IN_MEMORY: usize = 1;
/// An anchor follows the write that takes those since the last to this weight.
const WALK_BYTES: usize = cutwater_runtime::kib(64);

#[derive(Clone)]
pub(super) struct PositionIndex {
    /// The snapshot's end.
    pub(super) base: Head,
    /// Only the first may be before the base.
    anchors: PagedQueue<Position, u64>,
    /// The weight of the entries since the last.
    unanchored_bytes: usize,
    pub(super) head: Head,
}

/// How far a read has walked, and the entries around there.
struct Walk {
    at: Anchor,
    range: EntryRange,
}

impl PositionIndex {
    pub(super) fn new(base: Head) -> Self {
        let anchors = PagedQueue::starting_with(PAGES_IN_MEMORY, base.position, base.end.index);
        PositionIndex { base, anchors, unanchored_bytes: 0, head: base }
    }

    /// The index as a checkpoint has it, from this one's base on.
    pub(super) fn with_anchors(&self, disk: &dyn Disk, anchors: Vec<Anchor>, head: Head) -> Self {
        let mut index = PositionIndex { head, unanchored_bytes: WALK_BYTES, ..PositionIndex::new(self.base) };
        let later = anchors.into_iter().filter(|&(_, index)| index > self.base.end.index);
        later.for_each(|(position, at)| index.anchors.push(disk, position, at));
        index
    }

    /// What a checkpoint at an index has.
    pub(super) fn anchors_through(&self, index: u64) -> io::Result<Vec<Anchor>> {
        let all = (0..).map_while(|number| self.anchors.get(number).transpose());
        all.take_while(|read| !read.as_ref().is_ok_and(|&(_, at)| at > index)).collect()
    }

    /// The next entry has been applied.
    pub(super) fn extend(&mut self, disk: &dyn Disk, head: Head, weight: usize) {
        self.unanchored_bytes += weight;
        if head.position == self.head.position || self.unanchored_bytes >= WALK_BYTES {
            self.anchors.push(disk, head.position, head.end.index);
            self.unanchored_bytes = 0;
        }
        self.head = head;
    }

    /// The log now starts at a later snapshot.
    pub(super) fn rebase(&mut self, base: Head) -> io::Result<()> {
        self.base = base;
        self.anchors.trim(base.position)
    }

    pub(super) fn read(
        &self,
        (store, source, boundaries): (&LogStore, &Source, Option<&CutBoundaries>),
        from: PageToken,
        limit: usize,
        bytes: usize,
    ) -> io::Result<Reply> {
        let is_undone = from.mark.is_some_and(|mark| source.reach(mark, self.head.position) < from.begun());
        if from.after < self.base.position || is_undone {
            return Ok(Reply::Gone);
        }
        let mut walk =
            Walk { at: (self.base.position, self.base.end.index), range: EntryRange::empty(EntryId::default()) };
        let last = Position(from.after.0.saturating_add(limit as u64)).min(self.head.position);
        let (mut page, mut next) = (Vec::new(), from);
        while next.after < last && page.len() < bytes {
            let (mut reader, batch) = self.find(store, &mut walk, next.after)?;
            let first = (next.after.0 - walk.at.0.0) as usize;
            for number in (first..batch.count).take((last.0 - next.after.0) as usize) {
                match reader.copy_transaction(&batch, number, next.offset, bytes - page.len(), &mut page)? {
                    Some(offset) => next.offset = offset,
                    None => next = PageToken::after(Position(next.after.0 + 1)),
                }
                if page.len() == bytes {
                    break;
                }
            }
        }
        next.mark = if page.is_empty() { from.mark } else { Some(source.mark_of(next.begun())) };
        let cuts = boundaries.map(|it| it.inclusions(from.after, next.begun())).transpose()?.unwrap_or_default();
        Ok(Reply::Page(Page { bytes: page.into(), next, cuts }))
    }

    /// Walks on to just before the entry that has the transaction after a position, and gives that entry.
    fn find<'a>(
        &self,
        store: &'a LogStore,
        walk: &mut Walk,
        after: Position,
    ) -> io::Result<(EntryReader<'a>, Preamble)> {
        walk.at = walk.at.max(self.anchors.at(after)?.expect("an anchor at or before the base"));
        loop {
            let (position, index) = (walk.at.0, walk.at.1 + 1);
            if index > walk.range.end().index {
                walk.range = store.read(index - 1, self.head.end.index, WALK_BYTES)?;
            }
            let entry = &walk.range.entries[(index - walk.range.after.index - 1) as usize];
            let mut reader = EntryReader::new(store, index, &entry.data)?;
            let batch = reader.preamble()?;
            let reached = Position(position.0 + batch.count as u64);
            if reached > after {
                return Ok((reader, batch));
            }
            walk.at = (reached, index);
        }
    }
}

/// Reads any bytes of a source's entry. Of one that is sliced, it fetches only the slices that have them.
struct EntryReader<'a> {
    store: &'a LogStore,
    /// The index of its first slice.
    first: u64,
    /// Those that have been fetched, by number. A whole entry is its own only slice.
    slices: BTreeMap<usize, Bytes>,
    size: usize,
}

impl<'a> EntryReader<'a> {
    /// For the entry at an index, which is whole or an end marker.
    fn new(store: &'a LogStore, index: u64, data: &Bytes) -> io::Result<Self> {
        let Part::EndMarker(count) = Part::of(data) else {
            return Ok(EntryReader { store, first: index, slices: [(0, data.clone())].into(), size: data.len() });
        };
        let mut reader = EntryReader { store, first: index - count, slices: BTreeMap::new(), size: 0 };
        let last = count as usize - 1;
        reader.size = last * SLICE_BYTES + reader.slice(last)?.len();
        Ok(reader)
    }

    fn preamble(&mut self) -> io::Result<Preamble> {
        let mut front = self.slice(0)?.clone();
        loop {
            if let Ok(preamble) = Preamble::decode(&front) {
                return Ok(preamble);
            }
            assert!(front.len() < self.size, "an entry that a leader wrote and a checksum kept");
            front = [&front[..], self.slice(front.len() / SLICE_BYTES)?].concat().into();
        }
    }

    /// Adds up to `room` bytes of a transaction to a page, from an offset on. Gives the next offset, if there is more.
    fn copy_transaction(
        &mut self,
        batch: &Preamble,
        number: usize,
        offset: usize,
        room: usize,
        page: &mut Vec<u8>,
    ) -> io::Result<Option<usize>> {
        let mut header = Vec::new();
        batch::put(&mut header, &(batch.header_of(number), batch.cleared_by(number)));
        if !batch.has_notes {
            batch::put(&mut header, &Note::default());
        }
        let changes = batch.locate(number, self.size, |at| self.array(at))?;
        let size = header.len() + changes.len();
        let end = size.min(offset.saturating_add(room));
        page.extend_from_slice(&header[offset.min(header.len())..end.min(header.len())]);
        let in_entry = |offset: usize| changes.start + offset.saturating_sub(header.len());
        self.copy(in_entry(offset)..in_entry(end), page)?;
        Ok((end < size).then_some(end))
    }

    fn array<const N: usize>(&mut self, start: usize) -> io::Result<[u8; N]> {
        let mut array = [0; N];
        self.copy(start..start + N, &mut &mut array[..])?;
        Ok(array)
    }

    fn copy(&mut self, mut span: Range<usize>, out: &mut impl io::Write) -> io::Result<()> {
        while !span.is_empty() {
            let rest = &self.slice(span.start / SLICE_BYTES)?[span.start % SLICE_BYTES..];
            let length = rest.len().min(span.len());
            out.write_all(&rest[..length])?;
            span.start += length;
        }
        Ok(())
    }

    fn slice(&mut self, number: usize) -> io::Result<&Bytes> {
        Ok(match self.slices.entry(number) {
            btree_map::Entry::Occupied(fetched) => fetched.into_mut(),
            btree_map::Entry::Vacant(vacant) => {
                let index = self.first + number as u64;
                let data = self.store.read(index - 1, index, 1)?.entries.remove(0).data;
                let Part::Slice(slice) = Part::of(&data) else { panic!("an end marker follows its slices") };
                vacant.insert(data.slice_ref(slice))
            }
        })
    }
}
