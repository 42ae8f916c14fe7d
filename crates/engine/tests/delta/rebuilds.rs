//! A query is judged by what it needs, and not by how it is evaluated.

use std::collections::BTreeSet;

use cutwater_engine::Patience;
use fastrand::Rng;

use super::*;

const SMALL: Budget = Budget { rows: 10_000, bytes: 1 << 20, work: 50_000 };

fn restore(tenant: &mut Tenant, query: u64, (columns, rules): (&str, &str), basis: Basis) {
    let plan = plan(&format!(".decl answer({columns})\n.output answer\n{rules}"));
    let view = |name: &str| VIEWS.iter().position(|view| view.0 == name).unwrap();
    tenant.restore(QueryId(query), &plan, &Vec::from_iter(plan.inputs().map(|(_, input)| view(&input.name))), basis);
}

/// A row of `step` costs a few steps, but from scratch each is paired with each row of `wide`.
const LOPSIDED: (&str, &str) = ("a: number", "answer(a) :- wide(0, a, g, _, _, _), step(g, n), n * n < 4.");

fn lopsided_rows() -> [(usize, Vec<String>); 2] {
    let machines = (0..1500).map(|n| format!("+0,{n},1,0,0,0")).chain(["+0,-1,2,0,0,0".into()]);
    [(3, machines.collect()), (STEP, (0..1500).map(|n| format!("+1,{}", n + 2)).chain(["+2,0".into()]).collect())]
}

fn grown_lopsided() -> Tenant {
    let mut tenant = tenant_with(SMALL, LOPSIDED.0, LOPSIDED.1);
    assert_eq!(lopsided_rows().map(|(view, rows)| write(&mut tenant, view, rows)).concat(), ["0: +-1"]);
    tenant
}

#[test]
fn a_rebuild_may_take_the_square_of_the_work_of_growing() {
    assert!(grown_lopsided().usage().work < 2 * SMALL.work);
    for basis in [Basis::Passed, Basis::Merged] {
        let mut tenant = Tenant::new(SMALL);
        restore(&mut tenant, 0, LOPSIDED, basis);
        lopsided_rows().into_iter().for_each(|(view, rows)| tenant.change(view, &changes(rows)));
        assert!(tenant.commit_in_turns(u64::MAX, u64::MAX).is_none() && tenant.long_rebuild().is_some());
        assert!(tenant.usage().work < 2 * SMALL.work, "the first turn is no longer for that");
        assert_eq!(commit(&mut tenant), ["0: +-1"]);
        assert!(tenant.usage().work > 100 * SMALL.work);
    }
}

/// The last write begins with the rows that are filtered. From scratch the filter comes last.
#[test]
fn a_rebuild_may_take_a_higher_power_of_the_work_of_growing_where_nobody_has_judged() {
    let direct = "answer(a) :- wide(0, a, g, _, _, _), wide(1, g, l, h, _, _), step(h, n), n * n < 4, l + a != n + 7.";
    let indirect = ".decl far(g: number, l: number, h: number) far(g, l, h) :- wide(1, g, l, h, _, _).
        answer(a) :- wide(0, a, g, _, _, _), far(g, l, h), step(h, n), n * n < 4, l + a != n + 7.";
    let writes: [(usize, Vec<String>); 3] = [
        (3, (0..250).map(|n| format!("+0,{n},1,0,0,0")).chain(["+0,-1,2,0,0,0".into()]).collect()),
        (3, (0..250).map(|n| format!("+1,1,{n},1,0,0")).chain(["+1,2,0,2,0,0".into()]).collect()),
        (STEP, (0..250).map(|n| format!("+1,{}", n + 2)).chain(["+2,0".into()]).collect()),
    ];
    let budget = Budget { rows: 200_000, bytes: 64 << 20, work: 500_000 };
    for rules in [direct, indirect] {
        let mut grown = tenant_with(budget, "a: number", rules);
        assert_eq!(writes.clone().map(|(view, rows)| write(&mut grown, view, rows)).concat(), ["0: +-1"]);
        let mut tenant = Tenant::new(budget);
        restore(&mut tenant, 0, ("a: number", rules), Basis::Merged);
        writes.iter().for_each(|(view, rows)| tenant.change(*view, &changes(rows.clone())));
        assert_eq!(commit(&mut tenant), ["0: +-1"]);
        grown.rebuild(Basis::Merged);
        assert_eq!(write(&mut grown, STEP, ["+2,1"]), [""; 0]);
    }
}

