//! Why a row is absent, and what a view with `explain` shows a tenant.

use cutwater_client::{Client, ErrorCode, Step, StepKind, Why};
use serde_json::{Value, json};

use crate::{
    harness::{Cluster, printed, refused},
    inside::{refusal, row, write},
    model::{GATEWAYS, rules},
    revisions::apply,
};

const CLOSED: &str = "from = [\"far.far\"]";
const OPEN: &str = "from = [\"far.far\"]\nexplain = true";

/// The diamond, after some edits of its network file.
fn start(edits: &[(&str, &str)]) -> Cluster {
    let mut cluster = Cluster::prepare();
    edits.iter().for_each(|(old, new)| cluster.edit("network.toml", old, new));
    cluster.up(&[]);
    cluster.client("tenant:acme", &GATEWAYS).add_query("hops", &rules("far")).unwrap();
    cluster
}

fn absent(values: Value) -> Why {
    Why { absent: true, ..row(values) }
}

/// The likeliest cause, which is to be a missing fact: its row, and the transaction that deleted it.
#[track_caller]
fn first_cause(client: &Client, why: Why) -> (Value, Option<u64>) {
    let Step { row, kind, .. } = client.why("hops", &why).unwrap().nodes.remove(1);
    let StepKind::Missing { position, .. } = kind else { panic!("{kind:?} comes first") };
    (json!(row), position)
}

