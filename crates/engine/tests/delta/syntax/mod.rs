//! Random rules against a plain interpreter of their syntax. The reference evaluator starts from checked clauses, so it cannot
//! tell whether a generator, an aggregate or a parameter has kept its meaning in a `coalesce`, a negation or a target.

mod interpreter;
mod tree;

use std::collections::BTreeSet;

use cutwater_datalog::{
    File, compile, compile_query,
    provenance::{Allowance, Prover, Rules},
    reference::{Database, Reference, Rows, owned},
};
use cutwater_engine::DeltaRules;
use cutwater_plan::Constant;
use fastrand::Rng;

use self::{
    interpreter::Interpreter,
    tree::{Condition, Expression, LARGE, Writer},
};
use super::*;

const INPUTS: &str =
    ".decl item(t: symbol, x: number, d: symbol) .decl pair(t: symbol, a: number, b: number) .input item, pair";
const ANSWER: &str = ".decl answer(t: symbol, x: number, d: symbol, v: number) .output answer";
const DOCUMENTS: [&str; 9] = [
    r#"{"a":[1,1,2],"b":"a"}"#,
    r#"{"a":[{"a":2,"b":"a"},{"a":2,"b":"b"},{"a":2,"b":"a"},{}],"b":3}"#,
    r#"{"a":["a","b"],"b":[]}"#,
    r#"{"a":[[1,1],[1],"a"],"b":{"a":1}}"#,
    r#"{"a":{"b":1},"b":null}"#,
    r#"[{"a":[0,3]},{"b":"("}]"#,
    r#"{"a":[]}"#,
    "{}",
    r#"{"a":[1"#,
];

/// `answer(t, x, d, value) :- item(t, x, d), condition.`
struct Rule {
    condition: Option<Condition>,
    value: Expression,
    parameter: i64,
}

impl Rule {
    fn text(&self) -> String {
        let condition = self.condition.as_ref().map_or(String::new(), |it| format!(", {it}"));
        format!("{ANSWER}\nanswer(t, x, d, {}) :- item(t, x, d){condition}.", self.value)
    }

    /// The same with a constant for the parameter.
    fn closed_text(&self) -> String {
        let words = self.text();
        let words = words.split_inclusive(|it: char| !it.is_alphabetic());
        let is_parameter = |word: &str| word.len() == 2 && word.starts_with('p');
        words
            .map(|word| if is_parameter(word) { format!("{}{}", self.parameter, &word[1..]) } else { word.into() })
            .collect()
    }

    /// None if it takes the rules of errors to tell.
    fn answer(&self, inputs: &Database) -> Option<Rows> {
        let (mut interpreter, mut rows) = (Interpreter::default(), Rows::new());
        for item in &inputs["item"] {
            let pairs = inputs["pair"].iter().filter(|pair| pair[0] == item[0]);
            interpreter.pairs = pairs.map(|pair| [pair[1].clone(), pair[2].clone()]).collect();
            let variables = [("p", Constant::Number(self.parameter)), ("x", item[1].clone()), ("d", item[2].clone())];
            interpreter.variables = variables.map(|(name, value)| (name.into(), value)).into();
            if self.condition.as_ref().is_none_or(|condition| interpreter.holds(condition)) {
                let values = interpreter.ways(&self.value).into_iter().filter_map(|(_, outcome)| outcome.ok());
                rows.extend(values.map(|value| [&item[..], &[value]].concat()));
            }
        }
        (!interpreter.has_overflowed && !interpreter.is_unsure).then_some(rows)
    }
}

/// Inserts or deletes a few rows of each input.
fn change(inputs: &mut Database, rng: &mut Rng, has_large: bool) -> [Changes; 2] {
    ["item", "pair"].map(|name| {
        let rows = inputs.entry(name.into()).or_default();
        let mut toggled = Rows::from_iter(rows.iter().filter(|_| rng.u8(..3) == 0).cloned());
        for _ in 0..5 {
            let mut number = |large| Constant::Number(if large && rng.bool() { LARGE } else { rng.i64(0..4) });
            let (first, second) = (number(false), number(has_large));
            let mut symbol = |among: &[&str]| Constant::Symbol((*rng.choice(among).unwrap()).into());
            toggled.insert(vec![symbol(&["s", "t"]), first, if name == "item" { symbol(&DOCUMENTS) } else { second }]);
        }
        let mut list = ChangesBuilder::default();
        for row in toggled {
            let sign = if rows.contains(&row) { Sign::Delete } else { Sign::Insert };
            list.push_values(sign, row.iter().map(Constant::value));
            _ = rows.remove(&row) || rows.insert(row);
        }
        list.finish()
    })
}

fn rows_of(list: &Changes) -> Rows {
    list.iter().map(|(_, row)| owned(row)).collect()
}

