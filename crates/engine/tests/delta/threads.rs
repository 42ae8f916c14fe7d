//! A program's large steps on several threads.

use std::collections::BTreeSet;

use cutwater_datalog::{File, compile};
use cutwater_engine::{DeltaRules, Patience, WorkLimit};
use cutwater_store::parallel::Parallelism;

use super::{exactness::QUERIES, *};

/// Takes a step on one thread and on several. The rows must be the same and in the same order, and so must the work and any failure.
fn step_alike(evaluators: &mut [DeltaRules; 2], transaction: &Transaction) -> Vec<String> {
    let [one, several] = evaluators.each_mut().map(|evaluator| {
        let lists = evaluator.step(vec![transaction.clone()]).concat();
        let rows: Changes = lists.iter().flat_map(|(_, rows)| rows.iter()).collect();
        let failure = evaluator.exhausted().map(|exhausted| exhausted.to_string());
        (rows, failure.is_none().then(|| evaluator.work()), failure)
    });
    assert!(one == several, "{:?} against {:?}", (one.1, one.2), (several.1, several.2));
    Vec::from_iter((!one.0.is_empty()).then(|| format!("0: {}", written(&one.0))))
}

fn evaluators(plan: &Plan, work: usize) -> [DeltaRules; 2] {
    [1, 4].map(|threads| DeltaRules::with_parallelism(plan, Parallelism { work, threads }))
}

#[test]
fn threads_change_neither_the_order_of_rows_nor_the_work() {
    for (seed, (columns, rules)) in (0..).zip(QUERIES.iter().cycle().take(3 * QUERIES.len())) {
        let inputs = ".decl link(a: symbol, b: symbol) .decl score(a: symbol, n: number) .input link, score";
        let plan =
            compile(&[File::new("p.dl", format!("{inputs} .decl answer({columns}) .output answer {rules}"))]).unwrap();
        let (mut both, mut undivided) = (evaluators(&plan, 2 << (seed % 7)), DeltaRules::new(&plan));
        let (mut rows, random) = ([BTreeSet::new(), BTreeSet::new()], &mut fastrand::Rng::with_seed(seed));
        for step in 0..40 {
            let changes = [LINK, SCORE].map(|view| exactness::churn(&mut rows[view], step, view, random));
            let transaction =
                plan.inputs().map(|(id, it)| (id, changes[usize::from(it.name == "score")].clone())).collect();
            assert_eq!(step_alike(&mut both, &transaction), step_of(&mut undivided, &transaction), "{rules}");
        }
    }
}

/// One row of `on` derives 90,000, each as often as a condition holds. Some have a number that needs two words.
fn square(condition: &str) -> (Plan, [Transaction; 3]) {
    let text = format!(
        ".decl on, side(n: number) .decl answer(a: number, b: number) .input on .output answer
        side(n) :- n = range(0, 300).
        answer(a * 20000000, b) :- on(_), side(a), side(b), {condition}."
    );
    let plan = compile(&[File::new("p.dl", text)]).unwrap();
    let on = |row| vec![(plan.inputs().next().unwrap().0, changes([row]))];
    (plan.clone(), [Vec::new(), on("+1"), on("-1")])
}

/// Which thread takes a lane depends on which gets a core, so this goes by the lanes' work.
#[test]
fn the_join_from_one_row_is_shared_among_threads() {
    let (plan, steps) = square("i = range(0, 24), a bxor b != i");
    let [_, mut evaluator] = evaluators(&plan, 8 << 10);
    let rows = evaluator.step(steps.to_vec()).concat().iter().map(|(_, rows)| rows.len()).sum::<usize>();
    let (own, all) = (evaluator.work() - evaluator.overlapped_work(), evaluator.work());
    assert_eq!(rows, 180_000);
    assert!(own < all / 4, "one thread has to do {own} of {all}");
}

/// `big` is searched by two keys. The joins from `left` and `right` come before and after its own, in the order of the text.
#[test]
fn small_changes_beside_a_large_one_find_its_rows_though_those_are_indexed_late() {
    let rules = [
        "answer(a, b) :- left(a), big(a, b), right(b).",
        "answer(a, b) :- !left(a), big(a, b), !right(b).",
        "answer(a, c) :- left(a), big(a, b), big(b, c), right(c).",
        "answer(a, b) :- left(a), big(a, b). answer(a, c) :- answer(a, b), right(b), big(b, c).",
        "answer(a, b) :- reach(a, b), right(b), left(a). reach(a, b) :- big(a, b). reach(a, c) :- reach(a, b), left(b), right(c).",
    ];
    for (seed, rules) in (0..).zip(rules.iter().cycle().take(4 * rules.len())) {
        let relations = ".decl big, answer, reach(a: number, b: number) .decl left, right(a: number)";
        let plan = compile(&[File::new("p.dl", format!("{relations} .input big, left, right .output answer {rules}"))])
            .unwrap();
        let (mut both, mut undivided) = (evaluators(&plan, 32), DeltaRules::new(&plan));
        let (mut present, random) = (BTreeSet::new(), &mut fastrand::Rng::with_seed(seed));
        for _ in 0..12 {
            let mut toggle = |name: &str| {
                let (count, width) =
                    if name == "big" { ([1, 200][random.usize(..2)], 2) } else { (random.usize(..4), 1) };
                let row = |_| Vec::from_iter((0..width).map(|_| random.u8(..24).to_string())).join(",");
                changes(BTreeSet::from_iter((0..count).map(row)).into_iter().map(|row| {
                    let key = (name.to_owned(), row.clone());
                    if present.insert(key.clone()) || !present.remove(&key) {
                        format!("+{row}")
                    } else {
                        format!("-{row}")
                    }
                }))
            };
            let transaction = plan.inputs().map(|(id, input)| (id, toggle(&input.name))).collect();
            assert_eq!(step_alike(&mut both, &transaction), step_of(&mut undivided, &transaction), "{rules}");
        }
    }
}

