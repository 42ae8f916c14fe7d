//! Parts of the language on which the reference evaluator could be wrong together with the others, as they share a front end.
//! Each case is worked out without it, and is given to every evaluator.

mod workers;

use std::collections::BTreeSet;

use cutwater_datalog::{
    File, compile, compile_query,
    reference::{Database, Reference},
};
use cutwater_engine::{Budget, DeltaRules, Evaluator, Patience, evaluate_ranked};
use cutwater_plan::{Column, QueryId, RelationId};
use cutwater_rows::{Changes, ChangesBuilder, Sign, Type, Value};
use cutwater_tenant::{Outcome, PublicView, Tenant};

const MAX: i64 = i64::MAX;
const MIN: i64 = i64::MIN;

/// The numbers of `answer`, or an error.
type Found = Result<BTreeSet<i64>, String>;

fn changes(sign: Sign, rows: &[[i64; 2]]) -> Changes {
    let mut list = ChangesBuilder::default();
    rows.iter().for_each(|row| list.push_values(sign, row.map(Value::Number)));
    list.finish()
}

fn numbers<'a>(lists: impl IntoIterator<Item = &'a Changes>) -> BTreeSet<i64> {
    let rows = lists.into_iter().flat_map(Changes::iter);
    rows.map(|(_, row)| row.values().next().unwrap().to_string().parse().unwrap()).collect()
}

fn tenant_with(rules: &str, public: Option<&PublicView>) -> Tenant {
    let columns = ["a", "b"].map(|name| Column { name: name.into(), kind: Type::Number });
    let text = format!(".decl answer(n: number) .output answer {rules}");
    let (plan, mut tenant) = (compile_query(&text, &|_| Some(&columns[..])).unwrap(), Tenant::new(Budget::default()));
    public.into_iter().for_each(|public| tenant.share(1, public));
    tenant.add(QueryId(0), &plan, &Vec::from_iter(plan.inputs().map(|(_, view)| usize::from(view.name == "s"))));
    tenant
}

/// What the rules make of `r(a, b)` and `s(a, b)`, on which all evaluators must agree.
#[track_caller]
fn evaluate(rules: &str, r: &[[i64; 2]], s: &[[i64; 2]]) -> Found {
    let text = format!(".decl r, s(a: number, b: number) .input r, s .decl answer(n: number) .output answer {rules}");
    let (files, lists) = ([File::new("rules.dl", text)], [r, s].map(|rows| changes(Sign::Insert, rows)));
    let plan = compile(&files).unwrap_or_else(|errors| panic!("{errors}"));
    let input = Vec::from_iter((0..).map(RelationId).zip(lists.clone()));

    let reference = Reference::new(&files).unwrap();
    let rows = |list: &Changes| list.iter().map(|(_, row)| cutwater_datalog::reference::owned(row)).collect();
    let state = reference.evaluate_all(&Database::from([("r".into(), rows(&lists[0])), ("s".into(), rows(&lists[1]))]));
    let answer = state["answer"].iter().map(|row| row[0].value().to_string().parse().unwrap()).collect();
    let expected = reference.error(&state, None).map_or(Ok(answer), |error| Err(error.to_string()));

    let evaluators: [Box<dyn Evaluator>; 2] =
        [Box::new(DeltaRules::new(&plan)), Box::new(workers::Workers::new(&plan, 3))];
    for mut evaluator in evaluators {
        let result = evaluator.step(vec![input.clone()]).concat();
        let found = evaluator.exhausted().map_or(Ok(numbers(result.iter().map(|it| &it.1))), |it| Err(it.to_string()));
        assert_eq!(found, expected, "a program: {rules}");
    }
    let ranked = evaluate_ranked(&plan, &input, Budget::default(), Patience::new(1)).map_err(|it| it.to_string());
    assert_eq!(ranked.map(|tables| numbers(tables.get(&RelationId(2)).map(|it| &it.rows))), expected, "ranks: {rules}");

    let mut tenant = tenant_with(rules, None);
    lists.iter().enumerate().for_each(|(view, rows)| tenant.change(view, rows));
    let found = match tenant.commit(u64::MAX).unwrap().pop() {
        Some((_, Outcome::Failed(reason))) => Err(reason.to_string()),
        _ => Ok(numbers([&tenant.answer(QueryId(0))])),
    };
    assert_eq!(found, expected, "a query: {rules}");
    expected
}

