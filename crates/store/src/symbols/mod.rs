//! The interner: each symbol in use is one 32-bit word, so that rows are flat and compare without their text.
//!
//! It does not count references, which would cost a cache miss for each column of each derived row. Its owner says
//! from time to time which words are still in use, and the others are then given to new symbols.
//!
//! Words are dense, and depend on the order of the calls alone. They say nothing about the order of their texts.

pub mod collector;
pub mod temporaries;

use std::hash::{BuildHasher, Hasher};

use foldhash::quality::RandomState;
use smallvec::SmallVec;

use crate::table::{hash::IdTable, words::grown};

/// The longest text that is held in place. With its length and tag it takes the room that a box and tag would.
const SHORT_BYTES: usize = 22;

/// What a symbol costs beyond a long text: its entry, and its share of the hash table.
const ENTRY_BYTES: usize = size_of::<Text>() + 16;

/// An array of this many texts has pages to itself, so it may double: its unused part costs nothing.
const LARGE_TEXTS: usize = 1 << 17;

/// How many texts [`Symbols::intern_all`] takes without allocating.
pub const BATCH_TEXTS: usize = 256;

/// Texts, and the words that stand for them.
#[derive(Debug, Default)]
pub struct Symbols {
    texts: Vec<Text>,
    /// The words below `texts.len()` that stand for nothing. A sweep puts the lowest last.
    free: Vec<u32>,
    words: IdTable,
    hasher: RandomState,
    long_bytes: usize,
    longest: usize,
}

#[derive(Debug)]
enum Text {
    Free,
    Short(u8, [u8; SHORT_BYTES]),
    Long(Box<[u8]>),
}

impl Text {
    fn new(text: &[u8]) -> Text {
        let mut short = [0; SHORT_BYTES];
        let Some(front) = short.get_mut(..text.len()) else { return Text::Long(text.into()) };
        front.copy_from_slice(text);
        Text::Short(text.len() as u8, short)
    }

    #[inline]
    fn bytes(&self) -> &[u8] {
        match self {
            Text::Short(length, bytes) => &bytes[..usize::from(*length)],
            Text::Long(bytes) => bytes,
            Text::Free => panic!("a symbol was freed while in use"),
        }
    }

    fn long_bytes(&self) -> usize {
        if let Text::Long(bytes) = self { bytes.len() } else { 0 }
    }
}

impl Symbols {
    /// The word for a text, which is new if the text is.
    #[inline]
    pub fn intern(&mut self, text: &[u8]) -> u32 {
        self.intern_hashed(text, hash(&self.hasher, text))
    }

    /// Interns several texts, faster than one by one.
    pub fn intern_all(&mut self, texts: &[&[u8]]) -> SmallVec<[u32; BATCH_TEXTS]> {
        let mut words = self.prefetch(texts);
        for (text, hash_then_word) in texts.iter().zip(&mut words) {
            *hash_then_word = self.intern_hashed(text, *hash_then_word);
        }
        words
    }

