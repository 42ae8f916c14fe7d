//! Disks of another cluster, and machines that are replaced under their name.

use cutwater_log::{LogServer, Settings, identify};
use cutwater_protocol::{Position, Waiting};
use cutwater_runtime::{Disk, NodeId, simulated::Image};
use cutwater_topology::SourceId;

use crate::{
    cluster::{Cluster, SECOND, SOURCE, read_after, transactions},
    moves::separate,
    recovery::{LINKS_CLOSE, assert_stopped},
};

/// The disk of a server in another cluster, whose log is longer and has a later term.
pub fn foreign_disk(server: NodeId) -> Image {
    let mut other = Cluster::of(2, 3, 1, Settings::default());
    for _ in 0..4 {
        other.servers.clone().into_iter().for_each(|server| other.world.restart(server));
        other.write(SOURCE);
    }
    other.world.run_for(5 * SECOND);
    other.world.disk(server).image()
}

/// The same as it would be from before format 7.
fn unidentified(mut disk: Image) -> Image {
    disk.retain(|name, _| name.contains('.'));
    disk
}

fn archives(disk: &Image) -> Vec<&Vec<u8>> {
    disk.iter().filter(|(name, _)| name.contains("source") && name.contains(".entries")).map(|(_, it)| it).collect()
}

fn has_said(cluster: &Cluster, server: NodeId, words: &str) -> bool {
    cluster.world.fatal_errors().iter().any(|(node, reason)| *node == server && reason.contains(words))
}

fn length(cluster: &mut Cluster) -> usize {
    transactions(cluster.ask(read_after(0, 100))).len()
}

#[test]
fn the_disk_of_another_cluster_takes_no_part_and_is_left_as_it_is() {
    for server in (0..3).map(NodeId) {
        let (mut cluster, foreign) = (Cluster::small(), foreign_disk(server));
        cluster.write(SOURCE);
        cluster.restart_on(server, Some(foreign.clone()));
        cluster.world.run_for(LINKS_CLOSE);
        assert_eq!(cluster.write(SOURCE), Position(2));
        assert!(has_said(&cluster, server, "those of cluster"));
        assert_eq!(archives(&cluster.world.disk(server).image()), archives(&foreign));

        cluster.restart_on(server, None);
        cluster.settle();
        assert_eq!(length(&mut cluster), 2);
    }
}

/// No two of the three name another cluster than the third, so none is stopped for its folder.
#[test]
fn the_disks_of_three_clusters_make_no_log() {
    let mut cluster = Cluster::small();
    cluster.write(SOURCE);
    cluster.settle();
    let mut third = Cluster::of(3, 3, 1, Settings::default());
    third.write(SOURCE);
    cluster.restart_on(NodeId(1), Some(foreign_disk(NodeId(1))));
    cluster.restart_on(NodeId(2), Some(third.world.disk(NodeId(2)).image()));
    cluster.world.run_for(LINKS_CLOSE);
    assert!([1, 2].iter().all(|&server| !Cluster::has_recovered(&cluster.world, NodeId(server))));
    assert_stopped(&mut cluster);
    // Their branches would keep them apart too, but only their clusters make them no witnesses for one another.
    let waiting = [1, 2].map(|server| cluster.world.role::<LogServer>(NodeId(server)).waiting());
    assert!(waiting.iter().all(|it| matches!(it, Some(Waiting::ForServers(_)))), "{waiting:?}");
}

#[test]
fn an_empty_disk_joins_neither_of_two_clusters() {
    let (mut cluster, [empty, foreign]) = (Cluster::small(), [0, 1].map(NodeId));
    cluster.write(SOURCE);
    cluster.settle();
    let own = cluster.snapshot(&[foreign]);
    cluster.restart_on(empty, None);
    cluster.restart_on(foreign, Some(foreign_disk(foreign)));
    assert_stopped(&mut cluster);
    assert_eq!(identify(cluster.world.disk(empty)).unwrap().0, None);
    cluster.roll_back(&own);
    cluster.settle();
}

#[test]
fn logs_that_name_no_cluster_are_set_aside_and_their_server_is_refilled() {
    let (mut cluster, server) = (Cluster::small(), NodeId(0));
    let foreign = unidentified(foreign_disk(server));
    cluster.write(SOURCE);
    cluster.restart_on(server, Some(foreign.clone()));
    cluster.settle();
    assert_eq!(length(&mut cluster), 1);
    let kept = cluster.world.disk(server).image();
    assert!(archives(&foreign).iter().all(|archive| archives(&kept).contains(archive)));
}

#[test]
fn folders_from_before_there_were_ids_found_their_cluster_and_keep_their_logs() {
    let mut cluster = Cluster::of(1, 6, 4, Settings::default());
    cluster.write(SourceId(3));
    cluster.servers.iter().for_each(|&server| cluster.world.kill(server));
    for server in cluster.servers.clone() {
        cluster.restart_on(server, Some(unidentified(cluster.world.disk(server).image())));
    }
    assert_eq!(cluster.write(SourceId(3)), Position(2));
    cluster.settle();
    assert!(cluster.servers.iter().all(|&server| identify(cluster.world.disk(server)).unwrap().0.is_some()));
    assert_eq!(cluster.world.fatal_errors(), []);
}

