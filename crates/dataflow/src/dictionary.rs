//! The dictionary: every value as one 32-bit word, so that a row has a word for each column, whatever their types.
//!
//! A small number is held in the word itself. Symbols and large numbers are interned, and are reference-counted where they
//! arise: at an input, an exchange, an expression or an aggregate, by the diff of the update that carries them. The rows derived from
//! those are not counted, as they go when their origins do.
//!
//! At one worker, equal values have equal words. Once the transactions that brought a word's count to zero are complete, it is
//! in no present row. A trace may still hold updates that name it, but they cancel, and from then on a join adds them up
//! before it shows them to any rule. What it has made of them for later transactions may still be under way, so a sweep waits
//! for those too.

use cutwater_rows::Value;
use cutwater_store::symbols::Symbols;

use super::tuple::{Diff, Time};

/// A value. The lowest bits say which kind.
pub type Word = u32;

const TAG_BITS: u32 = 2;
const TAG_MASK: Word = 0b11;
const SYMBOL_TAG: Word = 0b01;
const LARGE_NUMBER_TAG: Word = 0b11;

/// How many symbols and large numbers there can be at once.
const MAX_ENTRIES: u32 = 1 << (Word::BITS - TAG_BITS);
/// Unused entries are swept out once the dictionary has doubled, and has grown by at least this much.
const SWEEP_BYTES: usize = 16 << 10;
/// Or once it has grown by the memory that is left, divided by this.
const HEADROOM_SHARE: usize = 4;
/// They are also swept out once half of those in use have gone, and at least this many.
const SWEEP_ENTRIES: usize = 512;

/// Values, and the words that stand for them.
#[derive(Default)]
pub struct Dictionary {
    /// A large number is interned as its eight bytes.
    entries: Symbols,
    counts: Vec<Count>,
    /// How many of `counts` have uses.
    in_use: usize,
    most_in_use: usize,
    bytes_after_sweep: usize,
    /// No update at this worker is of a later transaction.
    latest: Time,
    sweep: Option<Sweep>,
    /// Whether to sweep however little there is to free, as a test of the sweeping.
    pub is_eager: bool,
}

/// What is kept for each entry.
#[derive(Clone, Copy, Default)]
struct Count {
    uses: Diff,
    /// No update that was counted is of a later transaction.
    counted: Time,
    /// Its hash as a symbol, or 0 until that is needed.
    hash: u32,
}

/// A sweep that waits for what was under way when it was decided on.
struct Sweep {
    /// The transactions before this one were complete then.
    upper: Time,
    latest: Time,
}

impl Dictionary {
    /// The word for a value, which now has `uses` more uses.
    #[inline]
    pub fn word(&mut self, value: Value<'_>, uses: Diff) -> Word {
        let word = match value {
            Value::Symbol(text) => with_entry(SYMBOL_TAG, self.entry(text)),
            Value::Number(number) => match i32::try_from(number).ok().and_then(|small| small.checked_mul(2)) {
                Some(doubled) => doubled as Word,
                None => with_entry(LARGE_NUMBER_TAG, self.entry(&number.to_le_bytes())),
            },
        };
        self.add_uses(word, uses);
        word
    }

    /// Counts more uses of a word, or fewer.
    #[inline]
    pub fn add_uses(&mut self, word: Word, uses: Diff) {
        if let Some(entry) = entry_of(word) {
            self.add_entry_uses(entry, uses);
        }
    }

    /// Counts more uses of an entry, or fewer.
    #[inline]
    pub fn add_entry_uses(&mut self, entry: u32, uses: Diff) {
        let count = &mut self.counts[entry as usize];
        self.in_use = self.in_use + usize::from(count.uses + uses != 0) - usize::from(count.uses != 0);
        (count.uses, count.counted) = (count.uses + uses, self.latest);
    }

    /// Hears that updates of a transaction are about to enter this worker.
    pub fn advance_to(&mut self, time: Time) {
        self.latest = self.latest.max(time);
    }

    /// The word for a value that is never freed.
    pub fn constant(&mut self, value: Value<'_>) -> Word {
        self.word(value, 1)
    }

