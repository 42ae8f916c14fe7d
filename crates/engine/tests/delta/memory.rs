//! A program that outgrows its memory stops, and names its largest relation. So does one that works too much.

use cutwater_datalog::{File, compile};
use cutwater_engine::{DeltaRules, Evaluator, Patience, WorkLimit};

use crate::changes;

const MEMORY: u64 = 1 << 20;
const WORK: u64 = 1 << 20;

/// Gives the input `edge` each of these lists of changes in turn. Returns the step that was too much, and its relation.
fn fails_at(rules: &str, steps: impl IntoIterator<Item = Vec<String>>) -> Option<(usize, String)> {
    fails_with_work(u64::MAX, rules, steps)
}

/// The same with a limit of work, which must be what it fails by.
fn overruns_at(rules: &str, steps: impl IntoIterator<Item = Vec<String>>) -> Option<(usize, String)> {
    fails_with_work(WORK, rules, steps)
}

fn fails_with_work(base: u64, rules: &str, steps: impl IntoIterator<Item = Vec<String>>) -> Option<(usize, String)> {
    let text = format!(".decl edge(a: number, b: number) .input edge\n{rules}");
    let plan = compile(&[File::new("rules", &text)]).unwrap_or_else(|errors| panic!("{errors}"));
    let (edge, _) = plan.inputs().next().unwrap();
    let mut evaluator = DeltaRules::new(&plan)
        .with_memory(MEMORY)
        .with_work(WorkLimit { base, patience: Patience::new(Patience::LOAD) });
    steps.into_iter().enumerate().find_map(|(step, rows)| {
        let results = evaluator.step(vec![vec![(edge, changes(rows))]]);
        assert_eq!(results.is_empty(), evaluator.exhausted().is_some());
        assert_eq!(evaluator.exhausted()?.is_of_work(), base == WORK);
        Some((step, evaluator.exhausted()?.relation))
    })
}

fn edges(sign: char, count: usize) -> Vec<String> {
    (0..count).map(|from| format!("{sign}{from},{}", from + 1)).collect()
}

const DEPTH: &str = ".decl depth(a: number, hops: number) .decl seen(a: number) .output seen
    depth(0, 0). depth(b, d + 1) :- depth(a, d), edge(a, b). seen(a) :- depth(a, _).";

#[test]
fn a_recursion_fails_at_the_step_that_gives_it_no_end() {
    assert_eq!(fails_at(DEPTH, [edges('+', 9), vec!["+9,0".into()]]), Some((1, "depth".into())));
}

#[test]
fn a_relation_is_as_large_as_its_symbols() {
    let paths = r#".decl path(a: number, p: symbol) .output path
        path(-1, ""). path(b, cat(p, "/a rather long step")) :- path(a, p), edge(a, b)."#;
    assert_eq!(fails_at(paths, [edges('+', 5000), vec!["+-1,-1".into()]]), Some((1, "path".into())));
}

#[test]
fn an_input_that_is_too_large_is_named() {
    assert_eq!(fails_at(DEPTH, [edges('+', 100_000)]), Some((0, "edge".into())));
}

#[test]
fn an_output_counts_though_it_is_not_stored() {
    let pairs = ".decl pair(a: number, b: number, c: number, d: number) .output pair
        pair(a, b, c, d) :- edge(a, b), edge(c, d).";
    assert_eq!(fails_at(pairs, [edges('+', 2000)]), Some((0, "pair".into())));
    assert_eq!(fails_at(pairs, [Vec::new(), edges('+', 2000)]), Some((1, "pair".into())));
}

#[test]
fn rows_that_come_and_go_use_nothing_up() {
    assert_eq!(fails_at(DEPTH, (0..200).map(|step| edges(['+', '-'][step % 2], 2000))), None);
}

const PORTS: &str = ".decl odd(a: number) .output odd odd(a) :- edge(a, n), x = range(0, n), x band 1 = 2.";

