//! The spool: many queues of rows, each in the order of its cuts, that spill to disk beyond a shared budget of memory.
//!
//! A lagging tenant's backlog can be far larger than memory, but most of it is read at once. So a queue's newest entries
//! stay in memory until the spool is full, and are then appended as blocks to segment files that all queues share.
//! A segment is removed when its last block is dropped, and nothing here outlives the process.
//!
//! Once [`Spool::spill`] has caught up, at most `Limits::spool_bytes` are in memory, besides a few words for each
//! block. What was pushed in the last second or two may stay too, up to `Limits::spool_burst_bytes`, because a burst is
//! usually read at once.

mod reader;

use std::{
    collections::VecDeque,
    hash::Hash,
    io,
    sync::{Arc, Weak},
};

use bytes::{Buf, BufMut, Bytes};
use cutwater_history::{Burst, Entry, EntryId};
use cutwater_protocol::Cut;
use cutwater_rows::Changes;
use cutwater_runtime::{Disk, File, record};
use cutwater_topology::Limits;
use foldhash::fast::RandomState;
use indexmap::IndexMap;

pub(crate) use self::reader::SpoolReader;

/// An entry should end with the row that takes it to this size.
pub(crate) const ENTRY_BYTES: usize = cutwater_store::table::codec::PIECE_BYTES;
/// A block ends with the entry that takes it to this size. It is small, as a block is read whole for any entry of it.
const BLOCK_BYTES: usize = cutwater_runtime::kib(8);
/// How much is written at once, and how many times at most before the node attends to anything else.
pub(crate) const SPILL_BYTES: usize = cutwater_runtime::mib(1);
const MAX_WRITES: usize = 8;
const SEGMENT_BYTES: u64 = cutwater_runtime::mib(16) as u64;
const SUFFIX: &str = ".spool";

/// Removes the segments of an earlier run.
pub(crate) fn clear(disk: &dyn Disk) -> io::Result<()> {
    disk.list()?.iter().filter(|name| name.ends_with(SUFFIX)).try_for_each(|name| disk.remove(name))
}

pub(crate) struct Spool<K> {
    disk: Arc<dyn Disk>,
    /// What the names of its files start with.
    name: &'static str,
    limits: Limits,
    /// None is empty.
    queues: IndexMap<K, Queue, RandomState>,
    resident: usize,
    burst: Burst,
    /// The index of the queue to spill next. They spill round-robin, so that each has time to gather a worthwhile
    /// block.
    spilling: usize,
    /// What was in memory when `spill` last returned.
    last_resident: usize,
    /// The file that is being written, and its number.
    open: Weak<Segment>,
    last_number: u64,
}

#[derive(Clone, Default)]
struct Queue {
    /// The position of the last entry. Most readers are past it, and need not search.
    last: Option<EntryId>,
    blocks: VecDeque<Block>,
    tail: VecDeque<Entry>,
    resident: usize,
}

#[derive(Clone)]
struct Block {
    segment: Arc<Segment>,
    offset: u32,
    length: u32,
    /// The sum of its entries'.
    saved: usize,
    first: Cut,
    last: EntryId,
}

struct Segment {
    disk: Arc<dyn Disk>,
    name: String,
    file: Arc<dyn File>,
}

impl Drop for Segment {
    fn drop(&mut self) {
        if let Err(error) = self.disk.remove(&self.name) {
            tracing::warn!(file = self.name, %error, "an unused segment stays until the next start");
        }
    }
}

impl<K: Copy + Hash + Eq> Spool<K> {
    pub(crate) fn new(disk: Arc<dyn Disk>, name: &'static str, limits: Limits) -> Self {
        let (queues, burst, open) = Default::default();
        Spool { disk, name, limits, queues, resident: 0, burst, spilling: 0, last_resident: 0, open, last_number: 0 }
    }

    /// Whether more is in memory than should stay there.
    pub(crate) fn should_spill(&self) -> bool {
        self.burst.is_exceeded(self.resident, &self.limits)
    }

