//! `apply` and `rollback` on a running cluster.

use std::{collections::BTreeSet, fs, process::Stdio};

use cutwater_api::{
    Apply, ErrorCode,
    status::{Health, Status},
};
use cutwater_client::{Client, Error, Event, EventKind, Start, Watch};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    harness::{Cluster, printed, refused, wait_for},
    model::{GATEWAYS, Model, rules},
    three_hosts::{ADDRESSES, client, start_hosts, under_load, up},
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

    cluster.edit("far.dl", "!edge(t, a, b)", "!edge(t, a, _)");
    refused(&mut cluster.command(&["apply", "network.toml", "--timeout", "0s"]), "did not catch up");
    cluster.edit("far.dl", "!edge(t, a, _)", "!edge(t, a, b)");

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
    refused(&mut cluster.command(&["rollback", "--break-queries"]), "`board.note` has 1 row");
    change(&cluster, &["rollback", "--break-queries", "--drop-facts"]);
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
fn a_rollback_that_loses_the_cluster_does_not_say_to_run_it_again() {
    let mut cluster = Cluster::start();
    cluster.edit("reach.dl", REACH, TWO_HOPS);
    apply(&cluster);
    let operator = cluster.client("operator", &GATEWAYS);
    cluster.signal(&["query-operator-0", "query-operator-1"], Signal::STOP);
    let rollback = cluster.command(&["rollback"]).stderr(Stdio::piped()).spawn().unwrap();
    wait_for("the staging", || (operator.status().unwrap()["staged"]["revision"] == 3).then_some(()));
    cluster.stop(Signal::KILL);
    let said = String::from_utf8(rollback.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("only if revision 2 is still in force") && !said.contains("run this again"), "{said}");
}

