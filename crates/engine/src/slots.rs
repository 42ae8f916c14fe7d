//! A hash table of row ids, for keys that are kept in the rows.
//!
//! A general table would have to read every row to grow, and hides the address at which a search will start. Here a
//! slot holds the hash beside the id, so growing is one pass in order, and [`Slots::warm`] lets the cache misses of a
//! batch of searches overlap.
//!
//! Probing is linear and leaves no tombstones, so the size depends on numbers of keys alone, never on the seed.

use std::{hash::BuildHasher, hint::black_box, ops::BitXor, sync::LazyLock};

use crate::lanes::{Grain, LANES, side_by_side};

/// A row's place in its table.
pub(crate) type RowId = u32;

/// The size of a table with its first key: one cache line.
const MIN_SLOTS: usize = 8;

/// Most searches end within this many slots of their start.
const LIKELY_PROBES: usize = 3;

/// How many rows of [`Slots::insert_all`] have their cache misses together.
const WARMED_ROWS: usize = 64;

/// Secret, so that no tenant can choose numbers that collide.
static SEED: LazyLock<u64> = LazyLock::new(|| foldhash::quality::RandomState::default().hash_one(0));

/// The hash of a key.
#[inline]
pub(crate) fn hash(key: impl Iterator<Item = u32>) -> u32 {
    hash_from(*SEED, key.map(u64::from))
}

/// A hash that depends on its arguments alone.
#[inline]
pub(crate) fn hash_from(seed: u64, key: impl Iterator<Item = u64>) -> u32 {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    let mixed = key.fold(seed, |state, word| {
        let product = u128::from(state ^ word) * u128::from(ODD);
        product as u64 ^ (product >> 64) as u64
    });
    (mixed.wrapping_mul(ODD) >> 32) as u32
}

/// Row ids by the hash of a key. At most three quarters of the slots are taken.
#[derive(Debug, Default)]
pub(crate) struct Slots {
    /// The hash in the high half, and the id plus one in the low half; 0 if vacant. There are 0 or 2^n.
    slots: Box<[u64]>,
    taken: usize,
}

impl Slots {
    /// A table that need not grow for this many keys.
    pub fn with_room(keys: usize) -> Slots {
        let slots = if keys == 0 { 0 } else { MIN_SLOTS.max((4 * keys).div_ceil(3).next_power_of_two()) };
        Slots { slots: vec![0; slots].into(), taken: 0 }
    }

    /// The row with this hash that `matches`.
    #[inline(always)]
    pub fn find(&self, hash: u32, matches: impl Fn(RowId) -> bool) -> Option<RowId> {
        let mut at = self.home(hash);
        loop {
            let slot = *self.slots.get(at).filter(|&&slot| slot != 0)?;
            if hash_in(slot) == hash && matches(row_in(slot)) {
                return Some(row_in(slot));
            }
            at = self.after(at);
        }
    }

    /// Adds a row whose key is not here.
    #[inline]
    pub fn insert(&mut self, hash: u32, row: RowId) {
        if 4 * self.taken >= 3 * self.slots.len() {
            self.grow();
        }
        self.taken += 1;
        self.place(slot(hash, row));
    }

    /// Adds many rows, each given with its hash. One that is the `same` as a row that is here, or that is given before
    /// it, is left out. Returns the row that stands for each. Room is made for all, even those that are left out.
    ///
    /// A search stays near its start, so each lane takes the rows that start in a region of its own.
    pub fn insert_all(
        &mut self,
        rows: &[(u32, RowId)],
        same: impl Fn(RowId, RowId) -> bool + Sync,
        grain: Grain,
    ) -> Vec<RowId> {
        if 4 * (self.taken + rows.len()) > 3 * self.slots.len() {
            self.grow_in_lanes(self.taken + rows.len(), grain);
        }
        let left_out = side_by_side(grain, self.regions(), |region| region.insert_all(rows, &same)).concat();
        self.taken += rows.len() - left_out.len();

        let mut standing = Vec::from_iter(rows.iter().map(|&(_, row)| row));
        for (at, twin) in left_out {
            let (hash, row) = rows[at];
            match twin.or_else(|| self.find(hash, |other| same(row, other))) {
                Some(twin) => standing[at] = twin,
                None => self.insert(hash, row),
            }
        }
        standing
    }

