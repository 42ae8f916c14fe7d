//! Subscriptions: all watches of an evaluator, and the links to gateways that they share.
//!
//! A watch is examined only when it is scheduled: by a diff, by credit, or by its timer for progress. Each link serves
//! its tenants round-robin, a piece at a time, so neither a huge event nor a tenant with many watches delays another
//! tenant.

mod watch;

use std::{
    collections::{BTreeMap, BTreeSet, HashSet, VecDeque},
    io,
    sync::Arc,
    time::Duration,
};

use cutwater_protocol::{
    Cut, Lineage, QueryId,
    watch::{EndReason, Heartbeat, PIECE_BYTES, Reply, Request, Start, Subscription, WatchId},
};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, decode};
use foldhash::HashMap;

use self::watch::{Admission, Next};
use crate::{
    events::{ReadRequest, ReadResult, Requester, WatchKey},
    ingest::Origin,
    schedule::Tenants,
    tenant_id::TenantId,
};

pub(crate) use self::watch::Watch;

/// No piece is queued on a link behind this many bytes, and no heartbeat behind twice as many.
const UNSENT_BYTES: usize = cutwater_runtime::kib(512);
/// How soon a link that was that full is looked at again.
const DRAIN: Duration = Duration::from_millis(2);
/// How many watches of a link, and how many subscriptions, are examined before the node attends to anything else.
const STEPS_PER_POLL: usize = 256;
/// To examine one takes time in proportion to its queries. So the same holds for this many of those: among the
/// subscriptions, and among one tenant's watches of a link.
const QUERIES_PER_POLL: usize = 1024;

#[derive(Default)]
pub(crate) struct Watches {
    /// By the serials of their links.
    gateways: BTreeMap<u64, GatewayLink>,
    /// The subscriptions that have not been validated, with the cut of the registry that each waits for.
    pending: BTreeMap<WatchKey, (Cut, Subscription)>,
    /// The same, in the order of those cuts.
    pending_by_cut: BTreeSet<(Cut, WatchKey)>,
    watches: HashMap<WatchKey, Box<Watch>>,
    subscribers: BTreeSet<(QueryId, WatchKey)>,
    timers: BTreeSet<(Instant, WatchKey)>,
    /// The watches that hold more than a piece in memory, and since when.
    holders: BTreeMap<TenantId, BTreeSet<(Instant, WatchKey)>>,
    /// The tenants among them whose total has grown since the last poll.
    grown: BTreeSet<TenantId>,
}

/// A link to a gateway, with a send queue of scheduled watches for each tenant.
struct GatewayLink {
    link: Link,
    order: VecDeque<TenantId>,
    /// How many queries have been examined for each tenant in this poll, and those who wait for the next one.
    examined: HashMap<TenantId, usize>,
    postponed: Vec<TenantId>,
    queues: HashMap<TenantId, VecDeque<WatchId>>,
}

impl Watches {
    /// How many there are.
    pub(crate) fn len(&self) -> usize {
        self.watches.len()
    }

    /// The tenant and the queries of each, in no order.
    pub(crate) fn queries(&self) -> impl Iterator<Item = (TenantId, &[QueryId])> {
        self.watches.values().map(|watch| (watch.tenant, &*watch.queries))
    }

    /// Takes an event on a link of `Service::Watch`.
    pub(crate) fn handle(&mut self, link: Link, event: Event, tenants: &mut Tenants) -> Result<(), Fatal> {
        let Event::Received(message) = event else {
            let keys = self.pending.keys().chain(self.watches.keys()).copied();
            let keys: BTreeSet<_> = keys.filter(|key| key.link == link.serial).collect();
            for key in keys {
                self.remove(key, tenants);
            }
            self.gateways.remove(&link.serial);
            return Ok(());
        };
        self.gateways.entry(link.serial).or_insert_with(|| GatewayLink::new(link));
        let key = |id| WatchKey { link: link.serial, id };
        match decode(&message)? {
            Request::Hello => {}
            Request::Subscribe(id, subscription) => self.defer(key(id), subscription.known, subscription),
            Request::Cancel(id) => self.remove(key(id), tenants),
            Request::Credit(id, bytes) => {
                let key = key(id);
                let Some(watch) = self.watches.get_mut(&key) else { return Ok(()) };
                let was_spent = watch.credit <= 0;
                watch.credit += bytes as isize;
                if was_spent {
                    self.schedule(key);
                }
            }
        }
        Ok(())
    }

