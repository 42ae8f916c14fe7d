//! Stories of a program's copy or a query that is rebuilt at a bad moment, which one seed in ten thousand would tell.

use std::{sync::Arc, time::Duration};

use cutwater_api::ErrorCode;
use cutwater_gateway::{Reply, Request, WatchStart};
use cutwater_program::ProgramNode;
use cutwater_protocol::{Position, log::NodeStatus, report::Progress, watch::PieceKind};
use cutwater_rows::Sign;
use cutwater_runtime::{NodeId, simulated::World};
use cutwater_topology::{Catalog, Network, Placement, ProgramId, Publisher, SourceId, StageOptions};
use fastrand::Rng;

use crate::{
    cluster::Cluster,
    failures::{
        TRIGGER,
        tests::{await_failures, write},
    },
    random_network::{COLUMNS, Program, RandomNetwork, View},
    restarts::{ask, first_event, rows, status, watch},
    scenario::fail_on_timeout,
    transport::{attempt, code},
};

const RETENTION: Duration = Duration::from_secs(5);
const MOMENT: Duration = Duration::from_millis(100);
/// A row that makes a large step by itself.
const ROW: [&str; 3] = ["a row", "that is longer than", "the smallest step"];

/// Two copies of a program that passes its input on to a view, in small steps. Gives the workers of the first too.
pub(crate) fn start(workers: u32) -> (Cluster, Vec<NodeId>) {
    let rules = format!(".decl l, e{COLUMNS} .input l .output e e(t, a, b) :- l(t, a, b).");
    let programs = vec![Program { rules, workers, inputs: vec![vec![(0, 0)]], runs_away: true }];
    let views = vec![View { from: vec![(1, 0)], public: true }];
    let spec = RandomNetwork { sources: 1, programs, views, ..RandomNetwork::default() };
    let placement = Placement { log_servers: Some(6), ..Placement::default() };
    let cluster = Cluster::new(World::new(0), spec, &placement, RETENTION);
    let nodes = cluster.layout.copies(Publisher::Program(ProgramId(0)));
    cluster.program_mode.set(Some(true));
    nodes.iter().for_each(|&node| cluster.world().restart(node));
    let first = cluster.layout.group(nodes[0]);
    fail_on_timeout(&cluster, "the story does not end");
    (cluster, first)
}

fn rebuild(cluster: &Cluster, node: NodeId) {
    cluster.world().kill(node);
    cluster.world().disk(node).wipe();
    cluster.start(node);
}

/// The copy has passed over the gap's first cut, and is still busy with an earlier one when it hears that the gap is forgotten.
#[test]
fn a_copy_that_was_about_to_enter_a_forgotten_gap_misses_no_row() {
    stall_until_a_gap_is_forgotten(true);
}

#[test]
fn a_copy_that_loads_until_a_gap_is_forgotten_misses_no_row() {
    stall_until_a_gap_is_forgotten(false);
}

fn stall_until_a_gap_is_forgotten(has_loaded: bool) {
    let (cluster, first) = &start(1);
    let (slow, stall) = (first[0], 8 * RETENTION);
    cluster.block_on(async {
        let text = ".decl answer(a: symbol) .output answer answer(a) :- v0(_, a, _).".into();
        ask(cluster, Request::register(&cluster.network, "ada".into(), "q".into(), text).unwrap()).await;
        if has_loaded {
            cluster.sleep(RETENTION).await;
        }
        write(cluster, Sign::Insert, &[ROW]).await;
        cluster.sleep(if has_loaded { 3 * MOMENT } else { RETENTION }).await;
        write(cluster, Sign::Insert, &[TRIGGER, ["the", "gap's", "first cut"]]).await;
        await_failures(cluster, 1).await;

        rebuild(cluster, slow);
        if has_loaded {
            // A copy takes in no cut while it loads. So it is the job after its load that stalls, which is that of the row.
            cluster.world().delay_jobs(slow, 10 * MOMENT);
            cluster.sleep(5 * MOMENT).await;
        }
        cluster.world().delay_jobs(slow, stall);
        cluster.sleep(10 * MOMENT).await;
        cluster.world().delay_jobs(slow, Duration::ZERO);
        cluster.world().pause(slow);
        let stalled_until = cluster.now() + stall;

        write(cluster, Sign::Delete, &[TRIGGER]).await;
        await_failures(cluster, 0).await;
        let end = status(cluster).await.cut;
        while status(cluster).await.floor <= end {
            cluster.sleep(MOMENT).await;
        }
        // A new leader tells every copy of its gaps.
        cluster.replicas(Publisher::Cuts).into_iter().for_each(|replica| cluster.world().restart(replica));
        cluster.world().resume(slow);
        cluster.sleep_until(stalled_until + RETENTION).await;

        let others = cluster.layout.copies(Publisher::Program(ProgramId(0))).into_iter().filter(|&node| node != slow);
        others.for_each(|node| cluster.world().kill(node));
        write(cluster, Sign::Insert, &[["one", "more", "row"]]).await;
        let at_least = vec![(SourceId(0), Position(4))];
        assert_eq!(rows(first_event(cluster, "ada", WatchStart::Answer { at_least }).await.1).len(), 3);
    });
    let has_noticed =
        cluster.world().role::<ProgramNode>(slow).fell_behind().is_some_and(|why| why.contains("was about to enter"));
    assert!(has_noticed || !has_loaded, "the story no longer comes to its point");
}

