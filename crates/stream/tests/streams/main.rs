//! Streams, outlets and inlets together, in a simulated world.

mod base;
mod graph;
mod model;
mod random;
mod relays;

use std::time::Duration;

use cutwater_protocol::Cut;
use cutwater_runtime::{Disk, NodeId, Role, simulated::World};
use graph::{Graph, Node, ReadMode, extent, reached};
use model::LARGE;

/// Rows that come to about 4 MB.
const BULK: std::ops::Range<i64> = LARGE..LARGE + 1000;

/// One source and one union: the source's two copies, and the union's copy that prefers the first of them.
fn pair(mode: ReadMode, seed: u64) -> (Graph, [NodeId; 3]) {
    let mut graph = Graph::new(mode, seed, 1, &[&[0]]);
    graph.settle();
    let nodes = [graph.streams[0].copies[0], graph.streams[0].copies[1], graph.streams[1].copies[0]];
    (graph, nodes)
}

fn received(world: &World, node: NodeId) -> usize {
    world.role::<Node>(node).bytes_received
}

fn since(world: &World, node: NodeId) -> Option<Cut> {
    extent(world, node).map(|extent| extent.since)
}

#[test]
fn a_reader_leaves_a_stalled_copy_and_returns_without_a_new_link_or_a_row_twice() {
    let (mut graph, [source, other, reader]) = pair(ReadMode::Whole, 0);
    let links = [source, other, source, other].map(|stalled| {
        graph.world.pause(stalled);
        graph.cut([1, 2]);
        graph.catch_up(&[reader]);
        // It sends that cut before it hears that it has been left.
        graph.world.with(stalled, |node: &mut Node, io| node.poll(io)).unwrap();
        graph.world.resume(stalled);
        graph.cut([2, 3]);
        graph.settle();
        graph.world.role::<Node>(reader).links.len()
    });
    assert_eq!((links, graph.world.deaths(reader)), ([2; 4], 0));
}

#[test]
fn a_reader_leaves_a_copy_that_dies_pauses_or_is_cut_off_within_a_large_cut() {
    for mode in ReadMode::ALL {
        let faults: [fn(&mut World, NodeId); 4] =
            [World::kill, World::pause, World::cut_power, |world, node| world.isolate(&[node])];
        for (seed, fault) in (0..).zip(faults) {
            let (mut graph, [preferred, _, reader]) = pair(mode, seed);
            let cut = graph.cut(BULK);
            graph.world.run_until(|world| received(world, reader) > 1 << 20);
            assert!(reached(&graph.world, reader).unwrap().1 < cut);
            fault(&mut graph.world, preferred);
            let failed = graph.world.now();
            graph.catch_up(&[reader]);
            assert!(graph.world.now() - failed < Duration::from_secs(1), "it waited for the link to time out");
            assert_eq!(graph.world.fatal_errors(), []);
        }
    }
}

#[test]
fn a_large_cut_is_exact_when_one_input_breaks_off_after_another_has_sent_all_of_it() {
    for mode in ReadMode::ALL {
        for seed in 0..6 {
            let mut graph = Graph::new(mode, seed, 2, &[&[0, 1]]);
            graph.settle();
            let (late, reader) = (graph.streams[1].copies.clone(), graph.streams[2].copies[0]);
            late.iter().for_each(|&node| graph.world.pause(node));
            graph.cut(BULK);
            graph.world.run_for(Duration::from_secs(1));
            let before = received(&graph.world, reader);
            graph.world.resume(late[0]);
            graph.world.run_until(|world| received(world, reader) > before + (1 << 20));
            graph.world.kill(late[0]);
            // The next cut must not pass for the end of one that the early input has yet to send again.
            graph.world.run_for(Duration::from_millis(10));
            graph.cut([0]);
            graph.world.resume(late[1]);
            graph.catch_up(&[reader]);
            assert_eq!(graph.world.fatal_errors(), []);
        }
    }
}

