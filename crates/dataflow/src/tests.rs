//! What is particular to this evaluator. That it agrees with the others on random programs is tested for the crate.

use std::collections::BTreeSet;

use cutwater_datalog::{File, compile};
use cutwater_engine::Evaluator;
use cutwater_rows::{ChangesBuilder, Sign, Value};

use super::{circuit::Node, *};

const WORKERS: u32 = 3;

/// A program that is fed and read as text, such as `+edge(1,2) -name(web)`.
struct Program {
    plan: Plan,
    dataflow: Dataflow,
}

impl Program {
    fn new(rules: &str) -> Program {
        let plan = compile(&[File::new("rules.dl", rules)]).unwrap_or_else(|errors| panic!("{errors}"));
        let overlapping = plan.inputs().filter(|(_, input)| input.name == "union").map(|(id, _)| id);
        Program { dataflow: Dataflow::new(&plan, &overlapping.collect::<Vec<_>>(), WORKERS, 0), plan }
    }

    fn steps(&mut self, transactions: &[impl AsRef<str>]) -> Vec<String> {
        let parse = |text: &str| text.split_whitespace().map(|change| self.parse(change)).collect();
        let results = self.dataflow.step(transactions.iter().map(|text| parse(text.as_ref())).collect());
        results.iter().map(|result| self.print(result)).collect()
    }

    fn step(&mut self, transaction: &str) -> String {
        self.steps(&[transaction]).remove(0)
    }

    fn parse(&self, change: &str) -> (RelationId, cutwater_rows::Changes) {
        let (name, columns) = change[1..change.len() - 1].split_once('(').unwrap();
        let sign = if change.starts_with('+') { Sign::Insert } else { Sign::Delete };
        let mut changes = ChangesBuilder::default();
        changes.push_values(sign, columns.split(',').map(|text| text.parse().map_or(text.into(), Value::Number)));
        (self.plan.inputs().find(|(_, input)| input.name == name).unwrap().0, changes.finish())
    }

    fn print(&self, result: &Transaction) -> String {
        let mut lines = Vec::new();
        for (relation, changes) in result {
            for (sign, row) in changes.iter() {
                let columns: Vec<_> = row.values().map(|value| value.to_string()).collect();
                let sign = if sign == Sign::Insert { '+' } else { '-' };
                lines.push(format!("{sign}{}({})", self.plan.relations[relation.0].name, columns.join(",")));
            }
        }
        lines.sort();
        lines.join(" ")
    }

    /// How many nodes are indexed.
    fn indexes(&self) -> usize {
        let circuit = wiring::wire(&self.plan, &[], WORKERS, &mut Dictionary::default());
        let sides = circuit.nodes.iter().filter_map(|placed| match placed.node {
            Node::Join(left, right, _) => Some([left, right]),
            _ => None,
        });
        sides.flatten().collect::<BTreeSet<_>>().len()
    }
}

const EDGES: &str = ".decl edge(a: number, b: number) .input edge .decl path(a: number, b: number) .output path ";

#[test]
fn a_cycle_does_not_keep_itself_alive() {
    let mut program = Program::new(&format!("{EDGES} path(0, 0). path(0, c) :- path(0, b), edge(b, c)."));
    assert_eq!(program.step(""), "+path(0,0)");
    assert_eq!(program.step("+edge(0,1) +edge(1,2) +edge(2,1)"), "+path(0,1) +path(0,2)");
    assert_eq!(program.step("-edge(0,1) +edge(0,2)"), "");
    assert_eq!(program.step("-edge(0,2)"), "-path(0,1) -path(0,2)");
}