#[test]
fn a_run_that_is_short_of_fuel_is_judged_by_the_work_of_its_own_cut() {
    let mut tenant = grown_lopsided();
    tenant.change(3, &changes(["+0,-2,1,0,0,0", "+0,-3,2,0,0,0", "-0,-1,2,0,0,0"]));
    assert!(tenant.commit(1000).is_none());
    assert_eq!(commit(&mut tenant), ["0: +-3 --1"]);

    tenant.change(3, &changes((2000..2020).map(|n| format!("+0,{n},1,0,0,0"))));
    assert!(tenant.commit(1000).is_none());
    assert_eq!(commit(&mut tenant), ["0: Work(50000)"]);
}

#[test]
fn a_runaway_that_was_never_judged_has_a_turn_of_its_own_and_can_be_removed() {
    for basis in [Basis::Passed, Basis::Merged, Basis::Tried(0)] {
        let mut tenant = Tenant::new(SMALL);
        restore(&mut tenant, 0, ("n: number", "answer(x) :- step(_, n), x = range(n, 2000000000), x * x < 0."), basis);
        restore(&mut tenant, 1, ("n: number", "answer(n) :- step(_, n)."), basis);
        tenant.change(STEP, &changes(["+0,0"]));
        assert_eq!((tenant.commit_in_turns(u64::MAX, u64::MAX), tenant.long_rebuild()), (None, Some(QueryId(0))));
        tenant.remove(QueryId(0));
        assert_eq!(tenant.long_rebuild(), None);
        assert_eq!(commit(&mut tenant), ["1: +0"]);
        assert!(tenant.usage().work < 2 * SMALL.work);
    }
}

#[test]
fn a_rebuild_is_held_to_the_quota_of_rows() {
    for basis in [Basis::Merged, Basis::Tried(0)] {
        let mut tenant = Tenant::new(Budget { rows: 1000, ..SMALL });
        restore(&mut tenant, 0, ("n: number", "answer(0). answer(n + 1) :- answer(n)."), basis);
        assert_eq!(commit(&mut tenant), ["0: Rows(1000)"]);
    }
}

const STEADY: (&str, &str) = ("n: number", "answer(n) :- step(0, n).");

/// Query 0 has 600 rows and query 1 has 100. One of them gains 350 while 0 is away.
#[test]
fn a_query_that_comes_back_takes_the_room_of_no_other() {
    for (grown, basis) in [0, 1].into_iter().flat_map(|it| [(it, Basis::Merged), (it, Basis::Tried(0))]) {
        let mut tenant = tenant_with(Budget { rows: 1000, ..SMALL }, STEADY.0, STEADY.1);
        add(&mut tenant, 1, "n: number", "answer(n) :- step(1, n).");
        write(&mut tenant, STEP, (0..700).map(|n| format!("+{},{n}", n / 600)));
        tenant.remove(QueryId(0));
        write(&mut tenant, STEP, (1000..1350).map(|n| format!("+{grown},{n}")));
        restore(&mut tenant, 0, STEADY, basis);
        assert_eq!(commit(&mut tenant), ["0: Rows(1000)"]);
        assert_eq!(tenant.answer(QueryId(1)).len(), 100 + 350 * grown);

        write(&mut tenant, STEP, (1000..1050).map(|n| format!("-{grown},{n}")));
        restore(&mut tenant, 0, STEADY, basis);
        commit(&mut tenant);
        assert_eq!([0, 1].map(|id| tenant.answer(QueryId(id)).len()), [900 - 300 * grown, 100 + 300 * grown]);
    }
}

#[test]
fn a_query_that_has_been_tried_has_the_present_quota_and_twice_the_work_of_its_trial() {
    let back = |rows, work| {
        let mut tenant = Tenant::new(SMALL);
        tenant.set_budget(Budget { rows, ..SMALL });
        write(&mut tenant, STEP, (0..60).map(|row| format!("+{row},0")));
        restore(&mut tenant, 0, DEAR, Basis::Tried(work));
        (commit(&mut tenant).remove(0), tenant.usage().work)
    };
    let (answer, work) = back(60, u64::MAX);
    assert_eq!(answer.split(' ').count(), 61, "{answer}");
    assert_eq!(back(60, work / 2).0, answer);
    assert_eq!(back(60, work / 4).0, "0: Work(50000)");
    assert_eq!(back(59, work).0, "0: Rows(59)");
}

