//! Open addressing with linear probing, over slots that each hold a row id and some bits of its key's hash.
//!
//! A general-purpose table would have to read every row to grow, and hides the address at which a probe will start.
//! Here growing is one sequential pass, and [`Slots::prefetch`] lets the cache misses of a batch of lookups overlap.
//!
//! Deletion shifts entries back (Knuth's Algorithm R) and leaves no tombstones. So the size depends on the number of
//! keys alone, never on the seed.

use std::{
    fmt::Debug,
    hint::black_box,
    ops::{BitXor, Range},
};

use super::hash::RowId;
use crate::parallel::{Buckets, PARTITIONS, Parallelism, extend_with_zeros, parallel_map};

/// The size of a table with its first key.
const MIN_SLOTS: usize = 8;

/// Most searches end within this many slots of their start.
const LIKELY_PROBES: usize = 3;

/// How many rows of [`Slots::find_all`] and [`Slots::insert_all`] have their cache misses together.
const PREFETCHED_ROWS: usize = 64;

/// The high bits of a hash, and below them a row's id plus one. The default is a vacant slot.
pub(crate) trait Slot: Copy + Debug + Default + Eq + BitXor<Output = Self> + Send + Sync {
    const VACANT: Self;
    /// The bits of a hash that it has.
    const HASH_MASK: u32;

    fn new(hash: u32, row: RowId) -> Self;
    fn hash(self) -> u32;
    fn row(self) -> RowId;
}

/// A narrow slot holds ids below this. That leaves 17 bits of the hash, so a lookup in the fullest table compares its key
/// with a wrong row one time in four.
pub(super) const NARROW_IDS: RowId = (1 << 15) - 1;

impl Slot for u32 {
    const VACANT: u32 = 0;
    const HASH_MASK: u32 = !NARROW_IDS;

    #[inline(always)]
    fn new(hash: u32, row: RowId) -> u32 {
        assert!(row < NARROW_IDS, "a hash table was not widened in time");
        hash & Self::HASH_MASK | (row + 1)
    }

    #[inline(always)]
    fn hash(self) -> u32 {
        self & Self::HASH_MASK
    }

    #[inline(always)]
    fn row(self) -> RowId {
        (self & NARROW_IDS) - 1
    }
}

impl Slot for u64 {
    const VACANT: u64 = 0;
    const HASH_MASK: u32 = u32::MAX;

    #[inline(always)]
    fn new(hash: u32, row: RowId) -> u64 {
        u64::from(hash) << 32 | u64::from(row + 1)
    }

    #[inline(always)]
    fn hash(self) -> u32 {
        (self >> 32) as u32
    }

    #[inline(always)]
    fn row(self) -> RowId {
        self as u32 - 1
    }
}

/// Row ids by the hash of a key. At most three quarters of the slots are taken.
#[derive(Debug, Default)]
pub(crate) struct Slots<S> {
    /// There are 0 or 2^n.
    slots: Box<[S]>,
    taken: usize,
}

impl<S: Slot> Slots<S> {
    /// A table that need not grow for this many keys.
    pub fn with_capacity(keys: usize) -> Self {
        Slots { slots: vacant_slots(slots_for(keys)), taken: 0 }
    }

