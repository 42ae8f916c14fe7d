//! A server that starts by a catalog which lacks one of its sources, or numbers them otherwise, loses nothing.

use cutwater_log::{LogServer, Settings};
use cutwater_protocol::Position;
use cutwater_runtime::{
    Io, NodeId,
    simulated::{Snapshot, World},
};
use cutwater_topology::{Catalog, Layout, Network, Node, NodeKind, Publisher, Source, SourceId};

use crate::cluster::{Cluster, SECOND};

/// The disks that three servers leave, when they have run on these for a while by a catalog with other sources.
fn run_with(sources: &[&str], disks: Vec<Snapshot>) -> Vec<Snapshot> {
    let source = |&name: &&str| Source { name: name.to_owned(), ..Source::default() };
    let network = Network { sources: sources.iter().map(source).collect(), ..Network::default() };
    let logs = (0..sources.len()).map(|id| Publisher::Source(SourceId(id)));
    let node = Node {
        name: String::new(),
        host: String::new(),
        zone: None,
        port: 0,
        incarnation: Default::default(),
        kind: NodeKind::Log { logs: [Publisher::Cuts, Publisher::Registry].into_iter().chain(logs).collect() },
    };
    let catalog = Catalog::first(network, Layout { nodes: Layout::number(vec![node; 3]), ..Layout::default() });
    let mut world = World::new(1);
    for (id, disk) in disks.into_iter().enumerate() {
        let catalog = catalog.clone();
        let boot = move |io: &mut dyn Io| LogServer::new(io, catalog.clone(), NodeId(id), Settings::default());
        let server = world.add("log", boot);
        world.kill(server);
        world.disk(server).roll_back(disk);
    }
    // One at a time, so that they hold no election.
    let run = |server| {
        world.start(server);
        world.run_for(5 * SECOND);
        assert_eq!(world.fatal_errors(), []);
        world.kill(server);
        world.disk(server).snapshot()
    };
    (0..3).map(NodeId).map(run).collect()
}

fn keeps_its_writes_through(catalogs: &[&[&str]]) {
    let mut cluster = Cluster::of(1, 3, 2, Settings::default());
    cluster.write(SourceId(0));
    (0..3).for_each(|_| _ = cluster.write(SourceId(1)));
    let servers = cluster.servers.clone();
    servers.iter().for_each(|&server| cluster.world.kill(server));
    let disks = servers.iter().map(|&server| cluster.world.disk(server).snapshot()).collect();
    let disks = catalogs.iter().fold(disks, |disks, sources| run_with(sources, disks));
    cluster.roll_back(&Vec::from_iter(servers.into_iter().zip(disks)));
    assert_eq!([0, 1].map(|id| cluster.write(SourceId(id))), [Position(2), Position(4)]);
    cluster.settle();
}

#[test]
fn a_source_that_the_catalog_lacks_keeps_its_writes() {
    keeps_its_writes_through(&[&["s0"], &["s0"]]);
}

#[test]
fn sources_that_are_numbered_otherwise_keep_their_writes() {
    keeps_its_writes_through(&[&["s1", "s0"]]);
    keeps_its_writes_through(&[&["s1", "s0"], &["s1", "s0"], &["other", "s1"]]);
}
