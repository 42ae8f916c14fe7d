//! The faults in which a log server is not what its name says: it has another cluster's disk, or there are two of it.
//!
//! Either counts as the loss of its replica's disk.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    time::Duration,
};

use cutwater_log::{LogServer, identify};
use cutwater_protocol::ClusterId;
use cutwater_runtime::{
    Disk, NodeId,
    simulated::{Image, World},
};
use cutwater_topology::{Catalog, Publisher};
use fastrand::Rng;

use crate::{
    cluster::Cluster,
    nemesis::{Fault, MAX_FAULT_TIME, Nemesis},
};

/// Long enough for an election and a checkpoint.
const TERM_TIME: Duration = Duration::from_secs(4);
/// How the name of the file begins by which a log server marks its folder as replaced.
const MARK: &str = "replaced-";

/// What these faults have done in a run.
#[derive(Default)]
pub(crate) struct Impostors {
    /// The other clusters whose disks have been used.
    clusters: RefCell<BTreeSet<ClusterId>>,
    /// The machines that have a twin, or whose seat was given up as replaced while they had one.
    may_retire: RefCell<BTreeSet<NodeId>>,
    twins_started: Cell<u32>,
    twins_ended: Cell<u32>,
}

impl Impostors {
    pub(crate) fn twins_started(&self) -> u32 {
        self.twins_started.get()
    }

    pub(crate) fn twins_ended(&self) -> u32 {
        self.twins_ended.get()
    }
}

impl Cluster {
    /// Does what a log server that has stood aside asks of the operator.
    pub(crate) fn follow_advice(&self, machine: NodeId) {
        self.assert_not_wrongly_retired(machine);
        if self.cluster_of(machine).is_some_and(|it| self.impostors.clusters.borrow().contains(&it)) {
            self.world().kill(machine);
            self.world().disk(machine).wipe();
        }
        let world = self.world();
        let marks = world.disk(machine).list().into_iter().flatten().filter(|name| name.starts_with(MARK));
        marks.for_each(|mark| _ = world.disk(machine).remove(&mark));
    }

    /// A mark that was rightly made may come back at any time: with an old disk, or as its removal is not synced.
    fn assert_not_wrongly_retired(&self, machine: NodeId) {
        assert!(
            self.impostors.may_retire.borrow().contains(&machine) || !self.has_retired(machine),
            "{machine:?} stands aside as replaced, though no other machine had its name"
        );
    }

    /// Whether a machine has ever stopped for a mark, which its error names.
    fn has_retired(&self, machine: NodeId) -> bool {
        self.world().fatal_errors().iter().any(|(node, why)| *node == machine && why.contains(MARK))
    }

    fn cluster_of(&self, machine: NodeId) -> Option<ClusterId> {
        identify(self.world().disk(machine)).ok()?.0
    }

    /// A log server's disk in another cluster of this layout, which has had up to a few leaders.
    fn foreign_disk(&self, rng: &mut Rng, server: NodeId) -> Image {
        let (mut world, settings) = (World::new(rng.u64(..)), self.settings());
        let servers = Vec::from_iter(self.layout.nodes.keys().copied().filter(|&id| self.is_log_server(id)));
        // A server that has been added gets the disk of one of the first.
        let server = if self.spec.scales_logs && !servers.contains(&server) { servers[0] } else { server };
        for &id in &servers {
            let catalog = Catalog::first(self.network.clone(), self.layout.clone());
            world.add_at(id, "foreign", move |io| LogServer::new(io, catalog.clone(), id, settings));
        }
        for _ in 0..rng.u8(1..5) {
            servers.iter().for_each(|&id| world.restart(id));
            world.run_for(TERM_TIME);
        }
        self.impostors.clusters.borrow_mut().extend(identify(world.disk(server)).expect("a healthy disk").0);
        world.disk(server).image()
    }
}

impl Nemesis<'_> {
    pub(crate) async fn foreign_disk(&self, rng: &mut Rng) {
        let (cluster, server) = (self.cluster, self.replicas(rng)[self.lossy_replica]);
        // Beside two empty disks, it would be the only copy of a cluster that has lost those.
        let mut founders = cluster.replicas(Publisher::Cuts).into_iter().enumerate();
        if founders.any(|(seat, it)| seat != self.lossy_replica && cluster.cluster_of(it).is_none()) {
            return;
        }
        self.announce(Fault::ForeignDisk, &[server]);
        let disk = cluster.foreign_disk(rng, World::node(server));
        cluster.world().kill(server);
        cluster.world().disk(server).restore(disk);
        cluster.start(server);
        self.sleep_up_to(rng, MAX_FAULT_TIME).await;
        self.heal(&[server], false);
    }

    /// In the end the old machine is turned off, and its id goes to the new one.
    pub(crate) async fn replace_host(&self, rng: &mut Rng) {
        let (cluster, mut replicas, impostors) = (self.cluster, self.replicas(rng), &self.cluster.impostors);
        if impostors.twins_started() > impostors.twins_ended() {
            return;
        }
        replicas.rotate_left(self.lossy_replica);
        rng.shuffle(&mut replicas[1..]);
        let [old, misled, _] = replicas;
        self.announce(Fault::ReplacedHost, &[old]);
        impostors.twins_started.update(|count| count + 1);
        cluster.assert_not_wrongly_retired(old);
        impostors.may_retire.borrow_mut().insert(old);
        let (new, dialers) = (cluster.start_twin(old), cluster.machines());
        cluster.world().isolate(&[old]);
        cluster.world().break_links(old, 1.0);
        let others = Vec::from_iter(dialers.into_iter().filter(|&it| it != old).chain([new]));
        others.iter().for_each(|&dialer| cluster.world().point(dialer, new));
        self.sleep_up_to(rng, 2 * MAX_FAULT_TIME).await;

        let side = [old, misled, cluster.gateways()[0]];
        cluster.world().heal();
        if rng.bool() {
            cluster.world().isolate(&side);
        }
        for dialer in side {
            cluster.world().point(dialer, old);
            cluster.world().break_links(dialer, 1.0);
        }
        self.sleep_up_to(rng, 2 * MAX_FAULT_TIME).await;

        [old, new].into_iter().for_each(|machine| cluster.world().kill(machine));
        let disk = cluster.world().disk(new).snapshot();
        cluster.world().disk(old).roll_back(disk);
        others.iter().for_each(|&dialer| cluster.world().point(dialer, old));
        impostors.twins_ended.update(|count| count + 1);
        self.heal(&[old], true);
        if !cluster.has_retired(old) && !cluster.has_retired(new) {
            impostors.may_retire.borrow_mut().remove(&old);
        }
    }
}

#[cfg(test)]
mod tests;
