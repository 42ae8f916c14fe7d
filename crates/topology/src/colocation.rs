//! Colocation: which programs share a host because one reads the other.
//!
//! Every cut costs a message on every stream between two programs. Between hosts that is a packet each way, and it is
//! packets that a small machine runs out of first. So small programs that read one another are placed together.
//!
//! A diff also waits for every hop between zones. So a connected part of the graph has each of its copies in one zone, if that has the hosts for it.
//!
//! Each program is in exactly one group. A group of several never weighs more than the limit, so large programs stay alone.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use petgraph::unionfind::UnionFind;

use crate::{Program, ProgramId, Publisher};

/// What a node weighs that reads nothing.
pub(crate) const IDLE_WEIGHT: usize = 2;

/// Programs whose first copies share a host, as do their second copies.
#[derive(Default)]
pub(crate) struct Group {
    pub(crate) programs: Vec<usize>,
    pub(crate) weight: usize,
}

/// The connected parts of a graph of programs, which come in the order of their ids.
pub(crate) fn connected_parts<'a>(programs: impl Iterator<Item = (ProgramId, &'a Program)>) -> Vec<Vec<ProgramId>> {
    let (ids, programs): (Vec<_>, Vec<_>) = programs.unzip();
    let mut sets = UnionFind::new(ids.len());
    for (index, program) in programs.into_iter().enumerate() {
        for publisher in publishers(program) {
            if let Publisher::Program(input) = publisher {
                sets.union(index, ids.binary_search(&input).expect("a program of the network"));
            }
        }
    }
    let mut parts = BTreeMap::<usize, Vec<ProgramId>>::new();
    sets.into_labeling().into_iter().zip(ids).for_each(|(part, id)| parts.entry(part).or_default().push(id));
    parts.into_values().collect()
}

/// The groups of each connected part of the graph, the heaviest part first.
pub(crate) fn parts(programs: &[Program], limit: usize) -> Vec<Vec<Group>> {
    let mut connected = connected_parts((0..).map(ProgramId).zip(programs));
    let weight_of = |part: &[ProgramId]| part.iter().map(|id| weight(&programs[id.0])).sum::<usize>();
    connected.sort_by_cached_key(|part| (Reverse(weight_of(part)), part.last().copied()));
    let mut part_of = vec![0; programs.len()];
    for (part, whole) in connected.iter().enumerate() {
        whole.iter().for_each(|program| part_of[program.0] = part);
    }
    let mut parts = Vec::from_iter(connected.iter().map(|_| Vec::new()));
    for group in form(programs, limit) {
        parts[part_of[group.programs[0]]].push(group);
    }
    parts
}

/// The groups, the heaviest first. A program comes after those that it reads, and joins their groups as far as they fit.
pub(crate) fn form(programs: &[Program], limit: usize) -> Vec<Group> {
    let mut groups: Vec<Group> = Vec::new();
    let mut group_of: Vec<usize> = (0..programs.len()).collect();
    for (id, program) in programs.iter().enumerate() {
        let mut group = Group { programs: vec![id], weight: weight(program) };
        for publisher in publishers(program) {
            let Publisher::Program(input) = publisher else { continue };
            if let Some(other) = groups.get_mut(group_of[input.0]).filter(|other| group.weight + other.weight <= limit)
            {
                let Group { programs, weight } = std::mem::take(other);
                for &member in programs.iter() {
                    group_of[member] = id;
                }
                group.programs.extend(programs);
                group.weight += weight;
            }
        }
        groups.push(group);
    }
    groups.retain(|group| !group.programs.is_empty());
    groups.sort_by_key(|group| Reverse(group.weight));
    groups
}

/// Nothing is known yet of a program's rows, but it pays for every cut of every stream that it reads.
pub(crate) fn weight(program: &Program) -> usize {
    IDLE_WEIGHT + publishers(program).len()
}

fn publishers(program: &Program) -> BTreeSet<Publisher> {
    program.inputs.iter().flat_map(|(_, outputs)| outputs).map(|output| output.publisher).collect()
}
