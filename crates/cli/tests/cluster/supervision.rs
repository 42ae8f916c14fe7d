//! What `up` refuses, and that it leaves nothing behind.

use std::{fs, net::TcpListener, os::unix::fs::PermissionsExt, thread};

use cutwater::Listing;
use rustix::{
    fs::{CWD, Mode, mkfifoat},
    process::Signal,
};
use serde_json::{Map, Value};

use crate::{
    harness::{Cluster, LOG, printed, refused, wait_for},
    model::Model,
};

fn is_running(pid: u32) -> bool {
    fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| !stat.contains(") Z "))
}

#[test]
fn no_node_outlives_up_not_even_a_paused_one() {
    let mut cluster = Cluster::prepare();
    for signal in [Signal::INT, Signal::TERM, Signal::KILL] {
        cluster.up(&[]);
        let pids: Vec<u32> = cluster.nodes().iter().map(|node| node.pid.unwrap()).collect();
        cluster.signal(&["log-0"], Signal::STOP);
        assert_eq!(cluster.stop(signal), signal != Signal::KILL);
        wait_for("every node to end", || (!pids.iter().copied().any(is_running)).then_some(()));
    }
}

/// Only the latest catalog has those evaluators.
#[test]
fn nodes_come_back_by_the_latest_catalog_though_its_files_are_damaged() {
    let cluster = Cluster::start();
    printed(&mut cluster.command(&["reshard", "3"]));
    let nodes = wait_for("the old evaluators to stop", || {
        Some(cluster.nodes()).filter(|nodes| nodes.iter().filter(|node| node.role == "query").count() == 8)
    });
    for file in ["data/cluster.bin", "data/catalog"] {
        fs::write(cluster.path(file), "damaged").unwrap();
    }
    cluster.restart(&Vec::from_iter(nodes.iter().map(|node| &*node.name)));
    let model = Model::new(&cluster);
    model.write(&[], &[(1, 2), (2, 3)]);
    model.subscribe().catch_up();
}

#[test]
fn the_list_of_nodes_is_written_once_it_can_be() {
    let mut cluster = Cluster::prepare();
    let mut up = cluster.up_command();
    cluster.run(up.stderr(fs::File::create(cluster.path("said")).unwrap()));
    let (dead, obstacle) = (cluster.node("gateway-0").pid, cluster.path("data/.nodes.json.draft"));
    fs::create_dir(&obstacle).unwrap();
    cluster.signal(&["gateway-0"], Signal::KILL);
    let has_failed = || fs::read_to_string(cluster.path("said")).unwrap().contains("nodes.json");
    wait_for("a write that fails", || has_failed().then_some(()));
    fs::remove_dir(obstacle).unwrap();
    wait_for("the new process", || cluster.node("gateway-0").pid.filter(|&pid| Some(pid) != dead));
}