/// Each row of `step` takes most of a budget, so a few hundred take far more than their pairs allow.
const DEAR: (&str, &str) = ("a: number", "answer(a) :- step(a, b), x = range(b, 9000), x * (x + a) = b.");

#[test]
fn a_query_that_grew_slowly_outlives_a_skip_and_a_gap() {
    for is_gap in [false, true] {
        let mut tenant = tenant_with(SMALL, DEAR.0, DEAR.1);
        (0..60).for_each(|row| assert_eq!(write(&mut tenant, STEP, [format!("+{row},0")]), [format!("0: +{row}")]));
        if is_gap {
            tenant.remove(QueryId(0));
            commit(&mut tenant);
            restore(&mut tenant, 0, DEAR, Basis::Merged);
        } else {
            tenant.rebuild(Basis::Merged);
        }
        write(&mut tenant, STEP, ["+60,0"]);
        assert_eq!(tenant.answer(QueryId(0)).iter().count(), 61);
    }
}

/// As after a restore from a backup, or if the evaluator has started within a gap.
#[test]
fn a_query_that_grew_slowly_outlives_a_start_at_a_cut_that_nobody_has_judged() {
    let mut grown = tenant_with(SMALL, DEAR.0, DEAR.1);
    (0..60).for_each(|row| _ = write(&mut grown, STEP, [format!("+{row},0")]));
    let mut tenant = Tenant::new(SMALL);
    restore(&mut tenant, 0, DEAR, Basis::Merged);
    write(&mut tenant, STEP, (0..60).map(|row| format!("+{row},0")));
    assert_eq!(tenant.answer(QueryId(0)).iter().count(), 60);
}

#[test]
fn a_query_that_grew_with_thousands_of_quotas_outlives_such_a_start() {
    let (budget, query) = (Budget { work: 10_000, ..SMALL }, (DEAR.0, &*DEAR.1.replace("9000", "1700")));
    let mut grown = tenant_with(budget, query.0, query.1);
    (0..5000).for_each(|row| assert_eq!(write(&mut grown, STEP, [format!("+{row},0")]), [format!("0: +{row}")]));
    let mut tenant = Tenant::new(budget);
    restore(&mut tenant, 0, query, Basis::Merged);
    write(&mut tenant, STEP, (0..5000).map(|row| format!("+{row},0")));
    assert_eq!(tenant.answer(QueryId(0)).iter().count(), 5000, "bug 79: it is ended");
}

/// Writes three views, the last with the rows that are filtered, and then starts at that cut as after a restore.
fn restore_a_join_of_three(rules: &str, size: usize, work: u64) -> Vec<String> {
    let writes: [(usize, Vec<String>); 3] = [
        (3, (0..size).map(|n| format!("+0,{n},1,0,0,0")).chain(["+0,-1,2,0,0,0".into()]).collect()),
        (STEP, (0..size).map(|n| format!("+1,{n}")).chain(["+2,-1".into()]).collect()),
        (SCORE, (0..size).map(|n| format!("+p{n:060},1")).chain(["+ssh,2".into()]).collect()),
    ];
    let budget = Budget { rows: 200_000, bytes: 64 << 20, work };
    let mut grown = tenant_with(budget, "a: number, l: number, s: symbol", rules);
    assert_eq!(writes.clone().map(|(view, rows)| write(&mut grown, view, rows)).concat(), ["0: +-1,-1,ssh"]);
    let mut tenant = Tenant::new(budget);
    restore(&mut tenant, 0, ("a: number, l: number, s: symbol", rules), Basis::Merged);
    writes.iter().for_each(|(view, rows)| tenant.change(*view, &changes(rows.clone())));
    commit(&mut tenant)
}

const COSTLY_JOIN: &str =
    r#"answer(a, l, s) :- wide(0, a, g, _, _, _), step(g, l), score(s, g), match("s+h|ft+p", s)."#;

