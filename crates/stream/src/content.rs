//! What a stream holds once it has begun: a snapshot, sealed segments, unsealed ones, and a tail in memory.
//!
//! Blocks are numbered in order, and the tail is the block that is still being filled. A segment starts and ends between cuts.
//! Of the sealed ones, only the one that was read last is open and has its index in memory.

use std::{borrow::Cow, cell::RefCell, collections::VecDeque, io, sync::Arc};

use cutwater_protocol::{Cut, Lineage, StreamGaps};
use cutwater_runtime::Instant;

use crate::{
    Extent,
    compaction::Compaction,
    files::{
        BLOCK_BYTES, Block, BlockHeader, Manifest, Sealed, StreamFiles, Unsealed, has_mark, plain_bytes, read_chunks,
        relation_bits, weight, write_block,
    },
    frame::Chunk,
    recovery::Recovered,
    trace,
};

/// So many blocks of an unfinished cut stay in memory, for the readers that keep up with it.
const RECENT_BLOCKS: usize = 64;
/// A segment is closed once it has this size.
const SEGMENT_BYTES: u64 = cutwater_runtime::mib(32) as u64;

pub(crate) struct Content {
    pub(crate) files: StreamFiles,
    pub(crate) extent: Extent,
    pub(crate) lineage: Lineage,
    pub(crate) floor: Cut,
    /// How often that has risen since the stream's last turn at housekeeping. Those before an overdue tail was written count as one.
    pub(crate) new_floors: usize,
    /// Until when `since` does not rise; `None` if the stream was recovered, and has yet to be polled.
    pub(crate) held_until: Option<Instant>,
    /// From `since` on.
    pub(crate) gaps: StreamGaps,
    pub(crate) incarnation: u64,
    pub(crate) manifest: Manifest,
    pub(crate) snapshot: Arc<[Block]>,
    pub(crate) last_read: RefCell<Arc<[Block]>>,
    pub(crate) unsealed: Vec<Unsealed>,
    /// How many of those take no more blocks. Only the last may.
    pub(crate) closed: usize,
    /// The weight of the blocks above the base.
    pub(crate) unfolded: usize,
    /// When they are to be folded for that.
    pub(crate) fold_due: Instant,
    /// The chunks of the last blocks, while these are of an unfinished cut.
    recent: VecDeque<Vec<Chunk>>,
    pub(crate) tail: Tail,
    /// Whether it holds nothing of a cut after `upper`.
    pub(crate) is_whole: bool,
    /// The weight of what it holds of that cut.
    unfinished_bytes: usize,
    pub(crate) compaction: Compaction,
}

pub(crate) struct Tail {
    number: u64,
    pub(crate) after: Cut,
    pub(crate) chunks: Vec<Chunk>,
    bytes: usize,
}

/// A block of deltas, read.
pub(crate) struct ReadBlock<'a> {
    pub(crate) chunks: Cow<'a, [Chunk]>,
    /// The last cut that is whole with it.
    pub(crate) upper: Cut,
    /// Whether it will still grow.
    pub(crate) is_tail: bool,
}

impl Content {
    pub(crate) fn new(files: StreamFiles, Recovered { manifest, unsealed }: Recovered) -> io::Result<Self> {
        let BlockHeader { epoch, incarnation, .. } = manifest.snapshot.first;
        let last = unsealed.last().map(|segment| segment.last().header);
        let (number, upper) =
            last.map_or((manifest.next_block, manifest.upper), |last| (last.number + 1, last.through));
        let mut gaps = manifest.gaps.clone();
        for block in unsealed.iter().flat_map(|segment| &segment.blocks).filter(|block| block.header.has_mark) {
            read_chunks(block)?.iter().for_each(|chunk| chunk.note_marks(&mut gaps));
        }
        let mut content = Content {
            extent: Extent { epoch, since: manifest.since, upper },
            lineage: manifest.lineage.clone(),
            floor: last.map_or(manifest.floor, |last| last.floor.max(manifest.floor)),
            new_floors: 0,
            held_until: None,
            gaps,
            incarnation,
            snapshot: manifest.snapshot.blocks(&*files.disk)?,
            manifest,
            files,
            last_read: RefCell::default(),
            closed: unsealed.len().saturating_sub(1),
            unsealed,
            unfolded: 0,
            fold_due: Instant::NEVER,
            recent: VecDeque::new(),
            tail: Tail { number, after: upper, chunks: Vec::new(), bytes: 0 },
            is_whole: true,
            unfinished_bytes: 0,
            compaction: Compaction::Considered,
        };
        content.unfolded = content.weight_through(upper);
        Ok(content)
    }