    /// Sends a heartbeat to every gateway.
    pub(crate) fn send_heartbeat(&self, io: &mut dyn Io, heartbeat: Heartbeat) {
        let reply = Reply::Heartbeat(heartbeat);
        for gateway in self.gateways.values() {
            if io.unsent(gateway.link) < 2 * UNSENT_BYTES {
                io.send_positional(gateway.link, &reply);
            }
        }
    }

    /// A query's history has grown.
    pub(crate) fn changed(&mut self, query: QueryId) {
        for key in self.subscribers_of(query) {
            if let Some(watch) = self.watches.get_mut(&key) {
                watch.is_current = false;
            }
            self.schedule(key);
        }
    }

    /// A query has been deleted or given up.
    pub(crate) fn ended(&mut self, io: &mut dyn Io, query: QueryId, tenants: &mut Tenants) {
        for key in self.subscribers_of(query) {
            let end_reason = self.watches[&key].end_reason(tenants).expect("one of its queries has ended");
            self.end(io, key, end_reason, tenants);
        }
    }

    /// A watch's read has completed, with these rows if it asked for any.
    pub(crate) fn complete_read(&mut self, now: Instant, key: WatchKey, result: Option<ReadResult>) {
        let Some(watch) = self.watches.get_mut(&key) else { return };
        watch.read_cut = None;
        if let Some(result) = result {
            watch.receive(result);
            if watch.held().iter().map(|rows| rows.size()).sum::<usize>() > PIECE_BYTES {
                watch.holds_since = Some(now);
                self.holders.entry(watch.tenant).or_default().insert((now, key));
                self.grown.insert(watch.tenant);
            }
        }
        self.schedule(key);
    }

    /// A watch's read has to wait for a gap to end.
    pub(crate) fn suspend_read(&mut self, io: &mut dyn Io, key: WatchKey, tenants: &mut Tenants) {
        if self.watches.get(&key).is_some_and(|watch| watch.start == Start::StaleAnswer) {
            self.end(io, key, EndReason::InGap, tenants);
        }
    }

    /// By query, the earliest cut after which a watch has yet to send the diffs.
    pub(crate) fn unsent(&self) -> BTreeMap<QueryId, Cut> {
        let mut cuts = BTreeMap::new();
        for (query, key) in &self.subscribers {
            if let Some(cut) = self.watches[key].needs_diffs_after() {
                cuts.entry(*query).and_modify(|least| *least = cut.min(*least)).or_insert(cut);
            }
        }
        cuts
    }

    /// Validates subscriptions and serves watches.
    pub(crate) fn poll(
        &mut self,
        io: &mut dyn Io,
        origin: Origin,
        lineage: &Lineage,
        tenants: &mut Tenants,
    ) -> io::Result<Instant> {
        let now = io.now();
        let mut deadline = self.validate(io, origin, lineage, tenants)?;
        while let Some((_, key)) = self.timers.first().copied().filter(|&(due, _)| due <= now) {
            self.timers.pop_first();
            if let Some(watch) = self.watches.get_mut(&key) {
                watch.timer = None;
            }
            self.schedule(key);
        }
        for tenant in std::mem::take(&mut self.grown) {
            for key in self.to_evict(tenant, tenants) {
                self.end(io, key, EndReason::Stalled, tenants);
            }
        }
        for link in self.gateways.values().map(|gateway| gateway.link).collect::<Vec<_>>() {
            deadline = deadline.min(self.serve(io, link, tenants)?);
        }
        Ok(deadline.min(self.timers.first().map_or(Instant::NEVER, |&(due, _)| due)))
    }

    /// Queues a subscription, to be validated once the registry has been read up to a cut.
    fn defer(&mut self, key: WatchKey, cut: Cut, subscription: Subscription) {
        self.pending_by_cut.insert((cut, key));
        self.pending.insert(key, (cut, subscription));
    }

