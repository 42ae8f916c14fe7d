//! Random networks under random faults. The unions check every cut, and once all is healed every node must catch up.

use std::time::Duration;

use cutwater_runtime::{
    NodeId,
    simulated::{Image, Latencies},
};
use fastrand::Rng;

use crate::{
    graph::{Graph, RELAYS, ReadMode},
    model::LARGE,
};

const SEEDS: u64 = 150;
const ROUNDS: usize = 150;

#[test]
fn every_release_is_exact_and_everything_arrives() {
    for mode in ReadMode::ALL {
        (0..SEEDS).for_each(|seed| run(mode, seed, false));
    }
}

#[test]
fn and_so_it_is_when_publishers_compress() {
    for mode in ReadMode::ALL {
        (0..SEEDS).for_each(|seed| run(mode, seed, true));
    }
}

fn run(mode: ReadMode, seed: u64, compresses: bool) {
    let mut rng = Rng::with_seed(seed);
    let mut graph = Graph::new(mode, rng.u64(..), rng.usize(1..=3), &[]);
    graph.model.borrow_mut().compresses = compresses;
    for _ in 0..rng.usize(1..=4) {
        let inputs = rng.usize(1..=3);
        graph.add(&rng.choose_multiple(0..graph.streams.len(), inputs));
    }
    graph.world.set_latencies(if rng.bool() { Latencies::ROUGH } else { Latencies::CALM });
    graph.start_relays();
    let (nodes, large_rows) = (all_nodes(&graph), rng.choice([0, 20, 300]).unwrap());
    let mut backups = vec![Image::new(); nodes.len()];
    for _ in 0..ROUNDS {
        match rng.u8(..40) {
            0 => _ = graph.cut(LARGE..LARGE + rng.i64(0..=large_rows)),
            1..=3 => graph.raise_floor(),
            4 if rng.u8(..8) == 0 => graph.model.borrow_mut().new_epoch(),
            5..=12 => {
                let node = rng.usize(..nodes.len());
                inject_fault(&mut graph, &mut rng, nodes[node], &mut backups[node]);
            }
            13 | 14 => heal(&mut graph),
            _ => _ = graph.cut(Vec::from_iter((0..rng.usize(..4)).map(|_| rng.i64(0..30)))),
        }
        let longest = rng.choice([2, 30, 600]).unwrap();
        graph.world.run_for(Duration::from_millis(rng.u64(..longest)));
    }
    heal(&mut graph);
    graph.cut([0]);
    graph.settle();
}

fn all_nodes(graph: &Graph) -> Vec<NodeId> {
    [graph.nodes(), RELAYS.into()].concat()
}

fn inject_fault(graph: &mut Graph, rng: &mut Rng, node: NodeId, backup: &mut Image) {
    let other = rng.choice(all_nodes(graph)).unwrap();
    let world = &mut graph.world;
    match rng.u8(..12) {
        0 => world.kill(node),
        1 => world.cut_power(node),
        2 => world.disk(node).lose_power_after(rng.u64(..8)),
        3 => world.pause(node),
        4 => world.isolate(&[node]),
        5 => world.block(node, other),
        6 => world.break_links(node, 0.7),
        7 => world.disk(node).limit_free_bytes(Some(rng.u64(..50_000))),
        8 => world.disk(node).corrupt(),
        9 => *backup = world.disk(node).image(),
        kind => {
            world.kill(node);
            // Either the whole of the backup, or some of its files among the present ones.
            let mut image = if kind == 10 { Image::new() } else { world.disk(node).image() };
            image.extend(backup.clone().into_iter().filter(|_| kind == 10 || rng.bool()));
            world.disk(node).restore(image);
            world.start(node);
        }
    }
}

fn heal(graph: &mut Graph) {
    graph.world.heal();
    for node in all_nodes(graph) {
        graph.world.disk(node).repair();
        graph.world.resume(node);
        graph.world.start(node);
    }
}
