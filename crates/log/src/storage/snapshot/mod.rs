//! A log's state in a file: its snapshot, at which its entries begin, or a later [checkpoint](Checkpoint).
//!
//! Each record of the file is one [page](pages). A file counts only if it is whole, and so are the rows that it names. So a snapshot
//! that is being written needs no other name. One that is whole and valid is removed only for a later one. That holds for one
//! [of an earlier format](unpaged) too, so an upgrade rewrites nothing.

mod checkpoint;
mod pages;
mod remains;
#[cfg(test)]
mod tests;
mod unpaged;

use std::{
    io,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use cutwater_runtime::{File, record};
use cutwater_topology::FORMAT;
use serde::{Deserialize, Serialize};

pub(super) use self::checkpoint::KIND as CHECKPOINT_KIND;
pub(crate) use self::{
    checkpoint::Checkpoint,
    pages::{Anchor, Assembler, Image, Loaded, Page},
    remains::Remains,
    unpaged::read_unpaged,
};
use super::{LogFiles, RowFile, is_damage, malformed};
use crate::heap::{Heap, Hidden, RUN_BYTES, SavedSegment, Segment, Suspects};

pub(super) const KIND: &str = "state";
/// A file is synced after each so many bytes, since the write-ahead log's fsync waits behind whatever is being synced.
const SYNC_BYTES: u64 = cutwater_runtime::mib(8) as u64;
/// No segment has so many blocks, not even one that is oversized.
const BLOCK_NUMBERS: u64 = 1 << 24;
/// That of version 0.6.0, the only one that has written oversized segments.
const FORMAT_OF_OVERSIZED_SEGMENTS: u32 = 10;

/// A state's file, open.
#[derive(Clone)]
pub(crate) struct Snapshot {
    files: LogFiles,
    name: String,
    file: Arc<dyn File>,
    /// Known once it has been written or read.
    known: Arc<OnceLock<Known>>,
}

#[derive(Clone)]
struct Known {
    plain_size: u64,
    row_files: Vec<Arc<RowFile>>,
}

/// A record of a snapshot in its portable form, on its way to another replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SnapshotChunk {
    /// The first is 0. The others mean something only to the sender.
    pub(crate) number: u64,
    pub(crate) next: Option<u64>,
    pub(crate) bytes: Bytes,
}

impl Snapshot {
    /// An empty file for the state at an index. The nonce keeps one that is being made from one that is being fetched.
    pub(crate) fn create(files: &LogFiles, index: u64, nonce: u64) -> io::Result<Snapshot> {
        let name = files.name(index, &format!("{nonce:016x}.{KIND}"));
        files.disk.create(&name)?;
        Snapshot::open(files, name)
    }

    fn open(files: &LogFiles, name: String) -> io::Result<Snapshot> {
        Ok(Snapshot { files: files.clone(), file: files.disk.open(&name)?, name, known: Arc::default() })
    }

