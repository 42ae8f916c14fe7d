//! Joins on intervals whose ends are computed, and the ranks that are joined as intervals.

use std::collections::BTreeSet;

use cutwater_datalog::{
    File, compile,
    reference::{Database, Reference, owned},
};
use cutwater_plan::Constant;

use super::*;

const COLUMNS: &str = "a: number, b: number";

type Holds = fn(i64, i64, i64) -> bool;

/// How a block `step(a, n)` has a point `x`.
const BOUNDS: [(&[&str], Holds); 9] = [
    (&["a <= x", "x < a + n"], |a, n, x| a <= x && x < a + n),
    (&["a <= x", "x <= a + n - 1"], |a, n, x| a <= x && x < a + n),
    (&["a <= x", "x - a < n"], |a, n, x| a <= x && x < a + n),
    (&["a <= x", "end = a + n", "x < end"], |a, n, x| a <= x && x < a + n),
    (&["a - n <= x", "x <= a + n"], |a, n, x| a - n <= x && x <= a + n),
    (&["x + n >= a", "a > x - 2"], |a, n, x| x + n >= a && a > x - 2),
    (&["a <= x", "x < a + (1 bshl (n band 3))"], |a, n, x| a <= x && x < a + (1 << (n & 3))),
    (&["a <= x", "x < a + 9 / n"], |a, n, x| a <= x && n != 0 && x < a + 9 / n),
    (&["a < x", "x <= a + 3"], |a, _, x| a < x && x <= a + 3),
];

fn rule(bounds: &[&str], random: &mut fastrand::Rng) -> String {
    let mut literals = [bounds, &["step(a, n)", "shared(x, _)"]].concat();
    random.shuffle(&mut literals);
    format!("answer(a, x) :- {}.", literals.join(", "))
}

fn program(rule: &str) -> Plan {
    let text = format!(".decl step, shared, answer({COLUMNS}) .input step, shared .output answer {rule}");
    compile(&[File::new("intervals.dl", text)]).unwrap_or_else(|errors| panic!("{errors}"))
}

#[test]
fn a_computed_end_finds_just_the_rows_that_it_bounds() {
    for (seed, (bounds, holds)) in (0..20 * BOUNDS.len() as u64).zip(BOUNDS.iter().cycle()) {
        let random = &mut fastrand::Rng::with_seed(seed);
        let rule = rule(bounds, random);
        let (plan, mut tenant) = (program(&rule), tenant_with(Budget::default(), COLUMNS, &rule));
        let (mut workers, mut rows) = (Workers::new(&plan, 2), [BTreeSet::new(), BTreeSet::new()]);
        for _ in 0..10 {
            let lists = rows.each_mut().map(|rows: &mut BTreeSet<[i64; 2]>| {
                let mut toggled = BTreeSet::from_iter(rows.iter().copied().filter(|_| random.u8(..3) == 0));
                toggled.extend((0..random.usize(..12)).map(|_| [random.i64(-30..30), random.i64(-3..20)]));
                *rows = &*rows ^ &toggled;
                let sign = |row| if rows.contains(row) { '+' } else { '-' };
                changes(toggled.iter().map(|row| format!("{}{},{}", sign(row), row[0], row[1])))
            });
            [STEP, SHARED].into_iter().zip(&lists).for_each(|(view, list)| tenant.change(view, list));
            let transaction = plan.inputs().map(|(input, _)| input).zip(lists).collect();
            assert_eq!(commit(&mut tenant), step_of(&mut workers, &transaction), "{rule}");
            let pairs = rows[0].iter().flat_map(|&[a, n]| rows[1].iter().map(move |&[x, _]| (a, n, x)));
            let expected =
                BTreeSet::from_iter(pairs.filter(|&(a, n, x)| holds(a, n, x)).map(|(a, _, x)| format!("+{a},{x}")));
            assert_eq!(written(&tenant.answer(QueryId(0))), written(&changes(expected)), "{rule}");
        }
    }
}

#[test]
fn queries_whose_ends_differ_in_a_constant_use_up_neither_indexes_nor_memory() {
    let mut tenant = Tenant::new(Budget { bytes: 1 << 20, ..Budget::default() });
    write(&mut tenant, STEP, (0..20_000).map(|n| format!("+{},1", 100 * n)));
    for size in 1..=40 {
        add(
            &mut tenant,
            size,
            COLUMNS,
            &format!("answer(a, x) :- step(a, n), shared(x, _), a <= x, x < a + n * {size}."),
        );
    }
    assert_eq!(commit(&mut tenant), NOTHING);
    assert_eq!(
        write(&mut tenant, SHARED, ["+702,0"]),
        Vec::from_iter((3..=40).map(|size| format!("{size}: +700,702")))
    );
}

