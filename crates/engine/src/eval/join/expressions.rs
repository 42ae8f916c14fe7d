//! The steps of a join that compute values: tests, functors, ranges, and the bounds of intervals.
//!
//! An expression without a value ends that rule instance. It is counted as undefined when a derivation would be gained,
//! and not again when it would be lost.

use cutwater_plan::{
    Functor, Test,
    value::{Fault, Steps},
};
use cutwater_rows::{Type, Value};
use cutwater_store::{
    buffer::Buffer,
    symbols::Symbols,
    table::words::{width, word_at},
};

use super::{ChoicePoint, Context, Join, Remaining, Scratch, frame::Frame, memo::Outcome};
use crate::{
    budget::{Limit, Metered, Size},
    cost,
    eval::code::{Bounds, Op, Operand, Register, Span},
};

/// The work of making a symbol.
const INTERN_WORK: usize = 4;
/// A batch ends early once its temporary symbols take so many bytes for each row that it could have.
const TEMPORARY_BYTES: usize = 8;

impl Join<'_, '_> {
    pub(super) fn endpoint(&mut self, added: Span, subtracted: Span, result: Register) -> bool {
        let frame = &mut self.scratch.frame;
        let mut sums = vec![0; frame.bindings()];
        for (terms, sign) in [(added, 1), (subtracted, -1)] {
            for &term in self.code.numbers(terms) {
                let [numbers] = frame.read_numbers([term]);
                (0..).zip(&mut sums).for_each(|(at, sum)| *sum += sign * i128::from(numbers.get(at)));
            }
        }
        frame.bind_numbers(
            result,
            &Buffer::from_iter(sums.iter().map(|&sum| sum.clamp(i64::MIN.into(), i64::MAX.into()) as i64)),
        );
        true
    }

    pub(super) fn compare(&mut self, a: Operand, b: Register, equal: bool) -> bool {
        if a.kind == Type::Number {
            return self.test_numbers([a.register, b], |a, b| (a == b) == equal);
        }
        let [a, b] = self.scratch.frame.read(&[a.register, b])[..] else { unreachable!("two columns") };
        let holds = Buffer::from_iter((0..a.len().max(b.len())).map(|at| (word_at(a, at) == word_at(b, at)) == equal));
        self.retain(&holds)
    }

    pub(super) fn test(&mut self, test: Test, a: Operand, b: Register) -> Metered<bool> {
        match (a.kind, test) {
            (Type::Number, Test::Less) => return Ok(self.test_numbers([a.register, b], |a, b| a < b)),
            (Type::Number, Test::LessOrEqual) => return Ok(self.test_numbers([a.register, b], |a, b| a <= b)),
            _ => {}
        }
        let lent = self.lent_symbols();
        let (Context { symbols, patterns, .. }, frame) = (&mut *self.context, &mut self.scratch.frame);
        let (symbols, operands) = (lent.unwrap_or(symbols), [a, Operand { register: b, ..a }]);
        operands.iter().for_each(|&operand| load(frame, operand, symbols));
        let (mut holds, mut undefined) = (Buffer::new(), 0);
        for at in 0..frame.bindings() {
            let [a, b] = operands.map(|operand| value(frame, operand, at, symbols));
            self.meter.spend(cost::of_test(test, a, b, patterns))?;
            let result = test.holds(a, b, patterns);
            undefined += usize::from(result.is_none());
            holds.push(result == Some(true));
        }
        self.note_undefined(undefined, holds.len());
        Ok(self.retain(&holds))
    }

    #[inline(always)]
    fn test_numbers(&mut self, operands: [Register; 2], holds: impl Fn(i64, i64) -> bool) -> bool {
        let [a, b] = self.scratch.frame.read_numbers(operands);
        if let (Some(a), Some(b)) = (a.only(), b.only()) {
            return holds(a, b);
        }
        let holds = Buffer::from_iter((0..a.len().max(b.len())).map(|at| holds(a.get(at), b.get(at))));
        self.retain(&holds)
    }

    pub(super) fn arithmetic(&mut self, functor: Functor, operands: [Register; 2], result: Register) -> bool {
        let [a, b] = self.scratch.frame.read_numbers(operands);
        if let Some(number) = a.only().zip(b.only()).and_then(|(a, b)| functor.apply_to_numbers(a, b)) {
            self.scratch.frame.bind_numbers(result, &[number]);
            return true;
        }
        let length = a.len().max(b.len());
        let (mut numbers, mut defined) = (Buffer::filled(0, length), Buffer::filled(true, length));
        for (at, (number, defined)) in numbers.iter_mut().zip(&mut *defined).enumerate() {
            match functor.apply_to_numbers(a.get(at), b.get(at)) {
                Some(value) => *number = value,
                None => *defined = false,
            }
        }
        self.assign(result, &numbers, &defined)
    }

