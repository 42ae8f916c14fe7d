//! `apply` and `rollback` on a running cluster.

use std::{collections::BTreeSet, fs, process::Stdio};

use cutwater_api::ErrorCode;
use cutwater_client::{Client, Error, Event, EventKind, Start, Watch};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    harness::{Cluster, printed, refused, wait_for},
    model::{GATEWAYS, Model, rules},
};

pub const REACH: &str = "reach(t, a, c) :- reach(t, a, b), edge(t, b, c).";
/// In place of that: paths of two edges, and no longer ones.
pub const TWO_HOPS: &str = "reach(t, a, c) :- edge(t, a, b), edge(t, b, c).";
pub const NOTES: &str = "
    [sources.board]
    schema = 'board.dl'
    [views.notes]
    from = ['board.note']
    public = true";

/// The revision and the cut that a command prints.
pub fn change(cluster: &Cluster, arguments: &[&str]) -> (u64, u64) {
    let printed: Value = serde_json::from_str(&printed(&mut cluster.command(arguments))).unwrap();
    (printed["revision"].as_u64().unwrap(), printed["cut"].as_u64().unwrap())
}

pub fn apply(cluster: &Cluster) -> (u64, u64) {
    change(cluster, &["apply", "network.toml"])
}

pub fn append(cluster: &Cluster, file: &str, text: &str) {
    fs::write(cluster.path(file), fs::read_to_string(cluster.path(file)).unwrap_or_default() + text).unwrap();
}

pub fn next_diff(watch: &mut Watch) -> Event {
    std::iter::repeat_with(|| watch.next_event().unwrap()).find(|event| event.kind == EventKind::Diff).unwrap()
}

pub fn write(client: &Client, source: &str, transaction: Value) -> Result<u64, Error> {
    client.write_as_is(source, &serde_json::from_value(transaction).unwrap())
}

#[track_caller]
pub fn code<T: std::fmt::Debug>(outcome: Result<T, Error>) -> ErrorCode {
    match outcome {
        Err(Error::Refused(problem)) => problem.code,
        other => panic!("{other:?}"),
    }
}

pub fn programs(cluster: &Cluster) -> BTreeSet<String> {
    cluster.nodes().into_iter().filter(|node| node.program.is_some()).map(|node| node.name).collect()
}

#[test]
fn a_changed_rule_comes_as_one_diff_at_the_printed_cut_and_a_rollback_takes_it_back() {
    let mut cluster = Cluster::start();
    let model = Model::new(&cluster);
    model.write(&[], &[(1, 2), (2, 3), (3, 4)]);
    let at_least = [("cloud".to_owned(), 1)].into();
    let mut watch = model.tenant.watch(&["far", "torn"], Start::Snapshot(at_least));
    let snapshot = watch.next_event().unwrap();

    cluster.edit("reach.dl", REACH, TWO_HOPS);
    let (revision, cut) = apply(&cluster);
    let applied = next_diff(&mut watch);
    assert_eq!((snapshot.cut_info.revision, revision), (1, 2));
    assert_eq!((applied.cut_info.revision, applied.cut_info.cut), (2, cut));
    assert_eq!(json!(applied.changes), json!({"far": {"insert": [], "delete": [[1, 4]]}}));
    assert_eq!(apply(&cluster), (2, cut), "the same network is not applied twice");

    let (revision, cut) = change(&cluster, &["rollback"]);
    let rolled_back = next_diff(&mut watch);
    assert_eq!((revision, rolled_back.cut_info.revision, rolled_back.cut_info.cut), (3, 3, cut));
    assert_eq!(json!(rolled_back.changes), json!({"far": {"insert": [[1, 4]], "delete": []}}));

    // With all derived data lost, and by a network that is not the present one, the same diffs come again.
    cluster.stop(Signal::TERM);
    for node in cluster.nodes().into_iter().filter(|node| node.role != "log") {
        fs::remove_dir_all(node.dir.unwrap()).ok();
    }
    cluster.up(&[]);
    let mut resumed = model.tenant.watch(&["far", "torn"], Start::After(snapshot.cursor));
    assert_eq!([next_diff(&mut resumed), next_diff(&mut resumed)], [applied, rolled_back]);

    cluster.stop(Signal::TERM);
    cluster.edit("far.dl", "!edge(t, a, b)", "!edge(t, b, a)");
    refused(&mut cluster.up_command(), "cutwater apply");
}

#[test]
fn replaced_versions_go_with_their_folders_once_the_floor_has_passed() {
    let mut cluster = Cluster::prepare();
    cluster.up(&["--retention", "1s"]);
    cluster.edit("far.dl", "!edge(t, a, b)", "!edge(t, b, a)");
    apply(&cluster);
    let expected = BTreeSet::from(["far-0-v1", "far-1-v1", "reach-0", "reach-1"].map(String::from));
    wait_for("the old version to go", || (programs(&cluster) == expected).then_some(()));
    assert!(!cluster.path("data/nodes/far-0").exists());

    // Its text is all that is left of the first network.
    cluster.stop(Signal::TERM);
    cluster.edit("far.dl", "!edge(t, b, a)", "!edge(t, a, b)");
    cluster.up(&[]);
    assert_eq!(cluster.client("operator", &GATEWAYS).status().unwrap()["revision"], 2);
}

