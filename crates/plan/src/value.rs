//! What functors, tests and ranges mean.
//!
//! Every evaluator calls these, so that all of them agree. `None` is "no value": the rule instance derives nothing.
//!
//! Nothing here panics or wraps on any well-typed arguments, and the time taken is linear in their size.

mod builtin;
mod fault;

use std::{collections::BTreeMap, fmt::Write as _, hash::BuildHasher, io::Write as _};

use cutwater_rows::{Partition, Type, Value};
use regex_automata::{
    Input,
    meta::{Cache, Regex},
};
use regex_syntax::hir::{Class, Hir, HirKind, Look};

pub use self::{
    builtin::{Builtin, Members},
    fault::Fault,
};
use crate::{
    cidr::Block,
    plan::{Arithmetic, Extreme, Functor, Length, Partial, Test},
};

/// A longer result of `cat` has no value. Without a limit, forty steps of doubling in one rule would fill any memory.
pub const MAX_CAT_BYTES: usize = 1 << 20;
/// A longer pattern is a bad one.
const MAX_PATTERN_BYTES: usize = 1024;
/// A pattern with groups and repetitions nested deeper is a bad one.
const MAX_PATTERN_DEPTH: u32 = 32;
/// A pattern that compiles to more is a bad one. It also bounds the states that matching remembers.
const MAX_AUTOMATON_BYTES: usize = 64 << 10;
/// Trying a byte against this many ranges of a class takes as long as following a state.
const RANGES_PER_STATE: usize = 8;
/// At this size, a cache of compiled patterns starts again.
const MAX_CACHED_BYTES: usize = 8 << 20;
/// About what a compiled pattern takes beyond its automata.
const PATTERN_BYTES: usize = 4 << 10;

impl Functor {
    /// The type of the result, given that of the first argument.
    pub fn result(self, first: Type) -> Type {
        match self {
            Functor::Min | Functor::Max | Functor::Coalesce | Functor::Raise { .. } => first,
            Functor::Builtin(builtin) => builtin.result(),
            Functor::Total(partial) => partial.functor().result(first),
            Functor::Cat | Functor::Substr | Functor::ToString => Type::Symbol,
            _ => Type::Number,
        }
    }

