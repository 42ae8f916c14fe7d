//! Looking inside a running cluster: `why`, `show`, and the list of all tenants' queries.

use std::{fs, process::Stdio, time::Duration};

use cutwater_client::{Client, Error, ErrorCode, Explanation, Positions, Start, StepKind, Transaction, Why};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    harness::{Cluster, printed, refused, wait_for},
    model::{GATEWAYS, rules},
    revisions::{REACH, TWO_HOPS, apply, next_diff},
};

/// Inserts or deletes edges, and gives the cursor of a cut that has them.
pub fn write(cluster: &Cluster, change: Value) -> String {
    let transaction: Transaction = serde_json::from_value(change).unwrap();
    let position = cluster.client("source:cloud", &GATEWAYS).write("cloud", transaction).unwrap();
    let at_least = Positions::from([("cloud".to_owned(), position)]);
    cluster.client("tenant:acme", &GATEWAYS).answer("hops", &at_least).unwrap().cursor
}

fn start(flags: &[&str], quotas: &str) -> Cluster {
    let mut cluster = Cluster::prepare();
    cluster.edit("network.toml", "[sources.cloud]", &format!("{quotas}\n[sources.cloud]"));
    cluster.up(flags);
    cluster.client("tenant:acme", &GATEWAYS).add_query("hops", &rules("far")).unwrap();
    cluster
}

pub fn row(row: Value) -> Why {
    Why { row: serde_json::from_value(row).unwrap(), ..Why::default() }
}

#[track_caller]
pub fn refusal(outcome: Result<Explanation, Error>) -> (u16, ErrorCode, String) {
    let Err(Error::Refused(problem)) = outcome else { panic!("{outcome:?} is no refusal") };
    (problem.status, problem.code, problem.detail)
}

#[test]
fn the_command_draws_a_shortest_derivation_down_to_the_transactions() {
    let cluster = start(&[], "");
    write(&cluster, json!({"insert": {"edge": [["acme", 1, 2], ["acme", 2, 3], ["acme", 3, 4]]}}));
    // A cycle, a shortcut, and another tenant's row where the negation looks.
    write(&cluster, json!({"insert": {"edge": [["acme", 4, 1], ["acme", 2, 4], ["globex", 1, 4]]}}));
    let tree = printed(&mut cluster.command(&["why", "hops", "1, 4", "--tenant", "acme"]));
    let expected = "\
answer(1, 4)
│  query:3  answer(a, b) :- far(_, a, b).
└─ far(acme, 1, 4)  a view
   └─ far.far(acme, 1, 4)
      │  far.dl:6  far(t, a, b) :- reach(t, a, b), !edge(t, a, b).
      ├─ reach.reach(acme, 1, 4)
      │  │  reach.dl:5  reach(t, a, c) :- reach(t, a, b), edge(t, b, c).
      │  ├─ reach.reach(acme, 1, 2)
      │  │  │  reach.dl:4  reach(t, a, b) :- edge(t, a, b).
      │  │  └─ cloud.edge(acme, 1, 2)  written at cloud:1
      │  └─ cloud.edge(acme, 2, 4)  written at cloud:2
      └─ no far.edge(acme, 1, 4)
";
    assert_eq!(tree.matches(", cut ").count(), 2, "each fact has its cut");
    let without_cut = |line: &str| format!("{}\n", line.split_once(", cut ").map_or(line, |(before, _)| before));
    let tree = String::from_iter(tree.lines().map(without_cut));
    assert_eq!(tree.split_once("cloud:2\n").unwrap().1, expected);

    // Neither is missed: the examiner that is lost, nor the copy that it would rather read.
    cluster.restart(&["examiner-0"]);
    cluster.signal(&["reach-0", "far-1"], Signal::STOP);
    let json = printed(&mut cluster.command(&["why", "hops", "[1, 4]", "--tenant", "acme", "--json"]));
    let nodes = &serde_json::from_str::<Value>(&json).unwrap()["nodes"];
    assert_eq!(nodes[4], json!({"kind": "absent", "program": "far", "relation": "edge", "row": ["acme", 1, 4]}));
    let (cut, time) = (nodes[6]["cut"].as_u64().unwrap(), nodes[6]["time"].as_str().unwrap());
    let fact = json!({
        "kind": "fact", "relation": "edge", "row": ["acme", 2, 4], "source": "cloud", "position": 2, "cut": cut, "time": time,
    });
    assert_eq!(nodes[6], fact);
    cluster.signal(&["reach-0", "far-1"], Signal::CONT);
}

