//! What a tenant is charged for the public views that it reads, and for rewriting its rules.

use super::*;

const SMALL: Budget = Budget { rows: 100_000, bytes: 1 << 20, work: 100_000_000 };
const WIDE: usize = 3;

fn reader_of(view: usize, rows: impl Iterator<Item = String>) -> (Tenant, PublicView) {
    let (mut tenant, public) = (Tenant::new(SMALL), PublicView::default());
    public.publish(1, [changes(rows)].iter());
    tenant.share(view, &public);
    tenant.advance_public(1);
    (tenant, public)
}

fn wide_rows(rows: std::ops::Range<usize>) -> impl Iterator<Item = String> {
    rows.map(|n| format!("+{n},{n},{n},{n},{n},{n}"))
}

/// Adds a query that searches `wide` by the columns in a set of bits, and finds nothing.
fn search(tenant: &mut Tenant, key: u64) {
    let terms = Vec::from_iter((0..6).map(|column| if key >> column & 1 == 1 { "-1" } else { "_" }));
    add(tenant, key, "n: number", &format!("answer(1) :- 1 = count : wide({}).", terms.join(", ")));
}

#[test]
fn public_indexes_are_charged_but_for_two_on_one_column() {
    let (mut tenant, _) = reader_of(WIDE, wide_rows(0..20_000));
    [1, 2, 3, 4].into_iter().for_each(|key| search(&mut tenant, key));
    assert_eq!(commit(&mut tenant), ["3: Bytes(1048576)", "4: Bytes(1048576)"]);
}

#[test]
fn a_public_view_is_searched_by_only_so_many_keys() {
    let (mut tenant, _) = reader_of(WIDE, wide_rows(0..0));
    (1..=33).for_each(|key| search(&mut tenant, key));
    assert_eq!(commit(&mut tenant), ["33: Indexes(30)"]);
}

#[test]
fn a_public_index_that_outgrows_the_budget_fails_its_readers_alone() {
    let (mut tenant, public) = reader_of(WIDE, wide_rows(0..10));
    [1, 3, 5].into_iter().for_each(|key| search(&mut tenant, key));
    assert_eq!(commit(&mut tenant), NOTHING);
    public.publish(2, [changes(wide_rows(10..10_000))].iter());
    public.publish(3, [changes(["+-1,-1,0,0,0,0"])].iter());
    tenant.advance_public(2);
    assert_eq!(commit(&mut tenant), ["5: Bytes(1048576)"]);
    tenant.advance_public(3);
    assert_eq!(commit(&mut tenant), ["1: +1", "3: +1"]);
}

#[test]
fn rows_that_no_query_searches_for_any_more_are_let_go() {
    let (mut tenant, _) = reader_of(SHARED, (0..1000).map(|n| format!("+{n},0")));
    add(&mut tenant, 0, "n: number", "answer(a) :- step(a, _), shared(a, b), b > 0.");
    write(&mut tenant, STEP, ["+0,0"]);
    for n in 1..1000 {
        write(&mut tenant, STEP, [format!("-{},0", n - 1), format!("+{n},0")]);
    }
    assert_eq!(tenant.usage().view_rows, 2);
    tenant.remove(QueryId(0));
    commit(&mut tenant);
    assert_eq!(tenant.usage().view_rows, 1);
}

const SCAN: &str = "answer(a) :- shared(a, b), b > 0.";

#[test]
fn a_query_that_would_copy_more_of_a_public_view_than_fits_fails_alone() {
    let (mut tenant, _) = reader_of(SHARED, (0..100_000).map(|n| format!("+{n},0")));
    add(&mut tenant, 0, "n: number", &format!("answer(a) :- step(_, _), {}", &SCAN[13..]));
    add(&mut tenant, 1, "n: number", "answer(b) :- step(a, _), shared(a, b).");
    commit(&mut tenant);
    assert_eq!(write(&mut tenant, STEP, ["+7,7"]), ["0: Bytes(1048576)", "1: +0"]);
    assert_eq!(tenant.usage().view_rows, 2);
}

