//! Elections on disks that are slow, or hang.

use std::time::Duration;

use cutwater_log::LogServer;
use cutwater_runtime::{
    NodeId,
    simulated::{Latencies, World},
};
use cutwater_topology::Publisher;

use crate::cluster::{Cluster, LOG, SECOND, SOURCE};

fn leads(world: &World, server: NodeId) -> bool {
    world.role::<LogServer>(server).leading().iter().any(|&(log, _)| log == LOG)
}

#[test]
fn a_leader_is_elected_even_if_a_vote_takes_longer_to_save_than_a_candidate_waits_at_first() {
    let mut cluster = Cluster::small();
    cluster.write(SOURCE);
    cluster.world.set_latencies(Latencies { job: SECOND..2 * SECOND, ..Latencies::CALM });
    let [leader, followers @ ..] = cluster.leader_first(LOG);
    cluster.world.kill(leader);
    cluster.world.run_until(|world| followers.iter().any(|&server| leads(world, server)));
}

#[test]
fn a_leader_is_elected_however_long_the_votes_take_to_save() {
    for fault in [World::kill, World::pause] {
        for seconds in [[8, 8], [12, 0], [0, 12], [7, 60]] {
            let mut cluster = Cluster::small();
            let [leader, followers @ ..] = cluster.leader_first(LOG);
            for (follower, seconds) in followers.into_iter().zip(seconds) {
                cluster.world.delay_jobs(follower, seconds * SECOND);
            }
            fault(&mut cluster.world, leader);
            let is_led = |world: &World| followers.iter().any(|&server| leads(world, server));
            assert!(cluster.world.try_run_until(1200 * SECOND, is_led), "with fsyncs of {seconds:?} s");
        }
    }
}

#[test]
fn writes_are_taken_again_when_all_three_disks_are_slow() {
    let mut cluster = Cluster::small();
    for &server in &cluster.servers {
        cluster.world.delay_jobs(server, 8 * SECOND);
        cluster.world.restart(server);
    }
    cluster.world.run_until(|world| cluster.servers.iter().any(|&server| leads(world, server)));
    cluster.write(SOURCE);
}

/// Only the replica with the longest log can be elected, and it may hear of the latest term only as it campaigns.
#[test]
fn a_leader_is_elected_after_a_restart_of_all_on_slow_disks_with_clocks_that_differ() {
    for (ahead, last) in [(1, 1), (1, 2), (2, 1), (2, 2)] {
        let mut cluster = Cluster::small();
        cluster.write(SOURCE);
        let servers @ [_, followers @ ..] = cluster.leader_first(LOG);
        followers.into_iter().for_each(|server| cluster.world.kill(server));
        cluster.send_write(SOURCE, 0);
        cluster.world.run_for(SECOND / 2);
        cluster.world.set_clock_error(servers[ahead], 5000);
        for server in [servers[0], servers[3 - last], servers[last]] {
            cluster.world.delay_jobs(server, 2 * SECOND);
            cluster.world.restart(server);
            cluster.world.run_for(5 * SECOND);
        }
        cluster.world.run_until(|world| servers.iter().any(|&server| leads(world, server)));
    }
}

/// For ten minutes the cut log can elect nobody: its leader is cut off, one follower's disk hangs, and the other's fsyncs
/// take so long. Then that one is healthy, and the partition ends. The two must soon take a cut.
fn two_healthy_replicas_resume_after_a_long_outage(fsync: Duration) {
    for hung in 1..3 {
        let mut cluster = Cluster::small();
        let servers = cluster.leader_first(Publisher::Cuts);
        let (leader, hung, other) = (servers[0], servers[hung], servers[3 - hung]);
        cluster.world.delay_jobs(hung, 3600 * SECOND);
        cluster.world.delay_jobs(other, fsync);
        cluster.world.isolate(&[leader]);
        cluster.world.run_for(600 * SECOND);
        cluster.world.delay_jobs(other, Duration::ZERO);
        cluster.world.heal();
        let (healed, last_cut) = (cluster.world.now(), cluster.client().cut_follower.latest());
        cluster.until(|client| client.cut_follower.latest() > last_cut);
        assert!(cluster.world.now() - healed < 30 * SECOND);
    }
}

#[test]
fn a_disk_that_hangs_is_not_waited_for_once_the_third_replica_is_back() {
    two_healthy_replicas_resume_after_a_long_outage(Duration::ZERO);
}

#[test]
fn a_disk_counts_as_slow_only_for_as_long_as_it_is() {
    two_healthy_replicas_resume_after_a_long_outage(2 * SECOND);
}
