//! Applies a rule's [`Logic`] within an operator, a limited amount in each turn.
//!
//! One key or one `range` may give any number of rows. So an operator yields once its fuel is spent, or it has made its share of
//! the rows of a step, and goes on in its next turn.
//! Between steps the worker checks its memory and its work, and its node serves its readers.
//!
//! A join's output has pairs that never held together, each with an update that takes it away again. So a row waits before its
//! first `range` until its time is complete, and only the rows that then remain are enumerated. Most rows of a load are
//! *final*: nothing in it takes them away. They would all wait at once, so they are enumerated as they come. That has backpressure:
//! while an operator is behind with them, the joins and ranges before it pause, and the worker asks for no input.
//!
//! Once a transaction has taken too much work, its updates and all later ones are dropped, so that the earlier ones get their turn.
//! The operator keeps its capabilities for what it drops, and nobody takes the rest for a whole result.

use std::collections::{BTreeMap, VecDeque};

use cutwater_datalog::value::Steps;
use differential_dataflow::{AsCollection, consolidation::consolidate};
use timely::{
    dataflow::{
        channels::pact::Pipeline,
        operators::{CapabilitySet, Operator},
    },
    progress::Antichain,
    scheduling::Activator,
};

use super::{
    circuit::Placed,
    dictionary::Word,
    logic::{Logic, Reached, SharedContext},
    meter::Gauge,
    tuple::{Diff, Half, MAX_PADDING, Messages, Rows, Time, Timed, Update},
};

/// The work of one turn.
pub const TURN_WORK: u64 = 1 << 19;
/// The work of taking a row in, and that of making one, which other operators then sort and index.
const TAKE_WORK: u64 = 2;
const MAKE_WORK: u64 = 8;
/// The work of a turn in a loop, beyond that of its rows: the workers wait for one another in each round. An earlier round than
/// this counts only as its number, since nothing but a long loop can make that matter.
const ROUND_WORK: u32 = 4096;
/// A map yields only after the work of so many turns, or it would fall behind the join that feeds it, and hold what that makes.
const MAP_TURNS: u64 = 256;

/// The registers of a row that has come to the first range, and its diff.
type Waiting = (Box<[Word]>, Diff);

/// A rule's part in one operator.
pub struct Rule<T: Timed, H> {
    logic: Logic,
    registers: Vec<Word>,
    context: SharedContext,
    gauge: Gauge,
    /// The number of its operator. Those that feed it have lower ones, except by way of a loop's distinct.
    operator: usize,
    activator: Activator,
    /// For all that it has yet to do or to send.
    pub capabilities: CapabilitySet<T>,
    results: Messages<T, H>,
    /// The work of this turn, and how much of that has been charged. The rest is the transaction's.
    work: u64,
    charged: u64,
    transaction: Time,
    /// The latest round that it has worked on in this turn.
    round: u32,
    turn_work: u64,
    /// How many more rows it may make in this turn.
    room: usize,
    /// The rows that wait: until their time is complete, and from then on.
    waiting: BTreeMap<T, Vec<Waiting>>,
    complete: VecDeque<(T, Vec<Waiting>)>,
    enumeration: Option<Enumeration<T>>,
    /// Whether it has a range, and the rows that come to it in a load are final.
    enumerates_load: bool,
}

/// A row whose ranges are being enumerated.
struct Enumeration<T> {
    registers: Vec<Word>,
    time: T,
    diff: Diff,
    /// From the outermost range inwards: its step, and its remaining numbers.
    ranges: Vec<(usize, Steps)>,
}

