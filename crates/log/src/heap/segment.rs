//! One file of rows, and which of them are live.
//!
//! A file is a sequence of small blocks. A block has a few *records*, each a table's number and a row, and then a checksum. That is
//! seeded with the file's id and the block's number, so a block of another file or place does not pass. Bytes that have been written
//! never change, so the heap and any number of checkpoints can share a file, each with its own length and live bits.

use std::{io, ops::Range, sync::Arc};

use bytes::Bytes;
use cutwater_rows::Row;
use cutwater_runtime::{IS_CRAMPED, kib, mib};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{RUN_BYTES, TableId};
use crate::storage::{LogFiles, OpenRowFile, RowFile, is_damage, malformed};

/// A block ends with so many rows, or with the one that takes it to this size. To find a row is to read and check its block.
pub(super) const BLOCK_ROWS: usize = u16::BITS as usize;
const BLOCK_BYTES: usize = if IS_CRAMPED { 32 } else { kib(1) };
/// A larger block is read only once it is needed. Each change that names a row would otherwise pay for an attempt.
const PREFETCHED_BLOCK_BYTES: usize = kib(32);
/// A segment ends with so many blocks, or with the one that takes it to this size.
pub(super) const SEGMENT_BLOCKS: usize = if IS_CRAMPED { 8 } else { SEGMENT_BYTES / BLOCK_BYTES };
pub(super) const SEGMENT_BYTES: usize = if IS_CRAMPED || cfg!(test) { kib(256) } else { mib(32) };
const CHECKSUM_BYTES: usize = size_of::<u32>();

#[derive(Clone, Default)]
pub(crate) struct Segment {
    id: u64,
    /// It has none until a block is written.
    file: Option<OpenRowFile>,
    /// Where each block ends.
    ends: Vec<u32>,
    /// A bit for each row of each block, and of the one that is being filled.
    live: Vec<u16>,
    /// How many rows that one has.
    open_rows: usize,
    /// So many bytes are in the file, and these follow them.
    written: usize,
    unwritten: Vec<u8>,
    /// The sizes of its records.
    pub(super) live_bytes: u64,
    pub(super) dead_bytes: u64,
}

/// What a checkpoint has of a segment.
#[derive(Serialize, Deserialize)]
pub(crate) struct SavedSegment {
    id: u64,
    /// The length and the live bits of each.
    blocks: Vec<(u32, [u8; 2])>,
    live_bytes: u64,
    dead_bytes: u64,
}

impl SavedSegment {
    /// As [`Segment::is_oversized`].
    pub(crate) fn is_oversized(&self) -> bool {
        self.blocks.len() > SEGMENT_BLOCKS
    }
}

/// The live rows of some consecutive blocks.
#[derive(Default)]
pub(crate) struct Run {
    pub(crate) records: Vec<u8>,
    /// Where each lies in the segment.
    pub(super) places: Vec<usize>,
    /// The next block that has any.
    pub(crate) next: Option<usize>,
}

impl Run {
    /// Whether its rows lie beyond those that ids can name. No run has both kinds.
    pub(crate) fn is_hidden(&self) -> bool {
        self.reach() > 0
    }

    /// How many segments further the id of its last row would point.
    pub(crate) fn reach(&self) -> usize {
        self.places.last().map_or(0, |place| place / BLOCK_ROWS / SEGMENT_BLOCKS)
    }
}

/// The table and the row of each of some records, and the record itself.
pub(super) fn records(mut rest: &[u8]) -> impl Iterator<Item = (TableId, Row<'_>, &[u8])> {
    std::iter::from_fn(move || {
        let ((table, row), after) = postcard::take_from_bytes::<(TableId, &[u8])>(rest).ok()?;
        Some((table, Row::from_bytes(row), rest.split_off(..rest.len() - after.len())?))
    })
}

impl Segment {
    pub(super) fn new(id: u64) -> Segment {
        Segment { id, ..Segment::default() }
    }

