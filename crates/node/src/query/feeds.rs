//! The streams that an evaluator reads: the registry, and each view through an inlet of its own.
//!
//! Views are not multiplexed with one another here, because a view that lags must delay only the tenants that read it.
//! Each is taken as fast as it comes, and divided among the tenants, for whom it then waits in the backlog.
//!
//! The evaluator starts at one cut: the registry's first or the floor, whichever is later. Every view can be had there.

use std::sync::Arc;

use cutwater_engine::{PublicView, symbols::same_text};
use cutwater_log::registry;
use cutwater_network::{Audience, Layout, Network, Producer, Shard, ViewId};
use cutwater_rows::{Changes, ChangesBuilder, Row, Value};
use cutwater_shell::{Event, Io, Job, Link, Moment, NodeId, Stop};
use cutwater_stream::{Cut, Delta, Epoch, Inlet, Input, Selection};
use foldhash::HashMap;

use super::{spool::ENTRY_BYTES, tenants::Tenants};

/// How much of one stream is taken before the tenants have their turn: this many deltas, or this many bytes of them.
const ROUND_DELTAS: usize = 32;
const ROUND_BYTES: usize = 256 << 10;
/// A list of this size goes into the backlog as it is, if it is all one tenant's.
const LONGEST_ENTRY_BYTES: usize = 4 * ENTRY_BYTES;

pub(super) struct Feeds {
    network: Arc<Network>,
    layout: Arc<Layout>,
    me: NodeId,
    shard: Shard,
    registry: Feed,
    views: Vec<ViewFeed>,
    /// The place among the feeds of the one for which each node spoke last. Few nodes speak for more than one.
    speakers: HashMap<NodeId, usize>,
    start: Option<(Epoch, Cut)>,
}

struct Feed {
    inlet: Inlet,
    /// Whether the inlet may have something to release.
    stirred: bool,
    /// When the inlet is to be polled.
    due: Moment,
}

struct ViewFeed {
    view: ViewId,
    feed: Feed,
    /// The cut at which its snapshot is needed, until that has come.
    awaited: Option<Cut>,
    /// A large delta that is being divided.
    dividing: Option<Job<(Cut, Sorted)>>,
}

/// What has been made of one delta of a view.
pub(super) enum Sorted {
    /// It has been divided among its owners.
    Shares(Vec<Share>),
    /// It is now an edition of its public view, and has changed these keys, if that is known.
    Published { size: usize, keys: Option<Vec<u32>> },
}

/// What one delta of a view holds for one tenant.
pub(super) struct Share {
    pub(super) tenant: Box<[u8]>,
    pub(super) changes: Vec<Changes>,
    /// Inserts less deletes.
    pub(super) growth: i64,
}

/// To whom the rows of a view belong, at this evaluator.
#[derive(Clone, Copy)]
enum Owner {
    NamedIn(usize),
    Everyone,
    Operator,
}

impl Feeds {
    pub(super) fn new(network: Arc<Network>, layout: Arc<Layout>, me: NodeId, shard: Shard) -> Self {
        let wanted = registry::selections(shard, 0).map(|selection| (Producer::Registry, selection));
        let registry = Feed::new(Inlet::new(Input::gather(&layout, me, wanted)));
        Feeds { network, layout, me, shard, registry, views: Vec::new(), speakers: HashMap::default(), start: None }
    }

    /// The epoch, and the cut at which the evaluator started, once the registry has been loaded.
    pub(super) fn start(&self) -> Option<(Epoch, Cut)> {
        self.start
    }

    /// The floor.
    pub(super) fn floor(&self) -> Cut {
        self.registry.inlet.floor()
    }

    /// The producer for which a view, or else the registry, waits; `None` if it is the evaluator that is behind.
    pub(super) fn waiting_for(&self, view: Option<ViewId>) -> Option<Producer> {
        let feed = self.views.iter().find(|open| Some(open.view) == view).map_or(&self.registry, |open| &open.feed);
        (!feed.stirred).then(|| feed.inlet.slowest())
    }

    /// Whether [`Feeds::take`] may find more.
    pub(super) fn has_more(&self) -> bool {
        self.registry.stirred || self.views.iter().any(|open| open.feed.stirred && open.dividing.is_none())
    }