/// Every evaluator must follow the interpreter through some changes, up to the first error. Returns how many answers had rows.
fn check_case(seed: u64) -> usize {
    let (rng, mut writer) = (&mut Rng::with_seed(!seed), Writer::new(seed));
    let condition = rng.bool().then(|| writer.condition(rng.u32(1..4), true));
    let value = writer.number(if condition.is_some() { rng.u32(0..2) } else { rng.u32(2..4) });
    let (rule, has_large) = (Rule { condition, value, parameter: rng.i64(0..4) }, rng.bool());
    let (text, case) = (rule.closed_text(), format!("seed {seed}, p = {}: {}", rule.parameter, rule.text()));
    let files = [File::new("rules.dl", format!("{INPUTS} {text}"))];
    let plan = compile(&files).unwrap_or_else(|errors| panic!("{case}\n{errors}"));
    let (reference, rules) = (Reference::new(&files).unwrap(), Rules::of_program(files.to_vec()).unwrap());
    let evaluators: [Box<dyn Evaluator>; 2] = [Box::new(DeltaRules::new(&plan)), Box::new(Workers::new(&plan, 3))];
    let mut programs = evaluators.map(|evaluator| (evaluator, Rows::new()));
    let (declared, place) = (rules.relations(), |name: &str| usize::from(name == "pair"));
    let mut queries = [text, format!(".param p: number {}", rule.text())].map(|text| {
        let plan = compile_query(&text, &|name| Some(&declared[place(name)].columns[..]));
        let (plan, mut tenant) =
            (plan.unwrap_or_else(|errors| panic!("{case}\n{errors}")), Tenant::new(Budget::default()));
        tenant.add(QueryId(0), &plan, &Vec::from_iter(plan.inputs().map(|(_, input)| place(&input.name))));
        tenant
    });

    let (mut inputs, mut with_rows) = (Database::new(), 0);
    for _ in 0..4 {
        let lists = change(&mut inputs, rng, has_large);
        let (state, case) = (reference.evaluate_all(&inputs), format!("{case}\n{inputs:?}"));
        let expected = reference.error(&state, None).is_none().then(|| state["answer"].clone());
        if let Some(rows) = rule.answer(&inputs) {
            with_rows += usize::from(!rows.is_empty());
            assert_eq!(expected, Some(rows), "the reference, {case}");
        }
        for (program, rows) in &mut programs {
            let input = plan.inputs().map(|(id, input)| (id, lists[place(&input.name)].clone())).collect();
            for (_, list) in program.step(vec![input]).concat() {
                *rows = &*rows ^ &rows_of(&list);
            }
            assert_eq!(program.exhausted().is_none().then(|| rows.clone()), expected, "a program, {case}");
        }
        let failed = queries.each_mut().map(|tenant| {
            lists.iter().enumerate().for_each(|(view, list)| tenant.change(view, list));
            tenant.commit(u64::MAX).unwrap().iter().any(|(_, outcome)| matches!(outcome, Outcome::Failed(_)))
        });
        assert_eq!((!failed[0]).then(|| rows_of(&queries[0].answer(QueryId(0)))), expected, "a query, {case}");
        let Some(expected) = expected else { break };
        let read = reads::read(&queries[1], &[Value::Number(rule.parameter)], 0).map(|(list, _)| rows_of(&list));
        assert_eq!(read.unwrap_or_else(|error| panic!("{error:?}, {case}")), expected, "a read, {case}");
        check_explanations(&rules, &inputs, &expected);
    }
    with_rows
}

/// Each row has a derivation, and each item without one has a reason.
fn check_explanations(rules: &Rules, inputs: &Database, answer: &Rows) {
    let plan = rules.plan(["answer"]).unwrap();
    let tables = fewest_steps::tables(&plan, |name| inputs[name].iter().cloned().collect());
    let mut prover = Prover::new(rules, &plan, &tables, Allowance::new(u64::MAX, u64::MAX, || true)).thorough(100);
    answer.iter().for_each(|row| assert!(prover.step("answer", row).unwrap().is_some()));
    let answered = BTreeSet::from_iter(answer.iter().map(|row| &row[..3]));
    for item in inputs["item"].iter().filter(|item| !answered.contains(&item[..])) {
        let pattern = Vec::from_iter(item.iter().cloned().map(Some).chain([None]));
        assert!(!prover.absence("answer", &pattern, 1000).unwrap().premises.is_empty());
    }
}

#[test]
fn an_expression_keeps_its_meaning_wherever_it_stands() {
    let seeds = std::env::var("SYNTAX_SEEDS").map_or(1500, |seeds| seeds.parse().expect("a number"));
    let with_rows: usize = (0..seeds).map(check_case).sum();
    println!("{with_rows} answers had rows");
    assert!(with_rows as u64 > seeds, "only {with_rows} answers had rows");
}
