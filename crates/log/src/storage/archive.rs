//! The committed entries of one log, as [`Segments`] of blocks that each hold a range of entries.
//!
//! Committed entries never change, so an archive only grows at its end and loses whole segments at its start. It is not
//! synced as it is written: until the next checkpoint, the write-ahead log has the same entries.

use std::{io, ops::Range, sync::Arc};

use bytes::Bytes;
use cutwater_protocol::EntryId;
use cutwater_runtime::{File, IS_CRAMPED, segment, segment::Segments};
use lz4_flex::block as lz4;

use super::{
    ArchiveIndex, EntryRange, LogFiles, archive_index::IndexedSegment, is_damage, malformed, unreadable, valid_blocks,
};

pub(super) const KIND: &str = "entries";
/// Each checkpoint writes a record, however little there is. Those are one block in memory, up to this size.
const JOINED_BYTES: usize = cutwater_runtime::kib(32);
/// Once an archive has this many segments, recovery joins those that are below this size.
const MANY_SEGMENTS: usize = if IS_CRAMPED { 1 } else { 12 };
const SMALL_SEGMENT_BYTES: u64 = cutwater_runtime::mib(4) as u64;
/// A record that is compressed begins with this id, which no entry has. Those of formats before 10 are not.
const COMPRESSED: EntryId = EntryId { term: 0, index: 1 };
/// The [index](ArchiveIndex) is written anew once it lacks blocks of this size, and of so many bytes for each that it has.
const UNINDEXED_BYTES: u64 = cutwater_runtime::mib(8) as u64;
const UNINDEXED_BYTES_PER_BLOCK: u64 = 64;

/// A range of entries that has been written.
pub(crate) type Block = segment::Block<Header>;

#[derive(Clone, Copy)]
pub(crate) struct Header {
    /// Its last entry.
    end: EntryId,
    /// Its size when it is not compressed.
    pub(crate) plain_size: u64,
    /// That of all blocks up to it and with it, from some earlier one on.
    plain_total: u64,
}

impl Header {
    fn after(last: Option<&Block>, end: EntryId, plain_size: u64) -> Header {
        Header { end, plain_size, plain_total: last.map_or(0, |last| last.header.plain_total) + plain_size }
    }

    /// That of a block and the next together, if those are small.
    fn join(&self, next: &Header) -> Option<Header> {
        Some(Header { plain_size: self.plain_size + next.plain_size, ..*next })
            .filter(|it| it.plain_size <= JOINED_BYTES as u64)
    }
}

/// A block that is damaged shows that its log's index is not to be trusted.
pub(crate) fn read_entries(files: &LogFiles, block: &Block) -> io::Result<EntryRange> {
    match read_block(block) {
        Err(error) if is_damage(&error) => ArchiveIndex::remove(files).and(Err(error)),
        read => read,
    }
}

fn read_block(block: &Block) -> io::Result<EntryRange> {
    let misplaced = || malformed("a block of a log is not the one that was written");
    let mut parts = block.read_all()?.into_iter().map(|payload| decode(payload).map(|it| it.0).map_err(malformed));
    let mut range = parts.next().ok_or_else(misplaced)??;
    for part in parts {
        let part = Some(part?).filter(|part| part.after == range.end()).ok_or_else(misplaced)?;
        range.entries.extend(part.entries);
    }
    if range.end() == block.header.end { Ok(range) } else { Err(misplaced()) }
}

/// The entries of a record, and their size when they are not compressed.
pub(super) fn decode(payload: Bytes) -> Result<(EntryRange, u64), String> {
    let plain = match postcard::from_bytes(&payload) {
        Ok((COMPRESSED, bytes)) => lz4::decompress_size_prepended(bytes).map_err(|why| why.to_string())?.into(),
        _ => payload,
    };
    Ok((EntryRange::decode(&plain).map_err(|why| why.to_string())?, plain.len() as u64))
}

/// Some entries as a block has them. Any thread can make that.
pub(crate) struct CompressedRange {
    pub(super) after: EntryId,
    pub(super) end: EntryId,
    plain_size: u64,
    bytes: Bytes,
}

impl CompressedRange {
    pub(crate) fn new(range: &EntryRange) -> CompressedRange {
        let plain = postcard::to_extend(range, Vec::with_capacity(range.weight())).expect("entries can be encoded");
        let bytes = lz4::compress_prepend_size(&plain).into();
        CompressedRange { after: range.after, end: range.end(), plain_size: plain.len() as u64, bytes }
    }
}

