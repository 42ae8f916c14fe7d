//! A query beyond the budget fails alone, and one within it never does.

use super::*;

const SMALL: Budget = Budget { rows: 10_000, bytes: 4 << 20, work: 1_000_000 };

/// Adds a runaway between two calm queries, and returns how it ended.
fn end_of(rules: &str) -> String {
    let mut tenant = tenant_with(SMALL, "vm: symbol", REACH);
    add(&mut tenant, 1, "n: number", rules);
    add(&mut tenant, 2, "vm: symbol", REACH);
    let [before, runaway, after] = write(&mut tenant, LINK, ["+root,a"]).try_into().unwrap();
    assert_eq!([before, after], ["0: +a", "2: +a"]);
    assert!(tenant.usage().bytes < 20_000, "{:?}", tenant.usage());
    assert_eq!(write(&mut tenant, LINK, ["+a,b"]), ["0: +b", "2: +b"]);
    runaway
}

#[test]
fn a_runaway_fails_alone_and_is_freed() {
    assert_eq!(end_of("answer(0). answer(x + 1) :- answer(x)."), "1: Rows(10000)");
    assert_eq!(end_of("answer(x) :- x = range(0, 2000000000), x * x < 0."), "1: Work(1000000)");
    let symbols = r#".decl s(x: symbol) s("a"). s(cat(x, "b")) :- s(x). answer(1) :- s("")."#;
    assert_eq!(end_of(symbols), "1: Bytes(4194304)");
    assert_eq!(end_of(&symbols.replace(r#""b""#, "x")), "1: Symbol(1048576)");
}

/// No clock could draw the line between two budgets that are one step apart.
#[test]
fn a_budget_of_work_is_exact_to_the_step() {
    let run = |work| {
        let rules = "answer(1) :- step(_, n), x = range(0, n), x * x < 0.";
        let mut tenant = tenant_with(Budget { work, ..SMALL }, "n: number", rules);
        write(&mut tenant, STEP, ["+0,10000"])
    };
    let needed = Vec::from_iter(0..SMALL.work).partition_point(|&work| work < 10_000 || !run(work).is_empty()) as u64;
    for _ in 0..20 {
        assert_eq!(run(needed), NOTHING);
        assert_eq!(run(needed - 1), [format!("0: Work({})", needed - 1)]);
    }
}

/// How much fuel a commit is first tried with depends on how the cuts fall into turns, and so on time.
#[test]
fn running_out_of_fuel_fails_no_query_whose_every_cut_is_within_the_budget() {
    let mut tenant = tenant_with(SMALL, "n: number", "answer(1) :- step(_, n), x = range(0, n), x * x < 0.");
    for round in 1..70 {
        tenant.change(STEP, &changes([format!("+{round},{}", 500 * round)]));
        let outcomes = [50_000, u64::MAX].into_iter().find_map(|fuel| tenant.commit(fuel));
        assert_eq!(described(outcomes.unwrap()), NOTHING);
    }
    assert!(tenant.usage().work > 2 * SMALL.work);
}

/// The work of a query with no views.
fn work_of(rules: &str) -> u64 {
    tenant_with(Budget::default(), "n: number", rules).usage().work
}

/// Matching may follow every state of the automaton for every byte, however briefly the pattern is written.
#[test]
fn a_pattern_costs_as_much_with_counted_repetitions_as_written_out() {
    let work_with = |pattern: &str| work_of(&format!(r#"answer(1) :- match("{pattern}", "{}")."#, "a".repeat(20_000)));
    assert!(work_with("(.*a){200}") >= work_with(&".*a".repeat(200)));
}

/// Witnesses make a relation that is wider than any that can be declared.
#[test]
fn a_derivation_costs_more_the_wider_its_row() {
    let work_with = |atoms: usize| {
        let list = |length, item: &dyn Fn(usize) -> String| Vec::from_iter((0..length).map(item)).join(", ");
        let row = |atom| list(64, &|column| format!("x{atom}_{column}"));
        let (columns, zeros) = (list(64, &|column| format!("c{column}: number")), list(64, &|_| "0".into()));
        let [within, outside] = ["w", "!w"].map(|name| list(atoms, &|atom| format!("{name}({})", row(atom))));
        let least = list(atoms, &|atom| format!("x{atom}_0"));
        let aggregate = format!("min 0 : {{ {within}, k = range(min(0, {least}), 100000) }}");
        work_of(&format!(".decl w({columns}) w({zeros}). answer(n) :- n = {aggregate}, {outside}."))
    };
    assert!(work_with(8) > 4 * work_with(1));
}

/// Each set of columns by which a table is searched gives it another index, which every row has to enter.
#[test]
fn a_derivation_costs_more_the_more_indexes_its_table_has() {
    let work_with = |keys: usize| {
        let list = |item: &dyn Fn(usize) -> String, between| Vec::from_iter((0..8).map(item)).join(between);
        let search = |key: usize| {
            let term = |n| if key >> n & 1 == 1 { "a".into() } else { format!("x{n}") };
            format!("answer({}) :- w({}), none(a).", list(&term, " + "), list(&term, ", "))
        };
        let (columns, searches) = (list(&|n| format!("x{n}: number"), ", "), String::from_iter((1..=keys).map(search)));
        let rules = format!("w({}) :- step(n, _). none(a) :- step(a, a). {searches}", ["n"; 8].join(", "));
        let mut tenant =
            tenant_with(Budget::default(), "n: number", &format!(".decl none(a: number) .decl w({columns}) {rules}"));
        let before = tenant.usage().work;
        write(&mut tenant, STEP, (0..2000).map(|n| format!("+{n},-1")));
        (tenant.usage().work - before) / keys as u64
    };
    assert!(work_with(250) > 3 * work_with(60));
}

/// Either condition leaves the same rows, but only the first suits an interval index.
#[test]
fn an_interval_index_counts_against_a_querys_bytes() {
    let bytes_with = |condition: &str| {
        let pairs = ".decl p(x: number, y: number) p(x, y) :- step(x, _), step(y, _).";
        let rules = ["p(k, n)", "p(n, k)"].map(|atom| format!("answer(k) :- step(k, 0), {atom}, {condition}."));
        let mut tenant = tenant_with(Budget::default(), "k: number", &format!("{pairs} {}", rules.concat()));
        write(&mut tenant, STEP, (0..200).map(|n| format!("+{n},0")));
        tenant.usage().bytes
    };
    assert!(bytes_with("n > k, n < k + 3") > bytes_with("n > k, n / 1 < k + 3") + 2 * 200 * 200 * 32);
}

#[test]
fn an_interval_index_takes_three_of_a_views_indexes_for_as_long_as_a_query_needs_it() {
    let mut tenant = Tenant::new(SMALL);
    let add_interval = |tenant: &mut Tenant, query: u64, interval: u64| {
        let interval = format!("x{} <= n, n <= x{}", interval / 6, interval % 6);
        let rule =
            format!("answer(x0 + x1 + x2 + x3 + x4 + x5) :- step(n, _), wide(x0, x1, x2, x3, x4, x5), {interval}.");
        add(tenant, query, "n: number", &rule);
    };
    (0..11).for_each(|query| add_interval(&mut tenant, query, query));
    add_interval(&mut tenant, 11, 0);
    assert_eq!(commit(&mut tenant), ["10: Indexes(30)"]);
    tenant.remove(QueryId(1));
    add_interval(&mut tenant, 10, 10);
    assert_eq!(commit(&mut tenant), NOTHING);
}

/// The atoms of a star could be joined in any order, and a plan with all of those would be many times as large.
#[test]
fn a_hundredth_of_the_bytes_holds_a_hundred_joins_of_ten_atoms() {
    let mut tenant = Tenant::new(Budget { bytes: Budget::default().bytes / 100, ..Budget::default() });
    let list = |item: fn(usize) -> String, between| Vec::from_iter((0..10).map(item)).join(between);
    let star = format!("answer({}) :- {}.", list(|n| format!("x{n}"), " + "), list(|n| format!("step(k, x{n})"), ", "));
    (0..100).for_each(|query| add(&mut tenant, query, "n: number", &star));
    assert_eq!(commit(&mut tenant), NOTHING);
}

#[test]
fn a_round_costs_more_the_more_atoms_wait_for_it() {
    let work_with = |atoms: usize| {
        let idle = String::from_iter((0..atoms).map(|n| format!("z(x{n}, x{}), ", n + 1)));
        let counting = "answer(0). answer(x + 1) :- answer(x), x < 200000. z(x, x) :- answer(x), x < 0.";
        work_of(&format!(
            ".decl z(a: number, b: number) {counting} {}",
            format!("answer(x0) :- {idle} true.").repeat(5)
        ))
    };
    assert!(work_with(40) > 3 * work_with(1) / 2);
}

#[test]
fn an_answer_counts_as_it_will_be_sent() {
    let mut tenant = tenant_with(SMALL, "a: symbol, n: number", "answer(a, n) :- link(a, _), n = range(0, 1000).");
    assert_eq!(write(&mut tenant, LINK, [format!("+{},b", "a".repeat(5000))]), ["0: Bytes(4194304)"]);
}

/// A row is never divided on its way to a gateway, or to the registry.
#[test]
fn a_row_of_an_answer_has_a_limit_of_its_own() {
    let columns = Vec::from_iter((0..64).map(|column| format!("c{column}: symbol"))).join(", ");
    let rules = format!("answer({}) :- link(a, _).", ["a"; 64].join(", "));
    let mut tenant = tenant_with(Budget::default(), &columns, &rules);
    let described = write(&mut tenant, LINK, [format!("+{},b", "a".repeat(2 << 20))]);
    assert!(described == ["0: Row(134217728)"]);
}

/// Had it been encoded, it would have met the budget of bytes first.
#[test]
fn too_long_a_row_is_never_encoded() {
    let columns = Vec::from_iter((0..64).map(|column| format!("c{column}: symbol"))).join(", ");
    let rules = format!("answer({}) :- link(a, _).", ["a"; 64].join(", "));
    let mut tenant = tenant_with(Budget { bytes: 64 << 20, ..Budget::default() }, &columns, &rules);
    assert_eq!(write(&mut tenant, LINK, [format!("+a,{}", "b".repeat(3 << 20))]).len(), 1);
    let described = write(&mut tenant, LINK, [format!("+{},b", "a".repeat(3 << 20))]);
    assert_eq!(described, ["0: Row(134217728)"]);
}

#[test]
fn it_is_the_growing_query_that_fails() {
    let mut tenant = tenant_with(SMALL, "n: number", "answer(n) :- n = range(0, 9000).");
    add(&mut tenant, 1, "a: symbol, b: symbol", "answer(a, b) :- link(a, _), link(b, _).");
    assert_eq!(write(&mut tenant, LINK, ["+a,b"]), ["1: +a,a"]);
    assert_eq!(write(&mut tenant, LINK, (0..40).map(|n| format!("+x{n},y"))), ["1: Rows(10000)"]);
    assert_eq!(tenant.usage().rows, 9000);
}

#[test]
fn a_summary_that_outgrows_the_budget_fails_its_readers() {
    let mut tenant = tenant_with(SMALL, "vm: symbol", REACH);
    add(&mut tenant, 1, "n: number", "answer(n) :- n = min x : { step(_, x) }.");
    // A sum keeps no members, which shows that it is not the view's rows that are too many.
    add(&mut tenant, 2, "n: number", "answer(n) :- n = sum x : { step(x, _) }, n < 0.");
    commit(&mut tenant);
    assert_eq!(write(&mut tenant, STEP, (0..250_000).map(|n| format!("+0,{n}"))), ["1: Bytes(4194304)"]);
    assert_eq!(write(&mut tenant, LINK, ["+root,a"]), ["0: +a"]);
}

#[test]
fn a_view_has_only_so_many_indexes() {
    let mut tenant = Tenant::new(SMALL);
    for columns in 1..=31 {
        let terms = Vec::from_iter((0..5).map(|column| if columns >> column & 1 == 1 { "1" } else { "_" }));
        add(&mut tenant, columns, "n: number", &format!("answer(n) :- wide(n, {}).", terms.join(", ")));
    }
    assert_eq!(commit(&mut tenant), ["31: Indexes(30)"]);
}

/// Each row of `step` costs a tenth of the small budget of work, or so.
const COSTLY: &str = "answer(a) :- step(a, b), x = range(b, 25000), x * (x + a) = b.";

#[test]
fn a_query_that_grows_slowly_is_not_ended_and_can_be_restored() {
    let (mut tenant, rows) = (tenant_with(SMALL, "a: number", COSTLY), 300);
    (0..rows).for_each(|row| assert_eq!(write(&mut tenant, STEP, [format!("+{row},0")]), [format!("0: +{row}")]));

    let (mut restarted, plan) =
        (Tenant::new(SMALL), plan(&format!(".decl answer(a: number)\n.output answer\n{COSTLY}")));
    restarted.restore(QueryId(0), &plan, &[STEP], Basis::Passed);
    write(&mut restarted, STEP, (0..rows).map(|row| format!("+{row},0")));
    assert_eq!(restarted.answer(QueryId(0)).iter().count(), rows);
    assert!(tenant.usage().work > 20 * SMALL.work);
}

#[test]
fn rebuilds_change_no_diff_of_a_query_at_the_limit_of_rows() {
    let mut tenant = tenant_with(SMALL, "a: number", &format!("{COSTLY} answer(-n) :- n = range(1, 9990)."));
    write(&mut tenant, STEP, ["+0,0"]);
    for row in 0..100 {
        if row % 30 == 0 {
            tenant.rebuild(Basis::Merged);
        }
        let diff = write(&mut tenant, STEP, [format!("+{},0", row + 1), format!("-{row},0")]);
        assert_eq!(diff, [format!("0: +{} -{row}", row + 1)]);
    }
    assert!(tenant.usage().work > 10 * SMALL.work);
}

#[test]
fn a_long_life_at_the_limit_of_rows_fails_nothing() {
    let mut tenant = tenant_with(SMALL, "a: number, b: number", "answer(a, b) :- step(a, b).");
    let rows = |sign, round| (0..SMALL.rows).map(move |n| format!("{sign}{round},{n}"));
    write(&mut tenant, STEP, rows('+', 0));
    for round in 0..20 {
        write(&mut tenant, STEP, rows('+', round + 1).chain(rows('-', round)));
        assert_eq!(tenant.usage().rows, SMALL.rows);
    }
    assert!(tenant.usage().work > SMALL.work);
}

/// Or a crowd of them would take hours, on next to no work.
#[test]
fn a_query_that_spends_the_bytes_on_indexes_is_charged_for_them() {
    let list = |item: &dyn Fn(usize) -> String, between| Vec::from_iter((0..6).map(item)).join(between);
    let search = |key: usize| {
        let term = |n| if key >> n & 1 == 1 { "a".into() } else { format!("x{n}") };
        format!("answer({}) :- step(a, _), w({}).", list(&term, " + "), list(&term, ", "))
    };
    let (columns, searches) = (list(&|n| format!("x{n}: number"), ", "), String::from_iter((1..60).map(search)));
    let rules = format!(".decl w({columns}) w(n, n, n, n, n, n) :- n = range(0, 2000000000). {searches}");
    let usage = tenant_with(SMALL, "n: number", &rules).usage();
    assert!(usage.work > SMALL.bytes / 10, "{usage:?}");
}

#[test]
fn a_lookup_costs_no_more_in_a_large_table() {
    let lookups_among = |rows: u64| {
        let table = format!(".decl t(n: number) t(n) :- n = range(0, {rows}).");
        let [few, many] = [1, 100_000].map(|end| work_of(&format!("{table} answer(k) :- k = range(0, {end}), !t(k).")));
        many - few
    };
    assert!(lookups_among(600_000) < lookups_among(100_000) * 101 / 100);
}

const ENDLESS: &str = "answer(x) :- x = range(0, 2000000000), x * x < 0.";

#[test]
fn runaways_at_earlier_cuts_take_no_work_from_a_running_query() {
    let mut tenant = tenant_with(SMALL, "a: number", COSTLY);
    commit(&mut tenant);
    for _ in 0..20 {
        add(&mut tenant, 1, "n: number", ENDLESS);
        assert_eq!(commit(&mut tenant).len(), 1);
    }
    assert_eq!(write(&mut tenant, STEP, ["+1,0"]), ["0: +1"]);
}

#[test]
fn a_runaway_takes_no_work_from_a_query_that_waits_behind_it() {
    let mut tenant = Tenant::new(SMALL);
    (0..20).for_each(|query| add(&mut tenant, query, "n: number", ENDLESS));
    add(&mut tenant, 20, "n: number", &format!("answer(x) :- x = range(0, {}), x * x < 1.", SMALL.work * 2 / 5));
    let described = commit(&mut tenant);
    assert_eq!(described[..20], Vec::from_iter((0..20).map(|query| format!("{query}: Work({})", SMALL.work))));
    assert_eq!(described[20], "20: +0");
}

#[test]
fn a_rebuild_may_do_the_work_of_many_commits_and_gives_their_net_diff() {
    let mut tenant = tenant_with(SMALL, "a: number", COSTLY);
    add(&mut tenant, 1, "vm: symbol", REACH);
    write(&mut tenant, LINK, ["+root,a"]);
    write(&mut tenant, STEP, ["+100,0"]);
    let before = tenant.usage().work;
    tenant.rebuild(Basis::Merged);
    let described = write(&mut tenant, STEP, (0..30).map(|row| format!("+{row},0")).chain(["-100,0".into()]));
    assert!(
        described.len() == 1 && described[0].matches('+').count() == 30 && described[0].contains("-100"),
        "{described:?}"
    );
    assert!(tenant.usage().work - before > SMALL.work);
    assert_eq!(write(&mut tenant, LINK, ["+a,b"]), ["1: +b"]);
}
