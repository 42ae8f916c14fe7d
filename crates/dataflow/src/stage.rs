//! The frame for operators that keep their state in a table of their own, not in a trace.
//!
//! Nothing else reads the state of a distinct or an aggregate, so it needs no batches: one look-up for each changed row
//! does the work of a seek in each batch and a scan of the row's group.
//!
//! A stage sees each time once, when it is complete, and after every time that is before it.
//!
//! Each reader gets its own copy of what a stage sends, which nothing counts. So a stage sends a limited amount in a turn, and nothing
//! while a reader is [behind](super::rule) with the load.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Bound::{Excluded, Unbounded},
};

use differential_dataflow::AsCollection;
use foldhash::fast::RandomState;
use timely::{
    dataflow::{
        channels::pact::Pipeline,
        operators::{CapabilitySet, Operator},
    },
    progress::Antichain,
};

use super::{
    logic::SharedContext,
    meter::Gauge,
    tuple::{Diff, Half, Messages, Rows, Timed, Tuple, Update},
};

/// The updates that wait for one time are added up once there are this many, and again whenever they have doubled.
const WAITING_UPDATES: usize = 1 << 22;
/// Or at one for so many bytes of the worker's memory, or else a load could fail for the duplicates of rows that fit.
const BYTES_PER_WAITING_UPDATE: u64 = 1024;
/// How many rows are looked up ahead of their visits.
const LOOK_AHEAD: usize = 32;
/// A table with room for fewer rows is not worth shrinking.
const SMALL_TABLE: usize = 1024;

/// The state of a stage. It is never iterated, as its order differs from run to run.
pub type Table<K, V> = hashbrown::HashMap<K, V, RandomState>;

/// How many rows a table has, and about what each takes in it. It is two thirds full on average.
pub fn size<K, V>(table: &Table<K, V>) -> (usize, usize) {
    (table.len(), size_of::<(K, V)>() * 3 / 2)
}

/// Gives back the memory of a table that has lost most of its rows.
pub fn shrink<K: Eq + std::hash::Hash, V>(table: &mut Table<K, V>) {
    if table.capacity() > SMALL_TABLE.max(8 * table.len()) {
        table.shrink_to(2 * table.len());
    }
}

/// Visits each update with the table, after looking up the next few rows in a loop that does nothing else. Their cache
/// misses then overlap, where those of the visits would come one after another.
pub fn visit<K: Eq + std::hash::Hash, V>(
    table: &mut Table<K, V>,
    updates: &[(K, Diff)],
    mut visitor: impl FnMut(&mut Table<K, V>, &K, Diff),
) {
    for updates in updates.chunks(LOOK_AHEAD) {
        std::hint::black_box(updates.iter().filter(|(row, _)| table.contains_key(row)).count());
        updates.iter().for_each(|(row, diff)| visitor(table, row, *diff));
    }
}

/// An operator that takes its input time by time.
pub trait Stage<T, H>: 'static {
    /// Takes the updates of one time, which are sorted, with each row once. A diff may be zero.
    fn apply(&mut self, now: T, updates: &[(Tuple<H>, Diff)], output: &mut Outcome<T, H>);

    /// Takes what it can of the updates of a time that is not complete, which are as for [`Stage::apply`]. It leaves one of
    /// those rows, so that it comes to see that time.
    fn absorb(&mut self, _time: &T, _updates: &mut Vec<(Tuple<H>, Diff)>) {}

    /// Hears that every time to come is at or after one of these.
    fn settle(&mut self, frontier: &[T]);

    /// How many rows it holds, and about what each takes in its table.
    fn size(&self) -> (usize, usize);
}

/// The stage that only passes on what is left of a time's updates.
pub struct Consolidate;

impl<T: Timed, H: Half> Stage<T, H> for Consolidate {
    fn apply(&mut self, now: T, updates: &[(Tuple<H>, Diff)], output: &mut Outcome<T, H>) {
        for (row, diff) in updates.iter().filter(|(_, diff)| *diff != 0) {
            output.updates.push(row.clone(), now.clone(), *diff);
        }
    }

    fn settle(&mut self, _: &[T]) {}

    fn size(&self) -> (usize, usize) {
        (0, 0)
    }
}

/// What a stage has produced, and what it has yet to see.
pub struct Outcome<T, H> {
    /// The updates of its output.
    pub updates: Messages<T, H>,
    /// Its work for this time, where that is more than a look-up for each update.
    pub work: u64,
    waiting: BTreeMap<T, Waiting<H>>,
}

struct Waiting<H> {
    updates: Vec<(Tuple<H>, Diff)>,
    /// How many there were when they had last been added up.
    added_up: usize,
}

