//! A story of promise 3, which few seeds tell: no snapshot is older than what another client has been served.

use std::time::Duration;

use cutwater_gateway::{Request, WatchStart};
use cutwater_protocol::Position;
use cutwater_rows::Sign;
use cutwater_topology::{ProgramId, Publisher, Shard, SourceId};

use crate::{
    cluster::alongside,
    failures::tests::write,
    rebuilds::start,
    restarts::{ask, first_event, rows},
};

/// Long enough for a gateway to turn to the other copy, and for that to answer.
const LAG: Duration = Duration::from_secs(3);

/// Only its view may lag. A copy that lags in the registry too puts off every subscription, whether or not that may be stale.
#[test]
fn a_copy_whose_view_lags_serves_nothing_older_than_the_other_has() {
    for begin in [WatchStart::Snapshot { at_least: Vec::new() }, WatchStart::Answer { at_least: Vec::new() }] {
        let (cluster, _) = &start(1);
        let evaluators = cluster.layout.evaluators(Shard::of(b"ada", cluster.layout.shards));
        let [ahead, behind] = evaluators[..] else { panic!("two copies") };
        cluster.block_on(async {
            let text = ".decl answer(a: symbol) .output answer answer(a) :- v0(_, a, _).".into();
            ask(cluster, Request::register(&cluster.network, "ada".into(), "q".into(), text).unwrap()).await;
            cluster.sleep(LAG).await;
            for program in cluster.layout.copies(Publisher::Program(ProgramId(0))) {
                cluster.world().block(program, behind);
            }
            write(cluster, Sign::Insert, &[["a", "new", "row"]]).await;
            let at_least = vec![(SourceId(0), Position(1))];
            assert_eq!(rows(first_event(cluster, "ada", WatchStart::Answer { at_least }).await.1).len(), 1);

            cluster.world().kill(ahead);
            let read = async {
                let answer = rows(first_event(cluster, "ada", begin).await.1);
                assert_eq!(answer.len(), 1, "promise 3: a snapshot lacks a row that has been served");
            };
            let heal = async {
                cluster.sleep(LAG).await;
                cluster.world().heal();
            };
            alongside(read, heal).await;
        });
    }
}
