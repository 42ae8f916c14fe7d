//! A stream on disk: a snapshot, segments of deltas, and a manifest. Each block of the first two is a header and some chunks.
//!
//! ```text
//!   NAME.snapshot-INCARNATION-CUT        the rows at one cut, and an index of its blocks
//!   NAME.0000000007                      the deltas from block 7 on, and such an index once the segment is *sealed*
//!   NAME.manifest-FORMAT-INCARNATION     names the snapshot and the sealed segments
//!   NAME.lineage                         the branches of the cuts, if there are more than the manifest has
//! ```
//!
//! Nothing here need be durable, since all of it can be derived again. Instead each block has a header that says where it belongs, so
//! that whatever is missing, stale or corrupt is noticed and never reads as "no change". A stream of another [`FORMAT`] is discarded.
//!
//! But what a loss of power takes has to be derived again, by all programs at once. So blocks with rows are [kept](File::keep), and
//! a compaction writes its files back before a manifest names them.

use std::{collections::BTreeSet, io, sync::Arc};

use bytes::Bytes;
use cutwater_protocol::{BranchId, Cut, Epoch, Lineage, StreamGaps};
use cutwater_runtime::{Disk, File, record, record::Scan, segment};
use cutwater_topology::FORMAT;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::frame::{Chunk, GAP};

/// A block is written once its chunks come to this size.
pub(crate) const BLOCK_BYTES: usize = cutwater_runtime::kib(32);
/// A block of so many chunks is compressed. Large ones have been by their publisher.
const COMPRESSED_CHUNKS: usize = 2;

/// Where a block belongs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BlockHeader {
    pub(crate) epoch: Epoch,
    /// A random id, drawn each time that the stream begins anew. Two incarnations may split a cut into different
    /// blocks.
    pub(crate) incarnation: u64,
    /// One more than that of the block before it. A snapshot's blocks count from 0.
    pub(crate) number: u64,
    /// The last cut that was whole before it. For a snapshot's blocks, the snapshot's cut.
    pub(crate) after: Cut,
    /// The last cut that it covers.
    pub(crate) through: Cut,
    /// The branch of that cut. The block counts only if the saved lineage says the same.
    pub(crate) branch: Option<BranchId>,
    /// The floor when it was written. A recovered stream tells its readers of that, so that none starts below it.
    pub(crate) floor: Cut,
    /// Whether that cut ends with it.
    pub(crate) whole: bool,
    /// The size of its rows, when they are not compressed.
    pub(crate) plain_bytes: usize,
    /// How much of that is of deletes.
    pub(crate) deleted_bytes: usize,
    /// Whether a gap begins or ends in it.
    pub(crate) has_mark: bool,
    /// The [`relation_bits`] of its chunks, so that a reader is spared the blocks that have nothing for it.
    pub(crate) relations: u64,
}

impl BlockHeader {
    /// The last cut that is whole with this block of deltas.
    pub(crate) fn upper(self) -> Cut {
        if self.whole { self.through } else { self.through.previous() }
    }
}

/// Identifies a snapshot: that of one incarnation of a stream, at one cut.
#[derive(Clone, Copy)]
pub(crate) struct SnapshotId {
    pub(crate) epoch: Epoch,
    pub(crate) incarnation: u64,
    pub(crate) cut: Cut,
    pub(crate) branch: Option<BranchId>,
}

/// All that a start need know of a stream up to its last sealed segment.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub(crate) snapshot: Sealed,
    /// They have every cut after `since` and up to `upper`.
    pub(crate) segments: Vec<Sealed>,
    pub(crate) since: Cut,
    pub(crate) upper: Cut,
    /// The number of the block that follows them.
    pub(crate) next_block: u64,
    pub(crate) floor: Cut,
    pub(crate) gaps: StreamGaps,
    pub(crate) lineage: Lineage,
}

impl Manifest {
    /// The cut of the snapshot.
    pub(crate) fn base(&self) -> Cut {
        self.snapshot.last.through
    }

    pub(crate) fn files(&self) -> impl Iterator<Item = &Sealed> {
        self.segments.iter().chain([&self.snapshot])
    }
}

/// A file of blocks that ends with their index.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Sealed {
    pub(crate) name: String,
    pub(crate) first: BlockHeader,
    pub(crate) last: BlockHeader,
    pub(crate) weight: usize,
    pub(crate) is_synced: bool,
    index_offset: u64,
    index_bytes: usize,
}

