//! A document is parsed once, however many rows join it, and its members are found by their key (bugs 1049 and 1050).

use cutwater_datalog::{File, compile};
use cutwater_engine::DeltaRules;
use cutwater_plan::RelationId;

use super::*;

const ROWS: usize = 1000;

/// `link` has a tenant's documents. One has this many numbers, each in an object.
fn document(tenant: &str, members: usize) -> Changes {
    let items = Vec::from_iter((0..members).map(|n| format!(r#"{{"id":{n},"name":"machine-{n:030}"}}"#)));
    let (text, mut rows) = (format!(r#"{{"first":0,"items":[{}]}}"#, items.join(",")), ChangesBuilder::default());
    rows.push_values(Sign::Insert, [tenant.into(), text.as_str().into()]);
    rows.finish()
}

fn scores() -> Changes {
    changes((0..ROWS).map(|n| format!("+t,{n}")))
}

fn program(rule: &str) -> Plan {
    let inputs = ".decl link(a: symbol, b: symbol) .decl score(a: symbol, n: number) .input link, score";
    let text = format!("{inputs} .decl answer(n: number) .output answer {rule}");
    compile(&[File::new("p.dl", text)]).unwrap_or_else(|errors| panic!("{errors}"))
}

fn input(plan: &Plan, view: usize) -> RelationId {
    plan.inputs().find(|(_, input)| input.name == VIEWS[view].0).unwrap().0
}

/// All the work of some writes, in a program and in a query. Each must end with an answer for every score.
fn works(body: &str, writes: &[(usize, Changes)]) -> [u64; 2] {
    let rule = format!("answer(n) :- {body}.");
    let plan = program(&rule);
    let (mut program, mut tenant) = (DeltaRules::new(&plan), tenant_with(Budget::default(), "n: number", &rule));
    let mut answers = Vec::new();
    for (view, rows) in writes {
        tenant.change(*view, rows);
        answers = commit(&mut tenant);
        assert_eq!(step_of(&mut program, &vec![(input(&plan, *view), rows.clone())]), answers, "{body}");
    }
    assert_eq!(answers, [format!("0: {}", written(&changes((0..ROWS).map(|n| format!("+{n}")))))], "{body}");
    [program.work(), tenant.usage().work]
}

#[test]
fn a_join_with_a_document_costs_its_rows_and_the_document_and_not_their_product() {
    let (page, scores) = ((LINK, document("t", ROWS)), (SCORE, scores()));
    for body in [
        r#"link(t, d), score(t, m), n = m + json_number(d, "/first")"#,
        r#"score(t, m), link(t, d), n = m + json_number(d, "/first")"#,
        r#"link(t, d), score(t, n), json_number(d, cat("/items/", to_string(n), "/id")) = n"#,
        r#"link(t, d), i = json_each(d, "/items"), n = json_number(i, "/id"), score(t, n)"#,
        r#"score(t, n), n >= 0, link(t, d), n = json_number(json_each(d, "/items"), "/id")"#,
        r#"link(t, d), score(t, n), m = json_number(json_each(d, "/items"), "/id"), m - 1 < n, n < m + 1"#,
        r#"link(t, d), score(t, n), split(d, ",") = "{\"first\":0""#,
    ] {
        for writes in [[page.clone(), scores.clone()], [scores.clone(), page.clone()]] {
            let works = works(body, &writes);
            assert!(works.iter().all(|&work| work < 1000 * ROWS as u64), "{body}: {works:?}");
        }
    }
}

#[test]
fn a_document_that_no_row_leads_to_is_not_parsed() {
    let body = r#"score(t, m), link(t, d), n = max(m, json_number(d, "/first"))"#;
    let works_beside =
        |members| works(body, &[(LINK, document("t", 1)), (LINK, document("other", members)), (SCORE, scores())])[0];
    assert_eq!(works_beside(1), works_beside(ROWS));
}

#[test]
fn only_the_members_that_a_rule_reads_are_kept() {
    let bytes = |value: &str| {
        let plan = program(&format!("answer(n) :- link(t, d), score(t, m), n = {value}."));
        let mut program = DeltaRules::new(&plan);
        let rows = vec![(input(&plan, LINK), document("t", 10 * ROWS)), (input(&plan, SCORE), changes(["+t,1"]))];
        assert_eq!(step_of(&mut program, &rows), ["0: +1"]);
        program.profile().bytes()
    };
    let (parsing, not) = (bytes(r#"max(m, coalesce(json_number(d, "/none"), 0))"#), bytes("min(m, strlen(d))"));
    assert!(parsing < not + not / 10, "{parsing} against {not}");
}

#[test]
fn members_are_joined_with_the_rows_of_their_own_document() {
    let rule = r#"answer(n) :- link(t, d), n = json_number(json_each(d, "/items"), "/id"), score(t, n)."#;
    let mut tenant = tenant_with(Budget::default(), "n: number", rule);
    [document("t", 2), document("u", 4)].iter().for_each(|rows| tenant.change(LINK, rows));
    assert_eq!(write(&mut tenant, SCORE, ["+t,1", "+t,2", "+u,3"]), ["0: +1 +3"]);
    tenant.change(LINK, &document("t", 2).negated());
    assert_eq!(commit(&mut tenant), ["0: -1"]);
}
