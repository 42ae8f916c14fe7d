//! A list of rows of one relation, each inserted or deleted.
//!
//! A list is a sequence of entries, each a plain row as in the [packed] encoding, or a coded [`Chunk`]. So a few rows cost
//! no more than their bytes, any packed list is a list, and two lists end to end are one.

use std::{
    fmt,
    hash::Hash,
    ops::{Neg, Range},
    sync::OnceLock,
};

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    Chunk, Row, STREAM_CHUNK_BYTES, Value,
    chunk::{self, MAX_EXPANSION, MAX_ROWS, MIN_ROWS},
    packed::{self, Packer},
};

/// Whether a row comes or goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Sign {
    /// The row goes.
    Delete,
    /// The row comes.
    Insert,
}

impl Sign {
    /// What it adds to the count of its row: 1 or -1.
    #[inline]
    pub fn count(self) -> i64 {
        match self {
            Sign::Delete => -1,
            Sign::Insert => 1,
        }
    }
}

impl Neg for Sign {
    type Output = Sign;

    fn neg(self) -> Sign {
        match self {
            Sign::Delete => Sign::Insert,
            Sign::Insert => Sign::Delete,
        }
    }
}

/// Signed rows of one relation, in no particular order. A clone shares the buffer.
#[derive(Default)]
pub struct Changes {
    bytes: Bytes,
    /// As plain rows. It exceeds the length of the bytes exactly if those have a chunk.
    size: usize,
    /// If they have, the plain rows that [`Changes::iter`] lends.
    expanded: OnceLock<Box<Bytes>>,
}

impl Changes {
    #[inline]
    fn new(bytes: Bytes, size: usize) -> Self {
        Changes { bytes, size, expanded: OnceLock::new() }
    }

    /// The list that has these [bytes](Changes::bytes).
    pub fn from_bytes(bytes: Bytes) -> Self {
        let size = entries(&bytes).map(|entry| entry.size()).sum();
        Changes::new(bytes, size)
    }

    /// What to store or send.
    #[inline]
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Its [packed] encoding, which has no chunks.
    pub fn pack(&self) -> Bytes {
        if self.is_plain() {
            return self.bytes.clone();
        }
        let mut rows = Packer::default();
        rows.entries.reserve_exact(self.size);
        self.for_each(|sign, row| rows.push(sign, row));
        rows.finish()
    }

    /// The same list with only plain rows, which can be [split](Changes::split_front) between any two.
    pub fn expanded(&self) -> Changes {
        Changes::new(self.pack(), self.size)
    }

    /// The size of its [packed] encoding, in bytes. It depends on the rows alone, so quotas and verdicts may go by it.
    #[inline]
    pub fn size(&self) -> usize {
        self.size
    }

    /// How many rows there are.
    pub fn len(&self) -> usize {
        entries(&self.bytes).map(|entry| entry.len()).sum()
    }

    /// Whether there is no row.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Its inserts less its deletes.
    pub fn growth(&self) -> i64 {
        entries(&self.bytes).map(|entry| entry.sign().count() * entry.len() as i64).sum()
    }

    /// The sign of its first row.
    pub fn first_sign(&self) -> Option<Sign> {
        (!self.is_empty()).then(|| packed::first_sign(&self.bytes))
    }

