//! A gateway's links to the query evaluators, and which watch is subscribed where.
//!
//! Watches are at the first copy of their evaluator, which has each cut soonest, unless `CopySelector` names a better one. Only
//! when that changes are a copy's watches looked at, so a heartbeat costs the same however many there are.
//!
//! When the tenants are divided anew, the old and the new evaluators run side by side for a while. Both give the same diffs, so a
//! watch goes over as it would to another copy.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cutwater_protocol::watch::{Reached, Reply, Request, Subscription, TenantKey, WatchId, Watermark};
use cutwater_runtime::{Instant, Io, Link, NodeId, ReconnectingLink, Service};
use cutwater_topology::{Layout, NodeKind, Shard};
use foldhash::HashMap;

use super::{
    RequestId,
    copy_selector::{CopySelector, Progress},
};

/// Where a watch is subscribed.
#[derive(Clone, Copy, Debug)]
pub(super) struct SubscriptionHandle {
    link: Link,
    pub(super) id: WatchId,
    /// Once it is accepted: its tenant there, and how many watermarks the gateway had had by then.
    pub(super) accepted: Option<(TenantKey, u64)>,
}

impl SubscriptionHandle {
    pub(super) fn copy(self) -> NodeId {
        self.link.peer
    }

    pub(super) fn credit(self, io: &mut dyn Io, weight: usize) {
        io.send(self.link, &Request::Credit(self.id, weight));
    }

    pub(super) fn recall(self, io: &mut dyn Io, weight: usize) {
        io.send(self.link, &Request::Recall(self.id, weight));
    }
}

/// What an event on a link means for the watches.
pub(super) enum EvaluatorEvent {
    /// An evaluator's reply for a watch.
    Reply(RequestId, Reply),
    /// A new watermark.
    Watermark,
    /// These watches have a better copy to go to, or have none at all any more.
    Failovers(Vec<(RequestId, FailoverReason)>),
}

/// Why a watch is to move to another copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FailoverReason {
    /// Its copy is behind or silent, so it moves unless it is within an event.
    Behind,
    /// Its copy is gone, or has been silent for too long.
    Lost,
}

pub(super) struct Evaluators {
    shards: u32,
    slack: Duration,
    evaluators: BTreeMap<Shard, Evaluator>,
    /// The shard of each copy, and which copy it is.
    nodes: BTreeMap<NodeId, (Shard, usize)>,
    next_id: u64,
    /// How many have come, of all copies.
    pub(super) watermarks: u64,
    /// The gateway's latest cut, as of the last poll.
    latest: Progress,
}

struct Evaluator {
    copies: Vec<CopyLink>,
    selector: CopySelector,
    /// The watches that found no copy to subscribe at.
    unsubscribed: BTreeSet<RequestId>,
    /// Whether a copy has ever said that it has loaded the registry.
    loaded: bool,
    /// Whether its shard is one of the present division of the tenants.
    is_in_use: bool,
    /// The copy that the log named last as the best.
    logged: usize,
}

/// The link to one copy, and the watches on it.
struct CopyLink {
    name: String,
    connection: ReconnectingLink,
    watches: HashMap<WatchId, RequestId>,
    /// The latest, with its number among all.
    watermark: (u64, Watermark),
}

impl CopyLink {
    /// Its watches, in order.
    fn requests(&self) -> BTreeSet<RequestId> {
        self.watches.values().copied().collect()
    }
}

impl Evaluators {
    pub(super) fn new(layout: &Layout) -> Self {
        let mut evaluators = Evaluators {
            shards: 0,
            slack: layout.slack,
            evaluators: BTreeMap::new(),
            nodes: BTreeMap::new(),
            next_id: 0,
            watermarks: 0,
            latest: None,
        };
        evaluators.add(layout);
        evaluators
    }

    /// Takes a later layout, and gives the watches that are now without a copy.
    pub(super) fn reconfigure(&mut self, io: &mut dyn Io, layout: &Layout) -> Vec<(RequestId, FailoverReason)> {
        let mut lost = Vec::new();
        self.evaluators.values_mut().for_each(|evaluator| lost.extend(std::mem::take(&mut evaluator.unsubscribed)));
        for (_, (shard, _)) in self.nodes.extract_if(.., |node, _| !layout.nodes.contains_key(node)) {
            for copy in self.evaluators.remove(&shard).into_iter().flat_map(|it| it.copies) {
                copy.connection.link().into_iter().for_each(|link| io.close(link));
                lost.extend(copy.requests());
            }
        }
        self.add(layout);
        lost.into_iter().map(|request_id| (request_id, FailoverReason::Lost)).collect()
    }

