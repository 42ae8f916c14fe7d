//! A transaction that is written in parts, which holds its source out of the cuts until the last.

use std::collections::BTreeSet;

use cutwater_log::Settings;
use cutwater_protocol::{
    Position,
    log::{Hold, LatestWrite, Overload, Reply, Request, Transaction, batch::Batch},
};
use cutwater_rows::Value;
use cutwater_topology::SourceId;

use crate::cluster::{Cluster, LOG, SECOND, SOURCE, idempotency_key, padding};

fn write(cluster: &mut Cluster, producer: &str, seq: u64, continued: bool, bytes: usize) {
    let mut part = Transaction { idempotency_key: idempotency_key(producer, seq), continued, ..cluster.transaction() };
    part.inserts.push((1, padding(seq as i64, bytes)));
    let reply = cluster.ask(Request::Write { source: SOURCE, batch: part.into() });
    assert!(matches!(reply, Reply::Written(..)), "{reply:?}");
}

fn part(cluster: &mut Cluster, producer: &str, seq: u64, continued: bool) -> Transaction {
    Transaction { idempotency_key: idempotency_key(producer, seq), continued, ..cluster.transaction() }
}

/// Whether a producer may begin a transaction in parts.
fn may_begin(cluster: &mut Cluster, producer: &str, seq: u64) -> bool {
    let batch = part(cluster, producer, seq, true).into();
    match cluster.ask(Request::Write { source: SOURCE, batch }) {
        Reply::Written(..) => true,
        Reply::Overloaded(Overload::Held) => false,
        other => panic!("{other:?}"),
    }
}

/// The source's position in a cut that is taken well after now.
fn position_in_cuts(cluster: &mut Cluster) -> Position {
    let before = cluster.client().cut_follower.latest();
    cluster.world.run_for(10 * SECOND);
    cluster.until(|client| client.readers.iter().all(|reader| reader.cut > before));
    let cuts = &cluster.client().cut_follower;
    cuts.at(cuts.latest().unwrap()).unwrap().position(SOURCE)
}

#[test]
fn a_source_is_held_until_every_producer_has_ended_its_transaction() {
    let mut cluster = Cluster::keeping(2 * SECOND);
    cluster.write(SOURCE);
    write(&mut cluster, "a", 1, true, 0);
    cluster.write(SOURCE);
    write(&mut cluster, "b", 1, true, 0);
    write(&mut cluster, "a", 2, false, 0);
    assert_eq!(position_in_cuts(&mut cluster), Position(1));

    cluster.servers.clone().into_iter().for_each(|server| cluster.world.restart(server));
    assert_eq!(position_in_cuts(&mut cluster), Position(1));
    let reports = cluster.status().nodes.into_values().flatten().map(|node| node.report);
    let held = reports.flat_map(|report| report.sources).filter(|(_, source)| !source.holders.is_empty());
    assert_eq!(Vec::from_iter(held.map(|(id, source)| (id, source.holders))), [(SOURCE, vec!["b".to_owned()])]);
    let latest = LatestWrite {
        earlier: Vec::new(),
        seq: 1,
        position: Position(4),
        mark: cutwater_protocol::Mark::NONE,
        checkpoint: None,
        continued: true,
    };
    let request = Request::LatestWrite { source: SOURCE, tenant: None, producer: "b".into() };
    assert_eq!(cluster.ask(request), Reply::LatestWrite(Some(latest)));

    write(&mut cluster, "b", 2, false, 0);
    assert_eq!(position_in_cuts(&mut cluster), Position(6));
    cluster.settle();
}

#[test]
fn a_transaction_may_be_larger_than_the_effects_that_wait_for_a_cut() {
    let mut cluster = Cluster::small();
    (1..=6).for_each(|seq| write(&mut cluster, "a", seq, true, 4 << 20));
    cluster.restart_on(cluster.leader_first(LOG)[0], None);
    assert_eq!(position_in_cuts(&mut cluster), Position(0));
    write(&mut cluster, "a", 7, false, 0);
    assert_eq!(position_in_cuts(&mut cluster), Position(7));
    cluster.settle();
}