/// Which of the numbers from -1 to 9 pass a test of `p`. Its negation must pass all the others. `s` has 1, 2 and 7.
#[track_caller]
fn check_test(test: &str, expected: &[i64]) {
    let (r, s) = (Vec::from_iter((-1..10).map(|p| [p, 0])), [[1, 0], [2, 0], [7, 0]]);
    let passing = |test: &str| evaluate(&format!("answer(p) :- r(p, _), {test}."), &r, &s).unwrap();
    assert_eq!(Vec::from_iter(passing(test)), expected, "{test}");
    assert_eq!(passing(&format!("!({test})")), (-1..10).filter(|p| !expected.contains(p)).collect(), "!({test})");
}

#[test]
fn a_negated_range_holds_of_none_of_its_numbers() {
    check_test("p = range(2, 5)", &[2, 3, 4]);
    check_test("range(5, 2) = p", &[3, 4, 5]);
    check_test("p != range(0, 8)", &[-1, 8, 9]);
    check_test("p + 1 = range(0, 9, 3)", &[-1, 2, 5]);
    check_test("p = range(3, 3)", &[]);
    check_test("p = 2 * range(1, 4)", &[2, 4, 6]);
    check_test("2 * range(1, 4) != p - 1", &[-1, 0, 1, 2, 4, 6, 8, 9]);
    check_test("p = as(range(1, 3), number)", &[1, 2]);
    check_test("p < range(1, 4)", &[-1, 0, 1, 2]);
    check_test("p >= range(6, 9)", &[6, 7, 8, 9]);
    check_test("range(p, p + 2) = range(4, 6)", &[3, 4, 5]);
    check_test("p = range(range(5, 7), 8, 2)", &[5, 6, 7]);
    check_test("s(range(p, p + 2), _)", &[0, 1, 2, 6, 7]);
    check_test("contains(to_string(range(1, 3)), to_string(p))", &[-1, 1, 2]);
    check_test("(p = range(0, 2) ; p = range(7, 9))", &[0, 1, 7, 8]);
    check_test("(p = range(0, 6), p != range(2, 4))", &[0, 1, 4, 5]);
    check_test("p = range(0, count : { s(_, _) })", &[0, 1, 2]);
    check_test("p + count : { s(i, _), i = range(0, 3) } = 2 * range(1, 3)", &[0, 2]);
    check_test("2 = count : { s(x, _), !(x = range(p, p + 2)) }", &[0, 2, 6, 7]);
    check_test("1 = count : { s(x, _), x != p + range(0, 2) }", &[1]);
}

#[test]
fn a_way_counts_once_however_many_numbers_of_a_range_fit() {
    for (aggregate, expected) in [
        ("count : { r(vm, _), s(vm, range(20, 24)) }", 2),
        ("sum load : { r(vm, load), s(vm, range(20, 24)) }", 10),
        ("sum load + 1 : { r(vm, load), s(vm, 20 + range(0, 4)) }", 12),
        ("sum load : { r(_, load), load < range(5, 9) }", 17),
        ("sum 4611686018427387904 : { r(1, _), s(1, range(20, 24)) }", 1 << 62),
        ("count : { s(_, range(20, 24)) }", 2),
        ("count : { s(1, range(20, 24)) }", 1),
        ("count : { s(3, range(20, 24)) }", 0),
        ("count : { x = range(0, 6) / 2 }", 3),
        ("count : { x = range(range(0, 3), 4) }", 4),
        ("count : { r(_, _), range(0, 5) = range(2, 9) }", 3),
        ("count : { r(vm, _), count : { s(vm, _) } > range(0, 2) }", 3),
        ("count : { r(vm, _), s(vm, port), port = range(20, 24) }", 3),
        ("count : { _ = range(0, 4) }", 4),
        ("sum range(1, 4) : { s(1, range(20, 24)) }", 6),
    ] {
        let (r, s) = ([[1, 5], [2, 5], [3, 7]], [[1, 21], [1, 22], [2, 22], [3, 80]]);
        assert_eq!(evaluate(&format!("answer(n) :- n = {aggregate}."), &r, &s), Ok([expected].into()), "{aggregate}");
    }
    check_test("1 = count : { s(range(p, p + 2), _) }", &[0, 1, 2, 6, 7]);
}

