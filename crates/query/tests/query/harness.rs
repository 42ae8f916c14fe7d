//! Real evaluators in the simulated world, between streams that a test writes by hand and a gateway that only listens.

use std::{cell::Cell, collections::BTreeMap, sync::Arc, time::Duration};

use cutwater_log_client::registry::{QueryAttribute, RegistryRow};
use cutwater_protocol::{
    BranchId, Cut, Epoch, Lineage, QueryId,
    log::{
        self, Command,
        envelope::{Call, Notice},
    },
    report::Report,
    watch::{Heartbeat, PIECE_BYTES, Request, Start, Subscription, WatchId, Watermark},
};
use cutwater_query::{QueryEvaluator, Reading};
use cutwater_registry::Registry;
use cutwater_rows::{Changes, ChangesBuilder, Row, Sign, Value};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, Role, Service, decode, simulated::World};
use cutwater_stream::{Delta, Outlet, Stream};
use cutwater_topology::{
    Catalog, Definition, Layout, Limits, Network, Node, NodeKind, Publisher, Quotas, Shard, SourceId,
};

use crate::fake_gateway::{FakeGateway, WatchLog};

const NETWORK: &str = r#"
    sources.a.schema = "pair.dl"
    sources.b.schema = "pair.dl"
    sources.c.schema = "pair.dl"
    sources.d.schema = "pair.dl"
    sources.e.schema = "pair.dl"
    views.links = { from = ["a.pair", "b.pair"], tenant_column = "owner" }
    views.tags = { from = ["c.pair"], tenant_column = "owner" }
    views.notes = { from = ["d.pair"], public = true }
    views.secrets = { from = ["e.pair"] }
"#;

pub const LINKS: Publisher = Publisher::Source(SourceId(0));
pub const MORE_LINKS: Publisher = Publisher::Source(SourceId(1));
pub const TAGS: Publisher = Publisher::Source(SourceId(2));
pub const NOTES: Publisher = Publisher::Source(SourceId(3));
pub const SECRETS: Publisher = Publisher::Source(SourceId(4));
pub const STREAMS: [Publisher; 6] = [LINKS, MORE_LINKS, TAGS, NOTES, SECRETS, Publisher::Registry];

pub const EPOCH: Epoch = Epoch { began: 5, nonce: 5 };
pub const UPSTREAM: NodeId = NodeId(0);
pub const COPIES: [NodeId; 2] = [NodeId(1), NodeId(2)];
pub const OPERATOR: NodeId = NodeId(3);
pub const GATEWAY: NodeId = NodeId(4);

/// Long enough for all that can happen without the test to have happened.
const QUIET: Duration = Duration::from_secs(3);

thread_local! {
    /// What the evaluators find of their memory, if they start while this is set.
    pub static MEMORY: Cell<Option<Reading>> = const { Cell::new(None) };
}

/// As in a cut log, a branch begins just after the epoch's first cut.
fn lineage() -> Lineage {
    Arc::new(vec![(Cut(1), BranchId(1))]).into()
}

/// Offers every stream, and hears the reports. As the registry, it answers only leads and claims.
/// As the cut log, it has nothing replayed, unless a test says so.
#[derive(Default)]
struct Upstream {
    outlet: Outlet,
    registry: Registry,
    reports: BTreeMap<NodeId, Report>,
    tip: Cut,
}

impl Role for Upstream {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        match (link.service, event) {
            (Service::Stream, event) => self.outlet.handle(io, link, event)?,
            (Service::Report, Event::Received(report)) => _ = self.reports.insert(link.peer, decode(&report)?),
            (Service::Log, Event::Received(call)) => match decode(&call)? {
                Call::Hello { .. } => {
                    io.send(link, &Notice::Leading(vec![(Publisher::Registry, 1), (Publisher::Cuts, 1)]))
                }
                Call::Ask { id, request: log::Request::Tip, .. } => {
                    let tip = log::Tip {
                        epoch: EPOCH,
                        cut: self.tip,
                        steady: 0,
                        lineage: lineage(),
                        last_earlier: None,
                        last_before_11: None,
                        last_before_13: None,
                    };
                    io.send(link, &Notice::Reply { id, reply: log::Reply::Tip(tip) });
                }
                Call::Ask {
                    id,
                    request: log::Request::Change(command @ (Command::Lead { .. } | Command::Claim { .. })),
                    ..
                } => {
                    let reply = self.registry.apply(command, &mut Default::default(), &mut Default::default());
                    io.send(link, &Notice::Reply { id, reply });
                }
                Call::Ask { .. } | Call::Beat => {}
            },
            _ => {}
        }
        Ok(())
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        self.outlet.poll(io)
    }
}