    /// Adds some chunks of a cut, and says whether that `ends` with them.
    pub(crate) fn add(&mut self, cut: Cut, chunks: impl Iterator<Item = Chunk>, ends: bool) -> io::Result<()> {
        let upper = self.extent.upper;
        assert!(cut > upper && (self.is_whole || cut == upper.next()), "cut {cut} appended after cut {upper}");
        // So the blocks of an unfinished cut hold nothing else, and can be taken back.
        if self.is_whole && !ends {
            self.extent.upper = cut.previous();
            self.flush()?;
        }
        let (mut chunks, mut bytes) = (chunks.peekable(), if self.is_whole { 0 } else { self.unfinished_bytes });
        while let Some(chunk) = chunks.next() {
            chunk.note_marks(&mut self.gaps);
            bytes += chunk.weight();
            self.tail.bytes += chunk.weight();
            self.tail.chunks.push(chunk);
            if self.tail.bytes >= BLOCK_BYTES {
                self.write_tail(cut, ends && chunks.peek().is_none())?;
            }
        }
        (self.is_whole, self.unfinished_bytes) = (ends, bytes);
        self.extent.upper = if ends { cut } else { cut.previous() };
        if ends {
            trace::published(&self.files.name, cut, bytes);
            self.recent.clear();
            self.close_if_at_least(SEGMENT_BYTES)?;
        }
        Ok(())
    }

    /// Drops all that it has of an unfinished cut, as a recovery would.
    pub(crate) fn take_back(&mut self) -> io::Result<()> {
        // The tail then has whole cuts.
        if self.is_whole {
            return Ok(());
        }
        if let Some(open) = self.unsealed.get_mut(self.closed).filter(|open| !open.last().header.whole) {
            let file = open.last().file().clone();
            while let Some(block) = open.blocks.pop_if(|block| !block.header.whole) {
                (self.tail.number, self.unfolded) = (block.header.number, self.unfolded.saturating_sub(weight(&block)));
            }
            // It is written to again, and what has been cut off must not come back among that.
            file.truncate(open.blocks.last().map_or(0, Block::end)).and_then(|()| file.sync())?;
        }
        if let Some(empty) = self.unsealed.pop_if(|open| open.blocks.is_empty()) {
            self.files.disk.remove(&empty.name)?;
        }
        (self.tail.chunks, self.tail.bytes, self.is_whole) = (Vec::new(), 0, true);
        self.recent.clear();
        Ok(())
    }

    /// Between cuts: writes what only the tail has.
    pub(crate) fn flush(&mut self) -> io::Result<()> {
        assert!(self.is_whole, "a segment would end within a cut");
        if self.tail.after < self.extent.upper { self.write_tail(self.extent.upper, true) } else { Ok(()) }
    }

    /// Has all its blocks reach the disk soon. One that is missing would take the later ones with it.
    pub(crate) fn keep(&self) {
        self.unsealed.iter().for_each(|segment| segment.last().file().keep());
    }

    /// Between cuts: has the next cut begin a segment, if the open one has so many bytes.
    pub(crate) fn close_if_at_least(&mut self, bytes: u64) -> io::Result<()> {
        if self.unsealed.get(self.closed).is_some_and(|open| open.last().end() >= bytes) {
            self.flush()?;
            self.closed += 1;
            self.compaction.consider();
        }
        Ok(())
    }

    /// About the weight of the deltas after the base and up to a cut.
    pub(crate) fn weight_through(&self, cut: Cut) -> usize {
        let is_between = |after: Cut, through: Cut| through.min(cut) > after.max(self.manifest.base());
        let sealed = self.manifest.segments.iter().filter(|it| is_between(it.first.after, it.last.through));
        let unsealed = self.unsealed_blocks().filter(|it| is_between(it.header.after, it.header.through));
        sealed.map(|segment| segment.weight).chain(unsealed.map(weight)).sum()
    }

