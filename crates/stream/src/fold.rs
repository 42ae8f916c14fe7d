//! Folds a stream's deltas into its snapshot, which gives its rows at a later cut.
//!
//! It goes from the newest chunk to the oldest, and passes on each insert that no later delete cancels. So only the deletes that
//! have yet to meet their inserts are held in memory, and nothing of a bulk load.
//!
//! If those are too many, the rest of their relation goes [to the disk](SpillingTally), where it is found which inserts stay. Its chunks
//! are then read again for those. A fold is what frees a full disk, so it does not depend on room there: with little, it takes several
//! passes, each for the rows of some hashes.

use std::{collections::BTreeMap, hash::BuildHasher, io};

use cutwater_protocol::Cut;
use cutwater_rows::{Changes, ChangesBuilder, Row, STREAM_CHUNK_BYTES, Sign, Tally};
use cutwater_runtime::{Disk, IS_CRAMPED, mib};
use foldhash::quality::FixedState;

use crate::{
    Payload, SpillingTally,
    files::{BLOCK_BYTES, Block, read_chunks},
    frame::Chunk,
    spilling::{Survivors, lists_of},
};

/// A fold holds so much of deletes in memory.
pub(crate) const HELD_BYTES: usize = if IS_CRAMPED { 256 } else { mib(64) };
/// What is on its way to the disk takes that divided by this, as it is copied twice there.
const SPILL_SHARE: usize = 4;
/// The seed of the hash that divides rows among passes. A [`SpillingTally`] has others.
const PASS_SEED: u64 = u64::MAX;

/// A stream's snapshot, and all its deltas from there to some cut, in order.
#[derive(Clone, Copy)]
pub(crate) struct Layers<'a> {
    pub(crate) snapshot: &'a [Block],
    pub(crate) deltas: &'a [Block],
    /// Those that are only in memory.
    pub(crate) tail: &'a [Chunk],
}

impl Layers<'_> {
    /// Their chunks up to a cut, the last one first.
    fn newest_first(self, cut: Cut) -> impl Iterator<Item = io::Result<Chunk>> {
        let base = self.snapshot[0].header.through;
        let deltas = self.tail.iter().rev().cloned().map(Ok).chain(newest_first(self.deltas));
        let is_wanted = move |chunk: &Chunk| base < chunk.cut && chunk.cut <= cut;
        deltas.filter(move |chunk| chunk.as_ref().map_or(true, is_wanted)).chain(newest_first(self.snapshot))
    }

    /// How many passes a fold takes, and whether those may spill. Each has to fit either the memory or the disk.
    fn passes(self, disk: &dyn Disk, held_bytes: usize) -> io::Result<(u64, bool)> {
        let headers = self.snapshot.iter().chain(self.deltas).map(|block| block.header);
        let (all, deleted) = headers.fold((0, 0), |sums, it| (sums.0 + it.plain_bytes, sums.1 + it.deleted_bytes));
        let room = disk.free_bytes()?.saturating_sub(all.saturating_sub(2 * deleted) as u64) / 2;
        let (in_memory, on_disk) = (deleted.div_ceil(held_bytes).max(1) as u64, (all as u64).div_ceil(room.max(1)));
        Ok((in_memory.min(on_disk).max(1), on_disk <= in_memory))
    }
}

fn newest_first(blocks: &[Block]) -> impl Iterator<Item = io::Result<Chunk>> {
    blocks.iter().rev().flat_map(|block| {
        let (chunks, failure) = read_chunks(block).map_or_else(|error| (Vec::new(), Some(error)), |it| (it, None));
        chunks.into_iter().rev().map(Ok).chain(failure.map(Err))
    })
}

/// The rows at a cut, as its chunks. It holds about `held_bytes` of deletes at most.
pub(crate) fn fold<'a>(
    disk: &'a dyn Disk,
    layers: Layers<'a>,
    cut: Cut,
    held_bytes: usize,
) -> io::Result<impl Iterator<Item = io::Result<Chunk>>> {
    let (passes, may_spill) = layers.passes(disk, held_bytes)?;
    let limit = if may_spill { held_bytes } else { usize::MAX };
    let chunks = move |pass| {
        let is_in_pass = move |row: Row<'_>| FixedState::with_seed(PASS_SEED).hash_one(row) % passes == pass;
        layers.newest_first(cut).map(move |chunk| {
            let Chunk { relation, changes, .. } = chunk?;
            let changes = if passes > 1 { changes.into_changes().filter(is_in_pass).into() } else { changes };
            Ok(Chunk { cut, relation, changes })
        })
    };
    Ok(repack((0..passes).flat_map(move |pass| Deletes::new(disk, limit).cancel_all(chunks(pass), chunks(pass)))))
}