#[test]
fn a_combination_of_rows_has_the_work_that_its_filter_takes() {
    assert_eq!(restore_a_join_of_three(COSTLY_JOIN, 60, 50_000), ["0: +-1,-1,ssh"]);
}

#[test]
fn each_rule_and_fact_of_a_relation_adds_to_the_combinations_of_its_readers() {
    let eight = |clause: fn(usize) -> String| String::from_iter((0..8).map(clause));
    let united = eight(|k| format!("host(0, a + {}, g) :- wide(0, a, g, _, _, _), a >= 0. ", 1000 * k));
    let recursive = format!("{united} host(t, a, g) :- host(t, b, g), link(_, _), a = b + 1, a < 0.");
    let facts = String::from_iter((0..320).map(|n| format!("host(0, {n}, 1). ")));
    for hosts in [united, recursive, facts] {
        let join = COSTLY_JOIN.replace("wide(0, a, g, _, _, _)", "host(0, a, g)");
        let rules = format!(".decl host(tier: number, a: number, g: number) host(0, -1, 2). {hosts} {join}");
        assert_eq!(restore_a_join_of_three(&rules, 40, 100_000), ["0: +-1,-1,ssh"], "{hosts}");
    }
}

#[test]
fn a_join_that_was_cheap_to_grow_may_take_thousands_of_quotas_from_scratch() {
    assert_eq!(restore_a_join_of_three(COSTLY_JOIN, 200, 50_000), ["0: +-1,-1,ssh"], "bug 79: it is ended");
}

/// Bug 79. In the order in which it is written, the join takes more than any rebuild at such a cut may.
#[test]
fn a_rebuild_that_runs_out_of_work_starts_again_from_the_view_that_is_filtered() {
    let mut tenant = Tenant::new(Budget { rows: 200_000, bytes: 64 << 20, work: 1000 });
    let chain = COSTLY_JOIN.replace("step(g, l), score(s, g)", "wide(g, l, h, _, _, _), score(s, h)");
    restore(&mut tenant, 0, ("a: number, l: number, s: symbol", &chain), Basis::Merged);
    tenant.change(3, &changes((0..600).map(|n| format!("+{},{n},1,0,0,0", n % 2))));
    tenant.change(3, &changes(["+0,-1,2,0,0,0", "+2,-1,2,0,0,0"]));
    let scores = (0..300).map(|n| format!("+p{n},1")).chain(["+ssh,2".into()]);
    assert_eq!(write(&mut tenant, SCORE, scores), ["0: +-1,-1,ssh"]);
    assert!(tenant.usage().work > 16_384 * 1000);
    assert_eq!(write(&mut tenant, SCORE, ["+ftp,2", "-ssh,2"]), ["0: +-1,-1,ftp --1,-1,ssh"]);
    assert_eq!(write(&mut tenant, 3, ["-2,-1,2,0,0,0"]), ["0: --1,-1,ftp"]);
}

#[test]
fn a_query_comes_back_after_a_restore_however_many_cuts_it_grew_by() {
    let rules = "answer(x) :- step(a, n), x = range(n, 450), x > a.";
    let mut tenant = tenant_with(Budget::default(), "n: number", rules);
    write(&mut tenant, STEP, ["+500,0"]);
    let (budget, rows) = (Budget { work: 1000, ..Budget::default() }, (500..60_000).map(|a| format!("+{a},0")));
    tenant.set_budget(budget);
    rows.clone().skip(1).for_each(|row| assert!(write(&mut tenant, STEP, [row]).is_empty()));
    let mut restored = Tenant::new(budget);
    restore(&mut restored, 0, ("n: number", rules), Basis::Merged);
    assert_eq!(write(&mut restored, STEP, rows), ["0: Work(1000)"]);

    let mut trial = restored.copy_views([STEP]);
    trial.set_budget(Budget { work: 2 * restored.usage().view_rows * budget.work, ..budget });
    add(&mut trial, 0, "n: number", rules);
    assert!(commit(&mut trial).is_empty(), "bug 79: no trial has enough work");
    restore(&mut restored, 0, ("n: number", rules), Basis::Tried(trial.usage().work));
    assert!(commit(&mut restored).is_empty(), "bug 79: it does not come back");
}

