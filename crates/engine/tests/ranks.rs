//! The first few of each group agree with the reference evaluator, and take no row for each pair.

use cutwater_datalog::{
    File, compile,
    reference::{Database, Reference, Rows},
};
use cutwater_engine::{DeltaRules, Evaluator, explain};
use cutwater_plan::{Constant, Fold, Literal, Plan, RelationId};
use cutwater_rows::{Changes, ChangesBuilder, Sign, Tally};
use test_case::test_case;

fn files(body: &str) -> [File; 1] {
    let declarations = ".decl score, top(g: number, x: number, s: number) .input score .output top";
    [File::new("", format!("{declarations} top(g, x, s) :- score(g, x, s), {body}."))]
}

fn list(sign: Sign, rows: &Rows) -> Changes {
    let mut list = ChangesBuilder::default();
    rows.iter().for_each(|row| list.push_values(sign, row.iter().map(Constant::value)));
    list.finish()
}

fn input(plan: &Plan) -> RelationId {
    plan.inputs().next().unwrap().0
}

#[test_case("count : { score(g, _, t), t > s } < 3", true ; "the greatest of a group")]
#[test_case("3 >= count : { t <= s, score(_, _, t) }", true ; "the least of all")]
#[test_case("r = 1 + count : { score(g, _, t), s < t }, r <= 4, x != 2", true ; "a named rank")]
#[test_case("r = count : { score(g, _, t), t >= s }, 2 = r", true ; "one rank")]
#[test_case("count : { score(g, _, t), t > s } = 0", true ; "the first")]
#[test_case("count : { score(0, _, t), t > s } < 3", false ; "among the rows of another group")]
#[test_case("count : { score(g, t, t), t > s } < 2", false ; "among some rows")]
#[test_case("count : { score(g, _, t), t > s } + -5 < 1", false ; "less a constant")]
#[test_case("count : { score(g, _, t), t > s } > 3", false ; "all but the first")]
fn a_rank_has_exact_diffs(body: &str, is_confined: bool) {
    let (plan, reference) = (compile(&files(body)).unwrap(), Reference::new(&files(body)).unwrap());
    let mut literals = plan.strata.iter().flat_map(|it| &it.rules).flat_map(|it| &it.body);
    assert_eq!(
        literals.any(|it| matches!(it, Literal::Aggregate(it) if matches!(it.fold, Fold::Nth { .. }))),
        is_confined
    );
    for seed in 0..10 {
        let (mut rng, mut evaluator) = (fastrand::Rng::with_seed(seed), DeltaRules::new(&plan));
        let (mut rows, mut answer) = (Rows::new(), Tally::default());
        for _ in 0..60 {
            let (most, new) = (rng.usize(..=rows.len()), rng.usize(..20));
            let deletes = Rows::from_iter(rng.choose_multiple(rows.iter().cloned(), most));
            let row = |_| {
                let scores = [rng.i64(0..6), rng.i64(-40..40), rng.i64(-40..40), rng.i64(..), i64::MAX, i64::MIN];
                [rng.i64(0..2), rng.i64(0..6), scores[rng.usize(..=seed as usize % 6)]].map(Constant::Number).to_vec()
            };
            let inserts = &Rows::from_iter((0..new).map(row)) - &rows;
            rows = &(&rows - &deletes) | &inserts;
            let changes = [list(Sign::Delete, &deletes), list(Sign::Insert, &inserts)].map(|list| (input(&plan), list));
            evaluator.step(vec![changes.into()]).concat().iter().for_each(|(_, diff)| answer.add_all(diff));
            let expected =
                list(Sign::Insert, &reference.evaluate(&Database::from([("score".into(), rows.clone())]))["top"]);
            assert!(
                answer.len() == expected.len() && expected.iter().all(|(_, row)| answer.count(row) == 1),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn the_first_ten_of_many_rows_need_little_memory() {
    let plan = compile(&files("count : { score(_, _, t), t > s } < 10")).unwrap();
    let rows = Rows::from_iter((0..100_000).map(|x| [0, x, x * 7].map(Constant::Number).to_vec()));
    let mut evaluator = DeltaRules::new(&plan).with_memory(32 << 20);
    let top = evaluator.step(vec![vec![(input(&plan), list(Sign::Insert, &rows))]]).concat();
    assert_eq!(top.iter().map(|(_, rows)| rows.len()).sum::<usize>(), 10);
}

#[test]
fn no_change_scans_the_ranked_rows() {
    let text = explain(&compile(&files("count : { score(_, _, t), t > s } < 10")).unwrap());
    let mut changes = text.split("\n  from ").filter(|join| join.starts_with("a change"));
    assert!(changes.clone().count() > 3 && changes.all(|join| !join.contains("scan score")), "{text}");
}
