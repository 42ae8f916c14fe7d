//! All segments of a heap, in which a row is known by its id.

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use cutwater_rows::Row;
use foldhash::HashMap;

use super::{
    TableId,
    segment::{BLOCK_ROWS, SEGMENT_BLOCKS, Segment, records},
};

/// So many bits hold an id plus one. They suffice for 4 TiB of rows.
pub(super) const ID_BITS: u32 = 36;
const SEGMENT_ROWS: usize = SEGMENT_BLOCKS * BLOCK_ROWS;
/// No more is prefetched than this, beyond the size of the changes themselves. The other rows are read as they change.
const PREFETCHED_BYTES: usize = cutwater_runtime::mib(8);
/// A row of this size has a block of its own, so that reading a small row never costs as much as a large one.
pub(crate) const LARGE_ROW_BYTES: usize = cutwater_runtime::kib(4);

/// The number of a segment, and a place in it. A number is used again once its segment is gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct RowId(pub(super) u64);

impl RowId {
    pub(super) fn new(segment: usize, place: usize) -> RowId {
        assert!(place < SEGMENT_ROWS, "a row's id would be one of the next segment");
        RowId((segment * SEGMENT_ROWS + place) as u64)
    }

    pub(super) fn segment(self) -> usize {
        self.0 as usize / SEGMENT_ROWS
    }

    fn place(self) -> usize {
        self.0 as usize % SEGMENT_ROWS
    }

    fn block(self) -> (usize, usize) {
        (self.segment(), self.place() / BLOCK_ROWS)
    }

    fn record_in(self, block: &[u8]) -> &[u8] {
        records(block).nth(self.place() % BLOCK_ROWS).expect("a row that a checksum has kept").2
    }
}

/// What a segment and its frozen copies share: its size once the heap has dropped it, and 0 until then.
type Dropped = Arc<AtomicU64>;

#[derive(Default)]
pub(super) struct Segments {
    /// By their numbers. A checkpoint shares each until it changes.
    all: Vec<Option<Arc<Segment>>>,
    /// By number, for those that have been frozen.
    dropped: BTreeMap<usize, Dropped>,
    /// The one that takes new rows, unless it is full.
    open: Option<usize>,
    pub(super) next_file: u64,
    pub(super) live_bytes: u64,
    pub(super) dead_bytes: u64,
    /// What has been appended since the last attempt to write.
    pub(super) appended_bytes: usize,
    /// The records that have been prefetched, and where each lies among them.
    prefetched: (Vec<u8>, HashMap<RowId, Range<usize>>),
    /// The size of the changes that they are for.
    pub(super) announced_bytes: usize,
    /// The block that was read last, as rows that came together often go together.
    last_block: Option<((usize, usize), Bytes)>,
}

