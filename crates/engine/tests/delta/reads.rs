//! Queries with parameters, which are solved for each read.

use std::collections::BTreeSet;

use cutwater_datalog::{
    compile_query,
    random::Case,
    reference::{Reference, Rows, owned},
};
use cutwater_plan::{Constant, goals::scanned_view};
use cutwater_rows::Row;
use cutwater_tenant::{ReadError, ReadLimits};
use fastrand::Rng;

use super::*;

const AMPLE: ReadLimits = ReadLimits { work: 1 << 26, bytes: 1 << 30, notes_keys_after: 0 };
const CASES: u64 = 1500;

/// The rows of query 0, and the work that they took.
pub fn read(tenant: &Tenant, arguments: &[Value], version: u64) -> Result<(Changes, i64), ReadError> {
    let (mut rows, mut left) = (ChangesBuilder::default(), AMPLE);
    let visit = &mut |row: &[Value]| rows.push_values(Sign::Insert, row.iter().copied());
    tenant.read(QueryId(0), (arguments, version), &mut left, visit)?;
    Ok((rows.finish(), AMPLE.work - left.work))
}

fn rows(tenant: &Tenant, arguments: &[Value]) -> String {
    written(&read(tenant, arguments, 0).unwrap().0)
}

/// A random query, in which some constants and some columns of the answer are parameters, over own and public views.
/// Returns how many of its reads have had rows.
fn check_case(seed: u64) -> usize {
    let (mut case, rng) = (Case::new(seed), &mut Rng::with_seed(seed));
    let reference = Reference::new(&[case.program()]).unwrap();
    let relation = rng.choice(case.derived.clone()).unwrap();
    let given = Vec::from_iter((0..relation.columns.len()).filter(|_| rng.bool()));
    let name = |at| format!("{}{at}", if given.contains(&at) { "given" } else { "free" });
    let typed = |at: usize| format!("{}: {}", name(at), relation.columns[at].kind);
    let [names, columns] =
        [&name as &dyn Fn(_) -> _, &typed].map(|it| Vec::from_iter((0..relation.columns.len()).map(it)).join(", "));
    let head = format!(
        ".param text: symbol, amount: number\n{}.decl asked({columns})\nasked({names}) :- {}({names}).\n",
        String::from_iter(given.iter().map(|&at| format!(".param {}\n", typed(at)))),
        relation.name
    );
    let (plain, (text, amount)) = (case.query("asked"), (rng.choice(["a", "b", ""]).unwrap(), rng.i64(0..4)));
    let mut replaced = plain.replace(&format!("\"{text}\""), "text");
    for (before, after) in [" ", "("].into_iter().flat_map(|before| [",", ")", " "].map(|after| (before, after))) {
        replaced = replaced.replace(&format!("{before}{amount}{after}"), &format!("{before}amount{after}"));
    }
    let inputs = case.inputs.clone();
    let view = |name: &str| inputs.iter().position(|input| input.name == name);
    let compile =
        |rules: &str| compile_query(&format!("{head}{rules}"), &|name| Some(&inputs[view(name)?].columns[..]));
    // A subsumption may need to know the sign of a constant.
    let plan = compile(&replaced).or_else(|_| compile(&plain)).unwrap();

    let mut tenant = Tenant::new(Budget::default());
    let public = Vec::from_iter(inputs.iter().map(|_| (rng.usize(..3) == 0).then(PublicView::default)));
    public.iter().enumerate().for_each(|(view, rows)| rows.iter().for_each(|rows| tenant.share(view, rows)));
    tenant.add(QueryId(0), &plan, &Vec::from_iter(plan.inputs().map(|(_, input)| view(&input.name).unwrap())));
    assert_eq!(commit(&mut tenant), NOTHING);
    let mut with_rows = 0;
    for version in 0..6 {
        let (state, mut lists) =
            (reference.evaluate_all(&case.rows), Vec::from_iter(inputs.iter().map(|_| ChangesBuilder::default())));
        // What has been staged, or published at a later version, must not show.
        for (name, sign, row) in case.batch() {
            lists[view(&name).unwrap()].push_values(sign, row.iter().map(Constant::value));
        }
        for (view, list) in lists.iter_mut().map(ChangesBuilder::finish).enumerate() {
            match &public[view] {
                Some(rows) => _ = rows.publish(version + 1, [&list].into_iter()),
                None => tenant.change(view, &list),
            }
        }
        let (all, usage) = (&state[&relation.name], tenant.usage());
        let absent = relation
            .columns
            .iter()
            .map(|it| if it.kind == Type::Symbol { Constant::Symbol("absent".into()) } else { Constant::Number(1) });
        for sample in all.iter().step_by(1 + all.len() / 4).chain([&absent.collect()]) {
            let arguments =
                [text.into(), Value::Number(amount)].into_iter().chain(given.iter().map(|&at| sample[at].value()));
            let found = read(&tenant, &Vec::from_iter(arguments), version);
            if reference.error(&state, Some(&relation.name)).is_none() {
                let found = found.unwrap_or_else(|error| panic!("seed {seed}: {error:?}")).0;
                let expected =
                    Rows::from_iter(all.iter().filter(|row| given.iter().all(|&at| row[at] == sample[at])).cloned());
                let rows = Vec::from_iter(found.iter().map(|(_, row): (_, Row)| owned(row)));
                assert_eq!(
                    (rows.len(), Rows::from_iter(rows)),
                    (expected.len(), expected),
                    "seed {seed}, {sample:?}\n{head}{replaced}"
                );
                with_rows += usize::from(!found.is_empty());
            }
        }
        assert_eq!(tenant.usage(), usage);
        tenant.advance_public(version + 1);
        assert_eq!(commit(&mut tenant), NOTHING);
    }
    with_rows
}

