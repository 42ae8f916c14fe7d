//! Remembers the symbols that are costly to make, so that a document is not parsed again for each row that joins it.
//!
//! A value is kept once it has been made twice, so a document that one row joins takes only a fingerprint. Its work is then the same in
//! whichever order the rows come. Nothing outlasts its join, or in a recursion its run, so nothing is stored or counts against a quota.
//!
//! The memo and the sieves share some [room](Join::room). Beyond that a join works as it would without them, and
//! forgets all before its next batch of changed rows. Only then does its work depend on the order of those.

use std::hash::{BuildHasher, Hash};

use cutwater_plan::Functor;
use cutwater_rows::Type;
use cutwater_store::symbols::Symbols;
use foldhash::{HashMap, HashSet, quality::FixedState};

use super::{
    Join,
    sieves::{Part, Sieves},
};
use crate::{
    budget::{Size, Tally},
    eval::code::Maintenance,
};

/// The room is so many bytes, and this share of the memory that is left, up to a limit.
const LEAST_ROOM: usize = 16 << 20;
const ROOM_SHARE: i64 = 4;
const MOST_ROOM: i64 = 1 << 30;
/// About what an entry takes: of the results, and of any other table.
const RESULT_BYTES: usize = 128;
const ENTRY_BYTES: usize = 24;
/// A longer text is hashed only once.
const SHORT_BYTES: usize = 4 << 10;

/// A functor; its arguments: numbers, and the words of symbols; and the part of a sieve that makes it, as each has its own two tries.
pub(super) type Call = (Functor, [Option<(Type, i64)>; 3], Option<Part>);

/// What a functor gives.
#[derive(Clone, Copy)]
pub(super) enum Outcome {
    /// A number, or the word of a symbol.
    Value(i64),
    Missing,
    Malformed,
}

#[derive(Default)]
pub(super) struct Memo {
    pub results: HashMap<Call, Outcome>,
    /// The fingerprints of the calls that have been made.
    made: HashSet<u64>,
    /// Those of long symbols that are in use.
    fingerprints: HashMap<u32, u64>,
    /// The symbols that keep their words until all is forgotten; those of them that would have been freed; and their size.
    pinned: HashSet<u32>,
    spared: Vec<u32>,
    spared_bytes: usize,
    /// Whether anything has been noted, and whether anything has found no room.
    is_used: bool,
    pub is_full: bool,
}

impl Memo {
    /// Notes a call that was costly.
    pub fn note(&mut self, call: Call, outcome: Outcome, symbols: &Symbols, room: usize) {
        self.is_used = true;
        if self.bytes() > room {
            self.is_full = true;
            return;
        }
        let mut print =
            |(kind, value)| if kind == Type::Symbol { self.fingerprint(value as u32, symbols) } else { value as u64 };
        let print = hash((call.0, call.1.map(|argument| argument.map(&mut print)), call.2));
        if !self.made.insert(print) {
            let result = if let Outcome::Value(word) = outcome { Some((Type::Symbol, word)) } else { None };
            let words = call.1.into_iter().chain([result]).flatten().filter(|(kind, _)| *kind == Type::Symbol);
            words.for_each(|(_, word)| self.pin(word as u32));
            self.results.insert(call, outcome);
        }
    }

    /// A hash of a symbol's text. The word of a temporary symbol says nothing, as it is soon another's.
    pub fn fingerprint(&mut self, word: u32, symbols: &Symbols) -> u64 {
        self.is_used = true;
        match symbols.text(word) {
            text if text.len() <= SHORT_BYTES => hash(text),
            text => *self.fingerprints.entry(word).or_insert_with(|| hash(text)),
        }
    }

    pub fn pin(&mut self, word: u32) {
        self.is_used = true;
        self.pinned.insert(word);
    }

    /// Takes the symbols that are pinned out of those from this place on, which are to be freed. Returns their size.
    pub fn spare(&mut self, made: &mut Vec<u32>, first: usize, symbols: &Symbols) -> usize {
        if self.pinned.is_empty() && self.fingerprints.is_empty() {
            return 0;
        }
        let before = self.spared_bytes;
        for word in made.extract_if(first.., |word| self.pinned.contains(word)) {
            self.spared_bytes += Symbols::bytes_of(symbols.text(word).len());
            self.spared.push(word);
        }
        made[first..].iter().for_each(|word| _ = self.fingerprints.remove(word));
        self.spared_bytes - before
    }

    fn bytes(&self) -> usize {
        let entries = self.made.len() + self.fingerprints.len() + self.pinned.len();
        RESULT_BYTES * self.results.len() + ENTRY_BYTES * entries + self.spared_bytes
    }
}

/// Its seed is no secret, as it bears on the work that is counted.
pub(super) fn hash(value: impl Hash) -> u64 {
    FixedState::default().hash_one(value)
}

impl Join<'_, '_> {
    /// How much the memo may hold beside the sieves.
    pub(super) fn room(&self) -> usize {
        let spare = (self.meter.headroom.bytes / ROOM_SHARE).clamp(0, MOST_ROOM) as usize;
        (LEAST_ROOM + spare).saturating_sub(self.scratch.sieves.bytes)
    }

    /// How much more the sieves may hold.
    pub(super) fn free_room(&self) -> usize {
        self.room().saturating_sub(self.scratch.memo.bytes())
    }

    /// Before a join from so many changed rows. A recursion has one for each round, and keeps its symbols for the next.
    #[inline]
    pub fn prepare(&mut self, seeds: usize) {
        if self.maintenance == Maintenance::Dred {
            self.forget_sieves()
        } else {
            self.forget()
        }
        (self.scratch.seeds, self.scratch.tally) = (seeds, Tally::default());
    }

    /// Drops the memo and the sieves. No binding may be left.
    #[inline]
    pub fn forget(&mut self) {
        self.forget_sieves();
        if self.scratch.memo.is_used || self.scratch.memo.is_full {
            let (memo, symbols) = (std::mem::take(&mut self.scratch.memo), &mut self.context.symbols);
            let before = symbols.bytes();
            symbols.free_temporaries(&memo.spared);
            // The others have gone into rows.
            self.meter.headroom = self.meter.headroom - Size::of_bytes(memo.spared_bytes - (before - symbols.bytes()));
        }
    }

    #[inline]
    fn forget_sieves(&mut self) {
        if self.scratch.sieves.bytes > 0 {
            self.scratch.sieves = Sieves::default();
        }
    }
}
