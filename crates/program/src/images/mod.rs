//! Images of a copy's tables, with which a restart costs what has changed and not what there is.
//!
//! Now and then a copy writes its tables as they are between two cuts. All input since goes into the image's [`tail`]. A copy that starts
//! [`restore`]s the image, and applies the tail as one transaction. That takes it to the last cut of its stream, where a load would have.
//!
//! An image is a cache, and any doubt means a load. So it is discarded at a gap, even of one tenant, when the copy loads again or stops
//! for an error, and before the disk runs short. Nothing waits for it to be synced. An [`audit`] soon replaces the tables that have come from one.
//! A copy that has no files of its own may get some by a [`handover`].
//!
//! The evaluator stands still while it is written. So a copy that is read gives up as soon as rows come. A standby does not.

mod audit;
mod files;
mod handover;
mod replay;
mod restore;
mod successor;
mod tail;

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use cutwater_engine::{DeltaRules, Evaluator};
use cutwater_plan::RelationId;
use cutwater_protocol::{Cut, Lineage, Marks};
use cutwater_rows::Changes;
use cutwater_runtime::{Disk, Fatal, File, Instant, Io, Job, mib, transfer, transfer::Donations};
use cutwater_stream::Arrival;
use cutwater_topology::Catalog;

use self::{audit::Audits, files::ImageId, handover::Handover, restore::Restore, tail::Tail};
pub use self::{audit::Room, files::discard_images};
use crate::ProgramNode;

/// About the nanoseconds that a unit of work takes, and a byte of a tail to be counted.
const WORK_NANOS: u64 = 8;
const TAIL_BYTE_NANOS: u64 = 30;
/// An image is renewed once its tail would take so many nanoseconds for each byte of the tables. Writing one takes about one.
const RENEWAL_NANOS: u64 = 3;
/// Beside its tables, an image counts for so many times the size of the smallest.
const OVERHEAD_SHARE: u64 = 8;
/// A tail that would take this long does not wait for the usual time of a renewal.
const LONG_REPLAY: Duration = Duration::from_secs(2);
/// Nor does one that is half full, as its image would be lost first. It waits for that time divided by this.
const EARLY_RENEWAL_SHARE: u32 = 4;
/// A copy's images come to no more than so many bytes a second.
const BYTES_PER_SECOND: u64 = 16 << 20;
/// The disk is asked to write so much of a new image in each such interval. All at once would hold up the syncs of the logs.
const WRITEBACK_BYTES: u64 = 2 << 20;
const WRITEBACK_INTERVAL: Duration = Duration::from_millis(32);
/// A stream's last cuts are written at its first turn after this long. An evaluator's manifest is of a cut that is over a second old.
const FLUSH_INTERVAL: Duration = Duration::from_millis(750);
/// After each attempt in a row that has failed, the next waits twice as long, up to so many times.
const MOST_DOUBLINGS: u32 = 6;

/// When a copy writes images, and which it may read.
#[derive(Clone, Copy)]
pub struct Imaging {
    /// A digest of the program's rules, and of all that they read.
    pub rules: u64,
    /// Gives a digest of the build. It is not called unless the program is large enough.
    pub build: fn() -> u64,
    /// Smaller tables are soon derived again.
    pub least_bytes: u64,
    /// How soon a copy without an image writes one, and how often it looks at the room on its disk.
    pub delay: Duration,
    /// The usual time from one image to its renewal, at least.
    pub renewal: Duration,
    /// A copy derives its tables from scratch after this long, or up to twice that.
    pub audit: Duration,
    /// The same once they have come from an image. By then a cluster that has restarted has caught up.
    pub first_audit: Duration,
    /// Asks the host for so many bytes for that.
    pub room: fn(u64) -> Room,
    /// Opens the folder of another node of the host, by its name.
    pub folder_of: fn(&str) -> Option<Box<dyn Disk>>,
}

