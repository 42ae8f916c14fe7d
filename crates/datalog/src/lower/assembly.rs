//! Assembles flat rules into a plan: separates inputs from derived rows, drops what no output needs, and stratifies.

use cutwater_plan::{Atom, Literal, Plan, Relation, RelationId, Rule, Stratum, Term, Variable};

use super::subsumption;
use crate::{
    check::{Role, Subsumptions},
    strata::Strata,
};

pub(super) fn assemble(
    mut relations: Vec<Relation>,
    mut rules: Vec<Rule>,
    errors: Option<RelationId>,
    subsumptions: &Subsumptions,
    role: Role<'_>,
) -> Plan {
    separate_inputs(&mut relations, &mut rules, subsumptions);
    subsumption::separate_candidates(&mut relations, &mut rules, subsumptions);
    // In a network, a program's inputs are wired by name, so they stay even if they are not read.
    let keeps_inputs = matches!(role, Role::Program | Role::NewProgram);
    let is_wanted = |id, it: &Relation| it.output || it.input && keeps_inputs || Some(id) == errors;
    let ids = drop_unneeded(&mut relations, &mut rules, is_wanted);

    let order = Strata::new(relations.len(), &reads(&rules));
    let empty = |members: &Vec<_>| Stratum { relations: members.clone(), rules: Vec::new(), recursive: false };
    let mut strata: Vec<_> = order.members.iter().map(empty).collect();
    for rule in rules {
        let stratum = &mut strata[order.of(rule.head.relation)];
        let mut atoms = rule.body.iter().flat_map(Literal::atom);
        stratum.recursive |= atoms.any(|atom| order.together(rule.head.relation, atom.relation));
        stratum.rules.push(rule);
    }
    strata.retain(|stratum| !stratum.rules.is_empty());
    for stratum in strata.iter_mut() {
        stratum.rules.shrink_to_fit();
    }
    strata.shrink_to_fit();
    relations.shrink_to_fit();
    Plan {
        relations,
        strata,
        errors: errors.map(|errors| ids[errors.0]),
        negates_range: false,
        counts_range: false,
        changed_in_13: false,
    }
}

/// Pairs of a head and a relation in its body, sorted.
pub(super) fn reads(rules: &[Rule]) -> Vec<(RelationId, RelationId)> {
    let mut reads = Vec::new();
    for rule in rules {
        reads.extend(rule.body.iter().flat_map(Literal::atom).map(|atom| (rule.head.relation, atom.relation)));
    }
    reads.sort_unstable();
    reads.dedup();
    reads
}

/// Gives an input that is also derived, subsumed or an output, a twin that is only an input.
fn separate_inputs(relations: &mut Vec<Relation>, rules: &mut Vec<Rule>, subsumptions: &Subsumptions) {
    let mut derived = vec![false; relations.len()];
    for relation in rules.iter().map(|rule| &rule.head.relation).chain(subsumptions.keys()) {
        derived[relation.0] = true;
    }
    for (index, derived) in derived.into_iter().enumerate() {
        if relations[index].input && (derived || relations[index].output) {
            let twin = Relation { output: false, ..relations[index].clone() };
            let variables: Vec<_> = twin.columns.iter().map(|column| column.kind).collect();
            let terms: Vec<_> = (0..variables.len()).map(|column| Term::Variable(Variable(column))).collect();
            let body = vec![Literal::Present(Atom { relation: RelationId(relations.len()), terms: terms.clone() })];
            rules.push(Rule { head: Atom { relation: RelationId(index), terms }, body, variables, origin: None });
            relations[index].input = false;
            relations.push(twin);
        }
    }
}

/// Keeps the wanted relations and all that they read, in their order. Returns the new id of each.
fn drop_unneeded(
    relations: &mut Vec<Relation>,
    rules: &mut Vec<Rule>,
    wanted: impl Fn(RelationId, &Relation) -> bool,
) -> Vec<RelationId> {
    let reads = reads(rules);
    let mut needed: Vec<_> = (0..).zip(&*relations).map(|(id, it)| wanted(RelationId(id), it)).collect();
    let mut unvisited: Vec<_> = (0..relations.len()).filter(|&index| needed[index]).collect();
    while let Some(index) = unvisited.pop() {
        let first = reads.partition_point(|(head, _)| head.0 < index);
        for (_, read) in reads[first..].iter().take_while(|(head, _)| head.0 == index) {
            if !std::mem::replace(&mut needed[read.0], true) {
                unvisited.push(read.0);
            }
        }
    }

    let mut ids = Vec::with_capacity(needed.len());
    let mut kept = 0;
    relations.retain(|_| {
        let keep = needed[ids.len()];
        ids.push(RelationId(kept));
        kept += usize::from(keep);
        keep
    });
    rules.retain(|rule| needed[rule.head.relation.0]);
    for rule in rules {
        for atom in rule.body.iter_mut().filter_map(Literal::atom_mut).chain([&mut rule.head]) {
            atom.relation = ids[atom.relation.0];
        }
    }
    ids
}