    /// A second has passed.
    pub(crate) fn age(&mut self) {
        self.burst.age();
    }

    /// Adds an entry, of the queue's last cut or a later one.
    pub(crate) fn push(&mut self, key: K, cut: Cut, rows: Changes) {
        let queue = self.queues.entry(key).or_default();
        let id = *queue.last.insert(EntryId::following(queue.last, cut));
        let weight = queue.tail.push_back_mut(Entry::whole(id, &rows)).weight();
        queue.resident += weight;
        self.resident += weight;
        self.burst.add(weight);
    }

    /// The first cut from `from` on that has an entry.
    pub(crate) fn next_cut(&self, key: K, from: Cut) -> io::Result<Option<Cut>> {
        let from = EntryId::start(from);
        let Some(queue) = self.reaching(key, from) else { return Ok(None) };
        Ok(match queue.blocks_from(from).next() {
            Some(block) if block.first >= from.cut => Some(block.first),
            Some(block) => block.read()?.find(|entry| entry.id >= from).map(|entry| entry.id.cut),
            None => queue.tail_from(from).next().map(|entry| entry.id.cut),
        })
    }

    /// The cut with which the entries from `from` on come to about this size as plain rows, if they do.
    pub(crate) fn cut_at_plain_size(&self, key: K, from: Cut, bytes: usize) -> Option<Cut> {
        let queue = self.queues.get(&key)?;
        let from = EntryId::start(from);
        let mut sum = 0;
        let blocks = queue.blocks_from(from).map(|block| (block.last, block.length as usize + block.saved));
        let mut sizes = blocks.chain(queue.tail_from(from).map(|entry| (entry.id, entry.weight() + entry.saved)));
        let full = sizes.find(|&(_, size)| {
            sum += size;
            sum >= bytes
        });
        full.map(|(id, _)| id.cut)
    }

    /// A reader of the entries of some cuts. It works on any thread, and is unaffected by later changes of the queue.
    pub(crate) fn reader(&self, key: K, from: Cut, through: Cut) -> SpoolReader {
        let mut reader = SpoolReader { from, through, ..SpoolReader::default() };
        if let Some(queue) = self.queues.get(&key) {
            let from = EntryId::start(from);
            reader.blocks.extend(queue.blocks_from(from).take_while(|block| block.first <= through).cloned());
            reader.tail.extend(queue.tail_from(from).take_while(|entry| entry.id.cut <= through).cloned());
        }
        reader
    }

    /// Drops the entries up to a cut, except those that share a block with later ones.
    /// Returns the last cut that lost any.
    pub(crate) fn drop_through(&mut self, key: K, cut: Cut) -> Option<Cut> {
        let queue = self.queues.get_mut(&key)?;
        let mut lost = None;
        while let Some(block) = queue.blocks.pop_front_if(|block| block.last.cut <= cut) {
            lost = Some(block.last.cut);
        }
        while let Some(entry) = queue.tail.pop_front_if(|entry| entry.id.cut <= cut) {
            queue.resident -= entry.weight();
            self.resident -= entry.weight();
            lost = Some(entry.id.cut);
        }
        if queue.blocks.is_empty() && queue.tail.is_empty() {
            self.queues.swap_remove(&key);
        }
        lost
    }

    /// Makes a new queue with the entries of another, whose bytes it shares.
    pub(crate) fn copy(&mut self, from: K, to: K) {
        if let Some(queue) = self.queues.get(&from).cloned() {
            self.resident += queue.resident;
            assert!(self.queues.insert(to, queue).is_none(), "a queue was copied over another");
        }
    }

    /// Drops a whole queue.
    pub(crate) fn remove(&mut self, key: K) {
        if let Some(queue) = self.queues.swap_remove(&key) {
            self.resident -= queue.resident;
        }
    }

    /// If too much is in memory, moves some of it to disk. Returns whether there is more to move.
    ///
    /// It writes on until it has made up for what was pushed since the last call, or a replay would outrun it.
    pub(crate) fn spill(&mut self) -> io::Result<bool> {
        for _ in 0..MAX_WRITES {
            if !self.should_spill() {
                break;
            }
            self.write_some()?;
            if self.resident < self.last_resident {
                break;
            }
        }
        self.last_resident = self.resident;
        Ok(self.should_spill())
    }

