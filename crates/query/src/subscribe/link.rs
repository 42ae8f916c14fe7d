//! A link to one gateway: whose turn it is, the replies that go out together, and the watermark.
//!
//! It serves its tenants round-robin, a piece at a time, so neither a huge event nor a tenant with many watches delays another
//! tenant.
//!
//! A watermark costs only its exceptions: the tenants that are at work, and the watches that have had something to send since
//! the last one. Only while a view lags or has a gap is each tenant looked at.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use cutwater_protocol::{
    Cut,
    watch::{HEARTBEAT, PIECE_BYTES, Reached, Reply, TenantKey, WatchId, Watermark},
};
use cutwater_runtime::{Instant, Io, Link};
use foldhash::HashMap;

use super::{QUERIES_PER_POLL, Watch};
use crate::{events::WatchKey, schedule::Tenants, tenant_id::TenantId};

/// A message ends with the piece that takes it to `PIECE_BYTES`, or with so many replies.
const MESSAGE_REPLIES: usize = 256;
/// So many watermarks may come within the shortest interval of progress of a link's watches, or else one with each heartbeat.
const WATERMARKS_PER_INTERVAL: u32 = 8;
/// The next watermark waits this long for each exception that was considered, and each link. That is about twenty times its cost.
const PAUSE_PER_EXCEPTION: Duration = Duration::from_micros(2);
/// And this long for each tenant, up to a heartbeat. To find its cut takes a cache miss for each of its views.
const PAUSE_PER_TENANT: Duration = Duration::from_micros(20);

pub(super) struct GatewayLink {
    pub(super) link: Link,
    /// Those that have a watch here.
    tenants: HashMap<TenantId, TenantWatches>,
    /// Those that have one scheduled.
    order: VecDeque<TenantId>,
    /// Those of them that have had their share of this poll, and its number.
    postponed: Vec<TenantId>,
    poll: u64,
    /// How many watches have each interval of progress.
    intervals: BTreeMap<Duration, usize>,
    /// Every watch that is not [settled](Watch::is_settled), and some that have become so.
    pub(super) unsettled: Vec<WatchId>,
    /// The next message, and the weight of its pieces.
    outbox: Vec<Reply>,
    outbox_weight: usize,
    /// The last one sent, unless a watch has been accepted since.
    watermark: Option<Watermark>,
    next_watermark: Instant,
}

#[derive(Default)]
struct TenantWatches {
    all: BTreeSet<WatchId>,
    scheduled: VecDeque<WatchId>,
    /// The last poll in which they had a turn, and their effort in that.
    effort: (u64, usize),
}

impl GatewayLink {
    pub(super) fn new(link: Link) -> Self {
        GatewayLink {
            link,
            tenants: HashMap::default(),
            order: VecDeque::new(),
            postponed: Vec::new(),
            poll: 0,
            intervals: BTreeMap::new(),
            unsettled: Vec::new(),
            outbox: Vec::new(),
            outbox_weight: 0,
            watermark: None,
            next_watermark: Instant::START,
        }
    }

    pub(super) fn accept(&mut self, io: &mut dyn Io, id: WatchId, watch: &Watch) {
        self.tenants.entry(watch.tenant).or_default().all.insert(id);
        *self.intervals.entry(watch.progress).or_default() += 1;
        self.watermark = None;
        self.send(io, Reply::Accepted(id, TenantKey(watch.tenant.0)));
    }

    pub(super) fn remove(&mut self, id: WatchId, watch: &Watch) {
        let own = self.tenants.get_mut(&watch.tenant).expect("an accepted watch");
        own.all.remove(&id);
        if own.all.is_empty() && own.scheduled.is_empty() {
            self.tenants.remove(&watch.tenant);
        }
        match self.intervals.get_mut(&watch.progress).expect("an accepted watch") {
            1 => _ = self.intervals.remove(&watch.progress),
            count => *count -= 1,
        }
    }

    /// Gives a watch a turn, unless it has one coming.
    pub(super) fn schedule(&mut self, id: WatchId, watch: &mut Watch) {
        if !std::mem::replace(&mut watch.is_listed, true) {
            self.unsettled.push(id);
        }
        if !std::mem::replace(&mut watch.is_scheduled, true) {
            let queue = &mut self.tenants.get_mut(&watch.tenant).expect("an accepted watch").scheduled;
            if queue.is_empty() {
                self.order.push_back(watch.tenant);
            }
            queue.push_back(id);
        }
    }

    pub(super) fn has_scheduled(&self) -> bool {
        self.order.len() + self.postponed.len() > 0
    }

    pub(super) fn begin_poll(&mut self) {
        self.poll += 1;
        self.order.extend(self.postponed.drain(..));
    }