    /// Fails with `InvalidData` if its file is missing or cut short.
    pub(crate) fn open(files: &LogFiles, saved: SavedSegment) -> io::Result<Segment> {
        let segment = Segment::open_unchecked(files, saved)?;
        match &segment.file {
            Some((shared, file)) if file.size() < segment.written as u64 => {
                Err(malformed(format!("{} is missing or cut short", shared.name)))
            }
            _ => Ok(segment),
        }
    }

    /// The same without the rows of the blocks that are damaged or missing.
    pub(crate) fn open_remains(files: &LogFiles, saved: SavedSegment) -> io::Result<Segment> {
        let mut segment = Segment::open_unchecked(files, saved)?;
        let size = segment.file.as_ref().map_or(0, |(_, file)| file.size());
        for block in 0..segment.ends.len() {
            if u64::from(segment.ends[block]) > size || segment.read_block(block).is_err() {
                segment.live[block] = 0;
            }
        }
        Ok(segment)
    }

    fn open_unchecked(files: &LogFiles, saved: SavedSegment) -> io::Result<Segment> {
        let SavedSegment { id, blocks, live_bytes, dead_bytes } = saved;
        let ends = Vec::from_iter(blocks.iter().scan(0, |end, (length, _)| {
            *end += length;
            Some(*end)
        }));
        let live = blocks.iter().map(|&(_, bits)| u16::from_le_bytes(bits)).collect();
        let (shared, written) = (files.row_file(id), ends.last().map_or(0, |&end| end as usize));
        let file = files.disk.open(&shared.name)?;
        Ok(Segment { file: Some((shared, file)), ends, live, written, live_bytes, dead_bytes, ..Segment::new(id) })
    }

    /// Makes it durable. All of it must have been [written](Segment::write).
    pub(crate) fn save(&self) -> io::Result<SavedSegment> {
        assert!(self.unwritten.is_empty(), "a checkpoint names only what is in a file");
        let (shared, file) = self.file.as_ref().expect("a segment has a row");
        shared.sync_through(&**file, self.written as u64)?;
        let blocks = (0..self.ends.len()).map(|block| (self.span(block).len() as u32, self.live[block].to_le_bytes()));
        let Segment { id, live_bytes, dead_bytes, .. } = *self;
        Ok(SavedSegment { id, blocks: blocks.collect(), live_bytes, dead_bytes })
    }

    pub(crate) fn row_file(&self) -> Option<&Arc<RowFile>> {
        self.file.as_ref().map(|(shared, _)| shared)
    }

    pub(super) fn id(&self) -> u64 {
        self.id
    }

    pub(super) fn size(&self) -> usize {
        self.written + self.unwritten.len()
    }

    pub(super) fn is_full(&self) -> bool {
        self.open_rows == 0 && (self.ends.len() >= SEGMENT_BLOCKS || self.size() >= SEGMENT_BYTES)
    }

    /// Whether it has more blocks than ids can name, as version 0.6.0 may have left it.
    pub(super) fn is_oversized(&self) -> bool {
        self.ends.len() > SEGMENT_BLOCKS
    }

    /// Adds a row. Gives its place, and the size of its record.
    pub(super) fn append(&mut self, table: TableId, row: Row<'_>) -> (usize, usize) {
        let (block, before) = (self.ends.len(), self.unwritten.len());
        let place = block * BLOCK_ROWS + self.open_rows;
        postcard::to_io(&(table, row.as_bytes().len()), &mut self.unwritten).expect("numbers can be encoded");
        self.unwritten.extend_from_slice(row.as_bytes());
        let bytes = self.unwritten.len() - before;
        self.live.resize(block + 1, 0);
        self.live[block] |= 1 << self.open_rows;
        self.live_bytes += bytes as u64;
        self.open_rows += 1;
        if self.open_rows == BLOCK_ROWS || self.span(block).len() >= BLOCK_BYTES {
            self.end_block();
        }
        (place, bytes)
    }

