//! The net effect of many changes: each row with the sum of its signs. This is a Z-set, kept consolidated.
//!
//! A row whose sum returns to zero is forgotten, so the size follows the net effect and not the history. Rows are listed
//! in an order that depends on the changes alone, never on a hash, so that a simulated run can be replayed.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::{HashTable, hash_table::Entry};

use crate::{Changes, ChangesBuilder, Row, STREAM_CHUNK_BYTES, Sign};

/// Forgotten rows are swept out once they outnumber both the counted ones and this.
const SWEEP_ROWS: usize = 1024;
/// The same for their bytes, as a few rows may be long.
const SWEEP_BYTES: usize = 1 << 20;

/// Rows with counts other than zero.
#[derive(Clone, Debug, Default)]
pub struct Tally {
    bytes: Vec<u8>,
    slots: Vec<Slot>,
    /// The slots whose count is not zero.
    index: HashTable<u32>,
    hasher: RandomState,
    forgotten_bytes: usize,
}

#[derive(Clone, Copy, Debug)]
struct Slot {
    start: usize,
    length: u32,
    count: i32,
}

impl Slot {
    fn row(self, bytes: &[u8]) -> Row<'_> {
        Row::from_bytes(&bytes[self.start..][..self.length as usize])
    }
}

impl Tally {
    /// Counts one change, and returns the row's new count.
    pub fn add(&mut self, sign: Sign, row: Row<'_>) -> i64 {
        let count = self.add_count(row, sign.count() as i32);
        if self.slots.len() - self.len() > self.len().max(SWEEP_ROWS)
            || self.forgotten_bytes > (self.bytes.len() - self.forgotten_bytes).max(SWEEP_BYTES)
        {
            self.sweep();
        }
        count.into()
    }

    /// Counts every change of a list.
    pub fn add_all(&mut self, changes: &Changes) {
        changes.for_each(|sign, row| _ = self.add(sign, row));
    }

    /// Takes back every change of a list.
    pub fn subtract_all(&mut self, changes: &Changes) {
        changes.for_each(|sign, row| _ = self.add(-sign, row));
    }

    /// For a tally of later deletes: the inserts of a list that none of those cancels. Those that do are taken out, and the list's
    /// own deletes go in. So lists that are passed newest first give their net effect, and only deletes are ever held.
    pub fn cancel(&mut self, changes: &Changes) -> Changes {
        let (has_deletes, has_later_deletes) = (changes.growth() < changes.len() as i64, !self.is_empty());
        let mut is_kept = |sign, row: Row<'_>| {
            let is_counted = sign == Sign::Delete || self.count(row) < 0;
            if is_counted {
                self.add(sign, row);
            }
            !is_counted
        };
        if !has_deletes {
            return if has_later_deletes { changes.filter(|row| is_kept(Sign::Insert, row)) } else { changes.clone() };
        }
        let mut kept = ChangesBuilder::default();
        changes.for_each(|sign, row| {
            if is_kept(sign, row) {
                kept.push(sign, row);
            }
        });
        kept.finish().coded(STREAM_CHUNK_BYTES)
    }

    /// The sum of a row's signs.
    pub fn count(&self, row: Row<'_>) -> i64 {
        let found = self.index.find(self.hasher.hash_one(row), |&at| self.slots[at as usize].row(&self.bytes) == row);
        found.map_or(0, |&at| self.slots[at as usize].count.into())
    }

    /// How many rows have a count.
    pub fn len(&self) -> usize {
        self.index.len()
    }

    /// Whether all changes have cancelled out.
    pub fn is_empty(&self) -> bool {
        self.index.is_empty()
    }

    /// About how much memory it takes.
    pub fn size(&self) -> usize {
        self.bytes.len() + size_of_val(&self.slots[..]) + size_of::<u32>() * self.index.len()
    }

    /// Each row with its count.
    pub fn iter(&self) -> impl Iterator<Item = (Row<'_>, i64)> {
        self.slots.iter().filter(|slot| slot.count != 0).map(|slot| (slot.row(&self.bytes), slot.count.into()))
    }

    /// The shortest list with the same effect. A row appears as often as its count says.
    pub fn to_changes(&self) -> Changes {
        let repeated = |(row, count): (_, i64)| {
            let sign = if count > 0 { Sign::Insert } else { Sign::Delete };
            std::iter::repeat_n((sign, row), count.unsigned_abs() as usize)
        };
        self.iter().flat_map(repeated).collect()
    }

    fn add_count(&mut self, row: Row<'_>, count: i32) -> i32 {
        let Tally { bytes, slots, index, hasher, forgotten_bytes } = self;
        let row_at = |&at: &u32| slots[at as usize].row(bytes);
        match index.entry(hasher.hash_one(row), |at| row_at(at) == row, |at| hasher.hash_one(row_at(at))) {
            Entry::Occupied(entry) => {
                let slot = &mut slots[*entry.get() as usize];
                slot.count += count;
                if slot.count == 0 {
                    entry.remove();
                    *forgotten_bytes += slot.length as usize;
                }
                slot.count
            }
            Entry::Vacant(entry) => {
                entry.insert(slots.len() as u32);
                slots.push(Slot { start: bytes.len(), length: row.as_bytes().len() as u32, count });
                bytes.extend_from_slice(row.as_bytes());
                count
            }
        }
    }

    fn sweep(&mut self) {
        let old = std::mem::take(self);
        for (row, count) in old.iter() {
            self.add_count(row, count as i32);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn churn_leaves_only_its_net_effect() {
        let mut tally = Tally::default();
        let row = |n: i64| Row::encode([n.into()]);
        for n in 0..10_000 {
            tally.add(Sign::Insert, Row::from_bytes(&row(n + 1)));
            tally.add(Sign::Delete, Row::from_bytes(&row(n)));
        }
        assert_eq!(format!("{:?}", tally.to_changes()), "[-(0) +(10000)]");
        assert!(tally.slots.len() <= 2 * SWEEP_ROWS);
    }

    #[test]
    fn a_few_long_rows_that_have_gone_are_not_kept() {
        let (mut tally, row) = (Tally::default(), Row::encode(["a".repeat(1 << 20).as_str().into()]));
        for sign in [Sign::Insert, Sign::Delete].repeat(100) {
            tally.add(sign, Row::from_bytes(&row));
        }
        assert!(tally.bytes.len() <= 2 * row.len());
    }
}
