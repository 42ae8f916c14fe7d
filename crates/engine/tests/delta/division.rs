//! How programs are divided among workers. The keys are part of the format, so these also pin them.

use cutwater_datalog::{File, Plan, compile};
use cutwater_engine::{Cause, DeltaRules, Division};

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
