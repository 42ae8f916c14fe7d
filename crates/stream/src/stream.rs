//! One copy of a stream, at its publisher: a snapshot, then blocks of deltas on disk, then a tail in memory.
//!
//! Blocks are numbered in order, and the tail is the block that is still being filled. A segment starts and ends between
//! cuts. Once the floor has risen, the deltas below it are folded into a new snapshot, on another thread.
//!
//! Within a gap a stream has no rows but its mark, and its cuts go on. So each cut has one of two values, and the mark
//! says which. Keeping the rows from before the gap would not do: a copy that is rebuilt within it cannot know them.

use std::{borrow::Cow, collections::VecDeque, io, sync::Arc, time::Duration};

use cutwater_protocol::{Cut, Epoch, Gaps, Lineage};
use cutwater_runtime::{Disk, Fatal, Instant, Io, Job, segment::Segments};

use crate::{
    Delta, Extent, Payload,
    files::{
        BLOCK_BYTES, Block, BlockHeader, Recovered, SnapshotId, StreamFiles, has_mark, least_segment_bytes,
        plain_bytes, read_chunks, weight, worth_compacting,
    },
    fold::{add_up, fold, merge, net_effect},
    frame::{Chunk, GAP},
};

/// So many blocks of an unfinished cut stay in memory, for the readers that keep up with it.
const RECENT_BLOCKS: usize = 64;
/// Every node hears of a new floor at once. Each waits up to this long, so that they don't all compact at once.
const COMPACTION_JITTER: Duration = Duration::from_secs(3);

/// A stream, as its publisher writes it. An [`Outlet`](crate::Outlet) serves it.
pub struct Stream {
    files: StreamFiles,
    content: Option<Content>,
}

/// A stream that has begun.
pub(crate) struct Content {
    pub(crate) extent: Extent,
    pub(crate) lineage: Lineage,
    pub(crate) floor: Cut,
    /// From `since` on.
    pub(crate) gaps: Gaps,
    pub(crate) incarnation: u64,
    pub(crate) snapshot: Vec<Block>,
    /// A segment is closed when it is full, and when the floor rises if it is [large enough](least_segment_bytes).
    deltas: Segments<BlockHeader>,
    /// The chunks of the last blocks, while these are of an unfinished cut.
    recent: VecDeque<Vec<Chunk>>,
    tail: Tail,
    /// Whether it holds nothing of a cut after `upper`.
    is_whole: bool,
    compaction: Compaction,
}

struct Tail {
    number: u64,
    after: Cut,
    chunks: Vec<Chunk>,
    bytes: usize,
}

/// A block of deltas, read.
pub(crate) struct ReadBlock<'a> {
    pub(crate) chunks: Cow<'a, [Chunk]>,
    /// The last cut that is whole with it.
    pub(crate) upper: Cut,
    /// Whether it will still grow.
    pub(crate) is_tail: bool,
}

enum Compaction {
    Idle,
    Wanted,
    Due(Instant),
    Running(Job<io::Result<Vec<Block>>>),
    /// The new snapshot is written, and waits for readers that are still below it.
    Written(Vec<Block>),
}

impl Stream {
    /// The stream that an earlier process left under this name, as far as it is valid. A name has no dot.
    pub fn recover(disk: Arc<dyn Disk>, name: &str) -> Result<Stream, Fatal> {
        let files = StreamFiles { disk, name: name.to_owned() };
        let content = files.recover()?.map(Content::new).transpose()?;
        Ok(Stream { files, content })
    }

    /// What it can serve; `None` until it has begun.
    pub fn extent(&self) -> Option<Extent> {
        self.content.as_ref().map(|content| content.extent)
    }

    /// Discards all that it holds, and begins with a snapshot, which must not be above the floor.
    pub fn begin(
        &mut self,
        io: &mut dyn Io,
        epoch: Epoch,
        lineage: &Lineage,
        snapshot: Delta<impl Into<Payload>>,
    ) -> Result<(), Fatal> {
        self.files.remove_all()?;
        let id =
            SnapshotId { epoch, incarnation: io.random(), cut: snapshot.cut, branch: lineage.branch_at(snapshot.cut) };
        let blocks = self.files.write_temporary_snapshot(id, chunks_of(snapshot))?;
        self.files.install_snapshot(id.incarnation)?;
        self.files.save_lineage(id.incarnation, lineage)?;
        let lineage = lineage.clone();
        let deltas = Segments::new(self.files.disk.clone());
        self.content = Some(Content::new(Recovered { snapshot: blocks, deltas, lineage })?);
        Ok(())
    }

