//! Ingestion: follows the registry and each view, through an inlet each, and queues their rows for the tenants.
//!
//! Views are not multiplexed with one another here, because a view that lags must delay only the tenants that read it.
//! Each is read as fast as it arrives, and partitioned by tenant into the backlog.
//!
//! The evaluator starts at one cut: the registry's first or the floor, whichever is later. Every view has a snapshot
//! there.

mod backlog;
mod interests;
mod partition;

use std::sync::Arc;

use cutwater_engine::PublicView;
use cutwater_log_client::registry;
use cutwater_protocol::{Cut, Epoch, Lineage};
use cutwater_runtime::{Event, Fatal, Instant, Io, Job, Link, NodeId};
use cutwater_stream::{Delta, Inlet, Input, Selection};
use cutwater_topology::{Audience, Layout, Network, Publisher, Shard, ViewId};
use foldhash::HashMap;

use self::partition::{Owner, partition_by_tenant};
pub(crate) use self::{
    backlog::{Backlog, QueueKey, Upstream},
    interests::Interests,
    partition::Partition,
};
use super::schedule::Tenants;

/// How much of one stream is ingested before the tenants run: this many deltas, or this many bytes of them.
const ROUND_DELTAS: usize = 32;
const ROUND_BYTES: usize = cutwater_runtime::kib(256);

/// Where an evaluator started.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    pub(crate) epoch: Epoch,
    pub(crate) cut: Cut,
}

/// All streams that an evaluator follows.
pub(crate) struct InputStreams {
    network: Arc<Network>,
    layout: Arc<Layout>,
    me: NodeId,
    shard: Shard,
    registry: InputStream,
    views: Vec<ViewStream>,
    /// For each node, the index of the stream to which its last event belonged. Few nodes serve more than one.
    last_stream: HashMap<NodeId, usize>,
    origin: Option<Origin>,
}

/// One of those streams.
struct InputStream {
    inlet: Inlet,
    /// Whether the inlet may have something to release.
    is_dirty: bool,
    /// When the inlet is to be polled.
    due: Instant,
}

struct ViewStream {
    view: ViewId,
    stream: InputStream,
    /// The cut at which its snapshot is needed, until that has come.
    snapshot_cut: Option<Cut>,
    /// A large delta that is being prepared on another thread.
    preparing: Option<Job<(Cut, ViewUpdate)>>,
}

/// One delta of a view, made ready for the tenants.
pub(crate) enum ViewUpdate {
    /// It has been partitioned by tenant.
    Partitioned(Vec<Partition>),
    /// It is now a version of its public view, and has changed these keys, if they are known.
    Published { size: usize, keys: Option<Vec<u32>> },
}

impl InputStreams {
    pub(crate) fn new(network: Arc<Network>, layout: Arc<Layout>, me: NodeId, shard: Shard) -> Self {
        let wanted = registry::selections(shard, 0).map(|selection| (Publisher::Registry, selection));
        let registry = InputStream::new(Inlet::new(Input::gather(&layout, me, wanted)));
        InputStreams {
            network,
            layout,
            me,
            shard,
            registry,
            views: Vec::new(),
            last_stream: HashMap::default(),
            origin: None,
        }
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

    /// The publisher for which a stream waits; `None` if it is the evaluator that is behind.
    pub(crate) fn waiting_for(&self, upstream: Upstream) -> Option<Publisher> {
        let view = self.views.iter().find(|open| Upstream::View(open.view) == upstream);
        let stream = view.map_or(&self.registry, |open| &open.stream);
        (!stream.is_dirty).then(|| stream.inlet.slowest())
    }

    /// Whether [`InputStreams::ingest`] may find more.
    pub(crate) fn has_more(&self, tenants: &Tenants) -> bool {
        let has_more = |open: &ViewStream| open.stream.is_dirty && open.preparing.is_none() && !open.is_paused(tenants);
        self.registry.is_dirty || self.views.iter().any(has_more)
    }

    /// Follows a view from a cut on, unless it is followed already.
    pub(crate) fn open(&mut self, view: ViewId, cut: Cut, tenants: &mut Tenants) {
        let Some(Origin { epoch, .. }) = self.origin else { return };
        if self.views.iter().any(|open| open.view == view) {
            return;
        }
        let owner = self.owner(view);
        let shard = if let Owner::NamedIn(column) = owner { Some((column, self.shard)) } else { None };
        let from = self.network.views[&view].from.iter();
        let wanted =
            from.map(|from| (from.publisher, Selection { tenants: shard, ..Selection::all(from.relation, 0) }));
        let inlet = Inlet::resuming(Input::gather(&self.layout, self.me, wanted), Some((epoch, cut)));
        self.views.push(ViewStream { view, stream: InputStream::new(inlet), snapshot_cut: Some(cut), preparing: None });
        tenants.backlog.add_view(view, matches!(owner, Owner::Everyone));
    }

    /// Takes an event on a link of `Service::Stream`.
    pub(crate) fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        let likely = self.last_stream.get(&link.peer).copied();
        let mut indexes = likely.into_iter().chain(0..=self.views.len());
        let Some(index) = indexes.find(|&index| self.stream(index).inlet.owns(link)) else { return Ok(()) };
        self.last_stream.insert(link.peer, index);
        let stream = self.stream(index);
        stream.is_dirty = true;
        stream.due = Instant::START;
        stream.inlet.handle(io, link, event)
    }

