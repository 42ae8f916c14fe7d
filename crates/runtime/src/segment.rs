//! A sequence of checksummed blocks in segment files, which grows at its end and is trimmed at its start.
//!
//! This is the layout of a partition in Kafka: only the last file is appended to, and space is freed by removing whole
//! files. A block is one [`record`], and the index in memory has a header for each. A log's archive and a stream's deltas
//! are stored so. What a header says, how files are named and whether they are synced is up to those.
//!
//! A [`Block`] keeps its file open, so it can be read on any thread, even after its segment has been removed.

use std::{collections::VecDeque, io, sync::Arc};

use bytes::Bytes;
use serde::Serialize;

use crate::{Disk, File, record, record::Scan};

/// A segment is closed once it has this size.
const SEGMENT_BYTES: u64 = crate::mib(64) as u64;

/// Where a record lies in a file, and what its owner keeps in memory about it.
#[derive(Clone)]
pub struct Block<Header> {
    /// What the owner keeps in memory.
    pub header: Header,
    file: Arc<dyn File>,
    offset: u64,
    length: usize,
}

impl<Header> Block<Header> {
    /// Appends a value to a file as one record. The header is not written.
    pub fn write(file: &Arc<dyn File>, header: Header, value: &impl Serialize) -> io::Result<Self> {
        let (mut bytes, offset) = (Vec::new(), file.size());
        record::put_value(&mut bytes, value);
        file.append(&bytes)?;
        Ok(Block { header, file: file.clone(), offset, length: bytes.len() })
    }

    /// The record of this length that a file has at an offset.
    pub fn at(file: &Arc<dyn File>, header: Header, offset: u64, length: usize) -> Self {
        Block { header, file: file.clone(), offset, length }
    }

    /// The encoding of its value, once that has passed the checksum.
    pub fn read(&self) -> io::Result<Bytes> {
        record::read(&*self.file, self.offset, self.length)
    }

    /// The encodings of its values, of which it has several once it has [absorbed](Block::absorb) others.
    pub fn read_all(&self) -> io::Result<Vec<Bytes>> {
        let (mut rest, mut payloads) = (self.file.read(self.offset, self.length)?, Vec::new());
        while !rest.is_empty() {
            let length = record::check(&rest, record::MAX_BYTES)?.ok_or(record::Corruption::Torn)?;
            payloads.push(rest.split_to(length).slice(record::HEADER_BYTES..));
        }
        Ok(payloads)
    }

    /// Takes in the block that follows it in its file, if their headers `join`. Otherwise gives that back. So many small records need
    /// little memory.
    pub fn absorb(
        &mut self,
        next: Block<Header>,
        join: fn(&Header, &Header) -> Option<Header>,
    ) -> Option<Block<Header>> {
        let follows = Arc::ptr_eq(&self.file, &next.file) && self.end() == next.offset;
        let Some(header) = join(&self.header, &next.header).filter(|_| follows) else { return Some(next) };
        (self.header, self.length) = (header, self.length + next.length);
        None
    }

    /// The same block with another header.
    pub fn with_header<Other>(self, header: Other) -> Block<Other> {
        Block { header, file: self.file, offset: self.offset, length: self.length }
    }

    /// Its size on disk.
    pub fn size(&self) -> usize {
        self.length
    }

    /// The offset at which it ends.
    pub fn end(&self) -> u64 {
        self.offset + self.length as u64
    }

    /// The file that holds it.
    pub fn file(&self) -> &Arc<dyn File> {
        &self.file
    }
}

/// The blocks of a file, each with its payload. Nothing is of use after the first error: see [`Scan::next_payload`].
pub fn scan(file: &Arc<dyn File>) -> impl Iterator<Item = io::Result<(Block<()>, Bytes)>> {
    scan_from(file, 0)
}

