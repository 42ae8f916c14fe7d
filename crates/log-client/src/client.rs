//! The client of the logs: routes each request to its log's leader, and gives exactly one reply for it.
//!
//! In Raft a client tries a server and is redirected (Ongaro's dissertation, §6.2). This one keeps a link to every
//! replica, and each announces which logs it leads. So it never waits for a leader that is dead, paused or partitioned:
//! it fails over as soon as the successor announces itself. A request is sent a second time only if it is known to have
//! had no effect, or if it is idempotent. Otherwise its reply is [`Reply::Unknown`]. So it is if a request that was sent twice
//! meets a refusal that the first attempt may have escaped, or caused.
//!
//! A gateway's request names its catalog. One that a log refuses for that waits for a later one, which is mostly about to come.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use cutwater_protocol::{
    Ancestry, ConfirmedWrite,
    log::{
        Command, Overload, Reply, Request,
        envelope::{BEAT, Call, Notice},
    },
};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, ReconnectingLink, Service, decode};
use cutwater_topology::{CatalogStamp, Layout, Publisher};

/// Beyond this many bytes of unanswered requests, a new one is refused.
const PENDING_BYTES: usize = cutwater_runtime::mib(256);
/// What a request counts for beyond its encoding.
const REQUEST_BYTES: usize = 256;
/// How long a former leader has to answer a request that is not idempotent. After a leadership transfer it does so at
/// once.
const FORMER_LEADER_TIMEOUT: Duration = Duration::from_secs(1);

/// Sends requests to the logs. Each carries a tag of type `T`, which comes back with its reply.
pub struct Client<T> {
    layout: Arc<Layout>,
    /// Whether its routes may be of an earlier one.
    is_layout_new: bool,
    nonce: u64,
    next_beat: Instant,
    servers: BTreeMap<NodeId, Server>,
    routes: BTreeMap<Publisher, Route>,
    pending: BTreeMap<u64, Pending<T>>,
    pending_bytes: usize,
    deadlines: BTreeSet<(Instant, u64)>,
    /// The requests that wait for a later catalog.
    fenced: BTreeSet<u64>,
    next_id: u64,
    replies: VecDeque<(T, Reply)>,
    confirmed: BTreeMap<Publisher, ConfirmedWrite>,
}

struct Server {
    dialer: ReconnectingLink,
    /// The logs that it has said, on its present link, that it leads.
    leading: BTreeMap<Publisher, u64>,
    /// The last that it has named.
    ancestry: Option<Arc<Ancestry>>,
}

struct Route {
    replicas: Vec<NodeId>,
    leader: Option<Leader>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Leader {
    term: u64,
    link: Link,
}

struct Pending<T> {
    tag: T,
    request: Request,
    catalog: Option<CatalogStamp>,
    weight: usize,
    deadline: Instant,
    /// The deadline that its caller gave. The other is earlier while a former leader has it.
    final_deadline: Instant,
    /// Who may be acting on it.
    sent_to: Option<Leader>,
    /// Whether an earlier leader may have acted on it.
    is_in_doubt: bool,
}

impl<T> Client<T> {
    /// A client that connects to a log's replicas when it first needs them.
    pub fn new(io: &mut dyn Io, layout: Arc<Layout>) -> Self {
        Client {
            layout,
            is_layout_new: false,
            nonce: io.random(),
            next_beat: Instant::NEVER,
            servers: BTreeMap::new(),
            routes: BTreeMap::new(),
            pending: BTreeMap::new(),
            pending_bytes: 0,
            deadlines: BTreeSet::new(),
            fenced: BTreeSet::new(),
            next_id: 0,
            replies: VecDeque::new(),
            confirmed: BTreeMap::new(),
        }
    }

    /// The same for a gateway. It lets each server know that it reaches it, as the logs are to be led by one that the gateways do.
    pub fn of_gateway(io: &mut dyn Io, layout: Arc<Layout>) -> Self {
        Client { next_beat: Instant::START, ..Client::new(io, layout) }
    }

    /// Takes a later layout, which may have more logs, or have them at other servers.
    pub fn reconfigure(&mut self, layout: Arc<Layout>) {
        (self.layout, self.is_layout_new) = (layout, true);
    }

    /// Whether the leader of a log is known. If it is not, the client starts to look for it at the next poll.
    pub fn has_leader(&mut self, log: Publisher) -> bool {
        self.leader(log).is_some()
    }

    /// Sends a request. Its reply is [`Reply::Unknown`] if no other has come within `timeout`.
    pub fn submit(&mut self, io: &mut dyn Io, tag: T, request: Request, timeout: Duration) {
        self.submit_by(io, tag, request, None, timeout);
    }