#[test]
fn a_source_that_is_added_removed_and_added_again_goes_on_where_it_was() {
    let mut cluster = Cluster::start();
    let (board, tenant) = (cluster.client("source:board", &GATEWAYS[1..]), cluster.client("tenant:acme", &GATEWAYS));
    let note = |seq: u64| json!({"producer": "p", "seq": seq, "insert": {"note": [[seq]]}});
    let text = ".decl answer(n: number)\n.output answer\nanswer(n) :- notes(n).";
    append(&cluster, "board.dl", ".decl note(n: number)");
    append(&cluster, "network.toml", NOTES);
    assert_eq!(code(write(&board, "board", note(1))), ErrorCode::UnknownSource);
    apply(&cluster);
    assert_eq!(write(&board, "board", note(1)).unwrap(), 1);
    tenant.add_query("notes", text).unwrap();
    let mut watch = tenant.watch(&["notes"], Start::Snapshot([("board".to_owned(), 1)].into()));
    watch.next_event().unwrap();

    refused(&mut cluster.command(&["rollback"]), "`notes` of acme");
    change(&cluster, &["rollback", "--break-queries"]);
    assert_eq!(
        code(std::iter::repeat_with(|| watch.next_event()).find(Result::is_err).unwrap()),
        ErrorCode::QueryFailed
    );
    assert_eq!(code(write(&board, "board", note(2))), ErrorCode::UnknownSource);
    tenant.remove_query("notes").unwrap();
    assert_eq!(code(tenant.add_query("notes", text)), ErrorCode::BadQuery);

    cluster.stop(Signal::KILL);
    cluster.up(&[]);
    cluster.edit("board.dl", "n: number", "n: symbol");
    refused(&mut cluster.command(&["apply", "network.toml"]), "`board.note` would have other columns");
    cluster.edit("board.dl", ".decl note(n: symbol)", ".decl before(s: symbol)\n.decl note(n: number)");
    assert_eq!(apply(&cluster).0, 4);
    assert_eq!([note(1), note(2)].map(|note| write(&board, "board", note).unwrap()), [1, 2]);
    tenant.add_query("notes", text).unwrap();
    let mut rows = tenant.answer("notes", &[("board".to_owned(), 2)].into()).unwrap().rows;
    rows.sort_by_key(|row| row[0].as_i64());
    assert_eq!(json!(rows), json!([[1], [2]]));
}

#[test]
fn a_revision_that_runs_away_or_never_catches_up_is_refused_and_leaves_nothing() {
    let cluster = Cluster::start();
    let (model, before) = (Model::new(&cluster), programs(&cluster));
    model.write(&[], &[(1, 2), (2, 3)]);
    let mut subscriber = model.subscribe();
    subscriber.catch_up();

    let runaway = "\nfar(t, a, b + 1) :- far(t, a, b).";
    append(&cluster, "far.dl", runaway);
    cluster.edit("network.toml", "[programs.far]", "[programs.far]\nmemory = '8MiB'");
    refused(&mut cluster.command(&["apply", "network.toml"]), "`far` outgrew its memory");

    cluster.edit("far.dl", runaway, "");
    cluster.signal(&["query-operator-0", "query-operator-1"], Signal::STOP);
    refused(&mut cluster.command(&["apply", "network.toml", "--timeout", "1s"]), "did not catch up");
    cluster.signal(&["query-operator-0", "query-operator-1"], Signal::CONT);

    wait_for("the staged versions to go", || (programs(&cluster) == before).then_some(()));
    model.write(&[], &[(3, 4)]);
    subscriber.catch_up();
    assert!(subscriber.events.iter().all(|event| event.cut_info.revision == 1));
}

#[test]
fn an_apply_that_is_killed_goes_on_and_can_be_joined_but_not_overtaken() {
    let cluster = Cluster::start();
    let operator = cluster.client("operator", &GATEWAYS);
    cluster.signal(&["query-operator-0", "query-operator-1"], Signal::STOP);
    cluster.edit("reach.dl", REACH, TWO_HOPS);
    let mut command = cluster.command(&["apply", "network.toml"]).stderr(Stdio::null()).spawn().unwrap();
    wait_for("the staging", || (operator.status().unwrap()["staged"]["revision"] == 2).then_some(()));
    command.kill().unwrap();
    command.wait().unwrap();

    cluster.edit("reach.dl", TWO_HOPS, "");
    refused(&mut cluster.command(&["apply", "network.toml"]), "another network is being applied");
    cluster.edit("reach.dl", "edge(t, a, b).\n", &format!("edge(t, a, b).\n{TWO_HOPS}"));
    cluster.signal(&["query-operator-0", "query-operator-1"], Signal::CONT);
    assert_eq!(apply(&cluster).0, 2);
}

#[test]
fn quotas_change_at_every_gateway_and_for_clients_that_are_connected() {
    let cluster = Cluster::start();
    let tenant = cluster.client("tenant:acme", &GATEWAYS[1..]);
    tenant.add_query("far", &rules("far")).unwrap();
    let mut watch = tenant.watch(&["far"], Start::Snapshot(Default::default()));
    watch.next_event().unwrap();

    append(&cluster, "network.toml", "[quotas.acme]\nqueries = 1\nstreams = 1");
    apply(&cluster);
    assert_eq!(code(tenant.add_query("torn", &rules("torn"))), ErrorCode::TooManyQueries);
    assert_eq!(
        code(tenant.watch(&["far"], Start::Snapshot(Default::default())).next_event()),
        ErrorCode::TooManyStreams
    );
    change(&cluster, &["rollback"]);
    tenant.add_query("torn", &rules("torn")).unwrap();
}