    /// The work of applying it, in bytes copied or hashed. A member of a parsed document costs only its own.
    #[inline]
    pub fn weight(self, arguments: &[Value<'_>], result: Option<Value<'_>>) -> usize {
        let length = |value: Option<&Value>| if let Some(Value::Symbol(text)) = value { text.len() } else { 0 };
        match self {
            Functor::Builtin(it) | Functor::Total(Partial::Builtin(it)) | Functor::FaultOf(Partial::Builtin(it)) => {
                it.weight([arguments.first(), arguments.get(1)].map(length), length(result.as_ref()))
            }
            _ => arguments.iter().map(Some).map(length).sum(),
        }
    }

    /// The value for well-typed arguments. A symbol that has to be made is made in `scratch`, which is overwritten.
    #[inline]
    pub fn apply<'a>(self, arguments: &[Value<'a>], scratch: &'a mut Vec<u8>) -> Option<Value<'a>> {
        use Value::{Number, Symbol};
        match (self, arguments) {
            (Functor::ToString, &[Number(number)]) => {
                scratch.clear();
                write!(scratch, "{number}").ok()?;
                Some(Symbol(scratch))
            }
            (Functor::Builtin(builtin), _) => builtin.apply(arguments, scratch).ok(),
            (Functor::Coalesce, _) => Some(arguments[0]),
            (Functor::Zero, _) => Some(Number(0)),
            (Functor::IfZero, &[Number(test), if_zero, otherwise]) => Some(if test == 0 { if_zero } else { otherwise }),
            (Functor::Raise { .. }, &[value, Number(fault)]) => (fault == 0).then_some(value),
            (Functor::Total(partial), _) => Some(partial.total(arguments, scratch)),
            (Functor::FaultOf(partial), _) => Some(Number(partial.fault_number(arguments))),
            (_, &[Number(a)]) => self.apply_to_numbers(a, 0).map(Number),
            (_, &[Number(a), Number(b)]) => self.apply_to_numbers(a, b).map(Number),
            (Functor::InRange, &[Number(number), Number(from), Number(to)]) => {
                Some(Number(Steps::new(from, to, None).contains(number).into()))
            }
            (Functor::OnStep, &[Number(number), Number(from), Number(step)]) => {
                Some(Number(steps_between(from, number, step).is_some().into()))
            }
            (Functor::Before, &[Number(number), Number(to), Number(step)]) => {
                Some(Number((number != to && (step == 0 || (step > 0) == (number < to))).into()))
            }
            (Functor::Min, &[a, b]) => Some(a.min(b)),
            (Functor::Max, &[a, b]) => Some(a.max(b)),
            (Functor::Cat, &[Symbol(a), Symbol(b)]) => (a.len() + b.len() <= MAX_CAT_BYTES).then(|| {
                scratch.clear();
                scratch.extend_from_slice(a);
                scratch.extend_from_slice(b);
                Symbol(scratch)
            }),
            (Functor::Strlen, &[Symbol(text)]) => Some(Number(text.len() as i64)),
            (Functor::Substr, &[Symbol(text), Number(start), Number(length)]) => slice(text, start, length).map(Symbol),
            (Functor::ToNumber, &[Symbol(text)]) => leading_number(text).ok().map(Number),
            (Functor::CidrKeyCount(side), &[Symbol(text)]) => {
                Some(Number(Block::parse(text).map_or(0, |block| block.key_count(side).into())))
            }
            (Functor::CidrKey(side), &[Symbol(text), Number(index)]) => {
                Some(Number(Block::parse(text)?.key(side, index as u32)))
            }
            (Functor::PrefixHash, &[Symbol(text), Number(length)]) => Some(Number(prefix_hash(text, length as usize))),
            (Functor::KeyHash, &[value, Number(key)]) => {
                Some(Number(Partition::mix(key as u64, value.partition_hash()) as i64))
            }
            (Functor::BytesAt, &[Symbol(text), Number(offset)]) => Some(Number(bytes_at(text, offset as usize))),
            _ => unreachable!("{self:?} of {arguments:?} is ill typed"),
        }
    }

    /// [`Functor::apply`] where the one or two arguments and the result are all numbers. A unary functor ignores `b`.
    ///
    /// Shifts work on bits, so they never overflow, and they take the distance modulo 64.
    #[inline]
    pub fn apply_to_numbers(self, a: i64, b: i64) -> Option<i64> {
        match self {
            Functor::Negate => a.checked_neg(),
            Functor::Add | Functor::Offset => a.checked_add(b),
            Functor::Subtract => a.checked_sub(b),
            Functor::Multiply => a.checked_mul(b),
            Functor::Divide => a.checked_div(b),
            Functor::Remainder => (b != 0).then(|| a.wrapping_rem(b)),
            Functor::Power => power(a, b),
            Functor::BitNot => Some(!a),
            Functor::BitAnd => Some(a & b),
            Functor::BitOr => Some(a | b),
            Functor::BitXor => Some(a ^ b),
            Functor::ShiftLeft => Some(a.wrapping_shl(b as u32)),
            Functor::ShiftRight => Some(a.wrapping_shr(b as u32)),
            Functor::ShiftRightUnsigned => Some((a as u64).wrapping_shr(b as u32) as i64),
            Functor::LogicalNot => Some((a == 0).into()),
            Functor::LogicalAnd => Some((a != 0 && b != 0).into()),
            Functor::LogicalOr => Some((a != 0 || b != 0).into()),
            Functor::LogicalXor => Some(((a != 0) != (b != 0)).into()),
            Functor::Min => Some(a.min(b)),
            Functor::Max => Some(a.max(b)),
            Functor::Saturating(operation, end) => saturating(operation, end, a.into(), b.into()),
            Functor::KeyHash => Some(Partition::mix(b as u64, Value::Number(a).partition_hash()) as i64),
            Functor::PartitionIndex => Some(Partition::index_of_hash(a as u64, b as u32).into()),
            Functor::Total(partial) => Some(partial.total_of_numbers(a, b)),
            Functor::FaultOf(partial @ Partial::Builtin(_)) => Some(partial.fault_number(&[Value::Number(a)])),
            Functor::FaultOf(partial) => Some(partial.fault_number(&[a, b].map(Value::Number))),
            Functor::FirstNonzero => Some(if a != 0 { a } else { b }),
            Functor::Coalesce => Some(a),
            Functor::Zero => Some(0),
            Functor::Raise { .. } => (b == 0).then_some(a),
            Functor::Cat
            | Functor::Builtin(_)
            | Functor::Strlen
            | Functor::Substr
            | Functor::ToNumber
            | Functor::ToString
            | Functor::CidrKeyCount(_)
            | Functor::CidrKey(_)
            | Functor::PrefixHash
            | Functor::BytesAt
            | Functor::IfZero
            | Functor::InRange
            | Functor::OnStep
            | Functor::Before => {
                unreachable!("{self:?} is not arithmetic")
            }
        }
    }
}

