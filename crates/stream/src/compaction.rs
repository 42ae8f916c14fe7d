//! A stream's housekeeping. One job seals the closed segments, perhaps folds, and writes a manifest without what the floor has passed.
//!
//! A fold puts the base at the head, so that a reader which starts there has few deltas to add. Raising the floor then only removes
//! segments. A file is removed only once a manifest without it has been written, and for a large stream synced.
//!
//! The copies of a stream get the same cuts, and so come to compact at the same moment. They take turns by the wall clock.
//! A new floor comes to all streams with one cut, so what is written for it waits for such a turn, if it can.

use std::{
    collections::BTreeSet,
    io,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use cutwater_protocol::Cut;
use cutwater_runtime::{Instant, Io, Job, NodeId, kib, mib};
use cutwater_topology::{Layout, Node, NodeKind, Publisher};

use crate::{
    content::Content,
    files::{Block, Manifest, SnapshotId, StreamFiles, Unsealed},
    fold::{HELD_BYTES, Layers, fold},
};

/// A recovered stream drops no history for so long, as the readers that start with it may have chosen a cut that the floor then passes.
const START_SKEW: Duration = Duration::from_secs(10);
/// Its files keep what it has dropped for so long, as a node that stops a moment before this one may never hear of that floor.
const STOP_SKEW: Duration = Duration::from_secs(2);
/// It folds so long after the deltas above the base have come to weigh as much as the snapshot, and `SMALL_BYTES` at least.
/// If a storm has brought them, that needs the cores first.
const FOLD_DELAY: Duration = Duration::from_secs(20);
/// Or when those below the floor weigh this part of the snapshot, to free their room.
const GARBAGE_SHARE: usize = 16;
/// A stream of no more than this is not synced. It is read whole at a start, and is soon derived again.
const SMALL_BYTES: usize = mib(4);
/// To compact one costs mostly the making and removing of files. So a host's small streams spread over a round of turns for each so
/// many of them, up to a limit.
const STREAMS_PER_ROUND: usize = 100;
const MAX_ROUNDS: usize = 8;
/// A file takes this much of a disk, however little it holds.
const PAGE_BYTES: usize = kib(4);
/// A fold syncs, and checks the disk's room, after so many bytes. So no fsync of a log waits behind more of it.
const SYNCED_BYTES: usize = mib(2);
/// How many copies take turns. A turn has a second, or for a fold about one for each `TURN_BYTES` of the stream.
const TURNS: u128 = 3;
const TURN_BYTES: usize = 256 << 20;

/// When and where a stream is folded.
#[derive(Clone, Copy, Default)]
pub struct Policy {
    /// Which copy or replica of the stream this is, from 0.
    pub turn: usize,
    /// Whether its readers all begin at the floor, so that the base is best kept there.
    pub is_read_from_floor: bool,
    /// Whether readers choose their first cut by its floor, which a restart must then not forget.
    pub writes_floor_at_once: bool,
    /// About how many streams share its host.
    pub neighbours: usize,
}

impl Policy {
    /// That of a node's copy of a stream. Whoever follows the cut log needs every cut from the floor on.
    pub fn new(layout: &Layout, publisher: Publisher, turn: usize, me: NodeId) -> Policy {
        let streams = |(_, node): (_, &Node)| if let NodeKind::Log { logs } = &node.kind { logs.len() } else { 1 };
        let neighbours = layout.nodes_on(&layout.node(me).host).map(streams).sum();
        let writes_floor_at_once = matches!(publisher, Publisher::Cuts | Publisher::Registry);
        Policy { turn, is_read_from_floor: publisher == Publisher::Cuts, writes_floor_at_once, neighbours }
    }
}

pub(crate) enum Compaction {
    Idle,
    /// The disk had no room, so nothing is tried until the floor has risen or a segment is closed.
    PutOff,
    /// One of those has happened.
    Considered,
    /// With the cut from which the files are then to have the stream.
    Due(Instant, Cut),
    Running(Job<io::Result<Compacted>>),
}

impl Compaction {
    pub(crate) fn consider(&mut self) {
        if let Compaction::Idle | Compaction::PutOff = self {
            *self = Compaction::Considered;
        }
    }
}

pub(crate) struct Compacted {
    manifest: Manifest,
    snapshot: Arc<[Block]>,
    /// The stream's files when the job ended.
    listed: BTreeSet<String>,
    /// Whether a fold was left out for that.
    lacked_room: bool,
}

impl Content {
    /// Between cuts: if the floor has risen, writes the tail, and closes the segment unless that is small.
    pub(crate) fn write_floor(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.new_floors) == 0 {
            return Ok(());
        }
        self.flush()?;
        self.keep();
        self.close_if_at_least((self.manifest.snapshot.weight / GARBAGE_SHARE).max(PAGE_BYTES) as u64)
    }

    /// Whether the floor has passed its files, or rises faster than its turns come, as with a retention of seconds.
    /// Files that end below the floor cannot be continued after a restart, and all their readers would have to load again.
    fn is_tail_overdue(&self) -> bool {
        self.new_floors > 1 || self.new_floors == 1 && self.tail.after < self.floor && self.floor <= self.extent.upper
    }

    /// Moves compaction along. `needed` gives the earliest cut from which on a reader must be served, if any.
    pub(crate) fn compact(
        &mut self,
        io: &mut dyn Io,
        policy: Policy,
        mut needed: impl FnMut() -> Option<Cut>,
    ) -> io::Result<Instant> {
        if self.is_whole && policy.writes_floor_at_once {
            self.write_floor()?;
        } else if self.is_whole && self.is_tail_overdue() {
            self.flush()?;
            self.new_floors = self.new_floors.min(1);
        }
        let is_held = io.now() < *self.held_until.get_or_insert(io.now() + START_SKEW);
        loop {
            let highest = self.floor.min(self.manifest.base());
            if highest > self.extent.since && !is_held {
                self.raise_since(needed().map_or(highest, |needed| needed.min(highest)));
            }
            if !policy.is_read_from_floor && self.unfolded >= self.manifest.snapshot.weight.max(SMALL_BYTES) {
                self.fold_due = self.fold_due.min(io.now() + FOLD_DELAY);
            }
            self.compaction = match &mut self.compaction {
                Compaction::Idle if io.now() < self.fold_due => return Ok(self.fold_due),
                Compaction::Idle => Compaction::Considered,
                Compaction::PutOff => return Ok(Instant::NEVER),
                Compaction::Considered => match self.new_floors > 0 || self.is_worth_compacting(io.now()) {
                    true => Compaction::Due(self.next_turn(io, policy), self.extent.since),
                    false => Compaction::Idle,
                },
                Compaction::Due(due, _) if io.now() < *due => return Ok(*due),
                Compaction::Due(..) if !self.is_whole => return Ok(Instant::NEVER),
                &mut Compaction::Due(_, since) => {
                    self.write_floor()?;
                    match self.is_worth_compacting(io.now()) {
                        true => Compaction::Running(self.start(io, policy, since)?),
                        false => Compaction::Idle,
                    }
                }
                Compaction::Running(job) => match job.finished() {
                    Some(outcome) => self.finish(outcome)?,
                    None => return Ok(Instant::NEVER),
                },
            };
        }
    }

    pub(crate) fn is_compacting(&self) -> bool {
        matches!(self.compaction, Compaction::Running(_))
    }

    fn raise_since(&mut self, since: Cut) {
        if since > self.extent.since {
            self.extent.since = since;
            self.gaps.forget_through(since);
            self.compaction.consider();
        }
    }

    fn is_worth_folding(&self, now: Instant) -> bool {
        now >= self.fold_due || self.weight_through(self.floor) > self.manifest.snapshot.weight / GARBAGE_SHARE
    }

    fn is_worth_compacting(&self, now: Instant) -> bool {
        let has_garbage = self.manifest.segments.first().is_some_and(|first| first.last.through <= self.extent.since);
        let is_unsynced = is_large(&self.manifest) && !self.manifest.snapshot.is_synced;
        self.closed > 0 || has_garbage || is_unsynced || self.is_worth_folding(now)
    }

    /// Some time in the first second of one of this copy's next turns, as many streams may share a host.
    fn next_turn(&self, io: &mut dyn Io, policy: Policy) -> Instant {
        let bytes = if self.is_worth_folding(io.now()) { self.manifest.snapshot.weight + self.unfolded } else { 0 };
        let turn = 1000 * bytes.div_ceil(TURN_BYTES).next_power_of_two() as u128;
        let (round, now) = (TURNS * turn, io.wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis());
        let least = if self.extent.since > self.manifest.since { STOP_SKEW.as_millis() } else { 0 };
        let wait = least + (policy.turn as u128 * turn + round - (now + least) % round) % round;
        let is_small = !is_large(&self.manifest) && self.unfolded < SMALL_BYTES;
        let rounds = if is_small { policy.neighbours.div_ceil(STREAMS_PER_ROUND).clamp(1, MAX_ROUNDS) } else { 1 };
        let drawn = io.random() % (1000 * rounds as u64);
        io.now() + Duration::from_millis(wait as u64 + drawn / 1000 * round as u64 + drawn % 1000)
    }

    fn start(&mut self, io: &mut dyn Io, policy: Policy, since: Cut) -> io::Result<Job<io::Result<Compacted>>> {
        let cut = if policy.is_read_from_floor { self.floor.min(self.extent.upper) } else { self.extent.upper };
        let (epoch, incarnation, branch) = (self.extent.epoch, self.incarnation, self.lineage.branch_at(cut));
        let id = self.is_worth_folding(io.now()).then_some(SnapshotId { epoch, incarnation, cut, branch });
        if id.is_some() {
            self.flush()?;
            self.closed = self.unsealed.len();
        }
        let (floor, gaps, lineage) = (self.floor, self.gaps.clone(), self.lineage.clone());
        let manifest = Manifest { since, floor, gaps, lineage, ..self.manifest.clone() };
        let unchanged =
            Compacted { manifest, snapshot: self.snapshot.clone(), listed: BTreeSet::new(), lacked_room: false };
        let (files, closed) = (self.files.clone(), self.unsealed[..self.closed].to_vec());
        Ok(Job::start_in_background(io, move || unchanged.compact(&files, &closed, id)))
    }

    fn finish(&mut self, outcome: io::Result<Compacted>) -> io::Result<Compaction> {
        let (listed, lacked_room) = match outcome {
            Ok(Compacted { manifest, snapshot, listed, lacked_room }) => {
                self.closed -= self.unsealed.extract_if(.., |it| it.last().header.number < manifest.next_block).count();
                if manifest.base() > self.manifest.base() {
                    self.fold_due = Instant::NEVER;
                }
                (self.manifest, self.snapshot, self.last_read) = (manifest, snapshot, Default::default());
                self.unfolded = self.weight_through(Cut(u64::MAX));
                (listed, lacked_room)
            }
            Err(error) if error.kind() == io::ErrorKind::StorageFull => (self.files.list()?, true),
            Err(error) => return Err(error),
        };
        self.files.remove_others(listed, &self.manifest, &self.unsealed)?;
        if lacked_room {
            tracing::warn!("{}: a compaction is put off, as the disk has no room for it", self.files.name);
        }
        Ok(if lacked_room { Compaction::PutOff } else { Compaction::Considered })
    }
}

