//! Servers that move while their predecessors run on: the fence, rule by rule.

use cutwater_log::{LogServer, trust_disk};
use cutwater_protocol::Position;
use cutwater_runtime::{NodeId, simulated::Image};

use crate::{
    cluster::{Cluster, LOG, SECOND, SOURCE},
    recovery::{LINKS_CLOSE, assert_stopped},
};

/// Moves a server, tells all but its predecessor, and waits until it has caught up.
fn move_and_settle(cluster: &mut Cluster, server: NodeId) -> NodeId {
    let newcomer = cluster.move_server(server);
    cluster.servers.clone().into_iter().chain([cluster.client]).for_each(|machine| cluster.tell_of_moves(machine));
    cluster.settle();
    newcomer
}

/// Cuts some machines off from the other servers, but not from the client.
pub fn separate(cluster: &mut Cluster, side: &[NodeId], others: &[NodeId]) {
    for (&one, &other) in side.iter().flat_map(|one| others.iter().map(move |other| (one, other))) {
        cluster.world.block(one, other);
        cluster.world.block(other, one);
    }
}

/// Pauses the leader and moves it. Returns the old leader, the newcomer, and the followers with their disks from before.
fn move_paused_leader(cluster: &mut Cluster) -> (NodeId, NodeId, [(NodeId, Image); 2]) {
    let [leader, followers @ ..] = cluster.leader_first(LOG);
    let followers = followers.map(|follower| (follower, cluster.world.disk(follower).image()));
    cluster.world.pause(leader);
    let newcomer = move_and_settle(cluster, leader);
    cluster.write(SOURCE);
    (leader, newcomer, followers)
}

/// The client forgets all moves, and so writes to the first incarnations.
fn restart_client(cluster: &mut Cluster) {
    cluster.world.restart(cluster.client);
}

#[test]
fn every_server_moves_twice_and_no_write_is_lost() {
    let mut cluster = Cluster::keeping(2 * SECOND);
    for round in 1..=6 {
        assert_eq!(cluster.write(SOURCE), Position(round));
        move_and_settle(&mut cluster, NodeId(round as usize % 3));
        cluster.world.run_for(5 * SECOND);
    }
}

#[test]
fn a_moved_leader_that_wakes_gains_no_majority_from_a_disk_that_has_forgotten_the_move() {
    for forgetful in 0..2 {
        let mut cluster = Cluster::small();
        let (old, newcomer, mut followers) = move_paused_leader(&mut cluster);
        followers.swap(0, forgetful);
        let [(forgetful, backup), (other, _)] = followers;
        // It hears the old leader first, then the replica that knows of the move, and never the newcomer.
        cluster.world.kill(newcomer);
        cluster.world.pause(other);
        cluster.restart_on(forgetful, Some(backup));
        cluster.world.resume(old);
        cluster.world.run_for(LINKS_CLOSE);
        cluster.world.resume(other);
        restart_client(&mut cluster);
        assert_stopped(&mut cluster);
        cluster.world.start(newcomer);
        cluster.tell_of_moves(cluster.client);
        cluster.settle();
    }
}

#[test]
fn a_move_is_remembered_through_a_loss_of_power() {
    for seed in 0..20 {
        let mut cluster = Cluster::of(seed, 3, 1, Default::default());
        let (old, newcomer, followers) = move_paused_leader(&mut cluster);
        cluster.world.kill(newcomer);
        followers.iter().for_each(|&(follower, _)| cluster.world.cut_power(follower));
        followers.iter().for_each(|&(follower, _)| cluster.world.start(follower));
        cluster.world.resume(old);
        cluster.world.run_for(LINKS_CLOSE);
        restart_client(&mut cluster);
        assert_stopped(&mut cluster);
    }
}

#[test]
fn a_newcomer_does_not_count_on_a_replica_that_forgot_it_before_the_third_knew() {
    let mut cluster = Cluster::small();
    let [old, first, second] = [0, 1, 2].map(NodeId);
    let (backup, newcomer) = (cluster.world.disk(first).image(), cluster.move_server(old));
    separate(&mut cluster, &[second], &[first, newcomer]);
    cluster.world.run_for(LINKS_CLOSE);

    // The first has answered the newcomer. It forgets that, and recovers from the old server and the second.
    cluster.world.pause(newcomer);
    cluster.restart_on(first, Some(backup));
    cluster.world.heal();
    separate(&mut cluster, &[newcomer], &[first, second]);
    cluster.world.run_until(|world| Cluster::has_recovered(world, first));
    cluster.world.heal();
    separate(&mut cluster, &[old, first], &[newcomer, second]);
    cluster.world.resume(newcomer);
    cluster.world.run_for(LINKS_CLOSE);

    // The old server and the first are a majority, so the newcomer and the second must not be.
    cluster.write(SOURCE);
    assert!([newcomer, second].iter().all(|&server| cluster.world.role::<LogServer>(server).leading().is_empty()));
    cluster.world.heal();
    cluster.tell_of_moves(cluster.client);
    cluster.settle();
}

#[test]
fn a_server_that_has_moved_can_be_told_to_trust_its_disk() {
    let mut cluster = Cluster::small();
    let newcomer = move_and_settle(&mut cluster, NodeId(0));
    cluster.write(SOURCE);
    cluster.world.kill(NodeId(2));
    cluster.world.restart(NodeId(1));
    [newcomer, NodeId(1)].into_iter().for_each(|server| trust_disk(cluster.world.disk(server)).unwrap());
    cluster.world.run_for(10 * SECOND);
    assert_eq!(cluster.write(SOURCE), Position(2));
}
