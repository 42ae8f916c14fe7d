//! Spares a join the pairs that its next tests would drop, where no index can: the values that are tested are computed.
//!
//! In `page(t, d), address(t, vm), vm = json_text(json_each(d, ""), "/id")`, and in `block(a, n), ip(i), a <= i, i < a + n`, one step finds
//! the same rows or members for many bindings. So the join runs the steps that depend on those alone once, and sorts them by what
//! is tested. For each binding it runs the steps that depend on that alone, and looks up the rows that may fit. It is a hash or
//! a band join, whose table lasts for one join.
//!
//! A *sieve* only drops pairs. The others go through all the steps, and so does any pair in which either side has met a malformed value.
//! So it changes neither what is derived nor what is counted as malformed.
//!
//! Nor does it run a step that the join would not have come to. A binding goes only as far as some row has come, and the rows pass a *gate*
//! only once some binding has come to that. Behind a test of both sides, where neither can tell, it runs only cheap steps.

use std::sync::Arc;

use cutwater_plan::value::Steps;
use cutwater_rows::Value;
use cutwater_store::{buffer::Buffer, table::words::word_at};
use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;

use super::{
    Base, Join, Remaining, Task,
    expressions::{load, value},
    memo::hash,
    spans::{Ends, Spans, ends},
};
use crate::{
    budget::{Limit, Metered, SEEK_WORK},
    eval::code::{ORIGIN, Op, Operand, Register, Sieve, Terms},
};

/// So many rows or members are simply gone through.
const FEW_ROWS: usize = 16;
/// So are any, by the first such step of a join from so many changed rows.
const FEW_SEEDS: usize = 2;
/// About what a key takes.
const KEY_BYTES: usize = 192;

/// The place of a step, how many steps its rows have run, and the words of its sieve's key.
type Key = SmallVec<[u32; 8]>;

/// What the sieves of the present join have learned.
#[derive(Default)]
pub(crate) struct Sieves {
    /// `None` where there was no room.
    sorted: HashMap<Key, Option<Arc<Sorted>>>,
    /// The fingerprints of the keys that a sieve has met, if none of its steps depends on the binding. It sorts their rows the second time.
    met: HashSet<u64>,
    pub(super) bytes: usize,
    /// Whether one side's steps are being run alone, and which.
    pub(super) part: Option<Part>,
    /// If so, the place of the sieve's step.
    at: usize,
}

/// The steps of a binding, or so many of the rows' steps: in batches, or a row at a time.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Part {
    Binding,
    Rows(u8),
    Row(u8),
}

/// The rows or members that a step finds for one key.
#[derive(Default)]
struct Sorted {
    /// How many steps they have run: up to a gate, or all. Only then are there spans.
    depth: u8,
    spans: Spans,
    malformed: Vec<u32>,
    /// The furthest step to which any of the others has come.
    reached: Option<u8>,
}

/// A step with a sieve that is under way.
pub(super) struct Sifting {
    /// The bindings that it is for, from `next` on.
    bindings: Buffer,
    next: usize,
    /// The rows or members that are left of the binding before.
    found: Vec<u32>,
}

