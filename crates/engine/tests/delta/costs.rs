//! Work follows the change, and memory follows the rows. Both as the meter counts them, so these are exact.

use cutwater_datalog::{File, compile};
use cutwater_engine::DeltaRules;

use super::*;

/// The work of a write.
fn work_of(tenant: &mut Tenant, view: usize, rows: &[&str]) -> u64 {
    let before = tenant.usage().work;
    write(tenant, view, rows);
    tenant.usage().work - before
}

/// The work of a program's last write. Each write names its input.
fn work_of_program(columns: &str, rules: &str, writes: &[(&str, Changes)]) -> u64 {
    let inputs = ".decl link(a: symbol, b: symbol) .decl score(a: symbol, n: number) .decl step(a: number, b: number)";
    let text = format!("{inputs}\n.input link, score, step\n.decl answer({columns})\n.output answer\n{rules}");
    let plan = compile(&[File::new("costs.dl", text)]).unwrap_or_else(|errors| panic!("{errors}"));
    let (mut program, mut before) = (DeltaRules::new(&plan), 0);
    for (name, changes) in writes {
        let input = plan.inputs().filter(|(_, input)| input.name == *name);
        before = program.work();
        program.step(vec![input.map(|(input, _)| (input, changes.clone())).collect()]);
    }
    assert!(program.work() > before);
    program.work() - before
}

#[test]
fn queries_whose_keys_are_not_touched_cost_nothing() {
    let work_among = |queries, grouped_from| {
        let mut tenant = Tenant::new(Budget::default());
        tenant.group_from(grouped_from);
        for n in 0..queries {
            add(&mut tenant, n, "vm: symbol", &REACH.replace("root", &format!("root{n}")));
        }
        write(&mut tenant, LINK, (0..queries).map(|n| format!("+root{n},a{n}")));
        work_of(&mut tenant, LINK, &["+a0,b", "+x,y"])
    };
    for grouped_from in [1, usize::MAX] {
        assert_eq!(work_among(2, grouped_from), work_among(1000, grouped_from));
    }
    assert_eq!(work_among(1, usize::MAX), work_among(2, usize::MAX));
}

#[test]
fn a_small_change_costs_the_same_however_large_the_views() {
    for rules in [
        "answer(n) :- n = count : { step(_, _) }.",
        "answer(n) :- n = sum x : { step(_, x) }.",
        "answer(n) :- n = min x : { step(_, x) }.",
        "answer(n) :- n = max x : { step(x, _) }.",
        "answer(a) :- step(a, b), step(c, _), step(b, c).",
        "answer(a) :- step(a, _), !step(_, a).",
        "answer(a) :- step(a, _), !step(2 * a, _).",
        "answer(9). answer(b) :- answer(a), step(a - 1 + 1, b).",
        "answer(9). answer(b) :- answer(a), step(a, b).",
    ] {
        let work_among = |rows| {
            let mut tenant = tenant_with(Budget::default(), "n: number", rules);
            write(&mut tenant, STEP, (0..rows).map(|n| format!("+{n},{}", n + 1)));
            work_of(&mut tenant, STEP, &["-0,1", "+20,-1"])
        };
        assert_eq!(work_among(100), work_among(10_000), "{rules}");
    }
}

#[test]
fn a_program_reads_only_the_rows_in_an_interval() {
    for rules in [
        "answer(a) :- step(a, _), step(b, _), a < b, b - a <= 3.",
        "answer(a) :- step(a, _), step(first, last), first <= a, a < last.",
        "answer(a) :- step(a, b), step(c, d), a <= d, c <= b.",
    ] {
        let work_among = |rows| {
            let steps = changes((0..rows).map(|n| format!("+{n},{}", n + 1)));
            work_of_program("n: number", rules, &[("step", steps), ("step", changes(["-0,1", "+20,-1"]))])
        };
        assert_eq!(work_among(100), work_among(10_000), "{rules}");
    }
}

/// The rows of `link` are the blocks, and those of `score` the addresses.
#[test]
fn a_change_to_a_block_or_an_address_reads_only_what_it_matches() {
    let rules = "answer(n) :- score(ip, n), link(block, _), cidr_contains(block, ip).";
    let ipv4 = |n: u32| (format!("10.{}.{}.0/24", n / 256, n % 256), format!("10.{}.{}.1", n / 256, n % 256));
    let ipv6 = |n: u32| (format!("2001:db8::{n:x}:0/112"), format!("2001:db8::{n:x}:1"));
    for nth in [ipv4, ipv6] {
        let (block, address) = (|n| format!("{},hop", nth(n).0), |n| format!("{},{n}", nth(n).1));
        for (name, view, row) in [("link", LINK, block(7)), ("score", SCORE, address(7))] {
            let work_among = |rows| {
                let blocks = changes((0..rows).map(|n| format!("+{}", block(n))));
                let addresses = changes((0..rows).map(|n| format!("+{}", address(n))));
                let mut tenant = tenant_with(Budget::default(), "n: number", rules);
                tenant.change(LINK, &blocks);
                tenant.change(SCORE, &addresses);
                commit(&mut tenant);
                let deletion = format!("-{row}");
                let writes = [("link", blocks), ("score", addresses), (name, changes([&deletion]))];
                (work_of(&mut tenant, view, &[&deletion]), work_of_program("n: number", rules, &writes))
            };
            assert_eq!(work_among(100), work_among(3000), "{row}");
        }
    }
}

