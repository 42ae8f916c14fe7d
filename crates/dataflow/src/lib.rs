//! The evaluator for programs that have workers: a plan, run as a differential dataflow (McSherry et al., 2013).
//!
//! On one core it is slower than delta rules, but its rows and its work are divided among any number of [`Worker`]s. It
//! shares nothing with delta rules below the plan, so each also checks the other.
//!
//! A plan is wired (`wiring`, `order`, `operand`) into a `circuit` of operators, which is then built (`render`) for the
//! narrowest `tuple` that fits it. Indexes and loops are differential dataflow's. What a rule does to each row is
//! interpreted (`logic`) over words (`dictionary`), in turns of limited work (`rule`, `join`), so no step is long or large.
//! `distinct` and `aggregate` keep tables of their own (`stage`).
//! Rows go from worker to worker by `exchange`, in timely's messages, which the caller carries (`transport`).
//! `meter` counts what they take.
//!
//! A worker has no thread, socket or clock: what it does follows from the calls that it gets.

mod aggregate;
mod circuit;
mod dictionary;
mod distinct;
mod exchange;
mod join;
mod local_group;
mod logic;
mod meter;
mod operand;
mod order;
#[cfg(test)]
mod pinned;
mod ports;
mod render;
mod rule;
mod stage;
#[cfg(test)]
mod tests;
mod transport;
mod tuple;
mod wiring;

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    rc::Rc,
    time::Instant,
};

use bytes::Bytes;
use cutwater_datalog::{
    Plan, RuleError,
    plan::{RelationId, declared_name},
    profile::Profile,
};
use cutwater_engine::{Exhausted, Transaction, WorkLimit};
use cutwater_rows::{Changes, Partition};
use timely::{
    WorkerConfig,
    container::CapacityContainerBuilder,
    dataflow::{InputHandle, ProbeHandle, operators::Probe},
};

use self::{
    circuit::Circuit,
    dictionary::Dictionary,
    logic::{Context, SharedContext},
    ports::{Input, Output},
    transport::Transport,
    tuple::{Half, Narrow, Wide},
};

pub use self::{local_group::Dataflow, tuple::Time};

/// One of the workers that evaluate a program together.
///
/// Each is given its [`Partition`] of every input, and gives its partition of every output, both at the same [`Time`]s.
/// The result of a time comes once every worker has advanced beyond it. Rows are as for an [`Evaluator`](cutwater_engine::Evaluator).
/// No message between two workers may be lost or overtaken, so if one worker ends, all have to.
pub struct Worker {
    timely: timely::worker::Worker,
    transport: Transport,
    ports: Box<dyn Ports>,
    context: SharedContext,
    /// The time of the rows that are pushed now.
    now: Time,
    /// Whether a step would find nothing to do.
    is_idle: bool,
    /// The plan's relation of errors, and the first time at which that has a row.
    errors: Option<RelationId>,
    error: Option<(Time, RuleError)>,
}

impl Worker {
    /// A worker whose inputs are empty, at time 0. Only those that are `overlapping` may count a row more than once.
    pub fn new(plan: &Plan, overlapping: &[RelationId], partition: Partition) -> Worker {
        Worker::with_turns_of(rule::TURN_WORK, plan, overlapping, partition)
    }

    fn with_turns_of(work: u64, plan: &Plan, overlapping: &[RelationId], partition: Partition) -> Worker {
        let context = Rc::new(RefCell::new(Context::new(work)));
        let circuit = wiring::wire(plan, overlapping, partition.of, &mut context.borrow_mut().dictionary);
        let (transport, allocator) = Transport::new(partition);
        // The timer only stamps the log, and nothing but the profile depends on it.
        let mut timely = timely::worker::Worker::new(WorkerConfig::default(), allocator, Some(Instant::now()));
        context.borrow().meter.follow(&timely);
        let ports = match circuit.width() {
            0..=2 => build::<Narrow<2>>(&mut timely, &circuit, &context),
            3..=4 => build::<Narrow<4>>(&mut timely, &circuit, &context),
            5..=8 => build::<Narrow<8>>(&mut timely, &circuit, &context),
            _ => build::<Wide>(&mut timely, &circuit, &context),
        };
        Worker { timely, transport, ports, context, now: 0, is_idle: false, errors: plan.errors, error: None }
    }