#[test]
fn a_step_that_takes_time_and_no_memory_is_ended() {
    assert_eq!(overruns_at(PORTS, [edges('+', 9), vec![format!("+0,{}", i64::MAX)]]), Some((1, "odd".into())));
    let lengths = ".decl path(a: number, b: number, n: number) .output path
        path(a, b, 1) :- edge(a, b). path(a, c, n + m) :- path(a, b, n), path(b, c, m).";
    assert_eq!(overruns_at(lengths, [edges('+', 1), vec!["+1,0".into()]]), Some((1, "path".into())));
}

#[test]
fn a_load_may_take_the_work_of_many_steps() {
    let rows = Vec::from_iter((0..20).map(|row| format!("+{row},100000")));
    assert_eq!(overruns_at(PORTS, [Vec::new()].into_iter().chain(rows.iter().map(|row| vec![row.clone()]))), None);
    assert_eq!(overruns_at(PORTS, [Vec::new(), rows.clone()]), Some((1, "odd".into())));
    assert_eq!(overruns_at(PORTS, [rows]), None);
}

const PAIRS: &str = ".decl pair(a: number, b: number, c: number, d: number) .output pair
    pair(a, b, c, d) :- edge(a, b), edge(c, d).";

#[test]
fn an_output_that_is_not_stored_fails_as_it_grows_where_a_load_would() {
    let rows = edges('+', 600);
    let (step, relation) = fails_at(PAIRS, rows.iter().map(|row| vec![row.clone()])).expect("it outgrows its memory");
    assert_eq!((&*relation, fails_at(PAIRS, [rows[..step].to_vec()])), ("pair", None));
    assert!(fails_at(PAIRS, [rows[..step + 2].to_vec()]).is_some());
    assert_eq!(fails_at(PAIRS, (0..6).map(|turn| edges(['+', '-'][turn % 2], step - 5))), None);
}

/// A program that holds texts of 1,000 bytes.
fn notes() -> (DeltaRules, cutwater_plan::RelationId) {
    let text = ".decl note(text: symbol) .input note .decl out(n: number) .output out out(strlen(text)) :- note(text).";
    let plan = compile(&[File::new("rules", text)]).unwrap();
    (DeltaRules::new(&plan).with_memory(MEMORY), plan.inputs().next().unwrap().0)
}

#[test]
fn symbols_that_are_garbage_fail_no_step() {
    let (mut evaluator, note) = notes();
    for row in 0..3000 {
        let old = (row >= 850).then(|| format!("-{:x<1000}", row - 850));
        evaluator.step(vec![vec![(note, changes(old.into_iter().chain([format!("+{row:x<1000}")])))]]);
        assert_eq!(evaluator.exhausted(), None, "at row {row}");
    }
}

#[test]
fn no_more_of_an_input_is_taken_in_once_the_memory_is_full() {
    let (mut evaluator, note) = notes();
    let list = |list| (note, changes((0..50).map(|row| format!("+{:x<1000}", 50 * list + row))));
    evaluator.step(vec![(0..200).map(list).collect()]);
    assert!(evaluator.exhausted().is_some() && evaluator.profile().bytes() < MEMORY * 5 / 4);
}

/// The most edges that fit when they come at once, to the nearest hundred.
fn most_edges(rules: &str) -> usize {
    100 * Vec::from_iter(1..1000).partition_point(|hundreds| fails_at(rules, [edges('+', 100 * hundreds)]).is_none())
}

#[test]
fn neither_heaps_nor_deleted_rows_fail_a_program_that_fits_from_scratch() {
    let rules = ".decl least(b: number) .output least least(n) :- n = min b : { edge(_, b) }.";
    let most = most_edges(rules);
    for replaced in [100, most / 2] {
        let replace = |step: usize| {
            let old = step * replaced..(step + 1) * replaced;
            Vec::from_iter(old.flat_map(|n| [format!("-{n},{}", n + 1), format!("+{},{}", n + most, n + most + 1)]))
        };
        let steps = (0..3 * most / replaced).map(replace);
        assert_eq!(fails_at(rules, [edges('+', most)].into_iter().chain(steps)), None, "{replaced} at a time");
    }
}
