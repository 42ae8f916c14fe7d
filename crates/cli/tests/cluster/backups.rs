//! `backup` and `restore`.

use std::{fs, io, thread};

use cutwater_api::ErrorCode;
use cutwater_client::{Client, Start, Transaction};
use cutwater_protocol::catalog::StoredCatalog;
use cutwater_topology::Catalog;
use fastrand::Rng;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    harness::{Cluster, printed, refused, wait_for},
    model::{GATEWAYS, Model, QUERIES},
    revisions::{NOTES, append, apply, change, code, write},
    three_hosts::{ADDRESSES, client, start_hosts, up},
};

const BACKUP: [&str; 2] = ["backup", "saved"];
const RESTORE: [&str; 4] = ["restore", "saved", "--data", "data"];

/// Replaces a host's data with the backup. The secret stays.
fn restore(cluster: &mut Cluster) -> String {
    cluster.stop(Signal::TERM);
    let secret = fs::read(cluster.path("data/secret"));
    fs::remove_dir_all(cluster.path("data")).unwrap();
    let summary = printed(&mut cluster.command(&RESTORE));
    secret.into_iter().for_each(|secret| fs::write(cluster.path("data/secret"), secret).unwrap());
    summary
}

fn position(tenant: &Client) -> u64 {
    tenant.answer("far", &Default::default()).unwrap().cut_info.positions["cloud"]
}

#[track_caller]
fn assert_is_gone(tenant: &Client, cursor: &str) {
    assert_eq!(code(tenant.watch(&QUERIES, Start::After(cursor.into())).next_event()), ErrorCode::CursorGone);
}

#[test]
fn a_backup_under_writes_has_every_earlier_one_and_no_cursor_outlives_its_restore() {
    let mut cluster = Cluster::prepare();
    cluster.up(&["--retention", "1s"]);
    let (model, mut random) = (Model::new(&cluster), Rng::with_seed(21));
    model.churn(&mut random, 50);
    let before = model.subscribe().events[0].cursor.clone();
    model.tenant.acknowledge(&QUERIES, &before).unwrap();
    let summary = thread::scope(|scope| {
        let backup = scope.spawn(|| printed(&mut cluster.command(&BACKUP)));
        while !backup.is_finished() {
            model.churn(&mut random, 1);
        }
        backup.join().unwrap()
    });
    model.churn(&mut random, 10);
    let mut undone = vec![before, model.subscribe().events[0].cursor.clone()];

    // The second restore undoes what the first went on to.
    let mut model = model;
    for _ in 0..2 {
        assert_eq!(restore(&mut cluster), summary);
        cluster.up(&[]);
        assert_eq!(model.tenant.queries().unwrap().len(), QUERIES.len());
        let saved = position(&model.tenant);
        assert!(saved >= 50, "an acknowledged write is not in the backup");
        model = model.go_back_to(saved).change_clients(|subject| cluster.client(subject, &GATEWAYS));
        let mut subscriber = model.subscribe();
        model.churn(&mut random, 20);
        subscriber.catch_up();
        undone.iter().for_each(|cursor| assert_is_gone(&model.tenant, cursor));
        assert!(model.tenant.watch(&QUERIES, Start::Acked).next_event().is_err());
        undone.push(subscriber.events.last().unwrap().cursor.clone());
    }

    // A later start does not go back to the backup, with or without the host's copy of the catalog.
    cluster.stop(Signal::KILL);
    fs::remove_file(cluster.path("data/catalog")).ok();
    cluster.up(&[]);
    model.subscribe().catch_up();
}

#[test]
fn neither_a_producer_nor_the_rest_of_a_transaction_goes_on_from_what_a_restore_has_undone() {
    let mut cluster = Cluster::start();
    let [kept, undone] = [(); 2].map(|()| cluster.client("source:cloud", &GATEWAYS).into_producer("cloud"));
    let loader = cluster.client("source:cloud", &GATEWAYS);
    kept.send(Transaction::default()).wait().unwrap();
    printed(&mut cluster.command(&BACKUP));
    undone.send(Transaction::default()).wait().unwrap();
    loader.write("cloud", Transaction { continued: true, ..Transaction::default() }).unwrap();
    restore(&mut cluster);
    cluster.up(&[]);
    assert_eq!(code(undone.send(Transaction::default()).wait()), ErrorCode::SeqConflict);
    // The second attempt does not directly follow the part.
    (0..2).for_each(|_| assert_eq!(code(loader.write("cloud", Transaction::default())), ErrorCode::SeqConflict));
    assert_eq!(kept.send(Transaction::default()).wait().unwrap(), 2);
}

