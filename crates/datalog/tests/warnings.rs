//! A recursion that nothing bounds is warned of, and one that is bounded is not.

use cutwater_datalog::{File, compile, warnings};

const DECLARATIONS: &str = "
    .decl edge(a: number, b: number) .decl cost(a: number, b: number, w: number) .decl limit(n: number)
    .decl name(a: number, s: symbol) .input edge, cost, limit, name
    .decl d(a: number, n: number) .decl e(a: number, n: number) .decl t(a: number, n: number, m: number)
    .decl path(a: number, p: symbol) .output d, e, t, path\n";

fn warned(rules: &str) -> Vec<String> {
    let files = [File::new("rules.dl", format!("{DECLARATIONS}{rules}"))];
    compile(&files).unwrap_or_else(|errors| panic!("{errors}"));
    warnings(&files).iter().map(ToString::to_string).collect()
}

#[test]
fn a_warning_marks_the_arithmetic_and_says_what_to_do() {
    let expected = "\
warning: nothing bounds `n` in the recursion of `d`
 --> rules.dl:6:6
  |
6 | d(b, n + 1) :- d(a, n), edge(a, b).
  |      ^^^^^ on a cycle in the data, this makes new values until the program has outgrown its `memory`
  |
  = help: compare the value with a limit, or keep only the best with a subsumptive rule";
    assert_eq!(warned("d(b, n + 1) :- d(a, n), edge(a, b)."), [expected]);
}

#[test]
fn values_that_grow_around_a_cycle_are_warned_of() {
    for rules in [
        "d(b, m) :- d(a, n), cost(a, b, w), m = k, k = n + w.",
        "d(b, n + 1) :- d(a, n), edge(a, b), n >= 0, a != b.",
        "d(b, n - 1) :- d(a, n), edge(a, b), n < 10.",
        "d(b, n + w) :- d(a, n), cost(a, b, w), w < 10.",
        "d(b, max(n + 1, 10)) :- d(a, n), edge(a, b).",
        "d(b, n + 1) :- e(a, n), edge(a, b). e(a, n) :- d(a, n).",
        "d(c, n + m) :- d(b, n), d(c, m), edge(b, c).",
        "t(b, m, n + 1) :- t(a, n, m), edge(a, b).",
        "path(b, cat(p, s)) :- path(a, p), edge(a, b), name(b, s).",
        "d(b, n + 1) :- d(a, n), edge(a, b), (n < 5 ; a = 0).",
    ] {
        assert_eq!(warned(rules).len(), 1, "{rules}");
    }
}

#[test]
fn bounded_and_subsumed_recursions_are_not() {
    for rules in [
        "d(b, n + 1) :- e(a, n), edge(a, b).",
        "d(b, n) :- d(a, n), edge(a, b).",
        "d(b, w + 1) :- d(a, _), cost(a, b, w).",
        "d(b, n + 1) :- d(a, n), edge(a, b), n < 10.",
        "d(b, n + 1) :- d(a, n), edge(a, b), n != 10.",
        "d(b, n + 1) :- d(a, n), edge(a, b), 10 - n > 0.",
        "d(b, n - 1) :- d(a, n), edge(a, b), n > 0.",
        "d(b, n + -1) :- d(a, n), edge(a, b), n > 0.",
        "d(b, m) :- d(a, n), cost(a, b, w), m = n + w, limit(most), m <= most.",
        "d(b, n + 1) :- d(a, n), edge(a, b), n < count : { edge(_, _) }.",
        "d(b, n + 1) :- d(a, n), edge(a, b), limit(n).",
        "d(b, (n + 1) % 7) :- d(a, n), edge(a, b).",
        "d(b, min(n + 1, 10)) :- d(a, n), edge(a, b).",
        "d(b, n / 2) :- d(a, n), edge(a, b).",
        "d(b, n + 1) :- d(a, n), edge(a, b), a < b.",
        "d(b, n + w) :- d(a, n), cost(a, b, w). d(a, n) <= d(a, m) :- m <= n.",
        "d(b, n + 1) :- e(a, n), edge(a, b). e(a, n) :- d(a, n), n < 10.",
        "t(b, n + 1, m + w) :- t(a, n, m), cost(a, b, w), n < 5.",
        "t(b, n + 1, most) :- t(a, n, most), edge(a, b), n < most.",
        "t(b, n, n + 1) :- t(a, n, _), edge(a, b).",
        "d(j, sum_so_far + w) :- d(i, sum_so_far), j = i + 1, edge(j, w).",
        "d(i + 1, a + b) :- d(i, a), d(i - 1, b), i < 30.",
        "path(b, cat(p, s)) :- path(a, p), edge(a, b), name(b, s), !contains(s, p).",
        "path(b, cat(p, s)) :- path(a, p), edge(a, b), name(b, s), strlen(p) < 99.",
    ] {
        assert_eq!(warned(rules), [""; 0], "{rules}");
    }
}