    /// Applies the functor of the step at this place, for the bindings from `first` on. If it makes long symbols it stops early, as
    /// those are freed only once the rest of the join has run.
    pub(super) fn apply(&mut self, at: usize, first: usize) -> Metered<bool> {
        let Op::Apply { functor, arguments, result, guard } = self.code.ops[at] else { unreachable!("a functor") };
        let enough = self.context.symbols.bytes() + TEMPORARY_BYTES * self.batch_rows();
        let (shared, room) = (self.lent_symbols(), self.room());
        let (has_memo, part) = (self.code.ops[at].makes_symbol(), self.scratch.sieves.part);
        let (Scratch { frame, text, made, choice_points, memo, shared_work, .. }, own) =
            (&mut *self.scratch, &mut self.context.symbols);
        // What was loaded for the first bindings has stayed.
        arguments.iter().flatten().filter(|_| first == 0).for_each(|&it| load(frame, it, shared.unwrap_or(own)));
        guard.iter().filter(|_| first == 0).for_each(|guard| frame.load_number(guard.before));
        let (mut results, mut defined, mut next, made_before) = (Buffer::new(), Buffer::new(), first, made.len());
        let mut undefined = 0;
        while next < frame.bindings() && own.bytes() < enough {
            if guard.is_some_and(|guard| frame.numbers(guard.before).get(next) == 0) {
                results.push(0);
                defined.push(false);
                next += 1;
                continue;
            }
            let call = || (functor, arguments.map(|it| it.map(|it| (it.kind, word_or_number(frame, it, next)))), part);
            let known = (has_memo && !memo.results.is_empty()).then(|| memo.results.get(&call())).flatten();
            let outcome = if let Some(&outcome) = known {
                self.meter.spend(INTERN_WORK)?;
                outcome
            } else {
                let values =
                    arguments.map(|it| it.map_or(Value::Number(0), |it| value(frame, it, next, shared.unwrap_or(own))));
                let values = &values[..arguments.iter().flatten().count()];
                let value = functor.apply(values, text);
                let work = cost::of_functor(functor, values, value);
                self.meter.spend(INTERN_WORK + work)?;
                let outcome = match value {
                    None if functor == Functor::Cat && self.reader.is_some() => return Err(Limit::Symbol),
                    None if functor.fault(values) == Fault::Missing => Outcome::Missing,
                    None => Outcome::Malformed,
                    Some(Value::Number(number)) => Outcome::Value(number),
                    Some(Value::Symbol(text)) => {
                        // The text may be a part of a symbol, which interning could move.
                        let (text, before) = (text.to_vec(), own.bytes());
                        let word = own.intern_temporary(&text, made);
                        self.meter.grow(Size::of_bytes(own.bytes() - before))?;
                        Outcome::Value(word.into())
                    }
                };
                if has_memo && work >= cost::COSTLY_WORK {
                    *shared_work += work as i64;
                    memo.note(call(), outcome, own, room);
                }
                outcome
            };
            undefined += usize::from(matches!(outcome, Outcome::Malformed));
            results.push(if let Outcome::Value(value) = outcome { value } else { 0 });
            defined.push(matches!(outcome, Outcome::Value(_)));
            next += 1;
        }
        if next < frame.bindings() {
            let rest = Remaining::Symbols(next);
            choice_points.push(ChoicePoint { at, mark: frame.mark(), made: made_before, rest });
        }
        if results.len() < self.scratch.frame.bindings() {
            self.scratch.frame.descend((first as u32..next as u32).collect(), results.len());
        }
        self.note_undefined(undefined, results.len());
        self.scratch.frame.bind_numbers(result, &results);
        let Some(guard) = guard else { return Ok(self.retain(&defined)) };
        self.scratch.frame.bind_numbers(guard.after, &Buffer::from_iter(defined.iter().map(|&it| i64::from(it))));
        Ok(true)
    }

    /// Whether the step at this place would go through a long text for any binding.
    pub(super) fn reads_long_text(&mut self, at: usize) -> bool {
        let (functor, operands) = match self.code.ops[at] {
            Op::Apply { functor, arguments, .. } => (Some(functor), arguments),
            Op::Test { a, b, .. } => (None, [Some(a), Some(Operand { register: b, ..a }), None]),
            _ => return false,
        };
        let (symbols, frame) = (self.lent_symbols().unwrap_or(&self.context.symbols), &mut self.scratch.frame);
        operands.iter().flatten().for_each(|&operand| load(frame, operand, symbols));
        (0..frame.bindings()).any(|binding| {
            let values = operands.map(|it| it.map_or(Value::Number(0), |it| value(frame, it, binding, symbols)));
            functor.map_or(cost::of_texts(&values), |it| cost::of_functor(it, &values, None)) >= cost::COSTLY_WORK
        })
    }

