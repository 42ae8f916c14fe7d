//! What changes of a program's inputs would do to its outputs.
//!
//! An evaluator is loaded at the cut, and gets the changes as its next transaction. Where the rules [preserve](cutwater_plan::preserved) a
//! column in which the changes have few symbols, such as one tenant's name, it is loaded with only the rows that have those.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_engine::Transaction;
use cutwater_plan::{
    Literal, Plan, RelationId,
    preserved::{Analysis, Preserved},
};
use cutwater_protocol::examine::Failure;
use cutwater_rows::{Changes, ChangesBuilder, Type};
use cutwater_topology::{Output, Program, ProgramId, Publisher};

use super::{Differences, MAX_SYMBOLS, symbols, want};
use crate::{preview::trial::Trial, task::Cluster};

pub(super) async fn effect(
    cluster: &Cluster,
    (id, program): (ProgramId, &Program),
    differences: &Differences,
) -> Result<Differences, Failure> {
    let fit = |input: RelationId, output, rows: &Changes| {
        (input, cluster.network.fit(output, program.plan.relations[input.0].columns.len(), rows))
    };
    let mut changed = Transaction::new();
    for (input, from) in &program.inputs {
        changed.extend(from.iter().filter_map(|output| Some(fit(*input, *output, differences.get(output)?))));
    }
    let (preserved, symbols) = slice(&program.plan, &changed).unwrap_or_default();
    let mut wanted = Vec::new();
    for (input, from) in &program.inputs {
        let slice = preserved.get(input).map(|&column| (column, &symbols));
        wanted.extend(want(from, slice).into_iter().map(|wanted| (*input, wanted)));
    }
    let loaded = cluster.load_at(Vec::from_iter(wanted.iter().map(|it| it.1)), cluster.at.cut).await?;
    let mut trial = Trial::new(cluster, program);
    let present = wanted.iter().map(|(input, wanted)| fit(*input, wanted.output, &loaded[wanted]));
    // Unless the examiner lacks the memory, a failure is the program's own, for all or for a tenant, and the changes are not to blame.
    trial.step(present.collect()).map_err(|it| if it == cluster.allotment.exceeded() { it } else { Failure::InGap })?;
    drop(loaded);
    let mut outputs = BTreeMap::<_, ChangesBuilder>::new();
    for (relation, rows) in trial.step(changed.clone())? {
        outputs.entry(Output { publisher: Publisher::Program(id), relation: relation.0 }).or_default().append(&rows);
    }
    Ok(outputs.into_iter().map(|(output, mut rows)| (output, rows.finish())).collect())
}

/// A column for each changed input and for as many other relations as can be, and the few symbols that the changes have there.
fn slice<'c>(plan: &Plan, changed: &'c [(RelationId, Changes)]) -> Option<(Preserved, BTreeSet<&'c str>)> {
    let analysis = Analysis::new(plan);
    let candidates = |input: RelationId| {
        let columns = plan.relations[input.0].columns.iter().enumerate();
        columns.filter(|(_, column)| column.kind == Type::Symbol).map(move |(column, _)| (input, column))
    };
    let beginning_with = |first| {
        let (mut preserved, mut all) = (analysis.follow([first]).ok()?, BTreeSet::new());
        for (input, changes) in changed {
            if !preserved.contains_key(input) {
                let with = |next| analysis.follow(preserved.clone().into_iter().chain([next])).ok();
                preserved = candidates(*input).find_map(with)?;
            }
            all.extend(symbols([changes], preserved[input]));
        }
        (all.len() <= MAX_SYMBOLS && derives_no_others(plan, &preserved)).then_some((preserved, all))
    };
    candidates(changed.first()?.0).filter_map(beginning_with).max_by_key(|(preserved, _)| preserved.len())
}

/// Whether a value gets into those columns only from an input's. Otherwise rows outside the slice would be derived from a part of what
/// they rest on, and might run away or meet an error.
fn derives_no_others(plan: &Plan, preserved: &Preserved) -> bool {
    let has_column = |relation: RelationId| preserved.contains_key(&relation);
    let is_in_slice = |literal: &Literal| matches!(literal, Literal::Present(atom) if has_column(atom.relation));
    let rules = plan.strata.iter().flat_map(|stratum| &stratum.rules);
    rules.filter(|rule| has_column(rule.head.relation)).all(|rule| rule.body.iter().any(is_in_slice))
}

#[cfg(test)]
mod tests {
    use cutwater_datalog::{File, compile};
    use cutwater_rows::{Row, Sign};

    use super::*;

    /// The inputs' columns and the symbols by which a change of `edge(acme, x, y)` is sliced.
    fn slice_of(rules: &str) -> Option<String> {
        let text =
            format!(".decl edge, open, out(t: symbol, a: symbol, b: symbol) .input edge, open .output out {rules}");
        let (plan, row) = (compile(&[File::new("", text)]).unwrap(), Row::encode(["acme", "x", "y"].map(Into::into)));
        let edge = plan.inputs().find(|(_, input)| input.name == "edge").unwrap().0;
        let changed = [(edge, Changes::from_iter([(Sign::Insert, Row::from_bytes(&row))]))];
        let (preserved, symbols) = slice(&plan, &changed)?;
        let columns = plan.inputs().filter_map(|(id, input)| Some(format!("{}.{}", input.name, preserved.get(&id)?)));
        Some(format!("{} {symbols:?}", Vec::from_iter(columns).join(" ")))
    }

    #[test]
    fn a_closure_is_loaded_with_one_tenants_rows() {
        let rules = "out(t, a, b) :- edge(t, a, b), !open(t, a, _). out(t, a, c) :- out(t, a, b), edge(t, b, c).";
        assert_eq!(slice_of(rules).unwrap(), r#"edge.0 open.0 {"acme"}"#);
    }

    #[test]
    fn all_rows_are_loaded_where_others_matter_or_would_be_derived() {
        assert_eq!(slice_of("out(t, u, a) :- edge(t, a, _), edge(u, _, a)."), None);
        assert_eq!(slice_of("out(t, t, t) :- open(t, a, _), open(_, _, a), !edge(t, _, _)."), None);
    }
}
