//! Stories of a start at which the sources' logs, on servers of their own, are down, or have gone back.

use std::time::Duration;

use cutwater_api::ErrorCode;
use cutwater_gateway::{Reply, Request, WatchStart};
use cutwater_rows::Sign;
use cutwater_runtime::{NodeId, simulated::World};
use cutwater_topology::{Placement, Publisher, SourceId};
use fastrand::Rng;

use crate::{
    cluster::Cluster,
    failures::tests::write,
    random_network::{COLUMNS, RandomNetwork, View},
    restarts::{ask, first_event_of, watch},
    scenario::fail_on_timeout,
    transport::{Exchange, code, retry},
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

/// Nothing is undone until the operator recovers, so a cursor is served while the servers that lack its write are down.
#[test]
fn a_cursor_outlasts_volumes_that_have_gone_back() {
    tell(0, async |cluster, servers| {
        let old = servers.map(|server| cluster.world().disk(server).snapshot());
        write(cluster, Sign::Insert, &[["a", "later", "row"]]).await;
        cluster.sleep(SETTLING).await;
        let resume = resume_at_latest(cluster).await;
        let rng = &mut Rng::with_seed(0);

        servers.into_iter().for_each(|server| cluster.world().kill(server));
        let latest = servers.map(|server| cluster.world().disk(server).snapshot());
        assert!(matches!(retry(cluster, rng, resume.clone()).await.0, Reply::Opened(_)));
        for (volumes, is_served) in [(old, false), (latest, true)] {
            for (server, volume) in servers.into_iter().zip(volumes) {
                cluster.world().kill(server);
                cluster.world().disk(server).roll_back(volume);
                cluster.start(server);
            }
            cluster.sleep(4 * SETTLING).await;
            let reply = Exchange::at(cluster, cluster.gateways()[0], resume.clone()).next(Duration::MAX).await.unwrap();
            assert_eq!(code(&reply), (!is_served).then_some(ErrorCode::Unavailable), "{reply:?}");
        }
    });
}

#[test]
fn a_start_does_not_wait_for_a_source_that_has_one_server_down() {
    tell(0, async |cluster, servers| {
        let resume = resume_at_latest(cluster).await;
        cluster.nodes().into_iter().for_each(|node| cluster.world().restart(node));
        cluster.world().kill(servers[0]);
        let began = cluster.now();
        let (reply, _) = retry(cluster, &mut Rng::with_seed(0), resume).await;
        assert!(matches!(reply, Reply::Opened(_)), "{reply:?}");
        assert!(cluster.now() - began < Duration::from_secs(15));
    });
}
