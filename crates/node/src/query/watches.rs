//! All watches of an evaluator, and the links that they share.
//!
//! Like a tenant, a watch is looked at only when it is stirred: by a diff, by credit, or by the time for progress. On
//! each link the tenants take turns, a piece at a time, so neither a huge event nor a crowd of watches delays another
//! tenant.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet, VecDeque},
    io,
    sync::Arc,
    time::Duration,
};

use cutwater_engine::Budget;
use cutwater_shell::{Event, Io, Link, Moment, Stop, decode};
use cutwater_stream::{Cut, Epoch, Position};
use foldhash::HashMap;

use super::{
    news::{Asker, Recalled, WatchKey, Wish},
    tenant::TenantId,
    tenants::Tenants,
    watcher::{Next, Verdict, Watcher},
};
use crate::watch::{Ending, Heartbeat, PIECE_BYTES, Reply, Request, Subscription, WatchId};

/// No piece is queued on a link behind this many bytes, and no heartbeat behind twice as many.
const UNSENT_BYTES: usize = 512 << 10;
/// How soon a link that was that full is looked at again.
const DRAIN: Duration = Duration::from_millis(2);
/// How many watches of a link, and how many subscriptions, are looked at before the node attends to anything else.
const STEPS_PER_POLL: usize = 256;

#[derive(Default)]
pub(super) struct Watches {
    /// The limit on the snapshots and merged diffs that wait for one tenant's readers. Beyond it, the oldest watches
    /// end.
    held_bytes: usize,
    gateways: BTreeMap<u64, Gateway>,
    /// The subscriptions that have not been judged, with the cut of the registry that each waits for.
    applications: BTreeMap<WatchKey, (Cut, Subscription)>,
    hearings: BTreeSet<(Cut, WatchKey)>,
    watches: HashMap<WatchKey, Watch>,
    subscribers: BTreeSet<(Position, WatchKey)>,
    timers: BTreeSet<(Moment, WatchKey)>,
    /// The watches that hold more than a piece in memory, and since when.
    holders: BTreeMap<TenantId, BTreeSet<(Moment, WatchKey)>>,
    /// The tenants among them that have come to hold more.
    swollen: BTreeSet<TenantId>,
}

/// A link, and its stirred watches by tenant.
struct Gateway {
    link: Link,
    order: VecDeque<TenantId>,
    stirred: HashMap<TenantId, VecDeque<WatchId>>,
}

struct Watch {
    watcher: Watcher,
    is_stirred: bool,
    timer: Option<Moment>,
    wish: Option<Cut>,
    holds_since: Option<Moment>,
}

impl Watches {
    /// What waits for a tenant's readers may come to half of what its queries may take.
    pub(super) fn new(budget: Budget) -> Self {
        Watches { held_bytes: (budget.bytes / 2) as usize, ..Watches::default() }
    }

    /// How many there are.
    pub(super) fn len(&self) -> usize {
        self.watches.len()
    }

    /// Takes an event on a link of `Service::Watch`.
    pub(super) fn handle(&mut self, link: Link, event: Event, tenants: &mut Tenants) -> Result<(), Stop> {
        let Event::Received(message) = event else {
            let keys = self.applications.keys().chain(self.watches.keys()).copied();
            let keys: BTreeSet<_> = keys.filter(|&(serial, _)| serial == link.serial).collect();
            keys.into_iter().for_each(|key| self.remove(key, tenants));
            self.gateways.remove(&link.serial);
            return Ok(());
        };
        self.gateways.entry(link.serial).or_insert_with(|| Gateway::new(link));
        match decode(&message)? {
            Request::Hello => {}
            Request::Subscribe(id, wanted) => self.apply((link.serial, id), wanted.known, wanted),
            Request::Cancel(id) => self.remove((link.serial, id), tenants),
            Request::Credit(id, bytes) => {
                let key = (link.serial, id);
                let Some(Watch { watcher, .. }) = self.watches.get_mut(&key) else { return Ok(()) };
                watcher.credit += bytes as isize;
                if watcher.credit <= bytes as isize {
                    self.stir(key);
                }
            }
        }
        Ok(())
    }

    /// Tells every gateway.
    pub(super) fn beat(&self, io: &mut dyn Io, heartbeat: Heartbeat) {
        let reply = Reply::Heartbeat(heartbeat);
        for gateway in self.gateways.values() {
            if io.unsent(gateway.link) < 2 * UNSENT_BYTES {
                io.send(gateway.link, &reply);
            }
        }
    }

    /// A query's history has grown.
    pub(super) fn changed(&mut self, query: Position) {
        for key in self.subscribers_of(query) {
            self.watches.entry(key).and_modify(|watch| watch.watcher.is_current = false);
            self.stir(key);
        }
    }

