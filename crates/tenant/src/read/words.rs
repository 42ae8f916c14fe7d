//! The values of one read, which compare without their texts.

use cutwater_rows::{Type, Value};
use cutwater_store::{
    symbols::Symbols,
    table::{
        NONE, Table,
        hash::{RowId, digest, extend_hash},
        words::{join_words, split_words},
    },
};
use foldhash::fast::RandomState;
use indexmap::IndexMap;
use smallvec::SmallVec;

/// Equal values have equal words.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Word {
    Number(i64),
    /// A text that the tenant has.
    Symbol(u32),
    /// One that only this read has.
    Foreign(u32),
}

pub(super) type Words = SmallVec<[Word; 4]>;

pub(super) struct Texts<'t> {
    symbols: &'t Symbols,
    /// Each with its digest, as any number of keys may have it.
    foreign: IndexMap<Box<[u8]>, u32, RandomState>,
    /// The memory of those.
    pub bytes: usize,
}

impl<'t> Texts<'t> {
    pub fn new(symbols: &'t Symbols) -> Self {
        Texts { symbols, foreign: IndexMap::default(), bytes: 0 }
    }

    pub fn word(&mut self, value: Value) -> Word {
        let text = match value {
            Value::Number(number) => return Word::Number(number),
            Value::Symbol(text) => text,
        };
        match self.symbols.word_of(text) {
            Some(word) => Word::Symbol(word),
            None => Word::Foreign(self.foreign.get_index_of(text).unwrap_or_else(|| {
                self.bytes += 2 * Symbols::bytes_of(0) + text.len();
                self.foreign.insert_full(text.into(), digest(text)).0
            }) as u32),
        }
    }

    /// What [`hash_key`](crate::public::hash_key) gives for a row with this key.
    pub fn hash_of(&self, key: &[Word]) -> u32 {
        key.iter().fold(0, |hash, &word| match word {
            Word::Number(number) => split_words(number).into_iter().fold(hash, extend_hash),
            Word::Symbol(word) => extend_hash(hash, self.symbols.digests()[word as usize]),
            Word::Foreign(index) => extend_hash(hash, self.foreign[index as usize]),
        })
    }

    pub fn value(&self, word: Word) -> Value<'_> {
        match word {
            Word::Number(number) => Value::Number(number),
            Word::Symbol(word) => Value::Symbol(self.symbols.text(word)),
            Word::Foreign(index) => {
                Value::Symbol(self.foreign.get_index(index as usize).expect("a text of this read").0)
            }
        }
    }
}

/// A key as the tenant's tables have it. `None` if no row of theirs can.
pub(super) fn stored(key: &[Word]) -> Option<SmallVec<[u32; 8]>> {
    let mut stored = SmallVec::new();
    for &word in key {
        match word {
            Word::Number(number) => stored.extend(split_words(number)),
            Word::Symbol(word) => stored.push(word),
            Word::Foreign(_) => return None,
        }
    }
    Some(stored)
}

/// A row of one of those, if the search that gave its id has found one.
pub(super) fn row_of(table: &Table, id: RowId) -> Option<Words> {
    let word = |offset: &mut u32, kind: &Type| {
        let mut next = || table.word(id, std::mem::replace(offset, *offset + 1));
        Some(if *kind == Type::Symbol { Word::Symbol(next()) } else { Word::Number(join_words(&[next(), next()])) })
    };
    (id != NONE && table.flags(id) & cutwater_store::table::OLD != 0)
        .then(|| table.kinds().iter().scan(0, word).collect())
}