/// The same, from the block at an offset on.
pub fn scan_from(file: &Arc<dyn File>, offset: u64) -> impl Iterator<Item = io::Result<(Block<()>, Bytes)>> {
    let mut scan = Scan::starting_at(&**file, offset);
    std::iter::from_fn(move || {
        let offset = scan.offset();
        let payload = scan.next_payload().transpose()?;
        let length = (scan.offset() - offset) as usize;
        Some(payload.map(|payload| (Block { header: (), file: file.clone(), offset, length }, payload)))
    })
}

/// The segment files of one sequence of blocks, and its index.
pub struct Segments<Header> {
    disk: Arc<dyn Disk>,
    blocks: VecDeque<Block<Header>>,
    segments: VecDeque<Segment>,
    /// The last segment's file, unless it has been closed.
    open: Option<Arc<dyn File>>,
}

struct Segment {
    name: String,
    /// How many of its blocks have not been trimmed.
    blocks: usize,
}

impl<Header> Segments<Header> {
    /// A sequence without blocks.
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Segments { disk, blocks: VecDeque::new(), segments: VecDeque::new(), open: None }
    }

    /// Takes over a file from before a restart as the next segment, and truncates it after the given blocks of its
    /// [`scan`]. If there are none, it removes the file.
    pub fn recover(&mut self, name: String, blocks: Vec<Block<Header>>) -> io::Result<()> {
        let Some(last) = blocks.last() else { return self.disk.remove(&name) };
        last.file.truncate(last.end())?;
        self.segments.push_back(Segment { name, blocks: blocks.len() });
        self.blocks.extend(blocks);
        Ok(())
    }

    /// Whether it has so `many` segments, and both the last and the file of these blocks are `small`.
    pub fn should_join(&self, blocks: &[Block<Header>], many: usize, small: u64) -> bool {
        let is_small = |last: Option<&Block<Header>>| last.is_some_and(|last| last.end() < small);
        self.segments.len() >= many && is_small(self.blocks.back()) && is_small(blocks.last())
    }

    /// Moves the blocks of a file from before a restart durably to the end of the last segment, and removes the file. There must
    /// be a last segment, and it is synced first, so that nothing which was truncated from it comes back among them.
    pub fn recover_into_last(&mut self, name: &str, blocks: Vec<Block<Header>>) -> io::Result<()> {
        let file = self.blocks.back().expect("a segment to add to").file.clone();
        file.sync()?;
        for Block { header, file: from, offset, length } in blocks {
            let moved = Block { header, file: file.clone(), offset: file.size(), length };
            file.append(&from.read(offset, length)?)?;
            self.segments.back_mut().expect("a segment to add to").blocks += 1;
            self.blocks.push_back(moved);
        }
        file.sync()?;
        self.disk.remove(name)
    }

    /// Has the next block go on in the last segment that was recovered, unless that is full. The caller syncs it first.
    pub fn reopen(&mut self) {
        self.open = self.blocks.back().map(|last| last.file.clone());
        self.close_if_full();
    }

    /// The blocks, in order.
    pub fn blocks(&self) -> &VecDeque<Block<Header>> {
        &self.blocks
    }

    /// The name of each segment, and its blocks.
    pub fn iter(&self) -> impl Iterator<Item = (&str, impl DoubleEndedIterator<Item = &Block<Header>>)> {
        self.segments.iter().scan(0, |end, Segment { name, blocks }| {
            *end += blocks;
            Some((&**name, self.blocks.range(*end - blocks..*end)))
        })
    }

    /// Appends a value as a block. If no segment is open, it starts one with the given name.
    pub fn append(
        &mut self,
        name: impl FnOnce() -> String,
        header: Header,
        value: &impl Serialize,
    ) -> io::Result<&Block<Header>> {
        let file = match &self.open {
            Some(file) => file,
            None => {
                let name = name();
                let file = self.open.insert(self.disk.create(&name)?);
                self.segments.push_back(Segment { name, blocks: 0 });
                file
            }
        };
        let block = Block::write(file, header, value)?;
        self.segments.back_mut().expect("an open segment").blocks += 1;
        Ok(self.blocks.push_back_mut(block))
    }

    /// Has the last block but one [absorb](Block::absorb) the last.
    pub fn join_last(&mut self, join: fn(&Header, &Header) -> Option<Header>) {
        let Some(segment) = self.segments.back_mut().filter(|segment| segment.blocks > 1) else { return };
        let last = self.blocks.pop_back().expect("two blocks");
        match self.blocks.back_mut().expect("two blocks").absorb(last, join) {
            Some(last) => self.blocks.push_back(last),
            None => segment.blocks -= 1,
        }
    }

    /// Has the next block start a new segment.
    pub fn close(&mut self) {
        self.open = None;
    }

    /// The same, if the open segment is full. Call it wherever a segment may end.
    pub fn close_if_full(&mut self) {
        self.close_if_at_least(SEGMENT_BYTES);
    }

    /// The same, if the open segment has so many bytes.
    pub fn close_if_at_least(&mut self, bytes: u64) {
        self.open.take_if(|file| file.size() >= bytes);
    }

    /// Forgets blocks from the start for as long as they are obsolete, and removes the closed segments that have no others.
    pub fn trim(&mut self, is_obsolete: impl Fn(&Header) -> bool) -> io::Result<()> {
        loop {
            let is_open = self.open.is_some() && self.segments.len() == 1;
            let Some(first) = self.segments.front_mut() else { return Ok(()) };
            while first.blocks > 0 && self.blocks.pop_front_if(|block| is_obsolete(&block.header)).is_some() {
                first.blocks -= 1;
            }
            if first.blocks > 0 || is_open {
                return Ok(());
            }
            self.disk.remove(&first.name)?;
            self.segments.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::simulated::SimulatedDisk;

    /// Blocks numbered from 0, each of which holds its number, in segments of these lengths. The last is left open.
    fn segments(lengths: &[u8]) -> (Arc<dyn Disk>, Segments<u8>) {
        let disk: Arc<dyn Disk> = Arc::new(SimulatedDisk::new(0));
        let (mut segments, mut numbers) = (Segments::new(disk.clone()), 0..);
        for &length in lengths {
            segments.close();
            for number in numbers.by_ref().take(length.into()) {
                segments.append(|| number.to_string(), number, &number).unwrap();
            }
        }
        (disk, segments)
    }

    fn values(segments: &Segments<u8>) -> Vec<u8> {
        segments.blocks().iter().map(|block| block.read().unwrap()[0]).collect()
    }

    #[test]
    fn a_segment_is_removed_once_it_is_closed_and_all_its_blocks_are_trimmed() {
        let (disk, mut segments) = segments(&[2, 2, 1]);
        let first = segments.blocks()[0].clone();
        segments.trim(|&number| number < 3).unwrap();
        assert_eq!((values(&segments), disk.list().unwrap()), (vec![3, 4], vec!["2".into(), "4".into()]));
        assert_eq!(first.read().unwrap()[..], [0]);

        segments.trim(|_| true).unwrap();
        segments.append(|| panic!("a segment is open"), 5, &5_u8).unwrap();
        assert_eq!((values(&segments), disk.list().unwrap()), (vec![5], vec!["4".into()]));

        segments.close();
        segments.trim(|_| true).unwrap();
        assert!(disk.list().unwrap().is_empty());
    }

    #[test]
    fn recovery_truncates_a_torn_segment_and_removes_one_without_a_valid_block() {
        let (disk, written) = segments(&[3, 1]);
        for torn in written.blocks().range(2..) {
            torn.file().truncate(torn.end() - 1).unwrap();
        }
        let mut recovered = Segments::new(disk.clone());
        for name in disk.list().unwrap() {
            let file = disk.open(&name).unwrap();
            let blocks = scan(&file).map_while(Result::ok).map(|(block, payload)| block.with_header(payload[0]));
            recovered.recover(name, blocks.collect()).unwrap();
        }
        assert_eq!((values(&recovered), disk.list().unwrap()), (vec![0, 1], vec!["0".into()]));
        assert_eq!(disk.open("0").unwrap().size(), written.blocks()[1].end());
    }
}