impl Imaging {
    /// The usual settings.
    pub fn new(rules: u64, build: fn() -> u64, room: fn(u64) -> Room) -> Imaging {
        let [delay, renewal, audit, first_audit] = [3, 60, 6 * 3600, 60].map(Duration::from_secs);
        Imaging {
            rules,
            build,
            least_bytes: mib(4) as u64,
            delay,
            renewal,
            audit,
            first_audit,
            room,
            folder_of: |_| None,
        }
    }
}

/// What has become of a copy's images since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct ImageCounts {
    /// How many it has written whole.
    pub written: u64,
    /// How many it has gone on from.
    pub restored: u64,
    /// How many it has read in vain.
    pub refused: u64,
    /// How often an audit has replaced its tables.
    pub audits: u64,
    /// Whether it has fetched the folder of another copy.
    pub fetched: u64,
    /// Whether it has adopted tables of an earlier version.
    pub adopted: u64,
}

/// A copy's images, and its work on them.
pub(crate) struct Images {
    imaging: Imaging,
    disk: Arc<dyn Disk>,
    /// So many bytes stay free for the logs and the evaluators, which may share the disk.
    reserve: u64,
    /// The oldest first. One stays until the next has had the time to reach the disk.
    kept: Vec<Kept>,
    writing: Option<Writing>,
    restore: Option<Restore>,
    handover: Option<Handover>,
    donations: Donations,
    audits: Audits,
    /// When an image was last written or given up, and its size.
    attempted: (Instant, u64),
    failures: u32,
    /// When the next is to be written, once it is due, and the pause since the last by which that was planned.
    planned: Option<(Instant, Duration)>,
    room_due: Instant,
    writeback_due: Instant,
    flush_due: Instant,
    /// The copy's cut at the last flush.
    flushed_at: Option<Cut>,
    counts: ImageCounts,
}

struct Kept {
    id: ImageId,
    file: Arc<dyn File>,
    tail: Tail,
    /// The evaluator's work up to the image.
    work: u64,
    written_back: u64,
}

struct Writing {
    image: Kept,
    job: Job<(Box<DeltaRules>, io::Result<()>)>,
    is_given_up: Arc<AtomicBool>,
}

impl Images {
    /// Adds what the evaluator is given to the tails. `is_whole` says that it lacks no tenant's rows.
    pub(crate) fn record(&mut self, arrival: &Arrival, lineage: &Lineage, is_whole: bool) {
        self.audits.successor.iter_mut().for_each(|successor| successor.record(arrival));
        let mut images = self.kept.iter_mut().chain(self.writing.as_mut().map(|it| &mut it.image)).peekable();
        if images.peek().is_some() && !(is_whole && images.all(|it| it.tail.add(arrival, lineage).is_ok())) {
            self.discard();
        }
        self.kept.extract_if(.., |it| it.tail.is_too_long()).for_each(|it| it.id.remove(&*self.disk));
    }

    /// Removes them all. The evaluator still comes back from one that is being written.
    fn discard(&mut self) {
        self.kept.drain(..).for_each(|it| it.id.remove(&*self.disk));
        self.writing.iter().for_each(|it| it.is_given_up.store(true, Relaxed));
    }

    /// The same, as the evaluator is dropped.
    pub(crate) fn forget(&mut self, io: &mut dyn Io) {
        if let Some(Handover::Twin(mut fetch) | Handover::Predecessor(mut fetch, ..)) = self.handover.take() {
            fetch.leave_donor(io);
        }
        self.discard();
        self.audits.give_up(io);
        self.writing.take().into_iter().for_each(|it| it.image.id.remove(&*self.disk));
        self.restore.take().into_iter().flat_map(|it| it.ids).for_each(|id| id.remove(&*self.disk));
    }

    pub(crate) fn is_restoring(&self) -> bool {
        self.restore.is_some() || self.is_reading()
    }

    /// Whether the copy's inlet is not yet the one that it will go on with.
    pub(crate) fn is_reading(&self) -> bool {
        self.restore.as_ref().is_some_and(Restore::is_reading) || matches!(self.handover, Some(Handover::Twin(_)))
    }

