//! Stories of cursors that two queries share: through a failed program's gap, restarts, and a trimmed history.

use std::{sync::Arc, time::Duration};

use cutwater_api::ErrorCode;
use cutwater_gateway::{EventHeader, Reply, Request, Watch, WatchStart};
use cutwater_protocol::watch::{Piece, PieceKind, RowRun};
use cutwater_rows::{Changes, Sign};
use cutwater_runtime::{NodeId, simulated::World};
use cutwater_topology::{Network, NodeKind, Placement, SourceId};
use fastrand::Rng;
use test_case::test_case;

use crate::{
    cluster::Cluster,
    failures::{
        TRIGGER,
        tests::{await_failures, write, write_to},
    },
    random_network::{COLUMNS, Program, RandomNetwork, View},
    restarts::{ask, status},
    scenario::fail_on_timeout,
    transport::{Exchange, code, retry},
};

const RETENTION: Duration = Duration::from_secs(3);
const ROOM: u64 = 1 << 20;
const ROOM_FOR_ONE: u64 = 100;
const TENANT: &str = "ada";
/// The first reads the program that can fail, and the second its source.
const QUERIES: [&str; 2] = ["waits", "goes-on"];

/// Runs a story in a cluster whose queries have one row each. It is given the header of the last cut before a failure,
/// at which the first query is acknowledged.
fn tell(saved_answers: u64, story: impl AsyncFnOnce(&Cluster, Arc<EventHeader>)) {
    tell_among(0, &QUERIES[..1], [saved_answers, ROOM], story);
}

/// The same with these queries acknowledged, and so many older ones that read the source. `room` is the tenant's and the logs'.
fn tell_among(older: usize, acked: &[&str], room: [u64; 2], story: impl AsyncFnOnce(&Cluster, Arc<EventHeader>)) {
    let (mut network, spec) = with_one_program();
    [network.quotas.default.saved_answers, network.limits.log_saved_answers] = room;
    let cluster = &Cluster::of(World::new(0), network, spec, &Placement::default(), RETENTION);
    cluster.block_on(async {
        for name in 0..older {
            register_one(cluster, &name.to_string(), 1).await;
        }
        register(cluster).await;
        write(cluster, Sign::Insert, &[["an", "old", "row"]]).await;
        cluster.sleep(RETENTION).await;
        let (before, _) = first_event(cluster, &QUERIES, WatchStart::Answer { at_least: Vec::new() }).await;
        for &query in acked {
            assert_eq!(acknowledge(cluster, &[query], &before).await, Reply::Done);
        }
        write(cluster, Sign::Insert, &[TRIGGER]).await;
        await_failures(cluster, 1).await;
        story(cluster, before).await;
    });
}

fn with_one_program() -> (Network, RandomNetwork) {
    let rules = format!(".decl l, e{COLUMNS} .input l .output e e(t, a, b) :- l(t, a, b).");
    let programs = vec![Program { rules, workers: 1, inputs: vec![vec![(0, 0)]], runs_away: true }];
    let views = Vec::from([1, 0].map(|producer| View { from: vec![(producer, 0)], public: true }));
    let spec = RandomNetwork { sources: 1, programs, views, ..RandomNetwork::default() };
    (Network::check(&spec.definition()).unwrap(), spec)
}

#[test_case(World::restart; "with disks")]
#[test_case(World::restart_empty; "without disks")]
fn a_cursor_before_a_gap_outlasts_the_retention_and_a_restart_of_every_reader(restart: fn(&mut World, NodeId)) {
    tell(ROOM, async |cluster, before| {
        for row in ["1", "2"] {
            write(cluster, Sign::Insert, &[["new", "row", row]]).await;
            cluster.sleep(4 * RETENTION).await;
            assert!(status(cluster).await.floor > before.cut.next());
            let reads = |&node: &_| matches!(cluster.node(node).kind, NodeKind::Query { .. } | NodeKind::Gateway);
            cluster.nodes().into_iter().filter(reads).for_each(|node| restart(&mut cluster.world(), node));
        }
        write(cluster, Sign::Delete, &[["an", "old", "row"], TRIGGER]).await;
        let (_, pieces) = first_event(cluster, &QUERIES, WatchStart::After(before.cursor.parse().unwrap())).await;
        assert_eq!(pieces[0].kind, PieceKind::Merged);
        let lists = RowRun::join(pieces).into_iter().map(|(query, sign, rows)| (query, sign, rows.iter().count()));
        let expected = [0, 1].map(|query| [(query, Sign::Insert, 2), (query, Sign::Delete, 1)]).concat();
        assert_eq!(Vec::from_iter(lists), expected);

        // Nor does it last for ever.
        cluster.sleep(4 * RETENTION).await;
        let again = watch(&QUERIES, WatchStart::After(before.cursor.parse().unwrap()));
        assert_eq!(code(&retry(cluster, &mut Rng::with_seed(0), again).await.0), Some(ErrorCode::CursorGone));
    });
}