    /// The value of a word in use.
    #[inline]
    pub fn value(&self, word: Word) -> Value<'_> {
        let entry = || self.entries.text(word >> TAG_BITS);
        match word & TAG_MASK {
            SYMBOL_TAG => Value::Symbol(entry()),
            LARGE_NUMBER_TAG => Value::Number(i64::from_le_bytes(entry().try_into().expect("eight bytes"))),
            _ => Value::Number((word as i32 / 2).into()),
        }
    }

    /// The length of a word's text, if it is a symbol in use.
    #[inline]
    pub fn text_bytes(&self, word: Word) -> usize {
        if word & TAG_MASK == SYMBOL_TAG { self.entries.text(word >> TAG_BITS).len() } else { 0 }
    }

    /// The [`Value::partition_hash`] of a word in use.
    #[inline]
    pub fn hash(&mut self, word: Word) -> u64 {
        if word & TAG_MASK != SYMBOL_TAG {
            return self.value(word).partition_hash();
        }
        let (entry, entries) = (word >> TAG_BITS, &self.entries);
        let hash = &mut self.counts[entry as usize].hash;
        if *hash == 0 {
            *hash = Value::Symbol(entries.text(entry)).partition_hash().try_into().expect("a checksum of 32 bits");
        }
        (*hash).into()
    }

    /// Frees the unused entries, if there may be enough of them to pay for the search. Everything before `upper` has
    /// come out of the dataflow.
    pub fn sweep(&mut self, upper: Time) {
        self.most_in_use = self.most_in_use.max(self.in_use);
        let grown = self.entries.bytes() > 2 * self.bytes_after_sweep + SWEEP_BYTES;
        if grown || self.most_in_use > 2 * self.in_use + SWEEP_ENTRIES || self.is_eager {
            self.sweep.get_or_insert(Sweep { upper, latest: self.latest });
        }
        let Some(sweep) = self.sweep.take_if(|sweep| sweep.latest < upper) else { return };
        self.entries.retain(|entry| {
            let count = &mut self.counts[entry as usize];
            let is_kept = count.uses != 0 || count.counted >= sweep.upper;
            count.hash = if is_kept { count.hash } else { 0 };
            is_kept
        });
        self.counts.truncate(self.entries.bound());
        self.counts.shrink_to(2 * self.counts.len());
        (self.most_in_use, self.bytes_after_sweep) = (self.in_use, self.entries.bytes());
    }

    /// Hears how much more memory the worker may take, and has a sweep follow before garbage takes most of that.
    pub fn keep_within(&mut self, headroom: usize, upper: Time) {
        if self.entries.bytes() > self.bytes_after_sweep + SWEEP_BYTES.max(headroom / HEADROOM_SHARE) {
            self.sweep.get_or_insert(Sweep { upper, latest: self.latest });
        }
    }

    /// About how much memory it takes.
    pub fn size(&self) -> usize {
        self.entries.bytes() + size_of_val(&self.counts[..])
    }

    /// How many entries there is room for.
    #[cfg(test)]
    pub fn bound(&self) -> usize {
        self.entries.bound()
    }

    /// The entry that has these bytes, which is new if there was none. Its uses are to be counted at once.
    #[inline]
    pub fn entry(&mut self, bytes: &[u8]) -> u32 {
        let entry = self.entries.intern(bytes);
        if entry as usize == self.counts.len() {
            assert!(entry < MAX_ENTRIES, "a worker holds at most {MAX_ENTRIES} symbols");
            self.counts.push(Count::default());
        }
        entry
    }

    /// The bytes of an entry in use.
    #[inline]
    pub fn bytes(&self, entry: u32) -> &[u8] {
        self.entries.text(entry)
    }
}

/// The entry that a word names, unless it holds its value itself.
#[inline]
pub fn entry_of(word: Word) -> Option<u32> {
    matches!(word & TAG_MASK, SYMBOL_TAG | LARGE_NUMBER_TAG).then_some(word >> TAG_BITS)
}

/// The word of the same kind that names this entry.
#[inline]
pub fn with_entry(word: Word, entry: u32) -> Word {
    entry << TAG_BITS | word & TAG_MASK
}

/// A value that the plan has typed as a number.
pub fn number(value: Value<'_>) -> i64 {
    let Value::Number(number) = value else { unreachable!("a plan is well typed") };
    number
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_value_comes_back_from_its_word() {
        let mut dictionary = Dictionary::default();
        let numbers = [0, -1, (1 << 30) - 1, 1 << 30, -(1 << 30), -(1 << 30) - 1, i64::MIN, 0x6161_6161_6161_6161];
        for value in numbers.map(Value::Number).into_iter().chain(["".into(), "aaaaaaaa".into()]) {
            let word = dictionary.constant(value);
            assert_eq!(dictionary.value(word), value);
        }
    }

    #[test]
    fn entries_are_freed_once_their_uses_cancel() {
        let mut dictionary = Dictionary::default();
        let kept = dictionary.constant("kept".into());
        for (time, uses) in [(0, 1), (1, -1)] {
            dictionary.advance_to(time);
            (0..10_000).for_each(|n| _ = dictionary.word(Value::Number(i64::MAX - n), uses));
            dictionary.sweep(time + 1);
        }
        assert_eq!((dictionary.bound(), dictionary.value(kept)), (1, "kept".into()));
    }
}
