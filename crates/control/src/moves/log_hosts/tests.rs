use std::{sync::Arc, time::Duration};

use cutwater_protocol::catalog::HostReport;
use cutwater_runtime::{Incarnation, Instant};
use cutwater_topology::{Catalog, Definition, Layout, Network, Placement};

use super::*;
use crate::hosts::{Hosts, LogDisk, Seen};

/// The hosts that `log-0` may leave for, or with `is_new` those of a new set, or else the reason.
///
/// A host is written as its zone, a digit for each log server that it has, and then any of `drained`, `dead`, `full` and `no-logs`.
fn choose(cluster: &[&str], is_new: bool) -> String {
    let definition = Definition::new("[sources.s]\nschema = 's.dl'", [("s.dl", ".decl r(x: number)")]);
    let network = Network::check(&definition).unwrap();
    let host = |(index, text): (usize, &&str)| format!("h{index}@{}", &text[..1]).parse().unwrap();
    let machines: Vec<Host> = cluster.iter().enumerate().map(host).collect();
    let mut layout = Layout::plan(&network, &Placement { hosts: machines.clone(), ..Placement::default() }).unwrap();
    layout.nodes.retain(|id, _| id.0 < 3);
    for (id, node) in &mut layout.nodes {
        let Host { name, zone } = &machines[cluster.iter().position(|it| it.contains(&id.0.to_string())).unwrap()];
        (node.host, node.zone) = (name.clone(), zone.clone());
    }
    layout.hosts.iter_mut().zip(cluster).for_each(|(member, text)| member.is_draining = text.contains("drained"));
    let (mut hosts, mut now) = (Hosts::new(Duration::from_secs(1)), Instant::START);
    for _ in 0..4 {
        now = now + Duration::from_secs(1);
        for (Host { name, .. }, text) in machines.iter().zip(cluster).filter(|(_, text)| !text.contains("dead")) {
            let free_bytes = Some(if text.contains("full") { 0 } else { 1 << 40 });
            let report = HostReport { free_bytes, takes_no_logs: text.contains("no-logs"), ..HostReport::default() };
            hosts.on_supervisor(now, name, 1, report);
            let (incarnation, disk, lag) = (Incarnation(0), LogDisk::default(), Some(Duration::ZERO));
            let seen =
                Seen { at: now, incarnation, catalog: 0, lag, lacks_tenants: false, is_taking_over: false, disk };
            layout.nodes_on(name).for_each(|(id, _)| hosts.on_report(id, seen));
        }
        hosts.watch(now, &layout, &[]);
    }
    let catalog = Catalog::first(Arc::new(network), Arc::new(layout));
    let mut plan = Plan::new(now, &catalog, &hosts, &machines, &[], |_| 0).unwrap();
    if !is_new {
        return plan
            .hosts_for_log(Seeker::Leaving(NodeId(0)))
            .map_or_else(|why| why.to_string(), |it| format!("{it:?}"));
    }
    let chosen = plan.place_log_sets(1).map(|sets| Vec::from_iter(BTreeSet::from(sets[0])));
    chosen.map_or_else(|| String::from_iter(plan.waits), |it| format!("{it:?}"))
}

#[track_caller]
fn check(cluster: &[&str], is_new: bool, expected: &str) {
    let chosen = choose(cluster, is_new);
    assert!(chosen.contains(expected), "{chosen}");
}

#[test]
fn a_server_goes_as_far_from_its_mates_as_the_other_hosts_allow() {
    check(&["a0", "b1", "c2", "b", "a"], false, "[4]");
    check(&["a0", "b1", "c2", "b"], false, "[3]");
    check(&["a0", "b1", "c2", "b", "a no-logs"], false, "[3]");
    check(&["a0 dead", "b1", "c2", "b", "a dead"], false, "[3]");
}

#[test]
fn it_waits_for_the_best_hosts_and_says_what_is_amiss_with_them() {
    check(&["a0 drained", "b1", "c2", "b", "a dead"], false, "h4 is silent");
    check(&["a0 dead", "b1", "c2", "b", "a full"], false, "h4 has too little room");
    check(&["a0 drained dead", "b1", "c2", "a dead"], false, "h3 is silent");
}

#[test]
fn only_a_drain_puts_a_set_on_fewer_hosts() {
    check(&["a0 drained", "b1", "c2"], false, "[1, 2]");
    check(&["a0 drained", "b1", "c2", "a no-logs"], false, "[1, 2]");
    for own in ["a0", "a0 dead", "a0 no-logs"] {
        check(&[own, "b1", "c2", "a no-logs", "a drained"], false, "add a host");
    }
    check(&["a0 drained", "b12 no-logs"], false, "add a host");
}

#[test]
fn a_new_set_is_on_as_many_hosts_as_the_others_are() {
    check(&["a0", "b1", "c2", "a", "b", "c", "c no-logs"], true, "[3, 4, 5]");
    check(&["a02", "b1", "c dead"], true, "[0, 1]");
    check(&["a02", "b1", "c no-logs"], true, "[0, 1]");
    check(&["a02", "b1", "c full"], true, "h2 has too little room");
    check(&["a0", "b1", "c2 drained", "c dead"], true, "h3 is silent");
    check(&["a0", "b1", "c2 drained"], true, "[0, 1]");
    check(&["a0", "b1", "c2 dead"], true, "h2 is silent");
    check(&["a0", "b1", "c2 no-logs"], true, "add a host");
}
