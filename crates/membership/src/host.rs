//! The role of a host's supervisor: it dials the registry, takes its catalogs, and begins a cluster if it was ordered to.

mod founding;
mod search;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cutwater_protocol::{
    Arbiter, ClusterId, ConfirmedWrite, Succession, catalog::FromSupervisor, log::envelope::Notice, report,
};
use cutwater_runtime::{Address, AddressBook, Event, Fatal, Incarnation, Instant, Io, Link, NodeId, Role, decode};
use cutwater_topology::NodeKind;

use self::search::Search;
use crate::{
    Environment, HostLogs, Known, Origin, State,
    calls::{Announcement, Calls, Word},
    places_of,
    registry::Registry,
    verdict::{Judge, Verdict},
};

/// How often datagrams are read and sent.
const TICK: Duration = Duration::from_millis(200);
/// A host that waits says why after this long, and again whenever the reason has changed.
const WARNING_INTERVAL: Duration = Duration::from_secs(2);

/// One host, in some [`State`].
pub struct Host<E> {
    name: String,
    state: State,
    world: E,
    /// As of the last look.
    logs: HostLogs,
    registry: Registry,
    /// The links on which it has yet to say which cuts it has seen.
    owed_testimony: Vec<Link>,
    /// The confirmed writes that it has told of on each link.
    told_writes: BTreeMap<Link, BTreeSet<ConfirmedWrite>>,
    arbiter: Arbiter,
    calls: Calls,
    search: Search,
    started: Instant,
    /// Whether it has yet to say by which catalog its nodes are to start.
    is_starting: bool,
    ticks: u64,
    next_tick: Instant,
    next_heartbeat: Instant,
    next_warning: Instant,
    last_warning: Option<String>,
}

impl<E: Environment> Host<E> {
    /// A host that starts in this state. It first dials the places that a gateway has `told`, if any.
    pub fn new(io: &mut dyn Io, name: String, state: State, told: Option<AddressBook>, mut world: E) -> Host<E> {
        let mut host = Host {
            logs: world.logs(state.catalog()),
            registry: Registry::default(),
            owed_testimony: Vec::new(),
            told_writes: BTreeMap::new(),
            calls: Calls::new(name.clone(), io.random()),
            arbiter: Arbiter::new(io),
            search: Search::default(),
            started: io.now(),
            is_starting: true,
            ticks: 0,
            next_tick: io.now(),
            next_heartbeat: io.now(),
            next_warning: io.now() + WARNING_INTERVAL,
            last_warning: None,
            name,
            state,
            world,
        };
        match told {
            Some(places) => host.visit(io, places),
            None => host.go_home(io),
        }
        host
    }

    /// What it has by now.
    pub fn state(&self) -> &State {
        &self.state
    }

    fn change(&mut self, io: &mut dyn Io, known: Known, origin: Origin) {
        self.state.change(known.clone(), origin, &self.logs);
        self.go_by(known, origin);
        self.go_home(io);
        self.registry.follow(io, &self.state);
    }

    fn go_by(&mut self, known: Known, origin: Origin) {
        self.is_starting = false;
        self.world.note_successions(self.calls.successions(known.stored.cluster));
        self.world.go_by(known, origin);
    }

    /// Takes the latest catalog that it may.
    fn judge_offers(&mut self, io: &mut dyn Io) -> Result<(), Fatal> {
        let majority = self.registry.majority();
        if let Some((ClusterId(found), ClusterId(expected))) = self.logs.cluster.zip(majority)
            && found != expected
        {
            return Err(Fatal::OtherCluster { found, expected });
        }
        let mut order = Vec::from_iter(0..self.registry.replicas.len());
        order.sort_by_key(|&at| self.registry.replicas[at].offer.as_ref().map(|offer| offer.stored.tag.version));
        for at in order.into_iter().rev() {
            let replica = &self.registry.replicas[at];
            let Some(offer) = replica.offer.as_ref().filter(|_| self.has_heard_enough(io.now(), replica)) else {
                continue;
            };
            let judge = Judge {
                host: &self.name,
                state: &self.state,
                logs: &self.logs,
                majority,
                witnesses: &self.search.witnesses,
            };
            let (is_final, reason) = match judge.judge(replica, offer)? {
                Verdict::Take(known) => {
                    self.change(io, known, Origin::Cluster);
                    break;
                }
                Verdict::Ignore => (true, None),
                Verdict::Wait => (false, None),
                Verdict::Doubt(reason) => (false, Some(reason)),
                Verdict::Refuse(reason) => (true, Some(reason)),
            };
            let replica = &mut self.registry.replicas[at];
            replica.offer.take_if(|_| is_final);
            if let Some(reason) = reason.filter(|_| !std::mem::replace(&mut replica.is_reported, true)) {
                tracing::warn!(host = replica.host, "{reason}");
            }
            self.search.has_refused |= is_final && reason.is_some();
        }
        Ok(())
    }