/// A join from `plan` that saw the new rows of `vm` would try them all for each of its own.
#[test]
fn large_changes_of_several_tables_are_joined_in_the_order_of_their_rule() {
    let text = ".decl vm(t: symbol, v: number) .decl disk, plan, answer(t: symbol, a: number, b: number)
        .input vm, disk, plan .output answer
        answer(t, v, p) :- vm(t, v), n = sum size : { disk(t, v, size) }, plan(t, n, p).";
    let plan = compile(&[File::new("p.dl", text)]).unwrap();
    let work_of = |rows: usize, larger: &str| {
        let [mut evaluator, _] = evaluators(&plan, 32);
        evaluator.step(vec![Vec::new()]);
        let of = |name: &str| {
            let row = |n| if name == "vm" { format!("+t,{n}") } else { format!("+t,{n},{n}") };
            changes((0..rows + usize::from(name == larger)).map(row))
        };
        evaluator.step(vec![plan.inputs().map(|(id, input)| (id, of(&input.name))).collect()]);
        evaluator.work()
    };
    for larger in ["none", "vm", "disk", "plan"] {
        assert!(work_of(2000, larger) < 6 * work_of(500, larger), "with one more row in {larger}");
    }
}

#[test]
fn no_verdict_depends_on_the_threads() {
    let ((plan, steps), mut verdicts) = (square("twice = range(0, 2)"), BTreeSet::new());
    for (memory, base) in (1..12).flat_map(|n| [(n << 18, u64::MAX), (u64::MAX, n << 10)]) {
        let limit = |it: DeltaRules| it.with_memory(memory).with_work(WorkLimit { base, patience: Patience::new(64) });
        let mut both = evaluators(&plan, 512).map(limit);
        steps.iter().for_each(|step| _ = step_alike(&mut both, step));
        verdicts.insert(both[0].exhausted().is_some());
    }
    assert_eq!(verdicts.len(), 2);
}

/// The join begins with the rows of a smaller tenant, on one thread.
#[test]
fn the_tenant_is_named_whose_rows_have_run_away_on_other_threads() {
    for (condition, memory, base) in [("a bxor b < 0", u64::MAX, 200_000), ("a != b", 1 << 20, u64::MAX)] {
        let text = format!(
            ".decl vm(t: symbol, n: number) .decl pair(t: symbol, a: number, b: number) .input vm .output pair
            pair(t, a, b) :- vm(t, a), vm(t, b), {condition}."
        );
        let plan = compile(&[File::new("p.dl", text)]).unwrap();
        let tenants = plan.inputs().chain(plan.outputs()).map(|(relation, _)| (relation, 0)).collect();
        let evaluator = DeltaRules::with_tenants(&plan, &tenants, Parallelism { work: 512, threads: 4 });
        let mut evaluator = evaluator.with_memory(memory).with_work(WorkLimit { base, patience: Patience::new(1) });
        let rows = changes((0..1300).map(|n| format!("+{},{n}", if n < 100 { "ada" } else { "bob" })));
        evaluator.step(vec![Vec::new(), vec![(plan.inputs().next().unwrap().0, rows)]]);
        assert_eq!(evaluator.exhausted().unwrap().tenants, ["bob".into()].into(), "{condition}");
    }
}

/// Bug 650. The rows of such an output are made in pieces, and the last work of each piece is to encode its long texts.
#[test]
fn a_runaway_that_is_sent_in_pieces_is_charged_to_its_tenant() {
    let text = format!(
        r#".decl vm(t: symbol, n: number) .decl pair(t: symbol, a: number, b: number, text: symbol) .input vm .output pair
        pair(t, a, b, "{}") :- vm(t, a), vm(t, b)."#,
        ".".repeat(1000)
    );
    let plan = compile(&[File::new("p.dl", text)]).unwrap();
    let tenants = plan.inputs().chain(plan.outputs()).map(|(relation, _)| (relation, 0)).collect();
    for work in [4, 32, 512] {
        let evaluator = DeltaRules::with_tenants(&plan, &tenants, Parallelism { work, threads: 1 });
        let mut evaluator = evaluator.with_work(WorkLimit { base: 300_000, patience: Patience::new(1) });
        let rows = changes((0..900).map(|n| format!("+bob,{n}")));
        evaluator.step(vec![Vec::new(), vec![(plan.inputs().next().unwrap().0, rows)]]);
        assert_eq!(evaluator.exhausted().unwrap().tenants, ["bob".into()].into(), "{work}");
        let (charged, all) = (evaluator.step_cost().longest_turn, evaluator.work());
        assert!(charged > all * 3 / 4, "{charged} of {all}, in morsels of {work}");
    }
}