    /// A query has been deleted or given up.
    pub(super) fn ended(&mut self, io: &mut dyn Io, query: Position, tenants: &mut Tenants) {
        for key in self.subscribers_of(query) {
            let ending = self.watches[&key].watcher.ending(tenants).expect("one of its queries has ended");
            self.end(io, key, ending, tenants);
        }
    }

    /// A watch's wish has come true, with these rows if it was for any.
    pub(super) fn granted(&mut self, now: Moment, key: WatchKey, recalled: Option<Recalled>) {
        let Some(Watch { watcher, wish, holds_since, .. }) = self.watches.get_mut(&key) else { return };
        *wish = None;
        if let Some(recalled) = recalled {
            watcher.receive(recalled);
            if watcher.held().iter().map(|rows| rows.size()).sum::<usize>() > PIECE_BYTES {
                *holds_since = Some(now);
                self.holders.entry(watcher.tenant).or_default().insert((now, key));
                self.swollen.insert(watcher.tenant);
            }
        }
        self.stir(key);
    }

    /// Judges subscriptions and serves watches, given the epoch and the cut at which the evaluator started.
    pub(super) fn poll(&mut self, io: &mut dyn Io, start: (Epoch, Cut), tenants: &mut Tenants) -> io::Result<Moment> {
        let now = io.now();
        let mut deadline = self.judge(io, start, tenants)?;
        while let Some((_, key)) = self.timers.first().copied().filter(|&(due, _)| due <= now) {
            self.timers.pop_first();
            self.watches.entry(key).and_modify(|watch| watch.timer = None);
            self.stir(key);
        }
        for tenant in std::mem::take(&mut self.swollen) {
            self.overheld(tenant).into_iter().for_each(|key| self.end(io, key, Ending::Stalled, tenants));
        }
        for link in self.gateways.values().map(|gateway| gateway.link).collect::<Vec<_>>() {
            deadline = deadline.min(self.serve(io, link, tenants)?);
        }
        Ok(deadline.min(self.timers.first().map_or(Moment::NEVER, |&(due, _)| due)))
    }

    fn apply(&mut self, key: WatchKey, cut: Cut, wanted: Subscription) {
        self.hearings.insert((cut, key));
        self.applications.insert(key, (cut, wanted));
    }

    fn judge(&mut self, io: &mut dyn Io, (epoch, start): (Epoch, Cut), tenants: &mut Tenants) -> io::Result<Moment> {
        let read = tenants.backlog.registry;
        for _ in 0..STEPS_PER_POLL {
            let Some((_, key)) = self.hearings.first().copied().filter(|&(cut, _)| cut <= read) else {
                return Ok(Moment::NEVER);
            };
            self.hearings.pop_first();
            let (_, wanted) = self.applications.remove(&key).expect("each hearing has its application");
            let verdict = match wanted.epoch.cmp(&epoch) {
                std::cmp::Ordering::Less => Verdict::Refuse(Ending::Gone),
                std::cmp::Ordering::Equal => Watcher::judge(&wanted, start, io.now(), tenants)?,
                // This evaluator is about to hear of the new epoch, and stop.
                std::cmp::Ordering::Greater => Verdict::Later,
            };
            match verdict {
                Verdict::Later => self.apply(key, read.next(), wanted),
                Verdict::Refuse(ending) => self.end(io, key, ending, tenants),
                Verdict::Accept(watcher, wish) => {
                    io.send(self.gateways[&key.0].link, &Reply::Accepted(key.1));
                    self.subscribers.extend(watcher.queries.iter().map(|&query| (query, key)));
                    let mut watch = Watch { watcher, is_stirred: false, timer: None, wish: None, holds_since: None };
                    wish.into_iter().for_each(|(cut, wish)| watch.wish(key, cut, wish, tenants));
                    self.watches.insert(key, watch);
                    self.stir(key);
                }
            }
        }
        Ok(Moment::START)
    }

    fn serve(&mut self, io: &mut dyn Io, link: Link, tenants: &mut Tenants) -> io::Result<Moment> {
        for _ in 0..STEPS_PER_POLL {
            let gateway = self.gateways.get_mut(&link.serial).expect("an open link");
            if !gateway.order.is_empty() && io.unsent(link) >= UNSENT_BYTES {
                io.flush();
                return Ok(if io.unsent(link) >= UNSENT_BYTES { io.now() + DRAIN } else { Moment::START });
            }
            let Some(id) = gateway.pop() else { return Ok(Moment::NEVER) };
            self.step(io, link, id, tenants)?;
        }
        Ok(Moment::START)
    }

