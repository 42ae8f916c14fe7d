//! A program that outgrows its memory fails, all else goes on, and its subscribers cross the gap with one merged diff.

use std::collections::BTreeSet;

use cutwater_api::status::{Health, ProgramFailure, Status};
use cutwater_client::{Client, Event, EventKind, Positions, Start, Watch};
use rustix::process::Signal;

use crate::{
    harness::{Cluster, printed, refused, wait_for},
    model::GATEWAYS,
    revisions::apply,
};

const QUERIES: [&str; 2] = ["edges", "seen"];
const CYCLE: &str = "edge(b, a)";

/// A cluster with the path from `root` to `b`, and a tenant that has a query over each view.
fn start(flags: &[&str]) -> (Cluster, Client) {
    let mut cluster = Cluster::prepare_for("runaway");
    cluster.up(flags);
    let tenant = cluster.client("tenant:acme", &GATEWAYS);
    tenant.add_query("seen", ".decl q(a: symbol) .output q q(a) :- seen(a).").unwrap();
    tenant.add_query("edges", ".decl q(b: symbol) .output q q(b) :- edges(_, b).").unwrap();
    write(&cluster, &["-i", "edge(root, a)", "-i", "edge(a, b)"]);
    (cluster, tenant)
}

fn write(cluster: &Cluster, changes: &[&str]) -> Positions {
    let written = printed(cluster.command(&["write", "cloud"]).args(changes));
    Positions::from([("cloud".into(), written.trim().strip_prefix("cloud:").unwrap().parse().unwrap())])
}

fn status(cluster: &Cluster) -> Status {
    serde_json::from_value(cluster.client("operator", &GATEWAYS).status().unwrap()).unwrap()
}

/// Closes the cycle, and waits for the failure.
fn fail(cluster: &Cluster) -> ProgramFailure {
    write(cluster, &["-i", CYCLE]);
    wait_for("the program to fail", || status(cluster).programs.swap_remove(0).failure)
}

/// A watch of both queries, and its snapshot.
fn subscribe(tenant: &Client) -> (Watch<'_>, Event) {
    let mut watch = tenant.watch(&QUERIES, Start::Snapshot(Positions::from([("cloud".into(), 1)])));
    let snapshot = watch.next_event().unwrap();
    (watch, snapshot)
}

fn next_diff(watch: &mut Watch) -> Event {
    std::iter::repeat_with(|| watch.next_event().unwrap()).find(|event| event.kind == EventKind::Diff).unwrap()
}

/// As `merged edges+a seen-b`.
fn described(diff: &Event) -> String {
    let mut rows = BTreeSet::new();
    for (query, change) in &diff.changes {
        for (sign, changed) in [('+', &change.insert), ('-', &change.delete)] {
            rows.extend(changed.iter().map(|row| format!("{query}{sign}{}", row[0].as_str().unwrap())));
        }
    }
    Vec::from_iter(diff.merged.then(|| "merged".to_owned()).into_iter().chain(rows)).join(" ")
}

#[test]
fn check_warns_of_the_recursion_and_takes_the_network() {
    let output = Cluster::prepare_for("runaway").command(&["check", "network.toml"]).output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(
        output.status.success() && said.starts_with("warning: nothing bounds `n` in the recursion of `hops`"),
        "{said}"
    );
}

#[test]
fn a_failure_is_named_and_holds_up_only_what_depends_on_it_for_longer_than_the_retention() {
    let (cluster, tenant) = start(&["--retention", "1s"]);
    let ((mut watch, _), processes) = (subscribe(&tenant), Vec::from_iter(cluster.nodes().iter().map(|node| node.pid)));
    let ProgramFailure { cut, relation, memory, .. } = fail(&cluster);
    assert_eq!((&*relation, memory), ("hops", 8 << 20));
    let said = printed(&mut cluster.command(&["status"]));
    assert!(said.contains(&format!("the program depth has failed at cut {cut}")), "{said}");
    assert!(
        said.contains("the view seen is held back by depth-0, depth-1") && !said.contains("the view edges"),
        "{said}"
    );

    let written = write(&cluster, &["-i", "edge(b, c)"]);
    let answer = tenant.answer("edges", &written).unwrap();
    assert_eq!(answer.rows.len(), 3);
    wait_for("the floor to pass that write", || (status(&cluster).floor > answer.cut_info.cut).then_some(()));

    write(&cluster, &["-d", CYCLE, "-d", "edge(a, b)", "-i", "edge(a, d)"]);
    assert_eq!(described(&next_diff(&mut watch)), "merged edges+c edges+d edges-b seen+d seen-b");
    write(&cluster, &["-i", "edge(d, e)"]);
    assert_eq!(described(&next_diff(&mut watch)), "edges+e seen+e");
    wait_for("all to be well", || {
        status(&cluster).nodes.iter().all(|node| node.health == Health::Healthy).then_some(())
    });
    assert_eq!(processes, Vec::from_iter(cluster.nodes().iter().map(|node| node.pid)));
}