impl<T: Timed, H: Half> Rule<T, H> {
    /// `is_final` says whether the rows that it takes in a load are.
    pub fn new(
        (logic, is_final): (&Logic, bool),
        context: &SharedContext,
        gauge: Gauge,
        (operator, activator): (usize, Activator),
    ) -> Self {
        Rule {
            logic: logic.clone(),
            registers: vec![0; logic.registers + MAX_PADDING],
            context: context.clone(),
            gauge,
            operator,
            activator,
            capabilities: CapabilitySet::new(),
            results: Messages::default(),
            work: 0,
            charged: 0,
            transaction: 0,
            round: 0,
            turn_work: context.borrow().turn_work,
            room: 0,
            waiting: BTreeMap::new(),
            complete: VecDeque::new(),
            enumeration: None,
            enumerates_load: is_final && logic.first_range().is_some(),
        }
    }

    /// Keeps the right to send the results of a message, and gives the times from which they are.
    pub fn retain(&mut self, stamp: CapabilitySet<T>) -> Vec<T> {
        stamp.iter().for_each(|capability| self.capabilities.insert(capability.clone()));
        stamp.iter().map(|capability| capability.time().clone()).collect()
    }

    /// Gives it the fuel and the room of a turn.
    pub fn refuel(&mut self) {
        self.charge();
        (self.work, self.charged, self.room) = (0, 0, self.context.borrow().meter.rows_per_turn());
    }

    /// Whether it may do more in this turn.
    #[inline]
    pub fn has_fuel(&self) -> bool {
        self.work < self.turn_work && self.room > 0
    }

    /// Whether final rows of the load are yet to be enumerated. To take more meanwhile could hold all of them at once.
    pub fn is_full(&self) -> bool {
        self.enumerates_load && self.enumerated().any(|time| time.transaction() == 0)
    }

    /// Whether an operator that it may feed is behind with the load.
    pub fn is_paused(&self) -> bool {
        self.context.borrow().is_paused(self.operator)
    }

    /// The times of the rows that wait no longer, and are yet to be enumerated.
    fn enumerated(&self) -> impl Iterator<Item = &T> {
        self.complete.iter().map(|(time, _)| time).chain(self.enumeration.iter().map(|it| &it.time))
    }

    /// The first transaction whose updates are dropped, if any are.
    pub fn overrun(&self) -> Option<Time> {
        self.context.borrow().overrun.map(|(time, _)| time)
    }

    /// Counts work that is done for a time. What follows is for that time too.
    #[inline]
    pub fn spend(&mut self, time: &T, work: u64) {
        if time.transaction() != self.transaction {
            self.charge();
            self.transaction = time.transaction();
        }
        self.round = self.round.max(time.round());
        self.work += work;
    }

    /// Puts half of a row in the registers from `first` on. Its padding goes too, so load from left to right.
    #[inline]
    pub fn load(&mut self, first: usize, half: &H) {
        self.registers[first..][..half.words().len()].copy_from_slice(half.words());
    }

    /// Takes an update of the row that was loaded.
    #[inline]
    pub fn apply(&mut self, time: T, diff: Diff) {
        self.spend(&time, TAKE_WORK);
        let diff = if self.logic.negated { -diff } else { diff };
        let reached = match &self.logic.steps[..] {
            [] => Reached::End,
            steps => self.context.borrow_mut().run(steps, 0, &mut self.registers, diff, &mut self.work),
        };
        match reached {
            Reached::Nothing => {}
            Reached::End => {
                (self.work, self.room) = (self.work + MAKE_WORK, self.room.saturating_sub(1));
                self.results.push(self.logic.result(&self.registers), time, diff);
            }
            Reached::Range(step, _) => {
                let row = (self.registers[..self.logic.range_register(step)].into(), diff);
                if self.enumerates_load && time.transaction() == 0 {
                    self.complete.push_front((time, vec![row]));
                    while self.has_fuel() && self.enumerate() {}
                } else {
                    self.waiting.entry(time).or_default().push(row);
                }
            }
        }
    }