    pub(super) fn select(&mut self, condition: Register, first: Operand, second: Register, result: Register) -> bool {
        let frame = &mut self.scratch.frame;
        for word in 0..width(first.kind) as u32 {
            let bindings = frame.bindings();
            let [condition, first, second] = frame.read(&[condition, first.register + word, second + word])[..] else {
                unreachable!("three columns")
            };
            let chosen = |at| word_at(if word_at(condition, at) == 0 { second } else { first }, at);
            let chosen = Buffer::from_iter((0..bindings).map(chosen));
            frame.bind(result + word, chosen);
        }
        true
    }

    /// The numbers of each binding's range.
    pub(super) fn steps(&mut self, Bounds { from, to, step, length }: Bounds) -> Vec<Steps> {
        let bindings = self.scratch.frame.bindings();
        let [from, to, steps] = self.scratch.frame.read_numbers([from, to, step.unwrap_or(to)]);
        (0..bindings)
            .map(|at| Steps::new(from.get(at), to.get(at), step.map(|_| steps.get(at))).of_length(length))
            .collect()
    }

    /// Goes on with the next batch of those, which begins among the numbers of the binding `next`.
    pub(super) fn enumerate(&mut self, at: usize, mut steps: Vec<Steps>, mut next: usize) -> bool {
        let Op::Enumerate { result, .. } = self.code.ops[at] else { unreachable!("a range") };
        let (most, mut numbers, mut parents) = (self.batch_rows(), Buffer::new(), Buffer::new());
        while next < steps.len() && numbers.len() < most {
            let room = most - numbers.len();
            numbers.extend(steps[next].by_ref().take(room));
            parents.resize(numbers.len(), next as u32);
            next += usize::from(steps[next].remaining() == 0);
        }
        if next < steps.len() {
            self.leave(at, Remaining::Numbers { steps, next });
        }
        self.go_on_with_numbers(result, &numbers, parents)
    }

    /// Goes on with each of some numbers, together with its parent binding.
    pub(super) fn go_on_with_numbers(&mut self, result: Register, numbers: &[i64], parents: Buffer) -> bool {
        if !numbers.is_empty() {
            self.scratch.frame.descend(parents, numbers.len());
            self.scratch.frame.bind_numbers(result, numbers);
        }
        !numbers.is_empty()
    }

    pub(super) fn is_in_range(&mut self, bounds: Bounds, number: Register) -> bool {
        let steps = self.steps(bounds);
        let [numbers] = self.scratch.frame.read_numbers([number]);
        let holds = Buffer::from_iter((0..).zip(steps).map(|(at, steps)| steps.contains(numbers.get(at))));
        self.retain(&holds)
    }

    /// Stores a number for each binding, or one for all. Drops and counts the bindings that have no value.
    fn assign(&mut self, result: Register, values: &[i64], defined: &[bool]) -> bool {
        self.note_undefined(defined.iter().filter(|&&defined| !defined).count(), defined.len());
        self.scratch.frame.bind_numbers(result, values);
        self.retain(defined)
    }

    /// So many of some values were missing: of one for each binding, or of one for all.
    #[inline]
    pub(super) fn note_undefined(&mut self, missing: usize, values: usize) {
        if missing > 0 && self.pass.change > 0 {
            self.context.undefined += (missing * self.scratch.frame.bindings() / values) as u64;
        }
    }

    fn retain(&mut self, holds: &[bool]) -> bool {
        holds.iter().fold(true, |all, holds| all & holds) || self.scratch.frame.retain(holds.len(), |at| holds[at])
    }
}

/// Loads an operand, and asks for the memory of its texts.
pub(super) fn load(frame: &mut Frame, Operand { register, kind }: Operand, symbols: &Symbols) {
    if kind == Type::Number {
        return frame.load_number(register);
    }
    frame.load(register);
    symbols.prefetch(frame.column(register));
}

fn word_or_number(frame: &Frame, Operand { register, kind }: Operand, binding: usize) -> i64 {
    match kind {
        Type::Symbol => word_at(frame.column(register), binding).into(),
        Type::Number => frame.numbers(register).get(binding),
    }
}

#[inline]
pub(super) fn value<'s>(
    frame: &Frame,
    Operand { register, kind }: Operand,
    binding: usize,
    symbols: &'s Symbols,
) -> Value<'s> {
    match kind {
        Type::Symbol => Value::Symbol(symbols.text(word_at(frame.column(register), binding))),
        Type::Number => Value::Number(frame.numbers(register).get(binding)),
    }
}
