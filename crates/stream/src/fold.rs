//! Folds a stream's deltas into its snapshot, which gives its rows at a later cut.
//!
//! It goes from the newest chunk to the oldest, and passes on each insert that no later delete cancels. So only the deletes that
//! have yet to meet their inserts are held in memory, and nothing of a bulk load.

use std::{collections::BTreeMap, io};

use cutwater_protocol::Cut;
use cutwater_rows::{ChangesBuilder, STREAM_CHUNK_BYTES, Tally};

use crate::{
    files::{BLOCK_BYTES, Block, read_chunks},
    frame::Chunk,
};

/// The chunks of some blocks, the last one first.
pub(crate) fn newest_first(blocks: &[Block]) -> impl Iterator<Item = io::Result<Chunk>> {
    blocks.iter().rev().flat_map(|block| {
        let (chunks, failure) = read_chunks(block).map_or_else(|error| (Vec::new(), Some(error)), |it| (it, None));
        chunks.into_iter().rev().map(Ok).chain(failure.map(Err))
    })
}

/// The rows at a cut, as its chunks. The deltas come [`newest_first`], and include all between the snapshot and that cut.
pub(crate) fn fold(
    snapshot: &[Block],
    deltas: impl Iterator<Item = io::Result<Chunk>>,
    cut: Cut,
) -> impl Iterator<Item = io::Result<Chunk>> {
    let base = snapshot[0].header.through;
    let deltas = deltas.filter(move |chunk| chunk.as_ref().map_or(true, |chunk| base < chunk.cut && chunk.cut <= cut));
    let mut deleted = BTreeMap::<usize, Tally>::new();
    repack(deltas.chain(newest_first(snapshot)).map(move |chunk| {
        let Chunk { cut: of, relation, changes } = chunk?;
        let deleted = deleted.entry(relation).or_default();
        if of == base && deleted.is_empty() {
            return Ok(Chunk { cut, relation, changes });
        }
        let kept = deleted.cancel(&changes.clone().into_changes());
        Ok(Chunk { cut, relation, changes: if kept.size() == changes.size() { changes } else { kept.into() } })
    }))
}

/// Joins the small chunks of each relation, which would otherwise grow in number with every fold.
fn repack(chunks: impl Iterator<Item = io::Result<Chunk>>) -> impl Iterator<Item = io::Result<Chunk>> {
    let (mut chunks, mut small) = (chunks.fuse(), BTreeMap::<(usize, Cut), ChangesBuilder>::new());
    let joined = |((relation, cut), mut rows): (_, ChangesBuilder)| {
        Ok(Chunk { cut, relation, changes: rows.finish().coded(STREAM_CHUNK_BYTES).into() })
    };
    std::iter::from_fn(move || {
        for chunk in chunks.by_ref() {
            let (key, changes) = match chunk {
                Ok(chunk) if chunk.changes.size() == 0 => continue,
                Ok(Chunk { cut, relation, changes }) if changes.size() < BLOCK_BYTES => ((relation, cut), changes),
                whole => return Some(whole),
            };
            let rows = small.entry(key).or_default();
            rows.append(&changes.into_changes());
            if rows.size() >= 2 * BLOCK_BYTES {
                return small.remove_entry(&key).map(joined);
            }
        }
        small.pop_first().map(joined)
    })
}