#[test]
fn a_client_sends_the_history_of_a_position_that_another_client_of_its_process_was_given() {
    let mut cluster = Cluster::start();
    let (tenant, source) = (Model::new(&cluster).tenant, cluster.client("source:cloud", &GATEWAYS));
    let write = || [("cloud".to_owned(), source.write("cloud", Transaction::default()).unwrap())].into();
    let kept = write();
    printed(&mut cluster.command(&BACKUP));
    let undone = write();
    restore(&mut cluster);
    cluster.up(&[]);
    printed(&mut cluster.command(&["write", "cloud", "-i", "edge(acme, 1, 2)"]));
    assert_eq!(code(tenant.answer(QUERIES[0], &undone)), ErrorCode::PositionGone);
    assert_eq!(code(tenant.watch(&QUERIES, Start::Snapshot(undone.clone())).next_event()), ErrorCode::PositionGone);
    let follower = Transaction { follows: undone, ..Transaction::default() };
    assert_eq!(code(source.write("cloud", follower)), ErrorCode::PositionGone);
    tenant.answer(QUERIES[0], &kept).unwrap();
}

#[test]
fn a_backup_that_is_saved_in_the_data_folder_is_neither_restored_nor_removed() {
    let mut cluster = Cluster::start();
    let (model, mut random) = (Model::new(&cluster), Rng::with_seed(25));
    let files = ["data/backup", "data/restoring"];
    files.iter().for_each(|file| drop(printed(&mut cluster.command(&["backup", file]))));
    model.churn(&mut random, 10);
    model.subscribe().catch_up();
    cluster.stop(Signal::TERM);
    cluster.up(&[]);
    assert_eq!(position(&model.tenant), 10);
    assert!(files.iter().all(|file| cluster.path(file).exists()));
}

#[test]
fn up_restores_nothing_over_logs_and_starts_nothing_beside_a_backup_that_may_be_meant() {
    let mut cluster = Cluster::start();
    let model = Model::new(&cluster);
    printed(&mut cluster.command(&BACKUP));
    model.churn(&mut Rng::with_seed(26), 10);
    model.subscribe().catch_up();
    cluster.stop(Signal::TERM);
    fs::rename(cluster.path("data"), cluster.path("old")).unwrap();

    fs::create_dir(cluster.path("data")).unwrap();
    fs::copy(cluster.path("saved"), cluster.path("data/backup")).unwrap();
    refused(&mut cluster.up_command(), "Move it out");
    fs::remove_dir_all(cluster.path("data")).unwrap();

    printed(&mut cluster.command(&RESTORE));
    for name in ["nodes", "secret"] {
        fs::rename(cluster.path("old").join(name), cluster.path("data").join(name)).unwrap();
    }
    refused(&mut cluster.up_command(), "nodes have already run");
    fs::remove_file(cluster.path("data/restoring")).unwrap();
    cluster.up(&[]);
    assert_eq!(position(&model.tenant), 10);
}

const MIB: usize = 1 << 20;

/// A file in memory, which has a fault injected after its first MiB.
struct Interrupted<F> {
    bytes: Vec<u8>,
    fault: Option<F>,
}

impl<F: FnOnce()> io::Write for Interrupted<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if let Some(inject) = self.fault.take_if(|_| self.bytes.len() >= MIB) {
            inject();
        }
        self.bytes.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn a_backup_outlasts_a_change_of_leader_within_a_log() {
    let mut cluster = Cluster::start();
    let model = Model::new(&cluster);
    // It is more than the sockets on the way can hold, and cannot be compressed.
    let mut random = Rng::with_seed(0);
    let tenant = String::from_iter((0..MIB / 10).map(|_| random.alphabetic()));
    let rows = Vec::from_iter((0..400).map(|edge| (&tenant, edge, edge)));
    write(&cluster.client("source:cloud", &GATEWAYS), "cloud", json!({"insert": {"edge": rows}})).unwrap();
    let mut file = Interrupted { bytes: Vec::new(), fault: Some(|| cluster.restart(&["log-0", "log-1", "log-2"])) };
    cluster.client("operator", &GATEWAYS).backup(&mut file).unwrap();
    assert!(file.fault.is_none());
    fs::write(cluster.path("saved"), file.bytes).unwrap();

    restore(&mut cluster);
    cluster.up(&[]);
    assert_eq!(position(&model.tenant), 1);
    assert_eq!(printed(&mut cluster.command(&["show", "cloud.edge"])).lines().count(), rows.len());
}

