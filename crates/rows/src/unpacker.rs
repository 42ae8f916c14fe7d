//! Reads a list of rows whose bytes come in parts, cut anywhere.
//!
//! A row may be far longer than its reader should hold. So a short one is given whole, and a long one value by value,
//! with each symbol in short texts. What is given does not depend on where the parts were cut.
//!
//! Once it has nothing more to give, at most about [`SHORT_BYTES`] wait for the next part.

use bytes::Bytes;

use crate::{Row, Value, row::NUMBER_TAG, varint};

/// The longest row that is given whole, and the longest text.
const SHORT_BYTES: usize = 1 << 10;

/// A short row, or some of a long one. Signs are left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fragment<'a> {
    /// A short row.
    Row(Row<'a>),
    /// A long row begins.
    Begin,
    /// Its next value is this number.
    Number(i64),
    /// Its next value is a symbol, made of the texts that follow.
    Symbol,
    /// Some whole characters of that symbol.
    Text(&'a [u8]),
    /// The long row ends.
    End,
}

/// Turns the bytes of [`Changes`](crate::Changes) into fragments.
#[derive(Debug, Default)]
pub struct Unpacker {
    bytes: Bytes,
    /// How many of those have been read.
    read: usize,
    /// How many bytes are left of a long row, if one has begun.
    row: Option<usize>,
    /// The same for its symbol.
    symbol: usize,
}

impl Unpacker {
    /// Takes the next part.
    #[inline]
    pub fn feed(&mut self, part: Bytes) {
        let rest = &self.bytes[std::mem::take(&mut self.read)..];
        self.bytes = if rest.is_empty() { part } else { [rest, &part].concat().into() };
    }

    /// The next fragment, unless that needs another part.
    #[inline]
    pub fn take(&mut self) -> Option<Fragment<'_>> {
        if self.row.is_some() {
            return self.take_of_long_row();
        }
        if self.read == self.bytes.len() {
            (self.bytes, self.read) = (Bytes::new(), 0);
            return None;
        }
        let mut rest = &self.bytes[self.read..];
        let length = varint::is_whole(rest).then(|| varint::take(&mut rest))? as usize / 2;
        let start = self.bytes.len() - rest.len();
        if length > SHORT_BYTES {
            (self.read, self.row) = (start, Some(length));
            return Some(Fragment::Begin);
        }
        let row = self.bytes.get(start..start + length)?;
        self.read = start + length;
        Some(Fragment::Row(Row::from_bytes(row)))
    }

    fn take_of_long_row(&mut self) -> Option<Fragment<'_>> {
        let left = self.row.take().filter(|&left| left > 0);
        let Some(left) = left else { return Some(Fragment::End) };
        self.row = Some(left);
        // That is enough for any tag and number, and to see whether a character goes on beyond a text.
        let ahead = self.bytes.get(self.read..self.read + left.min(SHORT_BYTES + 1))?;
        let mut rest = ahead;
        let fragment = if self.symbol > 0 {
            let is_boundary = |&at: &usize| at == self.symbol || ahead[at] & 0xc0 != 0x80;
            let length = (1..=self.symbol.min(SHORT_BYTES)).rfind(is_boundary).expect("a symbol in UTF-8");
            self.symbol -= length;
            Fragment::Text(rest.split_off(..length).expect("what is ahead"))
        } else {
            match varint::take(&mut rest) {
                NUMBER_TAG => Fragment::Number(Value::take_number(&mut rest)),
                tag => {
                    self.symbol = tag as usize / 2;
                    Fragment::Symbol
                }
            }
        };
        self.read += ahead.len() - rest.len();
        self.row = Some(left - (ahead.len() - rest.len()));
        Some(fragment)
    }
}
