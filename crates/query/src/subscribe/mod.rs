//! Subscriptions: all watches of an evaluator, and the links to gateways that they share.
//!
//! A watch is examined only when it is scheduled: by a diff, by credit, or by a read that has completed. A quiet one costs
//! nothing, as its [`link`] has one watermark for all.

mod link;
mod next_diffs;
mod subscribers;
mod watch;

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    io,
    sync::Arc,
    time::Duration,
};

use cutwater_history::prefetch::{BATCH_DIFFS, prefetch};
use cutwater_protocol::{
    Cut, Lineage, QueryId,
    read::ReadRefusal,
    watch::{EndReason, Heartbeat, PIECE_BYTES, Reply, Request, Start, Subscription},
};
use cutwater_rows::Sign;
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, decode};
use foldhash::HashMap;

use self::{
    link::GatewayLink,
    next_diffs::NextDiff,
    subscribers::Subscribers,
    watch::{Admission, Next},
};
use crate::{
    events::{ReadRequest, ReadResult, Requester, SignedRows, WatchKey},
    ingest::Origin,
    schedule::Tenants,
    tenant::Page,
    tenant_id::TenantId,
};

pub(crate) use self::watch::Watch;

/// No piece is queued on a link behind this many bytes, and no heartbeat or watermark behind twice as many.
const UNSENT_BYTES: usize = cutwater_runtime::kib(512);
/// How soon a link that was that full is looked at again.
const DRAIN: Duration = Duration::from_millis(2);
/// How many subscriptions are examined before the node attends to anything else.
const STEPS_PER_POLL: usize = 256;
/// To examine one takes time in proportion to its queries. So the same holds for this many of those, and for this much
/// [effort](Watch::effort) on one tenant's watches of a link.
const QUERIES_PER_POLL: usize = 1024;
/// The same for all watches of a link.
const EFFORT_PER_POLL: usize = 2 * QUERIES_PER_POLL;
/// A reader that has taken none of its rows for so long counts as stalled. A slow one takes them in bursts, as its socket drains.
const STALL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Watches {
    /// The links on which a probe has yet to be answered.
    pub(crate) probes: Vec<Link>,
    /// By the serials of their links.
    gateways: BTreeMap<u64, GatewayLink>,
    /// The subscriptions that have not been validated, with the cut of the registry that each waits for.
    pending: BTreeMap<WatchKey, (Cut, Subscription)>,
    /// The same, in the order of those cuts.
    pending_by_cut: BTreeSet<(Cut, WatchKey)>,
    watches: HashMap<WatchKey, Box<Watch>>,
    subscribers: Subscribers,
    /// The watches that hold more than a piece in memory, and since when.
    holders: BTreeMap<TenantId, BTreeSet<(Instant, WatchKey)>>,
    /// The tenants among them whose total has grown since the last poll.
    grown: BTreeSet<TenantId>,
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
    pub(crate) fn handle(
        &mut self,
        now: Instant,
        link: Link,
        event: Event,
        tenants: &mut Tenants,
    ) -> Result<(), Fatal> {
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
            Request::Probe => self.probes.push(link),
            Request::Subscribe(id, subscription) => self.defer(key(id), subscription.known, subscription),
            Request::Cancel(id) => self.remove(key(id), tenants),
            Request::Credit(id, bytes) => self.add_credit(now, key(id), bytes as isize),
            Request::Recall(id, bytes) => self.add_credit(now, key(id), -(bytes as isize)),
        }
        Ok(())
    }

    fn add_credit(&mut self, now: Instant, key: WatchKey, bytes: isize) {
        // It is for pieces of the gateway's previous subscription, which this one's first credit has left out.
        if let Some((_, subscription)) = self.pending.get_mut(&key) {
            subscription.credit += bytes;
        }
        let Some(watch) = self.watches.get_mut(&key) else { return };
        let was_spent = watch.credit <= 0;
        watch.credit += bytes;
        if bytes > 0 && watch.holds_since.is_some() {
            watch.taken_at = Some(now);
        }
        if was_spent {
            self.schedule(key);
        }
    }

    /// Sends a heartbeat to every gateway.
    pub(crate) fn send_heartbeat(&mut self, io: &mut dyn Io, heartbeat: Heartbeat) {
        for gateway in self.gateways.values_mut() {
            if io.unsent(gateway.link) < 2 * UNSENT_BYTES {
                gateway.send(io, Reply::Heartbeat(heartbeat.clone()));
                gateway.flush(io);
            }
        }
    }

    /// Some queries have diffs at these cuts.
    pub(crate) fn note_diffs(&mut self, diffs: &[(QueryId, Cut)]) {
        let mut notes = Vec::new();
        for batch in diffs.chunks(BATCH_DIFFS) {
            self.subscribers.prefetch(batch.iter().map(|&(query, _)| query));
            for &(query, cut) in batch {
                self.subscribers.for_each(query, |key, index| notes.push((key, NextDiff { cut, index, query })));
            }
            notes.iter().for_each(|(key, _)| prefetch(&*self.watches[key]));
            for (key, diff) in notes.drain(..) {
                let watch = self.watches.get_mut(&key).expect("a subscriber is a watch");
                watch.note_diff(diff);
                // One that waits for that very cut gets its turn then.
                if !watch.is_listed || watch.read_cut != Some(diff.cut) {
                    self.gateways.get_mut(&key.link).expect("an open link").schedule(key.id, watch);
                }
            }
        }
    }

    /// A query's history has changed in another way.
    pub(crate) fn changed(&mut self, query: QueryId) {
        self.subscribers.for_each(query, |key, _| {
            let watch = self.watches.get_mut(&key).expect("a subscriber is a watch");
            watch.invalidate();
            self.gateways.get_mut(&key.link).expect("an open link").schedule(key.id, watch);
        });
    }

    /// A query has been deleted or has failed.
    pub(crate) fn ended(&mut self, io: &mut dyn Io, query: QueryId, tenants: &mut Tenants) {
        let mut keys = Vec::new();
        self.subscribers.for_each(query, |key, _| keys.push(key));
        for key in keys {
            if let Some(end_reason) = self.watches[&key].end_reason(query, tenants) {
                self.end(io, key, end_reason, tenants);
            }
        }
    }

    /// A watch's read has completed, with these rows if it asked for any.
    pub(crate) fn complete_read(&mut self, now: Instant, key: WatchKey, result: Option<ReadResult>) {
        let Some(watch) = self.watches.get_mut(&key) else { return };
        watch.read_cut = None;
        if let Some(result) = result {
            watch.receive(result.cut, result.parts);
            if watch.held().iter().map(|rows| rows.size()).sum::<usize>() > PIECE_BYTES {
                (watch.holds_since, watch.taken_at) = (Some(now), None);
                self.holders.entry(watch.tenant).or_default().insert((now, key));
                self.grown.insert(watch.tenant);
            }
        }
        self.schedule(key);
    }

    /// The same for a read of a page.
    pub(crate) fn complete_page(
        &mut self,
        io: &mut dyn Io,
        key: WatchKey,
        (cut, page): (Cut, Result<Page, ReadRefusal>),
        tenants: &mut Tenants,
    ) {
        match page {
            _ if !self.watches.contains_key(&key) => {}
            Ok(Page { rows, next }) => {
                next.into_iter().for_each(|next| self.gateway(key).send(io, Reply::NextPage(key.id, next)));
                let part = (!rows.is_empty()).then(|| SignedRows { query: 0, sign: Sign::Insert, rows: rows.into() });
                let result = ReadResult { requester: Requester::Watch(key), cut, parts: Vec::from_iter(part) };
                self.complete_read(io.now(), key, Some(result));
            }
            Err(refusal) => self.end(io, key, EndReason::Refused(refusal), tenants),
        }
    }

    /// Has a watch's gateway ask anew, so that the tenant's diffs come first.
    pub(crate) fn put_off(&mut self, io: &mut dyn Io, key: WatchKey, tenants: &mut Tenants) {
        if self.watches.contains_key(&key) {
            self.end(io, key, EndReason::Stalled, tenants);
        }
    }

    /// A watch's read has to wait for a gap to end.
    pub(crate) fn suspend_read(&mut self, io: &mut dyn Io, key: WatchKey, tenants: &mut Tenants) {
        if self.watches.get(&key).is_some_and(|watch| watch.start == Start::StaleAnswer) {
            self.end(io, key, EndReason::InGap, tenants);
        } else if let Some(end_reason) = self.watches.get(&key).and_then(|watch| watch.give_up_span()) {
            self.end(io, key, end_reason, tenants);
        }
        self.tell_of_gap(io, key, tenants);
    }

    fn tell_of_gap(&mut self, io: &mut dyn Io, key: WatchKey, tenants: &Tenants) {
        if let Some((since, obstacle)) = self.watches.get_mut(&key).and_then(|watch| watch.take_open_gap(tenants)) {
            self.gateway(key).send(io, Reply::Suspended(key.id, since, obstacle));
        }
    }

    /// By query, the earliest cut after which a watch has yet to send the diffs.
    pub(crate) fn unsent(&self) -> BTreeMap<QueryId, Cut> {
        let mut cuts = BTreeMap::new();
        let keys =
            self.gateways.iter().flat_map(|(&link, it)| it.unsettled.iter().map(move |&id| WatchKey { link, id }));
        let watches = keys.filter_map(|key| self.watches.get(&key));
        let accepted = watches.filter_map(|watch| Some((watch.needs_diffs_after()?, &*watch.queries)));
        // The reader of a named subscription subscribes anew when its diff is released, and for the snapshot in place of that.
        let pending = self.pending.values().filter_map(|(_, it)| match it.start {
            Start::After(cut) | Start::SnapshotAt(cut) if it.span.is_some() => Some((cut, &*it.queries)),
            _ => None,
        });
        for (cut, queries) in accepted.chain(pending) {
            for &query in queries {
                cuts.entry(query).and_modify(|least| *least = cut.min(*least)).or_insert(cut);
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
        let mut deadline = self.validate(io, origin, lineage, tenants)?;
        for tenant in std::mem::take(&mut self.grown) {
            for key in self.to_evict(io.now(), tenant, tenants) {
                self.end(io, key, EndReason::Stalled, tenants);
            }
        }
        for link in self.gateways.values().map(|gateway| gateway.link).collect::<Vec<_>>() {
            deadline = deadline.min(self.serve(io, link, tenants)?);
        }
        let links = self.gateways.len();
        for gateway in self.gateways.values_mut() {
            if io.unsent(gateway.link) < 2 * UNSENT_BYTES {
                deadline = deadline.min(gateway.send_watermark(io, links, &mut self.watches, tenants));
            }
            gateway.flush(io);
        }
        Ok(deadline)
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
                std::cmp::Ordering::Equal => Watch::validate(&subscription, origin.first_cut, tenants)?,
                // This evaluator is about to hear of the new epoch, and stop.
                std::cmp::Ordering::Greater => Admission::Defer,
            };
            match admission {
                Admission::Defer => self.defer(key, read.next(), subscription),
                Admission::Fetch(answer) => {
                    tenants.fetch_all(&subscription.queries, answer);
                    self.defer(key, read.next(), subscription);
                }
                Admission::Reject(end_reason) => self.end(io, key, end_reason, tenants),
                Admission::Serve(event, reached) => {
                    event.into_iter().for_each(|piece| self.gateway(key).send(io, Reply::Piece(key.id, piece)));
                    self.end(io, key, EndReason::Reached(reached), tenants);
                }
                Admission::Accept(mut watch, request) => {
                    self.gateway(key).accept(io, key.id, &watch);
                    self.subscribers.insert(key, &watch.queries);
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
        let mut effort = 0;
        self.gateways.get_mut(&link.serial).expect("an open link").begin_poll();
        while effort < EFFORT_PER_POLL {
            let gateway = self.gateways.get_mut(&link.serial).expect("an open link");
            if gateway.has_scheduled() && io.unsent(link) >= UNSENT_BYTES {
                io.flush();
                return Ok(if io.unsent(link) >= UNSENT_BYTES { io.now() + DRAIN } else { Instant::START });
            }
            let Some(id) = gateway.pop() else {
                return Ok(if gateway.has_scheduled() { Instant::START } else { Instant::NEVER });
            };
            effort += self.step(io, WatchKey { link: link.serial, id }, tenants)?;
        }
        Ok(Instant::START)
    }

    /// Gives a watch its turn, and returns the effort.
    fn step(&mut self, io: &mut dyn Io, key: WatchKey, tenants: &mut Tenants) -> io::Result<usize> {
        let Some(watch) = self.watches.get_mut(&key) else { return Ok(1) };
        watch.is_scheduled = false;
        let (effort, next) = (watch.effort(), watch.next(tenants)?);
        let effort = effort + if let Next::Piece(piece) = &next { piece.runs.len() } else { 0 };
        let gateway = self.gateways.get_mut(&key.link).expect("an open link");
        gateway.charge(watch.tenant, effort);
        match next {
            Next::Piece(piece) => {
                let has_released = piece.last && watch.holds_since.is_some();
                gateway.send(io, Reply::Piece(key.id, piece));
                if !watch.is_settled() {
                    gateway.schedule(key.id, watch);
                }
                if has_released {
                    self.release(key);
                }
            }
            Next::Nothing if watch.may_be_suspended() => self.tell_of_gap(io, key, tenants),
            Next::Nothing => {}
            Next::AwaitCut(cut) => watch.request_read(key, cut, ReadRequest::Progress(watch.queries.clone()), tenants),
            Next::Read(cut, request) => watch.request_read(key, cut, request, tenants),
            Next::Held(diff, rows) => gateway.send(io, Reply::Held(key.id, diff, rows)),
            Next::Behind(behind) => {
                gateway.send(io, Reply::Behind(key.id, behind));
                gateway.schedule(key.id, watch);
            }
            Next::Again => gateway.schedule(key.id, watch),
            Next::Suspended => self.suspend_read(io, key, tenants),
            Next::Ended(end_reason) => self.end(io, key, end_reason, tenants),
            Next::Over => self.remove(key, tenants),
        }
        Ok(effort)
    }

    /// The watches to evict so that the rest of a tenant's hold at most half its quota of memory. The newest is never
    /// evicted. The oldest that is being read is spared too, or readers that come back would evict each other for ever.
    fn to_evict(&self, now: Instant, tenant: TenantId, tenants: &Tenants) -> Vec<WatchKey> {
        let Some((holders, tenant)) = self.holders.get(&tenant).zip(tenants.get(tenant)) else { return Vec::new() };
        let limit = tenant.quotas.memory as usize / 2;
        // Rows that several watches share count once.
        let mut counted = HashSet::new();
        let mut bytes = 0;
        let mut over = Vec::new();
        let is_read = |key: &WatchKey| self.watches[key].taken_at.is_some_and(|then| now - then < STALL);
        let spared = holders.iter().map(|&(_, key)| key).find(is_read);
        for &(_, key) in holders.iter().rev().filter(|&&(_, key)| Some(key) != spared) {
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

    fn schedule(&mut self, key: WatchKey) {
        if let Some((watch, gateway)) = self.watches.get_mut(&key).zip(self.gateways.get_mut(&key.link)) {
            gateway.schedule(key.id, watch);
        }
    }

    fn gateway(&mut self, key: WatchKey) -> &mut GatewayLink {
        self.gateways.get_mut(&key.link).expect("a watch ends with its link")
    }

    fn end(&mut self, io: &mut dyn Io, key: WatchKey, end_reason: EndReason, tenants: &mut Tenants) {
        self.gateway(key).send(io, Reply::Ended(key.id, end_reason));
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
        self.subscribers.remove(key, &watch.queries);
        self.gateway(key).remove(key.id, &watch);
        if let Some(cut) = watch.read_cut {
            tenants.cancel_read(watch.tenant, cut, Requester::Watch(key));
        }
    }
}
