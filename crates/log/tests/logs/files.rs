//! A server's files: how many there are, and disks that fail to sync or to read them.

use cutwater_log::LogServer;
use cutwater_protocol::Position;
use cutwater_runtime::{Disk, NodeId};

use crate::{
    cluster::{Cluster, SECOND, SOURCE},
    identity::foreign_disk,
};

const SERVERS: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];

fn files(cluster: &Cluster, server: NodeId, start: &str, end: &str) -> Vec<String> {
    let names = cluster.world.disk(server).list().unwrap();
    names.into_iter().filter(|name| name.starts_with(start) && name.ends_with(end)).collect()
}

/// Three writes, which every server has in its archive alone.
fn with_archives() -> Cluster {
    let mut cluster = Cluster::small();
    (0..3).for_each(|_| _ = cluster.write(SOURCE));
    cluster.world.run_for(10 * SECOND);
    cluster
}

fn spoil_archive(cluster: &mut Cluster, server: NodeId) {
    cluster.world.kill(server);
    let archive = files(cluster, server, "source-", ".entries").remove(0);
    cluster.world.disk(server).spoil_sector(&archive, 0);
    cluster.world.start(server);
}

#[test]
fn what_a_failed_sync_left_in_the_cache_is_not_taken_for_durable() {
    for seed in 0..10 {
        let mut cluster = Cluster::of(seed, 3, 1, Default::default());
        for request_id in [(); 8].map(|()| cluster.send_write(SOURCE, 100_000)) {
            cluster.reply(request_id);
        }
        for server in SERVERS {
            cluster.world.kill(server);
            cluster.world.disk(server).fail_writeback();
            cluster.world.start(server);
        }
        cluster.settle();
        SERVERS.into_iter().for_each(|server| cluster.world.cut_power(server));
        SERVERS.into_iter().for_each(|server| cluster.world.start(server));
        assert_eq!(cluster.write(SOURCE), Position(9));
    }
}

#[test]
fn a_replica_that_cannot_read_a_file_is_refilled_and_keeps_the_file() {
    let mut cluster = with_archives();
    for server in SERVERS {
        spoil_archive(&mut cluster, server);
        cluster.settle();
        cluster
            .world
            .run_until(|world| world.disk(server).list().unwrap().iter().any(|it| it.starts_with("unreadable.")));
    }
    assert_eq!(cluster.write(SOURCE), Position(4));
}

#[test]
fn a_bad_sector_at_one_replica_does_not_hold_up_a_restart_of_all() {
    let mut cluster = with_archives();
    SERVERS.into_iter().for_each(|server| cluster.world.kill(server));
    spoil_archive(&mut cluster, SERVERS[0]);
    SERVERS.into_iter().for_each(|server| cluster.world.start(server));
    assert_eq!(cluster.write(SOURCE), Position(4));
}

#[test]
fn bad_sectors_in_different_logs_at_two_replicas_do_not_hold_up_a_restart_of_all() {
    let mut cluster = with_archives();
    SERVERS.into_iter().for_each(|server| cluster.world.kill(server));
    spoil_archive(&mut cluster, SERVERS[0]);
    let archive = files(&cluster, SERVERS[1], "registry", ".entries").remove(0);
    cluster.world.disk(SERVERS[1]).spoil_sector(&archive, 0);
    SERVERS.into_iter().for_each(|server| cluster.world.start(server));
    assert_eq!(cluster.write(SOURCE), Position(4));
}

#[test]
fn an_error_that_strikes_every_replica_and_passes_loses_nothing() {
    for tenths_between in [0, 5, 11, 13, 16, 20] {
        let mut cluster = with_archives();
        for server in SERVERS {
            spoil_archive(&mut cluster, server);
            cluster.world.run_for(SECOND / 10 * tenths_between);
        }
        cluster.world.run_for(60 * SECOND);
        SERVERS.into_iter().for_each(|server| cluster.world.disk(server).mend_sectors());
        cluster.settle();
        assert_eq!(cluster.write(SOURCE), Position(4));
    }
}

#[test]
fn a_replica_that_has_since_lost_its_disk_no_longer_vouches_for_a_log() {
    let [unreadable, lost, lagging] = SERVERS;
    for other_disk in [None, Some(foreign_disk(lost))] {
        let mut cluster = with_archives();
        cluster.world.isolate(&[lagging]);
        assert_eq!(cluster.write(SOURCE), Position(4));
        cluster.world.run_for(10 * SECOND);
        spoil_archive(&mut cluster, unreadable);
        cluster.world.run_for(10 * SECOND);
        cluster.restart_on(lost, other_disk);
        cluster.world.heal();
        cluster.world.run_for(30 * SECOND);
        cluster.world.disk(unreadable).mend_sectors();
        cluster.restart_on(lost, None);
        assert_eq!(cluster.write(SOURCE), Position(5));
    }
}

