//! Finds the repetitions among keys that several partitions hold, by a parallel hash partition.
//!
//! Equal keys have equal hashes and so meet in one region, whose table is small enough for a core's cache. Of equal
//! keys the first is that of the lowest partition, and there of the lowest place, so it does not depend on the hash.

use super::slots::Slots;
use crate::parallel::{Buckets, PARTITIONS, Parallelism, parallel_map};

/// A partition's keys by region, each with its hash.
pub(super) type Keys = Buckets<(u32, KeyRef)>;

/// A key's partition, and its place in that partition's list.
#[derive(Clone, Copy)]
pub(super) struct KeyRef(u32);

impl KeyRef {
    #[inline]
    pub fn new(partition: usize, at: usize) -> KeyRef {
        KeyRef(u32::try_from(at * PARTITIONS + partition).expect("a morsel of limited size"))
    }

    #[inline]
    pub fn partition(self) -> usize {
        self.0 as usize % PARTITIONS
    }

    #[inline]
    pub fn at(self) -> usize {
        self.0 as usize / PARTITIONS
    }
}

/// The keys of one region, by the partition that has each first.
#[derive(Default)]
pub(super) struct Distinct {
    /// Each with its hash.
    pub firsts: Buckets<(u32, KeyRef)>,
    /// Each with the first that it repeats. Those of one first are in order.
    pub repeats: Buckets<(KeyRef, KeyRef)>,
}

/// Takes the keys of each partition, and returns those of each region.
pub(super) fn distinct(
    keys: &[Keys],
    same: impl Fn(KeyRef, KeyRef) -> bool + Sync,
    parallelism: Parallelism,
) -> Vec<Distinct> {
    parallel_map(parallelism, 0..PARTITIONS, |region| {
        let lists = keys.iter().map(|buckets| &buckets[region]);
        // Twice the room that is needed, for short probes.
        let mut seen = Slots::<u64>::with_capacity(2 * lists.clone().map(Vec::len).sum::<usize>());
        let mut distinct = Distinct::default();
        for (partition, list) in lists.enumerate() {
            distinct.firsts[partition].reserve(list.len());
            for &(hash, place) in list {
                // The high bits are the same throughout a region.
                let rest = hash.rotate_left(PARTITIONS.ilog2());
                match seen.find(rest, |other| same(place, KeyRef(other))).map(KeyRef) {
                    Some(first) => distinct.repeats[first.partition()].push((place, first)),
                    None => {
                        seen.insert(rest, place.0);
                        distinct.firsts[partition].push((hash, place));
                    }
                }
            }
        }
        distinct
    })
}