#[test]
fn a_negated_range_has_the_steps_of_any_other() {
    let edges = [MIN, -2, -1, 0, 1, 3, MAX];
    let (numbers, pairs) = (edges.map(|p| [p, 0]), edges.map(|from| edges.map(|to| [from, to])));
    for (step, pair) in edges.into_iter().flat_map(|step| pairs.as_flattened().iter().map(move |pair| (step, *pair))) {
        let [from, to, by] = [pair[0], pair[1], step].map(i128::from);
        let is_in = |p: i128| match by {
            0 => p == from && from != to,
            _ => (p - from) % by == 0 && if by > 0 { from <= p && p < to } else { to < p && p <= from },
        };
        let rule = format!("answer(p) :- r(p, _), s(from, to), !(p = range(from, to, {step})).");
        assert_eq!(evaluate(&rule, &numbers, &[pair]), Ok(edges.into_iter().filter(|&p| !is_in(p.into())).collect()));
    }
}

#[test]
fn a_negated_range_needs_values_and_may_be_in_a_recursion() {
    let numbers = [[0, 0], [1, 0]];
    for test in ["p != range(5, 6 / p)", "p != range(5, 6 / p) + 0", "!s(range(5, 9), 1 / p)"] {
        assert_eq!(evaluate(&format!("answer(p) :- r(p, _), {test}."), &numbers, &[]), Ok([1].into()), "{test}");
    }
    for test in ["n != range(3, 5)", "n != 3 * range(1, 5)"] {
        let rules = format!("answer(0). answer(n) :- answer(m), n = m + 1, n < 9, {test}.");
        assert_eq!(evaluate(&rules, &[], &[]), Ok([0, 1, 2].into()), "{test}");
        let ungrounded = compile(&[File::new("", format!(".decl a() .output a a() :- {test}."))]).unwrap_err();
        assert_eq!(ungrounded.0[0].message, "`n` is not grounded");
    }
}

/// The group 1 of `r` does not fit, and the group 2 comes to 7. `s` has `[1, 5]` and `[2, 0]`.
#[track_caller]
fn check_sum(body: &str, expected: Option<&[i64]>) {
    let rule = format!("answer(g) :- {body}.");
    let found = evaluate(&rule, &[[1, MAX], [1, 1], [2, 3], [2, 4]], &[[1, 5], [2, 0]]);
    let error =
        || format!("does not fit in 64 bits, in the rule `{rule:.240}{}`", if rule.len() > 240 { " …" } else { "" });
    let found =
        found.map_err(|message| message.trim_start_matches("a sum ").trim_start_matches("a number ").to_owned());
    assert_eq!(found, expected.map(|numbers| numbers.iter().copied().collect()).ok_or_else(error));
}

