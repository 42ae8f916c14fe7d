//! What the role does about time, limits and failures. All durations here are the simulation's.

use std::time::Duration;

use cutwater_api::ErrorCode;
use cutwater_gateway::{Cursor, Examine, Reply, Request, RequestId, WatchStart};
use cutwater_protocol::{
    Position,
    examine::{Question, Why},
    watch::PieceKind,
};
use cutwater_runtime::{NodeId, simulated::World};
use cutwater_topology::{NodeKind, Publisher};

use crate::{
    ITEMS,
    simulated::{Cluster, NORTH, RETENTION, WINDOW, watch, write},
};

/// Ten thousand rows for each item, so that a few items are more than any watch has credit for.
const MANY: &str =
    ".decl answer(n: number, m: number)\n.output answer\nanswer(n, m) :- items(_, n), m = range(0, 10000).";

fn code(reply: Reply) -> ErrorCode {
    if let Reply::Refused(refusal) = reply { refusal.code } else { panic!("{reply:?} is no refusal") }
}

fn snapshot() -> WatchStart {
    WatchStart::Snapshot { at_least: Vec::new() }
}

fn acknowledge(cursor: Cursor) -> Request {
    Request::Acknowledge { tenant: "ann".into(), queries: vec!["q".into()], cursor }
}

/// A watch that has had its snapshot, with the snapshot's cursor, which is acknowledged.
fn follow_and_acknowledge(cluster: &mut Cluster) -> (RequestId, Cursor) {
    let request_id = cluster.submit(watch("ann", snapshot()));
    assert_eq!(cluster.next(request_id), Reply::Opened(vec![NORTH]));
    let Reply::Piece(event_header, _) = cluster.next(request_id) else { panic!("no snapshot") };
    let cursor = event_header.cursor.parse().unwrap();
    assert_eq!(cluster.call(acknowledge(cursor)), Reply::Done);
    (request_id, cursor)
}

#[test]
fn watches_leave_a_dead_paused_or_unreachable_copy_within_a_second_and_miss_nothing() {
    let faults: [fn(&mut World, NodeId); 3] = [World::kill, World::pause, |world, node| world.isolate(&[node])];
    for (fault, copy) in faults.into_iter().flat_map(|fault| [(fault, 0), (fault, 1)]) {
        let mut cluster = Cluster::start();
        cluster.register("ann", ITEMS);
        let watches = [cluster.follow("ann"), cluster.follow("ann")];
        let (victim, began) = (cluster.evaluators()[copy], cluster.world.now());
        fault(&mut cluster.world, victim);
        for items in [0..1, 1..3] {
            cluster.insert("ann", items.clone());
            watches.iter().for_each(|&request_id| {
                assert_eq!(cluster.event(request_id), Ok((PieceKind::Diff, items.clone().count())))
            });
        }
        assert!(cluster.world.now() - began < Duration::from_secs(1));
    }
}

#[test]
fn a_watch_that_loses_its_copy_within_an_event_is_interrupted_and_one_between_events_goes_on() {
    let mut cluster = Cluster::start();
    cluster.register("ann", MANY);
    let [within, between] = [cluster.follow("ann"), cluster.follow("ann")];
    cluster.insert("ann", 0..40);
    assert!(matches!(cluster.next(within), Reply::Piece(..)));
    assert_eq!(cluster.event(between), Ok((PieceKind::Diff, 400_000)));
    let victim = cluster.evaluators()[0];
    cluster.world.kill(victim);
    assert_eq!(cluster.event(within), Err(Reply::Interrupted));
    cluster.insert("ann", 40..41);
    assert_eq!(cluster.event(between), Ok((PieceKind::Diff, 10_000)));
}

#[test]
fn a_watch_within_an_event_waits_for_a_busy_copy_but_not_for_ever() {
    let mut cluster = Cluster::start();
    cluster.register("ann", MANY);
    // Each event is larger than this window, so the copy cannot have sent all of it before it is paused.
    let (request_id, busy) = (cluster.follow_with_window("ann", WINDOW / 4), cluster.evaluators()[0]);
    let fall_silent_within_an_event = |cluster: &mut Cluster, items| {
        cluster.insert("ann", items);
        let Reply::Piece(_, first) = cluster.next(request_id) else { panic!("no diff") };
        cluster.world.pause(busy);
        cluster.world.run_for(Duration::from_secs(5));
        vec![first]
    };
    let taken = fall_silent_within_an_event(&mut cluster, 0..24);
    cluster.world.resume(busy);
    assert_eq!(cluster.finish_event(request_id, taken), Ok((PieceKind::Diff, 240_000)));

    cluster.world.run_for(Duration::from_secs(3));
    fall_silent_within_an_event(&mut cluster, 24..48);
    assert_eq!(cluster.event(request_id), Err(Reply::Interrupted));
}

