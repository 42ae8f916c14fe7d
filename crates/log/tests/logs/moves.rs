//! Servers that move while their predecessors run on: the fence, rule by rule.

use cutwater_log::{LogServer, Seal, reseal};
use cutwater_protocol::Position;
use cutwater_runtime::{
    Disk, NodeId,
    simulated::{Image, World},
};

use crate::{
    cluster::{Cluster, LOG, SECOND, SOURCE},
    history::assert_waits,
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

/// The two that stay have all that the leaver had, so the newcomer owes nothing.
#[test]
fn a_newcomer_and_one_sealed_folder_refill_the_third_unless_the_newcomer_has_run_before() {
    for has_run in [false, true] {
        let (mut cluster, [leaver, lost, kept]) = (Cluster::small(), [0, 1, 2].map(NodeId));
        // In place of a handover: what is committed from here on is on both disks that stay.
        cluster.world.kill(leaver);
        cluster.write(SOURCE);
        cluster.until(|client| client.cut_follower.latest_vector().is_some_and(|cut| cut.position(SOURCE).0 == 1));
        let newcomer = if has_run { move_and_settle(&mut cluster, leaver) } else { cluster.move_server(leaver) };
        [leaver, lost, newcomer].into_iter().for_each(|server| cluster.world.kill(server));
        cluster.world.restart(kept);
        [lost, newcomer].into_iter().for_each(|server| cluster.restart_on(server, None));
        cluster.tell_of_moves(cluster.client);
        if has_run {
            assert_waits(&mut cluster, &[lost, kept, newcomer], "fewer than two");
            // The roll call would find it outdated even if it had sealed itself.
            assert_eq!(reseal(cluster.world.disk(newcomer)).unwrap(), Some(Seal::Missing));
        } else {
            assert_eq!(cluster.write(SOURCE), Position(2));
            cluster.settle();
        }
    }
}

/// Moves the first two servers, and stops all. Returns the two newcomers, and the three disks from before.
fn move_two_and_stop(cluster: &mut Cluster) -> ([NodeId; 2], [Image; 3]) {
    let copies = [0, 1, 2].map(|server| cluster.world.disk(NodeId(server)).image());
    let newcomers = [0, 1].map(NodeId).map(|server| {
        cluster.world.kill(server);
        move_and_settle(cluster, server)
    });
    cluster.servers.iter().for_each(|&server| cluster.world.kill(server));
    (newcomers, copies)
}

/// Has the first servers go on from copies, as an operator may who wrongly vouches for them.
fn go_on_from(cluster: &mut Cluster, copies: [Image; 3]) {
    cluster.world.kill(cluster.client);
    for (server, copy) in (0..).map(NodeId).zip(copies) {
        cluster.restart_on(server, Some(copy));
        reseal(cluster.world.disk(server)).unwrap();
    }
    cluster.world.run_for(10 * SECOND);
}

#[test]
fn two_moves_that_a_put_back_has_undone_take_no_replica_from_it() {
    for (restarts_beside_them, has_tenures) in [(false, true), (true, true), (true, false)] {
        let mut cluster = Cluster::small();
        let (newcomers, copies) = move_two_and_stop(&mut cluster);
        let first = [0, 1, 2].map(NodeId);
        cluster.world.run_for(SECOND);
        go_on_from(&mut cluster, copies);
        let have_recovered = |world: &World| first.iter().all(|&server| Cluster::has_recovered(world, server));
        cluster.world.run_until(have_recovered);

        if restarts_beside_them {
            first.into_iter().for_each(|server| cluster.world.kill(server));
            cluster.world.start(first[2]);
        }
        for server in newcomers {
            cluster.world.set_clock_error(server, 86_400_000);
            if !has_tenures {
                cluster.world.disk(server).remove("tenures").unwrap();
            }
            cluster.world.start(server);
        }
        cluster.world.run_for(LINKS_CLOSE);
        first.into_iter().for_each(|server| cluster.world.restart(server));
        cluster.world.run_until(have_recovered);
        assert!(newcomers.iter().all(|&server| !Cluster::has_recovered(&cluster.world, server)));
    }
}

#[test]
fn an_empty_replica_rejoins_its_put_back_mates_though_it_hears_the_undone_moves_first() {
    let mut cluster = Cluster::small();
    let (newcomers, copies) = move_two_and_stop(&mut cluster);
    let first = [0, 1, 2].map(NodeId);
    cluster.world.run_for(SECOND);
    go_on_from(&mut cluster, copies);
    let have_recovered = |world: &World| first.iter().all(|&server| Cluster::has_recovered(world, server));
    cluster.world.run_until(have_recovered);
    newcomers.into_iter().for_each(|server| cluster.world.start(server));
    cluster.world.run_for(LINKS_CLOSE);

    first[..2].iter().for_each(|&server| cluster.world.pause(server));
    cluster.restart_on(first[2], None);
    cluster.world.run_for(LINKS_CLOSE);
    first[..2].iter().for_each(|&server| cluster.world.resume(server));
    cluster.world.run_for(LINKS_CLOSE);
    assert!(!cluster.world.disk(first[2]).image().contains_key("moved-servers"));
    cluster.world.run_until(have_recovered);
}

#[test]
fn an_empty_replica_joins_two_real_newcomers_though_their_predecessors_dial_it() {
    let mut cluster = Cluster::small();
    let (newcomers, _) = move_two_and_stop(&mut cluster);
    newcomers.into_iter().for_each(|server| cluster.world.start(server));
    cluster.restart_on(NodeId(2), None);
    cluster.world.run_for(2 * SECOND);
    [NodeId(0), NodeId(1)].into_iter().for_each(|predecessor| cluster.world.start(predecessor));
    cluster.settle();
    assert_eq!(cluster.write(SOURCE), Position(1));
}

#[test]
fn a_lone_disk_from_before_two_moves_learns_of_them_from_the_newcomers() {
    let mut cluster = Cluster::small();
    let (newcomers, [.., copy]) = move_two_and_stop(&mut cluster);
    cluster.restart_on(NodeId(2), Some(copy));
    [NodeId(0), NodeId(1)].into_iter().for_each(|predecessor| cluster.world.start(predecessor));
    cluster.world.run_for(LINKS_CLOSE);
    newcomers.into_iter().for_each(|server| cluster.world.start(server));
    cluster.settle();
    assert_eq!(cluster.write(SOURCE), Position(1));
}

#[test]
fn a_folder_that_was_left_behind_refills_nobody() {
    let mut cluster = Cluster::small();
    let (newcomers, _) = move_two_and_stop(&mut cluster);
    let first = [0, 1, 2].map(NodeId);
    cluster.world.start(first[0]);
    first[1..].iter().for_each(|&server| cluster.restart_on(server, None));
    restart_client(&mut cluster);
    assert_waits(&mut cluster, &first, "fewer than two");

    newcomers.into_iter().for_each(|server| cluster.world.start(server));
    cluster.tell_of_moves(cluster.client);
    cluster.settle();
    assert_eq!(cluster.write(SOURCE), Position(1));
}