    /// The numbers for the node's report.
    pub(crate) fn counters(&self) -> impl Iterator<Item = (String, u64)> {
        let bytes = self.kept.iter().map(|it| it.file.size() + it.tail.size()).sum();
        let ImageCounts { written, restored, audits, .. } = self.counts;
        let counters = [
            ("image_bytes", bytes),
            ("images_written_total", written),
            ("images_restored_total", restored),
            ("audits_total", audits),
        ];
        counters.into_iter().map(|(name, n)| (name.into(), n))
    }

    /// Most programs are small, and never have any.
    fn has_work(&self, evaluator: Option<&DeltaRules>) -> bool {
        evaluator.is_some_and(|it| it.bytes() >= self.imaging.least_bytes)
            || !self.kept.is_empty()
            || self.writing.is_some()
            || self.audits.has_work()
    }

    fn has_room_for(&self, bytes: u64) -> bool {
        self.disk.free_bytes().is_ok_and(|free| free >= self.reserve.saturating_add(bytes))
    }

    /// Has the images go to the disk, or make room on it.
    fn maintain(&mut self, now: Instant) -> Instant {
        if self.kept.is_empty() {
            return Instant::NEVER;
        }
        if now >= self.room_due {
            self.room_due = now + self.imaging.delay;
            if !self.has_room_for(0) {
                tracing::warn!("discards its image, as the disk is short of room");
                self.discard();
            }
        }
        let Some(newest) = self.kept.last_mut() else { return Instant::NEVER };
        if newest.written_back < newest.file.size() {
            if now >= self.writeback_due {
                newest.file.start_writeback(newest.written_back, WRITEBACK_BYTES);
                (newest.written_back, self.writeback_due) =
                    (newest.written_back + WRITEBACK_BYTES, now + WRITEBACK_INTERVAL);
            }
            return self.writeback_due;
        }
        if now >= self.attempted.0 + self.imaging.renewal * 2 / 3 {
            self.kept.drain(..self.kept.len() - 1).for_each(|it| it.id.remove(&*self.disk));
        }
        self.room_due
    }

    /// When to write an image of this evaluator, if one is needed.
    fn due(&mut self, io: &mut dyn Io, evaluator: &DeltaRules) -> Option<Instant> {
        let (Imaging { least_bytes, delay, renewal, .. }, bytes) = (self.imaging, evaluator.bytes());
        let replay = |it: &Kept| WORK_NANOS * (evaluator.work() - it.work) + TAIL_BYTE_NANOS * it.tail.weight();
        let replay = self.kept.last().map_or(Duration::MAX, |image| Duration::from_nanos(replay(image)));
        let is_pressing = replay >= LONG_REPLAY || self.kept.last().is_some_and(|it| it.tail.is_half_full());
        let is_worth_it = replay >= Duration::from_nanos(RENEWAL_NANOS * (bytes + OVERHEAD_SHARE * least_bytes));
        if bytes < least_bytes || !(is_pressing || is_worth_it) {
            return None;
        }
        let (last, size) = self.attempted;
        let pause = match self.planned {
            None if replay >= LONG_REPLAY => Duration::ZERO,
            _ if is_pressing => renewal / EARLY_RENEWAL_SHARE,
            _ => renewal,
        };
        let pause = pause.max(Duration::from_secs(size / BYTES_PER_SECOND));
        self.planned.take_if(|(_, planned)| pause < *planned);
        // The copies of a host have all started together.
        let spread = delay * (1 << self.failures.min(MOST_DOUBLINGS));
        let mut drawn = || io.now().max(last + pause) + spread.mul_f64(0.5 + (io.random() % 1000) as f64 / 1000.0);
        Some(self.planned.get_or_insert_with(|| (drawn(), pause)).0)
    }