    /// Its rows, to be read a column at a time.
    #[inline]
    pub fn chunks(&self) -> impl Iterator<Item = Chunk<'_>> + Clone {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || Chunk::take(&mut rest))
    }

    /// Shows `visit` each row.
    #[inline]
    pub fn for_each(&self, mut visit: impl FnMut(Sign, Row<'_>)) {
        if self.is_plain() {
            return packed::entries(&self.bytes).for_each(|(sign, row)| visit(sign, row));
        }
        self.chunks().for_each(|chunk| chunk.for_each(|row| visit(chunk.sign(), row)));
    }

    /// Its rows, for a reader that keeps them. Chunks are expanded for that, and stay so until this list is dropped. Its
    /// clones do not share that memory.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (Sign, Row<'_>)> + Clone {
        packed::entries(if self.is_plain() { &self.bytes } else { self.expanded.get_or_init(|| self.pack().into()) })
    }

    /// The rows that are wanted, which is asked once for each, in order. A list without deletes keeps its chunks.
    pub fn filter_signed(&self, mut is_wanted: impl FnMut(Sign, Row<'_>) -> bool) -> Changes {
        if self.growth() == self.len() as i64 {
            return self.filter(|row| is_wanted(Sign::Insert, row));
        }
        let mut kept = ChangesBuilder::default();
        self.for_each(|sign, row| {
            if is_wanted(sign, row) {
                kept.push(sign, row);
            }
        });
        kept.finish().coded(STREAM_CHUNK_BYTES)
    }

    /// The same rows with the opposite signs.
    pub fn negated(&self) -> Changes {
        let (mut bytes, mut start) = (self.bytes.to_vec(), 0);
        for entry in entries(&self.bytes) {
            bytes[start] ^= 1;
            start += entry.bytes.len();
        }
        Changes::new(bytes.into(), self.size)
    }

    /// The same rows in another order, with the plain ones in chunks of up to `max_bytes` wherever that pays.
    pub fn coded(&self, max_bytes: usize) -> Changes {
        if entries(&self.bytes).filter(|entry| !entry.is_coded()).nth(MIN_ROWS - 1).is_none() {
            return self.clone();
        }
        let (mut coded, mut values) = (ChangesBuilder::default(), Vec::new());
        for sign in [Sign::Delete, Sign::Insert] {
            let entries = entries(&self.bytes).filter(|entry| entry.sign() == sign);
            for chunk in entries.clone().filter(Chunk::is_coded) {
                coded.push_entries(chunk.size(), |bytes| bytes.extend_from_slice(chunk.bytes));
            }
            let mut plain = entries.filter(|entry| !entry.is_coded()).peekable();
            while let Some(width) = plain.peek().map(Chunk::width) {
                let (mut rows, mut size) = (0..0, 0);
                values.clear();
                while let Some(&entry) =
                    plain.peek().filter(|_| rows.end < MAX_ROWS && size < MAX_EXPANSION * max_bytes)
                {
                    values.extend(packed::take_entry(&mut { entry.bytes }).1.values());
                    if values.len() != (rows.end + 1) * width {
                        break;
                    }
                    (rows.end, size) = (rows.end + 1, size + entry.size());
                    plain.next();
                }
                while !rows.is_empty() {
                    let key = |row, column| values[row * width + column];
                    rows.start += coded.push_chunk(sign, rows.clone(), width, max_bytes, key, |_, value| value);
                }
            }
        }
        coded.finish()
    }

    /// Takes entries off the front until their [size](Changes::size) is at least this, or none is left. Nothing is copied.
    pub fn split_front(&mut self, size: usize) -> Changes {
        if self.size <= size {
            return std::mem::take(self);
        }
        let (mut rest, mut taken) = (&self.bytes[..], 0);
        while taken < size {
            taken += Chunk::take_entry(&mut rest).expect("a list has its size").size();
        }
        let front = self.bytes.split_to(self.bytes.len() - rest.len());
        (self.size, self.expanded) = (self.size - taken, OnceLock::new());
        Changes::new(front, taken)
    }

    /// Its bytes, in parts of about this length. Only a longer row is divided, and never a chunk or a row's header.
    pub fn parts(&self, length: usize) -> Vec<&[u8]> {
        let (mut parts, mut start, mut end) = (Vec::new(), 0, 0);
        for entry in entries(&self.bytes) {
            let is_long_row = !entry.is_coded() && entry.size() > length;
            if start < end && end - start + entry.bytes.len() > length {
                parts.push(&self.bytes[std::mem::replace(&mut start, end)..end]);
            }
            end += entry.bytes.len();
            if is_long_row {
                parts.extend(entry.bytes.chunks(length));
                start = end;
            }
        }
        parts.extend((start < end).then(|| &self.bytes[start..]));
        parts
    }

    #[inline]
    fn is_plain(&self) -> bool {
        self.size == self.bytes.len()
    }
}

/// Each coded chunk and each plain row of a list.
#[inline]
fn entries(mut list: &[u8]) -> impl Iterator<Item = Chunk<'_>> + Clone {
    std::iter::from_fn(move || Chunk::take_entry(&mut list))
}

impl Clone for Changes {
    #[inline]
    fn clone(&self) -> Self {
        Changes::new(self.bytes.clone(), self.size)
    }
}

/// Lists are equal if they have the same rows in the same order, however those are held.
impl PartialEq for Changes {
    fn eq(&self, other: &Self) -> bool {
        self.size == other.size && (self.bytes == other.bytes || self.pack() == other.pack())
    }
}

impl Eq for Changes {}

