//! Columnar chunks: many rows of one sign, each column as a dictionary and its codes.
//!
//! A reader hashes, interns or escapes each distinct value once, and skips the columns that it does not need. A chunk has
//! its own dictionaries, so it can be stored, replayed, and taken from either copy of a stream.
//!
//! ```text
//!   chunk    0x80 | sign, 0, length of the rest (4 bytes, little-endian), rows, size as plain rows, width, columns
//!   column   layout, values, their length, that of the codes, the values as in a row, the codes
//! ```
//!
//! Other numbers are varints. The first two bytes are a varint that is longer than it need be, so no [packed](crate::packed)
//! row begins with them, and a list may have both. A chunk is always smaller than its rows.

mod columns;
mod encode;

pub use self::columns::{Codes, Column, Columns};
pub(crate) use self::encode::{Selector, push_chunk};
use crate::{
    Sign,
    packed::{first_sign, take_entry},
    varint,
};

/// The largest chunk of a stream, as stored.
pub const STREAM_CHUNK_BYTES: usize = 256 << 10;
/// The largest chunk of a diff or an answer. A gateway holds one whole, for as long as its reader takes.
pub const WATCH_CHUNK_BYTES: usize = 64 << 10;
/// A code has 16 bits at most.
pub(crate) const MAX_ROWS: usize = 1 << 16;
/// Fewer rows are not worth a dictionary.
pub(crate) const MIN_ROWS: usize = 256;
/// The same for rows that will not be divided.
pub(crate) const MIN_GROUP_ROWS: usize = 32;
/// As plain rows, a chunk is at most this many times the limit on its stored size.
pub(crate) const MAX_EXPANSION: usize = 16;
/// So many plain rows at most are read as one chunk.
const MAX_PLAIN_ROWS: usize = 1024;
/// The two bytes that begin a chunk, and its length.
const HEAD_BYTES: usize = 6;

/// Some rows of a list that have one sign: a coded chunk, or neighbouring plain rows.
#[derive(Clone, Copy)]
pub struct Chunk<'a> {
    /// Its part of the list.
    pub(crate) bytes: &'a [u8],
    rows: usize,
    size: usize,
    /// If it is coded, its width and its columns.
    coded: Option<(usize, &'a [u8])>,
}

/// Whether a list begins with a coded chunk.
#[inline]
pub(crate) fn begins_coded(list: &[u8]) -> bool {
    matches!(list, [0x80 | 0x81, 0, ..])
}

/// The length of that chunk, if enough of it is there to tell.
#[inline]
pub(crate) fn coded_length(list: &[u8]) -> Option<usize> {
    let &[_, _, length @ ..] = list.first_chunk::<HEAD_BYTES>().filter(|_| begins_coded(list))?;
    Some(HEAD_BYTES + u32::from_le_bytes(length) as usize)
}

#[allow(clippy::len_without_is_empty, reason = "a chunk has a row")]
impl<'a> Chunk<'a> {
    /// Takes one entry off a list: a coded chunk, or a single plain row.
    #[inline]
    pub(crate) fn take_entry(list: &mut &'a [u8]) -> Option<Chunk<'a>> {
        if let Some(length) = coded_length(list) {
            let bytes = list.split_off(..length).expect("a whole chunk");
            let mut rest = &bytes[HEAD_BYTES..];
            let [rows, size, width] = [(); 3].map(|()| varint::take(&mut rest) as usize);
            return Some(Chunk { bytes, rows, size, coded: Some((width, rest)) });
        }
        Chunk::take_plain(list, 1)
    }

    /// The same, with the plain rows that follow.
    #[inline]
    pub(crate) fn take(list: &mut &'a [u8]) -> Option<Chunk<'a>> {
        Chunk::take_plain(list, MAX_PLAIN_ROWS).or_else(|| Chunk::take_entry(list))
    }

    #[inline]
    fn take_plain(list: &mut &'a [u8], most: usize) -> Option<Chunk<'a>> {
        let (start, mut rows) = (*list, 0);
        while rows < most && !list.is_empty() && !begins_coded(list) && first_sign(list) == first_sign(start) {
            take_entry(list);
            rows += 1;
        }
        let size = start.len() - list.len();
        (rows > 0).then(|| Chunk { bytes: &start[..size], rows, size, coded: None })
    }

    /// That of all its rows.
    #[inline]
    pub fn sign(&self) -> Sign {
        first_sign(self.bytes)
    }

    /// How many rows it has.
    #[inline]
    pub fn len(&self) -> usize {
        self.rows
    }

    /// Its [size](crate::Changes::size) as plain rows.
    #[inline]
    pub fn size(&self) -> usize {
        self.size
    }

    /// How many columns it has.
    pub fn width(&self) -> usize {
        self.coded.map_or_else(|| take_entry(&mut { self.bytes }).1.values().count(), |(width, _)| width)
    }

    #[inline]
    pub(crate) fn is_coded(&self) -> bool {
        self.coded.is_some()
    }
}