    /// The evaluator, once it has been written or has been given up on.
    fn finish_writing(&mut self, now: Instant) -> Option<Box<DeltaRules>> {
        let (evaluator, written) = self.writing.as_mut()?.job.finished()?;
        let Writing { image, is_given_up, .. } = self.writing.take()?;
        self.attempted = (now, image.file.size());
        let wanted = |()| if is_given_up.load(Relaxed) { Err(io::ErrorKind::Interrupted.into()) } else { Ok(()) };
        match written.and_then(wanted).and_then(|()| image.id.publish(&*self.disk)) {
            Ok(()) => {
                tracing::info!(cut = %image.id.cut, bytes = image.file.size(), "has written an image");
                self.kept.drain(..self.kept.len().saturating_sub(1)).for_each(|it| it.id.remove(&*self.disk));
                self.kept.push(image);
                (self.failures, self.counts.written) = (0, self.counts.written + 1);
            }
            Err(error) => {
                if error.kind() != io::ErrorKind::Interrupted {
                    tracing::warn!(%error, "cannot write an image");
                }
                image.id.remove(&*self.disk);
                self.failures += 1;
            }
        }
        Some(evaluator)
    }
}

impl ProgramNode {
    /// The same node, which writes images, and starts from one if it can. This must come after its other settings.
    pub fn with_images(mut self, io: &mut dyn Io, catalog: &Catalog, imaging: Imaging) -> Self {
        transfer::clear(&*io.disk());
        self.images = Some(Box::new(Images {
            imaging,
            disk: io.disk(),
            reserve: self.setup.disk_reserve,
            kept: Vec::new(),
            writing: None,
            restore: None,
            handover: None,
            donations: Donations::default(),
            audits: Audits::new(io),
            attempted: (io.now(), 0),
            failures: 0,
            planned: None,
            room_due: Instant::START,
            writeback_due: Instant::START,
            flush_due: Instant::START,
            flushed_at: None,
            counts: ImageCounts::default(),
        }));
        let ids = ImageId::list(&*io.disk());
        self.begin_restore(io, ids);
        self.begin_handover(io, catalog);
        self
    }

    /// What has become of its images.
    pub fn image_counts(&self) -> ImageCounts {
        self.images.as_ref().map(|images| images.counts).unwrap_or_default()
    }

    /// For a simulation of corruption: between cuts, counts rows of an input that the copy never had. Returns whether it could.
    pub fn count_stray_rows(&mut self, input: RelationId, rows: Changes) -> bool {
        if self.cut.is_none() || self.runner.idle_evaluator().is_none() {
            return false;
        }
        let mut evaluator = self.runner.lend();
        evaluator.step(vec![vec![(input, rows)]]);
        self.runner.give_back(evaluator);
        true
    }

    /// The process is about to end for an error. The next must not come to the same state again.
    pub(crate) fn discard_images_for_good(&self) {
        self.images.iter().for_each(|images| _ = discard_images(&*images.disk));
    }

    /// Gives the evaluator an arrival, and the tails too.
    pub(crate) fn give(&mut self, arrival: Arrival) {
        if let Some(images) = &mut self.images {
            images.record(&arrival, self.inlet.lineage(), self.absences.latest.is_empty());
        }
        self.runner.push(arrival);
    }

    /// Does what is due about images, after the copy has evaluated what it can.
    pub(crate) fn tend_images(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        self.images.iter_mut().for_each(|images| images.donations.poll(io));
        let deadline = self.advance_handover(io)?;
        let has_work = self.images.as_ref().is_some_and(|images| images.has_work(self.runner.idle_evaluator()));
        // Only a large network has relays.
        if has_work || !self.relay_of.is_empty() {
            self.flush_if_due(io)?;
        }
        if !has_work {
            return Ok(deadline);
        }
        Ok(deadline.min(self.audit(io)?).min(self.keep_images(io)?))
    }

    /// Writes the cuts that its stream and its tails have only in memory. After a kill of all, its readers then load from its files while it
    /// is still loading itself, and its own restore waits for no input. It sets no timer, as no cut comes without a turn.
    fn flush_if_due(&mut self, io: &mut dyn Io) -> Result<(), Fatal> {
        let Some(images) = self.images.as_mut().filter(|it| io.now() >= it.flush_due && !self.is_mid_cut) else {
            return Ok(());
        };
        images.flush_due = io.now() + FLUSH_INTERVAL;
        if !images.has_room_for(0) {
            return Ok(());
        }
        if images.kept.last_mut().is_some_and(|it| it.tail.flush().is_err()) {
            images.discard();
        }
        let is_idle = std::mem::replace(&mut images.flushed_at, self.cut) >= Some(self.last_change);
        let stream = self.outlet.stream_mut(self.publisher);
        Ok(if is_idle { stream.flush_lazily() } else { stream.flush() }?)
    }

