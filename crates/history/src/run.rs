//! A run: an immutable file of entries, sorted by query and cut, like a table of LevelDB.
//!
//! Entries lie in compressed blocks. A *page* of the index points to some hundred of those, and only the pointers to the pages are
//! in memory and in the manifest.

use std::{
    io,
    ops::Range,
    sync::{Arc, Mutex, atomic::AtomicBool, atomic::Ordering},
};

use bytes::Bytes;
use cutwater_protocol::{Cut, QueryId};
use cutwater_runtime::{Disk, File, IS_CRAMPED, record};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::entry::{Entry, EntryId};

/// A block ends with the entry that takes it to this size or number. It is small, as a block is read whole for any entry of it.
const BLOCK_BYTES: usize = cutwater_runtime::kib(4);
const BLOCK_ENTRIES: usize = 32;
const PAGE_BLOCKS: usize = if IS_CRAMPED { 2 } else { 512 };
/// A page takes ten times as long to read as a block. So many are all that a young run has, and watches that lag read those at random.
const CACHED_PAGES: usize = 16;
/// A long run is synced after so many bytes, so that no fsync of a log waits behind more of it.
const SYNCED_BYTES: u64 = cutwater_runtime::mib(8) as u64;
/// What an entry on disk counts for beyond its rows.
const ENTRY_BYTES: usize = 12;
pub(crate) const SUFFIX: &str = ".diffs";

pub(crate) type Key = (QueryId, EntryId);
/// Where an entry's rows are among the bytes of its block, whether they are continued, and its `deleted_bytes`.
type Rows = (Range<usize>, bool, u16);
/// The offset and the length of a record.
type Place = (u64, usize);

/// A block, with the key of each entry. Or a page, with the last key of each block and no bytes.
#[derive(Deserialize)]
struct Node<T> {
    items: Vec<(Key, T)>,
    bytes: Bytes,
}

/// What an entry of this length counts for, on disk. That is before compression, so that it depends on the entry alone.
pub(crate) fn stored_size(length: usize) -> usize {
    ENTRY_BYTES + length
}

/// What a manifest has of a run.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RunInfo {
    /// A random number, which names the file.
    pub(crate) id: u64,
    /// How many merges its entries have been through.
    pub(crate) level: u8,
    /// The number of the last flush that has gone into it.
    pub(crate) flush: u64,
    /// Only the entries up to this cut count.
    pub(crate) through: Cut,
    /// The [`stored_size`] of all entries, and the size of the file.
    pub(crate) bytes: usize,
    file_bytes: u64,
    pages: Arc<Vec<(Key, Place)>>,
}

pub(crate) struct Run {
    pub(crate) info: RunInfo,
    file: Arc<dyn File>,
    is_synced: AtomicBool,
    /// By their numbers, modulo the length.
    last_pages: [Cache<Place>; CACHED_PAGES],
    last_block: Cache<Rows>,
}

/// The node that was read last, with its offset.
type Cache<T> = Mutex<Option<(u64, Arc<Node<T>>)>>;

pub(crate) fn file_name(id: u64) -> String {
    format!("{id:016x}{SUFFIX}")
}

impl Run {
    /// Writes entries that are sorted. After an error nothing is left.
    pub(crate) fn write(
        disk: &dyn Disk,
        id: u64,
        (level, flush): (u8, u64),
        entries: impl Iterator<Item = io::Result<(QueryId, Entry)>>,
    ) -> io::Result<Run> {
        let file = disk.create(&file_name(id))?;
        let mut info = RunInfo { id, level, flush, through: Cut(0), bytes: 0, file_bytes: 0, pages: Arc::default() };
        info.write(&*file, entries).inspect_err(|_| drop(disk.remove(&file_name(id))))?;
        Ok(Run::new(info, file, false))
    }

    /// Opens one that a manifest names, and reads nothing of it.
    pub(crate) fn open(disk: &dyn Disk, info: RunInfo) -> io::Result<Run> {
        let file = disk.open(&file_name(info.id))?;
        if file.size() == info.file_bytes { Ok(Run::new(info, file, true)) } else { Err(misplaced()) }
    }

    fn new(info: RunInfo, file: Arc<dyn File>, is_synced: bool) -> Run {
        Run { info, file, is_synced: is_synced.into(), last_pages: Default::default(), last_block: Cache::default() }
    }

    pub(crate) fn sync(&self) -> io::Result<()> {
        if !self.is_synced.load(Ordering::Acquire) {
            self.file.sync()?;
            self.is_synced.store(true, Ordering::Release);
        }
        Ok(())
    }

