//! A tenant's queries side by side.

use std::collections::BTreeSet;

use cutwater_store::parallel::Parallelism;
use cutwater_tenant::Usage;

use super::{
    exactness::{QUERIES, churn},
    public::NARROW_QUERIES,
    *,
};

const STEPS: usize = 40;
/// Each key of the second search of `link` is known only once the first has been fetched.
const TWO_HOPS: (&str, &str) = ("a: symbol", "answer(c) :- score(a, 7), link(a, b), link(b, c), !link(c, a).");

/// Tenants that each have all the queries, and `link` as a public view. Returns each commit's outcomes and usage at each.
fn play<const N: usize>(seed: u64, budget: Budget, parallelisms: [Parallelism; N]) -> Vec<[(Vec<String>, Usage); N]> {
    let (links, random) = (PublicView::default(), &mut fastrand::Rng::with_seed(seed));
    let mut tenants = parallelisms.map(|parallelism| Tenant::with_parallelism(budget, parallelism));
    for tenant in &mut tenants {
        tenant.share(LINK, &links);
        for (query, (columns, rules)) in (0..).zip(NARROW_QUERIES.iter().chain(&QUERIES[4..10]).chain([&TWO_HOPS])) {
            add(tenant, query, columns, rules);
        }
        // These search all of the public view, which would leave the others nothing to fetch.
        (7..13).filter(|_| seed.is_multiple_of(2)).for_each(|query| tenant.remove(QueryId(query)));
    }
    let mut rows = [BTreeSet::new(), BTreeSet::new()];
    Vec::from_iter((1..STEPS).map(|step| {
        let changes = [LINK, SCORE].map(|view| churn(&mut rows[view], step, view, random));
        links.publish(step as u64, changes[..=LINK].iter());
        tenants.each_mut().map(|tenant| {
            tenant.advance_public(step as u64);
            tenant.change(SCORE, &changes[SCORE]);
            (commit(tenant), tenant.usage())
        })
    }))
}

#[test]
fn queries_answer_side_by_side_as_they_do_in_turn() {
    for seed in 0..8 {
        let parallelisms = [Parallelism::default(), Parallelism { work: 8 << (seed / 2), threads: 4 }];
        for (step, [in_turn, side_by_side]) in play(seed, Budget::default(), parallelisms).into_iter().enumerate() {
            assert_eq!(
                (in_turn.0, in_turn.1.rows),
                (side_by_side.0, side_by_side.1.rows),
                "step {step} of seed {seed}"
            );
        }
    }
}

#[test]
fn no_verdict_and_no_usage_depends_on_the_threads() {
    let budgets = [
        Budget { rows: 1_500, ..Budget::default() },
        Budget { bytes: 400_000, ..Budget::default() },
        Budget { work: 12_000, ..Budget::default() },
    ];
    for budget in budgets {
        let steps = (0..4).flat_map(|seed| play(seed, budget, [1, 8].map(|threads| Parallelism { work: 16, threads })));
        let mut outcomes = Vec::new();
        for [alone, together] in steps {
            assert_eq!(alone, together);
            outcomes.extend(alone.0);
        }
        assert!(outcomes.iter().any(|outcome| outcome.contains('(')), "no query has exceeded {budget:?}");
    }
}

#[test]
fn one_querys_large_step_is_divided_and_comes_to_the_same() {
    let rules = [
        "answer(a, b) :- step(a, b).",
        "answer(a, n) :- step(a, b), n = range(0, b % 4).",
        "answer(a, c) :- step(a, b), step(b, c).",
        "answer(a, b) :- step(a, b), !step(b, _).",
        "answer(a, b) :- step(a, b), a < 9. answer(a, c) :- answer(a, b), step(b, c).",
        "answer(a, n) :- step(a, _), n = count : { step(a, _) }.",
    ];
    let budgets =
        [Budget::default(), Budget { rows: 900, ..Budget::default() }, Budget { work: 5_000, ..Budget::default() }];
    for (rules, budget) in rules.into_iter().flat_map(|rules| budgets.map(|budget| (rules, budget))) {
        let divided = |threads| Parallelism { work: 64, threads };
        let mut tenants =
            [Parallelism::default(), divided(1), divided(8)].map(|it| Tenant::with_parallelism(budget, it));
        for tenant in &mut tenants {
            add(tenant, 0, "a: number, b: number", rules);
            commit(tenant);
        }
        let (random, mut rows) = (&mut fastrand::Rng::with_seed(1), BTreeSet::new());
        for size in [300, 1, 700, 2, 1500, 1] {
            let toggled = BTreeSet::from_iter((0..size).map(|_| (random.u8(..50), random.u8(..60))));
            let change = |row: &(u8, u8)| format!("{}{},{}", if rows.contains(row) { '-' } else { '+' }, row.0, row.1);
            let changes = Vec::from_iter(toggled.iter().map(change));
            rows = &rows ^ &toggled;
            let [whole, alone, together] =
                tenants.each_mut().map(|it| (write(it, STEP, changes.iter().map(String::as_str)), it.usage()));
            assert_eq!(alone, together, "{rules} within {budget:?}");
            if budget.work == Budget::default().work {
                assert_eq!((whole.0, whole.1.rows), (together.0, together.1.rows), "{rules} within {budget:?}");
            }
        }
    }
}

#[test]
fn a_query_may_outgrow_its_share_but_not_the_budget() {
    let budget = Budget { rows: 4_000, work: 1_000_000, ..Budget::default() };
    let mut tenant = Tenant::with_parallelism(budget, Parallelism { work: 8, threads: 4 });
    add(&mut tenant, 0, "n: number", "answer(a) :- step(a, _).");
    add(&mut tenant, 1, "n: number", "answer(n) :- step(a, b), n = range(a, b).");
    add(&mut tenant, 2, "n: number", "answer(n) :- step(a, b), n = range(a, 10 * b).");
    add(&mut tenant, 3, "n: number", "answer(a) :- step(a, b), n = range(a, 1000 * b), n < a.");
    commit(&mut tenant);
    let outcomes = write(&mut tenant, STEP, ["+0,3000", "+1,1"]);
    assert_eq!([&outcomes[0], &outcomes[2], &outcomes[3]], ["0: +0 +1", "2: Rows(4000)", "3: Work(1000000)"]);
    assert_eq!(tenant.answer(QueryId(1)).iter().count(), 3000);
    assert_eq!(write(&mut tenant, STEP, ["-0,3000", "-1,1"]).len(), 2);
    assert_eq!(tenant.usage().rows, 0);
}
