//! Names that could mean two things: a relation and a built-in test, or a program and a source that has been removed.

use std::fs;

use cutwater_api::ErrorCode;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    harness::{Cluster, printed, refused},
    model::GATEWAYS,
    revisions::{append, apply, change, code, write},
};

const AMBIGUOUS: &str = "is a built-in test, and also the name of a relation";

/// Rules for `reach` by which tenant `own` has a row if the atom is a relation's, and `test` has one if it is a test.
fn rules_with(name: &str) -> String {
    format!(
        r#".decl {name}(a: symbol, b: symbol) {name}("x", "y").
        reach("own", 0, 0) :- {name}("x", "y"). reach("test", 0, 0) :- {name}("10.0.0.0/8", "10.0.0.0/8")."#
    )
}

#[test]
fn new_rules_may_not_use_a_name_that_is_both_a_test_and_a_relation() {
    let (running, mut cluster) = (Cluster::start(), Cluster::prepare());
    let rules = fs::read_to_string(cluster.path("reach.dl")).unwrap();
    for name in ["contains", "match", "cidr_contains"] {
        for cluster in [&running, &cluster] {
            fs::write(cluster.path("reach.dl"), rules.clone() + &rules_with(name)).unwrap();
        }
        refused(&mut cluster.command(&["check", "network.toml"]), AMBIGUOUS);
        refused(&mut cluster.command(&["eval", "reach.dl", "-F", ".", "-D", "."]), AMBIGUOUS);
        refused(&mut cluster.up_command(), AMBIGUOUS);
        refused(&mut running.command(&["apply", "network.toml"]), AMBIGUOUS);
        let query = format!(".decl reach(t: symbol, a: number, b: number) .output reach {}", rules_with(name));
        assert_eq!(code(running.client("tenant:acme", &GATEWAYS).add_query("q", &query)), ErrorCode::BadQuery);
    }
    fs::write(cluster.path("reach.dl"), rules).unwrap();
    cluster.edit("network.toml", "[views.torn]", "[views.match]");
    refused(&mut cluster.up_command(), "no query could read a view of that name");
    cluster.edit("network.toml", "[views.match]", "[views.torn]");
    cluster.up(&[]);
}

/// A stopped cluster, as the version of this format would have left it with those rules.
fn left_by(format: u32, name: &str) -> Cluster {
    let mut cluster = Cluster::start();
    cluster.stop(Signal::TERM);
    fs::remove_dir_all(cluster.path("data/nodes")).unwrap();
    fs::remove_file(cluster.path("data/catalog")).unwrap();
    append(&cluster, "reach.dl", &rules_with(name));
    let mut record: Value = serde_json::from_slice(&fs::read(cluster.path("data/cluster.json")).unwrap()).unwrap();
    record["format"] = format.into();
    record.as_object_mut().unwrap().remove("unplanned");
    record["definition"]["files"]["reach.dl"]["Ok"] = fs::read_to_string(cluster.path("reach.dl")).unwrap().into();
    fs::write(cluster.path("data/cluster.json"), record.to_string()).unwrap();
    cluster
}

#[test]
fn stored_rules_with_such_a_name_keep_their_meaning_or_are_refused() {
    for (format, name, meaning) in [(3, "cidr_contains", "own"), (3, "contains", "test"), (6, "match", "test")] {
        let mut cluster = left_by(format, name);
        cluster.up(&[]);
        assert_eq!(printed(&mut cluster.command(&["show", "reach.reach"])), format!("{meaning}\t0\t0\n"));
    }
    refused(&mut left_by(6, "cidr_contains").up_command(), "Start version 0.2.0 again");
}

#[test]
fn show_takes_a_program_before_a_removed_source_of_its_name() {
    let cluster = Cluster::start();
    append(&cluster, "network.toml", "[sources.later]\nschema = 'cloud.dl'");
    apply(&cluster);
    write(&cluster.client("source:later", &GATEWAYS), "later", json!({"insert": {"edge": [["old", 1, 2]]}})).unwrap();
    append(&cluster, "later.dl", ".decl edge(t: symbol, a: number, b: number) .output edge edge(\"new\", 3, 4).");
    cluster.edit("network.toml", "[sources.later]\nschema = 'cloud.dl'", "[programs.later]\nrules = 'later.dl'");
    change(&cluster, &["apply", "network.toml", "--drop-facts"]);
    assert_eq!(printed(&mut cluster.command(&["show", "later.edge"])), "new\t3\t4\n");
}
