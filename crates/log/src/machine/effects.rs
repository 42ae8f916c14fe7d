//! The effects that wait for a cut, of which those of a very large transaction wait on the disk.
//!
//! A hold or a `clear` can bring all of a source's rows into one cut, and its delta must still be exact: a row that goes and comes
//! again is in none. So such effects are *spilled* into partitions by the hash of their rows, as in a Grace hash join. The cut then
//! consolidates and publishes one partition after another. What the disk does not take stays in memory.
//!
//! An *index* here is an [ordinal](cutwater_protocol::Head::ordinal), as a cut may end within an entry.

use std::{
    collections::VecDeque,
    hash::{DefaultHasher, Hasher},
    io,
    sync::Arc,
};

use bytes::Bytes;
use cutwater_protocol::Stop;
use cutwater_rows::{Changes, Row, Sign};
use cutwater_runtime::{File, IS_CRAMPED, mib, segment::Block};
use lz4_flex::block as lz4;

use super::State;
use crate::heap::Heap;
use crate::storage::{LogFiles, malformed};

const PARTITIONS: usize = if IS_CRAMPED { 3 } else { 256 };
/// The effects that no cut can divide are spilled each time that their rows come to this size.
const SPILL_BYTES: usize = if IS_CRAMPED { 8 } else { mib(16) };
/// A piece of a delta takes in partitions until their effects have this weight.
const PIECE_BYTES: usize = if IS_CRAMPED { 1 } else { mib(4) };

/// By default it is for a replay whose effects nobody reads, and drops what it would spill.
#[derive(Default)]
pub(crate) struct Effects {
    pub(super) in_memory: cutwater_rows::Effects,
    /// How many rows a source has inserted and deleted.
    pub(super) count: u64,
    /// Where cuts must end among them, as far as the applier has not taken that.
    pub(crate) stops: Vec<Stop>,
    files: Option<LogFiles>,
    /// Of the hash that partitions them. No writer knows it, so none can choose rows that all fall into one partition.
    key: u64,
    /// The last index at which a cut may end, and the size of the rows since then and since the last spill.
    stable: u64,
    unspilled_bytes: usize,
    /// The size of the rows that the latest entry has deleted.
    pub(super) deleted_bytes: usize,
    spills: VecDeque<Spill>,
}

/// Some effects of the entries from one place where a cut may end to the next.
struct Spill {
    after: u64,
    /// It has no name, and so goes with the process.
    file: Arc<dyn File>,
    /// One for each partition, again and again.
    blocks: Vec<Block<()>>,
    plain_bytes: u64,
}

/// The exact changes of a cut.
pub(crate) enum Taken {
    Whole(Vec<(usize, Changes)>),
    InPieces(Pieces),
}

/// A large delta, as pieces that share no row.
pub(crate) struct Pieces {
    /// What was in memory of each partition that is left.
    partitions: Vec<Vec<u8>>,
    spills: Vec<Spill>,
}

impl Effects {
    /// For the entries of a log after a state at which a cut may end.
    pub(crate) fn new(files: LogFiles, state: &State) -> Effects {
        let (stable, key) = (state.head.ordinal(), state.heap().map_or(0, Heap::nonce));
        Effects { files: Some(files), key, stable, ..Effects::default() }
    }

    pub(super) fn push(&mut self, relation: usize, sign: Sign, row: Row<'_>) {
        self.count += 1;
        self.unspilled_bytes += row.as_bytes().len();
        self.deleted_bytes += if sign == Sign::Delete { row.as_bytes().len() } else { 0 };
        self.in_memory.push(relation, sign, row);
    }

    /// A cut may end at this index.
    pub(crate) fn mark_stable(&mut self, index: u64) {
        (self.stable, self.unspilled_bytes) = (index, 0);
    }

    /// About how much memory they take.
    pub(crate) fn weight(&self) -> usize {
        self.in_memory.weight()
    }

    /// About what they will take of the stream, and no less.
    pub(crate) fn size(&self) -> u64 {
        self.weight() as u64 + self.spills.iter().map(|spill| spill.plain_bytes).sum::<u64>()
    }

    /// Whether they are on the disk, or are about to be.
    pub(crate) fn need_the_disk(&self) -> bool {
        self.unspilled_bytes >= SPILL_BYTES || !self.spills.is_empty()
    }

    /// For use within an entry, as changes by key may be far smaller than the rows that they delete.
    pub(super) fn spill_if_entry_is_large(&mut self) {
        if self.deleted_bytes >= SPILL_BYTES {
            self.spill_if_large();
        }
    }

    pub(crate) fn spill_if_large(&mut self) {
        if self.unspilled_bytes >= SPILL_BYTES {
            self.unspilled_bytes = 0;
            match self.spill() {
                Ok(()) => self.in_memory.drop_after(self.stable),
                Err(error) => tracing::warn!("a large transaction stays in memory: {error}"),
            }
        }
    }

