//! Some log servers and a client, and the steps that the tests are made of.

use std::{cell::RefCell, sync::Arc, time::Duration};

use cutwater_log::{LogServer, Salvage, Settings};
use cutwater_protocol::{
    Mark, Position,
    log::LatestWrite,
    log::{IdempotencyKey, Reply, Request, Status, Transaction, pages::PageToken},
};
use cutwater_rows::{Changes, ChangesBuilder, Sign, Value};
use cutwater_runtime::{
    Io, NodeId,
    simulated::{Image, Snapshot, World},
};
use cutwater_topology::{Catalog, Layout, Network, Node, NodeKind, ProgramId, Publisher, Source, SourceId};

use crate::{checker::MARKS, client::TestClient};

pub const SECOND: Duration = Duration::from_secs(1);
pub const SOURCE: SourceId = SourceId(0);
pub const LOG: Publisher = Publisher::Source(SOURCE);

thread_local! {
    /// The note as the last start has left it, however far that has come.
    pub static NOTE_AFTER_START: RefCell<Vec<u8>> = RefCell::default();
}

/// So many sources, and nothing else.
pub fn network(sources: usize) -> Network {
    let source = |id| Source { name: format!("s{id}"), ..Source::default() };
    Network { sources: (0..sources).map(source).collect(), ..Network::default() }
}

pub struct Cluster {
    pub world: World,
    /// The machine of each server's latest incarnation.
    pub servers: Vec<NodeId>,
    pub client: NodeId,
    network: Arc<Network>,
    layout: Arc<Layout>,
    settings: Settings,
    marks: i64,
}

impl Cluster {
    /// Three servers and one source, which keep history for so long.
    pub fn keeping(retention: Duration) -> Cluster {
        Cluster::of(1, 3, 1, Settings { retention, ..Settings::default() })
    }

    /// Three servers and one source.
    pub fn small() -> Cluster {
        Cluster::of(1, 3, 1, Settings::default())
    }

    /// The first three servers hold the cut log and the registry, and source `n` is on the three from server `n` on.
    pub fn of(seed: u64, servers: usize, sources: usize, settings: Settings) -> Cluster {
        Cluster::zoned(seed, servers, sources, settings, |_| None)
    }

    /// The same, with a zone for each server and then for the client. A zone has one host.
    pub fn zoned(
        seed: u64,
        servers: usize,
        sources: usize,
        settings: Settings,
        zone: impl Fn(usize) -> Option<String>,
    ) -> Cluster {
        Cluster::running(network(sources), seed, servers, settings, zone)
    }

    /// The same, for a network that may have other quotas and limits.
    pub fn running(
        network: Network,
        seed: u64,
        servers: usize,
        settings: Settings,
        zone: impl Fn(usize) -> Option<String>,
    ) -> Cluster {
        Cluster::placed(network, seed, servers, settings, zone, |id, server| {
            (server + servers - id % servers) % servers < 3
        })
    }

    /// Two sets of three servers. The first has the cut log, the registry and three sources, and the second has source 3.
    pub fn in_sets(settings: Settings) -> Cluster {
        Cluster::in_sets_on(settings, |_| None)
    }

    /// The same with zones.
    pub fn in_sets_on(settings: Settings, zone: impl Fn(usize) -> Option<String>) -> Cluster {
        Cluster::placed(network(4), 1, 6, settings, zone, |id, server| id / 3 == server / 3)
    }

    fn placed(
        network: Network,
        seed: u64,
        servers: usize,
        settings: Settings,
        zone: impl Fn(usize) -> Option<String>,
        is_at: impl Fn(usize, usize) -> bool,
    ) -> Cluster {
        let sources = network.sources.len();
        let logs = |server: usize| {
            let held = (0..sources).filter(|&id| is_at(id, server));
            let built_in = [Publisher::Cuts, Publisher::Registry].into_iter().filter(|_| server < 3);
            NodeKind::Log { logs: built_in.chain(held.map(|id| Publisher::Source(SourceId(id)))).collect() }
        };
        let kinds = (0..servers).map(logs).chain([NodeKind::Program {
            program: ProgramId(0),
            copy: 0,
            partition: Default::default(),
        }]);
        let node = |(id, kind)| Node {
            name: String::new(),
            host: zone(id).unwrap_or_default(),
            zone: zone(id),
            port: 0,
            incarnation: Default::default(),
            kind,
        };
        let (network, layout) = (
            Arc::new(network),
            Arc::new(Layout { nodes: Layout::number(kinds.enumerate().map(node)), ..Layout::default() }),
        );

        let mut world = World::new(seed);
        let servers: Vec<_> =
            (0..servers).map(|id| add_server(&mut world, &network, &layout, NodeId(id), settings)).collect();
        let (me, given) = (NodeId(servers.len()), (network.clone(), layout.clone()));
        let client = world.add("user", move |io| Ok(TestClient::new(io, given.0.clone(), given.1.clone(), me)));
        let mut cluster = Cluster { world, servers, client, network, layout, settings, marks: 0 };
        cluster.settle();
        cluster
    }

