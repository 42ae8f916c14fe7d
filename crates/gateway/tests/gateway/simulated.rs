//! A cluster in the simulated world, with the test as its gateway's client.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use cutwater_examiner::Examiner;
use cutwater_gateway::{Gateway, RedirectPolicy, Reply, Request, RequestId, Watch, WatchStart};
use cutwater_log::{LogServer, Settings};
use cutwater_protocol::{
    log::Transaction,
    watch::{Piece, PieceKind, RowRun},
};
use cutwater_query::QueryEvaluator;
use cutwater_rows::{ChangesBuilder, Sign};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, Role, Secrets, Service, simulated::World};
use cutwater_topology::{Catalog, Layout, Network, NodeKind, Shard, SourceId};

use crate::{SECRET, plan};

pub const NORTH: SourceId = SourceId(0);
pub const RETENTION: Duration = Duration::from_secs(5);
/// The most derived rows of a tenant.
const ROWS: u64 = 500_000;

/// A gateway that keeps its replies until the test takes them.
struct BufferedGateway {
    gateway: Gateway,
    replies: BTreeMap<RequestId, VecDeque<Reply>>,
    /// If given, all news of cuts waits here.
    held: Option<VecDeque<(Link, Event)>>,
}

impl Role for BufferedGateway {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        if let Some(held) = self.held.as_mut().filter(|_| link.service == Service::Stream) {
            held.push_back((link, event));
            return Ok(());
        }
        self.gateway.handle(io, link, event)
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        let deadline = self.gateway.poll(io)?;
        self.gateway
            .replies()
            .for_each(|(request_id, reply)| self.replies.entry(request_id).or_default().push_back(reply));
        Ok(deadline)
    }
}

pub struct Cluster {
    pub world: World,
    pub layout: Arc<Layout>,
    pub gateway: NodeId,
    network: Arc<Network>,
    last_request_id: u64,
}

impl Cluster {
    pub fn start() -> Cluster {
        Cluster::with_gateways(1)
    }

    /// The test is the client of the last of them, until it changes `gateway`.
    pub fn with_gateways(gateways: usize) -> Cluster {
        let (mut network, mut layout) = plan();
        Arc::get_mut(&mut network).unwrap().quotas.default.rows = ROWS;
        let first = layout.nodes.values().find(|node| node.kind == NodeKind::Gateway).unwrap().clone();
        layout.nodes.extend((layout.nodes.len()..).map(NodeId).zip(vec![first; gateways - 1]));
        let (layout, mut world, mut gateway) = (Arc::new(layout), World::new(1), NodeId(0));
        for (me, node) in layout.iter() {
            let (name, network, layout) = (&node.name, network.clone(), layout.clone());
            let settings = Settings { retention: RETENTION, ..Settings::default() };
            match node.kind {
                NodeKind::Log { .. } => {
                    world.add(name, move |io| {
                        LogServer::new(io, Catalog::first(network.clone(), layout.clone()), me, settings)
                    });
                }
                NodeKind::Query { .. } => {
                    world.add(name, move |io| {
                        QueryEvaluator::new(io, Catalog::first(network.clone(), layout.clone()), me)
                    });
                }
                NodeKind::Relay { .. } => unreachable!("the network is too small"),
                NodeKind::Examiner => {
                    world.add(name, move |io| {
                        Ok(Examiner::new(io, Catalog::first(network.clone(), layout.clone()), me))
                    });
                }
                _ => {
                    let keep = |gateway| BufferedGateway { gateway, replies: BTreeMap::new(), held: None };
                    gateway = world.add(name, move |io| {
                        Gateway::new(io, Catalog::first(network.clone(), layout.clone()), me, &Secrets::only(SECRET))
                            .map(keep)
                    });
                }
            }
        }
        let mut cluster = Cluster { world, layout, gateway, network, last_request_id: 0 };
        cluster.await_readiness(true);
        cluster
    }

    pub fn await_readiness(&mut self, ready: bool) {
        self.world.run_until(|world| world.role::<BufferedGateway>(self.gateway).gateway.is_ready() == ready);
    }

    fn hears_cuts(&mut self) -> bool {
        !matches!(self.call(Request::Ready), Reply::Refused(refusal) if refusal.detail.contains("no cuts"))
    }

    /// The gateway hears nothing more of the cut log's stream, not even that it has closed.
    pub fn withhold_cuts(&mut self) {
        self.world.with(self.gateway, |buffered: &mut BufferedGateway, _| buffered.held = Some(VecDeque::new()));
    }

    /// Restarts the gateway, and halts its replay of the cut log at the first cuts that it hears.
    pub fn begin_replay(&mut self) {
        self.world.restart(self.gateway);
        self.withhold_cuts();
        while !self.hears_cuts() {
            self.world.with(self.gateway, |buffered: &mut BufferedGateway, io| {
                if let Some((link, event)) = buffered.held.as_mut().unwrap().pop_front() {
                    buffered.gateway.handle(io, link, event).unwrap();
                }
            });
            self.world.run_for(Duration::from_millis(10));
        }
    }

    /// Lets that replay go on.
    pub fn finish_replay(&mut self) {
        self.world.with(self.gateway, |buffered: &mut BufferedGateway, io| {
            buffered
                .held
                .take()
                .unwrap()
                .into_iter()
                .for_each(|(link, event)| buffered.handle(io, link, event).unwrap());
        });
    }

