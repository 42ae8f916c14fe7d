//! An evaluator that has moved or lost its disk fetches the history of its *twin*, another copy of its shard.
//!
//! It then starts as the twin would after a kill, at the cut of the manifest, and replays nothing from the floor. Meanwhile it follows no stream.

use cutwater_history::Manifest;
use cutwater_runtime::{
    Event, Fatal, Instant, Io, Link,
    transfer::{self, Donations, Fetch, Fetched},
};
use cutwater_topology::NodeKind;

use crate::QueryEvaluator;

/// An evaluator's transfers.
#[derive(Default)]
pub(crate) struct Twins {
    fetch: Option<Fetch>,
    donations: Donations,
    /// Whether it has started with a manifest.
    has_history: bool,
}

impl Twins {
    pub(crate) fn new(has_history: bool) -> Twins {
        Twins { has_history, ..Twins::default() }
    }

    pub(crate) fn is_fetching(&self) -> bool {
        self.fetch.is_some()
    }

    /// Takes an event on a link of `Service::Transfer`.
    pub(crate) fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        match (&mut self.fetch, link.dialed) {
            (_, false) => self.donations.handle(io, (link, event), |disk, _| Manifest::files(disk)),
            (Some(fetch), true) => fetch.handle(io, (link, event), |_| true),
            (None, true) => Ok(()),
        }
    }
}

impl QueryEvaluator {
    /// The same evaluator, which first asks the other copies for their history if it has none.
    pub fn fetching_from_a_twin(mut self, io: &mut dyn Io) -> Self {
        let (catalog, me) = (self.reload.catalog.clone(), self.reload.me);
        let shard = |kind: &NodeKind| if let NodeKind::Query { shard, .. } = kind { Some(*shard) } else { None };
        let own = shard(&catalog.layout.node(me).kind);
        let twins = catalog.layout.iter().filter(|&(id, node)| id != me && shard(&node.kind) == own).map(|(id, _)| id);
        transfer::clear(&*io.disk());
        if !self.twins.has_history {
            let reserve = catalog.network().limits.evaluator_free_bytes;
            self.twins.fetch = Fetch::of_folder(&*io.disk(), twins.collect(), reserve);
        }
        self
    }

    /// Says when to poll again. Once the files have come, the evaluator is replaced by one that has them.
    pub(crate) fn poll_twins(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        self.twins.donations.poll(io);
        match self.twins.fetch.as_mut().map(|fetch| fetch.poll(io)) {
            Some(Fetched::Pending(deadline)) => return Ok(deadline),
            Some(Fetched::Files(files)) => {
                tracing::info!(
                    bytes = files.iter().map(|it| it.length).sum::<u64>(),
                    "has fetched the history of another copy"
                );
                transfer::install(&*io.disk(), &files)?;
                io.close_all();
                self.start_again(io)?;
            }
            Some(Fetched::Nothing) | None => self.twins.fetch = None,
        }
        Ok(Instant::NEVER)
    }
}
