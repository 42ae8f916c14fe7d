//! Replaces a copy's tables by an evaluation from scratch, and checks its stream against that.
//!
//! An image would carry a corrupt count or sum from process to process, for as long as that shows in no output. So a copy whose tables
//! have come from one is audited soon, and any large copy every few hours. A [`Successor`] is derived beside the tables while they go on
//! serving, and then takes their place. Whatever was wrong in them is gone, and no count need be compared.
//!
//! A host has one successor at a time. If it lacks the memory, or they keep failing, the copy drops its tables and loads again.
//!
//! Any large load at a cut that the stream has is compared with the stream, as a successor is. If they differ, the stream is discarded.

use std::{io, time::SystemTime};

use cutwater_protocol::{Cut, Marks};
use cutwater_rows::Digest;
use cutwater_runtime::{Fatal, Instant, Io, Job, is_damage};
use cutwater_store::parallel::{Parallelism, parallel_map};
use cutwater_stream::{Inlet, Payload, Piece, Stream};

use super::{
    Images, Imaging,
    handover::Handover,
    successor::{Succession, Successor},
};
use crate::ProgramNode;

/// After so many successors in a row have failed, the copy loads again.
const MOST_FAILURES: u32 = 3;
/// A copy that is read does that only so many times [`Imaging::first_audit`] after its restore.
const READ_PATIENCE: u32 = 5;

/// Gives whether an evaluation from scratch has come to the stream's rows.
pub(super) type Check = Job<io::Result<bool>>;

/// What a host answers to a copy that asks for the memory of a second set of tables.
pub enum Room {
    /// No other copy gets any until this is dropped.
    Granted(Box<dyn Send>),
    /// Another copy has it.
    Taken,
    /// Too little is free.
    Lacking,
}

/// When a copy is audited, and the audit that is running.
pub(super) struct Audits {
    /// When the tables were last derived from scratch, in this process or an earlier one.
    pub(super) loaded_at: SystemTime,
    /// Since when it has had tables from an image.
    inherited_at: Option<Instant>,
    /// What its intervals are multiplied by, so that the copies of a cluster are not all due together.
    spread: f64,
    not_before: Instant,
    failures: u32,
    pub(super) successor: Option<Box<Successor>>,
    check: Option<Check>,
}

/// What gives the digest of the rows that a stream has now, on any thread and at any later time.
pub(super) fn digest_of_stream(
    stream: &Stream,
    parallelism: Parallelism,
) -> impl FnOnce() -> io::Result<Digest> + Send + use<> {
    let pieces = stream.pieces();
    move || parallel_map(parallelism, pieces?, Piece::digest).into_iter().sum()
}

impl Audits {
    pub(super) fn new(io: &mut dyn Io) -> Audits {
        let (loaded_at, spread) = (io.wall_clock(), 1.0 + (io.random() % 1000) as f64 / 1000.0);
        let (inherited_at, failures, successor, check) = Default::default();
        Audits { loaded_at, inherited_at, spread, not_before: Instant::START, failures, successor, check }
    }

    /// The tables have come from an image, and were last derived from scratch at this time.
    pub(super) fn note_image(&mut self, now: Instant, loaded_at: SystemTime) {
        (self.loaded_at, self.inherited_at) = (loaded_at, Some(now));
    }

    fn note_scratch(&mut self, now: SystemTime) {
        (self.loaded_at, self.inherited_at, self.failures) = (now, None, 0);
    }

    pub(super) fn has_work(&self) -> bool {
        self.inherited_at.is_some() || self.successor.is_some() || self.check.is_some()
    }

    pub(super) fn give_up(&mut self, io: &mut dyn Io) {
        self.successor.take().into_iter().for_each(|successor| successor.give_up(io));
    }

    fn due(&self, io: &mut dyn Io, imaging: &Imaging) -> Instant {
        let age = io.wall_clock().duration_since(self.loaded_at).unwrap_or_else(|ahead| ahead.duration());
        let regular = io.now() + imaging.audit.mul_f64(self.spread).saturating_sub(age);
        let early = self.inherited_at.map_or(Instant::NEVER, |at| at + imaging.first_audit.mul_f64(self.spread));
        regular.min(early).max(self.not_before)
    }
}

impl Images {
    /// The inlet of its audit, while that reads its snapshot.
    pub(crate) fn audit_inlet(&mut self) -> Option<&mut Inlet> {
        self.audits.successor.as_mut()?.inlet.as_mut()
    }

    pub(crate) fn is_auditing(&self) -> bool {
        self.audits.successor.is_some()
    }

    /// Gives up its successor, and tries another later.
    pub(crate) fn fail_audit(&mut self, io: &mut dyn Io, error: &dyn std::error::Error) {
        tracing::info!(%error, "gives up an audit");
        self.audits.give_up(io);
        (self.audits.failures, self.audits.not_before) = (self.audits.failures + 1, io.now() + 10 * self.imaging.delay);
    }
}