#[test]
fn so_does_one_whose_key_gains_that_many_rows() {
    let (mut tenant, public) = reader_of(SHARED, std::iter::empty());
    add(&mut tenant, 0, "n: number", SCAN);
    add(&mut tenant, 1, "n: number", "answer(b) :- shared(7, b).");
    commit(&mut tenant);
    public.publish(2, [changes((0..100_000).map(|n| format!("+{n},0")))].iter());
    tenant.advance_public(2);
    assert_eq!(commit(&mut tenant), ["0: Bytes(1048576)", "1: +0"]);
    assert_eq!(tenant.usage().view_rows, 1);
}

#[test]
fn what_failing_queries_have_fetched_does_not_add_up_within_a_step() {
    let (mut tenant, _) = reader_of(SHARED, (0..400_000).map(|n| format!("+{},{n}", n / 40_000)));
    let copy = |key| format!("answer(b) :- step(a, _), shared(a + {key}, b), b < 0.");
    let modest = "answer(a) :- step(a, _), !shared(a - 1, _).";
    (0..=10).for_each(|id| add(&mut tenant, id, "n: number", &if id % 10 == 0 { modest.into() } else { copy(id) }));
    assert_eq!(write(&mut tenant, STEP, ["+20,0"]), ["0: +20", "10: +20"]);

    tenant.change(STEP, &changes(["-20,0", "+0,0"]));
    while tenant.take_failures().iter().all(|(query, _)| query.0 != 9) {
        assert!(tenant.commit_in_turns(u64::MAX, 1).is_none());
        assert!(tenant.usage().view_rows < 70_000, "{:?}", tenant.usage());
    }
    assert_eq!(commit(&mut tenant), ["0: +0 -20", "10: +0 -20"]);
    assert_eq!(write(&mut tenant, STEP, ["+30,0"]), ["0: +30", "10: +30"]);
}

#[test]
fn rewriting_is_metered() {
    let chain = Vec::from_iter((0..53).map(|n| format!("answer(x{n}, x{})", n + 1))).join(", ");
    let mut tenant = Tenant::new(Budget { work: 50_000, ..Budget::default() });
    add(&mut tenant, 0, "a: number, b: number", &format!("answer(a, b) :- step(a, b). answer(x0, x53) :- {chain}."));
    assert_eq!(commit(&mut tenant), ["0: Work(50000)"]);
}

#[test]
fn the_symbols_of_a_runaway_are_freed_however_full_its_tenant_is() {
    let long = "x".repeat(1000);
    let mut tenant =
        tenant_with(SMALL, "s: symbol", &format!(r#"answer(cat("{long}", to_string(n))) :- n = range(0, 700)."#));
    add(&mut tenant, 1, "s: symbol", &format!(r#"answer(cat(to_string(n), "{long}")) :- n = range(0, 100000)."#));
    add(&mut tenant, 2, "n: number", "answer(1).");
    assert_eq!(commit(&mut tenant), ["1: Bytes(1048576)", "2: +1"]);
}

#[test]
fn the_texts_of_a_tenants_own_views_count_against_nothing() {
    let mut tenant = tenant_with(SMALL, "n: number", "answer(a) :- step(a, _).");
    write(&mut tenant, LINK, (0..2000).map(|n| format!("+a,x{n:01000}")));
    assert_eq!(write(&mut tenant, STEP, (0..100).map(|_| "+1,1")), ["0: +1"]);
}

#[test]
fn indexes_on_a_tenants_own_view_are_charged_but_for_eight() {
    let search = |tenant: &mut Tenant, key: u64| {
        let terms = Vec::from_iter((0..5).map(|column| if key >> column & 1 == 1 { "-1" } else { "_" }));
        add(tenant, key, "n: number", &format!("answer(n) :- wide(n, {}).", terms.join(", ")));
    };
    let [mut grown, mut loaded] = [(); 2].map(|()| Tenant::new(SMALL));
    (1..=11).for_each(|key| search(&mut grown, key));
    commit(&mut grown);
    (1..=11).for_each(|key| search(&mut loaded, key));
    for tenant in [&mut grown, &mut loaded] {
        assert_eq!(write(tenant, WIDE, wide_rows(0..40_000)), ["10: Bytes(1048576)", "11: Bytes(1048576)"]);
        assert_eq!(write(tenant, WIDE, ["+7,-1,0,0,-1,0"]), ["1: +7", "8: +7", "9: +7"]);
    }
}