#[test]
fn a_mended_rule_ends_the_gap_with_one_merged_diff_at_its_revision() {
    let (cluster, tenant) = start(&[]);
    let (mut watch, _) = subscribe(&tenant);
    fail(&cluster);
    write(&cluster, &["-i", "edge(b, c)"]);

    cluster.edit("depth.dl", "edge(a, b).", "edge(a, b), n < 10.");
    let (revision, cut) = apply(&cluster);
    let diff = next_diff(&mut watch);
    assert_eq!((diff.cut_info.revision, diff.cut_info.cut), (revision, cut));
    assert_eq!(described(&diff), "merged edges+c seen+c");
    assert!(status(&cluster).programs.iter().all(|program| program.failure.is_none()));
    refused(&mut cluster.command(&["rollback"]), "`depth` outgrew its memory");
}

#[test]
fn nothing_that_depends_on_a_failed_program_is_explained_or_shown_within_its_gap() {
    let (cluster, tenant) = start(&[]);
    let (mut watch, before) = subscribe(&tenant);
    fail(&cluster);
    let within = tenant.answer("edges", &write(&cluster, &["-i", "edge(b, c)"])).unwrap().cursor;
    write(&cluster, &["-d", CYCLE]);
    let after = next_diff(&mut watch);

    let why = |query, cursor: &str| cluster.command(&["why", query, "b", "--tenant", "acme", "--at", cursor]);
    for cursor in [&before.cursor, &after.cursor] {
        assert!(printed(&mut why("seen", cursor)).contains("depth.hops(b, 2)"));
    }
    assert!(printed(&mut why("edges", &within)).contains("cloud.edge(a, b)"));
    refused(&mut why("seen", &within), "has failed, and has no rows at this cut");
    refused(&mut cluster.command(&["show", "visible.seen", "--at", &within]), "has failed");
}

#[test]
fn a_copy_that_was_paused_throughout_and_a_replay_give_the_same_merged_diff() {
    let (cluster, tenant) = start(&[]);
    let (mut watch, snapshot) = subscribe(&tenant);
    cluster.signal(&["depth-1"], Signal::STOP);
    fail(&cluster);
    write(&cluster, &["-d", CYCLE, "-i", "edge(b, c)"]);
    let merged = next_diff(&mut watch);
    assert_eq!(described(&merged), "merged edges+c seen+c");

    cluster.signal(&["depth-1"], Signal::CONT);
    cluster.signal(&["depth-0"], Signal::STOP);
    let resumed = |gateway| {
        let client = cluster.client("tenant:acme", &[gateway]);
        next_diff(&mut client.watch(&QUERIES, Start::After(snapshot.cursor.clone())))
    };
    cluster.wipe(&["visible-0", "visible-1", "query-0-0", "query-0-1"]);
    assert_eq!(resumed(GATEWAYS[0]), merged);
    cluster.wipe(&["depth-0", "depth-1", "visible-0", "visible-1", "query-0-0", "query-0-1"]);
    assert_eq!(resumed(GATEWAYS[1]), merged);
}

#[test]
fn an_acknowledged_cursor_outlasts_a_long_failure_in_which_all_that_was_derived_is_lost() {
    let (cluster, tenant) = start(&["--retention", "3s"]);
    let (_, snapshot) = subscribe(&tenant);
    tenant.acknowledge(&QUERIES, &snapshot.cursor).unwrap();
    let failure = fail(&cluster);
    wait_for("the floor to pass the failure", || (status(&cluster).floor > failure.cut).then_some(()));
    cluster.wipe(&["depth-0", "depth-1", "visible-0", "visible-1", "query-0-0", "query-0-1"]);
    write(&cluster, &["-d", CYCLE, "-i", "edge(b, c)"]);
    let merged = next_diff(&mut tenant.watch(&QUERIES, Start::After(snapshot.cursor)));
    assert_eq!(described(&merged), "merged edges+c seen+c");
    let replayed = tenant.watch(&QUERIES, Start::Acked).next_event().unwrap();
    assert_eq!(replayed.kind, EventKind::Snapshot, "a reader that may be ahead of its cursor gets a merged diff");
}