#[test]
fn quotas_change_at_every_gateway_and_for_clients_that_are_connected() {
    let cluster = Cluster::start();
    let tenant = cluster.pinned_client("tenant:acme", GATEWAYS[1]);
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

#[test]
fn a_network_that_does_not_check_is_refused_with_the_place_by_the_command_and_by_the_gateway() {
    let cluster = Cluster::start();
    let operator = cluster.client("operator", &GATEWAYS);
    cluster.edit("reach.dl", REACH, "reach(t, a, c) :- reach(t, a, b).");
    refused(&mut cluster.command(&["apply", "network.toml"]), "reach.dl:5");

    let mut text = operator.networks().unwrap().present;
    text.files.remove("far.dl");
    assert_eq!(code(operator.apply(&Apply { text, ..Apply::default() })), ErrorCode::BadNetwork);
    refused(&mut cluster.command(&["rollback"]), "only one network");
}

#[test]
fn an_acknowledged_cursor_and_a_paused_evaluator_outlast_the_revision_that_they_are_of() {
    let mut cluster = Cluster::prepare();
    cluster.up(&["--retention", "1s", "--shards", "1"]);
    let model = Model::new(&cluster);
    model.write(&[], &[(1, 2), (2, 3), (3, 4)]);
    let before = model.tenant.answer("far", &[("cloud".to_owned(), 1)].into()).unwrap();
    model.tenant.acknowledge(&["far"], &before.cursor).unwrap();

    cluster.signal(&["query-0-1"], Signal::STOP);
    cluster.edit("reach.dl", REACH, TWO_HOPS);
    apply(&cluster);
    wait_for("the old versions to go", || programs(&cluster).iter().all(|name| name.ends_with("-v1")).then_some(()));
    cluster.signal(&["query-0-1"], Signal::CONT);
    cluster.signal(&["query-0-0"], Signal::STOP);

    let merged = next_diff(&mut model.tenant.watch(&["far"], Start::After(before.cursor)));
    assert_eq!((merged.merged, merged.cut_info.revision), (true, 2));
    assert_eq!(json!(merged.changes), json!({"far": {"insert": [], "delete": [[1, 4]]}}));
}

#[test]
fn an_open_watch_follows_its_view_to_another_source_and_keeps_a_row_that_either_has() {
    let cluster = Cluster::start();
    let model = Model::new(&cluster);
    model.write(&[], &[(1, 2), (2, 3), (3, 4)]);
    let mut watch = model.tenant.watch(&["far"], Start::Snapshot([("cloud".to_owned(), 1)].into()));
    watch.next_event().unwrap();

    append(&cluster, "network.toml", "[sources.manual]\nschema = 'cloud.dl'");
    cluster.edit("network.toml", r#"["far.far"]"#, "['far.far', 'manual.edge']");
    apply(&cluster);
    let manual = json!({"insert": {"edge": [["acme", 1, 3], ["acme", 7, 8]]}});
    write(&cluster.client("source:manual", &GATEWAYS), "manual", manual).unwrap();
    let added = next_diff(&mut watch);
    assert_eq!(json!(added.cut_info.positions), json!({"cloud": 1, "manual": 1}));
    assert_eq!(json!(added.changes), json!({"far": {"insert": [[7, 8]], "delete": []}}));

    cluster.edit("network.toml", "'far.far', ", "");
    apply(&cluster);
    let mut deleted = next_diff(&mut watch).changes.remove("far").unwrap().delete;
    deleted.sort_by_key(|row| row[0].as_i64());
    assert_eq!(json!(deleted), json!([[1, 4], [2, 4]]));
}

#[test]
fn a_public_view_that_becomes_private_ends_its_queries_and_shows_new_ones_only_their_own_rows() {
    let mut cluster = Cluster::prepare();
    let far = "from = [\"far.far\"]\n";
    let [private, public] = ["tenant_column = \"tenant\"", "public = true"].map(|audience| format!("{far}{audience}"));
    cluster.edit("network.toml", &private, &public);
    cluster.up(&[]);
    let (model, written) = (Model::new(&cluster), [("cloud".to_owned(), 1)].into());
    model.write(&[], &[(1, 2), (2, 3)]);
    assert_eq!(model.tenant.answer("far", &written).unwrap().rows.len(), 2);

    cluster.edit("network.toml", &public, &private);
    refused(&mut cluster.command(&["apply", "network.toml"]), "`far` of acme");
    change(&cluster, &["apply", "network.toml", "--break-queries"]);
    assert_eq!(code(model.tenant.answer("far", &written)), ErrorCode::QueryFailed);
    model.tenant.add_query("own", &rules("far")).unwrap();
    assert_eq!(json!(model.tenant.answer("own", &written).unwrap().rows), json!([[1, 3]]));
}

#[test]
fn a_program_is_given_workers_and_has_them_taken_again_under_load() {
    let mut cluster = Cluster::prepare();
    cluster.up(&["--replicas", "1"]);
    let model = Model::new(&cluster);
    let mut subscriber = model.subscribe();
    cluster.edit("network.toml", "[programs.reach]", "[programs.reach]\nworkers = 3");
    under_load(&model, &mut subscriber, || _ = apply(&cluster));
    assert!(programs(&cluster).contains("reach-0-3of3-v1"));
    under_load(&model, &mut subscriber, || _ = change(&cluster, &["rollback"]));

    // The replaced workers serve a replay, though one of them has to derive its stream again.
    cluster.wipe(&["reach-0-2of3-v1", "far-0-v1"]);
    cluster.restart(&["query-0-0"]);
    model.churn(&mut fastrand::Rng::with_seed(1), 10);
    model.resume(&subscriber.events[..1]).catch_up();
}

#[test]
fn a_host_that_has_missed_revisions_starts_with_its_old_file_and_catches_up() {
    let [first, second, mut third] = start_hosts();
    let model = Model::with_clients(|subject| client(first.port, &ADDRESSES, "old", subject));
    let mut subscriber = model.subscribe();
    third.stop(Signal::KILL);
    for memory in ["1GiB", "2GiB"] {
        let (before, after) = ("[programs.reach]\n", format!("[programs.reach]\nmemory = '{memory}'\n"));
        first.edit("network.toml", before, &after);
        under_load(&model, &mut subscriber, || _ = apply(&first));
        first.edit("network.toml", &after, before);
    }

    up(&mut third, ADDRESSES[2], &["--secret-file", "old"]);
    let late = client(third.port, &ADDRESSES[2..], "old", "operator");
    wait_for("every node to be healthy in revision 3", || {
        let status: Status = serde_json::from_value(late.status().ok()?).unwrap();
        (status.revision == 3 && status.nodes.iter().all(|node| node.health == Health::Healthy)).then_some(())
    });
    drop(second);
    under_load(&model, &mut subscriber, || {});
}
