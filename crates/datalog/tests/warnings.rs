//! A recursion that nothing bounds is warned of, and one that is bounded is not. So is a variable that is used once.

use cutwater_datalog::{File, ambiguity, compile, query_warnings, warnings};

const DECLARATIONS: &str = "
    .decl edge(a: number, b: number) .decl cost(a: number, b: number, w: number) .decl limit(n: number)
    .decl name(a: number, s: symbol) .input edge, cost, limit, name
    .decl d(a: number, n: number) .decl e(a: number, n: number) .decl t(a: number, n: number, m: number)
    .decl path(a: number, p: symbol) .output d, e, t, path\n";

fn warned(rules: &str) -> Vec<String> {
    all_warnings(rules).into_iter().filter(|warning| warning.contains("nothing bounds")).collect()
}

fn all_warnings(rules: &str) -> Vec<String> {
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

#[test]
fn a_variable_that_is_used_once_is_warned_of_wherever_it_is() {
    for rules in [
        "d(a, 1) :- edge(a, _), edge(vn, _).",
        "d(a, 1) :- edge(a, _), (edge(a, 1) ; cost(a, vn, _)).",
        "d(a, n) :- edge(a, _), n = count : { edge(vn, _) }.",
    ] {
        let [warning] = &all_warnings(rules)[..] else { panic!("{rules}") };
        assert!(warning.starts_with("warning: `vn` is used only once"), "{warning}");
        assert_eq!(query_warnings(rules).len(), 1);
    }
    assert!(
        all_warnings("d(a, s) :- edge(a, _b), s = sum w : { cost(a, _, w) }. d(a, n) <= d(a, m) :- m <= n.").is_empty()
    );
}

#[test]
fn a_constant_that_is_no_address_is_refused_in_new_rules_and_compiles_in_stored_ones() {
    let rules = |block| format!("{DECLARATIONS} d(a, 1) :- name(a, s), !cidr_contains(\"{block}\", s).");
    let files = [File::new("rules.dl", rules("0.0.0.0/O"))];
    assert!(ambiguity::check_program(&files).unwrap_err().to_string().contains("no address"));
    assert!(ambiguity::check_query(&files[0].text, |_| false).is_err());
    assert!(compile(&files).is_ok() && ambiguity::check_as_in_0_2(&files).is_ok());
    assert!(ambiguity::check_program(&[File::new("rules.dl", rules("0.0.0.0/0"))]).is_ok());
}

#[test]
fn a_constant_of_which_a_functor_drops_a_part_or_makes_nothing_is_warned_of() {
    let warning = |value: &str| all_warnings(&format!("d(a, {value}) :- name(a, _s).")).concat();
    for (value, expected) in [
        (r#"to_number("9.8")"#, "only the whole number"),
        (r#"to_number("2020-01-01")"#, "only the whole number"),
        (r#"to_time("2020-01-01")"#, "malformed"),
        (r#"json_number(_s, "port")"#, "no JSON Pointer"),
    ] {
        assert!(warning(value).contains(expected), "{value}");
    }
    assert_eq!([r#"to_number("0x1f")"#, r#"json_number(_s, "/port")"#].map(warning), ["", ""]);
}

#[test]
fn a_key_that_is_put_into_a_pointer_without_its_escapes_is_warned_of() {
    let is_warned_of = |pointer: &str| {
        let rule = format!(r#"d(a, json_number(s, {pointer})) :- name(a, s), k = json_keys(s, "/a"), k != ""."#);
        all_warnings(&rule).concat().contains("json_pointer")
    };
    let pointers = [r#"cat("/a/", k)"#, r#"cat("/", json_keys(s, ""), "/b")"#, r#"cat("/a", json_pointer(k))"#];
    assert_eq!(pointers.map(is_warned_of), [true, true, false]);
}
