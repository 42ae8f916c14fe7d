//! Against naive evaluation, on graphs large enough to fill batches, rebuild tables and sweep symbols.
//!
//! The cross-check with the reference evaluator has far more programs, but only a few rows in each.

use std::collections::BTreeSet;

use cutwater_datalog::{File, compile};
use cutwater_engine::DeltaRules;
use cutwater_store::parallel::Parallelism;

use super::*;

pub(super) const STEPS: usize = 120;
const NODES: usize = 150;
/// With this, the larger steps take several batches.
const FINE: Parallelism = Parallelism { work: 400, threads: 3 };

pub(super) const QUERIES: [(&str, &str); 13] = [
    ("a: symbol, b: symbol", "answer(a, b) :- link(a, b). answer(a, c) :- answer(a, b), link(b, c)."),
    ("a: symbol, b: symbol", "answer(b, a) :- link(a, b). answer(a, c) :- answer(a, b), answer(b, c), score(b, 0)."),
    ("a: symbol", "answer(a) :- score(a, _). answer(c) :- answer(a), link(a, b), link(b, c), !score(b, 1)."),
    ("a: symbol, n: number", "answer(a, 0) :- score(a, 0). answer(b, n + 1) :- answer(a, n), link(a, b), n < 5."),
    ("a: symbol, n: number", "answer(a, n) :- link(a, _), n = sum x : { link(a, b), score(b, x) }."),
    ("a: symbol, b: symbol", "answer(a, m) :- score(a, _), m = min b : { link(a, b) }, !link(m, _)."),
    ("a: symbol, b: symbol", "answer(a, b) :- score(a, x), score(b, x + 1), link(_, b)."),
    ("a: symbol, n: number", r#"answer(cat(a, "!"), n) :- link(a, _), n = count : { link(_, a) }."#),
    ("a: symbol, b: symbol", "answer(l, m) :- l = min a : { link(a, _) }, m = max b : { link(_, b) }."),
    (
        "a: symbol, n: number",
        "answer(a, 0) :- score(a, 0). answer(b, d + n) :- answer(a, d), link(a, b), score(b, n).
         answer(a, d) <= answer(a, e) :- e <= d.",
    ),
    (
        "a: symbol, n: number",
        "answer(a, n) :- score(a, n). answer(b, n) :- answer(a, n), (link(a, b) ; link(b, a)).
         answer(a, m) <= answer(a, n) :- m <= n.",
    ),
    (
        "a: symbol, n: number",
        "answer(a, 9) :- score(a, _). answer(b, max(d + n - 4, -20)) :- answer(a, d), link(a, b), score(a, n).
         answer(a, d) <= answer(a, e) :- e <= d.",
    ),
    (
        "a: symbol, b: symbol, n: number",
        "answer(a, b, 1) :- link(a, b). answer(a, c, m + n) :- answer(a, b, m), answer(b, c, n), score(b, 0).
         answer(a, b, m) <= answer(a, b, n) :- n <= m.",
    ),
];

/// A few changes as a rule, and now and then very many. Names are used for a while, and then never again.
pub(super) fn churn(rows: &mut BTreeSet<String>, step: usize, view: usize, random: &mut fastrand::Rng) -> Changes {
    let (goes, comes) = match random.u8(..16) {
        0 => (0.9, 0),
        1 | 2 => (0.1, NODES),
        _ => (0.02, 4),
    };
    let mut written: Vec<_> = rows.extract_if(.., |_| random.f64() < goes).map(|row| format!("-{row}")).collect();
    for _ in 0..comes {
        let [a, b] = [(); 2].map(|_| 3 * step + random.usize(..NODES));
        let row = if view == LINK { format!("vm-{a},vm-{b}") } else { format!("vm-{a},{}", b % 8) };
        written.extend(rows.insert(row.clone()).then(|| format!("+{row}")));
    }
    random.shuffle(&mut written);
    changes(written)
}

#[test]
fn programs_and_queries_agree_with_naive_evaluation_through_storms() {
    for (seed, (columns, rules)) in (0..).zip(QUERIES) {
        let inputs = ".decl link(a: symbol, b: symbol)\n.decl score(a: symbol, n: number)\n.input link, score";
        let text = format!("{inputs}\n.decl answer({columns})\n.output answer\n{rules}");
        let plan = compile(&[File::new("graph.dl", text)]).unwrap();
        let (mut naive, mut workers, mut program) = (Naive::new(&plan), Workers::new(&plan, 3), DeltaRules::new(&plan));
        let mut tenant = tenant_with(Budget::default(), columns, rules);
        let (mut spread, mut spread_tenant) =
            (DeltaRules::with_parallelism(&plan, FINE), Tenant::with_parallelism(Budget::default(), FINE));
        let mut restoring = restoring::Restoring::new(&plan, FINE);
        add(&mut spread_tenant, 0, columns, rules);
        commit(&mut spread_tenant);
        let (mut rows, mut random) = ([BTreeSet::new(), BTreeSet::new()], fastrand::Rng::with_seed(seed));
        for step in 0..STEPS {
            let changes = [LINK, SCORE].map(|view| churn(&mut rows[view], step, view, &mut random));
            let of_input = |name: &str| changes[usize::from(name == "score")].clone();
            let transaction: Vec<_> = plan.inputs().map(|(id, input)| (id, of_input(&input.name))).collect();
            let expected = naive.step(&transaction);
            assert_eq!(step_of(&mut workers, &transaction), expected, "step {step} of {rules}, on workers");
            assert_eq!(step_of(&mut program, &transaction), expected, "step {step} of {rules}");

            assert_eq!(step_of(&mut spread, &transaction), expected, "step {step} of {rules}, in lanes");
            assert_eq!(step_of(&mut restoring, &transaction), expected, "step {step} of {rules}, from an image");

            for tenant in [&mut tenant, &mut spread_tenant] {
                [LINK, SCORE].into_iter().for_each(|view| tenant.change(view, &changes[view]));
                let fuels = [random.u64(..5000), random.u64(..5000), u64::MAX];
                let outcomes = fuels.into_iter().find_map(|fuel| tenant.commit(fuel)).unwrap();
                assert_eq!(described(outcomes), expected, "step {step} of {rules}");
            }
        }
    }
}

/// The hash tables of rows, of an index and of the symbols are each widened at about 32,000 entries.
#[test]
fn rows_are_still_found_after_a_table_has_grown_large_in_small_steps_or_in_one() {
    for step in [1000, 40_000] {
        let mut tenant = tenant_with(Budget::default(), "b: symbol", "answer(b) :- score(a, _), link(a, b).");
        let link = |sign: char, n: usize| format!("{sign}a{n},b{n}");
        write(&mut tenant, LINK, (0..100).map(|n| link('+', n)));
        for first in (100..40_100).step_by(step) {
            assert_eq!(write(&mut tenant, LINK, (first..first + step).map(|n| link('+', n))), NOTHING);
        }
        assert_eq!(write(&mut tenant, SCORE, ["+a7,0", "+a20000,0", "+a40000,0"]), ["0: +b20000 +b40000 +b7"]);
        assert_eq!(write(&mut tenant, LINK, (0..30_000).map(|n| link('-', n))), ["0: -b20000 -b7"]);
        assert_eq!(write(&mut tenant, SCORE, ["+a30000,0", "+a8,0"]), ["0: +b30000"]);
    }
}
