//! Reads a source's transactions back by position, a page at a time.
//!
//! An entry with one transaction takes one position, so only the others are remembered: a batch of several, and those
//! that take none (a new leader's first, a retry, a conflict, a slice).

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
        batch::Preamble,
        pages::{Page, PageToken},
    },
};
use cutwater_runtime::{Disk, paged::PagedQueue};

use crate::{
    machine::{
        Head, Source,
        slices::{Part, SLICE_BYTES},
    },
    storage::{EntryRange, LogStore},
};

/// How many pages of the latest steps stay in memory. The others wait on the disk.
const PAGES_IN_MEMORY: usize = 1;

pub(super) struct PositionIndex {
    /// The snapshot's end.
    base: Head,
    /// The position and the index after each entry that did not take exactly one position. Only the first may be before the base.
    steps: PagedQueue<Position, u64>,
    pub(super) head: Head,
}

impl PositionIndex {
    pub(super) fn new(base: Head) -> Self {
        let steps = PagedQueue::starting_with(PAGES_IN_MEMORY, base.position, base.end.index);
        PositionIndex { base, steps, head: base }
    }

    /// The next entry has been applied.
    pub(super) fn extend(&mut self, disk: &dyn Disk, head: Head) {
        if head.position.0 != self.head.position.0 + 1 {
            self.steps.push(disk, head.position, head.end.index);
        }
        self.head = head;
    }

    /// The log now starts at a later snapshot.
    pub(super) fn rebase(&mut self, base: Head) -> io::Result<()> {
        self.base = base;
        self.steps.trim(base.position)
    }

    pub(super) fn read(
        &self,
        (store, source): (&LogStore, &Source),
        from: PageToken,
        limit: usize,
        bytes: usize,
    ) -> io::Result<Reply> {
        let is_undone = from.mark.is_some_and(|mark| source.reach(mark, self.head.position) < from.begun());
        if from.after < self.base.position || is_undone {
            return Ok(Reply::Gone);
        }
        let last = Position(from.after.0.saturating_add(limit as u64)).min(self.head.position);
        let (mut page, mut next) = (Vec::new(), from);
        let mut range = EntryRange::empty(EntryId::default());
        while next.after < last && page.len() < bytes {
            let (index, first) = self.find(next.after)?;
            if index > range.end().index {
                range = store.read(index - 1, self.find(Position(last.0 - 1))?.0, bytes - page.len())?;
            }
            let entry = &range.entries[(index - range.after.index - 1) as usize];
            let mut reader = EntryReader::new(store, index, &entry.data)?;
            let batch = reader.preamble()?;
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
        Ok(Reply::Page(Page { bytes: page.into(), next }))
    }

    /// The index of the entry that has the transaction after a position, and that transaction's number within it.
    fn find(&self, after: Position) -> io::Result<(u64, usize)> {
        let next = self.steps.count_through(after)?;
        let (position, index) = self.steps.get(next - 1)?.expect("a step at or before the base");
        let one_each = index + 1 + (after.0 - position.0);
        let index = self.steps.get(next)?.map_or(one_each, |(_, batch)| batch.min(one_each));
        Ok((index, (one_each - index) as usize))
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