    /// The row with this hash that `matches`.
    #[inline(always)]
    pub fn find(&self, hash: u32, matches: impl Fn(RowId) -> bool) -> Option<RowId> {
        let mut at = self.home(hash);
        loop {
            let slot = *self.slots.get(at).filter(|&&slot| slot != S::VACANT)?;
            if slot.hash() == hash & S::HASH_MASK && matches(slot.row()) {
                return Some(slot.row());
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
        self.place(S::new(hash, row));
    }

    /// Searches for many keys, so that their cache misses overlap, and tells `found` the place, hash and row of each.
    /// `peek` reads from a row, and `matches` compares the key at a place with one.
    #[inline(always)]
    pub fn find_all(
        &self,
        keys: usize,
        hash_of: impl Fn(usize) -> u32,
        peek: impl Fn(RowId) -> u32,
        matches: impl Fn(usize, RowId) -> bool,
        mut found: impl FnMut(usize, u32, Option<RowId>),
    ) {
        let (mut hashes, mut likely) = ([0; PREFETCHED_ROWS], [None; PREFETCHED_ROWS]);
        for start in (0..keys).step_by(PREFETCHED_ROWS) {
            let hashes = &mut hashes[..PREFETCHED_ROWS.min(keys - start)];
            (start..).zip(&mut *hashes).for_each(|(at, hash)| *hash = hash_of(at));
            self.prefetch_slots(hashes);
            hashes.iter().zip(&mut likely).for_each(|(&hash, likely)| *likely = self.find(hash, |_| true));
            black_box(likely[..hashes.len()].iter().flatten().fold(0, |all, &row| all ^ peek(row)));
            for (at, (&hash, likely)) in (start..).zip(hashes.iter().zip(likely)) {
                let is_other = matches!(likely, Some(row) if !matches(at, row));
                found(at, hash, if is_other { self.find(hash, |row| matches(at, row)) } else { likely });
            }
        }
    }

    /// Adds many rows whose keys differ and are not here. Each is given with its hash, in the bucket of its [`region`].
    ///
    /// A search stays near its start, so each partition fills one region.
    pub fn insert_all(&mut self, rows: &[Buckets<(u32, RowId)>], parallelism: Parallelism) {
        self.taken += rows.iter().flatten().map(Vec::len).sum::<usize>();
        if 4 * self.taken > 3 * self.slots.len() {
            self.grow_in_parallel(parallelism);
        }
        let overflow = parallel_map(parallelism, self.regions().enumerate(), |(number, mut region)| {
            rows.iter().for_each(|buckets| region.insert_all(&buckets[number]));
            region.overflow
        });
        overflow.into_iter().flatten().for_each(|slot| self.place(slot));
    }

    /// Replaces the row that represents a key.
    pub fn replace(&mut self, hash: u32, old: RowId, new: RowId) {
        self.slots[self.position(hash, old)] = S::new(hash, new);
    }

    /// Removes a row that is here, and moves back those that had to pass it.
    pub fn remove(&mut self, hash: u32, row: RowId) {
        let mut hole = self.position(hash, row);
        let mut at = self.after(hole);
        while self.slots[at] != S::VACANT {
            let distance = |from: usize| at.wrapping_sub(from) & (self.slots.len() - 1);
            if distance(self.home(self.slots[at].hash())) >= distance(hole) {
                self.slots[hole] = self.slots[at];
                hole = at;
            }
            at = self.after(at);
        }
        self.slots[hole] = S::VACANT;
        self.taken -= 1;
    }

    /// Reads what searches for these hashes will read: their slots, and through `peek` the rows that they are likely
    /// to find. No read waits for another, so the misses overlap.
    #[inline]
    pub fn prefetch(&self, hashes: &[u32], peek: impl Fn(RowId) -> u32) {
        self.prefetch_slots(hashes);
        black_box(hashes.iter().filter_map(|&hash| self.find(hash, |_| true)).map(peek).fold(0, BitXor::bitxor));
    }

    /// Removes the rows that are not to be kept, and shrinks to fit the others.
    pub fn retain(&mut self, keep: impl Fn(RowId) -> bool) {
        let kept: Vec<_> = self.slots.iter().copied().filter(|&slot| slot != S::VACANT && keep(slot.row())).collect();
        *self = Slots::with_capacity(kept.len());
        kept.into_iter().for_each(|slot| self.insert(slot.hash(), slot.row()));
    }

    pub fn ids(&self) -> impl Iterator<Item = RowId> {
        self.slots.iter().filter(|&&slot| slot != S::VACANT).map(|slot| slot.row())
    }

    pub fn len(&self) -> usize {
        self.taken
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.slots)
    }

    #[inline]
    fn prefetch_slots(&self, hashes: &[u32]) {
        let Some(last) = self.slots.len().checked_sub(1) else { return };
        let ends = |&hash: &u32| self.slots[self.home(hash)] ^ self.slots[(self.home(hash) + LIKELY_PROBES) & last];
        black_box(hashes.iter().map(ends).fold(S::VACANT, BitXor::bitxor));
    }

    #[cold]
    fn grow(&mut self) {
        let larger = vacant_slots(MIN_SLOTS.max(2 * self.slots.len()));
        for slot in std::mem::replace(&mut self.slots, larger).into_iter().filter(|&slot| slot != S::VACANT) {
            self.place(slot);
        }
    }

    /// Makes room for all that are taken. Keys keep their order, so each partition fills a region from its part of the old.
    fn grow_in_parallel(&mut self, parallelism: Parallelism) {
        let mut larger = Vec::with_capacity(slots_for(self.taken));
        extend_with_zeros(parallelism, &mut larger, slots_for(self.taken));
        let old = std::mem::replace(&mut self.slots, larger.into());
        let overflow = parallel_map(parallelism, self.regions().enumerate(), |(number, mut region)| {
            old[bounds(number, old.len())]
                .iter()
                .filter(|&&slot| slot != S::VACANT)
                .for_each(|&slot| region.place(slot));
            region.overflow
        });
        overflow.into_iter().flatten().for_each(|slot| self.place(slot));
    }

    /// One for each partition.
    fn regions(&mut self) -> impl Iterator<Item = Region<'_, S>> {
        let (all, mut rest) = (self.slots.len(), &mut self.slots[..]);
        (0..PARTITIONS).map(move |number| {
            let bounds = bounds(number, all);
            let slots = rest.split_off_mut(..bounds.len()).expect("regions within the table");
            Region { slots, start: bounds.start, all, overflow: Vec::new() }
        })
    }