    /// The same, at a cut that is within a gap.
    pub fn begin_in_gap(&mut self, io: &mut dyn Io, epoch: Epoch, lineage: &Lineage, cut: Cut) -> Result<(), Fatal> {
        self.begin(io, epoch, lineage, Delta { cut, changes: vec![(GAP, Chunk::mark(cut, true).changes)] })
    }

    /// Discards all that it holds.
    pub fn discard(&mut self) -> Result<(), Fatal> {
        self.content = None;
        Ok(self.files.remove_all()?)
    }

    /// Its gaps, from its snapshot on; `None` until it has begun.
    pub fn gaps(&self) -> Option<&Gaps> {
        self.content.as_ref().map(|content| &content.gaps)
    }

    /// Adds the first cut of a gap, which deletes every row, those that the cut has been extended by too.
    pub fn open_gap(&mut self, cut: Cut) -> Result<(), Fatal> {
        let content = self.content.as_ref().expect("a stream begins with a snapshot");
        let (snapshot, since) = (content.snapshot.clone(), content.extent.since);
        let mut net = net_effect(content.deltas.blocks(), since, cut)?;
        add_up(&mut net, &content.tail.chunks, since, cut);
        let mut failure = Ok(());
        for Chunk { relation, changes, .. } in merge(&snapshot, &net, cut, &mut failure) {
            let deleted = changes.into_changes().negated();
            self.extend(Delta { cut, changes: vec![(relation, deleted)] })?;
        }
        failure?;
        self.append(Delta { cut, changes: vec![(GAP, Chunk::mark(cut, true).changes)] })
    }

    /// Adds the first cut after a gap, with all the rows that there are at that cut.
    pub fn close_gap(&mut self, mut rows: Delta<Payload>) -> Result<(), Fatal> {
        rows.changes.push((GAP, Chunk::mark(rows.cut, false).changes));
        self.append(rows)
    }

    /// See [`Outlet::follow`](crate::Outlet::follow).
    pub(crate) fn follow(&mut self, epoch: Epoch, lineage: &Lineage) -> Result<bool, Fatal> {
        let Some(content) = self.content.as_mut().filter(|content| content.extent.epoch == epoch) else {
            return Ok(true);
        };
        if content.lineage.conflicts_with(Some(content.extent.upper), lineage) {
            return self.discard().map(|()| false);
        }
        if !content.lineage.extends(lineage) {
            self.files.save_lineage(content.incarnation, lineage)?;
            content.lineage = lineage.clone();
        }
        Ok(true)
    }

    /// Adds the exact changes of a cut, which may be none. The cuts between the last one and this changed nothing.
    pub fn append(&mut self, delta: Delta<impl Into<Payload>>) -> Result<(), Fatal> {
        self.add(delta, true)
    }

    /// Adds some of the changes of a cut, which readers get at once. [`Stream::append`] adds the last of them.
    pub fn extend(&mut self, delta: Delta<impl Into<Payload>>) -> Result<(), Fatal> {
        self.add(delta, false)
    }

    fn add(&mut self, delta: Delta<impl Into<Payload>>, ends: bool) -> Result<(), Fatal> {
        let content = self.content.as_mut().expect("a stream begins with a snapshot");
        let (cut, upper) = (delta.cut, content.extent.upper);
        assert!(cut > upper && (content.is_whole || cut == upper.next()), "cut {cut} appended after cut {upper}");
        let mut chunks = chunks_of(delta).peekable();
        while let Some(chunk) = chunks.next() {
            chunk.note_mark(&mut content.gaps);
            content.tail.bytes += chunk.weight();
            content.tail.chunks.push(chunk);
            if content.tail.bytes >= BLOCK_BYTES {
                content.write_tail(&self.files, cut, ends && chunks.peek().is_none())?;
            }
        }
        content.is_whole = ends;
        if ends {
            content.extent.upper = cut;
            content.recent.clear();
        } else {
            content.extent.upper = cut.previous();
        }
        Ok(())
    }

    /// Records the floor, passes it on to the readers, and in time compacts what lies below it. Only between cuts.
    pub fn raise_floor(&mut self, floor: Cut) -> Result<(), Fatal> {
        let Some(content) = self.content.as_mut().filter(|content| floor > content.floor) else { return Ok(()) };
        assert!(content.is_whole, "a segment would end within a cut");
        content.floor = floor;
        if content.tail.after < content.extent.upper {
            content.write_tail(&self.files, content.extent.upper, true)?;
        }
        content.deltas.close_if_at_least(least_segment_bytes(&content.snapshot));
        if let Compaction::Idle = content.compaction {
            content.compaction = Compaction::Wanted;
        }
        Ok(())
    }

