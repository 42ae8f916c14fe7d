//! Hosts that join, are drained and die. Each is an `up` with a loopback address and a folder of its own.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    process::{Child, Command, Stdio},
    thread,
};

use cutwater::Listing;
use cutwater_api::status::{Health, Status};
use fastrand::Rng;

use crate::{
    harness::{Cluster, printed, refused, wait_for},
    model::{GATEWAYS, Model, Subscriber},
};

const FIRST: &str = "127.0.0.1";
const JOINING: [&str; 3] = ["127.0.0.2", "127.0.0.3", "127.0.0.4"];
const IMPATIENT: [&str; 2] = ["--move-after", "2s"];

/// The `up` of a host that has joined. Dropping it is the loss of the machine.
struct Joined(Child);

impl Drop for Joined {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

fn start() -> Cluster {
    let mut cluster = Cluster::prepare();
    cluster.up(&IMPATIENT);
    cluster
}

fn join_command(cluster: &Cluster, url: &str, host: &str) -> Command {
    cluster.command(&["up", "--join", url, "--host", host, "--data", host, "--secret-file", "data/secret"])
}

fn join(cluster: &Cluster, host: &str) -> Joined {
    let url = format!("http://{FIRST}:{}", cluster.port);
    Joined(join_command(cluster, &url, host).args(IMPATIENT).stdout(Stdio::null()).spawn().unwrap())
}

fn nodes_of(cluster: &Cluster, folder: &str) -> Vec<Listing> {
    serde_json::from_slice(&fs::read(cluster.path(folder).join("nodes.json")).unwrap()).unwrap()
}

/// Waits for the status to be so, as seen from a host's folder.
fn wait_until(cluster: &Cluster, folder: &str, what: &str, condition: impl Fn(&Status) -> bool) -> Status {
    wait_for(what, || {
        let said = cluster.command(&["status", "--json", "--data", folder]).output().unwrap();
        serde_json::from_slice(&said.stdout).ok().filter(&condition)
    })
}

/// Whether each program and each evaluator is healthy on two hosts.
fn has_two_copies(status: &Status) -> bool {
    let mut hosts = BTreeMap::<_, BTreeSet<_>>::new();
    for node in status.nodes.iter().filter(|node| node.program.is_some() || node.shard.is_some()) {
        hosts
            .entry((&node.program, &node.shard))
            .or_default()
            .extend((node.health == Health::Healthy).then_some(&node.host));
    }
    hosts.values().all(|hosts| hosts.len() == 2)
}

/// Runs a command while writing and checking diffs, and gives what it prints.
fn under_load(model: &Model, subscriber: &mut Subscriber, mut command: Command) -> String {
    let (command, mut random) = (thread::spawn(move || printed(&mut command)), Rng::with_seed(1));
    while !command.is_finished() {
        model.churn(&mut random, 3);
        subscriber.catch_up();
    }
    command.join().unwrap()
}

#[test]
fn a_cluster_moves_to_other_hosts_whole_while_clients_that_knew_only_the_first_go_on() {
    let (mut cluster, mut random) = (start(), Rng::with_seed(1));
    let model = Model::new(&cluster);
    let mut subscriber = model.subscribe();
    model.churn(&mut random, 20);
    let mut joined = Vec::from(JOINING.map(|host| join(&cluster, host)));
    wait_until(&cluster, "data", "the new hosts to take nodes", |status| {
        has_two_copies(status) && status.hosts.iter().filter(|host| host.nodes > 0).count() == 4
    });

    // Two of the three log servers may have left it by themselves, to be further from their mates.
    let moved = under_load(&model, &mut subscriber, cluster.command(&["drain", FIRST]));
    // A second run knows what has left the host, and so what to wait for.
    let again = printed(&mut cluster.command(&["drain", FIRST, "--data", JOINING[0]]));
    assert!(["log-0", "log-1", "log-2"].iter().any(|it| moved.contains(it) && again.contains(it)), "{moved} {again}");
    assert!(cluster.nodes().is_empty() && cluster.path("data/nodes/log-0").exists());
    cluster.stop(rustix::process::Signal::KILL);
    for host in JOINING {
        assert_eq!(nodes_of(&cluster, host).iter().filter(|node| node.role == "log").count(), 1);
    }
    model.churn(&mut random, 20);
    subscriber.catch_up();

    // Nobody is at the address by which they joined any more.
    joined.clear();
    let _joined = JOINING.map(|host| join(&cluster, host));
    model.churn(&mut random, 20);
    subscriber.catch_up();
}

#[test]
fn programs_leave_a_dead_host_which_returns_with_its_old_folder_and_takes_some_again() {
    let (cluster, mut random) = (start(), Rng::with_seed(2));
    let model = Model::new(&cluster);
    let mut subscriber = model.subscribe();
    let [dying, _staying] = [JOINING[0], JOINING[1]].map(|host| join(&cluster, host));
    let has_programs = |status: &Status| status.nodes.iter().any(|it| it.host == JOINING[0] && it.role == "program");
    wait_until(&cluster, "data", "programs to come", |status| has_two_copies(status) && has_programs(status));

    drop(dying);
    model.churn(&mut random, 20);
    subscriber.catch_up();
    wait_until(&cluster, "data", "two copies again", |status| has_two_copies(status) && !has_programs(status));
    model.churn(&mut random, 20);

    let _returned = join(&cluster, JOINING[0]);
    wait_until(&cluster, "data", "nodes to come back", |status| {
        has_two_copies(status) && status.nodes.iter().any(|node| node.host == JOINING[0])
    });
    model.churn(&mut random, 20);
    subscriber.catch_up();
}

#[test]
fn a_joined_host_is_replaced_by_an_empty_one_while_the_logs_wait_for_it() {
    let mut cluster = start();
    let model = Model::new(&cluster);
    let mut subscriber = model.subscribe();
    let mut joined = Vec::from(JOINING.map(|host| join(&cluster, host)));
    wait_until(&cluster, "data", "the hosts to join", |status| status.hosts.len() == 4);
    under_load(&model, &mut subscriber, cluster.command(&["drain", FIRST]));
    cluster.stop(rustix::process::Signal::KILL);

    let gateway = |host| Some((host, nodes_of(&cluster, host).into_iter().find_map(|node| node.url)?));
    let (survivor, url) = JOINING.into_iter().find_map(gateway).unwrap();
    let lost = JOINING.into_iter().find(|host| *host != survivor).unwrap();
    joined.clear();
    wait_for("the folder to go", || fs::remove_dir_all(cluster.path(lost)).ok());
    let _survivors = Vec::from_iter(JOINING.into_iter().filter(|host| *host != lost).map(|host| join(&cluster, host)));
    let _empty = Joined(join_command(&cluster, &url, lost).stdout(Stdio::null()).spawn().unwrap());
    model.churn(&mut Rng::with_seed(1), 20);
    subscriber.catch_up();
}

#[test]
fn a_host_whose_disk_takes_no_catalog_is_drained() {
    let cluster = start();
    let _joined = join(&cluster, JOINING[0]);
    wait_until(&cluster, "data", "nodes to come", |status| status.hosts.iter().filter(|it| it.nodes > 0).count() == 2);
    for file in ["catalog", "cluster.bin"] {
        cluster.break_writes(JOINING[0], file);
    }
    let mut drain = Joined(cluster.command(&["drain", JOINING[0]]).stdout(Stdio::null()).spawn().unwrap());
    assert!(wait_for("the drain", || drain.0.try_wait().unwrap()).success());
    assert!(nodes_of(&cluster, JOINING[0]).is_empty());
}

#[test]
fn a_host_that_has_joined_starts_again_without_its_record() {
    let cluster = start();
    let joined = join(&cluster, JOINING[0]);
    wait_until(&cluster, "data", "nodes to come", |status| status.hosts.iter().filter(|it| it.nodes > 0).count() == 2);
    drop(joined);
    fs::remove_file(cluster.path(JOINING[0]).join("cluster.json")).unwrap();
    let _joined = join(&cluster, JOINING[0]);
    wait_until(&cluster, JOINING[0], "two copies of everything", has_two_copies);
}

#[test]
fn tenants_are_divided_anew_while_they_watch_and_their_cursors_stay_good() {
    let cluster = start();
    let model = Model::new(&cluster);
    let mut subscriber = model.subscribe();
    for shards in [3, 2] {
        under_load(&model, &mut subscriber, cluster.command(&["reshard", &shards.to_string()]));
        let evaluators = || cluster.nodes().iter().filter(|node| node.role == "query").count();
        wait_for("the old evaluators to stop", || (evaluators() == 2 * (shards + 1)).then_some(()));
        model.churn(&mut Rng::with_seed(3), 20);
        subscriber.catch_up();
    }
    let mut replay = model.resume(&subscriber.events[..1]);
    replay.catch_up();
    assert!(replay.diffs().eq(subscriber.diffs()));
}

#[test]
fn a_change_of_hosts_that_cannot_work_is_refused() {
    let cluster = start();
    let url = cluster.node(GATEWAYS[0]).url.unwrap();
    refused(&mut cluster.command(&["drain", FIRST]), "have one join first");
    refused(&mut cluster.command(&["drain", "elsewhere"]), "no host `elsewhere`");
    refused(&mut cluster.command(&["reshard", "0"]), "from 1 to");
    refused(join_command(&cluster, &url, FIRST).args(["--port", "9399"]), "another zone or first port");
    refused(&mut join_command(&cluster, &url, "192.0.2.1"), "no address of this machine");
    assert!(cluster.client("tenant:acme", &GATEWAYS).drain(FIRST).unwrap_err().to_string().contains("operator"));
}
