//! A program's profile.

use cutwater_datalog::{File, compile, origin::places};
use cutwater_engine::{DeltaRules, Evaluator};
use cutwater_plan::profile::Profile;

use crate::changes;

const RULES: &str = "
    .decl edge(a: number, b: number) .input edge
    .decl reach(a: number, b: number)
    .decl fanout(a: number, n: number) .output fanout
    .decl dist(a: number, n: number) .output dist
    reach(a, b) :- edge(a, b).
    reach(a, c) :- reach(a, b), reach(b, c).
    fanout(a, n) :- edge(a, _), n = count : { reach(a, b), b > 10 }.
    dist(0, 0).
    dist(b, n + 1) :- dist(a, n), (edge(a, b); edge(b, a)).
    dist(a, n) <= dist(a, m) :- m <= n.";

/// After a chain of 40 edges.
fn profile(rules: &str) -> Profile {
    let plan = compile(&[File::new("rules.dl", rules)]).unwrap();
    let mut program = DeltaRules::new(&plan);
    let edges = changes((0..40).map(|node| format!("+{node},{}", node + 1)));
    program.step(vec![vec![(plan.inputs().next().unwrap().0, edges)]]);
    program.profile()
}

#[test]
fn a_profile_has_the_relations_as_they_are_declared() {
    let Profile { relations, .. } = profile(RULES);
    assert_eq!(Vec::from_iter(relations.keys()), ["dist", "edge", "fanout", "reach"]);
    assert_eq!(["edge", "reach"].map(|name| relations[name].rows), [40, 820]);
    assert!(relations["reach"].bytes > relations["edge"].bytes);
}

#[test]
fn the_costliest_rule_is_found_at_its_line_wherever_comments_have_moved_it() {
    for (rules, line) in [(RULES.to_owned(), 7), (format!("// A comment.\n{RULES}"), 8)] {
        let (profile, places) = (profile(RULES), places(&[File::new("rules.dl", rules)]).unwrap());
        let (origin, cost) = profile.rules.iter().max_by_key(|(_, cost)| cost.work).unwrap();
        assert_eq!((places[origin].line, &*places[origin].text), (line, "reach(a, c) :- reach(a, b), reach(b, c)."));
        assert!(!cost.time.is_zero() && cost.work < profile.relations["reach"].cost.work);
        assert!(profile.rules.keys().all(|origin| places.contains_key(origin)));
    }
}
