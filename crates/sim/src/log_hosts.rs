//! Stories of log servers that need a host: they get one that is apart from their mates, or the status says why not.

use std::{collections::BTreeSet, time::Duration};

use cutwater_gateway::{Reply, Request};
use cutwater_topology::{HostChange, Publisher};

use crate::{
    cluster::Cluster,
    hosts::{host, index_of, joining, lose_for_good, record, settle},
    moves::{await_a_write, kill_host_of, tell},
    restarts::ask,
};

const LONG: Duration = Duration::from_secs(20);

async fn until(cluster: &Cluster, is_due: impl Fn() -> bool) {
    cluster.wait(Duration::MAX, || is_due().then_some(())).await;
}

async fn waits(cluster: &Cluster) -> String {
    let Reply::Status(status) = ask(cluster, Request::Status).await else { panic!("no status") };
    status.move_waits.join("\n")
}

/// On how many hosts each set is.
fn spreads(cluster: &Cluster) -> Vec<usize> {
    let layout = cluster.catalog().layout.clone();
    layout.log_sets().iter().map(|set| BTreeSet::from(set.map(|id| &layout.node(id).host)).len()).collect()
}

#[test]
fn a_new_set_is_placed_anew_if_a_host_dies_before_it_has_started() {
    tell(6, async |cluster, rng| {
        lose_for_good(cluster, 5);
        record(cluster, rng, &HostChange::LogServers(6)).await;
        until(cluster, || !cluster.catalog().logs.starting.is_empty()).await;
        let layout = cluster.catalog().layout.clone();
        assert!(layout.log_sets()[1].iter().any(|&id| layout.node(id).host == host(5).name), "the story has no fault");
        until(cluster, || cluster.catalog().logs.asked_in.is_none()).await;
        assert_eq!(spreads(cluster), [3, 3]);
    });
}

#[test]
fn a_scaling_waits_for_no_host_that_has_retired() {
    tell(2, async |cluster, rng| {
        cluster.hosts[2].borrow_mut().takes_no_logs = true;
        record(cluster, rng, &joining(2)).await;
        cluster.sleep(LONG).await;
        lose_for_good(cluster, 2);
        cluster.sleep(LONG).await;
        record(cluster, rng, &HostChange::LogServers(6)).await;
        until(cluster, || cluster.catalog().logs.asked_in.is_none()).await;
        assert_eq!(spreads(cluster), [2, 2]);
    });
}

#[test]
fn a_scaling_waits_rather_than_put_a_log_on_fewer_hosts_and_says_so() {
    tell(3, async |cluster, rng| {
        cluster.hosts[2].borrow_mut().takes_no_logs = true;
        cluster.sleep(LONG / 4).await;
        record(cluster, rng, &HostChange::LogServers(6)).await;
        cluster.sleep(LONG).await;
        assert_eq!(spreads(cluster), [3], "two replicas share a host unasked");
        assert!(waits(cluster).await.contains("as a new set is to start: every other host"));
        record(cluster, rng, &joining(3)).await;
        settle(cluster).await;
        assert_eq!((spreads(cluster), &*waits(cluster).await), (vec![3, 3], ""));
    });
}

#[test]
fn a_drain_says_for_which_mate_it_waits() {
    tell(3, async |cluster, rng| {
        let [leaving, dead, _] = cluster.replicas(Publisher::Registry);
        let machines = kill_host_of(cluster, dead);
        cluster.sleep(LONG / 4).await;
        record(cluster, rng, &HostChange::Drain(cluster.node(leaving).host)).await;
        cluster.sleep(LONG / 2).await;
        let said = waits(cluster).await;
        assert!(said.contains("log-0 waits to leave h0, as log-1 is silent"), "{said}");
        machines.iter().for_each(|&machine| cluster.start(machine));
    });
}

#[test]
fn a_log_server_that_dies_alone_leaves_the_only_host_of_its_zone_and_is_slow_to_return() {
    tell(4, async |cluster, _| {
        let host_of_second = || index_of(&cluster.node(cluster.replicas(Publisher::Registry)[1]).host);
        assert_eq!(host_of_second(), 1);
        cluster.world().pause(cluster.replicas(Publisher::Registry)[1]);
        until(cluster, || cluster.catalog().layout.node(cluster.layout.copies(Publisher::Registry)[1]).host == "h3")
            .await;
        cluster.sleep(LONG / 3).await;
        assert!(host_of_second() == 3 && cluster.catalog().leaving.is_empty());
        await_a_write(cluster).await;
        cluster.sleep(LONG).await;
        assert_eq!(host_of_second(), 1);
    });
}