pub(super) struct Archive {
    files: LogFiles,
    /// A segment is closed when it is full, and whenever the log is compacted.
    segments: Segments<Header>,
    /// The segments that have been written since the last checkpoint.
    unsynced: Vec<Arc<dyn File>>,
    /// The index at which it ended at the last checkpoint but one, and at the last. Up to the first it is durable.
    checkpointed: [u64; 2],
    /// That at which the last [`ArchiveIndex`] ends.
    indexed: u64,
    /// The entries after one index and up to another, whose blocks this process has yet to read.
    unchecked: Range<u64>,
}

impl Archive {
    /// Reads back the archive, as far as it follows on from the snapshot that ends at `base`. Calls `found` with each block that the
    /// index lacks.
    pub(super) fn recover(
        files: LogFiles,
        base: EntryId,
        index: &ArchiveIndex,
        mut found: impl FnMut(&EntryRange),
    ) -> io::Result<Archive> {
        let (mut segments, mut unsynced, mut end) = (Segments::new(files.disk.clone()), Vec::new(), base);
        let mut indexed = index.segments.iter().peekable();
        for name in files.list(KIND)? {
            let (file, mut blocks, mut offset) = (files.disk.open(&name)?, Vec::new(), 0);
            if let Some(segment) = indexed.next_if(|segment| segment.name == name) {
                offset = segment.offset;
                for &(last, size, plain_size) in &segment.blocks {
                    let header = Header::after(blocks.last().or(segments.blocks().back()), last, plain_size);
                    blocks.push(Block::at(&file, header, offset, size));
                    (end, offset) = (last, offset + size as u64);
                }
            }
            let mut needless_bytes = 0;
            for scanned in valid_blocks(&file, &name, offset).take_while(|_| indexed.peek().is_none()) {
                let (block, payload) = scanned?;
                let (range, plain_size) = decode(payload).map_err(|why| unreadable(&name, why))?;
                let range = range.between(base.index, u64::MAX);
                // It is in the snapshot, or a start that failed has already moved it to the segment before.
                if range.end().index <= end.index {
                    needless_bytes = block.end();
                    continue;
                }
                if range.after != end {
                    break;
                }
                found(&range);
                end = range.end();
                let block =
                    block.with_header(Header::after(blocks.last().or(segments.blocks().back()), end, plain_size));
                let apart = match blocks.last_mut() {
                    Some(last) => Block::absorb(last, block, Header::join),
                    None => Some(block),
                };
                blocks.extend(apart);
            }
            let Some(last) = blocks.last() else {
                if needless_bytes == file.size() {
                    files.disk.remove(&name)?
                } else {
                    files.set_aside(&name)?
                }
                continue;
            };
            files.set_tail_aside(&name, &*file, last.end())?;
            // Each is an open file, and version 0.2.0 began one at each start.
            if offset == 0 && segments.should_join(&blocks, MANY_SEGMENTS, SMALL_SEGMENT_BYTES) {
                segments.recover_into_last(&name, blocks)?;
            } else {
                unsynced.push(file);
                segments.recover(name, blocks)?;
            }
        }
        // Or a quiet log would gain a file at each start. The first checkpoint syncs it before anything is added.
        segments.reopen();
        Ok(Archive {
            files,
            segments,
            unsynced,
            checkpointed: [0; 2],
            indexed: index.end(),
            unchecked: base.index..index.end(),
        })
    }

    pub(super) fn append(&mut self, range: CompressedRange) -> io::Result<()> {
        let name = || self.files.name(range.after.index + 1, KIND);
        let header = Header::after(self.segments.blocks().back(), range.end, range.plain_size);
        let file = self.segments.append(name, header, &(COMPRESSED, range.bytes))?.file();
        if self.unsynced.last().is_none_or(|last| !Arc::ptr_eq(last, file)) {
            self.unsynced.push(file.clone());
        }
        self.segments.join_last(Header::join);
        self.segments.close_if_full();
        Ok(())
    }

    /// The blocks that hold the entries above `after` and up to `through`.
    pub(super) fn blocks(&self, after: u64, through: u64) -> impl Iterator<Item = &Block> {
        let blocks = self.segments.blocks();
        let holding = |index| blocks.partition_point(|block| block.header.end.index < index);
        blocks.range(holding(after + 1)..blocks.len().min(holding(through) + 1))
    }

