//! Writing to a source, and reading it back.

use cutwater_log::{LogServer, Settings};
use cutwater_protocol::{
    Position,
    log::{Overload, Reply, Request, Transaction, pages::PageToken},
};
use cutwater_rows::Value;
use cutwater_runtime::{
    NodeId,
    simulated::{Latencies, World},
};
use cutwater_topology::{Limits, SourceId};

use crate::cluster::{Cluster, LOG, SECOND, SOURCE, idempotency_key, padding, read_after, rows, transactions};

fn write(cluster: &mut Cluster, transaction: &Transaction) -> Reply {
    cluster.ask(Request::Write { source: SOURCE, batch: transaction.clone().into() })
}

fn read(cluster: &mut Cluster, after: u64, limit: usize) -> Vec<Transaction> {
    transactions(cluster.ask(read_after(after, limit)))
}

#[test]
fn deletes_apply_first_and_neither_kind_is_an_error_when_it_changes_nothing() {
    let mut cluster = Cluster::small();
    for (deletes, inserts) in [(vec![9], vec![1, 2, 2, 3]), (vec![1, 2, 2, 4], vec![2, 3, 4])] {
        let mut transaction = cluster.transaction();
        transaction.deletes.push((1, rows(deletes)));
        transaction.inserts.push((1, rows(inserts)));
        assert!(matches!(write(&mut cluster, &transaction), Reply::Written(..)));
        cluster.settle();
    }
    let left: Vec<_> = cluster.client().readers[0].rows.of(1).flat_map(|row| row.values()).collect();
    assert_eq!(left, [2, 3, 4].map(Value::Number));
}

#[test]
fn a_producers_latest_seq_answers_the_first_position_and_any_other_reuse_conflicts() {
    let mut cluster = Cluster::keeping(2 * SECOND);
    let [first, mut second, other] =
        [1, 5, 5].map(|seq| Transaction { idempotency_key: idempotency_key("p", seq), ..cluster.transaction() });
    second.inserts.push((1, rows([1, 2])));
    assert_eq!(write(&mut cluster, &first), crate::written(1));
    assert_eq!(write(&mut cluster, &second), crate::written(2));

    // The producer outlives the retention, and a restart from the snapshot.
    cluster.world.run_for(10 * SECOND);
    cluster.servers.iter().for_each(|&server| cluster.world.restart(server));
    second.inserts[1].1 = rows([2, 1]);
    assert_eq!(write(&mut cluster, &second), crate::written(2));
    assert_eq!(write(&mut cluster, &first), Reply::Conflict);
    assert_eq!(write(&mut cluster, &other), Reply::Conflict);
    assert_eq!(cluster.write(SOURCE), Position(3));
}

#[test]
fn the_log_reads_back_as_sent_in_pages_whatever_took_no_position() {
    let (mut cluster, mut sent) = (Cluster::small(), Vec::new());
    for seq in 0..12 {
        let mut transaction = Transaction { idempotency_key: idempotency_key("p", seq), ..cluster.transaction() };
        transaction.deletes.push((1, padding(0, 50_000)));
        (0..=seq % 3).for_each(|_| drop(write(&mut cluster, &transaction)));
        sent.push(transaction);
        if seq == 6 {
            cluster.world.restart(cluster.leader_first(LOG)[0]);
        }
    }
    for after in 0..12 {
        assert_eq!(read(&mut cluster, after as u64, 1), sent[after..=after]);
    }
    assert_eq!(read(&mut cluster, 0, usize::MAX), sent);
    assert_eq!(read(&mut cluster, 12, 10), []);
}

