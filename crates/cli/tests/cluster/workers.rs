//! Programs that have workers.

use cutwater_client::Positions;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    harness::{Cluster, printed, refused},
    model::{GATEWAYS, Model},
};

#[test]
fn diffs_stay_exact_while_each_copy_in_turn_loses_a_worker() {
    let mut cluster = Cluster::prepare();
    cluster.give_workers(&["reach"], 3);
    cluster.give_workers(&["far"], 2);
    cluster.up(&[]);
    let (model, mut random) = (Model::new(&cluster), fastrand::Rng::with_seed(1));
    let mut subscriber = model.subscribe();
    let mut churn = || {
        model.churn(&mut random, 20);
        subscriber.catch_up();
    };
    churn();
    for (lost, others) in [
        (["reach-0-2of3", "far-0-1of2"], ["reach-1-2of3", "far-1-1of2"]),
        (["reach-1-1of3", "far-1-1of2"], ["reach-0-1of3", "far-0-1of2"]),
    ] {
        cluster.restart(&lost[..1]);
        cluster.wipe(&lost[1..]);
        churn();
        // Only the workers that have started again can go on now.
        cluster.signal(&others, Signal::STOP);
        churn();
        cluster.signal(&others, Signal::CONT);
    }
}

#[test]
fn workers_keep_shortest_paths_and_longest_prefixes_and_can_be_looked_into() {
    let mut cluster = Cluster::prepare_for("routes");
    cluster.up(&[]);
    let operator = cluster.client("operator", &GATEWAYS);
    let query = ".decl answer(ip: symbol, cost: number) .output answer answer(ip, cost) :- sent(ip, _, cost).";
    operator.add_query("costs", query).unwrap();
    let print = |arguments: &[&str]| printed(&mut cluster.command(arguments));
    let sent_after = |change: Value| {
        let source = cluster.client("source:backbone", &GATEWAYS);
        let position =
            source.write("backbone", serde_json::from_value::<cutwater_client::Transaction>(change).unwrap()).unwrap();
        operator.answer("costs", &Positions::from([("backbone".to_owned(), position)])).unwrap();
        print(&["show", "routing.sent"])
    };
    let facts = json!({
        "link": [[0, 1, 1], [1, 2, 1], [2, 1, 1], [0, 2, 5]],
        "route": [["0.0.0.0/0", 0, 0], ["10.1.0.0/16", 16, 2], ["2001:db8::/32", 32, 1]],
        "host": [["10.1.2.3"], ["10.2.0.1"], ["2001:db8::7"]],
    });
    assert_eq!(sent_after(json!({"insert": facts})), "10.1.2.3\t2\t2\n10.2.0.1\t0\t0\n2001:db8::7\t1\t1\n");
    let detour = sent_after(json!({"delete": {"link": [[0, 1, 1]]}}));
    assert_eq!(detour, "10.1.2.3\t2\t5\n10.2.0.1\t0\t0\n2001:db8::7\t1\t6\n");

    assert_eq!(print(&["show", "routing.distance"]), "0\t0\n1\t6\n2\t5\n");
    let why = print(&["why", "costs", r#"["2001:db8::7", 6]"#]);
    assert!(why.contains("backbone.link(2, 1, 1)  written at backbone:1"), "{why}");
    // It would fit the memory of the three together, but an examiner is one process.
    refused(&mut cluster.command(&["show", "routing.square"]), "in one process");
    let profile = operator.profile("routing").unwrap();
    let distance = profile.relations.iter().find(|relation| relation.name == "distance").unwrap();
    assert!(profile.nodes.len() == 3 && distance.bytes > 0 && distance.cost.work > 0, "{profile:?}");

    // The cycle is cut off, and nothing counts to infinity.
    assert_eq!(sent_after(json!({"delete": {"link": [[0, 2, 5]]}})), "10.2.0.1\t0\t0\n");
}
