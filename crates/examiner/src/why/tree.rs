//! An explanation while it grows: its nodes, and the rows that have yet to be explained.
//!
//! A row has one node however many steps use it, and so has a pattern that is lacking. That node is `truncated` until it is
//! explained, so an explanation is true wherever it stops.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use cutwater_api::{Step, StepKind};
use cutwater_datalog::provenance::{Absence, Aggregation, Derivation, Premise, Quote, escaped_bytes};
use cutwater_plan::Constant;
use cutwater_protocol::Cut;
use cutwater_rows::Row;
use cutwater_topology::{Network, ProgramId, Publisher, SourceId};

use super::writers::Fact;
use crate::scope::to_json;

/// No further row is explained once the nodes have about this many bytes as JSON, or this share of the asker's memory.
const MAX_BYTES: u64 = 16 << 20;
const SHARE_OF_MEMORY: u64 = 4;
/// What a value, and a node, count for beyond their texts.
const VALUE_BYTES: usize = 16;
const NODE_BYTES: usize = 48;
/// How many nodes the search for the causes of an absence may make, and what share of those that are left one place may use.
const SEARCHED_NODES: usize = 100_000;
const SHARE_OF_A_PLACE: usize = 3;

type Pattern = Vec<Option<Constant>>;

/// Whose relation a row is in. Each reads only those before it: programs are numbered after those that they read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Place {
    Source(SourceId),
    Program(ProgramId),
    Query,
}

impl From<Publisher> for Place {
    fn from(publisher: Publisher) -> Place {
        match publisher {
            Publisher::Source(id) => Place::Source(id),
            Publisher::Program(id) => Place::Program(id),
            Publisher::Cuts | Publisher::Registry => unreachable!("no input is a built-in log"),
        }
    }
}

/// A row that is to be explained, or a pattern that no row matches, or no further one.
#[derive(Clone)]
pub(super) struct Goal {
    node: usize,
    pub relation: String,
    pub row: Pattern,
    pub is_absent: bool,
}

impl Goal {
    pub fn is_root(&self) -> bool {
        self.node == 0
    }
}

pub(super) struct Node {
    pub step: Step,
    /// The one whose transaction it is to name.
    pub fact: Option<Fact>,
    /// Whether the asker could go on from here with another question.
    pub can_be_asked: bool,
}

/// How large a tree is, or may get.
#[derive(Clone, Copy)]
pub(super) struct Size {
    nodes: usize,
    bytes: usize,
}

pub(super) struct Tree<'n> {
    network: &'n Network,
    nodes: Vec<Node>,
    by_row: BTreeMap<(Place, String, Pattern, bool), usize>,
    goals: BTreeMap<Place, VecDeque<Goal>>,
    /// For a row of a program's input, the node of the relation that it comes from, which takes the place of its own.
    replaced: BTreeMap<usize, usize>,
    /// Whether it explains an absence. Then so does each negation in it.
    is_of_absence: bool,
    bytes: usize,
    max: Size,
}

impl<'n> Tree<'n> {
    /// One for an absence has no `limit`, as it is cut down afterwards.
    pub fn new(network: &'n Network, limit: Option<usize>, memory: u64) -> Self {
        let max =
            Size { nodes: limit.unwrap_or(SEARCHED_NODES), bytes: MAX_BYTES.min(memory / SHARE_OF_MEMORY) as usize };
        let (nodes, by_row, goals, replaced) = Default::default();
        Tree { network, nodes, by_row, goals, replaced, is_of_absence: limit.is_none(), bytes: 0, max }
    }

    /// The node of a row that holds, or of a pattern that is lacking. If it is new, that becomes a goal.
    pub fn want(&mut self, place: Place, relation: &str, row: Pattern, is_absent: bool) -> usize {
        let next = self.nodes.len();
        let node = *self.by_row.entry((place, relation.to_owned(), row.clone(), is_absent)).or_insert(next);
        if node == next {
            self.push(place, relation, &row, StepKind::Truncated { absent: is_absent });
            if !matches!(place, Place::Source(_)) {
                self.goals.entry(place).or_default().push_back(Goal {
                    node,
                    relation: relation.to_owned(),
                    row,
                    is_absent,
                });
            }
        }
        node
    }