#[test]
fn transactions_in_flight_together_give_what_they_would_in_turn() {
    let recursions = ["path(a, b), edge(b, c)", "path(a, b), path(b, c)"];
    for (seed, recursion) in (0..40).zip(recursions.into_iter().cycle()) {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut program = Program::new(&format!("{EDGES} path(a, b) :- edge(a, b). path(a, c) :- {recursion}."));
        let mut edges = BTreeSet::new();
        for _ in 0..5 {
            let (mut given, mut expected) = (Vec::new(), Vec::new());
            for _ in 0..random.usize(..128) {
                let before = edges.clone();
                edges.retain(|_| random.u8(..8) != 0);
                edges.extend((0..random.u8(..4)).map(|_| (random.u8(..9), random.u8(..9))));
                given.push(difference("edge", &before, &edges));
                expected.push(difference("path", &closure(&before), &closure(&edges)));
            }
            assert_eq!(program.steps(&given), expected, "seed {seed}");
        }
    }
}

type Pairs = BTreeSet<(u8, u8)>;

fn closure(edges: &Pairs) -> Pairs {
    let mut paths = edges.clone();
    loop {
        let extend = |&(a, b): &(u8, u8)| edges.range((b, 0)..(b + 1, 0)).map(move |&(_, c)| (a, c));
        let longer: Pairs = paths.iter().flat_map(extend).collect();
        if longer.is_subset(&paths) {
            return paths;
        }
        paths.extend(longer);
    }
}

fn difference(name: &str, old: &Pairs, new: &Pairs) -> String {
    let changes = new.difference(old).map(|pair| ('+', pair)).chain(old.difference(new).map(|pair| ('-', pair)));
    changes.map(|(sign, (a, b))| format!("{sign}{name}({a},{b})")).collect::<Vec<_>>().join(" ")
}

/// 4 to the 32nd is 0 in 64 bits, and 3 to the 40th is below 0.
#[test]
fn a_row_may_have_more_derivations_than_any_number_holds() {
    let hops = |atom: &str| Vec::from_iter((0..41).map(|hop| format!("{atom}(x{hop}, x{})", hop + 1))).join(", ");
    let each = |literals: fn(usize) -> String| Vec::from_iter((0..41).map(literals)).join(", ");
    let bodies = [
        hops("edge"),
        format!("path(x0, x41), {}", hops("edge")),
        hops("path"),
        format!("path(x0, x41), {}", each(|_| "path(x0, _)".to_owned())),
        each(|n| format!("edge(x{n}, x{0}), !edge(x{0}, 9)", n + 1)),
        each(|n| format!("edge(x{n}, x{0}), 0 < count : {{ edge(x{0}, _) }}", n + 1)),
        format!("edge(x0, x41), {}", each(|n| format!("y{n} = range(0, 4), edge(y{n}, x41)"))),
    ];
    for (seed, body) in (0..).zip(bodies) {
        let base = if body.contains("path") { "path(a, b) :- edge(a, b)." } else { "" };
        let rules = format!("{EDGES} {base} path(x0, x41) :- {body}.");
        let (mut program, mut edges, mut random) = (Program::new(&rules), Pairs::new(), fastrand::Rng::with_seed(seed));
        for size in [4, 3, 0, 4].into_iter().chain(std::iter::repeat_with(|| random.u8(..6)).take(4)) {
            let mesh = Pairs::from_iter((0..size).flat_map(|a| (0..size).map(move |b| (a, b))));
            let changes = program.step(&difference("edge", &edges, &mesh));
            assert_eq!(changes, difference("path", &edges, &mesh), "{body}");
            edges = mesh;
        }
    }
}