#[test]
fn a_sum_that_does_not_fit_is_an_error_if_all_else_holds() {
    let sum = "n = sum x : { r(g, x) }";
    for needs_it in ["n > 5", "n < 0", "!s(n, _)", "s(g, n + 1)", "m = n - 1, m = 6", "n = range(0, 9)", "s(n, _)"] {
        check_sum(&format!("s(g, _), {sum}, {needs_it}"), None);
    }
    check_sum(&format!("s(g, _), {sum}, _ = min y : {{ s(y, _), y > n }}"), None);
    for guard in ["g > 1", "s(g, 0)", "!s(g, 5)", "6 / (g - 1) > 0", "0 = sum y : { s(g, y) }", "g = range(2, 9)"] {
        check_sum(&format!("s(g, _), {sum}, n > 5, {guard}"), Some(&[2]));
    }
    check_sum(&format!("s(g, _), {sum}, n > 5, 0 = max y : {{ s(_, y), y < 9 - 4 * g }}, g = 2"), Some(&[2]));
    check_sum(&format!("s(g, _), {sum}, n > 5, 1 = count : {{ s(y, _), y > g }}"), None);
}

#[test]
fn sums_that_do_not_fit_do_not_hide_one_another() {
    check_sum("s(g, _), a = sum x : { r(g, x) }, b = sum x - 0 : { r(g, x) }, a > 9, b > 9", None);
    let many = Vec::from_iter((0..12).map(|at| format!("sum x : {{ r(g, x), x != {} }} > 9", 10 + at)));
    check_sum(&format!("s(g, _), {}", many.join(", ")), None);
    check_sum(&format!("s(g, 0), {}", many.join(", ")), Some(&[]));
}

#[test]
fn a_sum_within_an_aggregate_is_an_error_too() {
    check_sum("g = count : { s(k, _), sum x : { r(k, x) } > 5 }", None);
    check_sum("g = count : { s(k, 0), sum x : { r(k, x) } > 5 }", Some(&[1]));
    check_sum("g = max n : { s(k, _), n = sum x : { r(k, x) } }, !s(1, _)", Some(&[]));
    check_sum("g = sum x : { r(_, x), x != 1, x != 3 }", None);
}

#[test]
fn only_the_rules_that_an_output_needs_have_errors_and_the_first_is_named() {
    let (r, unused) = ([[0, MIN], [0, -1]], ".decl t(n: number) t(n) :- n = sum x : /* all */\n { r(_, x) }.");
    assert_eq!(evaluate(&format!("{unused} answer(1)."), &r, &[]), Ok([1].into()));
    let found = evaluate(&format!("answer(n) :- !t(_), n = sum x : {{ r(0, x) }}. {unused}"), &r, &[]);
    assert!(found.unwrap_err().ends_with("`t(n) :- n = sum x : { r(_, x) }.`"));
    let recursion = "answer(3). answer(g - 1) :- answer(g), g > 0, sum x : { r(g - 1, x) } = 0.";
    assert!(evaluate(recursion, &r, &[]).is_err());
    assert_eq!(evaluate(recursion, &[r[0], r[1], [1, 1]], &[]), Ok([2, 3].into()));
}

#[test]
fn a_sum_may_pass_through_any_value_within_a_transaction() {
    let rule = "answer(n) :- n = sum x : { r(_, x) }.";
    assert_eq!(evaluate(rule, &[[0, MAX], [1, MAX], [2, MIN], [3, MIN]], &[]), Ok([-2].into()));
    let mut tenant = tenant_with(rule, None);
    tenant.change(0, &changes(Sign::Insert, &[[0, MAX]]));
    tenant.commit(u64::MAX);
    tenant.change(0, &changes(Sign::Insert, &[[1, MAX - 1]]));
    tenant.change(0, &changes(Sign::Delete, &[[0, MAX]]));
    tenant.commit(u64::MAX);
    assert_eq!(numbers([&tenant.answer(QueryId(0))]), [MAX - 1].into());
}

