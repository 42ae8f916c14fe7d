//! The join of two indexes, which can yield between any two pairs of rows.
//!
//! Each new batch of one side is matched with the batches that the operator has taken of the other, so every two updates meet
//! once. Differential dataflow's own join does the same, but makes all the pairs of a key in one go, however many they are.

use std::{cmp::Ordering, collections::VecDeque};

use differential_dataflow::{
    AsCollection,
    consolidation::consolidate,
    operators::arrange::Arranged,
    trace::{
        BatchCursor, Cursor, Navigable, TraceReader,
        cursor::{CursorList, cursor_list},
    },
};
use timely::{
    PartialOrder,
    dataflow::{channels::pact::Pipeline, operators::Operator},
    progress::{Antichain, frontier::AntichainRef},
};

use super::{
    logic::{Logic, SharedContext},
    meter::Gauge,
    rule::Rule,
    tuple::{Diff, Half, Layout, Rows, Time, Timed},
};

const LEFT: usize = 0;
const RIGHT: usize = 1;
/// If both sides have so many updates of a key, they are paired in the order of time, so that those which cancel meet no later one.
const LONG_HISTORY: usize = 10;

/// What the logic makes of each two rows with one key.
pub fn join<'s, T: Timed, H: Half, Left, Right>(
    (left, left_layout): (Arranged<'s, Left>, Layout),
    right: Arranged<'s, Right>,
    logic: &Logic,
    context: &SharedContext,
    gauge: Gauge,
) -> Rows<'s, T, H>
where
    Left: TraceReader<Time = T, Batch: Navigable> + 'static,
    Right: TraceReader<Time = T, Batch: Navigable> + 'static,
    for<'a> BatchCursor<Left>: Cursor<Key<'a> = &'a H, Val<'a> = &'a H, Time = T, Diff = Diff>,
    for<'a> BatchCursor<Right>: Cursor<Key<'a> = &'a H, Val<'a> = &'a H, Time = T, Diff = Diff>,
{
    let (scope, mut lefts, mut rights) = (left.stream.scope(), Side::new(left.trace), Side::new(right.trace));
    let stream = left.stream.binary_frontier(right.stream, Pipeline, Pipeline, "Join", |_, operator| {
        // Its sides have been added up, and in a load no round takes a row from them.
        let operator = (operator.global_id, scope.activator_for(operator.address));
        let mut rule = Rule::new((logic, true), context, gauge, operator);
        let (mut tasks, mut pairs) = (VecDeque::new(), Pairs::new(left_layout));
        move |(left, left_frontier), (right, right_frontier), output| {
            left.for_each(|stamp, spans| {
                for span in spans.drain(..) {
                    lefts.take(span.lower(), span.upper());
                    let Some(batch) = span.inner else { continue };
                    tasks.push_back(Task::new(vec![batch], rights.taken(), rule.retain(stamp.retain_stamp(0))));
                }
            });
            right.for_each(|stamp, spans| {
                for span in spans.drain(..) {
                    rights.take(span.lower(), span.upper());
                    let Some(batch) = span.inner else { continue };
                    tasks.push_back(Task::new(lefts.taken(), vec![batch], rule.retain(stamp.retain_stamp(0))));
                }
            });
            rule.overrun().into_iter().for_each(|overrun| pairs.drop_from(overrun));
            rule.refuel();
            let is_paused = rule.is_paused();
            while !is_paused
                && rule.has_fuel()
                && !rule.is_full()
                && let Some(task) = tasks.front_mut()
            {
                if pairs.are_done(&mut rule) && !task.advance(&mut pairs, &mut rule) {
                    tasks.pop_front();
                    pairs.shrink();
                }
            }
            let frontiers = [left_frontier.frontier(), right_frontier.frontier()];
            let backlog = tasks.iter().flat_map(|task| &task.times);
            rule.end_turn(backlog, frontiers.iter().flat_map(|it| it.iter()), |stamp, results| {
                output.session(stamp).give_container(results)
            });
            lefts.compact(frontiers[RIGHT]);
            rights.compact(frontiers[LEFT]);
        }
    });
    stream.as_collection()
}

