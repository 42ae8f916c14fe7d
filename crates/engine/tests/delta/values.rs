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
fn a_negated_generator_derives_nothing_where_it_meets_a_malformed_value() {
    let lacks = |generator: &str| format!(r#"x = "z", x != {generator}"#);
    check(
        GROUP,
        &[
            (&lacks(r#"json_keys(d, "/a~1b")"#), "z", 0),
            (&lacks(r#"json_keys(d, "/none")"#), "z", 0),
            (&lacks(r#"json_text(json_each(d, "/rules"), "/none")"#), "z", 0),
            (&lacks(r#"json_keys(d, "/rules")"#), "", 1),
            (&lacks(r#"json_text(json_each(d, "/rules"), "/port")"#), "", 1),
            (&lacks(r#"split(d, "")"#), "", 1),
            (&lacks("to_string(6 / range(0, 3))"), "", 1),
            (r#"x = "z", !match(split("a,(", ","), x)"#, "", 1),
        ],
    );
}

#[test]
fn a_generator_within_coalesce_is_passed_over_unless_it_is_empty() {
    let first = |pointer: &str| format!(r#"x = coalesce(trim(json_each(d, "{pointer}")), "z")"#);
    check(
        GROUP,
        &[
            (&first("/on"), "z", 1),
            (&first("/none"), "z", 0),
            (&first("/rules/2/to"), "", 0),
            (r#"x = coalesce(json_text(d, "/on"), json_each(d, "/on"))"#, "true", 0),
            (r#"x = coalesce(json_text(d, "/none"), json_keys(d, ""))"#, "a/b|on|rules", 0),
        ],
    );
}

#[test]
fn any_key_leads_to_its_value_and_one_that_lacks_its_escapes_is_counted() {
    check(
        r#"{"a/b": "1", "~": "2", "": "3", "c/d/e": {"f": "4"}}"#,
        &[
            (r#"k = json_keys(d, ""), k < "c", x = json_text(d, json_pointer(k))"#, "1|3", 0),
            (r#"x = json_text(d, json_pointer("~"))"#, "2", 0),
            (r#"x = json_text(d, cat(json_pointer("c/d/e"), "/f"))"#, "4", 0),
            (r#"x = json_text(d, "/a/b")"#, "", 1),
            (r#"x = json_text(d, "/c/d/e/f")"#, "", 1),
            (r#"x = json_text(d, "/a/c")"#, "", 0),
        ],
    );
}

#[test]
fn a_key_that_lacks_its_escapes_is_counted_whatever_keys_are_beside_it() {
    check(
        r#"{"a": {"b": {}}, "a/b": "1", "a/b!": "2", "a/c": "3", "a/c/": "4", "~/1/2/3/4/5/6/7/8/9": "5", "l": [{"a/b": "6"}]}"#,
        &[
            (r#"x = json_text(d, "/a/c")"#, "", 1),
            (r#"x = json_text(d, "/a/c/z/z")"#, "", 1),
            (r#"x = json_text(d, "/~0/1/2/3/4/5/6/7/8/9")"#, "", 1),
            (r#"x = json_text(d, "/l/0/a/b")"#, "", 1),
            (r#"x = json_text(d, "/a/b/c")"#, "", 0),
            (r#"x = json_text(d, "/a/c~1z")"#, "", 0),
            (r#"x = json_text(d, "/a/d")"#, "", 0),
            (r#"x = json_text(d, "/l/1/")"#, "", 0),
        ],
    );
}

#[test]
fn a_negation_derives_nothing_for_a_malformed_document_beside_an_empty_or_a_missing_array() {
    for (condition, answers) in [
        (r#"json_each(d, "/a") != json_each(d, "/b")"#, ""),
        (r#"json_each(d, "/b") != json_each(d, "/a")"#, ""),
        (r#""1" != cat(json_each(d, "/none"), json_each(d, "/b"))"#, ""),
        (r#"1 != strlen(cat("", json_each(d, "/a"), json_each(d, "/b")))"#, ""),
        (r#""1" != split(json_each(d, "/a"), json_each(d, "/b"))"#, ""),
        (r#"json_each(d, "/a") != cat(json_each(d, "/none"), json_each(d, "/c"))"#, "yes"),
    ] {
        assert_eq!(
            run(&format!(r#"x = "yes", {condition}"#), r#"{"a":[],"b":1,"c":[1]}"#).answers,
            answers,
            "{condition}"
        );
    }
}

#[test]
fn a_fallback_that_is_not_needed_runs_no_range_of_its_aggregate() {
    let document = format!(r#"{{"total":7,"n":100000,"padding":"{}"}}"#, "x".repeat(1000));
    for fallback in [
        "sum i : { i = range(0, n) }",
        "sum i * i : { i = range(0, n) }",
        "max i : { i = range(0, n) }",
        r#"count : { doc(d), _i = range(0, json_number(d, "/n")) }"#,
        "sum j : { doc(_), j = count : { _i = range(0, n) } }",
    ] {
        let work = |member| {
            let value = format!(r#"coalesce(json_number(d, "/{member}"), {fallback})"#);
            let outcome = run(&format!(r#"n = json_number(d, "/n"), x = to_string({value} + 1)"#), &document);
            assert_eq!(outcome.answers == "8", member == "total", "{fallback}");
            outcome.work
        };
        assert!(100 * work("total") < work("none"), "{fallback}: {} of {}", work("total"), work("none"));
    }
}

#[test]
fn only_a_rule_whose_answer_may_differ_from_that_of_format_12_says_so() {
    let has_changed = |body: &&str| {
        let rules = format!(".decl r(x: number, d: symbol) .input r .decl o() .output o o() :- r(x, d), {body}.");
        compile(&[File::new("rules.dl", rules)]).unwrap().changed_in_13
    };
    let changed = [
        r#""a" != json_keys(d, "")"#,
        "!r(range(0, 3) / x, _)",
        "1 = coalesce(x, range(0, 3))",
        "1 = coalesce(sum y : r(y, _), 0)",
        "1 = coalesce(x, min y : r(y, _))",
        r#"1 = sum strlen(json_each(d, "")) : r(_, d)"#,
    ];
    let same = [
        r#""a" = json_keys(d, "")"#,
        "x != range(0, 3), !r(range(0, x) / 2 + 1, _)",
        r#"e = json_each(d, ""), 1 = coalesce(json_number(e, ""), 1 / x, 0)"#,
        "1 = coalesce(1 / x, count : r(x, _))",
        "1 = coalesce(x / range(0, 3), 0)",
        r#"1 = sum range(0, 3) : { r(_, d), _e = json_each(d, "") }"#,
    ];
    assert_eq!(Vec::from_iter(changed.into_iter().chain(same).filter(has_changed)), changed);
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
    for condition in [
        r#""Name" != json_text(json_each(e, "/Tags"), "/Key")"#,
        r#"count : { _k = json_keys(e, "") } > 2"#,
        r#"!match(d, split(e, ","))"#,
        r#"!doc(t, to_string(strlen(e) / range(0, 3)))"#,
        r#"sum coalesce(strlen(json_each(e, "")), 0) : { doc(t, _) } > 2"#,
        r#"coalesce(sum strlen(f) * strlen(e) : { doc(t, f) }, 0) > 2"#,
        r#"coalesce(json_text(e, ""), min f : { doc(t, f) }) > "a""#,
    ] {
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

#[test]
fn a_query_may_have_as_many_generators_and_aggregates_as_its_literals_allow() {
    let columns = [cutwater_plan::Column { name: "d".into(), kind: cutwater_rows::Type::Symbol }];
    for (form, most) in [
        (r#""k@" != json_keys(d, "/Tags")"#, 31),
        (r#""k@" != json_text(json_each(d, "/Tags"), "/Key")"#, 31),
        ("@ < coalesce(sum strlen(e) * 2 : { r(e), e > d }, 0)", 31),
        (r#""k@" = coalesce(json_text(json_each(d, "/Tags"), "/Key"), "")"#, 63),
    ] {
        let conditions = Vec::from_iter((0..most).map(|at| form.replace('@', &at.to_string())));
        let text = format!(".decl a(d: symbol) .output a a(d) :- r(d), {}.", conditions.join(", "));
        assert_eq!(cutwater_datalog::compile_query(&text, &|_| Some(&columns[..])).err(), None);
    }
}