    /// The words of several texts. Those that have none get what `unknown` says.
    pub fn find_all<'a>(
        &self,
        texts: &[&'a [u8]],
        mut unknown: impl FnMut(&'a [u8]) -> u32,
    ) -> SmallVec<[u32; BATCH_TEXTS]> {
        let mut words = self.prefetch(texts);
        for (text, hash_then_word) in texts.iter().zip(&mut words) {
            *hash_then_word = self.find(text, *hash_then_word).unwrap_or_else(|| unknown(text));
        }
        words
    }

    /// The text of a word in use.
    #[inline]
    pub fn text(&self, word: u32) -> &[u8] {
        self.texts[word as usize].bytes()
    }

    /// A number above every word in use.
    pub fn bound(&self) -> usize {
        self.texts.len()
    }

    /// About how much memory the symbols take.
    pub fn bytes(&self) -> usize {
        self.words.len() * ENTRY_BYTES + self.long_bytes
    }

    /// What a text of this length adds to that.
    pub fn bytes_of(length: usize) -> usize {
        ENTRY_BYTES + if length > SHORT_BYTES { length } else { 0 }
    }

    /// Whether a text has a word.
    pub fn contains(&self, text: &[u8]) -> bool {
        self.find(text, hash(&self.hasher, text)).is_some()
    }

    /// The length of the longest text that it has ever had.
    pub fn longest(&self) -> usize {
        self.longest
    }

    /// Frees one symbol.
    pub fn free(&mut self, word: u32) {
        self.words.remove(hash(&self.hasher, self.text(word)), word);
        self.long_bytes -= std::mem::replace(&mut self.texts[word as usize], Text::Free).long_bytes();
        self.free.push(word);
    }

    /// Frees every symbol that is not `in_use`. Takes time in proportion to [`Symbols::bound`].
    pub fn retain(&mut self, mut in_use: impl FnMut(u32) -> bool) {
        let Symbols { texts, free, words, long_bytes, .. } = self;
        for (word, text) in (0..).zip(texts.iter_mut()) {
            if !matches!(text, Text::Free) && !in_use(word) {
                *long_bytes -= std::mem::replace(text, Text::Free).long_bytes();
            }
        }
        let is_free = |text: &Text| matches!(text, Text::Free);
        words.retain(|word| !is_free(&texts[word as usize]));

        texts.truncate(texts.iter().rposition(|text| !is_free(text)).map_or(0, |last| last + 1));
        texts.shrink_to(2 * texts.len());
        *free = (0..texts.len() as u32).rev().filter(|&word| is_free(&texts[word as usize])).collect();
    }

    #[inline]
    fn intern_hashed(&mut self, text: &[u8], hash: u32) -> u32 {
        self.find(text, hash).unwrap_or_else(|| self.add(text, hash))
    }

    #[inline]
    fn find(&self, text: &[u8], hash: u32) -> Option<u32> {
        self.words.find(hash, |word| same_text(self.text(word), text))
    }

    /// Hashes texts, and brings what a search for them will read into the cache.
    #[inline]
    fn prefetch(&self, texts: &[&[u8]]) -> SmallVec<[u32; BATCH_TEXTS]> {
        let hashes: SmallVec<_> = texts.iter().map(|text| hash(&self.hasher, text)).collect();
        self.words.prefetch(&hashes, |word| self.text(word).len() as u32);
        hashes
    }

    fn add(&mut self, text: &[u8], hash: u32) -> u32 {
        let word = self.free.pop().unwrap_or_else(|| self.add_word());
        self.texts[word as usize] = Text::new(text);
        self.long_bytes += self.texts[word as usize].long_bytes();
        self.longest = self.longest.max(text.len());
        self.words.insert(hash, word);
        word
    }

    /// Raises the bound by one. Returns the new word, which is free.
    fn add_word(&mut self) -> u32 {
        let Symbols { texts, words, hasher, .. } = self;
        if texts.len() == texts.capacity() && texts.len() < LARGE_TEXTS {
            texts.reserve_exact(grown(texts.len()) - texts.len());
        }
        texts.push(Text::Free);
        let bound = u32::try_from(texts.len()).expect("fewer than 2^32 symbols");
        words.allow_ids(bound, |word| hash(hasher, texts[word as usize].bytes()));
        bound - 1
    }
}

#[inline]
fn hash(state: &RandomState, text: &[u8]) -> u32 {
    let mut hasher = state.build_hasher();
    hasher.write(text);
    (hasher.finish() >> 32) as u32
}

/// `a == b`, without a call of `memcmp` for the lengths that names tend to have.
#[inline(always)]
pub fn same_text(a: &[u8], b: &[u8]) -> bool {
    fn same_ends<const N: usize>(a: &[u8], b: &[u8]) -> bool {
        a.first_chunk::<N>() == b.first_chunk() && a.last_chunk::<N>() == b.last_chunk()
    }
    match a.len() {
        length if length != b.len() => false,
        4..8 => same_ends::<4>(a, b),
        8..16 => same_ends::<8>(a, b),
        16..32 => same_ends::<16>(a, b),
        _ => a == b,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_texts_have_one_word() {
        let mut symbols = Symbols::default();
        let texts = [0, 1, SHORT_BYTES, SHORT_BYTES + 1, 1000].map(|length| vec![b'a'; length]);
        for _ in 0..2 {
            for (word, text) in (0..).zip(&texts) {
                assert_eq!(symbols.intern(text), word);
                assert_eq!(symbols.text(word), text);
            }
        }
    }

    #[test]
    fn texts_that_differ_in_any_byte_are_not_the_same() {
        for (length, at) in (0..40).flat_map(|length| (0..length).map(move |at| (length, at))) {
            let [text, mut other] = [(); 2].map(|_| vec![b'a'; length]);
            assert!(same_text(&text, &other));
            other[at] = b'b';
            assert!(!same_text(&text, &other));
        }
    }

    #[test]
    fn churn_reuses_words_and_memory() {
        let mut symbols = Symbols::default();
        let kept = symbols.intern(b"kept");
        let bytes = symbols.bytes();
        for round in 0..100 {
            for n in 0..10 {
                assert!(symbols.intern(format!("a symbol that is never seen again: {round} {n}").as_bytes()) <= 10);
            }
            symbols.retain(|word| word == kept);
        }
        assert_eq!((symbols.intern(b"kept"), symbols.bound(), symbols.bytes()), (kept, 1, bytes));
    }
}