#[test]
fn aggregates_follow_a_group_from_empty_to_empty() {
    let mut program = Program::new(
        ".decl group(g: symbol) .decl item(g: symbol, name: symbol, size: number) .input group, item
         .decl total(g: symbol, n: number, s: number) .decl ends(g: symbol, a: symbol, z: number) .output total, ends
         total(g, n, s) :- group(g), n = count : { item(g, _, _) }, s = sum x : { item(g, _, x) }.
         ends(g, a, z) :- group(g), a = min x : { item(g, x, _) }, z = max x : { item(g, _, x) }.",
    );
    assert_eq!(program.step("+group(g)"), "+total(g,0,0)");
    assert_eq!(program.step("+item(g,z,5) +item(g,a,-5)"), "+ends(g,a,5) +total(g,2,0) -total(g,0,0)");
    assert_eq!(program.step("-item(g,a,-5)"), "+ends(g,z,5) +total(g,1,5) -ends(g,a,5) -total(g,2,0)");
    let max = i64::MAX;
    assert_eq!(program.step("-item(g,z,5)"), "+total(g,0,0) -ends(g,z,5) -total(g,1,5)");
    let steps = [format!("+item(g,z,{max})"), "+item(g,z,5)".into(), "-item(g,z,5)".into()];
    assert_eq!(program.steps(&steps), [format!("+ends(g,z,{max}) +total(g,1,{max}) -total(g,0,0)")]);
    assert_eq!(program.dataflow.exhausted().map(|error| error.relation), Some("total".into()));
}

#[test]
fn an_overlapping_input_is_a_set() {
    let mut program = Program::new(
        ".decl union(a: number) .input union .decl copy(a: number) .decl size(n: number) .decl lacks()
         .output copy, size, lacks
         copy(a) :- union(a). size(n) :- n = count : { union(_) }. lacks() :- !union(1).",
    );
    assert_eq!(program.step("+union(1) +union(1)"), "+copy(1) +size(1)");
    assert_eq!(program.step("-union(1)"), "");
    assert_eq!(program.step("-union(1)"), "+lacks() +size(0) -copy(1) -size(1)");
}

#[test]
fn nothing_is_computed_for_a_row_that_a_negation_drops() {
    let mut program = Program::new(
        ".decl limit(n: number) .decl huge(n: number) .input limit, huge .decl below(n: number) .output below
         below(x) :- limit(n), !huge(n), x = range(0, n).",
    );
    assert_eq!(program.step("+limit(2) +limit(999999999999) +huge(999999999999)"), "+below(0) +below(1)");
}

#[test]
fn rows_of_every_width_are_joined() {
    for columns in [1, 2, 3, 4, 5, 8, 9, 20] {
        let list = |item: &dyn Fn(usize) -> String| (0..columns).map(item).collect::<Vec<_>>().join(",");
        let (types, xs) = (list(&|n| format!("c{n}: number")), list(&|n| format!("x{n}")));
        let mut program = Program::new(&format!(
            ".decl a({types}) .decl b({types}) .input a, b .decl twice({types}, {}) .output twice
             twice({xs}, {xs}) :- a({xs}), !b({xs}).",
            types.replace('c', "d")
        ));
        let (kept, dropped) = (list(&|n| n.to_string()), list(&|n| (n + usize::from(n + 1 == columns)).to_string()));
        assert_eq!(program.step(&format!("+a({kept}) +a({dropped}) +b({dropped})")), format!("+twice({kept},{kept})"));
    }
}

#[test]
fn churn_frees_the_symbols_that_came_in_and_those_that_were_made() {
    let mut program = Program::new(
        r#".decl name(s: symbol) .input name .decl grown(s: symbol) .decl longest(s: symbol) .output longest
           grown(s) :- name(s).
           grown(cat(s, suffix)) :- grown(s), name(suffix), strlen(s) < 12, strlen(suffix) = 1.
           longest(s) :- grown(s), strlen(s) = 12."#,
    );
    assert_eq!(program.step("+name(x) +name(vm-0000000)"), "+longest(vm-0000000xx) +longest(xxxxxxxxxxxx)");
    for n in 1..3000 {
        let (old, new) = (format!("vm-{:07}", n - 1), format!("vm-{n:07}"));
        assert_eq!(program.step(&format!("-name({old}) +name({new})")), format!("+longest({new}xx) -longest({old}xx)"));
    }
    let bounds = program.dataflow.workers.iter().map(|worker| worker.context.borrow().dictionary.bound());
    assert!(bounds.sum::<usize>() < 1000);
    assert_eq!(program.step("-name(x)"), "-longest(vm-0002999xx) -longest(xxxxxxxxxxxx)");
}

