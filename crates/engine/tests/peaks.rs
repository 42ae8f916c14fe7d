//! A runaway is stopped before it has taken much more memory than its budget, even for a moment.
//!
//! These tests have a process to themselves, as they look at its greatest resident size.

use cutwater_datalog::{File, compile, compile_query};
use cutwater_engine::{Budget, DeltaRules, Evaluator, OverBudget};
use cutwater_plan::{Plan, QueryId};
use cutwater_tenant::{Outcome, Tenant};

const BYTES: u64 = 16 << 20;
/// For all tests at once.
const MAX_RESIDENT_MIB: u64 = 200;

fn fails_early(text: &str) {
    let mut tenant = Tenant::new(Budget { bytes: BYTES, ..Budget::default() });
    tenant.add(QueryId(0), &compile_query(text, &|_| None).unwrap_or_else(|errors| panic!("{errors}")), &[]);
    assert!(tenant.commit(u64::MAX).unwrap() == [(QueryId(0), Outcome::Failed(OverBudget::Bytes(BYTES)))]);
    assert_low_peak();
}

fn assert_low_peak() {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let kib: u64 = status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap().parse().unwrap();
    assert!(kib >> 10 < MAX_RESIDENT_MIB, "{} MiB", kib >> 10);
}

fn list(length: usize, item: impl Fn(usize) -> String) -> String {
    Vec::from_iter((0..length).map(item)).join(", ")
}

#[test]
fn long_rows_are_measured_before_they_are_encoded() {
    let (columns, doubling) =
        (list(63, |n| format!("c{n}: symbol")), list(20, |n| format!("s{} = cat(s{n}, s{n})", n + 1)));
    fails_early(&format!(
        r#".decl q(n: number, {columns}) .output q .decl long(s: symbol)
        long(s20) :- s0 = "x", {doubling}. q(n, {}) :- long(s), n = range(0, 40000)."#,
        list(63, |_| "s".into())
    ));
}

#[test]
fn threads_buffer_few_derivations() {
    fails_early(
        ".decl q(a: number, b: number, c: number, d: number) .output q .decl n(a: number)
        n(a) :- a = range(0, 40000). q(a, b, a, b) :- n(a), b = range(0, 200000).",
    );
}

/// The first derivations are all of one row, so that the others are counted in bulk.
#[test]
fn rows_that_enter_hundreds_of_indexes_are_counted_a_few_at_a_time() {
    let search = |key: usize| {
        let term = |n| if key >> n & 1 == 1 { "a".into() } else { format!("x{n}") };
        format!("q({}) :- none(a), w({}).", list(9, term).replace(',', "+"), list(9, term))
    };
    fails_early(&format!(
        ".decl q, none(a: number) .output q .decl w({}) none(a) :- a = range(0, 0).
        w({}) :- i = range(0, 2000000), n = max(i, 20000). {}",
        list(9, |n| format!("x{n}: number")),
        list(9, |_| "n".into()),
        String::from_iter((1..400).map(search))
    ));
}

/// These rules, in which `long` has a symbol of 1 MiB.
fn with_long_symbol(rules: &str) -> Plan {
    let doubling = list(20, |n| format!("s{} = cat(s{n}, s{n})", n + 1));
    let text = format!(r#".decl long(s: symbol) long(s20) :- s0 = "x", {doubling}. {rules}"#);
    compile(&[File::new("rules", &text)]).unwrap_or_else(|errors| panic!("{errors}"))
}

/// The relation by which a program outgrows its memory, if it does.
fn outgrows_a_program(rules: &str) -> Option<String> {
    let mut program = DeltaRules::new(&with_long_symbol(rules)).with_memory(BYTES);
    program.step(vec![Vec::new()]);
    assert_low_peak();
    program.exhausted().map(|exhausted| exhausted.relation)
}

#[test]
fn a_program_measures_the_texts_of_an_output_before_it_encodes_them() {
    let rules = ".decl o(n: number, s: symbol) .output o o(n, s) :- long(s), n = range(0, 400).";
    assert_eq!(outgrows_a_program(rules).as_deref(), Some("o"));
}

const GROUPS: &str = ".decl member(n: number, s: symbol) .decl o(n: number, length: number) .output o
    member(n, s) :- long(s), n = range(0, 400).
    o(n, strlen(least)) :- member(n, _), least = min s : { member(n, s) }.";

#[test]
fn a_program_keeps_one_copy_of_a_symbol_for_all_groups_of_an_aggregate() {
    assert_eq!(outgrows_a_program(GROUPS), None);
}
