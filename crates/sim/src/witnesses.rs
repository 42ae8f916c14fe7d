//! Stories in which the log servers hear the hosts in their roll calls, as they do under `up`.

use std::time::Duration;

use cutwater_log::LogServer;
use cutwater_protocol::Waiting;
use cutwater_runtime::{NodeId, simulated::Snapshot};
use cutwater_topology::{NodeKind, Publisher};
use test_case::test_matrix;

use crate::{
    cluster::Cluster,
    moves::{await_a_write, hosts_of, kill_host_of, machines_of, reboot, tell},
    restore::{roll_back, snapshot},
    supervisors::supervisor_of,
};

/// Links have timed out by then, and servers have caught up.
const LONG: Duration = Duration::from_secs(12);

/// Restarts servers on these volumes, and gives those that they had.
fn restart_on(cluster: &Cluster, volumes: Vec<(NodeId, Snapshot)>) -> Vec<(NodeId, Snapshot)> {
    let servers = Vec::from_iter(volumes.iter().map(|&(server, _)| server));
    servers.iter().for_each(|&server| cluster.world().kill(server));
    let had = snapshot(cluster, &servers);
    roll_back(cluster, volumes);
    servers.iter().for_each(|&server| cluster.start(server));
    had
}

#[track_caller]
fn assert_is_behind(cluster: &Cluster, server: NodeId, witness: &str) {
    let said = cluster.world().role::<LogServer>(server).waiting().cloned();
    assert!(matches!(&said, Some(Waiting::ForOperator(why)) if why.contains(witness)), "{said:?}");
}

/// Takes the logs back, and all that any host but one has seen. That one is paused for so long as the log servers start.
fn go_back_beside(hosts: usize, witness: usize, pause: Duration) {
    tell(hosts, async |cluster, _| {
        cluster.hears_hosts.set(true);
        let servers = Vec::from_iter(cluster.nodes().into_iter().filter(|&node| cluster.is_log_server(node)));
        let old = snapshot(cluster, &servers);
        await_a_write(cluster).await;
        cluster.sleep(LONG / 4).await;
        cluster.world().pause(supervisor_of(witness));
        for host in (0..cluster.hosts.len()).filter(|&host| host != witness) {
            cluster.world().restart(supervisor_of(host));
            cluster.hosts[host].borrow().folder.borrow_mut().seen = None;
        }
        let latest = restart_on(cluster, old);
        cluster.sleep(pause).await;
        cluster.world().restart(supervisor_of(witness));
        cluster.sleep(LONG).await;
        assert_is_behind(cluster, servers[0], &format!("the host h{witness}"));
        restart_on(cluster, latest);
    });
}

#[test]
fn logs_that_have_gone_back_wait_for_the_only_host_that_knows() {
    go_back_beside(4, 3, LONG);
}

/// Bug 356.
#[test]
fn they_hear_a_host_that_they_do_not_know_though_it_dials_late() {
    go_back_beside(3, 3, Duration::from_millis(1500));
}

/// Kills the host of the registry's first replica. Returns its machines, and the three replicas once the newcomer has started.
async fn move_off_a_dead_host(cluster: &Cluster) -> (Vec<NodeId>, [NodeId; 3]) {
    cluster.hears_hosts.set(true);
    let [leaver, ..] = cluster.replicas(Publisher::Registry);
    let dead = kill_host_of(cluster, leaver);
    let has_started = |[first, ..]: [NodeId; 3]| first != leaver && cluster.nodes().contains(&first);
    while !has_started(cluster.replicas(Publisher::Registry)) {
        cluster.sleep(Duration::from_millis(1)).await;
    }
    (dead, cluster.replicas(Publisher::Registry))
}

/// Bug 355.
#[test_matrix([0, 1, 2], [0, 30, 150])]
fn one_restart_during_a_move_does_not_wait_for_the_dead_host(restarted: usize, millis: u64) {
    tell(6, async |cluster, _| {
        let (dead, replicas) = move_off_a_dead_host(cluster).await;
        cluster.sleep(Duration::from_millis(millis)).await;
        reboot(cluster, replicas[restarted]);
        cluster.sleep(LONG).await;
        await_a_write(cluster).await;
        dead.iter().for_each(|&machine| cluster.start(machine));
    });
}

/// The newcomer's volume is sealed, and from before its tenure. The third has caught up, but lacks the last writes.
#[test]
fn a_newcomer_that_has_gone_back_to_its_first_start_does_not_pass_for_the_first() {
    tell(6, async |cluster, _| {
        let (dead, [newcomer, stayer, third]) = move_off_a_dead_host(cluster).await;
        let mut old = snapshot(cluster, &[newcomer]);
        let has_file = |name: &str| cluster.world().disk(newcomer).image().contains_key(name);
        while !has_file("branches") {
            old = snapshot(cluster, &[newcomer]);
            cluster.sleep(Duration::from_micros(100)).await;
        }
        cluster.sleep(LONG).await;
        cluster.world().isolate(&[third]);
        old.extend(snapshot(cluster, &[stayer]));
        await_a_write(cluster).await;
        cluster.sleep(LONG / 4).await;
        let latest = restart_on(cluster, old);
        cluster.sleep(LONG).await;
        // The stayer is to judge the newcomer while that is still starting.
        cluster.world().heal();
        cluster.world().block(newcomer, third);
        cluster.sleep(LONG).await;
        cluster.world().heal();
        cluster.sleep(LONG).await;
        assert_is_behind(cluster, stayer, "Nothing has been changed");
        restart_on(cluster, latest);
        dead.iter().for_each(|&machine| cluster.start(machine));
    });
}

