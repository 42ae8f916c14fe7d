//! Decides when the history gets a manifest, and at which cut.
//!
//! A checkpoint chooses a cut that all tenants have passed. A second later, when the watches have sent them, the diffs up to there are
//! flushed. Then the tenants say what they knew at that cut. They are never stopped for it, so it is given up if one can no longer tell.

use std::{io, time::Duration};

use cutwater_history::Resume;
use cutwater_protocol::Cut;
use cutwater_runtime::{Instant, Io};

use crate::{ingest::InputStreams, registry_client::RegistryClient, schedule::Tenants};

/// The time between two checkpoints, unless the floor rises. A restart replays about as much.
const INTERVAL: Duration = Duration::from_secs(2);
/// A checkpoint looks at every query on the role's thread, so each lengthens the interval by this.
const QUERY_INTERVAL: Duration = Duration::from_micros(25);

#[derive(Default)]
pub(crate) enum Checkpoint {
    #[default]
    Due,
    Chosen(Resume),
    Flushing(Resume),
    /// The next is due at this time, or once the floor is above this cut.
    Idle(Instant, Cut),
}

impl Checkpoint {
    /// This is due once a second.
    pub(crate) fn maintain(&mut self, now: Instant, inputs: &InputStreams, tenants: &mut Tenants) {
        *self = match std::mem::take(self) {
            Checkpoint::Idle(due, floor) if now < due && floor == tenants.history.floor => Checkpoint::Idle(due, floor),
            Checkpoint::Idle(..) | Checkpoint::Due => {
                inputs.resume_at(tenants.passed, tenants.applied()).map_or(Checkpoint::Due, Checkpoint::Chosen)
            }
            Checkpoint::Chosen(resume) => {
                tenants.history.flush_through(resume.cut);
                Checkpoint::Flushing(resume)
            }
            flushing @ Checkpoint::Flushing(_) => flushing,
        };
    }

    pub(crate) fn poll(&mut self, io: &mut dyn Io, tenants: &mut Tenants, client: &RegistryClient) -> io::Result<()> {
        let Checkpoint::Flushing(resume) = self else { return Ok(()) };
        // A query that has been given up lacks its later diffs, and must not come back without them.
        if !tenants.history.is_flushed() || client.has_unlogged_failures() {
            return Ok(());
        }
        let (resume, floor) = (resume.clone(), tenants.history.floor);
        *self = Checkpoint::Due;
        if let Some(kept) = (resume.cut >= floor).then(|| tenants.kept_at(resume.cut)).flatten() {
            *self = Checkpoint::Idle(io.now() + INTERVAL + QUERY_INTERVAL * kept.queries.len() as u32, floor);
            tenants.history.save(io, resume, kept)?;
        }
        Ok(())
    }
}
