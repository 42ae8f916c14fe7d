//! What an evaluator does when no copy of an input has its next cut any more, as after a pause beyond the retention.
//!
//! All that it has derived is then of no use. It closes its links, so that its watches turn to the other copy, and loads again.
//! It first waits for its jobs, as they may write to its folder.

use std::{sync::Arc, time::Duration};

use cutwater_runtime::{Fatal, Instant, Io, NodeId};
use cutwater_topology::Catalog;

use crate::{QueryEvaluator, schedule::Tenants};

/// If its jobs take longer than this, it ends the process, and them with it.
const JOBS_TIMEOUT: Duration = Duration::from_secs(5);
/// It does so too if it is behind again this soon. Its supervisor then paces the attempts.
const LEAST_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Reload {
    pub(crate) catalog: Arc<Catalog>,
    pub(crate) me: NodeId,
    not_before: Instant,
    /// While it waits for its jobs: what it lacks, and until when it waits.
    pending: Option<(String, Instant)>,
}

impl Reload {
    pub(crate) fn new(now: Instant, catalog: Arc<Catalog>, me: NodeId) -> Reload {
        Reload { catalog, me, not_before: now + LEAST_INTERVAL, pending: None }
    }

    pub(crate) fn is_pending(&self) -> bool {
        self.pending.is_some()
    }

    /// Begins if an error says that the evaluator has fallen behind, and passes on any other.
    pub(crate) fn begin(&mut self, io: &mut dyn Io, error: Fatal) -> Result<(), Fatal> {
        match error {
            Fatal::FellBehind(reason) if io.now() >= self.not_before => {
                tracing::warn!(reason, "has fallen behind its inputs, and loads again");
                io.close_all();
                io.claim_cores(false);
                self.pending = Some((reason, io.now() + JOBS_TIMEOUT));
                Ok(())
            }
            error => Err(error),
        }
    }
}

impl QueryEvaluator {
    /// Ends a pending reload once no job runs. Says when to poll again.
    pub(crate) fn finish_reload(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        let (reason, deadline) = self.reload.pending.clone().expect("a reload has begun");
        if io.has_jobs() {
            return if io.now() < deadline { Ok(deadline) } else { Err(Fatal::FellBehind(reason)) };
        }
        self.start_again(io).map(|()| Instant::START)
    }

    /// Replaces it by a new one, which starts from what its folder has. No job may be running.
    pub(crate) fn start_again(&mut self, io: &mut dyn Io) -> Result<(), Fatal> {
        let catalog = self.reload.catalog.clone();
        // The old tenants remove their spools as they go, which must be before the folder is read.
        let cores = io.cores();
        self.tenants = Tenants::new(io, &catalog, cores);
        let new = QueryEvaluator::new(io, catalog, self.reload.me)?.saving_in(self.registry_client.pieces);
        *self = if let Some(gauge) = self.shortage.gauge { new.gauged_by(io, gauge)? } else { new };
        io.release_memory();
        Ok(())
    }
}