    /// The latest whole snapshot on the disk, made durable, and its state without a source's rows. Later ones are set aside, and
    /// earlier ones removed. If that
    /// one cannot be decoded, this fails and removes neither it nor an earlier one.
    pub(crate) fn recover(files: &LogFiles) -> io::Result<Option<(Snapshot, crate::machine::State)>> {
        let mut latest = None;
        for name in files.list(KIND)?.into_iter().rev() {
            let snapshot = Snapshot::open(files, name)?;
            if latest.is_none() {
                match snapshot.read(None) {
                    Ok(Loaded { state, .. }) => {
                        snapshot.sync()?;
                        latest = Some((snapshot, state));
                        continue;
                    }
                    Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                        tracing::warn!("{} is of no use: {error}", snapshot.name);
                        files.set_aside(&snapshot.name)?;
                        continue;
                    }
                    Err(error) => return Err(error),
                }
            }
            snapshot.remove()?;
        }
        Ok(latest)
    }

    pub(crate) fn size(&self) -> u64 {
        self.file.size()
    }

    /// The size of its state and its rows when they are not compressed, by which the work of reading or writing it goes.
    pub(crate) fn plain_size(&self) -> u64 {
        self.known.get().expect("a log's snapshot has been written or read").plain_size
    }

    /// Whether it names rows in the heap's files.
    pub(super) fn shares_rows(&self) -> bool {
        self.known.get().is_some_and(|known| !known.row_files.is_empty())
    }

    /// Fills an empty file with a state that has no source's rows, and makes it durable. It fails with `StorageFull` rather than
    /// take the last of the disk.
    pub(crate) fn write_if_room(&self, format: u32, image: Image) -> io::Result<()> {
        let (pages, segments) = image.into_parts(format);
        assert!(segments.is_empty(), "a source's snapshot is made from a checkpoint");
        self.write_pages(pages, Vec::new())?;
        // Other files' names may be lost with a failed sync, so that must not pass for a mere lack of room.
        self.sync().map_err(io::Error::other)
    }

    fn write_pages(&self, pages: Vec<Page>, row_files: Vec<Arc<RowFile>>) -> io::Result<()> {
        let Page::Begin(.., outline) = &pages[0] else { panic!("a state's first page") };
        self.known.get_or_init(|| Known { plain_size: outline.plain_size(), row_files });
        let pages = Vec::from_iter(pages.into_iter().chain([Page::End]).map(|page| page.encode()));
        self.files.disk.check_room_to_compact(pages.iter().map(|page| page.len() as u64).sum())?;
        for page in pages {
            let before = self.size();
            self.append(&page)?;
            if before / SYNC_BYTES < self.size() / SYNC_BYTES {
                self.file.sync()?;
            }
        }
        Ok(())
    }

    /// Its state, with a source's rows in this empty heap. Without one they are only checked. Fails with `InvalidData` only if a
    /// file is corrupt, cut off or missing. A checkpoint is removed if it [is damaged](is_damage), as the log can do without it.
    pub(crate) fn read(&self, heap: Option<Heap>) -> io::Result<Loaded> {
        let read = self.read_records(heap);
        if let Err(error) = &read
            && is_damage(error)
            && self.name.ends_with(CHECKPOINT_KIND)
        {
            tracing::warn!("{} is of no use: {error}", self.name);
            self.files.disk.remove(&self.name)?;
        }
        read
    }

    /// The same for a replica that is to go on from it, which [notes](LogFiles::note_suspects) any suspect rows.
    pub(crate) fn load(&self, heap: Heap) -> io::Result<Loaded> {
        let loaded = self.read(Some(heap))?;
        if let Some(table) = loaded.state.table().filter(|_| !loaded.suspects.is_empty()) {
            self.files.note_suspects(&loaded.suspects, table)?;
        }
        Ok(loaded)
    }

    /// Its state, with any rows that have to move in a scratch heap. No file is changed.
    pub(crate) fn inspect(&self) -> io::Result<Loaded> {
        self.read_records(Some(Heap::scratch(self.files.clone())))
    }

    /// Whether it has an oversized segment.
    pub(crate) fn is_suspect(&self) -> io::Result<bool> {
        let mut records = self.records_from(0);
        let first = records.next()?;
        if !Page::is_begin(&first)
            || !matches!(Page::decode(&self.name, &first)?, Page::Begin(_, FORMAT_OF_OVERSIZED_SEGMENTS, _))
            || !matches!(Page::decode(&self.name, &records.next()?)?, Page::Manifest(_))
        {
            return Ok(false);
        }
        self.segments_among(records).try_fold(false, |has, saved| Ok(has | saved?.is_oversized()))
    }

    fn segments_among(&self, mut records: Records<'_>) -> impl Iterator<Item = io::Result<SavedSegment>> {
        let pages = std::iter::repeat_with(move || Page::decode(&self.name, &records.next()?));
        pages.take_while(|page| !matches!(page, Ok(Page::End))).filter_map(|page| match page {
            Ok(Page::Segment(saved)) => Some(Ok(saved)),
            other => other.err().map(Err),
        })
    }

    fn read_records(&self, heap: Option<Heap>) -> io::Result<Loaded> {
        let mut records = self.records_from(0);
        let first = records.next()?;
        if !Page::is_begin(&first) {
            return self.read_unpaged(heap);
        }
        let Page::Begin(.., outline) = Page::decode(&self.name, &first)? else { panic!("a state's first page") };
        let mut known = Known { plain_size: outline.plain_size(), row_files: Vec::new() };
        let mut assembler = Assembler::new(&self.name, outline, heap);
        loop {
            match Page::decode(&self.name, &records.next()?)? {
                Page::Manifest(it) => known.row_files.extend(it.row_files.iter().map(|&id| self.files.row_file(id))),
                Page::End => return assembler.finish().inspect(|_| _ = self.known.set(known)),
                page => assembler.take(page, Some(&self.files))?,
            }
        }
    }

    fn read_unpaged(&self, heap: Option<Heap>) -> io::Result<Loaded> {
        let (mut records, mut value) = (self.records_from(0), Vec::with_capacity(self.size() as usize));
        while records.offset < self.size() {
            value.extend_from_slice(&records.next()?);
        }
        // Format 3 could end in a full record, so such a file is taken for cut off only if it does not decode.
        if self.size().is_multiple_of(unpaged::RECORD_BYTES) && unpaged::decode(value.clone()).is_err() {
            return Err(malformed("a snapshot that is cut off"));
        }
        let (state, plain_size) = read_unpaged(&self.name, value, heap)?;
        self.known.get_or_init(|| Known { plain_size, row_files: Vec::new() });
        Ok(Loaded { state, anchors: Vec::new(), suspects: Suspects::default() })
    }

    /// A chunk's number is the offset of a record, and a block of the segment that this names.
    pub(crate) fn chunk(&self, number: u64) -> io::Result<SnapshotChunk> {
        let is_paged = Page::is_begin(&self.file.read(record::HEADER_BYTES as u64, 2)?);
        let number_of = |offset: u64, block: usize| {
            assert!((block as u64) < BLOCK_NUMBERS, "a chunk's number would be one of another record");
            offset.strict_mul(BLOCK_NUMBERS) + block as u64
        };
        let mut records = self.records_from(number / BLOCK_NUMBERS);
        loop {
            let (offset, bytes) = (records.offset, records.next()?);
            let next = (records.offset < self.size()).then(|| number_of(records.offset, 0));
            return Ok(match is_paged.then(|| Page::decode(&self.name, &bytes)).transpose()? {
                None | Some(Page::Begin(..) | Page::State(_) | Page::Rows(_) | Page::Hidden(_)) => {
                    SnapshotChunk { number, next, bytes }
                }
                Some(Page::End) => SnapshotChunk { number, next: None, bytes },
                Some(Page::Segment(saved)) => {
                    let run = Segment::open(&self.files, saved)?.run((number % BLOCK_NUMBERS) as usize, RUN_BYTES)?;
                    let (page, block) = if run.is_hidden() {
                        let later =
                            self.segments_among(records).take(run.reach()).map(|it| Segment::open(&self.files, it?));
                        let mut hidden = Hidden::default();
                        let block = hidden.add(&run, &later.collect::<io::Result<Vec<_>>>()?)?;
                        (Page::hidden(&hidden), block)
                    } else {
                        (Page::rows(&run.records), run.next)
                    };
                    let next = block.map(|block| number_of(offset, block)).or(next);
                    SnapshotChunk { number, next, bytes: page.encode() }
                }
                Some(_) => continue,
            });
        }
    }

    /// Adds the next record.
    pub(crate) fn append(&self, payload: &[u8]) -> io::Result<()> {
        let mut bytes = Vec::new();
        record::put(&mut bytes, payload);
        self.file.append(&bytes)
    }

    /// Makes it durable, name and all.
    pub(crate) fn sync(&self) -> io::Result<()> {
        self.file.sync()?;
        self.files.disk.sync_names()
    }

    pub(crate) fn remove(self) -> io::Result<()> {
        self.files.disk.remove(&self.name)
    }

    fn records_from(&self, offset: u64) -> Records<'_> {
        Records { file: &*self.file, offset }
    }
}

/// Reads a file's records, and nothing ahead of them.
struct Records<'a> {
    file: &'a dyn File,
    offset: u64,
}

impl Records<'_> {
    fn next(&mut self) -> io::Result<Bytes> {
        record::read_next(self, self.file.size().saturating_sub(self.offset) as usize)
    }
}

impl io::Read for Records<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.offset + buffer.len() as u64 > self.file.size() {
            return Err(malformed("a snapshot that is cut off"));
        }
        buffer.copy_from_slice(&self.file.read(self.offset, buffer.len())?);
        self.offset += buffer.len() as u64;
        Ok(buffer.len())
    }
}

fn check_format(format: u32) -> Result<(), String> {
    match format {
        ..=FORMAT => Ok(()),
        _ => Err(format!("it is of format {format}, and this version reads none after {FORMAT}")),
    }
}

/// A positional value that takes all of its bytes.
fn whole<T>(decoded: postcard::Result<(T, &[u8])>) -> Result<T, String> {
    match decoded.map_err(|error| error.to_string())? {
        (value, []) => Ok(value),
        (_, rest) => Err(format!("{} bytes are left over", rest.len())),
    }
}