/// A chunk with only some of its rows. If those are all, it keeps its form.
fn reduced(chunk: Chunk, reduce: impl FnOnce(&Changes) -> Changes) -> Chunk {
    let kept = reduce(&chunk.changes.clone().into_changes());
    if kept.size() == chunk.changes.size() { chunk } else { Chunk { changes: kept.into(), ..chunk } }
}

/// The deletes that have yet to meet their inserts.
struct Deletes<'a> {
    disk: &'a dyn Disk,
    limit: usize,
    /// By relation.
    held: BTreeMap<usize, Tally>,
    /// For each relation that has gone to the disk instead, how many chunks of any had come by then.
    spilled_after: BTreeMap<usize, usize>,
    chunks: usize,
    spilled: SpillingTally,
}

impl<'a> Deletes<'a> {
    fn new(disk: &'a dyn Disk, limit: usize) -> Self {
        let (held, spilled_after, chunks) = Default::default();
        Deletes { disk, limit, held, spilled_after, chunks, spilled: SpillingTally::new(limit / SPILL_SHARE) }
    }

    /// The net effect of some chunks that come newest first. They are read `again` if any have gone to the disk.
    fn cancel_all<Chunks: Iterator<Item = io::Result<Chunk>>>(
        self,
        mut chunks: Chunks,
        again: Chunks,
    ) -> impl Iterator<Item = io::Result<Chunk>> {
        let (mut unfinished, mut rest) = (Some((self, again)), None);
        std::iter::from_fn(move || {
            if let Some((deletes, _)) = &mut unfinished
                && let Some(chunk) = chunks.next()
            {
                return Some(chunk.and_then(|chunk| deletes.cancel(chunk)));
            }
            if let Some((deletes, again)) = unfinished.take().filter(|(it, _)| !it.spilled_after.is_empty()) {
                match deletes.spilled.into_survivors(deletes.disk) {
                    Ok(survivors) => rest = Some(surviving(again, deletes.spilled_after, survivors)),
                    Err(error) => return Some(Err(error)),
                }
            }
            rest.as_mut()?.next()
        })
    }

    /// The inserts of a chunk that are known to stay.
    fn cancel(&mut self, chunk: Chunk) -> io::Result<Chunk> {
        self.chunks += 1;
        if self.spilled_after.contains_key(&chunk.relation) {
            self.spill(chunk.relation, chunk.changes)?;
            return Ok(Chunk { changes: Changes::default().into(), ..chunk });
        }
        let (deleted, has_deletes) = (self.held.entry(chunk.relation).or_default(), chunk.changes.deleted_size() > 0);
        if deleted.is_empty() && !has_deletes {
            return Ok(chunk);
        }
        let kept = reduced(chunk, |changes| deleted.cancel(changes));
        if has_deletes && self.held.values().map(Tally::size).sum::<usize>() > self.limit {
            self.spill_largest()?;
        }
        Ok(kept)
    }

    /// It fails with `StorageFull` rather than take the last of the disk.
    fn spill(&mut self, relation: usize, rows: Payload) -> io::Result<()> {
        self.spilled.hold(relation, rows);
        if self.spilled.is_full() {
            self.disk.check_room_to_compact(self.spilled.held_bytes() as u64)?;
        }
        self.spilled.spill_if_full(self.disk)
    }

    fn spill_largest(&mut self) -> io::Result<()> {
        let largest = *self.held.iter().max_by_key(|(_, deleted)| deleted.size()).expect("some are held").0;
        self.spilled_after.insert(largest, self.chunks);
        lists_of(self.held.remove_entry(&largest)).into_iter().try_for_each(|(_, rows)| self.spill(largest, rows))
    }
}