pub struct Harness {
    pub world: World,
    /// The last cut taken.
    pub cut: Cut,
    /// What the next cut changes.
    next: BTreeMap<Publisher, Vec<(usize, Changes)>>,
    /// The streams that lag, with what they have yet to say.
    held: BTreeMap<Publisher, Vec<Delta>>,
    /// The cuts at which gaps begin (true) and end.
    bounds: BTreeMap<(Publisher, Cut), bool>,
    texts: Vec<String>,
}

impl Harness {
    /// Two copies of the tenants' evaluator and one of the operator's, with empty streams at cut 1.
    pub fn new(seed: u64) -> Harness {
        Harness::with_quotas(seed, Quotas { rows: 1_000_000, work: 20_000_000, ..Quotas::default() })
    }

    pub fn with_quotas(seed: u64, quotas: Quotas) -> Harness {
        Harness::with_limits(seed, quotas, Limits::default())
    }

    /// One in which a single row makes a cut large.
    pub fn with_large_cuts(seed: u64) -> Harness {
        Harness::with_limits(seed, Quotas::default(), Limits { large_step_work: 1, ..Limits::default() })
    }

    pub fn with_limits(seed: u64, quotas: Quotas, limits: Limits) -> Harness {
        let definition = Definition::new(NETWORK, [("pair.dl", ".decl pair(owner: symbol, x: symbol)")]);
        let mut network = Network::check(&definition).unwrap();
        (network.quotas.default, network.limits) = (quotas, limits);
        let network = Arc::new(network);
        let tenants = |copy| NodeKind::Query { shard: Shard::Tenants { index: 0, of: 1 }, copy };
        let logs = NodeKind::Log { logs: STREAMS.into_iter().chain([Publisher::Cuts]).collect() };
        let kinds =
            [logs, tenants(0), tenants(1), NodeKind::Query { shard: Shard::Operator, copy: 0 }, NodeKind::Gateway];
        let nodes = kinds.map(|kind| Node {
            name: String::new(),
            host: String::new(),
            zone: None,
            port: 0,
            incarnation: Default::default(),
            kind,
        });
        let layout = Arc::new(Layout { nodes: Layout::number(nodes), shards: 1, ..Layout::default() });

        let mut world = World::new(seed);
        world.add("upstream", |io| {
            let mut upstream = Upstream::default();
            for (index, publisher) in STREAMS.into_iter().enumerate() {
                let mut stream = Stream::recover(io.disk(), &format!("stream{index}"))?;
                stream.begin(io, EPOCH, &lineage(), <Delta>::default())?;
                upstream.outlet.offer(publisher, stream);
            }
            Ok(upstream)
        });
        for me in [COPIES[0], COPIES[1], OPERATOR] {
            let (network, layout) = (network.clone(), layout.clone());
            world.add("evaluator", move |io| {
                let evaluator = QueryEvaluator::new(io, Catalog::first(network.clone(), layout.clone()), me)?;
                if MEMORY.get().is_some() { evaluator.gauged_by(io, || MEMORY.get()) } else { Ok(evaluator) }
            });
        }
        world.add("gateway", |_| Ok(FakeGateway::default()));
        let (next, held, bounds, texts) = Default::default();
        let mut harness = Harness { world, cut: Cut(0), next, held, bounds, texts };
        harness.cut();
        harness
    }

    /// Adds changes such as `+ann:x -bob:y` to the next cut.
    pub fn write(&mut self, publisher: Publisher, changes: &str) -> &mut Self {
        let mut rows = ChangesBuilder::default();
        for change in changes.split_whitespace() {
            let (sign, row) = change.split_at(1);
            rows.push_values(if sign == "+" { Sign::Insert } else { Sign::Delete }, row.split(':').map(Value::from));
        }
        self.next.entry(publisher).or_default().push((0, rows.finish()));
        self
    }

    /// Adds a row of the registry to the next cut.
    pub fn write_registry(&mut self, sign: Sign, fact: RegistryRow<'_>) -> &mut Self {
        let (relation, row) = fact.encode();
        let changes = [(sign, Row::from_bytes(&row))].into_iter().collect();
        self.next.entry(Publisher::Registry).or_default().push((relation, changes));
        self
    }

    /// The same, for a row about a query.
    pub fn write_attribute(
        &mut self,
        sign: Sign,
        tenant: &str,
        query: QueryId,
        about: QueryAttribute<'_>,
    ) -> &mut Self {
        self.write_registry(sign, RegistryRow::Query { tenant, id: query, about })
    }