#[test]
fn pages_have_the_size_that_is_asked_for_and_end_anywhere_in_transactions_of_any_size() {
    let (mut cluster, mut sent) = (Cluster::small(), Vec::new());
    for (number, size) in [10, 700_000, 300_000, 20, 100_000, 30].into_iter().enumerate() {
        let mut transaction = cluster.transaction();
        transaction.deletes.push((1, padding(number as i64, size)));
        assert!(matches!(write(&mut cluster, &transaction), Reply::Written(..)));
        sent.extend(postcard::to_stdvec(&transaction).unwrap());
    }
    for bytes in [9_999, 128 << 10, 500_000] {
        let (mut from, mut read) = (PageToken::after(Position(0)), Vec::new());
        while from.position() < Position(6) {
            let Reply::Page(page) = cluster.ask(Request::Read { source: SOURCE, from, limit: 6, bytes }) else {
                panic!("no page")
            };
            assert!((1..=bytes).contains(&page.bytes.len()));
            read.extend(page.bytes);
            from = page.next;
        }
        assert!(read == sent);
    }
}

#[test]
fn what_is_acknowledged_survives_the_loss_of_all_power_at_that_instant() {
    let mut cluster = Cluster::small();
    cluster.world.set_latencies(Latencies { job: SECOND / 50..SECOND / 5, ..Latencies::CALM });
    for round in 1..=20 {
        assert_eq!(cluster.write(SOURCE), Position(round));
        cluster.servers.iter().for_each(|&server| cluster.world.cut_power(server));
        // Two disks had the write, so any one may be lost besides.
        cluster.world.disk(NodeId(round as usize % 3)).wipe();
        cluster.servers.iter().for_each(|&server| cluster.world.start(server));
        cluster.settle();
    }
}

const LEADER_FAULTS: [fn(&mut World, NodeId); 3] =
    [World::kill, World::pause, |world, leader| world.isolate(&[leader])];

#[test]
fn a_leader_that_is_killed_paused_or_cut_off_delays_no_write_by_four_seconds() {
    for fault in LEADER_FAULTS {
        let mut cluster = Cluster::small();
        cluster.write(SOURCE);
        let ([leader, ..], began) = (cluster.leader_first(LOG), cluster.world.now());
        fault(&mut cluster.world, leader);
        let transaction = cluster.transaction();
        let unrepeatable = cluster.send(Request::Write { source: SOURCE, batch: transaction.into() });
        assert_eq!(cluster.write(SOURCE), Position(2));
        assert_eq!(cluster.reply(unrepeatable), Reply::Unknown);
        assert!(cluster.world.now() - began < 4 * SECOND);
    }
}

/// Sends a large write that is safe to repeat, and waits until the leader has begun to store it.
fn begin_large_write(cluster: &mut Cluster, mebibytes: i64) -> (u64, Transaction) {
    let mut transaction = Transaction { idempotency_key: idempotency_key("large", 1), ..cluster.transaction() };
    transaction.inserts.extend((0..mebibytes).map(|row| (1, padding(row, 1 << 20))));
    let [leader, ..] = cluster.leader_first(LOG);
    let request_id = cluster.send(Request::Write { source: SOURCE, batch: transaction.clone().into() });
    cluster.world.run_until(|world| world.disk(leader).used_bytes() > 1 << 20);
    (request_id, transaction)
}

#[test]
fn another_sources_write_waits_behind_only_a_little_of_a_large_one() {
    let mut cluster = Cluster::of(1, 3, 2, Settings::default());
    cluster.write(SourceId(1));
    let (large, transaction) = begin_large_write(&mut cluster, 12);
    assert!(cluster.servers.iter().all(|&server| cluster.world.disk(server).used_bytes() < 4 << 20));
    let behind = cluster.send_write(SOURCE, 0);
    cluster.write(SourceId(1));
    assert!(!cluster.client().replies.contains_key(&large));
    assert_eq!([large, behind].map(|request_id| cluster.reply(request_id)), [1, 2].map(crate::written));
    assert!(read(&mut cluster, 0, 1) == [transaction]);
    cluster.settle();
}

