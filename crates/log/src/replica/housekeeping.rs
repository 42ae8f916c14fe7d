//! What keeps a log short and its start quick, on another thread: checkpoints, and compaction (Raft §7).
//!
//! Raft takes a snapshot of the current state. That is far ahead of the floor, and replacing three replicas in turn would then lose
//! the history. So a source takes [checkpoints](Checkpoint) as it goes, and its snapshot is the last that the floor has passed. The
//! registry and the cut log have their states in memory, and make a snapshot by a [`Replay`].
//!
//! A server does one such job at a time, and each replica waits for a share of its own, so that the three do theirs at different times.

use std::{io, time::Duration};

use cutwater_control::FLOOR_STEPS;
use cutwater_runtime::{Instant, Io, Job};
use cutwater_stream::Outlet;

use super::{ApplierSlot, Replica, replay::Replay};
use crate::{
    machine::Head,
    storage::{Checkpoint, Image, Snapshot, read_entries},
};

/// A snapshot or a checkpoint is written only to save more than this part of its size.
const COMPACTION_RATIO: u64 = 8;
/// A checkpoint is due after entries or a portable snapshot of this size, if they are so many times as large as it is. That is what a start replays.
const CHECKPOINT_BYTES: u64 = cutwater_runtime::mib(8) as u64;
const CHECKPOINT_RATIO: u64 = 4;
/// It is also due for this part of that size, once no entry has come for so long. A load is often followed by none for long.
const LULL_SHARE: u64 = 8;
const LULL: Duration = Duration::from_secs(2);
/// It is also due after this long, or after a step of the floor if that is shorter; but never sooner than that after the last.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(60);
const SHORTEST_INTERVAL: Duration = Duration::from_secs(1);
/// Of the older checkpoints, about so many to a retention are kept. Each keeps the files that the cleaner has emptied since.
const KEPT_PER_RETENTION: u32 = 4;
/// What has found no room is tried again after this long.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// Once a start has had the disk to itself for this long, so many blocks of the archive are checked at this interval.
const SCRUB_DELAY: Duration = Duration::from_secs(if cutwater_runtime::IS_CRAMPED { 0 } else { 10 });
const SCRUB_BLOCKS: usize = 64;
const SCRUB_INTERVAL: Duration = Duration::from_millis(100);
/// Nobody reads a row that stays as it is, so the snapshot is checked this often. Or all three replicas could rot unnoticed.
const SNAPSHOT_SCRUB_INTERVAL: Duration = Duration::from_secs(24 * 3600);

#[derive(Default)]
pub(super) struct Housekeeping {
    job: Option<Job<io::Result<Done>>>,
    /// Whether the applier is to freeze the next state that is stable.
    pub(super) wants_image: bool,
    /// Whether its rows were repaired as they were loaded, so that a checkpoint is due however little has been written since.
    pub(super) has_repaired: bool,
    /// One that waits for a cut to take in its last entry.
    pub(super) image: Option<Image>,
    /// When the last checkpoint was asked for, and the part of each limit at which the next is.
    schedule: Option<(Instant, f64)>,
    /// The index of its last entry when it was last looked at, and since when that has been so.
    last_seen: Option<(u64, Instant)>,
    /// The index at the last floor for which a replay was considered.
    considered: u64,
    not_before: Option<Instant>,
    next_scrub: Option<Instant>,
    next_snapshot_scrub: Option<Instant>,
}

enum Done {
    Checkpoint(Checkpoint),
    Snapshot(Snapshot, Head),
    Nothing,
}

impl Replica {
    /// Starts a job or asks for an image, if either is due, and returns whether it has.
    pub(crate) fn begin_housekeeping(
        &mut self,
        io: &mut dyn Io,
        outlet: &mut Outlet,
        format: u32,
        retention: Duration,
    ) -> io::Result<bool> {
        self.group.store().files.sweep_row_files()?;
        if self.is_within_cut {
            return Ok(false);
        }
        if self.is_source() {
            self.rewind_for_stream(io, outlet)?;
        }
        let may_write = Some(io.now()) >= self.housekeeping.not_before;
        self.housekeeping.job = match self.passed_by_floor() {
            Some(floor) if self.is_source() => self.promote_checkpoint(io, floor),
            Some(floor) if may_write => self.replay_to_floor(io, floor, format)?,
            _ => None,
        };
        if self.is_source() && may_write && !self.is_housekeeping() {
            self.thin_checkpoints(io.now(), retention)?;
            if self.ask_for_image(io, retention) {
                return Ok(true);
            }
            let checkpoint = self.write_checkpoint(io, outlet, format);
            // A start can use it only if the stream's files have its cut.
            if checkpoint.is_some() && io.disk().check_room_to_compact(CHECKPOINT_BYTES).is_ok() {
                outlet.stream_mut(self.log).flush()?;
            }
            self.housekeeping.job = checkpoint.or_else(|| self.write_index(io));
        }
        if !self.is_housekeeping() && !self.is_replaying() {
            self.housekeeping.job = self.scrub(io);
        }
        Ok(self.is_housekeeping())
    }