#[test]
fn an_expression_that_does_not_fit_is_an_error_wherever_it_is() {
    let values = [
        "x + 1",
        "x + x",
        "-2 - x",
        "x * g * 2",
        "2 ^ x",
        "-(bnot x)",
        "(bnot x) / -1",
        "(x + 1) - 1",
        "5 / (x * 2 - x)",
        "to_number(cat(to_string(x), \"0\"))",
        "strlen(to_string(x + 1))",
    ];
    let places = [
        "@ > 0",
        "@ < 0",
        "!s(@, _)",
        "s(_, @)",
        "n = @",
        "s(n, _), n = @",
        "n = range(@, 0, 0)",
        "0 < count : { s(y, _), y < @ }",
        "_ = max @ : { s(_, _) }",
    ];
    for (value, place) in values.into_iter().flat_map(|value| places.map(|place| (value, place))) {
        check_sum(&format!("r(g, x), {}", place.replace('@', &format!("0 + ({value})"))), None);
    }
    for value in values {
        let rule = format!("answer({value}) :- r(g, x), s(g, _).");
        assert_eq!(
            evaluate(&rule, &[[1, MAX]], &[[1, 0]]),
            Err(format!("a number does not fit in 64 bits, in the rule `{rule}`"))
        );
        assert_eq!(evaluate(&rule, &[[1, MAX]], &[[2, 0]]), Ok([].into()));
    }
}

#[test]
fn a_guard_keeps_an_expression_from_being_an_error_in_any_order() {
    for guard in
        ["g > 1", "s(g, 0)", "!s(g, 5)", "6 / (g - 1) > 0", "g + 1 = 3", "s(g - 1, _)", "0 = sum y : { s(g, y) }"]
    {
        check_sum(&format!("r(g, x), x * 2 > 5, {guard}"), Some(&[2]));
        check_sum(&format!("{guard}, x * 2 > 5, r(g, x)"), Some(&[2]));
    }
}

#[test]
fn overflows_do_not_hide_one_another_and_other_faults_are_no_errors() {
    for in_a_range in
        ["i * x < 0", "j = i + 1, j * (x / 2) < 0", "-x - i > 0", "(i bor 1) * x < 0", "s(i, y), y * x < 0"]
    {
        check_sum(&format!("r(g, x), i = range(0, 3), {in_a_range}"), None);
    }
    for others in ["x * 3 < 0", "s(x + 1, _), !s(x + 2, _), x + 3 < 0", "sum y : { r(g, y) } < 0"] {
        check_sum(&format!("r(g, x), x > 9, {others}, x * 2 < 0"), None);
    }
    for undefined in ["x / 0", "x / 0 + x + x", "0 ^ (-x)", "x % 0", "to_number(\"x\") + x"] {
        check_sum(&format!("r(g, x), {undefined} != 7"), Some(&[]));
    }
}

#[test]
fn a_recursion_that_leaves_the_numbers_is_an_error_but_a_subsumed_row_causes_none() {
    assert!(evaluate("answer(1). answer(2 * n) :- answer(n).", &[], &[]).is_err());
    let paths = ".decl d(v: number, n: number) d(v, a) <= d(v, b) :- b <= a. d(0, n) :- r(_, n).
        d(v, n + c) :- d(0, n), s(v, c). answer(n) :- d(1, n).";
    assert!(evaluate(paths, &[[0, MAX]], &[[1, 1]]).is_err());
    assert_eq!(evaluate(paths, &[[0, MAX], [0, 3]], &[[1, 1]]), Ok([4].into()));
}

/// The literals that are left of a rule without its sum may have nothing to join on.
#[test]
fn looking_for_errors_derives_no_row_again_and_reads_no_more_of_a_view() {
    let (public, rows) = (PublicView::default(), Vec::from_iter((0..20_000).map(|n| [n, n])));
    public.publish(1, [&changes(Sign::Insert, &rows)].into_iter());
    for rest in ["s(n, m)", "s(n, k), s(k, m)", "m = n, n = range(0, 1 bshl 60)"] {
        let rule = format!("answer(m) :- n = sum 2 * x : {{ r(_, x) }}, {rest}.");
        let mut tenant = tenant_with(&rule, Some(&public));
        tenant.advance_public(1);
        tenant.change(0, &changes(Sign::Insert, &rows[..100]));
        let outcomes = tenant.commit(u64::MAX);
        assert_eq!(numbers([&tenant.answer(QueryId(0))]), [9900].into(), "{rule}: {outcomes:?}");
        assert!(tenant.usage().rows < 110 && tenant.usage().view_rows < 110, "{rule}: {:?}", tenant.usage());
    }
}