    /// Registers, with the next cut, the query whose answer is `x` in this body. Further rules may follow it.
    pub fn register(&mut self, tenant: &str, body: &str) -> QueryId {
        self.register_text(tenant, format!(".decl answer(x: symbol)\n.output answer\nanswer(x) :- {body}."))
    }

    /// The same for any query.
    pub fn register_text(&mut self, tenant: &str, text: String) -> QueryId {
        self.texts.push(text.clone());
        let query = QueryId(self.texts.len() as u64);
        self.write_attribute(Sign::Insert, tenant, query, QueryAttribute::Registered { name: "q", text: &text });
        query
    }

    /// Deletes a query with the next cut.
    pub fn delete(&mut self, tenant: &str, query: QueryId) -> &mut Self {
        let text = self.texts[query.0 as usize - 1].clone();
        self.write_attribute(Sign::Delete, tenant, query, QueryAttribute::Registered { name: "q", text: &text })
    }

    /// Takes the next cut.
    pub fn cut(&mut self) -> &mut Self {
        self.cut = self.cut.next();
        for publisher in STREAMS {
            let delta = Delta { cut: self.cut, changes: self.next.remove(&publisher).unwrap_or_default() };
            match self.held.get_mut(&publisher) {
                Some(held) => held.push(delta),
                None => self.append(publisher, delta),
            }
        }
        self
    }

    /// Begins or ends a gap of a stream with the next cut. One that ends it must be given all the rows.
    pub fn set_gap(&mut self, publisher: Publisher, is_in_gap: bool) {
        self.bounds.insert((publisher, self.cut.next()), is_in_gap);
    }

    /// Has a stream begin anew, as one that gains a row at a cut and has been in a gap ever since the next.
    pub fn rewrite(&mut self, publisher: Publisher, cut: Cut, row: &str) {
        self.world.with(UPSTREAM, |upstream: &mut Upstream, io| {
            upstream.outlet.stream_mut(publisher).begin(io, EPOCH, &lineage(), <Delta>::default()).unwrap();
        });
        let changes = self.write(publisher, &format!("+{row}")).next.remove(&publisher).unwrap();
        self.append(publisher, Delta { cut, changes });
        self.bounds.insert((publisher, cut.next()), true);
        (cut.0 + 1..=self.cut.0).for_each(|cut| self.append(publisher, Delta { cut: Cut(cut), changes: Vec::new() }));
    }

    /// The last cut that every stream has said.
    pub fn upper(&self) -> Cut {
        self.held.values().filter_map(|held| Some(held.first()?.cut.previous())).fold(self.cut, Cut::min)
    }

    /// Makes a stream lag: it says nothing more until it is released.
    pub fn hold(&mut self, publisher: Publisher) -> &mut Self {
        self.held.entry(publisher).or_default();
        self
    }

    /// Lets a stream catch up.
    pub fn release(&mut self, publisher: Publisher) -> &mut Self {
        for delta in self.held.remove(&publisher).unwrap_or_default() {
            self.append(publisher, delta);
        }
        self
    }

    /// Lets a stream that lags say one more cut.
    pub fn release_one(&mut self, publisher: Publisher) -> &mut Self {
        let delta = self.held.get_mut(&publisher).unwrap().remove(0);
        self.append(publisher, delta);
        self
    }

    /// Raises the floor, and takes the cut with which that travels.
    pub fn raise_floor(&mut self, floor: Cut) -> &mut Self {
        self.set_floor(floor);
        self.cut()
    }

    /// Raises the floor with the next cut.
    pub fn set_floor(&mut self, floor: Cut) {
        STREAMS.into_iter().for_each(|publisher| {
            self.with_stream(publisher, |stream| {
                stream.raise_floor(floor);
                Ok(())
            })
        });
    }

    /// An evaluator that starts from now on has not caught up before the last cut.
    pub fn set_tip(&mut self) {
        self.world.with(UPSTREAM, |upstream: &mut Upstream, _| upstream.tip = self.cut);
    }

    /// Restarts an evaluator. Further watches go to its new life.
    pub fn restart(&mut self, evaluator: NodeId) {
        self.world.restart(evaluator);
        self.world.with(GATEWAY, |gateway: &mut FakeGateway, _| gateway.links.remove(&evaluator));
    }

    /// The same without its disk, so that it replays from the floor.
    pub fn rebuild(&mut self, evaluator: NodeId) {
        self.world.restart_empty(evaluator);
        self.restart(evaluator);
    }

    /// Lets the evaluators do all that they can.
    pub fn settle(&mut self) -> &mut Self {
        self.world.run_for(QUIET);
        self
    }

