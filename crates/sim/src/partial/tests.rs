//! Stories of a partial watch's cursor, in a short gap of one tenant, while another tenant waits for long.

use cutwater_runtime::simulated::World;
use cutwater_topology::Placement;
use test_case::test_case;

use super::*;
use crate::{
    failures::tests::write,
    random_network::{COLUMNS, Program, RandomNetwork, View},
    restarts::status,
};

const SECOND: Duration = Duration::from_secs(1);
const RETENTION: Duration = Duration::from_secs(120);

/// Its program fails for any tenant that has the row `(tenant, "0", "1")`.
fn start(history: Option<u64>) -> Cluster {
    start_with_views(history, &[1])
}

/// The same with a view of each of these: 0 for the source, and 1 for the program.
fn start_with_views(history: Option<u64>, nodes: &[usize]) -> Cluster {
    let rules = format!(
        r#".decl l, e{COLUMNS} .input l .output e e(t, a, b) :- l(t, a, b).
        e(t, "", "") :- l(t, "0", "1"), 9223372036854775807 + strlen(t) < 0."#
    );
    let programs = vec![Program { rules, workers: 1, inputs: vec![vec![(0, 0)]], runs_away: false }];
    let views = nodes.iter().map(|&node| View { from: vec![(node, 0)], public: false }).collect();
    let spec = RandomNetwork { sources: 1, programs, views, history, ..RandomNetwork::default() };
    Cluster::new(World::new(0), spec, &Placement { shards: Some(1), ..Placement::default() }, RETENTION)
}

async fn await_floor_above(cluster: &Cluster, cut: Cut) -> Cut {
    loop {
        let floor = status(cluster).await.floor;
        if floor > cut {
            return floor;
        }
        cluster.sleep(SECOND / 10).await;
    }
}

/// Bug 393.
#[test_case(true; "acknowledged")]
#[test_case(false; "within the retention")]
fn a_cursor_outlasts_evaluators_that_start_within_a_gap_that_is_long_over(is_acknowledged: bool) {
    let (cluster, rng) = (&start(None), &mut Rng::with_seed(0));
    cluster.limit.set((5 * RETENTION, "the story does not end"));
    cluster.block_on(async {
        let queries = &register(cluster, rng, "q").await.unwrap();
        let mut reader = Reader::new(cluster, rng.fork(), queries, None);
        reader.reach(|_| true).await;
        write(cluster, Sign::Insert, &[["cy", "0", "1"]]).await;
        reader.reach(|at| at.behind.len() == 1).await;
        write(cluster, Sign::Insert, &[["bob", "2", "2"]]).await;
        reader.reach(|at| at.vector.position(SourceId(0)) == Position(2)).await;
        write(cluster, Sign::Insert, &[["bob", "0", "1"]]).await;
        cluster.sleep(RETENTION / 7).await;
        let late = status(cluster).await.cut;
        reader.reach(|at| at.cut >= late).await;
        write(cluster, Sign::Delete, &[["bob", "0", "1"]]).await;

        let within = reader.answers.clone().unwrap();
        let before = within.cut_of("bob");
        assert!(await_floor_above(cluster, before).await < within.at.cut);
        if is_acknowledged {
            assert!(matches!(reader.acknowledge(&within.at).await.0, Reply::Done));
        }
        cluster.layout.evaluators(Shard::Operator).into_iter().for_each(|it| cluster.world().restart_empty(it));
        let has_returned = |at: &EventHeader| at.cut > within.at.cut && at.behind.len() == 1;
        while !has_returned(&reader.answers.as_ref().unwrap().at) {
            assert_eq!(reader.follow(None, true, Duration::MAX, has_returned).await, None);
        }
    });
}

/// Bug 549.
#[test]
fn a_cursor_that_is_acknowledged_after_its_diffs_were_trimmed_outlasts_the_retention_and_the_evaluators() {
    let (cluster, rng) = (&start(Some(1)), &mut Rng::with_seed(0));
    cluster.limit.set((5 * RETENTION, "the story does not end"));
    cluster.block_on(async {
        let queries = &register(cluster, rng, "q").await.unwrap();
        let mut reader = Reader::new(cluster, rng.fork(), queries, None);
        write(cluster, Sign::Insert, &[["cy", "0", "0"], ["bob", "0", "0"]]).await;
        reader.reach(|at| at.vector.position(SourceId(0)) == Position(1)).await;
        write(cluster, Sign::Insert, &[["cy", "0", "1"]]).await;
        reader.reach(|at| at.behind.len() == 1).await;
        write(cluster, Sign::Delete, &[["cy", "0", "0"], ["bob", "0", "0"]]).await;
        write(cluster, Sign::Insert, &[["cy", "1", "1"], ["bob", "1", "1"]]).await;
        cluster.sleep(RETENTION / 10).await;

        let trimmed = reader.answers.clone().unwrap();
        assert_eq!(reader.acknowledge(&trimmed.at).await.0, Reply::Done);
        await_floor_above(cluster, trimmed.at.cut).await;
        cluster.layout.evaluators(Shard::Operator).into_iter().for_each(|it| cluster.world().restart_empty(it));
        write(cluster, Sign::Delete, &[["cy", "0", "1"]]).await;
        while !reader.answers.as_ref().unwrap().at.behind.is_empty() {
            assert_eq!(reader.follow(None, true, Duration::MAX, |at| at.behind.is_empty()).await, None);
        }
        let (resumed, mut fresh) = (reader.answers.unwrap(), Reader::new(cluster, rng.fork(), queries, None));
        fresh.reach(|_| true).await;
        assert!(resumed.rows == fresh.answers.unwrap().rows && resumed.rows != trimmed.rows);
    });
}

/// Bug 1002.
#[test_case(true; "from the start")]
#[test_case(false; "added during the wait")]
fn a_subscription_waits_with_a_query_that_mixes_tenants(is_first: bool) {
    let (cluster, rng) = (&start_with_views(None, &[0, 1]), &mut Rng::with_seed(0));
    cluster.limit.set((RETENTION, "the story does not end"));
    cluster.block_on(async {
        let apart = &register(cluster, rng, "q").await.unwrap();
        let all = &with_mixing(cluster, rng, apart).await;
        let mut reader = Reader::new(cluster, rng.fork(), all, Some("s"));
        reader.define(if is_first { all } else { apart }.keys().cloned().collect()).await;
        reader.reach(|_| true).await;
        write(cluster, Sign::Insert, &[["cy", "0", "1"]]).await;
        if !is_first {
            reader.reach(|at| at.behind.len() == 1).await;
            reader.define(all.keys().cloned().collect()).await;
        }
        write(cluster, Sign::Insert, &[["cy", "2", "2"], ["bob", "1", "1"]]).await;
        assert_eq!(reader.follow(None, true, cluster.now() + 10 * SECOND, |_| false).await, None);
        assert!(reader.answers.as_ref().unwrap().at.vector.position(SourceId(0)) < Position(2));

        write(cluster, Sign::Delete, &[["cy", "0", "1"]]).await;
        while reader.answers.as_ref().unwrap().at.vector.position(SourceId(0)) < Position(3) {
            assert_eq!(reader.follow(None, true, cluster.now() + SECOND, |_| false).await, None);
        }
        let mut fresh = Reader::new(cluster, rng.fork(), all, Some("s"));
        fresh.reach(|_| true).await;
        assert!(reader.answers.unwrap().rows == fresh.answers.unwrap().rows);
    });
}
