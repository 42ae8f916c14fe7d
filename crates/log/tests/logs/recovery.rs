//! The recovery protocol, guard by guard.

use cutwater_log::LogServer;
use cutwater_protocol::{
    Position,
    log::{Overload, Reply, Request},
};
use cutwater_runtime::{
    NodeId,
    simulated::{Image, Latencies},
};
use cutwater_topology::Publisher;

use crate::{
    client::TestClient,
    cluster::{Cluster, LOG, SECOND, SOURCE, read_after},
    moves::separate,
};

/// Long enough for the links across a partition to close, and lose what was on its way.
pub const LINKS_CLOSE: std::time::Duration = std::time::Duration::from_secs(30);

/// Writes a few megabytes, which take a follower many appends or pieces.
fn write_much(cluster: &mut Cluster) {
    for request_id in [(); 40].map(|()| cluster.send_write(SOURCE, 100_000)) {
        cluster.reply(request_id);
    }
}

/// Cuts off a follower, and writes. Returns the leader, and the other follower with its disk from before the write.
fn write_at_two_replicas(cluster: &mut Cluster) -> (NodeId, NodeId, Image) {
    let [leader, witness, absent] = cluster.leader_first(LOG);
    let backup = cluster.world.disk(witness).image();
    cluster.world.isolate(&[absent]);
    cluster.world.run_for(LINKS_CLOSE);
    cluster.write(SOURCE);
    (leader, witness, backup)
}

#[track_caller]
pub fn assert_stopped(cluster: &mut Cluster) {
    let transaction = cluster.transaction();
    let reply = cluster.ask(Request::Write { source: SOURCE, batch: transaction.into() });
    assert!(matches!(reply, Reply::Unknown | Reply::Overloaded(Overload::Halted)), "{reply:?}");
}

#[test]
fn a_leader_forgets_what_a_follower_had_matched_before_its_disk_went_back() {
    let mut cluster = Cluster::small();
    let [_, first, second] = cluster.leader_first(LOG);
    let backup = cluster.world.disk(second).image();
    for (follower, disk) in [(first, None), (second, Some(backup))] {
        cluster.write(SOURCE);
        cluster.settle();
        cluster.restart_on(follower, disk);
        cluster.settle();
    }
}

#[test]
fn a_follower_returns_empty_while_its_acknowledgements_are_still_under_way() {
    for seed in 0..20 {
        let mut cluster = Cluster::of(seed, 3, 1, Default::default());
        let [leader, follower, _] = cluster.leader_first(LOG);
        assert!(follower < leader, "the follower must be the one that dials, or the leader has one link at a time");
        cluster.world.set_latencies(Latencies { message: SECOND / 1000..SECOND / 2, ..Latencies::CALM });
        cluster.send_write(SOURCE, 0);
        cluster.world.block(follower, leader);
        cluster.world.run_for(SECOND);
        cluster.world.cut_power(follower);
        cluster.restart_on(follower, None);
        cluster.world.set_latencies(Latencies { hiccups: 0.2, ..Latencies::CALM });
        cluster.world.heal();
        cluster.world.set_latencies(Latencies::CALM);
        cluster.settle();
    }
}

#[test]
fn a_restarted_replica_makes_no_majority_until_it_has_heard_both_others() {
    let mut cluster = Cluster::small();
    let (leader, witness, backup) = write_at_two_replicas(&mut cluster);
    cluster.world.kill(leader);
    cluster.restart_on(witness, Some(backup));
    cluster.world.heal();
    assert_stopped(&mut cluster);
    cluster.world.start(leader);
    cluster.settle();
}

#[test]
fn a_recovering_replica_votes_for_no_log_that_is_worse_than_one_it_has_heard_of() {
    let mut cluster = Cluster::small();
    let (leader, witness, backup) = write_at_two_replicas(&mut cluster);
    // The witness hears the leader's report, but takes no entries until it has the other's too.
    cluster.restart_on(witness, Some(backup));
    cluster.world.run_for(SECOND / 2);
    cluster.world.kill(leader);
    cluster.world.heal();
    assert_stopped(&mut cluster);
    cluster.world.start(leader);
    cluster.settle();
}

/// It dies before the witness has its tenure, or has its answer, or has its entries; or after.
#[test]
fn the_write_outlives_a_leader_that_dies_at_any_step_of_a_recovery() {
    for steps in 0..16 {
        let mut cluster = Cluster::small();
        let (leader, witness, backup) = write_at_two_replicas(&mut cluster);
        let absent = *cluster.servers.iter().find(|server| ![leader, witness].contains(server)).unwrap();
        cluster.world.kill(witness);
        cluster.world.heal();
        separate(&mut cluster, &[leader], &[absent]);
        cluster.restart_on(witness, Some(backup));
        for _ in 0..steps {
            while cluster.world.step(std::time::Duration::MAX) != Some(witness) {}
        }
        cluster.world.kill(leader);
        cluster.world.run_for(10 * SECOND);
        cluster.world.heal();
        cluster.world.start(leader);
        assert_eq!(cluster.write(SOURCE), Position(2), "after {steps} steps");
    }
}

