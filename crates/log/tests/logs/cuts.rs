//! The cuts, and the streams that follow them.

use cutwater_log::Settings;
use cutwater_protocol::{
    Cut, Position,
    log::{Reply, Request, Transaction},
};
use cutwater_runtime::NodeId;
use cutwater_topology::{Publisher, SourceId};

use crate::{
    client::TestClient,
    cluster::{Cluster, SECOND, SOURCE},
};

fn latest(client: &TestClient) -> Cut {
    client.cut_follower.latest().expect("a cut")
}

fn time(client: &TestClient) -> u64 {
    client.cut_follower.at(latest(client)).expect("the latest cut").time
}

#[test]
fn cuts_come_every_second_when_idle_at_once_for_a_write_and_never_faster_than_the_pace() {
    let mut cluster = Cluster::of(1, 3, 1, Settings { pace: Some(SECOND / 10), ..Settings::default() });
    let mut cuts_in_ten_seconds = |writes: u32| {
        let first = latest(cluster.client());
        for _ in 0..writes {
            cluster.send_write(SOURCE, 0);
            cluster.world.run_for(10 * SECOND / writes);
        }
        latest(cluster.client()).0 - first.0
    };
    assert!((10..15).contains(&cuts_in_ten_seconds(1)));
    assert!((90..=101).contains(&cuts_in_ten_seconds(1000)));

    cluster.settle();
    cluster.world.run_for(SECOND / 5);
    let position = cluster.write(SOURCE);
    cluster.world.run_for(SECOND / 20);
    assert!(cluster.client().cut_follower.first_where(|point| point.includes(&[(SOURCE, position)])).is_some());
}

#[test]
fn one_clock_that_is_a_year_ahead_or_behind_does_not_change_the_time() {
    const YEAR: i64 = 365 * 86_400_000;
    for (place, error) in [(0, YEAR), (0, -YEAR), (1, YEAR), (1, -YEAR)] {
        let mut cluster = Cluster::small();
        let (server, before) = (cluster.leader_first(Publisher::Cuts)[place], time(cluster.client()));
        cluster.world.set_clock_error(server, error);
        cluster.world.run_for(10 * SECOND);
        assert!((9000..11_000).contains(&(time(cluster.client()) - before)), "{place} {error}");
    }
}

#[test]
fn time_does_not_go_back_with_a_leader_whose_clock_is_behind() {
    let mut cluster = Cluster::small();
    let [leader, others @ ..] = cluster.leader_first(Publisher::Cuts);
    others.iter().for_each(|&other| cluster.world.set_clock_error(other, -3_600_000));
    let (cut, before) = (latest(cluster.client()), time(cluster.client()));
    cluster.world.kill(leader);
    cluster.until(|client| latest(client).0 > cut.0 + 3);
    assert!(time(cluster.client()) >= before);
}

#[test]
fn no_cut_is_published_before_it_is_committed() {
    let mut cluster = Cluster::small();
    let [_, followers @ ..] = cluster.leader_first(Publisher::Cuts);
    // The first cuts of a cluster follow one another at once.
    cluster.world.run_for(SECOND);
    // Just after a cut, so that none is under way, and the leader proposes the next before it can miss its followers.
    let before = latest(cluster.client());
    cluster.until(|client| latest(client) > before);
    let last = latest(cluster.client());
    followers.iter().for_each(|&follower| cluster.world.pause(follower));
    cluster.world.run_for(5 * SECOND);
    assert_eq!(latest(cluster.client()), last);

    followers.iter().for_each(|&follower| cluster.world.resume(follower));
    cluster.until(|client| latest(client) > last);
}

#[test]
fn a_deposed_leader_publishes_no_cut_from_its_own_entries() {
    // The source is on servers 1, 2 and 3, each of which hears the cuts from server 0.
    let (mut cluster, source) = (Cluster::of(1, 4, 2, Settings::default()), SourceId(1));
    let deposed = cluster.leader(Publisher::Source(source)).unwrap();
    for other in (1..4).map(NodeId).filter(|&other| other != deposed) {
        cluster.world.block(deposed, other);
        cluster.world.block(other, deposed);
    }
    for _ in 0..5 {
        let transaction = cluster.transaction();
        cluster.send(Request::Write { source, batch: transaction.into() });
    }
    assert_eq!(cluster.write(source), Position(1));
    cluster.world.run_for(3 * SECOND);
    let cut = cluster.client().cut_follower.first_where(|point| point.position(source) == Position(1));
    let mut readers = cluster.client().readers.iter().filter(|reader| reader.log == Publisher::Source(source));
    assert!(readers.all(|reader| (reader.cut < cut) == (reader.replica == deposed)));

    cluster.world.heal();
    cluster.settle();
}

#[test]
fn a_source_without_a_majority_stalls_neither_the_cuts_nor_its_own_stream() {
    // The source is on servers 2, 3 and 4.
    let (mut cluster, source) = (Cluster::of(1, 5, 3, Settings::default()), SourceId(2));
    cluster.write(source);
    cluster.settle();
    cluster.world.kill(NodeId(3));
    cluster.world.kill(NodeId(4));
    cluster.send_write(source, 0);
    let goal = Some(Cut(latest(cluster.client()).0 + 10));
    cluster.until(|client| client.readers.iter().all(|reader| reader.replica.0 > 2 || reader.cut > goal));
}

#[test]
fn a_write_follows_only_what_a_committed_cut_holds() {
    // Both sources are on servers 3, 4 and 5, and the cut log on the other three.
    let (mut cluster, firewall, routes) = (Cluster::of(1, 6, 10, Settings::default()), SourceId(3), SourceId(9));
    (0..2).for_each(|server| cluster.world.pause(NodeId(server)));
    let closed = cluster.write(firewall);
    let transaction = Transaction { follows: vec![(firewall, closed)], ..cluster.transaction() };
    let opening = Request::Write { source: routes, batch: transaction.into() };
    assert_eq!(cluster.ask(opening.clone()), Reply::TimedOut);

    let request_id = cluster.send(opening);
    assert_eq!(cluster.write(routes), Position(1));
    (0..2).for_each(|server| cluster.world.resume(NodeId(server)));
    assert_eq!(cluster.reply(request_id), crate::written(2));
    cluster.settle();
}