#[test]
fn no_server_waits_for_a_file_that_it_can_do_without() {
    for name in ["branches", "cut-ages", "cuts-finished", "tenures", "source-names.new"] {
        let mut cluster = with_archives();
        for server in SERVERS {
            cluster.world.kill(server);
            cluster.world.disk(server).open(name).unwrap().append(b"torn").unwrap();
            cluster.world.disk(server).spoil_sector(name, 0);
            cluster.world.start(server);
        }
        assert_eq!(cluster.write(SOURCE), Position(4));
    }
}

#[test]
fn a_salvage_that_fills_the_disk_leaves_room_once_the_error_has_passed() {
    let (mut cluster, server) = (Cluster::small(), SERVERS[0]);
    let request_id = cluster.send_write(SOURCE, 1_000_000);
    cluster.reply(request_id);
    cluster.world.run_for(10 * SECOND);
    cluster.world.kill(server);
    let (disk, archive) = (cluster.world.disk(server), files(&cluster, server, "source-", ".entries").remove(0));
    disk.spoil_sector(&archive, disk.open(&archive).unwrap().size() as usize - 1);
    disk.limit_free_bytes(Some(500_000));
    cluster.world.start(server);
    cluster.world.run_for(10 * SECOND);
    cluster.world.disk(server).mend_sectors();
    cluster.world.run_until(|world| Cluster::has_recovered(world, server));
}

#[test]
fn two_replicas_that_cannot_read_a_log_wait_until_one_can() {
    let mut cluster = with_archives();
    SERVERS[..2].iter().for_each(|&server| spoil_archive(&mut cluster, server));
    cluster.world.run_for(60 * SECOND);
    assert!(SERVERS[..2].iter().all(|&server| cluster.world.try_role::<LogServer>(server).is_none()));
    cluster.world.disk(SERVERS[0]).mend_sectors();
    cluster.world.run_until(|world| SERVERS.iter().all(|&server| Cluster::has_recovered(world, server)));
    assert_eq!(cluster.write(SOURCE), Position(4));
}

#[test]
fn starts_that_fail_leave_one_file_between_them() {
    let (mut cluster, server) = (with_archives(), SERVERS[0]);
    cluster.world.kill(server);
    let before = files(&cluster, server, "all.", "").len();
    cluster.world.disk(server).limit_free_bytes(Some(10));
    cluster.world.start(server);
    cluster.world.run_for(10 * SECOND);
    assert_eq!(files(&cluster, server, "all.", "").len(), before + 1);
    cluster.world.disk(server).repair();
    cluster.settle();
}

/// Each start of version 0.2.0 that failed left the same checkpoint, and the last as much of it as there was room for.
#[test]
fn a_start_on_a_full_disk_removes_the_copies_of_a_checkpoint() {
    let mut cluster = with_archives();
    cluster.write(SOURCE);
    for server in SERVERS {
        cluster.world.kill(server);
        let (disk, before) = (cluster.world.disk(server), files(&cluster, server, "all.", ".ahead"));
        let last = disk.open(before.last().unwrap()).unwrap();
        let bytes = last.read(0, last.size() as usize).unwrap();
        for (number, length) in (1000..).zip([bytes.len(), bytes.len(), bytes.len() / 2, 0]) {
            disk.open(&format!("all.{number:020}.ahead")).unwrap().append(&bytes[..length]).unwrap();
        }
        disk.limit_free_bytes(Some(0));
        cluster.world.start(server);
        assert!(files(&cluster, server, "all.", ".ahead").len() <= before.len());
        cluster.world.disk(server).repair();
    }
    assert_eq!(cluster.write(SOURCE), Position(5));
}

/// A source with a large snapshot has few files at each server, however often this is done.
fn assert_files_stay_few(step: impl Fn(&mut Cluster)) {
    let mut cluster = Cluster::keeping(SECOND);
    let request_id = cluster.send_write(SOURCE, 1_000_000);
    cluster.reply(request_id);
    for _ in 0..30 {
        cluster.world.run_for(4 * SECOND);
        step(&mut cluster);
        cluster.settle();
    }
    for server in SERVERS {
        let names = [files(&cluster, server, "source-", ""), files(&cluster, server, "stream-source-", "")].concat();
        assert!(names.len() < 10, "{names:?}");
    }
}

#[test]
fn a_quiet_log_gains_no_files_as_the_floor_rises() {
    assert_files_stay_few(|_| ());
}

#[test]
fn a_quiet_log_gains_no_files_as_its_servers_restart() {
    assert_files_stay_few(|cluster| SERVERS.into_iter().for_each(|server| cluster.world.restart(server)));
}