#[test]
fn a_deposed_leader_gains_no_majority_from_a_disk_that_has_forgotten_the_term() {
    let mut cluster = Cluster::small();
    let deposed = cluster.leader_first(LOG)[0];
    let backups: Vec<_> = cluster.servers.iter().map(|&server| cluster.world.disk(server).image()).collect();
    cluster.world.pause(deposed);
    let others: Vec<_> = cluster.servers.iter().copied().filter(|&server| server != deposed).collect();
    others.iter().for_each(|&other| cluster.world.block(other, deposed));
    cluster.world.run_for(LINKS_CLOSE);
    cluster.write(SOURCE);

    let successor = cluster.leader_first(LOG)[0];
    let forgetful = others[usize::from(others[0] == successor)];
    cluster.restart_on(forgetful, Some(backups[forgetful.0].clone()));
    cluster.world.run_for(SECOND / 2);
    cluster.world.kill(successor);
    cluster.world.kill(cluster.client);
    cluster.world.heal();
    cluster.world.start(cluster.client);
    cluster.world.resume(deposed);
    assert_stopped(&mut cluster);
    cluster.world.start(successor);
    cluster.settle();
}

/// Here the replica reaches both others at once, as it must to take a tenure. The successor dies at any step from then on.
#[test]
fn a_replica_learns_the_term_that_it_has_forgotten_from_an_answer_alone() {
    for steps in 0..24 {
        let mut cluster = Cluster::small();
        let [deposed, others @ ..] = cluster.leader_first(LOG);
        let backups: Vec<_> = cluster.servers.iter().map(|&server| cluster.world.disk(server).image()).collect();
        cluster.world.pause(deposed);
        separate(&mut cluster, &[deposed], &others);
        cluster.world.run_for(LINKS_CLOSE);
        cluster.write(SOURCE);

        let successor = cluster.leader_first(LOG)[0];
        let forgetful = others[usize::from(others[0] == successor)];
        [forgetful, cluster.client].into_iter().for_each(|machine| cluster.world.kill(machine));
        cluster.world.heal();
        separate(&mut cluster, &[deposed], &[successor]);
        cluster.world.resume(deposed);
        cluster.restart_on(forgetful, Some(backups[forgetful.0].clone()));
        for _ in 0..steps {
            while cluster.world.step(std::time::Duration::MAX) != Some(forgetful) {}
        }
        cluster.world.kill(successor);
        cluster.world.start(cluster.client);
        let request_id = cluster.send_write(SOURCE, 0);
        assert_ne!(cluster.reply(request_id), crate::written(1), "after {steps} steps");
    }
}

#[test]
fn a_recovering_replica_lets_its_leaders_lease_run_out() {
    let mut cluster = Cluster::small();
    write_much(&mut cluster);
    let [leader, follower, _] = cluster.leader_first(LOG);
    cluster.restart_on(follower, None);
    cluster.world.run_until(|world| world.disk(follower).used_bytes() > 100_000);
    cluster.world.pause(leader);
    let paused = cluster.world.now();
    cluster.write(SOURCE);
    assert!(cluster.world.now() - paused < 4 * SECOND);
}

#[test]
fn a_server_takes_back_no_log_while_it_is_being_refilled_with_another() {
    let mut cluster = Cluster::small();
    (0..8).for_each(|_| write_much(&mut cluster));
    let server = cluster.leader(Publisher::Cuts).unwrap();
    cluster.world.kill(server);
    cluster.world.run_for(3 * SECOND);
    cluster.world.set_latencies(Latencies { message: SECOND / 8..SECOND / 7, ..Latencies::CALM });
    cluster.restart_on(server, None);
    cluster.world.run_until(|world| !world.role::<LogServer>(server).leading().is_empty());
    assert!(Cluster::has_recovered(&cluster.world, server));
}

#[test]
fn all_restart_at_once_with_one_disk_empty_or_old() {
    for is_empty in [false, true] {
        let mut cluster = Cluster::small();
        let (leader, witness, backup) = write_at_two_replicas(&mut cluster);
        cluster.servers.iter().for_each(|&server| cluster.world.kill(server));
        cluster.world.heal();
        cluster.restart_on(witness, Some(backup).filter(|_| !is_empty));
        cluster.servers.iter().filter(|&&it| it != witness).for_each(|&server| cluster.world.start(server));
        assert_eq!(cluster.write(SOURCE), Position(2), "{leader:?} has the write");
    }
}

#[test]
fn an_empty_replica_fetches_a_snapshot_of_many_pieces_even_if_its_links_keep_breaking() {
    let mut cluster = Cluster::keeping(2 * SECOND);
    write_much(&mut cluster);
    cluster.world.run_for(10 * SECOND);
    assert_eq!(cluster.ask(read_after(0, 1)), Reply::Gone);

    let [_, follower, _] = cluster.leader_first(LOG);
    cluster.restart_on(follower, None);
    for megabytes in 1..4 {
        cluster.world.run_until(|world| world.disk(follower).used_bytes() > megabytes << 20);
        cluster.world.break_links(follower, 1.0);
    }
    cluster.with_client(TestClient::read_afresh);
    cluster.settle();
}