    /// Marks a row as gone, given the size of its record.
    pub(super) fn remove(&mut self, place: usize, bytes: usize) {
        self.live[place / BLOCK_ROWS] &= !(1 << (place % BLOCK_ROWS));
        self.live_bytes -= bytes as u64;
        self.dead_bytes += bytes as u64;
    }

    pub(super) fn end_block(&mut self) {
        if std::mem::take(&mut self.open_rows) > 0 {
            let block = self.ends.len();
            let checksum = self.checksum(block, &self.unwritten[self.span(block).start - self.written..]);
            self.unwritten.extend(checksum);
            self.ends.push(self.size().try_into().expect("no row has gigabytes"));
        }
    }

    /// The size of the whole blocks that are only in memory.
    pub(super) fn writable_bytes(&self) -> usize {
        self.span(self.ends.len()).start - self.written
    }

    /// Writes those. `create` makes its file, given its id. After `StorageFull` it is as it was.
    pub(super) fn write(
        &mut self,
        files: &LogFiles,
        create: fn(&LogFiles, u64) -> io::Result<OpenRowFile>,
    ) -> io::Result<()> {
        let length = self.writable_bytes();
        files.disk.check_room_to_compact(length as u64)?;
        let (shared, file) = match &self.file {
            Some(file) => file,
            None => self.file.insert(create(files, self.id)?),
        };
        if let Err(error) = file.append(&self.unwritten[..length]) {
            file.truncate(self.written as u64).map_err(io::Error::other)?;
            return Err(error);
        }
        shared.note_size(file.size());
        (self.written, self.unwritten) = (self.written + length, self.unwritten[length..].to_vec());
        Ok(())
    }

    /// The records of a block, unless that has been written.
    pub(super) fn unwritten_block(&self, block: usize) -> Option<&[u8]> {
        let (span, checksum) = (self.span(block), if block < self.ends.len() { CHECKSUM_BYTES } else { 0 });
        Some(&self.unwritten[span.start.checked_sub(self.written)?..span.end - self.written - checksum])
    }

    /// The records of a block that has been written.
    pub(super) fn read_block(&self, block: usize) -> io::Result<Bytes> {
        self.checked(block, self.read(self.span(block))?)
    }

    /// The same, unless that would wait for the disk.
    pub(super) fn cached_block(&self, block: usize) -> Option<Bytes> {
        let ((_, file), span) = (self.file.as_ref()?, self.span(block));
        let span = Some(span).filter(|span| span.len() <= PREFETCHED_BLOCK_BYTES)?;
        self.checked(block, file.read_cached(span.start as u64, span.len())?).ok()
    }

    /// The live rows among about so many bytes, from a block on.
    pub(crate) fn run(&self, from: usize, bytes: usize) -> io::Result<Run> {
        let (mut kept, mut places) = (Vec::with_capacity(bytes.min(self.live_bytes as usize)), Vec::new());
        let next = self.scan(from, bytes, |block, bytes| {
            for (row, (.., record)) in records(bytes).enumerate().filter(|(row, _)| self.live[block] >> row & 1 == 1) {
                kept.extend_from_slice(record);
                places.push(block * BLOCK_ROWS + row);
            }
        })?;
        Ok(Run { records: kept, places, next })
    }

    /// The records of the dead rows of a written block, by their places. Damage among dead rows is no error, and gives none.
    pub(super) fn dead_records(&self, block: usize) -> io::Result<[Vec<u8>; BLOCK_ROWS]> {
        let bytes = match (block < self.ends.len()).then(|| self.read_block(block)) {
            Some(Err(error)) if is_damage(&error) => Bytes::new(),
            read => read.transpose()?.unwrap_or_default(),
        };
        let mut records = records(&bytes);
        Ok(std::array::from_fn(|row| {
            records.next().filter(|_| self.live[block] >> row & 1 == 0).map_or_else(Vec::new, |it| it.2.to_vec())
        }))
    }