    /// The same for a gateway, by the catalog with which it has checked its client's token.
    pub fn submit_by(
        &mut self,
        io: &mut dyn Io,
        tag: T,
        request: Request,
        catalog: Option<CatalogStamp>,
        timeout: Duration,
    ) {
        let weight = REQUEST_BYTES + request.size();
        if self.pending_bytes + weight > PENDING_BYTES {
            self.replies.push_back((tag, Reply::Overloaded(Overload::InFlight)));
            return;
        }
        let id = self.next_id;
        let deadline = io.now() + timeout;
        let leader = self.leader(request.log());
        let mut pending = Pending {
            tag,
            request,
            catalog,
            weight,
            deadline,
            final_deadline: deadline,
            sent_to: None,
            is_in_doubt: false,
        };
        pending.send(io, id, leader);
        self.next_id += 1;
        self.pending_bytes += weight;
        self.pending.insert(id, pending);
        self.deadlines.insert((deadline, id));
    }

    /// Takes up the requests that were fenced off by an earlier catalog. Each is sent again if it `is_allowed` by this one, or else refused.
    pub fn retry_fenced(&mut self, io: &mut dyn Io, catalog: CatalogStamp, is_allowed: impl Fn(&T) -> bool) {
        for id in Vec::from_iter(self.fenced.iter().copied().filter(|id| self.pending[id].catalog != Some(catalog))) {
            let pending = self.pending.get_mut(&id).expect("a fenced request is pending");
            if is_allowed(&pending.tag) {
                pending.catalog = Some(catalog);
                pending.send(io, id, self.routes[&pending.request.log()].leader);
                self.fenced.remove(&id);
            } else {
                self.finish(id, Reply::Overloaded(Overload::Fenced));
            }
        }
    }

    /// Whether every request has had its reply.
    pub fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }

    /// The next reply that has come, with its request's tag. Call it after [`Client::poll`], until it gives `None`.
    pub fn take_reply(&mut self) -> Option<(T, Reply)> {
        self.replies.pop_front()
    }

    /// The furthest write of each log that has been confirmed since the last call.
    pub fn take_confirmed(&mut self) -> BTreeMap<Publisher, ConfirmedWrite> {
        std::mem::take(&mut self.confirmed)
    }