#[test]
fn a_runaway_that_was_never_judged_is_ended_by_its_rebuild() {
    for basis in [Basis::Passed, Basis::Merged] {
        let mut tenant = Tenant::new(SMALL);
        restore(&mut tenant, 0, ("n: number", "answer(x) :- step(_, n), x = range(n, 2000000000), x * x < 0."), basis);
        assert_eq!(write(&mut tenant, STEP, ["+0,0"]), ["0: Work(50000)"]);
        assert!(tenant.usage().work < 50 * SMALL.work);
    }
}

#[test]
fn steps_that_only_churn_earn_a_runaway_no_more_for_going_on() {
    let (budget, query) = (Budget { work: 10_000, ..SMALL }, (DEAR.0, &*DEAR.1.replace("9000", "1700")));
    let mut tenant = tenant_with(budget, query.0, query.1);
    (0..5000).for_each(|step| _ = write(&mut tenant, STEP, [["+0,0", "-0,0"][step % 2]]));
    let before = tenant.usage().work;
    tenant.rebuild(Basis::Merged);
    assert_eq!(write(&mut tenant, STEP, ["+0,-2000000000"]), ["0: Work(10000)"]);
    assert!(tenant.usage().work - before < 2048 * budget.work);
}

#[test]
fn a_query_that_has_come_to_run_away_gets_only_a_few_times_the_work_that_it_grew_with() {
    let mut grown = tenant_with(SMALL, DEAR.0, DEAR.1);
    (0..60).for_each(|row| _ = write(&mut grown, STEP, [format!("+{row},0")]));
    let mut tenant = Tenant::new(SMALL);
    restore(&mut tenant, 0, DEAR, Basis::Merged);
    assert_eq!(write(&mut tenant, STEP, ["+0,-2000000000"]), ["0: Work(50000)"]);
    assert!(tenant.usage().work < 8 * grown.usage().work);
}

#[test]
fn a_runaway_over_many_rows_is_ended_by_its_rebuild_too() {
    let mut tenant = Tenant::new(Budget { work: 1000, ..SMALL });
    restore(
        &mut tenant,
        0,
        ("n: number", "answer(x) :- step(_, n), x = range(n, 2000000000), x * x < 0."),
        Basis::Merged,
    );
    assert_eq!(write(&mut tenant, STEP, (0..5000).map(|n| format!("+0,{n}"))), ["0: Work(1000)"]);
    assert!(tenant.usage().work < 17_000 * 1000);
}

#[test]
fn a_run_ends_with_its_patience() {
    let (mut tenant, patience) = (Tenant::new(Budget::default()), Patience::new(1));
    restore(&mut tenant, 0, ("n: number", "answer(x) :- x = range(0, 2000000000), x * x < 0."), Basis::Passed);
    tenant.run_until(QueryId(0), patience.clone());
    patience.end();
    assert_eq!(commit(&mut tenant).len(), 1);
    assert!(tenant.usage().work < 100_000);
}

#[test]
fn symbols_that_are_only_tested_count_against_nothing() {
    let mut tenant = Tenant::new(Budget { work: 10_000_000, ..SMALL });
    tenant.change(LINK, &changes((0..200).map(|n| format!("+vm{n:0100},rule{n}"))));
    let rules = r#"answer(r) :- link(v, _), link(_, r), contains("7/rule42", cat(v, "/", r))."#;
    add(&mut tenant, 0, "r: symbol", rules);
    assert_eq!(commit(&mut tenant), ["0: +rule42"]);
}

#[test]
fn a_lowered_budget_ends_only_a_query_that_grows_however_it_is_rebuilt() {
    let (query, low) =
        (("a: number, b: number", "answer(a, b) :- step(a, b)."), Budget { rows: 100, bytes: 2000, ..SMALL });
    let mut running = tenant_with(SMALL, query.0, query.1);
    let mut restarted = Tenant::new(low);
    restore(&mut restarted, 0, query, Basis::Passed);
    for tenant in [&mut running, &mut restarted] {
        write(tenant, STEP, (0..500).map(|n| format!("+{n},0")));
        tenant.set_budget(low);
        assert_eq!(write(tenant, STEP, ["-0,0", "+0,1"]), ["0: +0,1 -0,0"]);
        tenant.rebuild(Basis::Merged);
        assert_eq!(write(tenant, STEP, ["-0,1"]), ["0: -0,1"]);
        assert_eq!(write(tenant, STEP, ["+0,2", "+0,3"]), ["0: Rows(100)"]);
    }
}

