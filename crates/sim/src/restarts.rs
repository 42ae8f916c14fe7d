//! Restarts each role with a whole retention of history behind it, and minutes of that.
//!
//! The seeds' histories are replayed in an instant. Here a replay takes long enough for a node to act on half of it.
//! Only with the feature `cramped` is a gateway's replay of the cuts that long too.

use std::{sync::Arc, time::Duration};

use cutwater_datalog::reference::owned;
use cutwater_gateway::{EventHeader, Reply, Request, Watch, WatchStart};
use cutwater_plan::Constant;
use cutwater_protocol::{
    Position,
    log::{IdempotencyKey, NodeStatus, Status, Transaction},
    watch::{Piece, PieceKind, RowRun},
};
use cutwater_rows::Sign;
use cutwater_runtime::{
    NodeId,
    simulated::{Latencies, World},
};
use cutwater_topology::{NodeKind, Placement, Publisher, SourceId};
use fastrand::Rng;

use crate::{
    cluster::{Cluster, join_all, task},
    random_network::{COLUMNS, Program, RandomNetwork, View},
    transport::{Exchange, back_off, is_inconclusive, retry},
    writer::encode,
};

const RETENTION: Duration = Duration::from_secs(120);
const WRITE_INTERVAL: Duration = Duration::from_millis(20);
/// A link now and then stalls, so one stream may be half replayed while others are whole.
pub(crate) const STALLING: Latencies =
    Latencies { hiccups: 0.05, hiccup: Duration::from_millis(100)..Duration::from_millis(500), ..Latencies::CALM };
const SOURCE: SourceId = SourceId(0);

/// The one row of the view says how many writes there have been, and so does each tenant's answer.
const LIGHT: &str = "answer(a) :- v0(_, a, _).";
/// Within the quota of work at each cut, and hundreds of times that in a replay.
const HEAVY: &str = "answer(a) :- v0(_, a, _), n = range(0, 300 * strlen(a) / strlen(a)), n * n = 1.";

#[test]
fn a_restart_with_a_whole_retention_behind_it_costs_no_query_and_no_cursor() {
    for mode in [(1, false), (1, true), (2, false), (2, true)] {
        restart_with(mode);
    }
}

/// Its replica of the registry then tells the evaluators of an earlier floor than the programs have heard of.
#[test]
fn no_node_ends_after_a_restart_of_all_though_a_log_server_stopped_a_moment_earlier() {
    restart_all_as_the_floor_rises(async |cluster, evaluator| {
        cluster.world().kill(cluster.layout.copies_for(evaluator, Publisher::Registry)[0]);
        cluster.sleep(Duration::from_millis(1900)).await;
        cluster.nodes().into_iter().for_each(|node| cluster.world().restart(node));
        cluster.world().restart_empty(evaluator);
    });
}

/// It has chosen its first cut, and the floor passes that before it has reached the programs.
#[test]
fn nor_though_an_evaluator_stalls_as_it_starts() {
    restart_all_as_the_floor_rises(async |cluster, evaluator| {
        cluster.nodes().into_iter().for_each(|node| cluster.world().restart(node));
        let is_program = |node: &NodeId| matches!(cluster.node(*node).kind, NodeKind::Program { .. });
        cluster.nodes().into_iter().filter(is_program).for_each(|node| cluster.world().kill(node));
        cluster.sleep(Duration::from_millis(500)).await;
        cluster.world().pause(evaluator);
        cluster.nodes().into_iter().filter(is_program).for_each(|node| cluster.world().start(node));
        cluster.sleep(Duration::from_secs(8)).await;
        cluster.world().resume(evaluator);
    });
}

fn restart_all_as_the_floor_rises(restart: impl AsyncFn(&Cluster, NodeId)) {
    let (cluster, rng) = (&start(0, 1, Duration::from_secs(1)), &mut Rng::with_seed(0));
    let evaluator = cluster.nodes().into_iter().find(|&node| cluster.node(node).kind.shards().is_some()).unwrap();
    cluster.limit.set((20 * RETENTION, "a node does not catch up"));
    cluster.block_on(async {
        let text = format!(".decl answer(a: symbol) .output answer {LIGHT}");
        ask(cluster, Request::register(&cluster.network, "t".into(), "q".into(), text).unwrap()).await;
        for seq in 1..200 {
            write(cluster, seq).await;
            answer(cluster, "t").await;
            cluster.sleep(Duration::from_millis(rng.u64(1000..2000))).await;
            assert_eq!(cluster.world().fatal_errors(), [], "after {seq} writes");
            if seq % 5 == 0 {
                restart(cluster, evaluator).await;
            }
        }
    });
}