    fn validate(
        &mut self,
        io: &mut dyn Io,
        origin: Origin,
        lineage: &Lineage,
        tenants: &mut Tenants,
    ) -> io::Result<Instant> {
        let (read, mut examined) = (tenants.backlog.registry, 0);
        for _ in 0..STEPS_PER_POLL {
            if examined >= QUERIES_PER_POLL {
                break;
            }
            let Some((_, key)) = self.pending_by_cut.first().copied().filter(|&(cut, _)| cut <= read) else {
                return Ok(Instant::NEVER);
            };
            self.pending_by_cut.pop_first();
            let (_, subscription) = self.pending.remove(&key).expect("both indexes have each pending subscription");
            examined += subscription.queries.len();
            let admission = match subscription.epoch.cmp(&origin.epoch) {
                std::cmp::Ordering::Less => Admission::Reject(EndReason::Gone),
                // This evaluator or the gateway is about to hear of the restore, and stop.
                std::cmp::Ordering::Equal if subscription.branch != lineage.branch_at(subscription.known) => {
                    Admission::Defer
                }
                std::cmp::Ordering::Equal => Watch::validate(&subscription, origin.cut, io.now(), tenants)?,
                // This evaluator is about to hear of the new epoch, and stop.
                std::cmp::Ordering::Greater => Admission::Defer,
            };
            match admission {
                Admission::Defer => self.defer(key, read.next(), subscription),
                Admission::Reject(end_reason) => self.end(io, key, end_reason, tenants),
                Admission::Accept(mut watch, request) => {
                    io.send_positional(self.gateways[&key.link].link, &Reply::Accepted(key.id));
                    self.subscribers.extend(watch.queries.iter().map(|&query| (query, key)));
                    if let Some((cut, request)) = request {
                        watch.request_read(key, cut, request, tenants);
                    }
                    self.watches.insert(key, watch);
                    self.schedule(key);
                }
            }
        }
        Ok(Instant::START)
    }

    fn serve(&mut self, io: &mut dyn Io, link: Link, tenants: &mut Tenants) -> io::Result<Instant> {
        self.gateways.get_mut(&link.serial).expect("an open link").begin_poll();
        for _ in 0..STEPS_PER_POLL {
            let gateway = self.gateways.get_mut(&link.serial).expect("an open link");
            if !gateway.order.is_empty() && io.unsent(link) >= UNSENT_BYTES {
                io.flush();
                return Ok(if io.unsent(link) >= UNSENT_BYTES { io.now() + DRAIN } else { Instant::START });
            }
            let queries = |id| self.watches.get(&WatchKey { link: link.serial, id }).map_or(0, |it| it.queries.len());
            let Some(id) = gateway.pop(queries) else {
                return Ok(if gateway.postponed.is_empty() { Instant::NEVER } else { Instant::START });
            };
            self.step(io, link, id, tenants)?;
        }
        Ok(Instant::START)
    }

    fn step(&mut self, io: &mut dyn Io, link: Link, id: WatchId, tenants: &mut Tenants) -> io::Result<()> {
        let key = WatchKey { link: link.serial, id };
        let Some(watch) = self.watches.get_mut(&key) else { return Ok(()) };
        watch.is_scheduled = false;
        match watch.next(io.now(), tenants)? {
            Next::Piece(piece) => {
                if piece.last {
                    self.release(key);
                }
                io.send_positional(link, &Reply::Piece(id, piece));
                self.schedule(key);
            }
            Next::Nothing => {}
            // An existing timer is due no later. When it fires, the watch sets the next.
            Next::ProgressAt(due) => {
                let due = *watch.timer.get_or_insert(due);
                self.timers.insert((due, key));
            }
            Next::ProgressFrom(cut) => {
                watch.request_read(key, cut, ReadRequest::Progress(watch.queries.clone()), tenants)
            }
            Next::Read(cut, request) => watch.request_read(key, cut, request, tenants),
            Next::Ended(end_reason) => self.end(io, key, end_reason, tenants),
            Next::Over => self.remove(key, tenants),
        }
        Ok(())
    }