    /// The node of a fact that is there, or was until some cut.
    pub fn add_fact(&mut self, id: SourceId, relation: usize, row: Vec<Constant>, deleted_at: Option<Cut>) -> usize {
        let (source, encoded) = (&self.network.sources[id.0], Row::encode(row.iter().map(Constant::value)));
        let node = self.want(Place::Source(id), &source.relations[relation].name, fixed(row), deleted_at.is_some());
        let (source, position, cut, time) = (source.name.clone(), None, None, None);
        self.nodes[node].step.kind = match deleted_at {
            None => StepKind::Fact { source, position, cut, time },
            Some(_) => StepKind::Missing { source, position, cut, time },
        };
        self.nodes[node].fact = Some(Fact { source: id, relation, row: encoded, deleted_at });
        node
    }

    /// A fact that matches the pattern of a source's node has been deleted.
    pub fn add_deleted(&mut self, pattern: usize, (source, relation): (SourceId, usize), row: Vec<Constant>, cut: Cut) {
        // However full the search has left it, there is as much room again for these.
        if self.bytes >= 2 * self.max.bytes {
            return self.mark_partial(pattern);
        }
        let fact = self.add_fact(source, relation, row, Some(cut));
        match &mut self.nodes[pattern].step.kind {
            _ if fact == pattern => {}
            StepKind::Missing { source, .. } => {
                let source = Some(std::mem::take(source));
                self.settle(pattern, StepKind::Absent { premises: vec![fact], source });
            }
            kind => kind.premises_mut().expect("a pattern of a source").push(fact),
        }
    }

    /// More facts may have matched the pattern of a source's node than it lists.
    pub fn mark_partial(&mut self, pattern: usize) {
        self.nodes[pattern].step.partial = true;
    }

    /// The programs that have goals, and from which no other that has any is downstream. There are none once the tree is full.
    pub fn next_programs(&self) -> Vec<ProgramId> {
        let (mut next, mut upstream) = (Vec::new(), BTreeSet::new());
        for (&id, program) in self.network.programs.iter().rev() {
            let (place, is_upstream) = (Place::Program(id), upstream.contains(&Publisher::Program(id)));
            let has_goals = self.goals.get(&place).is_some_and(|goals| !goals.is_empty()) && !self.fills(self.max);
            if has_goals || is_upstream {
                upstream.extend(program.inputs.iter().flat_map(|(_, from)| from).map(|output| output.publisher));
            }
            next.extend((has_goals && !is_upstream).then_some(id));
        }
        next
    }

    pub fn goals(&self, place: Place) -> impl Iterator<Item = &Goal> {
        self.goals[&place].iter()
    }

    /// How large the tree may get at the next place. The causes of an absence lie upstream, so room is left for them.
    pub fn room_for_a_place(&self) -> Size {
        let (size, shares) = (self.size(), if self.is_of_absence { SHARE_OF_A_PLACE } else { 1 });
        let share = |used: usize, max: usize| used + max.saturating_sub(used).div_ceil(shares);
        Size { nodes: share(size.nodes, self.max.nodes), bytes: share(size.bytes, self.max.bytes) }
    }

    /// The oldest goal of a place. Once the room is used, the rest are dropped.
    pub fn next_goal(&mut self, place: Place, room: Size) -> Option<Goal> {
        if self.fills(room) {
            self.goals.remove(&place);
        }
        self.goals.get_mut(&place)?.pop_front()
    }

    pub fn settle(&mut self, node: usize, kind: StepKind) {
        self.nodes[node].step.kind = kind;
    }

    pub fn settle_derived(&mut self, place: Place, goal: &Goal, derivation: Derivation) {
        let Derivation { rule, premises, is_subsumed: subsumed } = derivation;
        let premises = self.add_premises(place, (&goal.relation, &goal.row), premises);
        let (file, line, text) = self.quote(place, rule);
        self.settle(goal.node, StepKind::Rule { premises, file, line, text, subsumed });
    }