#[test]
fn a_deleted_row_is_explained_at_the_cursor_before_until_that_is_gone() {
    let cluster = start(&["--retention", "8s"], "");
    let (acme, operator) = (cluster.client("tenant:acme", &GATEWAYS), cluster.client("operator", &GATEWAYS));
    let before = write(&cluster, json!({"insert": {"edge": [["acme", 1, 2], ["acme", 2, 3], ["acme", 3, 4]]}}));
    write(&cluster, json!({"delete": {"edge": [["acme", 1, 2]]}}));
    let earlier = Why { cursor: Some(before.clone()), ..row(json!([1, 3])) };
    assert_eq!(acme.why("hops", &earlier).unwrap().cursor, before);
    assert!(matches!(refusal(acme.why("hops", &row(json!([1, 3])))), (404, ErrorCode::UnknownRow, _)));
    for misfit in [json!([1]), json!([1, "3"]), json!([1, null])] {
        assert!(matches!(refusal(acme.why("hops", &row(misfit))), (400, ErrorCode::BadRow, _)));
    }
    assert!(matches!(refusal(acme.why("hop", &row(json!([2, 4])))), (404, ErrorCode::UnknownQuery, _)));
    acme.add_query("younger", &rules("far")).unwrap();
    assert!(matches!(refusal(acme.why("younger", &earlier)), (410, ErrorCode::CursorGone, _)));

    let gone = wait_for("the floor to pass the cursor", || acme.why("hops", &earlier).err());
    assert!(matches!(refusal(Err(gone)), (410, ErrorCode::CursorGone, _)));
    // Whether the log still has the transaction depends on when it was compacted.
    let nodes = operator.why("hops", &Why { tenant: Some("acme".into()), ..row(json!([2, 4])) }).unwrap().nodes;
    assert!(matches!(nodes.last().unwrap().kind, StepKind::Fact { position: None | Some(1), .. }));
}

/// The revision of an explanation, and whether it quotes a rule.
fn quotes(operator: &Client, why: Why, rule: &str) -> Result<(u64, bool), Error> {
    let Explanation { cut_info, nodes, .. } = operator.why("hops", &Why { tenant: Some("acme".into()), ..why })?;
    let is_it = |kind: &StepKind| matches!(kind, StepKind::Rule { text, .. } if text == rule);
    Ok((cut_info.revision, nodes.iter().any(|node| is_it(&node.kind))))
}

#[test]
fn an_explanation_has_the_rules_of_its_cuts_revision() {
    let cluster = start(&[], "");
    let operator = cluster.client("operator", &GATEWAYS);
    let before = write(&cluster, json!({"insert": {"edge": [["acme", 1, 2], ["acme", 2, 3], ["acme", 3, 4]]}}));
    cluster.edit("reach.dl", REACH, TWO_HOPS);
    apply(&cluster);
    assert_eq!(quotes(&operator, row(json!([1, 3])), TWO_HOPS).unwrap(), (2, true));
    assert!(quotes(&operator, row(json!([1, 4])), REACH).is_err());
    let earlier = Why { cursor: Some(before.clone()), ..row(json!([1, 4])) };
    assert_eq!(quotes(&operator, earlier, REACH).unwrap(), (1, true));
    let count = |cursor| operator.relation_rows("far", "far", cursor).unwrap().rows.len();
    assert_eq!([Some(&*before), None].map(count), [3, 2]);
}

