//! The circuit: a plan as a graph of operators, before any type of tuple is chosen.
//!
//! A node that is asked for twice is made once. That is all it takes for rules to share their indexes, and whatever
//! else they have in common.
//!
//! Each node comes after those that it reads. Only a loop's [`Node::Feedback`] refers to what is defined later.
//!
//! Among several workers, the circuit knows by which columns each node's rows are partitioned, and exchanges them only for
//! an operator that needs them otherwise.

use std::{collections::HashMap, ops::Index};

use cutwater_datalog::plan::{Extreme, RelationId};

use super::{
    aggregate::Summary,
    logic::{Logic, Step},
    tuple::Layout,
};

/// A node's index in [`Circuit::nodes`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeId(pub usize);

/// A collection of rows, each with a count.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Node {
    /// The rows of an input relation.
    Input(RelationId),
    /// One row of no columns.
    Unit,
    /// What the logic makes of each row.
    Map(NodeId, Logic),
    /// What the logic makes of each two rows with one key: it is given the key, the left's rest and the right's rest.
    /// Both sides are indexed. If only one is in a loop, it is the left.
    Join(NodeId, NodeId, Logic),
    /// The same rows, at other workers.
    Exchange(NodeId, Route),
    /// The sum of any number of collections of one layout.
    Union(Vec<NodeId>),
    /// Each row whose count is above zero, once.
    Distinct(NodeId),
    /// Outside a loop, the same rows without the updates that cancel at one worker. It keeps nothing of a complete time.
    Consolidate(NodeId),
    /// Each key with a summary of its rows.
    Aggregate(NodeId, Summary),
    /// In a loop, each key with the best of its numbers.
    Best(NodeId, Extreme),
    /// A recursive relation as the round before left it. Whatever reads it is in its loop.
    Feedback(RelationId),
    /// A recursive relation, once its loop has come to rest.
    FixedPoint(RelationId),
}

/// Where an exchange sends a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Route {
    /// To the worker whose partition has its first so many columns.
    Hash { columns: usize },
    /// To every worker. Only a join or an output may read such rows.
    Broadcast,
}

/// A node, and what is known of it.
#[derive(Debug)]
pub struct Placed {
    /// The operator.
    pub node: Node,
    /// The layout of its rows.
    pub layout: Layout,
    /// Whether it is in a loop: that of the next [`Node::FixedPoint`].
    pub looped: bool,
    /// Whether its rows in a load are final: none is followed by an update that takes it away.
    pub is_final: bool,
    /// The relation for which it was first needed.
    pub relation: RelationId,
    /// The columns whose hash says which worker has a row, if there are such.
    partitioned_by: Option<Vec<usize>>,
}

/// A graph of operators.
#[derive(Debug)]
pub struct Circuit {
    /// Each after those that it reads.
    pub nodes: Vec<Placed>,
    /// For each loop in order, its relations and the nodes that define their next round.
    pub loops: Vec<Vec<(RelationId, NodeId)>>,
    /// Each output relation, and the set that holds its rows.
    pub outputs: Vec<(RelationId, NodeId)>,
    /// The relation for which nodes are being added.
    pub relation: RelationId,
    known: HashMap<Node, NodeId>,
    workers: u32,
}

impl Circuit {
    /// An empty circuit, for each of so many workers.
    pub fn new(workers: u32) -> Circuit {
        Circuit {
            nodes: Vec::new(),
            loops: Vec::new(),
            outputs: Vec::new(),
            relation: RelationId(0),
            known: HashMap::new(),
            workers,
        }
    }

    /// The node that does this, which is new unless there is one.
    pub fn add(&mut self, node: Node, layout: Layout) -> NodeId {
        if let Some(&id) = self.known.get(&node).filter(|&&id| self[id].layout == layout) {
            return id;
        }
        let looped = match &node {
            Node::Feedback(_) => true,
            Node::Input(_) | Node::Unit | Node::FixedPoint(_) => false,
            Node::Map(rows, _)
            | Node::Join(rows, ..)
            | Node::Exchange(rows, _)
            | Node::Distinct(rows)
            | Node::Consolidate(rows)
            | Node::Aggregate(rows, _)
            | Node::Best(rows, _) => self[*rows].looped,
            Node::Union(parts) => parts.iter().any(|&part| self[part].looped),
        };
        let (id, partitioned_by) = (NodeId(self.nodes.len()), self.partitioning(&node, layout));
        let is_final = self.is_final(&node);
        self.known.insert(node.clone(), id);
        self.nodes.push(Placed { node, layout, looped, is_final, relation: self.relation, partitioned_by });
        id
    }

    /// A load only inserts, and its recursive relations only grow. A join adds up each side. The parts of a union cancel one
    /// another after a negation or a count, and any other union goes through a distinct.
    /// An exchange is left out, as no backpressure reaches the worker that sends.
    fn is_final(&self, node: &Node) -> bool {
        match node {
            Node::Input(_) | Node::Unit | Node::Feedback(_) | Node::FixedPoint(_) => true,
            Node::Distinct(_) | Node::Consolidate(_) => true,
            Node::Map(rows, logic) => !logic.negated && self[*rows].is_final,
            Node::Join(.., logic) => !logic.negated,
            Node::Union(_) | Node::Exchange(..) | Node::Aggregate(..) | Node::Best(..) => false,
        }
    }