    fn spill(&mut self) -> io::Result<()> {
        let Some(LogFiles { disk, log, .. }) = &self.files else { return Ok(()) };
        let partitions = partition(self.key, self.in_memory.between(self.stable, u64::MAX));
        let size = partitions.iter().map(|bytes| bytes.len() as u64).sum();
        disk.check_room_to_compact(size)?;
        if self.spills.back().is_none_or(|last| last.after != self.stable) {
            let name = format!("{log}.effects.draft");
            let file = disk.create(&name).and_then(|file| disk.remove(&name).map(|()| file))?;
            self.spills.push_back(Spill { after: self.stable, file, blocks: Vec::new(), plain_bytes: 0 });
        }
        let Spill { file, blocks, plain_bytes, .. } = self.spills.back_mut().expect("the spill of these entries");
        let write = |bytes: &Vec<u8>| Block::write(file, (), &Bytes::from(lz4::compress_prepend_size(bytes)));
        blocks.extend(partitions.iter().map(write).collect::<io::Result<Vec<_>>>()?);
        *plain_bytes += size;
        Ok(())
    }

    /// Forgets those of the entries up to an index. If no cut may end there, the caller has no use for those up to the next such place.
    pub(crate) fn drop_through(&mut self, index: u64) {
        self.in_memory.drop_through(index);
        self.spills.retain(|spill| spill.after >= index);
    }

    /// Takes those up to the end of a cut.
    pub(crate) fn take_through(&mut self, index: u64) -> Taken {
        let spills = Vec::from_iter(std::iter::from_fn(|| self.spills.pop_front_if(|spill| spill.after < index)));
        if spills.is_empty() {
            return Taken::Whole(self.in_memory.take_through(index));
        }
        let partitions = partition(self.key, self.in_memory.between(0, index));
        self.in_memory.drop_through(index);
        Taken::InPieces(Pieces { partitions, spills })
    }

    /// The opposite of them all, in memory.
    pub(super) fn undone(&self) -> io::Result<cutwater_rows::Effects> {
        let mut undone = cutwater_rows::Effects::default();
        self.in_memory.between(0, u64::MAX).for_each(|(relation, sign, row)| undone.push(relation, -sign, row));
        for block in self.spills.iter().flat_map(|spill| &spill.blocks) {
            decode(&read(block)?).for_each(|(relation, sign, row)| undone.push(relation, -sign, row));
        }
        Ok(undone)
    }
}

impl Pieces {
    /// The next, and whether it is the last.
    pub(crate) fn take_next(&mut self) -> io::Result<(Vec<(usize, Changes)>, bool)> {
        let mut piece = cutwater_rows::Effects::default();
        while piece.weight() < PIECE_BYTES
            && let Some(unspilled) = self.partitions.pop()
        {
            let blocks = self.spills.iter().flat_map(|spill| &spill.blocks).skip(self.partitions.len());
            for bytes in blocks.step_by(PARTITIONS).map(read).chain([Ok(unspilled)]) {
                decode(&bytes?).for_each(|(relation, sign, row)| piece.push(relation, sign, row));
            }
        }
        Ok((piece.take_through(u64::MAX), self.partitions.is_empty()))
    }
}

fn partition<'a>(key: u64, effects: impl Iterator<Item = (usize, Sign, Row<'a>)>) -> Vec<Vec<u8>> {
    let mut partitions = vec![Vec::new(); PARTITIONS];
    for (relation, sign, row) in effects {
        let mut hasher = DefaultHasher::new();
        hasher.write_u64(key);
        hasher.write(row.as_bytes());
        let bytes = &mut partitions[hasher.finish() as usize % PARTITIONS];
        postcard::to_io(&(relation, sign, row.as_bytes().len()), &mut *bytes).expect("numbers can be encoded");
        bytes.extend_from_slice(row.as_bytes());
    }
    partitions
}

fn decode(mut bytes: &[u8]) -> impl Iterator<Item = (usize, Sign, Row<'_>)> {
    std::iter::from_fn(move || {
        let ((relation, sign, row), rest) =
            (!bytes.is_empty()).then(|| postcard::take_from_bytes(bytes))?.expect("an effect that a checksum has kept");
        bytes = rest;
        Some((relation, sign, Row::from_bytes(row)))
    })
}

fn read(block: &Block<()>) -> io::Result<Vec<u8>> {
    let payload = block.read()?;
    lz4::decompress_size_prepended(postcard::from_bytes(&payload).map_err(malformed)?).map_err(malformed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_that_share_a_partition_under_one_key_do_not_under_another() {
        let rows = Vec::from_iter((0..10_000).map(|number: i64| Row::encode([number.into()])));
        let first = partition(1, rows.iter().map(|row| (0, Sign::Insert, Row::from_bytes(row)))).swap_remove(0);
        assert!(partition(2, decode(&first)).iter().all(|part| 2 * part.len() < first.len()));
    }
}