    pub(crate) fn unsealed_blocks(&self) -> impl Iterator<Item = &Block> {
        self.unsealed.iter().flat_map(|segment| &segment.blocks)
    }

    /// The number of the first block that covers a cut after `cut`.
    pub(crate) fn block_after(&self, cut: Cut) -> io::Result<u64> {
        Ok(self.first_block(|header| header.through > cut)?.map_or(self.tail.number, |block| block.header.number))
    }

    /// The block of this number, unless it has been compacted away. It may come without chunks if it has none of the `wanted` [`relation_bits`].
    pub(crate) fn read(&self, number: u64, wanted: u64) -> io::Result<Option<ReadBlock<'_>>> {
        if number == self.tail.number {
            let chunks = Cow::Borrowed(&self.tail.chunks[..]);
            return Ok(Some(ReadBlock { chunks, upper: self.extent.upper, is_tail: true }));
        }
        let found = self.first_block(|header| header.number >= number)?;
        let Some(block) = found.filter(|block| block.header.number == number) else { return Ok(None) };
        let chunks = match self.recent.iter().nth_back((self.tail.number - number - 1) as usize) {
            Some(chunks) => Cow::Borrowed(&chunks[..]),
            None if block.header.relations & wanted == 0 => Cow::default(),
            None => Cow::Owned(read_chunks(&block)?),
        };
        Ok(Some(ReadBlock { chunks, upper: block.header.upper(), is_tail: false }))
    }

    /// The first written block that passes a test which, once one has passed it, all later ones pass.
    fn first_block(&self, test: impl Fn(&BlockHeader) -> bool) -> io::Result<Option<Block>> {
        let among = |blocks: &[Block]| blocks.get(blocks.partition_point(|block| !test(&block.header))).cloned();
        let sealed = &self.manifest.segments;
        Ok(match sealed.get(sealed.partition_point(|segment| !test(&segment.last))) {
            Some(segment) => among(&self.index_of(segment)?),
            None => self.unsealed.iter().find_map(|segment| among(&segment.blocks)),
        })
    }

    fn index_of(&self, segment: &Sealed) -> io::Result<Arc<[Block]>> {
        let mut last_read = self.last_read.borrow_mut();
        if last_read.first().is_none_or(|first| first.header != segment.first) {
            *last_read = segment.blocks(&*self.files.disk)?;
        }
        Ok(last_read.clone())
    }

    fn write_tail(&mut self, through: Cut, whole: bool) -> io::Result<()> {
        let Tail { number, after, ref chunks, .. } = self.tail;
        let header = BlockHeader {
            epoch: self.extent.epoch,
            incarnation: self.incarnation,
            number,
            after,
            through,
            branch: self.lineage.branch_at(through),
            floor: self.floor,
            whole,
            plain_bytes: plain_bytes(chunks),
            deleted_bytes: chunks.iter().map(|chunk| chunk.changes.deleted_size()).sum(),
            has_mark: has_mark(chunks),
            relations: relation_bits(chunks.iter().map(|chunk| chunk.relation)),
        };
        self.unfolded += weight(match self.unsealed.get_mut(self.closed) {
            Some(open) => open.blocks.push_mut(write_block(open.last().file(), header, chunks)?),
            None => {
                let name = self.files.segment(number);
                let blocks = vec![write_block(&self.files.disk.create(&name)?, header, chunks)?];
                self.unsealed.push_mut(Unsealed { name, blocks }).last()
            }
        });
        if !chunks.is_empty() {
            self.keep();
        }
        let next = Tail { number: number + 1, after: header.upper(), chunks: Vec::new(), bytes: 0 };
        self.recent.push_back(std::mem::replace(&mut self.tail, next).chunks);
        if whole {
            self.recent.clear();
        } else if self.recent.len() > RECENT_BLOCKS {
            self.recent.pop_front();
        }
        Ok(())
    }
}