    /// Lets another row stand for a key.
    pub fn replace(&mut self, hash: u32, old: RowId, new: RowId) {
        self.slots[self.position(hash, old)] = slot(hash, new);
    }

    /// Removes a row that is here, and moves back those that had to pass it.
    pub fn remove(&mut self, hash: u32, row: RowId) {
        let mut hole = self.position(hash, row);
        let mut at = self.after(hole);
        while self.slots[at] != 0 {
            let distance = |from: usize| at.wrapping_sub(from) & (self.slots.len() - 1);
            if distance(self.home(hash_in(self.slots[at]))) >= distance(hole) {
                self.slots[hole] = self.slots[at];
                hole = at;
            }
            at = self.after(at);
        }
        self.slots[hole] = 0;
        self.taken -= 1;
    }

    /// Reads what searches for these hashes will read: their slots, and through `peek` the rows that they are likely
    /// to find. No read waits for another, so the misses overlap.
    #[inline]
    pub fn warm(&self, hashes: &[u32], peek: impl Fn(RowId) -> u32) {
        let Some(last) = self.slots.len().checked_sub(1) else { return };
        let ends = |&hash: &u32| self.slots[self.home(hash)] ^ self.slots[(self.home(hash) + LIKELY_PROBES) & last];
        black_box(hashes.iter().map(ends).fold(0, BitXor::bitxor));
        black_box(hashes.iter().filter_map(|&hash| self.find(hash, |_| true)).map(peek).fold(0, BitXor::bitxor));
    }

    /// Removes the rows that are not to be kept, and shrinks to fit the others.
    pub fn retain(&mut self, keep: impl Fn(RowId) -> bool) {
        let kept: Vec<_> = self.slots.iter().copied().filter(|&slot| slot != 0 && keep(row_in(slot))).collect();
        *self = Slots::with_room(kept.len());
        kept.into_iter().for_each(|slot| self.insert(hash_in(slot), row_in(slot)));
    }

    pub fn len(&self) -> usize {
        self.taken
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.slots)
    }

    #[cold]
    fn grow(&mut self) {
        let larger = vec![0; MIN_SLOTS.max(2 * self.slots.len())].into();
        for slot in std::mem::replace(&mut self.slots, larger).into_iter().filter(|&slot| slot != 0) {
            self.place(slot);
        }
    }

    /// Makes room for this many keys. They keep their order, so each lane fills a region from its part of the old.
    fn grow_in_lanes(&mut self, keys: usize, grain: Grain) {
        let old = std::mem::replace(&mut self.slots, Slots::with_room(keys).slots);
        let left_out = side_by_side(grain, self.regions(), |region| region.take_over(&old));
        left_out.into_iter().flatten().for_each(|slot| self.place(slot));
    }

    /// One for each lane.
    fn regions(&mut self) -> Vec<Region<'_>> {
        let (all, length) = (self.slots.len(), self.slots.len().div_ceil(LANES).max(1));
        let regions = (0..).step_by(length).zip(self.slots.chunks_mut(length));
        regions.map(|(start, slots)| Region { slots, start, all }).collect()
    }

    #[inline]
    fn place(&mut self, slot: u64) {
        let mut at = self.home(hash_in(slot));
        while self.slots[at] != 0 {
            at = self.after(at);
        }
        self.slots[at] = slot;
    }

    fn position(&self, hash: u32, row: RowId) -> usize {
        let mut at = self.home(hash);
        while self.slots[at] != slot(hash, row) {
            assert_ne!(self.slots[at], 0, "a row is missing from a hash table");
            at = self.after(at);
        }
        at
    }

    #[inline]
    fn home(&self, hash: u32) -> usize {
        home(hash, self.slots.len())
    }

    #[inline]
    fn after(&self, at: usize) -> usize {
        (at + 1) & (self.slots.len() - 1)
    }
}

/// Some neighbouring slots, among `all`.
struct Region<'a> {
    slots: &'a mut [u64],
    start: usize,
    all: usize,
}