    /// Ingests one round's worth of each stream.
    pub(crate) fn ingest(&mut self, io: &mut dyn Io, tenants: &mut Tenants) -> Result<(), Fatal> {
        for delta in self.registry.release_round() {
            let origin = self.origin.unwrap_or_else(|| self.begin(delta.cut, tenants));
            tenants.ingest_registry(origin, delta);
        }
        let Some(Origin { epoch, .. }) = self.origin else { return Ok(()) };
        for index in 0..self.views.len() {
            let owner = self.owner(self.views[index].view);
            // No tenant is ahead of the registry, so this check precedes every cut that is served. A view of another
            // epoch passes it, and stops the evaluator with its snapshot.
            self.views[index].stream.inlet.check_against(epoch, self.lineage())?;
            if !self.views[index].is_paused(tenants) {
                self.views[index].ingest(io, epoch, owner, tenants)?;
            }
        }
        Ok(())
    }

    /// Keeps the subscriptions going.
    pub(crate) fn poll(&mut self, io: &mut dyn Io) -> Instant {
        let mut deadline = Instant::NEVER;
        for index in 0..=self.views.len() {
            let stream = self.stream(index);
            if stream.due <= io.now() {
                stream.due = stream.inlet.poll(io);
            }
            deadline = deadline.min(stream.due);
        }
        deadline
    }

    fn begin(&mut self, first: Cut, tenants: &mut Tenants) -> Origin {
        let epoch = self.registry.inlet.epoch().expect("known by the first release");
        // No query exists at cut 0, so starting after it loses nothing and leaves a cut before every registration.
        let cut = first.max(self.floor()).max(Cut(1));
        tracing::info!(%cut, "starts");
        let origin = Origin { epoch, cut };
        self.origin = Some(origin);
        // The operator's evaluator opens only the views that its queries read, or it would hold every row there is.
        for view in Vec::from_iter(self.network.views.keys().copied()) {
            if !matches!(self.owner(view), Owner::Operator) {
                self.open(view, cut, tenants);
            }
        }
        origin
    }

    fn owner(&self, view: ViewId) -> Owner {
        match (self.shard, self.network.views[&view].audience) {
            (Shard::Operator, _) | (_, Audience::Operator) => Owner::Operator,
            (_, Audience::Tenant { column }) => Owner::NamedIn(column),
            (_, Audience::Public) => Owner::Everyone,
        }
    }

    /// The registry's stream comes first, and then the views'.
    fn stream(&mut self, index: usize) -> &mut InputStream {
        if index == 0 { &mut self.registry } else { &mut self.views[index - 1].stream }
    }
}

impl InputStream {
    fn new(inlet: Inlet) -> Self {
        InputStream { inlet, is_dirty: false, due: Instant::START }
    }

    /// The deltas of one round. Only the last can be larger than `ROUND_BYTES`, or begin or end a gap.
    fn release_round(&mut self) -> Vec<Delta> {
        let (mut deltas, mut bytes) = (Vec::new(), 0);
        let is_in_gap = self.inlet.is_in_gap();
        while self.is_dirty
            && deltas.len() < ROUND_DELTAS
            && bytes <= ROUND_BYTES
            && self.inlet.is_in_gap() == is_in_gap
        {
            self.due = Instant::START;
            match self.inlet.release() {
                Some(delta) => {
                    bytes += size(&delta);
                    deltas.push(delta);
                }
                None => self.is_dirty = false,
            }
        }
        deltas
    }
}

impl ViewStream {
    /// Backpressure from a full history. A snapshot is exempt: the floor waits for it, and only a rising floor frees
    /// space.
    fn is_paused(&self, tenants: &Tenants) -> bool {
        tenants.history.is_full() && tenants.backlog.upper(self.view).is_some()
    }

    fn ingest(&mut self, io: &mut dyn Io, epoch: Epoch, owner: Owner, tenants: &mut Tenants) -> Result<(), Fatal> {
        if let Some(job) = &mut self.preparing {
            let Some((cut, update)) = job.finished() else { return Ok(()) };
            self.preparing = None;
            tenants.ingest_view(self.view, cut, update);
        }
        for delta in self.stream.release_round() {
            let cut = delta.cut;
            if let Some(snapshot_cut) = self.snapshot_cut.take()
                && (snapshot_cut != cut || self.stream.inlet.epoch() != Some(epoch))
            {
                return Err(Fatal::FellBehind(
                    "a view is of another epoch than the registry, or the floor has passed its start".to_owned(),
                ));
            }
            let public = tenants.backlog.public_views.get(&self.view).map(|public| public.rows.clone());
            if size(&delta) > ROUND_BYTES {
                self.preparing = Some(Job::start(io, move || (cut, prepare(delta, owner, public))));
            } else {
                tenants.ingest_view(self.view, cut, prepare(delta, owner, public));
            }
        }
        if let Some(cut) = self.stream.inlet.released() {
            tenants.mark_view(self.view, cut, self.stream.inlet.is_in_gap());
        }
        Ok(())
    }
}

fn size(delta: &Delta) -> usize {
    delta.changes.iter().map(|(_, changes)| changes.size()).sum()
}

fn prepare(delta: Delta, owner: Owner, public: Option<PublicView>) -> ViewUpdate {
    let Some(public) = public else { return ViewUpdate::Partitioned(partition_by_tenant(delta, owner)) };
    let keys = public.publish(delta.cut.0, delta.changes.iter().map(|(_, changes)| changes));
    // A large delta is published on another thread, while tenants may begin to read by columns that its keys leave out.
    let size = size(&delta);
    ViewUpdate::Published { size, keys: (size <= ROUND_BYTES).then_some(keys) }
}
