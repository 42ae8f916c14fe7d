//! The evaluators against the reference evaluator, on random programs under random batches of changes.
//!
//! After every batch, the changes reported so far must add up to the reference's rows, and none may insert a present row
//! or delete an absent one. Where the reference meets an error, an evaluator must report that one, and another takes its place.
//! `CUTWATER_SEEDS=5000..25000` checks other programs than the usual ones.

mod restoring;
mod workers;

use std::{
    collections::BTreeMap,
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::LazyLock,
};

use cutwater_datalog::{
    File, compile, compile_query,
    random::{Case, Change},
    reference::{Database, Reference, Rows, owned},
    shape::Templates,
};
use cutwater_engine::{Budget, DeltaRules, Evaluator, OverBudget, Part, Transaction};
use cutwater_plan::{Constant, Plan, QueryId, RuleError};
use cutwater_rows::{Changes, ChangesBuilder, Digest, Sign};
use cutwater_store::parallel::Parallelism;
use cutwater_tenant::{Basis, Outcome, PublicView, Tenant};
use fastrand::Rng;
use restoring::Restoring;
use workers::Workers;

const SEEDS: Range<u64> = 0..2000;
const BATCHES: usize = 12;

#[test]
fn any_number_of_workers_agree_with_the_reference() {
    let divided = std::cell::Cell::new(0);
    check_programs(|plan, rng| {
        let workers = Workers::new(plan, rng.u32(2..=5));
        divided.update(|count| count + usize::from(!workers.all[1].0.plan.strata.is_empty()));
        workers
    });
    assert!(3 * divided.get() > STORIES.len(), "only {} programs were divided", divided.get());
}

#[test]
fn the_delta_rule_evaluator_agrees_with_the_reference() {
    check_programs(|plan, rng| {
        DeltaRules::with_parallelism(plan, Parallelism { threads: [1, 4][rng.usize(..2)], ..parallelism(rng) })
    });
}

#[test]
fn an_evaluator_that_is_restored_after_each_step_agrees_with_the_reference() {
    check_programs(|plan, rng| Restoring::new(plan, parallelism(rng)));
}

/// The earlier version lacks some rules, or has them twice, and its image is of any batch. The later one is restored after each
/// step. Then the two change places.
#[test]
fn a_version_that_adopts_the_tables_of_another_agrees_with_the_reference() {
    let adopted = std::cell::Cell::new(0);
    for_each_story(|story, rng| {
        if story.seed % 3 > 0 {
            return;
        }
        let plan = compile(&[story.case.program()]).unwrap();
        let mut earlier = plan.clone();
        for stratum in &mut earlier.strata {
            match rng.u8(..8) {
                0 if stratum.rules.len() > 1 => _ = stratum.rules.remove(rng.usize(..stratum.rules.len())),
                1 => stratum.rules.extend(stratum.rules.first().cloned()),
                _ => {}
            }
        }
        let adopting = |[old, new]: [&Plan; 2], rng: &mut Rng| {
            let (mut running, mut evaluator) =
                (DeltaRules::new(old), DeltaRules::with_parallelism(new, parallelism(rng)));
            running = running.with_memory(1 << 22);
            running
                .step(story.batches[..rng.usize(1..=BATCHES)].iter().map(|it| transaction(old, &it.changes)).collect());
            if running.exhausted().is_none() {
                let image = restoring::save(&mut running).unwrap();
                adopted.update(|count| count + restoring::adopt(&mut evaluator, [old, new], &image).iter().len());
            }
            evaluator
        };
        let first = rng.usize(..BATCHES);
        check_until_error(
            Restoring::of(adopting([&earlier, &plan], rng), &plan, parallelism(rng)),
            (story, &plan),
            &mut &story.batches[first..],
            (false, false),
            rng,
        );

        let all = story.batches[..=first].iter().flat_map(|batch| transaction(&earlier, &batch.changes));
        let (all, both) = (Vec::from_iter(all), [adopting([&plan, &earlier], rng), DeltaRules::new(&earlier)]);
        let [with, without] = both.map(|evaluator| {
            let results = evaluator.with_memory(1 << 22).step(vec![all.clone()]);
            results.first().map(|rows| rows.iter().map(|(output, rows)| Digest::of(output.0, rows)).sum::<Digest>())
        });
        assert_eq!(with, without, "the rows of the earlier version");
    });
    assert!(3 * adopted.get() > STORIES.len(), "only {} versions have adopted anything", adopted.get());
}

