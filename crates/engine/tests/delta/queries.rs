//! The life of a query.

use super::*;

#[test]
fn a_new_query_first_reports_its_whole_answer() {
    let mut tenant = Tenant::new(Budget::default());
    write(&mut tenant, LINK, ["+root,a", "+a,b", "+x,y"]);
    tenant.change(LINK, &changes(["-a,b", "+a,c"]));
    add(&mut tenant, 7, "vm: symbol", REACH);
    assert_eq!(written(&tenant.answer(QueryId(7))), "");
    assert_eq!(commit(&mut tenant), ["7: +a +c"]);
    assert_eq!(write(&mut tenant, LINK, ["+c,x"]), ["7: +x +y"]);
    assert_eq!(written(&tenant.answer(QueryId(7))), "+a +c +x +y");
}

#[test]
fn a_cycle_does_not_keep_itself_alive() {
    let mut tenant = tenant_with(Budget::default(), "vm: symbol", REACH);
    assert_eq!(write(&mut tenant, LINK, ["+root,a", "+a,b", "+b,a"]), ["0: +a +b"]);
    assert_eq!(write(&mut tenant, LINK, ["+root,b", "-root,a"]), NOTHING);
    assert_eq!(write(&mut tenant, LINK, ["-root,b"]), ["0: -a -b"]);
}

#[test]
fn a_row_with_more_well_founded_derivations_than_can_be_counted_stays_exact() {
    let rules = r#"answer("hub") :- step(a, b), a <= b. answer(c) :- answer(b), link(b, c)."#;
    let mut tenant = tenant_with(Budget::default(), "vm: symbol", rules);
    let steps = |sign, range: std::ops::Range<u32>| range.map(move |n| format!("{sign}0,{n}"));
    write(&mut tenant, LINK, ["+hub,a", "+a,hub"]);
    assert_eq!(write(&mut tenant, STEP, steps('+', 0..140_000)), ["0: +a +hub"]);
    assert_eq!(write(&mut tenant, STEP, steps('-', 1..140_000)), NOTHING);
    assert_eq!(write(&mut tenant, STEP, steps('-', 0..1)), ["0: -a -hub"]);
}

#[test]
fn views_are_counted_and_only_the_net_effect_matters() {
    let mut tenant = tenant_with(Budget::default(), "vm: symbol", REACH);
    assert_eq!(write(&mut tenant, LINK, ["-root,b", "+root,a", "+root,a", "+root,b"]), ["0: +a"]);
    assert_eq!(write(&mut tenant, LINK, ["-root,a"]), NOTHING);
    assert_eq!(tenant.usage().view_rows, 1);
    assert_eq!(write(&mut tenant, LINK, ["-root,a"]), ["0: -a"]);
}

#[test]
fn a_removed_query_is_silent_and_leaves_the_others_their_indexes() {
    let mut tenant = tenant_with(Budget::default(), "vm: symbol", REACH);
    add(&mut tenant, 1, "vm: symbol", REACH);
    add(&mut tenant, 2, "vm: symbol", REACH);
    tenant.remove(QueryId(2));
    assert_eq!(write(&mut tenant, LINK, ["+root,a"]), ["0: +a", "1: +a"]);
    tenant.remove(QueryId(0));
    assert_eq!(written(&tenant.answer(QueryId(0))), "+a");
    assert_eq!(write(&mut tenant, LINK, ["+a,b"]), ["1: +b"]);
    assert_eq!((written(&tenant.answer(QueryId(0))).as_str(), tenant.usage().rows), ("", 2));
}

#[test]
fn a_computed_key_is_still_watched_after_its_symbol_is_freed() {
    let rules = r#"answer(a) :- link(a, "root"), !link(cat(a, "-waived"), a)."#;
    let mut tenant = tenant_with(Budget::default(), "vm: symbol", rules);
    assert_eq!(write(&mut tenant, LINK, ["+a,root"]), ["0: +a"]);
    write(&mut tenant, LINK, (0..1000).map(|n| format!("+x{n},y")));
    write(&mut tenant, LINK, (0..1000).map(|n| format!("+z{n},y")));
    assert_eq!(write(&mut tenant, LINK, ["+a-waived,a"]), ["0: -a"]);
}

#[test]
fn a_sum_that_overflows_ends_its_query_and_no_other() {
    let mut tenant = tenant_with(Budget::default(), "n: number", "answer(n) :- n = sum x : { score(_, x) }.");
    add(&mut tenant, 1, "n: number", r#"answer(n) :- n = sum x : { score(a, x), a != "a" }."#);
    commit(&mut tenant);
    let outcomes = write(&mut tenant, SCORE, [format!("+a,{}", i64::MAX), "+b,1".into()]);
    assert!(outcomes[0].starts_with("0: Rule(") && outcomes[0].contains("`answer(n) :- n = sum x : { score(_, x) }.`"));
    assert_eq!(outcomes[1..], ["1: +1 -0"]);
    assert_eq!(write(&mut tenant, SCORE, ["+c,-2"]), ["1: +-1 -1"]);
}

#[test]
fn the_longest_rule_and_a_long_recursion_need_little_stack() {
    let run = || {
        let atoms = String::from_iter((0..60).map(|n| format!(", step(x{n}, x{})", n + 1)));
        let rules = format!("answer(0). answer(x60) :- answer(x0){atoms}.");
        let mut tenant = tenant_with(Budget::default(), "n: number", &rules);
        write(&mut tenant, STEP, (0..6000).map(|n| format!("+{n},{}", n + 1)));
        assert_eq!(tenant.answer(QueryId(0)).iter().count(), 101);
    };
    std::thread::Builder::new().stack_size(256 << 10).spawn(run).unwrap().join().unwrap();
}