impl Sealed {
    /// Opens it, and reads its index.
    pub(crate) fn blocks(&self, disk: &dyn Disk) -> io::Result<Arc<[Block]>> {
        let file = disk.open(&self.name)?;
        let index: Vec<(BlockHeader, u64, usize)> =
            record::value(&record::read(&*file, self.index_offset, self.index_bytes)?)?;
        if index.first().zip(index.last()).is_none_or(|(first, last)| (first.0, last.0) != (self.first, self.last)) {
            return Err(misplaced());
        }
        Ok(index.into_iter().map(|(header, offset, length)| Block::at(&file, header, offset, length)).collect())
    }
}

/// A file of at least one block, whose index is in memory.
#[derive(Clone)]
pub(crate) struct Unsealed {
    pub(crate) name: String,
    pub(crate) blocks: Vec<Block>,
}

impl Unsealed {
    pub(crate) fn last(&self) -> &Block {
        self.blocks.last().expect("a file has a block")
    }

    /// Appends its index.
    pub(crate) fn seal(&self) -> io::Result<Sealed> {
        let index = Vec::from_iter(self.blocks.iter().map(|it| (it.header, it.end() - it.size() as u64, it.size())));
        let index = segment::Block::write(self.last().file(), (), &index)?;
        Ok(Sealed {
            name: self.name.clone(),
            first: self.blocks[0].header,
            last: self.last().header,
            weight: self.blocks.iter().map(weight).sum(),
            is_synced: false,
            index_offset: index.end() - index.size() as u64,
            index_bytes: index.size(),
        })
    }
}

/// A block that has been written. Its record holds its header, and then its chunks.
pub(crate) type Block = segment::Block<BlockHeader>;

/// The size of some chunks' rows, when they are not compressed.
pub(crate) fn plain_bytes(chunks: &[Chunk]) -> usize {
    chunks.iter().map(|chunk| chunk.changes.size()).sum()
}

/// What the work of reading a block goes by. A delete counts thrice: it is also held, and its insert has been read in vain.
pub(crate) fn weight(block: &Block) -> usize {
    block.size().max(block.header.plain_bytes) + 2 * block.header.deleted_bytes
}

/// A bit for each of some relations. Beyond 64, several share one.
pub(crate) fn relation_bits(relations: impl IntoIterator<Item = usize>) -> u64 {
    relations.into_iter().fold(0, |bits, relation| bits | 1 << (relation % 64))
}

pub(crate) fn has_mark(chunks: &[Chunk]) -> bool {
    chunks.iter().any(|chunk| chunk.relation == GAP)
}

/// The chunks of a block, as they are stored.
#[derive(Serialize, Deserialize)]
enum Body<Chunks> {
    Plain(Chunks),
    /// Their encoding, compressed with LZ4.
    Compressed(Bytes),
}

pub(crate) fn write_block(file: &Arc<dyn File>, header: BlockHeader, chunks: &[Chunk]) -> io::Result<Block> {
    let compressed = chunks.iter().filter(|it| it.changes.is_compressed()).map(|it| it.changes.size()).sum::<usize>();
    if chunks.len() < COMPRESSED_CHUNKS || compressed > header.plain_bytes / 2 || header.plain_bytes > 4 * BLOCK_BYTES {
        return Block::write(file, header, &(header, Body::Plain(chunks)));
    }
    Block::write(file, header, &(header, Body::<()>::Compressed(record::compress(&chunks).into())))
}

pub(crate) fn read_chunks(block: &Block) -> io::Result<Vec<Chunk>> {
    match postcard::from_bytes::<(BlockHeader, _)>(&block.read()?).ok().filter(|(header, _)| *header == block.header) {
        Some((_, Body::Plain(chunks))) => Ok(chunks),
        Some((_, Body::Compressed(bytes))) => record::decompress(&bytes),
        None => Err(misplaced()),
    }
}

pub(crate) fn misplaced() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a block of a stream is not the one that was written")
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    record::put_value(&mut bytes, value);
    bytes
}

/// For a small file that is about to be closed.
fn start_writeback(file: &dyn File) -> io::Result<()> {
    file.start_writeback(0, file.size());
    Ok(())
}

/// The files of one stream.
#[derive(Clone)]
pub(crate) struct StreamFiles {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) name: String,
}