fn evaluators(cluster: &Cluster) -> Vec<NodeId> {
    cluster.nodes().into_iter().filter(|&node| matches!(cluster.node(node).kind, NodeKind::Query { .. })).collect()
}

/// Bug 580. The logs have room for the answer of one wait, and no failure is as old as the retention when the disks are lost.
#[test_case(0; "at the first failure")]
#[test_case(1; "after one that is long over")]
fn a_cursor_that_waits_outlasts_both_disks_though_the_floor_passes_it_during_the_rebuild(earlier_failures: usize) {
    let ((mut network, spec), lag) = (with_one_program(), Duration::from_secs(10));
    (network.limits.tenant_lag, network.limits.log_saved_answers) = (lag, ROOM_FOR_ONE);
    network.quotas.default.work = 10_000_000;
    let retention = 6 * lag;
    let cluster = &Cluster::of(World::new(0), network, spec, &Placement::default(), retention);
    cluster.limit.set((3 * retention, "the story does not begin"));
    cluster.block_on(async {
        // That is too much work to be loaded without a job.
        let body = "v0(t, a, b), n = range(0, 100000 * strlen(t)), n * n = 1";
        let text = format!(".decl answer{COLUMNS} .output answer answer(t, a, b) :- {body}.");
        ask(cluster, Request::register(&cluster.network, TENANT.into(), QUERIES[0].into(), text).unwrap()).await;
        write(cluster, Sign::Insert, &[["an", "old", "row"]]).await;
        cluster.sleep(retention * 3 / 2).await;
        for (sign, failures, lasts) in [(Sign::Insert, 1, lag / 2), (Sign::Delete, 0, 2 * lag)].repeat(earlier_failures)
        {
            fail_on_timeout(cluster, "a write is not taken");
            write(cluster, sign, &[TRIGGER]).await;
            await_failures(cluster, failures).await;
            cluster.sleep(lasts).await;
        }
        let (before, _) = first_event(cluster, &QUERIES[..1], WatchStart::Answer { at_least: Vec::new() }).await;
        write(cluster, Sign::Insert, &[TRIGGER]).await;
        await_failures(cluster, 1).await;
        cluster.limit.set((cluster.now() + 5 * retention, "the story does not end"));
        cluster.sleep(lag / 2).await;

        for copy in evaluators(cluster) {
            cluster.world().delay_jobs(copy, 2 * retention);
            cluster.world().restart_empty(copy);
        }
        cluster.sleep(retention * 3 / 2).await;
        assert!(status(cluster).await.floor > before.cut.next());
        evaluators(cluster).into_iter().for_each(|copy| cluster.world().delay_jobs(copy, Duration::ZERO));
        cluster.sleep(retention).await;
        write(cluster, Sign::Insert, &[["a", "new", "row"]]).await;
        write(cluster, Sign::Delete, &[["an", "old", "row"], TRIGGER]).await;
        let (_, pieces) = first_event(cluster, &QUERIES[..1], WatchStart::After(before.cursor.parse().unwrap())).await;
        assert_eq!(pieces[0].kind, PieceKind::Merged);
        let lists = RowRun::join(pieces).into_iter().map(|(_, sign, rows)| (sign, rows.iter().count()));
        assert_eq!(Vec::from_iter(lists), [(Sign::Insert, 1), (Sign::Delete, 1)]);
    });
}