#[test]
fn memory_is_counted_by_relation_and_given_back() {
    let mut program = Program::new(&format!("{EDGES} path(a, b) :- edge(a, b). path(a, c) :- path(a, b), edge(b, c)."));
    let largest = |program: &Program, memory| program.dataflow.workers[0].outgrows(&program.plan, memory);
    let chain = |sign| Vec::from_iter((0..200).map(|n| format!("{sign}edge({n},{})", n + 1))).join(" ");
    for _ in 0..4 {
        program.step(&chain('+'));
        // A third of 20,000 rows, in a table and an index.
        assert_eq!(largest(&program, 400_000).unwrap().relation, "path");
        assert_eq!(largest(&program, 2_000_000), None);
        program.step(&chain('-'));
    }
}

#[test]
fn rules_share_an_index_within_a_loop_and_outside_it() {
    let program = Program::new(&format!(
        "{EDGES} .decl start(a: number) .input start
         path(a, b) :- start(a), edge(a, b).
         path(a, c) :- path(a, b), edge(b, c)."
    ));
    assert_eq!(program.indexes(), 3);
}

/// Steps a lone worker until it is idle or beyond its limits. Gives the most that it has held, and the verdict.
fn run_limited(rules: &str, transactions: &[&str]) -> (u64, Option<Exhausted>) {
    let program = Program::new(rules);
    let (plan, limit) = (&program.plan, WorkLimit { base: 1 << 22, patience: cutwater_engine::Patience::new(1) });
    let (mut worker, mut most) = (Worker::new(plan, &[], Partition::WHOLE), 0);
    for (time, transaction) in (1..).zip(transactions) {
        transaction
            .split_whitespace()
            .map(|change| program.parse(change))
            .for_each(|(id, rows)| worker.push(id, &rows));
        worker.advance_to(time);
        while worker.pull().1 < time {
            worker.step();
            most = most.max(worker.profile(plan).bytes());
            if let Some(exhausted) = worker.outgrows(plan, 8 << 20).or_else(|| worker.overruns(plan, &limit)) {
                return (most, Some(exhausted));
            }
        }
    }
    (most, None)
}

#[test]
fn no_step_goes_far_beyond_the_memory_for_one_key_or_one_range() {
    let star = Vec::from_iter((0..3000).map(|n| format!("+edge(0,{n})"))).join(" ");
    let bodies = [("edge(x, a), edge(x, b)", &*star), ("edge(a, n), b = range(0, n)", "+edge(0,9000000)")];
    for (body, rows) in bodies {
        let (most, exhausted) = run_limited(&format!("{EDGES} path(a, b) :- {body}."), &[rows]);
        assert!(most < 10 << 20 && exhausted.is_some_and(|it| !it.is_of_work()), "{most} bytes for {body}");
    }
}

#[test]
fn a_load_needs_no_room_for_all_the_pairs_that_are_summed_or_enumerated() {
    let groups = Vec::from_iter((0..1500).map(|n| format!("+edge({},{n})", n / 500))).join(" ");
    for rule in [
        "path(0, s) :- s = sum a * 2000 + b : { edge(x, a), edge(x, b) }.",
        "path(x, n) :- edge(x, a), edge(x, b), n = range(0, (a + b) % 2).",
    ] {
        let program = Program::new(&format!("{EDGES} {rule}"));
        let mut worker = Worker::new(&program.plan, &[], Partition::WHOLE);
        groups.split(' ').map(|change| program.parse(change)).for_each(|(id, rows)| worker.push(id, &rows));
        worker.advance_to(1);
        while worker.pull().1 == 0 {
            worker.keep_within(8 << 20);
            worker.step();
            assert_eq!(worker.outgrows(&program.plan, worker.allowance(8 << 20)), None, "{rule}");
        }
    }
}