#[test]
fn a_quiet_watch_can_change_copy_long_after_its_last_event() {
    let mut cluster = Cluster::start();
    cluster.register("ann", ITEMS);
    let request_id = cluster.follow("ann");
    cluster.world.run_for(6 * RETENTION);
    for copy in cluster.evaluators() {
        cluster.world.restart(copy);
        cluster.world.run_for(Duration::from_secs(1));
    }
    cluster.insert("ann", 0..1);
    assert_eq!(cluster.event(request_id), Ok((PieceKind::Diff, 1)));
}

#[test]
fn a_quiet_watch_that_the_floor_overtakes_does_not_cost_its_client_an_acknowledged_cursor() {
    let mut cluster = Cluster::start();
    cluster.register("ann", ITEMS);
    let (request_id, cursor) = follow_and_acknowledge(&mut cluster);
    // The watch moves past the cursor, by progress that its client is not told of.
    cluster.world.run_for(RETENTION);
    cluster.evaluators().into_iter().for_each(|copy| cluster.world.block(copy, cluster.gateway));
    cluster.insert("ann", 0..1);
    cluster.world.run_for(RETENTION + Duration::from_secs(3));
    cluster.evaluators().into_iter().for_each(|copy| cluster.world.restart(copy));
    cluster.world.heal();
    assert_eq!(cluster.next(request_id), Reply::Interrupted);
    let request_id = cluster.submit(watch("ann", WatchStart::After(cursor)));
    assert_eq!(cluster.next(request_id), Reply::Opened(vec![NORTH]));
    assert_eq!(cluster.event(request_id), Ok((PieceKind::Merged, 1)));
}

#[test]
fn a_cursor_whose_answer_is_beyond_the_quota_expires_and_its_query_lives_on() {
    let mut cluster = Cluster::start();
    cluster.register("frugal", ITEMS);
    for (items, fits) in [(0..10, true), (10..2000, false)] {
        cluster.insert("frugal", items.clone());
        cluster.world.run_for(Duration::from_secs(1));
        let request_id = cluster.submit(watch("frugal", snapshot()));
        assert_eq!(cluster.next(request_id), Reply::Opened(vec![NORTH]));
        let Reply::Piece(event_header, _) = cluster.next(request_id) else { panic!("no snapshot") };
        let cursor = event_header.cursor.parse().unwrap();
        let acknowledge = Request::Acknowledge { tenant: "frugal".into(), queries: vec!["q".into()], cursor };
        assert_eq!(cluster.call(acknowledge), Reply::Done);
        cluster.insert("frugal", -items.end..1 - items.end);
        cluster.world.run_for(3 * RETENTION);

        for begin in [WatchStart::Acked, WatchStart::After(cursor)] {
            let request_id = cluster.submit(watch("frugal", begin));
            match cluster.next(request_id) {
                Reply::Opened(_) if fits => assert_eq!(cluster.event(request_id), Ok((PieceKind::Merged, 1))),
                Reply::Refused(gone) if !fits => {
                    assert!(gone.code == ErrorCode::CursorGone && gone.detail.contains("`saved_answers`"))
                }
                other => panic!("{other:?}"),
            }
        }
    }
    let request_id = cluster.follow("frugal");
    cluster.insert("frugal", 5000..5001);
    assert_eq!(cluster.event(request_id), Ok((PieceKind::Diff, 1)));
}

#[test]
fn a_query_that_is_made_or_deleted_at_one_gateway_is_honoured_at_once_by_another() {
    let mut cluster = Cluster::with_gateways(2);
    let first = cluster.layout.nodes.values().position(|node| node.kind == NodeKind::Gateway).unwrap();
    let (reading, writing) = (cluster.gateway, NodeId(first));
    cluster.gateway = writing;
    cluster.await_readiness(true);
    for _ in 0..20 {
        cluster.register("ann", ITEMS);
        cluster.gateway = reading;
        cluster.follow("ann");
        cluster.gateway = writing;
        assert_eq!(
            cluster.call(Request::Delete { tenant: "ann".into(), name: "q".into(), version: None }),
            Reply::Done
        );
        cluster.gateway = reading;
        assert_eq!(code(cluster.call(watch("ann", snapshot()))), ErrorCode::UnknownQuery);
        cluster.gateway = writing;
    }
}

