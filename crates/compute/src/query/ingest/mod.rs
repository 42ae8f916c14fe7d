//! Ingestion: follows the registry and each view, through an inlet each, and queues their rows for the tenants.
//!
//! Views are not multiplexed with one another here, because a view that lags must delay only the tenants that read it.
//! Each is read as far as the registry has come, and partitioned by tenant into the backlog.
//!
//! The evaluator starts at one cut: the registry's first or the floor, whichever is later. Every view has a snapshot
//! there. A cut of the registry that brings a revision waits until the catalog has that.
//!
//! An epoch may begin before a registry that was lost has resumed its catalog. Those cuts name no revision, which would mean the first,
//! though an earlier epoch has replaced that. No evaluator serves them: it starts at the cut that names one.

mod backlog;
mod difference;
mod input;
mod interests;
mod partition;
mod view;

use std::{collections::VecDeque, sync::Arc};

use cutwater_log_client::registry;
use cutwater_protocol::{Cut, Epoch, Lineage};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId};
use cutwater_stream::{Delta, Inlet, Input};
use cutwater_tenant::{Basis, Published};
use cutwater_topology::{Catalog, Publisher, Revision, RevisionId, Shard, ViewId};
use foldhash::HashMap;

use self::{
    input::{InputStream, ROUND_BYTES},
    partition::Owner,
    view::{Reader, ViewStream, revision_is_gone},
};
use super::{revisions::Revisions, schedule::Tenants};

pub(crate) use self::{
    backlog::{Backlog, QueueKey, Upstream},
    interests::Interests,
    partition::Partition,
};

pub(super) const NO_LIMIT: Cut = Cut(u64::MAX);

/// Where an evaluator started.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    pub(crate) epoch: Epoch,
    pub(crate) cut: Cut,
    /// What is known of the queries there. The floor waits for their verdicts, but an epoch begins at any cut.
    pub(crate) basis: Basis,
}

/// All streams that an evaluator follows.
pub(crate) struct InputStreams {
    reader: Reader,
    registry: InputStream,
    /// The registry's deltas that wait for the catalog, or at the start for the cut of the origin.
    held: VecDeque<Delta>,
    /// Whether the catalog is what they wait for.
    awaits_catalog: bool,
    views: Vec<ViewStream>,
    /// For each node, the indexes of the views that it has been seen to serve.
    served: HashMap<NodeId, Vec<usize>>,
    /// The cut of the origin, from the registry's first delta on.
    start: Option<Cut>,
    origin: Option<Origin>,
}

/// One delta of a view, made ready for the tenants.
pub(crate) enum ViewUpdate {
    /// It has been partitioned by tenant.
    Partitioned(Vec<Partition>),
    /// It is now a version of its public view.
    Published(Published),
}

impl InputStreams {
    pub(crate) fn new(catalog: Arc<Catalog>, me: NodeId, shard: Shard) -> Self {
        let wanted = registry::selections(shard, 0).map(|selection| (Publisher::Registry, selection));
        InputStreams {
            registry: InputStream::new(Inlet::new(Input::gather(&catalog.layout, me, wanted))),
            reader: Reader { catalog, me, shard },
            held: VecDeque::new(),
            awaits_catalog: false,
            views: Vec::new(),
            served: HashMap::default(),
            start: None,
            origin: None,
        }
    }

    /// Takes a later catalog, and starts on the differences that its revisions make.
    pub(crate) fn reconfigure(
        &mut self,
        io: &mut dyn Io,
        catalog: Arc<Catalog>,
        tenants: &Tenants,
    ) -> Result<(), Fatal> {
        (self.reader.catalog, self.awaits_catalog) = (catalog, false);
        self.views.iter_mut().try_for_each(|view| view.look_ahead(io, &self.reader, &tenants.revisions))
    }

    /// Known once the registry has been loaded.
    pub(crate) fn origin(&self) -> Option<Origin> {
        self.origin
    }

    /// The branches of the cuts that the registry has reached.
    pub(crate) fn lineage(&self) -> &Lineage {
        self.registry.inlet.lineage()
    }

