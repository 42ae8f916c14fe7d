//! Counts the memory, the work and the time of one worker's dataflow, by the relation that each operator serves.
//!
//! Differential dataflow tells how many updates its indexes hold through its log, and the other operators have gauges. Both
//! count rows and not allocations, so the same calls always give the same figures. Timely's log tells when each operator
//! runs, and how many rows it takes.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, time::Duration};

use cutwater_datalog::{plan::RelationId, profile::Cost};
use differential_dataflow::logging::{DifferentialEvent, DifferentialEventBuilder};
use timely::{
    logging::{ScheduleEvent, StartStop, TimelyEvent, TimelyEventBuilder},
    worker::Worker,
};

use super::{
    circuit::Placed,
    tuple::{Half, MESSAGE_UPDATES, Round, Time, Update},
};

/// If every operator had a copy of what one sends in a turn, those would take the worker's memory divided by this.
const TURNS_PER_MEMORY: u64 = 4;

/// The counts, as all operators share them.
#[derive(Clone, Default)]
pub struct Meter(Rc<RefCell<Counts>>);

#[derive(Default)]
struct Counts {
    held: BTreeMap<RelationId, Held>,
    /// How many of those bytes are of updates that wait for their time.
    waiting_bytes: usize,
    /// How much the worker may hold, once it has been told.
    memory: Option<u64>,
    /// For the operators from each id on: their relation, and the size of one of their updates.
    owners: BTreeMap<usize, (RelationId, isize)>,
    /// The size of an update, added up over all nodes.
    update_bytes: u64,
    costs: BTreeMap<RelationId, Cost>,
    /// For each transaction that is not complete: its work so far, and the relation that has had the latest.
    work: BTreeMap<Time, (u64, RelationId)>,
    /// The first of those.
    oldest: Time,
    /// The operator that has started last, unless it has stopped: when, and how many rows it has taken since.
    running: Option<(usize, Duration, u64)>,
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

    fn owner(&self, operator: usize) -> Option<(RelationId, isize)> {
        self.owners.range(..=operator).next_back().map(|(_, &owner)| owner)
    }

    /// A scope runs its operators within its own turn, so only the innermost turns count.
    fn add_cost(&mut self, now: Duration, event: &TimelyEvent) {
        match (event, &mut self.running) {
            (&TimelyEvent::Schedule(ScheduleEvent { id, start_stop: StartStop::Start }), running) => {
                *running = Some((id, now, 0));
            }
            (TimelyEvent::Messages(message), Some((_, _, work))) if !message.is_send => {
                *work += message.record_count as u64;
            }
            (TimelyEvent::Schedule(_), running) => {
                if let Some((operator, start, work)) = running.take()
                    && let Some((relation, _)) = self.owner(operator)
                {
                    *self.costs.entry(relation).or_default() += Cost { time: now - start, work };
                }
            }
            _ => {}
        }
    }
}

/// Tells of one operator.
pub struct Gauge {
    meter: Meter,
    relation: RelationId,
    heap_bytes: usize,
    held: Held,
    waiting_bytes: usize,
}

impl Meter {
    /// Follows the operators that a worker builds from now on.
    pub fn follow(&self, worker: &Worker) {
        let meter = self.clone();
        let mut registry = worker.log_register().expect("a worker with a timer has a log");
        registry.insert::<DifferentialEventBuilder, _>("differential/arrange", move |_, events| {
            let mut counts = meter.0.borrow_mut();
            for (operator, updates) in events.iter().flatten().filter_map(|(_, event)| growth(event)) {
                let (relation, size) = counts.owner(operator).expect("an index has an owner");
                counts.add(relation, updates, updates * size);
            }
        });
        let meter = self.clone();
        registry.insert::<TimelyEventBuilder, _>("timely", move |_, events| {
            let mut counts = meter.0.borrow_mut();
            events.iter().flatten().for_each(|(now, event)| counts.add_cost(*now, event));
        });
    }