#[test]
fn the_command_draws_why_a_row_is_absent_and_names_the_transaction_that_deleted_its_fact() {
    let cluster = start(&[]);
    write(&cluster, json!({"insert": {"edge": [["acme", 1, 2], ["acme", 2, 3], ["globex", 2, 3]]}}));
    write(&cluster, json!({"delete": {"edge": [["acme", 2, 3]]}, "meta": {"ticket": 7}}));
    let why = |row: &str, flags: &[&str]| cluster.command(&[&["why", "hops", row, "--tenant", "acme"], flags].concat());
    let tree = printed(&mut why("1, 3", &["--absent"]));
    let without_cut = |line: &str| format!("{}\n", line.split_once(", cut ").map_or(line, |(before, _)| before));
    let expected = "\
no answer(1, 3)
└─ query:3  answer(a, b) :- far(_, a, b).
   └─ no far(_, 1, 3)
      └─ no far.far(acme, 1, 3)
         └─ far.dl:6  far(t, a, b) :- reach(t, a, b), !edge(t, a, b).
            └─ no reach.reach(acme, 1, 3)
               ├─ reach.dl:5  reach(t, a, c) :- reach(t, a, b), edge(t, b, c).
";
    let drawn = String::from_iter(tree.lines().skip(1).map(without_cut));
    assert!(drawn.starts_with(expected), "{tree}");
    assert!(drawn.contains("the likeliest causes:\n  missing cloud.edge(acme, 2, 3)  deleted at cloud:2\n"), "{tree}");
    assert!(tree.contains(r#"{"ticket":7}"#), "{tree}");

    assert!(printed(&mut why("1, 2", &["--absent"])).contains("blocked by far.edge(acme, 1, 2)"));
    assert!(printed(&mut why("_, 3", &["--absent"])).contains("missing cloud.edge(acme, 2, 3)  deleted at cloud:2"));
    refused(&mut why("_, 3", &[]), "without --absent");
    write(&cluster, json!({"insert": {"edge": [["acme", 2, 3]]}}));
    refused(&mut why("1, _", &["--absent"]), "has such a row");
}

#[test]
fn a_fact_that_was_cleared_or_replaced_by_its_key_is_named_too() {
    let keyed = ("schema = \"cloud.dl\"", "schema = \"cloud.dl\"\nkeys.edge = [\"tenant\", \"from\"]");
    let cluster = start(&[keyed, (CLOSED, OPEN)]);
    let acme = cluster.client("tenant:acme", &GATEWAYS);
    let chain = json!([["acme", 1, 2], ["acme", 2, 3], ["acme", 3, 4], ["acme", 4, 5]]);
    write(&cluster, json!({"insert": {"edge": chain}}));
    write(&cluster, json!({"insert": {"edge": [["acme", 4, 9]]}}));
    assert_eq!(first_cause(&acme, absent(json!([3, 5]))), (json!(["acme", 4, 5]), Some(2)));

    // Each reload clears the fact, and only the first finds it there.
    let reload = json!({"clear": ["edge"], "insert": {"edge": [["acme", 1, 2], ["acme", 3, 4], ["acme", 4, 9]]}});
    let cursor = write(&cluster, reload.clone());
    write(&cluster, reload);
    assert_eq!(first_cause(&acme, absent(json!([1, 3]))), (json!(["acme", 2, 3]), Some(3)));
    // What went later is not the cause.
    write(&cluster, json!({"delete": {"edge": [["acme", 1, 2]]}}));
    assert_eq!(first_cause(&acme, absent(json!([1, 3]))), (json!(["acme", 2, 3]), Some(3)));
    write(&cluster, json!({"insert": {"edge": chain}}));
    assert!(matches!(refusal(acme.why("hops", &absent(json!([1, 3])))), (409, ErrorCode::RowExists, _)));
    let earlier = Why { cursor: Some(cursor), ..absent(json!([1, 3])) };
    assert_eq!(first_cause(&acme, earlier), (json!(["acme", 2, 3]), Some(3)));
    assert_eq!(first_cause(&acme, absent(json!([7, 8]))).1, None);
}

#[test]
fn explain_opens_both_trees_to_a_tenant_for_its_own_rows_and_closes_them_at_once() {
    let cluster = start(&[(CLOSED, OPEN)]);
    let acme = cluster.client("tenant:acme", &GATEWAYS);
    let edges = json!([["acme", 1, 2], ["acme", 2, 3], ["globex", 1, 7771], ["globex", 7771, 4], ["globex", 3, 4]]);
    write(&cluster, json!({"insert": {"edge": edges}, "meta": {"by": "secret"}}));
    let cursor = Some(write(&cluster, json!({"delete": {"edge": [["globex", 3, 4]]}, "meta": {"by": "secret"}})));
    let of = |program: &str, relation: &str, why: Why| Why {
        program: Some(program.into()),
        relation: Some(relation.into()),
        cursor: cursor.clone(),
        ..why
    };
    let open = [
        (row(json!([1, 3])), "\"fact\""),
        (absent(json!([1, 4])), "\"missing\""),
        (absent(json!([null, 4])), "\"missing\""),
        (of("reach", "reach", row(json!(["acme", 1, 3]))), "\"fact\""),
        (of("reach", "edge", absent(json!([null, null, null]))), "\"no_other\""),
        (of("reach", "reach", absent(json!([null, null, 4]))), "\"missing\""),
    ];
    for (why, kind) in &open {
        let nodes = json!(acme.why("hops", why).unwrap().nodes);
        let rows = json!(Vec::from_iter(nodes.as_array().unwrap().iter().map(|node| &node["row"]))).to_string();
        let text = nodes.to_string();
        assert!(text.contains(kind) && !text.contains("secret") && !text.contains("globex"), "{text}");
        assert!(!rows.contains("7771") && !text.contains("\"position\":2"), "{text}");
    }

    // Another's row, a relation that is not behind the view, and one that does not exist are refused in the same words.
    let refusals = [
        of("reach", "reach", row(json!(["globex", 1, 4]))),
        of("reach", "edge", absent(json!(["globex", 9, 9]))),
        of("far", "torn", absent(json!(["acme", 1, 2]))),
        of("far", "none", absent(json!([]))),
        of("none", "edge", absent(json!([]))),
    ]
    .map(|why| refusal(acme.why("hops", &why)));
    assert!(refusals[0].0 == 403 && refusals.iter().all(|refusal| *refusal == refusals[0]), "{refusals:?}");
    let named = Why { relation: Some("far".into()), ..absent(json!(["globex", 1, 4])) };
    assert_eq!(acme.why("hops", &named).unwrap().nodes.len(), 1);

    cluster.edit("network.toml", OPEN, CLOSED);
    apply(&cluster);
    for (why, _) in open {
        let outcome = acme.why("hops", &Why { cursor: cursor.clone(), ..why.clone() });
        match why.program {
            Some(_) => assert_eq!(refusal(outcome), refusals[0]),
            None => assert!(outcome.unwrap().nodes.iter().all(|it| it.program.is_none() && it.kind.source().is_none())),
        }
    }
}

#[test]
fn a_relation_without_a_tenant_is_explained_only_if_it_is_public() {
    let mut cluster = Cluster::prepare();
    cluster.edit("network.toml", CLOSED, OPEN);
    cluster.edit("network.toml", "inputs.reach =", "inputs.placed = [\"cloud.placed\"]\ninputs.reach =");
    cluster.edit("cloud.dl", ".decl edge", ".decl placed(node: number, rack: number) .decl edge");
    cluster.edit("far.dl", ".input edge,", ".input placed, edge,");
    cluster.edit("far.dl", "reach(t, a, b), !edge(t, a, b)", "placed(a, b), edge(t, a, _)");
    refused(&mut cluster.command(&["check", "network.toml"]), "`cloud.placed` is read without a tenant");

    cluster.edit(
        "network.toml",
        "[views.far]",
        "[views.placed]\nfrom = [\"cloud.placed\"]\npublic = true\n[views.far]",
    );
    cluster.up(&[]);
    let acme = cluster.client("tenant:acme", &GATEWAYS);
    acme.add_query("hops", &rules("far")).unwrap();
    write(&cluster, json!({"insert": {"edge": [["acme", 1, 2]], "placed": [[1, 10]]}}));
    write(&cluster, json!({"delete": {"placed": [[1, 10]]}}));
    assert_eq!(first_cause(&acme, absent(json!([1, null]))), (json!([1, 10]), Some(2)));

    // What was deleted under an earlier revision may not have been public.
    cluster.edit("far.dl", "edge(t, a, _)", "edge(t, a, _), b != 0");
    apply(&cluster);
    assert_eq!(first_cause(&acme, absent(json!([1, null]))), (json!([1, null]), None));
}

#[test]
fn a_view_behind_which_tenants_mix_cannot_have_explain() {
    let cluster = Cluster::prepare();
    cluster.edit("network.toml", CLOSED, OPEN);
    cluster.edit("reach.dl", "edge(t, b, c)", "edge(_, b, c)");
    refused(&mut cluster.command(&["check", "network.toml"]), "`far` cannot have `explain = true`");
}
