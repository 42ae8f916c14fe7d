//! A replica whose rows differ from the others', though its entries are the same.

use cutwater_protocol::log::Request;
use cutwater_runtime::NodeId;

use crate::cluster::{Cluster, SECOND, SOURCE, rows};

/// A cluster that has compacted a write of this row. Two such differ in nothing else.
fn with_row(row: i64) -> Cluster {
    let mut cluster = Cluster::keeping(SECOND);
    let mut transaction = cluster.transaction();
    transaction.inserts.push((1, rows([row])));
    cluster.ask(Request::Write { source: SOURCE, batch: transaction.into() });
    cluster.world.run_for(20 * SECOND);
    cluster
}

/// Bug 292. The checker holds the rows of all three streams against each other, at each cut of each epoch.
#[test]
fn a_replica_that_may_have_served_other_rows_ends_its_epoch_once_and_is_refilled() {
    for wrong in [0, 1, 2].map(NodeId) {
        let mut cluster = with_row(1);
        let first = cluster.status().epoch;
        cluster.roll_back(&with_row(2).snapshot(&[wrong]));
        cluster.until(|client| client.cut_follower.epoch() > Some(first));
        let second = cluster.status().epoch;

        cluster.world.run_for(30 * SECOND);
        cluster.write(SOURCE);
        cluster.with_client(|client| client.read_afresh());
        cluster.settle();
        assert_eq!(cluster.status().epoch, second);
    }
}
