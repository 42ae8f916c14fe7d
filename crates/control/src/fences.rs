//! Fences off the gateways that have missed a revision, at the log of each source whose writes it changes.
//!
//! The catalog says which those are. A fence can be repeated, so a new leader just sends all again.

use std::{collections::BTreeMap, time::Duration};

use cutwater_log_client::Client;
use cutwater_protocol::log::{Reply, Request};
use cutwater_runtime::{Instant, Io};
use cutwater_topology::{Catalog, CatalogStamp, RevisionId, SourceId};

/// A fence is sent again if it has not been recorded within this time.
const TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct Fences {
    pub(super) client: Client<(SourceId, CatalogStamp)>,
    sources: BTreeMap<SourceId, Wanted>,
}

struct Wanted {
    cause: Step,
    stamp: CatalogStamp,
    /// When to send it. `None` once it is recorded.
    due: Option<Instant>,
    has_been_tried: bool,
}

/// How far a revision has come. Each step has a fence of its own.
#[derive(Clone, Copy, PartialEq)]
enum Step {
    /// This fence shows that the log is up, before any source is written as `alone` for a revision that would time out.
    Staged(RevisionId),
    BegunAlone(RevisionId),
    Committed(CatalogStamp),
}

impl Fences {
    pub(super) fn new(io: &mut dyn Io, catalog: &Catalog) -> Self {
        let mut fences = Fences { client: Client::new(io, catalog.layout.clone()), sources: BTreeMap::new() };
        fences.reconfigure(catalog);
        fences
    }

    pub(super) fn reconfigure(&mut self, catalog: &Catalog) {
        self.client.reconfigure(catalog.layout.clone());
        let mut known = std::mem::take(&mut self.sources);
        for source in catalog.source_ids() {
            let staged = catalog.staged.as_ref().filter(|_| catalog.is_becoming_alone(source));
            let (cause, stamp) = match (staged, catalog.pending_fence(source)) {
                (Some(staged), _) if staged.has_begun_alone => (Step::BegunAlone(staged.revision.id), catalog.stamp()),
                (Some(staged), _) => (Step::Staged(staged.revision.id), catalog.stamp()),
                (None, Some(stamp)) => (Step::Committed(stamp), stamp),
                (None, None) => continue,
            };
            let new = Wanted { cause, stamp, due: Some(Instant::START), has_been_tried: false };
            self.sources.insert(source, known.remove(&source).filter(|it| it.cause == cause).unwrap_or(new));
        }
    }

    /// Sends each fence that is due, if it `may_send` one of that version.
    pub(super) fn poll(&mut self, io: &mut dyn Io, may_send: impl Fn(u64) -> bool) {
        while let Some(((source, stamp), reply)) = self.client.take_reply() {
            if let Some(wanted) = self.sources.get_mut(&source).filter(|wanted| wanted.stamp == stamp) {
                wanted.has_been_tried = true;
                wanted.due.take_if(|_| reply == Reply::Done);
            }
        }
        for (&source, Wanted { stamp, due, .. }) in &mut self.sources {
            if due.is_some_and(|due| due <= io.now()) && may_send(stamp.version) {
                self.client.submit(io, (source, *stamp), Request::Fence(source, *stamp), TIMEOUT);
                *due = Some(io.now() + TIMEOUT);
            }
        }
    }

    /// A source without whose fence the staged revision must take no further step.
    pub(super) fn awaited(&self) -> Option<SourceId> {
        self.sources
            .iter()
            .find(|(_, it)| !matches!(it.cause, Step::Committed(_)) && it.due.is_some())
            .map(|(&source, _)| source)
    }

    /// The catalog without the pending fences that have been recorded, if any has.
    pub(super) fn next_step(&self, catalog: &Catalog) -> Option<Catalog> {
        catalog.without_fences(|source, version| {
            self.sources.get(&source).is_some_and(|wanted| wanted.due.is_none() && wanted.stamp.version >= version)
        })
    }

    /// Whether each has been recorded, but for those of logs that are down. It must be possible to remove such a source.
    /// So a gateway makes sure of the fences itself, before it reports that a rollout has succeeded.
    pub(super) fn have_been_tried(&self) -> bool {
        self.sources.values().all(|wanted| wanted.has_been_tried)
    }
}
