//! The committed entries of one log, as [`Segments`] of blocks that each hold a range of entries.
//!
//! Committed entries never change, so an archive only grows at its end and loses whole segments at its start. It is not
//! synced as it is written: until the next checkpoint, the write-ahead log has the same entries.

use std::{io, sync::Arc};

use cutwater_protocol::EntryId;
use cutwater_runtime::{File, IS_CRAMPED, segment, segment::Segments};

use super::{EntryRange, LogFiles, malformed, unreadable, valid_blocks};

pub(super) const KIND: &str = "entries";
/// Each checkpoint writes a record, however little there is. Those are one block in memory, up to this size.
const JOINED_BYTES: usize = cutwater_runtime::kib(32);
/// Once an archive has this many segments, recovery joins those that are below this size.
const MANY_SEGMENTS: usize = if IS_CRAMPED { 1 } else { 12 };
const SMALL_SEGMENT_BYTES: u64 = cutwater_runtime::mib(4) as u64;

/// A range of entries that has been written. Its header is the id of the last.
pub(crate) type Block = segment::Block<EntryId>;

pub(crate) fn read_entries(block: &Block) -> io::Result<EntryRange> {
    let misplaced = || malformed("a block of a log is not the one that was written");
    let mut parts = block.read_all()?.into_iter().map(|payload| EntryRange::decode(&payload).map_err(malformed));
    let mut range = parts.next().ok_or_else(misplaced)??;
    for part in parts {
        let part = Some(part?).filter(|part| part.after == range.end()).ok_or_else(misplaced)?;
        range.entries.extend(part.entries);
    }
    if range.end() == block.header { Ok(range) } else { Err(misplaced()) }
}

pub(super) struct Archive {
    files: LogFiles,
    /// A segment is closed when it is full, and whenever the log is compacted.
    segments: Segments<EntryId>,
    /// The segments that have been written since the last checkpoint.
    unsynced: Vec<Arc<dyn File>>,
}

impl Archive {
    /// Reads back the archive, as far as it follows on from the snapshot that ends at `base`. Calls `found` with each
    /// block.
    pub(super) fn recover(files: LogFiles, base: EntryId, mut found: impl FnMut(&EntryRange)) -> io::Result<Archive> {
        let (mut segments, mut unsynced, mut end) = (Segments::new(files.disk.clone()), Vec::new(), base);
        for name in files.list(KIND)? {
            let (file, mut blocks) = (files.disk.open(&name)?, Vec::new());
            for scanned in valid_blocks(&file, &name) {
                let (block, payload) = scanned?;
                let range = EntryRange::decode(&payload).map_err(|why| unreadable(&name, why))?;
                let range = range.between(base.index, u64::MAX);
                // It is in the snapshot, or a start that failed has already moved it to the segment before.
                if range.end().index <= end.index {
                    continue;
                }
                if range.after != end {
                    break;
                }
                found(&range);
                end = range.end();
                let block = block.with_header(end);
                let apart = match blocks.last_mut() {
                    Some(last) => Block::absorb(last, block, JOINED_BYTES),
                    None => Some(block),
                };
                blocks.extend(apart);
            }
            // Each is an open file, and version 0.2.0 began one at each start.
            if segments.should_join(&blocks, MANY_SEGMENTS, SMALL_SEGMENT_BYTES) {
                segments.recover_into_last(&name, blocks)?;
            } else {
                unsynced.extend((!blocks.is_empty()).then_some(file));
                segments.recover(name, blocks)?;
            }
        }
        // Or a quiet log would gain a file at each start. The first checkpoint syncs it before anything is added.
        segments.reopen();
        Ok(Archive { files, segments, unsynced })
    }

    pub(super) fn append(&mut self, range: &EntryRange) -> io::Result<()> {
        let name = || self.files.name(range.after.index + 1, KIND);
        let file = self.segments.append(name, range.end(), range)?.file();
        if self.unsynced.last().is_none_or(|last| !Arc::ptr_eq(last, file)) {
            self.unsynced.push(file.clone());
        }
        self.segments.join_last(JOINED_BYTES);
        self.segments.close_if_full();
        Ok(())
    }

    /// The blocks that hold the entries above `after` and up to `through`.
    pub(super) fn blocks(&self, after: u64, through: u64) -> impl Iterator<Item = &Block> {
        let blocks = self.segments.blocks();
        let holding = |index| blocks.partition_point(|block| block.header.index < index);
        blocks.range(holding(after + 1)..blocks.len().min(holding(through) + 1))
    }

    /// Drops what a durable snapshot has made needless.
    pub(super) fn drop_through(&mut self, index: u64) -> io::Result<()> {
        self.segments.close();
        self.segments.trim(|end| end.index <= index)
    }

    /// The size of its blocks.
    pub(super) fn bytes(&self) -> u64 {
        self.segments.blocks().iter().map(|block| block.size() as u64).sum()
    }

    /// The files to sync before the write-ahead log may forget what they hold.
    pub(super) fn take_unsynced(&mut self) -> Vec<Arc<dyn File>> {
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
                Archive::recover(files.clone(), EntryId::default(), |range| *found += range.entries.len() as u64)
            };
            let (mut archive, mut end) = (recover(&mut 0).unwrap(), EntryId::default());
            for _ in 0..30 {
                // Too large to be one block in memory, so they are moved one at a time.
                for _ in 0..2 {
                    let entries = vec![Entry { term: 1, data: vec![0; JOINED_BYTES].into() }];
                    let range = EntryRange { after: end, entries };
                    archive.append(&range).unwrap();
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
