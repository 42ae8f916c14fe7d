//! The steps of a join that compute values: tests, functors, aggregates' values, and the bounds of ranges and
//! intervals.
//!
//! An expression without a value ends that rule instance. It is counted as undefined when a derivation would be gained,
//! and not again when it would be lost.

use cutwater_datalog::{
    plan::{Functor, Test},
    value::Steps,
};
use cutwater_rows::{Type, Value};
use cutwater_store::table::{
    NEW, OLD, codec,
    words::{join_words, split_words, width},
};

use super::{Context, Join, Scratch, pass::BOTH};
use crate::{
    budget::{Limit, Metered, Size},
    cost,
    eval::{
        aggregate::{self, Reading},
        code::{Bounds, Operand, Register, Search, Span},
    },
};

/// The work of making a symbol.
const INTERN_WORK: usize = 4;
/// How many temporary symbols are looked through for a unit of work.
const TEMPORARIES_PER_WORK: usize = 16;

impl Join<'_, '_> {
    #[inline(never)]
    pub(super) fn endpoint(&self, added: Span, subtracted: Span) -> i64 {
        let sum = |terms| self.code.numbers(terms).iter().map(|&term| i128::from(self.number(term))).sum::<i128>();
        (sum(added) - sum(subtracted)).clamp(i64::MIN.into(), i64::MAX.into()) as i64
    }

    #[inline(never)]
    pub(super) fn fold(&mut self, search: Search, reading: Reading, result: Register) -> bool {
        let (groups, key) = self.key(search);
        let group = groups.find(&self.scratch.registers, key);
        let value = |time| aggregate::value(groups, group, time, reading);
        match self.pass.visibility(search) {
            BOTH if value(OLD) != value(NEW) => false,
            time => {
                let value = value(if time == OLD { OLD } else { NEW });
                (reading == Reading::Total || value.is_some()) && self.assign(result, value)
            }
        }
    }

    #[inline(never)]
    pub(super) fn test(&mut self, test: Test, a: Operand, b: Register) -> Metered<bool> {
        let Context { symbols, patterns, undefined, .. } = self.context;
        let symbols = self.shared.map_or(&*symbols, |shared| shared.symbols);
        let [a, b] = [a.register, b].map(|at| codec::value(a.kind, &self.scratch.registers[at as usize..], symbols));
        self.meter.spend(cost::of_test(test, a, b, patterns))?;
        let holds = test.holds(a, b, patterns);
        *undefined += u64::from(holds.is_none() && self.pass.change > 0);
        Ok(holds == Some(true))
    }

    #[inline(never)]
    pub(super) fn apply(
        &mut self,
        functor: Functor,
        arguments: [Option<Operand>; 3],
        result: Register,
    ) -> Metered<bool> {
        let (Scratch { registers, text, temporaries, .. }, symbols) = (&mut *self.scratch, &mut self.context.symbols);
        let value = |operand: Operand| codec::value(operand.kind, &registers[operand.register as usize..], symbols);
        let values = arguments.map(|operand| operand.map_or(Value::Number(0), value));
        self.meter.spend(INTERN_WORK + cost::of_texts(&values) + temporaries.len() / TEMPORARIES_PER_WORK)?;
        let value = match functor.apply(&values[..arguments.iter().flatten().count()], text) {
            None if functor == Functor::Cat && self.reader.is_some() => return Err(Limit::Symbol),
            None => None,
            Some(Value::Number(number)) => Some(number),
            Some(Value::Symbol(made)) => {
                // The text may be a part of a symbol, which interning could move.
                let (made, before) = (made.to_vec(), symbols.bytes());
                let word = temporaries.intern(&made, result, symbols);
                self.meter.grow(Size::of_bytes(symbols.bytes()) - Size::of_bytes(before))?;
                Some(word.into())
            }
        };
        Ok(self.assign(result, value))
    }

    /// Stores a number or a symbol's word, or counts an instance that has no value.
    #[inline]
    pub(super) fn assign(&mut self, result: Register, value: Option<i64>) -> bool {
        match value {
            Some(value) => store(&mut self.scratch.registers, result, value),
            None => self.context.undefined += u64::from(self.pass.change > 0),
        }
        value.is_some()
    }

    pub(super) fn steps(&self, bounds: Bounds) -> Steps {
        Steps::new(self.number(bounds.from), self.number(bounds.to), bounds.step.map(|step| self.number(step)))
            .of_length(bounds.length)
    }

    #[inline]
    pub(super) fn number(&self, register: Register) -> i64 {
        join_words(&self.scratch.registers[register as usize..])
    }
}

#[inline]
pub(super) fn store(registers: &mut [u32], register: Register, value: i64) {
    registers[register as usize..][..width(Type::Number)].copy_from_slice(&split_words(value));
}
