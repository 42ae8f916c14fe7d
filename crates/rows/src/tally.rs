//! The net effect of many changes: each row with the sum of its signs. This is a Z-set, kept consolidated.
//!
//! A row whose sum returns to zero is forgotten, so the size follows the net effect and not the history. Rows are listed
//! in an order that depends on the changes alone, never on a hash, so that a simulated run can be replayed.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;

use crate::{Changes, Row, Sign};

/// Forgotten rows are swept out once they outnumber both the counted ones and this.
const SWEEP_ROWS: usize = 1024;
/// The same for their bytes, as a few rows may be long.
const SWEEP_BYTES: usize = 1 << 20;
/// While no row is added, that waits until they are this many times as many.
const SHRINKAGE: usize = 8;

/// Rows with counts other than zero.
#[derive(Clone, Debug, Default)]
pub struct Tally {
    bytes: Vec<u8>,
    slots: Vec<Slot>,
    /// The last slot of each row, with its hash. So growing reads no row.
    index: HashTable<(u32, u32)>,
    hasher: RandomState,
    /// The slot after the last that was found. Rows tend to go in the order in which they came.
    finger: usize,
    forgotten_rows: usize,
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
        self.add_count(row, sign.count() as i32).into()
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
        if !has_deletes && !has_later_deletes {
            return changes.clone();
        }
        changes.filter_signed(|sign, row| match sign {
            Sign::Delete => {
                self.add(sign, row);
                false
            }
            Sign::Insert => !self.take_delete(row),
        })
    }

    /// Takes out one delete of a row, and returns whether it had any.
    pub fn take_delete(&mut self, row: Row<'_>) -> bool {
        let delete = self.find(row).filter(|&at| self.slots[at].count < 0);
        delete.map(|at| self.change(at, 1)).is_some()
    }

    /// The sum of a row's signs.
    pub fn count(&self, row: Row<'_>) -> i64 {
        self.find(row).map_or(0, |at| self.slots[at].count.into())
    }

    /// How many rows have a count.
    pub fn len(&self) -> usize {
        self.slots.len() - self.forgotten_rows
    }

    /// Whether all changes have cancelled out.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// About how much memory it takes.
    pub fn size(&self) -> usize {
        self.bytes.len() + size_of_val(&self.slots[..]) + size_of::<(u32, u32)>() * self.index.len()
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

    /// The slot of a row that has a count.
    fn find(&self, row: Row<'_>) -> Option<usize> {
        let has_row =
            |at: usize| self.slots.get(at).is_some_and(|slot| slot.count != 0 && slot.row(&self.bytes) == row);
        if has_row(self.finger) {
            return Some(self.finger);
        }
        let hash = self.hasher.hash_one(row) as u32;
        self.index.find(widen(hash), |&(own, at)| own == hash && has_row(at as usize)).map(|&(_, at)| at as usize)
    }

    fn change(&mut self, at: usize, change: i32) -> i32 {
        let slot = &mut self.slots[at];
        (slot.count, self.finger) = (slot.count + change, at + 1);
        if slot.count != 0 {
            return slot.count;
        }
        self.forgotten_rows += 1;
        self.forgotten_bytes += slot.length as usize;
        // One that only shrinks is swept late, or each row would be moved once more on average.
        if self.has_garbage(SHRINKAGE) {
            self.sweep();
        }
        0
    }

    fn add_count(&mut self, row: Row<'_>, count: i32) -> i32 {
        if let Some(at) = self.find(row) {
            return self.change(at, count);
        }
        if self.has_garbage(1) {
            self.sweep();
        }
        let Tally { bytes, slots, index, hasher, .. } = self;
        let hash = hasher.hash_one(row) as u32;
        let is_earlier = |&(own, at): &(u32, u32)| own == hash && slots[at as usize].count == 0;
        let at = u32::try_from(slots.len()).expect("a tally has fewer than 2^32 rows");
        index.entry(widen(hash), is_earlier, |&(hash, _)| widen(hash)).insert((hash, at));
        slots.push(Slot { start: bytes.len(), length: row.as_bytes().len() as u32, count });
        bytes.extend_from_slice(row.as_bytes());
        count
    }

    /// Whether the forgotten rows are worth a sweep, and are more than so many times the others.
    fn has_garbage(&self, times: usize) -> bool {
        self.forgotten_rows > (times * self.len()).max(SWEEP_ROWS)
            || self.forgotten_bytes > (times * (self.bytes.len() - self.forgotten_bytes)).max(SWEEP_BYTES)
    }

    fn sweep(&mut self) {
        let old = std::mem::take(self);
        for (row, count) in old.iter() {
            self.add_count(row, count as i32);
        }
    }
}

/// The table takes bits from both ends of a hash.
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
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
    fn it_agrees_with_a_map_while_runs_of_rows_come_and_go() {
        let (mut tally, mut model, mut random) = (Tally::default(), vec![0; 6000], fastrand::Rng::with_seed(1));
        for _ in 0..400 {
            let (first, is_cancelling) = (random.usize(..3000), random.u8(..3) > 0);
            for (n, count) in model.iter_mut().enumerate().skip(first).take(random.usize(..3000)) {
                let sign =
                    if if is_cancelling { *count > 0 } else { random.bool() } { Sign::Delete } else { Sign::Insert };
                *count += sign.count();
                assert_eq!(tally.add(sign, Row::from_bytes(&Row::encode([(n as i64).into()]))), *count);
            }
            assert_eq!([tally.len(), tally.iter().count()], [model.iter().filter(|&&count| count != 0).count(); 2]);
        }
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
