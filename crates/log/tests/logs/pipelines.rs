//! Several writes of one producer in flight.

use cutwater_protocol::log::{
    Overload, Reply, Request, Transaction,
    batch::{BatchBuilder, Header, Pipelined},
};

use crate::{
    cluster::{Cluster, LOG, SECOND, SOURCE, idempotency_key, read_after},
    written,
};

fn write(transaction: &Transaction, seq: u64, id: u64, unanswered: u8) -> Request {
    let mut batch = BatchBuilder::default();
    batch.is_owned = true;
    batch.set_pipelined(Pipelined { id, unanswered });
    batch.push_transaction(&transaction.deletes, &transaction.inserts);
    let batch = batch.finish(Header { idempotency_key: idempotency_key("p", seq), ..Header::default() });
    Request::Write { source: SOURCE, batch }
}

/// The first four writes of a pipeline, all sent before any is answered.
fn four(cluster: &mut Cluster) -> [Request; 4] {
    [0, 1, 2, 3].map(|before| write(&cluster.transaction(), 1 + u64::from(before), 7, before))
}

#[test]
fn writes_that_overtake_one_another_are_logged_in_order() {
    let mut cluster = Cluster::small();
    let writes = four(&mut cluster);
    for (index, request_id) in [3, 1, 2, 0].map(|index| (index, cluster.send(writes[index].clone()))) {
        assert_eq!(cluster.reply(request_id), written(1 + index as u64));
    }
}

#[test]
fn a_write_follows_a_predecessor_that_came_under_another_leader() {
    let mut cluster = Cluster::small();
    let [first, second, ..] = four(&mut cluster);
    assert_eq!(cluster.ask(first), written(1));
    cluster.world.kill(cluster.leader(LOG).unwrap());
    assert_eq!(cluster.ask(second), written(2));
}

#[test]
fn a_retry_is_known_for_as_long_as_a_later_write_counts_it_as_unanswered() {
    let mut cluster = Cluster::keeping(2 * SECOND);
    let writes = four(&mut cluster);
    for write in &writes {
        cluster.ask(write.clone());
        cluster.write(SOURCE);
    }
    cluster.world.run_for(10 * SECOND);
    cluster.servers.iter().for_each(|&server| cluster.world.restart(server));
    assert_eq!(cluster.ask(read_after(0, 1)), Reply::Gone);
    assert_eq!(writes.clone().map(|write| cluster.ask(write)), [1, 3, 5, 7].map(written));
    let other = cluster.transaction();
    assert_eq!(cluster.ask(write(&other, 2, 7, 1)), Reply::Conflict);
    assert_eq!(cluster.ask(write(&other, 5, 7, 1)), written(9));
    assert_eq!(writes.map(|write| cluster.ask(write)), [Reply::Conflict, Reply::Conflict, Reply::Conflict, written(7)]);
}

#[test]
fn no_write_follows_another_that_has_taken_the_place_of_its_predecessor() {
    let mut cluster = Cluster::small();
    let [first, _, third, _] = four(&mut cluster);
    assert_eq!(cluster.ask(first), written(1));
    assert_eq!(cluster.ask(third.clone()), Reply::Overloaded(Overload::OutOfTurn));
    let (waiting, rival) = (cluster.send(third), write(&cluster.transaction(), 2, 8, 0));
    assert_eq!(cluster.ask(rival), written(2));
    assert_eq!(cluster.reply(waiting), Reply::Conflict);
}