    /// The floor.
    pub(crate) fn floor(&self) -> Cut {
        self.registry.inlet.floor()
    }

    /// The floor stays before a revision's first cut until the catalog has that, as no evaluator that starts later could tell it.
    pub(crate) fn floor_limit(&self, tenants: &Tenants) -> Cut {
        let (latest, first) = tenants.revisions.latest();
        let is_unrecorded = self.reader.catalog.revision(latest).is_some_and(|it| it.in_force_at.is_none());
        if is_unrecorded && latest != RevisionId::FIRST { first.previous() } else { NO_LIMIT }
    }

    /// The staged revision, if every view could switch to it without a wait.
    pub(crate) fn prepared(&self) -> Option<RevisionId> {
        let staged = self.reader.catalog.staged.as_ref().filter(|_| self.origin.is_some())?.revision.id;
        self.views.iter().all(|view| view.is_prepared_for(staged)).then_some(staged)
    }

    /// The publisher for which a stream waits; `None` if it is the evaluator that is behind.
    pub(crate) fn waiting_for(&self, upstream: Upstream, tenants: &Tenants) -> Option<Publisher> {
        match self.views.iter().find(|open| Upstream::View(open.view) == upstream) {
            Some(open) => open.waiting_for(tenants),
            None => (self.awaits_catalog || !self.registry.has_more(NO_LIMIT)).then_some(Publisher::Registry),
        }
    }

    /// Whether [`InputStreams::ingest`] may find more.
    pub(crate) fn has_more(&self, tenants: &Tenants) -> bool {
        !self.awaits_catalog && self.registry.has_more(NO_LIMIT) || self.views.iter().any(|open| open.has_more(tenants))
    }

    /// Follows a view from a cut on, unless it is followed already, or has been.
    pub(crate) fn open(&mut self, io: &mut dyn Io, view: ViewId, cut: Cut, tenants: &mut Tenants) -> Result<(), Fatal> {
        if let Some(Origin { epoch, .. }) = self.origin.filter(|_| !tenants.backlog.views.contains_key(&view)) {
            let opened = ViewStream::open(io, &self.reader, &tenants.revisions, view, (epoch, cut))?;
            tenants.backlog.add_view(view, opened.is_public());
            self.views.push(opened);
        }
        Ok(())
    }

    /// Ceases to follow a view, whose rows were all in one queue. It can be opened again.
    pub(crate) fn close(&mut self, io: &mut dyn Io, queue @ (tenant, view): QueueKey, tenants: &mut Tenants) {
        tenants.drop_fork(tenant);
        self.views.extract_if(.., |open| open.view == view).for_each(|open| open.close(io));
        self.served.clear();
        tenants.backlog.remove_view(queue);
    }