#[test]
fn an_end_that_does_not_fit_is_an_error_once_the_other_holds() {
    for seed in 0..20 {
        let rule = rule(BOUNDS[0].0, &mut fastrand::Rng::with_seed(seed));
        let mut tenant = tenant_with(Budget::default(), COLUMNS, &rule);
        assert_eq!(write(&mut tenant, STEP, [format!("+5,{}", i64::MAX)]), NOTHING);
        assert_eq!(write(&mut tenant, SHARED, ["+4,0"]), NOTHING);
        assert!(write(&mut tenant, SHARED, ["+5,0"])[0].contains("does not fit"), "{rule}");
    }
}

#[test]
fn the_first_three_take_few_rows_however_their_limit_is_written() {
    let bodies = [
        "step(g, s), r = 1 + count : { step(g, t), t > s }, r <= 3",
        "step(g, s), count : { step(g, t), t > s } + 1 <= 3",
        "step(g, s), r = 1 + count : { step(g, t), t > s }, r <= 3, s + 1 > 5",
    ];
    for body in bodies {
        let budget = Budget { rows: 200, work: 1_000_000, ..Budget::default() };
        let mut tenant = tenant_with(budget, "s: number", &format!("answer(s) :- {body}."));
        assert_eq!(write(&mut tenant, STEP, (0..3000).map(|s| format!("+0,{s}"))), ["0: +2997 +2998 +2999"], "{body}");
        assert_eq!(write(&mut tenant, STEP, ["-0,2998"]), ["0: +2996 -2998"], "{body}");
    }
}

const CONSTANT_GROUP: &str = "answer(s) :- step(0, s), count : { step(0, t), t > s } < 3.";

#[test]
fn so_do_those_of_a_group_that_a_constant_names() {
    let budget = Budget { rows: 31_000, work: 2_000_000, ..Budget::default() };
    let mut tenant = tenant_with(budget, "s: number", CONSTANT_GROUP);
    assert_eq!(write(&mut tenant, STEP, (0..30_000).map(|s| format!("+0,{s}"))), ["0: +29997 +29998 +29999"]);
    assert_eq!(write(&mut tenant, STEP, ["-0,29998"]), ["0: +29996 -29998"]);
    let before = tenant.usage().work;
    assert_eq!(write(&mut tenant, STEP, ["-0,7"]), NOTHING);
    assert!(tenant.usage().work - before < 200);
}

/// The other rule counts an equal group, which is no rank.
#[test]
fn such_a_rank_takes_no_more_memory_than_its_pairs_however_few_those_are() {
    for (rows, others) in (0..12).flat_map(|rows| [(rows, 0), (rows, 5000)]) {
        let [ranked, paired] = [0, 1].map(|counted| {
            let rule = format!(
                "answer(x) :- wide(0, x, s, _, _, _), count : {{ wide({counted}, _, t, _, _, _), t > s }} < 3."
            );
            let mut tenant = tenant_with(Budget::default(), "s: number", &rule);
            let groups = [(0, rows), (1, rows), (2, others)].into_iter();
            write(
                &mut tenant,
                3,
                groups.flat_map(|(group, rows)| (0..rows).map(move |s| format!("+{group},{s},{s},0,0,0"))),
            );
            tenant.usage().bytes
        });
        assert!(ranked <= paired, "{rows} rows take {ranked} bytes, and their pairs {paired}");
    }
}

#[test]
fn nor_does_one_in_many_small_groups_or_beside_a_recursion() {
    for body in [
        "wide(0, x, s, _, _, _), count : { wide(COUNTED, x, t, _, _, _), t > s } < 3",
        "answer(y), wide(0, x, s, y, _, _), count : { wide(COUNTED, _, t, _, _, _), t > s } < 3",
    ] {
        let [ranked, paired] = ["0", "1"].map(|counted| {
            let rules = format!("answer(x) :- step(x, _). answer(x) :- {}.", body.replace("COUNTED", counted));
            let mut tenant = tenant_with(Budget::default(), "s: number", &rules);
            write(&mut tenant, 3, (0..400).map(|n| format!("+{},{},0,0,0,0", n % 2, n / 2)));
            (tenant.usage().rows, tenant.usage().bytes)
        });
        assert!(ranked.0 <= paired.0 && ranked.1 <= paired.1, "{body}: {ranked:?}, and its pairs {paired:?}");
    }
}

