//! A streaming decoder for a list of rows whose bytes arrive in parts, split anywhere.
//!
//! A row may be far longer than its reader should hold. So a short one is given whole, and a long one value by value,
//! with each symbol in short texts. What is given does not depend on where the parts were cut.
//!
//! Once it has nothing more to give, at most about [`SHORT_BYTES`] wait for the next part, or else some of a coded chunk.

use bytes::Bytes;

use crate::{Changes, Row, Value, chunk, row::NUMBER_TAG, varint};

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
    /// Its next value is [`Value::NULL`].
    Null,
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
    /// What has come, and has not been given.
    bytes: Bytes,
    long_row: Option<LongRow>,
}

/// How many bytes are left of a long row, and of its symbol.
#[derive(Debug)]
struct LongRow {
    left: usize,
    symbol: usize,
}

impl Unpacker {
    /// Takes the next part.
    #[inline]
    pub fn feed(&mut self, part: Bytes) {
        self.bytes = if self.bytes.is_empty() { part } else { [&self.bytes[..], &part].concat().into() };
    }

    /// The coded chunk that comes next, once all of it has come.
    #[inline]
    pub fn take_chunk(&mut self) -> Option<Changes> {
        let length =
            chunk::coded_length(&self.bytes).filter(|&it| self.long_row.is_none() && it <= self.bytes.len())?;
        Some(Changes::from_bytes(self.bytes.split_to(length)))
    }

    /// Gives fragments for as long as `take` wants more. Returns false if it needs another part before that, or a coded chunk
    /// comes next.
    #[inline]
    pub fn unpack(&mut self, mut take: impl FnMut(Fragment<'_>) -> bool) -> bool {
        if self.bytes.is_empty() && self.long_row.is_none() {
            return false;
        }
        let mut rest = &self.bytes[..];
        let is_sated = loop {
            let fragment = match &mut self.long_row {
                None => begin_row(&mut rest, &mut self.long_row),
                Some(LongRow { left: 0, .. }) => self.long_row.take().map(|_| Fragment::End),
                Some(row) => row.go_on(&mut rest),
            };
            let Some(fragment) = fragment else { break false };
            if !take(fragment) {
                break true;
            }
        };
        // An idle reader must not keep its last part's buffer.
        self.bytes = if rest.is_empty() { Bytes::new() } else { self.bytes.slice_ref(rest) };
        is_sated
    }
}

#[inline]
fn begin_row<'a>(bytes: &mut &'a [u8], long_row: &mut Option<LongRow>) -> Option<Fragment<'a>> {
    let mut rest = *bytes;
    let length = (varint::is_whole(rest) && !chunk::begins_coded(rest)).then(|| varint::take(&mut rest))? as usize / 2;
    let fragment = if length > SHORT_BYTES {
        *long_row = Some(LongRow { left: length, symbol: 0 });
        Fragment::Begin
    } else {
        Fragment::Row(Row::from_bytes(rest.split_off(..length)?))
    };
    *bytes = rest;
    Some(fragment)
}

impl LongRow {
    fn go_on<'a>(&mut self, bytes: &mut &'a [u8]) -> Option<Fragment<'a>> {
        // That is enough for any tag and number, and to see whether a character goes on beyond a text.
        let ahead = bytes.get(..self.left.min(SHORT_BYTES + 1))?;
        let before = bytes.len();
        let fragment = if self.symbol > 0 {
            let is_boundary = |&at: &usize| at == self.symbol || ahead[at] & 0xc0 != 0x80;
            let length = (1..=self.symbol.min(SHORT_BYTES)).rfind(is_boundary).expect("a symbol in UTF-8");
            self.symbol -= length;
            Fragment::Text(bytes.split_off(..length).expect("what is ahead"))
        } else {
            match varint::take(bytes) {
                NUMBER_TAG => Fragment::Number(Value::take_number(bytes)),
                2 if Value::Symbol(&bytes[..1]) == Value::NULL => {
                    *bytes = &bytes[1..];
                    Fragment::Null
                }
                tag => {
                    self.symbol = tag as usize / 2;
                    Fragment::Symbol
                }
            }
        };
        self.left -= before - bytes.len();
        Some(fragment)
    }
}