    /// Drops what a durable snapshot has made needless.
    pub(super) fn drop_through(&mut self, index: u64) -> io::Result<()> {
        self.segments.close();
        self.segments.trim(|header| header.end.index <= index)
    }

    /// The size of its files.
    pub(super) fn bytes(&self) -> u64 {
        self.segments.iter().filter_map(|(_, mut blocks)| blocks.next_back()).map(Block::end).sum()
    }

    /// That of the blocks with the entries after an index, were they not compressed.
    pub(super) fn plain_bytes_after(&self, index: u64) -> u64 {
        let ends = self.blocks(index, u64::MAX).next().zip(self.segments.blocks().back());
        ends.map_or(0, |(first, last)| last.header.plain_total - first.header.plain_total + first.header.plain_size)
    }

    /// Its durable blocks, if so many are new that the index is to be written.
    pub(super) fn take_index(&mut self, terms: &[EntryId]) -> Option<ArchiveIndex> {
        let durable = self.checkpointed[0];
        let unindexed = self.plain_bytes_after(self.indexed).saturating_sub(self.plain_bytes_after(durable));
        if unindexed < UNINDEXED_BYTES.max(UNINDEXED_BYTES_PER_BLOCK * self.segments.blocks().len() as u64) {
            return None;
        }
        self.indexed = durable;
        let segments = self.segments.iter().filter_map(|(name, blocks)| {
            let mut blocks = blocks.take_while(|block| block.header.end.index <= durable).peekable();
            let offset = blocks.peek().map(|first| first.end() - first.size() as u64)?;
            let blocks = blocks.map(|block| (block.header.end, block.size(), block.header.plain_size)).collect();
            Some(IndexedSegment { name: name.to_owned(), offset, blocks })
        });
        Some(ArchiveIndex { terms: terms.to_vec(), segments: segments.collect() })
    }

    /// At most so many of the blocks for which the start has taken the index's word, to be read.
    pub(super) fn take_unchecked(&mut self, count: usize) -> Vec<Block> {
        let unchecked =
            self.blocks(self.unchecked.start, u64::MAX).take(if self.unchecked.is_empty() { 0 } else { count });
        let blocks = Vec::from_iter(unchecked.cloned());
        self.unchecked.start = blocks.last().map_or(self.unchecked.end, |last| last.header.end.index);
        blocks
    }

    /// The files to sync before the write-ahead log may forget what they hold. Those of the last call must have been.
    pub(super) fn take_unsynced(&mut self) -> Vec<Arc<dyn File>> {
        self.checkpointed = [self.checkpointed[1], self.segments.blocks().back().map_or(0, |it| it.header.end.index)];
        std::mem::take(&mut self.unsynced)
    }
}

#[cfg(test)]
mod tests {
    use cutwater_runtime::{Disk, simulated::SimulatedDisk};

    use super::{super::Entry, *};

    #[test]
    fn recovery_joins_many_small_segments_and_loses_no_entry_wherever_the_power_fails() {
        for operations in 0..100 {
            let disk = Arc::new(SimulatedDisk::new(operations));
            let files = LogFiles::new(disk.clone(), "log".to_owned());
            let recover = |found: &mut u64| {
                Archive::recover(files.clone(), EntryId::default(), &ArchiveIndex::default(), |range| {
                    *found += range.entries.len() as u64
                })
            };
            let (mut archive, mut end) = (recover(&mut 0).unwrap(), EntryId::default());
            for _ in 0..30 {
                // Too large to be one block in memory, so they are moved one at a time.
                for _ in 0..2 {
                    let entries = vec![Entry { term: 1, data: vec![0; JOINED_BYTES].into() }];
                    let range = EntryRange { after: end, entries };
                    archive.append(CompressedRange::new(&range)).unwrap();
                    end = range.end();
                }
                archive.segments.close();
            }
            archive.take_unsynced().iter().for_each(|file| file.sync().unwrap());
            disk.sync_names().unwrap();
            disk.lose_power_after(operations);
            drop(recover(&mut 0));
            disk.lose_power();
            let mut found = 0;
            recover(&mut found).unwrap();
            assert_eq!(found, end.index, "after {operations} operations");
            assert!(disk.list().unwrap().len() <= MANY_SEGMENTS + 1);
        }
    }
}