#[test]
fn a_large_write_whose_leader_fails_half_way_is_applied_once_and_whole() {
    for fault in LEADER_FAULTS {
        let mut cluster = Cluster::keeping(2 * SECOND);
        let ([leader, follower, _], (large, _)) = (cluster.leader_first(LOG), begin_large_write(&mut cluster, 12));
        cluster.world.run_until(|world| world.disk(follower).used_bytes() > 4 << 20);
        fault(&mut cluster.world, leader);
        assert_eq!(cluster.reply(large), crate::written(1));

        // The old leader catches up, and all start again from what the floor has left.
        cluster.world.heal();
        cluster.world.restart(leader);
        cluster.world.run_for(10 * SECOND);
        cluster.servers.iter().for_each(|&server| cluster.world.restart(server));
        assert_eq!(cluster.write(SOURCE), Position(2));
        cluster.settle();
        assert_eq!(cluster.client().readers[0].rows.of(1).filter(|row| row.as_bytes().len() > 1 << 20).count(), 12);
    }
}

#[test]
fn no_snapshot_ends_within_a_large_write_however_long_that_takes() {
    let mut cluster = Cluster::keeping(SECOND);
    cluster.world.set_latencies(Latencies { job: SECOND / 2..SECOND * 3 / 5, ..Latencies::CALM });
    let ((large, _), began) = (begin_large_write(&mut cluster, 32), cluster.status().cut);
    assert_eq!(cluster.reply(large), crate::written(1));
    assert!(cluster.status().floor > began);
    cluster.world.set_latencies(Latencies::CALM);
    cluster.servers.iter().for_each(|&server| cluster.world.restart(server));
    assert_eq!(cluster.write(SOURCE), Position(2));
    cluster.settle();
}

#[test]
fn a_successor_campaigns_as_soon_as_its_leader_has_disconnected_or_the_lease_is_over() {
    for (fault, limit) in [(World::kill as fn(&mut World, NodeId), SECOND / 5), (World::pause, SECOND * 5 / 4)] {
        let mut cluster = Cluster::small();
        cluster.write(SOURCE);
        let ([leader, ..], began) = (cluster.leader_first(LOG), cluster.world.now());
        fault(&mut cluster.world, leader);
        assert_eq!(cluster.write(SOURCE), Position(2));
        assert!(cluster.world.now() - began < limit, "{:?}", cluster.world.now() - began);
    }
}

#[test]
fn a_client_that_first_writes_as_its_leader_fails_waits_under_four_seconds_too() {
    for fault in LEADER_FAULTS {
        let mut cluster = Cluster::small();
        let ([leader, ..], began) = (cluster.leader_first(LOG), cluster.world.now());
        fault(&mut cluster.world, leader);
        assert_eq!(cluster.write(SOURCE), Position(1));
        assert!(cluster.world.now() - began < 4 * SECOND);
    }
}

#[test]
fn leaders_are_spread_evenly_and_go_back_without_failing_a_write() {
    let mut cluster = Cluster::of(1, 3, 10, Settings::default());
    let led = |cluster: &Cluster, server| cluster.world.role::<LogServer>(NodeId(server)).leading().len();
    let victim = cluster.leader_first(LOG)[0];
    cluster.world.kill(victim);
    cluster.world.run_for(3 * SECOND);
    assert!((0..3).filter(|&server| server != victim.0).all(|server| led(&cluster, server) == 6));

    cluster.world.start(victim);
    while (0..3).any(|server| led(&cluster, server) != 4) {
        let transaction = cluster.transaction();
        assert!(matches!(write(&mut cluster, &transaction), Reply::Written(..)));
        assert!(cluster.world.now() < 60 * SECOND);
    }
}

#[test]
fn a_failed_fsync_ends_the_process() {
    let mut cluster = Cluster::small();
    let [leader, ..] = cluster.leader_first(LOG);
    cluster.world.disk(leader).fail_next_sync();
    cluster.write(SOURCE);
    cluster.world.run_until(|world| world.deaths(leader) == 1);
    cluster.settle();
}

