//! An acknowledged cursor stays good, and a client that resumes from it gets to the present.

use std::{ops::Range, time::Duration};

use cutwater_api::ErrorCode;
use cutwater_gateway::{Cursor, Reply, Request, RequestId, Watch, WatchStart};
use cutwater_protocol::{
    Cut,
    watch::{PIECE_BYTES, PieceKind},
};
use cutwater_runtime::{Disk, NodeId};
use cutwater_topology::{Limits, Publisher};

use crate::{
    ITEMS,
    simulated::{Cluster, NORTH, RETENTION, watch},
};

/// More rows than a watch's window takes, and than the quota `history` of the tenant `forgetful`.
const MANY: i64 = 400_000;

/// A cluster in which a tenant has the query `q`, with the cursor of its empty answer.
fn start(tenant: &str) -> (Cluster, Cursor) {
    let mut cluster = Cluster::start();
    cluster.register(tenant, ITEMS);
    let cursor = latest_cursor(&mut cluster, tenant);
    (cluster, cursor)
}

fn latest_cursor(cluster: &mut Cluster, tenant: &str) -> Cursor {
    let request_id = cluster.submit(watch(tenant, WatchStart::Answer { at_least: Vec::new() }));
    assert_eq!(cluster.next(request_id), Reply::Opened(vec![NORTH]));
    let Reply::Piece(header, _) = cluster.next(request_id) else { panic!("no answer") };
    header.cursor.parse().unwrap()
}

fn acknowledge(tenant: &str, cursor: Cursor) -> Request {
    Request::Acknowledge { tenant: tenant.into(), queries: vec!["q".into()], cursor }
}

fn resume(cluster: &mut Cluster, tenant: &str) -> RequestId {
    let request_id = cluster.submit(watch(tenant, WatchStart::Acked));
    assert_eq!(cluster.next(request_id), Reply::Opened(vec![NORTH]));
    request_id
}

fn is_gone(reply: Reply) -> bool {
    matches!(reply, Reply::Refused(refusal) if refusal.code == ErrorCode::CursorGone)
}

#[test]
fn an_expired_cursor_of_progress_goes_on_from_an_acknowledged_one_only_if_nothing_changed_between() {
    let (mut cluster, _) = start("ann");
    let [first, earlier, acked, later, last] = [(); 5].map(|()| {
        cluster.world.run_for(Duration::from_secs(1));
        latest_cursor(&mut cluster, "ann")
    });
    assert_eq!(cluster.call(acknowledge("ann", acked)), Reply::Done);
    cluster.insert("ann", 0..3);
    cluster.world.run_for(3 * RETENTION);
    let resume = |(unchanged_since, cursor)| watch("ann", WatchStart::AfterProgress { cursor, unchanged_since });
    for around in [(None, last), (Some(first), later), (Some(acked), last)] {
        let request_id = cluster.submit(resume(around));
        assert_eq!(cluster.next(request_id), Reply::Opened(vec![NORTH]));
        assert_eq!(cluster.event(request_id), Ok((PieceKind::Merged, 3)));
    }
    for beside in [(None, earlier), (Some(first), earlier), (Some(later), last)] {
        assert!(is_gone(cluster.call(resume(beside))));
    }
}

#[test]
fn the_floor_does_not_overtake_a_reader_that_takes_long_over_its_merged_diff() {
    let (mut cluster, cursor) = start("ann");
    assert_eq!(cluster.call(acknowledge("ann", cursor)), Reply::Done);
    cluster.insert("ann", 0..MANY);
    cluster.world.run_for(3 * RETENTION);
    let request_id = resume(&mut cluster, "ann");
    for item in 1..=3 {
        cluster.insert("ann", -item..1 - item);
        cluster.world.run_for(2 * RETENTION);
    }
    assert_eq!(cluster.event(request_id), Ok((PieceKind::Merged, MANY as usize)));
    (1..=3).for_each(|_| assert_eq!(cluster.event(request_id), Ok((PieceKind::Diff, 1))));
}

#[test]
fn the_quota_of_history_spares_an_acknowledged_cursor() {
    let (mut cluster, cursor) = start("forgetful");
    assert_eq!(cluster.call(acknowledge("forgetful", cursor)), Reply::Done);
    cluster.insert("forgetful", 0..1000);
    // Within the retention, then at copies that have replayed it, and then beyond it.
    for (restarts, wait) in [(false, RETENTION / 2), (true, RETENTION / 2), (true, 3 * RETENTION)] {
        cluster.evaluators().into_iter().filter(|_| restarts).for_each(|copy| cluster.world.restart_empty(copy));
        cluster.world.run_for(wait);
        let request_id = resume(&mut cluster, "forgetful");
        assert_eq!(cluster.event(request_id).map(|(_, rows)| rows), Ok(1000));
        cluster.cancel(request_id);
    }
}

