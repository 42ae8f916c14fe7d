//! How a copy starts from an image.
//!
//! ```text
//!   the image's cut ── its tail ──▶ some later cut ── from the inputs ──▶ the last cut of the stream
//! ```
//!
//! Each arrow is one transaction, whose result the stream has already. The copy then is as if it had been paused at that last cut.
//! It publishes nothing before, and goes on only if its outputs have the digest of the stream's rows. Otherwise it ends, and its next process loads.

use std::{io, time::SystemTime};

use cutwater_engine::Patience;
use cutwater_protocol::{Cut, Epoch, Marks};
use cutwater_rows::Digest;
use cutwater_runtime::{Fatal, Instant, Io, Job};
use cutwater_stream::{Arrival, Delta, Inlet};

use super::{
    Kept,
    audit::digest_of_stream,
    files,
    files::ImageId,
    replay::{Backlog, Replay, doubt},
    tail::Tail,
};
use crate::{Pending, ProgramNode, limits::Standing};

pub(super) struct Restore {
    /// The images that are left to try. It is at the last.
    pub(super) ids: Vec<ImageId>,
    /// The last cut of the stream, and the digest of its rows there.
    target: (Epoch, Cut),
    digesting: Job<io::Result<Digest>>,
    expected: Option<Digest>,
    stage: Option<Stage>,
}

enum Stage {
    Reading(Job<io::Result<Restored>>),
    /// With the rows that have come.
    Fetching(Restored, Backlog),
    Applying(Job<io::Result<Restored>>),
    Comparing(Restored),
}

/// An evaluator on its way.
struct Restored {
    replay: Replay,
    cut: Cut,
    loaded_at: SystemTime,
    image: Kept,
}

impl Restore {
    pub(super) fn is_reading(&self) -> bool {
        matches!(self.stage, Some(Stage::Reading(_)))
    }
}

impl ProgramNode {
    /// Begins with the latest of some images that its stream has the cut of, if any. The runner must be new.
    pub(super) fn begin_restore(&mut self, io: &mut dyn Io, mut ids: Vec<ImageId>) {
        let (stream, disk) = (self.outlet.stream(self.publisher), io.disk());
        let is_whole = |(_, cut): &(Epoch, Cut)| stream.gaps().is_some_and(|gaps| gaps.at(*cut) == Marks::default());
        let target = stream.extent().map(|extent| (extent.epoch, extent.upper)).filter(is_whole);
        let target = target.filter(|&target| Some(target) >= self.span.since && self.end_of_span().is_none());
        let is_in_stream = |id: &ImageId| {
            target.is_some_and(|(_, last)| id.cut <= last) && id.history == files::history(stream, id.cut)
        };
        ids.extract_if(.., |id| !is_in_stream(id)).for_each(|id| id.remove(&*disk));
        let (Some(&id), Some(target), Some(lineage)) = (ids.last(), target, stream.lineage().cloned()) else { return };

        let (digesting, labeller) = (
            digest_of_stream(stream, self.setup.steps.parallelism),
            self.labeller(id, self.rules(), &self.setup.program),
        );
        let (mut evaluator, parallelism) = (self.runner.lend(), self.setup.steps.parallelism);
        let limits = self.setup.limits(Standing::Finished);
        evaluator.limit(limits.memory, limits.ceiling, limits.work.saturating_mul(Patience::LOAD));
        let reading = Job::start(io, move || {
            let (file, tail) = id.open(&*disk)?;
            if file.size() > limits.memory {
                return doubt("it exceeds the program's limits");
            }
            let (loaded_at, digest) = files::read(labeller(), &*file, parallelism, |reader| {
                Ok(evaluator.restore(reader, |output, rows| Digest::of(output.0, &rows))?.into_iter().sum())
            })?;
            let (mut tail, work) = (Tail::new(tail, id, evaluator.bytes()), evaluator.work());
            let mut since = Backlog::default();
            let through = tail.recover((target.1, &lineage), |input, rows| since.push(input, rows))?;
            let image = Kept { id, written_back: file.size(), file, tail, work };
            Ok(Restored {
                replay: Replay::new(evaluator, digest).apply(since)?,
                cut: through.unwrap_or(id.cut),
                loaded_at,
                image,
            })
        });
        let (digesting, stage) = (Job::start(io, digesting), Some(Stage::Reading(reading)));
        let images = self.images.as_mut().expect("it has images");
        images.restore = Some(Restore { ids, target, digesting, expected: None, stage });
    }

