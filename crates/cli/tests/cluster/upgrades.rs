//! Three hosts change their build one at a time, and then their format, under writes and a watch.
//!
//! The earlier build is this one, held to the format before. `EARLIER_BINARY` names a real one instead, as before a release.

use std::{
    collections::BTreeMap,
    env, fs,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use cutwater_api::status::{Health, HostHealth, Status};
use cutwater_runtime::record;
use cutwater_topology::{FORMAT, VERSION};
use rustix::process::Signal;

use crate::{
    harness::{Cluster, printed, refused, wait_for},
    model::{Model, QUERIES},
    three_hosts::{ADDRESSES, client, start_hosts, start_hosts_by, under_load},
};

const EARLIER: u32 = FORMAT - 1;

/// The command that starts a host on a folder, with the build whose latest format is this.
fn up(host: &Cluster, address: &str, data: &str, max_format: u32) -> Command {
    let arguments = ["up", "network.toml", "--data", data, "--secret-file", "old", "--retention", "10s"];
    let mut command = match env::var_os("EARLIER_BINARY").filter(|_| max_format == EARLIER) {
        Some(binary) => host.command_of(binary, &arguments),
        None => host.command(&[&arguments[..], &["--max-format", &max_format.to_string()]].concat()),
    };
    command.args(["--port", &host.port.to_string(), "--hosts", &ADDRESSES.join(","), "--host", address]);
    command
}

/// Restarts a host with another build, and waits as an operator does: until it is seen to run that, and all nodes are healthy.
fn change_build(hosts: &mut [Cluster; 3], index: usize, max_format: u32) {
    let (host, address) = (&mut hosts[index], ADDRESSES[index]);
    assert!(host.stop(Signal::TERM));
    host.run(&mut up(host, address, "data", max_format));
    wait_for("a healthy cluster", || {
        let Status { hosts, nodes, .. } = status(host);
        let build = hosts[index].build.as_ref()?;
        (build.max_format == max_format && nodes.iter().all(|node| node.health == Health::Healthy)).then_some(())
    });
}

fn status(host: &Cluster) -> Status {
    serde_json::from_value(client(host.port, &ADDRESSES, "old", "operator").status().unwrap()).unwrap()
}

fn log_server(host: &Cluster) -> String {
    host.nodes().into_iter().find(|node| node.role == "log").unwrap().name
}

/// The names and the contents of the files in the folder of a host's log server.
fn log_files(host: &Cluster) -> BTreeMap<PathBuf, Vec<u8>> {
    let entries = fs::read_dir(host.path("data/nodes").join(log_server(host))).into_iter().flatten().flatten();
    entries.filter_map(|entry| Some((entry.path(), fs::read(entry.path()).ok()?))).collect()
}

/// Waits until a host has a snapshot of the source that it did not have before `cause`, and returns the format in its header.
fn next_snapshot(host: &Cluster, cause: impl FnOnce()) -> u32 {
    let before = log_files(host);
    cause();
    wait_for("a new snapshot", || {
        let is_new = |path: &PathBuf| {
            let name = path.file_name().unwrap().to_str().unwrap();
            name.starts_with("source-cloud.") && name.ends_with(".state") && !before.contains_key(path)
        };
        let (_, bytes) = log_files(host).into_iter().find(|(path, _)| is_new(path))?;
        bytes.get(record::HEADER_BYTES + 1).map(|&format| format.into())
    })
}

/// The format of the snapshot that a host's log server is sent after it has lost its folder.
fn snapshot_sent_to(host: &Cluster) -> u32 {
    next_snapshot(host, || host.wipe(&[&log_server(host)]))
}

#[test]
fn three_hosts_are_upgraded_in_turn_across_a_change_of_format_and_lose_nothing() {
    let mut hosts = start_hosts_by(|host, address| host.run(&mut up(host, address, "data", EARLIER)));
    let port = hosts[0].port;
    let model = Model::with_clients(|subject| client(port, &ADDRESSES, "old", subject));
    let mut subscriber = model.subscribe();
    model.tenant.acknowledge(&QUERIES, &subscriber.events[0].cursor).unwrap();

    under_load(&model, &mut subscriber, || {
        assert_eq!(next_snapshot(&hosts[2], || ()), EARLIER);

        // While one host has the earlier build, the others store and send only what that can read, and can go back to it.
        change_build(&mut hosts, 0, FORMAT);
        change_build(&mut hosts, 1, FORMAT);
        assert_eq!([0, 1].map(|index| next_snapshot(&hosts[index], || ())), [EARLIER; 2]);
        assert_eq!(snapshot_sent_to(&hosts[2]), EARLIER);
        change_build(&mut hosts, 1, EARLIER);
        change_build(&mut hosts, 1, FORMAT);
        let said = printed(&mut hosts[0].command(&["status"]));
        assert!(said.contains(&format!("format {EARLIER} is in force, until")), "{said}");
        assert!(said.contains(&format!("up to {FORMAT}, runs on 127.0.0.1, 127.0.0.2\n")), "{said}");
        fs::create_dir(hosts[2].path("stale")).unwrap();
        fs::copy(hosts[2].path("data/cluster.json"), hosts[2].path("stale/cluster.json")).unwrap();

        change_build(&mut hosts, 2, FORMAT);
        wait_for("the next format", || (status(&hosts[0]).format == FORMAT).then_some(()));
        for host in &hosts {
            wait_for("a snapshot in it", || (next_snapshot(host, || ()) == FORMAT).then_some(()));
        }
        assert_eq!(snapshot_sent_to(&hosts[0]), FORMAT);
        change_build(&mut hosts, 0, FORMAT);

        // The earlier build is refused on its folder, which it leaves as it is, and on one that has not heard of the change.
        let host = &mut hosts[2];
        assert!(host.stop(Signal::TERM));
        let before = log_files(host);
        refused(&mut up(host, ADDRESSES[2], "data", EARLIER), &format!("format {FORMAT}, and"));
        assert!(!before.is_empty() && log_files(host) == before);
        refused(&mut up(host, ADDRESSES[2], "stale", EARLIER), &format!("the cluster has gone on to format {FORMAT}"));
        host.run(&mut up(host, ADDRESSES[2], "data", FORMAT));
    });

    // The cursor from before it all is still good, and so is every fact.
    model.resume(&subscriber.events[..1]).catch_up();
    model.subscribe().catch_up();
}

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
    let waiting = ["query-operator-0", "query-operator-1"].map(|name| {
        let host = hosts.iter().position(|host| host.nodes().iter().any(|node| node.name == name)).unwrap();
        hosts[host].signal(&[name], Signal::STOP);
        (host, name)
    });
    let staged = apply(&hosts[0], ADDRESSES[0]).stderr(Stdio::piped()).spawn().unwrap();
    wait_for("the staging", || hosts[2].path("data/catalog").exists().then_some(()));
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

#[test]
fn a_gateway_does_not_drain_the_last_hold_while_a_version_runs_that_would_forget_it() {
    let up = |host: &Cluster, binary: &Path, address: &str| {
        let mut up = host.command_of(binary, &["up", "network.toml", "--data", "data", "--secret-file", "old"]);
        up.args(["--port", &host.port.to_string(), "--hosts", &ADDRESSES.join(","), "--host", address]);
        up
    };
    let this = Path::new(env!("CARGO_BIN_EXE_cutwater"));
    let mut hosts =
        start_hosts_by(|host, address| host.run(up(host, this, address).args(["--max-format", &EARLIER.to_string()])));
    for (index, binary) in [(1, this), (2, &make_earlier_version(&hosts[2]))] {
        let host = &mut hosts[index];
        assert!(host.stop(Signal::TERM));
        host.run(&mut up(host, binary, ADDRESSES[index]));
    }
    wait_for("the builds to be heard", || {
        let Status { hosts, format, .. } = status(&hosts[0]);
        (hosts[0].has_last_hold(&hosts, format) && hosts[0].health == HostHealth::Healthy).then_some(())
    });
    let refusal = client(hosts[0].port, &ADDRESSES[..1], "old", "operator").drain(ADDRESSES[0]).unwrap_err();
    assert!(refusal.to_string().contains("alone holds the cluster"), "{refusal}");
}
