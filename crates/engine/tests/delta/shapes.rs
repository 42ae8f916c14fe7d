//! Queries of one shape share a plan, and are still judged one by one.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_rows::Tally;
use cutwater_store::parallel::Parallelism;
use fastrand::Rng;

use super::*;

/// A tenant with so many queries, added one at a time.
fn tenant_of(budget: Budget, queries: u64, columns: &str, rules: impl Fn(u64) -> String) -> Tenant {
    let mut tenant = Tenant::new(budget);
    for query in 0..queries {
        add(&mut tenant, query, columns, &rules(query));
        assert_eq!(commit(&mut tenant), NOTHING);
    }
    tenant
}

/// Of 2,000 queries, a row must concern just one, and cost less than a unit of work for every tenth.
#[track_caller]
fn check_index(rules: impl Fn(u64) -> String, (view, row): (usize, &str), concerned: u64) {
    let mut tenant = tenant_of(Budget::default(), 2000, "n: number", |query| format!("answer(1) :- {}.", rules(query)));
    assert!(tenant.usage().plans <= 4, "{} plans", tenant.usage().plans);
    for sign in ['+', '-'] {
        let before = tenant.usage().work;
        assert_eq!(write(&mut tenant, view, [format!("{sign}{row}")]), [format!("{concerned}: {sign}1")]);
        assert!(tenant.usage().work - before < 200, "{} units", tenant.usage().work - before);
    }
}

#[test]
fn a_row_finds_its_queries_by_their_keys_and_bounds() {
    check_index(|q| format!("step({q}, _)"), (STEP, "77,0"), 77);
    check_index(|q| format!("step(a, _), a >= {}, a < {}", 10 * q, 10 * q + 10), (STEP, "775,0"), 77);
    check_index(|q| format!("step(a, _), a > {q}"), (STEP, "1,0"), 0);
    check_index(|q| format!("step(a, _), a < -{q}"), (STEP, "-1,0"), 0);
    check_index(|q| format!("step(a, b), {q} > a * b"), (STEP, "2,999"), 1999);
    check_index(|q| format!("step({}, b), b > {q}", q % 2), (STEP, "1,3"), 1);
}

