//! The transport between simulated clients and a gateway, in place of HTTP.
//!
//! A request is queued until the gateway's next step. So one that its client has long given up on, and has sent
//! elsewhere, is still carried out when a paused gateway goes on.

use std::{
    cell::RefCell,
    collections::{BTreeMap, VecDeque},
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use cutwater_api::ErrorCode;
use cutwater_gateway::{Gateway, Reply, Request, RequestId, Token};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, Role, simulated::World};
use cutwater_topology::{Catalog, Network, Reconfigure};
use fastrand::Rng;

use crate::{cluster::Cluster, scenario::random_duration};

/// The longest that a client waits for a reply, and that it waits before it tries again.
const TIMEOUT: Duration = Duration::from_secs(8);
const BACKOFF: Duration = Duration::from_secs(1);

/// The replies that clients have yet to take.
#[derive(Default)]
pub(crate) struct Replies {
    queues: BTreeMap<RequestId, VecDeque<Reply>>,
    request_ids: u64,
    /// Whether any has come since the clients last looked.
    pub(crate) has_new: bool,
}

/// A gateway, with the commands that clients have queued for it.
pub(crate) struct SimulatedGateway {
    gateway: Gateway,
    commands: Vec<(RequestId, Command)>,
    replies: Rc<RefCell<Replies>>,
}

#[allow(clippy::large_enum_variant, reason = "a box would cost every write an allocation")]
enum Command {
    Submit(Request, Option<Arc<Token>>),
    Credit(usize),
    Cancel,
}

impl SimulatedGateway {
    pub(crate) fn new(gateway: Gateway, replies: Rc<RefCell<Replies>>) -> Self {
        SimulatedGateway { gateway, commands: Vec::new(), replies }
    }
}

/// Its connections close with its process, which wakes the clients that wait on them.
impl Drop for SimulatedGateway {
    fn drop(&mut self) {
        self.replies.borrow_mut().has_new = true;
    }
}

impl Reconfigure for SimulatedGateway {
    fn reconfigure(&mut self, io: &mut dyn Io, catalog: &Arc<Catalog>) -> Result<(), Fatal> {
        self.gateway.reconfigure(io, catalog)
    }
}

impl Role for SimulatedGateway {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.gateway.handle(io, link, event)
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        for (request_id, command) in self.commands.drain(..) {
            match command {
                Command::Submit(request, Some(token)) => self.gateway.submit_with(io, request_id, request, token),
                Command::Submit(request, None) => self.gateway.submit(io, request_id, request),
                Command::Credit(weight) => self.gateway.credit(io, request_id, weight),
                Command::Cancel => self.gateway.cancel(io, request_id),
            }
        }
        let deadline = self.gateway.poll(io)?;
        let Replies { queues, has_new, .. } = &mut *self.replies.borrow_mut();
        for (request_id, reply) in self.gateway.replies() {
            tracing::debug!("answers {}: {:.400}", request_id.0, format!("{reply:?}"));
            queues.entry(request_id).and_modify(|replies| replies.push_back(reply));
            *has_new = true;
        }
        Ok(deadline)
    }
}

/// A client's connection to one incarnation of one gateway, for one request. Dropping it cancels the request.
pub(crate) struct Exchange<'a> {
    cluster: &'a Cluster,
    gateway: NodeId,
    deaths: u64,
    request_id: RequestId,
}

impl<'a> Exchange<'a> {
    /// Sends a request to any gateway.
    pub(crate) fn open(cluster: &'a Cluster, rng: &mut Rng, request: Request) -> Self {
        let gateways = cluster.gateways();
        Self::at(cluster, gateways[rng.usize(..gateways.len())], request)
    }

    /// Whether the catalog has its gateway on another machine by now.
    pub(crate) fn has_gateway_moved(&self) -> bool {
        let (id, catalog) = (World::node(self.gateway), self.cluster.catalog());
        catalog.layout.nodes.get(&id).is_some_and(|node| World::machine(id, node.incarnation) != self.gateway)
    }

    pub(crate) fn at(cluster: &'a Cluster, gateway: NodeId, request: Request) -> Self {
        Self::with_token(cluster, gateway, request, None)
    }

    pub(crate) fn with_token(
        cluster: &'a Cluster,
        gateway: NodeId,
        request: Request,
        token: Option<Arc<Token>>,
    ) -> Self {
        let mut replies = cluster.replies.borrow_mut();
        replies.request_ids += 1;
        let request_id = RequestId(replies.request_ids);
        replies.queues.insert(request_id, VecDeque::new());
        tracing::debug!("{:?} request {} to {gateway:?}: {:.400}", cluster.now(), request_id.0, format!("{request:?}"));
        let exchange = Exchange { cluster, gateway, deaths: cluster.world().deaths(gateway), request_id };
        let network =
            cluster.world().try_role(gateway).map(|it: &SimulatedGateway| it.gateway.catalog().network().clone());
        if !network
            .and_then(|network| admit(&network, request))
            .is_some_and(|it| exchange.send(Command::Submit(it, token)))
        {
            replies.queues.insert(request_id, [Reply::Interrupted].into());
        }
        exchange
    }

    /// The next reply, or `None` if there is none by the deadline.
    pub(crate) async fn next(&self, deadline: Duration) -> Option<Reply> {
        let reply = || self.cluster.replies.borrow_mut().queues.get_mut(&self.request_id)?.pop_front();
        let broken = || (self.cluster.world().deaths(self.gateway) != self.deaths).then_some(Reply::Interrupted);
        self.cluster.wait(deadline, || reply().or_else(broken)).await
    }

