//! What relays save, and what their failures cost.

use std::time::Duration;

use cutwater_runtime::{NodeId, simulated::World};

use crate::{
    BULK,
    graph::{Graph, Node, RELAYS, ReadMode, reached},
};

const PACE: Duration = Duration::from_millis(2);
const CUTS: usize = 500;

/// A source, and a diamond behind it, whose cuts have begun to flow through the relays.
fn diamond(seed: u64) -> Graph {
    let mut graph = Graph::new(ReadMode::Early, seed, 1, &[&[0], &[1], &[1, 2], &[3]]);
    graph.start_relays();
    graph.settle();
    flow(&mut graph, CUTS);
    graph
}

/// Takes so many empty cuts, and returns the longest time for which the last node stood still.
fn flow(graph: &mut Graph, cuts: usize) -> Duration {
    let last = graph.streams[4].copies[0];
    let (mut seen, mut since, mut longest) = (None, graph.world.now(), Duration::ZERO);
    for _ in 0..cuts {
        graph.cut([]);
        for source in graph.streams[0].copies.clone() {
            graph.world.with(source, |_: &mut Node, _| ());
        }
        graph.world.run_for(PACE);
        longest = longest.max(graph.world.now() - since);
        if std::mem::replace(&mut seen, reached(&graph.world, last)) != seen {
            since = graph.world.now();
        }
    }
    longest
}

/// How many messages the fan-in gets for each empty cut.
fn messages_per_cut(graph: &mut Graph) -> f64 {
    let received = |graph: &Graph| graph.world.role::<Node>(graph.streams[3].copies[0]).messages_received;
    let before = received(graph);
    flow(graph, CUTS);
    (received(graph) - before) as f64 / CUTS as f64
}

#[test]
fn a_node_without_rows_hears_of_few_cuts() {
    assert!(messages_per_cut(&mut diamond(0)) < 0.1);
}

#[test]
fn a_node_with_readers_sleeps_through_more_while_they_flow() {
    assert!(messages_per_cut(&mut diamond(0)) < 0.025);
}

/// The later standbys are paused too, so that only the sleepers can find the way around. Awake, they take 131 ms.
#[test]
fn a_node_that_sleeps_leaves_a_paused_input_as_soon_as_one_that_does_not() {
    let longest = (0..20).map(|phase| {
        let graph = &mut diamond(phase);
        flow(graph, 3 * phase as usize);
        graph.streams[2..].iter().for_each(|stream| graph.world.pause(stream.copies[1]));
        graph.world.pause(graph.streams[1].copies[0]);
        graph.cut(BULK);
        flow(graph, CUTS / 2)
    });
    let mean = longest.sum::<Duration>() / 20;
    assert!(mean < Duration::from_millis(140), "{mean:?}");
}

#[test]
fn a_new_floor_reaches_the_nodes_that_get_no_rows() {
    let graph = &mut diamond(0);
    graph.raise_floor();
    flow(graph, CUTS);
    let floor = graph.model.borrow().floor;
    assert!(floor.0 > 0);
    assert_eq!(graph.world.role::<Node>(graph.streams[4].copies[0]).floor(), Some(floor));
}

#[test]
fn a_relay_that_dies_pauses_or_is_cut_off_costs_a_moment_and_is_used_again_when_it_is_back() {
    let faults: [fn(&mut World, NodeId); 4] =
        [World::kill, World::pause, World::cut_power, |world, node| world.isolate(&[node])];
    for (seed, fault) in (0..).zip(faults) {
        let graph = &mut diamond(seed);
        RELAYS.into_iter().for_each(|relay| fault(&mut graph.world, relay));
        assert!(flow(graph, CUTS) < Duration::from_millis(100));
        assert!(messages_per_cut(graph) > 1.0);
        graph.world.heal();
        RELAYS.into_iter().for_each(|relay| graph.world.resume(relay));
        RELAYS.into_iter().for_each(|relay| graph.world.start(relay));
        assert!(flow(graph, 10 * CUTS) < Duration::from_millis(100));
        assert!(messages_per_cut(graph) < 0.1);
        assert_eq!(graph.world.fatal_errors(), []);
    }
}

#[test]
fn a_relay_that_keeps_stalling_is_done_without() {
    let graph = &mut diamond(0);
    let mut stall = || {
        graph.world.pause(RELAYS[0]);
        let longest = flow(graph, 100);
        graph.world.resume(RELAYS[0]);
        longest.max(flow(graph, 15))
    };
    let stalls = [(); 10].map(|()| stall());
    assert!(stalls[2..].iter().all(|&stall| stall < 10 * PACE), "{stalls:?}");
}

#[test]
fn no_relay_answers_for_a_paused_node_beyond_a_cut_that_has_rows_for_it() {
    let graph = &mut diamond(0);
    let (long_arm, last) = (graph.streams[2].copies.clone(), graph.streams[4].copies[0]);
    long_arm.iter().for_each(|&node| graph.world.pause(node));
    let empty = graph.cut([]);
    graph.catch_up(&[last]);
    graph.cut(BULK);
    flow(graph, CUTS);
    assert_eq!(reached(&graph.world, last).unwrap().1, empty);
    long_arm.iter().for_each(|&node| graph.world.resume(node));
    graph.settle();
}