    fn add(&mut self, layout: &Layout) {
        self.shards = layout.shards;
        for (id, node) in layout.iter() {
            if let NodeKind::Query { shard, copy } = node.kind {
                self.nodes.insert(id, (shard, copy));
                let evaluator = self.evaluators.entry(shard).or_insert_with(|| Evaluator::new(layout, shard));
                evaluator.is_in_use = node.kind.shards().is_none_or(|of| of == layout.shards);
            }
        }
    }

    /// Whether every shard has had a copy that could take watches.
    pub(super) fn have_loaded(&self) -> bool {
        self.evaluators.values().all(|evaluator| evaluator.loaded || !evaluator.is_in_use)
    }

    /// Whether every shard has a copy whose link is open, and has brought a heartbeat.
    pub(super) fn are_within_reach(&self) -> bool {
        let is_heard = |Evaluator { selector, .. }: &Evaluator| !selector.is_silent(selector.best());
        self.evaluators.values().all(|evaluator| is_heard(evaluator) || !evaluator.is_in_use)
    }

    /// Subscribes a watch at a good copy, and not at one that has refused it while another is heard. If there is none,
    /// the watch is among the [`EvaluatorEvent::Failovers`] once there is.
    pub(super) fn subscribe(
        &mut self,
        io: &mut dyn Io,
        request_id: RequestId,
        subscription: Subscription,
        refused_by: Option<NodeId>,
    ) -> Option<SubscriptionHandle> {
        let id = WatchId(self.next_id);
        self.next_id += 1;
        let evaluator = self.of(&subscription.tenant);
        let is_other = |&index: &usize| {
            let copy = evaluator.copies[index].connection.link().map(|link| link.peer);
            refused_by.is_some() && copy != refused_by && !evaluator.selector.is_silent(index)
        };
        let best = evaluator.selector.best();
        let best = [best].into_iter().chain(0..evaluator.copies.len()).find(is_other).unwrap_or(best);
        let copy = &mut evaluator.copies[best];
        let Some(link) = copy.connection.link().filter(|_| !evaluator.selector.is_silent(best)) else {
            evaluator.unsubscribed.insert(request_id);
            return None;
        };
        copy.watches.insert(id, request_id);
        io.send(link, &Request::Subscribe(id, subscription));
        Some(SubscriptionHandle { link, id, accepted: None })
    }

    /// What the latest watermark says of a watch, if one has come since that was accepted.
    pub(super) fn reached(&self, handle: SubscriptionHandle) -> Option<Reached> {
        let ((tenant, earlier), &(shard, copy)) = handle.accepted.zip(self.nodes.get(&handle.link.peer))?;
        let copy = &self.evaluators[&shard].copies[copy];
        let (number, watermark) = &copy.watermark;
        (*number > earlier && copy.connection.link() == Some(handle.link)).then(|| watermark.of(handle.id, tenant))
    }

    /// Ends a watch's subscription, or its wait for one. Nothing more is heard of it.
    pub(super) fn unsubscribe(
        &mut self,
        io: &mut dyn Io,
        request_id: RequestId,
        tenant: &str,
        handle: Option<SubscriptionHandle>,
    ) {
        let Some(SubscriptionHandle { link, id, .. }) = handle else {
            self.of(tenant).unsubscribed.remove(&request_id);
            return;
        };
        if let Some(&(shard, copy)) = self.nodes.get(&link.peer) {
            self.evaluators.get_mut(&shard).expect("every shard has an evaluator").copies[copy].watches.remove(&id);
            io.send(link, &Request::Cancel(id));
        }
    }

