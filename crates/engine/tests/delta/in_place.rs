//! Guards, which read their views without a projection.

use std::collections::BTreeSet;

use super::*;

const WIDE: usize = 3;

/// Shows two of the columns 1 to 5 of the rows whose first is in `step`.
fn showing(first: usize, second: usize) -> String {
    let term = |column| if column == first { "x" } else { ["_", "y"][usize::from(column == second)] };
    format!("answer(x, y) :- step(0, k), wide(k, {}).", Vec::from_iter((1..6).map(term)).join(", "))
}

#[test]
fn queries_that_show_different_columns_make_no_copy_of_their_view() {
    let mut tenant = Tenant::new(Budget::default());
    for (id, (first, second)) in (0..).zip((1..6).flat_map(|first| (1..first).map(move |second| (first, second)))) {
        add(&mut tenant, id, "x: number, y: number", &showing(first, second));
    }
    write(&mut tenant, STEP, ["+0,7"]);
    let before = tenant.usage().bytes;
    let told = write(&mut tenant, WIDE, (0..10_000).map(|n| format!("+{n},1,2,3,4,5")));
    assert_eq!((told.len(), &*told[9]), (10, "9: +5,4"));
    assert!(tenant.usage().bytes < before + 2000, "{:?}", tenant.usage());
}

#[test]
fn rows_that_a_projection_would_have_once_end_no_query_for_its_work() {
    let mut tenant = tenant_with(Budget { work: 5000, ..Budget::default() }, "x: number, y: number", &showing(1, 2));
    write(&mut tenant, STEP, ["+0,7"]);
    let rows = |sign| (0..50_000).map(move |n| format!("{sign}7,1,2,{n},0,0"));
    assert_eq!(write(&mut tenant, WIDE, rows('+')), ["0: +1,2"]);
    assert_eq!(write(&mut tenant, STEP, ["-0,7"]), ["0: -1,2"]);
    assert_eq!(write(&mut tenant, STEP, ["+0,7"]), ["0: +1,2"]);
    assert_eq!(write(&mut tenant, WIDE, rows('-').skip(1)), NOTHING);
    assert_eq!(write(&mut tenant, WIDE, rows('-').take(1)), ["0: -1,2"]);
}

#[test]
fn the_index_of_a_guard_counts_against_nothing_and_outlasts_a_query_that_shares_it() {
    let mut tenant = tenant_with(Budget::default(), "x: number, y: number", &showing(1, 2));
    write(&mut tenant, STEP, ["+0,7"]);
    // These have all the 30 indexes that a view may have. None is on the first column alone.
    for columns in 2..32 {
        let term = |column: u64| if columns >> column & 1 == 1 { "1" } else { "_" };
        let rule = format!("answer(n) :- wide({}, n).", Vec::from_iter((0..5).map(term)).join(", "));
        add(&mut tenant, columns, "n: number", &rule);
        assert_eq!(commit(&mut tenant), NOTHING);
    }
    (2..32).for_each(|id| tenant.remove(QueryId(id)));
    add(&mut tenant, 1, "n: number", "answer(n) :- wide(7, _, _, _, _, n).");
    assert_eq!(write(&mut tenant, WIDE, ["+7,1,2,3,4,5"]), ["0: +1,2", "1: +5"]);
    tenant.remove(QueryId(1));
    assert_eq!(write(&mut tenant, STEP, ["-0,7"]), ["0: -1,2"]);
}

#[test]
fn guards_have_exact_diffs_alone_and_in_groups_while_ignored_columns_change() {
    for seed in 0..100 {
        let (random, mut tenant) = (&mut fastrand::Rng::with_seed(seed), Tenant::new(Budget::default()));
        tenant.group_from(random.usize(1..5));
        for id in 0..3 {
            let rule = format!("answer(x) :- step({id}, k), wide(k, x, _, _, _, _), !shared(k, 0).");
            add(&mut tenant, id, "x: number", &rule);
        }
        let (mut rows, mut answers) = (BTreeSet::new(), [(); 3].map(|()| BTreeSet::new()));
        for _ in 0..20 {
            for _ in 0..random.usize(..12) {
                let (view, [a, b, c]) =
                    ([STEP, WIDE, WIDE, SHARED][random.usize(..4)], [(); 3].map(|()| random.u8(..3)));
                let row = (view, a, b, if view == WIDE { c } else { 0 });
                let sign = if rows.remove(&row) || !rows.insert(row) { '-' } else { '+' };
                let rest = if view == WIDE { format!(",{c},0,0,0") } else { String::new() };
                tenant.change(view, &changes([format!("{sign}{a},{b}{rest}")]));
            }
            let mut expected = Vec::new();
            for (id, answer) in (0..).zip(&mut answers) {
                let is_shown = |k| rows.contains(&(STEP, id, k, 0)) && !rows.contains(&(SHARED, k, 0, 0));
                let new = BTreeSet::from_iter(rows.iter().filter(|it| it.0 == WIDE && is_shown(it.1)).map(|it| it.2));
                let signed = |x| format!("{}{x}", if new.contains(x) { '+' } else { '-' });
                let diff = written(&changes(new.symmetric_difference(answer).map(signed)));
                expected.extend((!diff.is_empty()).then(|| format!("{id}: {diff}")));
                *answer = new;
            }
            let outcomes = tenant.commit(random.u64(..300)).or_else(|| tenant.commit(u64::MAX)).unwrap();
            assert_eq!(described(outcomes), expected, "seed {seed}");
        }
    }
}
