//! How programs are divided among workers. The keys are part of the format, so these also pin them.

use std::collections::BTreeSet;

use cutwater_datalog::{File, compile};
use cutwater_engine::{Cause, DeltaRules, Division};
use cutwater_plan::{Plan, clock};

use super::*;

const CLOSURE: &str = "out(t, a, b) :- e(t, a, b). out(t, a, c) :- out(t, a, b), e(t, b, c).";

fn plan(rules: &str) -> Plan {
    let text = format!(".decl e, f, r, out(t: number, a: number, b: number) .input e, f .output out {rules}");
    compile(&[File::new("p.dl", text)]).unwrap_or_else(|errors| panic!("{errors}"))
}

fn divided(rules: &str) -> String {
    Division::new(&plan(rules)).describe().join("; ")
}

/// Loads these rows of `e`.
fn load(evaluator: &mut dyn Evaluator, plan: &Plan, rows: impl Iterator<Item = [u32; 3]>) {
    let rows = changes(rows.map(|[t, a, b]| format!("+{t},{a},{b}")));
    evaluator.step(vec![vec![(plan.inputs().next().unwrap().0, rows)]]);
}

#[test]
fn a_join_is_divided_by_all_columns_that_its_atoms_share_with_its_head() {
    assert_eq!(divided("out(t, a, b) :- e(t, a, b), !f(a, t, _)."), "divided: e by (t, a), f by (a, t), out by (t, a)");
    assert_eq!(
        divided("out(t, a, c) :- e(t, a, b), f(_, b, c)."),
        "divided: e by (t, a), out by (t, a); whole on every worker: f"
    );
}

#[test]
fn a_key_is_known_before_the_join_that_it_divides() {
    assert_eq!(divided("out(a, c, c) :- e(_, a, b), e(_, b, c)."), "divided: out by (t); whole on every worker: e");
}

#[test]
fn a_recursion_is_divided_by_all_that_it_preserves() {
    assert_eq!(divided(CLOSURE), "divided: out by (t, a); whole on every worker: e");
    let doubling = "out(t, a, b) :- e(t, a, b). out(t, a, c) :- out(t, a, b), out(t, b, c).";
    assert_eq!(divided(doubling), "divided: e by (t), out by (t)");
}

#[test]
fn a_recursion_that_preserves_nothing_is_left_to_the_first_worker_with_the_limits_of_all() {
    let rules = "r(0, 0, 0). r(t, a, b) :- r(_, _, t), e(t, a, b). out(t, a, b) :- f(t, a, b), r(_, a, _).";
    assert_eq!(divided(rules), "whole on the first worker: e, f, out, r");
    let shares = Workers::new(&plan(rules), 3).all.into_iter().map(|(share, _)| (share.inputs.len(), share.weight));
    assert_eq!(Vec::from_iter(shares), [(2, 3), (0, 1), (0, 1)]);
}

#[test]
fn one_tenants_closure_is_spread_evenly() {
    let plan = plan(CLOSURE);
    let (mut whole, mut workers) = (DeltaRules::new(&plan), Workers::new(&plan, 4));
    let ring = || (0..400).map(|a| [7, a, (a + 1) % 400]);
    load(&mut whole, &plan, ring());
    load(&mut workers, &plan, ring());
    for (_, worker) in &workers.all {
        assert!(3 * worker.profile().bytes() < whole.profile().bytes() && 3 * worker.work() < whole.work());
    }
}

#[test]
fn a_worker_is_charged_for_its_part_of_a_relation_that_all_hold() {
    let plan = plan("out(t, a, c) :- f(t, a, b), e(b, c, c).");
    let (mut whole, rows) = (DeltaRules::new(&plan), || (0..50_000).map(|n| [n; 3]));
    load(&mut whole, &plan, rows());
    let causes = [2, 8].map(|divisor| {
        let mut worker = Workers::new(&plan, 4).all.remove(1).1.with_memory(whole.profile().bytes() / divisor);
        load(&mut worker, &plan, rows());
        worker.exhausted().map(|exhausted| exhausted.cause)
    });
    assert!(matches!(causes, [None, Some(Cause::Memory { .. })]), "{causes:?}");
}

#[test]
fn the_rows_of_a_count_or_a_sum_over_a_join_are_not_stored() {
    let plan = plan("out(0, n, m) :- n = count : { e(t, a, _), e(t, b, _) }, m = sum a : { e(t, a, _), e(t, b, _) }.");
    let mut evaluator = DeltaRules::new(&plan).with_memory(1 << 20);
    load(&mut evaluator, &plan, (0..3000).map(|a| [a / 100, a, 0]));
    assert_eq!(evaluator.exhausted(), None);
}