    /// Says that the operators which a worker builds next are a node's, and gives a gauge for one of them.
    pub fn assign<H: Half>(&self, worker: &Worker, placed: &Placed) -> Gauge {
        let (relation, heap_bytes) = (placed.relation, placed.layout.heap_bytes::<H>());
        let update_bytes = size_of::<Update<Round, H>>() + heap_bytes;
        let mut counts = self.0.borrow_mut();
        counts.owners.insert(worker.peek_identifier(), (relation, update_bytes as isize));
        counts.update_bytes += update_bytes as u64;
        Gauge { meter: self.clone(), relation, heap_bytes, held: Held::default(), waiting_bytes: 0 }
    }

    /// Hears how much the worker may hold.
    pub fn set_memory(&self, bytes: u64) {
        self.0.borrow_mut().memory = Some(bytes);
    }

    /// How many rows an input or an operator may send in a turn. Nothing counts them, and each reader gets a copy.
    pub fn rows_per_turn(&self) -> usize {
        let counts = self.0.borrow();
        let rows = counts.memory.unwrap_or(u64::MAX) / TURNS_PER_MEMORY / counts.update_bytes.max(1);
        MESSAGE_UPDATES.max(rows as usize)
    }

    /// What the operators of each relation hold.
    pub fn by_relation(&self) -> BTreeMap<RelationId, Held> {
        self.0.borrow().held.clone()
    }

    /// How much of that waits until its time is complete.
    pub fn waiting_bytes(&self) -> usize {
        self.0.borrow().waiting_bytes
    }

    /// Each transaction that is not complete, with its work so far and the relation that has had the latest.
    pub fn work(&self) -> BTreeMap<Time, (u64, RelationId)> {
        self.0.borrow().work.clone()
    }

    /// Forgets the work of the transactions before `upper`.
    pub fn complete(&self, upper: Time) {
        let mut counts = self.0.borrow_mut();
        counts.work.retain(|&time, _| time >= upper);
        counts.oldest = upper;
    }

    /// What they have cost so far.
    pub fn costs(&self) -> BTreeMap<RelationId, Cost> {
        self.0.borrow().costs.clone()
    }
}

impl Gauge {
    /// The same unused gauge, for another relation.
    pub fn for_relation(self, relation: RelationId) -> Gauge {
        Gauge { relation, ..self }
    }

    /// How much its worker may hold.
    pub fn memory(&self) -> u64 {
        self.meter.0.borrow().memory.unwrap_or(u64::MAX)
    }

    /// Counts work that the operator has done for a transaction.
    pub fn spend(&self, transaction: Time, work: u64) {
        if work > 0 {
            let mut counts = self.meter.0.borrow_mut();
            let spent = counts.work.entry(transaction).or_insert((0, self.relation));
            *spent = (spent.0 + work, self.relation);
        }
    }

    /// The same for an operator that is not told the time.
    pub fn spend_on_oldest(&self, work: u64) {
        let oldest = self.meter.0.borrow().oldest;
        self.spend(oldest, work);
    }

    /// Says how much the operator holds now, as numbers of rows, each with what a row takes but for the heap.
    pub fn set<const N: usize>(&mut self, held: [(usize, usize); N]) {
        self.set_with_texts(held, 0);
    }

    /// The same for an operator's state, and the updates that wait.
    pub fn set_with_waiting(&mut self, state: (usize, usize), waiting @ (updates, size): (usize, usize)) {
        self.set([state, waiting]);
        let before = std::mem::replace(&mut self.waiting_bytes, updates * (size + self.heap_bytes));
        let mut counts = self.meter.0.borrow_mut();
        counts.waiting_bytes = counts.waiting_bytes + self.waiting_bytes - before;
    }

    /// As [`Gauge::set`], with so many bytes more.
    pub fn set_with_texts<const N: usize>(&mut self, held: [(usize, usize); N], text_bytes: usize) {
        let rows = held.iter().map(|&(rows, _)| rows as isize).sum();
        let bytes = held.iter().map(|&(rows, size)| (rows * (size + self.heap_bytes)) as isize).sum::<isize>();
        let bytes = bytes + text_bytes as isize;
        let before = std::mem::replace(&mut self.held, Held { rows, bytes });
        if before != self.held {
            self.meter.0.borrow_mut().add(self.relation, rows - before.rows, bytes - before.bytes);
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
