//! All the rows that a stream has at its last cut, as its snapshot and the changes since, for other threads to read.

use std::io;

use cutwater_protocol::{Cut, Lineage};
use cutwater_rows::Digest;

use crate::{
    Stream,
    compaction::sealed_above_base,
    files::{Block, read_chunks},
    frame::{Chunk, GAP},
};

/// Some of those. It keeps its file open, so no compaction takes that away.
pub struct Piece(Place);

enum Place {
    /// With the first cut of it that counts.
    Written(Block, Cut),
    Held(Vec<Chunk>),
}

impl Piece {
    /// That of its changes. All pieces together have the digest of the stream's rows.
    pub fn digest(self) -> io::Result<Digest> {
        let (chunks, first) = match self.0 {
            Place::Written(block, first) => (read_chunks(&block)?, first),
            Place::Held(chunks) => (chunks, Cut(0)),
        };
        let counted = chunks.into_iter().filter(|chunk| chunk.cut >= first && chunk.relation != GAP);
        Ok(counted.map(|chunk| Digest::of(chunk.relation, &chunk.changes.into_changes())).sum())
    }
}

impl Stream {
    /// Between cuts: its pieces.
    pub fn pieces(&self) -> io::Result<Vec<Piece>> {
        let Some(content) = self.content() else { return Ok(Vec::new()) };
        assert!(content.is_whole, "a part of a cut would count");
        let mut deltas = sealed_above_base(&content.manifest, &content.files)?;
        deltas.extend(content.unsealed_blocks().cloned());
        let snapshot = content.snapshot.iter().map(|block| Place::Written(block.clone(), Cut(0)));
        let deltas = deltas.into_iter().map(|block| Place::Written(block, content.manifest.base().next()));
        Ok(snapshot.chain(deltas).chain([Place::Held(content.tail.chunks.clone())]).map(Piece).collect())
    }

    /// The branches of its cuts; `None` until it has begun.
    pub fn lineage(&self) -> Option<&Lineage> {
        self.content().map(|content| &content.lineage)
    }
}
