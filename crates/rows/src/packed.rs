//! The packed encoding of a list of changes, row by row. Logs and saved answers hold this, and so does any short list.
//!
//! An entry is a header, which holds the row's length and its sign, and then the row. So two lists joined end to end
//! are a list, and a list can be split between any two entries. Stored data has this form, so it never changes.

use bytes::Bytes;

use crate::{Changes, Row, Sign, Value, varint};

/// The entries of a packed list.
#[inline]
pub fn entries(mut rest: &[u8]) -> impl Iterator<Item = (Sign, Row<'_>)> + Clone {
    std::iter::from_fn(move || (!rest.is_empty()).then(|| take_entry(&mut rest)))
}

/// The sign of the first entry, given no more of a packed list than its first byte.
pub fn first_sign(bytes: &[u8]) -> Sign {
    if bytes[0] & 1 == 1 { Sign::Insert } else { Sign::Delete }
}

#[inline]
pub(crate) fn take_entry<'a>(bytes: &mut &'a [u8]) -> (Sign, Row<'a>) {
    let header = varint::take(bytes);
    let sign = if header & 1 == 1 { Sign::Insert } else { Sign::Delete };
    (sign, Row::from_bytes(bytes.split_off(..header as usize / 2).expect("a whole row")))
}

/// A packed list under construction.
#[derive(Clone, Debug, Default)]
pub struct Packer {
    pub(crate) entries: Vec<u8>,
    header: Vec<u8>,
}

impl Packer {
    /// Adds an encoded row.
    #[inline]
    pub fn push(&mut self, sign: Sign, row: Row<'_>) {
        varint::put(&mut self.entries, 2 * row.as_bytes().len() as u64 + u64::from(sign == Sign::Insert));
        self.entries.extend_from_slice(row.as_bytes());
    }

    /// Adds the row that has these values.
    #[inline]
    pub fn push_values<'a>(&mut self, sign: Sign, values: impl IntoIterator<Item = Value<'a>>) {
        // The row is written in place, after room for the one byte of header that a short row has.
        let start = self.entries.len();
        self.entries.push(0);
        for value in values {
            value.encode(&mut self.entries);
        }
        let header = 2 * (self.entries.len() - start - 1) as u64 + u64::from(sign == Sign::Insert);
        if header < 0x80 {
            self.entries[start] = header as u8;
        } else {
            self.header.clear();
            varint::put(&mut self.header, header);
            self.entries.splice(start..=start, self.header.iter().copied());
        }
    }

    /// Adds every entry of another list.
    pub fn append(&mut self, changes: &Changes) {
        self.entries.extend_from_slice(&changes.pack());
    }

    /// The size so far, in bytes.
    pub fn size(&self) -> usize {
        self.entries.len()
    }

    /// Whether there is no row yet.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// The encoding so far.
    pub fn as_bytes(&self) -> &[u8] {
        &self.entries
    }

    /// Starts again from nothing, in the same buffer.
    pub fn clear(&mut self) {
        self.entries.clear();
    }

    /// The list so far. It starts again from nothing.
    pub fn finish(&mut self) -> Bytes {
        std::mem::take(&mut self.entries).into()
    }
}