#[test]
fn an_empty_disk_is_refilled_beside_two_folders_that_have_no_cluster_yet() {
    for empty in (0..3).map(NodeId) {
        let mut cluster = Cluster::small();
        cluster.write(SOURCE);
        cluster.servers.iter().for_each(|&server| cluster.world.kill(server));
        let twins = [0, 1, 2].map(NodeId).map(|server| match server == empty {
            true => cluster.start_twin(server, Image::new()),
            false => cluster.start_twin(server, unidentified(cluster.world.disk(server).image())),
        });
        twins.iter().for_each(|&dialer| twins.iter().for_each(|&twin| cluster.world.point(dialer, twin)));
        cluster.settle();
        assert_eq!(cluster.write(SOURCE), Position(2));
        let clusters = twins.map(|twin| identify(cluster.world.disk(twin)).unwrap().0);
        assert!(clusters[0].is_some() && clusters == [clusters[0]; 3]);
    }
}

/// Cuts a server off, and replaces its machine by one that is empty or has a copy of its disk.
fn replace(cluster: &mut Cluster, old: NodeId, is_copied: bool) -> NodeId {
    let disk = if is_copied { cluster.world.disk(old).image() } else { Image::new() };
    cluster.world.isolate(&[old]);
    cluster.world.run_for(LINKS_CLOSE);
    let new = cluster.start_twin(old, disk);
    cluster.world.block(old, new);
    cluster.settle();
    new
}

#[test]
fn a_replaced_machine_that_returns_makes_no_majority() {
    for (seats, is_copied, forgets) in [([0, 1, 2], false, false), ([2, 0, 1], true, false), ([1, 2, 0], false, true)] {
        let (mut cluster, [old, misled, other]) = (Cluster::small(), seats.map(NodeId));
        let new = replace(&mut cluster, old, is_copied);
        if forgets {
            cluster.world.kill(new);
            [misled, other].into_iter().for_each(|server| cluster.world.cut_power(server));
            [misled, other].into_iter().for_each(|server| cluster.world.start(server));
        }
        cluster.world.heal();
        separate(&mut cluster, &[old, misled], &[new, other]);
        cluster.world.point(misled, old);
        cluster.world.run_for(LINKS_CLOSE);
        assert!([old, misled].iter().all(|&it| cluster.world.role::<LogServer>(it).leading().is_empty()));
        assert!(has_said(&cluster, old, "another process"));
    }
}

#[test]
fn a_replacement_does_not_count_on_a_replica_that_has_since_forgotten_it() {
    let (mut cluster, [old, first, second]) = (Cluster::small(), [0, 1, 2].map(NodeId));
    let (volume, deaths) = (cluster.snapshot(&[first]), cluster.world.deaths(old));
    separate(&mut cluster, &[old, first], &[second]);
    separate(&mut cluster, &[old], &[first]);
    cluster.world.run_for(LINKS_CLOSE);

    // The second greets the new machine, but never hears of its tenure. If it did, the old one would start again.
    cluster.world.pause(first);
    let new = cluster.start_twin(old, Image::new());
    cluster.world.point(cluster.client, old);
    cluster.world.run_for(2 * SECOND);
    separate(&mut cluster, &[new], &[second]);
    cluster.world.resume(first);
    cluster.world.run_until(|world| identify(world.disk(new)).unwrap().0.is_some());
    cluster.world.run_for(LINKS_CLOSE);

    // The first has answered the new machine. It forgets that, and recovers from the old one and the second.
    cluster.world.pause(new);
    cluster.roll_back(&volume);
    cluster.world.run_for(LINKS_CLOSE);
    cluster.world.heal();
    separate(&mut cluster, &[new], &[first, second]);
    cluster.world.run_until(|world| Cluster::has_recovered(world, first));
    separate(&mut cluster, &[old, first], &[second]);
    cluster.world.run_for(LINKS_CLOSE);
    cluster.world.heal();
    separate(&mut cluster, &[old, first], &[new, second]);
    cluster.world.resume(new);
    cluster.world.run_for(LINKS_CLOSE);

    assert_eq!(cluster.world.deaths(old), deaths, "the old machine has kept its tenure");
    // The old machine and the first are a majority, so the new one and the second must not be.
    cluster.write(SOURCE);
    assert!([new, second].iter().all(|&server| cluster.world.role::<LogServer>(server).leading().is_empty()));
}

#[test]
fn a_replaced_machine_stands_aside_for_good_until_the_operator_goes_back_to_it() {
    let (mut cluster, old) = (Cluster::small(), NodeId(0));
    let new = replace(&mut cluster, old, false);
    cluster.world.heal();
    cluster.world.run_for(LINKS_CLOSE);
    assert!(has_said(&cluster, old, "was replaced"));
    assert_eq!(cluster.world.deaths(new), 1);

    cluster.world.kill(new);
    cluster.write(SOURCE);
    cluster.world.run_for(LINKS_CLOSE);
    assert!(cluster.world.is_down(old));
    cluster.world.disk(old).remove("replaced-0").unwrap();
    cluster.world.run_until(|world| Cluster::has_recovered(world, old));
}

#[test]
fn an_empty_machine_under_the_name_of_a_live_one_waits_until_that_is_stopped() {
    let (mut cluster, old) = (Cluster::small(), NodeId(0));
    let new = cluster.start_twin(old, Image::new());
    cluster.world.run_for(LINKS_CLOSE);
    cluster.write(SOURCE);
    assert!(Cluster::has_recovered(&cluster.world, old) && !Cluster::has_recovered(&cluster.world, new));
    assert_eq!(cluster.world.fatal_errors(), []);
    cluster.world.kill(old);
    cluster.settle();
}
