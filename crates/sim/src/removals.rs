//! A source is removed, without leave to drop facts, while a row comes and goes in it and log servers restart.
//!
//! The writer judges by a catalog as a gateway's HTTP handler does, and then takes its time. The source must end without rows.

use std::time::Duration;

use cutwater_gateway::{Reply, Request};
use cutwater_protocol::log::batch::{BatchBuilder, Header};
use cutwater_rows::Sign;
use cutwater_runtime::simulated::World;
use cutwater_topology::{Outcome, Placement, Publisher, SourceId, StageOptions};
use fastrand::Rng;

use crate::{
    cluster::{Cluster, alongside, join_all, task},
    failures::symbol,
    operator::{Operator, settle},
    random_network::{RandomNetwork, View},
    restarts::ask,
    scenario::random_duration,
    supervisors::supervise,
    transport::attempt,
    writer::encode,
};

const SEEDS: u64 = 12;
const ATTEMPTS: usize = 200;
const SOURCE: SourceId = SourceId(1);
const OPTIONS: StageOptions =
    StageOptions { breaks_queries: false, drops_facts: false, timeout: Duration::from_secs(3600) };
/// The longest that a write takes from its check to its gateway's role.
const DELAY: Duration = Duration::from_millis(100);

async fn write(cluster: &Cluster, mut rng: Rng) {
    loop {
        let catalog = rng.choice(cluster.catalogs()).expect("a host");
        let source = &catalog.network().sources[SOURCE.0];
        if source.is_removed {
            return;
        }
        let (sign, mut builder) = (if rng.bool() { Sign::Insert } else { Sign::Delete }, BatchBuilder::default());
        let rows = encode(sign, &[(0, vec![symbol("a"); 3])], [0, 1]);
        let (deletes, inserts) = rows.split_at((sign == Sign::Delete).into());
        builder.push_transaction(deletes, inserts);
        builder.catalog = Some(catalog.stamp());
        let batch = builder.finish(Header::default());
        cluster.sleep(random_duration(&mut rng, DELAY)).await;
        if !batch.inserts_into(&catalog.closed_relations(SOURCE)) {
            attempt(cluster, &mut rng, Request::Write { source: SOURCE, batch }).await;
        }
    }
}

async fn remove(cluster: &Cluster, mut rng: Rng) {
    let mut operator = Operator { cluster, rng: rng.fork() };
    for _ in 0..ATTEMPTS {
        let next = RandomNetwork { lacks_last_source: true, ..RandomNetwork::clone(&cluster.spec) };
        let id = operator.stage(&*settle(cluster).await, next.into(), OPTIONS).await;
        if rng.u8(..4) == 0 {
            cluster.sleep(random_duration(&mut rng, 10 * DELAY)).await;
            cluster.world().restart(cluster.replicas(Publisher::Cuts)[rng.usize(..3)]);
        }
        let catalog = settle(cluster).await;
        if catalog.network().sources[SOURCE.0].is_removed {
            return;
        }
        if let Some(Outcome::Refused(reason)) = id.and_then(|id| catalog.outcome(id)) {
            assert!(reason.contains("`s1.e` has 1 row"), "{reason}");
        }
    }
    panic!("the source is never removed");
}

#[test]
fn a_source_that_is_written_all_the_while_is_removed_only_without_rows() {
    for seed in 0..SEEDS {
        let views = vec![View { from: vec![(0, 0)], public: true }];
        let spec = RandomNetwork { sources: 2, views, is_revised: true, ..RandomNetwork::default() };
        let placement = Placement { shards: Some(1), ..Placement::default() };
        let (cluster, mut rng) =
            (&Cluster::new(World::new(seed), spec, &placement, Duration::from_secs(10)), Rng::with_seed(seed));
        let story = async {
            join_all([task(write(cluster, rng.fork())), task(remove(cluster, rng.fork()))]).await;
            let rows = ask(cluster, Request::CountRows(SOURCE)).await;
            assert_eq!(rows, Reply::RowCounts([].into()), "seed {seed} has dropped facts");
        };
        cluster.block_on(alongside(story, supervise(cluster, Rng::with_seed(seed))));
    }
}