/// Loads a lone worker as a node does, within 1 MiB. Gives the number of steps in which it has asked for no input.
fn load_within_a_mebibyte(rules: &str, edges: impl Iterator<Item = (u32, u32)>) -> usize {
    let program = Program::new(&format!("{EDGES} {rules}"));
    let mut worker = Worker::with_turns_of(1 << 14, &program.plan, &[], Partition::WHOLE);
    let (mut edges, mut pauses) = (edges.map(|(a, b)| program.parse(&format!("+edge({a},{b})"))).peekable(), 0);
    while worker.pull().1 == 0 {
        if worker.is_full() {
            pauses += 1;
        } else if edges.peek().is_some() {
            edges.by_ref().take(5000).for_each(|(id, rows)| worker.push(id, &rows));
        } else {
            worker.advance_to(1);
        }
        worker.keep_within(1 << 20);
        worker.step();
        assert_eq!(worker.outgrows(&program.plan, worker.allowance(1 << 20)), None, "{rules}");
    }
    pauses
}

#[test]
fn a_load_needs_no_room_for_the_pairs_of_a_later_round_or_of_another_rule() {
    for rules in [
        "path(x, a) :- edge(x, a), a % 300 = 0. path(x, b) :- path(x, a), edge(x, b), a % 300 = 0.
         path(x, -1 - n) :- path(x, a), edge(x, b), n = range(0, (a + b) % 2).",
        ".decl pair(x: number, a: number, b: number) pair(x, a, b) :- edge(x, a), edge(x, b).
         path(x, n) :- pair(x, a, b), n = range(0, (a + b) % 9). path(x, n) :- pair(x, a, b), n = range(a % 9, b % 9).",
    ] {
        load_within_a_mebibyte(rules, (0..900).map(|n| (n / 300, n)));
    }
}

#[test]
fn a_load_needs_no_room_for_its_input_in_each_rule_with_a_range() {
    let rules = String::from_iter((2..18).map(|k| format!("path(0, x) :- edge(a, b), x = range((a + b) % {k}, 9).")));
    assert!(load_within_a_mebibyte(&rules, (0..20_000).map(|n| (n, 0))) > 0, "its input would pile up");
}

#[test]
fn a_load_needs_no_room_for_what_a_negation_leaves_in_each_rule_with_a_range() {
    let rules = String::from_iter((2..34).map(|k| format!("path(0, x) :- some(a, b), x = range((a + b) % {k}, 3).")));
    let some = ".decl some(a: number, b: number) some(a, b) :- edge(a, b), !edge(b, a).";
    load_within_a_mebibyte(&format!("{some} {rules}"), (0..5000).map(|n| (n, 0)));
}

#[test]
fn a_load_needs_no_room_for_what_a_negation_leaves_in_each_rule_with_a_filter_and_a_range() {
    let rules = (2..34).map(|k| format!("path(0, x) :- some(a, b), a != {k}, x = range((a + b) % {k}, 3)."));
    let some = ".decl some(a: number, b: number) some(a, b) :- edge(a, b), !edge(b, a).";
    load_within_a_mebibyte(&format!("{some} {}", String::from_iter(rules)), (0..5000).map(|n| (n, 0)));
}

#[test]
fn rules_that_share_their_waiting_rows_each_keep_their_own_filter() {
    let rules = format!(
        "{EDGES} .decl some(a: number, b: number) some(a, b) :- edge(a, b), !edge(b, a).
         path(a, x) :- some(a, b), a < 2, x = range(b, b + 1). path(a, x) :- some(a, b), c = 12 / (a - 3), c > 6, x = range(c, c + 1)."
    );
    let program = Program::new(&rules);
    let mut worker = Worker::new(&program.plan, &[], Partition::WHOLE);
    let transactions = ["+edge(1,7) +edge(2,7) +edge(3,7) +edge(4,7) +edge(0,8) +edge(8,0)", "+edge(7,4) -edge(8,0)"];
    for ((time, transaction), expected) in (1..).zip(transactions).zip([["+1,7", "+4,12"], ["+0,8", "-4,12"]]) {
        transaction.split(' ').map(|change| program.parse(change)).for_each(|(id, rows)| worker.push(id, &rows));
        worker.advance_to(time);
        while !worker.is_idle() {
            worker.step();
        }
        let results = Vec::from_iter(worker.pull().0.into_values().flatten());
        let found = results.iter().flat_map(|(_, rows)| rows.iter()).map(|(sign, row)| {
            let values = Vec::from_iter(row.values().map(|value| dictionary::number(value).to_string()));
            format!("{}{}", if sign.count() > 0 { '+' } else { '-' }, values.join(","))
        });
        assert_eq!(std::collections::BTreeSet::from_iter(found), expected.map(String::from).into());
    }
}

