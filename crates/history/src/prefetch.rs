//! Prefetching. A diff meets half a dozen structures, each a cache miss that costs more than all its work. So diffs go through
//! them in batches, whose misses overlap.

use std::hash::{BuildHasher, Hash};

use indexmap::{IndexMap, map::RawEntryApiV1};
use prefetch_index::prefetch_index;

/// So many diffs take each step together.
pub const BATCH_DIFFS: usize = 64;

/// Asks for the memory at both ends of a value.
pub fn prefetch<T>(value: &T) {
    (0..2).for_each(|end| prefetch_index(std::slice::from_ref(value), end));
}

/// The values that some keys are likely to have, prefetched. It compares no key, as that would wait for the entry.
pub fn likely_values<K: Hash, V>(
    map: &IndexMap<K, V, impl BuildHasher>,
    keys: impl Iterator<Item = K>,
) -> impl Iterator<Item = &V> {
    keys.filter_map(|key| map.raw_entry_v1().from_hash(map.hasher().hash_one(key), |_| true)).map(|(key, value)| {
        prefetch(key);
        prefetch(value);
        value
    })
}
