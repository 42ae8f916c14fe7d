//! The spool: many queues of rows, each in the order of its cuts, that spill to disk beyond a shared budget of memory.
//!
//! A lagging tenant's backlog, and every answer's history, can be far larger than memory, but most of it is read at
//! once or never. So a queue's newest entries stay in memory until the spool is full, and are then appended as blocks
//! to segment files that all queues share. A segment is removed when its last block is dropped. [`Spool::compact`]
//! moves the live blocks out of sparse segments, like the cleaner of a log-structured file system (Rosenblum and
//! Ousterhout, 1992), but nothing here outlives the process.
//!
//! Once [`Spool::spill`] has caught up, at most `Limits::spool_bytes` are in memory, besides a few words for each
//! block. What was pushed in the last second or two may stay too, up to `Limits::spool_burst_bytes`, because a burst is
//! usually read at once.

mod reader;

use std::{
    collections::{BTreeMap, VecDeque},
    hash::Hash,
    io,
    sync::{Arc, Weak},
};

use bytes::{Buf, BufMut, Bytes};
use cutwater_protocol::Cut;
use cutwater_rows::Changes;
use cutwater_runtime::{Disk, File, record};
use cutwater_topology::Limits;
use foldhash::fast::RandomState;
use indexmap::IndexMap;

pub(crate) use self::reader::SpoolReader;

/// An entry should end with the row that takes it to this size.
pub(crate) const ENTRY_BYTES: usize = cutwater_store::table::codec::PIECE_BYTES;
/// A longer list is split into entries of half this size, but never within a chunk.
const UNSPLIT_BYTES: usize = cutwater_runtime::kib(48);
/// What an entry in memory counts for beyond its rows: its slot, its buffer's header, and the slack of both.
const OVERHEAD_BYTES: usize = 192;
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

/// An entry's position in its queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SpoolEntryId {
    pub(crate) cut: Cut,
    part: u32,
}

impl SpoolEntryId {
    /// The position of a cut's first entry.
    pub(crate) fn start(cut: Cut) -> SpoolEntryId {
        SpoolEntryId { cut, part: 0 }
    }

    /// The position of the same cut's next entry.
    pub(crate) fn next(self) -> SpoolEntryId {
        SpoolEntryId { part: self.part + 1, ..self }
    }
}

/// A list of rows, or some of one.
#[derive(Clone)]
pub(crate) struct Entry {
    pub(crate) id: SpoolEntryId,
    pub(crate) bytes: Bytes,
    /// Whether the next entry has more of the list.
    pub(crate) is_continued: bool,
    /// In the last entry of a list, by how much the list is smaller than its plain rows.
    saved: usize,
}

impl Entry {
    fn weight(&self) -> usize {
        OVERHEAD_BYTES + self.bytes.len()
    }
}

pub(crate) struct Spool<K> {
    disk: Arc<dyn Disk>,
    /// What the names of its files start with.
    name: &'static str,
    limits: Limits,
    /// None is empty.
    queues: IndexMap<K, Queue, RandomState>,
    resident: usize,
    /// How much has been pushed since the last call of [`Spool::age`], and between the two before.
    recent: [usize; 2],
    /// The size of all queues' blocks.
    stored: usize,
    /// The index of the queue to spill next. They spill round-robin, so that each has time to gather a worthwhile
    /// block.
    spilling: usize,
    /// What was in memory when `spill` last returned.
    last_resident: usize,
    /// Its files, by their numbers. The last is being written.
    segments: BTreeMap<u64, Weak<Segment>>,
    last_number: u64,
}

#[derive(Clone, Default)]
struct Queue {
    /// The position of the last entry. Most readers are past it, and need not search.
    last: Option<SpoolEntryId>,
    blocks: VecDeque<Block>,
    tail: VecDeque<Entry>,
    resident: usize,
    stored: usize,
}