    /// Takes an event on a link of `Service::Stream`.
    pub(crate) fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event, tenants: &Tenants) -> Result<(), Fatal> {
        if self.registry.inlet.owns(link) {
            return self.registry.handle(io, link, event);
        }
        let served = self.served.entry(link.peer).or_default();
        let mut indexes = served.iter().copied().chain(0..self.views.len());
        let Some(index) = indexes.find(|&index| self.views[index].owns(link)) else { return Ok(()) };
        if !served.contains(&index) {
            served.push(index);
        }
        self.views[index].handle(io, &self.reader, &tenants.revisions, link, event)
    }

    /// Ingests one round's worth of each stream.
    pub(crate) fn ingest(&mut self, io: &mut dyn Io, tenants: &mut Tenants) -> Result<(), Fatal> {
        if !self.awaits_catalog {
            self.held.extend(self.registry.release_round(NO_LIMIT, ROUND_BYTES));
            self.ingest_registry(io, tenants)?;
        }
        for view in &mut self.views {
            view.ingest(io, &self.reader, &self.registry.inlet, tenants)?;
        }
        for over in self.views.extract_if(.., |view| view.is_over()) {
            tenants.end_view(over.view);
            self.served.clear();
        }
        Ok(())
    }

    /// Keeps the subscriptions going.
    pub(crate) fn poll(&mut self, io: &mut dyn Io) -> Instant {
        let deadline = self.registry.poll(io);
        self.views.iter_mut().map(|view| view.poll(io)).fold(deadline, Instant::min)
    }

    fn ingest_registry(&mut self, io: &mut dyn Io, tenants: &mut Tenants) -> Result<(), Fatal> {
        let is_new = self.origin.is_none();
        let Some(origin) = self.begin(tenants)? else { return Ok(()) };
        if is_new {
            self.open_views(io, origin.cut, tenants)?;
        }
        while let Some(delta) = self.held.front() {
            let cut = delta.cut;
            let Some(id) = registry::revision_in(delta).filter(|_| cut > origin.cut) else {
                tenants.ingest_registry(origin, self.held.pop_front().expect("just seen"));
                continue;
            };
            let Some(revision) = self.revision(id)? else { return Ok(()) };
            tracing::info!(revision = revision.number, %cut, "a revision comes into force");
            tenants.revisions.push(cut, revision);
            tenants.ingest_registry(origin, self.held.pop_front().expect("just seen"));
            tenants.fail_broken();
            self.views.iter_mut().try_for_each(|view| view.look_ahead(io, &self.reader, &tenants.revisions))?;
            self.open_views(io, cut, tenants)?;
        }
        Ok(())
    }

    /// The origin, once it is known which revision is in force there.
    fn begin(&mut self, tenants: &mut Tenants) -> Result<Option<Origin>, Fatal> {
        let Some(first) = self.held.front().filter(|_| self.origin.is_none()) else { return Ok(self.origin) };
        // No query exists at cut 0, so starting after it loses nothing and leaves a cut before every registration.
        let mut cut = *self.start.get_or_insert(first.cut.max(self.registry.inlet.floor()).max(Cut(1)));
        if self.registry.cut() < Some(cut) {
            return Ok(None);
        }
        let mut last = self.held.iter().filter(|delta| delta.cut <= cut).filter_map(registry::revision_in).next_back();
        if last.is_none() && self.was_revised_in_another_epoch() {
            let resumed = self.held.iter().find_map(|delta| Some((delta.cut, Some(registry::revision_in(delta)?))));
            let Some(resumed) = resumed else { return Ok(None) };
            (cut, last) = resumed;
        }
        let Some(revision) = self.revision(last.unwrap_or(RevisionId::FIRST))? else { return Ok(None) };
        tracing::info!(%cut, revision = revision.number, "starts");
        tenants.revisions = Revisions::new(cut, revision);
        let inlet = &self.registry.inlet;
        let has_risen = cut <= inlet.floor() && inlet.lineage().branch_at(cut).is_some();
        let basis = if has_risen { Basis::Passed } else { Basis::Merged };
        self.origin = Some(Origin { epoch: inlet.epoch().expect("known by the first release"), cut, basis });
        Ok(self.origin)
    }

    /// Whether the first revision had been replaced before this epoch, going by the catalog.
    fn was_revised_in_another_epoch(&self) -> bool {
        let later = self.reader.catalog.all_revisions().filter(|revision| revision.id != RevisionId::FIRST);
        later.filter_map(|revision| revision.in_force_at).any(|(epoch, _)| Some(epoch) != self.registry.inlet.epoch())
    }

    /// A revision that the registry has named, unless the catalog has yet to come.
    fn revision(&mut self, id: RevisionId) -> Result<Option<Revision>, Fatal> {
        let found = self.reader.catalog.revision(id).cloned();
        self.awaits_catalog = found.is_none();
        if found.is_none() && id.0 <= self.reader.catalog.version { Err(revision_is_gone()) } else { Ok(found) }
    }

    /// Opens the new views of the latest revision. The operator's evaluator opens only those that its queries read, or it
    /// would hold every row there is.
    fn open_views(&mut self, io: &mut dyn Io, cut: Cut, tenants: &mut Tenants) -> Result<(), Fatal> {
        for (&id, view) in &tenants.revisions.network().clone().views {
            if !matches!(self.reader.owner(view.audience), Owner::Operator) {
                self.open(io, id, cut, tenants)?;
            }
        }
        Ok(())
    }
}
