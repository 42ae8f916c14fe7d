//! A stream on disk: a snapshot, and [`Segments`] of deltas. Each block of either is a header and some chunks.
//!
//! `NAME.snapshot-7` holds the rows at one cut, and `NAME.0000000007` the deltas from block 7 on. Nothing here need be
//! durable, since all of it can be derived again. Instead each block has a header that says where it belongs, so that
//! whatever is missing, stale or corrupt is noticed and never reads as "no change". `NAME.lineage` has the branches of
//! the cuts. The snapshot's name has the [`FORMAT`], so a stream of another format counts as having none, and is
//! discarded.

use std::{io, sync::Arc};

use cutwater_protocol::{BranchId, Cut, Epoch, Lineage};
use cutwater_runtime::{Disk, File, record, segment, segment::Segments};
use cutwater_topology::FORMAT;
use serde::{Deserialize, Serialize};

use crate::frame::{Chunk, GAP};

/// A block is written once its chunks come to this size.
pub(crate) const BLOCK_BYTES: usize = cutwater_runtime::kib(32);

/// A snapshot is written anew only to save this part of its size, or more.
const COMPACTION_RATIO: usize = 16;
/// A file takes this much of a disk, however little it holds.
const PAGE_BYTES: usize = cutwater_runtime::kib(4);
/// Recovery joins small segments once a stream has this many.
const FEW_SEGMENTS: usize = 3;

/// Where a block belongs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BlockHeader {
    pub(crate) epoch: Epoch,
    /// A random id, drawn each time that the stream begins anew. Two incarnations may split a cut into different
    /// blocks.
    pub(crate) incarnation: u64,
    /// One more than that of the block before it. A snapshot's blocks count from 0.
    pub(crate) number: u64,
    /// The last cut that was whole before it. For a snapshot's blocks, the snapshot's cut.
    pub(crate) after: Cut,
    /// The last cut that it covers.
    pub(crate) through: Cut,
    /// The branch of that cut. The block counts only if the saved lineage says the same.
    pub(crate) branch: Option<BranchId>,
    /// The floor when it was written. A recovered stream tells its readers of that, so that none starts below it.
    pub(crate) floor: Cut,
    /// Whether that cut ends with it.
    pub(crate) whole: bool,
    /// The size of its rows, when they are not compressed.
    pub(crate) plain_bytes: usize,
    /// Whether a gap begins or ends in it.
    pub(crate) has_mark: bool,
}

impl BlockHeader {
    /// The last cut that is whole with this block of deltas.
    pub(crate) fn upper(self) -> Cut {
        if self.whole { self.through } else { self.through.previous() }
    }
}

/// Identifies a snapshot: that of one incarnation of a stream, at one cut.
#[derive(Clone, Copy)]
pub(crate) struct SnapshotId {
    pub(crate) epoch: Epoch,
    pub(crate) incarnation: u64,
    pub(crate) cut: Cut,
    pub(crate) branch: Option<BranchId>,
}

/// The valid part of a stream's files.
pub(crate) struct Recovered {
    pub(crate) snapshot: Vec<Block>,
    pub(crate) deltas: Segments<BlockHeader>,
    pub(crate) lineage: Lineage,
}

/// A block that has been written. Its record holds its header, and then its chunks.
pub(crate) type Block = segment::Block<BlockHeader>;

/// The size of some chunks' rows, when they are not compressed.
pub(crate) fn plain_bytes(chunks: &[Chunk]) -> usize {
    chunks.iter().map(|chunk| chunk.changes.size()).sum()
}

/// What the work of folding some blocks goes by.
pub(crate) fn weight(blocks: &[Block]) -> usize {
    blocks.iter().map(|block| block.size().max(block.header.plain_bytes)).sum()
}

/// The weight of deltas for which a snapshot is written anew.
pub(crate) fn worth_compacting(snapshot: &[Block]) -> usize {
    weight(snapshot).div_ceil(COMPACTION_RATIO)
}

/// Each segment takes an open file until it is compacted. So none is closed early unless it alone is worth a compaction.
pub(crate) fn least_segment_bytes(snapshot: &[Block]) -> u64 {
    worth_compacting(snapshot).max(PAGE_BYTES) as u64
}

pub(crate) fn has_mark(chunks: &[Chunk]) -> bool {
    chunks.iter().any(|chunk| chunk.relation == GAP)
}

pub(crate) fn read_chunks(block: &Block) -> io::Result<Vec<Chunk>> {
    match postcard::from_bytes::<(BlockHeader, _)>(&block.read()?) {
        Ok((header, chunks)) if header == block.header => Ok(chunks),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "a block of a stream is not the one that was written")),
    }
}

/// The blocks of a file, as far as they are valid.
fn scan(file: &Arc<dyn File>) -> Vec<Block> {
    let scanned = segment::scan(file).map_while(Result::ok);
    scanned.map_while(|(block, payload)| Some(block.with_header(postcard::take_from_bytes(&payload).ok()?.0))).collect()
}

/// The files of one stream.
#[derive(Clone)]
pub(crate) struct StreamFiles {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) name: String,
}