/// The inserts that stay, of those among some chunks that have gone to the disk.
fn surviving(
    chunks: impl Iterator<Item = io::Result<Chunk>>,
    spilled_after: BTreeMap<usize, usize>,
    mut survivors: Survivors,
) -> impl Iterator<Item = io::Result<Chunk>> {
    chunks.enumerate().filter_map(move |(index, chunk)| match chunk {
        Ok(chunk @ Chunk { relation, .. }) => (index >= *spilled_after.get(&relation)?).then(|| {
            let stays = |sign, row: Row<'_>| sign == Sign::Insert && survivors.has_next(relation, row);
            Ok(reduced(chunk, |changes| changes.filter_signed(stays)))
        }),
        failure => Some(failure),
    })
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

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, ops::Range, sync::Arc};

    use cutwater_protocol::Epoch;
    use cutwater_runtime::simulated::SimulatedDisk;

    use super::*;
    use crate::files::{BlockHeader, SnapshotId, StreamFiles, write_block};

    const HELD: usize = 10_000;

    fn chunks(cut: u64, relation: usize, sign: Sign, numbers: Range<i64>) -> impl Iterator<Item = Chunk> {
        numbers.step_by(100).map(move |first| {
            let mut rows = ChangesBuilder::default();
            (first..first + 100).for_each(|number| rows.push_values(sign, ["a tenant's name".into(), number.into()]));
            Chunk { cut: Cut(cut), relation, changes: rows.finish().into() }
        })
    }

    #[test]
    fn deletes_beyond_the_limit_cancel_their_inserts_however_little_room_the_disk_has() {
        let files = StreamFiles { disk: Arc::new(SimulatedDisk::new(0)), name: "stream".to_owned() };
        let id = SnapshotId { epoch: Epoch { began: 1, nonce: 1 }, incarnation: 1, cut: Cut(1), branch: None };
        let first = chunks(1, 0, Sign::Insert, 0..5000).chain(chunks(1, 1, Sign::Insert, 0..300));
        let snapshot = files.write_snapshot(id, first.map(Ok), |_| Ok(())).unwrap().blocks;
        let deltas = chunks(2, 0, Sign::Delete, 1000..5000).chain(chunks(2, 1, Sign::Delete, 0..100));
        let deltas = deltas.chain(chunks(3, 0, Sign::Insert, 4000..6000)).chain(chunks(4, 0, Sign::Delete, 4500..6000));
        let file = files.disk.create("deltas").unwrap();
        let deltas = Vec::from_iter(deltas.map(|chunk| {
            let (plain_bytes, deleted_bytes) = (chunk.changes.size(), chunk.changes.deleted_size());
            write_block(&file, BlockHeader { plain_bytes, deleted_bytes, ..snapshot[0].header }, &[chunk]).unwrap()
        }));
        let layers = Layers { snapshot: &snapshot, deltas: &deltas, tail: &[] };

        let plans = [1 << 30, 300_000, 0].map(|room| {
            let disk = SimulatedDisk::new(0);
            disk.resize(room);
            let mut left = BTreeSet::from_iter((0..1000).chain(4000..4500).map(|number| (0, number.to_string())));
            left.extend((100..300).map(|number| (1, number.to_string())));
            for chunk in fold(&disk, layers, Cut(4), HELD).unwrap() {
                let Chunk { relation, changes, .. } = chunk.unwrap();
                changes.into_changes().for_each(|sign, row| {
                    assert!(sign == Sign::Insert && left.remove(&(relation, row.value(1).to_string())));
                });
            }
            assert_eq!(left, BTreeSet::new());
            layers.passes(&disk, HELD).map(|(passes, may_spill)| (passes > 1, may_spill)).unwrap()
        });
        assert_eq!(plans, [(false, true), (true, true), (true, false)]);
    }

    #[test]
    fn no_more_deletes_are_held_than_the_limit() {
        let disk = SimulatedDisk::new(0);
        let mut deletes = Deletes::new(&disk, HELD);
        for chunk in (0..3).flat_map(|relation| chunks(2, relation, Sign::Delete, 0..2000)) {
            deletes.cancel(chunk).unwrap();
            assert!(deletes.held.values().map(Tally::size).sum::<usize>() <= HELD);
            assert!(deletes.spilled.held_bytes() <= HELD);
        }
    }
}
