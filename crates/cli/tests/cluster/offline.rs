//! The commands that evaluate a whole network without a cluster.

use std::fs;

use crate::harness::{Cluster, printed, refused};

const NETWORK: &str = r#"
    sources.eu = { schema = "region.dl", keys.placed = ["vm"] }
    sources.us = { schema = "region.dl" }
    programs.sizes = { rules = "sizes.dl", inputs.placed = ["*.placed"] }
    views.placed = { from = ["eu.placed", "us.placed"], tenant_column = "tenant" }
    views.size = { from = ["sizes.size"] }"#;
const REGION: &str = ".decl placed(tenant: symbol, vm: symbol, rack: number)";
const SIZES: &str = ".input placed .decl size(rack: number, n: number) .output size
                     size(rack, n) :- placed(_, _, rack), n = count : { placed(_, _, rack) }.";

fn prepare(files: &[(&str, &str)]) -> Cluster {
    let cluster = Cluster::prepare();
    let sizes = format!("{REGION} {SIZES}");
    for (name, text) in [("network.toml", NETWORK), ("region.dl", REGION), ("sizes.dl", &sizes)].iter().chain(files) {
        fs::write(cluster.path(name), text).unwrap();
    }
    cluster
}

/// What `test` prints of a file that fails.
fn failures(script: &str) -> String {
    let query = ".decl a(n: number) .output a a(n) :- size(_, n).";
    let output = prepare(&[("a.test", script), ("q.dl", query)]).command(&["test"]).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

#[test]
fn eval_writes_each_view_of_a_network_as_a_set() {
    let cluster = prepare(&[("eu.placed.facts", "b\tvm2\t1\na\tvm1\t1\n"), ("us.placed.facts", "a\tvm1\t1\n")]);
    let eval = || cluster.command(&["eval", "network.toml", "-D", "out"]);
    printed(&mut eval());
    assert_eq!(fs::read_to_string(cluster.path("out/placed.csv")).unwrap(), "a\tvm1\t1\nb\tvm2\t1\n");
    assert_eq!(fs::read_to_string(cluster.path("out/size.csv")).unwrap(), "1\t2\n");

    fs::rename(cluster.path("us.placed.facts"), cluster.path("us.plcaed.facts")).unwrap();
    let warning = String::from_utf8(eval().output().unwrap().stderr).unwrap();
    assert!(warning.contains("us.plcaed.facts is not read") && warning.contains("did you mean `placed`?"), "{warning}");
    fs::write(cluster.path("eu.placed.facts"), "a\tvm1\t1\na\tvm1\t2\n").unwrap();
    refused(&mut eval(), "two rows have the key");
}

#[test]
fn the_example_passes_its_cases() {
    let network = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/cloud/network.toml");
    assert!(printed(&mut Cluster::prepare().command(&["test", network])).ends_with("3 cases passed\n"));
}

#[test]
fn the_sources_of_a_case_change_as_those_of_a_cluster_do() {
    let script = "load .
case an insert replaces the row with its key
+ eu.placed(a, vm1, 7)
expect placed
    placed(a, vm1, 7)
    placed(b, vm2, 1)
case each case starts afresh, and a tenant sees its own rows
expect placed as a
    placed(a, vm1, 1)
case a log is replayed
write eu log.json
expect sizes.size
    size(3, 1)";
    let log = r#"{"position": 1, "clear": ["placed"], "insert": {"placed": [["c", "vm3", 3], ["c", "vm4", 4]]}}
                 {"position": 2, "delete": {"placed": [[null, "vm4", null], [null, "vm3", 9]]}}"#;
    let cluster = prepare(&[("a.test", script), ("log.json", log), ("eu.placed.facts", "a\tvm1\t1\nb\tvm2\t1\n")]);
    assert!(printed(&mut cluster.command(&["test"])).ends_with("3 cases passed\n"));
    assert_eq!(printed(&mut cluster.command(&["test", "--case", "log"])), "ok      a log is replayed\n1 case passed\n");
    refused(&mut cluster.command(&["test", "--case", "nothing"]), "no case was found");
}

#[test]
fn a_failed_case_shows_the_difference_and_the_others_still_run() {
    let printed = failures("case wrong\n+ us.placed(a, vm1, 1)\nexpect q.dl\n  a(2)\ncase right\nexpect size\n");
    let difference = "| ^^^^^^^^^^^\nmissing     a(2)\nunexpected  a(1)\n";
    for expected in ["FAILED  wrong", "a.test:3:1", difference, "ok      right", "1 of 2 cases failed"] {
        assert!(printed.contains(expected), "{expected} is not in {printed}");
    }
}

#[test]
fn a_mistake_in_a_case_is_named_with_its_line() {
    for (line, expected) in [
        ("+ eu.placed(a, vm1, one)", "is no row of placed(tenant: symbol, vm: symbol, rack: number)"),
        ("+ ue.placed(a, vm1, 1)", "there is no source `ue`"),
        ("expect sise", "did you mean `size`?"),
        ("expect size as a", "only the operator may read `size`"),
        ("expect sizes.placed", "`sizes` has no output `placed`"),
        ("  size(1, 1)", "only the rows below an `expect` are indented"),
        ("write eu lost.json", "cannot read ./lost.json"),
        ("assert size", "a line begins with"),
    ] {
        let printed = failures(&format!("case mistaken\n{line}\n"));
        assert!(printed.contains(expected) && printed.contains("a.test:2:"), "{printed}");
    }
    assert!(failures("case a tenant\nexpect q.dl as a\n").contains("q.dl:1:"));
}
