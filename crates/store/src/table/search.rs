//! Finds a batch of keys, in a table or in one of its indexes.
//!
//! Rows tend to come in runs of one key, or in the order in which they were stored. So a *finger* first tries the last record
//! again and then the next, with no hash at all. Once that has failed too often, the rest are hashed, in three loops: one for the
//! hashes, one for their buckets, and one for their records. Each asks ahead for its memory, so the cache misses overlap.

use smallvec::SmallVec;

use super::{
    hash::{Hasher, RowId},
    record::{OMITTED, Records, Rows},
    words::{Column, Columns, FEW_ROWS, transpose, word_at},
};
use crate::{
    buffer::Buffer,
    id_table::{AHEAD, Buckets, NONE, UNSURE},
};

/// Fewer keys are not worth the finger's first search.
const FINGER_KEYS: usize = 64;
/// The finger may miss once in so many keys. A miss waits for the memory twice, and costs about as much as hashing them.
const KEYS_PER_MISS: usize = 32;

/// The places in a record of the words of a key, in ascending order. So a word that a table gains comes last.
pub(super) type Places = SmallVec<[usize; 8]>;

/// Evaluates an expression with `$key` as the [`Key`] at some places. It is compiled apart for the commonest widths. A few `$keys`
/// all take the same code, as theirs would seldom be in the cache.
macro_rules! with_key {
    ($places:expr, $keys:expr, $key:ident => $body:expr) => {
        with_key!(&$places[..], $keys, $key => $body, 1 2 3 4 5 6)
    };
    ($places:expr, $keys:expr, $key:ident => $body:expr, $($width:literal)*) => {
        match $places {
            $(places if $keys > $crate::table::words::FEW_ROWS && places.len() == $width => {
                let $key: [usize; $width] = std::array::from_fn(|at| places[at]);
                $body
            })*
            $key => $body,
        }
    };
}
pub(super) use with_key;

/// The [`Places`] of a key, whose number the compiler may know.
pub(super) trait Key: AsRef<[usize]> + Copy {
    #[inline(always)]
    fn width(self) -> usize {
        self.as_ref().len()
    }

    /// One of some keys that are end to end.
    #[inline(always)]
    fn nth(self, keys: &[u32], at: usize) -> &[u32] {
        &keys[at * self.width()..][..self.width()]
    }

    #[inline(always)]
    fn is_in(self, record: &[u32], key: &[u32]) -> bool {
        self.as_ref().iter().zip(key).fold(0, |differs, (&place, word)| differs | record[place] ^ word) == 0
    }

    /// They are short, and so a loop beats a call of `memcmp`.
    #[inline(always)]
    fn are_same(self, a: &[u32], b: &[u32]) -> bool {
        (0..self.width()).fold(0, |differs, at| differs | a[at] ^ b[at]) == 0
    }

    #[inline(always)]
    fn hash(self, hasher: Hasher, key: &[u32]) -> u64 {
        hasher.hash(self.width(), |at| key[at])
    }

    /// The hashes of the keys of some records.
    fn hashes(self, rows: Rows, ids: &[RowId]) -> Buffer<u64> {
        let (hasher, records) = (Hasher::get(), rows.prefetched(ids).map(|id| rows.record(id)));
        records.map(|record| hasher.hash(self.width(), |at| record[self.as_ref()[at]])).collect()
    }

    /// The keys of some records, end to end.
    fn keys(self, rows: Rows, ids: &[RowId]) -> Buffer {
        let mut keys = Buffer::filled(0, ids.len() * self.width());
        for (key, id) in keys.chunks_exact_mut(self.width().max(1)).zip(rows.prefetched(ids)) {
            let record = rows.record(id);
            key.iter_mut().zip(self.as_ref()).for_each(|(word, &place)| *word = record[place]);
        }
        keys
    }
}

impl<K: AsRef<[usize]> + Copy> Key for K {}

/// A batch of keys, as a table stores them.
pub(super) struct Keys<'a> {
    pub places: Places,
    /// Those of each key, end to end.
    pub words: Buffer,
    /// It is 1 if all rows of the batch have the same key.
    pub count: usize,
    /// The columns of words that the table leaves out, unless they are all 0.
    beyond: Columns<'a>,
}