#[test]
fn a_copy_of_the_views_remembers_the_budget_from_before_it_was_lowered() {
    let mut tenant = Tenant::new(SMALL);
    write(&mut tenant, STEP, (0..500).map(|n| format!("+{n},0")));
    tenant.set_budget(Budget { rows: 100, ..SMALL });
    let mut copy = tenant.copy_views([STEP]);
    restore(&mut copy, 0, ("a: number", "answer(a) :- step(a, _)."), Basis::Merged);
    assert!(commit(&mut copy)[0].starts_with("0: +"));
}

#[test]
fn the_garbage_of_a_heap_counts_against_nothing() {
    let row = |n: usize| format!("{n:0100},{n}");
    for (columns, value) in [("n: number", "n"), ("s: symbol", "s")] {
        let rules = format!("answer(m) :- m = max {value} : {{ score(s, n) }}.");
        let mut tenant = tenant_with(Budget { bytes: 50_000, ..SMALL }, columns, &rules);
        let text = |sign, n| format!("{sign}x{}", row(n));
        write(&mut tenant, SCORE, (0..2000).map(|n| text('+', n)));
        for first in (0..8000).step_by(100) {
            let described =
                write(&mut tenant, SCORE, (first..first + 100).flat_map(|n| [text('-', n), text('+', n + 2000)]));
            assert!(described[0].starts_with("0: +"), "{described:?}");
        }
    }
}

#[test]
fn one_query_may_take_the_rows_that_another_gives_up_at_the_same_cut() {
    let mut tenant = tenant_with(SMALL, "n: number", "answer(n) :- step(0, _), n = range(0, 6000).");
    add(&mut tenant, 1, "n: number", "answer(n) :- step(1, _), n = range(0, 6000).");
    write(&mut tenant, STEP, ["+0,0"]);
    for rows in [["-0,0", "+1,0"], ["-1,0", "+0,0"]] {
        write(&mut tenant, STEP, rows);
        assert_eq!(tenant.usage().rows, 6000);
    }
}