#[test]
fn a_gateway_that_has_missed_a_commit_explains_nothing_by_the_old_rules() {
    const WAITED_FOR: [&str; 2] = ["query-operator-0", "query-operator-1"];
    let cluster = start(&[], "");
    let (acme, operator) = (cluster.pinned_client("tenant:acme", GATEWAYS[0]), cluster.client("operator", &GATEWAYS));
    let before = write(&cluster, json!({"insert": {"edge": [["acme", 1, 2], ["acme", 2, 3], ["acme", 3, 4]]}}));
    let mut watch = acme.watch(&["hops"], Start::After(before));

    // Nodes get the catalog from `up`, which is stopped between the staging and the commit.
    cluster.signal(&WAITED_FOR, Signal::STOP);
    cluster.edit("reach.dl", REACH, TWO_HOPS);
    let mut command =
        cluster.command(&["apply", "network.toml"]).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    wait_for("the new programs", || (operator.status().unwrap()["staged"]["caught_up"] == 2).then_some(()));
    cluster.signal_up(Signal::STOP);
    cluster.signal(&WAITED_FOR, Signal::CONT);
    let cursor = Some(next_diff(&mut watch).cursor);
    let ask = |client: &Client| quotes(client, Why { cursor: cursor.clone(), ..row(json!([1, 3])) }, TWO_HOPS);
    // The watch has told its own gateway the cut's revision.
    let meanwhile = ask(&cluster.pinned_client("operator", GATEWAYS[1]).with_timeout(Duration::ZERO));
    cluster.signal_up(Signal::CONT);
    assert!(matches!(meanwhile, Err(Error::Unavailable { .. })), "{meanwhile:?}");
    assert_eq!(ask(&operator).unwrap(), (2, true));
    command.wait().unwrap();
}

#[test]
fn a_gateway_that_has_missed_a_revision_does_not_call_a_request_wrong() {
    const WAITED_FOR: [&str; 2] = ["query-operator-0", "query-operator-1"];
    let cluster = start(&[], "");
    let (acme, operator) = (cluster.client("tenant:acme", &GATEWAYS), cluster.client("operator", &GATEWAYS));
    let before = write(&cluster, json!({"insert": {"edge": [["acme", 1, 2], ["acme", 2, 3], ["acme", 3, 4]]}}));
    let first = cluster.pinned_client("tenant:acme", GATEWAYS[0]);
    let mut watch = first.watch(&["hops"], Start::After(before));
    cluster.signal(&WAITED_FOR, Signal::STOP);
    cluster.edit("reach.dl", REACH, TWO_HOPS);
    cluster.edit(
        "network.toml",
        "[sources.cloud]",
        "[views.fresh]\nfrom = 'cloud.edge'\npublic = true\n[sources.cloud]",
    );
    let mut command =
        cluster.command(&["apply", "network.toml"]).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    wait_for("the new programs", || (operator.status().unwrap()["staged"]["caught_up"] == 2).then_some(()));
    cluster.signal_up(Signal::STOP);
    cluster.signal(&WAITED_FOR, Signal::CONT);
    next_diff(&mut watch);

    let text = ".decl answer(a: number) .output answer answer(a) :- fresh(_, a, _).";
    let lister = cluster.pinned_client("operator", GATEWAYS[1]).with_timeout(Duration::ZERO);
    let listing = std::thread::spawn(move || lister.relations("cloud"));
    let meanwhile =
        cluster.pinned_client("tenant:acme", GATEWAYS[1]).with_timeout(Duration::ZERO).add_query("fresh", text);
    let listed = listing.join().unwrap();
    cluster.signal_up(Signal::CONT);
    assert!(matches!(listed, Err(Error::Unavailable { .. })), "{listed:?}");
    assert!(matches!(meanwhile, Err(Error::Unavailable { .. })), "{meanwhile:?}");
    acme.add_query("fresh", text).unwrap();
    command.wait().unwrap();
}