#[test]
fn no_hold_begins_while_a_transaction_that_has_ended_waits_for_another() {
    let mut cluster = Cluster::small();
    assert!(may_begin(&mut cluster, "a", 1) && may_begin(&mut cluster, "b", 1));
    write(&mut cluster, "a", 2, false, 0);
    assert!(!may_begin(&mut cluster, "a", 3) && !may_begin(&mut cluster, "c", 1));
    cluster.write(SOURCE);
    write(&mut cluster, "b", 2, true, 0);
    write(&mut cluster, "b", 3, false, 0);
    assert!(may_begin(&mut cluster, "a", 3));
    assert_eq!(position_in_cuts(&mut cluster), Position(6));
}

#[test]
fn a_holder_that_has_died_keeps_others_from_beginning_for_ever_longer_but_not_for_good() {
    let mut cluster = Cluster::small();
    write(&mut cluster, "dead", 1, true, 0);
    let waits = [1, 3, 5, 7].map(|seq| {
        let began = cluster.world.now();
        while !may_begin(&mut cluster, "heir", seq) {
            cluster.world.run_for(SECOND);
        }
        write(&mut cluster, "heir", seq + 1, false, 0);
        (cluster.world.now() - began).as_secs() / 10
    });
    assert_eq!(waits, [0, 1, 2, 4]);
    write(&mut cluster, "dead", 2, false, 0);
    assert_eq!(position_in_cuts(&mut cluster), Position(10));
}

#[test]
fn a_holder_may_follow_its_own_parts_and_its_leader_tells_what_else_it_waits_for() {
    let (mut cluster, other) = (Cluster::of(1, 3, 2, Settings::default()), (SourceId(1), Position(1)));
    write(&mut cluster, "a", 1, true, 0);
    let last = |cluster: &mut Cluster, follows| {
        let batch = Transaction { follows, ..part(cluster, "a", 2, false) }.into();
        cluster.ask(Request::Write { source: SOURCE, batch })
    };
    assert_eq!(last(&mut cluster, vec![(SOURCE, Position(1)), other]), Reply::TimedOut);
    assert_eq!(cluster.ask(Request::Hold(SOURCE)), Reply::Hold(Hold { stable: Position(0), awaited: vec![other] }));
    assert_eq!(last(&mut cluster, vec![(SOURCE, Position(1))]), crate::written(2));
    assert_eq!(cluster.ask(Request::Hold(SOURCE)), Reply::Hold(Hold { stable: Position(2), awaited: Vec::new() }));
}

#[test]
fn a_hold_at_the_highest_seq_is_ended_with_that_seq_once() {
    let mut cluster = Cluster::small();
    write(&mut cluster, "a", u64::MAX, true, 0);
    let [release, another] = [(); 2].map(|()| Batch::from(part(&mut cluster, "a", u64::MAX, false)).into_release());
    let replies =
        [release.clone(), release, another].map(|batch| cluster.ask(Request::Write { source: SOURCE, batch }));
    assert_eq!(replies, [crate::written(2), crate::written(2), Reply::Conflict]);
    assert_eq!(position_in_cuts(&mut cluster), Position(2));
}

/// Its effects are spilled, and so are those of the `clear`.
#[test]
fn a_very_large_transaction_is_published_as_its_net_change() {
    let mut cluster = Cluster::small();
    let mut seq = 0;
    for numbers in [0..400, 100..500] {
        for part in Vec::from_iter(numbers.clone()).chunks(50) {
            seq += 1;
            let (idempotency_key, continued) = (idempotency_key("loader", seq), !part.contains(&(numbers.end - 1)));
            let mut transaction = Transaction { idempotency_key, continued, ..cluster.transaction() };
            transaction.clears.extend(part.contains(&numbers.start).then(|| 1.into()));
            transaction.inserts.extend(part.iter().map(|&number| (1, padding(number, 100_000))));
            assert!(matches!(
                cluster.ask(Request::Write { source: SOURCE, batch: transaction.into() }),
                Reply::Written(..)
            ));
        }
        cluster.settle();
        for reader in cluster.client().readers.iter().filter(|reader| reader.log == LOG) {
            let found = BTreeSet::from_iter(reader.rows.of(1).flat_map(|row| row.values().next()));
            assert!(found.into_iter().eq(numbers.clone().map(Value::Number)));
        }
    }
    assert_eq!(cluster.world.fatal_errors(), []);
}