    pub(crate) fn content(&self) -> Option<&Content> {
        self.content.as_ref()
    }

    /// Moves compaction along. The stream goes on serving a cut for as long as `needed` says so.
    pub(crate) fn compact(&mut self, io: &mut dyn Io, needed: impl Fn(Cut) -> bool) -> Result<Instant, Fatal> {
        let Some(content) = &mut self.content else { return Ok(Instant::NEVER) };
        loop {
            content.compaction = match &mut content.compaction {
                Compaction::Idle => return Ok(Instant::NEVER),
                Compaction::Wanted => {
                    Compaction::Due(io.now() + COMPACTION_JITTER * (io.random() % 1000) as u32 / 1000)
                }
                Compaction::Due(due) if io.now() < *due => return Ok(*due),
                Compaction::Due(_) => content.start_compacting(io, &self.files),
                Compaction::Running(job) => match job.finished() {
                    // The next rise of the floor tries again, and may have less to write.
                    Some(Err(error)) if error.kind() == io::ErrorKind::StorageFull => {
                        tracing::warn!("{}: a compaction is put off, as the disk has no room for it", self.files.name);
                        self.files.remove_temporary_snapshot(content.incarnation)?;
                        Compaction::Idle
                    }
                    Some(snapshot) => Compaction::Written(snapshot?),
                    None => return Ok(Instant::NEVER),
                },
                Compaction::Written(snapshot) if needed(snapshot[0].header.after) => return Ok(Instant::NEVER),
                Compaction::Written(snapshot) => {
                    let snapshot = std::mem::take(snapshot);
                    content.install(&self.files, snapshot)?;
                    Compaction::Idle
                }
            };
        }
    }
}

fn chunks_of(Delta { cut, changes }: Delta<impl Into<Payload>>) -> impl Iterator<Item = Chunk> {
    changes.into_iter().flat_map(move |(relation, changes)| Chunk::split(cut, relation, changes))
}

impl Content {
    fn new(Recovered { snapshot, deltas, lineage }: Recovered) -> io::Result<Self> {
        let BlockHeader { epoch, incarnation, after: since, .. } = snapshot[0].header;
        let last = deltas.blocks().back().map(|block| block.header);
        let (number, upper) = last.map_or((0, since), |last| (last.number + 1, last.through));
        let floor = last.map_or(since, |last| last.floor.max(since));
        let mut gaps = Gaps::default();
        for (blocks, first) in [(Vec::from_iter(&snapshot), since), (Vec::from_iter(deltas.blocks()), since.next())] {
            for block in blocks.into_iter().filter(|block| block.header.has_mark) {
                read_chunks(block)?.iter().filter(|chunk| chunk.cut >= first).for_each(|it| it.note_mark(&mut gaps));
            }
        }
        Ok(Content {
            gaps,
            extent: Extent { epoch, since, upper },
            lineage,
            floor,
            incarnation,
            snapshot,
            deltas,
            recent: VecDeque::new(),
            tail: Tail { number, after: upper, chunks: Vec::new(), bytes: 0 },
            is_whole: true,
            compaction: if floor > since { Compaction::Wanted } else { Compaction::Idle },
        })
    }

    /// The number of the first block that covers a cut after `cut`.
    pub(crate) fn block_after(&self, cut: Cut) -> u64 {
        let first = self.deltas.blocks().partition_point(|block| block.header.through <= cut);
        self.deltas.blocks().get(first).map_or(self.tail.number, |block| block.header.number)
    }

