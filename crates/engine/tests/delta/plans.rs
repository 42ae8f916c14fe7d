//! Shapes of rules whose work the planner keeps in bounds, in a program and in a query, however they are written.

use cutwater_datalog::{File, compile};
use cutwater_engine::DeltaRules;

use super::*;

/// A write to `step` or `shared`.
type Write = (usize, Changes);

fn rows(sign: char, rows: impl IntoIterator<Item = (i64, i64)>) -> Changes {
    changes(rows.into_iter().map(|(a, b)| format!("{sign}{a},{b}")))
}

/// The most work that each commit takes, in a program or a query, and in any order of the last rule's body.
fn most_work(rules: &str, body: &[&str], commits: &[Vec<Write>]) -> Vec<u64> {
    let (columns, mut most) = ("a: number, b: number", vec![0; commits.len()]);
    for order in orders(body) {
        let rules = format!("{rules} :- {}.", order.join(", "));
        let text = format!(".decl step, shared, answer({columns}) .input step, shared .output answer {rules}");
        let plan = compile(&[File::new("plans.dl", text)]).unwrap_or_else(|errors| panic!("{errors}"));
        let input = |view: usize| plan.inputs().find(|(_, input)| input.name == VIEWS[view].0).unwrap().0;
        let (mut program, mut tenant) = (DeltaRules::new(&plan), Tenant::new(Budget::default()));
        add(&mut tenant, 0, columns, &rules);
        for (writes, most) in commits.iter().zip(&mut most) {
            let before = [program.work(), tenant.usage().work];
            let transaction = writes.iter().map(|(view, changes)| (input(*view), changes.clone())).collect();
            writes.iter().for_each(|(view, changes)| tenant.change(*view, changes));
            assert_eq!(step_of(&mut program, &transaction), commit(&mut tenant), "{rules}");
            *most = (program.work() - before[0]).max(tenant.usage().work - before[1]).max(*most);
        }
    }
    most
}

fn orders<'a>(body: &[&'a str]) -> Vec<Vec<&'a str>> {
    let beginning_with = |at| {
        let rests = orders(&[&body[..at], &body[at + 1..]].concat());
        rests.into_iter().map(move |rest| [&[body[at]], &rest[..]].concat())
    };
    if body.is_empty() { vec![Vec::new()] } else { (0..body.len()).flat_map(beginning_with).collect() }
}

/// Asserts that the work of each commit grows with no higher a power of the size than is given for it.
fn assert_growth(rules: &str, body: &[&str], size: i64, powers: &[u32], commits: impl Fn(i64) -> Vec<Vec<Write>>) {
    let [small, large] = [size, 2 * size].map(|size| most_work(rules, body, &commits(size)));
    for (at, &power) in powers.iter().enumerate() {
        assert!(large[at] <= small[at] * 2u64.pow(power) * 5 / 4, "{small:?} grew to {large:?} for {body:?}");
    }
}

fn complete_graph(nodes: i64) -> Vec<Vec<Write>> {
    vec![vec![(STEP, rows('+', (0..nodes * nodes).map(|n| (n / nodes, n % nodes))))]]
}

#[test]
fn a_recursive_chain_drops_one_variable_at_a_time() {
    let rules = "answer(x, y) :- step(x, y). answer(x, y)";
    assert_growth(rules, &["step(a, x)", "answer(a, b)", "step(b, y)"], 12, &[3], complete_graph);
}

#[test]
fn a_wildcard_in_a_recursive_atom_multiplies_nothing() {
    let rules = "answer(x, y) :- step(x, y). answer(x, z)";
    assert_growth(rules, &["answer(_, 3)", "answer(x, y)", "step(y, z)"], 12, &[3], complete_graph);
}

#[test]
fn a_chain_from_a_constant_visits_nodes_and_not_paths() {
    assert_growth("answer(d, 0)", &["step(0, a)", "step(a, b)", "step(b, c)", "step(c, d)"], 16, &[2], complete_graph);
}

#[test]
fn a_witness_is_found_once_for_each_key() {
    assert_growth("answer(a, b)", &["step(a, b)", "step(b, c)", "shared(c, _)"], 20, &[2], |nodes| {
        vec![[complete_graph(nodes).concat(), vec![(SHARED, rows('+', (0..nodes).map(|n| (n, 0))))]].concat()]
    });
}

/// Every row of `step` has the same second column.
#[test]
fn a_cycle_avoids_a_hub() {
    assert_growth("answer(a, b)", &["step(a, z)", "step(b, z)", "shared(a, b)"], 500, &[1, 0, 0], |size| {
        let load = vec![(STEP, rows('+', (0..size).map(|n| (n, 0)))), (SHARED, rows('+', (0..size).map(|n| (n, n))))];
        vec![load, vec![(STEP, rows('-', [(1, 0)]))], vec![(STEP, rows('+', [(1, 0)]))]]
    });
}