/// Has every log server lose its power, and start again.
fn reboot_the_logs(cluster: &Cluster) {
    let servers = cluster.replicas(Publisher::Registry);
    servers.iter().for_each(|&server| cluster.world().cut_power(server));
    servers.iter().for_each(|&server| cluster.start(server));
}

/// There is no host for the dead one's log server to move to.
#[test]
fn two_log_servers_restart_in_turn_beside_a_dead_host() {
    tell(3, async |cluster, _| {
        cluster.hears_hosts.set(true);
        let [dead, one, other] = cluster.replicas(Publisher::Registry);
        let machines = kill_host_of(cluster, dead);
        for server in [one, other, one] {
            cluster.sleep(LONG / 4).await;
            await_a_write(cluster).await;
            cluster.world().restart(server);
        }
        cluster.sleep(LONG / 4).await;
        await_a_write(cluster).await;
        machines.iter().for_each(|&machine| cluster.start(machine));
    });
}

/// Bug 1061. The supervisor of the fourth host is the arbiter.
#[test_matrix([1, 2])]
fn a_log_server_resumes_whichever_mate_dies_while_it_is_down(dying: usize) {
    tell(4, async |cluster, _| {
        cluster.hears_hosts.set(true);
        let servers = cluster.replicas(Publisher::Registry);
        await_a_write(cluster).await;
        cluster.sleep(LONG / 4).await;
        cluster.world().kill(servers[0]);
        let machines = kill_host_of(cluster, servers[dying]);
        cluster.sleep(LONG / 4).await;
        cluster.start(servers[0]);
        cluster.sleep(LONG / 4).await;
        assert!(!cluster.world().role::<LogServer>(servers[0]).is_recovering());
        await_a_write(cluster).await;
        machines.iter().for_each(|&machine| cluster.start(machine));
    });
}

/// Bug 1063. The two that stay probe their disks as the dead one is marked as leaving.
#[test]
fn a_log_server_resumes_though_it_is_killed_while_it_probes_its_disk() {
    tell(4, async |cluster, _| {
        cluster.hears_hosts.set(true);
        let [dead, _, killed] = cluster.replicas(Publisher::Registry);
        await_a_write(cluster).await;
        let machines = kill_host_of(cluster, dead);
        let is_probing = || cluster.world().role::<LogServer>(killed).is_taking_over();
        while !is_probing() {
            cluster.sleep(Duration::from_micros(100)).await;
        }
        cluster.world().restart(killed);
        cluster.sleep(LONG).await;
        assert!(!cluster.world().role::<LogServer>(killed).is_recovering());
        await_a_write(cluster).await;
        machines.iter().for_each(|&machine| cluster.start(machine));
    });
}

#[test]
fn a_dead_host_retires_so_that_no_start_waits_for_it_and_gets_its_gateway_back() {
    tell(9, async |cluster, _| {
        cluster.hears_hosts.set(true);
        let gateways = || hosts_of(cluster, |kind| *kind == NodeKind::Gateway);
        let dead = gateways().pop_last().unwrap();
        let is_awaited = || cluster.catalog().witnesses().any(|host| host == dead);
        let machines = machines_of(cluster, &dead);
        machines.iter().for_each(|&machine| cluster.world().cut_power(machine));
        cluster.wait(Duration::MAX, || (!is_awaited()).then_some(())).await;
        assert!(!hosts_of(cluster, |kind| !kind.moves_by_itself()).contains(&dead));
        cluster.sleep(LONG).await;
        reboot_the_logs(cluster);
        cluster.sleep(LONG).await;
        await_a_write(cluster).await;

        machines.iter().for_each(|&machine| cluster.start(machine));
        cluster.wait(Duration::MAX, || gateways().contains(&dead).then_some(())).await;
        assert!(is_awaited());
    });
}

#[test]
fn a_cold_start_does_without_a_bystander_but_not_without_a_gateways_host() {
    tell(12, async |cluster, _| {
        cluster.hears_hosts.set(true);
        let logs = hosts_of(cluster, |kind| matches!(kind, NodeKind::Log { .. }));
        let needed = hosts_of(cluster, |kind| *kind == NodeKind::Gateway).difference(&logs).next().unwrap().clone();
        let bystander = cluster.catalog().bystanders().pop_last().unwrap().to_owned();
        let [first, second] = [&needed, &bystander].map(|host| machines_of(cluster, host));
        first.iter().chain(&second).for_each(|&machine| cluster.world().cut_power(machine));
        reboot_the_logs(cluster);
        cluster.sleep(LONG).await;
        let said = cluster.world().role::<LogServer>(cluster.replicas(Publisher::Registry)[0]).waiting().cloned();
        let names_it = |why: &str| why.contains(&format!("has yet to hear {needed} ("));
        assert!(matches!(&said, Some(Waiting::ForServers(why)) if names_it(why)), "{said:?}");

        first.iter().for_each(|&machine| cluster.start(machine));
        cluster.sleep(LONG / 4).await;
        await_a_write(cluster).await;
        second.iter().for_each(|&machine| cluster.start(machine));
    });
}