    /// Inputs and recursive relations are partitioned by whole rows. A join's left side decides for it.
    fn partitioning(&self, node: &Node, layout: Layout) -> Option<Vec<usize>> {
        let of = |rows: &NodeId| self[*rows].partitioned_by.clone();
        match node {
            Node::Input(_) | Node::Unit | Node::Feedback(_) | Node::FixedPoint(_) => {
                Some((0..layout.columns).collect())
            }
            Node::Exchange(_, Route::Hash { columns }) => Some((0..*columns).collect()),
            Node::Exchange(_, Route::Broadcast) => None,
            Node::Map(rows, logic) | Node::Join(rows, _, logic) => {
                of(rows)?.iter().map(|column| logic.output.iter().position(|register| register == column)).collect()
            }
            Node::Distinct(rows) | Node::Consolidate(rows) | Node::Aggregate(rows, _) | Node::Best(rows, _) => of(rows),
            Node::Union(parts) => parts.iter().map(of).reduce(|a, b| a.filter(|a| Some(a) == b.as_ref())).flatten(),
        }
    }

    /// The same rows, each at the workers that the route says.
    pub fn routed(&mut self, rows: NodeId, route: Route) -> NodeId {
        let is_there =
            matches!(route, Route::Hash { columns } if self[rows].partitioned_by == Some((0..columns).collect()));
        if is_there || self.workers == 1 { rows } else { self.add(Node::Exchange(rows, route), self[rows].layout) }
    }

    /// The same rows, with those of each key at one worker. Rows without a key are partitioned whole.
    pub fn partitioned(&mut self, rows: NodeId) -> NodeId {
        let Layout { columns, key } = self[rows].layout;
        self.routed(rows, Route::Hash { columns: key.unwrap_or(columns) })
    }

    /// The two sides of a join, placed so that the rows which match meet. Without a key, one side is `Broadcast`, so
    /// that the other need not gather at one worker.
    pub fn colocated(&mut self, spread: NodeId, small: NodeId) -> (NodeId, NodeId) {
        if self[spread].layout.key == Some(0) {
            return (spread, self.routed(small, Route::Broadcast));
        }
        (self.partitioned(spread), self.partitioned(small))
    }

    /// The set of a collection's rows. Any partitioning brings equal rows together, and one by key serves the join too.
    pub fn distinct(&mut self, rows: NodeId) -> NodeId {
        let layout = self[rows].layout;
        let rows = match (layout.key, &self[rows].partitioned_by) {
            (_, Some(_)) => rows,
            (Some(1..), None) => self.partitioned(rows),
            (_, None) => self.routed(rows, Route::Hash { columns: layout.columns }),
        };
        self.add(Node::Distinct(rows), layout)
    }

    /// The rows that pass a filter, which fills so many registers. All who ask share one node, so it also has those that pass
    /// their filters, and each has to apply its own again.
    pub fn sifted(&mut self, rows: NodeId, filter: &[Step], registers: usize) -> NodeId {
        let layout @ Layout { columns, key } = self[rows].layout;
        let (steps, output) = (vec![Step::Any(Vec::new())], (0..columns).collect());
        let logic = Logic { steps, registers: columns, output, key, negated: false };
        let sieve = self.add(Node::Map(rows, logic), layout);
        let Node::Map(_, logic) = &mut self.nodes[sieve.0].node else { unreachable!("it has just been asked for") };
        let [Step::Any(filters)] = &mut logic.steps[..] else { unreachable!("it has just been asked for") };
        if !filters.iter().any(|known| known == filter) {
            filters.push(filter.to_vec());
        }
        logic.registers = logic.registers.max(registers);
        sieve
    }

    /// The sum of collections that have this layout.
    pub fn union(&mut self, parts: Vec<NodeId>, layout: Layout) -> NodeId {
        if let [only] = parts[..] { only } else { self.add(Node::Union(parts), layout) }
    }

    /// For each node, how many copies of its rows come about in one step, as maps and unions pass on at once what they are given.
    pub fn copies(&self) -> Vec<usize> {
        let mut copies = vec![0_usize; self.nodes.len()];
        for (id, placed) in self.nodes.iter().enumerate().rev() {
            copies[id] = copies[id].max(1);
            let (read, each) = match &placed.node {
                Node::Map(rows, _) => (std::slice::from_ref(rows), copies[id]),
                Node::Union(parts) => (&parts[..], copies[id]),
                Node::Exchange(rows, _) | Node::Distinct(rows) | Node::Consolidate(rows) | Node::Aggregate(rows, _) => {
                    (std::slice::from_ref(rows), 1)
                }
                // Those that read a node by its index share one.
                _ => continue,
            };
            read.iter().for_each(|rows| copies[rows.0] = copies[rows.0].saturating_add(each));
        }
        copies
    }

    /// The least width of a half that will do for every node.
    pub fn width(&self) -> usize {
        self.nodes.iter().map(|placed| placed.layout.width()).max().unwrap_or(0)
    }
}

impl Index<NodeId> for Circuit {
    type Output = Placed;

    fn index(&self, id: NodeId) -> &Placed {
        &self.nodes[id.0]
    }
}