    /// Enumerates ranges, and gives the results of the turn. The operator's `backlog` has results from these times on,
    /// and further rows may come from the `frontier` on.
    pub fn end_turn<'a>(
        &mut self,
        backlog: impl Iterator<Item = &'a T>,
        frontier: impl Iterator<Item = &'a T>,
        mut send: impl FnMut(&CapabilitySet<T>, &mut Vec<Update<T, H>>),
    ) {
        let mut needed = Antichain::from_iter(backlog.cloned());
        let is_behind = !needed.is_empty();
        let has_load = self.enumerates_load && needed.iter().any(|time| time.transaction() == 0);
        if let Some(overrun) = self.overrun() {
            needed.extend(self.capabilities.iter().map(|capability| capability.time().join(&T::start_of(overrun))));
            self.waiting.retain(|time, _| time.transaction() < overrun);
            self.complete.retain(|(time, _)| time.transaction() < overrun);
            self.enumeration.take_if(|it| it.time.transaction() >= overrun);
        }
        if !self.waiting.is_empty() {
            let incomplete = Antichain::from_iter(needed.iter().cloned().chain(frontier.cloned()));
            for (time, mut rows) in self.waiting.extract_if(.., |time, _| !incomplete.less_equal(time)) {
                consolidate(&mut rows);
                self.complete.extend((!rows.is_empty()).then_some((time, rows)));
            }
        }
        // Neither of its two tasks may starve the other, which may be of an earlier transaction.
        self.refuel();
        let is_paused = self.is_paused();
        while !is_paused && self.has_fuel() && self.enumerate() {}
        self.work += u64::from(std::mem::take(&mut self.round).min(ROUND_WORK));
        self.charge();

        self.results.take().iter_mut().for_each(|message| send(&self.capabilities, message));
        needed.extend(self.waiting.keys().chain(self.enumerated()).cloned());
        self.capabilities.downgrade(needed);
        if is_behind || self.enumeration.is_some() || !self.complete.is_empty() {
            self.activator.activate();
        }
        if has_load || self.is_full() {
            self.context.borrow_mut().behind.insert(self.operator);
        } else {
            self.context.borrow_mut().behind.remove(&self.operator);
        }
        let held = self.waiting.values().chain(self.complete.iter().map(|(_, rows)| rows)).map(Vec::len).sum();
        let row_bytes = size_of::<Waiting>() + self.logic.registers * size_of::<Word>();
        self.gauge.set_with_waiting((0, 0), (held, row_bytes));
    }

    /// Takes the next number of a range through the steps after it, or the next row. Returns whether there was either.
    fn enumerate(&mut self) -> bool {
        let Some(time) = self.enumeration.as_ref().map(|it| it.time.clone()) else { return self.begin_enumeration() };
        self.spend(&time, TAKE_WORK);
        let Enumeration { registers, diff, ranges, .. } = self.enumeration.as_mut().expect("just seen");
        let Some((step, numbers)) = ranges.last_mut() else {
            self.enumeration = None;
            return true;
        };
        let Some(number) = numbers.next() else {
            ranges.pop();
            return true;
        };
        let context = &mut *self.context.borrow_mut();
        registers[self.logic.range_register(*step)] = context.dictionary.word(number.into(), *diff);
        match context.run(&self.logic.steps, *step + 1, registers, *diff, &mut self.work) {
            Reached::Nothing => {}
            Reached::End => {
                (self.work, self.room) = (self.work + MAKE_WORK, self.room.saturating_sub(1));
                self.results.push(self.logic.result(registers), time, *diff);
            }
            Reached::Range(step, numbers) => ranges.push((step, numbers)),
        }
        true
    }

    fn begin_enumeration(&mut self) -> bool {
        let Some((time, rows)) = self.complete.front_mut() else { return false };
        let (time, (filled, diff)) = (time.clone(), rows.pop().expect("no time is listed without rows"));
        self.complete.pop_front_if(|(_, rows)| rows.is_empty());
        let mut registers = Vec::from(filled);
        registers.resize(self.registers.len(), 0);
        let first = self.logic.first_range().expect("a row waits only for a range");
        let reached = self.context.borrow_mut().run(&self.logic.steps, first, &mut registers, diff, &mut self.work);
        let Reached::Range(step, numbers) = reached else { unreachable!("the same row always has the same range") };
        self.enumeration = Some(Enumeration { registers, time, diff, ranges: vec![(step, numbers)] });
        true
    }

    fn charge(&mut self) {
        self.gauge.spend(self.transaction, self.work - std::mem::replace(&mut self.charged, self.work));
    }
}

