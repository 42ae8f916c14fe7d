//! Pairs: two servers go on through their own restarts while the third is down.

use std::time::Duration;

use cutwater_log::{LogServer, Settings};
use cutwater_protocol::Position;
use cutwater_runtime::{NodeId, simulated::World};
use cutwater_topology::SourceId;

use crate::{
    cluster::{Cluster, SECOND, SOURCE},
    history::{assert_waits, stop},
    recovery::assert_stopped,
};

const MINUTE: Duration = Duration::from_secs(60);
const SERVERS: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];

fn rotations() -> [[NodeId; 3]; 3] {
    [0, 1, 2].map(|first| [0, 1, 2].map(|step| SERVERS[(first + step) % 3]))
}

pub fn is_paired(world: &World, server: NodeId) -> bool {
    world.try_role::<LogServer>(server).is_some_and(|server| server.partner().is_some())
}

/// One write, and then a minute without the third.
fn paired_without(third: NodeId) -> Cluster {
    let mut cluster = Cluster::small();
    cluster.write(SOURCE);
    cluster.world.cut_power(third);
    cluster.world.run_for(MINUTE);
    cluster
}

/// Lets the third return, and waits until the pair has ended.
fn reunite(cluster: &mut Cluster, third: NodeId) {
    cluster.world.heal();
    cluster.world.start(third);
    cluster.settle();
    assert!(!cluster.servers.iter().any(|&server| is_paired(&cluster.world, server)));
}

#[track_caller]
fn assert_stays_stopped(cluster: &mut Cluster) {
    cluster.world.run_for(2 * MINUTE);
    assert_stopped(cluster);
}

#[test]
fn writes_go_on_within_a_second_of_each_partners_return() {
    for [one, other, third] in rotations() {
        let mut cluster = paired_without(third);
        for (round, server) in (0..).zip([one, other, other, one, one, other]) {
            // The leader's log may then be the longer.
            let in_flight = cluster.send_write(SOURCE, 0);
            cluster.world.run_for(Duration::from_micros(300) * round);
            cluster.world.kill(server);
            cluster.world.run_for(Duration::from_millis(700) * round);
            cluster.world.start(server);
            let returned = cluster.world.now();
            cluster.write(SOURCE);
            assert!(cluster.world.now() - returned < SECOND, "{:?} in round {round}", cluster.world.now() - returned);
            cluster.reply(in_flight);
        }
        reunite(&mut cluster, third);
        cluster.world.kill(one);
        assert_eq!(cluster.write(SOURCE), Position(14));
    }
}

#[test]
fn the_partners_of_every_set_may_lose_power_together() {
    let (mut cluster, apart) = (Cluster::in_sets(Settings::default()), SourceId(3));
    let (lost, rest) = ([0, 4].map(NodeId), [1, 2, 3, 5].map(NodeId));
    cluster.world.isolate(&lost);
    cluster.world.run_for(MINUTE);
    for position in 1..4 {
        assert_eq!([SOURCE, apart].map(|source| cluster.write(source)), [Position(position); 2]);
        rest.into_iter().for_each(|server| cluster.world.cut_power(server));
        rest.into_iter().for_each(|server| cluster.world.start(server));
    }
    assert_eq!(cluster.write(apart), Position(4));
    reunite(&mut cluster, lost[0]);
}

#[test]
fn a_partner_on_a_snapshot_of_the_pairs_time_catches_up_before_it_votes() {
    for restarts_too in [false, true] {
        for [forgetful, witness, third] in rotations() {
            let mut cluster = paired_without(third);
            let old = cluster.snapshot(&[forgetful]);
            cluster.write(SOURCE);
            cluster.roll_back(&old);
            restarts_too.then(|| cluster.world.restart(witness));
            assert_eq!(cluster.write(SOURCE), Position(3));
            reunite(&mut cluster, third);
        }
    }
}

