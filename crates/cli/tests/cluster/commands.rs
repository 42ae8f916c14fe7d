//! The commands, as a person would type them.

use std::fs;

use cutwater_api::programs::Profile;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    harness::{Cluster, printed, refused, wait_for},
    model::{GATEWAYS, rules},
};

#[test]
fn eval_reads_facts_and_names_each_bad_line() {
    let cluster = Cluster::prepare();
    let eval = || cluster.command(&["eval", "cloud.dl", "reach.dl", "-D", "out"]);
    refused(&mut eval(), "cannot read ./edge.facts");
    fs::write(cluster.path("edge.facts"), "a b\t10\t2\r\n\na b\t2\t-3\na b\t10\t2\n").unwrap();
    printed(&mut eval());
    assert_eq!(fs::read_to_string(cluster.path("out/reach.csv")).unwrap(), "a b\t2\t-3\na b\t10\t-3\na b\t10\t2\n");

    fs::write(cluster.path("edge.facts"), "a\t1\t2\na\t1\na\t1\tx\n").unwrap();
    for expected in ["expected 3 columns, found 2", "edge.facts:2:1", "edge.facts:3:5"] {
        refused(&mut eval(), expected);
    }
}

#[test]
fn eval_obeys_the_parameters_of_inputs_and_outputs() {
    let cluster = Cluster::prepare();
    let text = r#".decl e(a: symbol, n: number) .input e(filename="e.txt", delimiter=",", headers=true)
                  .output e(IO=stdout, delimiter=" | ", headers=true) .printsize e"#;
    fs::write(cluster.path("copy.dl"), text).unwrap();
    fs::write(cluster.path("e.txt"), "name,size\nx,1\ny,2\n").unwrap();
    assert_eq!(printed(&mut cluster.command(&["eval", "copy.dl"])), "a | n\nx | 1\ny | 2\ne\t2\n");
}

#[test]
fn a_tenant_gets_from_a_write_to_a_diff_by_commands_alone() {
    let cluster = Cluster::start();
    let run = |arguments: &[&str]| printed(cluster.command(arguments).env("CUTWATER_TENANT", "acme"));
    let json = |arguments: &[&str]| serde_json::from_str::<Value>(&run(arguments)).unwrap();

    fs::write(cluster.path("query.dl"), rules("far")).unwrap();
    assert_eq!(run(&["query", "add", "hops", "query.dl"]), "added hops\n");
    assert_eq!(run(&["query", "list"]), "NAME  RULES\nhops  answer(a, b) :- far(_, a, b).\n");
    assert_eq!(run(&["write", "cloud", "-i", "edge(acme, 1, 2)", "-i", "edge(acme, 2, 3)"]), "cloud:1\n");
    assert_eq!(run(&["answer", "hops", "--at-least", "cloud:1"]), "1   3\n");
    assert!(
        run(&["watch", "hops", "--at-least", "cloud:1", "--ack", "--count", "1"]).ends_with("cloud:1\n+ hops(1, 3)\n")
    );

    let transaction = json!({"delete": {"edge": [["acme", 2, 3]]}, "insert": {"edge": [["acme", 2, 4]]}});
    fs::write(cluster.path("more.jsonl"), transaction.to_string()).unwrap();
    assert_eq!(json(&["write", "cloud", "--file", "more.jsonl", "--json"])["position"], 2);
    let resume = ["watch", "hops", "--after", "acked", "--count", "1"];
    assert!(run(&resume).ends_with("cloud:2\n- hops(1, 3)\n+ hops(1, 4)\n"));
    assert_eq!(json(&[&resume[..], &["--json"]].concat())["changes"]["hops"]["insert"], json!([[1, 4]]));

    assert_eq!(run(&["query", "remove", "hops"]), "removed hops\n");
    assert_eq!(json(&["query", "list", "--json"]), json!([]));
    wait_for("a healthy cluster", || run(&["status"]).contains("14 of 14 nodes are healthy").then_some(()));
}

#[test]
fn a_profile_names_the_rules_by_their_lines_and_comes_from_whichever_copy_answers() {
    let cluster = Cluster::start();
    let run = |arguments: &[&str]| printed(&mut cluster.command(arguments));
    let profile = || serde_json::from_str::<Profile>(&run(&["profile", "reach", "--json"])).unwrap();
    run(&["write", "cloud", "-i", "edge(acme, 1, 2)", "-i", "edge(acme, 2, 3)"]);
    let is_whole = |profile: &Profile| profile.relations.iter().any(|it| it.name == "reach" && it.rows == 3);
    let first = wait_for("the rows", || Some(profile()).filter(is_whole));
    let text = fs::read_to_string(cluster.path("reach.dl")).unwrap();
    let recursion = first.rules.iter().max_by_key(|rule| rule.line).unwrap();
    assert!(recursion.cost.work > 0 && text.lines().nth(recursion.line - 1) == Some(&recursion.text));
    assert!(run(&["profile", "reach", "--for", "10ms"]).contains(&format!("reach.dl:{}", recursion.line)));

    cluster.signal(&["reach-0"], Signal::STOP);
    assert_eq!(profile().nodes, ["reach-1"]);
    cluster.signal(&["reach-0"], Signal::CONT);
    refused(&mut cluster.command(&["profile", "raech"]), "did you mean `reach`?");
    let token = run(&["token", "tenant:acme"]);
    refused(&mut cluster.command(&["profile", "reach", "--token", token.trim()]), "the operator's token");
}

