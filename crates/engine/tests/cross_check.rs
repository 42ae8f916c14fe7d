//! The evaluators against the reference evaluator, on random programs under random batches of changes.
//!
//! After every batch, the changes reported so far must add up to the reference's rows, and none may insert a present row
//! or delete an absent one. `CUTWATER_SEEDS=5000..25000` checks other programs than the usual ones.

use std::{
    collections::BTreeMap,
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::LazyLock,
};

use cutwater_datalog::{
    Plan, QueryId, compile, compile_query,
    plan::Constant,
    random::{Case, Change},
    reference::{Database, Reference, Rows, owned},
};
use cutwater_engine::{Budget, Dataflow, DeltaRules, Evaluator, Outcome, Parallelism, Part, Tenant, Transaction};
use cutwater_rows::{Changes, ChangesBuilder, Sign};
use fastrand::Rng;

const SEEDS: Range<u64> = 0..2000;
const BATCHES: usize = 12;

#[test]
fn the_dataflow_evaluator_agrees_with_the_reference_on_any_number_of_workers() {
    check_programs(|plan, overlap, rng| {
        let overlapping: Vec<_> = plan.inputs().filter(|_| overlap).map(|(input, _)| input).collect();
        Dataflow::new(plan, &overlapping, rng.u32(1..=5), rng.u64(..))
    });
}

#[test]
fn the_delta_rule_evaluator_agrees_with_the_reference() {
    check_programs(|plan, _, rng| DeltaRules::with_parallelism(plan, parallelism(rng)));
}

/// Each derived relation is the answer of a query. Queries come and go, and commits run out of fuel.
#[test]
fn a_tenants_queries_agree_with_the_reference() {
    for_each_story(|story, rng| {
        let Case { inputs: views, derived, .. } = &story.case;
        let view = |name: &str| views.iter().position(|view| view.name == name);
        let (mut tenant, mut answers) =
            (Tenant::with_parallelism(Budget::default(), parallelism(rng)), BTreeMap::<u64, Rows>::new());
        for (batch, expected) in &story.batches {
            for (name, changes) in encode(batch) {
                tenant.change(view(name).unwrap(), &changes);
            }
            for (query, answer) in (0..).zip(derived) {
                if answers.contains_key(&query) && rng.usize(..8) == 0 {
                    tenant.remove(QueryId(query));
                    answers.remove(&query);
                } else if !answers.contains_key(&query) && rng.bool() {
                    let text = story.case.query(&answer.name);
                    let plan = compile_query(&text, &|name| Some(&views[view(name)?].columns[..])).unwrap();
                    tenant.add(
                        QueryId(query),
                        &plan,
                        &Vec::from_iter(plan.inputs().flat_map(|(_, it)| view(&it.name))),
                    );
                    answers.insert(query, Rows::new());
                }
            }
            let fuel = if rng.usize(..4) == 0 { rng.u64(..400) } else { u64::MAX };
            for (QueryId(query), outcome) in tenant.commit(fuel).or_else(|| tenant.commit(u64::MAX)).unwrap() {
                let Outcome::Changed(lists) = outcome else { panic!("{outcome:?}") };
                let changes = lists.iter().flat_map(Changes::iter).collect();
                apply(&changes, answers.get_mut(&query).expect("a registered query"));
            }
            for (&query, rows) in &answers {
                let name = &derived[query as usize].name;
                assert_eq!(rows, &expected[name], "the sum of the changes of {name}");
                assert_eq!(
                    rows,
                    &tenant.answer(QueryId(query)).iter().map(|(_, row)| owned(row)).collect(),
                    "{name} as a whole"
                );
            }
        }
    });
}

/// Often so fine that a few rows are a large task.
fn parallelism(rng: &mut Rng) -> Parallelism {
    Parallelism { work: 1 << rng.usize(..10), threads: 1 }
}

/// Steps take one batch or several. For some programs the inputs overlap, so that a row may be counted twice.
fn check_programs<E: Evaluator>(start: impl Fn(&Plan, bool, &mut Rng) -> E) {
    for_each_story(|story, rng| {
        let (plan, overlap) = (compile(&[story.case.program()]).unwrap(), rng.usize(..4) == 0);
        let mut evaluator = start(&plan, overlap, rng);
        let mut outputs: Database = plan.outputs().map(|(_, output)| (output.name.clone(), Rows::new())).collect();
        let (mut batches, mut doubled) = (&story.batches[..], Vec::new());
        while let Some(step) = batches.split_off(..rng.usize(1..4).min(batches.len())).filter(|it| !it.is_empty()) {
            let transactions = step.iter().map(|(batch, _)| {
                let mut batch = batch.clone();
                if overlap {
                    double_some(&mut batch, &mut doubled, rng);
                }
                transaction(&plan, &batch)
            });
            let transactions: Vec<_> = transactions.collect();
            let other = transaction(&plan, &story.batches[rng.usize(..BATCHES)].0);
            let results = step_with_false_starts(&mut evaluator, transactions, &other, rng);
            assert_eq!(results.len(), step.len());
            for (result, (_, expected)) in results.iter().zip(step) {
                let mut lists = BTreeMap::<_, ChangesBuilder>::new();
                for (output, changes) in result {
                    assert!(!changes.is_empty(), "an empty list");
                    lists.entry(&plan.relations[output.0].name).or_default().append(changes);
                }
                for (name, mut list) in lists {
                    apply(&list.finish(), outputs.get_mut(name).expect("an output"));
                }
                for (name, rows) in &outputs {
                    assert_eq!(rows, &expected[name], "the sum of the changes of {name}");
                }
            }
        }
    });
}