    /// Moves about [`SPILL_BYTES`] of the longer queues to disk.
    fn write_some(&mut self) -> io::Result<()> {
        let segment = self.open_segment()?;
        let mut out = Vec::new();
        let worthwhile = self.resident / self.queues.len();
        let queues = self.queues.values_mut().enumerate().skip(std::mem::take(&mut self.spilling));
        for (index, queue) in queues.filter(|(_, queue)| queue.resident >= worthwhile) {
            while !queue.tail.is_empty() && out.len() < SPILL_BYTES {
                self.resident -= queue.write_block(&segment, &mut out);
            }
            queue.tail.shrink_to(2 * queue.tail.len());
            if out.len() >= SPILL_BYTES {
                self.spilling = index + 1;
                break;
            }
        }
        segment.file.append(&out)
    }

    /// A queue, if it has an entry at or after a position.
    fn reaching(&self, key: K, from: EntryId) -> Option<&Queue> {
        self.queues.get(&key).filter(|queue| queue.last >= Some(from))
    }

    fn open_segment(&mut self) -> io::Result<Arc<Segment>> {
        if let Some(segment) = self.open.upgrade().filter(|segment| segment.file.size() < SEGMENT_BYTES) {
            return Ok(segment);
        }
        self.last_number += 1;
        let name = format!("{}-{}{SUFFIX}", self.name, self.last_number);
        let segment = Arc::new(Segment { file: self.disk.open(&name)?, disk: self.disk.clone(), name });
        self.open = Arc::downgrade(&segment);
        Ok(segment)
    }
}

impl Queue {
    fn blocks_from(&self, from: EntryId) -> impl Iterator<Item = &Block> {
        self.blocks.range(self.blocks.partition_point(|block| block.last < from)..)
    }

    fn tail_from(&self, from: EntryId) -> impl Iterator<Item = &Entry> {
        Entry::all_from(&self.tail, from)
    }

    /// Moves the oldest entries of the tail into `out`, which is to be appended to the segment.
    /// Returns the memory freed.
    fn write_block(&mut self, segment: &Arc<Segment>, out: &mut Vec<u8>) -> usize {
        let first = self.tail[0].id;
        let mut payload = Vec::new();
        let (mut freed, mut saved) = (0, 0);
        let mut last = first;
        while let Some(entry) = self.tail.pop_front_if(|_| payload.len() < BLOCK_BYTES) {
            payload.put_u64_le(entry.id.cut.0);
            payload.put_u32_le(entry.id.part);
            payload.put_u32_le(entry.saved.try_into().unwrap_or(u32::MAX));
            payload.put_u32_le(entry.bytes.len() as u32);
            payload.put_slice(&entry.bytes);
            last = entry.id;
            (freed, saved) = (freed + entry.weight(), saved + entry.saved);
        }
        let start = out.len();
        record::put(out, &payload);
        let [offset, length] = [segment.file.size() as usize + start, out.len() - start]
            .map(|bytes| bytes.try_into().expect("a segment is far below 4 GiB"));
        self.blocks.push_back(Block { segment: segment.clone(), offset, length, saved, first: first.cut, last });
        self.resident -= freed;
        freed
    }
}

impl Block {
    fn read(&self) -> io::Result<impl Iterator<Item = Entry> + use<>> {
        let mut rest: Bytes = record::read(&*self.segment.file, self.offset.into(), self.length as usize)?;
        Ok(std::iter::from_fn(move || {
            rest.has_remaining().then(|| {
                let id = EntryId { cut: Cut(rest.get_u64_le()), part: rest.get_u32_le() };
                let [saved, size] = [(); 2].map(|()| rest.get_u32_le() as usize);
                Entry { id, bytes: rest.split_to(size), is_continued: false, deleted_bytes: 0, saved }
            })
        }))
    }
}

#[cfg(test)]
mod tests;
