//! Logs that are idle, and so sleep.

use cutwater_log::{LogServer, Settings};
use cutwater_protocol::Position;
use cutwater_runtime::simulated::World;
use cutwater_topology::{Publisher, SourceId};

use crate::cluster::{Cluster, LOG, SECOND, SOURCE};

/// How many of its logs each server that is heard has asleep.
fn asleep(cluster: &mut Cluster) -> Vec<u64> {
    let fresh = cluster.status().nodes.into_values().flatten().filter(|node| node.age < 2 * SECOND);
    let counters = fresh.flat_map(|node| node.report.counters);
    counters.filter(|(name, _)| name == "logs_asleep").map(|(_, count)| count).collect()
}

/// Three sources, each of which has had a write some seconds ago.
fn idle_cluster() -> Cluster {
    let mut cluster = Cluster::of(1, 3, 3, Settings::default());
    (0..3).for_each(|source| _ = cluster.write(SourceId(source)));
    cluster.world.run_for(8 * SECOND);
    cluster
}

#[test]
fn idle_logs_sleep_while_their_streams_go_on_and_a_write_wakes_only_its_own() {
    let mut cluster = idle_cluster();
    let leaders = |cluster: &Cluster| [0, 1, 2].map(|source| cluster.leader(Publisher::Source(SourceId(source))));
    let before = leaders(&cluster);
    cluster.world.run_for(60 * SECOND);
    cluster.settle();
    assert_eq!(asleep(&mut cluster), [3; 3]);
    for position in 2..20 {
        let began = cluster.world.now();
        assert_eq!(cluster.write(SOURCE), Position(position));
        assert!(cluster.world.now() - began < SECOND / 10);
        cluster.world.run_for(SECOND / 10);
    }
    cluster.settle();
    assert_eq!((asleep(&mut cluster), leaders(&cluster)), (vec![2; 3], before));
}

#[test]
fn a_log_that_sleeps_replaces_a_lost_leader_unasked_and_sleeps_again_without_it() {
    for fault in [World::kill, World::pause] {
        let mut cluster = idle_cluster();
        let [leader, followers @ ..] = cluster.leader_first(LOG);
        fault(&mut cluster.world, leader);
        cluster.world.run_for(2 * SECOND);
        assert!(cluster.leader(LOG).is_some_and(|successor| followers.contains(&successor)));
        cluster.world.run_for(8 * SECOND);
        assert_eq!(asleep(&mut cluster), [3; 2]);
        assert_eq!(cluster.write(SOURCE), Position(2));
    }
}

/// No link closes, and no follower is there to find it slow. Only their silence can wake it.
#[test]
fn a_leader_that_sleeps_steps_down_once_both_followers_are_silent() {
    let mut cluster = idle_cluster();
    let [leader, followers @ ..] = cluster.leader_first(LOG);
    followers.iter().for_each(|&follower| cluster.world.pause(follower));
    cluster.world.run_for(4 * SECOND);
    assert_eq!(cluster.world.role::<LogServer>(leader).leading(), []);
    followers.iter().for_each(|&follower| cluster.world.resume(follower));
    assert_eq!(cluster.write(SOURCE), Position(2));
}

#[test]
fn a_replica_that_returns_empty_is_refilled_by_logs_that_slept() {
    let mut cluster = idle_cluster();
    let server = cluster.servers[2];
    cluster.world.kill(server);
    cluster.write(SOURCE);
    cluster.world.run_for(8 * SECOND);
    cluster.restart_on(server, None);
    cluster.settle();
    cluster.world.run_for(15 * SECOND);
    assert_eq!(asleep(&mut cluster), [3; 3]);
}
