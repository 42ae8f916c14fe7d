//! The records of a table, in one flat array. Each has a row's *state*, then a *payload* for the table's owner, then its words.
//!
//! Two things are packed on the assumption that they are small, and stay exact if they are not:
//! - The state is one word of flags and a count. A count that does not fit is kept apart.
//! - The high word of a column of numbers is left out until some row has one that is not 0. Then each record is *widened*.

use std::collections::BTreeMap;

use cutwater_rows::Type;
use prefetch_index::prefetch_index;
use smallvec::SmallVec;

use super::{NEW, TOUCHED, hash::RowId, search::Places, words::few};
use crate::{array::Array, buffer::Buffer, id_table::AHEAD};

/// The flags are the low bits of a state, and the signed count is the rest.
const FLAG_BITS: u32 = 6;
/// The flag of a count that is kept apart.
const LARGE: u32 = 32;
/// The place of a word that is left out. No word has it, as it is the state's.
pub(super) const OMITTED: u32 = 0;

#[derive(Default)]
#[allow(clippy::box_collection, reason = "hardly any of a million tables has one")]
pub(super) struct LargeCounts(Option<Box<BTreeMap<RowId, i64>>>);

crate::image_of_fields!(LargeCounts { 0 });

pub(super) struct Records {
    pub words: Array<u32>,
    pub large_counts: LargeCounts,
    /// For each word of a row, its place in a record.
    pub places: SmallVec<[u32; 4]>,
    /// The words of a payload, and of a whole record.
    pub payload: u32,
    pub stride: u32,
}

crate::image_of_fields!(Records { words, large_counts, places, payload, stride });

/// The records, for a loop that only reads them.
#[derive(Clone, Copy)]
pub(super) struct Rows<'a> {
    pub words: &'a [u32],
    pub stride: usize,
}

impl Records {
    pub fn new(kinds: &[Type], payload: u32) -> Records {
        let of_column = |(place, &kind)| [Some(place), (kind == Type::Number).then_some(OMITTED)];
        let places = (1 + payload..).zip(kinds).flat_map(of_column).flatten().collect();
        let (words, large_counts) = Default::default();
        Records { words, large_counts, places, payload, stride: 1 + payload + kinds.len() as u32 }
    }

    #[inline(always)]
    pub fn rows(&self) -> Rows<'_> {
        Rows { words: &self.words, stride: self.stride as usize }
    }

    /// Those of a whole row.
    pub fn key_places(&self) -> Places {
        few(1 + self.payload as usize..self.stride as usize)
    }

    #[inline]
    pub fn count(&self, id: RowId) -> i64 {
        self.large_counts.of(id, self.rows().get(id, 0))
    }

    /// Gives a word that was left out a place, at the end of each of so many records.
    #[cold]
    pub fn widen(&mut self, offset: usize, records: usize) {
        let old = self.stride as usize;
        (self.places[offset], self.stride) = (self.stride, self.stride + 1);
        self.words.grow(records * (old + 1));
        let words = &mut *self.words;
        for id in (0..records).rev() {
            words.copy_within(id * old..(id + 1) * old, id * (old + 1));
            words[id * (old + 1) + old] = 0;
        }
    }
}

impl<'a> Rows<'a> {
    #[inline(always)]
    pub fn record(self, id: RowId) -> &'a [u32] {
        &self.words[id as usize * self.stride..][..self.stride]
    }

    #[inline(always)]
    pub fn get(self, id: RowId, place: usize) -> u32 {
        self.words[id as usize * self.stride + place]
    }

    /// Asks for both ends of a record. Any id will do.
    #[inline(always)]
    pub fn prefetch(self, id: RowId) {
        // An address that is not mapped would cost a walk of the page tables each time.
        let start = (id as usize * self.stride).min(self.words.len().saturating_sub(self.stride));
        prefetch_index(self.words, start);
        prefetch_index(self.words, start + self.stride - 1);
    }

    /// Whether some ids look as if their records were neighbours, which the processor reads ahead by itself.
    #[inline]
    pub fn are_near(self, ids: &[RowId]) -> bool {
        let is_near = |at: usize| ids.get(at).is_none_or(|id| id.wrapping_sub(ids[0]) as usize <= 2 * at);
        is_near(ids.len() / 2) && is_near(ids.len().wrapping_sub(1))
    }

    /// Goes through some ids, and asks for the records ahead.
    #[inline(always)]
    pub fn prefetched(self, ids: &[RowId]) -> impl ExactSizeIterator<Item = RowId> {
        ids.iter().take(AHEAD).for_each(|&id| self.prefetch(id));
        ids.iter().enumerate().map(move |(at, &id)| {
            if let Some(&later) = ids.get(at + AHEAD) {
                self.prefetch(later);
            }
            id
        })
    }

    /// The word at one place of each of some records.
    #[inline]
    pub fn column(self, ids: &[RowId], place: usize) -> Buffer {
        if let [id] = ids {
            Buffer::of(self.get(*id, place))
        } else {
            ids.iter().map(|&id| self.get(id, place)).collect()
        }
    }
}

