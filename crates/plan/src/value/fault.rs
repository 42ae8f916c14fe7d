//! Why a functor has no value. An overflow is an error, and any other fault only derives nothing.

use cutwater_rows::{Type, Value};

use crate::plan::{Functor, Partial};

/// Why an expression has no value. Of several, the first counts: arguments come from left to right, and before their functor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Its number does not fit in 64 bits.
    Overflow = 1,
    /// It means nothing, as a division by zero does.
    Undefined = 2,
    /// Nothing is wrong, but there is none, as with a member that a document lacks. This alone is not counted.
    Missing = 4,
}

impl Functor {
    /// The same functor, if a text can have it and it may have no value.
    pub fn partial(self) -> Option<Partial> {
        Some(match self {
            Functor::Negate => Partial::Negate,
            Functor::Add => Partial::Add,
            Functor::Subtract => Partial::Subtract,
            Functor::Multiply => Partial::Multiply,
            Functor::Divide => Partial::Divide,
            Functor::Remainder => Partial::Remainder,
            Functor::Power => Partial::Power,
            Functor::Cat => Partial::Cat,
            Functor::Substr => Partial::Substr,
            Functor::ToNumber => Partial::ToNumber,
            Functor::Raise { .. } => Partial::Raise,
            Functor::Saturating(operation, end) => Partial::Saturating(operation, end),
            Functor::Builtin(builtin) if !builtin.parses() => Partial::Builtin(builtin),
            _ => return None,
        })
    }

    /// Why it has no value for these arguments, given that it has none.
    pub fn fault(self, arguments: &[Value<'_>]) -> Fault {
        let overflows = match (self, arguments) {
            (Functor::Builtin(builtin), _) => {
                return builtin.apply(arguments, &mut Vec::new()).err().unwrap_or(Fault::Undefined);
            }
            (Functor::Raise { .. }, &[_, Value::Number(fault)]) => {
                let is_raised = |it: &Fault| *it as i64 == fault;
                return [Fault::Overflow, Fault::Undefined].into_iter().find(is_raised).unwrap_or(Fault::Missing);
            }
            (Functor::Cat | Functor::Substr, _) => false,
            (Functor::Divide | Functor::Remainder, [_, Value::Number(0)]) | (Functor::Power, [Value::Number(0), _]) => {
                false
            }
            (Functor::ToNumber, &[Value::Symbol(text)]) => super::leading_number(text) == Err(Fault::Overflow),
            _ => true,
        };
        if overflows { Fault::Overflow } else { Fault::Undefined }
    }
}

impl Partial {
    /// The same, among all functors.
    pub fn functor(self) -> Functor {
        match self {
            Partial::Negate => Functor::Negate,
            Partial::Add => Functor::Add,
            Partial::Subtract => Functor::Subtract,
            Partial::Multiply => Functor::Multiply,
            Partial::Divide => Functor::Divide,
            Partial::Remainder => Functor::Remainder,
            Partial::Power => Functor::Power,
            Partial::Cat => Functor::Cat,
            Partial::Substr => Functor::Substr,
            Partial::ToNumber => Functor::ToNumber,
            Partial::Builtin(builtin) => Functor::Builtin(builtin),
            Partial::Raise => Functor::Raise { overflows: true },
            Partial::Saturating(operation, end) => Functor::Saturating(operation, end),
        }
    }

    /// The value of [`Functor::Total`].
    #[inline(never)]
    pub(super) fn total<'a>(self, arguments: &[Value<'a>], scratch: &'a mut Vec<u8>) -> Value<'a> {
        let arbitrary = match self {
            Partial::Builtin(builtin) if builtin.result() == Type::Symbol => Value::Symbol(b""),
            Partial::Builtin(_) | Partial::ToNumber => Value::Number(0),
            _ => arguments[0],
        };
        self.functor().apply(arguments, scratch).unwrap_or(arbitrary)
    }

    /// The same, of numbers. Were it inlined, the arithmetic of all rules would be a recursive function.
    #[inline(never)]
    pub(super) fn total_of_numbers(self, a: i64, b: i64) -> i64 {
        self.functor().apply_to_numbers(a, b).unwrap_or(a)
    }

    /// The value of [`Functor::FaultOf`].
    #[inline(never)]
    pub(super) fn fault_number(self, arguments: &[Value<'_>]) -> i64 {
        self.functor().apply(arguments, &mut Vec::new()).map_or_else(|| self.functor().fault(arguments) as i64, |_| 0)
    }
}