#[inline]
fn saturating(operation: Arithmetic, end: Extreme, a: i128, b: i128) -> Option<i64> {
    let exact = match operation {
        Arithmetic::Add => a + b,
        Arithmetic::Subtract => a - b,
        Arithmetic::Multiply => a * b,
    };
    match end {
        Extreme::Least => exact.max(i64::MIN.into()).try_into().ok(),
        Extreme::Greatest => exact.min(i64::MAX.into()).try_into().ok(),
    }
}

/// A hash of a text's first bytes. It has 32 bits, which a table stores in one word.
pub fn prefix_hash(text: &[u8], length: usize) -> i64 {
    (foldhash::fast::FixedState::default().hash_one(&text[..length.min(text.len())]) as u32).into()
}

/// The eight bytes at an offset of a text, as a number that sorts as they do.
pub fn bytes_at(text: &[u8], offset: usize) -> i64 {
    i64::from_be_bytes(std::array::from_fn(|at| text.get(offset + at).copied().unwrap_or(0))) ^ i64::MIN
}

/// A negative exponent divides, and division truncates.
fn power(base: i64, exponent: i64) -> Option<i64> {
    match base {
        0 => (exponent >= 0).then_some((exponent == 0).into()),
        1 | -1 => Some(if exponent % 2 == 0 { 1 } else { base }),
        _ if exponent < 0 => Some(0),
        _ => base.checked_pow(exponent.try_into().ok()?),
    }
}

/// As in Soufflé, a start outside the text gives the empty symbol, and a negative length gives all the rest.
fn slice(text: &[u8], start: i64, length: i64) -> Option<&[u8]> {
    let rest = usize::try_from(start).ok().and_then(|start| text.get(start..)).unwrap_or_default();
    let (taken, after) = rest.split_at(usize::try_from(length).map_or(rest.len(), |length| length.min(rest.len())));
    let starts_mid_character = |bytes: &[u8]| bytes.first().is_some_and(|byte| byte & 0xc0 == 0x80);
    (!starts_mid_character(rest) && !starts_mid_character(after)).then_some(taken)
}

/// As in Soufflé, `0x` and `0b` are understood, and white space before the number and anything after it are ignored.
fn leading_number(text: &[u8]) -> Result<i64, Fault> {
    let (sign, radix, text) = digits_of(text);
    let mut digits = text.iter().map_while(|&byte| char::from(byte).to_digit(radix)).peekable();
    digits.peek().ok_or(Fault::Undefined)?;
    digits
        .try_fold(0i64, |number, digit| number.checked_mul(radix.into())?.checked_add(sign * i64::from(digit)))
        .ok_or(Fault::Overflow)
}

/// The sign and the radix of such a number, and the text from its first digit on.
fn digits_of(text: &[u8]) -> (i64, u32, &[u8]) {
    let text = text.trim_ascii_start();
    let (sign, text) = match text {
        [b'-', rest @ ..] => (-1, rest),
        [b'+', rest @ ..] | rest => (1, rest),
    };
    let (radix, text) = match text {
        [b'0', b'x', rest @ ..] => (16, rest),
        [b'0', b'b', rest @ ..] => (2, rest),
        rest => (10, rest),
    };
    (sign, radix, text)
}

