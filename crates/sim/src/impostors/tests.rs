//! Stories of these faults, and of the catalogs that another cluster's leftovers offer.

use std::sync::Arc;

use cutwater_membership::Known;
use cutwater_protocol::{
    catalog::{FromSupervisor, StoredCatalog},
    log::{Reply, envelope::Notice},
};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, Role, decode, simulated::SimulatedDisk};

use super::*;
use crate::{
    cluster::alongside,
    host_machine::{Hooks, HostFolder, HostMachine},
    hosts::{joining, record},
    moves::{start, tell},
    random_network::RandomNetwork,
    supervisors::supervise,
};

/// Long enough for a recovering replica to ask every supervisor for its catalog.
const LONG: Duration = Duration::from_secs(30);

fn small(seed: u64) -> Cluster {
    start(seed, RandomNetwork { sources: 1, ..RandomNetwork::default() }, 3)
}

fn play(cluster: &Cluster, story: impl Future<Output = ()>) {
    cluster.block_on(alongside(story, supervise(cluster, Rng::with_seed(0))));
}

/// Has one replica suffer a fault again and again, and nothing else.
fn suffer(lossy_replica: usize, fault: impl AsyncFn(&Nemesis<'_>, &mut Rng)) {
    tell(3, async |cluster, rng| {
        let nemesis = Nemesis { cluster, faults: &[], end: cluster.now() + 3 * LONG, lossy_replica };
        while cluster.now() < nemesis.end {
            fault(&nemesis, rng).await;
            nemesis.sleep_up_to(rng, MAX_FAULT_TIME).await;
        }
    });
}

#[test]
fn the_disk_of_another_cluster_breaks_no_promise() {
    suffer(0, async |nemesis, rng| nemesis.foreign_disk(rng).await);
}

#[test]
fn a_replaced_host_that_returns_breaks_no_promise() {
    suffer(0, async |nemesis, rng| nemesis.replace_host(rng).await);
}

#[test]
#[should_panic = "though no other machine had its name"]
fn healing_hides_no_server_that_has_retired_without_a_twin() {
    let cluster = &small(1);
    play(cluster, async {
        let [server, ..] = cluster.replicas(Publisher::Cuts);
        cluster.world().disk(server).open("replaced-0").unwrap();
        cluster.world().restart(server);
        cluster.sleep(TERM_TIME).await;
        Nemesis { cluster, faults: &[], end: cluster.now(), lossy_replica: 0 }.heal(&[server], false);
    });
}

#[test]
fn a_recovering_replica_passes_on_no_catalog_of_another_cluster() {
    for (id, digest) in [(Some(ClusterId(7)), None), (None, Some([7; 32]))] {
        let cluster = &small(1);
        play(cluster, async {
            cluster.sleep(LONG).await;
            let [down, restarted, _] = cluster.replicas(Publisher::Registry);
            cluster.world().kill(down);
            cluster.world().restart(restarted);
            let mut later = cluster.catalog().next();
            later.cluster = digest.unwrap_or(later.cluster);
            let folder = HostFolder::new(Known::new(Arc::new(later)).of(id).into());
            cluster.world().add("leftover", move |io| Ok(HostMachine::new(io, "h0", &folder, None, Hooks::default())));
            cluster.sleep(LONG).await;
            assert_eq!(cluster.catalog().version, 0);
        });
    }
}

#[test]
fn no_host_takes_the_later_catalog_of_a_replica_on_the_disk_of_another_cluster() {
    let (earlier, cluster) = (&small(1), &small(2));
    let [replica, ..] = cluster.replicas(Publisher::Registry);
    play(earlier, async {
        record(earlier, &mut Rng::with_seed(0), &joining(3)).await;
        earlier.sleep(LONG).await;
    });
    play(cluster, async {
        cluster.sleep(LONG).await;
        cluster.world().kill(replica);
        cluster.world().disk(replica).restore(earlier.world().disk(replica).image());
        // It meets no other log server, and so runs on.
        for other in cluster.replicas(Publisher::Registry).into_iter().skip(1) {
            cluster.world().block(other, replica);
        }
        cluster.start(replica);
        cluster.sleep(LONG).await;
        assert_eq!(cluster.catalog().version, 0);
    });
}

/// A replica that answers each `Follow` with the next of some catalogs.
struct Offering(Vec<StoredCatalog>);

impl Role for Offering {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        if let Event::Received(message) = event
            && let FromSupervisor::Follow(follow) = decode(&message)?
            && !self.0.is_empty()
        {
            io.send(link, &Notice::Reply { id: follow.id, reply: Reply::Catalog(self.0.remove(0)) });
        }
        Ok(())
    }

    fn poll(&mut self, _: &mut dyn Io) -> Result<Instant, Fatal> {
        Ok(Instant::NEVER)
    }
}

#[test]
fn a_host_whose_logs_have_data_refuses_the_catalog_of_another_network_and_asks_that_replica_again() {
    let (first, mut world) = (small(1).catalog(), World::new(1));
    let (own, mut foreign) = (first.next(), first.next().next());
    foreign.cluster = [7; 32];
    let offers = [&foreign, &own].map(StoredCatalog::new);
    world.add_at(first.layout.copies(Publisher::Registry)[0], "replica", move |_| Ok(Offering(offers.to_vec())));
    let (folder, cluster) = (HostFolder::new(Known::new(first.clone()).into()), small(1));
    let replica = cluster.replicas(Publisher::Registry)[0];
    cluster.block_on(cluster.sleep(LONG));
    // Its logs are from before clusters had ids.
    let disk = SimulatedDisk::new(1);
    disk.restore(cluster.world().disk(replica).image());
    disk.list().unwrap().iter().filter(|it| it.starts_with("cluster-")).for_each(|it| disk.remove(it).unwrap());
    folder.borrow_mut().log_disks.insert(replica, Arc::new(disk));
    let given = folder.clone();
    world.add_at(NodeId(1000), "host", move |io| Ok(HostMachine::new(io, "h0", &given, None, Hooks::default())));
    world.run_until(|_| folder.borrow().news.is_some());
    assert_eq!(folder.borrow().news.as_ref().unwrap().0.stored, StoredCatalog::new(&own));
}

/// Bug 399.
#[test]
fn a_spare_host_that_has_the_name_of_another_cluster_is_started_afresh() {
    let cluster = &small(1);
    cluster.hosts[5].borrow().folder.borrow_mut().state = Known::new(cluster.catalog()).of(Some(ClusterId(7))).into();
    play(cluster, async {
        record(cluster, &mut Rng::with_seed(0), &joining(3)).await;
        assert!(crate::operator::settle(cluster).await.version > 0);
    });
}