/// One copy is enough.
#[test_case(World::restart; "with disks")]
#[test_case(World::restart_empty; "without disks")]
fn without_room_for_gap_answers_a_cursor_lasts_while_the_evaluators_do(restart: fn(&mut World, NodeId)) {
    tell(0, async |cluster, before| {
        write(cluster, Sign::Insert, &[["a", "new", "row"]]).await;
        cluster.sleep(4 * RETENTION).await;
        assert!(status(cluster).await.floor > before.cut.next());
        let is_first = |&node: &_| matches!(cluster.node(node).kind, NodeKind::Query { copy: 0, .. });
        cluster.nodes().into_iter().filter(is_first).for_each(|node| restart(&mut cluster.world(), node));
        cluster.sleep(RETENTION).await;
        let cursor = WatchStart::After(before.cursor.parse().unwrap());
        write(cluster, Sign::Delete, &[TRIGGER]).await;
        assert_eq!(first_event(cluster, &QUERIES, cursor).await.1[0].kind, PieceKind::Merged);
    });
}

/// Waits beyond the retention, restarts every evaluator without its disk, and mends the program.
async fn outlast_both_copies(cluster: &Cluster) {
    cluster.sleep(4 * RETENTION).await;
    evaluators(cluster).into_iter().for_each(|node| cluster.world().restart_empty(node));
    write(cluster, Sign::Delete, &[TRIGGER]).await;
}

#[test]
fn queries_that_go_on_take_no_room_from_the_gap_answer_of_one_that_waits() {
    tell_among(40, &[], [ROOM_FOR_ONE, ROOM], async |cluster, before| {
        outlast_both_copies(cluster).await;
        let cursor = WatchStart::After(before.cursor.parse().unwrap());
        assert_eq!(first_event(cluster, &QUERIES[..1], cursor).await.1[0].kind, PieceKind::Merged);
    });
}

#[test]
fn the_gap_answers_of_a_failure_that_is_over_take_no_room_from_those_of_the_next() {
    for room in [[ROOM_FOR_ONE, ROOM], [ROOM, ROOM_FOR_ONE]] {
        tell_among(0, &QUERIES[..1], room, async |cluster, _| {
            let before = fail_again(cluster).await;
            outlast_both_copies(cluster).await;
            assert_eq!(first_event(cluster, &QUERIES[..1], before).await.1[0].kind, PieceKind::Merged);
        });
    }
}

/// Mends the program, and has it fail at once. Returns the cursor in between.
async fn fail_again(cluster: &Cluster) -> WatchStart {
    cluster.sleep(RETENTION).await;
    write(cluster, Sign::Delete, &[TRIGGER]).await;
    await_failures(cluster, 0).await;
    let (between, _) = first_event(cluster, &QUERIES[..1], WatchStart::Acked).await;
    write(cluster, Sign::Insert, &[TRIGGER]).await;
    await_failures(cluster, 1).await;
    WatchStart::After(between.cursor.parse().unwrap())
}

/// Two programs that can fail, each with a source and a view of its own.
fn with_two_programs(saved_answers: u64, log_saved_answers: u64) -> Cluster {
    let program = |source| Program {
        rules: format!(".decl l, e{COLUMNS} .input l .output e e(t, a, b) :- l(t, a, b)."),
        workers: 1,
        inputs: vec![vec![(source, 0)]],
        runs_away: true,
    };
    let views = Vec::from([2, 3].map(|producer| View { from: vec![(producer, 0)], public: true }));
    let spec = RandomNetwork { sources: 2, programs: vec![program(0), program(1)], views, ..RandomNetwork::default() };
    let mut network = Network::check(&spec.definition()).unwrap();
    network.limits.log_saved_answers = log_saved_answers;
    network.quotas.default.saved_answers = saved_answers;
    Cluster::of(World::new(0), network, spec, &Placement::default(), RETENTION)
}

