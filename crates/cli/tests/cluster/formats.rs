//! Data that an earlier build left: it is opened, and what cannot be read is never removed.
//!
//! `formats/formatN.tar.gz` holds a data folder that an earlier build wrote, and what that build served from it. It never changes,
//! and nor does `formatN.backup`, which is a backup of the same.

use std::{
    fs,
    fs::File,
    io::{BufRead, BufReader},
    path::PathBuf,
    process::Command,
};

use cutwater_runtime::record;
use cutwater_topology::FORMAT;
use reqwest::blocking::{Client, Response};
use rustix::process::Signal;
use serde::Deserialize;
use serde_json::Value;

use crate::harness::{Cluster, TIMEOUT, printed, wait_for};

/// A request, and the reply of the build that wrote the folder.
#[derive(Deserialize)]
struct Served {
    subject: String,
    method: String,
    path: String,
    body: String,
    status: u16,
    documents: Vec<Value>,
}

impl Served {
    /// The status and the documents of this cluster's reply.
    fn repeat(&self, cluster: &Cluster) -> (u16, Vec<Value>) {
        let token = printed(&mut cluster.command(&["token", &self.subject]));
        // Its reader was exactly at the acknowledged cursor.
        let path = self.path.replace("after=acked", "after=acked&replay=false");
        let url = format!("http://127.0.0.1:{}/v1/{path}", cluster.port);
        let http = Client::builder().no_proxy().timeout(TIMEOUT).build().unwrap();
        let request = || http.request(self.method.parse().unwrap(), &url).bearer_auth(token.trim());
        let send = || request().body(self.body.clone()).send().ok().filter(|response| response.status() != 503);
        let response = wait_for(&self.path, send);
        let status = response.status().as_u16();
        if status == 200 && self.path.starts_with("watch") {
            return (status, diffs(response).take(self.documents.len()).collect());
        }
        (status, serde_json::Deserializer::from_reader(response).into_iter().map(Result::unwrap).collect())
    }

    /// What must be the same in a document. Any build may add fields, reword an error, and answer at a later cut.
    fn stable_fields(&self, document: &Value) -> Value {
        let fields: &[&str] = match self.path.split(['/', '?']).next() {
            _ if self.status != 200 => &["code"],
            Some("watch") => &["cut", "time", "positions", "changes", "merged"],
            Some("sources") => &["position", "producer", "seq", "follows", "insert", "delete"],
            _ => &["positions", "rows", "name", "text"],
        };
        match document {
            Value::Array(documents) => documents.iter().map(|document| self.stable_fields(document)).collect(),
            _ => fields.iter().map(|&field| (field, sorted(&document[field]))).collect(),
        }
    }
}

/// The data of a stream's events, but for `progress`.
fn diffs(stream: Response) -> impl Iterator<Item = Value> {
    let mut lines = BufReader::new(stream).lines().map_while(Result::ok).peekable();
    let next_event = move || {
        lines.peek()?;
        Some(Vec::from_iter(lines.by_ref().take_while(|line| !line.is_empty())))
    };
    std::iter::from_fn(next_event).filter_map(|event| {
        let data = String::from_iter(event.iter().filter_map(|line| line.strip_prefix("data:")));
        serde_json::from_str(&data).ok().filter(|_| !event.iter().any(|line| line == "event: progress"))
    })
}

/// The same, with each list of rows in order.
fn sorted(value: &Value) -> Value {
    match value {
        Value::Object(members) => members.iter().map(|(name, value)| (name, sorted(value))).collect(),
        Value::Array(rows) => {
            let mut rows = rows.clone();
            rows.sort_by_key(Value::to_string);
            rows.into()
        }
        _ => value.clone(),
    }
}

fn unpacked(format: u32) -> Cluster {
    let (cluster, archive) = (Cluster::prepare_for("formats"), format!("format{format}.tar.gz"));
    printed(Command::new("tar").args(["--no-same-owner", "-xzf", &archive]).current_dir(cluster.path("")));
    cluster
}

/// The paths of a log server's files whose names end so.
fn files(cluster: &Cluster, server: &str, suffix: &str) -> Vec<PathBuf> {
    let all =
        fs::read_dir(cluster.path("data/nodes").join(server)).into_iter().flatten().map(|file| file.unwrap().path());
    all.filter(|path| path.to_str().unwrap().ends_with(suffix)).collect()
}

fn assert_serves_the_same(cluster: &Cluster) {
    assert_serves_the_same_for(cluster, |_| true);
}

