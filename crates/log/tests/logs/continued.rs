//! A transaction that is written in parts, which holds its source out of the cuts until the last.

use cutwater_protocol::{
    Position,
    log::{LatestWrite, Reply, Request, Transaction},
};

use crate::cluster::{Cluster, LOG, SECOND, SOURCE, idempotency_key, padding};

fn write(cluster: &mut Cluster, producer: &str, seq: u64, continued: bool, bytes: usize) {
    let mut part = Transaction { idempotency_key: idempotency_key(producer, seq), continued, ..cluster.transaction() };
    part.inserts.push((1, padding(seq as i64, bytes)));
    let reply = cluster.ask(Request::Write { source: SOURCE, batch: part.into() });
    assert!(matches!(reply, Reply::Written(_)), "{reply:?}");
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
    let latest = LatestWrite { seq: 1, position: Position(4), checkpoint: None, continued: true };
    let request = Request::LatestWrite { source: SOURCE, producer: "b".into() };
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
