//! An operator's query that is evaluated without some tenants has the same answer, less their rows.

use cutwater_datalog::{
    compile_query,
    query_tenancy::{columns, without},
    random::Case,
    reference::{Reference, Rows, owned},
};
use cutwater_plan::{Constant, clock};

use super::*;

#[test]
fn random_queries_lose_just_the_rows_of_those_tenants() {
    let (tenants, mut lost) = (["a".into(), "".into()], 0);
    for mut case in (0..3000).map(Case::without_errors) {
        let (inputs, answer) = (case.inputs.clone(), case.derived[0].name.clone());
        let view = |name: &str| inputs.iter().position(|input| input.name == name);
        let Ok(plan) = compile_query(&case.query(&answer), &|name| Some(&inputs[view(name)?].columns)) else {
            continue;
        };
        let first_symbol = |name: &str| {
            inputs[view(name).filter(|&it| it == 0)?].columns.iter().position(|it| it.kind == Type::Symbol)
        };
        let Ok(columns) = columns(&plan, &first_symbol) else { continue };
        let Some(&column) = plan.outputs().find_map(|(output, _)| columns.get(&output)) else { continue };
        let views = Vec::from_iter(plan.inputs().filter_map(|(_, input)| view(&input.name)));
        let (mut engine, reference) = (Tenant::new(Budget::default()), Reference::new(&[case.program()]).unwrap());
        engine.add(QueryId(0), &without(plan, &columns, &tenants), &views);
        for _ in 0..8 {
            for (name, sign, row) in case.batch() {
                let mut change = ChangesBuilder::default();
                change.push_values(sign, row.iter().map(Constant::value));
                engine.change(view(&name).unwrap(), &change.finish());
            }
            commit(&mut engine);
            let (theirs, others): (Rows, Rows) = (reference.evaluate(&case.rows).remove(&answer).unwrap().into_iter())
                .partition(|row| tenants.clone().map(Constant::Symbol).contains(&row[column]));
            assert_eq!(
                Rows::from_iter(engine.answer(QueryId(0)).iter().map(|(_, row)| owned(row))),
                others,
                "{case:?}"
            );
            lost += theirs.len();
        }
    }
    assert!(lost > 100, "only {lost} rows were left out");
}

#[test]
fn a_tenant_that_is_left_out_causes_no_error_and_no_work() {
    let cases = [
        ("answer(t, n * 2) :- score(t, n).", "+ada,2 +ada,4"),
        ("answer(t, n + m) :- score(t, n), score(t, m), n < m.", "+ada,3"),
        ("answer(t, s) :- score(t, _), s = sum n * n : { score(t, n), !step(n, _) }.", "+ada,5"),
        ("answer(t, i) :- score(t, n), i = range(0, n).", "+ada,0 +ada,1"),
        ("answer(t, n) :- score(t, n), n + 1 < now() - 7.", "+ada,1"),
        ("answer(t, n) :- score(t, n), !score(t, n + 1).", "+ada,2"),
        ("answer(t, c) :- score(t, m), c = count : { score(t, n), n < m }, c < 1.", "+ada,0"),
        (
            "answer(t, 9) :- score(t, _). answer(t, n + m) :- answer(t, n), score(t, m), 0 <= m. answer(t, a) <= answer(t, b) :- b <= a.",
            "+ada,9",
        ),
    ];
    for (rules, expected) in cases {
        let column = |kind| Column { name: "c".into(), kind };
        let (score, step) = ([Type::Symbol, Type::Number].map(column), [Type::Number; 2].map(column));
        let text = format!(".decl answer(t: symbol, n: number) .output answer {rules}");
        let views = [("score", &score), ("step", &step), (clock::NAME, &clock::COLUMNS)];
        let view = |name: &str| views.iter().position(|view| view.0 == name);
        let plan = compile_query(&text, &|name| Some(&views[view(name)?].1[..])).unwrap();
        let columns = columns(&plan, &|name| (name == "score").then_some(0)).expect(rules);
        let inputs = Vec::from_iter(plan.inputs().filter_map(|(_, input)| view(&input.name)));
        let mut engine = Tenant::new(Budget::default());
        engine.add(QueryId(0), &without(plan, &columns, &["big".into()]), &inputs);
        engine.change(2, &clock::rows(10));
        let outcomes = write(&mut engine, 0, ["+ada,1", "+ada,2", "+big,1", &format!("+big,{}", i64::MAX)]);
        assert_eq!(outcomes, [format!("0: {expected}")], "{rules}");
    }
}
