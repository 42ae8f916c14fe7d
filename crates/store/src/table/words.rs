//! Rows as 32-bit words: one for a symbol, and two for a number. A batch of rows has a [`Column`] for each word.

use cutwater_rows::Type;
use smallvec::SmallVec;

use crate::buffer::Buffer;

/// The most rows of a batch: enough to spread the cost of each step thin, and few enough to stay in the cache.
pub const BATCH_ROWS: usize = 1024;

/// A batch of no more rows is not worth the loops that make a large one fast.
pub const FEW_ROWS: usize = 12;

/// One word of each row of a batch. If it has only one word, all rows have that.
pub type Column<'a> = &'a [u32];

/// The columns of a batch.
pub type Columns<'a> = SmallVec<[Column<'a>; 8]>;

/// The same, with their words.
pub type OwnedColumns = SmallVec<[Buffer; 8]>;

/// Collects a few items, in a third of the time that `collect` takes.
#[inline(always)]
pub fn few<T>(items: impl Iterator<Item = T>) -> SmallVec<[T; 8]> {
    let mut few = SmallVec::new();
    for item in items {
        few.push(item);
    }
    few
}

/// Borrows each column.
#[inline]
pub fn borrow(columns: &[Buffer]) -> Columns<'_> {
    few(columns.iter().map(|column| &column[..]))
}

/// The word of a row in a column.
#[inline(always)]
pub fn word_at(column: Column, row: usize) -> u32 {
    column[row.min(column.len() - 1)]
}

/// The words of some rows of a column.
#[inline]
pub fn select(column: Column, rows: &[u32]) -> Buffer {
    if let [word] = column { Buffer::of(*word) } else { gather(column, rows).collect() }
}

/// The words of so many rows, one row after another.
pub fn transpose(columns: &[Column], rows: usize) -> Buffer {
    if rows > FEW_ROWS {
        return transpose_many(columns, rows);
    }
    let mut words = Buffer::new();
    (0..rows).for_each(|row| columns.iter().for_each(|column| words.push(word_at(column, row))));
    words
}

#[inline(never)]
fn transpose_many(columns: &[Column], rows: usize) -> Buffer {
    match columns {
        [only] if only.len() == rows => only.iter().copied().collect(),
        [a, b] if a.len() == rows && b.len() == rows => {
            let mut words = Buffer::filled(0, 2 * rows);
            words.as_chunks_mut().0.iter_mut().zip(a.iter().zip(*b)).for_each(|(row, (&a, &b))| *row = [a, b]);
            words
        }
        _ => {
            let (mut words, length) = (Buffer::from_iter(columns.iter().map(|column| column[0])), rows * columns.len());
            while let copied @ 1.. = words.len().min(length - words.len()) {
                words.extend_from_within(..copied);
            }
            for (at, column) in columns.iter().enumerate().filter(|(_, column)| column.len() > 1) {
                words.chunks_exact_mut(columns.len()).zip(*column).for_each(|(row, &word)| row[at] = word);
            }
            words
        }
    }
}

/// The places below `length` that are kept. It has no branch to mispredict.
#[inline(always)]
pub fn filter(length: usize, mut is_kept: impl FnMut(usize) -> bool) -> Buffer {
    let (mut kept, mut count) = (Buffer::filled(0, length), 0);
    let places = &mut kept[..];
    for at in 0..length {
        places[count] = at as u32;
        count += usize::from(is_kept(at));
    }
    kept.truncate(count);
    kept
}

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

/// The two columns of some numbers.
#[inline]
pub fn split_numbers(numbers: &[i64]) -> [Buffer; 2] {
    if let [number] = numbers {
        return split_words(*number).map(Buffer::of);
    }
    let are_small = numbers.iter().fold(0, |all, number| all | number) >> 32 == 0;
    let high = if are_small { Buffer::of(0) } else { numbers.iter().map(|&number| split_words(number)[1]).collect() };
    [numbers.iter().map(|&number| number as u32).collect(), high]
}

/// The words at these offsets.
#[inline]
pub fn gather<'a>(words: &'a [u32], offsets: &'a [u32]) -> impl Iterator<Item = u32> + Clone + 'a {
    offsets.iter().map(|&offset| words[offset as usize])
}