    /// The digest of its rules.
    fn rules(&self) -> u64 {
        self.images.as_ref().expect("it has images").imaging.rules
    }

    fn keep_images(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        let is_settled =
            self.is_between_cuts() && self.absences.latest.is_empty() && !self.span.is_staged && !self.is_superseded;
        let is_waited_for = self.runner.lacks_evaluator() && (self.outlet.is_read(io.now()) || self.is_awaited());
        let Some(images) = &mut self.images else { return Ok(Instant::NEVER) };
        if let Some(evaluator) = images.finish_writing(io.now()) {
            self.runner.give_back(evaluator);
            return Ok(Instant::START);
        }
        let floor = self.inlet.floor();
        if images.kept.iter_mut().any(|it| it.tail.follow_floor(floor).is_err()) {
            images.discard();
        }
        let deadline = images.maintain(io.now());
        if let Some(writing) = &images.writing {
            writing.is_given_up.fetch_or(is_waited_for, Relaxed);
            return Ok(deadline);
        }
        let Some(evaluator) = self.runner.idle_evaluator().filter(|_| is_settled) else { return Ok(deadline) };
        let Some(due) = images.due(io, evaluator) else { return Ok(deadline) };
        if io.now() < due {
            return Ok(deadline.min(due));
        }
        // A storm needs the cores, but steady large work must not put it off for good.
        if io.now() < due + 4 * images.imaging.delay && io.are_cores_claimed() {
            return Ok(deadline.min(io.now() + images.imaging.delay / 10));
        }
        images.planned = None;
        if !images.has_room_for(2 * evaluator.bytes()) || self.begin_writing(io)?.is_err() {
            self.images.iter_mut().for_each(|images| images.failures += 1);
        }
        Ok(Instant::START)
    }

    /// Whether its evaluator has had exactly the cuts that its stream has, with the rows of the same tenants.
    fn is_between_cuts(&self) -> bool {
        let stream = self.outlet.stream(self.publisher);
        let Some(cut) = self.cut.filter(|&cut| Some(cut) == self.inlet.released()) else { return false };
        self.state.is_evaluating()
            && !(self.has_early_rows || self.is_mid_cut || self.has_skipped)
            && self.absences.undeleted.is_empty()
            && self.absences.fetch.is_none()
            && stream.extent().is_some_and(|extent| extent.upper == cut)
            && stream.gaps().is_some_and(|gaps| gaps.at(cut) == Marks::Of(self.absences.latest.clone()))
    }

    /// Lends the evaluator to a job that writes it. The outer error is the stream's.
    fn begin_writing(&mut self, io: &mut dyn Io) -> Result<io::Result<()>, Fatal> {
        // A later process must find the image's cut in the stream.
        self.outlet.stream_mut(self.publisher).flush()?;
        let cut = self.cut.expect("it is between cuts");
        let id = ImageId { cut, history: files::history(self.outlet.stream(self.publisher), cut), nonce: io.random() };
        let labeller = self.labeller(id, self.rules(), &self.setup.program);
        let images = self.images.as_mut().expect("it writes images");
        let bytes = self.runner.idle_evaluator().expect("it is between cuts").bytes();
        let (file, tail) = match id.create(&*images.disk) {
            Ok((file, tail)) => (file, Tail::new(tail, id, bytes)),
            Err(error) => return Ok(Err(error)),
        };
        let (mut evaluator, is_given_up) = (self.runner.lend(), Arc::new(AtomicBool::new(false)));
        let image = Kept { id, file: file.clone(), tail, work: evaluator.work(), written_back: 0 };
        let (stop, loaded_at) = (is_given_up.clone(), images.audits.loaded_at);
        let job = Job::start(io, move || {
            let written = files::write(&mut evaluator, loaded_at, labeller(), &*file, &stop);
            (evaluator, written)
        });
        images.writing = Some(Writing { image, job, is_given_up });
        Ok(Ok(()))
    }
}
