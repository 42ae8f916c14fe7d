//! Ingestion: follows the registry and each view, through an inlet each, and returns what they bring as [`Ingested`] events.
//!
//! Views are not multiplexed with one another here, because a view that lags must delay only the tenants that read it.
//! Each is read as far as the registry has come, and partitioned by tenant. It changes nothing of the tenants: its caller applies
//! each step's events before it asks for the next.
//!
//! The evaluator starts at one cut: the latest of the registry's first, the floor, and that of its manifest. Every view has a
//! snapshot there. A [late](crate::shortage) start is at the registry's latest cut instead.
//! A cut of the registry that brings a revision waits until the catalog has that.
//!
//! An epoch may begin before a registry that was lost has resumed its catalog. Those cuts name no revision, which would mean the first,
//! though an earlier epoch has replaced that. No evaluator serves them: it starts at the cut that names one.

mod difference;
mod event;
mod input;
mod passed;
mod past;
mod positions;
mod relays;
mod view;

use std::{collections::VecDeque, sync::Arc};

use cutwater_history::Resume;
use cutwater_log_client::registry;
use cutwater_protocol::{Cut, Lineage};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId};
use cutwater_stream::{Delta, Inlet, LinkOwners};
use cutwater_tenant::Basis;
use cutwater_topology::{Catalog, Publisher, Revision, RevisionId, Shard, ViewId};

pub(crate) use self::{
    event::{Applied, Ingested, Origin, ViewUpdate},
    past::{PastRows, PastViews, Reading, ViewRows},
    positions::PositionReader,
};
use self::{
    input::{InputStream, ROUND_BYTES},
    relays::Relays,
    view::{Reader, ViewStream, revision_is_gone},
};
use crate::backlog::{Owner, Upstream};

pub(super) const NO_LIMIT: Cut = Cut(u64::MAX);

/// All streams that an evaluator follows.
pub(crate) struct InputStreams {
    reader: Reader,
    registry: InputStream,
    /// The registry's deltas that wait for the catalog, or at the start for the cut of the origin.
    held: VecDeque<Delta>,
    /// Whether the catalog is what they wait for.
    awaits_catalog: bool,
    views: Vec<ViewStream>,
    relays: Relays,
    /// The index of the view that each link is for.
    views_by_link: LinkOwners<usize>,
    /// Where the manifest ends, unless the evaluator has started elsewhere.
    resume: Option<Resume>,
    /// The first cut at which it could start, from the registry's first delta on.
    start: Option<Cut>,
    is_late: bool,
    origin: Option<Origin>,
    step: Step,
}

/// What a round does next.
#[derive(Clone, Copy)]
enum Step {
    /// It begins, with a round's worth of the registry.
    Release,
    /// It takes the registry's next delta.
    Registry,
    /// The views follow the revision that is in force from this cut.
    Follow(Cut),
    /// It takes a round's worth of the view at this index.
    View(usize),
    /// It is over.
    End,
}

impl InputStreams {
    pub(crate) fn new(catalog: Arc<Catalog>, me: NodeId, shard: Shard, resume: Option<Resume>) -> Self {
        let start = resume.as_ref().map(|resume| (resume.epoch, resume.cut));
        let reader = Reader { catalog, me, shard, passed_over: None };
        InputStreams {
            registry: InputStream::new(Inlet::resuming(reader.registry(), start)),
            resume,
            relays: Relays::new(&reader.catalog, me),
            reader,
            held: VecDeque::new(),
            awaits_catalog: false,
            views: Vec::new(),
            views_by_link: LinkOwners::default(),
            start: None,
            is_late: false,
            origin: None,
            step: Step::Release,
        }
    }

    /// The same for a late start, before it has been polled. The registry is read from the floor on, which tells how old each query is.
    pub(crate) fn starting_late(self) -> Self {
        let registry = InputStream::new(Inlet::new(self.reader.registry()).surveying());
        InputStreams { registry, resume: None, is_late: true, ..self }
    }