#[test]
fn random_reads_equal_the_reference() {
    assert!((0..CASES).map(check_case).sum::<usize>() > CASES as usize);
}

#[test]
fn a_read_has_the_same_rows_until_a_key_that_it_has_searched_for_changes() {
    let rules = ".param user: symbol, least: number
        answer(b) :- link(user, b), !score(b, least), !link(cat(b, \"!\"), _).
        answer(c) :- answer(b), link(b, c).";
    let (mut tenant, mut rng) = (tenant_with(Budget::default(), "x: symbol", rules), Rng::with_seed(1));
    let (arguments, mut present, mut untouched) = (["n0".into(), Value::Number(-1)], BTreeSet::new(), 0);
    for _ in 0..3000 {
        let searched = tenant.read(QueryId(0), (&arguments, 0), &mut { AMPLE }, &mut |_| {}).unwrap().unwrap();
        let [a, b] = [(); 2].map(|()| rng.u8(..6));
        let (view, row) = match rng.u8(..4) {
            0 => (SCORE, format!("n{a},{}", i64::from(b % 2) - 1)),
            1 => (LINK, format!("n{a}!,x")),
            _ => (LINK, format!("n{a},n{}", (a + 1 + b % 2) % 6)),
        };
        let sign = if present.insert(row.clone()) || !present.remove(&row) { '+' } else { '-' };
        let (before, change) = (rows(&tenant, &arguments), changes([format!("{sign}{row}")]));
        tenant.change(view, &change);
        commit(&mut tenant);
        if !searched.is_touched_by(view, &change) {
            assert_eq!(rows(&tenant, &arguments), before, "{sign}{row}");
            untouched += 1;
        }
    }
    assert!(untouched > 1000, "{untouched}");
}

#[test]
fn a_recursive_check_costs_only_what_its_arguments_reach() {
    let rules = ".param user: symbol, doc: symbol
        .decl within(a: symbol, b: symbol)
        within(a, b) :- link(a, b).
        within(a, c) :- link(a, b), within(b, c).
        answer(1) :- link(user, team), within(doc, team), !score(user, _).";
    let mut tenant = tenant_with(Budget::default(), "n: number", rules);
    write(
        &mut tenant,
        LINK,
        (1..100_000).map(|n| format!("+n{n},n{}", n / 2)).chain(["+ann,n3".into(), "+bob,n3".into()]),
    );
    write(&mut tenant, SCORE, ["+bob,0"]);
    assert_eq!(tenant.usage().rows, 0);
    for (user, doc, expected) in
        [("ann", "n99999", "+1"), ("ann", "n65536", ""), ("bob", "n99999", ""), ("eve", "n7", "")]
    {
        let (found, work) = read(&tenant, &[user.into(), doc.into()], 0).unwrap();
        assert!(written(&found) == expected && work < 1000, "{user} {doc}: {work}");
    }
}

#[test]
fn a_relation_that_a_parameter_narrows_is_asked_for_in_the_cheaper_way() {
    let above = "r(doc). r(b) :- r(a), link(a, b). answer(1) :- score(user, _), r(user).";
    let below = "r(user) :- score(user, _). r(a) :- r(b), link(a, b). answer(1) :- r(doc).";
    for rules in [above, below] {
        let rules = format!(".param user: symbol, doc: symbol .decl r(x: symbol) {rules}");
        let mut tenant = tenant_with(Budget::default(), "n: number", &rules);
        write(&mut tenant, LINK, (1..100_000).map(|n| format!("+n{n},n{}", n / 2)));
        write(&mut tenant, SCORE, ["+n3,0"]);
        for (doc, expected) in [("n99999", "+1"), ("n65536", "")] {
            let (found, work) = read(&tenant, &["n3".into(), doc.into()], 0).unwrap();
            assert!(written(&found) == expected && work < 2000, "{rules} {doc}: {work}");
        }
    }
}

#[test]
fn a_parameter_is_a_constant_in_heads_negations_and_aggregates() {
    let rules = r#".param who: symbol, least: number
        answer(who, least).
        answer("count", n) :- n = count : { score(who, x), x >= least }.
        answer("most", n) :- n = max x + least : { score(who, x) }.
        answer(cat(who, "!"), 0) :- !score(who, _)."#;
    let mut tenant = tenant_with(Budget::default(), "s: symbol, n: number", rules);
    write(&mut tenant, SCORE, ["+a,1", "+a,5", "+a,7", "+b,9"]);
    assert_eq!(rows(&tenant, &["a".into(), 5.into()]), "+a,5 +count,2 +most,12");
    assert_eq!(rows(&tenant, &["new".into(), 5.into()]), "+count,0 +new!,0 +new,5");
}

#[test]
fn an_overflow_fails_only_the_read_that_meets_it() {
    let rules = ".param who: symbol, by: number answer(x * by) :- score(who, x), link(who, _).";
    let mut tenant = tenant_with(Budget::default(), "n: number", rules);
    write(&mut tenant, SCORE, ["+a,4", "+b,4"]);
    write(&mut tenant, LINK, ["+a,x"]);
    assert!(matches!(read(&tenant, &["a".into(), i64::MAX.into()], 0), Err(ReadError::Rule(_))));
    assert_eq!([rows(&tenant, &["b".into(), i64::MAX.into()]), rows(&tenant, &["a".into(), 2.into()])], ["", "+8"]);
}

#[test]
fn a_runaway_read_ends_at_its_limits() {
    let tenant = tenant_with(Budget::default(), "n: number", ".param n: number answer(n). answer(i + 1) :- answer(i).");
    for (work, bytes, error) in [(10_000, 1 << 30, ReadError::Work), (1 << 30, 10_000, ReadError::Memory)] {
        assert_eq!(
            tenant.read(QueryId(0), (&[0.into()], 0), &mut ReadLimits { work, bytes, ..AMPLE }, &mut |_| {}).err(),
            Some(error)
        );
    }
}

#[test]
fn too_long_a_symbol_fails_a_read_as_it_does_a_query() {
    let tenant =
        tenant_with(Budget::default(), "s: symbol", ".param p: symbol answer(p). answer(cat(s, s)) :- answer(s).");
    assert_eq!(read(&tenant, &["x".into()], 0).err(), Some(ReadError::Symbol));
}

#[test]
fn the_deepest_read_needs_half_of_a_threads_stack() {
    let run = || {
        for (depth, is_refused) in [(60, false), (600, true)] {
            let link = |n| format!(".decl r{n}(x: number) r{n}(x) :- step(x, _), !r{}(x).\n", n + 1);
            let chain = String::from_iter((0..depth).map(link));
            let rules = format!(".param x: number .decl r{depth}(x: number) {chain} answer(1) :- r0(x).");
            let mut tenant = tenant_with(Budget::default(), "n: number", &rules);
            write(&mut tenant, STEP, ["+1,1"]);
            assert_eq!(read(&tenant, &[1.into()], 0).err(), is_refused.then_some(ReadError::Depth));
        }
    };
    std::thread::Builder::new().stack_size(1 << 20).spawn(run).unwrap().join().unwrap();
}

#[test]
fn a_view_that_no_parameter_narrows_is_named() {
    let scanned = |body| scanned_view(&plan(&format!(".param p: symbol .decl a(x: symbol) .output a a(x) :- {body}.")));
    assert_eq!(scanned("link(y, x), link(p, y)"), None);
    assert_eq!(scanned("link(x, _), contains(p, x)").as_deref(), Some("link"));
}

/// Its long rule permutes its columns, and so is asked for by 210 different sets of them.
fn with_many_goals() -> Instance {
    let cycles = [0..2, 2..5, 5..10, 10..17];
    let list = |term: &dyn Fn(usize) -> String| Vec::from_iter((0..17).map(term)).join(", ");
    let turned = list(&|at| format!("c{}", cycles.iter().find(|it| it.end == at + 1).map_or(at + 1, |it| it.start)));
    let key = list(&|at| if cycles.iter().any(|it| it.start == at) { "p" } else { "_" }.into());
    let shifted = |by: usize| format!("w({})", list(&|at| format!("c{}", (at * (1 + by / 17) + by) % 17)));
    let (atoms, same) = (Vec::from_iter((0..100).map(shifted)).join(", "), list(&|_| "n".into()));
    instance(&format!(
        ".param p: number .decl a(n: number) .output a .decl r, w({}) a(p) :- r({key}).
        w({same}) :- step(n, _). r({same}) :- step(_, n). r({}) :- r({turned}), {atoms}.",
        list(&|at| format!("c{at}: number")),
        list(&|at| format!("c{at}")),
    ))
}

/// Bug 1044.
#[test]
fn preparing_a_query_is_charged_as_it_goes() {
    let (query, ample) = (with_many_goals(), Budget::default());
    let prepare = |budget, fuel| {
        let mut tenant = Tenant::new(budget);
        tenant.add(QueryId(0), &query, &[STEP]);
        (tenant.commit(fuel).map(|outcomes| outcomes.len()), tenant.usage().work)
    };
    let (failures, all) = prepare(ample, u64::MAX);
    assert!(failures == Some(0) && all > 5_000_000, "{failures:?} {all}");
    assert!(matches!(prepare(ample, 50_000), (None, ..60_000)));
    assert!(matches!(prepare(Budget { work: 50_000, ..ample }, u64::MAX), (Some(1), ..60_000)));
    assert!(matches!(prepare(Budget { bytes: 256 << 10, ..ample }, u64::MAX), (Some(1), work) if work < all / 10));

    // One that has run before is not held to the quota of work.
    let mut tenant = Tenant::new(Budget { work: 50_000, ..ample });
    tenant.restore(QueryId(0), &query, &[STEP], Basis::Passed);
    assert_eq!(tenant.commit(u64::MAX), Some(Vec::new()));
    write(&mut tenant, STEP, ["+1,1"]);
    assert_eq!(rows(&tenant, &[1.into()]), "+1");
}