#[test]
fn the_nodes_are_those_of_the_plan_and_the_secret_is_private() {
    let cluster = Cluster::start();
    let plan =
        printed(&mut cluster.command(&["plan", "network.toml", "--shards=1", "--port", &cluster.port.to_string()]));
    let running: Vec<_> = cluster.nodes().into_iter().map(|node| Listing { pid: None, dir: None, ..node }).collect();
    assert_eq!(serde_json::from_str::<Vec<Listing>>(&plan).unwrap(), running);
    assert_eq!(fs::metadata(cluster.path("data/secret")).unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn a_restarted_node_runs_the_rules_that_the_cluster_was_started_with() {
    let cluster = Cluster::start();
    let model = Model::new(&cluster);
    cluster.edit("reach.dl", "reach(t, a, c) :-", "// reach(t, a, c) :-");
    cluster.restart(&["reach-0", "reach-1"]);
    model.write(&[], &[(1, 2), (2, 3)]);
    model.subscribe().catch_up();
}

#[test]
fn data_belongs_to_one_up_and_one_network_and_one_placement_of_logs() {
    let mut cluster = Cluster::start();
    refused(&mut cluster.up_command(), "another `cutwater up` is using");
    cluster.stop(Signal::TERM);
    refused(cluster.up_command().args(["--log-servers", "6"]), "--log-servers 3");
    refused(cluster.up_command().args(["--hosts", "127.0.0.1,127.0.0.2", "--host", "127.0.0.1"]), "would move logs");
    cluster.edit("far.dl", "!edge(t, a, b)", "!edge(t, b, a)");
    refused(&mut cluster.up_command(), "program `far` has other rules");
    cluster.edit("far.dl", "!edge(t, b, a)", "/* as it was */ !edge(t, a, b)");
    cluster.up(&[]);
}

/// One is older than any that is read, and one is later than this build's.
#[test]
fn data_of_another_format_is_refused_and_left_as_it_is() {
    let mut cluster = Cluster::start();
    cluster.stop(Signal::TERM);
    let (path, nodes) = (cluster.path("data/cluster.json"), cluster.nodes());
    let ours = fs::read(&path).unwrap();
    let mut record: Map<String, Value> = serde_json::from_slice(&ours).unwrap();
    record.remove("format");
    let unnumbered = serde_json::to_vec(&record).unwrap();
    for theirs in [&unnumbered[..], br#"{"format": 1000}"#] {
        fs::write(&path, theirs).unwrap();
        // With its ports taken, an `up` that did not mind the format would end too.
        let _taken = wait_for("a port", || TcpListener::bind(("127.0.0.1", cluster.port)).ok());
        refused(&mut cluster.up_command(), "another version");
        assert_eq!((&fs::read(&path).unwrap()[..], &cluster.nodes()), (theirs, &nodes));
    }
    fs::write(&path, ours).unwrap();
    cluster.up(&[]);
}

#[test]
fn a_start_that_cannot_work_is_refused_before_anything_is_recorded() {
    let cluster = Cluster::prepare();
    let two_hosts = ["--hosts", "127.0.0.1,127.0.0.2"];
    refused(cluster.up_command().args(two_hosts), "say with --host");
    refused(cluster.up_command().args(two_hosts).args(["--host", "127.0.0.1"]), "all hosts need the same secret");
    refused(cluster.up_command().args(["--secret-file", "lost"]), "cannot read the secret");
    refused(cluster.up_command().args(["--tls-cert", "far.dl", "--tls-key", "far.dl"]), "far.dl");
    let _taken = wait_for("a port", || TcpListener::bind(("127.0.0.1", cluster.port + 5)).ok());
    refused(&mut cluster.up_command(), &format!("port {} is in use", cluster.port + 5));
    assert!(!cluster.path("data/cluster.json").exists() && !cluster.path("data/nodes.json").exists());
}

/// The test stands in for a killed node that has yet to close its files.
#[test]
fn up_waits_for_the_nodes_of_a_killed_one_to_end() {
    let mut cluster = Cluster::start();
    let (data, log) = (cluster.path("data").canonicalize().unwrap(), cluster.path(LOG));
    for node in cluster.nodes() {
        let mut files = fs::read_dir(format!("/proc/{}/fd", node.pid.unwrap())).unwrap().flatten();
        assert!(files.any(|file| fs::read_link(file.path()).is_ok_and(|path| path == data)), "{}", node.name);
    }
    let folder = fs::File::open(&data).unwrap();
    assert!(folder.try_lock().is_err());
    folder.lock_shared().unwrap();
    cluster.stop(Signal::KILL);
    let port = wait_for("a port", || TcpListener::bind(("127.0.0.1", cluster.port)).ok());
    let node = thread::spawn(move || {
        wait_for("`up` to wait", || fs::read_to_string(&log).ok()?.contains("waits for the nodes").then_some(()));
        drop((port, folder));
    });
    cluster.run(cluster.log(cluster.up_command().arg("--shards=1")));
    node.join().unwrap();
}

#[test]
fn a_node_whose_port_another_service_has_gets_another_and_keeps_no_host_from_starting() {
    let mut cluster = Cluster::start();
    let take = |port| wait_for("a port", || TcpListener::bind(("127.0.0.1", port)).ok());
    let _next = take(cluster.nodes().iter().map(|node| node.port).max().unwrap() + 1);
    cluster.edit("far.dl", "!edge(t, a, b)", "!edge(t, b, a)");
    printed(&mut cluster.command(&["apply", "network.toml"]));
    cluster.stop(Signal::TERM);

    let (_evaluators, gateways) = (take(cluster.node("query-operator-0").port), take(cluster.port));
    cluster.up(&[]);
    drop(gateways);
    let operator = cluster.client("operator", &["gateway-1"]);
    wait_for("every node to be healthy", || {
        let status = operator.status().unwrap();
        status["nodes"].as_array().unwrap().iter().all(|node| node["health"] == "healthy").then_some(())
    });
    assert_eq!(cluster.node("gateway-0").port, cluster.port);
}

#[test]
fn the_nodes_of_a_host_that_cannot_save_a_catalog_go_by_it_and_start_again_without_it() {
    let mut cluster = Cluster::start();
    let drafts = ["catalog", "cluster.bin"].map(|file| cluster.break_writes("data", file));
    fs::write(cluster.path("more.dl"), ".decl r(n: number)").unwrap();
    cluster.edit("network.toml", "[programs.far]", "[sources.more]\nschema = 'more.dl'\n[programs.far]");
    printed(&mut cluster.command(&["apply", "network.toml", "--timeout", "2m"]));
    let write = |cluster: &Cluster, row| printed(&mut cluster.command(&["write", "more", "-i", row]));
    assert_eq!(write(&cluster, "r(1)"), "more:1\n");
    assert!(!cluster.has_saved_a_change());

    cluster.stop(Signal::KILL);
    drafts.iter().for_each(|draft| fs::remove_dir(draft).unwrap());
    cluster.edit("network.toml", "[sources.more]\nschema = 'more.dl'\n", "");
    cluster.up(&[]);
    assert_eq!(write(&cluster, "r(2)"), "more:2\n");
}

/// To open a named pipe waits for a reader, as a write waits for a disk that hangs.
#[test]
fn a_revision_comes_into_force_though_the_writes_of_up_hang_and_its_catalog_is_saved_once_they_end() {
    let cluster = Cluster::start();
    let drafts = [".catalog.draft", ".cluster.bin.draft", ".nodes.json.draft"].map(|it| cluster.path("data").join(it));
    drafts.iter().for_each(|draft| wait_for("its last write", || mkfifoat(CWD, draft, Mode::RWXU).ok()));
    cluster.edit("far.dl", "!edge(t, a, b)", "!edge(t, b, a)");
    let mut apply = cluster.command(&["apply", "network.toml", "--timeout", "2m"]).spawn().unwrap();
    assert!(wait_for("the apply", || apply.try_wait().unwrap()).success());

    let _readers = drafts.map(|draft| {
        fs::rename(draft, cluster.path("pipe")).unwrap();
        fs::File::options().read(true).write(true).open(cluster.path("pipe")).unwrap()
    });
    wait_for("the catalog", || cluster.has_saved_a_change().then_some(()));
}

#[test]
fn a_host_that_can_write_none_of_its_files_starts_again_with_the_network_that_was_applied_meanwhile() {
    let mut cluster = Cluster::start();
    printed(&mut cluster.command(&["reshard", "2"]));
    for name in ["catalog", "cluster.bin", "cluster.json", "nodes.json"] {
        cluster.break_writes("data", name);
    }
    fs::write(cluster.path("more.dl"), ".decl r(n: number)").unwrap();
    cluster.edit("network.toml", "[programs.far]", "[sources.more]\nschema = 'more.dl'\n[programs.far]");
    printed(&mut cluster.command(&["apply", "network.toml", "--timeout", "2m"]));
    cluster.stop(Signal::TERM);
    cluster.up(&[]);
    let write = || cluster.command(&["write", "more", "-i", "r(1)"]).output().unwrap();
    wait_for("the source", || write().status.success().then_some(()));
}

#[test]
fn a_setting_that_a_changed_cluster_would_ignore_is_refused_with_a_way_that_works() {
    let mut cluster = Cluster::start();
    printed(&mut cluster.command(&["reshard", "2"]));
    cluster.stop(Signal::TERM);
    // An `up` that took one of them would end too, and say something else.
    let taken = wait_for("a port", || {
        cluster.nodes().iter().map(|node| TcpListener::bind(("127.0.0.1", node.port)).ok()).collect::<Option<Vec<_>>>()
    });
    refused(cluster.up_command().args(["--gateways", "7"]), "keeps --gateways");
    let edits = [
        ("[programs.far]\nmemory = '3GiB'", "program `far` has a `memory` of 3GiB, and not"),
        ("[quotas.default]\nqueries = 77\n[programs.far]", "[quotas.default] has `queries` at 77, and not 10000"),
    ];
    for (edited, said) in edits {
        cluster.edit("network.toml", "[programs.far]", edited);
        refused(&mut cluster.up_command(), said);
        cluster.edit("network.toml", edited, "[programs.far]");
    }
    drop(taken);
    cluster.up(&[]);
    cluster.edit("network.toml", "[programs.far]", edits[1].0);
    printed(&mut cluster.command(&["apply", "network.toml"]));
    cluster.stop(Signal::TERM);
    cluster.up(&[]);
}