    pub(super) fn is_housekeeping(&self) -> bool {
        self.housekeeping.job.is_some()
    }

    /// Takes the result of the job if it has one, and returns whether that is still running.
    pub(crate) fn poll_housekeeping(&mut self, io: &mut dyn Io) -> io::Result<bool> {
        let Some(done) = self.housekeeping.job.as_mut().and_then(Job::finished) else {
            return Ok(self.is_housekeeping());
        };
        self.housekeeping.job = None;
        let store = self.group.store_mut();
        match done {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => self.put_off_housekeeping(io.now()),
            Err(error) => return Err(error),
            Ok(Done::Nothing) => {}
            Ok(Done::Checkpoint(checkpoint)) => store.add_checkpoint(checkpoint, io.now())?,
            // A later one has come from the leader meanwhile.
            Ok(Done::Snapshot(snapshot, head)) if store.base() >= head.end => snapshot.remove()?,
            Ok(Done::Snapshot(snapshot, head)) => {
                // A file that is removed is freed when it is last closed, which takes as long as it is large.
                let old = (store.snapshot().cloned(), store.blocks_between(store.base().index, head.end.index)?);
                store.rebase(snapshot, head.end)?;
                io.spawn(Box::new(move || drop(old)));
                self.positions.rebase(head)?;
            }
        }
        Ok(false)
    }

    pub(super) fn put_off_housekeeping(&mut self, now: Instant) {
        tracing::warn!("{:?}: a compaction is put off, as the disk has no room for it", self.log);
        (self.housekeeping.considered, self.housekeeping.not_before) = (0, Some(now + RETRY_INTERVAL));
    }

    /// The head at the floor, if the snapshot may move up to there.
    fn passed_by_floor(&mut self) -> Option<Head> {
        let head = self.boundaries.as_ref().filter(|boundaries| boundaries.has_risen)?.floor.head;
        let ApplierSlot::Local(applier) = &self.applier else { return None };
        let may_move = head.end.index > self.group.store().base().index
            && head <= applier.published
            && !self.group.has_snapshot_in_flight()
            && self.group.commit_if_present(head.end);
        may_move.then_some(head)
    }

    fn promote_checkpoint(&mut self, io: &mut dyn Io, floor: Head) -> Option<Job<io::Result<Done>>> {
        let checkpoint = self.group.store_mut().take_checkpoint(floor)?;
        let head = checkpoint.head;
        Some(Job::start(io, move || Ok(checkpoint.promote()?.map_or(Done::Nothing, |it| Done::Snapshot(it, head)))))
    }

    /// Small entries can drop much, so a replay is also worth it if the present state takes far less than the last snapshot.
    fn replay_to_floor(
        &mut self,
        io: &mut dyn Io,
        floor: Head,
        format: u32,
    ) -> io::Result<Option<Job<io::Result<Done>>>> {
        let ApplierSlot::Local(applier) = &self.applier else { return Ok(None) };
        if floor.end.index <= std::mem::replace(&mut self.housekeeping.considered, floor.end.index) {
            return Ok(None);
        }
        let store = self.group.store_mut();
        let (replay, size) = (Replay::new(store, self.log, floor)?, store.snapshot().map_or(0, Snapshot::plain_size));
        if !is_worth_writing(size, replay.bytes() + size.saturating_sub(applier.state.snapshot_bytes())) {
            return Ok(None);
        }
        let snapshot = Snapshot::create(&store.files, floor.end.index, io.random())?;
        Ok(Some(Job::start(io, move || match snapshot.write_if_room(format, replay.run()?) {
            Ok(()) => Ok(Done::Snapshot(snapshot, floor)),
            Err(error) => snapshot.remove().and(Err(error)),
        })))
    }

