//! Reads a stream's rows at any cut from `since` to the base: the snapshot, and then the deltas above that cut, negated.
//!
//! Those come newest first, so what a reader has added up is at every point a value that the stream has had, or a step between two.
//! A read keeps its snapshot open, so no fold takes that away.

use std::{io, ops::Range, sync::Arc};

use cutwater_protocol::{Cut, Marks};

use crate::{
    content::Content,
    files::{Block, read_chunks},
    frame::{Chunk, GAP},
};

pub(crate) struct SnapshotRead {
    /// The cut whose rows it gives.
    pub(crate) cut: Cut,
    incarnation: u64,
    snapshot: Arc<[Block]>,
    /// The blocks that are left: of the snapshot, and of the deltas.
    unread: Range<usize>,
    undone: Range<u64>,
}

/// One block's worth of a read. All chunks are of its cut.
pub(crate) enum SnapshotPart {
    Rows(Vec<Chunk>),
    Undo(Vec<Chunk>),
    /// That was all but the marks, if the cut is within any gap.
    End(Option<Chunk>),
    /// The stream no longer has the cut.
    Gone,
}

impl SnapshotRead {
    /// A read at the cut that is wanted, or as near to it as can be.
    pub(crate) fn new(content: &Content, wanted: Cut) -> io::Result<Self> {
        let base = content.manifest.base();
        let cut = wanted.clamp(content.extent.since, base);
        let undone = if cut < base { content.block_after(cut)?..content.block_after(base)? + 1 } else { 0..0 };
        let (incarnation, snapshot) = (content.incarnation, content.snapshot.clone());
        Ok(SnapshotRead { cut, incarnation, unread: 0..snapshot.len(), snapshot, undone })
    }

    /// It may leave out the relations whose [bits](crate::files::relation_bits) are not `wanted`.
    pub(crate) fn next(&mut self, content: &Content, wanted: u64) -> io::Result<SnapshotPart> {
        let (cut, base) = (self.cut, self.snapshot[0].header.through);
        if self.incarnation != content.incarnation || cut < content.extent.since {
            return Ok(SnapshotPart::Gone);
        }
        if let Some(index) = self.unread.find(|&index| self.snapshot[index].header.relations & wanted != 0) {
            let chunks = read_chunks(&self.snapshot[index])?.into_iter().filter(|chunk| chunk.relation != GAP);
            return Ok(SnapshotPart::Rows(chunks.map(|chunk| Chunk { cut, ..chunk }).collect()));
        }
        let Some(number) = self.undone.next_back() else {
            return Ok(SnapshotPart::End(Chunk::marking(cut, &Marks::default(), &content.gaps.at(cut))));
        };
        let block = content.read(number, wanted)?.expect("a stream has every block after `since`");
        let chunks = block.chunks.iter().rev().filter(|it| it.relation != GAP && cut < it.cut && it.cut <= base);
        let negated = chunks.map(|chunk| Chunk { cut, relation: chunk.relation, changes: chunk.changes.negated() });
        Ok(SnapshotPart::Undo(negated.collect()))
    }
}