#[test]
fn only_the_rows_that_pass_a_filter_wait_for_a_range() {
    let star = Vec::from_iter((1..20_000).map(|n| format!("+edge({n},0)"))).join(" ");
    let most = |last: &str| {
        let rules = format!(
            "{EDGES} .decl size(a: number, b: number, n: number)
             size(a, b, n) :- edge(a, b), n = count : {{ edge(b, _) }}.
             path(a, x) :- size(a, _, n), a % 5000 = 0, x = {last}."
        );
        let program = Program::new(&rules);
        let (mut worker, mut most) = (Worker::with_turns_of(1 << 14, &program.plan, &[], Partition::WHOLE), 0);
        for (time, transaction) in (1..).zip([&*star, "+edge(0,1)", "+edge(0,2)"]) {
            transaction.split(' ').map(|change| program.parse(change)).for_each(|(id, rows)| worker.push(id, &rows));
            worker.advance_to(time);
            while worker.pull().1 < time {
                worker.step();
                most = most.max(worker.context.borrow().meter.waiting_bytes());
            }
        }
        most
    };
    let (with_range, without) = (most("range(0, n)"), most("n"));
    assert!(with_range < without + 10_000, "{with_range} bytes have waited, and {without} without the range");
}

#[test]
fn a_load_enumerates_no_range_for_a_row_that_it_takes_back() {
    for body in ["edge(a, n), !edge(n, a)", "edge(a, n), c = count : { edge(a, _) }, c = 0"] {
        let rules = format!(
            "{EDGES} .decl some(a: number, n: number) some(a, n) :- {body}.
             path(a, x) :- some(a, n), x = range(0, n). path(x, a) :- some(a, n), x = range(n, 0)."
        );
        let program = Program::new(&rules);
        let mut worker = Worker::new(&program.plan, &[], Partition::WHOLE);
        let (edge, rows) = program.parse("+edge(900000000,900000000)");
        worker.push(edge, &rows);
        worker.advance_to(1);
        while worker.pull().1 == 0 {
            worker.step();
            assert_eq!(worker.outgrows(&program.plan, 1 << 20), None, "{body}");
        }
    }
}

#[test]
fn work_that_takes_little_memory_is_ended() {
    let star = Vec::from_iter((0..100_000).map(|n| format!("+edge(0,{n})"))).join(" ");
    let shortest = "path(0, 0). path(b, d - 1) :- path(a, d), edge(a, b). path(a, x) <= path(a, y) :- y <= x.";
    for (rules, rows) in [
        ("path(a, b) :- edge(a, n), b = range(0, n), b band 1 = 2.", "+edge(0,9000000000000)"),
        ("path(a, b) :- edge(x, a), edge(x, b), a + b < 0.", &star),
        (shortest, "+edge(0,1) +edge(1,0)"),
    ] {
        let (_, exhausted) = run_limited(&format!("{EDGES} {rules}"), &["", rows]);
        assert!(
            exhausted.as_ref().is_some_and(|it| it.is_of_work() && it.relation == "path"),
            "{exhausted:?} for {rules}"
        );
    }
}