    pub fn settle_absent(&mut self, place: Place, goal: &Goal, Absence { has_rows, premises, .. }: Absence) {
        let (premises, source) = (self.add_premises(place, (&goal.relation, &goal.row), premises), None);
        let kind =
            if has_rows { StepKind::NoOther { premises, source } } else { StepKind::Absent { premises, source } };
        self.settle(goal.node, kind);
    }

    /// A goal is a row of a view or of a program's input. It has an `origin` unless the asker may not see that.
    pub fn settle_input(&mut self, place: Place, goal: &Goal, origin: Option<usize>) {
        match origin {
            Some(origin) if place != Place::Query => drop(self.replaced.insert(goal.node, origin)),
            _ => self.settle(goal.node, StepKind::View { premises: Vec::from_iter(origin) }),
        }
    }

    /// A goal that has been settled as absent is a pattern of an input, which these relations lack too.
    pub fn add_origins(&mut self, place: Place, goal: &Goal, origins: Vec<usize>) {
        let premises = self.nodes[goal.node].step.kind.premises_mut().expect("a goal that is settled");
        match origins[..] {
            [origin] if place != Place::Query && premises.is_empty() => drop(self.replaced.insert(goal.node, origin)),
            _ => premises.extend(origins),
        }
    }

    /// A goal is the row of the clock that has the time.
    pub fn settle_time(&mut self, goal: &Goal) {
        self.nodes[goal.node].step.row.truncate(1);
        self.settle(goal.node, StepKind::Time);
    }

    pub fn begins_with_subsumed(&self) -> bool {
        matches!(self.nodes[0].step.kind, StepKind::Rule { subsumed: true, .. })
    }

    /// The nodes, numbered breadth first.
    pub fn into_nodes(self) -> Vec<Node> {
        let Tree { mut nodes, replaced, .. } = self;
        let last = |node| std::iter::successors(Some(node), |node| replaced.get(node).copied()).last().unwrap_or(node);
        let premises = nodes.iter_mut().filter_map(|node| node.step.kind.premises_mut()).flatten();
        premises.for_each(|premise| *premise = last(*premise));
        let order = reachable_from(&nodes, last(0));
        renumber(nodes, &order)
    }

    fn size(&self) -> Size {
        Size { nodes: self.nodes.len() - self.replaced.len(), bytes: self.bytes }
    }

    /// The row that was asked about gets its step in any case, so that going on from a mark always gets further.
    fn fills(&self, room: Size) -> bool {
        let Size { nodes, bytes } = self.size();
        nodes > 1 && (nodes >= room.nodes || bytes >= room.bytes)
    }

    /// `head` is the row or the pattern that they are about.
    fn add_premises(&mut self, place: Place, head: (&str, &Pattern), premises: Vec<Premise>) -> Vec<usize> {
        premises.into_iter().map(|premise| self.add_premise(place, head, premise)).collect()
    }

    fn add_premise(&mut self, place: Place, head: (&str, &Pattern), premise: Premise) -> usize {
        let is_outranked = matches!(premise, Premise::Outranked(_));
        match premise {
            Premise::Present(relation, row) => self.want(place, relation, fixed(row), false),
            Premise::Absent((relation, row)) if !self.is_of_absence => {
                self.push(place, relation, &row, StepKind::Absent { premises: Vec::new(), source: None })
            }
            Premise::Absent((relation, row)) | Premise::Lacking((relation, row)) => {
                self.want(place, relation, row, true)
            }
            Premise::Aggregate(aggregation) | Premise::Outranked(aggregation) => {
                let Aggregation { text, over, value, premises, rows } = aggregation;
                let (relation, row) = over.unwrap_or_default();
                let rows = rows.into_iter().map(|row| self.describe(&fixed(row))).collect();
                let (value, premises) = (to_json(value.value()), self.add_premises(place, (relation, &row), premises));
                self.bytes += escaped_bytes(text.as_bytes()) + value_bytes(&value);
                let kind = match is_outranked {
                    true => StepKind::Outranked { text: Some(text.to_owned()), value, premises },
                    false => StepKind::Aggregate { text: text.to_owned(), value, premises, rows },
                };
                self.push(place, relation, &row, kind)
            }
            Premise::Subsumed(relation, row, column) => {
                let (value, mut row) = (to_json(row[column].value()), fixed(row));
                let premises = vec![self.want(place, relation, row.clone(), false)];
                row[column] = None;
                self.push(place, relation, &row, StepKind::Outranked { text: None, value, premises })
            }
            Premise::BlockedBy(relation, row) => {
                let row = fixed(row);
                let premises = vec![self.want(place, relation, row.clone(), false)];
                self.push(place, relation, &row, StepKind::BlockedBy { premises })
            }
            Premise::FailedTest(text, values) => {
                self.bytes += escaped_bytes(text.as_bytes());
                let values = self.describe(&values);
                self.push(place, head.0, head.1, StepKind::FailedTest { text, values })
            }
            Premise::FailedRule(rule, obstacles, is_partial) => {
                let (mut obstacles, mut premises) = (obstacles.into_iter(), Vec::new());
                for obstacle in obstacles.by_ref() {
                    premises.push(self.add_premise(place, head, obstacle));
                    if self.fills(self.max) {
                        break;
                    }
                }
                let (file, line, text) = self.quote(place, rule);
                let node = self.push(place, head.0, head.1, StepKind::FailedRule { premises, file, line, text });
                self.nodes[node].step.partial = is_partial || obstacles.len() > 0;
                node
            }
        }
    }