#[test]
fn the_gap_answers_of_overlapping_failures_take_no_room_from_each_other() {
    let cluster = &with_two_programs(2 * ROOM_FOR_ONE, ROOM);
    cluster.block_on(async {
        register(cluster).await;
        write(cluster, Sign::Insert, &[["an", "old", "row"]]).await;
        write_to(cluster, SourceId(1), Sign::Insert, &[TRIGGER]).await;
        await_failures(cluster, 1).await;
        cluster.sleep(RETENTION).await;
        let (before, _) = first_event(cluster, &QUERIES[..1], WatchStart::Answer { at_least: Vec::new() }).await;
        write(cluster, Sign::Insert, &[TRIGGER]).await;
        await_failures(cluster, 2).await;
        outlast_both_copies(cluster).await;
        let cursor = WatchStart::After(before.cursor.parse().unwrap());
        assert_eq!(first_event(cluster, &QUERIES[..1], cursor).await.1[0].kind, PieceKind::Merged);
    });
}

#[test]
fn gap_answers_are_dropped_while_an_earlier_gap_stays_open() {
    let cluster = &with_two_programs(3 * ROOM_FOR_ONE, 3 * ROOM_FOR_ONE);
    cluster.block_on(async {
        register(cluster).await;
        write_to(cluster, SourceId(1), Sign::Insert, &[TRIGGER]).await;
        await_failures(cluster, 1).await;
        for _ in 0..3 {
            for (sign, failures) in [(Sign::Insert, 2), (Sign::Delete, 1)] {
                write(cluster, sign, &[TRIGGER]).await;
                await_failures(cluster, failures).await;
                cluster.sleep(3 * RETENTION).await;
            }
        }
        let (before, _) = first_event(cluster, &QUERIES[..1], WatchStart::Answer { at_least: Vec::new() }).await;
        write(cluster, Sign::Insert, &[TRIGGER]).await;
        await_failures(cluster, 2).await;
        outlast_both_copies(cluster).await;
        let cursor = WatchStart::After(before.cursor.parse().unwrap());
        assert_eq!(first_event(cluster, &QUERIES[..1], cursor).await.1[0].kind, PieceKind::Merged);
    });
}

#[test]
fn beyond_the_quota_of_saved_answers_a_cursor_that_waits_expires_and_its_queries_live_on() {
    tell(0, async |cluster, before| {
        outlast_both_copies(cluster).await;
        let resume = watch(&QUERIES, WatchStart::After(before.cursor.parse().unwrap()));
        let (reply, _) = retry(cluster, &mut Rng::with_seed(0), resume).await;
        let Reply::Refused(refusal) = reply else { panic!("{reply:?}") };
        assert!(refusal.code == ErrorCode::CursorGone && refusal.detail.contains("`saved_answers`"), "{refusal:?}");
        let (_, snapshot) = first_event(cluster, &QUERIES, WatchStart::Snapshot { at_least: Vec::new() }).await;
        assert_eq!(snapshot[0].kind, PieceKind::Snapshot);
    });
}

#[test]
fn a_stale_answer_does_not_wait_for_a_gap_to_end() {
    tell(ROOM, async |cluster, _| {
        cluster.sleep(4 * RETENTION).await;
        let request = watch(&QUERIES, WatchStart::Answer { at_least: Vec::new() });
        let reply = Exchange::open(cluster, &mut Rng::with_seed(0), request).next(cluster.now() + RETENTION).await;
        assert_eq!(reply.as_ref().and_then(code), Some(ErrorCode::Unavailable));
    });
}

#[test]
fn an_acknowledgement_within_a_gap_is_refused_and_changes_nothing() {
    tell(ROOM, async |cluster, _| {
        cluster.sleep(RETENTION / 2).await;
        let (within, _) = first_event(cluster, &QUERIES[1..], WatchStart::Answer { at_least: Vec::new() }).await;
        assert_eq!(code(&acknowledge(cluster, &QUERIES, &within).await), Some(ErrorCode::CursorGone));
        assert_eq!(acknowledge(cluster, &QUERIES[1..], &within).await, Reply::Done);
        write(cluster, Sign::Delete, &[TRIGGER]).await;
        cluster.sleep(4 * RETENTION).await;
        assert_eq!(first_event(cluster, &QUERIES[..1], WatchStart::Acked).await.1[0].kind, PieceKind::Merged);
    });
}