#[test]
fn a_row_finds_its_queries_by_their_ranges_of_symbols() {
    let range = |q| format!(r#"s >= "a-long-prefix-{q:04}", s < "a-long-prefix-{q:04}z""#);
    check_index(|q| format!("score(s, _), {}", range(q)), (SCORE, "a-long-prefix-0077-x,0"), 77);
    check_index(|q| format!("score(s, {}), {}", q % 2, range(q)), (SCORE, "a-long-prefix-0077,1"), 77);
    check_index(|q| format!(r#"score(s, _), s < "k{q:04}""#), (SCORE, "k1998,0"), 1999);
    check_index(|q| format!(r#"score(s, _), s > "k{q:04}""#), (SCORE, "k0001,0"), 0);
}

#[test]
fn a_row_finds_its_queries_by_their_blocks_and_addresses() {
    let block = |q| format!("10.{}.{}.0", q / 100, q % 100);
    check_index(|q| format!(r#"score(s, _), cidr_contains("{}/24", s)"#, block(q)), (SCORE, "10.1.77.9,0"), 177);
    check_index(|q| format!(r#"score(s, _), cidr_contains(s, "{}")"#, block(q)), (SCORE, "10.1.77.0/25,0"), 177);
}

#[test]
fn many_ranges_are_built_without_a_scan_for_each() {
    let ranges: [fn(u64) -> String; 2] =
        [|q| format!("n >= {q}, n <= {q}"), |q| format!(r#"s >= "k{q}", s <= "k{q}""#)];
    for range in ranges {
        let mut tenant = Tenant::new(Budget::default());
        (0..2000).for_each(|q| add(&mut tenant, q, "n: number", &format!("answer(n) :- score(s, n), {}.", range(q))));
        let outcomes = write(&mut tenant, SCORE, (0..2000).map(|n| format!("+k{n},{n}")));
        assert_eq!(outcomes, Vec::from_iter((0..2000).map(|n| format!("{n}: +{n}"))));
        assert!(tenant.usage().work < 2000 * 2000 / 2, "{} units", tenant.usage().work);
    }
}

#[test]
fn a_row_of_a_later_atom_finds_its_queries_however_many_rows_lead_to_it() {
    let rules = |q| format!(r#"answer(n) :- link("m{q}", image), score(image, n)."#);
    let mut tenant = tenant_of(Budget::default(), 2000, "n: number", rules);
    write(&mut tenant, LINK, (1999..4000).map(|n| format!("+m{n},common")));
    let before = tenant.usage().work;
    assert_eq!(write(&mut tenant, SCORE, ["+common,7"]), ["1999: +7"]);
    assert!(tenant.usage().work - before < 200);
}

#[test]
fn a_runaway_constant_ends_only_its_query_and_the_others_come_together_again() {
    let budget = Budget { rows: 10_000, bytes: 8 << 20, work: 200_000 };
    let runaways = [
        ("answer(n) :- step(KEY, b), n = range(0, b), n * n = 1.", "Work(200000)"),
        ("answer(n) :- step(KEY, b), n = range(1, b).", "Rows(10000)"),
        ("answer(n - 1) :- step(KEY, _), n = sum b : { step(KEY, b) }.", "step(77, _), n = sum"),
    ];
    for (rules, reason) in runaways {
        let mut tenant = tenant_of(budget, 500, "n: number", |query| rules.replace("KEY", &query.to_string()));
        let rows = ["+76,2".into(), format!("+77,{}", i64::MAX), "+77,2".into(), "+78,2".into()];
        let outcomes = write(&mut tenant, STEP, rows);
        assert_eq!((outcomes.len(), [&*outcomes[0], &outcomes[2]]), (3, ["76: +1", "78: +1"]), "{outcomes:?}");
        assert!(outcomes[1].starts_with("77: ") && outcomes[1].contains(reason), "{outcomes:?}");
        assert!((2..100).contains(&tenant.usage().plans));
        for sign in ['+', '-'].into_iter().cycle().take(1000) {
            if tenant.usage().plans > 1 {
                assert_eq!(write(&mut tenant, STEP, (100..500).map(|key| format!("{sign}{key},2"))).len(), 400);
            }
        }
        assert_eq!((tenant.usage().plans, written(&tenant.answer(QueryId(76)))), (1, "+1".into()));
    }
}

#[test]
fn queries_that_leave_a_group_leave_nothing_behind() {
    let mut tenant = tenant_of(Budget::default(), 100, "n: number", |q| format!("answer(b) :- step(a, b), a <= {q}."));
    write(&mut tenant, STEP, (0..100).map(|n| format!("+{n},{n}")));
    (1..100).for_each(|query| tenant.remove(QueryId(query)));
    assert_eq!((commit(&mut tenant).len(), tenant.usage().rows), (0, 1));
    tenant.remove(QueryId(0));
    assert_eq!((commit(&mut tenant).len(), tenant.usage().bytes, tenant.usage().plans), (0, 0, 0));
}

/// One key grows at each cut, and at some a view is in a gap. Ties aside, there is one right victim.
#[test]
fn a_tenant_at_its_quota_loses_the_same_queries_whether_they_share_or_not() {
    let shapes = [
        "answer(b) :- step(KEY, b).",
        "answer(c) :- step(KEY, b), shared(b, c).",
        "answer(b) :- shared(KEY, b), !step(KEY, b).",
        ".decl all(b: number) all(b) :- step(0, b). answer(b) :- all(b), b > KEY.",
    ];
    let (mut failures, mut shared_cuts) = (0, 0);
    for seed in 0..40 {
        let (rng, public) = (&mut Rng::with_seed(seed), PublicView::default());
        let mut tenants = [2, usize::MAX].map(|from| {
            let mut tenant = Tenant::new(Budget { rows: 3000, ..Budget::default() });
            tenant.share(SHARED, &public);
            tenant.group_from(from);
            tenant
        });
        for cut in 1..80 {
            let (key, size, is_public) = (rng.u64(..20), rng.u64(..100), rng.bool());
            let rows = changes((0..size).map(|n| format!("+{key},{}", if n == 0 { cut } else { 100 * cut + n })));
            let rules = shapes[rng.usize(..shapes.len())].replace("KEY", &rng.u64(..20).to_string());
            let (query, fuel) = (rng.u64(..30), rng.u64(..5000));
            public.publish(cut, [&rows].into_iter().filter(|_| is_public));
            let [shared, alone] = tenants.each_mut().map(|tenant| {
                tenant.advance_public(cut);
                tenant.change_all(STEP, &std::slice::from_ref(&rows)[..usize::from(!is_public)]);
                add(tenant, query, "n: number", &rules);
                described(tenant.commit(fuel).or_else(|| tenant.commit(u64::MAX)).unwrap())
            });
            assert_eq!(shared, alone, "seed {seed}, cut {cut}");
            failures += alone.iter().filter(|outcome| outcome.contains("Rows")).count();
            shared_cuts += usize::from(tenants[0].usage().plans < tenants[1].usage().plans);
        }
    }
    assert!(failures > 40 && shared_cuts > 1000, "{failures} failures, and {shared_cuts} cuts with a group");
}

/// Groups are split and dissolved at every stage of a commit, for each kind of limit, while members come and go.
#[test]
fn whatever_limits_are_met_the_diffs_of_the_queries_that_are_left_are_exact() {
    let shapes = [
        "answer(c) :- step(KEY, b), shared(b, c).",
        "answer(b) :- shared(KEY, b), !step(KEY, b).",
        "answer(n) :- step(a, b), a >= KEY, n = count : { shared(b, _) }.",
        "answer(KEY). answer(b) :- answer(a), shared(a, b), step(b, _).",
        "answer(n) :- n = max b : { step(a, b), a < KEY, !shared(a, b) }.",
    ];
    let (mut failures, mut shared_cuts) = (0, 0);
    for seed in 0..150 {
        let (rng, public) = (&mut Rng::with_seed(seed), PublicView::default());
        let budget = Budget { rows: 500 << rng.u32(..6), bytes: 50_000 << rng.u32(..5), work: 5000 << rng.u32(..6) };
        let mut tenant = Tenant::with_parallelism(budget, Parallelism { work: 8 << rng.u32(..12), threads: 1 });
        let (mut unlimited, mut answers) = (Tenant::new(Budget::default()), BTreeMap::<u64, Tally>::new());
        let mut views = [BTreeSet::new(), BTreeSet::new()];
        tenant.share(SHARED, &public);
        tenant.group_from(rng.usize(1..5));
        unlimited.group_from(usize::MAX);
        for cut in 1..40 {
            if rng.u8(..20) == 0 {
                tenant.rebuild(Basis::Merged);
            }
            let [own, common] = views.each_mut().map(|view| {
                let (count, width) = (rng.usize(..8).pow(3), 12 << rng.u32(..5));
                let rows = BTreeSet::from_iter((0..count).map(|_| (rng.u32(..12), rng.u32(..width))));
                let signed = changes(
                    rows.iter().map(|it| format!("{}{},{}", if view.contains(it) { '-' } else { '+' }, it.0, it.1)),
                );
                *view = &*view ^ &rows;
                signed
            });
            public.publish(cut, [&common].into_iter());
            tenant.advance_public(cut);
            tenant.change(STEP, &own);
            [(STEP, own), (SHARED, common)].iter().for_each(|(view, rows)| unlimited.change(*view, rows));
            for query in (10 * cut..).take(rng.usize(..5)) {
                let rules =
                    shapes[(seed as usize + rng.usize(..2)) % shapes.len()].replace("KEY", &rng.u8(..12).to_string());
                [&mut tenant, &mut unlimited].into_iter().for_each(|it| add(it, query, "n: number", &rules));
                answers.insert(query, Tally::default());
            }
            let mut outcomes = tenant.commit([rng.u64(..20_000), u64::MAX][rng.usize(..2)]);
            while outcomes.is_none() {
                if let Some(query) = rng.choice(answers.keys().copied()).filter(|_| rng.u8(..8) == 0) {
                    tenant.remove(QueryId(query));
                    answers.remove(&query);
                }
                outcomes = tenant.commit_in_turns(u64::MAX, rng.u64(1..20_000));
            }
            commit(&mut unlimited);
            for (QueryId(query), outcome) in outcomes.unwrap() {
                match (outcome, answers.get_mut(&query)) {
                    (Outcome::Changed(lists), Some(answer)) => lists.iter().for_each(|list| answer.add_all(list)),
                    _ => failures += usize::from(answers.remove(&query).is_some()),
                }
            }
            for (&query, sum) in &answers {
                let expected = written(&unlimited.answer(QueryId(query)));
                let found = [written(&sum.to_changes()), written(&tenant.answer(QueryId(query)))];
                assert_eq!(found, [&*expected; 2], "seed {seed}, cut {cut}, query {query}");
                assert!(sum.iter().all(|(_, count)| matches!(count, 0 | 1)));
            }
            shared_cuts += usize::from(tenant.usage().plans < answers.len() as u64);
        }
        answers.keys().for_each(|&query| tenant.remove(QueryId(query)));
        assert_eq!((commit(&mut tenant).len(), tenant.usage().plans, tenant.usage().rows), (0, 0, 0), "seed {seed}");
    }
    assert!(failures > 500 && shared_cuts > 1000, "{failures} failures, and {shared_cuts} cuts with a group");
}
