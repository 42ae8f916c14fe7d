//! Random queries come and go, and commits are interrupted, and yet every answer is the reference evaluator's.

use std::collections::BTreeMap;

use cutwater_datalog::{
    plan::Constant,
    random::Case,
    reference::{Reference, Rows, owned},
};

use super::*;

const CASES: u64 = 1000;
const COMMITS: usize = 20;

/// Applies changes that must be exact.
fn apply(rows: &mut Rows, changes: &Changes, seed: u64) {
    for (sign, row) in changes.iter() {
        let changed = if sign == Sign::Insert { rows.insert(owned(row)) } else { rows.remove(&owned(row)) };
        assert!(changed, "seed {seed}: {sign:?} of {row:?} changes nothing");
    }
}

fn check(seed: u64) {
    let (mut case, mut random) = (Case::new(seed), fastrand::Rng::with_seed(seed));
    let (reference, inputs) = (Reference::new(&[case.program()]).unwrap(), case.inputs.clone());
    let view = |name: &str| inputs.iter().position(|input| input.name == name);
    let (mut tenant, mut answers) = (Tenant::new(Budget::default()), BTreeMap::new());
    for _ in 0..COMMITS {
        for (name, sign, row) in case.batch() {
            let mut change = ChangesBuilder::default();
            change.push_values(sign, row.iter().map(Constant::value));
            tenant.change(view(&name).unwrap(), &change.finish());
        }
        for (query, relation) in (0..).zip(&case.derived) {
            if answers.contains_key(&query) && random.u8(..12) == 0 {
                tenant.remove(query);
                answers.remove(&query);
            } else if !answers.contains_key(&query) && random.bool() {
                let plan = compile_query(&case.query(&relation.name), &|name| Some(&inputs[view(name)?].columns));
                let plan = plan.unwrap();
                tenant.add(query, &plan, &Vec::from_iter(plan.inputs().flat_map(|(_, input)| view(&input.name))));
                answers.insert(query, Rows::new());
            }
        }
        let fuels = [if random.bool() { u64::MAX } else { random.u64(..2000) }, random.u64(..500), u64::MAX];
        for (query, outcome) in fuels.into_iter().find_map(|fuel| tenant.commit(fuel)).unwrap() {
            let Outcome::Changed(changes) = outcome else { panic!("seed {seed}: {outcome:?}") };
            apply(answers.get_mut(&query).unwrap(), &changes, seed);
        }
        let expected = reference.evaluate(&case.rows);
        for (&query, answer) in &answers {
            let name = &case.derived[query as usize].name;
            assert_eq!(answer, &expected[name], "seed {seed}: {}", case.query(name));
            assert_eq!(&Rows::from_iter(tenant.answer(query).iter().map(|(_, row)| owned(row))), answer);
        }
    }
    answers.keys().for_each(|&query| tenant.remove(query));
    assert_eq!((commit(&mut tenant).len(), tenant.usage().rows), (0, 0));
}

#[test]
fn answers_are_exact_through_additions_removals_and_interruptions() {
    (0..CASES).for_each(check);
}
