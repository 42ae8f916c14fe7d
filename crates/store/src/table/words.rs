//! Rows as 32-bit words: one for a symbol, and two for a number.

use std::ops::Range;

use cutwater_rows::Type;

/// How many rows are looked up together, so that their cache misses overlap.
pub const BATCH_ROWS: usize = 64;

/// How many words a value takes.
pub fn width(kind: Type) -> usize {
    match kind {
        Type::Symbol => 1,
        Type::Number => 2,
    }
}

/// The number in two words.
#[inline]
pub fn join_words(words: &[u32]) -> i64 {
    (u64::from(words[1]) << 32 | u64::from(words[0])) as i64
}

/// The two words of a number.
#[inline]
pub fn split_words(number: i64) -> [u32; 2] {
    [number as u32, (number >> 32) as u32]
}

/// The words at these offsets.
#[inline]
pub fn gather<'a>(words: &'a [u32], offsets: &'a [u32]) -> impl Iterator<Item = u32> + Clone + 'a {
    offsets.iter().map(|&offset| words[offset as usize])
}

/// Rows on their way into a table, each with a number that tells what to do with it.
pub struct Batch {
    /// Those of all its rows, end to end.
    pub words: Vec<u32>,
    /// One for each row, such as its change or its rank.
    pub numbers: Vec<i64>,
}

impl Default for Batch {
    fn default() -> Batch {
        Batch { words: Vec::with_capacity(4 * BATCH_ROWS), numbers: Vec::with_capacity(BATCH_ROWS) }
    }
}

impl Batch {
    /// Adds a row. Returns whether that has filled a group, so that it is time to drain the batch.
    #[inline(always)]
    pub fn push(&mut self, words: impl Iterator<Item = u32>, number: i64) -> bool {
        self.words.extend(words);
        self.numbers.push(number);
        self.numbers.len().is_multiple_of(BATCH_ROWS)
    }

    /// Whether it has no row.
    pub fn is_empty(&self) -> bool {
        self.numbers.is_empty()
    }

    /// The places of the rows, [`BATCH_ROWS`] at a time.
    #[inline(always)]
    pub fn groups(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let length = self.numbers.len();
        (0..length).step_by(BATCH_ROWS).map(move |start| start..length.min(start + BATCH_ROWS))
    }

    /// The words of a row, given their width.
    #[inline(always)]
    pub fn row(&self, at: usize, width: usize) -> &[u32] {
        &self.words[at * width..][..width]
    }

    /// Drops its rows, and keeps its buffers.
    pub fn clear(&mut self) {
        self.words.clear();
        self.numbers.clear();
    }
}

/// Whether two keys of this many words are equal. They are short, and so a loop beats a call of `memcmp`.
#[inline(always)]
pub(crate) fn same(width: usize, a: impl Fn(usize) -> u32, b: impl Fn(usize) -> u32) -> bool {
    let mut differences = 0;
    for at in 0..width {
        differences |= a(at) ^ b(at);
    }
    differences == 0
}

/// `run(words)`, compiled apart for the commonest numbers of words, so that its loops over them are unrolled.
#[inline(always)]
pub(crate) fn unrolled<T>(words: usize, run: impl FnOnce(usize) -> T) -> T {
    match words {
        1 => run(1),
        2 => run(2),
        3 => run(3),
        4 => run(4),
        _ => run(words),
    }
}

/// The next capacity of a small array that is full. Its unused part shares pages with other blocks and so takes real
/// memory, which is why it grows by a quarter and does not double.
pub(crate) fn grown(length: usize) -> usize {
    length + length / 4 + 4
}