/// It still gets the cuts, from its input. If it took them all for the gap's, it would lack the diffs that the other has served.
#[test]
fn a_copy_that_hears_late_of_the_end_of_its_gap_ends_it_at_the_same_cut() {
    let (cluster, _) = &start(1);
    let [other, late] = cluster.layout.copies(Publisher::Program(ProgramId(0)))[..] else { panic!("two copies") };
    cluster.block_on(async {
        let text = ".decl answer(a: symbol) .output answer answer(a) :- v0(_, a, _).".into();
        ask(cluster, Request::register(&cluster.network, "ada".into(), "q".into(), text).unwrap()).await;
        write(cluster, Sign::Insert, &[TRIGGER]).await;
        await_failures(cluster, 1).await;
        cluster.sleep(10 * MOMENT).await;

        cluster.replicas(Publisher::Cuts).into_iter().for_each(|replica| cluster.world().block(replica, late));
        write(cluster, Sign::Delete, &[TRIGGER]).await;
        let at_least = vec![(SourceId(0), Position(2))];
        let (served, _) = first_event(cluster, "ada", WatchStart::Answer { at_least }).await;
        write(cluster, Sign::Insert, &[ROW]).await;
        cluster.sleep(5 * MOMENT).await;
        cluster.world().heal();
        cluster.sleep(5 * MOMENT).await;

        cluster.world().kill(other);
        let is_evaluator = |&node: &NodeId| cluster.node(node).kind.shards().is_some();
        cluster.nodes().into_iter().filter(is_evaluator).for_each(|node| rebuild(cluster, node));
        let (_, event) = first_event(cluster, "ada", WatchStart::After(served.cursor.parse().unwrap())).await;
        assert_eq!((event[0].kind, rows(event).len()), (PieceKind::Diff, 1));
    });
}

/// It hears late that it has been replaced: after each of its steps with a later cut in turn.
#[test]
fn a_replaced_worker_leaves_its_stream_fit_for_its_group_to_start_again() {
    let mut has_more_steps = true;
    for steps in 0.. {
        let (cluster, first) = &start(2);
        let (worker, peer) = (first[0], first[1]);
        cluster.block_on(async {
            cluster.sleep(2 * RETENTION).await;
            let catalog = replaced(cluster).await;
            let tell = |node| cluster.world().with(node, |it: &mut ProgramNode, io| catalog.configure(it, io)).unwrap();
            cluster.sleep(10 * MOMENT).await;
            cluster.world().pause(worker);
            write(cluster, Sign::Insert, &["ada", "bob", "cy", "dee"].map(|tenant| [tenant, ROW[1], ROW[2]])).await;
            cluster.sleep(MOMENT).await;
            tell(peer);

            cluster.world().resume(worker);
            let end = cluster.now() + MOMENT / 2;
            let turns = std::iter::from_fn(|| cluster.world().step(end));
            has_more_steps = turns.filter(|&node| node == worker).nth(steps).is_some();
            tell(worker);

            // The floor rises a little, and the worker passes over its stream again for the sake of its peer.
            cluster.sleep(RETENTION / 4).await;
            rebuild(cluster, peer);
            cluster.sleep(5 * MOMENT).await;
            tell(peer);
            cluster.sleep(RETENTION / 4).await;
            let has_finished =
                |it: &NodeStatus| it.report.progress.is_some_and(|it| it.needs == Progress::NEEDS_NOTHING);
            let nodes = status(cluster).await.nodes;
            assert!(first.iter().all(|node| nodes[node].as_ref().is_some_and(has_finished)));
        });
        if !has_more_steps {
            break;
        }
    }
}

