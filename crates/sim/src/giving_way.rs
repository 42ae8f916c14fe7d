//! Stories of a leader that keeps its lease and yet cannot serve, or that fails while its log moves.

use std::time::Duration;

use cutwater_log::LogServer;
use cutwater_rows::Sign;
use cutwater_runtime::{NodeId, simulated::World};
use cutwater_topology::{HostChange, Placement, Publisher, SourceId};
use fastrand::Rng;
use test_case::test_matrix;

use crate::{
    cluster::{Cluster, alongside},
    hosts::{host, record},
    moves::write,
    random_network::RandomNetwork,
    scenario::fail_on_timeout,
    supervisors::supervise,
};

const SOURCE: Publisher = Publisher::Source(SourceId(0));
const LONG: Duration = Duration::from_secs(20);

/// Tells a story to a cluster with one source, which has taken a write and is idle.
fn tell(hosts: usize, log_servers: usize, story: impl AsyncFn(&Cluster)) {
    let spec = RandomNetwork { sources: 1, has_hosts: true, ..RandomNetwork::default() };
    let placement =
        Placement { hosts: (0..hosts).map(host).collect(), log_servers: Some(log_servers), ..Placement::default() };
    let cluster = &Cluster::new(World::new(0), spec, &placement, LONG / 4);
    fail_on_timeout(cluster, "the story does not end");
    let story = async {
        for sign in [Sign::Insert, Sign::Delete].repeat(5) {
            write(cluster, sign).await;
        }
        cluster.sleep(LONG).await;
        story(cluster).await;
    };
    cluster.block_on(alongside(story, supervise(cluster, Rng::with_seed(0))));
}

/// The source's leader, and its term.
fn leader(cluster: &Cluster) -> (NodeId, u64) {
    let term = |server| {
        let leading = cluster.world().try_role(server).map(LogServer::leading)?;
        leading.into_iter().find(|&(log, _)| log == SOURCE).map(|(_, term)| (server, term))
    };
    cluster.replicas(SOURCE).into_iter().filter_map(term).max_by_key(|&(_, term)| term).expect("a leader")
}

async fn assert_takes_a_write(cluster: &Cluster) {
    cluster.limit.set((cluster.now() + LONG, "the source takes no write"));
    write(cluster, Sign::Insert).await;
    fail_on_timeout(cluster, "the story does not end");
}

fn part(cluster: &Cluster, gateway: NodeId, server: NodeId) {
    cluster.world().block(gateway, server);
    cluster.world().block(server, gateway);
}

#[test_matrix([3, 6], [false, true])]
fn a_leader_that_no_gateway_reaches_gives_way_until_they_do(log_servers: usize, is_a_mate_dead: bool) {
    tell(3, log_servers, async |cluster| {
        let (first, _) = leader(cluster);
        let mate = cluster.replicas(SOURCE).into_iter().find(|&it| it != first).unwrap();
        if is_a_mate_dead {
            cluster.world().cut_power(mate);
        }
        cluster.gateways().into_iter().for_each(|gateway| part(cluster, gateway, first));
        assert_takes_a_write(cluster).await;
        let successor = leader(cluster);
        cluster.sleep(LONG).await;
        assert_eq!(leader(cluster), successor);
        cluster.world().heal();
        cluster.sleep(LONG).await;
        assert_eq!(leader(cluster).0, first);
    });
}

#[test]
fn the_lead_stays_where_it_is_if_each_server_is_missed_by_another_gateway() {
    tell(3, 3, async |cluster| {
        let before = leader(cluster);
        cluster.gateways().into_iter().zip(cluster.replicas(SOURCE)).for_each(|(from, to)| part(cluster, from, to));
        cluster.sleep(2 * LONG).await;
        assert_eq!(leader(cluster), before);
    });
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    HungDisk,
    Paused,
    Lost,
}

fn strike(cluster: &Cluster, server: NodeId, fault: Fault) {
    match fault {
        Fault::HungDisk => cluster.world().delay_jobs(server, 100 * LONG),
        Fault::Paused => cluster.world().pause(server),
        Fault::Lost => cluster.world().cut_power(server),
    }
}

/// The fault comes so long after the move has begun, or after its seal.
#[test_matrix([Fault::HungDisk, Fault::Paused, Fault::Lost], [false, true], [0, 5, 40])]
fn a_leader_that_fails_while_its_log_moves_to_other_servers_gives_way(fault: Fault, is_sealing: bool, millis: u64) {
    tell(6, 3, async |cluster| {
        let (leader, _) = leader(cluster);
        record(cluster, &mut Rng::with_seed(0), &HostChange::LogServers(6)).await;
        let is_due = || cluster.catalog().logs.moving.as_ref().filter(|it| it.is_sealing == is_sealing).map(drop);
        cluster.wait(Duration::MAX, is_due).await;
        cluster.sleep(Duration::from_millis(millis)).await;
        strike(cluster, leader, fault);
        assert_takes_a_write(cluster).await;
    });
}

/// Drains the host of a follower, and strikes the leader as that is marked as leaving, or once it `has_moved`.
fn strike_the_leader_in_a_drain(fault: Fault, log_servers: usize, has_moved: bool) {
    tell(7, log_servers, async |cluster| {
        let (leader, _) = leader(cluster);
        let leaver = cluster.replicas(SOURCE).into_iter().find(|&it| it != leader).unwrap();
        record(cluster, &mut Rng::with_seed(0), &HostChange::Drain(cluster.node(leaver).host)).await;
        cluster.wait(Duration::MAX, || (!cluster.catalog().leaving.is_empty()).then_some(())).await;
        cluster.wait(Duration::MAX, || (!has_moved || cluster.catalog().leaving.is_empty()).then_some(())).await;
        strike(cluster, leader, fault);
        assert_takes_a_write(cluster).await;
    });
}

#[test_matrix([Fault::HungDisk, Fault::Paused, Fault::Lost], [3, 6])]
fn a_leader_that_fails_as_a_mate_begins_to_move_gives_way(fault: Fault, log_servers: usize) {
    strike_the_leader_in_a_drain(fault, log_servers, false);
}

/// Bug 150: the newcomer needs both mates before it may vote.
#[test_matrix([Fault::HungDisk, Fault::Lost], [3, 6])]
#[should_panic(expected = "the source takes no write")]
fn known_issue_a_leader_that_fails_once_a_mate_has_moved_gives_way(fault: Fault, log_servers: usize) {
    strike_the_leader_in_a_drain(fault, log_servers, true);
}
