//! Rules with `now()` follow the clock as the reference evaluator does, which reads the time itself.

use std::collections::BTreeSet;

use cutwater_datalog::{
    File, compile,
    reference::{Database, Reference, Rows},
};
use cutwater_engine::{DeltaRules, Evaluator};
use cutwater_plan::{Constant, Literal, Term, clock, preserved::Analysis};
use cutwater_rows::{Changes, ChangesBuilder, Sign, Value};
use test_case::test_case;

/// Intervals of four lengths end here.
const BOUNDARY: i64 = 107 << 24;

fn files(rules: &str) -> [File; 1] {
    [File::new("", format!(".decl w, o(t: number, at: number) .input w .output o {rules}"))]
}

fn apply(rows: &mut Rows, changes: &Changes) {
    for (sign, row) in changes.iter() {
        let row = Vec::from_iter(
            row.values().map(|it| if let Value::Number(it) = it { Constant::Number(it) } else { panic!() }),
        );
        assert!(if sign == Sign::Insert { rows.insert(row) } else { rows.remove(&row) });
    }
}

#[test_case("o(t, a) :- w(t, a), now() < a." ; "before")]
#[test_case("o(t, a) :- w(t, a), now() - 2 * 2 <= a, 3 + now() - 1 > a." ; "within a window")]
#[test_case("o(t, a) :- w(t, a), (!(now() < a) ; a / 2 > now())." ; "negated and in a disjunction")]
#[test_case("o(t, a) :- w(t, a), now() < a / t." ; "without a value")]
#[test_case("o(t, a) :- w(t, a), w(t, b), c = min(a, b), a != b, now() >= c." ; "of a join")]
#[test_case("o(t, n) :- w(t, _), n = count : { w(t, a), now() < a }." ; "in an aggregate")]
#[test_case("o(t, n) :- w(t, a), n = count : { w(t, _), now() < a }, now() + 9 > a." ; "of a group")]
#[test_case("o(t, m) :- w(t, _), m = max a : { w(t, a), a < 1 bshl 40 }, now() > m." ; "of an aggregate")]
#[test_case("o(t, n) :- w(t, _), m = max a : { w(t, a) }, now() < m, n = count : { w(t, b), b < m }." ; "between aggregates")]
#[test_case("o(t, a) :- w(t, a), now() >= 1795162112." ; "of a constant")]
#[test_case("o(t, 0) :- w(t, a), now() > a, a > 0. o(t, n + 1) :- o(t, n), n < 3." ; "below a recursion")]
#[test_case(".decl now() now(). o(t, a) :- w(t, a), now(), now() < a." ; "beside a relation of that name")]
fn every_second_has_its_exact_diff(rules: &str) {
    let (plan, reference) =
        (compile(&files(rules)).unwrap_or_else(|it| panic!("{it}")), Reference::new(&files(rules)).unwrap());
    let [w, time] = ["w", clock::NAME].map(|name| plan.inputs().find(|(_, it)| it.name == name).unwrap().0);
    let mut atoms = plan.strata.iter().flat_map(|it| &it.rules).flat_map(|it| &it.body).filter_map(Literal::atom);
    assert!(
        atoms.all(|it| it.relation != time || matches!(it.terms[1], Term::Variable(_))),
        "it reads the time itself"
    );
    assert!(Analysis::new(&plan).follow([(w, 0)]).is_ok(), "it combines tenants");
    let mut answers = BTreeSet::new();
    for seed in 0..12 {
        let (mut rng, mut evaluator) = (fastrand::Rng::with_seed(seed), DeltaRules::new(&plan));
        let (mut inputs, mut answer, mut now) = (Database::new(), Rows::new(), None);
        for _ in 0..40 {
            let next = now.map_or(BOUNDARY as u64 - 20, |now| now + rng.choice([0, 1, 1, 1, 3]).unwrap());
            let ticks = clock::changes(now.replace(next), next);
            let extremes = [i64::MIN, -1, 0, 1 << 36, i64::MAX];
            let at = if rng.u8(..8) == 0 { rng.choice(extremes).unwrap() } else { next as i64 + rng.i64(-4..8) };
            let row = [rng.i64(0..3), at].map(Constant::Number).to_vec();
            let (rows, mut edit) = (inputs.entry("w".into()).or_default(), ChangesBuilder::default());
            let row = rng.choice(rows.clone()).filter(|_| rng.u8(..3) == 0).unwrap_or(row);
            edit.push_values(
                if rows.contains(&row) { Sign::Delete } else { Sign::Insert },
                row.iter().map(Constant::value),
            );
            let edit = edit.finish();
            apply(rows, &edit);
            apply(inputs.entry(clock::NAME.into()).or_default(), &ticks);
            evaluator
                .step(vec![vec![(w, edit), (time, ticks)]])
                .concat()
                .iter()
                .for_each(|it| apply(&mut answer, &it.1));
            assert_eq!(answer, reference.evaluate(&inputs)["o"], "seed {seed} at {next}");
            answers.insert(answer.clone());
        }
    }
    assert!(answers.len() > 4);
}

#[test_case("o(t, now()) :- w(t, _).", "can only be compared" ; "in a head")]
#[test_case("o(t, a) :- w(t, a), now() = a.", "can only be compared" ; "in an equation")]
#[test_case("o(t, a) :- w(t, a), now() - a > 5.", "can only be compared" ; "less a variable")]
#[test_case("o(t, a) :- w(t, a), 5 - now() < a.", "can only be compared" ; "subtracted")]
#[test_case("o(t, a) :- w(t, a), now() * 1000 < a.", "can only be compared" ; "multiplied")]
#[test_case("o(t, a) :- w(t, a), now() < now() + 1.", "can only be compared" ; "on both sides")]
#[test_case("o(t, a) :- w(t, a). o(a, t) :- o(t, a), now() < a.", "recursion" ; "in a recursion")]
fn any_other_use_is_refused(rules: &str, message: &str) {
    let errors = compile(&files(rules)).unwrap_err().to_string();
    assert!(errors.contains(message), "{errors}");
}