#[test]
fn status_names_whoever_holds_the_floor_back_and_not_those_who_wait_for_them() {
    let mut cluster = Cluster::prepare();
    cluster.up(&["--retention", "2s"]);
    let operator = cluster.client("operator", &GATEWAYS);
    let floor = || operator.status().unwrap()["floor"].as_u64();
    let rises = || {
        let before = floor();
        let is_free = |status: Value| status["floor_held_back_by"] == json!([]) && status["floor"].as_u64() > before;
        wait_for("the floor to rise", || is_free(operator.status().unwrap()).then_some(()));
    };
    let says = |line: &str| printed(&mut cluster.command(&["status"])).lines().any(|said| said == line).then_some(());

    // One copy makes up for the other.
    cluster.signal(&["reach-0"], Signal::STOP);
    let is_silent = |node: &Value| node["health"] == "silent" && node["name"] == "reach-0";
    wait_for("its silence", || operator.status().unwrap()["nodes"].as_array()?.iter().any(is_silent).then_some(()));
    rises();

    cluster.signal(&["reach-1"], Signal::STOP);
    let is_late = |node: &Value| node["name"] == "far-0" && node["lag_ms"].as_u64() > Some(5000);
    wait_for("a long wait", || operator.status().unwrap()["nodes"].as_array()?.iter().any(is_late).then_some(()));
    wait_for("the program", || says("the floor is held back by reach-0 (silent), reach-1 (silent)"));
    cluster.signal(&["reach-0", "reach-1"], Signal::CONT);
    rises();

    // However fast these fail, the tenant always has more of them.
    let (tenant, mut names) = (cluster.client("tenant:mal", &GATEWAYS), 0..);
    wait_for("the tenant", || {
        let endless = ".decl answer(n: number) .output answer answer(n) :- n = range(0, 1 bshl 60), n % 2 = 2.";
        tenant.add_query(&format!("q{}", names.next()?), endless).unwrap();
        says("the floor is held back by query-0-0 (tenant mal), query-0-1 (tenant mal)")
    });
}

#[test]
fn a_cluster_on_this_machine_is_found_and_any_other_takes_a_token() {
    let cluster = Cluster::start();
    let url = cluster.node("gateway-1").url.unwrap();
    let list = |flags: &[&str]| {
        let mut command = cluster.command(&["query", "list", "--json"]);
        command.args(flags).env_remove("CUTWATER_DATA");
        command
    };
    // Other tests have clusters too, so the address has to say which one is meant.
    assert_eq!(printed(&mut list(&["--url", &url])), "[]\n");
    refused(&mut list(&["--url", "http://127.0.0.1:1"]), "give --token or --secret-file");

    let token = |ttl| printed(&mut cluster.command(&["token", "tenant:acme", "--ttl", ttl]));
    assert_eq!(printed(&mut list(&["--url", &url, "--token", &token("1h")])), "[]\n");
    refused(&mut list(&["--url", &url, "--token", &token("0s")]), "expired");
}

#[test]
fn bad_input_is_explained() {
    let mut cluster = Cluster::start();
    refused(&mut cluster.command(&["query", "add", "q", "--rules", &rules("fra")]), "answer(a, b) :- fra(_, a, b).");
    refused(&mut cluster.command(&["query", "add", "q", "lost.dl"]), "cannot read lost.dl");
    refused(&mut cluster.command(&["watch", "nothing"]), "nothing");
    refused(&mut cluster.command(&["write", "clod", "-i", "edge(acme, 1, 2)"]), "clod");
    refused(&mut cluster.command(&["write", "cloud", "-i", "edge(acme, 1)"]), "edge");
    refused(&mut cluster.command(&["write", "cloud", "--file", "far.dl"]), "stopped at transaction 1");
    refused(&mut cluster.command(&["status", "--data", "elsewhere"]), "no cluster has been started");
    cluster.stop(Signal::TERM);
    refused(&mut cluster.command(&["status"]), "is the cluster up?");
}

#[test]
fn a_watch_waits_for_its_positions_for_as_long_as_its_gateway_does() {
    let cluster = Cluster::start();
    let acme = cluster.pinned_client("tenant:acme", "gateway-0");
    acme.add_query("far", &rules("far")).unwrap();
    let acme = acme.with_timeout(std::time::Duration::ZERO);
    let never = cutwater_client::Start::Snapshot([("cloud".to_owned(), 1000)].into());
    let error = acme.watch(&["far"], never).next_event().unwrap_err();
    assert!(error.to_string().contains("`at_least` were not reached"), "{error}");
}
