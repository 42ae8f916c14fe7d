//! Checks a copy against an evaluation from scratch.
//!
//! An image would carry a corrupt count or sum from process to process, for as long as that shows in no output. So now and then a
//! standby that nobody reads drops its tables, and loads again. That takes no further memory.
//!
//! Any large load at a cut that the stream has is compared with the stream. If they differ, the stream is discarded.

use std::{io, time::SystemTime};

use cutwater_protocol::{Cut, Marks};
use cutwater_rows::Digest;
use cutwater_runtime::{Fatal, Instant, Io, Job, is_damage};
use cutwater_store::parallel::{Parallelism, parallel_map};
use cutwater_stream::{Payload, Piece, Stream};

use super::{Images, handover::Handover};
use crate::ProgramNode;

/// Gives whether a load has come to the stream's rows.
pub(super) type Check = Job<io::Result<bool>>;

/// What gives the digest of the rows that a stream has now, on any thread and at any later time.
pub(super) fn digest_of_stream(
    stream: &Stream,
    parallelism: Parallelism,
) -> impl FnOnce() -> io::Result<Digest> + Send + use<> {
    let pieces = stream.pieces();
    move || parallel_map(parallelism, pieces?, Piece::digest).into_iter().sum()
}

impl Images {
    /// The nonce keeps the standbys of a cluster from all loading together.
    pub(super) fn is_audit_due(&self, now: SystemTime) -> bool {
        let interval = |nonce: u64| self.imaging.audit.mul_f64(1.0 + (nonce % 1000) as f64 / 1000.0);
        let age = now.duration_since(self.loaded_at).unwrap_or_else(|ahead| ahead.duration());
        self.kept.last().is_some_and(|image| age >= interval(image.id.nonce))
    }
}

impl ProgramNode {
    pub(super) fn begin_audit(&mut self, io: &mut dyn Io) -> Instant {
        tracing::info!("loads again, to check its stream");
        self.images.iter_mut().for_each(|images| images.counts.audits += 1);
        self.start_again(io).deadline
    }

    /// It has loaded a cut, which has these rows.
    pub(crate) fn note_load(&mut self, io: &mut dyn Io, cut: Cut, rows: &[(usize, Payload)]) {
        let marks = self.outlet.stream(self.publisher).gaps().map(|gaps| gaps.at(cut));
        let is_comparable = self.is_last_kept(cut) && marks == Some(Marks::Of(self.absences.latest.clone()));
        let Some(images) = &mut self.images else { return };
        images.loaded_at = if let Some(Handover::Adopted(at)) = images.handover.take() { at } else { io.wall_clock() };
        if is_comparable && self.runner.profile().bytes() >= images.imaging.least_bytes {
            let (one_thread, rows) = (self.setup.steps.parallelism.with_at_most(1), rows.to_vec());
            let kept = digest_of_stream(self.outlet.stream(self.publisher), one_thread);
            images.check = Some(Job::start_in_background(io, move || {
                let loaded = rows.into_iter().map(|(output, rows)| Digest::of(output, &rows.into_changes()));
                Ok(loaded.sum::<Digest>() == kept()?)
            }));
        }
    }

    /// Fails if the stream has been found to be wrong or damaged.
    pub(super) fn finish_check(&mut self) -> Result<(), Fatal> {
        let Some(images) = &mut self.images else { return Ok(()) };
        let Some(outcome) = images.check.as_mut().and_then(Job::finished) else { return Ok(()) };
        images.check = None;
        let error = match outcome {
            Ok(false) => Fatal::WrongStream,
            Err(error) if is_damage(&error) => Fatal::Io(error),
            Ok(true) | Err(_) => return Ok(()),
        };
        self.outlet.stream_mut(self.publisher).discard().and(Err(error))
    }
}