#[test]
fn the_backlog_of_the_short_arm_stays_at_its_publisher() {
    for mode in ReadMode::ALL {
        let mut graph = Graph::new(mode, 0, 1, &[&[0], &[0, 1]]);
        graph.settle();
        let (long_arm, reader) = (graph.streams[1].copies.clone(), graph.streams[2].copies[0]);
        long_arm.iter().for_each(|&node| graph.world.pause(node));
        for row in BULK.step_by(5) {
            graph.cut(row..row + 5);
        }
        graph.world.run_for(Duration::from_secs(20));
        assert!(received(&graph.world, reader) < 1 << 20);
        long_arm.iter().for_each(|&node| graph.world.resume(node));
        graph.settle();
    }
}

#[test]
fn a_batch_whose_readers_have_left_keeps_no_publisher_awake() {
    for mode in ReadMode::ALL {
        let (mut graph, [_, source, _]) = pair(mode, 0);
        let (standby, cut) = (graph.streams[1].copies[1], graph.cut([1]));
        graph.catch_up(&[source]);
        assert!(reached(&graph.world, standby).unwrap().1 < cut);
        graph.world.kill(standby);
        assert!(!graph.world.try_run_until(Duration::from_secs(1), |world| world.restless_steps(source) > 10));
    }
}

#[test]
fn compaction_frees_the_disk_and_a_new_reader_starts_at_the_floor() {
    for (mode, compresses) in ReadMode::ALL.into_iter().flat_map(|mode| [(mode, false), (mode, true)]) {
        let (mut graph, [source, _, reader]) = pair(mode, 0);
        graph.model.borrow_mut().compresses = compresses;
        graph.cut(BULK);
        let mut floor = graph.cut(BULK.skip(1));
        // A segment ends when the floor rises, and goes when the floor has passed its end.
        for row in 1..=2 {
            graph.settle();
            graph.raise_floor();
            floor = graph.cut([row]).previous();
            graph.world.run_until(|world| [source, reader].iter().all(|&node| since(world, node) == Some(floor)));
        }
        // The files go at each copy's next turn.
        let are_freed = |world: &World| [source, reader].iter().all(|&node| world.disk(node).used_bytes() < 10_000);
        assert!(graph.world.try_run_until(Duration::from_secs(4), are_freed));
        graph.add(&[1]);
        graph.settle();
        assert_eq!(since(&graph.world, graph.streams[2].copies[0]), Some(floor));
    }
}

#[test]
fn compaction_waits_for_a_slow_reader_which_stays_with_the_copy_that_waits() {
    for mode in ReadMode::ALL {
        for (seed, preferred_is_down) in [(0, false), (1, true)] {
            let (mut graph, [preferred, _, reader]) = pair(mode, seed);
            if preferred_is_down {
                graph.world.kill(preferred);
            }
            for _ in 0..10 {
                BULK.step_by(10).for_each(|row| _ = graph.cut(row..row + 10));
            }
            let latest = graph.model.borrow().latest();
            while reached(&graph.world, reader) < Some(latest) {
                graph.world.pause(reader);
                graph.world.run_for(Duration::from_millis(100));
                graph.raise_floor();
                if graph.model.borrow().floor == latest.1 {
                    graph.world.start(preferred);
                }
                graph.world.resume(reader);
                graph.world.run_for(Duration::from_micros(400));
            }
            assert_eq!(graph.model.borrow().floor, latest.1);
            assert_eq!(graph.world.fatal_errors(), []);
        }
    }
}

/// A reader that has lost its disk, and has received the snapshot and few of the deltas below the floor.
fn loading_below_the_floor(mode: ReadMode) -> (Graph, [NodeId; 3]) {
    let (mut graph, nodes @ [source, other, reader]) = pair(mode, 0);
    graph.world.kill(reader);
    graph.world.disk(reader).wipe();
    BULK.step_by(10).for_each(|row| _ = graph.cut(row..row + 10));
    graph.catch_up(&[source, other, graph.streams[1].copies[1]]);
    graph.world.start(reader);
    graph.world.run_until(|world| received(world, reader) > 100_000);
    graph.raise_floor();
    (graph, nodes)
}

