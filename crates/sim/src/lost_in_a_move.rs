//! Stories in which a host is lost while nodes move. They hold what the seeds' operator cannot demand at every moment.

use std::time::Duration;

use cutwater_runtime::NodeId;
use cutwater_topology::{HostChange, NodeKind, Publisher};
use fastrand::Rng;
use test_case::test_matrix;

use crate::{
    cluster::Cluster,
    hosts::{host, index_of, is_needed_by_a_move, lose_for_good, record},
    moves::{kill_host_of, tell},
    supervisors::replace_host,
};

const OUTAGE: Duration = Duration::from_secs(10);
/// The mover knows by then that a host is silent.
const NOTICED: Duration = Duration::from_secs(4);

/// Drains the host of the registry's first replica, and returns all three once that is marked as leaving.
async fn begin_a_move(cluster: &Cluster, rng: &mut Rng) -> [NodeId; 3] {
    let replicas = cluster.replicas(Publisher::Registry);
    record(cluster, rng, &HostChange::Drain(cluster.node(replicas[0]).host)).await;
    cluster.wait(Duration::MAX, || (!cluster.catalog().leaving.is_empty()).then_some(())).await;
    replicas
}

#[test_matrix([1, 2], [300, 700, 1100])]
fn a_replica_that_is_lost_during_the_move_of_another_can_be_replaced(stayer: usize, millis: u64) {
    tell(5, async |cluster, rng| {
        let lost = begin_a_move(cluster, rng).await[stayer];
        cluster.sleep(Duration::from_millis(millis)).await;
        kill_host_of(cluster, lost);
        cluster.sleep(OUTAGE).await;
        replace_host(cluster, index_of(&cluster.node(lost).host)).await;
    });
}

#[test_matrix([1, 2], [false, true])]
fn one_that_is_lost_as_that_begins_or_ends_can_be_drained(stayer: usize, has_ended: bool) {
    tell(5, async |cluster, rng| {
        let lost = cluster.node(begin_a_move(cluster, rng).await[stayer]).host;
        while has_ended && is_needed_by_a_move(cluster, &lost) {
            cluster.sleep(Duration::from_millis(1)).await;
        }
        lose_for_good(cluster, index_of(&lost));
        record(cluster, rng, &HostChange::Drain(lost)).await;
    });
}

#[test]
fn no_node_moves_to_a_host_that_is_known_to_be_silent() {
    tell(6, async |cluster, rng| {
        let before = cluster.catalog().layout.clone();
        let gateway = before.nodes.values().find(|it| it.kind == NodeKind::Gateway).unwrap();
        // The gateway would rather stay in its zone.
        let lost = (0..6).map(host).find(|it| it.zone == gateway.zone && it.name != gateway.host).unwrap();
        lose_for_good(cluster, index_of(&lost.name));
        cluster.sleep(NOTICED).await;
        record(cluster, rng, &HostChange::Drain(gateway.host.clone())).await;
        let newcomer = || {
            let layout = cluster.catalog().layout.clone();
            layout.nodes_on(&lost.name).map(|(id, _)| id).find(|&id| before.node(id).host != lost.name)
        };
        assert_eq!(cluster.wait(cluster.now() + OUTAGE, newcomer).await, None);
        record(cluster, rng, &HostChange::Drain(lost.name)).await;
    });
}