#[test]
fn a_long_derivation_is_cut_off_with_a_mark_and_goes_on_from_there() {
    const EDGES: usize = 700;
    let cluster = start(&[], "");
    // In so many transactions that finding them takes several windows of the log.
    let producer = cluster.client("source:cloud", &GATEWAYS).into_producer("cloud");
    let edge = |from: usize| serde_json::from_value(json!({"insert": {"edge": [["acme", from, from + 1]]}})).unwrap();
    Vec::from_iter((0..EDGES).map(|from| producer.send(edge(from)))).pop().unwrap().wait().unwrap();
    write(&cluster, json!({}));
    let operator = cluster.client("operator", &GATEWAYS);
    let mut open = vec![Why { tenant: Some("acme".into()), limit: Some(800), ..row(json!([0, EDGES])) }];
    let (mut positions, mut requests) = (Vec::new(), 0);
    while let Some(why) = open.pop() {
        let Explanation { cursor, nodes, .. } = operator.why("hops", &why).unwrap();
        requests += 1;
        for node in nodes {
            if let StepKind::Fact { position, .. } = node.kind {
                assert_eq!(position, node.row[2].as_u64());
                positions.extend(position);
            } else if matches!(node.kind, StepKind::Truncated { .. }) {
                let (cursor, relation) = (Some(cursor.clone()), Some(node.relation));
                open.push(Why { row: node.row, relation, program: node.program, cursor, ..why.clone() });
            }
        }
    }
    positions.sort_unstable();
    assert!(requests > 1 && positions.into_iter().eq(1..=EDGES as u64));

    let tree = printed(&mut cluster.command(&["why", "hops", "0, 100", "--tenant", "acme", "--limit", "80"]));
    assert!(tree.contains("see below") && tree.contains("cut off here") && tree.contains("--from reach."), "{tree}");
}

#[test]
fn no_explanation_gives_a_tenant_a_row_a_rule_or_a_name_that_is_not_its_own() {
    let cluster = start(&[], "[views.hidden]\nfrom = ['reach.reach']");
    let (acme, globex) = (cluster.client("tenant:acme", &GATEWAYS), cluster.client("tenant:globex", &GATEWAYS));
    globex.add_query("secret", &rules("far")).unwrap();
    let nosy = ".decl answer(n: number, top: number) .output answer
        answer(n, top) :- n = count : { far(_, _, _) }, top = max b : { far(_, _, b) }, !far(_, 7771, _).";
    acme.add_query("nosy", nosy).unwrap();
    let edges = json!([["acme", 1, 2], ["acme", 2, 3], ["globex", 7771, 7772], ["globex", 7772, 7773]]);
    write(&cluster, json!({"insert": {"edge": edges}}));

    // Its aggregates and negations are over its own rows, and the tree ends at them.
    let explanation = acme.why("nosy", &row(json!([1, 3]))).unwrap();
    let expected = json!([
        {"kind": "aggregate", "relation": "far", "row": [null, null, null], "text": "count : { far(_, _, _) }",
         "value": 1, "rows": [["acme", 1, 3]]},
        {"kind": "aggregate", "relation": "far", "row": [null, null, null], "text": "max b : { far(_, _, b) }",
         "value": 3, "premises": [4]},
        {"kind": "absent", "relation": "far", "row": [null, 7771, null]},
        {"kind": "view", "relation": "far", "row": ["acme", 1, 3]},
    ]);
    assert_eq!(json!(explanation.nodes[1..]), expected);

    // Another's row, query or view is refused in the very words in which one that does not exist is.
    let at = |why| Why { cursor: Some(explanation.cursor.clone()), ..why };
    let of = |relation: &str, values| at(Why { relation: Some(relation.into()), ..row(values) });
    let said = |query: &str, why: Why| refusal(acme.why(query, &why)).2;
    assert_eq!(said("hops", at(row(json!([7771, 7773])))), said("hops", at(row(json!([8, 9])))));
    assert_eq!(said("hops", of("far", json!(["globex", 7771, 7773]))), said("hops", of("far", json!(["x", 8, 9]))));
    assert_eq!(said("secret", row(json!([7771, 7773]))).replace("secret", "none"), said("none", row(json!([8, 9]))));
    let unknown = |name: &str| said("hops", of(name, json!(["acme", 1, 2]))).replace(name, "NAME");
    assert!(["hidden", "reach", "edge"].iter().all(|name| unknown(name) == unknown("none")));

    let forbidden = |outcome| assert!(matches!(outcome, Err(Error::Refused(problem)) if problem.status == 403));
    forbidden(acme.why("secret", &Why { tenant: Some("globex".into()), ..row(json!([7771, 7773])) }).map(drop));
    forbidden(acme.why("hops", &Why { tenant: Some(String::new()), ..row(json!([1, 3])) }).map(drop));
    forbidden(acme.why("hops", &Why { program: Some("reach".into()), ..of("reach", json!(["acme", 1, 2])) }).map(drop));
    for other in [acme, cluster.client("source:cloud", &GATEWAYS), cluster.client("monitor", &GATEWAYS)] {
        forbidden(other.relation_rows("cloud", "edge", None).map(drop));
        forbidden(other.all_queries().map(drop));
    }
}

