//! Changes one fact under random rules. Following the explanation of any row that goes must lead to that fact.

use std::collections::{BTreeSet, VecDeque};

use cutwater_datalog::{
    provenance::{Allowance, Pattern, Premise, Prover, Rules, Step},
    random::Case,
    reference::{Database, Reference},
};
use cutwater_plan::Constant;
use fastrand::Rng;

use crate::fewest_steps::tables;

/// A rule such as `r(x) :- r(cat(x, x))` asks for ever more patterns, and ever longer ones.
const MAX_STEPS: usize = 5000;
const MAX_BYTES: u64 = 16 << 20;
const MAX_SYMBOL: usize = 1000;

#[test]
fn the_fact_whose_change_took_a_row_away_is_always_reached() {
    let mut explained = 0;
    for seed in 0..std::env::var("ABSENCE_SEEDS").map_or(300, |seeds| seeds.parse().expect("a number")) {
        let (mut case, mut rng) = (Case::without_errors(seed), Rng::with_seed(seed));
        let files = [case.program()];
        let (reference, rules) = (Reference::new(&files).unwrap(), Rules::of_program(files.to_vec()).unwrap());
        let plan = rules.plan(case.derived.iter().map(|relation| &*relation.name)).unwrap();
        (0..3).for_each(|_| drop(case.batch()));
        let mut facts = case.rows.clone();
        let mut before = reference.evaluate(&facts);
        for (input, _, fact) in (0..3).flat_map(|_| case.batch()).take(12) {
            let rows = facts.entry(input.clone()).or_default();
            let is_deleted = rows.remove(&fact) || !rows.insert(fact.clone());
            let after = reference.evaluate(&facts);
            let tables = tables(&plan, |name| Vec::from_iter(facts.get(name).into_iter().flatten().cloned()));
            let gone = before.iter().flat_map(|(name, rows)| rows.difference(&after[name]).map(move |row| (name, row)));
            for (relation, row) in rng.choose_multiple(gone, 3) {
                let allowance = Allowance::new(u64::MAX, MAX_BYTES, || true);
                let mut prover = Prover::new(&rules, &plan, &tables, allowance).thorough(usize::MAX);
                let root = Premise::Lacking((relation, row.iter().cloned().map(Some).collect()));
                let is_it = |((name, pattern), is_absent): &(Pattern, bool)| {
                    (*name, *is_absent) == (&*input, is_deleted) && matches(pattern, &fact)
                };
                let reached = inputs_reached(&mut prover, &reference.evaluate_all(&facts), root);
                let text = &files[0].text;
                assert!(
                    reached.iter().any(is_it),
                    "seed {seed}: {relation}{row:?} by {input}{fact:?} in\n{text}\n{facts:?}\n{reached:?}"
                );
                explained += 1;
            }
            before = after;
        }
    }
    println!("{explained} rows");
    assert!(explained >= 200, "only {explained} rows have gone");
}

/// The rows and patterns of inputs to which an explanation leads, each with whether it is lacking. All else that it says must hold in `state`.
fn inputs_reached<'a>(prover: &mut Prover<'a>, state: &Database, root: Premise<'a>) -> Vec<(Pattern<'a>, bool)> {
    let (mut open, mut seen, mut reached) = (VecDeque::from([root]), BTreeSet::new(), Vec::new());
    while let Some(premise) = open.pop_front().filter(|_| seen.len() < MAX_STEPS) {
        if !seen.insert(premise.clone()) {
            continue;
        }
        match premise {
            Premise::Lacking((_, pattern))
                if pattern
                    .iter()
                    .flatten()
                    .any(|it| matches!(it, Constant::Symbol(text) if text.len() > MAX_SYMBOL)) => {}
            Premise::Absent((relation, pattern)) | Premise::Lacking((relation, pattern)) => {
                let absence = prover.absence(relation, &pattern, usize::MAX).unwrap();
                assert_eq!(absence.has_rows, state[relation].iter().any(|row| matches(&pattern, row)));
                reached.extend(absence.is_input.then_some(((relation, pattern), true)));
                open.extend(absence.premises);
            }
            Premise::BlockedBy(relation, row) | Premise::Subsumed(relation, row, _) => {
                assert!(state[relation].contains(&row));
                open.push_back(Premise::Present(relation, row));
            }
            Premise::Present(relation, row) => match prover.step(relation, &row).unwrap().expect("a row that holds") {
                Step::Given => reached.push(((relation, row.into_iter().map(Some).collect()), false)),
                Step::Derived(derivation) => open.extend(derivation.premises),
            },
            Premise::Aggregate(aggregation) | Premise::Outranked(aggregation) => open.extend(aggregation.premises),
            Premise::FailedRule(_, obstacles, _) => open.extend(obstacles),
            Premise::FailedTest(..) => {}
        }
    }
    reached
}

fn matches(pattern: &[Option<Constant>], row: &[Constant]) -> bool {
    pattern.iter().zip(row).all(|(wanted, value)| wanted.as_ref().is_none_or(|wanted| wanted == value))
}