    pub fn catalog(&self) -> Arc<Catalog> {
        Catalog::first(self.network.clone(), self.layout.clone())
    }

    pub fn client(&self) -> &TestClient {
        self.world.role(self.client)
    }

    pub fn with_client<T>(&mut self, call: impl FnOnce(&mut TestClient) -> T) -> T {
        self.world.with(self.client, |client: &mut TestClient, _| call(client))
    }

    #[track_caller]
    pub fn until(&mut self, condition: impl Fn(&TestClient) -> bool) {
        self.world.run_until(|world| condition(world.role(self.client)));
    }

    /// A transaction that has a new mark and nothing else.
    pub fn transaction(&mut self) -> Transaction {
        self.marks += 1;
        Transaction { inserts: vec![(MARKS, rows([self.marks]))], ..Transaction::default() }
    }

    /// Sends a request, and returns its id.
    pub fn send(&mut self, request: Request) -> u64 {
        self.world.with(self.client, |client: &mut TestClient, io| client.send(io, request))
    }

    #[track_caller]
    pub fn reply(&mut self, request_id: u64) -> Reply {
        self.until(|client| client.replies.contains_key(&request_id));
        let mut reply = self.client().replies[&request_id].clone();
        // A mark is random.
        if let Reply::Written(_, mark) | Reply::LatestWrite(Some(LatestWrite { mark, .. })) = &mut reply {
            *mark = Mark::NONE;
        }
        reply
    }

    #[track_caller]
    pub fn ask(&mut self, request: Request) -> Reply {
        let request_id = self.send(request);
        self.reply(request_id)
    }

    /// Sends a new write that is safe to repeat.
    pub fn send_write(&mut self, source: SourceId, padding_bytes: usize) -> u64 {
        let mut transaction = self.transaction();
        transaction.idempotency_key = idempotency_key(&self.marks.to_string(), 1);
        transaction.inserts.push((1, padding(self.marks, padding_bytes)));
        self.send(Request::Write { source, batch: transaction.into() })
    }

    /// Writes, and waits for the acknowledgement.
    #[track_caller]
    pub fn write(&mut self, source: SourceId) -> Position {
        let request_id = self.send_write(source, 0);
        match self.reply(request_id) {
            Reply::Written(position, _) => position,
            other => panic!("{other:?}"),
        }
    }

    #[track_caller]
    pub fn status(&mut self) -> Status {
        let Reply::Status(status) = self.ask(Request::Status) else { panic!("no status") };
        *status
    }

    /// Of the servers that are running, the one that leads a log in the latest term.
    pub fn leader(&self, log: Publisher) -> Option<NodeId> {
        let world = &self.world;
        let term =
            |server| world.try_role::<LogServer>(server)?.leading().iter().find(|led| led.0 == log).map(|led| led.1);
        let running = self.servers.iter().filter(|&&server| world.is_running(server));
        running.filter_map(|&server| Some((term(server)?, server))).max().map(|(_, server)| server)
    }

    /// The leader of a log that the first three servers hold, and then the other two.
    #[track_caller]
    pub fn leader_first(&self, log: Publisher) -> [NodeId; 3] {
        let leader = self.leader(log).expect("a leader");
        [0, 1, 2].map(|step| NodeId((leader.0 + step) % 3))
    }

    /// Restarts a server on an old disk, or with `None` on an empty one.
    pub fn restart_on(&mut self, server: NodeId, backup: Option<Image>) {
        self.world.kill(server);
        self.world.disk(server).wipe();
        backup.into_iter().for_each(|backup| self.world.disk(server).restore(backup));
        self.world.start(server);
    }

    /// Snapshots of some servers' volumes.
    pub fn snapshot(&self, servers: &[NodeId]) -> Vec<(NodeId, Snapshot)> {
        servers.iter().map(|&server| (server, self.world.disk(server).snapshot())).collect()
    }

    /// Restarts some servers, all at once, on snapshots of their volumes.
    pub fn roll_back(&mut self, volumes: &[(NodeId, Snapshot)]) {
        volumes.iter().for_each(|&(server, _)| self.world.kill(server));
        for (server, volume) in volumes {
            self.world.disk(*server).roll_back(volume.clone());
            self.world.start(*server);
        }
    }

