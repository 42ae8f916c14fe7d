//! Shortest paths, as the commonest use of subsumption.

use std::collections::BTreeSet;

use cutwater_datalog::{
    File,
    reference::{Reference, Rows, owned},
};
use cutwater_plan::Constant;
use cutwater_store::parallel::Parallelism;

use super::*;

/// Each link costs the score of its end.
const DISTANCE: &str = r#"
    answer("root", 0).
    answer(b, d + n) :- answer(a, d), link(a, b), score(b, n).
    answer(a, d) <= answer(a, e) :- e <= d."#;

fn distances(budget: Budget, scores: &[&str]) -> Tenant {
    let mut tenant = tenant_with(budget, "vm: symbol, distance: number", DISTANCE);
    write(&mut tenant, SCORE, scores);
    tenant
}

#[test]
fn a_shorter_path_replaces_a_longer_one_and_gives_way_to_it_again() {
    let mut tenant = distances(Budget::default(), &["+a,5", "+b,1", "+c,1"]);
    assert_eq!(write(&mut tenant, LINK, ["+root,a", "+a,b", "+b,c"]), ["0: +a,5 +b,6 +c,7"]);
    assert_eq!(write(&mut tenant, LINK, ["+root,b"]), ["0: +b,1 +c,2 -b,6 -c,7"]);
    assert_eq!(write(&mut tenant, LINK, ["-root,b"]), ["0: +b,6 +c,7 -b,1 -c,2"]);
}

#[test]
fn a_cycle_that_is_cut_off_does_not_count_to_infinity() {
    for scores in [["+a,1", "+b,1"], ["+a,0", "+b,0"]] {
        let mut tenant = distances(Budget { work: 1000, ..Budget::default() }, &scores);
        let [inserted] = write(&mut tenant, LINK, ["+root,a", "+a,b", "+b,a"]).try_into().unwrap();
        assert_eq!(write(&mut tenant, LINK, ["-root,a"]), [inserted.replace('+', "-")]);
    }
}

#[test]
fn a_negative_cycle_is_a_runaway_like_any_other() {
    let mut tenant = distances(Budget { rows: 10_000, ..Budget::default() }, &["+a,1", "+b,-2"]);
    assert_eq!(write(&mut tenant, LINK, ["+root,a", "+a,b"]), ["0: +a,1 +b,-1"]);
    assert_eq!(write(&mut tenant, LINK, ["+b,a"]), ["0: Rows(10000)"]);
}

#[test]
fn a_path_that_keeps_improving_leaves_no_rows_behind() {
    let mut tenant = distances(Budget::default(), &["+a,1000", "+b,1"]);
    write(&mut tenant, LINK, ["+root,a", "+a,b", "+b,a"]);
    let rows = tenant.usage().rows;
    for (rows, cost) in (rows + 1..).zip((0..1000).rev()) {
        write(&mut tenant, SCORE, [format!("+a,{cost}")]);
        // Each further score is a candidate for `a` from `root`, and one from `b`.
        assert!(tenant.usage().rows <= rows + (1000 - cost), "{:?}", tenant.usage());
    }
}

const DEPTH: &str = "answer(a, 0) :- step(a, _). answer(b, n + 1) :- answer(a, n), step(a, b).
    answer(a, m) <= answer(a, n) :- m <= n.";
const JOBS: usize = 1000;

/// Bug 227. Each job leads to the next `reach` jobs. Were every sweep's rows kept, they would be about a million.
#[test]
fn longest_paths_hold_few_more_rows_than_they_leave() {
    for reach in [1, 2] {
        let budget = Budget { rows: 20 * JOBS as u64, bytes: 2 << 20, ..Budget::default() };
        let links = (0..JOBS).flat_map(|a| (a + 1..=JOBS.min(a + reach)).map(move |b| format!("+{a},{b}")));
        let depths = |sign: char, first: usize| (first..=JOBS).map(move |job| format!("{sign}{job},{}", job - first));
        let mut tenant = Tenant::new(budget);
        add(&mut tenant, 0, "job: number, depth: number", DEPTH);
        assert_eq!(write(&mut tenant, STEP, links), [format!("0: {}", written(&changes(depths('+', 0))))]);

        let expected = changes(depths('-', 0).chain(depths('+', 1)));
        let first_links = (1..=reach).map(|b| format!("-0,{b}"));
        assert_eq!(write(&mut tenant, STEP, first_links), [format!("0: {}", written(&expected))]);
    }
}

