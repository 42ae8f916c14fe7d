//! A source's files of rows, its checkpoints and its archive's index: what a start reads, and what it does if they are damaged.

use std::time::Duration;

use cutwater_protocol::{
    Position,
    log::{Reply, Request},
};
use cutwater_runtime::{Disk, NodeId};

use crate::{
    cluster::{Cluster, SECOND, SOURCE, idempotency_key, padding, read_after, rows, transactions},
    history::{Change, assert_waits, remove, spoil, stop},
    recover::{copies, position, recover},
};

const SERVERS: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
const ROW_BYTES: usize = 20_000;
const FLIP: Change = |bytes| bytes.iter_mut().step_by(ROW_BYTES / 2).skip(1).for_each(|byte| *byte ^= 1);
const HALVE: Change = |bytes| bytes.truncate(bytes.len() / 2);

/// So many writes, each of which replaces one of twenty rows. Every tenth is sent twice.
fn aged(retention: Duration, writes: i64) -> Cluster {
    let mut cluster = Cluster::keeping(retention);
    for number in 1..=writes {
        let mut transaction = cluster.transaction();
        transaction.idempotency_key = idempotency_key("producer", number as u64);
        transaction.deletes.push((1, padding(number - 20, ROW_BYTES)));
        transaction.inserts.push((1, padding(number, ROW_BYTES)));
        for _ in 0..=usize::from(number % 10 == 0) {
            let reply = cluster.ask(Request::Write { source: SOURCE, batch: transaction.clone().into() });
            assert!(matches!(reply, Reply::Written(position, _) if position.0 == number as u64));
        }
    }
    cluster.world.run_for(70 * SECOND);
    cluster
}

fn has(cluster: &Cluster, server: NodeId, end: &str) -> bool {
    cluster.world.disk(server).list().unwrap().iter().any(|name| name.starts_with("source-") && name.ends_with(end))
}

/// Every replica's stream is also read from its start, and compared with the others.
#[track_caller]
fn assert_goes_on(cluster: &mut Cluster, writes: u64) {
    assert_eq!(cluster.write(SOURCE), Position(writes + 1));
    cluster.with_client(|client| client.read_afresh());
    cluster.settle();
}

#[test]
fn a_start_reads_no_more_of_a_longer_history_and_can_still_read_any_of_it_back() {
    let [young, old] = [300, 1500].map(|writes| {
        let mut cluster = aged(600 * SECOND, writes);
        stop(&mut cluster, &SERVERS);
        let before = cluster.world.disk(SERVERS[0]).bytes_read();
        SERVERS.into_iter().for_each(|server| cluster.world.start(server));
        cluster.write(SOURCE);
        let read = cluster.world.disk(SERVERS[0]).bytes_read() - before;
        for after in (0..writes - 12).step_by(37) {
            let marks =
                transactions(cluster.ask(read_after(after as u64, 12))).into_iter().map(|it| it.inserts[0].1.clone());
            assert!(marks.eq((after + 1..=after + 12).map(|mark| rows([mark]))), "after {after}");
        }
        read
    });
    assert!(old < young + (16 << 20), "{young} and {old} bytes, of 12 and 60 MB of entries");
}

#[test]
fn a_start_can_use_the_last_checkpoint_though_no_later_cut_has_rows() {
    let mut cluster = aged(600 * SECOND, 1500);
    stop(&mut cluster, &SERVERS);
    let disk = cluster.world.disk(SERVERS[0]);
    let checkpoints = Vec::from_iter(disk.list().unwrap().into_iter().filter(|name| name.ends_with(".checkpoint")));
    checkpoints.iter().rev().skip(1).for_each(|name| disk.remove(name).unwrap());
    let before = disk.bytes_read();
    SERVERS.into_iter().for_each(|server| cluster.world.start(server));
    cluster.write(SOURCE);
    cluster.world.run_for(5 * SECOND);
    let read = cluster.world.disk(SERVERS[0]).bytes_read() - before;
    assert!(read < 40 << 20, "{read} bytes, of 60 MB of entries");
}

#[test]
fn a_replica_that_has_lost_its_stream_or_its_checkpoints_needs_no_other() {
    let cases: [fn(&dyn Disk); 5] = [
        |disk| remove(disk, &["stream-"]),
        |disk| spoil(disk, ".checkpoint", HALVE),
        |disk| spoil(disk, ".rows", FLIP),
        |disk| spoil(disk, ".rows", Vec::clear),
        |disk| spoil(disk, ".index", HALVE),
    ];
    for damage in cases {
        let mut cluster = aged(600 * SECOND, 250);
        stop(&mut cluster, &SERVERS);
        for server in SERVERS {
            assert!([".checkpoint", ".rows", ".index"].iter().all(|end| has(&cluster, server, end)));
            damage(cluster.world.disk(server));
            cluster.world.start(server);
        }
        assert_goes_on(&mut cluster, 250);
        assert_eq!(cluster.world.fatal_errors(), []);
    }
}