    /// Takes a later catalog, and starts on the differences that its revisions make.
    pub(crate) fn reconfigure(
        &mut self,
        io: &mut dyn Io,
        catalog: Arc<Catalog>,
        applied: Applied,
    ) -> Result<(), Fatal> {
        self.relays.reconfigure(&catalog);
        // Its supervisor is about to stop a node that the catalog lacks.
        if catalog.logs.moved != self.reader.catalog.logs.moved && catalog.layout.nodes.contains_key(&self.reader.me) {
            self.views
                .iter_mut()
                .flat_map(ViewStream::streams)
                .for_each(|it| it.follow_logs(io, &catalog.layout, self.reader.me));
        }
        (self.reader.catalog, self.awaits_catalog) = (catalog, false);
        self.views.iter_mut().try_for_each(|view| view.look_ahead(io, &self.reader, applied.revisions))
    }

    /// Known once the registry has been loaded.
    pub(crate) fn origin(&self) -> Option<Origin> {
        self.origin
    }

    /// What a later process must know to start at a cut that every stream has reached; `None` if that would be of no use.
    pub(crate) fn resume_at(&self, cut: Cut, Applied { backlog, .. }: Applied) -> Option<Resume> {
        let Origin { epoch, first_cut, .. } = self.origin.filter(|origin| cut >= origin.cut.max(self.floor()))?;
        let marks = |view| backlog.gaps.get(&view).map(|gaps| gaps.at(cut)).unwrap_or_default();
        let gaps = backlog.views.keys().map(|&view| (view, marks(view))).collect();
        Some(Resume { shard: self.reader.shard, epoch, lineage: self.lineage().clone(), cut, gaps, first_cut })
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
    pub(crate) fn floor_limit(&self, applied: Applied) -> Cut {
        let (latest, first) = applied.revisions.latest();
        let is_unrecorded = self.reader.catalog.revision(latest).is_some_and(|it| it.in_force_at.is_none());
        if is_unrecorded && latest != RevisionId::FIRST { first.previous() } else { NO_LIMIT }
    }

    /// The staged revision, if every view could switch to it without a wait.
    pub(crate) fn prepared(&self) -> Option<RevisionId> {
        let staged = self.reader.catalog.staged.as_ref().filter(|_| self.origin.is_some())?.revision.id;
        self.views.iter().all(|view| view.is_prepared_for(staged)).then_some(staged)
    }

    /// The publisher for which a stream waits; `None` if it is the evaluator that is behind.
    pub(crate) fn waiting_for(&self, upstream: Upstream, applied: Applied) -> Option<Publisher> {
        match self.views.iter().find(|open| Upstream::View(open.view) == upstream) {
            Some(open) => open.waiting_for(applied),
            None => (self.awaits_catalog || !self.registry.has_more(NO_LIMIT)).then_some(Publisher::Registry),
        }
    }

    /// Whether [`InputStreams::ingest`] may find more.
    pub(crate) fn has_more(&self, applied: Applied) -> bool {
        !self.awaits_catalog && self.registry.has_more(NO_LIMIT) || self.views.iter().any(|open| open.has_more(applied))
    }

    /// Follows a view from a cut on, unless it is followed already, or has been.
    pub(crate) fn open(
        &mut self,
        io: &mut dyn Io,
        view: ViewId,
        cut: Cut,
        applied: Applied,
    ) -> Result<Option<Ingested>, Fatal> {
        let Some(Origin { epoch, .. }) = self.origin.filter(|_| !applied.backlog.views.contains_key(&view)) else {
            return Ok(None);
        };
        let opened = self.views.push_mut(ViewStream::open(io, &self.reader, applied.revisions, view, (epoch, cut))?);
        let resume = self.resume.as_ref().filter(|resume| resume.cut == cut);
        opened.first_marks = resume.and_then(|resume| resume.gaps.get(&view).cloned());
        Ok(Some(Ingested::ViewOpened { view, is_public: opened.is_public() }))
    }

    /// Ceases to follow a view. It can be opened again.
    pub(crate) fn close(&mut self, io: &mut dyn Io, view: ViewId) {
        self.remove_views(|open| open.view == view).into_iter().for_each(|open| open.close(io));
    }

    fn remove_views(&mut self, is_removed: impl Fn(&ViewStream) -> bool) -> Vec<ViewStream> {
        let removed = Vec::from_iter(self.views.extract_if(.., |view| is_removed(view)));
        if !removed.is_empty() {
            self.views_by_link = LinkOwners::default();
            for (index, view) in self.views.iter_mut().enumerate() {
                view.streams().flat_map(|it| it.inlet.links()).for_each(|link| self.views_by_link.insert(link, index));
            }
        }
        removed
    }

    /// Takes an event on a link of `Service::Stream`.
    pub(crate) fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event, applied: Applied) -> Result<(), Fatal> {
        if self.registry.inlet.owns(link) {
            return self.registry.handle(io, link, event);
        }
        let Some(index) = self.views_by_link.get(link) else { return Ok(()) };
        self.views[index].handle(io, &self.reader, applied.revisions, link, event)
    }

