//! Builds the differential dataflow that a circuit describes, for one type of tuple.
//!
//! A node is indexed when a join first needs it so, and every later join shares that index, from within a loop too.
//!
//! No handle on a trace outlives the building, as it would hold back compaction.

use std::collections::BTreeMap;

use cutwater_datalog::plan::{Extreme, RelationId};
use cutwater_rows::Partition;
use differential_dataflow::{
    AsCollection,
    collection::concatenate,
    operators::{
        arrange::{Arranged, TraceAgent, arrangement::arrange_core},
        iterate::Variable,
    },
    trace::implementations::{ValBatcher, ValBuilder, ValSpine},
};
use timely::dataflow::{Scope, channels::pact::Pipeline, operators::vec::ToStream};

use super::{
    aggregate::summarise,
    circuit::{Circuit, Node, NodeId},
    dictionary::number,
    distinct::{Distinct, LoopDistinct},
    exchange::exchange,
    join::join,
    logic::{Logic, SharedContext},
    meter::Gauge,
    ports::{Input, Output},
    rule::map,
    stage::{Consolidate, staged},
    tuple::{Diff, Half, Round, Rows, Time, Timed},
};

/// The work of going over one of a key's numbers again, which takes its history out of the index and sorts it.
const CANDIDATE_WORK: u64 = 16;

type Index<'s, T, H> = Arranged<'s, TraceAgent<ValSpine<H, H, T, Diff>>>;

/// Builds a circuit in a scope, and returns the inputs that it reads and its outputs.
pub fn render<H: Half>(
    scope: Scope<Time>,
    circuit: &Circuit,
    context: &SharedContext,
) -> (BTreeMap<RelationId, Input<H>>, Vec<Output<H>>) {
    let mut outer = Built::new(circuit, context);
    let (mut inputs, copies) = (BTreeMap::new(), circuit.copies());
    let mut loops = circuit.loops.iter();
    let mut looped = Vec::new();
    let mut fixed_points = BTreeMap::new();
    for (id, placed) in (0..).map(NodeId).zip(&circuit.nodes) {
        if placed.looped {
            looped.push(id);
            continue;
        }
        let gauge = context.borrow().meter.assign::<H>(scope.worker(), placed);
        let rows = match &placed.node {
            Node::Input(relation) => inputs.entry(*relation).or_insert(Input::new(placed.layout)).rows(scope),
            Node::Unit => {
                let is_here = Partition::index_of([], scope.peers() as u32) == scope.index() as u32;
                is_here.then(|| ((H::gather(&[], &[]), H::gather(&[], &[])), 0, 1)).to_stream(scope).as_collection()
            }
            Node::Exchange(rows, route) => {
                exchange(outer.rows[rows].clone(), placed.layout, (*route, copies[id.0]), context, gauge)
            }
            Node::Map(rows, logic) => outer.map(*rows, logic, gauge),
            Node::Join(left, right, logic) => {
                join((outer.index(*left), circuit[*left].layout), outer.index(*right), logic, context, gauge)
            }
            Node::Union(parts) => concatenate(scope, parts.iter().map(|part| outer.rows[part].clone())),
            Node::Distinct(rows) => staged(outer.rows[rows].clone(), "Distinct", (gauge, context), Distinct::default()),
            Node::Consolidate(rows) => staged(outer.rows[rows].clone(), "Consolidate", (gauge, context), Consolidate),
            Node::Aggregate(rows, summary) => summarise(outer.rows[rows].clone(), *summary, gauge, context),
            node @ (Node::Feedback(_) | Node::Best(..)) => unreachable!("{node:?} is always in a loop"),
            Node::FixedPoint(relation) => {
                if fixed_points.is_empty() {
                    let definitions = loops.next().expect("a fixed point has a loop");
                    fixed_points = render_loop(scope, &mut outer, &std::mem::take(&mut looped), definitions, &copies);
                }
                fixed_points.remove(relation).expect("a loop's fixed points follow one another")
            }
        };
        outer.rows.insert(id, rows);
    }
    let output = |&(relation, id): &(_, NodeId)| {
        let gauge = context.borrow().meter.assign::<H>(scope.worker(), &circuit[id]).for_relation(relation);
        Output::new(relation, circuit[id].layout, outer.rows[&id].clone(), gauge, context.clone())
    };
    (inputs, circuit.outputs.iter().map(output).collect())
}