    /// All entries that count.
    pub(crate) fn entries(&self) -> impl Iterator<Item = io::Result<(QueryId, Entry)>> {
        self.range((QueryId(0), EntryId::start(Cut(0))), QueryId(u64::MAX))
    }

    /// Those from a key on, up to the end of a query.
    pub(crate) fn range(&self, mut from: Key, last: QueryId) -> impl Iterator<Item = io::Result<(QueryId, Entry)>> {
        let (mut block, mut index) = (None::<Arc<Node<Rows>>>, 0);
        let mut next = move || loop {
            if block.as_ref().is_none_or(|block| index == block.items.len()) {
                block = self.block_with(from)?;
                index = block.as_ref().map_or(0, |block| position(&block.items, from));
            }
            let Some(Node { items, bytes }) = block.as_deref() else { return Ok(None) };
            let ((query, id), (rows, is_continued, deleted_bytes)) = items[index].clone();
            if query > last {
                return Ok(None);
            }
            (from, index) = ((query, id.next()), index + 1);
            if id.cut <= self.info.through {
                return Ok(Some((
                    query,
                    Entry { id, bytes: bytes.slice(rows), is_continued, deleted_bytes, saved: 0 },
                )));
            }
        };
        std::iter::from_fn(move || next().transpose())
    }

    /// The first block that has this key or a later one.
    fn block_with(&self, key: Key) -> io::Result<Option<Arc<Node<Rows>>>> {
        let number = position(&self.info.pages, key);
        let Some(&pointer) = self.info.pages.get(number) else { return Ok(None) };
        let page = self.read(&self.last_pages[number % CACHED_PAGES], pointer)?;
        self.read(&self.last_block, page.items[position(&page.items, key)]).map(Some)
    }

    fn read<T: DeserializeOwned>(
        &self,
        cache: &Cache<T>,
        (last, (offset, length)): (Key, Place),
    ) -> io::Result<Arc<Node<T>>> {
        let cached = || cache.lock().expect("no panic under the lock");
        if let Some((_, node)) = cached().as_ref().filter(|(at, _)| *at == offset) {
            return Ok(node.clone());
        }
        let node: Arc<Node<T>> = record::decompress(&record::read(&*self.file, offset, length)?)?;
        if node.items.last().is_none_or(|(key, _)| *key != last) {
            return Err(misplaced());
        }
        Ok(cached().insert((offset, node)).1.clone())
    }
}

impl RunInfo {
    /// The same run without its entries beyond a cut.
    pub(crate) fn up_to(&self, cut: Cut) -> RunInfo {
        RunInfo { through: self.through.min(cut), ..self.clone() }
    }

    fn write(
        &mut self,
        file: &dyn File,
        entries: impl Iterator<Item = io::Result<(QueryId, Entry)>>,
    ) -> io::Result<()> {
        let (mut entries, mut block, mut page) = (entries.peekable(), Vec::new(), Vec::new());
        let (mut rows, mut block_end, mut synced) = (Vec::new(), BLOCK_BYTES, 0);
        while let Some((query, entry)) = entries.next().transpose()? {
            (self.through, self.bytes) = (self.through.max(entry.id.cut), self.bytes + stored_size(entry.bytes.len()));
            block.push((
                (query, entry.id),
                (rows.len()..rows.len() + entry.bytes.len(), entry.is_continued, entry.deleted_bytes),
            ));
            rows.extend_from_slice(&entry.bytes);
            let is_last = entries.peek().is_none();
            if self.bytes >= block_end || block.len() == BLOCK_ENTRIES || is_last {
                page.push(write_node(file, &mut block, std::mem::take(&mut rows).into())?);
                block_end = self.bytes + BLOCK_BYTES;
            }
            if page.len() == PAGE_BLOCKS || is_last {
                Arc::make_mut(&mut self.pages).push(write_node(file, &mut page, Bytes::new())?);
                self.file_bytes = file.size();
                if self.file_bytes >= synced + SYNCED_BYTES {
                    synced = file.sync().map(|()| self.file_bytes)?;
                }
            }
        }
        Ok(())
    }
}

/// Writes and empties a node, and returns the pointer to it.
fn write_node<T: Serialize>(file: &dyn File, node: &mut Vec<(Key, T)>, rows: Bytes) -> io::Result<(Key, Place)> {
    let (mut bytes, offset, last) = (Vec::new(), file.size(), node.last().expect("no node is empty").0);
    record::put(&mut bytes, &record::compress(&(&*node, rows)));
    node.clear();
    file.append(&bytes).map(|()| (last, (offset, bytes.len())))
}

fn position<T>(node: &[(Key, T)], key: Key) -> usize {
    node.partition_point(|(other, _)| *other < key)
}

fn misplaced() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a file of diffs is not the one that was written")
}