/// The index of one side.
struct Side<Trace: TraceReader> {
    /// `None` once the other side has ended.
    trace: Option<Trace>,
    /// The operator has taken its batches before this.
    upper: Antichain<Trace::Time>,
}

impl<T: Timed, Trace: TraceReader<Time = T>> Side<Trace> {
    fn new(trace: Trace) -> Self {
        Side { trace: Some(trace), upper: Antichain::from_elem(T::minimum()) }
    }

    /// An empty batch may have been passed over already.
    fn take(&mut self, lower: &Antichain<T>, upper: &Antichain<T>) {
        if PartialOrder::less_equal(&self.upper, lower) {
            self.upper.clone_from(upper);
        }
    }

    fn taken(&mut self) -> Vec<Trace::Batch> {
        let trace = self.trace.as_mut().expect("no batch comes after its side has ended");
        trace.batches_through(self.upper.borrow()).expect("a bound between batches is kept until it is passed")
    }

    /// Lets the index forget what no batch of the other side can tell apart.
    fn compact(&mut self, other_frontier: AntichainRef<T>) {
        self.trace.take_if(|_| other_frontier.is_empty());
        let Some(trace) = &mut self.trace else { return };
        trace.advance_upper(&mut self.upper);
        trace.set_logical_compaction(other_frontier);
        trace.set_physical_compaction(self.upper.borrow());
    }
}

/// A new batch of one side, and the earlier ones of the other.
struct Task<T, Left: Navigable, Right: Navigable> {
    left: (CursorList<Left::Cursor>, Vec<Left>),
    right: (CursorList<Right::Cursor>, Vec<Right>),
    /// Each result is at or after one of these, and so after their meet.
    times: Vec<T>,
    meet: T,
}

impl<T: Timed, Left: Navigable, Right: Navigable> Task<T, Left, Right> {
    fn new(left: Vec<Left>, right: Vec<Right>, times: Vec<T>) -> Self {
        let meet = times.iter().cloned().reduce(|a, b| a.meet(&b)).expect("a batch with updates has a time");
        Task { left: cursor_list(left), right: cursor_list(right), times, meet }
    }

    /// Goes on by a key, and loads it if both sides have it. Returns whether there was one.
    fn advance<H: Half>(&mut self, pairs: &mut Pairs<T, H>, rule: &mut Rule<T, H>) -> bool
    where
        for<'a> Left::Cursor: Cursor<Key<'a> = &'a H, Val<'a> = &'a H, Time = T, Diff = Diff>,
        for<'a> Right::Cursor: Cursor<Key<'a> = &'a H, Val<'a> = &'a H, Time = T, Diff = Diff>,
    {
        let Task { left: (left, lefts), right: (right, rights), meet, .. } = self;
        let Some((left_key, right_key)) = left.get_key(lefts).zip(right.get_key(rights)) else { return false };
        let mut work = 1;
        match left_key.cmp(right_key) {
            Ordering::Less => left.seek_key(lefts, right_key),
            Ordering::Greater => right.seek_key(rights, left_key),
            Ordering::Equal => {
                work += pairs.load(LEFT, left, lefts, meet) + pairs.load(RIGHT, right, rights, meet);
                rule.overrun().into_iter().for_each(|overrun| pairs.drop_from(overrun));
                pairs.begin(left_key);
            }
        }
        rule.spend(meet, work);
        true
    }
}

/// An update of a row, without its key.
type ValueUpdate<T, H> = ((H, T), Diff);

/// The updates of one key. Each in turn is paired with those of the other side that have had theirs.
struct Pairs<T, H> {
    key: Option<H>,
    /// The register at which the value of each side begins.
    registers: [usize; 2],
    /// Those whose turn is to come, from the last to the next: with their side.
    ahead: Vec<(ValueUpdate<T, H>, usize)>,
    /// In a long history, for each of those the meet of its time and all later ones.
    meets: Vec<T>,
    /// By side: those that have had their turn, and the meet by which they were last added up.
    behind: [Vec<ValueUpdate<T, H>>; 2],
    added_up: [Option<T>; 2],
    /// How many of those the next has been paired with.
    paired: usize,
    history: Vec<(T, Diff)>,
}

impl<T: Timed, H: Half> Pairs<T, H> {
    /// How many updates there stays room for between tasks.
    const ROOM: usize = 256;