#[test]
fn a_change_under_a_negation_avoids_a_hub() {
    assert_growth("answer(p, 0)", &["step(p, r)", "shared(p, party)", "!shared(party, r)"], 500, &[1, 0], |size| {
        let load = vec![(STEP, rows('+', (0..size).map(|n| (n, 0)))), (SHARED, rows('+', (0..size).map(|n| (n, -n))))];
        vec![load, vec![(SHARED, rows('+', [(-7, 0)]))]]
    });
}

/// Each end meets the middle in a hub, and the other end is then missing.
#[test]
fn a_chain_with_dead_ends_is_loaded_in_linear_work() {
    let body = ["step(w, x)", "shared(x, y)", "step(y, z)"];
    assert_growth("answer(w, z)", &body, 500, &[1], |size| {
        let ends = (10..size).flat_map(|n| [(n, 1), (2, n)]);
        let middle = (10..size).flat_map(|n| [(1, -n), (-n, 2)]);
        vec![vec![(STEP, rows('+', ends)), (SHARED, rows('+', middle))]]
    });
}

/// Both atoms have many rows for the hub. Nearly all of one pass its filter, and two of the other.
#[test]
fn of_two_arms_of_a_star_the_selective_one_comes_first() {
    let rules = ".decl hub, closed, open(n: number) .decl next(a: number, b: number) hub(0).
        closed(n) :- step(n, -1). open(n) :- step(-1, n). next(n, -5) :- open(n). answer(a, b)";
    let arms = ["hub(h)", "step(h, a), a != 3", "shared(h, b)"];
    for filter in ["b < 3", "!closed(b)", "open(b)", "next(b, c), c != a", "strlen(to_string(4 * b)) = 1"] {
        assert_growth(rules, &[&arms[..], &[filter]].concat(), 200, &[1], |size| {
            let arm = || (1..size).map(|n| (0, n));
            let steps = arm().chain((3..size).map(|n| (n, -1))).chain([(-1, 1), (-1, 2)]);
            vec![vec![(STEP, rows('+', steps)), (SHARED, rows('+', arm()))]]
        });
    }
}

#[test]
fn an_interval_search_reads_only_its_rows() {
    assert_growth("answer(a, b)", &["step(a, _)", "shared(b, c)", "b <= a", "a < c"], 500, &[1, 0], |size| {
        let spans = || rows('+', (0..size).map(|n| (n, n + 2)));
        let update = vec![(STEP, rows('-', [(1, 3)])), (SHARED, rows('-', [(7, 9)]))];
        vec![vec![(STEP, spans()), (SHARED, spans())], update]
    });
}

#[test]
fn queries_with_adaptive_joins_do_no_work_for_changes_of_other_keys() {
    let work_among = |queries: u64, grouped_from| {
        let mut tenant = Tenant::new(Budget::default());
        tenant.group_from(grouped_from);
        for n in 0..queries {
            let rule = format!("answer(a, b) :- step({n}, a), step(a, z), step(b, z), shared(a, b).");
            add(&mut tenant, n, "a: number, b: number", &rule);
        }
        write(&mut tenant, STEP, (0..queries).flat_map(|n| [format!("+{n},-1{n}"), format!("+-1{n},-2{n}")]));
        let before = tenant.usage().work;
        write(&mut tenant, STEP, ["+-5,-20", "+-6,-6"]);
        write(&mut tenant, SHARED, ["+-10,-5", "+-6,-6"]);
        tenant.usage().work - before
    };
    for grouped_from in [1, usize::MAX] {
        assert_eq!(work_among(2, grouped_from), work_among(200, grouped_from));
    }
    assert_eq!(work_among(1, usize::MAX), work_among(2, usize::MAX));
}

#[test]
fn an_explanation_shows_each_join_with_its_keys_and_choices() {
    let text = ".decl e, t(a: number, b: number) .input e .output t t(a, c) :- e(a, b), e(b, c), e(c, a), a != 1.";
    let explanation = cutwater_engine::explain(&compile(&[File::new("plans.dl", text)]).unwrap());
    let join = "
  from a change of e(v0, v1)
    check NotEqual(v0, 1)
    either
      search e(v1, v2) by v1
      check e(v2, v0)
    or, if this finds far fewer rows
      search e(v2, v0) by v0
      check e(v1, v2)
";
    assert!(explanation.contains(join), "{explanation}");
}