    /// Follows a view from a cut on, unless it is followed already.
    pub(super) fn open(&mut self, view: ViewId, cut: Cut, tenants: &mut Tenants) {
        let Some((epoch, _)) = self.start.filter(|_| self.views.iter().all(|open| open.view != view)) else { return };
        let owner = self.owner(view);
        let shard = if let Owner::NamedIn(column) = owner { Some((column, self.shard)) } else { None };
        let from = self.network.views[view.0].from.iter();
        let wanted = from.map(|from| (from.producer, Selection { relation: from.relation, label: 0, tenants: shard }));
        let inlet = Inlet::resuming(Input::gather(&self.layout, self.me, wanted), Some((epoch, cut)));
        self.views.push(ViewFeed { view, feed: Feed::new(inlet), awaited: Some(cut), dividing: None });
        tenants.backlog.expect(view, matches!(owner, Owner::Everyone));
    }

    /// Takes an event on a link of `Service::Stream`.
    pub(super) fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Stop> {
        let likely = self.speakers.get(&link.peer).copied();
        let mut places = likely.into_iter().chain(0..=self.views.len());
        let Some(place) = places.find(|&place| self.feed(place).inlet.owns(link)) else { return Ok(()) };
        self.speakers.insert(link.peer, place);
        let feed = self.feed(place);
        (feed.stirred, feed.due) = (true, Moment::START);
        feed.inlet.handle(io, link, event)
    }

    /// Hands the tenants one round's worth of each stream.
    pub(super) fn take(&mut self, io: &mut dyn Io, tenants: &mut Tenants) -> Result<(), Stop> {
        for delta in self.registry.release_round() {
            let start = self.start.unwrap_or_else(|| self.begin(delta.cut, tenants));
            tenants.take_registry(start, delta);
        }
        let Some((epoch, _)) = self.start else { return Ok(()) };
        for index in 0..self.views.len() {
            let owner = self.owner(self.views[index].view);
            self.views[index].take(io, epoch, owner, tenants)?;
        }
        Ok(())
    }

    /// Keeps the subscriptions going.
    pub(super) fn poll(&mut self, io: &mut dyn Io) -> Moment {
        let mut deadline = Moment::NEVER;
        for place in 0..=self.views.len() {
            let feed = self.feed(place);
            if feed.due <= io.now() {
                feed.due = feed.inlet.poll(io);
            }
            deadline = deadline.min(feed.due);
        }
        deadline
    }

    fn begin(&mut self, first: Cut, tenants: &mut Tenants) -> (Epoch, Cut) {
        // No query exists at cut 0, so starting after it loses nothing and leaves a cut before every registration.
        let start =
            (self.registry.inlet.epoch().expect("known by the first release"), first.max(self.floor()).max(Cut(1)));
        tracing::info!(cut = %start.1, "starts");
        self.start = Some(start);
        // The operator's evaluator would hold every row of the cluster, so it opens only the views that its queries
        // read.
        for view in (0..self.network.views.len()).map(ViewId) {
            if !matches!(self.owner(view), Owner::Operator) {
                self.open(view, start.1, tenants);
            }
        }
        start
    }

    fn owner(&self, view: ViewId) -> Owner {
        match (self.shard, self.network.views[view.0].audience) {
            (Shard::Operator, _) | (_, Audience::Operator) => Owner::Operator,
            (_, Audience::Tenant { column }) => Owner::NamedIn(column),
            (_, Audience::Public) => Owner::Everyone,
        }
    }

    /// The registry's feed comes first, and then the views'.
    fn feed(&mut self, place: usize) -> &mut Feed {
        place.checked_sub(1).map_or(&mut self.registry, |view| &mut self.views[view].feed)
    }
}

impl Feed {
    fn new(inlet: Inlet) -> Self {
        Feed { inlet, stirred: false, due: Moment::START }
    }

    /// The deltas of one round. Only the last can be larger than `ROUND_BYTES`.
    fn release_round(&mut self) -> Vec<Delta> {
        let (mut deltas, mut bytes) = (Vec::new(), 0);
        while self.stirred && deltas.len() < ROUND_DELTAS && bytes <= ROUND_BYTES {
            let delta = self.inlet.release();
            (self.stirred, self.due) = (delta.is_some(), Moment::START);
            bytes += delta.as_ref().map_or(0, size);
            deltas.extend(delta);
        }
        deltas
    }
}