    /// Takes a reply, or with `None` the end of its link.
    pub(super) fn handle(&mut self, io: &mut dyn Io, link: Link, reply: Option<Reply>) -> Option<EvaluatorEvent> {
        let &(shard, index) = self.nodes.get(&link.peer)?;
        let evaluator = self.evaluators.get_mut(&shard).expect("every shard has an evaluator");
        let copy = &mut evaluator.copies[index];
        let Some(reply) = reply else {
            copy.connection.on_closed();
            evaluator.selector.disconnect(index);
            let lost = copy.requests().into_iter().map(|request_id| (request_id, FailoverReason::Lost)).collect();
            copy.watches.clear();
            return Some(EvaluatorEvent::Failovers(lost));
        };
        evaluator.selector.hear(index, io.now(), self.latest);
        match reply {
            Reply::Probed(reached) => {
                evaluator.selector.on_reached(index, io.now(), reached);
                Some(EvaluatorEvent::Failovers(evaluator.failovers()))
            }
            Reply::Watermark(watermark) => {
                self.watermarks += 1;
                copy.watermark = (self.watermarks, watermark);
                Some(EvaluatorEvent::Watermark)
            }
            Reply::Heartbeat(heartbeat) => {
                evaluator.loaded |= heartbeat.epoch.is_some();
                evaluator.selector.receive(index, io.now(), heartbeat);
                Some(EvaluatorEvent::Failovers(evaluator.failovers()))
            }
            reply @ (Reply::Accepted(id, _)
            | Reply::Piece(id, _)
            | Reply::Ended(id, _)
            | Reply::Suspended(id, ..)
            | Reply::Behind(id, _)
            | Reply::NextPage(id, _)
            | Reply::Held(id, ..)) => copy.watches.get(&id).map(|&request_id| EvaluatorEvent::Reply(request_id, reply)),
        }
    }

    /// Keeps the links open, and probes the copies of an evaluator that may have stalled.
    pub(super) fn poll(&mut self, io: &mut dyn Io, latest: Progress) -> Instant {
        self.latest = latest;
        let mut next = Instant::NEVER;
        for Evaluator { copies, selector, .. } in self.evaluators.values_mut() {
            selector.set_slack(self.slack, io.slack());
            if copies[selector.best()].watches.is_empty() {
                continue;
            }
            if io.now() >= selector.probe_due(latest) {
                selector.on_probe(io.now());
                copies.iter().filter_map(|copy| copy.connection.link()).for_each(|link| io.send(link, &Request::Probe));
            }
            next = next.min(selector.probe_due(latest));
        }
        for CopyLink { connection, .. } in self.evaluators.values_mut().flat_map(|evaluator| &mut evaluator.copies) {
            if let Some(link) = connection.dial(io) {
                io.send(link, &Request::Hello);
            }
            next = next.min(connection.deadline());
        }
        next
    }

    fn of(&mut self, tenant: &str) -> &mut Evaluator {
        self.evaluators.get_mut(&Shard::of(tenant.as_bytes(), self.shards)).expect("every shard has an evaluator")
    }
}

impl Evaluator {
    fn new(layout: &Layout, shard: Shard) -> Self {
        let copy_link = |node| CopyLink {
            name: layout.node(node).name.clone(),
            connection: ReconnectingLink::new(node, Service::Watch),
            watches: HashMap::default(),
            watermark: Default::default(),
        };
        let copies: Vec<_> = layout.evaluators(shard).into_iter().map(copy_link).collect();
        let selector = CopySelector::new(copies.len(), layout.slack);
        Evaluator { copies, selector, unsubscribed: BTreeSet::new(), loaded: false, is_in_use: false, logged: 0 }
    }

    /// The watches that are not at the best copy of an evaluator that is in use.
    fn failovers(&mut self) -> Vec<(RequestId, FailoverReason)> {
        let unsubscribed = std::mem::take(&mut self.unsubscribed);
        let mut failovers: Vec<_> =
            unsubscribed.into_iter().map(|request_id| (request_id, FailoverReason::Lost)).collect();
        let best = self.selector.best();
        let left = std::mem::replace(&mut self.logged, best);
        if left != best {
            let (from, to, watches) =
                (&self.copies[left].name, &self.copies[best].name, self.copies[left].watches.len());
            if watches > 0 {
                tracing::info!(from, to, watches, was_silent = self.selector.is_silent(left), "watches change copy");
            }
            self.selector.on_move(watches);
        }
        for (index, copy) in self.copies.iter().enumerate().filter(|&(index, _)| index != best || !self.is_in_use) {
            let reason = if self.selector.is_lost(index) { FailoverReason::Lost } else { FailoverReason::Behind };
            failovers.extend(copy.requests().into_iter().map(|request_id| (request_id, reason)));
        }
        failovers
    }
}