    /// Counts a turn of one of a tenant's watches.
    pub(super) fn charge(&mut self, tenant: TenantId, effort: usize) {
        let (poll, spent) = &mut self.tenants.get_mut(&tenant).expect("an accepted watch").effort;
        (*poll, *spent) = (self.poll, effort + if *poll == self.poll { *spent } else { 0 });
    }

    /// The watch whose turn it is. It may have ended.
    pub(super) fn pop(&mut self) -> Option<WatchId> {
        let has_had_enough = |tenant: &mut TenantId| self.tenants[tenant].effort >= (self.poll, QUERIES_PER_POLL);
        self.postponed.extend(std::iter::from_fn(|| self.order.pop_front_if(has_had_enough)));
        let tenant = self.order.pop_front()?;
        let own = self.tenants.get_mut(&tenant).expect("a tenant stays while it is in the order");
        let id = own.scheduled.pop_front();
        if !own.scheduled.is_empty() {
            self.order.push_back(tenant);
        } else if own.all.is_empty() {
            self.tenants.remove(&tenant);
        }
        id
    }

    /// Adds a reply to the next message.
    pub(super) fn send(&mut self, io: &mut dyn Io, reply: Reply) {
        if let Reply::Piece(_, piece) = &reply {
            self.outbox_weight += piece.weight();
        }
        self.outbox.push(reply);
        if self.outbox_weight >= PIECE_BYTES || self.outbox.len() >= MESSAGE_REPLIES {
            self.flush(io);
        }
    }

    pub(super) fn flush(&mut self, io: &mut dyn Io) {
        if !self.outbox.is_empty() {
            io.send_positional(self.link, &self.outbox);
            self.outbox.clear();
            self.outbox_weight = 0;
        }
    }

    /// Sends the watermark, if it is due and has changed. Returns when to look again, even if nothing happens until then.
    pub(super) fn send_watermark(
        &mut self,
        io: &mut dyn Io,
        links: usize,
        watches: &mut HashMap<WatchKey, Box<Watch>>,
        tenants: &mut Tenants,
    ) -> Instant {
        let Some(&shortest) = self.intervals.keys().next() else {
            self.unsettled.clear();
            return Instant::NEVER;
        };
        if io.now() < self.next_watermark {
            return self.next_watermark;
        }
        let (watermark, [considered, doubtful]) = self.measure(watches, tenants);
        let for_tenants = HEARTBEAT.min(PAUSE_PER_TENANT * (doubtful * links) as u32);
        let mut pause = for_tenants.max(PAUSE_PER_EXCEPTION * (considered * links) as u32);
        if self.watermark.as_ref() != Some(&watermark) {
            self.send(io, Reply::Watermark(watermark.clone()));
            self.watermark = Some(watermark);
            pause = pause.max(HEARTBEAT.min(shortest / WATERMARKS_PER_INTERVAL));
        }
        self.next_watermark = io.now() + pause;
        Instant::NEVER
    }

    /// The watermark, how many tenants and watches were considered for it, and how many of those were tenants.
    fn measure(
        &mut self,
        watches: &mut HashMap<WatchKey, Box<Watch>>,
        tenants: &mut Tenants,
    ) -> (Watermark, [usize; 2]) {
        let link = self.link.serial;
        let at = |tenants: &Tenants, cut: Cut| Reached { cut, revision: tenants.revisions.id_at(cut) };
        let mut considered = self.unsettled.len();
        self.unsettled.retain(|&id| {
            let Some(watch) = watches.get_mut(&WatchKey { link, id }) else { return false };
            // One of its queries may be in a gap though no view is.
            watch.is_listed = !watch.is_settled() || watch.has_gaps;
            watch.is_listed
        });
        let mut singled_out = self.unsettled.clone();

        let common = tenants.backlog.slowest().0.unwrap_or_default();
        let are_in_step = tenants.are_in_step(common);
        let doubtful: Vec<_> =
            if are_in_step { tenants.active().collect() } else { self.tenants.keys().copied().collect() };
        let of_tenants = doubtful.len();
        let mut watermark = Watermark { rest: at(tenants, common), tenants: Vec::new(), watches: Vec::new() };
        for (id, own) in doubtful.into_iter().filter_map(|id| Some((id, self.tenants.get(&id)?))) {
            match tenants.cut_of_all_queries(id) {
                Some(cut) if cut == common || cut > common && are_in_step => {}
                Some(cut) => watermark.tenants.push((TenantKey(id.0), at(tenants, cut))),
                None => singled_out.extend(&own.all),
            }
        }
        considered += singled_out.len();
        for id in singled_out {
            let cut = watches[&WatchKey { link, id }].sent_through(tenants);
            watermark.watches.push((id, at(tenants, cut)));
        }
        watermark.tenants.sort_unstable_by_key(|&(key, _)| key);
        watermark.watches.sort_unstable_by_key(|&(id, _)| id);
        (watermark, [considered + of_tenants, of_tenants])
    }
}
