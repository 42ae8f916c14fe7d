//! The tenant that is named for the work and the memory of the relations that tenants share.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cutwater_datalog::{
    File, compile,
    reference::{Database, Reference, Rows, owned},
};
use cutwater_engine::{Cause, DeltaRules, Exhausted, Share, Turn};
use cutwater_plan::{Constant, RelationId, preserved::Prefilters, shared::shared, tenancy::tenant_columns};
use cutwater_rows::Partition;
use cutwater_store::parallel::Parallelism;

use super::*;

const HUGE: &str = "4000000000000000000";
const TURN: u64 = 400_000;

/// A program from the tenants' `o` and the common `k` to the tenants' `r`, with its first input.
fn program(rules: &str, threads: usize, partition: Partition) -> (DeltaRules, RelationId) {
    let text = format!(".decl o, r(t: symbol, x: number) .decl k(a: number) .input o .output r k(1). k(7). {rules}");
    let plan = compile(&[File::new("p.dl", text)]).unwrap();
    let tenants = tenant_columns(&plan, plan.outputs().map(|(id, _)| (id, 0)), Prefilters::MayDrop).expect(rules);
    let evaluator = DeltaRules::of_share(&Share::new(&plan, partition), &tenants, Parallelism { work: 512, threads });
    (evaluator, plan.inputs().find(|(_, input)| input.name == "o").unwrap().0)
}

fn with_turns(mut evaluator: DeltaRules) -> DeltaRules {
    evaluator.limit_turns(Some(Arc::new(Turn { time: Duration::ZERO, work_of: [].into(), work: TURN })));
    evaluator.limit(u64::MAX, u64::MAX, 100 * TURN);
    evaluator
}

/// Loads a row of each of many tenants, with these.
fn load(mut evaluator: DeltaRules, input: RelationId, more: impl Iterator<Item = String>) -> Option<Exhausted> {
    evaluator.step(vec![vec![(input, changes((0..50).map(|n| format!("+t{n},{n}")).chain(more)))]]);
    evaluator.exhausted()
}

fn only(tenant: &str) -> BTreeSet<Arc<str>> {
    [tenant.into()].into()
}

#[test]
fn the_work_of_a_group_is_that_of_the_tenant_who_demands_it() {
    for rules in [
        "r(t, n) :- o(t, x), n = count : { i = range(0, x), i band 1 = 2 }.",
        "r(t, n) :- o(t, y), x = y bor 1, n = count : { i = range(0, x), i band 1 = 2 }.",
        "r(t, n) :- o(t, x), k(a), n = count : { i = range(a, x), i band 1 = 2 }.",
        "r(t, n) :- o(t, x), n = count : { k(a), m = count : { i = range(a, x), i band 1 = 2 }, m > 0 }.",
        "r(t, x) :- o(t, x). r(t, a) :- r(t, x), k(a), 0 = count : { i = range(0, x), i band 1 = 2 }.",
    ] {
        for threads in [1, 4] {
            let (evaluator, input) = program(rules, threads, Partition::WHOLE);
            let exhausted = load(with_turns(evaluator), input, [format!("+bob,{HUGE}")].into_iter()).expect(rules);
            assert_eq!((exhausted.cause, exhausted.tenants), (Cause::Delay, only("bob")), "{rules}");
        }
    }
}

/// The others have either of its values, or the large one and no switch.
#[test]
fn that_tenant_has_a_row_in_each_atom_of_the_demand() {
    let relations = ".decl small, large(t: symbol, x: number) .decl on(t: symbol)
        small(t, x) :- o(t, x), x < 0. large(t, x) :- o(t, x), x > 99. on(t) :- o(t, -7).";
    for (atoms, from) in [
        ("large(t, y), small(t, x)", "x"),
        ("small(t, x), large(t, y)", "x"),
        ("large(t, y), on(t)", "0"),
        ("on(t), large(t, y)", "0"),
    ] {
        let rules = format!("{relations} r(t, n) :- {atoms}, n = count : {{ i = range({from}, y), i band 1 = 2 }}.");
        for threads in [1, 4] {
            let (evaluator, input) = program(&rules, threads, Partition::WHOLE);
            let others = (0..50).map(|n| format!("+t{n},{}", if n % 2 == 0 { "-7" } else { HUGE }));
            let rows = others.chain([format!("+bob,{HUGE}"), "+bob,-7".into()]);
            assert_eq!(load(with_turns(evaluator), input, rows).expect(atoms).tenants, only("bob"), "{atoms}");
        }
    }
}

#[test]
fn the_runaways_that_a_load_runs_side_by_side_are_named_together() {
    let (evaluator, input) = program("r(t, 0) :- o(t, x), i = range(0, x), i band 1 = 2.", 4, Partition::WHOLE);
    let named = load(with_turns(evaluator), input, (0..8).map(|n| format!("+bad{n},{HUGE}"))).unwrap().tenants;
    assert!(named.len() > 1 && named.iter().all(|it| it.starts_with("bad")), "{named:?}");
}

#[test]
fn many_small_groups_add_up_for_each_tenant_and_not_for_all() {
    let rules = "r(t, n) :- o(t, x), n = count : { i = range(x, x + 1000), i band 1 = 2 }.";
    let run = |tenants: usize| {
        let (evaluator, input) = program(rules, 4, Partition::WHOLE);
        load(with_turns(evaluator), input, (0..3000).map(|n| format!("+u{},{}", n % tenants, 100 + n)))
    };
    assert_eq!(run(1).unwrap().tenants, only("u0"));
    assert_eq!(run(300), None);
}