#[test]
fn no_order_of_a_recursive_rules_literals_is_refused_if_another_is_taken() {
    let literals = ["answer(n)", "hop(n, _)", "hop(x, n)", "before = count : { r(y, _), y < n }", "before < 3"];
    let stops = [[1, 0], [2, 0], [3, 0], [4, 0]];
    let mut orders = vec![vec![]];
    for literal in literals {
        let insert = |order: &Vec<_>, at| [&order[..at], &[literal], &order[at..]].concat();
        orders = orders.iter().flat_map(|order| (0..=order.len()).map(|at| insert(order, at))).collect();
    }
    assert_eq!(orders.len(), 120);
    for order in orders {
        // Only the first column of `hop` has values that are known beforehand.
        let start = ".decl hop(at: number, hops: number) hop(x, 1) :- r(x, _). answer(n) :- hop(_, n).";
        let rules = format!("{start} hop(x, n + 1) :- {}.", order.join(", "));
        assert_eq!(evaluate(&rules, &stops, &[]), Ok(BTreeSet::from([1, 2, 3, 4])), "{rules}");
    }
}

#[test]
fn coalesce_passes_over_an_aggregate_that_overflows_and_needs_no_fallback_that_it_does_not_use() {
    let value = |expression: &str| {
        let found = evaluate(&format!("answer({expression}) :- r(x, _)."), &[[7, 0]], &[[1, MAX], [2, MAX]]);
        found.map(Vec::from_iter).ok()
    };
    for (expression, expected) in [
        ("coalesce(sum b : s(_, b), -1)", Some(vec![-1])),
        ("coalesce(sum b * 2 : s(1, b), -1)", Some(vec![-1])),
        ("coalesce(count : { s(a, b), a + b > 0 }, -1)", Some(vec![-1])),
        ("coalesce(count : { s(a, b), a + b > 0, a > 2 }, -1)", Some(vec![0])),
        ("coalesce(count : { s(_, _), sum b : s(_, b) > 0 }, -1)", Some(vec![-1])),
        ("coalesce(count : s(1 / (x - 7), _), -1)", Some(vec![-1])),
        ("coalesce(x, sum b : s(_, b))", Some(vec![7])),
        ("coalesce(x, min b : s(x, b))", Some(vec![7])),
        ("sum coalesce(a, range(0, 3)) : s(a, _)", Some(vec![3])),
        ("coalesce(x / 0, min b : s(x, b))", Some(vec![])),
        ("coalesce(x / 0, range(0, 2))", Some(vec![0, 1])),
        ("coalesce(x / 0, sum b : s(_, b))", None),
        ("coalesce(x / 0, max b + 1 : s(_, b))", None),
        ("coalesce(x / 0, range(0, x ^ 99))", None),
    ] {
        assert_eq!(value(expression), expected, "{expression}");
    }
}

#[test]
fn a_fallback_in_a_recursion_may_be_a_min_over_nothing() {
    let rules = "answer(0). answer(coalesce(a / b, min z : { s(z, _), z > x })) :- answer(x), r(a, b).";
    let answer = |r| Vec::from_iter(evaluate(rules, r, &[[2, 0], [4, 0]]).unwrap());
    assert_eq!([answer(&[[1, 0]]), answer(&[[9, 1]])], [vec![0, 2, 4], vec![0, 9]]);
}

#[test]
fn a_witness_needs_its_aggregate_even_in_a_fallback() {
    let rules = "answer(coalesce(x, min b : s(w, b)) + w) :- r(x, _).";
    assert_eq!(evaluate(rules, &[[10, 0]], &[[1, 5], [2, 3]]), Ok([12].into()));
}
