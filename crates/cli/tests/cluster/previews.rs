//! `apply --preview`, held to the diffs that `apply` then gives.

use std::{collections::BTreeSet, fs};

use cutwater_client::{Positions, Start, Transaction};
use serde_json::{Value, json};

use crate::{
    harness::{Cluster, printed, refused},
    model::{GATEWAYS, rules},
    revisions::{REACH, TWO_HOPS, append, next_diff, programs},
};

const TENANTS: [Option<&str>; 4] = [None, Some("acme"), Some("globex"), Some("initech")];
/// A public view, and one whose two relations have rows in common.
const VIEWS: &str = "
    [views.everyone]
    from = ['reach.reach']
    public = true
    [views.both]
    from = ['reach.reach', 'far.far']
    tenant_column = 'tenant'
";

fn queries() -> [(&'static str, String); 5] {
    let query = |rule| format!(".decl answer(a: number, b: number) .output answer {rule}");
    [
        ("both", rules("both")),
        ("fanout", query("answer(a, n) :- both(_, a, _), n = count : { far(_, a, _) }.")),
        ("far", rules("far")),
        ("foreign", query("answer(a, b) :- everyone(_, a, b), !both(_, a, b).")),
        ("torn", rules("torn")),
    ]
}

fn subject(tenant: Option<&str>) -> String {
    tenant.map_or("operator".to_owned(), |name| format!("tenant:{name}"))
}

/// All tenants have all the queries, and the last has no rows. Also gives the positions that have the rows.
fn start() -> (Cluster, Positions) {
    let (mut cluster, mut random) = (Cluster::prepare(), fastrand::Rng::with_seed(1));
    append(&cluster, "network.toml", VIEWS);
    cluster.up(&[]);
    for client in TENANTS.map(|tenant| cluster.client(&subject(tenant), &GATEWAYS)) {
        queries().iter().for_each(|(name, text)| _ = client.add_query(name, text).unwrap());
    }
    let edges = Vec::from_iter((0..60).map(|at| json!([TENANTS[1 + at % 2], random.u8(..25), random.u8(..25)])));
    let transaction: Transaction = serde_json::from_value(json!({"insert": {"edge": edges}})).unwrap();
    let position = cluster.client("source:cloud", &GATEWAYS).write("cloud", transaction).unwrap();
    (cluster, [("cloud".to_owned(), position)].into())
}

/// The JSON, and what is for a person.
fn preview(cluster: &Cluster, command: &[&str]) -> (Value, String) {
    let output = cluster.command(command).arg("--preview").output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{said}");
    (serde_json::from_slice(&output.stdout).unwrap(), said)
}

#[test]
fn the_counts_are_those_of_the_diffs_that_apply_then_gives() {
    let (cluster, written) = start();
    let names = queries().map(|(name, _)| name);
    let clients = TENANTS.map(|tenant| cluster.client(&subject(tenant), &GATEWAYS));
    let mut watches = clients.each_ref().map(|client| client.watch(&names, Start::Snapshot(written.clone())));
    watches.iter_mut().for_each(|watch| drop(watch.next_event().unwrap()));
    let mut check = |command: &[&str]| {
        let before = programs(&cluster);
        let (previewed, said) = preview(&cluster, command);
        assert_eq!(programs(&cluster), before);
        let applied: Value = serde_json::from_str(&printed(&mut cluster.command(command))).unwrap();
        let mut counts = Vec::new();
        for (tenant, watch) in TENANTS.iter().zip(&mut watches) {
            let diff = next_diff(watch);
            assert_eq!(diff.cut_info.cut, applied["cut"], "the preview has changed an answer");
            counts.extend(diff.changes.iter().map(|(query, change)| {
                json!({"tenant": tenant, "query": query, "inserts": change.insert.len(), "deletes": change.delete.len()})
            }));
        }
        assert_eq!(previewed, json!({"cut": previewed["cut"], "queries": counts}));
        said
    };

    cluster.edit("reach.dl", REACH, TWO_HOPS);
    let said = check(&["apply", "network.toml"]);
    assert!(said.contains("it would build 2 programs: reach, far\nit would break no query"), "{said}");
    assert!(said.contains("of 4 tenants") && said.contains("\n    - foreign("), "{said}");
    check(&["rollback"]);

    // The views change their relations, one of which is of a new source, and no program changes.
    cluster.edit("reach.dl", TWO_HOPS, REACH);
    cluster.edit("network.toml", "from = ['reach.reach']", "from = ['cloud.edge', 'more.edge']");
    cluster.edit("network.toml", "['reach.reach', 'far.far']", "['far.far']");
    append(&cluster, "network.toml", "[sources.more]\nschema = 'cloud.dl'");
    assert!(check(&["apply", "network.toml"]).contains("it would rebuild no program"));

    let (unchanged, said) = preview(&cluster, &["apply", "network.toml"]);
    assert!(unchanged["queries"] == json!([]) && said.contains("it would change no answer"), "{said}");
}

#[test]
fn it_says_what_would_break_or_run_away_and_nothing_does() {
    let (cluster, written) = start();
    cluster.client("tenant:acme", &GATEWAYS).answer("far", &written).unwrap();
    let network = fs::read_to_string(cluster.path("network.toml")).unwrap();

    cluster.edit("network.toml", "[views.torn]", "[views.ripped]");
    cluster.edit("reach.dl", REACH, &format!("{REACH} reach(t, a, range(100, 5000)) :- edge(t, a, _)."));
    append(&cluster, "network.toml", "[quotas.globex]\nrows = 10000");
    let (previewed, said) = preview(&cluster, &["apply", "network.toml"]);
    let broken = previewed["broken"].as_array().unwrap();
    let (lacking, outgrowing): (Vec<_>, Vec<_>) = broken.iter().partition(|broken| broken["query"] == "torn");
    assert!(lacking.len() == 4 && said.contains("`torn` of acme: the view `torn` would be removed"), "{said}");
    assert_eq!(BTreeSet::from_iter(outgrowing.iter().map(|it| it["tenant"].as_str())), [Some("globex")].into());

    fs::write(cluster.path("network.toml"), network).unwrap();
    let preview = || cluster.command(&["apply", "network.toml", "--preview"]);
    append(&cluster, "far.dl", "far(t, a, b + 1) :- far(t, a, b).");
    cluster.edit("network.toml", "[programs.far]", "[programs.far]\nmemory = '8MiB'");
    refused(&mut preview(), "`far` would outgrow its memory of 8MiB");
    append(&cluster, "network.toml", "[sources.cloud.keys]\nedge = ['tenant']");
    refused(&mut preview(), "`cloud.edge` would have other keys");

    let tenant = cluster.client("tenant:globex", &GATEWAYS);
    assert!(queries().iter().all(|(name, _)| tenant.answer(name, &written).unwrap().cut_info.revision == 1));
    assert!(tenant.preview(&Default::default()).unwrap_err().to_string().contains("operator"));
}

#[test]
fn the_queries_that_would_not_change_count_towards_the_quota() {
    let mut cluster = Cluster::prepare();
    append(
        &cluster,
        "network.toml",
        "[views.edge]\nfrom = 'cloud.edge'\ntenant_column = 'tenant'\n[quotas.acme]\nrows = 1000",
    );
    cluster.up(&[]);
    let tenant = cluster.client("tenant:acme", &GATEWAYS);
    let large = ".decl answer(n: number) .output answer answer(range(0, 700)) :- edge(_, _, _).";
    tenant.add_query("large", large).unwrap();
    tenant.add_query("far", &rules("far")).unwrap();
    let edge = serde_json::from_value(json!({"insert": {"edge": [["acme", 1, 2]]}})).unwrap();
    let written =
        [("cloud".to_owned(), cluster.client("source:cloud", &GATEWAYS).write("cloud", edge).unwrap())].into();
    tenant.answer("far", &written).unwrap();

    append(&cluster, "far.dl", "far(\"acme\", 0, range(0, 500)).");
    let (previewed, said) = preview(&cluster, &["apply", "network.toml"]);
    assert_eq!(previewed["broken"][0]["query"], "far", "{said}");
    printed(&mut cluster.command(&["apply", "network.toml"]));
    assert!(tenant.answer("far", &written).is_err() && tenant.answer("large", &written).is_ok());
}

#[test]
fn a_query_that_is_beyond_a_lowered_quota_is_broken() {
    let mut cluster = Cluster::prepare();
    let views = "[views.edge]\nfrom = 'cloud.edge'\ntenant_column = 'tenant'";
    append(&cluster, "network.toml", &format!("{VIEWS}{views}\n[quotas.acme]\nrows = 1000"));
    cluster.up(&[]);
    let (tenant, source) = (cluster.client("tenant:acme", &GATEWAYS), cluster.client("source:cloud", &GATEWAYS));
    let large = ".decl answer(a: number, n: number) .output answer
        answer(a, range(0, 300)) :- edge(_, a, _), everyone(_, a, _).";
    tenant.add_query("large", large).unwrap();
    let answer_with = |from: i64| {
        let edge = serde_json::from_value(json!({"insert": {"edge": [["acme", from, 9]]}})).unwrap();
        tenant.answer("large", &[("cloud".to_owned(), source.write("cloud", edge).unwrap())].into())
    };
    answer_with(1).unwrap();

    cluster.edit("network.toml", "rows = 1000", "rows = 900");
    let (previewed, said) = preview(&cluster, &["apply", "network.toml"]);
    assert_eq!((&previewed["broken"][0], &previewed["queries"]), (&Value::Null, &json!([])), "{said}");
    cluster.edit("network.toml", "rows = 900", "rows = 100");
    let (previewed, said) = preview(&cluster, &["apply", "network.toml"]);
    assert_eq!(previewed["broken"][0]["query"], "large", "{said}");
    printed(&mut cluster.command(&["apply", "network.toml"]));
    assert!(answer_with(2).is_err());
}
