//! Runs in which a tenant is forked again and again. Random faults seldom bring that about, as it takes both copies of a
//! program to be late, and a tenant that has watches on either side of it.

use std::time::Duration;

use cutwater_runtime::{NodeId, simulated::World};
use cutwater_topology::{NodeKind, Placement};
use fastrand::Rng;

use crate::{
    cluster::Cluster,
    failures::Failures,
    random_network::{Program, RandomNetwork, View},
    scenario::{recover, run_and_check, run_fault_phases},
};

const SEEDS: u64 = 12;

#[test]
fn every_promise_is_kept_to_a_tenant_that_is_forked() {
    let forks: u64 = (0..SEEDS).map(run).sum();
    assert!(forks >= SEEDS, "only {forks} forks");
}

/// One view in five is of the program. Returns the number of forks.
fn run(seed: u64) -> u64 {
    let mut rng = Rng::with_seed(seed);
    let program = Program::new(&mut rng, 1);
    let runs_away = !program.inputs.is_empty() && rng.bool();
    let view = |offer| View { from: vec![offer], public: rng.u8(..3) == 0 };
    let spec = RandomNetwork {
        sources: 1,
        views: Vec::from([(0, 0), (0, 1), (0, 0), (0, 1), (1, 0)].map(view)),
        programs: vec![Program { runs_away, ..program }],
        failures: if runs_away { Failures::Runaways } else { Failures::Never },
        history: rng.choice([None, None, Some(8 << 10)]).flatten(),
        has_one_tenant: true,
        ..RandomNetwork::default()
    };
    let retention = Duration::from_secs([2, 5, 600][rng.usize(..3)]);
    let cluster = &Cluster::new(World::new(seed), spec, &Placement::default(), retention);
    let disturb = async |cluster: &Cluster, mut rng: Rng| {
        let_the_program_lag(cluster, &mut rng).await;
        recover(cluster, &mut rng).await;
        run_fault_phases(cluster, rng).await;
    };
    run_and_check(cluster, rng, disturb).counts["forks"]
}

/// Stops both its copies for some seconds at a time. In the midst of each, watches may have to fail over.
async fn let_the_program_lag(cluster: &Cluster, rng: &mut Rng) {
    let nodes = |is_wanted: fn(&NodeKind) -> bool| {
        Vec::<NodeId>::from_iter(cluster.nodes().into_iter().filter(|&node| is_wanted(&cluster.node(node).kind)))
    };
    let copies = nodes(|kind| matches!(kind, NodeKind::Program { .. }));
    let readers = nodes(|kind| matches!(kind, NodeKind::Query { .. } | NodeKind::Gateway));
    for _ in 0..5 {
        cluster.sleep(Duration::from_millis(rng.u64(500..3000))).await;
        copies.iter().for_each(|&copy| cluster.world().pause(copy));
        cluster.sleep(Duration::from_millis(rng.u64(1000..4000))).await;
        let reader = readers[rng.usize(..readers.len())];
        match rng.u8(..4) {
            0 => cluster.world().restart(reader),
            1 => cluster.world().pause(reader),
            _ => {}
        }
        cluster.sleep(Duration::from_millis(rng.u64(..4000))).await;
        copies.iter().chain([&reader]).for_each(|&node| cluster.world().resume(node));
    }
}