impl Region<'_> {
    /// Fills itself from the same part of a smaller table. Returns the slots of that part that find no place here.
    fn take_over(self, smaller: &[u64]) -> Vec<u64> {
        let Region { slots, start, all } = self;
        // A fresh page that is read before it is written faults twice, and the second time interrupts other threads.
        slots.fill(0);
        let [from, to] = [start, start + slots.len()].map(|at| at * smaller.len() / all);
        let mut left_out = Vec::new();
        for &slot in smaller[from..to].iter().filter(|&&slot| slot != 0) {
            let first = home(hash_in(slot), all).wrapping_sub(start);
            match slots.iter_mut().skip(first).find(|slot| **slot == 0) {
                Some(vacant) => *vacant = slot,
                None => left_out.push(slot),
            }
        }
        left_out
    }

    /// Adds the rows that start here. Returns the places of those that it leaves out, in order: each with the same row
    /// that was here, or with none if its search reached the end of the region.
    fn insert_all(self, rows: &[(u32, RowId)], same: impl Fn(RowId, RowId) -> bool) -> Vec<(usize, Option<RowId>)> {
        let Region { slots, start, all } = self;
        let (first, last) = (|at: usize| home(rows[at].0, all).wrapping_sub(start), slots.len() - 1);
        let (own, mut left_out) = (Vec::from_iter((0..rows.len()).filter(|&at| first(at) <= last)), Vec::new());
        for group in own.chunks(WARMED_ROWS) {
            let ends = |&at: &usize| slots[first(at)] ^ slots[last.min(first(at) + LIKELY_PROBES)];
            black_box(group.iter().map(ends).fold(0, BitXor::bitxor));
            for &at in group {
                let (hash, row) = rows[at];
                let ends_search = |slot: u64| slot == 0 || hash_in(slot) == hash && same(row, row_in(slot));
                match slots[first(at)..].iter_mut().find(|slot| ends_search(**slot)) {
                    Some(vacant @ 0) => *vacant = slot(hash, row),
                    end => left_out.push((at, end.map(|twin| row_in(*twin)))),
                }
            }
        }
        left_out
    }
}

/// Where a search starts among so many slots. By the high bits, so that keys keep their order when the table grows.
#[inline]
fn home(hash: u32, slots: usize) -> usize {
    ((u64::from(hash) * slots as u64) >> 32) as usize
}

fn slot(hash: u32, row: RowId) -> u64 {
    u64::from(hash) << 32 | u64::from(row + 1)
}

fn hash_in(slot: u64) -> u32 {
    (slot >> 32) as u32
}

fn row_in(slot: u64) -> RowId {
    slot as u32 - 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_are_found_among_collisions_that_wrap_around_the_end() {
        let hash = |row: RowId| [u32::MAX, 0, u32::MAX - (1 << 27), 1 << 27][row as usize % 4];
        let (mut slots, mut present) = (Slots::default(), [false; 40]);
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..2000 {
            let row = random.u32(..40);
            present[row as usize] ^= true;
            if present[row as usize] {
                slots.insert(hash(row), row)
            } else {
                slots.remove(hash(row), row)
            }
            for (row, present) in (0..).zip(present) {
                assert_eq!(slots.find(hash(row), |found| found == row).is_some(), present);
            }
        }
    }

    #[test]
    fn a_table_that_grows_in_lanes_keeps_its_rows_and_is_as_large_as_one_that_grows_alone() {
        let mut random = fastrand::Rng::with_seed(1);
        // Crowds that reach over the ends of regions, and of the table.
        let crowded = [u32::MAX, 0, u32::MAX / LANES as u32, u32::MAX / 2];
        let hash = |row: RowId| crowded.get(row as usize % 16).copied().unwrap_or_else(|| random.u32(..));
        let rows = Vec::from_iter((0..2000).map(hash).zip(0..));
        let (mut slots, mut alone) = (Slots::default(), Slots::default());
        for end in [1, 6, 7, 13, 100, 200, 2000] {
            let more = &rows[slots.len()..end];
            slots.insert_all(more, |a, b| a == b, Grain::default());
            more.iter().for_each(|&(hash, row)| alone.insert(hash, row));
            assert!(rows[..end].iter().all(|&(hash, row)| slots.find(hash, |found| found == row).is_some()));
            assert_eq!((slots.slots.iter().filter(|&&slot| slot != 0).count(), slots.bytes()), (end, alone.bytes()));
        }
    }
}