impl ProgramNode {
    /// Goes on with its audit, or begins one that is due.
    pub(super) fn audit(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        self.finish_check()?;
        let is_settled = self.is_between_cuts() && !self.span.is_staged && !self.is_superseded;
        let (live, images) = (self.runner.idle_evaluator().filter(|_| is_settled), self.images.as_mut());
        let images = images.expect("it has images");
        if let Some(successor) = &mut images.audits.successor {
            match successor.poll(io, &self.setup, &self.inlet, live) {
                Ok(Succession::Pending(deadline)) => return Ok(deadline),
                Ok(Succession::Ready) => self.succeed(io),
                Err(error) => images.fail_audit(io, &error),
            }
            return Ok(Instant::START);
        }
        let (Some(live), due) = (live, images.audits.due(io, &images.imaging)) else { return Ok(Instant::NEVER) };
        if io.now() < due {
            return Ok(due);
        }
        // A storm needs the cores, but steady large work must not put it off for good.
        let room = match images.audits.failures {
            MOST_FAILURES.. => Room::Lacking,
            _ if io.now() < due + images.imaging.delay && io.are_cores_claimed() => {
                return Ok(due + images.imaging.delay);
            }
            _ => (images.imaging.room)(2 * live.bytes()),
        };
        // Readers wait for a load. Tables that have been in no image are not worth that, and others only once the standby has had its turn.
        let overdue = images.audits.inherited_at.map(|at| at + images.imaging.first_audit * READ_PATIENCE);
        match room {
            Room::Granted(room) => {
                tracing::info!("derives its tables from scratch beside those that it has");
                let successor = Successor::new(&self.setup, (&self.inlet, live), &self.absences.latest, room);
                images.audits.successor = Some(Box::new(successor));
            }
            Room::Lacking if self.deferral.is_unread_standby() || overdue.is_some_and(|it| io.now() >= it) => {
                tracing::info!("loads again, to check its stream");
                images.counts.audits += 1;
                self.start_again(io);
            }
            Room::Lacking => {
                images.audits.not_before = overdue.unwrap_or(io.now() + images.imaging.audit / 8);
                if overdue.is_none() {
                    images.audits.failures = 0;
                }
            }
            Room::Taken => images.audits.not_before = io.now() + images.imaging.delay.mul_f64(images.audits.spread),
        }
        Ok(Instant::START)
    }

    /// Goes on with the tables of its successor. The images are of the old ones.
    fn succeed(&mut self, io: &mut dyn Io) {
        tracing::info!("goes on with tables that it has derived from scratch");
        let images = self.images.as_mut().expect("it has images");
        let (runner, digest, room) = images.audits.successor.take().expect("it has a successor").finish();
        images.discard();
        images.audits.note_scratch(io.wall_clock());
        images.counts.audits += 1;
        let old = std::mem::replace(&mut self.runner, runner).lend();
        io.spawn_in_background(Box::new(move || drop((old, room))));
        self.check_stream(io, move || digest);
    }

    /// It has loaded a cut, which has these rows.
    pub(crate) fn note_load(&mut self, io: &mut dyn Io, cut: Cut, rows: &[(usize, Payload)]) {
        let marks = self.outlet.stream(self.publisher).gaps().map(|gaps| gaps.at(cut));
        let is_comparable = self.is_last_kept(cut) && marks == Some(Marks::Of(self.absences.latest.clone()));
        let Some(images) = &mut self.images else { return };
        match images.handover.take() {
            Some(Handover::Adopted(loaded_at)) => images.audits.note_image(io.now(), loaded_at),
            _ => images.audits.note_scratch(io.wall_clock()),
        }
        if is_comparable && self.runner.profile().bytes() >= images.imaging.least_bytes {
            let rows = rows.to_vec();
            self.check_stream(io, move || {
                rows.into_iter().map(|(output, rows)| Digest::of(output, &rows.into_changes())).sum()
            });
        }
    }

    /// Compares a digest with that of the rows which the stream has now.
    fn check_stream(&mut self, io: &mut dyn Io, digest: impl FnOnce() -> Digest + Send + 'static) {
        let kept = digest_of_stream(self.outlet.stream(self.publisher), self.setup.steps.parallelism.with_at_most(1));
        let check = Job::start_in_background(io, move || Ok(digest() == kept()?));
        self.images.as_mut().expect("it has images").audits.check = Some(check);
    }

    /// Fails if the stream has been found to be wrong or damaged.
    fn finish_check(&mut self) -> Result<(), Fatal> {
        let Some(images) = &mut self.images else { return Ok(()) };
        let Some(outcome) = images.audits.check.as_mut().and_then(Job::finished) else { return Ok(()) };
        images.audits.check = None;
        let error = match outcome {
            Ok(false) => Fatal::WrongStream,
            Err(error) if is_damage(&error) => Fatal::Io(error),
            Ok(true) | Err(_) => return Ok(()),
        };
        self.outlet.stream_mut(self.publisher).discard().and(Err(error))
    }
}