/// The times from which a message is, and what is left of its updates.
type Message<T, H> = (Vec<T>, std::vec::IntoIter<Update<T, H>>);

/// What a map has yet to take.
struct Backlog<T, H> {
    messages: VecDeque<Message<T, H>>,
    /// How many columns are in the first half of a row.
    split: usize,
}

impl<T: Timed, H: Half> Backlog<T, H> {
    fn take_turn(
        &mut self,
        rule: &mut Rule<T, H>,
        frontier: &[T],
        send: impl FnMut(&CapabilitySet<T>, &mut Vec<Update<T, H>>),
    ) {
        rule.refuel();
        // A map makes no more rows than it is given, so only its symbols and costly expressions can be too much for a turn.
        let (context, overrun) = (rule.context.clone(), rule.overrun());
        let most = context.borrow().dictionary.size() + rule.turn_work as usize;
        let is_paused = rule.enumerates_load && rule.is_paused();
        while !is_paused
            && !rule.is_full()
            && context.borrow().dictionary.size() <= most
            && rule.work < MAP_TURNS * rule.turn_work
            && let Some((_, updates)) = self.messages.front_mut()
        {
            let Some(((first, second), time, diff)) = updates.next() else {
                self.messages.pop_front();
                continue;
            };
            if overrun.is_some_and(|overrun| time.transaction() >= overrun) {
                continue;
            }
            rule.load(0, &first);
            rule.load(self.split, &second);
            rule.apply(time, diff);
        }
        rule.end_turn(self.messages.iter().flat_map(|(times, _)| times), frontier.iter(), send);
    }
}

/// What the logic makes of each row of a node.
pub fn map<'s, T: Timed, H: Half>(
    (rows, &Placed { layout, is_final, .. }): (Rows<'s, T, H>, &Placed),
    logic: &Logic,
    context: &SharedContext,
    gauge: Gauge,
) -> Rows<'s, T, H> {
    let (scope, mut backlog) = (rows.scope(), Backlog { messages: VecDeque::new(), split: layout.split::<H>() });
    // Without a range it need not be woken by the progress of its input.
    let stream = if logic.first_range().is_none() {
        rows.inner.unary(Pipeline, "Map", |_, operator| {
            let operator = (operator.global_id, scope.activator_for(operator.address));
            let mut rule = Rule::new((logic, is_final), context, gauge, operator);
            move |input, output| {
                input.for_each(|stamp, updates| {
                    backlog
                        .messages
                        .push_back((rule.retain(stamp.retain_stamp(0)), std::mem::take(updates).into_iter()));
                });
                backlog.take_turn(&mut rule, &[], |stamp, results| output.session(stamp).give_container(results));
            }
        })
    } else {
        rows.inner.unary_frontier(Pipeline, "Map", |_, operator| {
            let operator = (operator.global_id, scope.activator_for(operator.address));
            let mut rule = Rule::new((logic, is_final), context, gauge, operator);
            move |(input, frontier), output| {
                input.for_each(|stamp, updates| {
                    backlog
                        .messages
                        .push_back((rule.retain(stamp.retain_stamp(0)), std::mem::take(updates).into_iter()));
                });
                let frontier = frontier.frontier();
                backlog.take_turn(&mut rule, &frontier, |stamp, results| output.session(stamp).give_container(results));
            }
        })
    };
    stream.as_collection()
}