#[test]
fn an_overflow_is_met_whichever_worker_has_its_rows() {
    let rules = [
        "out(a, c, 0) :- e(a, b, x), e(b, c, y), now() < x + y.",
        "out(a, c, 0) :- e(a, b, x), e(b, c, y), now() < x * y.",
        "out(a, c, 0) :- e(a, b, x), e(b, c, y), 0 < x + y.",
        "out(a, c, n) :- e(a, b, _), e(b, c, y), n = count : { e(a, d, _), e(d, c, _) }, 0 < n + y.",
    ];
    for (rules, a) in rules.into_iter().flat_map(|rules| (2..20).map(move |a| (rules, a))) {
        let (plan, rows) = (plan(rules), changes([format!("+{a},0,5"), format!("+0,{},{}", 100 * a, i64::MAX)]));
        let mut workers = Workers::new(&plan, 3);
        workers.step(vec![vec![(plan.inputs().find(|(_, input)| input.name == "e").unwrap().0, rows)]]);
        assert!(workers.exhausted().is_some(), "{rules} with {a}");
    }
}

#[test]
fn a_rule_that_may_overflow_is_divided_with_its_inputs() {
    let rules = "out(t, 0, 0) :- e(t, b, x), f(t, b, y), now() < x + y.";
    assert!(divided(rules).starts_with("divided: e by (t), f by (t), out by (t)"));
}

/// Two rules have most literals in common, so the error of one reads the relations that planning has added for the other.
#[test]
fn workers_meet_the_overflows_of_one_process_where_rules_share_their_parts() {
    let atoms = [
        "e(a, b, x)",
        "e(b, c, y)",
        "f(a, b, x)",
        "f(b, c, y)",
        "e(a, b, x)",
        "f(c, a, y)",
        "e(a, b, x)",
        "f(c, _, y)",
    ];
    let others = [
        "now() < x + y",
        "now() < x * 2",
        "now() < y",
        "now() < y + c",
        "0 < x + y",
        "x * y != 3",
        "x / 2 = y / 2",
        "a + 1 = c + 1",
        "!f(a, _, x + 1)",
        "e(c, _, y - 1)",
        "f(b, u, w), u < w + 1",
        "f(_, p, q), p + q > 1",
        "i = range(0, b), e(i, _, z), z + i > 0",
        "0 < y + count : { e(a, d, _), e(d, c, _) }",
        "x + count : { f(_, _, v), v > y } > 0",
        "0 < sum v : { e(a, d, _), f(d, _, v) }",
        "0 < sum v + 1 : { f(c, _, v), now() < v }",
        "0 < max v * x : { f(b, _, v) }",
    ];
    let heads = ["a, c, 0", "a, b, c", "b, 0, 0", "c, y, 0", "a, x, 0", "y, b, a"];
    let (seeds, mut failed) = (std::env::var("SEEDS").map_or(300, |seeds| seeds.parse().unwrap()), 0);
    for seed in 0..seeds {
        let random = &mut fastrand::Rng::with_seed(seed);
        let (pair, count) = (2 * random.usize(..atoms.len() / 2), random.usize(1..3));
        let common = [&atoms[pair..pair + 2], &random.choose_multiple(others, count)].concat().join(", ");
        let [first, second] = ["r", "out"].map(|head| {
            let own = random.choice(others).filter(|_| random.bool()).unwrap_or("a >= 0");
            format!("{head}({}) :- {common}, {own}.", random.choice(heads).unwrap())
        });
        let plan = plan(&format!(".output r {first} {second}"));
        for _ in 0..8 {
            let mut transaction = Transaction::new();
            for (id, input) in plan.inputs() {
                let rows = BTreeSet::from_iter((0..random.usize(1..9)).map(|_| {
                    let last = if random.u8(..6) == 0 { i64::MAX } else { random.i64(0..4) };
                    format!("+{},{},{last}", random.u8(..4), random.u8(..4))
                }));
                transaction.push((id, if input.name == clock::NAME { clock::rows(1) } else { changes(rows) }));
            }
            let (mut alone, mut workers) = (DeltaRules::new(&plan), Workers::new(&plan, 3));
            let (expected, found) = (alone.step(vec![transaction.clone()]), workers.step(vec![transaction.clone()]));
            let rows = Vec::from_iter(transaction.iter().map(|(_, rows)| written(rows)));
            let context = format!("seed {seed}: {first} {second} {rows:?}");
            assert_eq!(workers.exhausted().is_some(), alone.exhausted().is_some(), "{context}");
            let [expected, found] = [expected, found]
                .map(|steps| written(&steps.iter().flatten().flat_map(|(_, rows)| rows.iter()).collect()));
            assert!(alone.exhausted().is_some() || found == expected, "{context}");
            failed += u64::from(alone.exhausted().is_some());
        }
    }
    assert!(failed > seeds, "{failed}");
}