    /// Takes changes of an input, at the time to which it has advanced. Those of time 0, the load, are insertions.
    pub fn push(&mut self, input: RelationId, changes: &Changes) {
        self.ports.push(input, self.now, changes, &mut self.context.borrow_mut().dictionary);
        self.is_idle = false;
    }

    /// Says that its inputs have no more changes before this time.
    pub fn advance_to(&mut self, time: Time) {
        self.ports.advance_to(time);
        (self.now, self.is_idle) = (time, false);
    }

    /// Takes a message from another worker.
    pub fn receive(&mut self, message: Bytes) {
        self.transport.receive(message);
        self.is_idle = false;
    }

    /// Gives each operator that has work one turn.
    pub fn step(&mut self) {
        self.timely.step();
        // Those that have just run are still listed, so it takes a step in which none does.
        let is_idle = Cell::new(true);
        self.timely.activations().borrow().map_active(|_| is_idle.set(false));
        self.is_idle = is_idle.get();
    }

    /// Whether it has nothing to do until it is given something.
    pub fn is_idle(&self) -> bool {
        self.is_idle
    }

    /// Whether it is behind with the rows of the load that it has been given. Any more would only pile up, uncounted.
    pub fn is_full(&self) -> bool {
        !self.context.borrow().behind.is_empty()
    }

    /// Hands over its messages for other workers, each with that worker's index.
    pub fn send(&mut self, mut send: impl FnMut(u32, &[u8])) {
        self.transport.take_outgoing().into_iter().for_each(|(worker, message)| send(worker, &message));
    }

    /// Takes the results that are complete and have rows. Also gives the first time that is not complete.
    pub fn pull(&mut self) -> (BTreeMap<Time, Transaction>, Time) {
        self.pull_before(Time::MAX)
    }

    /// The same, as if no time from `limit` on were complete. Their results, which may be what it has no memory for, are not encoded.
    pub fn pull_before(&mut self, limit: Time) -> (BTreeMap<Time, Transaction>, Time) {
        let mut upper = self.ports.upper().min(limit);
        let Context { dictionary, meter, .. } = &mut *self.context.borrow_mut();
        if let (Some(errors), None) = (self.errors, &self.error) {
            let first = self.ports.take(upper, dictionary, &|output| output == errors).pop_first();
            self.error = first.and_then(|(time, rows)| Some((time, RuleError::first_of(rows.iter().map(|it| &it.1))?)));
        }
        upper = self.error.as_ref().map_or(upper, |(time, _)| upper.min(*time));
        meter.complete(upper);
        let results = self.ports.take(upper, dictionary, &|output| Some(output) != self.errors);
        dictionary.sweep(upper);
        (results, upper)
    }

    /// The error that the last pull has come to. Its time is never complete, at this worker or any other.
    pub fn error(&self) -> Option<Exhausted> {
        self.error.clone().map(|(_, error)| error.into())
    }

    /// Fits its steps to so many bytes of memory. Returns how many rows it should be given before each.
    pub fn pace(&mut self, memory: u64) -> usize {
        let meter = &self.context.borrow().meter;
        meter.set_memory(memory);
        meter.rows_per_turn()
    }

    /// Has the next pull collect garbage, if that might soon take it beyond so many bytes.
    pub fn keep_within(&mut self, memory: u64) {
        self.pace(memory);
        let headroom = memory.saturating_sub(self.bytes()) as usize;
        self.context.borrow_mut().dictionary.keep_within(headroom, self.ports.upper());
    }

    /// What takes most of its memory, if it needs more than so many bytes.
    pub fn outgrows(&self, plan: &Plan, memory: u64) -> Option<Exhausted> {
        let relations = self.context.borrow().meter.by_relation();
        let named =
            relations.into_iter().map(|(relation, held)| (&*plan.relations[relation.0].name, held.bytes as usize));
        (self.bytes() > memory).then(|| Exhausted::largest_of(named))
    }

    /// How much it may count now, if so much is what a transaction may leave. In a load all updates wait at once, and not
    /// only those of one step, so they may take as much again.
    pub fn allowance(&self, memory: u64) -> u64 {
        let waiting = if self.ports.upper() == 0 { self.context.borrow().meter.waiting_bytes() } else { 0 };
        memory.saturating_add(memory.min(waiting as u64))
    }

