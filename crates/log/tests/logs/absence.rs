//! One server of a set is away for long, and the other two restart or go back meanwhile.

use std::time::Duration;

use cutwater_protocol::Position;
use cutwater_runtime::NodeId;

use crate::{
    cluster::{Cluster, SECOND, SOURCE},
    history::{assert_waits, stop},
    recovery::assert_stopped,
};

const MINUTE: Duration = Duration::from_secs(60);
const SERVERS: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];

pub fn rotations() -> [[NodeId; 3]; 3] {
    [0, 1, 2].map(|first| [0, 1, 2].map(|step| SERVERS[(first + step) % 3]))
}

/// One write, and then a minute without the third.
pub fn long_without(third: NodeId) -> Cluster {
    let mut cluster = Cluster::small();
    cluster.write(SOURCE);
    cluster.world.cut_power(third);
    cluster.world.run_for(MINUTE);
    cluster
}

pub fn reunite(cluster: &mut Cluster, third: NodeId) {
    cluster.world.heal();
    cluster.world.start(third);
    cluster.settle();
}

#[track_caller]
pub fn assert_stays_stopped(cluster: &mut Cluster) {
    cluster.world.run_for(2 * MINUTE);
    assert_stopped(cluster);
}

/// One server has a write with each of its mates in turn, and then goes back to before the second.
#[test]
fn one_snapshot_from_an_absence_waits_for_the_third() {
    for [forgetful, behind, witness] in rotations() {
        let mut cluster = long_without(witness);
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
fn two_snapshots_from_an_absence_wait_for_the_third() {
    for [one, other, third] in rotations() {
        let mut cluster = long_without(third);
        let old = cluster.snapshot(&[one, other]);
        reunite(&mut cluster, third);
        // From here on the third has a copy of whatever is committed.
        cluster.world.kill(one);
        cluster.world.run_for(5 * SECOND);
        cluster.write(SOURCE);
        stop(&mut cluster, &SERVERS);
        cluster.roll_back(&old);
        assert_stays_stopped(&mut cluster);
        reunite(&mut cluster, third);
        assert_eq!(cluster.write(SOURCE), Position(3));
    }
}

#[test]
fn a_server_that_was_cut_off_for_long_stands_in_for_one_that_dies() {
    for [_, lost, third] in rotations() {
        let mut cluster = Cluster::small();
        cluster.world.isolate(&[third]);
        cluster.world.run_for(MINUTE);
        cluster.write(SOURCE);
        cluster.world.cut_power(lost);
        cluster.world.heal();
        assert_eq!(cluster.write(SOURCE), Position(2));
    }
}

#[test]
fn a_third_that_is_up_is_heard_if_both_others_go_back_to_its_absence() {
    for [one, other, third] in rotations() {
        let mut cluster = long_without(third);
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