impl ViewFeed {
    fn take(&mut self, io: &mut dyn Io, epoch: Epoch, owner: Owner, tenants: &mut Tenants) -> Result<(), Stop> {
        if let Some(job) = &mut self.dividing {
            let Some((cut, sorted)) = job.finished() else { return Ok(()) };
            self.dividing = None;
            tenants.take_view(self.view, cut, sorted);
        }
        for delta in self.feed.release_round() {
            let cut = delta.cut;
            if self.awaited.take().is_some_and(|awaited| (Some(epoch), awaited) != (self.feed.inlet.epoch(), cut)) {
                return Err(Stop::new(
                    "a view is of another epoch than the registry, or the floor has passed its start",
                ));
            }
            let public = tenants.backlog.publics.get(&self.view).map(|public| public.rows.clone());
            if size(&delta) > ROUND_BYTES {
                self.dividing = Some(Job::start(io, move || (cut, sort(delta, owner, public))));
            } else {
                tenants.take_view(self.view, cut, sort(delta, owner, public));
            }
        }
        Ok(())
    }
}

fn size(delta: &Delta) -> usize {
    delta.changes.iter().map(|(_, changes)| changes.size()).sum()
}

fn sort(delta: Delta, owner: Owner, public: Option<PublicView>) -> Sorted {
    let Some(public) = public else { return Sorted::Shares(divide(delta, owner)) };
    let keys = public.publish(delta.cut.0, delta.changes.iter().map(|(_, changes)| changes));
    // A large delta is published aside, while tenants may begin to read by columns that its keys leave out.
    let size = size(&delta);
    Sorted::Published { size, keys: (size <= ROUND_BYTES).then_some(keys) }
}

/// Gives each row to its owner. The shares are in the order of their first rows. Of the delta's buffers they hold only
/// those that are large and wholly theirs.
fn divide(delta: Delta, owner: Owner) -> Vec<Share> {
    let (mut shares, mut places) = (Vec::<(Share, ChangesBuilder)>::new(), HashMap::default());
    let mut last = None;
    let mut place_of = |tenant, shares: &mut Vec<_>| match last {
        Some((same, place)) if same_text(same, tenant) => place,
        _ => {
            let place = *places.entry(tenant).or_insert_with(|| {
                let share = Share { tenant: tenant.into(), changes: Vec::new(), growth: 0 };
                shares.push((share, ChangesBuilder::default()));
                shares.len() - 1
            });
            last.insert((tenant, place)).1
        }
    };
    for (_, changes) in &delta.changes {
        if let Some((tenant, growth)) = (changes.size() >= ENTRY_BYTES).then(|| owner.of_all(changes)).flatten() {
            let place = place_of(tenant, &mut shares);
            shares[place].0.changes.push(changes.clone());
            shares[place].0.growth += growth;
            continue;
        }
        for (sign, row) in changes.iter() {
            let place = place_of(owner.of(row), &mut shares);
            let (share, rest) = &mut shares[place];
            if rest.size() >= ENTRY_BYTES {
                share.changes.push(rest.finish());
            }
            rest.push(sign, row);
            share.growth += sign.count();
        }
    }
    let finish = |(mut share, mut rest): (Share, ChangesBuilder)| {
        share.changes.extend((!rest.is_empty()).then(|| rest.finish()));
        share
    };
    shares.into_iter().map(finish).collect()
}

impl Owner {
    #[inline]
    fn of(self, row: Row<'_>) -> &[u8] {
        match self {
            Owner::NamedIn(column) => match row.values().nth(column) {
                Some(Value::Symbol(tenant)) => tenant,
                _ => panic!("a row of a view names no tenant"),
            },
            Owner::Operator => Shard::OPERATOR.as_bytes(),
            Owner::Everyone => unreachable!("a public view is not divided"),
        }
    }

    /// If a list can be one entry of one tenant: that tenant, and its inserts less its deletes.
    fn of_all(self, changes: &Changes) -> Option<(&[u8], i64)> {
        let tenant = self.of(changes.iter().next().filter(|_| changes.size() <= LONGEST_ENTRY_BYTES)?.1);
        let growth = changes.iter().map(|(sign, row)| same_text(self.of(row), tenant).then_some(sign.count()));
        Some((tenant, growth.sum::<Option<_>>()?))
    }
}