#[test]
fn a_restore_voids_the_cursors_that_it_undoes_and_no_others() {
    let mut cluster = Cluster::start();
    cluster.register("ann", ITEMS);
    let (_, before) = follow_and_acknowledge(&mut cluster);
    let logs = cluster.layout.copies(Publisher::Cuts);
    let backups: Vec<_> = logs.iter().map(|&log| cluster.world.disk(log).snapshot()).collect();
    cluster.insert("ann", 0..5);
    cluster.world.run_for(RETENTION);
    let (open, undone) = follow_and_acknowledge(&mut cluster);

    // Only the logs are restored. The gateway and the evaluators run on, with what they have derived.
    for (&log, backup) in logs.iter().zip(backups) {
        cluster.world.kill(log);
        cluster.world.disk(log).roll_back(backup);
    }
    logs.iter().for_each(|&log| cluster.world.start(log));
    cluster.world.run_until(|world| world.deaths(cluster.gateway) > 0 && world.is_running(cluster.gateway));
    cluster.await_readiness(true);
    assert_eq!(cluster.untaken(open), 0);
    // The new history has the same positions, and comes to the cursor's cut only later.
    cluster.insert("ann", 10..12);
    for _ in 0..2 {
        for request in [watch("ann", WatchStart::After(undone)), acknowledge(undone)] {
            assert_eq!(code(cluster.call(request)), ErrorCode::CursorGone);
        }
        let request_id = cluster.submit(watch("ann", WatchStart::After(before)));
        assert_eq!(cluster.next(request_id), Reply::Opened(vec![NORTH]));
        assert!(matches!(cluster.event(request_id), Ok((PieceKind::Diff | PieceKind::Merged, 2))));
        cluster.world.run_for(4 * RETENTION);
    }
}

#[test]
fn a_gateway_that_has_yet_to_hear_of_a_new_epoch_gives_no_verdict_by_its_logs() {
    let mut cluster = Cluster::start();
    cluster.register("ann", ITEMS);
    cluster.withhold_cuts();
    let logs = cluster.layout.copies(Publisher::Cuts);
    for &log in &logs {
        cluster.world.kill(log);
        cluster.world.disk(log).wipe();
    }
    logs.iter().for_each(|&log| cluster.world.start(log));
    let Reply::Refused(refusal) = cluster.call(watch("ann", snapshot())) else { panic!("a watch has opened") };
    assert!(refusal.code == ErrorCode::Unavailable && refusal.detail.contains("epoch"), "{refusal:?}");
}

#[test]
fn a_slow_reader_holds_little_and_delays_no_other() {
    let mut cluster = Cluster::start();
    cluster.register("ann", MANY);
    let [slow, quick] = [cluster.follow("ann"), cluster.follow("ann")];
    cluster.insert("ann", 0..40);
    assert_eq!(cluster.event(quick), Ok((PieceKind::Diff, 400_000)));
    cluster.world.run_for(Duration::from_secs(1));
    assert!((1..WINDOW + (4 << 10)).contains(&cluster.untaken(slow)));
    assert_eq!(cluster.event(slow), Ok((PieceKind::Diff, 400_000)));
}

/// Bug 720.
#[test]
fn a_request_that_has_not_opened_goes_on_with_the_query_that_replaces_its_own() {
    let mut cluster = Cluster::start();
    cluster.register("ann", ITEMS);
    let (opened, at_least) = (cluster.follow("ann"), vec![(NORTH, Position(1))]);
    let waiting = [WatchStart::Answer { at_least: at_least.clone() }, WatchStart::Snapshot { at_least }]
        .map(|begin| cluster.submit(watch("ann", begin)));
    cluster.world.run_for(Duration::from_secs(1));
    cluster.replace("ann", &ITEMS.replace("items(_, n)", "items(_, n), n > 0"));
    assert_eq!(code(cluster.next(opened)), ErrorCode::QueryDeleted);
    cluster.insert("ann", 0..3);
    for request_id in waiting {
        assert_eq!(cluster.next(request_id), Reply::Opened(vec![NORTH]));
        assert_eq!(cluster.event(request_id), Ok((PieceKind::Snapshot, 2)));
    }
}

#[test]
fn at_least_holds_a_snapshot_back_for_30_s_and_no_longer() {
    let mut cluster = Cluster::start();
    cluster.register("ann", ITEMS);
    let [soon, never] = [1, 2].map(|position| {
        cluster.submit(watch("ann", WatchStart::Answer { at_least: vec![(NORTH, Position(position))] }))
    });
    let began = cluster.world.now();
    cluster.world.run_for(Duration::from_secs(25));
    cluster.insert("ann", 0..3);
    assert_eq!(cluster.next(soon), Reply::Opened(vec![NORTH]));
    assert_eq!(cluster.event(soon), Ok((PieceKind::Snapshot, 3)));
    assert_eq!(code(cluster.next(never)), ErrorCode::NotReached);
    assert_eq!((cluster.world.now() - began).as_secs_f32().round(), 30.0);
}