    #[inline]
    fn place(&mut self, slot: S) {
        let mut at = self.home(slot.hash());
        while self.slots[at] != S::VACANT {
            at = self.after(at);
        }
        self.slots[at] = slot;
    }

    fn position(&self, hash: u32, row: RowId) -> usize {
        let mut at = self.home(hash);
        while self.slots[at] != S::new(hash, row) {
            assert_ne!(self.slots[at], S::VACANT, "a row is missing from a hash table");
            at = self.after(at);
        }
        at
    }

    #[inline]
    fn home(&self, hash: u32) -> usize {
        home(hash & S::HASH_MASK, self.slots.len())
    }

    #[inline]
    fn after(&self, at: usize) -> usize {
        (at + 1) & (self.slots.len() - 1)
    }
}

/// The slots are written at once. A fresh page that is read before it is written faults twice, and the second time
/// interrupts other threads.
fn vacant_slots<S: Slot>(count: usize) -> Box<[S]> {
    let mut slots = Vec::with_capacity(count);
    black_box(&mut slots).resize(count, S::VACANT);
    slots.into()
}

/// Some neighbouring slots, among `all`.
struct Region<'a, S> {
    slots: &'a mut [S],
    start: usize,
    all: usize,
    /// What found no place before the end of the region.
    overflow: Vec<S>,
}

impl<S: Slot> Region<'_, S> {
    fn insert_all(&mut self, rows: &[(u32, RowId)]) {
        for group in rows.chunks(PREFETCHED_ROWS) {
            let firsts = group.iter().filter_map(|&(hash, _)| self.slots.get(self.home(hash)));
            black_box(firsts.copied().fold(S::VACANT, BitXor::bitxor));
            group.iter().for_each(|&(hash, row)| self.place(S::new(hash, row)));
        }
    }

    #[inline]
    fn place(&mut self, slot: S) {
        let first = self.home(slot.hash());
        match self.slots.iter_mut().skip(first).find(|slot| **slot == S::VACANT) {
            Some(vacant) => *vacant = slot,
            None => self.overflow.push(slot),
        }
    }

    #[inline]
    fn home(&self, hash: u32) -> usize {
        home(hash & S::HASH_MASK, self.all).wrapping_sub(self.start)
    }
}

/// The range of a region in a table of this many slots.
fn bounds(region: usize, slots: usize) -> Range<usize> {
    region * slots / PARTITIONS..(region + 1) * slots / PARTITIONS
}

fn slots_for(keys: usize) -> usize {
    if keys == 0 { 0 } else { MIN_SLOTS.max((4 * keys).div_ceil(3).next_power_of_two()) }
}

/// Where a probe starts in a table of this many slots. By the high bits, so that keys keep their order when the table
/// grows.
#[inline]
pub(super) fn home(hash: u32, slots: usize) -> usize {
    ((u64::from(hash) * slots as u64) >> 32) as usize
}

#[cfg(test)]
mod tests {
    use super::{super::hash::region, *};

    #[test]
    fn rows_are_found_among_collisions_that_wrap_around_the_end() {
        find_among_collisions::<u32>();
        find_among_collisions::<u64>();
    }

    fn find_among_collisions<S: Slot>() {
        let hash = |row: RowId| [u32::MAX, 0, u32::MAX - (1 << 27), 1 << 27][row as usize % 4];
        let (mut slots, mut present) = (Slots::<S>::default(), [false; 40]);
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
    fn a_table_that_grows_in_parallel_keeps_its_rows_and_is_as_large_as_one_that_grows_alone() {
        grow_in_parallel::<u32>();
        grow_in_parallel::<u64>();
    }

    fn grow_in_parallel<S: Slot>() {
        let mut random = fastrand::Rng::with_seed(1);
        // Clusters of collisions that cross the ends of regions, and of the table.
        let crowded = [u32::MAX, 0, u32::MAX / PARTITIONS as u32, u32::MAX / 2];
        let hash = |row: RowId| crowded.get(row as usize % 16).copied().unwrap_or_else(|| random.u32(..));
        let rows = Vec::from_iter((0..2000).map(hash).zip(0..));
        let (mut slots, mut alone) = (Slots::<S>::default(), Slots::<S>::default());
        for end in [1, 6, 7, 13, 100, 200, 2000] {
            let more = &rows[slots.len()..end];
            let mut buckets = Buckets::default();
            more.iter().for_each(|&row| buckets[region(row.0)].push(row));
            slots.insert_all(&[buckets], Parallelism::default());
            more.iter().for_each(|&(hash, row)| alone.insert(hash, row));
            assert!(rows[..end].iter().all(|&(hash, row)| slots.find(hash, |found| found == row).is_some()));
            assert_eq!(
                (slots.slots.iter().filter(|&&slot| slot != S::VACANT).count(), slots.bytes()),
                (end, alone.bytes())
            );
        }
    }
}