#[test]
fn so_do_those_with_many_links_into_each_job() {
    let indirect = DEPTH.replace(
        "answer(b, n + 1) :- answer(a, n),",
        ".decl done(a: number, n: number)
        done(a, m) <= done(a, n) :- m <= n. done(a, n + 1) :- answer(a, n). answer(b, n) :- done(a, n),",
    );
    for (rules, reach) in [(DEPTH, 20), (DEPTH, 100), (&indirect, 50)] {
        let links =
            Vec::from_iter((0..300).flat_map(|a| (a + 1..=300.min(a + reach)).map(move |b| format!("+{a},{b}"))));
        let mut tenant = Tenant::new(Budget { rows: 8 * links.len() as u64, ..Budget::default() });
        add(&mut tenant, 0, "job: number, depth: number", rules);
        let expected = written(&changes((0..=300).map(|job| format!("+{job},{job}"))));
        assert_eq!(write(&mut tenant, STEP, links), [format!("0: {expected}")], "{rules} with {reach}");
    }
}

/// Each improvement follows from the row that it displaces, so a collection deletes them all.
#[test]
fn a_cycle_that_improves_up_to_a_bound_reaches_it() {
    let rules = DEPTH.replace("n + 1", "min(n + 1, 500)");
    let mut tenant = tenant_with(Budget { work: 200_000, ..Budget::default() }, "job: number, depth: number", &rules);
    assert_eq!(write(&mut tenant, STEP, ["+0,1", "+1,0", "+1,2"]), ["0: +0,500 +1,500 +2,500"]);
    assert_eq!(write(&mut tenant, STEP, ["-1,0"]), ["0: +0,0 +1,1 +2,2 -0,500 -1,500 -2,500"]);
}

/// Recursions whose numbers improve along a path: without cycles, up to a bound, with a cost of either sign, through a
/// second pruned relation, through one that ignores the number, and with two recursive atoms.
const IMPROVING: [&str; 6] = [
    "answer(b, n + 1) :- answer(a, n), step(a, b), a < b.",
    "answer(b, min(n + 1, 9)) :- answer(a, n), step(a, b).",
    "answer(b, min(n + (a * 3 + b) % 7 - 3, 12)) :- answer(a, n), step(a, b).",
    ".decl other(a: number, n: number) other(a, m) <= other(a, n) :- m <= n.
     other(b, min(n + 2, 14)) :- answer(a, n), step(a, b). answer(b, n - 1) :- other(a, n), step(a, b).",
    ".decl seen(a: number) seen(a) :- answer(a, n), n > 1. answer(b, 3) :- seen(a), step(b, a).
     answer(b, n + 1) :- answer(a, n), step(a, b), a < b.",
    "answer(c, min(m + n + 1, 20)) :- answer(a, m), step(a, b), answer(b, n), step(b, c), b < c.",
];

#[test]
fn numbers_that_improve_along_paths_agree_with_the_reference() {
    for seed in 0..120 {
        let (rng, rules) = (&mut fastrand::Rng::with_seed(seed), IMPROVING[seed as usize % IMPROVING.len()]);
        let rules =
            format!("answer(a, a % 2) :- step(a, _), a % 3 < 2. answer(a, m) <= answer(a, n) :- m <= n. {rules}");
        let declarations = ".decl step, answer(a: number, b: number) .input step .output answer";
        let reference = Reference::new(&[File::new("paths.dl", format!("{declarations} {rules}"))]).unwrap();
        let mut tenant =
            Tenant::with_parallelism(Budget::default(), Parallelism { work: 1 << rng.u8(..10), threads: 1 });
        add(&mut tenant, 0, "a: number, n: number", &rules);
        let (mut links, jobs) = (BTreeSet::new(), rng.i64(4..16));
        for _ in 0..12 {
            let toggled = BTreeSet::from_iter((0..1 << rng.u8(..5)).map(|_| [rng.i64(0..jobs), rng.i64(0..jobs)]));
            links = &links ^ &toggled;
            let sign = |link| if links.contains(link) { '+' } else { '-' };
            write(&mut tenant, STEP, toggled.iter().map(|link| format!("{}{},{}", sign(link), link[0], link[1])));
            let rows = links.iter().map(|link| link.iter().copied().map(Constant::Number).collect()).collect();
            let answer: Rows = tenant.answer(QueryId(0)).iter().map(|(_, row)| owned(row)).collect();
            assert_eq!(answer, reference.evaluate(&[("step".into(), rows)].into())["answer"], "seed {seed}: {rules}");
        }
    }
}