fn assert_serves_the_same_for(cluster: &Cluster, is_wanted: fn(&&Served) -> bool) {
    let all: Vec<Served> = serde_json::from_slice(&fs::read(cluster.path("served.json")).unwrap()).unwrap();
    for served in all.iter().filter(is_wanted) {
        let stable_fields = |documents: Vec<Value>| served.stable_fields(&documents.into());
        let (status, documents) = served.repeat(cluster);
        let expected = (served.status, stable_fields(served.documents.clone()));
        assert_eq!((status, stable_fields(documents)), expected, "{} {}", served.path, served.body);
    }
}

#[test]
fn a_folder_of_format_3_is_opened() {
    serves_what_it_did_with_its_own_layout_and_is_then_of_the_present_format(3, ".snapshot");
}

#[test]
fn a_folder_of_format_4_is_opened() {
    serves_what_it_did_with_its_own_layout_and_is_then_of_the_present_format(4, ".snapshot-4");
}

fn serves_what_it_did_with_its_own_layout_and_is_then_of_the_present_format(format: u32, derived_suffix: &str) {
    let mut cluster = unpacked(format);
    assert!(!files(&cluster, "log-0", derived_suffix).is_empty());
    let record = |cluster: &Cluster| -> Value {
        serde_json::from_slice(&fs::read(cluster.path("data/cluster.json")).unwrap()).unwrap()
    };
    let names = |record: Value| {
        let layout: cutwater_topology::Layout = serde_json::from_value(record["layout"].clone()).unwrap();
        Vec::from_iter(layout.nodes.into_values().map(|node| node.name))
    };
    let before = record(&cluster);
    cluster.up(&["--retention", "1d"]);
    assert_serves_the_same(&cluster);
    assert_eq!((&before["format"], &record(&cluster)["format"]), (&format.into(), &FORMAT.into()));
    assert_eq!(names(record(&cluster)), [names(before), vec!["examiner-0".into()]].concat(), "that role is new");
    assert_eq!(files(&cluster, "log-0", derived_suffix), [] as [PathBuf; 0], "derived data is discarded");

    // An empty replica is sent the old snapshots, and the folder is then opened as one of the present format.
    cluster.wipe(&["log-0"]);
    wait_for("its snapshots", || (files(&cluster, "log-0", ".state").len() == 4).then_some(()));
    cluster.stop(Signal::TERM);
    cluster.up(&["--retention", "1d"]);
    assert_serves_the_same(&cluster);
}

#[test]
fn a_backup_of_format_6_is_restored_with_its_facts_queries_and_producers() {
    let mut cluster = unpacked(4);
    fs::remove_dir_all(cluster.path("data")).unwrap();
    printed(&mut cluster.command(&["restore", "format6.backup", "--data", "data"]));
    cluster.up(&[]);
    // A backup has no history.
    assert_serves_the_same_for(&cluster, |served| !served.path.contains("after="));
}

#[test]
fn numbers_of_nodes_stay_as_they_were_until_a_flag_changes_them() {
    let mut cluster = Cluster::prepare();
    let mut nodes_with = |flags: &[&str]| {
        cluster.up(flags);
        cluster.stop(Signal::TERM);
        Vec::from_iter(cluster.nodes().into_iter().map(|node| node.name))
    };
    let first = nodes_with(&["--log-servers", "6", "--shards", "2", "--gateways", "3"]);
    assert_eq!(nodes_with(&[]), first);
    assert_eq!(nodes_with(&["--gateways", "2"]).len(), first.len() - 1);
}

#[test]
fn sound_data_that_cannot_be_read_stops_its_server_and_is_left_as_it_is() {
    let of_a_program = [3, 99, 1, 0, 0, 0, 0];
    for (suffix, payload, complaint) in [
        (".state", &b"no state"[..], ".state has sound checksums but cannot be decoded"),
        (".entries", b"no run", ".entries has sound checksums but cannot be decoded"),
        (".ahead", b"no record", ".ahead has sound checksums but cannot be decoded"),
        (".ahead", &of_a_program, "which is none of this server's logs"),
    ] {
        let mut cluster = unpacked(3);
        let mut sound = Vec::new();
        record::put(&mut sound, payload);
        let paths = ["log-0", "log-1", "log-2"].map(|server| files(&cluster, server, suffix).remove(0));
        paths.iter().for_each(|path| fs::write(path, &sound).unwrap());

        cluster.spawn(cluster.up_command().stderr(File::create(cluster.path("up.log")).unwrap()));
        let stops = |server| {
            let log = fs::read_to_string(cluster.path("up.log")).unwrap();
            log.lines().filter(|line| line.contains(server) && line.contains(complaint)).count()
        };
        wait_for(complaint, || ["log-0", "log-1", "log-2"].into_iter().all(|server| stops(server) >= 2).then_some(()));
        paths.iter().for_each(|path| assert_eq!(fs::read(path).unwrap(), sound));
    }
}
