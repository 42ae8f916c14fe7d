//! An explanation while it grows: its nodes, and the rows that have yet to be explained.
//!
//! A row has one node however many steps use it. That node is `truncated` until the row is explained, so an explanation is
//! true wherever it stops.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use cutwater_api::{Step, StepKind};
use cutwater_datalog::provenance::{Aggregation, Derivation, Premise, escaped_bytes};
use cutwater_plan::Constant;
use cutwater_rows::Row;
use cutwater_topology::{Network, ProgramId, SourceId};

use super::writers::{Fact, Writers};
use crate::scope::to_json;

/// No further row is explained once the nodes have about this many bytes as JSON, or this share of the asker's memory.
const MAX_BYTES: u64 = 16 << 20;
const SHARE_OF_MEMORY: u64 = 4;
/// What a value, and a node, count for beyond their texts.
const VALUE_BYTES: usize = 16;
const NODE_BYTES: usize = 48;

/// Whose relation a row is in. Each reads only those before it: programs are numbered after those that they read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Place {
    Source(SourceId),
    Program(ProgramId),
    Query,
}

/// A row that is to be explained.
pub(super) struct Goal {
    node: usize,
    pub relation: String,
    pub row: Vec<Constant>,
}

impl Goal {
    pub fn is_root(&self) -> bool {
        self.node == 0
    }
}

pub(super) struct Tree<'n> {
    network: &'n Network,
    nodes: Vec<Step>,
    by_row: BTreeMap<(Place, String, Vec<Constant>), usize>,
    goals: BTreeMap<Place, VecDeque<Goal>>,
    /// For a row of a program's input, the node of the relation that it comes from, which takes the place of its own.
    replaced: BTreeMap<usize, usize>,
    facts: BTreeMap<usize, Fact>,
    limit: usize,
    bytes: usize,
    max_bytes: usize,
}

impl<'n> Tree<'n> {
    pub fn new(network: &'n Network, limit: usize, memory: u64) -> Self {
        let max_bytes = MAX_BYTES.min(memory / SHARE_OF_MEMORY) as usize;
        let (by_row, goals, replaced, facts) = Default::default();
        Tree { network, nodes: Vec::new(), by_row, goals, replaced, facts, limit, bytes: 0, max_bytes }
    }

    /// The node of a row that holds. If it is new, the row becomes a goal.
    pub fn want(&mut self, place: Place, relation: &str, row: Vec<Constant>) -> usize {
        let (node, is_new) = self.node_of(place, relation, &row);
        if is_new {
            self.goals.entry(place).or_default().push_back(Goal { node, relation: relation.to_owned(), row });
        }
        node
    }

    pub fn add_fact(&mut self, source: SourceId, relation: usize, row: Vec<Constant>) -> usize {
        let name = &self.network.sources[source.0].relations[relation].name;
        let (node, _) = self.node_of(Place::Source(source), name, &row);
        self.facts.insert(node, Fact { source, relation, row: Row::encode(row.iter().map(Constant::value)) });
        node
    }

    /// The place furthest downstream that has goals, unless the tree is full.
    pub fn next_place(&self) -> Option<Place> {
        let mut open = self.goals.iter().rev().filter(|(_, goals)| !goals.is_empty());
        open.next().map(|(&place, _)| place).filter(|_| !self.is_full())
    }

    pub fn goals(&self, place: Place) -> impl Iterator<Item = &Goal> {
        self.goals[&place].iter()
    }

    /// The oldest goal of a place, unless the tree is full.
    pub fn next_goal(&mut self, place: Place) -> Option<Goal> {
        if self.is_full() { None } else { self.goals.get_mut(&place)?.pop_front() }
    }

    pub fn settle_derived(&mut self, place: Place, goal: Goal, derivation: Derivation) {
        let Derivation { file, line, text, premises, is_subsumed: subsumed } = derivation;
        let (premises, file) = (self.add_premises(place, premises), (place != Place::Query).then(|| file.to_owned()));
        self.bytes += escaped_bytes(text.as_bytes());
        self.nodes[goal.node].kind = StepKind::Rule { premises, file, line, text: text.to_owned(), subsumed };
    }

    /// A goal is a row of a view or of a program's input. It has an `origin` unless the asker may not see that.
    pub fn settle_input(&mut self, place: Place, goal: Goal, origin: Option<usize>) {
        match origin {
            Some(origin) if place != Place::Query => drop(self.replaced.insert(goal.node, origin)),
            _ => self.nodes[goal.node].kind = StepKind::View { premises: Vec::from_iter(origin) },
        }
    }

    /// A goal is the row of the clock that has the time.
    pub fn settle_time(&mut self, goal: Goal) {
        let node = &mut self.nodes[goal.node];
        node.row.truncate(1);
        node.kind = StepKind::Time;
    }