#[test]
fn a_cursor_that_the_quota_of_history_has_taken_can_be_resumed_from_and_acknowledged() {
    let (mut cluster, cursor) = start("forgetful");
    cluster.insert("forgetful", 0..1000);
    cluster.world.run_for(RETENTION - Duration::from_secs(1));
    let request_id = cluster.submit(watch("forgetful", WatchStart::After(cursor)));
    assert_eq!(cluster.next(request_id), Reply::Opened(vec![NORTH]));
    assert_eq!(cluster.event(request_id), Ok((PieceKind::Merged, 1000)));
    cluster.cancel(request_id);
    assert_eq!(cluster.call(acknowledge("forgetful", cursor)), Reply::Done);
    // Before its answer is saved, then beyond the retention, and then without the evaluators' disks.
    for (restarts, wait) in [(false, Duration::ZERO), (false, 3 * RETENTION), (true, RETENTION)] {
        cluster.evaluators().into_iter().filter(|_| restarts).for_each(|copy| cluster.world.restart_empty(copy));
        cluster.world.run_for(wait);
        let request_id = resume(&mut cluster, "forgetful");
        assert_eq!(cluster.event(request_id), Ok((PieceKind::Merged, 1000)));
        cluster.cancel(request_id);
    }
}

#[test]
fn a_slow_reader_whose_diffs_are_dropped_gets_them_merged() {
    let (mut cluster, cursor) = start("forgetful");
    let Request::Watch(request) = watch("forgetful", WatchStart::After(cursor)) else { unreachable!() };
    let request_id = cluster.submit(Request::Watch(Watch { window: 1, ..request }));
    assert_eq!(cluster.next(request_id), Reply::Opened(vec![NORTH]));
    // The first diff fills its window, so it waits between two events.
    for items in [0..1, 1..1000, 1000..2000] {
        cluster.insert("forgetful", items);
        cluster.world.run_for(Duration::from_secs(1));
    }
    // A copy that still had the diffs would serve them.
    let has_diffs = |cluster: &mut Cluster, copy: NodeId| {
        let Reply::Status(status) = cluster.call(Request::Status) else { panic!("no status") };
        !status.nodes[&copy].as_ref().unwrap().report.counters.contains(&("history_bytes".to_owned(), 0))
    };
    while cluster.evaluators().into_iter().any(|copy| has_diffs(&mut cluster, copy)) {
        cluster.world.run_for(Duration::from_millis(50));
    }
    assert_eq!(cluster.event(request_id), Ok((PieceKind::Diff, 1)));
    assert_eq!(cluster.event(request_id), Ok((PieceKind::Merged, 1999)));
}

/// The subscription names a cut from before the acknowledgement. Its copy is replaying the registry, and so comes to that cut
/// when it has heard of the present floor, and has yet to read the acknowledgement.
#[test]
fn an_acknowledgement_that_was_in_no_cut_when_its_watch_came_is_good() {
    let (mut cluster, cursor) = start("ann");
    let [late, other] = cluster.evaluators().try_into().unwrap();
    cluster.world.block(other, cluster.gateway);
    cluster.insert("ann", 0..3);
    cluster.world.run_for(Duration::from_secs(1));
    let Reply::Tip(changed) = cluster.call(Request::Tip) else { panic!("no tip") };
    cluster.world.pause(late);
    let lengthen_the_registry = |cluster: &mut Cluster, tenants: Range<u32>| {
        for tenant in tenants {
            cluster.register(&tenant.to_string(), &format!("{ITEMS} // {}", "x".repeat(60_000)));
            cluster.world.run_for(Duration::from_millis(20));
        }
    };
    lengthen_the_registry(&mut cluster, 0..16);
    let request_id = cluster.submit(watch("ann", WatchStart::After(cursor)));
    cluster.world.run_for(Duration::from_millis(100));
    lengthen_the_registry(&mut cluster, 16..32);
    assert_eq!(cluster.call(acknowledge("ann", cursor)), Reply::Done);
    while !matches!(cluster.call(Request::Status), Reply::Status(status) if status.floor >= changed.cut) {
        cluster.world.run_for(Duration::from_millis(100));
    }

    cluster.world.resume(late);
    assert_eq!(cluster.next(request_id), Reply::Opened(vec![NORTH]));
    assert_eq!(cluster.event(request_id).map(|(_, rows)| rows), Ok(3));
}