    fn new(left: Layout) -> Self {
        let (ahead, meets, behind, added_up, history) = Default::default();
        let registers = [left.split::<H>(), left.columns];
        Pairs { key: None, registers, ahead, meets, behind, added_up, paired: 0, history }
    }

    /// Takes the updates of a cursor's key, added up as they look from `meet` on, and steps over it. Returns how many it read.
    fn load<C>(&mut self, side: usize, cursor: &mut C, storage: &C::Storage, meet: &T) -> u64
    where
        for<'a> C: Cursor<Val<'a> = &'a H, Time = T, Diff = Diff>,
    {
        let (updates, history, mut read) = (&mut self.behind[side], &mut self.history, 0);
        updates.clear();
        while let Some(value) = cursor.get_val(storage) {
            cursor.map_times(storage, |time, diff| history.push((C::owned_time(time).join(meet), C::owned_diff(diff))));
            read += history.len() as u64;
            consolidate(history);
            updates.extend(history.drain(..).map(|(time, diff)| ((value.clone(), time), diff)));
            cursor.step_val(storage);
        }
        cursor.step_key(storage);
        read
    }

    fn begin(&mut self, key: &H) {
        (self.key, self.added_up) = (Some(key.clone()), [None, None]);
        let fewer = if self.behind[LEFT].len() <= self.behind[RIGHT].len() { LEFT } else { RIGHT };
        let is_long = self.behind[fewer].len() >= LONG_HISTORY;
        for side in [LEFT, RIGHT].into_iter().filter(|&side| is_long || side == fewer) {
            self.ahead.extend(self.behind[side].drain(..).map(|update| (update, side)));
        }
        if is_long {
            self.ahead.sort_by(|(((_, a), _), _), (((_, b), _), _)| b.cmp(a));
            for (((_, time), _), _) in &self.ahead {
                self.meets.push(self.meets.last().map_or(time.clone(), |later| later.meet(time)));
            }
        }
    }

    /// Gives the rule pairs while it has fuel. Returns whether it has had all.
    fn are_done(&mut self, rule: &mut Rule<T, H>) -> bool {
        while let Some((((value, time), diff), side)) = self.ahead.last() {
            let (key, side, others) = (self.key.as_ref().expect("it has begun"), *side, &mut self.behind[1 - *side]);
            if let Some(meet) = self.meets.last().filter(|&meet| self.added_up[1 - side].as_ref() != Some(meet)) {
                others.iter_mut().for_each(|((_, time), _)| time.join_assign(meet));
                consolidate(others);
                self.added_up[1 - side] = Some(meet.clone());
            }
            for ((other, then), count) in &others[self.paired..] {
                if !rule.has_fuel() {
                    return false;
                }
                let (left, right) = if side == LEFT { (value, other) } else { (other, value) };
                rule.load(0, key);
                rule.load(self.registers[LEFT], left);
                rule.load(self.registers[RIGHT], right);
                rule.apply(time.join(then), diff * count);
                self.paired += 1;
            }
            self.behind[side].extend(self.ahead.pop().map(|(update, _)| update));
            self.meets.pop();
            self.paired = 0;
        }
        true
    }

    /// Leaves out the updates of a transaction and of all later ones.
    fn drop_from(&mut self, transaction: Time) {
        let is_kept = |((_, time), _): &ValueUpdate<T, H>| time.transaction() < transaction;
        if let Some((next, side)) = self.ahead.last() {
            let paired = self.behind[1 - side][..self.paired].iter().filter(|update| is_kept(update)).count();
            self.paired = if is_kept(next) { paired } else { 0 };
        }
        let mut kept = self.ahead.iter().map(|(update, _)| is_kept(update));
        self.meets.retain(|_| kept.next() == Some(true));
        self.ahead.retain(|(update, _)| is_kept(update));
        self.behind.iter_mut().for_each(|updates| updates.retain(is_kept));
    }

    fn shrink(&mut self) {
        self.ahead.shrink_to(Self::ROOM);
        self.meets.shrink_to(Self::ROOM);
        for updates in &mut self.behind {
            updates.clear();
            updates.shrink_to(Self::ROOM);
        }
    }
}
