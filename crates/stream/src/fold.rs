//! Folds a stream's deltas into its snapshot, which gives its rows at a later cut.
//!
//! Only the deltas' net effect is held in memory, and the snapshot is merged with it block by block.

use std::{collections::BTreeMap, io};

use cutwater_protocol::Cut;
use cutwater_rows::{Changes, ChangesBuilder, STREAM_CHUNK_BYTES, Sign, Tally};

use crate::{
    files::{BLOCK_BYTES, Block, SnapshotId, StreamFiles, read_chunks},
    frame::Chunk,
};

/// By relation.
type NetEffect = BTreeMap<usize, Tally>;

/// The disk's room is checked each time that so much more of a snapshot has been written.
const CHECKED_BYTES: usize = cutwater_runtime::mib(2);

/// Writes the snapshot at a later cut to a temporary file. It fails with `StorageFull` rather than take the last of the disk.
pub(crate) fn fold(
    files: &StreamFiles,
    id: SnapshotId,
    snapshot: &[Block],
    deltas: &[Block],
) -> io::Result<Vec<Block>> {
    let net = net_effect(deltas, snapshot[0].header.after, id.cut)?;
    let (mut failure, mut room, mut unchecked) = (Ok(()), Ok(()), 0);
    let chunks = merge(snapshot, &net, id.cut, &mut failure).take_while(|chunk| {
        unchecked += chunk.weight();
        if unchecked >= CHECKED_BYTES {
            room = files.disk.check_room_to_compact(std::mem::take(&mut unchecked) as u64);
        }
        room.is_ok()
    });
    let blocks = files.write_temporary_snapshot(id, chunks)?;
    failure.and(room).map(|()| blocks)
}

/// The net effect of the cuts after `since` and up to `cut`, as far as they are in these blocks.
pub(crate) fn net_effect<'a>(
    deltas: impl IntoIterator<Item = &'a Block>,
    since: Cut,
    cut: Cut,
) -> io::Result<NetEffect> {
    let mut net = NetEffect::new();
    for block in deltas {
        add_up(&mut net, &read_chunks(block)?, since, cut);
    }
    Ok(net)
}

/// Adds to that the effect of some more chunks.
pub(crate) fn add_up(net: &mut NetEffect, chunks: &[Chunk], since: Cut, cut: Cut) {
    for chunk in chunks.iter().filter(|chunk| since < chunk.cut && chunk.cut <= cut) {
        net.entry(chunk.relation).or_default().add_all(&chunk.changes.clone().into_changes());
    }
}

/// The rows of a snapshot after a net effect, as chunks of a cut. They are incomplete if that leaves a `failure`.
pub(crate) fn merge(
    snapshot: &[Block],
    net: &NetEffect,
    cut: Cut,
    failure: &mut io::Result<()>,
) -> impl Iterator<Item = Chunk> {
    let old =
        snapshot.iter().map_while(|block| read_chunks(block).map_err(|error| *failure = Err(error)).ok()).flatten();
    let kept = old.map(move |Chunk { relation, changes, .. }| match net.get(&relation) {
        Some(net) => Chunk { cut, relation, changes: changes.into_changes().filter(|row| net.count(row) == 0).into() },
        None => Chunk { cut, relation, changes },
    });
    let added = net.iter().flat_map(move |(&relation, net)| {
        let rows = net.iter().filter(|&(_, count)| count > 0).map(|(row, _)| (Sign::Insert, row));
        Chunk::split(cut, relation, rows.collect::<Changes>())
    });
    repack(kept.chain(added))
}

/// Joins small neighbouring chunks of one relation, which would otherwise grow in number with every compaction.
fn repack(chunks: impl Iterator<Item = Chunk>) -> impl Iterator<Item = Chunk> {
    let mut chunks = chunks.filter(|chunk| chunk.changes.size() > 0).peekable();
    std::iter::from_fn(move || {
        let Chunk { cut, relation, changes } = chunks.next()?;
        let mut joined = ChangesBuilder::default();
        joined.append(&changes.into_changes());
        while let Some(next) = chunks.next_if(|next| next.relation == relation && joined.size() < BLOCK_BYTES) {
            joined.append(&next.changes.into_changes());
        }
        Some(Chunk { cut, relation, changes: joined.finish().coded(STREAM_CHUNK_BYTES).into() })
    })
}