    /// Takes an event on a link of `Service::Relay`.
    pub(crate) fn handle_relay(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.relays.handle(io, link, event, &mut self.views)
    }

    /// The next events of a round, in which each stream has one turn. `None` ends the round, and the next call begins another.
    pub(crate) fn ingest(&mut self, io: &mut dyn Io, applied: Applied) -> Result<Option<Vec<Ingested>>, Fatal> {
        let mut events = Vec::new();
        while events.is_empty() {
            self.step = match self.step {
                Step::Release if self.awaits_catalog => Step::View(0),
                Step::Release => {
                    self.held.extend(self.registry.release_round(NO_LIMIT, ROUND_BYTES));
                    Step::Registry
                }
                Step::Registry => match self.origin {
                    None => self.begin(&mut events)?,
                    Some(origin) => self.ingest_registry(origin, &mut events)?,
                },
                Step::Follow(cut) => {
                    self.views.iter_mut().try_for_each(|view| view.look_ahead(io, &self.reader, applied.revisions))?;
                    events = self.open_views(io, cut, applied)?;
                    Step::Registry
                }
                Step::View(index) if let Some(view) = self.views.get_mut(index) => {
                    events = view.ingest(io, &self.reader, &self.registry.inlet, applied)?;
                    Step::View(index + 1)
                }
                Step::View(_) => {
                    events.extend(self.remove_views(ViewStream::is_over).iter().map(|it| Ingested::ViewEnded(it.view)));
                    Step::End
                }
                Step::End => {
                    self.step = Step::Release;
                    return Ok(None);
                }
            };
        }
        Ok(Some(events))
    }

    /// Says whether the evaluator has a watch: see [`Inlet::set_read`].
    pub(crate) fn set_read(&mut self, now: Instant, is_read: bool) {
        let streams = self.views.iter_mut().flat_map(ViewStream::streams).chain([&mut self.registry]);
        streams.for_each(|stream| stream.inlet.set_read(now, is_read));
    }

    /// Whether a view waits for a program that has said that it is busy.
    pub(crate) fn is_held_up(&mut self, now: Instant) -> bool {
        self.views.iter_mut().flat_map(ViewStream::streams).any(|stream| stream.inlet.is_held_up(now))
    }

    /// Keeps the subscriptions going.
    pub(crate) fn poll(&mut self, io: &mut dyn Io) -> Instant {
        self.relays.poll(io, &mut self.views);
        let mut deadline = self.registry.poll(io);
        for (index, view) in self.views.iter_mut().enumerate() {
            for stream in view.streams() {
                deadline = deadline.min(stream.poll(io));
                stream.new_links().for_each(|link| self.views_by_link.insert(link, index));
            }
        }
        self.views_by_link.prune(|link, index| self.views[index].owns(link));
        deadline
    }