/// A catalog in which the program is replaced at the latest cut. Only those hear of it who are told.
async fn replaced(cluster: &Cluster) -> Arc<Catalog> {
    let Reply::Tip(tip) = ask(cluster, Request::Tip).await else { panic!("no tip") };
    let mut next = RandomNetwork::clone(&cluster.spec);
    next.programs[0].runs_away = false;
    let (network, at) = (Network::check(&next.definition()).unwrap(), (tip.epoch, tip.cut));
    let options = StageOptions { breaks_queries: false, drops_facts: true, timeout: Duration::MAX };
    Arc::new(cluster.catalog().stage(&network, at, options).unwrap().commit().record_cut(at))
}

/// How many rows a query has grown by, each with most of a quota of work, before it is rebuilt.
const DEAR_ROWS: u64 = 60;

/// Has a query grow slowly over the program's view, and expects its answer after `rebuild`, which makes so many writes.
fn grow_slowly_and(writes: u64, rebuild: impl AsyncFnOnce(&Cluster, &[NodeId])) {
    let rules = format!(".decl l, e{COLUMNS} .input l .output e e(t, a, b) :- l(t, a, b).");
    let programs = vec![Program { rules, workers: 1, inputs: vec![vec![(0, 0)]], runs_away: true }];
    let views = vec![View { from: vec![(1, 0)], public: true }];
    let spec = RandomNetwork { sources: 1, programs, views, ..RandomNetwork::default() };
    let mut network = Network::check(&spec.definition()).unwrap();
    network.quotas.default.work = 100_000;
    let cluster = &Cluster::of(World::new(0), network, spec, &Placement::default(), RETENTION);
    cluster.block_on(async {
        let text = ".decl answer(a: symbol) .output answer
            answer(a) :- v0(_, a, b), x = range(strlen(b), 4000), x * (x + strlen(a)) = strlen(b).";
        ask(cluster, Request::register(&cluster.network, "ada".into(), "q".into(), text.into()).unwrap()).await;
        let answer = async |position| {
            fail_on_timeout(cluster, "there is no answer");
            let at_least = vec![(SourceId(0), Position(position))];
            rows(first_event(cluster, "ada", WatchStart::Answer { at_least }).await.1).len() as u64
        };
        for row in 1..=DEAR_ROWS {
            write(cluster, Sign::Insert, &[["ada", &row.to_string(), ""]]).await;
            assert_eq!(answer(row).await, row);
        }
        cluster.sleep(10 * MOMENT).await;
        let is_evaluator = |&node: &NodeId| cluster.node(node).kind.shards().is_some();
        rebuild(cluster, &Vec::from_iter(cluster.nodes().into_iter().filter(is_evaluator))).await;
        assert_eq!(answer(DEAR_ROWS + writes).await, DEAR_ROWS);
    });
}

/// From scratch it takes dozens of quotas, which its first trials do not have.
#[test]
fn a_query_that_grew_slowly_comes_back_after_a_cut_that_was_too_much_work() {
    grow_slowly_and(2, async |cluster, _| {
        let has_failed = async || {
            let request = watch("ada", WatchStart::Snapshot { at_least: Vec::new() });
            let reply = attempt(cluster, &mut Rng::with_seed(0), request).await;
            reply.is_some_and(|reply| code(&reply) == Some(ErrorCode::QueryFailed))
        };
        let storm = ["a", "b", "c", "d"].map(|name| ["ada", name, ""]);
        for (sign, is_to_fail) in [(Sign::Insert, true), (Sign::Delete, false)] {
            fail_on_timeout(cluster, "the query does not fail, or does not come back");
            write(cluster, sign, &storm).await;
            while has_failed().await != is_to_fail {
                cluster.sleep(MOMENT).await;
            }
        }
    });
}

#[test]
fn a_query_that_grew_slowly_outlives_a_start_within_a_gap() {
    grow_slowly_and(2, async |cluster, evaluators| {
        write(cluster, Sign::Insert, &[TRIGGER]).await;
        await_failures(cluster, 1).await;
        cluster.sleep(3 * RETENTION).await;
        evaluators.iter().for_each(|&node| cluster.world().restart(node));
        cluster.sleep(RETENTION).await;
        write(cluster, Sign::Delete, &[TRIGGER]).await;
    });
}
