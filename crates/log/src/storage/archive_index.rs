//! Where the blocks of a long archive lie, so that a start need not read them.
//!
//! It names only blocks that were durable. A start takes its word for those, and has them checked in the background. Whoever finds
//! one damaged removes the index and ends the process. The next start then reads all, and deals with the damage as with any other.

use std::io;

use cutwater_protocol::EntryId;
use serde::{Deserialize, Serialize};

use super::{LogFiles, small_file};

pub(super) const KIND: &str = ".index";

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ArchiveIndex {
    /// The entry before the first that it covers, and then the first of each later term.
    pub(super) terms: Vec<EntryId>,
    pub(super) segments: Vec<IndexedSegment>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct IndexedSegment {
    pub(super) name: String,
    /// That of the first block.
    pub(super) offset: u64,
    /// The last entry of each, its size, and its size when it is not compressed.
    pub(super) blocks: Vec<(EntryId, usize, u64)>,
}

fn name(files: &LogFiles) -> String {
    format!("{}{KIND}", files.log)
}

impl ArchiveIndex {
    /// What it has beyond a snapshot. It is empty, and is removed, unless it follows on from that and all its files are long enough.
    pub(super) fn recover(files: &LogFiles, base: EntryId) -> io::Result<ArchiveIndex> {
        let names = files.list_all()?;
        if !names.contains(&name(files)) {
            return Ok(ArchiveIndex::default());
        }
        let mut index: ArchiveIndex = small_file::read(&*files.disk, &name(files)).ok().flatten().unwrap_or_default();
        let mut fits =
            index.terms.iter().rfind(|first| first.index <= base.index).is_some_and(|it| it.term == base.term);
        for IndexedSegment { name, offset, blocks } in &mut index.segments {
            let passed = blocks.extract_if(.., |(end, ..)| end.index <= base.index);
            *offset += passed.map(|(_, size, _)| size as u64).sum::<u64>();
            let end = *offset + blocks.iter().map(|&(_, size, _)| size as u64).sum::<u64>();
            fits &= blocks.is_empty() || names.binary_search(name).is_ok() && files.disk.open(name)?.size() >= end;
        }
        if !fits {
            return ArchiveIndex::remove(files).map(|()| ArchiveIndex::default());
        }
        index.segments.retain(|segment| !segment.blocks.is_empty());
        let end = index.end();
        index.terms.retain(|first| (base.index + 1..=end).contains(&first.index));
        Ok(index)
    }

    /// The index of the last entry that it covers.
    pub(super) fn end(&self) -> u64 {
        self.segments.last().and_then(|segment| segment.blocks.last()).map_or(0, |(end, ..)| end.index)
    }

    pub(crate) fn write(&self, files: &LogFiles) -> io::Result<()> {
        small_file::write(&*files.disk, &name(files), self)
    }

    pub(crate) fn remove(files: &LogFiles) -> io::Result<()> {
        files.disk.remove(&name(files))?;
        files.disk.sync_names()
    }
}