#[test]
fn a_reader_that_takes_long_over_its_snapshot_keeps_the_cuts_after_it() {
    for mode in ReadMode::ALL {
        let (mut graph, [.., reader]) = loading_below_the_floor(mode);
        graph.world.pause(reader);
        graph.world.run_for(Duration::from_secs(60));
        graph.world.resume(reader);
        graph.settle();
        assert_eq!(graph.world.fatal_errors(), []);
    }
}

#[test]
fn a_reader_does_not_leave_a_stalled_copy_for_one_that_lacks_its_next_cut() {
    for mode in ReadMode::ALL {
        let (mut graph, [source, other, _]) = loading_below_the_floor(mode);
        let (reader, floor) = (graph.streams[1].copies[0], graph.model.borrow().floor);
        [source, reader].into_iter().for_each(|node| graph.world.pause(node));
        graph.world.run_until(|world| since(world, other) == Some(floor));
        graph.world.resume(reader);
        graph.world.run_for(Duration::from_secs(3));
        graph.world.resume(source);
        graph.settle();
        assert_eq!(graph.world.fatal_errors(), []);
    }
}

#[test]
fn a_reader_that_the_floor_has_passed_starts_afresh() {
    for mode in ReadMode::ALL {
        let (mut graph, [source, other, reader]) = pair(mode, 0);
        graph.world.pause(reader);
        graph.cut(BULK);
        let floor = graph.cut([1]);
        graph.catch_up(&[source, graph.streams[1].copies[1]]);
        graph.raise_floor();
        graph.world.run_until(|world| [source, other].iter().all(|&node| since(world, node) == Some(floor)));
        graph.world.run_until(|world| !world.disk(source).list().unwrap().contains(&"stream.0000000000".to_owned()));
        graph.world.resume(reader);
        graph.settle();
        assert_eq!((graph.world.deaths(reader), since(&graph.world, reader)), (1, Some(floor)));
    }
}

#[test]
fn a_reader_that_was_away_when_the_epoch_ended_gets_no_cut_of_the_new_one_after_its_own() {
    for mode in ReadMode::ALL {
        let (mut graph, [source, other, reader]) = pair(mode, 0);
        (0..10).for_each(|row| _ = graph.cut([row]));
        graph.settle();
        graph.world.pause(reader);
        [source, other].into_iter().for_each(|node| graph.world.restart(node));
        graph.model.borrow_mut().new_epoch();
        (20..30).for_each(|row| _ = graph.cut([row]));
        graph.catch_up(&[source, other]);
        graph.world.resume(reader);
        graph.settle();
    }
}

#[test]
fn a_new_epoch_replaces_all_that_was_derived_in_the_old_one() {
    for mode in ReadMode::ALL {
        let mut graph = Graph::new(mode, 0, 2, &[&[0], &[1, 2]]);
        (0..10).for_each(|row| _ = graph.cut([row]));
        graph.settle();
        graph.model.borrow_mut().new_epoch();
        (20..30).for_each(|row| _ = graph.cut([row]));
        graph.settle();
    }
}

/// The second source copy is down, so the reader has only what the first recovers to go by.
#[test]
fn whatever_is_recovered_from_damaged_files_is_right() {
    for mode in ReadMode::ALL {
        let (mut graph, [source, other, reader]) = pair(mode, 0);
        [other, graph.streams[1].copies[1]].into_iter().for_each(|node| graph.world.kill(node));
        let mut recovered = Vec::new();
        for round in 0..150 {
            (0..6).for_each(|cut| _ = graph.cut(LARGE + cut * 3..LARGE + cut * 3 + round % 25));
            graph.catch_up(&[source, reader]);
            if round % 3 == 0 {
                graph.raise_floor();
                graph.world.run_for(Duration::from_secs(round as u64 % 4));
            }
            [source, reader].into_iter().for_each(|node| graph.world.kill(node));
            graph.world.disk(source).corrupt();
            graph.world.disk(reader).wipe();
            [source, reader].into_iter().for_each(|node| graph.world.start(node));
            recovered.push(extent(&graph.world, source));
        }
        assert!(recovered.contains(&None) && recovered.iter().flatten().any(|extent| extent.upper > extent.since));
    }
}