/// What follows the number at the start of a text, if it has one.
pub fn ignored_by_to_number(text: &[u8]) -> &[u8] {
    let (_, radix, text) = digits_of(text);
    let digits = text.iter().take_while(|&&byte| char::from(byte).is_digit(radix)).count();
    if digits == 0 { &[] } else { text[digits..].trim_ascii() }
}

impl Test {
    /// Whether its first value is a pattern.
    pub fn has_pattern(self) -> bool {
        matches!(self, Test::Matches | Test::NotMatches | Test::BadPattern)
    }

    /// Whether two values of one type pass. Only a bad pattern gives no answer.
    #[inline]
    pub fn holds(self, a: Value<'_>, b: Value<'_>, patterns: &mut Patterns) -> Option<bool> {
        match (self, a, b) {
            (Test::Equal, ..) => Some(a == b),
            (Test::NotEqual, ..) => Some(a != b),
            (Test::Less, ..) => Some(a < b),
            (Test::LessOrEqual, ..) => Some(a <= b),
            (Test::Contains, Value::Symbol(a), Value::Symbol(b)) => Some(is_within(a, b)),
            (Test::NotContains, Value::Symbol(a), Value::Symbol(b)) => Some(!is_within(a, b)),
            (Test::Matches, Value::Symbol(a), Value::Symbol(b)) => patterns.matches(a, b),
            (Test::NotMatches, Value::Symbol(a), Value::Symbol(b)) => patterns.matches(a, b).map(|matches| !matches),
            (Test::BadPattern, Value::Symbol(a), _) => Some(patterns.matches(a, b"").is_none()),
            (Test::CidrContains, Value::Symbol(a), Value::Symbol(b)) => Some(cidr_contains(a, b)),
            (Test::NotCidrContains, Value::Symbol(a), Value::Symbol(b)) => Some(!cidr_contains(a, b)),
            (Test::StartsWith, Value::Symbol(a), Value::Symbol(b)) => Some(a.starts_with(b)),
            (Test::NotStartsWith, Value::Symbol(a), Value::Symbol(b)) => Some(!a.starts_with(b)),
            _ => unreachable!("{self:?} of {a:?} and {b:?} is ill typed"),
        }
    }
}

fn cidr_contains(block: &[u8], address: &[u8]) -> bool {
    Block::parse(block).zip(Block::parse(address)).is_some_and(|(block, address)| block.contains(address))
}

fn is_within(part: &[u8], whole: &[u8]) -> bool {
    memchr::memmem::find(whole, part).is_some()
}

/// The patterns of `match` that were used lately, compiled. What it holds changes no result.
#[derive(Debug, Default)]
pub struct Patterns {
    cache: BTreeMap<Box<[u8]>, Option<Automaton>>,
    bytes: usize,
    compiled: usize,
}

#[derive(Debug)]
struct Automaton {
    regex: Regex,
    /// What matching has remembered.
    memory: Cache,
    states: usize,
}

impl Patterns {
    /// How often a pattern has had to be compiled, which is far more work than matching one.
    pub fn compiled(&self) -> usize {
        self.compiled
    }

    /// About how many states matching may follow for each byte. `.{900}` is short, and has many.
    pub fn states(&mut self, pattern: &[u8]) -> usize {
        self.with_automaton(pattern, |automaton| automaton.states).unwrap_or(0)
    }

    fn matches(&mut self, pattern: &[u8], text: &[u8]) -> Option<bool> {
        let (matches, growth) = self.with_automaton(pattern, |Automaton { regex, memory, .. }| {
            let before = memory.memory_usage();
            let found = regex.search_half_with(memory, &Input::new(text).earliest(true));
            (found.is_some(), memory.memory_usage() as isize - before as isize)
        })?;
        self.bytes = self.bytes.saturating_add_signed(growth);
        Some(matches)
    }

    /// None if the pattern is bad.
    fn with_automaton<T>(&mut self, pattern: &[u8], task: impl FnOnce(&mut Automaton) -> T) -> Option<T> {
        if pattern.len() > MAX_PATTERN_BYTES {
            return None;
        }
        if self.bytes > MAX_CACHED_BYTES {
            (self.cache, self.bytes) = Default::default();
        }
        if let Some(known) = self.cache.get_mut(pattern) {
            return known.as_mut().map(task);
        }
        let automaton = compile(pattern);
        self.compiled += 1;
        self.bytes +=
            PATTERN_BYTES + automaton.as_ref().map_or(0, |it| it.regex.memory_usage() + it.memory.memory_usage());
        self.cache.entry(pattern.into()).or_insert(automaton).as_mut().map(task)
    }
}