#[test]
fn a_merged_diff_that_took_long_to_read_can_be_acknowledged() {
    let (mut cluster, cursor) = start("ann");
    assert_eq!(cluster.call(acknowledge("ann", cursor)), Reply::Done);
    cluster.insert("ann", 0..3);
    cluster.world.run_for(3 * RETENTION);
    let request_id = resume(&mut cluster, "ann");
    let Reply::Piece(merged, _) = cluster.next(request_id) else { panic!("no merged diff") };
    cluster.world.run_for(RETENTION / 2);
    assert_eq!(cluster.call(acknowledge("ann", merged.cursor.parse().unwrap())), Reply::Done);
}

/// A cluster in which `ann` has been away for several retentions, while her answer gained so many rows.
fn after_an_absence(rows: i64) -> Cluster {
    let (mut cluster, cursor) = start("ann");
    assert_eq!(cluster.call(acknowledge("ann", cursor)), Reply::Done);
    cluster.insert("ann", 0..rows);
    cluster.world.run_for(3 * RETENTION);
    cluster
}

/// Reads the next event with a pause after each piece, and gives its kind and its id.
fn read_slowly(cluster: &mut Cluster, request_id: RequestId, pause: Duration) -> (PieceKind, Cursor) {
    loop {
        let Reply::Piece(header, piece) = cluster.next(request_id) else { panic!("the stream has ended") };
        cluster.world.run_for(pause);
        if piece.last {
            return (piece.kind, header.cursor.parse().unwrap());
        }
    }
}

/// Resumes `ann` with a window so small that little is sent before she reads it.
fn resume_within(cluster: &mut Cluster, window: usize) -> RequestId {
    let Request::Watch(watch) = watch("ann", WatchStart::Acked) else { unreachable!() };
    let request_id = cluster.submit(Request::Watch(Watch { window, ..watch }));
    assert_eq!(cluster.next(request_id), Reply::Opened(vec![NORTH]));
    request_id
}

fn floor(cluster: &mut Cluster) -> Cut {
    let Reply::Status(status) = cluster.call(Request::Status) else { panic!("no status") };
    status.floor
}

fn tip(cluster: &mut Cluster) -> Cut {
    let Reply::Tip(tip) = cluster.call(Request::Tip) else { panic!("no tip") };
    tip.cut
}

#[test]
fn a_reader_that_takes_retentions_over_its_merged_diff_goes_on_from_each_id_after_restarts() {
    let mut cluster = after_an_absence(MANY);
    (1..=3).for_each(|item| cluster.insert("ann", -item..1 - item));
    let (request_id, began) = (resume_within(&mut cluster, PIECE_BYTES), cluster.world.now());
    let (kind, mut cursor) = read_slowly(&mut cluster, request_id, RETENTION / 16);
    assert!(kind == PieceKind::Merged && cluster.world.now() - began > 2 * RETENTION);
    cluster.cancel(request_id);
    cluster.evaluators().into_iter().for_each(|copy| cluster.world.restart(copy));
    for _ in 1..=3 {
        let request_id = cluster.submit(watch("ann", WatchStart::After(cursor)));
        assert_eq!(cluster.next(request_id), Reply::Opened(vec![NORTH]));
        let (kind, next) = read_slowly(&mut cluster, request_id, RETENTION / 16);
        cursor = next;
        assert_eq!((kind, cluster.call(acknowledge("ann", cursor))), (PieceKind::Diff, Reply::Done));
        cluster.cancel(request_id);
    }
}

/// Disturbs the cut log's replicas, and the gateway if it likes, before and after a merged diff is sent. Its id must last.
fn check_that_a_hold_outlasts(before: impl Fn(&mut Cluster, &[NodeId]), after: impl Fn(&mut Cluster, &[NodeId])) {
    let mut cluster = after_an_absence(3);
    let replicas = cluster.layout.copies(Publisher::Cuts);
    before(&mut cluster, &replicas);
    let request_id = resume(&mut cluster, "ann");
    let (_, merged) = read_slowly(&mut cluster, request_id, Duration::ZERO);
    let end = cluster.world.now() + RETENTION * 9 / 10;
    cluster.cancel(request_id);
    cluster.world.run_for(Duration::from_millis(100));
    after(&mut cluster, &replicas);
    cluster.world.run_for(end - cluster.world.now());
    assert_eq!(cluster.call(acknowledge("ann", merged)), Reply::Done);
}