impl Segments {
    pub(super) fn new(first_file: u64) -> Segments {
        Segments { next_file: first_file, ..Segments::default() }
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (usize, &Arc<Segment>)> {
        self.all.iter().enumerate().filter_map(|(number, segment)| Some((number, segment.as_ref()?)))
    }

    pub(super) fn get(&self, number: usize) -> &Arc<Segment> {
        self.all[number].as_ref().expect("a segment that is in use")
    }

    pub(super) fn find(&self, number: usize) -> Option<&Arc<Segment>> {
        self.all.get(number)?.as_ref()
    }

    /// Some of the segments as they are now, only to be read.
    pub(super) fn frozen(&mut self, numbers: impl Iterator<Item = usize>) -> Segments {
        let mut frozen = Segments { all: vec![None; self.all.len()], ..Segments::default() };
        for number in numbers {
            frozen.all[number] = self.all[number].clone();
            frozen.dropped.insert(number, self.dropped.entry(number).or_default().clone());
        }
        frozen
    }

    /// For frozen ones: lets go of those that are no longer needed.
    pub(super) fn release(&mut self, is_needed: impl Fn(usize) -> bool) {
        for (number, _) in self.dropped.extract_if(.., |&number, _| !is_needed(number)) {
            self.all[number] = None;
        }
    }

    /// For frozen ones: the id and the size of each that the heap has dropped since.
    pub(super) fn dropped(&self) -> impl Iterator<Item = (u64, u64)> {
        let sizes = self.dropped.iter().map(|(&number, size)| (self.get(number).id(), size.load(Relaxed)));
        sizes.filter(|&(_, size)| size > 0)
    }

    /// Takes a segment, and gives its number.
    pub(super) fn add(&mut self, segment: Segment) -> usize {
        let number = self.all.iter().position(Option::is_none).unwrap_or(self.all.len());
        assert!(RowId::new(number + 1, 0).0 < 1 << ID_BITS, "a source has too many rows");
        self.live_bytes += segment.live_bytes;
        self.dead_bytes += segment.dead_bytes;
        self.all.resize(self.all.len().max(number + 1), None);
        self.all[number] = Some(Arc::new(segment));
        number
    }

    /// Drops a segment that has no live row.
    pub(super) fn discard(&mut self, number: usize) {
        let segment = self.all[number].take().expect("a segment that is in use");
        assert_eq!(segment.live_bytes, 0, "a segment is dropped with its rows");
        self.open.take_if(|open| *open == number);
        self.dropped.remove(&number).inspect(|size| size.store(segment.size() as u64, Relaxed));
        self.dead_bytes -= segment.dead_bytes;
        self.forget_reads();
    }

    /// Has a segment take no more rows.
    pub(super) fn close(&mut self, number: usize) {
        if self.open == Some(number) {
            self.end_block();
            self.open = None;
        }
    }

    pub(super) fn end_block(&mut self) {
        if let Some(open) = self.open {
            self.get_mut(open).end_block();
        }
    }

    pub(super) fn append(&mut self, table: TableId, row: Row<'_>) -> RowId {
        if row.as_bytes().len() >= LARGE_ROW_BYTES {
            self.end_block();
        }
        let number = self.open.filter(|&open| !self.get(open).is_full()).unwrap_or_else(|| {
            self.next_file = self.next_file.wrapping_add(1);
            self.add(Segment::new(self.next_file))
        });
        let (place, bytes) = self.get_mut(number).append(table, row);
        self.open = Some(number);
        self.live_bytes += bytes as u64;
        self.appended_bytes += bytes;
        RowId::new(number, place)
    }

    /// Marks a row as gone, given the size of its record.
    pub(super) fn remove(&mut self, id: RowId, bytes: usize) {
        self.get_mut(id.segment()).remove(id.place(), bytes);
        self.live_bytes -= bytes as u64;
        self.dead_bytes += bytes as u64;
    }

    /// Corrects a segment that has counted so many of its dead bytes as live.
    pub(super) fn count_as_dead(&mut self, number: usize, bytes: u64) {
        let segment = self.get_mut(number);
        (segment.live_bytes, segment.dead_bytes) = (segment.live_bytes - bytes, segment.dead_bytes + bytes);
        (self.live_bytes, self.dead_bytes) = (self.live_bytes - bytes, self.dead_bytes + bytes);
    }

    /// The record of a row.
    pub(super) fn read(&mut self, id: RowId) -> io::Result<&[u8]> {
        let (segment, block) = (self.all[id.segment()].as_ref().expect("a segment that is in use"), id.block().1);
        if let Some(records) = segment.unwritten_block(block) {
            return Ok(id.record_in(records));
        }
        if let Some(span) = self.prefetched.1.get(&id) {
            return Ok(&self.prefetched.0[span.clone()]);
        }
        let last = self.last_block.take().filter(|(last, _)| *last == id.block());
        let records = last.map_or_else(|| segment.read_block(block), |(_, records)| Ok(records))?;
        Ok(id.record_in(&self.last_block.insert((id.block(), records)).1))
    }

    /// How much has to be read for a row.
    pub(super) fn block_bytes(&self, id: RowId) -> usize {
        self.all[id.segment()].as_ref().expect("a segment that is in use").span(id.block().1).len()
    }

    /// Keeps a row at hand if there is room and that takes no wait for the disk, which it otherwise asks. Returns whether it has.
    pub(super) fn prefetch(&mut self, id: RowId) -> bool {
        let block = id.block().1;
        if self.get(id.segment()).unwritten_block(block).is_some() || self.prefetched.1.contains_key(&id) {
            return true;
        }
        if self.prefetched.0.len() > PREFETCHED_BYTES + self.announced_bytes {
            return false;
        }
        if self.last_block.as_ref().is_none_or(|(last, _)| *last != id.block()) {
            self.last_block = self.get(id.segment()).cached_block(block).map(|records| (id.block(), records));
        }
        let (Some((_, records)), (bytes, spans)) = (&self.last_block, &mut self.prefetched) else { return false };
        let start = bytes.len();
        bytes.extend_from_slice(id.record_in(records));
        spans.insert(id, start..bytes.len());
        true
    }

    pub(super) fn forget_reads(&mut self) {
        (self.prefetched, self.announced_bytes, self.last_block) = Default::default();
    }

    /// Writes all whole blocks, and returns whether there was room. What finds none stays in memory.
    pub(super) fn write(&mut self, write: impl Fn(&mut Segment) -> io::Result<()>) -> io::Result<bool> {
        self.appended_bytes = 0;
        let mut unwritten = self.all.iter_mut().flatten().filter(|segment| segment.writable_bytes() > 0);
        match unwritten.try_for_each(|segment| write(Arc::make_mut(segment))) {
            Err(error) if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => {
                Ok(false)
            }
            written => written.map(|()| true),
        }
    }

    fn get_mut(&mut self, number: usize) -> &mut Segment {
        Arc::make_mut(self.all[number].as_mut().expect("a segment that is in use"))
    }
}