    /// Fails with `InvalidData` if a block with a live row is damaged.
    pub(crate) fn check(&self) -> io::Result<()> {
        let mut next = Some(0);
        while let Some(from) = next {
            next = self.scan(from, RUN_BYTES, |_, _| {})?;
        }
        Ok(())
    }

    /// Reads about so many bytes, from the first block at or after this one that has a live row, and shows the records of all such
    /// blocks among them. Gives the next.
    fn scan(&self, from: usize, bytes: usize, mut visit: impl FnMut(usize, &[u8])) -> io::Result<Option<usize>> {
        let Some(Range { start: first, end }) = self.blocks_of_run(from, bytes) else { return Ok(None) };
        let start = self.span(first).start;
        let in_file = start..self.span(end - 1).end.min(self.written);
        // If that fails, the blocks are read one by one, as a bad sector among dead rows must not matter.
        let read = if in_file.is_empty() { None } else { self.read(in_file).ok() };
        for block in (first..end).filter(|&block| self.live[block] != 0) {
            let span = self.span(block);
            match (self.unwritten_block(block), &read) {
                (Some(records), _) => visit(block, records),
                (None, Some(read)) => {
                    visit(block, &self.checked(block, read.slice(span.start - start..span.end - start))?)
                }
                (None, None) => visit(block, &self.read_block(block)?),
            }
        }
        Ok(self.next_live(end))
    }

    fn next_live(&self, from: usize) -> Option<usize> {
        (from..self.live.len()).find(|&block| self.live[block] != 0)
    }

    fn blocks_of_run(&self, from: usize, bytes: usize) -> Option<Range<usize>> {
        let first = self.next_live(from)?;
        let start = self.span(first).start;
        let end = self.live.len().min(self.ends.partition_point(|&end| (end as usize) < start + bytes) + 1);
        Some(first..if first < SEGMENT_BLOCKS { end.min(SEGMENT_BLOCKS) } else { end })
    }

    /// The first block of each of its [runs](Segment::runs).
    pub(super) fn run_starts(&self, bytes: usize) -> impl Iterator<Item = usize> {
        let next = move |run: &Range<usize>| self.blocks_of_run(run.end, bytes);
        std::iter::successors(self.blocks_of_run(0, bytes), next).map(|run| run.start)
    }

    /// All its live rows, in runs of about so many bytes.
    pub(crate) fn runs(self: Arc<Self>, bytes: usize) -> impl Iterator<Item = io::Result<Run>> {
        let mut next = Some(0);
        std::iter::from_fn(move || Some(self.run(next.take()?, bytes).inspect(|run| next = run.next)))
    }

    pub(super) fn span(&self, block: usize) -> Range<usize> {
        let start = block.checked_sub(1).map_or(0, |before| self.ends[before] as usize);
        start..self.ends.get(block).map_or(self.size(), |&end| end as usize)
    }

    fn read(&self, span: Range<usize>) -> io::Result<Bytes> {
        self.file.as_ref().expect("a block that has been written").1.read(span.start as u64, span.len())
    }

    fn checksum(&self, block: usize, records: &[u8]) -> [u8; CHECKSUM_BYTES] {
        (xxh3_64_with_seed(records, self.id ^ (block as u64) << 40) as u32).to_le_bytes()
    }

    fn checked(&self, block: usize, mut bytes: Bytes) -> io::Result<Bytes> {
        if bytes.split_last_chunk().is_none_or(|(records, checksum)| self.checksum(block, records) != *checksum) {
            let name = &self.row_file().expect("a block that has been written").name;
            return Err(malformed(format!("{name} is damaged at byte {}", self.span(block).start)));
        }
        bytes.truncate(bytes.len() - CHECKSUM_BYTES);
        Ok(bytes)
    }
}