    /// Takes the registry's next delta, unless there is none or it waits for the catalog.
    fn ingest_registry(&mut self, origin: Origin, events: &mut Vec<Ingested>) -> Result<Step, Fatal> {
        let Some(delta @ &Delta { cut, .. }) = self.held.front() else { return Ok(Step::View(0)) };
        let (revision, next) = match registry::revision_in(delta).filter(|_| cut > origin.cut) {
            None => (None, Step::Registry),
            Some(id) => {
                let Some(revision) = self.revision(id)? else { return Ok(Step::View(0)) };
                tracing::info!(revision = revision.number, %cut, "a revision comes into force");
                (Some(revision), Step::Follow(cut))
            }
        };
        events.push(Ingested::Registry(origin, self.held.pop_front().expect("just seen"), revision));
        Ok(next)
    }

    /// Finds the origin, once it is known which revision is in force there.
    fn begin(&mut self, events: &mut Vec<Ingested>) -> Result<Step, Fatal> {
        // The registry might never come to the manifest's cut.
        if let Some(resume) = self.resume.as_ref().filter(|resume| Some(resume.epoch) == self.registry.inlet.epoch())
            && resume.lineage.conflicts_with(Some(resume.cut), self.lineage())
        {
            return Err(Fatal::Restored("this evaluator's diffs are"));
        }
        let Some(first) = self.held.front() else { return Ok(Step::View(0)) };
        // No query exists at cut 0, so starting after it loses nothing and leaves a cut before every registration.
        let mut earliest = *self.start.get_or_insert(first.cut.max(self.registry.inlet.floor()).max(Cut(1)));
        let mut cut = self.registry.inlet.head().filter(|_| self.is_late).map_or(earliest, |head| head.max(earliest));
        if self.registry.cut() < Some(cut) {
            return Ok(Step::View(0));
        }
        let named = Vec::from_iter(self.held.iter().filter_map(|it| Some((it.cut, registry::revision_in(it)?))));
        if self.was_revised_in_another_epoch() {
            let Some(&(resumed, _)) = named.first() else { return Ok(Step::View(0)) };
            (earliest, cut) = (earliest.max(resumed), cut.max(resumed));
        }
        let at = |cut| named.iter().rfind(|&&(first, _)| first <= cut).map_or(RevisionId::FIRST, |&(_, id)| id);
        let passed = named.iter().filter(|&&(first, _)| earliest < first && first <= cut);
        let replaced = passed.map(|&(first, _)| (at(first.previous()), first)).collect();
        let Some(revision) = self.revision(at(cut))? else { return Ok(Step::View(0)) };
        let (inlet, epoch) = (&self.registry.inlet, self.registry.inlet.epoch().expect("known by the first release"));
        self.resume.take_if(|resume| (resume.epoch, resume.cut) != (epoch, cut));
        let resumes = self.resume.is_some();
        tracing::info!(%cut, revision = revision.number, resumes, "starts");
        events.push(Ingested::Start { cut, revision, resumes, replaced });
        let has_risen = cut <= inlet.floor() && inlet.lineage().branch_at(cut).is_some();
        let basis = if has_risen || resumes { Basis::Passed } else { Basis::Merged };
        let first_cut = self.resume.as_ref().map_or(earliest, |resume| resume.first_cut);
        self.origin = Some(Origin { epoch, cut, first_cut, is_late: earliest < cut, basis });
        self.reader.passed_over = self.is_late.then_some(earliest..cut);
        Ok(Step::Follow(cut))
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
    fn open_views(&mut self, io: &mut dyn Io, cut: Cut, applied: Applied) -> Result<Vec<Ingested>, Fatal> {
        let mut events = Vec::new();
        for (&id, view) in &applied.revisions.network().views {
            if !matches!(self.reader.owner(view.audience), Owner::Operator(_)) {
                events.extend(self.open(io, id, cut, applied)?);
            }
        }
        Ok(events)
    }
}