#[test]
fn a_partner_on_any_other_disk_waits_for_the_third_or_for_its_own_disk() {
    let [forgetful, _, third] = SERVERS;
    let mut cluster = Cluster::small();
    let before_the_pair = cluster.snapshot(&[forgetful]);
    cluster.world.kill(third);
    cluster.world.run_for(MINUTE);
    for position in 1..4 {
        assert_eq!(cluster.write(SOURCE), Position(position));
        let latest = stop(&mut cluster, &[forgetful]);
        match position {
            1 => cluster.roll_back(&before_the_pair),
            2 => cluster.restart_on(forgetful, Some(cluster.world.disk(forgetful).image())),
            _ => cluster.restart_on(forgetful, None),
        }
        assert_stays_stopped(&mut cluster);
        cluster.roll_back(&latest);
    }
    cluster.write(SOURCE);
    cluster.restart_on(forgetful, None);
    reunite(&mut cluster, third);
    assert_eq!(cluster.write(SOURCE), Position(5));
}

/// One server has a write with each of its mates in turn, and then goes back to before the second.
#[test]
fn a_pair_that_has_ended_is_not_revived_by_one_old_disk() {
    for [forgetful, behind, witness] in rotations() {
        let mut cluster = paired_without(witness);
        let old = cluster.snapshot(&[forgetful]);
        reunite(&mut cluster, witness);
        cluster.world.kill(behind);
        cluster.write(SOURCE);
        cluster.world.kill(witness);
        cluster.roll_back(&old);
        cluster.world.start(behind);
        assert_stays_stopped(&mut cluster);
        reunite(&mut cluster, witness);
        assert_eq!(cluster.write(SOURCE), Position(3));
    }
}

#[test]
fn the_third_does_not_stand_in_for_a_partner_until_that_is_replaced() {
    let ([one, lost, third], mut cluster) = (SERVERS, Cluster::small());
    cluster.world.isolate(&[third]);
    cluster.world.run_for(MINUTE);
    cluster.write(SOURCE);
    // It has been heard a moment ago, so its partner begins to end the pair.
    cluster.world.cut_power(lost);
    cluster.world.heal();
    cluster.world.break_links(third, 1.0);
    assert_stays_stopped(&mut cluster);
    assert!(!is_paired(&cluster.world, one));
    cluster.restart_on(lost, None);
    assert_eq!(cluster.write(SOURCE), Position(2));
}

#[test]
fn no_pair_forms_against_a_server_that_one_of_its_mates_hears() {
    let ([one, other, third], mut cluster) = (SERVERS, Cluster::small());
    cluster.world.block(third, one);
    cluster.world.run_for(2 * MINUTE);
    cluster.world.kill(other);
    cluster.world.heal();
    assert_eq!(cluster.write(SOURCE), Position(1));
}

#[test]
fn a_third_that_is_up_is_heard_if_both_partners_go_back_to_their_pair() {
    for [one, other, third] in rotations() {
        let mut cluster = paired_without(third);
        let old = cluster.snapshot(&[one, other]);
        reunite(&mut cluster, third);
        cluster.world.restart(one);
        cluster.world.restart(other);
        cluster.write(SOURCE);
        cluster.settle();
        let latest = stop(&mut cluster, &[one, other]);
        cluster.world.delay_messages(third, SECOND / 4);
        cluster.roll_back(&old);
        assert_waits(&mut cluster, &SERVERS, "outdated");
        cluster.roll_back(&latest);
        assert_eq!(cluster.write(SOURCE), Position(3));
    }
}

#[test]
fn the_third_may_move_while_the_partners_are_down() {
    let [one, other, third] = SERVERS;
    let mut cluster = paired_without(third);
    stop(&mut cluster, &[one, other]);
    let newcomer = cluster.move_server(third);
    [one, other].into_iter().for_each(|server| cluster.world.start(server));
    assert_eq!(cluster.write(SOURCE), Position(2));
    [one, other, cluster.client].into_iter().for_each(|machine| cluster.tell_of_moves(machine));
    reunite(&mut cluster, newcomer);
    cluster.world.kill(one);
    assert_eq!(cluster.write(SOURCE), Position(3));
}
