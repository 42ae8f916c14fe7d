//! The functors of real values in a program: what they give, what they count as malformed, and what they cost.

use cutwater_datalog::{File, compile, reference::Reference};
use cutwater_engine::{DeltaRules, Evaluator};
use cutwater_rows::{ChangesBuilder, Sign, Value};

struct Outcome {
    /// In order, with `|` between them.
    answers: String,
    malformed: u64,
    work: u64,
}

/// Runs `answer(x) :- doc(d), BODY.` on one document. The reference evaluator must agree, if that is short.
fn run(body: &str, document: &str) -> Outcome {
    let rules = format!(".decl doc, answer(x: symbol) .input doc .output answer answer(x) :- doc(d), {body}.");
    let files = [File::new("rules.dl", rules)];
    let plan = compile(&files).unwrap_or_else(|errors| panic!("{errors}"));
    let (mut program, mut rows) = (DeltaRules::new(&plan), ChangesBuilder::default());
    rows.push_values(Sign::Insert, [Value::from(document)]);
    let output = program.step(vec![vec![(plan.inputs().next().unwrap().0, rows.finish())]]).concat();
    let rows = output.iter().flat_map(|(_, rows)| rows.iter());
    let mut answers = Vec::from_iter(rows.flat_map(|(_, row)| row.values()).map(|value| value.to_string()));
    answers.sort();
    if document.len() < 1000 {
        let inputs = [("doc".into(), [vec![cutwater_plan::Constant::Symbol(document.into())]].into())].into();
        let expected = Reference::new(&files).unwrap().evaluate(&inputs).remove("answer").unwrap();
        assert_eq!(answers, Vec::from_iter(expected.iter().map(|row| row[0].value().to_string())), "{body}");
    }
    let malformed = program.profile().rules.values().map(|cost| cost.malformed).sum();
    Outcome { answers: answers.join("|"), malformed, work: program.work() }
}

#[track_caller]
fn check(document: &str, cases: &[(&str, &str, u64)]) {
    for &(body, answers, malformed) in cases {
        let outcome = run(body, document);
        assert_eq!((&*outcome.answers, outcome.malformed), (answers, malformed), "{body}");
    }
}

const GROUP: &str = r#"{"rules": [{"port": 22, "to": ["a", "b"]}, {"port": null, "to": ["b"]}, {"port": "x", "to": []}],
    "on": true, "a/b": {"~": "\u00e9\n", "n": 1.50e1}}"#;

#[test]
fn a_missing_member_has_no_value_and_only_a_malformed_one_is_counted() {
    check(
        GROUP,
        &[
            (r#"x = json_text(d, "/a~1b/~0")"#, "é\n", 0),
            (r#"x = json_text(d, "/on")"#, "true", 0),
            (r#"x = to_string(json_number(d, "/a~1b/n"))"#, "15", 0),
            (r#"x = json_value(d, "/a~1b")"#, r#"{"n":15,"~":"é\n"}"#, 0),
            (r#"x = json_value(d, "/rules/1/port")"#, "null", 0),
            (r#"x = json_text(d, "/rules/1/port")"#, "", 0),
            (r#"x = json_text(d, "/rules/01/port")"#, "", 0),
            (r#"x = json_text(d, "/on/off")"#, "", 0),
            (r#"x = json_text(d, "/rules/0/port")"#, "", 1),
            (r#"x = json_text(d, "on")"#, "", 1),
            (r#"x = json_text(cat(d, "}"), "/on")"#, "", 1),
            (r#"x = json_each(d, "/none")"#, "", 0),
            (r#"x = json_each(d, "/on")"#, "", 1),
            (r#"x = json_keys(d, "")"#, "a/b|on|rules", 0),
            (r#"x = to_string(json_number(json_each(d, "/rules"), "/port"))"#, "22", 1),
        ],
    );
}

#[test]
fn coalesce_gives_the_first_that_has_a_value() {
    check(
        GROUP,
        &[
            (r#"x = to_string(coalesce(json_number(json_each(d, "/rules"), "/port"), -1))"#, "-1|22", 1),
            (r#"x = coalesce(json_text(d, "/x"), json_text(d, "/on"), json_text(d, "/rules"))"#, "true", 0),
            (r#"x = coalesce(upper(coalesce(json_text(d, "/x"), json_text(d, "/y"))), "z")"#, "z", 0),
            (r#"x = coalesce(json_text(d, "/x"), json_text(d, "/y"))"#, "", 0),
            (r#"x = to_string(coalesce(strlen(d) ^ 99, 7))"#, "7", 1),
        ],
    );
}

#[test]
fn a_generator_is_negated_and_counted_as_a_range_is() {
    let peers = r#"json_text(json_each(json_each(d, "/rules"), "/to"), "")"#;
    check(
        GROUP,
        &[
            (&format!(r#"x = split("a,b,c", ","), x != {peers}"#), "c", 0),
            (&format!("x = to_string(count : {{ _p = {peers} }})"), "2", 0),
            (&format!(r#"x = to_string(count : {{ doc(d), "b" = {peers} }})"#), "1", 0),
        ],
    );
    check("a,,é,a", &[(r#"x = split(d, ",")"#, "|a|é", 0), (r#"x = split(d, "")"#, "", 1)]);
}

#[test]
fn a_relation_keeps_the_name_of_a_new_test_or_functor() {
    let own = r#"x = "a", starts_with(x, d), lower(d) . .decl starts_with(a: symbol, b: symbol) .decl lower(a: symbol)
        starts_with("a", "B"). lower("B")"#;
    check("B", &[(own, "a", 0), (r#"x = lower(d), starts_with(x, "b"), !starts_with(x, "ba")"#, "b", 0)]);
}

#[test]
fn the_work_of_reading_every_member_is_in_proportion_to_the_document() {
    for body in [r#"k = json_keys(d, ""), x = json_text(d, cat("/", k, "/v"))"#, r#"x = split(d, ",")"#] {
        let work = |members| {
            let members = Vec::from_iter((0..members).map(|n| format!(r#""k{n:05}":{{"v":"{n:05}"}}"#)));
            let outcome = run(body, &format!("{{{}}}", members.join(",")));
            assert_eq!(outcome.answers.split('|').count(), members.len());
            outcome.work
        };
        assert!(work(20_000) < 110 * work(200), "{body}");
    }
}

#[test]
fn a_rule_that_negates_or_counts_a_generator_keeps_tenants_apart() {
    use cutwater_plan::{preserved::Prefilters, tenancy};
    for condition in
        [r#""Name" != json_text(json_each(e, "/Tags"), "/Key")"#, r#"count : { _k = json_keys(e, "") } > 2"#]
    {
        let rules = format!(
            r#".decl doc, answer(t: symbol, d: symbol) .input doc .output answer
            answer(t, e) :- doc(t, d), e = json_each(d, ""), {condition}."#
        );
        let plan = compile(&[File::new("rules.dl", rules)]).unwrap();
        let known = plan.outputs().map(|(output, _)| (output, 0));
        let columns = tenancy::tenant_columns(&plan, known, Prefilters::Preserve).unwrap();
        assert!(tenancy::first_without_tenant(&plan, &columns, |_| true).is_none(), "{condition}");
    }
}
