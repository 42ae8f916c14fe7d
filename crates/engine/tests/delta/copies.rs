//! Two copies of a tenant that have the same rows and queries, but different pasts, are charged the same work.
//!
//! Recursion is left out: what a deletion costs there depends on the ranks, and so on the order in which rows came.

use std::collections::BTreeSet;

use cutwater_store::parallel::Parallelism;
use fastrand::Rng;

use super::{
    joins::{churn, rule},
    *,
};

const SEEDS: u64 = 600;

/// The outcomes of a commit, and its work.
fn metered_commit(tenant: &mut Tenant) -> (Vec<String>, u64) {
    let before = tenant.usage().work;
    (commit(tenant), tenant.usage().work - before)
}

fn apply(tenant: &mut Tenant, [step, shared]: &[Changes; 2]) -> (Vec<String>, u64) {
    tenant.change(STEP, step);
    tenant.change(SHARED, shared);
    metered_commit(tenant)
}

/// One copy lives through many changes, and the other restarts and loads their result. Then both get the same changes.
#[test]
fn a_join_costs_the_same_after_a_restart_whichever_branches_it_takes() {
    for seed in 0..SEEDS {
        let random = &mut Rng::with_seed(seed);
        let rules = rule(random);
        if rules.matches("answer(").count() > 2 {
            continue;
        }
        let parallelism = Parallelism { work: 1 << random.usize(8..16), threads: 1 };
        let start = || {
            let mut tenant = Tenant::with_parallelism(Budget::default(), parallelism);
            add(&mut tenant, 0, "a: number, b: number", &rules);
            tenant
        };
        let (mut copies, mut rows) = (vec![start()], [BTreeSet::new(), BTreeSet::new()]);
        for step in 0..16 {
            let changed = rows.each_mut().map(|rows| churn(rows, random));
            let results = Vec::from_iter(copies.iter_mut().map(|copy| apply(copy, &changed)));
            assert_eq!(results.first(), results.last(), "step {step} of seed {seed}: {rules}");
            if step == 8 {
                copies.push(start());
                apply(&mut copies[1], &rows.each_ref().map(|rows| changes(rows.iter().map(|row| format!("+{row}")))));
            }
        }
    }
}

#[test]
fn a_new_query_costs_the_same_whatever_its_view_once_held() {
    let [mut churned, mut loaded] = [(); 2].map(|()| Tenant::new(Budget::default()));
    write(&mut churned, STEP, (0..1000).map(|n| format!("+{n},0")));
    write(&mut churned, STEP, (0..400).map(|n| format!("-{n},0")));
    write(&mut loaded, STEP, (400..1000).map(|n| format!("+{n},0")));
    [&mut churned, &mut loaded].into_iter().for_each(|copy| add(copy, 0, "n: number", "answer(a + b) :- step(a, b)."));
    assert_eq!(metered_commit(&mut churned), metered_commit(&mut loaded));
}

/// Which tenant asks first depends on the threads, and how many versions are held on the slowest tenant.
#[test]
fn a_public_index_costs_each_tenant_the_same_whoever_has_built_it() {
    let scores = PublicView::default();
    scores.publish(1, [changes((0..1000).map(|n| format!("+vm{n},{n}")))].iter());
    let ask = || {
        let mut tenant = Tenant::new(Budget::default());
        tenant.share(SCORE, &scores);
        tenant.advance_public(1);
        add(&mut tenant, 0, "n: number", r#"answer(n) :- score("vm7", n)."#);
        metered_commit(&mut tenant)
    };
    let first = ask();
    assert_eq!(ask(), first);
    scores.publish(2, [changes((1000..2000).map(|n| format!("+vm{n},{n}")))].iter());
    forget_before(&scores, 1);
    assert_eq!(ask(), first);
}

/// The view was empty when the index was built.
#[test]
fn a_restored_query_may_index_a_view_that_has_grown_beyond_one_budget() {
    let (budget, rules) = (Budget { work: 5_000, ..Budget::default() }, r#"answer(b) :- link("root", b)."#);
    let links = || (0..3000).map(|n| format!("+vm{n},x")).chain(["+root,a".to_owned()]);
    assert_eq!(write(&mut tenant_with(budget, "b: symbol", rules), LINK, links()), ["0: +a"]);
    let mut restarted = Tenant::new(budget);
    restarted.restore(
        QueryId(0),
        &plan(&format!(".decl answer(b: symbol)\n.output answer\n{rules}")),
        &[LINK],
        Basis::Passed,
    );
    assert_eq!(write(&mut restarted, LINK, links()), ["0: +a"]);
}