    /// Goes on with its restore. If that fails, it tries an earlier image, or else loads.
    pub(crate) fn restore(&mut self, io: &mut dyn Io) -> Result<Pending, Fatal> {
        // It may first be fetching one.
        let Some(mut restore) = self.images.as_mut().and_then(|images| images.restore.take()) else {
            return Ok(Pending { is_behind: true, deadline: Instant::NEVER });
        };
        let was_reading = restore.is_reading();
        let outcome = self.advance_restore(io, &mut restore);
        let images = self.images.as_mut().expect("it has images");
        match outcome {
            Ok(None) => {
                images.restore = Some(restore);
                self.follow_lineage()?;
                return Ok(Pending { is_behind: true, deadline: Instant::NEVER });
            }
            Ok(Some(restored)) if Some(restored.replay.digest) != restore.expected => return Err(Fatal::WrongImage),
            Ok(Some(Restored { replay, cut, loaded_at, image })) => {
                tracing::info!(%cut, image = %image.id.cut, "goes on from an image");
                restore.ids.iter().filter(|&&id| id != image.id).for_each(|id| id.remove(&*images.disk));
                images.kept = vec![image];
                images.audits.note_image(io.now(), loaded_at);
                images.counts.restored += 1;
                self.runner.resume(replay.evaluator);
                (self.cut, self.absences.load, self.last_change) = (Some(cut), Some(cut), cut);
                self.reporter.expedite();
            }
            Err(error) => {
                tracing::info!(%error, "cannot go on from an image");
                images.counts.refused += 1;
                let earlier = if was_reading { restore.ids.len() - 1 } else { 0 };
                restore.ids.drain(earlier..).for_each(|id| id.remove(&*images.disk));
                self.load(io, self.published.max(self.span.since), None);
                self.begin_restore(io, restore.ids);
            }
        }
        Ok(Pending { is_behind: true, deadline: Instant::START })
    }

    /// Gives the evaluator once it is at the stream's last cut, and the digest of the stream is known too.
    fn advance_restore(&mut self, io: &mut dyn Io, restore: &mut Restore) -> io::Result<Option<Restored>> {
        let (epoch, last) = restore.target;
        restore.expected = restore.expected.or(restore.digesting.finished().transpose()?);
        loop {
            let (stage, goes_on) = match restore.stage.take().expect("a restore has a stage") {
                Stage::Reading(mut job) => match job.finished().transpose()? {
                    Some(restored) => {
                        let lineage = self.outlet.stream(self.publisher).lineage().expect("it has a stream");
                        let inlet = Inlet::after(self.setup.inputs.clone(), (epoch, restored.cut), lineage, &[]);
                        self.inlet = inlet.scoped(&self.setup.scopes).taken_early();
                        (Stage::Fetching(restored, Backlog::default()), true)
                    }
                    None => (Stage::Reading(job), false),
                },
                Stage::Fetching(restored, ..) if restored.cut == last => (Stage::Comparing(restored), true),
                Stage::Fetching(mut restored, mut rest) => {
                    if self.fetch(last, &restored.image.tail, &mut rest)? {
                        let whole = Arrival::Cut(Delta { cut: last, changes: rest.lists.clone() });
                        restored.image.tail.add(&whole, self.inlet.lineage())?;
                        let apply =
                            move || Ok(Restored { replay: restored.replay.apply(rest)?, cut: last, ..restored });
                        (Stage::Applying(Job::start(io, apply)), false)
                    } else {
                        (Stage::Fetching(restored, rest), false)
                    }
                }
                Stage::Applying(mut job) => match job.finished().transpose()? {
                    Some(restored) => (Stage::Comparing(restored), true),
                    None => (Stage::Applying(job), false),
                },
                Stage::Comparing(restored) => match restore.expected {
                    Some(_) if self.is_known_to_be_whole(epoch, last)? => return Ok(Some(restored)),
                    _ => (Stage::Comparing(restored), false),
                },
            };
            restore.stage = Some(stage);
            if !goes_on {
                return Ok(None);
            }
        }
    }

    /// Takes what has come of the cuts up to the `last`, and returns whether that is all.
    fn fetch(&mut self, last: Cut, tail: &Tail, rest: &mut Backlog) -> io::Result<bool> {
        while self.inlet.released() < Some(last)
            && let Some(arrival) = self.inlet.release_early(last)
        {
            rest.add(arrival);
        }
        if !tail.has_room_for(rest.bytes()) {
            return doubt("too much has changed since");
        }
        match self.inlet.released() == Some(last) {
            true if *self.inlet.marks() != Marks::default() => doubt("an input is in a gap"),
            has_all => Ok(has_all),
        }
    }

    /// Whether the cut log has told of a cut, and has it within no gap of the program.
    fn is_known_to_be_whole(&self, epoch: Epoch, cut: Cut) -> io::Result<bool> {
        match self.own_gaps.notice() {
            Some(notice) if notice.epoch != epoch || notice.cut < cut => doubt("its cut is of another history"),
            Some(notice) if notice.gaps.at(cut) != Marks::default() => doubt("its cut is within a gap"),
            notice => Ok(notice.is_some()),
        }
    }
}
