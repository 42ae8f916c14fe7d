//! Random rules over documents and intervals: with sieves, without them, and by the reference evaluator.

use cutwater_datalog::{
    File, compile,
    reference::{Database, Reference, Rows, owned},
};
use cutwater_plan::Constant;
use cutwater_rows::{Changes, ChangesBuilder, Sign, Value};
use cutwater_store::parallel::Parallelism;
use fastrand::Rng;

use crate::{DeltaRules, Evaluator, cost::COSTLY_WORK};

const DECLARATIONS: &str = ".decl page(t: symbol, a: number, d: symbol) .decl item(t: symbol, x: number, s: symbol)
    .input page, item .decl answer(t: symbol, a: number, x: number) .output answer";
const NUMBERS_OF_PAGES: [&str; 9] = [
    "a",
    "a + 3",
    "a * 2",
    "60 / a",
    r#"json_number(d, "/n")"#,
    r#"json_number(e, "/n")"#,
    r#"coalesce(json_number(e, "/n"), a)"#,
    r#"json_number(json_each(e, "/list"), "")"#,
    "a + count : { item(t, a, _) }",
];
const TEXTS_OF_PAGES: [&str; 5] = [
    r#"json_text(d, "/s")"#,
    r#"json_text(e, "/s")"#,
    r#"ip_last(json_text(e, "/s"))"#,
    r#"coalesce(json_text(e, "/s"), "10.0.0.1")"#,
    r#"cat("10.0.0.", to_string(a))"#,
];
const NUMBERS_OF_ITEMS: [&str; 5] = ["x", "x", "x + 1", "90 / x", "strlen(ip_text(s))"];
const TEXTS_OF_ITEMS: [&str; 4] = ["s", "s", "lower(s)", "ip_first(s)"];
const OTHERS: [&str; 16] = [
    r#"json_number(json_each(d, "/list"), "/n") > 50"#,
    r#"json_number(e, "/n") > 50"#,
    r#"strlen(split(cat(s, s, s, s), ".")) > 2"#,
    r#"split(cat(s, s, s, s), "0") != "1", split(cat(s, s, s), ".") != """#,
    "strlen(lower(d)) > 90",
    "item(t, y, s), y != a",
    "item(t, a, u), u != s",
    "x != 3",
    "12 / x > 0",
    "a != x",
    "a % 2 = 0",
    r#"json_text(d, "/s") != "10.0.0.1""#,
    r#"json_number(e, "/n") < 9"#,
    "!item(t, a, _)",
    r#"x != json_number(json_each(d, "/list"), "/n")"#,
    r#"count : { s = json_text(json_each(d, "/list"), "/s") } < 2"#,
];