/// Joins, recursion, negation, heaps, symbols that are kept or only tested, and a public view.
const QUERIES: [(&str, &str); 8] = [
    ("a: number, c: number", "answer(a, c) :- step(a, b), step(b, c)."),
    ("b: number", "answer(b) :- step(0, b). answer(c) :- answer(b), step(b, c)."),
    ("a: number", "answer(a) :- step(a, b), !step(b, _)."),
    ("m: number", "answer(m) :- m = max n : { score(_, n) }."),
    ("m: symbol", "answer(m) :- m = min s : { score(s, _) }."),
    ("s: symbol", r#"answer(cat(s, "/", to_string(n))) :- score(s, n)."#),
    ("a: number", r#"answer(a) :- score(s, _), step(a, _), contains("77/7", cat(s, "/", to_string(a)))."#),
    ("a: number, c: number", "answer(a, c) :- step(a, b), shared(b, c)."),
];
const CUTS: usize = 40;

/// Some queries, and the changes of each view at each cut. The views grow, and then their rows are replaced.
struct History {
    queries: Vec<(&'static str, &'static str)>,
    cuts: Vec<[Changes; 2]>,
    public: PublicView,
}

impl History {
    fn new(rng: &mut Rng) -> History {
        let (mut views, size, public) = ([BTreeSet::new(), BTreeSet::new()], rng.usize(20..150), PublicView::default());
        public.publish(1, [changes((0..300).map(|n| format!("+{},{n}", n % 100)))].iter());
        let cuts = Vec::from_iter((1..=CUTS).map(|cut| {
            [0, 1].map(|view| {
                let (before, share) = (views[view].clone(), rng.f64().powi(3));
                views[view].retain(|_| rng.f64() > share);
                while views[view].len() < size * (2 * cut).min(CUTS) / CUTS {
                    let [a, b] = [(); 2].map(|()| rng.usize(..100));
                    views[view].insert([format!("{a},{b}"), format!("s{:060},{b}", rng.u32(..))][view].clone());
                }
                let gone = before.difference(&views[view]).map(|row| format!("-{row}"));
                changes(gone.chain(views[view].difference(&before).map(|row| format!("+{row}"))))
            })
        }));
        History {
            queries: Vec::from_iter((0..rng.usize(1..4)).map(|_| QUERIES[rng.usize(..QUERIES.len())])),
            cuts,
            public,
        }
    }

    /// A tenant that starts at a cut, which it has yet to commit.
    fn start(&self, budget: Budget, cut: usize) -> Tenant {
        let mut tenant = Tenant::new(budget);
        tenant.share(SHARED, &self.public);
        (0..).zip(&self.queries).for_each(|(id, &query)| restore(&mut tenant, id, query, Basis::Passed));
        (0..=cut).for_each(|cut| self.stage(&mut tenant, cut));
        tenant
    }

    fn stage(&self, tenant: &mut Tenant, cut: usize) {
        [STEP, SCORE].into_iter().zip(&self.cuts[cut]).for_each(|(view, changes)| tenant.change(view, changes));
        tenant.advance_public(1);
    }

    fn answers(&self, tenant: &Tenant) -> Vec<Changes> {
        Vec::from_iter((0..self.queries.len() as u64).map(|query| tenant.answer(QueryId(query))))
    }

    /// The answers at each cut, and the least budget that holds them all. Its work is that of the dearest commit.
    fn needs(&self) -> (Vec<Vec<String>>, Budget) {
        let (mut answers, mut least) = (Vec::new(), Budget { rows: 0, bytes: 0, work: 0 });
        let mut grown = self.start(Budget::default(), 0);
        for cut in 0..CUTS {
            let (mut fresh, before) = (self.start(Budget::default(), cut), grown.usage().work);
            commit(&mut fresh);
            if cut > 0 {
                self.stage(&mut grown, cut);
            }
            commit(&mut grown);
            let sent = self.answers(&fresh).iter().map(Changes::size).sum::<usize>() as u64;
            least.rows = least.rows.max(fresh.usage().rows);
            least.bytes = least.bytes.max(fresh.usage().bytes).max(sent);
            least.work = least.work.max(grown.usage().work - before);
            answers.push(self.answers(&fresh).iter().map(written).collect());
        }
        (answers, least)
    }

    /// Whether a tenant has every answer, though at any cut it may restart, be rebuilt, or run out of fuel.
    fn is_passed(&self, budget: Budget, answers: &[Vec<String>], rng: &mut Rng, faults: u8) -> bool {
        let mut tenant = self.start(budget, 0);
        (0..CUTS).all(|cut| {
            let fault = rng.u8(..12);
            match fault {
                _ if cut == 0 => {}
                0 if faults > 0 => tenant = self.start(budget, cut),
                1 if faults > 0 => (tenant.rebuild(Basis::Passed), self.stage(&mut tenant, cut)).1,
                _ => self.stage(&mut tenant, cut),
            }
            let fuel = if (2..faults).contains(&fault) { rng.u64(..budget.work) } else { u64::MAX };
            let outcomes = tenant.commit(fuel).or_else(|| tenant.commit(u64::MAX)).unwrap();
            let has_failed = outcomes.iter().any(|(_, outcome)| matches!(outcome, Outcome::Failed(_)));
            assert!(
                has_failed || self.answers(&tenant).iter().map(written).eq(answers[cut].iter().cloned()),
                "at cut {cut}"
            );
            tenant.set_replaying(faults > 0);
            !has_failed
        })
    }
}

#[test]
fn queries_at_their_very_limits_outlive_any_churn_and_any_rebuild() {
    for seed in 0..60 {
        let rng = &mut Rng::with_seed(seed);
        let history = History::new(rng);
        let (answers, least) = history.needs();
        for faults in [0, 6] {
            assert!(history.is_passed(least, &answers, rng, faults), "seed {seed}: {:?} in {least:?}", history.queries);
        }
        let mut first = history.start(Budget::default(), 0);
        commit(&mut first);
        let lower =
            [Budget { rows: least.rows.saturating_sub(1), ..least }, Budget { bytes: least.bytes * 9 / 10, ..least }];
        for budget in
            lower.into_iter().filter(|it| it.rows >= first.usage().rows.max(1) && it.bytes >= first.usage().bytes)
        {
            assert!(!history.is_passed(budget, &answers, rng, 0), "seed {seed}: {:?} in {budget:?}", history.queries);
        }
    }
}