#[test]
fn no_range_is_enumerated_between_rows_that_never_held_together() {
    let direct = "address(ip) :- first(a), last(b), ip = range(a, b + 1).";
    let indirect = ".decl pool(a: number, b: number) pool(a, b) :- first(a), last(b).
                    address(ip) :- pool(a, b), ip = range(a, b + 1).";
    for rules in [direct, indirect] {
        let rules = format!(".decl first, last, address(ip: number) .input first, last .output address {rules}");
        let (low, high) = ("first(1) last(2)", "first(900000000) last(900000001)");
        let signed = |sign, rows: &str| Vec::from_iter(rows.split(' ').map(|row| format!("{sign}{row}"))).join(" ");
        let replace = |old, new| format!("{} {}", signed('-', old), signed('+', new));
        assert_eq!(run_limited(&rules, &[&signed('+', low), &replace(low, high), &replace(high, low)]).1, None);
    }
}

#[test]
fn a_transaction_without_an_end_fails_only_once_those_before_it_are_complete() {
    let star = Vec::from_iter((0..100_000).map(|n| format!("+edge(-1,{n})"))).join(" ");
    for (rule, endless) in [
        ("edge(b, n), c = range(0, n), c < 0", "+edge(-1,9000000000000)"),
        ("edge(b, c), edge(b, d), c + d < 0", &star),
    ] {
        let rules = format!(
            "{EDGES} path(0, 0). path(0, -1). path(0, c) :- path(0, b), edge(b, c), b >= 0. path(1, c) :- path(0, b), {rule}."
        );
        let (program, limit) =
            (Program::new(&rules), WorkLimit { base: 1 << 16, patience: cutwater_engine::Patience::new(64) });
        let mut worker = Worker::new(&program.plan, &[], Partition::WHOLE);
        let chain = Vec::from_iter((0..100).map(|n| format!("+edge({n},{})", n + 1))).join(" ");
        for (time, rows) in [(1, &*chain), (2, endless)] {
            rows.split(' ').map(|change| program.parse(change)).for_each(|(id, rows)| worker.push(id, &rows));
            worker.advance_to(time);
        }
        while worker.overruns(&program.plan, &limit).is_none() {
            assert!(!worker.is_idle());
            worker.step();
        }
        let (results, upper) = worker.pull();
        assert_eq!((program.print(&results[&0]).split(' ').count(), upper), (102, 1));
    }
}

/// Whether a lone worker evaluates some rows with this much work. Its operators yield after a thousandth of that.
fn is_within_work(base: u64, rules: &str, rows: &str) -> bool {
    let program = Program::new(rules);
    let limit = WorkLimit { base, patience: cutwater_engine::Patience::new(1) };
    let mut worker = Worker::with_turns_of(base / 1000, &program.plan, &[], Partition::WHOLE);
    rows.split(' ').map(|change| program.parse(change)).for_each(|(id, rows)| worker.push(id, &rows));
    worker.advance_to(1);
    while worker.pull().1 == 0 {
        worker.step();
        if worker.overruns(&program.plan, &limit).is_some() {
            return false;
        }
    }
    true
}

