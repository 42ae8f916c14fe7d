//! Answers on both sides of the sizes at which the engine or a tenant takes another way, or at which a narrow counter wraps.

use super::*;

fn numbers(sign: char, numbers: impl Iterator<Item = usize>) -> String {
    written(&changes(numbers.map(|n| format!("{sign}{n}"))))
}

/// The row -1 follows from each of some others, and from itself by way of -2.
#[test]
fn a_recursive_row_lasts_as_long_as_any_of_65536_derivations() {
    let rules = ".decl r(n: number) r(0). r(b) :- r(a), step(a, b). answer(n) :- r(n), n < 0.";
    for count in [65_535, 65_536, 65_537, 131_072] {
        let mut tenant = tenant_with(Budget::default(), "n: number", rules);
        write(&mut tenant, STEP, (1..=count).map(|n| format!("+0,{n}")).chain(["+-1,-2".into(), "+-2,-1".into()]));
        let links = |sign: char, from, to| (from..=to).map(move |n| format!("{sign}{n},-1"));
        for last in [1, 2, count - 1] {
            assert_eq!(write(&mut tenant, STEP, links('+', 1, count)), ["0: +-1 +-2"]);
            assert_eq!(write(&mut tenant, STEP, links('-', 1, last)), NOTHING, "{last} of {count}");
            assert_eq!(write(&mut tenant, STEP, links('-', last + 1, count)), ["0: --1 --2"], "{last} of {count}");
        }
    }
}

#[test]
fn a_recursion_of_over_65536_rounds_is_deleted_from_any_of_them() {
    let mut tenant = tenant_with(Budget::default(), "n: number", "answer(0). answer(b) :- answer(a), step(a, b).");
    write(&mut tenant, STEP, (0..65_540).flat_map(|n| [format!("+{n},{}", n + 1), format!("+{},{n}", n + 1)]));
    for (from, to) in [(65_537, 65_540), (65_535, 65_537), (65_530, 65_535)] {
        let expected = format!("0: {}", numbers('-', from + 1..=to));
        assert_eq!(write(&mut tenant, STEP, [format!("-{from},{}", from + 1)]), [expected]);
    }
}

/// Beyond 3 choices of a join's order a query gets no more, and beyond 160 terms a rule gets no intervals either.
#[test]
fn a_rule_has_one_answer_at_every_length() {
    for length in 0..60 {
        let more = String::from_iter((0..length).map(|n| format!(", step(a, y{n}), y{n} > a")));
        let rule = format!("answer(x) :- step(a, b), shared(x, _), a <= x, x <= b{more}.");
        let mut tenant = tenant_with(Budget::default(), "n: number", &rule);
        write(&mut tenant, STEP, ["+1,3", "+7,8"]);
        assert_eq!(write(&mut tenant, SHARED, (0..10).map(|x| format!("+{x},0"))), ["0: +1 +2 +3 +7 +8"], "{length}");
        assert_eq!(write(&mut tenant, STEP, ["-1,3", "+3,4"]), ["0: +4 -1 -2"], "{length}");
    }
}

/// An index takes an end of up to 24 terms.
#[test]
fn an_interval_has_one_answer_at_every_size_of_its_end() {
    for terms in 20..28 {
        let rule = format!("answer(x) :- step(a, n), shared(x, _), a <= x, x < a{}.", " + n".repeat(terms));
        let mut tenant = tenant_with(Budget::default(), "n: number", &rule);
        write(&mut tenant, STEP, ["+5,1"]);
        let expected = format!("0: {}", numbers('+', 5..5 + terms));
        assert_eq!(write(&mut tenant, SHARED, (0..40).map(|x| format!("+{x},0"))), [expected]);
    }
}

/// A group has up to 16,384 members. The reads of removed queries are collected once 4,096 triggers are dead.
#[test]
fn each_of_20000_queries_of_one_shape_has_its_own_diffs_while_thousands_go() {
    const QUERIES: u64 = 20_000;
    for group_from in [4, usize::MAX] {
        let mut tenant = Tenant::new(Budget::default());
        tenant.group_from(group_from);
        (0..QUERIES).for_each(|id| add(&mut tenant, id, "n: number", &format!("answer(n) :- step({id}, n).")));
        assert_eq!(commit(&mut tenant), NOTHING);
        assert!(tenant.usage().plans > 1);
        for (first, sign) in [(0, '+'), (4096, '-'), (4097, '+'), (16_385, '-')] {
            (0..first).for_each(|id| tenant.remove(QueryId(id)));
            let diffs = write(&mut tenant, STEP, (0..QUERIES).map(|id| format!("{sign}{id},{id}")));
            assert!(diffs.into_iter().eq((first..QUERIES).map(|id| format!("{id}: {sign}{id}"))), "{first}");
        }
    }
}

#[test]
fn a_query_is_answered_beside_a_group_of_over_131072_rows() {
    let mut tenant = Tenant::new(Budget::default());
    let add = |tenant: &mut Tenant, id| add(tenant, id, "n: number", &format!("answer(n) :- step({id}, n)."));
    (0..4).for_each(|id| add(&mut tenant, id));
    commit(&mut tenant);
    write(&mut tenant, STEP, (0..131_073).map(|n| format!("+0,{n}")).chain(["+4,1".into()]));
    add(&mut tenant, 4);
    assert_eq!(commit(&mut tenant), ["4: +1"]);
    assert_eq!(write(&mut tenant, STEP, ["-4,1", "-0,7"]), ["0: -7", "4: -1"]);
    assert_eq!(tenant.usage().plans, 2);
}

#[test]
fn a_version_lists_all_of_its_keys_or_else_none() {
    for (rows, lists_keys) in [(1 << 18, true), ((1 << 18) + 1, false)] {
        let (public, mut tenant) = (PublicView::default(), Tenant::new(Budget::default()));
        tenant.share(SHARED, &public);
        add(&mut tenant, 0, "n: number", &format!("answer(n) :- shared({}, n).", rows - 1));
        commit(&mut tenant);
        let [interest] = tenant.take_interests()[..] else { panic!("one key is read") };
        let keys = public.publish(1, [changes((0..rows).map(|key| format!("+{key},5")))].iter()).keys;
        assert_eq!(keys.map(|keys| keys.contains(&interest.key)), lists_keys.then_some(true));
        tenant.advance_public(1);
        assert_eq!(commit(&mut tenant), ["0: +5"]);
    }
}