    /// The watches to evict so that the rest of a tenant's hold at most half its quota of memory. The newest is never
    /// evicted.
    fn to_evict(&self, tenant: TenantId, tenants: &Tenants) -> Vec<WatchKey> {
        let Some((holders, tenant)) = self.holders.get(&tenant).zip(tenants.get(tenant)) else { return Vec::new() };
        let limit = tenant.quotas.memory as usize / 2;
        // Rows that several watches share count once.
        let mut counted = HashSet::new();
        let mut bytes = 0;
        let mut over = Vec::new();
        for &(_, key) in holders.iter().rev() {
            let held = self.watches[&key].held();
            let own: Vec<_> = held.iter().filter(|rows| !counted.contains(&Arc::as_ptr(rows))).collect();
            let with_own = bytes + own.iter().map(|rows| rows.size()).sum::<usize>();
            if bytes > 0 && with_own > bytes.max(limit) {
                over.push(key);
            } else {
                bytes = with_own;
                counted.extend(own.into_iter().map(Arc::as_ptr));
            }
        }
        over
    }

    fn subscribers_of(&self, query: QueryId) -> Vec<WatchKey> {
        let from = self.subscribers.range((query, WatchKey { link: 0, id: WatchId(0) })..);
        from.take_while(|subscriber| subscriber.0 == query).map(|&(_, key)| key).collect()
    }

    fn schedule(&mut self, key: WatchKey) {
        if let Some(watch) = self.watches.get_mut(&key)
            && !watch.is_scheduled
            && let Some(gateway) = self.gateways.get_mut(&key.link)
        {
            watch.is_scheduled = true;
            gateway.push(watch.tenant, key.id);
        }
    }

    fn end(&mut self, io: &mut dyn Io, key: WatchKey, end_reason: EndReason, tenants: &mut Tenants) {
        io.send_positional(self.gateways[&key.link].link, &Reply::Ended(key.id, end_reason));
        self.remove(key, tenants);
    }

    /// A watch holds no rows any more.
    fn release(&mut self, key: WatchKey) {
        let Some(watch) = self.watches.get_mut(&key) else { return };
        let Some((since, holders)) = watch.holds_since.take().zip(self.holders.get_mut(&watch.tenant)) else { return };
        holders.remove(&(since, key));
        if holders.is_empty() {
            self.holders.remove(&watch.tenant);
        }
    }

    fn remove(&mut self, key: WatchKey, tenants: &mut Tenants) {
        if let Some((cut, _)) = self.pending.remove(&key) {
            self.pending_by_cut.remove(&(cut, key));
        }
        self.release(key);
        let Some(watch) = self.watches.remove(&key) else { return };
        for &query in watch.queries.iter() {
            self.subscribers.remove(&(query, key));
        }
        if let Some(due) = watch.timer {
            self.timers.remove(&(due, key));
        }
        if let Some(cut) = watch.read_cut {
            tenants.cancel_read(watch.tenant, cut, Requester::Watch(key));
        }
    }
}

impl GatewayLink {
    fn new(link: Link) -> Self {
        let (order, examined, postponed, queues) = Default::default();
        GatewayLink { link, order, examined, postponed, queues }
    }

    fn begin_poll(&mut self) {
        self.examined.clear();
        self.order.extend(self.postponed.drain(..));
    }

    fn push(&mut self, tenant: TenantId, id: WatchId) {
        let queue = self.queues.entry(tenant).or_default();
        if queue.is_empty() {
            self.order.push_back(tenant);
        }
        queue.push_back(id);
    }

    /// The next watch to examine. `queries` tells how many a watch has.
    fn pop(&mut self, queries: impl Fn(WatchId) -> usize) -> Option<WatchId> {
        let has_had_enough = |tenant: &mut TenantId| self.examined.get(tenant) >= Some(&QUERIES_PER_POLL);
        self.postponed.extend(std::iter::from_fn(|| self.order.pop_front_if(has_had_enough)));
        let tenant = self.order.pop_front()?;
        let queue = self.queues.get_mut(&tenant).expect("a queue for each tenant in the order");
        let id = queue.pop_front();
        *self.examined.entry(tenant).or_default() += id.map_or(0, queries);
        if queue.is_empty() {
            self.queues.remove(&tenant);
        } else {
            self.order.push_back(tenant);
        }
        id
    }
}