#[test]
fn shared_rows_take_the_memory_of_the_tenant_who_demands_them() {
    for (rules, rows, first) in [
        ("r(t, 0) :- o(t, x), x < now().", 10_000, "1000"),
        ("r(t, 0) :- o(t, x), now() < x + 5, x != 7.", 10_000, "1000"),
        ("r(t, n) :- o(t, x), n = max i : { i = range(0, x) }.", 1, HUGE),
        ("r(t, n) :- o(t, y), x = y bor 1, n = max i : { i = range(0, x) }.", 1, HUGE),
    ] {
        let (evaluator, input) = program(rules, 4, Partition::WHOLE);
        let rows = (0..rows).map(|n| format!("+bob,{}", first.parse::<i64>().unwrap() + n));
        let exhausted = load(evaluator.with_memory(1 << 20), input, rows).expect(rules);
        assert!(matches!(exhausted.cause, Cause::Memory { .. }), "{rules}");
        assert_eq!(exhausted.tenants, only("bob"), "{rules}");
    }
}

#[test]
fn an_overflow_within_the_braces_names_the_tenants_who_demand_it() {
    let (evaluator, input) = program("r(t, n) :- o(t, x), n = sum a * x : { k(a) }.", 1, Partition::WHOLE);
    let exhausted = load(evaluator, input, ["bob", "cy"].map(|it| format!("+{it},{HUGE}")).into_iter()).unwrap();
    assert_eq!(exhausted.tenants, &only("bob") | &only("cy"));
}

#[test]
fn a_worker_is_charged_for_all_its_deadlines() {
    let run = |partition| {
        let (evaluator, input) = program("r(t, 0) :- o(t, x), x < now().", 1, partition);
        let mut evaluator = evaluator.with_memory(1 << 20);
        let fits = |step: &usize| {
            evaluator.step(vec![vec![(input, changes((0..100).map(|n| format!("+bob,{}", 100 * step + n))))]]);
            evaluator.exhausted().is_none()
        };
        (0..1000).take_while(fits).count()
    };
    assert_eq!(run(Partition { index: 1, of: 8 }), run(Partition::WHOLE));
}

#[test]
fn to_leave_a_tenant_out_changes_no_row_of_another() {
    let (rng, left_out) = (&mut fastrand::Rng::with_seed(0), Constant::Symbol("a".into()));
    for rules in [
        "r(t, n) :- o(t, x), n = count : { i = range(0, x), !k(i) }.",
        "r(t, n) :- o(t, y), x = y * 2 - 3, n = sum a : { k(a), a < x }.",
        "r(t, n) :- o(t, y), o(t, z), x = y + z, !o(t, x), n = count : { k(a), a < x }.",
        "r(t, n) :- o(t, y), k(b), x = y * b, n = max a : { k(a), a <= x, a != b }.",
        "r(t, n) :- o(t, _), x = count : { o(t, _) }, n = count : { k(a), a < x }.",
        "r(t, n) :- o(t, x), n = count : { k(a), z = a + x, 1 < count : { k(b), b < z } }.",
        "r(t, x) :- o(t, x). r(t, n) :- r(t, x), n = min a : { k(a), a > x }.",
        "r(t, x + 1) :- o(t, x). r(t, n) :- r(t, x), n = min y : { o(t, y), y > x }.",
        "r(t, x) :- o(t, x), !o(t, x + 1). r(t, a) :- r(t, x), k(a), 2 > count : { k(b), b > x, b < a }.",
    ] {
        let text = format!(".decl o, r(t: symbol, x: number) .decl k(a: number) .input o, k .output r {rules}");
        let files = [File::new("p.dl", text)];
        let (plan, reference) = (compile(&files).unwrap(), Reference::new(&files).unwrap());
        let tenants = tenant_columns(&plan, plan.outputs().map(|(id, _)| (id, 0)), Prefilters::MayDrop).expect(rules);
        assert!(!shared(&plan, &tenants).is_empty(), "{rules}");
        let mut evaluator = DeltaRules::with_tenants(&plan, &tenants, Parallelism::default());
        let (mut inputs, mut output) = (Database::from(["o", "k"].map(|it| (it.into(), Rows::new()))), Rows::new());
        for _ in 0..300 {
            let (id, input) = plan.inputs().nth(rng.usize(..2)).unwrap();
            let tenant = (input.name == "o").then(|| Constant::Symbol(["a", "b", "c"][rng.usize(..3)].into()));
            let row = Vec::from_iter(tenant.into_iter().chain([Constant::Number(rng.i64(0..8))]));
            let (rows, mut change) = (inputs.get_mut(&input.name).unwrap(), ChangesBuilder::default());
            let sign = if rows.remove(&row) || !rows.insert(row.clone()) { Sign::Delete } else { Sign::Insert };
            change.push_values(sign, row.iter().map(Constant::value));
            let given = Vec::from_iter((row[0] != left_out).then(|| (id, change.finish())));
            for (sign, row) in evaluator.step(vec![given])[0].iter().flat_map(|(_, changes)| changes.iter()) {
                assert!(if sign == Sign::Insert { output.insert(owned(row)) } else { output.remove(&owned(row)) });
            }
            let all = reference.evaluate(&inputs).remove("r").unwrap();
            assert_eq!(output, Rows::from_iter(all.into_iter().filter(|row| row[0] != left_out)), "{rules}");
        }
    }
}