    pub fn redirect_policy(&self) -> &RedirectPolicy {
        self.world.role::<BufferedGateway>(self.gateway).gateway.redirect_policy()
    }

    /// The copies of the tenants' evaluator.
    pub fn evaluators(&self) -> Vec<NodeId> {
        self.layout.evaluators(Shard::of(b"anyone", self.layout.shards))
    }

    pub fn submit(&mut self, request: Request) -> RequestId {
        self.last_request_id += 1;
        let request_id = RequestId(self.last_request_id);
        self.world
            .with(self.gateway, |buffered: &mut BufferedGateway, io| buffered.gateway.submit(io, request_id, request));
        request_id
    }

    pub fn cancel(&mut self, request_id: RequestId) {
        self.world.with(self.gateway, |buffered: &mut BufferedGateway, io| buffered.gateway.cancel(io, request_id));
    }

    /// The weight of the pieces that have come and not been taken.
    pub fn untaken(&self, request_id: RequestId) -> usize {
        let replies = self.world.role::<BufferedGateway>(self.gateway).replies.get(&request_id).into_iter().flatten();
        replies.map(|reply| if let Reply::Piece(_, piece) = reply { piece.weight() } else { 0 }).sum()
    }

    /// Whether a reply has come and not been taken.
    pub fn has_reply(&self, request_id: RequestId) -> bool {
        self.world
            .role::<BufferedGateway>(self.gateway)
            .replies
            .get(&request_id)
            .is_some_and(|replies| !replies.is_empty())
    }

    /// Waits for the next reply, and gives credit for it.
    pub fn next(&mut self, request_id: RequestId) -> Reply {
        let has_come =
            |buffered: &BufferedGateway| buffered.replies.get(&request_id).is_some_and(|replies| !replies.is_empty());
        self.world.run_until(|world| has_come(world.role(self.gateway)));
        self.world.with(self.gateway, |buffered: &mut BufferedGateway, io| {
            let reply = buffered.replies.get_mut(&request_id).unwrap().pop_front().unwrap();
            if let Reply::Piece(_, piece) = &reply {
                buffered.gateway.credit(io, request_id, piece.weight());
            }
            reply
        })
    }

    pub fn call(&mut self, request: Request) -> Reply {
        let request_id = self.submit(request);
        self.next(request_id)
    }

    /// Gives a tenant the query `q`.
    pub fn register(&mut self, tenant: &str, text: &str) {
        let request = Request::register(&self.network, tenant.into(), "q".into(), text.into()).unwrap();
        assert_eq!(self.call(request), Reply::Registered { created: true });
    }

    /// Gives it other rules.
    pub fn replace(&mut self, tenant: &str, text: &str) {
        let known = self.call(Request::Version { tenant: tenant.into(), name: "q".into() });
        let Reply::Version(version) = known else { panic!("{known:?}") };
        let request = Request::register(&self.network, tenant.into(), "q".into(), text.into()).unwrap();
        assert_eq!(self.call(request.replacing(version)), Reply::Replaced);
    }

    pub fn insert(&mut self, tenant: &str, items: Range<i64>) {
        assert!(matches!(self.call(write(tenant, items)), Reply::Written(_, _)));
    }

    /// A watch of `q` that has had its snapshot.
    pub fn follow(&mut self, tenant: &str) -> RequestId {
        self.follow_with_window(tenant, WINDOW)
    }

    pub fn follow_with_window(&mut self, tenant: &str, window: usize) -> RequestId {
        let Request::Watch(usual) = watch(tenant, WatchStart::Snapshot { at_least: Vec::new() }) else {
            unreachable!()
        };
        let request_id = self.submit(Request::Watch(Watch { window, ..usual }));
        assert_eq!(self.next(request_id), Reply::Opened(vec![NORTH]));
        assert!(matches!(self.event(request_id), Ok((PieceKind::Snapshot, _))));
        request_id
    }

    /// The kind of the next whole event and how many rows it has, or else what came in its place.
    pub fn event(&mut self, request_id: RequestId) -> Result<(PieceKind, usize), Reply> {
        self.finish_event(request_id, Vec::new())
    }

    /// The same for an event of which these pieces have been taken.
    pub fn finish_event(&mut self, request_id: RequestId, mut pieces: Vec<Piece>) -> Result<(PieceKind, usize), Reply> {
        loop {
            let reply = self.next(request_id);
            let Reply::Piece(_, piece) = reply else { return Err(reply) };
            if let &mut Piece { kind, last: true, .. } = pieces.push_mut(piece) {
                return Ok((kind, RowRun::join(pieces).iter().map(|(.., rows)| rows.iter().count()).sum()));
            }
        }
    }
}

pub const WINDOW: usize = 1 << 20;

/// A watch of `q` that wants no progress.
pub fn watch(tenant: &str, begin: WatchStart) -> Request {
    Request::Watch(Watch {
        tenant: tenant.into(),
        queries: vec!["q".into()],
        begin,
        stale_ok: false,
        notices: false,
        partial_ok: false,
        replay: cutwater_gateway::Replay::No,
        progress: Duration::MAX,
        window: WINDOW,
    })
}

pub fn write(tenant: &str, items: Range<i64>) -> Request {
    let mut rows = ChangesBuilder::default();
    items.for_each(|item| rows.push_values(Sign::Insert, [tenant.into(), item.into()]));
    let transaction = Transaction { inserts: vec![(0, rows.finish())], ..Transaction::default() };
    Request::Write { source: NORTH, batch: transaction.into() }
}