/// Builds the nodes of one loop, and returns its relations as they leave it.
fn render_loop<'s, H: Half>(
    scope: Scope<'s, Time>,
    outer: &mut Built<'_, 's, Time, H>,
    nodes: &[NodeId],
    definitions: &[(RelationId, NodeId)],
    copies: &[usize],
) -> BTreeMap<RelationId, Rows<'s, Time, H>> {
    let (circuit, context) = (outer.circuit, outer.context);
    // An operator of the outer scope is best made before the loop that reads it, as they are scheduled in that order.
    for &id in nodes {
        match circuit[id].node {
            Node::Join(_, right, _) if !circuit[right].looped => {
                context.borrow().meter.assign::<H>(scope.worker(), &circuit[id]);
                outer.index(right);
            }
            _ => {}
        }
    }
    scope.iterative::<u32, _, _>(|within| {
        let mut inner: Built<Round, H> = Built::new(circuit, context);
        let mut variables = BTreeMap::new();
        for &id in nodes {
            let gauge = context.borrow().meter.assign::<H>(scope.worker(), &circuit[id]);
            let rows = match &circuit[id].node {
                Node::Feedback(relation) => {
                    let (variable, rows) = Variable::new(within, Round::new(0, 1));
                    variables.insert(*relation, variable);
                    rows
                }
                Node::Exchange(rows, route) => {
                    exchange(inner.rows[rows].clone(), circuit[id].layout, (*route, copies[id.0]), context, gauge)
                }
                Node::Map(rows, logic) => inner.map(*rows, logic, gauge),
                Node::Join(left, right, logic) => {
                    let left = (inner.index(*left), circuit[*left].layout);
                    if circuit[*right].looped {
                        join(left, inner.index(*right), logic, context, gauge)
                    } else {
                        join(left, outer.index(*right).enter(within), logic, context, gauge)
                    }
                }
                Node::Union(parts) => {
                    concatenate(within, parts.iter().map(|part| inner.or_entered(*part, outer, within)))
                }
                Node::Distinct(rows) => {
                    staged(inner.rows[rows].clone(), "LoopDistinct", (gauge, context), LoopDistinct::default())
                }
                Node::Best(rows, extreme) => best(inner.index(*rows), *extreme, context.clone(), gauge),
                node => unreachable!("{node:?} is never in a loop"),
            };
            inner.rows.insert(id, rows);
        }
        let close = |(relation, id): &(RelationId, NodeId)| {
            let rows = inner.or_entered(*id, outer, within);
            variables.remove(relation).expect("a recursive relation is fed back").set(rows.clone());
            (*relation, rows.leave(scope))
        };
        definitions.iter().map(close).collect()
    })
}

/// The nodes that have been built in one scope.
struct Built<'a, 's, T: Timed, H: Half> {
    circuit: &'a Circuit,
    context: &'a SharedContext,
    rows: BTreeMap<NodeId, Rows<'s, T, H>>,
    indexes: BTreeMap<NodeId, Index<'s, T, H>>,
}

impl<'a, 's, T: Timed, H: Half> Built<'a, 's, T, H> {
    fn new(circuit: &'a Circuit, context: &'a SharedContext) -> Self {
        Built { circuit, context, rows: BTreeMap::new(), indexes: BTreeMap::new() }
    }

    fn index(&mut self, id: NodeId) -> Index<'s, T, H> {
        let arrange = || arrange_core(self.rows[&id].inner.clone(), Pipeline, "Index", ValBatcher::new);
        self.indexes.entry(id).or_insert_with(arrange).clone()
    }

    fn map(&self, id: NodeId, logic: &Logic, gauge: Gauge) -> Rows<'s, T, H> {
        let (rows, placed) = (self.rows[&id].clone(), &self.circuit[id]);
        if logic.changes_nothing::<H>(placed.layout) { rows } else { map((rows, placed), logic, self.context, gauge) }
    }
}

impl<'s, H: Half> Built<'_, 's, Round, H> {
    /// The rows of a node within a loop, whether it was built there or outside.
    fn or_entered(&self, id: NodeId, outer: &Built<Time, H>, within: Scope<'s, Round>) -> Rows<'s, Round, H> {
        self.rows.get(&id).cloned().unwrap_or_else(|| outer.rows[&id].clone().enter(within))
    }
}

/// Each key with the best of its numbers.
fn best<H: Half>(numbers: Index<Round, H>, extreme: Extreme, context: SharedContext, gauge: Gauge) -> Rows<Round, H> {
    let best = numbers.reduce_abelian::<_, ValBuilder<_, _, _, _>, ValSpine<H, H, _, Diff>, _, _>(
        "Best",
        move |_, numbers: &[(&H, Diff)], best| {
            gauge.spend_on_oldest(CANDIDATE_WORK * numbers.len() as u64);
            let dictionary = &context.borrow().dictionary;
            let key = |half: &&H| extreme.key(number(dictionary.value(half.words()[0])));
            best.extend(numbers.iter().map(|&(half, _)| half).min_by_key(key).map(|half| (half.clone(), 1)));
        },
        |rows, key: &H, updates| {
            rows.clear();
            rows.extend(updates.drain(..).map(|(number, time, diff)| ((key.clone(), number), time, diff)));
        },
    );
    best.as_collection(|key, number| (key.clone(), number.clone()))
}
