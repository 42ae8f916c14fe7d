//! An acknowledged cursor stays good, and a client that resumes from it gets to the present.

use std::time::Duration;

use cutwater_api::ErrorCode;
use cutwater_gateway::{Cursor, Reply, Request, RequestId, WatchStart};
use cutwater_log::trust_disk;
use cutwater_protocol::{Cut, watch::PieceKind};
use cutwater_topology::Publisher;

use crate::{
    ITEMS,
    simulated::{Cluster, NORTH, RETENTION, watch},
};

/// More rows than a watch's window takes, and than the quota `history` of the tenant `forgetful`.
const MANY: i64 = 400_000;

/// A cluster in which a tenant has the query `q`, with the cut and the cursor of its empty answer.
fn start(tenant: &str) -> (Cluster, Cut, Cursor) {
    let mut cluster = Cluster::start();
    cluster.register(tenant, ITEMS);
    let request_id = cluster.submit(watch(tenant, WatchStart::Answer { at_least: Vec::new() }));
    assert_eq!(cluster.next(request_id), Reply::Opened(vec![NORTH]));
    let Reply::Piece(header, _) = cluster.next(request_id) else { panic!("no answer") };
    (cluster, header.cut, header.cursor.parse().unwrap())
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
fn the_floor_does_not_overtake_a_reader_that_takes_long_over_its_merged_diff() {
    let (mut cluster, _, cursor) = start("ann");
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
    let (mut cluster, _, cursor) = start("forgetful");
    assert_eq!(cluster.call(acknowledge("forgetful", cursor)), Reply::Done);
    cluster.insert("forgetful", 0..1000);
    // Within the retention, then at copies that have replayed it, and then beyond it.
    for (restarts, wait) in [(false, RETENTION / 2), (true, RETENTION / 2), (true, 3 * RETENTION)] {
        cluster.evaluators().into_iter().filter(|_| restarts).for_each(|copy| cluster.world.restart(copy));
        cluster.world.run_for(wait);
        let request_id = resume(&mut cluster, "forgetful");
        assert_eq!(cluster.event(request_id).map(|(_, rows)| rows), Ok(1000));
        cluster.cancel(request_id);
    }
}

#[test]
fn a_cursor_that_the_quota_of_history_has_taken_cannot_be_acknowledged() {
    let (mut cluster, _, cursor) = start("forgetful");
    cluster.insert("forgetful", 0..1000);
    cluster.world.run_for(RETENTION - Duration::from_secs(1));
    assert!(is_gone(cluster.call(watch("forgetful", WatchStart::After(cursor)))));
    assert!(is_gone(cluster.call(acknowledge("forgetful", cursor))));
}

/// The subscription is late, and names a cut from before the acknowledgement. Its copy follows a replica of the registry that
/// lacks the acknowledgement, and tells of the new floor all the same.
#[test]
fn an_acknowledgement_that_was_in_no_cut_when_its_watch_came_is_good() {
    for seat in 0..3 {
        let (mut cluster, cut, cursor) = start("ann");
        let ([late, other], servers) =
            (cluster.evaluators().try_into().unwrap(), cluster.layout.copies(Publisher::Registry));
        let (lagging, gateway) = (servers[seat], cluster.gateway);
        servers.iter().filter(|&&server| server != lagging).for_each(|&server| cluster.world.block(server, late));
        cluster.world.block(other, gateway);
        cluster.insert("ann", 0..3);
        cluster.world.run_for(Duration::from_secs(2));

        cluster.world.block(gateway, late);
        let request_id = cluster.submit(watch("ann", WatchStart::After(cursor)));
        cluster.world.run_for(Duration::from_millis(100));
        cluster.set_lagging(lagging, true);
        while cluster.call(acknowledge("ann", cursor)) != Reply::Done {}
        while !matches!(cluster.call(Request::Status), Reply::Status(status) if status.floor > cut.next().next()) {
            cluster.world.run_for(Duration::from_millis(100));
        }
        cluster.world.run_for(Duration::from_millis(500));

        cluster.world.heal();
        cluster.set_lagging(lagging, false);
        assert_eq!(cluster.next(request_id), Reply::Opened(vec![NORTH]), "at seat {seat}");
        assert_eq!(cluster.event(request_id).map(|(_, rows)| rows), Ok(3));
    }
}

#[test]
fn an_acknowledged_cursor_of_an_earlier_epoch_is_gone_however_long_ago_that_was() {
    let (mut cluster, _, cursor) = start("ann");
    assert_eq!(cluster.call(acknowledge("ann", cursor)), Reply::Done);
    let [trusted, others @ ..] = &cluster.layout.copies(Publisher::Cuts)[..] else { panic!("no log server") };
    others.iter().chain([trusted]).for_each(|&server| cluster.world.kill(server));
    trust_disk(cluster.world.disk(*trusted)).unwrap();
    others.iter().chain([trusted]).for_each(|&server| cluster.world.start(server));
    cluster.world.run_for(8 * RETENTION);
    cluster.await_readiness(true);
    assert!(is_gone(cluster.call(watch("ann", WatchStart::Acked))));
}