impl StreamFiles {
    /// Writes a snapshot, which recovery ignores until a manifest names it. After each block `written` may object.
    pub(crate) fn write_snapshot(
        &self,
        SnapshotId { epoch, incarnation, cut, branch }: SnapshotId,
        chunks: impl Iterator<Item = io::Result<Chunk>>,
        mut written: impl FnMut(&Block) -> io::Result<()>,
    ) -> io::Result<Unsealed> {
        let name = format!("{}.snapshot-{incarnation:016x}-{cut}", self.name);
        let file = self.disk.create(&name)?;
        let mut chunks = chunks.peekable();
        let mut blocks = Vec::new();
        loop {
            let chunk = chunks.next().transpose()?;
            let whole = chunks.peek().is_none();
            let header = BlockHeader {
                epoch,
                incarnation,
                number: blocks.len() as u64,
                after: cut,
                through: cut,
                branch,
                floor: Cut(0),
                whole,
                plain_bytes: plain_bytes(chunk.as_slice()),
                deleted_bytes: 0,
                has_mark: has_mark(chunk.as_slice()),
                relations: relation_bits(chunk.as_ref().map(|chunk| chunk.relation)),
            };
            written(blocks.push_mut(write_block(&file, header, chunk.as_slice())?))?;
            if whole {
                return Ok(Unsealed { name, blocks });
            }
        }
    }

    /// Writes a stream's first manifest, and waits for no disk.
    pub(crate) fn save_first_manifest(&self, manifest: &Manifest) -> io::Result<()> {
        self.save(&self.manifest(manifest), "draft", manifest, start_writeback)
    }

    /// Writes a later one. It is durable if its files are synced, and otherwise reaches the disk after them.
    pub(crate) fn save_manifest(&self, manifest: &Manifest) -> io::Result<()> {
        let name = self.manifest(manifest);
        if manifest.files().all(|file| file.is_synced) {
            return self.disk.replace(&name, &encode(manifest));
        }
        let mut unsynced = manifest.files().filter(|file| !file.is_synced);
        unsynced.try_for_each(|file| self.disk.open(&file.name)?.write_back())?;
        self.save(&name, "draft", manifest, |file| file.write_back())
    }

    pub(crate) fn save_lineage(&self, incarnation: u64, lineage: &Lineage) -> io::Result<()> {
        let saved = (incarnation, lineage);
        self.save(&self.lineage(), &format!("draft-{}", encode(&saved).len()), &saved, start_writeback)
    }

    /// Makes a value all of a file, by way of a draft with this suffix, which is first sent to the disk in some way.
    fn save(
        &self,
        name: &str,
        suffix: &str,
        value: &impl Serialize,
        send: impl FnOnce(&dyn File) -> io::Result<()>,
    ) -> io::Result<()> {
        let draft = format!("{name}.{suffix}");
        let file = self.disk.create(&draft)?;
        file.append(&encode(value)).and_then(|()| send(&*file))?;
        self.disk.rename(&draft, name)
    }

    /// The value that is all of a file.
    pub(crate) fn read<T: DeserializeOwned>(&self, name: &str) -> io::Result<T> {
        Scan::new(&*self.disk.open(name)?).next_value()
    }

    pub(crate) fn remove_all(&self) -> io::Result<()> {
        self.list()?.iter().try_for_each(|name| self.disk.remove(name))
    }

    /// Removes all of these files but a manifest, what it names, and the segments after it.
    pub(crate) fn remove_others(
        &self,
        mut others: BTreeSet<String>,
        manifest: &Manifest,
        unsealed: &[Unsealed],
    ) -> io::Result<()> {
        let named = manifest.files().map(|file| &file.name).chain(unsealed.iter().map(|file| &file.name));
        named.chain(&[self.manifest(manifest), self.lineage()]).for_each(|name| _ = others.remove(name));
        others.iter().try_for_each(|name| self.disk.remove(name))
    }

    pub(crate) fn list(&self) -> io::Result<BTreeSet<String>> {
        Ok(self.disk.list_prefixed(&format!("{}.", self.name))?.into_iter().collect())
    }

    /// Each incarnation has its own, as a compaction of one that has been discarded may still be running.
    pub(crate) fn manifest(&self, manifest: &Manifest) -> String {
        format!("{}{:016x}", self.manifest_prefix(), manifest.snapshot.first.incarnation)
    }

    pub(crate) fn manifest_prefix(&self) -> String {
        format!("{}.manifest-{FORMAT}-", self.name)
    }

    pub(crate) fn lineage(&self) -> String {
        format!("{}.lineage", self.name)
    }

    /// The name of the segment whose first block has this number.
    pub(crate) fn segment(&self, first: u64) -> String {
        format!("{}.{first:010}", self.name)
    }
}