impl LargeCounts {
    /// Takes out those of some rows.
    pub fn extract(&mut self, is_wanted: impl Fn(RowId) -> bool) -> LargeCounts {
        LargeCounts(self.0.as_mut().map(|counts| Box::new(counts.extract_if(.., |&id, _| is_wanted(id)).collect())))
    }

    pub fn append(&mut self, other: LargeCounts) {
        other.0.into_iter().for_each(|mut counts| self.0.get_or_insert_default().append(&mut counts));
    }

    #[inline(always)]
    pub fn of(&self, id: RowId, state: u32) -> i64 {
        if state & LARGE == 0 { (state as i32 >> FLAG_BITS).into() } else { self.get(id) }
    }

    #[cold]
    fn get(&self, id: RowId) -> i64 {
        self.0.as_ref().expect("a large count")[&id]
    }

    /// Returns the row's new state.
    #[cold]
    fn set(&mut self, id: RowId, state: u32, count: i64) -> u32 {
        let (counts, flags) = (self.0.get_or_insert_default(), state & (LARGE - 1));
        if !fits(count) {
            counts.insert(id, count);
            return flags | LARGE;
        }
        counts.remove(&id);
        flags | (count as u32) << FLAG_BITS
    }
}

#[inline(always)]
fn fits(count: i64) -> bool {
    (i64::from(i32::MIN >> FLAG_BITS)..=i64::from(i32::MAX >> FLAG_BITS)).contains(&count)
}

/// The count, flags and payload of a row, while it is changed.
pub struct Record<'a> {
    /// Its place in its table.
    pub id: RowId,
    pub(super) state: u32,
    pub(super) payload: &'a mut [u32],
    pub(super) large_counts: &'a mut LargeCounts,
}

impl Record<'_> {
    /// As [`Table::flags`](super::Table::flags).
    #[inline(always)]
    pub fn flags(&self) -> u32 {
        self.state
    }

    /// How often it has been counted.
    #[inline(always)]
    pub fn count(&self) -> i64 {
        self.large_counts.of(self.id, self.state)
    }

    /// The words that it has beyond its columns.
    #[inline(always)]
    pub fn payload(&mut self) -> &mut [u32] {
        self.payload
    }

    /// Adds to the count. The row is present while that is above zero.
    #[inline(always)]
    pub fn add(&mut self, count: i64) {
        let present = self.recount(count) > 0;
        self.set_present(present);
    }

    /// Adds to the count, and nothing else. Returns the new count.
    #[inline(always)]
    pub fn recount(&mut self, change: i64) -> i64 {
        let count = self.count() + change;
        self.state = match self.state & LARGE == 0 && fits(count) {
            true => self.state.wrapping_add((change as u32) << FLAG_BITS),
            false => self.large_counts.set(self.id, self.state, count),
        };
        count
    }

    /// Says whether the new version has it.
    #[inline(always)]
    pub fn set_present(&mut self, present: bool) {
        let changes = u32::from((self.state & NEW != 0) != present);
        self.state = self.state ^ (changes * NEW) | (changes * TOUCHED);
    }

    /// Whether it is listed as changed in this step.
    #[inline(always)]
    pub fn is_touched(&self) -> bool {
        self.state & TOUCHED != 0
    }

    /// Lists it among the touched rows.
    #[inline(always)]
    pub fn touch(&mut self) {
        self.state |= TOUCHED;
    }

    /// Flips some flags.
    #[inline(always)]
    pub fn toggle(&mut self, flags: u32) {
        self.state ^= flags;
    }
}