    fn ask_for_image(&mut self, io: &mut dyn Io, retention: Duration) -> bool {
        let ApplierSlot::Local(applier) = &self.applier else { return false };
        let (now, store, own) = (io.now(), self.group.store(), &mut self.housekeeping);
        let (asked, share) = *own.schedule.get_or_insert_with(|| (now, random_share(io)));
        let interval = CHECKPOINT_INTERVAL.min(retention / FLOOR_STEPS).max(SHORTEST_INTERVAL);
        let (index, size, row_bytes) = store.last_saved();
        let is_new = applier.state.head.end.index > index && own.image.is_none() && !self.holds.is_held();
        if !is_new || now - asked < SHORTEST_INTERVAL.mul_f64(share) {
            return false;
        }
        let (entries, heap) = (store.bytes_after(index), applier.state.heap().expect("a source's state"));
        // The last checkpoint before a lull comes after the cleaning, or it would keep what that frees.
        let is_time = now - asked >= interval.mul_f64(share) && !heap.is_cleaning();
        let end = applier.state.head.end.index;
        let (_, since) = *own.last_seen.insert(own.last_seen.filter(|&(seen, _)| seen == end).unwrap_or((end, now)));
        let is_lull = now - since >= LULL.mul_f64(share) && !heap.is_cleaning();
        let enough = if is_lull { CHECKPOINT_BYTES / LULL_SHARE } else { CHECKPOINT_BYTES };
        let is_due = std::mem::take(&mut own.has_repaired)
            || store.unsaved_bytes() as f64 >= share * enough.max(CHECKPOINT_RATIO * size) as f64
            || is_time && is_worth_writing(size, entries.saturating_add(row_bytes.saturating_sub(heap.bytes())));
        if is_due {
            (own.wants_image, own.schedule, self.idle_at) = (true, None, None);
        }
        is_due
    }

    fn write_checkpoint(&mut self, io: &mut dyn Io, outlet: &Outlet, format: u32) -> Option<Job<io::Result<Done>>> {
        let (ApplierSlot::Local(applier), published) = (&self.applier, self.published(outlet)?) else { return None };
        let image = self.housekeeping.image.take_if(|image| image.state.head <= applier.published)?;
        let (files, positions) = (self.group.store().files.clone(), self.positions.clone());
        Some(Job::start(io, move || {
            let anchors = positions.anchors_through(image.state.head.end.index)?;
            Checkpoint::write(&files, format, image, published, &anchors).map(Done::Checkpoint)
        }))
    }

    fn write_index(&mut self, io: &mut dyn Io) -> Option<Job<io::Result<Done>>> {
        let (index, files) = (self.group.store_mut().take_index()?, self.group.store().files.clone());
        Some(Job::start(io, move || index.write(&files).map(|()| Done::Nothing)))
    }

    /// Damage ends the process. The next start finds it, and has the log refilled.
    fn scrub(&mut self, io: &mut dyn Io) -> Option<Job<io::Result<Done>>> {
        let (now, store, own) = (io.now(), self.group.store_mut(), &mut self.housekeeping);
        own.next_snapshot_scrub.get_or_insert_with(|| now + SNAPSHOT_SCRUB_INTERVAL.mul_f64(random_share(io)));
        if own.next_snapshot_scrub.take_if(|due| now >= *due).is_some() {
            let snapshot = store.snapshot()?.clone();
            return Some(Job::start(io, move || snapshot.read(None).map(|_| Done::Nothing)));
        }
        let blocks = (now >= *own.next_scrub.get_or_insert(now + SCRUB_DELAY))
            .then(|| store.take_unchecked(SCRUB_BLOCKS))
            .filter(|it| !it.is_empty())?;
        own.next_scrub = Some(now + SCRUB_INTERVAL);
        let files = store.files.clone();
        Some(Job::start(io, move || {
            blocks.iter().try_for_each(|it| read_entries(&files, it).map(drop)).map(|()| Done::Nothing)
        }))
    }

    /// Drops the last checkpoint but two, unless that leaves a long gap. A stream may lose its end, and so need the last but one.
    /// While the floor is held, the gaps grow with the age of the oldest.
    fn thin_checkpoints(&mut self, now: Instant, retention: Duration) -> io::Result<()> {
        let store = self.group.store_mut();
        let own = Vec::from_iter(store.checkpoints().iter().filter_map(|it| Some((it.taken?, it.head))));
        let [.., (before, _), (_, spare), (after, _), _] = own[..] else { return Ok(()) };
        let is_spare = after - before <= retention.max(now - own[0].0) / KEPT_PER_RETENTION;
        store.remove_checkpoints(|checkpoint| is_spare && checkpoint.head == spare)
    }
}

/// Between a half and one.
fn random_share(io: &mut dyn Io) -> f64 {
    0.5 + (io.random() % 512) as f64 / 1024.0
}

fn is_worth_writing(size: u64, saved: u64) -> bool {
    saved.saturating_mul(COMPACTION_RATIO) >= size
}
