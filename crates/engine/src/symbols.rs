//! The interner: each symbol in use is one 32-bit word, so that rows are flat and compare without their text.
//!
//! It does not count references, which would cost a cache miss for each column of each derived row. Its owner says
//! from time to time which words are still in use, and the others are then given to new symbols.
//!
//! Words are dense, and depend on the order of the calls alone. They say nothing about the order of their texts.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::{HashTable, hash_table::Entry};

/// The longest text that is held in place. With its length and tag it takes the room that a box and tag would.
const SHORT_BYTES: usize = 22;

/// What a symbol costs beyond a long text: its entry, and its share of the hash table.
const ENTRY_BYTES: usize = size_of::<Text>() + 8;

/// Texts, and the words that stand for them.
#[derive(Debug, Default)]
pub struct Symbols {
    texts: Vec<Text>,
    /// The words below `texts.len()` that stand for nothing, the lowest last.
    free: Vec<u32>,
    words: HashTable<u32>,
    hasher: RandomState,
    long_bytes: usize,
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
        let Symbols { texts, free, words, hasher, long_bytes } = self;
        let text_of = |&word: &u32| texts[word as usize].bytes();
        match words.entry(hasher.hash_one(text), |word| text_of(word) == text, |word| hasher.hash_one(text_of(word))) {
            Entry::Occupied(entry) => *entry.get(),
            Entry::Vacant(entry) => {
                let word = free.pop().unwrap_or_else(|| {
                    texts.push(Text::Free);
                    u32::try_from(texts.len() - 1).expect("at most 2^32 symbols")
                });
                texts[word as usize] = Text::new(text);
                *long_bytes += texts[word as usize].long_bytes();
                *entry.insert(word).get()
            }
        }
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

    /// About how much memory the symbols take. Unlike the true figure, it does not depend on their hashes.
    pub fn bytes(&self) -> usize {
        self.words.len() * ENTRY_BYTES + self.long_bytes
    }

    /// Frees every symbol that is not `in_use`. Takes time in proportion to [`Symbols::bound`].
    pub fn retain(&mut self, mut in_use: impl FnMut(u32) -> bool) {
        let Symbols { texts, free, words, hasher, long_bytes } = self;
        for (word, text) in (0..).zip(texts.iter_mut()) {
            if !matches!(text, Text::Free) && !in_use(word) {
                *long_bytes -= std::mem::replace(text, Text::Free).long_bytes();
            }
        }
        let is_free = |text: &Text| matches!(text, Text::Free);
        words.retain(|word| !is_free(&texts[*word as usize]));
        words.shrink_to(2 * words.len(), |&word| hasher.hash_one(texts[word as usize].bytes()));

        texts.truncate(texts.iter().rposition(|text| !is_free(text)).map_or(0, |last| last + 1));
        texts.shrink_to(2 * texts.len());
        *free = (0..texts.len() as u32).rev().filter(|&word| is_free(&texts[word as usize])).collect();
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