#[test]
fn a_gateway_that_hears_no_cuts_sends_its_clients_away_until_it_does() {
    let mut cluster = Cluster::start();
    cluster.register("ann", ITEMS);
    let (request_id, began) = (cluster.follow("ann"), cluster.world.now());
    cluster.layout.copies(Publisher::Cuts).into_iter().for_each(|log| cluster.world.block(log, cluster.gateway));
    assert_eq!(cluster.next(request_id), Reply::Interrupted);
    assert!(cluster.world.now() - began < Duration::from_millis(3100));
    assert_eq!(code(cluster.call(Request::Ready)), ErrorCode::Unavailable);
    assert_eq!(code(cluster.call(watch("ann", snapshot()))), ErrorCode::Unavailable);
    cluster.world.heal();
    cluster.await_readiness(true);
}

#[test]
fn no_event_comes_before_the_gateway_has_its_cut() {
    let mut cluster = Cluster::start();
    cluster.register("ann", ITEMS);
    let request_id = cluster.follow("ann");
    cluster.layout.copies(Publisher::Cuts).into_iter().for_each(|log| cluster.world.block(log, cluster.gateway));
    cluster.submit(write("ann", 0..1));
    cluster.world.run_for(Duration::from_secs(1));
    assert_eq!(cluster.untaken(request_id), 0);
    cluster.world.heal();
    let Reply::Piece(event_header, _) = cluster.next(request_id) else { panic!("no diff") };
    assert_eq!(event_header.vector.position(NORTH), Position(1));
}

#[test]
fn a_watch_without_any_evaluator_is_interrupted() {
    let mut cluster = Cluster::start();
    cluster.register("ann", ITEMS);
    let request_id = cluster.follow("ann");
    cluster.evaluators().into_iter().for_each(|copy| cluster.world.kill(copy));
    assert_eq!(cluster.next(request_id), Reply::Interrupted);
}

#[test]
fn a_failure_is_told_only_once_reading_the_query_shows_it() {
    let mut cluster = Cluster::start();
    cluster.register("ann", MANY);
    let request_id = cluster.follow("ann");
    cluster.insert("ann", 0..100);
    assert_eq!(code(cluster.next(request_id)), ErrorCode::QueryFailed);
    // With no evaluator to ask, only the registry can know.
    cluster.evaluators().into_iter().for_each(|copy| cluster.world.kill(copy));
    assert_eq!(code(cluster.call(watch("ann", snapshot()))), ErrorCode::QueryFailed);
}

#[test]
fn a_watch_that_is_cancelled_gets_nothing_more_and_its_tenants_others_go_on() {
    let mut cluster = Cluster::start();
    cluster.register("ann", ITEMS);
    let [cancelled, buffered] = [cluster.follow("ann"), cluster.follow("ann")];
    cluster.cancel(cancelled);
    cluster.insert("ann", 0..3);
    assert_eq!(cluster.event(buffered), Ok((PieceKind::Diff, 3)));
    assert_eq!(cluster.untaken(cancelled), 0);
}

#[test]
fn a_tenants_questions_are_limited_before_any_log_is_asked() {
    let mut cluster = Cluster::start();
    let why = |tenant: &str| {
        let why = Why { tenant: tenant.into(), query: "q".into(), limit: 1, ..Why::default() };
        Request::Examine(Examine {
            asker: tenant.into(),
            question: Question::Why(why),
            cursor: None,
            at_least: Vec::new(),
        })
    };
    let logs = cluster.layout.copies(Publisher::Registry);
    logs.iter().for_each(|&log| cluster.world.pause(log));
    let requests = Vec::from_iter((0..100).map(|_| cluster.submit(why("mal"))));
    let another = cluster.submit(why("ann"));
    assert_eq!(code(cluster.next(requests[99])), ErrorCode::TooManyRequests);
    logs.iter().for_each(|&log| cluster.world.resume(log));
    assert_eq!(code(cluster.next(another)), ErrorCode::UnknownQuery);
    assert!(!cluster.has_reply(requests[5]));
    assert!(requests[..64].iter().all(|&request| code(cluster.next(request)) == ErrorCode::UnknownQuery));
}