#[test]
fn two_queries_resume_together_when_the_quota_of_history_has_trimmed_only_one() {
    let views = Vec::from([0, 1].map(|relation| View { from: vec![(0, relation)], public: true }));
    let spec = RandomNetwork { sources: 1, views, history: Some(1), ..RandomNetwork::default() };
    let cluster = &Cluster::new(World::new(0), spec, &Placement::default(), Duration::from_secs(600));
    fail_on_timeout(cluster, "a watch does not resume");
    cluster.block_on(async {
        register(cluster).await;
        cluster.sleep(RETENTION).await;
        let (before, _) = first_event(cluster, &QUERIES, WatchStart::Answer { at_least: Vec::new() }).await;
        assert_eq!(acknowledge(cluster, &QUERIES, &before).await, Reply::Done);
        write(cluster, Sign::Insert, &[["a", "new", "row"]]).await;
        cluster.sleep(2 * RETENTION).await;
        assert_eq!(first_event(cluster, &QUERIES, WatchStart::Acked).await.1[0].kind, PieceKind::Merged);
    });
}

#[test]
fn a_subscriber_that_returns_after_a_hundred_retentions_gets_one_exact_diff() {
    tell_among(0, &QUERIES, [ROOM; 2], async |cluster, before| {
        write(cluster, Sign::Delete, &[TRIGGER, ["an", "old", "row"]]).await;
        for turn in 0..100 {
            fail_on_timeout(cluster, "a write is not taken, or the subscriber gets no diff");
            let [last, next] = [turn - 1, turn].map(|turn: i32| turn.to_string());
            write(cluster, Sign::Delete, &[["a", "row", &last]]).await;
            write(cluster, Sign::Insert, &[["a", "row", &next]]).await;
            let reads = |&node: &_| matches!(cluster.node(node).kind, NodeKind::Query { .. } | NodeKind::Gateway);
            let readers = cluster.nodes().into_iter().filter(reads).filter(|_| turn % 30 == 9);
            readers.for_each(|node| cluster.world().restart_empty(node));
            cluster.sleep(RETENTION).await;
        }
        cluster.sleep(2 * RETENTION).await;
        let (_, pieces) = first_event(cluster, &QUERIES, WatchStart::After(before.cursor.parse().unwrap())).await;
        assert_eq!(pieces[0].kind, PieceKind::Merged);
        let text =
            |rows: Changes| Vec::from_iter(rows.iter().flat_map(|(_, row)| row.values().map(|it| it.to_string())));
        let lists = RowRun::join(pieces).into_iter().map(|(query, sign, rows)| (query, sign, text(rows).join(" ")));
        let expected = |query| [(query, Sign::Insert, "a row 99".into()), (query, Sign::Delete, "an old row".into())];
        assert_eq!(Vec::from_iter(lists), [0, 1].map(expected).concat());
    });
}

/// Each query is all of one view.
async fn register(cluster: &Cluster) {
    for (view, name) in QUERIES.into_iter().enumerate() {
        register_one(cluster, name, view).await;
    }
}

async fn register_one(cluster: &Cluster, name: &str, view: usize) {
    let text = format!(".decl answer{COLUMNS} .output answer answer(t, a, b) :- v{view}(t, a, b).");
    ask(cluster, Request::register(&cluster.network, TENANT.into(), name.into(), text).unwrap()).await;
}

fn watch(queries: &[&str], begin: WatchStart) -> Request {
    let (tenant, queries) = (TENANT.into(), queries.iter().map(|&name| name.into()).collect());
    Request::Watch(Watch {
        tenant,
        queries,
        begin,
        stale_ok: true,
        notices: false,
        partial_ok: false,
        replay: cutwater_gateway::Replay::No,
        progress: Duration::MAX,
        window: 1 << 20,
    })
}

async fn first_event(cluster: &Cluster, queries: &[&str], begin: WatchStart) -> (Arc<EventHeader>, Vec<Piece>) {
    crate::restarts::first_event_of(cluster, watch(queries, begin)).await
}

async fn acknowledge(cluster: &Cluster, queries: &[&str], at: &EventHeader) -> Reply {
    let (queries, cursor) = (queries.iter().map(|&name| name.into()).collect(), at.cursor.parse().unwrap());
    retry(cluster, &mut Rng::with_seed(0), Request::Acknowledge { tenant: TENANT.into(), queries, cursor }).await.0
}
