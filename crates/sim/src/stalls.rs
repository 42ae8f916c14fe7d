//! Stories of a node that would wait for ever, for a program that is gone, has failed, or cannot finish a cut.

use std::time::Duration;

use cutwater_gateway::{Request, WatchStart};
use cutwater_protocol::Position;
use cutwater_rows::Sign;
use cutwater_runtime::{NodeId, simulated::World};
use cutwater_topology::{NodeKind, Placement, ProgramId, Publisher, Shard, SourceId};
use fastrand::Rng;

use crate::{
    cluster::{Cluster, alongside},
    failures::{
        TRIGGER,
        tests::{await_failures, write},
    },
    operator::Operator,
    random_network::{COLUMNS, Offer, Program, RandomNetwork, View},
    restarts::{ask, first_event, rows, status},
    scenario::fail_on_timeout,
    supervisors::supervise,
};

const MOMENT: Duration = Duration::from_millis(100);
pub(crate) const SOURCE: Offer = (0, 0);
pub(crate) const PASS_ON: &str = "e(t, a, b) :- l(t, a, b).";

pub(crate) fn program(rule: &str, inputs: &[Offer], runs_away: bool) -> Program {
    let inputs = Vec::from_iter(inputs.iter().map(|&offer| vec![offer]));
    let names = ["l", "r"][..inputs.len()].join(", ");
    let rules = format!(".decl {names}, e{COLUMNS} .input {names} .output e {rule}");
    Program { rules, workers: 1, inputs, runs_away }
}

/// Its one view is of the last program, or else of the source.
pub(crate) fn start(programs: Vec<Program>, replicas: usize, retention: Duration) -> Cluster {
    let views = vec![View { from: vec![(programs.len(), 0)], public: true }];
    let spec = RandomNetwork { sources: 1, programs, views, is_revised: true, ..RandomNetwork::default() };
    let placement = Placement { replicas, shards: Some(1), ..Placement::default() };
    let cluster = Cluster::new(World::new(0), spec, &placement, retention);
    fail_on_timeout(&cluster, "the story does not end");
    cluster
}

pub(crate) fn nodes(cluster: &Cluster, is_wanted: impl Fn(&NodeKind) -> bool) -> Vec<NodeId> {
    cluster.nodes().into_iter().filter(|&node| is_wanted(&cluster.node(node).kind)).collect()
}

fn pause(cluster: &Cluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| cluster.world().pause(node));
}

fn resume(cluster: &Cluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| cluster.world().resume(node));
}

/// It hears of the revision that adds the program, and of no row of that before the next has removed it.
#[test]
fn an_evaluator_does_not_wait_for_a_program_that_has_been_collected() {
    let cluster = &start(Vec::new(), 2, Duration::from_secs(3));
    let mut operator = Operator { cluster, rng: Rng::with_seed(0) };
    let programs = || nodes(cluster, |kind| matches!(kind, NodeKind::Program { .. }));
    let late = &nodes(cluster, |kind| matches!(kind, NodeKind::Query { shard: Shard::Tenants { .. }, .. }))[1..];
    let story = async {
        // Beside so large a snapshot the later cuts are not worth compacting, so the source keeps them for the evaluator.
        write(cluster, Sign::Insert, &[["one", "long", &"row".repeat(10_000)]]).await;
        cluster.sleep(100 * MOMENT).await;
        pause(cluster, late);
        let add = |network: &mut RandomNetwork| {
            network.programs.push(program(PASS_ON, &[SOURCE], false));
            network.views[0].from.push((1, 0));
        };
        operator.apply(add).await;

        programs().into_iter().for_each(|program| cluster.world().block(program, late[0]));
        resume(cluster, late);
        cluster.sleep(30 * MOMENT).await;
        pause(cluster, late);
        let remove = |network: &mut RandomNetwork| {
            network.programs.clear();
            network.views[0].from.pop();
        };
        operator.apply(remove).await;
        while !programs().is_empty() {
            cluster.sleep(MOMENT).await;
        }

        resume(cluster, late);
        cluster.sleep(30 * MOMENT).await;
        operator.apply(|network| network.views[0].from.push((0, 1))).await;
    };
    cluster.block_on(alongside(story, supervise(cluster, Rng::with_seed(0))));
}