#[test]
fn an_explanation_is_held_to_its_tenants_quota() {
    let cluster = start(&[], "[quotas.small]\nwork = 20000");
    let text = ".decl answer(a: number) .output answer answer(b + 0) :- far(_, _, b).";
    let wide = |client: &Client| client.add_query("wide", text);
    let [small, acme] = ["tenant:small", "tenant:acme"].map(|subject| cluster.client(subject, &GATEWAYS));
    wide(&small).and(wide(&acme)).unwrap();
    // Each cut is well within the quota, and all of them together are not. The sum keeps the explanation from skipping rows.
    for from in 0..200 {
        write(&cluster, json!({"insert": {"edge": [["small", from, from + 1], ["acme", from, from + 1]]}}));
    }
    let (status, code, detail) = refusal(small.why("wide", &row(json!([200]))));
    assert!((status, code) == (429, ErrorCode::TooMuchWork) && detail.contains("`work`"), "{detail}");
    assert!(acme.why("wide", &row(json!([200]))).is_ok());
}

#[test]
fn what_show_prints_is_what_eval_and_write_read() {
    let mut cluster = Cluster::prepare();
    cluster.edit("reach.dl", ".output reach", ".output reach\n.decl spare(to: number)\nspare(b) :- reach(_, 1, b).");
    cluster.up(&[]);
    cluster.client("tenant:acme", &GATEWAYS).add_query("hops", &rules("far")).unwrap();
    let first = write(&cluster, json!({"insert": {"edge": [["acme", 2, 3], ["acme", 1, 2], ["a b", -1, 2]]}}));
    let show = |arguments: &[&str]| printed(cluster.command(&["show"]).args(arguments));
    assert_eq!(show(&["cloud.edge"]), "a b\t-1\t2\nacme\t1\t2\nacme\t2\t3\n");
    assert_eq!(show(&["far.edge"]), show(&["cloud.edge"]));
    assert_eq!(show(&["reach.spare"]), "2\n3\n");

    // More than one part of a document.
    let edges = Vec::from_iter((10..200).map(|from| json!(["acme", from, from + 1])));
    write(&cluster, json!({"insert": {"edge": edges}}));
    fs::write(cluster.path("cloud.edge.facts"), show(&["cloud.edge"])).unwrap();
    printed(&mut cluster.command(&["eval", "network.toml", "-D", "out"]));
    assert_eq!(fs::read_to_string(cluster.path("out/far.csv")).unwrap(), show(&["far.far"]));
    write(&cluster, json!({"clear": ["edge"]}));
    printed(&mut cluster.command(&["write", "cloud", "--file", "cloud.edge.facts"]));
    write(&cluster, json!({}));
    assert_eq!(show(&["cloud.edge"]), fs::read_to_string(cluster.path("cloud.edge.facts")).unwrap());
    assert_eq!(show(&["far.far", "--at", &first]), "acme\t1\t3\n");

    refused(&mut cluster.command(&["show", "reach.far"]), "it has edge, reach, spare");
    refused(&mut cluster.command(&["show", "clod.edge"]), "no source or program is called `clod`");
    write(&cluster, json!({"insert": {"edge": [["a\tb", 1, 2]]}}));
    refused(&mut cluster.command(&["show", "cloud.edge"]), "use --json");
}