#[test]
fn a_revised_cluster_is_restored_onto_other_hosts_with_its_producers_and_its_removed_sources() {
    let mut old = Cluster::start();
    let (model, mut random) = (Model::new(&old), Rng::with_seed(22));
    let note = |seq: u64| json!({"producer": "p", "seq": seq, "insert": {"note": [[seq]]}});
    model.churn(&mut random, 20);
    append(&old, "board.dl", ".decl note(n: number)");
    append(&old, "network.toml", NOTES);
    append(&old, "reach.dl", ".decl unused(n: number)\nunused(1).");
    apply(&old);
    write(&old.client("source:board", &GATEWAYS), "board", note(1)).unwrap();
    change(&old, &["rollback", "--drop-facts"]);
    let summary: Value = serde_json::from_str(&printed(&mut old.command(&BACKUP))).unwrap();
    assert_eq!(summary["revision"], 3);
    old.stop(Signal::TERM);

    let mut hosts = start_hosts();
    for host in &mut hosts {
        fs::copy(old.path("saved"), host.path("saved")).unwrap();
        restore(host);
    }
    up_all(&mut hosts);
    let client = |subject: &str| client(hosts[0].port, &ADDRESSES, "old", subject);
    let model = model.change_clients(client);
    let mut subscriber = model.subscribe();
    assert_eq!(subscriber.events[0].cut_info.revision, 3);
    assert_eq!(change(&hosts[0], &["rollback"]).0, 4);
    let board = client("source:board");
    assert_eq!([note(1), note(2)].map(|note| write(&board, "board", note).unwrap()), [1, 2]);
    model.churn(&mut random, 20);
    subscriber.catch_up();
}

fn up_all(hosts: &mut [Cluster; 3]) {
    thread::scope(|scope| {
        for (host, address) in hosts.iter_mut().zip(ADDRESSES) {
            scope.spawn(move || up(host, address, &["--secret-file", "old"]));
        }
    });
}

#[test]
fn a_host_that_is_restored_among_those_of_the_old_cluster_stays_apart_from_them() {
    let mut hosts = start_hosts();
    let (port, mut random) = (hosts[0].port, Rng::with_seed(23));
    let model = Model::with_clients(|subject| client(port, &ADDRESSES[1..], "old", subject));
    model.churn(&mut random, 10);
    printed(&mut hosts[0].command(&BACKUP));
    model.churn(&mut random, 10);
    let mut subscriber = model.subscribe();

    restore(&mut hosts[0]);
    let mut up = hosts[0].up_command();
    up.args(["--hosts", &ADDRESSES.join(","), "--host", ADDRESSES[0], "--secret-file", "old"]);
    hosts[0].spawn(up.stderr(fs::File::create(hosts[1].path("said")).unwrap()));
    let said = || fs::read_to_string(hosts[1].path("said")).unwrap();
    wait_for("the warning", || said().contains("restore the same backup on every host").then_some(()));
    model.churn(&mut random, 10);
    subscriber.catch_up();
    assert!(!hosts[0].path("data/catalog").exists(), "the restored host has taken the old cluster's catalog");
    for host in &hosts[1..] {
        let stored = StoredCatalog::from_file(&fs::read(host.path("data/catalog")).unwrap()).unwrap();
        assert!(!Catalog::decode(&stored.bytes, None).unwrap().is_restored(), "a host has taken the restored one");
    }
}

#[test]
fn a_backup_that_is_damaged_or_cut_off_is_refused_before_anything_is_written() {
    let cluster = Cluster::start();
    Model::new(&cluster).churn(&mut Rng::with_seed(24), 5);
    printed(&mut cluster.command(&BACKUP));
    refused(&mut cluster.command(&RESTORE), "data is not empty");
    let tenant = cluster.client("tenant:acme", &GATEWAYS);
    assert_eq!(code(tenant.backup(&mut Vec::new())), ErrorCode::Forbidden);

    let whole = fs::read(cluster.path("saved")).unwrap();
    let mut spoilt = vec![[&whole[..], b"!"].concat()];
    for at in (0..whole.len()).step_by(whole.len() / 30).chain([whole.len() - 1]) {
        spoilt.extend([whole[..at].to_vec(), [&whole[..at], &[!whole[at]], &whole[at + 1..]].concat()]);
    }
    for bytes in spoilt {
        fs::write(cluster.path("spoilt"), bytes).unwrap();
        refused(&mut cluster.command(&["restore", "spoilt", "--data", "new"]), "spoilt cannot be restored");
        assert!(!cluster.path("new").exists());
    }
}

#[test]
fn a_restored_cluster_starts_and_starts_again_with_a_network_that_came_after_the_backup() {
    let mut cluster = Cluster::start();
    printed(&mut cluster.command(&BACKUP));
    cluster.stop(Signal::TERM);
    fs::remove_dir_all(cluster.path("data")).unwrap();
    cluster.edit("far.dl", "!edge(t, a, b)", "!edge(t, b, a)");
    printed(&mut cluster.command(&RESTORE));
    for _ in 0..2 {
        let mut up = cluster.up_command();
        cluster.run(up.stderr(fs::File::create(cluster.path("said")).unwrap()));
        let said = fs::read_to_string(cluster.path("said")).unwrap();
        assert!(said.contains("goes on with revision 1") && said.contains("program `far` has other rules"), "{said}");
        cluster.stop(Signal::TERM);
    }
    cluster.edit("far.dl", "!edge(t, b, a)", "!edge(t, a, a)");
    refused(&mut cluster.up_command(), "belongs to another network");
}