#[test]
fn the_id_of_a_merged_diff_outlasts_a_restart_of_the_logs_and_the_gateway() {
    check_that_a_hold_outlasts(
        |_, _| {},
        |cluster, replicas| replicas.iter().chain([&{ cluster.gateway }]).for_each(|&node| cluster.world.restart(node)),
    );
}

#[test]
fn the_id_of_a_merged_diff_outlasts_a_loss_of_power() {
    check_that_a_hold_outlasts(
        // The system has written the ages back by itself. Without them the floor would wait anyway.
        |cluster, replicas| {
            for disk in replicas.iter().map(|&node| cluster.world.disk(node)) {
                disk.open("cut-ages").unwrap().sync().and_then(|()| disk.sync_names()).unwrap();
            }
        },
        |cluster, replicas| {
            cluster.world.restart(cluster.gateway);
            for &node in replicas {
                cluster.world.kill(node);
                cluster.world.disk(node).lose_power();
                cluster.world.start(node);
            }
        },
    );
}

#[test]
fn a_replica_that_has_missed_a_hold_learns_of_it_from_the_gateway_or_the_other_replicas() {
    for (missing, gateway_forgets) in (0..3).flat_map(|missing| [(missing, false), (missing, true)]) {
        check_that_a_hold_outlasts(
            |cluster, replicas| cluster.world.kill(replicas[missing]),
            |cluster, replicas| {
                cluster.world.run_for(Duration::from_secs(1));
                if gateway_forgets {
                    cluster.world.restart(cluster.gateway);
                }
                cluster.world.start(replicas[missing]);
                cluster.world.run_for(Duration::from_millis(200));
                for &node in replicas.iter().filter(|&&node| node != replicas[missing]) {
                    cluster.world.kill(node);
                    if !gateway_forgets {
                        cluster.world.disk(node).remove("cut-ages").unwrap();
                    }
                    cluster.world.start(node);
                }
            },
        );
    }
}

#[test]
fn readers_that_catch_up_one_after_another_hold_the_floor_back_by_one_retention_in_all() {
    let (mut cluster, mut tips, mut merged) = (after_an_absence(3), Vec::new(), None);
    for _ in 0..20 {
        tips.push(tip(&mut cluster));
        let request_id = resume(&mut cluster, "ann");
        merged = Some(read_slowly(&mut cluster, request_id, RETENTION / 2).1);
        cluster.cancel(request_id);
    }
    assert!(floor(&mut cluster) > tips[tips.len() - 7]);
    // The last has had as long as the first.
    assert_eq!(cluster.call(acknowledge("ann", merged.unwrap())), Reply::Done);
}

#[test]
fn a_reader_that_never_catches_up_holds_the_floor_only_so_long() {
    let mut cluster = after_an_absence(MANY);
    let (present, request_id) = (tip(&mut cluster), resume_within(&mut cluster, 1));
    let end = cluster.world.now() + Limits::default().tenant_lag + 2 * RETENTION;
    while cluster.world.now() < end {
        let Reply::Piece(_, piece) = cluster.next(request_id) else { panic!("the stream has ended") };
        assert!(!piece.last);
        cluster.world.run_for(RETENTION / 2);
    }
    assert!(floor(&mut cluster) > present);
}

/// Another watch has brought a watermark that is beyond all those diffs.
#[test]
fn no_progress_overtakes_the_diffs_of_a_watch_that_has_just_resumed() {
    let (mut cluster, cursor) = start("ann");
    for item in 0..5 {
        cluster.insert("ann", item..item + 1);
        cluster.world.run_for(Duration::from_millis(100));
    }
    cluster.follow("ann");
    cluster.world.delay_messages(cluster.gateway, Duration::from_millis(3));
    for _ in 0..3 {
        cluster.world.run_for(Duration::from_millis(330));
        let Request::Watch(request) = watch("ann", WatchStart::After(cursor)) else { unreachable!() };
        let request_id = cluster.submit(Request::Watch(Watch { window: 1, progress: Duration::ZERO, ..request }));
        assert_eq!(cluster.next(request_id), Reply::Opened(vec![NORTH]));
        (0..5).for_each(|_| assert_eq!(cluster.event(request_id), Ok((PieceKind::Diff, 1))));
        cluster.cancel(request_id);
    }
}
