//! A server restarts while a mate is down, and shows by its note that its disk has not gone back.

use cutwater_log::Settings;
use cutwater_protocol::Position;
use cutwater_runtime::{NodeId, simulated::Snapshot};
use cutwater_topology::SourceId;

use crate::{
    absence::{assert_stays_stopped, long_without, reunite, rotations},
    cluster::{Cluster, NOTE_AFTER_START, SECOND, SOURCE},
    moves::separate,
};

/// Stops a server, and takes a snapshot of its machine with the memory.
fn stop_and_save(cluster: &mut Cluster, server: NodeId) -> (Vec<(NodeId, Snapshot)>, Vec<u8>) {
    cluster.world.kill(server);
    (cluster.snapshot(&[server]), cluster.world.note(server).clone())
}

fn restore(cluster: &mut Cluster, (volume, note): &(Vec<(NodeId, Snapshot)>, Vec<u8>)) {
    cluster.world.kill(volume[0].0);
    cluster.world.note(volume[0].0).clone_from(note);
    cluster.roll_back(volume);
}

#[test]
fn two_servers_restart_in_turn_beside_a_dead_third() {
    for [one, other, dead] in rotations() {
        let mut cluster = long_without(dead);
        for (position, server) in (2..).zip([one, other, other, one]) {
            let began = cluster.world.now();
            cluster.world.restart(server);
            assert_eq!(cluster.write(SOURCE), Position(position));
            assert!(cluster.world.now() - began < 2 * SECOND, "{:?}", cluster.world.now() - began);
        }
        reunite(&mut cluster, dead);
    }
}

#[test]
fn a_note_outlasts_a_start_that_has_come_to_nothing() {
    let [server, voucher, dead] = rotations()[0];
    let mut cluster = long_without(dead);
    cluster.world.pause(voucher);
    for _ in 0..3 {
        cluster.world.restart(server);
        cluster.world.run_for(SECOND);
    }
    cluster.world.resume(voucher);
    assert_eq!(cluster.write(SOURCE), Position(2));
}

#[test]
fn a_reboot_a_copy_and_a_restart_of_both_wait_for_the_third() {
    let faults: [fn(&mut Cluster, [NodeId; 2]); 3] = [
        |cluster, [one, _]| cluster.world.cut_power(one),
        |cluster, [one, _]| cluster.restart_on(one, Some(cluster.world.disk(one).image())),
        |cluster, both| both.into_iter().for_each(|server| cluster.world.kill(server)),
    ];
    for ([one, other, dead], fault) in rotations().into_iter().zip(faults) {
        let mut cluster = long_without(dead);
        fault(&mut cluster, [one, other]);
        [one, other].into_iter().for_each(|server| cluster.world.start(server));
        assert_stays_stopped(&mut cluster);
        reunite(&mut cluster, dead);
        assert_eq!(cluster.write(SOURCE), Position(2));
    }
}

/// One zone is reverted, while a second was away and the third is silent. The note names the one that was away, which has run all along.
#[test]
fn a_reverted_volume_waits_for_the_only_other_copy_of_a_write_however_often_it_starts() {
    for [reverted, away, silent] in rotations() {
        let mut cluster = Cluster::small();
        // A note keeps its voucher until that has been silent for a while.
        cluster.world.restart(silent);
        cluster.settle();
        let old = cluster.snapshot(&[reverted]);
        cluster.world.isolate(&[away]);
        cluster.write(SOURCE);
        cluster.world.kill(reverted);
        cluster.world.pause(silent);
        cluster.world.run_for(60 * SECOND);
        cluster.roll_back(&old);
        cluster.world.heal();
        // Each start begins a later file of the write-ahead log.
        for _ in 0..10 {
            cluster.world.run_for(3 * SECOND);
            cluster.world.restart(reverted);
        }
        assert_stays_stopped(&mut cluster);
        cluster.world.resume(silent);
        // The write that has timed out takes effect now, if it has waited at the silent one.
        assert!([2, 3].map(Position).contains(&cluster.write(SOURCE)));
        cluster.settle();
    }
}

#[test]
fn a_stopped_machine_that_is_restored_with_its_memory_finds_no_second_voucher() {
    for [restored, voucher, away] in rotations() {
        let mut cluster = Cluster::small();
        cluster.world.isolate(&[away]);
        cluster.world.run_for(60 * SECOND);
        let machine = stop_and_save(&mut cluster, restored);
        cluster.world.start(restored);
        cluster.write(SOURCE);
        cluster.world.cut_power(voucher);
        restore(&mut cluster, &machine);
        cluster.world.heal();
        assert_stays_stopped(&mut cluster);
        reunite(&mut cluster, voucher);
        assert_eq!(cluster.write(SOURCE), Position(2));
    }
}

