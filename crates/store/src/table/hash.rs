//! A hash table of row ids, for keys that are stored in the rows; and its hash function.
//!
//! Most tables are small, and their hash tables would take more memory than their rows. So a table starts with `slots`
//! of four bytes. Before its ids outgrow those, its owner widens it to eight, which hashes every key again.

use std::{hash::BuildHasher, sync::LazyLock};

use super::slots::{NARROW_IDS, Slots, home};
use crate::parallel::{Buckets, PARTITIONS, Parallelism};

/// A row's place in its table.
pub type RowId = u32;

/// Secret, so that no tenant can choose numbers that collide.
static SEED: LazyLock<u64> = LazyLock::new(|| foldhash::quality::RandomState::default().hash_one(0));

/// The hash of a key.
#[inline]
pub(crate) fn hash(key: impl Iterator<Item = u32>) -> u32 {
    hash_from(*SEED, key.map(u64::from))
}

/// A hash that depends on its arguments alone.
#[inline]
pub fn hash_from(seed: u64, key: impl Iterator<Item = u64>) -> u32 {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    let mixed = key.fold(seed, |state, word| {
        let product = u128::from(state ^ word) * u128::from(ODD);
        product as u64 ^ (product >> 64) as u64
    });
    (mixed.wrapping_mul(ODD) >> 32) as u32
}

/// The region, one for each partition, in which a search for this hash starts.
#[inline]
pub(crate) fn region(hash: u32) -> usize {
    home(hash, PARTITIONS)
}

/// Row ids by the hash of a key. Where its methods have no comment, they are those of [`Slots`].
#[derive(Debug)]
pub(crate) enum IdTable {
    Narrow(Slots<u32>),
    Wide(Slots<u64>),
}

/// Evaluates an expression for whichever kind of slots a table has.
macro_rules! with_slots {
    ($table:expr, $slots:ident => $body:expr) => {
        match $table {
            IdTable::Narrow($slots) => $body,
            IdTable::Wide($slots) => $body,
        }
    };
}

impl Default for IdTable {
    fn default() -> IdTable {
        IdTable::Narrow(Slots::default())
    }
}

impl IdTable {
    /// A table that need not grow or be widened for the ids below `bound`.
    pub fn with_capacity(bound: RowId) -> IdTable {
        match bound {
            ..=NARROW_IDS => IdTable::Narrow(Slots::with_capacity(bound as usize)),
            _ => IdTable::Wide(Slots::with_capacity(bound as usize)),
        }
    }

    /// The memory of one with so many keys that is two thirds full.
    pub fn typical_bytes(keys: usize) -> usize {
        keys * if keys > NARROW_IDS as usize { size_of::<u64>() } else { size_of::<u32>() } * 3 / 2
    }

    /// Lets it hold the ids below `bound`. `hash_of` hashes the key of a row that it has.
    #[inline]
    pub fn allow_ids(&mut self, bound: RowId, hash_of: impl Fn(RowId) -> u32) {
        if let (IdTable::Narrow(narrow), true) = (&*self, bound > NARROW_IDS) {
            let mut wide = Slots::with_capacity(narrow.len());
            narrow.ids().for_each(|id| wide.insert(hash_of(id), id));
            *self = IdTable::Wide(wide);
        }
    }

    #[inline(always)]
    pub fn find(&self, hash: u32, matches: impl Fn(RowId) -> bool) -> Option<RowId> {
        with_slots!(self, slots => slots.find(hash, matches))
    }

    #[inline(always)]
    pub fn find_all(
        &self,
        keys: usize,
        hash_of: impl Fn(usize) -> u32,
        peek: impl Fn(RowId) -> u32,
        matches: impl Fn(usize, RowId) -> bool,
        found: impl FnMut(usize, u32, Option<RowId>),
    ) {
        with_slots!(self, slots => slots.find_all(keys, hash_of, peek, matches, found))
    }

    #[inline]
    pub fn prefetch(&self, hashes: &[u32], peek: impl Fn(RowId) -> u32) {
        with_slots!(self, slots => slots.prefetch(hashes, peek))
    }

    #[inline]
    pub fn insert(&mut self, hash: u32, row: RowId) {
        with_slots!(self, slots => slots.insert(hash, row))
    }

    pub fn insert_all(&mut self, rows: &[Buckets<(u32, RowId)>], parallelism: Parallelism) {
        with_slots!(self, slots => slots.insert_all(rows, parallelism))
    }

    pub fn replace(&mut self, hash: u32, old: RowId, new: RowId) {
        with_slots!(self, slots => slots.replace(hash, old, new))
    }

    pub fn remove(&mut self, hash: u32, row: RowId) {
        with_slots!(self, slots => slots.remove(hash, row))
    }

    pub fn retain(&mut self, keep: impl Fn(RowId) -> bool) {
        with_slots!(self, slots => slots.retain(keep))
    }

    pub fn len(&self) -> usize {
        with_slots!(self, slots => slots.len())
    }

    pub fn bytes(&self) -> usize {
        with_slots!(self, slots => slots.bytes())
    }
}
