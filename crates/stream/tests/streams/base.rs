//! A stream's snapshot is near its head, however far back its deltas go.

use std::time::Duration;

use cutwater_protocol::Cut;
use cutwater_runtime::NodeId;

use crate::{
    graph::{Graph, ReadMode},
    model::LARGE,
    pair, received, since,
};

const MIB: usize = 1 << 20;

/// A pair whose streams have under a megabyte of rows, and 80 of deltas above the floor.
fn aged(mode: ReadMode) -> (Graph, [NodeId; 3]) {
    let (mut graph, nodes) = pair(mode, 0);
    for round in 0..100 {
        graph.cut((LARGE..LARGE + 200).chain([round]));
        graph.world.run_for(Duration::from_secs(1));
    }
    graph.world.run_for(Duration::from_secs(25));
    (graph, nodes)
}

#[test]
fn a_start_after_a_loss_of_power_reads_and_is_sent_little_of_the_history() {
    for mode in ReadMode::ALL {
        let (mut graph, [.., reader]) = aged(mode);
        let before = graph.world.disk(reader).bytes_read();
        graph.nodes().into_iter().for_each(|node| graph.world.cut_power(node));
        graph.nodes().into_iter().for_each(|node| graph.world.start(node));
        assert!(graph.world.disk(reader).bytes_read() - before < 6 * MIB);
        graph.cut([0]);
        graph.settle();
        assert!(received(&graph.world, reader) < 12 * MIB);
        assert_eq!(since(&graph.world, reader), Some(Cut(0)));
    }
}

/// The relay checks each cut against the model.
#[test]
fn a_reader_without_a_disk_gets_every_cut_from_the_floor_though_the_snapshot_is_replaced_meanwhile() {
    for mode in ReadMode::ALL {
        let (mut graph, [.., reader]) = aged(mode);
        graph.model.borrow_mut().floor = Cut(7);
        graph.world.run_for(Duration::from_secs(1));
        graph.world.kill(reader);
        graph.world.disk(reader).wipe();
        graph.world.start(reader);
        graph.world.run_until(|world| received(world, reader) > 10_000);
        graph.world.pause(reader);
        (0..11).for_each(|_| _ = graph.cut(LARGE..LARGE + 200));
        graph.world.run_for(Duration::from_secs(30));
        graph.world.resume(reader);
        graph.settle();
        assert_eq!((since(&graph.world, reader), graph.world.fatal_errors()), (Some(Cut(7)), &[][..]));
    }
}

#[test]
fn damage_that_a_start_does_not_read_costs_one_restart_when_it_is_read() {
    let (mut graph, [source, other, reader]) = aged(ReadMode::Whole);
    [source, other, reader].into_iter().for_each(|node| graph.world.kill(node));
    let mut image = graph.world.disk(source).image();
    image.get_mut("stream.0000000000").unwrap()[1000] ^= 1;
    graph.world.disk(source).restore(image);
    graph.world.disk(reader).wipe();
    [source, reader].into_iter().for_each(|node| graph.world.start(node));
    graph.catch_up(&[reader]);
    assert!(matches!(graph.world.fatal_errors(), [(node, why)] if *node == source && why.contains("checksum")));
}