    fn step(&mut self, io: &mut dyn Io, link: Link, id: WatchId, tenants: &mut Tenants) -> io::Result<()> {
        let key = (link.serial, id);
        let Some(watch) = self.watches.get_mut(&key) else { return Ok(()) };
        watch.is_stirred = false;
        match watch.watcher.next(io.now(), tenants)? {
            Next::Piece(piece) => {
                if piece.last {
                    self.release(key);
                }
                io.send(link, &Reply::Piece(id, piece));
                self.stir(key);
            }
            Next::Nothing => {}
            // A timer that is set already is no later, and the watch then finds how much longer it has to wait.
            Next::ProgressAt(due) => _ = self.timers.insert((*watch.timer.get_or_insert(due), key)),
            Next::ProgressFrom(cut) => watch.wish(key, cut, Wish::Notice, tenants),
            Next::Ended(ending) => self.end(io, key, ending, tenants),
            Next::Over => self.remove(key, tenants),
        }
        Ok(())
    }

    /// The watches of a tenant that must end for the rest to hold no more than the limit. The newest never must.
    fn overheld(&self, tenant: TenantId) -> Vec<WatchKey> {
        let (mut counted, mut bytes) = (HashSet::new(), 0);
        let newest_first = self.holders.get(&tenant).into_iter().flatten().rev().map(|&(_, key)| key);
        let is_over = |key: &WatchKey| {
            let (before, held) = (bytes, self.watches[key].watcher.held().iter());
            let own: Vec<_> = held.filter(|rows| !counted.contains(&Arc::as_ptr(rows))).collect();
            let with = before + own.iter().map(|rows| rows.size()).sum::<usize>();
            let is_over = before > 0 && with > before.max(self.held_bytes);
            if !is_over {
                bytes = with;
                counted.extend(own.into_iter().map(Arc::as_ptr));
            }
            is_over
        };
        newest_first.filter(is_over).collect()
    }

    fn subscribers_of(&self, query: Position) -> Vec<WatchKey> {
        let from = self.subscribers.range((query, (0, WatchId(0)))..);
        from.take_while(|subscriber| subscriber.0 == query).map(|&(_, key)| key).collect()
    }

    fn stir(&mut self, key: WatchKey) {
        let Some((watch, gateway)) = self.watches.get_mut(&key).zip(self.gateways.get_mut(&key.0)) else { return };
        if !std::mem::replace(&mut watch.is_stirred, true) {
            gateway.push(watch.watcher.tenant, key.1);
        }
    }

    fn end(&mut self, io: &mut dyn Io, key: WatchKey, ending: Ending, tenants: &mut Tenants) {
        io.send(self.gateways[&key.0].link, &Reply::Ended(key.1, ending));
        self.remove(key, tenants);
    }

    /// A watch holds no rows any more.
    fn release(&mut self, key: WatchKey) {
        let Some(Watch { watcher, holds_since, .. }) = self.watches.get_mut(&key) else { return };
        let Some((since, holders)) = holds_since.take().zip(self.holders.get_mut(&watcher.tenant)) else { return };
        holders.remove(&(since, key));
        if holders.is_empty() {
            self.holders.remove(&watcher.tenant);
        }
    }

    fn remove(&mut self, key: WatchKey, tenants: &mut Tenants) {
        if let Some((cut, _)) = self.applications.remove(&key) {
            self.hearings.remove(&(cut, key));
        }
        self.release(key);
        let Some(Watch { watcher, timer, wish, .. }) = self.watches.remove(&key) else { return };
        watcher.queries.iter().for_each(|&query| _ = self.subscribers.remove(&(query, key)));
        timer.into_iter().for_each(|due| _ = self.timers.remove(&(due, key)));
        wish.into_iter().for_each(|cut| tenants.unwish(watcher.tenant, cut, Asker::Watch(key)));
    }
}

impl Watch {
    /// Makes a wish, in place of any earlier one.
    fn wish(&mut self, key: WatchKey, cut: Cut, wish: Wish, tenants: &mut Tenants) {
        if let Some(earlier) = self.wish.replace(cut) {
            tenants.unwish(self.watcher.tenant, earlier, Asker::Watch(key));
        }
        tenants.wish(self.watcher.tenant, cut, Asker::Watch(key), wish);
    }
}

impl Gateway {
    fn new(link: Link) -> Self {
        Gateway { link, order: VecDeque::new(), stirred: HashMap::default() }
    }

    fn push(&mut self, tenant: TenantId, id: WatchId) {
        let line = self.stirred.entry(tenant).or_default();
        self.order.extend(line.is_empty().then_some(tenant));
        line.push_back(id);
    }

    fn pop(&mut self) -> Option<WatchId> {
        let tenant = self.order.pop_front()?;
        let line = self.stirred.get_mut(&tenant).expect("a line for each tenant in the order");
        let id = line.pop_front();
        match line.is_empty() {
            true => _ = self.stirred.remove(&tenant),
            false => self.order.push_back(tenant),
        }
        id
    }
}