#[test]
fn such_a_rank_agrees_with_the_reference() {
    let bodies = [
        "count : { wide(0, _, _, t, _, _), t > s } < 3",
        "count : { wide(0, _, _, t, _, _), t <= s } <= 2",
        "r = count : { wide(0, _, _, t, _, _), s <= t }, r = 2, x != 1",
        "step(x, g), count : { wide(0, _, _, t, _, _), t < s } = 0",
        "!step(x, g), count : { wide(0, g, _, t, _, _), t > s } < 2, count : { wide(0, _, _, t, _, _), t < s } < 9",
    ];
    let paired = [
        "count : { wide(0, g, _, t, _, _), t <= s } <= 2",
        "r = count : { wide(0, g, _, t, _, _), s <= t }, r = 2, x != 1",
    ];
    for (seed, body) in (0..20).flat_map(|seed| bodies.into_iter().chain(paired).map(move |body| (seed, body))) {
        let (rng, rule) =
            (&mut fastrand::Rng::with_seed(seed), format!("answer(x, s) :- wide(0, g, x, s, _, _), {body}."));
        let declarations =
            ".decl wide(a: number, b: number, c: number, d: number, e: number, f: number) .input wide, step";
        let text = format!("{declarations} .decl step, answer({COLUMNS}) .output answer {rule}");
        let plan = instance(&format!(".decl answer({COLUMNS}) .output answer {rule}")).plan();
        let is_ranked = plan.strata.iter().flat_map(|it| &it.rules).any(cutwater_plan::Rule::is_ranked);
        assert_eq!(is_ranked, !paired.contains(&body), "{rule}");
        let reference = Reference::new(&[File::new("ranks.dl", text)]).unwrap();
        let (mut tenant, mut inputs) = (tenant_with(Budget::default(), COLUMNS, &rule), Database::new());
        for _ in 0..12 {
            for (view, name, ends) in [(STEP, "step", &[4, 2][..]), (3, "wide", &[2, 2, 4, 3 + seed as i64, 2, 1])] {
                let (rows, mut list) = (inputs.entry(name.into()).or_default(), ChangesBuilder::default());
                let mut toggled = BTreeSet::from_iter(rows.iter().filter(|_| rng.u8(..4) == 0).cloned());
                let row = |_| Vec::from_iter(ends.iter().map(|&end| Constant::Number(rng.i64(0..end))));
                toggled.extend((0..1 << (seed % 5)).map(row));
                let sign = |row| if rows.contains(row) { Sign::Delete } else { Sign::Insert };
                toggled.iter().for_each(|row| list.push_values(sign(row), row.iter().map(Constant::value)));
                *rows = &*rows ^ &toggled;
                tenant.change(view, &list.finish());
            }
            commit(&mut tenant);
            let answer = BTreeSet::from_iter(tenant.answer(QueryId(0)).iter().map(|(_, row)| owned(row)));
            assert_eq!(answer, reference.evaluate(&inputs)["answer"], "seed {seed}: {rule}");
        }
    }
}

#[test]
fn a_rank_in_the_group_of_another_constant_is_not_confined() {
    let mut tenant =
        tenant_with(Budget::default(), "s: number", "answer(s) :- step(0, s), count : { step(1, t), t > s } < 3.");
    assert_eq!(write(&mut tenant, STEP, ["+0,1", "+0,9", "+1,5"]), ["0: +1 +9"]);
}

#[test]
fn other_arithmetic_beside_a_rank_is_an_error_only_among_the_first() {
    let rule = "answer(s) :- step(g, s), r = 1 + count : { step(g, t), t > s }, r <= 2, s - 1 > 5.";
    let mut tenant = tenant_with(Budget::default(), "s: number", rule);
    assert_eq!(write(&mut tenant, STEP, ["+0,7", "+0,8"]), ["0: +7 +8"]);
    assert_eq!(write(&mut tenant, STEP, [format!("+0,{}", i64::MIN)]), NOTHING);
    assert!(write(&mut tenant, STEP, ["-0,8"])[0].contains("does not fit"));
}

#[test]
fn a_rank_plus_a_constant_that_does_not_fit_is_an_error() {
    let rule = format!("answer(s) :- step(g, s), count : {{ step(g, t), t > s }} + {} < 3.", i64::MAX - 10);
    let mut tenant = tenant_with(Budget::default(), "s: number", &rule);
    assert_eq!(write(&mut tenant, STEP, (0..11).map(|s| format!("+0,{s}"))), NOTHING);
    assert!(write(&mut tenant, STEP, ["+0,11"])[0].contains("does not fit"));
}
