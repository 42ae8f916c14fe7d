//! Random joins of many atoms, with intervals, against naive evaluation. The rows are so skewed that
//! choose-plan operators take all their branches.

use std::collections::BTreeSet;

use cutwater_datalog::{File, compile};
use cutwater_engine::DeltaRules;
use cutwater_store::parallel::Parallelism;
use fastrand::Rng;

use super::*;

const SEEDS: u64 = 300;
const STEPS: u64 = 12;
const VARIABLES: [&str; 5] = ["a", "b", "c", "d", "e"];

/// Each atom has a variable of those before it. Some are recursive, and some conditions follow.
pub fn rule(random: &mut Rng) -> String {
    let (mut body, mut known) = (vec!["step(a, b)".to_owned()], 2);
    body.extend((random.u8(..4) == 0).then(|| "step(1, a)".to_owned()));
    for _ in 0..random.usize(1..5) {
        let x = VARIABLES[random.usize(..known)];
        let is_new = known < VARIABLES.len() && random.u8(..3) > 0;
        let y = VARIABLES[if is_new { known } else { random.usize(..known) }];
        known += usize::from(is_new);
        body.push(match random.u8(..13) {
            0 | 10 => format!("answer({x}, {y})"),
            11 => format!("answer(_, {x}), step({x}, {y})"),
            12 => format!("shared({x}, {y})"),
            1 => format!("step({x}, _), few({y})"),
            2 => format!("step({x}, {y}), step({y}, 3)"),
            3..6 => format!("step({x}, {y})"),
            _ => format!("step({y}, {x})"),
        });
    }
    for _ in 0..random.usize(..3) {
        let [x, y, z] = [(); 3].map(|()| VARIABLES[random.usize(..known)]);
        body.push(match random.u8(..9) {
            0 => format!("!step({x}, {y})"),
            1 => format!("{x} != count : {{ step({y}, _) }}"),
            2 => format!("step({x} + 1, {y})"),
            3 => format!("{x} <= {y}, {y} <= {z}"),
            4 => format!("{x} < {y}, {y} - {x} < 4"),
            5 => format!("{x} - 2 <= {y} + {z}, -{y} >= -({x} + 3)"),
            6 => format!("{x} <= {y} + 9223372036854775788, {x} + 9223372036854775788 > {z}"),
            7 => format!("!shared({x}, {y})"),
            _ => format!("few({x})"),
        });
    }
    random.shuffle(&mut body);
    let head = [(); 2].map(|()| VARIABLES[random.usize(..known)]).join(", ");
    format!(
        ".decl few(n: number)\nfew(n) :- step(n, n).\nanswer(n, 0) :- few(n).\nanswer({head}) :- {}.",
        body.join(", ")
    )
}

/// Some rows go and some come. Half of the numbers are one of two hubs.
pub fn churn(rows: &mut BTreeSet<String>, random: &mut Rng) -> Changes {
    let (goes, comes) = if rows.len() < 20 { (0.0, 70) } else { (random.f64().powi(4), 6) };
    let mut written: Vec<_> = rows.extract_if(.., |_| random.f64() < goes).map(|row| format!("-{row}")).collect();
    for _ in 0..comes {
        let [a, b] = [(); 2].map(|()| if random.bool() { random.i8(0..2) } else { random.i8(-5..20) });
        written.extend(rows.insert(format!("{a},{b}")).then(|| format!("+{a},{b}")));
    }
    changes(written)
}

#[test]
fn programs_and_queries_agree_with_naive_evaluation_in_whatever_order_they_join() {
    for seed in 0..SEEDS {
        let random = &mut Rng::with_seed(seed);
        let (columns, rules) = ("a: number, b: number", rule(random));
        let inputs = format!(".decl step, shared({columns})\n.input step, shared");
        let text = format!("{inputs}\n.decl answer({columns})\n.output answer\n{rules}");
        let plan = compile(&[File::new("join.dl", text)]).unwrap_or_else(|errors| panic!("{errors}"));
        let parallelism = Parallelism { work: 1 << random.usize(4..16), threads: 1 };
        let (mut naive, mut workers, mut program) =
            (Naive::new(&plan), Workers::new(&plan, 3), DeltaRules::with_parallelism(&plan, parallelism));
        let (mut tenant, public) = (Tenant::with_parallelism(Budget::default(), parallelism), PublicView::default());
        let mut rows = [BTreeSet::new(), BTreeSet::new()];
        tenant.share(SHARED, &public);
        add(&mut tenant, 0, columns, &rules);
        for step in 1..=STEPS {
            let changes = rows.each_mut().map(|rows| churn(rows, random));
            let transaction = plan.inputs().map(|(input, _)| input).zip(changes.clone()).collect();
            let expected = naive.step(&transaction);
            assert_eq!(step_of(&mut workers, &transaction), expected, "step {step} of {rules}, on workers");
            assert_eq!(step_of(&mut program, &transaction), expected, "step {step} of {rules}");
            tenant.change(STEP, &changes[0]);
            public.publish(step, changes[1..].iter());
            tenant.advance_public(step);
            assert_eq!(commit(&mut tenant), expected, "step {step} of the query {rules}");
        }
    }
}