#[test]
fn the_operator_lists_every_tenants_queries() {
    let cluster = start(&[], "");
    let long = format!("{}//{}", rules("far"), "x".repeat(60_000));
    let (operator, globex) = (cluster.client("operator", &GATEWAYS), cluster.client("tenant:globex", &GATEWAYS));
    operator.add_query("own", &rules("torn")).unwrap();
    (0..9).for_each(|number| _ = globex.add_query(&format!("q{number}"), &long).unwrap());
    let listed = Vec::from_iter(operator.all_queries().unwrap().into_iter().map(|query| (query.tenant, query.name)));
    let globex = (0..9).map(|number| (Some("globex".to_owned()), format!("q{number}")));
    assert!(
        listed.into_iter().eq([(None, "own".into()), (Some("acme".into()), "hops".into())].into_iter().chain(globex))
    );
    assert!(
        printed(&mut cluster.command(&["query", "list", "--all"])).contains("acme        hops  live   answer(a, b)")
    );
}

#[test]
fn whatever_an_explanation_would_hold_is_charged_to_its_tenants_memory_first() {
    let cluster = start(&[], "[quotas.small]\nmemory = '4MiB'");
    let small = cluster.client("tenant:small", &GATEWAYS);
    let edges = (0..2000).flat_map(|n| [json!(["small", 3 * n, 3 * n + 1]), json!(["small", 3 * n + 1, 3 * n + 2])]);
    write(&cluster, json!({"insert": {"edge": edges.collect::<Value>()}}));
    let list = |count, item: fn(usize) -> String| Vec::from_iter((0..count).map(item)).join(", ");
    let long = format!("s0 = \"x\", {}, s = s18", list(18, |n| format!("s{} = cat(s{n}, s{n})", n + 1)));
    let wide = format!(".decl wide({})", list(32, |n| format!("c{n}: symbol")));
    let copy = |n| format!(".decl c{n}(a: number, b: number) c{n}(a, b) :- far(_, a, b). goal() :- c{n}(_, _). ");
    let hungry = [
        ("copies", String::from_iter((0..400).map(copy))),
        ("step", format!("{wide} goal() :- {long}, !wide({}).", list(32, |_| "s".into()))),
        (
            "groups",
            format!("goal() :- {long}, far(_, a, _), n = count : {{ far(_, a, b), b > strlen(s) + a }}, n + a = 5997."),
        ),
    ];
    for (name, rules) in hungry {
        small
            .add_query(name, &format!(".decl answer(a: number) .output answer answer(1). .decl goal() {rules}"))
            .unwrap();
        let (status, _, detail) = refusal(small.why(name, &Why { relation: Some("goal".into()), ..row(json!([])) }));
        assert!(status == 429 && detail.contains("`memory`"), "{name}: {detail}");
    }
    small.add_query("plain", &rules("far")).unwrap();
    assert!(small.why("plain", &row(json!([0, 2]))).is_ok());
}