/// Each derived relation is the answer of a query. Queries come and go, and commits run out of fuel.
#[test]
fn a_tenants_queries_agree_with_the_reference() {
    for_each_story(|story, rng| {
        let Case { inputs: views, derived, .. } = &story.case;
        let view = |name: &str| views.iter().position(|view| view.name == name);
        let (mut tenant, mut answers) =
            (Tenant::with_parallelism(Budget::default(), parallelism(rng)), BTreeMap::<u64, Rows>::new());
        for Batch { changes: batch, rows: expected, .. } in &story.batches {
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
                let Outcome::Changed(lists) = outcome else {
                    let error = reference_of_query(&story.case, &derived[query as usize].name).error(expected, None);
                    assert_eq!(Some(outcome), error.map(OverBudget::Rule).map(Outcome::Failed));
                    let (lost, mut last) = (tenant.take_lost_answer(QueryId(query)), Rows::new());
                    (!lost.is_empty()).then(|| apply(&lost, &mut last));
                    assert_eq!(Some(last), answers.remove(&query), "the answer before the failure");
                    continue;
                };
                let changes = lists.iter().flat_map(Changes::iter).collect();
                apply(&changes, answers.get_mut(&query).expect("a registered query"));
            }
            for (&query, rows) in &answers {
                let name = &derived[query as usize].name;
                assert_eq!(story.reference.error(expected, Some(name)), None, "{name} goes on");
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

/// Each query comes in variants with other literals. One tenant has them in groups, and another compiles each text by itself.
/// The first also has public views, runs out of fuel, and is rebuilt, with so little work that its groups are split.
#[test]
fn queries_that_share_their_shapes_agree_with_those_that_do_not() {
    let grouped = std::cell::Cell::new(0);
    for_each_story(|Story { case, batches, seed, .. }, rng| {
        if seed % 4 > 0 {
            return;
        }
        let view = |name: &str| case.inputs.iter().position(|view| view.name == name);
        let columns = |name: &str| Some(&case.inputs[view(name)?].columns[..]);
        let publics = Vec::from_iter(case.inputs.iter().map(|_| (rng.u8(..3) == 0).then(PublicView::default)));
        let budget = Budget { rows: 5000, work: 2_000_000, ..Budget::default() };
        let (mut alone, mut shared) = (Tenant::new(budget), Tenant::with_parallelism(budget, parallelism(rng)));
        publics.iter().enumerate().for_each(|(view, it)| it.iter().for_each(|public| shared.share(view, public)));
        shared.group_from(rng.usize(1..4));
        let (templates, texts) =
            (Templates::default(), [(); 2].map(|()| case.query(&rng.choice(&case.derived).unwrap().name)));
        for (version, batch) in (1..).zip(batches) {
            for (name, changes) in encode(&batch.changes) {
                alone.change(view(name).unwrap(), &changes);
                match &publics[view(name).unwrap()] {
                    Some(public) => _ = public.publish(version, [changes].iter()),
                    None => shared.change(view(name).unwrap(), &changes),
                }
            }
            shared.advance_public(version);
            for _ in 0..rng.usize(..4) {
                let (query, text) = (QueryId(rng.u64(..10)), variant(&texts[rng.usize(..4) / 3], rng));
                alone.remove(query);
                shared.remove(query);
                if let Ok(plan) = compile_query(&text, &columns) {
                    let views = |plan: &Plan| Vec::from_iter(plan.inputs().flat_map(|(_, it)| view(&it.name)));
                    let instance = templates.compile(&text, &columns).unwrap();
                    assert_eq!(instance.text().join(), text);
                    alone.add(query, &plan, &views(&plan));
                    shared.add(query, &instance, &views(&instance.template.plan));
                }
            }
            let (fuel, turn) = ([rng.u64(..2000), u64::MAX][rng.usize(..2)], rng.u64(1..2000));
            let mut outcomes = shared.commit(fuel);
            while outcomes.is_none() {
                outcomes = shared.commit_in_turns(u64::MAX, turn);
            }
            let expected = alone.commit(u64::MAX).unwrap();
            if expected.iter().any(|(_, it)| matches!(it, Outcome::Failed(OverBudget::Rows(_) | OverBudget::Work(_)))) {
                // A variant may have no end, and then meet either limit first.
                return;
            }
            assert_eq!(sorted(outcomes.unwrap()), sorted(expected), "at batch {version}");
            if rng.u8(..8) == 0 {
                shared.set_budget(Budget { work: rng.u64(..500), ..budget });
                shared.rebuild(Basis::Merged);
                assert_eq!(shared.commit(u64::MAX), Some(Vec::new()));
                shared.set_budget(budget);
            }
            let answers =
                |it: &Tenant| (0..10).map(QueryId).map(|id| (id, Outcome::Changed(vec![it.answer(id)]))).collect();
            assert_eq!(sorted(answers(&shared)), sorted(answers(&alone)));
            grouped.update(|count| count + usize::from(shared.usage().plans < alone.usage().plans));
        }
    });
    assert!(grouped.get() > STORIES.len(), "only {} batches have had a group", grouped.get());
}

/// The same text with a few other digits, and a few of its symbols in the places of others.
fn variant(text: &str, rng: &mut Rng) -> String {
    let symbols = Vec::from_iter(text.split('"').skip(1).step_by(2));
    let parts = text.split('"').enumerate().map(|(at, part)| {
        if at % 2 == 1 {
            return if rng.bool() { part } else { rng.choice(&symbols).unwrap() }.to_owned();
        }
        let mut bytes = part.as_bytes().to_vec();
        for at in 2..bytes.len().saturating_sub(1) {
            if let [_, b'(', b'0'..=b'9', b',' | b')' | b'.']
            | [b',' | b'<' | b'=' | b'>', b' ', b'0'..=b'9', b',' | b')' | b'.'] = bytes[at - 2..at + 2]
                && rng.bool()
            {
                bytes[at] = rng.u8(b'0'..b'5');
            }
        }
        String::from_utf8(bytes).unwrap()
    });
    Vec::from_iter(parts).join("\"")
}

/// Each outcome's rows in order, or its failure.
fn sorted(outcomes: Vec<(QueryId, Outcome)>) -> Vec<(QueryId, Vec<String>)> {
    let lines = |outcome| match outcome {
        Outcome::Changed(lists) => lists.iter().flat_map(Changes::iter).map(|row| format!("{row:?}")).collect(),
        Outcome::Failed(reason) => vec![reason.to_string()],
    };
    let mut all = Vec::from_iter(outcomes.into_iter().map(|(query, outcome)| (query, lines(outcome))));
    all.iter_mut().for_each(|(_, lines)| lines.sort());
    all
}

/// Often so fine that a few rows are a large task.
fn parallelism(rng: &mut Rng) -> Parallelism {
    Parallelism { work: 1 << rng.usize(..10), threads: 1 }
}

/// Steps take one batch or several. For some programs the inputs overlap, so that a row may be counted twice.
fn check_programs<E: Evaluator>(start: impl Fn(&Plan, &mut Rng) -> E) {
    for_each_story(|story, rng| {
        let (plan, overlap) = (compile(&[story.case.program()]).unwrap(), rng.usize(..4) == 0);
        let mut batches = &story.batches[..];
        while !batches.is_empty() {
            let is_first = batches.len() == BATCHES;
            check_until_error(start(&plan, rng), (story, &plan), &mut batches, (overlap, is_first), rng);
        }
    });
}

/// Takes batches up to the first with an error. Unless it is the first evaluator, it loads all rows with its first batch.
fn check_until_error(
    mut evaluator: impl Evaluator,
    (story, plan): (&Story, &Plan),
    batches: &mut &[Batch],
    (overlap, mut is_loaded): (bool, bool),
    rng: &mut Rng,
) {
    let mut outputs: Database = plan.outputs().map(|(_, output)| (output.name.clone(), Rows::new())).collect();
    let mut doubled = Vec::new();
    while !batches.is_empty() {
        let step = &batches[..rng.usize(1..4).min(batches.len())];
        let transactions = step.iter().map(|Batch { changes, rows, .. }| {
            let all =
                |name: &String| Vec::from_iter(rows[name].iter().map(|row| (name.clone(), Sign::Insert, row.clone())));
            let mut batch = match std::mem::replace(&mut is_loaded, true) {
                true => changes.clone(),
                false => story.case.inputs.iter().flat_map(|input| all(&input.name)).collect(),
            };
            if overlap {
                double_some(&mut batch, &mut doubled, rng);
            }
            transaction(plan, &batch)
        });
        let transactions: Vec<_> = transactions.collect();
        let other = transaction(plan, &story.batches[rng.usize(..BATCHES)].changes);
        let results = step_with_false_starts(&mut evaluator, transactions, &other, rng);
        assert_eq!(results.len(), step.iter().take_while(|batch| batch.error.is_none()).count());
        for (result, Batch { rows: expected, .. }) in results.iter().zip(step) {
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
        let error = step.get(results.len()).and_then(|batch| batch.error.clone());
        assert_eq!(evaluator.exhausted(), error.clone().map(Into::into));
        *batches = &batches[results.len() + usize::from(error.is_some())..];
        if error.is_some() {
            return;
        }
    }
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

/// A program, and batches of changes.
struct Story {
    case: Case,
    reference: Reference,
    batches: Vec<Batch>,
    seed: u64,
}

struct Batch {
    changes: Vec<Change>,
    /// Of all relations after it.
    rows: Database,
    error: Option<RuleError>,
}

/// The reference is the slowest of the evaluators, so the tests share its work.
static STORIES: LazyLock<Vec<Story>> = LazyLock::new(|| {
    let seeds = std::env::var("CUTWATER_SEEDS").map_or(SEEDS, |seeds| {
        let (first, end) = seeds.split_once("..").expect("a range of seeds");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let story = |seed, mut case: Case| {
        let reference = Reference::new(&[case.program()]).unwrap();
        let batch = |_| {
            let (changes, rows) = (case.batch(), reference.evaluate_all(&case.rows));
            Batch { changes, error: reference.error(&rows, None), rows }
        };
        let batches = (0..BATCHES).map(batch).collect();
        Story { case, reference, batches, seed }
    };
    let lookalikes = seeds.clone().filter(|seed| seed % 4 == 0).map(|seed| story(seed, Case::with_lookalikes(seed)));
    seeds.map(|seed| story(seed, Case::new(seed))).chain(lookalikes).collect()
});

fn for_each_story(check: impl Fn(&Story, &mut Rng)) {
    for story @ Story { case, seed, .. } in STORIES.iter() {
        let checked = catch_unwind(AssertUnwindSafe(|| check(story, &mut Rng::with_seed(*seed))));
        assert!(checked.is_ok(), "with seed {seed}:\n{}", case.program().text);
    }
}

/// A query's text as a program. Its inputs are declared last, as a query's views are: of two independent rules that overflow,
/// the order of declarations decides which is named.
fn reference_of_query(case: &Case, answer: &str) -> Reference {
    let inputs = Vec::from_iter(case.program().text.lines().take(case.inputs.len())).join("\n");
    Reference::new(&[File::new("query", case.query(answer)), File::new("inputs", inputs)]).unwrap()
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