#[test]
fn a_change_to_shortest_paths_costs_what_it_moves() {
    let rules = "answer(0, 0). answer(b, d + 1) :- answer(a, d), step(a, b). answer(a, d) <= answer(a, e) :- e <= d.";
    let work_among = |rows: u32| {
        let mut tenant = tenant_with(Budget::default(), "n: number, distance: number", rules);
        write(&mut tenant, STEP, (0..rows).flat_map(|n| [format!("+{n},{}", n + 1), format!("+{},{n}", n + 1)]));
        let shortcut = format!("{},{}", rows - 20, rows - 10);
        ['+', '-'].map(|sign| work_of(&mut tenant, STEP, &[&format!("{sign}{shortcut}")]))
    };
    // The numbers that change are equally long in both, as their encoding is work too.
    assert_eq!(work_among(200), work_among(8000));
}

/// All machines are in zone 0, and few are linked.
#[test]
fn a_programs_join_avoids_a_hub_however_it_is_written() {
    for (rules, rows) in [
        ("answer(a) :- score(a, z), score(b, z), link(a, b).", ["-vm1,0", "+vm3,7"]),
        ("answer(a) :- score(a, z), link(a, b), score(b, z).", ["-vm2,0", "+vm4,7"]),
        (r#"answer(b) :- score("vm1", z), score(b, z), link("vm1", b)."#, ["-vm1,0", "+vm1,7"]),
        (
            "answer(cat(b, c)) :- link(a, _), score(a, z), score(b, z), step(z, n), c = to_string(n).",
            ["-vm1,0", "-vm3,0"],
        ),
    ] {
        let work_among = |machines| {
            let (links, zones) =
                (changes(["+vm1,vm2", "+vm3,vm4"]), changes((0..machines).map(|n| format!("+vm{n},0"))));
            work_of_program("vm: symbol", rules, &[("link", links), ("score", zones), ("score", changes(rows))])
        };
        assert_eq!(work_among(100), work_among(2000), "{rules}");
    }
}

#[test]
fn memory_is_level_under_churn_of_symbols_that_never_return() {
    let rules = r#"answer(cat(a, "!"), m) :- link(a, b), !link(b, a), m = max c : { link(a, c) }."#;
    let mut tenant = tenant_with(Budget::default(), "a: symbol, m: symbol", rules);
    let row = |sign, n| format!("{sign}vm-{n},subnet-{n}");
    write(&mut tenant, LINK, (0..100).map(|n| row('+', n)));
    let mut peak_over = |rounds: std::ops::Range<u32>| {
        let bytes = rounds.map(|n| {
            assert_eq!(write(&mut tenant, LINK, [row('-', n), row('+', n + 100)]).len(), 1);
            tenant.usage().bytes
        });
        bytes.max().unwrap()
    };
    let early = peak_over(0..1000);
    assert!(peak_over(1000..20_000) <= early + early / 20);
}

#[test]
fn memory_is_given_back_after_a_storm() {
    let mut tenant = tenant_with(Budget::default(), "vm: symbol", REACH);
    let calm = tenant.usage().bytes;
    for sign in ['+', '-'] {
        write(&mut tenant, LINK, (0..20_000).map(|n| format!("{sign}root,vm-{n}")));
    }
    assert!(tenant.usage().bytes <= calm + 1024, "{:?}", tenant.usage());
}

/// Texts are hashed for each search, copied from a public view and encoded, so a few long rows are much work.
#[test]
fn the_work_of_a_small_query_is_that_of_its_texts() {
    let work_with = |padding: usize| {
        let symbols = ["a".into(), "b".into(), format!("c{}", "x".repeat(padding))];
        let rows = changes((0..9).map(|n| format!("+{},{}", symbols[n / 3], symbols[n % 3])));
        let (mut tenant, public) = (Tenant::new(Budget::default()), PublicView::default());
        public.publish(1, [rows].iter());
        tenant.share(LINK, &public);
        tenant.advance_public(1);
        add(
            &mut tenant,
            0,
            "a: symbol, b: symbol",
            "answer(a, b) :- link(a, b), !score(b, _) ; link(a, b), !link(b, a).",
        );
        commit(&mut tenant);
        tenant.usage().work
    };
    let (short, long, text) = (work_with(0), work_with(9 << 10), 6 * (9 << 10) / 32);
    assert!(short < 3000 && (3 * text..8 * text).contains(&(long - short)), "{short} and {long}");
}