/// Its input is mended across a gap. At either end of that the rows are released early, and only the mark is left for the cut.
#[test]
fn a_failed_program_tries_again_although_the_rows_that_mend_it_were_released_early() {
    let programs = vec![
        program("e(t, a, b) :- l(t, b, a).", &[SOURCE], true),
        program(PASS_ON, &[(0, 1)], false),
        program("e(t, a, b) :- l(t, a, b), !r(t, a, b).", &[(1, 0), (2, 0)], true),
    ];
    let cluster = &start(programs, 1, Duration::from_secs(600));
    let [upstream, other_arm] = [0, 1].map(|id| cluster.layout.copies(Publisher::Program(ProgramId(id))));
    let (reversed, long) = ([TRIGGER[0], TRIGGER[2], TRIGGER[1]], "x".repeat(100_000));
    cluster.block_on(async {
        write(cluster, Sign::Insert, &[reversed]).await;
        write(cluster, Sign::Insert, &[["a", "long", &long]]).await;
        await_failures(cluster, 1).await;
        cluster.sleep(30 * MOMENT).await;

        pause(cluster, &other_arm);
        write(cluster, Sign::Insert, &[TRIGGER]).await;
        await_failures(cluster, 2).await;
        resume(cluster, &other_arm);

        pause(cluster, &upstream);
        write(cluster, Sign::Delete, &[TRIGGER, reversed]).await;
        cluster.sleep(3 * MOMENT).await;
        pause(cluster, &other_arm);
        resume(cluster, &upstream);
        while status(cluster).await.failures.contains_key(&ProgramId(0)) {
            cluster.sleep(MOMENT).await;
        }
        cluster.sleep(3 * MOMENT).await;
        resume(cluster, &other_arm);
        await_failures(cluster, 0).await;
    });
}

/// The second of two programs, which is the one that has the endless loop.
fn start_looping(rule: &str, workers: u32) -> Cluster {
    let programs = vec![program(PASS_ON, &[SOURCE], false), Program { workers, ..program(rule, &[SOURCE], true) }];
    let cluster = start(programs, 2, Duration::from_secs(3));
    let text = ".decl answer(a: symbol) .output answer answer(a) :- v0(_, a, _).".into();
    let register = Request::register(&cluster.network, "ada".into(), "q".into(), text).unwrap();
    cluster.block_on(async { drop(ask(&cluster, register).await) });
    cluster
}

async fn answer_size(cluster: &Cluster, position: u64) -> usize {
    let at_least = vec![(SourceId(0), Position(position))];
    rows(first_event(cluster, "ada", WatchStart::Answer { at_least }).await.1).len()
}

#[test]
fn a_loop_that_takes_no_memory_is_named_and_ends_with_its_row_or_its_rule() {
    for workers in [1, 2] {
        let cluster = &start_looping(PASS_ON, workers);
        let story = async {
            write(cluster, Sign::Insert, &[TRIGGER, ["one", "good", "row"]]).await;
            await_failures(cluster, 1).await;
            let (failure, _) = &status(cluster).await.failures[&ProgramId(1)];
            assert!(failure.is_of_work() && failure.relation == "e", "{failure:?}");
            write(cluster, Sign::Delete, &[TRIGGER]).await;
            assert_eq!(answer_size(cluster, 2).await, 1);

            write(cluster, Sign::Insert, &[TRIGGER]).await;
            Operator { cluster, rng: Rng::with_seed(0) }.apply(|network| network.programs[1].runs_away = false).await;
            assert_eq!(answer_size(cluster, 3).await, 2);
        };
        cluster.block_on(alongside(story, supervise(cluster, Rng::with_seed(0))));
    }
}

/// Each row takes a good part of the limit of work.
const LABORIOUS: &str = "e(t, a, b) :- l(t, a, b), n = range(0, 1000 * strlen(t)), n * n = 1.";

#[test]
fn a_program_that_grew_within_its_limit_of_work_is_rebuilt_without_a_gap() {
    for workers in [1, 2] {
        let cluster = &start_looping(LABORIOUS, workers);
        cluster.block_on(async {
            for row in 0..200 {
                write(cluster, Sign::Insert, &[["t", &row.to_string(), ""]]).await;
                assert_eq!(answer_size(cluster, row + 1).await, row as usize + 1);
            }
            for (position, loses_disk) in [(201, false), (202, true)] {
                cluster.sleep(100 * MOMENT).await;
                for node in cluster.layout.copies(Publisher::Program(ProgramId(1))) {
                    cluster.world().kill(node);
                    loses_disk.then(|| cluster.world().disk(node).wipe());
                    cluster.start(node);
                }
                for _ in 0..100 {
                    assert!(status(cluster).await.failures.is_empty());
                    cluster.sleep(MOMENT).await;
                }
                write(cluster, Sign::Insert, &[["t", &position.to_string(), ""]]).await;
                assert_eq!(answer_size(cluster, position).await, position as usize);
            }
        });
    }
}

#[test]
fn a_cut_that_is_only_long_is_evaluated_in_the_end_without_another_write() {
    for workers in [1, 2] {
        let cluster = &start_looping(LABORIOUS, workers);
        cluster.block_on(async {
            write(cluster, Sign::Insert, &[[&"t".repeat(100), "a long", "cut"]]).await;
            await_failures(cluster, 1).await;
            assert_eq!(answer_size(cluster, 1).await, 1);
        });
    }
}