    /// Takes an event on a link of `Service::Log` that this node dialed.
    pub fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        let Some(server) = self.servers.get_mut(&link.peer).filter(|server| server.dialer.link() == Some(link)) else {
            return Ok(());
        };
        let Event::Received(message) = event else {
            server.dialer.on_closed();
            if !std::mem::take(&mut server.leading).is_empty() {
                self.reroute(io);
            }
            return Ok(());
        };
        match decode(&message)? {
            Notice::Leading(logs) => {
                server.leading = logs.into_iter().collect();
                self.reroute(io);
            }
            Notice::Reply { id, reply: Reply::Overloaded(Overload::Fenced) }
                if let Some(pending) = self.pending.get_mut(&id).filter(|pending| pending.catalog.is_some()) =>
            {
                // A former leader's refusal says nothing of the attempt at its successor.
                if pending.sent_to.take_if(|leader| leader.link == link).is_some() {
                    self.fenced.insert(id);
                    self.restore_deadline(id);
                }
            }
            Notice::Reply { id, reply } => self.finish(id, reply),
            Notice::Ancestry(ancestry) => server.ancestry = Some(Arc::new(ancestry)),
            Notice::Written { id, entry, position, mark } => {
                let ancestry = server.ancestry.clone().ok_or_else(|| Fatal::protocol("a write of no history"))?;
                if let Some(log) = self.pending.get(&id).map(|pending| pending.request.log())
                    && self.confirmed.get(&log).is_none_or(|had| had.entry < entry)
                {
                    self.confirmed.insert(log, ConfirmedWrite { log, entry, position, ancestry });
                }
                self.finish(id, Reply::Written(position, mark));
            }
            Notice::Cluster(..)
            | Notice::Probed(..)
            | Notice::LatestCut(_)
            | Notice::Summons
            | Notice::Claim(_)
            | Notice::Undone(_)
            | Notice::WriteUndone(_) => {
                return Err(Fatal::protocol("a notice that is for supervisors"));
            }
            Notice::Deposed { id } => {
                let Some(pending) = self.pending.get_mut(&id) else { return Ok(()) };
                if let Some(deposed) = pending.sent_to.take_if(|leader| leader.link == link) {
                    let successor = self.routes[&pending.request.log()].leader.filter(|&leader| leader != deposed);
                    pending.send(io, id, successor);
                    self.restore_deadline(id);
                }
            }
        }
        Ok(())
    }

    /// Keeps the links open, and times out requests. Call it after submitting.
    pub fn poll(&mut self, io: &mut dyn Io) -> Instant {
        if std::mem::take(&mut self.is_layout_new) {
            self.follow_logs(io);
        }
        if io.now() >= self.next_beat {
            self.next_beat = io.now() + BEAT;
            self.servers
                .values()
                .filter_map(|it| it.dialer.link())
                .for_each(|link| io.send(link, &Call::<Request>::Beat));
        }
        let mut next = self.next_beat;
        for Server { dialer, .. } in self.servers.values_mut() {
            if let Some(link) = dialer.dial(io) {
                io.send(link, &Call::<Request>::Hello { client: self.nonce });
            }
            next = next.min(dialer.deadline());
        }
        while let Some(&(deadline, id)) = self.deadlines.first() {
            if deadline > io.now() {
                return next.min(deadline);
            }
            self.finish(
                id,
                if self.fenced.contains(&id) { Reply::Overloaded(Overload::Fenced) } else { Reply::Unknown },
            );
        }
        next
    }

    /// Turns to the servers that logs have moved to, and forgets those that have been removed.
    fn follow_logs(&mut self, io: &mut dyn Io) {
        let has_moved = |log: &Publisher, route: &mut Route| {
            route.replicas.first().is_none_or(|&server| !self.layout.logs_at(server).contains(log))
        };
        let moved = Vec::from_iter(self.routes.extract_if(.., has_moved).map(|(log, _)| log));
        for (_, server) in self.servers.extract_if(.., |id, _| !self.layout.nodes.contains_key(id)) {
            server.dialer.link().into_iter().for_each(|link| io.close(link));
        }
        if !moved.is_empty() {
            moved.into_iter().for_each(|log| _ = self.leader(log));
            self.reroute(io);
        }
    }

    fn leader(&mut self, log: Publisher) -> Option<Leader> {
        let route = self.routes.entry(log).or_insert_with(|| {
            let replicas = self.layout.copies(log);
            for &replica in &replicas {
                let server = || Server {
                    dialer: ReconnectingLink::new(replica, Service::Log),
                    leading: BTreeMap::new(),
                    ancestry: None,
                };
                self.servers.entry(replica).or_insert_with(server);
            }
            Route { leader: latest_leader(&self.servers, &replicas, log), replicas }
        });
        route.leader
    }

    /// Finds each log's leader anew, and moves the requests that are with any other.
    fn reroute(&mut self, io: &mut dyn Io) {
        for (&log, route) in &mut self.routes {
            route.leader = latest_leader(&self.servers, &route.replicas, log);
        }
        let timeout = io.now() + FORMER_LEADER_TIMEOUT;
        for (&id, pending) in &mut self.pending {
            let leader = self.routes[&pending.request.log()].leader;
            if pending.sent_to == leader || self.fenced.contains(&id) {
                continue;
            }
            if pending.sent_to.is_none() || pending.request.is_idempotent() {
                pending.is_in_doubt |= pending.sent_to.is_some();
                pending.send(io, id, leader);
            } else if timeout < pending.deadline {
                self.deadlines.remove(&(pending.deadline, id));
                self.deadlines.insert((timeout, id));
                pending.deadline = timeout;
            }
        }
    }

    /// Gives a request all its time again, as no former leader has it any more.
    fn restore_deadline(&mut self, id: u64) {
        let pending = self.pending.get_mut(&id).expect("a pending request");
        self.deadlines.remove(&(pending.deadline, id));
        pending.deadline = pending.final_deadline;
        self.deadlines.insert((pending.deadline, id));
    }

    fn finish(&mut self, id: u64, reply: Reply) {
        let Some(pending) = self.pending.remove(&id) else { return };
        self.fenced.remove(&id);
        self.deadlines.remove(&(pending.deadline, id));
        self.pending_bytes -= pending.weight;
        let reply = if pending.is_in_doubt && leaves_doubt(&pending.request, &reply) { Reply::Unknown } else { reply };
        self.replies.push_back((pending.tag, reply));
    }
}

impl<T> Pending<T> {
    fn send(&mut self, io: &mut dyn Io, id: u64, leader: Option<Leader>) {
        self.sent_to = leader;
        if let Some(Leader { term, link }) = leader {
            io.send(link, &Call::Ask { id, term, request: &self.request, catalog: self.catalog });
        }
    }
}

/// Whether a request can get this refusal though an earlier attempt at it has taken effect.
fn leaves_doubt(request: &Request, reply: &Reply) -> bool {
    matches!(
        (request, reply),
        (Request::Write { .. } | Request::Change(Command::SetCatalog(_)), Reply::Conflict)
            | (Request::Change(_), Reply::Overloaded(Overload::Fenced))
            | (Request::Change(Command::AcknowledgeCursor { .. }), Reply::NoSuchQuery(_) | Reply::Gone)
    )
}

/// Of the replicas that say that they lead a log, the one with the latest term.
fn latest_leader(servers: &BTreeMap<NodeId, Server>, replicas: &[NodeId], log: Publisher) -> Option<Leader> {
    let claim = |server: &Server| Some(Leader { term: *server.leading.get(&log)?, link: server.dialer.link()? });
    replicas.iter().filter_map(|replica| claim(&servers[replica])).max()
}
