//! Counts the memory of one worker's dataflow, by the relation that each operator serves.
//!
//! Differential dataflow tells how many updates its indexes hold through its log, and the other operators have gauges. Both
//! count rows and not allocations, so the same calls always give the same figures.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use cutwater_datalog::plan::RelationId;
use differential_dataflow::logging::{DifferentialEvent, DifferentialEventBuilder};
use timely::worker::Worker;

use super::{
    circuit::Placed,
    tuple::{Half, Round, Update},
};

/// The counts, as all operators share them.
#[derive(Clone, Default)]
pub struct Memory(Rc<RefCell<Counts>>);

#[derive(Default)]
struct Counts {
    held: BTreeMap<RelationId, Held>,
    /// For the operators from each id on: their relation, and the size of one of their updates.
    owners: BTreeMap<usize, (RelationId, isize)>,
}

/// What some operators hold. A row counts in each table and index that has it.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Held {
    /// How many rows, or updates of rows.
    pub rows: isize,
    /// What those take.
    pub bytes: isize,
}

impl Counts {
    fn add(&mut self, relation: RelationId, rows: isize, bytes: isize) {
        let held = self.held.entry(relation).or_default();
        *held = Held { rows: held.rows + rows, bytes: held.bytes + bytes };
    }
}

/// Tells of one operator.
pub struct Gauge {
    memory: Memory,
    relation: RelationId,
    heap_bytes: usize,
    held: Held,
}

impl Memory {
    /// Follows the indexes that a worker builds from now on.
    pub fn follow(&self, worker: &Worker) {
        let memory = self.clone();
        let mut registry = worker.log_register().expect("a worker with a timer has a log");
        registry.insert::<DifferentialEventBuilder, _>("differential/arrange", move |_, events| {
            let mut counts = memory.0.borrow_mut();
            for (operator, updates) in events.iter().flatten().filter_map(|(_, event)| growth(event)) {
                let (_, &(relation, size)) =
                    counts.owners.range(..=operator).next_back().expect("an operator has an owner");
                counts.add(relation, updates, updates * size);
            }
        });
    }

    /// Says that the operators which a worker builds next are a node's, and gives a gauge for one of them.
    pub fn assign<H: Half>(&self, worker: &Worker, placed: &Placed) -> Gauge {
        let (relation, heap_bytes) = (placed.relation, placed.layout.heap_bytes::<H>());
        let update_bytes = size_of::<Update<Round, H>>() + heap_bytes;
        self.0.borrow_mut().owners.insert(worker.peek_identifier(), (relation, update_bytes as isize));
        Gauge { memory: self.clone(), relation, heap_bytes, held: Held::default() }
    }

    /// What the operators of each relation hold.
    pub fn by_relation(&self) -> BTreeMap<RelationId, Held> {
        self.0.borrow().held.clone()
    }
}

impl Gauge {
    /// Says how much the operator holds now, as numbers of rows, each with what a row takes but for the heap.
    pub fn set<const N: usize>(&mut self, held: [(usize, usize); N]) {
        let rows = held.iter().map(|&(rows, _)| rows as isize).sum();
        let bytes = held.iter().map(|&(rows, size)| (rows * (size + self.heap_bytes)) as isize).sum();
        let before = std::mem::replace(&mut self.held, Held { rows, bytes });
        if before != self.held {
            self.memory.0.borrow_mut().add(self.relation, rows - before.rows, bytes - before.bytes);
        }
    }
}

/// An operator, and how many more updates it holds after an event.
fn growth(event: &DifferentialEvent) -> Option<(usize, isize)> {
    match event {
        DifferentialEvent::Batcher(waiting) => Some((waiting.operator, waiting.records_diff)),
        DifferentialEvent::Batch(batch) => Some((batch.operator, batch.length as isize)),
        DifferentialEvent::Merge(merge) => {
            Some((merge.operator, merge.complete? as isize - (merge.length1 + merge.length2) as isize))
        }
        DifferentialEvent::Drop(batch) => Some((batch.operator, -(batch.length as isize))),
        _ => None,
    }
}