    /// What a transaction was busy with when it had taken more work than it may, once all before it have been pulled. From
    /// that moment on nothing is done for it or for a later one, so none of them is ever complete. Time 0 is the load.
    pub fn overruns(&mut self, plan: &Plan, limit: &WorkLimit) -> Option<Exhausted> {
        let (held, upper, context) = (self.bytes(), self.ports.upper(), &mut *self.context.borrow_mut());
        let is_over = |&(time, (work, _)): &(Time, _)| !limit.allows(work, held, time == 0);
        let over = context.meter.work().into_iter().find(is_over).map(|(time, (_, relation))| (time, relation));
        context.overrun = context.overrun.into_iter().chain(over).min();
        let (_, relation) = context.overrun.filter(|&(time, _)| time <= upper)?;
        Some(Exhausted::of_work(&plan.relations[relation.0].name))
    }

    /// The memory that it counts, with its garbage.
    pub fn bytes(&self) -> u64 {
        let context = self.context.borrow();
        context.dictionary.size() as u64
            + context.meter.by_relation().values().map(|held| held.bytes as u64).sum::<u64>()
    }

    /// Its size and its costs, by relation. Rules share their operators, so they have no costs of their own.
    pub fn profile(&self, plan: &Plan) -> Profile {
        let context = self.context.borrow();
        let mut profile = Profile { symbol_bytes: context.dictionary.size() as u64, ..Profile::default() };
        let name = |relation: RelationId| declared_name(&plan.relations[relation.0].name).to_owned();
        for (relation, cost) in context.meter.costs() {
            profile.relations.entry(name(relation)).or_default().cost += cost;
        }
        for (relation, held) in context.meter.by_relation() {
            let sum = profile.relations.entry(name(relation)).or_default();
            (sum.rows, sum.bytes) = (sum.rows + held.rows as u64, sum.bytes + held.bytes as u64);
        }
        profile
    }

    /// How many of its rule instances have derived nothing because an expression had no value.
    pub fn undefined(&self) -> u64 {
        self.context.borrow().undefined
    }
}

/// The inputs and outputs of a dataflow of any type of tuple.
trait Ports {
    fn push(&mut self, input: RelationId, time: Time, changes: &Changes, dictionary: &mut Dictionary);
    fn advance_to(&mut self, time: Time);
    /// Every worker has advanced to this time, and every output has all its rows before it.
    fn upper(&self) -> Time;
    fn take(
        &mut self,
        upper: Time,
        dictionary: &Dictionary,
        is_wanted: &dyn Fn(RelationId) -> bool,
    ) -> BTreeMap<Time, Transaction>;
}

struct TypedPorts<H: Half> {
    inputs: BTreeMap<RelationId, Input<H>>,
    outputs: Vec<Output<H>>,
    /// An input without rows, and how far all workers have advanced it. The outputs may not depend on any other.
    clock: (InputHandle<Time, CapacityContainerBuilder<Vec<()>>>, ProbeHandle<Time>),
}

fn build<H: Half>(timely: &mut timely::worker::Worker, circuit: &Circuit, context: &SharedContext) -> Box<dyn Ports> {
    timely.dataflow(|scope| {
        let mut clock = InputHandle::new();
        let (probe, _) = clock.to_stream(scope).probe();
        let (inputs, outputs) = render::render::<H>(scope, circuit, context);
        Box::new(TypedPorts { inputs, outputs, clock: (clock, probe) })
    })
}

impl<H: Half> Ports for TypedPorts<H> {
    fn push(&mut self, input: RelationId, time: Time, changes: &Changes, dictionary: &mut Dictionary) {
        if let Some(input) = self.inputs.get_mut(&input) {
            input.push(time, changes, dictionary);
        }
    }

    fn advance_to(&mut self, time: Time) {
        self.inputs.values_mut().for_each(|input| input.advance_to(time));
        self.clock.0.advance_to(time);
    }

    fn upper(&self) -> Time {
        self.outputs.iter().map(Output::upper).fold(self.clock.1.with_frontier(|frontier| frontier[0]), Time::min)
    }

    fn take(
        &mut self,
        upper: Time,
        dictionary: &Dictionary,
        is_wanted: &dyn Fn(RelationId) -> bool,
    ) -> BTreeMap<Time, Transaction> {
        let mut results = BTreeMap::<Time, Transaction>::new();
        for output in self.outputs.iter().filter(|output| is_wanted(output.relation)) {
            output.take(upper, dictionary, |time, rows| results.entry(time).or_default().push((output.relation, rows)));
        }
        results
    }
}