impl<'a> Keys<'a> {
    /// Takes each column with its offset in a row.
    #[inline(always)]
    pub fn new(records: &Records, columns: impl Iterator<Item = (u32, Column<'a>)>) -> Keys<'a> {
        let (mut places, mut stored, mut beyond, mut count) = (Places::new(), Columns::new(), Columns::new(), 1);
        for (offset, column) in columns {
            count = column.len().max(count);
            match records.places[offset as usize] {
                OMITTED => beyond.extend((!is_zero(column)).then_some(column)),
                place if places.last() < Some(&(place as usize)) => {
                    places.push(place as usize);
                    stored.push(column);
                }
                place => {
                    let at = places.partition_point(|&other| other < place as usize);
                    places.insert(at, place as usize);
                    stored.insert(at, column);
                }
            }
        }
        Keys { places, words: transpose(&stored, count), count, beyond }
    }

    /// A key with a word that the table leaves out is not there, whatever has been found by its other words.
    #[inline]
    pub fn reject_too_wide(&self, found: &mut [u32]) {
        for column in &self.beyond {
            found.iter_mut().enumerate().filter(|&(at, _)| word_at(column, at) != 0).for_each(|(_, id)| *id = NONE);
        }
    }
}

#[inline]
pub(super) fn is_zero(column: Column) -> bool {
    column.iter().fold(0, |all, word| all | word) == 0
}

/// The rows that a hash table has.
pub(super) trait Listed {
    /// Whether it has an id, which may be any.
    fn has(&self, id: RowId) -> bool;

    /// Asks for what else will be read of a row that is found.
    #[inline(always)]
    fn prefetch(&self, _: RowId) {}
}

impl<F: Fn(RowId) -> bool> Listed for F {
    #[inline(always)]
    fn has(&self, id: RowId) -> bool {
        self(id)
    }
}

/// The id of each of so many keys, or [`NONE`].
#[inline(always)]
pub(super) fn find_all(key: impl Key, table: (Buckets, Rows), keys: (&[u32], usize), listed: impl Listed) -> Buffer {
    if keys.1 <= FEW_ROWS { find_few(key.as_ref(), table, keys) } else { find_many(key, table, keys, listed) }
}

/// Once the buckets are there, the processor's own speculation overlaps the misses of the records.
#[inline(never)]
fn find_few(key: &[usize], (buckets, rows): (Buckets, Rows), (keys, count): (&[u32], usize)) -> Buffer {
    let (hasher, mut hashes, mut ids) = (Hasher::get(), [0; FEW_ROWS], Buffer::new());
    for (at, hash) in hashes[..count].iter_mut().enumerate() {
        *hash = key.hash(hasher, key.nth(keys, at));
        buckets.prefetch(*hash);
    }
    for (at, &hash) in hashes[..count].iter().enumerate() {
        ids.push(buckets.find(hash, |id| key.is_in(rows.record(id), key.nth(keys, at))).unwrap_or(NONE));
    }
    ids
}

#[inline(never)]
fn find_many(
    key: impl Key,
    (buckets, rows): (Buckets, Rows),
    (keys, count): (&[u32], usize),
    listed: impl Listed,
) -> Buffer {
    if buckets.is_empty() {
        return Buffer::filled(NONE, count);
    }
    let hasher = Hasher::get();
    let find = |at: usize| find_one(key, (buckets, rows), key.nth(keys, at), hasher);
    let (mut found, mut done, mut misses) = (Buffer::filled(0, count), 0, 0);
    let ids = &mut found[..count];
    while count >= FINGER_KEYS && done < count && misses < 2 + done / KEYS_PER_MISS {
        let mut id = find(done);
        (ids[done], done, misses) = (id, done + 1, misses + 1);
        while done < count {
            let (words, next) = (key.nth(keys, done), id.saturating_add(1));
            if !key.are_same(words, key.nth(keys, done - 1)) {
                if !(listed.has(next) && key.is_in(rows.record(next), words)) {
                    break;
                }
                id = next;
            }
            (ids[done], done) = (id, done + 1);
        }
    }

    let (hashes, rest) =
        (Buffer::from_iter((done..count).map(|at| key.hash(hasher, key.nth(keys, at)))), &mut ids[done..]);
    buckets.likely(&hashes, rest);
    let prefetch = |id| {
        rows.prefetch(id);
        listed.prefetch(id);
    };
    rest.iter().take(AHEAD).for_each(|&id| prefetch(id));
    for at in done..count {
        if let Some(&later) = ids.get(at + AHEAD) {
            prefetch(later);
        }
        let id = ids[at];
        if id != NONE && (id == UNSURE || !key.is_in(rows.record(id), key.nth(keys, at))) {
            ids[at] = find(at);
        }
    }
    found
}

#[inline(never)]
fn find_one(key: impl Key, (buckets, rows): (Buckets, Rows), words: &[u32], hasher: Hasher) -> RowId {
    let words = key.nth(words, 0);
    buckets.find(key.hash(hasher, words), |id| key.is_in(rows.record(id), words)).unwrap_or(NONE)
}