fn rules(rng: &mut Rng) -> String {
    let (is_text, shape) = (rng.bool(), rng.u8(..8));
    let (of_pages, of_items) = if is_text {
        (&TEXTS_OF_PAGES[..], &TEXTS_OF_ITEMS[..])
    } else {
        (&NUMBERS_OF_PAGES[..], &NUMBERS_OF_ITEMS[..])
    };
    let [a, b, x, y] = [of_pages, of_pages, of_items, of_items].map(|among| *rng.choice(among).unwrap());
    let mut literals = match shape {
        0..3 => vec![format!("{x} = {a}")],
        3 => vec![format!("{a} <= {x}"), format!("{y} < {b}")],
        4 => vec![format!("{x} <= {a}"), format!("{b} <= {y}"), format!("{a} != {y}")],
        5 if is_text => vec![format!("cidr_contains({a}, {x})")],
        6 if is_text => vec![format!("cidr_contains({x}, {a})")],
        5 => vec![format!("{a} <= {x}"), format!("{y} - {a} < {b}")],
        6 => vec![
            format!("{a} + {x} - 9 <= {y} - {b}"),
            format!("{} = {x} - ({a}) + 1", rng.choice([b, y, "2"]).unwrap()),
        ],
        _ => vec![format!("{a} < {x}")],
    };
    literals.extend((0..rng.u8(..3)).map(|_| rng.choice(OTHERS).unwrap().to_owned()));
    if literals.iter().any(|it| it.contains("(e, ")) {
        literals.push(r#"e = json_each(d, "/list")"#.to_owned());
    }
    let is_recursive = rng.u8(..4) == 0;
    literals
        .extend([if is_recursive { "reached(t, x, s)" } else { "item(t, x, s)" }, "page(t, a, d)"].map(str::to_owned));
    rng.shuffle(&mut literals);
    let recursion = ".decl reached(t: symbol, x: number, s: symbol)
        reached(t, x, s) :- item(t, x, s), x % 4 > 0. reached(t, a, s) :- answer(t, a, _), item(t, a, s).";
    format!("answer(t, a, x) :- {}. {}", literals.join(", "), if is_recursive { recursion } else { "" })
}

/// With `faults`, some values are malformed or missing.
fn address(rng: &mut Rng, faults: bool) -> String {
    match rng.u8(..24) {
        0 if faults => "nowhere".to_owned(),
        1..4 => format!("10.0.0.{}/30", rng.u8(..40)),
        _ => format!("10.0.0.{}", rng.u8(..40)),
    }
}

fn document(rng: &mut Rng, faults: bool, depth: u8) -> String {
    if depth == 0 {
        return rng.u8(..40).to_string();
    }
    let members = if rng.u8(..if depth == 2 { 4 } else { 60 }) == 0 { 20 } else { rng.usize(..3) };
    let list = Vec::from_iter((0..members).map(|_| document(rng, faults, depth - 1))).join(",");
    match rng.u8(..32) {
        0 if faults => format!(r#"{{"n":"1","s":1,"list":[{list}]}}"#),
        1 if faults => r#"{"list":1}"#.to_owned(),
        _ => format!(r#"{{"n":{},"s":"{}","list":[{list}]}}"#, rng.u8(..40), address(rng, faults)),
    }
}

/// Deletes some rows of an input, and inserts few or many.
fn change(rows: &mut Rows, name: &str, rng: &mut Rng, faults: bool) -> Changes {
    let mut toggled = Rows::from_iter(rows.iter().filter(|_| rng.u8(..6) == 0).cloned());
    for _ in 0..*rng.choice(&[0, 1, 24]).unwrap() {
        let text = if name == "page" { document(rng, faults, 2) } else { address(rng, faults) };
        let [tenant, text] = [if rng.u8(..8) == 0 { "s" } else { "t" }, &text].map(|it| Constant::Symbol(it.into()));
        toggled.insert(vec![tenant, Constant::Number(rng.i64(i64::from(!faults)..40)), text]);
    }
    let mut list = ChangesBuilder::default();
    for row in toggled {
        list.push_values(
            if rows.contains(&row) { Sign::Delete } else { Sign::Insert },
            row.iter().map(Constant::value),
        );
        _ = rows.remove(&row) || rows.insert(row);
    }
    list.finish()
}

/// The sieves may never be charged more. Returns whether they have saved work.
fn check_case(seed: u64) -> bool {
    let rng = &mut Rng::with_seed(seed);
    let (rules, faults) = (rules(rng), rng.bool());
    let files = [File::new("rules.dl", format!("{DECLARATIONS} {rules}"))];
    let plan = compile(&files).unwrap_or_else(|errors| panic!("{rules}\n{errors}"));
    let small = Parallelism { work: 2 << rng.u8(..10), threads: 1 };
    let mut programs =
        [small, Parallelism::default(), small].map(|it| (DeltaRules::with_parallelism(&plan, it), Rows::new()));
    programs[2].0.derived.code.sieves.clear();
    let mut inputs = Database::new();
    for step in 0..5 {
        let changes = plan
            .inputs()
            .map(|(id, input)| (id, change(inputs.entry(input.name.clone()).or_default(), &input.name, rng, faults)));
        let changes = Vec::from_iter(changes);
        let before = programs.each_ref().map(|(program, _)| program.work());
        let [sifted, in_large_batches, plain] = programs.each_mut().map(|(program, rows)| {
            for (_, list) in program.step(vec![changes.clone()]).concat() {
                *rows = &*rows ^ &list.iter().map(|(_, row)| owned(row)).collect();
            }
            (rows.clone(), program.profile().rules.values().map(|cost| cost.malformed).sum::<u64>())
        });
        assert!(sifted == plain && in_large_batches == plain, "seed {seed}, step {step}: {rules}");
        let work = [0, 2].map(|at| programs[at].0.work() - before[at]);
        assert!(work[0] <= work[1], "seed {seed}, step {step}, work {work:?}: {rules}");
    }
    assert_eq!(programs[0].1, Reference::new(&files).unwrap().evaluate(&inputs)["answer"], "seed {seed}: {rules}");
    programs[0].0.work() < programs[2].0.work()
}

#[test]
fn a_sieve_changes_neither_the_rows_nor_the_count_of_malformed_values() {
    let seeds = std::env::var("SIEVE_SEEDS").map_or(120, |seeds| seeds.parse().expect("a number"));
    let cheaper = (0..seeds).filter(|&seed| check_case(seed)).count() as u64;
    assert!(cheaper > seeds / 3, "only {cheaper} rules were cheaper");
}

/// Each rule has steps that are dear for one side, and a test that spares the join those.
#[test]
fn a_sieve_is_charged_no_more_than_the_pairs_however_dear_the_steps_that_those_are_spared() {
    let each = |of: &str, name: &str| format!(r#"json_number(json_each({of}, "/{name}"), "")"#);
    let numbers = Vec::from_iter((0..60).map(|n| n.to_string())).join(",");
    let list = format!(r#"{{"one":[{{"level":"low","n":1}}],"list":[{numbers}],"more":[{numbers}]}}"#);
    let long = format!(r#"{{"one":[1],"list":[1],"more":[1],"text":"{}"}}"#, "x".repeat(100_000));
    let product = |few: &str, many: &str| {
        let [list, more] = [each(many, "list"), each(many, "more")];
        format!(
            r#"f = json_each({few}, "/one"), json_text(f, "/level") = "high", g = {list}, {more} = json_number(f, "/n"), g != x"#
        )
    };
    for (body, slack) in [
        (product("d", "s"), 0),
        (product("s", "d"), 0),
        (format!("a > 99, x = {} + a", each("s", "list")), 0),
        // The steps of a second bound are run once for each short text.
        ("a + 99 <= x, strlen(lower(s)) < a".to_owned(), COSTLY_WORK),
        ("x + 99 <= a, strlen(upper(d)) < x".to_owned(), COSTLY_WORK),
    ] {
        let plan = compile(&[File::new(
            "rules.dl",
            format!("{DECLARATIONS} answer(t, a, x) :- page(t, a, d), item(t, x, s), {body}."),
        )])
        .unwrap();
        for texts in [[&list, &list], [&list, &long], [&long, &list]] {
            let mut programs = [(); 2].map(|()| DeltaRules::new(&plan));
            programs[1].derived.code.sieves.clear();
            for (side, numbers) in [(0, 0..20), (1, 0..20), (0, 20..23), (1, 20..23)] {
                let mut rows = ChangesBuilder::default();
                for n in numbers {
                    let text = format!("{}{}", texts[side], " ".repeat(n as usize));
                    rows.push_values(Sign::Insert, ["t".into(), Value::Number(n), Value::from(&*text)]);
                }
                let change = (plan.inputs().nth(side).unwrap().0, rows.finish());
                let [sifted, plain] = programs.each_mut().map(|program| {
                    let before = program.work();
                    program.step(vec![vec![change.clone()]]);
                    program.work() - before
                });
                assert!(sifted <= plain + 23 * slack as u64, "{sifted} against {plain}: {body}");
            }
        }
    }
}
