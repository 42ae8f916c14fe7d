//! The hash of a key.

use std::{
    hash::BuildHasher,
    sync::{LazyLock, OnceLock},
};

use foldhash::{
    SharedSeed,
    quality::{RandomState, SeedableRandomState},
};

/// A row's place in its table.
pub type RowId = u32;

const ODD: u64 = 0x9e37_79b9_7f4a_7c15;

/// Secret, so that no tenant can choose numbers or texts that collide.
static SEED: OnceLock<u64> = OnceLock::new();

/// The seed of all hash tables in this process. It is random, unless one is `wanted` before the first is made. An image is good only
/// with its own.
pub fn seed(wanted: Option<u64>) -> u64 {
    *SEED.get_or_init(|| wanted.unwrap_or_else(|| RandomState::default().hash_one(0)))
}

/// Hashes by that seed.
#[derive(Debug)]
pub(crate) struct Seeded(pub SeedableRandomState);

impl Default for Seeded {
    fn default() -> Seeded {
        static SHARED: LazyLock<SharedSeed> = LazyLock::new(|| SharedSeed::from_u64(seed(None)));
        Seeded(SeedableRandomState::with_seed(!seed(None), &SHARED))
    }
}

static HASHER: LazyLock<Hasher> = LazyLock::new(|| {
    let Seeded(state) = Seeded::default();
    Hasher { factor: state.hash_one(0) | 1, seed: state.hash_one(1) }
});

#[derive(Clone, Copy)]
pub(crate) struct Hasher {
    factor: u64,
    seed: u64,
}

impl Hasher {
    #[inline]
    pub fn get() -> Hasher {
        *HASHER
    }

    /// The hash of so many words. Zeros at the end do not change it, so a table can be widened without hashing it again.
    #[inline(always)]
    pub fn hash(self, width: usize, word: impl Fn(usize) -> u32) -> u64 {
        let mut state = 0;
        for pair in (0..width.div_ceil(2)).rev() {
            let high = if 2 * pair + 1 < width { word(2 * pair + 1) } else { 0 };
            state = mix(state ^ (u64::from(high) << 32 | u64::from(word(2 * pair))), self.factor);
        }
        mix(state ^ self.seed, ODD)
    }
}

/// A hash that depends on its arguments alone.
#[inline]
pub(super) fn hash_from(seed: u64, key: impl Iterator<Item = u64>) -> u32 {
    (key.fold(seed, |state, word| mix(state ^ word, ODD)).wrapping_mul(ODD) >> 32) as u32
}

/// The same a word at a time, from the hash of those before it.
#[inline(always)]
pub fn extend_hash(hash: u32, word: u32) -> u32 {
    hash_from(u64::from(!hash) << 32, std::iter::once(word.into()))
}

/// What stands for a text in such a hash.
#[inline]
pub fn digest(text: &[u8]) -> u32 {
    foldhash::quality::FixedState::default().hash_one(text) as u32
}

#[inline(always)]
fn mix(a: u64, b: u64) -> u64 {
    let product = u128::from(a) * u128::from(b);
    product as u64 ^ (product >> 64) as u64
}
