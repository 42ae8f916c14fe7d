//! Fences off the gateways that have missed a revision, at the log of each source whose writes it changes.
//!
//! The catalog says which those are. A fence can be repeated, so a new leader just sends all again.
//!
//! Where the staged revision needs relations to be empty, their rows are counted once the fence has been recorded.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cutwater_log_client::Client;
use cutwater_protocol::log::{Reply, Request};
use cutwater_runtime::{Instant, Io};
use cutwater_topology::{Catalog, CatalogStamp, HasFacts, RevisionId, SourceId};

/// A fence is sent again if it has not been recorded within this time.
const TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct Fences {
    pub(super) client: Client<(SourceId, CatalogStamp)>,
    sources: BTreeMap<SourceId, Wanted>,
}

struct Wanted {
    cause: Step,
    stamp: CatalogStamp,
    /// When to send it, or else to count. `None` once all is done.
    due: Option<Instant>,
    has_been_tried: bool,
    is_recorded: bool,
    /// The relations that must be empty, and the rows of those that have been found not to be.
    must_be_empty: BTreeSet<usize>,
    rows: BTreeMap<usize, u64>,
}

/// How far a revision has come. Each step has a fence of its own.
#[derive(Clone, Copy, PartialEq)]
enum Step {
    /// This fence shows that the log is up, before any writes are switched for a revision that would time out.
    Staged(RevisionId),
    SwitchedWrites(RevisionId),
    Committed(CatalogStamp),
}

impl Wanted {
    fn on_reply(&mut self, now: Instant, reply: Reply) {
        self.has_been_tried = true;
        match reply {
            Reply::Done if !self.is_recorded => {
                (self.is_recorded, self.due) = (true, (!self.must_be_empty.is_empty()).then_some(now));
            }
            Reply::RowCounts(mut rows) => {
                rows.retain(|relation, _| self.must_be_empty.contains(relation));
                (self.rows, self.due) = (rows, None);
            }
            _ => {}
        }
    }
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
            let staged = catalog.staged.as_ref().filter(|_| catalog.awaits_fence(source));
            let (cause, stamp) = match (staged, catalog.pending_fence(source)) {
                (Some(staged), _) if staged.has_switched_writes => {
                    (Step::SwitchedWrites(staged.revision.id), catalog.stamp())
                }
                (Some(staged), _) => (Step::Staged(staged.revision.id), catalog.stamp()),
                (None, Some(stamp)) => (Step::Committed(stamp), stamp),
                (None, None) => continue,
            };
            let new = Wanted {
                cause,
                stamp,
                due: Some(Instant::START),
                has_been_tried: false,
                is_recorded: false,
                must_be_empty: catalog.must_be_empty(source),
                rows: BTreeMap::new(),
            };
            self.sources.insert(source, known.remove(&source).filter(|it| it.cause == cause).unwrap_or(new));
        }
    }

    /// Sends each fence that is due, if it `may_send` one of that version.
    pub(super) fn poll(&mut self, io: &mut dyn Io, may_send: impl Fn(u64) -> bool) {
        while let Some(((source, stamp), reply)) = self.client.take_reply() {
            if let Some(wanted) = self.sources.get_mut(&source).filter(|wanted| wanted.stamp == stamp) {
                wanted.on_reply(io.now(), reply);
            }
        }
        for (&source, Wanted { stamp, due, is_recorded, .. }) in &mut self.sources {
            if due.is_some_and(|due| due <= io.now()) && may_send(stamp.version) {
                let request = if *is_recorded { Request::CountRows(source) } else { Request::Fence(source, *stamp) };
                self.client.submit(io, (source, *stamp), request, TIMEOUT);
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

    /// Why the staged revision must be discarded, if a relation that must be empty is not.
    pub(super) fn refusal(&self, catalog: &Catalog) -> Option<String> {
        let found = Vec::from_iter(self.sources.iter().flat_map(|(&source, wanted)| {
            wanted.rows.iter().map(move |(&relation, &rows)| (catalog.network().relation_path(source, relation), rows))
        }));
        (!found.is_empty()).then(|| HasFacts(&found).to_string())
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
