//! A whole stream, for others to read: its rows at its last cut for another thread, and its files for another node.

use std::io;

use cutwater_protocol::{Cut, Lineage};
use cutwater_rows::Digest;
use cutwater_runtime::transfer::Prefix;

use crate::{
    Stream,
    compaction::sealed_above_base,
    files::{Block, read_chunks},
    frame::{Chunk, GAP},
};

/// Some of its snapshot, or of the changes since. It keeps its file open, so no compaction takes that away.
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

    /// Its files as far as they have whole cuts, the manifest first.
    pub fn files(&self) -> io::Result<Vec<Prefix>> {
        let Some(content) = self.content() else { return Ok(Vec::new()) };
        let (files, manifest) = (&content.files, content.files.manifest(&content.manifest));
        // A compaction may replace it at any time, but what it names stays until this thread removes that.
        let mut all = vec![Prefix::whole(&*files.disk, manifest.clone())?];
        for name in files.list()?.into_iter().filter(|name| *name != manifest && !name.contains(".draft")) {
            let whole = all.push_mut(Prefix::whole(&*files.disk, name)?);
            // The blocks of an unfinished cut may be taken back, and others written in their place.
            if let Some(open) = content.unsealed.get(content.closed).filter(|open| open.name == whole.name) {
                whole.length = open.blocks.iter().rfind(|block| block.header.whole).map_or(0, Block::end);
            }
        }
        Ok(all)
    }

    /// The branches of its cuts; `None` until it has begun.
    pub fn lineage(&self) -> Option<&Lineage> {
        self.content().map(|content| &content.lineage)
    }
}
