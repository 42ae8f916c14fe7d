//! Hosts that run different versions of one format.

use std::{
    path::PathBuf,
    process::{Command, Stdio},
};

use cutwater_topology::VERSION;
use rustix::process::Signal;

use crate::{
    harness::{Cluster, printed, refused, wait_for},
    three_hosts::{ADDRESSES, start_hosts},
};

/// Makes `earlier` in a host's folder: this build under the version 0.0, and without the test `cidr_contains`.
fn make_earlier_version(host: &Cluster) -> PathBuf {
    let (path, minor) = (host.path("earlier"), &VERSION[..4].replace('.', "\\."));
    let script = format!("sed 's/cidr_con/cidr_xon/g; s/{minor}/0.0./g' \"$0\" > \"$1\" && chmod +x \"$1\"");
    printed(Command::new("sh").env("LC_ALL", "C").args(["-c", &script, env!("CARGO_BIN_EXE_cutwater")]).arg(&path));
    path
}

#[test]
fn no_network_comes_into_force_that_a_host_of_an_earlier_version_may_not_take() {
    let mut hosts = start_hosts();
    let (earlier, port) = (make_earlier_version(&hosts[2]), hosts[0].port);
    let command = |host: &Cluster, words: &[&str], address: &str| {
        let mut command = host.command(words);
        command.args(["--secret-file", "old", "--url", &format!("http://{address}:{port}")]);
        command
    };
    let apply = |host: &Cluster, address: &str| command(host, &["apply", "network.toml"], address);
    let (known, unknown) = ("!edge(t, a, b)", "!edge(t, a, b), !cidr_contains(\"10.0.0.0/8\", t)");
    hosts[0].edit("far.dl", known, unknown);

    // The revision is staged, and waits for paused evaluators, when a host that has heard of it goes back.
    let staged_nodes = |host: &Cluster| host.nodes().iter().filter(|node| node.name.ends_with("-v1")).count();
    // That host has one of them, so its restart leaves a copy that runs.
    let has = |host: &Cluster, name: &str| host.nodes().iter().any(|node| node.name == name);
    let shards = [["query-operator-0", "query-operator-1"], ["query-0-0", "query-0-1"]];
    let copies = shards.into_iter().find(|copies| copies.iter().any(|name| has(&hosts[2], name))).unwrap();
    let waiting = copies.map(|name| {
        let host = hosts.iter().position(|host| has(host, name)).unwrap();
        hosts[host].signal(&[name], Signal::STOP);
        (host, name)
    });
    let staged = apply(&hosts[0], ADDRESSES[0]).stderr(Stdio::piped()).spawn().unwrap();
    wait_for("the staging", || hosts[2].has_saved_a_change().then_some(()));
    assert!(hosts[2].stop(Signal::TERM));
    let arguments = ["up", "network.toml", "--data", "data", "--secret-file", "old", "--host", ADDRESSES[2]];
    let mut up = hosts[2].command_of(earlier, &arguments);
    hosts[2].run(up.args(["--port", &port.to_string(), "--hosts", &ADDRESSES.join(",")]));
    let said = String::from_utf8(staged.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("nothing has changed: 127.0.0.3 runs version 0.0."), "{said}");
    waiting.iter().for_each(|&(host, name)| hosts[host].signal(&[name], Signal::CONT));
    wait_for("the staged nodes to stop", || (hosts.iter().map(staged_nodes).sum::<usize>() == 0).then_some(()));

    refused(&mut apply(&hosts[0], ADDRESSES[0]), "send this to a gateway of that version");
    refused(&mut apply(&hosts[0], ADDRESSES[2]), "cidr_contains");
    hosts[0].edit("far.dl", unknown, "!edge(t, b, a)");
    printed(&mut apply(&hosts[0], ADDRESSES[2]));
    printed(&mut command(&hosts[0], &["rollback"], ADDRESSES[0]));

    // It would not start again.
    assert!(hosts[2].stop(Signal::TERM));
    hosts[0].edit("far.dl", "!edge(t, b, a)", unknown);
    refused(&mut apply(&hosts[0], ADDRESSES[0]), "127.0.0.3 runs version 0.0.");
}