fn start(seed: u64, workers: u32, retention: Duration) -> Cluster {
    let rules = format!(".decl l, e{COLUMNS} .input l .output e e(t, a, b) :- l(t, a, b).");
    let programs = vec![Program { rules, workers, inputs: vec![vec![(0, 0)]], runs_away: false }];
    let spec = RandomNetwork {
        sources: 1,
        programs,
        views: vec![View { from: vec![(1, 0)], public: true }],
        ..RandomNetwork::default()
    };
    let placement = Placement { shards: Some(1), ..Placement::default() };
    Cluster::new(World::new(seed), spec, &placement, retention)
}

fn restart_with((workers, has_small_steps): (u32, bool)) {
    let cluster = &start(13, workers, RETENTION);
    cluster.program_mode.set(Some(has_small_steps));
    cluster.replay_steps.set(0);
    cluster.limit.set((5 * RETENTION, "a node does not catch up"));
    cluster.block_on(async {
        for (tenant, rules) in [("heavy", HEAVY), ("busy", LIGHT), ("late", LIGHT)] {
            let text = format!(".decl answer(a: symbol) .output answer {rules}");
            ask(cluster, Request::register(&cluster.network, tenant.into(), "q".into(), text).unwrap()).await;
        }
        join_all([task(keep_writing(cluster)), task(keep_acknowledging(cluster)), task(restart_each(cluster))]).await;
    });
}

async fn restart_each(cluster: &Cluster) {
    // The acknowledgement comes a whole retention after its cursor, so a replay passes the cursor long before it.
    cluster.sleep(RETENTION / 10).await;
    let cursor = answer(cluster, "late").await;
    cluster.sleep(RETENTION - Duration::from_secs(3)).await;
    acknowledge(cluster, "late", &cursor).await;
    while status(cluster).await.floor <= cursor.cut.next() {
        cluster.sleep(Duration::from_secs(1)).await;
    }

    // Gateways start again and again while the evaluators replay, and are asked at once.
    let is_evaluator = |node: &NodeId| matches!(cluster.layout.node(*node).kind, NodeKind::Query { .. });
    cluster.nodes().into_iter().filter(is_evaluator).for_each(|node| cluster.world().restart(node));
    cluster.world().set_latencies(STALLING);
    for &gateway in cluster.gateways().iter().cycle().take(20) {
        cluster.world().restart(gateway);
        let reply = Exchange::at(cluster, gateway, watch("late", WatchStart::Acked))
            .next(cluster.now() + Duration::from_secs(2))
            .await;
        assert!(reply.iter().all(|reply| matches!(reply, Reply::Opened(_)) || is_inconclusive(reply)), "{reply:?}");
    }
    cluster.world().set_latencies(Latencies::CALM);

    for nodes in cluster.nodes().into_iter().map(|node| vec![node]).chain([cluster.nodes()]) {
        nodes.iter().for_each(|&node| cluster.world().restart(node));
        let (event_header, event) = first_event(cluster, "late", WatchStart::Acked).await;
        assert_eq!(event[0].kind, PieceKind::Merged);
        assert_eq!(rows(event), [(Sign::Insert, count(&event_header)), (Sign::Delete, count(&cursor))]);

        let cut = status(cluster).await.cut;
        let has_passed = |node: &NodeStatus| node.report.progress.is_some_and(|progress| progress.needs > cut);
        while !status(cluster).await.nodes.values().all(|node| node.as_ref().is_some_and(has_passed)) {
            cluster.sleep(Duration::from_millis(500)).await;
        }
        answer(cluster, "heavy").await;
    }
    cluster.closing.set(true);
}