    /// Testifies on a link that is `new` or has brought a summons, and on those that still wait, as soon as the disk has answered. To say less would count as having seen less.
    /// On all links it tells of the writes that have been confirmed since.
    fn testify(&mut self, io: &mut dyn Io, new: Option<Link>) {
        self.owed_testimony.retain(|&link| self.registry.cluster_on(link).is_some());
        self.told_writes.retain(|&link, _| self.registry.cluster_on(link).is_some());
        if let Some(link) = new {
            self.told_writes.insert(link, BTreeSet::new());
            self.owed_testimony.push(link);
            self.world.read_cuts();
        }
        let (seen, confirmed) = (self.world.seen_cuts(), self.world.confirmed_writes());
        for (&link, told) in &mut self.told_writes {
            if *told != confirmed && (io.unsent(link) == 0 || self.owed_testimony.contains(&link)) {
                let writes = confirmed.difference(told).cloned().collect();
                io.send(link, &FromSupervisor::Confirmed { host: self.name.clone(), writes });
                told.clone_from(&confirmed);
            }
        }
        if let Some(seen) = seen {
            for link in self.owed_testimony.drain(..) {
                let is_of_its_logs = self.registry.cluster_on(link) == self.logs.cluster;
                let histories = self.logs.histories.iter().filter(|_| is_of_its_logs);
                let histories =
                    histories.map(|it| it.of_seats(|seat| self.registry.places.get(seat).is_some())).collect();
                io.send(link, &FromSupervisor::Testimony { host: self.name.clone(), seen: seen.clone(), histories });
            }
        }
    }

    /// Tells a replica's server that it can be its arbiter, and what it has granted.
    fn arbitrate(&self, io: &mut dyn Io, link: Link) {
        io.send(link, &FromSupervisor::Arbiter { host: self.name.clone(), word: self.arbiter.word(link.peer) });
    }

    fn tick(&mut self, io: &mut dyn Io) {
        self.testify(io, None);
        let announcement = self.announcement();
        let awaits_newcomer = self.successions().len() < self.newcomers().count();
        if awaits_newcomer || announcement.as_ref().is_none_or(|own| !own.has_majority) {
            self.logs = self.world.logs(self.state.catalog());
        }
        if let (State::Founding(known), Some(_)) = (&self.state, self.logs.cluster) {
            self.change(io, known.clone().of(self.logs.cluster), Origin::Cluster);
        }
        let (order, announcement) = (self.unfounded(), self.announcement());
        let none = |nonce| order.map(|restoring| Word::NoCluster { nonce, restoring });
        self.calls.receive(io.now(), &mut self.world, |nonce| {
            announcement.clone().map(Word::Announcement).or_else(|| none(nonce))
        });
        if let Some(announcement) = announcement {
            self.announce_successions(announcement.cluster);
            self.announce(announcement);
        }
        self.search(io);
        if let Some(known) = self.state.known().filter(|_| self.is_starting && self.may_resume(io.now())) {
            self.go_by(known.clone(), known.origin());
        }
        let reason = self.try_founding(io);
        if io.now() >= self.next_warning && reason != self.last_warning {
            self.next_warning = io.now() + WARNING_INTERVAL;
            reason.iter().for_each(|reason| tracing::warn!("{reason}"));
            self.last_warning = reason;
        }
        if let Some(id) = self.world.next_probe() {
            self.registry.broadcast(io, &FromSupervisor::Probe { id, host: self.name.clone() });
        }
        self.ticks += 1;
    }

    /// What a member says of its cluster.
    fn announcement(&self) -> Option<Announcement> {
        let cluster = self.state.cluster()?;
        let has_majority = self.registry.majority() == Some(cluster) && self.search.is_at_home();
        Some(Announcement::new(self.state.catalog(), cluster, has_majority))
    }

    /// Tells the other hosts where the registry is, if that has moved and has a replica here.
    fn announce(&mut self, announcement: Announcement) {
        let (layout, replicas) = (&self.state.catalog().layout, || announcement.registry.iter().map(|(_, it)| it));
        if replicas().any(|it| it.incarnation > Incarnation(0)) && replicas().any(|it| it.host == self.name) {
            for member in layout.hosts.iter().filter(|it| it.host.name != self.name && !layout.is_drained(it)) {
                let word = Word::Announcement(announcement.clone());
                self.calls.send(&mut self.world, &member.host.name, member.port, word);
            }
        }
    }