/// An automaton over bytes that must match from end to end.
fn compile(pattern: &[u8]) -> Option<Automaton> {
    let mut ascii = String::new();
    for &byte in pattern {
        if byte.is_ascii() { ascii.write_char(byte.into()) } else { write!(ascii, "\\x{byte:02x}") }.ok()?;
    }
    let mut parser =
        regex_syntax::ParserBuilder::new().unicode(false).utf8(false).nest_limit(MAX_PATTERN_DEPTH).build();
    let whole = Hir::concat(vec![Hir::look(Look::Start), parser.parse(&ascii).ok()?, Hir::look(Look::End)]);
    let config = Regex::config()
        .utf8_empty(false)
        .which_captures(regex_automata::nfa::thompson::WhichCaptures::Implicit)
        .nfa_size_limit(Some(MAX_AUTOMATON_BYTES))
        .hybrid_cache_capacity(MAX_AUTOMATON_BYTES);
    let regex = Regex::builder().configure(config).build_from_hir(&whole).ok()?;
    Some(Automaton { memory: regex.create_cache(), regex, states: states(&whole) })
}

/// The size of a pattern with its counted repetitions written out. No automaton has more states than bytes.
fn states(pattern: &Hir) -> usize {
    let states = match pattern.kind() {
        HirKind::Empty | HirKind::Look(_) | HirKind::Class(Class::Unicode(_)) => 1,
        HirKind::Literal(text) => text.0.len(),
        HirKind::Class(Class::Bytes(class)) => 1 + class.ranges().len() / RANGES_PER_STATE,
        HirKind::Capture(group) => states(&group.sub),
        HirKind::Repetition(repeated) => {
            (1 + states(&repeated.sub)) * repeated.max.unwrap_or(repeated.min).max(1) as usize
        }
        HirKind::Concat(parts) | HirKind::Alternation(parts) => parts.iter().map(states).sum(),
    };
    states.min(MAX_AUTOMATON_BYTES)
}

/// The numbers of `range(from, to, step)`, in order.
#[derive(Clone, Debug)]
pub struct Steps {
    next: i64,
    step: i64,
    remaining: u64,
}

impl Steps {
    /// From `from` up to, but not including, `to`. As in Soufflé, a step of 0 gives `from` once, unless it is `to`.
    pub fn new(from: i64, to: i64, step: Option<i64>) -> Steps {
        let step = step.unwrap_or(if from <= to { 1 } else { -1 });
        let remaining = match step {
            0 => (from != to).into(),
            _ if (step > 0) == (from < to) => from.abs_diff(to).div_ceil(step.unsigned_abs()),
            _ => 0,
        };
        Steps { next: from, step, remaining }
    }

    /// The same numbers if they are so many, and otherwise none.
    pub fn of_length(self, length: Length) -> Steps {
        let is_allowed = match length {
            Length::Any => true,
            Length::AtMost(most) => self.remaining <= most.into(),
            Length::Over(most) => self.remaining > most.into(),
        };
        Steps { remaining: if is_allowed { self.remaining } else { 0 }, ..self }
    }

    /// How many numbers are still to come.
    pub fn remaining(&self) -> u64 {
        self.remaining
    }

    /// Whether the number is among those still to come. It takes constant time.
    pub fn contains(&self, number: i64) -> bool {
        steps_between(self.next, number, self.step).is_some_and(|steps| steps < self.remaining)
    }
}

/// How many steps lead from one number to the other, if any do.
fn steps_between(from: i64, to: i64, step: i64) -> Option<u64> {
    let (distance, step) = (i128::from(to) - i128::from(from), i128::from(step));
    let steps = distance.checked_div(step).unwrap_or(0);
    steps.try_into().ok().filter(|_| steps * step == distance)
}

impl Iterator for Steps {
    type Item = i64;