    pub fn begins_with_subsumed(&self) -> bool {
        matches!(self.nodes[0].kind, StepKind::Rule { subsumed: true, .. })
    }

    pub fn facts(&self) -> BTreeSet<Fact> {
        self.facts.values().cloned().collect()
    }

    /// The nodes, numbered breadth first.
    pub fn finish(&mut self, writers: &Writers) -> Vec<Step> {
        for (&node, fact) in &self.facts {
            let source = self.network.sources[fact.source.0].name.clone();
            let writer = writers.get(fact);
            let (inclusion, meta) = (writer.and_then(|it| it.inclusion), writer.and_then(|it| it.meta.as_ref()));
            self.nodes[node].kind = StepKind::Fact {
                source,
                position: writer.map(|writer| writer.position.0),
                cut: inclusion.map(|it| it.cut.0),
                time: inclusion.map(|it| cutwater_protocol::format_time(it.time)),
            };
            // An earlier version may have logged a number just beyond a double's range.
            self.nodes[node].meta = meta.and_then(|meta| serde_json::from_str(meta).ok());
        }
        let (mut numbers, mut order) = (BTreeMap::new(), Vec::new());
        let mut number = |node: usize, order: &mut Vec<usize>| {
            let replacements = std::iter::successors(Some(node), |node| self.replaced.get(node).copied());
            let node = replacements.last().unwrap_or(node);
            *numbers.entry(node).or_insert_with(|| {
                order.push(node);
                order.len() - 1
            })
        };
        number(0, &mut order);
        let mut steps = Vec::new();
        while let Some(&node) = order.get(steps.len()) {
            let mut step = self.nodes[node].clone();
            if let StepKind::Rule { premises, .. }
            | StepKind::View { premises }
            | StepKind::Aggregate { premises, .. } = &mut step.kind
            {
                premises.iter_mut().for_each(|premise| *premise = number(*premise, &mut order));
            }
            steps.push(step);
        }
        steps
    }

    /// The row that was asked about gets its step in any case, so that going on from a mark always gets further.
    fn is_full(&self) -> bool {
        let count = self.nodes.len() - self.replaced.len();
        count > 1 && (count >= self.limit || self.bytes >= self.max_bytes)
    }

    fn add_premises(&mut self, place: Place, premises: Vec<Premise>) -> Vec<usize> {
        let add = |premise| match premise {
            Premise::Present(relation, row) => self.want(place, relation, row),
            Premise::Absent((relation, row)) => {
                self.push(place, relation, row.iter().map(Option::as_ref), StepKind::Absent)
            }
            Premise::Aggregate(Aggregation { text, over, value, premises, rows }) => {
                let (relation, row) = over.unwrap_or_default();
                let rows = rows.iter().map(|row| self.describe(row.iter().map(Some))).collect();
                let (value, premises) = (to_json(value.value()), self.add_premises(place, premises));
                self.bytes += escaped_bytes(text.as_bytes()) + value_bytes(&value);
                let kind = StepKind::Aggregate { text: text.to_owned(), value, premises, rows };
                self.push(place, relation, row.iter().map(Option::as_ref), kind)
            }
        };
        premises.into_iter().map(add).collect()
    }

    /// The node of a row, and whether it is new.
    fn node_of(&mut self, place: Place, relation: &str, row: &[Constant]) -> (usize, bool) {
        let next = self.nodes.len();
        let node = *self.by_row.entry((place, relation.to_owned(), row.to_vec())).or_insert(next);
        if node == next {
            self.push(place, relation, row.iter().map(Some), StepKind::Truncated);
        }
        (node, node == next)
    }

    fn push<'v>(
        &mut self,
        place: Place,
        relation: &str,
        row: impl Iterator<Item = Option<&'v Constant>>,
        kind: StepKind,
    ) -> usize {
        let program = if let Place::Program(id) = place { Some(self.network.programs[&id].name.clone()) } else { None };
        let row = self.describe(row);
        self.bytes += NODE_BYTES + relation.len();
        self.nodes.push(Step { relation: relation.to_owned(), row, program, kind, meta: None });
        self.nodes.len() - 1
    }

    fn describe<'v>(&mut self, row: impl Iterator<Item = Option<&'v Constant>>) -> cutwater_api::Row {
        let row = Vec::from_iter(row.map(|value| value.map(Constant::value).map(to_json).unwrap_or_default()));
        self.bytes += row.iter().map(value_bytes).sum::<usize>();
        row
    }
}

fn value_bytes(value: &serde_json::Value) -> usize {
    VALUE_BYTES + value.as_str().map_or(0, |text| escaped_bytes(text.as_bytes()))
}
