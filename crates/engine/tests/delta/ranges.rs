//! No evaluator enumerates a long range that it can test, or that a guard excludes.

use std::collections::BTreeSet;

use cutwater_datalog::{File, compile};
use cutwater_engine::{DeltaRules, Patience, WorkLimit};

use super::*;

const WORK: u64 = 3_000_000;
const COLUMNS: &str = "a: number, b: number";
/// Ranges between these are short, long in a query alone, long, and too long to enumerate.
const NUMBERS: [i64; 10] = [-3, 0, 1, 2, 4, 7, 1024, 1026, 65_538, 1 << 40];

/// The literals of a body with a range, and a body that means the same. Each row of `step` is a span.
const BODIES: [(&[&str], &str); 9] = [
    (&["step(a, _)", "shared(i, _)", "i = range(0, 4294967296)"], "step(a, _), shared(i, _), 0 <= i, i < 4294967296"),
    (&["step(a, b)", "shared(i, _)", "i = range(a, b, 1)"], "step(a, b), shared(i, _), a <= i, i < b"),
    (&["step(a, b)", "shared(i, 1)", "i = range(a, b, 2)"], "step(a, b), shared(i, 1), a <= i, i < b, (i - a) % 2 = 0"),
    (&["step(a, b)", "shared(i, _)", "i + 1 = range(a, b, 1)"], "step(a, b), shared(i, _), a <= i + 1, i + 1 < b"),
    (
        &["step(a, b)", "shared(i, j)", "i = range(a, b, 1)", "j = range(0, b, 1)"],
        "step(a, b), shared(i, j), a <= i, i < b, 0 <= j, j < b",
    ),
    (
        &["step(a, b)", "i = count : { shared(x, _), x = range(a, b, 1) }"],
        "step(a, b), i = count : { shared(x, _), a <= x, x < b }",
    ),
    (&["step(a, i)", "!shared(range(a, i, 1), _)"], "step(a, i), 0 = count : { shared(x, _), a <= x, x < i }"),
    (
        &["step(a, n)", "shared(m, _)", "n <= m % 9", "i = range(0, n, 1)"],
        "step(a, n), shared(m, _), n <= m % 9, i = range(0, 9), i < n",
    ),
    (
        &["step(_, n)", "shared(m, _)", "n <= m % 9", "k = range(0, n, 1)", "step(k + 1, a)", "i = k + m"],
        "step(_, n), shared(m, _), n <= m % 9, k = range(0, 9), k < n, step(k + 1, a), i = k + m",
    ),
];

fn program(body: &str) -> Plan {
    let text =
        format!(".decl step, shared, answer({COLUMNS}) .input step, shared .output answer answer(a, i) :- {body}.");
    compile(&[File::new("ranges.dl", text)]).unwrap_or_else(|errors| panic!("{errors}"))
}

#[test]
fn a_needless_range_is_not_enumerated_however_its_rule_is_written() {
    for (seed, (literals, same)) in (0..).zip(BODIES.iter().cycle().take(4 * BODIES.len())) {
        let (random, mut literals) = (&mut fastrand::Rng::with_seed(seed), literals.to_vec());
        random.shuffle(&mut literals);
        let body = literals.join(", ");
        let (plan, mut model) = (program(&body), DeltaRules::new(&program(same)));
        let mut alone = DeltaRules::new(&plan).with_work(WorkLimit { base: WORK, patience: Patience::new(1) });
        let (mut workers, public) = (Workers::new(&plan, 2), PublicView::default());
        let mut tenants = [(); 2].map(|()| Tenant::new(Budget { work: WORK, ..Budget::default() }));
        tenants[1].share(SHARED, &public);
        tenants.iter_mut().for_each(|tenant| add(tenant, 0, COLUMNS, &format!("answer(a, i) :- {body}.")));
        let mut rows = [BTreeSet::new(), BTreeSet::new()];
        for step in 1..10 {
            let changes = rows.each_mut().map(|rows: &mut BTreeSet<String>| {
                let mut written =
                    Vec::from_iter(rows.extract_if(.., |_| random.u8(..4) == 0).map(|it| format!("-{it}")));
                for _ in 0..random.usize(..5) {
                    let [a, b] = [(); 2].map(|()| random.choice(NUMBERS).unwrap());
                    written.extend(rows.insert(format!("{a},{b}")).then(|| format!("+{a},{b}")));
                }
                changes(written)
            });
            let transaction = plan.inputs().map(|(input, _)| input).zip(changes.clone()).collect();
            let expected = step_of(&mut model, &transaction);
            tenants.iter_mut().for_each(|tenant| tenant.change(STEP, &changes[0]));
            tenants[0].change(SHARED, &changes[1]);
            public.publish(step, changes[1..].iter());
            tenants[1].advance_public(step);
            tenants.iter_mut().for_each(|tenant| assert_eq!(commit(tenant), expected, "step {step} of {body}"));
            assert_eq!(step_of(&mut alone, &transaction), expected, "step {step} of {body}");
            assert_eq!(step_of(&mut workers, &transaction), expected, "step {step} of {body}");
        }
    }
}

#[test]
fn a_long_range_is_still_enumerated_where_the_atom_has_far_more_rows() {
    let work_among = |rows: i64| {
        let mut tenant =
            tenant_with(Budget::default(), COLUMNS, "answer(a, i) :- step(a, b), i = range(a, b), shared(i, 0).");
        write(&mut tenant, SHARED, (0..rows).map(|n| format!("+{n},0")));
        let before = tenant.usage().work;
        write(&mut tenant, STEP, ["+0,2000"]);
        tenant.usage().work - before
    };
    assert_eq!(work_among(5000), work_among(50_000));
}

#[test]
fn what_comes_before_a_range_of_varying_length_is_charged_once() {
    let [fixed, varying] = ["range(1, 2)", "range(a bxor b, 2)"].map(|range| {
        let plan = program(&format!("step(a, c), step(b, c), a bxor b = 1, i = {range}, shared(i, _)"));
        let (mut evaluator, rows) = (DeltaRules::new(&plan), changes((0..200).map(|a| format!("+{a},1"))));
        evaluator.step(vec![Vec::new(), vec![(plan.inputs().next().unwrap().0, rows)]]);
        evaluator.work()
    });
    assert!(varying < fixed + fixed / 20, "{varying} against {fixed}");
}
