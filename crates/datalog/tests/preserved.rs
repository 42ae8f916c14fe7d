//! Which columns the rules of a text preserve.

use std::collections::BTreeSet;

use cutwater_datalog::{File, compile};
use cutwater_plan::{
    RelationId,
    preserved::{Analysis, Unpreserved},
};

/// What becomes of a column of `out`: the declared relations' columns, or the rule and the column that it loses.
fn follow(rules: &str, columns: &[(&str, usize)]) -> String {
    let text = format!(".decl e, f, r, out(t: number, a: number, b: number) .input e, f .output out {rules}");
    let plan = compile(&[File::new("p.dl", &text)]).unwrap();
    let id = |name: &str| RelationId(plan.relations.iter().position(|it| it.name == name).unwrap());
    let name = |relation: RelationId, column| format!("{}.{column}", plan.relations[relation.0].name);
    match Analysis::new(&plan).follow(columns.iter().map(|&(relation, column)| (id(relation), column))) {
        Ok(preserved) => {
            let names = preserved.into_iter().map(|(relation, column)| name(relation, column));
            Vec::from_iter(BTreeSet::from_iter(names.filter(|name| !name.contains('#')))).join(" ")
        }
        Err(Unpreserved { rule, relation, column }) => {
            let origin = rule.origin.as_ref().unwrap();
            format!("rule {} of {} loses {}", origin.number, origin.relation, name(relation, column))
        }
    }
}

const CLOSURE: &str = "out(t, a, b) :- e(t, a, b). out(t, a, c) :- out(t, a, b), e(t, b, c).";

#[test]
fn a_closure_preserves_its_tenant_and_its_start() {
    assert_eq!(follow(CLOSURE, &[("out", 0)]), "e.0 out.0");
    assert_eq!(follow(CLOSURE, &[("out", 1)]), "out.1");
    assert_eq!(follow(CLOSURE, &[("out", 2)]), "rule 1 of out loses out.2");
}

#[test]
fn a_relation_that_some_rule_reads_across_its_column_is_common() {
    let rules = "out(t, a, b) :- e(t, a, b), f(t, a, _), !f(_, b, _).";
    assert_eq!(follow(rules, &[("out", 0)]), "e.0 out.0");
    assert_eq!(follow(rules, &[("out", 0), ("f", 0)]), "rule 0 of out loses f.0");
}

#[test]
fn the_rule_is_named_that_combines_two_values_or_drops_one_further_on() {
    assert_eq!(follow("out(t, u, a) :- e(t, a, _), e(u, a, _).", &[("e", 0)]), "rule 0 of out loses e.0");
    let rules = "r(t, a, b) :- e(t, a, b), f(t, b, _). out(a, a, b) :- r(_, a, b).";
    assert_eq!(follow(rules, &[("e", 0)]), "rule 0 of out loses r.0");
}

#[test]
fn an_aggregate_preserves_its_group_though_it_may_overflow() {
    let rules = "out(t, a, n) :- e(t, a, _), n = sum x : { f(t, _, x) }.";
    assert_eq!(follow(rules, &[("f", 0)]), "e.0 f.0 out.0");
    assert!(follow(rules, &[("f", 2)]).ends_with("loses f.2"));
}
