//! Stories of a start at which the sources' logs, on servers of their own, have been put back or are down.

use std::time::Duration;

use cutwater_api::ErrorCode;
use cutwater_gateway::{Reply, Request, WatchStart};
use cutwater_rows::Sign;
use cutwater_runtime::{NodeId, simulated::World};
use cutwater_topology::{Placement, Publisher, SourceId};
use fastrand::Rng;

use crate::{
    cluster::{Cluster, RECORDER},
    failures::tests::write,
    random_network::{COLUMNS, RandomNetwork, View},
    restarts::{ask, first_event_of, watch},
    scenario::fail_on_timeout,
    transport::{code, retry},
};

const TENANT: &str = "ada";
const SETTLING: Duration = Duration::from_secs(3);

/// Runs a story, which is given the servers of the source that the tenant's query reads.
fn tell(seed: u64, story: impl AsyncFnOnce(&Cluster, [NodeId; 3])) {
    let views = vec![View { from: vec![(0, 0)], public: true }];
    let spec = RandomNetwork { sources: 2, views, ..RandomNetwork::default() };
    let placement = Placement { log_servers: Some(6), ..Placement::default() };
    let cluster = &Cluster::new(World::new(seed), spec, &placement, Duration::from_secs(600));
    fail_on_timeout(cluster, "a watch does not open");
    cluster.block_on(async {
        let servers = cluster.replicas(Publisher::Source(SourceId(0)));
        assert!(servers.iter().all(|&server| !cluster.logs_at(server).contains(&Publisher::Cuts)));
        let text = format!(".decl answer{COLUMNS} .output answer answer(t, a, b) :- v0(t, a, b).");
        ask(cluster, Request::register(&cluster.network, TENANT.into(), "q".into(), text).unwrap()).await;
        write(cluster, Sign::Insert, &[["a", "kept", "row"]]).await;
        cluster.sleep(SETTLING).await;
        story(cluster, servers).await;
    });
}

async fn resume_at_latest(cluster: &Cluster) -> Request {
    let (latest, _) = first_event_of(cluster, watch(TENANT, WatchStart::Answer { at_least: Vec::new() })).await;
    watch(TENANT, WatchStart::After(latest.cursor.parse().unwrap()))
}

/// Undoes a write, and starts all but the source's servers again. Returns a request that resumes after that write.
async fn undo(cluster: &Cluster, servers: [NodeId; 3]) -> Request {
    let copies = servers.map(|server| cluster.world().disk(server).image());
    let checkpoint = cluster.history().checkpoint();
    write(cluster, Sign::Insert, &[["an", "undone", "row"]]).await;
    cluster.sleep(SETTLING).await;
    let resume = resume_at_latest(cluster).await;

    let nodes = [cluster.nodes(), vec![RECORDER]].concat();
    nodes.iter().for_each(|&node| cluster.world().kill(node));
    servers.into_iter().zip(copies).for_each(|(server, copy)| cluster.world().disk(server).restore(copy));
    cluster.history().end_epoch(checkpoint, false);
    nodes.iter().filter(|node| !servers.contains(node)).for_each(|&node| cluster.start(node));
    resume
}

#[test]
fn nothing_is_served_of_a_history_that_a_restore_of_the_sources_has_undone() {
    for seed in 0..4 {
        tell(seed, async |cluster, servers| {
            let resume = undo(cluster, servers).await;
            cluster.sleep(SETTLING * seed as u32 / 2).await;
            servers.into_iter().for_each(|server| cluster.start(server));
            let (reply, _) = retry(cluster, &mut Rng::with_seed(seed), resume).await;
            assert_eq!(code(&reply), Some(ErrorCode::CursorGone), "{reply:?}");
        });
    }
}

#[test]
fn a_start_does_not_wait_for_ever_for_a_source_that_is_down() {
    tell(0, async |cluster, servers| {
        let resume = resume_at_latest(cluster).await;
        servers.into_iter().for_each(|server| cluster.world().kill(server));
        cluster.replicas(Publisher::Cuts).into_iter().for_each(|server| cluster.world().restart(server));
        let began = cluster.now();
        let (reply, _) = retry(cluster, &mut Rng::with_seed(0), resume).await;
        assert!(matches!(reply, Reply::Opened(_)), "{reply:?}");
        assert!(cluster.now() - began < Duration::from_secs(15));
    });
}