#[test]
fn a_replica_goes_back_to_an_earlier_state_if_its_stream_turns_out_to_be_of_another_history() {
    let mut cluster = aged(600 * SECOND, 30);
    let volumes = cluster.snapshot(&SERVERS);
    let request_id = cluster.send_write(SOURCE, 100_000);
    cluster.reply(request_id);
    cluster.world.run_for(70 * SECOND);
    cluster.world.kill(cluster.client);
    stop(&mut cluster, &SERVERS);
    for (server, volume) in volumes {
        let (disk, later) = (cluster.world.disk(server), cluster.world.disk(server).image());
        disk.roll_back(volume);
        remove(disk, &["stream-source"]);
        for (name, bytes) in later.iter().filter(|(name, _)| name.starts_with("stream-source")) {
            disk.open(name).unwrap().append(bytes).unwrap();
        }
        cluster.world.start(server);
    }
    cluster.world.run_for(10 * SECOND);
    cluster.world.start(cluster.client);
    assert_goes_on(&mut cluster, 30);
}

#[test]
fn a_folder_that_has_lost_rows_of_its_snapshot_counts_as_sealed_only_once_it_is_refilled() {
    for change in [FLIP, HALVE, Vec::clear] {
        let (mut cluster, [damaged, lost, _]) = (aged(2 * SECOND, 30), SERVERS);
        let latest = stop(&mut cluster, &[lost, damaged]);
        spoil(cluster.world.disk(damaged), ".rows", change);
        cluster.world.start(damaged);
        cluster.restart_on(lost, None);
        assert_waits(&mut cluster, &SERVERS, "damaged");
        cluster.roll_back(&latest[..1]);
        assert_goes_on(&mut cluster, 30);
    }
}

#[test]
fn a_replica_that_cannot_read_its_rows_is_refilled() {
    let (mut cluster, server) = (aged(2 * SECOND, 10), SERVERS[0]);
    let disk = cluster.world.disk(server);
    // That is within the row which is then deleted.
    let spoil = |name: &String| disk.spoil_sector(name, ROW_BYTES / 2);
    disk.list().unwrap().iter().filter(|name| name.ends_with(".rows")).for_each(spoil);
    let mut transaction = cluster.transaction();
    transaction.idempotency_key = idempotency_key("producer", 11);
    transaction.deletes.push((1, padding(1, ROW_BYTES)));
    cluster.ask(Request::Write { source: SOURCE, batch: transaction.into() });
    cluster.world.run_until(|world| world.disk(server).list().unwrap().iter().any(|it| it.starts_with("unreadable.")));
    assert_goes_on(&mut cluster, 11);
}

#[test]
fn damage_that_a_start_has_not_read_is_found_and_mended_soon_after() {
    let (mut cluster, [damaged, others @ ..]) = (aged(600 * SECOND, 250), SERVERS);
    cluster.world.kill(damaged);
    let disk = cluster.world.disk(damaged);
    let archive = disk.list().unwrap().into_iter().find(|it| it.starts_with("source-") && it.ends_with(".entries"));
    spoil(disk, &archive.unwrap(), |bytes| bytes[6 << 20] ^= 1);
    cluster.world.start(damaged);
    cluster.world.run_until(|world| !world.fatal_errors().is_empty());
    cluster.settle();
    for server in others {
        cluster.restart_on(server, None);
        cluster.settle();
    }
    assert_eq!(transactions(cluster.ask(read_after(0, 250))).len(), 250);
    assert_eq!(cluster.world.fatal_errors().len(), 1);
}

#[test]
fn a_start_keeps_what_lies_beyond_damage_until_it_has_caught_up_and_recover_reads_it() {
    for (retention, end) in [(600, ".entries"), (2, ".rows")] {
        let (mut cluster, damaged) = (aged(retention * SECOND, 30), SERVERS[0]);
        cluster.write(SOURCE);
        cluster.world.run_for(4 * SECOND);
        stop(&mut cluster, &SERVERS);
        let mut files = cluster.world.disk(damaged).image().into_iter();
        let (name, bytes) = files.find(|(name, _)| name.starts_with("source-") && name.ends_with(end)).unwrap();
        spoil(cluster.world.disk(damaged), &name, if end == ".rows" { Vec::clear } else { |bytes| bytes[1000] ^= 1 });
        cluster.world.start(damaged);
        cluster.world.restart(damaged);
        // The operator finds the file that a copy has left out.
        (end == ".rows").then(|| cluster.world.disk(damaged).create(&name).unwrap().append(&bytes).unwrap());
        assert_eq!(position(&recover(copies(&cluster, &[damaged]), &[]).unwrap().0, SOURCE), 31);
        SERVERS[1..].iter().for_each(|&server| cluster.world.start(server));
        assert_goes_on(&mut cluster, 31);
        assert!(!cluster.world.disk(damaged).list().unwrap().iter().any(|name| name.starts_with("damaged.")));
    }
}