    /// A subscription as of the last cut, without progress.
    pub fn subscription(&self, tenant: &str, queries: &[QueryId], start: Start) -> Subscription {
        let (tenant, queries, progress) = (tenant.to_owned(), queries.to_vec(), Duration::MAX);
        Subscription {
            tenant,
            queries,
            epoch: EPOCH,
            branch: lineage().branch_at(self.cut),
            known: self.cut,
            not_before: Cut(0),
            start,
            progress,
            credit: 1,
            min_piece_bytes: PIECE_BYTES,
            takes_chunks: true,
            read: None,
            partial: None,
            span: None,
        }
    }

    /// Watches at the first copy of the tenant's evaluator.
    pub fn watch(&mut self, tenant: &str, queries: &[QueryId], start: Start) -> WatchId {
        let evaluator = if tenant == Shard::OPERATOR { OPERATOR } else { COPIES[0] };
        self.subscribe(evaluator, self.subscription(tenant, queries, start))
    }

    pub fn subscribe(&mut self, evaluator: NodeId, subscription: Subscription) -> WatchId {
        self.world.with(GATEWAY, |gateway: &mut FakeGateway, io| gateway.subscribe(io, evaluator, subscription))
    }

    /// Has an evaluator send heartbeats, without watching it.
    pub fn greet(&mut self, evaluator: NodeId) {
        self.world.with(GATEWAY, |gateway: &mut FakeGateway, io| {
            let link = *gateway.links.entry(evaluator).or_insert_with(|| io.connect(evaluator, Service::Watch));
            io.send(link, &Request::Hello);
        });
    }

    /// Those that have come since this was last asked.
    pub fn watermarks(&mut self) -> Vec<Watermark> {
        self.world.with(GATEWAY, |gateway: &mut FakeGateway, _| std::mem::take(&mut gateway.watermarks))
    }

    /// Where the rows of a read have ended, if more follow.
    pub fn next_page(&self, read: WatchId) -> Option<bytes::Bytes> {
        self.world.role::<FakeGateway>(GATEWAY).next_pages.get(&read).cloned()
    }

    pub fn cancel(&mut self, watch: WatchId) {
        self.with_watch(watch, |log, io| io.send(log.link, &Request::Cancel(watch)));
    }

    /// Stops giving a watch credit, or gives it all that it is owed and goes on.
    pub fn set_reading(&mut self, watch: WatchId, reading: bool) {
        self.with_watch(watch, |log, io| {
            let owed = std::mem::replace(&mut log.owed, (!reading).then_some(0));
            io.send(log.link, &Request::Credit(watch, owed.unwrap_or(0)));
        });
    }

    /// What a watch has been sent since this was last asked.
    pub fn lines(&mut self, watch: WatchId) -> Vec<String> {
        self.with_watch(watch, |log, _| std::mem::take(&mut log.lines))
    }

    /// Once all is quiet, a watch must have been sent exactly this since it was last looked at.
    #[track_caller]
    pub fn expect(&mut self, watch: WatchId, lines: &[&str]) {
        assert_eq!(self.settle().lines(watch), lines);
    }

    pub fn report(&self, evaluator: NodeId) -> &Report {
        &self.world.role::<Upstream>(UPSTREAM).reports[&evaluator]
    }

    pub fn counter(&self, evaluator: NodeId, name: &str) -> u64 {
        self.report(evaluator).counters.iter().find(|counter| counter.0 == name).unwrap().1
    }

    pub fn heartbeat(&self, evaluator: NodeId) -> &Heartbeat {
        &self.world.role::<FakeGateway>(GATEWAY).heartbeats[&evaluator]
    }

    fn with_watch<T>(&mut self, watch: WatchId, call: impl FnOnce(&mut WatchLog, &mut dyn Io) -> T) -> T {
        self.world.with(GATEWAY, |gateway: &mut FakeGateway, io| call(&mut gateway.watches[watch.0 as usize], io))
    }

    fn append(&mut self, publisher: Publisher, Delta { cut, changes }: Delta) {
        let delta =
            Delta { cut, changes: changes.into_iter().map(|(relation, rows)| (relation, rows.into())).collect() };
        let bound = self.bounds.remove(&(publisher, cut));
        self.with_stream(publisher, |stream| match bound {
            Some(true) => stream.open_gap(cut),
            Some(false) => stream.append_marked(delta, &Default::default()),
            None => stream.append(delta),
        });
    }

    fn with_stream(&mut self, publisher: Publisher, write: impl FnOnce(&mut Stream) -> Result<(), Fatal>) {
        self.world.with(UPSTREAM, |upstream: &mut Upstream, _| write(upstream.outlet.stream_mut(publisher))).unwrap();
    }
}