    /// Starts the next incarnation of a server, and returns its machine. The last one runs on, and nobody is told.
    pub fn move_server(&mut self, server: NodeId) -> NodeId {
        Arc::make_mut(&mut self.layout).nodes.get_mut(&server).unwrap().incarnation.0 += 1;
        self.servers[server.0] = add_server(&mut self.world, &self.network, &self.layout, server, self.settings);
        self.servers[server.0]
    }

    /// Starts a server on a second machine of the same name, which all others dial from now on. The first runs on.
    pub fn start_twin(&mut self, server: NodeId, disk: Image) -> NodeId {
        let (catalog, settings) = (Catalog::first(self.network.clone(), self.layout.clone()), self.settings);
        let boot = move |io: &mut dyn Io| LogServer::new(io, catalog.clone(), server, settings);
        let twin = self.world.add_at(World::twin(server), "twin", boot);
        self.servers[server.0] = twin;
        self.servers.iter().chain([&self.client]).for_each(|&dialer| self.world.point(dialer, twin));
        self.restart_on(twin, Some(disk));
        twin
    }

    /// Gives the latest layout to the client or to a server that is running. A server that restarts has its first again.
    pub fn tell_of_moves(&mut self, machine: NodeId) {
        let addresses = self.layout.addresses();
        if machine == self.client {
            let tell = |io: &mut dyn Io| addresses.iter().for_each(|(node, address)| io.set_address(node, address));
            self.world.with(machine, |_: &mut TestClient, io| tell(io));
        } else if self.world.is_running(machine)
            && self.world.with(machine, |server: &mut LogServer, io| server.follow(io, &self.layout)).is_err()
        {
            self.world.restart(machine);
        }
    }

    /// Whether a server is up, and every one of its logs has caught up.
    pub fn has_recovered(world: &World, server: NodeId) -> bool {
        world.try_role::<LogServer>(server).is_some_and(|server| !server.is_recovering())
    }

    /// Waits until every server has recovered, and every replica's stream has a new cut and every acknowledged write.
    #[track_caller]
    pub fn settle(&mut self) {
        self.world.run_until(|world| self.servers.iter().all(|&server| Self::has_recovered(world, server)));
        let before = self.client().cut_follower.latest();
        self.until(|client| client.readers.iter().all(|reader| reader.cut > before));
        self.until(|client| {
            client.readers.iter().all(|reader| match reader.log {
                Publisher::Source(source) => client.checker.is_all_in(source, &reader.rows),
                _ => true,
            })
        });
    }
}

fn add_server(
    world: &mut World,
    network: &Arc<Network>,
    layout: &Arc<Layout>,
    id: NodeId,
    settings: Settings,
) -> NodeId {
    let (network, layout, incarnation) = (network.clone(), layout.clone(), layout.node(id).incarnation);
    let catalog = Catalog::first(network, layout);
    let known = catalog.clone();
    let boot = move |io: &mut dyn Io| {
        let server = LogServer::new(io, known.clone(), id, settings);
        NOTE_AFTER_START.set(io.note());
        server
    };
    let machine = world.add_at(World::machine(id, incarnation), &format!("log-{}.{}", id.0, incarnation.0), boot);
    world.on_bad_file(machine, move |io| Salvage::new(io, catalog.clone(), id));
    machine
}

/// Rows of one number each.
pub fn rows(numbers: impl IntoIterator<Item = i64>) -> Changes {
    let mut rows = ChangesBuilder::default();
    numbers.into_iter().for_each(|number| rows.push_values(Sign::Insert, [Value::Number(number)]));
    rows.finish()
}

/// Bytes that take as much room in a snapshot as anywhere else, since they cannot be compressed.
pub fn noise(seed: u64, bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    fastrand::Rng::with_seed(seed).fill(&mut noise);
    noise
}

/// One row of about so many bytes.
pub fn padding(number: i64, bytes: usize) -> Changes {
    let mut rows = ChangesBuilder::default();
    rows.push_values(Sign::Insert, [Value::Number(number), Value::Symbol(&noise(number as u64, bytes))]);
    rows.finish()
}

pub fn idempotency_key(producer: &str, seq: u64) -> Option<IdempotencyKey> {
    Some(IdempotencyKey { producer: producer.to_owned(), seq })
}

/// Asks for one page of [`SOURCE`], however large.
pub fn read_after(position: u64, limit: usize) -> Request {
    Request::Read { source: SOURCE, from: PageToken::after(Position(position)), limit, bytes: usize::MAX }
}

/// The transactions of such a page.
pub fn transactions(reply: Reply) -> Vec<Transaction> {
    let Reply::Page(page) = reply else { panic!("{reply:?} is no page") };
    let (mut rest, mut transactions) = (&page.bytes[..], Vec::new());
    while !rest.is_empty() {
        let transaction;
        (transaction, rest) = postcard::take_from_bytes(rest).unwrap();
        transactions.push(transaction);
    }
    transactions
}
