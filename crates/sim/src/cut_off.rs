//! Stories of a host that is cut off from the two other replicas of its logs, and from nothing else.
//!
//! Its replicas go on offering what they had. Nothing that reads them can serve, but a restart would not help it either.

use std::time::Duration;

use cutwater_runtime::{NodeId, simulated::World};
use cutwater_topology::{NodeKind, Placement, Publisher};
use fastrand::Rng;

use crate::{
    cluster::Cluster,
    random_network::{COLUMNS, Program, RandomNetwork, View},
    scenario::recover,
};

const LONG: Duration = Duration::from_secs(20);

/// Cuts off each replica in turn, with the first node that `is_with_it`. Once all has settled `after` that, no node may restart.
fn tell(is_with_it: fn(&NodeKind) -> bool, after: impl AsyncFn(&Cluster, [NodeId; 2])) {
    for seat in 0..3 {
        let rules = format!(".decl l, e{COLUMNS} .input l .output e e(t, a, b) :- l(t, a, b).");
        let program =
            |from| Program { rules: rules.clone(), workers: 1, inputs: vec![vec![(from, 0)]], runs_away: false };
        let views = vec![View { from: vec![(1, 0)], public: true }, View { from: vec![(2, 0)], public: true }];
        let spec =
            RandomNetwork { sources: 1, programs: vec![program(0), program(1)], views, ..RandomNetwork::default() };
        let placement = Placement { shards: Some(1), ..Placement::default() };
        let cluster = &Cluster::new(World::new(0), spec, &placement, Duration::from_secs(2));
        cluster.block_on(async {
            cluster.sleep(LONG).await;
            let mut replicas = cluster.replicas(Publisher::Cuts);
            replicas.rotate_left(seat);
            let [stale, others @ ..] = replicas;
            let node = cluster.nodes().into_iter().find(|&node| is_with_it(&cluster.node(node).kind)).unwrap();
            for (inside, outside) in [stale, node].into_iter().flat_map(|inside| others.map(|it| (inside, it))) {
                cluster.world().block(inside, outside);
                cluster.world().block(outside, inside);
            }
            cluster.sleep(LONG).await;
            after(cluster, [node, others[0]]).await;
            cluster.sleep(LONG).await;
            let stops = cluster.world().fatal_errors().len();
            cluster.sleep(LONG).await;
            assert_eq!(cluster.world().fatal_errors().get(stops), None);
            cluster.world().heal();
            cluster.closing.set(true);
            recover(cluster, &mut Rng::with_seed(0)).await;
        });
    }
}

fn is_evaluator(kind: &NodeKind) -> bool {
    kind.shards().is_some()
}

#[test]
fn an_evaluator_whose_registry_is_left_below_the_floor_waits() {
    tell(is_evaluator, async |cluster, [node, _]| cluster.world().restart(node));
}
