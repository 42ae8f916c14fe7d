//! One record, borrowed apart from its table, so that threads can change different rows at once.

use super::{FLAG_BITS, NEW, STATE_WORDS, TOUCHED};
use crate::table::{
    hash::RowId,
    words::{join_words, split_words},
};

/// The words of a row, of its payload, and of its whole record.
#[derive(Clone, Copy)]
pub(super) struct Layout {
    pub width: usize,
    pub payload: usize,
    pub stride: usize,
}

impl Layout {
    /// The record at the start of these words.
    #[inline(always)]
    pub fn record(self, id: RowId, words: &mut [u32]) -> Record<'_> {
        let (state, rest) = words.split_first_chunk_mut().expect("a whole record");
        Record { id, state, rest, layout: self }
    }

    /// Where a record has its previous and next rows in a chain.
    #[inline]
    pub fn links(self, pair: u32) -> usize {
        STATE_WORDS + self.width + self.payload + 2 * pair as usize
    }
}

/// The count, flags and payload of a row.
pub struct Record<'a> {
    /// Its place in its table.
    pub id: RowId,
    state: &'a mut [u32; STATE_WORDS],
    rest: &'a mut [u32],
    layout: Layout,
}

impl Record<'_> {
    /// Changes the row, and keeps a list of the touched rows and a count of the present ones in step. That may wrap.
    #[inline(always)]
    pub(super) fn update<T>(
        mut self,
        touched: &mut Vec<RowId>,
        present: &mut u32,
        change: impl FnOnce(&mut Record) -> T,
    ) -> T {
        let before = self.flags();
        let result = change(&mut self);
        if self.flags() & !before & TOUCHED != 0 {
            touched.push(self.id);
        }
        *present = present.wrapping_add(u32::from(self.flags() & NEW != 0)).wrapping_sub(u32::from(before & NEW != 0));
        result
    }

    /// As [`Table::flags`](super::Table::flags).
    #[inline]
    pub fn flags(&self) -> u32 {
        self.state[0]
    }

    /// How often it has been counted.
    #[inline]
    pub fn count(&self) -> i64 {
        join_words(self.state) >> FLAG_BITS
    }

    /// The words that it has beyond its columns.
    #[inline]
    pub fn payload(&mut self) -> &mut [u32] {
        &mut self.rest[self.layout.width..][..self.layout.payload]
    }

    /// Adds to the count. The row is present while that is above zero.
    #[inline]
    pub fn add(&mut self, count: i64) {
        let present = self.recount(count) > 0;
        self.set_present(present);
    }

    /// Adds to the count, and nothing else. Returns the new count.
    #[inline]
    pub fn recount(&mut self, count: i64) -> i64 {
        *self.state = split_words(join_words(self.state) + (count << FLAG_BITS));
        self.count()
    }

    /// Says whether the new version has it.
    #[inline]
    pub fn set_present(&mut self, present: bool) {
        if (self.flags() & NEW != 0) != present {
            self.toggle(NEW);
            self.touch();
        }
    }

    /// Flips some flags.
    #[inline]
    pub fn toggle(&mut self, flags: u32) {
        self.state[0] ^= flags;
    }

    #[inline]
    pub(super) fn touch(&mut self) {
        self.state[0] |= TOUCHED;
    }
}
