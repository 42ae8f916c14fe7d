//! A row is its values one after another. Each starts with a tag: twice a symbol's length, or 1 for a number.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::varint;

pub(crate) const NUMBER_TAG: u64 = 1;

/// What a column holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Type {
    /// Text.
    Symbol,
    /// A signed integer of 64 bits.
    Number,
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Type::Symbol => "symbol",
            Type::Number => "number",
        })
    }
}

/// One column of one row.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Value<'a> {
    /// UTF-8, checked where it entered the cluster. Symbols compare, measure and slice by bytes.
    Symbol(&'a [u8]),
    /// A number.
    Number(i64),
}

impl Value<'_> {
    /// Stands for any value, in a row that is deleted by its key. No relation holds it, as it is not UTF-8.
    pub const NULL: Value<'static> = Value::Symbol(b"\xff");

    /// Appends this value to a row under construction.
    #[inline(always)]
    pub fn encode(self, row: &mut Vec<u8>) {
        match self {
            Value::Symbol(text) => {
                varint::put(row, 2 * text.len() as u64);
                row.extend_from_slice(text);
            }
            Value::Number(number) => {
                varint::put(row, NUMBER_TAG);
                varint::put(row, zigzag(number));
            }
        }
    }

    /// How many bytes that appends.
    #[inline]
    pub(crate) fn size(self) -> usize {
        match self {
            Value::Symbol(text) => varint::size(2 * text.len() as u64) + text.len(),
            Value::Number(number) => 1 + varint::size(zigzag(number)),
        }
    }

    /// Reads what follows the tag of a number.
    #[inline]
    pub(crate) fn take_number(bytes: &mut &[u8]) -> i64 {
        let zigzag = varint::take(bytes);
        (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64)
    }
}

#[inline]
fn zigzag(number: i64) -> u64 {
    ((number << 1) ^ (number >> 63)) as u64
}

impl<'a> From<&'a str> for Value<'a> {
    fn from(text: &'a str) -> Self {
        Value::Symbol(text.as_bytes())
    }
}

impl From<i64> for Value<'_> {
    fn from(number: i64) -> Self {
        Value::Number(number)
    }
}

impl fmt::Display for Value<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Value::Symbol(text) => String::from_utf8_lossy(text).fmt(f),
            Value::Number(number) => number.fmt(f),
        }
    }
}

impl fmt::Debug for Value<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Value::Symbol(text) => write!(f, "{:?}", String::from_utf8_lossy(text)),
            Value::Number(number) => write!(f, "{number}"),
        }
    }
}

/// An encoded row. Rows are ordered by their bytes, which is the same order at every node.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Row<'a>(&'a [u8]);

impl<'a> Row<'a> {
    /// The bytes of the row that has these values.
    pub fn encode<'v>(values: impl IntoIterator<Item = Value<'v>>) -> Vec<u8> {
        let mut row = Vec::new();
        for value in values {
            value.encode(&mut row);
        }
        row
    }

    /// The row that [`Row::encode`] or [`Value::encode`] wrote.
    #[inline]
    pub fn from_bytes(bytes: &'a [u8]) -> Self {
        Row(bytes)
    }

    /// The encoding.
    #[inline]
    pub fn as_bytes(self) -> &'a [u8] {
        self.0
    }

    /// Whether another row has the same values, wherever this one has no [`Value::NULL`].
    pub fn matches(self, other: Row<'_>) -> bool {
        self.values().zip(other.values()).all(|(wanted, value)| wanted == Value::NULL || wanted == value)
    }

    /// Replaces the contents of `out` with the row of some of its columns, whose indexes must rise.
    pub fn project(self, columns: &[usize], out: &mut Vec<u8>) {
        let (mut values, mut next) = (self.values(), 0);
        out.clear();
        for &column in columns {
            values.nth(column - next).expect("a column of the row").encode(out);
            next = column + 1;
        }
    }

    /// The row of its first so many columns.
    pub fn prefix(self, width: usize) -> Row<'a> {
        Row(&self.0[..self.values().take(width).map(Value::size).sum()])
    }

    /// One of its columns.
    #[inline]
    pub fn value(self, column: usize) -> Value<'a> {
        self.values().nth(column).expect("a column of the row")
    }

    /// The columns, in order.
    #[inline]
    pub fn values(self) -> impl Iterator<Item = Value<'a>> + Clone {
        let mut rest = self.0;
        std::iter::from_fn(move || {
            (!rest.is_empty()).then(|| match varint::take(&mut rest) {
                NUMBER_TAG => Value::Number(Value::take_number(&mut rest)),
                tag => Value::Symbol(rest.split_off(..tag as usize / 2).expect("a whole symbol")),
            })
        })
    }
}

impl fmt::Debug for Row<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let values: Vec<_> = self.values().map(|value| format!("{value:?}")).collect();
        write!(f, "({})", values.join(", "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_survive_encoding() {
        let long = "é".repeat(200);
        let values: [Value; 7] =
            ["".into(), 0.into(), long.as_str().into(), i64::MIN.into(), i64::MAX.into(), (-1).into(), "a".into()];
        assert!(Row::from_bytes(&Row::encode(values)).values().eq(values));
    }
}