    #[inline]
    fn next(&mut self) -> Option<i64> {
        self.remaining = self.remaining.checked_sub(1)?;
        let number = self.next;
        self.next = number.wrapping_add(self.step);
        Some(number)
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (usize::try_from(self.remaining).unwrap_or(usize::MAX), usize::try_from(self.remaining).ok())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn applied(functor: Functor, arguments: &[Value]) -> String {
        functor.apply(arguments, &mut Vec::new()).map_or("none".into(), |value| format!("{value:?}"))
    }

    #[test]
    fn arithmetic_that_overflows_has_no_value() {
        assert_eq!(Functor::Divide.apply_to_numbers(i64::MIN, -1), None);
        assert_eq!(Functor::Remainder.apply_to_numbers(i64::MIN, -1), Some(0));
        assert_eq!(Functor::Remainder.apply_to_numbers(1, 0), None);
        assert_eq!(Functor::Negate.apply_to_numbers(i64::MIN, 0), None);
        let powers = [(2, 62), (2, 63), (-2, 63), (2, -1), (-1, i64::MAX), (0, 0), (0, -1)].map(|(a, b)| power(a, b));
        assert_eq!(powers, [Some(1 << 62), None, Some(i64::MIN), Some(0), Some(-1), Some(1), None]);
    }

    #[test]
    fn symbols_are_sliced_by_bytes_but_never_within_a_character() {
        let sliced = |start: i64, length: i64| applied(Functor::Substr, &["éxy".into(), start.into(), length.into()]);
        assert_eq!([sliced(0, 2), sliced(2, -1), sliced(3, i64::MAX)], [r#""é""#, r#""xy""#, r#""y""#]);
        assert_eq!([sliced(9, 1), sliced(-1, 1)], [r#""""#; 2]);
        assert_eq!([sliced(0, 1), sliced(1, 1)], ["none"; 2]);
    }

    #[test]
    fn a_number_is_read_from_the_start_of_a_symbol() {
        let read = ["-12", " +7 ports", "-0xff", "x1", "", "-", "99999999999999999999"];
        let read = read.map(|text| applied(Functor::ToNumber, &[text.into()]));
        assert_eq!(read, ["-12", "7", "-255", "none", "none", "none", "none"]);
    }

    #[test]
    fn a_pattern_matches_the_whole_symbol_or_is_bad() {
        let mut patterns = Patterns::default();
        let mut matches = |pattern: &str, text: &str| Test::Matches.holds(pattern.into(), text.into(), &mut patterns);
        assert_eq!([matches("a|ab", "ab"), matches("..", "é"), matches(r"é\d+\b", "é12")], [Some(true); 3]);
        assert_eq!([matches("a", "ab"), matches("(.*a*)*b", &"a".repeat(999))], [Some(false); 2]);
        assert_eq!([matches("(", ""), matches("a)|(b", "a"), matches("((a{1000}){1000}){1000}", "a")], [None; 3]);
    }

    #[test]
    fn hundreds_of_small_patterns_are_compiled_once_but_not_any_number() {
        for (count, are_kept) in [(300, true), (3000, false)] {
            let mut patterns = Patterns::default();
            for n in (0..count).chain(0..count) {
                assert_eq!(patterns.matches(format!("vm-{n}-[a-z]+").as_bytes(), b"vm-7-web"), Some(n == 7));
            }
            assert_eq!(patterns.compiled() == count, are_kept);
        }
    }

    #[test]
    fn a_range_ends_before_its_limit_and_never_wraps() {
        let check = |from, to, step, expected: &[i64]| {
            let steps = Steps::new(from, to, step);
            assert!((-9..9).chain([from, to]).all(|number| steps.contains(number) == expected.contains(&number)));
            assert_eq!(steps.collect::<Vec<_>>(), expected);
        };
        check(1, 4, None, &[1, 2, 3]);
        check(4, 1, None, &[4, 3, 2]);
        check(1, 6, Some(2), &[1, 3, 5]);
        check(1, 6, Some(-1), &[]);
        check(1, 6, Some(0), &[1]);
        check(6, 6, Some(-1), &[]);
        check(i64::MIN, i64::MAX, Some(i64::MAX), &[i64::MIN, -1, i64::MAX - 1]);
    }
}