async fn keep_writing(cluster: &Cluster) {
    for seq in (1..).take_while(|_| !cluster.closing.get()) {
        write(cluster, seq).await;
        cluster.sleep(WRITE_INTERVAL).await;
    }
}

async fn write(cluster: &Cluster, seq: u64) {
    let row = |sign, count: u64| encode(sign, &[(0, vec![Constant::Symbol(count.to_string().into()); 3])], [0, 1]);
    let idempotency_key = Some(IdempotencyKey { producer: "writer".into(), seq });
    let (deletes, inserts) = (row(Sign::Delete, seq - 1), row(Sign::Insert, seq));
    let transaction = Transaction { idempotency_key, deletes, inserts, ..Transaction::default() };
    ask(cluster, Request::Write { source: SOURCE, batch: transaction.into() }).await;
}

/// This gives the registry a long history of its own.
async fn keep_acknowledging(cluster: &Cluster) {
    cluster.sleep(Duration::from_secs(10)).await;
    while !cluster.closing.get() {
        acknowledge(cluster, "busy", &*answer(cluster, "busy").await).await;
        cluster.sleep(Duration::from_millis(20)).await;
    }
}

/// Reads a tenant's answer, and checks it.
async fn answer(cluster: &Cluster, tenant: &str) -> Arc<EventHeader> {
    let (event_header, event) =
        first_event(cluster, tenant, WatchStart::Answer { at_least: vec![(SOURCE, Position(1))] }).await;
    assert_eq!(rows(event), [(Sign::Insert, count(&event_header))]);
    event_header
}

pub(crate) async fn first_event(cluster: &Cluster, tenant: &str, begin: WatchStart) -> (Arc<EventHeader>, Vec<Piece>) {
    first_event_of(cluster, watch(tenant, begin)).await
}

pub(crate) async fn first_event_of(cluster: &Cluster, watch: Request) -> (Arc<EventHeader>, Vec<Piece>) {
    let mut rng = Rng::with_seed(cluster.now().as_nanos() as u64);
    loop {
        let exchange = Exchange::open(cluster, &mut rng, watch.clone());
        let mut event = Vec::new();
        loop {
            match exchange.next(Duration::MAX).await.expect("no deadline") {
                Reply::Opened(_) => {}
                Reply::Piece(event_header, piece) => {
                    let is_whole = piece.last;
                    event.push(piece);
                    if is_whole {
                        return (event_header, event);
                    }
                }
                reply => break assert!(is_inconclusive(&reply), "{watch:?} gets {reply:?}"),
            }
        }
        back_off(cluster, &mut rng).await;
    }
}

pub(crate) fn watch(tenant: &str, begin: WatchStart) -> Request {
    Request::Watch(Watch {
        tenant: tenant.into(),
        queries: vec!["q".into()],
        begin,
        progress: Duration::MAX,
        window: 1 << 20,
        stale_ok: false,
        notices: false,
        partial_ok: false,
        replay: cutwater_gateway::Replay::No,
    })
}

async fn acknowledge(cluster: &Cluster, tenant: &str, at: &EventHeader) {
    let cursor = at.cursor.parse().expect("an event's id is a cursor");
    ask(cluster, Request::Acknowledge { tenant: tenant.into(), queries: vec!["q".into()], cursor }).await;
}

pub(crate) async fn status(cluster: &Cluster) -> Status {
    let Reply::Status(status) = ask(cluster, Request::Status).await else { panic!("no status") };
    *status
}

pub(crate) async fn ask(cluster: &Cluster, request: Request) -> Reply {
    let (reply, _) = retry(cluster, &mut Rng::with_seed(cluster.now().as_nanos() as u64), request).await;
    assert!(!matches!(reply, Reply::Refused(_)), "{reply:?}");
    reply
}

/// The row that is in the answers at a cut.
fn count(at: &EventHeader) -> Vec<Constant> {
    vec![Constant::Symbol(at.vector.position(SOURCE).0.to_string().into())]
}

pub(crate) fn rows(event: Vec<Piece>) -> Vec<(Sign, Vec<Constant>)> {
    let lists = RowRun::join(event);
    lists.iter().flat_map(|(_, sign, rows)| rows.iter().map(|(_, row)| (*sign, owned(row)))).collect()
}
