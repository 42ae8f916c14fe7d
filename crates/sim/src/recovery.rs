//! The operator runs `recover` on the log servers' folders as they are. It changes nothing, so the run goes on.

use std::sync::Arc;

use cutwater_log::{Backup, Folder, Recovery};
use cutwater_runtime::{NodeId, simulated::SimulatedDisk};
use cutwater_topology::Network;

use crate::cluster::Cluster;

/// Recovers from all servers but the `silent` ones. One history has no fork, so that must give a backup which `restore` takes. If the
/// folders `are_latest`, it has every write that was acknowledged.
pub(crate) fn check(cluster: &Cluster, silent: &[NodeId], are_latest: bool) {
    let catalog = cluster.catalog();
    // The network in force may show more of a view than a staged one, and is then refused.
    if catalog.staged.is_some() {
        return;
    }
    let servers = cluster.nodes().into_iter().filter(|node| cluster.is_log_server(*node) && !silent.contains(node));
    let copy = |server: NodeId| {
        let disk = SimulatedDisk::new(0);
        disk.restore(cluster.world().disk(server).image());
        Folder {
            name: format!("{server:?}"),
            disk: Arc::new(disk),
            catalog: Some((*catalog).clone()),
            is_whole: true,
            is_serving: false,
        }
    };
    let network = Network::check(&catalog.network().definition).expect("a network that is in force");
    let (recovery, mut file) =
        (Recovery { network: &network, chosen: &[], host_catalogs: &[], seen: &[], id: 1 }, Vec::new());
    let recovered = recovery.run(servers.map(copy).collect(), &mut file);
    let recovered = recovered.unwrap_or_else(|why| panic!("promise 1: nothing is recovered: {why}"));
    let mut history = cluster.history();
    for source in catalog.source_ids().filter(|_| are_latest) {
        let kept = recovered.sources.iter().find(|kept| catalog.source_name(source) == Some(&kept.name));
        let (kept, acknowledged) = (kept.map_or(0, |kept| kept.position), history.position(source).0);
        assert!(kept >= acknowledged, "promise 1: {source:?} is recovered at {kept}, and was at {acknowledged}");
    }
    Backup::open(&file[..]).and_then(Backup::verify).expect("promise 1: what is recovered can be restored");
    history.recoveries += 1;
}