impl<T: Ord, H: Half> Outcome<T, H> {
    /// Has the stage see a row at a later time, even if no update of it comes.
    pub fn revisit(&mut self, time: T, row: Tuple<H>) {
        self.at(time).updates.push((row, 0));
    }

    fn at(&mut self, time: T) -> &mut Waiting<H> {
        self.waiting.entry(time).or_insert_with(|| Waiting { updates: Vec::new(), added_up: 0 })
    }
}

impl<H: Half> Waiting<H> {
    fn add_up(&mut self) {
        self.updates.sort_unstable_by(|(a, _), (b, _)| a.cmp(b));
        self.updates.dedup_by(|(row, diff), (kept, sum)| {
            let same = row == kept;
            *sum += if same { *diff } else { 0 };
            same
        });
    }
}

/// What is left to send of the output of some times.
struct Unsent<T, H> {
    times: Antichain<T>,
    messages: VecDeque<Vec<Update<T, H>>>,
}

/// Sends the oldest messages, until those have so many updates.
fn send_some<T, H>(unsent: &mut VecDeque<Unsent<T, H>>, mut room: usize, mut send: impl FnMut(&mut Vec<Update<T, H>>)) {
    while room > 0
        && let Some(mut message) = unsent.front_mut().and_then(|oldest| oldest.messages.pop_front())
    {
        room = room.saturating_sub(message.len());
        send(&mut message);
        unsent.pop_front_if(|oldest| oldest.messages.is_empty());
    }
}

/// The rows that a stage makes of these.
pub fn staged<'s, T: Timed, H: Half>(
    rows: Rows<'s, T, H>,
    name: &str,
    (mut gauge, context): (Gauge, &SharedContext),
    mut stage: impl Stage<T, H>,
) -> Rows<'s, T, H> {
    let (scope, context) = (rows.scope(), context.clone());
    let stream = rows.inner.unary_frontier(Pipeline, name, |_, operator| {
        let (operator, activator) = (operator.global_id, scope.activator_for(operator.address));
        let mut outcome = Outcome { updates: Messages::default(), work: 0, waiting: BTreeMap::new() };
        let (mut capabilities, mut unsent) = (CapabilitySet::new(), VecDeque::new());
        move |(input, frontier), output| {
            let limit = WAITING_UPDATES.min((gauge.memory() / BYTES_PER_WAITING_UPDATE) as usize);
            input.for_each(|stamp, updates| {
                stamp.retain_stamp(0).iter().for_each(|capability| capabilities.insert(capability.clone()));
                for run in updates.chunk_by(|(_, a, _), (_, b, _)| a == b) {
                    let waiting: &mut Waiting<H> = outcome.at(run[0].1.clone());
                    waiting.updates.extend(run.iter().map(|(row, _, diff)| (row.clone(), *diff)));
                    if waiting.updates.len() > limit.max(2 * waiting.added_up) {
                        waiting.add_up();
                        stage.absorb(&run[0].1, &mut waiting.updates);
                        waiting.added_up = waiting.updates.len();
                    }
                }
                updates.clear();
            });
            // The order of the map extends that of the times, and a revisit is later in both.
            let (mut needed, mut applied) = (Antichain::new(), Antichain::new());
            let mut next = outcome.waiting.keys().next().cloned();
            while let Some(time) = next {
                if frontier.less_equal(&time) {
                    needed.insert(time.clone());
                } else if let Some(mut waiting) = outcome.waiting.remove(&time) {
                    waiting.add_up();
                    applied.insert(time.clone());
                    stage.apply(time.clone(), &waiting.updates, &mut outcome);
                    gauge.spend(time.transaction(), std::mem::take(&mut outcome.work));
                }
                next = outcome.waiting.range((Excluded(time), Unbounded)).next().map(|(time, _)| time.clone());
            }
            let messages = VecDeque::from(outcome.updates.take());
            unsent.extend((!messages.is_empty()).then_some(Unsent { times: applied, messages }));
            if !unsent.is_empty() && !context.borrow().is_paused(operator) {
                let send = |message: &mut _| output.session(&capabilities).give_container(message);
                send_some(&mut unsent, context.borrow().meter.rows_per_turn(), send);
            }
            if !unsent.is_empty() {
                needed.extend(unsent.iter().flat_map(|it| it.times.iter().cloned()));
                activator.activate();
            }
            if !capabilities.iter().map(|capability| capability.time()).eq(needed.iter()) {
                capabilities.downgrade(needed);
            }
            stage.settle(&frontier.frontier());
            let waiting = outcome.waiting.values().map(|waiting| waiting.updates.len()).sum();
            gauge.set_with_waiting(stage.size(), (waiting, size_of::<(Tuple<H>, Diff)>()));
        }
    });
    stream.as_collection()
}