#[derive(Clone)]
struct Block {
    segment: Arc<Segment>,
    offset: u32,
    length: u32,
    /// The sum of its entries'.
    saved: usize,
    first: Cut,
    last: SpoolEntryId,
}

struct Segment {
    disk: Arc<dyn Disk>,
    number: u64,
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
        let (queues, segments) = Default::default();
        Spool {
            disk,
            name,
            limits,
            queues,
            resident: 0,
            recent: [0; 2],
            stored: 0,
            spilling: 0,
            last_resident: 0,
            segments,
            last_number: 0,
        }
    }

    /// How many bytes all queues have, in memory and on disk.
    pub(crate) fn size(&self) -> usize {
        self.resident + self.stored
    }

    /// The same for one queue.
    pub(crate) fn size_of(&self, key: K) -> usize {
        self.queues.get(&key).map_or(0, |queue| queue.resident + queue.stored)
    }

    /// How many bytes are in memory.
    pub(crate) fn resident(&self) -> usize {
        self.resident
    }

    /// Whether more is in memory than should stay there.
    pub(crate) fn should_spill(&self) -> bool {
        let Limits { spool_bytes, spool_burst_bytes, .. } = self.limits;
        self.resident > spool_bytes + spool_burst_bytes.min(self.recent.iter().sum())
    }

    /// A second has passed.
    pub(crate) fn age(&mut self) {
        self.recent = [0, self.recent[0]];
    }

    /// Whether most of its files' bytes are of blocks that have been dropped.
    pub(crate) fn should_compact(&self) -> bool {
        let on_disk: u64 = self.segments.values().filter_map(Weak::upgrade).map(|segment| segment.file.size()).sum();
        on_disk > 2 * self.stored as u64 + SEGMENT_BYTES
    }

    /// Adds an entry, of the queue's last cut or a later one.
    pub(crate) fn push(&mut self, key: K, cut: Cut, rows: Changes) {
        self.push_bytes(key, cut, rows.bytes().clone(), Some(&rows));
    }

    /// The same, but split into several entries if it is long, so that a reader can hold a part of it, or of one row.
    pub(crate) fn push_split(&mut self, key: K, cut: Cut, rows: Changes) {
        if rows.bytes().len() <= UNSPLIT_BYTES {
            return self.push(key, cut, rows);
        }
        // The parts are copied, or the last one in memory would keep the whole buffer alive.
        let mut parts = rows.parts(UNSPLIT_BYTES / 2).into_iter().peekable();
        while let Some(part) = parts.next() {
            self.push_bytes(key, cut, Bytes::copy_from_slice(part), parts.peek().is_none().then_some(&rows));
        }
    }

    /// Adds some bytes of a list, which is given if they end it.
    fn push_bytes(&mut self, key: K, cut: Cut, bytes: Bytes, ended: Option<&Changes>) {
        let (is_continued, saved) = (ended.is_none(), ended.map_or(0, |rows| rows.size() - rows.bytes().len()));
        let queue = self.queues.entry(key).or_default();
        let last = queue.last;
        assert!(last.is_none_or(|last| last.cut <= cut), "rows of cut {cut} after those of a later one");
        let id = last.filter(|last| last.cut == cut).map_or(SpoolEntryId::start(cut), SpoolEntryId::next);
        let weight = queue.tail.push_back_mut(Entry { id, bytes, is_continued, saved }).weight();
        queue.resident += weight;
        self.resident += weight;
        self.recent[0] += weight;
        queue.last = Some(id);
    }

    /// The cut of a queue's last entry.
    pub(crate) fn end(&self, key: K) -> Option<Cut> {
        Some(self.queues.get(&key)?.last?.cut)
    }

    /// The first entry at or after a position.
    pub(crate) fn next(&self, key: K, from: SpoolEntryId) -> io::Result<Option<Entry>> {
        let Some(queue) = self.reaching(key, from) else { return Ok(None) };
        match queue.blocks_from(from).next() {
            Some(block) => Ok(block.read()?.find(|entry| entry.id >= from)),
            None => Ok(queue.tail_from(from).next().cloned()),
        }
    }

    /// The first cut from `from` on that has an entry.
    pub(crate) fn next_cut(&self, key: K, from: Cut) -> io::Result<Option<Cut>> {
        let from = SpoolEntryId::start(from);
        let Some(queue) = self.reaching(key, from) else { return Ok(None) };
        Ok(match queue.blocks_from(from).next() {
            Some(block) if block.first >= from.cut => Some(block.first),
            Some(block) => block.read()?.find(|entry| entry.id >= from).map(|entry| entry.id.cut),
            None => queue.tail_from(from).next().map(|entry| entry.id.cut),
        })
    }

    /// The last cut up to `through` that has an entry.
    pub(crate) fn last_cut(&self, key: K, through: Cut) -> io::Result<Option<Cut>> {
        let Some(queue) = self.queues.get(&key) else { return Ok(None) };
        let in_tail = queue.tail.iter().map(|entry| entry.id.cut).rfind(|&cut| cut <= through);
        match queue.blocks.iter().rfind(|block| block.first <= through).filter(|_| in_tail.is_none()) {
            Some(block) => Ok(block.read()?.map(|entry| entry.id.cut).take_while(|&cut| cut <= through).last()),
            None => Ok(in_tail),
        }
    }

    /// How many bytes [`Spool::drop_through`] would free.
    pub(crate) fn size_through(&self, key: K, cut: Cut) -> usize {
        let Some(queue) = self.queues.get(&key) else { return 0 };
        let blocks = queue.blocks.iter().map(|block| (block.last, block.length as usize));
        let sizes = blocks.chain(queue.tail.iter().map(|entry| (entry.id, entry.weight())));
        sizes.take_while(|(id, _)| id.cut <= cut).map(|(_, size)| size).sum()
    }

    /// The cut with which the entries from `from` on come to about this size, if they do.
    pub(crate) fn cut_at_size(&self, key: K, from: Cut, bytes: usize) -> Option<Cut> {
        self.cut_at(key, from, bytes, |stored, _| stored)
    }

    /// The same by their size as plain rows, which is what the work of reading them goes by.
    pub(crate) fn cut_at_plain_size(&self, key: K, from: Cut, bytes: usize) -> Option<Cut> {
        self.cut_at(key, from, bytes, |stored, saved| stored + saved)
    }

    fn cut_at(&self, key: K, from: Cut, bytes: usize, size: fn(usize, usize) -> usize) -> Option<Cut> {
        let queue = self.queues.get(&key)?;
        let from = SpoolEntryId::start(from);
        let mut sum = 0;
        let blocks = queue.blocks_from(from).map(|block| (block.last, size(block.length as usize, block.saved)));
        let mut sizes = blocks.chain(queue.tail_from(from).map(|entry| (entry.id, size(entry.weight(), entry.saved))));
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
            let from = SpoolEntryId::start(from);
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
            queue.stored -= block.length as usize;
            self.stored -= block.length as usize;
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
            self.stored += queue.stored;
            assert!(self.queues.insert(to, queue).is_none(), "a queue was copied over another");
        }
    }

    /// Drops a whole queue.
    pub(crate) fn remove(&mut self, key: K) {
        if let Some(queue) = self.queues.swap_remove(&key) {
            self.resident -= queue.resident;
            self.stored -= queue.stored;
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
        self.stored += out.len();
        segment.file.append(&out)
    }

    /// Frees the emptiest segments by moving the blocks that are left in them, of at most `free` bytes. Returns false
    /// if there is none to free that is at least half empty.
    pub(crate) fn compact(&mut self, free: usize) -> io::Result<bool> {
        let mut left = BTreeMap::<u64, usize>::new();
        for block in self.queues.values().flat_map(|queue| &queue.blocks) {
            *left.entry(block.segment.number).or_default() += block.length as usize;
        }
        left.retain(|&number, &mut bytes| number != self.last_number && bytes as u64 <= SEGMENT_BYTES / 2);
        let mut emptiest = Vec::from_iter(left.into_iter().map(|(number, bytes)| (bytes, number)));
        emptiest.sort_unstable();
        let (mut victims, mut moved) = (Vec::new(), 0);
        for (bytes, number) in emptiest {
            if moved < SPILL_BYTES && moved + bytes <= free {
                moved += bytes;
                victims.push(number);
            }
        }
        if victims.is_empty() {
            return Ok(false);
        }
        let (segment, mut out) = (self.open_segment()?, Vec::with_capacity(moved));
        let blocks = self.queues.values_mut().flat_map(|queue| &mut queue.blocks);
        for block in blocks.filter(|block| victims.contains(&block.segment.number)) {
            let record = block.segment.file.read(block.offset.into(), block.length as usize)?;
            block.offset = segment.file.size() as u32 + out.len() as u32;
            block.segment = segment.clone();
            out.put(record);
        }
        segment.file.append(&out)?;
        Ok(true)
    }

    /// A queue, if it has an entry at or after a position.
    fn reaching(&self, key: K, from: SpoolEntryId) -> Option<&Queue> {
        self.queues.get(&key).filter(|queue| queue.last >= Some(from))
    }

    fn open_segment(&mut self) -> io::Result<Arc<Segment>> {
        let last = self.segments.get(&self.last_number).and_then(Weak::upgrade);
        if let Some(segment) = last.filter(|segment| segment.file.size() < SEGMENT_BYTES) {
            return Ok(segment);
        }
        self.last_number += 1;
        let number = self.last_number;
        let name = format!("{}-{number}{SUFFIX}", self.name);
        let segment = Arc::new(Segment { file: self.disk.open(&name)?, disk: self.disk.clone(), number, name });
        self.segments.retain(|_, segment| segment.strong_count() > 0);
        self.segments.insert(number, Arc::downgrade(&segment));
        Ok(segment)
    }
}

