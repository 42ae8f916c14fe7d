//! The log servers' folders are enough to bring a cluster back, and are refused in any other place than their own.

use std::{fs, path::Path};

use rustix::process::Signal;
use serde_json::json;

use crate::{
    harness::{Cluster, printed, refused, wait_for},
    model::{GATEWAYS, Model},
    revisions::{NOTES, append, apply, write},
    three_hosts::{ADDRESSES, start_hosts},
};

const SERVERS: [&str; 3] = ["log-0", "log-1", "log-2"];

/// Adds `board`, which a fresh check would number ahead of `cloud`.
fn add_a_source(cluster: &Cluster) {
    append(cluster, "network.toml", NOTES);
    append(cluster, "board.dl", ".decl note(text: symbol)");
    apply(cluster);
}

fn write_a_note(cluster: &Cluster) -> u64 {
    write(&cluster.client("source:board", &GATEWAYS), "board", json!({"insert": {"note": [["a"]]}})).unwrap()
}

fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for file in fs::read_dir(from).unwrap().flatten() {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

fn remove(cluster: &Cluster, files: &[&str]) {
    files.iter().for_each(|file| fs::remove_file(cluster.path(&format!("data/{file}"))).unwrap());
}

#[test]
fn the_log_servers_folders_are_enough_after_a_source_was_added() {
    let mut cluster = Cluster::start();
    let model = Model::new(&cluster);
    add_a_source(&cluster);
    let unlabelled = SERVERS.map(|server| ["label", "source-names"].map(|file| format!("nodes/{server}/{file}")));
    let unlabelled = Vec::from_iter(unlabelled.iter().flatten().map(String::as_str));
    let losses =
        [vec!["catalog"], vec!["catalog", "cluster.json"], [&["catalog", "cluster.json"], &unlabelled[..]].concat()];
    for (notes, lost) in (1..).zip(losses) {
        model.write(&[], &[(notes, notes + 1)]);
        assert_eq!(write_a_note(&cluster), notes as u64);
        model.subscribe().catch_up();
        cluster.stop(Signal::TERM);
        remove(&cluster, &lost);
        cluster.up(&[]);
    }
    assert_eq!(write_a_note(&cluster), 4);
    model.subscribe().catch_up();
}

#[test]
fn a_restored_cluster_does_without_the_catalog_that_it_began_with() {
    let mut cluster = Cluster::start();
    add_a_source(&cluster);
    write_a_note(&cluster);
    printed(&mut cluster.command(&["backup", "saved"]));
    cluster.stop(Signal::TERM);
    fs::remove_dir_all(cluster.path("data")).unwrap();
    printed(&mut cluster.command(&["restore", "saved", "--data", "data"]));
    cluster.up(&[]);
    let position = write_a_note(&cluster);
    cluster.stop(Signal::TERM);
    fs::write(cluster.path("data/catalog"), "damaged").unwrap();
    refused(&mut cluster.up_command(), "catalog is damaged; delete it");
    remove(&cluster, &["catalog"]);
    cluster.up(&[]);
    assert_eq!(write_a_note(&cluster), position + 1);
}

#[test]
fn the_folder_of_another_host_is_refused_after_a_change_too() {
    let mut hosts = start_hosts();
    append(&hosts[0], "network.toml", "\n[quotas.default]\nqueries = 100");
    apply(&hosts[0]);
    for host in &mut hosts[..2] {
        wait_for("the catalog", || host.has_saved_a_change().then_some(()));
        host.stop(Signal::TERM);
    }
    let as_first = |host: &Cluster| {
        let mut up = host.up_command();
        up.args(["--hosts", &ADDRESSES.join(","), "--host", ADDRESSES[0], "--secret-file", "old"]);
        up
    };
    let belongs = format!("--host {}, and not", ADDRESSES[1]);
    refused(&mut as_first(&hosts[1]), &belongs);
    // The same with only its log server's folder, whether under its own name or in place of this host's.
    for name in ["log-1", "log-0"] {
        let folder = hosts[0].path(&format!("data/nodes/{name}"));
        fs::remove_dir_all(&folder).ok();
        copy(&hosts[1].path("data/nodes/log-1"), &folder);
        refused(&mut as_first(&hosts[0]), &belongs);
        fs::remove_dir_all(&folder).unwrap();
    }
}