#[test]
fn patterns_and_texts_within_an_expression_are_work() {
    let rules = |test: &str| {
        format!(
            ".decl text(s: symbol) .input text .decl o(x: number) .output o o(x) :- text(s), x = range(0, 5000), {test}."
        )
    };
    let long = format!("+text({})", "a".repeat(10_000));
    assert!(is_within_work(200_000, &rules("x < 0"), &long));
    assert!(!is_within_work(200_000, &rules("strlen(cat(s, to_string(x))) = 3"), &long));
    assert!(!is_within_work(200_000, &rules(r#"match(cat("b", to_string(x)), s)"#), "+text(a)"));
}

/// A round takes as long as thousands of rows do, so a loop that counts would need hours to fill its memory.
#[test]
fn the_rounds_of_a_long_loop_are_work() {
    let rules = format!("{EDGES} path(0, 0). path(0, b + 1) :- path(0, b), edge(0, n), b < n.");
    assert!(is_within_work(100_000, &rules, "+edge(0,100)"));
    assert!(!is_within_work(100_000, &rules, "+edge(0,10000)"));
}

#[test]
fn a_map_yields_within_a_large_input_that_is_costly() {
    let program = Program::new(&format!(r#"{EDGES} path(a, b) :- edge(a, b), !match(to_string(b), "")."#));
    let mut worker = Worker::with_turns_of(100, &program.plan, &[], Partition::WHOLE);
    (0..1000).map(|n| program.parse(&format!("+edge(0,{n})"))).for_each(|(id, rows)| worker.push(id, &rows));
    worker.advance_to(1);
    let limit = WorkLimit { base: 1 << 16, patience: cutwater_engine::Patience::new(1) };
    while worker.overruns(&program.plan, &limit).is_none() {
        assert_eq!(worker.pull().1, 0);
        worker.step();
    }
    let (work, _) = worker.context.borrow().meter.work()[&0];
    assert!(work < 1 << 20, "{work}");
}

#[test]
fn a_worker_that_was_held_up_unpacks_its_backlog_a_part_at_a_time() {
    let program = Program::new(&format!("{EDGES} path(a, x) :- edge(a, n), y = range(0, n), x = y % 64."));
    let [mut sender, mut late] = [0, 1].map(|index| Worker::new(&program.plan, &[], Partition { index, of: 2 }));
    let (edge, rows) = program.parse("+edge(0,4000000)");
    sender.push(edge, &rows);
    while !sender.is_idle() {
        sender.step();
        sender.send(|_, message| late.receive(message.to_vec().into()));
    }
    let mut taken = vec![0];
    while !late.is_idle() {
        late.step();
        taken.push(late.context.borrow().meter.costs().values().map(|cost| cost.work).sum());
    }
    let most = taken.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
    assert!(2 * most < taken[taken.len() - 1], "it has taken these many rows by each step: {taken:?}");
}

/// Nothing counts the rows that go from one operator to another within a step.
#[test]
fn many_readers_get_their_copies_of_a_load_a_part_at_a_time() {
    let shapes = [
        ("all(a, b) :- edge(a, _), edge(_, b).", "all(a, b), x = (a + b) % K", 250),
        ("all(a, b) :- edge(a, _), edge(_, b), !edge(a, -1).", "all(a, b), x = (a + b) % K", 250),
        ("all(a, b) :- edge(a, b), !edge(b, -1).", "all(a, b), x = (a + b) % K", 200_000),
        ("", "edge(0, _), x = range(K, 30000)", 1),
    ];
    for (derivation, body, edges) in shapes {
        let readers =
            String::from_iter((2..66).map(|k| format!("path(0, x) :- {}. ", body.replace('K', &k.to_string()))));
        let program = Program::new(&format!("{EDGES} .decl all(a: number, b: number) {derivation} {readers}"));
        let mut workers = [0, 1].map(|index| Worker::new(&program.plan, &[], Partition { index, of: 2 }));
        for n in 0..edges {
            let (edge, rows) = program.parse(&format!("+edge({n},{n})"));
            workers[0].push(edge, &rows);
        }
        workers.iter_mut().for_each(|worker| worker.advance_to(1));
        let mut taken = vec![0];
        while workers.iter_mut().any(|worker| worker.pull().1 == 0) {
            let mut messages = Vec::new();
            for worker in &mut workers {
                worker.pace(16 << 20);
                worker.step();
                worker.send(|to, message| messages.push((to as usize, Bytes::copy_from_slice(message))));
            }
            messages.into_iter().for_each(|(to, message)| workers[to].receive(message));
            let costs = workers.iter().flat_map(|worker| worker.context.borrow().meter.costs().into_values());
            taken.push(costs.map(|cost| cost.work).sum());
        }
        let most = taken.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
        assert!(
            5 * most < taken[taken.len() - 1],
            "{derivation} {body}: it has taken these many rows by each step: {taken:?}"
        );
    }
}
