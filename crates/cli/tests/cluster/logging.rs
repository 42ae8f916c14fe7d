//! What an operator finds in the log of a cluster.

use std::{fs, fs::File};

use cutwater_client::{Positions, Start};
use rustix::process::Signal;

use crate::{
    harness::{Cluster, wait_for},
    model::{GATEWAYS, Model},
};

/// Starts the cluster with its log in a new file, at the default level.
fn up(cluster: &mut Cluster, flags: &[&str]) {
    let file = File::create(cluster.path("up.log")).unwrap();
    cluster.run(cluster.up_command().arg("--shards=1").args(flags).env_remove("CUTWATER_LOG").stderr(file));
}

fn logged(cluster: &Cluster) -> String {
    fs::read_to_string(cluster.path("up.log")).unwrap()
}

#[test]
fn elections_changes_of_copy_and_the_fate_of_queries_each_leave_a_line_without_colours() {
    let mut cluster = Cluster::prepare();
    cluster.edit("network.toml", "[sources.cloud]", "[quotas.mal]\nrows = 10\n[sources.cloud]");
    up(&mut cluster, &[]);
    let expect = |words: &[&str]| {
        let has_all = |line: &str| words.iter().all(|word| line.contains(word));
        wait_for(&words.join(" "), || logged(&cluster).lines().any(has_all).then_some(()));
    };
    expect(&["is elected leader", "log=\"source-cloud\""]);

    let model = Model::new(&cluster);
    expect(&["a query is registered", "tenant=\"acme\" query=\"far\""]);
    model.tenant.answer("far", &Positions::new()).unwrap();
    model.tenant.remove_query("torn").unwrap();
    expect(&["a query is deleted", "tenant=\"acme\" query=\"torn\""]);
    let large = ".decl answer(n: number) .output answer answer(n) :- n = range(0, 100000).";
    cluster.client("tenant:mal", &GATEWAYS).add_query("large", large).unwrap();
    expect(&["gives up a query", "tenant=\"mal\""]);

    // Its readers may all have begun with the standby, if the first copy was late to start.
    cluster.signal(&["reach-1"], Signal::STOP);
    model.write(&[], &[(1, 2), (2, 3)]);
    model.tenant.answer("far", &Positions::new()).unwrap();
    cluster.signal(&["reach-1"], Signal::CONT);

    // With the standby paused, the watch's snapshot can only come from the first copy.
    let mut watch = model.tenant.watch(&["far"], Start::Snapshot(Positions::new()));
    cluster.signal(&["query-0-1"], Signal::STOP);
    watch.next_event().unwrap();
    cluster.signal(&["query-0-1"], Signal::CONT);

    cluster.signal(&["reach-0", "query-0-0"], Signal::STOP);
    expect(&["a reader changes copy", "from=\"reach-0\" to=\"reach-1\""]);
    expect(&["watches change copy", "from=\"query-0-0\" to=\"query-0-1\""]);
    cluster.signal(&["reach-0", "query-0-0"], Signal::CONT);
    assert!(!logged(&cluster).contains('\u{1b}'));
}

#[test]
fn no_node_ends_when_a_cluster_that_has_compacted_is_started_again() {
    let mut cluster = Cluster::prepare();
    up(&mut cluster, &["--retention", "1s"]);
    let (model, operator) = (Model::new(&cluster), cluster.client("operator", &GATEWAYS));
    // The registry's stream is then too large to be worth compacting, and so begins before the views' streams.
    let long = format!(".decl answer(n: number) .output answer answer(1). // {}", "x".repeat(20_000));
    model.tenant.add_query("long", &long).unwrap();
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..3 {
        for _ in 0..2 {
            model.churn(&mut random, 50);
            let cut = model.tenant.answer("far", &Positions::new()).unwrap().cut_info.cut;
            wait_for("the floor", || operator.status().unwrap()["floor"].as_u64().filter(|&floor| floor > cut));
        }
        cluster.stop(Signal::TERM);
        up(&mut cluster, &["--retention", "1s"]);
        model.tenant.answer("far", &Positions::new()).unwrap();
        assert!(!logged(&cluster).contains("ERROR"), "{}", logged(&cluster));
    }
}