    fn quote(&mut self, place: Place, Quote { file, line, text }: Quote) -> (Option<String>, usize, String) {
        self.bytes += escaped_bytes(text.as_bytes());
        ((place != Place::Query).then(|| file.to_owned()), line, text.to_owned())
    }

    fn push(&mut self, place: Place, relation: &str, row: &Pattern, kind: StepKind) -> usize {
        let program = if let Place::Program(id) = place { Some(self.network.programs[&id].name.clone()) } else { None };
        let can_be_asked = !matches!(place, Place::Source(_)) && !relation.is_empty();
        let (row, relation) = (self.describe(row), relation.to_owned());
        self.bytes += NODE_BYTES + relation.len();
        let step = Step { relation, row, program, kind, partial: false, circular: Vec::new(), meta: None };
        self.nodes.push(Node { step, fact: None, can_be_asked });
        self.nodes.len() - 1
    }

    fn describe(&mut self, row: &Pattern) -> cutwater_api::Row {
        let row =
            Vec::from_iter(row.iter().map(|it| it.as_ref().map(Constant::value).map(to_json).unwrap_or_default()));
        self.bytes += row.iter().map(value_bytes).sum::<usize>();
        row
    }
}

/// The nodes that the first rests on, itself included, breadth first.
pub(super) fn reachable(nodes: &[Node]) -> Vec<usize> {
    reachable_from(nodes, 0)
}

fn reachable_from(nodes: &[Node], root: usize) -> Vec<usize> {
    let (mut order, mut is_seen, mut next) = (vec![root], vec![false; nodes.len()], 0);
    is_seen[root] = true;
    while let Some(&node) = order.get(next) {
        let premises = nodes[node].step.kind.premises().iter();
        order.extend(premises.filter(|&&premise| !std::mem::replace(&mut is_seen[premise], true)));
        next += 1;
    }
    order
}

/// Some of the nodes in another order. It has all that they rest on.
pub(super) fn renumber(nodes: Vec<Node>, order: &[usize]) -> Vec<Node> {
    let numbers = BTreeMap::from_iter(order.iter().copied().zip(0..));
    let mut nodes = Vec::from_iter(nodes.into_iter().map(Some));
    let take = |&at: &usize| {
        let mut node = nodes[at].take().expect("each is listed once");
        let Step { kind, circular, .. } = &mut node.step;
        kind.premises_mut().into_iter().flatten().chain(circular).for_each(|premise| *premise = numbers[premise]);
        node
    };
    order.iter().map(take).collect()
}

fn fixed(row: Vec<Constant>) -> Pattern {
    row.into_iter().map(Some).collect()
}

fn value_bytes(value: &serde_json::Value) -> usize {
    VALUE_BYTES + value.as_str().map_or(0, |text| escaped_bytes(text.as_bytes()))
}
