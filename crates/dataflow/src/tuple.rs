//! Rows as the dataflow holds them: two halves of words, which an index takes as its key and its value.
//!
//! Differential dataflow sorts and merges by type, so each type of half is compiled on its own. A dataflow uses one type
//! throughout, the narrowest that fits it. Unused words are zero, so equal rows of one collection are equal tuples.

use std::{
    cmp::Ordering,
    fmt::Debug,
    hash::{Hash, Hasher},
};

use differential_dataflow::{VecCollection, lattice::Lattice};
use timely::{order::Product, progress::Timestamp};

use super::dictionary::Word;

/// The number of a transaction.
pub type Time = u32;
/// A time within a loop: the transaction, and the round of the iteration.
pub type Round = Product<Time, u32>;
/// A change in the number of a row's derivations.
pub type Diff = i64;

/// A time of either kind.
pub trait Timed: Timestamp + Lattice {
    /// The transaction that it belongs to.
    fn transaction(&self) -> Time;

    /// Its round of an iteration, or 0 outside a loop.
    fn round(&self) -> u32;

    /// The first time of a transaction.
    fn start_of(transaction: Time) -> Self;
}

impl Timed for Time {
    fn transaction(&self) -> Time {
        *self
    }

    fn round(&self) -> u32 {
        0
    }

    fn start_of(transaction: Time) -> Self {
        transaction
    }
}

impl Timed for Round {
    fn transaction(&self) -> Time {
        self.outer
    }

    fn round(&self) -> u32 {
        self.inner
    }

    fn start_of(transaction: Time) -> Self {
        Round::new(transaction, 0)
    }
}

/// One row.
pub type Tuple<H> = (H, H);
/// A change to one row.
pub type Update<T, H> = (Tuple<H>, T, Diff);
/// Rows that change over time.
pub type Rows<'scope, T, H> = VecCollection<'scope, T, Tuple<H>, Diff>;

/// How many updates travel together. Small buffers are used again at once, where a large one takes fresh pages.
pub const MESSAGE_UPDATES: usize = 1024;

/// The most words that a half may have beyond its columns.
pub const MAX_PADDING: usize = 8;

/// Half of a row. Its order means nothing, except that it brings equal halves together.
pub trait Half: Clone + Debug + Ord + Hash + 'static {
    /// How many words fit.
    const WIDTH: usize;

    /// The half that holds these of the registers.
    fn gather(registers: &[Word], chosen: &[usize]) -> Self;

    /// Its columns, and then its padding.
    fn words(&self) -> &[Word];
}

/// A half of `N` words, an even number, which are compared two at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Narrow<const N: usize>([Word; N]);

impl<const N: usize> Narrow<N> {
    #[inline]
    fn pairs(&self) -> impl Iterator<Item = u64> {
        self.0.as_chunks().0.iter().map(|&[low, high]| u64::from(low) | u64::from(high) << Word::BITS)
    }
}

impl<const N: usize> Half for Narrow<N> {
    const WIDTH: usize = {
        assert!(N.is_multiple_of(2) && N <= MAX_PADDING);
        N
    };

    #[inline]
    fn gather(registers: &[Word], chosen: &[usize]) -> Self {
        Narrow(std::array::from_fn(|column| chosen.get(column).map_or(0, |&register| registers[register])))
    }

    #[inline]
    fn words(&self) -> &[Word] {
        &self.0
    }
}

impl<const N: usize> Ord for Narrow<N> {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.pairs().zip(other.pairs()).fold(Ordering::Equal, |order, (a, b)| order.then(a.cmp(&b)))
    }
}

impl<const N: usize> PartialOrd for Narrow<N> {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<const N: usize> Hash for Narrow<N> {
    #[inline]
    fn hash<S: Hasher>(&self, state: &mut S) {
        self.pairs().for_each(|pair| state.write_u64(pair));
    }
}

/// A half of any width, on the heap.
pub type Wide = Box<[Word]>;

impl Half for Wide {
    const WIDTH: usize = usize::MAX;

    fn gather(registers: &[Word], chosen: &[usize]) -> Self {
        chosen.iter().map(|&register| registers[register]).collect()
    }

    fn words(&self) -> &[Word] {
        self
    }
}

/// How the columns of a collection lie in its tuples.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Layout {
    /// How many there are.
    pub columns: usize,
    /// How many are in the first half, if it matters. Otherwise that half is filled first.
    pub key: Option<usize>,
}

impl Layout {
    /// For rows that are not about to be indexed.
    pub fn flat(columns: usize) -> Layout {
        Layout { columns, key: None }
    }

    /// The least width of a half that will do.
    pub fn width(self) -> usize {
        self.key.map_or(self.columns.div_ceil(2), |key| key.max(self.columns - key))
    }

    /// About what a row takes beyond its tuple: nothing, unless its halves are on the heap.
    pub fn heap_bytes<H: Half>(self) -> usize {
        if H::WIDTH == Wide::WIDTH { (self.columns + MAX_PADDING) * size_of::<Word>() } else { 0 }
    }

    /// How many columns are in the first half.
    pub fn split<H: Half>(self) -> usize {
        self.key.unwrap_or(self.columns.min(H::WIDTH))
    }
}

/// Updates that are about to be sent.
pub struct Messages<T, H>(Vec<Vec<Update<T, H>>>);

impl<T, H> Default for Messages<T, H> {
    fn default() -> Self {
        Messages(Vec::new())
    }
}

impl<T, H> Messages<T, H> {
    /// Adds an update.
    #[inline]
    pub fn push(&mut self, row: Tuple<H>, time: T, diff: Diff) {
        if self.0.last().is_none_or(|message| message.len() == MESSAGE_UPDATES) {
            self.0.push(Vec::with_capacity(if self.0.is_empty() { 0 } else { MESSAGE_UPDATES }));
        }
        let last = self.0.len() - 1;
        self.0[last].push((row, time, diff));
    }

    /// The messages so far, none of them empty.
    pub fn take(&mut self) -> Vec<Vec<Update<T, H>>> {
        std::mem::take(&mut self.0)
    }
}