impl Serialize for Changes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.bytes.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Changes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Changes, D::Error> {
        Bytes::deserialize(deserializer).map(Changes::from_bytes)
    }
}

impl<'a> FromIterator<(Sign, Row<'a>)> for Changes {
    fn from_iter<I: IntoIterator<Item = (Sign, Row<'a>)>>(entries: I) -> Self {
        let mut changes = ChangesBuilder::default();
        for (sign, row) in entries {
            changes.push(sign, row);
        }
        changes.finish()
    }
}

impl fmt::Debug for Changes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let entries: Vec<_> =
            self.iter().map(|(sign, row)| format!("{}{row:?}", if sign == Sign::Insert { '+' } else { '-' })).collect();
        write!(f, "[{}]", entries.join(" "))
    }
}

/// [`Changes`] under construction.
#[derive(Clone, Debug, Default)]
pub struct ChangesBuilder {
    packer: Packer,
    /// By how much its chunks are smaller than their rows.
    saved: usize,
}

impl ChangesBuilder {
    /// Adds an encoded row.
    #[inline]
    pub fn push(&mut self, sign: Sign, row: Row<'_>) {
        self.packer.push(sign, row);
    }

    /// Adds the row that has these values.
    #[inline]
    pub fn push_values<'a>(&mut self, sign: Sign, values: impl IntoIterator<Item = Value<'a>>) {
        self.packer.push_values(sign, values);
    }

    /// Adds the first of some rows, as one chunk of up to `max_bytes`, and returns how many. Rows that are few, long or little
    /// smaller in a chunk are added plain, up to a few times that size. It adds at least one, if there is any.
    ///
    /// `key` is given a row and a column, and `value` a column and a key of it, about once for each distinct key.
    #[inline]
    pub fn push_chunk<'v, K: Copy + Eq + Hash>(
        &mut self,
        sign: Sign,
        rows: Range<usize>,
        width: usize,
        max_bytes: usize,
        key: impl Fn(usize, usize) -> K,
        value: impl Fn(usize, K) -> Value<'v>,
    ) -> usize {
        chunk::push_chunk(self, (sign, rows, width), (MIN_ROWS, max_bytes), key, value)
    }

    /// The same for rows that stay together on their way. Fewer of those are worth a chunk.
    #[inline]
    pub fn push_group<'v, K: Copy + Eq + Hash>(
        &mut self,
        sign: Sign,
        rows: Range<usize>,
        width: usize,
        max_bytes: usize,
        key: impl Fn(usize, usize) -> K,
        value: impl Fn(usize, K) -> Value<'v>,
    ) -> usize {
        chunk::push_chunk(self, (sign, rows, width), (chunk::MIN_GROUP_ROWS, max_bytes), key, value)
    }

    /// Adds every entry of another list.
    pub fn append(&mut self, changes: &Changes) {
        self.push_entries(changes.size, |bytes| bytes.extend_from_slice(&changes.bytes));
    }

    /// Adds the entries that `write` appends, which have this size as plain rows.
    #[inline]
    pub(crate) fn push_entries(&mut self, size: usize, write: impl FnOnce(&mut Vec<u8>)) {
        let size = self.size() + size;
        write(&mut self.packer.entries);
        self.saved = size - self.stored_size();
    }

    /// The [size](Changes::size) so far.
    #[inline]
    pub fn size(&self) -> usize {
        self.packer.size() + self.saved
    }

    /// The length of its [bytes](Changes::bytes) so far.
    #[inline]
    pub fn stored_size(&self) -> usize {
        self.packer.size()
    }

    /// Whether there is no row yet.
    pub fn is_empty(&self) -> bool {
        self.packer.is_empty()
    }

    /// The list so far. The builder starts again from nothing.
    pub fn finish(&mut self) -> Changes {
        let size = self.size();
        self.saved = 0;
        Changes::new(self.packer.finish(), size)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_splits_between_entries() {
        let mut builder = ChangesBuilder::default();
        builder.push_values(Sign::Insert, ["vm-1".into(), 22.into()]);
        builder.push_values(Sign::Delete, []);
        builder.push_values(Sign::Delete, ["vm-2".into(), 443.into()]);
        let mut changes = builder.finish();
        assert_eq!(format!("{:?}", changes.split_front(1)), r#"[+("vm-1", 22)]"#);
        assert_eq!(format!("{:?}", changes.split_front(100)), r#"[-() -("vm-2", 443)]"#);
        assert!(changes.is_empty());
    }
}