    /// The log servers that have moved here.
    fn newcomers(&self) -> impl Iterator<Item = (NodeId, Address)> {
        let moved = self.state.catalog().layout.nodes_on(&self.name).filter(|(_, it)| it.incarnation > Incarnation(0));
        moved.filter(|(_, it)| matches!(it.kind, NodeKind::Log { .. })).map(|(id, it)| (id, it.address()))
    }

    /// Those of the newcomers that have run. Another has nothing to lose, and could not show which history it is of.
    fn successions(&self) -> Vec<Succession> {
        let succession = |(server, address): (NodeId, Address)| {
            let history = self.logs.histories.iter().find(|it| it.seats.get(&server) == Some(&address.incarnation))?;
            Some(Succession::new(server, address, self.state.catalog().version, history))
        };
        self.newcomers().filter_map(succession).collect()
    }

    fn announce_successions(&mut self, cluster: ClusterId) {
        for succession in self.successions() {
            for member in self.state.catalog().layout.hosts.iter().filter(|it| it.host.name != self.name) {
                let word = Word::Succession(cluster, succession.clone());
                self.calls.send(&mut self.world, &member.host.name, member.port, word);
            }
        }
    }

    /// The hosts that tell of a move which most of the registry's replicas have gone on without. Those may dial none of them.
    fn callers_with_lost_history(&self) -> BTreeSet<String> {
        let cluster = self.state.cluster();
        let replicas = || self.registry.replicas.iter().filter(|it| it.cluster == cluster);
        let is_undone = |moved: &Succession| replicas().filter(|it| moved.is_undone_by(&it.history)).count() > 1;
        self.calls.successions(cluster).into_iter().filter(is_undone).map(|it| it.address.host).collect()
    }

    /// Where its catalog has the registry.
    fn home(&self) -> AddressBook {
        places_of(&self.state.catalog().layout)
    }
}

impl<E: Environment> Role for Host<E> {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        let notice = if let Event::Received(message) = event { Some(decode(&message)?) } else { None };
        match notice {
            Some(Notice::LatestCut(seen)) => {
                if self.registry.cluster_on(link).is_some_and(|named| Some(named) == self.state.cluster()) {
                    self.world.note_cut(seen);
                }
                return Ok(());
            }
            Some(Notice::Summons) => {
                self.testify(io, Some(link));
                return Ok(());
            }
            Some(Notice::Claim(claim)) => {
                self.arbiter.hear(link.peer, &claim);
                self.arbitrate(io, link);
                return Ok(());
            }
            // On a visit it may be the replica that is left over.
            Some(Notice::Undone(seen)) => {
                if self.search.is_at_home() {
                    tracing::error!(
                        "confirmed writes may have been lost: this host has seen cut {}, and the log servers have gone on \
                         without it, from older folders. Keep this host's folder, and run `cutwater status`",
                        seen.cut.0
                    );
                    self.world.note_undone(seen);
                }
                return Ok(());
            }
            Some(Notice::WriteUndone(write)) => {
                if self.search.is_at_home() {
                    tracing::error!(
                        "confirmed writes may have been lost: this host has confirmed position {} of a source, and the log servers \
                         have gone on without it, from older folders. Keep this host's folder, and run `cutwater status`",
                        write.position.0
                    );
                    self.world.note_undone_write(write);
                }
                return Ok(());
            }
            Some(_) => self.logs = self.world.logs(self.state.catalog()),
            None => {}
        }
        let is_new = matches!(notice, Some(Notice::Cluster(..))) && self.registry.cluster_on(link).is_none();
        self.registry.handle(io, link, notice, &self.state);
        if is_new {
            self.arbitrate(io, link);
            self.testify(io, Some(link));
        }
        self.note_witnesses();
        if let Some((id, result)) = self.registry.probed.take() {
            self.world.on_probed(id, result);
        }
        Ok(())
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        if io.now() >= self.next_tick {
            self.next_tick = io.now() + TICK;
            self.tick(io);
        }
        self.judge_offers(io)?;
        let deadline = self.registry.poll(io, &self.state).min(self.next_tick);
        if io.now() >= self.next_heartbeat {
            let Some((processes, mut report)) = self.world.heartbeat() else { return Ok(deadline) };
            report.lost_history_on = self.callers_with_lost_history();
            self.next_heartbeat = io.now() + report::INTERVAL;
            self.registry.broadcast(io, &FromSupervisor::Heartbeat { host: self.name.clone(), processes, report });
            self.registry.free_links(io).into_iter().for_each(|link| self.arbitrate(io, link));
        }
        Ok(deadline.min(self.next_heartbeat))
    }
}