impl<'a> Join<'a, '_> {
    /// Runs a part of a join, and charges it by its [`Tally`](crate::budget::Tally) if it has sieves.
    #[inline(always)]
    pub(super) fn tallied<T>(&mut self, task: Task, run: impl FnOnce(&mut Self) -> T) -> T {
        let has_sieves = !self.code.sieves_in(task.ops.range()).is_empty();
        if has_sieves {
            self.meter.begin_tally(self.scratch.tally);
        }
        let done = run(self);
        if has_sieves {
            self.scratch.tally = self.meter.end_tally();
        }
        done
    }

    /// Leaves these bindings to the sieve of the step at this place, if it has one, and that is worth it. Returns whether it did.
    #[inline]
    pub(super) fn leave_to_sieve(&mut self, at: usize, bindings: impl Iterator<Item = (u32, usize)> + Clone) -> bool {
        let is_worth = |sieve: &Sieve| sieve.is_repeated || self.scratch.seeds > FEW_SEEDS;
        let sifts = self.scratch.sieves.part.is_none()
            && self.code.sieves_in(at..at + 1).first().is_some_and(is_worth)
            && bindings.clone().any(|(_, rows)| rows > FEW_ROWS);
        if sifts {
            let bindings = bindings.map(|(binding, _)| binding).collect();
            self.leave(at, Remaining::Sifted(Sifting { bindings, next: 0, found: Vec::new() }));
        }
        sifts
    }

    /// Goes on with the next batch of the pairs that pass.
    pub(super) fn sift(&mut self, at: usize, Sifting { bindings, mut next, mut found }: Sifting) -> Metered<bool> {
        let (sieve, sizes) = (&self.code.sieves_in(at..at + 1)[0], self.sizes(at));
        let (most, [mut rows, mut parents, mut unsifted]) = (self.batch_rows(), [(); 3].map(|()| Buffer::new()));
        while rows.len() < most && (!found.is_empty() || next < bindings.len()) {
            if found.is_empty() {
                let binding = bindings[next];
                let are_many = word_at(&sizes, binding as usize) as usize > FEW_ROWS;
                match are_many.then(|| self.candidates(sieve, binding)).transpose()?.flatten() {
                    Some(candidates) => found = candidates,
                    None => unsifted.push(binding),
                }
                next += 1;
            }
            let first = found.len().saturating_sub(most - rows.len());
            rows.extend(found.drain(first..));
            parents.resize(rows.len(), bindings[next - 1]);
        }
        if !found.is_empty() || next < bindings.len() {
            self.leave(at, Remaining::Sifted(Sifting { bindings, next, found }));
        }
        if !unsifted.is_empty() {
            let rest = self.all_of(at, |binding| unsifted.binary_search(&(binding as u32)).is_ok());
            self.leave(at, rest);
        }
        self.go_on_with(at, rows, parents)
    }

    /// A column of how many rows or members the step at this place finds.
    fn sizes(&mut self, at: usize) -> Buffer {
        match self.code.ops[at] {
            Op::Enumerate { bounds, .. } => self.steps(bounds).iter().map(|it| it.remaining() as u32).collect(),
            _ => self.open(at).sizes,
        }
    }

    /// All of those, for some bindings.
    fn all_of(&mut self, at: usize, is_wanted: impl Fn(usize) -> bool) -> Remaining {
        let Op::Enumerate { bounds, .. } = self.code.ops[at] else {
            return Remaining::Rows(self.open(at).of(self.scratch.frame.bindings(), is_wanted).without_sieve());
        };
        let wanted = |(binding, steps)| if is_wanted(binding) { steps } else { Steps::new(0, 0, None) };
        Remaining::Numbers { steps: self.steps(bounds).into_iter().enumerate().map(wanted).collect(), next: 0 }
    }

    /// Goes on with some of them, each with its binding.
    fn go_on_with(&mut self, at: usize, rows: Buffer, parents: Buffer) -> Metered<bool> {
        match self.code.ops[at] {
            Op::Scan { search, pattern, .. } => self.extend(search, pattern, rows, parents),
            Op::Enumerate { result, .. } => {
                Ok(self.go_on_with_numbers(result, &Buffer::from_iter(rows.iter().map(|&it| it.into())), parents))
            }
            _ => unreachable!("a step with a sieve"),
        }
    }

    /// Those that a binding has to go through, unless that is all.
    fn candidates(&mut self, sieve: &Sieve, binding: u32) -> Metered<Option<Vec<u32>>> {
        let before = self.meter.work + self.scratch.shared_work;
        self.meter.set_sifting(true);
        self.scratch.sieves.at = sieve.at as usize;
        let found = self.alone(binding, Part::Binding, |join| join.look_up_rows(sieve));
        self.meter.set_sifting(false);
        self.scratch.shared_work = before - self.meter.work;
        found
    }

    /// The registers of the side that is left out, while a sieve runs the other.
    pub(crate) fn unbound(&self) -> &'a [Register] {
        let Sieves { part: Some(part), at, .. } = self.scratch.sieves else { return &[] };
        &self.code.sieves_in(at..at + 1)[0].unbound[usize::from(part == Part::Binding)]
    }

    /// Runs a part of a sieve for one of the bindings.
    fn alone<T>(&mut self, binding: u32, part: Part, run: impl FnOnce(&mut Self) -> T) -> T {
        let Base(_, mark, made) = self.base();
        let outer = self.scratch.sieves.part.replace(part);
        self.scratch.frame.descend(Buffer::of(binding), 1);
        let done = run(self);
        self.scratch.sieves.part = outer;
        self.undo(mark, made);
        done
    }

    /// The rows for the key of the only binding, after so many steps, if they are to be sorted.
    fn sorted(&mut self, sieve: &Sieve, depth: u8) -> Metered<Option<Arc<Sorted>>> {
        let mut key = Key::from_iter([sieve.at, depth.into()]);
        for &register in sieve.key.iter().chain(&sieve.texts) {
            key.push(self.scratch.frame.read(&[register])[0][0]);
        }
        if let Some(sorted) = self.scratch.sieves.sorted.get(&key) {
            return Ok(sorted.clone());
        }
        if self.free_room() == 0 {
            self.scratch.memo.is_full = true;
            return Ok(None);
        }
        self.scratch.sieves.bytes += KEY_BYTES;
        let (words, texts) = key.split_at(2 + sieve.key.len());
        if sieve.front == sieve.length {
            let texts = texts.iter().map(|&word| self.scratch.memo.fingerprint(word, &self.context.symbols));
            if self.scratch.sieves.met.insert(hash((words, Vec::from_iter(texts)))) {
                return Ok(None);
            }
        }
        texts.iter().for_each(|&word| self.scratch.memo.pin(word));
        let sorted = self.alone(0, Part::Rows(depth), |join| join.sort(sieve, depth))?.map(Arc::new);
        self.scratch.memo.is_full |= sorted.is_none();
        self.scratch.sieves.bytes += sorted.as_ref().map_or(0, |it| it.spans.bytes() + size_of_val(&*it.malformed));
        self.scratch.sieves.sorted.insert(key, sorted.clone());
        Ok(sorted)
    }

    /// Runs the steps of the rows' side, and sorts the rows by their ends. `None` if there is no room for that.
    fn sort(&mut self, sieve: &Sieve, depth: u8) -> Metered<Option<Sorted>> {
        let (at, room, most) = (sieve.at as usize, self.free_room(), self.batch_rows());
        let mut sorted = Sorted { depth, ..Sorted::default() };
        let mut rest = self.all_of(at, |_| true);
        while sorted.spans.bytes() <= room {
            let rows = match &mut rest {
                Remaining::Rows(scan) if !scan.is_done() => self.next_rows(at, scan).0,
                Remaining::Numbers { steps, .. } if steps[0].remaining() > 0 => {
                    steps[0].by_ref().take(most).map(|number| number as u32).collect()
                }
                _ => return Ok(Some(Sorted { spans: sorted.spans.sorted(), ..sorted })),
            };
            // Only a count says that a value is malformed. So such a batch is run again a row at a time, and only that is charged.
            let work = self.meter.work;
            if !self.add_rows(sieve, &rows, &mut sorted, room)? {
                self.meter.work = work;
                for &row in rows.iter() {
                    if !self.alone(0, Part::Row(depth), |join| join.add_rows(sieve, &[row], &mut sorted, room))? {
                        sorted.malformed.push(row);
                    }
                }
            }
        }
        Ok(None)
    }

    /// Adds the spans of some rows, unless any meets a malformed value. Returns whether it did.
    fn add_rows(&mut self, sieve: &Sieve, rows: &[u32], sorted: &mut Sorted, room: usize) -> Metered<bool> {
        let (spans, places) = (&mut sorted.spans, || Buffer::from_iter(0..rows.len() as u32));
        let (length, depth, mut reached) = (spans.len(), sorted.depth, sorted.reached);
        let start = |join: &mut Self| {
            join.scratch.frame.descend(Buffer::of(0), rows.len());
            join.scratch.frame.bind(ORIGIN, places());
            join.go_on_with(sieve.at as usize, rows.iter().copied().collect(), places())
        };
        let mut show = |place, ends| {
            if spans.bytes() <= room {
                spans.push(ends, rows[place as usize]);
            }
            1
        };
        let is_sound = self.trace(sieve, true, start, |join, place| {
            reached = reached.max(Some(place));
            if place == sieve.length {
                join.show_ends(sieve, true, &mut show)?;
            }
            Ok(place < depth)
        })?;
        if is_sound {
            sorted.reached = reached
        } else {
            spans.truncate(length)
        }
        Ok(is_sound)
    }

    /// Runs the steps of the only binding's side, and gives the rows that may fit it. `None` if that is any, as for a malformed value.
    fn look_up_rows(&mut self, sieve: &Sieve) -> Metered<Option<Vec<u32>>> {
        let Some(mut sorted) = self.sorted(sieve, sieve.next_gate(0))? else { return Ok(None) };
        let (mut found, mut has_room) = (Vec::new(), true);
        let without_repeats = |found: &mut Vec<u32>| {
            found.sort_unstable();
            found.dedup();
        };
        let start = |join: &mut Self| {
            join.scratch.frame.bind_word(ORIGIN, 0);
            Ok(true)
        };
        let is_sound = self.trace(sieve, false, start, |join, place| {
            if sorted.reached < Some(place) {
                return Ok(false);
            } else if place == sieve.length {
                join.show_ends(sieve, false, &mut |_, ends| {
                    if found.len() > 2 * sorted.spans.len() {
                        without_repeats(&mut found);
                    }
                    let before = found.len();
                    sorted.spans.find(&ends, &mut found);
                    SEEK_WORK.min(sorted.spans.len()) + found.len() - before
                })?;
            } else if place == sorted.depth {
                match join.sorted(sieve, sieve.next_gate(place + 1))? {
                    Some(deeper) => sorted = deeper,
                    None => has_room = false,
                }
            }
            Ok(place < sorted.depth)
        })?;
        found.extend(&sorted.malformed);
        without_repeats(&mut found);
        Ok((is_sound && has_room).then_some(found))
    }

    /// Runs the steps of one side, for the bindings that `start` makes. Before each place, `arrive` says whether they go on. Returns whether
    /// they have met no malformed value. None is counted, and the frame is as it was.
    fn trace(
        &mut self,
        sieve: &Sieve,
        is_of_rows: bool,
        start: impl FnOnce(&mut Self) -> Metered<bool>,
        mut arrive: impl FnMut(&mut Self, u8) -> Metered<bool>,
    ) -> Metered<bool> {
        let (first, steps) = (sieve.at as usize + 1, if is_of_rows { sieve.row_steps } else { sieve.binding_steps });
        let (base, undefined) = (self.base(), self.context.undefined);
        let next = start(self)?.then_some(first);
        let done = self.search(next, base, |join, step| {
            let place = (step - first) as u8;
            if !arrive(join, place)? {
                return Ok(None);
            }
            let mut addends = sieve.addends[usize::from(!is_of_rows)].iter().filter(|it| it.0 == place);
            let is_uncertain = (steps & sieve.uncertain) >> place & 1 == 1;
            // These are taken as malformed, and so left to the pairs.
            if addends.any(|&(_, term)| join.is_huge(term)) || is_uncertain && join.reads_long_text(step) {
                join.context.undefined += 1;
                return Ok(None);
            }
            if steps >> place & 1 == 1 { join.execute(step) } else { Ok(Some(step + 1)) }
        });
        let is_malformed = std::mem::replace(&mut self.context.undefined, undefined) > undefined;
        match done {
            // The other side might have spared a query this symbol.
            Err(Limit::Symbol) => {
                self.scratch.choice_points.truncate(base.0);
                self.undo(base.1, base.2);
                Ok(false)
            }
            _ => done.map(|()| !is_malformed),
        }
    }

    /// Whether a sum may overflow with this term.
    fn is_huge(&mut self, term: Register) -> bool {
        let [numbers] = self.scratch.frame.read_numbers([term]);
        (0..numbers.len()).any(|at| numbers.get(at).unsigned_abs() > i64::MAX as u64 / Sieve::MOST_ADDENDS as u64)
    }

    /// Shows the ends of each result of one side, with its [`ORIGIN`], and is told the work of that.
    fn show_ends(&mut self, sieve: &Sieve, is_of_rows: bool, show: &mut dyn FnMut(u32, Ends) -> usize) -> Metered {
        let (symbols, frame) = (self.lent_symbols().unwrap_or(&self.context.symbols), &mut self.scratch.frame);
        let tie = sieve.tie.as_ref().map(|tie| (tie.order, if is_of_rows { &tie.row } else { &tie.binding }));
        let terms = tie.iter().flat_map(|(_, ends)| ends.iter().flatten()).map(|(_, operand)| operand);
        terms.for_each(|&operand| load(frame, operand, symbols));
        frame.load(ORIGIN);
        for binding in 0..frame.bindings() {
            let number = |operand: Operand| frame.numbers(operand.register).get(binding);
            let sum = |terms: &Terms| match terms[..] {
                [(1, operand)] => value(frame, operand, binding, symbols),
                _ => {
                    let sum = terms
                        .iter()
                        .map(|&(sign, operand)| i128::from(sign) * i128::from(number(operand)))
                        .sum::<i128>();
                    Value::Number(sum.clamp(i64::MIN.into(), i64::MAX.into()) as i64)
                }
            };
            if let Some(ends) =
                tie.map_or(Some(Ends::default()), |(order, terms)| ends(order, terms.each_ref().map(sum)))
            {
                self.meter.spend(show(word_at(frame.column(ORIGIN), binding), ends))?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