#[test]
fn nor_does_the_first_vouch_again() {
    for [restored, voucher, third] in rotations() {
        let mut cluster = long_without(third);
        let machine = stop_and_save(&mut cluster, restored);
        cluster.world.start(restored);
        reunite(&mut cluster, third);
        cluster.world.isolate(&[voucher]);
        cluster.world.run_for(60 * SECOND);
        cluster.write(SOURCE);
        cluster.world.cut_power(third);
        restore(&mut cluster, &machine);
        cluster.world.heal();
        assert_stays_stopped(&mut cluster);
        reunite(&mut cluster, third);
        assert_eq!(cluster.write(SOURCE), Position(3));
    }
}

/// Bug 1063. Each start fails one operation of its disk later than the one before, and only the disk loses its power.
#[test]
fn a_note_outlasts_a_start_that_is_cut_short_at_any_operation() {
    let [server, _, dead] = rotations()[0];
    let mut cluster = long_without(dead);
    for (position, operations) in (2..).zip(0..60) {
        cluster.world.kill(server);
        cluster.world.disk(server).lose_power_after(operations);
        cluster.world.start(server);
        cluster.world.kill(server);
        cluster.world.disk(server).repair();
        *cluster.world.note(server) = NOTE_AFTER_START.take();
        cluster.world.start(server);
        assert_eq!(cluster.write(SOURCE), Position(position));
    }
}

/// Bug 1063.
#[test]
fn a_note_outlasts_a_grant_that_its_process_has_not_heard() {
    let [server, voucher, dead] = rotations()[0];
    let mut cluster = long_without(dead);
    cluster.world.delay_messages(voucher, SECOND / 20);
    for (position, step) in (2..).zip(0..40) {
        for _ in 0..2 {
            cluster.world.restart(server);
            cluster.world.run_for(step * SECOND / 50);
        }
        cluster.world.restart(server);
        assert_eq!(cluster.write(SOURCE), Position(position));
    }
}

/// The servers of this source are the last three of six, each on a host of its own.
const APART: SourceId = SourceId(3);

fn six_hosts() -> Cluster {
    let mut cluster = Cluster::in_sets_on(Settings::default(), |server| Some(format!("h{server}")));
    cluster.write(APART);
    cluster.world.run_for(5 * SECOND);
    cluster
}

fn orders() -> impl Iterator<Item = [NodeId; 3]> {
    let both = rotations().into_iter().flat_map(|[first, one, other]| [[first, one, other], [first, other, one]]);
    both.map(|order| order.map(|server| NodeId(server.0 + 3)))
}

#[track_caller]
fn assert_takes_no_write(cluster: &mut Cluster) {
    let write = cluster.send_write(APART, 0);
    cluster.world.run_for(120 * SECOND);
    let reply = cluster.client().replies.get(&write);
    assert!(!matches!(reply, Some(cutwater_protocol::log::Reply::Written(..))), "{reply:?}");
}

/// Bug 1061.
#[test]
fn with_an_arbiter_a_server_resumes_whichever_mate_dies_while_it_is_down() {
    for [server, _, dead] in orders() {
        let mut cluster = six_hosts();
        cluster.world.kill(server);
        cluster.world.cut_power(dead);
        cluster.world.run_for(60 * SECOND);
        cluster.world.start(server);
        assert_eq!(cluster.write(APART), Position(2));
        // From here on its note names the mate that is left.
        rotations()[0].into_iter().for_each(|arbiter| cluster.world.restart(arbiter));
        cluster.world.restart(server);
        assert_eq!(cluster.write(APART), Position(3));
    }
}

#[test]
fn an_arbiter_grants_no_second_start_by_one_note_though_it_has_restarted() {
    for ([restored, first, second], restarts) in orders().zip([false, true].into_iter().cycle()) {
        let mut cluster = six_hosts();
        let machine = stop_and_save(&mut cluster, restored);
        cluster.world.isolate(&[second]);
        cluster.world.start(restored);
        assert_eq!(cluster.write(APART), Position(2));
        cluster.world.cut_power(first);
        cluster.world.kill(restored);
        for arbiter in rotations()[0].into_iter().filter(|_| restarts) {
            cluster.world.restart(arbiter);
            cluster.world.run_for(5 * SECOND);
        }
        restore(&mut cluster, &machine);
        cluster.world.heal();
        assert_takes_no_write(&mut cluster);
        reunite(&mut cluster, first);
    }
}

#[test]
fn a_server_that_hears_both_mates_waits_for_no_arbiter() {
    for [server, ..] in orders() {
        let mut cluster = six_hosts();
        cluster.world.kill(server);
        separate(&mut cluster, &[server], &rotations()[0]);
        cluster.world.start(server);
        cluster.world.run_until(|world| Cluster::has_recovered(world, server));
    }
}