#[test]
fn any_replicas_full_disk_refuses_writes_until_there_is_room_again() {
    let mut cluster = Cluster::small();
    for server in cluster.leader_first(LOG) {
        cluster.world.disk(server).limit_free_bytes(Some(Limits::default().log_low_watermark - 1));
        cluster.world.run_for(2 * SECOND);
        let transaction = cluster.transaction();
        assert_eq!(write(&mut cluster, &transaction), Reply::Overloaded(Overload::Disk));
        cluster.settle();

        cluster.world.disk(server).repair();
        cluster.world.run_for(2 * SECOND);
        cluster.write(SOURCE);
    }
}

/// Sends so many writes of 8 MiB that follow a position which never comes, and gives their replies.
fn flood(cluster: &mut Cluster, writes: usize) -> Vec<Reply> {
    let (bulk, follows) = (padding(0, 8 << 20), vec![(SOURCE, Position(u64::MAX))]);
    let send = |_| {
        let transaction =
            Transaction { deletes: vec![(1, bulk.clone())], follows: follows.clone(), ..cluster.transaction() };
        cluster.send(Request::Write { source: SOURCE, batch: transaction.into() })
    };
    let request_ids: Vec<_> = (0..writes).map(send).collect();
    request_ids.into_iter().map(|request_id| cluster.reply(request_id)).collect()
}

#[test]
fn a_log_with_too_much_in_flight_refuses_writes_until_that_is_answered() {
    let mut cluster = Cluster::small();
    let expected = [vec![Reply::TimedOut; 16], vec![Reply::Overloaded(Overload::InFlight)]];
    assert_eq!(flood(&mut cluster, 17), expected.concat());
    assert_eq!(cluster.write(SOURCE), Position(1));
}

#[test]
fn a_client_with_too_much_unanswered_refuses_more_until_that_has_timed_out() {
    let mut cluster = Cluster::small();
    cluster.world.isolate(&[cluster.client]);
    for _ in 0..2 {
        let expected = [vec![Reply::Unknown; 31], vec![Reply::Overloaded(Overload::InFlight)]];
        assert_eq!(flood(&mut cluster, 32), expected.concat());
    }
    cluster.world.heal();
    assert_eq!(cluster.write(SOURCE), Position(1));
}

#[test]
fn a_flood_of_reads_is_refused_once_many_pages_wait_for_their_client() {
    let mut cluster = Cluster::small();
    let large = cluster.send_write(SOURCE, 8 << 20);
    cluster.reply(large);
    cluster.world.block(cluster.leader_first(LOG)[0], cluster.client);
    let reads = [(); 20].map(|()| cluster.send(read_after(0, 1)));
    cluster.world.run_for(SECOND);
    cluster.world.heal();
    let refused = reads.iter().filter(|&&read| cluster.reply(read) == Reply::Overloaded(Overload::InFlight));
    assert!((10..20).contains(&refused.count()));
    assert_eq!(read(&mut cluster, 0, 1).len(), 1);
}

#[test]
fn a_source_comes_to_be_led_from_the_zone_of_its_writers_and_stays_there() {
    for near in 0..3 {
        let zone = |node: usize| Some(if node < 3 { node } else { near }.to_string());
        let mut cluster = Cluster::zoned(1, 3, 1, Settings::default(), zone);
        let server = cluster.servers[near];
        let term =
            |cluster: &Cluster| cluster.world.role::<LogServer>(server).leading().into_iter().find(|led| led.0 == LOG);
        let began = cluster.world.now();
        while cluster.world.now() - began < 5 * SECOND {
            cluster.write(SOURCE);
        }
        let led = term(&cluster).expect("the leader has moved");
        cluster.world.run_for(20 * SECOND);
        assert_eq!(term(&cluster), Some(led));
    }
}