/// Pushes and pulls in any order. Before some transactions, the rows of another are pushed and withdrawn.
fn step_with_false_starts(
    evaluator: &mut impl Evaluator,
    transactions: Vec<Transaction>,
    other: &Transaction,
    rng: &mut Rng,
) -> Vec<Transaction> {
    let mut parts = Vec::new();
    for transaction in transactions {
        for (rows, is_true) in [(if rng.usize(..3) == 0 { &other[..] } else { &[] }, false), (&transaction, true)] {
            for (input, changes) in rows {
                evaluator.push(Part::Rows(*input, changes.clone()));
                parts.extend((0..rng.usize(..4)).filter_map(|_| evaluator.pull()));
            }
            if is_true { evaluator.push(Part::End) } else { evaluator.withdraw() }
        }
    }
    parts.extend(std::iter::from_fn(|| evaluator.pull()));
    let rows = |part: &Part| if let Part::Rows(output, rows) = part { Some((*output, rows.clone())) } else { None };
    parts.split_inclusive(|part| *part == Part::End).map(|result| result.iter().filter_map(rows).collect()).collect()
}

/// Inserts some rows a second time, and takes back those of the batch before. The sets stay the same.
fn double_some(batch: &mut Vec<Change>, doubled: &mut Vec<Change>, rng: &mut Rng) {
    let stays = |(name, _, row): &&Change| !batch.iter().any(|it| (&it.0, it.1, &it.2) == (name, Sign::Delete, row));
    let again = batch.iter().filter(stays).filter(|_| rng.bool()).cloned().collect();
    batch.extend(std::mem::replace(doubled, again).into_iter().map(|(name, sign, row)| (name, -sign, row)));
    batch.extend(doubled.iter().cloned());
}

/// A program, and batches of changes, each with the outputs after it.
struct Story {
    case: Case,
    batches: Vec<(Vec<Change>, Database)>,
    seed: u64,
}

/// The reference is the slowest of the evaluators, so the tests share its work.
static STORIES: LazyLock<Vec<Story>> = LazyLock::new(|| {
    let seeds = std::env::var("CUTWATER_SEEDS").map_or(SEEDS, |seeds| {
        let (first, end) = seeds.split_once("..").expect("a range of seeds");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let story = |seed| {
        let mut case = Case::new(seed);
        let reference = Reference::new(&[case.program()]).unwrap();
        let batches = (0..BATCHES).map(|_| (case.batch(), reference.evaluate(&case.rows))).collect();
        Story { case, batches, seed }
    };
    seeds.map(story).collect()
});

fn for_each_story(check: impl Fn(&Story, &mut Rng)) {
    for story @ Story { case, seed, .. } in STORIES.iter() {
        let checked = catch_unwind(AssertUnwindSafe(|| check(story, &mut Rng::with_seed(*seed))));
        assert!(checked.is_ok(), "with seed {seed}:\n{}", case.program().text);
    }
}

fn encode(batch: &[Change]) -> impl Iterator<Item = (&str, Changes)> {
    let mut lists = BTreeMap::<&str, ChangesBuilder>::new();
    for (name, sign, row) in batch {
        lists.entry(name).or_default().push_values(*sign, row.iter().map(Constant::value));
    }
    lists.into_iter().map(|(name, mut list)| (name, list.finish()))
}

fn transaction(plan: &Plan, batch: &[Change]) -> Transaction {
    let input = |name| plan.inputs().find(|(_, input)| input.name == name).expect("an input").0;
    encode(batch).map(|(name, changes)| (input(name), changes)).collect()
}

/// Applies changes that must be exact.
fn apply(changes: &Changes, rows: &mut Rows) {
    let distinct: Rows = changes.iter().map(|(_, row)| owned(row)).collect();
    assert!(!changes.is_empty() && distinct.len() == changes.iter().count(), "empty or repetitive: {changes:?}");
    for (sign, row) in changes.iter() {
        let changed = if sign == Sign::Insert { rows.insert(owned(row)) } else { rows.remove(&owned(row)) };
        assert!(changed, "{sign:?} of {row:?} changes nothing");
    }
}