    /// The block of this number, unless it has been compacted away.
    pub(crate) fn read(&self, number: u64) -> io::Result<Option<ReadBlock<'_>>> {
        if number == self.tail.number {
            return Ok(Some(ReadBlock {
                chunks: Cow::Borrowed(&self.tail.chunks),
                upper: self.extent.upper,
                is_tail: true,
            }));
        }
        let Some(index) = (self.deltas.blocks().len() as u64).checked_sub(self.tail.number - number) else {
            return Ok(None);
        };
        let block = &self.deltas.blocks()[index as usize];
        let chunks = match self.recent.iter().nth_back((self.tail.number - number - 1) as usize) {
            Some(chunks) => Cow::Borrowed(&chunks[..]),
            None => Cow::Owned(read_chunks(block)?),
        };
        Ok(Some(ReadBlock { chunks, upper: block.header.upper(), is_tail: false }))
    }

    fn write_tail(&mut self, files: &StreamFiles, through: Cut, whole: bool) -> io::Result<()> {
        let Tail { number, after, .. } = self.tail;
        let (branch, floor) = (self.lineage.branch_at(through), self.floor);
        let header = BlockHeader {
            epoch: self.extent.epoch,
            incarnation: self.incarnation,
            number,
            after,
            through,
            branch,
            floor,
            whole,
            plain_bytes: plain_bytes(&self.tail.chunks),
            has_mark: has_mark(&self.tail.chunks),
        };
        self.deltas.append(|| files.segment(number), header, &(header, &self.tail.chunks))?;
        let next = Tail { number: number + 1, after: header.upper(), chunks: Vec::new(), bytes: 0 };
        let written = std::mem::replace(&mut self.tail, next);
        self.recent.push_back(written.chunks);
        if whole {
            self.recent.clear();
            self.deltas.close_if_full();
        } else if self.recent.len() > RECENT_BLOCKS {
            self.recent.pop_front();
        }
        Ok(())
    }

    fn start_compacting(&self, io: &mut dyn Io, files: &StreamFiles) -> Compaction {
        let cut = self.floor.min(self.tail.after);
        let below: Vec<_> = self.deltas.blocks().iter().take_while(|block| block.header.after < cut).cloned().collect();
        if cut <= self.extent.since || weight(&below) < worth_compacting(&self.snapshot) {
            return Compaction::Idle;
        }
        let id = SnapshotId {
            epoch: self.extent.epoch,
            incarnation: self.incarnation,
            cut,
            branch: self.lineage.branch_at(cut),
        };
        let (files, snapshot) = (files.clone(), self.snapshot.clone());
        Compaction::Running(Job::start(io, move || fold(&files, id, &snapshot, &below)))
    }

    fn install(&mut self, files: &StreamFiles, snapshot: Vec<Block>) -> io::Result<()> {
        files.install_snapshot(self.incarnation)?;
        self.extent.since = snapshot[0].header.after;
        self.snapshot = snapshot;
        self.gaps.forget_through(self.extent.since);
        let needed = self.block_after(self.extent.since);
        self.deltas.trim(|header| header.number < needed)
    }
}

#[cfg(test)]
mod tests {
    use cutwater_rows::{ChangesBuilder, Sign, Value};
    use cutwater_runtime::simulated::World;

    use super::*;
    use crate::follower::tests::IdleRole;

    /// Version 0.2.0 left such segments, and so may many restarts.
    #[test]
    fn recovery_joins_small_segments_and_keeps_their_deltas() {
        let mut world = World::new(0);
        let publisher = world.add("publisher", |_| Ok(IdleRole));
        world.with(publisher, |_: &mut IdleRole, io| {
            let delta = |cut: u64, length| {
                let mut rows = ChangesBuilder::default();
                rows.push_values(Sign::Insert, [Value::Number(cut as i64), Value::Symbol(&vec![b'x'; length])]);
                Delta { cut: Cut(cut), changes: vec![(0, rows.finish())] }
            };
            let mut stream = Stream::recover(io.disk(), "stream").unwrap();
            stream.begin(io, Epoch { began: 1, nonce: 1 }, &Lineage::default(), delta(1, 1 << 20)).unwrap();
            for cut in 2..100 {
                stream.append(delta(cut, 1)).unwrap();
                stream.raise_floor(Cut(cut)).unwrap();
                stream.content.as_mut().unwrap().deltas.close();
            }
            let chunks = |stream: &Stream| {
                let blocks = stream.content().unwrap().deltas.blocks().iter();
                format!("{:?}", Vec::from_iter(blocks.map(|block| read_chunks(block).unwrap())))
            };
            for _ in 0..2 {
                assert_eq!(chunks(&Stream::recover(io.disk(), "stream").unwrap()), chunks(&stream));
                assert!(io.disk().list().unwrap().len() < 10);
            }
        });
    }

    /// A rule that repeats a long column makes such a row.
    #[test]
    fn a_row_may_be_longer_than_any_transaction() {
        let mut world = World::new(0);
        let publisher = world.add("publisher", |_| Ok(IdleRole));
        world.with(publisher, |_: &mut IdleRole, io| {
            let mut rows = ChangesBuilder::default();
            rows.push_values(Sign::Insert, [Value::Symbol(&vec![b'x'; 45 << 20]); 3]);
            let snapshot = Delta { cut: Cut(1), changes: vec![(0, rows.finish())] };
            let mut stream = Stream::recover(io.disk(), "stream").unwrap();
            stream.begin(io, Epoch { began: 1, nonce: 1 }, &Lineage::default(), snapshot).unwrap();
            assert_eq!(Stream::recover(io.disk(), "stream").unwrap().extent(), stream.extent());
        });
    }
}