    pub(crate) fn credit(&self, weight: usize) {
        self.send(Command::Credit(weight));
    }

    fn send(&self, command: Command) -> bool {
        let mut world = self.cluster.world();
        let connected = !world.is_down(self.gateway) && world.deaths(self.gateway) == self.deaths;
        if connected {
            world.with(self.gateway, |wrapper: &mut SimulatedGateway, _| {
                wrapper.commands.push((self.request_id, command))
            });
        }
        connected
    }
}

impl Drop for Exchange<'_> {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            self.send(Command::Cancel);
            self.cluster.replies.borrow_mut().queues.remove(&self.request_id);
        }
    }
}

/// What the HTTP handlers make of a request, by the network that their gateway has at the time.
fn admit(network: &Network, request: Request) -> Option<Request> {
    match request {
        Request::Register(query, version) => {
            Request::register(network, query.tenant, query.name, query.text).ok().map(|it| it.at(version))
        }
        Request::Replace(query, version) => {
            Request::register(network, query.tenant, query.name, query.text).ok().map(|it| it.replacing(version))
        }
        Request::Write { source, batch } => {
            let known = network.sources.get(source.0).filter(|source| !source.is_removed)?;
            let mut fits = true;
            batch
                .for_each_change(|_, it| fits &= it.row.values().count() <= known.relations[it.relation].columns.len());
            fits.then(|| Request::Write { source, batch: batch.for_source(known) })
        }
        Request::Read { source, .. } | Request::Rows(source, _) | Request::LatestWrite { source, .. } => {
            network.sources.get(source.0).filter(|source| !source.is_removed).map(|_| request)
        }
        request => Some(request),
    }
}

/// Whether a reply says no more than "try again".
pub(crate) fn is_inconclusive(reply: &Reply) -> bool {
    match reply {
        Reply::Refused(refusal) => matches!(refusal.code, ErrorCode::Unavailable | ErrorCode::NotReached),
        reply => *reply == Reply::Interrupted,
    }
}

/// Sends a request once, and gives its first reply. With `None` its outcome is unknown, and a pause has been made.
pub(crate) async fn attempt(cluster: &Cluster, rng: &mut Rng, request: Request) -> Option<Reply> {
    let timeout = if rng.u8(..8) == 0 { random_duration(rng, TIMEOUT) } else { TIMEOUT };
    let reply = Exchange::open(cluster, rng, request).next(cluster.now() + timeout).await;
    let reply = reply.filter(|reply| !is_inconclusive(reply));
    if reply.is_none() {
        back_off(cluster, rng).await;
    }
    reply
}

/// Sends a request until it is answered. Also says whether an earlier attempt may yet take effect, or may have.
pub(crate) async fn retry(cluster: &Cluster, rng: &mut Rng, request: Request) -> (Reply, bool) {
    let mut is_indeterminate = false;
    loop {
        match attempt(cluster, rng, request.clone()).await {
            Some(reply) => return (reply, is_indeterminate),
            None => is_indeterminate = true,
        }
    }
}

pub(crate) async fn back_off(cluster: &Cluster, rng: &mut Rng) {
    cluster.sleep(random_duration(rng, BACKOFF)).await;
}

/// The code of a refusal.
pub(crate) fn code(reply: &Reply) -> Option<ErrorCode> {
    if let Reply::Refused(refusal) = reply { Some(refusal.code) } else { None }
}

#[cfg(test)]
mod tests {
    use cutwater_gateway::WatchStart;
    use cutwater_runtime::simulated::World;
    use cutwater_topology::{Placement, Publisher};

    use super::*;
    use crate::{
        cluster::RECORDER,
        random_network::{RandomNetwork, View},
        restarts::{ask, watch},
    };

    #[test]
    fn a_client_that_waits_without_a_deadline_notices_a_gateway_that_stops_by_itself() {
        let views = vec![View { from: vec![(0, 0)], public: true }];
        let spec = RandomNetwork { sources: 1, views, ..RandomNetwork::default() };
        let cluster = &Cluster::new(World::new(0), spec, &Placement::default(), Duration::from_secs(600));
        cluster.block_on(async {
            let text = ".decl answer(a: symbol) .output answer answer(a) :- v0(_, a, _).".into();
            ask(cluster, Request::register(&cluster.network, "ada".into(), "q".into(), text).unwrap()).await;
            let (gateway, begin) = (cluster.gateways()[0], WatchStart::Snapshot { at_least: Vec::new() });
            let exchange = Exchange::at(cluster, gateway, watch("ada", begin));
            let logs = cluster.replicas(Publisher::Cuts);
            let volumes = logs.map(|server| cluster.world().disk(server).snapshot());
            cluster.sleep(Duration::from_secs(2)).await;
            logs.into_iter().chain([RECORDER]).for_each(|node| cluster.world().kill(node));
            for (server, volume) in logs.into_iter().zip(volumes) {
                cluster.world().disk(server).roll_back(volume);
                cluster.start(server);
            }
            let undone = cluster.now();
            cluster.limit.set((undone + 2 * TIMEOUT, "the gateway does not stop for cuts that were undone"));
            while cluster.world().deaths(gateway) == 0 {
                exchange.next(Duration::MAX).await;
            }
            assert!(cluster.now() < undone + TIMEOUT, "the client sleeps on");
        });
    }
}