impl Compacted {
    fn compact(mut self, files: &StreamFiles, closed: &[Unsealed], id: Option<SnapshotId>) -> io::Result<Self> {
        let manifest = &mut self.manifest;
        for segment in closed {
            let last = manifest.segments.push_mut(segment.seal()?).last;
            (manifest.next_block, manifest.upper) = (last.number + 1, last.through);
        }
        manifest.gaps.set(manifest.upper.next(), &manifest.gaps.at(manifest.upper));
        manifest.segments.retain(|segment| segment.last.through > manifest.since);
        match id.map_or(Ok(()), |id| self.fold(files, id)) {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => self.lacked_room = true,
            folded => folded?,
        }
        if is_large(&self.manifest) {
            let Manifest { segments, snapshot, .. } = &mut self.manifest;
            for file in segments.iter_mut().chain([snapshot]).filter(|file| !file.is_synced) {
                files.disk.open(&file.name)?.sync()?;
                file.is_synced = true;
            }
        }
        files.save_manifest(&self.manifest)?;
        Ok(Compacted { listed: files.list()?, ..self })
    }

    /// It fails with `StorageFull` rather than take the last of the disk.
    fn fold(&mut self, files: &StreamFiles, id: SnapshotId) -> io::Result<()> {
        let (deltas, mut unsynced) = (sealed_above_base(&self.manifest, files)?, 0);
        let layers = Layers { snapshot: &self.snapshot, deltas: &deltas, tail: &[] };
        let written = files.write_snapshot(id, fold(&*files.disk, layers, id.cut, HELD_BYTES)?, |block| {
            unsynced += block.size();
            if unsynced >= SYNCED_BYTES {
                files.disk.check_room_to_compact(std::mem::take(&mut unsynced) as u64)?;
                block.file().sync()?;
            }
            Ok(())
        })?;
        (self.manifest.snapshot, self.snapshot) = (written.seal()?, written.blocks.into());
        Ok(())
    }
}

fn is_large(manifest: &Manifest) -> bool {
    manifest.files().map(|file| file.weight).sum::<usize>() > SMALL_BYTES
}

/// The blocks of the sealed segments that have any cut above the base.
pub(crate) fn sealed_above_base(manifest: &Manifest, files: &StreamFiles) -> io::Result<Vec<Block>> {
    let segments = manifest.segments.iter().filter(|segment| segment.last.through > manifest.base());
    Ok(segments.map(|segment| segment.blocks(&*files.disk)).collect::<io::Result<Vec<_>>>()?.concat())
}
