//! The work of tests and functors, which depends on their texts.

use cutwater_plan::{Functor, Test, value::Patterns};
use cutwater_rows::Value;

use crate::budget::BYTES_PER_WORK;

/// A symbol is worth remembering from this much work on, which is that of parsing about 400 bytes.
pub const COSTLY_WORK: usize = 64;
/// The work of compiling a pattern of `match`, at worst.
const PATTERN_WORK: usize = 20_000;
/// How many states of its automaton are followed for a unit of work.
const STATES_PER_WORK: usize = 12;
/// The work of parsing a block and an address.
const CIDR_WORK: usize = 8;

/// The work of a test. It compiles a pattern that is new, so it is to be asked first.
#[inline]
pub fn of_test(test: Test, a: Value, b: Value, patterns: &mut Patterns) -> usize {
    match (test, a) {
        (_, Value::Symbol(pattern)) if test.has_pattern() => {
            let compiled = patterns.compiled();
            let steps = patterns.states(pattern) * (1 + length(b));
            PATTERN_WORK * (patterns.compiled() - compiled) + (length(a) + steps) / STATES_PER_WORK
        }
        (Test::CidrContains | Test::NotCidrContains, _) => CIDR_WORK + of_texts(&[a, b]),
        _ => of_texts(&[a, b]),
    }
}

/// The work of a functor, which is known once it has been applied.
#[inline]
pub fn of_functor(functor: Functor, arguments: &[Value], result: Option<Value>) -> usize {
    functor.weight(arguments, result) / BYTES_PER_WORK
}

/// The work of going over the texts among some values.
#[inline]
pub fn of_texts(values: &[Value]) -> usize {
    values.iter().map(|&value| length(value)).sum::<usize>() / BYTES_PER_WORK
}

fn length(value: Value) -> usize {
    if let Value::Symbol(text) = value { text.len() } else { 0 }
}
