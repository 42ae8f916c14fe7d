//! A list of rows of one relation, each inserted or deleted.
//!
//! Only this file knows how one is held in memory: at present, in its [packed] encoding. Whoever stores or sends a list asks for that.

use std::{fmt, ops::Neg};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Row, Value,
    packed::{self, Packer, take_entry},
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
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes(Bytes);

impl Changes {
    /// The list that has this [packed] encoding.
    pub fn unpack(bytes: Bytes) -> Self {
        Changes(bytes)
    }

    /// Its [packed] encoding. Callers must not count on that costing nothing.
    #[inline]
    pub fn pack(&self) -> Bytes {
        self.0.clone()
    }

    /// The size of that encoding, in bytes.
    pub fn size(&self) -> usize {
        self.0.len()
    }

    /// Whether there is no row.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The entries.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (Sign, Row<'_>)> + Clone {
        packed::entries(&self.0)
    }

    /// The entries whose rows are wanted. If that is all of them, nothing is copied.
    #[inline]
    pub fn filter<'a>(&'a self, mut is_wanted: impl FnMut(Row<'a>) -> bool) -> Changes {
        // The entries from `run` on are wanted, and have yet to be copied.
        let mut wanted = Vec::new();
        let mut run = &self.0[..];
        let mut rest = &self.0[..];
        while !rest.is_empty() {
            let length = run.len() - rest.len();
            if !is_wanted(take_entry(&mut rest).1) {
                if length > 0 {
                    wanted.extend_from_slice(&run[..length]);
                }
                run = rest;
            }
        }
        if run.len() == self.size() {
            return self.clone();
        }
        wanted.extend_from_slice(run);
        Changes(wanted.into())
    }

    /// Takes entries off the front until they come to at least `size` bytes, or none is left. Nothing is copied.
    pub fn split_front(&mut self, size: usize) -> Changes {
        if self.size() <= size {
            return std::mem::take(self);
        }
        let mut rest = &self.0[..];
        while self.size() - rest.len() < size {
            take_entry(&mut rest);
        }
        let taken = self.size() - rest.len();
        Changes(self.0.split_to(taken))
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
pub struct ChangesBuilder(Packer);

impl ChangesBuilder {
    /// Adds an encoded row.
    #[inline]
    pub fn push(&mut self, sign: Sign, row: Row<'_>) {
        self.0.push(sign, row);
    }

    /// Adds the row that has these values.
    #[inline]
    pub fn push_values<'a>(&mut self, sign: Sign, values: impl IntoIterator<Item = Value<'a>>) {
        self.0.push_values(sign, values);
    }

    /// Adds every entry of another list.
    pub fn append(&mut self, changes: &Changes) {
        self.0.append(changes);
    }

    /// The [size](Changes::size) so far.
    pub fn size(&self) -> usize {
        self.0.size()
    }

    /// Whether there is no row yet.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The list so far. The builder starts again from nothing.
    pub fn finish(&mut self) -> Changes {
        Changes(self.0.finish())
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