impl Queue {
    fn blocks_from(&self, from: SpoolEntryId) -> impl Iterator<Item = &Block> {
        self.blocks.range(self.blocks.partition_point(|block| block.last < from)..)
    }

    fn tail_from(&self, from: SpoolEntryId) -> impl Iterator<Item = &Entry> {
        // As a rule only the newest entry is wanted, and a search would pass through cold memory.
        let start = match self.tail.iter().rev().take(2).position(|entry| entry.id < from) {
            Some(wanted) => self.tail.len() - wanted,
            None => self.tail.partition_point(|entry| entry.id < from),
        };
        self.tail.range(start..)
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
            payload.put_u8(entry.is_continued.into());
            payload.put_u32_le(entry.saved.try_into().unwrap_or(u32::MAX));
            payload.put_u32_le(entry.bytes.len() as u32);
            payload.put_slice(&entry.bytes);
            last = entry.id;
            (freed, saved) = (freed + entry.weight(), saved + entry.saved);
        }
        let start = out.len();
        record::put(out, &payload);
        let offset = segment.file.size() as u32 + start as u32;
        let length = (out.len() - start) as u32;
        self.blocks.push_back(Block { segment: segment.clone(), offset, length, saved, first: first.cut, last });
        self.stored += length as usize;
        self.resident -= freed;
        freed
    }
}

impl Block {
    fn read(&self) -> io::Result<impl Iterator<Item = Entry> + use<>> {
        let mut rest: Bytes = record::read(&*self.segment.file, self.offset.into(), self.length as usize)?;
        Ok(std::iter::from_fn(move || {
            rest.has_remaining().then(|| {
                let id = SpoolEntryId { cut: Cut(rest.get_u64_le()), part: rest.get_u32_le() };
                let (is_continued, [saved, size]) = (rest.get_u8() != 0, [(); 2].map(|()| rest.get_u32_le() as usize));
                Entry { id, bytes: rest.split_to(size), is_continued, saved }
            })
        }))
    }
}

#[cfg(test)]
mod tests;