impl StreamFiles {
    /// Writes a snapshot to a temporary file, which recovery ignores until [`StreamFiles::install_snapshot`].
    pub(crate) fn write_temporary_snapshot(
        &self,
        SnapshotId { epoch, incarnation, cut, branch }: SnapshotId,
        chunks: impl Iterator<Item = Chunk>,
    ) -> io::Result<Vec<Block>> {
        let file = self.disk.create(&self.temporary(incarnation))?;
        let mut chunks = chunks.peekable();
        let mut blocks = Vec::new();
        loop {
            let chunk = chunks.next();
            let whole = chunks.peek().is_none();
            let header = BlockHeader {
                epoch,
                incarnation,
                number: blocks.len() as u64,
                after: cut,
                through: cut,
                branch,
                floor: cut,
                whole,
                plain_bytes: plain_bytes(chunk.as_slice()),
                has_mark: has_mark(chunk.as_slice()),
            };
            blocks.push(Block::write(&file, header, &(header, chunk.as_slice()))?);
            if whole {
                return Ok(blocks);
            }
        }
    }

    pub(crate) fn install_snapshot(&self, incarnation: u64) -> io::Result<()> {
        self.disk.rename(&self.temporary(incarnation), &self.snapshot())
    }

    pub(crate) fn remove_temporary_snapshot(&self, incarnation: u64) -> io::Result<()> {
        let name = self.temporary(incarnation);
        if self.list()?.contains(&name) { self.disk.remove(&name) } else { Ok(()) }
    }

    pub(crate) fn save_lineage(&self, incarnation: u64, lineage: &Lineage) -> io::Result<()> {
        let mut bytes = Vec::new();
        record::put_value(&mut bytes, &(incarnation, lineage));
        self.disk.create(&self.lineage())?.append(&bytes)
    }

    pub(crate) fn remove_all(&self) -> io::Result<()> {
        self.list()?.iter().try_for_each(|name| self.disk.remove(name))
    }

    /// The snapshot, if it is whole, and the segments that go on from it without a gap, up to the end of a cut.
    /// All else is removed.
    pub(crate) fn recover(&self) -> io::Result<Option<Recovered>> {
        let snapshot = scan(&self.disk.open(&self.snapshot())?);
        let saved = self
            .read_lineage()?
            .filter(|&(incarnation, _)| snapshot.first().is_some_and(|block| block.header.incarnation == incarnation));
        let (_, lineage) = saved.unwrap_or_default();
        let is_in_lineage = |header: &BlockHeader| header.branch == lineage.branch_at(header.through);
        let whole = |last: &BlockHeader| last.whole && last.number + 1 == snapshot.len() as u64 && is_in_lineage(last);
        let Some(start) = snapshot.last().map(|block| block.header).filter(whole) else {
            return self.remove_all().map(|()| None);
        };
        let (mut deltas, least_bytes) = (Segments::new(self.disk.clone()), least_segment_bytes(&snapshot));
        for name in self.list()?.into_iter().filter(|name| *name != self.snapshot() && *name != self.lineage()) {
            let mut blocks = scan(&self.disk.open(&name)?);
            let mut before = deltas.blocks().back().map(|block: &Block| block.header);
            let follows = |block: &&Block| {
                follows(start, before.replace(block.header), block.header) && is_in_lineage(&block.header)
            };
            blocks.truncate(blocks.iter().take_while(follows).count());
            while blocks.pop_if(|block| !block.header.whole).is_some() {}
            let has_its_name = blocks.first().is_some_and(|first| name == self.segment(first.header.number));
            let is_needed = blocks.last().is_some_and(|last| last.header.through > start.after);
            let blocks = if has_its_name && is_needed { blocks } else { Vec::new() };
            // Each start begins a segment, and version 0.2.0 began one at each step of the floor.
            if deltas.should_join(&blocks, FEW_SEGMENTS, least_bytes) {
                deltas.recover_into_last(&name, blocks)?;
            } else {
                deltas.recover(name, blocks)?;
            }
        }
        Ok(Some(Recovered { snapshot, deltas, lineage }))
    }

    fn read_lineage(&self) -> io::Result<Option<(u64, Lineage)>> {
        let file = self.disk.open(&self.lineage())?;
        let first = segment::scan(&file).next().and_then(Result::ok);
        Ok(first.and_then(|(_, payload)| postcard::from_bytes(&payload).ok()))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let prefix = format!("{}.", self.name);
        Ok(self.disk.list()?.into_iter().filter(|name| name.starts_with(&prefix)).collect())
    }

    fn snapshot(&self) -> String {
        format!("{}.snapshot-{FORMAT}", self.name)
    }

    fn lineage(&self) -> String {
        format!("{}.lineage", self.name)
    }

    fn temporary(&self, incarnation: u64) -> String {
        format!("{}.draft-{incarnation:016x}", self.name)
    }

    /// The name of the segment whose first block has this number.
    pub(crate) fn segment(&self, first: u64) -> String {
        format!("{}.{first:010}", self.name)
    }
}

/// Whether a block of deltas goes on from the one before it or, as the first, from the snapshot.
fn follows(snapshot: BlockHeader, before: Option<BlockHeader>, header: BlockHeader) -> bool {
    let joins = match before {
        Some(before) => header.number == before.number + 1 && header.after == before.upper(),
        None => header.after <= snapshot.after,
    };
    joins && (header.epoch, header.incarnation) == (snapshot.epoch, snapshot.incarnation)
}
